//! Congestion control of the link from the store: how many bytes of large reads may be in flight,
//! and into which parts the reads are divided. See `journal/store-client.md`.

use std::{sync::Arc, time::Duration};

use metrics::gauge;
use tokio::time::Instant;

use crate::{
    StoreClock,
    baseline::{Baseline, LinkLoad, Sampling, is_calibrating, is_drained},
    miss_control::INFLATION_ALLOWANCE,
    window::{self, Window},
};

/// All servers may start at once on one link, so they divide this initial window.
const CLUSTER_INITIAL_BYTES: f64 = 2e6;
const MINIMUM_INITIAL_BYTES: f64 = 32e3;
/// Applies until the size of the cluster is known.
const DEFAULT_SERVER_COUNT: usize = 16;
/// The prefetch window while nothing is known about the link.
const INITIAL_PREFETCH_BYTES: f64 = 32e6;
/// The prefetch window after a peer's failure, and the time for which it replaces the usual one.
const INITIAL_RECOVERY_PREFETCH_BYTES: f64 = 256e3;
const RECOVERY_DURATION: Duration = Duration::from_secs(60);
const MINIMUM_RECOVERY_PART_BYTES: f64 = 48e3;
/// A background part is the geometric mean of this and the window. Small parts arrive more evenly
/// and yield more latency samples; large ones cost fewer requests.
pub(crate) const MINIMUM_PART_BYTES: f64 = 8e3;
/// A path that is slow at any load looks like a queue, and would stop all working sets. So
/// `Maintenance` keeps this window, and each of its tenants one part, up to this multiple of the baseline.
const MINIMUM_MAINTENANCE_BYTES: f64 = 128e3;
const MAXIMUM_FLOOR_LATENCY_RATIO: u32 = 4;
const PARTS_PER_TENANT_WINDOW: f64 = 2.5;
/// Of an equal share. Another server with a higher baseline would otherwise take all of a slow path.
const MINIMUM_TENANT_SHARE: f64 = 1.0 / 48.0;
const MINIMUM_PREFETCH_PART_BYTES: f64 = 1e6;
const PARTS_PER_PREFETCH_WINDOW: f64 = 16.0;
/// Fewer bytes than this in flight build no lasting queue on a link of 1 Gbit/s or more.
const NEGLIGIBLE_BYTES: u64 = 1_500_000;
/// A background window that was unused for this long no longer describes the link.
pub(crate) const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// Raises the target of `Maintenance` reads after a peer's failure. The working sets that standbys
/// wait for then take the link from the fills of other servers too.
const RECOVERY_MAINTENANCE_ALLOWANCE: f64 = 0.1;
const MEAN_SAMPLE_WEIGHT: f64 = 0.05;
/// The server's mean inflation above this is left to the server's window.
const UNSHARED_INFLATION: f64 = 0.05;
/// No more than this is left to it. It reacts slowly, and all of a server's tenants may share one slow path.
const MAXIMUM_SHARED_INFLATION: f64 = 0.07;
const THROTTLE_REACTION_INTERVAL: Duration = Duration::from_millis(200);
const MAXIMUM_REQUEST_COST: f64 = 16e6;
const REQUEST_COST_HALF_LIFE_S: f64 = 20.0;
/// A store may throttle this share of reads at any request rate, so a lower rate need not help.
const TOLERATED_THROTTLE_SHARE: f64 = 0.05;
/// Below that share, a cluster of any size keeps up to this many background reads in flight.
const CLUSTER_MINIMUM_READ_COUNT: f64 = 100.0;
const THROTTLE_SHARE_HALF_LIFE_S: f64 = 3.0;
/// One throttled read among a few does not show a high share.
const PRIOR_READ_COUNT: f64 = 20.0;

/// The share of recent reads that the store has throttled.
struct ThrottleShare {
    read_count: f64,
    throttled_count: f64,
    updated_at: Instant,
}

impl ThrottleShare {
    fn compute_decay(&self) -> f64 {
        (-self.updated_at.elapsed().as_secs_f64() / THROTTLE_SHARE_HALF_LIFE_S).exp2()
    }

    fn record_read(&mut self, is_throttled: bool) {
        let decay = self.compute_decay();
        self.read_count = self.read_count * decay + 1.0;
        self.throttled_count = self.throttled_count * decay + f64::from(is_throttled);
        self.updated_at = Instant::now();
    }

    fn is_tolerated(&self) -> bool {
        let decay = self.compute_decay();
        self.throttled_count * decay
            <= TOLERATED_THROTTLE_SHARE * (self.read_count * decay + PRIOR_READ_COUNT)
    }
}

/// What a read under a window occupies.
pub(crate) struct Charge {
    /// The bytes that count against the windows.
    pub cost: u64,
    pub server_pause: Option<Duration>,
    pub tenant_pause: Option<Duration>,
}

pub(crate) struct CongestionControl {
    clock: Arc<StoreClock>,
    baseline: Baseline,
    prefetch: Window,
    /// Replaces `prefetch` until `recovery_until`.
    recovery_prefetch: Window,
    recovery_until: Instant,
    background: Window,
    background_used_at: Option<Instant>,
    server_count: usize,
    mean_inflation: f64,
    /// The least that a background read was charged at `throttled_at`, in bytes.
    request_cost: f64,
    throttled_at: Instant,
    throttle_share: ThrottleShare,
    /// Until then, this server's misses may maintain a queue.
    misses_busy_until: Instant,
}

impl CongestionControl {
    pub fn new(clock: Arc<StoreClock>) -> Self {
        Self {
            clock,
            baseline: Baseline::new(),
            prefetch: Window::new(&window::PREFETCH, INITIAL_PREFETCH_BYTES),
            background: Window::new(&window::BACKGROUND, MINIMUM_INITIAL_BYTES),
            recovery_prefetch: Window::new(&window::RECOVERY_PREFETCH, 0.0),
            recovery_until: Instant::now(),
            background_used_at: None,
            server_count: DEFAULT_SERVER_COUNT,
            mean_inflation: 0.0,
            request_cost: 0.0,
            throttled_at: Instant::now(),
            misses_busy_until: Instant::now(),
            throttle_share: ThrottleShare {
                read_count: 0.0,
                throttled_count: 0.0,
                updated_at: Instant::now(),
            },
        }
    }

    pub fn set_server_count(&mut self, server_count: usize) {
        self.server_count = server_count.max(1);
    }

    /// Reports a peer's failure. Scans then start small, as the link is about to be shared.
    pub fn start_recovery(&mut self) {
        self.recovery_until = Instant::now() + RECOVERY_DURATION;
        self.recovery_prefetch =
            Window::new(&window::RECOVERY_PREFETCH, INITIAL_RECOVERY_PREFETCH_BYTES);
    }

    pub fn is_recovering(&self) -> bool {
        Instant::now() < self.recovery_until
    }

    pub fn get_prefetch_limit(&self) -> f64 {
        match self.is_recovering() {
            true => self.recovery_prefetch.get_bytes(),
            false => self.prefetch.get_bytes(),
        }
    }

    pub fn get_prefetch_part_bytes(&self) -> f64 {
        let minimum_bytes = match self.is_recovering() {
            true => MINIMUM_RECOVERY_PART_BYTES,
            false => MINIMUM_PREFETCH_PART_BYTES,
        };
        (self.get_prefetch_limit() / PARTS_PER_PREFETCH_WINDOW).max(minimum_bytes)
    }

    pub fn get_background_window_bytes(&self) -> f64 {
        self.background.get_bytes()
    }

    fn is_background_idle(&self) -> bool {
        (self.background_used_at).is_none_or(|used_at| used_at.elapsed() > IDLE_TIMEOUT)
    }

    /// After a peer's failure, misses already use much of the link.
    fn get_initial_bytes(&self) -> f64 {
        match self.is_recovering() {
            true => MINIMUM_INITIAL_BYTES,
            false => (CLUSTER_INITIAL_BYTES / self.server_count as f64).max(MINIMUM_INITIAL_BYTES),
        }
    }

    fn restart_background(&mut self) {
        let profile = match self.is_recovering() {
            true => &window::RECOVERY_BACKGROUND,
            false => &window::BACKGROUND,
        };
        self.background = Window::new(profile, self.get_initial_bytes());
    }

    fn is_window_halved(&self, unix_time_ms: u64) -> bool {
        is_calibrating(unix_time_ms) || !self.baseline.is_established()
    }

    /// Returns the bytes that background reads may have in flight.
    pub fn get_background_limit(&mut self, bytes_in_flight: u64) -> f64 {
        if bytes_in_flight == 0 && self.is_background_idle() {
            self.restart_background();
        }
        match self.is_window_halved(self.clock.get_unix_time_ms()) {
            true => self.background.get_bytes() / 2.0,
            false => self.background.get_bytes(),
        }
    }

    /// Starts a tenant's window, and keeps it from starving.
    ///
    /// The server's window grew on other paths, so a new tenant gets no more than its initial size.
    pub fn prepare_tenant_window<'a>(
        &self,
        window: &'a mut Option<Window>,
        tenant_count: usize,
    ) -> &'a Window {
        let equal_share_bytes = self.background.get_bytes() / tenant_count as f64;
        let initial_bytes = equal_share_bytes.min(self.get_initial_bytes());
        let window = window.get_or_insert_with(|| Window::new(&window::TENANT, initial_bytes));
        window.raise_to(MINIMUM_TENANT_SHARE * equal_share_bytes);
        window
    }

    fn get_unthrottled_part_bytes(&self) -> f64 {
        (self.background.get_bytes() * MINIMUM_PART_BYTES).sqrt()
    }

    /// Returns the size into which a background read under `tenant_window` is divided.
    pub fn get_background_part_bytes(&self, tenant_window: &Window) -> f64 {
        (self.get_unthrottled_part_bytes())
            .min(tenant_window.get_bytes() / PARTS_PER_TENANT_WINDOW)
            .max(MINIMUM_PART_BYTES)
            .max(self.get_request_cost())
    }

    pub fn charge_background_read(&mut self, size: u64, tenant_window: &Window) -> Charge {
        let cost = size.max(self.get_request_cost() as u64);
        let round_trip_s = self.baseline.get_latency_s();
        let server_pause = self.background.compute_pause(cost, round_trip_s);
        self.background_used_at = Some(Instant::now() + server_pause.unwrap_or_default());
        Charge {
            cost,
            server_pause,
            tenant_pause: tenant_window.compute_pause(cost, round_trip_s),
        }
    }

    /// Classifies a read that is sent now, with `bytes_in_flight` in all lanes.
    /// `is_failover_burst` tells that other servers' misses may maintain a queue, even in a calibration.
    pub fn plan_sampling(&mut self, bytes_in_flight: u64, is_failover_burst: bool) -> Sampling {
        let is_link_idle = self.is_background_idle()
            && bytes_in_flight < NEGLIGIBLE_BYTES
            && Instant::now() >= self.misses_busy_until;
        self.baseline.plan_sampling(match () {
            () if is_failover_burst => LinkLoad::Busy,
            () if is_drained(self.clock.get_unix_time_ms()) => LinkLoad::Drained,
            () if is_link_idle => LinkLoad::Remote,
            () => LinkLoad::Busy,
        })
    }

    /// Returns what a miss of `size` bytes occupies in `tenant_window`.
    /// A failover's burst has no calibration, which would delay the tenant for samples that do not count.
    pub fn charge_limited_miss(
        &mut self,
        size: u64,
        tenant_window: &Window,
        is_failover_burst: bool,
    ) -> Charge {
        let is_halved = !is_failover_burst && is_calibrating(self.clock.get_unix_time_ms());
        self.misses_busy_until = Instant::now() + IDLE_TIMEOUT;
        Charge {
            cost: size << u32::from(is_halved),
            server_pause: None,
            tenant_pause: tenant_window.compute_pause(size, self.baseline.get_latency_s()),
        }
    }

    pub fn get_baseline_latency(&self) -> Duration {
        Duration::from_secs_f64(self.baseline.get_latency_s())
    }

    pub fn has_baseline(&self) -> bool {
        self.baseline.has_estimate()
    }

    /// Returns `None` until the baseline has an estimate.
    pub fn compute_inflation(&self, latency: Duration) -> Option<f64> {
        (self.has_baseline()).then(|| self.baseline.compute_inflation(latency))
    }

    /// Reports the first-byte latency of any read.
    pub fn record_latency(&mut self, latency: Duration, sampling: Sampling) {
        self.throttle_share.record_read(false);
        if self.baseline.record_latency(latency, sampling) {
            self.restart_background();
        }
    }

    pub fn record_prefetch_reply(&mut self, size: u64, latency: Duration, bytes_in_flight: u64) {
        let inflation = self.baseline.compute_inflation(latency);
        let (window, inflation) = match self.is_recovering() {
            true => (&mut self.recovery_prefetch, inflation - INFLATION_ALLOWANCE),
            false => (&mut self.prefetch, inflation),
        };
        window.record_inflation(size, inflation, bytes_in_flight);
        gauge!("pagefill_store_window_bytes", "priority" => "prefetch")
            .set(self.get_prefetch_limit());
    }

    /// Returns whether a background reply keeps its windows open, although it may be late.
    pub fn has_maintenance_floor(&self, is_fill: bool, latency: Duration) -> bool {
        !is_fill && latency < MAXIMUM_FLOOR_LATENCY_RATIO * self.get_baseline_latency()
    }

    /// Returns the inflation for the tenant's window, unless the sample is not usable.
    pub fn record_background_reply(
        &mut self,
        size: u64,
        latency: Duration,
        bytes_in_flight: u64,
        is_fill: bool,
    ) -> Option<f64> {
        // The absence of delay under half of the window says nothing about all of it.
        let sent_at_ms = (self.clock.get_unix_time_ms()).saturating_sub(latency.as_millis() as u64);
        if self.is_window_halved(sent_at_ms) {
            return None;
        }
        let inflation = self.baseline.compute_inflation(latency);
        let allowance =
            RECOVERY_MAINTENANCE_ALLOWANCE * f64::from(!is_fill && self.is_recovering());
        // The window must not grow to make up for the cost of requests.
        let is_request_limited = self.get_request_cost() > 1.5 * size as f64;
        let used_bytes = if is_request_limited {
            0
        } else {
            bytes_in_flight
        };
        self.background
            .record_inflation(size, inflation - allowance, used_bytes);
        if self.has_maintenance_floor(is_fill, latency) {
            self.background.raise_to(MINIMUM_MAINTENANCE_BYTES);
        }
        let bytes = self.background.get_bytes();
        gauge!("pagefill_store_window_bytes", "priority" => "fill").set(bytes);
        if self.background.is_saturated() {
            self.prefetch = Window::new(&window::PREFETCH, bytes);
        }
        self.mean_inflation += (inflation - self.mean_inflation) * MEAN_SAMPLE_WEIGHT;
        let shared_inflation = self.mean_inflation - UNSHARED_INFLATION;
        Some(inflation - shared_inflation.clamp(0.0, MAXIMUM_SHARED_INFLATION) - allowance)
    }

    /// While few reads are throttled, the cost leaves the server one read in flight, or its part of
    /// `CLUSTER_MINIMUM_READ_COUNT` if that is less.
    fn get_request_cost(&self) -> f64 {
        let half_life_count = self.throttled_at.elapsed().as_secs_f64() / REQUEST_COST_HALF_LIFE_S;
        let cost = self.request_cost / half_life_count.exp2();
        let read_count = (CLUSTER_MINIMUM_READ_COUNT / self.server_count as f64).min(1.0);
        match self.throttle_share.is_tolerated() {
            true => cost.min(self.background.get_bytes() / read_count),
            false => cost,
        }
    }

    /// Halves the rate of background requests. A store limits requests and not bytes, so this
    /// doubles the size of parts, and charges smaller reads as much.
    pub fn record_throttle(&mut self) {
        self.throttle_share.record_read(true);
        if self.throttled_at.elapsed() >= THROTTLE_REACTION_INTERVAL {
            let cost = self
                .get_request_cost()
                .max(self.get_unthrottled_part_bytes());
            self.request_cost = (2.0 * cost).min(MAXIMUM_REQUEST_COST);
            self.throttled_at = Instant::now();
        }
    }
}
