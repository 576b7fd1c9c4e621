//! The URLs, token and timeout of one tenant.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use hyper::Uri;
use hyper::header::HeaderValue;

use crate::{Error, Result};

/// Exceeds the server's default statement timeout and its wait for the write lock together.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// A longer timeout could overflow a deadline.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);
const DEFAULT_CLIENT_NAME: &str = concat!("pagefill-client/", env!("CARGO_PKG_VERSION"));

/// A server, which all tenants share.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Origin {
    pub host: String,
    pub port: u16,
    pub has_tls: bool,
}

impl fmt::Display for Origin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.contains(':') {
            true => write!(formatter, "[{}]:{}", self.host, self.port),
            false => write!(formatter, "{}:{}", self.host, self.port),
        }
    }
}

/// A tenant on one server.
#[derive(Debug)]
pub(crate) struct Endpoint {
    pub url: String,
    pub origin: Origin,
    pub host_header: HeaderValue,
    pub pipeline_path: Uri,
    pub cursor_path: Uri,
}

impl Endpoint {
    fn parse(url: &str) -> Result<Self> {
        // These parts may hold a secret, so the message omits the URL.
        if url.contains(['@', '?', '#']) {
            return Err(Error::misuse(
                "the URL must not have credentials, a query or a fragment; pass the token separately",
            ));
        }
        let report_invalid = || {
            Error::misuse(format!(
                "invalid URL {url:?}: expected http://SERVER/t/TENANT/ or https://SERVER/t/TENANT/"
            ))
        };
        let uri: Uri = url.parse().map_err(|_| report_invalid())?;
        let (has_tls, default_port) = match uri.scheme_str() {
            Some("http") => (false, 80),
            Some("https") => (true, 443),
            _ => return Err(report_invalid()),
        };
        let authority = uri.authority().ok_or_else(report_invalid)?;
        let port = match authority.port_u16() {
            _ if authority.host().is_empty() => return Err(report_invalid()),
            Some(port) => port,
            None if authority.as_str() == authority.host() => default_port,
            None => return Err(report_invalid()),
        };
        let join_path = |suffix| {
            let path = format!("{}/{suffix}", uri.path().trim_end_matches('/'));
            path.parse().map_err(|_| report_invalid())
        };
        Ok(Self {
            url: url.to_owned(),
            origin: Origin {
                host: authority.host().trim_matches(['[', ']']).to_owned(),
                port,
                has_tls,
            },
            host_header: authority.as_str().parse().map_err(|_| report_invalid())?,
            pipeline_path: join_path("v3/pipeline")?,
            cursor_path: join_path("v3/cursor")?,
        })
    }

    /// Returns the tenant that the path names, if it ends in `/t/TENANT/`.
    fn get_tenant(&self) -> Option<&str> {
        let mut segments = self.pipeline_path.path().rsplit('/').skip(2);
        segments.next().filter(|_| segments.next() == Some("t"))
    }
}

/// How to reach one tenant. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct Config {
    pub(crate) endpoints: Arc<[Endpoint]>,
    pub(crate) authorization: Option<HeaderValue>,
    pub(crate) client_name: HeaderValue,
    pub(crate) timeout: Duration,
}

impl Config {
    /// `urls` is the tenant's URL, such as `http://127.0.0.1:8080/t/acme/`, or its URLs on several
    /// servers, separated by commas.
    pub fn new(urls: &str) -> Result<Self> {
        let endpoints = urls.split(',').map(|url| Endpoint::parse(url.trim()));
        let endpoints: Arc<[Endpoint]> = endpoints.collect::<Result<_>>()?;
        if (endpoints.iter()).any(|endpoint| endpoint.get_tenant() != endpoints[0].get_tenant()) {
            return Err(Error::misuse(format!(
                "each of the URLs {urls:?} must end in the same /t/TENANT/"
            )));
        }
        Ok(Self {
            endpoints,
            authorization: None,
            client_name: HeaderValue::from_static(DEFAULT_CLIENT_NAME),
            timeout: DEFAULT_TIMEOUT,
        })
    }

    /// Sets the token that `pagefill token` has printed. An empty one means no token.
    pub fn with_token(mut self, token: &str) -> Result<Self> {
        let token = token.trim();
        let mut value = HeaderValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Error::misuse("the token contains a control character"))?;
        value.set_sensitive(true);
        self.authorization = (!token.is_empty()).then_some(value);
        Ok(self)
    }

    /// Sets the time limit of one request, including its attempts on other servers. The default is 60 s.
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout.min(MAX_TIMEOUT);
        self
    }

    /// Names a driver that is built on this crate, as `NAME/VERSION`.
    ///
    /// # Panics
    ///
    /// If `name` is not a valid header value.
    pub fn with_client_name(mut self, name: &'static str) -> Self {
        self.client_name = HeaderValue::from_static(name);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_spellings_give_the_same_path() {
        let config = Config::new("http://a:1/t/acme, HTTPS://b/t/acme/,http://[::1]:2/t/acme//\n");
        let endpoints = config.unwrap().endpoints;
        let origins: Vec<_> = (endpoints.iter().map(|end| end.origin.to_string())).collect();
        assert_eq!(origins, ["a:1", "b:443", "[::1]:2"]);
        for endpoint in endpoints.iter() {
            assert_eq!(endpoint.pipeline_path, "/t/acme/v3/pipeline");
        }
    }

    #[test]
    fn invalid_urls_are_refused_without_their_secrets() {
        for urls in [
            "",
            "acme.db",
            "ws://a/t/acme/",
            "http://a:99999/t/acme/",
            "http://:1/t/acme/",
            "http://a/t/acme/,http://b/t/other/",
            "http://a,http://b/t/acme/",
            "http://user:secret@a/t/acme/",
            "http://a/t/acme/?authToken=secret",
        ] {
            let error = Config::new(urls).unwrap_err();
            assert!(!error.message().contains("secret"), "{error}");
        }
    }

    #[test]
    fn debug_output_hides_the_token() {
        let config = Config::new("http://a/t/acme/").unwrap();
        let config = config.with_token("secret\r\n").unwrap();
        assert_eq!(config.authorization.as_ref().unwrap(), "Bearer secret");
        assert!(!format!("{config:?}").contains("secret"));
    }
}
