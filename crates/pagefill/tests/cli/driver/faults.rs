//! Lost requests and responses, at each step of a transaction.

use std::time::Duration;

use futures::future::join_all;
use pagefill_client::{Client, Config, Connection, ErrorKind, Result};
use pagefill_testkit::wait_until;

use super::fault_proxy::{Fault, Proxy, Symptom};
use super::{Service, TENANT, execute_with_retries, list_values, query_value};
use crate::fixture::TIMEOUT;

const INSERTS: [&str; 3] = [
    "INSERT INTO t (value) VALUES (1)",
    "INSERT INTO t (value) VALUES (2)",
    "INSERT INTO t (value) VALUES (3)",
];
const LOST_REQUEST: Fault = Fault {
    is_forwarded: false,
    symptom: Symptom::ClosedSocket,
};
const LOST_RESPONSE: Fault = Fault {
    is_forwarded: true,
    symptom: Symptom::ClosedSocket,
};

fn list_faults() -> Vec<Fault> {
    use Symptom::{ClosedSocket, Overloaded, Silence, Status, TruncatedBody};
    let symptoms = [
        ClosedSocket,
        TruncatedBody,
        Status(502),
        Status(503),
        Silence,
    ];
    let cases = symptoms.map(|symptom| [(false, symptom), (true, symptom)]);
    (cases.into_iter().flatten().chain([(false, Overloaded)]))
        .map(|(is_forwarded, symptom)| Fault {
            is_forwarded,
            symptom,
        })
        .collect()
}

/// Runs a statement, or a script if `sql` has several. Returns `None` if the call was cancelled.
async fn run_step(proxy: &Proxy, connection: &mut Connection, sql: &str) -> Option<Result<()>> {
    let call = async {
        match sql.contains(';') {
            true => connection.execute_script(sql).await,
            false => connection.execute(sql, ()).await.map(drop),
        }
    };
    proxy.cancel_if_silent(call).await
}

/// Runs `steps`, a transaction of [`INSERTS`], as a program that ignores their errors would.
/// `fault` affects `request_count` requests from step `fault_index` on, up to the final rollback.
async fn check_transaction(
    service: &Service,
    tenant: String,
    steps: &[&str],
    (fault_index, fault, request_count): (usize, Fault, usize),
) {
    let mut observer = service.create_tenant(&tenant).await;
    let (proxy, mut connection) = service.connect_through_proxy(&tenant).await;
    let mut results = Vec::new();
    for (index, sql) in steps.iter().enumerate() {
        if index == fault_index {
            proxy.inject_fault(fault, request_count);
        }
        results.push(run_step(&proxy, &mut connection, sql).await);
        if !connection.is_in_transaction() && index == 0 {
            // The failure of a lone BEGIN leaves no transaction, as in SQLite.
            assert!(!sql.contains("INSERT") && !matches!(results[0], Some(Ok(()))));
            break;
        }
    }
    proxy.cancel_if_silent(connection.rollback()).await;
    proxy.remove_fault();
    let context = format!("{steps:?}, {fault:?} x {request_count} at {fault_index}: {results:?}");
    assert!(!connection.is_in_transaction(), "{context}");
    execute_with_retries(&mut connection, "INSERT INTO t (value) VALUES (9)").await;

    let is_commit_affected = fault_index == steps.len() - 1;
    let expected = match results.last().unwrap() {
        Some(Ok(())) => true,
        Some(Err(error)) => {
            let is_unknown = is_commit_affected && fault.symptom != Symptom::Overloaded;
            assert_eq!(
                error.kind() == ErrorKind::OutcomeUnknown,
                is_unknown,
                "{context}"
            );
            assert_eq!(error.is_retryable(), !is_unknown, "{context}");
            is_commit_affected && fault.is_forwarded
        }
        None => is_commit_affected && fault.is_forwarded,
    };
    let expected_values: &[i64] = if expected { &[1, 2, 3, 9] } else { &[9] };
    assert_eq!(
        list_values(&mut observer).await,
        expected_values,
        "{context}"
    );
}

async fn check_each_fault(steps: &[&str]) {
    // The setup of each case must outlast the others' load, and its abandoned transaction expire.
    let service = Service::start(1, &["--transaction-idle-timeout", "15s"]).await;
    let mut cases = Vec::new();
    for fault_index in 0..steps.len() {
        for fault in list_faults() {
            // A first attempt fails; every attempt of one call fails; the outage lasts.
            cases.extend([1, 2, usize::MAX].map(|count| (fault_index, fault, count)));
        }
    }
    let check_case =
        |(index, case)| check_transaction(&service, format!("case-{index}"), steps, case);
    join_all(cases.into_iter().enumerate().map(check_case)).await;
}

#[tokio::test]
async fn deferred_transaction_is_atomic_under_each_fault() {
    check_each_fault(&["BEGIN", INSERTS[0], INSERTS[1], INSERTS[2], "COMMIT"]).await;
}

#[tokio::test]
async fn immediate_transaction_is_atomic_under_each_fault() {
    let script = format!("{}; {}", INSERTS[1], INSERTS[2]);
    check_each_fault(&["BEGIN IMMEDIATE", INSERTS[0], &script, "END"]).await;
}

#[tokio::test]
async fn savepoint_of_a_script_is_atomic_under_each_fault() {
    let script = format!("SAVEPOINT a; {}", INSERTS[0]);
    check_each_fault(&[&script, INSERTS[1], INSERTS[2], "RELEASE a"]).await;
}

#[tokio::test]
async fn write_outside_a_transaction_is_never_repeated() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    let mut expected_count = 0;
    for fault in list_faults() {
        proxy.inject_fault(fault, 1);
        let result = run_step(&proxy, &mut connection, "INSERT INTO t DEFAULT VALUES").await;
        let expected_kind = match fault.symptom {
            Symptom::Silence => None,
            Symptom::Overloaded => Some(ErrorKind::Unavailable),
            _ => Some(ErrorKind::OutcomeUnknown),
        };
        assert_eq!(
            result.map(|result| result.unwrap_err().kind()),
            expected_kind
        );
        expected_count += i64::from(fault.is_forwarded);
        let count: i64 = query_value(&mut connection, "SELECT count(*) FROM t").await;
        assert_eq!(count, expected_count, "{fault:?}");
    }
}

#[tokio::test]
async fn read_is_repeated_and_never_has_an_unknown_outcome() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.inject_fault(LOST_RESPONSE, 1);
    assert_eq!(query_value::<i64>(&mut connection, "SELECT 7").await, 7);
    proxy.inject_fault(LOST_RESPONSE, usize::MAX);
    let error = connection.execute("SELECT 7", ()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
}

#[tokio::test]
async fn lost_request_of_a_transaction_is_repeated() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().forwards_repeats = true;
    for sql in ["BEGIN IMMEDIATE", INSERTS[0], INSERTS[1], "COMMIT"] {
        proxy.inject_fault(LOST_REQUEST, 1);
        connection.execute(sql, ()).await.unwrap();
    }
    assert_eq!(list_values(&mut service.connect()).await, [1, 2]);
}

#[tokio::test]
async fn undelivered_rollback_keeps_half_a_transaction_out_of_the_next() {
    let service = Service::start(1, &["--transaction-idle-timeout", "5m"]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    connection.execute("BEGIN", ()).await.unwrap();
    connection.execute(INSERTS[0], ()).await.unwrap();
    proxy.inject_fault(LOST_REQUEST, usize::MAX);
    connection.execute("ROLLBACK", ()).await.unwrap();
    proxy.remove_fault();
    // The write would wait for the abandoned transaction, unless the driver closed that first.
    for sql in ["BEGIN", INSERTS[1], "COMMIT"] {
        connection.execute(sql, ()).await.unwrap();
    }
    assert_eq!(list_values(&mut service.connect()).await, [2]);
}

#[tokio::test]
async fn repeated_commit_keeps_reporting_an_unknown_outcome() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    let script = format!("BEGIN; {}", INSERTS[0]);
    connection.execute_script(&script).await.unwrap();
    proxy.inject_fault(LOST_RESPONSE, 1);
    for sql in ["COMMIT", "COMMIT", INSERTS[1], "BEGIN"] {
        let error = connection.execute(sql, ()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::OutcomeUnknown, "{sql}");
    }
    connection.rollback().await;
    assert_eq!(list_values(&mut connection).await, [1]);
}

#[tokio::test]
async fn commit_without_a_write_succeeds_without_a_server() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    connection.execute("BEGIN", ()).await.unwrap();
    connection.execute("SELECT * FROM t", ()).await.unwrap();
    proxy.inject_fault(LOST_REQUEST, usize::MAX);
    connection.commit().await.unwrap();
    assert!(!connection.is_in_transaction());
}

#[tokio::test]
async fn timeout_is_an_unknown_outcome_only_for_a_commit() {
    let service = Service::start(1, &[]).await;
    let proxy = Proxy::start(service.cluster.servers[0].url()).await;
    let fault = Fault {
        is_forwarded: false,
        symptom: Symptom::Silence,
    };
    proxy.inject_fault(fault, usize::MAX);
    let config = (proxy.create_config(TENANT)).with_timeout(Duration::from_secs(2));
    let mut connection = pagefill_client::Client::new().connect(&config);
    for (sql, expected_kind) in [
        ("SELECT 1", ErrorKind::Timeout),
        (INSERTS[0], ErrorKind::OutcomeUnknown),
    ] {
        let error = connection.execute(sql, ()).await.unwrap_err();
        assert_eq!(error.kind(), expected_kind, "{error}");
    }
}

#[tokio::test]
async fn sockets_are_reused_unless_the_server_has_closed_them() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    connection.execute(INSERTS[0], ()).await.unwrap();
    let mut connection = service.client.connect(&proxy.create_config(TENANT));
    connection.execute(INSERTS[1], ()).await.unwrap();
    assert_eq!(proxy.lock_state().accept_count, 1);
    proxy.close_sockets();
    let check_closed = || async { Ok((proxy.lock_state().closed_count == 1).then_some(())) };
    (wait_until("the socket is closed", TIMEOUT, check_closed).await).unwrap();
    connection.execute(INSERTS[2], ()).await.unwrap();
}

#[tokio::test]
async fn later_connections_avoid_a_server_that_has_failed() {
    let mut service = Service::start(1, &[]).await;
    let (proxy, _) = service.connect_through_proxy(TENANT).await;
    proxy.inject_fault(LOST_REQUEST, usize::MAX);
    // It passes on no route.
    let (healthy_proxy, _) = service.connect_through_proxy(TENANT).await;
    let healthy_url = healthy_proxy.get_url(TENANT);
    let config = Config::new(&format!("{},{healthy_url}", proxy.get_url(TENANT))).unwrap();
    while proxy.count_requests() == 0 {
        service.client = Client::new();
        list_values(&mut service.client.connect(&config)).await;
    }
    for _ in 0..20 {
        assert_eq!(
            service.client.connect(&config).get_preferred_url(),
            healthy_url
        );
    }
}

#[tokio::test]
async fn failure_after_a_committed_chunk_is_not_retryable() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    let fault = Fault {
        is_forwarded: false,
        symptom: Symptom::Overloaded,
    };
    // Each set fills a request, and the iterator is one set ahead of the requests.
    let parameter_sets = (0..4_u8).map(|index| {
        if index == 3 {
            proxy.inject_fault(fault, 1);
        }
        [vec![index; 2 << 20]]
    });
    let result = connection.execute_many("INSERT INTO t (value) VALUES (?)", parameter_sets);
    let error = result.await.unwrap_err();
    assert_eq!(
        (error.statement_index(), error.is_retryable()),
        (Some(2), false)
    );
    let count: i64 = query_value(&mut connection, "SELECT count(*) FROM t").await;
    assert_eq!(count, 2);
}

#[tokio::test]
async fn cancelled_commit_reports_the_loss_of_its_temporary_table() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    let sql = "BEGIN; CREATE TEMP TABLE report (id)";
    connection.execute_script(sql).await.unwrap();
    let fault = Fault {
        is_forwarded: true,
        symptom: Symptom::Silence,
    };
    proxy.inject_fault(fault, 1);
    assert!(proxy.cancel_if_silent(connection.commit()).await.is_none());
    connection.rollback().await;
    let result = connection.execute("SELECT * FROM report", ()).await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::StateLost);
}

#[tokio::test]
async fn cancelled_script_reports_the_loss_of_its_state_if_it_may_have_committed() {
    let service = Service::start(1, &[]).await;
    let (write, temporary_table) = ("PRAGMA user_version = 1", "CREATE TEMP TABLE report (id)");
    let setting = "PRAGMA recursive_triggers = ON";
    for (first_sql, script, is_lost) in [
        ("SELECT 1", format!("{temporary_table}; {write}"), true),
        ("SELECT 1", format!("{setting}; {write}"), true),
        ("BEGIN", format!("{setting}; {write}; COMMIT"), true),
        ("SELECT 1", format!("{setting}; {temporary_table}"), false),
        (
            "SELECT 1",
            format!("PRAGMA defer_foreign_keys = ON; {write}"),
            false,
        ),
        (setting, write.to_owned(), false),
    ] {
        let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
        proxy.lock_state().forwards_repeats = true;
        let first_script = format!("{first_sql}; {write}");
        connection.execute_script(&first_script).await.unwrap();
        let fault = Fault {
            is_forwarded: true,
            symptom: Symptom::Silence,
        };
        proxy.inject_fault(fault, 1);
        let request = connection.execute_script(&script);
        assert!(proxy.cancel_if_silent(request).await.is_none());
        connection.rollback().await;
        let error = connection.execute("SELECT 1", ()).await.err();
        let expected = is_lost.then_some(ErrorKind::StateLost);
        assert_eq!(error.map(|error| error.kind()), expected, "{script}");
    }
}

#[tokio::test]
async fn temporary_table_survives_a_query_that_is_cancelled_after_its_response() {
    let service = Service::start(1, &[]).await;
    let (proxy, mut connection) = service.connect_through_proxy(TENANT).await;
    proxy.lock_state().forwards_repeats = true;
    let sql = "CREATE TEMP TABLE report AS SELECT 7 AS value";
    connection.execute(sql, ()).await.unwrap();
    let fault = Fault {
        is_forwarded: true,
        symptom: Symptom::Silence,
    };
    for _ in 0..3 {
        proxy.inject_fault(fault, 1);
        let query = connection.execute("SELECT 1", ());
        assert!(proxy.cancel_if_silent(query).await.is_none());
        assert_eq!(
            query_value::<i64>(&mut connection, "SELECT value FROM report").await,
            7
        );
    }
}
