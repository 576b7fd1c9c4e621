//! An owner's background work: the fill, compaction, collection and idle streams.

use std::{sync::Arc, time::Duration};

use pagefill_storage::{CompactionGoal, CompactionJob, StorageError, run_blocking};
use pagefill_store::Priority;
use pagefill_volume::BackgroundLimits;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::{
    Node, RequestError,
    message::{Reply, TenantRequest},
    peers::FAILURE_TIMEOUT,
    replication::{owner::Owner, replica::Replica},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A busy tenant is compacted sooner, as an open must read its whole tail.
const MAX_RECORDS_PER_ROUND: u64 = 48;
const IDLE_POLL_INTERVAL: Duration = Duration::from_secs(15);
const MAX_SNAPSHOT_RETRY_DELAY: Duration = Duration::from_secs(600);
const STREAM_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// After a takeover, the fill leaves the links to the first requests for this long.
const FILL_DELAY: Duration = Duration::from_millis(300);
const WORKING_SET_DELAY: Duration = Duration::from_millis(100);
const WORKING_SET_TIMEOUT: Duration = Duration::from_secs(10);
/// How long the fill waits for a silent previous owner, which may only have stalled.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);
const RETURN_PERIOD: Duration = Duration::from_secs(80);
/// A tail that has not reached its threshold is compacted after this long without a commit.
const IDLE_TAIL_TIMEOUT: Duration = Duration::from_secs(120);
/// A larger merge needs one of the server's `large_compactions` permits, and any other that uses
/// the disk or a large image in memory one of its `small_compactions`.
const MAX_SMALL_JOB_BYTES: u64 = 64 << 20;
/// A due merge is planned again within this time, if it is still due.
const DEFERRED_MERGE_LIFETIME: Duration = IDLE_POLL_INTERVAL.saturating_mul(2);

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

#[derive(Clone, Default)]
pub(crate) struct FillState {
    pub pages_per_second: f64,
    pub error: Option<String>,
}

impl Owner {
    /// Plans to pass the tenant back if the previous owner is here again with far more of the file.
    /// Returns false while that server is silent.
    async fn plan_failback(&self, node: &Arc<Node>, replica: &Replica) -> bool {
        let members = node.get_members();
        let Some(predecessor) = members.iter().find(|member| {
            self.predecessor
                .as_ref()
                .is_some_and(|owner| owner.id == member.id)
        }) else {
            return true;
        };
        match node.peers.probe(predecessor, FAILURE_TIMEOUT).await {
            // A tenant that moved for lack of disk space stays.
            Some(load)
                if load.accepts_tenants()
                    && load.get_spare_bytes() >= replica.get_size()
                    && !self.replication.is_move_planned() =>
            {
                let reply = node
                    .peers
                    .call_live(
                        predecessor,
                        TenantRequest::CountLocalPages.address(&replica.tenant),
                    )
                    .await;
                let page_count = u64::from(replica.log.lock_head().stack.get_page_count());
                let max_missing_page_count = replica.volume.count_missing_pages() / 2;
                if let Ok(Reply::PageCount(count)) = reply
                    && page_count.saturating_sub(count) < max_missing_page_count
                {
                    self.replication
                        .plan_move(predecessor.clone(), max_missing_page_count);
                }
                true
            }
            Some(_) => true,
            None => node.peers.get_silence(predecessor) == Duration::MAX,
        }
    }

    /// Measures the fill's speed, and returns when the fill should stop.
    async fn supervise_fill(&self, node: &Arc<Node>, replica: &Replica) {
        let mut is_paused = self.is_fill_paused.subscribe();
        while !self.replication.is_move_planned() {
            let (missing_page_count, started_at) =
                (replica.volume.count_missing_pages(), Instant::now());
            if timeout(POLL_INTERVAL, is_paused.wait_for(|is_paused| *is_paused))
                .await
                .is_ok()
            {
                return;
            }
            if self.started_at.elapsed() < RETURN_PERIOD {
                self.plan_failback(node, replica).await;
            }
            let rate = missing_page_count.saturating_sub(replica.volume.count_missing_pages())
                as f64
                / started_at.elapsed().as_secs_f64();
            let mut fill = self.fill.lock();
            fill.pages_per_second = if fill.pages_per_second == 0.0 {
                rate
            } else {
                0.8 * fill.pages_per_second + 0.2 * rate
            };
            fill.error.take_if(|_| rate > 0.0);
        }
    }

    /// Pauses the fill, once the working set is local: without it every miss is a large read.
    pub async fn pause_fill(&self) {
        self.is_fill_paused.send_replace(true);
        _ = timeout(
            WORKING_SET_TIMEOUT,
            self.has_working_set
                .subscribe()
                .wait_for(|is_local| *is_local),
        )
        .await;
    }

    async fn run_fill(&self, node: &Arc<Node>, replica: &Replica) {
        sleep(WORKING_SET_DELAY).await;
        while let Err(error) = replica.volume.maintain_working_set().await {
            self.fill.lock().error = Some(error.to_string());
            sleep(POLL_INTERVAL).await;
        }
        self.has_working_set.send_replace(true);
        sleep_until(self.started_at + FILL_DELAY).await;
        while !replica.volume.is_complete()
            && !self.plan_failback(node, replica).await
            && self.started_at.elapsed() < PREDECESSOR_TIMEOUT
        {
            sleep(FILL_DELAY).await;
        }
        let mut is_paused = self.is_fill_paused.subscribe();
        loop {
            // Compaction makes new layers, whose indexes a paused tenant needs as well.
            while timeout_at(
                node.get_next_tick(POLL_INTERVAL),
                is_paused.wait_for(|is_paused| !*is_paused),
            )
            .await
            .is_err()
            {
                _ = replica.volume.download_indexes().await;
            }
            let result = tokio::select! {
                biased;
                () = self.supervise_fill(node, replica) => None,
                result = replica.volume.fill() => Some(result),
            };
            *self.fill.lock() = FillState {
                pages_per_second: 0.0,
                error: result
                    .as_ref()
                    .and_then(|result| result.as_ref().err())
                    .map(ToString::to_string),
            };
            match result {
                Some(Ok(())) => {
                    let seconds = self.started_at.elapsed().as_secs_f64();
                    tracing::info!(tenant = %replica.tenant, seconds, "the file is complete");
                    replica.volume.wait_for_page_loss().await;
                }
                Some(Err(error)) => {
                    tracing::warn!(tenant = %replica.tenant, %error, "the fill is waiting");
                    sleep(POLL_INTERVAL).await;
                }
                None => sleep(FILL_DELAY).await,
            }
        }
    }

    /// Fails if the disk has no room for the scratch file of `job`, and records that for the status.
    fn check_scratch_space(
        &self,
        node: &Node,
        replica: &Replica,
        job: &CompactionJob,
    ) -> Result<(), RequestError> {
        let scratch_bytes = job.get_scratch_bytes();
        if scratch_bytes == 0 {
            return Ok(());
        }
        let result =
            BackgroundLimits::check_disk_space(&node.get_scratch_directory(), scratch_bytes);
        if let Err(error) = &result {
            metrics::counter!("pagefill_compaction_failures_total").increment(1);
            let previous = self.deferred_merge.lock().replace(DeferredMerge {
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
    pub fn describe_deferred_merge(&self, node: &Node) -> Option<String> {
        let merge = (*self.deferred_merge.lock()).filter(DeferredMerge::is_recent)?;
        let (directory, scratch_bytes) = (node.get_scratch_directory(), merge.scratch_bytes);
        let error = BackgroundLimits::check_disk_space(&directory, scratch_bytes).err()?;
        Some(format!(
            "a merge needs {scratch_bytes} bytes of scratch space: {error}"
        ))
    }

    async fn run_job(
        &self,
        node: &Node,
        replica: &Replica,
        job: CompactionJob,
    ) -> Result<(), RequestError> {
        let _permit = match job.get_scratch_bytes() {
            0 if !job.has_large_memory_image() => None,
            0..=MAX_SMALL_JOB_BYTES => node.small_compactions.acquire().await.ok(),
            _ => node.large_compactions.acquire().await.ok(),
        };
        self.check_scratch_space(node, replica, &job)?;
        let result = job.run().await;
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
        node: &Node,
        replica: &Replica,
        goal: CompactionGoal,
    ) -> Result<(), RequestError> {
        // A new owner may not have seen its predecessor's last compaction.
        replica.log.refresh_manifest(Priority::Commit).await?;
        let position = replica.log.lock_head().state.position;
        // The tail jobs of a busy tenant run back to back, and one of them passes `position`.
        while replica.log.lock_head().manifest.state.position < position {
            let was_idle = self.compactor.is_idle();
            match self.compactor.plan(CompactionGoal::Tail) {
                Some(job) => {
                    self.run_job(node, replica, job).await?;
                    break;
                }
                None if was_idle && self.compactor.is_idle() => break,
                None => sleep(Duration::from_millis(20)).await,
            }
        }
        if goal != CompactionGoal::Tail
            && let Some(job) = self.compactor.plan_after_running_jobs(goal).await
        {
            self.run_job(node, replica, job).await?;
        }
        Ok(())
    }

    fn can_start_job(&self, node: &Node, replica: &Replica, job: &CompactionJob) -> bool {
        (job.get_scratch_bytes() == 0 || !replica.volume.has_disk_error())
            && self.check_scratch_space(node, replica, job).is_ok()
    }

    fn plan_job(
        &self,
        node: &Node,
        replica: &Replica,
        goal: CompactionGoal,
    ) -> Option<CompactionJob> {
        (self.compactor.plan(goal)).filter(|job| self.can_start_job(node, replica, job))
    }

    /// Plans the largest due merge of layers that the disk allows.
    fn plan_due_layers(&self, node: &Node, replica: &Replica) -> Option<CompactionJob> {
        let job = self.compactor.plan(CompactionGoal::DueLayers)?;
        if self.can_start_job(node, replica, &job) {
            return Some(job);
        }
        drop(job);
        let max_scratch_bytes = match replica.volume.has_disk_error() {
            true => 0,
            false => BackgroundLimits::measure_fill_space(&node.get_scratch_directory()),
        };
        (self.compactor).plan(CompactionGoal::DueLayersWithin { max_scratch_bytes })
    }

    /// The interval counts from the snapshot's time in the bucket, so no change of owner restarts it.
    async fn run_periodic_snapshots(&self, node: &Node, replica: &Replica) {
        let interval = node.options.snapshot_interval;
        let retry_delay = (interval / 4).clamp(POLL_INTERVAL, MAX_SNAPSHOT_RETRY_DELAY);
        loop {
            // Jitter spreads the snapshots of the tenants of a lost rack.
            sleep(retry_delay.mul_f64(0.5 + fastrand::f64())).await;
            let Ok(Some(age)) = self.compactor.read_snapshot_age().await else {
                continue;
            };
            if age < interval {
                sleep((interval - age).saturating_sub(retry_delay.mul_f64(1.5))).await;
                continue;
            }
            let plan = (self.compactor).plan_after_running_jobs(CompactionGoal::Snapshot);
            let Some(job) = plan.await else { continue };
            if self.can_start_job(node, replica, &job) {
                _ = self.run_job(node, replica, job).await;
                continue;
            }
            drop(job);
            // Retries for lack of disk space reserve nothing, so that smaller merges continue.
            let deadline = Instant::now() + retry_delay;
            while Instant::now() < deadline {
                if let Some(job) = self.plan_job(node, replica, CompactionGoal::Snapshot) {
                    _ = self.run_job(node, replica, job).await;
                    break;
                }
                sleep(POLL_INTERVAL.mul_f64(fastrand::f64())).await;
            }
        }
    }

    async fn run_compaction(self: &Arc<Self>, node: &Arc<Node>, replica: &Arc<Replica>) {
        // Jitter spreads the compactions of the tenants of a lost rack.
        let mut next_round = Instant::now() + POLL_INTERVAL.mul_f64(0.5 + fastrand::f64());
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
            if let Some(job) = self.plan_due_layers(node, replica) {
                let (owner, node, replica) = (self.clone(), node.clone(), replica.clone());
                self.spawn(async move { _ = owner.run_job(&node, &replica, job).await });
            }

            let is_idle = last_commit.1.elapsed() > IDLE_TAIL_TIMEOUT;
            let tail_goal = match is_idle || replica.volume.is_tail_large() {
                true => CompactionGoal::Tail,
                false => CompactionGoal::DueTail,
            };
            if let Some(job) = self.plan_job(node, replica, tail_goal) {
                _ = self.run_job(node, replica, job).await;
            }
            if self.compactor.is_idle() && last_commit.1.elapsed() > 3 * POLL_INTERVAL {
                tokio::select! {
                    biased;
                    _ = timeout(IDLE_POLL_INTERVAL, replica.log.wait_past(round_position)) => {}
                    () = self.compaction_due.notified() => {}
                }
            }
        }
    }

    async fn run_stream_expiry(&self) {
        loop {
            self.stream_opened.notified().await;
            while !self.streams.is_empty() {
                sleep(STREAM_CHECK_INTERVAL).await;
                let expired = self.streams.take_expired();
                if !expired.is_empty() {
                    run_blocking(move || drop(expired)).await;
                }
            }
        }
    }

    pub async fn run_maintenance(self: Arc<Self>, node: Arc<Node>, replica: Arc<Replica>) {
        tokio::join!(
            biased;
            self.run_fill(&node, &replica),
            self.run_compaction(&node, &replica),
            self.run_periodic_snapshots(&node, &replica),
            self.run_collection(&node, &replica),
            self.run_stream_expiry(),
        );
    }
}
