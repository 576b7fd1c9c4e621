//! The commands that set a tenant's durability level, and give up a lost tail.

use anyhow::{Result, ensure};
use clap::{Args, builder::PossibleValuesParser};
use pagefill_cluster::TenantStatus;
use pagefill_format::{Durability, TenantName};
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

use crate::admin_client::AdminOptions;
use crate::output::print_result;

#[derive(Args)]
pub struct DurabilityArgs {
    tenant: TenantName,

    /// New level: a commit is acknowledged from the bucket, or from the disks of three racks
    #[arg(value_parser = PossibleValuesParser::new(["bucket", "replicated"]))]
    level: Option<String>,

    #[command(flatten)]
    admin: AdminOptions,
}

impl DurabilityArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            level,
            admin,
        } = self;
        let path = ["tenants", tenant.as_str()];
        let status: TenantStatus = match level {
            Some(level) => {
                admin
                    .send_json(Method::PATCH, &path, json!({"durability": level}))
                    .await?
            }
            None => admin.get_json(&path).await?,
        };
        let mut message = format!("The durability of {tenant} is {}.", status.durability);
        if status.durability == Durability::Replicated && !status.is_replicating {
            message += " Its commits go to the bucket until it has servers in three racks.";
        }
        print_result(admin.json, json!(status), message)
    }
}

#[derive(Args)]
pub struct AcceptDataLossArgs {
    tenant: TenantName,

    /// Confirm that its silent servers are gone for good, with their disks
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    admin: AdminOptions,
}

#[derive(Deserialize)]
struct EpochResponse {
    epoch: u64,
}

impl AcceptDataLossArgs {
    pub async fn run(self) -> Result<()> {
        let Self { tenant, yes, admin } = self;
        ensure!(
            yes,
            "unless one of its servers answers, this gives up the acknowledged commits of {tenant} \
             that are not in the bucket; pass --yes to confirm"
        );
        // With the epoch, a request that the network delays cannot apply to a later outage.
        let (path, query) = (
            ["tenants", tenant.as_str()],
            [("field", "epoch".to_owned())],
        );
        let status: EpochResponse = admin.query_json(&path, &query).await?;
        let (path, body) = (
            ["tenants", tenant.as_str(), "accept-data-loss"],
            json!({"epoch": status.epoch}),
        );
        let status: TenantStatus = admin.send_json(Method::POST, &path, body).await?;
        let message = format!("{tenant} is open at txid {}.", status.txid);
        print_result(admin.json, json!(status), message)
    }
}
