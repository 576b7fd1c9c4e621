//! Ends the ability of earlier groups to answer reads.
//!
//! A member is fenced by its promise, or by a revocation in the bucket and the end of its bucket
//! lease. A group of three is fenced once two members are, since any two can confirm a read. A
//! smaller one is fenced once one member is, since a read needs them all.
//!
//! Two members confirm a read only under their majority leases. So for the second member to be
//! fenced, a revocation and the end of its suspended majority lease are enough.

use std::time::Duration;

use pagefill_format::Epoch;

use crate::{
    Action, BUCKET_LEASE, Group, MAJORITY_LEASE, MemberId, READ_LEASE, RETRY_DELAY, Reply, Request,
    TOKEN_DELAY, add_clock_margin, machine::Step, member::Member,
};

/// Live members promise within this time, which saves the revocations of the others.
const PROMISE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Contact {
    DueAt(Duration),
    Calling {
        token: u64,
    },
    Promised {
        lease_end: Duration,
    },
    /// The process has restarted, and has supplied its write-ahead log.
    RecoveredLog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Revocation {
    None,
    Sent,
    StoredAt(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Suspension {
    None,
    Sent,
    Stored {
        sent_at: Duration,
        stored_at: Duration,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Target {
    id: MemberId,
    contact: Contact,
    revocation: Revocation,
    suspension: Suspension,
}

/// Returns whether a lease of `duration` that began before `start` has ended. The member may grant
/// a read lease in its last moment.
fn has_lease_ended<P>(start: Duration, duration: Duration, step: &mut Step<P>) -> bool {
    step.is_due(start + add_clock_margin(duration + READ_LEASE))
}

impl Target {
    /// Returns whether the member can never vote in the epoch again.
    fn is_fenced<P>(&self, is_lease_unused: bool, step: &mut Step<P>) -> bool {
        matches!(self.revocation, Revocation::StoredAt(time) if has_lease_ended(time, BUCKET_LEASE, step))
            || matches!(self.contact, Contact::Promised { lease_end }
                if is_lease_unused || step.is_due(lease_end))
    }

    /// Returns whether the member can never again vote in the epoch under a majority lease.
    fn has_lost_majority_lease<P>(&self, step: &mut Step<P>) -> bool {
        matches!((self.revocation, self.suspension),
            (Revocation::StoredAt(_), Suspension::Stored { stored_at, .. })
                if has_lease_ended(stored_at, MAJORITY_LEASE, step))
    }

    /// Forgets a suspension that the member may have replaced before the revocation was stored.
    fn discard_early_suspension(&mut self) {
        if let (Revocation::StoredAt(time), Suspension::Stored { sent_at, .. }) =
            (self.revocation, self.suspension)
            && add_clock_margin(time.saturating_sub(sent_at)) > TOKEN_DELAY
        {
            self.suspension = Suspension::None;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct GroupFence {
    epoch: Epoch,
    /// The owner comes first.
    targets: Vec<Target>,
    revoke_at: Duration,
    is_complete: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Fence {
    groups: Vec<GroupFence>,
    /// Every earlier epoch is known to be fenced.
    min_epoch: Epoch,
}

impl GroupFence {
    fn get_quorum_count(&self) -> usize {
        self.targets.len().div_ceil(2)
    }

    /// Returns whether the promises and the calls in flight can make a quorum.
    fn expects_quorum(&self) -> bool {
        let may_promise = |target: &&Target| {
            matches!(
                target.contact,
                Contact::Calling { .. } | Contact::Promised { .. }
            )
        };
        self.targets.iter().filter(may_promise).count() >= self.get_quorum_count()
    }

    fn is_fenced<P>(&self, step: &mut Step<P>) -> bool {
        // Only the owner uses read leases, so they end with it.
        let is_owner_fenced = self.targets[0].is_fenced(true, step);
        let (mut fenced_count, mut suspended_count) = (0, 0);
        for target in &self.targets {
            match target.is_fenced(is_owner_fenced, step) {
                true => fenced_count += 1,
                false => suspended_count += usize::from(target.has_lost_majority_lease(step)),
            }
        }
        fenced_count > 0 && fenced_count + suspended_count >= self.get_quorum_count()
    }

    fn revoke_silent_members<P>(&mut self, step: &mut Step<P>) {
        let has_promised = |target: &Target| matches!(target.contact, Contact::Promised { .. });
        let promise_count = self
            .targets
            .iter()
            .filter(|target| has_promised(target))
            .count();
        if promise_count >= self.get_quorum_count() || !step.is_due(self.revoke_at) {
            return;
        }
        let (epoch, needs_second_member) = (self.epoch, self.get_quorum_count() > 1);
        for target in (self.targets.iter_mut()).filter(|target| !has_promised(target)) {
            let member = target.id;
            if target.revocation == Revocation::None {
                target.revocation = Revocation::Sent;
                step.emit(Action::Revoke { epoch, member });
            }
            if needs_second_member && target.suspension == Suspension::None {
                target.suspension = Suspension::Sent;
                step.emit(Action::Suspend { member });
            }
        }
    }
}

impl Fence {
    /// Records that the owner of `epoch` has announced an entry, for which it fenced all earlier epochs.
    pub fn skip_epochs_before(&mut self, epoch: Epoch) {
        self.min_epoch = self.min_epoch.max(epoch);
        self.groups.retain(|group| group.epoch >= epoch);
    }

    /// Starts to fence `group`, unless that has begun. This server's own promise takes no call.
    pub fn add_group<P: Clone>(
        &mut self,
        epoch: Epoch,
        group: &Group,
        member: &mut Member<P>,
        step: &mut Step<P>,
    ) {
        if epoch < self.min_epoch || self.groups.iter().any(|group| group.epoch == epoch) {
            return;
        }
        let now = step.now.time;
        let create_target = |id| Target {
            id,
            contact: match id == step.id {
                true => Contact::Promised {
                    lease_end: now + member.make_promise(epoch, id, step),
                },
                false => Contact::DueAt(now),
            },
            revocation: Revocation::None,
            suspension: Suspension::None,
        };
        self.groups.push(GroupFence {
            epoch,
            targets: group.iter_members().map(create_target).collect(),
            revoke_at: now + PROMISE_TIMEOUT,
            is_complete: false,
        });
    }

    /// Returns the epoch and member of the call with `token`, if this fence made it.
    pub fn record_reply<P>(
        &mut self,
        token: u64,
        reply: Option<&Reply<P>>,
        now: Duration,
    ) -> Option<(Epoch, MemberId)> {
        self.groups.iter_mut().find_map(|group| {
            let target = (group.targets.iter_mut())
                .find(|target| target.contact == Contact::Calling { token })?;
            target.contact = match reply {
                Some(Reply::Promised { lease_duration, .. }) => Contact::Promised {
                    lease_end: now + add_clock_margin((*lease_duration).min(BUCKET_LEASE)),
                },
                Some(Reply::RecoveredLog(_)) => Contact::RecoveredLog,
                _ => Contact::DueAt(now + RETRY_DELAY),
            };
            let member = target.id;
            if !group.expects_quorum() {
                group.revoke_at = group.revoke_at.min(now);
            }
            Some((group.epoch, member))
        })
    }

    pub fn record_revocation(&mut self, epoch: Epoch, member: MemberId, now: Duration) {
        let groups = self.groups.iter_mut().filter(|group| group.epoch == epoch);
        for target in groups.flat_map(|group| &mut group.targets) {
            if target.id == member && target.revocation == Revocation::Sent {
                target.revocation = Revocation::StoredAt(now);
                target.discard_early_suspension();
            }
        }
    }

    pub fn record_suspension(&mut self, member: MemberId, sent_at: Duration, stored_at: Duration) {
        for target in self.groups.iter_mut().flat_map(|group| &mut group.targets) {
            if target.id == member && target.suspension == Suspension::Sent {
                target.suspension = Suspension::Stored { sent_at, stored_at };
                target.discard_early_suspension();
            }
        }
    }

    /// Returns whether no added group can answer a read any more.
    pub fn is_complete(&self) -> bool {
        self.groups.iter().all(|group| group.is_complete)
    }

    /// Calls and revokes members. Those of `current_epoch` are asked for the entries from
    /// `first_index` on, and are revoked only if `may_revoke_current` is set.
    pub fn advance<P>(
        &mut self,
        current_epoch: Epoch,
        first_index: u64,
        may_revoke_current: bool,
        step: &mut Step<P>,
    ) {
        for group in self.groups.iter_mut().filter(|group| !group.is_complete) {
            let epoch = group.epoch;
            for target in &mut group.targets {
                if matches!(target.contact, Contact::DueAt(time) if step.is_due(time)) {
                    let token = step.call(target.id, Request::Fence { epoch, first_index });
                    target.contact = Contact::Calling { token };
                }
            }
            group.is_complete = group.is_fenced(step);
            if !group.is_complete && (may_revoke_current || epoch != current_epoch) {
                group.revoke_silent_members(step);
            }
        }
    }
}
