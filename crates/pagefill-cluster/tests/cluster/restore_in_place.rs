//! A restore in place beside the owner's compactions. Time is virtual.

use std::time::Duration;

use pagefill_cluster::Operation;
use pagefill_format::Durability;
use pagefill_storage::RestoreTarget;
use tokio::time::sleep;

use crate::{crashes::Cluster, streams::Stream};

const STORE_DELAY: Duration = Duration::from_millis(100);

#[tokio::test(start_paused = true)]
async fn restore_succeeds_although_two_compactions_release_its_layers() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let (node, tenant) = (cluster.get_node(0), &cluster.tenant);
    let run_operation =
        async |operation| node.tenants.run_operation(tenant, operation).await.unwrap();
    cluster.insert_rows(0, 1).await;
    run_operation(Operation::Compact).await;
    cluster.insert_rows(0, 1).await;
    let txid = cluster.get_status(0).await.txid;
    cluster.set_store_delay(0, STORE_DELAY);
    let compact = async {
        for operation in [Operation::Compact, Operation::Snapshot] {
            // An open transaction holds each attempt between its plan and its staging.
            let mut stream = Stream::new(node, tenant);
            let begin = stream.execute(&["BEGIN", "SELECT * FROM item"]);
            begin.await.unwrap();
            sleep(10 * STORE_DELAY).await;
            run_operation(operation).await;
            stream.execute(&["COMMIT"]).await.unwrap();
            sleep(STORE_DELAY / 2).await;
        }
    };
    let restore = async {
        sleep(STORE_DELAY).await;
        node.tenants
            .restore_tenant(tenant, RestoreTarget::Txid(txid))
            .await
    };
    let ((), restoration) = tokio::join!(biased; compact, restore);
    assert_eq!(restoration.unwrap().restored_txid, Some(txid));
    assert_eq!(cluster.count_rows(0).await.unwrap(), 2);
}
