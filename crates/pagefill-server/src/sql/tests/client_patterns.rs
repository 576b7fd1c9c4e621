//! Requests after which particular HTTP clients would lose data.

use serde_json::{Value, json};

use super::{RootKey, Server};
use crate::{Authenticator, ErrorKind};

const LIBSQL_HEADERS: &[(&str, &str)] = &[("x-libsql-client-version", "libsql-remote-0.10.0")];
const PIPELINE: &str = "/t/acme/v3/pipeline";
const CURSOR: &str = "/t/acme/v3/cursor";

fn create_script_request(baton: &Value, sql: &str) -> Value {
    json!({"baton": baton, "requests": [{"type": "sequence", "sql": sql}, {"type": "get_autocommit"}]})
}

async fn begin_transaction(server: &Server) -> Value {
    let request = create_script_request(&Value::Null, "BEGIN");
    server.post(PIPELINE, &[], request).await.1[0]["baton"].take()
}

#[tokio::test]
async fn libsql_cannot_prepare_a_limit_whose_operands_it_would_swap() {
    let server = Server::start(Authenticator::disabled());
    for (sql, expected_status) in [
        ("SELECT 1 LIMIT 2, 5", 400),
        ("SELECT (SELECT 1 limit max(1, 2) /* ) */, ?)", 400),
        ("SELECT 1 LIMIT (SELECT 1 LIMIT 1), :limit", 400),
        ("SELECT 1 LIMIT :on, 5", 400),
        ("SELECT 1 LIMIT max(1, 2) OFFSET 3", 200),
        ("SELECT (SELECT 1 LIMIT 1), (2, 3) = (2, 3)", 200),
        (
            "SELECT :limit, @limit, $limit, \"limit\", 'LIMIT 1, 2', 3",
            200,
        ),
        ("INSERT INTO t SELECT 1 LIMIT 1 RETURNING a, b", 200),
        (
            "INSERT INTO t SELECT 1 LIMIT 1 ON CONFLICT DO UPDATE SET a = 1, b = 2",
            200,
        ),
        ("SELECT 1 LIMIT 1; SELECT 1, 2", 200),
    ] {
        let request = json!({"requests": [{"type": "describe", "sql": sql}]});
        assert_eq!(server.post(PIPELINE, &[], &request).await.0, 200, "{sql}");
        let (status, _) = server.post(PIPELINE, LIBSQL_HEADERS, &request).await;
        assert_eq!(status, expected_status, "{sql}");
    }
}

#[tokio::test]
async fn failed_commit_keeps_a_python_transaction_open() {
    let setup_sql = "PRAGMA foreign_keys = ON; CREATE TABLE parent (id INTEGER PRIMARY KEY);
        CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)";
    for (version, expected_code) in [
        ("libsql-remote-libsql-python-rpc-0.1.11", None),
        ("libsql-remote-0.10.0", Some("TRANSACTION_ABORTED")),
    ] {
        for path in [PIPELINE, CURSOR] {
            let server = Server::start(Authenticator::disabled());
            let headers = [("x-libsql-client-version", version)];
            let request = create_script_request(&Value::Null, setup_sql);
            let mut baton = server.post(PIPELINE, &[], request).await.1[0]["baton"].take();
            for sql in ["BEGIN;", "INSERT INTO child VALUES (1);", "COMMIT;"] {
                let batch = json!({"steps": [{"stmt": {"sql": sql, "want_rows": true}}]});
                let request = match path {
                    CURSOR => json!({"baton": baton, "batch": batch}),
                    _ => json!({"baton": baton, "requests": [{"type": "batch", "batch": batch}]}),
                };
                baton = server.post(path, &headers, request).await.1[0]["baton"].take();
            }
            let request = create_script_request(&baton, "INSERT INTO parent VALUES (1); COMMIT");
            let (status, lines) = server.post(PIPELINE, &headers, request).await;
            let code = lines[0]["results"][0]["error"]["code"].as_str();
            assert_eq!((status, code), (200, expected_code), "{version} {path}");
        }
    }
}

#[tokio::test]
async fn libsql_cursor_changes_a_setting_only_inside_a_transaction() {
    let server = Server::start(Authenticator::disabled());
    for (headers, baton, expected_code, expected_value) in [
        (
            LIBSQL_HEADERS,
            Value::Null,
            Some("STREAM_STATE_DISCARDED"),
            "0",
        ),
        (LIBSQL_HEADERS, begin_transaction(&server).await, None, "1"),
        (&[], Value::Null, None, "1"),
    ] {
        let run_cursor = async |baton: &Value, sql: &str| {
            let request = json!({"baton": baton, "batch": {"steps": [{"stmt": {"sql": sql}}]}});
            server.post(CURSOR, headers, request).await.1
        };
        let lines = run_cursor(&baton, "PRAGMA recursive_triggers = ON").await;
        assert_eq!(lines[1]["error"]["code"].as_str(), expected_code);
        let lines = run_cursor(&lines[0]["baton"], "PRAGMA recursive_triggers").await;
        assert_eq!(lines[2]["row"][0]["value"], expected_value);
    }
}

#[tokio::test]
async fn serverless_driver_keeps_its_baton_until_it_rolls_back() {
    let server = Server::start(Authenticator::disabled());
    let baton = begin_transaction(&server).await;
    server.backend.sessions.lock().clear();
    let write = json!({"stmt": {"sql": "CREATE TABLE t (a)"}});
    let probe = json!({"stmt": {"sql": "SELECT 1"}, "condition": {"type": "is_autocommit"}});
    let cursor = json!({"baton": baton, "batch": {"steps": [write, probe]}});
    *server.backend.next_error.lock() = Some(ErrorKind::Unavailable);
    for expected_code in ["UNAVAILABLE", "STREAM_EXPIRED"] {
        let (status, lines) = server.post(CURSOR, &[], &cursor).await;
        assert_eq!((status, &lines[0]["baton"]), (200, &baton));
        assert_eq!(lines[1]["error"]["code"], expected_code);
    }
    let script = create_script_request(&baton, "CREATE TABLE t (a)");
    let refresh = json!({"baton": baton, "requests": [{"type": "get_autocommit"}]});
    for request in [&script, &refresh] {
        let (status, lines) = server.post(PIPELINE, &[], request).await;
        assert_eq!((status, &lines[0]["baton"]), (200, &baton));
        assert_eq!(lines[0]["results"][0]["error"]["code"], "STREAM_EXPIRED");
    }
    let other_cursor = json!({"baton": baton, "batch": {"steps": [write]}});
    let rollback = json!({"stmt": {"sql": "ROLLBACK"}});
    let describe = json!([{"type": "describe", "sql": "ROLLBACK"}, {"type": "get_autocommit"}]);
    for (path, headers, request) in [
        (PIPELINE, &[][..], create_script_request(&baton, "ROLLBACK")),
        (PIPELINE, LIBSQL_HEADERS, script),
        (CURSOR, &[], other_cursor),
        (
            CURSOR,
            &[],
            json!({"baton": baton, "batch": {"steps": [rollback, probe]}}),
        ),
        (PIPELINE, &[], json!({"baton": baton, "requests": describe})),
    ] {
        assert_eq!(server.post(path, headers, request).await.0, 400);
    }
}

#[tokio::test]
async fn serverless_driver_drops_an_expired_baton_without_a_transaction() {
    let server = Server::start(Authenticator::disabled());
    // Default counters, no stream id, and the autocommit flag.
    let baton = json!("AAAAAAAB");
    let probe = json!({"stmt": {"sql": "SELECT 1"}, "condition": {"type": "is_autocommit"}});
    let steps = json!([{"stmt": {"sql": "SELECT 2"}}, probe]);
    for (path, request) in [
        (PIPELINE, create_script_request(&baton, "SELECT 2")),
        (CURSOR, json!({"baton": baton, "batch": {"steps": steps}})),
    ] {
        *server.backend.next_error.lock() = Some(ErrorKind::Unavailable);
        assert_eq!(server.post(path, &[], &request).await.1[0]["baton"], baton);
        assert_eq!(server.post(path, &[], &request).await.0, 400);
    }
}

#[tokio::test]
async fn serverless_rollback_succeeds_after_an_unknown_outcome() {
    let server = Server::start(Authenticator::disabled());
    for rollback_error in [
        None,
        Some(ErrorKind::StreamExpired),
        Some(ErrorKind::Unavailable),
    ] {
        let commit = create_script_request(&begin_transaction(&server).await, "COMMIT");
        *server.backend.next_error.lock() = Some(ErrorKind::OutcomeUnknown);
        let (_, lines) = server.post(PIPELINE, &[], commit).await;
        assert_eq!(lines[0]["results"][0]["error"]["code"], "OUTCOME_UNKNOWN");
        *server.backend.next_error.lock() = rollback_error;
        let rollback = create_script_request(&lines[0]["baton"], "ROLLBACK");
        let (status, lines) = server.post(PIPELINE, &[], rollback).await;
        assert_eq!(
            (status, &lines[0]["results"][0]["type"]),
            (200, &json!("ok"))
        );
        assert_eq!(lines[0]["results"][1]["response"]["is_autocommit"], true);
        let query = create_script_request(&lines[0]["baton"], "SELECT 1");
        let expected_status = if rollback_error.is_some() { 400 } else { 200 };
        assert_eq!(server.post(PIPELINE, &[], query).await.0, expected_status);
    }
}

#[tokio::test]
async fn serverless_autocommit_refresh_keeps_an_expired_baton() {
    let server = Server::start(Authenticator::disabled());
    // Default counters, no stream id, and the autocommit flag.
    let baton = json!("AAAAAAAB");
    let refresh = json!({"baton": baton, "requests": [{"type": "get_autocommit"}]});
    let (status, lines) = server.post(PIPELINE, &[], refresh).await;
    assert_eq!((status, &lines[0]["baton"]), (200, &baton));
}

#[tokio::test]
async fn serverless_statement_reports_the_lost_stream_after_a_failed_rollback() {
    let server = Server::start(Authenticator::disabled());
    let baton = begin_transaction(&server).await;
    let probe = json!({"stmt": {"sql": "SELECT 1"}, "condition": {"type": "is_autocommit"}});
    let steps = json!([{"stmt": {"sql": "ROLLBACK"}}, probe]);
    for (path, rollback) in [
        (PIPELINE, create_script_request(&baton, "ROLLBACK")),
        (CURSOR, json!({"baton": baton, "batch": {"steps": steps}})),
    ] {
        *server.backend.next_error.lock() = Some(ErrorKind::Unavailable);
        let (status, lines) = server.post(path, &[], rollback).await;
        assert_eq!(status, 200);
        let entry = lines.get(1).unwrap_or(&lines[0]["results"][0]);
        assert_eq!(entry["error"]["code"], "UNAVAILABLE");
        let query = create_script_request(&lines[0]["baton"], "SELECT 1");
        let (status, lines) = server.post(PIPELINE, &[], query).await;
        assert_eq!((status, &lines[0]["code"]), (400, &json!("STREAM_EXPIRED")));
    }
}

#[tokio::test]
async fn serverless_rollback_without_a_baton_reports_an_unknown_outcome() {
    use ErrorKind::{TenantNotFound, TokenRejected, Unavailable};
    let server = Server::start(Authenticator::disabled());
    let write = create_script_request(&Value::Null, "CREATE TABLE t (a)");
    let autocommit_baton = server.post(PIPELINE, &[], write).await.1[0]["baton"].take();
    for (baton, sql, backend_error, expected_code) in [
        (Value::Null, "ROLLBACK", None, "OUTCOME_UNKNOWN"),
        (
            Value::Null,
            "ROLLBACK",
            Some(Unavailable),
            "OUTCOME_UNKNOWN",
        ),
        (Value::Null, "COMMIT", None, "SQLITE_ERROR"),
        (Value::Null, "ROLLBACK TO a", None, "SQLITE_ERROR"),
        (Value::Null, "DELETE FROM t; ROLLBACK", None, "SQLITE_ERROR"),
        (autocommit_baton, "ROLLBACK", None, "SQLITE_ERROR"),
    ] {
        *server.backend.next_error.lock() = backend_error;
        let request = create_script_request(&baton, sql);
        let (_, lines) = server.post(PIPELINE, &[], request).await;
        let error = &lines[0]["results"][0]["error"];
        assert_eq!(error["code"], expected_code, "{sql}");
    }
    for (backend_error, expected_status) in [(TokenRejected, 401), (TenantNotFound, 404)] {
        *server.backend.next_error.lock() = Some(backend_error);
        let request = create_script_request(&Value::Null, "ROLLBACK");
        assert_eq!(server.post(PIPELINE, &[], request).await.0, expected_status);
    }
}

#[tokio::test]
async fn restarted_server_reports_a_rollback_only_after_closing_the_stream() {
    // The hash of the empty node id, and that of another process.
    const TAG: &str = "2d06800538d394c20000000000000000-issuerA";
    let server = Server::start(Authenticator::disabled());
    let baton = begin_transaction(&server).await;
    let baton = json!(format!("{}{TAG}", baton.as_str().unwrap()));
    for (sql, backend_error, expected_code) in [
        ("SELECT 1", Some(ErrorKind::Unavailable), "UNAVAILABLE"),
        ("ROLLBACK", Some(ErrorKind::Unavailable), "UNAVAILABLE"),
        ("SELECT 1", None, "STREAM_EXPIRED"),
    ] {
        *server.backend.next_error.lock() = backend_error;
        let request = create_script_request(&baton, sql);
        let (_, lines) = server.post(PIPELINE, LIBSQL_HEADERS, request).await;
        assert_eq!(lines[0]["code"], expected_code, "{sql}");
    }
    assert!(server.backend.sessions.lock().is_empty());
}

#[tokio::test]
async fn refused_node_rollback_reports_an_unknown_outcome() {
    use ErrorKind::{Overloaded, TokenRejected, Unavailable};
    let server = Server::start(Authenticator::disabled());
    let baton = begin_transaction(&server).await;
    let python_headers = [(
        LIBSQL_HEADERS[0].0,
        "libsql-remote-libsql-python-rpc-0.1.11",
    )];
    for (headers, sql, backend_error, expected_code) in [
        (LIBSQL_HEADERS, "ROLLBACK;", Unavailable, "OUTCOME_UNKNOWN"),
        (LIBSQL_HEADERS, "ROLLBACK;", Overloaded, "OUTCOME_UNKNOWN"),
        (
            LIBSQL_HEADERS,
            "ROLLBACK;",
            TokenRejected,
            "OUTCOME_UNKNOWN",
        ),
        (LIBSQL_HEADERS, "COMMIT;", TokenRejected, "AUTH_JWT_INVALID"),
        (LIBSQL_HEADERS, "COMMIT;", Unavailable, "UNAVAILABLE"),
        (&python_headers, "ROLLBACK;", Unavailable, "UNAVAILABLE"),
        (&[], "ROLLBACK;", Unavailable, "UNAVAILABLE"),
    ] {
        *server.backend.next_error.lock() = Some(backend_error);
        let batch = json!({"type": "batch", "batch": {"steps": [{"stmt": {"sql": sql}}]}});
        let requests = json!([batch, {"type": "get_autocommit"}, {"type": "close"}]);
        let request = json!({"baton": baton, "requests": requests});
        let (_, lines) = server.post(PIPELINE, headers, request).await;
        assert_eq!(lines[0]["code"], expected_code, "{headers:?} {sql}");
    }
}

#[tokio::test]
async fn libsql_cannot_read_the_last_rowid_of_a_closed_stream() {
    let server = Server::start(Authenticator::disabled());
    for (sql, want_rows, is_refused) in [
        ("SELECT last_insert_rowid ();", true, true),
        ("INSERT INTO t VALUES (LAST_INSERT_ROWID ());", true, true),
        ("INSERT INTO t VALUES (last_insert_rowid ());", false, false),
        (
            "INSERT INTO t VALUES (1) RETURNING last_insert_rowid ();",
            true,
            false,
        ),
        (
            "INSERT INTO t VALUES (NULL), (last_insert_rowid () + 1);",
            true,
            false,
        ),
        (
            "INSERT INTO t SELECT NULL UNION ALL SELECT last_insert_rowid () + 1;",
            true,
            false,
        ),
        (
            "SELECT 1 UNION ALL SELECT last_insert_rowid ();",
            true,
            true,
        ),
        (
            "INSERT INTO t VALUES (max (1, last_insert_rowid ())), (2);",
            true,
            true,
        ),
        (
            "INSERT INTO t VALUES (1), (2) ON CONFLICT DO UPDATE SET x = 1, x = last_insert_rowid ();",
            true,
            true,
        ),
        ("CREATE VIEW v AS SELECT last_insert_rowid ();", true, false),
        (
            "SELECT 'last_insert_rowid()' AS last_insert_rowid;",
            true,
            false,
        ),
    ] {
        let batch = json!({"steps": [{"stmt": {"sql": sql, "want_rows": want_rows}}]});
        let requests = json!([{"type": "batch", "batch": batch}, {"type": "close"}]);
        for (path, request) in [
            (CURSOR, json!({"batch": batch})),
            (PIPELINE, json!({"requests": requests})),
        ] {
            assert_eq!(server.post(path, &[], &request).await.0, 200, "{sql}");
            let (_, lines) = server.post(path, LIBSQL_HEADERS, &request).await;
            let expected_code = is_refused.then_some("STREAM_STATE_DISCARDED");
            assert_eq!(lines[0]["code"].as_str(), expected_code, "{sql}");
        }
    }
    let stmt = json!({"sql": "SELECT last_insert_rowid ();", "want_rows": true});
    let baton = begin_transaction(&server).await;
    let request = json!({"baton": baton, "batch": {"steps": [{"stmt": stmt}]}});
    assert_eq!(server.post(CURSOR, LIBSQL_HEADERS, request).await.0, 200);
}

#[tokio::test]
async fn unauthorized_node_rollback_reports_an_unknown_outcome() {
    let server = Server::start(Authenticator::new(&RootKey::from_secret(b"test secret")));
    for (baton, sql, expected_code) in [
        (Some("1"), "rollback", "OUTCOME_UNKNOWN"),
        (Some("1"), "commit", "AUTH_JWT_REQUIRED"),
        (None, "rollback", "AUTH_JWT_REQUIRED"),
    ] {
        let batch = json!({"type": "batch", "batch": {"steps": [{"stmt": {"sql": sql}}]}});
        for requests in [
            json!([batch, {"type": "get_autocommit"}, {"type": "close"}]),
            json!([{"type": "describe", "sql": sql}]),
        ] {
            let request = json!({"baton": baton, "requests": requests});
            let (_, lines) = server.post(PIPELINE, LIBSQL_HEADERS, &request).await;
            assert_eq!(lines[0]["code"], expected_code, "{request}");
        }
    }
}
