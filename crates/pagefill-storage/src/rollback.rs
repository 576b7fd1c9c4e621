//! Restores a tenant in place.
//!
//! The restored state is a new transaction, so txids never decrease and the states that it replaces
//! stay restorable. The owner stages its layers in the manifest, and commits them by ending its epoch
//! with `Successor::Restored`. Whoever reads that seal first moves the manifest's floor past it.

use pagefill_format::{
    Discontinuity, Epoch, FormatError, LayerId, LogRecord, Manifest, PendingRestore, Position,
    RestorePoint, Successor, TenantLifecycle, Txid,
};
use pagefill_store::Priority;

use crate::{
    Log, RestoreTarget, StorageError,
    bucket::report_corruption,
    compaction::{MAX_MANIFEST_TRAILER_BYTES, MIN_TAIL_LENGTH_HINT},
    history::History,
    reachability::Reachability,
    replay::correct_timestamp,
    restore_plan::{MergedState, RestorePlan},
    retention::add_restore_point,
};

/// An earlier state of a tenant, which its owner has read and not yet made current.
pub struct PreparedRestore {
    epoch: Epoch,
    state: MergedState,
}

impl PreparedRestore {
    /// Reads the state at `target`, while the owner of `epoch` goes on committing.
    /// The head of `log` must hold every commit that was acknowledged before the call.
    ///
    /// If this or `stage` finds an object missing, the head's manifest may be out of date.
    pub async fn new(log: &Log, epoch: Epoch, target: RestoreTarget) -> Result<Self, StorageError> {
        let history = History {
            may_have_unshipped_tail: false,
            ..History::from_log(log)?
        };
        let plan = RestorePlan::new(history, target).await?;
        // This owner's collections spare the uploads of a later epoch.
        let state = plan.merge_commits(&log.bucket, epoch.next()).await?;
        Ok(Self { epoch, state })
    }

    pub fn get_source_txid(&self) -> Txid {
        self.state.txid
    }

    /// Stages the state in the manifest, and returns the successor of the seal that commits it.
    /// The head of `log` must hold the owner's last commit, and the seal must end the same epoch.
    pub async fn stage(self, log: &Log) -> Result<Successor, StorageError> {
        let (bucket, epoch, source_txid) = (&log.bucket, self.epoch, self.state.txid);
        let (txid, previous_ms) = match log.lock_head() {
            head if head.state.position.epoch == epoch => {
                (head.state.txid.next(), head.state.timestamp_ms)
            }
            _ => return Err(bucket.report_superseded()),
        };
        let stack = self.state.upload(txid).await?;
        // The retention of the replaced state starts at this time, so it must not step back.
        let previous_ms = correct_timestamp(previous_ms, bucket.store.get_time_bounds().latest_ms);
        let pending = PendingRestore {
            epoch,
            source_txid,
            timestamp_ms: bucket.store.get_event_time_ms().max(previous_ms),
            layers: stack.list_descriptors(),
        };
        let stage_layers = |manifest: &mut Manifest| {
            if manifest.writer_epoch > epoch || manifest.lifecycle != TenantLifecycle::Active {
                return Err(bucket.report_superseded());
            }
            let reused_ids = (pending.layers.iter())
                .filter(|layer| layer.origin.is_some() || layer.id.epoch <= epoch)
                .map(|layer| layer.id);
            Reachability::new(manifest).check_layers(bucket, reused_ids)?;
            // An earlier owner must not replace what the seal is about to commit.
            manifest.writer_epoch = epoch;
            manifest.pending_restore = Some(pending.clone());
            // Servers that have the tenant open do not read the boot pack again.
            for layer in &stack.layers {
                let is_known = manifest.layers.contains(&layer.descriptor)
                    || manifest
                        .trailers
                        .iter()
                        .any(|(id, _)| *id == layer.get_id());
                if !is_known && layer.trailer.len() <= MAX_MANIFEST_TRAILER_BYTES {
                    manifest
                        .trailers
                        .push((layer.get_id(), layer.trailer.clone()));
                }
            }
            Ok(())
        };
        tokio::try_join!(
            biased;
            bucket.update_manifest(stage_layers),
            bucket.write_boot_pack(&stack.layers),
        )?;
        Ok(Successor::Restored { txid })
    }
}

/// Makes the manifest's floor a restore point that replaying the log does not produce.
pub(crate) fn record_discontinuity(manifest: &mut Manifest, discontinuity: Discontinuity) {
    manifest.restore_points.push(RestorePoint {
        discontinuity: Some(discontinuity),
        ..manifest.get_floor_point()
    });
}

impl Log {
    /// Applies a seal that is in the bucket at `position`. If it commits a restore, the head moves
    /// past it by adopting a manifest that has the restored layers.
    pub(crate) async fn apply_seal(
        &self,
        position: Position,
        seal: LogRecord,
    ) -> Result<(), StorageError> {
        let state = match self.lock_head() {
            head if head.state.position == position && head.state.is_restored_by(&seal) => {
                Some(head.state.clone())
            }
            _ => None,
        };
        let Some(mut state) = state else {
            let is_retained =
                self.get_position() == position && self.verify_retention(position).await?;
            return self.apply_record(position, seal, is_retained).map(drop);
        };
        state.apply(&seal)?;
        let bucket = &self.bucket;
        let advance_floor = |manifest: &mut Manifest| {
            if manifest.state.position > position {
                return Err(bucket.report_superseded());
            }
            let pending = (manifest.pending_restore.take())
                .filter(|pending| pending.epoch == position.epoch)
                .ok_or_else(|| FormatError::malformed("seal", "its restore is not in the manifest"))
                .map_err(report_corruption(&bucket.format_record_key(position)))?;
            add_restore_point(manifest, pending.timestamp_ms);
            manifest.writer_epoch = state.position.epoch;
            manifest.state = state.clone();
            manifest.state.timestamp_ms = pending.timestamp_ms;
            let is_restored = |id: &LayerId| pending.layers.iter().any(|layer| layer.id == *id);
            manifest.trailers.retain(|(id, _)| is_restored(id));
            manifest.layers = pending.layers;
            manifest.tail_length_hint = MIN_TAIL_LENGTH_HINT;
            let discontinuity = Discontinuity {
                source_txid: pending.source_txid,
                previous_end: state.position,
            };
            record_discontinuity(manifest, discontinuity);
            Ok(())
        };
        match self.update_manifest(None, advance_floor).await {
            Ok(_) => Ok(()),
            Err(StorageError::Superseded(_)) => self.refresh_manifest(Priority::Commit).await,
            Err(error) => Err(error),
        }
    }
}
