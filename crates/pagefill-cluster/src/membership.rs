//! Servers find each other in the bucket. A record is encoded in its key, so one listing reads them all.

use std::{sync::Arc, time::Duration};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use futures::future::join_all;
use pagefill_format::NodeIdentity;
use pagefill_store::{Priority, StoreError};

use crate::{
    Node,
    message::Request,
    peers::{FAILURE_SILENCE, encode_message},
};

const PREFIX: &str = "nodes/";
const FORMAT_VERSION: &str = "1";
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
/// A joining or leaving server tells this many members at once. The rest find out from the bucket.
const NOTIFIED_MEMBER_COUNT: usize = 32;
const MEMBER_EXPIRY_TIMEOUT: Duration = Duration::from_secs(15 * 60);

fn format_key(identity: &NodeIdentity) -> String {
    format!(
        "{PREFIX}{},{FORMAT_VERSION},{}",
        identity.id,
        BASE64_URL_SAFE_NO_PAD.encode(encode_message(identity))
    )
}

fn parse_key(key: &str) -> Option<NodeIdentity> {
    let [_, FORMAT_VERSION, encoded] = key.split(',').collect::<Vec<_>>()[..] else {
        return None;
    };
    postcard::from_bytes(&BASE64_URL_SAFE_NO_PAD.decode(encoded).ok()?).ok()
}

impl Node {
    pub(crate) fn get_members(&self) -> Arc<[NodeIdentity]> {
        self.members.borrow().clone()
    }

    fn set_members(&self, mut members: Vec<NodeIdentity>) {
        members.retain(|member| member.id != self.identity.id);
        members.push(self.identity.clone());
        members.sort();
        members.dedup();
        self.store.set_server_count(members.len());
        self.members.send_if_modified(|current| {
            let is_changed = **current != members;
            if is_changed {
                *current = members.into();
            }
            is_changed
        });
    }

    /// Applies a server's own announcement.
    pub(crate) fn update_member(&self, identity: NodeIdentity, is_member: bool) {
        let mut members = self.get_members().to_vec();
        members.retain(|member| {
            if is_member {
                member.id != identity.id
            } else {
                *member != identity
            }
        });
        members.extend(is_member.then_some(identity));
        self.set_members(members);
    }

    /// Adopts the members that the bucket lists, and returns them.
    async fn read_members(&self) -> Result<Vec<NodeIdentity>, StoreError> {
        let known = self.get_members();
        let entries = self.store.list(PREFIX, Priority::Commit).await?;
        let listed: Vec<_> = entries
            .iter()
            .filter_map(|entry| parse_key(&entry.key))
            .collect();
        // A server that announced itself during the listing may be missing from it.
        let joined = self
            .get_members()
            .to_vec()
            .into_iter()
            .filter(|member| known.binary_search(member).is_err());
        self.set_members(joined.chain(listed.clone()).collect());
        Ok(listed)
    }

    /// Returns up to `count` other members, in random order.
    pub(crate) fn sample_peers(&self, count: usize) -> Vec<NodeIdentity> {
        let mut peers = self.get_members().to_vec();
        peers.retain(|member| *member != self.identity);
        fastrand::shuffle(&mut peers);
        peers.truncate(count);
        peers
    }

    async fn notify_members(&self, request: Request) {
        let peers = self.sample_peers(NOTIFIED_MEMBER_COUNT);
        join_all(peers.iter().map(|peer| {
            tokio::time::timeout(FAILURE_SILENCE, self.peers.call(peer, request.clone()))
        }))
        .await;
    }

    /// Registers this server, in place of its earlier incarnations.
    pub(crate) async fn join_cluster(&self) -> Result<(), StoreError> {
        self.store
            .put(
                &format_key(&self.identity),
                Default::default(),
                Priority::Commit,
            )
            .await?;
        let members = self.read_members().await?;
        let earlier = members
            .iter()
            .filter(|member| member.id == self.identity.id && **member != self.identity);
        self.store
            .delete(
                &earlier.map(format_key).collect::<Vec<_>>(),
                Priority::Commit,
            )
            .await?;
        self.notify_members(Request::Join(self.identity.clone()))
            .await;
        Ok(())
    }

    pub(crate) async fn leave_cluster(&self) -> Result<(), StoreError> {
        self.notify_members(Request::Leave(self.identity.clone()))
            .await;
        self.store
            .delete(&[format_key(&self.identity)], Priority::Commit)
            .await
    }

    async fn refresh_members(&self) -> Result<(), StoreError> {
        if !self.read_members().await?.contains(&self.identity) && !self.is_draining() {
            return self.join_cluster().await;
        }
        self.peers.forget_idle_peers(4 * MEMBER_EXPIRY_TIMEOUT);
        // One member a round, since to a server that is cut off from its peers all of them seem
        // down. One that is alive after all registers again.
        let is_expired =
            |peer: &NodeIdentity| self.peers.get_failure_duration(peer) > MEMBER_EXPIRY_TIMEOUT;
        if let Some(peer) = self.sample_peers(usize::MAX).into_iter().find(is_expired) {
            self.store
                .delete(&[format_key(&peer)], Priority::Upkeep)
                .await?;
        }
        Ok(())
    }

    pub(crate) async fn run_membership(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL.mul_f64(0.75 + fastrand::f64() / 2.0)).await;
            if let Err(error) = self.refresh_members().await {
                tracing::warn!(%error, "cannot read the membership");
            }
        }
    }
}
