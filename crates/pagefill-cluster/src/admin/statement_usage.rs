//! The part of a tenant's usage report that lists its costliest statements.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use pagefill_format::{NodeIdentity, TenantName};
use pagefill_sql::StatementCost;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    admin::usage::format_time,
    message::wire::{Message, Response},
    peers::Peers,
};

/// The total of the statements that differ only in their values.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StatementUsage {
    /// The SQL with `?` for each literal and parameter.
    pub shape: String,
    pub run_count: u64,
    /// Execution time, including waits for pages, locks and the CPU.
    pub total_ms: f64,
    pub mean_ms: f64,
    pub max_ms: f64,
    pub read_row_count: u64,
    pub written_row_count: u64,
}

/// What the servers have in memory, whatever the range of the report.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct StatementReport {
    /// Each server whose statements are counted, with the time of the first in RFC 3339.
    pub since_by_server: BTreeMap<String, String>,
    /// Servers that did not answer, or whose release does not count statements.
    pub unreported_servers: Vec<String>,
    /// Sorted by `total_ms`, highest first.
    pub shapes: Vec<StatementUsage>,
}

impl From<StatementCost> for StatementUsage {
    fn from(cost: StatementCost) -> Self {
        let total_ms = cost.total_time.as_micros() as f64 / 1000.0;
        Self {
            shape: cost.shape,
            run_count: cost.run_count,
            total_ms,
            mean_ms: total_ms / cost.run_count as f64,
            max_ms: cost.max_time.as_micros() as f64 / 1000.0,
            read_row_count: cost.read_row_count,
            written_row_count: cost.written_row_count,
        }
    }
}

/// Sums the costs of all `members`, since followers and earlier owners have run statements too.
pub(super) async fn query_statements(
    peers: &Arc<Peers>,
    members: &[NodeIdentity],
    tenant: &TenantName,
    limit: usize,
) -> StatementReport {
    let message = Message::ReportStatements(tenant.clone());
    let calls = (members.iter()).map(|member| peers.send_live(member, message.clone()));
    let (mut report, mut costs) = (StatementReport::default(), Vec::new());
    for (member, response) in members.iter().zip(join_all(calls).await) {
        match response {
            Ok(Response::StatementCosts(since_ms, server_costs)) => {
                (report.since_by_server).insert(member.id.clone(), format_time(since_ms));
                costs.extend(server_costs);
            }
            Ok(Response::Done) => {}
            _ => report.unreported_servers.push(member.id.clone()),
        }
    }
    costs.sort_by(|left, right| left.shape.cmp(&right.shape));
    costs.dedup_by(|cost, total| {
        let is_same_shape = cost.shape == total.shape;
        if is_same_shape {
            total.add_cost(cost);
        }
        is_same_shape
    });
    costs.sort_by_key(|cost| Reverse(cost.total_time));
    report.shapes = costs.into_iter().take(limit).map(Into::into).collect();
    report
}
