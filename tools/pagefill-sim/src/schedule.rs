//! One schedule: rounds of traffic and faults, all drawn from a seed, and then the audit.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use pagefill_storage::install_blocking_executor;
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    audit::audit_cluster,
    blocking::CoroutineExecutor,
    checker::Outcome,
    cluster::Cluster,
    faults::{Fault, draw_fault_kinds},
    process::run_processes,
    random::{choose, draw_chance, draw_duration},
    system_calls::seed_entropy,
    trace::{Summary, record_event, take_summary},
    workload::Tenant,
};

/// Every request and fault must end within this time of the last round.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(180);

/// Sends one transaction after another, each through a random server.
async fn run_client(
    cluster: Arc<Cluster>,
    tenant: Arc<Tenant>,
    max_think_time: Duration,
) -> Result<()> {
    let write_probability = choose(&[0.0, 0.5, 0.5, 1.0]);
    for _ in 0..fastrand::usize(2..=8) {
        sleep(draw_duration(max_think_time)).await;
        if let Some(_usage) = tenant.begin_usage().await
            && let Some(server) = cluster.find_server(cluster.draw_host_index())
        {
            if draw_chance(0.003) {
                tenant.run_vacuum(&server).await;
            }
            tenant
                .run_transaction(&server, draw_chance(write_probability))
                .await;
        }
    }
    Ok(())
}

/// Starts a burst of clients on one tenant, and faults and other operations while it lasts.
fn start_round(
    tasks: &mut JoinSet<()>,
    cluster: &Arc<Cluster>,
    faults: &[Fault],
    changes_tenants: bool,
) {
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
            run_client(cluster.clone(), tenant.clone(), max_think_time).boxed(),
        );
    }
    for _ in 0..fastrand::usize(1..=3) {
        let injection = cluster
            .clone()
            .inject_fault(choose(faults), tenant.name.clone());
        start_task(4 * max_think_time, injection.map(Ok).boxed());
    }
    let operation = match fastrand::u8(..10) {
        0 => cluster.clone().run_restore(tenant).boxed(),
        1..=2 if changes_tenants => cluster.clone().run_fork(tenant).boxed(),
        3..=5 if changes_tenants => cluster.clone().run_replacement(tenant).boxed(),
        _ => return,
    };
    start_task(4 * max_think_time, operation);
}

async fn run_scenario(directory: PathBuf) -> Result<()> {
    let cluster = Cluster::generate(directory);
    for index in 0..choose(&[1, 1, 1, 1, 2]) {
        cluster
            .import_tenant(format!("tenant-{index}-{}", fastrand::u8(..)).parse()?)
            .await?;
    }
    let empty_image = Default::default();
    join_all((0..cluster.hosts.len()).map(|index| cluster.start_server(index, &empty_image))).await;

    let (faults, changes_tenants, mut tasks) =
        (draw_fault_kinds(), draw_chance(0.2), JoinSet::new());
    for _ in 0..fastrand::usize(3..=10) {
        start_round(&mut tasks, &cluster, &faults, changes_tenants);
        sleep(Duration::from_secs(8).mul_f64(fastrand::f64().powi(2))).await;
        cluster.save_disk_images();
    }
    let completion = timeout(COMPLETION_TIMEOUT, tasks.join_all()).await;
    completion
        .ok()
        .context("no progress: a request, shutdown or restart never ended")?;
    if faults == [Fault::Maintenance] {
        for tenant in cluster.tenants.lock().iter() {
            let history = tenant.history.lock();
            let failure = history
                .iter()
                .find(|operation| !matches!(operation.outcome, Outcome::Succeeded(_)));
            ensure!(failure.is_none(), "failure without a fault: {failure:?}");
        }
    }
    record_event("audit", format_args!("faults have ended"));
    audit_cluster(&cluster).await
}

/// Runs the schedule of `seed` with its files in `directory`. An operating system process can run only one.
pub fn run_schedule(seed: u64, directory: PathBuf) -> Result<Summary> {
    seed_entropy(seed);
    fastrand::seed(seed);
    rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread()
        .build_global()?;
    let delay_probability = choose(&[0.0, 0.02, 0.2]);
    install_blocking_executor(Box::leak(Box::new(CoroutineExecutor { delay_probability })));
    run_processes(run_scenario(directory))?;
    Ok(take_summary())
}
