//! Copies the cutover records, so that an undo in the copy never misses a copied tenant.
//!
//! A claim precedes the activation of its tenant. So a merge that starts after a tenant has been read
//! finds its claim, and the tenant's first manifest in the copy waits for such a merge.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use futures::{StreamExt, stream};
use pagefill_format::{FormatError, Manifest, TenantLifecycle, TenantName};
use pagefill_store::{ListEntry, Priority, StoreError};
use tokio::sync::{Mutex, MutexGuard};

use super::BucketCopy;
use crate::{
    StorageError,
    bucket::{report_corruption, retry_corrupt_read},
    cutover_record::{
        CUTOVER_RECORD_PREFIX, CutoverRecord, is_cutover_record_key, merge_cutover_record,
    },
    read_object,
};

/// The records share one key prefix, and so one rate limit.
const CUTOVER_RECORD_CONCURRENCY: usize = 128;

#[derive(Default)]
pub(super) struct CutoverMerges {
    started_count: AtomicU64,
    state: Mutex<MergeState>,
}

#[derive(Default)]
struct MergeState {
    /// The value of `started_count` during the last merge that has ended.
    sequence_number: u64,
    /// Why that merge ended before it had attempted every record.
    error: Option<StorageError>,
    /// Each attempted record, as listed before the attempt. A new claim increases its size.
    attempted_entries: BTreeMap<String, ListEntry>,
    failures: BTreeMap<String, MergeFailure>,
}

struct MergeFailure {
    error: StorageError,
    /// What the copy may lack. `None` if its record has been marked as incomplete.
    unmerged_record: Option<CutoverRecord>,
}

/// Returns whether `next` has an active or undeletable tenant that `copied` may lack.
pub(super) fn has_new_tenant(next: &Manifest, copied: &Manifest) -> bool {
    let is_same_tenant = copied.lifecycle == TenantLifecycle::Active
        && copied.state.first_epoch == next.state.first_epoch;
    let has_new_deletion = next.deleted_tenants.iter().any(|deleted| {
        (copied.deleted_tenants.iter()).all(|old| old.timeline.end != deleted.timeline.end)
    });
    !is_same_tenant && (next.lifecycle == TenantLifecycle::Active || has_new_deletion)
}

impl BucketCopy {
    /// Omits foreign objects. A second listing must confirm them, since a corrupt key looks the same.
    async fn list_cutover_records(&self) -> Result<Vec<ListEntry>, StorageError> {
        let list_entries = || self.source.list(CUTOVER_RECORD_PREFIX, Priority::Bulk);
        let (records, foreign_entries): (Vec<_>, Vec<_>) = (list_entries().await?.into_iter())
            .partition(|entry| is_cutover_record_key(&entry.key));
        if !foreign_entries.is_empty() {
            let mut confirmation = list_entries().await?;
            confirmation.retain(|entry| !is_cutover_record_key(&entry.key));
            if confirmation != foreign_entries {
                let cause = FormatError::malformed("listing", "two listings have different keys");
                return Err(report_corruption(CUTOVER_RECORD_PREFIX)(cause));
            }
        }
        Ok(records)
    }

    async fn copy_cutover_record(&self, key: &str) -> Result<Option<MergeFailure>, StorageError> {
        let (record, read_error) = match read_object(&self.source, key, Priority::Bulk).await {
            Ok(Some((record, _))) => (record, None),
            // Records are never deleted, so the listing has corrupted the key of another one.
            Ok(None) => {
                let cause =
                    FormatError::malformed("listing", "the listed cutover record does not exist");
                return Err(report_corruption(key)(cause));
            }
            Err(error) => (CutoverRecord::new_incomplete(), Some(error)),
        };
        match merge_cutover_record(&record, &self.destination, key, || self.check_claim()).await {
            Ok(()) => Ok(read_error.map(|error| MergeFailure {
                error,
                unmerged_record: None,
            })),
            Err(error @ StorageError::Copy(_)) => Err(error),
            Err(error) => Ok(Some(MergeFailure {
                error,
                unmerged_record: Some(record),
            })),
        }
    }

    async fn merge_changed_records(&self, state: &mut MergeState) -> Result<(), StorageError> {
        let mut entries = retry_corrupt_read(|| self.list_cutover_records()).await?;
        entries.retain(|entry| state.attempted_entries.get(&entry.key) != Some(entry));
        let mut results = stream::iter(entries)
            .map(|entry| async move { (self.copy_cutover_record(&entry.key).await, entry) })
            .buffer_unordered(CUTOVER_RECORD_CONCURRENCY);
        let mut timeout_count = 0;
        while let Some((result, entry)) = results.next().await {
            match result? {
                Some(failure) => {
                    // In an outage, each further batch of records would delay the round by a timeout.
                    if let StorageError::Store(StoreError::Unavailable { .. }) = failure.error {
                        timeout_count += 1;
                    }
                    if timeout_count == CUTOVER_RECORD_CONCURRENCY {
                        return Err(failure.error);
                    }
                    state.failures.insert(entry.key.clone(), failure)
                }
                None => state.failures.remove(&entry.key),
            };
            state.attempted_entries.insert(entry.key.clone(), entry);
        }
        Ok(())
    }

    /// Waits for a merge that starts after this call. Concurrent callers share it.
    async fn wait_for_merge(&self) -> Result<MutexGuard<'_, MergeState>, StorageError> {
        let merges = &self.cutover_merges;
        let earlier_count = merges.started_count.load(SeqCst);
        let mut state = merges.state.lock().await;
        if state.sequence_number <= earlier_count {
            let sequence_number = merges.started_count.fetch_add(1, SeqCst) + 1;
            state.error = self.merge_changed_records(&mut state).await.err();
            state.sequence_number = sequence_number;
        }
        state.error.clone().map_or(Ok(state), Err)
    }

    /// Reads and merges every record. One record fails it only after the others have been copied.
    pub(super) async fn copy_cutover_records(&self) -> Result<(), StorageError> {
        *self.cutover_merges.state.lock().await = MergeState::default();
        let state = self.wait_for_merge().await?;
        (state.failures.values().next()).map_or(Ok(()), |failure| Err(failure.error.clone()))
    }

    /// Ensures that each earlier claim of `tenant` is in the copy, or its record there is marked as incomplete.
    pub(super) async fn copy_cutover_claims(
        &self,
        tenant: &TenantName,
    ) -> Result<(), StorageError> {
        let state = self.wait_for_merge().await?;
        let failure = state.failures.values().find(|failure| {
            (failure.unmerged_record.as_ref()).is_some_and(|record| record.may_have_claim(tenant))
        });
        failure.map_or(Ok(()), |failure| Err(failure.error.clone()))
    }
}
