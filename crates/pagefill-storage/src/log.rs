//! Follows, extends and seals a tenant's commit log.
//!
//! Invariants:
//! - The head only moves forward, by one record at its position or by adopting a manifest.
//! - A collected slot looks free. So a free slot or a seal counts only if a manifest read, sent
//!   less than `COLLECTION_GRACE` earlier, had its floor at or below that slot. A commit always
//!   counts, because only the owner of an epoch writes commits in it.
//! - No lock is held across a request, so probes, seals and appends may run concurrently.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesOrdered};
use pagefill_format::{
    BootPack, Epoch, LogRecord, LogState, Manifest, Position, Receipt, RequestId, Seal,
    TenantLifecycle, Txid, envelope::Envelope,
};
use pagefill_store::{CreateOutcome, Priority};
use parking_lot::{Mutex, MutexGuard};
use tokio::{sync::watch, time::Instant};

use crate::{Layer, LayerStack, StorageError, TenantBucket};

/// The least time between the commit of a manifest and the deletion of anything that it released.
pub const COLLECTION_GRACE: Duration = Duration::from_secs(5);
const MAX_WINDOW: u64 = 256;
const MAX_RESPONSE_BYTES: usize = 256 << 10;

pub trait LogObserver: Send + Sync {
    /// Called after every change of the head, in order, with the head locked.
    fn observe_head(&self, head: &LogHead);
}

/// The newest known durable state.
pub struct LogHead {
    pub state: LogState,
    pub stack: Arc<LayerStack>,
    /// Without its trailers.
    pub manifest: Arc<Manifest>,
    /// When the latest request that returned the manifest was sent.
    manifest_read_at: Instant,
    responses: VecDeque<(RequestId, Bytes)>,
    response_bytes: usize,
}

pub enum ReceiptLookup {
    /// Holds the response if it is still known.
    Applied(Option<Bytes>),
    NotApplied,
    /// Receipts no longer reach back to the first attempt.
    Unknown,
}

impl LogHead {
    /// Finds out whether a request that was first sent after `min_txid` is in the log.
    pub fn find_receipt(&self, request_id: RequestId, min_txid: Txid) -> ReceiptLookup {
        if self.state.receipts.iter().any(|(id, _)| *id == request_id) {
            let response = self.responses.iter().find(|(id, _)| *id == request_id);
            ReceiptLookup::Applied(response.map(|(_, response)| response.clone()))
        } else if self.state.receipt_floor_txid <= min_txid {
            ReceiptLookup::NotApplied
        } else {
            ReceiptLookup::Unknown
        }
    }

    /// Returns the number of records after the manifest's floor.
    pub fn count_tail_records(&self) -> u64 {
        let floor = self.manifest.state.position;
        let sealed = self
            .state
            .history
            .iter()
            .rev()
            .take_while(|end| end.seal_position >= floor);
        sealed.map(|end| end.seal_position.slot + 1).sum::<u64>() + self.state.position.slot
            - floor.slot
    }

    fn can_trust_slot(&self, position: Position) -> bool {
        self.manifest.state.position <= position
            && self.manifest_read_at.elapsed() < COLLECTION_GRACE
    }

    fn keep_responses(&mut self, receipts: Vec<Receipt>) {
        for Receipt {
            request_id,
            response,
        } in receipts
        {
            self.response_bytes += response.as_ref().map_or(0, Bytes::len);
            self.responses
                .extend(response.map(|response| (request_id, response)));
        }
        while self.response_bytes > MAX_RESPONSE_BYTES {
            self.response_bytes -= self
                .responses
                .pop_front()
                .map_or(0, |(_, response)| response.len());
        }
    }
}

pub struct Log {
    pub bucket: TenantBucket,
    head: Mutex<LogHead>,
    position: watch::Sender<Position>,
    observer: OnceLock<Weak<dyn LogObserver>>,
}

impl Log {
    /// Reads the manifest and boot pack in one round trip. The head is at the manifest's floor.
    pub async fn open(bucket: TenantBucket, priority: Priority) -> Result<Self, StorageError> {
        let (manifest_read_at, boot_key) = (Instant::now(), bucket.format_key("boot"));
        let (manifest, boot_pack) = tokio::join!(biased; bucket.read_active_manifest(priority), bucket.read_object::<BootPack>(&boot_key, priority));
        let mut manifest = manifest?;
        let mut trailers = std::mem::take(&mut manifest.trailers);
        trailers.extend(
            boot_pack
                .ok()
                .flatten()
                .into_iter()
                .flat_map(|(boot_pack, _)| boot_pack.trailers),
        );
        let stack = LayerStack::load(
            &bucket,
            manifest.page_size,
            &manifest.layers,
            &[],
            &trailers,
            priority,
        )
        .await?;
        let position = watch::Sender::new(manifest.state.position);
        let head = LogHead {
            state: manifest.state.clone(),
            stack: stack.into(),
            manifest: manifest.into(),
            manifest_read_at,
            responses: VecDeque::new(),
            response_bytes: 0,
        };
        Ok(Self {
            bucket,
            head: head.into(),
            position,
            observer: OnceLock::new(),
        })
    }

    /// Opens the log and reads it to its end.
    pub async fn open_current(
        bucket: TenantBucket,
        priority: Priority,
    ) -> Result<Self, StorageError> {
        let log = Self::open(bucket, priority).await?;
        let window = log.lock_head().manifest.tail_length_hint;
        log.catch_up(window.into(), priority).await?;
        Ok(log)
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
        let mut head = self.lock_head();
        if head.state.position != position || head.state.is_deleted {
            return Ok(head.state.position > position);
        }
        let layer = match &record {
            LogRecord::Seal(_) if !head.can_trust_slot(position) => return Ok(false),
            LogRecord::Seal(_) => None,
            LogRecord::Commit(commit) => commit.layer.clone(),
        };
        let layer = layer
            .map(|image| Layer::new(&self.bucket, head.stack.page_size, image))
            .transpose()?;
        head.state.apply(&record)?;
        if let Some(layer) = layer {
            Arc::make_mut(&mut head.stack).layers.push(layer);
        }
        if let LogRecord::Commit(commit) = record {
            head.keep_responses(commit.receipts);
        }
        self.announce(&head);
        Ok(true)
    }

    pub async fn refresh_manifest(&self, priority: Priority) -> Result<(), StorageError> {
        let read_at = Instant::now();
        let manifest = self.bucket.read_manifest(priority).await?;
        let manifest =
            manifest.ok_or_else(|| StorageError::TenantNotFound(self.bucket.tenant.clone()))?;
        self.adopt_manifest(manifest, read_at, None, priority).await
    }

    /// Moves the head onto the layers of `manifest`, and to its floor if that is ahead.
    pub(crate) async fn adopt_manifest(
        &self,
        mut manifest: Manifest,
        read_at: Instant,
        new_layer: Option<Arc<Layer>>,
        priority: Priority,
    ) -> Result<(), StorageError> {
        let mut known_layers = self.lock_head().stack.layers.clone();
        known_layers.extend(new_layer);
        let trailers = std::mem::take(&mut manifest.trailers);
        let mut stack = LayerStack::load(
            &self.bucket,
            manifest.page_size,
            &manifest.layers,
            &known_layers,
            &trailers,
            priority,
        )
        .await?;

        let mut head = self.lock_head();
        head.manifest_read_at = head.manifest_read_at.max(read_at);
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
            }
            stack
                .layers
                .extend_from_slice(head.stack.get_layers_after(manifest.state.txid));
            (head.stack, head.manifest) = (stack.into(), manifest.into());
        }
        self.announce(&head);
        Ok(())
    }

    /// Reads the manifest if the last read would expire before a round of slot requests is answered.
    async fn renew_manifest(&self, priority: Priority) -> Result<(), StorageError> {
        let is_recent = self.lock_head().manifest_read_at.elapsed() < COLLECTION_GRACE / 2;
        if is_recent {
            Ok(())
        } else {
            self.refresh_manifest(priority).await
        }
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

    /// Reads the log, `window` slots at a time at first, until it finds a free slot. On return the
    /// head holds every commit that was durable when the call began.
    pub async fn catch_up(&self, mut window: u64, priority: Priority) -> Result<(), StorageError> {
        while !self.lock_head().state.is_deleted {
            let start = self.get_position();
            let read_window = async {
                let read_slot = |position| async move {
                    (
                        position,
                        Self::read_record(&self.bucket, position, priority).await,
                    )
                };
                let mut reads: FuturesOrdered<_> = (0..window.clamp(1, MAX_WINDOW))
                    .map(|index| read_slot(start.add_slots(index)))
                    .collect();
                while let Some((position, record)) = reads.next().await {
                    match record? {
                        Some(commit @ LogRecord::Commit(_)) => self.apply(position, commit)?,
                        end => return Ok(Some((position, end))),
                    };
                }
                Ok(None)
            };
            match tokio::try_join!(biased; read_window, self.renew_manifest(priority))?.0 {
                Some((position, None)) if self.lock_head().can_trust_slot(position) => break,
                Some((position, Some(seal))) => _ = self.apply(position, seal)?,
                Some(_) => {}
                None => window = (window * 4).min(MAX_WINDOW),
            }
        }
        Ok(())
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
        crate::bucket::retry_corrupt_read(|| async {
            match self
                .bucket
                .store
                .create(&key, bytes.clone(), priority)
                .await?
            {
                CreateOutcome::Created => Ok(None),
                CreateOutcome::Exists(other) => LogRecord::decode(&other)
                    .map(Some)
                    .map_err(crate::bucket::blame_object(&key)),
            }
        })
        .await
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
            let claim_slot = async |position| {
                tokio::select! {
                    biased;
                    () = self.wait_past(position) => Ok(None),
                    other = self.create_record(position, &bytes, Priority::Urgent) => {
                        other.map(|other| Some((position, other.unwrap_or_else(|| record.clone()))))
                    }
                }
            };
            let claim_window = async {
                let mut claims: FuturesOrdered<_> = (0..window.clamp(1, MAX_WINDOW))
                    .map(|index| claim_slot(start.add_slots(index)))
                    .collect();
                while let Some(claim) = claims.next().await {
                    match claim? {
                        Some((position, commit @ LogRecord::Commit(_))) => {
                            _ = self.apply(position, commit)?
                        }
                        Some(first_seal) => return Ok(Some(first_seal)),
                        None => {}
                    }
                }
                Ok(None)
            };
            if let (Some((position, first_seal)), ()) =
                tokio::try_join!(biased; claim_window, self.renew_manifest(Priority::Urgent))?
            {
                self.apply(position, first_seal)?;
            }
            window = (window * 4).min(MAX_WINDOW);
        }
    }
}
