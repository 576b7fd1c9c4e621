//! Selects the server of each request, and sends copies to others where that is safe.

mod clock;
mod delivery;
mod exchange;
mod heartbeat;
mod key;
mod prefetch;
mod server;
mod settlement;
mod tenant;
mod watchdog;

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use futures_util::future::BoxFuture;
use hyper::header::HeaderValue;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use self::clock::StoreClock;
use self::delivery::Delivery;
pub use self::heartbeat::Heartbeats;
use self::server::Server;
use self::tenant::{Target, Tenant};
use crate::Config;
use crate::codec::{Failure, Reply};
use crate::config::{Endpoint, Origin};
use crate::request::{Request, RequestKind};
use crate::transport::Transport;

/// Beyond this many servers or tenants, the client forgets those that nothing uses.
const MAX_CACHE_LENGTH: usize = 100_000;
/// This many answered requests pay for one retry of a request that was refused for overload.
const RETRY_COST: u32 = 10;
const MAX_RETRY_DEBT: u32 = 100 * RETRY_COST;

/// What a second copy of a request could do.
#[derive(Clone, Default)]
pub(crate) struct Safety {
    pub may_commit: bool,
    /// Whether its baton has a transaction, and so is valid for one copy.
    pub is_in_transaction: bool,
    /// Whether it can commit, or opens or continues a stream with state.
    pub needs_key: bool,
    pub application_key: Option<HeaderValue>,
    /// The epoch in which its stream got state. A tenant that was created later refuses its key.
    pub stream_epoch: Option<u64>,
    /// Of the lost transaction that it replays. A tenant that was created or restored since refuses its key.
    pub replayed_baton: Option<HeaderValue>,
    /// Whether it is forwarded for a driver, which repeats it after `Retry-After`. Knex does not.
    pub is_retried_by_sender: bool,
    /// Is kept until the request has an outcome, or else until its settlement has ended.
    pub settlement_guard: Option<Arc<OwnedMutexGuard<()>>>,
}

/// What the client of a proxy has demanded of its request, on the store's clock and in the tenant's log.
#[derive(Clone, Copy, Default)]
pub struct SenderLimits {
    /// Its `Pagefill-Deadline`.
    pub deadline_ms: Option<u64>,
    /// Its `Pagefill-Epoch`.
    pub epoch: Option<u64>,
}

/// A configuration's URLs, and whether it uses only those.
type TenantKey = (Arc<str>, bool);

/// What all connections of a client share.
#[derive(Default)]
pub(crate) struct Servers {
    transport: Arc<Transport>,
    servers: Mutex<HashMap<Origin, Arc<Server>>>,
    tenants: Mutex<HashMap<TenantKey, Arc<Tenant>>>,
    /// By the first seed of a configuration, so the tenants of one cluster share theirs.
    clocks: Mutex<HashMap<Origin, Arc<StoreClock>>>,
    retry_debt: AtomicU32,
}

fn get_or_insert<K: Clone + Eq + Hash, V>(
    cache: &Mutex<HashMap<K, Arc<V>>>,
    key: &K,
    is_needed: impl Fn(&V) -> bool,
    create_value: impl FnOnce() -> V,
) -> Arc<V> {
    let mut cache = cache.lock().unwrap();
    if let Some(value) = cache.get(key) {
        return value.clone();
    }
    if cache.len() >= MAX_CACHE_LENGTH && cache.len() == cache.capacity() {
        cache.retain(|_, value| Arc::strong_count(value) > 1 || is_needed(value));
    }
    cache
        .entry(key.clone())
        .or_insert(create_value().into())
        .clone()
}

impl Servers {
    pub fn new(transport: Transport) -> Self {
        Self {
            transport: transport.into(),
            ..Self::default()
        }
    }

    fn create_target(&self, endpoint: Arc<Endpoint>) -> Target {
        let create_server = || Server::new(endpoint.origin.clone(), self.transport.clone());
        let server = get_or_insert(&self.servers, &endpoint.origin, |_| false, create_server);
        Target {
            endpoint,
            server,
            cluster_id: None,
        }
    }

    /// Returns whether the budget allows another retry.
    fn pay_for_retry(&self) -> bool {
        let add_cost = |debt| (debt < MAX_RETRY_DEBT).then_some(debt + RETRY_COST);
        self.retry_debt
            .try_update(Relaxed, Relaxed, add_cost)
            .is_ok()
    }

    fn record_success(&self) {
        _ = (self.retry_debt).try_update(Relaxed, Relaxed, |debt| debt.checked_sub(1));
    }
}

#[derive(Clone)]
pub(crate) struct Router {
    servers: Arc<Servers>,
    tenant: Arc<Tenant>,
    pub config: Config,
    pub limits: SenderLimits,
    /// It is random, which spreads the connections that have no route.
    first_seed_index: usize,
}

impl Router {
    pub fn new(servers: Arc<Servers>, config: Config) -> Self {
        let key = (config.urls.clone(), config.uses_seeds_only);
        let is_needed = |tenant: &Tenant| !tenant.lock_state().unsettled_requests.is_empty();
        let create_tenant = || {
            let origin = &config.seeds[0].origin;
            Tenant::new(get_or_insert(
                &servers.clocks,
                origin,
                |_| false,
                StoreClock::default,
            ))
        };
        Self {
            tenant: get_or_insert(&servers.tenants, &key, is_needed, create_tenant),
            limits: SenderLimits::default(),
            servers,
            first_seed_index: fastrand::usize(..config.seeds.len()),
            config,
        }
    }

    pub fn get_preferred_url(&self) -> String {
        let target = self.select_target(&[]).expect("a configuration has a seed");
        target.endpoint.url.clone()
    }

    /// Sends `request` on the stream of `baton`, so that it takes effect at most once.
    ///
    /// The box keeps the types of callers' futures within the compiler's recursion limit.
    pub fn send_request<'a>(
        &'a self,
        request: &'a Request,
        baton: Option<&str>,
        safety: Safety,
        deadline: Instant,
    ) -> BoxFuture<'a, Result<Reply, Failure>> {
        let body = request.encode_body(baton);
        Box::pin(async move {
            // A driver behind this proxy settles its own writes, and its heartbeats must not wait.
            if !request.is_forwarded {
                self.settle_abandoned_requests(deadline).await?;
            }
            let needs_key = match request.kind {
                RequestKind::Pipeline => safety.needs_key || safety.application_key.is_some(),
                // A repeat of a cursor cannot return the rows that an earlier copy has begun to read.
                _ => safety.may_commit,
            };
            let mut delivery = Delivery::new(self, request, body, safety.clone(), deadline);
            if request.is_forwarded {
                delivery.adopt_forwarded_key();
            } else if needs_key {
                self.fetch_key_origin(&safety, deadline).await?;
                delivery.create_key().map_err(Failure::not_run)?;
            }
            delivery.run().await
        })
    }
}
