//! Lease reads, standby changes and settlement over a log that is one atomic sequence.
//!
//! Timers have no durations. A wait that completes expires exactly those leases of the awaited
//! owner whose request was sent before the wait began; no other lease ever expires. A request and
//! its response are one step, because a delayed response only shortens a lease. Nodes are paused
//! for any time between steps.

mod properties;
mod transitions;

use crate::bit_set::BitSet;

pub use properties::NO_STALE_READ;

const MAX_NODE_COUNT: usize = 4;
const PIPELINE_DEPTH: usize = 2;

/// Bounds of the model. Node 0 owns epoch 0, and node 1 is its standby.
#[derive(Clone, Copy, Debug)]
pub struct LeaseModel {
    /// From 2 to 4.
    pub node_count: u8,
    pub epoch_count: u8,
    /// Commits submitted in all epochs together.
    pub commit_count: u8,
    /// How many of those commits may change the standby.
    pub standby_change_count: u8,
    pub restart_count: u8,
    pub mutation: Option<Mutation>,
}

/// A deliberate protocol bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The owner answers reads with neither a lease nor a probe.
    ReadWithoutLease,
    /// A standby's grant alone is a lease.
    SkipLongLease,
    /// A listing without a notice alone is a lease.
    SkipShortLease,
    /// A new owner commits without settling.
    SkipSettlement,
    /// A new owner creates the notice but does not wait.
    SkipNoticeWait,
    /// A standby does not wait for its last grant to expire.
    SkipGrantWait,
    /// A seal replaces the unsettled list instead of extending it.
    SettleLastEpochOnly,
    /// A standby stops granting the epoch that it seals, but not earlier epochs.
    GrantEarlierEpochs,
    /// A node confirms the drop of an epoch that it has not activated, and records nothing.
    ConfirmWithoutRetiring,
    /// A node deletes the notice for an epoch that it has not activated, and records nothing.
    DeleteNoticeWithoutRetiring,
    /// A restarted node settles as the standby that its previous incarnation was.
    IgnoreIncarnation,
    /// The owner uses the old standby until the change is durable.
    KeepOldStandby,
    /// The owner uses the new standby as soon as the change is submitted.
    UseSubmittedStandby,
    /// The owner uses a durable standby although a further change is submitted.
    UseSupersededStandby,
}

/// One run of a node's process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Incarnation {
    node: u8,
    generation: u8,
}

/// What the log holds for one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Epoch {
    owner: Option<Incarnation>,
    standby: Option<Incarnation>,
    /// The unsettled list as of the seal that began this epoch.
    unsettled: BitSet,
    has_commit: bool,
    /// Whether the bucket holds a revocation notice for this epoch.
    has_notice: bool,
}

/// A commit that its owner does not yet know to be durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Commit {
    /// The standby as of this commit.
    standby: Option<Incarnation>,
    changes_standby: bool,
    is_in_log: bool,
}

/// A node's in-memory state for the epoch that it has activated.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Ownership {
    epoch: u8,
    /// The standby as of the last commit known to be durable.
    standby: Option<Incarnation>,
    /// Whether the owner has stopped using `standby` because it submitted a change.
    is_standby_suspended: bool,
    pending_commits: Vec<Commit>,
    /// Nodes whose unexpired grant for `epoch` the owner holds.
    grantors: BitSet,
    unsettled: BitSet,
    /// The epoch whose notice this owner created and whose long lease it is waiting out.
    awaited_epoch: Option<u8>,
}

/// An unexpired LIST of a node's revocation notices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Listing {
    revoked_epochs: BitSet,
    /// Nodes whose current wait began after this LIST was sent.
    later_waiters: BitSet,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    generation: u8,
    /// Epochs that this incarnation never activates.
    retired_epochs: BitSet,
    /// Epochs that this incarnation never grants.
    refused_epochs: BitSet,
    listing: Option<Listing>,
    ownership: Option<Ownership>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    epochs: Vec<Epoch>,
    nodes: [Node; MAX_NODE_COUNT],
    commit_count: u8,
    standby_change_count: u8,
}

/// One step of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Seals the last epoch and names this node as the next owner.
    Seal {
        standby: Option<u8>,
    },
    /// Seals the last epoch and names no owner.
    Release,
    /// Learns that its seal began `epoch`.
    Activate {
        epoch: u8,
    },
    ListNotices,
    DeleteNotice {
        epoch: u8,
    },
    RequestGrant {
        standby: u8,
    },
    SettleAsOwner {
        epoch: u8,
    },
    SettleAsStandby {
        epoch: u8,
    },
    SettleByMessage {
        epoch: u8,
    },
    CreateNotice {
        epoch: u8,
    },
    FinishNoticeWait,
    SubmitCommit,
    SubmitStandbyChange {
        standby: Option<u8>,
    },
    /// The oldest pending commit that is not in the log is appended to it.
    StoreCommit,
    /// Learns that the oldest pending commit is durable.
    ConfirmCommit,
    Restart,
}

impl LeaseModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }
}

impl State {
    fn get_node(&self, node: u8) -> &Node {
        &self.nodes[usize::from(node)]
    }

    fn get_node_mut(&mut self, node: u8) -> &mut Node {
        &mut self.nodes[usize::from(node)]
    }

    fn get_epoch(&self, epoch: u8) -> Epoch {
        self.epochs[usize::from(epoch)]
    }

    fn get_last_epoch(&self) -> u8 {
        self.epochs.len() as u8 - 1
    }

    fn get_incarnation(&self, node: u8) -> Incarnation {
        let generation = self.get_node(node).generation;
        Incarnation { node, generation }
    }

    fn is_running(&self, incarnation: Incarnation) -> bool {
        self.get_incarnation(incarnation.node) == incarnation
    }

    fn get_ownership_mut(&mut self, node: u8) -> Option<&mut Ownership> {
        self.get_node_mut(node).ownership.as_mut()
    }

    fn iter_owners(&self) -> impl Iterator<Item = (&Node, &Ownership)> {
        let nodes = self.nodes.iter();
        nodes.filter_map(|node| Some((node, node.ownership.as_ref()?)))
    }
}
