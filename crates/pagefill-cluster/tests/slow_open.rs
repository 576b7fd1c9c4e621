//! A request waits for its tenant to open on a slow store. Time is virtual.

#[path = "support/crashes.rs"]
#[allow(dead_code, reason = "no tenant is replicated here")]
mod crashes;
#[allow(dead_code, reason = "`crashes` starts the servers")]
mod support;

use std::time::Duration;

use crashes::{Cluster, SETTLING_TIME};
use pagefill_cluster::RequestError;
use pagefill_format::Durability;
use tokio::time::{sleep, timeout};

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

/// Sends a write during a slow open, after `abandoned_count` writes whose client has timed out.
async fn write_after_abandoned_writes(abandoned_count: usize) -> Result<String, RequestError> {
    let cluster = restart_with_store_delay(Duration::from_secs(2)).await;
    let insert_row = || cluster.execute(0, "INSERT INTO item VALUES (1)");
    for _ in 0..abandoned_count {
        let result = timeout(Duration::from_millis(1), insert_row()).await;
        result.expect_err("the tenant is still opening");
    }
    let result = insert_row().await;
    cluster.set_store_delay(0, Duration::ZERO);
    sleep(SETTLING_TIME).await;
    insert_row().await.expect("the permits are released");
    let expected_count = 1 + u64::from(result.is_ok());
    assert_eq!(cluster.count_rows(0).await.unwrap(), expected_count);
    result
}

/// At most one client is waiting at any time, so its write should be admitted.
#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_260_abandoned_owner_lookups_hold_admission_permits() {
    write_after_abandoned_writes(0).await.unwrap();
    let result = write_after_abandoned_writes(1024).await;
    let error = result.expect_err("bug 260 is fixed; make this test require success");
    assert_eq!(
        error.message,
        "too many requests are waiting in this tenant"
    );
}
