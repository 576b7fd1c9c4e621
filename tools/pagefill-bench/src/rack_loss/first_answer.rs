//! The record of each lost tenant's first answer, and their table.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use pagefill_testkit::TenantStatus;
use serde::{Deserialize, Serialize};

use super::store_trace::TimelineEntry;
use super::{Class, Fault, StoreCost};
use crate::application::{Schema, TemplateSpec};
use crate::operations::Durability;
use crate::report::{Summary, compute_quantiles, format_value};
use crate::traffic::Sample;

const TARGET_MS: f64 = 200.0;

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct FirstAnswer {
    pub tenant: String,
    pub template: TemplateSpec,
    pub durability: Durability,
    pub class: Class,
    pub fault: Fault,
    pub loss_number: usize,
    /// Whether the client's first choice of a server was among the lost ones.
    pub is_entry_lost: bool,
    /// Whether the tenant had no loaded standby, or lost it too.
    pub lacks_standby: bool,
    pub sample: Sample,
    /// Absent for a failed request, and for a tenant that had other requests in flight.
    pub cost: Option<StoreCost>,
    /// The time of the fault, with which the servers' logs can be aligned.
    #[serde(default)]
    pub fault_unix_us: u64,
    /// The store requests for the tenant's keys until the answer, those of other requests included.
    #[serde(default)]
    pub timeline: Vec<TimelineEntry>,
    /// When the client started the request, since the fault.
    #[serde(default)]
    pub send_ms: f64,
    /// The tenant's status before the fault, and at each poll after it that was answered.
    #[serde(default)]
    pub statuses: Vec<StatusSample>,
}

/// A lost tenant's group and fill at one time.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct StatusSample {
    /// Since the fault; 0 for the status before it.
    pub time_ms: f64,
    pub owner: Option<String>,
    /// Named once it has loaded its working set.
    pub standby: Option<String>,
    pub witness: Option<String>,
    pub standby_bytes: u64,
    pub missing_page_count: u64,
    pub page_count: u64,
}

impl StatusSample {
    pub fn from_status(status: &TenantStatus, elapsed: Duration) -> Self {
        Self {
            time_ms: elapsed.as_millis() as f64,
            owner: status.owner.clone(),
            standby: status.standby.clone(),
            witness: status.witness.clone(),
            standby_bytes: status.standby_bytes.unwrap_or(0),
            missing_page_count: status.missing_page_count.unwrap_or(status.page_count),
            page_count: status.page_count,
        }
    }
}

#[derive(Serialize)]
pub struct Row {
    section: &'static str,
    name: String,
    #[serde(flatten)]
    latency: Summary,
    p90_ms: f64,
    within_200_ms_percent: f64,
    /// The answers that the following figures are of.
    traced_count: usize,
    hit_percent: f64,
    mean_round_trips: f64,
    mean_requests: f64,
    mean_kilobytes: f64,
}

fn summarize_row(section: &'static str, name: String, answers: &[&FirstAnswer]) -> Row {
    let samples: Vec<_> = answers.iter().map(|answer| answer.sample.clone()).collect();
    let latencies: Vec<_> = samples.iter().map(Sample::get_latency_ms).collect();
    let timely_count = latencies.iter().filter(|&&ms| ms <= TARGET_MS).count();
    let costs: Vec<_> = answers.iter().filter_map(|answer| answer.cost).collect();
    let compute_mean =
        |get: fn(&StoreCost) -> f64| costs.iter().map(get).sum::<f64>() / costs.len() as f64;
    Row {
        section,
        name,
        latency: Summary::from_samples(&samples),
        p90_ms: compute_quantiles(&latencies, [0.9])[0],
        within_200_ms_percent: 100.0 * timely_count as f64 / answers.len() as f64,
        traced_count: costs.len(),
        hit_percent: compute_mean(|cost| if cost.is_hit { 100.0 } else { 0.0 }),
        mean_round_trips: compute_mean(|cost| cost.round_trip_count as f64),
        mean_requests: compute_mean(|cost| cost.request_count as f64),
        mean_kilobytes: compute_mean(|cost| cost.byte_count as f64 / 1e3),
    }
}

type Filter = Box<dyn Fn(&FirstAnswer) -> bool>;

fn filter_mix(filter: impl Fn(&FirstAnswer) -> bool + 'static) -> Filter {
    Box::new(move |answer| answer.class.is_in_mix() && filter(answer))
}

/// Lists the mix, and each class.
fn list_class_filters() -> Vec<(String, Filter)> {
    let mut filters = vec![("mix".to_owned(), filter_mix(|_| true))];
    for &class in Class::value_variants() {
        filters.push((
            format_value(&class),
            Box::new(move |answer| answer.class == class),
        ));
    }
    filters
}

/// Lists the mix under each fault and durability level.
fn list_condition_filters() -> Vec<(String, Filter)> {
    let mut filters = Vec::new();
    for &fault in Fault::value_variants() {
        for &level in Durability::value_variants() {
            let name = format!("mix, {}, {}", format_value(&fault), format_value(&level));
            filters.push((
                name,
                filter_mix(move |answer| (answer.fault, answer.durability) == (fault, level)),
            ));
        }
    }
    filters
}

/// Lists the mix by schema, size and loss.
fn list_detail_filters(answers: &[FirstAnswer]) -> Vec<(String, Filter)> {
    let mut filters = Vec::new();
    for &schema in Schema::value_variants() {
        let name = format!("mix, {}", format_value(&schema));
        filters.push((
            name,
            filter_mix(move |answer| answer.template.schema == schema),
        ));
    }
    for size in BTreeSet::from_iter(answers.iter().map(|answer| answer.template.size_bytes)) {
        let name = format!("mix, {} MB", size / 1_000_000);
        filters.push((
            name,
            filter_mix(move |answer| answer.template.size_bytes == size),
        ));
    }
    for number in BTreeSet::from_iter(answers.iter().map(|answer| answer.loss_number)) {
        let name = format!("mix, loss {number}");
        filters.push((name, filter_mix(move |answer| answer.loss_number == number)));
    }
    filters.push((
        "mix, no standby".to_owned(),
        filter_mix(|answer| answer.lacks_standby),
    ));
    filters
}

/// The held-out schema counts only in its own section.
pub fn summarize_first_answers(answers: &[FirstAnswer]) -> Vec<Row> {
    let mut rows = Vec::new();
    let mut add_section =
        |section, is_included: fn(&FirstAnswer) -> bool, filters: Vec<Vec<(String, Filter)>>| {
            for (name, filter) in filters.into_iter().flatten() {
                let selected = answers
                    .iter()
                    .filter(|answer| is_included(answer) && filter(answer));
                let selected: Vec<_> = selected.collect();
                if !selected.is_empty() {
                    rows.push(summarize_row(section, name, &selected));
                }
            }
        };
    fn is_held_out(answer: &FirstAnswer) -> bool {
        answer.template.schema.is_held_out()
    }
    add_section(
        "every lost tenant",
        |answer| !is_held_out(answer),
        vec![
            list_class_filters(),
            list_condition_filters(),
            list_detail_filters(answers),
        ],
    );
    add_section(
        "entry server lost",
        |answer| !is_held_out(answer) && answer.is_entry_lost,
        vec![list_condition_filters()],
    );
    add_section(
        "entry server survived",
        |answer| !is_held_out(answer) && !answer.is_entry_lost,
        vec![list_class_filters(), list_condition_filters()],
    );
    add_section("held-out schema", is_held_out, vec![list_class_filters()]);
    add_section(
        "held-out, entry survived",
        |answer| is_held_out(answer) && !answer.is_entry_lost,
        vec![list_class_filters()],
    );
    rows
}

pub fn format_first_answers(
    answers: &[FirstAnswer],
    formatter: &mut fmt::Formatter<'_>,
) -> fmt::Result {
    let format_line = |name: &str, cells: [String; 11]| {
        format!(
            "{name:26}{}",
            cells.map(|cell| format!("{cell:>9}")).concat()
        )
    };
    let header = [
        "count", "p50 ms", "p90 ms", "p99 ms", "% <=200", "errors", "traced", "% hits", "trips",
        "requests", "kB",
    ];
    let mut section = "";
    for row in summarize_first_answers(answers) {
        if section != row.section {
            section = row.section;
            writeln!(
                formatter,
                "\n{}",
                format_line(section, header.map(String::from))
            )?;
        }
        let cells = [
            (row.latency.count as f64, 0),
            (row.latency.p50_ms, 0),
            (row.p90_ms, 0),
            (row.latency.p99_ms, 0),
            (row.within_200_ms_percent, 1),
            (
                (row.latency.error_count + row.latency.wrong_count) as f64,
                0,
            ),
            (row.traced_count as f64, 0),
            (row.hit_percent, 0),
            (row.mean_round_trips, 1),
            (row.mean_requests, 1),
            (row.mean_kilobytes, 0),
        ];
        let cells = cells.map(|(value, precision)| match value.is_nan() {
            true => "-".to_owned(),
            false => format!("{value:.precision$}"),
        });
        writeln!(
            formatter,
            "{}",
            format_line(&format!("  {}", row.name), cells)
        )?;
    }
    Ok(())
}
