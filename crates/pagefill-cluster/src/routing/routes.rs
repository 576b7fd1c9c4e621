//! What a server knows about who owns each tenant.

use std::{collections::HashMap, sync::Arc, time::Duration};

use derive_new::new;
use pagefill_format::{Epoch, TenantName};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::message::{Reply, route::Route};

/// The route of a tenant that nobody owns any more is dropped after this.
const ROUTE_EXPIRY_TIMEOUT: Duration = Duration::from_secs(3600);
/// A retried write is looked up among the idempotency records after its route's txid, and the log keeps those
/// of about a second of the busiest tenant. A write therefore starts from a route no older than this.
const MAX_WRITE_ROUTE_AGE: Duration = Duration::from_millis(300);

/// What the logs of this server's open tenants say.
pub(crate) trait LocalRoutes: Send + Sync {
    fn get_local_route(&self, tenant: &TenantName) -> Option<Route>;

    fn is_owner(&self, tenant: &TenantName) -> bool;
}

#[derive(new)]
pub(crate) struct RouteTable {
    local: Arc<dyn LocalRoutes>,
    /// Each tenant's newest route, and when it was last confirmed.
    #[new(default)]
    learned: Mutex<HashMap<TenantName, (Route, Instant)>>,
}

impl RouteTable {
    /// Returns the newest route that this server knows.
    pub fn get_route(&self, tenant: &TenantName) -> Option<Route> {
        let local = self.local.get_local_route(tenant);
        let routes = self.learned.lock();
        let learned = routes.get(tenant).map(|(route, _)| route.clone());
        local
            .into_iter()
            .chain(learned)
            .max_by_key(|route| route.position)
    }

    pub fn learn_route(&self, tenant: &TenantName, route: Route) {
        let mut routes = self.learned.lock();
        match routes.get_mut(tenant) {
            Some((known, _)) if known.position > route.position => {}
            Some(entry) => *entry = (route, Instant::now()),
            None => _ = routes.insert(tenant.clone(), (route, Instant::now())),
        }
    }

    /// Returns whether the route's txid is recent enough for a write to be retried after a failover.
    pub(super) fn has_recent_route(&self, tenant: &TenantName) -> bool {
        self.local.is_owner(tenant)
            || (self.get_route_age(tenant)).is_some_and(|age| age < MAX_WRITE_ROUTE_AGE)
    }

    fn get_route_age(&self, tenant: &TenantName) -> Option<Duration> {
        (self.learned.lock().get(tenant)).map(|(_, learned_at)| learned_at.elapsed())
    }

    pub(super) fn remove_expired_routes(&self) {
        (self.learned.lock())
            .retain(|_, (_, learned_at)| learned_at.elapsed() < ROUTE_EXPIRY_TIMEOUT);
    }

    /// Returns the reply to an attempt for `epoch` that this server did not execute.
    pub fn redirect_attempt(&self, tenant: &TenantName, epoch: Epoch) -> Reply {
        let later_route = (self.get_route(tenant)).filter(|route| route.position.epoch > epoch);
        later_route.map_or(Reply::Refused, Reply::Route)
    }
}
