//! What a server knows about who owns each tenant.

use std::{collections::HashMap, sync::Arc, time::Duration};

use derive_new::new;
use pagefill_format::{Epoch, NodeIdentity, TenantName};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::message::{Reply, route::Route};

/// The route of a tenant that nobody owns any more is dropped after this.
const ROUTE_EXPIRY_TIMEOUT: Duration = Duration::from_secs(3600);
/// The last group of a closed tenant is remembered, and keeps its files, for this long.
const CLOSED_ROUTE_EXPIRY_TIMEOUT: Duration = Duration::from_secs(30 * 86_400);
/// A retried write is looked up among the idempotency records after its route's txid, and the log keeps those
/// of about a second of the busiest tenant. A write therefore starts from a route no older than this.
const MAX_WRITE_ROUTE_AGE: Duration = Duration::from_millis(300);

/// What the logs of this server's open tenants say.
pub(crate) trait LocalRoutes: Send + Sync {
    fn get_local_route(&self, tenant: &TenantName) -> Option<Route>;

    fn is_owner(&self, tenant: &TenantName) -> bool;
}

/// A tenant's newest route.
struct Entry {
    route: Route,
    confirmed_at: Instant,
    /// The previous route, if it names an owner and `route` does not.
    last_owned_route: Option<Box<Route>>,
}

#[derive(new)]
pub(crate) struct RouteTable {
    local: Arc<dyn LocalRoutes>,
    #[new(default)]
    learned: Mutex<HashMap<TenantName, Entry>>,
}

impl RouteTable {
    /// Returns the newest route that this server knows.
    pub fn get_route(&self, tenant: &TenantName) -> Option<Route> {
        let local = self.local.get_local_route(tenant);
        let routes = self.learned.lock();
        let learned = routes.get(tenant).map(|entry| entry.route.clone());
        local
            .into_iter()
            .chain(learned)
            .max_by_key(|route| route.position)
    }

    /// Returns the newest route that names an owner. For a closed tenant, that is its last group.
    pub fn get_last_owned_route(&self, tenant: &TenantName) -> Option<Route> {
        let newest_route = self.get_route(tenant);
        newest_route
            .filter(|route| route.ownership.is_some())
            .or_else(|| {
                let routes = self.learned.lock();
                let entry = routes.get(tenant)?;
                let route = entry.last_owned_route.as_deref().unwrap_or(&entry.route);
                route.ownership.is_some().then(|| route.clone())
            })
    }

    /// Returns whether `tenant` is closed, and `server` was in its last group.
    pub fn is_former_member(&self, tenant: &TenantName, server: &NodeIdentity) -> bool {
        let routes = self.learned.lock();
        let route = (routes.get(tenant)).and_then(|entry| entry.last_owned_route.as_deref());
        (route.and_then(|route| route.ownership.as_ref()))
            .is_some_and(|group| group.iter_members().any(|member| member == server))
    }

    pub fn learn_route(&self, tenant: &TenantName, route: Route) {
        let (mut routes, confirmed_at) = (self.learned.lock(), Instant::now());
        match routes.get_mut(tenant) {
            Some(entry) if entry.route.position > route.position => {}
            Some(entry) => {
                let previous = std::mem::replace(&mut entry.route, route);
                entry.confirmed_at = confirmed_at;
                if entry.route.ownership.is_some() {
                    entry.last_owned_route = None;
                } else if previous.ownership.is_some() {
                    entry.last_owned_route = Some(previous.into());
                }
            }
            // With that route, this server would not take a route holder's word for the last group.
            None if route.ownership.is_none() => {}
            None => {
                let entry = Entry {
                    route,
                    confirmed_at,
                    last_owned_route: None,
                };
                routes.insert(tenant.clone(), entry);
            }
        }
    }

    /// Returns whether the route's txid is recent enough for a write to be retried after a failover.
    pub(super) fn has_recent_route(&self, tenant: &TenantName) -> bool {
        self.local.is_owner(tenant)
            || (self.get_route_age(tenant)).is_some_and(|age| age < MAX_WRITE_ROUTE_AGE)
    }

    fn get_route_age(&self, tenant: &TenantName) -> Option<Duration> {
        (self.learned.lock().get(tenant)).map(|entry| entry.confirmed_at.elapsed())
    }

    pub(super) fn remove_expired_routes(&self) {
        self.learned.lock().retain(|_, entry| {
            let expiry_timeout = match entry.last_owned_route {
                Some(_) => CLOSED_ROUTE_EXPIRY_TIMEOUT,
                None => ROUTE_EXPIRY_TIMEOUT,
            };
            entry.confirmed_at.elapsed() < expiry_timeout
        });
    }

    /// Returns the reply to an attempt for `epoch` that this server did not execute.
    pub fn redirect_attempt(&self, tenant: &TenantName, epoch: Epoch) -> Reply {
        let later_route = (self.get_route(tenant)).filter(|route| route.position.epoch > epoch);
        later_route.map_or(Reply::Refused, Reply::Route)
    }
}
