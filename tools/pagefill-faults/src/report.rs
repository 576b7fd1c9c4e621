//! What a run did and which checks failed.

use std::{collections::BTreeMap, path::Path, time::Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    attribution::{FailedRequest, RequestProperties, Route},
    checker::{Violation, ViolationKind, check_history},
    fault_timeline::FaultTimeline,
    history::{History, Outcome},
};

const MAX_VIOLATIONS_PER_KIND: usize = 3;
const MAX_SUMMARY_LENGTH: usize = 120;

/// A failed check ends only the checks that depend on it, so one run can have several failures.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Injected faults, successful maintenance actions, operations and violations, by name.
    pub counts: BTreeMap<String, usize>,
    /// The largest sample of each measurement, by a name that ends with its unit.
    pub maxima: BTreeMap<String, u64>,
    #[serde(skip)]
    pub failures: Vec<String>,
    #[serde(skip)]
    pub(crate) timeline: FaultTimeline,
    #[serde(skip)]
    failed_requests: Vec<FailedRequest>,
}

/// A report to which concurrent tasks add.
pub type SharedReport = Mutex<Report>;

impl Report {
    pub fn add_count(&mut self, name: impl Into<String>, count: usize) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub fn add_sample(&mut self, name: impl Into<String>, value: u64) {
        let maximum = self.maxima.entry(name.into()).or_default();
        *maximum = value.max(*maximum);
    }

    pub fn merge_report(&mut self, other: Self) {
        for (name, count) in other.counts {
            self.add_count(name, count);
        }
        for (name, value) in other.maxima {
            self.add_sample(name, value);
        }
        self.failures.extend(other.failures);
    }

    /// Records the error of `result`, if any, as a failure of `check`.
    pub fn record_result<T>(&mut self, check: &str, result: Result<T>) -> Option<T> {
        let record_error = |error| {
            self.add_count(format!("failure/{check}"), 1);
            self.failures.push(format!("{check}: {error:#}"));
        };
        result.map_err(record_error).ok()
    }

    /// Counts `violations`, and keeps the evidence of the first few of each kind.
    pub fn record_violations(&mut self, subject: &str, violations: Vec<Violation>) {
        for Violation { kind, evidence } in violations {
            let name = format!("failure/{kind:?}");
            if self.counts.get(&name) < Some(&MAX_VIOLATIONS_PER_KIND) {
                self.failures
                    .push(format!("{kind:?} in {subject}: {evidence}"));
            }
            self.add_count(name, 1);
        }
    }

    pub(crate) fn record_failed_requests(
        &mut self,
        requests: impl IntoIterator<Item = FailedRequest>,
    ) {
        self.failed_requests.extend(requests);
    }

    /// Records that a command of the command line, started at `started_at`, has just failed.
    pub(crate) fn record_failed_command(
        &mut self,
        tenant: Option<&str>,
        started_at: Instant,
        error: &anyhow::Error,
    ) {
        self.failed_requests.push(FailedRequest {
            tenant: tenant.map(str::to_owned),
            route: Route::Command,
            properties: RequestProperties::default(),
            period: started_at..Instant::now(),
            error: format!("{error:#}"),
        });
    }

    /// Records a violation for each error that neither the workload nor a fault explains. Its
    /// evidence has times since `origin`.
    pub(crate) fn judge_failed_requests(&mut self, origin: Instant) {
        for request in std::mem::take(&mut self.failed_requests) {
            if request.is_explained_by(&self.timeline) {
                continue;
            }
            let FailedRequest {
                tenant,
                route,
                properties,
                period,
                error,
            } = request;
            let (start, end) = (period.start - origin, period.end - origin);
            let evidence = format!("{start:?} to {end:?}, {route:?}, {properties:?}: {error}");
            let kind = ViolationKind::UnexplainedError;
            let subject = tenant.as_deref().unwrap_or("a command");
            self.record_violations(subject, vec![Violation { kind, evidence }]);
        }
    }

    /// Checks `history`, and saves it in `directory` if it has a violation.
    pub fn judge_history(
        &mut self,
        tenant: &str,
        history: &History,
        directory: &Path,
    ) -> Result<()> {
        let violations = check_history(history);
        if !violations.is_empty() {
            let path = directory.join(format!("{tenant}-history.json"));
            self.record_violations(&path.display().to_string(), violations);
            std::fs::write(&path, serde_json::to_vec(history)?)?;
        }
        Ok(())
    }

    /// Counts the operations of `history` by outcome, and samples the gaps between acknowledgements.
    pub fn count_operations(&mut self, history: &History) {
        let mut acknowledgement_times = BTreeMap::<_, Vec<_>>::new();
        for operation in &history.operations {
            let kind = if operation.writes.is_empty() {
                "read"
            } else {
                "write"
            };
            self.add_count(
                format!("{kind}/{}", summarize_outcome(&operation.outcome)),
                1,
            );
            if matches!(operation.outcome, Outcome::Acknowledged { .. }) {
                acknowledgement_times
                    .entry(kind)
                    .or_default()
                    .push(operation.completed_at);
            }
        }
        for (kind, mut times) in acknowledgement_times {
            times.sort();
            let gap = times.windows(2).map(|pair| pair[1] - pair[0]).max();
            self.add_sample(
                format!("{kind}_gap_ms"),
                gap.unwrap_or_default().as_millis() as u64,
            );
        }
    }

    /// Fails with every failure, if there is any.
    pub fn require_success(&self) -> Result<()> {
        ensure!(self.failures.is_empty(), "{}", self.failures.join("\n\n"));
        Ok(())
    }
}

/// Returns the outcome with its error code, or else the first clause of its error.
pub fn summarize_outcome(outcome: &Outcome) -> String {
    let (name, error) = match outcome {
        Outcome::Acknowledged { .. } => return "acknowledged".into(),
        Outcome::Refused { error } => ("refused", error),
        Outcome::Unknown { error, .. } => ("unknown", error),
    };
    let is_code = |word: &&str| {
        word.len() > 4
            && word
                .bytes()
                .all(|byte| byte.is_ascii_uppercase() || byte == b'_')
    };
    let summary = error.split('"').find(is_code).or(error.split(':').next());
    format!("{name}/{}", summary.unwrap_or(error))
}

/// Returns the start of the last line of a command's error, without the words that contain digits,
/// so that errors with the same cause are counted together.
pub fn summarize_command_error(error: &anyhow::Error) -> String {
    let message = format!("{error:#}");
    let cause = message.rsplit("error: ").next().unwrap_or_default();
    let words = cause
        .split_whitespace()
        .filter(|word| !word.contains(|character: char| character.is_ascii_digit()));
    format!(
        "{:.MAX_SUMMARY_LENGTH$}",
        words.collect::<Vec<_>>().join(" ")
    )
}
