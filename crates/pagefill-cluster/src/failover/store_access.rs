//! Decides when a live server gives up tenants for lack of the store. See `journal/store-overload.md`.
//!
//! A move costs the store a seal, a fill and a new standby. So slowness never causes one: the store
//! must answer nothing here, while it answers the same request elsewhere.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use derive_new::new;
use futures::future::{join, join_all};
use pagefill_format::{NodeIdentity, TenantName, Txid};
use pagefill_runtime::SingleFlight;
use pagefill_storage::{StorageError, TenantBucket};
use pagefill_store::{Priority, Store};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    balancing::group_selection::GroupSelector,
    membership::registry::Registry,
    message::{Reply, Request, TenantRequest},
    peers::{Peers, failure_detector::FAILURE_TIMEOUT, inbound::RequestContext},
    placement::{GroupPeers, Liveness},
    process::Process,
    replication::{
        commit::{MAX_BUCKET_LAG_BYTES, STALL_THRESHOLD},
        owner::Owner,
        replica::Replica,
    },
};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// This many checks in a row must agree.
const CHECK_COUNT: u32 = 3;
const SAMPLED_PEER_COUNT: usize = 6;
/// A peer's probe must be answered within `CHECK_INTERVAL`, and this server's not within this.
pub(super) const OWNER_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Bounds a peer's probe of a prefix's reads. Its caller may apply a shorter timeout.
const MAX_PEER_READ_TIMEOUT: Duration = Duration::from_secs(8);

/// The key shares the prefix of the seals and commits that a probe predicts. No object is created.
fn format_probe_key(store: &Store, tenant: &TenantName) -> String {
    TenantBucket::new(store, tenant).format_key("log/access-check")
}

async fn probe_write(store: &Store, tenant: &TenantName, probe_timeout: Duration) -> bool {
    let key = format_probe_key(store, tenant);
    matches!(
        timeout(probe_timeout, store.probe_write(&key)).await,
        Ok(Ok(()))
    )
}

async fn probe_layer_write(store: &Store, tenant: &TenantName, probe_timeout: Duration) -> bool {
    let key = TenantBucket::new(store, tenant).format_key("layers/access-check");
    let result = timeout(probe_timeout, store.probe_write(&key)).await;
    matches!(result, Ok(Ok(())))
}

/// Returns whether a GET and a listing, which a takeover needs, succeed within `probe_timeout`.
async fn probe_prefix_reads(store: &Store, tenant: &TenantName, probe_timeout: Duration) -> bool {
    let key = format_probe_key(store, tenant);
    let prefix = format!("{key}/");
    let reads = join(
        store.get(&key, Priority::Commit),
        store.list(&prefix, Priority::Commit),
    );
    matches!(timeout(probe_timeout, reads).await, Ok((Ok(_), Ok(_))))
}

impl Replica {
    /// Returns whether this server's commits or its seal have waited long for the store.
    pub fn is_stalled(&self) -> bool {
        // Replicated commits are durable without the store. They wait for it only once they exceed
        // the bucket's lag, and writes are refused once they fill the page memory.
        let is_holding_writes = |owner: &Owner| {
            let durable_txid = *owner.durable_txid.borrow();
            let (unstored_age, lag_bytes) = {
                let commits = owner.commits.lock();
                (
                    commits.get_age_after(Txid::ZERO),
                    commits.count_unshipped_bytes(durable_txid),
                )
            };
            unstored_age > Some(STALL_THRESHOLD)
                && (lag_bytes > MAX_BUCKET_LAG_BYTES || self.check_page_memory().is_err())
        };
        self.get_owner()
            .is_some_and(|owner| owner.is_stalled() || is_holding_writes(&owner))
            || self.driver.get_seal_age() > Some(STALL_THRESHOLD)
    }
}

/// Compares the store access of this server with that of its peers.
#[derive(new)]
pub(crate) struct StoreAccess {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    selector: Arc<GroupSelector>,
    /// The waits of `wait_until_writable`.
    #[new(default)]
    write_checks: SingleFlight<TenantName>,
}

impl StoreAccess {
    /// Returns `Reply::Done` if the tenant's commits would be prompt on this server.
    pub async fn answer_write_probe(&self, tenant: &TenantName) -> Reply {
        let is_prompt = !self.process.store.is_overloaded()
            && probe_write(&self.process.store, tenant, CHECK_INTERVAL).await
            && !self.process.store.is_overloaded();
        match is_prompt {
            true => Reply::Done,
            false => Reply::Refused,
        }
    }

    pub async fn answer_layer_write_probe(&self, tenant: &TenantName) -> Reply {
        match probe_layer_write(&self.process.store, tenant, CHECK_INTERVAL).await {
            true => Reply::Done,
            false => Reply::Refused,
        }
    }

    pub async fn answer_prefix_read_probe(
        &self,
        tenant: &TenantName,
        context: &RequestContext,
    ) -> Reply {
        let probe_timeout = context.get_remaining_time().min(MAX_PEER_READ_TIMEOUT);
        match probe_prefix_reads(&self.process.store, tenant, probe_timeout).await {
            true => Reply::Done,
            false => Reply::Refused,
        }
    }

    /// Returns once the store takes writes to the tenant's prefix from this server, or from a peer
    /// to which it can transfer the tenant. The store must also answer GETs, which every seal needs,
    /// and listings on a standby or a draining server, where a takeover follows.
    /// Concurrent calls share their requests.
    pub(super) async fn wait_until_writable(self: &Arc<Self>, replica: &Arc<Replica>) {
        let create_wait = || {
            let (store_access, replica) = (self.clone(), replica.clone());
            async move {
                let has_read = AtomicBool::new(false);
                let write = async {
                    let key = format_probe_key(&store_access.process.store, &replica.tenant);
                    let probe = async || Ok(store_access.process.store.probe_write(&key).await?);
                    _ = replica.retry_forever(probe).await;
                };
                let ask_peer = async {
                    let mut read_timeout = CHECK_INTERVAL;
                    loop {
                        sleep(OWNER_PROBE_TIMEOUT).await;
                        // A failover from a server that can only read must not depend on the peers' read latency.
                        let needs_peer_reads =
                            !has_read.load(Relaxed) && !store_access.process.is_store_unreachable();
                        let successor = store_access.find_writable_successor(
                            &replica,
                            needs_peer_reads.then_some(read_timeout),
                        );
                        if successor.await.is_some() {
                            break;
                        }
                        // Slow reads suffice for a takeover.
                        read_timeout = (2 * read_timeout).min(MAX_PEER_READ_TIMEOUT);
                    }
                };
                // A standby's seal follows a read of the log's end, which shares this round trip.
                let needs_reads = replica.is_current_standby(&store_access.process.identity)
                    || store_access.process.is_draining();
                let read_log = async || match replica.probe_log().await {
                    Err(error @ StorageError::Store(_)) => Err(error),
                    // Waiting repairs no damaged log.
                    _ => Ok(()),
                };
                let key = format_probe_key(&store_access.process.store, &replica.tenant);
                let read_key = async || {
                    Ok(store_access
                        .process
                        .store
                        .get(&key, Priority::Commit)
                        .await?)
                };
                let read = async {
                    match needs_reads {
                        true => replica.retry_forever(read_log).await,
                        false => _ = replica.retry_forever(read_key).await,
                    }
                    has_read.store(true, Relaxed);
                };
                tokio::select! {
                    biased;
                    _ = join(write, read) => {}
                    () = ask_peer => {}
                }
            }
        };
        self.write_checks
            .join_call(replica.tenant.clone(), create_wait)
            .await;
    }

    async fn can_peer_write(&self, tenant: &TenantName, peer: &NodeIdentity) -> bool {
        let request = TenantRequest::ProbeWrite.address(tenant);
        matches!(self.peers.call_live(peer, request).await, Ok(Reply::Done))
    }

    async fn can_peer_read(
        &self,
        tenant: &TenantName,
        peer: &NodeIdentity,
        read_timeout: Duration,
    ) -> bool {
        let request = TenantRequest::ProbePrefixReads.address(tenant);
        let reply = self
            .peers
            .call_with_timeout(peer, request, read_timeout)
            .await;
        matches!(reply, Some(Reply::Done))
    }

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

    /// Returns the tenant's peers, the servers that placement prefers, and one random member, by
    /// which repeated calls reach every server.
    fn list_successor_candidates(&self, replica: &Replica) -> Vec<NodeIdentity> {
        let outsiders =
            self.selector
                .choose_group(&replica.tenant, replica.get_size(), &GroupPeers::default());
        // Until its seal has won, this server is one of the peers.
        let (peers, mut candidates) = (replica.get_peers(), Vec::new());
        for peer in peers.iter().chain(outsiders.iter()) {
            if *peer != self.process.identity && !candidates.contains(peer) {
                candidates.push(peer.clone());
            }
        }
        let mut members = self.registry.sample_peers(usize::MAX).into_iter();
        candidates.extend(members.find(|member| !candidates.contains(member)));
        candidates
    }

    async fn can_peer_accept_tenants(&self, peer: &NodeIdentity) -> bool {
        let load = self.peers.probe(peer, FAILURE_TIMEOUT).await;
        load.is_some_and(|load| load.accepts_tenants())
    }

    /// Returns a server that has the store, from the tenant's group if possible.
    pub(super) async fn find_successor(&self, replica: &Replica) -> Option<NodeIdentity> {
        for peer in self.list_successor_candidates(replica) {
            if self.can_peer_accept_tenants(&peer).await {
                return Some(peer);
            }
        }
        None
    }

    /// Returns the standby or, if that answers and lacks the store, a server that has it.
    pub async fn choose_drain_successor(&self, replica: &Replica) -> Option<NodeIdentity> {
        let standby = replica.get_route().get_standby()?.clone();
        let load = self.peers.probe(&standby, FAILURE_TIMEOUT).await;
        match load.is_some_and(|load| !load.has_store_access) {
            true => self.find_successor(replica).await.or(Some(standby)),
            false => Some(standby),
        }
    }

    /// Like `find_successor`, but the server has just written to the tenant's prefix, and read it within any `read_timeout`.
    async fn find_writable_successor(
        &self,
        replica: &Replica,
        read_timeout: Option<Duration>,
    ) -> Option<NodeIdentity> {
        for peer in self.list_successor_candidates(replica) {
            if self.can_peer_accept_tenants(&peer).await
                && self.can_peer_write(&replica.tenant, &peer).await
                && match read_timeout {
                    Some(duration) => self.can_peer_read(&replica.tenant, &peer, duration).await,
                    None => true,
                }
            {
                return Some(peer);
            }
        }
        None
    }

    /// Returns whether this server cannot write to the tenant's prefix, or its seal waits for reads
    /// that only `successor` gets.
    async fn lacks_prefix_access(&self, replica: &Replica, successor: &NodeIdentity) -> bool {
        let (store, tenant) = (&self.process.bucket_lease.probe_store, &replica.tenant);
        !probe_write(store, tenant, OWNER_PROBE_TIMEOUT).await
            || (replica.driver.get_seal_age().is_some()
                && !probe_prefix_reads(store, tenant, OWNER_PROBE_TIMEOUT).await
                && self.can_peer_read(tenant, successor, CHECK_INTERVAL).await)
    }

    /// Returns a successor from which the tenant's prefix keeps taking writes, if this server lacks access to it.
    pub(super) async fn find_successor_with_prefix(
        &self,
        replica: &Replica,
    ) -> Option<NodeIdentity> {
        let (tenant, successor) = (
            &replica.tenant,
            self.find_writable_successor(replica, None).await?,
        );
        for check_index in 0..CHECK_COUNT {
            let next_check = Instant::now() + CHECK_INTERVAL / 2;
            if (check_index > 0 && !self.can_peer_write(tenant, &successor).await)
                || !self.lacks_prefix_access(replica, &successor).await
                || !replica.is_stalled()
            {
                return None;
            }
            sleep_until(next_check).await;
        }
        Some(successor)
    }

    /// Returns whether `peer` can store a large commit.
    async fn can_peer_write_layers(&self, tenant: &TenantName, peer: &NodeIdentity) -> bool {
        let request = TenantRequest::ProbeLayerWrite.address(tenant);
        self.can_peer_accept_tenants(peer).await
            && self.can_peer_write(tenant, peer).await
            && matches!(self.peers.call_live(peer, request).await, Ok(Reply::Done))
    }

    /// Returns whether commits wait for an upload, and this server's writes fail below `layers/` but
    /// not below `log/`. A busy link or an outage would delay both.
    async fn lacks_layer_access(&self, replica: &Replica) -> bool {
        let (store, tenant) = (&self.process.bucket_lease.probe_store, &replica.tenant);
        (replica.get_owner()).is_some_and(|owner| owner.commits.lock().has_pending_upload)
            && !probe_layer_write(store, tenant, OWNER_PROBE_TIMEOUT).await
            && probe_write(store, tenant, OWNER_PROBE_TIMEOUT).await
            && replica.is_stalled()
    }

    /// Like `find_successor_with_prefix`, if this server lacks access only to the tenant's `layers/`.
    pub(super) async fn find_successor_with_layer_access(
        &self,
        replica: &Replica,
    ) -> Option<NodeIdentity> {
        if !self.lacks_layer_access(replica).await {
            return None;
        }
        'candidates: for peer in self.list_successor_candidates(replica) {
            for check_index in 0..CHECK_COUNT {
                let next_check = Instant::now() + CHECK_INTERVAL / 2;
                if !self.can_peer_write_layers(&replica.tenant, &peer).await {
                    continue 'candidates;
                }
                if check_index > 0 && !self.lacks_layer_access(replica).await {
                    return None;
                }
                sleep_until(next_check).await;
            }
            return Some(peer);
        }
        None
    }
}
