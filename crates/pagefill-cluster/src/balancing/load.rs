//! Measures this server's load.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_volume::BackgroundLimits;
use tokio::time::{Instant, sleep_until};

use crate::{balancing::Balancer, placement::Load, replication::replica::Replica};

const LOAD_INTERVAL: Duration = Duration::from_millis(500);
/// A server whose workers have not run its heartbeat for this long is stalled, and fails its pings.
const MAX_HEARTBEAT_AGE: Duration = Duration::from_secs(10);

impl Replica {
    /// Returns the bytes of local pages beyond what a standby keeps.
    pub(super) fn count_excess_bytes(&self) -> u64 {
        let volume = &self.volume;
        (volume.page_size.to_byte_count(volume.count_present_pages()))
            .saturating_sub(volume.get_standby_budget())
    }

    pub fn measure_owned_load(&self) -> Load {
        let (volume, owned_bytes) = (&self.volume, self.get_size());
        // A paused fill needs no space, and would stay paused after a move.
        let is_paused =
            (self.get_owner()).is_some_and(|owner| *owner.get_fill().is_paused.borrow());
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

impl Balancer {
    /// Returns the tenants that this server has now.
    pub fn measure_load(&self) -> Load {
        let mut load = Load {
            is_draining: self.process.is_draining(),
            ..Load::default()
        };
        for replica in self.replicas.list_replicas() {
            if replica.get_owner().is_some() {
                load.add_tenant(replica.measure_owned_load());
            } else if replica.is_current_standby(&self.process.identity) {
                load.standby_count += 1;
                load.standby_bytes += replica.get_size();
            }
        }
        load
    }

    /// Measures the load as it will be after the planned moves, and makes pings report it.
    pub fn update_load(&self) -> Load {
        let mut incoming = self.incoming_tenants.lock().clone();
        let mut load = Load {
            is_draining: self.process.is_draining(),
            has_store_access: self.process.has_store_access(),
            is_store_unreachable: self.process.is_store_unreachable(),
            available_bytes: BackgroundLimits::measure_fill_space(&self.process.options.data_dir),
            ..Load::default()
        };
        let (mut has_disk_error, mut rack_standby_counts) = (false, HashMap::new());
        let (mut owned_count, mut standby_count, mut missing_page_count) = (0u64, 0u64, 0);
        for replica in self.replicas.list_replicas() {
            let (owner, size) = (replica.get_owner(), replica.get_size());
            let is_incoming = incoming.remove(&replica.tenant).is_some();
            has_disk_error |= replica.volume.has_disk_error();
            let is_standby = owner.is_none() && replica.is_current_standby(&self.process.identity);
            standby_count += u64::from(is_standby);
            if owner.is_some() {
                owned_count += 1;
                missing_page_count += replica.volume.count_missing_pages();
            }
            if is_incoming || owner.is_some_and(|owner| !owner.standby_feed.is_move_planned()) {
                load.add_tenant(replica.measure_owned_load());
                continue;
            }
            load.available_bytes += replica.count_excess_bytes();
            if is_standby {
                load.standby_count += 1;
                load.standby_bytes += size;
                if let Some(owner) = replica.get_route().get_owner() {
                    *rack_standby_counts.entry(owner.rack.clone()).or_default() += 1;
                }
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
        *self.rack_standby_counts.lock() = rack_standby_counts;
        load
    }

    /// Returns how many tenants this server would inherit from the rack of the incarnation `member`.
    fn count_rack_standbys(&self, member: u64) -> Option<u32> {
        let members = self.registry.get_members();
        let rack = &(members.iter().find(|other| other.incarnation == member)?).rack;
        Some(*self.rack_standby_counts.lock().get(rack).unwrap_or(&0))
    }

    /// Returns the answer to a ping of the incarnation `sender`, or `None` if this server is stalled.
    /// It takes no tenant's lock.
    pub fn report_load(&self, sender: u64) -> Option<Load> {
        self.process.bucket_lease.record_ping();
        let (load, heartbeat_at) = (*self.load.lock(), *self.heartbeat_at.lock());
        let is_running = heartbeat_at.is_none_or(|time| time.elapsed() <= MAX_HEARTBEAT_AGE);
        is_running.then(|| Load {
            is_draining: self.process.is_draining(),
            has_store_access: self.process.has_store_access(),
            is_store_unreachable: self.process.is_store_unreachable(),
            stalls: self.process.stall_history.lock().create_report(),
            rack_standby_count: self.count_rack_standbys(sender),
            backlog_limit: self.replication.get_backlog_limit(),
            ..load
        })
    }

    /// Shows that the worker threads run. It must do nothing that grows with the load or the tenant count.
    pub async fn run_heartbeat(self: Arc<Self>) {
        loop {
            *self.heartbeat_at.lock() = Some(Instant::now());
            sleep_until(self.process.get_next_tick(LOAD_INTERVAL)).await;
        }
    }

    pub async fn run_load_measurement(self: Arc<Self>) {
        loop {
            sleep_until(self.process.get_next_tick(LOAD_INTERVAL)).await;
            self.update_load();
            for (_, owner) in self.replicas.list_owners() {
                owner.write_access.release_overdue_holder();
            }
        }
    }
}
