//! The order in which one lane admits its tenants' requests: weighted start-time fair queueing.
//!
//! A background tenant is skipped while its own window is full, and its weight falls while its
//! delay exceeds the mean. See `journal/fill-scheduler.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{sync::Notify, time::Instant};

use crate::flow_window::FlowWindow;

/// A smaller request counts as this many bytes.
const MINIMUM_COST: u64 = 16 << 10;
/// The penalty for a unit of excess inflation, and the time over which that is averaged.
const PENALTY_GAIN: f64 = 15.0;
const AVERAGING_TIME_S: f64 = 12.0;
/// Noise alone causes this much excess, and tenants on one path are to get equal shares.
const IGNORED_EXCESS: f64 = 0.008;
const MAXIMUM_PENALTY: f64 = 3.0;
/// A sample stands for at most this long.
const MAXIMUM_SAMPLE_INTERVAL_S: f64 = 0.3;
/// The weight of one sample in the lane's mean inflation.
const MEAN_SAMPLE_WEIGHT: f64 = 0.05;
/// A flow without requests keeps its weight and window for this long.
const FLOW_LIFETIME: Duration = Duration::from_secs(2);

/// Orders a flow's waiters: whether the request is large, then its arrival number.
type Rank = (bool, u64);

#[derive(Default)]
struct Flow {
    waiters: BTreeMap<Rank, Arc<Notify>>,
    /// The virtual time at which its next request is due.
    start_time: f64,
    /// The moving mean of the flow's inflation less the lane's.
    excess: f64,
    sampled_at: Option<Instant>,
    in_flight_count: usize,
    window: FlowWindow,
}

impl Flow {
    fn is_active(&self) -> bool {
        !self.waiters.is_empty() || self.in_flight_count > 0
    }

    /// Returns the logarithm of the virtual time that one byte costs.
    fn compute_penalty(&self) -> f64 {
        let excess = self.excess - self.excess.clamp(-IGNORED_EXCESS, IGNORED_EXCESS);
        (PENALTY_GAIN * excess).clamp(-MAXIMUM_PENALTY, MAXIMUM_PENALTY)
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
        if !self.flows.get(&flow).is_some_and(Flow::is_active) {
            let is_backlogged = self.find_first_waiter().is_some();
            self.flows.retain(|_, flow| {
                flow.is_active()
                    || (is_backlogged && flow.start_time > self.virtual_time)
                    || (flow.sampled_at).is_some_and(|at| at.elapsed() < FLOW_LIFETIME)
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
            .filter(|(_, flow)| !flow.window.is_full())
            .filter_map(|(id, flow)| {
                let (rank, notify) = flow.waiters.first_key_value()?;
                // The bits of non-negative floats are in the same order as their values.
                Some(((flow.start_time.to_bits(), *rank), *id, notify))
            });
        let ((_, rank), flow, notify) = heads.min_by_key(|head| head.0)?;
        Some((Ticket { flow, rank }, notify))
    }

    pub fn count_active_flows(&self) -> usize {
        self.flows.values().filter(|flow| flow.is_active()).count()
    }

    pub fn get_part_limit(&self, flow: u64) -> f64 {
        (self.flows.get(&flow)).map_or(f64::INFINITY, |flow| flow.window.get_part_limit())
    }

    /// Charges `flow` for a request of `size` bytes. Each part of a divided read takes its own turn.
    /// An infinite `equal_share_bytes` leaves the flow without a window. Returns the end of the
    /// flow's pause, if this request begins one.
    pub fn record_send(&mut self, flow: u64, size: u64, equal_share_bytes: f64) -> Option<Instant> {
        let flow = self.flows.get_mut(&flow)?;
        flow.in_flight_count += 1;
        self.virtual_time = self.virtual_time.max(flow.start_time);
        flow.start_time += size.max(MINIMUM_COST) as f64 * flow.compute_penalty().exp();
        flow.window.record_send(size, equal_share_bytes)
    }

    pub fn record_completion(&mut self, flow: u64, size: u64) {
        if let Some(flow) = self.flows.get_mut(&flow) {
            flow.in_flight_count -= 1;
            flow.window.record_completion(size);
        }
    }

    /// Applies the sample of a background read.
    pub fn record_inflation(&mut self, flow: u64, size: u64, inflation: f64) {
        self.mean_inflation += (inflation - self.mean_inflation) * MEAN_SAMPLE_WEIGHT;
        let has_other_flows = self.count_active_flows() > 1;
        if let Some(flow) = self.flows.get_mut(&flow) {
            let now = Instant::now();
            let previous = flow.sampled_at.replace(now).unwrap_or(now);
            let interval_s = (now - previous)
                .as_secs_f64()
                .min(MAXIMUM_SAMPLE_INTERVAL_S);
            // A lone flow is the mean, which only lags behind it.
            if has_other_flows {
                let weight = 1.0 - (-interval_s / AVERAGING_TIME_S).exp();
                flow.excess += (inflation - self.mean_inflation - flow.excess) * weight;
            }
            let is_typical = flow.excess < IGNORED_EXCESS;
            flow.window
                .record_inflation(size, inflation, self.mean_inflation, is_typical);
        }
    }
}
