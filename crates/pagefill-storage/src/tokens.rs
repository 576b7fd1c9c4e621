//! The time before which a tenant's tokens are revoked, and the dates of new ones.

use std::time::Duration;

use pagefill_format::{Manifest, TenantLifecycle};
use pagefill_store::{Priority, Store};

use crate::{StorageError, TenantBucket, finish_deletion};

/// A token from further in the future is refused, since a revocation would not cover it.
pub const MAX_ISSUER_CLOCK_SKEW: Duration = Duration::from_secs(2);
/// S3 refuses the requests of a host whose clock is further off, so one of the two clocks is wrong.
pub const MAX_STORE_CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);

/// Returns `time_ms`, or `bound_ms` if that is earlier by over `MAX_STORE_CLOCK_SKEW`.
fn correct_future_time_ms(time_ms: u64, bound_ms: u64) -> u64 {
    match Duration::from_millis(time_ms.saturating_sub(bound_ms)) > MAX_STORE_CLOCK_SKEW {
        true => bound_ms,
        false => time_ms,
    }
}

/// Returns a time after the date of every token that has been issued by now, whichever clock is correct.
fn compute_token_bound_ms(store: &Store) -> u64 {
    store.get_time_bounds().latest_ms + MAX_ISSUER_CLOCK_SKEW.as_millis() as u64 + 1
}

/// Returns `tokens_valid_from_ms` for the tenant that follows `previous`. A time that is far ahead
/// of both clocks comes from a deletion under a wrong one, and would refuse every new token.
pub(crate) fn inherit_revocation_time_ms(previous: &Manifest, store: &Store) -> u64 {
    match previous.tokens_valid_from_ms {
        u64::MAX => store.get_unix_time_ms(),
        time_ms => correct_future_time_ms(time_ms, compute_token_bound_ms(store)),
    }
}

/// Returns once a token that is dated now is not before `valid_from_ms`, or after a few seconds.
pub(crate) async fn wait_for_token_validity(store: &Store, valid_from_ms: u64) {
    let delay_ms = valid_from_ms.saturating_sub(store.get_time_bounds().earliest_ms);
    if delay_ms > 0 {
        tokio::time::sleep(Duration::from_millis(delay_ms).min(2 * MAX_ISSUER_CLOCK_SKEW)).await;
    }
}

/// Returns a time after the date of every token that is accepted or has been issued by now.
pub(crate) fn compute_revocation_time_ms(manifest: &Manifest, store: &Store) -> u64 {
    compute_token_bound_ms(store).max(manifest.tokens_valid_from_ms.saturating_add(1))
}

impl TenantBucket {
    /// Refuses the tokens that were issued before `issued_before_ms`, by default all, and returns that
    /// time. If the name is not in use, that applies to its deleted tenants.
    pub async fn revoke_tokens(&self, issued_before_ms: Option<u64>) -> Result<u64, StorageError> {
        let revoke = |manifest: &mut Manifest| {
            let time_ms = issued_before_ms
                .unwrap_or_else(|| compute_revocation_time_ms(manifest, &self.store));
            if manifest.lifecycle != TenantLifecycle::Active {
                if manifest.deleted_tenants.is_empty() {
                    return Err(StorageError::TenantNotFound(self.tenant.clone()));
                }
                for deleted in &mut manifest.deleted_tenants {
                    deleted.tokens_valid_from_ms = deleted.tokens_valid_from_ms.max(time_ms);
                }
            }
            manifest.tokens_valid_from_ms = manifest.tokens_valid_from_ms.max(time_ms);
            Ok(())
        };
        let manifest = self.update_manifest(revoke).await?;
        Ok(issued_before_ms.unwrap_or(manifest.tokens_valid_from_ms))
    }

    /// Returns the date for a new token. No earlier revocation covers it, even one by a server whose
    /// clock is ahead, and the tenant's deletion does, however late its tombstone arrives.
    pub async fn read_token_issue_time_ms(&self) -> Result<u64, StorageError> {
        // A token that is dated far ahead would escape later revocations.
        let earliest_ms = self.store.get_time_bounds().earliest_ms;
        let now_ms = correct_future_time_ms(self.store.get_unix_time_ms(), earliest_ms);
        let key = self.format_deletion_key();
        let read_sweep_request = async { Ok(self.store.get(&key, Priority::Commit).await?) };
        let read_manifest = self.read_active_manifest(Priority::Commit);
        let (sweep_request, (manifest, _)) =
            tokio::try_join!(biased; read_sweep_request, read_manifest)?;
        // A deletion requests a sweep, then seals the log, and only then dates its revocation.
        if sweep_request.is_some() && finish_deletion(self).await? {
            return Err(StorageError::TenantNotFound(self.tenant.clone()));
        }
        // The name's next tenant would inherit an earlier time, and so accept a token of this date.
        let valid_from_ms = manifest.tokens_valid_from_ms;
        if inherit_revocation_time_ms(&manifest, &self.store) < valid_from_ms {
            return Err(StorageError::FutureRevocation {
                tenant: self.tenant.clone(),
                valid_from_ms,
            });
        }
        Ok(now_ms.max(valid_from_ms))
    }

    /// Returns once a token that is dated now is not revoked, as it is for a moment after a deletion.
    pub async fn wait_for_revocation_time(&self) {
        match self.read_existing_manifest(Priority::Commit).await {
            Ok(manifest) => {
                wait_for_token_validity(&self.store, manifest.tokens_valid_from_ms).await
            }
            Err(_) => tokio::time::sleep(MAX_ISSUER_CLOCK_SKEW).await,
        }
    }
}
