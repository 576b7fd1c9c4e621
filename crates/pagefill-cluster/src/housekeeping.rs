//! A server's own housekeeping: its load, moves off it when it is overloaded, and unused files.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use pagefill_format::TenantName;
use pagefill_storage::run_blocking;
use tokio::time::{sleep, sleep_until};

use crate::{
    Node,
    peers::FAILURE_SILENCE,
    placement::{Load, choose_move},
    replica::Replica,
};

const LOAD_INTERVAL: Duration = Duration::from_millis(500);
const RATE_INTERVAL: Duration = Duration::from_secs(30);
const SAMPLED_PEER_COUNT: usize = 12;
/// Also how long the files of an earlier run wait to be used again.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(600);

impl Replica {
    fn get_owned_load(&self) -> Load {
        Load {
            owned_count: 1,
            owned_bytes: self.get_size(),
            requests_per_second: self.requests_per_second.load(Relaxed),
            ..Load::default()
        }
    }
}

impl Node {
    pub(crate) fn measure_load(&self) -> Load {
        let mut load = Load {
            is_draining: self.is_draining(),
            ..Load::default()
        };
        for replica in self.list_replicas() {
            if replica.get_owner().is_some() {
                let tenant = replica.get_owned_load();
                load.owned_count += 1;
                load.owned_bytes += tenant.owned_bytes;
                load.requests_per_second += tenant.requests_per_second;
            } else if replica.is_current_standby(&self.identity) {
                load.standby_count += 1;
                load.standby_bytes += replica.get_size();
            }
        }
        load
    }

    /// Keeps the load that pings report up to date, so that a ping takes no tenant's lock.
    pub(crate) async fn run_load_measurement(self: Arc<Self>) {
        loop {
            for _ in 0..RATE_INTERVAL.as_millis() / LOAD_INTERVAL.as_millis() {
                sleep_until(self.get_next_tick(LOAD_INTERVAL)).await;
                let load = self.measure_load();
                *self.load.lock() = (load, Some(tokio::time::Instant::now()));
                metrics::gauge!("pagefill_owned_tenants").set(load.owned_count as f64);
                metrics::gauge!("pagefill_standby_tenants").set(load.standby_count as f64);
                let owned = self
                    .list_replicas()
                    .into_iter()
                    .filter(|replica| replica.get_owner().is_some());
                metrics::gauge!("pagefill_missing_pages").set(
                    owned
                        .map(|replica| replica.volume.count_missing_pages())
                        .sum::<u64>() as f64,
                );
            }
            for replica in self.list_replicas() {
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

    /// Moves one tenant at a time, and only once all files here are complete, so it never adds to a recovery.
    pub(crate) async fn run_rebalancing(self: Arc<Self>) {
        while !self.options.rebalance_interval.is_zero() {
            sleep(
                self.options
                    .rebalance_interval
                    .mul_f64(1.0 + fastrand::f64()),
            )
            .await;
            let owned = self.list_owners();
            if owned.iter().any(|(replica, owner)| {
                !replica.volume.is_complete() || owner.replication.planned_move.lock().is_some()
            }) {
                continue;
            }
            let peers = self.sample_peers(SAMPLED_PEER_COUNT);
            let probes = join_all(
                peers
                    .iter()
                    .map(|peer| self.peers.probe(peer, FAILURE_SILENCE)),
            )
            .await;
            let (peers, peer_loads): (Vec<_>, Vec<_>) = peers
                .into_iter()
                .zip(probes)
                .filter_map(|(peer, load)| Some((peer, load?)))
                .unzip();
            let tenant_loads: Vec<_> = owned
                .iter()
                .map(|(replica, _)| replica.get_owned_load())
                .collect();
            if let Some((tenant_index, peer_index)) =
                choose_move(self.measure_load(), &tenant_loads, &peer_loads)
            {
                let (replica, owner) = &owned[tenant_index];
                let (tenant, target) = (&replica.tenant, &peers[peer_index].id);
                tracing::info!(%tenant, target, "moving a tenant to balance load");
                owner.replication.plan_move(peers[peer_index].clone(), 0);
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
            let (_directory, path) = (
                self.lock_directory(&tenant).await,
                self.get_tenant_directory(&tenant),
            );
            if self.find_replica(&tenant).is_none() {
                run_blocking(move || std::fs::remove_dir_all(path)).await?;
            }
        }
        Ok(())
    }

    pub(crate) async fn run_cleanup(self: Arc<Self>) {
        loop {
            sleep(CLEANUP_INTERVAL.mul_f64(1.0 + fastrand::f64() / 2.0)).await;
            if let Err(error) = self.delete_unused_directories().await {
                tracing::warn!(%error, "cannot delete an unused tenant directory");
            }
        }
    }
}
