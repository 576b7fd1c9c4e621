//! Decides when this server takes a tenant over, and ends an owner's tenure by handover or by a final seal.

mod data_loss;
mod successor_requests;

use std::{sync::Arc, time::Duration};

use futures::future::OptionFuture;
use pagefill_format::{Epoch, NodeIdentity, Seal, Successor, TenantName};
use pagefill_protocol::{Event, SealMode};
use pagefill_storage::StorageError;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    ErrorKind, Failover, Mechanism, Node, RequestError,
    message::{Reply, Route, TenantRequest},
    peers::{Peers, request_lease::RequestLease},
    placement::{GroupPeers, Load},
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
    },
};

const MAX_RECENT_FAILOVER_COUNT: usize = 100;
/// An owner that stepped down leaves its successor this long to fence and commit. Otherwise two
/// servers that reach the bucket but not each other would succeed each other in turn, and neither would commit.
const RETAKE_BACKOFF: Duration = Duration::from_secs(5);
/// A request waits this long for a member of a replicated epoch to answer.
const MISSING_TAIL_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const SEAL_TIMEOUT: Duration = Duration::from_secs(12);
/// While a takeover waits for the store, it checks this often whether the owner has returned.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TakeoverCause {
    /// Take over unless a working server owns the tenant.
    Demand { has_request: bool },
    /// Succeed the owner of `epoch`, alive or not.
    Succession { epoch: Epoch },
}

/// A takeover whose seal is undecided.
pub(crate) struct Takeover {
    pub previous_owner: Option<NodeIdentity>,
    epoch: Epoch,
    cause: TakeoverCause,
    started_at: Instant,
}

impl Replica {
    fn report_seal_timeout(&self) -> RequestError {
        let cause = (self.last_store_error.lock().clone())
            .unwrap_or_else(|| "the object store has not answered".to_owned());
        ErrorKind::Unavailable.with_message(format!(
            "cannot take over tenant {} in {SEAL_TIMEOUT:?}: {cause}",
            self.tenant
        ))
    }
}

impl Node {
    /// Returns whether the owner of `route` has failed, and no better successor than this server is working.
    async fn should_succeed(&self, replica: &Replica, route: &Route) -> bool {
        if route.get_owner() == Some(&self.identity) {
            return true;
        }
        let is_third_server =
            route.get_owner().is_some() && route.get_standby() != Some(&self.identity);
        let is_backing_off = replica.follower.lock().awaits_successor(RETAKE_BACKOFF);
        if is_backing_off && is_third_server {
            return false;
        }
        let probe = async |peer: Option<&NodeIdentity>| {
            let peer = peer.filter(|peer| **peer != self.identity)?;
            let min_timeout = self.options.takeover_timeout.unwrap_or_default();
            self.probe_for_outage(
                peer,
                self.peers.get_takeover_timeout().max(min_timeout),
                None,
            )
            .await
        };
        let (owner, standby) =
            tokio::join!(biased; probe(route.get_owner()), probe(route.get_standby()));
        // To a deposed standby, mere silence may be the partition that deposed it.
        let is_only_silent = |peer| owner.is_none() && self.peers.get_silence(peer) < Duration::MAX;
        if is_backing_off && route.get_owner().is_some_and(is_only_silent) {
            return false;
        }
        let has_failed = |load: Option<Load>| load.is_none_or(|load| load.is_cut_off);
        has_failed(owner) && (has_failed(standby) || standby.is_some_and(|load| load.is_draining))
    }

    /// Waits until no seal of this server is undecided, or it may execute writes.
    pub(crate) async fn wait_for_role(&self, replica: &Replica) -> Result<(), RequestError> {
        let started_at = Instant::now();
        loop {
            let role_changed = replica.role_changed.notified();
            let status = replica.driver.get_status();
            if !status.is_sealing || replica.get_owner().is_some() {
                return Ok(());
            }
            if status.is_tail_missing && started_at.elapsed() >= MISSING_TAIL_TIMEOUT {
                return Err(replica.report_missing_tail());
            }
            if started_at.elapsed() >= SEAL_TIMEOUT {
                return Err(replica.report_seal_timeout());
            }
            _ = timeout(MISSING_TAIL_TIMEOUT, role_changed).await;
        }
    }

    fn begin_takeover(&self, replica: &Replica, route: &Route, cause: TakeoverCause) {
        let old_peers = route
            .ownership
            .iter()
            .flat_map(|ownership| ownership.iter_members().skip(1));
        // A peer that has just promised is known to be alive.
        let kept = GroupPeers {
            standby: route
                .get_owner()
                .filter(|owner| self.should_keep_as_standby(replica, owner))
                .cloned(),
            witness: old_peers
                .filter(|peer| **peer != self.identity)
                .last()
                .cloned(),
        };
        let mut peers = match self.options.is_disabled(Mechanism::Standby) {
            true => GroupPeers::default(),
            false => self.choose_group(&replica.tenant, replica.get_size(), &kept),
        };
        // With two silent peers the new group could not commit, and would need a revocation too.
        let is_silent = |peer| self.peers.get_silence(peer) >= self.peers.get_takeover_timeout();
        if peers.witness.is_some() && peers.iter().all(is_silent) {
            peers = GroupPeers::default();
        }
        let durability = replica.log.lock_head().state.durability;
        let ownership = self.create_ownership(peers, durability);
        // A replicated group commits in a LAN round trip, so its seal travels while the pages do.
        let mode = match cause {
            TakeoverCause::Demand { has_request: true } if !ownership.is_replicated => {
                SealMode::WithCommit
            }
            _ => SealMode::Immediate,
        };
        let seal = Seal::new(Successor::Owned(ownership.into()));
        let takeover = Takeover {
            previous_owner: route
                .get_owner()
                .filter(|owner| **owner != self.identity)
                .cloned(),
            epoch: route.position.epoch.next(),
            cause,
            started_at: Instant::now(),
        };
        drop(
            replica
                .driver
                .begin_seal(route.position.epoch, seal, mode, Some(takeover), None),
        );
    }

    /// Returns whether the takeover is still due once its seal can be stored.
    ///
    /// A replicated group works without the store, and a takeover would stop it until the store returns.
    async fn wait_to_succeed(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        route: &Route,
        cause: TakeoverCause,
    ) -> Result<bool, RequestError> {
        let is_working_group = route
            .ownership
            .as_ref()
            .is_some_and(|ownership| ownership.is_replicated && ownership.owner != self.identity);
        if !is_working_group {
            return Ok(true);
        }
        let wait_for_owner = async {
            loop {
                sleep(OWNER_CHECK_INTERVAL).await;
                if matches!(cause, TakeoverCause::Demand { .. })
                    && !self.should_succeed(replica, route).await
                {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = self.wait_until_writable(replica) => {
                Ok(matches!(cause, TakeoverCause::Succession { .. }) || !replica.driver.is_yielding())
            }
            () = wait_for_owner => Ok(false),
            () = sleep(SEAL_TIMEOUT) => Err(replica.report_seal_timeout()),
        }
    }

    /// Takes over if `cause` calls for it, and returns the newest route either way.
    pub(crate) async fn acquire_ownership(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        cause: TakeoverCause,
    ) -> Result<Route, RequestError> {
        // A standby is kept current by its owner, so it seals at once: the seal also finds the log's end.
        let mut is_current = replica.is_current_standby(&self.identity);
        let mut sealed_epoch =
            (replica.driver.get_status().is_sealing).then(|| replica.log.get_position().epoch);
        loop {
            self.wait_for_role(replica).await?;
            // This server may have passed its takeover on because it cannot read the log.
            if let Some(epoch) =
                sealed_epoch.filter(|epoch| *epoch == replica.log.get_position().epoch)
                && let Some(route) = self.get_route(&replica.tenant)
                && route.position.epoch > epoch
            {
                return Ok(route);
            }
            let is_owner = || replica.get_owner().is_some();
            if !is_current && !is_owner() {
                replica.probe_log().await?;
            }
            if replica.is_deleted() {
                return Err(StorageError::TenantNotFound(replica.tenant.clone()).into());
            }
            let route = replica.get_route();
            let is_due = !is_owner()
                && match cause {
                    TakeoverCause::Succession { epoch } => route.position.epoch == epoch,
                    TakeoverCause::Demand { .. } => {
                        self.should_succeed(replica, &route).await && !replica.driver.is_yielding()
                    }
                };
            let is_declining = || {
                self.is_cut_off()
                    || (self.is_draining() && route.get_owner() != Some(&self.identity))
                    || replica.closing.is_cancelled()
            };
            if !is_due
                || is_declining()
                || !self.wait_to_succeed(replica, &route, cause).await?
                || is_declining()
            {
                return Ok(replica.get_route());
            }
            self.begin_takeover(replica, &route, cause);
            (is_current, sealed_epoch) = (false, Some(route.position.epoch));
        }
    }

    pub(crate) fn record_takeover(&self, tenant: &TenantName, takeover: Takeover) {
        let Takeover {
            previous_owner,
            epoch,
            cause,
            started_at,
        } = takeover;
        let (previous_owner, duration) =
            (previous_owner.map(|owner| owner.id), started_at.elapsed());
        let takeover_ms = duration.as_secs_f64() * 1000.0;
        tracing::info!(%tenant, %epoch, previous_owner, ?cause, takeover_ms, "now the owner");
        if let (Some(previous_owner), TakeoverCause::Demand { .. }) = (previous_owner, cause) {
            metrics::histogram!("pagefill_failover_seconds").record(duration);
            let (count, recent) = &mut *self.failovers.lock();
            *count += 1;
            recent.truncate(MAX_RECENT_FAILOVER_COUNT - 1);
            recent.push_front(Failover {
                tenant: tenant.clone(),
                previous_owner,
                unix_ms: self.store.get_unix_time_ms(),
                takeover_ms,
            });
        }
    }
}

impl Node {
    /// Asks `successor` to end `epoch`, which this server owns or is trying to end.
    pub(crate) async fn request_succession(
        &self,
        replica: &Replica,
        mut epoch: Epoch,
        successor: &NodeIdentity,
    ) -> Result<(), RequestError> {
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
            if route.get_owner() != Some(&self.identity) {
                self.learn_route(&replica.tenant, route);
                replica.driver.handle_event(Event::EpochBegun(epoch));
                return Ok(());
            }
        }
    }
}

impl Owner {
    /// Passes the tenant to `successor`. Writes wait for one round trip, and none fails.
    pub async fn hand_over(
        &self,
        node: &Arc<Node>,
        replica: &Arc<Replica>,
        successor: &NodeIdentity,
    ) -> Result<(), RequestError> {
        let _quiescence = self.quiesce(node, replica).await?;
        match self.stepped_down.is_cancelled() {
            true => Ok(()),
            false => {
                node.request_succession(replica, self.get_epoch(), successor)
                    .await
            }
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
        replica: &Replica,
        seal: Seal,
        expected_epoch: Option<Epoch>,
        lease: Option<(&Peers, &Arc<RequestLease>)>,
    ) -> Reply {
        let suspension = OptionFuture::from(lease.map(|_| self.suspend_peer_reads()));
        let Ok(_writer_guard) = suspension.await.transpose() else {
            return Reply::Refused;
        };
        let _forwarded_write = match lease {
            Some((peers, lease)) => match self.register_write(peers, lease, false).await {
                None => return Reply::Refused,
                registration => registration,
            },
            None => None,
        };
        let lease = lease.map(|(_, lease)| &**lease);
        let seal = async {
            // The machine writes one seal at a time, and the owner may be changing its group.
            while !self.stepped_down.is_cancelled() {
                let (epoch, nonce) = (self.get_epoch(), fastrand::u64(..));
                if expected_epoch.is_some_and(|expected| expected != epoch)
                    || lease.is_some_and(|lease| !lease.is_valid())
                {
                    break;
                }
                let seal = Seal {
                    nonce,
                    ..seal.clone()
                };
                match replica
                    .driver
                    .begin_seal(epoch, seal, SealMode::Final, None, lease)
                    .await
                {
                    Ok(true) => return Reply::Done,
                    _ if self.stepped_down.is_cancelled() => return Reply::Interrupted,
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
