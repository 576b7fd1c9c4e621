//! A member of a replicated epoch has that epoch ended, although no client needs the tenant.
//!
//! Until then the tenant depends on this server's disk, whether or not it holds an entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use pagefill_format::{Epoch, TenantName};
use pagefill_protocol::Event;
use pagefill_storage::{Log, TenantBucket};
use tokio::{
    task::JoinHandle,
    time::{sleep, sleep_until, timeout},
};

use crate::{
    ErrorKind, Node, RequestError, group::ReplicatedRole, replication::HEARTBEAT_INTERVAL,
};

const CONCURRENCY: usize = 32;
const RETRY_DELAY: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the silence after which a standby takes over by itself.
const OWNER_FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a refused connection, the standby gets this long to take over by itself.
const STANDBY_PRIORITY_DELAY: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

impl Node {
    /// Has some server take over if the owner has failed, and forgets the entries of `epoch` once it has ended.
    pub(crate) async fn request_successor(self: &Arc<Self>, tenant: &TenantName, epoch: Epoch) {
        let current_epoch = match self.request_owner(tenant, None, false).await {
            Ok(()) => Ok(self
                .get_route(tenant)
                .map_or(epoch, |route| route.position.epoch)),
            // A deletion is a seal too, but a missing manifest proves none.
            Err(error) if error.kind == ErrorKind::TenantNotFound => {
                let bucket = TenantBucket::new(&self.store, tenant);
                Log::read_current_epoch(bucket).await.map_err(Into::into)
            }
            Err(error) => Err(error),
        };
        let current_epoch = match current_epoch {
            Ok(current_epoch) => current_epoch,
            Err(error) => {
                return tracing::warn!(%tenant, %epoch, %error, "commits are waiting for an owner");
            }
        };
        // An owner or candidate follows its own log head.
        let driver = self.get_driver(tenant);
        if self.find_owner(tenant).is_none() && !driver.get_status().is_sealing {
            driver.handle_event(Event::EpochBegun(current_epoch));
        }
        self.wal.release_entries(tenant, current_epoch, 0);
    }

    async fn request_successors(self: &Arc<Self>, epochs: &[(TenantName, Epoch)]) {
        stream::iter(epochs)
            .for_each_concurrent(CONCURRENCY, |(tenant, epoch)| {
                self.request_successor(tenant, *epoch)
            })
            .await;
    }

    /// Sees to it that the entries which an earlier process left in the write-ahead log reach the bucket.
    pub(crate) async fn ship_recovered_entries(
        self: Arc<Self>,
        mut recovered: Vec<(TenantName, Epoch)>,
    ) {
        self.joined.cancelled().await;
        while !recovered.is_empty() {
            sleep(RETRY_DELAY.mul_f64(0.5 + fastrand::f64())).await;
            recovered.retain(|(tenant, epoch)| self.wal.find_epoch(tenant) == Some(*epoch));
            self.request_successors(&recovered).await;
        }
    }

    fn list_replicated_roles(&self) -> Vec<(TenantName, ReplicatedRole)> {
        let drivers = Vec::from_iter(self.drivers.lock().values().cloned());
        let mut roles: Vec<_> = (drivers.iter())
            .filter_map(|driver| Some((driver.tenant.clone(), driver.get_replicated_role()?)))
            .collect();
        // The simulation needs an order that does not depend on the hash seed.
        roles.sort_by(|left, right| left.0.cmp(&right.0));
        roles
    }

    /// Returns whether the owner has failed as of its last ping, and starts the next when that is due.
    fn has_owner_failed(&self, role: &ReplicatedRole) -> bool {
        let members = self.get_members();
        let Some(owner) = (members.iter()).find(|member| member.incarnation == role.owner.0) else {
            return true;
        };
        let ping_interval = match role.has_unstored_entries {
            true => CHECK_INTERVAL,
            false => HEARTBEAT_INTERVAL,
        };
        self.peers.start_ping(owner, ping_interval);
        self.peers.get_silence(owner) >= OWNER_FAILURE_TIMEOUT
            || (self.peers.get_load(owner)).is_some_and(|load| load.is_cut_off)
    }

    /// Asks for a successor to each failed owner of a replicated epoch in which this server is the
    /// witness, since the standby may have failed too.
    pub(crate) async fn run_witness_watch(self: Arc<Self>) {
        let mut tasks = BTreeMap::<TenantName, JoinHandle<_>>::new();
        loop {
            sleep_until(self.get_next_tick(CHECK_INTERVAL)).await;
            tasks.retain(|_, task| !task.is_finished());
            for (tenant, role) in self.list_replicated_roles() {
                let is_standby = (self.find_replica(&tenant))
                    .is_some_and(|replica| replica.is_current_standby(&self.identity));
                if is_standby || !self.has_owner_failed(&role) || tasks.contains_key(&tenant) {
                    continue;
                }
                let (node, key) = (self.clone(), tenant.clone());
                let request = async move {
                    sleep(STANDBY_PRIORITY_DELAY).await;
                    if !role.has_unstored_entries {
                        sleep(node.draw_spread_delay()).await;
                    }
                    if node.get_driver(&tenant).get_status().epoch == role.epoch {
                        node.request_successor(&tenant, role.epoch).await;
                        sleep(RETRY_DELAY).await;
                    }
                };
                tasks.insert(key, self.spawn(request));
            }
        }
    }

    /// Returns the epochs that may need this server's write-ahead log.
    fn list_dependent_epochs(&self) -> Vec<(TenantName, Epoch)> {
        let roles = self.list_replicated_roles().into_iter();
        let epochs = roles.map(|(tenant, role)| (tenant, role.epoch));
        Vec::from_iter(BTreeSet::from_iter(epochs.chain(self.wal.list_epochs())))
    }

    /// Returns once no tenant depends on the write-ahead log of this server, which has been drained.
    pub(crate) async fn release_write_ahead_log(self: &Arc<Self>) -> Result<(), RequestError> {
        let release = async {
            loop {
                self.request_successors(&self.list_dependent_epochs()).await;
                if self.list_dependent_epochs().is_empty() {
                    break;
                }
                sleep(CHECK_INTERVAL).await;
            }
        };
        _ = timeout(DRAIN_TIMEOUT, release).await;
        match &self.list_dependent_epochs()[..] {
            [] => Ok(()),
            epochs @ [(tenant, _), ..] => Err(ErrorKind::Unavailable.with_message(format!(
                "the write-ahead log of server {} may hold the only copy of commits of {} replicated \
                 tenants, such as {tenant}, whose groups were not replaced in {DRAIN_TIMEOUT:?}; keep \
                 its disk, and drain it again",
                self.identity.id,
                epochs.len()
            ))),
        }
    }
}
