//! Schedules in which tenants must stay available while a fault or an overload lasts.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use crate::{
    bucket::{StoreFault, StoreFaultPeriod},
    cluster::{Cluster, Server},
    disk::DiskFault,
    liveness::check_recovery,
    process::get_time,
    random::{choose, draw_chance},
    restart::Stop,
    trace::{record_event, record_maximum},
    transaction::Style,
    workload::Tenant,
};

/// Requests succeed again within this time of one server's loss of the store.
const CUTOFF_RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const CUTOFF_DURATION: Duration = Duration::from_secs(45);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The store serves this many requests a second in a burst of opens, and throttles the others.
const BURST_REQUESTS_PER_SECOND: u64 = 1000;
const MAX_STORE_REQUESTS_PER_OPEN: u64 = 150;
/// The pages of this many large writes are twice `MAX_OUTAGE_HEAP_BYTES`.
const OUTAGE_WRITE_COUNT: usize = 60;
const MAX_OUTAGE_HEAP_BYTES: usize = 128 << 20;
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(300);

async fn retry_transaction(server: &Server, tenant: &Tenant, is_write: bool, style: Style) {
    while !tenant.run_transaction(server, is_write, style).await {
        sleep(RETRY_DELAY).await;
    }
}

impl Cluster {
    /// Cuts the owner or its standby off from the store. In the second case the owner is killed.
    /// Every server that still reaches the store must then answer one kind of traffic.
    pub async fn run_store_cutoff(self: &Arc<Self>) -> Result<()> {
        let tenant = self.tenants.lock()[0].clone();
        check_recovery(&self.list_servers(), std::slice::from_ref(&tenant)).await?;
        sleep(Duration::from_secs(fastrand::u64(2..10))).await;
        let (owner_index, standby_index) = self.find_roles(&tenant.name).await;
        let owner_index = owner_index.context("a tenant that was just written has no owner")?;
        let cut_index = standby_index
            .filter(|_| draw_chance(0.4))
            .unwrap_or(owner_index);
        let fault = choose(&[
            StoreFault::Down,
            StoreFault::Unreachable,
            StoreFault::Forbidden,
            StoreFault::WritesDown,
            StoreFault::GetsDown,
        ]);
        let (is_write, style) = (
            fastrand::bool(),
            choose(&[Style::Batch, Style::Interactive, Style::Unconditional]),
        );
        let description = format!(
            "host {cut_index} has store fault {fault:?}, owner {owner_index}, style {style:?}, is_write {is_write}"
        );
        record_event("store cutoff", format_args!("{description}"));
        let started_at = get_time();
        self.bucket.fault_periods.lock().push(StoreFaultPeriod {
            fault,
            host_index: Some(cut_index),
            probability: 1.0,
            end: started_at + CUTOFF_DURATION,
        });
        let stop_owner = async {
            if cut_index != owner_index {
                (self.restart_server(owner_index, Stop::Kill, CUTOFF_DURATION)).await;
            }
            sleep((started_at + CUTOFF_DURATION).saturating_sub(get_time())).await;
            Ok(())
        };
        let check_host = async |host_index| {
            // By then the leases that were live at the start of the fault have ended.
            sleep(Duration::from_secs(3)).await;
            let server = self.find_server(host_index).context("a server is down")?;
            let transactions = async {
                for _ in 0..3 {
                    retry_transaction(&server, &tenant, is_write, style).await;
                }
            };
            let result = timeout(CUTOFF_RECOVERY_TIMEOUT, transactions).await;
            result.ok().with_context(|| {
                format!("no progress: no answer through host {host_index} in {CUTOFF_RECOVERY_TIMEOUT:?}; {description}")
            })?;
            record_maximum(
                "store cutoff ms",
                (get_time() - started_at).as_millis() as u64,
            );
            anyhow::Ok(())
        };
        let host_indexes =
            (0..self.hosts.len()).filter(|index| ![owner_index, cut_index].contains(index));
        tokio::try_join!(biased; stop_owner, try_join_all(host_indexes.map(check_host))).map(drop)
    }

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

    /// Sends one request to each of `tenants` at once. All must succeed, in the time that the store takes
    /// for `MAX_STORE_REQUESTS_PER_OPEN` requests for each.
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
        for server in self.list_servers() {
            server.process.kill();
        }
        self.start_servers().await;
        self.open_tenants(&tenants).await?;
        self.bucket.limit_request_rate(None);
        // The audit of a tenant takes seconds, so it gets a sample.
        self.tenants.lock().extend(tenants.drain(..3));
        self.unaudited_tenant_count
            .store(tenants.len(), std::sync::atomic::Ordering::Relaxed);
        Ok(())
    }
}
