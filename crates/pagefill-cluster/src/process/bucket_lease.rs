//! The bucket lease, under which a server votes in its replica groups. `LeaseRenewal` renews it.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use pagefill_protocol::BUCKET_LEASE;
use pagefill_storage::LeaseStart;
use pagefill_store::{Store, StoreError};
use parking_lot::Mutex;
use tokio::sync::watch;

/// The other clocks may gain this much on the monotonic one, which a read lease's margin covers.
pub(crate) const MAX_CLOCK_GAIN: Duration = Duration::from_millis(2);

pub(crate) struct BucketLease {
    /// It has its own connection, which stays open when an overloaded store accepts no new ones.
    pub store: Store,
    /// For test writes, which would otherwise wait behind the tenant's own uploads.
    pub probe_store: Store,
    /// Whether a peer has pinged this server since its lease lapsed and a peer last answered it.
    pub is_pinged_without_lease: AtomicBool,
    /// When the last successful listing was sent.
    pub start: Mutex<Option<LeaseStart>>,
    /// Whether this server lacks the store while others have it. It then leaves tenants to them.
    pub is_store_unreachable: watch::Sender<bool>,
}

impl BucketLease {
    pub fn new(store: &Store) -> Result<Self, StoreError> {
        Ok(Self {
            store: store.create_isolated_handle()?,
            probe_store: store.create_isolated_handle()?,
            is_pinged_without_lease: false.into(),
            start: Mutex::default(),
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
}
