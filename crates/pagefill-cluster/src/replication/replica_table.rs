//! The tenants that this server has open.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use pagefill_format::TenantName;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    error::{ErrorKind, RequestError},
    message::route::Route,
    replication::{owner::Owner, replica::Replica},
    routing::routes::LocalRoutes,
};

#[derive(Default)]
pub(crate) struct ReplicaTable {
    replicas: Mutex<BTreeMap<TenantName, Arc<Replica>>>,
    directory_locks: Mutex<BTreeMap<TenantName, Weak<DirectoryLock>>>,
}

impl ReplicaTable {
    pub(super) fn insert_replica(&self, replica: Arc<Replica>) {
        self.replicas.lock().insert(replica.tenant.clone(), replica);
    }

    pub(super) fn remove_replica(&self, tenant: &TenantName) {
        self.replicas.lock().remove(tenant);
    }

    pub fn list_owned_routes(&self) -> Vec<(TenantName, Route)> {
        let owners = self.list_owners().into_iter();
        owners
            .map(|(replica, _)| (replica.tenant.clone(), replica.get_route()))
            .collect()
    }

    pub fn find_replica(&self, tenant: &TenantName) -> Option<Arc<Replica>> {
        self.replicas.lock().get(tenant).cloned()
    }

    pub fn list_replicas(&self) -> Vec<Arc<Replica>> {
        self.replicas.lock().values().cloned().collect()
    }

    /// Serializes whatever opens, closes or deletes the tenant's directory.
    pub async fn lock_directory(
        &self,
        tenant: &TenantName,
    ) -> tokio::sync::OwnedMutexGuard<Option<FailedOpen>> {
        let lock = {
            let mut locks = self.directory_locks.lock();
            // Often enough to bound the table, and rarely enough for a burst of opens.
            if locks.len().is_power_of_two() {
                locks.retain(|_, lock| lock.strong_count() > 0);
            }
            let lock = locks
                .get(tenant)
                .and_then(Weak::upgrade)
                .unwrap_or_default();
            locks.insert(tenant.clone(), Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }

    pub fn find_owner(&self, tenant: &TenantName) -> Option<(Arc<Replica>, Arc<Owner>)> {
        let replica = self.find_replica(tenant)?;
        replica.get_owner().map(|owner| (replica, owner))
    }

    pub fn list_owners(&self) -> Vec<(Arc<Replica>, Arc<Owner>)> {
        self.list_replicas()
            .into_iter()
            .filter_map(|replica| replica.get_owner().map(|owner| (replica, owner)))
            .collect()
    }
}

pub(crate) struct FailedOpen {
    pub error: RequestError,
    pub started_at: Instant,
    pub ended_at: Instant,
}

/// Holds the last failed open, for the requests that wait for the lock.
pub(crate) type DirectoryLock = tokio::sync::Mutex<Option<FailedOpen>>;

impl FailedOpen {
    /// Returns whether it answers a request that arrived at `arrived_at`. That a tenant does not
    /// exist must have been read after that time.
    pub(super) fn applies_to(&self, arrived_at: Instant) -> bool {
        match self.error.kind {
            ErrorKind::Unavailable => self.ended_at > arrived_at,
            _ => self.started_at > arrived_at,
        }
    }
}

impl LocalRoutes for ReplicaTable {
    fn get_local_route(&self, tenant: &TenantName) -> Option<Route> {
        self.find_replica(tenant).map(|replica| replica.get_route())
    }

    fn is_owner(&self, tenant: &TenantName) -> bool {
        self.find_owner(tenant).is_some()
    }
}
