//! Steps the machine, and performs its actions.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use pagefill_format::{Epoch, NodeIdentity, Ownership, Successor, TenantName};
use pagefill_protocol::{Action, Event, MemberId, Now};
use pagefill_runtime::{RetryPolicy, panic_scope::PanicScope};
use pagefill_storage::{Layer, Log, LogHead, Notice, TenantBucket};
use pagefill_store::Priority;
use pagefill_volume::DecodedChanges;

use crate::{
    error::ErrorKind,
    message::{GroupReply, GroupRequest, LogEntry, Payload, Reply, TenantRequest},
    peers::failure_detector::FAILURE_TIMEOUT,
    replication::{
        Replication,
        append_batches::MemberCall,
        group::{ConfirmationError, GroupDriver, State},
        replica::Replica,
    },
};

const REVOCATION_RETRY_POLICY: RetryPolicy = RetryPolicy::Constant(Duration::from_millis(200));

impl Replication {
    /// Sends `request` to `member`. If it is a fence and `member` has restarted, asks for its log instead.
    pub(crate) async fn call_member(
        self: Arc<Self>,
        tenant: TenantName,
        member: NodeIdentity,
        request: GroupRequest,
    ) -> Option<GroupReply> {
        let (epoch, is_fence) = (
            request.get_epoch(),
            matches!(request, GroupRequest::Fence { .. }),
        );
        if self.peers.get_unresponsive_duration(&member) < FAILURE_TIMEOUT
            && (!is_fence || Box::pin(self.check_candidacy(&tenant, epoch, &member)).await)
        {
            let request =
                TenantRequest::Group(MemberId(self.process.identity.incarnation), request);
            if let Ok(Reply::Group(reply)) = self
                .peers
                .call_live(&member, request.address(&tenant))
                .await
            {
                return Some(reply);
            }
        }
        self.peers.start_ping(&member, FAILURE_TIMEOUT / 4);
        match is_fence {
            true => self.request_recovered_log(&tenant, epoch, &member).await,
            false => None,
        }
    }

    /// Asks the later processes of the server of `member` for the entries that it logged in `epoch`.
    /// Returns `None` if none answers. The record of a dead process may be listed beside the running one's.
    pub async fn request_recovered_log(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
        member: &NodeIdentity,
    ) -> Option<GroupReply> {
        let request = TenantRequest::ReadRecoveredLog {
            epoch,
            member: MemberId(member.incarnation),
        }
        .address(tenant);
        let members = self.registry.get_members();
        let mut calls: FuturesUnordered<_> = (members.iter())
            .filter(|other| other.id == member.id && *other != member)
            .map(|other| self.peers.call_live(other, request.clone()))
            .collect();
        let mut answer = None;
        while let Some(reply) = calls.next().await {
            match reply {
                Ok(Reply::RecoveredLog(tail)) => return Some(GroupReply::RecoveredLog(tail)),
                Ok(Reply::Refused) => answer = Some(GroupReply::LogMissing),
                _ => {}
            }
        }
        answer
    }

    pub(in crate::replication) fn estimate_peer_round_trip(&self) -> Duration {
        let task_delay = self.process.store.get_cpu_pressure().get_delay();
        self.append_batches.estimate_round_trip(task_delay)
    }

    fn read_clock(&self) -> Now {
        // Read first, so that a pause in between cannot make an expired lease look live.
        let time = self.process.started_at.elapsed();
        let has_bucket_lease = self.process.bucket_lease.is_live();
        Now {
            time,
            has_bucket_lease,
            has_majority_lease: has_bucket_lease && self.process.bucket_lease.has_majority_lease(),
            peer_round_trip: self.estimate_peer_round_trip(),
        }
    }

    /// Returns once a revocation of the part of `member` in `epoch` is in the bucket.
    async fn revoke_member(&self, tenant: &TenantName, epoch: Epoch, member: MemberId) {
        let key = Notice::Revocation(tenant.clone(), epoch).format_key(member.0);
        let put = || {
            let put = self
                .process
                .store
                .put(&key, Default::default(), Priority::Commit);
            put.inspect_err(
                |error| tracing::warn!(%tenant, %epoch, %error, "cannot revoke a member's lease"),
            )
        };
        REVOCATION_RETRY_POLICY.retry(put).await;
    }

    /// Has some server take over if the owner has failed, and forgets the entries of `epoch` once it has ended.
    pub async fn request_successor(self: &Arc<Self>, tenant: &TenantName, epoch: Epoch) {
        let current_epoch = match self.router.request_owner(tenant, None, false).await {
            Ok(()) => Ok(self
                .routes
                .get_route(tenant)
                .inspect(|route| self.record_replicated_role(tenant, route))
                .map_or(epoch, |route| route.position.epoch)),
            // A deletion is a seal too, but a missing manifest proves none.
            Err(error) if error.kind == ErrorKind::TenantNotFound => {
                let bucket = TenantBucket::new(&self.process.store, tenant);
                Log::read_current_epoch(bucket).await.map_err(Into::into)
            }
            Err(error) => Err(error),
        };
        let current_epoch = match current_epoch {
            Ok(current_epoch) => current_epoch,
            Err(error) => {
                return tracing::warn!(%tenant, %epoch, %error, "commits are waiting for an owner");
            }
        };
        self.release_ended_epochs(tenant, current_epoch);
    }

    /// Forgets the entries of the epochs before `current_epoch`, which the bucket must have reached.
    pub(in crate::replication) fn release_ended_epochs(
        self: &Arc<Self>,
        tenant: &TenantName,
        current_epoch: Epoch,
    ) {
        // An owner or candidate follows its own log head.
        let driver = self.get_driver(tenant);
        if self.replicas.find_owner(tenant).is_none() && !driver.get_status().is_sealing {
            driver.handle_event(Event::EpochBegun(current_epoch));
        }
        self.wal.release_entries(tenant, current_epoch, 0);
    }
}

/// Lays `entries` over the volume. Returns false if one of them is damaged.
fn apply_entries(replica: &Replica, entries: &[LogEntry]) -> bool {
    let (volume, txid) = (&replica.volume, replica.volume.get_head_txid());
    let new_entries = entries.iter().filter(|entry| entry.txid > txid);
    new_entries
        .filter_map(|entry| entry.payload.layer.clone())
        .all(|image| {
            Layer::new(&replica.log.bucket, volume.page_size, image)
                .is_ok_and(|layer| volume.accept_announced_layer(&layer))
        })
}

impl GroupDriver {
    pub(super) fn step(
        self: &Arc<Self>,
        state: &mut State,
        event: Event<Payload>,
        head: Option<(&LogHead, &DecodedChanges)>,
    ) {
        let Some(replication) = self.replication.upgrade() else {
            return;
        };
        // A panic loses the remaining actions, so it is fatal in a request's handler too.
        let _scope = PanicScope::enter(false);
        let replica = state.replica.upgrade();
        let mut is_damaged = false;
        for action in state.machine.step(event, replication.read_clock()) {
            match (action, &replica) {
                (Action::ApplyEntries(entries), Some(replica)) => {
                    is_damaged |= !apply_entries(replica, &entries)
                }
                (Action::Confirmed { .. } | Action::Activate { .. }, _) if is_damaged => {}
                (action, _) => {
                    self.perform_action(&replication, state, action, replica.as_ref(), head)
                }
            }
        }
        if let Some(owner) = replica.as_ref().and_then(|replica| replica.get_owner()) {
            let status = state.machine.get_status();
            if status.is_refused {
                owner.group_check_due.notify_one();
            }
            let is_predecessor_fenced = status.is_predecessor_fenced;
            (owner.is_predecessor_fenced).send_if_modified(|value| {
                std::mem::replace(value, is_predecessor_fenced) != is_predecessor_fenced
            });
        }
        if let Some(replica) = replica.filter(|_| is_damaged) {
            tracing::error!(tenant = %self.tenant, "an announced commit cannot be applied; closing the tenant");
            self.step(state, Event::Closed, None);
            (state.replica, state.readers) = Default::default();
            replication.spawn_closure(replica);
        }
    }

    fn perform_action(
        self: &Arc<Self>,
        replication: &Arc<Replication>,
        state: &mut State,
        action: Action<Payload>,
        replica: Option<&Arc<Replica>>,
        head: Option<(&LogHead, &DecodedChanges)>,
    ) {
        let driver = self.clone();
        match action {
            Action::WakeAt(time) => replication.set_timer(self, &mut state.timer, time),
            Action::Call {
                token,
                request: GroupRequest::Query { epoch, .. },
                ..
            } if self.may_lack_commit(state, epoch) => {
                let reply = Some(GroupReply::Refused);
                replication
                    .process
                    .spawn(async move { driver.handle_event(Event::Reply { token, reply }) });
            }
            Action::Call {
                token,
                member,
                request,
            } => {
                let call = MemberCall {
                    driver,
                    token,
                    request,
                };
                replication.start_call(state.find_member(member), call)
            }
            Action::Reply { token, reply } => {
                _ = state
                    .requests
                    .remove(&token)
                    .map(|sender| sender.send(reply))
            }
            // As with a stalled disk, the commit then waits for the bucket.
            Action::Persist { .. } if replication.process.is_drained.load(SeqCst) => {}
            Action::Persist {
                epoch,
                first_index,
                entries,
            } => replication
                .wal
                .append_entries(driver, epoch, first_index, entries),
            Action::Release { epoch, entry_count } => {
                replication
                    .wal
                    .release_entries(&self.tenant, epoch, entry_count)
            }
            Action::RequestOwner => {
                let (replication, epoch) = (replication.clone(), state.machine.get_status().epoch);
                replication.process.clone().spawn(async move {
                    replication.request_successor(&driver.tenant, epoch).await
                });
            }
            Action::Unconfirmed { round } => {
                state.answer_readers(round, &Err(ConfirmationError::NeedsOwner))
            }
            Action::SealEnded { nonce, has_won } => {
                for pending in state
                    .seals
                    .extract_if(.., |pending| pending.seal.nonce == nonce)
                {
                    if let Some(takeover) = pending.takeover.filter(|_| has_won) {
                        (takeover.record_win)();
                    }
                    _ = pending.outcome.send(has_won);
                }
                replica.inspect(|replica| replica.role_changed.notify_waiters());
            }
            action => {
                if let Some(replica) = replica {
                    self.perform_replica_action(replication, state, action, replica, head);
                }
            }
        }
    }

    fn perform_replica_action(
        self: &Arc<Self>,
        replication: &Arc<Replication>,
        state: &mut State,
        action: Action<Payload>,
        replica: &Arc<Replica>,
        head: Option<(&LogHead, &DecodedChanges)>,
    ) {
        let driver = self.clone();
        match action {
            Action::PutCommit { position, entries } => {
                replica.spawn(replica.clone().put_commit(position, entries))
            }
            Action::PutSeal {
                position,
                nonce,
                entries,
            } => replica.spawn(
                replica
                    .clone()
                    .put_seal(position, state.find_seal(nonce), entries),
            ),
            Action::ClaimSlots { epoch, nonce } => {
                replica.spawn(replica.clone().claim_slots(epoch, state.find_seal(nonce)))
            }
            Action::Probe { round } => {
                metrics::counter!("pagefill_reads_without_lease_total")
                    .increment(u64::from(round > 0));
                let probe = replica.probe_for_confirmation();
                replica.spawn(async move {
                    match probe.await {
                        Ok(()) => driver.handle_event(Event::Probed { round }),
                        Err(error) => (driver.state.lock())
                            .answer_readers(round, &Err(ConfirmationError::Storage(error))),
                    }
                });
            }
            Action::Revoke { epoch, member } => {
                let replication = replication.clone();
                replica.spawn(async move {
                    replication
                        .revoke_member(&driver.tenant, epoch, member)
                        .await;
                    driver.handle_event(Event::RevocationStored { epoch, member });
                });
            }
            Action::Suspend { member } => {
                let (replication, member) =
                    (replication.clone(), state.find_member(member).clone());
                replica.spawn(async move {
                    if let Some(event) = replication.suspend_member(&member).await {
                        driver.handle_event(event);
                    }
                });
            }
            Action::DiscardUnstored => replica.volume.discard_undurable_changes(),
            Action::ApplyHead => {
                let (head, decoded) = head.expect("the event was a head");
                replica.volume.apply_head(head, decoded)
            }
            Action::Activate { epoch } => {
                let pending = state
                    .seals
                    .iter()
                    .find_map(|pending| Some((&pending.seal, pending.takeover.as_ref()?)));
                let ownership = pending.and_then(|(seal, _)| match &seal.successor {
                    Successor::Owned(ownership) => Some(Ownership::clone(ownership)),
                    _ => None,
                });
                let predecessor = pending.and_then(|(_, takeover)| takeover.previous_owner.clone());
                replication.activate_owner(
                    replica,
                    epoch,
                    ownership,
                    predecessor,
                    state.stored,
                    state.durable_txid,
                );
            }
            Action::StepDown => replica.remove_owner(),
            Action::Durable(txid) => {
                state.durable_txid = txid;
                if let Some(owner) = replica.get_owner() {
                    owner.durable_txid.send_replace(txid);
                }
            }
            Action::Confirmed { round } => {
                state.answer_readers(round, &Ok(replica.volume.get_generation()))
            }
            action => unreachable!("{action:?} needs no replica"),
        }
    }
}
