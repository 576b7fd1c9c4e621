//! Group commit: turns an owner's changes into log records, several in flight at once.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use pagefill_format::{
    Commit, LayerEncoder, LayerId, LayerImage, LayerKind, LogRecord, NodeIdentity, PageNumber,
    PageSource, Position, Receipt, Slot, Txid, encode_resident_layer, envelope::Envelope,
};
use pagefill_storage::{StorageError, get_unix_time_ms, run_blocking, upload_layer};
use pagefill_store::Priority;
use pagefill_volume::{Change, Volume};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    ErrorKind, Node, RequestError,
    owner::{Grantor, Owner, ShortLease},
    replica::Replica,
};

const MAX_IN_FLIGHT_COUNT: u64 = 12;
/// The least time between two records, which bounds a busy tenant's request rate.
const GROUP_INTERVAL: Duration = Duration::from_millis(8);
/// A larger group is uploaded as a layer of its own, which its record names.
const MAX_RESIDENT_BYTES: u64 = 4 << 20;
/// So few pages compress faster than a switch of threads.
const MAX_INLINE_ENCODING_PAGE_COUNT: usize = 16;
/// A tenant that writes less than about 10 times a second rarely has this many records in flight.
const MIN_EARLIER_COUNT_FOR_DUPLICATE: u64 = 2;
/// The copy of a larger record would delay it on the link about as much as it gains.
const MAX_DUPLICATED_RECORD_BYTES: usize = 256 << 10;

/// Writes are refused once the bucket has not taken a record for this long.
const STALL_THRESHOLD: Duration = Duration::from_secs(5);
/// A write waits this long for a stall to end before it is refused. An owner that a partition has
/// just released needs a round trip to learn that its records are stored, or that it is deposed.
const STALL_RECOVERY_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(250);

/// What the next record will hold.
#[derive(Default)]
struct Group {
    changes: Vec<Arc<Change>>,
    receipts: Vec<Receipt>,
    standby: Option<Option<NodeIdentity>>,
}

#[derive(Default)]
pub(crate) struct CommitQueue {
    group: Option<Group>,
    /// For each record in flight, oldest first, when it counts as stalled.
    stall_deadlines: VecDeque<Instant>,
    last_error: Option<String>,
}

impl CommitQueue {
    pub fn count_in_flight(&self) -> u64 {
        self.stall_deadlines.len() as u64
    }

    pub fn is_stalled(&self) -> bool {
        self.stall_deadlines
            .front()
            .is_some_and(|deadline| Instant::now() > *deadline)
    }

    pub fn is_empty(&self) -> bool {
        self.group.is_none() && self.stall_deadlines.is_empty()
    }
}

/// Returns the time allowed for uploading `byte_count` bytes, beyond that of a small request.
pub(crate) fn get_upload_allowance(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / 10e6)
}

/// A commit waits for the slowest record before it, so the records of a busy tenant are sent
/// twice. `earlier_count` records are still in flight. See `journal/commit-latency.md`.
fn select_priority(earlier_count: u64, byte_count: usize) -> Priority {
    if earlier_count >= MIN_EARLIER_COUNT_FOR_DUPLICATE && byte_count <= MAX_DUPLICATED_RECORD_BYTES
    {
        Priority::PipelinedCommit
    } else {
        Priority::Commit
    }
}

/// The pages of a large group, over the volume as a layout hint.
struct GroupSource(BTreeMap<PageNumber, Bytes>, Arc<Volume>);

impl PageSource for GroupSource {
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
        self.0
            .get(&page_number)
            .map_or_else(|| self.1.read_page(page_number), |page| Ok(page.to_vec()))
    }
}

impl Owner {
    /// Queues the changes of one request. They enter the log together with `receipt`, or not at all.
    /// The caller holds the write lock.
    pub fn submit_changes(&self, changes: Vec<Arc<Change>>, receipt: Receipt) {
        let mut queue = self.commits.lock();
        let group = queue.group.get_or_insert_default();
        group.changes.extend(changes);
        group.receipts.push(receipt);
        self.commit_due.notify_one();
    }

    /// Records a change of standby in the log, and returns once it is durable. One caller at a time.
    pub async fn replace_standby(&self, standby: Option<NodeIdentity>) {
        let mut lease = self.short_lease.subscribe();
        // Earlier owners are settled first, as this one has no lease while the change waits.
        _ = self
            .is_settled
            .subscribe()
            .wait_for(|is_settled| *is_settled)
            .await;
        self.short_lease
            .send_replace(ShortLease::new(Grantor::Changing));
        self.commits.lock().group.get_or_insert_default().standby = Some(standby);
        self.commit_due.notify_one();
        _ = lease
            .wait_for(|lease| lease.grantor != Grantor::Changing)
            .await;
    }

    async fn wait_until_not_stalled(&self) {
        loop {
            let record_stored = self.record_stored.notified();
            if !self.commits.lock().is_stalled() {
                return;
            }
            record_stored.await;
        }
    }

    /// Refuses a write that could only add to a backlog.
    pub async fn check_write_backlog(&self, volume: &Volume) -> Result<(), RequestError> {
        let recovery = timeout(STALL_RECOVERY_TIMEOUT, self.wait_until_not_stalled());
        self.deposed.run_until_cancelled(recovery).await;
        let queue = self.commits.lock();
        let cause = if queue.is_stalled() {
            queue
                .last_error
                .clone()
                .unwrap_or_else(|| "the object store has not taken the last commits".to_owned())
        } else if volume.is_over_memory_budget() {
            volume
                .get_status()
                .disk_error
                .unwrap_or_else(|| "earlier commits have not reached the disk".to_owned())
        } else {
            return Ok(());
        };
        Err(ErrorKind::Unavailable.with_message(format!("the write was refused: {cause}")))
    }

    /// Calls `attempt` until it succeeds. A commit that is submitted cannot be cancelled.
    async fn retry_forever<T, F: Future<Output = Result<T, StorageError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> T {
        loop {
            match attempt().await {
                Ok(output) => return output,
                Err(error) => self.commits.lock().last_error = Some(error.to_string()),
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn encode_layer(&self, replica: &Replica, changes: &[Arc<Change>]) -> Option<LayerImage> {
        let (first_txid, last) = (changes.first()?.txid, changes.last()?);
        let (page_size, page_count) = (replica.volume.page_size, last.page_count);
        let mut pages: BTreeMap<_, _> = changes
            .iter()
            .flat_map(|change| change.pages.iter().cloned())
            .collect();
        pages.split_off(&(page_count + 1));
        let id = LayerId::generate(LayerKind::Commit, self.epoch, last.txid);
        if page_size.to_byte_count(pages.len() as u64) <= MAX_RESIDENT_BYTES {
            let is_small = pages.len() <= MAX_INLINE_ENCODING_PAGE_COUNT;
            let encode = move || {
                encode_resident_layer(
                    id,
                    first_txid,
                    page_count,
                    page_size,
                    pages.iter().map(|(number, page)| (*number, &page[..])),
                )
            };
            return Some(if is_small {
                encode()
            } else {
                run_blocking(encode).await
            });
        }
        let source = Arc::new(GroupSource(pages, replica.volume.clone()));
        let upload = || {
            // The layout hint changes between attempts, and with it the bytes.
            let (id, source) = (
                LayerId::generate(LayerKind::Commit, self.epoch, last.txid),
                source.clone(),
            );
            let divisions = replica.log.lock_head().stack.list_divisions();
            let create_encoder = move || {
                LayerEncoder::new(
                    id,
                    first_txid,
                    page_count,
                    page_size,
                    source.0.keys().collect(),
                    source,
                )
                .with_older_divisions(divisions)
            };
            upload_layer(
                &replica.log.bucket,
                id,
                create_encoder,
                Priority::Commit,
                &|_, _| {},
            )
        };
        Some(self.retry_forever(upload).await)
    }

    async fn append_group(
        self: Arc<Self>,
        replica: Arc<Replica>,
        position: Position,
        group: Group,
    ) {
        let (log, standby) = (&replica.log, group.standby);
        let (started_at, request_count) = (Instant::now(), group.receipts.len());
        let layer = self.encode_layer(&replica, &group.changes).await;
        let record = LogRecord::Commit(Commit {
            timestamp_ms: get_unix_time_ms(),
            durable_slot_count: log.count_durable_slots(self.epoch),
            entry_count: 1,
            layer,
            receipts: group.receipts,
            standby: standby.clone(),
        });
        let bytes = record.encode();
        let earlier_count = position
            .slot
            .get()
            .saturating_sub(log.count_durable_slots(self.epoch));
        let (priority, sent_at) = (select_priority(earlier_count, bytes.len()), Instant::now());
        let conflicting_record = self
            .retry_forever(|| log.create_record(position, &bytes, priority))
            .await;
        let stored_at = Instant::now();
        if let Some(slot) = position.slot.checked_sub(1) {
            log.wait_past(Position { slot, ..position }).await;
        }
        if conflicting_record.is_some() || log.apply(position, record).is_err() {
            return replica.depose(self.epoch);
        }
        tracing::debug!(
            tenant = %replica.tenant,
            request_count,
            byte_count = bytes.len(),
            encode_us = (sent_at - started_at).as_micros(),
            put_us = (stored_at - sent_at).as_micros(),
            order_wait_us = stored_at.elapsed().as_micros(),
            "a record is durable"
        );
        metrics::counter!("pagefill_log_bytes_total").increment(bytes.len() as u64);
        {
            let mut queue = self.commits.lock();
            queue.stall_deadlines.pop_front();
            queue.last_error = None;
        }
        self.record_stored.notify_waiters();
        if let Some(standby) = standby {
            self.short_lease.send_replace(ShortLease::new(
                standby.map_or(Grantor::Nobody, Grantor::Standby),
            ));
        }
        self.replication.queue_record(position, bytes);
    }

    /// Settles the leases of earlier owners, and then appends each group that is submitted.
    pub async fn run_commits(self: Arc<Self>, node: Arc<Node>, replica: Arc<Replica>) {
        let (unsettled, mut txid): (_, Txid) = {
            let head = replica.log.lock_head();
            (head.state.unsettled.clone(), head.state.txid)
        };
        join_all(
            unsettled
                .iter()
                .map(|(epoch, previous)| node.settle_lease(&replica.tenant, *epoch, previous)),
        )
        .await;
        self.is_settled.send_replace(true);
        let (epoch, mut next_start) = (self.epoch, Instant::now());
        for slot in (0..).map(Slot::new) {
            while self.commits.lock().group.is_none() {
                self.commit_due.notified().await;
            }
            if let Some(slot) = slot.checked_sub(MAX_IN_FLIGHT_COUNT) {
                replica.log.wait_past(Position { epoch, slot }).await;
            }
            if next_start > Instant::now() {
                sleep_until(next_start).await;
            }
            next_start = Instant::now() + GROUP_INTERVAL;
            let mut queue = self.commits.lock();
            let group = queue.group.take().unwrap_or_default();
            let txids = group.changes.iter().map(|change| change.txid);
            if !txids.eq((1..).map(|offset| txid + offset).take(group.changes.len())) {
                tracing::error!(
                    tenant = %replica.tenant,
                    %txid,
                    "a committed change was never submitted; giving up ownership"
                );
                drop(queue);
                return replica.depose(self.epoch);
            }
            txid += group.changes.len() as u64;

            let page_count: usize = group.changes.iter().map(|change| change.pages.len()).sum();
            let allowance =
                get_upload_allowance(replica.volume.page_size.to_byte_count(page_count as u64));
            queue
                .stall_deadlines
                .push_back(Instant::now() + STALL_THRESHOLD + allowance);
            let position = Position { epoch, slot };
            self.spawn(self.clone().append_group(replica.clone(), position, group));
        }
    }
}
