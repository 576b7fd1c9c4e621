//! What an execution may do, and the scenarios that are searched exhaustively.

use std::time::Duration;

use pagefill_protocol::SealMode;

use crate::{
    PlantedBug, Violation, World,
    step::{Counts, Plan, Restart},
};

pub const ALONE: Plan = create_plan(0, false);
pub const PAIR: Plan = create_plan(1, false);
pub const BUCKET: Plan = create_plan(2, false);
pub const REPLICATED: Plan = create_plan(2, true);
/// Outlasts every read lease and the short timeouts, and no bucket lease.
const SHORT_WAIT_MS: u64 = 110;
/// Outlasts a bucket lease, and the wait after a revocation.
const LONG_WAIT_MS: u64 = 2100;

const fn create_plan(peer_count: usize, is_replicated: bool) -> Plan {
    Plan::Group {
        peer_count,
        skipped_count: 0,
        is_replicated,
    }
}

/// Host 0 is the first owner, and its peers are hosts 1 and 2.
#[derive(Clone, Debug)]
pub struct Bounds {
    pub(crate) clock_rates: Vec<u32>,
    /// The host whose first process is drained, and joins groups that have not heard of that.
    pub(crate) drained_host: Option<usize>,
    pub(crate) first_plan: Plan,
    /// How many writes the first owner has committed when the execution begins.
    pub(crate) first_write_count: u8,
    /// Beyond the steps of that setup.
    pub(crate) limits: Counts,
    pub(crate) readers: Vec<usize>,
    pub(crate) sealers: Vec<usize>,
    pub(crate) seals: Vec<(SealMode, Plan)>,
    /// If set, this host releases the tenant without a write, and no other seals before that.
    pub(crate) releasing_host: Option<usize>,
    pub(crate) restarted_hosts: Vec<usize>,
    pub(crate) restarts: Vec<Restart>,
    /// The duration of each of `limits.waits`.
    pub(crate) wait_ms: u64,
    pub(crate) has_large_writes: bool,
    pub(crate) has_pageless_writes: bool,
}

impl Bounds {
    /// Returns the first state, and these bounds with the steps that led to it added to their limits.
    pub(crate) fn create_world(
        mut self,
        planted_bug: Option<PlantedBug>,
    ) -> Result<(World, Self), Violation> {
        let mut world = World::new(&self.clock_rates, None);
        if let Some(host_index) = self.drained_host {
            world.get_server_mut(host_index).is_drained = true;
        }
        world.acquire_ownership(0, self.first_plan)?;
        (0..self.first_write_count).try_for_each(|_| world.commit_write(0))?;
        let lease_end = Duration::from_millis(SHORT_WAIT_MS);
        world.run_until("the first leases end", lease_end, |world| {
            world.time >= lease_end
        })?;
        world.planted_bug = planted_bug;
        self.limits.writes += world.counts.writes;
        self.limits.seals += world.counts.seals;
        world.counts.waits = 0;
        Ok((world, self))
    }
}

/// Returns the name and bounds of each scenario. Most have one reader, since reads change little
/// that other servers see. The tests search those whose name begins with `short`.
pub fn list_scenarios() -> Vec<(String, Bounds)> {
    use SealMode::*;
    let mut scenarios = Vec::new();
    for (level, plan, other_plan) in [
        ("bucket", BUCKET, REPLICATED),
        ("replicated", REPLICATED, BUCKET),
    ] {
        let base = Bounds {
            clock_rates: vec![1000; 4],
            drained_host: None,
            first_plan: plan,
            first_write_count: 1,
            limits: Counts {
                writes: 1,
                reads: 1,
                seals: 1,
                ..Counts::default()
            },
            readers: Vec::new(),
            sealers: vec![1],
            seals: vec![(WithCommit, ALONE)],
            releasing_host: None,
            restarted_hosts: vec![0, 1, 2],
            restarts: vec![Restart::PowerLoss, Restart::EmptyDisk, Restart::OldDisk],
            wait_ms: SHORT_WAIT_MS,
            has_large_writes: false,
            has_pageless_writes: false,
        };
        let mut add = |name: &str, readers: &[usize], change: &dyn Fn(&mut Bounds)| {
            let mut bounds = Bounds {
                readers: readers.to_vec(),
                ..base.clone()
            };
            change(&mut bounds);
            scenarios.push((name.replace("LEVEL", level), bounds));
        };
        add("short-LEVEL-peer-read", &[1], &|bounds| {
            (bounds.sealers, bounds.has_large_writes) = (Vec::new(), true);
        });
        add("LEVEL-failover-owner-read", &[0], &|_| {});
        add("short-LEVEL-failover", &[], &|_| {});
        add("LEVEL-two-writes", &[1], &|bounds| {
            (bounds.sealers, bounds.limits.writes) = (Vec::new(), 2);
        });
        add("LEVEL-failover-standby-read", &[1], &|_| {});
        add("LEVEL-failover-witness-read", &[2], &|_| {});
        add("LEVEL-failover-outsider-read", &[3], &|_| {});
        add("LEVEL-failover-two-writes", &[], &|bounds| {
            bounds.limits.writes = 2
        });
        add("LEVEL-failover-timeout", &[], &|bounds| {
            bounds.limits.waits = 1
        });
        add("LEVEL-failover-close", &[1], &|bounds| {
            bounds.limits.closes = 1
        });
        add("LEVEL-failover-restart", &[], &|bounds| {
            bounds.limits.restarts = 1
        });
        add("LEVEL-outsider", &[], &|bounds| bounds.sealers = vec![3]);
        add("LEVEL-outsider-owner-read", &[0], &|bounds| {
            bounds.sealers = vec![3]
        });
        add("LEVEL-failover-read-lease", &[0], &|bounds| {
            bounds.limits.reads = 2
        });
        add("LEVEL-two-candidates", &[], &|bounds| {
            (bounds.sealers, bounds.limits.seals) = (vec![1, 2], 2);
        });
        add("LEVEL-revocation", &[0], &|bounds| {
            (bounds.sealers, bounds.limits.writes) = (vec![3], 0);
            (bounds.limits.waits, bounds.wait_ms) = (2, LONG_WAIT_MS);
            bounds.seals = vec![(Final, Plan::Deletion)];
        });
        add("LEVEL-deletion", &[1], &|bounds| {
            (bounds.sealers, bounds.seals) = (vec![0, 1], vec![(Final, Plan::Deletion)]);
        });
        // The owner releases the tenant, and a server outside the group reopens it for a write.
        add("LEVEL-idle-closure", &[1], &|bounds| {
            (bounds.sealers, bounds.limits.seals) = (vec![0, 3], 2);
            bounds.seals = vec![(Final, Plan::Release), (Immediate, ALONE)];
            bounds.releasing_host = Some(0);
        });
        add("LEVEL-change-of-level", &[], &|bounds| {
            (bounds.sealers, bounds.seals) = (vec![0], vec![(Immediate, other_plan)]);
        });
        add("LEVEL-failover-pageless", &[], &|bounds| {
            (bounds.limits.writes, bounds.has_pageless_writes) = (2, true);
        });
        add("LEVEL-change-of-group-pageless", &[], &|bounds| {
            (bounds.sealers, bounds.seals) = (vec![0], vec![(Immediate, ALONE)]);
            (bounds.limits.writes, bounds.has_pageless_writes) = (2, true);
        });
        add("LEVEL-change-of-group", &[1], &|bounds| {
            (bounds.sealers, bounds.seals) = (vec![0], vec![(Immediate, ALONE)]);
        });
    }
    scenarios
}
