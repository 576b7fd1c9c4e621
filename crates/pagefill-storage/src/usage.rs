//! Usage records in the bucket: one for each server process and UTC hour, and one for each day.
//!
//! Invariant: a record holds the totals of its period and has one writer, which replaces it by
//! compare-and-swap. A repeated or delayed write therefore neither adds to a sum nor reduces it.

use std::{
    collections::BTreeMap,
    future::ready,
    ops::Range,
    time::{Duration, UNIX_EPOCH},
};

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{UsageRecord, envelope::Envelope};
use pagefill_store::{Priority, Store, Version};

use crate::{StorageError, read_object};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const READ_CONCURRENCY: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Resolution {
    prefix: &'static str,
    period_ms: u64,
    retention_ms: u64,
}

const HOURLY: Resolution = Resolution {
    prefix: "usage/hour/",
    period_ms: HOUR_MS,
    retention_ms: 45 * DAY_MS,
};
const DAILY: Resolution = Resolution {
    prefix: "usage/day/",
    period_ms: DAY_MS,
    retention_ms: 400 * DAY_MS,
};

impl Resolution {
    fn round_down(self, time_ms: u64) -> u64 {
        time_ms - time_ms % self.period_ms
    }

    fn round_up(self, time_ms: u64) -> u64 {
        time_ms.next_multiple_of(self.period_ms)
    }

    /// Returns the start of the oldest period that is retained.
    fn get_retention_start(self, now_ms: u64) -> u64 {
        DAILY.round_down(now_ms.saturating_sub(self.retention_ms))
    }

    /// Returns what the keys of the period's records begin with. These prefixes sort by time.
    fn format_period(self, start_ms: u64) -> String {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(start_ms));
        format!("{}{:.13}/", self.prefix, time.to_string())
    }
}

#[derive(Default)]
struct OpenRecord {
    record: UsageRecord,
    version: Option<Version>,
    is_dirty: bool,
}

/// The records that one server process may still change.
pub struct UsageWriter {
    store: Store,
    incarnation: u64,
    /// Never decreases, so that no period is started a second time.
    latest_time_ms: u64,
    records: BTreeMap<(Resolution, u64), OpenRecord>,
}

impl UsageWriter {
    pub fn new(store: Store, incarnation: u64) -> Self {
        Self {
            store,
            incarnation,
            latest_time_ms: 0,
            records: BTreeMap::new(),
        }
    }

    /// Adds `usage` to the periods that contain the Unix time `time_ms`, in memory.
    pub fn add_usage(&mut self, time_ms: u64, usage: &UsageRecord) {
        let time_ms = self.latest_time_ms.max(time_ms);
        self.latest_time_ms = time_ms;
        self.records.retain(|(resolution, start_ms), open| {
            open.is_dirty || *start_ms == resolution.round_down(time_ms)
        });
        if usage.tenants.is_empty() {
            return;
        }
        for resolution in [HOURLY, DAILY] {
            let period = (resolution, resolution.round_down(time_ms));
            let open = self.records.entry(period).or_default();
            open.record.add_record(usage);
            open.is_dirty = true;
        }
    }

    /// Writes the records that have changed. After a failure or a cancellation, the next call does.
    pub async fn flush(&mut self) -> Result<(), StorageError> {
        let (store, incarnation, priority) = (&self.store, self.incarnation, Priority::Commit);
        for ((resolution, start_ms), open) in &mut self.records {
            let key = format!("{}{incarnation:016x}", resolution.format_period(*start_ms));
            while open.is_dirty {
                let bytes = open.record.encode();
                match (store.replace(&key, bytes, open.version.as_ref(), priority)).await? {
                    Some(version) => (open.version, open.is_dirty) = (Some(version), false),
                    // An earlier write was applied although its reply was lost.
                    None => {
                        let object = store.get(&key, priority).await?;
                        open.version = object.map(|object| object.version);
                    }
                }
            }
        }
        Ok(())
    }
}

/// Widens `range` to whole hours, or to whole days where the hourly records have expired, and limits
/// it to the periods that can have records.
fn align_range(range: Range<u64>, now_ms: u64) -> Range<u64> {
    let get_resolution = |time_ms| match time_ms < HOURLY.get_retention_start(now_ms) {
        true => DAILY,
        false => HOURLY,
    };
    let (oldest_ms, newest_ms) = (
        DAILY.get_retention_start(now_ms),
        HOURLY.round_up(now_ms + 1),
    );
    let [start_ms, end_ms] = [range.start, range.end].map(|time| time.clamp(oldest_ms, newest_ms));
    get_resolution(start_ms).round_down(start_ms)..get_resolution(end_ms).round_up(end_ms)
}

/// Covers an aligned `range` exactly once, with daily records wherever it holds whole days.
fn split_range(range: &Range<u64>) -> [(Resolution, Range<u64>); 3] {
    let days_start = DAILY.round_up(range.start).min(range.end);
    let days_end = DAILY.round_down(range.end).max(days_start);
    [
        (HOURLY, range.start..days_start),
        (DAILY, days_start..days_end),
        (HOURLY, days_end..range.end),
    ]
}

/// Returns the sum of all servers' records for a range of Unix times that includes `range`, and that range.
pub async fn read_usage(
    store: &Store,
    range: Range<u64>,
) -> Result<(UsageRecord, Range<u64>), StorageError> {
    let range = align_range(range, store.get_unix_time_ms());
    let mut total = UsageRecord::default();
    for (resolution, part) in split_range(&range) {
        if part.is_empty() {
            continue;
        }
        let [start_key, end_key] = [part.start, part.end].map(|ms| resolution.format_period(ms));
        let mut records = store
            .list_pages(resolution.prefix, Some(&start_key), Priority::Commit)
            .map_ok(|page| stream::iter(page).map(Ok::<_, StorageError>))
            .map_err(StorageError::from)
            .try_flatten()
            .try_take_while(move |entry| ready(Ok(entry.key < end_key)))
            .map_ok(|entry| async move {
                read_object::<UsageRecord>(store, &entry.key, Priority::Bulk).await
            })
            .try_buffer_unordered(READ_CONCURRENCY)
            .boxed();
        while let Some(object) = records.try_next().await? {
            if let Some((record, _)) = object {
                total.add_record(&record);
            }
        }
    }
    Ok((total, range))
}

pub async fn delete_expired_usage(store: &Store) -> Result<(), StorageError> {
    for resolution in [HOURLY, DAILY] {
        let start_ms = resolution.get_retention_start(store.get_time_bounds().earliest_ms);
        let end_key = resolution.format_period(start_ms);
        let entries =
            (store.list_before(resolution.prefix, &end_key, Priority::Maintenance)).await?;
        let keys = Vec::from_iter(entries.into_iter().map(|entry| entry.key));
        store.delete(&keys, Priority::Maintenance).await?;
    }
    Ok(())
}
