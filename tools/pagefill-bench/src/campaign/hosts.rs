//! The roles that run processes: a shard of the store, and a host's servers with their gateway.

use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use pagefill_testkit::{Process, StoreClient, StoreLocation, wait_until};
use tokio::time::{Instant, sleep, sleep_until};

use super::coordinator::Coordinator;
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
/// The interval after a fault over which a host's CPU use is measured.
const BURST_DURATION: Duration = Duration::from_millis(500);
pub const LOG_INTERVAL: Duration = Duration::from_secs(4);

pub struct Host<'a> {
    pub options: &'a Options,
    pub arguments: &'a Arguments,
    pub coordinator: &'a Coordinator,
    pub log_directory: &'a Path,
}

/// Waits until every shard answers through `endpoint`.
pub async fn wait_for_store(endpoint: &str) -> Result<()> {
    let client = StoreClient::new(endpoint);
    let check = || async { client.get_stats().await.map(|_| Some(())) };
    wait_until(&format!("{endpoint} answers"), START_TIMEOUT, check).await
}

/// Returns the busy, stolen and total CPU ticks of this machine.
fn read_machine_ticks() -> Result<[f64; 3]> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let fields = text.split_whitespace().skip(1).take(8).map(str::parse);
    let ticks: Vec<f64> = fields.collect::<Result<_, _>>()?;
    let total: f64 = ticks.iter().sum();
    let (idle, io_wait, steal) = (ticks[3], ticks[4], ticks[7]);
    Ok([total - idle - io_wait, steal, total])
}

/// Returns the busy and the stolen percentage of this machine's CPU, or NaN if a reading fails.
async fn measure_machine_percentages(interval: Range<Instant>) -> [f64; 2] {
    let read_ticks = || read_machine_ticks().unwrap_or([f64::NAN; 3]);
    sleep_until(interval.start).await;
    let before = read_ticks();
    sleep_until(interval.end).await;
    let after = read_ticks();
    [0, 1].map(|index| (100.0 * (after[index] - before[index]) / (after[2] - before[2])).round())
}

/// Returns the percentage of this machine's CPU that is busy in the burst after `fault_time`.
pub async fn measure_machine_load(fault_time: Instant) -> f64 {
    measure_machine_percentages(fault_time..fault_time + BURST_DURATION).await[0]
}

impl Host<'_> {
    /// A failed reading, as for lack of descriptors, must not end the host and discard its results.
    pub async fn log_machine_load(&self) -> Infallible {
        loop {
            let interval = Instant::now()..Instant::now() + LOG_INTERVAL;
            let [busy_percent, steal_percent] = measure_machine_percentages(interval).await;
            let disk = rustix::fs::statvfs(&self.options.work_directory).ok();
            let free_disk_mb = disk.map(|disk| disk.f_bavail * disk.f_frsize / 1_000_000);
            tracing::info!(busy_percent, steal_percent, free_disk_mb, "machine");
        }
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

    pub async fn run_shard(&self, index: usize) -> Result<Report> {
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
        let mut report = Report::default();
        for loss in &arguments.losses {
            let load = measure_machine_load(self.wait_for_loss(loss).await?).await;
            report.add_value("store host CPU % in the first 500 ms", load);
        }
        self.coordinator.wait_for_end().await?;
        Ok(report)
    }

    pub async fn run_servers(&self) -> Result<Report> {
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

        let reports = try_join_all(arguments.losses.iter().map(async |loss| {
            let fault_time = self.wait_for_loss(loss).await?;
            let mut report = Report::default();
            if loss.racks.contains(&rack) {
                sleep_until_precisely(fault_time).await;
                group.inject_fault(loss.fault)?;
                let delay_ms = fault_time.elapsed().as_secs_f64() * 1e3;
                report.add_value(
                    "ms from the scheduled fault until a host's last signal",
                    delay_ms,
                );
                sleep_until(fault_time + (loss.end - loss.start)).await;
                group.wipe_servers().await?;
                if loss.end < arguments.get_traffic_end() {
                    group.start_servers().await?;
                    let seconds = (fault_time.elapsed() - (loss.end - loss.start)).as_secs_f64();
                    report.add_value("seconds until a returning host's servers answer", seconds);
                }
            } else if !arguments
                .list_down_racks(loss.start..loss.start)
                .contains(&rack)
            {
                report =
                    measure_cpu_around_fault(std::slice::from_ref(&group), &loss.racks, fault_time)
                        .await;
            }
            anyhow::Ok(report)
        }));
        let mut report = Report::default();
        for loss_report in reports.await? {
            report.merge(loss_report);
        }
        self.coordinator.wait_for_end().await?;
        group.report_processes(&mut report)?;
        Ok(report)
    }
}
