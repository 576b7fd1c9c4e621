//! Finds a tenant's status, on the calling side and on the owner.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use derive_new::new;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use pagefill_format::{Epoch, TenantName};
use pagefill_storage::{Log, StorageError, TenantBucket};
use pagefill_store::Priority;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    error::{ErrorKind, RequestError},
    maintenance::compaction::Compactions,
    membership::registry::Registry,
    message::{
        Reply, Request, TenantRequest,
        route::Route,
        status::{TenantState, TenantStatus},
    },
    peers::{Peers, failure_detector::FAILURE_TIMEOUT},
    process::Process,
    replication::{
        owner::Owner, replica::Replica, replica_table::ReplicaTable, standby_feed::StandbyState,
    },
    routing::{Router, routes::RouteTable},
};

pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the search for the owner that the log names.
const OWNER_STATUS_TIMEOUT: Duration = Duration::from_secs(30);
/// A status repeats a failed takeover for this long, if a member of the replicated group is running.
const SUCCESSOR_STATUS_TIMEOUT: Duration = Duration::from_secs(20);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(250);

/// Returns whether the owner that `log` names may have sent the seal of a restore or a deletion.
async fn may_have_final_seal(log: &Log) -> Result<bool, StorageError> {
    let epoch = log.get_position().epoch;
    let has_staged_restore = (log.lock_head().manifest.pending_restore.as_ref())
        .is_some_and(|pending| pending.epoch == epoch);
    let first_epoch = log.lock_head().state.first_epoch;
    Ok(has_staged_restore || log.bucket.may_have_deletion(first_epoch).await?)
}

/// Reports the status of tenants.
#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct StatusReports {
    pub(super) process: Arc<Process>,
    pub(super) registry: Arc<Registry>,
    pub(super) peers: Arc<Peers>,
    pub(super) replicas: Arc<ReplicaTable>,
    pub(super) routes: Arc<RouteTable>,
    pub(super) router: Arc<Router>,
    pub(super) compactions: Arc<Compactions>,
}

impl StatusReports {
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
        let holders = self.router.list_route_holders(tenant);
        let relays: BTreeSet<_> = (ownership.iter_members().chain(holders.iter()))
            .filter(|relay| **relay != ownership.owner && **relay != self.process.identity)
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
        if let Some((replica, owner)) = self.replicas.find_owner(tenant) {
            match timeout(CONFIRMATION_TIMEOUT, owner.confirm_ownership(&replica)).await {
                Ok(Ok(())) => return Reply::Tenants(vec![self.describe_tenant(&replica, &owner)]),
                _ if owner.stepped_down.is_cancelled() => {}
                _ => return Reply::Refused,
            }
        }
        self.routes
            .get_route(tenant)
            .map_or(Reply::Refused, Reply::Route)
    }

    /// Asks the owners that cached routes name. That saves reading the log, which takes dozens of requests.
    async fn request_status_by_cached_routes(&self, tenant: &TenantName) -> Option<TenantStatus> {
        if let Some(status) = self
            .request_status(tenant, self.routes.get_route(tenant))
            .await
        {
            return Some(status);
        }
        for member in self.router.list_route_holders(tenant).iter().take(2) {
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
            self.routes.learn_route(tenant, route.clone());
            let Some(owner) = route.get_owner() else {
                return Ok(Some(closed_status));
            };
            let mut status = self.request_status(tenant, Some(route.clone())).await;
            if status.is_none() && self.peers.get_unresponsive_duration(owner) >= FAILURE_TIMEOUT {
                status = self.request_relayed_status(tenant, &route).await;
            }
            if status.is_some() {
                return Ok(status);
            }
            if stopped_owners.contains(&owner.incarnation) {
                // Only a seal decides the stopped owner's unshipped commits, deletion or restore.
                if let Err(error) = self.router.request_owner(tenant, None, false).await
                    && (Instant::now() >= successor_deadline
                        || !self.has_live_replicated_member(&route).await)
                {
                    return Err(error);
                }
                sleep(STATUS_RETRY_DELAY).await;
                continue;
            }
            // As a task, the check deletes its probe object even if this request ends first.
            let running_check = (running_checks.entry(owner.incarnation)).or_insert_with(|| {
                self.process
                    .spawn(self.peers.clone().is_process_running(owner.clone()))
            });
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
        let log = Log::open_settled(
            TenantBucket::new(&self.process.store, tenant),
            Priority::Commit,
        )
        .await?;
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
                self.process.identity.id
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
        let bucket = TenantBucket::new(&self.process.store, tenant);
        let log = Log::open_settled(bucket, Priority::Commit).await?;
        log.read_to_end(Priority::Commit).await?;
        match &log.lock_head().state {
            state if state.is_deleted => Err(StorageError::TenantNotFound(tenant.clone()).into()),
            state => Ok(state.position.epoch),
        }
    }

    pub(super) fn describe_tenant(&self, replica: &Replica, owner: &Owner) -> TenantStatus {
        let (volume, fill) = (
            replica.volume.get_status(),
            owner.get_fill().state.lock().clone(),
        );
        let route = replica.get_route();
        let standby = owner.standby_feed.standby.lock().clone();
        let standby_has_hot_pages = standby.as_ref().is_some_and(|state| state.has_hot_pages);
        let standby_bytes = standby.as_ref().map_or(0, |state| state.report.disk_bytes);
        let standby = standby.filter(StandbyState::is_loaded);
        TenantStatus {
            owner: Some(self.process.identity.id.clone()),
            txid: route.txid,
            witness: route
                .ownership
                .as_ref()
                .and_then(|ownership| Some(ownership.witness.as_ref()?.id.clone())),
            standby_bytes,
            standby: standby.map(|state| state.identity.id),
            standby_has_hot_pages,
            state: if volume.is_complete {
                TenantState::Complete
            } else {
                TenantState::Incomplete
            },
            missing_page_count: volume.missing_page_count as u32,
            database_path: Some(volume.path),
            fill_paused: *owner.get_fill().is_paused.borrow(),
            fill_pages_per_second: fill.pages_per_second,
            fill_error: (volume.disk_error.or(fill.error))
                .or_else(|| self.compactions.describe_deferred_merge(owner)),
            presence_map: volume.presence_map,
            schema_change: owner.get_sessions().schema_changes.get_status(),
            ..TenantStatus::new_closed(replica.tenant.clone(), &replica.log.lock_head())
        }
    }
}
