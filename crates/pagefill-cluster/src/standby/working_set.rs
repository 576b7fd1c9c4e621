//! A standby's reads of its working set from the owner. See `journal/standby-reload.md`.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use pagefill_format::{LayerId, NodeIdentity, PageNumber, TenantName};
use pagefill_storage::{BlockSource, LogCopy, LogSummary, run_blocking};
use pagefill_store::Priority;
use pagefill_volume::{PageBatch, VolumeError, WorkingSetPeer};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    error::RequestError,
    message::{Reply, TenantRequest, WorkingSetRead},
    placement::Liveness,
    replication::replica::Replica,
    standby::Follower,
};

/// An owner whose disk has stalled holds one of those reads for this long.
const READ_TIMEOUT: Duration = Duration::from_secs(2);
/// A standby waits this long for what its owner is still downloading, so the store sends it only once.
const OWNER_LOAD_TIMEOUT: Duration = Duration::from_secs(60);
const OWNER_LOAD_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A standby has one early read for this much of its budget. Those cover about its page indexes and
/// interior pages, which come first and save the most round trips for their size.
const BUDGET_BYTES_PER_EARLY_READ: u64 = 1 << 20;
/// The follower does not watch its owner while it waits for a copy of the log.
const LOG_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The target of a cancelled move stops its fill within this time.
const FILL_CALL_DURATION: Duration = Duration::from_secs(30);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(5);
/// A server reads selected pages at a fifth of 1 Gbit/s, for all its standbys together.
const SELECTION_BYTES_PER_SECOND: f64 = 25e6;
const SELECTION_BATCH_BYTES: usize = 256 << 10;
/// Under CPU pressure a server reads one batch in this time, as the rest of a working set matters more.
const BUSY_SELECTION_INTERVAL: Duration = Duration::from_secs(1);
/// An incomplete owner may have the selected pages after one of these delays.
const SELECTION_RETRY_SECONDS: [u64; 6] = [1, 2, 4, 8, 16, 32];
const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_secs(30);

/// Reads from an owner until a call fails.
struct OwnerReader<'a> {
    follower: &'a Follower,
    tenant: &'a TenantName,
    owner: NodeIdentity,
    has_failed: AtomicBool,
    /// Until then it waits for what the owner is still downloading.
    wait_deadline: Instant,
    /// How many more of its reads go before those of standbys that have had as many.
    early_read_count: AtomicU64,
    /// Whether the standby is not ready without these reads. Others wait for spare CPU.
    is_first_load: bool,
}

impl OwnerReader<'_> {
    async fn send_read(&self, read: WorkingSetRead) -> Option<Reply> {
        let take_read = |count: u64| count.checked_sub(1);
        let is_early = (self
            .early_read_count
            .fetch_update(Relaxed, Relaxed, take_read))
        .is_ok();
        loop {
            match self.call_owner(read.clone(), is_early).await? {
                Reply::Interrupted if Instant::now() < self.wait_deadline => {
                    sleep(OWNER_LOAD_POLL_INTERVAL).await
                }
                reply => return Some(reply),
            }
        }
    }

    async fn call_owner(&self, read: WorkingSetRead, is_early: bool) -> Option<Reply> {
        let Follower {
            process,
            peers,
            peer_reads,
            late_peer_reads,
            read_pacer,
            ..
        } = self.follower;
        let pressure = process.store.get_cpu_pressure();
        if !self.is_first_load {
            pressure.wait_for_spare_cpu().await;
        }
        let _late_permit = OptionFuture::from((!is_early).then(|| late_peer_reads.acquire())).await;
        let _permit = peer_reads.acquire().await;
        read_pacer.wait_until_due(pressure).await;
        if self.has_failed.load(Relaxed) || peers.get_liveness(&self.owner) == Liveness::Dead {
            return None;
        }
        let request = TenantRequest::ReadWorkingSet(read).address(self.tenant);
        let reply = peers
            .call_with_timeout(&self.owner, request, READ_TIMEOUT)
            .await;
        let byte_count = match &reply {
            Some(Reply::Blocks(bytes)) => bytes.len(),
            Some(Reply::Pages(batch)) => batch.count_bytes(),
            _ => 0,
        };
        read_pacer.charge_call(byte_count, pressure);
        self.has_failed.fetch_or(reply.is_none(), Relaxed);
        reply
    }
}

impl BlockSource for OwnerReader<'_> {
    fn read_blocks(&self, layer_id: LayerId, range: Range<u64>) -> BoxFuture<'_, Option<Bytes>> {
        let reply = self.send_read(WorkingSetRead::Blocks(layer_id, range));
        Box::pin(reply.map(|reply| match reply? {
            Reply::Blocks(bytes) => Some(bytes),
            _ => None,
        }))
    }
}

impl WorkingSetPeer for OwnerReader<'_> {
    fn read_pages(&self, page_numbers: Vec<PageNumber>) -> BoxFuture<'_, Option<PageBatch>> {
        let reply = self.send_read(WorkingSetRead::Pages(page_numbers));
        Box::pin(reply.map(|reply| match reply? {
            Reply::Pages(batch) => Some(batch),
            _ => None,
        }))
    }
}

pub(crate) fn record_sent_bytes(byte_count: usize) {
    metrics::counter!("pagefill_working_set_sent_bytes_total").increment(byte_count as u64);
}

impl Replica {
    /// Starts to download the snapshot's index and sketches as `task`, if the file is complete and lacks them.
    /// Only the next standby needs them, which would otherwise read them from the bucket after a failure.
    pub fn keep_snapshot_sections(&self, task: &mut Option<AbortOnDropHandle<()>>) {
        if task.as_ref().is_some_and(|task| !task.is_finished())
            || self.volume.has_snapshot_sections()
            || self.volume.count_missing_pages() > 0
        {
            return;
        }
        let (volume, tenant) = (self.volume.clone(), self.tenant.clone());
        *task = Some(AbortOnDropHandle::new(tokio::spawn(async move {
            if let Err(error) = volume.download_snapshot_sections().await {
                tracing::warn!(%tenant, %error, "cannot download the snapshot's index and sketches");
                sleep(DOWNLOAD_RETRY_DELAY).await;
            }
        })));
    }
}

impl Follower {
    /// Asks `owner` for what `summary` lacks of the log, unless that server is unresponsive.
    pub(super) async fn read_log_copy(
        &self,
        tenant: &TenantName,
        owner: &NodeIdentity,
        summary: LogSummary,
    ) -> Option<LogCopy> {
        if !self.peers.get_unresponsive_duration(owner).is_zero() {
            return None;
        }
        let request = TenantRequest::ReadWorkingSet(WorkingSetRead::Log(summary)).address(tenant);
        match (self
            .peers
            .call_with_timeout(owner, request, LOG_READ_TIMEOUT))
        .await?
        {
            Reply::Log(copy) => Some(copy),
            _ => None,
        }
    }

    /// Returns the replica, which it opens from a copy of the owner's log if needed.
    pub(super) async fn open_replica(
        &self,
        tenant: &TenantName,
    ) -> Result<Arc<Replica>, RequestError> {
        let read_copy = Box::pin(async {
            let route = self.routes.get_route(tenant)?;
            (self.read_log_copy(tenant, route.get_owner()?, LogSummary::default())).await
        });
        (self
            .replication
            .open_replica_from(tenant, Priority::Commit, read_copy))
        .await
    }

    pub async fn load_working_set(
        self: &Arc<Self>,
        tenant: &TenantName,
        hot_pages: Vec<PageNumber>,
    ) -> Result<Reply, RequestError> {
        if !self.process.is_ready() {
            return Ok(Reply::Refused);
        }
        let replica = self.open_replica(tenant).await?;
        let load = async {
            replica.probe_log().await?;
            replica.volume.record_hot_pages(hot_pages);
            self.maintain_working_set(&replica).await?;
            Ok(Reply::Done)
        };
        self.run_move_step(&replica, load).await
    }

    /// Fills the file of a tenant that is moving here, for up to `FILL_CALL_DURATION`.
    pub async fn fill_file(
        &self,
        tenant: &TenantName,
        max_missing_page_count: u64,
    ) -> Result<Reply, RequestError> {
        let replica = self.replicas.find_replica(tenant);
        let Some(replica) = replica.filter(|_| self.process.is_ready()) else {
            return Ok(Reply::Refused);
        };
        let wait_for_pages = async {
            while replica.volume.count_missing_pages() > max_missing_page_count {
                sleep(OWNER_LOAD_POLL_INTERVAL).await;
            }
        };
        let fill = async {
            tokio::select! {
                biased;
                () = wait_for_pages => Ok(Reply::Done),
                result = replica.volume.fill() => Ok(result.map(|()| Reply::Done)?),
                () = sleep(FILL_CALL_DURATION) => Ok(Reply::Interrupted),
            }
        };
        self.run_move_step(&replica, fill).await
    }

    /// Runs `step`, which may take longer than the timeouts of an unused replica and of a move.
    async fn run_move_step<T>(&self, replica: &Replica, step: impl Future<Output = T>) -> T {
        let renew_timeouts = async {
            loop {
                replica.follower.lock().record_move_step();
                self.balancer.confirm_move(&replica.tenant);
                sleep(RENEWAL_INTERVAL).await;
            }
        };
        tokio::select! { biased; never = renew_timeouts => never, output = step => output }
    }

    /// Answers from this server's disk, and never makes a store request. `Reply::Interrupted` means
    /// that it lacks a part, and is still downloading its own working set.
    pub async fn read_working_set(&self, tenant: &TenantName, read: WorkingSetRead) -> Reply {
        let Some(replica) = self.replicas.find_replica(tenant) else {
            return Reply::Refused;
        };
        let is_loading = !replica.volume.has_disk_error()
            && replica.volume.count_missing_pages() > 0
            && replica.get_owner().is_some_and(|owner| {
                !owner.get_fill().has_working_set() && !owner.standby_feed.is_move_planned()
            });
        run_blocking(move || match read {
            WorkingSetRead::Blocks(layer_id, range) => {
                match replica.volume.read_local_blocks(layer_id, range) {
                    Some(bytes) => {
                        record_sent_bytes(bytes.len());
                        Reply::Blocks(bytes)
                    }
                    None if is_loading => Reply::Interrupted,
                    None => Reply::Refused,
                }
            }
            WorkingSetRead::Pages(page_numbers) => {
                let expected_bytes = replica
                    .volume
                    .page_size
                    .to_byte_count(page_numbers.len() as u64);
                let batch = replica.volume.read_page_batch(page_numbers);
                if is_loading && (batch.count_bytes() as u64) < expected_bytes {
                    return Reply::Interrupted;
                }
                record_sent_bytes(batch.count_bytes());
                Reply::Pages(batch)
            }
            WorkingSetRead::Log(summary) => Reply::Log(replica.log.create_copy(&summary)),
        })
        .await
    }

    /// Returns a reader that neither waits for the owner nor has early reads.
    fn create_owner_reader<'a>(&'a self, replica: &'a Replica) -> Option<OwnerReader<'a>> {
        Some(OwnerReader {
            follower: self,
            tenant: &replica.tenant,
            owner: replica.get_route().get_owner()?.clone(),
            has_failed: false.into(),
            wait_deadline: Instant::now(),
            early_read_count: 0.into(),
            is_first_load: false,
        })
    }

    /// Brings the working set up to date, from the owner as far as it has it.
    pub(super) async fn maintain_working_set(&self, replica: &Replica) -> Result<(), VolumeError> {
        let budget_bytes = replica.volume.get_standby_budget();
        if budget_bytes == 0 {
            return Ok(());
        }
        let is_first_load = !replica.follower.lock().is_ready;
        let reader = self.create_owner_reader(replica).map(|reader| OwnerReader {
            wait_deadline: Instant::now() + OWNER_LOAD_TIMEOUT,
            early_read_count: (budget_bytes / BUDGET_BYTES_PER_EARLY_READ).into(),
            is_first_load,
            ..reader
        });
        let peer = reader.as_ref().map(|reader| reader as _);
        let load = replica.volume.maintain_working_set_from(peer);
        match is_first_load {
            true => self.process.store.run_before_fills(load).await,
            false => load.await,
        }
    }

    /// Copies the absent selected pages from the owner, never from the bucket. Returns whether there were any.
    async fn copy_selected_pages(&self, replica: &Replica) -> bool {
        let volume = &replica.volume;
        let batches = volume.list_absent_selected_pages(SELECTION_BATCH_BYTES);
        let Some(reader) = self
            .create_owner_reader(replica)
            .filter(|_| !batches.is_empty())
        else {
            return false;
        };
        for pages in batches {
            let _turn = self.selection_reads.lock().await;
            if self.process.store.get_cpu_pressure().is_high() {
                sleep(BUSY_SELECTION_INTERVAL).await;
            }
            let (started_at, initial_count) = (Instant::now(), volume.count_present_pages());
            if volume.copy_peer_pages(&reader, &pages).await.is_err()
                || reader.has_failed.load(Relaxed)
            {
                break;
            }
            let page_count = volume.count_present_pages().saturating_sub(initial_count);
            let byte_count = volume.page_size.to_byte_count(page_count.min(pages.len()));
            sleep_until(
                started_at
                    + Duration::from_secs_f64(byte_count as f64 / SELECTION_BYTES_PER_SECOND),
            )
            .await;
        }
        replica.maintenance_due.notify_one();
        true
    }

    /// Keeps the selected pages local. They follow the rest of the working set, and nothing waits for them.
    pub(super) async fn run_selection_loads(&self, replica: &Replica) {
        let selection_changed = &replica.get_profile_state().selection_changed;
        let mut delays = SELECTION_RETRY_SECONDS.iter();
        loop {
            let is_ready = replica.follower.lock().is_ready;
            let has_absent_pages = is_ready && self.copy_selected_pages(replica).await;
            let retry = (delays.next().filter(|_| has_absent_pages))
                .map(|seconds| sleep(Duration::from_secs(*seconds)));
            tokio::select! {
                biased;
                () = selection_changed.notified() => delays = SELECTION_RETRY_SECONDS.iter(),
                Some(()) = OptionFuture::from(retry) => {}
            }
        }
    }
}
