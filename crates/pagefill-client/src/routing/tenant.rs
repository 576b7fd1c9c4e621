//! What a client's connections to one tenant share: its route, its clock and its unsettled requests.

use std::future::ready;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Response;
use hyper::header::HeaderValue;
use pagefill_hrana::route::{NO_ROUTE, ROUTE_HEADER, Route, RouteTag};
use tokio::time::timeout;

use super::clock::StoreClock;
use super::key::{Position, parse_position};
use super::server::{Observers, Server, Verdict};
use super::settlement::UnsettledRequest;
use super::{Router, Servers};
use crate::Config;
use crate::config::Endpoint;

/// Bounds the delay of an error where the members' addresses are unreachable.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);

/// A way to send a request.
#[derive(Clone)]
pub(super) struct Target {
    pub endpoint: Arc<Endpoint>,
    pub server: Arc<Server>,
    /// The cluster that a connection must show before it gets a token. `None` for a seed.
    pub cluster_id: Option<u64>,
}

struct Member {
    id: u64,
    target: Target,
}

impl Member {
    /// Returns whether the member may get a token.
    fn is_trusted(&self) -> bool {
        (self.target.cluster_id).is_none_or(|id| self.target.server.is_member_of(id))
    }
}

struct KnownRoute {
    tag: RouteTag,
    tag_header: HeaderValue,
    /// The owner is first.
    members: Vec<Member>,
}

#[derive(Default)]
pub(super) struct TenantState {
    route: Option<Arc<KnownRoute>>,
    /// As of the latest response.
    pub position: Option<Position>,
    pub unsettled_requests: Vec<Arc<UnsettledRequest>>,
    /// How long the latest successful request that may commit has taken.
    pub commit_duration: Option<Duration>,
}

pub(super) struct Tenant {
    state: Mutex<TenantState>,
    pub clock: Arc<StoreClock>,
}

impl Tenant {
    pub fn new(clock: Arc<StoreClock>) -> Self {
        let state = Mutex::default();
        Self { state, clock }
    }

    pub fn lock_state(&self) -> MutexGuard<'_, TenantState> {
        self.state.lock().unwrap()
    }

    pub fn get_route_header(&self) -> HeaderValue {
        (self.lock_state().route.as_ref()).map_or(HeaderValue::from_static(NO_ROUTE), |route| {
            route.tag_header.clone()
        })
    }

    pub fn discard_route(&self) {
        self.lock_state().route = None;
    }

    /// The latest response decides, as its server has just heard from the tenant's owner.
    pub fn learn_from_response(
        &self,
        response: &Response<Bytes>,
        servers: &Servers,
        config: &Config,
    ) {
        let headers = response.headers();
        if self.clock.learn_from_response(headers) {
            // Most errors omit the position, as they do not prove that the token is valid.
            let mut state = self.lock_state();
            let previous = state.position.filter(|_| !response.status().is_success());
            state.position = parse_position(headers).or(previous);
        }
        let text = headers
            .get(ROUTE_HEADER)
            .and_then(|text| text.to_str().ok());
        let Some(Route { tag, members }) = text.and_then(Route::parse) else {
            return;
        };
        let members = members.into_iter().filter_map(|member| {
            let endpoint = Endpoint::parse_member(&member.url, &config.seeds)?;
            let seed = (config.seeds.iter()).find(|seed| seed.origin == endpoint.origin);
            let endpoint = seed
                .cloned()
                .or_else(|| (!config.uses_seeds_only).then(|| endpoint.into()))?;
            Some(Member {
                id: member.id,
                target: Target {
                    cluster_id: seed.is_none().then_some(tag.cluster_id),
                    ..servers.create_target(endpoint)
                },
            })
        });
        let members: Vec<_> = members.collect();
        for member in members.iter().filter(|member| !member.is_trusted()) {
            member.target.server.start_recovery();
        }
        let tag_header = HeaderValue::try_from(tag.to_string()).expect("a tag is ASCII");
        self.lock_state().route = Some(Arc::new(KnownRoute {
            tag,
            tag_header,
            members,
        }));
    }
}

impl Router {
    fn get_route(&self) -> Option<Arc<KnownRoute>> {
        self.tenant.lock_state().route.clone()
    }

    /// Changes whenever the client learns of another owner or epoch.
    pub fn get_route_tag(&self) -> Option<RouteTag> {
        Some(self.tenant.lock_state().route.as_ref()?.tag)
    }

    /// Returns the epoch of the latest `Pagefill-Position`, which also passes a proxy.
    pub fn get_epoch(&self) -> Option<u64> {
        Some(self.tenant.lock_state().position?.0)
    }

    /// Returns the first of the owner, the standby, the witness and the seeds that is not in
    /// `excluded`. If all have failed, returns the one that failed first.
    pub(super) fn select_target(&self, excluded: &[Arc<Server>]) -> Option<Target> {
        let is_included =
            |target: &Target| !(excluded.iter()).any(|server| Arc::ptr_eq(server, &target.server));
        let mut failed_targets = Vec::new();
        if let Some(route) = self.get_route() {
            for member in route
                .members
                .iter()
                .filter(|member| is_included(&member.target))
            {
                let (target, is_trusted) = (&member.target, member.is_trusted());
                if is_trusted && target.server.get_failure_time().is_none() {
                    return Some(target.clone());
                }
                target.server.start_recovery();
                failed_targets.extend(is_trusted.then(|| target.clone()));
            }
        }
        let (earlier_seeds, later_seeds) = self.config.seeds.split_at(self.first_seed_index);
        let seeds = (later_seeds.iter().chain(earlier_seeds))
            .map(|seed| self.servers.create_target(seed.clone()));
        for target in seeds.filter(is_included) {
            if !target.server.is_avoided() {
                return Some(target);
            }
            failed_targets.push(target);
        }
        (failed_targets.into_iter()).min_by_key(|target| target.server.get_failure_time())
    }

    /// Returns whether a member has become a target, after the pings that verify members. A blocking
    /// client runs those only during its calls, so its first failure can precede them.
    pub(super) async fn wait_for_discovery(&self) -> bool {
        let Some(route) = self.get_route() else {
            return false;
        };
        let members = route.members.iter().filter(|member| !member.is_trusted());
        let pings = FuturesUnordered::from_iter(members.map(|member| async {
            member.target.server.wait_for_ping().await;
            member.is_trusted()
        }));
        timeout(DISCOVERY_TIMEOUT, pings.any(ready)).await == Ok(true)
    }

    pub(super) fn is_owner(&self, server: &Arc<Server>) -> bool {
        self.get_route().is_some_and(|route| {
            (route.members.first()).is_some_and(|owner| Arc::ptr_eq(&owner.target.server, server))
        })
    }

    /// Returns the id of the route's owner, if that is suspected and `target` is another member.
    pub(super) fn find_suspect_id(&self, target: &Target) -> Option<u64> {
        let route = self.get_route()?;
        let (owner, others) = route.members.split_first()?;
        let is_target = |member: &Member| Arc::ptr_eq(&member.target.server, &target.server);
        (others.iter().any(is_target) && owner.is_trusted() && owner.target.server.is_suspected())
            .then_some(owner.id)
    }

    /// Like `Server::wait_for_silence`, but never returns while a request has nowhere else to go.
    pub(super) async fn wait_for_silence(
        &self,
        server: &Arc<Server>,
        min_verdict: Verdict,
        expected_duration: Duration,
    ) -> Verdict {
        let is_other = |member: &Member| !Arc::ptr_eq(&member.target.server, server);
        let is_observer = |member: &Member| is_other(member) && member.is_trusted();
        let has_alternative = self.config.seeds.len() > 1
            || self.config.seeds[0].origin != *server.origin
            || (self.get_route()).is_some_and(|route| route.members.iter().any(is_other));
        if !has_alternative {
            return std::future::pending().await;
        }
        let find_observers = || {
            let route = self.get_route()?;
            let member_id = route.members.iter().find(|member| !is_other(member))?.id;
            let observers = route.members.iter().filter(|member| is_observer(member));
            let servers: Vec<_> = observers
                .map(|member| member.target.server.clone())
                .collect();
            (!servers.is_empty()).then_some(Observers { member_id, servers })
        };
        (server.wait_for_silence(min_verdict, expected_duration, find_observers)).await
    }
}
