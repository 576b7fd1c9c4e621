//! Renews the bucket lease and the majority lease, under which a server votes in its replica groups.
//!
//! A server lists its notices in the bucket, and the lease lasts while that listing is recent. So a
//! successor that cannot reach a member writes a revocation there, and waits for the lease to end.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use derive_new::new;
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use pagefill_format::TenantName;
use pagefill_protocol::Event;
use pagefill_runtime::add_jitter;
use pagefill_storage::{LeaseStart, Notice};
use pagefill_store::{Priority, Store, StoreError};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    error::StartError,
    membership::registry::Registry,
    process::{
        Process,
        bucket_lease::{TOKEN_PREFIX_COUNT, format_token_key, format_token_prefix},
    },
    replication::{Replication, owner::DURABILITY_TIMEOUT, replica_table::ReplicaTable},
    routing::Router,
};

const MIN_LISTING_INTERVAL: Duration = Duration::from_millis(800);
/// It applies while the store is fast. The listings that it saves pay for the reads of the token.
const MAX_LISTING_INTERVAL: Duration = Duration::from_millis(1400);
/// Half of the time that `MAX_LISTING_INTERVAL` leaves for a listing.
const FAST_LISTING_DURATION: Duration = Duration::from_millis(200);
const TOKEN_READ_INTERVAL: Duration = Duration::from_millis(150);
const MAX_TOKEN_READ_COUNT: usize = 2;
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
                }) if self.process.store.get_time_bounds().earliest_ms < expires_at_ms => {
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

    /// Gives a process that has not registered yet its majority lease.
    pub async fn acquire_majority_lease(&self) -> Result<(), StoreError> {
        let key = format_token_key(self.process.identity.incarnation);
        (self
            .process
            .bucket_lease
            .put_first_token(&self.process.store, &key))
        .await
    }

    /// Deletes the objects under `prefix` of processes that have ended, or that will end if they ever
    /// run again. A running process replaces its token.
    async fn delete_expired_objects(&self, prefix: &str) -> Result<(), StoreError> {
        let now_ms = self.process.store.get_time_bounds().earliest_ms;
        let now = UNIX_EPOCH + Duration::from_millis(now_ms);
        let mut pages = (self.process.store).list_pages(prefix, None, Priority::Maintenance);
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
            if fastrand::usize(..self.registry.get_members().len()) > 0 {
                continue;
            }
            let token_prefixes = (0..TOKEN_PREFIX_COUNT).map(format_token_prefix);
            for prefix in token_prefixes.chain([Notice::PREFIX.to_owned()]) {
                if let Err(error) = self.delete_expired_objects(&prefix).await {
                    tracing::warn!(%error, prefix, "cannot delete the objects of ended processes");
                }
            }
        }
    }

    pub async fn run_bucket_lease(self: Arc<Self>) {
        loop {
            let sent_at = Instant::now();
            if let Err(error) = self
                .renew_bucket_lease(&self.process.bucket_lease.store)
                .await
            {
                tracing::warn!(%error, "cannot renew the bucket lease");
            }
            let is_fast = sent_at.elapsed() < FAST_LISTING_DURATION;
            let mut interval = MIN_LISTING_INTERVAL;
            sleep_until(sent_at + interval).await;
            while is_fast
                && interval < MAX_LISTING_INTERVAL
                && self.process.bucket_lease.is_live()
                && self.process.bucket_lease.has_majority_lease()
            {
                interval += FAST_LISTING_DURATION;
                sleep_until(sent_at + interval).await;
            }
        }
    }

    /// Reads overlap, so the lease lapses only if a read takes over 250 ms and the next over 100.
    pub async fn run_majority_lease(self: Arc<Self>) {
        let (key, lease) = (
            format_token_key(self.process.identity.incarnation),
            &self.process.bucket_lease,
        );
        let (mut renewals, mut next_read) = (FuturesUnordered::new(), Instant::now());
        loop {
            // A write of a new token overlaps nothing.
            let max_count = if lease.has_token() {
                MAX_TOKEN_READ_COUNT
            } else {
                1
            };
            tokio::select! {
                biased;
                Some(result) = renewals.next() => if let Err(error) = result {
                    tracing::warn!(%error, "cannot renew the majority lease");
                    next_read = Instant::now() + MAX_LISTING_INTERVAL;
                },
                () = sleep_until(next_read), if renewals.len() < max_count => {
                    next_read = Instant::now() + TOKEN_READ_INTERVAL;
                    renewals.push(lease.renew_majority_lease(&key));
                }
            }
        }
    }
}
