//! Makes SQL on a blocking thread share the cores, and stops it once nobody waits for its result.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_runtime::read_thread_cpu_time;
use pagefill_sql::{Pacer, PageAccess};
use pagefill_storage::block_on;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    execution::{
        cancellation::CancellationCause,
        scheduler::{
            Permit, Resource, Scheduler,
            account::{Account, MAX_SHORT_RUN, TIME_SLICE},
        },
        schema_change::RequestProgress,
    },
    peers::request_lease::RequestLease,
    replication::owner::Owner,
};

#[derive(Default)]
struct State {
    core: Option<Permit>,
    /// The thread's CPU time when the slice began. Without a core, a slice is a short run.
    slice_start: Option<Duration>,
    /// The thread's CPU time up to which the quota has been charged. A wait ends a slice without a charge.
    charged_until: Option<Duration>,
    next_check: Option<Instant>,
    charged_time: Duration,
    is_interrupted: bool,
    /// A pipeline that has committed runs to its end, unless it is cancelled.
    has_committed: bool,
    /// Since then, no check has found the lease valid.
    lease_lost_at: Option<Instant>,
}

/// Belongs to one run of a job.
pub(crate) struct TimeSlicer {
    scheduler: Arc<Scheduler>,
    account: Arc<Account>,
    deadline: Option<Instant>,
    lease: Option<Arc<RequestLease>>,
    owner: Weak<Owner>,
    pub progress: Arc<RequestProgress>,
    is_dropped: AtomicBool,
    state: Mutex<State>,
}

/// Stops the run when the future that waits for it is dropped.
pub(crate) struct RunGuard(pub Arc<TimeSlicer>);

impl Drop for RunGuard {
    fn drop(&mut self) {
        self.0.is_dropped.store(true, Relaxed);
    }
}

impl TimeSlicer {
    pub fn new(
        scheduler: Arc<Scheduler>,
        account: Arc<Account>,
        deadline: Option<Instant>,
        lease: Option<Arc<RequestLease>>,
        owner: Weak<Owner>,
    ) -> Arc<Self> {
        Arc::new(Self {
            scheduler,
            account,
            deadline,
            lease,
            owner,
            progress: Arc::default(),
            is_dropped: false.into(),
            state: Mutex::default(),
        })
    }

    /// Gives the run its first core before it begins.
    pub fn set_core(&self, core: Option<Permit>) {
        self.state.lock().core = core;
    }

    /// Called when the run has ended.
    pub fn end_run(&self) {
        self.release_core();
        if let Some(owner) = self.owner.upgrade() {
            (owner.get_sessions().schema_changes).end_request(&self.progress);
        }
    }

    /// Returns the CPU time for which the tenant's quota has been charged.
    pub fn get_charged_time(&self) -> Duration {
        self.state.lock().charged_time
    }

    /// Returns whether the run was stopped. It has then committed nothing.
    pub fn is_interrupted(&self) -> bool {
        self.state.lock().is_interrupted
    }

    /// Returns false, from then on, once the run is abandoned before its first commit.
    pub fn check_caller(&self) -> bool {
        let mut state = self.state.lock();
        state.is_interrupted |= !state.has_committed
            && (self.is_dropped.load(Relaxed)
                || self
                    .deadline
                    .is_some_and(|deadline| deadline <= Instant::now())
                || self
                    .lease
                    .as_ref()
                    .is_some_and(|lease| lease.is_cancelled()));
        if !state.has_committed {
            self.check_router(&mut state);
        }
        !state.is_interrupted
    }

    /// Cancels the run once its router is dead or silent, which cannot cancel the lease itself.
    fn check_router(&self, state: &mut State) {
        let Some(lease) = self.lease.as_ref().filter(|lease| !lease.is_valid()) else {
            return state.lease_lost_at = None;
        };
        let lost_at = *state.lease_lost_at.get_or_insert_with(Instant::now);
        if lease.is_client_lost(lost_at, lease.get_loss_timeout()) {
            _ = (self.progress.cancellation).set(CancellationCause::LostClient);
        }
    }

    pub fn get_cancellation(&self) -> Option<CancellationCause> {
        let is_client_lost = || (self.lease.as_ref()).is_some_and(|lease| lease.must_stop_write());
        (self.progress.cancellation.get().copied())
            .or_else(|| is_client_lost().then_some(CancellationCause::LostClient))
    }

    /// Charges `cpu_time` to the tenant's quota, and waits until the run may use more.
    async fn wait_for_quota(&self, mut cpu_time: Duration) {
        // The debt of whole slices would get the tenant's other requests refused for hours.
        if self.progress.has_schema_change() {
            while !self.is_stopped() {
                cpu_time = self.account.charge_spare_quota(cpu_time, TIME_SLICE / 2);
                if cpu_time.is_zero() {
                    return;
                }
                sleep(TIME_SLICE).await;
            }
        }
        let resume_at = Instant::now() + self.account.charge_quota(cpu_time);
        while Instant::now() < resume_at && !self.is_stopped() {
            sleep_until(resume_at.min(Instant::now() + TIME_SLICE)).await;
        }
    }

    fn renew_slice(&self) {
        let (mut state, cpu_time) = (self.state.lock(), read_thread_cpu_time());
        let used_time = cpu_time - *state.slice_start.get_or_insert(cpu_time);
        let uncharged_time = cpu_time - *state.charged_until.get_or_insert(cpu_time);
        if used_time < state.core.as_ref().map_or(MAX_SHORT_RUN, |_| TIME_SLICE)
            && self.account.admits_uncharged_time(uncharged_time)
        {
            return;
        }
        let mut demand = self.account.create_core_demand();
        if state.core.take().is_some() {
            demand.cost = TIME_SLICE;
        }
        state.charged_time += uncharged_time;
        state.charged_until = Some(cpu_time);
        drop(state);
        let core = block_on(async {
            self.wait_for_quota(uncharged_time).await;
            self.scheduler.wait_for_permit(Resource::Core, demand).await
        });
        let mut state = self.state.lock();
        (state.core, state.slice_start) = (Some(core), Some(read_thread_cpu_time()));
    }
}

impl Pacer for TimeSlicer {
    fn pace(&self) -> bool {
        if self.is_cancelled() {
            return false;
        }
        {
            // The thread's CPU clock costs a system call, so it is read less often than this one.
            let (mut state, now) = (self.state.lock(), Instant::now());
            if state.is_interrupted || state.next_check.is_some_and(|time| now < time) {
                return !state.is_interrupted;
            }
            state.next_check = Some(now + MAX_SHORT_RUN);
        }
        self.check_caller() && {
            self.renew_slice();
            true
        }
    }

    fn is_paced_by_time(&self) -> bool {
        true
    }

    fn release_core(&self) {
        let mut state = self.state.lock();
        (state.core, state.slice_start) = (None, None);
    }

    fn begin_commit(&self) -> bool {
        let may_commit = self.check_caller() && !self.is_cancelled();
        self.state.lock().has_committed |= may_commit;
        may_commit
    }

    fn begin_schema_change(&self, sql: &str) {
        if let Some(owner) = self.owner.upgrade() {
            (owner.get_sessions().schema_changes).begin_statement(&self.progress, sql);
        }
    }

    fn count_page(&self, access: PageAccess) {
        let counter = match access {
            PageAccess::Read => &self.progress.read_page_count,
            PageAccess::Write => &self.progress.written_page_count,
        };
        counter.fetch_add(1, Relaxed);
    }

    fn is_cancelled(&self) -> bool {
        self.get_cancellation().is_some()
    }

    fn get_cancellation_cause(&self) -> &'static str {
        (self
            .get_cancellation()
            .unwrap_or(CancellationCause::Operator))
        .get_message()
    }

    fn is_stopped(&self) -> bool {
        !self.check_caller() || self.is_cancelled()
    }
}

#[cfg(test)]
mod tests {
    use pagefill_protocol::lease::Arrival;
    use pagefill_storage::run_blocking;

    use super::*;
    use crate::peers::request_lease::LeaseTable;

    #[tokio::test(start_paused = true)]
    async fn run_without_a_router_stops_unless_it_has_committed_or_a_repetition_waits() {
        let arrival = |index| Arrival { sender: 1, index };
        for (has_committed, has_repetition) in [(false, false), (true, false), (false, true)] {
            let table = LeaseTable::new();
            let [delivery, repetition] =
                [0, 1].map(|index| table.begin_delivery(arrival(index), None));
            let (scheduler, lease) = (Scheduler::new(1, 1), delivery.0.clone());
            let _waiting_copy =
                has_repetition.then(|| lease.clone().register_waiting_copy(&repetition.0));
            let slicer = TimeSlicer::new(scheduler, Arc::default(), None, Some(lease), Weak::new());
            assert!(!has_committed || slicer.begin_commit());
            drop(delivery);
            for _ in 0..5 {
                assert!(!slicer.is_stopped());
                sleep(Duration::from_secs(1)).await;
            }
            assert_eq!(slicer.is_stopped(), !has_committed && !has_repetition);
        }
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn slices_that_end_in_a_wait_are_charged_during_the_run() {
        let account = Arc::<Account>::default();
        assert!(account.check_quota("0.1".parse().ok()).is_ok());
        let slicer = TimeSlicer::new(Scheduler::new(1, 1), account, None, None, Weak::new());
        let charged_time = run_blocking(move || {
            for _ in 0..12 {
                assert!(slicer.pace());
                let end_time = read_thread_cpu_time() + TIME_SLICE / 5;
                while read_thread_cpu_time() < end_time {}
                slicer.release_core();
            }
            slicer.get_charged_time()
        })
        .await;
        assert!(charged_time >= TIME_SLICE, "{charged_time:?}");
    }
}
