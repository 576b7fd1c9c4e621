//! Lists the states to which a tenant can be restored.

use std::{collections::VecDeque, sync::Arc};

use pagefill_format::{DeletedTenant, Manifest, TenantLifecycle, Txid};
use pagefill_store::Priority;

use crate::{
    Layer, Log, RestoreTarget, StorageError, TenantBucket, finish_deletion, history::History,
    replay::Replay, restore::retry_collected,
};

/// The state after one transaction, or after a group that was committed together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RestorableState {
    pub txid: Txid,
    pub timestamp_ms: u64,
    /// How many pages the commit wrote, if it is still in the log.
    pub changed_page_count: Option<u64>,
    /// The transaction whose state this one restored in place.
    pub restored_txid: Option<Txid>,
}

#[derive(Clone, Debug, Default)]
pub struct RestorePointListing {
    /// The first restorable state. `None` if the name has only deleted tenants.
    pub oldest: Option<RestorableState>,
    /// Oldest first.
    pub states: Vec<RestorableState>,
    /// Whether servers may hold later commits than the bucket.
    pub may_have_unshipped_tail: bool,
    pub deleted_tenants: Vec<DeletedTenant>,
}

impl History {
    fn describe_point(&self, index: usize) -> RestorableState {
        let point = &self.timeline.restore_points[index];
        RestorableState {
            txid: point.txid,
            timestamp_ms: point.timestamp_ms,
            changed_page_count: None,
            restored_txid: (point
                .discontinuity
                .map(|discontinuity| discontinuity.source_txid))
            .filter(|source_txid| *source_txid != point.txid),
        }
    }

    /// Returns the last `limit` states from the restore point with `index` to `target`, or to
    /// `end_txid` if that is earlier.
    async fn list_states(
        self: &Arc<Self>,
        index: usize,
        target: RestoreTarget,
        end_txid: Txid,
        limit: usize,
    ) -> Result<VecDeque<RestorableState>, StorageError> {
        let mut states = VecDeque::from([self.describe_point(index)]);
        let commit_count = end_txid
            .min(self.timeline.txid)
            .distance_from(states[0].txid);
        let mut replay = Replay::new(self.clone(), index, commit_count);
        while let Some(commit) = replay.read_commit().await? {
            let txid = commit.layer.descriptor.id.last_txid;
            if txid > end_txid || !target.includes(txid, commit.timestamp_ms) {
                break;
            }
            let layer = Layer::new(&self.bucket, self.timeline.page_size, commit.layer)?;
            states.push_back(RestorableState {
                txid,
                timestamp_ms: commit.timestamp_ms,
                changed_page_count: Some(layer.pages.len()),
                restored_txid: None,
            });
            if states.len() > limit {
                states.pop_front();
            }
        }
        Ok(states)
    }

    async fn list_last_states(
        self: &Arc<Self>,
        target: RestoreTarget,
        limit: usize,
    ) -> Result<Vec<RestorableState>, StorageError> {
        let mut states = Vec::<RestorableState>::new();
        for index in (0..=self.find_point(target).await?).rev() {
            if states.len() > limit {
                break;
            }
            let end_txid = states.first().map_or(Txid::MAX, |first| first.txid);
            let earlier = self.list_states(index, target, end_txid, limit + 1).await?;
            states.splice(..0, earlier);
            // The entry of a commit's record is kept, which says more than a restore point at its txid.
            states.dedup_by_key(|state| state.txid);
        }
        Ok(states.split_off(states.len().saturating_sub(limit)))
    }
}

/// Lists the last `limit` states at or before `target`, and the name's deleted tenants.
pub async fn list_restore_points(
    bucket: &TenantBucket,
    target: RestoreTarget,
    limit: usize,
) -> Result<RestorePointListing, StorageError> {
    let list_active = || async {
        let log = Log::open_settled(bucket.clone(), Priority::Commit).await?;
        let history = Arc::new(History::read_from_floor(&log, target, None).await?);
        Ok(RestorePointListing {
            oldest: Some(history.describe_point(0)),
            states: history.list_last_states(target, limit).await?,
            may_have_unshipped_tail: history.may_have_unshipped_tail,
            deleted_tenants: Vec::new(),
        })
    };
    let (listing, manifest) = tokio::join!(
        biased;
        retry_collected(list_active),
        bucket.read_manifest(Priority::Commit),
    );
    let mut manifest = manifest?;
    // A deletion enters `deleted_tenants` with its tombstone, which its server may not have written.
    let is_active = |manifest: &Manifest| manifest.lifecycle == TenantLifecycle::Active;
    if matches!(listing, Err(StorageError::TenantNotFound(_)))
        && manifest.as_ref().is_some_and(is_active)
    {
        finish_deletion(bucket).await?;
        manifest = bucket.read_manifest(Priority::Commit).await?;
    }
    let deleted_tenants = manifest.map_or_else(Vec::new, |manifest| manifest.deleted_tenants);
    let listing = match listing {
        Err(StorageError::TenantNotFound(_)) if !deleted_tenants.is_empty() => Default::default(),
        result => result?,
    };
    Ok(RestorePointListing {
        deleted_tenants,
        ..listing
    })
}
