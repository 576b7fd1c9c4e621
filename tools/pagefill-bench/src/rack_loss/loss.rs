//! A client's measurement of one loss: the first answers, their cost, and the recovery.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until, timeout_at};

use super::store_trace::list_timeline;
use super::traffic::ActiveTenant;
use super::{Class, FirstAnswer, LoadClient, StatusSample, StoreCost};
use crate::counters::Counters;
use crate::report::{Report, StoreUsage};
use crate::tenant::get_unix_microseconds;
use crate::traffic::{Outcome, sleep_until_precisely};

const SECOND: Duration = Duration::from_secs(1);
const EGRESS_MB_PER_S_PER_LOST_TENANT: f64 = 0.7;
/// The share of searches, read transactions and ORM pages among the first requests.
const OTHER_CLASS_SHARE: f64 = 0.18;
/// The measurement is set up by this long before the fault.
const PREPARATION_LEAD: Duration = Duration::from_millis(1200);
const TRACE_DURATION: Duration = Duration::from_secs(10);
const FILL_POLL_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL
    Crash,
    /// SIGSTOP; connections stay open
    Silent,
}

pub struct Loss {
    pub fault: Fault,
    /// Position in the series, from 1.
    pub number: usize,
    pub racks: Vec<usize>,
    /// From the fault until the racks return.
    pub interval: Range<Instant>,
    /// Until then, the lost tenants fill and draw new keys. It is not before the end of `interval`.
    pub fill_end: Instant,
    /// The racks that are down at any time from the preparation to the end of `interval`.
    pub down_racks: Vec<usize>,
    /// The racks that are down at any time from then until the fills have been paused.
    pub later_down_racks: Vec<usize>,
}

#[derive(Deserialize)]
struct NodeStatus {
    id: String,
    owned_tenant_count: u64,
    recent_failovers: Vec<Failover>,
}

#[derive(Debug, Deserialize)]
struct Failover {
    previous_owner: String,
    unix_ms: u64,
}

struct LostTenant {
    active: Arc<ActiveTenant>,
    class: Class,
    lacks_standby: bool,
    statuses: Mutex<Vec<StatusSample>>,
}

impl LoadClient {
    /// Measures `loss`. Call it some seconds before the fault, while traffic runs. `inject_fault`
    /// is awaited at the time of the fault, and the first requests follow it.
    pub async fn measure_loss(
        &self,
        loss: &Loss,
        inject_fault: impl Future<Output = Result<()>>,
    ) -> Result<Report> {
        let (mut report, start_unix_ms) = (Report::default(), get_unix_microseconds() / 1000);
        let preparation_time = loss.interval.start - PREPARATION_LEAD;
        if !matches!(
            timeout_at(preparation_time, self.refresh_statuses(&loss.down_racks)).await,
            Ok(Ok(()))
        ) {
            report.add_count(
                "losses for which an earlier listing of the owners was used",
                1,
            );
        }
        let lost_tenants = self.find_lost_tenants(loss, &mut report);
        if self.role.index == 0 {
            report.add_value("store egress limit, MB/s", self.limit_egress(loss).await?);
        }
        sleep_until(preparation_time).await;
        let trace = self.store_control.start_trace(TRACE_DURATION).await?;
        anyhow::ensure!(
            Instant::now() < loss.interval.start,
            "the preparation of loss {} ended after its fault",
            loss.number
        );
        // The next loss discards the trace, and may come before the fills end.
        let fetch_trace = async {
            sleep_until(loss.interval.end).await;
            let names = lost_tenants.iter().map(|lost| &*lost.active.tenant.name);
            self.store_control.fetch_trace(trace, names.collect()).await
        };
        let (answers, traced_requests, store_report, priority_report, fill_report, failover_report) = tokio::join!(
            self.send_first_requests(loss, &lost_tenants, inject_fault),
            fetch_trace,
            self.sample_store(loss),
            self.sample_priorities(loss),
            self.observe_fills(loss, &lost_tenants),
            self.count_false_failovers(loss, start_unix_ms),
        );
        let traced_requests = traced_requests?;
        for (lost, mut answer) in lost_tenants.iter().zip(answers?) {
            let start = loss.interval.start;
            let interval = start..start + Duration::from_secs_f64(answer.sample.latency_ms / 1e3);
            let requests = traced_requests
                .get(&answer.tenant)
                .map_or(&[][..], Vec::as_slice);
            answer.timeline = list_timeline(requests, interval.clone());
            if lost.active.is_traced
                && answer.sample.outcome == Outcome::Correct
                && interval.end < preparation_time + TRACE_DURATION
            {
                answer.cost = Some(StoreCost::compute_cost(requests, interval));
            }
            answer.statuses = std::mem::take(&mut lost.statuses.lock());
            report.first_answers.push(answer);
        }
        for result in [store_report, priority_report, fill_report, failover_report] {
            match result {
                Ok(part) => report.merge(part),
                Err(error) => {
                    tracing::warn!("loss {}: {error:#}", loss.number);
                    report.add_count("failed readings of statistics or statuses", 1);
                }
            }
        }
        Ok(report)
    }

    fn find_lost_tenants(&self, loss: &Loss, report: &mut Report) -> Vec<LostTenant> {
        let statuses = self.statuses.lock();
        let mut random = fastrand::Rng::new();
        let mut classes = self.options.first_requests.iter().copied().cycle();
        let mut lost_tenants = Vec::new();
        for active in &self.tenants {
            let Some(status) = statuses.get(&active.tenant.name) else {
                report.add_count("tenants without an owner before a fault", 1);
                continue;
            };
            if !self.is_in_racks(status.owner.as_ref(), &loss.racks) {
                continue;
            }
            active.state.lock().loss_interval = Some(loss.interval.start..loss.fill_end);
            report.add_value(
                "history of a lost tenant, requests",
                active.state.lock().history_length as f64,
            );
            let class = classes
                .next()
                .unwrap_or_else(|| Class::draw_class(&mut random, OTHER_CLASS_SHARE));
            lost_tenants.push(LostTenant {
                active: active.clone(),
                class: active.tenant.resolve_class(class),
                lacks_standby: status.standby.is_none()
                    || self.is_in_racks(status.standby.as_ref(), &loss.down_racks),
                statuses: vec![StatusSample::from_status(status, Duration::ZERO)].into(),
            });
            if let Some(bytes) = status.standby_bytes {
                let percentage = 100.0 * bytes as f64 / active.tenant.template.file_bytes as f64;
                report.add_value("standby size, % of a lost tenant", percentage);
            }
        }
        report.add_count(
            &format!("loss {:02}: lost tenants", loss.number),
            lost_tenants.len(),
        );
        lost_tenants
    }

    async fn list_nodes(&self, loss: &Loss) -> Result<Vec<NodeStatus>> {
        let survivors = self.exclude_racks(&loss.down_racks);
        Ok(serde_json::from_value(
            survivors.select_admin().list_nodes().await?,
        )?)
    }

    /// Sets and returns the store's egress in MB/s.
    async fn limit_egress(&self, loss: &Loss) -> Result<f64> {
        let lost_count: u64 = (self.list_nodes(loss).await?.iter())
            .filter(|node| self.is_in_racks(Some(&node.id), &loss.racks))
            .map(|node| node.owned_tenant_count)
            .sum();
        let rate = match self.role.total_mb_per_s {
            Some(rate) => rate as f64,
            None => EGRESS_MB_PER_S_PER_LOST_TENANT * lost_count.max(1) as f64,
        };
        self.store_control.set_egress(rate).await?;
        Ok(rate)
    }

    async fn send_first_requests(
        &self,
        loss: &Loss,
        lost_tenants: &[LostTenant],
        inject_fault: impl Future<Output = Result<()>>,
    ) -> Result<Vec<FirstAnswer>> {
        let lost_plans = self
            .role
            .plans
            .iter()
            .filter(|plan| loss.racks.contains(&plan.rack));
        let lost_urls: Vec<_> = lost_plans
            .map(|plan| format!("{}/", plan.format_url()))
            .collect();
        let fault_time = loss.interval.start;
        sleep_until_precisely(fault_time).await;
        let fault_unix_us = get_unix_microseconds() - fault_time.elapsed().as_micros() as u64;
        inject_fault.await?;
        let send_request = |lost: &LostTenant| {
            let (active, class) = (lost.active.clone(), lost.class);
            let gate = active
                .is_traced
                .then(|| active.first_request_gate.clone().try_write_owned());
            let mut connection = active.connections.take_connection();
            let entry_url = connection.get_entry_url();
            let task = tokio::spawn(async move {
                let send_ms = fault_time.elapsed().as_micros() as f64 / 1e3;
                let request = active
                    .tenant
                    .send_request(&mut connection, class, fastrand::u64(..));
                let sample = active.time_request(fault_time, request).await;
                drop(gate);
                (send_ms, sample)
            });
            (lost_urls.iter().any(|url| entry_url.starts_with(url)), task)
        };
        let tasks: Vec<_> = lost_tenants.iter().map(send_request).collect();
        let mut answers = Vec::new();
        for (lost, (is_entry_lost, task)) in lost_tenants.iter().zip(tasks) {
            let (tenant, (send_ms, sample)) = (&lost.active.tenant, task.await?);
            answers.push(FirstAnswer {
                tenant: tenant.name.clone(),
                template: tenant.template.spec,
                durability: tenant.durability,
                class: lost.class,
                fault: loss.fault,
                loss_number: loss.number,
                is_entry_lost,
                lacks_standby: lost.lacks_standby,
                sample,
                cost: None,
                fault_unix_us,
                timeline: Vec::new(),
                send_ms,
                statuses: Vec::new(),
            });
        }
        Ok(answers)
    }

    /// On the first client, records the store's load in the second before the fault and each one after.
    async fn sample_store(&self, loss: &Loss) -> Result<Report> {
        let mut report = Report::default();
        if self.role.index != 0 {
            return Ok(report);
        }
        let mut time = loss.interval.start - SECOND;
        sleep_until(time).await;
        let mut previous = self.store.get_stats().await?;
        while time + SECOND <= loss.interval.end {
            let period = match time.checked_duration_since(loss.interval.start) {
                None => "before a fault",
                Some(Duration::ZERO) => "in second 0",
                Some(_) => "in later seconds",
            };
            time += SECOND;
            sleep_until(time).await;
            let current = self.store.get_stats().await?;
            let usage = StoreUsage::between(&previous, &current);
            let queues = current
                .total_links
                .iter()
                .map(|link| link.queue_seconds * 1e3);
            report.add_value(&format!("store MB/s {period}"), usage.megabytes);
            report.add_value(&format!("store requests/s {period}"), usage.request_count);
            report.add_value(
                &format!("store queue, ms, {period}"),
                queues.fold(0.0, f64::max),
            );
            report.add_count("throttled store requests", usage.throttled_count as usize);
            previous = current;
        }
        Ok(report)
    }

    /// On the first client, divides the survivors' store reads by priority. The first period
    /// starts before the fault, so that no server formats its metrics during the first answers.
    async fn sample_priorities(&self, loss: &Loss) -> Result<Report> {
        let mut report = Report::default();
        if self.role.index != 0 {
            return Ok(report);
        }
        let (survivors, start) = (self.exclude_racks(&loss.down_racks), loss.interval.start);
        sleep_until(start - SECOND / 2).await;
        let first = Counters::fetch_counters(&survivors).await?;
        let mut previous = first.clone();
        for (period, second) in [("until second 1", 1), ("in second 1", 2)] {
            sleep_until((start + second * SECOND).min(loss.interval.end)).await;
            let current = Counters::fetch_counters(&survivors).await?;
            for priority in ["urgent", "commit", "prefetch", "maintenance", "fill"] {
                let mut add_increase = |quantity, metric, unit: f64| {
                    let label = format!("priority=\"{priority}\"");
                    let increase = current.compute_increase(&previous, metric, &label);
                    let name = format!("store {quantity} {period}, {priority}");
                    report.add_value(&name, increase / unit);
                };
                add_increase("MB", "pagefill_store_read_bytes_total", 1e6);
                add_increase("requests", "pagefill_store_requests_total", 1.0);
                add_increase("hedges", "pagefill_store_duplicates_total", 1.0);
            }
            previous = current;
        }
        sleep_until(loss.interval.end).await;
        let last = Counters::fetch_counters(&survivors).await?;
        for (name, metric) in [
            (
                "MB sent to standbys",
                "pagefill_working_set_sent_bytes_total",
            ),
            (
                "MB of pages that predictions read",
                "pagefill_prediction_read_bytes_total",
            ),
            (
                "MB of those that clients used",
                "pagefill_prediction_used_bytes_total",
            ),
        ] {
            let byte_count = last.compute_increase(&first, metric, "");
            report.add_value(&format!("outage, {name}"), byte_count / 1e6);
        }
        Ok(report)
    }

    /// Times the lost tenants' fills until `fill_end`. It then pauses the unfinished ones,
    /// which the disks cannot hold.
    async fn observe_fills(&self, loss: &Loss, lost_tenants: &[LostTenant]) -> Result<Report> {
        let down_racks = [&loss.down_racks[..], &loss.later_down_racks].concat();
        let (mut report, survivors) = (Report::default(), self.exclude_racks(&down_racks));
        let mut incomplete = Vec::from_iter(lost_tenants);
        let mut poll_time = loss.interval.start;
        while poll_time < loss.fill_end {
            poll_time = (poll_time + FILL_POLL_INTERVAL).min(loss.fill_end);
            sleep_until(poll_time).await;
            // One overloaded tenant must not postpone the pause of the others' fills.
            let is_complete = async |lost: &&LostTenant| {
                let admin = survivors.select_admin();
                let request = admin.get_tenant(&lost.active.tenant.name);
                let Ok(Ok(status)) = timeout_at(poll_time + SECOND, request).await else {
                    return Ok(false);
                };
                let sample = StatusSample::from_status(&status, loss.interval.start.elapsed());
                lost.statuses.lock().push(sample);
                Ok(status.state == "complete")
            };
            let mut completions = survivors
                .run_for_each(&incomplete, is_complete)
                .await?
                .into_iter();
            let previous_count = incomplete.len();
            incomplete.retain(|_| completions.next() == Some(false));
            for _ in incomplete.len()..previous_count {
                let name = format!("loss {:02}: seconds to hydration", loss.number);
                report.add_value(&name, loss.interval.start.elapsed().as_secs_f64());
            }
        }
        report.add_count(
            &format!(
                "loss {:02}: lost tenants incomplete at its end",
                loss.number
            ),
            incomplete.len(),
        );
        // One failure must not leave the other fills running.
        let pauses = survivors.run_for_each(&incomplete, async |lost| {
            Ok(survivors
                .select_admin()
                .run_action(&lost.active.tenant.name, "fill/pause")
                .await
                .is_err())
        });
        let failure_count = pauses
            .await?
            .into_iter()
            .filter(|has_failed| *has_failed)
            .count();
        report.add_count("fills that could not be paused", failure_count);
        Ok(report)
    }

    /// On the first client, counts the takeovers since `start_unix_ms` from servers that did not fail.
    async fn count_false_failovers(&self, loss: &Loss, start_unix_ms: u64) -> Result<Report> {
        let mut report = Report::default();
        if self.role.index == 0 {
            sleep_until(loss.interval.end).await;
            let nodes = self.list_nodes(loss).await?;
            let end_unix_ms =
                get_unix_microseconds() / 1000 - loss.interval.end.elapsed().as_millis() as u64;
            let failovers =
                nodes
                    .iter()
                    .flat_map(|node| &node.recent_failovers)
                    .filter(|failover| {
                        (start_unix_ms..end_unix_ms).contains(&failover.unix_ms)
                            && !self.is_in_racks(Some(&failover.previous_owner), &loss.down_racks)
                    });
            report.add_count("false failovers", failovers.count());
        }
        Ok(report)
    }
}
