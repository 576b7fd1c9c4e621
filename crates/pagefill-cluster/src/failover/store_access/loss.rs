//! Detects that the store answers other servers and not this one.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use pagefill_format::NodeIdentity;
use pagefill_store::Priority;
use tokio::time::{sleep_until, timeout};

use super::{CHECK_COUNT, CHECK_INTERVAL, OWNER_PROBE_TIMEOUT, StoreAccess};
use crate::{
    message::{Reply, Request},
    peers::failure_detector::FAILURE_TIMEOUT,
    placement::Liveness,
};

const SAMPLED_PEER_COUNT: usize = 6;

impl StoreAccess {
    /// Reads a key under a random prefix, so that the failure of one prefix proves nothing.
    async fn probe_read(&self, probe_timeout: Duration) -> bool {
        let key = format!("{:02x}/access-check", fastrand::u8(..));
        let read = self.process.bucket_lease.store.get(&key, Priority::Commit);
        matches!(timeout(probe_timeout, read).await, Ok(Ok(_)))
    }

    pub async fn answer_read_probe(&self) -> Reply {
        match self.probe_read(CHECK_INTERVAL).await {
            true => Reply::Done,
            false => Reply::Refused,
        }
    }

    /// Returns whether at least half of the sampled peers that answer `check` have the store, or
    /// `None` if none answers.
    async fn have_peers_access<F>(&self, check: impl FnMut(NodeIdentity) -> F) -> Option<bool>
    where
        F: Future<Output = Option<bool>>,
    {
        let mut peers = self.registry.sample_peers(usize::MAX);
        peers.sort_by_cached_key(|peer| self.peers.get_liveness(peer) == Liveness::Dead);
        let checks = peers.into_iter().take(SAMPLED_PEER_COUNT).map(check);
        let answers: Vec<_> = join_all(checks).await.into_iter().flatten().collect();
        let access_count = answers.iter().filter(|has_access| **has_access).count();
        (!answers.is_empty()).then_some(2 * access_count >= answers.len())
    }

    /// Returns whether the store fails this server and not most others. A lapsed lease alone may
    /// mean that one prefix fails for everybody.
    async fn is_alone_without_store(&self) -> bool {
        let has_lease = |peer| async move {
            Some(
                self.peers
                    .probe(&peer, FAILURE_TIMEOUT)
                    .await?
                    .has_store_access,
            )
        };
        let have_access = self.have_peers_access(has_lease).await;
        let is_pinged = &self.process.bucket_lease.is_pinged_without_lease;
        is_pinged.fetch_and(have_access.is_none(), Relaxed);
        // A server that is reached and reaches nothing has lost its outgoing connections.
        have_access.unwrap_or_else(|| is_pinged.load(Relaxed))
            && !self.probe_read(CHECK_INTERVAL).await
            && !self.process.bucket_lease.is_live()
    }

    /// Returns whether the store answers this server's listings but not its GETs, and answers those of most others.
    async fn is_alone_without_gets(&self) -> bool {
        let can_read = |peer| async move {
            let reply = self.peers.call_live(&peer, Request::ProbeRead).await.ok()?;
            Some(matches!(reply, Reply::Done))
        };
        self.process.store.has_unanswered_gets()
            && !self.probe_read(OWNER_PROBE_TIMEOUT).await
            && self.have_peers_access(can_read).await == Some(true)
            && self.process.store.has_unanswered_gets()
    }

    pub async fn detect_store_loss(self: Arc<Self>) {
        let mut check_count = 0;
        loop {
            let next_check = self.process.get_next_tick(CHECK_INTERVAL);
            let has_lease = self.process.bucket_lease.is_live();
            let is_alone = match has_lease {
                true => self.is_alone_without_gets().await,
                false => self.is_alone_without_store().await,
            };
            check_count = if is_alone { check_count + 1 } else { 0 };
            let is_store_unreachable =
                check_count >= CHECK_COUNT && (has_lease || self.process.store.is_unreachable());
            if self
                .process
                .bucket_lease
                .is_store_unreachable
                .send_replace(is_store_unreachable)
                != is_store_unreachable
                && is_store_unreachable
            {
                tracing::error!(
                    "other servers reach the object store and this one does not; giving up its tenants"
                );
            }
            sleep_until(next_check).await;
        }
    }
}
