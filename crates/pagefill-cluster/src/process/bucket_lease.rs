//! The bucket lease, under which a server votes in its replica groups. `LeaseRenewal` renews it.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use pagefill_protocol::{BUCKET_LEASE, READ_LEASE};
use pagefill_storage::LeaseStart;
use pagefill_store::{Store, StoreError};
use parking_lot::Mutex;
use tokio::{sync::watch, time::sleep};

/// The other clocks may gain this much on the monotonic one, which a read lease's margin covers.
const MAX_CLOCK_GAIN: Duration = Duration::from_millis(2);

pub(crate) struct BucketLease {
    /// It has its own connection, which stays open when an overloaded store accepts no new ones.
    pub store: Store,
    /// For test writes, which would otherwise wait behind the tenant's own uploads.
    pub probe_store: Store,
    /// Whether a peer has pinged this server since its lease lapsed and a peer last answered it.
    pub is_pinged_without_lease: AtomicBool,
    /// When the last successful listing was sent.
    start: Mutex<Option<LeaseStart>>,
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
            // A read lease from before the stop must end too.
            sleep(READ_LEASE).await;
        }
        *self.start.lock() = Some(start);
        self.is_pinged_without_lease.store(false, Relaxed);
    }
}
