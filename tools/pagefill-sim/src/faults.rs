//! The faults that a schedule draws from.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use pagefill_cluster::{ErrorKind, Operation};
use pagefill_format::TenantName;
use pagefill_storage::COLLECTION_GRACE;
use tokio::time::sleep;

use crate::{
    attribution::{Cause, check_command_error, record_fault},
    bucket::{StoreFault, StoreFaultPeriod},
    cluster::Cluster,
    disk::DiskFault,
    network::{LinkFault, LinkFaultPeriod},
    process::get_time,
    random::{choose, draw_chance, draw_duration},
    restart::Stop,
    trace::record_event,
};

const MAINTENANCE: [&[Operation]; 5] = [
    &[Operation::Compact, Operation::Gc],
    &[Operation::Snapshot, Operation::Gc],
    &[Operation::PauseFill],
    &[Operation::ResumeFill],
    &[Operation::Checkpoint],
];
const MAX_CLOCK_JUMP_MS: i64 = 48 * 3600 * 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Restart(Stop),
    Pause,
    /// A pause in which `CLOCK_MONOTONIC` stops.
    Suspend,
    /// Cuts a host off from its peers in both directions.
    Isolation,
    /// Cuts one or two hosts off from the others and from the bucket. Their clients still reach them.
    Partition,
    /// Affects a random set of link directions.
    Links(LinkFault),
    Store(StoreFault),
    /// Pauses the fill, and fails reads of layers for longer than a miss waits.
    PageReadOutage,
    Disk(DiskFault),
    ClockJump,
    /// One to all hosts lose power at once, and return one by one.
    PowerFailure,
    /// Sets the tenant's durability level at random.
    LevelChange,
    Maintenance,
}

const FAULTS: &[Fault] = &[
    Fault::Restart(Stop::Kill),
    Fault::Restart(Stop::PowerLoss),
    Fault::Restart(Stop::PowerLossDuringSync),
    Fault::Restart(Stop::Shutdown),
    Fault::Restart(Stop::Drain),
    Fault::PowerFailure,
    Fault::Pause,
    Fault::Suspend,
    Fault::Isolation,
    Fault::Partition,
    Fault::Links(LinkFault::Blocked),
    Fault::Links(LinkFault::Slow),
    Fault::Links(LinkFault::Reset),
    Fault::Store(StoreFault::Down),
    Fault::Store(StoreFault::Unreachable),
    Fault::Store(StoreFault::SlowRequest),
    Fault::Store(StoreFault::SlowReply),
    Fault::Store(StoreFault::Throttled),
    Fault::Store(StoreFault::LostReply),
    Fault::Store(StoreFault::LateWrite),
    Fault::Store(StoreFault::CorruptBody),
    Fault::Store(StoreFault::CutBody),
    Fault::Store(StoreFault::Forbidden),
    Fault::Store(StoreFault::LayerReadsDown),
    Fault::Disk(DiskFault::Full),
    Fault::Disk(DiskFault::SyncError),
    Fault::Disk(DiskFault::SyncFull),
    Fault::Disk(DiskFault::Failed),
    Fault::Store(StoreFault::StrayNotFound),
    Fault::ClockJump,
    Fault::Maintenance,
];

/// This many faults, from the first, can cause a takeover. Most schedules have one of them.
const SERVER_FAULT_COUNT: usize = 13;

/// Draws the faults of one schedule. A few kinds, repeated, reach deeper states than all kinds at once.
pub fn draw_fault_kinds() -> Vec<Fault> {
    let mut faults = vec![Fault::Maintenance];
    if draw_chance(0.97) {
        faults.extend((0..fastrand::usize(1..=3)).map(|_| choose(&FAULTS[..SERVER_FAULT_COUNT])));
        faults.extend((0..fastrand::usize(0..=4)).map(|_| choose(FAULTS)));
    }
    faults
}

pub fn draw_fault_duration() -> Duration {
    match fastrand::bool() {
        true => draw_duration(Duration::from_secs(3)),
        false => Duration::from_secs(20).mul_f64(fastrand::f64().powi(2)),
    }
}

impl Cluster {
    pub fn impair_links(
        &self,
        fault: LinkFault,
        duration: Duration,
        is_affected: impl Fn(usize, usize) -> bool,
    ) {
        let (host_count, end) = (self.hosts.len(), get_time() + duration);
        let links =
            (0..host_count * host_count).map(|index| (index / host_count, index % host_count));
        for (source, destination) in
            links.filter(|link| link.0 != link.1 && is_affected(link.0, link.1))
        {
            record_event(
                "link impairment",
                format_args!("{source} to {destination} {fault:?}"),
            );
            record_fault(Cause::Network, end);
            self.network.fault_periods.lock().push(LinkFaultPeriod {
                fault,
                source,
                destination,
                end,
            });
        }
    }

    pub fn isolate_host(&self, host_index: usize, duration: Duration) {
        let is_affected = |source, destination| source == host_index || destination == host_index;
        self.impair_links(LinkFault::Blocked, duration, is_affected);
    }

    fn partition_hosts(&self, side: [usize; 2], duration: Duration) {
        self.impair_links(LinkFault::Blocked, duration, |source, destination| {
            side.contains(&source) != side.contains(&destination)
        });
        let fault = choose(&[StoreFault::Down, StoreFault::Unreachable]);
        for host_index in side {
            self.bucket.add_fault(StoreFaultPeriod {
                fault,
                host_index: Some(host_index),
                probability: 1.0,
                end: get_time() + duration,
            });
        }
    }

    /// Returns whether a tenant named `name` has been deleted, or is being deleted.
    fn may_be_absent(&self, name: &TenantName) -> bool {
        let (tenants, deleted_tenants) = (self.tenants.lock(), self.deleted_tenants.lock());
        (tenants
            .iter()
            .chain(deleted_tenants.iter().map(|(tenant, _)| tenant)))
        .any(|tenant| tenant.name == *name && tenant.is_possibly_absent())
    }

    pub async fn force_maintenance(&self, tenant: TenantName, operations: &[Operation]) {
        let Some(server) = self.find_server(self.draw_host_index()) else {
            return;
        };
        for &operation in operations {
            let (name, started_at) = (tenant.clone(), get_time());
            let result = server
                .run(|node| async move { node.tenants.run_operation(&name, operation).await });
            let result = result.await;
            if let Some(Err(error)) = &result
                && !(error.kind == ErrorKind::TenantNotFound && self.may_be_absent(&tenant))
            {
                check_command_error(&operation, started_at, error);
            }
            record_event(
                &format!("operation {operation:?}"),
                format_args!("{result:?}"),
            );
        }
    }

    async fn fail_page_reads(&self, tenant: TenantName) {
        self.force_maintenance(tenant, &[Operation::PauseFill])
            .await;
        let duration = Duration::from_secs(fastrand::u64(11..25));
        self.bucket.add_fault(StoreFaultPeriod {
            fault: StoreFault::LayerReadsDown,
            host_index: None,
            probability: 1.0,
            end: get_time() + duration,
        });
        sleep(duration).await;
    }

    /// Injects `fault`, and returns once it has ended.
    pub async fn inject_fault(self: Arc<Self>, fault: Fault, tenant: TenantName) {
        let last_log_writer = self
            .bucket
            .last_log_writer
            .lock()
            .filter(|_| draw_chance(0.4));
        let host_index = last_log_writer.unwrap_or_else(|| self.draw_host_index());
        let duration = draw_fault_duration();
        record_event(
            &format!("fault {fault:?}"),
            format_args!("host {host_index} for {duration:?}"),
        );
        match (fault, self.find_server(host_index)) {
            (Fault::Restart(stop), _) => {
                return self.restart_server(host_index, stop, duration).await;
            }
            (Fault::PowerFailure, _) => return self.fail_power().await,
            (Fault::LevelChange, _) => return self.change_level(tenant).await,
            (Fault::Isolation, _) => self.isolate_host(host_index, duration),
            (Fault::Partition, _) => {
                let other_index = choose(&[host_index, self.draw_host_index()]);
                self.partition_hosts([host_index, other_index], duration);
            }
            (Fault::Links(fault), _) => self.impair_links(fault, duration, |_, _| fastrand::bool()),
            (Fault::Store(fault), _) => {
                let period = StoreFaultPeriod {
                    fault,
                    host_index: draw_chance(0.6).then_some(host_index),
                    probability: choose(&[0.1, 0.5, 1.0]),
                    end: get_time() + duration,
                };
                self.bucket.add_fault(period);
            }
            (Fault::Pause, Some(server)) => server.process.pause(duration),
            (Fault::Suspend, Some(server)) => server.process.suspend(duration),
            (Fault::PageReadOutage, _) => return self.fail_page_reads(tenant).await,
            (Fault::Disk(fault), Some(server)) => {
                let period = (fault, get_time() + duration);
                record_fault(Cause::Disk, period.1);
                server.get_disk().lock().fault_periods.push(period);
            }
            (Fault::ClockJump, Some(server)) => {
                let offset_ms = fastrand::i64(-MAX_CLOCK_JUMP_MS..MAX_CLOCK_JUMP_MS);
                let offset_ms = offset_ms >> fastrand::u32(..20);
                self.hosts[host_index]
                    .wall_clock_offset_ms
                    .store(offset_ms, Relaxed);
                return server.process.set_wall_clock_offset(offset_ms);
            }
            (Fault::Maintenance, _) => {
                return self.force_maintenance(tenant, choose(&MAINTENANCE)).await;
            }
            (_, None) => return,
        }
        // A host that returns from a long absence should find the objects that it knew collected.
        let collect = async {
            if duration > COLLECTION_GRACE && fastrand::bool() {
                sleep(draw_duration(COLLECTION_GRACE)).await;
                self.force_maintenance(tenant, choose(&MAINTENANCE[..2]))
                    .await;
            }
        };
        tokio::join!(collect, sleep(duration));
    }
}
