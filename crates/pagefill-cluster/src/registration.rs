//! Joining and leaving the cluster, and the checks that a server must pass to be a member.

use std::{io, sync::Arc, time::Duration};

use derive_new::new;
use futures::future::{join_all, try_join_all};
use pagefill_format::NodeIdentity;
use pagefill_store::{Priority, StoreError};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use crate::{
    error::StartError,
    keys::KeyRotation,
    membership::{
        records::{Listing, MemberRecord},
        registry::Registry,
        version::WriteVersion,
    },
    message::{envelope::Rejection, wire::Message},
    peers::{Peers, failure_detector::FAILURE_TIMEOUT},
    placement::are_partners,
    process::Process,
    replication::lease_renewal::LeaseRenewal,
    transport::Lane,
    version::VersionRange,
};

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// Every member lists every record on one prefix. So while the members do not change, the interval
/// between listings grows by `REFRESH_INTERVAL` for each so many of them.
const MEMBERS_PER_REFRESH_INTERVAL: usize = 100;
/// A joining or leaving server tells this many members at once. The rest find out from the bucket.
const NOTIFIED_MEMBER_COUNT: usize = 32;
const MEMBER_EXPIRY_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// The record of a server of another bucket is deleted after this.
const FOREIGN_EXPIRY_TIMEOUT: Duration = Duration::from_secs(30);
/// An earlier incarnation that is unresponsive for this long is taken for dead.
const DUPLICATE_TIMEOUT: Duration = Duration::from_secs(1);

/// This server's record among the members.
#[derive(new)]
pub(crate) struct Registration {
    process: Arc<Process>,
    registry: Arc<Registry>,
    versions: Arc<WriteVersion>,
    peers: Arc<Peers>,
    keys: Arc<KeyRotation>,
    lease_renewal: Arc<LeaseRenewal>,
}

impl Registration {
    fn format_record_key(&self) -> String {
        let record = MemberRecord {
            identity: self.process.identity.clone(),
            versions: self.process.options.versions,
            cluster_name: Some(self.registry.cluster_name.clone()),
            client_url: self.process.options.advertise_url.clone(),
        };
        record.format_key()
    }

    pub async fn notify_members(&self, message: Message) {
        let peers = self.registry.sample_peers(NOTIFIED_MEMBER_COUNT);
        let notify = |peer| timeout(FAILURE_TIMEOUT, self.peers.send(peer, message.clone()));
        join_all(peers.iter().map(notify)).await;
    }

    /// Returns `servers` without those whose address refuses connections or belongs to a newer server.
    async fn exclude_stopped_servers<'a>(
        &self,
        servers: &[&'a NodeIdentity],
    ) -> Result<Vec<&'a NodeIdentity>, StoreError> {
        let listing = self.registry.wait_for_records().await?;
        let check_server = async |server: &&'a NodeIdentity| {
            let is_replaced = listing.iter().any(|(_, record)| {
                record.versions != VersionRange::UNNEGOTIATED
                    && record.identity.address == server.address
            });
            let connect = timeout(DUPLICATE_TIMEOUT, TcpStream::connect(&server.address));
            let is_refused = |error: io::Error| error.kind() == io::ErrorKind::ConnectionRefused;
            let is_stopped =
                is_replaced || (connect.await).is_ok_and(|result| result.is_err_and(is_refused));
            (!is_stopped).then_some(*server)
        };
        let results = join_all(servers.iter().map(check_server)).await;
        Ok(results.into_iter().flatten().collect())
    }

    /// Fails unless every registered server of version 1 has stopped, and deletes their records.
    async fn check_version_1_servers(&self, listing: &Listing) -> Result<(), StartError> {
        let (keys, servers): (Vec<_>, Vec<_>) = (listing.iter())
            .filter(|(_, record)| record.versions == VersionRange::UNNEGOTIATED)
            .map(|(key, record)| (key.clone(), &record.identity))
            .unzip();
        let node_ids = self.peers.find_running_servers(&servers).await?;
        if !node_ids.is_empty() {
            return Err(StartError::Version1Running { node_ids });
        }
        if !servers.is_empty() {
            // A server that is frozen, or cut off from the store, misses a probe of any duration.
            let unresponsive_servers = self.exclude_stopped_servers(&servers).await?;
            let record_keys: Vec<_> = (keys.iter().zip(&servers))
                .filter(|(_, server)| unresponsive_servers.contains(server))
                .map(|(key, _)| key.clone())
                .collect();
            if !record_keys.is_empty() {
                return Err(StartError::Version1Unresponsive { record_keys });
            }
        }
        Ok(self.process.store.delete(&keys, Priority::Commit).await?)
    }

    /// Fails if another incarnation of this node id serves this bucket, and deletes the records of the others.
    async fn check_node_id(&self, listing: &Listing) -> Result<(), StartError> {
        let others = listing.iter().filter(|(_, record)| {
            record.identity.id == self.process.identity.id
                && record.identity != self.process.identity
                && record.versions != VersionRange::UNNEGOTIATED
        });
        let check = async |(key, record): &(String, MemberRecord)| {
            let other = &record.identity;
            let result = tokio::select! {
                biased;
                result = self.peers.exchange(other, &Message::Join, Lane::Data) => result.ok(),
                () = self.peers.wait_for_failure(other, DUPLICATE_TIMEOUT) => None,
            };
            match result {
                None | Some(Err(Rejection::WrongIncarnation | Rejection::OtherBucket)) => {
                    Ok(key.clone())
                }
                Some(_) => Err(StartError::DuplicateNodeId {
                    node_id: other.id.clone(),
                    address: other.address.clone(),
                }),
            }
        };
        let keys = try_join_all(others.map(check)).await?;
        Ok(self.process.store.delete(&keys, Priority::Commit).await?)
    }

    /// Fails if a server with another cluster name runs on this bucket, as through another endpoint.
    /// The two would refuse each other, and take each other's tenants.
    async fn check_cluster_name(self: &Arc<Self>, listing: &Listing) -> Result<(), StartError> {
        let actual = &self.registry.cluster_name;
        let records = listing.iter().map(|(_, record)| record);
        let foreign_records = records.filter(|record| record.is_foreign(actual));
        let servers = Vec::from_iter(foreign_records.clone().map(|record| &record.identity));
        if servers.is_empty() {
            return Ok(());
        }
        let node_ids = tokio::select! {
            biased;
            node_ids = self.peers.find_running_servers(&servers) => node_ids?,
            // This answers the probe of a server that starts at the same time.
            () = self.lease_renewal.clone().run_bucket_lease() => unreachable!(),
        };
        let mut running = foreign_records.filter(|record| node_ids.contains(&record.identity.id));
        running.next().map_or(Ok(()), |record| {
            Err(StartError::OtherClusterName {
                node_id: record.identity.id.clone(),
                expected: record.cluster_name.clone().unwrap_or_default(),
                actual: actual.clone(),
            })
        })
    }

    /// Deletes the records of stopped servers that have no version in common with this one, since
    /// they would hold the write version back. One that was only frozen registers again, and is refused.
    async fn remove_obsolete_records(&self, listing: &mut Listing) -> Result<(), StoreError> {
        let is_obsolete = |(_, record): &(_, MemberRecord)| {
            record.versions.max < self.process.options.versions.min
        };
        let entries = listing.iter().filter(|entry| is_obsolete(entry));
        let servers = Vec::from_iter(entries.map(|(_, record)| &record.identity));
        let running_ids = self.peers.find_running_servers(&servers).await?;
        let stopped = listing.extract_if(.., |entry| {
            is_obsolete(entry) && !running_ids.contains(&entry.1.identity.id)
        });
        let keys = Vec::from_iter(stopped.map(|(key, _)| key));
        self.process.store.delete(&keys, Priority::Commit).await
    }

    /// Writes this server's record, in place of those of its earlier incarnations.
    /// After an error the caller deletes the record.
    pub async fn register(self: &Arc<Self>) -> Result<(), StartError> {
        let key = self.format_record_key();
        (self
            .process
            .store
            .put(&key, Default::default(), Priority::Commit))
        .await?;
        // The record precedes these reads, so of two conflicting servers at least one sees the other.
        let mut listing = self.registry.wait_for_records().await?;
        while (listing.iter()).any(|(_, record)| record.versions == VersionRange::UNNEGOTIATED) {
            self.check_version_1_servers(&listing).await?;
            // One may have restarted during the probe, with another record and address.
            listing = self.registry.wait_for_records().await?;
        }
        self.remove_obsolete_records(&mut listing).await?;
        self.check_cluster_name(&listing).await?;
        self.keys.check_peer_keys(&listing).await?;
        tokio::try_join!(biased; self.versions.join_write_version(), self.check_node_id(&listing))?;
        Ok(())
    }

    pub async fn deregister(&self) {
        self.announce_departure().await;
        self.delete_record().await;
    }

    pub async fn announce_departure(&self) {
        self.process.draining.cancel();
        self.notify_members(Message::Leave).await;
    }

    pub async fn delete_record(&self) {
        let keys = [self.format_record_key()];
        if let Err(error) = self.process.store.delete(&keys, Priority::Commit).await {
            tracing::warn!(%error, "cannot remove this server's membership record");
        }
    }

    /// Deletes the record at `key`, unless `member` still uses the bucket. It can then answer reads,
    /// so a revocation must find its record.
    async fn expire_unresponsive_member(
        &self,
        key: String,
        member: &NodeIdentity,
    ) -> Result<(), StoreError> {
        if self.peers.find_running_servers(&[member]).await?.is_empty() {
            self.process.store.delete(&[key], Priority::Commit).await?;
        }
        Ok(())
    }

    /// Deletes the records of servers of other buckets, and that of one dead server.
    async fn expire_records(self: &Arc<Self>, mut listing: Listing) -> Result<(), StoreError> {
        fastrand::shuffle(&mut listing);
        let (mut keys, mut unresponsive_member) = (Vec::new(), None);
        for (key, record) in listing {
            let is_foreign = record.is_foreign(&self.registry.cluster_name);
            let MemberRecord {
                identity, versions, ..
            } = record;
            let failure_duration = self.peers.get_failure_duration(&identity);
            if versions == VersionRange::UNNEGOTIATED {
                tracing::error!(
                    node_id = identity.id,
                    "a server of protocol version 1 has registered in this bucket and cannot take part; stop it and upgrade it"
                );
                // It registers again for as long as it runs.
                keys.push(key);
            } else if is_foreign || self.registry.is_excluded(identity.incarnation) {
                self.peers.start_ping(&identity, Duration::ZERO);
                keys.extend((failure_duration > FOREIGN_EXPIRY_TIMEOUT).then_some(key));
            } else if failure_duration > MEMBER_EXPIRY_TIMEOUT {
                // One a round, since to a server that is cut off from its peers all of them seem
                // down. One that is alive after all registers again.
                unresponsive_member = Some((key, identity));
            }
        }
        if let Some((key, identity)) = unresponsive_member {
            let registration = self.clone();
            // After an error, the next round tries again.
            self.process.spawn(async move {
                registration
                    .expire_unresponsive_member(key, &identity)
                    .await
            });
        }
        self.process.store.delete(&keys, Priority::Commit).await
    }

    fn ping_partners(&self) {
        let members = self.registry.get_members();
        for member in members.iter() {
            if are_partners(&self.process.identity, member, members.len()) {
                self.peers.start_ping(member, REFRESH_INTERVAL / 2);
            }
        }
        self.peers.forget_idle_peers(4 * MEMBER_EXPIRY_TIMEOUT);
    }

    async fn refresh_membership(self: &Arc<Self>) -> Result<(), StartError> {
        let listing = self.registry.read_intact_records().await?;
        if (listing.iter()).any(|(_, record)| record.identity == self.process.identity) {
            self.versions.raise_write_version(&listing).await?;
            self.expire_records(listing).await?;
        } else if !self.process.draining.is_cancelled() {
            self.register().await?;
            self.notify_members(Message::Join).await;
        }
        Ok(())
    }

    pub async fn run_membership(self: Arc<Self>) {
        let mut rounds_to_skip = 0;
        loop {
            sleep(REFRESH_INTERVAL.mul_f64(0.75 + fastrand::f64() / 2.0)).await;
            self.ping_partners();
            if rounds_to_skip > 0 {
                rounds_to_skip -= 1;
                continue;
            }
            let members = self.registry.get_members();
            match self.refresh_membership().await {
                Ok(()) if members == self.registry.get_members() => {
                    rounds_to_skip = (members.len() - 1) / MEMBERS_PER_REFRESH_INTERVAL
                }
                Ok(()) => {}
                Err(error @ (StartError::DuplicateNodeId { .. } | StartError::Version(_))) => {
                    self.deregister().await;
                    return drop(self.process.eviction.set(error.into()));
                }
                Err(error) => tracing::warn!(%error, "cannot refresh the membership"),
            }
        }
    }

    /// Evicts this server once all of its keys are retired.
    pub async fn run_key_checks(self: Arc<Self>) {
        let error = self.keys.wait_for_retirement().await;
        self.deregister().await;
        _ = self.process.eviction.set(error.into());
    }
}
