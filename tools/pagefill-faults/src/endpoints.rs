//! The servers as clients see them.

use std::{
    collections::HashMap,
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::Result;
use fastrand::Rng;
use pagefill_testkit::{AdminClient, HranaClient, build_authorized_client, build_http_client};

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
const RETRY_DELAY: Duration = Duration::from_millis(10);

/// Returns a client with a short timeout and no token. All share one HTTP client, because building
/// one reads the system's certificates.
pub fn build_probe_client(url: &str) -> AdminClient {
    static HTTP: LazyLock<reqwest::Client> = LazyLock::new(|| build_http_client(PROBE_TIMEOUT));
    AdminClient::with_http_client(HTTP.clone(), url)
}

/// URLs, and the tokens that they require, if any.
#[derive(Clone, Debug, Default)]
pub struct Endpoints {
    pub urls: Vec<String>,
    pub admin_token: Option<String>,
    pub tenant_tokens: Arc<HashMap<String, String>>,
}

impl Endpoints {
    /// Describes servers that run with `--no-auth`.
    pub fn from_urls(urls: Vec<String>) -> Self {
        Self {
            urls,
            ..Self::default()
        }
    }

    pub fn build_sql_clients(&self, timeout: Duration) -> Vec<HranaClient> {
        let build_client =
            |url: &String| HranaClient::new(url, timeout).with_tokens(self.tenant_tokens.clone());
        self.urls.iter().map(build_client).collect()
    }

    pub fn build_admin_clients(&self, timeout: Duration) -> Result<Vec<AdminClient>> {
        let http = build_authorized_client(timeout, self.admin_token.as_deref())?;
        let build_client = |url: &String| AdminClient::with_http_client(http.clone(), url);
        Ok(self.urls.iter().map(build_client).collect())
    }

    /// Waits until a random server passes a health check, as a load balancer does, and returns its index.
    pub async fn choose_healthy_server(&self, rng: &mut Rng) -> usize {
        loop {
            let index = rng.usize(..self.urls.len());
            if build_probe_client(&self.urls[index])
                .check_health()
                .await
                .is_ok()
            {
                return index;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
