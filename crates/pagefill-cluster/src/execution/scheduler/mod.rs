//! Shares a server's CPU, threads and request memory among its tenants. See `journal/scheduler.md`.
//!
//! Every resource is a `FairQueue`, and all are under one lock. The three kinds of CPU time also refuse
//! requests by their delay. A wait for the store or for a write lock holds neither.

pub(crate) mod account;
mod lateness;
pub(crate) mod passes;
pub(crate) mod quota;
pub(crate) mod time_slicer;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_format::CpuQuota;
use pagefill_runtime::{
    Capacity, CpuPressure, DelayControl, Demand, FairQueue, LimitScope, TenantId,
};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
    task::yield_now,
    time::{Instant, sleep},
};

use crate::{
    error::{ErrorKind, RequestError},
    execution::scheduler::lateness::Lateness,
    process::speed_probe::read_cpu_time,
};

/// The cost that one turn admits for each worker thread: of one tenant, and of all.
const TENANT_TURN_US: u64 = 150;
const SERVER_TURN_US: u64 = 2000;
/// Run-ahead keeps this many connections of a tenant.
const TENANT_PASS_COUNT: u64 = 3;
const UNITS_PER_CORE: u64 = 32;
/// Once requests wait this long for a turn, however few they are, the server tests each new one's delay.
const MAX_TURN_DELAY: Duration = Duration::from_millis(250);
/// A statement that is stuck in a function or in the disk loses its core after one or two such periods.
const CORE_LEASE_DURATION: Duration = Duration::from_millis(100);
/// A tenant that fills a queue gets its refusals this late, which paces clients that retry at once.
const REFUSAL_DELAY: Duration = Duration::from_millis(8);
const PRESSURE_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// A timer is up to this late on an idle server, as the runtime rounds it up twice.
const TIMER_GRANULARITY: Duration = Duration::from_millis(2);
/// The CPU pressure is sampled for this long after a request, so an idle server has no wakeups.
const PRESSURE_SAMPLE_PERIOD: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Resource {
    /// Microseconds of the async runtime. A turn is one pass over its ready tasks and sockets, and
    /// admits a bounded cost. So a backlog waits here, where it has an order, and not in the runtime.
    Turn,
    /// The right to run long SQL for one time slice.
    Core,
    /// The right to run a pass of run-ahead, and to start the store reads that it finds.
    Pass,
    /// The thread of a pass, which it keeps until it ends. A long pass loses its `Pass` earlier.
    PassThread,
    /// Requests in progress. A large one takes several units, which bounds their memory.
    Request,
    /// Those of them that have missed a page.
    ColdRequest,
    Thread,
    /// The threads that may block on a missing page.
    ColdThread,
    /// More such threads, for jobs of which run-ahead predicts no miss.
    ReserveThread,
    /// The reserve of jobs that may wait for the write lock, whose holder may wait for the store.
    WriterReserveThread,
}

impl Resource {
    const ALL: [Self; 10] = [
        Self::Turn,
        Self::Core,
        Self::Pass,
        Self::PassThread,
        Self::Request,
        Self::ColdRequest,
        Self::Thread,
        Self::ColdThread,
        Self::ReserveThread,
        Self::WriterReserveThread,
    ];

    /// Its label in metrics.
    fn get_name(self) -> &'static str {
        match self {
            Self::Turn => "runtime",
            Self::Core => "cores",
            Self::Pass => "run_ahead",
            Self::PassThread => "run_ahead_threads",
            Self::Request => "requests",
            Self::ColdRequest => "cold_requests",
            Self::Thread => "threads",
            Self::ColdThread | Self::ReserveThread | Self::WriterReserveThread => "cold_threads",
        }
    }

    /// The runtime needs as many blocking threads as `Thread` has, and some more.
    pub fn get_capacity(self, core_count: u64) -> Capacity {
        let (tenant, server) = match self {
            Self::Turn => (TENANT_TURN_US * core_count, SERVER_TURN_US * core_count),
            // One tenant can use every core, but a neighbour then shares one at once instead of waiting.
            Self::Core => (
                UNITS_PER_CORE * core_count,
                UNITS_PER_CORE * (core_count + core_count.div_ceil(8)),
            ),
            Self::Pass => (
                UNITS_PER_CORE * TENANT_PASS_COUNT,
                UNITS_PER_CORE * core_count,
            ),
            Self::PassThread => (TENANT_PASS_COUNT, 256),
            Self::Request => (1024, 8192),
            Self::ColdRequest => (768, 6144),
            Self::Thread => (128, 768),
            Self::ColdThread => (96, 576),
            Self::ReserveThread => (16, 96),
            Self::WriterReserveThread => (8, 48),
        };
        Capacity { tenant, server }
    }
}

/// Counts a refusal by `limit`, and returns its error.
pub(crate) fn report_overload(
    limit: &'static str,
    scope: LimitScope,
    message: String,
) -> RequestError {
    let scope = match scope {
        LimitScope::Tenant => "tenant",
        LimitScope::Server => "server",
    };
    metrics::counter!("pagefill_refused_requests_total", "limit" => limit, "scope" => scope)
        .increment(1);
    ErrorKind::Overloaded.with_message(message)
}

pub(crate) fn describe_scope(scope: LimitScope) -> &'static str {
    match scope {
        LimitScope::Tenant => "in this tenant",
        LimitScope::Server => "on this server",
    }
}

#[derive(Clone, Copy, Debug)]
enum RefusalCause {
    Queue(Resource),
    Quota(CpuQuota),
}

/// The refusal of a request that would wait, or has waited, too long for the CPU.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Refusal {
    cause: RefusalCause,
    /// `Tenant` if most of the waiters are the tenant's own.
    scope: LimitScope,
    delay: Duration,
}

impl Refusal {
    pub async fn report(self) -> RequestError {
        let Self {
            cause,
            scope,
            delay,
        } = self;
        if scope == LimitScope::Tenant {
            sleep(REFUSAL_DELAY).await;
        }
        let (limit, reason) = match cause {
            RefusalCause::Queue(resource) => (
                resource.get_name(),
                format!(
                    "{} wait {delay:.0?} for the CPU {}",
                    if resource == Resource::Pass {
                        "requests for missing pages"
                    } else {
                        "requests"
                    },
                    describe_scope(scope)
                ),
            ),
            RefusalCause::Quota(quota) => (
                "cpu_quota",
                format!("the tenant is {delay:.0?} ahead of its CPU quota of {quota}"),
            ),
        };
        let message = format!("{reason}; the request was not run");
        RequestError {
            retry_after: Some(delay),
            ..report_overload(limit, scope, message)
        }
    }
}

/// Releases its units when it is dropped.
pub(crate) struct Permit {
    /// Absent for a turn, whose units are released together.
    scheduler: Option<Arc<Scheduler>>,
    resource: Resource,
    tenant: TenantId,
    unit_count: u64,
    generation: u64,
    period: u64,
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(scheduler) = &self.scheduler {
            let mut lanes = scheduler.lanes.lock();
            let lane = &mut lanes[self.resource as usize];
            if lane.generation == self.generation {
                lane.queue.release_units(self.tenant, self.unit_count);
                if lane.period != self.period {
                    lane.old_unit_count -= self.unit_count;
                }
                scheduler.grant_waiters(lanes, self.resource);
            }
        }
    }
}

struct Waiter {
    sender: oneshot::Sender<Result<Permit, Refusal>>,
    queued_at: Instant,
    may_refuse: bool,
}

struct Lane {
    queue: FairQueue<Waiter>,
    /// That of `queue` on a punctual runtime.
    capacity: Capacity,
    delay_control: DelayControl,
    /// Counts the calls of `release_all_units`.
    generation: u64,
    /// Counts the lease periods of cores.
    period: u64,
    /// The units that have been held since before this period.
    old_unit_count: u64,
    last_arrival: Instant,
    /// The longest wait that has ended since the last sample of the CPU pressure.
    longest_delay: Duration,
    /// That of the runtime at that sample.
    lateness: Lateness,
}

impl Lane {
    fn release_all_units(&mut self, resource: Resource) {
        (self.generation, self.old_unit_count) = (self.generation + 1, 0);
        self.queue.release_all_units(match resource {
            Resource::Turn => self.lateness.scale_turn_capacity(self.capacity),
            _ => self.capacity,
        });
    }

    fn create_refusal(&self, resource: Resource, tenant: TenantId, delay: Duration) -> Refusal {
        let scope = match 2 * self.queue.count_tenant_waiters(tenant) > self.queue.count_waiters() {
            true => LimitScope::Tenant,
            false => LimitScope::Server,
        };
        Refusal {
            cause: RefusalCause::Queue(resource),
            scope,
            delay,
        }
    }
}

type Lanes = [Lane; Resource::ALL.len()];

pub(crate) struct Scheduler {
    lanes: Mutex<Lanes>,
    /// Whether each lane has enough waiters to refuse a request. Reading it takes no lock.
    long_queues: [AtomicBool; Resource::ALL.len()],
    worker_count: u32,
    turn_awaited: Notify,
    core_awaited: Notify,
    idle_period_ended: Notify,
}

impl Scheduler {
    pub fn for_server() -> Arc<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let worker_count =
            Handle::try_current().map_or(1, |runtime| runtime.metrics().num_workers());
        Self::new(core_count, worker_count.min(core_count))
    }

    fn new(core_count: usize, worker_count: usize) -> Arc<Self> {
        let create_lane = |resource: Resource| {
            let (core_count, delay_control) = match resource {
                Resource::Turn => {
                    let control = DelayControl::new(worker_count, 512 * worker_count.min(2));
                    (worker_count, control.with_max_short_delay(MAX_TURN_DELAY))
                }
                Resource::Pass => (worker_count, DelayControl::new(worker_count, 0)),
                _ => (
                    core_count,
                    DelayControl::new(core_count, 3 * core_count.min(16)),
                ),
            };
            let capacity = resource.get_capacity(core_count as u64);
            Lane {
                queue: FairQueue::new(capacity),
                capacity,
                delay_control,
                generation: 0,
                period: 0,
                old_unit_count: 0,
                last_arrival: Instant::now(),
                longest_delay: Duration::ZERO,
                lateness: Lateness::default(),
            }
        };
        Arc::new(Self {
            lanes: Resource::ALL.map(create_lane).into(),
            long_queues: Default::default(),
            worker_count: worker_count as u32,
            turn_awaited: Notify::new(),
            core_awaited: Notify::new(),
            idle_period_ended: Notify::new(),
        })
    }

    fn create_permit(self: &Arc<Self>, lane: &Lane, resource: Resource, demand: Demand) -> Permit {
        Permit {
            scheduler: (resource != Resource::Turn).then(|| self.clone()),
            resource,
            tenant: demand.tenant,
            unit_count: demand.unit_count,
            generation: lane.generation,
            period: lane.period,
        }
    }

    pub fn has_long_queue(&self, resource: Resource) -> bool {
        self.long_queues[resource as usize].load(Relaxed)
    }

    fn publish_queue_length(&self, lane: &Lane, resource: Resource) {
        let is_short = lane
            .delay_control
            .is_short_queue(lane.queue.count_waiters());
        self.long_queues[resource as usize].store(!is_short, Relaxed);
    }

    /// Fails if `demand` would wait too long for `resource`. It takes nothing.
    pub fn check_delay(&self, resource: Resource, demand: Demand) -> Result<(), Refusal> {
        let lane = &mut self.lanes.lock()[resource as usize];
        let waiter_count = lane.queue.count_competing_waiters(demand.tenant);
        let cost_ahead = lane.queue.predict_cost_ahead(demand);
        (lane
            .delay_control
            .check_arrival(cost_ahead, waiter_count, Instant::now()))
        .map_err(|delay| lane.create_refusal(resource, demand.tenant, delay))
    }

    pub fn try_acquire(
        self: &Arc<Self>,
        resource: Resource,
        demand: Demand,
    ) -> Result<Permit, LimitScope> {
        let lane = &mut self.lanes.lock()[resource as usize];
        let demand = lane.lateness.scale_demand(resource, demand);
        lane.queue.try_acquire(demand.tenant, demand.unit_count)?;
        Ok(self.create_permit(lane, resource, demand))
    }

    /// Like `try_acquire`, with the error for a client. `activity` is what the holders do.
    pub fn acquire_or_refuse(
        self: &Arc<Self>,
        resource: Resource,
        demand: Demand,
        activity: &str,
    ) -> Result<Permit, RequestError> {
        self.try_acquire(resource, demand).map_err(|scope| {
            let message = format!("too many requests are {activity} {}", describe_scope(scope));
            report_overload(resource.get_name(), scope, message)
        })
    }

    /// Waits for `demand`. It fails only if `may_refuse` is set, and the resource stays overloaded.
    pub async fn acquire(
        self: &Arc<Self>,
        resource: Resource,
        demand: Demand,
        may_refuse: bool,
    ) -> Result<Permit, Refusal> {
        let queued_at = Instant::now();
        let receiver = {
            let lane = &mut self.lanes.lock()[resource as usize];
            let scaled_demand = lane.lateness.scale_demand(resource, demand);
            let gap = queued_at - std::mem::replace(&mut lane.last_arrival, queued_at);
            if resource == Resource::Turn && gap >= PRESSURE_SAMPLE_PERIOD {
                self.idle_period_ended.notify_one();
            }
            if resource == Resource::Turn
                && gap > lane.lateness.get_idle_gap()
                && lane.queue.count_waiters() == 0
            {
                lane.release_all_units(resource);
            }
            if lane
                .queue
                .try_acquire(demand.tenant, scaled_demand.unit_count)
                .is_ok()
            {
                return Ok(self.create_permit(lane, resource, scaled_demand));
            }
            let (sender, receiver) = oneshot::channel();
            lane.queue.push_waiter(
                demand,
                Waiter {
                    sender,
                    queued_at,
                    may_refuse,
                },
            );
            lane.delay_control.record_wait(queued_at);
            self.publish_queue_length(lane, resource);
            receiver
        };
        match resource {
            Resource::Turn => self.turn_awaited.notify_one(),
            Resource::Core => self.core_awaited.notify_one(),
            _ => {}
        }
        let result = receiver.await.expect("every waiter is answered");
        metrics::histogram!("pagefill_queue_delay_seconds", "limit" => resource.get_name())
            .record(queued_at.elapsed());
        result
    }

    /// Like `acquire`, for work that cannot be refused any more.
    pub async fn wait_for_permit(self: &Arc<Self>, resource: Resource, demand: Demand) -> Permit {
        (self.acquire(resource, demand, false).await).expect("it may not be refused")
    }

    fn grant_waiters(self: &Arc<Self>, mut lanes: MutexGuard<Lanes>, resource: Resource) {
        let lane = &mut lanes[resource as usize];
        if lane.queue.count_waiters() == 0 {
            return;
        }
        let (now, mut answers) = (Instant::now(), Vec::new());
        while let Some((demand, waiter)) = lane.queue.pop_waiter() {
            let (delay, waiter_count) = (now - waiter.queued_at, lane.queue.count_waiters());
            lane.longest_delay = lane.longest_delay.max(delay);
            if waiter.sender.is_closed() {
                lane.queue.release_units(demand.tenant, demand.unit_count);
            } else if waiter.may_refuse && lane.delay_control.should_drop(delay, waiter_count) {
                lane.queue.release_units(demand.tenant, demand.unit_count);
                answers.push((
                    waiter.sender,
                    Err(lane.create_refusal(resource, demand.tenant, delay)),
                ));
            } else {
                // The runtime's delay has changed during the wait.
                let scaled_demand = lane.lateness.scale_demand(resource, demand);
                (lane.queue).resize_grant(demand, scaled_demand.unit_count);
                lane.delay_control.record_grant(demand.cost, delay, now);
                answers.push((
                    waiter.sender,
                    Ok(self.create_permit(lane, resource, scaled_demand)),
                ));
            }
        }
        if lane.queue.count_waiters() == 0 {
            lane.delay_control.record_empty_queue();
        }
        self.publish_queue_length(lane, resource);
        // A permit that nobody receives takes the lock.
        drop(lanes);
        for (sender, answer) in answers {
            _ = sender.send(answer);
        }
    }

    fn has_waiters(&self, resource: Resource) -> bool {
        self.lanes.lock()[resource as usize].queue.count_waiters() > 0
    }

    fn revoke_permits(self: &Arc<Self>, resource: Resource) {
        let mut lanes = self.lanes.lock();
        lanes[resource as usize].release_all_units(resource);
        self.grant_waiters(lanes, resource);
    }

    /// Ends each turn for which a request waits.
    pub async fn run_turns(self: Arc<Self>) {
        loop {
            self.turn_awaited.notified().await;
            while self.has_waiters(Resource::Turn) {
                wait_for_next_turn().await;
                self.revoke_permits(Resource::Turn);
            }
        }
    }

    /// Samples how late a timer is, and how long requests wait for a turn or a core.
    pub async fn run_pressure_sampling(&self, pressure: &CpuPressure) {
        loop {
            let (started_at, initial_cpu_time) = (Instant::now(), read_cpu_time());
            let due_at = started_at + PRESSURE_SAMPLE_INTERVAL + TIMER_GRANULARITY;
            sleep(PRESSURE_SAMPLE_INTERVAL).await;
            // A timer's task may run before those that were ready earlier.
            wait_for_ready_tasks().await;
            pressure.record_delay(due_at.elapsed());
            let cpu_share = (read_cpu_time().saturating_sub(initial_cpu_time))
                .div_duration_f64(started_at.elapsed() * self.worker_count);
            let task_delay = pressure.get_delay();
            let lateness = Lateness {
                task_delay,
                cpu_time: task_delay.mul_f64(cpu_share.min(1.0)),
            };
            let (queue_delay, last_arrival) = {
                let mut lanes = self.lanes.lock();
                let [turn_delay, core_delay, pass_delay] =
                    [Resource::Turn, Resource::Core, Resource::Pass].map(|resource| {
                        std::mem::take(&mut lanes[resource as usize].longest_delay)
                    });
                (lanes.iter_mut()).for_each(|lane| lane.lateness = lateness);
                let last_arrival = lanes[Resource::Turn as usize].last_arrival;
                // Any request also waits for the runtime at least three times.
                let delays = [turn_delay, core_delay, pass_delay, 3 * task_delay];
                pressure.record_longest_wait(delays.into_iter().max().unwrap_or_default());
                (turn_delay.max(core_delay), last_arrival)
            };
            pressure.record_queue_delay(queue_delay);
            if last_arrival.elapsed() >= PRESSURE_SAMPLE_PERIOD && !pressure.is_high() {
                self.idle_period_ended.notified().await;
            }
        }
    }

    pub async fn run_core_expiry(self: Arc<Self>) {
        loop {
            self.core_awaited.notified().await;
            while self.has_waiters(Resource::Core) {
                {
                    let lane = &mut self.lanes.lock()[Resource::Core as usize];
                    (lane.period, lane.old_unit_count) =
                        (lane.period + 1, lane.queue.count_used_units());
                }
                sleep(CORE_LEASE_DURATION).await;
                if self.lanes.lock()[Resource::Core as usize].old_unit_count > 0 {
                    self.revoke_permits(Resource::Core);
                }
            }
        }
    }
}

/// Lets the runtime poll its sockets, and run the tasks that are ready.
async fn wait_for_next_turn() {
    // The runtime polls its sockets before it resumes this task, but may resume it first.
    yield_now().await;
    wait_for_ready_tasks().await;
}

/// Moves the task to the end of its worker's run queue.
async fn wait_for_ready_tasks() {
    let mut has_yielded = false;
    let poll = |context: &mut std::task::Context| match std::mem::replace(&mut has_yielded, true) {
        true => std::task::Poll::Ready(()),
        false => {
            context.waker().wake_by_ref();
            std::task::Poll::Pending
        }
    };
    std::future::poll_fn(poll).await
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    fn create_demand(tenant: TenantId, unit_count: u64) -> Demand {
        let cost = Duration::from_micros(unit_count);
        Demand {
            tenant,
            unit_count,
            cost,
            is_urgent: false,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neighbour_passes_the_backlog_of_a_busy_tenant() {
        let (scheduler, order) = (Scheduler::new(1, 1), Mutex::new(Vec::new()));
        tokio::spawn(scheduler.clone().run_turns());
        let send_request = async |tenant| {
            scheduler
                .wait_for_permit(Resource::Turn, create_demand(tenant, 50))
                .await;
            order.lock().push(tenant);
        };
        join_all([1; 20].into_iter().chain([2]).map(send_request)).await;
        assert_eq!(order.lock().iter().position(|tenant| *tenant == 2), Some(3));
    }

    #[tokio::test(start_paused = true)]
    async fn pressure_is_high_only_while_requests_wait_for_a_core() {
        let (scheduler, pressure) = (Scheduler::new(1, 1), CpuPressure::default());
        let run_request = async |_| {
            (scheduler.wait_for_permit(Resource::Turn, create_demand(1, 1))).await;
            let _core = (scheduler.wait_for_permit(Resource::Core, create_demand(1, 1))).await;
            sleep(Duration::from_millis(5)).await;
        };
        let check_pressure = async {
            for (request_count, is_high_expected) in [(1, false), (20, true), (1, false)] {
                sleep(2 * PRESSURE_SAMPLE_PERIOD).await;
                join_all((0..request_count).map(run_request)).await;
                assert_eq!(pressure.is_high(), is_high_expected, "{request_count}");
            }
        };
        tokio::select! {
            () = scheduler.run_pressure_sampling(&pressure) => unreachable!(),
            () = check_pressure => {}
        }
    }

    #[tokio::test(start_paused = true)]
    async fn waiter_takes_the_units_of_the_lateness_at_its_grant() {
        let scheduler = Scheduler::new(1, 1);
        let acquire = |tenant| {
            let demand = Demand {
                is_urgent: true,
                ..create_demand(tenant, 1)
            };
            Box::pin(scheduler.wait_for_permit(Resource::Pass, demand))
        };
        let first_permit = acquire(0).await;
        let mut waits = Vec::from_iter((1..10).map(acquire));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));
        scheduler.lanes.lock()[Resource::Pass as usize]
            .lateness
            .task_delay = Duration::from_millis(6);
        drop(first_permit);
        assert_eq!(
            Vec::from_iter(waits.iter_mut().filter_map(FutureExt::now_or_never)).len(),
            4
        );
    }

    #[tokio::test(start_paused = true)]
    async fn spaced_arrivals_wait_for_a_turn_only_on_a_late_runtime() {
        for (delay_ms, expected_count) in [(0, 100), (50, 1)] {
            let scheduler = Scheduler::new(1, 1);
            scheduler.lanes.lock()[Resource::Turn as usize]
                .lateness
                .task_delay = Duration::from_millis(delay_ms);
            let mut grant_count = 0;
            for tenant in 0..100 {
                sleep(Duration::from_millis(1)).await;
                let wait = scheduler.wait_for_permit(Resource::Turn, create_demand(tenant, 100));
                grant_count += usize::from(wait.now_or_never().is_some());
            }
            assert_eq!(grant_count, expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_holder_loses_its_core_and_cannot_release_another() {
        let (scheduler, started_at) = (Scheduler::new(1, 1), Instant::now());
        tokio::spawn(scheduler.clone().run_core_expiry());
        let acquire = || scheduler.wait_for_permit(Resource::Core, create_demand(1, 1));
        let stuck_permit = acquire().await;
        let next_permit = acquire().await;
        assert_eq!(started_at.elapsed(), CORE_LEASE_DURATION);
        drop(stuck_permit);
        // This waiter leaves, and takes nothing with it.
        assert!(acquire().now_or_never().is_none());
        drop(next_permit);
        assert!(acquire().now_or_never().is_some());
    }
}
