//! `restore-points`, `restore-in-place`, `undelete` and `purge`, which use a server's admin API.

use anyhow::{Result, ensure};
use clap::Args;
use pagefill_cluster::Restoration;
use pagefill_format::{Epoch, TenantName};
use reqwest::Method;
use serde_json::{Value, json};

use crate::admin_client::AdminOptions;
use crate::output::{create_table, print_line, print_result};
use crate::target::TargetOptions;

#[derive(Args)]
pub struct RestorePointsArgs {
    /// Tenant to list, which may be deleted
    tenant: TenantName,

    #[command(flatten)]
    last: TargetOptions,

    /// How many restore points to list, up to --txid, --timestamp or the latest
    #[arg(long, default_value_t = 20, value_name = "N")]
    limit: usize,

    #[command(flatten)]
    admin: AdminOptions,
}

fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => "-".to_owned(),
        Value::String(text) => text.clone(),
        other => other.to_string(),
    }
}

/// Prints the `fields` of each element of `rows` below `title`, unless there are none.
fn print_table<const N: usize>(
    title: &str,
    header: [&str; N],
    fields: [&str; N],
    rows: &Value,
) -> Result<()> {
    let mut table = create_table(header);
    for row in rows.as_array().into_iter().flatten() {
        table.add_row(fields.map(|field| format_cell(&row[field])));
    }
    match table.is_empty() {
        true => Ok(()),
        false => print_line(format!("{title}\n{}", table.trim_fmt())),
    }
}

impl RestorePointsArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            last,
            limit,
            admin,
        } = self;
        let mut query = vec![("limit", limit.to_string())];
        query.extend(last.txid.map(|txid| ("txid", txid.to_string())));
        query.extend(last.timestamp.map(|time| ("timestamp", time)));
        let path = ["tenants", tenant.as_str(), "restore-points"];
        let listing: Value = admin.query_json(&path, &query).await?;
        if admin.json {
            return print_line(listing);
        }
        let [txid, time] =
            ["txid", "timestamp"].map(|field| format_cell(&listing["oldest"][field]));
        print_table(
            &format!("{tenant} can be restored to any time since {time}, which is txid {txid}."),
            ["TXID", "TIME", "CHANGED PAGES", "RESTORES TXID"],
            ["txid", "timestamp", "changed_page_count", "restored_txid"],
            &listing["restore_points"],
        )?;
        if listing["may_have_later_commits"] == true {
            print_line("Its servers may hold later commits that are not in the bucket yet.")?;
        }
        print_table(
            &format!("Deleted tenants named {tenant}, which can be undeleted:"),
            ["EPOCH", "DELETED", "TXID"],
            ["epoch", "deleted_at", "txid"],
            &listing["deleted_tenants"],
        )
    }
}

#[derive(Args)]
#[command(mut_group("TargetOptions", |group| group.required(true)))]
pub struct RestoreInPlaceArgs {
    /// Tenant to restore
    tenant: TenantName,

    #[command(flatten)]
    target: TargetOptions,

    #[command(flatten)]
    admin: AdminOptions,
}

impl RestoreInPlaceArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            target,
            admin,
        } = self;
        let body = json!({"txid": target.txid, "timestamp": target.timestamp});
        let path = ["tenants", tenant.as_str(), "restore"];
        let restoration: Restoration = admin.send_json(Method::POST, &path, body).await?;
        let Restoration {
            txid,
            previous_txid,
            restored_txid,
        } = restoration;
        let source = restored_txid.map_or(String::new(), |txid| format!(" to txid {txid}"));
        let text = format!(
            "Restored {tenant}{source}, as txid {txid}. \
             `pagefill restore-in-place {tenant} --txid {previous_txid}` undoes this."
        );
        print_result(admin.json, json!(restoration), text)
    }
}

#[derive(Args)]
pub struct UndeleteArgs {
    /// Deleted tenant; its name must not be in use
    tenant: TenantName,

    /// Selects among the deleted tenants that `restore-points` lists [default: the last]
    #[arg(long, value_name = "N")]
    epoch: Option<Epoch>,

    #[command(flatten)]
    admin: AdminOptions,
}

impl UndeleteArgs {
    pub async fn run(self) -> Result<()> {
        let Self {
            tenant,
            epoch,
            admin,
        } = self;
        let path = ["tenants", tenant.as_str(), "undelete"];
        let reply: Value = admin
            .send_json(Method::POST, &path, json!({"epoch": epoch}))
            .await?;
        let txid = &reply["txid"];
        let text = format!("Undeleted {tenant} at txid {txid}.");
        print_result(admin.json, json!({"tenant": tenant, "txid": txid}), text)
    }
}

#[derive(Args)]
pub struct PurgeArgs {
    /// Name whose deleted tenants are purged; a tenant that exists is not affected
    tenant: TenantName,

    /// Confirm that they can never be undeleted
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    admin: AdminOptions,
}

impl PurgeArgs {
    pub async fn run(self) -> Result<()> {
        let Self { tenant, yes, admin } = self;
        ensure!(
            yes,
            "this removes every deleted tenant named {tenant} for good; pass --yes to confirm"
        );
        admin
            .send_request(Method::POST, &["tenants", tenant.as_str(), "purge"])
            .await?;
        print_result(
            admin.json,
            json!({"tenant": tenant}),
            format!("Purged {tenant}."),
        )
    }
}
