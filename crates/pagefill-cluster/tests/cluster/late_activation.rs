//! A read that finds no tenant settles a creation whose activation is in flight. Time is virtual.

use std::time::Duration;

use pagefill_cluster::{ErrorKind, RequestError};
use pagefill_format::{Durability, TenantName};
use pagefill_storage::list_registered_tenants;
use pagefill_store::Store;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

use crate::{crashes::Cluster, support::execute_sql};

const PUT_DELAY: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Starts to create `tenant` on server 0, and returns once the activation's PUT is in flight.
async fn start_activation(
    cluster: &Cluster,
    tenant: &TenantName,
) -> JoinHandle<Result<(), RequestError>> {
    cluster.network.stores.lock()[&cluster.processes[0].address]
        .config_mut(|config| config.wait_put_per_call = PUT_DELAY);
    let (node, name) = (cluster.get_node(0).clone(), tenant.clone());
    let creation = tokio::spawn(async move { node.tenants.create_tenant(&name).await });
    let store = Store::from_object_store(cluster.network.bucket.clone(), Default::default());
    // The registry entry is the last write before the activation.
    while !(list_registered_tenants(&store).await.unwrap()).contains(tenant) {
        sleep(POLL_INTERVAL).await;
    }
    sleep(POLL_INTERVAL).await;
    creation
}

#[tokio::test(start_paused = true)]
async fn activation_is_not_applied_after_a_read_has_found_no_tenant() {
    for is_status_request in [false, true] {
        let cluster = Cluster::start(3, Durability::Bucket).await;
        let (reader, tenant) = (cluster.get_node(1), "shop".parse().unwrap());
        let read_tenant = async || match is_status_request {
            true => reader.status.get_tenant_status(&tenant).await.map(drop),
            false => execute_sql(reader, &tenant, "SELECT 1").await.map(drop),
        };
        let _creation = start_activation(&cluster, &tenant).await;
        cluster.crash_servers(&[0]);
        for _ in 0..2 {
            let result = read_tenant().await.map_err(|error| error.kind);
            assert_eq!(result, Err(ErrorKind::TenantNotFound));
            sleep(PUT_DELAY).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn running_creation_succeeds_after_a_read_has_fenced_its_activation() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let (reader, tenant) = (cluster.get_node(1), "shop".parse().unwrap());
    let creation = start_activation(&cluster, &tenant).await;
    let mut not_found_count = 0;
    while let Err(error) = execute_sql(reader, &tenant, "SELECT 1").await {
        assert_eq!(error.kind, ErrorKind::TenantNotFound);
        // Only now, or a hedge of the first PUT would precede the fence.
        cluster.set_store_delay(0, Duration::from_secs(1));
        not_found_count += 1;
        assert!(not_found_count < 10_000, "reads starve the creation");
        sleep(POLL_INTERVAL).await;
    }
    assert!(not_found_count > 0);
    creation.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn reads_do_not_starve_a_creator_whose_store_is_slow() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let (reader, tenant) = (cluster.get_node(1), "shop".parse().unwrap());
    let creation = start_activation(&cluster, &tenant).await;
    let deadline = Instant::now() + 10 * PUT_DELAY;
    while execute_sql(reader, &tenant, "SELECT 1").await.is_err() {
        // Each compare-and-swap takes longer than the first delay of a fence.
        cluster.set_put_delay(0, Duration::from_secs(3));
        assert!(Instant::now() < deadline, "reads starve the creation");
        sleep(POLL_INTERVAL).await;
    }
    creation.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn list_omits_and_settles_an_unfinished_creation() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let reader = cluster.get_node(1);
    let _creation = start_activation(&cluster, &"shop".parse().unwrap()).await;
    cluster.crash_servers(&[0]);
    for _ in 0..2 {
        let statuses = reader.status.list_tenants().await.unwrap();
        let names = Vec::from_iter(statuses.iter().map(|entry| entry.get_name().as_str()));
        assert_eq!(names, ["app"]);
        sleep(PUT_DELAY).await;
    }
}
