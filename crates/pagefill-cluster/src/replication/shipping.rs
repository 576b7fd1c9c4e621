//! Writes entries and seals to the bucket's log, for as long as that takes.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use pagefill_format::{
    Commit, Epoch, FormatError, LayerId, LayerImage, LayerKind, LogRecord, MERGE_INTERVAL_MS,
    PageNumber, PageSize, Position, Seal, Txid, encode_mergeable_layer, encode_resident_layer,
    envelope::Envelope, merge_resident_layers,
};
use pagefill_runtime::RetryPolicy;
use pagefill_storage::{StorageError, run_blocking};
use pagefill_store::Priority;
use tokio::time::Instant;

use crate::{message::LogEntry, replication::replica::Replica};

/// A tenant that writes less than about 10 times a second rarely has this many records in flight.
const MIN_EARLIER_COUNT_FOR_HEDGING: u64 = 2;
/// Each entry is a restore point, unless over this many in one `MERGE_INTERVAL_MS` follow each
/// other within `MAX_MERGED_SPACING_MS` on average. Those would multiply the bucket's bytes.
const MAX_UNMERGED_ENTRY_COUNT: usize = 16;
const MAX_MERGED_SPACING_MS: u64 = 4;
/// A takeover that has just read the log does not read it again before its seal.
pub(super) const MAX_LOG_END_AGE: Duration = Duration::from_millis(500);
/// For this long after a takeover, commits may be the tenant's first answers, and are sent twice.
const TAKEOVER_HEDGING_PERIOD: Duration = Duration::from_millis(400);
const RETRY_POLICY: RetryPolicy = RetryPolicy::Constant(Duration::from_millis(250));

/// The newest version of each page that consecutive transactions wrote.
pub(crate) struct PageSet {
    pub first_txid: Txid,
    pub last_txid: Txid,
    pub page_count: u32,
    pub pages: BTreeMap<PageNumber, Bytes>,
}

impl PageSet {
    pub fn new(first_txid: Txid) -> Self {
        Self {
            first_txid,
            last_txid: first_txid,
            page_count: 0,
            pages: BTreeMap::new(),
        }
    }

    /// Adds the transactions up to `txid`, after which the database has `page_count` pages.
    pub fn add_pages(
        &mut self,
        txid: Txid,
        page_count: u32,
        pages: impl IntoIterator<Item = (PageNumber, Bytes)>,
    ) {
        (self.last_txid, self.page_count) = (txid, page_count);
        self.pages.extend(pages);
        self.pages.split_off(&(page_count + 1));
    }

    /// `will_be_merged` says that the layer's entry is shipped together with others.
    pub fn encode_resident_layer(
        &self,
        epoch: Epoch,
        page_size: PageSize,
        will_be_merged: bool,
    ) -> LayerImage {
        let encode_layer = match will_be_merged {
            true => encode_mergeable_layer,
            false => encode_resident_layer,
        };
        encode_layer(
            LayerId::generate(LayerKind::Commit, epoch, self.last_txid),
            self.first_txid,
            self.page_count,
            page_size,
            self.pages.iter().map(|(number, page)| (*number, &page[..])),
        )
    }
}

fn is_dense(entries: &[LogEntry]) -> bool {
    let [first_ms, last_ms] =
        [0, entries.len() - 1].map(|index| entries[index].payload.timestamp_ms);
    entries.len() > MAX_UNMERGED_ENTRY_COUNT
        && last_ms.abs_diff(first_ms) < MAX_MERGED_SPACING_MS * entries.len() as u64
}

/// Returns one commit with the effect of `entries`, which are resident if there are several.
fn merge_entries(
    epoch: Epoch,
    page_size: PageSize,
    entries: &[LogEntry],
) -> Result<Commit, FormatError> {
    if let [entry] = entries {
        return Ok(Commit::clone(&entry.payload));
    }
    let (mut merged, mut layers) = (Commit::default(), Vec::new());
    for commit in entries.iter().map(|entry| &entry.payload) {
        merged.timestamp_ms = merged.timestamp_ms.max(commit.timestamp_ms);
        merged.entry_count += commit.entry_count;
        (merged.idempotency_records).extend_from_slice(&commit.idempotency_records);
        layers.extend(&commit.layer);
    }
    if let Some(last) = layers.last() {
        let id = LayerId::generate(LayerKind::Commit, epoch, last.descriptor.id.last_txid);
        merged.layer = Some(merge_resident_layers(id, page_size, &layers)?);
    }
    Ok(merged)
}

impl Replica {
    /// Calls `attempt` until it succeeds. A commit that is submitted cannot be cancelled.
    pub async fn retry_forever<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        let record_error = |result: &Result<T, StorageError>| {
            *self.last_store_error.lock() = result.as_ref().err().map(ToString::to_string);
        };
        RETRY_POLICY.retry(|| attempt().inspect(record_error)).await
    }

    /// Returns once the log head is past `position`, whichever record is there.
    async fn put_record(&self, position: Position, record: LogRecord, priority: Priority) {
        let (bytes, sent_at) = (record.encode(), Instant::now());
        let append =
            self.retry_forever(|| self.log.append_record(position, &record, &bytes, priority));
        let is_own_record = tokio::select! {
            biased;
            is_own_record = append => is_own_record,
            () = self.log.wait_past(position) => false,
        };
        if is_own_record {
            let (byte_count, put_us) = (bytes.len(), sent_at.elapsed().as_micros());
            tracing::debug!(target: "pagefill_cluster::shipping", tenant = %self.tenant, %position, byte_count, put_us, "a record is in the bucket");
            metrics::counter!("pagefill_log_bytes_total").increment(byte_count as u64);
            if let Some(owner) = self.get_owner() {
                owner.standby_feed.queue_record(position, bytes);
            }
        }
    }

    /// Merges the entries of each `MERGE_INTERVAL_MS` in which they are dense.
    async fn merge_intervals(self: &Arc<Self>, epoch: Epoch, entries: &[LogEntry]) -> Vec<Commit> {
        let get_interval = |entry: &LogEntry| entry.payload.timestamp_ms / MERGE_INTERVAL_MS;
        let can_merge = move |first: &LogEntry, second: &LogEntry| {
            first.is_resident && second.is_resident && get_interval(first) == get_interval(second)
        };
        let page_size = self.volume.page_size;
        let merge = move |entries: &[LogEntry]| {
            let runs = (entries.chunk_by(can_merge))
                .flat_map(|run| run.chunks(if is_dense(run) { run.len() } else { 1 }));
            (runs.map(|run| Ok(merge_entries(epoch, page_size, run)?))).collect()
        };
        self.retry_forever(|| async move {
            let entries = entries.to_vec();
            match entries.len() {
                ..=1 => merge(&entries),
                _ => run_blocking(move || merge(&entries)).await,
            }
        })
        .await
    }

    pub async fn put_commit(self: Arc<Self>, position: Position, entries: Vec<LogEntry>) {
        let mut commits = self.merge_intervals(position.epoch, &entries).await;
        let durable_slot_count = self.log.count_durable_slots(position.epoch);
        for commit in &mut commits {
            commit.durable_slot_count = durable_slot_count;
        }
        // A commit waits for the slowest record before it. See `journal/commit-latency.md`.
        let follows_takeover = self.get_owner().is_some_and(|owner| {
            owner.predecessor.is_some()
                && owner.started_at.elapsed() < TAKEOVER_HEDGING_PERIOD
                && !(owner.first_ownership.as_ref()).is_some_and(|group| group.is_replicated)
        });
        let priority = match position.slot.get().saturating_sub(durable_slot_count) {
            MIN_EARLIER_COUNT_FOR_HEDGING.. => Priority::Urgent,
            _ if follows_takeover => Priority::Urgent,
            _ => Priority::Commit,
        };
        let record = match <[Commit; 1]>::try_from(commits) {
            Ok([commit]) => LogRecord::Commit(commit),
            Err(commits) => LogRecord::Batch(commits),
        };
        self.put_record(position, record, priority).await;
    }

    /// Returns whether `verify_log_end` would send no request.
    pub fn has_verified_log_end(&self) -> bool {
        self.log.has_found_end_within(MAX_LOG_END_AGE)
    }

    /// Returns once the head is at the end of the log, and not at the slot of a lost record. A seal
    /// there would discard every later record.
    pub async fn verify_log_end(self: &Arc<Self>) {
        if !self.has_verified_log_end() {
            // A new probe would only start after it.
            self.wait_for_last_probe().await;
        }
        if !self.has_verified_log_end() {
            self.retry_forever(|| self.log.probe_until_end(|| self.probe_log()))
                .await;
        }
    }

    /// Starts the read with which `verify_log_end` would otherwise delay a seal.
    pub fn start_log_end_check(self: &Arc<Self>) {
        if !self.has_verified_log_end() {
            drop(self.probe_log());
        }
    }

    pub async fn put_seal(
        self: Arc<Self>,
        position: Position,
        mut seal: Seal,
        entries: Vec<LogEntry>,
    ) {
        // A server that executes writes has every announced entry.
        if self.get_owner().is_none() {
            self.verify_log_end().await;
        }
        // The seal's own commit, the idempotency record of a restore, follows the tail.
        let tail = self.merge_intervals(position.epoch, &entries).await;
        seal.commits.splice(..0, tail);
        self.put_record(position, LogRecord::Seal(seal), Priority::Urgent)
            .await;
    }

    pub async fn claim_slots(self: Arc<Self>, epoch: Epoch, seal: Seal) {
        self.verify_log_end().await;
        let window = self.probe_window.load(Relaxed);
        if window > 1 {
            // A commit in a slot of the window costs the seal a second round trip, unless a probe reads it meanwhile.
            drop(self.probe_log());
        }
        self.retry_forever(|| self.log.seal(epoch, seal.clone(), window))
            .await;
    }
}
