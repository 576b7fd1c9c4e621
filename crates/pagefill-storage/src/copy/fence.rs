//! Keeps a former writer of a copy from changing it, however late its requests arrive.
//!
//! A writer checks its claim between each read of a manifest and its compare-and-swap. So whoever has
//! taken the claim away, and then changes a manifest, has fenced every earlier writer of that name.
//! A server does so in `TenantBucket::read_settled_manifest`.

use pagefill_format::Manifest;

use super::BucketCopy;
use crate::{StorageError, TenantBucket};

impl BucketCopy {
    /// Every change of a manifest in the copy passes through here. `change` is that of
    /// `TenantBucket::replace_manifest`, and is given a tombstone if there is no manifest.
    pub(super) async fn update_copied_manifest(
        &self,
        bucket: &TenantBucket,
        change: impl Fn(&mut Manifest) -> Result<(), StorageError>,
    ) -> Result<Manifest, StorageError> {
        let change = |manifest: Option<Manifest>| {
            let mut manifest = manifest.unwrap_or_else(Manifest::new_tombstone);
            change(&mut manifest).map(|()| manifest)
        };
        (bucket.replace_manifest_if(|| self.check_claim(), change)).await
    }
}
