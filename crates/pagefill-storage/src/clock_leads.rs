//! Gives a second date to the records of a server whose host's clock is ahead of the store's.
//!
//! Such a server cannot tell which clock is wrong, and dates its commits by the store's. If that one
//! is corrected, the states that those commits replaced look older than they are. So the server
//! stores its lead, and a collection lets its own host's clock count for that much less.

use std::time::Duration;

use pagefill_store::{Priority, Store, TimeBounds};

use crate::StorageError;

const KEY_PREFIX: &str = "cluster/clock-leads/";
/// A smaller lead is not stored, and makes a state expire that much early at most.
const MIN_LEAD_MS: u64 = Duration::from_mins(1).as_millis() as u64;
/// A lead is rounded up to a multiple of this, so that a server's tenants share an object.
const LEAD_RESOLUTION_MS: u64 = 1000;
/// A server stores its lead once in each such period in which it writes a record.
const PERIOD_MS: u64 = Duration::from_mins(1).as_millis() as u64;

/// In the period from `host_time_ms` on, a host has dated records up to `lead_ms` before its clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ClockLead {
    host_time_ms: u64,
    lead_ms: u64,
}

impl ClockLead {
    /// Returns the present lead of this host, unless it is small.
    pub fn measure(store: &Store) -> Option<Self> {
        let (host_time_ms, lead_ms) = (store.get_time_bounds().latest_ms, store.get_host_lead_ms());
        (lead_ms > MIN_LEAD_MS).then(|| Self {
            host_time_ms: host_time_ms - host_time_ms % PERIOD_MS,
            lead_ms: lead_ms.next_multiple_of(LEAD_RESOLUTION_MS),
        })
    }

    /// Returns whether `other` need not be stored after this one.
    pub fn covers(self, other: Self) -> bool {
        self.host_time_ms == other.host_time_ms && self.lead_ms >= other.lead_ms
    }

    fn format_key(self) -> String {
        format!("{KEY_PREFIX}{},{}", self.host_time_ms, self.lead_ms)
    }

    fn parse_key(key: &str) -> Option<Self> {
        let (host_time_ms, lead_ms) = key.strip_prefix(KEY_PREFIX)?.split_once(',')?;
        Some(Self {
            host_time_ms: host_time_ms.parse().ok()?,
            lead_ms: lead_ms.parse().ok()?,
        })
    }

    pub async fn store(self, store: &Store, priority: Priority) -> Result<(), StorageError> {
        Ok((store.put(&self.format_key(), Default::default(), priority)).await?)
    }

    /// Returns whether a record of this period may still be within `retention_ms`. A period that is
    /// ahead of both clocks comes from a fast host, whose records have correct dates.
    fn is_relevant(self, bounds: TimeBounds, retention_ms: u64) -> bool {
        let now_ms = (bounds.latest_ms).min(bounds.earliest_ms.saturating_add(self.lead_ms));
        self.host_time_ms <= bounds.latest_ms + MIN_LEAD_MS
            && now_ms.saturating_sub(self.host_time_ms) < retention_ms.saturating_add(2 * PERIOD_MS)
    }
}

/// Returns the largest lead under which a state within `retention_ms` may have been replaced, or 0.
/// It deletes the leads that no longer matter.
pub(crate) async fn read_max_clock_lead_ms(
    store: &Store,
    retention_ms: u64,
) -> Result<u64, StorageError> {
    let entries = store.list(KEY_PREFIX, Priority::Maintenance).await?;
    let bounds = store.get_time_bounds();
    let (relevant, obsolete): (Vec<_>, Vec<_>) = (entries.iter())
        .filter_map(|entry| ClockLead::parse_key(&entry.key))
        .partition(|lead| lead.is_relevant(bounds, retention_ms));
    let keys = Vec::from_iter(obsolete.into_iter().map(ClockLead::format_key));
    store.delete(&keys, Priority::Maintenance).await?;
    Ok(relevant.iter().map(|lead| lead.lead_ms).max().unwrap_or(0))
}
