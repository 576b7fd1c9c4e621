//! The campaign's clock and phase, which one host keeps and all others read.
//!
//! Hosts' own clocks may differ by more than a first answer takes, and the duration of the setup is
//! not known in advance. The protocol is UDP, and independent of the processes under test.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use pagefill_testkit::wait_until;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::tenant::get_unix_microseconds;

const PROBE_COUNT: usize = 16;
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A host that has reported before has failed after this long without a report.
const HOST_TIMEOUT: Duration = Duration::from_secs(45);
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(120);
/// From the end of the setup until second 0, so that every host has learned of it.
const START_DELAY: Duration = Duration::from_secs(2);
const LOG_INTERVAL: Duration = Duration::from_secs(10);
const MAX_DATAGRAM_BYTES: usize = 8192;
const MAX_ERROR_LENGTH: usize = 1000;

/// A host's progress. One without clients is finished from the start.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
pub enum Stage {
    Preparing,
    Ready,
    Finished,
    Failed(String),
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
enum Phase {
    Setup,
    Running { start_unix_us: u64 },
    Finished { start_unix_us: u64 },
    Aborted(String),
}

#[derive(Deserialize, Serialize)]
struct Reply {
    unix_us: u64,
    phase: Phase,
}

struct State {
    phase: Phase,
    /// Each host's stage and the time of its last report, once it has sent one.
    hosts: BTreeMap<String, Option<(Stage, Instant)>>,
    setup_deadline: Instant,
}

impl State {
    fn list_hosts_before(&self, expected: Stage) -> Vec<&String> {
        let is_behind = |report: &Option<(Stage, _)>| {
            report.as_ref().is_none_or(|(stage, _)| *stage < expected)
        };
        let hosts = self.hosts.iter().filter(|(_, report)| is_behind(report));
        hosts.map(|(host, _)| host).collect()
    }

    /// A failure in the setup ends the campaign. After it, the other hosts go on.
    fn record_report(&mut self, host: &str, stage: Stage) {
        if let Some(report) = self.hosts.get_mut(host) {
            *report = Some((stage, Instant::now()));
        }
        let mut failure = None;
        for (host, report) in &mut self.hosts {
            match report {
                Some((Stage::Failed(error), _)) => {
                    failure = Some(format!("{host} failed: {error}"))
                }
                Some((stage, time)) if time.elapsed() > HOST_TIMEOUT => {
                    *stage = Stage::Failed(format!("no report for {HOST_TIMEOUT:?}"));
                }
                _ => {}
            }
        }
        self.phase = match (&self.phase, failure) {
            (Phase::Setup, Some(failure)) => Phase::Aborted(failure),
            (Phase::Setup, None) => match &self.list_hosts_before(Stage::Ready)[..] {
                [] => Phase::Running {
                    start_unix_us: get_unix_microseconds() + START_DELAY.as_micros() as u64,
                },
                [host, ..] if Instant::now() > self.setup_deadline => {
                    Phase::Aborted(format!("{host} was not ready within --setup-timeout"))
                }
                _ => return,
            },
            (&Phase::Running { start_unix_us }, _)
                if self.list_hosts_before(Stage::Finished).is_empty() =>
            {
                Phase::Finished { start_unix_us }
            }
            _ => return,
        };
        tracing::info!("the campaign's phase is {:?}", self.phase);
    }
}

/// Answers the reports of `hosts`, until the result is dropped.
pub fn start_coordinator(
    address: SocketAddr,
    hosts: impl Iterator<Item = String>,
    setup_timeout: Duration,
) -> Result<JoinSet<()>> {
    let socket = std::net::UdpSocket::bind(address)
        .with_context(|| format!("cannot listen on UDP {address}"))?;
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    let mut state = State {
        phase: Phase::Setup,
        hosts: hosts.map(|host| (host, None)).collect(),
        setup_deadline: Instant::now() + setup_timeout,
    };
    let mut tasks = JoinSet::new();
    tasks.spawn(async move {
        let (mut buffer, mut logged_at) = ([0; MAX_DATAGRAM_BYTES], Instant::now());
        while let Ok((length, peer)) = socket.recv_from(&mut buffer).await {
            if let Ok((host, stage)) = serde_json::from_slice::<(String, Stage)>(&buffer[..length])
            {
                state.record_report(&host, stage);
            }
            let reply = Reply {
                unix_us: get_unix_microseconds(),
                phase: state.phase.clone(),
            };
            let reply = serde_json::to_vec(&reply).expect("a reply is serializable");
            _ = socket.send_to(&reply, peer).await;
            if state.phase == Phase::Setup && logged_at.elapsed() > LOG_INTERVAL {
                logged_at = Instant::now();
                let hosts = state.list_hosts_before(Stage::Ready);
                tracing::info!("{} hosts are not ready, such as {}", hosts.len(), hosts[0]);
            }
        }
    });
    Ok(tasks)
}

/// One host's view of the coordinator.
pub struct Coordinator {
    address: (String, u16),
    host: String,
    stage: Mutex<Stage>,
}

impl Coordinator {
    pub fn new(address: (String, u16), host: &str, stage: Stage) -> Self {
        Self {
            address,
            host: host.to_owned(),
            stage: Mutex::new(stage),
        }
    }

    pub async fn report_stage(&self, stage: Stage) -> Result<()> {
        *self.stage.lock() = stage;
        self.exchange_reports(1).await.map(drop)
    }

    /// Reports this host's stage `probe_count` times. Returns the midpoint of the shortest round
    /// trip, and its reply.
    async fn send_probes(&self, probe_count: usize) -> Result<(Instant, Reply)> {
        let socket = UdpSocket::bind("0.0.0.0:0").await?;
        socket.connect(&self.address).await?;
        let request = serde_json::to_vec(&(&self.host, &*self.stage.lock()))?;
        let (mut readings, mut buffer) = (Vec::new(), vec![0; MAX_DATAGRAM_BYTES]);
        for _ in 0..probe_count {
            let sent_at = Instant::now();
            socket.send(&request).await?;
            let length = timeout(PROBE_TIMEOUT, socket.recv(&mut buffer)).await??;
            readings.push((
                sent_at.elapsed(),
                sent_at,
                serde_json::from_slice(&buffer[..length])?,
            ));
        }
        let shortest = readings.into_iter().min_by_key(|reading| reading.0);
        let (round_trip, sent_at, reply) = shortest.expect("probe_count is positive");
        Ok((sent_at + round_trip / 2, reply))
    }

    async fn exchange_reports(&self, probe_count: usize) -> Result<(Instant, Reply)> {
        let description = format!("the coordinator at {:?} answers", self.address);
        let probe = || async { self.send_probes(probe_count).await.map(Some) };
        let reading = wait_until(&description, COORDINATOR_TIMEOUT, probe).await?;
        if let Phase::Aborted(reason) = &reading.1.phase {
            bail!("the setup was aborted: {reason}");
        }
        Ok(reading)
    }

    /// Reports this host's stage until the setup is aborted or the coordinator is lost.
    pub async fn send_heartbeats(&self) -> Result<Infallible> {
        loop {
            self.exchange_reports(1).await?;
            sleep(POLL_INTERVAL).await;
        }
    }

    pub async fn report_failure(&self, error: &anyhow::Error) {
        let message = format!("{error:#}")
            .chars()
            .take(MAX_ERROR_LENGTH)
            .collect();
        *self.stage.lock() = Stage::Failed(message);
        _ = self.send_probes(1).await;
    }

    /// Waits for the end of the setup. Returns the local instant of `offset` in the timetable, to
    /// within half of a round trip. Clocks drift, so call it shortly before that instant.
    pub async fn locate_offset(&self, offset: Duration) -> Result<Instant> {
        while self.exchange_reports(1).await?.1.phase == Phase::Setup {
            sleep(POLL_INTERVAL).await;
        }
        let (local_time, reply) = self.exchange_reports(PROBE_COUNT).await?;
        let (Phase::Running { start_unix_us } | Phase::Finished { start_unix_us }) = reply.phase
        else {
            bail!(
                "the coordinator has returned to the phase {:?}",
                reply.phase
            );
        };
        Ok(
            local_time
                + offset
                + Duration::from_micros(start_unix_us.saturating_sub(reply.unix_us))
                - Duration::from_micros(reply.unix_us.saturating_sub(start_unix_us)),
        )
    }

    /// Waits until every client has finished or failed.
    pub async fn wait_for_end(&self) -> Result<()> {
        while !matches!(
            self.exchange_reports(1).await?.1.phase,
            Phase::Finished { .. }
        ) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_state() -> State {
        State {
            phase: Phase::Setup,
            hosts: ["client", "server"]
                .map(|host| (host.to_owned(), None))
                .into(),
            setup_deadline: Instant::now() + 2 * HOST_TIMEOUT,
        }
    }

    #[tokio::test(start_paused = true)]
    async fn timetable_starts_when_all_hosts_are_ready_and_survives_a_failure() {
        let mut state = create_state();
        state.record_report("client", Stage::Ready);
        assert_eq!(state.phase, Phase::Setup);
        state.record_report("server", Stage::Finished);
        state.record_report("server", Stage::Failed("disk full".to_owned()));
        assert!(matches!(state.phase, Phase::Running { .. }));
        state.record_report("client", Stage::Finished);
        assert!(matches!(state.phase, Phase::Finished { .. }));
    }

    #[tokio::test(start_paused = true)]
    async fn failed_silent_or_late_host_aborts_the_setup() {
        for (server_stage, delay, expected) in [
            (
                Some(Stage::Failed("disk full".to_owned())),
                Duration::ZERO,
                "server failed: disk full",
            ),
            (
                Some(Stage::Finished),
                2 * HOST_TIMEOUT,
                "server failed: no report for 45s",
            ),
            (
                None,
                3 * HOST_TIMEOUT,
                "client was not ready within --setup-timeout",
            ),
        ] {
            let mut state = create_state();
            if let Some(stage) = server_stage {
                state.record_report("server", stage);
            }
            sleep(delay).await;
            state.record_report("client", Stage::Preparing);
            state.record_report("client", Stage::Preparing);
            assert_eq!(state.phase, Phase::Aborted(expected.to_owned()));
        }
    }
}
