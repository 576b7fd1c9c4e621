//! Schedules in which tenants must stay available while a fault or an overload lasts.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    attribution::{Cause, begin_fault},
    cluster::{Cluster, Server},
    disk::DiskFault,
    liveness::check_recovery,
    process::get_time,
    random::{choose, draw_chance},
    trace::{record_event, record_maximum},
    transaction::Style,
    workload::Tenant,
};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The store serves this many requests a second in a burst of opens, and throttles the others.
const BURST_REQUESTS_PER_SECOND: u64 = 1000;
const MAX_STORE_REQUESTS_PER_OPEN: u64 = 150;
/// The pages of this many large writes are twice `MAX_OUTAGE_HEAP_BYTES`.
const OUTAGE_WRITE_COUNT: usize = 60;
const MAX_OUTAGE_HEAP_BYTES: usize = 128 << 20;
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(300);

pub async fn retry_transaction(server: &Server, tenant: &Tenant, is_write: bool, style: Style) {
    while !tenant.run_transaction(server, is_write, style).await {
        sleep(RETRY_DELAY).await;
    }
}

impl Cluster {
    /// Fails the disk of the owner or of its standby. Large writes must go on, in bounded memory.
    pub async fn run_disk_outage(self: &Arc<Self>) -> Result<()> {
        let (tenant, servers) = (self.tenants.lock()[0].clone(), self.list_servers());
        check_recovery(&servers, std::slice::from_ref(&tenant)).await?;
        sleep(Duration::from_secs(5)).await;
        let (owner_index, standby_index) = self.find_roles(&tenant.name).await;
        let host_index = standby_index.filter(|_| fastrand::bool()).or(owner_index);
        let server = &servers[host_index.context("a tenant that was just written has no owner")?];
        let fault = choose(&DiskFault::ALL);
        let description = format!(
            "{} has disk fault {fault:?}, owner {owner_index:?}",
            server.process.name
        );
        record_event("disk outage", format_args!("{description}"));
        let _fault = begin_fault(Cause::Disk);
        server
            .get_disk()
            .lock()
            .fault_periods
            .push((fault, Duration::MAX));
        let writes = async {
            for _ in 0..OUTAGE_WRITE_COUNT {
                retry_transaction(&choose(&servers), &tenant, true, Style::LargeBatch).await;
                sleep(RETRY_DELAY).await;
            }
        };
        let result = timeout(OUTAGE_TIMEOUT, writes).await;
        server.get_disk().lock().fault_periods.clear();
        for Server { process, .. } in &servers {
            let byte_count = process.heap_usage.get_peak_byte_count();
            record_maximum("heap bytes in a disk outage", byte_count as u64);
            ensure!(
                byte_count <= MAX_OUTAGE_HEAP_BYTES,
                "unbounded memory: {} held {byte_count} bytes, more than {MAX_OUTAGE_HEAP_BYTES}; {description}",
                process.name
            );
        }
        result.ok().with_context(|| format!("no progress: {OUTAGE_WRITE_COUNT} writes took over {OUTAGE_TIMEOUT:?}; {description}"))
    }

    /// Sends one request to each of `tenants` at once. All must succeed with `MAX_STORE_REQUESTS_PER_OPEN`
    /// store requests for each, throttled ones included, and in the time that the store takes for those.
    async fn open_tenants(&self, tenants: &[Arc<Tenant>]) -> Result<()> {
        let (servers, started_at) = (self.list_servers(), get_time());
        let first_request_count = self.bucket.get_request_count();
        let max_request_count = MAX_STORE_REQUESTS_PER_OPEN * tenants.len() as u64;
        let open_timeout = Duration::from_secs(10 + max_request_count / BURST_REQUESTS_PER_SECOND);
        let opens = tenants.iter().map(async |tenant| {
            retry_transaction(&choose(&servers), tenant, draw_chance(0.2), Style::Batch).await
        });
        let tenant_count = tenants.len();
        timeout(open_timeout, join_all(opens))
            .await
            .ok()
            .with_context(|| {
                format!("no progress: {tenant_count} tenants did not open in {open_timeout:?}")
            })?;
        let request_count = self.bucket.get_request_count() - first_request_count;
        record_maximum(
            "store requests per open",
            request_count / tenant_count as u64,
        );
        record_maximum(
            "open burst ms",
            (get_time() - started_at).as_millis() as u64,
        );
        ensure!(
            request_count <= max_request_count,
            "retry storm: {tenant_count} tenants took {request_count} store requests to open, more than {max_request_count}"
        );
        Ok(())
    }

    /// Opens many small tenants at once on a store with a rate limit, then again on empty disks.
    pub async fn run_open_burst(self: &Arc<Self>) -> Result<()> {
        let mut tenants = Vec::new();
        for index in 0..choose(&[300, 600, 1000]) {
            tenants.push(
                self.import_rows(format!("burst-{index}").parse()?, 2, false)
                    .await?,
            );
        }
        self.bucket
            .limit_request_rate(Some(BURST_REQUESTS_PER_SECOND));
        self.open_tenants(&tenants).await?;
        let fault = begin_fault(Cause::ServerStop);
        for server in self.list_servers() {
            server.process.kill();
        }
        self.start_servers().await;
        drop(fault);
        self.open_tenants(&tenants).await?;
        self.bucket.limit_request_rate(None);
        // The audit of a tenant takes seconds, so it gets a sample.
        self.tenants.lock().extend(tenants.drain(..3));
        self.unaudited_tenant_count
            .store(tenants.len(), std::sync::atomic::Ordering::Relaxed);
        Ok(())
    }
}
