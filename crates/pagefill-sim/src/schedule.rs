//! One schedule: rounds of traffic and faults, all drawn from a seed, and then the audit.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use pagefill_storage::{import_database, install_blocking_executor};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::{
    audit::audit_tenant,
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

async fn import_tenant(cluster: &Cluster, index: usize) -> Result<Arc<Tenant>> {
    let name = format!("tenant-{index}-{}", fastrand::u8(..));
    let path = cluster.directory.join(&name);
    let tenant = Tenant::generate(name.parse()?, &path)?;
    let store = cluster.connect_store(None, Default::default());
    import_database(&store, &tenant.name, &path, &|_, _| {}).await?;
    Ok(tenant.into())
}

/// Sends one transaction after another, each through a random server.
async fn run_client(cluster: Arc<Cluster>, tenant: Arc<Tenant>, max_think_time: Duration) {
    let write_probability = choose(&[0.0, 0.5, 0.5, 1.0]);
    for _ in 0..fastrand::usize(2..=8) {
        sleep(draw_duration(max_think_time)).await;
        if let Some(server) = cluster.find_server(cluster.draw_host_index()) {
            tenant
                .run_transaction(&server, draw_chance(write_probability))
                .await;
        }
    }
}

/// Starts a burst of clients, and injects faults while it lasts.
fn start_round(
    tasks: &mut JoinSet<()>,
    cluster: &Arc<Cluster>,
    tenant: &Arc<Tenant>,
    faults: &[Fault],
) {
    let max_think_time = Duration::from_millis(choose(&[10, 100, 2000]));
    for _ in 0..fastrand::usize(1..=4) {
        tasks.spawn(run_client(cluster.clone(), tenant.clone(), max_think_time));
    }
    for _ in 0..fastrand::usize(1..=3) {
        let injection = cluster
            .clone()
            .inject_fault(choose(faults), tenant.name.clone());
        tasks.spawn(async move {
            sleep(draw_duration(4 * max_think_time)).await;
            injection.await;
        });
    }
}

async fn run_scenario(directory: PathBuf) -> Result<()> {
    let cluster = Cluster::generate(directory);
    let mut tenants = Vec::new();
    for index in 0..choose(&[1, 1, 1, 2]) {
        tenants.push(import_tenant(&cluster, index).await?);
    }
    let empty_image = Default::default();
    join_all((0..cluster.hosts.len()).map(|index| cluster.start_server(index, &empty_image))).await;

    let (faults, mut tasks) = (draw_fault_kinds(), JoinSet::new());
    for _ in 0..fastrand::usize(3..=10) {
        start_round(&mut tasks, &cluster, &choose(&tenants), &faults);
        sleep(Duration::from_secs(8).mul_f64(fastrand::f64().powi(2))).await;
        if draw_chance(0.3) {
            cluster.save_disk_images();
        }
    }
    let completion = timeout(COMPLETION_TIMEOUT, tasks.join_all()).await;
    completion
        .ok()
        .context("no progress: a request, shutdown or restart never ended")?;

    record_event("audit", format_args!("faults have ended"));
    for tenant in tenants {
        audit_tenant(&cluster, &tenant)
            .await
            .map_err(|error| anyhow!("{error:#} ({})", tenant.name))?;
        let history = tenant.history.lock();
        let failure = history
            .iter()
            .find(|operation| !matches!(operation.outcome, Outcome::Succeeded(_)));
        ensure!(
            faults != [Fault::Maintenance] || failure.is_none(),
            "failure without a fault: {failure:?}"
        );
    }
    Ok(())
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
