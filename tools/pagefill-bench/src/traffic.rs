//! Open-loop traffic. Latency counts from the intended send time, so a stall cannot hide.

use std::sync::Arc;
use std::time::Duration;

use pagefill_testkit::HranaClient;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep_until};

use crate::dataset::Dataset;
use crate::tenant::{RequestKind, Tenant};

/// The rate, per second, below which no active tenant's reads or writes fall.
const MIN_TENANT_RATE: f64 = 0.1;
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
            latency_ms: start.elapsed().as_secs_f64() * 1e3,
            outcome,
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
async fn sleep_until_precisely(time: Instant) {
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

#[derive(Clone, Debug, clap::Args)]
pub struct TrafficOptions {
    /// Writes per second of the hottest tenant; the others write 0.1 to 1 times a second
    #[arg(long, default_value_t = 100.0)]
    pub hottest_write_rate: f64,
    /// Reads per second of the hottest tenant; the others follow Zipf's law
    #[arg(long, default_value_t = 100.0)]
    pub hottest_read_rate: f64,
    /// Multiplies every background rate; 0 turns background traffic off
    #[arg(long, default_value_t = 1.0)]
    pub rate_scale: f64,
    /// Zipf exponent of the popularity of keys within a tenant
    #[arg(long, default_value_t = 1.2)]
    pub key_exponent: f64,
}

impl TrafficOptions {
    /// Plans Zipf-distributed indexed reads and writes from `start` to `end`.
    pub fn plan_background(
        &self,
        tenants: &[Arc<Tenant>],
        start: Instant,
        end: Instant,
    ) -> Vec<PlannedRequest> {
        let mut schedule = Vec::new();
        for tenant in tenants {
            let read_rate = self.hottest_read_rate / (tenant.rank + 1) as f64;
            let write_rate = match tenant.rank {
                0 => self.hottest_write_rate,
                rank => (rank as f64).powf(-0.5),
            };
            for (kind, rate) in [
                (RequestKind::IndexedRead, read_rate),
                (RequestKind::Write, write_rate),
            ] {
                let times = generate_arrivals(start, rate.max(MIN_TENANT_RATE) * self.rate_scale);
                let plan_request = |send_time| PlannedRequest {
                    send_time,
                    tenant: tenant.clone(),
                    kind,
                    ordinal: self.draw_popular_ordinal(&tenant.template.dataset),
                };
                schedule.extend(times.take_while(|&time| time < end).map(plan_request));
            }
        }
        schedule
    }

    /// Draws a rank from the bounded power law by inversion, and hashes it to an order.
    fn draw_popular_ordinal(&self, dataset: &Dataset) -> u64 {
        let (count, uniform) = (dataset.ordinal_count() as f64, fastrand::f64());
        let power = 1.0 - self.key_exponent;
        let rank = match power.abs() < 1e-6 {
            true => count.powf(uniform),
            false => (1.0 + uniform * (count.powf(power) - 1.0)).powf(power.recip()),
        };
        dataset.select_live_ordinal(xxhash_rust::xxh3::xxh3_64(&(rank as u64).to_le_bytes()))
    }
}
