//! Checks and reloads the keys of the running servers.

use std::time::Duration;

use futures::{
    StreamExt,
    future::{BoxFuture, join_all, ready},
    stream::FuturesUnordered,
};
use pagefill_format::NodeIdentity;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use utoipa::ToSchema;

use crate::{
    error::{ErrorKind, RequestError, StartError},
    keys::KeyRotation,
    membership::records::Listing,
    message::wire::{Message, Response},
    transport::{tcp::has_common_key, tls::KeyId},
};

/// A starting server tries its keys on this many members. It waits this long for more answers after the first.
const KEY_CHECK_PEER_COUNT: usize = 8;
const KEY_CHECK_DELAY: Duration = Duration::from_millis(200);
/// A reload that removes a key waits this long for a listing of the members.
const MEMBER_LISTING_TIMEOUT: Duration = Duration::from_secs(2);
/// The choice of a signing key waits this long for a member's keys.
const KEY_QUERY_TIMEOUT: Duration = Duration::from_secs(1);

/// The keys that one server has loaded, newest first, or why they are not known or not reloaded.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyStatus {
    pub node_id: String,
    pub key_ids: Vec<String>,
    pub error: Option<String>,
}

impl KeyRotation {
    pub(crate) fn list_key_ids(&self) -> Vec<KeyId> {
        self.ring
            .as_ref()
            .map_or(Vec::new(), |ring| ring.list_ids())
    }

    /// Returns the newest key that this server and every member that answers have loaded, or else
    /// this server's newest. A silent member does not count, or its failure would make new tokens
    /// use the key that is about to be retired.
    pub async fn select_signing_key(&self) -> Option<KeyId> {
        let own_ids = self.list_key_ids();
        let newest_id = own_ids.first().copied();
        if own_ids.len() < 2 || *self.common_key_id.lock() == newest_id {
            return newest_id;
        }
        let members = self.registry.get_members();
        let ask = |member| {
            timeout(
                KEY_QUERY_TIMEOUT,
                self.peers.send_live(member, Message::ListKeys),
            )
        };
        let responses = join_all(members.iter().map(ask)).await.into_iter();
        let id_lists = Vec::from_iter(responses.filter_map(|response| match response {
            Ok(Ok(Response::Keys(ids))) => Some(ids),
            _ => None,
        }));
        let common_id =
            (own_ids.into_iter()).find(|id| id_lists.iter().all(|ids| ids.contains(id)));
        *self.common_key_id.lock() = common_id.filter(|_| id_lists.len() == members.len());
        common_id.or(newest_id)
    }

    /// Fails if this server is starting, and most of the running servers that answer have none of its keys.
    /// It would accept the tokens of a retired key, and take over the tenants of peers that it cannot call.
    pub(crate) async fn check_peer_keys(&self, listing: &Listing) -> Result<(), StartError> {
        let Some(ring) = self
            .ring
            .as_ref()
            .filter(|_| !self.process.joined.is_cancelled())
        else {
            return Ok(());
        };
        let supported = self.process.options.versions;
        let mut peers: Vec<_> = (listing.iter())
            .filter(|(_, record)| supported.negotiate(record.versions).is_some())
            .map(|(_, record)| &record.identity)
            .filter(|peer| peer.address != self.process.identity.address)
            .collect();
        fastrand::shuffle(&mut peers);
        let attempts = FuturesUnordered::new();
        for peer in peers.into_iter().take(KEY_CHECK_PEER_COUNT) {
            attempts
                .push(async move { Some((peer, has_common_key(&**ring, &peer.address).await?)) });
        }
        let mut answers = attempts.filter_map(ready).boxed();
        let mut results = Vec::from_iter(answers.next().await);
        results.extend(
            answers
                .take_until(sleep(KEY_CHECK_DELAY))
                .collect::<Vec<_>>()
                .await,
        );
        let rejecting = results.iter().filter(|(_, has_key)| !has_key);
        let rejecting: Vec<_> = rejecting.map(|(peer, _)| *peer).collect();
        let accepting_count = results.len() - rejecting.len();
        if rejecting.len() <= accepting_count {
            return Ok(());
        }
        // A dead server's address may now belong to another cluster.
        let node_ids = self.peers.find_running_servers(&rejecting).await?;
        match node_ids.len() > accepting_count {
            true => Err(StartError::Keys(format!(
                "--key-file has no key that the running servers {node_ids:?} have loaded; copy their key file to this server"
            ))),
            false => Ok(()),
        }
    }

    pub(super) async fn collect_key_ids(
        &self,
        members: &[NodeIdentity],
        message: Message,
    ) -> Vec<(NodeIdentity, Result<Vec<KeyId>, RequestError>)> {
        let ask = async |member: &NodeIdentity| {
            let result = match self.peers.send_live(member, message.clone()).await {
                Ok(Response::Keys(ids)) => Ok(ids),
                Ok(response) => Err(response.report_unexpected(member)),
                Err(error) => Err(error),
            };
            (member.clone(), result)
        };
        join_all(members.iter().map(ask)).await
    }

    /// Reads this server's keys again. It changes nothing if that would cut it off from a peer.
    pub fn reload_keys(&self) -> BoxFuture<'_, Result<(), RequestError>> {
        // Boxed, because a message starts it and it sends messages.
        Box::pin(self.check_and_replace_keys())
    }

    async fn check_and_replace_keys(&self) -> Result<(), RequestError> {
        let Some(ring) = self.ring.as_ref() else {
            return Ok(());
        };
        let reloading = ring.reload_lock.lock().await;
        let reject = |cause| ErrorKind::InvalidRequest.with_message(cause);
        let keys = ring.source.read_keys().map_err(reject)?;
        ring.check_not_retired(&keys).map_err(reject)?;
        let is_kept = |id: &KeyId| keys.iter().any(|key| key.id == *id);
        if !ring.list_ids().iter().all(is_kept) {
            // This updates the cached members. A store outage must not prevent a key's removal.
            _ = timeout(MEMBER_LISTING_TIMEOUT, self.registry.read_members()).await;
            for (member, ids) in
                (self.collect_key_ids(&self.registry.get_members(), Message::ListKeys)).await
            {
                if member != self.process.identity && ids.is_ok_and(|ids| !ids.iter().any(is_kept))
                {
                    return Err(reject(format!(
                        "the key file has no key that server {} has loaded; load the new key on every server before removing the old one",
                        member.id
                    )));
                }
            }
        }
        ring.replace_keys(&keys).map_err(reject)?;
        let key_ids: Vec<_> = keys.iter().map(|key| key.id.to_string()).collect();
        tracing::info!(?key_ids, "reloaded the keys");
        drop(reloading);
        self.retire_unused_keys().await.map_err(|error| {
            ErrorKind::Unavailable.with_message(format!(
                "the keys are loaded, but not recorded in the bucket ({error}); repeat the request"
            ))
        })
    }

    /// Returns the keys of every member, after each has read them again if `should_reload`.
    pub async fn list_keys(&self, should_reload: bool) -> Result<Vec<KeyStatus>, RequestError> {
        let (members, message) = match should_reload {
            true => match self.registry.read_members().await {
                Ok(members) => (members, Message::ReloadKeys),
                Err(error) => {
                    (self.collect_key_ids(&self.registry.get_members(), Message::ReloadKeys)).await;
                    return Err(ErrorKind::Unavailable.with_message(format!(
                        "the known servers were asked to reload, but there may be others: {error}"
                    )));
                }
            },
            false => (self.registry.get_members(), Message::ListKeys),
        };
        let describe =
            |(member, ids): (NodeIdentity, Result<Vec<KeyId>, RequestError>)| KeyStatus {
                node_id: member.id,
                key_ids: ids.iter().flatten().map(KeyId::to_string).collect(),
                error: ids.err().map(|error| error.message),
            };
        let results = self.collect_key_ids(&members, message).await;
        Ok(results.into_iter().map(describe).collect())
    }
}
