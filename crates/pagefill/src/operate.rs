//! The commands that operate a running cluster through its admin API.

use std::cmp::Reverse;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use comfy_table::Table;
use indicatif::HumanDuration;
use pagefill_cluster::{
    NodeStatus, TenantListEntry, TenantState, TenantStatus, placement::domains::format_location,
};
use pagefill_format::TenantName;
use reqwest::Method;
use serde_json::json;

use crate::admin_client::AdminOptions;
use crate::output::{create_table, format_bytes, print_line, print_result};

/// `status` shows at most this many fills and failovers.
const MAX_STATUS_ROW_COUNT: usize = 10;

#[derive(Args)]
pub struct StatusArgs {
    #[command(flatten)]
    admin: AdminOptions,
}

impl StatusArgs {
    pub async fn run(self) -> Result<()> {
        let (nodes, tenants) = tokio::join!(
            self.admin.get_json::<Vec<NodeStatus>>(&["nodes"]),
            self.admin.get_json::<Vec<TenantListEntry>>(&["tenants"])
        );
        let nodes = nodes?;
        // The list of tenants needs the store, and that of the servers does not.
        if tenants.is_err() && !self.admin.json {
            print_line(build_node_table(&nodes).trim_fmt())?;
        }
        let tenants = tenants?;
        let tenant_count = tenants.len();
        let mut incomplete: Vec<_> = (tenants.iter())
            .filter_map(TenantListEntry::get_status)
            .collect();
        let unreported_count = tenant_count - incomplete.len();
        incomplete.retain(|tenant| tenant.state == TenantState::Incomplete);
        incomplete.sort_by_key(|tenant| Reverse(compute_missing_bytes(tenant)));
        if self.admin.json {
            return print_line(json!({
                "nodes": nodes,
                "tenant_count": tenant_count,
                "incomplete_tenants": incomplete,
                "no_owner_reported_count": unreported_count,
            }));
        }
        print_line(format!(
            "Servers: {}. Tenants: {tenant_count}, {unreported_count} with no owner reported. Filling: {}, with {} left.\n\n{}",
            nodes.len(),
            incomplete.len(),
            format_bytes(incomplete.iter().copied().map(compute_missing_bytes).sum()),
            build_node_table(&nodes).trim_fmt()
        ))?;
        let largest_fills: Vec<_> = (incomplete.into_iter().take(MAX_STATUS_ROW_COUNT))
            .map(|status| status.clone().into())
            .collect();
        for (title, table) in [
            ("Largest fills", build_tenant_table(&largest_fills)),
            ("Recent failovers", build_failover_table(&nodes)?),
        ] {
            if !table.is_empty() {
                print_line(format!("\n{title}\n{}", table.trim_fmt()))?;
            }
        }
        Ok(())
    }
}

#[derive(Args)]
pub struct TenantsArgs {
    /// Show only this tenant
    tenant: Option<TenantName>,

    #[command(flatten)]
    admin: AdminOptions,
}

impl TenantsArgs {
    pub async fn run(self) -> Result<()> {
        let tenants: Vec<TenantListEntry> = match &self.tenant {
            Some(tenant) => vec![self.admin.get_json(&["tenants", tenant.as_str()]).await?],
            None => self.admin.get_json(&["tenants"]).await?,
        };
        if self.admin.json {
            return print_line(json!(tenants));
        }
        print_line(build_tenant_table(&tenants).trim_fmt())
    }
}

#[derive(Args)]
pub struct CreateArgs {
    /// 1 to 63 letters, digits, `-` and `_`
    tenant: TenantName,

    #[command(flatten)]
    admin: AdminOptions,
}

impl CreateArgs {
    pub async fn run(self) -> Result<()> {
        let Self { tenant, admin } = self;
        admin
            .send_request(Method::PUT, &["tenants", tenant.as_str()])
            .await?;
        print_result(
            admin.json,
            json!({"tenant": tenant}),
            format!("Created {tenant}, at /t/{tenant}/ on every server."),
        )
    }
}

#[derive(Args)]
pub struct DeleteArgs {
    /// Tenant to delete
    tenant: TenantName,

    /// Confirm the deletion
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    admin: AdminOptions,
}

impl DeleteArgs {
    pub async fn run(self) -> Result<()> {
        let Self { tenant, yes, admin } = self;
        ensure!(yes, "this deletes {tenant}; pass --yes to confirm");
        admin
            .send_request(Method::DELETE, &["tenants", tenant.as_str()])
            .await?;
        print_result(
            admin.json,
            json!({"tenant": tenant}),
            format!(
                "Deleted {tenant}. `pagefill undelete {tenant}` brings it back until retention ends."
            ),
        )
    }
}

#[derive(Args)]
pub struct DrainArgs {
    /// Server to drain, as `pagefill status` names it
    node_id: String,

    #[command(flatten)]
    admin: AdminOptions,
}

impl DrainArgs {
    pub async fn run(self) -> Result<()> {
        let Self { node_id, admin } = self;
        admin
            .send_request(Method::POST, &["nodes", &node_id, "drain"])
            .await?;
        print_result(
            admin.json,
            json!({"node_id": node_id}),
            format!("Drained {node_id}."),
        )
    }
}

fn build_node_table(nodes: &[NodeStatus]) -> Table {
    let mut table = create_table([
        "NODE ID", "RACK", "ADDRESS", "STATE", "OWNED", "STANDBY", "SIZE",
    ]);
    for node in nodes {
        table.add_row([
            node.id.to_string(),
            format_location(node.zone.as_deref(), &node.rack),
            node.address.to_string(),
            node.state.to_string(),
            node.owned_tenant_count.to_string(),
            node.standby_tenant_count.to_string(),
            format_bytes(node.owned_bytes),
        ]);
    }
    table
}

fn build_tenant_table(entries: &[TenantListEntry]) -> Table {
    let mut table = create_table([
        "TENANT",
        "STATE",
        "OWNER",
        "STANDBY",
        "DURABILITY",
        "TXID",
        "SIZE",
        "FILL",
    ]);
    for entry in entries {
        let tenant = match entry {
            TenantListEntry::Reported(tenant) => tenant,
            TenantListEntry::NoOwnerReported { name } => {
                table.add_row([
                    name.as_str(),
                    "no_owner_reported",
                    "-",
                    "-",
                    "-",
                    "-",
                    "-",
                    "-",
                ]);
                continue;
            }
        };
        table.add_row([
            tenant.name.to_string(),
            tenant.state.to_string(),
            tenant.owner.as_deref().unwrap_or("-").to_owned(),
            tenant.standby.as_deref().unwrap_or("-").to_owned(),
            tenant.durability.to_string(),
            tenant.txid.to_string(),
            format_bytes(u64::from(tenant.page_count) * u64::from(tenant.page_size)),
            describe_fill(tenant),
        ]);
    }
    table
}

fn build_failover_table(nodes: &[NodeStatus]) -> Result<Table> {
    let mut failovers: Vec<_> = nodes
        .iter()
        .flat_map(|node| {
            node.recent_failovers
                .iter()
                .map(move |failover| (node, failover))
        })
        .collect();
    failovers.sort_by_key(|(_, failover)| Reverse(failover.unix_ms));
    let mut table = create_table(["TIME", "TENANT", "FROM", "TO", "TAKEOVER"]);
    for (node, failover) in failovers.into_iter().take(MAX_STATUS_ROW_COUNT) {
        table.add_row([
            format!(
                "{:.0}",
                jiff::Timestamp::from_millisecond(failover.unix_ms.try_into()?)?
            ),
            failover.tenant.to_string(),
            failover.previous_owner.to_string(),
            node.id.to_string(),
            format!("{:.0} ms", failover.takeover_ms),
        ]);
    }
    Ok(table)
}

fn compute_missing_bytes(tenant: &TenantStatus) -> u64 {
    u64::from(tenant.missing_page_count) * u64::from(tenant.page_size)
}

/// Returns the share of local pages and the time remaining, or what stops the fill.
fn describe_fill(tenant: &TenantStatus) -> String {
    let missing_page_count = f64::from(tenant.missing_page_count);
    let percent = match tenant.state {
        TenantState::Closed => return "-".to_owned(),
        TenantState::Complete => return "100%".to_owned(),
        TenantState::Incomplete => {
            (100.0 - 100.0 * missing_page_count / f64::from(tenant.page_count)).floor()
        }
    };
    let remaining =
        Duration::try_from_secs_f64((missing_page_count / tenant.fill_pages_per_second).ceil());
    match (&tenant.fill_error, remaining) {
        (Some(error), _) => format!("{percent}%, {error}"),
        _ if tenant.fill_paused => format!("{percent}%, paused"),
        (None, Ok(remaining)) => format!("{percent}%, {} left", HumanDuration(remaining)),
        (None, Err(_)) => format!("{percent}%"),
    }
}
