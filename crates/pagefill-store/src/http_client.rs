//! Builds the HTTP client. That of `object_store` follows a redirect, and sends its target the
//! credentials' security token.

use std::{error::Error, sync::Arc};

use object_store::{ClientConfigKey, ClientOptions};
use reqwest::{Certificate, Client, ClientBuilder, NoProxy, Proxy, redirect::Policy};

use crate::dns::CachingResolver;

pub(crate) type BuildError = Box<dyn Error + Send + Sync>;

/// Returns a builder with `options`, which come from the `AWS_` variables, that follows no redirect.
pub(crate) fn create_client_builder(
    options: &ClientOptions,
    resolver: Arc<CachingResolver>,
) -> Result<ClientBuilder, BuildError> {
    use ClientConfigKey::*;
    let get_text = |key| options.get_config_value(&key);
    let is_enabled = |key| {
        let text = get_text(key).unwrap_or_default().to_ascii_lowercase();
        ["1", "true", "on", "yes", "y"].contains(&text.as_str())
    };
    let get_duration =
        |key| (get_text(key).map(|text| pagefill_duration::parse_duration(&text))).transpose();
    let mut builder = Client::builder()
        .redirect(Policy::none())
        .dns_resolver(resolver)
        .user_agent(get_text(UserAgent).unwrap_or_else(|| "pagefill".to_owned()))
        .https_only(!is_enabled(AllowHttp))
        .danger_accept_invalid_certs(is_enabled(AllowInvalidCertificates));
    if is_enabled(Http1Only) {
        builder = builder.http1_only();
    }
    if is_enabled(Http2Only) {
        builder = builder.http2_prior_knowledge();
    }
    if let Some(timeout) = get_duration(Timeout)? {
        builder = builder.timeout(timeout);
    }
    if let Some(timeout) = get_duration(ConnectTimeout)? {
        builder = builder.connect_timeout(timeout);
    }
    if let Some(timeout) = get_duration(ReadTimeout)? {
        builder = builder.read_timeout(timeout);
    }
    if let Some(url) = get_text(ProxyUrl) {
        let excludes = get_text(ProxyExcludes).and_then(|text| NoProxy::from_string(&text));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excludes));
        if let Some(pem) = get_text(ProxyCaCertificate) {
            builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
        }
    }
    Ok(builder)
}
