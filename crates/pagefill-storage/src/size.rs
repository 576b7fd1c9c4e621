//! The size of a tenant's database and of its backup.

use std::collections::HashMap;

use pagefill_format::{LayerDescriptor, Manifest, TenantLifecycle};
use pagefill_store::Priority;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{LogHead, StorageError, TenantBucket};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TenantSize {
    /// The size of the database file, to which the quota applies.
    pub database_bytes: u64,
    pub size_quota_bytes: Option<u64>,
    /// The size in the bucket of the current layers.
    pub stored_bytes: u64,
    /// The size of the layers that only earlier states need.
    pub history_bytes: u64,
}

impl TenantSize {
    fn from_manifest(manifest: &Manifest) -> Self {
        let mut history: HashMap<_, _> = (manifest.iter_retained_layers())
            .map(|layer| (layer.id, layer.length))
            .collect();
        for layer in &manifest.layers {
            history.remove(&layer.id);
        }
        let get_page_count = |layer: &LayerDescriptor| layer.database_page_count;
        let page_count = manifest.layers.last().map_or(0, get_page_count);
        Self {
            database_bytes: manifest.page_size.to_byte_count(page_count),
            size_quota_bytes: manifest.size_quota_bytes,
            stored_bytes: manifest.layers.iter().map(|layer| layer.length).sum(),
            history_bytes: history.values().sum(),
        }
    }

    pub fn from_head(head: &LogHead) -> Self {
        let stack = &head.stack;
        Self {
            database_bytes: stack.page_size.to_byte_count(stack.get_page_count()),
            stored_bytes: stack.get_stored_bytes(),
            ..Self::from_manifest(&head.manifest)
        }
    }

    /// Returns the size as of the last compaction, in one request, or `None` if the tenant does not exist.
    pub async fn read(bucket: &TenantBucket) -> Result<Option<Self>, StorageError> {
        let manifest = bucket.read_manifest(Priority::Bulk).await?;
        Ok(manifest
            .filter(|manifest| manifest.lifecycle == TenantLifecycle::Active)
            .map(|manifest| Self::from_manifest(&manifest)))
    }
}
