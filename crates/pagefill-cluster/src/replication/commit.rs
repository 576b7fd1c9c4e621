//! Group commit: turns an owner's changes into the entries that its replica group makes durable.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::OptionFuture;
use pagefill_format::{Commit, IdempotencyRecord, LayerImage, LogState, Txid};
use pagefill_protocol::{Entry, Event, MAX_IN_FLIGHT_COUNT};
use pagefill_storage::{StorageError, run_blocking};
use pagefill_volume::Change;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    error::{ErrorKind, RequestError},
    process::Process,
    replication::{Replication, owner::Owner, replica::Replica, shipping::PageSet},
};

/// While an entry is not durable, the next follows no sooner than this. That bounds a busy tenant's request rate.
const GROUP_INTERVAL: Duration = Duration::from_millis(8);
/// In a replicated epoch an entry costs no request, so this many may be under way before the interval
/// applies. One is then encoded while the peers persist another.
const REPLICATED_PIPELINE_DEPTH: usize = 4;
/// A larger entry is uploaded as a layer of its own, which it then names.
const MAX_RESIDENT_BYTES: u64 = 4 << 20;
/// While the store is down, a replicated entry up to this size travels with its pages instead.
pub(crate) const MAX_OUTAGE_RESIDENT_BYTES: u64 = MAX_UNSTORED_BYTES;
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// So few pages compress faster than a switch of threads.
const MAX_INLINE_ENCODING_PAGE_COUNT: usize = 16;
/// A replicated commit is acknowledged only while a reachable bucket lacks at most this much.
pub(crate) const MAX_BUCKET_LAG_BYTES: u64 = 4 << 20;

/// Writes are refused once an entry has not become durable for this long.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(5);
/// A write waits this long for a stall to end before it is refused. An owner that a partition has
/// just released needs a round trip to learn that its records are stored, or that it has a successor.
const STALL_RECOVERY_TIMEOUT: Duration = Duration::from_secs(1);
/// Writes are refused once the bucket is this far behind a replicated tenant.
pub(crate) const MAX_UNSTORED_AGE: Duration = Duration::from_secs(60);
const MAX_UNSTORED_BYTES: u64 = 128 << 20;

/// What the next entry will hold.
#[derive(Default)]
struct Batch {
    changes: Vec<Arc<Change>>,
    idempotency_records: Vec<IdempotencyRecord>,
    /// The value of `submitted_bytes` before and after the last request.
    last_request_bytes: Range<u64>,
}

impl Batch {
    /// Returns the layer that the batch's only request has uploaded.
    fn get_uploaded_layer(&self) -> Option<&LayerImage> {
        self.changes
            .last()?
            .uploaded_layer
            .get()
            .map(|layer| &**layer)
    }

    /// Returns the size of the changes that have spilled.
    fn count_spilled_bytes(&self) -> u64 {
        let spilled = self.changes.iter().filter(|change| change.has_spilled());
        spilled.map(|change| change.count_bytes()).sum()
    }

    /// Omits spilled pages.
    fn merge_changes(&self) -> Option<PageSet> {
        let mut page_set = PageSet::new(self.changes.first()?.txid);
        for change in &self.changes {
            page_set.add_pages(change.txid, change.page_count, change.pages.iter().cloned());
        }
        Some(page_set)
    }

    /// Returns the size of the responses and of `page_set`, the result of `merge_changes`.
    fn count_record_bytes(&self, page_set: Option<&PageSet>) -> u64 {
        let pages = page_set.into_iter().flat_map(|set| set.pages.values());
        let responses = self
            .idempotency_records
            .iter()
            .flat_map(|idempotency_record| &idempotency_record.response);
        pages.chain(responses).map(Bytes::len).sum::<usize>() as u64 + self.count_spilled_bytes()
    }
}

struct UnstoredEntry {
    txid: Txid,
    /// When it was formed, plus the time allowed for its upload.
    sent_at: Instant,
    /// The size of this entry and all earlier ones.
    total_bytes: u64,
    /// The same with only the last version of each page in an entry, which is what the bucket gets.
    total_record_bytes: u64,
}

pub(crate) struct CommitQueue {
    /// Oldest first. There are several only around a request that has uploaded its layer.
    batches: VecDeque<Batch>,
    /// The last txid that was submitted.
    pub last_txid: Txid,
    /// The size of all pages and responses that were submitted.
    submitted_bytes: u64,
    /// Set once an upload is given up for a store outage, until the bucket takes another entry.
    is_in_outage: bool,
    /// When the layer of a large entry was last uploaded. Its record follows in one round trip.
    uploaded_at: Option<Instant>,
    /// Whether such a layer is on its way to a store that has not failed. Later writes wait behind it.
    is_uploading: bool,
    /// Like `is_uploading`, but also while the store fails.
    pub has_pending_upload: bool,
    /// Oldest first.
    unstored: VecDeque<UnstoredEntry>,
    /// The size and the last txid of the entries before `unstored`.
    stored_bytes: u64,
    stored_record_bytes: u64,
    stored_txid: Txid,
    is_replicated: bool,
}

impl CommitQueue {
    pub fn new(last_txid: Txid) -> Self {
        Self {
            batches: VecDeque::new(),
            last_txid,
            submitted_bytes: 0,
            is_in_outage: false,
            uploaded_at: None,
            is_uploading: false,
            has_pending_upload: false,
            unstored: VecDeque::new(),
            stored_bytes: 0,
            stored_record_bytes: 0,
            stored_txid: Txid::ZERO,
            is_replicated: false,
        }
    }

    /// Returns the batch for a request. One that has uploaded its layer shares it with no other.
    fn select_batch(&mut self, has_uploaded_layer: bool) -> &mut Batch {
        let is_closed = |batch: &Batch| batch.get_uploaded_layer().is_some();
        if has_uploaded_layer || self.batches.back().is_none_or(is_closed) {
            self.batches.push_back(Batch::default());
        }
        self.batches.back_mut().expect("there is a batch")
    }

    pub fn observe_log_state(&mut self, state: &LogState) {
        let is_stored = |entry: &mut UnstoredEntry| entry.txid <= state.txid;
        while let Some(entry) = self.unstored.pop_front_if(is_stored) {
            (self.stored_bytes, self.stored_txid) = (entry.total_bytes, entry.txid);
            self.stored_record_bytes = entry.total_record_bytes;
            self.is_in_outage = false;
        }
        self.is_replicated = (state.ownership.as_ref()).is_some_and(|group| group.is_replicated);
    }

    /// Returns the txid that must be durable for fewer than `entry_count` entries to be under way.
    fn get_window_start(&self, entry_count: usize) -> Txid {
        let entry = self.unstored.iter().nth_back(entry_count - 1);
        entry.map_or(Txid::ZERO, |entry| entry.txid)
    }

    /// Returns for how long the oldest entry after `txid` has been overdue or under way.
    pub fn get_age_after(&self, txid: Txid) -> Option<Duration> {
        let index = self.unstored.partition_point(|entry| entry.txid <= txid);
        self.unstored
            .get(index)
            .map(|entry| entry.sent_at.elapsed())
    }

    /// Returns the size of the replicated entries, up to the one with `txid`, that the bucket lacks.
    pub fn count_unshipped_bytes(&self, txid: Txid) -> u64 {
        let index = self.unstored.partition_point(|entry| entry.txid < txid);
        let entry =
            (self.unstored.get(index)).filter(|_| self.is_replicated && txid > self.stored_txid);
        entry.map_or(0, |entry| {
            entry.total_record_bytes - self.stored_record_bytes
        })
    }

    /// Returns whether the bucket lacks over `MAX_UNSTORED_BYTES` of the first `total_bytes`.
    fn exceeds_backlog(&self, total_bytes: u64) -> bool {
        total_bytes > self.stored_bytes + MAX_UNSTORED_BYTES
    }

    pub fn is_stalled(&self, durable_txid: Txid) -> bool {
        let (oldest, newest) = (self.unstored.front(), self.unstored.back());
        let is_record_due = self.is_uploading
            || (self.uploaded_at).is_some_and(|time| time.elapsed() <= STALL_THRESHOLD);
        self.get_age_after(durable_txid) > Some(STALL_THRESHOLD)
            || (self.is_in_outage && self.exceeds_backlog(self.submitted_bytes))
            || oldest.zip(newest).is_some_and(|(oldest, newest)| {
                oldest.txid <= durable_txid
                    && (oldest.sent_at.elapsed() > MAX_UNSTORED_AGE
                        || (self.exceeds_backlog(newest.total_bytes) && !is_record_due))
            })
    }
}

/// Returns the time allowed for uploading `byte_count` bytes, beyond that of a small request.
pub(crate) fn get_upload_allowance(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / 10e6)
}

fn has_store_failed(process: &Process, replica: &Replica) -> bool {
    !process.bucket_lease.is_live() || replica.has_store_error()
}

impl Owner {
    /// Queues the changes of one request. They enter the log together with `idempotency_record`, or not at all.
    /// The caller holds the write lock.
    pub fn submit_changes(&self, changes: Vec<Arc<Change>>, idempotency_record: IdempotencyRecord) {
        let response_bytes = idempotency_record.response.as_ref().map_or(0, Bytes::len);
        let byte_count = changes
            .iter()
            .map(|change| change.count_bytes())
            .sum::<u64>()
            + response_bytes as u64;
        let has_uploaded_layer = changes
            .last()
            .is_some_and(|change| change.uploaded_layer.get().is_some());
        let mut queue = self.commits.lock();
        queue.last_txid = changes.last().map_or(queue.last_txid, |change| change.txid);
        let start_bytes = queue.submitted_bytes;
        queue.submitted_bytes += byte_count;
        let batch = queue.select_batch(has_uploaded_layer);
        batch.last_request_bytes = start_bytes..start_bytes + byte_count;
        batch.changes.extend(changes);
        batch.idempotency_records.push(idempotency_record);
        self.commit_due.notify_one();
    }

    /// Submits an entry even if no transaction commits.
    pub fn submit_empty_entry(&self) {
        self.commits.lock().select_batch(false);
        self.commit_due.notify_one();
    }

    pub fn is_stalled(&self) -> bool {
        let durable_txid = *self.durable_txid.borrow();
        self.commits.lock().is_stalled(durable_txid)
    }

    /// Waits until a commit can become durable, unless `check_write_backlog` fails after a short wait.
    pub async fn wait_until_writable(&self, replica: &Replica) -> Result<(), RequestError> {
        if self.is_stalled() {
            let mut stored = self.stored.subscribe();
            let recovery = async { while self.is_stalled() && stored.changed().await.is_ok() {} };
            (self
                .stepped_down
                .run_until_cancelled(timeout(STALL_RECOVERY_TIMEOUT, recovery)))
            .await;
        }
        self.check_write_backlog(replica)?;
        self.wait_until_predecessor_fenced().await
    }

    /// Refuses a write that could only add to a backlog.
    pub fn check_write_backlog(&self, replica: &Replica) -> Result<(), RequestError> {
        if !self.is_stalled() {
            return Ok(());
        }
        let cause = (replica.last_store_error.lock().clone())
            .unwrap_or_else(|| "the object store has not taken the last commits".to_owned());
        Err(ErrorKind::Unavailable.with_message(format!("the write was refused: {cause}")))
    }

    /// Also returns whether the layer is resident. Fails if a spilled page cannot be read.
    async fn encode_layer(
        &self,
        process: &Process,
        replica: &Replica,
        batch: &Batch,
        page_set: PageSet,
    ) -> Result<(LayerImage, bool), StorageError> {
        if let Some(layer) = batch.get_uploaded_layer() {
            let mut queue = self.commits.lock();
            (queue.is_uploading, queue.uploaded_at) = (false, Some(Instant::now()));
            return Ok((layer.clone(), false));
        }
        let may_be_resident = batch.count_spilled_bytes() == 0;
        let (page_size, epoch) = (
            replica.volume.page_size,
            self.get_epoch().max(self.first_epoch),
        );
        let is_replicated = self.commits.lock().is_replicated;
        if may_be_resident && page_set.pages.len() <= MAX_INLINE_ENCODING_PAGE_COUNT {
            return Ok((
                page_set.encode_resident_layer(epoch, page_size, is_replicated),
                true,
            ));
        }
        let byte_count = page_size.to_byte_count(page_set.pages.len() as u64);
        if may_be_resident && byte_count <= MAX_RESIDENT_BYTES {
            return Ok((
                run_blocking(move || {
                    page_set.encode_resident_layer(epoch, page_size, is_replicated)
                })
                .await,
                true,
            ));
        }
        let upload = || async {
            match self
                .upload_changes(replica, &batch.changes, &|_, _| {})
                .await
            {
                Err(error @ StorageError::Format(_)) => Ok(Err(error)),
                result => result.map(Ok),
            }
        };
        let track_upload = async {
            loop {
                let is_uploading = !has_store_failed(process, replica);
                self.commits.lock().is_uploading = is_uploading;
                sleep(OUTAGE_CHECK_INTERVAL).await;
            }
        };
        let wait_for_outage = async {
            while !(self.commits.lock().is_replicated && has_store_failed(process, replica)) {
                sleep(OUTAGE_CHECK_INTERVAL).await;
            }
            self.commits.lock().is_in_outage = true;
            // Requests that were admitted before the outage was detected may be past the limit.
            while (self.commits.lock()).exceeds_backlog(batch.last_request_bytes.start) {
                sleep(OUTAGE_CHECK_INTERVAL).await;
            }
        };
        self.commits.lock().has_pending_upload = true;
        let layer = tokio::select! {
            biased;
            () = wait_for_outage, if may_be_resident && byte_count <= MAX_OUTAGE_RESIDENT_BYTES => None,
            never = track_upload => never,
            layer = replica.retry_forever(upload) => {
                self.commits.lock().uploaded_at = Some(Instant::now());
                Some(layer)
            }
        };
        self.commits.lock().is_uploading = false;
        self.commits.lock().has_pending_upload = false;
        if let Some(layer) = layer {
            return Ok((layer?, false));
        }
        let encode = move || page_set.encode_resident_layer(epoch, page_size, is_replicated);
        Ok((run_blocking(encode).await, true))
    }

    /// Waits until the last entry, which was formed at `formed_at`, may be followed by another.
    async fn pace_entries(&self, formed_at: Instant) {
        let [paced_txid, oldest_txid] = {
            let queue = self.commits.lock();
            let depth = if queue.is_replicated {
                REPLICATED_PIPELINE_DEPTH
            } else {
                1
            };
            [depth, MAX_IN_FLIGHT_COUNT as usize].map(|count| queue.get_window_start(count))
        };
        _ = timeout_at(
            formed_at + GROUP_INTERVAL,
            self.wait_until_durable(paced_txid),
        )
        .await;
        _ = self.wait_until_durable(oldest_txid).await;
    }

    /// Forms an entry from each batch that is submitted.
    pub async fn run_commits(
        self: Arc<Self>,
        replication: Arc<Replication>,
        replica: Arc<Replica>,
        mut txid: Txid,
    ) {
        let (mut total_bytes, mut total_record_bytes, mut flushed_bytes) = (0, 0, 0);
        if !self.seal_batch.is_seal_requested() {
            self.commit_due.notified().await;
        }
        self.seal_batch.wait_for_writes().await;
        loop {
            let Some(batch) = self.commits.lock().batches.pop_front() else {
                if self.seal_batch.take_seal_request() {
                    let is_candidate = || self.is_candidate() && !self.stepped_down.is_cancelled();
                    (replica.driver).handle_event_if(Event::Flush, is_candidate);
                }
                self.commit_due.notified().await;
                continue;
            };
            let changes = &batch.changes;
            let txids = changes.iter().map(|change| change.txid);
            if !txids.eq((1..).map(|offset| txid + offset).take(changes.len())) {
                tracing::error!(tenant = %replica.tenant, %txid, "a committed change was never submitted; closing the tenant");
                return replication.spawn_closure(replica);
            }
            txid += changes.len() as u64;
            let byte_count = batch.last_request_bytes.end.saturating_sub(total_bytes);
            let formed_at = Instant::now();
            total_bytes += byte_count;
            let page_set = batch.merge_changes();
            total_record_bytes += batch.count_record_bytes(page_set.as_ref());
            if !changes.is_empty() {
                // Under one lock, so that no writer counts a large entry before its upload begins.
                let page_count = page_set.as_ref().map_or(0, |set| set.pages.len() as u64);
                let is_large = replica.volume.page_size.to_byte_count(page_count)
                    > MAX_RESIDENT_BYTES
                    || batch.count_spilled_bytes() > 0;
                let upload_bytes = batch.get_uploaded_layer().map_or(byte_count, |_| 0);
                let is_uploading = is_large && !has_store_failed(&replication.process, &replica);
                let mut queue = self.commits.lock();
                queue.is_uploading = is_uploading;
                queue.unstored.push_back(UnstoredEntry {
                    txid,
                    sent_at: formed_at + get_upload_allowance(upload_bytes),
                    total_bytes,
                    total_record_bytes,
                });
            }
            let encode =
                |page_set| self.encode_layer(&replication.process, &replica, &batch, page_set);
            let (layer, is_resident) = match OptionFuture::from(page_set.map(encode))
                .await
                .transpose()
            {
                Ok(layer) => layer.unzip(),
                Err(error) => {
                    tracing::error!(tenant = %replica.tenant, %txid, %error, "a commit cannot be uploaded; closing the tenant");
                    return replication.spawn_closure(replica);
                }
            };
            let entry = Entry {
                txid,
                byte_count,
                is_resident: is_resident != Some(false),
                payload: Arc::new(
                    Commit {
                        timestamp_ms: replication.process.store.get_event_time_ms(),
                        durable_slot_count: 0,
                        entry_count: 1,
                        layer,
                        idempotency_records: batch.idempotency_records,
                    }
                    .cover_key_times(),
                ),
            };
            (replica.driver)
                .handle_event_if(Event::Submit(entry), || !self.stepped_down.is_cancelled());
            // Half of the allowed lag, so that commits go on while the record is on its way.
            flushed_bytes = flushed_bytes.max(self.commits.lock().stored_record_bytes);
            if total_record_bytes - flushed_bytes >= MAX_BUCKET_LAG_BYTES / 2 {
                flushed_bytes = total_record_bytes;
                replica.driver.handle_event(Event::Flush);
            }
            self.pace_entries(formed_at).await;
        }
    }
}
