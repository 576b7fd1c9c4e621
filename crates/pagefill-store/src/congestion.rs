//! Congestion control of the link from the store: when to send a large read, and how large.

use std::time::Duration;

use tokio::time::Instant;

use crate::{
    baseline::{Baseline, INFLATION_LIMIT, Load, Sampling},
    window::{Profile, Window},
};

/// One response body on an idle link is assumed to arrive at least this fast.
pub(crate) const MINIMUM_STREAM_BYTES_PER_S: f64 = 50e6;
const BACKGROUND_PROFILE: Profile = Profile {
    minimum_bytes: 16e3,
    gain: 0.2,
    convergence_inflation: 0.025,
    ramp_rate: 0.4,
    ignored_inflation: [0.0, 0.0],
};
const PREFETCH_PROFILE: Profile = Profile {
    minimum_bytes: 8e6,
    ramp_rate: 0.7,
    ignored_inflation: [0.15, 0.06],
    ..BACKGROUND_PROFILE
};
/// All servers may start at once on one link, so they divide this initial window.
const CLUSTER_INITIAL_BYTES: f64 = 2e6;
const MINIMUM_INITIAL_BYTES: f64 = 32e3;
/// The initial window until the size of the cluster is known.
const DEFAULT_INITIAL_BYTES: f64 = 128e3;
pub(crate) const MINIMUM_PART_BYTES: f64 = 8e3;
/// The prefetch window while nothing is known about the link.
const INITIAL_PREFETCH_BYTES: f64 = 32e6;
/// Fewer bytes than this in flight build no lasting queue on a link of 1 Gbit/s or more.
const NEGLIGIBLE_BYTES: f64 = 1.5e6;
/// A reservation covers an open and its first query. The rest spares the next open of a series
/// the queue that its first round trip would find.
const RESERVED_ROUND_TRIP_COUNT: f64 = 6.0;
const MINIMUM_UNRESERVED_SHARE: f64 = 0.25;
/// Pacing sets the rate. Bytes in flight may exceed the window by this factor.
const IN_FLIGHT_FACTOR: f64 = 1.15;
/// A read is divided so that about this many parts fill a window.
const PARTS_PER_WINDOW: f64 = 16.0;
/// Inflation that is ignored while the baseline has few samples and may be too low.
const IMPRECISE_BASELINE_MARGIN: f64 = 0.04;
/// A window that was unused for this long no longer describes the link.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a measured capacity informs the next ramp.
const CAPACITY_LIFETIME: Duration = Duration::from_secs(600);
/// This many consecutive samples at the inflation limit are an overload, not a long tail.
const OVERLOAD_SAMPLE_COUNT: usize = 4;
const THROTTLE_REACTION_INTERVAL: Duration = Duration::from_millis(200);
const MAXIMUM_PART_SCALE: f64 = 256.0;
const PART_SCALE_HALF_LIFE_S: f64 = 20.0;

/// Selects one of the two windows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Traffic {
    Prefetch,
    Background,
}

pub(crate) enum Admission {
    /// The request may read this many of the bytes that it asked for.
    Granted {
        size: u64,
    },
    NotBefore(Instant),
    Blocked,
}

struct Channel {
    window: Window,
    bytes_in_flight: u64,
    last_used_at: Option<Instant>,
    /// For each of the latest consecutive samples at the inflation limit, the window it supports.
    overload_samples: Vec<f64>,
}

impl Channel {
    fn is_idle(&self, now: Instant) -> bool {
        self.last_used_at.is_none_or(|at| now - at > IDLE_TIMEOUT)
    }
}

pub(crate) struct CongestionControl {
    baseline: Baseline,
    prefetch: Channel,
    background: Channel,
    initial_background_bytes: f64,
    /// The latest window that saturated the link, and when.
    capacity: Option<(f64, Instant)>,
    /// Enlarges parts after throttling, which limits requests and not bytes.
    part_scale: f64,
    throttled_at: Instant,
    /// Until then the background leaves most of the link to reads that a client waits for.
    reserved_until: Instant,
}

impl CongestionControl {
    pub fn new(clock: Duration) -> Self {
        let create_channel = |profile, bytes| Channel {
            window: Window::new(profile, bytes),
            bytes_in_flight: 0,
            last_used_at: None,
            overload_samples: Vec::new(),
        };
        Self {
            baseline: Baseline::new(clock),
            prefetch: create_channel(PREFETCH_PROFILE, INITIAL_PREFETCH_BYTES),
            background: create_channel(BACKGROUND_PROFILE, DEFAULT_INITIAL_BYTES),
            initial_background_bytes: DEFAULT_INITIAL_BYTES,
            capacity: None,
            part_scale: 1.0,
            throttled_at: Instant::now(),
            reserved_until: Instant::now(),
        }
    }

    fn get_channel(&mut self, traffic: Traffic) -> &mut Channel {
        match traffic {
            Traffic::Prefetch => &mut self.prefetch,
            Traffic::Background => &mut self.background,
        }
    }

    pub fn set_server_count(&mut self, server_count: usize) {
        self.initial_background_bytes =
            (CLUSTER_INITIAL_BYTES / server_count.max(1) as f64).max(MINIMUM_INITIAL_BYTES);
    }

    pub fn get_background_bytes(&self) -> f64 {
        self.background.window.get_bytes()
    }

    pub fn reserve_link(&mut self) {
        let duration_s = RESERVED_ROUND_TRIP_COUNT * self.baseline.get_latency();
        self.reserved_until = Instant::now() + Duration::from_secs_f64(duration_s);
    }

    /// Returns the share of its window that a reservation leaves to the background at `time`.
    fn get_unreserved_share(&self, time: Instant) -> f64 {
        match time < self.reserved_until {
            true => (NEGLIGIBLE_BYTES / self.background.window.get_bytes())
                .clamp(MINIMUM_UNRESERVED_SHARE, 1.0),
            false => 1.0,
        }
    }

    pub fn get_bytes_in_flight(&self) -> u64 {
        self.prefetch.bytes_in_flight + self.background.bytes_in_flight
    }

    /// Decides on a read of `size` bytes. With a `part_limit`, it may grant only a part.
    pub fn admit_read(
        &mut self,
        traffic: Traffic,
        size: u64,
        part_limit: Option<f64>,
    ) -> Admission {
        let now = Instant::now();
        self.restart_if_idle(traffic, now);
        let is_background = traffic == Traffic::Background;
        if is_background && self.baseline.reset_if_shifted(now) {
            self.background
                .window
                .restart_ramp(self.initial_background_bytes, None);
        }
        let share = match traffic {
            Traffic::Background if !self.baseline.is_established() => 0.25,
            Traffic::Background if self.baseline.is_calibrating(now) => {
                self.get_unreserved_share(now).min(0.5)
            }
            Traffic::Background => self.get_unreserved_share(now),
            Traffic::Prefetch => 1.0,
        };
        let part_count = part_limit.map_or(1.0, |limit| {
            (size as f64 / self.compute_part_size(traffic, limit, now)).round()
        });
        let size = size.div_ceil((part_count as u64).max(1));
        let yielded_bytes = match self.prefetch.bytes_in_flight as f64 {
            _ if is_background && self.is_yielding() => f64::INFINITY,
            bytes if is_background && bytes > NEGLIGIBLE_BYTES => bytes,
            _ => 0.0,
        };
        let channel = self.get_channel(traffic);
        let limit = IN_FLIGHT_FACTOR * share * channel.window.get_bytes();
        // One request may always be in flight, so nothing starves.
        if channel.bytes_in_flight > 0 && channel.bytes_in_flight as f64 + yielded_bytes >= limit {
            return Admission::Blocked;
        }
        if channel.window.get_next_send_time() > now {
            return Admission::NotBefore(channel.window.get_next_send_time());
        }
        channel.window.record_send(size as f64 / share, now);
        channel.bytes_in_flight += size;
        Admission::Granted { size }
    }

    /// Returns whether prefetch is large enough to displace the background.
    fn is_yielding(&self) -> bool {
        self.prefetch.bytes_in_flight as f64
            > (self.background.window.get_bytes() / 2.0).max(NEGLIGIBLE_BYTES)
    }

    fn restart_if_idle(&mut self, traffic: Traffic, now: Instant) {
        let capacity =
            (self.capacity).and_then(|(bytes, at)| (now - at < CAPACITY_LIFETIME).then_some(bytes));
        let bytes = match traffic {
            Traffic::Prefetch => capacity.unwrap_or(INITIAL_PREFETCH_BYTES),
            Traffic::Background => self.initial_background_bytes,
        };
        let channel = self.get_channel(traffic);
        if channel.is_idle(now) {
            channel.last_used_at = Some(now);
            // A small capacity was a share of a busy link, and does not bound the next ramp.
            let threshold = capacity.filter(|bytes| *bytes > 6e6);
            channel.window.restart_ramp(bytes, threshold);
        }
    }

    /// Returns the size into which reads are divided.
    ///
    /// Small parts arrive more evenly and yield more latency samples. Large ones cost fewer requests.
    fn compute_part_size(&self, traffic: Traffic, part_limit: f64, now: Instant) -> f64 {
        let scale = self.get_part_scale(now);
        if traffic == Traffic::Prefetch {
            return (self.prefetch.window.get_bytes() / PARTS_PER_WINDOW).max(1e6 * scale);
        }
        let window = self.background.window.get_bytes();
        let limit = if self.is_yielding() {
            128e3
        } else if !self.baseline.is_established() {
            window / 128.0
        } else if self.baseline.is_calibrating(now) && scale == 1.0 {
            window / PARTS_PER_WINDOW
        } else if !self.background.window.is_saturated() {
            window / 6.0
        } else {
            f64::INFINITY
        };
        let minimum = (window / 4.0).clamp(MINIMUM_PART_BYTES, 256e3);
        (window / PARTS_PER_WINDOW)
            .max(minimum)
            .min(limit)
            .min(part_limit)
            * scale
    }

    fn get_part_scale(&self, now: Instant) -> f64 {
        let half_life_count = (now - self.throttled_at).as_secs_f64() / PART_SCALE_HALF_LIFE_S;
        (self.part_scale / half_life_count.exp2()).max(1.0)
    }

    /// Classifies a read that is sent now, given the bytes in flight outside the windows.
    pub fn plan_sampling(&mut self, unwindowed_bytes: u64) -> Sampling {
        let now = Instant::now();
        let load = if (unwindowed_bytes + self.prefetch.bytes_in_flight) as f64 >= NEGLIGIBLE_BYTES
        {
            Load::Foreground
        } else if self.background.bytes_in_flight > 0 || !self.background.is_idle(now) {
            Load::Background
        } else {
            Load::Idle
        };
        self.baseline.plan_sampling(now, load)
    }

    /// Returns the inflation of a background read, unless prefetch may have caused it.
    pub fn measure_path_inflation(&self, latency: Duration) -> Option<f64> {
        (!self.is_yielding()).then(|| self.baseline.compute_inflation(latency))
    }

    /// Reports the first-byte latency of any read.
    pub fn record_latency(&mut self, latency: Duration, sampling: Sampling) {
        self.baseline.record_latency(latency, sampling);
    }

    /// Reports the first-byte latency of a granted read that was sent behind `bytes_ahead`.
    pub fn record_first_byte(
        &mut self,
        traffic: Traffic,
        size: u64,
        latency: Duration,
        bytes_ahead: u64,
    ) {
        let now = Instant::now();
        let is_background = traffic == Traffic::Background;
        if is_background && self.is_yielding() {
            // The background resumes with the window that it had.
            self.background.last_used_at = Some(now);
            return;
        }
        let inflation = self.baseline.compute_inflation(latency);
        let margin = if self.baseline.is_precise() {
            0.0
        } else {
            IMPRECISE_BASELINE_MARGIN
        };
        let bytes_per_s = bytes_ahead as f64 / latency.as_secs_f64();
        let supported_bytes = bytes_per_s * 1.3 * self.baseline.get_latency();
        // The absence of delay under a reduced window says nothing about the full one.
        let is_established = self.baseline.is_established();
        let is_calibrating = is_background
            && (!is_established
                || self.baseline.is_calibrating(now - latency)
                || self.get_unreserved_share(now - latency) < 1.0);
        let channel = self.get_channel(traffic);
        let is_in_use = (channel.bytes_in_flight + size) as f64 >= 0.6 * channel.window.get_bytes();
        if is_in_use {
            channel.last_used_at = Some(now);
        }
        if inflation < INFLATION_LIMIT || (is_background && !is_established) {
            channel.overload_samples.clear();
        } else {
            channel.overload_samples.push(supported_bytes);
        }
        if channel.overload_samples.len() == OVERLOAD_SAMPLE_COUNT {
            let bytes = channel.overload_samples.drain(..).fold(0.0, f64::max);
            channel.window.limit_bytes(bytes);
        } else if !is_calibrating {
            channel
                .window
                .record_inflation(size as f64, inflation - margin, is_in_use);
        }
        let bytes = channel.window.get_bytes();
        if is_in_use && channel.window.is_saturated() {
            self.capacity = Some((bytes, now));
        }
        let priority = if is_background { "fill" } else { "prefetch" };
        metrics::gauge!("pagefill_store_window_bytes", "priority" => priority).set(bytes);
    }

    /// Reports the end of a granted read, with its duration if it received a reply.
    pub fn release_read(&mut self, traffic: Traffic, size: u64, duration: Option<Duration>) {
        // An overload that is already corrected must not slow the pacing.
        let limit_s = 2.0 * self.baseline.get_latency() + size as f64 / MINIMUM_STREAM_BYTES_PER_S;
        let channel = self.get_channel(traffic);
        channel.bytes_in_flight -= size;
        if let Some(duration) = duration {
            channel
                .window
                .record_completion(size as f64, duration.as_secs_f64().min(limit_s));
        }
    }

    /// Lowers the request rate: by larger parts while they are small, and then by fewer bytes.
    pub fn record_throttle(&mut self) {
        let now = Instant::now();
        if now - self.throttled_at < THROTTLE_REACTION_INTERVAL {
            return;
        }
        let is_part_small = self.compute_part_size(Traffic::Background, f64::INFINITY, now) < 1e6;
        let (part_factor, window_factor) = if is_part_small {
            (2.0, 1.0)
        } else {
            (1.0, 0.7)
        };
        self.part_scale = (self.get_part_scale(now) * part_factor).clamp(2.0, MAXIMUM_PART_SCALE);
        self.throttled_at = now;
        let window = &mut self.background.window;
        window.limit_bytes(window.get_bytes() * window_factor);
    }
}
