//! Keeps an owner's group at three working servers in three racks or zones, at the tenant's durability level.
//!
//! The owner changes its group by sealing its own epoch. Its streams and reads go on meanwhile, and
//! commits wait for that one round trip.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use derive_new::new;
use futures::future::join_all;
use pagefill_format::{Durability, NodeIdentity, Ownership, Seal, Successor};
use pagefill_protocol::SealMode;
use pagefill_runtime::SingleFlight;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::{
    balancing::group_selection::GroupSelector,
    failover::{store_access::StoreAccess, wait_report::measure_wait},
    membership::registry::Registry,
    message::{Reply, Request},
    options::Mechanism,
    peers::{Peers, failure_detector::FAILURE_TIMEOUT, request_lease::RequestLease},
    placement::{
        GroupPeers, Liveness,
        domains::{find_shared_domain, is_same_rack},
    },
    process::{Process, repair_budget::BackgroundPermit},
    replication::{
        Replication,
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
        replica_table::ReplicaTable,
        standby_feed::{HEARTBEAT_INTERVAL, PlannedMove},
    },
    routing::Router,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A healthy group is checked when something happens to it, and after this for too many retried requests.
const HEALTHY_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A failed peer is replaced after this, which a short stall does not reach, plus a random share of the spread.
const REPLACEMENT_DELAY: Duration = Duration::from_millis(1500);
/// An owner that reaches neither peer may be the one that is cut off, so without a waiting request
/// it gives its standby this long to take over.
const ISOLATION_DELAY: Duration = Duration::from_secs(5);
/// With a waiting request, two peers that are both unresponsive are replaced after this plus the jitter margin.
const MAJORITY_LOSS_TIMEOUT: Duration = Duration::from_millis(100);
const WAITING_REQUEST_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The store counts as writable for this long after a test write, which covers the choice of a group.
const WRITE_CHECK_VALIDITY: Duration = Duration::from_secs(2);
/// How long a draining server waits for each owner to replace it.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(new)]
#[allow(clippy::too_many_arguments, reason = "one for each dependency")]
pub(crate) struct GroupChanges {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    replication: Arc<Replication>,
    router: Arc<Router>,
    selector: Arc<GroupSelector>,
    store_access: Arc<StoreAccess>,
    /// The waits of healthy groups for a reason to replace a peer, keyed by incarnation.
    #[new(default)]
    replacement_waits: SingleFlight<u64>,
    /// Their waits for a peer to miss a ping for `MAJORITY_LOSS_TIMEOUT`.
    #[new(default)]
    unresponsive_waits: SingleFlight<u64>,
}

impl GroupChanges {
    /// Returns once every owner has taken this draining server out of its groups, or has had time to.
    pub async fn leave_groups(&self) {
        let request = Request::ReplacePeer(self.process.identity.clone());
        let members = self.registry.sample_peers(usize::MAX);
        join_all(
            members
                .iter()
                .map(|member| self.peers.call_live(member, request.clone())),
        )
        .await;
    }

    /// Returns once no group that this server owns has the draining `peer` in it, and it chooses `peer` for no other.
    pub async fn replace_peer(&self, peer: &NodeIdentity) {
        let list_affected = || {
            let owners = self.replicas.list_owners().into_iter();
            owners.filter(|(replica, _)| replica.get_peers().iter().any(|member| member == peer))
        };
        let replace = async {
            // The reply to a ping shows that it is draining.
            while (self.peers.probe(peer, FAILURE_TIMEOUT).await)
                .is_some_and(|load| !load.is_draining)
            {
                sleep(WAITING_REQUEST_POLL_INTERVAL).await;
            }
            // A seal on its way may have been chosen before that.
            let mut sealing = self.replicas.list_replicas();
            loop {
                sealing.retain(|replica| replica.driver.get_status().is_sealing);
                if sealing.is_empty() && list_affected().next().is_none() {
                    return;
                }
                self.peers.probe(peer, FAILURE_TIMEOUT).await;
                list_affected().for_each(|(_, owner)| owner.group_check_due.notify_one());
                sleep(Duration::from_millis(50)).await;
            }
        };
        _ = timeout(DEPARTURE_TIMEOUT, replace).await;
    }
}

/// Why a group needs a new epoch, least urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ReconfigurationReason {
    /// A peer has failed, or has promised a successor that has not come.
    FailedPeer,
    NoMajority,
    /// A peer is draining, or the tenant is to move.
    Planned,
}

impl GroupChanges {
    /// Returns why `peer` should leave its groups as of its last ping, and starts the next when that is due.
    fn inspect_peer(&self, peer: &NodeIdentity) -> Option<ReconfigurationReason> {
        let reason = match self.peers.get_load(peer) {
            _ if self.peers.get_liveness(peer) == Liveness::Dead => {
                Some(ReconfigurationReason::FailedPeer)
            }
            Some(load) if load.is_draining => Some(ReconfigurationReason::Planned),
            Some(load) if load.is_store_unreachable => Some(ReconfigurationReason::FailedPeer),
            _ => None,
        };
        let ping_interval = match reason.is_some() || self.registry.has_other_process(peer) {
            true => CHECK_INTERVAL / 2,
            false => HEARTBEAT_INTERVAL,
        };
        self.peers.start_ping(peer, ping_interval);
        reason
    }

    /// Returns once `peer` should be replaced. All groups with that peer share one periodic check.
    async fn wait_for_replacement_reason(self: &Arc<Self>, peer: Option<&NodeIdentity>) {
        let Some(peer) = peer else {
            return std::future::pending().await;
        };
        let create_wait = || {
            let (group_changes, peer) = (self.clone(), peer.clone());
            async move {
                while group_changes.inspect_peer(&peer).is_none() {
                    sleep_until(group_changes.process.get_next_tick(CHECK_INTERVAL)).await;
                }
            }
        };
        (self
            .replacement_waits
            .join_call(peer.incarnation, create_wait))
        .await;
    }

    /// Returns once a request waits, and both peers of `current` have an outage. It sends no ping
    /// until both have missed one.
    async fn wait_for_majority_loss(&self, owner: &Owner, replica: &Replica, current: &GroupPeers) {
        let (Some(standby), Some(witness)) = (&current.standby, &current.witness) else {
            return std::future::pending().await;
        };
        loop {
            let is_responsive = |peer: &&NodeIdentity| {
                self.peers.get_unresponsive_duration(peer) < MAJORITY_LOSS_TIMEOUT
            };
            if let Some(peer) = current.iter().find(is_responsive) {
                let create_wait = || {
                    let (peers, peer) = (self.peers.clone(), peer.clone());
                    async move { (peers.watch_until_unresponsive(&peer, MAJORITY_LOSS_TIMEOUT)).await }
                };
                (self
                    .unresponsive_waits
                    .join_call(peer.incarnation, create_wait))
                .await;
                continue;
            }
            let threshold = MAJORITY_LOSS_TIMEOUT + self.peers.get_jitter_margin();
            let probe = |peer| Box::pin(self.peers.probe_for_outage(peer, threshold, None));
            if owner.has_waiting_request(replica)
                && tokio::join!(biased; probe(standby), probe(witness)) == (None, None)
            {
                return (self.replication).prepare_fence([standby.clone(), witness.clone()]);
            }
            sleep(WAITING_REQUEST_POLL_INTERVAL).await;
        }
    }

    /// Sets the tenant's level. When that is `Bucket`, every earlier commit is in the bucket on return.
    pub async fn set_durability(
        &self,
        owner: &Owner,
        replica: &Replica,
        durability: Durability,
        lease: &RequestLease,
    ) -> Reply {
        let change = async {
            if owner
                .wait_until_stored(replica, Default::default())
                .await
                .is_err()
            {
                return Reply::Refused;
            }
            // An undecided seal may be that of an earlier request for another level.
            while replica.driver.get_status().is_sealing
                || replica.log.lock_head().state.durability != durability
            {
                if owner.stepped_down.is_cancelled() {
                    return Reply::Interrupted;
                }
                let (tenant, size, current) =
                    (&replica.tenant, replica.get_size(), replica.get_peers());
                let peers = self
                    .selector
                    .find_better_group(tenant, size, &current)
                    .await
                    .unwrap_or(current);
                if !lease.is_valid() {
                    return Reply::Interrupted;
                }
                if !owner
                    .change_group(
                        replica,
                        self.selector.create_ownership(peers, durability),
                        Some(durability),
                    )
                    .await
                {
                    sleep(Duration::from_millis(20)).await;
                }
            }
            Reply::Done
        };
        timeout(DURABILITY_TIMEOUT, change)
            .await
            .unwrap_or(Reply::Interrupted)
    }

    /// Returns the peers that may stay, and the most urgent reason for a change. `outage_threshold`
    /// is the unresponsive duration from which a peer has failed.
    fn inspect_group(
        &self,
        owner: &Owner,
        replica: &Replica,
        current: &GroupPeers,
        outage_threshold: Duration,
    ) -> (GroupPeers, Option<ReconfigurationReason>) {
        let mut reason = replica
            .driver
            .get_status()
            .is_refused
            .then_some(ReconfigurationReason::FailedPeer);
        let mut keep_working_peer = |peer: &Option<NodeIdentity>| {
            let peer = peer.as_ref()?;
            let has_outage = self.peers.get_unresponsive_duration(peer) >= outage_threshold;
            let peer_reason = (has_outage.then_some(ReconfigurationReason::FailedPeer))
                .or(self.inspect_peer(peer));
            reason = reason.max(peer_reason);
            peer_reason.is_none().then(|| peer.clone())
        };
        let mut kept = GroupPeers {
            standby: keep_working_peer(&current.standby),
            witness: keep_working_peer(&current.witness),
        };
        if current.witness.is_some() && kept.iter().next().is_none() {
            reason = reason.max(Some(ReconfigurationReason::NoMajority));
        }
        let mut planned_move = owner.standby_feed.planned_move.lock();
        planned_move.take_if(|planned| self.peers.get_liveness(&planned.target) == Liveness::Dead);
        if let Some(PlannedMove {
            target,
            is_target_loaded: true,
            ..
        }) = &*planned_move
            && current.standby.as_ref() != Some(target)
        {
            let witness = kept
                .iter()
                .filter(|peer| !is_same_rack(peer, target))
                .max_by_key(|peer| Reverse(find_shared_domain(peer, target)))
                .cloned();
            (kept.standby, kept.witness) = (Some(target.clone()), witness);
            reason = Some(ReconfigurationReason::Planned);
        }
        (kept, reason)
    }

    /// Returns at once for a planned change, and as soon as a request waits for a group without a majority.
    async fn wait_for_repair_budget(
        &self,
        owner: &Owner,
        replica: &Replica,
        mut reason: Option<ReconfigurationReason>,
    ) -> BackgroundPermit {
        let wait_for_urgency = async {
            while match reason {
                Some(ReconfigurationReason::Planned) => false,
                Some(ReconfigurationReason::NoMajority) => !owner.has_waiting_request(replica),
                _ => true,
            } {
                let check_due = owner.group_check_due.notified();
                _ = timeout_at(self.process.get_next_tick(CHECK_INTERVAL), check_due).await;
                (_, reason) =
                    self.inspect_group(owner, replica, &replica.get_peers(), FAILURE_TIMEOUT);
            }
        };
        tokio::select! {
            biased;
            () = wait_for_urgency => None,
            permit = self.process.repair_budget.admit_background_work() => permit,
        }
    }

    pub async fn run_group_changes(self: Arc<Self>, owner: Arc<Owner>, replica: Arc<Replica>) {
        let (mut epoch, mut reason_start) = (None, None);
        let (mut fence_record_due_at, mut improve_at) = (Instant::now(), Instant::now());
        let mut members = self.registry.members.subscribe();
        let (mut writable_at, mut permit) = (None::<Instant>, None);
        let mut outage_threshold = FAILURE_TIMEOUT;
        loop {
            if epoch.replace(owner.get_epoch()) != epoch {
                self.router
                    .announce_route(&replica.tenant, replica.get_route());
                (fence_record_due_at, reason_start) = (
                    Instant::now() + CHECK_INTERVAL + self.registry.draw_spread_delay() / 4,
                    None,
                );
            }
            let (status, current) = (replica.driver.get_status(), replica.get_peers());
            let (durability, has_unfenced_groups) = {
                let state = &replica.log.lock_head().state;
                (state.durability, !state.unfenced_groups.is_empty())
            };
            // A record tells successors that earlier groups are fenced, so that none waits for them again.
            if has_unfenced_groups
                && status.is_predecessor_fenced
                && status.unstored_count == 0
                && Instant::now() >= fence_record_due_at
            {
                owner.submit_empty_entry();
            }
            let (kept, reason) = self.inspect_group(&owner, &replica, &current, outage_threshold);
            reason_start = reason.and(
                reason_start.or_else(|| Some((Instant::now(), self.registry.draw_spread_delay()))),
            );
            let has_waiting_request = owner.has_waiting_request(&replica);
            let is_due = reason
                .zip(reason_start)
                .is_some_and(|(reason, (since, spread))| match reason {
                    ReconfigurationReason::FailedPeer => {
                        since.elapsed() >= REPLACEMENT_DELAY + spread
                    }
                    // No takeover by a restarted peer is to be expected.
                    ReconfigurationReason::NoMajority
                        if current
                            .iter()
                            .all(|peer| self.registry.has_other_process(peer)) =>
                    {
                        has_waiting_request || since.elapsed() >= spread
                    }
                    ReconfigurationReason::NoMajority => {
                        has_waiting_request || since.elapsed() >= ISOLATION_DELAY
                    }
                    ReconfigurationReason::Planned => true,
                });
            if members.has_changed().unwrap_or(false) {
                members.mark_unchanged();
                improve_at = improve_at.min(Instant::now() + self.registry.draw_spread_delay());
            }
            let (tenant, size) = (&replica.tenant, replica.get_size());
            let may_grow = !self.process.options.is_disabled(Mechanism::Standby)
                && (current.standby.is_none()
                    || !self.process.options.is_disabled(Mechanism::Witness));
            let peers = if is_due
                || owner
                    .get_sessions()
                    .requests
                    .remove_expired_requests(owner.get_epoch())
            {
                let peers = self.selector.find_group(tenant, size, &kept).await;
                let is_refused = |planned: &mut PlannedMove| {
                    kept.standby.as_ref() == Some(&planned.target) && kept.standby != peers.standby
                };
                owner.standby_feed.planned_move.lock().take_if(is_refused);
                Some(peers)
            } else if reason.is_none() && Instant::now() >= improve_at && may_grow {
                improve_at = Instant::now() + HEARTBEAT_INTERVAL;
                // A move can take hours, and its target may be the standby.
                let keeps_move = |better: &GroupPeers| {
                    better.standby == current.standby || !owner.standby_feed.is_move_planned()
                };
                (self
                    .selector
                    .find_better_group(tenant, size, &current)
                    .await)
                    .filter(keeps_move)
            } else {
                None
            };
            if peers.is_some() && permit.is_none() {
                let queued_at = Instant::now();
                permit = Some(self.wait_for_repair_budget(&owner, &replica, reason).await);
                // The choice of peers is out of date.
                if queued_at.elapsed() > CHECK_INTERVAL {
                    improve_at = Instant::now();
                    continue;
                }
            }
            // A replicated group works without the store, and its seal would stop it until the store
            // returns. The peer may have recovered by then.
            if peers.is_some()
                && replica.log.lock_head().state.may_have_unshipped_tail()
                && writable_at.is_none_or(|time| time.elapsed() > WRITE_CHECK_VALIDITY)
            {
                self.store_access.wait_until_writable(&replica).await;
                (writable_at, improve_at) = (Some(Instant::now()), Instant::now());
                continue;
            }
            // A level that was set meanwhile began a new epoch.
            if let Some(peers) = peers.filter(|_| epoch == Some(owner.get_epoch())) {
                let ownership = self.selector.create_ownership(peers, durability);
                let members: Vec<_> = ownership.iter_members().map(|member| &member.id).collect();
                tracing::debug!(%tenant, ?reason, ?members, "changing the group");
                let has_won = owner.change_group(&replica, ownership, None).await;
                if let Some((ReconfigurationReason::NoMajority, (since, _))) =
                    reason.zip(reason_start)
                    && has_won
                    && has_waiting_request
                {
                    let replica = replica.clone();
                    owner.spawn(async move {
                        let (duration, wait_cause) = measure_wait(&replica, since).await;
                        tracing::warn!(tenant = %replica.tenant, ?duration, wait_cause, "requests waited for the replacement of both peers");
                        metrics::histogram!("pagefill_failover_seconds", "cause" => wait_cause).record(duration);
                    });
                }
                sleep(CHECK_INTERVAL / 10).await;
            }
            (permit, outage_threshold) = (None, FAILURE_TIMEOUT);
            let check_due = owner.group_check_due.notified();
            // After a change of the group, `current` is out of date.
            let majority_loss = async {
                if epoch == Some(owner.get_epoch()) {
                    (self.wait_for_majority_loss(&owner, &replica, &current)).await;
                    outage_threshold = MAJORITY_LOSS_TIMEOUT;
                }
            };
            if reason.is_some() || has_unfenced_groups || owner.standby_feed.is_move_planned() {
                tokio::select! {
                    biased;
                    _ = timeout_at(self.process.get_next_tick(CHECK_INTERVAL), check_due) => {}
                    () = majority_loss => {}
                }
                continue;
            }
            let is_improvable = may_grow && !self.selector.is_complete_group(&current);
            let deadline = match is_improvable && self.registry.get_members().len() > 1 {
                true => improve_at.max(self.process.get_next_tick(CHECK_INTERVAL)),
                false => Instant::now() + HEALTHY_CHECK_INTERVAL,
            };
            // A clone, so that the next round still sees the change.
            let mut later_members = members.clone();
            tokio::select! {
                biased;
                () = check_due => {}
                () = majority_loss => {}
                () = self.wait_for_replacement_reason(current.standby.as_ref()) => {}
                () = self.wait_for_replacement_reason(current.witness.as_ref()) => {}
                Ok(()) = later_members.changed(), if is_improvable => {}
                () = sleep_until(deadline) => {}
            }
        }
    }
}

impl Owner {
    fn has_waiting_request(&self, replica: &Replica) -> bool {
        let durable_txid = *self.durable_txid.borrow();
        replica.driver.has_undecided_read()
            || self.has_waiting_writer()
            || self.commits.lock().get_age_after(durable_txid).is_some()
    }

    /// Returns whether the seal that names `ownership` has won.
    async fn change_group(
        &self,
        replica: &Replica,
        ownership: Ownership,
        durability: Option<Durability>,
    ) -> bool {
        let seal = Seal {
            durability,
            ..Seal::new(Successor::Owned(ownership.into()))
        };
        let has_won =
            replica
                .driver
                .begin_seal(self.get_epoch(), seal, SealMode::Immediate, None, || true);
        has_won.await.unwrap_or(false)
    }
}
