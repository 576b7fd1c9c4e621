//! Requests that are repeated under their keys, and transactions that continue on another server.

use std::time::{Duration, Instant};

use pagefill_client::relay::{RelayedStream, Sender};
use pagefill_client::{Connection, ErrorKind};
use pagefill_cluster::Baton;
use pagefill_hrana::{Batch, BatchStep, Stmt, StreamRequest};

use super::fault_proxy::{Fault, Proxy, Symptom};
use super::{Service, TENANT, list_values, query_value};

const INSERT: &str = "INSERT INTO t DEFAULT VALUES";
const COUNT_ROWS: &str = "SELECT count(*) FROM t";
const LOST_RESPONSE: Fault = Fault {
    is_forwarded: true,
    symptom: Symptom::ClosedSocket,
};

async fn run_statements(connection: &mut Connection, statements: &[&str]) {
    for sql in statements {
        (connection.execute(sql, ()).await).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
}

#[tokio::test]
async fn transaction_continues_with_its_settings_savepoints_and_counters() {
    for is_silent in [false, true] {
        let service = Service::start(3, &[]).await;
        let ([owner, ..], mut connection) = (service.wait_for_group().await, service.connect());
        let statements = [
            "PRAGMA case_sensitive_like = ON",
            "INSERT INTO t VALUES (7, 1)",
            "BEGIN",
            "SELECT 'a' LIKE 'A', last_insert_rowid()",
            "PRAGMA recursive_triggers = ON",
            "CREATE TEMP TABLE scratch AS SELECT 3 AS value",
            "INSERT INTO t (value) VALUES (2)",
            "SAVEPOINT a",
            "INSERT INTO t (value) VALUES (random())",
        ];
        run_statements(&mut connection, &statements).await;
        connection
            .execute("INSERT INTO t VALUES (7, 9)", ())
            .await
            .unwrap_err();
        if is_silent {
            owner.freeze()
        } else {
            owner.kill()
        }
        .unwrap();
        assert_eq!(
            query_value::<i64>(&mut connection, "SELECT last_insert_rowid()").await,
            9
        );
        let statements = [
            "ROLLBACK TO a",
            "INSERT INTO t (value) SELECT value FROM scratch",
            "COMMIT",
        ];
        run_statements(&mut connection, &statements).await;
        assert_eq!(list_values(&mut service.connect()).await, [1, 2, 3]);
        assert!(query_value::<bool>(&mut connection, "PRAGMA recursive_triggers").await);
        assert!(!query_value::<bool>(&mut connection, "SELECT 'a' LIKE 'A'").await);
    }
}

#[tokio::test]
async fn commit_that_finds_its_owner_lost_replays_the_transaction() {
    let service = Service::start(3, &[]).await;
    let ([owner, ..], mut connection) = (service.wait_for_group().await, service.connect());
    run_statements(&mut connection, &["BEGIN IMMEDIATE", COUNT_ROWS, INSERT]).await;
    owner.wipe().await.unwrap();
    connection.commit().await.unwrap();
    assert_eq!(
        query_value::<i64>(&mut service.connect(), COUNT_ROWS).await,
        1
    );
}

#[tokio::test]
async fn transaction_whose_replay_has_other_results_is_aborted() {
    // Each has seen something that is different after another connection's insert.
    for statements in [
        [COUNT_ROWS, "INSERT INTO t VALUES (50, 1)"],
        ["SELECT 1", "INSERT INTO t (value) VALUES (1)"],
        ["SELECT random()", "INSERT INTO t VALUES (50, 1)"],
        ["SELECT 1", "INSERT OR ROLLBACK INTO t VALUES (50, 2)"],
    ] {
        let service = Service::start(3, &["--transaction-idle-timeout", "5m"]).await;
        let ([owner, ..], mut connection) = (service.wait_for_group().await, service.connect());
        run_statements(&mut connection, &["BEGIN"]).await;
        run_statements(&mut connection, &statements).await;
        run_statements(&mut connection, &["INSERT INTO t VALUES (60, 6)"]).await;
        owner.kill().unwrap();
        let mut other = service.connect();
        run_statements(&mut other, &["INSERT INTO t (value) VALUES (2)"]).await;
        let error = connection.commit().await.unwrap_err();
        assert_eq!(
            (error.code(), error.is_retryable()),
            ("STREAM_EXPIRED", true),
            "{error}"
        );
        // The failed replay holds no lock, also before the rollback.
        run_statements(&mut other, &["INSERT INTO t (value) VALUES (3)"]).await;
        assert_eq!(list_values(&mut other).await, [2, 3], "{statements:?}");
    }
}

#[tokio::test]
async fn transaction_with_a_failed_commit_or_earlier_temporary_table_is_not_replayed() {
    let failed_commit =
        "BEGIN; PRAGMA defer_foreign_keys = ON; INSERT INTO child VALUES (1); COMMIT";
    let temporary_table = "CREATE TEMP TABLE child (id)";
    for script in [failed_commit, temporary_table] {
        let service = Service::start(3, &[]).await;
        let ([owner, ..], mut connection) = (service.wait_for_group().await, service.connect());
        run_statements(&mut connection, &["CREATE TABLE child (id REFERENCES t)"]).await;
        if connection.execute_script(script).await.is_ok() {
            run_statements(&mut connection, &["BEGIN", "INSERT INTO child VALUES (1)"]).await;
        }
        owner.kill().unwrap();
        // With this row, both transactions would commit in a replay.
        let mut other = service.connect();
        run_statements(&mut other, &[INSERT]).await;
        let error = connection.commit().await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::TransactionAborted, "{error}");
        assert_eq!(
            query_value::<i64>(&mut other, "SELECT count(*) FROM child").await,
            0
        );
    }
}

#[tokio::test]
async fn each_request_with_a_lost_response_is_applied_once() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().forwards_repeats = true;
    for symptom in [
        Symptom::ClosedSocket,
        Symptom::TruncatedBody,
        Symptom::Status(502),
    ] {
        for (sql, request_count) in [
            (INSERT, 4),
            ("BEGIN IMMEDIATE", 1),
            (INSERT, 1),
            ("COMMIT", 4),
        ] {
            proxy.inject_fault(
                Fault {
                    symptom,
                    ..LOST_RESPONSE
                },
                request_count,
            );
            run_statements(&mut connection, &[sql]).await;
        }
    }
    assert_eq!(query_value::<i64>(&mut connection, COUNT_ROWS).await, 6);
}

#[tokio::test]
async fn read_after_a_cancelled_write_keeps_a_late_copy_from_committing() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().forwards_repeats = true;
    let fault = Fault {
        is_forwarded: false,
        symptom: Symptom::Silence,
    };
    proxy.inject_fault(fault, 1);
    assert!((proxy.cancel_if_silent(connection.execute(INSERT, ())).await).is_none());
    assert_eq!(query_value::<i64>(&mut connection, COUNT_ROWS).await, 0);
    let late_copy = proxy.lock_state().withheld_request.take().unwrap();
    late_copy.send().await.unwrap();
    assert_eq!(query_value::<i64>(&mut connection, COUNT_ROWS).await, 0);
}

#[tokio::test]
async fn refusal_of_a_gateway_proves_nothing_about_a_write() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().forwards_repeats = true;
    for status in [400, 403, 408, 429] {
        let symptom = Symptom::Status(status);
        let fault = Fault {
            symptom,
            ..LOST_RESPONSE
        };
        proxy.inject_fault(fault, 1);
        run_statements(&mut connection, &[INSERT]).await;
    }
    assert_eq!(query_value::<i64>(&mut connection, COUNT_ROWS).await, 4);
}

#[tokio::test]
async fn read_of_another_client_settles_an_unknown_outcome() {
    let service = Service::start(1, &[]).await;
    let proxy = Proxy::start(service.cluster.servers[0].url()).await;
    let config = proxy
        .create_config(TENANT)
        .with_timeout(Duration::from_millis(500));
    let mut connection = service.client.connect(&config);
    proxy.lock_state().forwards_repeats = true;
    let fault = Fault {
        is_forwarded: false,
        symptom: Symptom::Silence,
    };
    proxy.inject_fault(fault, usize::MAX);
    let write = connection.execute(INSERT, ());
    tokio::pin!(write);
    assert!(proxy.cancel_if_silent(&mut write).await.is_none());
    let late_copy = proxy.lock_state().withheld_request.take().unwrap();
    assert_eq!(write.await.unwrap_err().code(), "OUTCOME_UNKNOWN");
    assert_eq!(
        query_value::<i64>(&mut service.connect(), COUNT_ROWS).await,
        0
    );
    late_copy.send().await.unwrap();
    assert_eq!(
        query_value::<i64>(&mut service.connect(), COUNT_ROWS).await,
        0
    );
}

#[tokio::test]
async fn unknown_outcome_is_reported_no_sooner_than_2_s_after_the_deadline() {
    const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
    let service = Service::start(1, &[]).await;
    let proxy = Proxy::start(service.cluster.servers[0].url()).await;
    let config = proxy.create_config(TENANT).with_timeout(REQUEST_TIMEOUT);
    let mut connection = service.client.connect(&config);
    proxy.lock_state().forwards_repeats = true;
    let create_fault = |symptom| Fault {
        is_forwarded: false,
        symptom,
    };
    proxy.inject_fault(create_fault(Symptom::Silence), usize::MAX);
    let started_at = Instant::now();
    let write = connection.execute(INSERT, ());
    tokio::pin!(write);
    assert!(proxy.cancel_if_silent(&mut write).await.is_none());
    // The settlement fails at once, while the first copy can still commit.
    proxy.inject_fault(create_fault(Symptom::Status(403)), usize::MAX);
    assert_eq!(write.await.unwrap_err().code(), "OUTCOME_UNKNOWN");
    let duration = started_at.elapsed();
    assert!(
        duration >= REQUEST_TIMEOUT + Duration::from_secs(2),
        "{duration:?}"
    );
}

#[tokio::test]
async fn transaction_is_not_replayed_after_a_restore_in_place() {
    let service = Service::start(1, &[]).await;
    let (admin, mut connection) = (service.cluster.servers[0].admin(), service.connect());
    let txid = admin.get_tenant(TENANT).await.unwrap().txid;
    run_statements(
        &mut connection,
        &["PRAGMA case_sensitive_like = ON", "BEGIN", COUNT_ROWS],
    )
    .await;
    let target = serde_json::json!({"txid": txid});
    admin.post_action(TENANT, "restore", &target).await.unwrap();
    let error = connection.execute(INSERT, ()).await.unwrap_err();
    assert_eq!(error.code(), "STREAM_EXPIRED", "{error}");
    connection.rollback().await;
    // The connection keeps its settings.
    run_statements(&mut connection, &[INSERT]).await;
    assert!(!query_value::<bool>(&mut connection, "SELECT 'a' LIKE 'A'").await);
    assert_eq!(query_value::<i64>(&mut connection, COUNT_ROWS).await, 1);
}

#[tokio::test]
async fn concurrent_reads_share_the_settlement_of_a_cancelled_write() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().forwards_repeats = true;
    let fault = Fault {
        is_forwarded: false,
        symptom: Symptom::Silence,
    };
    proxy.inject_fault(fault, 1);
    assert!((proxy.cancel_if_silent(connection.execute(INSERT, ())).await).is_none());
    let reads = (0..10).map(|_| async {
        let mut connection = service.client.connect(&proxy.create_config(TENANT));
        assert_eq!(query_value::<i64>(&mut connection, COUNT_ROWS).await, 0);
    });
    futures::future::join_all(reads).await;
    let requests = proxy.lock_state().requests.clone();
    let copies = requests.iter().filter(|body| body.contains(INSERT));
    assert_eq!(copies.count(), 2, "{requests:?}");
}

#[tokio::test]
async fn refusal_with_retry_after_is_repeated_within_a_limit() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().forwards_repeats = true;
    let fault = Fault {
        is_forwarded: false,
        symptom: Symptom::RetryAfter,
    };
    proxy.inject_fault(fault, 2);
    run_statements(&mut connection, &[INSERT]).await;
    proxy.inject_fault(fault, usize::MAX);
    for _ in 0..50 {
        assert_eq!(
            connection.execute(INSERT, ()).await.unwrap_err().code(),
            "OVERLOADED"
        );
    }
    // The budget has 100 retries.
    assert!(
        (100..=152).contains(&proxy.count_requests()),
        "{}",
        proxy.count_requests()
    );
}

#[tokio::test]
async fn pending_defer_foreign_keys_survives_a_failover_and_lasts_for_one_transaction() {
    const ORPHAN: &str = "INSERT INTO child VALUES (1)";
    let statements = [
        "PRAGMA defer_foreign_keys = ON",
        "BEGIN",
        ORPHAN,
        INSERT,
        "COMMIT",
        "BEGIN",
    ];
    for failover_index in [1, 3, 5] {
        let service = Service::start(3, &[]).await;
        let ([owner, ..], mut connection) = (service.wait_for_group().await, service.connect());
        run_statements(&mut connection, &["CREATE TABLE child (id REFERENCES t)"]).await;
        run_statements(&mut connection, &statements[..failover_index]).await;
        owner.kill().unwrap();
        run_statements(&mut connection, &statements[failover_index..]).await;
        let result = connection.execute("INSERT INTO child VALUES (2)", ()).await;
        assert_eq!(result.unwrap_err().kind(), ErrorKind::Constraint);
    }
}

#[tokio::test]
async fn rollback_loses_no_state_unless_a_temporary_table_was_committed() {
    for (script, expected) in [
        ("BEGIN; CREATE TEMP TABLE report (id)", None),
        (
            "BEGIN; CREATE TEMP TABLE report (id); COMMIT; BEGIN",
            Some(ErrorKind::StateLost),
        ),
        (
            "CREATE TEMP TABLE report (id); BEGIN; DROP TABLE report",
            Some(ErrorKind::StateLost),
        ),
    ] {
        let service = Service::start(3, &[]).await;
        let ([owner, ..], mut connection) = (service.wait_for_group().await, service.connect());
        connection.execute_script(script).await.unwrap();
        connection.rollback().await;
        owner.kill().unwrap();
        let result = connection.execute(COUNT_ROWS, ()).await;
        assert_eq!(result.err().map(|error| error.kind()), expected, "{script}");
    }
}

#[tokio::test]
async fn idle_relayed_transaction_is_replayed_before_a_cursor() {
    let service = Service::start(3, &["--transaction-idle-timeout", "60s"]).await;
    let ([owner, ..], config) = (
        service.wait_for_group().await,
        service.create_config(TENANT),
    );
    let mut stream = RelayedStream::new(&service.client, &config, None, Baton::has_transaction);
    let (sender, stmt) = (Sender::default(), Stmt::new(COUNT_ROWS, Vec::new()));
    let begin = vec![StreamRequest::Sequence(
        "BEGIN; INSERT INTO t DEFAULT VALUES".into(),
    )];
    stream.send_pipeline(begin, &sender).await.unwrap();
    owner.kill().unwrap();
    // After a shorter pause, any expired transaction is replayed.
    tokio::time::sleep(Duration::from_millis(600)).await;
    let steps = vec![BatchStep {
        condition: None,
        stmt,
    }];
    let response = stream.send_cursor(Batch { steps }, &sender).await.unwrap();
    let lines = String::from_utf8_lossy(&response.content);
    assert!(
        lines.contains(r#"[{"type":"integer","value":"1"}]"#),
        "{lines}"
    );
}
