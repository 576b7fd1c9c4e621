//! Open-loop traffic over all tenants.
//!
//! The disks cannot hold the tenants, so an owner would miss where a real one has a complete file.
//! Each tenant therefore has a *history*, a fixed sequence of Zipf draws whose pages its owner has
//! loaded, and repeats requests from it. Once its owner is lost, it makes new draws instead.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::RwLock;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::connection::ConnectionPool;
use super::tenant::ZIPF_EXPONENT;
use super::{Class, Tenant};
use crate::report::{Report, Summary};
use crate::traffic::{Outcome, Sample, generate_arrivals};

/// The share of searches, read transactions and ORM pages in the traffic.
const OTHER_CLASS_SHARE: f64 = 0.06;
/// No tenant has more than this share of the mean server's traffic, as it cannot be divided.
const MAX_SERVER_SHARE: f64 = 0.5;
/// A late request is cancelled only after the client's own timeout, from which the client learns.
const CANCELLATION_DELAY: Duration = Duration::from_millis(100);
/// Requests are reported as "before a fault" for this long.
pub const BASELINE_DURATION: Duration = Duration::from_secs(3);
const LOG_INTERVAL: Duration = Duration::from_secs(4);

/// Returns each rank's share of the traffic by Zipf's law, with the largest shares capped.
pub fn compute_traffic_shares(tenant_count: usize, server_count: usize) -> Vec<f64> {
    let limit = (MAX_SERVER_SHARE / server_count as f64).max(1.0 / tenant_count as f64);
    let weights: Vec<_> = (1..=tenant_count)
        .map(|rank| (rank as f64).powf(-ZIPF_EXPONENT))
        .collect();
    let (mut remaining_weight, mut remaining_share): (f64, f64) = (weights.iter().sum(), 1.0);
    let assign_share = |weight: f64| {
        let share = (remaining_share * weight / remaining_weight).min(limit);
        (remaining_weight, remaining_share) = (remaining_weight - weight, remaining_share - share);
        share
    };
    weights.into_iter().map(assign_share).collect()
}

#[derive(Default)]
pub struct TenantState {
    /// The length of the history from which requests are repeated.
    pub history_length: u64,
    /// The server that has loaded that history.
    pub history_owner: Option<String>,
    /// The latest loss that took this tenant's owner.
    pub loss_interval: Option<Range<Instant>>,
}

/// A tenant and its application.
pub struct ActiveTenant {
    pub tenant: Tenant,
    pub connections: ConnectionPool,
    /// Counts from a request's intended time, over all of its statements.
    pub timeout: Duration,
    pub traffic_share: f64,
    /// Whether its later requests wait for its first answer, which attributes its store requests to that.
    pub is_traced: bool,
    /// A traced tenant's first request holds this exclusively.
    pub first_request_gate: Arc<RwLock<()>>,
    pub history_seed: u64,
    pub state: Mutex<TenantState>,
}

impl ActiveTenant {
    fn has_lost_owner(&self, time: Instant) -> bool {
        (self.state.lock().loss_interval.as_ref()).is_some_and(|interval| interval.contains(&time))
    }

    /// Returns the class and the seed of a request of the history.
    pub fn get_history_entry(&self, index: u64) -> (Class, u64) {
        draw_request(self.history_seed.wrapping_add(index))
    }

    pub async fn send_request(&self, (class, seed): (Class, u64)) -> Outcome {
        let mut connection = self.connections.take_connection();
        self.tenant.send_request(&mut connection, class, seed).await
    }

    /// Times `request`, which was due at `start`.
    pub async fn time_request(
        &self,
        start: Instant,
        request: impl Future<Output = Outcome>,
    ) -> Sample {
        let deadline = start + self.timeout;
        let outcome = match tokio::time::timeout_at(deadline + CANCELLATION_DELAY, request).await {
            Ok(outcome) if outcome != Outcome::Correct || Instant::now() <= deadline => outcome,
            _ => Outcome::Error(format!(
                "{}: no answer within {:?}",
                self.tenant.name, self.timeout
            )),
        };
        if let Outcome::Error(message) = &outcome {
            tracing::debug!(elapsed_ms = start.elapsed().as_millis(), "{message}");
        }
        Sample::finish(start, outcome)
    }

    pub async fn read_row(&self, ordinal: u64) -> Outcome {
        self.tenant
            .read_row(&mut self.connections.take_connection(), ordinal)
            .await
    }
}

/// Returns the class and the seed of a request of the ordinary traffic.
pub fn draw_request(seed: u64) -> (Class, u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    (
        Class::draw_class(&mut random, OTHER_CLASS_SHARE),
        random.u64(..),
    )
}

pub struct Traffic {
    pub tenants: Vec<Arc<ActiveTenant>>,
    pub interval: Range<Instant>,
    /// Requests per second of all clients' tenants.
    pub total_rate: f64,
    /// This client's reads per second of uniformly drawn rows.
    pub miss_rate: f64,
    /// The intervals during which a rack is down.
    pub losses: Vec<Range<Instant>>,
}

#[derive(Default)]
struct Results {
    report: Report,
    /// Those since the last log line.
    recent_samples: Vec<Sample>,
}

impl Results {
    fn add_result(&mut self, (name, sample): (Option<String>, Sample)) {
        self.recent_samples.push(sample.clone());
        match name {
            Some(name) => self.report.add_samples(&name, [sample]),
            None if sample.outcome == Outcome::Correct => {}
            None => (self.report).add_samples("traffic that failed at other times", [sample]),
        }
    }
}

impl Traffic {
    /// Returns `None` for a time that is not reported. Each of several losses has its own periods.
    fn describe_period(&self, time: Instant) -> Option<String> {
        let find_loss =
            |predicate: &dyn Fn(&Range<Instant>) -> bool| self.losses.iter().rposition(predicate);
        let index = find_loss(&|loss| loss.contains(&time))
            .or_else(|| {
                find_loss(&|loss| (loss.start - BASELINE_DURATION..loss.start).contains(&time))
            })
            .or_else(|| find_loss(&|loss| loss.start <= time))?;
        let elapsed = time.checked_duration_since(self.losses[index].start);
        let period = match elapsed.map(|elapsed| elapsed.as_secs()) {
            None => "before a fault",
            Some(0) => "second 0",
            Some(1..10) => "seconds 1 to 9",
            Some(10..60) => "seconds 10 to 59",
            Some(_) => "seconds 60 and later",
        };
        Some(match self.losses.len() {
            1 => period.to_owned(),
            _ => format!("loss {:02}, {period}", index + 1),
        })
    }

    /// Sends each request at its time, whether or not earlier ones have been answered.
    pub async fn send_traffic(self) -> Report {
        let runtime = Handle::current();
        // A thread's sleep is precise, and Tokio's timer is over 1 ms late on average.
        let sending = tokio::task::spawn_blocking(move || {
            let mut results = Results::default();
            let tasks = self.spawn_requests(&runtime, &mut results);
            (tasks, results)
        });
        let (tasks, mut results) = sending.await.expect("the thread does not panic");
        for result in tasks.join_all().await {
            results.add_result(result);
        }
        results.report
    }

    fn spawn_requests(
        &self,
        runtime: &Handle,
        results: &mut Results,
    ) -> JoinSet<(Option<String>, Sample)> {
        let mut log_time = self.interval.start + LOG_INTERVAL;
        let mut rate = self.miss_rate;
        let cumulative_rates: Vec<_> = (self.tenants.iter())
            .map(|active| {
                rate += active.traffic_share * self.total_rate;
                rate
            })
            .collect();
        let mut tasks = JoinSet::new();
        for time in generate_arrivals(self.interval.start, rate)
            .take_while(|&time| time < self.interval.end)
        {
            while let Some(result) = tasks.try_join_next() {
                results.add_result(result.expect("the task does not panic"));
            }
            if time >= log_time {
                log_time += LOG_INTERVAL;
                let summary = Summary::from_samples(&std::mem::take(&mut results.recent_samples));
                tracing::info!(in_flight_count = tasks.len(), ?summary, "traffic");
            }
            std::thread::sleep(time.saturating_duration_since(Instant::now()));
            let (draw, period) = (fastrand::f64() * rate, self.describe_period(time));
            if draw < self.miss_rate {
                let active = self.tenants[fastrand::usize(..self.tenants.len())].clone();
                if !active.has_lost_owner(time) {
                    let name =
                        period.map(|period| format!("uniform reads of other tenants, {period}"));
                    let read = async move {
                        (
                            name,
                            active
                                .time_request(time, active.read_row(fastrand::u64(..)))
                                .await,
                        )
                    };
                    tasks.spawn_on(read, runtime);
                }
                continue;
            }
            let active = self.tenants[cumulative_rates.partition_point(|&sum| sum < draw)].clone();
            let (group, request) = match active.has_lost_owner(time) {
                true => ("lost", draw_request(fastrand::u64(..))),
                false => {
                    let index = fastrand::u64(..active.state.lock().history_length);
                    ("other", active.get_history_entry(index))
                }
            };
            let operation = match request.0 {
                Class::Write => "writes",
                Class::OrmPage => "ORM pages",
                _ => "reads",
            };
            let name =
                period.map(|period| format!("traffic, {group} tenants' {operation}, {period}"));
            let send = async move {
                let request = async {
                    drop(active.first_request_gate.read().await);
                    active.send_request(request).await
                };
                (name, active.time_request(time, request).await)
            };
            tasks.spawn_on(send, runtime);
        }
        tasks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn traffic_shares_follow_zipf_below_the_cap() {
        let shares = compute_traffic_shares(768, 16);
        assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
        assert_eq!(shares[0], 1.0 / 32.0);
        assert!((shares[49] / shares[499] - 10_f64.powf(0.99)).abs() < 1e-6);
    }
}
