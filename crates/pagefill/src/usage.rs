//! The commands that set a tenant's quotas, and report what tenants use.

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use pagefill_cluster::{StatementReport, TenantStatus, TenantUsage, UsageOrder, UsageReport};
use pagefill_format::{CpuQuota, TenantName};
use pagefill_storage::TenantSize;
use reqwest::Method;
use serde_json::{Map, json};

use crate::admin_client::AdminOptions;
use crate::output::{create_table, format_bytes, print_result};

#[derive(Args)]
pub struct QuotaArgs {
    tenant: TenantName,

    /// New size quota, such as 500MB or 1.5GiB, or `none`
    #[arg(value_parser = validate_size_quota)]
    size: Option<String>,

    /// New CPU quota in cores, such as 0.5 or 500m, or `none`
    #[arg(long, value_name = "CORES", value_parser = validate_cpu_quota, allow_negative_numbers = true)]
    cpu: Option<String>,

    #[command(flatten)]
    admin: AdminOptions,
}

fn validate_size_quota(text: &str) -> Result<String> {
    let text = text.trim();
    anyhow::ensure!(
        text.eq_ignore_ascii_case("none") || text.parse::<ByteSize>().is_ok(),
        "invalid size quota {text:?}: expected a number of bytes, a size such as 500MB or 1.5GiB, or none"
    );
    Ok(text.to_owned())
}

fn validate_cpu_quota(text: &str) -> Result<String> {
    if !text.trim().eq_ignore_ascii_case("none") {
        text.parse::<CpuQuota>()?;
    }
    Ok(text.to_owned())
}

impl QuotaArgs {
    pub async fn run(self) -> Result<()> {
        let (tenant, admin) = (&self.tenant, &self.admin);
        let path = ["tenants", tenant.as_str()];
        let body: Map<_, _> = [("size_quota", self.size), ("cpu_quota", self.cpu)]
            .into_iter()
            .filter_map(|(name, value)| Some((name.to_owned(), value?.into())))
            .collect();
        let status: TenantStatus = match body.is_empty() {
            false => admin.send_json(Method::PATCH, &path, body.into()).await?,
            true => admin.get_json(&path).await?,
        };
        let database_bytes = u64::from(status.page_count) * u64::from(status.page_size);
        let mut message = format!("{tenant} uses {}", format_bytes(database_bytes));
        match status.size_quota_bytes {
            Some(quota_bytes) => {
                message += &format!(" of its quota of {}.", format_bytes(quota_bytes));
                if database_bytes > quota_bytes {
                    message += " It cannot grow until it is below the quota.";
                }
            }
            None if status.cpu_quota.is_some() => message += " and has no size quota.",
            None => message += " and has no quota.",
        }
        if let Some(cpu_quota) = status.cpu_quota {
            message += &format!(" Its CPU quota is {cpu_quota}.");
        }
        print_result(admin.json, json!(status), message)
    }
}

#[derive(Args)]
pub struct UsageArgs {
    /// Show only this tenant, and its costliest statements
    tenant: Option<TenantName>,

    /// Column to sort by, highest first
    #[arg(long, value_enum, default_value_t)]
    sort: UsageOrder,

    /// Start, rounded down to the hour, such as "7d ago" or 2027-01-01T00:00Z [default: 1h ago]
    #[arg(long, value_name = "TIME")]
    since: Option<String>,

    /// End, rounded up to the hour [default: now]
    #[arg(long, value_name = "TIME")]
    until: Option<String>,

    /// Number of tenants or statements to show [default: 20, or all with --json]
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,

    #[command(flatten)]
    admin: AdminOptions,
}

const DEFAULT_TABLE_ROW_COUNT: usize = 20;

fn format_row(usage: &TenantUsage) -> [String; 12] {
    let format_size = |get_bytes: fn(TenantSize) -> Option<u64>| {
        (usage.size.and_then(get_bytes)).map_or("-".to_owned(), format_bytes)
    };
    [
        usage.name.to_string(),
        usage.request_count.to_string(),
        usage.failed_request_count.to_string(),
        format!("{:.3}", usage.cpu_ms / 1000.0),
        usage.read_row_count.to_string(),
        usage.written_row_count.to_string(),
        format!("{:.1}", usage.p50_latency_ms),
        format!("{:.1}", usage.p99_latency_ms),
        format_size(|size| Some(size.database_bytes)),
        format_size(|size| size.size_quota_bytes),
        format_size(|size| Some(size.stored_bytes)),
        format_size(|size| Some(size.history_bytes)),
    ]
}

fn format_statements(report: &StatementReport) -> String {
    let mut table = create_table([
        "TOTAL_MS",
        "RUNS",
        "MEAN_MS",
        "MAX_MS",
        "ROWS_READ",
        "ROWS_WRITTEN",
        "STATEMENT",
    ]);
    table.add_rows(report.shapes.iter().map(|usage| {
        [
            format!("{:.1}", usage.total_ms),
            usage.run_count.to_string(),
            format!("{:.3}", usage.mean_ms),
            format!("{:.1}", usage.max_ms),
            usage.read_row_count.to_string(),
            usage.written_row_count.to_string(),
            // A quoted name may contain a terminal's escape sequence.
            usage.shape.replace(char::is_control, " "),
        ]
    }));
    let periods = (report.since_by_server.iter()).map(|(id, since)| format!("{id} since {since}"));
    let mut text = match Vec::from_iter(periods).join(", and on ") {
        periods if periods.is_empty() => "No server has reported recent statements.".to_owned(),
        periods => format!("{}\nStatements that ran on {periods}.", table.trim_fmt()),
    };
    if !report.unreported_servers.is_empty() {
        let node_ids = report.unreported_servers.join(", ");
        text += &format!(" These servers did not answer: {node_ids}.");
    }
    text
}

impl UsageArgs {
    pub async fn run(self) -> Result<()> {
        let sort = self.sort.to_possible_value().expect("no order is hidden");
        let limit = (self.limit).or((!self.admin.json).then_some(DEFAULT_TABLE_ROW_COUNT));
        let query = [
            ("tenant", self.tenant.as_ref().map(ToString::to_string)),
            ("sort", Some(sort.get_name().to_owned())),
            ("since", self.since),
            ("until", self.until),
            ("limit", limit.map(|limit| limit.to_string())),
        ];
        let query = query
            .into_iter()
            .filter_map(|(name, value)| Some((name, value?)));
        let report: UsageReport =
            (self.admin.query_json(&["usage"], &Vec::from_iter(query))).await?;
        let mut table = create_table([
            "TENANT",
            "REQUESTS",
            "FAILED",
            "CPU_S",
            "ROWS_READ",
            "ROWS_WRITTEN",
            "P50_MS",
            "P99_MS",
            "SIZE",
            "QUOTA",
            "STORED",
            "HISTORY",
        ]);
        table.add_rows(report.tenants.iter().map(format_row));
        let mut text = format!(
            "{}\n{} of {} tenants, from {} to {}.",
            table.trim_fmt(),
            report.tenants.len(),
            report.tenant_count,
            report.since,
            report.until
        );
        if !report.unreported_servers.is_empty() {
            let node_ids = report.unreported_servers.join(", ");
            text += &format!(" The latest counts of these servers are missing: {node_ids}.");
        }
        if let Some(statements) = &report.statements {
            text += &format!("\n\n{}", format_statements(statements));
        } else if self.tenant.is_some() {
            text += " Statements are not shown: the token is read-only.";
        }
        print_result(self.admin.json, json!(report), text)
    }
}
