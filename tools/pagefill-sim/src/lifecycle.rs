//! Imports, restores, forks and deletions, which run beside the traffic and the faults.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use pagefill_cluster::ErrorKind;
use pagefill_format::{TenantName, Txid};
use pagefill_storage::{
    RestoreTarget, StorageError, fork_tenant, import_database, restore_database,
};
use pagefill_store::Store;
use tokio::time::sleep;

use crate::{
    checker::{Contents, check_history},
    cluster::Cluster,
    database::{generate_database, read_database},
    random::draw_chance,
    trace::record_event,
    workload::{Tenant, advance_counter},
};

/// A large tenant costs as much as ten schedules.
const LARGE_TENANT_PROBABILITY: f64 = 0.01;
const MAX_RESTORE_POINT_AGE: Duration = Duration::from_secs(15);
/// A server cancels a creation that its wall clock shows to have been pending this long.
const CREATION_TIMEOUT_MS: i64 = 24 * 3600 * 1000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

impl Cluster {
    fn create_file_path(&self) -> PathBuf {
        self.directory.join(format!("{}.sqlite", advance_counter()))
    }

    /// Returns a client of the bucket that meets the faults of a random host.
    fn connect_faulty_store(&self) -> Store {
        self.connect_store(Some(self.draw_host_index()), Default::default())
    }

    pub async fn import_tenant(&self, name: TenantName) -> Result<()> {
        let (path, is_large) = (
            self.create_file_path(),
            draw_chance(LARGE_TENANT_PROBABILITY),
        );
        let contents = generate_database(&path, advance_counter() as i64, is_large)?;
        let page_count = loop {
            match import_database(&self.connect_reliable_store(), &name, &path, &|_, _| {}).await {
                Err(StorageError::Superseded(_))
                    if self.max_clock_offset_ms.load(Relaxed) > CREATION_TIMEOUT_MS => {}
                report => break report.context("import failed")?.page_count,
            }
        };
        record_event(
            "tenant import",
            format_args!("{name} with {page_count} pages"),
        );
        self.tenants
            .lock()
            .push(Tenant::new(name, contents, is_large));
        Ok(())
    }

    /// Restores to a new file, and returns its path and txid.
    pub async fn restore_tenant(
        &self,
        store: &Store,
        name: &TenantName,
        target: RestoreTarget,
    ) -> Result<(PathBuf, Txid), StorageError> {
        let path = self.create_file_path();
        let report = restore_database(store, name, &path, target, &|_, _| {}).await?;
        Ok((path, report.txid))
    }

    async fn read_backup(&self, name: &TenantName) -> Result<Contents> {
        let restored = self
            .restore_tenant(&self.connect_reliable_store(), name, RestoreTarget::Latest)
            .await;
        read_database(
            &restored
                .with_context(|| format!("restore failed for {name}"))?
                .0,
        )
    }

    /// A restore is a read of the whole tenant. A later one to the same txid is identical or refused.
    pub async fn run_restore(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        let Some(_usage) = tenant.begin_usage().await else {
            return Ok(());
        };
        let start = advance_counter();
        let restore = async |target| {
            let result = self
                .restore_tenant(&self.connect_faulty_store(), &tenant.name, target)
                .await;
            let kind = if result.is_ok() {
                "tenant restore"
            } else {
                "tenant restore failed"
            };
            record_event(
                kind,
                format_args!(
                    "{} to {target}: {:?}",
                    tenant.name,
                    result.as_ref().map(|(_, txid)| txid)
                ),
            );
            result
        };
        let Ok((path, txid)) = restore(RestoreTarget::Latest).await else {
            return Ok(());
        };
        tenant.record_full_read(start, advance_counter(), &read_database(&path)?);
        sleep(MAX_RESTORE_POINT_AGE.mul_f64(fastrand::f64())).await;
        if let Ok((later_path, _)) = restore(RestoreTarget::Txid(txid)).await {
            ensure!(
                fs::read(path)? == fs::read(later_path)?,
                "restores to txid {txid} differ"
            );
        }
        Ok(())
    }

    /// A fork is a read of the whole source, and then a tenant like any other.
    pub async fn run_fork(self: Arc<Self>, source: Arc<Tenant>) -> Result<()> {
        let Some(_usage) = source.begin_usage().await else {
            return Ok(());
        };
        let start = advance_counter();
        let (name, store) = (
            format!("fork-{start}").parse()?,
            self.connect_faulty_store(),
        );
        match fork_tenant(&store, &source.name, &name, RestoreTarget::Latest).await {
            Ok(_) => {
                record_event("tenant fork", format_args!("{name} of {}", source.name));
                let (end, contents) = (advance_counter(), self.read_backup(&name).await?);
                source.record_full_read(start, end, &contents);
                self.tenants
                    .lock()
                    .push(Tenant::new(name, contents, source.is_large));
            }
            Err(error) => record_event("tenant fork failed", format_args!("{error}")),
        }
        Ok(())
    }

    async fn delete_tenant(&self, name: &TenantName) -> Result<()> {
        loop {
            sleep(RETRY_DELAY).await;
            let Some(server) = self.find_server(self.draw_host_index()) else {
                continue;
            };
            let name = name.clone();
            match server
                .run(|node| async move { node.delete_tenant(&name).await })
                .await
            {
                Some(Ok(())) => return Ok(()),
                Some(Err(error)) if error.kind == ErrorKind::TenantNotFound => return Ok(()),
                Some(Err(error)) if error.kind == ErrorKind::Internal => {
                    bail!("deletion failed: {error}")
                }
                _ => {}
            }
        }
    }

    /// Checks the tenant's history, deletes it, and imports other data under its name.
    pub async fn run_replacement(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        if !tenant.end_usage().await {
            return Ok(());
        }
        let contents = self.read_backup(&tenant.name).await?;
        check_history(&tenant.history.lock(), &tenant.initial_contents, &contents)?;
        record_event("tenant deletion", format_args!("{}", tenant.name));
        self.delete_tenant(&tenant.name).await?;
        if let Some(server) = self.find_server(self.draw_host_index()) {
            tenant.check_absence(&server).await?;
        }
        self.import_tenant(tenant.name.clone()).await?;
        self.tenants
            .lock()
            .retain(|other| !Arc::ptr_eq(other, &tenant));
        Ok(())
    }
}
