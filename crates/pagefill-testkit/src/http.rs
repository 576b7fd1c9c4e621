//! HTTP plumbing shared by the clients.

use std::time::Duration;

use anyhow::{Result, bail};

/// Builds a client with its own connection pool that ignores proxy variables.
pub fn build_http_client(timeout: Duration) -> reqwest::Client {
    reqwest::Client::builder()
        .no_proxy()
        .tcp_nodelay(true)
        .timeout(timeout)
        .build()
        .expect("the HTTP client configuration is valid")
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
