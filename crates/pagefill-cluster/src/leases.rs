//! The bucket lease, under which a server votes in its replica groups.
//!
//! A server lists its notices in the bucket, and the lease lasts while that listing is recent. So a
//! successor that cannot reach a member writes a revocation there, and waits for the lease to end.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pagefill_format::{Epoch, TenantName};
use pagefill_protocol::{BUCKET_LEASE, Event, MemberId, Now, READ_LEASE};
use pagefill_storage::{LeaseStart, Notice};
use pagefill_store::{Priority, StoreError};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{Node, failure_detector::Liveness, peers::FAILURE_TIMEOUT};

const NOTICE_POLL_INTERVAL: Duration = Duration::from_millis(800);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The other clocks may gain this much on the monotonic one, which a read lease's margin covers.
const MAX_CLOCK_GAIN: Duration = Duration::from_millis(2);
/// A server is cut off from the store once this many checks in a row have found it alone without access.
const CUT_OFF_CHECK_COUNT: u32 = 3;
const CUT_OFF_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const SAMPLED_PEER_COUNT: usize = 6;

#[derive(Default)]
pub(crate) struct BucketLease {
    /// When the last successful listing was sent.
    start: Mutex<Option<LeaseStart>>,
    /// Whether this server lacks the store while others have it. It then leaves tenants to them.
    pub is_cut_off: watch::Sender<bool>,
}

impl BucketLease {
    pub fn is_live(&self) -> bool {
        let start = *self.start.lock();
        start.is_some_and(|start| {
            start.get_age() < BUCKET_LEASE && start.get_suspended_time() <= MAX_CLOCK_GAIN
        })
    }
}

impl Node {
    pub(crate) fn read_clock(&self) -> Now {
        Now {
            // Read first, so that a pause in between cannot make an expired lease look live.
            time: self.started_at.elapsed(),
            has_bucket_lease: self.bucket_lease.is_live(),
        }
    }

    pub(crate) fn is_cut_off(&self) -> bool {
        *self.bucket_lease.is_cut_off.borrow()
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
    async fn answer_shipping_request(self: Arc<Self>, tenant: TenantName, key: String) {
        if let Some((replica, owner)) = self.find_owner(&tenant)
            && let Ok(Ok(())) = timeout(BUCKET_LEASE, owner.ship_commits(&replica)).await
        {
            _ = self.store.delete(&[key], Priority::Commit).await;
        }
    }

    pub(crate) async fn renew_bucket_lease(self: &Arc<Self>) -> Result<(), StoreError> {
        let (incarnation, start) = (self.identity.incarnation, LeaseStart::now());
        let mut finished_keys = Vec::new();
        for entry in self
            .store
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
        if previous.is_some_and(|start| start.get_suspended_time() > MAX_CLOCK_GAIN) {
            // A read lease from before the stop must end too.
            sleep(READ_LEASE).await;
        }
        *self.bucket_lease.start.lock() = Some(start);
        (self.bucket_lease.is_cut_off).send_if_modified(std::mem::take);
        if !finished_keys.is_empty() {
            let store = self.store.clone();
            self.spawn(async move { store.delete(&finished_keys, Priority::Commit).await });
        }
        Ok(())
    }

    /// Returns whether the store fails this server and not most others. A lapsed lease alone may
    /// mean that one prefix fails for everybody, and moving tenants would then only add load.
    async fn is_alone_without_store(&self) -> bool {
        let mut peers = self.sample_peers(usize::MAX);
        peers.sort_by_cached_key(|peer| self.peers.get_liveness(peer) == Liveness::Dead);
        let probes = (peers.iter().take(SAMPLED_PEER_COUNT))
            .map(|peer| self.peers.probe(peer, FAILURE_TIMEOUT));
        let loads: Vec<_> = join_all(probes).await.into_iter().flatten().collect();
        let access_count = loads.iter().filter(|load| load.has_store_access).count();
        if access_count == 0 || 2 * access_count < loads.len() {
            return false;
        }
        let key = format!("{:02x}/access-check", fastrand::u8(..));
        let read = timeout(
            CUT_OFF_CHECK_INTERVAL,
            self.store.get(&key, Priority::Urgent),
        );
        !matches!(read.await, Ok(Ok(_)))
    }

    async fn detect_cut_off(&self) {
        let (mut check_count, mut next_check) = (0, Instant::now());
        loop {
            sleep_until(next_check).await;
            next_check = self.get_next_tick(CUT_OFF_CHECK_INTERVAL);
            let is_alone = !self.bucket_lease.is_live()
                && self.is_alone_without_store().await
                && !self.bucket_lease.is_live();
            check_count = if is_alone { check_count + 1 } else { 0 };
            let is_cut_off = check_count >= CUT_OFF_CHECK_COUNT;
            if self.bucket_lease.is_cut_off.send_replace(is_cut_off) != is_cut_off && is_cut_off {
                tracing::error!(
                    "other servers reach the object store and this one does not; giving up its tenants"
                );
            }
        }
    }

    pub(crate) async fn run_bucket_lease(self: Arc<Self>) {
        let renew = async {
            loop {
                let next_poll = Instant::now() + NOTICE_POLL_INTERVAL;
                if let Err(error) = self.renew_bucket_lease().await {
                    tracing::warn!(%error, "cannot renew the bucket lease");
                }
                sleep_until(next_poll).await;
            }
        };
        tokio::join!(biased; renew, self.detect_cut_off());
    }
}
