//! The Rust driver and `pagefill proxy` under load, while their servers and links fail.

use anyhow::{Result, ensure};
use fastrand::Rng;
use pagefill_faults::{
    deployment::{Deployment, check_log},
    failover_clients::FailoverClients,
    history::Outcome,
    maintenance::Durability,
    report::SharedReport,
    schema,
    workload::Recorder,
};
use pagefill_testkit::wait_until;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::scenario::*;

const ROW_COUNT: i64 = 1000;
const SERVER_FAULT_COUNT: usize = 6;
const LINK_FAULT_COUNT: usize = 3;
/// After each fault, the test waits until the clients have ended this many transactions.
const TRANSACTION_COUNT: usize = 20;

async fn check_client_failover(durability: Durability) -> Result<()> {
    let mut deployment = Deployment::create(&build_options(4, "100")).await?;
    deployment.directory.disable_cleanup(true);
    println!("files are in {}", deployment.directory.path().display());
    let path = deployment.build_path("initial.db");
    schema::create_database(&path, "", ROW_COUNT)?;
    deployment.location.import_tenant(TENANT, &path).await?;
    let clients = FailoverClients::start(&mut deployment).await?;
    deployment.start_stopped_servers().await?;
    let recorder = Recorder::new(TENANT, ROW_COUNT, &deployment.list_endpoints());
    durability.set_initial_level(&recorder).await?;
    let (mut tasks, stop, report) = (
        JoinSet::new(),
        CancellationToken::new(),
        SharedReport::default(),
    );
    let mut rng = Rng::with_seed(add_test_seed(1)?);
    clients.spawn_clients(&recorder, &mut tasks, &mut rng, &stop)?;
    let wait_for_transactions = async || {
        let expected_count = recorder.count_operations() + TRANSACTION_COUNT;
        let check_count =
            || async { Ok((recorder.count_operations() >= expected_count).then_some(())) };
        wait_until("the clients make progress", TIMEOUT, check_count).await
    };
    for index in 0..SERVER_FAULT_COUNT {
        for _ in 0..LINK_FAULT_COUNT {
            clients.inject_link_fault(&mut rng, &report).await;
            wait_for_transactions().await?;
        }
        let (owner, _) = deployment.wait_for_owner_and_standby(TENANT).await?;
        match index % 2 {
            0 => deployment.kill_server(owner).await?,
            _ => deployment.servers[owner].freeze()?,
        }
        wait_for_transactions().await?;
        deployment.servers[owner].thaw()?;
        deployment.start_stopped_servers().await?;
    }
    stop.cancel();
    tasks.join_all().await;

    let (mut report, history) = (report.into_inner(), recorder.collect_history(0).await?);
    report.count_operations(&history);
    println!("{:?} {:?}", report.counts, report.maxima);
    report.judge_history(TENANT, &history, deployment.directory.path())?;
    report.require_success()?;
    for operation in &history.operations {
        let is_visible_fault = match &operation.outcome {
            Outcome::Acknowledged { .. } => false,
            Outcome::Unknown { .. } => true,
            // Transactions of this workload conflict, so a replay can have other results.
            Outcome::Refused { error } => ["UNAVAILABLE", "no response"]
                .iter()
                .any(|text| error.contains(text)),
        };
        ensure!(!is_visible_fault, "{operation:?}");
    }
    deployment.check_logs()?;
    check_log(&deployment.build_path("proxy.log"))?;
    deployment.directory.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn bucket_history_has_no_unknown_outcome() -> Result<()> {
    check_client_failover(Durability::Bucket).await
}

#[tokio::test(flavor = "multi_thread")]
async fn replicated_history_has_no_unknown_outcome() -> Result<()> {
    check_client_failover(Durability::Replicated).await
}
