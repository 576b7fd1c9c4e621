//! One or more bugs for each safety rule of `crates/pagefill-protocol/README.md`, to show that the
//! check finds them. Numbers refer to its section "Groups".
//!
//! Each alters what a machine is told or what it is seen to do, so the product has no switch for it.

use std::time::Duration;

use clap::ValueEnum;
use pagefill_format::Txid;
use pagefill_protocol::{Action, Event, Grant, MemberId, Now, Reply, Request};

use crate::{
    bucket::{Bucket, Write},
    server::Server,
    task::{Task, Work},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, ValueEnum)]
pub enum PlantedBug {
    /// Rule 4: a new owner does not fence the groups before its own
    UnfencedOldGroup,
    /// Rule 3: a member votes after its bucket lease has ended
    VoteWithoutLease,
    /// Rule 3: two members confirm a read after their majority leases have ended
    VoteWithoutMajorityLease,
    /// Rule 3: a grant under the bucket lease alone counts without the third member
    UnanimousGrantForMajority,
    /// Rule 3: a new token counts at once
    UndelayedToken,
    /// Rule 4: a suspension counts however long before the revocation it was sent
    EarlySuspension,
    /// Rule 4: the wait after a suspension begins when that is sent
    UnstoredSuspension,
    /// A drained server syncs and acknowledges entries
    DrainedServerPersists,
    /// Rule 2: an owner ships an entry that no peer has
    UnannouncedCommit,
    /// Rule 4: a promise does not report the last grant
    UnreportedGrant,
    /// Rule 1: a restarted process votes in its old epoch
    RestartKeepsVote,
    /// Rule 7: an empty disk counts as an empty log
    EmptyDiskSuppliesLog,
    /// Rule 7: a silent member counts as one that has restarted without its log
    SilenceAnswers,
    /// Rule 7: one log ends an epoch without an operator, once the other members have lost theirs
    OneLogDecides,
    /// Rule 5: a candidate's first commit is an object of the next epoch, beside its seal
    CommitBesideSeal,
    /// Rule 6: an entry in doubt is revealed
    RevealInDoubt,
    /// Rule 6: an entry counts as persisted although its sync failed
    IgnoredSyncError,
    /// Rule 6: a peer reads its stored state, without the announced entries
    ReadWithoutAnnounced,
    /// Rule 7: the seal of a replicated epoch leaves out its tail
    SealWithoutTail,
    /// Reads: a free slot confirms an outsider's read in a replicated epoch
    TrustFreeSlot,
    /// Rule 8: the owner of an idle tenant releases it before its group is fenced
    UnfencedClosure,
    /// Rule 7: a seal that has lost its slot to a commit is repeated with that commit's entries
    RepeatedEntries,
    /// Keys: entries are carried over a seal by txid, which drops one without pages
    DroppedPagelessEntry,
}

impl PlantedBug {
    pub(crate) fn alter_input(self, event: &mut Event<Write>, now: &mut Now) {
        match (self, event) {
            (Self::UnfencedOldGroup, Event::Head(head)) => head.unfenced_groups.clear(),
            (Self::VoteWithoutLease, _) => now.has_bucket_lease = true,
            (Self::VoteWithoutMajorityLease, _) => now.has_majority_lease = now.has_bucket_lease,
            (
                Self::UnanimousGrantForMajority,
                Event::Reply {
                    reply:
                        Some(Reply::Appended {
                            grant: grant @ Grant::Unanimous,
                            ..
                        }),
                    ..
                },
            ) => *grant = Grant::Majority,
            (Self::EarlySuspension, Event::Suspended { sent_at, .. }) => *sent_at = Duration::MAX,
            (
                Self::UnstoredSuspension,
                Event::Suspended {
                    sent_at, stored_at, ..
                },
            ) => *stored_at = *sent_at,
            (
                Self::UnreportedGrant,
                Event::Reply {
                    reply: Some(Reply::Promised { lease_duration, .. }),
                    ..
                },
            ) => *lease_duration = Duration::ZERO,
            (
                Self::UnannouncedCommit,
                Event::Request {
                    request:
                        Request::Append {
                            tail,
                            is_replicated: false,
                            ..
                        },
                    ..
                },
            ) => tail.entries.clear(),
            (
                Self::UnannouncedCommit,
                Event::Reply {
                    reply: Some(Reply::Appended { entry_count, .. }),
                    ..
                },
            ) => *entry_count += 1,
            (
                Self::SilenceAnswers,
                Event::Reply {
                    reply: reply @ None,
                    ..
                },
            ) => *reply = Some(Reply::LogMissing),
            (Self::IgnoredSyncError, Event::Persisted { is_durable, .. }) => *is_durable = true,
            _ => {}
        }
    }

    /// `event` is for the machine of `member`, and `tasks` are in flight.
    pub(crate) fn alter_submission(
        self,
        event: &mut Event<Write>,
        member: MemberId,
        tasks: &[Task],
        bucket: &Bucket,
    ) {
        let (Self::DroppedPagelessEntry, Event::Submit(entry)) = (self, &*event) else {
            return;
        };
        let is_seal_at_txid = |task: &Task| {
            matches!(&task.work, Work::Put { record, .. }
                if task.origin == member
                    && record.seal.is_some()
                    && entry.txid <= record.entries.last().map_or(bucket.get_log().head.txid, |last| last.txid))
        };
        if !entry.payload.has_pages && tasks.iter().any(is_seal_at_txid) {
            *event = Event::Tick;
        }
    }

    /// `server` has just returned `actions`, and has performed none.
    pub(crate) fn alter_actions(
        self,
        actions: Vec<Action<Write>>,
        server: &Server,
        bucket: &Bucket,
    ) -> Vec<Action<Write>> {
        let head = &bucket.get_prefix(server.record_count.unwrap_or(0)).head;
        let is_replicated = head.group.is_some_and(|group| group.is_replicated);
        let mut altered = Vec::new();
        for mut action in actions {
            match (self, &mut action) {
                (
                    Self::CommitBesideSeal,
                    Action::PutSeal {
                        position, entries, ..
                    },
                ) if server.is_active
                    && !entries.is_empty()
                    && head.group.is_some_and(|group| group.owner != server.id) =>
                {
                    let (position, entries) = (position.get_next_epoch(), std::mem::take(entries));
                    altered.push(Action::PutCommit { position, entries });
                }
                (Self::RevealInDoubt, Action::Confirmed { .. }) if !server.is_active => {
                    altered.push(Action::Durable(Txid::MAX))
                }
                (Self::ReadWithoutAnnounced, Action::ApplyEntries(_))
                    if !server.machine.get_status().is_sealing =>
                {
                    continue;
                }
                (Self::SealWithoutTail, Action::PutSeal { entries, .. }) if is_replicated => {
                    entries.clear()
                }
                (Self::TrustFreeSlot, Action::Unconfirmed { round }) if is_replicated => {
                    action = Action::Confirmed { round: *round }
                }
                (Self::RepeatedEntries, Action::PutSeal { .. }) if is_replicated => {
                    altered.push(action.clone());
                    if let Action::PutSeal { position, .. } = &mut action {
                        *position = position.add_slots(1);
                    }
                }
                _ => {}
            }
            altered.push(action);
        }
        altered
    }
}
