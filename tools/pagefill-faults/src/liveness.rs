//! The bounds to which memory, descriptors and the bucket must return once faults have stopped.

use anyhow::{Context, Result, ensure};
use pagefill_testkit::{Server, wait_until};
use procfs::process::Process;

use crate::{
    deployment::Deployment, fault_timeline::Group, report::SharedReport, workload::RECOVERY_TIMEOUT,
};

/// For a server of a few tenants with 30 MB in all.
const MAX_MEMORY_MIB: u64 = 512;
const MAX_DESCRIPTOR_COUNT: u64 = 2000;
/// The manifest, the boot pack, the layers and the log tail of a tenant that retains nothing. One
/// seal for each epoch comes on top.
const MAX_OBJECT_COUNT: u64 = 64;

/// What a server's process uses.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub anonymous_bytes: u64,
    pub peak_resident_bytes: u64,
    pub descriptor_count: u64,
    pub cpu_seconds: f64,
}

impl Usage {
    pub fn measure(server: &Server) -> Result<Self> {
        let process = Process::new(server.process()?.id() as i32)?;
        let (status, statistics) = (process.status()?, process.stat()?);
        Ok(Self {
            anonymous_bytes: status.rssanon.context("no RssAnon in the process status")? * 1024,
            peak_resident_bytes: status.vmhwm.context("no VmHWM in the process status")? * 1024,
            descriptor_count: process.fd_count()? as u64,
            cpu_seconds: (statistics.utime + statistics.stime) as f64
                / procfs::ticks_per_second() as f64,
        })
    }
}

/// Waits until every server is within its bounds on memory and descriptors.
pub async fn check_usage(deployment: &Deployment, report: &SharedReport) -> Result<()> {
    wait_until(
        "memory and descriptors are within their bounds",
        RECOVERY_TIMEOUT,
        || async {
            for server in &deployment.servers {
                let usage = Usage::measure(server)?;
                let mut report = report.lock();
                report.add_sample("memory_after_recovery_mib", usage.anonymous_bytes >> 20);
                report.add_sample("descriptors_after_recovery_count", usage.descriptor_count);
                ensure!(
                    usage.anonymous_bytes >> 20 <= MAX_MEMORY_MIB
                        && usage.descriptor_count <= MAX_DESCRIPTOR_COUNT,
                    "{} has {usage:?}",
                    server.node_id
                );
            }
            Ok(Some(()))
        },
    )
    .await
}

/// Waits until a tenant under writes has a group of three that commits at the tenant's level, and
/// returns it. A smaller deployment, or a release without levels, has no such groups.
pub(crate) async fn check_group(deployment: &Deployment, tenant: &str) -> Result<Option<Group>> {
    wait_until(
        &format!("{tenant} has a whole group"),
        RECOVERY_TIMEOUT,
        || async {
            let status = deployment.get_status(tenant).await?;
            let Some(level) = status
                .durability
                .as_deref()
                .filter(|_| deployment.servers.len() >= 3)
            else {
                return Ok(Some(None));
            };
            // A commit that is not in the bucket shows that every member is the running process.
            let is_at_level = match level {
                "replicated" => status.is_replicating && status.stored_txid < Some(status.txid),
                _ => !status.is_replicating,
            };
            ensure!(status.witness.is_some() && is_at_level, "{status:?}");
            let indexes = deployment
                .find_member_indexes(&status)
                .into_iter()
                .flatten();
            Ok(Some(Vec::from_iter(indexes).try_into().ok()))
        },
    )
    .await
}

/// Waits until the servers, with no admin action, have collected an idle tenant that retains nothing.
pub async fn check_object_count(
    deployment: &Deployment,
    tenant: &str,
    report: &SharedReport,
) -> Result<()> {
    wait_until(
        &format!("the objects of {tenant} are collected"),
        RECOVERY_TIMEOUT,
        || async {
            let object_count = deployment.list_objects(&format!("/{tenant}/")).await?.len() as u64;
            let epoch = deployment.get_status(tenant).await?.epoch;
            ensure!(
                object_count <= epoch + MAX_OBJECT_COUNT,
                "{object_count} objects remain in epoch {epoch}"
            );
            report.lock().add_sample(
                "objects_besides_seals_count",
                object_count.saturating_sub(epoch),
            );
            Ok(Some(()))
        },
    )
    .await
}

/// Deletes a tenant that retains nothing and has no fork, and waits until its layers are gone.
pub async fn check_deletion_frees_objects(deployment: &Deployment, tenant: &str) -> Result<()> {
    deployment.servers[0].admin().delete_tenant(tenant).await?;
    wait_until(
        &format!("the layers of the deleted {tenant} are gone"),
        RECOVERY_TIMEOUT,
        || async {
            let layers = deployment
                .list_objects(&format!("/{tenant}/layers/"))
                .await?;
            ensure!(layers.is_empty(), "{} remain", layers.len());
            Ok(Some(()))
        },
    )
    .await
}
