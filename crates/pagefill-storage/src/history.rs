//! Reads which states of a tenant the bucket retains.

use std::sync::Arc;

use futures::{TryStreamExt, future::BoxFuture};
use pagefill_format::{DeletedTenant, EpochEnd, Manifest, Position, TenantName, Timeline};
use pagefill_store::Priority;

use crate::{
    KnownEnd, LayerStack, Log, RestoreTarget, StorageError, TenantBucket, reachability::END_OF_LOG,
};

/// A server's direct way to a tenant's group, which is about a second faster than a notice in the bucket.
pub trait OwnerLink: Sync {
    /// Returns true if every commit that was acknowledged before the call is in the bucket.
    fn ship_commits<'a>(&'a self, tenant: &'a TenantName) -> BoxFuture<'a, bool>;

    /// Returns the last end of the tenant's log that this server has recorded.
    fn find_known_end(&self, tenant: &TenantName) -> Option<KnownEnd>;

    /// Records in `log` the ends that the members of its head's group have seen.
    /// Returns whether one of them is after the head.
    fn record_member_ends<'a>(&'a self, log: &'a Log) -> BoxFuture<'a, bool>;
}

/// A tenant's timeline, with what is needed to replay it.
#[derive(Clone)]
pub(crate) struct History {
    pub bucket: TenantBucket,
    pub timeline: Timeline,
    pub epoch_ends: Arc<[EpochEnd]>,
    /// The layers of the last state. Empty for a deleted tenant.
    pub stack: Arc<LayerStack>,
    pub may_have_unshipped_tail: bool,
}

/// Reads `log` to its end, in windows that a listing sizes.
pub(crate) async fn read_to_listed_end(log: &Log) -> Result<(), StorageError> {
    let listing = (log.bucket).list_records(log.get_position()..END_OF_LOG, Priority::Commit);
    let record_count = listing.try_concat().await?.len() as u64;
    log.catch_up(record_count + 2, Priority::Commit).await
}

/// Like `read_to_listed_end`, and fails if a server has seen a record that the log has lost.
async fn read_to_known_end(log: &Log, link: Option<&dyn OwnerLink>) -> Result<(), StorageError> {
    if let Some(end) = link.and_then(|link| link.find_known_end(&log.bucket.tenant)) {
        log.record_known_end(end);
    }
    read_to_listed_end(log).await?;
    match link {
        Some(link) if link.record_member_ends(log).await => log.catch_up(2, Priority::Commit).await,
        _ => Ok(()),
    }
}

impl History {
    /// Reads the history of the active tenant, at least as far as `target`. If that may need
    /// commits which are not in the bucket, the owner is asked to ship them.
    pub async fn read(bucket: &TenantBucket, target: RestoreTarget) -> Result<Self, StorageError> {
        Ok(Self::read_log(bucket, target).await?.1)
    }

    /// Like `read`, and returns also the log, whose head is at the end of the history.
    pub async fn read_log(
        bucket: &TenantBucket,
        target: RestoreTarget,
    ) -> Result<(Log, Self), StorageError> {
        let log = Log::open(bucket.clone(), Priority::Commit).await?;
        let history = Self::read_from_floor(&log, target, None).await?;
        Ok((log, history))
    }

    /// Like `read`, for a log that has just been opened.
    pub async fn read_from_floor(
        log: &Log,
        target: RestoreTarget,
        owner_link: Option<&dyn OwnerLink>,
    ) -> Result<Self, StorageError> {
        match (read_to_known_end(log, owner_link).await, target) {
            // A state before a lost record is still exact.
            (Err(StorageError::LogGap { txid, .. }), RestoreTarget::Txid(target))
                if target <= txid => {}
            (result, _) => result?,
        }
        let mut history = Self::from_log(log)?;
        if history.needs_unshipped_tail(target) {
            let is_shipped = match owner_link {
                Some(link) if link.ship_commits(&log.bucket.tenant).await => {
                    log.catch_up(2, Priority::Commit).await.map(|()| true)
                }
                _ => log.request_shipping().await,
            };
            match is_shipped {
                Ok(false) => {}
                Ok(true) => {
                    history = Self::from_log(log)?;
                    history.may_have_unshipped_tail = false;
                }
                Err(error) => tracing::warn!(%error, "cannot ask the owner to ship its commits"),
            }
        }
        Ok(history)
    }

    /// Returns the history up to the head of `log`.
    pub fn from_log(log: &Log) -> Result<Self, StorageError> {
        let head = log.lock_head();
        if head.state.is_deleted {
            return Err(StorageError::TenantNotFound(log.bucket.tenant.clone()));
        }
        Ok(Self {
            bucket: log.bucket.clone(),
            timeline: head.manifest.get_timeline(&head.state),
            epoch_ends: head.state.history.iter().copied().collect(),
            stack: head.stack.clone(),
            may_have_unshipped_tail: head.state.may_have_unshipped_tail(),
        })
    }

    pub fn from_deleted(
        bucket: &TenantBucket,
        manifest: &Manifest,
        deleted: &DeletedTenant,
    ) -> Self {
        Self {
            bucket: bucket.clone(),
            timeline: deleted.timeline.clone(),
            epoch_ends: manifest.state.history.iter().copied().collect(),
            stack: Arc::new(LayerStack {
                page_size: deleted.timeline.page_size,
                layers: Vec::new(),
            }),
            may_have_unshipped_tail: false,
        }
    }

    /// Returns whether a seal at `position` is one that a stale successor created in the slot of a collected commit.
    pub fn is_stale_seal(&self, position: Position) -> bool {
        (self.epoch_ends.iter())
            .any(|end| end.seal_position.epoch == position.epoch && end.seal_position != position)
            || position.epoch == self.timeline.end.epoch
    }

    /// Returns whether `target` may select a commit that only the servers hold.
    pub fn needs_unshipped_tail(&self, target: RestoreTarget) -> bool {
        let Timeline {
            txid, timestamp_ms, ..
        } = self.timeline;
        self.may_have_unshipped_tail
            && target != RestoreTarget::Shipped
            && target.includes(txid.next(), timestamp_ms)
    }

    pub fn report_unshipped_tail(&self) -> StorageError {
        StorageError::UnshippedTail {
            tenant: self.bucket.tenant.clone(),
            txid: self.timeline.txid,
        }
    }
}
