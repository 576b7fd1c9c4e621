//! The checks that every write transaction passes, however its SQL reached the connection.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::OptionFuture;
use pagefill_format::Txid;
use pagefill_sql::{Pacer, may_read_after_commit};
use pagefill_sqlite::{FileError, Workload, WriteAdmission, WriteStage};
use pagefill_storage::{StorageError, block_on};
use pagefill_volume::Change;
use tokio::time::{Instant, sleep};

use crate::{
    error::{ErrorCause, ErrorKind, RequestError},
    execution::{keys::RequestName, scheduler::time_slicer::TimeSlicer},
    message::grant::Grant,
    peers::request_lease::{RequestLease, registered_writes::WriteRegistration},
    replication::{commit::MAX_OUTAGE_RESIDENT_BYTES, owner::Owner, replica::Replica},
};

/// An upload that has failed begins again for this long, after which its transaction fails.
const UPLOAD_RETRY_TIMEOUT: Duration = Duration::from_secs(30);
const UPLOAD_RETRY_DELAY: Duration = Duration::from_secs(1);
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Repeats `attempt` while the store fails, for `UPLOAD_RETRY_TIMEOUT` after the first failure.
async fn retry_store_errors<T, F: Future<Output = Result<T, StorageError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, StorageError> {
    let mut first_failure = None;
    loop {
        match attempt().await {
            Err(StorageError::Store(_))
                if first_failure.get_or_insert_with(Instant::now).elapsed()
                    < UPLOAD_RETRY_TIMEOUT =>
            {
                sleep(UPLOAD_RETRY_DELAY).await
            }
            result => return result,
        }
    }
}

/// Admits the write transactions of one run of a pipeline. It is called with the write lock held,
/// and so waits for nothing but the upload of a large transaction.
pub(crate) struct WriteChecks {
    replica: Arc<Replica>,
    owner: Arc<Owner>,
    name: RequestName,
    grant: Grant,
    lease: Option<Arc<RequestLease>>,
    /// Absent in an inline run, which never spills.
    blocking_run: Option<(Arc<TimeSlicer>, Arc<Workload>)>,
    has_submitted_changes: AtomicBool,
    /// The result of the request's one test write, for an upload that follows its commits.
    store_check: OnceLock<Result<(), StorageError>>,
    /// Set at the request's first commit. Reads wait for its registration, which a timed key lacks.
    first_commit: OnceLock<Option<Arc<WriteRegistration>>>,
    /// As of the request's first write. Its own commits cannot leave memory before it ends.
    page_memory: OnceLock<Result<(), RequestError>>,
    refusal: OnceLock<RequestError>,
}

impl WriteChecks {
    pub fn new(
        replica: Arc<Replica>,
        owner: Arc<Owner>,
        name: RequestName,
        grant: Grant,
        lease: Option<Arc<RequestLease>>,
        blocking_run: Option<(Arc<TimeSlicer>, Arc<Workload>)>,
    ) -> Self {
        Self {
            replica,
            owner,
            name,
            grant,
            lease,
            blocking_run,
            store_check: OnceLock::new(),
            has_submitted_changes: false.into(),
            first_commit: OnceLock::new(),
            page_memory: OnceLock::new(),
            refusal: OnceLock::new(),
        }
    }

    /// Returns why a write was refused. Every later write of the request was refused too.
    pub fn get_refusal(&self) -> Option<RequestError> {
        self.refusal.get().cloned()
    }

    /// Returns whether the request's commits were submitted while it was overdue.
    pub fn has_submitted_changes(&self) -> bool {
        self.has_submitted_changes.load(Relaxed)
    }

    /// Fails if the lease has ended, or a read has revoked the write, before the request's first commit.
    fn check_lease(&self, stage: WriteStage) -> Result<(), RequestError> {
        let Some(lease) = (self.lease.as_ref()).filter(|_| self.first_commit.get().is_none())
        else {
            return Ok(());
        };
        lease.check_validity()?;
        // A revoked write does not take the write lock either.
        let check_registration = |registration: Weak<WriteRegistration>| {
            let registration = registration.upgrade().filter(|registration| match stage {
                WriteStage::Begin => registration.is_valid(),
                WriteStage::Commit => registration.begin_commit(),
            });
            registration.ok_or(ErrorCause::LeaseExpired)
        };
        let registration = lease
            .get_registration()
            .map(check_registration)
            .transpose()?;
        if stage == WriteStage::Commit {
            self.first_commit.get_or_init(|| registration);
        }
        Ok(())
    }

    async fn upload_with_retries(
        &self,
        changes: &[Arc<Change>],
        slicer: &TimeSlicer,
    ) -> Result<(), StorageError> {
        let report_pages = |done_count, total_count| {
            *slicer.progress.upload.lock() = Some((done_count, total_count));
        };
        let upload = || (self.owner).upload_changes(&self.replica, changes, &report_pages);
        let layer = retry_store_errors(upload).await?;
        _ = changes[changes.len() - 1].uploaded_layer.set(layer.into());
        Ok(())
    }

    /// Fails unless the store takes writes. A commit whose later upload fails would stop a replicated
    /// tenant, which otherwise works without the store.
    async fn check_store(&self) -> Result<(), StorageError> {
        if self.is_replicated() && self.store_check.get().is_none() {
            let bucket = &self.replica.log.bucket;
            let key = bucket.format_key("layers/access-check");
            let probe = || async { Ok(bucket.store.probe_write(&key).await?) };
            _ = self.store_check.set(retry_store_errors(probe).await);
        }
        self.store_check.get().cloned().unwrap_or(Ok(()))
    }

    fn is_replicated(&self) -> bool {
        self.replica.log.lock_head().state.may_have_unshipped_tail()
    }

    /// Blocks until `upload` ends, the owner steps down or, if `may_stop`, the request is stopped.
    fn run_upload(
        &self,
        upload: impl Future<Output = Result<(), StorageError>>,
        may_stop: bool,
    ) -> Result<(), FileError> {
        let wait_for_stop = (self.blocking_run.as_ref()).map(|(slicer, _)| async {
            while !slicer.is_stopped() {
                sleep(STOP_CHECK_INTERVAL).await;
            }
            match slicer.get_cancellation() {
                Some(cause) => FileError::Cancelled(cause.get_message()),
                None => FileError::Aborted,
            }
        });
        block_on(async {
            tokio::select! {
                biased;
                () = self.owner.stepped_down.cancelled() => Err(FileError::NotOwner),
                Some(error) = OptionFuture::from(wait_for_stop), if may_stop => Err(error),
                result = upload => result.map_err(|error| FileError::Upload(error.to_string())),
            }
        })
    }

    fn check_write(&self, stage: WriteStage) -> Result<(), RequestError> {
        self.grant.check_revocation(&self.replica)?;
        self.check_lease(stage)?;
        let page_memory = (self.page_memory).get_or_init(|| self.replica.check_page_memory());
        match stage {
            WriteStage::Begin => {
                (self.owner.check_write_backlog(&self.replica)).and(page_memory.clone())
            }
            WriteStage::Commit => Ok(()),
        }
    }
}

impl WriteAdmission for WriteChecks {
    fn admit_write(&self, stage: WriteStage) -> Result<(), FileError> {
        let result = (self.get_refusal()).map_or_else(|| self.check_write(stage), Err);
        result.map_err(|error| FileError::Refused(self.refusal.get_or_init(|| error).to_string()))
    }

    fn get_size_quota(&self) -> Option<u64> {
        self.replica.log.lock_head().manifest.size_quota_bytes
    }

    fn get_durable_txid(&self) -> Option<Txid> {
        Some(*self.owner.durable_txid.borrow())
    }

    fn find_upload_threshold(&self, byte_count: u64) -> Option<u64> {
        (byte_count > MAX_OUTAGE_RESIDENT_BYTES && self.is_replicated())
            .then_some(MAX_OUTAGE_RESIDENT_BYTES)
    }

    fn admit_deferred_upload(&self, has_committed: bool) -> Result<(), FileError> {
        // A single transaction that fits in memory does not wait for a store that is only slow.
        let bucket = &self.replica.log.bucket;
        if !has_committed && !bucket.store.is_down(&bucket.format_key("log")) {
            return Ok(());
        }
        self.run_upload(self.check_store(), true)
    }

    fn upload_changes(&self, changes: &[Arc<Change>], is_committed: bool) -> Result<(), FileError> {
        let Some((slicer, workload)) = &self.blocking_run else {
            return Ok(());
        };
        let upload = async {
            // One layer must hold all commits of a request, so it is uploaded after the last.
            match !is_committed && may_read_after_commit(&workload.requests) {
                true => self.check_store().await,
                false => self.upload_with_retries(changes, slicer).await,
            }
        };
        match self.run_upload(upload, !is_committed) {
            // Those commits could become durable only in the store, and would stop the tenant until it returns.
            Err(error @ FileError::Upload(_)) if is_committed && self.is_replicated() => {
                let message = format!("nothing of the request was applied: {error}");
                let refusal = self
                    .refusal
                    .get_or_init(|| ErrorKind::Unavailable.with_message(message));
                Err(FileError::Refused(refusal.to_string()))
            }
            result => result,
        }
    }

    fn submit_overdue_changes(&self, changes: Vec<Arc<Change>>) {
        // A request has one idempotency record, which must enter the log with all of its commits.
        self.refusal.get_or_init(|| {
            ErrorKind::Overloaded.with_message(
                "an earlier statement of the request ran past statement-timeout, and lost the write lock",
            )
        });
        self.has_submitted_changes.store(true, Relaxed);
        self.name.submit_changes(&self.owner, changes, None);
        if let Some(Some(registration)) = self.first_commit.get() {
            registration.end_write();
        }
    }
}
