//! The load before and after the fault of the `failover` scenario.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use pagefill_testkit::{StoreClient, TenantStatus};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::operations::Servers;
use crate::report::{Report, StoreUsage};
use crate::tenant::Tenant;
use crate::traffic::{PlannedRequest, run_schedule};
use crate::workload::{FirstRequest, TrafficOptions, plan_misses};

const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// The kinds of first request, which the lost tenants take in turn
    #[arg(long, value_delimiter = ',', default_value = "cold-read")]
    pub kinds: Vec<FirstRequest>,
    /// Duration of the traffic before the fault
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub warm_up: Duration,
    /// Duration of the traffic after the fault
    #[arg(long, default_value = "3s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Cold rowid reads per second on surviving, mostly missing tenants, which measure miss latency
    #[arg(long, default_value_t = 0.0)]
    pub miss_rate: f64,
    /// Send the `ordinary` mix in the background, with cold keys once a tenant has lost its owner
    #[arg(long)]
    pub ordinary_traffic: bool,
    /// Afterwards, wait until every lost tenant is complete; the disks must hold them all
    #[arg(long)]
    pub wait_for_hydration: bool,
    #[command(flatten)]
    pub traffic: TrafficOptions,
}

pub struct FaultLoad<'a> {
    pub options: &'a LoadOptions,
    pub tenants: &'a [Arc<Tenant>],
    /// The state of `tenants` before the warm-up.
    pub statuses: Vec<TenantStatus>,
    pub survivors: &'a Servers,
    pub lost_node_ids: HashSet<String>,
    pub store: &'a StoreClient,
    /// What the survivors can read from the store, in MB/s.
    pub link_capacity: f64,
    pub fault_time: Instant,
}

impl FaultLoad<'_> {
    fn is_lost(&self, status: &TenantStatus) -> bool {
        (status.owner.as_ref()).is_some_and(|owner| self.lost_node_ids.contains(owner))
    }

    fn plan_background(&self, interval: Range<Instant>) -> Vec<PlannedRequest> {
        let traffic = &self.options.traffic;
        if !self.options.ordinary_traffic {
            return traffic.plan_background(self.tenants, interval.start, interval.end);
        }
        let plan_tenant = |(tenant, status)| {
            let allows_cold_key = move |time| time >= self.fault_time && self.is_lost(status);
            traffic.plan_ordinary_traffic(tenant, interval.clone(), allows_cold_key)
        };
        let tenants = self.tenants.iter().zip(&self.statuses);
        tenants.flat_map(plan_tenant).collect()
    }

    /// Runs the load. `on_fault` is awaited at `fault_time`, before the first requests are sent.
    pub async fn run(mut self, on_fault: impl Future<Output = Result<()>>) -> Result<Report> {
        let (options, fault_time) = (self.options, self.fault_time);
        let start = fault_time - options.warm_up;
        let mut schedule = self.plan_background(start..fault_time + options.duration);
        let mut kinds = options
            .kinds
            .iter()
            .cycle()
            .skip(fastrand::usize(..options.kinds.len()));
        let mut first_requests = Vec::new();
        let mut lost_tenants = Vec::new();
        for (tenant, status) in self.tenants.iter().zip(&self.statuses) {
            if self.is_lost(status) {
                let kind = *kinds.next().expect("the iterator cycles");
                let (request, is_hot) = kind.plan_request(fault_time, tenant, &options.traffic);
                if is_hot {
                    let send_time = start + options.warm_up.mul_f64(fastrand::f64() / 10.0);
                    schedule.push(PlannedRequest {
                        send_time,
                        ..request.clone()
                    });
                }
                first_requests.push((kind, request));
                lost_tenants.push(tenant.clone());
            }
        }
        ensure!(
            !lost_tenants.is_empty(),
            "none of {:?} owns a tenant",
            self.lost_node_ids
        );

        // With the warm-up's keys on its disk, an owner whose fill is paused serves the warm-up as
        // a complete owner would. The fault is postponed by the time that this takes.
        let warm_up = schedule
            .iter()
            .filter(|request| request.send_time < fault_time);
        self.survivors.preload_keys(warm_up).await?;
        let delay = start.elapsed();
        self.fault_time += delay;
        let shifted_requests = first_requests.iter_mut().map(|(_, request)| request);
        for request in schedule.iter_mut().chain(shifted_requests) {
            request.send_time += delay;
        }
        let background = run_schedule(schedule, self.survivors.clients.clone());
        let (background, mut report, store_report, miss_report) = tokio::try_join!(
            async { Ok(tokio::spawn(background).await?) },
            self.run_first_requests(&lost_tenants, first_requests, on_fault),
            self.sample_store(),
            self.measure_misses(),
        )?;
        report.merge(miss_report);
        report.merge(store_report);
        let lost_ranks: HashSet<_> = lost_tenants.iter().map(|tenant| tenant.rank).collect();
        for (request, sample) in background {
            let group = if lost_ranks.contains(&request.tenant.rank) {
                "lost"
            } else {
                "other"
            };
            let operation = if request.kind.is_write() {
                "writes"
            } else {
                "reads"
            };
            let period = match request.send_time.checked_duration_since(self.fault_time) {
                None => "before the fault".to_owned(),
                Some(elapsed) if group == "lost" => format!("second {:03}", elapsed.as_secs()),
                Some(_) => "after the fault".to_owned(),
            };
            report.add_samples(&format!("{group} tenants' {operation}, {period}"), [sample]);
        }
        if let Err(error) = self.record_final_state(&mut report).await {
            tracing::warn!("cannot read the tenants' final state: {error:#}");
            report.add_count("failed reads of the final state", 1);
        }
        if options.wait_for_hydration {
            for tenant in &lost_tenants {
                self.survivors.wait_until_complete(tenant).await?;
            }
            report.add_value(
                "seconds to hydration, at most",
                self.fault_time.elapsed().as_secs_f64(),
            );
        }
        report.add_samples(
            "read-back of written rows",
            self.survivors.verify_writes(self.tenants).await?,
        );
        Ok(report)
    }

    async fn run_first_requests(
        &self,
        lost_tenants: &[Arc<Tenant>],
        requests: Vec<(FirstRequest, PlannedRequest)>,
        on_fault: impl Future<Output = Result<()>>,
    ) -> Result<Report> {
        let mut report = Report::default();
        // Ownership is confirmed halfway through the warm-up.
        let lead = (self.options.warm_up / 2).max(SECOND);
        sleep_until(self.fault_time - lead).await;
        let confirmation = self.survivors.get_statuses(lost_tenants);
        let statuses = match timeout_at(self.fault_time - lead / 10, confirmation).await {
            Ok(Ok(statuses)) => statuses,
            _ => {
                report.add_count(
                    "lost tenants whose owner was not confirmed after the warm-up",
                    lost_tenants.len(),
                );
                self.statuses
                    .iter()
                    .filter(|status| self.is_lost(status))
                    .cloned()
                    .collect()
            }
        };
        let mut confirmed_requests = Vec::new();
        for ((kind, request), status) in requests.into_iter().zip(&statuses) {
            report.add_count(
                "tenants that moved before the fault",
                usize::from(!self.is_lost(status)),
            );
            if !self.is_lost(status) {
                continue;
            }
            report.add_count("lost tenants", 1);
            report.add_count(
                "lost tenants without a standby",
                usize::from(status.standby.is_none()),
            );
            if let Some(bytes) = status.standby_bytes {
                let template = &request.tenant.template;
                report.add_value(
                    &format!("standby MB, {}", template.spec),
                    bytes as f64 / 1e6,
                );
                report.add_value(
                    "standby % of tenant",
                    100.0 * bytes as f64 / template.file_bytes as f64,
                );
            }
            confirmed_requests.push((kind, request));
        }

        sleep_until(self.fault_time).await;
        on_fault.await?;
        let tasks: Vec<_> = (confirmed_requests.into_iter())
            .map(|(kind, request)| {
                let clients = self.survivors.clients.clone();
                tokio::spawn(async move {
                    (
                        kind,
                        request.tenant.template.spec,
                        request.send(&clients).await,
                    )
                })
            })
            .collect();
        let request_count = tasks.len();
        let before = self.store.get_stats().await?;
        for task in tasks {
            let (kind, spec, sample) = task.await?;
            report.add_samples(
                &format!("{}, {spec}", kind.format_label()),
                [sample.clone()],
            );
            report.add_samples(&kind.format_label(), [sample]);
        }
        let usage = StoreUsage::between(&before, &self.store.get_stats().await?);
        report.add_store_usage(
            "first requests (with background and fill)",
            usage,
            request_count,
        );
        Ok(report)
    }

    async fn measure_misses(&self) -> Result<Report> {
        let tenants = self.tenants.iter().zip(&self.statuses);
        let schedule = plan_misses(
            tenants.filter(|(_, status)| !self.is_lost(status)),
            self.fault_time - self.options.warm_up..self.fault_time + self.options.duration,
            self.options.miss_rate,
        );
        let mut report = Report::default();
        // A separate task, so that parsing a large status listing cannot delay the arrivals.
        let task = tokio::spawn(run_schedule(schedule, self.survivors.clients.clone()));
        for (request, sample) in task.await? {
            let Some(elapsed) = request.send_time.checked_duration_since(self.fault_time) else {
                report.add_samples("misses, before the fault", [sample]);
                continue;
            };
            report.add_samples("misses, after the fault", [sample.clone()]);
            report.add_samples(
                &format!("misses, second {:03}", elapsed.as_secs()),
                [sample],
            );
        }
        Ok(report)
    }

    /// Records the store's load in each second after the fault.
    async fn sample_store(&self) -> Result<Report> {
        let mut report = Report::default();
        sleep_until(self.fault_time - SECOND).await;
        let before = self.store.get_stats().await?;
        sleep_until(self.fault_time).await;
        let mut previous = self.store.get_stats().await?;
        let usage = StoreUsage::between(&before, &previous);
        report.add_value("store MB/s before the fault", usage.megabytes);
        report.add_value("store requests/s before the fault", usage.request_count);
        for second in 0..self.options.duration.as_secs() as u32 {
            sleep_until(self.fault_time + SECOND * (second + 1)).await;
            let current = self.store.get_stats().await?;
            let usage = StoreUsage::between(&previous, &current);
            report.add_value(&format!("store MB/s, second {second:03}"), usage.megabytes);
            let queues = current
                .total_links
                .iter()
                .map(|link| link.queue_seconds * 1e3);
            report.add_value(
                &format!("longest store queue in ms, second {second:03}"),
                queues.fold(0.0, f64::max),
            );
            for (index, (before, after)) in
                (previous.total_links.iter().zip(&current.total_links)).enumerate()
            {
                let percentage = 100.0 * (after.busy_seconds - before.busy_seconds);
                report.add_value(
                    &format!("store link {index:02}, % used after the fault"),
                    percentage,
                );
            }
            report.add_value("store requests/s after the fault", usage.request_count);
            report.add_count("throttled store requests", usage.throttled_count as usize);
            let percentage = 100.0 * usage.megabytes / self.link_capacity;
            report.add_value("link use % after the fault", percentage);
            previous = current;
        }
        Ok(report)
    }

    async fn record_final_state(&self, report: &mut Report) -> Result<()> {
        let final_statuses = self.survivors.get_statuses(self.tenants).await?;
        for (before, after) in self.statuses.iter().zip(&final_statuses) {
            if self.is_lost(before) {
                report.add_count(
                    "lost tenants with no new owner at the end",
                    usize::from(self.is_lost(after)),
                );
                if let Some(missing_page_count) = after.missing_page_count {
                    let percentage = 100.0 * missing_page_count as f64 / after.page_count as f64;
                    report.add_value("missing pages % at the end", percentage);
                }
            } else if before.owner.is_some() {
                report.add_count("other tenants", 1);
                let has_moved = before.owner != after.owner;
                report.add_count(
                    "other tenants with a new owner (false failovers)",
                    usize::from(has_moved),
                );
            }
        }
        Ok(())
    }
}
