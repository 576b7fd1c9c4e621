//! The URLs, token and timeout of one tenant.

use std::fmt;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hyper::Uri;
use hyper::header::HeaderValue;

use crate::{Error, Result};

/// Exceeds the server's default statement timeout and its wait for the write lock together.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// Exceeds the server's default --schema-change-timeout, and is the longest deadline that it accepts.
const SCHEMA_CHANGE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// A longer timeout could overflow a deadline.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);
const DEFAULT_CLIENT_NAME: &str = concat!("pagefill-client/", env!("CARGO_PKG_VERSION"));

/// A server, which all tenants share.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Origin {
    pub host: String,
    pub port: u16,
    /// With TLS, the name that the server's certificate must have.
    pub tls_name: Option<String>,
}

impl Origin {
    fn is_loopback(&self) -> bool {
        self.host.rsplit('.').next() == Some("localhost")
            || (self.host.parse()).is_ok_and(|address: IpAddr| address.is_loopback())
    }

    /// Ranks how well the way to this server protects a token.
    fn get_protection_level(&self) -> u8 {
        match self.tls_name {
            Some(_) => 2,
            None => self.is_loopback().into(),
        }
    }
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
    pub keyed_cursor_path: Uri,
    pub renewal_path: Uri,
    pub prefetch_path: Uri,
    pub heartbeat_path: Uri,
    pub cursor_path: Uri,
    pub dump_path: Uri,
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
        let host = authority.host().trim_matches(['[', ']']).to_owned();
        Ok(Self {
            url: url.to_owned(),
            origin: Origin {
                tls_name: has_tls.then(|| host.clone()),
                host,
                port,
            },
            host_header: authority.as_str().parse().map_err(|_| report_invalid())?,
            pipeline_path: join_path("v3/keyed/pipeline")?,
            keyed_cursor_path: join_path("v3/keyed/cursor")?,
            renewal_path: join_path("v3/keyed/renewal")?,
            prefetch_path: join_path("v3/keyed/prefetch")?,
            heartbeat_path: join_path("v3/keyed/heartbeat")?,
            cursor_path: join_path("v3/cursor")?,
            dump_path: join_path("dump")?,
        })
    }

    /// Parses a URL that a server has advertised. Returns `None` if a token would be less protected
    /// there than at one of `seeds`, or if it is a loopback address of another machine.
    pub fn parse_member(url: &str, seeds: &[Arc<Self>]) -> Option<Self> {
        let mut member = Self::parse(url).ok()?;
        let origin = &mut member.origin;
        let is_allowed = |seed: &Arc<Self>| {
            origin.get_protection_level() >= seed.origin.get_protection_level()
                && (seed.origin.is_loopback() || !origin.is_loopback())
        };
        if !seeds.iter().all(is_allowed) {
            return None;
        }
        // Servers behind one DNS name share its certificate, which seldom lists their addresses.
        let same_seed = seeds.iter().find(|seed| seed.origin.host == origin.host);
        if origin.host.parse::<IpAddr>().is_ok()
            && let Some(name) = &same_seed.unwrap_or(&seeds[0]).origin.tls_name
            && name.parse::<IpAddr>().is_err()
        {
            origin.tls_name = Some(name.clone());
        }
        Some(member)
    }

    /// Returns the tenant that the path names, if it ends in `/t/TENANT/`.
    fn get_tenant(&self) -> Option<&str> {
        let mut segments = self.dump_path.path().rsplit('/').skip(1);
        segments.next().filter(|_| segments.next() == Some("t"))
    }
}

/// How to reach one tenant. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct Config {
    /// The text of `seeds`. Connections with the same text share what they learn of their tenant.
    pub(crate) urls: Arc<str>,
    pub(crate) seeds: Arc<[Arc<Endpoint>]>,
    pub(crate) authorization: Option<HeaderValue>,
    pub(crate) client_name: Option<HeaderValue>,
    pub(crate) timeout: Duration,
    pub(crate) schema_change_timeout: Duration,
    pub(crate) uses_seeds_only: bool,
}

impl Config {
    /// `urls` is the tenant's URL, such as `http://127.0.0.1:8080/t/acme/`, or its URLs on several
    /// servers, separated by commas.
    pub fn new(urls: &str) -> Result<Self> {
        let endpoints = urls
            .split(',')
            .map(|url| Endpoint::parse(url.trim()).map(Arc::new));
        let endpoints: Arc<[Arc<Endpoint>]> = endpoints.collect::<Result<_>>()?;
        if (endpoints.iter()).any(|endpoint| endpoint.get_tenant() != endpoints[0].get_tenant()) {
            return Err(Error::misuse(format!(
                "each of the URLs {urls:?} must end in the same /t/TENANT/"
            )));
        }
        Ok(Self {
            urls: urls.into(),
            seeds: endpoints,
            authorization: None,
            client_name: Some(HeaderValue::from_static(DEFAULT_CLIENT_NAME)),
            timeout: DEFAULT_TIMEOUT,
            schema_change_timeout: SCHEMA_CHANGE_TIMEOUT,
            uses_seeds_only: false,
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
    ///
    /// A VACUUM, a schema change and the rest of its transaction go on for as long as a responsive
    /// server is running them. Dropping the request's future cancels them.
    pub fn with_timeout(mut self, timeout: Duration) -> Self {
        self.timeout = timeout.min(MAX_TIMEOUT);
        self
    }

    pub(crate) fn get_request_timeout(&self, has_schema_change: bool) -> Duration {
        match has_schema_change {
            true => self.timeout.max(self.schema_change_timeout),
            false => self.timeout,
        }
    }

    /// Returns whether only a schema change can have `remaining_time`.
    pub(crate) fn is_schema_change_timeout(&self, remaining_time: Duration) -> bool {
        remaining_time > self.timeout.max(DEFAULT_TIMEOUT)
    }

    /// Connects only to the given URLs, as when every request must pass a gateway. By default the
    /// client also calls the tenant's servers directly, which saves a hop and hides their failures.
    pub fn with_seeds_only(mut self) -> Self {
        self.uses_seeds_only = true;
        self
    }

    pub fn has_loopback_url(&self) -> bool {
        self.seeds.iter().any(|seed| seed.origin.is_loopback())
    }

    /// Names a driver that is built on this crate, as `NAME/VERSION`.
    ///
    /// # Panics
    ///
    /// If `name` is not a valid header value.
    pub fn with_client_name(mut self, name: &'static str) -> Self {
        self.client_name = Some(HeaderValue::from_static(name));
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_spellings_give_the_same_path() {
        let config = Config::new("http://a:1/t/acme, HTTPS://b/t/acme/,http://[::1]:2/t/acme//\n");
        let endpoints = config.unwrap().seeds;
        let origins: Vec<_> = (endpoints.iter().map(|end| end.origin.to_string())).collect();
        assert_eq!(origins, ["a:1", "b:443", "[::1]:2"]);
        for endpoint in endpoints.iter() {
            assert_eq!(endpoint.pipeline_path, "/t/acme/v3/keyed/pipeline");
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
    fn member_is_used_only_if_it_protects_a_token_as_well_as_each_seed() {
        for (seeds, member, expected_tls_name) in [
            ("https://db.example", "http://10.0.0.1:1", None),
            ("http://a,https://b", "http://10.0.0.1:1", None),
            ("http://127.0.0.1:9", "http://10.0.0.1:1", None),
            ("http://db.example", "http://127.0.0.1:1", None),
            ("https://db.example", "https://localhost:1", None),
            ("http://db.example", "http://10.0.0.1:1", Some(None)),
            ("http://localhost:9", "http://[::1]:1", Some(None)),
            (
                "https://db.example",
                "https://10.0.0.1:1",
                Some(Some("db.example")),
            ),
            (
                "https://db.example",
                "https://a.example",
                Some(Some("a.example")),
            ),
            (
                "https://10.0.0.2",
                "https://10.0.0.1:1",
                Some(Some("10.0.0.1")),
            ),
        ] {
            let endpoint = Endpoint::parse_member(member, &Config::new(seeds).unwrap().seeds);
            let tls_name = (endpoint.as_ref()).map(|endpoint| endpoint.origin.tls_name.as_deref());
            assert_eq!(tls_name, expected_tls_name, "{member} from {seeds}");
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
