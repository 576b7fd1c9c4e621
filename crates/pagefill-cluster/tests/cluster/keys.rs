//! Every copy of a request with an idempotency key has the same outcome. Time is virtual.

use std::{pin::pin, time::Duration};

use futures::{StreamExt, future::join_all};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use pagefill_cluster::{
    CopyKind::{First, Repeat, Settle},
    ErrorKind, IdempotencyKey, Operation,
};
use pagefill_format::{ArchivedKey, Durability, KeyArchive, envelope::Envelope};
use pagefill_sql::Access;
use pagefill_storage::RestoreTarget;
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    crashes::{Cluster, SETTLING_TIME},
    keyed::KeyedRequest,
    streams::Stream,
};

const LEVELS: [Durability; 2] = [Durability::Bucket, Durability::Replicated];
const INSERT: &str = "INSERT INTO item VALUES (random()) RETURNING body";
/// More commits than the log state has idempotency records.
const EVICTING_ROW_COUNT: usize = 2080;

async fn evict_records(cluster: &Cluster, index: usize) {
    join_all((0..16).map(|_| cluster.insert_rows(index, EVICTING_ROW_COUNT / 16))).await;
}

async fn run_operation(cluster: &Cluster, index: usize, operation: Operation) {
    let tenants = &cluster.get_node(index).tenants;
    (tenants.run_operation(&cluster.tenant, operation).await).unwrap();
}

/// Compacts the log, and replaces every server with one that has an empty disk.
async fn replace_servers(cluster: &mut Cluster) {
    run_operation(cluster, 0, Operation::Compact).await;
    let indexes = Vec::from_iter(0..cluster.processes.len());
    cluster.crash_servers(&indexes);
    for index in indexes {
        cluster.start_server(index, None).await;
    }
}

async fn list_archives(cluster: &Cluster) -> Vec<Path> {
    let objects: Vec<_> = cluster.network.bucket.list(None).collect().await;
    let keys = objects.into_iter().map(|object| object.unwrap().location);
    keys.filter(|key| key.as_ref().contains("/app/keys/"))
        .collect()
}

async fn read_archived_keys(cluster: &Cluster) -> Vec<ArchivedKey> {
    let mut keys = Vec::new();
    for path in list_archives(cluster).await {
        let object = cluster.network.bucket.get(&path).await.unwrap();
        let archive = KeyArchive::decode(&object.bytes().await.unwrap()).unwrap();
        keys.extend(archive.decode_keys().unwrap());
    }
    keys
}

#[tokio::test(start_paused = true)]
async fn recorded_responses_count_against_the_cpu_quota() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let request =
        KeyedRequest::new_opaque("INSERT INTO item VALUES (1) RETURNING hex(zeroblob(300000))");
    let response = request.send(&cluster, 0, First).await.unwrap();
    let tenants = &cluster.get_node(0).tenants;
    // The write version rises once every member is known.
    while (tenants
        .set_cpu_quota(&cluster.tenant, "1m".parse().ok())
        .await)
        .is_err()
    {
        sleep(Duration::from_secs(1)).await;
    }
    for _ in 0..2 {
        assert_eq!(
            request.send(&cluster, 0, Repeat).await.as_ref(),
            Ok(&response)
        );
        assert_eq!(
            request.send(&cluster, 0, Repeat).await.err(),
            Some(ErrorKind::Overloaded)
        );
        sleep(Duration::from_secs(2)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recorded_responses_do_not_get_the_commit_of_a_transaction_refused() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let request =
        KeyedRequest::new_opaque("INSERT INTO item VALUES (1) RETURNING hex(zeroblob(600000))");
    request.send(&cluster, 0, First).await.unwrap();
    let (tenants, quota) = (&cluster.get_node(0).tenants, "1m".parse().ok());
    while tenants.set_cpu_quota(&cluster.tenant, quota).await.is_err() {
        sleep(Duration::from_secs(1)).await;
    }
    let begin = KeyedRequest::new_opaque("BEGIN IMMEDIATE").in_stream(&Value::Null);
    let response = begin.send(&cluster, 0, First).await.unwrap();
    while request.send(&cluster, 0, Repeat).await.is_ok() {}
    let commit = KeyedRequest::new_opaque("COMMIT").in_stream(&response);
    let response = commit.send(&cluster, 0, First).await.unwrap();
    assert_eq!(response["results"][0]["type"], "ok");
}

#[tokio::test(start_paused = true)]
async fn concurrent_and_late_copies_get_one_response_across_a_failover() {
    let large_insert = "INSERT INTO item VALUES (1) RETURNING hex(randomblob(300000))";
    for (durability, sql) in LEVELS
        .into_iter()
        .flat_map(|level| [(level, INSERT), (level, large_insert)])
    {
        let cluster = Cluster::start(4, durability).await;
        let [owner, standby, _] = cluster.get_group(0).await;
        let requests = [
            KeyedRequest::new_opaque(sql),
            KeyedRequest::new_timed(&cluster, 0, sql),
        ];
        let mut responses = Vec::new();
        for request in &requests {
            let copies = join_all((0..4).map(|index| request.send(&cluster, index, Repeat))).await;
            assert!(copies[0].is_ok() && copies.iter().all(|copy| *copy == copies[0]));
            responses.push(copies[0].clone());
        }
        cluster.crash_servers(&[owner]);
        for (request, expected) in requests.iter().zip(responses) {
            assert_eq!(request.send(&cluster, standby, First).await, expected);
        }
        assert_eq!(cluster.count_rows(standby).await.unwrap(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn key_with_another_body_is_refused() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let request = KeyedRequest::new_opaque(INSERT);
    request.send(&cluster, 0, First).await.unwrap();
    for sql in ["INSERT INTO item VALUES (2)", "SELECT 1"] {
        let other = KeyedRequest {
            key: request.key.clone(),
            ..KeyedRequest::new_opaque(sql)
        };
        assert_eq!(
            other.send(&cluster, 1, First).await,
            Err(ErrorKind::KeyReused)
        );
    }
    assert_eq!(cluster.count_rows(0).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn opaque_key_outlasts_a_busy_tenant_and_all_servers_and_then_expires() {
    let mut cluster = Cluster::start(3, Durability::Bucket).await;
    // Together they exceed the responses that a server keeps in memory.
    let large_insert = "INSERT INTO item VALUES (1) RETURNING hex(randomblob(2500000))";
    let requests = [INSERT, large_insert, large_insert].map(KeyedRequest::new_opaque);
    let responses = join_all(
        requests
            .iter()
            .map(|request| request.send(&cluster, 0, First)),
    )
    .await;
    evict_records(&cluster, 0).await;
    replace_servers(&mut cluster).await;
    sleep(Duration::from_secs(200)).await;
    for (request, expected) in requests.iter().zip(responses) {
        assert!(expected.is_ok() && request.send(&cluster, 1, First).await == expected);
    }
    assert_eq!(
        cluster.count_rows(0).await.unwrap(),
        3 + EVICTING_ROW_COUNT as u64
    );
    run_operation(&cluster, 0, Operation::Gc).await;
    assert_ne!(list_archives(&cluster).await.len(), 0);
    sleep(Duration::from_secs(500)).await;
    run_operation(&cluster, 0, Operation::Gc).await;
    assert_eq!(list_archives(&cluster).await.len(), 0);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Discontinuity {
    Recreation,
    Purge,
    Undeletion,
    Restore,
    /// The new servers know the keys only from the manifest and the archives.
    RestoreAndRestart,
}

#[tokio::test(start_paused = true)]
async fn key_from_before_a_deletion_or_restore_has_an_unknown_outcome_and_never_runs() {
    use Discontinuity::*;
    for discontinuity in [Recreation, Purge, Undeletion, Restore, RestoreAndRestart] {
        let mut cluster = Cluster::start(3, Durability::Bucket).await;
        let (tenants, tenant) = (&cluster.get_node(0).tenants, &cluster.tenant);
        let empty_txid = cluster.get_status(0).await.txid;
        sleep(SETTLING_TIME).await;
        let archived = KeyedRequest::new_opaque(INSERT);
        archived.send(&cluster, 0, First).await.unwrap();
        run_operation(&cluster, 0, Operation::Compact).await;
        let (opaque, timed) = (
            KeyedRequest::new_opaque(INSERT),
            KeyedRequest::new_timed(&cluster, 0, INSERT),
        );
        for request in [&opaque, &timed] {
            request.send(&cluster, 0, First).await.unwrap();
        }
        // It changes nothing, so the tenant's timestamp precedes it.
        sleep(SETTLING_TIME).await;
        let mut unpositioned = KeyedRequest::new_timed(&cluster, 0, "DELETE FROM item WHERE 0");
        unpositioned.origin.as_mut().unwrap().position = None;
        unpositioned.send(&cluster, 0, Repeat).await.unwrap();
        if matches!(discontinuity, Restore | RestoreAndRestart) {
            let target = RestoreTarget::Txid(empty_txid);
            tenants.restore_tenant(tenant, target).await.unwrap();
        } else {
            tenants.delete_tenant(tenant).await.unwrap();
        }
        if discontinuity == Purge {
            tenants.purge_tenant(tenant).await.unwrap();
        }
        match discontinuity {
            Recreation | Purge => cluster.create_tenant(Durability::Bucket).await,
            Undeletion => _ = tenants.undelete_tenant(tenant, None).await.unwrap(),
            Restore => {}
            RestoreAndRestart => {
                run_operation(&cluster, 0, Operation::Compact).await;
                replace_servers(&mut cluster).await;
            }
        }
        for (index, request) in [archived, opaque, timed, unpositioned].iter().enumerate() {
            let result = request.send(&cluster, 1, Repeat).await;
            assert!(
                matches!(result, Err(ErrorKind::KeyObsolete | ErrorKind::KeyRefused)),
                "{discontinuity:?}, request {index}: {result:?}"
            );
        }
        let row_count = if discontinuity == Undeletion { 3 } else { 0 };
        assert_eq!(cluster.count_rows(0).await.unwrap(), row_count);
        for request in [
            KeyedRequest::new_opaque(INSERT),
            KeyedRequest::new_timed(&cluster, 1, INSERT),
        ] {
            let response = request.send(&cluster, 1, First).await.unwrap();
            assert_eq!(request.send(&cluster, 2, Repeat).await, Ok(response));
        }
        assert_eq!(cluster.count_rows(0).await.unwrap(), row_count + 2);
    }
}

#[tokio::test(start_paused = true)]
async fn purge_erases_the_responses_of_keys_and_a_later_sweep_deletes_the_keys() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let (tenants, tenant) = (&cluster.get_node(0).tenants, &cluster.tenant);
    let request = KeyedRequest::new_opaque(INSERT);
    request.send(&cluster, 0, First).await.unwrap();
    run_operation(&cluster, 0, Operation::Compact).await;
    assert!(read_archived_keys(&cluster).await[0].response.is_some());
    tenants.delete_tenant(tenant).await.unwrap();
    tenants.purge_tenant(tenant).await.unwrap();
    assert_eq!(read_archived_keys(&cluster).await[0].response, None);
    sleep(Duration::from_secs(1500)).await;
    assert_eq!(read_archived_keys(&cluster).await, []);
}

#[tokio::test(start_paused = true)]
async fn old_timed_key_is_found_in_the_log_and_a_key_from_the_future_never_runs() {
    let mut cluster = Cluster::start(3, Durability::Bucket).await;
    let [old_request, unsent_request, settled_request] =
        [(); 3].map(|()| KeyedRequest::new_timed(&cluster, 0, INSERT));
    let expected = old_request.send(&cluster, 0, First).await.unwrap();
    evict_records(&cluster, 0).await;
    replace_servers(&mut cluster).await;
    let mut future_request = KeyedRequest::new_timed(&cluster, 0, INSERT);
    future_request.origin.as_mut().unwrap().time_ms += 60_000;
    for (request, kind, expected) in [
        (&future_request, Repeat, Err(ErrorKind::KeyRefused)),
        (&old_request, Repeat, Ok(expected)),
        (&settled_request, Settle, Err(ErrorKind::NotApplied)),
    ] {
        assert_eq!(request.send(&cluster, 0, kind).await, expected);
    }
    unsent_request.send(&cluster, 0, Repeat).await.unwrap();
    // A new position decides a key whose time cannot.
    let mut request = KeyedRequest::new_timed(&cluster, 0, INSERT);
    request.origin.as_mut().unwrap().time_ms = 0;
    request.send(&cluster, 0, First).await.unwrap();
    assert_eq!(
        cluster.count_rows(0).await.unwrap(),
        3 + EVICTING_ROW_COUNT as u64
    );
}

#[tokio::test(start_paused = true)]
async fn timed_key_from_before_the_retained_log_never_runs_again() {
    let mut cluster = Cluster::start(3, Durability::Bucket).await;
    let settings = &cluster.get_node(0).settings;
    settings.set_retention(Duration::ZERO).await.unwrap();
    let request = KeyedRequest::new_timed(&cluster, 0, INSERT);
    request.send(&cluster, 0, First).await.unwrap();
    evict_records(&cluster, 0).await;
    for operation in [Operation::Compact, Operation::Gc, Operation::Gc] {
        sleep(SETTLING_TIME).await;
        run_operation(&cluster, 0, operation).await;
    }
    replace_servers(&mut cluster).await;
    for kind in [Repeat, Settle] {
        let error_kind = request.send(&cluster, 0, kind).await.unwrap_err();
        assert_eq!(error_kind, ErrorKind::KeyRefused);
    }
    assert_eq!(
        cluster.count_rows(0).await.unwrap(),
        1 + EVICTING_ROW_COUNT as u64
    );
}

#[tokio::test(start_paused = true)]
async fn search_for_a_timed_key_continues_before_a_restore_in_place() {
    let mut cluster = Cluster::start(3, Durability::Bucket).await;
    let request = KeyedRequest::new_timed(&cluster, 0, INSERT);
    request.send(&cluster, 0, First).await.unwrap();
    evict_records(&cluster, 0).await;
    let target = RestoreTarget::Txid(cluster.get_status(0).await.txid);
    let tenants = &cluster.get_node(0).tenants;
    (tenants.restore_tenant(&cluster.tenant, target).await).unwrap();
    replace_servers(&mut cluster).await;
    let result = request.send(&cluster, 0, Repeat).await;
    assert_eq!(result, Err(ErrorKind::KeyObsolete));
}

#[tokio::test(start_paused = true)]
async fn response_of_a_timed_key_is_found_after_compaction_and_the_loss_of_all_servers() {
    let mut cluster = Cluster::start(3, Durability::Bucket).await;
    let request = KeyedRequest::new_timed(&cluster, 0, INSERT);
    let expected = request.send(&cluster, 0, First).await.unwrap();
    cluster.insert_rows(0, 40).await;
    replace_servers(&mut cluster).await;
    assert_eq!(request.send(&cluster, 0, Repeat).await, Ok(expected));
}

#[tokio::test(start_paused = true)]
async fn outcome_without_a_commit_binds_a_late_copy_on_the_next_owner() {
    let copy_rows = "INSERT INTO item SELECT 2 FROM item";
    for (durability, kind) in LEVELS
        .into_iter()
        .flat_map(|level| [(level, Repeat), (level, Settle)])
    {
        let cluster = Cluster::start(4, durability).await;
        let [owner, standby, _] = cluster.get_group(0).await;
        let request = KeyedRequest::new_timed(&cluster, 0, copy_rows);
        let expected = request.send(&cluster, owner, kind).await;
        assert_eq!(
            expected.as_ref().err(),
            (kind == Settle).then_some(&ErrorKind::NotApplied)
        );
        cluster.crash_servers(&[owner]);
        cluster.insert_rows(standby, 1).await;
        assert_eq!(request.send(&cluster, standby, First).await, expected);
        assert_eq!(cluster.count_rows(standby).await.unwrap(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn request_of_a_stream_runs_once_through_any_server() {
    let cluster = Cluster::start(4, Durability::Bucket).await;
    let mut response = Value::Null;
    for sql in ["BEGIN IMMEDIATE", INSERT, INSERT, "COMMIT"] {
        let request = KeyedRequest::new_timed(&cluster, 0, sql).in_stream(&response);
        response = request.send(&cluster, 0, First).await.unwrap();
        for index in 0..4 {
            assert_eq!(
                request.send(&cluster, index, Repeat).await.unwrap(),
                response
            );
        }
    }
    assert_eq!(cluster.count_rows(0).await.unwrap(), 2);
}

#[tokio::test(start_paused = true)]
async fn commit_on_a_lost_stream_is_settled_by_its_key() {
    for (durability, is_delivered) in LEVELS
        .into_iter()
        .flat_map(|level| [(level, true), (level, false)])
    {
        let cluster = Cluster::start(4, durability).await;
        let [owner, standby, _] = cluster.get_group(0).await;
        let mut response = Value::Null;
        for sql in ["BEGIN", INSERT] {
            let request = KeyedRequest::new_timed(&cluster, owner, sql).in_stream(&response);
            response = request.send(&cluster, owner, First).await.unwrap();
        }
        let commit = KeyedRequest::new_timed(&cluster, owner, "COMMIT").in_stream(&response);
        let expected = match is_delivered {
            true => commit.send(&cluster, owner, First).await,
            false => Err(ErrorKind::StreamExpired),
        };
        cluster.crash_servers(&[owner]);
        assert_eq!(commit.send(&cluster, standby, Repeat).await, expected);
        assert_eq!(
            cluster.count_rows(standby).await.unwrap(),
            u64::from(is_delivered)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn settlement_releases_the_write_lock_and_fences_a_late_commit() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    for is_opening_settled in [true, false] {
        let begin = KeyedRequest::new_timed(&cluster, 0, "BEGIN IMMEDIATE").in_stream(&Value::Null);
        let response = begin.send(&cluster, 0, First).await.unwrap();
        let commit = KeyedRequest::new_timed(&cluster, 0, "COMMIT").in_stream(&response);
        let (settled, expected) = match is_opening_settled {
            true => (&begin, ErrorKind::StreamExpired),
            false => (&commit, ErrorKind::NotApplied),
        };
        let started_at = Instant::now();
        assert_eq!(
            settled.send(&cluster, 1, Settle).await,
            Err(ErrorKind::NotApplied)
        );
        cluster.insert_rows(2, 1).await;
        assert!(started_at.elapsed() < Duration::from_millis(100));
        assert_eq!(commit.send(&cluster, 0, First).await, Err(expected));
    }
}

/// Bug 408.
#[tokio::test(start_paused = true)]
async fn settlement_keeps_a_stream_outside_a_transaction() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let create_request =
        |sql, response: &Value| KeyedRequest::new_timed(&cluster, 0, sql).in_stream(response);
    let create_table = create_request("CREATE TEMP TABLE selection (id)", &Value::Null);
    let response = create_table.send(&cluster, 0, First).await.unwrap();
    let cancelled = create_request("SELECT 1", &response);
    // The late copy must not use up the baton.
    for kind in [Settle, First] {
        let result = cancelled.send(&cluster, 1, kind).await;
        assert_eq!(result, Err(ErrorKind::NotApplied));
    }
    let query = create_request("SELECT * FROM selection", &response);
    let response = query.send(&cluster, 0, First).await.unwrap();
    assert_eq!(response["results"][0]["type"], "ok", "{response}");
}

#[tokio::test(start_paused = true)]
async fn settlement_of_an_answered_query_restores_only_its_own_baton() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let create_request =
        |sql, response: &Value| KeyedRequest::new_timed(&cluster, 0, sql).in_stream(response);
    let create_table = create_request("CREATE TEMP TABLE selection (id)", &Value::Null);
    let response = create_table.send(&cluster, 0, First).await.unwrap();
    // The second delay exceeds the key table's retention.
    let queries = [0, 20].map(|delay| (create_request("SELECT 1", &response), delay));
    for (query, delay) in &queries {
        query.send(&cluster, 0, First).await.unwrap();
        sleep(Duration::from_secs(*delay)).await;
        assert_eq!(
            query.send(&cluster, 1, Settle).await,
            Err(ErrorKind::NotApplied)
        );
    }
    let query = create_request("SELECT * FROM selection", &response);
    let response = query.send(&cluster, 0, First).await.unwrap();
    // A late settlement of another request leaves the new baton valid.
    queries[1].0.send(&cluster, 1, Settle).await.unwrap_err();
    let query = create_request("SELECT * FROM selection", &response);
    let response = query.send(&cluster, 0, First).await.unwrap();
    assert_eq!(response["results"][0]["type"], "ok", "{response}");
}

const ENDLESS_QUERY: &str =
    "WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";

#[tokio::test(flavor = "multi_thread")]
async fn copy_that_its_settlement_stops_before_a_commit_is_not_applied() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let mut request = KeyedRequest::new_timed(&cluster, 0, INSERT);
    let query = serde_json::json!({"type": "execute", "stmt": {"sql": ENDLESS_QUERY}});
    (request.body["requests"].as_array_mut().unwrap()).insert(0, query);
    let settle = async {
        sleep(Duration::from_millis(500)).await;
        request.send(&cluster, 0, Settle).await
    };
    let (first, settlement) = tokio::join!(request.send(&cluster, 0, First), settle);
    assert!(first.is_err(), "{first:?}");
    assert_eq!(settlement, Err(ErrorKind::NotApplied));
    assert_eq!(cluster.count_rows(0).await.unwrap(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn settlement_stops_the_statements_after_a_commit() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    let mut request = KeyedRequest::new_timed(&cluster, 0, INSERT);
    let query = serde_json::json!({"type": "execute", "stmt": {"sql": ENDLESS_QUERY}});
    (request.body["requests"].as_array_mut().unwrap()).insert(1, query);
    let settle = async {
        sleep(Duration::from_millis(500)).await;
        request.send(&cluster, 0, Settle).await
    };
    let (_, settlement) = tokio::join!(request.send(&cluster, 0, First), settle);
    // On a slow machine, the settlement can precede the copy's commit.
    match &settlement {
        Ok(response) => {
            let message = response["results"][1]["error"]["message"].as_str().unwrap();
            assert!(message.contains("was cancelled"), "{response}");
        }
        Err(kind) => assert_eq!(*kind, ErrorKind::NotApplied),
    }
    assert_eq!(
        cluster.count_rows(0).await.unwrap(),
        u64::from(settlement.is_ok())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_with_other_keys_do_not_postpone_a_settlement() {
    let cluster = Cluster::start(1, Durability::Bucket).await;
    // A read transaction needs no write lock, and each of its requests locks a key.
    let begin = KeyedRequest::new_timed(&cluster, 0, "BEGIN").in_stream(&Value::Null);
    let mut response = begin.send(&cluster, 0, First).await.unwrap();
    let sql = format!("CREATE TABLE endless AS {ENDLESS_QUERY}");
    let request = KeyedRequest::new_timed(&cluster, 0, &sql);
    let (mut read_count, mut copy) = (0, pin!(request.send(&cluster, 0, First)));
    _ = timeout(Duration::from_millis(300), &mut copy).await;
    let send_reads = async {
        while read_count < 200 {
            let read = KeyedRequest::new_timed(&cluster, 0, "SELECT 1").in_stream(&response);
            response = read.send(&cluster, 0, First).await.unwrap();
            read_count += 1;
            sleep(Duration::from_millis(50)).await;
        }
    };
    let settle = async { tokio::join!(copy, request.send(&cluster, 0, Settle)).1 };
    tokio::select! {
        settlement = settle => assert_eq!(settlement.err(), Some(ErrorKind::NotApplied)),
        () = send_reads => panic!("the settlement has outlasted {read_count} reads"),
    }
}

#[tokio::test(start_paused = true)]
async fn exit_of_a_router_ends_its_timed_write_and_a_repetition_applies_it_once() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    let mut request = KeyedRequest::new_timed(&cluster, owner, INSERT);
    request.deadline_ms = request.origin.map(|origin| origin.time_ms + 60_000);
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let end_writes = async {
        sleep(Duration::from_millis(500)).await;
        cluster.get_node(standby).end_keyed_requests();
    };
    let (result, ()) = tokio::join!(request.send(&cluster, standby, First), end_writes);
    assert_eq!(result.err(), Some(ErrorKind::OutcomeUnknown));
    stream.execute(&["ROLLBACK"]).await.unwrap();
    request.send(&cluster, witness, Repeat).await.unwrap();
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn exit_of_a_router_withdraws_a_waiting_write_whose_key_has_no_deadline() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    let request = KeyedRequest::new_opaque(INSERT);
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let end_requests = async {
        sleep(Duration::from_millis(500)).await;
        cluster.get_node(standby).end_keyed_requests();
    };
    let (result, ()) = tokio::join!(request.send(&cluster, standby, First), end_requests);
    assert_eq!(result.err(), Some(ErrorKind::OutcomeUnknown));
    stream.execute(&["ROLLBACK"]).await.unwrap();
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 0);
    request.send(&cluster, witness, Repeat).await.unwrap();
    assert_eq!(cluster.count_rows(owner).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn peers_confirm_reads_while_the_owner_runs_timed_writes() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    // The first one withdraws the notice that never expires.
    for sql in [INSERT, "DELETE FROM item WHERE body = 0"] {
        sleep(SETTLING_TIME).await;
        let request = KeyedRequest::new_timed(&cluster, owner, sql);
        request.send(&cluster, owner, First).await.unwrap();
    }
    cluster.crash_servers(&[owner]);
    let started_at = Instant::now();
    assert_eq!(cluster.count_rows(standby).await.unwrap(), 1);
    // A takeover takes 45 ms.
    assert!(started_at.elapsed() < Duration::from_millis(30));
}

#[tokio::test(start_paused = true)]
async fn peers_confirm_reads_long_after_a_timed_write() {
    for idle_seconds in [20, 29, 100] {
        let cluster = Cluster::start(3, Durability::Bucket).await;
        let [owner, standby, _] = cluster.get_group(0).await;
        let request = KeyedRequest::new_timed(&cluster, owner, INSERT);
        request.send(&cluster, owner, First).await.unwrap();
        sleep(Duration::from_secs(idle_seconds)).await;
        cluster.crash_servers(&[owner]);
        let started_at = Instant::now();
        assert_eq!(cluster.count_rows(standby).await.unwrap(), 1);
        assert!(
            started_at.elapsed() < Duration::from_millis(30),
            "{idle_seconds}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn running_write_commits_until_its_renewed_deadline() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, witness] = cluster.get_group(0).await;
    for (renewed_ms, expected) in [(2000, Err(ErrorKind::KeyRefused)), (4000, Ok(()))] {
        let mut request = KeyedRequest::new_timed(&cluster, owner, INSERT);
        let time_ms = request.origin.unwrap().time_ms;
        request.deadline_ms = Some(time_ms + 1000);
        let key = IdempotencyKey::new(request.key.as_bytes(), b"", Access::ReadWrite, None);
        let renew_key =
            || (cluster.get_node(witness)).renew_key(&cluster.tenant, key, time_ms + renewed_ms);
        let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
        stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
        renew_key().await.unwrap_err();
        let release_lock = async {
            sleep(Duration::from_millis(500)).await;
            renew_key().await.unwrap();
            sleep(Duration::from_millis(2500)).await;
            stream.execute(&["ROLLBACK"]).await.unwrap();
        };
        let (result, ()) = tokio::join!(request.send(&cluster, standby, First), release_lock);
        assert_eq!(result.map(drop), expected);
    }
    assert_eq!(cluster.count_rows(standby).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn timed_write_does_not_commit_after_its_deadline() {
    let cluster = Cluster::start(3, Durability::Bucket).await;
    let [owner, standby, _] = cluster.get_group(0).await;
    let create_request = || {
        let mut request = KeyedRequest::new_timed(&cluster, owner, INSERT);
        request.deadline_ms = request.origin.map(|origin| origin.time_ms + 1000);
        request
    };
    let (waiting_request, late_request) = (create_request(), create_request());
    let mut stream = Stream::new(cluster.get_node(owner), &cluster.tenant);
    stream.execute(&["BEGIN IMMEDIATE"]).await.unwrap();
    let release_lock = async {
        sleep(Duration::from_secs(3)).await;
        assert_eq!(cluster.count_rows(standby).await.unwrap(), 0);
        stream.execute(&["ROLLBACK"]).await.unwrap();
    };
    let (result, ()) = tokio::join!(waiting_request.send(&cluster, standby, First), release_lock);
    assert_eq!(result, Err(ErrorKind::KeyRefused));
    let result = late_request.send(&cluster, standby, First).await;
    assert_eq!(result, Err(ErrorKind::KeyRefused));
    assert_eq!(cluster.count_rows(standby).await.unwrap(), 0);
}

/// Loses the member at `role_index`, and settles keys on a survivor before, during and after its slow seal.
async fn check_settlements_during_seal(role_index: usize) {
    for (durability, row_count) in LEVELS
        .into_iter()
        .flat_map(|level| [(level, 1), (level, 0)])
    {
        let cluster = &Cluster::start(4, durability).await;
        let group = cluster.get_group(0).await;
        let index = group[usize::from(role_index == 0)];
        cluster.set_put_delay(index, Duration::from_secs(2));
        cluster.crash_servers(&[group[role_index]]);
        // It makes a successor run writes before its seal has won, and adds no entry to that seal.
        let empty_write = KeyedRequest::new_timed(cluster, index, "DELETE FROM item WHERE 0");
        let settle_key = async |delay_seconds| {
            sleep(Duration::from_secs(delay_seconds)).await;
            let request = KeyedRequest::new_timed(cluster, index, INSERT);
            // The later copy would run if the record of the settlement had been dropped.
            for kind in [Settle, First] {
                assert_eq!(
                    request.send(cluster, index, kind).await,
                    Err(ErrorKind::NotApplied),
                    "{durability:?}, {row_count} rows, {kind:?} after {delay_seconds} s"
                );
            }
        };
        // A later commit would make a dropped record seem durable.
        let insert_rows = async {
            sleep(Duration::from_secs(11)).await;
            cluster.insert_rows(index, row_count).await;
        };
        let (result, ..) = tokio::join!(
            empty_write.send(cluster, index, First),
            join_all((1..=10).map(settle_key)),
            insert_rows
        );
        result.unwrap();
        assert_ne!(cluster.get_group(index).await, group);
        assert_eq!(cluster.count_rows(index).await.unwrap(), row_count as u64);
    }
}

#[tokio::test(start_paused = true)]
async fn settlement_during_a_takeover_is_stored_in_the_next_epoch() {
    check_settlements_during_seal(0).await;
}

#[tokio::test(start_paused = true)]
async fn settlement_during_a_change_of_group_is_stored_in_the_next_epoch() {
    check_settlements_during_seal(1).await;
}
