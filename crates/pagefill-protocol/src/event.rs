//! The machine's inputs and outputs.

use std::time::Duration;

use pagefill_format::{Epoch, LogState, Ownership, Position, Txid};

use crate::{Entry, MemberId, Reply, Request};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Group {
    pub owner: MemberId,
    /// The standby and the witness.
    pub peers: [Option<MemberId>; 2],
    /// Set only if the group has three members.
    pub is_replicated: bool,
}

impl From<&Ownership> for Group {
    fn from(ownership: &Ownership) -> Self {
        let peers = [&ownership.standby, &ownership.witness];
        Self {
            owner: MemberId(ownership.owner.incarnation),
            peers: peers.map(|peer| peer.as_ref().map(|peer| MemberId(peer.incarnation))),
            is_replicated: ownership.is_replicated,
        }
    }
}

impl Group {
    pub fn iter_peers(&self) -> impl Iterator<Item = MemberId> + use<> {
        self.peers.into_iter().flatten()
    }

    pub fn iter_members(&self) -> impl Iterator<Item = MemberId> + use<> {
        std::iter::once(self.owner).chain(self.iter_peers())
    }

    /// Returns whether the two peers are a majority. A smaller group announces nothing, and its
    /// standby only grants leases.
    pub fn has_witness(&self) -> bool {
        self.iter_peers().count() == 2
    }

    /// Returns the peer that forms a majority with the peer `id`.
    pub(crate) fn find_other_peer(&self, id: MemberId) -> Option<MemberId> {
        match self.peers {
            [Some(first), Some(second)] if first == id => Some(second),
            [Some(first), Some(second)] if second == id => Some(first),
            _ => None,
        }
    }
}

/// The bucket's log, as far as this server has read it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Head {
    pub position: Position,
    /// The nonce of the seal that began the epoch.
    pub epoch_nonce: u64,
    /// How many of the epoch's entries are before `position`.
    pub entry_count: u64,
    pub txid: Txid,
    pub is_deleted: bool,
    pub group: Option<Group>,
    /// The groups since the last commit record, which may still answer reads.
    pub unfenced_groups: Vec<(Epoch, Group)>,
}

impl Head {
    pub(crate) fn is_replicated(&self) -> bool {
        self.group.is_some_and(|group| group.is_replicated)
    }
}

impl From<&LogState> for Head {
    fn from(state: &LogState) -> Self {
        Self {
            position: state.position,
            epoch_nonce: state.epoch_nonce,
            entry_count: state.entry_count,
            txid: state.txid,
            is_deleted: state.is_deleted,
            group: state.ownership.as_deref().map(Group::from),
            unfenced_groups: (state.unfenced_groups.iter())
                .map(|(epoch, ownership)| (*epoch, ownership.into()))
                .collect(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Now {
    /// On this server's monotonic clock.
    pub time: Duration,
    /// Whether this server asked the bucket for its revocations less than `BUCKET_LEASE` ago, and
    /// has passed each of them to `Event::Revoked`.
    pub has_bucket_lease: bool,
    /// Whether it has a live `MajorityLease` too.
    pub has_majority_lease: bool,
    /// The recent mean time of a call to any peer, which grows with load. It affects only speed.
    pub peer_round_trip: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SealMode {
    /// The seal names this server as the owner, and is sent at once.
    Immediate,
    /// The same, but a write is waiting. If a majority promises, this server executes it first, and
    /// its commit travels in the seal.
    WithCommit,
    /// The seal names no owner. It changes what reads return, so it waits until the group is fenced.
    Final,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Event<P> {
    /// The time of an `Action::WakeAt` may have come.
    Tick,
    /// The tenant was opened here, or its log head has advanced.
    Head(Head),
    /// The tenant was closed here. This server goes on voting.
    Closed,
    /// The bucket's log is known to have reached `epoch`.
    EpochBegun(Epoch),
    /// The bucket holds a revocation of this server's part in this epoch and all earlier ones.
    Revoked(Epoch),

    /// The machine answers with one `Action::Reply` of the same `token`, now or later.
    Request {
        token: u64,
        sender: MemberId,
        request: Request<P>,
    },
    /// Ends the `Action::Call` with this `token`. `None` means that the call failed.
    Reply { token: u64, reply: Option<Reply<P>> },
    /// Ends the `Action::Persist` whose last entry has the index before `entry_count`.
    Persisted {
        epoch: Epoch,
        entry_count: u64,
        is_durable: bool,
    },
    /// An `Action::Probe` found a free slot, and every record before it was passed to `Head`.
    Probed { round: u64 },
    /// The revocation of an `Action::Revoke` is in the bucket.
    RevocationStored { epoch: Epoch, member: MemberId },
    /// A write that was sent at `sent_at` had overwritten the token of `member` by `stored_at`.
    Suspended {
        member: MemberId,
        sent_at: Duration,
        stored_at: Duration,
    },

    /// A read has arrived. `round` is greater than any before it.
    Confirm { round: u64 },
    /// The next transactions of this server, after `Action::Activate`.
    Submit(Entry<P>),
    /// Sends the entries submitted so far, and a seal that waits for a commit, to the bucket.
    Flush,
    /// Ends `epoch`, the head's. An owner that names itself again keeps its transactions.
    Seal {
        epoch: Epoch,
        nonce: u64,
        mode: SealMode,
    },
    /// An operator lets the candidate to end `epoch` seal with the longest log that it gets, or with
    /// none. It no longer waits for `stopped_members`, whose servers must not be running.
    AcceptLoss {
        epoch: Epoch,
        stopped_members: Vec<MemberId>,
    },
}

/// Actions take effect in order. Those on the bucket are retried until they succeed, apart from `Probe`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Action<P> {
    /// Asks for a `Tick`. A later step repeats this if it still needs one.
    WakeAt(Duration),
    /// A `Fence` that finds `member` restarted goes to its write-ahead log instead.
    Call {
        token: u64,
        member: MemberId,
        request: Request<P>,
    },
    Reply {
        token: u64,
        reply: Reply<P>,
    },
    /// Writes entries to the write-ahead log. Success covers every earlier entry that is not released.
    Persist {
        epoch: Epoch,
        first_index: u64,
        entries: Vec<Entry<P>>,
    },
    /// The write-ahead log may drop the first `entry_count` entries of `epoch`, and earlier epochs.
    Release {
        epoch: Epoch,
        entry_count: u64,
    },

    /// Creates a commit record of `entries` if `position` is free, and reads the log past it.
    PutCommit {
        position: Position,
        entries: Vec<Entry<P>>,
    },
    /// Creates the seal with `entries` if `position` is free, and reads the log past it.
    PutSeal {
        position: Position,
        nonce: u64,
        entries: Vec<Entry<P>>,
    },
    /// Creates the seal, with no entries, in any slots from the head on, until `epoch` has ended.
    ClaimSlots {
        epoch: Epoch,
        nonce: u64,
    },
    /// Reads the log to its end.
    Probe {
        round: u64,
    },
    Revoke {
        epoch: Epoch,
        member: MemberId,
    },
    /// Overwrites the token of `member`, or reports a write that was sent less than half of
    /// `TOKEN_DELAY` ago. It may be ignored, and must be if `member` has no majority lease.
    Suspend {
        member: MemberId,
    },
    /// Entries are waiting here and their owner is silent, so some server must take over.
    RequestOwner,

    /// Drops the volume's transactions that are not in the head, and expires its snapshots.
    DiscardUnstored,
    /// Moves the volume to the head of this step's `Event::Head`.
    ApplyHead,
    /// Lays entries over the volume, skipping those that it has. They are resident.
    ApplyEntries(Vec<Entry<P>>),
    /// This server may execute writes on the volume and `Submit` them, as the owner of `epoch`.
    Activate {
        epoch: Epoch,
    },
    /// The ownership that `Activate` began is over. Its submitted entries may yet become durable.
    StepDown,
    /// The `Event::Seal` with this `nonce` is over.
    SealEnded {
        nonce: u64,
        has_won: bool,
    },
    /// The volume's transactions up to this one may be revealed, until `DiscardUnstored`.
    Durable(Txid),
    /// Until `DiscardUnstored`, the volume holds every commit that was revealed before `round` or
    /// an earlier one began. It may hold later ones that are not durable.
    Confirmed {
        round: u64,
    },
    /// This server cannot answer the reads of `round` and earlier ones without an owner.
    Unconfirmed {
        round: u64,
    },
}
