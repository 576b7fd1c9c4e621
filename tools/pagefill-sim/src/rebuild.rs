//! Disk losses while a replicated group is being rebuilt, and right after that.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{
    attribution::{Cause, begin_fault},
    cluster::Cluster,
    disk::Image,
    liveness::check_recovery,
    random::{choose, draw_duration},
    trace::record_event,
    transaction::Style,
};

/// A group is replaced within this time once three racks are up, with or without requests.
const MAX_REBUILD_TIME: Duration = Duration::from_secs(7);
const MAX_DOWNTIME: Duration = Duration::from_secs(3);

impl Cluster {
    /// Stops a host, whose connections close or go silent, and restarts it on an empty disk.
    async fn lose_disk(self: &Arc<Self>, host_index: usize) {
        let (_fault, downtime) = (begin_fault(Cause::ServerStop), draw_duration(MAX_DOWNTIME));
        record_event(
            "disk loss",
            format_args!("host {host_index} for {downtime:?}"),
        );
        let server = self.find_server(host_index).expect("the host is running");
        server.process.kill();
        if fastrand::bool() {
            self.isolate_host(host_index, downtime);
        }
        sleep(downtime).await;
        self.start_server(host_index, &Image::default()).await;
    }

    /// Loses one member's disk under writes, in half of the schedules a second one during the
    /// rebuild, and two more after `MAX_REBUILD_TIME`. No commit may be lost, and no operator acts.
    pub async fn run_group_rebuild(self: &Arc<Self>) -> Result<()> {
        let (tenant, ..) = self.settle_tenant().await?;
        // After a planned move, the status names the standby only once it has loaded.
        let wait_for_members = async {
            loop {
                let members = self.find_members(&tenant.name).await;
                if let Some(members) = members.into_iter().collect::<Option<Vec<_>>>() {
                    return members;
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        let members = timeout(Duration::from_secs(1), wait_for_members).await;
        let mut members = members.context("a replicated tenant has no group of three")?;
        fastrand::shuffle(&mut members);
        let losses = members[..choose(&[1, 2])].iter().map(async |&host_index| {
            sleep(MAX_DOWNTIME.mul_f64(fastrand::f64())).await;
            self.lose_disk(host_index).await;
        });
        let writes = async {
            for _ in 0..fastrand::usize(..20) {
                sleep(Duration::from_millis(fastrand::u64(..400))).await;
                if let Some(server) = self.find_server(self.draw_host_index()) {
                    tenant.run_transaction(&server, true, Style::Batch).await;
                }
            }
        };
        tokio::join!(biased; join_all(losses), writes);
        let tenants = std::slice::from_ref(&tenant);
        sleep(MAX_REBUILD_TIME).await;
        if fastrand::bool() {
            // These commits are only in the write-ahead logs when the next disks are lost.
            check_recovery(&self.list_servers(), tenants).await?;
        }
        join_all(
            members[1..]
                .iter()
                .map(|&host_index| self.lose_disk(host_index)),
        )
        .await;
        let result = check_recovery(&self.list_servers(), tenants).await;
        result.with_context(|| format!("after hosts {members:?} lost their disks in turn"))
    }
}
