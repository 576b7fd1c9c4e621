//! Operations on tenants and servers, on the calling side and on the side that performs them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use pagefill_format::{Epoch, NodeIdentity, Seal, Successor, TenantName};
use pagefill_storage::{
    CompactionGoal, Log, StorageError, TenantBucket, create_empty_tenant, finish_deletion,
};
use pagefill_store::Priority;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    CallError, ErrorKind, Node, NodeState, NodeStatus, Operation, RequestError, TenantState,
    TenantStatus,
    message::{
        Attempt, Reply, Request, Route, TenantRequest,
        wire::{Message, Response},
    },
    peers::{
        FAILURE_TIMEOUT,
        request_lease::{LeaseGrantor, RequestLease},
    },
    placement::GroupPeers,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner, SteppedDown},
        replica::Replica,
    },
    standby::updates::StandbyState,
};

const READER_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the search for the owner that the log names.
const OWNER_STATUS_TIMEOUT: Duration = Duration::from_secs(30);
/// A status repeats a failed takeover for this long, if a member of the replicated group is running.
const SUCCESSOR_STATUS_TIMEOUT: Duration = Duration::from_secs(20);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(250);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const PEER_RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const PEER_RETRY_DELAY: Duration = Duration::from_millis(100);
const HANDOVER_CONCURRENCY: usize = 64;
const MAX_DRAIN_ROUND_COUNT: usize = 4;

/// Returns whether the owner that `log` names may have sent the seal of a restore or a deletion.
async fn may_have_final_seal(log: &Log) -> Result<bool, StorageError> {
    let epoch = log.get_position().epoch;
    let has_staged_restore = (log.lock_head().manifest.pending_restore.as_ref())
        .is_some_and(|pending| pending.epoch == epoch);
    Ok(has_staged_restore || log.bucket.has_sweep_request().await?)
}

impl Node {
    pub async fn create_tenant(&self, tenant: &TenantName) -> Result<(), RequestError> {
        Ok(create_empty_tenant(&self.store, tenant).await.map(drop)?)
    }

    pub async fn delete_tenant(&self, tenant: &TenantName) -> Result<(), RequestError> {
        match self.route_to_owner(tenant, TenantRequest::Delete).await {
            // An attempt whose reply was lost has succeeded if the tenant is gone.
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
                // Its owner may have failed before it wrote the tombstone.
                match finish_deletion(&TenantBucket::new(&self.store, tenant)).await {
                    Ok(true) => Ok(()),
                    _ => Err(error),
                }
            }
            result => result.map(drop),
        }
    }

    pub async fn run_operation(
        &self,
        tenant: &TenantName,
        operation: Operation,
    ) -> Result<(), RequestError> {
        let is_retry = AtomicBool::new(false);
        let create_request = |attempt: Attempt| {
            is_retry.store(attempt.retry.is_some(), Relaxed);
            TenantRequest::Operate(operation)
        };
        match self.route_to_owner(tenant, create_request).await {
            // An operation has no receipt, so the error of a retry says nothing about earlier attempts.
            Err(error) if is_retry.load(Relaxed) && error.kind != ErrorKind::OutcomeUnknown => {
                Err(ErrorKind::OutcomeUnknown.with_message(format!(
                    "an earlier attempt of the operation may take effect, and its retry failed: {error}"
                )))
            }
            result => result.map(drop),
        }
    }

    async fn request_status(
        &self,
        tenant: &TenantName,
        route: Option<Route>,
    ) -> Option<TenantStatus> {
        let route = route?;
        for peer in [route.get_owner(), route.get_standby()]
            .into_iter()
            .flatten()
        {
            if let Ok(Reply::Tenants(mut statuses)) = self
                .peers
                .call_live(peer, TenantRequest::GetStatus.address(tenant))
                .await
            {
                return statuses.pop();
            }
        }
        None
    }

    /// Asks the owner of `route` through its peers, and through the servers that hold the route.
    async fn request_relayed_status(
        &self,
        tenant: &TenantName,
        route: &Route,
    ) -> Option<TenantStatus> {
        let ownership = route.ownership.as_ref()?;
        let holders = self.list_route_holders(tenant);
        let relays: BTreeSet<_> = (ownership.iter_members().chain(holders.iter()))
            .filter(|relay| **relay != ownership.owner && **relay != self.identity)
            .collect();
        let request = Request::Relay(
            ownership.owner.clone(),
            tenant.clone(),
            TenantRequest::GetStatus.into(),
        );
        let mut replies: FuturesUnordered<_> = (relays.into_iter())
            .map(|relay| self.peers.call_live(relay, request.clone()))
            .collect();
        while let Some(reply) = replies.next().await {
            if let Ok(Reply::Tenants(mut statuses)) = reply {
                return statuses.pop();
            }
        }
        None
    }

    /// An owner answers only with proof that it has not been replaced.
    pub(crate) async fn answer_status_request(&self, tenant: &TenantName) -> Reply {
        if let Some((replica, owner)) = self.find_owner(tenant) {
            match timeout(CONFIRMATION_TIMEOUT, owner.confirm_ownership(&replica)).await {
                Ok(Ok(())) => return Reply::Tenants(vec![self.describe_tenant(&replica, &owner)]),
                _ if owner.stepped_down.is_cancelled() => {}
                _ => return Reply::Refused,
            }
        }
        self.get_route(tenant).map_or(Reply::Refused, Reply::Route)
    }

    /// Asks the owners that cached routes name. That saves reading the log, which takes dozens of requests.
    async fn request_status_by_cached_routes(&self, tenant: &TenantName) -> Option<TenantStatus> {
        if let Some(status) = self.request_status(tenant, self.get_route(tenant)).await {
            return Some(status);
        }
        for member in self.list_route_holders(tenant).iter().take(2) {
            let request = TenantRequest::GetStatus.address(tenant);
            let status = match self.peers.call_live(member, request).await {
                Ok(Reply::Tenants(mut statuses)) => statuses.pop(),
                Ok(Reply::Route(route)) => self.request_status(tenant, Some(route)).await,
                _ => None,
            };
            if status.is_some() {
                return status;
            }
        }
        None
    }

    /// Returns whether `process` uses the bucket or answers a ping. It takes 4 s if `process` is registered.
    async fn is_process_running(
        self: Arc<Self>,
        process: NodeIdentity,
    ) -> Result<bool, StorageError> {
        let is_registered = self.peers.registry.read_members().await?.contains(&process);
        Ok(
            (is_registered && !self.find_running_servers(&[&process]).await?.is_empty())
                || self.peers.probe(&process, FAILURE_TIMEOUT).await.is_some(),
        )
    }

    /// Returns whether the group of `route` is replicated, and one of its members answers a ping.
    async fn has_live_replicated_member(&self, route: &Route) -> bool {
        let probes = (route.ownership.iter())
            .filter(|ownership| ownership.is_replicated)
            .flat_map(|ownership| ownership.iter_members())
            .map(|member| self.peers.probe(member, FAILURE_TIMEOUT));
        join_all(probes).await.iter().any(Option::is_some)
    }

    /// Follows `log` until it names an owner that answers, one that has stopped, or none.
    /// Returns `None` if the owner is running and gives no status.
    async fn request_status_by_log(
        self: &Arc<Self>,
        tenant: &TenantName,
        log: &Log,
    ) -> Result<Option<TenantStatus>, RequestError> {
        let (mut running_checks, mut stopped_owners) = (BTreeMap::new(), BTreeSet::new());
        let successor_deadline = Instant::now() + SUCCESSOR_STATUS_TIMEOUT;
        loop {
            log.read_to_end(Priority::Commit).await?;
            let (route, closed_status) = match &*log.lock_head() {
                head if head.state.is_deleted => {
                    return Err(StorageError::TenantNotFound(tenant.clone()).into());
                }
                head => (
                    Route::from(&head.state),
                    TenantStatus::new_closed(tenant.clone(), head),
                ),
            };
            self.learn_route(tenant, route.clone());
            let Some(owner) = route.get_owner() else {
                return Ok(Some(closed_status));
            };
            let mut status = self.request_status(tenant, Some(route.clone())).await;
            if status.is_none() && self.peers.get_silence(owner) >= FAILURE_TIMEOUT {
                status = self.request_relayed_status(tenant, &route).await;
            }
            if status.is_some() {
                return Ok(status);
            }
            if stopped_owners.contains(&owner.incarnation) {
                // Only a seal decides the stopped owner's unshipped commits, deletion or restore.
                if let Err(error) = self.request_owner(tenant, None, false).await
                    && (Instant::now() >= successor_deadline
                        || !self.has_live_replicated_member(&route).await)
                {
                    return Err(error);
                }
                sleep(STATUS_RETRY_DELAY).await;
                continue;
            }
            // As a task, the check deletes its probe object even if this request ends first.
            let running_check = (running_checks.entry(owner.incarnation))
                .or_insert_with(|| self.spawn(self.clone().is_process_running(owner.clone())));
            match timeout(STATUS_RETRY_DELAY, running_check).await {
                Ok(Ok(Some(Ok(false)))) => {
                    if !closed_status.is_replicating && !may_have_final_seal(log).await? {
                        return Ok(Some(closed_status));
                    }
                    stopped_owners.insert(owner.incarnation);
                }
                Ok(Ok(Some(Err(error)))) => return Err(error.into()),
                Ok(_) => return Ok(None),
                Err(_) => {}
            }
        }
    }

    /// Asks the owner, or reads the log if there is none. It opens the tenant only if the log may
    /// lack a change by a stopped owner.
    pub async fn get_tenant_status(
        self: &Arc<Self>,
        tenant: &TenantName,
    ) -> Result<TenantStatus, RequestError> {
        let request = self.request_status_by_cached_routes(tenant);
        if let Ok(Some(status)) = timeout(CONFIRMATION_TIMEOUT, request).await {
            return Ok(status);
        }
        let log =
            Log::open_settled(TenantBucket::new(&self.store, tenant), Priority::Commit).await?;
        let result = timeout(
            OWNER_STATUS_TIMEOUT,
            self.request_status_by_log(tenant, &log),
        )
        .await;
        result.unwrap_or(Ok(None))?.ok_or_else(|| {
            let route = Route::from(&log.lock_head().state);
            ErrorKind::Unavailable.with_message(format!(
                "the status of tenant {tenant} is unknown: its owner ({}) does not answer server {}, \
                 or cannot confirm that it is still the owner",
                route.get_owner().map_or("unknown", |owner| &owner.id),
                self.identity.id
            ))
        })
    }

    /// Like `get_tenant_status`, for the response to a change that succeeded. Any other error than
    /// `OutcomeUnknown` would deny that change.
    pub async fn get_status_after_change(
        self: &Arc<Self>,
        tenant: &TenantName,
    ) -> Result<TenantStatus, RequestError> {
        self.get_tenant_status(tenant).await.map_err(|error| {
            ErrorKind::OutcomeUnknown.with_message(format!(
                "the request was applied, but the status of tenant {tenant} is not available: {error}"
            ))
        })
    }

    /// Reads the epoch from the log. Unlike the status, it is known whichever servers have failed.
    pub async fn read_tenant_epoch(&self, tenant: &TenantName) -> Result<Epoch, RequestError> {
        let bucket = TenantBucket::new(&self.store, tenant);
        let log = Log::open_settled(bucket, Priority::Commit).await?;
        log.read_to_end(Priority::Commit).await?;
        match &log.lock_head().state {
            state if state.is_deleted => Err(StorageError::TenantNotFound(tenant.clone()).into()),
            state => Ok(state.position.epoch),
        }
    }

    pub async fn list_nodes(&self) -> Result<Vec<NodeStatus>, RequestError> {
        let describe_node = async |member: &NodeIdentity| {
            let reply = self.peers.call_live(member, Request::DescribeNode).await;
            let (state, load, failover_count, recent_failovers) = match reply {
                Ok(Reply::Node {
                    load,
                    failover_count,
                    recent_failovers,
                }) => {
                    let state = match load.is_draining {
                        true => NodeState::Draining,
                        false => NodeState::Up,
                    };
                    (state, load, failover_count, recent_failovers)
                }
                _ => (NodeState::Unreachable, Default::default(), 0, Vec::new()),
            };
            NodeStatus {
                id: member.id.clone(),
                rack: member.rack.clone(),
                address: member.address.clone(),
                state,
                owned_tenant_count: load.owned_count,
                standby_tenant_count: load.standby_count,
                owned_bytes: load.owned_bytes,
                missing_bytes: load.missing_bytes,
                failover_count,
                recent_failovers,
            }
        };
        Ok(join_all(self.get_members().iter().map(describe_node)).await)
    }

    /// Moves every tenant off a server, which takes no new one until it restarts.
    pub async fn drain_node(&self, node_id: &str) -> Result<(), RequestError> {
        // The cached members may lack the running process. Without the store, they have to do.
        let members = timeout(LISTING_TIMEOUT, self.peers.registry.read_members()).await;
        let members = (members.ok().and_then(Result::ok)).unwrap_or_else(|| self.get_members());
        let unknown =
            || ErrorKind::InvalidRequest.with_message(format!("no server has node id {node_id:?}"));
        // The record of a dead process may be listed beside the running one's.
        let processes = members.iter().filter(|member| member.id == node_id);
        let probe = async |member| (member, self.peers.probe(member, FAILURE_TIMEOUT).await);
        let (member, _) = (join_all(processes.map(probe)).await.into_iter())
            .max_by_key(|(_, load)| load.is_some())
            .ok_or_else(unknown)?;
        if !self.wait_for_other_server(member).await {
            return Err(ErrorKind::InvalidRequest.with_message(format!(
                "no other server is up to take the tenants of {node_id}"
            )));
        }
        let grantor = LeaseGrantor::new(&self.peers);
        let reply = tokio::select! {
            biased;
            reply = grantor.call(member, Request::Drain) => reply,
            () = self.peers.wait_for_failure(member, 2 * FAILURE_TIMEOUT) => Err(CallError::Lost),
        };
        grantor.wait_for_expiry().await;
        match reply {
            Ok(Reply::Done) => Ok(()),
            Ok(Reply::Failed(error)) => Err(error),
            _ => Err(ErrorKind::Unavailable.with_message(format!(
                "server {node_id} does not answer; its status shows whether it has begun to drain"
            ))),
        }
    }

    /// Returns whether a server besides `member` is up and not draining. Silent ones are asked again
    /// until `PEER_RECOVERY_TIMEOUT`, since a failure of theirs may be on record that has just ended.
    async fn wait_for_other_server(&self, member: &NodeIdentity) -> bool {
        let deadline = Instant::now() + PEER_RECOVERY_TIMEOUT;
        loop {
            let members = self.get_members();
            let others = members
                .iter()
                .filter(|other| *other != member)
                .map(|other| self.peers.send_live(other, Message::Ping));
            let replies = join_all(others).await;
            let is_up =
                |reply: &Response| matches!(reply, Response::Load(load) if !load.is_draining);
            if replies.iter().flatten().any(is_up) {
                return true;
            }
            if replies.iter().all(Result::is_ok) || Instant::now() >= deadline {
                return false;
            }
            sleep(PEER_RETRY_DELAY).await;
        }
    }

    /// Hands a tenant to its standby or another server. With none left, the tenant is closed.
    async fn release_tenant(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        owner: &Owner,
    ) -> Result<(), RequestError> {
        if let Some(successor) = self.choose_drain_successor(replica).await
            && owner.hand_over(self, replica, &successor).await.is_ok()
        {
            return Ok(());
        }
        if owner.stepped_down.is_cancelled() {
            return Ok(());
        }
        let peers = self
            .find_group(&replica.tenant, replica.get_size(), &GroupPeers::default())
            .await;
        if let Some(successor) = peers.standby {
            return owner.hand_over(self, replica, &successor).await;
        }
        let _quiescence = owner.quiesce(self, replica).await?;
        if !matches!(
            owner
                .write_final_seal(replica, Seal::new(Successor::Released), None, None)
                .await,
            Reply::Done
        ) {
            return Ok(());
        }
        // A seal in the tail would cost the next open a round trip.
        owner.compact(self, replica, CompactionGoal::Tail).await
    }

    pub(crate) async fn drain(self: &Arc<Self>) -> Result<(), RequestError> {
        self.draining.cancel();
        let mut result = Ok(());
        for _ in 0..MAX_DRAIN_ROUND_COUNT {
            // A takeover that began before the drain finishes first.
            let replicas = self.list_replicas();
            join_all(replicas.iter().map(|replica| self.wait_for_role(replica))).await;
            let release = |(replica, owner): (Arc<Replica>, Arc<Owner>)| async move {
                self.release_tenant(&replica, &owner).await
            };
            let results: Vec<_> = stream::iter(self.list_owners())
                .map(release)
                .buffer_unordered(HANDOVER_CONCURRENCY)
                .collect()
                .await;
            result = results.into_iter().collect();
            if result.is_ok() {
                break;
            }
        }
        self.leave_groups().await;
        result
    }

    pub(crate) fn describe_tenant(&self, replica: &Replica, owner: &Owner) -> TenantStatus {
        let (volume, fill) = (replica.volume.get_status(), owner.fill.lock().clone());
        let route = replica.get_route();
        let standby = owner.replication.standby.lock().clone();
        let standby_has_hot_pages = standby.as_ref().is_some_and(|state| state.has_hot_pages);
        let standby = standby.filter(StandbyState::is_loaded);
        TenantStatus {
            owner: Some(self.identity.id.clone()),
            txid: route.txid,
            witness: route
                .ownership
                .as_ref()
                .and_then(|ownership| Some(ownership.witness.as_ref()?.id.clone())),
            standby_bytes: standby.as_ref().map_or(0, |state| state.report.disk_bytes),
            standby: standby.map(|state| state.identity.id),
            standby_has_hot_pages,
            state: if volume.is_complete {
                TenantState::Complete
            } else {
                TenantState::Incomplete
            },
            missing_page_count: volume.missing_page_count as u32,
            database_path: Some(volume.path),
            fill_paused: *owner.is_fill_paused.borrow(),
            fill_pages_per_second: fill.pages_per_second,
            fill_error: (volume.disk_error.or(fill.error))
                .or_else(|| owner.describe_deferred_merge(self)),
            presence_map: volume.presence_map,
            ..TenantStatus::new_closed(replica.tenant.clone(), &replica.log.lock_head())
        }
    }

    pub(crate) async fn perform_operation(
        self: &Arc<Self>,
        tenant: &TenantName,
        operation: Operation,
        lease: &RequestLease,
    ) -> Result<Reply, RequestError> {
        let Some((replica, owner)) = self.find_owner(tenant) else {
            return Ok(Reply::Refused);
        };
        let perform = async {
            // An operation on the backup or the file covers every acknowledged commit.
            match timeout(DURABILITY_TIMEOUT, owner.ship_commits(&replica)).await {
                Ok(Ok(())) => {}
                Ok(Err(SteppedDown)) => return Ok(Reply::Refused),
                Err(_) => return Err(ErrorKind::Unavailable.with_message(format!("the object store has not taken the last commits of tenant {tenant} in {DURABILITY_TIMEOUT:?}"))),
            }
            if !lease.is_valid() {
                return Ok(Reply::Refused);
            }
            let compact = |goal| owner.compact(self, &replica, goal);
            match operation {
                Operation::Checkpoint => replica.volume.checkpoint_fully(READER_TIMEOUT).await?,
                Operation::Compact => compact(CompactionGoal::ChangeFiles).await?,
                Operation::Snapshot => compact(CompactionGoal::Snapshot).await?,
                Operation::Gc => _ = owner.collect_garbage().await?,
                Operation::PauseFill => owner.pause_fill().await,
                Operation::ResumeFill => _ = owner.is_fill_paused.send_replace(false),
                Operation::SetDurability(level) => {
                    return Ok(owner.set_durability(self, &replica, level, lease).await);
                }
            }
            Ok(Reply::Done)
        };
        owner
            .stepped_down
            .run_until_cancelled(perform)
            .await
            .unwrap_or(Ok(Reply::Refused))
    }

    /// Fails with the reply for a request that only the owner of `epoch` may execute.
    pub(crate) fn find_owner_of_epoch(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
    ) -> Result<(Arc<Replica>, Arc<Owner>), Box<Reply>> {
        let found = (self.find_owner(tenant)).filter(|(_, owner)| owner.get_epoch() == epoch);
        found.ok_or_else(|| self.redirect_attempt(tenant, epoch).into())
    }

    /// Returns the reply to an attempt for `epoch` that this server did not execute.
    pub(crate) fn redirect_attempt(&self, tenant: &TenantName, epoch: Epoch) -> Reply {
        let later_route = (self.get_route(tenant)).filter(|route| route.position.epoch > epoch);
        later_route.map_or(Reply::Refused, Reply::Route)
    }

    pub(crate) async fn perform_deletion(
        self: &Arc<Self>,
        tenant: &TenantName,
        attempt: Attempt,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let (replica, owner) = match self.find_owner_of_epoch(tenant, attempt.epoch) {
            Ok(found) => found,
            Err(reply) => return Ok(*reply),
        };
        if let Some(retry) = &attempt.retry {
            replica.find_receipt(attempt.request_id, retry)?;
        }
        let bucket = replica.log.bucket.clone();
        let prepare = async {
            let quiescence = owner.quiesce(self, &replica).await?;
            bucket.request_sweep().await?;
            Ok::<_, RequestError>(quiescence)
        };
        let _quiescence = match prepare.await {
            // An earlier attempt may still be running here.
            Err(_) if attempt.retry.is_some() => return Ok(Reply::Interrupted),
            result => result?,
        };
        let reply = owner
            .write_final_seal(
                &replica,
                Seal::new(Successor::Deleted),
                None,
                Some((&self.peers, lease)),
            )
            .await;
        if let Reply::Done = reply {
            // The tombstone unlists the tenant and revokes its tokens, so success needs it.
            let tombstone = finish_deletion(&bucket).await;
            self.close_replica(&replica, false).await;
            self.spawn(self.clone().complete_deletion(tenant.clone()));
            if let Err(error) = tombstone {
                return Err(ErrorKind::OutcomeUnknown.with_message(format!(
                    "tenant {tenant} is deleted, but its manifest does not record that yet: {error}"
                )));
            }
        }
        Ok(reply)
    }
}
