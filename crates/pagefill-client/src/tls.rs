//! Verifies servers against the system's root certificates, or against given ones.

use std::io;
use std::sync::{Arc, OnceLock};

use rustls_platform_verifier::BuilderVerifierExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{self, ClientConfig, ConfigBuilder, RootCertStore, WantsVerifier};

use crate::{Error, Result};

/// The default loads the system's certificates at its first handshake.
#[derive(Default)]
pub(crate) struct Tls(OnceLock<Result<Arc<ClientConfig>, rustls::Error>>);

fn create_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the default provider supports the default versions")
}

impl Tls {
    pub fn with_root_certificates(pem: &[u8]) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).flatten());
        if roots.is_empty() {
            return Err(Error::misuse(
                "the root certificates contain no valid certificate in PEM format",
            ));
        }
        let config = (create_builder().with_root_certificates(roots)).with_no_client_auth();
        Ok(Self(Ok(config.into()).into()))
    }

    pub async fn connect(&self, host: &str, stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
        let config = self.0.get_or_init(|| {
            let builder = create_builder().with_platform_verifier()?;
            Ok(builder.with_no_client_auth().into())
        });
        let connector = TlsConnector::from(config.clone().map_err(io::Error::other)?);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        connector.connect(name, stream).await
    }
}

/// Returns whether `error` is one of TLS itself, such as an untrusted certificate.
pub(crate) fn is_tls_error(error: &io::Error) -> bool {
    (error.get_ref()).is_some_and(|cause| cause.is::<rustls::Error>())
}
