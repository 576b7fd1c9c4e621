//! Keeps a `Membership` current with the bucket.

use std::{collections::HashMap, sync::Arc, time::Duration};

use pagefill_format::NodeIdentity;
use pagefill_storage::StorageError;
use pagefill_store::{Priority, Store, StoreError};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    membership::{
        Listing, MemberRecord, Membership, RECORD_PREFIX, Standing, format_record_prefix,
    },
    wire::Rejection,
};

/// How long a request waits for the bucket to show whether its sender is a member.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) struct Registry {
    pub store: Store,
    pub members: watch::Sender<Arc<[NodeIdentity]>>,
    membership: Mutex<Membership>,
    /// The last listing's result, and before when a call must have begun to share it. It is locked during a listing.
    last_listing: tokio::sync::Mutex<Option<(Result<(), StoreError>, Instant)>>,
    /// A lock for each sender that is being verified, so that its messages share one request.
    verifications: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<()>>>>,
}

impl Registry {
    pub fn new(store: Store, identity: NodeIdentity) -> Self {
        Self {
            store,
            members: watch::Sender::new([identity.clone()].into()),
            membership: Membership::new(identity).into(),
            last_listing: Default::default(),
            verifications: Mutex::default(),
        }
    }

    fn publish_members(&self, membership: &Membership) {
        let members = membership.list_members();
        self.store.set_server_count(members.len());
        self.members.send_if_modified(|current| {
            let is_changed = **current != members;
            if is_changed {
                *current = members.into();
            }
            is_changed
        });
    }

    async fn list_records(&self, prefix: &str) -> Result<Listing, StoreError> {
        let entries = self.store.list(prefix, Priority::Commit).await?;
        let listing = entries.into_iter().filter_map(|entry| {
            MemberRecord::parse_key(&entry.key).map(|record| (entry.key, record))
        });
        Ok(listing.collect())
    }

    /// Returns the records as of a listing that began after this call. Concurrent calls share one, or its failure.
    pub async fn read_records(&self) -> Result<Listing, StoreError> {
        let called_at = Instant::now();
        let mut last_listing = self.last_listing.lock().await;
        if let Some((result, _)) = (last_listing.as_ref()).filter(|(_, time)| called_at < *time) {
            result.clone()?;
        } else {
            let started_at = Instant::now();
            let listing = self
                .list_records(RECORD_PREFIX)
                .await
                .inspect_err(|error| {
                    *last_listing = Some((Err(error.clone()), Instant::now()));
                })?;
            let mut membership = self.membership.lock();
            membership.apply_listing(listing, started_at, Instant::now());
            self.publish_members(&membership);
            *last_listing = Some((Ok(()), started_at));
        }
        Ok(self.membership.lock().get_listing().clone())
    }

    /// Returns the members, with every server that had registered before this call. `members` may
    /// lack one for as long as the interval between listings.
    pub async fn read_members(&self) -> Result<Arc<[NodeIdentity]>, StorageError> {
        self.read_records().await?;
        Ok(self.members.borrow().clone())
    }

    pub fn get_standing(&self, sender: u64) -> Standing {
        self.membership.lock().get_standing(sender)
    }

    /// Lists only the record of `sender`, since every member does this when a rack returns.
    async fn read_standing(&self, sender: u64, is_joining: bool) -> Result<Standing, StoreError> {
        let lock = self.verifications.lock().entry(sender).or_default().clone();
        let _verifying = lock.lock().await;
        let standing = self.get_standing(sender);
        if standing != Standing::Unknown && !is_joining {
            return Ok(standing);
        }
        let entry = (self.list_records(&format_record_prefix(sender)).await?).pop();
        let is_listed = entry.is_some();
        if !is_listed {
            tracing::warn!(
                incarnation = sender,
                "refusing a peer that has the cluster key but no record in this bucket; it serves another bucket, such as a copy"
            );
        }
        let mut membership = self.membership.lock();
        // A server that has not joined may be a duplicate, which must not displace the running one.
        let is_addable = |(_, record): &(_, MemberRecord)| {
            is_joining || !membership.has_node_id(&record.identity.id)
        };
        if let Some(entry) = entry.filter(is_addable) {
            membership.add_record(entry, Instant::now());
            self.publish_members(&membership);
        }
        Ok(membership.decide_standing(sender, is_listed, Instant::now()))
    }

    /// Fails unless the bucket has the record of `sender`, which is then a member. If `is_joining`, an earlier result does not count.
    pub async fn verify_sender(&self, sender: u64, is_joining: bool) -> Result<(), Rejection> {
        let verify = self.read_standing(sender, is_joining);
        let result = timeout(VERIFICATION_TIMEOUT, verify).await;
        (self.verifications.lock()).retain(|_, lock| Arc::strong_count(lock) > 1);
        match result {
            Ok(Ok(Standing::Verified)) => Ok(()),
            Ok(Ok(_)) => Err(Rejection::OtherBucket),
            Ok(Err(_)) | Err(_) => Err(Rejection::Unverified),
        }
    }

    pub fn is_excluded(&self, member: u64) -> bool {
        self.membership.lock().is_excluded(member)
    }

    pub fn set_excluded(&self, member: u64, is_excluded: bool) {
        let mut membership = self.membership.lock();
        if membership.set_excluded(member, is_excluded) {
            self.publish_members(&membership);
        }
    }
}
