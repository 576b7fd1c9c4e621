//! The state of the whole model, and the effect of each step on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pagefill_format::{Epoch, Position, Txid};
use pagefill_protocol::{BUCKET_LEASE, Entry, Event, Group, MemberId, Reply, Request, SealMode};

use crate::{
    PlantedBug, Step, Violation,
    bucket::{Bucket, Record, Successor, Write, WriteId},
    disk::RecoveredLog,
    server::{IDS_PER_HOST, Server, TOKEN_BITS, get_host_index},
    step::{Counts, Operation, Plan, Restart, TaskId},
    task::{Task, Work},
};

/// Two such entries fill a record, and three an `Append`.
const ENTRY_BYTES: u64 = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub(crate) time: Duration,
    /// The running process of each host. A host that is down is one whose process takes no step.
    pub(crate) servers: Vec<Arc<Server>>,
    pub(crate) recovered_logs: BTreeMap<MemberId, RecoveredLog>,
    /// The processes for which an old copy of the log has supplied, each with the epoch.
    old_donors: BTreeSet<(MemberId, Epoch)>,
    pub(crate) bucket: Bucket,
    /// Sorted by key, so that states which differ only in the order of creation are equal.
    pub(crate) tasks: Vec<Task>,
    /// The newest state that a client may have seen.
    pub(crate) revealed: Vec<WriteId>,
    /// The entries without pages that were reported durable, and are not yet in the log.
    pub(crate) revealed_pageless_ids: BTreeSet<WriteId>,
    pub(crate) counts: Counts,
    /// An epoch whose tail may be lost: an operator accepted that, or too many of its disks are old.
    pub(crate) forfeited_epoch: Option<Epoch>,
    /// The last epoch for which an operator has accepted a loss.
    accepted_loss_epoch: Option<Epoch>,
    /// It was lost, which ends the execution.
    pub(crate) has_forfeited_writes: bool,
    pub(crate) planted_bug: Option<PlantedBug>,
    /// If present, it gets a line for each step, event and action.
    pub(crate) trace: Option<Vec<String>>,
}

impl World {
    /// Creates a server for each of `clock_rates`, and a tenant that has never had an owner.
    pub(crate) fn new(clock_rates: &[u32], planted_bug: Option<PlantedBug>) -> Self {
        let create_server =
            |(index, rate): (u64, &u32)| Server::new(MemberId(index * IDS_PER_HOST), *rate).into();
        Self {
            time: Duration::ZERO,
            servers: (0..).zip(clock_rates).map(create_server).collect(),
            recovered_logs: BTreeMap::new(),
            old_donors: BTreeSet::new(),
            bucket: Bucket::default(),
            tasks: Vec::new(),
            revealed: Vec::new(),
            revealed_pageless_ids: BTreeSet::new(),
            counts: Counts::default(),
            forfeited_epoch: None,
            accepted_loss_epoch: None,
            has_forfeited_writes: false,
            planted_bug,
            trace: None,
        }
    }

    pub(crate) fn find_server(&self, id: MemberId) -> Option<&Server> {
        Some(&*self.servers[get_host_index(id)]).filter(|server| server.id == id)
    }

    pub(crate) fn get_server_mut(&mut self, host_index: usize) -> &mut Server {
        Arc::make_mut(&mut self.servers[host_index])
    }

    pub(crate) fn add_task(&mut self, origin: MemberId, work: Work) {
        let task = Task { origin, work };
        let index = (self.tasks).partition_point(|other| other.get_key() <= task.get_key());
        self.tasks.insert(index, task);
    }

    fn take_task(&mut self, id: TaskId) -> Task {
        let first_index =
            (self.tasks).partition_point(|task| task.get_key() < (id.origin, id.kind));
        self.tasks.remove(first_index + id.index)
    }

    /// Drops the tasks that can have no effect any more.
    fn drop_obsolete_tasks(&mut self) {
        let mut tasks = std::mem::take(&mut self.tasks);
        tasks.retain(|task| match (&task.work, self.find_server(task.origin)) {
            (Work::Put { position, .. }, _) => !self.bucket.is_taken(*position),
            (Work::Claim { position, .. }, _) => {
                position.epoch == self.bucket.get_log().head.position.epoch
            }
            (Work::Reply { token, .. }, Some(server)) => server.open_calls.contains_key(token),
            (_, server) => server.is_some() || !task.is_local(),
        });
        self.tasks = tasks;
    }

    /// Takes one of the steps that `list_steps` returned, or any `Step::Wait`.
    pub fn take_step(&mut self, step: Step) -> Result<(), Violation> {
        if let Some(trace) = &mut self.trace {
            trace.push(format!("{step:?}"));
        }
        match step {
            Step::Wait(microseconds) => {
                self.counts.waits = self.counts.waits.saturating_add(1);
                self.time += Duration::from_micros(microseconds);
            }
            Step::Run(id) | Step::Disturb(id) => {
                let (task, is_disturbed) = (self.take_task(id), step != Step::Run(id));
                self.counts.disturbances += u8::from(is_disturbed);
                self.run_task(task, is_disturbed)?;
            }
            Step::Host(host_index, operation) => self.perform_operation(host_index, operation)?,
        }
        self.drop_obsolete_tasks();
        self.check_durability()
    }

    fn end_call(
        &mut self,
        caller: MemberId,
        token: u64,
        reply: Option<Reply<Write>>,
    ) -> Result<(), Violation> {
        let host_index = get_host_index(caller);
        let server = self.get_server_mut(host_index);
        match server.id == caller && server.open_calls.remove(&token).is_some() {
            true => self.send_event(host_index, Event::Reply { token, reply }),
            false => Ok(()),
        }
    }

    /// Answers a `Fence` of `epoch` for `member`, whose process has stopped.
    fn supply_log(&mut self, member: MemberId, epoch: Epoch) -> Reply<Write> {
        let tail = match self.recovered_logs.get(&member) {
            Some(RecoveredLog::Intact(log) | RecoveredLog::Old(log)) => log.read_tail(epoch),
            None if self.planted_bug == Some(PlantedBug::EmptyDiskSuppliesLog) => {
                crate::disk::WriteAheadLog::default().read_tail(epoch)
            }
            None => None,
        };
        if tail.is_some() && matches!(self.recovered_logs.get(&member), Some(RecoveredLog::Old(_)))
        {
            self.old_donors.insert((member, epoch));
        }
        self.forfeit_unrecoverable_tail();
        tail.map_or(Reply::LogMissing, Reply::RecoveredLog)
    }

    /// Returns whether the stopped `member` can supply a log for the current epoch.
    pub(crate) fn has_log(&self, member: MemberId) -> bool {
        let epoch = self.bucket.get_log().head.position.epoch;
        (self.recovered_logs.get(&member)).is_some_and(
            |(RecoveredLog::Intact(log) | RecoveredLog::Old(log))| log.read_tail(epoch).is_some(),
        )
    }

    /// Allows the loss of the current epoch's tail if two old logs have supplied, or if an operator
    /// has accepted it and no member has an intact log.
    fn forfeit_unrecoverable_tail(&mut self) {
        let head = &self.bucket.get_log().head;
        let members = || head.group.iter().flat_map(Group::iter_members);
        let old_count =
            (members().filter(|id| self.old_donors.contains(&(*id, head.position.epoch)))).count();
        let has_intact_log = |id| {
            self.find_server(id).is_some()
                || matches!(self.recovered_logs.get(&id), Some(RecoveredLog::Intact(_)))
        };
        let is_accepted = self.accepted_loss_epoch == Some(head.position.epoch);
        if old_count >= 2 || (is_accepted && !members().any(has_intact_log)) {
            self.forfeited_epoch = Some(head.position.epoch);
        }
    }

    fn read_log(&mut self, host_index: usize, record_count: usize) -> Result<(), Violation> {
        if self.servers[host_index].record_count >= Some(record_count) {
            return Ok(());
        }
        self.get_server_mut(host_index).record_count = Some(record_count);
        let head = self.bucket.get_prefix(record_count).head.clone();
        self.send_event(host_index, Event::Head(head))
    }

    fn run_task(&mut self, task: Task, is_disturbed: bool) -> Result<(), Violation> {
        let (origin, host_index) = (task.origin, get_host_index(task.origin));
        match task.work {
            Work::Request {
                receiver,
                token,
                request,
            } => match (self.find_server(receiver), request) {
                (Some(_), request) => {
                    let event = Event::Request {
                        token: origin.0 << TOKEN_BITS | token,
                        sender: origin,
                        request,
                    };
                    self.send_event(get_host_index(receiver), event)?;
                }
                (None, Request::Fence { epoch, .. }) => {
                    let (sender, reply) = (receiver, self.supply_log(receiver, epoch));
                    self.add_task(
                        origin,
                        Work::Reply {
                            sender,
                            token,
                            reply,
                        },
                    );
                }
                (None, _) => self.end_call(origin, token, None)?,
            },
            Work::Reply { token, reply, .. } => self.end_call(origin, token, Some(reply))?,
            Work::Sync { epoch, entry_count } => {
                let is_durable = !is_disturbed;
                if is_durable {
                    (self.get_server_mut(host_index).log).sync_entries(epoch, entry_count);
                }
                let event = Event::Persisted {
                    epoch,
                    entry_count,
                    is_durable,
                };
                self.send_event(host_index, event)?;
            }
            Work::Put { position, record } => self.bucket.create_record(position, record)?,
            Work::Claim { position, seal } => {
                let mut free_positions = (0..)
                    .map(|offset| position.add_slots(offset))
                    .filter(|position| !self.bucket.is_taken(*position));
                let free_position: Option<Position> = free_positions.nth(is_disturbed.into());
                let (entries, free_position) =
                    (Vec::new(), free_position.expect("slots do not end"));
                self.add_task(origin, task.work);
                self.bucket.create_record(
                    free_position,
                    Record {
                        entries,
                        seal: Some(seal),
                    },
                )?;
            }
            Work::Probe { round } => {
                let record_count = self.bucket.count_records();
                self.add_task(
                    origin,
                    Work::ProbeResult {
                        round,
                        record_count,
                    },
                );
            }
            Work::ProbeResult {
                round,
                record_count,
            } => {
                self.read_log(host_index, record_count)?;
                self.send_event(host_index, Event::Probed { round })?;
            }
            Work::Revoke { epoch, member } => {
                self.bucket.revocations.insert((member, epoch));
                self.add_task(origin, Work::RevokeResult { epoch, member });
            }
            Work::RevokeResult { epoch, member } => {
                self.send_event(host_index, Event::RevocationStored { epoch, member })?
            }
            Work::Suspend { member, sent_at } => {
                self.bucket.suspensions.insert(member);
                self.add_task(origin, Work::SuspendResult { member, sent_at });
            }
            Work::SuspendResult { member, sent_at } => {
                let event = Event::Suspended {
                    member,
                    sent_at,
                    stored_at: self.servers[host_index].read_clock(self.time),
                };
                self.send_event(host_index, event)?
            }
        }
        Ok(())
    }

    fn create_successor(&self, host_index: usize, plan: Plan) -> Successor {
        match plan {
            Plan::Release => Successor::Released,
            Plan::Deletion => Successor::Deleted,
            Plan::Group {
                peer_count,
                skipped_count,
                is_replicated,
            } => {
                let host_count = self.servers.len();
                let find_peer = |index: usize| {
                    let distance = 1 + (skipped_count + index) % (host_count - 1);
                    (index < peer_count)
                        .then(|| self.servers[(host_index + distance) % host_count].id)
                };
                Successor::Owned(Group {
                    owner: self.servers[host_index].id,
                    peers: [0, 1].map(find_peer),
                    is_replicated,
                })
            }
        }
    }

    fn restart_host(&mut self, host_index: usize, restart: Restart) {
        let previous = self.servers[host_index].clone();
        let mut log = previous.log.clone();
        if restart != Restart::Kill {
            log.drop_unsynced_entries();
        }
        match restart {
            Restart::Kill | Restart::PowerLoss => {
                self.recovered_logs
                    .insert(previous.id, RecoveredLog::Intact(log));
            }
            Restart::EmptyDisk => {
                (self.recovered_logs).retain(|member, _| get_host_index(*member) != host_index)
            }
            Restart::OldDisk => {
                self.recovered_logs
                    .insert(previous.id, RecoveredLog::Old(previous.log_copy.clone()));
            }
        }
        let keeps_id = self.planted_bug == Some(PlantedBug::RestartKeepsVote);
        let id = MemberId(previous.id.0 + u64::from(!keeps_id));
        self.servers[host_index] = Server::new(id, previous.clock_rate).into();
        self.tasks
            .retain(|task| task.origin != previous.id || !task.is_local());
    }

    fn renew_lease(&mut self, host_index: usize) -> Result<(), Violation> {
        let id = self.servers[host_index].id;
        let revocations = self
            .bucket
            .revocations
            .extract_if(.., |(member, _)| *member == id);
        for (_, epoch) in revocations.collect::<Vec<_>>() {
            self.send_event(host_index, Event::Revoked(epoch))?;
        }
        let time = self.servers[host_index].read_clock(self.time);
        let server = self.get_server_mut(host_index);
        server.bucket_lease_end = time + BUCKET_LEASE;
        server.majority_lease.record_listing(time);
        Ok(())
    }

    /// Reads the token of `host_index`, and writes a new one if it has been overwritten.
    fn renew_majority_lease(&mut self, host_index: usize) {
        let server = Arc::make_mut(&mut self.servers[host_index]);
        let time = server.read_clock(self.time);
        let lease = &mut server.majority_lease;
        if self.bucket.suspensions.remove(&server.id) {
            lease.record_read(&(), None, time);
            lease.record_token((), time);
            if self.planted_bug == Some(PlantedBug::UndelayedToken) {
                lease.record_listing(Duration::MAX);
            }
        }
        lease.record_read(&(), Some(&()), time);
    }

    fn perform_operation(
        &mut self,
        host_index: usize,
        operation: Operation,
    ) -> Result<(), Violation> {
        let (record_count, epoch) = (
            self.bucket.count_records(),
            self.bucket.get_log().head.position.epoch,
        );
        let (server, counts) = (
            Arc::make_mut(&mut self.servers[host_index]),
            &mut self.counts,
        );
        let event = match operation {
            Operation::Tick => Event::Tick,
            Operation::RenewLease => return self.renew_lease(host_index),
            Operation::RenewMajorityLease => {
                self.renew_majority_lease(host_index);
                return Ok(());
            }
            Operation::ReadRecord => {
                let count = server
                    .record_count
                    .map_or(record_count.saturating_sub(1), |count| count + 1);
                return self.read_log(host_index, count);
            }
            Operation::ReadLog => return self.read_log(host_index, record_count),
            Operation::LearnEpoch => {
                counts.disturbances += 1;
                Event::EpochBegun(epoch)
            }
            Operation::Close => {
                counts.closes += 1;
                let id = server.id;
                server.close_volume();
                let is_probe =
                    |work: &Work| matches!(work, Work::Probe { .. } | Work::ProbeResult { .. });
                self.tasks
                    .retain(|task| task.origin != id || !is_probe(&task.work));
                Event::Closed
            }
            Operation::Read => {
                (counts.reads, server.last_round) = (counts.reads + 1, server.last_round + 1);
                server
                    .waiting_rounds
                    .insert(server.last_round, self.revealed.len());
                Event::Confirm {
                    round: server.last_round,
                }
            }
            Operation::Write { .. } | Operation::WritePageless => {
                counts.writes += 1;
                let payload = Write {
                    id: counts.writes,
                    parent_id: server.volume.last().copied().unwrap_or(0),
                    has_pages: operation != Operation::WritePageless,
                };
                server
                    .volume
                    .extend(payload.has_pages.then_some(payload.id));
                let txid = Txid::new(server.volume.len() as u64);
                if !payload.has_pages {
                    server.pageless_submissions.insert(payload.id, txid);
                }
                Event::Submit(Entry {
                    txid,
                    byte_count: ENTRY_BYTES,
                    is_resident: operation != Operation::Write { is_resident: false },
                    payload,
                })
            }
            Operation::Flush => {
                counts.disturbances += 1;
                Event::Flush
            }
            Operation::Seal(mode, plan) => {
                counts.seals += 1;
                let (nonce, head) = (
                    counts.seals.into(),
                    self.bucket.get_prefix(server.record_count.unwrap_or(0)),
                );
                let (epoch, successor) = (
                    head.head.position.epoch,
                    self.create_successor(host_index, plan),
                );
                self.get_server_mut(host_index)
                    .seals
                    .insert(nonce, successor);
                let mode = match (plan, self.planted_bug) {
                    (Plan::Release, Some(PlantedBug::UnfencedClosure)) => SealMode::Immediate,
                    _ => mode,
                };
                Event::Seal { epoch, nonce, mode }
            }
            Operation::AcceptLoss => {
                let group = self.bucket.get_log().head.group;
                let members = || group.iter().flat_map(Group::iter_members);
                let stopped_members = members().filter(|id| !self.has_log(*id)).collect();
                // With this bug, the event stands for the candidate's own decision.
                if self.planted_bug != Some(PlantedBug::OneLogDecides)
                    || !members().any(|id| self.has_log(id))
                {
                    self.accepted_loss_epoch = Some(epoch);
                    self.forfeit_unrecoverable_tail();
                }
                Event::AcceptLoss {
                    epoch,
                    stopped_members,
                }
            }
            Operation::FailCall(receiver) => {
                counts.disturbances = counts.disturbances.saturating_add(1);
                let call = server
                    .open_calls
                    .iter()
                    .find(|(_, member)| member.0 == receiver);
                let (id, token) = (server.id, *call.expect("a call is open").0);
                return self.end_call(id, token, None);
            }
            Operation::CopyDisk => {
                server.log_copy = server.log.clone();
                return Ok(());
            }
            Operation::Restart(restart) => {
                counts.restarts += 1;
                self.restart_host(host_index, restart);
                self.forfeit_unrecoverable_tail();
                return Ok(());
            }
        };
        self.send_event(host_index, event)
    }
}
