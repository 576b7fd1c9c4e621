//! The tenants whose replicated groups may name a process of this server.
//!
//! Such a tenant depends on this disk even if the log holds none of its entries. If all members of
//! its group restart, only their logs show that the group must be replaced. A record is a hint: no
//! commit waits for it, and the bucket decides whether it still applies.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use pagefill_format::{Epoch, Ownership, TenantName};

use super::{WriteAheadLog, file::Run};
use crate::replication::Replication;

#[derive(Default)]
pub(super) struct Memberships {
    /// The last replicated epoch that names this process, or that its seal would begin.
    pub epochs: BTreeMap<TenantName, Epoch>,
    /// The tenants in the log of earlier processes, until their groups name none of those.
    pub recovered: BTreeSet<TenantName>,
    /// The tenants that the next batch names.
    pub queue: BTreeSet<TenantName>,
}

/// Returns a run without entries for each of `tenants` that has none in `runs`.
pub(super) fn create_records<'a>(
    tenants: impl IntoIterator<Item = &'a TenantName>,
    runs: &BTreeMap<TenantName, Run>,
) -> Vec<Run> {
    let create_record = |tenant: &TenantName| Run {
        tenant: tenant.clone(),
        epoch: Epoch::ZERO,
        first_index: 0,
        entries: Vec::new(),
    };
    let tenants = tenants.into_iter();
    (tenants.filter(|tenant| !runs.contains_key(*tenant)))
        .map(create_record)
        .collect()
}

impl WriteAheadLog {
    /// Logs in the background that this process is a member of the replicated `epoch`, or may become one.
    pub fn record_membership(&self, tenant: &TenantName, epoch: Epoch) {
        let memberships = &mut self.state.lock().memberships;
        match memberships.epochs.get_mut(tenant) {
            Some(last_epoch) => *last_epoch = epoch.max(*last_epoch),
            None => {
                memberships.epochs.insert(tenant.clone(), epoch);
                memberships.queue.insert(tenant.clone());
                self.batch_due.notify_one();
            }
        }
    }

    /// Forgets the memberships in epochs before `get_current_epoch`, which is called without a lock.
    pub(super) fn remove_ended_memberships(
        &self,
        get_current_epoch: impl Fn(&TenantName) -> Epoch,
    ) {
        let mut ended = self.state.lock().memberships.epochs.clone();
        ended.retain(|tenant, epoch| *epoch < get_current_epoch(tenant));
        let epochs = &mut self.state.lock().memberships.epochs;
        epochs.retain(|tenant, epoch| ended.get(tenant) != Some(epoch));
    }

    /// Returns the tenants whose groups may still name an earlier process of this server.
    pub fn list_recovered_tenants(&self) -> Vec<TenantName> {
        Vec::from_iter(self.state.lock().memberships.recovered.iter().cloned())
    }

    pub fn remove_recovered_tenant(&self, tenant: &TenantName) {
        self.state.lock().memberships.recovered.remove(tenant);
    }
}

impl Replication {
    /// Returns the tenant's group according to the newest route that this server knows.
    pub fn find_known_group(&self, tenant: &TenantName) -> Option<Arc<Ownership>> {
        self.routes.get_route(tenant)?.ownership
    }
}
