//! The schedule of faults, and the checks of availability during and after them.

use std::{
    fs::File,
    io::Write,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::future::{join_all, try_join_all};
use strum::VariantArray;
use tokio::time::sleep;

use crate::{
    deployment::Deployment,
    fault::Fault,
    fault_timeline::MAX_RECOVERY_TIME,
    harness::RunOptions,
    injector::Injector,
    liveness,
    report::SharedReport,
    workload::{LEASE_EXPIRY_DELAY, Recorder, Traffic},
};

/// In `docs/operations.md`, 3 s until a server without the store passes its tenants on, and 2.7 s
/// for a takeover.
const MAX_FAILOVER_TIME: Duration = Duration::from_millis(5700);
/// How long the load continues after the last recovery, when no fault explains an error.
const FAULT_FREE_PERIOD: Duration = Duration::from_secs(2);

struct Rounds<'a> {
    injector: Injector<'a>,
    options: &'a RunOptions,
    recorders: &'a [Arc<Recorder>],
    report: &'a SharedReport,
    rng: Rng,
    log: File,
    /// Faults are drawn without replacement, so that a short run covers many kinds.
    pending_faults: Vec<Fault>,
    fault_count: usize,
}

/// Runs rounds until `options.fault_count` faults have been injected. Fails if the cluster does not recover.
pub async fn run_fault_rounds(
    deployment: &mut Deployment,
    options: &RunOptions,
    recorders: &[Arc<Recorder>],
    mut rng: Rng,
    report: &SharedReport,
) -> Result<()> {
    let max_lost_disk_count = options.durability.get_max_lost_disk_count();
    let mut rounds = Rounds {
        log: File::create(deployment.build_path("faults.log"))?,
        injector: Injector::new(
            deployment,
            rng.fork(),
            options.disk_images.clone(),
            max_lost_disk_count,
        ),
        options,
        recorders,
        report,
        rng,
        pending_faults: Vec::new(),
        fault_count: 0,
    };
    rounds.wait_for_recovery().await?;
    while rounds.fault_count < options.fault_count {
        let result = rounds.run_round().await;
        report.lock().record_result("round", result);
        rounds.set_traffic(Traffic::Mixed);
        rounds.write_log("ending faults")?;
        let result = rounds.injector.end_faults().await;
        report.lock().record_result("restart", result);
        report.lock().timeline.record_end_of_faults(Instant::now());
        // Every other round, the next faults hit a cluster that is still recovering.
        if rounds.rng.bool() {
            rounds.wait_for_recovery().await?;
        }
        sleep(Duration::from_millis(rounds.rng.u64(..400))).await;
    }
    rounds.wait_for_recovery().await?;
    sleep(FAULT_FREE_PERIOD).await;
    Ok(())
}

/// Returns the node ids of the group that `message` names, if that error asks for `accept-data-loss`.
fn parse_unconfirmed_group(message: &str) -> impl Iterator<Item = &str> {
    (message.split_once("only on the disks of servers "))
        .and_then(|(_, rest)| rest.split_once(", too few of which"))
        .into_iter()
        .flat_map(|(node_ids, _)| node_ids.split(", "))
}

impl Rounds<'_> {
    /// Starts one to three overlapping faults and holds them.
    async fn run_round(&mut self) -> Result<()> {
        let round_size = self.rng.usize(1..=3);
        for index in 0..round_size {
            if self.pending_faults.is_empty() {
                self.pending_faults.clone_from(&self.options.faults);
                self.rng.shuffle(&mut self.pending_faults);
            }
            let Some(fault) = self
                .pending_faults
                .pop_if(|fault| index == 0 || !fault.must_be_first())
            else {
                break;
            };
            if fault.must_be_alone() || (round_size == 1 && fault.is_tolerated()) {
                return self.check_availability(fault).await;
            }
            self.inject_fault(fault).await?;
            sleep(Duration::from_millis(self.rng.u64(..250))).await;
        }
        let short_duration = Duration::from_millis(self.rng.u64(50..1200));
        let is_long = self.rng.usize(..25) == 0;
        sleep(if is_long {
            self.options.long_fault_duration
        } else {
            short_duration
        })
        .await;
        Ok(())
    }

    /// Holds `fault` under one kind of traffic until every unaffected server answers every tenant.
    async fn check_availability(&mut self, fault: Fault) -> Result<()> {
        // The fault is not alone while a tenant still depends on the survivors of an earlier one.
        self.wait_for_recovery().await?;
        let traffic = Traffic::VARIANTS[self.rng.usize(..Traffic::VARIANTS.len())];
        self.set_traffic(traffic);
        self.write_log(&format!("checking availability under {traffic} traffic"))?;
        let affected_indexes = self.inject_fault(fault).await?;
        sleep(LEASE_EXPIRY_DELAY).await;
        let max_wait = MAX_FAILOVER_TIME - LEASE_EXPIRY_DELAY;
        let result = self.wait_until_available(&affected_indexes, max_wait).await;
        let mut report = self.report.lock();
        report.add_count(format!("availability-checked/{traffic}"), 1);
        let check = format!("availability/{fault}/{traffic}");
        if let Some(duration) = report.record_result(&check, result) {
            report.add_sample(
                format!("wait_after_lease_expiry_ms/{fault}"),
                duration.as_millis() as u64,
            );
        }
        Ok(())
    }

    /// Returns the affected servers.
    async fn inject_fault(&mut self, fault: Fault) -> Result<Vec<usize>> {
        let tenant = &self.recorders[self.rng.usize(..self.recorders.len())].tenant;
        self.write_log(&format!("starting {fault} for {tenant}"))?;
        let started_at = Instant::now();
        let result = self.injector.inject_fault(fault, tenant).await;
        self.fault_count += usize::from(!matches!(result, Ok(None)));
        let Some(indexes) = result.with_context(|| format!("cannot inject {fault}"))? else {
            return Ok(Vec::new());
        };
        self.write_log(&format!("started {fault} on servers {indexes:?}"))?;
        let mut report = self.report.lock();
        report.add_count(format!("fault/{fault}"), 1);
        report.timeline.record_fault(fault, &indexes, started_at);
        Ok(indexes)
    }

    async fn wait_for_recovery(&mut self) -> Result<()> {
        let duration = tokio::select! {
            duration = self.wait_until_available(&[], MAX_RECOVERY_TIME) => duration?,
            never = self.accept_last_logs(), if self.injector.count_lost_disks() >= 2 => never,
        };
        self.report
            .lock()
            .add_sample("recovery_ms", duration.as_millis() as u64);
        self.write_log("recovered")?;
        // A lost disk counts until its groups are replaced. Faults hit that rebuild in the rounds
        // that follow no recovery, and in `WipeMembersInTurn`.
        let (started_at, deployment) = (Instant::now(), &*self.injector.deployment);
        let groups = try_join_all(
            self.recorders
                .iter()
                .map(|recorder| liveness::check_group(deployment, &recorder.tenant)),
        )
        .await?;
        self.report
            .lock()
            .add_sample("group_recovery_ms", started_at.elapsed().as_millis() as u64);
        self.injector.record_recovery();
        let tenants = self
            .recorders
            .iter()
            .map(|recorder| recorder.tenant.clone());
        (self.report.lock().timeline)
            .record_recovery(tenants.zip(groups).collect(), Instant::now());
        liveness::check_usage(self.injector.deployment, self.report).await
    }

    /// Runs `accept-data-loss` for each tenant that asks for it, if its own group has lost two disks.
    /// The third is intact, so the history must still have every acknowledged write.
    async fn accept_last_logs<T>(&self) -> T {
        let deployment = &*self.injector.deployment;
        let has_lost_two_disks = |message: &str| {
            (self.injector).count_lost_member_disks(parse_unconfirmed_group(message)) >= 2
        };
        let accept_last_log = async |tenant: &str| loop {
            let result = deployment.build_client(0).execute(tenant, "SELECT 1").await;
            if result.is_err_and(|error| has_lost_two_disks(&format!("{error:#}"))) {
                _ = deployment.run_actions(tenant, &["accept-data-loss"]).await;
            }
            sleep(Duration::from_millis(500)).await;
        };
        join_all((self.recorders.iter()).map(|recorder| accept_last_log(&recorder.tenant))).await;
        std::future::pending().await
    }

    async fn wait_until_available(
        &self,
        skipped_indexes: &[usize],
        max_wait: Duration,
    ) -> Result<Duration> {
        let (started_at, recorders) = (Instant::now(), self.recorders.iter());
        try_join_all(recorders.map(|recorder| recorder.wait_until_available(skipped_indexes)))
            .await?;
        let duration = started_at.elapsed();
        ensure!(
            self.options.is_machine_busy || duration <= max_wait,
            "the servers answered after {duration:?}, and the manual allows {max_wait:?}"
        );
        Ok(duration)
    }

    fn set_traffic(&self, traffic: Traffic) {
        self.recorders
            .iter()
            .for_each(|recorder| recorder.set_traffic(traffic));
    }

    fn write_log(&mut self, text: &str) -> Result<()> {
        let wall_time = humantime::format_rfc3339_millis(SystemTime::now());
        Ok(writeln!(
            self.log,
            "{wall_time} {:?} {text}",
            self.recorders[0].read_clock()
        )?)
    }
}
