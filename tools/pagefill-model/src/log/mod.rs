//! The log in object storage: commits, seals, probe reads, compaction and slot deletion.
//!
//! A sent PUT stays in the network forever and may be applied at any time, any number of times. A
//! writer learns a slot's content in a separate step, which may never happen; that covers lost
//! responses and retries. A process is one incarnation: a crash is a process that takes no further
//! step, and its replacement is another process.
//!
//! Timers have no durations. Deleting a slot expires exactly the manifest reads that precede the
//! first manifest whose floor is above that slot, because the deleter's grace period began later.

mod properties;
mod transitions;

use crate::bit_set::BitSet;

pub use properties::{NO_LOST_WRITE, NO_STALE_READ, NO_UNCOMMITTED_READ, ONE_HISTORY, ONE_OWNER};

const MAX_PROCESS_COUNT: usize = 4;

/// `epoch * slot_count + slot`.
type Position = u8;
type Slots = [Option<Record>; BitSet::CAPACITY as usize];

/// Bounds of the model. Process 0 owns epoch 0; the successors and then the follower come next.
#[derive(Clone, Copy, Debug)]
pub struct LogModel {
    /// `epoch_count * slot_count` must be less than 16.
    pub epoch_count: u8,
    /// Slots per epoch. The last one never holds a commit, so that every epoch can be sealed.
    pub slot_count: u8,
    /// Commits submitted in all epochs together. All may be in flight at once.
    pub commit_count: u8,
    /// At most 3, or 2 with a follower.
    pub successor_count: u8,
    /// The length of a successor's first seal window in an epoch.
    pub window_length: u8,
    pub has_compaction: bool,
    /// Who serves the one read of an execution. Reads change no shared state, so one suffices.
    pub reader: Option<Reader>,
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reader {
    /// Any owner, with a probe.
    Owner,
    /// An additional process that replays the log and never seals.
    Follower,
}

/// A deliberate protocol bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A commit's PUT is unconditional, so a seal does not fence it.
    SkipFence,
    AcknowledgeBeforeUpload,
    /// A commit is acknowledged while an earlier slot is unconfirmed.
    AcknowledgeOutOfOrder,
    /// A successor owns the next epoch if any slot holds its seal.
    AcceptAnyOwnSeal,
    DeleteSeals,
    /// Slot contents count without a recent manifest read.
    SkipFloorCheck,
    /// Slots are deleted as soon as the manifest is committed.
    SkipGracePeriod,
    /// The owner answers a read before the commits that it read are durable.
    AnswerBeforeDurable,
    /// The owner probes its next unsubmitted slot, which can be past the read's snapshot.
    ProbeNextUnsubmittedSlot,
    /// The owner probes its first unconfirmed slot, which can be inside the read's snapshot, and
    /// accepts its own commit there.
    ProbeFirstUnconfirmedSlot,
    /// A follower answers from a probe that preceded the request.
    ReuseEarlierProbe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    Commit { process: u8 },
    Seal { process: u8 },
}

/// The result of replaying the log up to `end`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Prefix {
    end: Position,
    commits: BitSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Role {
    /// A successor or the follower.
    Replayer(Replayer),
    Owner {
        next_position: Position,
        /// Slots at or past the durable prefix that were seen to hold this owner's commit.
        confirmed: BitSet,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Replayer {
    /// The floor in a manifest read that is younger than the grace period.
    recent_floor: Option<Position>,
    /// The first slot whose response still needs a floor check.
    first_unchecked: Option<Position>,
    /// Whether the prefix ends with this process's own seal.
    has_won: bool,
    /// Whether the slot after the prefix was seen to be free.
    has_probed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Process {
    /// For an owner, the durable prefix.
    prefix: Prefix,
    role: Role,
    sent_commits: BitSet,
    sent_seals: BitSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Read {
    process: u8,
    /// The commits in the log when the request arrived.
    expected_commits: BitSet,
    /// For an owner's read, the end of its snapshot.
    snapshot_end: Option<Position>,
    has_probed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    slots: Slots,
    manifest: Prefix,
    processes: [Process; MAX_PROCESS_COUNT],
    read: Option<Read>,
    /// History variable: the first record ever stored in each slot, which defines the true log.
    first_records: Slots,
    /// History variable: the commits acknowledged to clients.
    acknowledged: BitSet,
}

/// One step of a process, or of a request that it sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    SubmitCommit,
    SendSealWindow,
    /// The store applies a PUT, perhaps not for the first time.
    ApplyPut(Position, Record),
    /// The owner learns that a slot holds its commit.
    ConfirmCommit(Position),
    /// A replayer learns the content of the slot after its prefix.
    ReadSlot,
    ReadManifest,
    BecomeOwner,
    CommitManifest,
    DeleteSlot(Position),
    ReceiveRead,
    /// The owner probes for a seal on behalf of the read.
    ProbeSlot,
}

impl LogModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn count_processes(&self) -> u8 {
        1 + self.successor_count + u8::from(self.reader == Some(Reader::Follower))
    }

    fn get_epoch_start(&self, position: Position) -> Position {
        position - position % self.slot_count
    }

    fn get_epoch_end(&self, position: Position) -> Position {
        self.get_epoch_start(position) + self.slot_count
    }

    fn append_record(&self, prefix: &mut Prefix, record: Record) {
        match record {
            Record::Commit { .. } => {
                prefix.commits.insert(prefix.end);
                prefix.end += 1;
            }
            Record::Seal { .. } => prefix.end = self.get_epoch_end(prefix.end),
        }
    }

    /// Extends `prefix` up to the first free slot.
    fn replay_log(&self, mut prefix: Prefix, slots: &Slots) -> Prefix {
        while let Some(record) = slots[usize::from(prefix.end)] {
            self.append_record(&mut prefix, record);
        }
        prefix
    }

    fn replay_true_log(&self, state: &State) -> Prefix {
        self.replay_log(Prefix::default(), &state.first_records)
    }
}

impl Process {
    /// Returns the prefix unless part of it still needs a floor check.
    fn get_checked_prefix(&self) -> Option<Prefix> {
        match self.role {
            Role::Replayer(replayer) if replayer.first_unchecked.is_some() => None,
            _ => Some(self.prefix),
        }
    }
}

impl State {
    fn get_slot(&self, position: Position) -> Option<Record> {
        self.slots[usize::from(position)]
    }

    fn get_first_record(&self, position: Position) -> Option<Record> {
        self.first_records[usize::from(position)]
    }
}
