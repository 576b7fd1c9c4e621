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
    checker::{Contents, Operation, Outcome, check_history},
    cluster::Cluster,
    database::{generate_database, read_database},
    random::{choose, draw_chance},
    trace::record_event,
    workload::{Tenant, advance_counter},
};

/// A large tenant costs as much as ten schedules.
const LARGE_TENANT_PROBABILITY: f64 = 0.01;
const MAX_RESTORE_POINT_AGE: Duration = Duration::from_secs(15);
/// A server cancels a creation that its wall clock shows to have been pending this long.
const CREATION_TIMEOUT_MS: i64 = 24 * 3600 * 1000;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Checks a deleted tenant against `contents`, which were read just before its deletion. A request
/// that ended later may have run in this tenant or in the next of its name.
pub fn check_deleted_history(tenant: &Tenant, contents: &Contents) -> Result<()> {
    let mut history = tenant.history.lock().clone();
    for operation in &mut history {
        if Some(&operation.end) > tenant.deletion_start.get()
            && matches!(operation.outcome, Outcome::Succeeded(_))
        {
            operation.outcome = Outcome::Unknown;
        }
    }
    check_history(&history, &tenant.initial_contents, contents)
        .with_context(|| format!("before the deletion of {}", tenant.name))
}

impl Cluster {
    fn create_file_path(&self) -> PathBuf {
        self.directory.join(format!("{}.sqlite", advance_counter()))
    }

    /// Returns a client of the bucket that meets the faults of a random host.
    fn connect_faulty_store(&self) -> Store {
        self.connect_store(Some(self.draw_host_index()), Default::default())
    }

    /// Imports a random database as `name`, and adds it to the tenants that clients use.
    pub async fn import_tenant(&self, name: TenantName) -> Result<Arc<Tenant>> {
        let (row_count, is_large) = (
            choose(&[20, 300, 300, 1500]),
            draw_chance(LARGE_TENANT_PROBABILITY) && !self.has_tiny_page_memory(),
        );
        let tenant = self.import_rows(name, row_count, is_large).await?;
        self.tenants.lock().push(tenant.clone());
        Ok(tenant)
    }

    pub async fn import_rows(
        &self,
        name: TenantName,
        row_count: i64,
        is_large: bool,
    ) -> Result<Arc<Tenant>> {
        let path = self.create_file_path();
        let contents = generate_database(&path, advance_counter() as i64, row_count, is_large)?;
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
        Ok(Tenant::new(name, contents, is_large))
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
        let Some(_backup) = tenant.lock_backup().await else {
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
        let Some(_backup) = source.lock_backup().await else {
            return Ok(());
        };
        let start = advance_counter();
        let (name, store) = (
            format!("fork-{start}").parse()?,
            self.connect_faulty_store(),
        );
        self.fork_sources.lock().insert(source.name.clone());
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
                Some(Err(error)) if error.kind == ErrorKind::TenantNotFound => {
                    return Ok(());
                }
                Some(Err(error)) if error.kind == ErrorKind::Internal => {
                    bail!("deletion failed: {error}")
                }
                _ => {}
            }
        }
    }

    /// Deletes `tenant` while its requests are in flight, and returns the contents that it had
    /// just before. Returns `None` if another deletion was first.
    async fn run_deletion(&self, tenant: &Arc<Tenant>) -> Result<Option<Contents>> {
        if !tenant.begin_deletion().await {
            return Ok(None);
        }
        let contents = self.read_backup(&tenant.name).await?;
        record_event("tenant deletion", format_args!("{}", tenant.name));
        self.delete_tenant(&tenant.name).await?;
        if let Some(server) = self.find_server(self.draw_host_index()) {
            tenant.check_absence(&server).await?;
        }
        self.deleted_tenants
            .lock()
            .push((tenant.clone(), contents.clone()));
        Ok(Some(contents))
    }

    fn forget_tenant(&self, tenant: &Arc<Tenant>) {
        self.tenants
            .lock()
            .retain(|other| !Arc::ptr_eq(other, tenant));
    }

    /// Deletes the tenant, and imports other data under its name.
    pub async fn run_replacement(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        let Some(contents) = self.run_deletion(&tenant).await? else {
            return Ok(());
        };
        // A write in flight may run in the new tenant, unless it has run in the deleted one.
        let is_pending = |operation: &&Operation| {
            operation.end == u64::MAX
                && (operation.write.as_ref())
                    .is_some_and(|write| !contents.write_ids.contains(&write.id))
        };
        let pending: Vec<_> = tenant
            .history
            .lock()
            .iter()
            .filter(is_pending)
            .cloned()
            .collect();
        let successor = self.import_tenant(tenant.name.clone()).await?;
        successor.history.lock().extend(pending);
        self.forget_tenant(&tenant);
        Ok(())
    }

    /// Forks the tenant and deletes it, so that the fork alone keeps its layers from collection.
    pub async fn run_fork_and_deletion(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        self.clone().run_fork(tenant.clone()).await?;
        let live_count = self
            .tenants
            .lock()
            .iter()
            .filter(|tenant| !tenant.is_deleted())
            .count();
        if live_count > 1
            && self.run_deletion(&tenant).await?.is_some()
            && self.tenants.lock().len() > 1
        {
            self.forget_tenant(&tenant);
        }
        Ok(())
    }
}
