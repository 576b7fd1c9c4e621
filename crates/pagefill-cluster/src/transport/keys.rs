//! The cluster's keys, the TLS configuration derived from each, and their rotation.

mod retirement;

use std::{collections::BTreeSet, error::Error, fmt, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{BoxFuture, join_all, ready},
    stream::FuturesUnordered,
};
use pagefill_format::NodeIdentity;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_rustls::{
    TlsAcceptor, TlsConnector,
    rustls::{
        ClientConfig, RootCertStore, ServerConfig, crypto,
        pki_types::{PrivateKeyDer, PrivatePkcs8KeyDer},
        server::WebPkiClientVerifier,
        version::TLS13,
    },
};
use tokio_util::sync::CancellationToken;

use self::retirement::{Successions, add_succession};
use crate::{
    ErrorKind, Node, RequestError, StartError, VersionRange,
    membership::records::Listing,
    message::wire::{Message, Response},
    transport::tcp::has_common_key,
};

/// Names the framing and the envelope. The version of the messages is negotiated inside it.
const PROTOCOL: &[u8] = b"pagefill/2";
pub(crate) const SERVER_NAME: &str = "pagefill";
/// The DER that precedes the seed in an Ed25519 private key (RFC 8410).
const ED25519_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// A starting server tries its keys on this many members. It waits this long for more answers after the first.
const KEY_CHECK_PEER_COUNT: usize = 8;
const KEY_CHECK_DELAY: Duration = Duration::from_millis(200);
/// A reload that removes a key waits this long for a listing of the members.
const MEMBER_LISTING_TIMEOUT: Duration = Duration::from_secs(2);

/// Names a key, and is not secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyId(pub u32);

impl fmt::Display for KeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}", self.0)
    }
}

/// What a server derives from one line of its key file. It deliberately does not implement `Debug`.
#[derive(Clone, PartialEq, Eq)]
pub struct ClusterKey {
    pub id: KeyId,
    /// The Ed25519 seed with which both ends of a peer connection authenticate.
    pub peer_secret: [u8; 32],
    pub token_public_key: Vec<u8>,
}

/// Supplies a server's keys, newest first.
pub trait KeySource: Send + Sync {
    fn read_keys(&self) -> Result<Vec<ClusterKey>, String>;
    /// Called when `keys` take effect.
    fn adopt_keys(&self, keys: &[ClusterKey]);
}

/// A fixed key.
impl KeySource for ClusterKey {
    fn read_keys(&self) -> Result<Vec<ClusterKey>, String> {
        Ok(vec![self.clone()])
    }

    fn adopt_keys(&self, _: &[ClusterKey]) {}
}

#[derive(Clone)]
pub(crate) struct PeerKey {
    pub id: KeyId,
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    /// Cancelled when the key is no longer in the key file.
    pub retired: CancellationToken,
}

impl PeerKey {
    /// Every server derives the same key pair from `cluster_key`, and trusts that key alone.
    fn new(cluster_key: &ClusterKey) -> Result<Self, Box<dyn Error>> {
        let key = PrivatePkcs8KeyDer::from([ED25519_KEY_PREFIX, &cluster_key.peer_secret].concat());
        let key_pair = rcgen::KeyPair::from_pkcs8_der_and_sign_algo(&key, &rcgen::PKCS_ED25519)?;
        let chain = vec![
            rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?
                .self_signed(&key_pair)?
                .der()
                .clone(),
        ];
        let mut roots = RootCertStore::empty();
        roots.add(chain[0].clone())?;
        let (roots, key, provider) = (
            Arc::new(roots),
            PrivateKeyDer::from(key),
            Arc::new(crypto::aws_lc_rs::default_provider()),
        );

        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?;
        let mut server = server
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let client =
            ClientConfig::builder_with_provider(provider).with_protocol_versions(&[&TLS13])?;
        let mut client = client
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        (server.alpn_protocols, client.alpn_protocols) =
            (vec![PROTOCOL.into()], vec![PROTOCOL.into()]);
        server.send_tls13_tickets = 0;
        Ok(Self {
            id: cluster_key.id,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            retired: CancellationToken::new(),
        })
    }
}

pub(crate) struct KeyRing {
    source: Arc<dyn KeySource>,
    keys: Mutex<Vec<PeerKey>>,
    /// What `keys` were derived from.
    cluster_keys: Mutex<Vec<ClusterKey>>,
    /// The ids of the keys that the bucket is known to record as retired.
    retired_ids: Mutex<BTreeSet<String>>,
    /// The keys that this process had loaded, and has since removed.
    removed_ids: Mutex<Vec<KeyId>>,
    /// The order of the keys that were loaded together, until the bucket records it.
    unrecorded_successions: Mutex<Successions>,
    reload_lock: tokio::sync::Mutex<()>,
}

impl KeyRing {
    pub fn load(source: Arc<dyn KeySource>) -> Result<Self, String> {
        let ring = Self {
            source,
            keys: Mutex::default(),
            cluster_keys: Mutex::default(),
            retired_ids: Mutex::default(),
            removed_ids: Mutex::default(),
            unrecorded_successions: Mutex::default(),
            reload_lock: Default::default(),
        };
        ring.replace_keys(&ring.source.read_keys()?)?;
        Ok(ring)
    }

    /// Returns at least one key, newest first.
    pub fn list_keys(&self) -> Vec<PeerKey> {
        self.keys.lock().clone()
    }

    fn list_ids(&self) -> Vec<KeyId> {
        self.keys.lock().iter().map(|key| key.id).collect()
    }

    /// A key that this server has yet to load is not retired: a peer may have loaded it first.
    pub fn is_retired(&self, id: KeyId) -> bool {
        if self.keys.lock().iter().any(|key| key.id == id) {
            return false;
        }
        let is_removed = self.removed_ids.lock().contains(&id);
        is_removed || self.retired_ids.lock().contains(&id.to_string())
    }

    fn replace_keys(&self, cluster_keys: &[ClusterKey]) -> Result<(), String> {
        let mut keys = self.keys.lock();
        let reuse_or_derive = |cluster_key: &ClusterKey| {
            let current = keys.iter().find(|key| key.id == cluster_key.id).cloned();
            current.map_or_else(|| PeerKey::new(cluster_key), Ok)
        };
        let replacements: Result<Vec<_>, _> = cluster_keys.iter().map(reuse_or_derive).collect();
        let replacements = replacements.map_err(|error| error.to_string())?;
        if replacements.is_empty() {
            return Err("there is no cluster key".to_owned());
        }
        for previous in std::mem::replace(&mut *keys, replacements) {
            if keys.iter().all(|key| key.id != previous.id) {
                previous.retired.cancel();
                self.removed_ids.lock().push(previous.id);
            }
        }
        let mut successions = self.unrecorded_successions.lock();
        for (index, newer) in keys.iter().enumerate() {
            for older in &keys[index + 1..] {
                add_succession(&mut successions, newer.id.to_string(), older.id.to_string());
            }
        }
        *self.cluster_keys.lock() = cluster_keys.to_vec();
        self.source.adopt_keys(cluster_keys);
        Ok(())
    }
}

/// The keys that one server has loaded, newest first, or why they are not known or not reloaded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyStatus {
    pub node_id: String,
    pub key_ids: Vec<String>,
    pub error: Option<String>,
}

impl Node {
    pub(crate) fn list_key_ids(&self) -> Vec<KeyId> {
        self.key_ring
            .get()
            .map_or(Vec::new(), |ring| ring.list_ids())
    }

    /// Fails if this server is starting, and most of the running servers that answer have none of its keys.
    /// It would accept the tokens of a retired key, and take over the tenants of peers that it cannot call.
    pub(crate) async fn check_peer_keys(&self, listing: &Listing) -> Result<(), StartError> {
        let Some(ring) = self.key_ring.get().filter(|_| !self.joined.is_cancelled()) else {
            return Ok(());
        };
        let mut peers: Vec<_> = (listing.iter())
            .filter(|(_, record)| record.versions != VersionRange::UNNEGOTIATED)
            .map(|(_, record)| &record.identity)
            .filter(|peer| peer.address != self.identity.address)
            .collect();
        fastrand::shuffle(&mut peers);
        let attempts = FuturesUnordered::new();
        for peer in peers.into_iter().take(KEY_CHECK_PEER_COUNT) {
            attempts.push(async move { Some((peer, has_common_key(ring, &peer.address).await?)) });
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
        let node_ids = self.find_running_servers(&rejecting).await?;
        match node_ids.len() > accepting_count {
            true => Err(StartError::Keys(format!(
                "--key-file has no key that the running servers {node_ids:?} have loaded; copy their key file to this server"
            ))),
            false => Ok(()),
        }
    }

    async fn collect_key_ids(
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
        let Some(ring) = self.key_ring.get() else {
            return Ok(());
        };
        let reloading = ring.reload_lock.lock().await;
        let reject = |cause| ErrorKind::InvalidRequest.with_message(cause);
        let keys = ring.source.read_keys().map_err(reject)?;
        ring.check_not_retired(&keys).map_err(reject)?;
        let is_kept = |id: &KeyId| keys.iter().any(|key| key.id == *id);
        if !ring.list_ids().iter().all(is_kept) {
            // This updates the cached members. A store outage must not prevent a key's removal.
            _ = timeout(MEMBER_LISTING_TIMEOUT, self.peers.registry.read_members()).await;
            for (member, ids) in
                (self.collect_key_ids(&self.get_members(), Message::ListKeys)).await
            {
                if member != self.identity && ids.is_ok_and(|ids| !ids.iter().any(is_kept)) {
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
            true => match self.peers.registry.read_members().await {
                Ok(members) => (members, Message::ReloadKeys),
                Err(error) => {
                    (self.collect_key_ids(&self.get_members(), Message::ReloadKeys)).await;
                    return Err(ErrorKind::Unavailable.with_message(format!(
                        "the known servers were asked to reload, but there may be others: {error}"
                    )));
                }
            },
            false => (self.get_members(), Message::ListKeys),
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
