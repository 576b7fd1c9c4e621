//! The bucket lease and the majority lease, under which a server votes in its replica groups.
//! `LeaseRenewal` renews them.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use pagefill_protocol::{BUCKET_LEASE, READ_LEASE, majority_lease::MajorityLease};
use pagefill_storage::LeaseStart;
use pagefill_store::{Priority, ReadOutcome, Store, StoreError, Version};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

/// The other clocks may gain this much on the monotonic one, which a read lease's margin covers.
const MAX_CLOCK_GAIN: Duration = Duration::from_millis(2);
/// Tokens are spread over this many prefixes, since a store limits the reads of each.
pub(crate) const TOKEN_PREFIX_COUNT: u64 = 16;

pub(crate) fn format_token_prefix(prefix_index: u64) -> String {
    format!("leases-{prefix_index:x}/")
}

pub(crate) fn format_token_key(incarnation: u64) -> String {
    let prefix = format_token_prefix(incarnation % TOKEN_PREFIX_COUNT);
    format!("{prefix}{incarnation:016x}")
}

pub(crate) struct BucketLease {
    /// It has its own connection, which stays open when an overloaded store accepts no new ones.
    pub store: Store,
    /// The same for the token of the majority lease.
    token_store: Store,
    /// For test writes, which would otherwise wait behind the tenant's own uploads.
    pub probe_store: Store,
    /// Whether a peer has pinged this server since its lease lapsed and a peer last answered it.
    pub is_pinged_without_lease: AtomicBool,
    /// When the last successful listing was sent.
    start: Mutex<Option<LeaseStart>>,
    /// Its times are since `created_at`.
    majority_lease: Mutex<MajorityLease<Version>>,
    created_at: Instant,
    /// Whether this server lacks the store while others have it. It then leaves tenants to them.
    pub is_store_unreachable: watch::Sender<bool>,
}

impl BucketLease {
    pub fn new(store: &Store) -> Result<Self, StoreError> {
        Ok(Self {
            store: store.create_isolated_handle()?,
            token_store: store.create_isolated_handle()?,
            probe_store: store.create_isolated_handle()?,
            is_pinged_without_lease: false.into(),
            start: Mutex::default(),
            majority_lease: Mutex::default(),
            created_at: Instant::now(),
            is_store_unreachable: watch::Sender::default(),
        })
    }

    pub fn record_ping(&self) {
        self.is_pinged_without_lease.store(!self.is_live(), Relaxed);
    }

    pub fn is_live(&self) -> bool {
        let start = *self.start.lock();
        start.is_some_and(|start| {
            start.get_age() < BUCKET_LEASE && start.get_suspended_time() <= MAX_CLOCK_GAIN
        })
    }

    /// The result counts only if `is_live` has just returned true.
    pub fn has_majority_lease(&self) -> bool {
        (self.majority_lease.lock()).is_live(self.created_at.elapsed())
    }

    /// Returns false if `renew_majority_lease` would write a token.
    pub fn has_token(&self) -> bool {
        self.majority_lease.lock().get_token().is_some()
    }

    /// Writes the token of a process that has not registered yet.
    pub async fn put_first_token(&self, store: &Store, key: &str) -> Result<(), StoreError> {
        let token = store.put_nonce(key, Priority::Commit).await?;
        *self.majority_lease.lock() = MajorityLease::with_first_token(token);
        Ok(())
    }

    /// Reads the token at `key`, or writes a new one if the last read found it overwritten.
    pub async fn renew_majority_lease(&self, key: &str) -> Result<(), StoreError> {
        let store = &self.token_store;
        let Some(expected) = self.majority_lease.lock().get_token().cloned() else {
            let token = store.put_nonce(key, Priority::Commit).await?;
            (self.majority_lease.lock()).record_token(token, self.created_at.elapsed());
            return Ok(());
        };
        let (start, sent_at) = (LeaseStart::now(), self.created_at.elapsed());
        let read = store.get_if_changed(key, Some(expected.clone()), Priority::Commit);
        let actual = match read.await? {
            ReadOutcome::Unchanged => Some(expected.clone()),
            ReadOutcome::Changed(object) => Some(object.version),
            ReadOutcome::Missing => None,
        };
        if actual.as_ref() != Some(&expected) {
            tracing::info!("the majority lease was suspended");
        }
        let mut lease = self.majority_lease.lock();
        let is_lapsed =
            lease.get_end() != Duration::ZERO && lease.get_end() < self.created_at.elapsed();
        metrics::counter!("pagefill_majority_lease_lapses_total").increment(is_lapsed.into());
        if start.get_suspended_time() <= MAX_CLOCK_GAIN {
            lease.record_read(&expected, actual.as_ref(), sent_at);
        }
        Ok(())
    }

    /// Returns the time since the last successful listing was sent.
    pub fn get_age(&self) -> Duration {
        self.start
            .lock()
            .map_or(Duration::ZERO, |start| start.get_age())
    }

    /// Renews the lease with a listing that was sent at `start`, and whose notices have been applied.
    pub async fn renew(&self, start: LeaseStart) {
        let previous = *self.start.lock();
        if previous.is_some_and(|start| start.get_suspended_time() > MAX_CLOCK_GAIN) {
            // A read lease and a majority lease from before the stop must end too.
            self.majority_lease.lock().expire();
            sleep(READ_LEASE).await;
        }
        *self.start.lock() = Some(start);
        // The age is read last, so that a pause in between makes the listing seem earlier.
        let sent_at = self.created_at.elapsed().saturating_sub(start.get_age());
        self.majority_lease.lock().record_listing(sent_at);
        self.is_pinged_without_lease.store(false, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A successor of any later release must overwrite the object that this release reads.
    #[test]
    fn token_keys_have_the_documented_format() {
        assert_eq!(
            format_token_key(0x0123_4567_89ab_cdef),
            "leases-f/0123456789abcdef"
        );
        assert_eq!(format_token_key(0xa0), "leases-0/00000000000000a0");
    }
}
