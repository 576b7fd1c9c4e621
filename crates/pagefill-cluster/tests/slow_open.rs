//! A request waits for its tenant to open on a slow store. Time is virtual.

#[path = "support/crashes.rs"]
#[allow(dead_code, reason = "no tenant is replicated here")]
mod crashes;
#[allow(dead_code, reason = "`crashes` starts the servers")]
mod support;

use std::time::Duration;

use crashes::{Cluster, SETTLING_TIME};
use pagefill_format::Durability;
use tokio::time::sleep;

async fn restart_with_store_delay(delay: Duration) -> Cluster {
    let mut cluster = Cluster::start(1, Durability::Bucket).await;
    cluster.crash_servers(&[0]);
    sleep(SETTLING_TIME).await;
    cluster.start_server(0, None).await;
    cluster.set_store_delay(0, delay);
    cluster
}

#[tokio::test(start_paused = true)]
async fn request_is_routed_again_after_an_open_that_outlasts_the_routing_timeout() {
    let cluster = restart_with_store_delay(Duration::from_secs(6)).await;
    let end_delay = async {
        sleep(Duration::from_secs(61)).await;
        cluster.set_store_delay(0, Duration::ZERO);
    };
    let (row_count, ()) = tokio::join!(cluster.count_rows(0), end_delay);
    assert_eq!(row_count.unwrap(), 0);
}

/// The store answers every request within its timeout, so the write should succeed. The delay
/// models the time that a request is queued in a burst of opens.
#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_184_first_request_fails_while_its_tenant_opens() {
    let cluster = restart_with_store_delay(Duration::from_secs(8)).await;
    let result = cluster.execute(0, "INSERT INTO item VALUES (1)").await;
    let error = result.expect_err("bug 184 is fixed; make this test require success");
    assert!(
        error
            .message
            .starts_with("cannot take over tenant app in 12s"),
        "{error}"
    );
    cluster.set_store_delay(0, Duration::ZERO);
    assert_eq!(cluster.count_rows(0).await.unwrap(), 0);
}
