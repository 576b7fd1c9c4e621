//! A client of a server's admin API.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::http::{build_authorized_client, send_request};

/// The answer of `GET /admin/v1/tenants/TENANT`.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct TenantStatus {
    pub owner: Option<String>,
    pub standby: Option<String>,
    pub witness: Option<String>,
    /// `bucket` or `replicated`.
    pub durability: Option<String>,
    /// Whether commits are currently acknowledged from the disks of the group.
    #[serde(default)]
    pub is_replicating: bool,
    pub epoch: u64,
    pub txid: u64,
    /// The newest transaction in the bucket.
    pub stored_txid: Option<u64>,
    /// `closed`, `incomplete` or `complete`.
    pub state: String,
    pub page_count: u64,
    pub missing_page_count: Option<u64>,
    pub database_path: Option<PathBuf>,
    pub standby_bytes: Option<u64>,
    #[serde(flatten)]
    pub other_fields: serde_json::Map<String, serde_json::Value>,
}

#[derive(Clone)]
pub struct AdminClient {
    http: reqwest::Client,
    server_url: String,
}

impl AdminClient {
    /// Creates a client whose timeout allows for a snapshot of a large tenant.
    pub fn new(server_url: &str) -> Self {
        Self::with_token(server_url, None)
    }

    /// Like [`Self::new`], and sends `token`, if any.
    pub fn with_token(server_url: &str, token: Option<&str>) -> Self {
        let http = build_authorized_client(Duration::from_secs(600), token);
        Self::with_http_client(http.expect("the token is a valid header"), server_url)
    }

    pub fn with_http_client(http: reqwest::Client, server_url: &str) -> Self {
        let server_url = server_url.trim_end_matches('/').to_owned();
        Self { http, server_url }
    }

    fn format_tenant_url(&self, tenant: &str) -> String {
        format!("{}/admin/v1/tenants/{tenant}", self.server_url)
    }

    pub async fn get_tenant(&self, tenant: &str) -> Result<TenantStatus> {
        let request = self.http.get(self.format_tenant_url(tenant));
        Ok(send_request(request).await?.json().await?)
    }

    pub async fn create_tenant(&self, tenant: &str) -> Result<()> {
        let request = self.http.put(self.format_tenant_url(tenant));
        send_request(request).await.map(drop)
    }

    pub async fn delete_tenant(&self, tenant: &str) -> Result<()> {
        let request = self.http.delete(self.format_tenant_url(tenant));
        send_request(request).await.map(drop)
    }

    pub async fn set_durability(&self, tenant: &str, durability: &str) -> Result<()> {
        (self.update_tenant(tenant, serde_json::json!({"durability": durability}))).await
    }

    /// Changes the settings that `body` names.
    pub async fn update_tenant(&self, tenant: &str, body: serde_json::Value) -> Result<()> {
        let request = self.http.patch(self.format_tenant_url(tenant));
        send_request(request.json(&body)).await.map(drop)
    }

    /// Fails unless `GET /health` succeeds.
    pub async fn check_health(&self) -> Result<()> {
        self.get_text("health").await.map(drop)
    }

    /// Runs `checkpoint`, `compact`, `snapshot`, `gc`, `fill/pause` or `fill/resume`.
    pub async fn run_action(&self, tenant: &str, action: &str) -> Result<()> {
        let url = format!("{}/{action}", self.format_tenant_url(tenant));
        send_request(self.http.post(url)).await.map(drop)
    }

    /// Runs an action that takes and returns JSON, such as `restore`.
    pub async fn post_action(
        &self,
        tenant: &str,
        action: &str,
        body: &serde_json::Value,
    ) -> Result<serde_json::Value> {
        let url = format!("{}/{action}", self.format_tenant_url(tenant));
        let response = send_request(self.http.post(url).json(body)).await?;
        Ok(response.json().await.map_err(crate::HranaError::from)?)
    }

    pub async fn list_tenants(&self) -> Result<serde_json::Value> {
        let body = self.get_text("admin/v1/tenants").await?;
        Ok(serde_json::from_str(&body)?)
    }

    pub async fn list_nodes(&self) -> Result<serde_json::Value> {
        let body = self.get_text("admin/v1/nodes").await?;
        Ok(serde_json::from_str(&body)?)
    }

    /// Returns the Prometheus text.
    pub async fn get_metrics(&self) -> Result<String> {
        self.get_text("metrics").await
    }

    async fn get_text(&self, path: &str) -> Result<String> {
        let request = self.http.get(format!("{}/{path}", self.server_url));
        Ok(send_request(request).await?.text().await?)
    }
}
