//! The record of one schedule: a digest of its events, and counts of what it exercised.

use std::{cell::RefCell, collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use tracing_subscriber::{EnvFilter, fmt::format::Writer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::process::{Process, get_time};

#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    pub digest: u64,
    pub counts: BTreeMap<String, u64>,
    pub maxima: BTreeMap<String, u64>,
}

impl Summary {
    pub fn merge(&mut self, other: Self) {
        for (kind, count) in other.counts {
            *self.counts.entry(kind).or_default() += count;
        }
        for (kind, value) in other.maxima {
            let maximum = self.maxima.entry(kind).or_default();
            *maximum = value.max(*maximum);
        }
    }
}

thread_local! {
    static SUMMARY: RefCell<Summary> = RefCell::default();
}

/// Adds an event to the digest and to the log, and counts it under `kind`.
pub fn record_event(kind: &str, details: fmt::Arguments) {
    let line = format!("{kind}: {details}");
    tracing::info!("{line}");
    SUMMARY.with_borrow_mut(|summary| {
        let seed = summary.digest ^ get_time().as_nanos() as u64;
        // An error can name a file in the run's directory, whose name is random.
        let stable_text = line.split("/pagefill-sim-").next().unwrap_or_default();
        summary.digest = xxh3_64_with_seed(stable_text.as_bytes(), seed);
        *summary.counts.entry(kind.to_owned()).or_default() += 1;
    });
}

/// Keeps the greatest `value` of `kind`, which shows how near a run comes to a bound.
pub fn record_maximum(kind: &str, value: u64) {
    SUMMARY.with_borrow_mut(|summary| {
        let maximum = summary.maxima.entry(kind.to_owned()).or_default();
        *maximum = value.max(*maximum);
    });
}

pub fn has_recorded(kind: &str) -> bool {
    SUMMARY.with_borrow(|summary| summary.counts.contains_key(kind))
}

pub fn take_summary() -> Summary {
    SUMMARY.take()
}

/// Sends the events that `filter` selects to stderr, labelled with simulated time and process.
pub fn enable_log(filter: &str) {
    let format_time: fn(&mut Writer) -> fmt::Result = |writer| {
        let name = Process::find_current().map_or("", |process| &process.name);
        write!(writer, "{:8.4} {name:8}", get_time().as_secs_f64())
    };
    tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::new(filter))
        .with_timer(format_time)
        .with_target(false)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
}
