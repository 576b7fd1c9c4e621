//! What a tenant's requests have cost, which predicts the cost of its next one before that is parsed.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use pagefill_format::{CpuQuota, Epoch};
use pagefill_runtime::{Demand, TenantId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::execution::scheduler::{Refusal, quota::QuotaBucket};

/// A longer run belongs on a blocking thread, and needs a core. Inline, it is aborted.
pub(crate) const MAX_SHORT_RUN: Duration = Duration::from_micros(300);
/// A run that has used this much CPU time lets the next waiter have its core.
pub(crate) const TIME_SLICE: Duration = Duration::from_millis(25);
/// The CPU time of a request outside SQLite.
const READ_OVERHEAD: Duration = Duration::from_micros(30);
const WRITE_OVERHEAD: Duration = Duration::from_micros(100);
/// The expected cost of a tenant's first pass of run-ahead, with its store reads.
const INITIAL_PASS_COST: Duration = Duration::from_millis(3);
/// The CPU time to load, decompress and send this many bytes of a recorded response is a microsecond.
const REPLAYED_BYTES_PER_US: u64 = 500;
/// The estimate of a turn omits votes, commits and long runs, and so is this much lower than that of a miss.
const MISS_COST_DIVISOR: u32 = 10;
/// The weight of the newest run in each mean.
const SAMPLE_WEIGHT: f32 = 0.25;
/// A call that no hook can interrupt has blocked a worker thread. It may do so for 1 part in this many.
const OVERRUN_PENALTY_FACTOR: u32 = 20;
/// This many of a tenant's requests are urgent once a server begins to answer for it.
const FIRST_ANSWER_COUNT: u32 = 4;
/// A follower that has had no request for this long begins anew.
const FOLLOWER_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) fn get_overhead(may_write: bool) -> Duration {
    if may_write {
        WRITE_OVERHEAD
    } else {
        READ_OVERHEAD
    }
}

fn update_mean_cost(mean: &mut Duration, cost: Duration) {
    *mean = mean.mul_f32(1.0 - SAMPLE_WEIGHT) + cost.min(TIME_SLICE).mul_f32(SAMPLE_WEIGHT);
}

/// The first epoch of this server's ownership, or `None` on a follower.
pub(crate) type Role = Option<Epoch>;

struct Costs {
    quota: QuotaBucket,
    /// The same quota, charged only for recorded responses. So no other load keeps a client from learning an outcome.
    replay_quota: QuotaBucket,
    /// The role in which the last request ran, how many have, and when that one did.
    answers: Option<(Role, u32, Instant)>,
    short_cost: Duration,
    long_cost: Duration,
    pass_cost: Duration,
    /// The mean cost of all of a request's passes.
    miss_cost: Duration,
    long_fraction: f32,
    inline_paused_until: Option<Instant>,
}

pub(crate) struct Account {
    id: TenantId,
    costs: Mutex<Costs>,
}

impl Default for Account {
    fn default() -> Self {
        static ACCOUNT_COUNT: AtomicU64 = AtomicU64::new(0);
        let costs = Costs {
            quota: QuotaBucket::default(),
            replay_quota: QuotaBucket::default(),
            answers: None,
            short_cost: Duration::ZERO,
            long_cost: TIME_SLICE / 10,
            pass_cost: INITIAL_PASS_COST,
            miss_cost: Duration::ZERO,
            long_fraction: 0.0,
            inline_paused_until: None,
        };
        Self {
            id: ACCOUNT_COUNT.fetch_add(1, Relaxed),
            costs: costs.into(),
        }
    }
}

impl Costs {
    fn count_answers(&self, role: Role) -> u32 {
        let is_current = |(last_role, _, time): &(Role, u32, Instant)| {
            *last_role == role && (role.is_some() || time.elapsed() < FOLLOWER_IDLE_TIMEOUT)
        };
        self.answers
            .filter(is_current)
            .map_or(0, |(_, count, _)| count)
    }
}

impl Account {
    /// Returns whether the next request is one of the first since a failover, a move or an open.
    pub fn awaits_first_answer(&self, role: Role) -> bool {
        self.costs.lock().count_answers(role) < FIRST_ANSWER_COUNT
    }

    /// Like `awaits_first_answer`, and counts the request.
    pub fn count_request(&self, role: Role, now: Instant) -> bool {
        let mut costs = self.costs.lock();
        let count = costs.count_answers(role);
        update_mean_cost(&mut costs.miss_cost, Duration::ZERO);
        costs.answers = Some((role, count.saturating_add(1), now));
        count < FIRST_ANSWER_COUNT
    }

    pub fn check_quota(&self, quota: Option<CpuQuota>) -> Result<(), Refusal> {
        let mut costs = self.costs.lock();
        costs.quota.set_quota(quota);
        costs.quota.check_delay()
    }

    /// Fails if recorded responses alone have used up `quota`.
    pub fn check_replay_quota(&self, quota: Option<CpuQuota>) -> Result<(), Refusal> {
        let mut costs = self.costs.lock();
        costs.replay_quota.set_quota(quota);
        costs.replay_quota.check_delay()
    }

    /// Charges a recorded response of `byte_count` bytes, and returns its CPU time.
    pub fn record_replay(&self, byte_count: usize) -> Duration {
        let cpu_time =
            WRITE_OVERHEAD + Duration::from_micros(byte_count as u64 / REPLAYED_BYTES_PER_US);
        let mut costs = self.costs.lock();
        costs.quota.charge_cpu_time(cpu_time);
        costs.replay_quota.charge_cpu_time(cpu_time);
        cpu_time
    }

    /// Returns how long the tenant had to wait before this charge.
    pub fn charge_quota(&self, cpu_time: Duration) -> Duration {
        let mut costs = self.costs.lock();
        let delay = costs.quota.get_delay();
        costs.quota.charge_cpu_time(cpu_time);
        delay
    }

    /// Returns whether work may go on that has used `cpu_time`, for which the quota is charged later.
    pub fn admits_uncharged_time(&self, cpu_time: Duration) -> bool {
        cpu_time < TIME_SLICE || self.costs.lock().quota.has_spare_time(cpu_time)
    }

    /// See `QuotaBucket::charge_spare_time`.
    pub fn charge_spare_quota(&self, cpu_time: Duration, min_interval: Duration) -> Duration {
        (self.costs.lock().quota).charge_spare_time(cpu_time, min_interval)
    }

    /// Returns a demand whose cost only orders it among other tenants' demands for the same resource.
    pub fn create_demand(&self, unit_count: u64) -> Demand {
        Demand {
            tenant: self.id,
            unit_count,
            cost: TIME_SLICE,
            is_urgent: false,
        }
    }

    /// Its misses take no units of the turn, but they order it behind requests with local pages.
    pub fn create_turn_demand(&self, may_write: bool) -> Demand {
        let costs = self.costs.lock();
        let cost = costs.short_cost + get_overhead(may_write);
        Demand {
            cost: cost + costs.miss_cost / MISS_COST_DIVISOR,
            ..self.create_demand(cost.as_micros() as u64)
        }
    }

    /// Returns the demand for a turn in which a finished request sends its response.
    pub fn create_response_demand(&self, is_urgent: bool) -> Demand {
        Demand {
            cost: READ_OVERHEAD,
            is_urgent,
            ..self.create_demand(READ_OVERHEAD.as_micros() as u64)
        }
    }

    pub fn create_core_demand(&self) -> Demand {
        Demand {
            cost: self.costs.lock().long_cost,
            ..self.create_demand(1)
        }
    }

    pub fn create_pass_demand(&self, is_urgent: bool) -> Demand {
        Demand {
            cost: self.costs.lock().pass_cost,
            is_urgent,
            ..self.create_demand(1)
        }
    }

    /// Records a pass of run-ahead that took `cpu_time`, and whose store reads will take `read_cost`.
    pub fn record_pass(&self, cpu_time: Duration, read_cost: Duration) {
        let costs = &mut *self.costs.lock();
        costs.quota.charge_cpu_time(cpu_time);
        let cost = cpu_time + read_cost;
        update_mean_cost(&mut costs.pass_cost, cost);
        costs.miss_cost = (costs.miss_cost + cost.mul_f32(SAMPLE_WEIGHT)).min(TIME_SLICE);
    }

    /// Returns whether most recent runs were long.
    pub fn expects_long_run(&self) -> bool {
        self.costs.lock().long_fraction > 0.5
    }

    pub fn may_run_inline(&self) -> bool {
        let costs = self.costs.lock();
        costs.long_fraction <= 0.5
            && costs
                .inline_paused_until
                .is_none_or(|end| end <= Instant::now())
    }

    pub fn record_inline_overrun(&self, duration: Duration) {
        self.costs.lock().inline_paused_until =
            Some(Instant::now() + duration * OVERRUN_PENALTY_FACTOR);
    }

    /// Records a run that has finished, and was charged `charged_time` while it ran.
    pub fn record_run(&self, cpu_time: Duration, charged_time: Duration) {
        let (costs, is_long) = (&mut *self.costs.lock(), cpu_time > MAX_SHORT_RUN);
        costs
            .quota
            .charge_cpu_time(cpu_time.saturating_sub(charged_time));
        costs.long_fraction += SAMPLE_WEIGHT * (f32::from(is_long) - costs.long_fraction);
        let mean = if is_long {
            &mut costs.long_cost
        } else {
            &mut costs.short_cost
        };
        update_mean_cost(mean, cpu_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turn_costs_more_only_while_requests_miss_pages() {
        let account = Account::default();
        let costs = [6, 0].map(|miss_ms| {
            for _ in 0..40 {
                account.count_request(None, Instant::now());
                account.record_pass(Duration::ZERO, Duration::from_millis(miss_ms));
            }
            let demand = account.create_turn_demand(false);
            (demand.unit_count, (demand.cost.as_micros() + 5) / 10 * 10)
        });
        assert_eq!(costs, [(30, 630), (30, 30)]);
    }

    #[test]
    fn occasional_long_run_does_not_end_inline_runs() {
        let account = Account::default();
        for cost_us in [20, 20, 20, 5_000_000].repeat(10) {
            account.record_run(Duration::from_micros(cost_us), Duration::ZERO);
            assert!(account.may_run_inline());
        }
        (0..3).for_each(|_| account.record_run(TIME_SLICE, Duration::ZERO));
        assert!(account.expects_long_run() && !account.may_run_inline());
        assert!(account.create_core_demand().cost <= TIME_SLICE);
    }
}
