//! Runs pipelines on blocking threads: readers concurrently, and a tenant's writers in batches.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::OptionFuture;
use pagefill_format::{ExecutionCost, RequestId, Txid};
use pagefill_hrana::StreamRequest;
use pagefill_runtime::{inline::InlineAbort, panic_scope::catch_panic, read_thread_cpu_time};
use pagefill_sql::{Access, Intent, has_schema_change};
use pagefill_sqlite::{FileError, MissStatistics, Workload, WriteGuard};
use pagefill_storage::{run_blocking, run_blocking_with_priority};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};

use crate::{
    error::{ErrorKind, RequestError, report_panic},
    execution::{
        Executor,
        keys::RequestName,
        scheduler::time_slicer::{RunGuard, TimeSlicer},
        stream_connection::StreamConnection,
        write_admission::WriteChecks,
    },
    message::{
        baton::{Baton, TransactionState},
        deadline::{limit_wait, report_missed_deadline},
        grant::Grant,
    },
    peers::request_lease::RequestLease,
    replication::{owner::Owner, replica::Replica},
};

/// After this many writers the write lock is released, for those that wait for it elsewhere.
const MAX_WRITER_BATCH_LENGTH: usize = 64;
/// A batch of this age starts no further writer, so that slow writes do not add up to a waiter's timeout.
const MAX_WRITER_BATCH_DURATION: Duration = Duration::from_millis(20);
/// A writer that was overtaken this often keeps the write lock while it waits, so that it ends.
const MAX_YIELD_COUNT: usize = 4;

/// One run of a pipeline on a blocking thread.
pub(crate) struct Job {
    pub replica: Arc<Replica>,
    /// Absent on a follower, which cannot write or keep a stream.
    pub owner: Option<(Arc<Owner>, RequestName)>,
    /// Absent for a read that any server may answer.
    pub lease: Option<Arc<RequestLease>>,
    pub workload: Arc<Workload>,
    /// Whether the stream's temporary tables are the only reason for the workload's `needs_write_lock`.
    pub has_only_temporary_writes: bool,
    pub baton: Baton,
    pub grant: Grant,
    pub connection: Option<StreamConnection>,
    /// Whether the run ends at its first miss, if it has not committed. Needs a new stream.
    pub may_abort: bool,
    /// Every wait before the run ends by then.
    pub start_deadline: Instant,
    /// Whether it is one of the tenant's first requests on this server.
    pub is_urgent: bool,
    /// Whether an inline run has used up its time.
    pub is_long: bool,
    /// Present on a blocking thread.
    pub slicer: Option<Arc<TimeSlicer>>,
}

#[derive(Default)]
pub(crate) struct Outcome {
    /// The run ended at a miss without any effect. Only `cost` is set.
    pub is_aborted: bool,
    /// Set if the run ended for another reason than a miss.
    pub inline_abort: Option<InlineAbort>,
    pub body: Bytes,
    /// A stream with state, and its identifier in the response's baton.
    pub stream: Option<(RequestId, StreamConnection)>,
    pub dependency_txid: Txid,
    pub has_committed: bool,
    pub is_expired: bool,
    pub misses: MissStatistics,
    pub cost: ExecutionCost,
}

/// A job and where its outcome goes, until a thread takes it or its request withdraws it.
type QueuedWriter = Arc<Mutex<Option<Writer>>>;

struct Writer {
    job: Job,
    outcome: oneshot::Sender<Result<Outcome, RequestError>>,
    /// Ends the request's wait for the lock, in which it would count as a waiter behind its own job.
    started: oneshot::Sender<()>,
}

#[derive(Default)]
pub(crate) struct WriterQueue(Mutex<VecDeque<QueuedWriter>>);

impl Job {
    /// Returns a run of the same pipeline on a new stream, which ends at its first miss.
    pub fn create_abortable_copy(&self) -> Self {
        Self {
            replica: self.replica.clone(),
            owner: self.owner.clone(),
            lease: self.lease.clone(),
            workload: self.workload.clone(),
            connection: None,
            may_abort: true,
            slicer: None,
            ..*self
        }
    }

    pub fn holds_write_lock(&self) -> bool {
        (self.connection.as_ref()).is_some_and(|connection| connection.holds_write_lock())
    }

    /// Returns whether the request may write, also by SQL that its stream has stored.
    pub fn may_write(&self) -> bool {
        let has_stored_sql = !self.workload.stored_sql.is_empty();
        self.grant.access == Access::ReadWrite
            && (self.workload.intent == Intent::Write
                || (self.workload.intent == Intent::Stateful && has_stored_sql))
    }

    /// Returns whether the request is part of a transaction that may outlast it.
    pub fn is_interactive(&self) -> bool {
        match &self.connection {
            Some(connection) => connection.session.is_in_transaction(),
            None => self.workload.intent == Intent::Stateful,
        }
    }

    pub fn needs_write_lock(&self) -> bool {
        self.workload.needs_write_lock
            && !self.has_only_temporary_writes
            && self.grant.access == Access::ReadWrite
            && !self.holds_write_lock()
    }

    /// Like `run`, on a blocking thread. Also measures the CPU time.
    fn run_on_thread(self, write_guard: &mut Option<WriteGuard>) -> Result<Outcome, RequestError> {
        let slicer = self.slicer.clone().expect("`run_job` has set it");
        let (account, initial_cpu_time) =
            (self.replica.get_account().clone(), read_thread_cpu_time());
        let _running_write = (self.owner.as_ref())
            .filter(|_| self.workload.intent != Intent::ReadOnly || self.holds_write_lock())
            .map(|(owner, _)| {
                (owner.get_sessions().running_writes).register_write(slicer.progress.clone())
            });
        let result = self.run(write_guard);
        let cpu_time = read_thread_cpu_time() - initial_cpu_time;
        slicer.end_run();
        if !result.as_ref().is_ok_and(|outcome| outcome.is_aborted) {
            account.record_run(cpu_time, slicer.get_charged_time());
        }
        let mut outcome = result?;
        outcome.cost.cpu_time_us = cpu_time.as_micros() as u64;
        Ok(outcome)
    }

    /// Takes `write_guard` if there is one, and puts back any guard that the request has finished with.
    pub fn run(self, write_guard: &mut Option<WriteGuard>) -> Result<Outcome, RequestError> {
        let replica = self.replica.clone();
        catch_panic(|| self.execute_pipeline(write_guard)).unwrap_or_else(|| {
            // Reads would wait for a commit that the panic has kept from the log.
            let head_txid = replica.volume.get_head_txid();
            if (replica.get_owner()).is_some_and(|owner| owner.commits.lock().last_txid < head_txid)
            {
                replica.driver.spawn_closure(replica.clone());
            }
            Err(report_panic())
        })
    }

    fn execute_pipeline(
        mut self,
        write_guard: &mut Option<WriteGuard>,
    ) -> Result<Outcome, RequestError> {
        let database = &self.replica.database;
        let (write_access, write_checks) = (self.owner.as_ref())
            .map(|(owner, name)| {
                let checks = Arc::new(WriteChecks::new(
                    self.replica.clone(),
                    owner.clone(),
                    name.clone(),
                    self.grant,
                    self.lease.clone(),
                    self.slicer
                        .clone()
                        .map(|slicer| (slicer, self.workload.clone())),
                ));
                (owner.write_access.with_admission(checks.clone()), checks)
            })
            .unzip();
        let may_yield = write_guard.is_some()
            && self.connection.is_none()
            && matches!(self.workload.requests.last(), Some(StreamRequest::Close))
            && !self.may_abort
            // It may take hours, and every other writer would overtake it.
            && !has_schema_change(&self.workload.requests, &self.workload.stored_sql);
        let observation = database.predictor.observe_request(&self.workload);
        let statement_timeout = self.replica.log.lock_head().manifest.statement_timeout;
        let mut run_count = 0;
        let (mut connection, execution, row_counts) = loop {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => {
                    let pacer = self.slicer.clone().map(|slicer| slicer as _);
                    match database.acquire_paced_connection(pacer) {
                        Err(FileError::Aborted) if self.slicer.is_some() => {
                            return Err(report_missed_deadline());
                        }
                        connection => connection?.into(),
                    }
                }
            };
            connection.session.set_counters(self.baton.counters);
            connection.session.enable_row_encoding();
            (connection.session).set_statement_timeout(statement_timeout.map(Into::into));
            if let Some(slicer) = &self.slicer {
                connection.set_pacer(slicer.clone());
            }
            if self.may_abort {
                connection.allow_abort();
            } else if may_yield && run_count < MAX_YIELD_COUNT {
                connection.allow_yield();
            }
            run_count += 1;
            let (access, guard) = (write_access.clone(), write_guard.take());
            let execution = database.execute(
                &mut connection,
                &self.workload,
                self.grant.access,
                access,
                guard,
            );
            let row_counts = connection.session.take_row_counts();
            let costs = connection.session.take_statement_costs();
            if !execution.is_discarded {
                self.replica.get_statement_history().add_costs(costs);
                break (connection, execution, row_counts);
            }
            connection.release(database);
            *write_guard = execution.write_guard;
            if self.may_abort {
                if execution.inline_abort.is_none() {
                    database.predictor.observe_abort(&self.workload);
                }
                return Ok(Outcome {
                    is_aborted: true,
                    inline_abort: execution.inline_abort,
                    ..Outcome::default()
                });
            }
        };
        let (session, has_changes) = (&connection.session, !execution.changes.is_empty());
        let has_committed = has_changes
            || (write_checks.as_ref()).is_some_and(|checks| checks.has_submitted_changes());
        // After a commit, only the refused statements fail: the request's error would deny that commit.
        let refusal = write_checks
            .as_ref()
            .and_then(|checks| checks.get_refusal());
        let refusal = refusal.or_else(|| self.grant.check_revocation(&self.replica).err());
        let is_interrupted = self
            .slicer
            .as_ref()
            .is_some_and(|slicer| slicer.is_interrupted());
        let refusal = refusal.or_else(|| is_interrupted.then(report_missed_deadline));
        let refusal = refusal.or_else(|| {
            (self.slicer.as_ref()?.get_cancellation()?).report_repeatable_request(&self.baton)
        });
        if let Some(error) = refusal.filter(|_| !has_committed) {
            connection.release(database);
            *write_guard = execution.write_guard;
            return Err(error);
        }
        let stream_id = session.has_stream_state().then(|| {
            self.owner
                .as_ref()
                .map_or_else(RequestId::generate, |(_, name)| name.id)
        });
        let baton = (!session.is_closed()).then(|| Baton {
            counters: session.get_counters(),
            stream: (self.owner.as_ref().map(|(owner, _)| owner.get_own_epoch())).zip(stream_id),
            transaction: TransactionState::from_session(session),
        });
        let baton = baton.map(|baton| baton.encode());
        let body =
            Bytes::from((connection.session).encode_response(baton.as_deref(), &execution.results));
        if let Some((owner, name)) = self.owner.filter(|_| has_changes) {
            name.submit_changes(&owner, execution.changes, Some(&body));
        }
        (database.predictor).observe_response(observation, &body, execution.misses.wait_count > 0);

        let stream = match stream_id {
            Some(stream_id) => Some((stream_id, connection)),
            None => {
                database.release_connection(connection.into_inner());
                None
            }
        };
        *write_guard = execution.write_guard;
        Ok(Outcome {
            is_aborted: false,
            inline_abort: None,
            body,
            stream,
            dependency_txid: execution.dependency_txid,
            has_committed,
            is_expired: execution.is_expired,
            misses: execution.misses,
            cost: ExecutionCost {
                cpu_time_us: 0,
                read_row_count: row_counts.read_row_count,
                written_row_count: row_counts.written_row_count,
            },
        })
    }
}

impl WriterQueue {
    /// Runs waiting writers under one hold of the write lock. Passing the lock from thread to
    /// thread would cost more than a small transaction does.
    fn run_writers(&self, write_guard: WriteGuard) {
        let mut write_guard = Some(write_guard);
        let started_at = Instant::now();
        let writers = std::iter::from_fn(|| self.0.lock().pop_front())
            .filter_map(|writer| writer.lock().take());
        for writer in writers.take(MAX_WRITER_BATCH_LENGTH) {
            _ = writer.started.send(());
            _ = (writer.outcome).send(writer.job.run_on_thread(&mut write_guard));
            // Without a guard, the job's transaction is still open and has kept the lock, or it has yielded it.
            if write_guard.is_none() || started_at.elapsed() >= MAX_WRITER_BATCH_DURATION {
                break;
            }
        }
    }
}

impl Owner {
    /// Runs `job` with the write lock. After an error other than that of a panic it has not committed.
    pub async fn run_write_job(self: &Arc<Self>, job: Job) -> Result<Outcome, RequestError> {
        let ((sender, outcome), lease) = (oneshot::channel(), job.lease.clone());
        let deadline = job.start_deadline;
        let (started_sender, mut started) = oneshot::channel();
        let writer = Arc::new(Mutex::new(Some(Writer {
            job,
            outcome: sender,
            started: started_sender,
        })));
        self.get_sessions()
            .writers
            .0
            .lock()
            .push_back(writer.clone());
        while writer.lock().is_some() {
            let error = tokio::select! {
                biased;
                _ = &mut started => break,
                () = self.stepped_down.cancelled() => {
                    ErrorKind::Unavailable.with_message("the owner has stepped down")
                }
                Some(error) = OptionFuture::from(lease.as_ref().map(|lease| lease.wait_for_expiry())) => error,
                () = sleep_until(deadline) => report_missed_deadline(),
                write_guard = self.write_access.lock() => match write_guard {
                    Ok(write_guard) => {
                        let owner = self.clone();
                        tokio::spawn(run_blocking(move || owner.get_sessions().writers.run_writers(write_guard)));
                        continue;
                    }
                    Err(error) => error.into(),
                },
            };
            if writer.lock().take().is_some() {
                return Err(error);
            }
        }
        outcome.await.map_err(|_| report_panic())?
    }
}

impl Executor {
    /// Runs `job` once on a blocking thread, and meters it.
    pub(super) async fn run_job(&self, mut job: Job) -> Result<Outcome, RequestError> {
        let (replica, is_owner) = (job.replica.clone(), job.owner.is_some());
        let (admission, claim, deadline) =
            (&self.admission, job.create_claim(), job.start_deadline);
        let account = replica.get_account();
        let slicer = TimeSlicer::new(
            admission.scheduler.clone(),
            account.clone(),
            job.grant.deadline,
            job.lease.clone(),
            (job.owner.as_ref()).map_or_else(Weak::new, |(owner, _)| Arc::downgrade(owner)),
        );
        let _guard = RunGuard(slicer.clone());
        job.slicer = Some(slicer.clone());
        // The holder of the write lock takes no permit, as the holders of permits may be waiting for it.
        let needs_permits = !job.holds_write_lock();
        let may_block = !job.may_abort && replica.volume.count_missing_pages() > 0;
        let _cold_permit = match needs_permits && may_block {
            true => Some(limit_wait(deadline, admission.acquire_cold_thread(&claim)).await?),
            false => None,
        };
        let outcome = match job.owner.clone().filter(|_| job.needs_write_lock()) {
            Some((owner, _)) => owner.run_write_job(job).await?,
            None => {
                let is_long = job.is_long || account.expects_long_run();
                let acquire_permits = admission.acquire_run_permits(&claim, is_long);
                let thread = match needs_permits {
                    true => match limit_wait(deadline, acquire_permits).await? {
                        Ok((thread, core)) => {
                            slicer.set_core(core);
                            Some(thread)
                        }
                        Err(refusal) => return Err(refusal.report().await),
                    },
                    false => None,
                };
                let is_low_priority = needs_permits
                    && !job.is_urgent
                    && self.process.store.get_cpu_pressure().is_failover_burst();
                let run = move || (job.run_on_thread(&mut None), thread).0;
                run_blocking_with_priority(is_low_priority, run).await?
            }
        };
        self.record_run(&replica, is_owner, &outcome);
        Ok(outcome)
    }

    pub(super) fn record_run(&self, replica: &Replica, is_owner: bool, outcome: &Outcome) {
        let mut cost = outcome.cost;
        // An aborted run is repeated. A follower's may be too, so its rows count with its response.
        if outcome.is_aborted || !is_owner {
            cost.read_row_count = 0;
        }
        self.meter.record_cost(&replica.tenant, cost);
    }
}
