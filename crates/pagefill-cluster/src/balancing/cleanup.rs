//! Frees the memory of idle tenants, and the disk space of those that have left this server.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_format::TenantName;
use pagefill_storage::run_blocking;
use pagefill_volume::BackgroundLimits;
use tokio::time::{Instant, sleep, sleep_until};

use crate::balancing::Balancer;

/// Also how long the files of an earlier run wait to be used again, unless a fill needs their space.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(600);
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Balancer {
    fn lacks_fill_space(&self) -> bool {
        let missing_bytes = self.load.lock().missing_bytes;
        missing_bytes > 0
            && missing_bytes > BackgroundLimits::measure_fill_space(&self.process.options.data_dir)
    }

    /// The files of a closed tenant are deleted only if the fills need their space.
    async fn delete_unused_directories(&self) -> std::io::Result<()> {
        for entry in std::fs::read_dir(self.process.get_tenants_directory())? {
            let Some(tenant) = entry?
                .file_name()
                .to_str()
                .and_then(|name| name.parse::<TenantName>().ok())
            else {
                continue;
            };
            if (self.routes).is_former_member(&tenant, &self.process.identity)
                && !self.lacks_fill_space()
            {
                continue;
            }
            let (directory_lock, path) = (
                self.replicas.lock_directory(&tenant).await,
                self.process.get_tenant_directory(&tenant),
            );
            if self.replicas.find_replica(&tenant).is_none() {
                let finished = self
                    .replication
                    .background_limits
                    .delete_unused_directory(&path)
                    .await;
                drop(directory_lock);
                // Further deletions on a stalled disk would each hold a thread.
                finished.cancelled().await;
            }
        }
        Ok(())
    }

    /// Frees the files that are kept in case their tenants return.
    async fn trim_former_tenants(&self) {
        for replica in self.replicas.list_replicas() {
            if replica.get_owner().is_none()
                && replica.count_excess_bytes() > 0
                && !self.incoming_tenants.lock().contains_key(&replica.tenant)
                && let Err(error) = replica.volume.trim_to_standby_budget().await
            {
                tracing::warn!(tenant = %replica.tenant, %error, "cannot trim a former tenant");
            }
        }
    }

    pub async fn run_cleanup(self: Arc<Self>) {
        let mut due_at = Instant::now() + CLEANUP_INTERVAL;
        loop {
            sleep_until(self.process.get_next_tick(DISK_CHECK_INTERVAL)).await;
            if self.lacks_fill_space() {
                self.trim_former_tenants().await;
            } else if Instant::now() < due_at {
                continue;
            }
            due_at = Instant::now() + CLEANUP_INTERVAL;
            if let Err(error) = self.delete_unused_directories().await {
                tracing::warn!(%error, "cannot list the tenant directories");
            }
        }
    }

    /// Updates each replica's request rate, and frees what an idle one does not need.
    pub async fn run_replica_sweeps(self: Arc<Self>) {
        let interval = self.process.options.get_activity_interval();
        loop {
            sleep(interval).await;
            for replica in self.replicas.list_replicas() {
                replica.remove_expired_requests();
                if replica.request_count.load(Relaxed) > 0 {
                    *replica.active_at.lock() = Instant::now();
                }
                let request_count = replica.request_count.swap(0, Relaxed);
                replica
                    .requests_per_second
                    .store(request_count / interval.as_secs(), Relaxed);
                if request_count > 0 || !replica.is_current_standby(&self.process.identity) {
                    replica.database.release_spare_connections();
                }
                if request_count == 0 {
                    run_blocking(move || replica.database.drop_idle_connections()).await;
                }
            }
        }
    }
}
