//! Tests of a cluster in one process. Those that change the state of the whole process are in `tests/*.rs`.

#[path = "support/call_counts.rs"]
mod call_counts;
#[path = "support/crashes.rs"]
mod crashes;
#[path = "../../../pagefill-volume/tests/volume/faulty_disk.rs"]
#[allow(dead_code, reason = "these tests use a part")]
mod faulty_disk;
#[path = "support/fixture.rs"]
mod fixture;
#[path = "support/keyed.rs"]
mod keyed;
#[path = "support/small_server.rs"]
mod small_server;
#[path = "support/streams.rs"]
mod streams;
mod support;

mod backpressure;
mod bounded_waits;
mod closed_tenant;
mod cold_requests;
mod detection;
mod disk_faults;
mod group_commit;
mod group_health;
mod group_repair;
mod handover;
mod idle_closure;
mod idle_tenant;
mod keys;
mod keys_in_outage;
mod large_transactions;
mod late_activation;
mod late_requests;
mod leases;
mod liveness;
mod log_probes;
mod majority_lease;
mod module_order;
mod placement;
mod purge;
mod recovery;
mod registration;
mod restore_in_place;
mod revocation;
mod routing;
mod scheduling;
mod short_faults;
mod shutdown;
mod silent_routers;
mod slow_open;
mod standby;
mod store_bill;
mod suspicion;
mod takeover_round_trips;
mod tenant_list;
mod upgrade;
mod usage;
mod write_admission;
mod zones;
