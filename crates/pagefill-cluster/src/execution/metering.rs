//! Counts what this server does for each tenant, and stores the counts in the bucket.
//!
//! Counts stay with the server that did the work, so a tenant that moves takes none along.

use std::{collections::HashMap, sync::Arc, time::Duration};

use derive_new::new;
use pagefill_format::{ExecutionCost, TenantName, Usage, UsageRecord};
use pagefill_hrana::StreamRequest;
use pagefill_storage::{UsageWriter, delete_expired_usage};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::{
    error::{ErrorKind, RequestError},
    message::{Pipeline, Reply},
    process::Process,
    replication::replica_table::ReplicaTable,
};

/// A crash loses the counts of at most this time. It divides an hour.
const FLUSH_INTERVAL_MS: u64 = 60_000;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// Returns whether `pipeline` only fetches a further chunk of a cursor or a dump.
pub(crate) fn is_spool_read(pipeline: &Pipeline) -> bool {
    pipeline.requests.is_only(StreamRequest::ReadSpool)
}

/// The counts since the previous flush.
#[derive(Default)]
struct PendingUsage {
    /// The Unix time of the first count, which decides the hour to which all belong.
    start_ms: Option<u64>,
    tenants: HashMap<TenantName, Usage>,
}

#[derive(new)]
pub(crate) struct UsageMeter {
    process: Arc<Process>,
    replicas: Arc<ReplicaTable>,
    #[new(default)]
    pending: Mutex<PendingUsage>,
    #[new(into)]
    writer: tokio::sync::Mutex<UsageWriter>,
}

impl UsageMeter {
    fn update_usage(&self, tenant: &TenantName, update: impl FnOnce(&mut Usage)) {
        let mut pending = self.pending.lock();
        (pending.start_ms).get_or_insert_with(|| self.process.store.get_unix_time_ms());
        match pending.tenants.get_mut(tenant) {
            Some(usage) => update(usage),
            None => update(pending.tenants.entry(tenant.clone()).or_default()),
        }
    }

    pub(super) fn record_cost(&self, tenant: &TenantName, cost: ExecutionCost) {
        self.update_usage(tenant, |usage| usage.cost.add_cost(cost));
    }

    /// Counts a request if `result`, which it returns, is the answer to it. After a redirect, a refusal
    /// or an interruption, another server counts the request. A spool read continues a request that has
    /// been counted, so it counts only if it fails.
    pub fn record_request(
        &self,
        tenant: &TenantName,
        arrived_at: Instant,
        is_spool_read: bool,
        result: Result<Reply, RequestError>,
    ) -> Result<Reply, RequestError> {
        let is_counted = match &result {
            Ok(reply) => !is_spool_read && matches!(reply, Reply::Response { .. }),
            // Neither a revoked token nor a name without a tenant may add to anyone's usage.
            Err(error) => {
                error.kind != ErrorKind::TokenRejected
                    && self.replicas.find_replica(tenant).is_some()
            }
        };
        if is_counted {
            let (latency, has_failed) = (arrived_at.elapsed(), result.is_err());
            self.update_usage(tenant, |usage| usage.add_request(latency, has_failed));
        }
        result
    }

    /// Stores everything that was counted before the call. After a failure the counts stay in memory.
    pub async fn flush_usage(&self) -> Result<(), RequestError> {
        let flush = async {
            let mut writer = self.writer.lock().await;
            let PendingUsage { start_ms, tenants } = std::mem::take(&mut *self.pending.lock());
            let tenants = tenants.into_iter().collect();
            let start_ms = start_ms.unwrap_or_else(|| self.process.store.get_unix_time_ms());
            writer.add_usage(start_ms, &UsageRecord { tenants });
            writer.flush().await
        };
        Ok(timeout(FLUSH_TIMEOUT, flush).await.map_err(|_| {
            ErrorKind::Unavailable.with_message(format!(
                "the object store has not taken the usage records in {FLUSH_TIMEOUT:?}"
            ))
        })??)
    }

    pub async fn run_metering(self: Arc<Self>) {
        let flush = async {
            loop {
                // Flushes are aligned with the clock, so that none spans two hours.
                let elapsed_ms = self.process.store.get_unix_time_ms() % FLUSH_INTERVAL_MS;
                sleep(Duration::from_millis(FLUSH_INTERVAL_MS - elapsed_ms)).await;
                if let Err(error) = self.flush_usage().await {
                    tracing::warn!(%error, "cannot store usage yet");
                }
            }
        };
        let expire = async {
            loop {
                sleep_until(self.process.get_next_tick(EXPIRY_INTERVAL)).await;
                if let Err(error) = delete_expired_usage(&self.process.store).await {
                    tracing::warn!(%error, "cannot delete expired usage records");
                }
            }
        };
        tokio::join!(biased; flush, expire);
    }
}
