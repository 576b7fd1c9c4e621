//! A member of a replicated epoch has that epoch ended, although no client needs the tenant.
//!
//! Until then the tenant depends on this server's disk, whether or not it holds an entry.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::Ordering::{Relaxed, SeqCst},
    },
    time::Duration,
};

use derive_new::new;
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{Epoch, LogState, Ownership, TenantName};
use pagefill_runtime::add_jitter;
use pagefill_storage::{Log, StorageError, TenantBucket, list_all_names};
use pagefill_store::Priority;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use crate::{
    error::{ErrorKind, RequestError},
    membership::registry::Registry,
    peers::Peers,
    process::Process,
    replication::{
        Replication, group::ReplicatedRole, replica_table::ReplicaTable,
        standby_feed::HEARTBEAT_INTERVAL,
    },
};

const CONCURRENCY: usize = 32;
const RETRY_DELAY: Duration = Duration::from_secs(5);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than the reply delay after which a standby takes over by itself.
const OWNER_FAILURE_TIMEOUT: Duration = Duration::from_secs(2);
/// After a refused connection, the standby gets this long to take over by itself.
const STANDBY_PRIORITY_DELAY: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(new)]
pub(crate) struct SuccessorRequests {
    process: Arc<Process>,
    registry: Arc<Registry>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    replication: Arc<Replication>,
}

impl SuccessorRequests {
    async fn request_successors(self: &Arc<Self>, epochs: &[(TenantName, Epoch)]) {
        stream::iter(epochs)
            .for_each_concurrent(CONCURRENCY, |(tenant, epoch)| {
                self.replication.request_successor(tenant, *epoch)
            })
            .await;
    }

    /// Sees to it that the replicated epochs of earlier processes end, so that the entries which they
    /// left in the write-ahead log, of `entry_epochs`, reach the bucket.
    pub async fn ship_recovered_entries(self: Arc<Self>, entry_epochs: Vec<(TenantName, Epoch)>) {
        let (wal, entry_epochs) = (&self.replication.wal, BTreeMap::from_iter(entry_epochs));
        let end_epoch = async |tenant: TenantName| {
            let entry_epoch = (entry_epochs.get(&tenant).copied())
                .filter(|epoch| wal.find_epoch(&tenant) == Some(*epoch));
            match self.find_recovered_epoch(&tenant, entry_epoch).await {
                Ok(Some(epoch)) => self.replication.request_successor(&tenant, epoch).await,
                Ok(None) => wal.remove_recovered_tenant(&tenant),
                Err(error) => {
                    tracing::warn!(%tenant, %error, "cannot read the group of an earlier process")
                }
            }
        };
        while !wal.list_recovered_tenants().is_empty() {
            sleep(add_jitter(RETRY_DELAY)).await;
            let tenants = stream::iter(wal.list_recovered_tenants());
            tenants.for_each_concurrent(CONCURRENCY, &end_epoch).await;
        }
    }

    /// Returns the epoch of `tenant` that may still depend on an earlier process of this server.
    /// Releases the entries of `entry_epoch` if that has ended. It opens no closed tenant.
    async fn find_recovered_epoch(
        &self,
        tenant: &TenantName,
        entry_epoch: Option<Epoch>,
    ) -> Result<Option<Epoch>, StorageError> {
        let identity = &self.process.identity;
        let has_earlier_process = |group: &Ownership| {
            let mut members = group.iter_members();
            group.is_replicated
                && members.any(|member| member.id == identity.id && member != identity)
        };
        // A group that has a running member is usually replaced by now, which its route shows.
        let known_group = self.replication.find_known_group(tenant);
        if known_group.is_some_and(|group| !has_earlier_process(&group)) {
            return Ok(entry_epoch);
        }
        let Some(state) = self.read_log_state(tenant).await? else {
            return Ok(entry_epoch);
        };
        let epoch = state.position.epoch;
        (self.replication.wal).release_entries(tenant, epoch, 0);
        let is_member = state.ownership.as_deref().is_some_and(has_earlier_process);
        Ok(
            (entry_epoch.filter(|entry_epoch| *entry_epoch >= epoch))
                .or(is_member.then_some(epoch)),
        )
    }

    /// Returns whether the owner has failed as of its last ping, and starts the next when that is due.
    fn has_owner_failed(&self, role: &ReplicatedRole) -> bool {
        let members = self.registry.get_members();
        let Some(owner) = (members.iter()).find(|member| member.incarnation == role.owner.0) else {
            return true;
        };
        let ping_interval = match role.has_unstored_entries {
            true => CHECK_INTERVAL,
            false => HEARTBEAT_INTERVAL,
        };
        self.peers.start_ping(owner, ping_interval);
        self.peers.get_unresponsive_duration(owner) >= OWNER_FAILURE_TIMEOUT
            || (self.peers.get_load(owner)).is_some_and(|load| load.is_store_unreachable)
    }

    /// Asks for a successor to each failed owner of a replicated epoch in which this server is the
    /// witness, since the standby may have failed too.
    pub async fn run_witness_watch(self: Arc<Self>) {
        let mut tasks = BTreeMap::<TenantName, JoinHandle<_>>::new();
        loop {
            sleep_until(self.process.get_next_tick(CHECK_INTERVAL)).await;
            tasks.retain(|_, task| !task.is_finished());
            for (tenant, role) in self.replication.list_replicated_roles() {
                let is_standby = (self.replicas.find_replica(&tenant))
                    .is_some_and(|replica| replica.is_current_standby(&self.process.identity));
                if is_standby || !self.has_owner_failed(&role) || tasks.contains_key(&tenant) {
                    continue;
                }
                let (successor_requests, key) = (self.clone(), tenant.clone());
                let request = async move {
                    sleep(STANDBY_PRIORITY_DELAY).await;
                    if !role.has_unstored_entries {
                        sleep(successor_requests.registry.draw_spread_delay()).await;
                    }
                    let budget = &successor_requests.process.repair_budget;
                    let permit = budget.admit_background_work().await;
                    if successor_requests
                        .replication
                        .get_driver(&tenant)
                        .get_status()
                        .epoch
                        <= role.epoch
                    {
                        successor_requests
                            .replication
                            .request_successor(&tenant, role.epoch)
                            .await;
                        drop(permit);
                        sleep(RETRY_DELAY).await;
                    }
                };
                tasks.insert(key, self.process.spawn(request));
            }
        }
    }

    /// Returns the state at the end of the tenant's log, or `None` if the tenant does not exist.
    async fn read_log_state(&self, tenant: &TenantName) -> Result<Option<LogState>, StorageError> {
        let (bucket, priority) = (
            TenantBucket::new(&self.process.store, tenant),
            Priority::Bulk,
        );
        let log = match Log::open(bucket, priority).await {
            Err(StorageError::TenantNotFound(_)) => return Ok(None),
            result => result?,
        };
        let window = log.lock_head().manifest.tail_length_hint;
        log.catch_up(window.into(), priority).await?;
        Ok(Some(log.lock_head().state.clone()))
    }

    /// Returns the tenant's current epoch, if it is replicated and has any process of this server as a member.
    async fn read_member_epoch(
        &self,
        tenant: TenantName,
    ) -> Result<Option<(TenantName, Epoch)>, StorageError> {
        let Some(state) = self.read_log_state(&tenant).await? else {
            return Ok(None);
        };
        let is_member = (state.ownership.iter())
            .flat_map(|group| group.iter_members())
            .any(|member| member.id == self.process.identity.id);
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
        let roles = self.replication.list_replicated_roles().into_iter();
        let epochs = (roles.map(|(tenant, role)| (tenant, role.epoch)))
            .chain(self.replication.wal.list_epochs())
            .chain(stored.into_iter().flatten());
        Ok(Vec::from_iter(BTreeSet::from_iter(epochs)))
    }

    /// Has the dependent epochs ended, and returns those that remain after `DRAIN_TIMEOUT`.
    async fn end_dependent_epochs(
        self: &Arc<Self>,
    ) -> Result<Vec<(TenantName, Epoch)>, StorageError> {
        let mut tenants = match self.replication.wal.has_earlier_process.load(Relaxed) {
            true => list_all_names(&self.process.store).await?,
            false => BTreeSet::new(),
        };
        let mut deadline = None;
        loop {
            let epochs = self.list_dependent_epochs(tenants).await?;
            let deadline = *deadline.get_or_insert_with(|| Instant::now() + DRAIN_TIMEOUT);
            // An epoch may begin during the listing, so one more follows the last write to the log.
            if epochs.is_empty() && !self.process.is_drained.swap(true, SeqCst) {
                tenants = BTreeSet::new();
                continue;
            }
            if epochs.is_empty() || Instant::now() >= deadline {
                return Ok(epochs);
            }
            let requests = timeout_at(deadline, self.request_successors(&epochs));
            _ = tokio::join!(biased; requests, sleep(CHECK_INTERVAL));
            tenants = epochs.into_iter().map(|(tenant, _)| tenant).collect();
        }
    }

    /// Returns once no tenant depends on the write-ahead log of this server, which has been drained.
    pub async fn release_write_ahead_log(self: &Arc<Self>) -> Result<(), RequestError> {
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
            self.process.identity.id
        )))
    }
}
