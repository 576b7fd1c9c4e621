//! A server's own housekeeping: its load and its unused files.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_format::{TenantName, get_standby_budget};
use pagefill_storage::run_blocking;
use pagefill_volume::BackgroundLimits;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{Node, placement::Load, replication::replica::Replica};

const LOAD_INTERVAL: Duration = Duration::from_millis(500);
const RATE_INTERVAL: Duration = Duration::from_secs(30);
/// A server whose workers have not run its heartbeat for this long is stalled, and fails its pings.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_secs(10);
/// Also how long the files of an earlier run wait to be used again, unless a fill needs their space.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(600);
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(5);

impl Replica {
    /// Returns the bytes of local pages beyond what a standby keeps.
    fn count_excess_bytes(&self) -> u64 {
        let (page_size, page_count) = (
            self.volume.page_size,
            self.log.lock_head().stack.get_page_count(),
        );
        (page_size.to_byte_count(self.volume.count_present_pages()))
            .saturating_sub(get_standby_budget(page_size, page_count))
    }

    pub fn measure_owned_load(&self) -> Load {
        let (volume, owned_bytes) = (&self.volume, self.get_size());
        // A paused fill needs no space, and a move would only resume it on another server.
        let is_paused = (self.get_owner()).is_some_and(|owner| *owner.is_fill_paused.borrow());
        Load {
            owned_count: 1,
            owned_bytes,
            requests_per_second: self.requests_per_second.load(Relaxed),
            missing_bytes: match volume.has_disk_error() {
                true => owned_bytes,
                false if is_paused => 0,
                false => volume.page_size.to_byte_count(volume.count_missing_pages()),
            },
            ..Load::default()
        }
    }
}

impl Node {
    /// Returns the tenants that this server has now.
    pub(crate) fn measure_load(&self) -> Load {
        let mut load = Load {
            is_draining: self.is_draining(),
            ..Load::default()
        };
        for replica in self.list_replicas() {
            if replica.get_owner().is_some() {
                load.add_tenant(replica.measure_owned_load());
            } else if replica.is_current_standby(&self.identity) {
                load.standby_count += 1;
                load.standby_bytes += replica.get_size();
            }
        }
        load
    }

    /// Measures the load as it will be after the planned moves, and makes pings report it.
    pub(crate) fn update_load(&self) -> Load {
        let mut incoming = self.incoming_tenants.lock().clone();
        let mut load = Load {
            is_draining: self.is_draining(),
            has_store_access: self.has_store_access(),
            is_cut_off: self.is_cut_off(),
            available_bytes: BackgroundLimits::measure_fill_space(&self.options.data_dir),
            ..Load::default()
        };
        let mut has_disk_error = false;
        let (mut owned_count, mut standby_count, mut missing_page_count) = (0u64, 0u64, 0);
        for replica in self.list_replicas() {
            let (owner, size) = (replica.get_owner(), replica.get_size());
            let is_incoming = incoming.remove(&replica.tenant).is_some();
            has_disk_error |= replica.volume.has_disk_error();
            let is_standby = owner.is_none() && replica.is_current_standby(&self.identity);
            standby_count += u64::from(is_standby);
            if owner.is_some() {
                owned_count += 1;
                missing_page_count += replica.volume.count_missing_pages();
            }
            if is_incoming || owner.is_some_and(|owner| !owner.replication.is_move_planned()) {
                load.add_tenant(replica.measure_owned_load());
                continue;
            }
            load.available_bytes += replica.count_excess_bytes();
            if is_standby {
                load.standby_count += 1;
                load.standby_bytes += size;
            }
        }
        for (tenant, _) in incoming.into_values() {
            load.add_tenant(Load {
                missing_bytes: tenant.owned_bytes,
                ..tenant
            });
        }
        if has_disk_error {
            load.available_bytes = 0;
        }
        metrics::gauge!("pagefill_owned_tenants").set(owned_count as f64);
        metrics::gauge!("pagefill_standby_tenants").set(standby_count as f64);
        metrics::gauge!("pagefill_missing_pages").set(missing_page_count as f64);
        *self.load.lock() = load;
        load
    }

    /// Returns the answer to a ping, or `None` if this server is stalled. It takes no tenant's lock.
    pub(crate) fn report_load(&self) -> Option<Load> {
        self.bucket_lease.record_ping();
        let (load, heartbeat_at) = (*self.load.lock(), *self.heartbeat_at.lock());
        let is_running = heartbeat_at.is_none_or(|time| time.elapsed() <= MAX_HEARTBEAT_AGE);
        is_running.then(|| Load {
            is_draining: self.is_draining(),
            has_store_access: self.has_store_access(),
            is_cut_off: self.is_cut_off(),
            ..load
        })
    }

    /// Shows that the worker threads run. It must do nothing that grows with the load or the tenant count.
    pub(crate) async fn run_heartbeat(self: Arc<Self>) {
        loop {
            *self.heartbeat_at.lock() = Some(Instant::now());
            sleep_until(self.get_next_tick(LOAD_INTERVAL)).await;
        }
    }

    pub(crate) async fn run_load_measurement(self: Arc<Self>) {
        loop {
            sleep_until(self.get_next_tick(LOAD_INTERVAL)).await;
            self.update_load();
            for (_, owner) in self.list_owners() {
                owner.write_access.release_overdue_holder();
            }
        }
    }

    /// Updates each replica's request rate, and frees what an idle one does not need.
    pub(crate) async fn run_replica_sweeps(self: Arc<Self>) {
        loop {
            sleep(RATE_INTERVAL).await;
            for replica in self.list_replicas() {
                replica.log.lock_head().remove_expired_receipts();
                let request_count = replica.request_count.swap(0, Relaxed);
                replica
                    .requests_per_second
                    .store(request_count / RATE_INTERVAL.as_secs(), Relaxed);
                if request_count == 0 {
                    run_blocking(move || replica.database.drop_idle_connections()).await;
                }
            }
        }
    }

    async fn delete_unused_directories(&self) -> std::io::Result<()> {
        for entry in std::fs::read_dir(self.get_tenants_directory())? {
            let Some(tenant) = entry?
                .file_name()
                .to_str()
                .and_then(|name| name.parse::<TenantName>().ok())
            else {
                continue;
            };
            let (directory_lock, path) = (
                self.lock_directory(&tenant).await,
                self.get_tenant_directory(&tenant),
            );
            if self.find_replica(&tenant).is_none() {
                let finished = self.background_limits.delete_unused_directory(&path).await;
                drop(directory_lock);
                // Further deletions on a stalled disk would each hold a thread.
                finished.cancelled().await;
            }
        }
        Ok(())
    }

    /// Frees the files that are kept in case their tenants return.
    async fn trim_former_tenants(&self) {
        for replica in self.list_replicas() {
            if replica.get_owner().is_none()
                && replica.count_excess_bytes() > 0
                && !self.incoming_tenants.lock().contains_key(&replica.tenant)
                && let Err(error) = replica.volume.trim_to_standby_budget().await
            {
                tracing::warn!(tenant = %replica.tenant, %error, "cannot trim a former tenant");
            }
        }
    }

    pub(crate) async fn run_cleanup(self: Arc<Self>) {
        let mut due_at = Instant::now() + CLEANUP_INTERVAL;
        loop {
            sleep_until(self.get_next_tick(DISK_CHECK_INTERVAL)).await;
            let missing_bytes = self.load.lock().missing_bytes;
            if missing_bytes > BackgroundLimits::measure_fill_space(&self.options.data_dir) {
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
}
