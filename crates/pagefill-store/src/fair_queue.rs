//! The order in which a lane admits its tenants' requests. Every operation takes logarithmic time.
//!
//! Within a rank, the tenant with the fewest bytes in flight goes first, and equal ones take turns. So backlogged
//! tenants have equal shares, and a tenant whose replies are slow sends less often.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tokio::time::Instant;

use crate::{
    congestion::IDLE_TIMEOUT,
    expiring_map::ExpiringMap,
    scheduler::{SMALL_REQUEST_BYTES, WaiterSlot},
    window::Window,
};

/// This many throttled tenants halve the connection limit that restricted flows share. One may have
/// exceeded the rate of its own prefix, but many have met a limit that further requests would meet too.
const THROTTLED_FLOW_COUNT: f64 = 4.0;
/// A flow is restricted for this long after a throttled reply.
const RESTRICTION_DURATION: Duration = Duration::from_secs(10);
const RANK_LIFETIME: Duration = Duration::from_secs(60);
/// After this many throttled replies in a row, a flow counts as throttled as soon as it sends again.
const PERSISTENT_THROTTLE_COUNT: u64 = 3;
/// After this many throttled replies in a row, a flow counts as stalled since the first of them.
const STALL_THROTTLE_COUNT: u64 = 24;
/// Up to this latency a tenant keeps its whole request limit.
const FULL_LIMIT_LATENCY: Duration = Duration::from_millis(500);
/// So many requests with few bytes in all may always be in flight, such as a log probe or pipelined commits.
const SMALL_FLOW_REQUEST_COUNT: usize = 16;

/// Orders a flow's waiters: by their size class, then by their arrival number.
type WaiterOrder = (SizeClass, u64);
/// The rank, bytes in flight, turn and id of flows that have a waiter and may send.
type ReadySet = BTreeSet<(Reverse<i8>, u64, u64, u64)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum SizeClass {
    /// A manifest or a log record. A takeover needs those, and must not wait for a backlog of misses.
    Unknown,
    Small,
    Large,
}

/// The requests of one tenant in one lane.
#[derive(Default)]
pub(crate) struct Flow {
    waiters: BTreeMap<WaiterOrder, Arc<WaiterSlot>>,
    /// A flow sends only while none of a higher rank may.
    rank: i8,
    /// When the flow became active or last sent a request, as a sequence number.
    turn: u64,
    pub request_count: usize,
    pub bytes_in_flight: u64,
    /// Keys of one tenant share a path through the store, whose queue a server's mean delay hides.
    pub window: Option<Window>,
    pub is_paused: bool,
    /// Whether the store has throttled a request since the flow last completed one.
    is_throttled: bool,
    /// Whether the lane's reduced limit applies. It is updated when a request is throttled or ends.
    is_restricted: bool,
    /// The latency of the latest reply, or the wait for an overdue one. It is zero if that is ordinary.
    pub latency: Duration,
    /// Since when a request has been overdue, with no reply to any other.
    pub stalled_since: Option<Instant>,
    /// The time of the first throttled reply since the last success, and the count of them.
    pub throttle_streak: Option<(Instant, u64)>,
    /// Whether the latest call succeeded with ordinary latency, and none has failed or stalled since.
    pub is_responsive: bool,
}

impl Flow {
    pub fn has_waiters(&self) -> bool {
        !self.waiters.is_empty()
    }

    /// Returns whether the flow may use the part of a window that blocked requests occupy.
    fn may_bypass_blocked_requests(&self) -> bool {
        self.request_count == 0 || (self.is_responsive && !self.is_restricted)
    }

    fn select_ready_set<'a>(&self, sets: &'a mut [[ReadySet; 2]; 2]) -> &'a mut ReadySet {
        &mut sets[usize::from(self.is_restricted)][usize::from(self.may_bypass_blocked_requests())]
    }

    /// Returns whether the flow lowers the limit of restricted flows.
    fn reduces_lane_limit(&self) -> bool {
        let throttle_count = self.throttle_streak.map_or(0, |(_, count)| count);
        self.is_throttled || (self.request_count > 0 && throttle_count >= PERSISTENT_THROTTLE_COUNT)
    }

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
    order: WaiterOrder,
}

pub(crate) struct FairQueue {
    flows: BTreeMap<u64, Flow>,
    /// Indexed by `is_restricted`, then by `may_bypass_blocked_requests`.
    ready_flows: [[ReadySet; 2]; 2],
    /// A tenant stays restricted between its serial requests.
    restrictions: ExpiringMap<()>,
    /// A tenant that reads in serial steps keeps its window between them.
    idle_windows: ExpiringMap<Window>,
    /// Ranks that were set before their flows exist.
    ranks: ExpiringMap<i8>,
    sequence_number: u64,
    request_limit: usize,
    throttled_flow_count: usize,
    restricted_request_count: usize,
    pub request_count: usize,
    pub bytes_in_flight: u64,
    /// The part of `bytes_in_flight` in blocked requests: those of which an attempt has failed or stalled.
    pub blocked_bytes: u64,
}

impl FairQueue {
    pub fn new(request_limit: usize) -> Self {
        Self {
            flows: BTreeMap::new(),
            ready_flows: Default::default(),
            restrictions: ExpiringMap::new(RESTRICTION_DURATION),
            idle_windows: ExpiringMap::new(IDLE_TIMEOUT),
            ranks: ExpiringMap::new(RANK_LIFETIME),
            sequence_number: 0,
            request_limit,
            throttled_flow_count: 0,
            restricted_request_count: 0,
            request_count: 0,
            bytes_in_flight: 0,
            blocked_bytes: 0,
        }
    }

    pub fn get_flow_count(&self) -> usize {
        self.flows.len()
    }

    pub fn find_stall_start(&self, flow_id: u64) -> Option<Instant> {
        let flow = self.flows.get(&flow_id)?;
        let throttled_since = (flow.throttle_streak)
            .and_then(|(started_at, count)| (count >= STALL_THROTTLE_COUNT).then_some(started_at));
        flow.stalled_since.into_iter().chain(throttled_since).min()
    }

    pub fn has_flow(&self, flow_id: u64) -> bool {
        self.flows.contains_key(&flow_id)
    }

    pub fn has_flow_window(&self, flow_id: u64) -> bool {
        (self.flows.get(&flow_id)).is_some_and(|flow| flow.window.is_some())
    }

    /// Returns whether the flow's request limit is reduced, or a window holds it back.
    pub fn is_flow_slow(&self, flow_id: u64) -> bool {
        (self.flows.get(&flow_id)).is_some_and(|flow| flow.latency > FULL_LIMIT_LATENCY)
            || self.has_flow_window(flow_id)
    }

    /// Returns whether the flow's replies leave open that its requests wait in a queue on the link.
    pub fn is_probe_required(&self, flow_id: u64) -> bool {
        (self.flows.get(&flow_id)).is_none_or(|flow| !flow.is_responsive && !flow.is_restricted)
    }

    /// Applies `update` to a flow, which exists while it has waiters, requests or a pause.
    pub fn update_flow<T>(&mut self, flow_id: u64, update: impl FnOnce(&mut Flow) -> T) -> T {
        let flow = self.flows.entry(flow_id).or_insert_with(|| Flow {
            turn: self.sequence_number,
            rank: self.ranks.get(flow_id).copied().unwrap_or_default(),
            window: self.idle_windows.remove(flow_id),
            is_restricted: self.restrictions.get(flow_id).is_some(),
            ..Flow::default()
        });
        let ready_flows = flow.select_ready_set(&mut self.ready_flows);
        ready_flows.remove(&(Reverse(flow.rank), flow.bytes_in_flight, flow.turn, flow_id));
        self.throttled_flow_count -= usize::from(flow.reduces_lane_limit());
        self.restricted_request_count -= usize::from(flow.is_restricted) * flow.request_count;
        let output = update(flow);
        self.restricted_request_count += usize::from(flow.is_restricted) * flow.request_count;
        self.throttled_flow_count += usize::from(flow.reduces_lane_limit());
        let is_window_full = |window: &Window| flow.bytes_in_flight as f64 >= window.get_bytes();
        let may_send = flow.is_below_limit(self.request_limit)
            && !flow.is_paused
            && !flow.window.as_ref().is_some_and(is_window_full);
        if !flow.waiters.is_empty() && may_send {
            let ready_flows = flow.select_ready_set(&mut self.ready_flows);
            ready_flows.insert((Reverse(flow.rank), flow.bytes_in_flight, flow.turn, flow_id));
        } else if flow.waiters.is_empty() && flow.request_count == 0 && !flow.is_paused {
            if let Some(window) = flow.window.take() {
                self.idle_windows.insert(flow_id, window);
            }
            self.flows.remove(&flow_id);
        }
        output
    }

    pub fn set_flow_rank(&mut self, flow_id: u64, rank: i8) {
        self.ranks.insert(flow_id, rank);
        self.update_flow(flow_id, |flow| flow.rank = rank);
    }

    pub fn insert_waiter(&mut self, flow_id: u64, size: u64, slot: Arc<WaiterSlot>) -> Ticket {
        self.sequence_number += 1;
        let class = match size {
            0 => SizeClass::Unknown,
            1..=SMALL_REQUEST_BYTES => SizeClass::Small,
            _ => SizeClass::Large,
        };
        let order = (class, self.sequence_number);
        self.update_flow(flow_id, |flow| flow.waiters.insert(order, slot));
        Ticket { flow_id, order }
    }

    pub fn remove_waiter(&mut self, ticket: Ticket) {
        self.update_flow(ticket.flow_id, |flow| flow.waiters.remove(&ticket.order));
    }

    /// Returns whether a restricted flow may send another request.
    pub fn has_restricted_capacity(&self) -> bool {
        let divisor = (self.throttled_flow_count as f64 / THROTTLED_FLOW_COUNT).exp2();
        self.request_count < self.request_limit
            && (self.restricted_request_count as f64) < self.request_limit as f64 / divisor
    }

    /// Returns the waiter that is next, unless the lane has no free connection.
    ///
    /// If `is_window_full`, only flows that may bypass blocked requests are considered.
    pub fn find_first_waiter(&self, is_window_full: bool) -> Option<(Ticket, &Arc<WaiterSlot>)> {
        let [unrestricted, restricted] = self.ready_flows.each_ref().map(|sets| {
            let sets = &sets[usize::from(is_window_full)..];
            sets.iter().filter_map(ReadySet::first).min()
        });
        let restricted = restricted.filter(|_| self.has_restricted_capacity());
        let &(.., flow_id) = unrestricted.into_iter().chain(restricted).min()?;
        let (&order, slot) = self.flows[&flow_id].waiters.first_key_value()?;
        let is_free = self.request_count < self.request_limit;
        is_free.then_some((Ticket { flow_id, order }, slot))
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

    pub fn record_throttle(&mut self, flow_id: u64) {
        self.restrictions.insert(flow_id, ());
        self.update_flow(flow_id, |flow| {
            (flow.is_throttled, flow.is_restricted) = (true, true);
            flow.throttle_streak.get_or_insert((Instant::now(), 0)).1 += 1;
        });
    }

    pub fn record_completion(&mut self, flow_id: u64, size: u64) {
        self.request_count -= 1;
        self.bytes_in_flight -= size;
        let is_restricted = self.restrictions.get(flow_id).is_some();
        self.update_flow(flow_id, |flow| {
            (flow.is_throttled, flow.is_restricted) = (false, is_restricted);
            flow.request_count -= 1;
            flow.bytes_in_flight -= size;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_of_a_whole_object_passes_earlier_misses_of_its_tenant() {
        let mut queue = FairQueue::new(512);
        let [large, small, whole] =
            [1 << 20, 4096, 0].map(|size| queue.insert_waiter(1, size, Arc::default()));
        for expected in [whole, small, large] {
            assert!(queue.find_first_waiter(false).unwrap().0 == expected);
            queue.remove_waiter(expected);
        }
    }
}
