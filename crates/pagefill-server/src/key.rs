//! The root key of a cluster, and the keys derived from it.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use aws_lc_rs::{hkdf, rand};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header};

use crate::auth::Claims;

const MIN_SECRET_LENGTH: usize = 32;

/// The secret that all servers of a cluster share. It deliberately does not implement `Debug`.
pub struct RootKey(hkdf::Prk);

impl RootKey {
    /// Writes a random key to `path`, which must not exist, with mode 0600.
    pub fn generate_file(path: &Path) -> Result<()> {
        let mut secret = [0; 32];
        rand::fill(&mut secret).context("the system's random generator failed")?;
        let write_secret = || {
            let mut file = OpenOptions::new()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(path)?;
            writeln!(file, "{}", BASE64_STANDARD.encode(secret))?;
            file.sync_all()
        };
        write_secret().with_context(|| format!("cannot create key file {}", path.display()))
    }

    /// Reads a key file: one line of text. A byte order mark and surrounding whitespace are ignored.
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read key file {}", path.display()))?;
        let secret = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            secret.len() >= MIN_SECRET_LENGTH && secret.bytes().all(|byte| byte.is_ascii_graphic()),
            "key file {} must hold one line of at least {MIN_SECRET_LENGTH} printable ASCII \
             characters without spaces; create one with `pagefill keygen FILE`",
            path.display()
        );
        Ok(Self::from_secret(secret.as_bytes()))
    }

    pub fn from_secret(secret: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, b"pagefill root key v1").extract(secret))
    }

    /// Returns the key that authenticates and encrypts traffic between servers.
    pub fn derive_cluster_key(&self) -> [u8; 32] {
        self.derive_key("cluster")
    }

    /// Returns `claims` as an EdDSA JSON Web Token.
    pub fn sign_token(&self, claims: &Claims) -> Result<String> {
        let document = self.derive_token_key_pair().to_pkcs8()?;
        let key = EncodingKey::from_ed_der(document.as_ref());
        Ok(jsonwebtoken::encode(
            &Header::new(Algorithm::EdDSA),
            claims,
            &key,
        )?)
    }

    pub(crate) fn derive_decoding_key(&self) -> DecodingKey {
        DecodingKey::from_ed_der(self.derive_token_key_pair().public_key().as_ref())
    }

    fn derive_token_key_pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.derive_key("token"))
            .expect("any 32 bytes are an Ed25519 seed")
    }

    fn derive_key(&self, purpose: &str) -> [u8; 32] {
        let mut key = [0; 32];
        self.0
            .expand(&[purpose.as_bytes()], hkdf::HKDF_SHA256)
            .and_then(|material| material.fill(&mut key))
            .expect("32 bytes is the output length of HKDF-SHA256");
        key
    }
}
