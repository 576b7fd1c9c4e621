//! Admission of requests: one queue for each lane, fair among tenants.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::{
    Priority, Tuning,
    baseline::Sampling,
    congestion::{Admission, CongestionControl, Traffic},
    fair_queue::{FairQueue, Ticket},
    window::advance_deadline,
};

/// Requests up to this size are too small to build a queue on a link.
pub(crate) const SMALL_REQUEST_BYTES: u64 = 64 << 10;
const UPLOAD_BYTES: u64 = 16 << 20;
/// While both lanes wait, `Upkeep` is admitted this many bytes for each byte of `Fill`.
const UPKEEP_WEIGHT: i64 = 4;

/// A queue with its own connection limit, so that no lane can exhaust another's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Urgent,
    Prefetch,
    /// Small prefetch requests, which bypass the window.
    SmallPrefetch,
    /// Small background writes and reads of unknown size, which bypass the window.
    Small,
    Upkeep,
    Fill,
    /// Large background writes. They use the other direction of the link.
    Upload,
    Bulk,
}

impl Lane {
    const COUNT: usize = Self::Bulk as usize + 1;

    pub fn select(priority: Priority, size: u64, is_write: bool) -> Self {
        match priority {
            Priority::Critical
            | Priority::Urgent
            | Priority::PipelinedCommit
            | Priority::Commit => Self::Urgent,
            Priority::Prefetch if is_write || size <= SMALL_REQUEST_BYTES => Self::SmallPrefetch,
            Priority::Prefetch => Self::Prefetch,
            Priority::Bulk => Self::Bulk,
            Priority::Fill if !is_write && size > 0 => Self::Fill,
            Priority::Upkeep if !is_write && size > 0 => Self::Upkeep,
            _ if size <= SMALL_REQUEST_BYTES => Self::Small,
            _ => Self::Upload,
        }
    }

    fn get_connection_limit(self) -> usize {
        match self {
            Self::Urgent => 512,
            Self::Prefetch | Self::SmallPrefetch | Self::Fill => 192,
            Self::Small | Self::Upkeep | Self::Bulk => 64,
            Self::Upload => 16,
        }
    }

    /// Returns the window that governs this lane, if any.
    pub fn get_traffic(self) -> Option<Traffic> {
        match self {
            Self::Prefetch => Some(Traffic::Prefetch),
            Self::Upkeep | Self::Fill => Some(Traffic::Background),
            Self::Urgent | Self::SmallPrefetch | Self::Small | Self::Upload | Self::Bulk => None,
        }
    }
}

#[derive(Default)]
struct Queue {
    waiters: FairQueue,
    requests_in_flight: usize,
    bytes_in_flight: u64,
}

struct State {
    queues: [Queue; Lane::COUNT],
    congestion: CongestionControl,
    /// Positive when `Fill` is next in the weighted alternation with `Upkeep`.
    fill_credit: i64,
    next_fill_at: Instant,
    tuning: Tuning,
}

impl State {
    fn get_queue(&mut self, lane: Lane) -> &mut Queue {
        &mut self.queues[lane as usize]
    }

    /// Returns whether `lane` has a waiter that only the window holds back.
    fn is_contending(&self, lane: Lane, now: Instant) -> bool {
        let queue = &self.queues[lane as usize];
        queue.waiters.find_first_waiter().is_some()
            && queue.requests_in_flight < lane.get_connection_limit()
            && (lane != Lane::Fill || self.next_fill_at <= now)
    }

    /// Returns the background window divided by its active flows, or infinity for another lane.
    fn compute_equal_share(&self, lane: Lane) -> f64 {
        if lane.get_traffic() != Some(Traffic::Background) || self.tuning.scheduler_disabled {
            return f64::INFINITY;
        }
        let count_flows = |lane| self.queues[lane as usize].waiters.count_active_flows();
        let flow_count = count_flows(Lane::Upkeep) + count_flows(Lane::Fill);
        self.congestion.get_background_bytes() / flow_count as f64
    }

    /// Decides on the first waiter of `lane`, which asks for `size` bytes of tenant `flow`.
    fn admit_request(&mut self, lane: Lane, flow: u64, size: u64, is_divisible: bool) -> Admission {
        let now = Instant::now();
        if lane == Lane::Fill && self.next_fill_at > now {
            return Admission::NotBefore(self.next_fill_at);
        }
        let queue = &self.queues[lane as usize];
        let is_blocked = queue.requests_in_flight >= lane.get_connection_limit()
            || match lane {
                Lane::Upload => queue.bytes_in_flight >= UPLOAD_BYTES,
                Lane::Upkeep => self.fill_credit > 0 && self.is_contending(Lane::Fill, now),
                Lane::Fill => self.fill_credit <= 0 && self.is_contending(Lane::Upkeep, now),
                _ => false,
            };
        let admission = match lane.get_traffic() {
            _ if self.tuning.scheduler_disabled => Admission::Granted { size },
            _ if is_blocked => Admission::Blocked,
            Some(traffic) => {
                let part_limit = is_divisible.then(|| queue.waiters.get_part_limit(flow));
                self.congestion.admit_read(traffic, size, part_limit)
            }
            None => Admission::Granted { size },
        };
        let Admission::Granted { size } = admission else {
            return admission;
        };
        if lane == Lane::Upkeep {
            self.fill_credit = self.fill_credit.min(0) + size as i64;
        } else if lane == Lane::Fill {
            self.fill_credit = self.fill_credit.max(0) - UPKEEP_WEIGHT * size as i64;
            if let Some(mb_per_s) = self.tuning.fill_mb_per_s {
                let interval = (size as f64 / (mb_per_s * 1e6)).clamp(0.0, 86_400.0);
                self.next_fill_at = advance_deadline(self.next_fill_at, now, interval);
            }
        }
        admission
    }

    /// Wakes the waiters whose admission can depend on a change in `lane`.
    fn notify_waiters(&self, lane: Lane) {
        let shares_window = lane.get_traffic().is_some();
        let others = [Lane::Upkeep, Lane::Fill].into_iter();
        for lane in others.filter(|_| shares_window).chain([lane]) {
            if let Some((_, notify)) = self.queues[lane as usize].waiters.find_first_waiter() {
                notify.notify_one();
            }
        }
    }
}

#[derive(Clone)]
pub(crate) struct Scheduler(Arc<Mutex<State>>);

impl Scheduler {
    /// `clock` is the current time on a clock that the servers share.
    pub fn new(tuning: Tuning, clock: Duration) -> Self {
        Self(Arc::new(Mutex::new(State {
            queues: Default::default(),
            congestion: CongestionControl::new(clock),
            fill_credit: 0,
            next_fill_at: Instant::now(),
            tuning,
        })))
    }

    /// Queues a request for `size` bytes of tenant `flow`.
    pub fn enqueue_request(&self, lane: Lane, flow: u64, size: u64) -> Waiter {
        let notify = Arc::new(Notify::new());
        let mut state = self.0.lock();
        let is_large = size > SMALL_REQUEST_BYTES;
        let ticket = (state.get_queue(lane).waiters).insert_waiter(flow, is_large, notify.clone());
        // The insertion advances the start time of a flow that was skipped for its full window,
        // which can make another flow's waiter the first.
        if lane.get_traffic() == Some(Traffic::Background) {
            state.notify_waiters(lane);
        }
        Waiter {
            scheduler: self.clone(),
            lane,
            ticket,
            notify,
        }
    }

    pub fn set_server_count(&self, server_count: usize) {
        self.0.lock().congestion.set_server_count(server_count);
    }

    pub fn reserve_link(&self) {
        self.0.lock().congestion.reserve_link();
    }

    /// Returns a permit for a duplicate, unless it would take a connection that others need.
    pub fn try_acquire_spare_permit(&self, lane: Lane) -> Option<Permit> {
        let mut state = self.0.lock();
        let is_spare =
            state.get_queue(lane).requests_in_flight < lane.get_connection_limit() * 3 / 4;
        is_spare.then(|| self.create_permit(&mut state, lane, None, 0))
    }

    fn charge_flow(&self, state: &mut State, lane: Lane, flow: u64, size: u64) {
        let equal_share_bytes = state.compute_equal_share(lane);
        let waiters = &mut state.get_queue(lane).waiters;
        if let Some(paused_until) = waiters.record_send(flow, size, equal_share_bytes) {
            let scheduler = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep_until(paused_until).await;
                scheduler.0.lock().notify_waiters(lane);
            });
        }
    }

    fn create_permit(&self, state: &mut State, lane: Lane, flow: Option<u64>, size: u64) -> Permit {
        let queue = state.get_queue(lane);
        queue.requests_in_flight += 1;
        queue.bytes_in_flight += size;
        let unwindowed_bytes = state.get_queue(Lane::Urgent).bytes_in_flight
            + state.get_queue(Lane::Bulk).bytes_in_flight;
        Permit {
            scheduler: self.clone(),
            lane,
            flow,
            size,
            traffic: lane
                .get_traffic()
                .filter(|_| size > 0 && !state.tuning.scheduler_disabled),
            sent_at: Instant::now(),
            bytes_ahead: state.congestion.get_bytes_in_flight(),
            sampling: state.congestion.plan_sampling(unwindowed_bytes),
            has_reply: AtomicBool::new(false),
        }
    }
}

/// An entry in a queue. Dropping it removes the entry.
pub(crate) struct Waiter {
    scheduler: Scheduler,
    lane: Lane,
    ticket: Ticket,
    notify: Arc<Notify>,
}

impl Waiter {
    /// Waits until `size` bytes may be requested or, if `is_divisible`, a part of them.
    pub async fn acquire_permit(&self, size: u64, is_divisible: bool) -> Permit {
        loop {
            let admission = {
                let mut state = self.scheduler.0.lock();
                let first = state.get_queue(self.lane).waiters.find_first_waiter();
                let is_first = first.is_some_and(|(ticket, _)| ticket == self.ticket);
                let flow = self.ticket.flow;
                match is_first.then(|| state.admit_request(self.lane, flow, size, is_divisible)) {
                    Some(Admission::Granted { size }) => {
                        self.scheduler
                            .charge_flow(&mut state, self.lane, flow, size);
                        state.notify_waiters(self.lane);
                        return self.scheduler.create_permit(
                            &mut state,
                            self.lane,
                            Some(flow),
                            size,
                        );
                    }
                    admission => admission,
                }
            };
            if let Some(Admission::NotBefore(deadline)) = admission {
                _ = tokio::time::timeout_at(deadline, self.notify.notified()).await;
            } else {
                self.notify.notified().await;
            }
        }
    }
}

impl Drop for Waiter {
    fn drop(&mut self) {
        let mut state = self.scheduler.0.lock();
        state
            .get_queue(self.lane)
            .waiters
            .remove_waiter(self.ticket);
        state.notify_waiters(self.lane);
    }
}

/// The right to have one request in flight. Dropping it admits the next.
pub(crate) struct Permit {
    scheduler: Scheduler,
    lane: Lane,
    /// `None` for a duplicate, which takes no turn in the queue.
    flow: Option<u64>,
    pub size: u64,
    /// The window that `size` is charged to.
    traffic: Option<Traffic>,
    sent_at: Instant,
    /// The bytes in flight under the windows when this request was sent, its own included.
    bytes_ahead: u64,
    sampling: Sampling,
    has_reply: AtomicBool,
}

impl Permit {
    /// Reports that the headers of a successful read have arrived.
    pub fn record_first_byte(&self) {
        self.has_reply.store(true, Ordering::Relaxed);
        let latency = self.sent_at.elapsed();
        let mut state = self.scheduler.0.lock();
        state.congestion.record_latency(latency, self.sampling);
        if let Some(traffic) = self.traffic {
            state
                .congestion
                .record_first_byte(traffic, self.size, latency, self.bytes_ahead);
            if let Some((flow, inflation)) = self
                .flow
                .filter(|_| traffic == Traffic::Background)
                .zip(state.congestion.measure_path_inflation(latency))
            {
                let queue = state.get_queue(self.lane);
                queue.waiters.record_inflation(flow, self.size, inflation);
            }
            state.notify_waiters(self.lane);
        }
    }

    pub fn record_throttle(&self) {
        self.scheduler.0.lock().congestion.record_throttle();
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.scheduler.0.lock();
        let queue = state.get_queue(self.lane);
        queue.requests_in_flight -= 1;
        queue.bytes_in_flight -= self.size;
        if let Some(flow) = self.flow {
            queue.waiters.record_completion(flow, self.size);
        }
        if let Some(traffic) = self.traffic {
            let duration = self.has_reply.get_mut().then(|| self.sent_at.elapsed());
            state.congestion.release_read(traffic, self.size, duration);
        }
        state.notify_waiters(self.lane);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waiter_is_woken_when_an_insertion_moves_another_flow_behind_it() {
        let scheduler = Scheduler::new(Tuning::default(), Duration::ZERO);
        let enqueue = |flow, size| scheduler.enqueue_request(Lane::Fill, flow, size);
        let acquire = async |flow, size| enqueue(flow, size).acquire_permit(size, false).await;
        // With 16 other flows active, one request fills the window of flow 0.
        let mut permits = Vec::new();
        for flow in 1..=16 {
            permits.push(acquire(flow, 1).await);
        }
        permits.push(acquire(0, 8000).await);
        // Flow 0 is skipped, so the virtual time passes its start time.
        let _skipped_waiter = enqueue(0, 1 << 20);
        for _ in 0..3 {
            acquire(1, 1).await;
        }
        drop(permits);
        sleep(Duration::from_secs(5)).await;

        let insert_waiter = async {
            sleep(Duration::from_millis(1)).await;
            enqueue(0, 1 << 20)
        };
        let (permit, _inserted_waiter) = tokio::join!(
            async {
                tokio::select! {
                    biased;
                    () = sleep(Duration::from_secs(1)) => None,
                    permit = acquire(17, 1) => Some(permit),
                }
            },
            insert_waiter
        );
        assert!(permit.is_some(), "flow 17 is first and was not admitted");
    }
}
