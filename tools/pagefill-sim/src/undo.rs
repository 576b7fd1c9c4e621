//! Restores in place and undeletions, as operations in a tenant's history.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result};
use pagefill_cluster::ErrorKind;
use pagefill_storage::{RestoreTarget, TenantBucket};
use pagefill_store::Priority;
use tokio::time::sleep;

use crate::{
    attribution::{Cause, begin_fault, check_command_error},
    checker::{Contents, Observation, Operation, Outcome, Write, WriteId},
    cluster::Cluster,
    database::read_database,
    process::get_time,
    random::draw_duration,
    trace::record_event,
    workload::{Tenant, advance_counter},
};

const MAX_DELAY: Duration = Duration::from_secs(10);
/// No row has this key, so a restore in place observes nothing.
const UNUSED_KEY: i64 = -1;

impl Cluster {
    /// Reads the tenant's backup, and later makes that state the current one, as a write.
    pub async fn run_restore_in_place(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        let Some(_backup) = tenant.lock_backup().await else {
            return Ok(());
        };
        let Some((path, txid)) = self.try_restore_latest(&tenant.name).await? else {
            return Ok(());
        };
        let contents = read_database(&path)?;
        sleep(draw_duration(MAX_DELAY)).await;
        let (start, name) = (advance_counter(), tenant.name.clone());
        let Some(server) = self.find_server(self.draw_host_index()) else {
            return Ok(());
        };
        let id = start as WriteId;
        // The target identifies the restore in the manifest.
        if *tenant.restore_ids.lock().entry(txid).or_insert(id) != id {
            return Ok(());
        }
        record_event(
            "restore in place sent",
            format_args!("{name} #{id} to txid {txid}"),
        );
        let (target, started_at) = (RestoreTarget::Txid(txid), get_time());
        let fault = begin_fault(Cause::Replacement);
        let result = server
            .run(|node| async move { node.tenants.restore_tenant(&name, target).await })
            .await;
        drop(fault);
        if let Some(Err(error)) = &result {
            check_command_error(&"restore in place", started_at, error);
        }
        let keys = UNUSED_KEY..=UNUSED_KEY;
        let (kind, outcome) = match &result {
            Some(Ok(_)) => {
                let observation = Observation {
                    keys: keys.clone(),
                    rows: Default::default(),
                    latest_write_id: None,
                };
                ("succeeded", Outcome::Succeeded(observation))
            }
            Some(Err(error)) if error.kind != ErrorKind::OutcomeUnknown => {
                ("failed", Outcome::Failed)
            }
            _ => (
                "unknown",
                Outcome::Unknown {
                    settled_from: Some(advance_counter()),
                },
            ),
        };
        record_event(
            &format!("restore in place {kind}"),
            format_args!("{} #{id} {result:?}", tenant.name),
        );
        let write = Write {
            id,
            keys,
            is_deletion: true,
            restored: Some(contents.into()),
        };
        tenant.history.lock().push(Operation {
            start,
            end: advance_counter(),
            write: Some(write),
            outcome,
        });
        Ok(())
    }

    /// Deletes the tenant under its traffic, and brings it back. No acknowledged write may be missing.
    pub async fn run_undeletion(self: Arc<Self>, tenant: Arc<Tenant>) -> Result<()> {
        let _backup = tenant.backup_lock.write().await;
        tenant.may_be_absent.store(true, Relaxed);
        self.delete_tenant(&tenant.name).await?;
        loop {
            sleep(draw_duration(MAX_DELAY)).await;
            let Some(server) = self.find_server(self.draw_host_index()) else {
                continue;
            };
            let (name, started_at) = (tenant.name.clone(), get_time());
            let result = server
                .run(|node| async move { node.tenants.undelete_tenant(&name, None).await })
                .await;
            record_event("undeletion", format_args!("{} {result:?}", tenant.name));
            match result.map(|result| result.map_err(|error| (error.kind, error))) {
                Some(Ok(_) | Err((ErrorKind::TenantExists, _))) => return Ok(()),
                Some(Err((_, error))) => check_command_error(&"undeletion", started_at, &error),
                None => {}
            }
        }
    }

    /// Returns `last`, the final contents, with every write that was ever applied: also the
    /// restores in place, and the writes that they undid.
    pub async fn add_undone_writes(&self, tenant: &Tenant, last: Contents) -> Result<Contents> {
        if tenant.restore_ids.lock().is_empty() {
            return Ok(last);
        }
        let store = self.connect_reliable_store();
        let bucket = TenantBucket::new(&store, &tenant.name);
        let (manifest, _) = bucket.read_active_manifest(Priority::Commit).await?;
        let mut write_ids = tenant.initial_contents.write_ids.clone();
        let mut base_ids = write_ids.clone();
        let list_later_ids = |contents: &Contents, base_ids: &[WriteId]| {
            let later_ids = contents.write_ids.strip_prefix(base_ids).map(<[_]>::to_vec);
            later_ids.context("wrong restore in place: later states do not descend from its target")
        };
        for point in &manifest.restore_points {
            // An undeletion keeps the txid.
            let Some(discontinuity) = point
                .discontinuity
                .filter(|source| source.source_txid != point.txid)
            else {
                continue;
            };
            let id = tenant
                .restore_ids
                .lock()
                .get(&discontinuity.source_txid)
                .copied();
            let id = id.with_context(|| format!("no restore was sent for {discontinuity:?}"))?;
            let previous = RestoreTarget::Txid(point.txid.checked_sub(1).unwrap_or_default());
            let restored = self.restore_tenant(&store, &tenant.name, previous).await;
            let (path, _) = restored.context("a restore in place cannot be undone")?;
            write_ids.extend(list_later_ids(&read_database(&path)?, &base_ids)?);
            write_ids.push(id);
            let history = tenant.history.lock();
            let write = history
                .iter()
                .flat_map(|operation| &operation.write)
                .find(|write| write.id == id);
            let contents = write.and_then(|write| write.restored.as_ref());
            base_ids.clone_from(&contents.expect("the history has every restore").write_ids);
        }
        write_ids.extend(list_later_ids(&last, &base_ids)?);
        Ok(Contents { write_ids, ..last })
    }
}
