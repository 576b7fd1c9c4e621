//! What must hold once the faults have ended.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use pagefill_cluster::{Operation, TenantState, TenantStatus};
use pagefill_storage::verify_tenant;
use tokio::time::{sleep, timeout};

use crate::{
    attribution::{Cause, record_fault},
    checker::check_history,
    cluster::{Cluster, Server},
    database::read_database,
    lifecycle::check_deleted_history,
    liveness::{check_idle_resources, check_recovery},
    process::get_time,
    trace::record_event,
    workload::Tenant,
};

const FILL_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Resumes the fill and checkpoints. Returns the status of a complete file, if no commit or takeover came in between.
async fn checkpoint_tenant(server: &Server, tenant: &Tenant) -> Option<TenantStatus> {
    let name = tenant.name.clone();
    let status = server.run(|node| async move {
        node.tenants
            .run_operation(&name, Operation::ResumeFill)
            .await
            .ok()?;
        let before = node.status.get_tenant_status(&name).await.ok()?;
        (before.state == TenantState::Complete).then_some(())?;
        node.tenants
            .run_operation(&name, Operation::Checkpoint)
            .await
            .ok()?;
        let after = node.status.get_tenant_status(&name).await.ok()?;
        ((before.epoch, before.txid, before.state) == (after.epoch, after.txid, after.state))
            .then_some(after)
    });
    status.await?
}

/// Waits for the owner's fill. Its file must be identical to a restore, whose path is returned with the owner's id.
async fn compare_fill_with_restore(
    cluster: &Cluster,
    server: &Server,
    tenant: &Tenant,
) -> Result<(PathBuf, String)> {
    loop {
        if let Some(TenantStatus {
            database_path: Some(filled_path),
            owner: Some(owner),
            txid,
            ..
        }) = checkpoint_tenant(server, tenant).await
        {
            let filled = std::fs::read(filled_path)?;
            let (path, restored_txid) = cluster.restore_latest(&tenant.name).await?;
            // A write with an unknown outcome may still commit.
            if restored_txid == txid {
                let restored = std::fs::read(&path)?;
                ensure!(
                    filled == restored,
                    "filled file differs from the restore: lengths {} and {}, first difference at {:?}, on {owner}",
                    filled.len(),
                    restored.len(),
                    filled
                        .iter()
                        .zip(&restored)
                        .position(|(left, right)| left != right)
                );
                record_event(
                    "file comparison",
                    format_args!("{} on {owner}", tenant.name),
                );
                return Ok((path, owner));
            }
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Checks every tenant, and then kills one owner after another, so that the pages that each
/// standby or earlier run left on a disk are compared as well.
pub async fn audit_cluster(cluster: &Cluster, checks_resources: bool) -> Result<()> {
    let mut servers = cluster.list_servers();
    assert_eq!(
        servers.len(),
        cluster.hosts.len(),
        "a server has not restarted"
    );
    for (tenant, contents) in cluster.deleted_tenants.lock().iter() {
        check_deleted_history(tenant, contents)?;
    }
    cluster.tenants.lock().retain(|tenant| !tenant.is_deleted());
    let mut tenants = cluster.tenants.lock().clone();
    for tenant in &mut tenants {
        *tenant = cluster.accept_lost_tail(tenant.clone()).await?;
    }
    check_recovery(&servers, &tenants).await?;
    if checks_resources {
        check_idle_resources(cluster, &servers).await?;
    }
    fastrand::shuffle(&mut tenants);
    for (index, tenant) in tenants.iter().enumerate() {
        let audit = async {
            let path = loop {
                let comparison = timeout(
                    FILL_TIMEOUT,
                    compare_fill_with_restore(cluster, &servers[0], tenant),
                )
                .await;
                let (path, owner) = comparison.ok().with_context(|| {
                    format!("no progress: the fill did not end in {FILL_TIMEOUT:?}")
                })??;
                if index + 1 < tenants.len() || servers.len() == 1 {
                    break path;
                }
                servers
                    .extract_if(.., |server| server.process.name == owner)
                    .for_each(|server| server.process.kill());
                record_fault(Cause::ServerStop, get_time());
                check_recovery(&servers[..1], std::slice::from_ref(tenant)).await?;
            };
            verify_tenant(&cluster.connect_reliable_store(), &tenant.name, &|_, _| {})
                .await
                .context("verify failed")?;
            let contents = cluster
                .add_undone_writes(tenant, read_database(&path)?)
                .await?;
            check_history(&tenant.history.lock(), &tenant.initial_contents, &contents)
        };
        audit
            .await
            .map_err(|error| anyhow::anyhow!("{error:#} ({})", tenant.name))?;
    }
    Ok(())
}
