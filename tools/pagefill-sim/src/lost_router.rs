//! Writes whose router is lost while they wait, each followed at once by reads that must settle it.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    network::LinkFault,
    random::{choose, draw_duration},
    restart::Stop,
    transaction::{MAX_THINK_TIME, Style},
    workload::Tenant,
};

const ROUND_COUNT: usize = 4;
/// About the time in which an unhindered write commits.
const SHORT_DELAY: Duration = Duration::from_millis(10);
/// Longer than a router waits for an owner.
const CUTOFF_DURATION: Duration = Duration::from_secs(20);

impl Cluster {
    /// Kills the router, or cuts it off until it reports an unknown outcome. The owner's messages may
    /// be delayed from just before, so that its peers answer reads while it has unannounced commits.
    async fn lose_router(self: &Arc<Self>, router_index: usize, owner_index: usize) {
        sleep(choose(&[SHORT_DELAY, MAX_THINK_TIME]).mul_f64(fastrand::f64())).await;
        if fastrand::bool() {
            let is_affected = |source, _| source == owner_index;
            self.impair_links(LinkFault::Blocked, MAX_THINK_TIME, is_affected);
            sleep(draw_duration(SHORT_DELAY)).await;
        }
        if fastrand::usize(..4) > 0 {
            (self.restart_server(router_index, Stop::Kill, Duration::from_secs(3))).await;
        } else {
            self.isolate_host(router_index, CUTOFF_DURATION);
            sleep(CUTOFF_DURATION).await;
        }
    }

    async fn write_then_read(&self, tenant: &Tenant, router_index: usize) -> Result<()> {
        let router = (self.find_server(router_index)).context("the router is down")?;
        sleep(draw_duration(SHORT_DELAY / 2)).await;
        tenant.run_transaction(&router, true, Style::Batch).await;
        let servers = self.list_servers();
        let read = |server| tenant.run_transaction(server, false, Style::Batch);
        join_all(servers.iter().map(read)).await;
        Ok(())
    }

    /// The owner reaches only the router, so its peers confirm reads while it could commit the write.
    async fn lose_router_of_unannounced_write(
        self: &Arc<Self>,
        tenant: &Tenant,
        router_index: usize,
        owner_index: usize,
    ) -> Result<()> {
        let is_affected =
            |source, destination| source == owner_index && destination != router_index;
        self.impair_links(LinkFault::Blocked, MAX_THINK_TIME, is_affected);
        let kill_router = async {
            sleep(2 * SHORT_DELAY + draw_duration(SHORT_DELAY)).await;
            (self.restart_server(router_index, Stop::Kill, Duration::from_secs(3))).await
        };
        tokio::join!(biased; self.write_then_read(tenant, router_index), kill_router).0
    }

    /// Each write waits on a slow link or for the write lock, or both.
    pub async fn run_lost_routers(self: &Arc<Self>) -> Result<()> {
        for _ in 0..ROUND_COUNT {
            let (tenant, owner_index, _) = self.settle_tenant().await?;
            let members = self.find_members(&tenant.name).await;
            let owner = (self.find_server(owner_index)).context("the owner is down")?;
            let host_count = self.hosts.len();
            let outsider_index = (0..host_count).find(|index| !members.contains(&Some(*index)));
            if let Some(router_index) = outsider_index.filter(|_| fastrand::bool()) {
                (self.lose_router_of_unannounced_write(&tenant, router_index, owner_index)).await?;
                continue;
            }
            let router_index = (owner_index + fastrand::usize(1..host_count)) % host_count;
            if fastrand::bool() {
                let is_affected =
                    |source, destination| (source, destination) == (router_index, owner_index);
                self.impair_links(LinkFault::Slow, Duration::from_secs(1), is_affected);
            }
            let lock_holders = (0..choose(&[0, 1, 3]))
                .map(|_| tenant.run_transaction(&owner, true, Style::Interactive));
            let write = self.write_then_read(&tenant, router_index);
            let faults = self.lose_router(router_index, owner_index);
            tokio::join!(biased; write, join_all(lock_holders), faults).0?;
        }
        Ok(())
    }
}
