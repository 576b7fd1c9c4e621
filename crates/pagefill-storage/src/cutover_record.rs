//! Decides between the imports of a cutover and its undo.
//!
//! An import learns of a cutover through a replica, which can lag behind an undo by any time. So an
//! import claims the cutover here before it activates its tenant. An undo refuses later claims, and
//! then cancels the activations of the earlier ones.

use pagefill_format::{Epoch, TenantName, envelope::Envelope};
use pagefill_store::{Priority, Store};
use serde::{Deserialize, Serialize};

use crate::{
    CopyError, IncrementalImport, StorageError, TenantBucket, finish_deletion, read_object,
};

pub(crate) const CUTOVER_RECORD_PREFIX: &str = "cutovers";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CutoverRecord {
    is_undone: bool,
    /// The tenant and the reservation of each import that may activate.
    claims: Vec<(TenantName, (Epoch, u64))>,
    /// Set in a copy whose source's record was unreadable, so that claims or the undo may be missing.
    /// Each failure has a new nonce, which fences a late write of an earlier merge.
    incomplete_nonce: Option<u64>,
}

impl CutoverRecord {
    pub fn new_incomplete() -> Self {
        Self {
            incomplete_nonce: Some(fastrand::u64(..)),
            ..Self::default()
        }
    }

    pub fn may_have_claim(&self, tenant: &TenantName) -> bool {
        self.incomplete_nonce.is_some() || self.claims.iter().any(|(name, _)| name == tenant)
    }

    fn check_completeness(&self, cutover_id: u64) -> Result<(), CopyError> {
        match self.incomplete_nonce {
            Some(_) => Err(CopyError::IncompleteCutoverRecord(cutover_id)),
            None => Ok(()),
        }
    }
}

fn format_record_key(cutover_id: u64) -> String {
    format!("{CUTOVER_RECORD_PREFIX}/{cutover_id:016x}")
}

pub(crate) fn is_cutover_record_key(key: &str) -> bool {
    (key.rsplit_once('/')
        .and_then(|(_, name)| u64::from_str_radix(name, 16).ok()))
    .is_some_and(|cutover_id| format_record_key(cutover_id) == key)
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
    let key = format_record_key(cutover_id);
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

/// Adds the claims and the undo of `original` to the record at `key` in `destination`, which
/// never loses either. `check_claim` is awaited between the read and the compare-and-swap.
pub(crate) async fn merge_cutover_record<F: Future<Output = Result<(), StorageError>>>(
    original: &CutoverRecord,
    destination: &Store,
    key: &str,
    check_claim: impl Fn() -> F,
) -> Result<(), StorageError> {
    loop {
        let read_result = read_object::<CutoverRecord>(destination, key, Priority::Bulk).await;
        // After a failed read, the write succeeds only if the record is absent.
        let (copied, version) = read_result.clone().unwrap_or_default().unzip();
        let mut merged = copied.clone().unwrap_or_default();
        merged.is_undone |= original.is_undone;
        merged.incomplete_nonce = original.incomplete_nonce;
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
        read_result?;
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
        if !record.is_undone {
            record.check_completeness(cutover_id)?;
        }
        Ok(!record.is_undone)
    }
}

/// `copy` omits this object, so it exists only in the store that the follower uses.
fn format_follower_key(token: u64) -> String {
    format!("followers/{token:016x}")
}

/// Creates the objects by which an undo recognizes the follower's store and its copies.
pub async fn register_cutover_token(store: &Store, token: u64) -> Result<(), StorageError> {
    (store.put(
        &format_follower_key(token),
        Default::default(),
        Priority::Commit,
    ))
    .await?;
    update_record(store, token, |_| {}).await.map(drop)
}

/// How a store is related to the follower of a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenRegistration {
    Absent,
    /// The store began as a copy of the follower's, for a recovery or a rehearsal.
    Copied,
    Original,
}

pub async fn read_token_registration(
    store: &Store,
    token: u64,
) -> Result<TokenRegistration, StorageError> {
    if read_record(store, token).await?.is_none() {
        return Ok(TokenRegistration::Absent);
    }
    let follower = (store.get(&format_follower_key(token), Priority::Commit)).await?;
    Ok(follower.map_or(TokenRegistration::Copied, |_| TokenRegistration::Original))
}

async fn read_record(store: &Store, id: u64) -> Result<Option<CutoverRecord>, StorageError> {
    let record = read_object(store, &format_record_key(id), Priority::Commit).await?;
    Ok(record.map(|(record, _)| record))
}

/// Returns whether an import of `cutover_id` is known to have created the present tenant.
pub async fn is_created_by_cutover(
    bucket: &TenantBucket,
    cutover_id: u64,
) -> Result<bool, StorageError> {
    let record = read_record(&bucket.store, cutover_id).await?;
    for (tenant, reservation) in record.unwrap_or_default().claims {
        if tenant == bucket.tenant && IncrementalImport::is_creator(bucket, reservation).await? {
            return Ok(true);
        }
    }
    Ok(false)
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

/// Ensures that no import activates a tenant from `cutover_ids` from now on. Returns the tenants of
/// earlier claims that exist. Fails if there is none, but a record may lack claims.
pub async fn undo_cutover(
    store: &Store,
    cutover_ids: &[u64],
) -> Result<Vec<TenantName>, StorageError> {
    let (mut existing_tenants, mut completeness) = (Vec::new(), Ok(()));
    for &cutover_id in cutover_ids {
        let record = update_record(store, cutover_id, |record| record.is_undone = true).await?;
        completeness = completeness.and(record.check_completeness(cutover_id));
        for (tenant, reservation) in record.claims {
            if undo_activation(&TenantBucket::new(store, &tenant), reservation).await? {
                existing_tenants.push(tenant);
            }
        }
    }
    if existing_tenants.is_empty() {
        completeness?;
    }
    Ok(existing_tenants)
}
