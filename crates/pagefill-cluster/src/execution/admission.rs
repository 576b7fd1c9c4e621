//! Takes a tenant's requests through the scheduler: what each needs, and which may be refused.
//!
//! Invariant: requests that wait for the store hold only a part of each limit, so a request whose
//! pages are local neither queues behind them nor is refused because of them.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::OptionFuture};
use pagefill_runtime::{CpuPressure, Demand, LimitScope};
use pagefill_sqlite::Workload;
use tokio::time::{Instant, sleep};

use crate::{
    error::RequestError,
    execution::{
        job::Job,
        scheduler::{
            Permit, Refusal, Resource, Scheduler,
            account::{Account, Role, get_overhead},
            describe_scope,
            passes::TenantPasses,
            report_overload,
        },
        waiter_limit::WaiterLimit,
    },
    message::{deadline::limit_wait, workload::has_write_statement},
    replication::replica::Replica,
};

const BYTES_PER_REQUEST_UNIT: usize = 256 << 10;
/// Behind misses that have waited for less, no request is refused. Behind those that have waited for more, any is.
const MIN_MISS_BACKLOG: Duration = Duration::from_secs(1);
const MAX_MISS_BACKLOG: Duration = Duration::from_secs(5);

struct TenantState {
    account: Arc<Account>,
    lookup_waiters: WaiterLimit,
}

impl Default for TenantState {
    fn default() -> Self {
        Self {
            account: Arc::default(),
            lookup_waiters: WaiterLimit::new(Resource::Request.get_capacity(1).tenant as usize),
        }
    }
}

impl Replica {
    pub(super) fn get_account(&self) -> &Arc<Account> {
        &self.extensions.get::<TenantState>().account
    }

    fn get_answering_role(&self) -> Role {
        self.get_owner().map(|owner| owner.first_epoch)
    }

    fn create_request_demand(&self, byte_count: usize) -> Demand {
        (self.get_account()).create_demand(1 + (byte_count / BYTES_PER_REQUEST_UNIT) as u64)
    }
}

/// What the scheduler knows of a job. Unlike a job, it can be shared between threads.
pub(super) struct Claim {
    replica: Arc<Replica>,
    workload: Arc<Workload>,
    is_urgent: bool,
    may_be_refused: bool,
    may_write: bool,
}

impl Job {
    /// A refusal would end an open stream.
    pub(super) fn may_be_refused(&self) -> bool {
        self.connection.is_none() && !self.is_urgent
    }

    pub(super) fn create_claim(&self) -> Claim {
        Claim {
            replica: self.replica.clone(),
            workload: self.workload.clone(),
            is_urgent: self.is_urgent,
            may_be_refused: self.may_be_refused(),
            may_write: self.may_write(),
        }
    }
}

pub(crate) struct Admission {
    pub(super) scheduler: Arc<Scheduler>,
    lookup_waiters: WaiterLimit,
}

impl Admission {
    pub fn new() -> Self {
        Self {
            scheduler: Scheduler::for_server(),
            lookup_waiters: WaiterLimit::new(Resource::Request.get_capacity(1).server as usize),
        }
    }

    /// Runs the scheduler's tasks. It never returns.
    pub async fn run_scheduler(self: Arc<Self>, pressure: Arc<CpuPressure>) {
        tokio::join!(
            biased;
            self.scheduler.clone().run_turns(),
            self.scheduler.clone().run_core_expiry(),
            self.scheduler.run_pressure_sampling(&pressure),
        );
    }

    /// Puts the passes of run-ahead of `replica` under the scheduler.
    pub fn schedule_passes(&self, replica: &Replica, pressure: Arc<CpuPressure>) {
        let passes = TenantPasses::new(
            self.scheduler.clone(),
            replica.get_account().clone(),
            pressure,
        );
        replica.database.set_pass_scheduler(Box::new(passes));
    }

    /// Returns false if no queue can refuse a request now.
    pub fn is_congested(&self) -> bool {
        [Resource::Turn, Resource::Core]
            .into_iter()
            .any(|resource| self.scheduler.has_long_queue(resource))
    }

    /// Fails if the tenant's next request would wait too long for the CPU, going by its recent ones.
    pub(super) fn check_load(&self, replica: &Replica) -> Result<(), Refusal> {
        let account = replica.get_account();
        let cpu_quota = replica.log.lock_head().manifest.cpu_quota;
        account.check_quota(cpu_quota)?;
        if !self.is_congested() || account.awaits_first_answer(replica.get_answering_role()) {
            return Ok(());
        }
        if account.expects_long_run() {
            (self.scheduler).check_delay(Resource::Core, account.create_core_demand())?;
        }
        (self.scheduler).check_delay(Resource::Turn, account.create_turn_demand(false))
    }

    /// Refuses a copy of a request with a key if the tenant's recorded responses have used up its CPU quota.
    pub(super) async fn admit_keyed_copy(&self, replica: &Replica) -> Result<(), RequestError> {
        let cpu_quota = replica.log.lock_head().manifest.cpu_quota;
        match replica.get_account().check_replay_quota(cpu_quota) {
            Ok(()) => Ok(()),
            Err(refusal) => Err(Box::pin(refusal.report()).await),
        }
    }

    /// Refuses at once when too many requests are waiting, in the tenant or on the server.
    pub fn admit_request(
        &self,
        replica: &Replica,
        byte_count: usize,
    ) -> Result<Permit, RequestError> {
        replica.request_count.fetch_add(1, Relaxed);
        let demand = replica.create_request_demand(byte_count);
        (self.scheduler).acquire_or_refuse(Resource::Request, demand, "waiting")
    }

    /// Like `admit_request`, for a pipeline that begins a stream. It also needs the CPU.
    pub(super) async fn admit_pipeline(
        &self,
        replica: &Replica,
        byte_count: usize,
    ) -> Result<Permit, RequestError> {
        let permit = self.admit_request(replica, byte_count)?;
        match self.check_load(replica) {
            Ok(()) => Ok(permit),
            Err(refusal) => Err(Box::pin(refusal.report()).await),
        }
    }

    /// Runs `wait` until it ends, or too many later requests wait for a lookup in the tenant or on the server.
    pub async fn limit_lookup_wait<T>(
        &self,
        replica: &Replica,
        wait: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let tenant_waiters = &replica.extensions.get::<TenantState>().lookup_waiters;
        let scope = tokio::select! {
            biased;
            result = wait => return result,
            () = tenant_waiters.wait_for_eviction() => LimitScope::Tenant,
            () = self.lookup_waiters.wait_for_eviction() => LimitScope::Server,
        };
        let message = format!(
            "too many requests are waiting for an owner {}",
            describe_scope(scope)
        );
        Err(report_overload("owner_lookups", scope, message))
    }

    /// Refuses a request whose passes of run-ahead would wait too long for the CPU.
    pub(super) async fn admit_prefetch(
        &self,
        replica: &Replica,
        workload: &Workload,
        deadline: Instant,
    ) -> Result<(), RequestError> {
        let remaining_time = deadline - Instant::now();
        match (self.scheduler).check_pass_delay(replica.get_account(), workload, remaining_time) {
            Ok(()) => Ok(()),
            Err(refusal) => Err(refusal.report().await),
        }
    }

    /// Refuses an admitted request that has missed a page, when too many others have or their misses are overdue.
    pub(super) async fn admit_cold_request(
        &self,
        replica: &Replica,
        workload: &Workload,
        byte_count: usize,
        deadline: Instant,
    ) -> Result<Permit, RequestError> {
        self.admit_prefetch(replica, workload, deadline).await?;
        // A request may need two rounds of misses. If it expired between them, it would waste the first.
        let max_delay = ((deadline - Instant::now()) / 2).clamp(MIN_MISS_BACKLOG, MAX_MISS_BACKLOG);
        if replica.volume.has_miss_backlog(max_delay) {
            let message = "the tenant's misses exceed its share of the object store's bandwidth";
            return Err(report_overload(
                "store_bandwidth",
                LimitScope::Tenant,
                message.to_owned(),
            ));
        }
        let demand = replica.create_request_demand(byte_count);
        let activity = "waiting for the object store";
        (self.scheduler).acquire_or_refuse(Resource::ColdRequest, demand, activity)
    }

    /// Waits until `job` may use the async runtime. The holder of the write lock never waits, as others wait for it.
    pub(super) async fn wait_for_turn(
        &self,
        job: &mut Job,
        arrived_at: Instant,
    ) -> Result<(), RequestError> {
        let (account, may_write) = (job.replica.get_account(), job.may_write());
        let role = job.owner.as_ref().map(|(owner, _)| owner.first_epoch);
        job.is_urgent = account.count_request(role, arrived_at);
        job.workload.is_urgent.store(job.is_urgent, Relaxed);
        let quota_delay = account.charge_quota(get_overhead(may_write));
        if job.holds_write_lock() {
            return Ok(());
        }
        if !quota_delay.is_zero() {
            limit_wait(job.start_deadline, sleep(quota_delay)).await?;
        }
        let demand = Demand {
            is_urgent: job.is_urgent,
            ..account.create_turn_demand(may_write)
        };
        match self
            .scheduler
            .acquire(Resource::Turn, demand, job.may_be_refused())
            .await
        {
            Ok(_) => Ok(()),
            Err(refusal) => Err(Box::pin(refusal.report()).await),
        }
    }

    /// Waits for the first time slice of a job that is expected to be long.
    async fn acquire_core(&self, claim: &Claim) -> Result<Permit, Refusal> {
        let account = claim.replica.get_account();
        let demand = Demand {
            is_urgent: claim.is_urgent,
            ..account.create_core_demand()
        };
        // Otherwise `check_load` has admitted it to this queue.
        if claim.may_be_refused && !account.expects_long_run() {
            self.scheduler.check_delay(Resource::Core, demand)?;
        }
        (self
            .scheduler
            .acquire(Resource::Core, demand, claim.may_be_refused))
        .await
    }

    /// Returns a thread and, if the job `is_long`, a core. A backlog waits for the core, whose queue
    /// refuses by delay. No core is held during a wait for a thread.
    pub(super) async fn acquire_run_permits(
        &self,
        claim: &Claim,
        is_long: bool,
    ) -> Result<(Permit, Option<Permit>), Refusal> {
        let mut core = OptionFuture::from(is_long.then(|| self.acquire_core(claim)))
            .await
            .transpose()?;
        let mut thread = pin!(self.acquire_thread(claim, Resource::Thread));
        let thread = match thread.as_mut().now_or_never() {
            Some(thread) => thread,
            None => {
                core = None;
                thread.await
            }
        };
        Ok((thread, core))
    }

    async fn acquire_thread(&self, claim: &Claim, resource: Resource) -> Permit {
        let demand = Demand {
            is_urgent: claim.is_urgent,
            ..claim.replica.get_account().create_demand(1)
        };
        self.scheduler.wait_for_permit(resource, demand).await
    }

    /// Must precede the `Resource::Thread` of a job that may block on a missing page.
    pub(super) async fn acquire_cold_thread(&self, claim: &Claim) -> Permit {
        let mut cold = pin!(self.acquire_thread(claim, Resource::ColdThread));
        if let Some(permit) = cold.as_mut().now_or_never() {
            return permit;
        }
        let reserve = async {
            if claim.replica.database.predicts_miss(&claim.workload).await {
                std::future::pending::<()>().await;
            }
            // `may_write` is also true for a read on a stream that has stored SQL.
            let resource = match claim.may_write && has_write_statement(&claim.workload).await {
                true => Resource::WriterReserveThread,
                false => Resource::ReserveThread,
            };
            self.acquire_thread(claim, resource).await
        };
        tokio::select! { biased; permit = cold => permit, permit = reserve => permit }
    }
}
