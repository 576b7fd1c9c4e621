//! Schedules in which tenants must stay available while a fault or an overload lasts.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::time::{sleep, timeout};

use crate::{
    cluster::{Cluster, Server},
    disk::DiskFault,
    liveness::check_recovery,
    random::choose,
    trace::{record_event, record_maximum},
    transaction::Style,
    workload::Tenant,
};

const RETRY_DELAY: Duration = Duration::from_millis(200);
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
}
