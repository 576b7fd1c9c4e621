//! Results: pooled samples and counters, printed as a table and saved as JSON.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result};
use pagefill_testkit::StoreStats;
use serde::{Deserialize, Serialize};

use crate::campaign::machine::MachineTrace;
use crate::campaign::server_log::ServerEvent;
use crate::rack_loss::{FirstAnswer, format_first_answers, summarize_first_answers};
use crate::traffic::{Outcome, Sample};

const MAX_PRINTED_FAILURE_COUNT: usize = 6;

/// Returns the spelling of `value` on the command line.
pub fn format_value(value: &impl clap::ValueEnum) -> String {
    let value = value.to_possible_value().expect("no variant is skipped");
    value.get_name().to_owned()
}

/// Latency percentiles. A failed request counts as infinitely slow, which JSON shows as null.
#[derive(Debug, Serialize)]
pub struct Summary {
    pub count: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub error_count: usize,
    pub wrong_count: usize,
}

impl Summary {
    pub fn from_samples(samples: &[Sample]) -> Self {
        let latencies: Vec<_> = samples.iter().map(Sample::get_latency_ms).collect();
        let [p50_ms, p99_ms, max_ms] = compute_quantiles(&latencies, [0.5, 0.99, 1.0]);
        let outcomes = || samples.iter().map(|sample| &sample.outcome);
        Self {
            count: samples.len(),
            p50_ms,
            p99_ms,
            max_ms,
            error_count: outcomes()
                .filter(|o| matches!(o, Outcome::Error(_)))
                .count(),
            wrong_count: outcomes()
                .filter(|o| matches!(o, Outcome::Wrong(_)))
                .count(),
        }
    }
}

/// Returns nearest-rank quantiles, or NaN if `values` is empty.
pub fn compute_quantiles<const N: usize>(values: &[f64], quantiles: [f64; N]) -> [f64; N] {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    quantiles.map(|quantile| {
        let rank = (quantile * sorted.len() as f64).ceil() as usize;
        *sorted.get(rank.saturating_sub(1)).unwrap_or(&f64::NAN)
    })
}

/// What the store served between two readings of its statistics.
#[derive(Clone, Copy, Debug)]
pub struct StoreUsage {
    pub request_count: f64,
    pub put_count: f64,
    pub megabytes: f64,
    pub throttled_count: f64,
}

impl StoreUsage {
    pub fn between(before: &StoreStats, after: &StoreStats) -> Self {
        let subtract = |get: fn(&StoreStats) -> u64| get(after) as f64 - get(before) as f64;
        Self {
            request_count: subtract(|stats| stats.get_count + stats.put_count + stats.list_count),
            put_count: subtract(|stats| stats.put_count),
            megabytes: subtract(|stats| stats.bytes_sent) / 1e6,
            throttled_count: subtract(|stats| stats.throttled_count),
        }
    }
}

/// Raw measurements by name. Reports of several rounds or client machines merge without loss.
#[derive(Debug, Default, Deserialize, Serialize)]
pub struct Report {
    /// The command lines that produced the measurements.
    pub commands: Vec<String>,
    pub samples: BTreeMap<String, Vec<Sample>>,
    /// Other quantities, with one value for each round, tenant or server.
    pub values: BTreeMap<String, Vec<f64>>,
    pub counts: BTreeMap<String, u64>,
    /// Numerators and denominators, which may come from different hosts and are summed separately.
    pub ratios: BTreeMap<String, (f64, f64)>,
    #[serde(default)]
    pub first_answers: Vec<FirstAnswer>,
    #[serde(default)]
    pub machine_traces: Vec<MachineTrace>,
    #[serde(default)]
    pub server_events: Vec<ServerEvent>,
}

impl Report {
    pub fn add_samples(&mut self, name: &str, samples: impl IntoIterator<Item = Sample>) {
        self.samples
            .entry(name.to_owned())
            .or_default()
            .extend(samples);
    }

    /// Records `value`, unless it is the result of a division by zero.
    pub fn add_value(&mut self, name: &str, value: f64) {
        if value.is_finite() {
            self.values.entry(name.to_owned()).or_default().push(value);
        }
    }

    pub fn add_count(&mut self, name: &str, count: usize) {
        *self.counts.entry(name.to_owned()).or_default() += count as u64;
    }

    pub fn add_ratio(&mut self, name: &str, numerator: f64, denominator: f64) {
        let ratio = self.ratios.entry(name.to_owned()).or_default();
        *ratio = (ratio.0 + numerator, ratio.1 + denominator);
    }

    /// Records the store's requests and bytes for each of `request_count` client requests.
    pub fn add_store_usage(&mut self, name: &str, usage: StoreUsage, request_count: usize) {
        for (unit, total) in [("requests", usage.request_count), ("MB", usage.megabytes)] {
            let name = format!("{name}: store {unit} per request");
            self.add_value(&name, total / request_count as f64);
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.commands.extend(other.commands);
        self.first_answers.extend(other.first_answers);
        self.machine_traces.extend(other.machine_traces);
        self.server_events.extend(other.server_events);
        for (name, samples) in other.samples {
            self.add_samples(&name, samples);
        }
        for (name, values) in other.values {
            self.values.entry(name).or_default().extend(values);
        }
        for (name, count) in other.counts {
            self.add_count(&name, count as usize);
        }
        for (name, (numerator, denominator)) in other.ratios {
            self.add_ratio(&name, numerator, denominator);
        }
    }

    pub fn summarize(&self) -> BTreeMap<&str, Summary> {
        let entries = self.samples.iter();
        entries
            .map(|(name, samples)| (name.as_str(), Summary::from_samples(samples)))
            .collect()
    }

    pub fn has_wrong_answers(&self) -> bool {
        (self.list_samples()).any(|sample| matches!(sample.outcome, Outcome::Wrong(_)))
    }

    fn list_samples(&self) -> impl Iterator<Item = &Sample> {
        let first_samples = self.first_answers.iter().map(|answer| &answer.sample);
        self.samples.values().flatten().chain(first_samples)
    }

    /// Returns the raw measurements together with a `summary` of each set of samples.
    pub fn to_json(&self) -> serde_json::Value {
        let mut json = serde_json::json!(self);
        json["summary"] = serde_json::json!(self.summarize());
        json["first_answer_summary"] =
            serde_json::json!(summarize_first_answers(&self.first_answers));
        json
    }

    pub fn save_json(&self, path: &Path) -> Result<()> {
        std::fs::write(path, self.to_json().to_string())
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = self
            .samples
            .keys()
            .chain(self.values.keys())
            .chain(self.counts.keys())
            .chain(self.ratios.keys());
        let width = names.map(String::len).max().unwrap_or(0).max(12);
        let mut write_row = |name: &str, cells: &[String]| {
            let cells: Vec<_> = cells.iter().map(|cell| format!("{cell:>10}")).collect();
            writeln!(
                formatter,
                "{}",
                format!("{name:width$}{}", cells.concat()).trim_end()
            )
        };
        let header = ["count", "p50", "p99", "max", "errors", "wrong"];
        write_row("latency, ms", &header.map(String::from))?;
        for (name, summary) in self.summarize() {
            let mut cells = vec![summary.count.to_string()];
            cells.extend(
                [summary.p50_ms, summary.p99_ms, summary.max_ms].map(|ms| format!("{ms:.1}")),
            );
            cells.extend([summary.error_count, summary.wrong_count].map(|n| n.to_string()));
            write_row(name, &cells)?;
        }
        write_row("", &[])?;
        write_row("", &["count", "min", "median", "max"].map(String::from))?;
        for (name, values) in &self.values {
            let mut cells = vec![values.len().to_string()];
            cells.extend(compute_quantiles(values, [0.0, 0.5, 1.0]).map(|v| format!("{v:.2}")));
            write_row(name, &cells)?;
        }
        for (name, count) in &self.counts {
            write_row(name, &[count.to_string()])?;
        }
        for (name, (numerator, denominator)) in &self.ratios {
            write_row(name, &[format!("{:.2}", numerator / denominator)])?;
        }
        let mut failures: Vec<_> = self
            .list_samples()
            .filter_map(|sample| match &sample.outcome {
                Outcome::Correct => None,
                Outcome::Error(message) => Some(("error", message)),
                Outcome::Wrong(message) => Some(("WRONG", message)),
            })
            .collect();
        failures.sort();
        // Errors that differ only in a tenant's number, a port or a time are shown once.
        let mut patterns = HashSet::new();
        failures.retain(|(_, message)| {
            patterns.insert(message.replace(|c: char| c.is_ascii_digit(), ""))
        });
        for (label, message) in failures.into_iter().take(MAX_PRINTED_FAILURE_COUNT) {
            writeln!(formatter, "{label}: {message}")?;
        }
        format_first_answers(&self.first_answers, formatter)
    }
}
