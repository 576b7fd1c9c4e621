//! A client's measurement of one loss: first answers and their cost, misses, and hydration.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use pagefill_testkit::{StoreStats, TenantStatus};
use serde::Deserialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use super::client::{Client, Impact};
use super::hosts::{SYNCHRONIZATION_LEAD, measure_machine_load};
use super::timetable::{BURST_DURATION, LEAD_TIME, Loss};
use crate::operations::Servers;
use crate::report::{Report, StoreUsage};
use crate::tenant::Tenant;
use crate::traffic::{PlannedRequest, run_schedule, sleep_until_precisely};
use crate::workload::{FirstRequest, plan_misses};

const SECOND: Duration = Duration::from_secs(1);
const HYDRATION_POLL_INTERVAL: Duration = Duration::from_secs(4);
/// The tenants' final state is read this long before the rack returns.
const FINAL_STATE_LEAD: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
struct NodeStatus {
    recent_failovers: Vec<Failover>,
}

#[derive(Debug, Deserialize)]
struct Failover {
    previous_owner: String,
    unix_ms: u64,
}

struct LostTenant {
    kind: FirstRequest,
    request: PlannedRequest,
    is_hot: bool,
    has_lost_standby: bool,
}

struct Measurement<'a> {
    client: &'a Client<'a>,
    loss: &'a Loss,
    fault_time: Instant,
    /// The state of the client's tenants before the fault.
    statuses: HashMap<String, TenantStatus>,
}

fn is_among(node_id: Option<&str>, node_ids: &HashSet<&str>) -> bool {
    node_id.is_some_and(|id| node_ids.contains(id))
}

pub async fn measure_loss(client: &Client<'_>, loss: &Loss) -> Result<Report> {
    let fault_time = client.clock.locate_offset(loss.start).await?;
    ensure!(
        Instant::now() + LEAD_TIME < fault_time,
        "the setup ended less than {LEAD_TIME:?} before its START, {:?}",
        loss.start
    );
    sleep_until(fault_time - LEAD_TIME).await;
    let servers = client.select_live_servers(loss.start - LEAD_TIME + SECOND);
    let listing = timeout_at(fault_time - SYNCHRONIZATION_LEAD, servers.list_statuses());
    let statuses = listing
        .await
        .context("timeout of the listing of tenants")??;
    let measurement = Measurement {
        client,
        loss,
        fault_time: client.clock.locate_offset(loss.start).await?,
        statuses,
    };
    let mut report = Report::default();
    let lost_tenants = measurement.plan_first_requests(&mut report);
    let (first_answers, misses, store, aftermath, load) = tokio::join!(
        measurement.send_first_requests(&lost_tenants),
        measurement.measure_misses(),
        measurement.sample_store(),
        measurement.observe_recovery(&lost_tenants),
        measure_machine_load(fault_time),
    );
    report.add_value(
        &measurement.format_name("CPU % of client hosts in the first 300 ms"),
        load?,
    );
    report.merge(first_answers);
    report.merge(misses);
    for result in [store, aftermath] {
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

impl Measurement<'_> {
    fn format_name(&self, quantity: &str) -> String {
        format!("{}: {quantity}", self.loss.label)
    }

    fn get_end_time(&self) -> Instant {
        self.fault_time + (self.loss.end - self.loss.start)
    }

    /// Lists the servers in the racks of the losses that satisfy `predicate`.
    fn list_node_ids(&self, predicate: impl Fn(&Loss) -> bool) -> HashSet<&str> {
        let losses = self.client.arguments.losses.iter();
        let racks: Vec<_> = losses
            .filter(|loss| predicate(loss))
            .map(|loss| loss.rack)
            .collect();
        let plans = self
            .client
            .plans
            .iter()
            .filter(|plan| racks.contains(&plan.rack));
        plans.map(|plan| plan.node_id.as_str()).collect()
    }

    /// Lists the servers that are down at any time of this measurement.
    fn list_failing_node_ids(&self) -> HashSet<&str> {
        self.list_node_ids(|loss| {
            loss.start < self.loss.end && self.loss.start - LEAD_TIME < loss.end
        })
    }

    fn select_survivors(&self) -> Servers {
        let failing = self.list_failing_node_ids();
        (self.client.servers)
            .filter_by_index(|index| !failing.contains(self.client.plans[index].node_id.as_str()))
    }

    fn list_tenants(&self) -> impl Iterator<Item = (&Arc<Tenant>, &TenantStatus)> {
        let tenants = self.client.tenants.iter();
        tenants.filter_map(|tenant| Some((tenant, self.statuses.get(&tenant.name)?)))
    }

    fn plan_first_requests(&self, report: &mut Report) -> Vec<LostTenant> {
        let lost_nodes = self.list_node_ids(|loss| loss.number == self.loss.number);
        let down_nodes = self.list_node_ids(|loss| loss.is_in_progress(self.loss.start));
        let mut kinds = self.loss.kinds.iter().cycle().skip(self.client.index);
        let mut impacts = self.client.impacts.lock();
        let mut lost_tenants = Vec::new();
        let unlisted_count = self.client.tenants.len() - self.list_tenants().count();
        report.add_count("tenants without an owner before a fault", unlisted_count);
        for (tenant, status) in self.list_tenants() {
            let standby = status.standby.as_deref();
            let witness = status
                .other_fields
                .get("witness")
                .and_then(|id| id.as_str());
            if is_among(status.owner.as_deref(), &lost_nodes) {
                impacts.insert((self.loss.number, tenant.rank), Impact::Owner);
                let kind = *kinds.next().expect("the iterator cycles");
                let (request, is_hot) =
                    kind.plan_request(self.fault_time, tenant, &self.client.arguments.traffic);
                let has_lost_standby = is_among(standby, &down_nodes);
                lost_tenants.push(LostTenant {
                    kind,
                    request,
                    is_hot,
                    has_lost_standby,
                });
                report.add_count(
                    &self.format_name("lost tenants without a standby"),
                    usize::from(standby.is_none()),
                );
                if let Some(bytes) = status.standby_bytes {
                    report.add_value(
                        &format!("standby MB, {}", tenant.template.spec),
                        bytes as f64 / 1e6,
                    );
                }
            } else if is_among(standby, &lost_nodes) || is_among(witness, &lost_nodes) {
                impacts.insert((self.loss.number, tenant.rank), Impact::Peer);
            }
        }
        lost_tenants
    }

    /// Returns whether `tenant` is still on the rack that fails, which a rebalancing may change.
    async fn confirm_owner(
        &self,
        tenant: &Tenant,
        servers: &Servers,
        lost_nodes: &HashSet<&str>,
    ) -> bool {
        let status = servers.select_admin().get_tenant(&tenant.name);
        match timeout_at(self.fault_time - SECOND / 2, status).await {
            Ok(Ok(status)) => is_among(status.owner.as_deref(), lost_nodes),
            _ => true,
        }
    }

    async fn send_first_requests(&self, lost_tenants: &[LostTenant]) -> Report {
        let mut report = Report::default();
        let servers = self.client.select_live_servers(self.loss.start);
        // Each hot request is sent once 3 to 5 s before the fault.
        let hot_requests =
            lost_tenants
                .iter()
                .filter(|lost| lost.is_hot)
                .map(|lost| PlannedRequest {
                    send_time: self.fault_time - SECOND.mul_f64(3.0 + 2.0 * fastrand::f64()),
                    ..lost.request.clone()
                });
        let rehearsal = tokio::spawn(run_schedule(
            hot_requests.collect(),
            servers.clients.clone(),
        ));
        sleep_until(self.fault_time - 2 * SECOND).await;
        let lost_nodes = self.list_node_ids(|loss| loss.number == self.loss.number);
        let confirm = |lost| self.confirm_owner(lost, &servers, &lost_nodes);
        let confirmations = join_all(
            lost_tenants
                .iter()
                .map(|lost| confirm(&lost.request.tenant)),
        )
        .await;
        let (confirmed, moved): (Vec<_>, Vec<_>) = lost_tenants
            .iter()
            .zip(confirmations)
            .partition(|entry| entry.1);
        report.add_count("tenants that moved just before a fault", moved.len());

        let send_time = self.fault_time + self.client.arguments.first_request_delay;
        let requests: Vec<_> = confirmed
            .iter()
            .map(|(lost, _)| lost.request.clone())
            .collect();
        let clients = servers.clients.clone();
        // A separate task, so that no other work of this client delays the requests.
        let burst = tokio::spawn(async move {
            sleep_until_precisely(send_time).await;
            let mut tasks = JoinSet::new();
            for (index, request) in requests.into_iter().enumerate() {
                let clients = clients.clone();
                tasks.spawn(async move { (index, request.send(&clients).await) });
            }
            tasks.join_all().await
        });
        for (index, sample) in burst.await.expect("the task does not panic") {
            let (lost, number) = (confirmed[index].0, self.loss.number);
            let (tenant, label) = (&lost.request.tenant, lost.kind.format_label());
            let detail = format!(
                "{} {:?}",
                if lost.is_hot { "hot" } else { "cold" },
                lost.request.kind
            );
            let spec = tenant.template.spec;
            tracing::info!(number, tenant = tenant.name, %spec, detail, sample.latency_ms, ?sample.outcome, "first answer");
            let operation = if lost.request.kind.is_write() {
                "write"
            } else {
                "read"
            };
            let names = match lost.has_lost_standby {
                true => vec![format!("first {operation}, owner and standby lost")],
                false => vec![
                    self.format_name(&label),
                    self.format_name(&format!("{label}, {spec}")),
                    self.format_name(&format!("first {detail}")),
                    format!("loss {number:02}: {label}"),
                ],
            };
            for name in names {
                report.add_samples(&name, [sample.clone()]);
            }
        }
        let rehearsal = rehearsal.await.expect("the task does not panic");
        report.add_samples(
            "hot requests before a fault",
            rehearsal.into_iter().map(|(_, sample)| sample),
        );
        report.add_count(
            &format!("loss {:02}: lost tenants", self.loss.number),
            confirmed.len(),
        );
        let [requests_name, bytes_name] = self.format_store_cost_names();
        for name in [requests_name, bytes_name, self.loss.format_cpu_name()] {
            report.add_ratio(&name, 0.0, confirmed.len() as f64);
            report.add_ratio(&format!("{name}, net"), 0.0, confirmed.len() as f64);
        }
        report
    }

    fn format_store_cost_names(&self) -> [String; 2] {
        ["requests", "kB"].map(|unit| {
            self.format_name(&format!("store {unit} per lost tenant in the first 300 ms"))
        })
    }

    async fn measure_misses(&self) -> Report {
        let failing = self.list_failing_node_ids();
        let tenants = self
            .list_tenants()
            .filter(|(_, status)| !is_among(status.owner.as_deref(), &failing));
        let arguments = self.client.arguments;
        let rate = arguments.miss_rate / arguments.client_hosts.len() as f64;
        let start = (self.fault_time - LEAD_TIME / 2).max(Instant::now());
        let schedule = plan_misses(tenants, start..self.get_end_time(), rate);
        let task = tokio::spawn(run_schedule(schedule, self.select_survivors().clients));
        let mut report = Report::default();
        for (request, sample) in task.await.expect("the task does not panic") {
            match request.send_time.checked_duration_since(self.fault_time) {
                None => report.add_samples(&self.format_name("misses before the fault"), [sample]),
                Some(elapsed) => {
                    report.add_samples(
                        &self.format_name("misses after the fault"),
                        [sample.clone()],
                    );
                    let name = format!(
                        "loss {:02}: misses, second {:03}",
                        self.loss.number,
                        elapsed.as_secs()
                    );
                    report.add_samples(&name, [sample]);
                }
            }
        }
        report
    }

    /// On the first client, records the store's load in the burst and in each second of the loss.
    async fn sample_store(&self) -> Result<Report> {
        let mut report = Report::default();
        if self.client.index != 0 {
            return Ok(report);
        }
        let read_stats_at = async |time| -> Result<StoreStats> {
            sleep_until(time).await;
            self.client.store.get_stats().await
        };
        let before = read_stats_at(self.fault_time - SECOND).await?;
        let mut previous = read_stats_at(self.fault_time).await?;
        let baseline = StoreUsage::between(&before, &previous);
        let burst = StoreUsage::between(
            &previous,
            &read_stats_at(self.fault_time + BURST_DURATION).await?,
        );
        let totals = [
            (burst.request_count, baseline.request_count),
            (burst.megabytes * 1e3, baseline.megabytes * 1e3),
        ];
        for (name, (total, baseline_rate)) in self.format_store_cost_names().iter().zip(totals) {
            report.add_ratio(name, total, 0.0);
            let net_total = total - baseline_rate * BURST_DURATION.as_secs_f64();
            report.add_ratio(&format!("{name}, net"), net_total, 0.0);
        }
        report.add_value("store MB/s before a fault", baseline.megabytes);
        report.add_value("store requests/s before a fault", baseline.request_count);
        for second in 0..(self.loss.end - self.loss.start).as_secs() as u32 {
            let current = read_stats_at(self.fault_time + SECOND * (second + 1)).await?;
            let usage = StoreUsage::between(&previous, &current);
            let queues = current
                .total_links
                .iter()
                .map(|link| link.queue_seconds * 1e3);
            for (quantity, value) in [
                ("store MB/s", usage.megabytes),
                ("store requests/s", usage.request_count),
                ("longest store queue in ms", queues.fold(0.0, f64::max)),
            ] {
                report.add_value(
                    &format!(
                        "loss {:02}: {quantity}, second {second:03}",
                        self.loss.number
                    ),
                    value,
                );
            }
            report.add_count("throttled store requests", usage.throttled_count as usize);
            previous = current;
        }
        Ok(report)
    }

    /// Counts the takeovers during this measurement from servers that did not fail.
    async fn count_false_failovers(&self, survivors: &Servers) -> Result<usize> {
        let nodes: Vec<NodeStatus> =
            serde_json::from_value(survivors.select_admin().list_nodes().await?)?;
        let start =
            Duration::from_secs(self.client.arguments.start_at) + self.loss.start - LEAD_TIME;
        let end = Duration::from_secs(self.client.arguments.start_at) + self.loss.end;
        let failing = self.list_failing_node_ids();
        let failovers = nodes.iter().flat_map(|node| &node.recent_failovers);
        let false_failovers = failovers.filter(|failover| {
            (start..end).contains(&Duration::from_millis(failover.unix_ms))
                && !failing.contains(failover.previous_owner.as_str())
        });
        Ok(false_failovers
            .inspect(|failover| tracing::info!(?failover, "false failover"))
            .count())
    }

    /// Times the hydration of the lost tenants and counts false failovers. It then pauses
    /// the remaining fills, so that the next loss starts from idle links.
    async fn observe_recovery(&self, lost_tenants: &[LostTenant]) -> Result<Report> {
        let mut report = Report::default();
        let survivors = self.select_survivors();
        let mut incomplete: Vec<_> = lost_tenants
            .iter()
            .map(|lost| lost.request.tenant.clone())
            .collect();
        let final_time = self.get_end_time() - FINAL_STATE_LEAD;
        let mut poll_time = self.fault_time;
        while poll_time < final_time && !incomplete.is_empty() {
            poll_time = (poll_time + HYDRATION_POLL_INTERVAL).min(final_time);
            sleep_until(poll_time).await;
            let check_completion = |tenant: &Arc<Tenant>| {
                let (admin, name) = (survivors.select_admin(), tenant.name.clone());
                async move {
                    // One overloaded tenant must not postpone the pause of the others' fills.
                    let status = timeout(FINAL_STATE_LEAD / 2, admin.get_tenant(&name)).await;
                    Ok(status
                        .ok()
                        .transpose()?
                        .is_some_and(|status| status.state == "complete"))
                }
            };
            let mut completions = survivors
                .run_for_each(&incomplete, check_completion)
                .await?
                .into_iter();
            let previous_count = incomplete.len();
            incomplete.retain(|_| completions.next() == Some(false));
            let name = format!("loss {:02}: seconds to hydration", self.loss.number);
            for _ in incomplete.len()..previous_count {
                report.add_value(&name, self.fault_time.elapsed().as_secs_f64());
            }
        }
        report.add_count(
            &format!(
                "loss {:02}: lost tenants incomplete at its end",
                self.loss.number
            ),
            incomplete.len(),
        );
        sleep_until(final_time).await;
        if self.client.index == 0 {
            let name = format!("loss {:02}: false failovers", self.loss.number);
            report.add_count(&name, self.count_false_failovers(&survivors).await?);
        }
        let mut losses = self.client.arguments.losses.iter();
        if losses.any(|loss| loss.start >= self.loss.end) {
            sleep_until(self.get_end_time()).await;
            survivors.run_action(&incomplete, "fill/pause").await?;
        }
        Ok(report)
    }
}
