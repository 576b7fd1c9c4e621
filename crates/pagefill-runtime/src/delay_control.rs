//! Decides which requests a queue refuses, by the delay that they would have. It does no I/O and reads no clock.
//!
//! A request is refused when it arrives, so a refusal is fast. A burst is accepted whole, and its
//! requests are dropped later only if further arrivals show that the overload lasts.

use std::time::Duration;

use tokio::time::Instant;

/// A request that is predicted to wait longer is refused.
const TARGET_DELAY: Duration = Duration::from_millis(35);
/// Once a queue that was empty has passed the target, it accepts requests for this much longer.
const BURST_INTERVAL: Duration = Duration::from_millis(30);
/// For this long after a refusal, a queue that passes the target has no burst, but the same overload.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
const MAX_BURST_DELAY: Duration = Duration::from_secs(1);
/// For each refused arrival, one request of the burst that has waited this long is dropped.
const MAX_DELAY: Duration = Duration::from_millis(75);
/// A queue of few, slow waiters accepts this delay at first, so that the backlog of a failover is answered.
const INITIAL_SLOW_DELAY: Duration = Duration::from_secs(2);
/// After this long, that limit halves in each second, down to `FINAL_SLOW_DELAY`.
const INITIAL_SLOW_DURATION: Duration = Duration::from_secs(4);
const FINAL_SLOW_DELAY: Duration = Duration::from_millis(100);
/// The service rate is a mean over about this much time with a queue.
const RATE_INTERVAL: Duration = Duration::from_millis(200);
/// A longer gap between grants is a pause of the process, and says nothing about its rate.
const MAX_SERVICE_GAP: Duration = Duration::from_millis(50);

pub struct DelayControl {
    /// A shorter queue refuses nothing: a few clients with slow requests are not an overload.
    min_waiter_count: usize,
    /// That holds only until a request waits this long.
    max_short_delay: Option<Duration>,
    /// Whether one has, since the queue was last empty.
    has_long_delay: bool,
    /// The first such wait of this overload.
    slow_since: Option<Instant>,
    /// Decaying sums over the grants to waiters, in seconds.
    served_cost: f64,
    service_time: f64,
    /// The last grant, or the arrival at an empty queue.
    service_start: Option<Instant>,
    /// The arrival at an empty queue.
    queue_start: Option<Instant>,
    over_target_since: Option<Instant>,
    last_refusal: Option<Instant>,
    /// The requests that were accepted over the target, less those that have been dropped or may be.
    burst_count: usize,
    drop_credit: usize,
}

impl DelayControl {
    /// Until it has measured more, it expects `core_count` seconds of cost to be served each second.
    pub fn new(core_count: usize, min_waiter_count: usize) -> Self {
        let service_time = TARGET_DELAY.as_secs_f64() / 4.0;
        Self {
            min_waiter_count,
            max_short_delay: None,
            has_long_delay: false,
            slow_since: None,
            served_cost: service_time * core_count as f64,
            service_time,
            service_start: None,
            queue_start: None,
            over_target_since: None,
            last_refusal: None,
            burst_count: 0,
            drop_credit: 0,
        }
    }

    /// For a queue of cheap requests, in which few waiters and a long delay mean that the server is slow.
    pub fn with_max_short_delay(self, max_short_delay: Duration) -> Self {
        Self {
            max_short_delay: Some(max_short_delay),
            ..self
        }
    }

    pub fn is_short_queue(&self, waiter_count: usize) -> bool {
        waiter_count < self.min_waiter_count && !self.has_long_delay
    }

    fn has_recent_refusal(&self, now: Instant) -> bool {
        (self.last_refusal).is_some_and(|time| now - time <= OVERLOAD_MEMORY)
    }

    fn get_max_delay(&self, waiter_count: usize, now: Instant) -> Duration {
        match self
            .slow_since
            .filter(|_| waiter_count < self.min_waiter_count)
        {
            Some(time) => {
                let halving_count = (now - time)
                    .saturating_sub(INITIAL_SLOW_DURATION)
                    .as_secs_f64();
                (INITIAL_SLOW_DELAY.mul_f64(0.5f64.powf(halving_count))).max(FINAL_SLOW_DELAY)
            }
            None => TARGET_DELAY,
        }
    }

    pub fn predict_delay(&self, cost_ahead: Duration) -> Duration {
        cost_ahead.mul_f64(self.service_time / self.served_cost)
    }

    /// Returns for how long the queue has had waiters.
    pub fn get_queue_age(&self, now: Instant) -> Duration {
        self.queue_start.map_or(Duration::ZERO, |time| now - time)
    }

    /// Fails with the predicted delay if a request that has `cost_ahead` before it must be refused.
    pub fn check_arrival(
        &mut self,
        cost_ahead: Duration,
        waiter_count: usize,
        now: Instant,
    ) -> Result<(), Duration> {
        let delay = self.predict_delay(cost_ahead);
        if self.is_short_queue(waiter_count) || delay <= self.get_max_delay(waiter_count, now) {
            return Ok(());
        }
        if now - *self.over_target_since.get_or_insert(now) < BURST_INTERVAL
            && delay < MAX_BURST_DELAY
            && !self.has_recent_refusal(now)
        {
            self.burst_count += 1;
            return Ok(());
        }
        if self.burst_count > 0 {
            (self.burst_count, self.drop_credit) = (self.burst_count - 1, self.drop_credit + 1);
        }
        self.last_refusal = Some(now);
        Err(delay)
    }

    pub fn record_wait(&mut self, now: Instant) {
        self.service_start.get_or_insert(now);
        self.queue_start.get_or_insert(now);
    }

    /// Returns whether the next waiter is refused. `waiter_count` others remain.
    pub fn should_drop(&mut self, delay: Duration, waiter_count: usize) -> bool {
        let should_drop =
            self.drop_credit > 0 && delay > MAX_DELAY && !self.is_short_queue(waiter_count);
        self.drop_credit -= usize::from(should_drop);
        should_drop
    }

    /// Records a grant to a request that has waited for `delay`.
    pub fn record_grant(&mut self, cost: Duration, delay: Duration, now: Instant) {
        if let Some(max_delay) = self.max_short_delay.filter(|_| !self.has_long_delay) {
            self.slow_since = self.slow_since.filter(|_| self.has_recent_refusal(now));
            self.has_long_delay = delay >= self.slow_since.map_or(max_delay, |_| FINAL_SLOW_DELAY);
            self.slow_since = self.slow_since.or(self.has_long_delay.then_some(now));
        }
        let gap = (now - self.service_start.replace(now).unwrap_or(now)).min(MAX_SERVICE_GAP);
        let decay = 1.0 - gap.div_duration_f64(RATE_INTERVAL);
        self.served_cost = self.served_cost * decay + cost.as_secs_f64().max(1e-6);
        self.service_time = self.service_time * decay + gap.as_secs_f64();
    }

    pub fn record_empty_queue(&mut self) {
        (self.service_start, self.queue_start, self.over_target_since) = (None, None, None);
        (self.burst_count, self.drop_credit) = (0, 0);
        self.has_long_delay = false;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const COST: Duration = Duration::from_millis(2);

    /// Serves one request in each `service_ms`, and returns the delays of the served and of the refused.
    fn simulate_queue(
        service_ms: u64,
        count_arrivals: impl Fn(u64) -> usize,
    ) -> [Vec<Duration>; 2] {
        simulate_controlled_queue(DelayControl::new(1, 8), service_ms, count_arrivals)
    }

    fn simulate_controlled_queue(
        mut control: DelayControl,
        service_ms: u64,
        count_arrivals: impl Fn(u64) -> usize,
    ) -> [Vec<Duration>; 2] {
        let start = Instant::now();
        let (mut queue, mut served, mut refused) = (VecDeque::new(), Vec::new(), Vec::new());
        for time_ms in 0..10_000 {
            let now = start + Duration::from_millis(time_ms);
            for _ in 0..count_arrivals(time_ms) {
                match control.check_arrival(COST * queue.len() as u32, queue.len(), now) {
                    Ok(()) => queue.push_back(now),
                    Err(_) => refused.push(Duration::ZERO),
                }
                control.record_wait(now);
            }
            while time_ms % service_ms == 0
                && let Some(arrived_at) = queue.pop_front()
            {
                if !control.should_drop(now - arrived_at, queue.len()) {
                    control.record_grant(COST, now - arrived_at, now);
                    served.push(now - arrived_at);
                    break;
                }
                refused.push(now - arrived_at);
            }
            if queue.is_empty() {
                control.record_empty_queue();
            }
        }
        [served, refused]
    }

    fn get_99th_percentile(mut delays: Vec<Duration>) -> Duration {
        delays.sort();
        delays[delays.len() * 99 / 100]
    }

    #[test]
    fn lasting_overload_keeps_the_server_busy_and_the_delay_short() {
        // At 6 ms the server is three times slower than the costs say.
        for (service_ms, arrival_count) in [(2, 1), (2, 5), (6, 1)] {
            let [served, refused] = simulate_queue(service_ms, |_| arrival_count);
            assert_eq!(served.len() as u64, 10_000u64.div_ceil(service_ms));
            assert!(get_99th_percentile(served) < Duration::from_millis(100));
            assert_eq!(get_99th_percentile(refused), Duration::ZERO);
        }
    }

    #[test]
    fn slow_server_refuses_although_its_queue_is_short() {
        let control = DelayControl::new(1, 1024).with_max_short_delay(Duration::from_millis(500));
        let [served, refused] =
            simulate_controlled_queue(control, 20, |time_ms| usize::from(time_ms % 10 == 0));
        assert_eq!(served.len(), 500);
        assert!(!refused.is_empty());
        // The limit falls from 2 s after the first 5 s.
        for (start_ms, max_delay_ms) in [(0, 2020), (7500, 520), (8500, 220), (9500, 120)] {
            let max_delay = served[start_ms / 20..].iter().max().unwrap();
            assert!(
                max_delay.as_millis() <= max_delay_ms,
                "{max_delay:?} after {start_ms} ms"
            );
        }
    }

    #[test]
    fn slow_server_answers_a_short_overload_whole() {
        let control = DelayControl::new(1, 1024).with_max_short_delay(Duration::from_millis(250));
        let count_arrivals = |time_ms| usize::from(time_ms < 3000 && time_ms % 13 == 0);
        let [served, refused] = simulate_controlled_queue(control, 20, count_arrivals);
        assert_eq!((served.len(), refused.len()), (231, 0));
    }

    #[test]
    fn repeated_bursts_are_served_whole() {
        let [served, refused] =
            simulate_queue(2, |time_ms| if time_ms % 1000 < 20 { 20 } else { 0 });
        assert_eq!((served.len(), refused.len()), (4000, 0));
    }

    #[test]
    fn few_slow_requests_are_not_refused() {
        let [served, refused] = simulate_queue(1000, |time_ms| {
            usize::from(time_ms % 200 == 0 && time_ms < 1500)
        });
        assert_eq!((served.len(), refused.len()), (8, 0));
    }
}
