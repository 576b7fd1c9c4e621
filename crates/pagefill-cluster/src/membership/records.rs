//! Who is in the cluster, according to the records in the bucket. It performs no I/O and reads no clock.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use pagefill_format::{NodeIdentity, compute_checksum};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::Instant;

use crate::{message::wire::encode_message, version::VersionRange};

pub(super) const RECORD_PREFIX: &str = pagefill_storage::MEMBER_RECORD_PREFIX;
/// A server that has deleted its record still routes requests while it shuts down.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3600);

pub(crate) fn format_record_prefix(incarnation: u64) -> String {
    format!("{RECORD_PREFIX}{incarnation:016x}/")
}

/// Returns the default name of the cluster whose bucket is at `location`. Unlike anything that is
/// stored in the bucket, it differs for a copy.
pub(crate) fn derive_cluster_name(location: &str) -> String {
    format!("{:016x}", xxhash_rust::xxh3::xxh3_64(location.as_bytes()))
}

/// Appends `value` and its checksum to `bytes`.
fn append_checked(bytes: &mut Vec<u8>, value: &impl Serialize) {
    let fields = encode_message(value);
    bytes.extend(&fields);
    bytes.extend(compute_checksum(&[&fields]).to_le_bytes());
}

/// Decodes a value, and returns it with the bytes after its checksum. Earlier releases write no checksum.
fn take_checked<T: DeserializeOwned>(bytes: &[u8]) -> Option<(T, &[u8])> {
    let (value, trailer) = postcard::take_from_bytes(bytes).ok()?;
    let expected = compute_checksum(&[&bytes[..bytes.len() - trailer.len()]]).to_le_bytes();
    match trailer.split_first_chunk() {
        Some((checksum, rest)) => (*checksum == expected).then_some((value, rest)),
        None => Some((value, &[])),
    }
}

/// A server's registration. It is encoded in its key, so one listing reads them all.
/// A listing has no checksum, so one follows `versions`. Fields may only be appended after it,
/// as older servers ignore trailing bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MemberRecord {
    pub identity: NodeIdentity,
    pub versions: VersionRange,
    /// It follows the first checksum, with one of its own. The record of an earlier release has none.
    #[serde(skip)]
    pub cluster_name: Option<String>,
    /// The base URL for clients. It follows `cluster_name` in the same way.
    #[serde(skip)]
    pub client_url: Option<String>,
}

impl MemberRecord {
    pub fn format_key(&self) -> String {
        let mut bytes = Vec::new();
        append_checked(&mut bytes, self);
        for field in [&self.cluster_name, &self.client_url].into_iter().flatten() {
            append_checked(&mut bytes, field);
        }
        let encoded = BASE64_URL_SAFE_NO_PAD.encode(bytes);
        let prefix = format_record_prefix(self.identity.incarnation);
        format!("{prefix}{},2,{encoded}", self.identity.id)
    }

    /// A corrupt key can look like one without a checksum, so `Registry` verifies those in the bucket.
    pub fn parse_key(key: &str) -> Option<Self> {
        let [_, format, encoded] = key.split(',').collect::<Vec<_>>()[..] else {
            return None;
        };
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?;
        match format {
            "1" => Some(Self {
                identity: postcard::from_bytes(&bytes).ok()?,
                versions: VersionRange::UNNEGOTIATED,
                cluster_name: None,
                client_url: None,
            }),
            "2" => {
                let (mut record, mut rest) = take_checked::<Self>(&bytes)?;
                for field in [&mut record.cluster_name, &mut record.client_url] {
                    if !rest.is_empty() {
                        let (value, remainder) = take_checked(rest)?;
                        (*field, rest) = (Some(value), remainder);
                    }
                }
                Some(record)
            }
            _ => None,
        }
    }

    /// Returns whether the server belongs to another cluster, from whose bucket this record was copied.
    pub fn is_foreign(&self, cluster_name: &str) -> bool {
        (self.cluster_name.as_ref()).is_some_and(|name| name != cluster_name)
    }
}

/// Each listed record with its key.
pub(crate) type Listing = Vec<(String, MemberRecord)>;

/// Whether a sender serves this server's bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MembershipStatus {
    Unknown,
    Verified,
    /// A listing that began after its message arrived did not have its record.
    Foreign,
}

/// Servers are identified by incarnation.
pub(crate) struct Membership {
    identity: NodeIdentity,
    cluster_name: String,
    listing: Listing,
    statuses: HashMap<u64, (MembershipStatus, Instant)>,
    /// The records that were read one by one since the last listing, each with its time.
    additions: Vec<((String, MemberRecord), Instant)>,
    /// Listed servers that have left, or that serve the bucket of which this one is a copy.
    excluded: BTreeSet<u64>,
}

impl Membership {
    pub fn new(identity: NodeIdentity, cluster_name: String) -> Self {
        Self {
            identity,
            cluster_name,
            listing: Vec::new(),
            statuses: HashMap::new(),
            additions: Vec::new(),
            excluded: BTreeSet::new(),
        }
    }

    pub fn get_listing(&self) -> &Listing {
        &self.listing
    }

    pub fn has_node_id(&self, node_id: &str) -> bool {
        self.iter_own_records()
            .any(|record| record.identity.id == node_id)
    }

    pub fn find_client_url(&self, member: u64) -> Option<&str> {
        let mut records = self.iter_own_records();
        let record = records.find(|record| record.identity.incarnation == member)?;
        record.client_url.as_deref()
    }

    pub fn find_versions(&self, member: &NodeIdentity) -> Option<VersionRange> {
        let mut records = self.iter_own_records();
        Some(records.find(|record| record.identity == *member)?.versions)
    }

    /// Iterates over the listed records of this cluster.
    fn iter_own_records(&self) -> impl Iterator<Item = &MemberRecord> {
        let records = self.listing.iter().map(|(_, record)| record);
        records.filter(|record| !record.is_foreign(&self.cluster_name))
    }

    /// Adds the record of one server, in place of those of its earlier incarnations.
    pub fn add_record(&mut self, entry: (String, MemberRecord), now: Instant) {
        let identity = &entry.1.identity;
        // A duplicate of this server is about to exit, and a sender that is leaving may be another's.
        if identity.id != self.identity.id && !self.is_excluded(identity.incarnation) {
            (self.listing).retain(|(_, record)| record.identity.id != identity.id);
            self.listing.push(entry.clone());
            self.additions.push((entry, now));
        }
    }

    /// Applies a listing that was requested at `started_at`, and so may lack later additions.
    pub fn apply_listing(&mut self, listing: Listing, started_at: Instant, now: Instant) {
        self.listing = listing;
        let listed: BTreeSet<_> = (self.iter_own_records())
            .map(|record| record.identity.incarnation)
            .collect();
        self.excluded.retain(|member| listed.contains(member));
        self.statuses
            .retain(|_, (_, time)| now - *time < STATUS_TIMEOUT);
        let verify = |member| (member, (MembershipStatus::Verified, now));
        self.statuses.extend(listed.into_iter().map(verify));
        for (entry, added_at) in std::mem::take(&mut self.additions) {
            if added_at > started_at && !self.listing.contains(&entry) {
                self.add_record(entry, added_at);
            }
        }
    }

    pub fn get_membership_status(&self, sender: u64) -> MembershipStatus {
        (self.statuses.get(&sender)).map_or(MembershipStatus::Unknown, |(status, _)| *status)
    }

    /// Records whether a listing that began after a message of `sender` arrived had its record.
    pub fn decide_status(
        &mut self,
        sender: u64,
        is_listed: bool,
        now: Instant,
    ) -> MembershipStatus {
        let (status, _) = self
            .statuses
            .entry(sender)
            .or_insert((MembershipStatus::Foreign, now));
        if is_listed {
            *status = MembershipStatus::Verified;
        }
        *status
    }

    pub fn is_excluded(&self, member: u64) -> bool {
        self.excluded.contains(&member)
    }

    /// Returns whether that changed anything.
    pub fn set_excluded(&mut self, member: u64, is_excluded: bool) -> bool {
        match is_excluded {
            true => self.excluded.insert(member),
            false => self.excluded.remove(&member),
        }
    }

    /// Returns the members in order, this server included.
    pub fn list_members(&self) -> Vec<NodeIdentity> {
        let mut members: Vec<_> = (self.iter_own_records())
            .filter(|record| record.versions != VersionRange::UNNEGOTIATED)
            .map(|record| &record.identity)
            .filter(|member| member.id != self.identity.id && !self.is_excluded(member.incarnation))
            .chain([&self.identity])
            .cloned()
            .collect();
        members.sort();
        members
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_identity(id: &str, incarnation: u64) -> NodeIdentity {
        NodeIdentity {
            id: id.to_owned(),
            incarnation,
            rack: "r".to_owned(),
            address: "h:1".to_owned(),
        }
    }

    fn create_listing(identities: &[&NodeIdentity]) -> Listing {
        let create_entry = |identity: &&NodeIdentity| {
            let (identity, versions) = ((*identity).clone(), VersionRange::default());
            let cluster_name = Some("c".to_owned());
            let key = MemberRecord {
                identity,
                versions,
                cluster_name,
                client_url: Some("http://h:2".to_owned()),
            }
            .format_key();
            (key.clone(), MemberRecord::parse_key(&key).unwrap())
        };
        identities.iter().map(create_entry).collect()
    }

    #[test]
    fn keys_of_both_formats_are_parsed() {
        let identity = create_identity("a", 1);
        for (key, min, max) in [
            ("nodes/a,1,AWEBAXIDaDox", 1, 1),
            ("nodes/0000000000000001/a,2,AWEBAXIDaDoxAgM", 2, 3),
            ("nodes/0000000000000001/a,2,AWEBAXIDaDoxAgME", 2, 3),
        ] {
            let (identity, versions) = (identity.clone(), VersionRange { min, max });
            let expected = MemberRecord {
                identity,
                versions,
                cluster_name: None,
                client_url: None,
            };
            assert_eq!(MemberRecord::parse_key(key), Some(expected), "{key}");
        }
    }

    #[test]
    fn golden_key_with_a_cluster_name_and_a_client_url_is_parsed_and_written() {
        let key = "nodes/0000000000000001/a,2,AWEBAXIDaDoxAwRcCFcOAWMzj1WQCmh0dHA6Ly9oOjIPpmI0";
        let record = MemberRecord {
            identity: create_identity("a", 1),
            versions: VersionRange { min: 3, max: 4 },
            cluster_name: Some("c".to_owned()),
            client_url: Some("http://h:2".to_owned()),
        };
        assert_eq!(record.format_key(), key);
        assert_eq!(MemberRecord::parse_key(key), Some(record));
    }

    #[test]
    fn listed_server_of_another_cluster_is_neither_a_member_nor_verified() {
        let (own, peer) = (create_identity("a", 1), create_identity("b", 2));
        let (mut membership, now) = (
            Membership::new(own.clone(), "other".to_owned()),
            Instant::now(),
        );
        let mut listing = create_listing(&[&peer]);
        membership.apply_listing(listing.clone(), now, now);
        assert_eq!(membership.list_members(), std::slice::from_ref(&own));
        assert_eq!(
            membership.get_membership_status(2),
            MembershipStatus::Unknown
        );
        // The record of an earlier release has no name.
        listing[0].1.cluster_name = None;
        membership.apply_listing(listing, now, now);
        assert_eq!(membership.list_members(), [own, peer]);
    }

    #[test]
    fn key_with_a_flipped_bit_names_no_other_identity_for_its_process() {
        let identity = create_identity("server", u64::MAX);
        let (key, _) = create_listing(&[&identity]).remove(0);
        for bit_index in 0..8 * key.len() {
            let mut bytes = key.clone().into_bytes();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            let corrupt_key = String::from_utf8_lossy(&bytes);
            if let Some(MemberRecord {
                identity: other, ..
            }) = MemberRecord::parse_key(&corrupt_key)
                && (other.incarnation, &other.address) == (identity.incarnation, &identity.address)
            {
                assert_eq!(other, identity, "{corrupt_key}");
            }
        }
    }

    #[test]
    fn added_record_replaces_its_predecessor_and_outlasts_only_an_earlier_listing() {
        let [own, old, new] = [("a", 1), ("b", 2), ("b", 3)]
            .map(|(id, incarnation)| create_identity(id, incarnation));
        let (mut membership, now) = (Membership::new(own.clone(), "c".to_owned()), Instant::now());
        let [added_at, later] = [1, 2].map(|seconds| now + Duration::from_secs(seconds));
        membership.apply_listing(create_listing(&[&own, &old]), now, now);
        membership.add_record(create_listing(&[&new]).remove(0), added_at);
        assert_eq!(membership.list_members(), [own.clone(), new.clone()]);
        membership.apply_listing(create_listing(&[&own, &old]), now, later);
        assert_eq!(membership.list_members(), [own.clone(), new]);
        membership.apply_listing(create_listing(&[&own]), later, later);
        assert_eq!(membership.list_members(), [own]);
    }

    #[test]
    fn duplicate_that_is_leaving_does_not_replace_the_running_server() {
        let [own, running, duplicate] = [("a", 1), ("b", 2), ("b", 3)]
            .map(|(id, incarnation)| create_identity(id, incarnation));
        let (mut membership, now) = (Membership::new(own.clone(), "c".to_owned()), Instant::now());
        membership.apply_listing(create_listing(&[&own, &running]), now, now);
        membership.set_excluded(duplicate.incarnation, true);
        membership.add_record(create_listing(&[&duplicate]).remove(0), now);
        assert_eq!(membership.list_members(), [own, running]);
    }

    #[test]
    fn sender_is_foreign_until_listed_and_stays_verified_after_leaving() {
        let (own, peer) = (create_identity("a", 1), create_identity("b", 2));
        let (mut membership, now) = (Membership::new(own.clone(), "c".to_owned()), Instant::now());
        assert_eq!(
            membership.get_membership_status(2),
            MembershipStatus::Unknown
        );
        assert_eq!(
            membership.decide_status(2, false, now),
            MembershipStatus::Foreign
        );

        membership.apply_listing(create_listing(&[&own, &peer]), now, now);
        assert_eq!(
            membership.decide_status(2, false, now),
            MembershipStatus::Verified
        );
        assert_eq!(membership.list_members(), [own.clone(), peer.clone()]);

        // A listing that was in flight when the peer left must not bring it back.
        membership.set_excluded(2, true);
        for listed in [&[&own, &peer][..], &[&own]] {
            membership.apply_listing(create_listing(listed), now, now);
            assert_eq!(membership.list_members(), std::slice::from_ref(&own));
            assert_eq!(
                membership.get_membership_status(2),
                MembershipStatus::Verified
            );
        }
    }
}
