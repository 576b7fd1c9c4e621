//! Which servers a request reaches when its owner becomes unresponsive. Time is virtual.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::try_join_all;
use pagefill_cluster::{ErrorKind, Node, Operation};
use pagefill_format::{Durability, TenantName};
use pagefill_sql::Access;
use serde_json::{Value, json};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    fixture::Fixture,
    support::{execute_sql, start_cluster},
};

/// Long enough for a standby to load and for a sweep of the members.
const SETTLING_TIME: Duration = Duration::from_secs(5);

impl Fixture {
    async fn start_large_cluster() -> Self {
        Self::start_servers(12).await
    }

    async fn start_servers(server_count: usize) -> Self {
        let fixture = Self::start_with_tenant(server_count, &["CREATE TABLE item (body)"]).await;
        sleep(SETTLING_TIME).await;
        fixture
    }

    async fn get_owner_and_standby(&self) -> [String; 2] {
        let status = self.nodes[0]
            .status
            .get_tenant_status(&self.tenant)
            .await
            .unwrap();
        [status.owner.unwrap(), status.standby.unwrap()]
    }

    fn get_node(&self, id: &str) -> &Arc<Node> {
        &self.nodes[id.parse::<usize>().unwrap()]
    }

    fn find_router_id(&self, excluded_ids: &[String]) -> String {
        let mut ids = (1..self.nodes.len()).map(|index| index.to_string());
        ids.find(|id| !excluded_ids.contains(id)).unwrap()
    }

    fn delay_replies(&self, sender_id: &str, receiver_id: &str, delay: Duration) {
        let ids = [sender_id, receiver_id].map(str::to_owned);
        self.network.reply_delays.lock().insert(ids, delay);
    }

    /// Returns the servers, other than `excluded_ids`, that have never routed a request.
    fn list_new_routers(&self, excluded_ids: &[String]) -> Vec<&Arc<Node>> {
        let ids = (1..self.nodes.len()).map(|index| index.to_string());
        ids.filter(|id| !excluded_ids.contains(id))
            .map(|id| self.get_node(&id))
            .collect()
    }
}

#[tokio::test(start_paused = true)]
async fn first_read_through_any_server_goes_once_to_the_owner_and_once_to_the_standby() {
    const SQL: &str = "SELECT count(*) AS row_count FROM item";
    let fixture = Fixture::start_large_cluster().await;
    let ids = fixture.get_owner_and_standby().await;
    fixture
        .network
        .unresponsive_ids
        .lock()
        .insert(ids[0].clone());
    let started_at = Instant::now();
    let routers = fixture.list_new_routers(&ids).into_iter();
    let router_count = routers.len();
    let reads = routers.map(|router| execute_sql(router, &fixture.tenant, SQL));
    for response in try_join_all(reads).await.unwrap() {
        assert!(response.contains("row_count"), "{response}");
    }
    assert!(started_at.elapsed() < Duration::from_millis(20));

    let messages = fixture.network.messages.lock();
    let reads = messages
        .iter()
        .filter(|(_, message)| String::from_utf8_lossy(message).contains(SQL));
    let mut read_counts = BTreeMap::new();
    for (destination, _) in reads {
        *read_counts.entry(destination.clone()).or_insert(0) += 1;
    }
    assert_eq!(read_counts, ids.map(|id| (id, router_count)).into());
}

/// The routers' copy of the route is older than the idempotency records that the log keeps.
#[tokio::test(start_paused = true)]
async fn write_with_an_old_route_has_a_known_outcome_after_a_failover() {
    const SQL: &str = "INSERT INTO item VALUES (1)";
    let fixture = Fixture::start_large_cluster().await;
    let ids = fixture.get_owner_and_standby().await;
    let (owner, tenant) = (fixture.get_node(&ids[0]), &fixture.tenant);
    // The writes then fall between two sweeps.
    sleep(Duration::from_millis(350)).await;
    for _ in 0..5 {
        try_join_all((0..500).map(|_| execute_sql(owner, tenant, SQL)))
            .await
            .unwrap();
    }
    fixture
        .network
        .unresponsive_ids
        .lock()
        .insert(ids[0].clone());
    let router = fixture.list_new_routers(&ids)[0];
    execute_sql(router, tenant, SQL).await.unwrap();
    let response = execute_sql(router, tenant, "SELECT count(*) FROM item")
        .await
        .unwrap();
    assert!(response.contains("\"2501\""), "{response}");
}

/// The router looks the owner up first, since its route has aged during the transaction.
#[tokio::test(start_paused = true)]
async fn commit_is_admitted_while_the_writers_that_wait_for_it_fill_the_queue() {
    let fixture = Fixture::start_large_cluster().await;
    let ids = fixture.get_owner_and_standby().await;
    let router = fixture.list_new_routers(&ids)[0];
    let execute_in_stream = async |baton: &Value, sql: &str| {
        let request =
            json!({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]});
        let request = serde_json::from_value(request).unwrap();
        let response = router.execute(&fixture.tenant, request, Access::ReadWrite);
        serde_json::from_slice::<Value>(&response.await.unwrap()).unwrap()
    };
    // The commit then falls between two sweeps.
    sleep(Duration::from_millis(100)).await;
    let response = execute_in_stream(&Value::Null, "BEGIN IMMEDIATE").await;
    let mut writers = JoinSet::new();
    for _ in 0..1100 {
        let owner = fixture.nodes[ids[0].parse::<usize>().unwrap()].clone();
        let tenant = fixture.tenant.clone();
        writers.spawn(
            async move { execute_sql(&owner, &tenant, "INSERT INTO item VALUES (1)").await },
        );
    }
    let first_result = writers.join_next().await.unwrap().unwrap();
    assert_eq!(first_result.unwrap_err().kind, ErrorKind::Overloaded);
    sleep(Duration::from_millis(400)).await;
    let response = execute_in_stream(&response["baton"], "COMMIT").await;
    assert_eq!(response["results"][0]["type"], "ok", "{response}");
}

/// The delays span the choice of the new standby and its loading.
#[tokio::test(start_paused = true)]
async fn owner_that_is_lost_soon_after_its_standby_loses_no_write() {
    const SQL: &str = "INSERT INTO item VALUES (1)";
    for delay_ms in (1800..3400).step_by(100) {
        let fixture = Fixture::start_large_cluster().await;
        let ids = fixture.get_owner_and_standby().await;
        let (router, tenant) = (fixture.list_new_routers(&ids)[0], &fixture.tenant);
        fixture
            .network
            .unresponsive_ids
            .lock()
            .insert(ids[1].clone());
        let (started_at, mut write_count) = (Instant::now(), 0);
        while started_at.elapsed() < Duration::from_millis(delay_ms) {
            execute_sql(router, tenant, SQL).await.unwrap();
            write_count += 1;
            sleep(Duration::from_millis(100)).await;
        }
        fixture
            .network
            .unresponsive_ids
            .lock()
            .insert(ids[0].clone());
        execute_sql(router, tenant, SQL).await.unwrap();
        // The old owner still reaches the bucket, and must not answer from its lease.
        for node in [router, fixture.get_node(&ids[0])] {
            let response = execute_sql(node, tenant, "SELECT count(*) FROM item").await;
            let expected_count = format!("\"{}\"", write_count + 1);
            assert!(response.unwrap().contains(&expected_count), "{delay_ms} ms");
        }
    }
}

/// It reaches the bucket, and to it every other member has been down for the expiry timeout.
#[tokio::test(start_paused = true)]
async fn server_that_is_partitioned_does_not_empty_the_membership() {
    const SERVER_COUNT: usize = 6;
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), SERVER_COUNT).await;
    network.unresponsive_ids.lock().insert("0".to_owned());
    sleep(Duration::from_secs(16 * 60)).await;
    for _ in 0..30 {
        // Besides that server, two members can be waiting to register again.
        let member_count = nodes[1].servers.list_nodes().await.unwrap().len();
        assert!(member_count >= SERVER_COUNT - 3, "{member_count} members");
        sleep(Duration::from_secs(1)).await;
    }
}

/// Returns the next baton. Panics unless the statement succeeds.
async fn execute_on_stream(
    node: &Node,
    tenant: &TenantName,
    baton: Option<String>,
    sql: &str,
) -> String {
    let request = json!({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}}]});
    let body = node
        .execute(
            tenant,
            serde_json::from_value(request).unwrap(),
            Access::ReadWrite,
        )
        .await;
    let response: serde_json::Value = serde_json::from_slice(&body.unwrap()).unwrap();
    assert_eq!(response["results"][0]["type"], "ok", "{response}");
    response["baton"].as_str().unwrap().to_owned()
}

/// The copies of the reads reach the standby all at once, and are more than it admits.
#[tokio::test(start_paused = true)]
async fn standby_that_refuses_a_read_does_not_fail_it_while_the_owner_is_only_slow() {
    let fixture = Fixture::start_large_cluster().await;
    let ids = fixture.get_owner_and_standby().await;
    let router = fixture.list_new_routers(&ids)[0];
    fixture.network.slow_ids.lock().insert(ids[0].clone());
    let reads = (0..1100).map(|_| execute_sql(router, &fixture.tenant, "SELECT * FROM item"));
    try_join_all(reads).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn standby_that_returns_from_a_partition_leaves_the_tenant_with_its_owner() {
    const DELAY: Duration = Duration::from_millis(2500);
    let fixture = Fixture::start_large_cluster().await;
    let [owner, standby] = fixture.get_owner_and_standby().await;
    // The owner may replace its standby by a new epoch. A stream ends only if it steps down.
    let node = fixture.get_node(&owner);
    let baton =
        execute_on_stream(node, &fixture.tenant, None, "CREATE TEMP TABLE marker (id)").await;
    let epoch = node
        .status
        .get_tenant_status(&fixture.tenant)
        .await
        .unwrap()
        .epoch;
    // What the standby sends to the store in the partition arrives after it.
    let store = fixture.network.stores.lock()[&standby].clone();
    store
        .config_mut(|config| (config.wait_get_per_call, config.wait_put_per_call) = (DELAY, DELAY));
    fixture.network.unresponsive_ids.lock().insert(standby);
    sleep(Duration::from_secs(4)).await;
    fixture.network.unresponsive_ids.lock().clear();
    store.config_mut(|config| *config = Default::default());
    sleep(SETTLING_TIME).await;
    execute_on_stream(
        node,
        &fixture.tenant,
        Some(baton),
        "INSERT INTO item SELECT count(*) FROM marker",
    )
    .await;
    let status = node
        .status
        .get_tenant_status(&fixture.tenant)
        .await
        .unwrap();
    assert_eq!(status.owner, Some(owner));
    assert!(
        status.epoch <= epoch + 2,
        "epoch {epoch} rose to {}",
        status.epoch
    );
}

#[tokio::test(start_paused = true)]
async fn drain_waits_for_peers_that_were_unresponsive_until_just_now() {
    let directory = tempfile::tempdir().unwrap();
    let (network, nodes) = start_cluster(directory.path(), 2).await;
    network.unresponsive_ids.lock().insert("1".to_owned());
    let error = nodes[0].servers.drain_node("0").await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidRequest);
    let end_partition = async {
        sleep(Duration::from_millis(200)).await;
        network.unresponsive_ids.lock().clear();
    };
    tokio::join!(nodes[0].servers.drain_node("0"), end_partition)
        .0
        .unwrap();
}

/// Starts three servers, and returns them with the owner and the standby of their tenant.
async fn start_group() -> (Fixture, [String; 2]) {
    let fixture = Fixture::start_servers(3).await;
    let ids = fixture.get_owner_and_standby().await;
    (fixture, ids)
}

#[tokio::test(start_paused = true)]
async fn deposed_owner_that_is_still_partitioned_leaves_the_tenant_to_its_successor() {
    const SQL: &str = "INSERT INTO item VALUES (1)";
    let (fixture, [owner_id, standby_id]) = start_group().await;
    let (owner, successor) = (fixture.get_node(&owner_id), fixture.get_node(&standby_id));
    fixture
        .network
        .unresponsive_ids
        .lock()
        .insert(owner_id.clone());
    execute_sql(successor, &fixture.tenant, SQL).await.unwrap();
    let write = execute_sql(owner, &fixture.tenant, SQL);
    let result = timeout(Duration::from_secs(3), write).await;
    assert!(result.is_err(), "the deposed owner retook: {result:?}");
}

/// The standby's seal arrives after one with which the owner changes its own group.
#[tokio::test(start_paused = true)]
async fn candidate_whose_seal_loses_to_a_group_change_tries_again_at_once() {
    const SQL: &str = "INSERT INTO item VALUES (1)";
    let (fixture, [owner_id, standby_id]) = start_group().await;
    let (owner, candidate) = (fixture.get_node(&owner_id), fixture.get_node(&standby_id));
    let store = fixture.network.stores.lock()[&standby_id].clone();
    let set_put_delay = |delay| store.config_mut(|config| config.wait_put_per_call = delay);
    set_put_delay(Duration::from_secs(2));
    fixture
        .network
        .unresponsive_ids
        .lock()
        .insert(owner_id.clone());
    let started_at = Instant::now();
    let change_group = async {
        sleep(Duration::from_secs(1)).await;
        let operation = Operation::SetDurability(Durability::Replicated);
        owner
            .tenants
            .run_operation(&fixture.tenant, operation)
            .await
            .unwrap();
        set_put_delay(Duration::ZERO);
    };
    let (result, ()) = tokio::join!(execute_sql(candidate, &fixture.tenant, SQL), change_group);
    result.unwrap();
    let delay = started_at.elapsed();
    assert!(delay < Duration::from_secs(3), "{delay:?}");
}

#[tokio::test(start_paused = true)]
async fn request_that_waits_for_a_live_owner_is_not_woken_by_its_pings() {
    let fixture = Fixture::start_large_cluster().await;
    let group = fixture.get_owner_and_standby().await;
    let delay = Duration::from_secs(2);
    fixture.network.stores.lock()[&group[0]].config_mut(|config| config.wait_put_per_call = delay);
    let router = fixture.list_new_routers(&group)[0];
    let write = execute_sql(router, &fixture.tenant, "INSERT INTO item VALUES (1)");
    let (mut write, mut poll_count) = (std::pin::pin!(write), 0);
    let (started_at, message_count) = (
        tokio::time::Instant::now(),
        fixture.network.messages.lock().len(),
    );
    let count_polls = std::future::poll_fn(|context| {
        poll_count += 1;
        write.as_mut().poll(context)
    });
    count_polls.await.unwrap();
    assert!(started_at.elapsed() >= delay);
    let messages = &fixture.network.messages.lock()[message_count..];
    let call_count = messages.iter().filter(|(id, _)| *id == group[0]).count();
    assert!(call_count >= 80, "the owner was called {call_count} times");
    assert!(
        poll_count <= 20,
        "the request was polled {poll_count} times"
    );
}

/// Copies would add the load of the whole tenant to a standby that lacks its pages.
#[tokio::test(start_paused = true)]
async fn reads_of_an_owner_that_stays_slow_are_not_copied_to_its_standby() {
    const SQL: &str = "SELECT count(*) AS row_count FROM item";
    const READ_COUNT: usize = 200;
    let fixture = Fixture::start_large_cluster().await;
    let ids = fixture.get_owner_and_standby().await;
    let router = fixture.list_new_routers(&ids)[0];
    fixture.network.slow_ids.lock().insert(ids[0].clone());
    for _ in 0..2 {
        fixture.network.messages.lock().clear();
        for _ in 0..READ_COUNT {
            execute_sql(router, &fixture.tenant, SQL).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
    }
    let copy_count = (fixture.network.messages.lock().iter())
        .filter(|(id, message)| *id == ids[1] && String::from_utf8_lossy(message).contains(SQL))
        .count();
    assert!(copy_count <= READ_COUNT / 20, "{copy_count} copies");

    fixture
        .network
        .unresponsive_ids
        .lock()
        .insert(ids[0].clone());
    let started_at = Instant::now();
    execute_sql(router, &fixture.tenant, SQL).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_millis(120));
}

#[tokio::test(start_paused = true)]
async fn request_that_ends_its_server_ends_three_at_most() {
    for (sql, expected_kind) in [
        ("SELECT 'fatal'", ErrorKind::Unavailable),
        (
            "INSERT INTO item VALUES ('fatal')",
            ErrorKind::OutcomeUnknown,
        ),
    ] {
        let fixture = Fixture::start_large_cluster().await;
        let ids = fixture.get_owner_and_standby().await;
        let router = fixture.list_new_routers(&ids)[0];
        let harmless_sql = "INSERT INTO item VALUES (1)";
        execute_sql(router, &fixture.tenant, harmless_sql)
            .await
            .unwrap();
        *fixture.network.fatal_text.lock() = Some("'fatal'");
        let result = execute_sql(router, &fixture.tenant, sql).await;
        assert_eq!(fixture.network.nodes.lock().len(), fixture.nodes.len() - 3);
        assert_eq!(result.unwrap_err().kind, expected_kind, "{sql}");
        execute_sql(router, &fixture.tenant, harmless_sql)
            .await
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn request_outlasts_the_loss_of_two_servers_that_have_it() {
    for sql in ["SELECT 'fatal'", "INSERT INTO item VALUES ('fatal')"] {
        let fixture = Fixture::start_large_cluster().await;
        let ids = fixture.get_owner_and_standby().await;
        let router = fixture.list_new_routers(&ids)[0];
        *fixture.network.fatal_text.lock() = Some("'fatal'");
        *fixture.network.min_node_count.lock() = fixture.nodes.len() - 2;
        execute_sql(router, &fixture.tenant, sql).await.unwrap();
        assert_eq!(fixture.network.nodes.lock().len(), fixture.nodes.len() - 2);
    }
}

#[tokio::test(start_paused = true)]
async fn read_that_leaves_state_counts_toward_the_limit_on_streams() {
    let fixture = Fixture::start_servers(1).await;
    let stmt = json!({"sql": "EXPLAIN CREATE TEMP TABLE scratch (id)"});
    let request = json!({"requests": [{"type": "execute", "stmt": stmt}]});
    for stream_count in 0..=256 {
        let request = serde_json::from_value(request.clone()).unwrap();
        let result = (fixture.nodes[0].execute(&fixture.tenant, request, Access::ReadOnly)).await;
        let expected = (stream_count == 256).then_some(ErrorKind::Overloaded);
        assert_eq!(result.err().map(|error| error.kind), expected);
    }
}

/// Commits a write whose response is too large for an idempotency record, and which the owner's replies take
/// `reply_delay` to deliver. Meanwhile `change` starts a new epoch. Returns the write's result.
async fn write_during_change(
    reply_delay: Duration,
    change: impl AsyncFnOnce(&Node, &TenantName, &str),
) -> Result<String, ErrorKind> {
    write_with_slow_group([reply_delay, Duration::ZERO], change).await
}

/// Like `write_during_change`, with the reply delays of the owner and of the other servers.
async fn write_with_slow_group(
    reply_delays: [Duration; 2],
    change: impl AsyncFnOnce(&Node, &TenantName, &str),
) -> Result<String, ErrorKind> {
    const SQL: &str = "INSERT INTO item VALUES (1) RETURNING hex(zeroblob(10000))";
    let fixture = Fixture::start_large_cluster().await;
    let ids = fixture.get_owner_and_standby().await;
    let router_id = fixture.find_router_id(&ids);
    let (router, tenant) = (fixture.get_node(&router_id), &fixture.tenant);
    let first_write = execute_sql(router, tenant, "DELETE FROM item");
    first_write.await.unwrap();
    for id in (0..fixture.nodes.len()).map(|index| index.to_string()) {
        fixture.delay_replies(&id, &router_id, reply_delays[usize::from(id != ids[0])]);
    }
    let started_at = Instant::now();
    let write = async {
        let result = execute_sql(router, tenant, SQL).await;
        let delay = started_at.elapsed();
        assert!(delay < Duration::from_secs(4), "{delay:?}");
        result.map_err(|error| error.kind)
    };
    let (result, ()) = tokio::join!(write, async {
        sleep(Duration::from_millis(20)).await;
        change(fixture.get_node(&ids[0]), tenant, &ids[0]).await;
    });
    let count = execute_sql(router, tenant, "SELECT count(*) + 100 FROM item").await;
    assert!(count.unwrap().contains("\"101\""));
    result
}

const SHORT_REPLY_DELAY: Duration = Duration::from_millis(200);

async fn drain_owner(owner: &Node, _: &TenantName, owner_id: &str) {
    owner.servers.drain_node(owner_id).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn large_response_of_a_slow_owner_survives_a_level_change() {
    let result = write_during_change(SHORT_REPLY_DELAY, async |owner, tenant, _| {
        let operation = Operation::SetDurability(Durability::Replicated);
        owner
            .tenants
            .run_operation(tenant, operation)
            .await
            .unwrap();
    });
    assert!(result.await.unwrap().contains(&"00".repeat(10000)));
}

#[tokio::test(start_paused = true)]
async fn large_response_of_a_slow_owner_survives_a_handover() {
    let result = write_during_change(SHORT_REPLY_DELAY, drain_owner).await;
    assert!(result.unwrap().contains(&"00".repeat(10000)));
}

#[tokio::test(start_paused = true)]
async fn wait_for_the_large_response_of_an_unresponsive_owner_is_bounded() {
    let result = write_during_change(Duration::from_secs(60), drain_owner).await;
    assert_eq!(result, Err(ErrorKind::OutcomeUnknown));
}

/// For some of these delays, the first attempt's response arrives while the retry is in flight.
#[tokio::test(start_paused = true)]
async fn late_response_may_precede_the_result_of_its_retry() {
    for delay_ms in (20..200).step_by(20) {
        let delays = [Duration::from_millis(300), Duration::from_millis(delay_ms)];
        let result = write_with_slow_group(delays, drain_owner).await;
        assert!(result.unwrap().contains(&"00".repeat(10000)));
    }
}

/// The first attempt changes nothing. A retry commits, and loses its response to a second handover.
#[tokio::test(start_paused = true)]
async fn late_response_of_one_attempt_never_hides_the_commit_of_another() {
    const SQL: &str = "UPDATE item SET body = 'changed' RETURNING hex(zeroblob(10000))";
    let fixture = Fixture::start_large_cluster().await;
    let ids = fixture.get_owner_and_standby().await;
    let (router_id, tenant) = (fixture.find_router_id(&ids), &fixture.tenant);
    let [owner, standby, router] = [&ids[0], &ids[1], &router_id].map(|id| fixture.get_node(id));
    let first_write = execute_sql(router, tenant, "DELETE FROM item");
    first_write.await.unwrap();
    fixture.delay_replies(&ids[0], &router_id, SHORT_REPLY_DELAY);
    fixture.delay_replies(&ids[1], &router_id, Duration::from_secs(60));
    let change_owner_twice = async {
        sleep(Duration::from_millis(1)).await;
        let insert = execute_sql(owner, tenant, "INSERT INTO item VALUES (1)");
        insert.await.unwrap();
        let select = || execute_sql(standby, tenant, "SELECT body FROM item");
        tokio::join!(drain_owner(owner, tenant, &ids[0]), async {
            while !select().await.unwrap().contains("changed") {
                sleep(Duration::from_millis(10)).await;
            }
            drain_owner(standby, tenant, &ids[1]).await;
        });
    };
    let run = async { tokio::join!(execute_sql(router, tenant, SQL), change_owner_twice).0 };
    let result = timeout(Duration::from_secs(30), run).await.unwrap();
    assert_eq!(result.unwrap_err().kind, ErrorKind::OutcomeUnknown);
}
