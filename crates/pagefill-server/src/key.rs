//! The key file of a cluster, and the keys derived from each of its lines.

use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use aws_lc_rs::{hkdf, rand};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use pagefill_cluster::{ClusterKey, KeyId, KeySource};
use tempfile::NamedTempFile;

use crate::{Authenticator, Claims};

const MIN_SECRET_LENGTH: usize = 32;
/// A token is checked against each key.
const MAX_KEY_COUNT: usize = 8;

/// A text file with one secret on each line, newest first. The first signs tokens, and all are accepted.
pub struct KeyFile {
    path: PathBuf,
}

impl KeyFile {
    pub fn new(path: &Path) -> Self {
        Self {
            path: path.to_owned(),
        }
    }

    /// Creates the file, which must not exist, with one random key and mode 0600.
    pub fn create(&self) -> Result<()> {
        let create = || {
            anyhow::Ok(
                write_secrets(&self.path, &[generate_secret()?])?.persist_noclobber(&self.path)?,
            )
        };
        create().with_context(|| format!("cannot create key file {}", self.path.display()))?;
        Ok(())
    }

    /// Puts a random key before the others.
    pub fn add_key(&self) -> Result<()> {
        let secrets = [vec![generate_secret()?], self.read_secrets()?].concat();
        ensure!(
            secrets.len() <= MAX_KEY_COUNT,
            "key file {} already has {MAX_KEY_COUNT} keys; retire the old ones first",
            self.path.display()
        );
        self.replace_secrets(&secrets)
    }

    /// Removes every key but the first.
    pub fn retire_old_keys(&self) -> Result<()> {
        self.replace_secrets(&self.read_secrets()?[..1])
    }

    /// Returns at least one key.
    pub fn read_keys(&self) -> Result<Vec<RootKey>> {
        let derive = |secret: &String| RootKey::from_secret(secret.as_bytes());
        Ok(self.read_secrets()?.iter().map(derive).collect())
    }

    /// A byte order mark, empty lines and surrounding whitespace are ignored.
    fn read_secrets(&self) -> Result<Vec<String>> {
        let path = self.path.display();
        let text = fs::read_to_string(&self.path)
            .with_context(|| format!("cannot read key file {path}"))?;
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let secrets: Vec<_> = lines
            .filter(|line| !line.is_empty())
            .map(String::from)
            .collect();
        let is_valid = |secret: &String| {
            secret.len() >= MIN_SECRET_LENGTH && secret.bytes().all(|byte| byte.is_ascii_graphic())
        };
        ensure!(
            (1..=MAX_KEY_COUNT).contains(&secrets.len()) && secrets.iter().all(is_valid),
            "key file {path} must hold 1 to {MAX_KEY_COUNT} lines, each of at least {MIN_SECRET_LENGTH} \
             printable ASCII characters without spaces; create one with `pagefill keygen FILE`"
        );
        Ok(secrets)
    }

    /// Replaces the file atomically. It keeps its owner and mode, and a symbolic link to it stays.
    fn replace_secrets(&self, secrets: &[String]) -> Result<()> {
        let replace = || {
            let path = self.path.canonicalize()?;
            let (file, metadata) = (write_secrets(&path, secrets)?, path.metadata()?);
            fchown(&file, Some(metadata.uid()), Some(metadata.gid()))?;
            file.as_file().set_permissions(metadata.permissions())?;
            file.persist(path)?;
            anyhow::Ok(())
        };
        replace().with_context(|| format!("cannot replace key file {}", self.path.display()))
    }
}

fn generate_secret() -> Result<String> {
    let mut secret = [0; 32];
    rand::fill(&mut secret).context("the system's random generator failed")?;
    Ok(BASE64_STANDARD.encode(secret))
}

/// Returns a temporary file of mode 0600 in the directory of `path`.
fn write_secrets(path: &Path, secrets: &[String]) -> Result<NamedTempFile> {
    let path = std::path::absolute(path)?;
    let mut file = NamedTempFile::new_in(path.parent().unwrap_or(&path))?;
    writeln!(file, "{}", secrets.join("\n"))?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Gives a server the keys of `file`, for its peers and for `authenticator`.
pub struct ServerKeys {
    pub file: KeyFile,
    pub authenticator: Authenticator,
}

impl KeySource for ServerKeys {
    fn read_keys(&self) -> Result<Vec<ClusterKey>, String> {
        let keys = self
            .file
            .read_keys()
            .map_err(|error| format!("{error:#}"))?;
        keys.iter()
            .for_each(|key| self.authenticator.add_signing_key(key));
        Ok(keys.iter().map(RootKey::derive_cluster_key).collect())
    }

    fn adopt_keys(&self, keys: &[ClusterKey]) {
        self.authenticator.replace_keys(keys);
    }
}

/// A secret that all servers of a cluster share. It deliberately does not implement `Debug`.
#[derive(Clone)]
pub struct RootKey(hkdf::Prk);

impl RootKey {
    pub fn from_secret(secret: &[u8]) -> Self {
        Self(hkdf::Salt::new(hkdf::HKDF_SHA256, b"pagefill root key v1").extract(secret))
    }

    pub fn derive_cluster_key(&self) -> ClusterKey {
        let [a, b, c, d, ..] = self.derive_key("id");
        ClusterKey {
            id: KeyId(u32::from_be_bytes([a, b, c, d])),
            peer_secret: self.derive_key("cluster"),
            token_public_key: self.derive_token_key_pair().public_key().as_ref().to_vec(),
        }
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
