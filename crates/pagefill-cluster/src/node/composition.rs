//! Creates the subsystems, and starts their background work.

use std::sync::{Arc, Weak};

use pagefill_format::{Epoch, TenantName};
use pagefill_storage::UsageWriter;
use pagefill_store::Store;
use pagefill_volume::{BackgroundLimits, ResourceBudget};

use crate::{
    admin::{
        drain::Drain, owner_operations::OwnerOperations, servers::ServerCommands,
        tenant_status::StatusReports, tenants::TenantCommands, usage::UsageReports,
    },
    balancing::{Balancer, group_selection::GroupSelector},
    error::StartError,
    execution::{Executor, admission::Admission, metering::UsageMeter},
    failover::{
        group_change::GroupChanges, handover::Handovers, idle_closure::IdleClosure,
        owner_lookup::OwnerLookups, store_access::StoreAccess,
        successor_requests::SuccessorRequests, takeover::Takeovers,
    },
    keys::{KeyRotation, ring::KeyRing},
    maintenance::{collection::Collector, compaction::Compactions, fill::Fills},
    membership::{
        records::derive_cluster_name, registry::Registry, settings::Settings, version::WriteVersion,
    },
    node::Node,
    options::NodeOptions,
    peers::Peers,
    process::{Process, data_directory::open_directories},
    registration::Registration,
    replication::{
        Replication, TenantTasks, lease_renewal::LeaseRenewal, owner::Owner, replica::Replica,
        replica_table::ReplicaTable,
    },
    routing::{Router, client_routes::ClientRoutes, routes::RouteTable},
    standby::{Follower, updates::StandbyUpdates},
    transport::Transport,
};

/// Creates a subsystem from clones of its dependencies, and from any values after the semicolon.
macro_rules! create {
    ($subsystem:ident: $($dependency:ident),+ $(; $($value:ident),+)?) => {
        Arc::new($subsystem::new($($dependency.clone()),+ $($(, $value)+)?))
    };
}

impl Node {
    pub fn create_client_routes(&self) -> ClientRoutes {
        ClientRoutes::new(self.router.clone())
    }

    pub(super) fn compose(
        store: Store,
        mut options: NodeOptions,
        address: String,
        transport: Arc<dyn Transport>,
        key_ring: Option<Arc<KeyRing>>,
    ) -> Result<Arc<Self>, StartError> {
        let lock = open_directories(&mut options)?;
        let background_limits = Arc::new(BackgroundLimits::new(ResourceBudget {
            page_memory_bytes: options.page_memory.as_u64(),
            ..ResourceBudget::default()
        }));
        let cluster_name = (options.cluster_name.clone())
            .unwrap_or_else(|| derive_cluster_name(store.get_location()));
        let process = Arc::new(Process::new(store.clone(), options, address)?);
        Ok(Arc::new_cyclic(|node: &Weak<Self>| {
            let registry = Arc::new(Registry::new(store, process.identity.clone(), cluster_name));
            let versions = create!(WriteVersion: process, registry);
            let settings = create!(Settings: process);
            let peers = Peers::new(process.clone(), node.clone(), transport, registry.clone());
            let keys = create!(KeyRotation: process, registry, peers, key_ring);
            let replicas = Arc::new(ReplicaTable::default());
            let routes = create!(RouteTable: replicas);
            let router = create!(Router: process, registry, peers, routes);
            let replication = create!(Replication:
                process, registry, peers, replicas, routes, router, node; key_ring,
                background_limits, lock);
            let lease_renewal = create!(LeaseRenewal:
                process, registry, replicas, router, replication);
            let registration = create!(Registration:
                process, registry, versions, peers, keys, lease_renewal);
            let admission = Arc::new(Admission::new());
            let usage_writer =
                UsageWriter::new(process.store.clone(), process.identity.incarnation);
            let meter = create!(UsageMeter: process, replicas; usage_writer);
            let executor = create!(Executor:
                process, peers, replicas, routes, replication, admission, meter);
            let fills = create!(Fills: process, registry, peers);
            let compactions = create!(Compactions: process);
            let collector = create!(Collector: process, registry, settings, routes, router);
            let selector = create!(GroupSelector: process, registry, peers);
            let balancer =
                create!(Balancer: process, registry, peers, replicas, routes, replication);
            let store_access = create!(StoreAccess: process, registry, peers, selector);
            let handovers = create!(Handovers: process, peers, replicas, routes, store_access);
            let idle_closure = create!(IdleClosure:
                process, replicas, router, replication, compactions, collector, handovers);
            let takeovers = create!(Takeovers:
                process, registry, peers, routes, router, replication, selector, balancer,
                store_access);
            let successor_requests = create!(SuccessorRequests:
                process, registry, peers, replicas, replication);
            let group_changes = create!(GroupChanges:
                process, registry, peers, replicas, replication, router, selector, store_access);
            let owner_lookups =
                create!(OwnerLookups: process, replicas, replication, admission, takeovers);
            let standby_updates = create!(StandbyUpdates: process, registry, peers, handovers);
            let follower = create!(Follower:
                process, registry, peers, replicas, routes, replication, balancer, takeovers);
            let status = create!(StatusReports:
                process, registry, peers, replicas, routes, router, compactions);
            let servers = create!(ServerCommands: registry, peers);
            let drain = create!(Drain:
                process, replicas, compactions, selector, store_access, handovers, takeovers,
                group_changes);
            let owner_operations = create!(OwnerOperations:
                process, replicas, replication, compactions, collector, handovers, takeovers,
                group_changes);
            let tenants = create!(TenantCommands: process, registry, peers, router, replication);
            let usage = create!(UsageReports: process, registry, peers, replicas, meter);
            Self {
                versions,
                settings,
                keys,
                takeovers,
                status,
                servers,
                tenants,
                usage,
                process,
                peers,
                replicas,
                routes,
                router,
                replication,
                lease_renewal,
                registration,
                meter,
                executor,
                fills,
                compactions,
                collector,
                balancer,
                store_access,
                handovers,
                idle_closure,
                successor_requests,
                group_changes,
                owner_lookups,
                standby_updates,
                follower,
                drain,
                owner_operations,
            }
        }))
    }

    pub(super) fn spawn_background_tasks(&self, recovered_epochs: Vec<(TenantName, Epoch)>) {
        let process = &self.process;
        process.spawn(
            self.successor_requests
                .clone()
                .ship_recovered_entries(recovered_epochs),
        );
        process.spawn(self.successor_requests.clone().run_witness_watch());
        process.spawn(self.lease_renewal.clone().run_bucket_lease());
        {
            // On saturated workers it would lapse, and each read of a degraded group would need the store.
            let runtime = self.peers.transport.get_control_runtime();
            let _context = runtime.enter();
            process.spawn(self.lease_renewal.clone().run_majority_lease());
        }
        process.spawn(self.store_access.clone().detect_store_loss());
        process.spawn(self.handovers.clone().watch_owners());
        process.spawn(self.idle_closure.clone().run_closures());
        process.spawn(self.lease_renewal.clone().run_notice_collection());
        process.spawn(self.registration.clone().run_membership());
        process.spawn(self.router.clone().run_route_sweeps());
        process.spawn(self.balancer.clone().run_heartbeat());
        process.spawn(self.balancer.clone().run_load_measurement());
        process.spawn(self.balancer.clone().run_replica_sweeps());
        process.spawn(self.balancer.clone().run_rebalancing());
        process.spawn(self.balancer.clone().run_cleanup());
        process.spawn(self.balancer.clone().run_erasure());
        process.spawn(self.collector.clone().run_sweeps());
        process.spawn(self.collector.clone().run_closed_tenant_collection());
        process.spawn(self.settings.clone().run_settings_refresh());
        let pressure = process.store.get_cpu_pressure().clone();
        process.spawn(self.executor.admission.clone().run_scheduler(pressure));
        process.spawn(self.meter.clone().run_metering());
        process.spawn(self.registration.clone().run_key_checks());
    }
}

impl TenantTasks for Node {
    fn spawn_replica_tasks(&self, replica: &Arc<Replica>) {
        let pressure = self.process.store.get_cpu_pressure().clone();
        self.executor.admission.schedule_passes(replica, pressure);
        replica.spawn(self.follower.clone().run_follower(replica.clone()));
        replica.spawn(replica.clone().load_stored_profile());
    }

    fn spawn_owner_tasks(&self, replica: &Arc<Replica>, owner: &Arc<Owner>) {
        owner.spawn((self.group_changes.clone()).run_group_changes(owner.clone(), replica.clone()));
        owner.spawn((self.standby_updates.clone()).run_updates(owner.clone(), replica.clone()));
        owner.spawn(owner.clone().run_lock_holder_checks(self.peers.clone()));
        let start_delay = self.peers.registry.draw_spread_delay();
        owner.spawn((owner.clone()).preload_key_archives(replica.clone(), start_delay));
        let (fills, compactions, collector) = (
            self.fills.clone(),
            self.compactions.clone(),
            self.collector.clone(),
        );
        let (replica, owner) = (replica.clone(), owner.clone());
        owner.clone().spawn(async move {
            tokio::join!(
                biased;
                fills.run_fill(&owner, &replica),
                compactions.run_compaction(&owner, &replica),
                compactions.run_periodic_snapshots(&owner, &replica),
                collector.run_collection(&owner, &replica),
                owner.run_stream_expiry(),
            );
        });
    }
}
