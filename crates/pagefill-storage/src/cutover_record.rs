//! Decides between the imports of a cutover and its undo.
//!
//! An import learns of a cutover through a replica, which can lag behind an undo by any time. So an
//! import claims the cutover here before it activates its tenant. An undo refuses later claims, and
//! then cancels the activations of the earlier ones.

use pagefill_format::{Epoch, FormatError, TenantName, envelope::Envelope};
use pagefill_store::{Priority, Store};
use serde::{Deserialize, Serialize};

use crate::{
    IncrementalImport, StorageError, TenantBucket, bucket::report_corruption, finish_deletion,
    read_object,
};

pub(crate) const CUTOVER_RECORD_PREFIX: &str = "cutovers";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct CutoverRecord {
    is_undone: bool,
    /// The tenant and the reservation of each import that may activate.
    claims: Vec<(TenantName, (Epoch, u64))>,
}

impl Envelope for CutoverRecord {
    const NAME: &'static str = "cutover record";
    const MAGIC: [u8; 4] = *b"PFCR";
    const VERSION: u8 = 1;
}

/// Applies `change` by compare-and-swap, unless the record says `is_undone`, and returns the result.
async fn update_record(
    store: &Store,
    cutover_id: u64,
    change: impl Fn(&mut CutoverRecord),
) -> Result<CutoverRecord, StorageError> {
    let key = format!("{CUTOVER_RECORD_PREFIX}/{cutover_id:016x}");
    // Writes are stopped meanwhile, so the first attempt assumes that there is no record.
    let (mut record, mut version) = (CutoverRecord::default(), None);
    while !record.is_undone {
        change(&mut record);
        let write = store.replace(&key, record.encode(), version.as_ref(), Priority::Commit);
        if write.await?.is_some() {
            break;
        }
        let (current, current_version) = read_object(store, &key, Priority::Commit).await?.unzip();
        (record, version) = (current.unwrap_or_default(), current_version);
    }
    Ok(record)
}

/// Adds the claims and the undo of the record at `key` in `source` to that in `destination`, which
/// never loses either. `check_claim` is awaited between the read and the compare-and-swap.
pub(crate) async fn merge_cutover_record<F: Future<Output = Result<(), StorageError>>>(
    source: &Store,
    destination: &Store,
    key: &str,
    check_claim: impl Fn() -> F,
) -> Result<(), StorageError> {
    let read_record = |store| read_object::<CutoverRecord>(store, key, Priority::Bulk);
    let Some((original, _)) = read_record(source).await? else {
        // Records are never deleted, so the listing has corrupted the key of another one.
        let cause = FormatError::malformed("listing", "the listed cutover record does not exist");
        return Err(report_corruption(key)(cause));
    };
    loop {
        let (copied, version) = read_record(destination).await?.unzip();
        let mut merged = copied.clone().unwrap_or_default();
        merged.is_undone |= original.is_undone;
        for claim in &original.claims {
            if !merged.claims.contains(claim) {
                merged.claims.push(claim.clone());
            }
        }
        if Some(&merged) == copied.as_ref() {
            return Ok(());
        }
        check_claim().await?;
        let write = destination.replace(key, merged.encode(), version.as_ref(), Priority::Commit);
        if write.await?.is_some() {
            return Ok(());
        }
    }
}

impl IncrementalImport {
    /// Returns whether this import may activate its tenant with the state at `cutover_id`.
    pub async fn claim_cutover(&self, cutover_id: u64) -> Result<bool, StorageError> {
        let claim = (self.get_tenant().clone(), self.get_reservation());
        let add_claim = |record: &mut CutoverRecord| {
            if !record.claims.contains(&claim) {
                record.claims.push(claim.clone());
            }
        };
        let record = update_record(&self.bucket.store, cutover_id, add_claim).await?;
        Ok(!record.is_undone)
    }
}

/// Ensures that the import with `reservation` activates no tenant from now on. Returns whether the
/// tenant exists.
pub async fn undo_activation(
    bucket: &TenantBucket,
    reservation: (Epoch, u64),
) -> Result<bool, StorageError> {
    match IncrementalImport::cancel_activation(bucket, reservation).await {
        Ok(_) | Err(StorageError::TenantExists(_)) => {}
        Err(error) => return Err(error),
    }
    // This also finds the tenant after an undeletion, which changes its first epoch.
    Ok(!finish_deletion(bucket).await?)
}

/// Ensures that no import activates a tenant from `cutover_id` from now on. Returns the tenants of
/// earlier claims that exist.
pub async fn undo_cutover(store: &Store, cutover_id: u64) -> Result<Vec<TenantName>, StorageError> {
    let record = update_record(store, cutover_id, |record| record.is_undone = true).await?;
    let mut existing_tenants = Vec::new();
    for (tenant, reservation) in record.claims {
        if undo_activation(&TenantBucket::new(store, &tenant), reservation).await? {
            existing_tenants.push(tenant);
        }
    }
    Ok(existing_tenants)
}
