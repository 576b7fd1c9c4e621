//! Admission of requests: one fair queue for each lane, and windows for large reads.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_runtime::CpuPressure;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::{
    Priority, StoreClock, Tuning,
    baseline::Sampling,
    congestion::{CongestionControl, MINIMUM_PART_BYTES},
    fair_queue::{FairQueue, Ticket},
    miss_control::MissControl,
    request::Operation,
    slow_paths::SlowPaths,
    token_bucket::TokenBucket,
};

/// Requests up to this size are too small to build a queue on a link.
pub(crate) const SMALL_REQUEST_BYTES: u64 = 64 << 10;
const UPLOAD_BYTES: u64 = 16 << 20;
/// Up to this many bytes of blocked requests do not count against the prefetch or the upload window.
const MAXIMUM_BYPASSED_BYTES: u64 = 128 << 20;
/// While both lanes wait, `Maintenance` has this many bytes in flight for each byte of `Fill`.
const MAINTENANCE_WEIGHT: u64 = 4;
/// Covers the serial round trips of a cold request.
const YIELD_DURATION: Duration = Duration::from_millis(400);
/// For this long after a peer's failure, latency says nothing about idle links, and a busy
/// tenant gets a window before any queue is seen.
const FAILOVER_BURST_DURATION: Duration = Duration::from_secs(5);
/// Repeated yields may take this many seconds at once, and then this share of the time.
const YIELD_BUDGET: (f64, f64) = (2.0, 0.5);
/// Like `YIELD_BUDGET`, for the time in which fills wait for working sets.
const FILL_HOLD_BUDGET: (f64, f64) = (10.0, 0.5);
/// A timer's lateness up to this does not lower the fill's rate below its cap.
const TIMER_LATENESS: Duration = Duration::from_millis(4);
/// Raises the target of miss windows while this server has background reads. The queue is then
/// probably that of the fills, which shrink by themselves.
const BACKGROUND_ALLOWANCE: f64 = 0.05;
/// A measured latency includes this many waits of a ready task: to send the request and to receive the reply.
const TASK_WAIT_COUNT: u32 = 2;
/// While requests wait for the CPU, background reads have this rate, which takes about a tenth of a core.
const PRESSURE_BYTES_PER_S: f64 = 12e6;
/// A request takes as much CPU time as this many bytes do.
const REQUEST_OVERHEAD_BYTES: u64 = 32 << 10;

/// A queue with its own connection limit, so that no lane can exhaust another's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    Read,
    Write,
    /// Membership and leases depend on listings, so these do not wait behind a burst of opens.
    List,
    Prefetch,
    Maintenance,
    Fill,
    /// Large background writes. They use the other direction of the link.
    Upload,
    /// Background requests that are small, of unknown size, or `Bulk`.
    Unmetered,
}

impl Lane {
    /// In the order of the variants.
    const REQUEST_LIMITS: [usize; 8] = [512, 512, 64, 384, 128, 384, 32, 128];

    pub fn select(priority: Priority, operation: Operation, size: u64) -> Self {
        let is_large = size > SMALL_REQUEST_BYTES;
        match (priority, operation) {
            (Priority::Prefetch, Operation::Get) if is_large => Self::Prefetch,
            (_, Operation::Get) if priority.is_foreground() => Self::Read,
            (_, Operation::List) if priority.is_foreground() => Self::List,
            _ if priority.is_foreground() => Self::Write,
            (Priority::Bulk, _) => Self::Unmetered,
            (Priority::Fill, Operation::Get) if size > 0 => Self::Fill,
            (_, Operation::Get) if size > 0 => Self::Maintenance,
            _ if is_large => Self::Upload,
            _ => Self::Unmetered,
        }
    }

    /// Returns whether the task that makes room also admits the waiters. In the other lanes each
    /// waiter wakes the next, so they admit only a few requests for each pass of a busy runtime.
    fn admits_for_waiters(self) -> bool {
        self <= Self::List
    }

    /// Returns whether a window governs this lane, so that its reads are divided.
    pub fn has_window(self) -> bool {
        (Self::Prefetch..=Self::Fill).contains(&self)
    }
}

/// What a lane had in flight when it admitted a request, that request included.
pub(crate) struct Load {
    pub request_count: usize,
    pub bytes: u64,
    pub tenant_bytes: u64,
    pub is_failover: bool,
    pub is_write: bool,
    /// Whether recent replies to this server came from behind a queue that doubles their
    /// latency, or this is one of the large reads that build such a queue in a failover.
    pub expects_long_queue: bool,
    /// Whether the link has a long queue, or a copy of this read would probably help to build one.
    pub is_link_contended: bool,
    /// The latency of the tenant's latest reply if that came from behind a queue, or else zero.
    pub path_latency: Duration,
    /// What the server's own waits for the CPU add to a request's latency.
    pub cpu_delay: Duration,
}

/// A request that counts as in flight, until a `Permit` takes it over.
struct Admission {
    size: u64,
    cost: u64,
    /// The tenant sends nothing else in the lane for this long.
    pause: Option<Duration>,
    load: Load,
}

/// What a `Waiter` shares with its queue.
#[derive(Default)]
pub(crate) struct WaiterSlot {
    size: u64,
    notify: Notify,
    admission: Mutex<Option<Admission>>,
}

struct State {
    queues: [FairQueue; Lane::REQUEST_LIMITS.len()],
    congestion: CongestionControl,
    misses: MissControl,
    slow_paths: SlowPaths,
    cpu_pressure: Arc<CpuPressure>,
    tuning: Tuning,
    /// The end of the pause after a request that exceeded the background window.
    next_background_at: Instant,
    /// When `PRESSURE_BYTES_PER_S` allows the next background read.
    next_cpu_slot_at: Instant,
    /// When the cap on the fill's rate allows the next read.
    next_fill_at: Instant,
    yield_until: Instant,
    yield_seconds: TokenBucket,
    fill_hold_until: Instant,
    fill_hold_seconds: TokenBucket,
    /// When this server last learned of a peer's failure.
    failed_at: Option<Instant>,
    /// The `Maintenance` reads that were admitted since the last `Fill` read.
    maintenance_streak: u64,
}

impl State {
    fn get_queue(&self, lane: Lane) -> &FairQueue {
        &self.queues[lane as usize]
    }

    fn has_failure_within(&self, duration: Duration) -> bool {
        (self.failed_at).is_some_and(|failed_at| failed_at.elapsed() < duration)
    }

    fn get_cpu_delay(&self) -> Duration {
        TASK_WAIT_COUNT * self.cpu_pressure.get_delay()
    }

    /// Returns the store's part of a measured `latency`. The rest is an estimate, and so never
    /// takes it below the baseline.
    fn remove_cpu_delay(&self, latency: Duration) -> Duration {
        let minimum = latency.min(self.congestion.get_baseline_latency());
        latency.saturating_sub(self.get_cpu_delay()).max(minimum)
    }

    fn count_background_bytes(&self) -> u64 {
        self.get_queue(Lane::Maintenance).bytes_in_flight
            + self.get_queue(Lane::Fill).bytes_in_flight
    }

    /// Returns the time before which `lane` admits nothing.
    fn get_resume_time(&self, lane: Lane) -> Option<Instant> {
        let background_at =
            (self.yield_until.max(self.next_background_at)).max(self.next_cpu_slot_at);
        let resume_at = match lane {
            _ if self.tuning.scheduler_disabled => return None,
            Lane::Read | Lane::Write | Lane::List | Lane::Prefetch => return None,
            Lane::Maintenance => background_at,
            Lane::Fill => (background_at.max(self.next_fill_at)).max(self.fill_hold_until),
            Lane::Upload | Lane::Unmetered => self.yield_until,
        };
        (resume_at > Instant::now()).then_some(resume_at)
    }

    /// Returns whether `byte_count` bytes fill the window of `lane`, if that is `Prefetch` or `Upload`.
    fn fills_window(&self, lane: Lane, byte_count: u64) -> bool {
        match lane {
            _ if self.tuning.scheduler_disabled => false,
            Lane::Prefetch => byte_count as f64 >= self.congestion.get_prefetch_limit(),
            Lane::Upload => byte_count >= UPLOAD_BYTES,
            _ => false,
        }
    }

    fn is_window_full(&self, lane: Lane) -> bool {
        self.fills_window(lane, self.get_queue(lane).bytes_in_flight)
    }

    fn find_first_waiter(&self, lane: Lane) -> Option<(Ticket, &Arc<WaiterSlot>)> {
        (self.get_queue(lane)).find_first_waiter(self.is_window_full(lane))
    }

    /// Returns the bytes in flight of `lane`, without those that other requests may bypass.
    fn count_active_bytes(&self, lane: Lane) -> u64 {
        let queue = self.get_queue(lane);
        queue.bytes_in_flight - queue.blocked_bytes.min(MAXIMUM_BYPASSED_BYTES)
    }

    /// Returns whether the bytes in flight leave room for a request of `lane`.
    fn has_room(&mut self, lane: Lane) -> bool {
        let [prefetch, maintenance, fill] = [Lane::Prefetch, Lane::Maintenance, Lane::Fill]
            .map(|lane| self.get_queue(lane).bytes_in_flight);
        match lane {
            _ if self.tuning.scheduler_disabled => true,
            Lane::Prefetch | Lane::Upload => {
                !self.fills_window(lane, self.count_active_bytes(lane))
            }
            Lane::Maintenance | Lane::Fill => {
                // If requests go one at a time, the bytes in flight do not show the lanes' shares.
                let prefers_maintenance = match maintenance + fill {
                    0 => self.maintenance_streak < MAINTENANCE_WEIGHT,
                    _ => maintenance <= MAINTENANCE_WEIGHT * fill,
                };
                let preferred = match prefers_maintenance {
                    true => Lane::Maintenance,
                    false => Lane::Fill,
                };
                let has_turn = lane == preferred
                    || self.find_first_waiter(preferred).is_none()
                    || self.get_resume_time(preferred).is_some();
                let limit = self.congestion.get_background_limit(maintenance + fill);
                // One request may always be in flight, so that a scan does not starve the background.
                has_turn
                    && (maintenance + fill == 0 || ((prefetch + maintenance + fill) as f64) < limit)
            }
            _ => true,
        }
    }

    /// Counts a request for `size` bytes or, if `is_divisible`, for a part of them, as in flight.
    fn admit_request(
        &mut self,
        lane: Lane,
        flow_id: u64,
        size: u64,
        is_divisible: bool,
    ) -> Admission {
        let is_busy = lane == Lane::Read && self.misses.record_miss(flow_id, size);
        let (size, (cost, pause)) = match lane {
            _ if self.tuning.scheduler_disabled => (size, (size, None)),
            Lane::Maintenance | Lane::Fill => {
                self.charge_background_read(lane, flow_id, size, is_divisible)
            }
            Lane::Prefetch if is_divisible => {
                // The blocked requests may be in a queue on the link, which a large part would lengthen.
                let is_probe =
                    self.is_window_full(lane) && (self.get_queue(lane)).is_probe_required(flow_id);
                let size = match is_probe {
                    true => size.min(SMALL_REQUEST_BYTES),
                    false => divide_read(size, self.congestion.get_prefetch_part_bytes()),
                };
                (size, (size, None))
            }
            Lane::Read => (size, self.charge_miss(flow_id, size, is_busy)),
            _ => (size, (size, None)),
        };
        let is_link_contended = lane == Lane::Read
            && (self.misses.has_long_queue()
                || self.get_queue(lane).has_flow_window(flow_id)
                || (is_busy && (self.misses.has_queue() || self.congestion.is_recovering())));
        let expects_long_queue = self.misses.has_long_queue()
            || (lane == Lane::Read
                && size > SMALL_REQUEST_BYTES
                && self.has_failure_within(FAILOVER_BURST_DURATION));
        let is_failover = self.has_failure_within(YIELD_DURATION);
        let cpu_delay = self.get_cpu_delay();
        let queue = &mut self.queues[lane as usize];
        let load = Load {
            tenant_bytes: queue.record_send(flow_id, cost),
            request_count: queue.request_count,
            bytes: queue.bytes_in_flight,
            is_failover,
            is_write: lane == Lane::Write,
            is_link_contended,
            path_latency: self.slow_paths.get_delay(flow_id).latency,
            expects_long_queue,
            cpu_delay,
        };
        Admission {
            size,
            cost,
            pause,
            load,
        }
    }

    /// Returns the bytes that a miss occupies, and its tenant's pause. `is_busy` concerns that tenant.
    fn charge_miss(&mut self, flow_id: u64, size: u64, is_busy: bool) -> (u64, Option<Duration>) {
        let is_failover_burst = self.has_failure_within(FAILOVER_BURST_DURATION);
        let needs_window = is_busy
            && self.congestion.has_baseline()
            && (self.misses.has_queue() || is_failover_burst);
        self.queues[Lane::Read as usize].update_flow(flow_id, |flow| {
            if needs_window {
                self.misses.start_window(flow_id, flow);
            }
            let Some(window) = &flow.window else {
                return (size, None);
            };
            let charge = self
                .congestion
                .charge_limited_miss(size, window, is_failover_burst);
            // On a free link, the pause after a large read would only delay the tenant.
            let pause = charge.tenant_pause.filter(|_| self.misses.has_queue());
            flow.is_paused = pause.is_some();
            (charge.cost, pause)
        })
    }

    /// Returns the size of the request, the bytes that it occupies in the windows, and its tenant's pause.
    fn charge_background_read(
        &mut self,
        lane: Lane,
        flow_id: u64,
        size: u64,
        is_divisible: bool,
    ) -> (u64, (u64, Option<Duration>)) {
        let now = Instant::now();
        let tenant_count = self.get_queue(Lane::Maintenance).get_flow_count()
            + self.get_queue(Lane::Fill).get_flow_count();
        let (size, charge) = self.queues[lane as usize].update_flow(flow_id, |flow| {
            let congestion = &mut self.congestion;
            let window = congestion.prepare_tenant_window(&mut flow.window, tenant_count);
            let size = match is_divisible {
                true => divide_read(size, congestion.get_background_part_bytes(window)),
                false => size,
            };
            let charge = congestion.charge_background_read(size, window);
            flow.is_paused = charge.tenant_pause.is_some();
            (size, charge)
        });
        self.maintenance_streak = match lane {
            Lane::Fill => 0,
            _ => self.maintenance_streak + 1,
        };
        self.next_background_at = now + charge.server_pause.unwrap_or_default();
        if self.cpu_pressure.is_high() {
            // Timers are late then, which must not lower the rate further.
            let lateness = (now - self.next_cpu_slot_at).min(TIMER_LATENESS + self.get_cpu_delay());
            let cpu_bytes = (size + REQUEST_OVERHEAD_BYTES) as f64;
            let rate = self
                .cpu_pressure
                .scale_background_rate(PRESSURE_BYTES_PER_S);
            self.next_cpu_slot_at = now - lateness + Duration::from_secs_f64(cpu_bytes / rate);
        }
        if let Some(mb_per_s) = self.tuning.fill_mb_per_s.filter(|_| lane == Lane::Fill) {
            let interval = Duration::from_secs_f64((size as f64 / (mb_per_s * 1e6)).min(86_400.0));
            self.next_fill_at = now - (now - self.next_fill_at).min(TIMER_LATENESS) + interval;
        }
        (size, (charge.cost, charge.tenant_pause))
    }

    /// Admits or wakes the waiters whose admission can depend on a change in `lane`.
    fn notify_waiters(&mut self, lane: Lane) {
        if lane.admits_for_waiters() {
            while let Some((ticket, slot)) = self.find_first_waiter(lane) {
                let slot = slot.clone();
                let admission = self.admit_request(lane, ticket.flow_id, slot.size, false);
                self.queues[lane as usize].remove_waiter(ticket);
                *slot.admission.lock() = Some(admission);
                slot.notify.notify_one();
            }
            return;
        }
        let others = [Lane::Maintenance, Lane::Fill].into_iter();
        for lane in others.filter(|_| lane.has_window()).chain([lane]) {
            if let Some((_, slot)) = self.find_first_waiter(lane) {
                slot.notify.notify_one();
            }
        }
    }
}

/// Returns the size of the first of the equal parts, of about `part_bytes`, that make up `size`.
fn divide_read(size: u64, part_bytes: f64) -> u64 {
    size.div_ceil(((size as f64 / part_bytes).round() as u64).max(1))
}

#[derive(Clone)]
pub(crate) struct Scheduler(Arc<Mutex<State>>);

impl Scheduler {
    pub fn new(tuning: Tuning, clock: Arc<StoreClock>, cpu_pressure: Arc<CpuPressure>) -> Self {
        let now = Instant::now();
        let create_queue = |limit| match tuning.scheduler_disabled {
            true => FairQueue::new(usize::MAX),
            false => FairQueue::new(limit),
        };
        Self(Arc::new(Mutex::new(State {
            queues: Lane::REQUEST_LIMITS.map(create_queue),
            congestion: CongestionControl::new(clock),
            misses: MissControl::new(),
            slow_paths: SlowPaths::new(),
            cpu_pressure,
            tuning,
            next_background_at: now,
            next_cpu_slot_at: now,
            next_fill_at: now,
            yield_until: now,
            yield_seconds: TokenBucket::new(YIELD_BUDGET.0, YIELD_BUDGET.1),
            fill_hold_until: now,
            fill_hold_seconds: TokenBucket::new(FILL_HOLD_BUDGET.0, FILL_HOLD_BUDGET.1),
            failed_at: None,
            maintenance_streak: 0,
        })))
    }

    /// Queues a request for `size` bytes of tenant `flow_id`.
    pub fn enqueue_request(&self, lane: Lane, flow_id: u64, size: u64) -> Waiter {
        let slot = Arc::new(WaiterSlot {
            size,
            ..WaiterSlot::default()
        });
        let state = &mut *self.0.lock();
        let queue = &mut state.queues[lane as usize];
        let ticket = queue.insert_waiter(flow_id, size, slot.clone());
        let latency = state.slow_paths.get_delay(flow_id).wait;
        if !latency.is_zero() {
            queue.update_flow(flow_id, |flow| flow.latency = flow.latency.max(latency));
        }
        if lane.admits_for_waiters() {
            state.notify_waiters(lane);
        }
        Waiter {
            scheduler: self.clone(),
            lane,
            ticket,
            slot,
        }
    }

    /// Returns since when the requests of tenant `flow_id` in `lane` have had no reply, if one is overdue.
    pub fn find_stall_start(&self, lane: Lane, flow_id: u64) -> Option<Instant> {
        self.0.lock().get_queue(lane).find_stall_start(flow_id)
    }

    pub fn is_flow_slow(&self, lane: Lane, flow_id: u64) -> bool {
        self.0.lock().get_queue(lane).is_flow_slow(flow_id)
    }

    pub fn has_foreground_request(&self, flow_id: u64) -> bool {
        let state = self.0.lock();
        [Lane::Read, Lane::Write, Lane::List]
            .into_iter()
            .any(|lane| state.get_queue(lane).has_flow(flow_id))
    }

    pub fn is_link_scarce(&self) -> bool {
        let state = self.0.lock();
        state.congestion.is_recovering() && state.misses.has_had_queue()
    }

    pub fn count_bytes_in_flight(&self, lane: Lane) -> u64 {
        self.0.lock().get_queue(lane).bytes_in_flight
    }

    pub fn set_fill_rank(&self, flow_id: u64, rank: i8) {
        let mut state = self.0.lock();
        state.queues[Lane::Fill as usize].set_flow_rank(flow_id, rank);
        state.notify_waiters(Lane::Fill);
    }

    pub fn get_prefetch_window_bytes(&self) -> u64 {
        self.0.lock().congestion.get_prefetch_limit() as u64
    }

    pub fn get_background_window_bytes(&self) -> u64 {
        let state = self.0.lock();
        match state.tuning.scheduler_disabled {
            true => u32::MAX.into(),
            false => state.congestion.get_background_window_bytes() as u64,
        }
    }

    pub fn set_server_count(&self, server_count: usize) {
        self.0.lock().congestion.set_server_count(server_count);
    }

    pub fn yield_background(&self, is_failover: bool) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let end = now + YIELD_DURATION;
        let extension = end - state.yield_until.max(now);
        if state.yield_seconds.take_tokens(extension.as_secs_f64()) {
            state.yield_until = end;
        }
        if is_failover {
            state.failed_at = Some(now);
            state.congestion.start_recovery();
        }
    }

    /// Holds `Fill` reads back after a peer's failure, until it is dropped. The window then has only
    /// `Maintenance` reads, whose higher target takes the shared link from other servers' fills too.
    pub async fn hold_fills(&self) -> std::convert::Infallible {
        loop {
            // A load that ends sooner costs the fills nothing.
            tokio::time::sleep(YIELD_DURATION / 2).await;
            let (mut state, now) = (self.0.lock(), Instant::now());
            let end = now + YIELD_DURATION;
            let extension = end - state.fill_hold_until.max(now);
            if state.congestion.is_recovering()
                && state.fill_hold_seconds.take_tokens(extension.as_secs_f64())
            {
                state.fill_hold_until = end;
            }
        }
    }

    /// Classifies a read that is sent now.
    pub fn plan_sampling(&self) -> Sampling {
        let mut state = self.0.lock();
        let bytes_in_flight = state.queues.iter().map(|queue| queue.bytes_in_flight).sum();
        let is_failover_burst = state.has_failure_within(FAILOVER_BURST_DURATION);
        (state.congestion).plan_sampling(bytes_in_flight, is_failover_burst)
    }

    /// Reports the first-byte latency of any attempt to read.
    pub fn record_latency(&self, latency: Duration, sampling: Sampling) {
        let mut state = self.0.lock();
        let latency = state.remove_cpu_delay(latency);
        if let Some(inflation) = state.congestion.compute_inflation(latency) {
            state.misses.record_latency(latency, inflation);
        }
        state.congestion.record_latency(latency, sampling);
    }
}

/// An entry in a queue. Dropping it removes the entry.
pub(crate) struct Waiter {
    scheduler: Scheduler,
    lane: Lane,
    ticket: Ticket,
    slot: Arc<WaiterSlot>,
}

impl Waiter {
    /// Waits until `size` bytes may be requested or, if `is_divisible`, a part of them.
    pub async fn acquire_permit(&self, size: u64, is_divisible: bool) -> Permit {
        let notify = &self.slot.notify;
        while self.lane.admits_for_waiters() {
            if let Some(admission) = self.slot.admission.lock().take() {
                return self.create_permit(admission);
            }
            notify.notified().await;
        }
        loop {
            let resume_at = {
                let mut state = self.scheduler.0.lock();
                let first = state.find_first_waiter(self.lane);
                let is_first = first.is_some_and(|(ticket, _)| ticket == self.ticket);
                let resume_at = state.get_resume_time(self.lane).filter(|_| is_first);
                if is_first && resume_at.is_none() && state.has_room(self.lane) {
                    let admission =
                        state.admit_request(self.lane, self.ticket.flow_id, size, is_divisible);
                    state.notify_waiters(self.lane);
                    return self.create_permit(admission);
                }
                resume_at
            };
            match resume_at {
                Some(time) => _ = tokio::time::timeout_at(time, notify.notified()).await,
                None => notify.notified().await,
            }
        }
    }

    fn create_permit(&self, admission: Admission) -> Permit {
        self.schedule_resumption(admission.pause);
        Permit {
            scheduler: self.scheduler.clone(),
            lane: self.lane,
            flow_id: self.ticket.flow_id,
            size: admission.size,
            cost: admission.cost,
            is_blocked: AtomicBool::new(false),
            load: admission.load,
        }
    }

    /// Ends the flow's pause after `pause`, if there is one.
    fn schedule_resumption(&self, pause: Option<Duration>) {
        let Some(pause) = pause else { return };
        let (scheduler, lane, flow_id) = (self.scheduler.clone(), self.lane, self.ticket.flow_id);
        tokio::spawn(async move {
            tokio::time::sleep(pause).await;
            let mut state = scheduler.0.lock();
            state.queues[lane as usize].update_flow(flow_id, |flow| flow.is_paused = false);
            state.notify_waiters(lane);
        });
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut state = self.scheduler.0.lock();
        let (queue, flow_id) = (&mut state.queues[self.lane as usize], self.ticket.flow_id);
        queue.remove_waiter(self.ticket);
        if let Some(admission) = self.slot.admission.lock().take() {
            queue.update_flow(flow_id, |flow| flow.is_paused &= admission.pause.is_none());
            queue.record_completion(flow_id, admission.cost);
        }
        state.notify_waiters(self.lane);
    }
}

/// The right to have one request in flight, with its hedges and retries. Dropping it admits the next.
pub(crate) struct Permit {
    scheduler: Scheduler,
    lane: Lane,
    flow_id: u64,
    pub size: u64,
    cost: u64,
    /// Whether `cost` is in the queue's `blocked_bytes`. It changes under the scheduler's lock.
    is_blocked: AtomicBool,
    pub load: Load,
}

impl Permit {
    /// Reports the latency of the attempt that ended the call.
    pub fn record_reply(&self, latency: Duration) {
        let state = &mut *self.scheduler.0.lock();
        let latency = state.remove_cpu_delay(latency);
        state.slow_paths.record_wait(self.flow_id, latency, true);
        let latency = state.slow_paths.get_delay(self.flow_id).wait;
        state.queues[self.lane as usize].update_flow(self.flow_id, |flow| {
            flow.is_responsive = latency.is_zero() && !self.is_blocked.load(Relaxed);
            (flow.latency, flow.stalled_since, flow.throttle_streak) = (latency, None, None)
        });
    }

    /// Reports that an attempt has failed or stalled, so that other tenants' requests may bypass this one.
    pub fn mark_blocked(&self) {
        let mut state = self.scheduler.0.lock();
        let queue = &mut state.queues[self.lane as usize];
        if !self.is_blocked.swap(true, Relaxed) {
            queue.blocked_bytes += self.cost;
        }
        queue.update_flow(self.flow_id, |flow| flow.is_responsive = false);
        if state.is_window_full(self.lane) {
            state.notify_waiters(self.lane);
        }
    }

    /// Reports that the call has had no reply in `duration`. The caller's retry then starts behind a lower limit.
    pub fn record_timeout(&self, duration: Duration) {
        (self.scheduler.0.lock().slow_paths).record_wait(self.flow_id, duration, false);
    }

    /// Reports that no attempt has made progress since `progressed_at`.
    pub fn record_stall(&self, progressed_at: Instant) {
        let mut state = self.scheduler.0.lock();
        state.queues[self.lane as usize].update_flow(self.flow_id, |flow| {
            flow.latency = flow.latency.max(progressed_at.elapsed());
            flow.stalled_since.get_or_insert_with(Instant::now);
        });
    }

    pub fn record_throttle(&self, is_read: bool) {
        let mut state = self.scheduler.0.lock();
        state.queues[self.lane as usize].record_throttle(self.flow_id);
        if is_read {
            state.congestion.record_throttle();
        }
        // The lower limit can make an unrestricted flow's waiter the first.
        state.notify_waiters(self.lane);
    }

    /// Returns whether a throttled request must release this permit and queue for its retry.
    pub fn is_requeue_required(&self) -> bool {
        !(self.scheduler.0.lock().get_queue(self.lane)).has_restricted_capacity()
    }

    /// Reports the first-byte latency of the read to the windows that govern it. During a scan,
    /// the background's windows keep their size.
    pub fn record_first_byte(&self, latency: Duration) {
        let state = &mut *self.scheduler.0.lock();
        let latency = state.remove_cpu_delay(latency);
        if self.lane == Lane::Read && !state.tuning.scheduler_disabled {
            let allowance = BACKGROUND_ALLOWANCE * f64::from(state.count_background_bytes() > 0);
            let inflation =
                (state.congestion.compute_inflation(latency)).map(|value| value - allowance);
            state.queues[self.lane as usize].update_flow(self.flow_id, |flow| match inflation {
                Some(value) => {
                    (state.misses).update_window(self.flow_id, flow, self.size, latency, value)
                }
                None => flow.window = None,
            });
            state.notify_waiters(self.lane);
        }
        if !self.lane.has_window() {
            return;
        }
        let (background_bytes, prefetch_bytes) = (
            state.count_background_bytes(),
            state.get_queue(Lane::Prefetch).bytes_in_flight,
        );
        if self.lane == Lane::Prefetch {
            let active_bytes = state.count_active_bytes(self.lane);
            (state.congestion).record_prefetch_reply(self.size, latency, active_bytes);
        } else if prefetch_bytes <= background_bytes {
            let is_fill = self.lane == Lane::Fill;
            let has_floor = state.congestion.has_maintenance_floor(is_fill, latency);
            let inflation = (state.congestion).record_background_reply(
                self.size,
                latency,
                background_bytes,
                is_fill,
            );
            state.queues[self.lane as usize].update_flow(self.flow_id, |flow| {
                if let Some((window, inflation)) = flow.window.as_mut().zip(inflation) {
                    window.record_inflation(self.size, inflation, flow.bytes_in_flight);
                    window.raise_to(MINIMUM_PART_BYTES * f64::from(has_floor));
                }
            });
        }
        state.notify_waiters(self.lane);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.scheduler.0.lock();
        let queue = &mut state.queues[self.lane as usize];
        queue.blocked_bytes -= self.cost * u64::from(self.is_blocked.load(Relaxed));
        queue.record_completion(self.flow_id, self.cost);
        state.notify_waiters(self.lane);
    }
}
