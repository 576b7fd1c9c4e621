//! What a server tells clients about its peers, so that they call a tenant's owner directly.

use std::sync::Arc;

use pagefill_format::TenantName;
use pagefill_hrana::route::{Route, RouteMember, RouteTag};
use xxhash_rust::xxh3::xxh3_64;

use crate::routing::Router;

#[derive(Clone)]
pub struct ClientRoutes {
    router: Arc<Router>,
    pub cluster_id: u64,
}

impl ClientRoutes {
    pub(crate) fn new(router: Arc<Router>) -> Self {
        let cluster_id = xxh3_64(router.registry.cluster_name.as_bytes());
        Self { router, cluster_id }
    }

    /// Returns the route of `tenant`, unless this server has none or its tag is `known_tag`.
    pub fn find_route(&self, tenant: &TenantName, known_tag: Option<RouteTag>) -> Option<Route> {
        let route = self.router.routes.get_route(tenant)?;
        let group = route
            .ownership
            .iter()
            .flat_map(|group| group.iter_members());
        let tag = RouteTag {
            cluster_id: self.cluster_id,
            epoch: route.position.epoch.get(),
            // Incarnations are random.
            group_hash: (group.clone())
                .fold(0, |hash, member| hash.rotate_left(7) ^ member.incarnation),
        };
        let members = group.filter_map(|member| {
            let base_url = self.router.registry.find_client_url(member)?;
            let (id, url) = (member.incarnation, format!("{base_url}/t/{tenant}/"));
            Some(RouteMember { id, url })
        });
        (known_tag != Some(tag)).then(|| Route {
            tag,
            members: members.collect(),
        })
    }

    /// Returns whether the member `id` answers a ping before this server would hedge a request for it.
    pub async fn probe_member(&self, id: u64) -> bool {
        let (members, peers) = (self.router.registry.get_members(), &self.router.peers);
        match members.iter().find(|member| member.incarnation == id) {
            Some(member) => (peers.probe(member, peers.get_hedge_timeout(member)).await).is_some(),
            None => false,
        }
    }
}
