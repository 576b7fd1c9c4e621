//! One server process: the product's machine, and a model of what performs its actions.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use pagefill_format::Txid;
use pagefill_protocol::{Action, Event, Machine, MemberId, Now, majority_lease::MajorityLease};

use crate::{
    PlantedBug, Violation, World,
    bucket::{Record, Successor, Write, WriteId, append_entry},
    disk::WriteAheadLog,
    properties::reveal_state,
    task::Work,
};

/// A member id is its host's index times this, plus the number of that host's restarts.
pub const IDS_PER_HOST: u64 = 10;
/// The token of a received request holds its sender above this many bits.
pub const TOKEN_BITS: u32 = 32;

pub fn get_host_index(member: MemberId) -> usize {
    (member.0 / IDS_PER_HOST) as usize
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Server {
    pub id: MemberId,
    pub machine: Machine<Write>,
    /// Its clock advances this many milliseconds in a second.
    pub clock_rate: u32,
    pub wake_at: Option<Duration>,
    pub bucket_lease_end: Duration,
    pub majority_lease: MajorityLease<()>,
    /// How many records of the log it has read, while the tenant is open.
    pub record_count: Option<usize>,
    pub volume: Vec<WriteId>,
    /// How many of the volume's writes came from the log.
    stored_count: usize,
    pub durable_txid: Txid,
    pub is_active: bool,
    /// Its disk may be retired at any time, so it writes no entry to `log`.
    pub is_drained: bool,
    /// The txid of each entry without pages that it has submitted and not yet revealed.
    pub pageless_submissions: BTreeMap<WriteId, Txid>,
    pub last_round: u64,
    /// For each undecided round of reads, how many writes had been revealed when it began.
    pub waiting_rounds: BTreeMap<u64, usize>,
    /// The receiver of each call that has not ended, by token.
    pub open_calls: BTreeMap<u64, MemberId>,
    /// The successor of each undecided seal, by nonce.
    pub seals: BTreeMap<u64, Successor>,
    pub log: WriteAheadLog,
    /// An earlier state of `log`.
    pub log_copy: WriteAheadLog,
}

impl Server {
    pub fn new(id: MemberId, clock_rate: u32) -> Self {
        Self {
            id,
            machine: Machine::new(id),
            clock_rate,
            wake_at: None,
            bucket_lease_end: Duration::ZERO,
            majority_lease: MajorityLease::with_first_token(()),
            record_count: None,
            volume: Vec::new(),
            stored_count: 0,
            durable_txid: Txid::ZERO,
            is_active: false,
            is_drained: false,
            pageless_submissions: BTreeMap::new(),
            last_round: 0,
            waiting_rounds: BTreeMap::new(),
            open_calls: BTreeMap::new(),
            seals: BTreeMap::new(),
            log: WriteAheadLog::default(),
            log_copy: WriteAheadLog::default(),
        }
    }

    pub fn read_clock(&self, time: Duration) -> Duration {
        time * self.clock_rate / 1000
    }

    pub fn close_volume(&mut self) {
        (self.volume, self.stored_count, self.durable_txid) = (Vec::new(), 0, Txid::ZERO);
        self.record_count = None;
    }

    fn apply_log(&mut self, log: &[WriteId]) -> Result<(), Violation> {
        if log.starts_with(&self.volume) {
            self.volume = log.to_vec();
        }
        self.stored_count = log.len();
        match self.volume.starts_with(log) {
            true => Ok(()),
            false => Err(Violation::VolumeMismatch {
                member: self.id,
                volume: self.volume.clone(),
                log: log.to_vec(),
            }),
        }
    }

    /// Removes and returns the `pageless_submissions` that the machine reports durable, by the rule
    /// of `wait_for_submission` in `pagefill-cluster`.
    fn take_durable_submissions(&mut self) -> impl Iterator<Item = WriteId> {
        let is_durable = |write_id: &WriteId, txid: &mut Txid| {
            self.durable_txid > *txid
                || (self.machine.iter_durable_entries()).any(|entry| entry.payload.id == *write_id)
        };
        (self.pageless_submissions.extract_if(.., is_durable)).map(|(write_id, _)| write_id)
    }

    fn get_seal(&self, nonce: u64) -> Result<(u64, Successor), Violation> {
        let message = || format!("{:?} sends seal {nonce}, which has ended", self.id);
        let successor = self.seals.get(&nonce);
        Ok((
            nonce,
            *successor.ok_or_else(|| Violation::Contract(message()))?,
        ))
    }
}

impl World {
    /// Gives `event` to the machine on `host_index`, and performs its actions.
    pub(crate) fn send_event(
        &mut self,
        host_index: usize,
        mut event: Event<Write>,
    ) -> Result<(), Violation> {
        let server = Arc::make_mut(&mut self.servers[host_index]);
        let time = server.read_clock(self.time);
        let has_bucket_lease = time < server.bucket_lease_end;
        let mut now = Now {
            time,
            has_bucket_lease,
            has_majority_lease: has_bucket_lease && server.majority_lease.is_live(time),
            peer_round_trip: Duration::ZERO,
        };
        if let Some(bug) = self.planted_bug {
            bug.alter_input(&mut event, &mut now);
            bug.alter_submission(&mut event, server.id, &self.tasks, &self.bucket);
        }
        if let Some(trace) = &mut self.trace {
            trace.push(format!("    {:?} at {time:?}: {event:?}", server.id));
        }
        let report_panic = |_| Violation::Contract("the machine panicked".to_owned());
        let step = AssertUnwindSafe(|| server.machine.step(event, now));
        let mut actions = catch_unwind(step).map_err(report_panic)?;
        server.wake_at = None;
        if let Some(bug) = self.planted_bug {
            actions = bug.alter_actions(actions, server, &self.bucket);
        }
        for action in actions {
            if let Some(trace) = &mut self.trace {
                trace.push(format!("        {action:?}"));
            }
            self.perform_action(host_index, action)?;
        }
        let server = Arc::make_mut(&mut self.servers[host_index]);
        (self.revealed_pageless_ids).extend(server.take_durable_submissions());
        let durable_count = server.volume.len().min(server.durable_txid.get() as usize);
        reveal_state(&mut self.revealed, &server.volume[..durable_count])
    }

    fn perform_action(
        &mut self,
        host_index: usize,
        action: Action<Write>,
    ) -> Result<(), Violation> {
        let server = Arc::make_mut(&mut self.servers[host_index]);
        let (id, log) = (
            server.id,
            self.bucket.get_prefix(server.record_count.unwrap_or(0)),
        );
        let mut origin = id;
        let work = match action {
            Action::Call {
                token,
                member: receiver,
                request,
            } => {
                server.open_calls.insert(token, receiver);
                Work::Request {
                    receiver,
                    token,
                    request,
                }
            }
            Action::Reply { token, reply } => {
                origin = MemberId(token >> TOKEN_BITS);
                Work::Reply {
                    sender: id,
                    token: token % (1 << TOKEN_BITS),
                    reply,
                }
            }
            Action::Persist { .. }
                if server.is_drained
                    && self.planted_bug != Some(PlantedBug::DrainedServerPersists) =>
            {
                return Ok(());
            }
            Action::Persist {
                epoch,
                first_index,
                entries,
            } => {
                let entry_count = first_index + entries.len() as u64;
                server.log.write_entries(epoch, first_index, entries);
                Work::Sync { epoch, entry_count }
            }
            Action::PutCommit { position, entries } => {
                let seal = None;
                let record = Record { entries, seal };
                Work::Put { position, record }
            }
            Action::PutSeal {
                position,
                nonce,
                entries,
            } => {
                let seal = Some(server.get_seal(nonce)?);
                let record = Record { entries, seal };
                Work::Put { position, record }
            }
            Action::ClaimSlots { nonce, .. } => Work::Claim {
                position: log.head.position,
                seal: server.get_seal(nonce)?,
            },
            Action::Probe { round } => Work::Probe { round },
            Action::Revoke { epoch, member } => Work::Revoke { epoch, member },
            Action::Suspend { member } => Work::Suspend {
                member,
                sent_at: server.read_clock(self.time),
            },
            action => return server.perform_local_action(action, &log.database, &self.revealed),
        };
        self.add_task(origin, work);
        Ok(())
    }
}

impl Server {
    /// `log` is the database of this server's log head.
    fn perform_local_action(
        &mut self,
        action: Action<Write>,
        log: &[WriteId],
        revealed: &[WriteId],
    ) -> Result<(), Violation> {
        match action {
            Action::WakeAt(time) => self.wake_at = Some(time),
            Action::Release { epoch, entry_count } => self.log.release_entries(epoch, entry_count),
            Action::DiscardUnstored => self.volume.truncate(self.stored_count),
            Action::ApplyHead => self.apply_log(log)?,
            Action::ApplyEntries(entries) => {
                for entry in entries {
                    let get_known_id = || self.volume.get(entry.txid.get() as usize - 1);
                    if !entry.is_resident {
                        let message = format!("{:?} applies {entry:?}", self.id);
                        return Err(Violation::Contract(message));
                    } else if entry.payload.has_pages && get_known_id() != Some(&entry.payload.id) {
                        append_entry(&mut self.volume, &entry)?;
                    }
                }
            }
            Action::Activate { .. } => self.is_active = true,
            Action::StepDown => {
                self.is_active = false;
                self.pageless_submissions.clear();
            }
            Action::SealEnded { nonce, .. } => _ = self.seals.remove(&nonce),
            Action::Durable(txid) => self.durable_txid = txid,
            Action::Confirmed { round } => {
                let rounds = self.waiting_rounds.extract_if(..=round, |_, _| true);
                let revealed = &revealed[..rounds.map(|(_, count)| count).max().unwrap_or(0)];
                if !self.volume.starts_with(revealed) {
                    return Err(Violation::StaleRead {
                        member: self.id,
                        volume: self.volume.clone(),
                        revealed: revealed.to_vec(),
                    });
                }
            }
            Action::Unconfirmed { round } => self.waiting_rounds.retain(|other, _| *other > round),
            Action::RequestOwner => {}
            action => unreachable!("{action:?} is not local"),
        }
        Ok(())
    }
}
