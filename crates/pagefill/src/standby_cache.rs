//! The command that sets how much of a tenant its standby keeps.

use anyhow::Result;
use clap::Args;
use pagefill_cluster::TenantStatus;
use pagefill_format::{StandbyCachePercent, TenantName};
use reqwest::Method;
use serde_json::json;

use crate::admin_client::AdminOptions;
use crate::output::{format_bytes, print_result};

#[derive(Args)]
pub struct StandbyCacheArgs {
    tenant: TenantName,

    /// New share of the tenant's size, from 0 to 100; a tenant starts with 5
    #[arg(allow_negative_numbers = true)]
    percent: Option<StandbyCachePercent>,

    #[command(flatten)]
    admin: AdminOptions,
}

impl StandbyCacheArgs {
    pub async fn run(self) -> Result<()> {
        let (tenant, admin) = (&self.tenant, &self.admin);
        let path = ["tenants", tenant.as_str()];
        let status: TenantStatus = match self.percent {
            Some(percent) => {
                let body = json!({"standby_cache_percent": percent});
                admin.send_json(Method::PATCH, &path, body).await?
            }
            None => admin.get_json(&path).await?,
        };
        let message = format!(
            "The standby of {tenant} may keep {} of it, and now uses {}.",
            status.standby_cache_percent,
            format_bytes(status.standby_bytes)
        );
        print_result(admin.json, json!(status), message)
    }
}
