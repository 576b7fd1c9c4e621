//! Messages and I/O in flight. Each may wait for any time, or for ever.

use std::time::Duration;

use pagefill_format::{Epoch, Position};
use pagefill_protocol::{MemberId, Reply, Request};

use crate::bucket::{Record, Successor, Write};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Work {
    Request {
        receiver: MemberId,
        token: u64,
        request: Request<Write>,
    },
    Reply {
        sender: MemberId,
        token: u64,
        reply: Reply<Write>,
    },
    Sync {
        epoch: Epoch,
        entry_count: u64,
    },
    Put {
        position: Position,
        record: Record,
    },
    /// Lasts until the epoch of `position`, the first slot that it may take, has ended.
    Claim {
        position: Position,
        seal: (u64, Successor),
    },
    Probe {
        round: u64,
    },
    ProbeResult {
        round: u64,
        record_count: usize,
    },
    Revoke {
        epoch: Epoch,
        member: MemberId,
    },
    RevokeResult {
        epoch: Epoch,
        member: MemberId,
    },
    /// `sent_at` is on the origin's clock.
    Suspend {
        member: MemberId,
        sent_at: Duration,
    },
    SuspendResult {
        member: MemberId,
        sent_at: Duration,
    },
}

/// Names a task in a way that survives the removal of unrelated steps from an execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TaskKind {
    RequestTo(u64),
    ReplyFrom(u64),
    Sync,
    Put,
    Claim,
    Probe,
    ProbeResult,
    Revoke(u64),
    RevokeResult(u64),
    Suspend(u64),
    SuspendResult(u64),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Task {
    /// The process that began it, and gets its result.
    pub origin: MemberId,
    pub work: Work,
}

impl Task {
    pub fn get_key(&self) -> (u64, TaskKind) {
        let kind = match self.work {
            Work::Request { receiver, .. } => TaskKind::RequestTo(receiver.0),
            Work::Reply { sender, .. } => TaskKind::ReplyFrom(sender.0),
            Work::Sync { .. } => TaskKind::Sync,
            Work::Put { .. } => TaskKind::Put,
            Work::Claim { .. } => TaskKind::Claim,
            Work::Probe { .. } => TaskKind::Probe,
            Work::ProbeResult { .. } => TaskKind::ProbeResult,
            Work::Revoke { member, .. } => TaskKind::Revoke(member.0),
            Work::RevokeResult { member, .. } => TaskKind::RevokeResult(member.0),
            Work::Suspend { member, .. } => TaskKind::Suspend(member.0),
            Work::SuspendResult { member, .. } => TaskKind::SuspendResult(member.0),
        };
        (self.origin.0, kind)
    }

    /// Returns whether it has no effect once its origin has stopped.
    pub fn is_local(&self) -> bool {
        !matches!(
            self.work,
            Work::Request { .. }
                | Work::Put { .. }
                | Work::Claim { .. }
                | Work::Revoke { .. }
                | Work::Suspend { .. }
        )
    }
}
