//! Brings the copy of one tenant up to date, by one change of its manifest.
//!
//! The copy's floor is the source's last state, at a position far ahead of the source's log. So the
//! copy has no tail, and the records of its restore points can be copied in any order, since no reader
//! of the previous manifest looks at them. A cluster that starts on the copy finds no owner.

use futures::{TryStreamExt, future::OptionFuture};
use pagefill_format::{
    Discontinuity, Durability, EpochEnd, LogRecord, LogState, Manifest, Position, Seal, Slot,
    Successor, TenantLifecycle, TenantName,
};
use pagefill_store::Priority;

use super::{
    BucketCopy, CopyError,
    cutovers::has_new_tenant,
    lineage::{compute_floor, find_previous_position, is_continuation},
    objects::check_retention,
};
use crate::{
    Log, RestoreTarget, StorageError, TenantBucket, compaction::MIN_TAIL_LENGTH_HINT,
    deletion::apply_deletion, history::History, reachability::END_OF_LOG,
    replay::correct_timestamp, restore_plan::RestorePlan, rollback::record_discontinuity,
};

pub(super) struct TenantOutcome {
    pub is_changed: bool,
    pub has_pins: bool,
}

/// Returns the copy's manifest for a source whose log ends in `end`, with the layers of the source's floor.
fn build_manifest(source: &Manifest, end: &LogState) -> Result<Manifest, StorageError> {
    let mut state = end.clone();
    if source.lifecycle == TenantLifecycle::Active {
        state.apply(&LogRecord::Seal(Seal::new(Successor::Released)))?;
    }
    (state.position, state.unfenced_groups) = (compute_floor(source, end.position), Vec::new());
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

/// Returns the copy's manifest for a source that has no active tenant, or `None` if it has one.
async fn build_tombstone(source: &TenantBucket) -> Result<Option<Manifest>, StorageError> {
    let mut manifest = source.read_existing_manifest(Priority::Bulk).await?;
    if manifest.lifecycle == TenantLifecycle::Active {
        // A deletion is acknowledged once it is in the log, which is before its tombstone.
        let log = match Log::open_current(source.clone(), Priority::Bulk).await {
            Err(StorageError::TenantNotFound(_)) => return Ok(None),
            result => result?,
        };
        let state = log.lock_head().state.clone();
        // A newer manifest also sets `is_deleted`, without the log's last records.
        let current = source.read_existing_manifest(Priority::Bulk).await?;
        if !state.is_deleted || current.revision != manifest.revision {
            return Ok(None);
        }
        apply_deletion(&mut manifest, &state, &source.store);
    }
    build_manifest(&manifest, &manifest.state).map(Some)
}

impl BucketCopy {
    /// Returns whether the source has not changed since `copied` was written, in one listing of its log.
    async fn is_current(
        &self,
        source: &TenantBucket,
        copied: &Manifest,
    ) -> Result<bool, StorageError> {
        let last_point = copied.restore_points.last();
        let end = last_point.and_then(|point| Some(point.discontinuity?.previous_end));
        let last = end.and_then(|end| find_previous_position(&copied.state, end));
        let mut has_last_record = false;
        if let Some(end) = end {
            if copied.state.durability == Durability::Replicated
                && self.target == RestoreTarget::Latest
            {
                return Ok(false);
            }
            let mut pages = source.list_records(last.unwrap_or(end)..END_OF_LOG, Priority::Bulk);
            while let Some(records) = pages.try_next().await? {
                if records.iter().any(|(position, _)| *position >= end) {
                    return Ok(false);
                }
                has_last_record |= records.iter().any(|(position, _)| Some(*position) == last);
            }
        }
        // Records may have been collected, but then the manifest has changed.
        let manifest = source.read_existing_manifest(Priority::Bulk).await?;
        let end = end.filter(|_| manifest.lifecycle == TenantLifecycle::Active);
        let has_same_nonce = |end: &EpochEnd| end.mark.epoch_nonce == manifest.state.epoch_nonce;
        if end.is_some() && !copied.state.history.iter().any(has_same_nonce) {
            return Ok(false);
        }
        let end = end.unwrap_or(manifest.state.position);
        let has_lost_record = end > manifest.state.position && !has_last_record;
        Ok(compute_floor(&manifest, end) == copied.state.position && !has_lost_record)
    }

    /// Returns the copy's manifest for the source's last state, and the log and history of an active tenant.
    async fn read_source(
        &self,
        source: &TenantBucket,
    ) -> Result<(Manifest, Option<(Log, History)>), StorageError> {
        loop {
            match History::read_log(source, self.target).await {
                Ok((log, history)) => {
                    let head = log.lock_head();
                    let manifest = build_manifest(&head.manifest, &head.state)?;
                    drop(head);
                    return Ok((manifest, Some((log, history))));
                }
                Err(StorageError::TenantNotFound(_)) => {}
                Err(error) => return Err(error),
            }
            if let Some(manifest) = build_tombstone(source).await? {
                return Ok((manifest, None));
            }
        }
    }

    /// Replaces `copied` with `next`. Pins are the copy's own: a fork's copy may be older or newer
    /// than that of its source.
    async fn replace_copied_state(
        &self,
        destination: &TenantBucket,
        copied: &Manifest,
        next: &Manifest,
    ) -> Result<Manifest, StorageError> {
        let replace = |current: &mut Manifest| {
            // A write of an earlier attempt or writer has arrived since `copied` was read.
            if current.state != copied.state && current.state != next.state {
                return Err(destination.report_superseded());
            }
            let pins = std::mem::take(&mut current.pins);
            *current = Manifest {
                pins,
                ..next.clone()
            };
            Ok(())
        };
        self.update_copied_manifest(destination, replace).await
    }

    /// Returns the copy's next manifest, unless `copied` is current. It uploads the merged tail.
    async fn prepare_manifest(
        &self,
        source: &TenantBucket,
        destination: &TenantBucket,
        copied: &mut Manifest,
    ) -> Result<Option<Manifest>, StorageError> {
        let (manifest, history) = self.read_source(source).await?;
        if !is_continuation(&manifest.state, &copied.state) {
            return Err(CopyError::Diverged(source.tenant.clone()).into());
        }
        let (log, history) = history.unzip();
        let timeline = history.as_ref().map(|history| history.timeline.clone());
        let plan = history.map(|history| RestorePlan::new(history, self.target));
        let plan = OptionFuture::from(plan).await.transpose()?;
        if manifest.state.position == copied.state.position {
            return Ok(None);
        }
        let floor_epoch = manifest.state.position.epoch;
        if copied.lifecycle != TenantLifecycle::Active && copied.state.position.epoch < floor_epoch
        {
            // If the round stops, a cluster that starts on the copy begins this name's next tenant
            // after every record and layer that the round has written, or may still write.
            let mut reserved = copied.clone();
            reserved.state.position = Position {
                epoch: floor_epoch,
                slot: Slot::ZERO,
            };
            *copied = (self.replace_copied_state(destination, copied, &reserved)).await?;
        }
        // The request stays until a collection has deleted what this round releases or abandons.
        destination.request_sweep().await?;
        let Some(((plan, timeline), log)) = plan.zip(timeline).zip(log) else {
            return Ok(Some(manifest));
        };
        let last_point = copied.restore_points.last();
        let copied_end = last_point.and_then(|point| Some(point.discontinuity?.previous_end));
        (log.copy_opaque_keys(destination, copied_end.unwrap_or_default())).await?;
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
        manifest.state.timestamp_ms = correct_timestamp(
            timeline.timestamp_ms,
            self.source.get_time_bounds().latest_ms,
        );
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
        let mut copied = copied.unwrap_or_else(Manifest::new_tombstone);
        let manifest = match self.is_current(source, &copied).await? {
            true => None,
            false => {
                self.prepare_manifest(source, destination, &mut copied)
                    .await?
            }
        };
        let outcome = TenantOutcome {
            is_changed: manifest.is_some(),
            has_pins: !copied.pins.is_empty(),
        };
        let Some(manifest) = manifest else {
            return Ok(outcome);
        };
        if has_new_tenant(&manifest, &copied) {
            self.copy_cutover_claims(tenant).await?;
        }
        self.copy_layers(source, destination, &manifest, &copied)
            .await?;
        self.copy_records(source, destination, &manifest, &copied)
            .await?;
        check_retention(source, &manifest).await?;
        if manifest.lifecycle == TenantLifecycle::Active
            && copied.lifecycle != TenantLifecycle::Active
        {
            // The copy of a pending tenant is a tombstone with the same `first_epoch`.
            destination.register(manifest.state.position.epoch).await?;
        }
        (self.replace_copied_state(destination, &copied, &manifest)).await?;
        Ok(outcome)
    }
}
