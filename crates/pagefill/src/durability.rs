//! The commands that set a tenant's durability level, and give up a lost tail.

mod data_loss;

use anyhow::Result;
use clap::{Args, builder::PossibleValuesParser};
use pagefill_cluster::TenantStatus;
use pagefill_format::{Durability, TenantName};
use reqwest::Method;
use serde_json::json;

pub use self::data_loss::AcceptDataLossArgs;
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
