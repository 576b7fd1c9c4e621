//! Runs a tenant's protocol state machine.
//!
//! Lock order: the log head, then the driver, then the volume. Actions on the volume and on the
//! role run under the driver's lock, in order. Calls, timers and the bucket are tasks.

mod actions;
mod stale_candidacy;
pub(super) mod timers;

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use pagefill_format::{Epoch, NodeIdentity, Seal, Slot, Successor, TenantName, Txid};
use pagefill_protocol::{
    Event, Machine, MemberId, SealMode, Status,
    notices::{CommitNotice, NoticeReceiver},
};
use pagefill_storage::{Log, LogHead, StorageError};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    message::{GroupReply, GroupRequest, LogEntry, Payload, route::Route},
    replication::{Replication, replica::Replica},
};

const YIELD_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) enum ConfirmationError {
    NeedsOwner,
    Storage(StorageError),
}

/// On success, the generation of the volume for which the confirmation holds.
type Confirmation = Result<u64, ConfirmationError>;

/// A seal that makes this server the owner.
pub(crate) struct Takeover {
    pub previous_owner: Option<NodeIdentity>,
    /// Called under the driver's lock, if the seal wins.
    pub record_win: Box<dyn FnOnce() + Send>,
}

/// The seal that the machine is writing.
struct PendingSeal {
    seal: Seal,
    takeover: Option<Takeover>,
    started_at: Instant,
    outcome: oneshot::Sender<bool>,
}

/// This server's part as a peer in a replicated epoch.
#[derive(Clone, Copy)]
pub(crate) struct ReplicatedRole {
    pub epoch: Epoch,
    pub owner: MemberId,
    pub has_unstored_entries: bool,
}

struct State {
    machine: Machine<Payload>,
    replica: Weak<Replica>,
    /// The servers that the log head names.
    members: Vec<NodeIdentity>,
    seals: Vec<PendingSeal>,
    /// The last token of a request or round of a read.
    last_id: u64,
    requests: HashMap<u64, oneshot::Sender<GroupReply>>,
    readers: VecDeque<(u64, oneshot::Sender<Confirmation>)>,
    /// The epoch and txid of the log head.
    stored: (Epoch, Txid),
    durable_txid: Txid,
    /// The last epoch that another server began to end, and when.
    last_fence: Option<(Epoch, Instant)>,
    /// The last replicated epoch in which this server is known to be a peer, and its owner.
    replicated_owner: Option<(Epoch, MemberId)>,
    notices: NoticeReceiver,
    timer: Option<timers::TimerKey>,
}

impl State {
    fn generate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    fn answer_readers(&mut self, last_round: u64, confirmation: &Confirmation) {
        while let Some((_, reader)) = self.readers.pop_front_if(|(round, _)| *round <= last_round) {
            _ = reader.send(confirmation.clone());
        }
    }

    fn find_member(&self, id: MemberId) -> &NodeIdentity {
        let member = self
            .members
            .iter()
            .find(|member| member.incarnation == id.0);
        member.expect("the machine calls only servers that its head names")
    }

    fn find_seal(&self, nonce: u64) -> Seal {
        let pending = self
            .seals
            .iter()
            .find(|pending| pending.seal.nonce == nonce);
        pending
            .expect("the machine writes only seals that have not ended")
            .seal
            .clone()
    }
}

/// It lives as long as the process, since a promise must never be forgotten.
pub(crate) struct GroupDriver {
    pub tenant: TenantName,
    replication: Weak<Replication>,
    state: Mutex<State>,
}

impl Replication {
    pub fn get_driver(self: &Arc<Self>, tenant: &TenantName) -> Arc<GroupDriver> {
        let create_driver = || GroupDriver {
            tenant: tenant.clone(),
            replication: Arc::downgrade(self),
            state: Mutex::new(State {
                machine: Machine::new(MemberId(self.process.identity.incarnation)),
                replica: Weak::new(),
                members: Vec::new(),
                seals: Vec::new(),
                last_id: 0,
                requests: HashMap::new(),
                readers: VecDeque::new(),
                stored: Default::default(),
                durable_txid: Txid::ZERO,
                last_fence: None,
                replicated_owner: None,
                notices: NoticeReceiver::default(),
                timer: None,
            }),
        };
        let mut drivers = self.drivers.lock();
        drivers
            .entry(tenant.clone())
            .or_insert_with(|| create_driver().into())
            .clone()
    }

    /// Records the part of this server in the group of `route`, so that it watches the owner even
    /// if that fails before its first `Append`.
    pub fn record_replicated_role(self: &Arc<Self>, tenant: &TenantName, route: &Route) {
        if let Some(group) = (route.ownership.as_ref()).filter(|group| group.is_replicated)
            && (group.iter_members().skip(1)).any(|peer| *peer == self.process.identity)
        {
            let (driver, owner) = (self.get_driver(tenant), MemberId(group.owner.incarnation));
            let known = &mut driver.state.lock().replicated_owner;
            *known = (*known).max(Some((route.position.epoch, owner)));
            self.wal.record_membership(tenant, route.position.epoch);
        }
    }

    pub fn list_replicated_roles(&self) -> Vec<(TenantName, ReplicatedRole)> {
        let drivers = Vec::from_iter(self.drivers.lock().values().cloned());
        let mut roles: Vec<_> = (drivers.iter())
            .filter_map(|driver| Some((driver.tenant.clone(), driver.get_replicated_role()?)))
            .collect();
        // The simulation needs an order that does not depend on the hash seed.
        roles.sort_by(|left, right| left.0.cmp(&right.0));
        roles
    }
}

impl GroupDriver {
    pub fn handle_event(self: &Arc<Self>, event: Event<Payload>) {
        self.step(&mut self.state.lock(), event, None);
    }

    /// Like `handle_event`, unless `is_valid` fails. It is called under the driver's lock.
    pub fn handle_event_if(
        self: &Arc<Self>,
        event: Event<Payload>,
        is_valid: impl FnOnce() -> bool,
    ) {
        let mut state = self.state.lock();
        if is_valid() {
            self.step(&mut state, event, None);
        }
    }

    pub fn get_status(&self) -> Status {
        self.state.lock().machine.get_status()
    }

    /// Returns whether the tenant must take no more writes until the bucket has caught up.
    pub fn is_backlog_over_budget(&self, is_store_down: bool) -> bool {
        (self.replication.upgrade()).is_some_and(|replication| {
            replication.is_backlog_over_budget(&self.tenant, is_store_down)
        })
    }

    pub fn spawn_closure(&self, replica: Arc<Replica>) {
        if let Some(replication) = self.replication.upgrade() {
            replication.spawn_closure(replica);
        }
    }

    fn record_membership(&self, epoch: Epoch) {
        if let Some(replication) = self.replication.upgrade() {
            replication.wal.record_membership(&self.tenant, epoch);
        }
    }

    /// Tells `log` how far other servers have seen it reach, so that it notices a lost record.
    pub fn record_peer_progress(&self, log: &Log) {
        let status = self.get_status();
        log.record_stored_entries(status.epoch, status.stored_count);
        let route = (self.replication.upgrade())
            .and_then(|replication| replication.routes.get_route(&self.tenant));
        if let Some(route) = route.filter(|route| route.position.slot != Slot::MAX) {
            log.record_proof(route.position);
        }
    }

    /// Returns `None` once that epoch is known to have ended.
    pub fn get_replicated_role(&self) -> Option<ReplicatedRole> {
        let state = self.state.lock();
        let ((epoch, owner), status) = (state.replicated_owner?, state.machine.get_status());
        (epoch >= status.epoch).then_some(ReplicatedRole {
            epoch,
            owner,
            has_unstored_entries: status.unstored_count > 0,
        })
    }

    /// Returns for how long a seal has been undecided, unless it is waiting for a member's entries.
    pub fn get_seal_age(&self) -> Option<Duration> {
        let state = self.state.lock();
        let age = state.seals.first()?.started_at.elapsed();
        (!state.machine.get_status().is_tail_missing).then_some(age)
    }

    /// Returns whether another server has just begun to take over, and should be left to finish.
    pub fn is_yielding(&self) -> bool {
        let state = self.state.lock();
        !state.machine.get_status().is_sealing
            && (state.last_fence).is_some_and(|(epoch, time)| {
                epoch == state.stored.0 && time.elapsed() < YIELD_TIMEOUT
            })
    }

    /// Returns the first result of `find` on an entry that the log head lacks. The caller has locked the head.
    pub fn find_in_entries<T>(
        &self,
        _head: &LogHead,
        find: impl FnMut(&LogEntry) -> Option<T>,
    ) -> Option<T> {
        self.state
            .lock()
            .machine
            .iter_unstored_entries()
            .find_map(find)
    }

    /// Returns whether `matches` holds for an entry of this owner that is durable outside the bucket.
    pub fn has_durable_entry(&self, matches: impl FnMut(&LogEntry) -> bool) -> bool {
        (self.state.lock().machine.iter_durable_entries()).any(matches)
    }

    /// Returns the newest durable txid. It is that of the volume, unless the generation changes afterwards.
    pub fn get_durable_txid(&self) -> Txid {
        self.state.lock().durable_txid
    }

    /// Makes `replica` the one whose log and volume the machine follows. The caller has locked its head.
    pub fn attach_replica(self: &Arc<Self>, replica: &Arc<Replica>, head: &LogHead) {
        self.state.lock().replica = Arc::downgrade(replica);
        self.observe_head(replica, head);
    }

    pub fn detach_replica(self: &Arc<Self>, replica: &Replica) {
        let mut state = self.state.lock();
        if std::ptr::eq(state.replica.as_ptr(), replica) {
            self.step(&mut state, Event::Closed, None);
            (state.replica, state.members, state.readers) = Default::default();
        }
    }

    pub fn observe_head(self: &Arc<Self>, replica: &Replica, head: &LogHead) {
        // A large record takes milliseconds, for which the owner's entries must not wait.
        let decoded = replica.volume.decode_changes(head);
        let mut state = self.state.lock();
        if !std::ptr::eq(state.replica.as_ptr(), replica) {
            return;
        }
        let unfenced_groups = head
            .state
            .unfenced_groups
            .iter()
            .map(|(_, ownership)| ownership);
        let members = unfenced_groups
            .chain(head.state.ownership.as_deref())
            .flat_map(|ownership| ownership.iter_members());
        if !members.clone().eq(&state.members) {
            state.members = members.cloned().collect();
        }
        state.stored = (head.state.position.epoch, head.state.txid);
        self.step(
            &mut state,
            Event::Head((&head.state).into()),
            Some((head, &decoded)),
        );
        if let Some(owner) = replica.get_owner() {
            owner.observe_head(head);
        }
    }

    /// Returns whether a caller still waits for a read that needs a peer's answer or a new epoch.
    pub fn has_undecided_read(&self) -> bool {
        let state = self.state.lock();
        state.machine.get_status().has_undecided_read
            && state.readers.iter().any(|(_, reader)| !reader.is_closed())
    }

    fn may_lack_commit(&self, state: &State, epoch: Epoch) -> bool {
        self.replication.upgrade().is_none_or(|replication| {
            (state.notices).may_lack_commit(epoch, replication.process.store.get_deadline_time_ms())
        })
    }

    pub fn record_commit_notice(&self, notice: CommitNotice) {
        self.state.lock().notices.record_notice(notice);
    }

    pub async fn answer_request(
        self: &Arc<Self>,
        sender: MemberId,
        request: GroupRequest,
    ) -> GroupReply {
        let (reply_sender, reply) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if let GroupRequest::Fence { epoch, .. } = request
                && state
                    .last_fence
                    .is_none_or(|(last_epoch, _)| last_epoch <= epoch)
            {
                state.last_fence = Some((epoch, Instant::now()));
            }
            if let GroupRequest::Append {
                epoch,
                is_replicated: true,
                ..
            } = request
                && state.replicated_owner < Some((epoch, sender))
            {
                state.replicated_owner = Some((epoch, sender));
                self.record_membership(epoch);
            }
            let status = state.machine.get_status();
            match &request {
                GroupRequest::Append { epoch, tail, .. }
                    if *epoch > status.epoch || !status.has_promised =>
                {
                    let last_txid = tail.entries.last().map(|entry| entry.txid);
                    let txid = tail.durable_txid.max(last_txid.unwrap_or_default());
                    state.notices.record_announcement(*epoch, txid);
                }
                GroupRequest::Query { epoch, .. } if self.may_lack_commit(&state, *epoch) => {
                    return GroupReply::Refused;
                }
                _ => {}
            }
            let token = state.generate_id();
            state.requests.insert(token, reply_sender);
            self.step(
                &mut state,
                Event::Request {
                    token,
                    sender,
                    request,
                },
                None,
            );
        }
        reply.await.unwrap_or(GroupReply::Refused)
    }

    /// Returns once the volume of `replica` holds every commit that was revealed before the call.
    pub async fn confirm_read(self: &Arc<Self>, replica: &Replica) -> Confirmation {
        let (sender, confirmation) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if !std::ptr::eq(state.replica.as_ptr(), replica) {
                return Err(ConfirmationError::NeedsOwner);
            }
            // A successor's seal that waits for a commit is this read's only proof.
            let epoch = state.stored.0;
            if let Some(owner) = (replica.get_owner()).filter(|owner| epoch < owner.first_epoch)
                && self.may_lack_commit(&state, epoch)
            {
                owner.request_seal();
            }
            let round = state.generate_id();
            state.readers.push_back((round, sender));
            self.step(&mut state, Event::Confirm { round }, None);
        }
        confirmation
            .await
            .unwrap_or(Err(ConfirmationError::NeedsOwner))
    }

    /// Starts to end `epoch` with `seal`. The result says whether that seal began the next epoch.
    /// It does nothing unless `is_valid` holds.
    pub fn begin_seal(
        self: &Arc<Self>,
        epoch: Epoch,
        seal: Seal,
        mode: SealMode,
        takeover: Option<Takeover>,
        is_valid: impl FnOnce() -> bool,
    ) -> oneshot::Receiver<bool> {
        let ((outcome, has_won), nonce) = (oneshot::channel(), seal.nonce);
        let mut state = self.state.lock();
        // Under the lock, so that no read is confirmed between the end of a request's lease and the seal.
        if !is_valid() {
            _ = outcome.send(false);
            return has_won;
        }
        if matches!(&seal.successor, Successor::Owned(group) if group.is_replicated) {
            self.record_membership(epoch.next());
        }
        state.seals.push(PendingSeal {
            seal,
            takeover,
            started_at: Instant::now(),
            outcome,
        });
        self.step(&mut state, Event::Seal { epoch, nonce, mode }, None);
        has_won
    }
}
