//! The order in which one lane admits its tenants' requests: weighted start-time fair queueing.
//!
//! A tenant's keys share a prefix, and so a path through the store. The window follows the mean
//! delay of all paths, which hides a queue on one of them. So a tenant's weight falls as its own
//! delay exceeds the mean, and the window's bytes move to the paths that have room. See
//! `journal/fill-scheduler.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{sync::Notify, time::Instant};

use crate::baseline::INFLATION_LIMIT;

/// A smaller request counts as this many bytes.
const MINIMUM_COST: u64 = 16 << 10;
/// The penalty for a unit of excess inflation, over a short and a long time. The response to a
/// weight takes about 250 ms, and twice these gains make the queues oscillate.
const RECENT_GAIN: f64 = 0.6;
const RECENT_TIME_S: f64 = 0.1;
const LASTING_GAIN: f64 = 15.0;
const LASTING_TIME_S: f64 = 12.0;
/// Noise alone causes this much lasting excess, and tenants on one path are to get equal shares.
const IGNORED_EXCESS: f64 = 0.008;
const MAXIMUM_PENALTY: f64 = 3.0;
/// A sample stands for at most this long.
const MAXIMUM_SAMPLE_INTERVAL_S: f64 = 0.3;
/// The weight of one sample in the lane's mean inflation.
const MEAN_SAMPLE_WEIGHT: f64 = 0.05;
/// A flow without requests keeps its weight for this long.
const WEIGHT_LIFETIME: Duration = Duration::from_secs(2);

/// This many consecutive samples at the inflation limit are a long queue on the flow's path.
const CONGESTED_SAMPLE_COUNT: u32 = 2;

/// A moving mean over time, of samples that arrive at any rate.
#[derive(Clone, Copy, Default)]
struct MovingMean(f64);

impl MovingMean {
    fn record_sample(&mut self, sample: f64, interval_s: f64, time_constant_s: f64) {
        self.0 += (sample - self.0) * (1.0 - (-interval_s / time_constant_s).exp());
    }
}

/// Orders a flow's waiters: whether the request is large, then its arrival number.
type Rank = (bool, u64);

#[derive(Default)]
struct Flow {
    waiters: BTreeMap<Rank, Arc<Notify>>,
    /// The virtual time at which its next request is due.
    start_time: f64,
    /// The flow's inflation less the lane's.
    recent_excess: MovingMean,
    lasting_excess: MovingMean,
    sampled_at: Option<Instant>,
    in_flight_count: usize,
    /// The latest consecutive samples at the inflation limit, while the lane's mean was far below it.
    slow_sample_count: u32,
}

impl Flow {
    /// Weights take seconds, and meanwhile the whole window could end up in one path's queue.
    /// So a flow behind a long queue has only one request in flight.
    fn is_blocked(&self) -> bool {
        self.slow_sample_count >= CONGESTED_SAMPLE_COUNT && self.in_flight_count > 0
    }

    /// Returns the logarithm of the virtual time that one byte costs.
    fn compute_penalty(&self) -> f64 {
        let lasting = self.lasting_excess.0;
        let lasting = lasting - lasting.clamp(-IGNORED_EXCESS, IGNORED_EXCESS);
        (RECENT_GAIN * self.recent_excess.0 + LASTING_GAIN * lasting)
            .clamp(-MAXIMUM_PENALTY, MAXIMUM_PENALTY)
    }
}

/// Identifies a waiter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub flow: u64,
    rank: Rank,
}

#[derive(Default)]
pub(crate) struct FairQueue {
    flows: BTreeMap<u64, Flow>,
    virtual_time: f64,
    arrival_count: u64,
    mean_inflation: f64,
}

impl FairQueue {
    pub fn insert_waiter(&mut self, flow: u64, is_large: bool, notify: Arc<Notify>) -> Ticket {
        if !self.flows.contains_key(&flow) {
            let is_backlogged = self.find_first_waiter().is_some();
            self.flows.retain(|_, flow| {
                !flow.waiters.is_empty()
                    || flow.in_flight_count > 0
                    || (is_backlogged && flow.start_time > self.virtual_time)
                    || (flow.sampled_at).is_some_and(|at| at.elapsed() < WEIGHT_LIFETIME)
            });
        }
        self.arrival_count += 1;
        let entry = self.flows.entry(flow).or_default();
        entry.start_time = entry.start_time.max(self.virtual_time);
        let rank = (is_large, self.arrival_count);
        entry.waiters.insert(rank, notify);
        Ticket { flow, rank }
    }

    pub fn remove_waiter(&mut self, ticket: Ticket) {
        if let Some(flow) = self.flows.get_mut(&ticket.flow) {
            flow.waiters.remove(&ticket.rank);
        }
    }

    pub fn find_first_waiter(&self) -> Option<(Ticket, &Notify)> {
        let heads = self
            .flows
            .iter()
            .filter(|(_, flow)| !flow.is_blocked())
            .filter_map(|(id, flow)| {
                let (rank, notify) = flow.waiters.first_key_value()?;
                // The bits of non-negative floats are in the same order as their values.
                Some(((flow.start_time.to_bits(), *rank), *id, notify))
            });
        let ((_, rank), flow, notify) = heads.min_by_key(|head| head.0)?;
        Some((Ticket { flow, rank }, notify))
    }

    /// Charges `flow` for a request of `size` bytes. Each part of a divided read takes its own turn.
    pub fn record_send(&mut self, flow: u64, size: u64) {
        if let Some(flow) = self.flows.get_mut(&flow) {
            flow.in_flight_count += 1;
            self.virtual_time = self.virtual_time.max(flow.start_time);
            flow.start_time += size.max(MINIMUM_COST) as f64 * flow.compute_penalty().exp();
        }
    }

    pub fn record_completion(&mut self, flow: u64) {
        if let Some(flow) = self.flows.get_mut(&flow) {
            flow.in_flight_count -= 1;
        }
    }

    pub fn record_inflation(&mut self, flow: u64, inflation: f64) {
        self.mean_inflation += (inflation - self.mean_inflation) * MEAN_SAMPLE_WEIGHT;
        if let Some(flow) = self.flows.get_mut(&flow) {
            let now = Instant::now();
            let previous = flow.sampled_at.replace(now).unwrap_or(now);
            let interval_s = (now - previous)
                .as_secs_f64()
                .min(MAXIMUM_SAMPLE_INTERVAL_S);
            let excess = inflation - self.mean_inflation;
            let is_slow = inflation >= INFLATION_LIMIT && excess > INFLATION_LIMIT / 4.0;
            flow.slow_sample_count = if is_slow {
                flow.slow_sample_count + 1
            } else {
                0
            };
            (flow.recent_excess).record_sample(excess, interval_s, RECENT_TIME_S);
            (flow.lasting_excess).record_sample(excess, interval_s, LASTING_TIME_S);
        }
    }
}

#[test]
fn flow_behind_a_long_queue_has_one_request_in_flight() {
    let mut queue = FairQueue::default();
    let is_admitted = |queue: &FairQueue| queue.find_first_waiter().is_some();
    queue.insert_waiter(1, true, Arc::default());
    queue.record_send(1, MINIMUM_COST);
    for (inflation, expected) in [
        (INFLATION_LIMIT, true),
        (INFLATION_LIMIT, false),
        (0.1, true),
        (INFLATION_LIMIT, true),
        (INFLATION_LIMIT, false),
    ] {
        queue.record_inflation(1, inflation);
        assert_eq!(is_admitted(&queue), expected);
    }
    queue.record_completion(1);
    assert!(is_admitted(&queue));
}
