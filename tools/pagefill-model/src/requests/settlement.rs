//! One forwarded write, with or without a key's deadline, and the reads that begin after its client has lost it.
//!
//! The owner runs the product's `Lease`, `WriteTable` and `NoticeSender`, and its peers
//! `NoticeReceiver`. Messages arrive in any order, and any router may be taken for silent.

use std::{collections::BTreeSet, time::Duration};

use pagefill_format::{Epoch, Txid};
use pagefill_protocol::{
    lease::{Arrival, Lease},
    notices::{CommitNotice, NoticeReceiver, NoticeSender},
    settlement::{Settlement, Ticket, WriteTable},
};

use super::Scenario;

const EPOCH: Epoch = Epoch::ZERO;
const MAX_TIME: u64 = 2;
const KEY_DEADLINE: u64 = 1;
const MAX_PING_COUNT: usize = 2;
const MAX_NOTICE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum SettlementBug {
    /// A forwarded write runs without a sign of life from its router
    UnconfirmedRouter,
    /// A ping confirms the router as of its reply, not of its sending
    LatePingTicket,
    /// A read stops waiting for a silent router without revoking the write
    UnrevokedWrite,
    /// A read does not wait for a pipeline that has begun to commit
    IgnoredCommit,
    /// A commit does not check its lease
    IgnoredLease,
    /// A router reports an unknown outcome before its last term has ended
    EarlyReport,
    /// A write runs while the peers confirm reads
    MissingNotice,
    /// A notice allows reads without naming the last commit
    NoticeWithoutTxid,
    /// The owner allows reads while a write runs
    NoticeDuringWrite,
    /// A timed write runs under a notice that outlasts its deadline
    LongNotice,
    /// A notice is extended beyond the deadline of a running write
    ExtendedNotice,
    /// A peer ignores the expiry of a notice
    IgnoredExpiry,
    /// A timed write commits after its deadline
    IgnoredDeadline,
    /// A client reports an unknown outcome before its key's deadline
    ReportBeforeDeadline,
    /// A client does not wait out the deadline of a renewal that it has sent
    ReportBeforeRenewedDeadline,
    /// A client takes a gateway's refusal of its settlement for the owner's answer
    SettledByGateway,
    /// A client's deadline is in the time of a clock that is ahead of the store's
    ClientClockAhead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum WriteState {
    InTransit,
    AwaitingNotice,
    Registered(Ticket),
    Committing(Ticket),
    Submitted,
    Refused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum ReadState {
    Unsent,
    OnOwner(Ticket),
    /// The first peer has sent its query, and holds whether it had the write.
    OnPeers {
        has_write: bool,
    },
    Ended,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SettlementScenario {
    bug: Option<SettlementBug>,
    /// Whether the write has `KEY_DEADLINE`. Its client then loses it only after that, or after its renewal.
    is_timed: bool,
    /// The latest deadline that the client has sent for its key, and the latest that the owner has.
    sent_key_deadline: u64,
    key_deadline: u64,
    time: u64,
    /// The router has died, or has reported an unknown outcome. Only then do reads begin.
    is_write_lost: bool,
    is_router_alive: bool,
    /// The last deadline that the router has granted, and the last one that has arrived.
    granted_deadline: u64,
    lease: Lease,
    write: WriteState,
    table: WriteTable,
    /// The ping in flight, and whether the router has answered it.
    ping: Option<(Ticket, bool)>,
    ping_count: usize,
    reads: [ReadState; 2],
    /// A read has shown the write absent.
    is_denied: bool,
    sender: NoticeSender,
    last_notice: Option<CommitNotice>,
    notice_count: usize,
    notices_in_flight: BTreeSet<(usize, CommitNotice)>,
    /// Each with whether the write was announced to it.
    peers: [(NoticeReceiver, bool); 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SettlementStep {
    AdvanceTime,
    GrantRenewal,
    DeliverRenewal,
    RenewKey,
    DeliverKeyRenewal,
    RefuseSettlement,
    KillRouter,
    ReportUnknown,
    AdvanceWrite,
    SendPing,
    AnswerPing,
    DeliverPong,
    ReadOnOwner(usize),
    ReadOnPeers,
    AdvanceRead {
        index: usize,
        is_router_silent: bool,
    },
    /// With the notice's expiry.
    AllowReads(Option<u64>),
    ForbidReads,
    DeliverNotice(usize, CommitNotice),
    Announce(usize),
}

impl SettlementScenario {
    /// Returns the first states: the write has a deadline, or it has none.
    pub fn list_first_states(bug: Option<SettlementBug>) -> Vec<Self> {
        let mut state = Self {
            bug,
            is_timed: false,
            sent_key_deadline: KEY_DEADLINE,
            key_deadline: KEY_DEADLINE + u64::from(bug == Some(SettlementBug::ClientClockAhead)),
            time: 0,
            is_write_lost: false,
            is_router_alive: true,
            granted_deadline: 1,
            lease: Lease::default(),
            write: WriteState::InTransit,
            table: WriteTable::default(),
            ping: None,
            ping_count: 0,
            reads: [ReadState::Unsent; 2],
            is_denied: false,
            sender: NoticeSender::default(),
            last_notice: None,
            notice_count: 0,
            notices_in_flight: BTreeSet::new(),
            peers: Default::default(),
        };
        state.sender.record_fence(EPOCH);
        let timed_state = Self {
            is_timed: true,
            ..state.clone()
        };
        vec![state, timed_state]
    }

    fn has_bug(&self, bug: SettlementBug) -> bool {
        self.bug == Some(bug)
    }

    /// Returns whether the owner believes that the write's client may be waiting.
    fn is_awaited(&self) -> bool {
        match self.is_timed {
            true => self.time < self.key_deadline || self.has_bug(SettlementBug::IgnoredDeadline),
            false => self.lease.get_deadline() > Duration::from_secs(self.time),
        }
    }

    fn may_confirm_read(&self, peer_index: usize) -> bool {
        let is_ignored = self.has_bug(SettlementBug::IgnoredExpiry);
        let time = if is_ignored { 0 } else { self.time };
        !self.peers[peer_index].0.may_lack_commit(EPOCH, time)
    }

    /// Returns the deadline that the `NoticeSender` gets.
    fn get_announced_deadline(&self) -> u64 {
        KEY_DEADLINE + u64::from(self.has_bug(SettlementBug::LongNotice))
    }

    /// Returns the timed write's state if it may run.
    fn admit_timed_write(&mut self) -> Option<WriteState> {
        let deadline = self.get_announced_deadline();
        self.sender.add_timed_writer(deadline).then(|| {
            if self.has_bug(SettlementBug::ExtendedNotice) {
                self.sender.remove_timed_writer(deadline);
            }
            WriteState::Registered(self.table.register_write(false))
        })
    }

    fn get_write_id(&self) -> Option<Ticket> {
        match self.write {
            WriteState::Registered(id) | WriteState::Committing(id) => Some(id),
            _ => None,
        }
    }

    fn send_notice(&mut self, notice: CommitNotice) {
        (self.last_notice, self.notice_count) = (Some(notice), self.notice_count + 1);
        self.notices_in_flight.extend([(0, notice), (1, notice)]);
    }

    fn end_write(&mut self, id: Ticket, state: WriteState) -> WriteState {
        self.table.end_write(id);
        if self.is_timed && !self.has_bug(SettlementBug::ExtendedNotice) {
            (self.sender).remove_timed_writer(self.get_announced_deadline());
        } else if !self.is_timed && !self.has_bug(SettlementBug::NoticeDuringWrite) {
            self.sender.remove_writer();
        }
        state
    }

    fn advance_write(&mut self) {
        self.write = match self.write {
            WriteState::InTransit if self.is_timed => {
                self.admit_timed_write().unwrap_or_else(|| {
                    self.sender.add_writer();
                    WriteState::AwaitingNotice
                })
            }
            WriteState::AwaitingNotice if self.is_timed => match self.admit_timed_write() {
                Some(state) => {
                    self.sender.remove_writer();
                    state
                }
                None => WriteState::AwaitingNotice,
            },
            WriteState::InTransit => {
                let arrival = Arrival {
                    sender: 1,
                    index: 0,
                };
                self.lease.begin_delivery(arrival, Duration::from_secs(1));
                self.sender.add_writer();
                WriteState::AwaitingNotice
            }
            WriteState::AwaitingNotice
                if self.sender.may_commit() || self.has_bug(SettlementBug::MissingNotice) =>
            {
                if self.has_bug(SettlementBug::NoticeDuringWrite) {
                    self.sender.remove_writer();
                }
                let is_forwarded = !self.has_bug(SettlementBug::UnconfirmedRouter);
                WriteState::Registered(self.table.register_write(is_forwarded))
            }
            WriteState::Registered(id) => {
                let is_valid = self.is_awaited() || self.has_bug(SettlementBug::IgnoredLease);
                match self.table.begin_commit(id, is_valid) {
                    true => WriteState::Committing(id),
                    false => self.end_write(id, WriteState::Refused),
                }
            }
            WriteState::Committing(id) => self.end_write(id, WriteState::Submitted),
            state => state,
        }
    }

    /// Returns whether a read that began at `ticket` may run.
    fn settle_writes(&mut self, ticket: Ticket, is_router_silent: bool) -> bool {
        let is_skipped = match self.write {
            WriteState::Committing(_) => self.has_bug(SettlementBug::IgnoredCommit),
            _ => self.has_bug(SettlementBug::UnrevokedWrite) && is_router_silent,
        };
        let (id, is_valid) = (
            self.table.iter_unsettled_writes(ticket).next(),
            self.is_awaited(),
        );
        is_skipped
            || id.is_none_or(|id| {
                (self.table).settle_write(id, ticket, is_valid, is_router_silent)
                    != Settlement::Pending
            })
    }

    fn advance_read(&mut self, index: usize, is_router_silent: bool) {
        let state = self.reads[index];
        let has_write = match state {
            ReadState::OnOwner(ticket) if self.settle_writes(ticket, is_router_silent) => {
                self.write == WriteState::Submitted
            }
            ReadState::OnPeers { has_write } if self.may_confirm_read(1) => {
                has_write || self.peers[1].1
            }
            _ => return,
        };
        self.reads[index] = ReadState::Ended;
        self.is_denied |= !has_write;
    }
}

impl Scenario for SettlementScenario {
    type Step = SettlementStep;

    fn list_steps(&self) -> Vec<SettlementStep> {
        use SettlementStep::*;
        let is_waiting = !self.is_write_lost;
        let has_expired = match self.is_timed {
            true if self.has_bug(SettlementBug::ReportBeforeRenewedDeadline) => {
                self.time >= KEY_DEADLINE
            }
            true => {
                self.time >= self.sent_key_deadline
                    || self.has_bug(SettlementBug::ReportBeforeDeadline)
            }
            false => self.time >= self.granted_deadline || self.has_bug(SettlementBug::EarlyReport),
        };
        let has_lease = !self.is_timed;
        let may_ping =
            has_lease && self.ping_count < MAX_PING_COUNT && self.get_write_id().is_some();
        let may_notify = self.notice_count < MAX_NOTICE_COUNT;
        let is_allowed = self
            .last_notice
            .is_some_and(|notice| notice.min_txid.is_some());
        let is_renewable = is_allowed
            && self
                .last_notice
                .is_some_and(|notice| notice.expires_at_ms.is_some());
        let may_allow =
            may_notify && (is_renewable || self.sender.may_commit() && !self.sender.has_writer());
        let is_unsent = |index: usize| self.is_write_lost && self.reads[index] == ReadState::Unsent;
        let conditions = [
            (AdvanceTime, self.time < MAX_TIME),
            (
                GrantRenewal,
                has_lease && is_waiting && self.granted_deadline < MAX_TIME,
            ),
            (
                DeliverRenewal,
                has_lease && self.write != WriteState::InTransit,
            ),
            (
                RenewKey,
                self.is_timed && is_waiting && self.sent_key_deadline < MAX_TIME,
            ),
            (
                DeliverKeyRenewal,
                self.key_deadline < self.sent_key_deadline,
            ),
            (RefuseSettlement, self.is_timed && is_waiting),
            (KillRouter, has_lease && is_waiting),
            (ReportUnknown, is_waiting && has_expired),
            (AdvanceWrite, true),
            (SendPing, may_ping && self.ping.is_none()),
            (AnswerPing, self.ping.is_some() && self.is_router_alive),
            (
                DeliverPong,
                self.ping.is_some_and(|(_, is_answered)| is_answered),
            ),
            (ReadOnOwner(0), is_unsent(0)),
            (ReadOnOwner(1), is_unsent(1) && !is_unsent(0)),
            (ReadOnPeers, is_unsent(0) && self.may_confirm_read(0)),
            (AllowReads(None), may_allow),
            (AllowReads(Some(KEY_DEADLINE)), may_allow && self.is_timed),
            (
                AllowReads(Some(KEY_DEADLINE + 1)),
                may_allow && self.is_timed,
            ),
            (
                ForbidReads,
                may_notify && is_allowed && self.sender.has_writer(),
            ),
            (Announce(0), self.write == WriteState::Submitted),
            (Announce(1), self.write == WriteState::Submitted),
        ];
        let reads = (0..2).flat_map(|index| {
            [false, true].map(|is_router_silent| AdvanceRead {
                index,
                is_router_silent,
            })
        });
        let deliveries =
            (self.notices_in_flight.iter()).map(|(index, notice)| DeliverNotice(*index, *notice));
        let steps = conditions
            .into_iter()
            .filter(|(_, is_possible)| *is_possible);
        (steps.map(|(step, _)| step).chain(reads).chain(deliveries)).collect()
    }

    fn take_step(&mut self, step: SettlementStep) -> Result<(), &'static str> {
        use SettlementStep::*;
        match step {
            AdvanceTime => self.time += 1,
            GrantRenewal => self.granted_deadline += 1,
            DeliverRenewal => self.lease.renew(Duration::from_secs(self.granted_deadline)),
            RenewKey => self.sent_key_deadline += 1,
            DeliverKeyRenewal => self.key_deadline = self.sent_key_deadline,
            RefuseSettlement => self.is_write_lost = self.has_bug(SettlementBug::SettledByGateway),
            KillRouter => (self.is_router_alive, self.is_write_lost) = (false, true),
            ReportUnknown => self.is_write_lost = true,
            AdvanceWrite => self.advance_write(),
            SendPing => {
                self.ping_count += 1;
                self.ping = Some((self.table.create_ticket(), false));
            }
            AnswerPing => self.ping = self.ping.map(|(ticket, _)| (ticket, true)),
            DeliverPong => {
                if let Some(((mut ticket, _), id)) = self.ping.take().zip(self.get_write_id()) {
                    if self.has_bug(SettlementBug::LatePingTicket) {
                        ticket = self.table.create_ticket();
                    }
                    self.table.confirm_router(id, ticket);
                }
            }
            ReadOnOwner(index) => {
                self.reads[index] = ReadState::OnOwner(self.table.create_ticket())
            }
            ReadOnPeers => {
                let has_write = self.peers[0].1;
                self.reads[0] = ReadState::OnPeers { has_write }
            }
            AdvanceRead {
                index,
                is_router_silent,
            } => self.advance_read(index, is_router_silent),
            AllowReads(expires_at) => {
                let has_commit = self.write == WriteState::Submitted
                    && !self.has_bug(SettlementBug::NoticeWithoutTxid);
                self.sender.stop_writing();
                self.sender.extend_reads(expires_at);
                let txid = Txid::FIRST + u64::from(has_commit);
                let notice = self.sender.allow_reads(EPOCH, txid, Txid::FIRST);
                self.send_notice(notice);
            }
            ForbidReads => {
                let notice = self.sender.forbid_reads();
                self.send_notice(notice);
            }
            DeliverNotice(index, notice) => {
                self.notices_in_flight.remove(&(index, notice));
                self.peers[index].0.record_notice(notice);
                self.sender.record_acknowledgement(notice);
            }
            Announce(index) => {
                let (receiver, has_write) = &mut self.peers[index];
                receiver.record_announcement(EPOCH, Txid::FIRST.next());
                *has_write = true;
            }
        }
        match self.is_denied && self.write == WriteState::Submitted {
            true => Err("a write was applied after a read had settled it as absent"),
            false => Ok(()),
        }
    }
}
