//! What a server knows about who owns each tenant.
//!
//! A server visits one member after another and copies the routes of the tenants that it owns. So
//! in a failover every server already has the route to the standby, and open connections to it.
//! A change reaches the tenant's route holders at once, and the others within one sweep.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream, stream::FuturesUnordered};
use pagefill_format::{NodeIdentity, TenantName};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{
    Node,
    message::{Reply, Request, Route, TenantRequest},
    peers::FAILURE_TIMEOUT,
    placement::{CHOICE_COUNT, rank_members},
    replication::replica::Replica,
};

/// A sweep of 600 members takes a minute.
const VISIT_INTERVAL: Duration = Duration::from_secs(1);
const MEMBERS_PER_VISIT: usize = 10;
/// How many members that were never visited are visited at once.
const FIRST_VISIT_CONCURRENCY: usize = 4;
/// The route of a tenant that nobody owns any more is dropped after this.
const ROUTE_EXPIRY_TIMEOUT: Duration = Duration::from_secs(3600);
/// A retried write is looked up among the receipts after its route's txid, and the log keeps those
/// of about a second of the busiest tenant. A write therefore starts from a route no older than this.
const MAX_WRITE_ROUTE_AGE: Duration = Duration::from_millis(300);

/// Each tenant's newest route, and when it was last confirmed.
#[derive(Default)]
pub(crate) struct RouteTable(Mutex<HashMap<TenantName, (Route, Instant)>>);

impl RouteTable {
    fn remove_expired_routes(&self) {
        (self.0.lock()).retain(|_, (_, learned_at)| learned_at.elapsed() < ROUTE_EXPIRY_TIMEOUT);
    }
}

impl Node {
    /// Returns the newest route that this server knows.
    pub(crate) fn get_route(&self, tenant: &TenantName) -> Option<Route> {
        let local = self.find_replica(tenant).map(|replica| replica.get_route());
        let routes = self.routes.0.lock();
        let learned = routes.get(tenant).map(|(route, _)| route.clone());
        local
            .into_iter()
            .chain(learned)
            .max_by_key(|route| route.position)
    }

    pub(crate) fn learn_route(&self, tenant: &TenantName, route: Route) {
        let mut routes = self.routes.0.lock();
        match routes.get_mut(tenant) {
            Some((known, _)) if known.position > route.position => {}
            Some(entry) => *entry = (route, Instant::now()),
            None => _ = routes.insert(tenant.clone(), (route, Instant::now())),
        }
    }

    /// Returns whether the route's txid is recent enough for a write to be retried after a failover.
    pub(crate) fn has_recent_route(&self, tenant: &TenantName) -> bool {
        self.find_owner(tenant).is_some()
            || (self.get_route_age(tenant)).is_some_and(|age| age < MAX_WRITE_ROUTE_AGE)
    }

    pub(crate) fn get_route_age(&self, tenant: &TenantName) -> Option<Duration> {
        (self.routes.0.lock().get(tenant)).map(|(_, learned_at)| learned_at.elapsed())
    }

    /// Returns the members that hear of a change of the tenant's route at once.
    pub(crate) fn list_route_holders(&self, tenant: &TenantName) -> Vec<NodeIdentity> {
        let members = self.get_members();
        let ranked = rank_members(&members, tenant).into_iter();
        ranked.take(CHOICE_COUNT).cloned().collect()
    }

    pub(crate) fn announce_route(self: &Arc<Self>, replica: &Replica) {
        let route = replica.get_route();
        self.learn_route(&replica.tenant, route.clone());
        let mut receivers = BTreeSet::from_iter(self.list_route_holders(&replica.tenant));
        let replicated_group = route.ownership.iter().filter(|group| group.is_replicated);
        receivers.extend(replicated_group.flat_map(|group| group.iter_members().skip(1).cloned()));
        let request = TenantRequest::AnnounceRoute(route).address(&replica.tenant);
        for holder in receivers {
            let (node, request) = (self.clone(), request.clone());
            self.spawn(async move { node.peers.call_live(&holder, request).await });
        }
    }

    /// Once both servers of `route` are silent, asks the route holders for a newer one.
    /// It never returns if they have none.
    ///
    /// Asking moves no tenant, so it waits only for the suspicion silence of the standby, where
    /// `try_candidates` waits 100 ms or more. Both waits share the same pings.
    pub(crate) async fn find_newer_route(&self, tenant: &TenantName, route: &Route) -> Route {
        for peer in [route.get_owner(), route.get_standby()]
            .into_iter()
            .flatten()
        {
            self.peers.wait_for_suspicion(peer).await;
        }
        let holders = self.list_route_holders(tenant);
        let ask = |holder| {
            self.peers
                .call(holder, TenantRequest::GetRoute.address(tenant))
        };
        let mut replies: FuturesUnordered<_> = holders.iter().map(ask).collect();
        while let Some(reply) = replies.next().await {
            if let Ok(Reply::Route(newer)) = reply
                && newer.supersedes(Some(route))
            {
                return newer;
            }
        }
        std::future::pending().await
    }

    pub(crate) fn list_owned_routes(&self) -> Vec<(TenantName, Route)> {
        let owners = self.list_owners().into_iter();
        owners
            .map(|(replica, _)| (replica.tenant.clone(), replica.get_route()))
            .collect()
    }

    /// Uses the connections of both lanes to `member`, and learns its routes.
    async fn sync_peer_routes(self: Arc<Self>, member: NodeIdentity) {
        if self.peers.probe(&member, FAILURE_TIMEOUT).await.is_some()
            && let Ok(Reply::Routes(routes)) =
                self.peers.call_live(&member, Request::ListRoutes).await
        {
            for (tenant, route) in routes {
                self.learn_route(&tenant, route);
            }
        }
    }

    /// Visits the members that are not in `visited`, and makes `visited` the current members.
    async fn visit_new_members(self: &Arc<Self>, visited: &mut BTreeSet<NodeIdentity>) {
        let mut members = self.sample_peers(usize::MAX);
        let known = std::mem::replace(visited, members.iter().cloned().collect());
        members.retain(|member| !known.contains(member));
        stream::iter(members)
            .for_each_concurrent(FIRST_VISIT_CONCURRENCY, |member| {
                self.clone().sync_peer_routes(member)
            })
            .await;
    }

    pub(crate) async fn run_route_sweeps(self: Arc<Self>) {
        let meet_members = async {
            let (mut members, mut visited) = (self.members.subscribe(), BTreeSet::new());
            loop {
                self.visit_new_members(&mut visited).await;
                _ = members.changed().await;
            }
        };
        let sweep = async {
            let mut unvisited = Vec::new();
            loop {
                sleep_until(self.get_next_tick(VISIT_INTERVAL)).await;
                if unvisited.is_empty() {
                    unvisited = self.sample_peers(usize::MAX);
                    self.routes.remove_expired_routes();
                }
                for member in unvisited.split_off(unvisited.len().saturating_sub(MEMBERS_PER_VISIT))
                {
                    self.spawn(self.clone().sync_peer_routes(member));
                }
            }
        };
        tokio::join!(biased; meet_members, sweep);
    }
}
