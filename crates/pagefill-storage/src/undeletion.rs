//! Brings back a deleted tenant with its restore points.

use pagefill_format::{DeletedTenant, Discontinuity, Epoch, Manifest, TenantLifecycle, Txid};
use pagefill_store::Priority;

use crate::{
    BackupReport, InitialSettings, RestoreTarget, StorageError, TenantBucket,
    creation::create_tenant, finish_deletion, history::History, replay::correct_timestamp,
    restore_plan::RestorePlan, rollback::record_discontinuity,
};

/// Returns the index of the deleted tenant that `epoch` identifies, or else of the last.
fn find_deleted_tenant(
    bucket: &TenantBucket,
    deleted_tenants: &[DeletedTenant],
    epoch: Option<Epoch>,
) -> Result<usize, StorageError> {
    (deleted_tenants.iter())
        .rposition(|deleted| epoch.is_none_or(|epoch| epoch == deleted.timeline.end.epoch))
        .ok_or_else(|| StorageError::DeletedTenantNotFound {
            tenant: bucket.tenant.clone(),
            epoch,
        })
}

/// Returns whether the name is reserved for the undeletion of a tenant that has been purged or has
/// expired. Its uploads are copies of that tenant's last commits.
pub(crate) fn is_orphaned_undeletion(manifest: &Manifest) -> bool {
    let txid = manifest.state.restored_txid;
    manifest.lifecycle == TenantLifecycle::Pending
        && txid != Txid::ZERO
        && (manifest.deleted_tenants.iter()).all(|deleted| deleted.timeline.txid != txid)
}

/// Undeletes the tenant of this name that `epoch` identifies, or else the one deleted last.
/// The name must not be in use.
pub async fn undelete_tenant(
    bucket: &TenantBucket,
    epoch: Option<Epoch>,
) -> Result<BackupReport, StorageError> {
    if !finish_deletion(bucket).await? {
        return Err(StorageError::TenantExists(bucket.tenant.clone()));
    }
    let read_history = async |epoch| {
        let manifest = bucket.read_manifest(Priority::Commit).await?;
        let manifest = manifest.unwrap_or_else(Manifest::new_tombstone);
        let index = find_deleted_tenant(bucket, &manifest.deleted_tenants, epoch)?;
        let deleted = &manifest.deleted_tenants[index];
        Ok::<_, StorageError>(History::from_deleted(bucket, &manifest, deleted))
    };
    let history = &read_history(epoch).await?;
    let epoch = Some(history.timeline.end.epoch);
    let build_layers = |first_epoch| async move {
        let mark_reservation = |manifest: &mut Manifest| {
            find_deleted_tenant(bucket, &manifest.deleted_tenants, epoch)?;
            // The activation reports a reservation that another creation has taken.
            if manifest.state.first_epoch == first_epoch {
                manifest.state.restored_txid = history.timeline.txid;
            }
            Ok(())
        };
        let plan = RestorePlan::new(history.clone(), RestoreTarget::Latest);
        let (plan, _) = tokio::try_join!(biased; plan, bucket.update_manifest(mark_reservation))?;
        let state = plan.merge_commits(bucket, first_epoch).await?;
        state.upload(history.timeline.txid).await
    };
    // While the entry exists it retains its last restore point and the log after it.
    let adopt_timeline = |manifest: &mut Manifest| {
        let index = find_deleted_tenant(bucket, &manifest.deleted_tenants, epoch)?;
        let deleted = manifest.deleted_tenants.remove(index);
        if index < manifest.deleted_tenants.len() {
            // The manifest has the settings of the tenant that was deleted last.
            InitialSettings::default().apply_to_manifest(manifest)?;
        }
        let state = &mut manifest.state;
        state.restored_txid = Txid::ZERO;
        state.durability = deleted.durability;
        let latest_ms = bucket.store.get_time_bounds().latest_ms;
        state.timestamp_ms = correct_timestamp(deleted.timeline.timestamp_ms, latest_ms);
        manifest.tokens_valid_from_ms = deleted.tokens_valid_from_ms;
        manifest.size_quota_bytes = deleted.size_quota_bytes;
        manifest.restore_points = deleted.timeline.restore_points;
        let discontinuity = Discontinuity {
            source_txid: deleted.timeline.txid,
            previous_end: deleted.timeline.end,
        };
        record_discontinuity(manifest, discontinuity);
        Ok(())
    };
    let created = create_tenant(bucket, build_layers, adopt_timeline).await?;
    Ok(created.withdraw_sweep_request().await)
}
