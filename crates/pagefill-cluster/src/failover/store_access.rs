//! Decides when a live server gives up tenants for lack of the store. See `journal/store-overload.md`.
//!
//! A move costs the store a seal, a fill and a new standby. So slowness never causes one: the store
//! must answer nothing here, while it answers the same request elsewhere.

mod loss;
mod successors;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use derive_new::new;
use futures::future::join;
use pagefill_format::{TenantName, Txid};
use pagefill_runtime::SingleFlight;
use pagefill_storage::{StorageError, TenantBucket};
use pagefill_store::{Priority, Store};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    balancing::group_selection::GroupSelector,
    membership::registry::Registry,
    message::Reply,
    peers::{Peers, inbound::RequestContext},
    process::Process,
    replication::{
        commit::{MAX_BUCKET_LAG_BYTES, STALL_THRESHOLD},
        follower_state::RETURN_PERIOD,
        owner::Owner,
        replica::Replica,
    },
};

pub(super) const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A peer's probe must be answered within `CHECK_INTERVAL`, and this server's not within this.
pub(super) const OWNER_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// Bounds a peer's probe of a prefix's reads. Its caller may apply a shorter timeout.
const MAX_PEER_READ_TIMEOUT: Duration = Duration::from_secs(8);
/// This many checks in a row must agree.
const CHECK_COUNT: u32 = 3;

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

    /// Like `is_stalled`, but holds early enough for the checks that precede a move to end soon after a stall begins.
    pub(super) fn is_waiting_for_store(&self) -> bool {
        let commit_age = self.get_owner().and_then(|owner| {
            let durable_txid = *owner.durable_txid.borrow();
            owner.commits.lock().get_age_after(durable_txid)
        });
        commit_age.max(self.driver.get_seal_age()) > Some(OWNER_PROBE_TIMEOUT) || self.is_stalled()
    }

    /// Returns whether this owner's writes wait for the upload of a large commit, or for a compaction.
    pub(super) fn is_waiting_for_layer(&self) -> bool {
        self.get_owner().is_some_and(|owner| {
            let has_pending_upload = owner.commits.lock().has_pending_upload;
            (has_pending_upload && self.is_stalled()) || self.volume.is_tail_large()
        })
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
    /// When each tenant was passed on because this server lacked access to its prefix, or to a part of it.
    #[new(default)]
    transfer_times: Mutex<BTreeMap<TenantName, Instant>>,
}

impl StoreAccess {
    pub(super) fn record_transfer(&self, tenant: &TenantName) {
        let mut times = self.transfer_times.lock();
        times.retain(|_, time| time.elapsed() < 2 * RETURN_PERIOD);
        times.insert(tenant.clone(), Instant::now());
    }

    /// Returns whether this server has passed `tenant` on for lack of access to its prefix, and still lacks it.
    pub async fn has_lasting_fault(&self, tenant: &TenantName) -> bool {
        let store = &self.process.bucket_lease.probe_store;
        let is_transferred = self.transfer_times.lock().contains_key(tenant);
        is_transferred
            && !(probe_write(store, tenant, CHECK_INTERVAL).await
                && probe_layer_write(store, tenant, CHECK_INTERVAL).await
                && probe_prefix_reads(store, tenant, OWNER_PROBE_TIMEOUT).await)
    }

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
}
