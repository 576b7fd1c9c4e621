//! WebSocket streams whose requests are refused or lost.

use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use super::*;

const FOREIGN_KEYS_OFF: &str = "PRAGMA foreign_keys = OFF; SELECT 1";

fn create_request(request_id: i32, request: Value) -> Value {
    json!({"type": "request", "request_id": request_id, "request": request})
}

pub(super) fn create_execute(stream_id: i32, sql: &str) -> Value {
    let request = json!({"type": "execute", "stream_id": stream_id, "stmt": {"sql": sql}});
    create_request(stream_id, request)
}

/// Returns the error code of `response`, or `ok`.
fn get_outcome(response: &Value) -> &str {
    response["error"]["code"].as_str().unwrap_or("ok")
}

impl Client {
    async fn run_script(&mut self, sql: &str) -> Value {
        self.send_request(json!({"type": "sequence", "stream_id": 1, "sql": sql}))
            .await
    }

    async fn assert_outcomes(&mut self, expected_outcomes: &[(&str, &str)]) {
        for (sql, expected) in expected_outcomes {
            assert_eq!(get_outcome(&self.run_sql(1, sql).await), *expected, "{sql}");
        }
    }

    pub(super) async fn query_integer(&mut self, sql: &str) -> Value {
        self.run_sql(1, sql).await["response"]["result"]["rows"][0][0]["value"].take()
    }
}

/// Returns a client with stream 1 open, on a tenant with an empty table `t`.
pub(super) async fn open_client(server: &Server, token: Option<&str>) -> Client {
    let (mut client, _) = server.connect(token).await;
    client.open_stream(1).await;
    (client.assert_outcomes(&[("CREATE TABLE IF NOT EXISTS t (a)", "ok")])).await;
    client
}

/// Returns a server with authentication, and a token for it.
fn start_authenticated_server() -> (Server, String) {
    let key = RootKey::from_secret(b"first secret");
    (Server::start(Authenticator::new(&key)), sign_token(&key))
}

pub(super) fn sign_token(key: &RootKey) -> String {
    let claims = Claims {
        tenant: Some("acme".into()),
        ..Claims::default()
    };
    key.sign_token(&claims).unwrap()
}

/// Makes earlier tokens invalid, as their expiry does, and returns a valid one.
fn rotate_key(server: &Server) -> String {
    let key = RootKey::from_secret(b"second secret");
    (server.state.authenticator).replace_keys(&[key.derive_cluster_key()]);
    sign_token(&key)
}

#[tokio::test]
async fn rollback_keeps_the_pragmas_of_a_stream_that_has_survived() {
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    client.run_script(FOREIGN_KEYS_OFF).await;
    *server.backend.next_error.lock() = Some(ErrorKind::Overloaded);
    (client.assert_outcomes(&[("BEGIN IMMEDIATE", "OVERLOADED"), ("ROLLBACK", "ok")])).await;
    assert_eq!(client.query_integer("PRAGMA foreign_keys").await, "0");
}

#[tokio::test]
async fn stream_that_has_lost_its_pragmas_or_temporary_objects_stays_expired() {
    let server = Server::start(Authenticator::disabled());
    for script in [
        FOREIGN_KEYS_OFF,
        "PRAGMA foreign_keys = OFF; BEGIN",
        "CREATE TEMP TABLE t (a)",
    ] {
        let mut client = open_client(&server, None).await;
        client.run_script(script).await;
        server.backend.sessions.lock().clear();
        let expected_outcomes = [
            ("DELETE FROM t", "STREAM_EXPIRED"),
            ("ROLLBACK", "ok"),
            ("BEGIN", "STREAM_EXPIRED"),
            ("ROLLBACK", "ok"),
            ("DELETE FROM t", "STREAM_EXPIRED"),
        ];
        client.assert_outcomes(&expected_outcomes).await;
    }
}

#[tokio::test]
async fn transaction_does_not_begin_without_the_pragma_that_was_sent_before_it() {
    let server = Server::start(Authenticator::disabled());
    for scripts in [&[FOREIGN_KEYS_OFF][..], &["SELECT 1", FOREIGN_KEYS_OFF]] {
        let mut client = open_client(&server, None).await;
        *server.backend.next_error.lock() = Some(ErrorKind::Unavailable);
        for script in scripts.iter().chain(&["BEGIN"]) {
            assert_eq!(get_outcome(&client.run_script(script).await), "UNAVAILABLE");
        }
    }
}

#[tokio::test]
async fn begin_after_a_failed_commit_starts_a_new_transaction() {
    let insert = "INSERT INTO t VALUES (1)";
    for failed_statements in [
        &["COMMIT;", insert][..],
        &[insert, "BEGIN", "RELEASE a", "BEGIN", "COMMIT"],
    ] {
        let server = Server::start(Authenticator::disabled());
        let mut client = open_client(&server, None).await;
        (client.assert_outcomes(&[("BEGIN", "ok"), (insert, "ok")])).await;
        server.backend.sessions.lock().clear();
        for sql in failed_statements {
            client.assert_outcomes(&[(sql, "STREAM_EXPIRED")]).await;
        }
        (client.assert_outcomes(&[("BEGIN;", "ok"), (insert, "ok"), ("COMMIT", "ok")])).await;
        assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "1");
    }
}

#[tokio::test]
async fn nested_begin_after_a_refused_commit_does_not_replace_the_transaction() {
    let insert = "INSERT INTO t VALUES (1)";
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    (client.assert_outcomes(&[("BEGIN", "ok"), (insert, "ok")])).await;
    *server.backend.next_error.lock() = Some(ErrorKind::Overloaded);
    for sql in ["COMMIT", "BEGIN", insert, "COMMIT"] {
        client.assert_outcomes(&[(sql, "OVERLOADED")]).await;
    }
    client.assert_outcomes(&[("ROLLBACK", "ok")]).await;
    assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn begin_after_a_refused_rollback_starts_a_new_transaction() {
    let insert = "INSERT INTO t VALUES (1)";
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    (client.assert_outcomes(&[("BEGIN", "ok"), (insert, "ok")])).await;
    *server.backend.next_error.lock() = Some(ErrorKind::Unavailable);
    for sql in ["ROLLBACK", insert, "COMMIT"] {
        client.assert_outcomes(&[(sql, "UNAVAILABLE")]).await;
    }
    (client.assert_outcomes(&[("BEGIN;", "ok"), (insert, "ok"), ("COMMIT", "ok")])).await;
    assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "1");
}

#[tokio::test]
async fn begin_after_a_refused_statement_and_rollback_keeps_a_pragma_or_reports_its_loss() {
    let insert = "INSERT INTO t VALUES (1)";
    for is_expired in [false, true] {
        let server = Server::start(Authenticator::disabled());
        let mut client = open_client(&server, None).await;
        client.run_script(FOREIGN_KEYS_OFF).await;
        (client.assert_outcomes(&[("BEGIN", "ok"), (insert, "ok")])).await;
        for sql in [insert, "ROLLBACK", "BEGIN"] {
            *server.backend.next_error.lock() = Some(ErrorKind::Unavailable);
            client.assert_outcomes(&[(sql, "UNAVAILABLE")]).await;
        }
        (client.assert_outcomes(&[(insert, "UNAVAILABLE"), ("COMMIT", "UNAVAILABLE")])).await;
        if is_expired {
            server.backend.sessions.lock().clear();
            for sql in ["BEGIN", insert, "BEGIN"] {
                client.assert_outcomes(&[(sql, "STREAM_EXPIRED")]).await;
            }
        } else {
            (client.assert_outcomes(&[("BEGIN", "ok"), (insert, "ok"), ("COMMIT", "ok")])).await;
            assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "1");
            assert_eq!(client.query_integer("PRAGMA foreign_keys").await, "0");
        }
    }
}

#[tokio::test]
async fn begin_after_a_failed_commit_does_not_hide_a_lost_pragma() {
    let server = Server::start(Authenticator::disabled());
    for (script, failed_script) in [
        ("PRAGMA foreign_keys = OFF; BEGIN", "SELECT 1"),
        ("BEGIN", FOREIGN_KEYS_OFF),
    ] {
        let mut client = open_client(&server, None).await;
        client.run_script(script).await;
        server.backend.sessions.lock().clear();
        for sql in [failed_script, "COMMIT", "BEGIN", "COMMIT", "BEGIN"] {
            assert_eq!(get_outcome(&client.run_script(sql).await), "STREAM_EXPIRED");
        }
    }
}

#[tokio::test]
async fn rollback_succeeds_as_the_first_request_after_expiry() {
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    client.assert_outcomes(&[("BEGIN", "ok")]).await;
    server.backend.sessions.lock().clear();
    (client.assert_outcomes(&[("ROLLBACK", "ok"), ("DELETE FROM t", "ok")])).await;
}

#[tokio::test]
async fn statements_after_a_refused_or_failed_begin_do_not_autocommit() {
    let server = Server::start(Authenticator::disabled());
    for (stmt, expected, recovery_sql) in [
        (json!({"sql_id": 404}), "SQL_ID_NOT_FOUND", "ROLLBACK"),
        (json!({"sql": "BEGIN IMMEDIATELY"}), "SQLITE_ERROR", "BEGIN"),
    ] {
        let mut client = open_client(&server, None).await;
        let request = json!({"type": "execute", "stream_id": 1, "stmt": stmt});
        assert_eq!(get_outcome(&client.send_request(request).await), expected);
        let expected_outcomes = [
            ("INSERT INTO t VALUES (1)", "TRANSACTION_ABORTED"),
            (recovery_sql, "ok"),
        ];
        client.assert_outcomes(&expected_outcomes).await;
        assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "0");
    }
}

#[tokio::test]
async fn transaction_with_a_statement_whose_token_was_refused_cannot_commit() {
    for statements in [&["BEGIN"][..], &["BEGIN", "INSERT INTO t VALUES (1)"]] {
        let (server, token) = start_authenticated_server();
        let mut client = open_client(&server, Some(&token)).await;
        let (refused_sql, accepted) = statements.split_last().unwrap();
        for sql in accepted {
            client.assert_outcomes(&[(sql, "ok")]).await;
        }
        let hello = json!({"type": "hello", "jwt": rotate_key(&server)});
        (client.assert_outcomes(&[(refused_sql, "AUTH_JWT_INVALID")])).await;
        assert_eq!(client.exchange_message(hello).await["type"], "hello_ok");
        let expected_outcomes = [
            ("INSERT INTO t VALUES (2)", "TRANSACTION_ABORTED"),
            ("COMMIT", "TRANSACTION_ABORTED"),
            ("ROLLBACK", "ok"),
        ];
        client.assert_outcomes(&expected_outcomes).await;
        assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "0");
    }
}

#[tokio::test]
async fn request_with_an_invalid_token_is_not_validated_by_a_later_hello() {
    let (server, token) = start_authenticated_server();
    let mut client = open_client(&server, Some(&token)).await;
    let hello = json!({"type": "hello", "jwt": rotate_key(&server)});
    let insert = create_execute(1, "INSERT INTO t VALUES (1)");
    client.0.feed(insert.to_string().into()).await.unwrap();
    let responses = [
        client.exchange_message(hello).await,
        client.receive_message().await,
    ];
    let mut outcomes = responses.each_ref().map(get_outcome);
    outcomes.sort();
    assert_eq!(outcomes, ["AUTH_JWT_INVALID", "ok"]);
    assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn keepalive_uses_the_token_of_the_latest_hello() {
    let (server, token) = start_authenticated_server();
    let mut client = open_client(&server, Some(&token)).await;
    let previous_grant = server.backend.latest_grant.lock().unwrap();
    let hello = json!({"type": "hello", "jwt": rotate_key(&server)});
    assert_eq!(get_outcome(&client.exchange_message(hello).await), "ok");
    (server.wait_until(|backend| *backend.latest_grant.lock() != Some(previous_grant))).await;
}

#[tokio::test]
async fn disconnect_closes_streams_with_the_token_of_the_latest_hello() {
    let (server, token) = start_authenticated_server();
    let mut client = open_client(&server, Some(&token)).await;
    let previous_grant = server.backend.latest_grant.lock().unwrap();
    assert!(!server.backend.sessions.lock().is_empty());
    let hello = json!({"type": "hello", "jwt": rotate_key(&server)});
    assert_eq!(get_outcome(&client.exchange_message(hello).await), "ok");
    drop(client);
    (server.wait_until(|backend| backend.sessions.lock().is_empty())).await;
    assert_ne!(*server.backend.latest_grant.lock(), Some(previous_grant));
}

#[tokio::test]
async fn invalid_token_can_close_but_cannot_fail_a_committed_cursor() {
    let (server, token) = start_authenticated_server();
    let mut client = open_client(&server, Some(&token)).await;
    let batch = json!({"steps": [{"stmt": {"sql": "INSERT INTO t VALUES (1)"}}]});
    let request = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
    assert_eq!(get_outcome(&client.send_request(request).await), "ok");
    rotate_key(&server);
    for (request_type, expected) in [
        ("fetch_cursor", "OUTCOME_UNKNOWN"),
        ("store_sql", "AUTH_JWT_INVALID"),
        ("close_sql", "ok"),
        ("close_cursor", "ok"),
        ("close_stream", "ok"),
        ("open_stream", "AUTH_JWT_INVALID"),
        ("get_autocommit", "AUTH_JWT_INVALID"),
    ] {
        let request = json!({
            "type": request_type, "stream_id": 1, "cursor_id": 1, "max_count": 1, "sql_id": 1, "sql": "",
        });
        let response = client.send_request(request).await;
        assert_eq!(get_outcome(&response), expected, "{request_type}");
    }
}

#[tokio::test]
async fn revoked_token_cannot_fetch_from_an_open_cursor() {
    let (server, token) = start_authenticated_server();
    let mut client = open_client(&server, Some(&token)).await;
    let batch = json!({"steps": [{"stmt": {"sql": LARGE_QUERY}}]});
    let request = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 1, "batch": batch});
    client.send_request(request).await;
    let fetch = json!({"type": "fetch_cursor", "cursor_id": 1, "max_count": 5});
    assert_eq!(get_outcome(&client.send_request(fetch.clone()).await), "ok");
    *server.backend.next_error.lock() = Some(ErrorKind::TokenRejected);
    let response = client.send_request(fetch).await;
    assert_eq!(get_outcome(&response), "AUTH_JWT_INVALID");
}

#[tokio::test]
async fn hello_error_follows_the_responses_of_accepted_requests() {
    let (server, token) = start_authenticated_server();
    let (mut client, _) = server.connect(Some(&token)).await;
    client.open_stream(1).await;
    let gate = server.backend.new_stream_gate.write().await;
    (client.send_message(create_execute(1, "CREATE TABLE t (a)"))).await;
    (client.send_message(json!({"type": "hello", "jwt": "invalid"}))).await;
    let early_message = timeout(Duration::from_millis(300), client.receive_message()).await;
    assert!(early_message.is_err(), "{early_message:?}");
    drop(gate);
    assert_eq!(client.receive_message().await["type"], "response_ok");
    assert_eq!(client.receive_message().await["type"], "hello_error");
    assert_eq!(client.receive_message().await["close_code"], 1008);
}

#[tokio::test]
async fn large_message_is_not_read_before_hello_has_succeeded() {
    let (server, _) = start_authenticated_server();
    let url = format!("{}/t/acme", server.url.replace("http", "ws"));
    let mut client = Client(tokio_tungstenite::connect_async(url).await.unwrap().0);
    // The header of a masked text frame of 1 MiB, and the start of its payload.
    let mut bytes = [&[0x81, 0xff][..], &(1u64 << 20).to_be_bytes()].concat();
    bytes.resize(128 << 10, 0);
    client.0.get_mut().write_all(&bytes).await.unwrap();
    assert_eq!(client.receive_message().await["close_code"], 1002);
}

#[tokio::test]
async fn commit_is_read_behind_large_requests_that_wait_for_it() {
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    client.assert_outcomes(&[("BEGIN IMMEDIATE", "ok")]).await;
    let stream_ids = 2..7;
    for stream_id in stream_ids.clone() {
        client.open_stream(stream_id).await;
    }
    let gate = server.backend.new_stream_gate.write().await;
    let large_insert = format!("INSERT INTO t VALUES (1) -- {}", "x".repeat(7 << 20));
    let commit = async {
        for stream_id in stream_ids.clone() {
            (client.send_message(create_execute(stream_id, &large_insert))).await;
        }
        client.assert_outcomes(&[("COMMIT", "ok")]).await;
    };
    timeout(Duration::from_secs(25), commit).await.unwrap();
    drop(gate);
    for _ in stream_ids {
        assert_eq!(get_outcome(&client.receive_message().await), "ok");
    }
}

#[tokio::test]
async fn lone_statement_fails_if_the_close_was_sent_before_the_pong() {
    let server = Server::start(Authenticator::disabled());
    for sql in [
        "BEGIN",
        "PRAGMA foreign_keys = OFF",
        "PRAGMA auto_vacuum = FULL",
    ] {
        let mut client = open_client(&server, None).await;
        client.open_stream(2).await;
        client.send_message(create_execute(2, sql)).await;
        // The ping is left unread, as by a client that has sent both messages and whose second is late.
        let MaybeTlsStream::Plain(socket) = client.0.get_ref() else {
            panic!("the test server has no TLS");
        };
        socket.peek(&mut [0]).await.unwrap();
        let close = json!({"type": "close_stream", "stream_id": 2});
        let response = client.exchange_message(create_request(3, close)).await;
        assert_eq!(get_outcome(&response), "STREAM_STATE_DISCARDED", "{sql}");
    }
}

#[tokio::test]
async fn version_1_reports_state_and_writes_that_its_close_discards() {
    let server = Server::start(Authenticator::disabled());
    let steps = ["BEGIN", "CREATE TABLE t (a)"].map(|sql| json!({"stmt": {"sql": sql}}));
    for (path, body) in [
        ("execute", json!({"stmt": {"sql": "BEGIN"}})),
        (
            "execute",
            json!({"stmt": {"sql": "PRAGMA foreign_keys = OFF"}}),
        ),
        ("batch", json!({"batch": {"steps": steps}})),
    ] {
        let (status, response) = server.post(&format!("/t/acme/v1/{path}"), &[], body).await;
        assert_eq!(status, 400, "{response:?}");
        assert_eq!(response[0]["code"], "STREAM_STATE_DISCARDED");
    }
}

#[tokio::test]
async fn stream_fails_exactly_if_it_lacks_the_transaction_that_its_statements_open() {
    let server = Server::start(Authenticator::disabled());
    let (aborted, delete) = ("TRANSACTION_ABORTED", "DELETE FROM t");
    for (script, expected) in [
        ("BEGIN CONCURRENT; DELETE FROM t", aborted),
        ("BEGIN CONCURRENT; SAVEPOINT a; RELEASE a", aborted),
        ("BEGIN; COMMIT; BEGIN CONCURRENT", aborted),
        (
            "BEGIN CONCURRENT; SAVEPOINT a; ROLLBACK TO a; RELEASE a",
            aborted,
        ),
        ("BEGIN CONCURRENT; COMMIT", "ok"),
        ("SAVEPOINT a; SAVEPOINT b; RELEASE A", "ok"),
    ] {
        let steps = Vec::from_iter(script.split(';').map(|sql| json!({"stmt": {"sql": sql}})));
        for mut request in [
            json!({"type": "batch", "batch": {"steps": steps}}),
            json!({"type": "open_cursor", "cursor_id": 1, "batch": {"steps": steps}}),
            json!({"type": "sequence", "sql": script}),
        ] {
            let mut client = open_client(&server, None).await;
            request["stream_id"] = 1.into();
            client.send_request(request.clone()).await;
            if request["type"] == "open_cursor" {
                (client.send_request(json!({"type": "close_cursor", "cursor_id": 1}))).await;
            }
            let response = client.run_sql(1, delete).await;
            assert_eq!(get_outcome(&response), expected, "{request}");
            client.run_sql(1, "ROLLBACK").await;
            client.assert_outcomes(&[(delete, "ok")]).await;
        }
    }
}

#[tokio::test]
async fn release_of_a_savepoint_from_an_earlier_request_ends_the_transaction() {
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    for script in [
        "SAVEPOINT a; SELECT 1",
        "SAVEPOINT b; RELEASE a",
        "DELETE FROM t",
    ] {
        assert_eq!(get_outcome(&client.run_script(script).await), "ok");
    }
}
