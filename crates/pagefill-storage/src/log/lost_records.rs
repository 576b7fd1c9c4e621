//! The evidence that tells the slot of a lost record from the end of the log.
//!
//! A record after a free slot is no proof by itself, since an owner that fails with records in
//! flight leaves a gap too. A record that counts the slot as durable is, and so is a later epoch.

use std::time::Duration;

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use pagefill_format::{
    Commit, Epoch, HistoryMark, LogRecord, LogState, Position, Slot, envelope::Envelope,
};
use pagefill_store::Priority;

use crate::{LeaseStart, Log, StorageError, TenantBucket, reachability::END_OF_LOG};

/// An owner has fewer records in flight, so one round of reads finds a proof if there is one.
const READ_CONCURRENCY: usize = 16;
/// The records of `Log::store_proof` have slots from this one on, which no owner reaches.
const FIRST_PROOF_SLOT: u64 = 900_000_000_000;

/// How far the log is known to reach.
#[derive(Clone, Copy, Default)]
pub(super) struct Proofs {
    pub position: Position,
    /// An epoch, and how many of its entries are in the bucket.
    entry_count: (Epoch, u64),
}

impl Proofs {
    /// Returns whether `position` has held a record. `state` is at or after it.
    pub fn is_past(&self, position: Position, state: &LogState) -> bool {
        let (epoch, entry_count) = self.entry_count;
        self.position > position
            || (state.position == position
                && epoch == position.epoch
                && entry_count > state.entry_count)
    }
}

/// A position that was free, with no record after it.
pub struct FreeEnd {
    position: Position,
    read_at: LeaseStart,
}

impl Log {
    /// Returns whether the log ends at `position`, by the requests of a first `catch_up`. It needs
    /// no manifest, and so can share the round trip of an open. Any error gives `None`.
    pub async fn find_free_end(
        bucket: &TenantBucket,
        position: Position,
        priority: Priority,
    ) -> Option<FreeEnd> {
        let read_at = LeaseStart::now();
        let pages = bucket.list_records(position..END_OF_LOG, priority);
        let results = tokio::try_join!(
            biased;
            Self::read_record(bucket, position, priority),
            Self::read_record(bucket, position.add_slots(1), priority),
            pages.try_all(async |page| page.is_empty()),
        );
        matches!(results, Ok((None, None, true))).then_some(FreeEnd { position, read_at })
    }

    /// Counts `end` for `has_found_end_within`, if the head is there and nothing proves a later record.
    pub fn adopt_free_end(&self, FreeEnd { position, read_at }: FreeEnd) -> bool {
        let mut head = self.lock_head();
        let is_end = head.state.position == position
            && head.can_trust_slot(position)
            && !head.proofs.is_past(position, &head.state);
        if is_end {
            head.end_found_at = Some(read_at);
        }
        is_end
    }

    /// Records that the log has reached `position`, as a later record or another server's head shows.
    pub fn record_proof(&self, position: Position) {
        let proofs = &mut self.lock_head().proofs;
        proofs.position = proofs.position.max(position);
    }

    /// Stores a record that proves the head's proven end to every reader of the bucket. It has no
    /// effect once the lost records are back, as it proves no more than they do.
    pub async fn store_proof(&self) -> Result<(), StorageError> {
        let Some(end) = self.lock_head().get_proven_end() else {
            return Ok(());
        };
        let record = LogRecord::Commit(Commit {
            durable_slot_count: end.position.slot.get(),
            ..Commit::default()
        });
        let key = (self.bucket).format_record_key(end.position.add_slots(FIRST_PROOF_SLOT));
        Ok((self
            .bucket
            .store
            .put(&key, record.encode(), Priority::Commit))
        .await?)
    }

    /// Records that a member of `epoch` has seen `entry_count` of its entries in the bucket.
    pub fn record_stored_entries(&self, epoch: Epoch, entry_count: u64) {
        let proofs = &mut self.lock_head().proofs;
        proofs.entry_count = proofs.entry_count.max((epoch, entry_count));
    }

    /// Fails if the log's current epoch has passed through `mark` and now ends before it. The caller
    /// had `mark` before its last `catch_up`. A copy of a bucket begins an epoch of its own.
    pub fn check_mark(&self, mark: HistoryMark) -> Result<(), StorageError> {
        let head = self.lock_head();
        let state = &head.state;
        let is_same_epoch =
            state.ownership.is_some() && !state.is_deleted && state.epoch_nonce == mark.epoch_nonce;
        match is_same_epoch && mark.txid > state.txid {
            true => Err(self.report_gap(&head)),
            false => Ok(()),
        }
    }

    /// Returns whether `catch_up` has found the end of the log less than `age` ago.
    pub fn has_found_end_within(&self, age: Duration) -> bool {
        (self.lock_head().end_found_at).is_some_and(|time| time.get_age() < age)
    }

    /// Repeats `probe`, which runs `catch_up`, until that ends at a free slot. The slots after an
    /// earlier exit are unread, and one may have lost its record.
    pub async fn probe_until_end<F: Future<Output = Result<(), StorageError>>>(
        &self,
        probe: impl Fn() -> F,
    ) -> Result<(), StorageError> {
        loop {
            probe().await?;
            let head = self.lock_head();
            if !head.has_stopped_early || head.state.is_deleted {
                return Ok(());
            }
        }
    }
}

type ListedPage = Result<Vec<(Position, u64)>, StorageError>;

/// The records from the head on, listed once for a call of `Log::catch_up`. So its evidence does
/// not grow while that call follows a busy owner.
pub(super) struct LogListing<'a> {
    log: &'a Log,
    priority: Priority,
    pages: stream::Fuse<BoxStream<'static, ListedPage>>,
    /// `None` until the first page has been read.
    positions: Option<Vec<Position>>,
}

impl<'a> LogListing<'a> {
    pub fn new(log: &'a Log, priority: Priority) -> Self {
        let pages = (log.bucket).list_records(log.get_position()..END_OF_LOG, priority);
        Self {
            log,
            priority,
            pages: pages.fuse(),
            positions: None,
        }
    }

    /// Returns false at the end of the listing.
    async fn read_page(&mut self) -> Result<bool, StorageError> {
        let page = self.pages.try_next().await?;
        let positions = page.iter().flatten().map(|(position, _)| *position);
        self.positions.get_or_insert_default().extend(positions);
        Ok(page.is_some())
    }

    pub async fn read_first_page(&mut self) -> Result<(), StorageError> {
        if self.positions.is_none() {
            self.read_page().await?;
        }
        Ok(())
    }

    /// Returns whether the listing has no record at or after `position`, except those of `Log::store_proof`.
    pub async fn ends_before(&mut self, position: Position) -> Result<bool, StorageError> {
        let is_in_log = |listed: &&Position| {
            listed.slot.get() < FIRST_PROOF_SLOT || listed.epoch > position.epoch
        };
        while self.positions.iter().flatten().rfind(is_in_log) < Some(&position) {
            if !self.read_page().await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records what the records after the free slot `end` prove. Returns whether `end` is listed itself.
    pub async fn find_proofs(&mut self, end: Position) -> Result<bool, StorageError> {
        while self.read_page().await? {}
        let positions = self.positions.as_deref().unwrap_or_default();
        let later = &positions[positions.partition_point(|position| *position < end)..];
        if later.first() == Some(&end) {
            return Ok(true);
        }
        if later.last().is_some_and(|last| last.epoch > end.epoch) {
            self.log.record_proof(end.get_next_epoch());
            return Ok(false);
        }
        let (bucket, priority) = (&self.log.bucket, self.priority.in_round_of(later.len()));
        let newest_first = Vec::from_iter(later.iter().rev().copied());
        let mut records = stream::iter(newest_first)
            .map(|position| Log::read_record(bucket, position, priority))
            .buffered(READ_CONCURRENCY);
        while let Some(record) = records.try_next().await? {
            let slot_count = record.as_ref().and_then(LogRecord::get_durable_slot_count);
            if let Some(slot) = slot_count.map(Slot::new).filter(|slot| *slot > end.slot) {
                self.log.record_proof(Position { slot, ..end });
                break;
            }
        }
        Ok(false)
    }
}
