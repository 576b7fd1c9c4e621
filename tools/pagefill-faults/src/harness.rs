//! One checked run: load, maintenance and faults at once, then every final check.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use fastrand::Rng;
use futures::future::{OptionFuture, join_all, try_join_all};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::{
    audit,
    cluster_key::ClusterKey,
    copies::run_copies,
    cutovers::run_cutovers,
    deployment::{Deployment, DeploymentOptions},
    disk_images::DiskImages,
    failover_clients::FailoverClients,
    fault::Fault,
    fault_timeline::{FaultTimeline, spawn_stall_probe},
    fork_chain::ForkChain,
    liveness,
    maintenance::{self, Durability},
    recreation::run_recreation,
    report::{Report, SharedReport},
    restores::record_restores,
    revocations::{self, run_revocations},
    rounds::run_fault_rounds,
    schema,
    undo::run_undo,
    workload::Recorder,
};

/// One tenant for each entry. Full auto-vacuum makes a file shrink and regrow under the workload.
const TENANT_PRAGMAS: [&str; 3] = [
    "PRAGMA page_size = 4096",
    "PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL",
    "PRAGMA page_size = 16384",
];
const RECREATED_NAME_COUNT: usize = 2;

/// An operator's command that is repeated and checked during the faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum OperatorCommand {
    Copy,
    Cutover,
    /// Servers then require tokens, and no tenant is forked, recreated or restored in place
    Revoke,
}

/// The parameters of a run with faults.
#[derive(Clone)]
pub struct RunOptions {
    pub deployment: DeploymentOptions,
    /// Fixes the schedule of faults and the requests, but not the timing of the processes.
    pub seed: u64,
    pub faults: Vec<Fault>,
    pub fault_count: usize,
    pub row_count: i64,
    pub durability: Durability,
    /// Whether to restore a tenant in place and undelete it, which needs a retention longer than the run.
    pub checks_undo: bool,
    pub commands: Vec<OperatorCommand>,
    /// Whether the machine may stall servers. A recovery then need not take the manual's times, and
    /// the errors of a takeover or a lack of CPU need no fault.
    pub is_machine_busy: bool,
    /// Whether some commits change over 4 MiB.
    pub has_large_batches: bool,
    /// Whether there are also clients of the Rust driver and of a proxy, whose links fail too.
    pub has_failover_clients: bool,
    /// How many servers get a request only every few seconds.
    pub idle_server_count: usize,
    /// How long one round in 25 lasts. It should exceed every lease and timeout of the servers.
    pub long_fault_duration: Duration,
    pub disk_images: DiskImages,
}

/// Runs one deployment under faults. After a failure its directory, with logs and histories, is kept.
pub async fn run_with_faults(options: RunOptions) -> Result<Report> {
    let (mut deployment, report) = (
        Deployment::create(&options.deployment).await?,
        Arc::<SharedReport>::default(),
    );
    report.lock().timeline = FaultTimeline::new(Instant::now(), options.is_machine_busy);
    if options.is_machine_busy {
        spawn_stall_probe(&report);
    }
    let result = load_and_check(&mut deployment, &options, &report).await;
    let mut report = std::mem::take(&mut *report.lock());
    report.record_result("run", result);
    report.record_result("panic", deployment.check_logs());
    for interposer in &deployment.interposers {
        report.add_count(
            "disk/deferred-log-writes",
            interposer.count_deferred_writes()?,
        );
        report.add_count(
            "disk/injected-errors-and-stalls",
            interposer.count_injected_faults()?,
        );
    }
    deployment
        .directory
        .disable_cleanup(!report.failures.is_empty());
    let directory = deployment.directory.path().display();
    for failure in &mut report.failures {
        failure.insert_str(0, &format!("seed {}, files in {directory}: ", options.seed));
    }
    Ok(report)
}

async fn import_tenants(
    deployment: &Deployment,
    row_count: i64,
    key: Option<&ClusterKey>,
) -> Result<Vec<Arc<Recorder>>> {
    let mut recorders = Vec::new();
    for (index, pragmas) in TENANT_PRAGMAS.iter().enumerate() {
        let tenant = format!("tenant-{index}");
        let path = deployment.build_path(&format!("{tenant}-replay.db"));
        tokio::task::block_in_place(|| {
            schema::create_database(&path, pragmas, row_count).map(drop)
        })?;
        deployment.location.import_tenant(&tenant, &path).await?;
        let mut endpoints = deployment.list_endpoints();
        if let Some(key) = key {
            key.add_tenant_token(&mut endpoints, &tenant).await?;
        }
        recorders.push(Recorder::new(&tenant, row_count, &endpoints));
    }
    if key.is_some() {
        let path = deployment.build_path("revoked.db");
        rusqlite::Connection::open(&path)?.execute_batch(revocations::CREATE_TABLE)?;
        deployment
            .location
            .import_tenant(revocations::TENANT, &path)
            .await?;
    }
    Ok(recorders)
}

async fn load_and_check(
    deployment: &mut Deployment,
    options: &RunOptions,
    report: &Arc<SharedReport>,
) -> Result<()> {
    let has_command = |command| options.commands.contains(&command);
    // The workloads that create tenants send no tokens.
    let (key, mut fork_chain) = match has_command(OperatorCommand::Revoke) {
        true => (Some(ClusterKey::create(deployment).await?), None),
        false => (None, Some(ForkChain::create(deployment).await?)),
    };
    let recorders = import_tenants(deployment, options.row_count, key.as_ref()).await?;
    let failover_clients = match options.has_failover_clients {
        true => Some(FailoverClients::start(deployment).await?),
        false => None,
    };
    deployment.start_stopped_servers().await?;

    let (mut rng, stop) = (Rng::with_seed(options.seed), CancellationToken::new());
    let (mut tasks, endpoints) = (JoinSet::new(), deployment.list_endpoints());
    for recorder in &recorders {
        options.durability.set_initial_level(recorder).await?;
        (recorder.has_large_batches).store(options.has_large_batches, Relaxed);
        recorder.spawn_clients(&mut tasks, &mut rng, options.idle_server_count, &stop);
        if let Some(clients) = &failover_clients {
            clients.spawn_clients(recorder, &mut tasks, &mut rng, &stop)?;
        }
        maintenance::spawn_maintenance(
            &mut tasks,
            recorder,
            options.durability,
            rng.fork(),
            report,
            &stop,
        )?;
        let path = deployment.build_path(&format!("{}-concurrent.db", recorder.tenant));
        let restores = record_restores(
            recorder.clone(),
            options.durability,
            deployment.location.clone(),
            path,
            report.clone(),
        );
        let restores = stop.clone().run_until_cancelled_owned(restores);
        tasks.spawn(async { restores.await.unwrap_or_default() });
    }
    for index in (0..RECREATED_NAME_COUNT).filter(|_| key.is_none()) {
        let (endpoints, rng, report, stop) =
            (endpoints.clone(), rng.fork(), report.clone(), stop.clone());
        let started_at = recorders[0].started_at;
        tasks.spawn(async move {
            let prefix = format!("recreated-{index}");
            let result = run_recreation(&prefix, &endpoints, started_at, rng, &report, &stop).await;
            report.lock().record_result("recreation", result);
        });
    }
    let forks = fork_chain
        .as_mut()
        .map(|chain| chain.run_steps(rng.fork(), report));
    let forks = OptionFuture::from(forks.map(|steps| stop.run_until_cancelled(steps)));
    let is_replicated = options.durability != Durability::Bucket;
    let undo = run_undo(&endpoints, is_replicated, rng.fork(), report);
    let undo = OptionFuture::from(options.checks_undo.then(|| stop.run_until_cancelled(undo)));
    let (location, directory) = (deployment.location.clone(), deployment.build_path(""));
    let commands = join_all(options.commands.iter().map(async |&command| {
        // A generator of its own keeps the faults of a seed independent of `options.commands`.
        let rng = Rng::with_seed(options.seed ^ ((command as u64 + 1) << 32));
        let result = match command {
            OperatorCommand::Copy => {
                run_copies(&location, &directory, &recorders, rng, report, &stop).await
            }
            OperatorCommand::Cutover => {
                run_cutovers(&location, &directory, rng, report, &stop).await
            }
            OperatorCommand::Revoke => {
                let key = key.as_ref().expect("`Revoke` creates a key");
                run_revocations(key, &endpoints, rng, report, &stop).await
            }
        };
        report.lock().record_result(&format!("{command:?}"), result);
    }));
    let link_faults = (failover_clients.as_ref())
        .map(|clients| clients.run_link_faults(rng.fork(), report, &stop));
    let rounds = async {
        let _guard = stop.drop_guard_ref();
        run_fault_rounds(deployment, options, &recorders, rng, report).await
    };
    let (rounds_result, forks_result, undo_result, ..) = tokio::join!(
        rounds,
        forks,
        undo,
        commands,
        OptionFuture::from(link_faults)
    );
    report
        .lock()
        .record_result("undo", undo_result.flatten().transpose());
    report.lock().record_result("recovery", rounds_result);
    report
        .lock()
        .record_result("fork", forks_result.flatten().transpose());
    tasks.join_all().await;
    for recorder in &recorders {
        (report.lock()).record_failed_requests(recorder.take_failed_requests());
    }
    let result =
        run_final_checks(deployment, options, &recorders, fork_chain.as_ref(), report).await;
    // After the final checks, which skip some of their work in a run that has already failed.
    report.lock().judge_failed_requests(recorders[0].started_at);
    result
}

async fn run_final_checks(
    deployment: &mut Deployment,
    options: &RunOptions,
    recorders: &[Arc<Recorder>],
    fork_chain: Option<&ForkChain>,
    report: &SharedReport,
) -> Result<()> {
    let retains_nothing =
        (options.deployment.serve_arguments.windows(2)).any(|pair| pair == ["--retention", "0s"]);
    let check_tenant = async |recorder: &Arc<Recorder>| {
        let result = check_final_state(deployment, recorder, report).await;
        report.lock().record_result("audit", result);
        if retains_nothing {
            let result = liveness::check_object_count(deployment, &recorder.tenant, report).await;
            report.lock().record_result("object-count", result);
        }
        options.durability.return_to_bucket_level(recorder).await
    };
    try_join_all(recorders.iter().map(check_tenant)).await?;

    // The bucket alone must hold the same history.
    deployment.wipe_servers().await?;
    deployment.start_stopped_servers().await?;
    let check_history = async |recorder: &Arc<Recorder>| {
        recorder.wait_until_available(&[]).await?;
        let history = recorder.collect_history(0).await?;
        let name = format!("{}-after-wipe", recorder.tenant);
        let mut report = report.lock();
        // The violations of a history that has already failed would be counted twice.
        match report.failures.is_empty() {
            true => report.judge_history(&name, &history, deployment.directory.path()),
            false => Ok(()),
        }
    };
    let (results, fork_result) = tokio::join!(
        join_all(recorders.iter().map(check_history)),
        OptionFuture::from(fork_chain.map(ForkChain::check_newest_fork))
    );
    report.lock().record_result("fork", fork_result.transpose());
    results.into_iter().collect::<Result<()>>()?;

    // The objects of a run that has failed are evidence.
    if retains_nothing && report.lock().failures.is_empty() {
        let checks = recorders
            .iter()
            .map(|recorder| liveness::check_deletion_frees_objects(deployment, &recorder.tenant));
        let result = try_join_all(checks).await;
        report.lock().record_result("object-count", result);
    }
    Ok(())
}

async fn check_final_state(
    deployment: &Deployment,
    recorder: &Recorder,
    report: &SharedReport,
) -> Result<()> {
    let tenant = &recorder.tenant;
    // A write whose client timed out may still commit, between the checkpoint and the restore.
    // That explains a difference between the two files, and no other error.
    let (history, restored_path) = loop {
        let history = recorder.collect_history(0).await?;
        let audit_result = audit::audit_tenant(deployment, tenant).await;
        if audit_result
            .as_ref()
            .is_err_and(|error| !error.is::<audit::FileMismatch>())
            || recorder.collect_history(0).await?.final_events == history.final_events
        {
            let mut report = report.lock();
            report.count_operations(&history);
            report.judge_history(tenant, &history, deployment.directory.path())?;
            break (history, audit_result?);
        }
    };
    tokio::task::block_in_place(|| {
        let mut replay =
            rusqlite::Connection::open(deployment.build_path(&format!("{tenant}-replay.db")))?;
        let transaction = replay.transaction()?;
        for write in &history.final_events {
            transaction.query_row(schema::INSERT_EVENT, [write.id, write.key], |_| Ok(()))?;
        }
        let restored = audit::open_immutable(&restored_path)?;
        ["SELECT * FROM event", "SELECT * FROM register"]
            .iter()
            .try_for_each(|sql| {
                audit::compare_rows(
                    &audit::query_rows(&restored, sql, [])?,
                    &audit::query_rows(&transaction, sql, [])?,
                )
                .with_context(|| format!("{sql} of {tenant} differs from a stock SQLite replay"))
            })
    })
}
