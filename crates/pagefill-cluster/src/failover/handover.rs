//! Ends an owner's tenure, by handover or by a final seal.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use derive_new::new;
use futures::future::{OptionFuture, join};
use pagefill_format::{Epoch, NodeIdentity, Seal, TenantName};
use pagefill_protocol::{Event, SealMode};
use pagefill_sqlite::{FileError, WriteGuard};
use tokio::{
    sync::RwLockWriteGuard,
    task::JoinHandle,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    error::{ErrorKind, RequestError},
    execution::{cancellation::CancellationCause, streams::Streams},
    failover::store_access::{CHECK_INTERVAL, OWNER_PROBE_TIMEOUT, StoreAccess},
    message::{Operation, Reply, TenantRequest},
    peers::{
        Peers,
        request_lease::{LeaseGrantor, RequestLease},
    },
    process::Process,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
        replica_table::ReplicaTable,
    },
    routing::routes::RouteTable,
};

/// Bounds the further wait for recent transactions: 8 s for the write lock, and 5 s after that.
const RECENT_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(13);

/// Before a handover, open transactions get this long to end while others may begin, and then
/// this long while none may.
const TRANSACTION_TIMEOUTS: [Duration; 2] =
    [Duration::from_millis(4500), Duration::from_millis(500)];

const PAUSE_RETRY_DELAY: Duration = Duration::from_millis(20);

/// A drain cancels a write request of this age. It is the default statement timeout.
const DRAIN_GRACE_PERIOD: Duration = Duration::from_secs(30);
/// A deletion or a restore cancels a write request of this age, whose changes it would discard.
const DELETION_GRACE_PERIOD: Duration = Duration::from_secs(5);
/// A move that nobody has asked for is abandoned if a schema change runs for this long.
const SCHEMA_CHANGE_TIMEOUT: Duration = Duration::from_secs(8);

/// Takes the write lock. With a `cause`, it cancels the requests that outlast the grace period.
async fn take_write_lock(
    owner: &Owner,
    cause: Option<CancellationCause>,
) -> Result<WriteGuard, FileError> {
    let Some(cause) = cause else {
        return owner.write_access.lock_behind_writers().await;
    };
    let grace_period = match cause {
        CancellationCause::Drain => DRAIN_GRACE_PERIOD,
        _ => DELETION_GRACE_PERIOD,
    };
    let started_at = Instant::now();
    let lock = async {
        loop {
            let is_last_attempt = started_at.elapsed() >= grace_period;
            match owner.write_access.lock_behind_writers().await {
                Err(FileError::LockTimeout(_)) if !is_last_attempt => {}
                result => return result,
            }
        }
    };
    // The caller is in the lock's queue first, so the repetition of a cancelled request follows it.
    let writes = &owner.get_sessions().running_writes;
    tokio::select! {
        biased;
        result = lock => result,
        never = writes.cancel_long_writes(cause, grace_period, started_at) => never,
    }
}

/// While it exists, no transaction begins.
pub(crate) type Quiescence<'a> = (RwLockWriteGuard<'a, ()>, WriteGuard);

#[derive(new)]
pub(crate) struct Handovers {
    process: Arc<Process>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    routes: Arc<RouteTable>,
    store_access: Arc<StoreAccess>,
}

impl Handovers {
    /// A replicated group commits without the store, so it keeps its write lock free until the store works.
    pub(super) async fn wait_for_store(
        self: &Arc<Self>,
        owner: &Owner,
        replica: &Arc<Replica>,
    ) -> Result<(), RequestError> {
        if !(replica.get_route().ownership).is_some_and(|ownership| ownership.is_replicated) {
            return Ok(());
        }
        let txid = owner.commits.lock().last_txid;
        let wait = join(
            self.store_access.wait_until_writable(replica),
            owner.wait_until_stored(replica, txid),
        );
        match timeout(
            DURABILITY_TIMEOUT,
            owner.stepped_down.run_until_cancelled(wait),
        )
        .await
        {
            Ok(_) => Ok(()),
            Err(_) => Err(ErrorKind::Unavailable.with_message(format!(
                "the object store has not taken the writes of tenant {} in {DURABILITY_TIMEOUT:?}",
                replica.tenant
            ))),
        }
    }

    /// Stops writes until the result is dropped, and returns once every commit is in the bucket.
    /// A write transaction that outlasts `TRANSACTION_TIMEOUTS` expires once it is 5 s old.
    /// A long write request is cancelled with `cause`. Without one, it makes this call fail.
    pub async fn quiesce<'a>(
        self: &Arc<Self>,
        owner: &'a Owner,
        replica: &Arc<Replica>,
        cause: Option<CancellationCause>,
    ) -> Result<Quiescence<'a>, RequestError> {
        self.wait_for_store(owner, replica).await?;
        // The gate would block new transactions, read-only ones too, and the wait would still fail.
        let schema_change = owner.get_sessions().schema_changes.wait_for_end();
        if cause.is_none() && timeout(SCHEMA_CHANGE_TIMEOUT, schema_change).await.is_err() {
            let message = format!("tenant {} is running a schema change", replica.tenant);
            return Err(ErrorKind::Unavailable.with_message(message));
        }
        owner
            .wait_for_transactions(TRANSACTION_TIMEOUTS[0], Streams::has_open_transaction)
            .await;
        let stream_guard = owner.get_sessions().stream_gate.write().await;
        owner
            .wait_for_transactions(TRANSACTION_TIMEOUTS[1], Streams::has_open_transaction)
            .await;
        let _expiry = owner.get_sessions().streams.expire_writers();
        owner
            .wait_for_transactions(RECENT_TRANSACTION_TIMEOUT, Streams::has_recent_transaction)
            .await;
        let write_guard = take_write_lock(owner, cause).await?;
        let txid = owner.commits.lock().last_txid;
        match timeout(DURABILITY_TIMEOUT, owner.wait_until_stored(replica, txid)).await {
            Ok(_) => Ok((stream_guard, write_guard)),
            Err(_) => Err(ErrorKind::Unavailable.with_message(format!(
                "the object store has not taken txid {txid} of tenant {} in {DURABILITY_TIMEOUT:?}",
                replica.tenant
            ))),
        }
    }

    /// Keeps one task for each tenant that this server owns or is taking over, and that may need a successor.
    pub async fn watch_owners(self: Arc<Self>) {
        let mut tasks = BTreeMap::<TenantName, JoinHandle<_>>::new();
        loop {
            sleep_until(self.process.get_next_tick(CHECK_INTERVAL)).await;
            tasks.retain(|_, task| !task.is_finished());
            for replica in self.replicas.list_replicas() {
                if (self.process.is_store_unreachable() && replica.get_owner().is_some())
                    || replica.is_waiting_for_store()
                    || replica.is_waiting_for_layer()
                {
                    let entry = tasks.entry(replica.tenant.clone());
                    entry.or_insert_with(|| {
                        self.process.spawn(self.clone().transfer_ownership(replica))
                    });
                }
            }
        }
    }

    /// Transfers the tenant, with its commits in flight, if another server can store them and this one cannot.
    async fn transfer_ownership(self: Arc<Self>, replica: Arc<Replica>) {
        let _permit = self.process.repair_budget.admit_background_work().await;
        let epoch = replica.log.get_position().epoch;
        let mut successor = None;
        if !self.process.is_store_unreachable() {
            let mut is_store_unreachable =
                self.process.bucket_lease.is_store_unreachable.subscribe();
            let search = async {
                match self.store_access.find_successor_with_prefix(&replica).await {
                    None => {
                        self.store_access
                            .find_successor_with_layer_access(&replica)
                            .await
                    }
                    successor => successor,
                }
            };
            successor = tokio::select! {
                biased;
                successor = search => successor,
                _ = is_store_unreachable.wait_for(|is_store_unreachable| *is_store_unreachable) => None,
            };
        }
        if successor.is_some() {
            self.store_access.record_transfer(&replica.tenant);
        } else if self.process.is_store_unreachable() {
            successor = self.store_access.find_successor(&replica).await;
        } else {
            sleep(OWNER_PROBE_TIMEOUT).await;
        }
        let Some(successor) = successor else {
            return;
        };
        if replica.get_owner().is_some() || replica.is_stalled() {
            _ = self.request_succession(&replica, epoch, &successor).await;
        }
    }

    /// Asks `successor` to end `epoch`, which this server owns or is trying to end.
    async fn request_succession(
        &self,
        replica: &Replica,
        mut epoch: Epoch,
        successor: &NodeIdentity,
    ) -> Result<(), RequestError> {
        self.spawn_fill_pause(replica, successor);
        loop {
            let request = TenantRequest::TakeOver { epoch }.address(&replica.tenant);
            let route = match self.peers.call_live(successor, request).await? {
                Reply::Route(route) if route.position.epoch > epoch => route,
                _ => {
                    return Err(ErrorKind::Unavailable.with_message(format!(
                        "server {} declined tenant {}",
                        successor.id, replica.tenant
                    )));
                }
            };
            epoch = route.position.epoch;
            // Otherwise a seal of this server has won, which it may be unable to read.
            if route.get_owner() != Some(&self.process.identity) {
                self.routes.learn_route(&replica.tenant, route);
                replica.driver.handle_event(Event::EpochBegun(epoch));
                return Ok(());
            }
        }
    }

    /// Passes the tenant to `successor`. Writes wait for one round trip, and only a drain cancels a long one.
    pub async fn hand_over(
        self: &Arc<Self>,
        owner: &Owner,
        replica: &Arc<Replica>,
        successor: &NodeIdentity,
    ) -> Result<(), RequestError> {
        let cause = (self.process.draining.is_cancelled()).then_some(CancellationCause::Drain);
        let _quiescence = self.quiesce(owner, replica, cause).await?;
        match owner.stepped_down.is_cancelled() {
            true => Ok(()),
            false => {
                self.request_succession(replica, owner.get_epoch(), successor)
                    .await
            }
        }
    }

    /// If the fill of the tenant is paused here, pauses it on `successor` once that is the owner.
    /// The task outlives its caller, which may end when this server steps down.
    fn spawn_fill_pause(&self, replica: &Replica, successor: &NodeIdentity) {
        let Some(owner) = (replica.get_owner()).filter(|owner| owner.get_fill().is_paused()) else {
            return;
        };
        let (peers, successor) = (self.peers.clone(), successor.clone());
        let request = TenantRequest::Operate(Operation::PauseFill).address(&replica.tenant);
        let pause = async move {
            owner.stepped_down.cancelled().await;
            while owner.get_fill().is_paused()
                && let Ok(Reply::Refused) = LeaseGrantor::new(&peers)
                    .call(&successor, request.clone())
                    .await
            {
                sleep(PAUSE_RETRY_DELAY).await;
            }
        };
        self.process.spawn(timeout(DURABILITY_TIMEOUT, pause));
    }

    /// Has the standby take over as after a failure, which costs this server one call. Writes in
    /// flight are retried there. Returns false if a transaction is open, or the standby declines.
    pub async fn abandon_tenant(&self, owner: &Owner, replica: &Replica) -> bool {
        let route = replica.get_route();
        match route.get_standby() {
            Some(standby) if !owner.get_sessions().streams.has_open_transaction() => (self
                .request_succession(replica, owner.get_epoch(), standby)
                .await)
                .is_ok(),
            _ => false,
        }
    }

    /// Steps down, and ends the epoch with a seal that names no owner. The caller has quiesced.
    ///
    /// With `expected_epoch`, the seal is sent in no other epoch. With the `lease` of a request, it
    /// is begun only under that lease, and no member confirms a read until it is decided.
    /// Returns `Reply::Done` if the seal has won, `Reply::Refused` if it was never sent, and
    /// otherwise `Reply::Interrupted`. No error can follow a seal that may be in the log.
    pub async fn write_final_seal(
        &self,
        owner: &Owner,
        replica: &Replica,
        seal: Seal,
        expected_epoch: Option<Epoch>,
        lease: Option<&Arc<RequestLease>>,
    ) -> Reply {
        let suspension = OptionFuture::from(lease.map(|_| owner.suspend_peer_reads()));
        let Ok(_writer_guard) = suspension.await.transpose() else {
            return Reply::Refused;
        };
        let registration = match lease {
            Some(lease) => match owner.register_write(&self.peers, lease, false, true).await {
                None => return Reply::Refused,
                registration => registration,
            },
            None => None,
        };
        let is_valid = || {
            registration
                .as_ref()
                .is_none_or(|registration| registration.is_valid())
        };
        let seal = async {
            // The machine writes one seal at a time, and the owner may be changing its group.
            while !owner.stepped_down.is_cancelled() {
                let (epoch, nonce) = (owner.get_epoch(), fastrand::u64(..));
                if expected_epoch.is_some_and(|expected| expected != epoch) || !is_valid() {
                    break;
                }
                let seal = Seal {
                    nonce,
                    ..seal.clone()
                };
                match replica
                    .driver
                    .begin_seal(epoch, seal, SealMode::Final, None, is_valid)
                    .await
                {
                    Ok(true) => return Reply::Done,
                    _ if owner.stepped_down.is_cancelled() => return Reply::Interrupted,
                    _ => sleep(Duration::from_millis(10)).await,
                }
            }
            Reply::Refused
        };
        timeout(DURABILITY_TIMEOUT, seal)
            .await
            .unwrap_or(Reply::Interrupted)
    }
}
