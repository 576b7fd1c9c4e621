//! HTTP plumbing shared by the clients.

use std::time::Duration;

use anyhow::{Context, Result};
use reqwest::header::{AUTHORIZATION, HeaderMap};

use crate::HranaError;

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

/// Sends `request` and turns any status other than 2xx into a [`HranaError`], as the admin API
/// has the same error bodies.
pub(crate) async fn send_request(request: reqwest::RequestBuilder) -> Result<reqwest::Response> {
    let response = request.send().await.map_err(HranaError::from)?;
    let status = response.status();
    if !status.is_success() {
        let url = response.url().clone();
        let body = response.text().await.unwrap_or_default();
        let status = status.as_u16();
        return Err(HranaError::Status { status, body })
            .context(format!("request to {url} failed"));
    }
    Ok(response)
}
