//! Executes a pipeline on this server, and holds its response at the output gate.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{FutureExt, future::OptionFuture};
use pagefill_format::Txid;
use pagefill_hrana::StreamRequest;
use pagefill_runtime::LimitScope;
use pagefill_sql::{Access, Intent};
use pagefill_sqlite::{MissStatistics, Workload};
use tokio::time::{Instant, timeout};

use crate::{
    error::{ErrorCause, ErrorKind, RequestError},
    execution::{
        Executor,
        job::{Job, Outcome},
        keys::RequestName,
        scheduler::{Permit, Resource},
        stream_connection::Reservation,
        streams::{StreamClient, TransactionStart, report_expired_stream},
    },
    message::{
        Pipeline, Reply,
        baton::Baton,
        deadline::{get_start_deadline, limit_wait, report_missed_deadline, run_until_deadline},
        workload::{has_only_queries, has_only_temporary_writes, must_run_once},
    },
    peers::request_lease::RequestLease,
    replication::{
        commit::get_upload_allowance,
        group::ConfirmationError,
        owner::{DURABILITY_TIMEOUT, Owner, SteppedDown},
        replica::Replica,
    },
    request_log::log_slow_request,
};

/// A new stream's request is repeated for this long after a `RunError::PageMemory`.
const REPETITION_TIMEOUT: Duration = Duration::from_secs(10);

/// What a follower has done with a read while its group was confirming the state.
enum EarlyRun {
    /// Holds the generation and txid of the volume before the run. If the confirmed state has the
    /// same, the run has read that state or a later one.
    Finished((u64, Txid), Box<Outcome>),
    Prefetched(Permit, MissStatistics),
    /// The grant or the connection failed, perhaps only because the state was stale.
    Skipped,
}

/// Why one run of a pipeline on its owner failed.
enum RunError {
    /// It had no effect, and met a lack of page memory that may have passed.
    PageMemory(RequestError),
    Final(RequestError),
}

impl From<RequestError> for RunError {
    fn from(error: RequestError) -> Self {
        Self::Final(error)
    }
}

fn report_expired_snapshot(baton: &Baton) -> RequestError {
    let kind = baton
        .stream
        .map_or(ErrorKind::Unavailable, |_| ErrorKind::StreamExpired);
    kind.with_message(
        "the snapshot of this read has expired, and no transaction is open any more: the commits \
         since it began filled half of --page-memory, and the pages that they replaced could not be saved; \
         read less at a time, or read from a fork",
    )
}

pub(crate) enum GateError {
    SteppedDown,
    Failed(RequestError),
}

impl From<ConfirmationError> for GateError {
    fn from(error: ConfirmationError) -> Self {
        match error {
            ConfirmationError::NeedsOwner => Self::SteppedDown,
            ConfirmationError::Storage(error) => Self::Failed(error.into()),
        }
    }
}

/// Resumes the pipeline's stream, or checks that there is room for one that it may leave open.
async fn create_owner_job(
    replica: &Arc<Replica>,
    owner: &Arc<Owner>,
    pipeline: &Pipeline,
    name: &RequestName,
    lease: Option<&Arc<RequestLease>>,
    arrived_at: Instant,
) -> Result<(Job, Option<Arc<TransactionStart>>), RequestError> {
    let mut transaction_start = owner
        .get_sessions()
        .streams
        .get_transaction_start(&pipeline.baton);
    let start_deadline = get_start_deadline(pipeline.grant.deadline, arrived_at);
    let resume = (owner.get_sessions().streams).resume_and_reserve(&pipeline.baton);
    let (mut connection, guard) = limit_wait(start_deadline, resume).await??;
    let stored_sql = (connection.as_ref()).map(|connection| connection.session.get_stored_sql());
    let workload = pipeline
        .requests
        .load_workload(stored_sql.unwrap_or_default())
        .await?;
    if let (Some(connection), Some((stream_id, guard))) = (&mut connection, guard)
        && has_only_queries(&workload).await
    {
        connection.reservation = Some(Reservation {
            owner: Arc::downgrade(owner),
            stream_id,
            _guard: guard,
        });
    }
    if !connection
        .as_ref()
        .is_some_and(|connection| connection.session.is_in_transaction())
        && workload.intent != Intent::ReadOnly
        && !matches!(workload.requests.last(), Some(StreamRequest::Close))
        && workload.requests != [StreamRequest::ReadSpool]
    {
        drop(owner.get_sessions().stream_gate.read().await);
        transaction_start = Some(owner.get_sessions().streams.create_transaction_start());
        if connection.is_none() {
            owner.get_sessions().streams.check_capacity()?;
        }
    }
    let temporary_tables = (connection.as_ref().filter(|_| workload.needs_write_lock))
        .map(|connection| connection.session.get_temporary_tables())
        .filter(|tables| !tables.is_empty())
        .cloned();
    let has_only_temporary_writes = match temporary_tables {
        Some(tables) => Box::pin(has_only_temporary_writes(&workload, tables)).await,
        None => false,
    };
    let job = Job {
        replica: replica.clone(),
        owner: Some((owner.clone(), name.clone())),
        lease: lease.cloned(),
        has_only_temporary_writes,
        workload,
        baton: pipeline.baton,
        grant: pipeline.grant,
        connection,
        may_abort: false,
        start_deadline,
        is_urgent: false,
        is_long: false,
        slicer: None,
    };
    Ok((job, transaction_start))
}

/// Fails if a request that did not commit may have read discarded commits. Stepping down discards
/// those that are not known to be durable. The request can then run again, unless it is in a stream.
pub(crate) fn check_expiry(
    owner: &Owner,
    baton: &Baton,
    is_expired: bool,
) -> Result<(), GateError> {
    match (
        is_expired || owner.stepped_down.is_cancelled(),
        baton.stream,
    ) {
        (false, _) => Ok(()),
        (true, Some(_)) => Err(GateError::Failed(report_expired_stream())),
        (true, None) => Err(GateError::SteppedDown),
    }
}

/// Waits until `txid` is durable and, if the request `has_committed`, the bucket is close enough behind it.
pub(crate) async fn wait_for_dependency(
    replica: &Replica,
    owner: &Owner,
    txid: Txid,
    has_committed: bool,
) -> Result<(), GateError> {
    let limit = DURABILITY_TIMEOUT + get_upload_allowance(replica.volume.get_change_bytes());
    let result = timeout(limit, owner.wait_until_durable(txid)).await;
    let result = result.map(|result| result.map_err(|SteppedDown| GateError::SteppedDown));
    result.unwrap_or_else(|_| {
        let (kind, consequence) = match has_committed {
            true => (ErrorKind::OutcomeUnknown, "it may still be applied"),
            false => (ErrorKind::Unavailable, "the result depends on it"),
        };
        Err(GateError::Failed(kind.with_message(format!(
            "txid {txid} has not become durable in {limit:.0?}; {consequence}"
        ))))
    })?;
    match has_committed {
        true => Box::pin(owner.wait_for_shipping(replica, txid)).await,
        false => Ok(()),
    }
}

/// Fetches the pages that `workload` needs, within the tenant's statement timeout. Fails at `deadline`.
async fn prefetch_pages(
    replica: &Replica,
    workload: &Arc<Workload>,
    deadline: Instant,
) -> Result<MissStatistics, RequestError> {
    let timeout = replica.log.lock_head().manifest.statement_timeout;
    let prefetch = (replica.database).prefetch_within_timeout(workload, timeout.map(Into::into));
    limit_wait(deadline, prefetch).await
}

impl Executor {
    /// Runs `job`, and fetches the pages that it misses.
    async fn run_with_prefetch(
        &self,
        mut job: Job,
        pipeline: &Pipeline,
    ) -> Result<Outcome, RequestError> {
        let has_missed = match self.run_inline(&mut job, pipeline)? {
            Some(outcome) if !outcome.is_aborted => return Ok(outcome),
            outcome => outcome.is_some_and(|outcome| outcome.inline_abort.is_none()),
        };
        Box::pin(self.run_on_threads(job, pipeline, has_missed)).await
    }

    /// `has_missed` says that an earlier run of `job` has ended at a miss.
    async fn run_on_threads(
        &self,
        job: Job,
        pipeline: &Pipeline,
        has_missed: bool,
    ) -> Result<Outcome, RequestError> {
        if job.replica.volume.count_missing_pages() == 0 {
            return self.run_job(job).await;
        }
        let (replica, workload) = (job.replica.clone(), job.workload.clone());
        // Such a run is not aborted at a miss, so its pages are fetched in advance.
        if job.connection.is_some() || must_run_once(&workload).await {
            let misses = match job.needs_write_lock() {
                true => {
                    if job.may_be_refused() {
                        self.admission
                            .admit_prefetch(&replica, &workload, job.start_deadline)
                            .await?;
                    }
                    prefetch_pages(&replica, &workload, job.start_deadline).await?
                }
                false => MissStatistics::default(),
            };
            return self.run_prefetched_job(job, misses).await;
        }
        if !has_missed {
            let outcome = self.run_job(job.create_abortable_copy()).await?;
            if !outcome.is_aborted {
                return Ok(outcome);
            }
        }
        let _permits = self
            .admission
            .admit_cold_request(
                &replica,
                &workload,
                pipeline.requests.get_byte_count(),
                job.start_deadline,
            )
            .await?;
        let misses = prefetch_pages(&replica, &workload, job.start_deadline).await?;
        self.run_prefetched_job(job, misses).await
    }

    /// Runs `job`, which waits for any page that is still missing, and adds its prefetch's `misses`.
    async fn run_prefetched_job(
        &self,
        job: Job,
        misses: MissStatistics,
    ) -> Result<Outcome, RequestError> {
        let mut outcome = self.run_job(job).await?;
        outcome.misses += misses;
        Ok(outcome)
    }

    /// Runs a follower's abortable `job` on a state that may be stale, or fetches the pages that it misses.
    async fn run_before_confirmation(
        &self,
        mut job: Job,
        pipeline: &Pipeline,
    ) -> Result<EarlyRun, RequestError> {
        let (replica, workload) = (&job.replica.clone(), job.workload.clone());
        let deadline = job.start_deadline;
        if self.check_grant(replica, pipeline.grant).is_err() {
            return Ok(EarlyRun::Skipped);
        }
        let state = (
            replica.volume.get_generation(),
            replica.volume.get_head_txid(),
        );
        let result = match self.run_inline(&mut job, pipeline) {
            Ok(Some(outcome)) if outcome.inline_abort.is_none() => Ok(outcome),
            _ => self.run_job(job).await,
        };
        Ok(match result {
            Ok(outcome) if outcome.is_aborted => {
                let permits = self
                    .admission
                    .admit_cold_request(
                        replica,
                        &workload,
                        pipeline.requests.get_byte_count(),
                        deadline,
                    )
                    .await?;
                let misses = prefetch_pages(replica, &workload, deadline).await?;
                EarlyRun::Prefetched(permits, misses)
            }
            Ok(outcome) => EarlyRun::Finished(state, outcome.into()),
            Err(_) => EarlyRun::Skipped,
        })
    }

    /// Returns `None` if nothing was executed because `owner` has stepped down or `lease` has ended.
    pub(super) async fn execute_as_owner(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        owner: &Arc<Owner>,
        pipeline: &Pipeline,
        name: &RequestName,
        lease: Option<&Arc<RequestLease>>,
        arrived_at: Instant,
    ) -> Result<Option<Reply>, RequestError> {
        loop {
            let run = self.run_as_owner(replica, owner, pipeline, name, lease, arrived_at);
            match run.await {
                Err(RunError::PageMemory(_))
                    if pipeline.baton.stream.is_none()
                        && arrived_at.elapsed() < REPETITION_TIMEOUT => {}
                Err(RunError::PageMemory(error) | RunError::Final(error)) => return Err(error),
                Ok(reply) => return Ok(reply),
            }
        }
    }

    async fn run_as_owner(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        owner: &Arc<Owner>,
        pipeline: &Pipeline,
        name: &RequestName,
        lease: Option<&Arc<RequestLease>>,
        arrived_at: Instant,
    ) -> Result<Option<Reply>, RunError> {
        if let Err(error) = self.check_grant(replica, pipeline.grant) {
            // The client has abandoned the stream, which would count toward the limit until its timeout.
            if pipeline.requests.is_only(StreamRequest::Close) {
                drop(owner.get_sessions().streams.resume(&pipeline.baton));
            }
            return Err(error.into());
        }
        let (mut job, transaction_start) =
            create_owner_job(replica, owner, pipeline, name, lease, arrived_at).await?;
        let sealed_write = owner.seal_batch.add_write(&job.workload);
        let _transaction = (job.is_interactive())
            .then(|| owner.get_sessions().streams.track_running_transaction());
        self.admission.wait_for_turn(&mut job, arrived_at).await?;
        let (start_deadline, is_urgent) = (job.start_deadline, job.is_urgent);
        // The stream is resumed first, so that this wait does not count as its idle time.
        owner.wait_for_abandoned_writes(&self.peers).await?;
        let (generation, may_write) = (replica.volume.get_generation(), job.may_write());
        if may_write {
            limit_wait(start_deadline, owner.wait_for_page_memory(replica)).await?;
        }
        if job.needs_write_lock() {
            // `WriteChecks` decides. This lets a predicted write wait without the lock.
            let wait = owner.wait_until_writable(replica);
            match limit_wait(
                start_deadline,
                replica.overlap_prefetch(Some(&job.workload), wait),
            )
            .await?
            {
                Err(_) if owner.stepped_down.is_cancelled() => return Ok(None),
                result => result?,
            }
        }
        let (is_read_only, started_at) = (job.workload.intent == Intent::ReadOnly, Instant::now());
        let may_commit =
            job.holds_write_lock() || (!is_read_only && pipeline.grant.access == Access::ReadWrite);
        let key_deadline_ms = name.get_key().and_then(|key| key.deadline_ms);
        let restriction = OptionFuture::from(
            may_commit.then(|| owner.restrict_peer_reads(&self.process.store, key_deadline_ms)),
        );
        let writer_guard = match restriction.await.transpose() {
            Err(_) if owner.stepped_down.is_cancelled() => return Ok(None),
            result => result?,
        };
        let is_in_stream = pipeline.baton.stream.is_some();
        let forwarded_write = match (lease.filter(|_| may_commit), key_deadline_ms) {
            (Some(lease), Some(deadline_ms)) => {
                let timeout_ms =
                    deadline_ms.saturating_sub(self.process.store.get_deadline_time_ms());
                let writes = &owner.get_sessions().writes;
                Some(writes.register_timed_write(lease, Duration::from_millis(timeout_ms)))
            }
            (Some(lease), None) => match owner
                .register_write(&self.peers, lease, is_in_stream, job.holds_write_lock())
                .await
            {
                None => return Ok(None),
                registration => registration,
            },
            (None, _) => None,
        };
        if (pipeline.grant.deadline).is_some_and(|deadline| deadline <= Instant::now()) {
            return Err(report_missed_deadline().into());
        }
        let confirm = || replica.driver.confirm_read(replica);
        let confirm_early = OptionFuture::from(is_read_only.then(confirm));
        let run = async { (self.run_with_prefetch(job, pipeline).await, Instant::now()) };
        let (confirmation, (outcome, executed_at)) = tokio::join!(biased; confirm_early, run);
        let has_lease_ended = lease.is_some_and(|lease| !lease.is_valid());
        drop((writer_guard, forwarded_write, sealed_write));
        let outcome = match outcome {
            Err(_) if owner.stepped_down.is_cancelled() => return Ok(None),
            Err(error) if error.kind == ErrorKind::Unavailable && has_lease_ended => {
                return Ok(None);
            }
            // A read has revoked the write, or a renewal has restored the lease since it refused the first commit.
            Err(error) if error.cause == Some(ErrorCause::LeaseExpired) => return Ok(None),
            // A writer that was ahead of it in the queue has filled the memory.
            Err(error)
                if error.kind == ErrorKind::Unavailable
                    && may_write
                    && replica.check_page_memory().is_err()
                    && !owner.is_stalled()
                    && !replica.has_store_error() =>
            {
                return Err(RunError::PageMemory(error));
            }
            outcome => outcome?,
        };
        let has_committed = outcome.has_committed;
        if outcome.is_expired
            && !has_committed
            && !owner.stepped_down.is_cancelled()
            && generation == replica.volume.get_generation()
        {
            return Err(RunError::PageMemory(report_expired_snapshot(
                &pipeline.baton,
            )));
        }
        let gate = async {
            // A commit proves ownership by becoming durable. Anything else needs a confirmation.
            if !has_committed {
                match confirmation {
                    Some(confirmation) => confirmation?,
                    None => confirm().await?,
                };
                check_expiry(owner, &pipeline.baton, outcome.is_expired)?;
            }
            wait_for_dependency(replica, owner, outcome.dependency_txid, has_committed).await
        };
        let report_late_gate = || {
            Err(GateError::Failed(match has_committed {
            true => ErrorKind::OutcomeUnknown.with_message("the request's deadline passed before its commit was durable; it may still be applied"),
            false => report_missed_deadline(),
        }))
        };
        let result = run_until_deadline(pipeline.grant.deadline, pin!(gate)).await;
        match result.unwrap_or_else(report_late_gate) {
            Ok(()) => {}
            Err(GateError::SteppedDown) => return Ok(has_committed.then_some(Reply::Interrupted)),
            Err(GateError::Failed(error)) => return Err(error.into()),
        }
        // Commits become durable in batches, whose responses would all be ahead of a neighbour's request.
        // An open stream may hold the write lock, and does not wait.
        if has_committed && outcome.stream.is_none() {
            let demand = replica.get_account().create_response_demand(is_urgent);
            let scheduler = &self.admission.scheduler;
            // Finished work does not wait for other tenants' backlog, only for its own tenant's.
            if scheduler.try_acquire(Resource::Turn, demand).err() == Some(LimitScope::Tenant) {
                let turn = pin!(scheduler.wait_for_permit(Resource::Turn, demand));
                run_until_deadline(pipeline.grant.deadline, turn).await;
            }
        }
        // Nobody gets the baton of a cancelled request, and its stream may hold the write lock.
        let client = lease.map(|lease| StreamClient::new(lease, name.get_key()));
        let is_cancelled = client.as_ref().is_some_and(StreamClient::has_left);
        if let Some((stream_id, connection)) = outcome.stream.filter(|_| !is_cancelled) {
            // A request that was predicted to leave no state has not been counted yet.
            if is_read_only && pipeline.baton.stream.is_none() {
                owner.get_sessions().streams.check_capacity()?;
            }
            let timeout = self.process.options.transaction_idle_timeout;
            owner.get_sessions().streams.suspend(
                stream_id,
                connection,
                &outcome.body,
                client,
                timeout,
                transaction_start,
            );
            owner.get_sessions().stream_opened.notify_one();
        }
        let times = [arrived_at, started_at, executed_at];
        log_slow_request(replica, "owner", times, outcome.misses);
        let (body, route) = (outcome.body, replica.get_route());
        Ok(Some(Reply::Response { body, route }))
    }

    /// Answers from a state that holds every commit that was revealed before the request arrived. No ownership is needed.
    pub(super) async fn execute_as_follower(
        &self,
        replica: &Arc<Replica>,
        pipeline: &Pipeline,
        arrived_at: Instant,
    ) -> Result<Option<Reply>, RequestError> {
        let workload = pipeline.requests.load_workload(Default::default()).await?;
        replica.follower.lock().last_use = Instant::now();
        let mut job = Job {
            replica: replica.clone(),
            owner: None,
            lease: None,
            has_only_temporary_writes: false,
            workload,
            baton: pipeline.baton,
            grant: pipeline.grant,
            connection: None,
            may_abort: false,
            start_deadline: get_start_deadline(pipeline.grant.deadline, arrived_at),
            is_urgent: false,
            is_long: false,
            slicer: None,
        };
        self.admission.wait_for_turn(&mut job, arrived_at).await?;
        let confirm = async {
            let generation = replica.driver.confirm_read(replica).await?;
            // After a refusal the router asks for an owner, and would wait for this task's probe.
            replica.follower.lock().is_owner_needed = true;
            replica.follower_wakeup.notify_one();
            Ok((generation, replica.volume.get_head_txid()))
        };
        let early_run =
            (self.run_before_confirmation(job.create_abortable_copy(), pipeline)).map(Ok);
        let ((generation, txid), early_run) = match tokio::try_join!(biased; confirm, early_run) {
            _ if replica.is_deleted() || replica.closing.is_cancelled() => return Ok(None),
            Ok(results) => results,
            Err(ConfirmationError::NeedsOwner) => return Ok(Some(Reply::NeedsOwner)),
            Err(ConfirmationError::Storage(error)) => return Err(error.into()),
        };
        self.check_grant(replica, pipeline.grant)?;
        let started_at = Instant::now();
        let result = match early_run? {
            EarlyRun::Finished(state, outcome) if state == (generation, txid) => Ok(*outcome),
            EarlyRun::Finished(..) | EarlyRun::Skipped => {
                self.run_with_prefetch(job, pipeline).await
            }
            EarlyRun::Prefetched(_permits, misses) => self.run_prefetched_job(job, misses).await,
        };
        let outcome = match result {
            Err(_) if generation != replica.volume.get_generation() => return Ok(None),
            outcome => outcome?,
        };
        let executed_at = Instant::now();
        let is_durable = outcome.dependency_txid <= replica.driver.get_durable_txid();
        if outcome.is_expired || generation != replica.volume.get_generation() {
            return Ok(None);
        }
        // Only an owner, the old one or its successor, can settle a commit that is in doubt.
        if outcome.stream.is_some() || !is_durable {
            return Ok(Some(Reply::NeedsOwner));
        }
        let cost = pagefill_format::ExecutionCost {
            read_row_count: outcome.cost.read_row_count,
            ..Default::default()
        };
        self.meter.record_cost(&replica.tenant, cost);
        log_slow_request(
            replica,
            "follower",
            [arrived_at, started_at, executed_at],
            outcome.misses,
        );
        Ok(Some(Reply::Response {
            body: outcome.body,
            route: replica.get_route(),
        }))
    }
}
