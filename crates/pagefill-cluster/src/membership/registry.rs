//! Keeps a `Membership` current with the bucket.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, future, stream};
use pagefill_format::NodeIdentity;
use pagefill_runtime::NextFlight;
use pagefill_storage::StorageError;
use pagefill_store::{Priority, Store, StoreError};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    membership::records::{
        Listing, MemberRecord, Membership, MembershipStatus, RECORD_PREFIX, format_record_prefix,
    },
    message::envelope::Rejection,
    version::VersionRange,
};

/// How long a request waits for the bucket to show whether its sender is a member.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(3);
/// An incomplete listing is repeated, as the corruption may have happened in transit.
const MAX_LISTING_COUNT: usize = 4;
/// A starting server repeats incomplete listings for this long.
const COMPLETE_LISTING_TIMEOUT: Duration = Duration::from_secs(15);
const COMPLETE_LISTING_DELAY: Duration = Duration::from_millis(200);
/// Further senders share a listing of all records. When a fleet starts, a listing for each pair of
/// servers exceeds the store's request rate.
const MAX_SEPARATE_VERIFICATION_COUNT: usize = 3;
const KEY_READ_CONCURRENCY: usize = 64;
/// A rack holds more peers in a larger cluster. The spread is 6 s for 600 servers.
const SPREAD_PER_MEMBER: Duration = Duration::from_millis(10);

/// An error if a corrupt key hides a record of a listing.
type Completeness = Result<(), StoreError>;

pub(crate) struct Registry {
    identity: NodeIdentity,
    pub store: Store,
    pub cluster_name: String,
    pub members: watch::Sender<Arc<[NodeIdentity]>>,
    membership: Mutex<Membership>,
    listings: NextFlight<Completeness, StoreError>,
    /// A lock for each sender that is being verified, so that its messages share one request.
    verifications: Mutex<HashMap<u64, Arc<tokio::sync::Mutex<()>>>>,
}

impl Registry {
    pub fn new(store: Store, identity: NodeIdentity, cluster_name: String) -> Self {
        Self {
            store,
            members: watch::Sender::new([identity.clone()].into()),
            membership: Membership::new(identity.clone(), cluster_name.clone()).into(),
            identity,
            cluster_name,
            listings: NextFlight::new(Duration::ZERO, |_| true),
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

    /// Returns those of `keys` that name an object.
    async fn find_stored_keys(&self, keys: Vec<String>) -> Result<HashSet<String>, StoreError> {
        let read_key = |key: String| async move {
            match self.store.get(&key, Priority::Commit).await {
                Ok(object) => Ok(object.map(|_| key)),
                Err(error @ StoreError::Unavailable { .. }) => Err(error),
                // A rejection, such as HTTP 403, does not prove that a well-formed record is absent.
                Err(error)
                    if key.starts_with(RECORD_PREFIX)
                        && MemberRecord::parse_key(&key).is_some() =>
                {
                    Err(error)
                }
                // A corrupt key may be invalid, or outside the permitted prefix.
                Err(_) => Ok(None),
            }
        };
        let reads = stream::iter(keys)
            .map(read_key)
            .buffered(KEY_READ_CONCURRENCY);
        reads.try_filter_map(future::ok).try_collect().await
    }

    /// Returns `keys` without those that a listing shows for directory markers.
    async fn remove_directory_markers(&self, keys: Vec<String>) -> Result<Vec<String>, StoreError> {
        let check_key = |key: String| async move {
            match self
                .store
                .has_directory_marker(&key, Priority::Commit)
                .await
            {
                Ok(true) => Ok(None),
                Err(error @ StoreError::Unavailable { .. }) => Err(error),
                Ok(false) | Err(_) => Ok(Some(key)),
            }
        };
        let checks = stream::iter(keys)
            .map(check_key)
            .buffered(KEY_READ_CONCURRENCY);
        checks.try_filter_map(future::ok).try_collect().await
    }

    /// A listed key counts if it is the exact encoding of its record with the checksum, was verified
    /// earlier, or names an object. Any other, unless it is a directory marker, is corrupt, and stands
    /// for a record that is missing.
    async fn list_records_once(&self, prefix: &str) -> Result<(Listing, Completeness), StoreError> {
        let mut known_records: BTreeMap<_, _> = (self.membership.lock().get_listing().iter())
            .filter(|(key, _)| key.starts_with(prefix))
            .cloned()
            .collect();
        let started_at = Instant::now();
        let entries = self.store.list(prefix, Priority::Commit).await?;
        // The key of a record has two commas. One without any is unrelated, such as a directory marker.
        let keys = (entries.into_iter().map(|entry| entry.key)).filter(|key| key.contains(','));
        let (mut keys, mut suspect_keys): (Vec<_>, Vec<_>) = keys.partition(|key| {
            known_records.remove(key).is_some()
                || MemberRecord::parse_key(key).is_some_and(|record| record.format_key() == *key)
        });
        let stored_keys = self.find_stored_keys(suspect_keys.clone()).await?;
        suspect_keys.retain(|key| !stored_keys.contains(key));
        keys.extend(stored_keys);
        let suspect_keys = self.remove_directory_markers(suspect_keys).await?;
        let mut completeness = Ok(());
        if !suspect_keys.is_empty() {
            tracing::warn!(keys = ?suspect_keys, "the listing of servers has keys that name no object");
            let recovered_keys = self
                .find_stored_keys(known_records.into_keys().collect())
                .await?;
            if recovered_keys.len() < suspect_keys.len() {
                completeness = Err(StoreError::Unavailable {
                    key: prefix.to_owned(),
                    elapsed: started_at.elapsed(),
                    cause: format!("the listing is corrupt: keys {suspect_keys:?} name no object"),
                });
            }
            keys.extend(recovered_keys);
        }
        keys.sort();
        let parse_entry = |key: String| MemberRecord::parse_key(&key).map(|record| (key, record));
        Ok((
            keys.into_iter().filter_map(parse_entry).collect(),
            completeness,
        ))
    }

    async fn list_records(&self, prefix: &str) -> Result<(Listing, Completeness), StoreError> {
        for _ in 1..MAX_LISTING_COUNT {
            if let complete @ (_, Ok(())) = self.list_records_once(prefix).await? {
                return Ok(complete);
            }
        }
        self.list_records_once(prefix).await
    }

    /// Applies a listing that began after this call. Concurrent calls share one, or its failure.
    async fn refresh_records(self: &Arc<Self>) -> Result<(Listing, Completeness), StoreError> {
        let create_listing = || {
            let registry = self.clone();
            async move {
                let started_at = Instant::now();
                let (listing, completeness) = registry.list_records(RECORD_PREFIX).await?;
                let mut membership = registry.membership.lock();
                membership.apply_listing(listing, started_at, Instant::now());
                registry.publish_members(&membership);
                Ok(completeness)
            }
        };
        let completeness = self.listings.join_next(create_listing).await?;
        Ok((self.membership.lock().get_listing().clone(), completeness))
    }

    /// Returns every record as of a listing that began after this call. Fails if a corrupt key hides one.
    pub async fn read_records(self: &Arc<Self>) -> Result<Listing, StoreError> {
        let (listing, completeness) = self.refresh_records().await?;
        completeness.map(|()| listing)
    }

    /// Like `read_records`, and outlasts a short period of corrupt listings.
    pub async fn wait_for_records(self: &Arc<Self>) -> Result<Listing, StoreError> {
        let deadline = Instant::now() + COMPLETE_LISTING_TIMEOUT;
        loop {
            let (listing, completeness) = self.refresh_records().await?;
            if completeness.is_ok() || Instant::now() >= deadline {
                return completeness.map(|()| listing);
            }
            tokio::time::sleep(COMPLETE_LISTING_DELAY).await;
        }
    }

    /// Like `read_records`, but omits an unknown record whose key stays corrupt, so that servers keep running.
    pub async fn read_intact_records(self: &Arc<Self>) -> Result<Listing, StoreError> {
        Ok(self.refresh_records().await?.0)
    }

    /// Returns the members, with every server that had registered before this call. `members` may
    /// lack one for as long as the interval between listings.
    pub async fn read_members(self: &Arc<Self>) -> Result<Arc<[NodeIdentity]>, StorageError> {
        self.read_records().await?;
        Ok(self.members.borrow().clone())
    }

    pub fn get_membership_status(&self, sender: u64) -> MembershipStatus {
        self.membership.lock().get_membership_status(sender)
    }

    /// Lists only the record of `sender`, since every member does this when a rack returns.
    async fn read_membership_status(
        &self,
        sender: u64,
        is_joining: bool,
    ) -> Result<MembershipStatus, StoreError> {
        let lock = self.verifications.lock().entry(sender).or_default().clone();
        let _verifying = lock.lock().await;
        let status = self.get_membership_status(sender);
        if status != MembershipStatus::Unknown && !is_joining {
            return Ok(status);
        }
        let (mut listing, completeness) = self.list_records(&format_record_prefix(sender)).await?;
        let entry = (listing.pop()).filter(|(_, record)| !record.is_foreign(&self.cluster_name));
        let is_listed = entry.is_some();
        if !is_listed {
            completeness?;
            tracing::warn!(
                incarnation = sender,
                "refusing a peer that has the cluster key but no record with this cluster name in this bucket; it serves another bucket, such as a copy"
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
        Ok(membership.decide_status(sender, is_listed, Instant::now()))
    }

    /// Fails unless the bucket has the record of `sender`, which is then a member. If `is_joining`, an earlier result does not count.
    pub async fn verify_sender(
        self: &Arc<Self>,
        sender: u64,
        is_joining: bool,
    ) -> Result<(), Rejection> {
        let verify = async {
            if !is_joining && self.verifications.lock().len() >= MAX_SEPARATE_VERIFICATION_COUNT {
                _ = self.refresh_records().await?;
            }
            self.read_membership_status(sender, is_joining).await
        };
        let result = timeout(VERIFICATION_TIMEOUT, verify).await;
        (self.verifications.lock()).retain(|_, lock| Arc::strong_count(lock) > 1);
        match result {
            Ok(Ok(MembershipStatus::Verified)) => Ok(()),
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

    /// Returns the base URL at which `member` serves clients, if it advertises one.
    pub fn find_client_url(&self, member: &NodeIdentity) -> Option<String> {
        let membership = self.membership.lock();
        (membership.find_client_url(member.incarnation)).map(str::to_owned)
    }

    /// Returns the versions that `member` supports, if its record is listed.
    pub fn find_versions(&self, member: &NodeIdentity) -> Option<VersionRange> {
        self.membership.lock().find_versions(member)
    }

    pub fn get_members(&self) -> Arc<[NodeIdentity]> {
        self.members.borrow().clone()
    }

    /// Returns whether another process of the server of `peer` is a member. Either may be the later one.
    pub fn has_other_process(&self, peer: &NodeIdentity) -> bool {
        (self.get_members().iter()).any(|member| member.id == peer.id && member != peer)
    }

    /// Returns up to `count` other members, in random order.
    pub fn sample_peers(&self, count: usize) -> Vec<NodeIdentity> {
        let mut peers = self.get_members().to_vec();
        peers.retain(|member| *member != self.identity);
        fastrand::shuffle(&mut peers);
        peers.truncate(count);
        peers
    }

    /// Returns a random delay that spreads the work after a rack's loss.
    pub fn draw_spread_delay(&self) -> Duration {
        (SPREAD_PER_MEMBER * self.get_members().len() as u32).mul_f64(fastrand::f64())
    }
}

#[cfg(test)]
mod tests;
