//! A rate limit for one tenant whose background reads queue on a link that other tenants do not use.
//!
//! The background window follows the mean delay of all reads, so it hardly reacts to a queue in
//! front of one partition of the store. See `journal/rack-loss.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::window::advance_deadline;

/// A sample above this inflation is slow. The window's own target stays below it.
const SLOW_INFLATION: f64 = 0.65;
/// The time constant of the measured rate and of the share of slow samples.
const AVERAGING_TIME_S: f64 = 0.4;
const DECREASE_FACTOR: f64 = 0.7;
const MINIMUM_BYTES_PER_S: f64 = 100e3;
/// The limit has grown about 20-fold by this time after the last decrease, and is removed.
const LIMIT_LIFETIME: Duration = Duration::from_secs(6);

pub(crate) struct FlowLimit {
    /// The moving mean of the rate, as of `sent_at`.
    bytes_per_s: f64,
    sent_at: Instant,
    slow_share: f64,
    sampled_at: Instant,
    /// The limit that the last decrease set, in bytes per second, and when.
    limit: Option<(f64, Instant)>,
    pub next_send_at: Instant,
}

impl FlowLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes_per_s: 0.0,
            sent_at: now,
            slow_share: 0.0,
            sampled_at: now,
            limit: None,
            next_send_at: now,
        }
    }

    pub fn is_expired(&self, now: Instant) -> bool {
        now - self.sent_at > LIMIT_LIFETIME
    }

    fn get_limit(&self, now: Instant) -> Option<f64> {
        let (bytes_per_s, decreased_at) = self.limit?;
        let age = now - decreased_at;
        let age_s = age.as_secs_f64();
        (age < LIMIT_LIFETIME).then(|| bytes_per_s * (age_s * (0.08 + 0.07 * age_s)).exp())
    }

    pub fn record_send(&mut self, size: u64, now: Instant) {
        let decay = (-(now - self.sent_at).as_secs_f64() / AVERAGING_TIME_S).exp();
        self.bytes_per_s = self.bytes_per_s * decay + size as f64 / AVERAGING_TIME_S;
        self.sent_at = now;
        if let Some(limit) = self.get_limit(now) {
            let interval_s = (size as f64 / limit).min(LIMIT_LIFETIME.as_secs_f64() / 3.0);
            self.next_send_at = advance_deadline(self.next_send_at, now, interval_s);
        }
    }

    /// Applies the first-byte sample of a read that was sent at `sent_at`.
    pub fn record_inflation(&mut self, inflation: f64, sent_at: Instant, now: Instant) {
        // Frequent samples need three slow ones in a row, which a long tail rarely produces.
        let weight = ((now - self.sampled_at).as_secs_f64() / AVERAGING_TIME_S).clamp(0.25, 0.6);
        let is_slow = inflation > SLOW_INFLATION;
        self.slow_share += weight * (f64::from(u8::from(is_slow)) - self.slow_share);
        self.sampled_at = now;
        let is_answered = (self.limit).is_some_and(|(_, decreased_at)| sent_at < decreased_at);
        if is_slow && self.slow_share > 0.5 && !is_answered {
            let rate = self
                .bytes_per_s
                .min(self.get_limit(now).unwrap_or(f64::MAX));
            // A long queue has to drain, so it causes a larger decrease.
            let factor = DECREASE_FACTOR * (SLOW_INFLATION - inflation).exp().max(0.4);
            self.limit = Some(((rate * factor).max(MINIMUM_BYTES_PER_S), now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);

    /// Sends 100 kB every `INTERVAL` for one second, then applies `inflations` and sends once more.
    /// Returns the flow and the time of that send.
    fn run_flow(inflations: &[f64]) -> (FlowLimit, Instant) {
        let mut now = Instant::now();
        let mut flow = FlowLimit::new(now);
        for inflation in [0.1; 100].iter().chain(inflations) {
            now += INTERVAL;
            flow.record_send(100_000, now);
            flow.record_inflation(*inflation, now, now);
        }
        flow.record_send(100_000, now);
        (flow, now)
    }

    #[test]
    fn isolated_slow_samples_set_no_limit() {
        let (flow, now) = run_flow(&[3.0, 0.1, 0.1, 0.1, 3.0, 0.1, 0.1, 0.1, 3.0]);
        assert!(flow.next_send_at <= now);
    }

    #[test]
    fn consecutive_slow_samples_limit_the_rate_until_the_limit_expires() {
        let (mut flow, now) = run_flow(&[1.5; 3]);
        assert!(flow.next_send_at > now + 2 * INTERVAL);
        flow.record_send(100_000, now + LIMIT_LIFETIME);
        assert!(flow.next_send_at <= now + LIMIT_LIFETIME);
    }
}
