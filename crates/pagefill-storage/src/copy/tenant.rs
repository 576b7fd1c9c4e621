//! Brings the copy of one tenant up to date, by one change of its manifest.
//!
//! The copy's floor is the source's last state, at a position far ahead of the source's log. So the
//! copy has no tail, and the records of its restore points can be copied in any order, since no reader
//! of the previous manifest looks at them. A cluster that starts on the copy finds no owner.

use pagefill_format::{
    Discontinuity, Durability, EpochEnd, LogRecord, LogState, Manifest, Position, Seal, Slot,
    Successor, TenantLifecycle, TenantName,
};
use pagefill_store::Priority;

use super::{BucketCopy, CopyError, objects::check_retention};
use crate::{
    Log, RestoreTarget, StorageError, TenantBucket,
    compaction::MIN_TAIL_LENGTH_HINT,
    deletion::{needs_later_sweep, unregister_tenant},
    history::History,
    replay::correct_timestamp,
    restore_plan::RestorePlan,
    rollback::record_discontinuity,
};

/// More than the number of epochs through which a source passes between two rounds.
const EPOCH_OFFSET: u64 = 100_000;

pub(super) struct TenantOutcome {
    pub is_changed: bool,
    pub has_pins: bool,
}

/// Returns the copy's floor for a source whose log ends at `end`. It increases with every change of
/// the source, so it also identifies what has been copied.
fn compute_floor(source: &Manifest, end: Position) -> Position {
    Position {
        epoch: end.epoch + EPOCH_OFFSET,
        slot: Slot::new(source.revision) + end.slot.get(),
    }
}

/// Returns the copy's manifest for a source whose log ends in `end`, with the layers of the source's floor.
fn build_manifest(source: &Manifest, end: &LogState) -> Result<Manifest, StorageError> {
    let mut state = end.clone();
    if source.lifecycle == TenantLifecycle::Active {
        state.apply(&LogRecord::Seal(Seal::new(Successor::Released)))?;
    }
    (state.position, state.unsettled) = (compute_floor(source, end.position), Vec::new());
    Ok(Manifest {
        writer_epoch: state.position.epoch,
        lifecycle: match source.lifecycle {
            TenantLifecycle::Pending => TenantLifecycle::Deleted,
            lifecycle => lifecycle,
        },
        state,
        // The layers of an unfinished import are no backup.
        layers: match source.lifecycle {
            TenantLifecycle::Active => source.layers.clone(),
            _ => Vec::new(),
        },
        trailers: Vec::new(),
        tail_length_hint: MIN_TAIL_LENGTH_HINT,
        pins: Vec::new(),
        pending_restore: None,
        ..source.clone()
    })
}

/// Returns false if the source has gone back, or is another bucket's tenant of the same name.
fn is_continuation(next: &LogState, copied: &LogState) -> bool {
    let is_diverged = copied.history.back().is_some_and(|last| {
        next.history.iter().any(|end| {
            end.seal_position.epoch == last.seal_position.epoch
                && end.mark.epoch_nonce != last.mark.epoch_nonce
        })
    });
    next.position >= copied.position && !is_diverged
}

impl BucketCopy {
    /// Returns whether the source has not changed since `copied` was written, in one read of its log.
    async fn is_current(
        &self,
        source: &TenantBucket,
        copied: &Manifest,
    ) -> Result<bool, StorageError> {
        let last_point = copied.restore_points.last();
        let end = last_point.and_then(|point| Some(point.discontinuity?.previous_end));
        if let Some(end) = end {
            let may_have_tail = copied.state.durability == Durability::Replicated
                && self.target == RestoreTarget::Latest;
            if may_have_tail
                || Log::read_record(source, end, Priority::Bulk)
                    .await?
                    .is_some()
            {
                return Ok(false);
            }
        }
        // The slot may have been collected, but then the manifest has changed.
        let manifest = source.read_existing_manifest(Priority::Bulk).await?;
        let end = end.filter(|_| manifest.lifecycle == TenantLifecycle::Active);
        let has_same_nonce = |end: &EpochEnd| end.mark.epoch_nonce == manifest.state.epoch_nonce;
        if end.is_some() && !copied.state.history.iter().any(has_same_nonce) {
            return Ok(false);
        }
        Ok(
            compute_floor(&manifest, end.unwrap_or(manifest.state.position))
                == copied.state.position,
        )
    }

    /// Returns the copy's next manifest, unless `copied` is current. It uploads the merged tail.
    async fn prepare_manifest(
        &self,
        source: &TenantBucket,
        destination: &TenantBucket,
        copied: &Manifest,
    ) -> Result<Option<Manifest>, StorageError> {
        let (manifest, history) = match History::read_log(source, self.target).await {
            Ok((log, history)) => {
                let head = log.lock_head();
                (build_manifest(&head.manifest, &head.state)?, Some(history))
            }
            Err(StorageError::TenantNotFound(_)) => {
                let manifest = source.read_existing_manifest(Priority::Bulk).await?;
                if manifest.lifecycle == TenantLifecycle::Active {
                    // A deletion or a creation is in progress, and the next round copies its result.
                    return Ok(None);
                }
                (build_manifest(&manifest, &manifest.state)?, None)
            }
            Err(error) => return Err(error),
        };
        if !is_continuation(&manifest.state, &copied.state) {
            return Err(CopyError::Diverged(source.tenant.clone()).into());
        }
        let Some(history) = history else {
            return Ok(Some(manifest).filter(|new| new.state.position != copied.state.position));
        };
        let timeline = history.timeline.clone();
        let plan = RestorePlan::new(history, self.target).await?;
        if manifest.state.position == copied.state.position {
            return Ok(None);
        }
        let state = plan
            .merge_commits(destination, manifest.writer_epoch)
            .await?;
        let stack = state.upload(timeline.txid).await?;
        self.check_claim().await?;
        destination.write_boot_pack(&stack.layers).await?;
        let mut manifest = Manifest {
            layers: stack.list_descriptors(),
            restore_points: timeline.restore_points,
            ..manifest
        };
        manifest.state.timestamp_ms =
            correct_timestamp(timeline.timestamp_ms, self.source.get_unix_time_ms());
        let discontinuity = Discontinuity {
            source_txid: timeline.txid,
            previous_end: timeline.end,
        };
        record_discontinuity(&mut manifest, discontinuity);
        Ok(Some(manifest))
    }

    pub(super) async fn copy_tenant(
        &self,
        tenant: &TenantName,
    ) -> Result<TenantOutcome, StorageError> {
        let source = &TenantBucket::new(&self.source, tenant);
        let destination = &TenantBucket::new(&self.destination, tenant);
        let copied = destination.read_manifest(Priority::Bulk).await?;
        let copied = copied.unwrap_or_else(Manifest::new_tombstone);
        let manifest = match self.is_current(source, &copied).await? {
            true => None,
            false => self.prepare_manifest(source, destination, &copied).await?,
        };
        let outcome = TenantOutcome {
            is_changed: manifest.is_some(),
            has_pins: !copied.pins.is_empty(),
        };
        let Some(manifest) = manifest else {
            return Ok(outcome);
        };
        tokio::try_join!(
            biased;
            self.copy_layers(source, destination, &manifest, &copied),
            self.copy_records(source, destination, &manifest, &copied),
        )?;
        check_retention(source, &manifest).await?;
        let is_active = manifest.lifecycle == TenantLifecycle::Active;
        if !is_active || needs_later_sweep(&manifest) {
            destination.request_sweep().await?;
        }
        if is_active && copied.lifecycle != TenantLifecycle::Active {
            destination.register().await?;
        }
        self.check_claim().await?;
        // Pins are the copy's own: a fork's copy may be older or newer than that of its source.
        let keep_pins = |current: Option<Manifest>| {
            Ok(Manifest {
                pins: current.map(|current| current.pins).unwrap_or_default(),
                ..manifest.clone()
            })
        };
        destination.replace_manifest(keep_pins).await?;
        if !is_active {
            unregister_tenant(destination).await?;
        }
        Ok(outcome)
    }
}
