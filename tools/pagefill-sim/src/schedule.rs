//! One schedule: rounds of traffic and faults, all drawn from a seed, and then the audit.

use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, future::BoxFuture};
use pagefill_format::Durability;
use pagefill_storage::install_blocking_executor;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    attribution::check_deferred_errors,
    audit::audit_cluster,
    blocking::CoroutineExecutor,
    checker::Outcome,
    client::Stream,
    cluster::Cluster,
    faults::Fault,
    keyed::{KeyKind, KeyedClient},
    process::run_processes,
    profile::{Mix, Profile, SideOperation},
    random::{choose, draw_chance, draw_duration},
    system_calls::seed_entropy,
    trace::{Summary, record_event, take_summary},
    transaction::Style,
    workload::Tenant,
};

/// Every request and fault must end within this time of the last round.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(180);
/// The idle period of this check costs as much as several schedules.
const RESOURCE_CHECK_PROBABILITY: f64 = 0.1;

/// Sends one transaction after another, each through a random server.
async fn run_client(
    cluster: Arc<Cluster>,
    tenant: Arc<Tenant>,
    max_think_time: Duration,
    styles: Vec<Style>,
    key_kind: Option<KeyKind>,
) -> Result<()> {
    let write_probability = choose(&[0.0, 0.5, 0.5, 1.0]);
    for _ in 0..fastrand::usize(2..=8) {
        sleep(draw_duration(max_think_time)).await;
        if let Some(server) = cluster.find_server(cluster.draw_host_index()) {
            if !tenant.is_deleted() && draw_chance(0.003) {
                tenant.run_vacuum(&server).await;
            }
            if !tenant.is_deleted() {
                let (is_write, style) = (draw_chance(write_probability), choose(&styles));
                let mut stream = Stream::new(&server, &tenant.name);
                let cluster = cluster.clone();
                stream.keyed_client = key_kind.map(|kind| KeyedClient { cluster, kind });
                tenant.run_in_stream(stream, is_write, style).await;
            }
        }
    }
    Ok(())
}

/// Starts a burst of clients on one tenant, and faults and other operations while it lasts.
fn start_round(tasks: &mut JoinSet<()>, cluster: &Arc<Cluster>, mix: &Mix) {
    let tenant = choose(&cluster.tenants.lock());
    let max_think_time = Duration::from_millis(choose(&[10, 100, 2000]));
    let mut start_task = |max_delay: Duration, task: BoxFuture<'static, Result<()>>| {
        tasks.spawn(async move {
            sleep(draw_duration(max_delay)).await;
            task.await.unwrap_or_else(|error| panic!("{error:#}"));
        });
    };
    for _ in 0..fastrand::usize(1..=4) {
        start_task(
            max_think_time,
            run_client(
                cluster.clone(),
                tenant.clone(),
                max_think_time,
                mix.styles.clone(),
                choose(&mix.key_kinds),
            )
            .boxed(),
        );
    }
    for _ in 0..fastrand::usize(1..=3) {
        let injection = cluster
            .clone()
            .inject_fault(choose(&mix.faults), tenant.name.clone());
        start_task(4 * max_think_time, injection.map(Ok).boxed());
    }
    let cluster = cluster.clone();
    let operation = match choose(&mix.side_operations) {
        SideOperation::Nothing => return,
        SideOperation::IntegrityCheck => async move {
            match cluster.find_server(cluster.draw_host_index()) {
                Some(server) => tenant.check_integrity(&server).await,
                None => Ok(()),
            }
        }
        .boxed(),
        SideOperation::Restore => cluster.run_restore(tenant).boxed(),
        SideOperation::TimestampRestore => cluster.run_timestamp_restore(tenant).boxed(),
        SideOperation::RestoreInPlace => cluster.run_restore_in_place(tenant).boxed(),
        SideOperation::Undeletion => cluster.run_undeletion(tenant).boxed(),
        SideOperation::Fork => cluster.run_fork(tenant).boxed(),
        SideOperation::Replacement => cluster.run_replacement(tenant).boxed(),
        SideOperation::ReplacementDuringRetry => {
            cluster.run_replacement_during_retry(tenant).boxed()
        }
        SideOperation::ForkAndDeletion => cluster.run_fork_and_deletion(tenant).boxed(),
    };
    start_task(4 * max_think_time, operation);
}

async fn run_rounds(cluster: &Arc<Cluster>, mix: Mix) -> Result<()> {
    let mut tasks = JoinSet::new();
    for _ in 0..fastrand::usize(3..=10) {
        start_round(&mut tasks, cluster, &mix);
        sleep(Duration::from_secs(8).mul_f64(fastrand::f64().powi(2))).await;
        cluster.save_disk_images();
    }
    let completion = timeout(COMPLETION_TIMEOUT, tasks.join_all()).await;
    completion
        .ok()
        .context("no progress: a request, shutdown or restart never ended")?;
    let is_harmless = |fault: &Fault| matches!(fault, Fault::Maintenance | Fault::LevelChange);
    if mix.faults.iter().all(is_harmless) && cluster.deleted_tenants.lock().is_empty() {
        for tenant in cluster.tenants.lock().iter() {
            if tenant.may_be_absent.load(Relaxed) || !tenant.restore_ids.lock().is_empty() {
                continue;
            }
            let history = tenant.history.lock();
            let failure = history.iter().find(|operation| {
                !matches!(
                    operation.outcome,
                    Outcome::Succeeded(_) | Outcome::Restored(_)
                )
            });
            ensure!(failure.is_none(), "failure without a fault: {failure:?}");
        }
    }
    Ok(())
}

async fn run_scenario(directory: PathBuf, profile: Profile, has_thread_delays: bool) -> Result<()> {
    let cluster = Cluster::generate(directory, profile);
    for index in 0..choose(&[1, 1, 1, 1, 2]) {
        cluster
            .import_tenant(format!("tenant-{index}-{}", fastrand::u8(..)).parse()?)
            .await?;
    }
    cluster.start_servers().await;
    let tenants = cluster.tenants.lock().clone();
    for tenant in tenants.iter().filter(|_| cluster.is_replicated) {
        cluster
            .set_level(tenant.name.clone(), Durability::Replicated)
            .await;
    }
    match profile {
        Profile::StoreCutoff => cluster.run_store_cutoff(has_thread_delays).await?,
        Profile::ServerLoss => cluster.run_server_loss().await?,
        Profile::GroupRebuild => cluster.run_group_rebuild().await?,
        Profile::LostRouters => cluster.run_lost_routers().await?,
        Profile::DiskOutage => cluster.run_disk_outage().await?,
        Profile::StoreOverload => cluster.run_store_overload().await?,
        Profile::OpenBurst => cluster.run_open_burst().await?,
        _ => {
            let mut mix = profile.draw_mix();
            if cluster.is_replicated && draw_chance(0.4) {
                mix.faults.push(Fault::LevelChange);
            }
            run_rounds(&cluster, mix).await?
        }
    }
    record_event("audit", format_args!("faults have ended"));
    let checks_resources = profile == Profile::OpenBurst || draw_chance(RESOURCE_CHECK_PROBABILITY);
    audit_cluster(&cluster, checks_resources).await?;
    check_deferred_errors()
}

/// Runs the schedule of `seed` with its files in `directory`. An operating system process can run only one.
pub fn run_schedule(seed: u64, profile: Option<Profile>, directory: PathBuf) -> Result<Summary> {
    seed_entropy(seed);
    fastrand::seed(seed);
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()?;
    let mut delay_probability = choose(&[0.0, 0.02, 0.2]);
    let profile = profile.unwrap_or(Profile::draw());
    if profile == Profile::ServerLoss {
        delay_probability = 0.0;
    }
    install_blocking_executor(Box::leak(Box::new(CoroutineExecutor { delay_probability })));
    run_processes(run_scenario(directory, profile, delay_probability > 0.0))?;
    Ok(take_summary())
}
