//! The command that gives up the lost commits of replicated tenants.

use anyhow::{Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, future::ready, stream};
use pagefill_cluster::{TenantListEntry, TenantStatus};
use pagefill_format::TenantName;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

use crate::admin_client::AdminOptions;
use crate::output::{print_line, print_result};

/// Each request mostly waits for timeouts.
const CONCURRENCY: usize = 64;

#[derive(Args)]
pub struct AcceptDataLossArgs {
    #[arg(value_name = "TENANT", required_unless_present = "all_unavailable")]
    tenants: Vec<TenantName>,

    /// Every tenant whose status cannot be read; without --yes, lists them
    #[arg(long, conflicts_with = "tenants")]
    all_unavailable: bool,

    /// Confirm that their silent servers are gone for good, with their disks
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    admin: AdminOptions,
}

#[derive(Deserialize)]
struct EpochResponse {
    epoch: u64,
}

async fn list_unavailable_tenants(admin: &AdminOptions) -> Result<Vec<TenantName>> {
    let entries: Vec<TenantListEntry> = admin.get_json(&["tenants"]).await?;
    let unreported = entries.iter().filter(|entry| entry.get_status().is_none());
    let select_if_unavailable = async |entry: &TenantListEntry| {
        let path = ["tenants", entry.get_name().as_str()];
        let result = admin.send_request(Method::GET, &path).await;
        result.is_err().then(|| entry.get_name().clone())
    };
    let checks = stream::iter(unreported).map(select_if_unavailable);
    Ok(checks
        .buffered(CONCURRENCY)
        .filter_map(ready)
        .collect()
        .await)
}

async fn accept_data_loss(admin: &AdminOptions, tenant: &TenantName) -> Result<()> {
    // With the epoch, a request that the network delays cannot apply to a later outage.
    let query = [("field", "epoch".to_owned())];
    let status: EpochResponse = admin
        .query_json(&["tenants", tenant.as_str()], &query)
        .await?;
    let path = ["tenants", tenant.as_str(), "accept-data-loss"];
    let body = json!({"epoch": status.epoch});
    let status: TenantStatus = admin.send_json(Method::POST, &path, body).await?;
    let message = format!("{tenant} is open at txid {}.", status.txid);
    print_result(admin.json, json!(status), message)
}

impl AcceptDataLossArgs {
    pub async fn run(self) -> Result<()> {
        let admin = &self.admin;
        let tenants = match self.all_unavailable {
            true => list_unavailable_tenants(admin).await?,
            false => self.tenants,
        };
        if tenants.is_empty() {
            return if admin.json {
                Ok(())
            } else {
                print_line("No tenant is unavailable.")
            };
        }
        ensure!(
            self.yes,
            "unless one of its servers answers, this gives up the acknowledged commits of {} \
             that are not in the bucket; pass --yes to confirm",
            Vec::from_iter(tenants.iter().map(TenantName::as_str)).join(", ")
        );
        let open_tenant = async |tenant| {
            let error = accept_data_loss(admin, tenant).await.err()?;
            Some(format!("{tenant}: {error:#}"))
        };
        let results = stream::iter(&tenants)
            .map(open_tenant)
            .buffered(CONCURRENCY);
        let errors: Vec<_> = results.filter_map(ready).collect().await;
        if !errors.is_empty() {
            bail!("{}", errors.join("\n"));
        }
        Ok(())
    }
}
