//! The TLS configuration that a server derives from a cluster key.

use std::{error::Error, fmt, sync::Arc};

use serde::{Deserialize, Serialize};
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

/// The ALPN name of the framing. The version of the messages is negotiated inside it.
const PROTOCOL: &[u8] = b"pagefill/3";
pub(super) const SERVER_NAME: &str = "pagefill";
/// The DER that precedes the seed in an Ed25519 private key (RFC 8410).
const ED25519_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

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
    pub fn new(cluster_key: &ClusterKey) -> Result<Self, Box<dyn Error>> {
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
        server.alpn_protocols = vec![PROTOCOL.to_vec()];
        client.alpn_protocols = server.alpn_protocols.clone();
        server.send_tls13_tickets = 0;
        Ok(Self {
            id: cluster_key.id,
            connector: Arc::new(client).into(),
            acceptor: Arc::new(server).into(),
            retired: CancellationToken::new(),
        })
    }
}

pub(crate) trait KeyProvider: Send + Sync {
    /// Returns at least one key, newest first.
    fn list_keys(&self) -> Vec<PeerKey>;
}
