//! Admission of requests: one queue for each lane, fair among tenants.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use crate::{Priority, Tuning, window::Window};

/// Requests up to this size are too small to build a queue on a link.
pub(crate) const SMALL_REQUEST_BYTES: u64 = 64 << 10;
const PREFETCH_BYTES: u64 = 128 << 20;
const UPLOAD_BYTES: u64 = 16 << 20;
/// While both lanes wait, `Upkeep` is admitted this many bytes for each byte of `Fill`.
const UPKEEP_WEIGHT: i64 = 4;

/// A queue with its own connection limit, so that no lane can exhaust another's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Urgent,
    Prefetch,
    /// Small background requests, which bypass the window.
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
            Priority::Urgent | Priority::Commit => Self::Urgent,
            Priority::Prefetch => Self::Prefetch,
            Priority::Bulk => Self::Bulk,
            Priority::Fill if !is_write && size > 0 => Self::Fill,
            _ if size <= SMALL_REQUEST_BYTES => Self::Small,
            _ if is_write => Self::Upload,
            _ => Self::Upkeep,
        }
    }

    fn get_connection_limit(self) -> usize {
        match self {
            Self::Urgent => 512,
            Self::Prefetch | Self::Fill => 192,
            Self::Small | Self::Upkeep | Self::Bulk => 64,
            Self::Upload => 16,
        }
    }

    fn is_windowed(self) -> bool {
        matches!(self, Self::Upkeep | Self::Fill)
    }
}

/// A request's virtual start time, then its arrival number.
type QueuePosition = (u64, u64);

/// Start-time fair queueing: each flow's requests are spaced by their cost in virtual time.
#[derive(Default)]
struct Queue {
    waiters: BTreeMap<QueuePosition, Arc<Notify>>,
    finish_time_by_flow: BTreeMap<u64, u64>,
    virtual_time: u64,
    arrival_count: u64,
    requests_in_flight: usize,
    bytes_in_flight: u64,
}

impl Queue {
    fn insert_waiter(&mut self, flow: u64, cost: u64, notify: Arc<Notify>) -> QueuePosition {
        if self.waiters.is_empty() {
            self.finish_time_by_flow.clear();
        } else if self.arrival_count.is_multiple_of(1024) {
            (self.finish_time_by_flow).retain(|_, finish_time| *finish_time > self.virtual_time);
        }
        let finish_time = self.finish_time_by_flow.entry(flow).or_default();
        let position = (self.virtual_time.max(*finish_time), self.arrival_count);
        *finish_time = position.0 + cost;
        self.arrival_count += 1;
        self.waiters.insert(position, notify);
        position
    }
}

enum Admission {
    Granted { size: u64 },
    NotBefore(Instant),
    Blocked,
}

struct State {
    queues: [Queue; Lane::COUNT],
    window: Window,
    /// Positive when `Fill` is next in the weighted alternation with `Upkeep`.
    fill_credit: i64,
    next_fill_at: Instant,
    tuning: Tuning,
}

impl State {
    fn get_queue(&mut self, lane: Lane) -> &mut Queue {
        &mut self.queues[lane as usize]
    }

    fn get_window_usage(&self) -> u64 {
        [Lane::Prefetch, Lane::Upkeep, Lane::Fill]
            .map(|lane| self.queues[lane as usize].bytes_in_flight)
            .iter()
            .sum()
    }

    /// Returns whether `lane` has a waiter that only the window holds back.
    fn is_contending(&self, lane: Lane, now: Instant) -> bool {
        let queue = &self.queues[lane as usize];
        !queue.waiters.is_empty()
            && queue.requests_in_flight < lane.get_connection_limit()
            && (lane != Lane::Fill || self.next_fill_at <= now)
    }

    /// Decides on the first waiter of `lane`, which asks for `size` bytes.
    fn admit(&mut self, lane: Lane, size: u64) -> Admission {
        let now = Instant::now();
        if lane == Lane::Fill && self.next_fill_at > now {
            return Admission::NotBefore(self.next_fill_at);
        }
        let queue = &self.queues[lane as usize];
        let is_within = |limit| queue.bytes_in_flight < limit;
        let is_blocked = queue.requests_in_flight >= lane.get_connection_limit()
            || match lane {
                Lane::Prefetch => !is_within(PREFETCH_BYTES),
                Lane::Upload => !is_within(UPLOAD_BYTES),
                Lane::Upkeep if self.fill_credit > 0 && self.is_contending(Lane::Fill, now) => true,
                Lane::Fill if self.fill_credit <= 0 && self.is_contending(Lane::Upkeep, now) => {
                    true
                }
                Lane::Upkeep | Lane::Fill => self.get_window_usage() >= self.window.get_bytes(),
                Lane::Urgent | Lane::Small | Lane::Bulk => false,
            };
        if is_blocked && !self.tuning.scheduler_disabled {
            return Admission::Blocked;
        }
        if lane == Lane::Upkeep {
            self.fill_credit = self.fill_credit.min(0) + size as i64;
        } else if lane == Lane::Fill {
            self.fill_credit = self.fill_credit.max(0) - UPKEEP_WEIGHT * size as i64;
            if let Some(mb_per_s) = self.tuning.fill_mb_per_s {
                let interval = (size as f64 / (mb_per_s * 1e6)).clamp(0.0, 86_400.0);
                self.next_fill_at = advance_deadline(self.next_fill_at, now, interval);
            }
        }
        Admission::Granted { size }
    }

    /// Wakes the waiters whose admission can depend on a change in `lane`.
    fn notify_waiters(&self, lane: Lane) {
        let shares_window = lane.is_windowed() || lane == Lane::Prefetch;
        let others = [Lane::Upkeep, Lane::Fill].into_iter();
        for lane in others.filter(|_| shares_window).chain([lane]) {
            if let Some((_, notify)) = self.queues[lane as usize].waiters.first_key_value() {
                notify.notify_one();
            }
        }
    }
}

/// Adds `interval` seconds to a pacing deadline, forgiving the lateness of a timer.
fn advance_deadline(deadline: Instant, now: Instant, interval: f64) -> Instant {
    let lateness = (now - deadline).min(Duration::from_millis(4));
    now - lateness + Duration::from_secs_f64(interval)
}

#[derive(Clone)]
pub(crate) struct Scheduler(Arc<Mutex<State>>);

impl Scheduler {
    pub fn new(tuning: Tuning) -> Self {
        Self(Arc::new(Mutex::new(State {
            queues: Default::default(),
            window: Window::new(),
            fill_credit: 0,
            next_fill_at: Instant::now(),
            tuning,
        })))
    }

    /// Waits until a request of `size` bytes of tenant `flow` may be sent.
    pub async fn acquire_permit(&self, lane: Lane, flow: u64, size: u64) -> Permit {
        let notify = Arc::new(Notify::new());
        let cost = size.max(SMALL_REQUEST_BYTES);
        let position = (self.0.lock().get_queue(lane)).insert_waiter(flow, cost, notify.clone());
        let waiter = Waiter {
            scheduler: self,
            lane,
            position,
        };
        loop {
            match waiter.poll_admission(size) {
                Admission::Granted { size } => return self.create_permit(lane, size),
                Admission::NotBefore(deadline) => {
                    _ = tokio::time::timeout_at(deadline, notify.notified()).await;
                }
                Admission::Blocked => notify.notified().await,
            }
        }
    }

    /// Returns a permit for a duplicate, unless it would take a connection that others need.
    pub fn try_acquire_spare_permit(&self, lane: Lane) -> Option<Permit> {
        let mut state = self.0.lock();
        let queue = state.get_queue(lane);
        (queue.requests_in_flight < lane.get_connection_limit() * 3 / 4).then(|| {
            queue.requests_in_flight += 1;
            self.create_permit(lane, 0)
        })
    }

    fn create_permit(&self, lane: Lane, size: u64) -> Permit {
        Permit {
            scheduler: self.clone(),
            lane,
            size,
            sent_at: Instant::now(),
        }
    }
}

/// An entry in a queue. Dropping it removes the entry.
struct Waiter<'a> {
    scheduler: &'a Scheduler,
    lane: Lane,
    position: QueuePosition,
}

impl Waiter<'_> {
    fn poll_admission(&self, size: u64) -> Admission {
        let mut state = self.scheduler.0.lock();
        if state.get_queue(self.lane).waiters.keys().next() != Some(&self.position) {
            return Admission::Blocked;
        }
        let admission = state.admit(self.lane, size);
        if let Admission::Granted { size } = admission {
            let queue = state.get_queue(self.lane);
            queue.virtual_time = queue.virtual_time.max(self.position.0);
            queue.requests_in_flight += 1;
            queue.bytes_in_flight += size;
        }
        admission
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut state = self.scheduler.0.lock();
        state.get_queue(self.lane).waiters.remove(&self.position);
        state.notify_waiters(self.lane);
    }
}

/// The right to have one request in flight. Dropping it admits the next.
pub(crate) struct Permit {
    scheduler: Scheduler,
    lane: Lane,
    size: u64,
    sent_at: Instant,
}

impl Permit {
    /// Reports that the headers of a successful read have arrived.
    pub fn record_first_byte(&self) {
        let mut state = self.scheduler.0.lock();
        let size = if self.lane.is_windowed() {
            self.size
        } else {
            0
        };
        let is_limited = 2 * state.get_window_usage() >= state.window.get_bytes();
        (state.window).record_first_byte(self.sent_at.elapsed(), size, is_limited);
        metrics::gauge!("pagefill_store_window_bytes").set(state.window.get_bytes() as f64);
        state.notify_waiters(self.lane);
    }

    pub fn record_throttle(&self) {
        self.scheduler.0.lock().window.record_throttle(self.size);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.scheduler.0.lock();
        let queue = state.get_queue(self.lane);
        queue.requests_in_flight -= 1;
        queue.bytes_in_flight -= self.size;
        state.notify_waiters(self.lane);
    }
}
