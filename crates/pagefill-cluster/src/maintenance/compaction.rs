//! Schedules an owner's compactions and snapshots.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use derive_new::new;
use pagefill_format::Manifest;
use pagefill_runtime::add_jitter;
use pagefill_scratch::{is_directory_writable, measure_write_stall};
use pagefill_storage::{CompactionGoal, CompactionJob, StorageError, run_blocking};
use pagefill_store::Priority;
use pagefill_volume::{BackgroundLimits, VolumeError};
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout, timeout_at},
};

use crate::{
    error::RequestError,
    process::Process,
    replication::{owner::Owner, replica::Replica},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A busy tenant is compacted sooner, as an open must read its whole tail.
const MAX_RECORDS_PER_ROUND: u64 = 48;
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(15);
const MAX_SNAPSHOT_RETRY_DELAY: Duration = Duration::from_secs(600);
/// A tail that has not reached its threshold is compacted after this long without a commit.
const IDLE_TAIL_TIMEOUT: Duration = Duration::from_secs(120);
/// A larger merge needs one of the server's `large_compactions` permits, and any other that uses
/// the disk or a large image in memory one of its `small_compactions`.
const MAX_SMALL_JOB_BYTES: u64 = 64 << 20;
/// A due merge is planned again within this time, if it is still due.
const DEFERRED_MERGE_LIFETIME: Duration = IDLE_POLL_INTERVAL.saturating_mul(2);
const MAX_LARGE_COMPACTION_COUNT: usize = 2;
/// Each holds its reads and several segments in memory while it waits for the store.
const MAX_SMALL_COMPACTION_COUNT: usize = 2;
/// While a merge uses a scratch file, its disk is probed this often.
const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// That merge is dropped once a probe has run for this long, since merges in memory need its permit.
const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// A merge that could not start for lack of scratch space.
#[derive(Clone, Copy)]
pub(crate) struct DeferredMerge {
    scratch_bytes: u64,
    deferred_at: Instant,
}

impl DeferredMerge {
    fn is_recent(&self) -> bool {
        self.deferred_at.elapsed() < DEFERRED_MERGE_LIFETIME
    }
}

/// Whether a closure has started a snapshot. One that fails does not keep the tenant open.
#[derive(Default)]
struct ClosureSnapshot(AtomicBool);

/// Returns whether an owner has stored a change file since the snapshot. Those that a tenant was
/// created with do not count, so that a fork without writes keeps sharing the layers of its source.
pub(crate) fn has_unsnapshotted_writes(manifest: &Manifest) -> bool {
    matches!(&manifest.layers[..], [_, .., last]
        if last.origin.is_none() && last.id.epoch > manifest.state.first_epoch)
}

/// Bounds the merges of this server.
#[derive(new)]
pub(crate) struct Compactions {
    process: Arc<Process>,
    #[new(value = "Semaphore::new(MAX_LARGE_COMPACTION_COUNT)")]
    large_compactions: Semaphore,
    #[new(value = "Semaphore::new(MAX_SMALL_COMPACTION_COUNT)")]
    small_compactions: Semaphore,
}

impl Compactions {
    /// Fails if the scratch disk lacks room for `byte_count` bytes, or has stalled.
    fn check_scratch_disk(&self, byte_count: u64) -> Result<(), VolumeError> {
        let directory = self.process.get_scratch_directory();
        match measure_write_stall(&directory) {
            Some(duration) => Err(VolumeError::DiskStalled(duration)),
            None => BackgroundLimits::check_disk_space(&directory, byte_count),
        }
    }

    async fn wait_for_disk_stall(&self) -> VolumeError {
        loop {
            sleep(DISK_PROBE_INTERVAL).await;
            let directory = self.process.get_scratch_directory();
            match measure_write_stall(&directory) {
                Some(duration) if duration >= DISK_STALL_TIMEOUT => {
                    return VolumeError::DiskStalled(duration);
                }
                _ => _ = run_blocking(move || is_directory_writable(&directory)).await,
            }
        }
    }

    /// Fails if the disk has no room for the scratch file of `job`, and records that for the status.
    fn check_scratch_space(
        &self,
        owner: &Owner,
        replica: &Replica,
        job: &CompactionJob,
    ) -> Result<(), RequestError> {
        let scratch_bytes = job.get_scratch_bytes();
        if scratch_bytes == 0 {
            return Ok(());
        }
        let result = self.check_scratch_disk(scratch_bytes);
        if let Err(error) = &result {
            metrics::counter!("pagefill_compaction_failures_total").increment(1);
            let previous = owner
                .extensions
                .get::<Mutex<Option<DeferredMerge>>>()
                .lock()
                .replace(DeferredMerge {
                    scratch_bytes,
                    deferred_at: Instant::now(),
                });
            if !previous.is_some_and(|merge| merge.is_recent()) {
                tracing::warn!(tenant = %replica.tenant, scratch_bytes, %error, "a merge lacks scratch space");
            }
        }
        Ok(result?)
    }

    /// Returns the error of a recently deferred merge, unless the disk has room for it now.
    pub fn describe_deferred_merge(&self, owner: &Owner) -> Option<String> {
        let merge = (*owner
            .extensions
            .get::<Mutex<Option<DeferredMerge>>>()
            .lock())
        .filter(DeferredMerge::is_recent)?;
        let scratch_bytes = merge.scratch_bytes;
        let error = self.check_scratch_disk(scratch_bytes).err()?;
        Some(format!(
            "a merge needs {scratch_bytes} bytes of scratch space: {error}"
        ))
    }

    async fn run_compaction_job(
        &self,
        owner: &Owner,
        replica: &Replica,
        job: CompactionJob,
    ) -> Result<(), RequestError> {
        let _permit = match job.get_scratch_bytes() {
            0 if !job.has_large_memory_image() => None,
            0..=MAX_SMALL_JOB_BYTES => self.small_compactions.acquire().await.ok(),
            _ => self.large_compactions.acquire().await.ok(),
        };
        self.check_scratch_space(owner, replica, &job)?;
        let uses_disk = job.get_scratch_bytes() > 0;
        let result = tokio::select! {
            biased;
            result = job.run() => result,
            error = self.wait_for_disk_stall(), if uses_disk => {
                tracing::warn!(tenant = %replica.tenant, %error, "compaction failed");
                metrics::counter!("pagefill_compaction_failures_total").increment(1);
                return Err(error.into());
            }
        };
        if let Err(error) = &result {
            tracing::warn!(tenant = %replica.tenant, %error, "compaction failed");
            metrics::counter!("pagefill_compaction_failures_total").increment(1);
            if matches!(error, StorageError::Superseded(_)) || error.is_object_missing() {
                replica.log.refresh_manifest(Priority::Commit).await?;
            }
        }
        Ok(result?)
    }

    /// Compacts the tail, and then what `goal` names, waiting for running jobs.
    pub async fn compact(
        &self,
        owner: &Owner,
        replica: &Replica,
        goal: CompactionGoal,
    ) -> Result<(), RequestError> {
        // A new owner may not have seen its predecessor's last compaction.
        replica.log.refresh_manifest(Priority::Commit).await?;
        let position = replica.log.lock_head().state.position;
        // The tail jobs of a busy tenant run back to back, and one of them passes `position`.
        while replica.log.lock_head().manifest.state.position < position {
            let was_idle = owner.compactor.is_idle();
            match owner.compactor.plan(CompactionGoal::Tail) {
                Some(job) => {
                    self.run_compaction_job(owner, replica, job).await?;
                    break;
                }
                None if was_idle && owner.compactor.is_idle() => break,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
        if goal != CompactionGoal::Tail
            && let Some(job) = owner.compactor.plan_after_running_jobs(goal).await
        {
            self.run_compaction_job(owner, replica, job).await?;
        }
        Ok(())
    }

    fn can_start_job(&self, owner: &Owner, replica: &Replica, job: &CompactionJob) -> bool {
        (job.get_scratch_bytes() == 0 || !replica.volume.has_disk_error())
            && self.check_scratch_space(owner, replica, job).is_ok()
    }

    fn plan_job(
        &self,
        owner: &Owner,
        replica: &Replica,
        goal: CompactionGoal,
    ) -> Option<CompactionJob> {
        (owner.compactor.plan(goal)).filter(|job| self.can_start_job(owner, replica, job))
    }

    /// Plans the largest due merge of layers that the disk allows.
    fn plan_due_layers(&self, owner: &Owner, replica: &Replica) -> Option<CompactionJob> {
        let job = owner.compactor.plan(CompactionGoal::DueLayers)?;
        if self.can_start_job(owner, replica, &job) {
            return Some(job);
        }
        drop(job);
        let directory = self.process.get_scratch_directory();
        let is_unusable =
            replica.volume.has_disk_error() || measure_write_stall(&directory).is_some();
        let max_scratch_bytes = match is_unusable {
            true => 0,
            false => BackgroundLimits::measure_fill_space(&directory),
        };
        (owner.compactor).plan(CompactionGoal::DueLayersWithin { max_scratch_bytes })
    }

    /// Starts the periodic snapshot of a tenant that is about to close, if it is due. Returns whether it did.
    pub async fn start_due_snapshot(
        self: &Arc<Self>,
        owner: &Arc<Owner>,
        replica: &Arc<Replica>,
    ) -> bool {
        let ClosureSnapshot(has_started) = owner.extensions.get();
        let manifest = replica.log.lock_head().manifest.clone();
        if has_started.load(Relaxed) || !has_unsnapshotted_writes(&manifest) {
            return false;
        }
        let age = replica.log.bucket.read_snapshot_age(&manifest).await;
        let is_due = age.is_ok_and(|age| age >= Some(self.process.options.snapshot_interval));
        let plan_snapshot = || self.plan_job(owner, replica, CompactionGoal::Snapshot);
        let Some(job) = is_due.then(plan_snapshot).flatten() else {
            return false;
        };
        has_started.store(true, Relaxed);
        self.spawn_job(owner, replica, job);
        true
    }

    fn spawn_job(self: &Arc<Self>, owner: &Arc<Owner>, replica: &Arc<Replica>, job: CompactionJob) {
        let (task_owner, compactions, replica) = (owner.clone(), self.clone(), replica.clone());
        owner.spawn(async move {
            _ = compactions
                .run_compaction_job(&task_owner, &replica, job)
                .await
        });
    }

    /// The interval counts from the snapshot's time in the bucket, so no change of owner restarts it.
    pub async fn run_periodic_snapshots(&self, owner: &Owner, replica: &Replica) {
        let interval = self.process.options.snapshot_interval;
        let retry_delay = (interval / 4).clamp(POLL_INTERVAL, MAX_SNAPSHOT_RETRY_DELAY);
        loop {
            // Jitter spreads the snapshots of the tenants of a lost rack.
            sleep(add_jitter(retry_delay)).await;
            let manifest = replica.log.lock_head().manifest.clone();
            let Ok(Some(age)) = replica.log.bucket.read_snapshot_age(&manifest).await else {
                continue;
            };
            if age < interval {
                sleep((interval - age).saturating_sub(retry_delay.mul_f64(1.5))).await;
                continue;
            }
            let plan = (owner.compactor).plan_after_running_jobs(CompactionGoal::Snapshot);
            let Some(job) = plan.await else { continue };
            if self.can_start_job(owner, replica, &job) {
                _ = self.run_compaction_job(owner, replica, job).await;
                continue;
            }
            drop(job);
            // Retries for lack of disk space reserve nothing, so that smaller merges continue.
            let deadline = Instant::now() + retry_delay;
            while Instant::now() < deadline {
                if let Some(job) = self.plan_job(owner, replica, CompactionGoal::Snapshot) {
                    _ = self.run_compaction_job(owner, replica, job).await;
                    break;
                }
                sleep(POLL_INTERVAL.mul_f64(fastrand::f64())).await;
            }
        }
    }

    pub async fn run_compaction(self: &Arc<Self>, owner: &Arc<Owner>, replica: &Arc<Replica>) {
        // Jitter spreads the compactions of the tenants of a lost rack.
        let mut next_round = Instant::now() + add_jitter(POLL_INTERVAL);
        let mut round_position = replica.log.get_position();
        let mut last_commit = (replica.log.get_position(), Instant::now());
        loop {
            _ = timeout_at(
                next_round,
                replica
                    .log
                    .wait_past(round_position.add_slots(MAX_RECORDS_PER_ROUND)),
            )
            .await;
            (next_round, round_position) =
                (Instant::now() + POLL_INTERVAL, replica.log.get_position());
            if replica.log.get_position() != last_commit.0 {
                last_commit = (replica.log.get_position(), Instant::now());
            }
            if let Some(job) = self.plan_due_layers(owner, replica) {
                self.spawn_job(owner, replica, job);
            }

            let is_idle = last_commit.1.elapsed() > IDLE_TAIL_TIMEOUT;
            let tail_goal = match is_idle || replica.volume.is_tail_large() {
                true => CompactionGoal::Tail,
                false => CompactionGoal::DueTail,
            };
            if let Some(job) = self.plan_job(owner, replica, tail_goal) {
                _ = self.run_compaction_job(owner, replica, job).await;
            }
            if owner.compactor.is_idle() && last_commit.1.elapsed() > 3 * POLL_INTERVAL {
                tokio::select! {
                    biased;
                    _ = timeout(IDLE_POLL_INTERVAL, replica.log.wait_past(round_position)) => {}
                    () = owner.compaction_due.notified() => {}
                }
            }
        }
    }
}
