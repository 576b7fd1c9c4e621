//! Limits the misses of busy tenants while the link has a queue. See `journal/misses-first.md`.
//!
//! After a rack loss, misses alone can exceed the store's egress. Its queue would delay every
//! tenant alike. So a busy tenant gets a window, and its excess waits on its own server.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    expiring_map::ExpiringMap,
    fair_queue::Flow,
    window::{self, Window},
};

/// A tenant's recent bytes decay by a factor of e in this time.
const DECAY_TIME: Duration = Duration::from_secs(1);
/// A tenant with more recent bytes than this is busy. Most single requests read less.
const BUSY_BYTES: f64 = 192e3;
/// A tenant with fewer recent bytes than this is not busy in its next round of reads, unless that
/// exceeds `MAXIMUM_ROUND_BYTES`. A window would divide one request's round into two round trips.
const QUIET_BYTES: f64 = 48e3;
const MAXIMUM_ROUND_BYTES: f64 = 384e3;
/// Shorter than a round trip.
const ROUND_DURATION: Duration = Duration::from_millis(25);
const INITIAL_WINDOW_BYTES: f64 = 128e3;
/// Added to the target of a tenant's window, so that background windows shrink first.
pub(crate) const INFLATION_ALLOWANCE: f64 = 0.15;
/// A window is removed once the mean inflation of its tenant is below this,
const RELEASE_INFLATION: f64 = 0.05;
/// and the server has seen no queue for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(5);
const MEAN_SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// A reply is slow from this inflation on.
const SLOW_INFLATION: f64 = 0.35;
/// Fills maintain no queue that doubles the latency, so hedges stop only from this inflation on.
const LONG_QUEUE_INFLATION: f64 = 0.7;
/// This many slow replies in a row show a queue.
const SLOW_REPLY_COUNT: u32 = 6;
/// The slowest replies to a burst arrive in a row, so requests this close to a fast one do not count.
const BURST_DURATION: Duration = Duration::from_millis(5);
/// A queue is assumed for this long after it was last seen.
const QUEUE_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
struct TenantMisses {
    recent_bytes: f64,
    updated_at: Instant,
    mean_inflation: f64,
    /// The time of the last miss before which the tenant had less than `QUIET_BYTES`.
    quiet_at: Instant,
}

/// Detects a queue from a run of slow replies.
struct QueueDetector {
    slow_inflation: f64,
    /// When the latest request with a fast reply was sent.
    fast_sent_at: Instant,
    slow_reply_count: u32,
    seen_at: Option<Instant>,
}

impl QueueDetector {
    fn new(slow_inflation: f64) -> Self {
        Self {
            slow_inflation,
            fast_sent_at: Instant::now(),
            slow_reply_count: 0,
            seen_at: None,
        }
    }

    fn has_queue_within(&self, duration: Duration) -> bool {
        self.seen_at.is_some_and(|time| time.elapsed() < duration)
    }

    fn record_latency(&mut self, latency: Duration, inflation: f64) {
        let sent_at = Instant::now() - latency;
        if inflation < self.slow_inflation {
            (self.fast_sent_at, self.slow_reply_count) = (self.fast_sent_at.max(sent_at), 0);
        } else if sent_at > self.fast_sent_at + BURST_DURATION {
            self.slow_reply_count = (self.slow_reply_count + 1).min(SLOW_REPLY_COUNT);
            if self.slow_reply_count == SLOW_REPLY_COUNT {
                self.seen_at = Some(Instant::now());
            }
        }
    }
}

pub(crate) struct MissControl {
    tenants: ExpiringMap<TenantMisses>,
    any_queue: QueueDetector,
    long_queue: QueueDetector,
}

impl MissControl {
    pub fn new() -> Self {
        Self {
            tenants: ExpiringMap::new(4 * DECAY_TIME),
            any_queue: QueueDetector::new(SLOW_INFLATION),
            long_queue: QueueDetector::new(LONG_QUEUE_INFLATION),
        }
    }

    fn get_tenant(&self, flow_id: u64) -> TenantMisses {
        let mut tenant = self.tenants.get(flow_id).copied().unwrap_or(TenantMisses {
            recent_bytes: 0.0,
            updated_at: Instant::now(),
            mean_inflation: 0.0,
            quiet_at: Instant::now(),
        });
        tenant.recent_bytes /= (tenant.updated_at.elapsed().div_duration_f64(DECAY_TIME)).exp();
        tenant.updated_at = Instant::now();
        tenant
    }

    pub fn has_queue(&self) -> bool {
        self.any_queue.has_queue_within(QUEUE_DURATION)
    }

    /// Returns whether there was a queue lately, which only the tenants' windows may have removed.
    pub fn has_had_queue(&self) -> bool {
        self.any_queue
            .has_queue_within(QUEUE_DURATION + RELEASE_DELAY)
    }

    pub fn has_long_queue(&self) -> bool {
        self.long_queue.has_queue_within(QUEUE_DURATION)
    }

    /// Counts a miss of `size` bytes, and returns whether its tenant is busy.
    pub fn record_miss(&mut self, flow_id: u64, size: u64) -> bool {
        let mut tenant = self.get_tenant(flow_id);
        if tenant.recent_bytes < QUIET_BYTES {
            tenant.quiet_at = Instant::now();
        }
        let is_busy = match tenant.quiet_at.elapsed() < ROUND_DURATION {
            true => tenant.recent_bytes > MAXIMUM_ROUND_BYTES,
            false => tenant.recent_bytes > BUSY_BYTES,
        };
        tenant.recent_bytes += size as f64;
        self.tenants.insert(flow_id, tenant);
        is_busy
    }

    /// Reports the first-byte latency of any read, and its inflation.
    pub fn record_latency(&mut self, latency: Duration, inflation: f64) {
        self.any_queue.record_latency(latency, inflation);
        self.long_queue.record_latency(latency, inflation);
    }

    /// Gives a busy tenant its first window. It cannot wait for a reply, which may be behind the queue.
    pub fn start_window(&mut self, flow_id: u64, flow: &mut Flow) {
        if flow.window.is_none() {
            flow.window = Some(Window::new(&window::MISS, INITIAL_WINDOW_BYTES));
            let mut tenant = self.get_tenant(flow_id);
            tenant.mean_inflation = SLOW_INFLATION;
            self.tenants.insert(flow_id, tenant);
        }
    }

    /// Resizes or removes the window of a tenant's `flow` after the reply to a miss of `size` bytes.
    pub fn update_window(
        &mut self,
        flow_id: u64,
        flow: &mut Flow,
        size: u64,
        latency: Duration,
        inflation: f64,
    ) {
        let mut tenant = self.get_tenant(flow_id);
        tenant.mean_inflation += (inflation - tenant.mean_inflation) * MEAN_SAMPLE_WEIGHT;
        let is_link_free = tenant.mean_inflation < RELEASE_INFLATION && !self.has_had_queue();
        // Without the window, a backlog would enter the link at once.
        let is_released =
            !flow.has_waiters() && (is_link_free || tenant.recent_bytes < BUSY_BYTES / 2.0);
        let bytes_in_flight = flow.bytes_in_flight;
        match &mut flow.window {
            Some(_) if is_released => flow.window = None,
            Some(window) => {
                window.record_inflation(size, inflation - INFLATION_ALLOWANCE, bytes_in_flight);
                // Behind a long queue, the tenant would otherwise get less than those that are not busy.
                window.raise_to(BUSY_BYTES / 2.0 * latency.div_duration_f64(DECAY_TIME));
            }
            None => {}
        }
        self.tenants.insert(flow_id, tenant);
    }
}
