//! A proof of how far a log has reached, which stays valid outside the process that has seen it.

use pagefill_format::{Epoch, Position};
use pagefill_store::Priority;
use serde::{Deserialize, Serialize};

use crate::{Log, LogHead, StorageError, TenantBucket};

/// Every record before `position` has been in the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownEnd {
    pub position: Position,
    /// The epoch of a manifest's floor, and its nonce. It identifies the log among those of the
    /// same tenant name in other buckets.
    floor_epoch: (Epoch, u64),
}

impl LogHead {
    pub(super) fn create_known_end(&self, position: Position) -> KnownEnd {
        let floor = &self.manifest.state;
        KnownEnd {
            position,
            floor_epoch: (floor.position.epoch, floor.epoch_nonce),
        }
    }

    /// Returns the end that the proofs show, if the head has not reached it.
    pub fn get_proven_end(&self) -> Option<KnownEnd> {
        (self.proofs.position > self.state.position)
            .then(|| self.create_known_end(self.proofs.position))
    }

    /// Returns `None` if the manifest alone shows how far the log has reached.
    pub fn get_known_end(&self) -> Option<KnownEnd> {
        (self.state.position > self.manifest.state.position && !self.state.is_deleted)
            .then(|| self.create_known_end(self.state.position))
    }
}

impl Log {
    /// Returns the lost or corrupt record's error that keeps a new reader of `bucket` from reaching
    /// `end`, and stores its proof. Any other failure of the reads gives `None`.
    pub async fn find_gap(bucket: &TenantBucket, end: Option<KnownEnd>) -> Option<StorageError> {
        let end = end?;
        let log = Self::open(bucket.clone(), Priority::Commit).await.ok()?;
        log.record_known_end(end);
        let error = log.read_to_end(Priority::Commit).await.err()?;
        if !matches!(
            error,
            StorageError::LogGap { .. } | StorageError::Corrupt { .. }
        ) {
            return None;
        }
        if let Err(error) = log.store_proof().await {
            tracing::warn!(tenant = %bucket.tenant, %error, "cannot store the proof of lost records");
        }
        Some(error)
    }

    /// Like `record_proof`, unless `end` belongs to another log. The head is at or after the floor
    /// from which `end` was derived, if its manifest was read after that.
    pub fn record_known_end(&self, end: KnownEnd) {
        let is_same_log = {
            let state = &self.lock_head().state;
            (state.history.iter())
                .map(|ended| (ended.seal_position.epoch, ended.mark.epoch_nonce))
                .chain([(state.position.epoch, state.epoch_nonce)])
                .any(|epoch| epoch == end.floor_epoch)
        };
        if is_same_log {
            self.record_proof(end.position);
        }
    }
}
