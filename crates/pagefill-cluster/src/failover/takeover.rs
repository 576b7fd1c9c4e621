//! Decides when this server takes a tenant over.

mod data_loss;

use std::{collections::VecDeque, future::pending, pin::pin, sync::Arc, time::Duration};

use derive_new::new;
use futures::future::maybe_done;
use pagefill_format::{Epoch, NodeIdentity, Seal, Successor, TenantName};
use pagefill_protocol::{Event, SealMode};
use pagefill_storage::StorageError;
use pagefill_store::Priority;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    balancing::{Balancer, group_selection::GroupSelector},
    error::{ErrorKind, RequestError},
    failover::{store_access::StoreAccess, wait_report::measure_wait},
    membership::registry::Registry,
    message::{Reply, route::Route, status::Failover},
    options::Mechanism,
    peers::{Peers, failure_detector::FAILURE_TIMEOUT},
    placement::{GroupPeers, Load, domains::is_same_rack},
    process::Process,
    replication::{Replication, group::Takeover, replica::Replica},
    routing::{Router, rounds::MAX_ROUTING_TIMEOUT, routes::RouteTable},
};

const MAX_RECENT_FAILOVER_COUNT: usize = 100;
/// An owner that stepped down leaves its successor this long to fence and commit. Otherwise two
/// servers that reach the bucket but not each other would succeed each other in turn, and neither would commit.
const RETAKE_BACKOFF: Duration = Duration::from_secs(5);
/// A request waits this long for a member of a replicated epoch to answer.
const MISSING_TAIL_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const SEAL_TIMEOUT: Duration = Duration::from_secs(12);
/// While a takeover waits for the store, it checks this often whether the owner has returned.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Once the other peer's promise is this late, a takeover reads the end of the log too.
const LATE_PROMISE_THRESHOLD: Duration = Duration::from_millis(25);
/// A rack counts as lost once two of its servers have left a ping unanswered for this long.
const MIN_RACK_SILENCE: Duration = Duration::from_millis(20);
/// A new group avoids a lost rack for this long. Its servers have all been pinged by then.
const RACK_LOSS_PERIOD: Duration = Duration::from_secs(10);
/// Once an owner is known to be lost, any write of this age shows that the store will take the seal.
const MAX_WRITE_EVIDENCE_AGE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TakeoverCause {
    /// Take over unless a working server owns the tenant.
    Demand { has_request: bool },
    /// Succeed the owner of `epoch`, alive or not.
    Succession { epoch: Epoch },
}

impl Replica {
    /// Sends the seal of a candidate without the other peer's promise, if that is late and the end
    /// of the log is found first. A seal that is to carry a write waits for the machine's timeout.
    async fn seal_without_promise(self: &Arc<Self>, is_replicated: bool) {
        sleep(LATE_PROMISE_THRESHOLD).await;
        let is_inactive = || self.get_owner().is_none();
        if is_inactive() {
            self.verify_log_end().await;
            if is_replicated || self.write_lookups.is_empty() {
                self.driver.handle_event_if(Event::Flush, is_inactive);
            }
        }
    }

    fn report_seal_timeout(&self) -> RequestError {
        let cause = (self.last_store_error.lock().clone())
            .unwrap_or_else(|| "the object store has not answered".to_owned());
        ErrorKind::Unavailable.with_message(format!(
            "cannot take over tenant {} in {SEAL_TIMEOUT:?}: {cause}",
            self.tenant
        ))
    }
}

/// Makes this server the owner of tenants.
#[derive(new)]
#[new(visibility = "pub(crate)")]
#[allow(clippy::too_many_arguments, reason = "one for each dependency")]
pub struct Takeovers {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    routes: Arc<RouteTable>,
    router: Arc<Router>,
    replication: Arc<Replication>,
    selector: Arc<GroupSelector>,
    balancer: Arc<Balancer>,
    store_access: Arc<StoreAccess>,
    /// The number of failovers to this server, and the latest of them.
    #[new(default)]
    failovers: Mutex<(u64, VecDeque<Failover>)>,
}

impl Takeovers {
    /// Returns whether the owner of `route` has failed, and no better successor than this server is working.
    async fn should_succeed(&self, replica: &Replica, route: &Route) -> bool {
        if route.get_owner() == Some(&self.process.identity) {
            return true;
        }
        let is_third_server =
            route.get_owner().is_some() && route.get_standby() != Some(&self.process.identity);
        let is_backing_off = replica.follower.lock().awaits_successor(RETAKE_BACKOFF);
        if is_backing_off && is_third_server {
            return false;
        }
        let probe = async |peer: Option<&NodeIdentity>| {
            let peer = peer.filter(|peer| **peer != self.process.identity)?;
            let min_timeout = self.process.options.takeover_timeout.unwrap_or_default();
            self.peers
                .probe_for_outage(
                    peer,
                    self.peers.get_peer_takeover_timeout(peer).max(min_timeout),
                    None,
                )
                .await
        };
        let (owner, standby) =
            tokio::join!(biased; probe(route.get_owner()), probe(route.get_standby()));
        // To a deposed standby, a missing reply may be the partition that deposed it.
        let is_only_unresponsive =
            |peer| owner.is_none() && self.peers.get_unresponsive_duration(peer) < Duration::MAX;
        if is_backing_off && route.get_owner().is_some_and(is_only_unresponsive) {
            return false;
        }
        let has_failed = |load: Option<Load>| load.is_none_or(|load| load.is_store_unreachable);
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
            // Each store call of a seal has its own timeout, which does not run in the client's queue.
            let is_store_call_pending = !replica.has_store_error()
                && (self.process.store)
                    .has_foreground_request(&replica.log.bucket.format_key("log"));
            let seal_timeout = match is_store_call_pending {
                true => MAX_ROUTING_TIMEOUT,
                false => SEAL_TIMEOUT,
            };
            if started_at.elapsed() >= seal_timeout {
                return Err(replica.report_seal_timeout());
            }
            _ = timeout(MISSING_TAIL_TIMEOUT, role_changed).await;
        }
    }

    /// Returns whether `owner` and another server of its rack have both stopped answering within `period`.
    fn is_rack_lost(&self, owner: &NodeIdentity, period: Duration) -> bool {
        let is_lost = |server: &NodeIdentity| match self.peers.get_unresponsive_duration(server) {
            Duration::MAX => self.peers.get_failure_duration(server) < period,
            duration => (MIN_RACK_SILENCE..period).contains(&duration),
        };
        is_lost(owner)
            && (self.registry.get_members().iter()).any(|member| {
                member.id != owner.id && is_same_rack(member, owner) && is_lost(member)
            })
    }

    /// Returns whether the seal of a takeover from `owner` need not wait for `prepare_seal`.
    ///
    /// That wait protects a replicated group whose owner has only stalled during a store outage.
    fn may_skip_preparation(&self, owner: &NodeIdentity) -> bool {
        // The two leases show that listings and GETs succeed, which a seal needs too.
        self.process.has_store_access()
            && self.process.bucket_lease.has_majority_lease()
            && self
                .process
                .store
                .has_written_within(MAX_WRITE_EVIDENCE_AGE)
            && self.is_rack_lost(owner, FAILURE_TIMEOUT)
    }

    /// `started_at` is when this server was asked for an owner.
    fn begin_takeover(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        route: &Route,
        cause: TakeoverCause,
        started_at: Instant,
    ) {
        let old_peers = route
            .ownership
            .iter()
            .flat_map(|ownership| ownership.iter_members().skip(1));
        // A peer that has just promised is known to be alive.
        let kept = GroupPeers {
            standby: route
                .get_owner()
                .filter(|owner| self.balancer.should_keep_as_standby(replica, owner))
                .cloned(),
            witness: old_peers
                .filter(|peer| **peer != self.process.identity)
                .last()
                .cloned(),
        };
        let (tenant, size) = (&replica.tenant, replica.get_size());
        let lost_server = route
            .get_owner()
            .filter(|owner| self.is_rack_lost(owner, RACK_LOSS_PERIOD));
        let mut peers = match self.process.options.is_disabled(Mechanism::Standby) {
            true => GroupPeers::default(),
            false => (self.selector).choose_group_outside_rack(tenant, size, &kept, lost_server),
        };
        // With two unresponsive peers the new group could not commit, and would need a revocation too.
        let is_unresponsive =
            |peer| self.peers.get_unresponsive_duration(peer) >= self.peers.get_takeover_timeout();
        if peers.witness.is_some() && peers.iter().all(is_unresponsive) {
            peers = GroupPeers::default();
        }
        let durability = replica.log.lock_head().state.durability;
        let ownership = self.selector.create_ownership(peers, durability);
        // With the other peer's promise, writes run before the seal, which needs no read of the log's end.
        let (has_write, is_replicated) =
            (!replica.write_lookups.is_empty(), ownership.is_replicated);
        // A record after the head may have been lost from the bucket, which only that read detects.
        let may_lack_record = replica.log.lock_head().get_proven_end().is_some();
        let mode = match cause {
            _ if may_lack_record => SealMode::Immediate,
            TakeoverCause::Demand { .. } if has_write || !replica.has_verified_log_end() => {
                SealMode::WithCommit
            }
            _ => SealMode::Immediate,
        };
        let seal = Seal::new(Successor::Owned(ownership.into()));
        let previous_owner = route
            .get_owner()
            .filter(|owner| **owner != self.process.identity);
        let previous_id = previous_owner.map(|owner| owner.id.clone());
        let (takeovers, weak_replica) = (Arc::downgrade(self), Arc::downgrade(replica));
        let epoch = route.position.epoch.next();
        let decision_time = started_at.elapsed();
        let takeover = Takeover {
            previous_owner: previous_owner.cloned(),
            record_win: Box::new(move || {
                if let Some((takeovers, replica)) = takeovers.upgrade().zip(weak_replica.upgrade())
                {
                    replica.clone().spawn(async move {
                        let wait = measure_wait(&replica, started_at).await;
                        takeovers.record_takeover(
                            &replica.tenant,
                            epoch,
                            previous_id,
                            cause,
                            decision_time,
                            wait,
                        );
                    });
                }
            }),
        };
        let seal_end =
            (replica.driver).begin_seal(route.position.epoch, seal, mode, Some(takeover), || true);
        if mode == SealMode::WithCommit {
            let candidate = replica.clone();
            replica.spawn(async move {
                tokio::select! {
                    biased;
                    _ = seal_end => {}
                    () = candidate.seal_without_promise(is_replicated) => {}
                }
            });
        }
    }

    /// Makes the store requests that precede the seal of a takeover from `route`.
    ///
    /// A replicated group works without the store, and a takeover would stop it until the store
    /// returns. So this returns only once that seal can be stored.
    async fn prepare_seal(&self, replica: &Arc<Replica>, route: &Route, cause: TakeoverCause) {
        let is_working_group = route.ownership.as_ref().is_some_and(|ownership| {
            ownership.is_replicated && ownership.owner != self.process.identity
        });
        if is_working_group {
            // A confirmation lays the unshipped entries over the volume, so a write prefetches the right pages.
            let apply_entries = async {
                _ = replica.driver.confirm_read(replica).await;
                pending().await
            };
            tokio::select! {
                biased;
                () = self.store_access.wait_until_writable(replica) => {}
                never = apply_entries => never,
            }
        } else if let TakeoverCause::Demand { has_request } = cause {
            // The owner may have stored the unstored entries. Their PUTs would then fail, and need a read each.
            if !has_request || replica.driver.get_status().unstored_count > 0 {
                return replica.start_log_end_check();
            }
            // A seal counts only under a recent manifest. This read overlaps those of the write's pages.
            let log = replica.log.clone();
            replica.spawn(async move { _ = log.refresh_manifest(Priority::Urgent).await });
        }
    }

    /// Returns whether `cause` calls for a takeover from `route`, and its seal is prepared.
    async fn wait_to_succeed(
        &self,
        replica: &Arc<Replica>,
        route: &Route,
        cause: TakeoverCause,
    ) -> Result<bool, RequestError> {
        let is_declining = || {
            self.process.is_store_unreachable()
                || (self.process.is_draining() && route.get_owner() != Some(&self.process.identity))
                || replica.closing.is_cancelled()
        };
        let is_yielding =
            || matches!(cause, TakeoverCause::Demand { .. }) && replica.driver.is_yielding();
        let is_needed = async || match cause {
            TakeoverCause::Succession { epoch } => route.position.epoch == epoch,
            TakeoverCause::Demand { .. } => self.should_succeed(replica, route).await,
        };
        let mut preparation = pin!(maybe_done(self.prepare_seal(replica, route, cause)));
        // The preparation changes nothing, so it overlaps the wait for the owner's ping.
        let prepare_early = async {
            if let Some(owner) = route.get_owner().filter(|_| !is_declining()) {
                self.peers.wait_for_suspicion(owner).await;
                preparation.as_mut().await;
            }
            pending().await
        };
        let is_due = tokio::select! {
            biased;
            is_due = is_needed() => is_due,
            never = prepare_early => never,
        };
        if !is_due || is_yielding() || is_declining() {
            return Ok(false);
        }
        if route
            .get_owner()
            .is_some_and(|owner| self.may_skip_preparation(owner))
        {
            return Ok(true);
        }
        let wait_for_owner = async {
            loop {
                sleep(OWNER_CHECK_INTERVAL).await;
                if !is_needed().await {
                    break;
                }
            }
        };
        tokio::select! {
            biased;
            () = preparation => Ok(!is_yielding() && !is_declining()),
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
        // So does any server that has just found that the log names no owner.
        let mut is_current = replica.is_current_standby(&self.process.identity)
            || (matches!(cause, TakeoverCause::Demand { .. })
                && replica.has_verified_log_end()
                && replica.get_route().ownership.is_none());
        let started_at = Instant::now();
        let mut sealed_epoch =
            (replica.driver.get_status().is_sealing).then(|| replica.log.get_position().epoch);
        loop {
            self.wait_for_role(replica).await?;
            // This server may have passed its takeover on because it cannot read the log.
            if let Some(epoch) =
                sealed_epoch.filter(|epoch| *epoch == replica.log.get_position().epoch)
                && let Some(route) = self.routes.get_route(&replica.tenant)
                && route.position.epoch > epoch
            {
                return Ok(route);
            }
            let is_owner = || replica.get_owner().is_some();
            if !is_current && !is_owner() {
                self.replication.probe_to_known_end(replica).await?;
            }
            if replica.is_deleted() {
                return Err(StorageError::TenantNotFound(replica.tenant.clone()).into());
            }
            let route = replica.get_route();
            if is_owner() || !self.wait_to_succeed(replica, &route, cause).await? {
                return Ok(replica.get_route());
            }
            self.begin_takeover(replica, &route, cause, started_at);
            (is_current, sealed_epoch) = (false, Some(route.position.epoch));
        }
    }

    fn record_takeover(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
        previous_owner: Option<String>,
        cause: TakeoverCause,
        decision_time: Duration,
        (duration, wait_cause): (Duration, &'static str),
    ) {
        let [decision_ms, takeover_ms] =
            [decision_time, duration].map(|time| time.as_secs_f64() * 1000.0);
        tracing::info!(%tenant, %epoch, previous_owner, ?cause, decision_ms, takeover_ms, wait_cause, "now the owner");
        if let (Some(previous_owner), TakeoverCause::Demand { .. }) = (previous_owner, cause) {
            metrics::histogram!("pagefill_failover_seconds", "cause" => wait_cause)
                .record(duration);
            let (count, recent) = &mut *self.failovers.lock();
            *count += 1;
            recent.truncate(MAX_RECENT_FAILOVER_COUNT - 1);
            recent.push_front(Failover {
                tenant: tenant.clone(),
                previous_owner,
                unix_ms: self.process.store.get_unix_time_ms(),
                takeover_ms,
            });
        }
    }

    /// Returns the number of failovers to this server, and the latest of them.
    pub(crate) fn list_failovers(&self) -> (u64, Vec<Failover>) {
        let (count, recent) = self.failovers.lock().clone();
        (count, recent.into())
    }

    pub(crate) async fn answer_succession_request(
        self: &Arc<Self>,
        tenant: &TenantName,
        epoch: Epoch,
    ) -> Result<Reply, RequestError> {
        if !self.process.is_ready() {
            return Ok(Reply::Refused);
        }
        let replica = self
            .replication
            .open_replica(tenant, Priority::Urgent)
            .await?;
        let cause = TakeoverCause::Succession { epoch };
        Ok(Reply::Route(self.acquire_ownership(&replica, cause).await?))
    }
}
