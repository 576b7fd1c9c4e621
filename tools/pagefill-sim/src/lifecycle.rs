//! Imports, restores, forks and deletions, which run beside the traffic and the faults.

use std::{
    fs,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use pagefill_cluster::{ErrorKind, Operation};
use pagefill_format::{TenantName, Txid};
use pagefill_storage::{
    RestoreTarget, StorageError, fork_tenant, import_database, restore_database,
};
use pagefill_store::Store;
use tokio::time::sleep;

use crate::{
    attribution::{
        Cause, begin_fault, check_backup_error, check_command_error, has_deferred_error,
    },
    checker::{self, Contents, Outcome, check_history},
    cluster::Cluster,
    database::{generate_database, read_database},
    process::get_time,
    random::{choose, draw_chance, draw_duration},
    restart::Stop,
    trace::record_event,
    transaction::Style,
    workload::{Tenant, advance_counter},
};

/// A large tenant costs as much as ten schedules.
const LARGE_TENANT_PROBABILITY: f64 = 0.01;
const MAX_RESTORE_POINT_AGE: Duration = Duration::from_secs(15);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A restore by timestamp is exact to within this, whatever the servers' wall clocks show.
const TIMESTAMP_TOLERANCE: Duration = Duration::from_secs(3);

/// Checks a deleted tenant against `contents`, which were read just before its deletion. A request
/// that ended later may have run in this tenant or in the next of its name.
pub fn check_deleted_history(tenant: &Tenant, contents: &Contents) -> Result<()> {
    let mut history = tenant.history.lock().clone();
    for operation in &mut history {
        if Some(operation.end) > *tenant.deletion_start.lock()
            && matches!(
                operation.outcome,
                Outcome::Succeeded(_) | Outcome::Restored(_)
            )
        {
            operation.outcome = Outcome::PENDING;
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
        let report =
            import_database(&self.connect_reliable_store(), &name, &path, &|_, _| {}).await;
        let page_count = report.context("import failed")?.page_count;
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

    /// Restores the latest state, as soon as a replicated tenant has shipped its commits.
    pub async fn restore_latest(&self, name: &TenantName) -> Result<(PathBuf, Txid)> {
        let restored = self.try_restore_latest(name).await?;
        restored
            .with_context(|| format!("no progress: {name} has an unshipped tail after the faults"))
    }

    /// Like `restore_latest`, but returns `None` once no recent fault explains the wait. The audit
    /// then requires that the tail is lost.
    pub async fn try_restore_latest(&self, name: &TenantName) -> Result<Option<(PathBuf, Txid)>> {
        let store = self.connect_reliable_store();
        loop {
            let started_at = get_time();
            match self
                .restore_tenant(&store, name, RestoreTarget::Latest)
                .await
            {
                Err(error @ StorageError::UnshippedTail { .. }) => {
                    check_backup_error(&"restore", started_at, &error);
                    if has_deferred_error(name) {
                        return Ok(None);
                    }
                    // Any operation opens the tenant, whose members may all have restarted.
                    self.force_maintenance(name.clone(), &[Operation::ResumeFill])
                        .await;
                    sleep(RETRY_DELAY).await
                }
                result => {
                    return result
                        .map(Some)
                        .with_context(|| format!("restore failed for {name}"));
                }
            }
        }
    }

    pub async fn read_backup(&self, name: &TenantName) -> Result<Contents> {
        read_database(&self.restore_latest(name).await?.0)
    }

    /// A restore is a read of the whole tenant. A later one to the same txid is identical or refused.
    pub async fn run_restore(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        let Some(_backup) = tenant.lock_backup().await else {
            return Ok(());
        };
        let start = advance_counter();
        let restore = async |target| {
            let started_at = get_time();
            let result = self
                .restore_tenant(&self.connect_faulty_store(), &tenant.name, target)
                .await;
            match &result {
                Ok(_) => {}
                Err(StorageError::NoRestorePoint { .. })
                    if target != RestoreTarget::Latest && self.get_retention() < get_time() => {}
                Err(error) => check_backup_error(&target, started_at, error),
            }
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

    /// A restore to a time holds the writes acknowledged before it, and none that began after it.
    pub async fn run_timestamp_restore(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        let Some(_backup) = tenant.lock_backup().await else {
            return Ok(());
        };
        let start = advance_counter();
        sleep(TIMESTAMP_TOLERANCE).await;
        let (target, target_age) = (
            RestoreTarget::Timestamp(SystemTime::now()),
            get_time() - tenant.created_at,
        );
        sleep(TIMESTAMP_TOLERANCE).await;
        let end = advance_counter();
        sleep(MAX_RESTORE_POINT_AGE.mul_f64(fastrand::f64())).await;
        let (store, started_at) = (self.connect_reliable_store(), get_time());
        let restored = self.restore_tenant(&store, &tenant.name, target).await;
        if let Err(error @ StorageError::UnshippedTail { .. }) = &restored {
            check_backup_error(&target, started_at, error);
            return Ok(());
        }
        let (path, txid) = restored.with_context(|| {
            format!(
                "lost restore point: {} to {target}, {target_age:?} after its creation",
                tenant.name
            )
        })?;
        record_event(
            "tenant restore by timestamp",
            format_args!("{} to {target}: {txid}", tenant.name),
        );
        let contents = read_database(&path)?;
        ensure!(
            contents.write_ids.iter().all(|id| *id < end as i64),
            "wrong restore point: {} at {target} has a write that began after #{end}",
            tenant.name
        );
        // It has no end, since a write that it holds may have become durable only later.
        tenant.record_full_read(start, u64::MAX, &contents);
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
        let started_at = get_time();
        match fork_tenant(&store, &source.name, &name, RestoreTarget::Latest).await {
            Ok(_) => {
                record_event("tenant fork", format_args!("{name} of {}", source.name));
                let (end, contents) = (advance_counter(), self.read_backup(&name).await?);
                source.record_full_read(start, end, &contents);
                self.tenants
                    .lock()
                    .push(Tenant::new(name, contents, source.is_large));
            }
            Err(error) => {
                record_event("tenant fork failed", format_args!("{error}"));
                check_backup_error(&"fork", started_at, &error);
            }
        }
        Ok(())
    }

    pub async fn delete_tenant(&self, name: &TenantName) -> Result<()> {
        let mut may_be_deleted = false;
        loop {
            sleep(RETRY_DELAY).await;
            let Some(server) = self.find_server(self.draw_host_index()) else {
                continue;
            };
            let (name, started_at) = (name.clone(), get_time());
            let fault = begin_fault(Cause::Replacement);
            let result = server
                .run(|node| async move { node.tenants.delete_tenant(&name).await })
                .await;
            drop(fault);
            match result {
                Some(Ok(())) => return Ok(()),
                Some(Err(error)) if error.kind == ErrorKind::TenantNotFound => {
                    ensure!(may_be_deleted, "failed deletion was applied: {error}");
                    return Ok(());
                }
                Some(Err(error)) => {
                    check_command_error(&"deletion", started_at, &error);
                    may_be_deleted |= error.kind == ErrorKind::OutcomeUnknown;
                }
                None => may_be_deleted = true,
            }
        }
    }

    /// Deletes `tenant` while its requests are in flight, and returns the contents that it had
    /// just before. Returns `None` if another deletion was first, or if its tail is lost.
    async fn run_deletion(&self, tenant: &Arc<Tenant>) -> Result<Option<Contents>> {
        if !tenant.begin_deletion().await {
            return Ok(None);
        }
        let Some((path, _)) = self.try_restore_latest(&tenant.name).await? else {
            *tenant.deletion_start.lock() = None;
            return Ok(None);
        };
        let contents = read_database(&path)?;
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
        let is_pending = |operation: &&checker::Operation| {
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
        if self.is_replicated {
            self.change_level(tenant.name.clone()).await;
        }
        Ok(())
    }

    /// Pauses a router that has forwarded a write, kills the owner, and replaces the tenant.
    /// The router then retries a write that may have been applied in the deleted tenant.
    pub async fn run_replacement_during_retry(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        let (Some(owner_index), _) = self.find_roles(&tenant.name).await else {
            return Ok(());
        };
        let router = self.find_server((owner_index + 1) % self.hosts.len());
        let Some(router) = router.filter(|_| !tenant.is_deleted()) else {
            return Ok(());
        };
        let replace = async {
            sleep(draw_duration(Duration::from_millis(20))).await;
            router
                .process
                .pause(Duration::from_secs(fastrand::u64(2..10)));
            sleep(draw_duration(Duration::from_millis(50))).await;
            self.restart_server(owner_index, Stop::Kill, RETRY_DELAY)
                .await;
            self.clone().run_replacement(tenant.clone()).await
        };
        tokio::join!(biased; tenant.run_transaction(&router, true, Style::Batch), replace).1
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
