//! Server processes that fail together.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use pagefill_testkit::{Process, StoreLocation, allocate_address, build_http_client, wait_until};
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::time::{Instant, sleep_until};

use super::Fault;
use super::traffic::BASELINE_DURATION;
use crate::cores::Cores;
use crate::environment::Environment;
use crate::report::Report;
use crate::scenario::footprint::{read_cpu_seconds, read_memory_mib};

pub const START_TIMEOUT: Duration = Duration::from_secs(180);

/// One `pagefill serve` process of the cluster.
#[derive(Clone)]
pub struct ServerPlan {
    pub node_id: String,
    pub host: String,
    pub rack: usize,
    pub zone: Option<usize>,
    pub port: u16,
    pub peer_port: u16,
}

impl ServerPlan {
    pub fn format_url(&self) -> String {
        format!("http://{}:{}", self.host, self.port)
    }
}

/// The servers of one rack on this machine. Dropping it kills them.
pub struct ServerGroup {
    pub plans: Vec<ServerPlan>,
    pub cores: Cores,
    pub listen_address: IpAddr,
    pub store: StoreLocation,
    pub key_path: PathBuf,
    pub serve_arguments: Vec<String>,
    /// The parent of the data directories.
    pub data_directory: PathBuf,
    pub log_directory: PathBuf,
    pub processes: Mutex<Vec<Process>>,
}

impl ServerGroup {
    /// Describes a rack of `server_count` servers on loopback. Starts nothing.
    pub fn describe_local_rack<T>(
        environment: &Environment<T>,
        rack: usize,
        server_count: usize,
        cores: Cores,
        key_path: &Path,
        data_directory: &Path,
    ) -> Self {
        let plan_server = |index| ServerPlan {
            node_id: format!("server-{rack}-{index}"),
            host: Ipv4Addr::LOCALHOST.to_string(),
            rack,
            zone: None,
            port: allocate_address().port(),
            peer_port: allocate_address().port(),
        };
        Self {
            plans: (0..server_count).map(plan_server).collect(),
            cores,
            listen_address: Ipv4Addr::LOCALHOST.into(),
            store: environment.store.location.clone(),
            key_path: key_path.to_owned(),
            serve_arguments: environment.options.serve_arguments.clone(),
            data_directory: data_directory.to_owned(),
            log_directory: environment.run_directory.clone(),
            processes: Default::default(),
        }
    }

    fn spawn_server(&self, plan: &ServerPlan) -> Result<Process> {
        let address = self.listen_address;
        let mut command = self.store.build_command("serve", &plan.node_id);
        command
            .arg(format!("--listen={address}:{}", plan.port))
            .arg(format!("--peer-listen={address}:{}", plan.peer_port))
            .args(["--advertise", &plan.host, "--node-id", &plan.node_id])
            .arg(format!("--rack=rack-{}", plan.rack))
            .args(plan.zone.map(|zone| format!("--zone=zone-{zone}")))
            .args(["--no-tls", "--key-file"])
            .arg(&self.key_path)
            .arg("--data-dir")
            .arg(self.data_directory.join(&plan.node_id))
            .args(&self.serve_arguments)
            // Each host reaches the bucket through its own gateway.
            .env("PAGEFILL_CLUSTER_NAME", "bench");
        let log_path = self.log_directory.join(format!("{}.log", plan.node_id));
        self.cores
            .run_pinned(|| Process::spawn(&mut command, &log_path))
    }

    /// Starts a server as a supervisor would: again if it exits, until it answers.
    async fn supervise_start(&self, plan: &ServerPlan) -> Result<Process> {
        let url = format!("{}/health", plan.format_url());
        let http = build_http_client(START_TIMEOUT);
        let process = Mutex::new(self.spawn_server(plan)?);
        let description = format!(
            "{url} answers; see the log in {}",
            self.log_directory.display()
        );
        wait_until(&description, START_TIMEOUT, || async {
            let exit_status = process.lock().get_exit_status();
            if let Some(status) = exit_status {
                tracing::warn!("restarting {} after {status}", plan.node_id);
                tokio::time::sleep(Duration::from_secs(1)).await;
                *process.lock() = self.spawn_server(plan)?;
            }
            Ok(http.get(&url).send().await.map(|_| Some(()))?)
        })
        .await?;
        Ok(process.into_inner())
    }

    pub async fn start_servers(&self) -> Result<()> {
        let processes =
            try_join_all(self.plans.iter().map(|plan| self.supervise_start(plan))).await?;
        *self.processes.lock() = processes;
        Ok(())
    }

    pub fn inject_fault(&self, fault: Fault) -> Result<()> {
        let signal = match fault {
            Fault::Crash => Signal::KILL,
            Fault::Silent => Signal::STOP,
        };
        (self.processes.lock().iter()).try_for_each(|process| process.send_signal(signal))
    }

    /// Kills the servers and takes their disks away. The returned task deletes the files, which can
    /// take minutes on a file system with online discard.
    pub async fn wipe_servers(&self) -> Result<tokio::task::JoinHandle<()>> {
        self.inject_fault(Fault::Crash)?;
        let processes = std::mem::take(&mut *self.processes.lock());
        tokio::task::spawn_blocking(|| drop(processes)).await?;
        let lost_disks = tempfile::tempdir_in(&self.data_directory)?;
        for plan in &self.plans {
            std::fs::rename(
                self.data_directory.join(&plan.node_id),
                lost_disks.path().join(&plan.node_id),
            )?;
        }
        Ok(tokio::task::spawn_blocking(|| drop(lost_disks)))
    }

    /// A server that has exited is left out, and counted by [`Self::report_processes`].
    pub fn sum_cpu_seconds(&self) -> f64 {
        self.processes
            .lock()
            .iter()
            .flat_map(read_cpu_seconds)
            .sum()
    }

    pub fn report_processes(&self, report: &mut Report) -> Result<()> {
        for process in self.processes.lock().iter() {
            let has_exited = process.get_exit_status().is_some();
            report.add_count("servers that exited by themselves", usize::from(has_exited));
            if !has_exited {
                report.add_value(
                    "resident MiB of a server, peak",
                    read_memory_mib(process, "VmHWM")?,
                );
            }
        }
        Ok(())
    }
}

/// Returns each group's CPU use during `interval`, as a percentage of its cores.
pub async fn measure_cpu_percentages(groups: &[ServerGroup], interval: Range<Instant>) -> Vec<f64> {
    sleep_until(interval.start).await;
    let (start, before) = (
        Instant::now(),
        Vec::from_iter(groups.iter().map(ServerGroup::sum_cpu_seconds)),
    );
    sleep_until(interval.end).await;
    let compute_percentage = |(group, before): (&ServerGroup, f64)| {
        100.0 * (group.sum_cpu_seconds() - before)
            / start.elapsed().as_secs_f64()
            / group.cores.get_count() as f64
    };
    groups.iter().zip(before).map(compute_percentage).collect()
}

pub fn compute_mean(values: &[f64]) -> f64 {
    values.iter().sum::<f64>() / values.len() as f64
}

/// Reports the CPU use of `groups` before a fault, and that of the survivors after it.
pub async fn measure_cpu_around_fault(
    groups: &[ServerGroup],
    lost_racks: &[usize],
    fault_time: Instant,
) -> Report {
    // Reading the counters at the time of the fault would delay the first requests.
    let margin = Duration::from_millis(20);
    let before =
        measure_cpu_percentages(groups, fault_time - BASELINE_DURATION..fault_time - margin).await;
    let after = measure_cpu_percentages(
        groups,
        fault_time - margin..fault_time + Duration::from_millis(500),
    )
    .await;
    let survivors = groups
        .iter()
        .zip(after)
        .filter(|(group, _)| !lost_racks.contains(&group.plans[0].rack));
    let after: Vec<_> = survivors.map(|(_, percentage)| percentage).collect();
    let mut report = Report::default();
    report.add_value("server CPU % before a fault", compute_mean(&before));
    report.add_value(
        "server CPU % before a fault, busiest rack",
        before.into_iter().fold(0.0, f64::max),
    );
    report.add_value("server CPU % in the first 500 ms", compute_mean(&after));
    report
}
