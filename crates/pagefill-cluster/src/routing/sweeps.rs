//! Spreads routes between servers.
//!
//! A server visits one member after another and copies the routes of the tenants that it owns. So
//! in a failover every server already has the route to the standby, and open connections to it.
//! A change reaches the tenant's route holders at once, and the others within one sweep.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    stream::{self, FuturesUnordered},
};
use pagefill_format::{NodeIdentity, TenantName};
use tokio::time::{Instant, sleep_until};

use crate::{
    message::{Reply, Request, TenantRequest, route::Route},
    peers::failure_detector::FAILURE_TIMEOUT,
    placement::{CHOICE_COUNT, GroupPeers, rank_members},
    routing::Router,
};

/// A sweep of 600 members takes a minute.
const VISIT_INTERVAL: Duration = Duration::from_secs(1);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
const MEMBERS_PER_VISIT: usize = 10;
/// How many members that were never visited are visited at once.
const FIRST_VISIT_CONCURRENCY: usize = 4;

impl Router {
    /// Returns the members that hear of a change of the tenant's route at once.
    pub fn list_route_holders(&self, tenant: &TenantName) -> Vec<NodeIdentity> {
        let members = self.registry.get_members();
        let ranked = rank_members(&members, tenant).into_iter();
        ranked.take(CHOICE_COUNT).cloned().collect()
    }

    pub fn announce_route(self: &Arc<Self>, tenant: &TenantName, route: Route) {
        self.announce_route_with_peers(tenant, route, &GroupPeers::default());
    }

    /// Tells the route holders, the peers of a replicated group, and `former_peers`.
    pub fn announce_route_with_peers(
        self: &Arc<Self>,
        tenant: &TenantName,
        route: Route,
        former_peers: &GroupPeers,
    ) {
        self.routes.learn_route(tenant, route.clone());
        let mut receivers = BTreeSet::from_iter(self.list_route_holders(tenant));
        receivers.extend(former_peers.iter().cloned());
        let replicated_group = route.ownership.iter().filter(|group| group.is_replicated);
        receivers.extend(replicated_group.flat_map(|group| group.iter_members().skip(1).cloned()));
        let request = TenantRequest::AnnounceRoute(route).address(tenant);
        for holder in receivers {
            let (router, request) = (self.clone(), request.clone());
            self.process
                .spawn(async move { router.peers.call_live(&holder, request).await });
        }
    }

    /// Once both servers of `route` are unresponsive, asks the route holders for a newer one.
    /// It never returns if they have none.
    ///
    /// Asking moves no tenant, so it waits only for the suspicion timeout of the standby, where
    /// `try_candidates` waits 100 ms or more. Both waits share the same pings.
    pub(super) async fn find_newer_route(&self, tenant: &TenantName, route: &Route) -> Route {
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

    /// Uses the connections of both lanes to `member`, and learns its routes.
    async fn sync_peer_routes(self: Arc<Self>, member: NodeIdentity) {
        if self.peers.probe(&member, FAILURE_TIMEOUT).await.is_some()
            && let Ok(Reply::Routes(routes)) =
                self.peers.call_live(&member, Request::ListRoutes).await
        {
            for (tenant, route) in routes {
                self.routes.learn_route(&tenant, route);
            }
        }
    }

    /// Visits the members that are not in `visited`, and makes `visited` the current members.
    async fn visit_new_members(self: &Arc<Self>, visited: &mut BTreeSet<NodeIdentity>) {
        let mut members = self.registry.sample_peers(usize::MAX);
        let known = std::mem::replace(visited, members.iter().cloned().collect());
        members.retain(|member| !known.contains(member));
        stream::iter(members)
            .for_each_concurrent(FIRST_VISIT_CONCURRENCY, |member| {
                self.clone().sync_peer_routes(member)
            })
            .await;
    }

    pub async fn run_route_sweeps(self: Arc<Self>) {
        let visit_joining_members = async {
            let (mut members, mut visited) = (self.registry.members.subscribe(), BTreeSet::new());
            loop {
                self.visit_new_members(&mut visited).await;
                _ = members.changed().await;
            }
        };
        let sweep = async {
            let (mut unvisited, mut expired_at) = (Vec::new(), Instant::now());
            loop {
                sleep_until(self.process.get_next_tick(VISIT_INTERVAL)).await;
                if unvisited.is_empty() {
                    unvisited = self.registry.sample_peers(usize::MAX);
                }
                if expired_at.elapsed() >= EXPIRY_INTERVAL {
                    self.routes.remove_expired_routes();
                    expired_at = Instant::now();
                }
                for member in unvisited.split_off(unvisited.len().saturating_sub(MEMBERS_PER_VISIT))
                {
                    self.process.spawn(self.clone().sync_peer_routes(member));
                }
            }
        };
        tokio::join!(biased; visit_joining_members, sweep);
    }
}
