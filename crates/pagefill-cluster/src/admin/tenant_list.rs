//! Lists all tenants. It asks the servers, since reading every tenant's log would cost too much.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, join_all},
    stream::{self, FuturesUnordered},
};
use pagefill_format::{NodeIdentity, TenantName};
use pagefill_storage::{Log, StorageError, TenantBucket, list_existing_tenants};
use pagefill_store::Priority;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Node, RequestError, TenantState, TenantStatus,
    admin::operations::CONFIRMATION_TIMEOUT,
    message::{Reply, Request, Route, TenantRequest, wire::LEASE_VERSION},
};

/// Shorter than the 3 s after which the status page reports an overdue answer.
const LIST_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Marks an owner's report as unconfirmed. A server of version 2 can decode no new state or field.
const UNCONFIRMED_FILL_ERROR: &str = "the owner cannot confirm that it is still the owner";
const ROUTE_REQUEST_CONCURRENCY: usize = 64;
const RELAY_COUNT: usize = 3;
/// The log of a replicated group whose owner has stopped is read again after this.
const MAX_UNSEALED_ROUTE_AGE: Duration = Duration::from_secs(30);
const LOG_READ_CONCURRENCY: usize = 8;
/// A read of a log takes several round trips, and a cancelled one leaves nothing for the next list.
const LOG_READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Concurrent and successive lists share a check for this long. A stopped process is not checked
/// again while all its pings fail.
const RUNNING_CHECK_MAX_AGE: Duration = Duration::from_secs(10);

/// Resolves to false if the process is running, or the check has failed.
type StoppedCheck = Shared<BoxFuture<'static, bool>>;

#[derive(Default)]
pub(crate) struct StoppedChecks {
    /// The last check of each silent member and its start, by incarnation.
    members: Mutex<HashMap<u64, (StoppedCheck, Instant)>>,
    /// When each tenant's log was last read after its owner had stopped, by that owner's incarnation.
    log_reads: Mutex<HashMap<(TenantName, u64), Instant>>,
}

/// The members' answers to one round of `Request::ListOwnedTenants`.
#[derive(Default)]
struct OwnerReports {
    statuses: BTreeMap<TenantName, TenantStatus>,
    /// The servers that acted as a tenant's owner, and could not confirm it.
    unconfirmed_owners: BTreeMap<TenantName, NodeIdentity>,
    reporting_members: BTreeSet<NodeIdentity>,
    silent_members: BTreeSet<NodeIdentity>,
}

impl OwnerReports {
    fn add_statuses(&mut self, member: &NodeIdentity, statuses: Vec<TenantStatus>) {
        self.reporting_members.insert(member.clone());
        for status in statuses {
            if status.fill_error.as_deref() == Some(UNCONFIRMED_FILL_ERROR) {
                self.unconfirmed_owners.insert(status.name, member.clone());
            } else if (self.statuses.get(&status.name)).is_none_or(|old| old.epoch <= status.epoch)
            {
                self.statuses.insert(status.name.clone(), status);
            }
        }
    }
}

impl Node {
    /// A tenant whose ownership is not confirmed has `UNCONFIRMED_FILL_ERROR`.
    pub(crate) async fn list_owned_tenants(&self) -> Vec<TenantStatus> {
        let owners = self.list_owners();
        let statuses = owners.iter().map(|(replica, owner)| async move {
            match timeout(CONFIRMATION_TIMEOUT, owner.confirm_ownership(replica)).await {
                Ok(Ok(())) => self.describe_tenant(replica, owner),
                _ => TenantStatus {
                    fill_error: Some(UNCONFIRMED_FILL_ERROR.to_owned()),
                    ..self.describe_tenant(replica, owner)
                },
            }
        });
        join_all(statuses).await
    }

    async fn request_relayed_list(
        &self,
        member: &NodeIdentity,
        relays: &[&NodeIdentity],
    ) -> Option<Vec<TenantStatus>> {
        let request = Request::RelayListOwnedTenants(member.clone());
        let mut replies: FuturesUnordered<_> = (relays.iter())
            .map(|relay| self.peers.call_live(relay, request.clone()))
            .collect();
        while let Some(reply) = replies.next().await {
            if let Ok(Reply::Tenants(statuses)) = reply {
                return Some(statuses);
            }
        }
        None
    }

    async fn collect_owner_reports(&self) -> Result<OwnerReports, StorageError> {
        let members = self.peers.registry.read_members().await?;
        let request_list = |member| self.peers.call_live(member, Request::ListOwnedTenants);
        let replies = join_all(members.iter().map(request_list)).await;
        let (mut reports, mut relays) = (OwnerReports::default(), Vec::new());
        let mut unreached_members = Vec::new();
        for (member, reply) in members.iter().zip(replies) {
            let Ok(Reply::Tenants(statuses)) = reply else {
                unreached_members.push(member);
                continue;
            };
            reports.add_statuses(member, statuses);
            if *member != self.identity && self.peers.get_version(member) >= LEASE_VERSION {
                relays.push(member);
            }
        }
        let relays = fastrand::choose_multiple(relays, RELAY_COUNT);
        let relay_request = |member| self.request_relayed_list(member, &relays);
        let replies = join_all(unreached_members.iter().copied().map(relay_request)).await;
        for (member, statuses) in unreached_members.into_iter().zip(replies) {
            match statuses {
                Some(statuses) => reports.add_statuses(member, statuses),
                None => _ = reports.silent_members.insert(member.clone()),
            }
        }
        Ok(reports)
    }

    /// Returns whether the silent `member` has stopped, or `None` while that is being checked.
    fn poll_stopped_check(self: &Arc<Self>, member: &NodeIdentity) -> Option<bool> {
        let mut checks = self.stopped_checks.members.lock();
        if let Some((check, started_at)) = checks.get(&member.incarnation) {
            let (is_stopped, age) = (check.clone().now_or_never(), started_at.elapsed());
            let is_current = match is_stopped {
                Some(true) => age <= self.peers.get_failure_duration(member),
                Some(false) => false,
                None => true,
            };
            if is_current || age < RUNNING_CHECK_MAX_AGE {
                return is_stopped;
            }
        }
        let members = self.get_members();
        checks.retain(|key, _| members.iter().any(|member| member.incarnation == *key));
        let task = self.spawn(self.clone().is_process_running(member.clone()));
        let check = task.map(|result| matches!(result, Ok(Some(Ok(false)))));
        checks.insert(member.incarnation, (check.boxed().shared(), Instant::now()));
        None
    }

    /// Returns the owner in the cached route of `tenant` if that gave no report, and whether its
    /// group is replicated.
    fn find_silent_owner(
        &self,
        tenant: &TenantName,
        reports: &OwnerReports,
    ) -> Option<(NodeIdentity, bool)> {
        let ownership = self.get_route(tenant)?.ownership?;
        (!reports.reporting_members.contains(&ownership.owner))
            .then_some((ownership.owner, ownership.is_replicated))
    }

    /// Returns the owner of an unreported tenant whose cached route names a member that did report.
    /// That member knows whether it has closed the tenant or passed it on.
    async fn find_moving_owner(
        &self,
        tenant: &TenantName,
        reports: &OwnerReports,
        log_deadline: Instant,
    ) -> Option<NodeIdentity> {
        let owner = self.get_route(tenant)?.ownership?.owner;
        let owner = reports.reporting_members.get(&owner)?;
        let request = TenantRequest::GetRoute.address(tenant);
        match self.peers.call_live(owner, request).await {
            // A server of version 2 names itself also after it has deleted the tenant.
            Ok(Reply::Route(route))
                if route.get_owner() == Some(owner)
                    && self.peers.get_version(owner) < LEASE_VERSION =>
            {
                let deadline = log_deadline.max(Instant::now() + LIST_RETRY_TIMEOUT);
                _ = timeout_at(deadline, self.refresh_route(tenant)).await;
                Some(self.get_route(tenant)?.ownership?.owner)
            }
            Ok(Reply::Route(route)) => {
                self.learn_route(tenant, route.clone());
                Some(route.ownership?.owner)
            }
            Ok(_) => None,
            Err(_) => Some(owner.clone()),
        }
    }

    /// The members answer at different times, so neither end of a handover may report its tenant.
    async fn add_moving_tenants(
        &self,
        tenants: Vec<TenantName>,
        reports: &mut OwnerReports,
        log_deadline: Instant,
    ) {
        for tenants in tenants.chunks(ROUTE_REQUEST_CONCURRENCY) {
            let find_owner = |tenant| self.find_moving_owner(tenant, reports, log_deadline);
            let owners = join_all(tenants.iter().map(find_owner)).await;
            for (tenant, owner) in tenants.iter().zip(owners) {
                (reports.unconfirmed_owners).extend(owner.map(|owner| (tenant.clone(), owner)));
            }
        }
    }

    /// Reads the logs of `tenants`, whose stopped owners may have sealed them since their routes were
    /// cached. Returns whether any route names another owner now, or none.
    async fn refresh_unsealed_routes(&self, tenants: &[(&TenantName, NodeIdentity)]) -> bool {
        let log_reads = &self.stopped_checks.log_reads;
        (log_reads.lock()).retain(|_, read_at| read_at.elapsed() < MAX_UNSEALED_ROUTE_AGE);
        let refreshes = stream::iter(0..tenants.len())
            .take_until(sleep(LIST_RETRY_TIMEOUT))
            .for_each_concurrent(LOG_READ_CONCURRENCY, |index| async move {
                let (tenant, ref owner) = tenants[index];
                let key = (tenant.clone(), owner.incarnation);
                if !log_reads.lock().contains_key(&key) && self.refresh_route(tenant).await.is_ok()
                {
                    log_reads.lock().insert(key, Instant::now());
                }
            });
        _ = timeout(LOG_READ_TIMEOUT, refreshes).await;
        tenants.iter().any(|(tenant, owner)| {
            (self.get_route(tenant)).is_none_or(|route| route.get_owner() != Some(owner))
        })
    }

    async fn refresh_route(&self, tenant: &TenantName) -> Result<(), StorageError> {
        let bucket = TenantBucket::new(&self.store, tenant);
        let log = Log::open_settled(bucket, Priority::Commit).await?;
        log.read_to_end(Priority::Commit).await?;
        let route = Route::from(&log.lock_head().state);
        self.learn_route(tenant, route);
        Ok(())
    }

    /// Lists every tenant. One that no server owns has only its name and state.
    /// An `Unconfirmed` one also has its last known owner.
    pub async fn list_tenants(self: &Arc<Self>) -> Result<Vec<TenantStatus>, RequestError> {
        let deadline = Instant::now() + LIST_RETRY_TIMEOUT;
        let (tenants, mut reports) = tokio::try_join!(biased; list_existing_tenants(&self.store), self.collect_owner_reports())?;
        let (log_deadline, mut has_read_logs) = (Instant::now() + LOG_READ_TIMEOUT, false);
        let unconfirmed_tenants = loop {
            let is_unreported = |name: &&TenantName| {
                !reports.statuses.contains_key(*name)
                    && !reports.unconfirmed_owners.contains_key(*name)
            };
            let unreported_tenants = tenants.iter().filter(is_unreported).cloned().collect();
            self.add_moving_tenants(unreported_tenants, &mut reports, log_deadline)
                .await;
            // An unsealed tenant's owner has stopped, and may have left commits that the bucket lacks.
            let (mut unconfirmed_tenants, mut unsealed_tenants) = (Vec::new(), Vec::new());
            let mut is_checking = false;
            for tenant in (tenants.iter()).filter(|name| !reports.statuses.contains_key(*name)) {
                if let Some(owner) = reports.unconfirmed_owners.get(tenant) {
                    unconfirmed_tenants.push((tenant, owner.clone()));
                } else if let Some((owner, is_replicated)) =
                    self.find_silent_owner(tenant, &reports)
                {
                    let is_stopped = match reports.silent_members.contains(&owner) {
                        true => self.poll_stopped_check(&owner),
                        false => Some(true),
                    };
                    is_checking |= is_stopped.is_none();
                    if is_stopped != Some(true) {
                        unconfirmed_tenants.push((tenant, owner));
                    } else if is_replicated {
                        unsealed_tenants.push((tenant, owner));
                    }
                }
            }
            if unconfirmed_tenants.is_empty() || (!is_checking && Instant::now() >= deadline) {
                // A successor that the log names needs one more round to report its tenant.
                if has_read_logs || !self.refresh_unsealed_routes(&unsealed_tenants).await {
                    break unconfirmed_tenants.into_iter().chain(unsealed_tenants);
                }
                has_read_logs = true;
            } else {
                sleep(RETRY_DELAY).await;
            }
            reports = self.collect_owner_reports().await?;
        };
        for (tenant, owner) in unconfirmed_tenants {
            let status = TenantStatus {
                state: TenantState::Unconfirmed,
                owner: Some(owner.id.to_string()),
                ..TenantStatus::new_unopened(tenant.clone())
            };
            reports.statuses.insert(tenant.clone(), status);
        }
        for tenant in tenants {
            let entry = reports.statuses.entry(tenant);
            entry.or_insert_with_key(|tenant| TenantStatus::new_unopened(tenant.clone()));
        }
        Ok(reports.statuses.into_values().collect())
    }
}
