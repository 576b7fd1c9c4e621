//! Tells an owner's peers whether it may have commits that it has not announced.
//!
//! Such a commit can become durable after its client has lost the request, so a read that the peers
//! confirm must not show it absent. They confirm reads only after a notice that allows it. Before
//! the owner runs a write, one of them has acknowledged a notice that forbids it again.
//!
//! A *timed* writer has a deadline, before which its client does not lose the request. It needs no
//! such notice if the peers' permission expires by that deadline. While it runs, no notice outlasts
//! the deadline, and a later one names its commit. Times are on the store's clock.

use std::collections::{BTreeMap, btree_map::Entry};

use pagefill_format::{Epoch, Txid};
use serde::{Deserialize, Serialize};

/// Of two notices, the greater one applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CommitNotice {
    pub epoch: Epoch,
    pub sequence: u64,
    /// A peer may confirm reads once this txid has been announced to it. `None` forbids that.
    pub min_txid: Option<Txid>,
    /// A peer confirms no reads from this time on. A peer message carries it separately.
    #[serde(skip)]
    pub expires_at_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    /// An earlier owner's peers may confirm reads until they are fenced.
    #[default]
    Unfenced,
    /// The peers of every epoch are known to confirm no reads.
    Writing,
    Idle,
    /// This is the last notice.
    Notified(CommitNotice),
}

/// The owner's side.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct NoticeSender {
    writer_count: usize,
    phase: Phase,
    next_sequence: u64,
    /// In the phases `Idle` and `Notified`, the peers confirm no reads from this time on.
    reads_expire_at_ms: u64,
    /// The number of running timed writers with each deadline.
    deadline_counts: BTreeMap<u64, usize>,
}

impl NoticeSender {
    /// The writer may run once `may_commit` holds, which then lasts until it is removed.
    pub fn add_writer(&mut self) {
        self.writer_count += 1;
    }

    /// The writer's commits are submitted.
    pub fn remove_writer(&mut self) {
        self.writer_count -= 1;
    }

    /// Returns whether a timed writer may run now. If not, it may while it is also a waiting writer
    /// and `may_commit` holds.
    pub fn add_timed_writer(&mut self, deadline_ms: u64) -> bool {
        let may_run = match self.phase {
            Phase::Unfenced => false,
            Phase::Writing => true,
            Phase::Idle | Phase::Notified(_) => self.reads_expire_at_ms <= deadline_ms,
        };
        if may_run {
            *self.deadline_counts.entry(deadline_ms).or_default() += 1;
        }
        may_run
    }

    /// The timed writer's commits are submitted.
    pub fn remove_timed_writer(&mut self, deadline_ms: u64) {
        match self.deadline_counts.entry(deadline_ms) {
            Entry::Occupied(mut count) if *count.get() > 1 => *count.get_mut() -= 1,
            Entry::Occupied(count) => _ = count.remove(),
            Entry::Vacant(_) => panic!("no timed writer has the deadline {deadline_ms}"),
        }
    }

    pub fn has_writer(&self) -> bool {
        self.writer_count > 0
    }

    pub fn may_commit(&self) -> bool {
        self.phase == Phase::Writing
    }

    /// Makes later writers wait, unless there is one now.
    pub fn stop_writing(&mut self) {
        if self.may_commit() && !self.has_writer() {
            (self.phase, self.reads_expire_at_ms) = (Phase::Idle, 0);
        }
    }

    /// Prepares a notice that expires as late as `expires_at_ms`, or never, if the running timed
    /// writers permit. It follows `stop_writing`, or a notice that allowed reads.
    pub fn extend_reads(&mut self, expires_at_ms: Option<u64>) {
        assert!(matches!(
            self.phase,
            Phase::Idle
                | Phase::Notified(CommitNotice {
                    min_txid: Some(_),
                    ..
                })
        ));
        let first_deadline_ms = self.deadline_counts.keys().next().copied();
        let time_ms = (expires_at_ms.into_iter().chain(first_deadline_ms)).fold(u64::MAX, u64::min);
        (self.phase, self.reads_expire_at_ms) = (Phase::Idle, self.reads_expire_at_ms.max(time_ms));
    }

    fn create_notice(&mut self, epoch: Epoch, min_txid: Option<Txid>) -> CommitNotice {
        let notice = CommitNotice {
            epoch,
            sequence: self.next_sequence,
            min_txid,
            expires_at_ms: (min_txid.and(Some(self.reads_expire_at_ms)))
                .filter(|time_ms| *time_ms < u64::MAX),
        };
        (self.phase, self.next_sequence) = (Phase::Notified(notice), self.next_sequence + 1);
        notice
    }

    /// Returns the notice that lets the peers of `epoch` confirm reads. The arguments were read
    /// after `extend_reads`.
    pub fn allow_reads(&mut self, epoch: Epoch, txid: Txid, durable_txid: Txid) -> CommitNotice {
        assert_eq!(self.phase, Phase::Idle);
        // An earlier epoch's commit is never announced in this one, and is durable.
        let min_txid = if txid <= durable_txid {
            Txid::ZERO
        } else {
            txid
        };
        self.create_notice(epoch, Some(min_txid))
    }

    /// Returns the notice that withdraws the last one, which allowed reads.
    pub fn forbid_reads(&mut self) -> CommitNotice {
        let Phase::Notified(notice) = self.phase else {
            panic!("reads are forbidden in phase {:?}", self.phase);
        };
        self.create_notice(notice.epoch, None)
    }

    /// A read needs both peers, so one acknowledgement suffices.
    pub fn record_acknowledgement(&mut self, notice: CommitNotice) {
        if notice.min_txid.is_none() && self.phase == Phase::Notified(notice) {
            self.phase = Phase::Writing;
        }
    }

    /// Notes that the groups of all epochs before `epoch` are fenced.
    pub fn record_fence(&mut self, epoch: Epoch) {
        match self.phase {
            Phase::Unfenced => self.phase = Phase::Writing,
            Phase::Notified(notice) if notice.epoch < epoch => self.phase = Phase::Writing,
            _ => {}
        }
    }
}

/// A peer's side.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct NoticeReceiver {
    notice: Option<CommitNotice>,
    /// The newest commit that this member has accepted from an owner.
    announced_commit: (Epoch, Txid),
}

impl NoticeReceiver {
    pub fn record_notice(&mut self, notice: CommitNotice) {
        self.notice = self.notice.max(Some(notice));
    }

    pub fn record_announcement(&mut self, epoch: Epoch, txid: Txid) {
        self.announced_commit = self.announced_commit.max((epoch, txid));
    }

    /// Returns whether the owner of `epoch` may have a commit that this member lacks, and that may
    /// yet become durable. The member then neither sends nor answers a `Query`.
    pub fn may_lack_commit(&self, epoch: Epoch, now_ms: u64) -> bool {
        let notice = self.notice.filter(|notice| {
            notice.epoch == epoch && notice.expires_at_ms.is_none_or(|time_ms| now_ms < time_ms)
        });
        (notice.and_then(|notice| notice.min_txid))
            .is_none_or(|txid| txid > Txid::ZERO && (epoch, txid) > self.announced_commit)
    }
}
