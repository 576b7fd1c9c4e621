//! Follows, extends and seals a tenant's commit log.
//!
//! Invariants:
//! - The head only moves forward, by one record at its position or by adopting a manifest.
//! - A collected slot looks free. So a free slot or a seal counts only if a manifest read, sent
//!   less than `COLLECTION_GRACE` earlier or at any time since, had its floor at or below that slot. A commit always
//!   counts, because a slot only ever holds the commit that the owner of its epoch chose for it.
//! - A slot that a later record or another server proves to have held a record never counts as the
//!   end of the log.
//! - No lock is held across a request, so probes, seals and appends may run concurrently.

mod head;
mod key_archives;
mod key_search;
mod known_end;
mod lost_records;
mod notice;
mod peer_copy;
mod recent_requests;

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt, TryStreamExt,
    future::{self, BoxFuture},
    stream::FuturesOrdered,
};
use pagefill_format::{
    BootPack, Epoch, LayerId, LogRecord, Manifest, Position, Seal, Slot, TenantLifecycle,
    envelope::Envelope,
};
use pagefill_store::{CreateOutcome, Priority, Version};
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::watch, time::timeout};

use self::lost_records::LogListing;
pub use self::{
    head::{IdempotencyLookup, LogHead},
    known_end::KnownEnd,
    lost_records::FreeEnd,
    notice::{MEMBER_RECORD_PREFIX, Notice},
    peer_copy::{LogCopy, LogSummary},
};
use crate::{
    Layer, LayerStack, LeaseStart, StorageError, TenantBucket,
    bucket::{StoredManifest, report_corruption, retry_corrupt_read},
    clock_leads::ClockLead,
};

/// A record waits at most this long for the host's clock lead to be stored.
const MAX_CLOCK_LEAD_WAIT: Duration = Duration::from_millis(500);
/// The least time between the commit of a manifest and the deletion of anything that it released.
pub const COLLECTION_GRACE: Duration = Duration::from_secs(5);
const MAX_WINDOW: u64 = 128;
/// A seal reduces the window of `catch_up` to no less than this.
const MIN_EPOCH_WINDOW: u64 = 4;
/// The least window of `open_current`, within which it detects a seal in the slot of a lost record.
const MIN_AUDIT_WINDOW: u64 = 64;

/// A position, and its record unless the slot is free.
type SlotRead = (Position, Option<LogRecord>);

pub trait LogObserver: Send + Sync {
    /// Called after every change of the head, in order, with the head locked.
    fn observe_head(&self, head: &LogHead);

    /// Awaited between the creation of a record by `Log::append_record` and its application.
    fn persist_known_end(&self, _end: KnownEnd) -> BoxFuture<'_, ()> {
        Box::pin(future::ready(()))
    }
}

pub struct Log {
    pub bucket: TenantBucket,
    head: Mutex<LogHead>,
    /// A manifest that is no newer than the head's.
    stored_manifest: Mutex<StoredManifest>,
    /// The applied records from the manifest's floor on. They share their pages with the head's layers.
    tail_records: Mutex<VecDeque<(Position, LogRecord)>>,
    position: watch::Sender<Position>,
    observer: OnceLock<Weak<dyn LogObserver>>,
    stored_clock_lead: Mutex<Option<ClockLead>>,
}

/// Returns `manifest` without its trailers, and as it is stored. That form shares its trailers with `stack`.
fn separate_trailers(stored: StoredManifest, stack: &LayerStack) -> (Manifest, StoredManifest) {
    let mut manifest = Arc::unwrap_or_clone(stored.manifest);
    let mut trailers = std::mem::take(&mut manifest.trailers);
    for (_, trailer) in &mut trailers {
        if let Some(layer) = stack.layers.iter().find(|layer| layer.trailer == *trailer) {
            *trailer = layer.trailer.clone();
        }
    }
    let stored = StoredManifest {
        manifest: Arc::new(Manifest {
            trailers,
            ..manifest.clone()
        }),
        version: stored.version,
    };
    (manifest, stored)
}

impl Log {
    /// Reads the manifest and boot pack in one round trip. The head is at the manifest's floor.
    pub async fn open(bucket: TenantBucket, priority: Priority) -> Result<Self, StorageError> {
        Self::open_with(&bucket, bucket.read_active_manifest(priority), priority).await
    }

    /// Like `open`, for an answer of the cluster: no late activation or write of `copy` changes it.
    pub async fn open_settled(
        bucket: TenantBucket,
        priority: Priority,
    ) -> Result<Self, StorageError> {
        Self::open_with(&bucket, bucket.read_settled_manifest(priority), priority).await
    }

    async fn open_with(
        bucket: &TenantBucket,
        read_manifest: impl Future<Output = Result<(Manifest, Version), StorageError>>,
        priority: Priority,
    ) -> Result<Self, StorageError> {
        if priority == Priority::Urgent {
            bucket.store.reserve_link();
        }
        let (manifest_read_at, boot_key) = (LeaseStart::now(), bucket.format_key("boot"));
        let (manifest, boot_pack) = tokio::join!(
            biased;
            read_manifest,
            bucket.read_object::<BootPack>(&boot_key, priority),
        );
        let (manifest, version) = manifest?;
        let stored = StoredManifest {
            manifest: manifest.into(),
            version,
        };
        let trailers = (boot_pack.ok().flatten()).map_or(Vec::new(), |(pack, _)| pack.trailers);
        Self::load(bucket, stored, manifest_read_at, trailers, priority).await
    }

    /// Opens the layers of `stored`. A trailer that neither it nor `other_trailers` holds is read from its layer.
    async fn load(
        bucket: &TenantBucket,
        stored: StoredManifest,
        manifest_read_at: LeaseStart,
        other_trailers: Vec<(LayerId, Bytes)>,
        priority: Priority,
    ) -> Result<Self, StorageError> {
        let stack = LayerStack::load(
            bucket,
            stored.manifest.page_size,
            &stored.manifest.layers,
            &[],
            &[stored.manifest.trailers.clone(), other_trailers].concat(),
            priority,
        )
        .await?;
        let (manifest, stored) = separate_trailers(stored, &stack);
        let position = watch::Sender::new(manifest.state.position);
        let head = LogHead::new(
            manifest,
            manifest_read_at,
            stack,
            bucket.store.get_unix_time_ms(),
        );
        Ok(Self {
            bucket: bucket.clone(),
            head: head.into(),
            stored_manifest: stored.into(),
            tail_records: Mutex::default(),
            position,
            observer: OnceLock::new(),
            stored_clock_lead: Mutex::default(),
        })
    }

    /// Opens the log and reads it to its end.
    pub async fn open_current(
        bucket: TenantBucket,
        priority: Priority,
    ) -> Result<Self, StorageError> {
        let log = Self::open(bucket, priority).await?;
        log.read_to_end(priority).await?;
        Ok(log)
    }

    pub async fn read_to_end(&self, priority: Priority) -> Result<(), StorageError> {
        let window = u64::from(self.lock_head().manifest.tail_length_hint);
        self.catch_up(window.max(MIN_AUDIT_WINDOW), priority).await
    }

    /// Returns the epoch that the log has reached, also if the tenant is deleted. A missing manifest is an error.
    pub async fn read_current_epoch(bucket: TenantBucket) -> Result<Epoch, StorageError> {
        let manifest = bucket.read_existing_manifest(Priority::Commit).await?;
        if manifest.lifecycle != TenantLifecycle::Active {
            return Ok(manifest.state.position.epoch);
        }
        let log = Self::open_current(bucket, Priority::Commit).await?;
        Ok(log.get_position().epoch)
    }

    pub fn set_observer(&self, observer: Weak<dyn LogObserver>) {
        self.observer.get_or_init(|| observer);
    }

    pub fn lock_head(&self) -> MutexGuard<'_, LogHead> {
        self.head.lock()
    }

    pub fn get_position(&self) -> Position {
        *self.position.borrow()
    }

    /// Returns the `durable_slot_count` of a commit that the owner of `epoch` sends now.
    pub fn count_durable_slots(&self, epoch: Epoch) -> u64 {
        let position = self.get_position();
        if position.epoch == epoch {
            position.slot.get()
        } else {
            0
        }
    }

    fn report_gap(&self, head: &LogHead) -> StorageError {
        StorageError::LogGap {
            key: self.bucket.format_record_key(head.state.position),
            txid: head.state.txid,
        }
    }

    /// Returns once the record at `position` is applied, by whichever task.
    pub async fn wait_past(&self, position: Position) {
        // The sender lives as long as `self`, so the wait cannot fail.
        let _ = self
            .position
            .subscribe()
            .wait_for(|current| *current > position)
            .await;
    }

    fn announce(&self, head: &LogHead) {
        if let Some(observer) = self.observer.get().and_then(Weak::upgrade) {
            observer.observe_head(head);
        }
        self.position.send_replace(head.state.position);
    }

    /// Applies a record that is in the bucket at `position`, if that is the head's position.
    /// Returns whether the head is past `position` afterwards.
    pub fn apply(&self, position: Position, record: LogRecord) -> Result<bool, StorageError> {
        self.apply_record(position, record, false)
    }

    /// Like `apply`. `is_retained` is the result of `verify_retention`, if that was called.
    pub(crate) fn apply_record(
        &self,
        position: Position,
        record: LogRecord,
        is_retained: bool,
    ) -> Result<bool, StorageError> {
        let mut head = self.lock_head();
        if head.state.position != position || head.state.is_deleted {
            return Ok(head.state.position > position);
        }
        if let LogRecord::Seal(_) = record {
            if !(is_retained || head.can_trust_slot(position)) || head.state.is_restored_by(&record)
            {
                return Ok(false);
            }
            if head.is_commit_proven(position) {
                return Err(self.report_gap(&head));
            }
        }
        let layers = (record.get_commits().iter())
            .filter_map(|commit| commit.layer.clone())
            .map(|image| Layer::new(&self.bucket, head.stack.page_size, image))
            .collect::<Result<Vec<_>, _>>()?;
        let start = (position, head.state.txid);
        head.state.apply(&record)?;
        if !layers.is_empty() {
            Arc::make_mut(&mut head.stack).layers.extend(layers);
        }
        let end = (head.state.position, head.state.txid);
        head.recent_requests.add_record(&record, start, end);
        let now_ms = self.bucket.store.get_unix_time_ms();
        head.keys.add_record(&record, position, now_ms);
        head.remove_expired_idempotency_records(now_ms);
        self.tail_records.lock().push_back((position, record));
        self.announce(&head);
        Ok(true)
    }

    /// Adopts the bucket's manifest. One that has not changed is not transferred again.
    pub async fn refresh_manifest(&self, priority: Priority) -> Result<(), StorageError> {
        let known = self.stored_manifest.lock().clone();
        self.refresh_known_manifest(known, Vec::new(), priority)
            .await
    }

    /// Like `refresh_manifest`, without a transfer if the bucket holds `known`.
    async fn refresh_known_manifest(
        &self,
        known: StoredManifest,
        other_trailers: Vec<(LayerId, Bytes)>,
        priority: Priority,
    ) -> Result<(), StorageError> {
        let read_at = LeaseStart::now();
        let stored = (self
            .bucket
            .read_changed_manifest(Some(known), priority)
            .await?)
            .ok_or_else(|| StorageError::TenantNotFound(self.bucket.tenant.clone()))?;
        let is_adopted = stored.version == self.stored_manifest.lock().version;
        if !is_adopted && stored.manifest.revision >= self.lock_head().manifest.revision {
            (self.adopt_manifest(stored, read_at, None, other_trailers, priority)).await?;
        }
        let mut head = self.lock_head();
        head.manifest_read_at = head.manifest_read_at.max(read_at);
        Ok(())
    }

    /// Changes the bucket's manifest by compare-and-swap, and adopts the result.
    pub(crate) async fn update_manifest(
        &self,
        new_layer: Option<Arc<Layer>>,
        change: impl Fn(&mut Manifest) -> Result<(), StorageError>,
    ) -> Result<Manifest, StorageError> {
        let (sent_at, known) = (LeaseStart::now(), self.stored_manifest.lock().clone());
        let change = self.bucket.require_manifest(change);
        let (manifest, version) = (self.bucket)
            .replace_known_manifest(Some(known), || future::ok(()), change)
            .await?;
        let stored = StoredManifest {
            manifest: manifest.clone().into(),
            version,
        };
        (self.adopt_manifest(stored, sent_at, new_layer, Vec::new(), Priority::Commit)).await?;
        Ok(manifest)
    }

    /// Moves the head onto the layers of `stored`, and to its floor if that is ahead.
    async fn adopt_manifest(
        &self,
        stored: StoredManifest,
        read_at: LeaseStart,
        new_layer: Option<Arc<Layer>>,
        other_trailers: Vec<(LayerId, Bytes)>,
        priority: Priority,
    ) -> Result<(), StorageError> {
        let mut known_layers = self.lock_head().stack.layers.clone();
        known_layers.extend(new_layer);
        let mut stack = LayerStack::load(
            &self.bucket,
            stored.manifest.page_size,
            &stored.manifest.layers,
            &known_layers,
            &[stored.manifest.trailers.clone(), other_trailers].concat(),
            priority,
        )
        .await?;
        let (manifest, stored) = separate_trailers(stored, &stack);

        let mut head = self.lock_head();
        head.manifest_read_at = head.manifest_read_at.max(read_at);
        if manifest.revision >= head.manifest.revision {
            *self.stored_manifest.lock() = stored;
        }
        if manifest.revision <= head.manifest.revision {
            return Ok(());
        }
        let is_same_tenant = manifest.lifecycle == TenantLifecycle::Active
            && manifest.state.first_epoch == head.state.first_epoch;
        if !is_same_tenant {
            head.state.is_deleted = true;
        } else {
            if manifest.state.position > head.state.position {
                head.state = manifest.state.clone();
                (head.keys).skip_records(&manifest.state, self.bucket.store.get_unix_time_ms());
            }
            stack
                .layers
                .extend_from_slice(head.stack.get_layers_after(manifest.state.txid));
            (self.tail_records.lock()).retain(|(position, _)| *position >= manifest.state.position);
            (head.stack, head.manifest) = (stack.into(), manifest.into());
        }
        self.announce(&head);
        Ok(())
    }

    /// Reads the manifest if the last read would expire before a round of slot requests is answered.
    async fn renew_manifest(&self, priority: Priority) -> Result<(), StorageError> {
        let is_recent = self.lock_head().manifest_read_at.get_age() < COLLECTION_GRACE / 2;
        if is_recent {
            Ok(())
        } else {
            self.refresh_manifest(priority).await
        }
    }

    /// Returns whether `position`, which has just been read, had not been collected then.
    ///
    /// A manifest that is read afterwards shows that however long it takes. Reading the slot again
    /// instead would never end while the store's queue is longer than `COLLECTION_GRACE`.
    pub(crate) async fn verify_retention(&self, position: Position) -> Result<bool, StorageError> {
        if self.lock_head().can_trust_slot(position) {
            return Ok(true);
        }
        self.refresh_manifest(Priority::Commit).await?;
        let head = self.lock_head();
        Ok(!head.state.is_deleted && head.manifest.state.position <= position)
    }

    pub(crate) async fn read_record(
        bucket: &TenantBucket,
        position: Position,
        priority: Priority,
    ) -> Result<Option<LogRecord>, StorageError> {
        Ok(bucket
            .read_object(&bucket.format_record_key(position), priority)
            .await?
            .map(|(record, _)| record))
    }

    /// Applies the commits at the front of `slots`, and returns the first slot without one.
    ///
    /// Later slots are searched for proof that the log goes on: all of them if `is_exhaustive`,
    /// and otherwise those whose responses have arrived.
    async fn apply_window(
        &self,
        mut slots: impl Stream<Item = Result<SlotRead, StorageError>> + Unpin,
        is_exhaustive: bool,
    ) -> Result<Option<SlotRead>, StorageError> {
        let end = loop {
            match slots.try_next().await? {
                Some((position, Some(commit @ (LogRecord::Commit(_) | LogRecord::Batch(_))))) => {
                    self.apply(position, commit)?
                }
                Some(end) => break end,
                None => return Ok(None),
            };
        };
        while let Some(slot) = match is_exhaustive {
            true => slots.next().await,
            false => slots.next().now_or_never().flatten(),
        } {
            if let Ok((position, Some(record))) = slot
                && let Some(slot_count) = record.get_durable_slot_count()
            {
                let slot = Slot::new(slot_count);
                self.record_proof(Position { slot, ..position });
            }
        }
        Ok(Some(end))
    }

    /// Reads the log, `window` slots at a time at first, until it finds a free slot or has passed the
    /// end of its listing by `MAX_WINDOW` slots. On return the head
    /// holds every commit that was durable when the call began.
    ///
    /// It lists the log meanwhile, and fails if that slot has lost its record. The first call also
    /// waits for whole windows, to detect a seal that has taken such a slot.
    pub async fn catch_up(&self, mut window: u64, priority: Priority) -> Result<(), StorageError> {
        let read_slot = |position, priority| async move {
            Ok((
                position,
                Self::read_record(&self.bucket, position, priority).await?,
            ))
        };
        let mut listing = LogListing::new(self, priority.in_round_of(window as usize));
        // A free slot that should hold a record. It may have been filled since, so it is read again.
        let mut suspect_position = None;
        let (initial_position, initial_proofs) = (self.get_position(), self.lock_head().proofs);
        loop {
            let (start, is_exhaustive) = match self.lock_head() {
                head if head.state.is_deleted => return Ok(()),
                head => (head.state.position, head.end_found_at.is_none()),
            };
            // An owner can fill slots faster than they are read. The listing has every record that was
            // durable when the call began, except those that were collected meanwhile.
            if let Some(slot) = start.slot.get().checked_sub(MAX_WINDOW).map(Slot::new)
                && (Position { slot, ..start }) >= initial_position
                && listing.ends_before(Position { slot, ..start }).await?
            {
                // Either nothing from `start` on was collected, or this adopts a manifest that was
                // requested after the listing ended, whose floor is past every record that it missed.
                self.verify_retention(start).await?;
                let mut head = self.lock_head();
                if !initial_proofs.is_past(head.state.position, &head.state) {
                    head.has_stopped_early = true;
                    return Ok(());
                }
            }
            let earlier_proofs = self.lock_head().proofs;
            window = window.clamp(1 + u64::from(is_exhaustive), MAX_WINDOW);
            let reads: FuturesOrdered<_> = (0..window)
                .map(|index| {
                    read_slot(
                        start.add_slots(index),
                        priority.in_round_of(window as usize),
                    )
                })
                .collect();
            let (end, (), ()) = tokio::try_join!(
                biased;
                self.apply_window(reads, is_exhaustive),
                listing.read_first_page(),
                self.renew_manifest(priority),
            )?;
            match end {
                None => window *= 4,
                Some((position, Some(seal))) => {
                    // `window` estimates the whole tail, so the next epoch gets only the remainder.
                    let remainder = window - (position.slot.distance_from(start.slot) + 1);
                    window = remainder.max(window.min(MIN_EPOCH_WINDOW));
                    self.apply_seal(position, seal).await?;
                }
                Some((position, None)) => {
                    let is_listed = listing.find_proofs(position).await?;
                    if !self.verify_retention(position).await? {
                        continue;
                    }
                    let mut head = self.lock_head();
                    if !is_listed && !head.proofs.is_past(position, &head.state) {
                        head.end_found_at = Some(LeaseStart::now());
                        head.has_stopped_early = false;
                        return Ok(());
                    }
                    // Only evidence from before the request counts.
                    let is_lost = suspect_position.replace(position) == Some(position) && is_listed
                        || earlier_proofs.is_past(position, &head.state);
                    // This round's manifest may have shown a deletion, after which a purge frees the slots.
                    if is_lost && head.state.position == position && !head.state.is_deleted {
                        return Err(self.report_gap(&head));
                    }
                }
            }
        }
    }

    /// A failure fails no record. The next period's record stores the lead again.
    async fn store_clock_lead(&self, priority: Priority) {
        let Some(lead) = ClockLead::measure(&self.bucket.store) else {
            return;
        };
        match &mut *self.stored_clock_lead.lock() {
            Some(stored) if stored.covers(lead) => return,
            stored => *stored = Some(lead),
        }
        let store = self.bucket.store.clone();
        let put = tokio::spawn(async move {
            if let Err(error) = lead.store(&store, priority).await {
                tracing::warn!(%error, "cannot store the lead of this host's clock");
            }
        });
        _ = timeout(MAX_CLOCK_LEAD_WAIT, put).await;
    }

    /// Creates the record at `position`. Returns the record that was there instead, if any.
    /// After an error the record may exist, now or later.
    pub async fn create_record(
        &self,
        position: Position,
        bytes: &Bytes,
        priority: Priority,
    ) -> Result<Option<LogRecord>, StorageError> {
        let key = self.bucket.format_record_key(position);
        let create = retry_corrupt_read(|| async {
            match self
                .bucket
                .store
                .create(&key, bytes.clone(), priority)
                .await?
            {
                CreateOutcome::Created => Ok(None),
                CreateOutcome::Exists(other) => LogRecord::decode(&other)
                    .map(Some)
                    .map_err(report_corruption(&key)),
            }
        });
        tokio::join!(biased; create, self.store_clock_lead(priority)).0
    }

    /// Creates `record`, whose encoding is `bytes`, at `position` if that slot is free, and moves the
    /// head past it once every earlier slot is applied. Returns whether the slot holds that record.
    pub async fn append_record(
        &self,
        position: Position,
        record: &LogRecord,
        bytes: &Bytes,
        priority: Priority,
    ) -> Result<bool, StorageError> {
        let renew_manifest = async {
            match record {
                LogRecord::Seal(_) => self.renew_manifest(priority).await,
                _ => Ok(()),
            }
        };
        let (other, ()) = tokio::try_join!(biased; self.create_record(position, bytes, priority), renew_manifest)?;
        if let Some(slot) = position.slot.checked_sub(1) {
            self.wait_past(Position { slot, ..position }).await;
        }
        let is_own_record = other.is_none();
        if is_own_record
            && let Some(end) = self.find_end_after(position, record)
            && let Some(observer) = self.observer.get().and_then(Weak::upgrade)
        {
            observer.persist_known_end(end).await;
        }
        match other.unwrap_or_else(|| record.clone()) {
            seal @ LogRecord::Seal(_) => self.apply_seal(position, seal).await?,
            commit => _ = self.apply(position, commit)?,
        }
        // A manifest may have moved the head past the slot, which then says nothing.
        Ok(is_own_record && self.lock_head().manifest.state.position <= position)
    }

    /// Returns the end that `record` proves, which has just been created at `position`.
    fn find_end_after(&self, position: Position, record: &LogRecord) -> Option<KnownEnd> {
        let head = self.lock_head();
        let end = match record {
            _ if head.state.position != position => return None,
            LogRecord::Seal(_) if !head.can_trust_slot(position) => return None,
            LogRecord::Seal(_) => position.get_next_epoch(),
            _ => position.add_slots(1),
        };
        Some(head.create_known_end(end))
    }

    /// Ends `epoch`, and returns whether the head is in the epoch that `seal` began.
    ///
    /// The seal is created in `window` consecutive slots at once. An owner cannot pass any of them,
    /// so the takeover ends in bounded time however fast that owner writes.
    pub async fn seal(
        &self,
        epoch: Epoch,
        seal: Seal,
        mut window: u64,
    ) -> Result<bool, StorageError> {
        let nonce = seal.nonce;
        let record = LogRecord::Seal(seal);
        let bytes = record.encode();
        loop {
            let start = {
                let head = self.lock_head();
                if head.state.position.epoch != epoch || head.state.is_deleted {
                    return Ok(head.state.epoch_nonce == nonce);
                }
                head.state.position
            };
            if self.lock_head().proofs.position > start {
                // A seal must not take the slot of a lost record.
                self.catch_up(window, Priority::Urgent).await?;
                continue;
            }
            let priority = Priority::Urgent.in_round_of(window as usize);
            let claim_slot = async |position| {
                tokio::select! {
                    biased;
                    () = self.wait_past(position) => Ok(None),
                    other = self.create_record(position, &bytes, priority) => {
                        other.map(|other| Some((position, other.or_else(|| Some(record.clone())))))
                    }
                }
            };
            let claims: FuturesOrdered<_> = (0..window.clamp(1, MAX_WINDOW))
                .map(|index| claim_slot(start.add_slots(index)))
                .collect();
            let claim_window = self.apply_window(claims.try_filter_map(future::ok), false);
            if let (Some((position, Some(first_seal))), ()) =
                tokio::try_join!(biased; claim_window, self.renew_manifest(Priority::Urgent))?
            {
                self.apply_seal(position, first_seal).await?;
            }
            window = window.saturating_mul(4).min(MAX_WINDOW);
        }
    }
}
