//! The server: its subsystems and its life cycle.

mod composition;
mod dispatch;
mod local_read;
pub(crate) mod suspicion;

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, future::join_all};
use pagefill_format::{KeyOrigin, TenantName};
use pagefill_hrana::PipelineRequest;
use pagefill_store::Store;
use tokio_util::sync::CancellationToken;

use crate::{
    admin::{
        drain::Drain, owner_operations::OwnerOperations, servers::ServerCommands,
        slow_server::SlowServerWatch, tenant_status::StatusReports, tenants::TenantCommands,
        usage::UsageReports,
    },
    balancing::Balancer,
    error::{RequestError, StartError},
    execution::{Executor, metering::UsageMeter},
    failover::{
        group_change::GroupChanges, handover::Handovers, idle_closure::IdleClosure,
        owner_lookup::OwnerLookups, store_access::StoreAccess,
        successor_requests::SuccessorRequests, takeover::Takeovers,
    },
    keys::{
        KeyRotation,
        ring::{KeyRing, KeySource},
    },
    maintenance::{collection::Collector, compaction::Compactions, fill::Fills},
    membership::{settings::Settings, version::WriteVersion},
    message::{
        baton::Baton, grant::Grant, idempotency::IdempotencyKey, wire::Message,
        workload::ParsedPipeline,
    },
    options::NodeOptions,
    peers::Peers,
    process::Process,
    registration::Registration,
    replication::{
        Replication, lease_renewal::LeaseRenewal, replica_table::ReplicaTable,
        wal::mark::MarkWriter,
    },
    routing::{Router, routes::RouteTable},
    standby::{Follower, updates::StandbyUpdates},
    transport::{Transport, socket::bind_listener, tcp::TcpTransport},
};

/// After the handovers, peers have this long to learn the new routes from this server.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(200);

/// A server. Its public fields are the operator's interface.
pub struct Node {
    pub versions: Arc<WriteVersion>,
    pub settings: Arc<Settings>,
    pub keys: Arc<KeyRotation>,
    pub takeovers: Arc<Takeovers>,
    pub status: Arc<StatusReports>,
    pub servers: Arc<ServerCommands>,
    pub tenants: Arc<TenantCommands>,
    pub usage: Arc<UsageReports>,
    process: Arc<Process>,
    peers: Arc<Peers>,
    replicas: Arc<ReplicaTable>,
    routes: Arc<RouteTable>,
    router: Arc<Router>,
    replication: Arc<Replication>,
    lease_renewal: Arc<LeaseRenewal>,
    registration: Arc<Registration>,
    meter: Arc<UsageMeter>,
    executor: Arc<Executor>,
    fills: Arc<Fills>,
    compactions: Arc<Compactions>,
    collector: Arc<Collector>,
    balancer: Arc<Balancer>,
    store_access: Arc<StoreAccess>,
    handovers: Arc<Handovers>,
    idle_closure: Arc<IdleClosure>,
    successor_requests: Arc<SuccessorRequests>,
    group_changes: Arc<GroupChanges>,
    owner_lookups: Arc<OwnerLookups>,
    standby_updates: Arc<StandbyUpdates>,
    follower: Arc<Follower>,
    drain: Arc<Drain>,
    owner_operations: Arc<OwnerOperations>,
}

impl Node {
    /// Listens for peers and joins the cluster. Peers must have a key in common.
    pub async fn start(
        store: Store,
        options: NodeOptions,
        keys: Arc<dyn KeySource>,
    ) -> Result<Arc<Self>, StartError> {
        let key_ring = Arc::new(KeyRing::load(keys).map_err(StartError::Keys)?);
        let reject = |cause: String| StartError::PeerListener {
            address: options.peer_listen,
            cause,
        };
        let listener =
            bind_listener(options.peer_listen).map_err(|error| reject(error.to_string()))?;
        let bound = listener
            .local_addr()
            .map_err(|error| reject(error.to_string()))?;
        let address = match &options.advertise {
            Some(address)
                if address
                    .rsplit_once(':')
                    .is_some_and(|(_, port)| port.parse::<u16>().is_ok()) =>
            {
                address.clone()
            }
            Some(host) => format!("{host}:{}", bound.port()),
            None if bound.ip().is_unspecified() => {
                return Err(reject("a wildcard address needs --advertise".to_owned()));
            }
            None => bound.to_string(),
        };
        let transport = Arc::new(
            TcpTransport::new(key_ring.clone()).map_err(|error| reject(error.to_string()))?,
        );
        let node = Self::compose(
            store,
            options.clone(),
            address,
            transport.clone(),
            Some(key_ring),
        )?;
        transport
            .serve(listener, node.clone())
            .map_err(|error| reject(error.to_string()))?;
        node.join().await?;
        (node.process.start_speed_probe()).map_err(|error| StartError::DataDirectory {
            path: options.data_dir.clone(),
            cause: error.to_string(),
        })?;
        {
            let runtime = node.peers.transport.get_control_runtime();
            let _context = runtime.enter();
            node.process.spawn(node.process.clone().run_stall_probe());
        }
        node.process.spawn(node.status.clone().run_health_reports());
        Ok(node)
    }

    /// Creates a server that `transport` reaches at `address`. It takes part in nothing until `join`.
    pub fn new(
        store: Store,
        options: NodeOptions,
        address: String,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>, StartError> {
        Self::compose(store, options, address, transport, None)
    }

    /// Checks the store, registers this server and starts its background work.
    ///
    /// It waits out a slow store, to which an exit and a restart would only add load.
    pub async fn join(self: &Arc<Self>) -> Result<(), StartError> {
        let store = &self.process.store;
        (store.run_without_timeouts(store.check_requirements())).await?;
        let register = async {
            let (mark_writer, ()) = tokio::try_join!(biased; MarkWriter::open(store, &self.process.identity.id).err_into::<StartError>(), self.lease_renewal.acquire_majority_lease().err_into())?;
            tokio::try_join!(biased; self.keys.record_key_order(), self.registration.register(), self.lease_renewal.renew_bucket_lease(store).err_into())?;
            // A duplicate of this server must be refused before it replaces the log's mark.
            tokio::try_join!(biased; self.settings.join_settings().err_into(), self.replication.open_write_ahead_log(mark_writer).err_into()).map(drop)
        };
        let (result, ()) =
            tokio::join!(biased; store.run_without_timeouts(register), store.warm_connections());
        if let Err(error) = result {
            self.registration.deregister().await;
            self.process.stopping.cancel();
            return Err(error);
        }
        let recovered_epochs = self.replication.wal.list_epochs();
        self.balancer.update_load();
        self.process.joined.cancel();
        // Lower layers hold it weakly, and it runs until it stops, whoever else holds it.
        let node = self.clone();
        self.process
            .spawn(std::future::pending().map(move |()| drop(node)));
        self.spawn_background_tasks(recovered_epochs);
        let watch =
            SlowServerWatch::new(self.process.clone(), self.peers.clone(), self.drain.clone());
        self.process.spawn(watch.run_checks());
        self.registration.notify_members(Message::Join).await;
        Ok(())
    }

    /// Hands every tenant over and leaves the cluster. Requests are still routed afterwards.
    pub async fn shut_down(self: &Arc<Self>) {
        self.shut_down_with(Duration::ZERO, async {}).await
    }

    /// Like `shut_down`, and runs `drain_clients` after the handovers, while this server is a member.
    /// In a store outage, a member of a replicated group stays in it for `outage_timeout`.
    pub async fn shut_down_with(
        self: &Arc<Self>,
        outage_timeout: Duration,
        drain_clients: impl Future<Output = ()>,
    ) {
        let store_outage = CancellationToken::new();
        let watch_store = async {
            self.drain
                .wait_for_store_outage(tokio::time::Instant::now() + outage_timeout)
                .await;
            self.router.has_stopped_without_store.store(true, Relaxed);
            store_outage.cancel();
            std::future::pending().await
        };
        let leave_cluster = async {
            let release = store_outage.run_until_cancelled(self.drain.release_tenants());
            if let Some(Err(error)) = release.await {
                tracing::warn!(%error, "not every tenant was handed over; the rest fail over");
            }
            drain_clients.await;
            self.registration.announce_departure().await;
            (store_outage.run_until_cancelled(self.registration.delete_record())).await;
            tokio::time::sleep(SHUTDOWN_DELAY).await;
            match store_outage
                .run_until_cancelled(self.meter.flush_usage())
                .await
            {
                Some(Ok(())) => {}
                Some(Err(error)) => tracing::warn!(%error, "the last minute of usage is lost"),
                None => tracing::warn!("the usage since the store's last answer is lost"),
            }
        };
        tokio::select! { biased; () = leave_cluster => {}, () = watch_store => {} }
        join_all(
            self.replicas
                .list_replicas()
                .iter()
                .map(|replica| self.replication.close_replica(replica, true)),
        )
        .await;
        self.process.stopping.cancel();
    }

    /// Ends each forwarded keyed request that is slow, because the process is about to exit.
    /// Its client repeats it through another server.
    pub fn end_keyed_requests(&self) {
        self.router.exit_due.cancel();
    }

    pub fn is_ready(&self) -> bool {
        self.process.is_ready()
    }

    /// Returns once this server can no longer be a member. It must then shut down.
    pub async fn wait_for_eviction(&self) -> Arc<StartError> {
        self.process.eviction.wait().await.clone()
    }

    /// Returns the time of the store's clock, which labels commits.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.process.store.get_unix_time_ms()
    }

    /// Executes a pipeline on whichever server can, and returns the JSON encoding of its response.
    pub async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        grant: impl Into<Grant>,
    ) -> Result<Bytes, RequestError> {
        let grant = grant.into();
        let pipeline = ParsedPipeline::new(request, grant.profile).await?;
        self.execute_parsed(tenant, &pipeline, grant).await
    }

    /// Like `execute`. The pipeline is encoded only if it goes to another server.
    pub async fn execute_parsed(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        match self.try_local_read(tenant, pipeline, grant).await? {
            Some(body) => Ok(body),
            None => {
                self.router
                    .execute_parsed(tenant, pipeline, grant)
                    .boxed()
                    .await
            }
        }
    }

    /// Returns what a client may state as the origin of a key that it creates now.
    pub fn get_key_origin(&self, tenant: &TenantName) -> KeyOrigin {
        self.router.get_key_origin(tenant)
    }

    /// Returns the store's time against which a deadline is tested.
    pub fn get_deadline_time_ms(&self) -> u64 {
        self.process.store.get_deadline_time_ms()
    }

    /// Lets the running copy with `key` begin to commit until `deadline_ms`. Fails if none is running.
    pub async fn renew_key(
        &self,
        tenant: &TenantName,
        key: IdempotencyKey,
        deadline_ms: u64,
    ) -> Result<(), RequestError> {
        self.router.renew_key(tenant, key, deadline_ms).await
    }

    /// Tells the owner that the client of the stream of `baton` is alive. With `is_receiving`, that
    /// client does not have the whole response yet, so the stream is not idle.
    pub async fn send_heartbeat(
        &self,
        tenant: &TenantName,
        baton: Baton,
        is_receiving: bool,
    ) -> Result<(), RequestError> {
        self.router
            .send_heartbeat(tenant, baton, is_receiving)
            .await
    }

    /// Returns the refusal that the tenant's next request on a new stream would get for lack of CPU.
    /// A caller can then spare itself the parsing of that request.
    pub fn refuse_early(
        &self,
        tenant: &TenantName,
    ) -> Option<futures::future::BoxFuture<'static, RequestError>> {
        self.executor.refuse_early(tenant)
    }

    /// Answers a message from another server's `Transport::call`.
    ///
    /// A transport calls this in the order in which messages arrive, and may poll the futures in any order.
    pub fn handle_message(&self, message: Bytes) -> impl Future<Output = Bytes> + Send + use<> {
        self.peers.handle_message(message)
    }
}
