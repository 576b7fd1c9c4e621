//! A member of a replicated epoch has that epoch ended, although no client needs the tenant.
//!
//! Until then the tenant depends on this server's disk, whether or not it holds an entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{Epoch, Ownership, TenantName};
use pagefill_protocol::Event;
use pagefill_storage::{Log, StorageError, TenantBucket, list_all_names};
use pagefill_store::Priority;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use crate::{
    ErrorKind, Node, RequestError, replication::group::ReplicatedRole,
    standby::updates::HEARTBEAT_INTERVAL,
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
                .inspect(|route| self.record_replicated_role(tenant, route))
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
                    if node.get_driver(&tenant).get_status().epoch <= role.epoch {
                        node.request_successor(&tenant, role.epoch).await;
                        sleep(RETRY_DELAY).await;
                    }
                };
                tasks.insert(key, self.spawn(request));
            }
        }
    }

    /// Returns the tenant's current epoch, if it is replicated and has any process of this server as a member.
    async fn read_member_epoch(
        &self,
        tenant: TenantName,
    ) -> Result<Option<(TenantName, Epoch)>, StorageError> {
        let (bucket, priority) = (TenantBucket::new(&self.store, &tenant), Priority::Bulk);
        let log = match Log::open(bucket, priority).await {
            Err(StorageError::TenantNotFound(_)) => return Ok(None),
            result => result?,
        };
        let window = log.lock_head().manifest.tail_length_hint;
        log.catch_up(window.into(), priority).await?;
        let state = &log.lock_head().state;
        let is_member = (state.ownership.iter())
            .flat_map(Ownership::iter_members)
            .any(|member| member.id == self.identity.id);
        Ok(
            (is_member && state.may_have_unshipped_tail())
                .then_some((tenant, state.position.epoch)),
        )
    }

    /// Returns the epochs that may need this server's disk: those that this process knows of, and
    /// those of `tenants` for which the bucket names the server.
    ///
    /// Only the bucket knows the groups of an earlier process. Its log may be unread, on a disk that
    /// is not mounted, or without an entry of the epoch.
    async fn list_dependent_epochs(
        &self,
        tenants: BTreeSet<TenantName>,
    ) -> Result<Vec<(TenantName, Epoch)>, StorageError> {
        let reads = stream::iter(tenants).map(|tenant| self.read_member_epoch(tenant));
        let stored: Vec<_> = reads.buffer_unordered(CONCURRENCY).try_collect().await?;
        let roles = self.list_replicated_roles().into_iter();
        let epochs = (roles.map(|(tenant, role)| (tenant, role.epoch)))
            .chain(self.wal.list_epochs())
            .chain(stored.into_iter().flatten());
        Ok(Vec::from_iter(BTreeSet::from_iter(epochs)))
    }

    /// Has the dependent epochs ended, and returns those that remain after `DRAIN_TIMEOUT`.
    async fn end_dependent_epochs(
        self: &Arc<Self>,
    ) -> Result<Vec<(TenantName, Epoch)>, StorageError> {
        let mut tenants = match self.wal.has_earlier_process.load(Relaxed) {
            true => list_all_names(&self.store).await?,
            false => BTreeSet::new(),
        };
        let mut deadline = None;
        loop {
            let epochs = self.list_dependent_epochs(tenants).await?;
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + DRAIN_TIMEOUT);
            if epochs.is_empty() || Instant::now() >= deadline {
                return Ok(epochs);
            }
            let requests = timeout_at(deadline, self.request_successors(&epochs));
            _ = tokio::join!(biased; requests, sleep(CHECK_INTERVAL));
            tenants = epochs.into_iter().map(|(tenant, _)| tenant).collect();
        }
    }

    /// Returns once no tenant depends on the write-ahead log of this server, which has been drained.
    pub(crate) async fn release_write_ahead_log(self: &Arc<Self>) -> Result<(), RequestError> {
        let cause = match self.end_dependent_epochs().await.as_deref() {
            Ok([]) => return Ok(()),
            Ok(epochs @ [(tenant, _), ..]) => format!(
                "the groups of {} replicated tenants, such as {tenant}, were not replaced in {DRAIN_TIMEOUT:?}",
                epochs.len()
            ),
            Err(error) => format!("its groups cannot be read from the bucket: {error}"),
        };
        Err(ErrorKind::Unavailable.with_message(format!(
            "the write-ahead log of server {} may hold the only copy of commits: {cause}; keep its \
             disk, and drain it again",
            self.identity.id
        )))
    }
}
