//! Lists all tenants. It asks the servers, since reading every tenant's log would cost too much.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Shared, join_all},
    stream::FuturesUnordered,
};
use pagefill_format::{NodeIdentity, TenantName};
use pagefill_storage::{StorageError, list_existing_tenants};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    ErrorKind, Node, RequestError, TenantState, TenantStatus,
    admin::CONFIRMATION_TIMEOUT,
    message::{Reply, Request},
    wire::LEASE_VERSION,
};

/// Shorter than the 3 s after which the status page reports an overdue answer.
const LIST_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(500);
const RELAY_COUNT: usize = 3;
/// Concurrent and successive lists share a check for this long. A stopped process is not checked
/// again while all its pings fail.
const RUNNING_CHECK_MAX_AGE: Duration = Duration::from_secs(10);

/// Resolves to false if the process is running, or the check has failed.
type StoppedCheck = Shared<BoxFuture<'static, bool>>;

/// The last check of each silent member and its start, by incarnation.
#[derive(Default)]
pub(crate) struct StoppedChecks(Mutex<HashMap<u64, (StoppedCheck, Instant)>>);

/// The members' answers to one round of `Request::ListOwnedTenants`.
#[derive(Default)]
struct OwnerReports {
    statuses: BTreeMap<TenantName, TenantStatus>,
    /// The servers that acted as a tenant's owner, and could not confirm it.
    unconfirmed_owners: BTreeMap<TenantName, NodeIdentity>,
    silent_members: BTreeSet<NodeIdentity>,
}

impl OwnerReports {
    fn add_statuses(&mut self, member: &NodeIdentity, statuses: Vec<TenantStatus>) {
        for status in statuses {
            if status.state == TenantState::Closed {
                self.unconfirmed_owners.insert(status.name, member.clone());
            } else if (self.statuses.get(&status.name)).is_none_or(|old| old.epoch <= status.epoch)
            {
                self.statuses.insert(status.name.clone(), status);
            }
        }
    }
}

impl Node {
    /// A tenant whose ownership is not confirmed has only its name, and the state `Closed`.
    pub(crate) async fn list_owned_tenants(&self) -> Vec<TenantStatus> {
        let owners = self.list_owners();
        let statuses = owners.iter().map(|(replica, owner)| async move {
            match timeout(LIST_CONFIRMATION_TIMEOUT, owner.confirm_ownership(replica)).await {
                Ok(Ok(())) => self.describe_tenant(replica, owner),
                _ => TenantStatus::new_unopened(replica.tenant.clone()),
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
        let mut checks = self.stopped_checks.0.lock();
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

    /// Lists every tenant. One that no server owns has only its name and state.
    /// It fails if a running server may own a tenant, and gives no confirmed status.
    pub async fn list_tenants(self: &Arc<Self>) -> Result<Vec<TenantStatus>, RequestError> {
        let (tenants, mut reports) = tokio::try_join!(biased; list_existing_tenants(&self.store), self.collect_owner_reports())?;
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        loop {
            let (mut unknown_tenants, mut is_checking) = (Vec::new(), false);
            for tenant in (tenants.iter()).filter(|name| !reports.statuses.contains_key(*name)) {
                if let Some(owner) = reports.unconfirmed_owners.get(tenant) {
                    unknown_tenants.push((tenant, owner));
                } else if !reports.silent_members.is_empty()
                    && let Some(route) = self.get_route(tenant)
                    && let Some(owner) = route.get_owner()
                    && let Some(owner) = reports.silent_members.get(owner)
                {
                    let is_stopped = self.poll_stopped_check(owner);
                    is_checking |= is_stopped.is_none();
                    unknown_tenants.extend((is_stopped != Some(true)).then_some((tenant, owner)));
                }
            }
            let Some((tenant, owner)) = unknown_tenants.first() else {
                break;
            };
            if !is_checking && Instant::now() >= deadline {
                return Err(ErrorKind::Unavailable.with_message(format!(
                    "the state of {} of {} tenants is unknown: the owner of {tenant} ({}) does not \
                     answer server {}, or cannot confirm that it is still the owner",
                    unknown_tenants.len(),
                    tenants.len(),
                    owner.id,
                    self.identity.id
                )));
            }
            sleep(RETRY_DELAY).await;
            reports = self.collect_owner_reports().await?;
        }
        for tenant in tenants {
            let entry = reports.statuses.entry(tenant);
            entry.or_insert_with_key(|tenant| TenantStatus::new_unopened(tenant.clone()));
        }
        Ok(reports.statuses.into_values().collect())
    }
}
