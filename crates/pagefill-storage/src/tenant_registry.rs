//! The listing of tenants below `tenants/`.
//!
//! A request to delete a key can arrive at any later time. So the key of an entry includes an epoch
//! of its tenant, and no later tenant of the name uses a key whose deletion has been requested.

use futures::TryStreamExt;
use pagefill_format::{Epoch, Manifest, TenantName};
use pagefill_store::{Priority, Store};

use crate::{StorageError, TenantBucket};

const REGISTRY_PREFIX: &str = "tenants/";

fn format_entry_key(tenant: &TenantName, epoch: Epoch) -> String {
    match epoch {
        Epoch::ZERO => format!("{REGISTRY_PREFIX}{tenant}"),
        _ => format!("{REGISTRY_PREFIX}{tenant},{epoch}"),
    }
}

fn parse_entry_key(key: &str) -> Option<(TenantName, Epoch)> {
    let entry = key.strip_prefix(REGISTRY_PREFIX)?;
    let (name, epoch) = entry.split_once(',').unwrap_or((entry, "0"));
    Some((name.parse().ok()?, epoch.parse().ok()?))
}

/// Lists the tenants that were created and not deleted.
pub async fn list_registered_tenants(store: &Store) -> Result<Vec<TenantName>, StorageError> {
    list_registered_page(store, None, usize::MAX).await
}

/// Like `list_registered_tenants`, for the first `limit` names after `after`.
pub(crate) async fn list_registered_page(
    store: &Store,
    after: Option<&TenantName>,
    limit: usize,
) -> Result<Vec<TenantName>, StorageError> {
    let start_key = after.map(|name| format_entry_key(name, Epoch::ZERO));
    let mut pages = store.list_pages(REGISTRY_PREFIX, start_key.as_deref(), Priority::Commit);
    let mut tenants = Vec::new();
    while tenants.len() < limit
        && let Some(page) = pages.try_next().await?
    {
        for (name, _) in page.iter().filter_map(|entry| parse_entry_key(&entry.key)) {
            // A comma sorts before every character of a name, so the entries of one name are adjacent.
            if tenants.last().or(after) != Some(&name) {
                tenants.push(name);
            }
        }
    }
    tenants.truncate(limit);
    Ok(tenants)
}

impl TenantBucket {
    /// Adds the tenant to the listing. `epoch` is later than those of the name's earlier tenants.
    pub(crate) async fn register(&self, epoch: Epoch) -> Result<(), StorageError> {
        let key = format_entry_key(&self.tenant, epoch);
        Ok((self.store.put(&key, Default::default(), Priority::Commit)).await?)
    }

    /// Returns the keys of the entries of all tenants that `tombstone` has ended.
    pub(crate) async fn list_ended_entry_keys(
        &self,
        tombstone: &Manifest,
    ) -> Result<Vec<String>, StorageError> {
        let first_key = format_entry_key(&self.tenant, Epoch::ZERO);
        let mut pages =
            (self.store).list_pages(REGISTRY_PREFIX, Some(&first_key), Priority::Commit);
        let mut keys = vec![first_key];
        while let Some(page) = pages.try_next().await? {
            for entry in page {
                match parse_entry_key(&entry.key) {
                    Some((name, _)) if name != self.tenant => return Ok(keys),
                    Some((_, epoch)) if epoch <= tombstone.state.position.epoch => {
                        keys.push(entry.key)
                    }
                    _ => {}
                }
            }
        }
        Ok(keys)
    }
}
