//! When a request is sent again while an earlier attempt is in flight. See `journal/hedged-requests.md`.
//!
//! A hedge helps where delays are independent, as in a long tail or on a dead connection. It only
//! adds load where they are shared, as in a queue or under a rate limit.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    scheduler::{Load, SMALL_REQUEST_BYTES},
    token_bucket::TokenBucket,
};

/// A server with more requests or bytes than this in flight sends no immediate hedge.
const MAXIMUM_SERVER_REQUEST_COUNT: usize = 128;
const MAXIMUM_SERVER_BYTES: u64 = 6 << 20;
/// The limit for one tenant during a failover, when all lost tenants share the store's egress.
const MAXIMUM_FAILOVER_TENANT_BYTES: u64 = 32 << 10;
/// Writes use no egress, and a takeover's seal holds a commit or the unshipped ones.
const MAXIMUM_FAILOVER_WRITE_BYTES: u64 = 256 << 10;
/// A long tail hardly ever delays two attempts by this much.
pub(crate) const OVERLOAD_LATENCY: Duration = Duration::from_millis(250);
/// An immediate hedge saves less than this. Beyond it, its CPU time delays other requests by more.
const MAXIMUM_CPU_DELAY: Duration = Duration::from_millis(20);
const SUSPENSION: Duration = Duration::from_secs(2);
/// A store that keeps throttling would throttle a failover's burst, so that is not hedged for up to this long.
const MAXIMUM_FAILOVER_SUSPENSION: Duration = Duration::from_secs(600);
/// Each throttled reply within `SUSPENSION` of the previous one multiplies that time by this.
const FAILOVER_SUSPENSION_FACTOR: u32 = 4;
const LATE_TOKEN_CAPACITY: f64 = 32.0;
const LATE_TOKENS_PER_S: f64 = 4.0;
/// The budget grows while more than one late hedge in this many wins.
const WIN_REFUND_FACTOR: f64 = 3.0;
const LATENCY_SAMPLE_WEIGHT: f64 = 1.0 / 32.0;

/// The moving mean and mean deviation of the latency of small requests, in seconds.
#[derive(Clone, Copy)]
struct LatencyEstimate {
    mean: f64,
    deviation: f64,
}

impl LatencyEstimate {
    fn get_late_threshold_s(self) -> f64 {
        self.mean + (2.5 * self.deviation).max(0.01)
    }
}

pub(crate) struct HedgePolicy {
    /// For reads and for writes.
    latencies: [LatencyEstimate; 2],
    late_tokens: TokenBucket,
    suspended_until: Instant,
    failover_suspended_until: Instant,
    /// The time of the latest throttled reply, and the suspension that it caused.
    last_throttle: Option<(Instant, Duration)>,
}

fn compute_token_count(size: u64) -> f64 {
    (size as f64 / SMALL_REQUEST_BYTES as f64).clamp(1.0, LATE_TOKEN_CAPACITY / 4.0)
}

impl HedgePolicy {
    pub fn new() -> Self {
        let latency = LatencyEstimate {
            mean: 0.06,
            deviation: 0.02,
        };
        Self {
            latencies: [latency; 2],
            late_tokens: TokenBucket::new(LATE_TOKEN_CAPACITY, LATE_TOKENS_PER_S),
            suspended_until: Instant::now(),
            failover_suspended_until: Instant::now(),
            last_throttle: None,
        }
    }

    /// Returns whether to send an urgent request twice at once. `load` includes the request.
    pub fn allows_immediate_hedge(&self, load: &Load) -> bool {
        let maximum_failover_bytes = match load.is_write {
            true => MAXIMUM_FAILOVER_WRITE_BYTES,
            false => MAXIMUM_FAILOVER_TENANT_BYTES,
        };
        !self.is_suspended()
            && !load.is_link_contended
            && load.path_latency.is_zero()
            && load.cpu_delay < MAXIMUM_CPU_DELAY
            && load.request_count <= MAXIMUM_SERVER_REQUEST_COUNT
            && load.bytes <= MAXIMUM_SERVER_BYTES
            && !(load.is_failover && load.tenant_bytes > maximum_failover_bytes)
            && !(load.is_failover && Instant::now() < self.failover_suspended_until)
    }

    pub fn is_suspended(&self) -> bool {
        Instant::now() < self.suspended_until
    }

    /// Suspends immediate hedges, after a throttled reply or when several attempts are all late.
    pub fn record_overload(&mut self) {
        self.suspended_until = Instant::now() + SUSPENSION;
    }

    pub fn record_throttle(&mut self) {
        self.record_overload();
        let suspension = match self.last_throttle {
            Some((throttled_at, suspension)) if throttled_at.elapsed() < SUSPENSION => {
                (suspension * FAILOVER_SUSPENSION_FACTOR).min(MAXIMUM_FAILOVER_SUSPENSION)
            }
            _ => SUSPENSION,
        };
        let now = Instant::now();
        self.last_throttle = Some((now, suspension));
        self.failover_suspended_until = self.failover_suspended_until.max(now + suspension);
    }

    /// Returns the time without progress after which a foreground request is late.
    pub fn get_late_threshold(&self, is_write: bool) -> Duration {
        Duration::from_secs_f64(self.latencies[usize::from(is_write)].get_late_threshold_s())
            .min(OVERLOAD_LATENCY)
    }

    pub fn record_latency(&mut self, is_write: bool, latency: Duration) {
        let estimate = &mut self.latencies[usize::from(is_write)];
        // Clipped, so that the tail does not raise the threshold that is meant to detect it.
        let limit = 2.0 * estimate.get_late_threshold_s();
        let error = latency.as_secs_f64().min(limit) - estimate.mean;
        estimate.mean += error * LATENCY_SAMPLE_WEIGHT;
        estimate.deviation += (error.abs() - estimate.deviation) * LATENCY_SAMPLE_WEIGHT;
    }

    /// Charges the budget for a late hedge of `size` bytes, and returns whether it may be sent.
    pub fn take_late_hedge(&mut self, size: u64) -> bool {
        self.late_tokens.take_tokens(compute_token_count(size))
    }

    /// Reports that a late hedge was answered first, which does not happen in a queue.
    pub fn record_late_hedge_win(&mut self, size: u64) {
        (self.late_tokens).add_tokens(WIN_REFUND_FACTOR * compute_token_count(size));
    }
}
