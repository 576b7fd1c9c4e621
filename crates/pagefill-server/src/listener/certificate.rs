//! The listener's TLS certificate, which can be replaced while it serves.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use parking_lot::Mutex;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

pub struct CertificateFiles {
    certificate_path: PathBuf,
    key_path: PathBuf,
    acceptor: Mutex<TlsAcceptor>,
}

/// The parser's errors quote the malformed line, which may hold a whole private key.
fn redact_pem_error(error: pem::Error) -> anyhow::Error {
    match error {
        pem::Error::Io(_) | pem::Error::NoItemsFound => error.into(),
        _ => anyhow!(
            "the file is not valid PEM; check that it is whole and has kept its line breaks"
        ),
    }
}

fn create_acceptor(certificate_path: &Path, key_path: &Path) -> Result<TlsAcceptor> {
    let [certificate_name, key_name] = [certificate_path, key_path].map(Path::display);
    let chain = CertificateDer::pem_file_iter(certificate_path)
        .and_then(Iterator::collect::<Result<Vec<_>, _>>)
        .map_err(redact_pem_error)
        .with_context(|| format!("cannot read certificates from {certificate_name}"))?;
    ensure!(
        !chain.is_empty(),
        "{certificate_name} holds no PEM certificate"
    );
    let key = PrivateKeyDer::from_pem_file(key_path)
        .map_err(redact_pem_error)
        .with_context(|| format!("cannot read a private key from {key_name}"))?;
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let config = ServerConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .with_context(|| format!("cannot use {key_name} with {certificate_name}"))?;
    Ok(Arc::new(config).into())
}

impl CertificateFiles {
    pub(super) fn load(certificate_path: &Path, key_path: &Path) -> Result<Self> {
        Ok(Self {
            acceptor: create_acceptor(certificate_path, key_path)?.into(),
            certificate_path: certificate_path.to_owned(),
            key_path: key_path.to_owned(),
        })
    }

    /// Reads the files again, for new connections. After an error, the previous certificate stays.
    pub fn reload_files(&self) -> Result<()> {
        let acceptor = create_acceptor(&self.certificate_path, &self.key_path)?;
        *self.acceptor.lock() = acceptor;
        Ok(())
    }

    pub(super) fn get_acceptor(&self) -> TlsAcceptor {
        self.acceptor.lock().clone()
    }
}
