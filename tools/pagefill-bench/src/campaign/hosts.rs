//! The roles that run processes: a shard of the store, and a host's servers with their gateway.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use pagefill_testkit::{Process, StoreClient, StoreLocation, build_http_client, wait_until};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::time::{Instant, sleep, sleep_until};

use super::clock::Clock;
use super::timetable::{BURST_DURATION, Loss};
use super::{Arguments, BUCKET, ServerPlan};
use crate::environment::{Options, locate_binary};
use crate::report::Report;
use crate::scenario::failover::Fault;
use crate::scenario::footprint::{read_cpu_seconds, read_memory_mib};
use crate::tenant::get_unix_microseconds;
use crate::traffic::sleep_until_precisely;

pub const START_TIMEOUT: Duration = Duration::from_secs(180);
/// Hosts start their servers one after another, with this much time for each server.
const START_INTERVAL: Duration = Duration::from_millis(40);
/// The clock is read again this long before each fault.
pub const SYNCHRONIZATION_LEAD: Duration = Duration::from_secs(4);
/// CPU use before a fault is measured over this interval.
const BASELINE_DURATION: Duration = Duration::from_secs(1);

pub struct Host<'a> {
    pub options: &'a Options,
    pub arguments: &'a Arguments,
    pub clock: &'a Clock,
    pub log_directory: &'a Path,
}

/// Waits until every shard answers through `endpoint`.
pub async fn wait_for_store(endpoint: &str) -> Result<()> {
    let client = StoreClient::new(endpoint);
    let check = || async { client.get_stats().await.map(|_| Some(())) };
    wait_until(&format!("{endpoint} answers"), START_TIMEOUT, check).await
}

/// Returns the busy and total CPU ticks of this machine.
fn read_machine_ticks() -> Result<(f64, f64)> {
    let text = std::fs::read_to_string("/proc/stat")?;
    let fields = text.split_whitespace().skip(1).take(8).map(str::parse);
    let ticks: Vec<f64> = fields.collect::<Result<_, _>>()?;
    let total: f64 = ticks.iter().sum();
    let (idle, io_wait) = (ticks[3], ticks[4]);
    Ok((total - idle - io_wait, total))
}

/// Returns the percentage of this machine's CPU that is busy in the burst after `fault_time`.
pub async fn measure_machine_load(fault_time: Instant) -> Result<f64> {
    sleep_until(fault_time).await;
    let before = read_machine_ticks()?;
    sleep_until(fault_time + BURST_DURATION).await;
    let after = read_machine_ticks()?;
    Ok(100.0 * (after.0 - before.0) / (after.1 - before.1))
}

impl Host<'_> {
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
    async fn wait_for_loss(&self, loss: &Loss) -> Result<Instant> {
        sleep_until(
            self.clock
                .locate_offset(loss.start - SYNCHRONIZATION_LEAD)
                .await?,
        )
        .await;
        self.clock.locate_offset(loss.start).await
    }

    pub async fn run_shard(&self, index: usize) -> Result<Report> {
        let arguments = self.arguments;
        let end_time = self.clock.locate_offset(arguments.get_end()).await?;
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
            let load = measure_machine_load(self.wait_for_loss(loss).await?).await?;
            report.add_value(
                &format!("{}: CPU % of store hosts in the first 300 ms", loss.label),
                load,
            );
        }
        sleep_until(end_time).await;
        Ok(report)
    }

    fn get_data_directory(&self, server: &ServerPlan, start_count: usize) -> PathBuf {
        let name = format!("{}-{start_count}", server.node_id);
        self.options.work_directory.join(name)
    }

    /// Starts `server` on an empty directory, which `start_count` distinguishes from earlier ones.
    fn start_server(
        &self,
        server: &ServerPlan,
        endpoint: &str,
        start_count: usize,
    ) -> Result<Process> {
        let location = StoreLocation {
            binary: self.options.find_binary()?,
            endpoint: endpoint.to_owned(),
            bucket: BUCKET.to_owned(),
        };
        let address = self.arguments.get_listen_address();
        let mut command = location.build_command("serve", &server.node_id);
        command
            .arg(format!("--listen={address}:{}", server.port))
            .arg(format!("--peer-listen={address}:{}", server.peer_port))
            .args(["--advertise", &server.host, "--node-id", &server.node_id])
            .arg(format!("--rack=rack-{}", server.rack))
            .args(["--no-tls", "--key-file"])
            .arg(&self.arguments.key_file)
            .arg("--data-dir")
            .arg(self.get_data_directory(server, start_count))
            .args(&self.options.serve_arguments);
        let log_path = self.log_directory.join(format!("{}.log", server.node_id));
        Process::spawn(&mut command, &log_path)
    }

    /// Starts `server` as a supervisor would: again if it exits, until it answers.
    async fn supervise_start(
        &self,
        server: &ServerPlan,
        endpoint: &str,
        start_count: usize,
    ) -> Result<Process> {
        let url = format!("http://{}:{}/health", server.host, server.port);
        let http = build_http_client(START_TIMEOUT);
        let process = Mutex::new(self.start_server(server, endpoint, start_count)?);
        wait_until(&format!("{url} answers"), START_TIMEOUT, || async {
            let exit_status = process.lock().get_exit_status();
            if let Some(status) = exit_status {
                tracing::warn!("restarting {} after {status}", server.node_id);
                *process.lock() = self.start_server(server, endpoint, start_count)?;
            }
            Ok(http.get(&url).send().await.map(|_| Some(()))?)
        })
        .await?;
        Ok(process.into_inner())
    }

    pub async fn run_servers(&self) -> Result<Report> {
        let arguments = self.arguments;
        let end_time = self.clock.locate_offset(arguments.get_end()).await?;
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
        let start_servers = |start_count| {
            let endpoint = &endpoint;
            try_join_all(
                servers
                    .iter()
                    .map(move |server| self.supervise_start(server, endpoint, start_count)),
            )
        };
        let processes = Mutex::new(start_servers(0).await?);
        let rack = servers[0].rack;

        let reports = try_join_all(arguments.losses.iter().map(async |loss| {
            let fault_time = self.wait_for_loss(loss).await?;
            let unix_ms = (get_unix_microseconds() / 1000) as u128
                + (fault_time - Instant::now()).as_millis();
            tracing::info!(number = loss.number, local_unix_ms = unix_ms, "next loss");
            let is_down = |other: &Loss| other.rack == rack && other.is_in_progress(loss.start);
            if loss.rack == rack {
                let report = inject_fault(loss, fault_time, &processes).await?;
                sleep_until(fault_time + (loss.end - loss.start)).await;
                processes.lock().clear();
                let start_count = (loss.number - 1) / arguments.racks;
                let restarted = start_servers(start_count + 1).await?;
                *processes.lock() = restarted;
                for server in &servers {
                    let directory = self.get_data_directory(server, start_count);
                    tokio::spawn(tokio::fs::remove_dir_all(directory));
                }
                Ok(report)
            } else if arguments.losses.iter().any(is_down) {
                Ok(Report::default())
            } else {
                measure_survivors(loss, fault_time, &processes).await
            }
        }));
        let mut report = Report::default();
        for loss_report in reports.await? {
            report.merge(loss_report);
        }
        sleep_until(end_time).await;
        for process in processes.lock().iter() {
            let has_exited = process.get_exit_status().is_some();
            report.add_count("servers that exited by themselves", usize::from(has_exited));
            if !has_exited {
                report.add_value(
                    "resident MiB of a server, peak",
                    read_memory_mib(process, "VmHWM")?,
                );
            }
        }
        Ok(report)
    }
}

async fn inject_fault(
    loss: &Loss,
    fault_time: Instant,
    processes: &Mutex<Vec<Process>>,
) -> Result<Report> {
    let signal = match loss.fault {
        Fault::Crash => Signal::KILL,
        Fault::Silent => Signal::STOP,
    };
    sleep_until_precisely(fault_time).await;
    for process in processes.lock().iter() {
        process.send_signal(signal)?;
    }
    let mut report = Report::default();
    let delay_ms = fault_time.elapsed().as_secs_f64() * 1e3;
    report.add_value(
        "ms from the scheduled fault until a host's last signal",
        delay_ms,
    );
    Ok(report)
}

async fn measure_survivors(
    loss: &Loss,
    fault_time: Instant,
    processes: &Mutex<Vec<Process>>,
) -> Result<Report> {
    let read_cpu_ms_at = async |time| {
        sleep_until(time).await;
        // A server that has exited is counted at the end of the campaign.
        1e3 * processes
            .lock()
            .iter()
            .flat_map(read_cpu_seconds)
            .sum::<f64>()
    };
    let before_ms = read_cpu_ms_at(fault_time - BASELINE_DURATION).await;
    let start_ms = read_cpu_ms_at(fault_time).await;
    let load = measure_machine_load(fault_time)
        .await
        .context("cannot read /proc/stat")?;
    let burst_ms = read_cpu_ms_at(fault_time + BURST_DURATION).await - start_ms;
    let baseline_ms = (start_ms - before_ms) * BURST_DURATION.div_duration_f64(BASELINE_DURATION);
    let mut report = Report::default();
    report.add_ratio(&loss.format_cpu_name(), burst_ms, 0.0);
    report.add_ratio(
        &format!("{}, net", loss.format_cpu_name()),
        burst_ms - baseline_ms,
        0.0,
    );
    report.add_value(
        &format!("{}: CPU % of server hosts in the first 300 ms", loss.label),
        load,
    );
    Ok(report)
}
