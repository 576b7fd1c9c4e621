//! What a purge erases from the write-ahead logs, and what it must keep. Time is virtual.

use std::time::Duration;

use pagefill_cluster::Operation;
use pagefill_format::Durability;
use tokio::time::sleep;

use crate::crashes::{Cluster, SETTLING_TIME};

const MARKER: &str = "row-of-a-purged-tenant";

fn has_logged_marker(cluster: &Cluster, index: usize) -> bool {
    let mut entries = std::fs::read_dir(cluster.get_wal_directory(index)).unwrap();
    entries.any(|entry| {
        let bytes = std::fs::read(entry.unwrap().path()).unwrap();
        (bytes.windows(MARKER.len())).any(|window| window == MARKER.as_bytes())
    })
}

/// Deletes a replicated tenant right after a commit, and returns its group.
async fn delete_replicated_tenant(cluster: &Cluster) -> [usize; 3] {
    let group @ [owner, ..] = cluster.get_group(0).await;
    let sql = format!("INSERT INTO item VALUES ('{MARKER}')");
    cluster.execute(owner, &sql).await.unwrap();
    let tenants = &cluster.get_node(owner).tenants;
    tenants.delete_tenant(&cluster.tenant).await.unwrap();
    group
}

#[tokio::test(start_paused = true)]
async fn witness_erases_its_log_without_the_former_owner_and_after_the_timeout() {
    for store_delay in [Duration::ZERO, Duration::from_millis(2500)] {
        let cluster = Cluster::start(3, Durability::Replicated).await;
        let [_, standby, witness] = delete_replicated_tenant(&cluster).await;
        assert!(has_logged_marker(&cluster, witness));
        // Its peers answer only pings, like an owner whose disk is stalled.
        let address = cluster.processes[witness].address.clone();
        (cluster.network.held_reply_ids).send_replace([address].into());
        cluster.set_store_delay(witness, store_delay);
        let tenants = &cluster.get_node(standby).tenants;
        tenants.purge_tenant(&cluster.tenant).await.unwrap();
        sleep(4 * store_delay).await;
        assert!(!has_logged_marker(&cluster, witness), "{store_delay:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn purge_keeps_the_unshipped_commits_of_a_live_tenant_of_the_name() {
    for is_undeleted in [false, true] {
        let mut cluster = Cluster::start(3, Durability::Replicated).await;
        delete_replicated_tenant(&cluster).await;
        cluster.create_tenant(Durability::Replicated).await;
        let (tenants, tenant) = (&cluster.get_node(0).tenants, &cluster.tenant);
        if is_undeleted {
            tenants.delete_tenant(tenant).await.unwrap();
            tenants.undelete_tenant(tenant, None).await.unwrap();
            let operation = Operation::SetDurability(Durability::Replicated);
            tenants.run_operation(tenant, operation).await.unwrap();
            sleep(SETTLING_TIME).await;
        }
        let group @ [owner, standby, witness] = cluster.get_group(0).await;
        cluster.set_put_delay(owner, Duration::from_secs(3600));
        cluster.insert_rows(owner, 5).await;
        let tenants = &cluster.get_node(standby).tenants;
        tenants.purge_tenant(&cluster.tenant).await.unwrap();
        assert!(!has_logged_marker(&cluster, witness));
        cluster.crash_servers(&group);
        cluster.start_server(owner, None).await;
        for index in [standby, witness] {
            let wal_directory = cluster.get_wal_directory(index);
            cluster.start_server(index, Some(&wal_directory)).await;
        }
        sleep(SETTLING_TIME).await;
        assert_eq!(cluster.count_rows(witness).await.unwrap(), 5);
    }
}
