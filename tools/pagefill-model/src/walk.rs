//! Long random executions, and the reduction of a failing execution to its necessary steps.

use std::{fmt, mem::discriminant, ops::Range};

use fastrand::Rng;
use pagefill_protocol::SealMode;
use rayon::prelude::*;

use crate::{
    Bounds, PlantedBug, Step, Violation, World,
    bounds::{ALONE, BUCKET, PAIR, REPLICATED},
    server::IDS_PER_HOST,
    step::{Counts, Operation, Plan, Restart, TaskId},
    task::TaskKind,
};

const STEP_COUNT: usize = 400;
const WALKS_PER_ROUND: u64 = 256;
/// The extremes differ by just under the 10% that leases tolerate.
const CLOCK_RATES: [u32; 3] = [955, 1000, 1050];

/// What runs after the steps of an execution.
type Epilogue<'a> = &'a dyn Fn(&mut World) -> Result<(), Violation>;

pub struct Counterexample {
    pub violation: Violation,
    /// Each step, with the events and actions of the machines.
    pub trace: Vec<String>,
}

impl From<Violation> for Counterexample {
    fn from(violation: Violation) -> Self {
        let trace = Vec::new();
        Self { violation, trace }
    }
}

impl fmt::Debug for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}\n{}", self.trace.join("\n"), self.violation)
    }
}

/// Takes those of `steps` that are allowed, up to the first violation, and removes the others.
fn replay_steps(
    world: &mut World,
    bounds: &Bounds,
    steps: &mut Vec<Step>,
    epilogue: Epilogue,
) -> Option<Violation> {
    let (mut allowed_steps, mut violation) = (Vec::new(), None);
    steps.retain(|step| {
        allowed_steps.clear();
        if violation.is_none() {
            world.list_steps(bounds, &mut allowed_steps);
        }
        let is_allowed =
            allowed_steps.contains(step) || violation.is_none() && matches!(step, Step::Wait(_));
        if is_allowed {
            violation = world.take_step(*step).err();
        }
        is_allowed
    });
    violation.or_else(|| epilogue(world).err())
}

impl Counterexample {
    /// Removes steps from a failing execution for as long as it fails in the same way.
    pub(crate) fn minimize(
        first_state: &World,
        bounds: &Bounds,
        mut steps: Vec<Step>,
        epilogue: Epilogue,
    ) -> Self {
        let replay = |steps: &mut Vec<Step>| {
            replay_steps(&mut first_state.clone(), bounds, steps, epilogue)
                .map(|violation| discriminant(&violation))
        };
        let kind = replay(&mut steps);
        for length in [32, 8, 3, 1, 2, 1, 1] {
            for index in (0..steps.len()).rev() {
                let mut fewer_steps = steps.clone();
                fewer_steps.drain(index.min(steps.len())..(index + length).min(steps.len()));
                if fewer_steps.len() < steps.len() && replay(&mut fewer_steps) == kind {
                    steps = fewer_steps;
                }
            }
        }
        let mut world = first_state.clone();
        world.trace = Some(Vec::new());
        let violation = replay_steps(&mut world, bounds, &mut steps, epilogue);
        Self {
            violation: violation.expect("the execution fails when it is repeated"),
            trace: world.trace.unwrap_or_default(),
        }
    }
}

fn choose<T: Clone>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())].clone()
}

fn draw_bounds(rng: &mut Rng) -> Bounds {
    let hosts: Vec<_> = (0..rng.usize(3..=5)).collect();
    let plans = choose(
        rng,
        &[
            &[BUCKET][..],
            &[REPLICATED],
            &[BUCKET, REPLICATED],
            &[ALONE, PAIR, BUCKET, REPLICATED],
        ],
    );
    let mut seals = Vec::new();
    for mode in [
        SealMode::Immediate,
        SealMode::WithCommit,
        SealMode::WithCommit,
    ] {
        let mut plan = choose(rng, plans);
        if let Plan::Group { skipped_count, .. } = &mut plan {
            *skipped_count = rng.usize(..hosts.len());
        }
        seals.push((mode, plan));
    }
    seals.extend(
        choose(
            rng,
            &[None, None, Some(Plan::Release), Some(Plan::Deletion)],
        )
        .map(|plan| (SealMode::Final, plan)),
    );
    let mut restarts = vec![
        Restart::Kill,
        Restart::PowerLoss,
        Restart::EmptyDisk,
        Restart::OldDisk,
    ];
    restarts.retain(|_| rng.bool());
    // A generator of its own keeps the other draws of a seed independent of `drained_host`.
    let mut drain_rng = rng.clone().fork();
    Bounds {
        clock_rates: hosts.iter().map(|_| choose(rng, &CLOCK_RATES)).collect(),
        drained_host: (drain_rng.u8(..8) == 0).then(|| drain_rng.usize(1..hosts.len())),
        first_plan: choose(rng, plans),
        first_write_count: rng.u8(..3),
        limits: Counts {
            writes: 40,
            reads: 200,
            seals: 12,
            waits: 0,
            restarts: IDS_PER_HOST as u8 - 1,
            closes: 20,
            disturbances: 100,
        },
        readers: hosts.clone(),
        sealers: hosts.clone(),
        seals,
        releasing_host: None,
        restarted_hosts: hosts,
        restarts,
        wait_ms: 0,
        has_large_writes: rng.u8(..4) == 0,
        has_pageless_writes: rng.u8(..3) == 0,
    }
}

/// Returns bounds in which only `survivor`, a member of the first group, seals. The other two read.
fn draw_bounds_for_survivor(rng: &mut Rng, survivor: usize) -> Bounds {
    let mut bounds = draw_bounds(rng);
    bounds.first_plan = choose(rng, &[BUCKET, REPLICATED]);
    bounds.readers = (0..3).filter(|host| *host != survivor).collect();
    (bounds.sealers, bounds.seals) = (vec![survivor], vec![(SealMode::Immediate, ALONE)]);
    (
        bounds.limits.seals,
        bounds.limits.restarts,
        bounds.limits.closes,
    ) = (1, 0, 0);
    bounds
}

/// Chooses steps. Each walk has its own rates, and in turn stalls some hosts, links and devices.
struct Scheduler {
    rng: Rng,
    /// For writes, reads, seals, restarts, closes, disturbances and waits.
    rates: [f64; 7],
    change_probability: f64,
    /// The share of `get_resources` that is stalled, and the seed that selects them.
    stall: (f64, u64),
    /// Bit masks of the hosts on one side of a partition, and of those that cannot reach the bucket.
    partition: (u8, u8),
    /// If set, this host stays alone on its side.
    survivor: Option<usize>,
}

/// Returns the hosts, links and devices that `step` needs, as arbitrary distinct numbers.
fn get_resources(step: Step) -> [u64; 2] {
    match step {
        Step::Run(TaskId { origin, kind, .. }) | Step::Disturb(TaskId { origin, kind, .. }) => {
            let host = origin / IDS_PER_HOST;
            let resource = match kind {
                TaskKind::RequestTo(peer) => 1000 + peer / IDS_PER_HOST,
                TaskKind::ReplyFrom(peer) => 2000 + peer / IDS_PER_HOST,
                TaskKind::Sync => 3000,
                TaskKind::Put | TaskKind::Claim => 4000,
                TaskKind::Probe | TaskKind::ProbeResult => 5000,
                TaskKind::Revoke(_) | TaskKind::RevokeResult(_) => 6000,
                TaskKind::Suspend(_) | TaskKind::SuspendResult(_) => 6500,
            };
            match kind {
                TaskKind::RequestTo(peer) | TaskKind::ReplyFrom(peer) => {
                    [resource + 10 * host, 100 + peer / IDS_PER_HOST]
                }
                _ => [resource + 10 * host; 2],
            }
        }
        Step::Host(host, Operation::RenewLease) => [7000 + host as u64; 2],
        Step::Host(host, Operation::RenewMajorityLease) => [7500 + host as u64; 2],
        Step::Host(host, Operation::ReadLog | Operation::ReadRecord) => [8000 + host as u64; 2],
        Step::Host(host, _) => [9000 + host as u64; 2],
        Step::Wait(_) => [0; 2],
    }
}

impl Scheduler {
    fn new(mut rng: Rng) -> Self {
        let rates = [
            &[0.1, 0.5, 1.0][..],
            &[0.03, 0.1, 0.5],
            &[0.002, 0.005, 0.02],
            &[0.0, 0.0, 0.001, 0.005, 0.02],
            &[0.0, 0.0, 0.003, 0.03],
            &[0.0, 0.01, 0.1],
            &[0.03, 0.2, 0.6],
        ];
        let side = choose(&mut rng, &[0, 0, 0b1, 0b11, 0b110]);
        Self {
            rates: rates.map(|choices| choose(&mut rng, choices)),
            change_probability: choose(&mut rng, &[0.01, 0.03, 0.1]),
            stall: (0.0, 0),
            partition: (side, side),
            survivor: None,
            rng,
        }
    }

    /// Cuts `survivor` off from the other hosts. All reach the bucket, so only leases can fence them.
    fn isolate_survivor(&mut self, survivor: usize) {
        (self.partition, self.survivor) = ((1 << survivor, 0), Some(survivor));
        self.rates = [0.1, 0.1, 0.5, 0.0, 0.0, 0.0, 0.3];
    }

    fn is_store_unreachable(&self, step: Step) -> bool {
        let contains = |mask: u8, member: u64| mask >> (member / IDS_PER_HOST) & 1 == 1;
        let (side, without_bucket) = self.partition;
        match step {
            Step::Run(TaskId { origin, kind, .. }) => match kind {
                TaskKind::RequestTo(peer) | TaskKind::ReplyFrom(peer) => {
                    contains(side, origin) != contains(side, peer)
                }
                TaskKind::Sync => false,
                _ => contains(without_bucket, origin),
            },
            Step::Host(
                host,
                Operation::RenewLease
                | Operation::RenewMajorityLease
                | Operation::ReadLog
                | Operation::ReadRecord,
            ) => contains(without_bucket, host as u64 * IDS_PER_HOST),
            _ => false,
        }
    }

    fn get_weight(&self, step: Step) -> f64 {
        use Operation::*;
        let [write, read, seal, restart, close, disturbance, wait] = self.rates;
        let is_stalled =
            |resource: u64| Rng::with_seed(self.stall.1 ^ resource << 32).f64() < self.stall.0;
        match step {
            Step::Wait(_) => wait,
            Step::Host(_, Write { is_resident }) => write * if is_resident { 1.0 } else { 0.3 },
            Step::Host(_, WritePageless) => write,
            Step::Host(_, Read) => read,
            Step::Host(_, Seal(..)) => seal,
            Step::Host(_, Restart(_)) => restart,
            Step::Host(_, Close) => close,
            Step::Host(_, FailCall(_) | Flush | LearnEpoch | CopyDisk) | Step::Disturb(_) => {
                disturbance
            }
            _ if self.is_store_unreachable(step)
                || get_resources(step).into_iter().any(is_stalled) =>
            {
                0.0
            }
            _ => 1.0,
        }
    }

    /// `steps` are those that `world` allows, apart from waits.
    fn draw_step(&mut self, world: &World, steps: &mut Vec<Step>) -> Step {
        if self.rng.f64() < self.change_probability {
            self.stall = (
                choose(&mut self.rng, &[0.0, 0.0, 0.1, 0.25, 0.5]),
                self.rng.u64(..),
            );
        }
        if self.survivor.is_none() && self.rng.f64() < self.change_probability / 2.0 {
            let side = choose(&mut self.rng, &[0, u8::MAX, u8::MAX]) & self.rng.u8(..);
            self.partition = (side, side & (self.rng.u8(..) | self.rng.u8(..)));
        }
        if let Some(survivor) = self.survivor {
            // The other hosts would find the survivor's seal in the log, and stop reading.
            steps.retain(|step| match *step {
                Step::Host(
                    host,
                    Operation::ReadLog
                    | Operation::ReadRecord
                    | Operation::Write { .. }
                    | Operation::WritePageless,
                ) => host == survivor || world.servers[host].record_count.is_none(),
                Step::Run(TaskId { kind, .. }) => kind != TaskKind::Probe,
                _ => true,
            });
        }
        // Most waits end exactly at a timer, where a margin that is too small shows.
        let any_delay = 3e6f64.powf(self.rng.f64().sqrt()) as u64;
        let timer = world.find_next_timer().filter(|_| self.rng.u8(..4) > 0);
        steps.push(Step::Wait(
            timer.map_or(any_delay, |delay| delay.min(any_delay * 100)),
        ));
        let weights: Vec<_> = steps.iter().map(|step| self.get_weight(*step)).collect();
        let mut offset = self.rng.f64() * weights.iter().sum::<f64>();
        let index = weights.iter().position(|weight| {
            offset -= weight;
            offset < 0.0
        });
        steps[index.unwrap_or(steps.len() - 1)]
    }
}

/// Random steps from a random first state, and then a check of liveness.
struct Walk {
    first_state: World,
    bounds: Bounds,
    steps: Vec<Step>,
    /// Who takes over at the end, and with which group.
    successor: (usize, Plan),
}

impl Walk {
    /// A planted bug must show as a violation of safety, so a walk with one ends at its last step.
    fn check_end(&self, world: &mut World) -> Result<(), Violation> {
        match world.planted_bug {
            Some(_) => Ok(()),
            None => world.check_liveness(self.successor.0, self.successor.1),
        }
    }

    fn take_steps(&mut self, mut scheduler: Scheduler) -> Result<(), Violation> {
        let (mut world, mut allowed_steps) = (self.first_state.clone(), Vec::new());
        while self.steps.len() < STEP_COUNT && !world.has_forfeited_writes {
            allowed_steps.clear();
            world.list_steps(&self.bounds, &mut allowed_steps);
            let step = scheduler.draw_step(&world, &mut allowed_steps);
            self.steps.push(step);
            world.take_step(step)?;
        }
        self.check_end(&mut world)
    }
}

/// Returns the walk of `seed` if it fails, or the violation that precedes its first state.
fn find_failure(seed: u64, planted_bug: Option<PlantedBug>) -> Option<Result<Walk, Violation>> {
    let mut rng = Rng::with_seed(seed);
    // Other walks rarely keep two members running through a whole fence that they do not see.
    let survivor = (rng.u8(..4) == 0).then(|| rng.usize(..3));
    let bounds = match survivor {
        Some(survivor) => draw_bounds_for_survivor(&mut rng, survivor),
        None => draw_bounds(&mut rng),
    };
    let (first_state, bounds) = match bounds.create_world(planted_bug) {
        Ok(start) => start,
        Err(violation) => return Some(Err(violation)),
    };
    let successor = (
        rng.usize(..first_state.servers.len()),
        choose(&mut rng, &[PAIR, BUCKET, REPLICATED]),
    );
    let mut walk = Walk {
        first_state,
        bounds,
        steps: Vec::new(),
        successor,
    };
    let mut scheduler = Scheduler::new(rng);
    survivor.inspect(|survivor| scheduler.isolate_survivor(*survivor));
    walk.take_steps(scheduler).is_err().then_some(Ok(walk))
}

/// Runs the walks of `seeds` in parallel, and returns the lowest seed that fails.
pub fn run_walks(
    seeds: Range<u64>,
    planted_bug: Option<PlantedBug>,
) -> Option<(u64, Counterexample)> {
    let run = |seed| Some((seed, find_failure(seed, planted_bug)?));
    let (seed, failure) =
        (seeds.clone().step_by(WALKS_PER_ROUND as usize)).find_map(|first_seed| {
            (first_seed..seeds.end.min(first_seed + WALKS_PER_ROUND))
                .into_par_iter()
                .find_map_first(run)
        })?;
    let minimize = |walk: Walk| {
        Counterexample::minimize(
            &walk.first_state,
            &walk.bounds,
            walk.steps.clone(),
            &|world| walk.check_end(world),
        )
    };
    Some((seed, failure.map_or_else(Counterexample::from, minimize)))
}
