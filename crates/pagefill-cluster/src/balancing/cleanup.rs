//! Frees the memory of idle tenants, and the disk space of those that have left this server.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use pagefill_format::{Epoch, TenantLifecycle, TenantName};
use pagefill_storage::{Log, StorageError, TenantBucket, run_blocking};
use pagefill_store::Priority;
use pagefill_volume::{BackgroundLimits, Volume};
use tokio::time::{Instant, sleep, sleep_until};

use crate::balancing::Balancer;

/// Also how long the files of an earlier run wait to be used again, unless a fill needs their space.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(600);
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MANIFEST_READ_CONCURRENCY: usize = 8;

impl Balancer {
    fn lacks_fill_space(&self) -> bool {
        let missing_bytes = self.load.lock().missing_bytes;
        missing_bytes > 0
            && missing_bytes > BackgroundLimits::measure_fill_space(&self.process.options.data_dir)
    }

    /// Returns the tenants that have a directory on this server.
    async fn list_tenant_directories(&self) -> Vec<TenantName> {
        let path = self.process.get_tenants_directory();
        let list_names = move || {
            let names = std::fs::read_dir(path)?.map(|entry| entry.map(|entry| entry.file_name()));
            names.collect::<std::io::Result<Vec<_>>>()
        };
        let names = (run_blocking(list_names).await)
            .inspect_err(|error| tracing::warn!(%error, "cannot list the tenant directories"));
        (names.iter().flatten())
            .filter_map(|name| name.to_str()?.parse().ok())
            .collect()
    }

    /// Deletes the directory of `tenant`, unless a replica has it open.
    async fn delete_unused_directory(&self, tenant: &TenantName) {
        let directory_lock = self.replicas.lock_directory(tenant).await;
        if self.replicas.find_replica(tenant).is_none() {
            let path = self.process.get_tenant_directory(tenant);
            let limits = &self.replication.background_limits;
            let finished = limits.delete_unused_directory(&path).await;
            drop(directory_lock);
            // Further deletions on a stalled disk would each hold a thread.
            finished.cancelled().await;
        }
    }

    /// The files of a closed tenant are deleted only if the fills need their space.
    async fn delete_unused_directories(&self) {
        for tenant in self.list_tenant_directories().await {
            if !(self.routes).is_former_member(&tenant, &self.process.identity)
                || self.lacks_fill_space()
            {
                self.delete_unused_directory(&tenant).await;
            }
        }
    }

    /// Returns whether the bucket proves that the directory of `tenant` holds no state of a live tenant.
    async fn has_deleted_tenant_files(&self, tenant: &TenantName) -> Result<bool, StorageError> {
        let path = self.process.get_tenant_directory(tenant);
        let read_mark = move || path.exists().then(|| Volume::read_stored_mark(&path));
        let Some(mark) = run_blocking(read_mark).await else {
            return Ok(false);
        };
        let bucket = TenantBucket::new(&self.process.store, tenant);
        let manifest = bucket.read_existing_manifest(Priority::Maintenance).await?;
        if manifest.lifecycle != TenantLifecycle::Active {
            return Ok(true);
        }
        // The files may belong to an earlier tenant of the name.
        match mark {
            _ if manifest.state.first_epoch == Epoch::ZERO => Ok(false),
            None => Ok(true),
            Some(mark) if manifest.state.descends_from(mark) => Ok(false),
            Some(mark) => {
                let log = Log::open_current(bucket, Priority::Maintenance).await?;
                log.check_mark(mark)?;
                Ok(!log.lock_head().state.descends_from(mark))
            }
        }
    }

    /// Like `erase_deleted_tenant`, and first closes a replica that has yet to learn of its deletion.
    /// Also erases its entries in the write-ahead log.
    pub async fn erase_purged_tenant(&self, tenant: &TenantName) {
        // An open that is in progress may have read the manifest before the deletion.
        drop(self.replicas.lock_directory(tenant).await);
        if let Some(replica) = self.replicas.find_replica(tenant) {
            if let Err(error) = replica.log.refresh_manifest(Priority::Commit).await {
                tracing::debug!(%tenant, %error, "cannot check an open replica");
            }
            if replica.is_deleted() {
                self.replication.close_replica(&replica, false).await;
            }
        }
        self.erase_deleted_tenant(tenant).await;
        self.replication.erase_logged_entries(tenant).await;
    }

    /// Deletes the directory of `tenant` if it holds the data of a deleted tenant. An open replica
    /// deletes its own files.
    async fn erase_deleted_tenant(&self, tenant: &TenantName) {
        if self.replicas.find_replica(tenant).is_some() {
            return;
        }
        match self.has_deleted_tenant_files(tenant).await {
            Ok(true) => self.delete_unused_directory(tenant).await,
            Ok(false) => {}
            Err(error) => tracing::debug!(%tenant, %error, "cannot check a tenant directory"),
        }
    }

    /// Erases the tenants that were deleted without a purge, or whose purge did not reach this server.
    pub async fn run_erasure(self: Arc<Self>) {
        loop {
            let erase = async |tenant| self.erase_deleted_tenant(&tenant).await;
            let tenants = stream::iter(self.list_tenant_directories().await);
            (tenants.for_each_concurrent(MANIFEST_READ_CONCURRENCY, erase)).await;
            sleep(CLEANUP_INTERVAL).await;
        }
    }

    /// Frees the files that are kept in case their tenants return.
    async fn trim_former_tenants(&self) {
        for replica in self.replicas.list_replicas() {
            if replica.get_owner().is_none()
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
            self.delete_unused_directories().await;
        }
    }

    /// Updates each replica's request rate, and frees what an idle one does not need.
    pub async fn run_replica_sweeps(self: Arc<Self>) {
        let interval = self.process.options.get_activity_interval();
        loop {
            sleep(interval).await;
            for replica in self.replicas.list_replicas() {
                replica.remove_expired_requests();
                if replica.has_running_operation() {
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
