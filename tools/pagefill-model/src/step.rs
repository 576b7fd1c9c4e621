//! The steps of an execution, and which of them a state allows.

use pagefill_protocol::{BUCKET_LEASE, MAJORITY_LEASE, SealMode};

use crate::{Bounds, World, server::Server, task::TaskKind};

/// The group that a seal names, with the sealing server as its owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Plan {
    /// The next `peer_count` hosts, after `skipped_count` others, are its peers.
    Group {
        peer_count: usize,
        skipped_count: usize,
        is_replicated: bool,
    },
    Release,
    Deletion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Restart {
    /// The disk keeps unsynced writes too.
    Kill,
    PowerLoss,
    EmptyDisk,
    OldDisk,
}

/// The task at `index` among those of one origin and kind, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TaskId {
    pub origin: u64,
    pub kind: TaskKind,
    pub index: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    Tick,
    /// Lists its revocations, which renews its bucket lease.
    RenewLease,
    RenewMajorityLease,
    /// Reads one more record of the log. A closed tenant opens at the log's end or one record before.
    ReadRecord,
    ReadLog,
    /// Hears of the log's current epoch from a router.
    LearnEpoch,
    Close,
    Read,
    Write {
        is_resident: bool,
    },
    /// Submits an entry without pages, such as the settlement of an idempotency key.
    WritePageless,
    Flush,
    Seal(SealMode, Plan),
    AcceptLoss,
    /// Gives up on its oldest call to this member. The request may still arrive.
    FailCall(u64),
    /// Copies its write-ahead log, for `Restart::OldDisk`.
    CopyDisk,
    Restart(Restart),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    /// Time passes, in microseconds. Nothing else moves it.
    Wait(u64),
    Run(TaskId),
    /// A sync fails, or a claim takes the second free slot before the first.
    Disturb(TaskId),
    Host(usize, Operation),
}

/// How many steps of each unbounded kind an execution has taken, or may take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Counts {
    pub writes: u8,
    pub reads: u8,
    pub seals: u8,
    pub waits: u8,
    pub restarts: u8,
    pub closes: u8,
    /// Failed calls, disturbed tasks, flushes and news of an epoch.
    pub disturbances: u8,
}

impl World {
    pub(crate) fn iter_task_ids(&self) -> impl Iterator<Item = TaskId> {
        let runs = (self.tasks).chunk_by(|left, right| left.get_key() == right.get_key());
        runs.flat_map(|tasks| {
            let (origin, kind) = tasks[0].get_key();
            (0..tasks.len()).map(move |index| TaskId {
                origin,
                kind,
                index,
            })
        })
    }

    /// Returns whether the log's epoch is replicated, every member has stopped, and at most one has a log.
    pub(crate) fn is_tail_lost(&self) -> bool {
        let group = self.bucket.get_log().head.group;
        group.is_some_and(|group| {
            group.is_replicated
                && (group.iter_members()).all(|member| self.find_server(member).is_none())
                && (group.iter_members().filter(|member| self.has_log(*member))).count() < 2
        })
    }

    /// Lists what `server` does by itself, sooner or later.
    pub(crate) fn list_background_operations(
        &self,
        server: &Server,
        mut add: impl FnMut(Operation),
    ) {
        let time = server.read_clock(self.time);
        if server.wake_at.is_some_and(|wake_at| wake_at <= time) {
            add(Operation::Tick);
        }
        let listing_due_at = server.majority_lease.get_listing_due_time();
        if server.bucket_lease_end <= time + BUCKET_LEASE / 2
            || listing_due_at.is_some_and(|due_at| due_at <= time)
        {
            add(Operation::RenewLease);
        }
        if server.majority_lease.get_end() <= time + MAJORITY_LEASE / 2 {
            add(Operation::RenewMajorityLease);
        }
        if (server.record_count).is_some_and(|count| count < self.bucket.count_records()) {
            add(Operation::ReadLog);
        }
    }

    fn list_operations(&self, host_index: usize, bounds: &Bounds, mut add: impl FnMut(Operation)) {
        use Operation::*;
        let (server, counts, limits) = (&self.servers[host_index], &self.counts, &bounds.limits);
        let (status, is_open) = (server.machine.get_status(), server.record_count.is_some());
        self.list_background_operations(server, &mut add);
        let is_reader = bounds.readers.contains(&host_index);
        let is_sealer = bounds.sealers.contains(&host_index);
        match server.record_count {
            None if is_reader || is_sealer => [ReadRecord, ReadLog].into_iter().for_each(&mut add),
            Some(count) if count + 1 < self.bucket.count_records() => add(ReadRecord),
            _ => {}
        }
        if is_open && is_reader && counts.reads < limits.reads {
            add(Read);
        }
        let is_idle = bounds.releasing_host == Some(host_index);
        if server.is_active && !is_idle && counts.writes < limits.writes {
            add(Write { is_resident: true });
            if bounds.has_large_writes {
                add(Write { is_resident: false });
            }
            if bounds.has_pageless_writes {
                add(WritePageless);
            }
        }
        if is_open && is_sealer && !status.is_sealing && counts.seals < limits.seals {
            let is_released = self.bucket.get_log().head.group.is_none();
            let is_allowed = |plan| match bounds.releasing_host {
                None => true,
                Some(host) if host == host_index => plan == Plan::Release && !is_released,
                Some(_) => plan != Plan::Release && is_released,
            };
            let seals = bounds.seals.iter().filter(|(_, plan)| is_allowed(*plan));
            seals.for_each(|&(mode, plan)| add(Seal(mode, plan)));
        }
        if status.is_tail_missing && self.is_tail_lost() {
            add(AcceptLoss);
        }
        if is_open && counts.closes < limits.closes {
            add(Close);
        }
        if counts.disturbances < limits.disturbances {
            (server.open_calls.values()).for_each(|receiver| add(FailCall(receiver.0)));
            if server.is_active || status.is_sealing {
                add(Flush);
            }
            if status.epoch < self.bucket.get_log().head.position.epoch {
                add(LearnEpoch);
            }
        }
        if counts.restarts < limits.restarts && bounds.restarted_hosts.contains(&host_index) {
            (bounds.restarts.iter()).for_each(|restart| add(Restart(*restart)));
            if bounds.restarts.contains(&self::Restart::OldDisk) && server.log_copy != server.log {
                add(CopyDisk);
            }
        }
    }

    /// Appends every step that `bounds` allow next to `steps`.
    pub fn list_steps(&self, bounds: &Bounds, steps: &mut Vec<Step>) {
        if self.has_forfeited_writes {
            return;
        }
        for id in self.iter_task_ids() {
            steps.push(Step::Run(id));
            if matches!(id.kind, TaskKind::Sync | TaskKind::Claim)
                && self.counts.disturbances < bounds.limits.disturbances
            {
                steps.push(Step::Disturb(id));
            }
        }
        for index in 0..self.servers.len() {
            self.list_operations(index, bounds, |operation| {
                steps.push(Step::Host(index, operation))
            });
        }
        if self.counts.waits < bounds.limits.waits {
            steps.push(Step::Wait(bounds.wait_ms * 1000));
        }
    }
}
