//! The cluster's usage report: each tenant's requests, CPU time, rows and size.

use std::{
    collections::HashMap,
    ops::Range,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use derive_new::new;
use futures::{
    StreamExt, TryStreamExt,
    future::{OptionFuture, join, join_all},
    stream,
};
use pagefill_format::{TenantName, Usage};
use pagefill_storage::{StorageError, TenantBucket, TenantSize, list_existing_tenants, read_usage};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    admin::statement_usage::{StatementReport, query_statements},
    error::RequestError,
    execution::metering::UsageMeter,
    membership::registry::Registry,
    message::wire::{Message, Response},
    peers::Peers,
    process::Process,
    replication::replica_table::ReplicaTable,
};

const MANIFEST_READ_CONCURRENCY: usize = 128;

/// The value by which a report is sorted, highest first.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, clap::ValueEnum, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum UsageOrder {
    #[default]
    Cpu,
    Requests,
    Failed,
    /// The 99th percentile
    Latency,
    RowsRead,
    RowsWritten,
    /// The database file
    Size,
    /// The share of the quota that is used
    Quota,
    /// The current layers and the history together
    Stored,
}

#[derive(Clone, Debug)]
pub struct UsageQuery {
    /// All tenants if absent.
    pub tenant: Option<TenantName>,
    /// Applies only with a `tenant`.
    pub includes_statements: bool,
    /// Unix times.
    pub range_ms: Range<u64>,
    pub order: UsageOrder,
    /// The most tenants, and the most statements.
    pub limit: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TenantUsage {
    #[schema(value_type = String)]
    pub name: TenantName,
    pub request_count: u64,
    pub failed_request_count: u64,
    pub cpu_ms: f64,
    pub read_row_count: u64,
    pub written_row_count: u64,
    pub p50_latency_ms: f64,
    pub p99_latency_ms: f64,
    pub max_latency_ms: f64,
    /// The present size, whatever the range. Absent if the tenant was deleted.
    pub size: Option<TenantSize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UsageReport {
    /// The range that the counts cover, in RFC 3339.
    pub since: String,
    pub until: String,
    /// The number of tenants before the limit was applied.
    pub tenant_count: usize,
    /// Servers that did not store their counts on request, so that the latest may be missing.
    pub unreported_servers: Vec<String>,
    pub tenants: Vec<TenantUsage>,
    /// Present in the report of one tenant, unless the token is read-only.
    pub statements: Option<StatementReport>,
}

impl TenantUsage {
    fn new(name: TenantName, usage: &Usage, size: Option<TenantSize>) -> Self {
        let to_ms = |time_us: u64| time_us as f64 / 1000.0;
        Self {
            name,
            request_count: usage.count_requests(),
            failed_request_count: usage.failed_request_count,
            cpu_ms: to_ms(usage.cost.cpu_time_us),
            read_row_count: usage.cost.read_row_count,
            written_row_count: usage.cost.written_row_count,
            p50_latency_ms: to_ms(usage.estimate_latency_us(0.5)),
            p99_latency_ms: to_ms(usage.estimate_latency_us(0.99)),
            max_latency_ms: to_ms(usage.max_latency_us),
            size,
        }
    }
}

impl UsageOrder {
    fn needs_size(self) -> bool {
        matches!(self, Self::Size | Self::Quota | Self::Stored)
    }

    fn get_key(self, usage: &TenantUsage) -> f64 {
        let from_size = |get_key: fn(TenantSize) -> f64| usage.size.map_or(0.0, get_key);
        match self {
            Self::Cpu => usage.cpu_ms,
            Self::Requests => usage.request_count as f64,
            Self::Failed => usage.failed_request_count as f64,
            Self::Latency => usage.p99_latency_ms,
            Self::RowsRead => usage.read_row_count as f64,
            Self::RowsWritten => usage.written_row_count as f64,
            Self::Size => from_size(|size| size.database_bytes as f64),
            Self::Quota => from_size(|size| {
                (size.size_quota_bytes)
                    .map_or(0.0, |quota| size.database_bytes as f64 / quota as f64)
            }),
            Self::Stored => from_size(|size| (size.stored_bytes + size.history_bytes) as f64),
        }
    }
}

pub(super) fn format_time(unix_ms: u64) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(unix_ms)).to_string()
}

#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct UsageReports {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    meter: Arc<UsageMeter>,
}

impl UsageReports {
    /// Stores this server's counts, and returns the size of `tenant`, or of all, if it is their owner.
    pub(crate) async fn report_usage(
        &self,
        tenant: Option<&TenantName>,
    ) -> Result<Vec<(TenantName, TenantSize)>, RequestError> {
        self.meter.flush_usage().await?;
        let owners = match tenant {
            Some(tenant) => Vec::from_iter(self.replicas.find_owner(tenant)),
            None => self.replicas.list_owners(),
        };
        let sizes = owners.iter().map(|(replica, _)| {
            let size = TenantSize::from_head(&replica.log.lock_head());
            (replica.tenant.clone(), size)
        });
        Ok(sizes.collect())
    }

    pub(crate) fn report_statements(&self, tenant: &TenantName) -> Response {
        let replica = self.replicas.find_replica(tenant);
        let history = replica.and_then(|replica| replica.get_statement_history().list_costs());
        history.map_or(Response::Done, |(age, costs)| {
            let now_ms = self.process.store.get_unix_time_ms();
            Response::StatementCosts(now_ms.saturating_sub(age.as_millis() as u64), costs)
        })
    }

    /// Reads the manifests of the tenants whose size no owner has reported.
    async fn read_missing_sizes(&self, tenants: &mut [TenantUsage]) -> Result<(), StorageError> {
        let reads = (tenants.iter_mut().filter(|usage| usage.size.is_none())).map(|usage| async {
            usage.size =
                TenantSize::read(&TenantBucket::new(&self.process.store, &usage.name)).await?;
            Ok(())
        });
        let reads = stream::iter(Vec::from_iter(reads)).buffer_unordered(MANIFEST_READ_CONCURRENCY);
        reads.boxed().try_collect().await
    }

    /// Has every server store its counts, and sums the bucket's records. Since it reports only what is
    /// stored, no later report of the same range has lower counts, whichever servers fail.
    pub async fn query_usage(&self, query: UsageQuery) -> Result<UsageReport, RequestError> {
        let members = self.registry.read_members().await?;
        let message = Message::ReportUsage(query.tenant.clone());
        let calls = (members.iter()).map(|member| self.peers.send_live(member, message.clone()));
        let (mut sizes, mut unreported_servers) = (HashMap::new(), Vec::new());
        let statements = (query.tenant.as_ref().filter(|_| query.includes_statements))
            .map(|tenant| query_statements(&self.peers, &members, tenant, query.limit));
        let (responses, statements) = join(join_all(calls), OptionFuture::from(statements)).await;
        for (member, response) in members.iter().zip(responses) {
            match response {
                Ok(Response::TenantSizes(owned)) => sizes.extend(owned),
                _ => unreported_servers.push(member.id.clone()),
            }
        }
        let (mut record, range_ms) = read_usage(&self.process.store, query.range_ms).await?;
        let names = match &query.tenant {
            Some(tenant) => {
                record.tenants.retain(|name, _| name == tenant);
                vec![tenant.clone()]
            }
            None => list_existing_tenants(&self.process.store).await?,
        };
        let has_usage = !record.tenants.is_empty();
        for name in names {
            record.tenants.entry(name).or_default();
        }
        let mut tenants = Vec::from_iter(record.tenants.into_iter().map(|(name, usage)| {
            let size = sizes.remove(&name);
            TenantUsage::new(name, &usage, size)
        }));
        let (order, tenant_count) = (query.order, tenants.len());
        if order.needs_size() {
            self.read_missing_sizes(&mut tenants).await?;
        }
        tenants.sort_by(|left, right| order.get_key(right).total_cmp(&order.get_key(left)));
        tenants.truncate(query.limit);
        if !order.needs_size() {
            self.read_missing_sizes(&mut tenants).await?;
        }
        if let Some(tenant) = query.tenant
            && !has_usage
            && tenants.iter().any(|usage| usage.size.is_none())
        {
            return Err(StorageError::TenantNotFound(tenant).into());
        }
        Ok(UsageReport {
            since: format_time(range_ms.start),
            until: format_time(range_ms.end),
            tenant_count,
            unreported_servers,
            tenants,
            statements,
        })
    }
}
