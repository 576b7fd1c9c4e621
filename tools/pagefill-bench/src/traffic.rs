//! Open-loop traffic. Latency counts from the intended send time, so a stall cannot hide.

use std::sync::Arc;
use std::time::Duration;

use pagefill_testkit::HranaClient;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};

use crate::tenant::{RequestKind, Tenant};

const MAX_TIMER_ERROR: Duration = Duration::from_millis(3);

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
pub enum Outcome {
    Correct,
    /// An error or a timeout.
    Error(String),
    Wrong(String),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Sample {
    pub latency_ms: f64,
    pub outcome: Outcome,
}

impl Sample {
    pub fn finish(start: Instant, outcome: Outcome) -> Self {
        Self {
            latency_ms: start.elapsed().as_micros() as f64 / 1e3,
            outcome,
        }
    }

    /// A failed request counts as infinitely slow.
    pub fn get_latency_ms(&self) -> f64 {
        match self.outcome {
            Outcome::Correct => self.latency_ms,
            _ => f64::INFINITY,
        }
    }
}

#[derive(Clone)]
pub struct PlannedRequest {
    pub send_time: Instant,
    pub tenant: Arc<Tenant>,
    pub kind: RequestKind,
    pub ordinal: u64,
}

impl PlannedRequest {
    /// Plans a request about a uniformly drawn order.
    pub fn with_cold_key(send_time: Instant, tenant: &Arc<Tenant>, kind: RequestKind) -> Self {
        Self {
            send_time,
            tenant: tenant.clone(),
            kind,
            ordinal: tenant
                .template
                .dataset
                .select_live_ordinal(fastrand::u64(..)),
        }
    }

    /// Sends the request now, to a random one of `servers`, and checks the answer.
    pub async fn send(&self, servers: &[HranaClient]) -> Sample {
        let server = &servers[fastrand::usize(..servers.len())];
        let name = &self.tenant.name;
        let request = self.tenant.build_request(self.kind, self.ordinal);
        let results = match &request.statements[..] {
            statements @ [_] => server.execute_pipeline(name, statements).await,
            statements if self.kind == RequestKind::InteractiveWrite => {
                server
                    .execute_interactive_transaction(name, statements)
                    .await
            }
            statements => server.execute_transaction(name, statements).await,
        };
        let mut sample = Sample::finish(self.send_time, Outcome::Correct);
        let context = || format!("{name} {:?}", self.kind);
        match results.map(|results| self.tenant.check_results(&request, &results)) {
            Ok(Ok(())) => {}
            Ok(Err(error)) => sample.outcome = Outcome::Wrong(format!("{}: {error}", context())),
            Err(error) => sample.outcome = Outcome::Error(format!("{}: {error}", context())),
        }
        sample
    }
}

/// Tokio's timer fires over 1 ms late on average, which would count as the server's latency.
pub async fn sleep_until_precisely(time: Instant) {
    if time > Instant::now() + MAX_TIMER_ERROR {
        sleep_until(time - MAX_TIMER_ERROR).await;
    }
    if time > Instant::now() {
        _ = spawn_blocking(move || std::thread::sleep(time - Instant::now())).await;
    }
}

/// Sends each request at its time, whether or not earlier ones have been answered.
pub async fn run_schedule(
    mut schedule: Vec<PlannedRequest>,
    servers: Arc<[HranaClient]>,
) -> Vec<(PlannedRequest, Sample)> {
    schedule.sort_by_key(|request| request.send_time);
    let mut tasks = JoinSet::new();
    for request in schedule {
        sleep_until_precisely(request.send_time).await;
        let servers = servers.clone();
        tasks.spawn(async move {
            let sample = request.send(&servers).await;
            (request, sample)
        });
    }
    tasks.join_all().await
}

/// Sends `count` requests with cold keys to random `tenants`, as a Poisson process.
pub async fn run_cold_requests(
    tenants: &[Arc<Tenant>],
    kind: RequestKind,
    rate: f64,
    count: usize,
    servers: &Arc<[HranaClient]>,
) -> Vec<Sample> {
    let plan_request = |time| {
        PlannedRequest::with_cold_key(time, &tenants[fastrand::usize(..tenants.len())], kind)
    };
    let times = generate_arrivals(Instant::now(), rate).take(count);
    let results = run_schedule(times.map(plan_request).collect(), servers.clone()).await;
    results.into_iter().map(|(_, sample)| sample).collect()
}

/// Returns the times of a Poisson process with `rate` arrivals per second.
pub fn generate_arrivals(mut time: Instant, rate: f64) -> impl Iterator<Item = Instant> {
    std::iter::from_fn(move || {
        let interval = Duration::try_from_secs_f64(-(1.0 - fastrand::f64()).ln() / rate).ok()?;
        time = time.checked_add(interval)?;
        Some(time)
    })
}
