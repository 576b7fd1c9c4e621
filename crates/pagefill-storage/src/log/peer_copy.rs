//! Passes a log's manifest, trailers and tail to another server, which then need not download them.
//!
//! The receiver still reads the manifest from the bucket, conditionally on the version of the copy.
//! So a copy replaces the body of a reply, and proves nothing about the bucket's current state.

use std::sync::Arc;

use bytes::Bytes;
use pagefill_format::{
    LayerId, LogRecord, Manifest, Position, TenantLifecycle, envelope::Envelope,
};
use pagefill_store::{Priority, Version};
use serde::{Deserialize, Serialize};

use crate::{
    LeaseStart, Log, StorageError, TenantBucket, bucket::StoredManifest, copy::is_copied_floor,
    run_blocking,
};

/// Records beyond this many bytes of pages are read from the bucket.
const MAX_RECORD_BYTES: usize = 4 << 20;

/// What the receiver of a copy has already. The default describes a server that has nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogSummary {
    manifest_revision: u64,
    layer_ids: Vec<LayerId>,
    position: Position,
}

/// The parts of a log that a `LogSummary` lacks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogCopy {
    /// The encoded manifest and its version in the bucket.
    manifest: Option<(Bytes, String)>,
    /// The trailers of that manifest's layers which it does not hold itself.
    trailers: Vec<(LayerId, Bytes)>,
    records: Vec<(Position, Bytes)>,
}

impl LogCopy {
    fn decode_manifest(&self) -> Result<Option<StoredManifest>, StorageError> {
        let Some((bytes, version)) = &self.manifest else {
            return Ok(None);
        };
        Ok(Some(StoredManifest {
            manifest: Manifest::decode(bytes)?.into(),
            version: Version(version.clone()),
        }))
    }
}

impl Log {
    pub fn create_summary(&self) -> LogSummary {
        let head = self.lock_head();
        LogSummary {
            manifest_revision: head.manifest.revision,
            layer_ids: head.manifest.layers.iter().map(|layer| layer.id).collect(),
            position: head.state.position,
        }
    }

    /// Encodes up to several megabytes, so it belongs on a blocking thread.
    pub fn create_copy(&self, receiver: &LogSummary) -> LogCopy {
        let StoredManifest { manifest, version } = self.stored_manifest.lock().clone();
        let stack = self.lock_head().stack.clone();
        let is_trailer_needed = |id: LayerId| {
            manifest.layers.iter().any(|layer| layer.id == id)
                && manifest.trailers.iter().all(|(held_id, _)| *held_id != id)
                && !receiver.layer_ids.contains(&id)
        };
        let mut byte_count = 0;
        let records = Vec::from_iter(
            (self.tail_records.lock().iter())
                .skip_while(|(position, _)| *position < receiver.position)
                .take_while(|(_, record)| {
                    let layers = record.get_commits().iter().flat_map(|commit| &commit.layer);
                    byte_count += layers.map(|layer| layer.trailer.len()).sum::<usize>();
                    byte_count <= MAX_RECORD_BYTES
                })
                .cloned(),
        );
        LogCopy {
            manifest: (manifest.revision > receiver.manifest_revision)
                .then(|| (manifest.encode(), version.0)),
            trailers: (stack.layers.iter())
                .filter(|layer| is_trailer_needed(layer.get_id()))
                .map(|layer| (layer.get_id(), layer.trailer.clone()))
                .collect(),
            records: (records.into_iter())
                .map(|(position, record)| (position, record.encode()))
                .collect(),
        }
    }

    /// Applies encoded records that are in the bucket, as far as they continue the head.
    pub fn apply_encoded_records(
        &self,
        records: Vec<(Position, Bytes)>,
    ) -> Result<(), StorageError> {
        records.into_iter().try_for_each(|(position, bytes)| {
            self.apply(position, LogRecord::decode(&bytes)?).map(drop)
        })
    }

    /// Like `open_settled`, and applies the tail of `copy`.
    pub async fn open_from_copy(
        bucket: TenantBucket,
        copy: LogCopy,
        priority: Priority,
    ) -> Result<Arc<Self>, StorageError> {
        let read_at = LeaseStart::now();
        let stored = (bucket.read_changed_manifest(copy.decode_manifest()?, priority)).await?;
        let is_ordinary = |stored: &StoredManifest| {
            stored.manifest.lifecycle == TenantLifecycle::Active
                && !is_copied_floor(&stored.manifest.state)
        };
        let log = Arc::new(match stored.filter(is_ordinary) {
            Some(stored) => Self::load(&bucket, stored, read_at, copy.trailers, priority).await?,
            None => Self::open_settled(bucket, priority).await?,
        });
        run_blocking(move || log.apply_encoded_records(copy.records).map(|()| log)).await
    }

    /// Refreshes the manifest if `copy` has one, and applies its records.
    pub async fn adopt_copy(
        self: &Arc<Self>,
        copy: LogCopy,
        priority: Priority,
    ) -> Result<(), StorageError> {
        if let Some(known) = copy.decode_manifest()? {
            (self.refresh_known_manifest(known, copy.trailers, priority)).await?;
        }
        let log = self.clone();
        run_blocking(move || log.apply_encoded_records(copy.records)).await
    }
}
