//! A request that is delivered late, abandoned or retried changes nothing unexpectedly. Time is virtual.

use std::time::Duration;

use futures::future::join_all;
use pagefill_cluster::{ErrorKind, Grant, Operation, ParsedPipeline, RequestError, Restoration};
use pagefill_format::{Durability, Txid};
use pagefill_sql::Access;
use pagefill_storage::RestoreTarget;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    crashes::{Cluster, SETTLING_TIME, STALL_DURATION},
    streams::Stream,
};

const INSERT: &str = "INSERT INTO item VALUES (1)";
const SECOND: Duration = Duration::from_secs(1);

/// A tenant with one row, its owner, and a server outside its group that has a recent route.
struct Scenario {
    cluster: Cluster,
    owner: usize,
    router: usize,
    /// The state without the row.
    empty_txid: Txid,
}

impl Scenario {
    async fn start(durability: Durability) -> Self {
        let cluster = Cluster::start(4, durability).await;
        let group = cluster.get_group(0).await;
        let router = (0..4).find(|index| !group.contains(index)).unwrap();
        let empty_txid = cluster.get_status(0).await.txid;
        sleep(SECOND).await;
        cluster.insert_rows(router, 1).await;
        Self {
            cluster,
            owner: group[0],
            router,
            empty_txid,
        }
    }

    /// Runs `command` while the router is cut off. Once it has failed and the owner has taken
    /// another row, delivers what the router sent to the owner.
    async fn deliver_late<T>(&self, command: impl Future<Output = Result<T, RequestError>>) {
        let (cluster, owner) = (&self.cluster, &self.cluster.processes[self.owner]);
        cluster.network.messages.lock().clear();
        cluster.crash_servers(&[self.router]);
        let capture_messages = async {
            sleep(Duration::from_millis(50)).await;
            cluster.network.messages.lock().clone()
        };
        let (result, messages) = tokio::join!(command, capture_messages);
        assert!(result.is_err());
        assert_eq!(cluster.count_rows(self.owner).await.unwrap(), 1);
        cluster.insert_rows(self.owner, 1).await;
        let messages = (messages.into_iter()).filter(|(address, _)| *address == owner.address);
        let replies = join_all(messages.map(|(_, message)| owner.node.handle_message(message)));
        assert!(!replies.await.is_empty());
        sleep(SETTLING_TIME).await;
        assert_eq!(cluster.count_rows(self.owner).await.unwrap(), 2);
    }

    fn open_stream(&self, index: usize) -> Stream<'_> {
        Stream::new(self.cluster.get_node(index), &self.cluster.tenant)
    }

    async fn hold_write_lock(&self, duration: Duration) {
        let mut stream = self.open_stream(self.owner);
        stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
        sleep(duration).await;
        stream.execute(&["COMMIT"]).await.unwrap();
    }

    async fn run_operation(&self, index: usize, operation: Operation) -> Result<(), RequestError> {
        let node = self.cluster.get_node(index);
        node.tenants
            .run_operation(&self.cluster.tenant, operation)
            .await
    }

    async fn restore(&self, index: usize, txid: Txid) -> Result<Restoration, RequestError> {
        let node = self.cluster.get_node(index);
        (node
            .tenants
            .restore_tenant(&self.cluster.tenant, RestoreTarget::Txid(txid)))
        .await
    }

    /// Runs the router's `request`, whose reply is lost, so that it is retried after `interlude`.
    async fn retry_after<T>(&self, request: impl Future<Output = T>, interlude: impl Future) -> T {
        let held_ids = &self.cluster.network.held_reply_ids;
        held_ids.send_replace([self.cluster.processes[self.router].address.clone()].into());
        let lose_reply = async {
            sleep(SECOND).await;
            interlude.await;
            held_ids.send_replace([].into());
        };
        tokio::join!(request, lose_reply).0
    }

    /// Restores the empty state through the router, which retries after `interlude`.
    async fn retry_restore_after(
        &self,
        interlude: impl Future,
    ) -> Result<Restoration, RequestError> {
        let interlude = async {
            assert_eq!(self.cluster.count_rows(self.owner).await.unwrap(), 0);
            interlude.await
        };
        (self.retry_after(self.restore(self.router, self.empty_txid), interlude)).await
    }

    /// Cuts the router off from the owner, and returns the server that then relays its requests.
    async fn start_relay(&self) -> usize {
        let cluster = &self.cluster;
        let link = [self.router, self.owner].map(|index| cluster.processes[index].address.clone());
        cluster.network.cut_links.lock().insert(link.into());
        sleep(SETTLING_TIME).await;
        cluster.insert_rows(self.router, 1).await;
        cluster.get_group(self.owner).await[1]
    }

    fn reset_router_link(&self, target: usize) {
        let link = [self.router, target].map(|index| self.cluster.processes[index].address.clone());
        self.cluster.network.reset_links.send_replace([link].into());
    }

    fn set_owner_put_delay(&self, delay: Duration) {
        let address = &self.cluster.processes[self.owner].address;
        let stores = self.cluster.network.stores.lock();
        stores[address].config_mut(|config| config.wait_put_per_call = delay);
    }
}

#[tokio::test(start_paused = true)]
async fn late_write_is_not_applied() {
    let scenario = Scenario::start(Durability::Bucket).await;
    (scenario.deliver_late(scenario.cluster.execute(scenario.router, INSERT))).await;
}

#[tokio::test(start_paused = true)]
async fn late_restore_is_not_applied() {
    let scenario = Scenario::start(Durability::Bucket).await;
    (scenario.deliver_late(scenario.restore(scenario.router, scenario.empty_txid))).await;
}

#[tokio::test(start_paused = true)]
async fn late_deletion_is_not_applied() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let router = scenario.cluster.get_node(scenario.router);
    (scenario.deliver_late(router.tenants.delete_tenant(&scenario.cluster.tenant))).await;
}

#[tokio::test(start_paused = true)]
async fn late_level_change_and_fill_pause_are_not_applied() {
    for operation in [
        Operation::SetDurability(Durability::Replicated),
        Operation::PauseFill,
    ] {
        let scenario = Scenario::start(Durability::Bucket).await;
        (scenario.deliver_late(scenario.run_operation(scenario.router, operation))).await;
        let status = scenario.cluster.get_status(scenario.owner).await;
        assert_eq!(
            (status.durability, status.fill_paused),
            (Durability::Bucket, false)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn late_drain_is_not_applied() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let target = &cluster.processes[1];
    cluster.network.messages.lock().clear();
    cluster.isolate_server(1);
    cluster
        .get_node(0)
        .servers
        .drain_node("1")
        .await
        .unwrap_err();
    cluster.network.unresponsive_ids.lock().clear();
    let messages = cluster.network.messages.lock().clone().into_iter();
    let messages = messages.filter(|(address, _)| *address == target.address);
    join_all(messages.map(|(_, message)| target.node.handle_message(message))).await;
    assert!(target.node.is_ready());
}

#[tokio::test(start_paused = true)]
async fn level_that_is_set_again_outlasts_the_undecided_seal_of_another() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let set_level = |level| scenario.run_operation(scenario.owner, Operation::SetDurability(level));
    scenario.set_owner_put_delay(2 * SECOND);
    assert!(
        timeout(SECOND, set_level(Durability::Replicated))
            .await
            .is_err()
    );
    scenario.set_owner_put_delay(Duration::ZERO);
    set_level(Durability::Bucket).await.unwrap();
    sleep(SETTLING_TIME).await;
    let status = scenario.cluster.get_status(scenario.owner).await;
    assert_eq!(status.durability, Durability::Bucket);
}

#[tokio::test(start_paused = true)]
async fn queued_write_commits_only_while_its_router_waits() {
    for is_router_lost in [false, true] {
        let scenario = Scenario::start(Durability::Bucket).await;
        let (cluster, router) = (&scenario.cluster, scenario.router);
        let write = async {
            sleep(Duration::from_millis(10)).await;
            timeout(10 * SECOND, cluster.execute(router, INSERT)).await
        };
        let lose_router = async {
            sleep(Duration::from_millis(100)).await;
            cluster.crash_servers(&Vec::from_iter(is_router_lost.then_some(router)));
        };
        _ = tokio::join!(scenario.hold_write_lock(4 * SECOND), write, lose_router);
        let row_count = cluster.count_rows(scenario.owner).await.unwrap();
        assert_eq!(row_count, if is_router_lost { 1 } else { 2 });
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_whose_client_has_left_does_not_take_the_write_lock() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let abandon_transaction = async |index| {
        sleep(Duration::from_millis(10)).await;
        let mut stream = scenario.open_stream(index);
        let begin = stream.execute(&["BEGIN IMMEDIATE"]);
        assert!(timeout(SECOND / 2, begin).await.is_err());
    };
    tokio::join!(
        scenario.hold_write_lock(SECOND),
        abandon_transaction(scenario.owner),
        abandon_transaction(scenario.router),
    );
    let started_at = Instant::now();
    scenario.cluster.insert_rows(scenario.router, 1).await;
    assert!(started_at.elapsed() < SECOND, "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn transaction_ends_if_its_client_leaves_while_the_reply_is_in_transit() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, mut stream) = (&scenario.cluster, scenario.open_stream(scenario.router));
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let router_address = cluster.processes[scenario.router].address.clone();
    (cluster.network.held_reply_ids).send_replace([router_address].into());
    (timeout(SECOND / 10, stream.execute(&[INSERT])).await).unwrap_err();
    let write = timeout(SECOND / 2, cluster.insert_rows(scenario.owner, 1));
    write.await.expect("the write lock is still held");
    assert_eq!(cluster.count_rows(scenario.owner).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn transaction_ends_if_a_cancellation_overtakes_its_request() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, mut stream) = (&scenario.cluster, scenario.open_stream(scenario.router));
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    *cluster.network.overtaken_text.lock() = Some(INSERT);
    (timeout(SECOND / 200, stream.execute(&[INSERT])).await).unwrap_err();
    sleep(SECOND / 10).await;
    // A WebSocket ends its streams with the last baton that it has.
    _ = stream.execute(&["ROLLBACK"]).await;
    let write = timeout(SECOND / 2, cluster.insert_rows(scenario.owner, 1));
    write.await.expect("the write lock is still held");
    assert_eq!(cluster.count_rows(scenario.owner).await.unwrap(), 2);
}

/// The owner commits each write and is then replaced. Its replies arrive at every stage of the retry,
/// and so do the deadlines.
#[tokio::test(start_paused = true)]
async fn applied_write_never_misses_its_deadline_as_not_applied() {
    const STEP: Duration = Duration::from_millis(10);
    for reply_delay in (8..40).step_by(4).map(|count| count * STEP) {
        let Scenario {
            cluster,
            owner,
            router,
            ..
        } = &Scenario::start(Durability::Bucket).await;
        let get_address = |index: usize| cluster.processes[index].address.clone();
        for index in (0..4).filter(|index| index != router) {
            let delay = if index == *owner {
                reply_delay
            } else {
                6 * STEP
            };
            let link = [index, *router].map(get_address);
            cluster.network.reply_delays.lock().insert(link, delay);
        }
        let insert_row = async |timeout: Duration| {
            let requests = json!([{"type": "execute", "stmt": {"sql": INSERT}}, {"type": "close"}]);
            let request = serde_json::from_value(json!({"requests": requests})).unwrap();
            let pipeline = ParsedPipeline::new(request, Default::default())
                .await
                .unwrap();
            let grant = Grant {
                deadline: Some(Instant::now() + timeout),
                ..Access::ReadWrite.into()
            };
            let node = cluster.get_node(*router);
            let result = node.execute_parsed(&cluster.tenant, &pipeline, grant).await;
            result.is_err_and(|error| error.kind != ErrorKind::OutcomeUnknown)
        };
        let isolate_owner = async {
            sleep(STEP / 2).await;
            cluster.isolate_server(*owner);
        };
        let writes = join_all((1..=30).map(|count| insert_row(count * STEP)));
        let (denials, ()) = tokio::join!(writes, isolate_owner);
        assert_eq!(cluster.count_rows(*router).await.unwrap(), 31);
        assert!(!denials.contains(&true), "{reply_delay:?}: {denials:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_continues_after_a_retry_has_replayed_its_reply() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let mut stream = scenario.open_stream(scenario.router);
    let request = stream.execute(&["BEGIN IMMEDIATE", INSERT]);
    scenario.retry_after(request, async {}).await.unwrap();
    sleep(SECOND).await;
    stream.execute(&["COMMIT"]).await.unwrap();
    let row_count = scenario.cluster.count_rows(scenario.owner).await;
    assert_eq!(row_count.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn transaction_continues_after_its_router_has_lost_a_relay() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, relay) = (&scenario.cluster, scenario.start_relay().await);
    let mut stream = scenario.open_stream(scenario.router);
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let held_ids = &cluster.network.held_reply_ids;
    held_ids.send_replace([cluster.processes[relay].address.clone()].into());
    let lose_relay = async {
        sleep(SECOND / 100).await;
        scenario.reset_router_link(relay);
        sleep(SECOND / 100).await;
        held_ids.send_replace([].into());
    };
    (tokio::join!(stream.execute(&[INSERT]), lose_relay).0).unwrap();
    sleep(SECOND).await;
    stream.execute(&["COMMIT"]).await.unwrap();
    assert_eq!(cluster.count_rows(scenario.owner).await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn relayed_write_does_not_commit_after_its_routers_connection_has_closed() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, relay) = (&scenario.cluster, scenario.start_relay().await);
    let write = async {
        sleep(SECOND / 100).await;
        timeout(10 * SECOND, cluster.execute(scenario.router, INSERT)).await
    };
    let kill_router = async {
        sleep(SECOND / 2).await;
        cluster.crash_servers(&[scenario.router]);
        scenario.reset_router_link(relay);
    };
    // The lock is free before the lease's deadline.
    _ = tokio::join!(scenario.hold_write_lock(SECOND), write, kill_router);
    assert_eq!(cluster.count_rows(scenario.owner).await.unwrap(), 2);
}

/// A group of two announces no commit, so only the bucket can show the write.
#[tokio::test(start_paused = true)]
async fn read_settles_the_write_of_a_lost_owner_whose_record_is_on_its_way() {
    let cluster = Cluster::start(2, Durability::Bucket).await;
    let owner: usize = cluster.get_status(0).await.owner.unwrap().parse().unwrap();
    for (index, delay) in [(owner, SECOND), (1 - owner, 2 * SECOND)] {
        let stores = cluster.network.stores.lock();
        stores[&cluster.processes[index].address]
            .config_mut(|config| config.wait_put_per_call = delay);
    }
    assert!(
        timeout(SECOND / 10, cluster.execute(owner, INSERT))
            .await
            .is_err()
    );
    cluster.crash_servers(&[owner]);
    let first_count = cluster.count_rows(1 - owner).await.unwrap();
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(1 - owner).await.unwrap(), first_count);
}

/// The first entry of a new epoch is empty. The restore's seal has to carry it.
#[tokio::test(start_paused = true)]
async fn retried_restore_whose_seal_had_a_tail_is_applied_once() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, operation) = (
        &scenario.cluster,
        Operation::SetDurability(Durability::Replicated),
    );
    scenario
        .run_operation(scenario.owner, operation)
        .await
        .unwrap();
    scenario.set_owner_put_delay(4 * SECOND);
    sleep(2 * SECOND).await;
    scenario.set_owner_put_delay(Duration::ZERO);
    cluster.count_rows(scenario.router).await.unwrap();
    let restoration = scenario
        .retry_restore_after(cluster.insert_rows(scenario.owner, 3))
        .await;
    assert_eq!(restoration.unwrap().txid, scenario.empty_txid + 2);
    assert_eq!(cluster.count_rows(scenario.owner).await.unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn retried_restore_whose_idempotency_record_was_just_evicted_is_not_applied_again() {
    const IDEMPOTENCY_RECORD_COUNT: usize = 2048;
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, owner) = (&scenario.cluster, scenario.owner);
    let writes =
        join_all((0..16).map(|_| cluster.insert_rows(owner, IDEMPOTENCY_RECORD_COUNT / 16)));
    let error = scenario.retry_restore_after(writes).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
    assert_eq!(
        cluster.count_rows(owner).await.unwrap(),
        IDEMPOTENCY_RECORD_COUNT as u64
    );
}

#[tokio::test(start_paused = true)]
async fn retried_restore_reports_its_own_txids_after_another_restore() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let full_txid = scenario.empty_txid + 1;
    let restore_again = async { scenario.restore(scenario.owner, full_txid).await.unwrap() };
    let expected = Restoration {
        txid: full_txid + 1,
        previous_txid: full_txid,
        restored_txid: Some(scenario.empty_txid),
    };
    assert_eq!(
        scenario.retry_restore_after(restore_again).await.unwrap(),
        expected
    );
}

/// Retries `sql`, which `request_count` clients have sent, after `later_row_count` other writes.
async fn check_replayed_responses(sql: &str, request_count: usize, later_row_count: usize) {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, owner) = (&scenario.cluster, scenario.owner);
    let writes = join_all((0..request_count).map(|_| cluster.execute(scenario.router, sql)));
    let later_writes =
        join_all((0..100).map(|_| cluster.insert_rows(owner, later_row_count / 100)));
    for result in scenario.retry_after(writes, later_writes).await {
        result.unwrap();
    }
    let row_count = cluster.count_rows(owner).await.unwrap();
    assert_eq!(row_count as usize, 1 + request_count + later_row_count);
}

#[tokio::test(start_paused = true)]
async fn retry_finds_its_idempotency_record_after_more_commits_than_the_log_state_keeps() {
    check_replayed_responses(INSERT, 1, 3000).await;
}

#[tokio::test(start_paused = true)]
async fn retries_replay_a_megabyte_of_responses() {
    let sql = "INSERT INTO item VALUES (1) RETURNING hex(zeroblob(6000))";
    check_replayed_responses(sql, 96, 0).await;
}

#[tokio::test(start_paused = true)]
async fn write_is_relayed_while_its_router_reaches_neither_owner_nor_standby() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, router) = (&scenario.cluster, scenario.router);
    let group = cluster.get_group(scenario.owner).await;
    for member in &group[..2] {
        let link = [router, *member].map(|index| cluster.processes[index].address.clone());
        cluster.network.cut_links.lock().insert(link.into());
    }
    sleep(SETTLING_TIME).await;
    cluster.insert_rows(router, 3).await;
    assert_eq!(cluster.count_rows(scenario.owner).await.unwrap(), 4);
    assert_eq!(cluster.get_group(scenario.owner).await, group);
}

#[tokio::test(start_paused = true)]
async fn standby_does_not_show_a_commit_absent_that_its_owner_is_still_uploading() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, owner, router) = (&scenario.cluster, scenario.owner, scenario.router);
    scenario.set_owner_put_delay(3 * SECOND);
    let write = cluster.execute(owner, "INSERT INTO item VALUES (zeroblob(6000000))");
    assert!(timeout(SECOND, write).await.is_err());
    scenario.set_owner_put_delay(Duration::ZERO);
    let link = [router, owner].map(|index| cluster.processes[index].address.clone());
    cluster.network.cut_links.lock().insert(link.into());
    let first_count = cluster.count_rows(router).await.unwrap();
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(owner).await.unwrap(), first_count);
}

#[tokio::test(start_paused = true)]
async fn standby_does_not_show_a_write_absent_that_its_partitioned_owner_applies() {
    for durability in [Durability::Bucket, Durability::Replicated] {
        let scenario = Scenario::start(durability).await;
        let cluster = &scenario.cluster;
        let [owner, standby, _] = cluster.get_group(scenario.owner).await;
        sleep(SECOND).await;
        // The owner returns before the standby's seal is stored.
        cluster.set_put_delay(standby, 8 * SECOND);
        let address = cluster.processes[owner].address.clone();
        (cluster.network.stall_ends.lock()).insert(address, Instant::now() + SECOND / 2);
        let write = timeout(SECOND / 5, cluster.execute(owner, INSERT));
        assert!(write.await.is_err());
        let first_count = cluster.count_rows(standby).await.unwrap();
        sleep(4 * SETTLING_TIME).await;
        assert_eq!(cluster.count_rows(owner).await.unwrap(), first_count);
    }
}

#[tokio::test(start_paused = true)]
async fn deposed_owner_does_not_show_a_write_absent_that_is_in_its_successors_seal() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let cluster = &scenario.cluster;
    let [owner, standby, _] = cluster.get_group(scenario.owner).await;
    let store = cluster.network.stores.lock()[&cluster.processes[standby].address].clone();
    store.config_mut(|config| config.wait_put_per_call = SECOND);
    cluster.isolate_server(owner);
    assert!(
        timeout(SECOND / 2, cluster.execute(standby, INSERT))
            .await
            .is_err()
    );
    cluster.network.unresponsive_ids.lock().clear();
    cluster.crash_servers(&[standby]);
    let first_count = cluster.count_rows(owner).await.unwrap();
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(owner).await.unwrap(), first_count);
}

#[tokio::test(start_paused = true)]
async fn standby_does_not_show_a_write_absent_that_only_its_owners_log_holds() {
    let Scenario {
        mut cluster, owner, ..
    } = Scenario::start(Durability::Replicated).await;
    let group @ [_, standby, _] = cluster.get_group(owner).await;
    sleep(SECOND).await;
    cluster.isolate_server(owner);
    let write = timeout(SECOND / 5, cluster.execute(owner, INSERT));
    assert!(write.await.is_err());
    cluster.crash_servers(&[owner]);
    let first_count = cluster.count_rows(standby).await.unwrap();
    cluster.crash_servers(&group);
    for index in group {
        let wal_directory = cluster.get_wal_directory(index);
        cluster.start_server(index, Some(&wal_directory)).await;
    }
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(standby).await.unwrap(), first_count);
}

#[tokio::test(start_paused = true)]
async fn read_needs_no_seal_if_the_owner_was_idle_or_there_is_none() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, router) = (&scenario.cluster, scenario.router);
    let (node, unowned_tenant) = (cluster.get_node(router), "unowned".parse().unwrap());
    node.tenants.create_tenant(&unowned_tenant).await.unwrap();
    sleep(SECOND).await;
    (0..4).for_each(|index| cluster.set_put_delay(index, STALL_DURATION));
    (crate::support::execute_sql(node, &unowned_tenant, "SELECT 1").await).unwrap();
    cluster.crash_servers(&[scenario.owner]);
    assert_eq!(cluster.count_rows(router).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn lost_owners_commit_in_doubt_holds_back_only_the_reads_that_depend_on_it() {
    // The read precedes or follows the takeover that the write causes.
    for read_delay in [Duration::ZERO, SECOND, 3 * SECOND] {
        let cluster = Cluster::start(3, Durability::Bucket).await;
        (cluster
            .execute(0, "CREATE TABLE other AS SELECT 'present'")
            .await)
            .unwrap();
        let [owner, standby, witness] = cluster.get_group(0).await;
        sleep(SETTLING_TIME).await;
        cluster
            .execute(witness, "SELECT * FROM other")
            .await
            .unwrap();
        (0..3).for_each(|index| cluster.set_put_delay(index, STALL_DURATION));
        let read_tables = async {
            sleep(SECOND).await;
            cluster.crash_servers(&[owner]);
            sleep(read_delay).await;
            let response = cluster.execute(standby, "SELECT * FROM other").await;
            assert!(response.unwrap().contains("present"));
            let row_count = timeout(2 * SECOND, cluster.count_rows(standby)).await;
            assert!(!matches!(row_count, Ok(Ok(1))));
        };
        tokio::select! {
            result = cluster.execute(witness, INSERT) => panic!("the write ended: {result:?}"),
            () = read_tables => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_that_waits_for_a_group_change_ends_with_its_lease() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, owner) = (&scenario.cluster, scenario.owner);
    // The group's seal begins while the deletion requests its sweep.
    scenario.set_owner_put_delay(SECOND / 2);
    let deletion = cluster
        .get_node(owner)
        .tenants
        .delete_tenant(&cluster.tenant);
    let change_group = async {
        sleep(SECOND / 10).await;
        scenario.set_owner_put_delay(4 * SECOND);
        let operation = Operation::SetDurability(Durability::Replicated);
        scenario.run_operation(owner, operation).await
    };
    let commands = timeout(SECOND, async { tokio::join!(deletion, change_group) });
    assert!(commands.await.is_err());
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 1);
    scenario.set_owner_put_delay(Duration::ZERO);
    sleep(4 * SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn standby_does_not_show_the_state_before_its_partitioned_owners_deletion_or_restore() {
    for is_deletion in [true, false] {
        let scenario = Scenario::start(Durability::Bucket).await;
        let cluster = &scenario.cluster;
        let [owner, standby, _] = cluster.get_group(scenario.owner).await;
        sleep(SECOND).await;
        cluster.set_put_delay(standby, 8 * SECOND);
        let address = cluster.processes[owner].address.clone();
        (cluster.network.stall_ends.lock()).insert(address, Instant::now() + SECOND / 2);
        let command = async {
            match is_deletion {
                true => {
                    cluster
                        .get_node(owner)
                        .tenants
                        .delete_tenant(&cluster.tenant)
                        .await
                }
                false => scenario.restore(owner, scenario.empty_txid).await.map(drop),
            }
        };
        assert!(timeout(SECOND / 20, command).await.is_err());
        let count_rows = async || (cluster.count_rows(standby).await).map_err(|error| error.kind);
        let first_result = count_rows().await;
        sleep(4 * SETTLING_TIME).await;
        assert_eq!(count_rows().await, first_result);
    }
}

#[tokio::test(start_paused = true)]
async fn level_change_whose_retry_fails_has_an_unknown_outcome() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, owner) = (&scenario.cluster, scenario.owner);
    (0..4).for_each(|index| cluster.set_put_delay(index, STALL_DURATION));
    let change = scenario.run_operation(owner, Operation::SetDurability(Durability::Replicated));
    // The first attempt has sent its seal by then, and the retry waits for this commit.
    let write = async {
        sleep(SECOND).await;
        cluster.execute(owner, INSERT).await
    };
    let error = tokio::join!(change, write).0.unwrap_err();
    assert_eq!(error.kind, ErrorKind::OutcomeUnknown, "{error}");
}

#[tokio::test(start_paused = true)]
async fn failed_status_does_not_deny_the_change_before_it() {
    let Scenario {
        cluster, router, ..
    } = Scenario::start(Durability::Bucket).await;
    cluster.crash_servers(&[router]);
    let status = cluster
        .get_node(router)
        .status
        .get_status_after_change(&cluster.tenant);
    assert_eq!(status.await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
}

#[derive(Clone, Copy, Debug)]
enum Command {
    Write,
    Deletion,
    Restore,
}

impl Scenario {
    /// Sends `command` through the router, and crashes it after `delay`. No connection closes.
    async fn crash_router_during(&self, command: Command, delay: Duration) {
        let (cluster, router) = (&self.cluster, self.router);
        let request = async {
            sleep(SECOND / 100).await;
            let node = cluster.get_node(router);
            match command {
                Command::Write => cluster.execute(router, INSERT).await.map(drop),
                Command::Deletion => node.tenants.delete_tenant(&cluster.tenant).await,
                Command::Restore => self.restore(router, self.empty_txid).await.map(drop),
            }
        };
        let crash_router = async {
            sleep(delay).await;
            cluster.crash_servers(&[router]);
        };
        _ = tokio::join!(timeout(10 * SECOND, request), crash_router);
    }

    async fn count_rows_after(&self, delay: Duration) -> Result<u64, ErrorKind> {
        sleep(delay).await;
        (self.cluster.count_rows(self.owner).await).map_err(|error| error.kind)
    }

    async fn check_read_settles_queued_command(&self, command: Command) {
        let ((), (), first_result) = tokio::join!(
            self.hold_write_lock(SECOND / 2),
            self.crash_router_during(command, SECOND / 4),
            self.count_rows_after(SECOND / 3),
        );
        assert_eq!(self.count_rows_after(SETTLING_TIME).await, first_result);
    }
}

#[tokio::test(start_paused = true)]
async fn read_settles_a_dead_routers_queued_write() {
    let scenario = Scenario::start(Durability::Bucket).await;
    (scenario.check_read_settles_queued_command(Command::Write)).await;
}

#[tokio::test(start_paused = true)]
async fn read_settles_a_dead_routers_queued_deletion() {
    let scenario = Scenario::start(Durability::Bucket).await;
    (scenario.check_read_settles_queued_command(Command::Deletion)).await;
}

#[tokio::test(start_paused = true)]
async fn read_settles_a_dead_routers_queued_restore() {
    let scenario = Scenario::start(Durability::Bucket).await;
    (scenario.check_read_settles_queued_command(Command::Restore)).await;
}

#[tokio::test(start_paused = true)]
async fn read_settles_a_dead_routers_write_whose_relay_is_alive() {
    let scenario = Scenario::start(Durability::Bucket).await;
    scenario.start_relay().await;
    (scenario.check_read_settles_queued_command(Command::Write)).await;
}

#[tokio::test(start_paused = true)]
async fn read_settles_a_dead_routers_write_that_is_still_in_transit() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let address = scenario.cluster.processes[scenario.router].address.clone();
    (scenario.cluster.network.stall_ends.lock()).insert(address, Instant::now() + SECOND / 2);
    let ((), first_result) = tokio::join!(
        scenario.crash_router_during(Command::Write, SECOND / 80),
        scenario.count_rows_after(SECOND / 3),
    );
    assert_eq!(scenario.count_rows_after(SETTLING_TIME).await, first_result);
}

#[tokio::test(start_paused = true)]
async fn read_does_not_wait_for_a_live_routers_queued_write() {
    for has_relay in [false, true] {
        let scenario = Scenario::start(Durability::Bucket).await;
        if has_relay {
            scenario.start_relay().await;
        }
        let write = async {
            sleep(SECOND / 100).await;
            scenario.cluster.insert_rows(scenario.router, 1).await
        };
        let read = timeout(SECOND / 3, scenario.count_rows_after(SECOND / 4));
        let ((), (), result) = tokio::join!(scenario.hold_write_lock(3 * SECOND), write, read);
        assert_eq!(result, Ok(Ok(1 + u64::from(has_relay))));
    }
}

#[tokio::test(start_paused = true)]
async fn renewal_admits_a_write_whose_router_accepts_no_calls_from_the_owner() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, router) = (&scenario.cluster, scenario.router);
    let link = [scenario.owner, router].map(|index| cluster.processes[index].address.clone());
    cluster.network.reset_links.send_replace([link].into());
    let reads = join_all((0..40).map(|index| scenario.count_rows_after(SECOND / 20 * index)));
    let (write, results) = tokio::join!(timeout(SECOND, cluster.insert_rows(router, 1)), reads);
    write.unwrap();
    assert!(results.iter().all(Result::is_ok), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn standby_that_relays_its_own_write_waits_for_the_lease_to_expire() {
    let Scenario { cluster, owner, .. } = Scenario::start(Durability::Bucket).await;
    let [_, standby, _] = cluster.get_group(owner).await;
    let mut last_sent_at = None;
    let observe_attempts = async {
        loop {
            sleep(SECOND / 100).await;
            for (address, message) in cluster.network.messages.lock().drain(..) {
                if address == cluster.processes[owner].address
                    && String::from_utf8_lossy(&message).contains(INSERT)
                {
                    last_sent_at = Some(Instant::now() - SECOND / 100);
                }
            }
        }
    };
    cluster.crash_servers(&[standby]);
    let error = tokio::select! {
        result = cluster.execute(standby, INSERT) => result.unwrap_err(),
        never = observe_attempts => never,
    };
    assert_eq!(error.kind, ErrorKind::OutcomeUnknown, "{error}");
    let lease_age = last_sent_at.unwrap().elapsed();
    assert!(lease_age >= 2 * SECOND, "{lease_age:?}: {error}");
}

#[tokio::test(start_paused = true)]
async fn wait_for_an_unresponsive_router_is_not_a_transactions_idle_time() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let crash_router = async {
        sleep(4 * SECOND).await;
        (scenario.crash_router_during(Command::Write, SECOND / 4)).await;
    };
    tokio::join!(scenario.hold_write_lock(SECOND * 9 / 2), crash_router);
    assert_eq!(scenario.count_rows_after(SETTLING_TIME).await, Ok(1));
}

impl Scenario {
    /// Refuses the calls to the router from the receiver of its writes: a relay, or else the owner.
    async fn refuse_calls_to_router(&self, has_relay: bool) {
        let receiver = match has_relay {
            true => self.start_relay().await,
            false => self.owner,
        };
        let link =
            [receiver, self.router].map(|index| self.cluster.processes[index].address.clone());
        self.cluster.network.reset_links.send_replace([link].into());
    }
}

#[tokio::test(start_paused = true)]
async fn reads_are_prompt_while_a_router_that_accepts_no_calls_has_a_queued_write() {
    for has_relay in [false, true] {
        let scenario = Scenario::start(Durability::Bucket).await;
        scenario.refuse_calls_to_router(has_relay).await;
        let write = async {
            sleep(SECOND / 100).await;
            scenario.cluster.insert_rows(scenario.router, 1).await
        };
        let reads = async {
            for _ in 0..25 {
                sleep(SECOND / 10).await;
                let read = timeout(SECOND / 20, scenario.count_rows_after(Duration::ZERO));
                assert_eq!(read.await, Ok(Ok(1 + u64::from(has_relay))));
            }
        };
        tokio::join!(scenario.hold_write_lock(4 * SECOND), write, reads);
    }
}

#[tokio::test(start_paused = true)]
async fn echo_of_an_earlier_challenge_does_not_confirm_a_dead_router() {
    for has_relay in [false, true] {
        let scenario = Scenario::start(Durability::Bucket).await;
        scenario.refuse_calls_to_router(has_relay).await;
        (scenario.check_read_settles_queued_command(Command::Write)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn ping_confirms_a_router_that_has_shut_down() {
    for has_relay in [true, false] {
        let scenario = Scenario::start(Durability::Bucket).await;
        let (cluster, router) = (&scenario.cluster, scenario.router);
        cluster.get_node(router).shut_down().await;
        sleep(3 * SETTLING_TIME).await;
        if has_relay {
            scenario.start_relay().await;
        }
        // A challenge would take 20 ms.
        let write = timeout(SECOND / 100, cluster.insert_rows(router, 1));
        assert!(write.await.is_ok(), "has_relay {has_relay}");
    }
}

#[tokio::test(start_paused = true)]
async fn read_does_not_wait_for_a_renewal_through_a_relay_that_accepts_no_calls() {
    let scenario = Scenario::start(Durability::Bucket).await;
    let (cluster, relay) = (&scenario.cluster, scenario.start_relay().await);
    let write = async {
        sleep(SECOND / 100).await;
        cluster.insert_rows(scenario.router, 1).await
    };
    let read = async {
        sleep(SECOND / 10).await;
        let link = [scenario.owner, relay].map(|index| cluster.processes[index].address.clone());
        cluster.network.reset_links.send_replace([link].into());
        let started_at = Instant::now();
        assert_eq!(scenario.count_rows_after(Duration::ZERO).await, Ok(2));
        started_at.elapsed()
    };
    let ((), (), wait) = tokio::join!(scenario.hold_write_lock(SECOND), write, read);
    assert!(wait < SECOND / 10, "{wait:?}");
}
