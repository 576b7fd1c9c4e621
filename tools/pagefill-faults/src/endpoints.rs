//! The servers as clients see them.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use fastrand::Rng;
use pagefill_testkit::{AdminClient, HranaClient, build_authorized_client};

const HEALTH_TIMEOUT: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(10);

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
    pub async fn choose_healthy_server(&self, rng: &mut Rng) -> Result<usize> {
        let clients = self.build_admin_clients(HEALTH_TIMEOUT)?;
        loop {
            let index = rng.usize(..clients.len());
            if clients[index].check_health().await.is_ok() {
                return Ok(index);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}
