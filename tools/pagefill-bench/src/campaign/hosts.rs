//! The roles that run processes: a shard of the store, and a host's servers with their gateway.

use std::convert::Infallible;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::try_join_all;
use pagefill_testkit::{Process, StoreClient, StoreLocation, wait_until};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::coordinator::Coordinator;
use super::machine::{HostRole, MachineSample, MachineTrace};
use super::server_log::read_events;
use super::timetable::ScheduledLoss;
use super::{Arguments, BUCKET};
use crate::cores::Cores;
use crate::environment::{Options, locate_binary};
use crate::rack_loss::{START_TIMEOUT, ServerGroup, measure_cpu_around_fault};
use crate::report::Report;
use crate::traffic::sleep_until_precisely;

/// Hosts start their servers one after another, with this much time for each server.
const START_INTERVAL: Duration = Duration::from_millis(50);
/// The clock is read again this long before each fault.
pub const SYNCHRONIZATION_LEAD: Duration = Duration::from_secs(4);
pub const LOG_INTERVAL: Duration = Duration::from_secs(4);

pub struct Host<'a> {
    pub options: &'a Options,
    pub arguments: &'a Arguments,
    pub coordinator: &'a Coordinator,
    pub log_directory: &'a Path,
    /// The results of all of its roles so far.
    pub report: Mutex<Report>,
}

/// Waits until every shard answers through `endpoint`.
pub async fn wait_for_store(endpoint: &str) -> Result<()> {
    let client = StoreClient::new(endpoint);
    let check = || async { client.get_stats().await.map(|_| Some(())) };
    wait_until(&format!("{endpoint} answers"), START_TIMEOUT, check).await
}

impl Host<'_> {
    /// A failed reading, as for lack of descriptors, must not end the host and discard its results.
    pub async fn log_machine_load(&self) -> Infallible {
        loop {
            let before = MachineSample::read_counters();
            sleep(LOG_INTERVAL).await;
            let (Ok(before), Ok(after)) = (before, MachineSample::read_counters()) else {
                continue;
            };
            let compute_percent = |get_ms| after.compute_cpu_percent(&before, get_ms).round();
            let busy_percent = compute_percent(MachineSample::get_busy_ms);
            let steal_percent = compute_percent(|sample| sample.steal_ms);
            let disk = rustix::fs::statvfs(&self.options.work_directory).ok();
            let free_disk_mb = disk.map(|disk| disk.f_bavail * disk.f_frsize / 1_000_000);
            tracing::info!(busy_percent, steal_percent, free_disk_mb, "machine");
        }
    }

    /// Adds `part` to this host's report, and saves that, so that a later failure cannot discard it.
    pub fn add_report(&self, part: Report) {
        let mut report = self.report.lock();
        report.merge(part);
        if let Some(path) = &self.options.json
            && let Err(error) = report.save_json(path)
        {
            tracing::warn!("{error:#}");
        }
    }

    /// Reads this machine's counters from shortly before `fault_time` until the end of `loss`.
    pub async fn trace_machine(
        &self,
        role: HostRole,
        loss: &ScheduledLoss,
        fault_time: Instant,
        sum_server_seconds: impl Fn() -> f64,
    ) {
        let identity = (self.arguments.host.as_str(), role, loss.number);
        let duration = loss.end - loss.start;
        let trace = MachineTrace::record_trace(identity, fault_time, duration, sum_server_seconds);
        self.add_report(Report {
            machine_traces: vec![trace.await],
            ..Report::default()
        });
    }

    /// Starts the stand-in of the `pagefill` beside this program, whichever build is under test.
    fn start_store(
        &self,
        name: &str,
        port: u16,
        configure: impl FnOnce(&mut Command),
    ) -> Result<Process> {
        let arguments = self.arguments;
        let urls: Vec<_> = (0..arguments.store_hosts.len())
            .map(|index| arguments.format_shard_url(index))
            .collect();
        let mut command = Command::new(locate_binary(None)?);
        command
            .args(["store", "--shards", &urls.join(",")])
            .arg(format!(
                "--listen={}:{port}",
                arguments.get_listen_address()
            ))
            .args(&self.options.store_arguments)
            .env("NO_COLOR", "1");
        configure(&mut command);
        Process::spawn(
            &mut command,
            &self.log_directory.join(format!("{name}.log")),
        )
    }

    /// Sleeps until shortly before the fault of `loss`, and returns its local instant.
    async fn wait_for_loss(&self, loss: &ScheduledLoss) -> Result<Instant> {
        sleep_until(
            self.coordinator
                .locate_offset(loss.start - SYNCHRONIZATION_LEAD)
                .await?,
        )
        .await;
        self.coordinator.locate_offset(loss.start).await
    }

    pub async fn run_shard(&self, index: usize) -> Result<()> {
        let arguments = self.arguments;
        let directory = (self.options.store_directory.clone())
            .unwrap_or(self.options.work_directory.join("store"));
        let _shard =
            self.start_store(&format!("shard-{index}"), arguments.base_port, |command| {
                command
                    .arg(format!("--shard={index}"))
                    .arg(format!(
                        "--total-mb-per-s={}",
                        self.options.get_total_mb_per_s()
                    ))
                    .arg("--dir")
                    .arg(directory);
            })?;
        try_join_all(arguments.losses.iter().map(async |loss| {
            let fault_time = self.wait_for_loss(loss).await?;
            self.trace_machine(HostRole::Store, loss, fault_time, || 0.0)
                .await;
            anyhow::Ok(())
        }))
        .await?;
        self.coordinator.wait_for_end().await
    }

    pub async fn run_servers(&self) -> Result<()> {
        let arguments = self.arguments;
        let mut servers = arguments.list_servers();
        let earlier_count = servers
            .iter()
            .take_while(|server| server.host != arguments.host)
            .count();
        servers.retain(|server| server.host == arguments.host);
        let port = arguments.get_gateway_port();
        let _gateway = self.start_store(
            &format!("gateway-of-{}", servers[0].node_id),
            port,
            |command| {
                command.arg(format!(
                    "--client-mb-per-s={}",
                    self.options.get_client_mb_per_s()
                ));
            },
        )?;
        let endpoint = match arguments.get_listen_address() {
            address if address.is_loopback() => format!("http://{address}:{port}"),
            _ => format!("http://127.0.0.1:{port}"),
        };
        wait_for_store(&endpoint).await?;
        sleep(START_INTERVAL * earlier_count as u32).await;
        let rack = servers[0].rack;
        let group = ServerGroup {
            plans: servers,
            cores: Cores::list_available()?,
            listen_address: arguments.get_listen_address(),
            store: StoreLocation {
                binary: self.options.find_binary()?,
                endpoint,
                bucket: BUCKET.to_owned(),
            },
            key_path: arguments.key_file.clone(),
            serve_arguments: self.options.serve_arguments.clone(),
            data_directory: self.options.work_directory.clone(),
            log_directory: self.log_directory.to_owned(),
            processes: Default::default(),
        };
        group.start_servers().await?;
        tracing::info!("started the servers");

        try_join_all(arguments.losses.iter().map(async |loss| {
            let fault_time = self.wait_for_loss(loss).await?;
            let down_racks = arguments.list_down_racks(loss.start..loss.start);
            let role = match down_racks.contains(&rack) {
                true => HostRole::Lost,
                false => HostRole::Survivor,
            };
            let measure = async {
                if loss.racks.contains(&rack) {
                    return self.lose_servers(&group, loss, fault_time).await;
                }
                let groups = std::slice::from_ref(&group);
                Ok(match role {
                    HostRole::Survivor => {
                        measure_cpu_around_fault(groups, &loss.racks, fault_time).await
                    }
                    _ => Report::default(),
                })
            };
            let trace = self.trace_machine(role, loss, fault_time, || group.sum_cpu_seconds());
            let (report, ()) = tokio::try_join!(biased; measure, trace.map(Ok))?;
            self.report.lock().merge(report);
            anyhow::Ok(())
        }))
        .await?;
        self.coordinator.wait_for_end().await?;
        let mut report = self.report.lock();
        report.machine_traces.sort_by_key(|trace| trace.loss_number);
        for plan in &group.plans {
            let events = read_events(self.log_directory, &plan.node_id, &report.machine_traces)?;
            report.server_events.extend(events);
        }
        group.report_processes(&mut report)
    }

    /// Injects the fault of `loss` at `fault_time`, and restarts the servers at its end.
    async fn lose_servers(
        &self,
        group: &ServerGroup,
        loss: &ScheduledLoss,
        fault_time: Instant,
    ) -> Result<Report> {
        let mut report = Report::default();
        sleep_until_precisely(fault_time).await;
        group.inject_fault(loss.fault)?;
        report.add_value(
            "ms from the scheduled fault until a host's last signal",
            fault_time.elapsed().as_secs_f64() * 1e3,
        );
        let end_time = fault_time + (loss.end - loss.start);
        sleep_until(end_time).await;
        group.wipe_servers().await?;
        if loss.end < self.arguments.get_traffic_end() {
            group.start_servers().await?;
            let seconds = end_time.elapsed().as_secs_f64();
            report.add_value("seconds until a returning host's servers answer", seconds);
        }
        Ok(report)
    }
}
