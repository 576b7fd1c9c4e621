//! Renews the bucket lease, under which a server votes in its replica groups.
//!
//! A server lists its notices in the bucket, and the lease lasts while that listing is recent. So a
//! successor that cannot reach a member writes a revocation there, and waits for the lease to end.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use derive_new::new;
use futures::TryStreamExt;
use pagefill_format::TenantName;
use pagefill_protocol::Event;
use pagefill_runtime::add_jitter;
use pagefill_storage::{LeaseStart, Notice};
use pagefill_store::{Priority, Store, StoreError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    error::StartError,
    membership::registry::Registry,
    process::Process,
    replication::{Replication, owner::DURABILITY_TIMEOUT, replica_table::ReplicaTable},
    routing::Router,
};

const NOTICE_POLL_INTERVAL: Duration = Duration::from_millis(800);
/// A notice that its process has not deleted in this time is deleted by another server.
const NOTICE_RETENTION: Duration = Duration::from_secs(14 * 86_400);
/// After this long without a lease a process may have missed a revocation, so it never votes again.
const MAX_LAPSE: Duration = Duration::from_secs(7 * 86_400);
const NOTICE_COLLECTION_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// Reads this server's notices in the bucket.
#[derive(new)]
pub(crate) struct LeaseRenewal {
    process: Arc<Process>,
    registry: Arc<Registry>,
    replicas: Arc<ReplicaTable>,
    router: Arc<Router>,
    replication: Arc<Replication>,
}

impl LeaseRenewal {
    /// Ships the tenant's commits, and then deletes `key`, which tells the requester.
    /// Each listing of `key` starts a call that waits for newer commits, so the timeout must exceed the requester's.
    async fn answer_shipping_request(self: Arc<Self>, tenant: TenantName, key: String) {
        if let Some((replica, owner)) = self.replicas.find_owner(&tenant)
            && let Ok(Ok(())) = timeout(DURABILITY_TIMEOUT, owner.ship_commits(&replica)).await
        {
            _ = self.process.store.delete(&[key], Priority::Commit).await;
        }
    }

    pub async fn renew_bucket_lease(self: &Arc<Self>, store: &Store) -> Result<(), StoreError> {
        let (incarnation, start) = (self.process.identity.incarnation, LeaseStart::now());
        let mut finished_keys = Vec::new();
        for entry in store
            .list(&Notice::format_prefix(incarnation), Priority::Commit)
            .await?
        {
            match Notice::parse_key(&entry.key) {
                Some(Notice::Revocation(tenant, epoch)) => self
                    .replication
                    .get_driver(&tenant)
                    .handle_event(Event::Revoked(epoch)),
                Some(Notice::Takeover(tenant)) => {
                    let lease_renewal = self.clone();
                    self.process.spawn(async move {
                        lease_renewal
                            .router
                            .request_owner(&tenant, None, false)
                            .await
                    });
                }
                Some(Notice::Shipping {
                    tenant,
                    expires_at_ms,
                    ..
                }) if self.process.store.get_unix_time_ms() < expires_at_ms => {
                    self.process
                        .spawn(self.clone().answer_shipping_request(tenant, entry.key));
                    continue;
                }
                _ => {}
            }
            finished_keys.push(entry.key);
        }
        let lapse = self.process.bucket_lease.get_age();
        if lapse > MAX_LAPSE {
            _ = self
                .process
                .eviction
                .set(StartError::LeaseLapsed { lapse }.into());
            // A later step of the wall clock must not renew the lease.
            return std::future::pending().await;
        }
        self.process.bucket_lease.renew(start).await;
        if !self.process.store.has_unanswered_gets() {
            (self.process.bucket_lease.is_store_unreachable).send_if_modified(std::mem::take);
        }
        if !finished_keys.is_empty() {
            let store = self.process.store.clone();
            self.process
                .spawn(async move { store.delete(&finished_keys, Priority::Commit).await });
        }
        Ok(())
    }

    /// Deletes the notices of processes that have ended, or that will end if they ever run again.
    async fn delete_expired_notices(&self) -> Result<(), StoreError> {
        let now = UNIX_EPOCH + Duration::from_millis(self.process.store.get_unix_time_ms());
        let mut pages =
            (self.process.store).list_pages(Notice::PREFIX, None, Priority::Maintenance);
        while let Some(page) = pages.try_next().await? {
            let expired =
                (page.into_iter()).filter(|entry| entry.modified + NOTICE_RETENTION < now);
            let keys = Vec::from_iter(expired.map(|entry| entry.key));
            self.process
                .store
                .delete(&keys, Priority::Maintenance)
                .await?;
        }
        Ok(())
    }

    pub async fn run_notice_collection(self: Arc<Self>) {
        loop {
            sleep(add_jitter(NOTICE_COLLECTION_INTERVAL)).await;
            // On average one member does it in each interval.
            if fastrand::usize(..self.registry.get_members().len()) == 0
                && let Err(error) = self.delete_expired_notices().await
            {
                tracing::warn!(%error, "cannot delete the notices of ended processes");
            }
        }
    }

    pub async fn run_bucket_lease(self: Arc<Self>) {
        loop {
            let next_poll = Instant::now() + NOTICE_POLL_INTERVAL;
            if let Err(error) = self
                .renew_bucket_lease(&self.process.bucket_lease.store)
                .await
            {
                tracing::warn!(%error, "cannot renew the bucket lease");
            }
            sleep_until(next_poll).await;
        }
    }
}
