//! HTTP plumbing shared by the clients.

use std::time::Duration;

use anyhow::{Result, bail};
use reqwest::header::{AUTHORIZATION, HeaderMap};

/// Builds a client with its own connection pool that ignores proxy variables.
pub fn build_http_client(timeout: Duration) -> reqwest::Client {
    build_authorized_client(timeout, None).expect("the HTTP client configuration is valid")
}

/// Like [`build_http_client`], and sends `token`, if any, as a bearer token.
pub fn build_authorized_client(timeout: Duration, token: Option<&str>) -> Result<reqwest::Client> {
    let mut headers = HeaderMap::new();
    if let Some(token) = token {
        headers.insert(AUTHORIZATION, format!("Bearer {}", token.trim()).parse()?);
    }
    let builder = reqwest::Client::builder().no_proxy().tcp_nodelay(true);
    Ok(builder.timeout(timeout).default_headers(headers).build()?)
}

/// Sends `request` and turns any status other than 2xx into an error that includes the body.
pub(crate) async fn send_request(request: reqwest::RequestBuilder) -> Result<reqwest::Response> {
    let response = request.send().await?;
    let status = response.status();
    if !status.is_success() {
        let url = response.url().clone();
        let body = response.text().await.unwrap_or_default();
        bail!("{url} returned {status}: {body}");
    }
    Ok(response)
}
