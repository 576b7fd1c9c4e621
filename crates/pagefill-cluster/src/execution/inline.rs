//! Runs a short request on the async worker thread that has it, which saves two thread switches.
//!
//! The run ends without any effect where it would wait or take long, and a blocking thread repeats it.

use std::time::{Duration, Instant};

use pagefill_hrana::StreamRequest;
use pagefill_runtime::{LimitScope, inline::InlineAbort};
use pagefill_sql::{Intent, may_read_after_commit};

use crate::{
    error::RequestError,
    execution::{
        Executor,
        job::{Job, Outcome},
        scheduler::{Resource, account::MAX_SHORT_RUN},
    },
    message::Pipeline,
    options::Mechanism,
};

/// An inline run that takes this long was in a call that cannot be interrupted, or was descheduled.
const MIN_OVERRUN: Duration = Duration::from_millis(20);
const MAX_INLINE_REQUEST_BYTES: usize = 16 << 10;

/// Returns whether a run of `job` needs no temporary file, and is likely to commit only at its end.
/// The session aborts one that would commit earlier.
fn is_repeatable(job: &Job) -> bool {
    let requests = &job.workload.requests;
    let uses_spool = |request: &StreamRequest| {
        matches!(
            request,
            StreamRequest::SpoolBatch { .. } | StreamRequest::SpoolDump
        )
    };
    job.connection.is_none()
        && !requests.iter().any(uses_spool)
        && (job.workload.intent == Intent::ReadOnly || !may_read_after_commit(requests))
}

impl Executor {
    /// Runs a copy of `job`, and meters it. Returns `None` if it did not begin.
    pub(super) fn run_inline(
        &self,
        job: &mut Job,
        pipeline: &Pipeline,
    ) -> Result<Option<Outcome>, RequestError> {
        let (workload, account) = (&job.workload, job.replica.get_account());
        if self.process.options.is_disabled(Mechanism::Inline)
            || pipeline.requests.get_byte_count() > MAX_INLINE_REQUEST_BYTES
            || workload.stored_sql.count_sql_bytes(&workload.requests) > MAX_INLINE_REQUEST_BYTES
            || !account.may_run_inline()
            || !is_repeatable(job)
        {
            return Ok(None);
        }
        let mut write_guard = None;
        if let Some((owner, _)) = job.owner.as_ref().filter(|_| job.needs_write_lock()) {
            write_guard = owner.write_access.try_lock();
            if write_guard.is_none() {
                return Ok(None);
            }
        }
        // Opening a connection reads the schema.
        let Some(mut connection) = job.replica.database.take_idle_connection() else {
            // Until one of them ends, a burst of long statements would otherwise get a runnable thread each.
            let core = (self.admission.scheduler)
                .try_acquire(Resource::Core, account.create_core_demand());
            job.is_long = matches!(core, Err(LimitScope::Tenant));
            return Ok(None);
        };
        connection.allow_inline_run(MAX_SHORT_RUN);
        let copy = Job {
            connection: Some(connection.into()),
            ..job.create_abortable_copy()
        };
        // The run never waits, and a thread's CPU clock would cost two system calls.
        let started_at = Instant::now();
        let mut outcome = copy.run(&mut write_guard)?;
        let duration = started_at.elapsed();
        let cpu_time = duration.min(MAX_SHORT_RUN);
        if duration > MIN_OVERRUN {
            account.record_inline_overrun(duration);
        }
        if !outcome.is_aborted {
            account.record_run(cpu_time, Duration::ZERO);
        }
        outcome.cost.cpu_time_us = cpu_time.as_micros() as u64;
        job.is_long = outcome.inline_abort == Some(InlineAbort::OverBudget);
        self.record_run(&job.replica, job.owner.is_some(), &outcome);
        Ok(Some(outcome))
    }
}
