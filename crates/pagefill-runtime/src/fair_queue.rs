//! Shares one resource among tenants, by self-clocked fair queueing. It does no I/O and reads no clock.
//!
//! A tenant's next waiter has a virtual finish time: that of the last grant, plus its own cost.
//! The earliest one is granted first. So tenants get equal costs, and a cheap request passes costly ones.

use std::{
    collections::{BTreeSet, HashMap, VecDeque, hash_map::Entry},
    time::Duration,
};

pub type TenantId = u64;

/// In units of the resource. A grant may exceed a limit that was not reached before it.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    pub tenant: u64,
    pub server: u64,
}

/// Which part of a [`Capacity`] is used up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LimitScope {
    Tenant,
    Server,
}

#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub tenant: TenantId,
    pub unit_count: u64,
    /// The expected CPU time.
    pub cost: Duration,
    /// Precedes every demand without this flag.
    pub is_urgent: bool,
}

/// Urgent first, then by virtual finish time, then by arrival.
type ReadyKey = (bool, Duration, u64, TenantId);

/// Exists while its tenant holds units or waits.
struct Flow<W> {
    used_count: u64,
    waiters: VecDeque<(Demand, W)>,
    backlog: Duration,
    /// The position of the first waiter. It keeps that while the tenant is at its capacity.
    key: Option<ReadyKey>,
}

pub struct FairQueue<W> {
    capacity: Capacity,
    used_count: u64,
    flows: HashMap<TenantId, Flow<W>>,
    /// The flows that wait, and are below their capacity.
    ready: BTreeSet<ReadyKey>,
    virtual_time: Duration,
    key_count: u64,
    backlog: Duration,
    waiter_count: usize,
    waiting_flow_count: u32,
}

impl<W> Default for Flow<W> {
    fn default() -> Self {
        Self {
            used_count: 0,
            waiters: VecDeque::new(),
            backlog: Duration::ZERO,
            key: None,
        }
    }
}

impl<W> FairQueue<W> {
    pub fn new(capacity: Capacity) -> Self {
        Self {
            capacity,
            used_count: 0,
            flows: HashMap::new(),
            ready: BTreeSet::new(),
            virtual_time: Duration::ZERO,
            key_count: 0,
            backlog: Duration::ZERO,
            waiter_count: 0,
            waiting_flow_count: 0,
        }
    }

    pub fn count_used_units(&self) -> u64 {
        self.used_count
    }

    pub fn count_waiters(&self) -> usize {
        self.waiter_count
    }

    /// Returns how many waiters can precede a new one of `tenant`. Its first waits for one of each other tenant.
    pub fn count_competing_waiters(&self, tenant: TenantId) -> usize {
        match self.count_tenant_waiters(tenant) {
            0 => self.waiting_flow_count as usize,
            _ => self.waiter_count,
        }
    }

    pub fn count_tenant_waiters(&self, tenant: TenantId) -> usize {
        self.flows.get(&tenant).map_or(0, |flow| flow.waiters.len())
    }

    /// Returns the cost that is likely to be granted before `demand`.
    pub fn predict_cost_ahead(&self, demand: Demand) -> Duration {
        let own_backlog = self.flows.get(&demand.tenant).map(|flow| flow.backlog);
        let round_cost = demand.cost * self.waiting_flow_count;
        match own_backlog.filter(|backlog| !backlog.is_zero()) {
            // Other tenants' later arrivals pass it too.
            Some(backlog) => backlog * self.waiting_flow_count + round_cost - demand.cost,
            None => self.backlog.min(round_cost),
        }
    }

    /// Takes units, unless that would overtake a waiter.
    pub fn try_acquire(&mut self, tenant: TenantId, unit_count: u64) -> Result<(), LimitScope> {
        if self.used_count >= self.capacity.server || !self.ready.is_empty() {
            return Err(LimitScope::Server);
        }
        let flow = self.flows.entry(tenant).or_default();
        if flow.used_count >= self.capacity.tenant {
            return Err(LimitScope::Tenant);
        }
        flow.used_count += unit_count;
        self.used_count += unit_count;
        Ok(())
    }

    pub fn push_waiter(&mut self, demand: Demand, waiter: W) {
        let flow = self.flows.entry(demand.tenant).or_default();
        self.waiting_flow_count += u32::from(flow.waiters.is_empty());
        let urgent_count = || (flow.waiters.iter().take_while(|entry| entry.0.is_urgent)).count();
        let index = if demand.is_urgent {
            urgent_count()
        } else {
            flow.waiters.len()
        };
        flow.waiters.insert(index, (demand, waiter));
        flow.backlog += demand.cost;
        if let Some(key) = flow.key.take_if(|_| index == 0) {
            self.ready.remove(&key);
        }
        self.backlog += demand.cost;
        self.waiter_count += 1;
        self.update_flow(demand.tenant);
    }

    /// Returns the next waiter if there is capacity for it. It then holds its units.
    pub fn pop_waiter(&mut self) -> Option<(Demand, W)> {
        if self.used_count >= self.capacity.server {
            return None;
        }
        let (is_ordinary, finish_time, _, tenant) = self.ready.pop_first()?;
        let flow = self.flows.get_mut(&tenant).expect("a ready flow exists");
        let (demand, waiter) = flow.waiters.pop_front().expect("a ready flow has a waiter");
        flow.key = None;
        flow.backlog -= demand.cost;
        flow.used_count += demand.unit_count;
        self.waiting_flow_count -= u32::from(flow.waiters.is_empty());
        self.backlog -= demand.cost;
        self.waiter_count -= 1;
        self.used_count += demand.unit_count;
        if is_ordinary {
            self.virtual_time = self.virtual_time.max(finish_time);
        }
        self.update_flow(tenant);
        Some((demand, waiter))
    }

    /// Makes the holder of `demand`, which `pop_waiter` has just returned, hold `unit_count` units instead.
    pub fn resize_grant(&mut self, demand: Demand, unit_count: u64) {
        let flow = self
            .flows
            .get_mut(&demand.tenant)
            .expect("the tenant holds units");
        flow.used_count += unit_count;
        self.used_count += unit_count;
        if let Some(key) = flow.key {
            self.ready.remove(&key);
        }
        self.release_units(demand.tenant, demand.unit_count);
    }

    /// The caller then calls `pop_waiter` until it returns `None`.
    pub fn release_units(&mut self, tenant: TenantId, unit_count: u64) {
        let flow = self.flows.get_mut(&tenant).expect("the tenant holds units");
        flow.used_count -= unit_count;
        self.used_count -= unit_count;
        self.update_flow(tenant);
    }

    /// Like `release_units` for every grant so far. Their holders must not release them again.
    /// Later grants have `capacity`.
    pub fn release_all_units(&mut self, capacity: Capacity) {
        (self.used_count, self.capacity) = (0, capacity);
        self.flows.retain(|_, flow| {
            flow.used_count = 0;
            self.ready.extend(flow.key);
            !flow.waiters.is_empty()
        });
    }

    fn update_flow(&mut self, tenant: TenantId) {
        let Entry::Occupied(mut entry) = self.flows.entry(tenant) else {
            return;
        };
        let flow = entry.get_mut();
        let Some((demand, _)) = flow.waiters.front() else {
            if flow.used_count == 0 {
                entry.remove();
            }
            return;
        };
        let key = *flow.key.get_or_insert_with(|| {
            self.key_count += 1;
            let finish_time = self.virtual_time + demand.cost;
            (!demand.is_urgent, finish_time, self.key_count, tenant)
        });
        if flow.used_count < self.capacity.tenant {
            self.ready.insert(key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_demand(tenant: TenantId, cost_ms: u64) -> Demand {
        let cost = Duration::from_millis(cost_ms);
        Demand {
            tenant,
            unit_count: 1,
            cost,
            is_urgent: false,
        }
    }

    fn create_queue(tenant: u64, server: u64) -> FairQueue<()> {
        FairQueue::new(Capacity { tenant, server })
    }

    fn list_grants(queue: &mut FairQueue<()>, count: usize) -> Vec<TenantId> {
        let grant = || {
            let (demand, ()) = queue.pop_waiter()?;
            queue.release_units(demand.tenant, 1);
            Some(demand.tenant)
        };
        std::iter::from_fn(grant).take(count).collect()
    }

    #[test]
    fn tenants_get_equal_cost_whatever_their_number_of_waiters() {
        let mut queue = create_queue(1, 1);
        (0..1000).for_each(|_| queue.push_waiter(create_demand(1, 10), ()));
        (0..200).for_each(|_| queue.push_waiter(create_demand(2, 1), ()));
        let grants = list_grants(&mut queue, 110);
        assert_eq!(grants.iter().filter(|tenant| **tenant == 1).count(), 10);
    }

    #[test]
    fn stream_of_new_tenants_does_not_starve_a_costly_waiter() {
        let mut queue = create_queue(1, 1);
        queue.push_waiter(create_demand(0, 10), ());
        let position = (1..100).position(|tenant| {
            queue.push_waiter(create_demand(tenant, 1), ());
            list_grants(&mut queue, 1) == [0]
        });
        assert_eq!(position, Some(9));
    }

    #[test]
    fn urgent_demand_precedes_its_own_tenant_and_others() {
        let mut queue = create_queue(1, 1);
        queue.push_waiter(create_demand(1, 1), ());
        queue.push_waiter(create_demand(2, 5), ());
        queue.push_waiter(
            Demand {
                is_urgent: true,
                ..create_demand(2, 9)
            },
            (),
        );
        assert_eq!(list_grants(&mut queue, 9), [2, 1, 2]);
        assert!(queue.flows.is_empty() && queue.backlog.is_zero());
    }

    #[test]
    fn tenant_at_its_capacity_delays_no_other() {
        let mut queue = create_queue(1, 2);
        assert_eq!(queue.try_acquire(1, 1), Ok(()));
        assert_eq!(queue.try_acquire(1, 1), Err(LimitScope::Tenant));
        queue.push_waiter(create_demand(1, 1), ());
        assert!(queue.pop_waiter().is_none());
        assert_eq!(queue.try_acquire(2, 1), Ok(()));
        assert_eq!(queue.try_acquire(3, 1), Err(LimitScope::Server));
        queue.release_all_units(queue.capacity);
        assert_eq!(list_grants(&mut queue, 9), [1]);
    }

    #[test]
    fn backlog_of_one_tenant_does_not_count_for_another() {
        let mut queue = create_queue(1, 1);
        (0..64).for_each(|_| queue.push_waiter(create_demand(1, 5), ()));
        let predict = |tenant| {
            queue
                .predict_cost_ahead(create_demand(tenant, 5))
                .as_millis()
        };
        assert_eq!([predict(1), predict(2)], [320, 5]);
        assert_eq!(
            [1, 2].map(|tenant| queue.count_competing_waiters(tenant)),
            [64, 1]
        );
    }
}
