//! Rolling upgrades.
//!
//! Two peers exchange messages in the highest version that both support. Objects are written in the
//! cluster's *write version*, which rises once every registered server supports a higher one.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use derive_new::new;
use pagefill_store::{Priority, Store, Version};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    error::{ErrorKind, RequestError, StartError},
    membership::{records::Listing, registry::Registry},
    process::Process,
    version::{VersionError, VersionRange},
};

const KEY: &str = "cluster/version";

/// The object at `KEY`, in JSON so that every release can read it.
///
/// A raise is proposed, checked against a listing, and then committed. A joining server registers
/// and then reads this. So the listing has the server, or the server sees the proposal and
/// withdraws it, or it sees the raise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct VersionRecord {
    /// Increases with every change, so that no contents recur.
    revision: u64,
    write_version: u32,
    proposed_version: Option<u32>,
}

impl VersionRecord {
    fn create_next(self, write_version: u32, proposed_version: Option<u32>) -> Self {
        Self {
            revision: self.revision + 1,
            write_version,
            proposed_version,
        }
    }

    /// Returns the record under which a server that supports `supported` may join.
    fn admit(self, supported: VersionRange) -> Result<Self, VersionError> {
        let write_version = self.write_version;
        if write_version > supported.max {
            Err(VersionError::TooOld {
                write_version,
                supported,
            })
        } else if write_version < supported.min {
            Err(VersionError::TooNew {
                write_version,
                supported,
            })
        } else if self.proposed_version > Some(supported.max) {
            Ok(self.create_next(write_version, None))
        } else {
            Ok(self)
        }
    }
}

async fn read_record(store: &Store) -> Result<Option<(VersionRecord, Version)>, StartError> {
    let Some(object) = store.get(KEY, Priority::Commit).await? else {
        return Ok(None);
    };
    let record = serde_json::from_slice(&object.bytes)
        .map_err(|cause| StartError::MalformedObject { key: KEY, cause })?;
    Ok(Some((record, object.version)))
}

/// Returns `None` if the object's tag was not `expected`.
async fn replace_record(
    store: &Store,
    record: VersionRecord,
    expected: Option<&Version>,
) -> Result<Option<Version>, StartError> {
    let bytes = serde_json::to_vec(&record).expect("the record has only numbers");
    Ok((store.replace(KEY, bytes.into(), expected, Priority::Commit)).await?)
}

fn find_common_version(listing: &Listing) -> u32 {
    let versions = listing.iter().map(|(_, record)| record.versions.max);
    versions.min().unwrap_or_default()
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VersionStatus {
    pub write_version: u32,
    /// Each registered server's node id and versions.
    pub nodes: std::collections::BTreeMap<String, VersionRange>,
}

/// This server's copy of the cluster's write version.
#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct WriteVersion {
    process: Arc<Process>,
    registry: Arc<Registry>,
    #[new(default)]
    current: AtomicU32,
}

impl WriteVersion {
    /// Returns the version in which to write. It may lag the bucket's by a few seconds, which is safe.
    pub fn get_write_version(&self) -> u32 {
        self.current.load(Relaxed)
    }

    pub async fn get_version_status(&self) -> Result<VersionStatus, RequestError> {
        let listing = self.registry.read_records().await;
        let records = listing.map_err(|error| ErrorKind::Unavailable.with_message(error))?;
        Ok(VersionStatus {
            write_version: self.get_write_version(),
            nodes: (records.into_iter())
                .map(|(_, record)| (record.identity.id, record.versions))
                .collect(),
        })
    }

    fn adopt_write_version(&self, write_version: u32) {
        if self.current.fetch_max(write_version, Relaxed) < write_version {
            tracing::info!(write_version, "adopted the cluster's write version");
        }
    }

    /// Fails unless this server supports the write version, or can raise it to one that it supports.
    /// Its record is already in the bucket.
    pub(crate) async fn join_write_version(&self) -> Result<(), StartError> {
        let supported = self.process.options.versions;
        loop {
            let (current, tag) = read_record(&self.process.store).await?.unzip();
            if let Some((current, tag)) = current.zip(tag.clone())
                && current.write_version < supported.min
                && find_common_version(&self.registry.read_records().await?) >= supported.min
            {
                self.try_raise(current, tag, supported.min).await?;
                continue;
            }
            let initial = VersionRecord {
                revision: 0,
                write_version: supported.min,
                proposed_version: None,
            };
            let record = current.unwrap_or(initial).admit(supported)?;
            if current == Some(record)
                || (replace_record(&self.process.store, record, tag.as_ref()).await?).is_some()
            {
                self.adopt_write_version(record.write_version);
                return Ok(());
            }
        }
    }

    /// Raises the write version to the highest that every server of `listing` supports.
    pub(crate) async fn raise_write_version(&self, listing: &Listing) -> Result<(), StartError> {
        let target = find_common_version(listing);
        if target <= self.get_write_version() {
            return Ok(());
        }
        let Some((current, tag)) = read_record(&self.process.store).await? else {
            return self.join_write_version().await;
        };
        current.admit(self.process.options.versions)?;
        self.adopt_write_version(current.write_version);
        if current.write_version >= target {
            return Ok(());
        }
        self.try_raise(current, tag, target).await
    }

    /// Does nothing if the record no longer has `tag`, or a registered server lacks `target`.
    async fn try_raise(
        &self,
        current: VersionRecord,
        tag: Version,
        target: u32,
    ) -> Result<(), StartError> {
        // Servers share one proposal, or each would invalidate the others' before they commit.
        let (proposal, tag) = if current.proposed_version == Some(target) {
            (current, Some(tag))
        } else {
            let proposal = current.create_next(current.write_version, Some(target));
            let tag = replace_record(&self.process.store, proposal, Some(&tag)).await?;
            (proposal, tag)
        };
        if let Some(tag) = tag
            && find_common_version(&self.registry.read_records().await?) >= target
        {
            let raised = proposal.create_next(target, None);
            if (replace_record(&self.process.store, raised, Some(&tag)).await?).is_some() {
                self.adopt_write_version(target);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joining_server_withdraws_only_a_proposal_that_it_does_not_support() {
        let record = VersionRecord {
            revision: 5,
            write_version: 2,
            proposed_version: Some(3),
        };
        let admit = |min, max| record.admit(VersionRange { min, max });
        assert_eq!(admit(2, 3), Ok(record));
        assert_eq!(admit(2, 2), Ok(record.create_next(2, None)));
        assert!(matches!(admit(1, 1), Err(VersionError::TooOld { .. })));
        assert!(matches!(admit(3, 4), Err(VersionError::TooNew { .. })));
    }
}
