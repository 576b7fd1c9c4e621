//! What must hold once the faults have ended.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use pagefill_cluster::{Operation, TenantState, TenantStatus};
use pagefill_storage::{RestoreTarget, restore_database, verify_tenant};
use tokio::time::{sleep, timeout};

use crate::{
    checker::{Rows, check_history},
    cluster::{Cluster, Server},
    workload::{Tenant, check_payload},
};

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);
const FILL_TIMEOUT: Duration = Duration::from_secs(90);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Every server must take a write and a read.
async fn check_progress(cluster: &Cluster, tenant: &Tenant) -> Result<()> {
    for host_index in 0..cluster.hosts.len() {
        let server = cluster
            .find_server(host_index)
            .expect("every server has restarted");
        for is_write in [true, false] {
            let retry = async {
                while !tenant.run_transaction(&server, is_write).await {
                    sleep(RETRY_DELAY).await;
                }
            };
            timeout(PROGRESS_TIMEOUT, retry).await.ok().with_context(|| {
                format!("no progress: host {host_index} served no request (is_write {is_write}) in {PROGRESS_TIMEOUT:?}")
            })?;
        }
    }
    Ok(())
}

/// Resumes the fill and checkpoints. Returns the status if no commit or takeover came in between.
async fn checkpoint_tenant(server: &Server, tenant: &Tenant) -> Option<TenantStatus> {
    let name = tenant.name.clone();
    let status = server.run(|node| async move {
        node.run_operation(&name, Operation::ResumeFill)
            .await
            .ok()?;
        let before = node.get_tenant_status(&name).await.ok()?;
        node.run_operation(&name, Operation::Checkpoint)
            .await
            .ok()?;
        let after = node.get_tenant_status(&name).await.ok()?;
        ((before.epoch, before.txid) == (after.epoch, after.txid)).then_some(after)
    });
    status.await?
}

/// Waits for the fill, and restores the tenant to `path`. The two files must be identical.
async fn compare_fill_with_restore(cluster: &Cluster, tenant: &Tenant, path: &Path) -> Result<()> {
    let server = cluster.find_server(0).expect("every server has restarted");
    let store = cluster.connect_store(None, Default::default());
    loop {
        let status = checkpoint_tenant(&server, tenant).await;
        if let Some(TenantStatus {
            state: TenantState::Complete,
            database_path: Some(filled_path),
            txid,
            ..
        }) = status
        {
            let filled = std::fs::read(filled_path)?;
            let report = restore_database(
                &store,
                &tenant.name,
                path,
                RestoreTarget::Latest,
                &|_, _| {},
            )
            .await;
            // A write with an unknown outcome may still commit.
            if report.context("restore failed")?.txid == txid {
                let restored = std::fs::read(path)?;
                ensure!(
                    filled == restored,
                    "filled file differs from the restore: lengths {} and {}, first difference at {:?}",
                    filled.len(),
                    restored.len(),
                    filled
                        .iter()
                        .zip(&restored)
                        .position(|(left, right)| left != right)
                );
                verify_tenant(&store, &tenant.name, &|_, _| {})
                    .await
                    .context("verify failed")?;
                return Ok(());
            }
            std::fs::remove_file(path)?;
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Reads the restored database with stock SQLite, and checks the history against it.
fn check_database(tenant: &Tenant, path: &Path) -> Result<()> {
    let connection = rusqlite::Connection::open(path)?;
    let integrity: String = connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
    ensure!(integrity == "ok", "corrupt database: {integrity}");
    let applied_ids: Vec<_> = connection
        .prepare("SELECT id FROM writes ORDER BY sequence")?
        .query_map([], |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    let rows: Rows = connection
        .prepare("SELECT key, writer, payload FROM items")?
        .query_map([], |row| {
            let (key, writer) = (row.get(0)?, row.get(1)?);
            check_payload(key, writer, row.get_ref(2)?.as_blob()?);
            Ok((key, writer))
        })?
        .collect::<Result<_, _>>()?;
    check_history(
        &tenant.history.lock(),
        &tenant.preloaded,
        &applied_ids,
        &rows,
    )
}

pub async fn audit_tenant(cluster: &Cluster, tenant: &Tenant) -> Result<()> {
    check_progress(cluster, tenant).await?;
    let path = cluster.directory.join(format!("{}.restored", tenant.name));
    let comparison = timeout(
        FILL_TIMEOUT,
        compare_fill_with_restore(cluster, tenant, &path),
    )
    .await;
    comparison
        .ok()
        .with_context(|| format!("no progress: the fill did not end in {FILL_TIMEOUT:?}"))??;
    check_database(tenant, &path)
}
