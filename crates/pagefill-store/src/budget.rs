//! Budgets for duplicate requests and retries. See `journal/duplicate-requests.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Tenants are hashed into this many budgets, which bounds their memory.
const FLOW_BUDGET_COUNT: usize = 1024;
/// How long a throttled reply suspends duplicates.
const THROTTLE_SUSPENSION: Duration = Duration::from_secs(1);
/// How long a request whose copies all wait in a queue suspends duplicates.
const QUEUE_SUSPENSION: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct TokenBucket {
    capacity: f64,
    tokens_per_s: f64,
    tokens: f64,
    updated_at: Instant,
}

impl TokenBucket {
    fn new(capacity: f64, tokens_per_s: f64) -> Self {
        Self {
            capacity,
            tokens_per_s,
            tokens: capacity,
            updated_at: Instant::now(),
        }
    }

    fn add_tokens(&mut self, count: f64) {
        self.tokens = (self.tokens + count).min(self.capacity);
    }

    fn refill(&mut self) {
        let now = Instant::now();
        self.add_tokens((now - self.updated_at).as_secs_f64() * self.tokens_per_s);
        self.updated_at = now;
    }

    fn take_token(&mut self) -> bool {
        self.refill();
        let is_available = self.tokens >= 1.0;
        self.tokens -= f64::from(is_available);
        is_available
    }
}

pub(crate) struct Budgets {
    immediate: TokenBucket,
    /// Keeps one busy tenant from spending the burst that a failover needs.
    immediate_by_flow: Vec<TokenBucket>,
    /// Covers a tenant's first reads on this server, and hardly any after them.
    third_by_flow: Vec<TokenBucket>,
    late: TokenBucket,
    retries: TokenBucket,
    /// A stalled read may only be in a long queue, which a second attempt would lengthen.
    stall_retries: TokenBucket,
    suspended_until: Instant,
    /// When the first failure after the latest success occurred, and the latest failure's cause.
    outage: Option<(Instant, String)>,
    /// Moving mean and mean deviation of the latency of small requests, in seconds.
    latency_mean: f64,
    latency_deviation: f64,
    /// Whether the latest reply was late. Duplicates only add to a delay that all requests share.
    is_latest_reply_late: bool,
}

impl Budgets {
    pub fn new() -> Self {
        Self {
            immediate: TokenBucket::new(4096.0, 100.0),
            immediate_by_flow: vec![TokenBucket::new(256.0, 5.0); FLOW_BUDGET_COUNT],
            third_by_flow: vec![TokenBucket::new(16.0, 0.02); FLOW_BUDGET_COUNT],
            late: TokenBucket::new(256.0, 2.0),
            retries: TokenBucket::new(256.0, 50.0),
            stall_retries: TokenBucket::new(64.0, 1.0),
            suspended_until: Instant::now(),
            outage: None,
            latency_mean: 0.06,
            latency_deviation: 0.02,
            is_latest_reply_late: false,
        }
    }

    pub fn allows_duplicates(&self) -> bool {
        Instant::now() >= self.suspended_until
    }

    pub fn take_third_copy(&mut self, flow: u64) -> bool {
        self.third_by_flow[flow as usize % FLOW_BUDGET_COUNT].take_token()
    }

    pub fn take_immediate_duplicate(&mut self, flow: u64) -> bool {
        self.allows_duplicates()
            && self.immediate_by_flow[flow as usize % FLOW_BUDGET_COUNT].take_token()
            && self.immediate.take_token()
    }

    pub fn take_late_duplicate(&mut self) -> bool {
        self.allows_duplicates() && !self.is_latest_reply_late && self.late.take_token()
    }

    pub fn take_retry(&mut self) -> bool {
        self.retries.take_token()
    }

    pub fn take_stall_retry(&mut self) -> bool {
        self.stall_retries.take_token()
    }

    /// Reports a prompt reply after a stall. Where connections are at fault, retries thus multiply.
    pub fn record_stall_recovery(&mut self) {
        self.stall_retries.add_tokens(4.0);
    }

    pub fn record_throttle(&mut self) {
        self.suspend_duplicates(THROTTLE_SUSPENSION);
    }

    /// Reports that no copy of a request has been answered within `get_queue_threshold`.
    pub fn record_queue(&mut self) {
        self.suspend_duplicates(QUEUE_SUSPENSION);
    }

    fn suspend_duplicates(&mut self, duration: Duration) {
        self.suspended_until = self.suspended_until.max(Instant::now() + duration);
    }

    pub fn record_failure(&mut self, cause: &str) {
        let started_at = self
            .outage
            .take()
            .map_or_else(Instant::now, |outage| outage.0);
        self.outage = Some((started_at, cause.to_owned()));
    }

    /// Returns the latest failure's cause if no request has succeeded for `duration`.
    pub fn get_outage_cause(&self, duration: Duration) -> Option<String> {
        let (started_at, cause) = self.outage.as_ref()?;
        (started_at.elapsed() >= duration).then(|| cause.clone())
    }

    pub fn record_success(&mut self) {
        self.outage = None;
        self.late.add_tokens(0.1);
        self.retries.add_tokens(0.2);
    }

    pub fn record_latency(&mut self, latency: Duration) {
        self.is_latest_reply_late = latency > self.get_late_threshold();
        // Clipped, so that the tail does not raise the threshold that is meant to detect it.
        let limit = 2.0 * self.get_late_threshold().as_secs_f64();
        let error = latency.as_secs_f64().min(limit) - self.latency_mean;
        self.latency_mean += error / 32.0;
        self.latency_deviation += (error.abs() - self.latency_deviation) / 32.0;
    }

    /// Returns the latency that a long tail hardly ever gives to two copies of a small request.
    pub fn get_queue_threshold(&self) -> Duration {
        Duration::from_secs_f64((4.0 * self.latency_mean).clamp(0.2, 0.4))
    }

    /// Returns the latency past which a small request counts as late.
    pub fn get_late_threshold(&self) -> Duration {
        Duration::from_secs_f64(self.latency_mean + (2.5 * self.latency_deviation).max(0.01))
    }
}
