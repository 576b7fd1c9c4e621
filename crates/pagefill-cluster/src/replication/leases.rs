//! The bucket lease, under which a server votes in its replica groups.
//!
//! A server lists its notices in the bucket, and the lease lasts while that listing is recent. So a
//! successor that cannot reach a member writes a revocation there, and waits for the lease to end.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, UNIX_EPOCH},
};

use futures::TryStreamExt;
use pagefill_format::{Epoch, NodeIdentity, TenantName};
use pagefill_protocol::{BUCKET_LEASE, Event, MemberId, Now, READ_LEASE};
use pagefill_storage::{LeaseStart, Notice};
use pagefill_store::{Priority, Store, StoreError};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{Node, StartError, replication::owner::DURABILITY_TIMEOUT};

const NOTICE_POLL_INTERVAL: Duration = Duration::from_millis(800);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A notice that its process has not deleted in this time is deleted by another server.
const NOTICE_RETENTION: Duration = Duration::from_secs(14 * 86_400);
/// After this long without a lease a process may have missed a revocation, so it never votes again.
const MAX_LAPSE: Duration = Duration::from_secs(7 * 86_400);
const NOTICE_COLLECTION_INTERVAL: Duration = Duration::from_secs(6 * 3600);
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
    pub is_cut_off: watch::Sender<bool>,
}

impl BucketLease {
    pub fn new(store: &Store) -> Result<Self, StoreError> {
        Ok(Self {
            store: store.create_isolated_handle()?,
            probe_store: store.create_isolated_handle()?,
            is_pinged_without_lease: false.into(),
            start: Mutex::default(),
            is_cut_off: watch::Sender::default(),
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

impl Node {
    /// `members` are those of the tenant's groups. A peer's version is known once it has replied.
    pub(crate) fn read_clock(&self, members: &[NodeIdentity]) -> Now {
        Now {
            // Read first, so that a pause in between cannot make an expired lease look live.
            time: self.started_at.elapsed(),
            has_bucket_lease: self.bucket_lease.is_live(),
            may_have_old_peers: (members.iter()).any(|member| self.peers.get_version(member) < 3),
        }
    }

    /// Returns once a revocation of the part of `member` in `epoch` is in the bucket.
    pub(crate) async fn revoke_member(&self, tenant: &TenantName, epoch: Epoch, member: MemberId) {
        let key = Notice::Revocation(tenant.clone(), epoch).format_key(member.0);
        while let Err(error) = self
            .store
            .put(&key, Default::default(), Priority::Commit)
            .await
        {
            tracing::warn!(%tenant, %epoch, %error, "cannot revoke a member's lease");
            sleep(RETRY_DELAY).await;
        }
    }

    /// Ships the tenant's commits, and then deletes `key`, which tells the requester.
    /// Each listing of `key` starts a call that waits for newer commits, so the timeout must exceed the requester's.
    async fn answer_shipping_request(self: Arc<Self>, tenant: TenantName, key: String) {
        if let Some((replica, owner)) = self.find_owner(&tenant)
            && let Ok(Ok(())) = timeout(DURABILITY_TIMEOUT, owner.ship_commits(&replica)).await
        {
            _ = self.store.delete(&[key], Priority::Commit).await;
        }
    }

    pub(crate) async fn renew_bucket_lease(
        self: &Arc<Self>,
        store: &Store,
    ) -> Result<(), StoreError> {
        let (incarnation, start) = (self.identity.incarnation, LeaseStart::now());
        let mut finished_keys = Vec::new();
        for entry in store
            .list(&Notice::format_prefix(incarnation), Priority::Commit)
            .await?
        {
            match Notice::parse_key(&entry.key) {
                Some(Notice::Revocation(tenant, epoch)) => {
                    self.get_driver(&tenant).handle_event(Event::Revoked(epoch))
                }
                Some(Notice::Takeover(tenant)) => {
                    let node = self.clone();
                    self.spawn(async move { node.request_owner(&tenant, None, false).await });
                }
                Some(Notice::Shipping {
                    tenant,
                    expires_at_ms,
                    ..
                }) if self.store.get_unix_time_ms() < expires_at_ms => {
                    self.spawn(self.clone().answer_shipping_request(tenant, entry.key));
                    continue;
                }
                _ => {}
            }
            finished_keys.push(entry.key);
        }
        let previous = *self.bucket_lease.start.lock();
        let lapse = previous.map_or(Duration::ZERO, |start| start.get_age());
        if lapse > MAX_LAPSE {
            _ = self.eviction.set(StartError::LeaseLapsed { lapse }.into());
            // A later step of the wall clock must not renew the lease.
            return std::future::pending().await;
        }
        if previous.is_some_and(|start| start.get_suspended_time() > MAX_CLOCK_GAIN) {
            // A read lease from before the stop must end too.
            sleep(READ_LEASE).await;
        }
        *self.bucket_lease.start.lock() = Some(start);
        (self.bucket_lease.is_pinged_without_lease).store(false, Relaxed);
        if !self.store.has_unanswered_gets() {
            (self.bucket_lease.is_cut_off).send_if_modified(std::mem::take);
        }
        if !finished_keys.is_empty() {
            let store = self.store.clone();
            self.spawn(async move { store.delete(&finished_keys, Priority::Commit).await });
        }
        Ok(())
    }

    /// Deletes the notices of processes that have ended, or that will end if they ever run again.
    async fn delete_expired_notices(&self) -> Result<(), StoreError> {
        let now = UNIX_EPOCH + Duration::from_millis(self.store.get_unix_time_ms());
        let mut pages = (self.store).list_pages(Notice::PREFIX, None, Priority::Maintenance);
        while let Some(page) = pages.try_next().await? {
            let expired =
                (page.into_iter()).filter(|entry| entry.modified + NOTICE_RETENTION < now);
            let keys = Vec::from_iter(expired.map(|entry| entry.key));
            self.store.delete(&keys, Priority::Maintenance).await?;
        }
        Ok(())
    }

    pub(crate) async fn run_notice_collection(self: Arc<Self>) {
        loop {
            sleep(NOTICE_COLLECTION_INTERVAL.mul_f64(0.5 + fastrand::f64())).await;
            // On average one member does it in each interval.
            if fastrand::usize(..self.get_members().len()) == 0
                && let Err(error) = self.delete_expired_notices().await
            {
                tracing::warn!(%error, "cannot delete the notices of ended processes");
            }
        }
    }

    pub(crate) async fn run_bucket_lease(self: Arc<Self>) {
        loop {
            let next_poll = Instant::now() + NOTICE_POLL_INTERVAL;
            if let Err(error) = self.renew_bucket_lease(&self.bucket_lease.store).await {
                tracing::warn!(%error, "cannot renew the bucket lease");
            }
            sleep_until(next_poll).await;
        }
    }
}
