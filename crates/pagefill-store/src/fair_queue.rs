//! The order in which a lane admits its tenants' requests. Every operation takes logarithmic time.
//!
//! The tenant with the fewest bytes in flight goes first, and equal ones take turns. So backlogged
//! tenants have equal shares, and a tenant whose replies are slow sends less often.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tokio::{sync::Notify, time::Instant};

use crate::{
    congestion::IDLE_TIMEOUT, expiring_map::ExpiringMap, scheduler::SMALL_REQUEST_BYTES,
    window::Window,
};

/// This many throttled tenants halve a lane's connection limit. One may have exceeded the rate of
/// its own prefix, but many have met a limit that further requests would meet too.
const THROTTLED_FLOW_COUNT: f64 = 8.0;
/// Up to this latency a tenant keeps its whole request limit.
const FULL_LIMIT_LATENCY: Duration = Duration::from_millis(500);
/// So many requests with few bytes in all may always be in flight, such as a log probe or pipelined commits.
const SMALL_FLOW_REQUEST_COUNT: usize = 16;

/// Orders a flow's waiters: whether the request is large, then its arrival number.
type Rank = (bool, u64);

/// The requests of one tenant in one lane.
#[derive(Default)]
pub(crate) struct Flow {
    waiters: BTreeMap<Rank, Arc<Notify>>,
    /// When the flow became active or last sent a request, as a sequence number.
    turn: u64,
    pub request_count: usize,
    pub bytes_in_flight: u64,
    /// Keys of one tenant share a path through the store, whose queue a server's mean delay hides.
    pub window: Option<Window>,
    pub is_paused: bool,
    /// Whether the store has throttled a request since the flow last completed one.
    pub is_throttled: bool,
    /// The latency of the latest reply, or the wait for an overdue one. It is zero if that is ordinary.
    pub latency: Duration,
    /// Since when a request has been overdue, with no reply to any other.
    pub stalled_since: Option<Instant>,
}

impl Flow {
    /// A tenant may use half of a lane. Behind a queue, its limit falls faster than the latency
    /// rises, so that a longer queue gets fewer requests.
    fn is_below_limit(&self, lane_limit: usize) -> bool {
        let slowdown = self.latency.div_duration_f64(FULL_LIMIT_LATENCY).max(1.0);
        (self.request_count as f64) < lane_limit as f64 / 2.0 / slowdown.powi(2)
            || (self.request_count < SMALL_FLOW_REQUEST_COUNT
                && self.bytes_in_flight < SMALL_REQUEST_BYTES)
    }
}

/// Identifies a waiter.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ticket {
    pub flow_id: u64,
    rank: Rank,
}

pub(crate) struct FairQueue {
    flows: BTreeMap<u64, Flow>,
    /// The bytes in flight, turn and id of each flow that has a waiter and may send.
    ready_flows: BTreeSet<(u64, u64, u64)>,
    /// A tenant that reads in serial steps keeps its window between them.
    idle_windows: ExpiringMap<Window>,
    sequence_number: u64,
    request_limit: usize,
    throttled_flow_count: usize,
    pub request_count: usize,
    pub bytes_in_flight: u64,
}

impl FairQueue {
    pub fn new(request_limit: usize) -> Self {
        Self {
            flows: BTreeMap::new(),
            ready_flows: BTreeSet::new(),
            idle_windows: ExpiringMap::new(IDLE_TIMEOUT),
            sequence_number: 0,
            request_limit,
            throttled_flow_count: 0,
            request_count: 0,
            bytes_in_flight: 0,
        }
    }

    pub fn get_flow_count(&self) -> usize {
        self.flows.len()
    }

    pub fn find_stall_start(&self, flow_id: u64) -> Option<Instant> {
        self.flows.get(&flow_id)?.stalled_since
    }

    /// Returns whether the flow's request limit is reduced.
    pub fn is_flow_slow(&self, flow_id: u64) -> bool {
        (self.flows.get(&flow_id)).is_some_and(|flow| flow.latency > FULL_LIMIT_LATENCY)
    }

    /// Applies `update` to a flow, which exists while it has waiters, requests or a pause.
    pub fn update_flow<T>(&mut self, flow_id: u64, update: impl FnOnce(&mut Flow) -> T) -> T {
        let flow = self.flows.entry(flow_id).or_insert_with(|| Flow {
            turn: self.sequence_number,
            window: self.idle_windows.remove(flow_id),
            ..Flow::default()
        });
        (self.ready_flows).remove(&(flow.bytes_in_flight, flow.turn, flow_id));
        self.throttled_flow_count -= usize::from(flow.is_throttled);
        let output = update(flow);
        self.throttled_flow_count += usize::from(flow.is_throttled);
        let is_window_full = |window: &Window| flow.bytes_in_flight as f64 >= window.get_bytes();
        let may_send = flow.is_below_limit(self.request_limit)
            && !flow.is_paused
            && !flow.window.as_ref().is_some_and(is_window_full);
        if !flow.waiters.is_empty() && may_send {
            (self.ready_flows).insert((flow.bytes_in_flight, flow.turn, flow_id));
        } else if flow.waiters.is_empty() && flow.request_count == 0 && !flow.is_paused {
            if let Some(window) = flow.window.take() {
                self.idle_windows.insert(flow_id, window);
            }
            self.flows.remove(&flow_id);
        }
        output
    }

    pub fn insert_waiter(&mut self, flow_id: u64, is_large: bool, notify: Arc<Notify>) -> Ticket {
        self.sequence_number += 1;
        let rank = (is_large, self.sequence_number);
        self.update_flow(flow_id, |flow| flow.waiters.insert(rank, notify));
        Ticket { flow_id, rank }
    }

    pub fn remove_waiter(&mut self, ticket: Ticket) {
        self.update_flow(ticket.flow_id, |flow| flow.waiters.remove(&ticket.rank));
    }

    /// Returns the waiter that is next, unless the lane has no free connection.
    pub fn find_first_waiter(&self) -> Option<(Ticket, &Notify)> {
        let &(_, _, flow_id) = self.ready_flows.first()?;
        let (&rank, notify) = self.flows[&flow_id].waiters.first_key_value()?;
        let divisor = (self.throttled_flow_count as f64 / THROTTLED_FLOW_COUNT).exp2();
        let is_free = (self.request_count as f64) < self.request_limit as f64 / divisor;
        is_free.then_some((Ticket { flow_id, rank }, notify))
    }

    /// Returns the flow's bytes in flight, this request included.
    pub fn record_send(&mut self, flow_id: u64, size: u64) -> u64 {
        self.sequence_number += 1;
        self.request_count += 1;
        self.bytes_in_flight += size;
        let turn = self.sequence_number;
        self.update_flow(flow_id, |flow| {
            flow.turn = turn;
            flow.request_count += 1;
            flow.bytes_in_flight += size;
            flow.bytes_in_flight
        })
    }

    pub fn record_completion(&mut self, flow_id: u64, size: u64) {
        self.request_count -= 1;
        self.bytes_in_flight -= size;
        self.update_flow(flow_id, |flow| {
            flow.is_throttled = false;
            flow.request_count -= 1;
            flow.bytes_in_flight -= size;
        });
    }
}
