//! Fair execution, and what must happen in it once the faults have ended.

use std::time::Duration;

use pagefill_protocol::{BUCKET_LEASE, SealMode};

use crate::{
    Step, Violation, World,
    step::{Operation, Plan},
};

/// Covers one revocation after another, which a seal of each of two epochs may need.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers the delay with which a replicated epoch ships its entries.
const SHIPPING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FAIR_STEP_COUNT: usize = 100_000;

impl World {
    /// Returns the time until the next timer of any server, in microseconds.
    pub(crate) fn find_next_timer(&self) -> Option<u64> {
        let delays = self.servers.iter().filter_map(|server| {
            let delay = server.wake_at?.checked_sub(server.read_clock(self.time))?;
            Some((delay.as_nanos() as u64).div_ceil(server.clock_rate.into()))
        });
        delays.filter(|delay| *delay > 0).min()
    }

    fn find_fair_step(&self) -> Step {
        let mut step = self.iter_task_ids().next().map(Step::Run);
        for (host_index, server) in self.servers.iter().enumerate() {
            let mut add = |operation| _ = step.get_or_insert(Step::Host(host_index, operation));
            self.list_background_operations(server, &mut add);
            (server.open_calls.values())
                .filter(|receiver| self.find_server(**receiver).is_none())
                .for_each(|receiver| add(Operation::FailCall(receiver.0)));
        }
        let max_delay = BUCKET_LEASE.as_micros() as u64 / 4;
        step.unwrap_or_else(|| {
            Step::Wait(
                self.find_next_timer()
                    .map_or(max_delay, |delay| delay.min(max_delay)),
            )
        })
    }

    /// Runs everything that is due, and lets time pass, until `is_done` holds with nothing due.
    pub(crate) fn run_until(
        &mut self,
        goal: &str,
        timeout: Duration,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline = self.time + timeout;
        for _ in 0..MAX_FAIR_STEP_COUNT {
            match self.find_fair_step() {
                _ if self.has_forfeited_writes => return Ok(()),
                Step::Wait(_) if is_done(self) => return Ok(()),
                Step::Wait(_) if self.time > deadline => break,
                step => self.take_step(step)?,
            }
        }
        Err(Violation::NoProgress(format!("{goal} within {timeout:?}")))
    }

    fn run_operation(&mut self, host_index: usize, operation: Operation) -> Result<(), Violation> {
        match self.has_forfeited_writes {
            true => Ok(()),
            false => self.take_step(Step::Host(host_index, operation)),
        }
    }

    /// Makes `host_index` the owner with the group of `plan`.
    pub(crate) fn acquire_ownership(
        &mut self,
        host_index: usize,
        plan: Plan,
    ) -> Result<(), Violation> {
        let get_status = |world: &Self| world.servers[host_index].machine.get_status();
        self.run_operation(host_index, Operation::ReadLog)?;
        self.run_operation(host_index, Operation::Seal(SealMode::Immediate, plan))?;
        if self.is_tail_lost() {
            let is_done = |world: &Self| get_status(world).is_tail_missing;
            self.run_until("a lost tail is reported", PROGRESS_TIMEOUT, is_done)?;
            self.run_operation(host_index, Operation::AcceptLoss)?;
        }
        let is_done =
            |world: &Self| get_status(world).is_predecessor_fenced && !get_status(world).is_sealing;
        self.run_until(
            "an only candidate becomes the owner",
            PROGRESS_TIMEOUT,
            is_done,
        )
    }

    pub(crate) fn commit_write(&mut self, host_index: usize) -> Result<(), Violation> {
        self.run_operation(host_index, Operation::Write { is_resident: true })?;
        let volume = self.servers[host_index].volume.clone();
        self.run_until("a write is acknowledged", PROGRESS_TIMEOUT, |world| {
            world.servers[host_index].durable_txid.get() >= volume.len() as u64
        })
    }

    /// Checks that every read and seal ends, and that `host_index` can then take over and commit.
    pub(crate) fn check_liveness(
        &mut self,
        host_index: usize,
        plan: Plan,
    ) -> Result<(), Violation> {
        let are_reads_decided = |world: &Self| {
            world
                .servers
                .iter()
                .all(|server| server.waiting_rounds.is_empty())
        };
        self.run_until("every read is decided", PROGRESS_TIMEOUT, are_reads_decided)?;
        self.run_until("every seal ends", PROGRESS_TIMEOUT, |world| {
            world.is_tail_lost() || world.servers.iter().all(|server| server.seals.is_empty())
        })?;
        if self.bucket.get_log().head.is_deleted
            || self.is_tail_lost() && self.servers.iter().any(|server| !server.seals.is_empty())
        {
            return Ok(());
        }
        self.acquire_ownership(host_index, plan)?;
        self.commit_write(host_index)?;
        self.commit_write(host_index)?;
        for host_index in 0..self.servers.len() {
            self.run_operation(host_index, Operation::ReadLog)?;
            self.run_operation(host_index, Operation::Read)?;
        }
        self.run_until("every read is decided", PROGRESS_TIMEOUT, are_reads_decided)?;
        self.run_until("every write is shipped", SHIPPING_TIMEOUT, |world| {
            world.bucket.get_log().database == world.revealed
                && world.revealed_pageless_ids.is_empty()
        })
    }
}
