//! The bounds on time, memory and stored objects that hold once the faults have ended.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::{
    attribution::MAX_RECOVERY_TIME,
    cluster::{Cluster, Server},
    process::get_time,
    trace::{record_event, record_maximum},
    transaction::Style,
    workload::Tenant,
};

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Covers the compaction of an idle tail, a collection after it, and the sweeps of deleted tenants.
const COMPACTION_PERIOD: Duration = Duration::from_secs(200);
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(20);
const MAX_IDLE_SERVER_BYTES: usize = 2 << 20;
const MAX_IDLE_TENANT_BYTES: usize = 1 << 20;
/// Apart from the reads of the majority lease's token.
const MAX_IDLE_STORE_REQUESTS_PER_SECOND: u64 = 4;
const MAX_TOKEN_READS_PER_SECOND: u64 = 7;
/// The manifest, boot pack, registry entry and the like.
const MAX_FIXED_OBJECT_COUNT: usize = 6;

/// Retries a read, and then a write, through `server` until each has succeeded.
async fn wait_for_answers(server: &Server, tenant: &Tenant) {
    for is_write in [false, true] {
        while !tenant.run_transaction(server, is_write, Style::Batch).await {
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Requires that every tenant answers a read and then a write through every server.
pub async fn check_recovery(servers: &[Server], tenants: &[Arc<Tenant>]) -> Result<()> {
    let started_at = get_time();
    let pairs =
        (servers.iter()).flat_map(|server| tenants.iter().map(move |tenant| (server, tenant)));
    try_join_all(pairs.map(async |(server, tenant)| {
        let answers = timeout(MAX_RECOVERY_TIME, wait_for_answers(server, tenant)).await;
        answers.ok().with_context(|| {
            format!(
                "no progress: {} did not answer a read and a write of {} in {MAX_RECOVERY_TIME:?}",
                server.process.name, tenant.name
            )
        })
    }))
    .await?;
    record_maximum("recovery ms", (get_time() - started_at).as_millis() as u64);
    Ok(())
}

/// A live tenant keeps one seal for each epoch, its current layers and a few fixed objects. A name
/// with no live tenant keeps no layer, unless a fork may use it.
async fn check_object_counts(cluster: &Cluster, server: &Server) -> Result<()> {
    let tenants = cluster.tenants.lock().clone();
    for tenant in &tenants {
        let name = tenant.name.clone();
        let status = server.run(|node| async move { node.status.get_tenant_status(&name).await });
        let status = status.await.context("the server was killed")??;
        let is_source = cluster.fork_sources.lock().contains(&tenant.name);
        let keys = cluster.bucket.list_keys(&format!("/{}/", tenant.name));
        // A key archive is retained for 10 minutes.
        let counted_keys = (keys.iter())
            .filter(|key| !(is_source && key.contains("/layers/") || key.contains("/keys/")));
        let max_count = status.epoch.get() as usize + status.layer_count + MAX_FIXED_OBJECT_COUNT;
        ensure!(
            counted_keys.count() <= max_count,
            "leaked objects: {} has more than {max_count}: {keys:?}",
            tenant.name
        );
    }
    for (deleted, _) in cluster.deleted_tenants.lock().iter() {
        let name = &deleted.name;
        let keys = cluster.bucket.list_keys(&format!("/{name}/layers/"));
        let is_in_use = cluster.fork_sources.lock().contains(name)
            || tenants.iter().any(|tenant| tenant.name == *name);
        ensure!(
            is_in_use || keys.is_empty(),
            "leaked objects: deleted tenant {name} has {keys:?}"
        );
    }
    Ok(())
}

/// Leaves the cluster idle, and then checks its memory, store requests and stored objects.
pub async fn check_idle_resources(cluster: &Cluster, servers: &[Server]) -> Result<()> {
    sleep(COMPACTION_PERIOD).await;
    let first_request_count = cluster.bucket.get_request_count();
    let first_token_read_count = cluster.bucket.get_token_read_count();
    sleep(MEASUREMENT_PERIOD).await;
    let server_seconds = MEASUREMENT_PERIOD.as_secs() * servers.len() as u64;
    let token_read_count = cluster.bucket.get_token_read_count() - first_token_read_count;
    ensure!(
        token_read_count <= MAX_TOKEN_READS_PER_SECOND * server_seconds,
        "busy while idle: {token_read_count} token reads in {server_seconds} server seconds, more than {MAX_TOKEN_READS_PER_SECOND} a second"
    );
    let request_rate =
        (cluster.bucket.get_request_count() - first_request_count - token_read_count)
            .div_ceil(server_seconds);
    let tenant_count = cluster.tenants.lock().len() + cluster.unaudited_tenant_count.load(Relaxed);
    record_maximum("idle store requests per second", request_rate);
    // With a retention of seconds, each tenant's owner also collects every few seconds.
    let max_request_rate = MAX_IDLE_STORE_REQUESTS_PER_SECOND + tenant_count as u64 / 8;
    ensure!(
        request_rate <= max_request_rate,
        "busy while idle: each server sends {request_rate} store requests a second, more than {max_request_rate}"
    );
    let max_byte_count = MAX_IDLE_SERVER_BYTES + tenant_count * MAX_IDLE_TENANT_BYTES;
    for Server { process, .. } in servers {
        let byte_count = process.heap_usage.get_byte_count();
        record_maximum("idle heap bytes", byte_count as u64);
        record_maximum(
            "peak heap bytes",
            process.heap_usage.get_peak_byte_count() as u64,
        );
        ensure!(
            byte_count <= max_byte_count,
            "leaked memory: idle {} holds {byte_count} bytes for {tenant_count} tenants, more than {max_byte_count}",
            process.name
        );
    }
    // A closed tenant is collected only once an hour.
    if cluster.get_retention() < COMPACTION_PERIOD / 4
        && cluster.get_idle_timeout() > COMPACTION_PERIOD
    {
        check_object_counts(cluster, &servers[0]).await?;
    }
    record_event("idle check", format_args!("{tenant_count} tenants"));
    Ok(())
}
