//! Paces the requests that miss pages, by their passes of run-ahead. See `journal/cold-admission.md`.
//!
//! Most of such a request's CPU time is that of the store reads which its passes start, on the async
//! runtime. So a pass keeps its permit until the runtime has had turns for those reads, and the
//! backlog waits in a fair queue, where it can be refused, and not in the runtime.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use derive_new::new;
use futures::future::BoxFuture;
use pagefill_runtime::{CpuPressure, Demand, read_thread_cpu_time};
use pagefill_sqlite::{Pass, PassScheduler, Workload};
use pagefill_storage::run_blocking_with_priority;
use tokio::time::{Instant, timeout};

use crate::execution::scheduler::{
    Refusal, Resource, SERVER_TURN_US, Scheduler,
    account::{Account, TIME_SLICE},
    wait_for_next_turn,
};

/// The CPU time to request, receive and decode one page (`journal/first-answer-cpu.md`).
const PAGE_READ_COST: Duration = Duration::from_micros(250);
/// On a punctual runtime, a longer pass is probably waiting for the disk, and loses its permit.
const PERMIT_DURATION: Duration = Duration::from_millis(10);
/// The permit lasts longer by this multiple of the runtime's delay.
const PERMIT_DELAY_FACTOR: u32 = 4;
/// A younger queue has no measured service rate, and refuses nothing.
const MIN_QUEUE_AGE: Duration = Duration::from_millis(100);
/// A younger queue is a burst, as after a failover, and may delay a pass by `MAX_BURST_DELAY`.
const MAX_BURST_DURATION: Duration = Duration::from_secs(5);
const MAX_BURST_DELAY: Duration = Duration::from_secs(1);
/// The delay that an older queue may have.
const TARGET_DELAY: Duration = Duration::from_millis(250);
/// An optional pass counts as that of a request with this timeout. It is dropped before any request is refused.
const OPTIONAL_PASS_TIMEOUT: Duration = Duration::from_millis(400);

/// Returns the longest predicted wait with which a request is admitted. It may need several passes.
fn get_max_delay(is_urgent: bool, remaining_time: Duration, queue_age: Duration) -> Duration {
    match () {
        () if queue_age < MIN_QUEUE_AGE => Duration::MAX,
        () if is_urgent => remaining_time / 2,
        () if queue_age < MAX_BURST_DURATION => MAX_BURST_DELAY.min(remaining_time / 4),
        () => TARGET_DELAY.min(remaining_time / 4),
    }
}

fn create_pass_demand(account: &Account, workload: &Workload) -> Demand {
    account.create_pass_demand(workload.is_urgent.load(Relaxed))
}

impl Scheduler {
    /// Fails if the passes of `workload`, which must end within `remaining_time`, would wait too long.
    pub fn check_pass_delay(
        &self,
        account: &Account,
        workload: &Workload,
        remaining_time: Duration,
    ) -> Result<(), Refusal> {
        let demand = create_pass_demand(account, workload);
        let lane = &self.lanes.lock()[Resource::Pass as usize];
        let delay = (lane.delay_control).predict_delay(lane.queue.predict_cost_ahead(demand));
        let queue_age = lane.delay_control.get_queue_age(Instant::now());
        match delay > get_max_delay(demand.is_urgent, remaining_time, queue_age) {
            true => Err(lane.create_refusal(Resource::Pass, demand.tenant, delay)),
            false => Ok(()),
        }
    }
}

#[derive(new)]
pub(crate) struct TenantPasses {
    scheduler: Arc<Scheduler>,
    account: Arc<Account>,
    pressure: Arc<CpuPressure>,
}

impl TenantPasses {
    async fn run_with_permit(&self, demand: Demand, pass: Pass) {
        let permit = self.scheduler.wait_for_permit(Resource::Pass, demand).await;
        let account = self.account.clone();
        let is_low_priority = !demand.is_urgent && self.pressure.is_failover_burst();
        let mut run = pin!(async {
            let thread = (self.scheduler.wait_for_permit(Resource::PassThread, demand)).await;
            let run_pass = move || {
                let (_thread, initial_cpu_time) = (thread, read_thread_cpu_time());
                let read_cost = (PAGE_READ_COST * pass() as u32).min(TIME_SLICE);
                account.record_pass(read_thread_cpu_time() - initial_cpu_time, read_cost);
                read_cost
            };
            run_blocking_with_priority(is_low_priority, run_pass).await
        });
        let permit_duration = PERMIT_DURATION + PERMIT_DELAY_FACTOR * self.pressure.get_delay();
        let Ok(read_cost) = timeout(permit_duration, &mut run).await else {
            drop(permit);
            run.await;
            return;
        };
        let turn_count = read_cost.as_micros() as u64 / SERVER_TURN_US;
        if turn_count > 0 && !demand.is_urgent && self.scheduler.has_waiters(Resource::Pass) {
            tokio::spawn(async move {
                for _ in 0..turn_count {
                    wait_for_next_turn().await;
                }
                drop(permit);
            });
        }
    }
}

impl PassScheduler for TenantPasses {
    fn admits_optional_pass(&self, workload: &Workload) -> bool {
        let timeout = match workload.is_urgent.load(Relaxed) {
            true => 2 * MAX_BURST_DELAY,
            false => OPTIONAL_PASS_TIMEOUT,
        };
        (self
            .scheduler
            .check_pass_delay(&self.account, workload, timeout))
        .is_ok()
    }

    fn admits_cpu_time(&self, cpu_time: Duration) -> bool {
        self.account.admits_uncharged_time(cpu_time)
    }

    fn run_pass(&self, workload: &Workload, pass: Pass) -> BoxFuture<'_, ()> {
        Box::pin(self.run_with_permit(create_pass_demand(&self.account, workload), pass))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Sends request `index` at `2 * index` ms, with a timeout of 5 s. One pass ends in each 6 ms.
    /// Returns the wait of each, or `None` for a refusal. `describe` returns its tenant and urgency.
    async fn send_requests(
        request_count: u32,
        describe: impl Fn(u32) -> (usize, bool),
    ) -> Vec<Option<Duration>> {
        let (scheduler, accounts) = (Scheduler::new(1, 1), [(); 500].map(|()| Account::default()));
        let send_request = async |index| {
            sleep(2 * index * MILLISECOND).await;
            let ((tenant_index, is_urgent), sent_at) = (describe(index), Instant::now());
            let account = &accounts[tenant_index];
            let workload = Workload::new(Vec::new(), Default::default(), Default::default());
            workload.is_urgent.store(is_urgent, Relaxed);
            (scheduler.check_pass_delay(account, &workload, Duration::from_secs(5))).ok()?;
            let demand = create_pass_demand(account, &workload);
            let _permit = scheduler.wait_for_permit(Resource::Pass, demand).await;
            let delay = sent_at.elapsed();
            sleep(6 * MILLISECOND).await;
            Some(delay)
        };
        join_all((0..request_count).map(send_request)).await
    }

    fn get_longest_delay<'a>(delays: impl IntoIterator<Item = &'a Option<Duration>>) -> Duration {
        *delays.into_iter().flatten().max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn sustained_overload_is_served_at_capacity_with_a_short_delay() {
        for tenant_count in [1, 40, 500] {
            let delays = send_requests(5000, |index| (index as usize % tenant_count, false)).await;
            assert!(
                delays.iter().flatten().count() >= 5000 / 3,
                "{tenant_count}"
            );
            assert!(
                get_longest_delay(&delays) < 1300 * MILLISECOND,
                "{tenant_count}"
            );
            assert!(
                get_longest_delay(&delays[3500..]) < 2 * TARGET_DELAY,
                "{tenant_count}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_passes_hold_few_threads_and_no_permit() {
        let (scheduler, disk) = (Scheduler::new(1, 1), Arc::new(tokio::sync::Mutex::new(())));
        let passes = TenantPasses::new(scheduler.clone(), Arc::default(), Arc::default());
        let stall = disk.lock().await;
        let run_pass = |_| {
            let disk = disk.clone();
            let pass = move || {
                drop(disk.blocking_lock());
                0
            };
            passes.run_with_permit(passes.account.create_pass_demand(false), Box::new(pass))
        };
        let count_used_units = async {
            for _ in 0..100 {
                tokio::time::advance(PERMIT_DURATION).await;
            }
            let unit_counts = [Resource::Pass, Resource::PassThread].map(|resource| {
                scheduler.lanes.lock()[resource as usize]
                    .queue
                    .count_used_units()
            });
            drop(stall);
            unit_counts
        };
        let (_, unit_counts) = tokio::join!(join_all((0..10).map(run_pass)), count_used_units);
        assert_eq!(unit_counts, [0, 3]);
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_passes_return_their_permits() {
        let scheduler = Scheduler::new(1, 1);
        let passes = TenantPasses::new(scheduler.clone(), Arc::default(), Arc::default());
        let count_used_units = || {
            [Resource::Pass, Resource::PassThread].map(|resource| {
                (scheduler.lanes.lock()[resource as usize].queue).count_used_units()
            })
        };
        let disk = Arc::new(tokio::sync::Mutex::new(()));
        let stall = disk.lock().await;
        let run_pass = |_| {
            let disk = disk.clone();
            let pass = move || {
                drop(disk.blocking_lock());
                0
            };
            passes.run_with_permit(passes.account.create_pass_demand(false), Box::new(pass))
        };
        let mut runs = Box::pin(join_all((0..6).map(run_pass)));
        assert!(futures::poll!(&mut runs).is_pending());
        assert!(count_used_units()[0] > 0);
        drop((runs, stall));
        // A paused clock advances only once the blocking work has ended.
        sleep(MILLISECOND).await;
        assert_eq!(count_used_units(), [0, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn burst_that_can_be_answered_in_time_is_not_refused() {
        for (request_count, is_urgent) in [(200, false), (500, true)] {
            let delays = send_requests(request_count, |index| (index as usize, is_urgent)).await;
            assert!(delays.iter().all(Option::is_some), "{request_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn first_answers_and_idle_tenants_overtake_a_busy_tenant() {
        for is_urgent in [false, true] {
            let describe = |index: u32| match index % 100 {
                99 => (1 + index as usize / 100, is_urgent),
                _ => (0, false),
            };
            let delays = send_requests(2000, describe).await;
            let max_delay = if is_urgent { 6 } else { 12 } * MILLISECOND;
            let mut other_delays = delays.iter().skip(99).step_by(100);
            assert!(other_delays.all(|delay| delay.is_some_and(|delay| delay <= max_delay)));
        }
    }
}
