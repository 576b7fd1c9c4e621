//! Settles a creation whose activation may still be in flight.
//!
//! An activation is a compare-and-swap of the pending manifest, which the store can apply after its
//! creator has failed. Any other change of the manifest fences it, and a running creator repeats it.

use std::time::Duration;

use pagefill_format::{Manifest, TenantLifecycle, envelope::Envelope};
use pagefill_store::{Priority, Version};
use tokio::time::{Instant, sleep};

use crate::{StorageError, TenantBucket, incremental_import::has_checkpoint};

/// A reader fences a pending manifest that has not changed for this long. The delay keeps readers
/// from failing every compare-and-swap of a running creator.
const FENCE_DELAY: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl TenantBucket {
    async fn may_be_activating(
        &self,
        manifest: &Manifest,
        priority: Priority,
    ) -> Result<bool, StorageError> {
        if !has_checkpoint(manifest) {
            return Ok(manifest.lifecycle == TenantLifecycle::Pending);
        }
        // An import can be pending for days, and registers the tenant just before it activates it.
        Ok((self
            .store
            .get(&self.format_registry_key(), priority)
            .await?)
            .is_some())
    }

    /// Like `read_active_manifest`. After `TenantNotFound`, no activation that was sent before this
    /// call can be applied.
    pub(crate) async fn read_settled_manifest(
        &self,
        priority: Priority,
    ) -> Result<(Manifest, Version), StorageError> {
        let key = self.format_key("manifest");
        let mut first_read = None;
        while let Some((mut manifest, version)) =
            self.read_object::<Manifest>(&key, priority).await?
        {
            if manifest.lifecycle == TenantLifecycle::Active {
                return Ok((manifest, version));
            }
            let (first_revision, read_at) =
                *first_read.get_or_insert((manifest.revision, Instant::now()));
            if manifest.revision != first_revision
                || !self.may_be_activating(&manifest, priority).await?
            {
                break;
            }
            if read_at.elapsed() >= FENCE_DELAY {
                manifest.revision += 1;
                let fence = (self.store).replace(&key, manifest.encode(), Some(&version), priority);
                if fence.await?.is_some() {
                    break;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
        Err(StorageError::TenantNotFound(self.tenant.clone()))
    }
}
