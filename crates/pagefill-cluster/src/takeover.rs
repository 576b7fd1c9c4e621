//! Changes of ownership: a takeover after a failure, and a handover by a live owner.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_format::{Epoch, NodeIdentity, Ownership, Seal, Successor};
use pagefill_sqlite::{WriteAccess, WriteGuard};
use pagefill_storage::{Compactor, StorageError, get_unix_time_ms};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{
    ErrorKind, Failover, Node, RequestError,
    message::{Reply, Route, TenantRequest},
    owner::{DURABILITY_TIMEOUT, Grantor, Owner, ShortLease},
    replica::Replica,
};

const MAX_RECENT_FAILOVER_COUNT: usize = 100;
const OPEN_TRANSACTION_TIMEOUT: Duration = Duration::from_secs(5);
/// A deposed owner leaves its successor this long to settle leases and commit. Otherwise two servers
/// that reach the bucket but not each other would depose each other in turn, and neither would commit.
const RETAKE_BACKOFF: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TakeoverCause {
    /// Take over unless another live server owns the tenant, or this one does in at least `min_epoch`.
    Demand { min_epoch: Epoch },
    /// Succeed the owner of `epoch`, alive or not.
    Succession { epoch: Epoch },
}

impl Node {
    /// Returns whether the owner of `route` has failed, and no better successor than this server is alive.
    async fn should_succeed(&self, replica: &Replica, route: &Route) -> bool {
        let is_third_server = route
            .get_owner()
            .is_some_and(|owner| *owner != self.identity)
            && route.get_standby() != Some(&self.identity);
        if is_third_server && replica.follower.lock().was_deposed_within(RETAKE_BACKOFF) {
            return false;
        }
        let is_alive =
            async |peer: Option<&NodeIdentity>| match peer.filter(|peer| **peer != self.identity) {
                Some(peer) => {
                    self.peers
                        .probe(peer, self.peers.get_takeover_silence())
                        .await
                }
                None => None,
            };
        let (owner, standby) =
            tokio::join!(biased; is_alive(route.get_owner()), is_alive(route.get_standby()));
        route.get_owner() == Some(&self.identity)
            || (owner.is_none() && standby.is_none_or(|load| load.is_draining))
    }

    /// Takes over if `cause` calls for it, and returns the newest route either way.
    pub(crate) async fn acquire_ownership(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        cause: TakeoverCause,
    ) -> Result<Route, RequestError> {
        let _takeover = replica.takeover_lock.lock().await;
        // A standby is kept current by its owner, so it seals at once: the seal also finds the log's end.
        let mut is_current =
            replica.get_owner().is_some() || replica.is_current_standby(&self.identity);
        loop {
            if !is_current {
                replica.probe_log().await?;
            }
            if replica.is_deleted() {
                return Err(StorageError::TenantNotFound(replica.tenant.clone()).into());
            }
            let route = replica.get_route();
            let epoch = route.position.epoch;
            let is_due = match cause {
                TakeoverCause::Succession { epoch: expected } => epoch == expected,
                TakeoverCause::Demand { min_epoch } if replica.get_owner().is_some() => {
                    epoch < min_epoch
                }
                TakeoverCause::Demand { .. } => self.should_succeed(replica, &route).await,
            };
            if !is_due
                || replica.closing.is_cancelled()
                || (self.is_draining() && route.get_owner() != Some(&self.identity))
            {
                return Ok(route);
            }
            let started_at = Instant::now();
            let successor = Successor::Owned(Ownership::new(self.identity.clone()).into());
            if self.seal_epoch(replica, epoch, successor).await?
                && self.activate_owner(replica, epoch + 1, &route)
            {
                self.record_takeover(replica, &route, cause, started_at.elapsed());
                return Ok(replica.get_route());
            }
            is_current = false;
        }
    }

    /// Ends `epoch`. Returns whether this call's seal is the one that ended it.
    pub(crate) async fn seal_epoch(
        &self,
        replica: &Arc<Replica>,
        epoch: Epoch,
        successor: Successor,
    ) -> Result<bool, StorageError> {
        self.retire_epoch(&replica.tenant, epoch);
        let window = replica.probe_window.load(Relaxed);
        let seal = replica.log.seal(epoch, Seal::new(successor), window);
        // A commit in a slot of the window costs the seal a second round trip, unless a probe reads it meanwhile.
        let probe = async {
            if window > 1 {
                _ = replica.probe_log().await;
            }
            std::future::pending().await
        };
        tokio::select! { biased; result = seal => result, never = probe => never }
    }

    fn activate_owner(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        epoch: Epoch,
        previous: &Route,
    ) -> bool {
        let head = replica.log.lock_head();
        // `retire_epoch` locks the head after it raises the minimum, so it cannot miss this owner.
        let is_retired = self.leases.is_retired(&replica.tenant, epoch);
        if head.state.position.epoch != epoch
            || head.state.is_deleted
            || is_retired
            || replica.closing.is_cancelled()
        {
            return false;
        }
        let compactor = Compactor::new(
            replica.log.clone(),
            epoch,
            self.get_scratch_directory(),
            replica.volume.clone(),
        );
        let owner = Arc::new(Owner {
            epoch,
            started_at: Instant::now(),
            predecessor: previous
                .get_owner()
                .filter(|owner| owner.id != self.identity.id)
                .cloned(),
            write_access: WriteAccess::new(&replica.volume),
            deposed: replica.closing.child_token(),
            durable_txid: watch::Sender::new(head.state.txid),
            writers: Default::default(),
            commits: Default::default(),
            commit_due: Default::default(),
            record_stored: Default::default(),
            is_settled: Default::default(),
            short_lease: watch::Sender::new(ShortLease::new(Grantor::Nobody)),
            replication: Default::default(),
            streams: Default::default(),
            stream_opened: Default::default(),
            compactor,
            fill: Default::default(),
            is_fill_paused: Default::default(),
            has_working_set: Default::default(),
        });
        replica.set_owner(&head, owner.clone());
        drop(head);
        replica.probe_window.store(1, Relaxed);
        replica.follower_wakeup.notify_one();
        owner.spawn(owner.clone().run_commits(self.clone(), replica.clone()));
        owner.spawn(owner.clone().run_replication(self.clone(), replica.clone()));
        owner.spawn(owner.clone().run_maintenance(self.clone(), replica.clone()));
        true
    }

    fn record_takeover(
        &self,
        replica: &Replica,
        previous: &Route,
        cause: TakeoverCause,
        duration: Duration,
    ) {
        let (tenant, takeover_ms) = (&replica.tenant, duration.as_secs_f64() * 1000.0);
        let previous_owner = previous
            .get_owner()
            .filter(|owner| **owner != self.identity)
            .map(|owner| owner.id.clone());
        let missing_page_count = replica.volume.count_missing_pages();
        tracing::info!(
            %tenant,
            epoch = %previous.position.epoch.next(),
            previous_owner,
            ?cause,
            takeover_ms,
            missing_page_count,
            "now the owner"
        );
        if let (Some(previous_owner), TakeoverCause::Demand { .. }) = (previous_owner, cause) {
            metrics::histogram!("pagefill_failover_seconds").record(duration);
            let (count, recent) = &mut *self.failovers.lock();
            *count += 1;
            recent.truncate(MAX_RECENT_FAILOVER_COUNT - 1);
            recent.push_front(Failover {
                tenant: tenant.clone(),
                previous_owner,
                unix_ms: get_unix_time_ms(),
                takeover_ms,
            });
        }
    }
}

impl Owner {
    /// Stops writes until the guard is dropped, and waits for what is in progress.
    pub async fn quiesce(&self) -> Result<WriteGuard, RequestError> {
        let write_guard = self.write_access.lock().await?;
        let started_at = Instant::now();
        while !self.deposed.is_cancelled() {
            let is_durable = *self.is_settled.borrow() && self.commits.lock().is_empty();
            if is_durable
                && (!self.streams.has_open_transaction()
                    || started_at.elapsed() > OPEN_TRANSACTION_TIMEOUT)
            {
                break;
            }
            if started_at.elapsed() > DURABILITY_TIMEOUT {
                return Err(ErrorKind::Unavailable
                    .with_message("the object store has not taken the last commits"));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(write_guard)
    }

    /// Passes the tenant to `successor`. Writes wait for one round trip, and none fails.
    pub async fn hand_over(
        &self,
        node: &Arc<Node>,
        replica: &Arc<Replica>,
        successor: &NodeIdentity,
    ) -> Result<(), RequestError> {
        let _quiescence = self.quiesce().await?;
        match node
            .peers
            .call_live(
                successor,
                TenantRequest::TakeOver { epoch: self.epoch }.address(&replica.tenant),
            )
            .await?
        {
            Reply::Route(route) if route.position.epoch > self.epoch => {
                node.learn_route(&replica.tenant, route);
                node.retire_epoch(&replica.tenant, self.epoch);
                Ok(())
            }
            _ => Err(ErrorKind::Unavailable.with_message(format!(
                "server {} declined tenant {}",
                successor.id, replica.tenant
            ))),
        }
    }
}
