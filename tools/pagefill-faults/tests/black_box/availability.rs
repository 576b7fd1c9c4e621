//! Faults that must not keep a tenant down. Each test prints its longest gaps.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use pagefill_faults::{
    maintenance::Durability,
    open_burst::{BurstOptions, run_open_burst},
    workload::{LEASE_EXPIRY_DELAY, Traffic},
};
use pagefill_s3sim::{Fault, FaultKind};
use pagefill_testkit::wait_until;
use tokio::time::sleep;

use crate::{loaded_cluster::LoadedCluster, scenario::*};

async fn cut_store_access(cluster: &LoadedCluster, index: usize, kind: FaultKind) -> Result<()> {
    let rule = Fault::new(kind).with_client(&cluster.deployment.servers[index].node_id);
    cluster.deployment.set_store_faults(&[rule]).await
}

async fn check_owner_without_store(traffic: Traffic, kind: FaultKind) -> Result<()> {
    let cluster = LoadedCluster::start(3, Durability::Bucket).await?;
    let (owner, _) = cluster
        .deployment
        .wait_for_owner_and_standby(TENANT)
        .await?;
    cluster.recorder.set_traffic(traffic);
    // Writes that are in progress would cause a takeover by themselves.
    cluster.recorder.wait_until_available(&[]).await?;
    sleep(Duration::from_millis(300)).await;
    cut_store_access(&cluster, owner, kind).await?;
    sleep(LEASE_EXPIRY_DELAY).await;
    cluster.recorder.wait_until_available(&[owner]).await?;
    let admin = cluster.deployment.servers[owner].admin();
    wait_until(
        "the server without the store fails its health check",
        TIMEOUT,
        || async {
            Ok(admin
                .check_health()
                .await
                .err()
                .filter(|error| format!("{error:#}").contains("503")))
        },
    )
    .await?;
    cluster.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_without_the_store_is_replaced_under_each_kind_of_traffic() -> Result<()> {
    tokio::try_join!(
        check_owner_without_store(Traffic::AutocommitReads, FaultKind::AccessDenied),
        check_owner_without_store(Traffic::InteractiveTransactions, FaultKind::Down),
        check_owner_without_store(Traffic::Mixed, FaultKind::Stall),
    )
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_whose_lease_alone_fails_keeps_its_tenant() -> Result<()> {
    let cluster = LoadedCluster::start(3, Durability::Bucket).await?;
    let deployment = &cluster.deployment;
    let (owner, _) = deployment.wait_for_owner_and_standby(TENANT).await?;
    let server = &deployment.servers[owner];
    let rule = Fault::new(FaultKind::AccessDenied).with_client(&server.node_id);
    deployment
        .set_store_faults(&[rule.with_method("LIST")])
        .await?;
    // A server that is cut off gives up after its lease and three checks.
    sleep(2 * LEASE_EXPIRY_DELAY).await;
    cluster.recorder.wait_until_available(&[]).await?;
    let log = std::fs::read_to_string(&server.log_path)?;
    ensure!(
        log.contains("cannot renew the bucket lease"),
        "the lease was renewed"
    );
    ensure!(!log.contains("giving up its tenants"), "the owner gave up");
    deployment.set_store_faults(&[]).await?;
    cluster.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_without_the_store_does_not_block_a_failover() -> Result<()> {
    let check_failover = async |kind| {
        let cluster = LoadedCluster::start(3, Durability::Bucket).await?;
        let (owner, standby) = cluster
            .deployment
            .wait_for_owner_and_standby(TENANT)
            .await?;
        cut_store_access(&cluster, standby, kind).await?;
        cluster.deployment.kill_server(owner).await?;
        cluster
            .recorder
            .wait_until_available(&[owner, standby])
            .await?;
        cluster.finish().await
    };
    tokio::try_join!(
        check_failover(FaultKind::Stall),
        check_failover(FaultKind::AccessDenied)
    )
    .map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn last_server_answers_after_the_loss_of_owner_and_standby() -> Result<()> {
    let cluster = LoadedCluster::start(3, Durability::Bucket).await?;
    let (owner, standby) = cluster
        .deployment
        .wait_for_owner_and_standby(TENANT)
        .await?;
    let servers = &cluster.deployment.servers;
    tokio::try_join!(servers[owner].wipe(), servers[standby].wipe())?;
    cluster
        .recorder
        .wait_until_available(&[owner, standby])
        .await?;
    cluster.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn tenant_answers_after_a_store_outage() -> Result<()> {
    let cluster = LoadedCluster::start(3, Durability::Bucket).await?;
    cluster
        .deployment
        .set_store_faults(&[Fault::new(FaultKind::Down)])
        .await?;
    sleep(LEASE_EXPIRY_DELAY).await;
    cluster.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_stops_although_read_transactions_overlap() -> Result<()> {
    const TRANSACTION_DURATION: Duration = Duration::from_millis(300);
    let cluster = LoadedCluster::start(3, Durability::Bucket).await?;
    let (owner, standby) = cluster
        .deployment
        .wait_for_owner_and_standby(TENANT)
        .await?;
    let client = cluster.deployment.build_client(standby);
    let readers = join_all((0..3).map(async |index| {
        sleep(TRANSACTION_DURATION * index / 3).await;
        loop {
            let mut stream = client.open_stream(TENANT);
            _ = stream
                .execute_each(&["BEGIN".into(), "SELECT count(*) FROM event".into()])
                .await;
            sleep(TRANSACTION_DURATION).await;
            _ = stream.close().await;
        }
    }));
    let stop_owner = async {
        sleep(TRANSACTION_DURATION).await;
        let status = cluster.deployment.servers[owner].terminate().await?;
        ensure!(status.success(), "the owner ended with {status}");
        cluster.recorder.wait_until_available(&[owner]).await
    };
    tokio::select! {
        result = stop_owner => result?,
        _ = readers => unreachable!("the readers never end"),
    }
    cluster.finish().await
}

#[tokio::test(flavor = "multi_thread")]
async fn burst_of_opens_on_one_server_ends() -> Result<()> {
    let options = BurstOptions {
        binary: build_options(1, "1").binary,
        tenant_count: 1500,
        server_count: 1,
        concurrency: 1500,
        includes_restarts: false,
        timeout: TIMEOUT,
        store_arguments: Vec::new(),
        serve_arguments: Vec::new(),
    };
    run_open_burst(&options, |report| println!("{report:?}")).await
}
