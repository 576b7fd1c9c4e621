//! A request waits for its tenant to open on a slow store. Time is virtual.

use std::time::Duration;

use futures::future::join_all;
use pagefill_cluster::{ErrorKind, RequestError};
use pagefill_format::Durability;
use tokio::time::{Instant, advance, sleep, timeout};

use crate::{
    crashes::{Cluster, SETTLING_TIME, STALL_DURATION},
    support::execute_sql,
};

const LATE_CLOCK_STEP: Duration = Duration::from_millis(50);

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
    // The takeover must not time out while its store calls succeed.
    assert!(
        error.message.starts_with("no server took a request"),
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
async fn abandoned_owner_lookups_share_one_admission_permit() {
    write_after_abandoned_writes(0).await.unwrap();
    write_after_abandoned_writes(1024).await.unwrap();
}

/// Sends a write to each of `tenant_indexes` while no open can end, and returns how many are
/// refused. Time passes in steps of `clock_step`, so a large step makes timers late.
async fn count_refused_writes(
    tenant_indexes: impl IntoIterator<Item = usize>,
    clock_step: Duration,
) -> usize {
    let cluster = restart_with_store_delay(STALL_DURATION).await;
    let writes = join_all(tenant_indexes.into_iter().map(async |index| {
        let tenant = format!("app-{index}").parse().unwrap();
        execute_sql(cluster.get_node(0), &tenant, "CREATE TABLE item (body)").await
    }));
    let advance_clock = async {
        loop {
            advance(clock_step).await;
        }
    };
    let results =
        tokio::select! { biased; results = writes => results, never = advance_clock => never };
    let errors = results.into_iter().filter_map(Result::err);
    errors
        .filter(|error| error.kind == ErrorKind::Overloaded)
        .count()
}

#[tokio::test(start_paused = true)]
async fn opens_are_refused_only_while_timers_are_late() {
    assert_eq!(
        count_refused_writes(0..300, Duration::from_millis(1)).await,
        0
    );
    let refused_count = count_refused_writes(0..300, LATE_CLOCK_STEP).await;
    assert!((1..=268).contains(&refused_count), "{refused_count}");
}

#[tokio::test(start_paused = true)]
async fn opens_start_while_stalled_tenants_hold_every_permit() {
    let measure_duration = async |tenant_count| {
        let started_at = Instant::now();
        assert_eq!(
            count_refused_writes(0..tenant_count, LATE_CLOCK_STEP).await,
            0
        );
        started_at.elapsed()
    };
    // Each open ends at the store's timeout, so the difference is the last one's time in the queue.
    let queue_duration = (measure_duration(33).await).abs_diff(measure_duration(32).await);
    assert!(
        queue_duration < Duration::from_secs(3),
        "{queue_duration:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn writes_to_one_tenant_share_one_open_permit() {
    let tenant_indexes = std::iter::repeat_n(0, 300).chain(1..32);
    assert_eq!(
        count_refused_writes(tenant_indexes, LATE_CLOCK_STEP).await,
        0
    );
}

#[tokio::test(start_paused = true)]
async fn writes_that_wait_for_a_takeover_are_limited() {
    let cluster = restart_with_store_delay(Duration::ZERO).await;
    cluster.set_put_delay(0, STALL_DURATION);
    let results = join_all((0..1100).map(|_| {
        let write = cluster.execute(0, "INSERT INTO item VALUES (1)");
        timeout(Duration::from_secs(1), write)
    }))
    .await;
    let error_kinds: Vec<_> = (results.into_iter().flatten())
        .map(|result| result.unwrap_err().kind)
        .collect();
    assert_eq!(error_kinds, [ErrorKind::Overloaded; 1100 - 1024]);
}

/// Returns the result of a write whose owner applies it and crashes before the reply. Later writes
/// keep evicting the retry's lookup, while each PUT of the successor takes `put_delay`.
async fn execute_evicted_retry(put_delay: Duration) -> Result<(), RequestError> {
    let cluster = Cluster::start(2, Durability::Bucket).await;
    let owner: usize = cluster.get_status(0).await.owner.unwrap().parse().unwrap();
    let (router, network) = (1 - owner, &cluster.network);
    let get_address = |index: usize| cluster.processes[index].address.clone();
    cluster.insert_rows(router, 1).await;
    (network.held_reply_ids).send_replace([get_address(router)].into());
    let evict_lookups = async {
        sleep(Duration::from_millis(100)).await;
        assert_eq!(cluster.count_rows(owner).await.unwrap(), 2);
        cluster.set_put_delay(router, put_delay);
        cluster.crash_servers(&[owner]);
        network.nodes.lock().remove(&get_address(owner));
        network.held_reply_ids.send_replace([].into());
        sleep(Duration::from_millis(100)).await;
        for _ in 0..40 {
            let writes = (0..1100).map(|_| cluster.execute(router, "DELETE FROM item WHERE 0"));
            _ = timeout(Duration::from_millis(200), join_all(writes)).await;
            sleep(Duration::from_secs(2)).await;
        }
    };
    tokio::select! {
        biased;
        result = cluster.execute(router, "INSERT INTO item VALUES (1)") => result?,
        () = evict_lookups => panic!("the retry outlasted its routing timeout"),
    };
    assert_eq!(cluster.count_rows(router).await.unwrap(), 2);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn evicted_retry_repeats_its_lookup_until_the_routing_timeout() {
    execute_evicted_retry(Duration::from_secs(1)).await.unwrap();
    let error = execute_evicted_retry(STALL_DURATION).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::OutcomeUnknown, "{error}");
}
