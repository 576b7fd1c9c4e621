//! The server: its shared state, its life cycle, and the dispatch of peer requests.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    fs::File,
    panic::AssertUnwindSafe,
    path::PathBuf,
    sync::{Arc, OnceLock, Weak, atomic::AtomicU32},
    time::Duration,
};

use futures::{FutureExt, TryFutureExt, future::join_all};
use pagefill_format::{ClusterSettings, NodeIdentity, TenantName};
use pagefill_storage::{StorageError, run_blocking};
use pagefill_store::{Priority, Store, StoreError};
use pagefill_volume::{BackgroundLimits, ResourceBudget, Volume};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SetOnce, watch},
    task::JoinHandle,
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{
    ErrorKind, Failover, KeySource, NodeOptions, RequestError, Transport, VersionError,
    balancing::rebalancing::IncomingTenants,
    execution::{
        admission::RequestLimits,
        metering::{UsageMeter, is_spool_read},
    },
    failover::{overload::OpenLimit, takeover::TakeoverCause},
    membership::{records::derive_cluster_name, registry::Registry},
    message::{Reply, Request, TenantRequest, wire::Message},
    peers::{
        Peers,
        request_lease::{LeaseGrantor, RequestLease},
    },
    placement::Load,
    replication::{
        group::GroupDriver,
        leases::BucketLease,
        owner::Owner,
        replica::{DirectoryLock, Replica},
        wal::{MarkWriter, WriteAheadLog},
    },
    routing::routes::RouteTable,
    standby::working_set::MAX_PEER_READ_COUNT,
    transport::{
        keys::KeyRing,
        tcp::{TcpTransport, bind_listener},
    },
};

const MAX_LARGE_COMPACTION_COUNT: usize = 2;
/// Each holds its reads and several segments in memory while it waits for the store.
const MAX_SMALL_COMPACTION_COUNT: usize = 2;
/// After the handovers, peers have this long to learn the new routes from this server.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot use --data-dir {path}: {cause}")]
    DataDirectory { path: PathBuf, cause: String },
    #[error("cannot use --wal-dir {path}: {cause}")]
    WalDirectory {
        path: PathBuf,
        cause: std::io::Error,
    },
    #[error("cannot serve peers on --peer-listen {address}: {cause}")]
    PeerListener {
        address: std::net::SocketAddr,
        cause: String,
    },
    #[error("{0}")]
    Keys(String),
    #[error("--node-id {node_id} is in use by the running server at {address}")]
    DuplicateNodeId { node_id: String, address: String },
    #[error(
        "server {node_id} runs on this bucket with the cluster name {expected}, but this server has {actual}; give all servers the same --store and --store-endpoint, or pass --cluster-name {expected}"
    )]
    OtherClusterName {
        node_id: String,
        expected: String,
        actual: String,
    },
    #[error(
        "servers {node_ids:?} are running an earlier release (protocol version 1) on this bucket, and cannot share a cluster with this one; stop all of them first"
    )]
    Version1Running { node_ids: BTreeSet<String> },
    #[error(
        "servers of an earlier release (protocol version 1) are registered in this bucket, and may be frozen or cut off; stop them or, if they no longer run on this bucket, delete the objects {record_keys:?} below --store"
    )]
    Version1Silent { record_keys: Vec<String> },
    #[error(
        "this process had no bucket lease for {lapse:.0?} and may have missed a revocation; start it again"
    )]
    LeaseLapsed { lapse: Duration },
    #[error(transparent)]
    Version(#[from] VersionError),
    #[error("object {key} is malformed: {cause}")]
    MalformedObject {
        key: &'static str,
        cause: serde_json::Error,
    },
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

pub struct Node {
    pub(crate) identity: NodeIdentity,
    pub(crate) options: NodeOptions,
    pub(crate) store: Store,
    pub(crate) peers: Arc<Peers>,
    pub(crate) members: watch::Sender<Arc<[NodeIdentity]>>,
    pub(crate) settings: watch::Sender<ClusterSettings>,
    pub(crate) routes: RouteTable,
    pub(crate) bucket_lease: BucketLease,
    pub(crate) wal: WriteAheadLog,
    pub(crate) drivers: Mutex<HashMap<TenantName, Arc<GroupDriver>>>,
    pub(crate) replicas: Mutex<BTreeMap<TenantName, Arc<Replica>>>,
    pub(crate) directory_locks: Mutex<BTreeMap<TenantName, Weak<DirectoryLock>>>,
    /// What pings report.
    pub(crate) load: Mutex<Load>,
    /// When a worker thread last ran `run_heartbeat`.
    pub(crate) heartbeat_at: Mutex<Option<Instant>>,
    pub(crate) incoming_tenants: Mutex<IncomingTenants>,
    /// Empty if the transport needs no keys.
    pub(crate) key_ring: OnceLock<Arc<KeyRing>>,
    pub(crate) write_version: AtomicU32,
    /// Why this server had to leave the cluster.
    pub(crate) eviction: SetOnce<Arc<StartError>>,
    /// The number of failovers to this server, and the latest of them.
    pub(crate) failovers: Mutex<(u64, VecDeque<Failover>)>,
    pub(crate) meter: UsageMeter,
    pub(crate) limits: RequestLimits,
    pub(crate) open_limit: OpenLimit,
    pub(crate) large_compactions: Semaphore,
    pub(crate) small_compactions: Semaphore,
    pub(crate) peer_reads: Semaphore,
    pub(crate) background_limits: Arc<BackgroundLimits>,
    pub(crate) joined: CancellationToken,
    pub(crate) draining: CancellationToken,
    pub(crate) stopping: CancellationToken,
    pub(crate) started_at: Instant,
    _data_directory_lock: File,
}

fn lock_data_directory(options: &mut NodeOptions) -> std::io::Result<File> {
    for name in ["tenants", "scratch"] {
        std::fs::create_dir_all(options.data_dir.join(name))?;
    }
    options.data_dir = options.data_dir.canonicalize()?;
    let file = File::create(options.data_dir.join("lock"))?;
    file.try_lock()
        .map_err(|error| std::io::Error::other(format!("another server is using it ({error})")))?;
    Ok(file)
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
        let node = Self::new(store, options.clone(), address, transport.clone())?;
        node.key_ring.get_or_init(|| key_ring);
        transport
            .serve(listener, node.clone())
            .map_err(|error| reject(error.to_string()))?;
        node.join().await?;
        Ok(node)
    }

    /// Creates a server that `transport` reaches at `address`. It takes part in nothing until `join`.
    pub fn new(
        store: Store,
        mut options: NodeOptions,
        address: String,
        transport: Arc<dyn Transport>,
    ) -> Result<Arc<Self>, StartError> {
        let lock = lock_data_directory(&mut options);
        let lock = lock.map_err(|error| StartError::DataDirectory {
            path: options.data_dir.clone(),
            cause: error.to_string(),
        })?;
        if let Some(path) = options.wal_dir.take() {
            let result = std::fs::create_dir_all(&path).and_then(|()| path.canonicalize());
            options.wal_dir =
                Some(result.map_err(|cause| StartError::WalDirectory { path, cause })?);
        }
        let identity = NodeIdentity {
            id: options.node_id.clone(),
            incarnation: fastrand::u64(..),
            rack: options.rack.clone(),
            address,
        };
        let background_limits = Arc::new(BackgroundLimits::new(ResourceBudget {
            page_memory_bytes: options.page_memory.as_u64(),
            ..ResourceBudget::default()
        }));
        let cluster_name = (options.cluster_name.clone())
            .unwrap_or_else(|| derive_cluster_name(store.get_location()));
        let registry = Arc::new(Registry::new(store.clone(), identity.clone(), cluster_name));
        let bucket_lease = BucketLease::new(&store)?;
        Ok(Arc::new_cyclic(|node| Self {
            meter: UsageMeter::new(&store, identity.incarnation),
            members: registry.members.clone(),
            peers: Peers::new(
                identity.clone(),
                options.versions,
                node.clone(),
                transport,
                registry,
            ),
            identity,
            options,
            store,
            settings: Default::default(),
            routes: RouteTable::default(),
            bucket_lease,
            wal: WriteAheadLog::default(),
            drivers: Mutex::default(),
            replicas: Mutex::default(),
            directory_locks: Mutex::default(),
            load: Mutex::default(),
            heartbeat_at: Mutex::default(),
            incoming_tenants: Mutex::default(),
            key_ring: OnceLock::new(),
            write_version: AtomicU32::default(),
            eviction: SetOnce::new(),
            failovers: Mutex::default(),
            limits: RequestLimits::for_server(),
            open_limit: OpenLimit::default(),
            peer_reads: Semaphore::new(MAX_PEER_READ_COUNT),
            large_compactions: Semaphore::new(MAX_LARGE_COMPACTION_COUNT),
            small_compactions: Semaphore::new(MAX_SMALL_COMPACTION_COUNT),
            background_limits,
            joined: CancellationToken::new(),
            draining: CancellationToken::new(),
            stopping: CancellationToken::new(),
            started_at: Instant::now(),
            _data_directory_lock: lock,
        }))
    }

    /// Checks the store, registers this server and starts its background work.
    ///
    /// It waits out a slow store, to which an exit and a restart would only add load.
    pub async fn join(self: &Arc<Self>) -> Result<(), StartError> {
        let store = &self.store;
        (store.run_without_timeouts(store.check_requirements())).await?;
        let register = async {
            let mark_writer = MarkWriter::open(store, &self.identity.id).await?;
            tokio::try_join!(biased; self.record_key_order(), self.register(), self.renew_bucket_lease(store).err_into())?;
            // A duplicate of this server must be refused before it replaces the log's mark.
            tokio::try_join!(biased; self.join_settings().err_into(), self.open_write_ahead_log(mark_writer).err_into()).map(drop)
        };
        let (result, ()) =
            tokio::join!(biased; store.run_without_timeouts(register), store.warm_connections());
        if let Err(error) = result {
            self.deregister().await;
            self.stopping.cancel();
            return Err(error);
        }
        self.update_load();
        self.joined.cancel();
        self.spawn(self.clone().run_bucket_lease());
        self.spawn(self.clone().run_store_watch());
        self.spawn(self.clone().run_notice_collection());
        self.spawn(self.clone().run_membership());
        self.spawn(self.clone().run_route_sweeps());
        self.spawn(self.clone().run_heartbeat());
        self.spawn(self.clone().run_load_measurement());
        self.spawn(self.clone().run_replica_sweeps());
        self.spawn(self.clone().run_rebalancing());
        self.spawn(self.clone().run_cleanup());
        self.spawn(self.clone().run_sweeps());
        self.spawn(self.clone().run_closed_tenant_collection());
        self.spawn(self.clone().run_settings_refresh());
        self.spawn(self.clone().run_metering());
        self.spawn(self.clone().run_key_checks());
        self.notify_members(Message::Join).await;
        Ok(())
    }

    /// Hands every tenant over and leaves the cluster. Requests are still routed afterwards.
    pub async fn shut_down(self: &Arc<Self>) {
        self.shut_down_with(async {}).await
    }

    /// Like `shut_down`, and runs `drain_clients` after the handovers, while this server is a member.
    pub async fn shut_down_with(self: &Arc<Self>, drain_clients: impl Future<Output = ()>) {
        if let Err(error) = self.drain().await {
            tracing::warn!(%error, "not every tenant was handed over; the rest fail over");
        }
        drain_clients.await;
        self.deregister().await;
        tokio::time::sleep(SHUTDOWN_DELAY).await;
        if let Err(error) = self.flush_usage().await {
            tracing::warn!(%error, "the last minute of usage is lost");
        }
        join_all(
            self.list_replicas()
                .iter()
                .map(|replica| self.close_replica(replica, true)),
        )
        .await;
        self.stopping.cancel();
    }

    pub fn is_ready(&self) -> bool {
        !self.is_draining() && !self.is_cut_off()
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.draining.is_cancelled()
    }

    /// Runs `task` until the server stops.
    pub(crate) fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        tokio::spawn(self.stopping.clone().run_until_cancelled_owned(task))
    }

    /// Returns the next multiple of `interval` since the server's start. Periodic checks that wait for
    /// it share one wakeup, and wakeups are most of an idle server's CPU time.
    pub(crate) fn get_next_tick(&self, interval: Duration) -> Instant {
        let tick_count = self.started_at.elapsed().as_nanos() / interval.as_nanos() + 1;
        self.started_at + Duration::from_nanos((tick_count * interval.as_nanos()) as u64)
    }

    pub(crate) fn get_tenants_directory(&self) -> PathBuf {
        self.options.data_dir.join("tenants")
    }

    pub(crate) fn get_tenant_directory(&self, tenant: &TenantName) -> PathBuf {
        self.get_tenants_directory().join(tenant.as_str())
    }

    pub(crate) fn get_scratch_directory(&self) -> PathBuf {
        self.options.data_dir.join("scratch")
    }

    pub(crate) fn find_owner(&self, tenant: &TenantName) -> Option<(Arc<Replica>, Arc<Owner>)> {
        let replica = self.find_replica(tenant)?;
        replica.get_owner().map(|owner| (replica, owner))
    }

    pub(crate) fn list_owners(&self) -> Vec<(Arc<Replica>, Arc<Owner>)> {
        self.list_replicas()
            .into_iter()
            .filter_map(|replica| replica.get_owner().map(|owner| (replica, owner)))
            .collect()
    }

    /// A handler is a task of its own, so that no caller can cancel it halfway.
    pub(crate) fn spawn_handler(
        self: Arc<Self>,
        request: Request,
        lease: Arc<RequestLease>,
    ) -> JoinHandle<Reply> {
        tokio::spawn(async move {
            // A panic is final for the request: a retry in a new epoch would only panic again.
            let result = AssertUnwindSafe(self.handle_request(request, lease))
                .catch_unwind()
                .await;
            let report_panic = |_| {
                Err(ErrorKind::OutcomeUnknown
                    .with_message("the server failed while it ran the request"))
            };
            result
                .unwrap_or_else(report_panic)
                .unwrap_or_else(Reply::Failed)
        })
    }

    async fn handle_request(
        self: &Arc<Self>,
        request: Request,
        lease: Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        if request.needs_lease() && !lease.wait_until_valid().await {
            return Ok(Reply::Refused);
        }
        match request {
            Request::Drain => {
                self.drain().await?;
                self.release_write_ahead_log().await?
            }
            Request::ReplacePeer(peer) => self.replace_peer(&peer).await,
            Request::Relay(peer, tenant, request) => {
                let grantor = LeaseGrantor::for_relay(&self.peers, lease);
                return Ok(grantor.relay(&peer, request.address(&tenant)).await);
            }
            Request::DescribeNode => {
                let (failover_count, recent) = self.failovers.lock().clone();
                return Ok(Reply::Node {
                    load: self.measure_load(),
                    failover_count,
                    recent_failovers: recent.into(),
                });
            }
            Request::ProbeRead => return Ok(self.answer_read_probe().await),
            Request::ListRoutes => return Ok(Reply::Routes(self.list_owned_routes())),
            Request::ListOwnedTenants => {
                return Ok(Reply::Tenants(self.list_owned_tenants().await));
            }
            Request::RelayListOwnedTenants(_) => return Ok(Reply::Refused),
            Request::Tenant(tenant, request) => {
                return Box::pin(self.handle_tenant_request(&tenant, *request, &lease)).await;
            }
        }
        Ok(Reply::Done)
    }

    async fn handle_tenant_request(
        self: &Arc<Self>,
        tenant: &TenantName,
        request: TenantRequest,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let arrived_at = Instant::now();
        Ok(match request {
            TenantRequest::Read {
                pipeline,
                known_route,
            } => {
                let is_spool_read = is_spool_read(&pipeline);
                let read = self.run_with_store(self.handle_read(tenant, pipeline, known_route));
                self.record_request(tenant, arrived_at, is_spool_read, read.await)?
            }
            TenantRequest::Execute { pipeline, attempt } => {
                let is_spool_read = is_spool_read(&pipeline);
                let result = self.handle_execute(tenant, pipeline, attempt, lease).await;
                self.record_request(tenant, arrived_at, is_spool_read, result)?
            }
            TenantRequest::Acquire {
                prefetch,
                known_route,
            } => {
                self.run_with_store(self.handle_acquire(tenant, prefetch, known_route))
                    .await?
            }
            TenantRequest::TakeOver { .. } if !self.is_ready() => Reply::Refused,
            TenantRequest::TakeOver { epoch } => {
                let replica = self.open_replica(tenant, Priority::Urgent).await?;
                Reply::Route(
                    self.acquire_ownership(&replica, TakeoverCause::Succession { epoch })
                        .await?,
                )
            }
            // It names no outage and may be late. Its sender's last candidate is the sender itself.
            TenantRequest::AcceptDataLoss => Reply::Refused,
            TenantRequest::Group(sender, request) => Reply::Group(
                self.get_driver(tenant)
                    .answer_request(sender, request)
                    .await,
            ),
            TenantRequest::Donate { epoch, member } => {
                self.answer_donation_request(tenant, epoch, member)
            }
            TenantRequest::Follow(update) => self.apply_update(tenant, update).await?,
            TenantRequest::ReadWorkingSet(read) => self.read_working_set(tenant, read).await,
            TenantRequest::LoadWorkingSet { hot_pages } => {
                self.load_working_set(tenant, hot_pages).await?
            }
            TenantRequest::AnnounceRoute(route) => {
                self.record_replicated_role(tenant, &route);
                self.learn_route(tenant, route);
                Reply::Done
            }
            TenantRequest::NoteCommit(notice) => {
                self.get_driver(tenant).note_commit(notice);
                Reply::Done
            }
            TenantRequest::ProbeWrite => self.answer_write_probe(tenant).await,
            TenantRequest::ProbeLayerWrite => self.answer_layer_write_probe(tenant).await,
            TenantRequest::ProbePrefixReads => self.answer_prefix_read_probe(tenant).await,
            TenantRequest::GetRoute => self.get_route(tenant).map_or(Reply::Refused, Reply::Route),
            TenantRequest::CountLocalPages => {
                let directory = self.get_tenant_directory(tenant);
                Reply::PageCount(match self.find_replica(tenant) {
                    Some(replica) => replica.volume.count_present_pages(),
                    None => run_blocking(move || Volume::count_stored_pages(&directory)).await,
                })
            }
            TenantRequest::GetStatus => self.answer_status_request(tenant).await,
            TenantRequest::Operate(operation) => {
                self.perform_operation(tenant, operation, lease).await?
            }
            TenantRequest::Restore(attempt, target) => {
                self.perform_restore(tenant, attempt, target, lease).await?
            }
            TenantRequest::Delete(attempt) => self.perform_deletion(tenant, attempt, lease).await?,
        })
    }
}
