//! The client of a server's admin API.

use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use pagefill_cluster::{VersionRange, VersionStatus};
use pagefill_format::TenantName;
use pagefill_server::{Claims, KeyFile, Permission};
use reqwest::{Certificate, Method, RequestBuilder, Response, StatusCode, Url};
use serde::de::DeserializeOwned;
use tokio::sync::OnceCell;

use crate::token::compute_expiry;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Long enough for a drain and for clock skew.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// For the upload or download of a database.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
/// The versions are read from the store, and some commands work without it.
const VERSION_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// An error response of the admin API.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub struct ServerError {
    pub status: StatusCode,
    message: String,
}

#[derive(Args, Default)]
pub struct AdminOptions {
    /// URL of any server of the cluster
    #[arg(long, env = "PAGEFILL_URL", default_value = "http://127.0.0.1:8080")]
    pub url: String,

    /// Token from `pagefill token --admin`; the variable keeps it out of the process list
    #[arg(long, env = "PAGEFILL_TOKEN")]
    pub token: Option<String>,

    /// Cluster key, to sign a short-lived admin token if --token is absent
    #[arg(long, env = "PAGEFILL_KEY_FILE", value_name = "FILE")]
    pub key_file: Option<PathBuf>,

    /// PEM certificates to trust instead of the system's
    #[arg(long, env = "PAGEFILL_TLS_CA", value_name = "FILE")]
    pub tls_ca: Option<PathBuf>,

    /// Print JSON
    #[arg(long)]
    pub json: bool,

    #[arg(skip)]
    http_client: OnceLock<reqwest::Client>,

    #[arg(skip)]
    version_check: OnceCell<()>,
}

impl AdminOptions {
    /// Returns the options for a server that runs with `--no-auth`.
    pub fn from_url(url: &str) -> Self {
        Self {
            url: url.to_owned(),
            ..Self::default()
        }
    }

    /// Sends a request for `/admin/v1/` + `segments`. Any status other than 2xx is an error.
    pub async fn send_request(&self, method: Method, segments: &[&str]) -> Result<Response> {
        self.execute(self.build_request(method, segments)?).await
    }

    /// Like `send_request`, with JSON in the request and in the response.
    pub async fn send_json<T: DeserializeOwned>(
        &self,
        method: Method,
        segments: &[&str],
        body: serde_json::Value,
    ) -> Result<T> {
        let request = self.build_request(method, segments)?.json(&body);
        Ok(self.execute(request).await?.json().await?)
    }

    pub async fn query_json<T: DeserializeOwned>(
        &self,
        segments: &[&str],
        query: &[(&str, String)],
    ) -> Result<T> {
        let mut url = self.build_url(segments)?;
        url.query_pairs_mut().extend_pairs(query);
        Ok(self
            .execute(self.get_http_client()?.get(url))
            .await?
            .json()
            .await?)
    }

    /// Sends a request for the database of `tenant`. `attach_body` is called for each attempt.
    pub async fn send_transfer(
        &self,
        method: Method,
        tenant: &TenantName,
        query: &[(&str, serde_json::Value)],
        attach_body: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Response> {
        let mut url = self.build_url(&["tenants", tenant.as_str(), "database"])?;
        for (name, value) in query {
            let text = value.as_str().map_or(value.to_string(), str::to_owned);
            url.query_pairs_mut().append_pair(name, &text);
        }
        let client = self.get_http_client()?;
        let build_request = || attach_body(client.request(method.clone(), url.clone()));
        self.execute_with_timeout(build_request, TRANSFER_TIMEOUT)
            .await
    }

    fn build_request(&self, method: Method, segments: &[&str]) -> Result<RequestBuilder> {
        Ok(self
            .get_http_client()?
            .request(method, self.build_url(segments)?))
    }

    async fn execute(&self, request: RequestBuilder) -> Result<Response> {
        let build_request = || request.try_clone().expect("the body is no stream");
        self.execute_with_timeout(build_request, REQUEST_TIMEOUT)
            .await
    }

    async fn execute_with_timeout(
        &self,
        build_request: impl Fn() -> RequestBuilder,
        timeout: Duration,
    ) -> Result<Response> {
        if build_request().build()?.method() != Method::GET {
            (self.version_check.get_or_try_init(|| self.check_versions())).await?;
        }
        self.send_with_tokens(build_request, timeout).await
    }

    /// Fails if the cluster has a server of an unsupported release, which would ignore parts of a request.
    async fn check_versions(&self) -> Result<()> {
        let (client, url) = (self.get_http_client()?, self.build_url(&["versions"])?);
        let read_status = async {
            let request = self.send_with_tokens(|| client.get(url.clone()), VERSION_CHECK_TIMEOUT);
            anyhow::Ok(request.await?.json::<VersionStatus>().await?)
        };
        // The request itself reports a server or a store that fails.
        let Ok(VersionStatus { mut nodes, .. }) = read_status.await else {
            return Ok(());
        };
        nodes.retain(|_, versions| versions.max < VersionRange::default().min);
        ensure!(
            nodes.is_empty(),
            "servers {:?} run release 0fdca77 or an earlier one; upgrade them to 0059abb1 first, with that release's command line",
            Vec::from_iter(nodes.keys())
        );
        Ok(())
    }

    async fn send_with_tokens(
        &self,
        build_request: impl Fn() -> RequestBuilder,
        timeout: Duration,
    ) -> Result<Response> {
        let mut tokens = self.list_tokens(timeout)?.into_iter();
        // During a rotation the server may have loaded only some keys of the file.
        let response = loop {
            let mut request = build_request().timeout(timeout);
            if let Some(token) = tokens.next() {
                request = request.bearer_auth(token);
            }
            let response = request.send().await?;
            if response.status() != StatusCode::UNAUTHORIZED || tokens.len() == 0 {
                break response;
            }
        };
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body: serde_json::Value = response.json().await.unwrap_or_default();
        match body["message"].as_str() {
            _ if body["code"] == "AUTH_JWT_REQUIRED" => {
                bail!("the server requires --token or --key-file")
            }
            Some(message) => bail!(ServerError {
                status,
                message: message.to_owned()
            }),
            None => bail!("--url answered with status {status}; is it a pagefill server?"),
        }
    }

    pub async fn get_json<T: DeserializeOwned>(&self, segments: &[&str]) -> Result<T> {
        let response = self.send_request(Method::GET, segments).await?;
        response
            .json()
            .await
            .context("--url did not answer as a pagefill server does")
    }

    fn build_url(&self, segments: &[&str]) -> Result<Url> {
        // Only SQL fails over to the others.
        let first_url = normalize_url(self.url.split(',').next().unwrap_or_default())?;
        let mut url = Url::parse(&first_url).context("invalid --url")?;
        ensure!(
            matches!(url.scheme(), "http" | "https"),
            "--url must start with http:// or https://"
        );
        let mut path = url.path_segments_mut().expect("an HTTP URL has a path");
        path.pop_if_empty().extend(["admin", "v1"]).extend(segments);
        drop(path);
        Ok(url)
    }

    fn get_http_client(&self) -> Result<&reqwest::Client> {
        if let Some(client) = self.http_client.get() {
            return Ok(client);
        }
        let mut builder = reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT);
        if let Some(path) = &self.tls_ca {
            let pem =
                std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            builder = builder.tls_certs_only(Certificate::from_pem_bundle(&pem)?);
        }
        let client = builder.build()?;
        Ok(self.http_client.get_or_init(|| client))
    }

    fn list_tokens(&self, lifetime: Duration) -> Result<Vec<String>> {
        let (None, Some(key_path)) = (&self.token, &self.key_file) else {
            return Ok(self
                .token
                .iter()
                .map(|token| token.trim().to_owned())
                .collect());
        };
        let claims = Claims {
            admin_permission: Some(Permission::ReadWrite),
            expiry_unix_seconds: Some(compute_expiry(lifetime)),
            ..Claims::default()
        };
        let keys = KeyFile::new(key_path).read_keys()?;
        keys.iter().map(|key| key.sign_token(&claims)).collect()
    }
}

/// Returns `url` with a scheme and without a final slash.
pub fn normalize_url(url: &str) -> Result<String> {
    let url = url.trim().trim_end_matches('/');
    ensure!(
        url.rsplit('/').nth(1) != Some("t"),
        "--url must be a server's URL, without /t/TENANT/"
    );
    Ok(match url.contains("://") {
        true => url.to_owned(),
        false => format!("http://{url}"),
    })
}
