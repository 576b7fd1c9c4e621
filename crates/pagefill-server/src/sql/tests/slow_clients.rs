//! Clients that send their requests, or read their responses, late or never.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::Request;
use axum::response::Response;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tower::ServiceExt;

use super::websocket_failures::sign_token;
use super::*;
use crate::listener::{IDLE_TIMEOUT, serve_http};

const LARGE_VALUE: &str = "hex(zeroblob(300000))";

impl Server {
    fn build_router(&self) -> axum::Router {
        crate::build_router(self.state.clone(), axum::Router::new())
    }

    /// Returns a response whose body has not been read.
    async fn call_router(&self, path: &str, token: &str, body: Body) -> Response {
        let request = Request::post(path).header("authorization", format!("Bearer {token}"));
        let response = self.build_router().oneshot(request.body(body).unwrap());
        response.await.unwrap()
    }
}

#[tokio::test]
async fn unread_responses_count_toward_the_budget_of_their_tenant() {
    let sql = format!("SELECT {LARGE_VALUE}");
    for (path, body) in [
        ("v3/pipeline", create_pipeline(&sql)),
        ("v1/execute", json!({"stmt": {"sql": sql}})),
        (
            "v3/cursor",
            json!({"batch": {"steps": [{"stmt": {"sql": sql}}]}}),
        ),
    ] {
        let server =
            Server::start_with_budget(Authenticator::disabled(), BufferBudget::new(2 << 20));
        let post = async |tenant: &str, path: &str, body: &Value| {
            let path = format!("/t/{tenant}/{path}");
            server.call_router(&path, "", body.to_string().into()).await
        };
        let unread_response = post("acme", path, &body).await;
        assert_eq!(unread_response.status(), 200, "{path}");
        assert_eq!(post("acme", path, &body).await.status(), 429, "{path}");
        assert_eq!(post("other", path, &body).await.status(), 200, "{path}");
        for (sql, expected_status) in [
            ("CREATE TABLE t (a)".to_owned(), 200),
            (
                format!("INSERT INTO t VALUES (1) RETURNING {LARGE_VALUE}"),
                500,
            ),
            (format!("SELECT length('{}')", "x".repeat(600_000)), 429),
        ] {
            let response = post("acme", "v3/pipeline", &create_pipeline(&sql)).await;
            assert_eq!(response.status(), expected_status, "{path}");
        }
        let (mut client, _) = server.connect(None).await;
        client.open_stream(1).await;
        assert_eq!(client.run_sql(1, &sql).await["error"]["code"], "OVERLOADED");
        drop(unread_response);
        assert_eq!(post("acme", path, &body).await.status(), 200, "{path}");
    }
}

#[tokio::test]
async fn dropped_response_of_reads_and_a_commit_has_an_unknown_outcome() {
    let server = Server::start_with_budget(Authenticator::disabled(), BufferBudget::new(2 << 20));
    let (path, query) = ("/t/acme/v3/pipeline", format!("SELECT {LARGE_VALUE}"));
    let begin = json!({"requests": [{"type": "sequence", "sql": "BEGIN; CREATE TABLE t (a)"}]});
    let baton = server.post(path, &[], begin).await.1[0]["baton"].take();
    let body = create_pipeline(&query).to_string();
    let _unread_response = server.call_router(path, "", body.into()).await;
    let requests = json!([
        {"type": "sequence", "sql": "SAVEPOINT a"},
        {"type": "execute", "stmt": {"sql": query}},
        {"type": "sequence", "sql": "RELEASE a; COMMIT"},
        {"type": "close"},
    ]);
    let (_, response) =
        (server.post(path, &[], json!({"baton": baton, "requests": requests}))).await;
    assert_eq!(response[0]["code"], "OUTCOME_UNKNOWN");
    let (_, response) = (server.post(path, &[], create_pipeline("SELECT * FROM t"))).await;
    assert_eq!(response[0]["results"][0]["type"], "ok");
}

#[tokio::test(start_paused = true)]
async fn connection_is_closed_when_its_client_stalls() {
    let server = Server::start(Authenticator::disabled());
    let body = create_pipeline("SELECT hex(zeroblob(30000))").to_string();
    for missing_byte_count in [0, 1] {
        let (mut client, socket) = tokio::io::duplex(1024);
        let length = body.len() + missing_byte_count;
        let request =
            format!("POST /t/acme/v3/pipeline HTTP/1.1\r\ncontent-length: {length}\r\n\r\n{body}");
        client.write_all(request.as_bytes()).await.unwrap();
        let connection = serve_http(
            socket,
            server.build_router(),
            server.state.clone(),
            Default::default(),
        );
        let started_at = tokio::time::Instant::now();
        _ = tokio::time::timeout(IDLE_TIMEOUT.mul_f64(1.1), connection)
            .await
            .unwrap();
        assert!(started_at.elapsed() >= IDLE_TIMEOUT);
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        let expected_status = ["200", "408"][missing_byte_count];
        assert_eq!(response.split(' ').nth(1), Some(expected_status));
    }
}

/// The client stalls in its header, in its body, or before it reads the response.
#[tokio::test(start_paused = true)]
async fn stalled_client_does_not_block_a_shutdown() {
    let body = create_pipeline("SELECT hex(zeroblob(30000))").to_string();
    let request = format!(
        "POST /t/acme/v3/pipeline HTTP/1.1\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    );
    for sent_byte_count in [10, request.len() - 1, request.len()] {
        let server = Server::start(Authenticator::disabled());
        let (mut client, socket) = tokio::io::duplex(1024);
        let sent_bytes = &request.as_bytes()[..sent_byte_count];
        client.write_all(sent_bytes).await.unwrap();
        let shutdown = server.state.shutdown.clone();
        let connection = serve_http(
            socket,
            server.build_router(),
            server.state.clone(),
            shutdown,
        );
        let shut_down = async {
            tokio::time::sleep(Duration::from_secs(33)).await;
            server.state.shutdown.cancel();
            tokio::time::sleep(Duration::from_secs(11)).await;
        };
        tokio::select! {
            _ = connection => assert!(server.state.shutdown.is_cancelled()),
            () = shut_down => panic!("the connection is open after {sent_byte_count} bytes"),
        }
    }
}

#[tokio::test]
async fn token_is_checked_again_after_the_body() {
    let key = RootKey::from_secret(b"first secret");
    let server = Server::start(Authenticator::new(&key));
    let claims = Claims {
        tenant: Some("acme".into()),
        ..Claims::default()
    };
    let authenticator = server.state.authenticator.clone();
    let body = Body::from_stream(futures::stream::once(async move {
        authenticator.replace_keys(&[]);
        Ok::<_, Infallible>(create_pipeline("CREATE TABLE t (a)").to_string())
    }));
    let token = key.sign_token(&claims).unwrap();
    let response = server.call_router("/t/acme/v3/pipeline", &token, body);
    assert_eq!(response.await.status(), 401);
}

#[tokio::test]
async fn revoked_token_reserves_none_of_its_tenants_buffers() {
    let key = RootKey::from_secret(b"test secret");
    let server = Server::start_with_budget(Authenticator::new(&key), BufferBudget::new(2 << 20));
    let (token, sql) = (
        sign_token(&key),
        format!("SELECT length('{}')", "x".repeat(200_000)),
    );
    let refuse_token = || *server.backend.next_error.lock() = Some(ErrorKind::TokenRejected);
    let buffers = &server.state.backend.buffers;
    let _unconfirmed = buffers.reserve_unconfirmed(&"acme".parse().unwrap(), 1 << 20);
    let post = |body: String| server.call_router("/t/acme/v3/pipeline", &token, body.into());
    // This body is not JSON, so only the confirmation reaches the backend.
    refuse_token();
    assert_eq!(post(sql.clone()).await.status(), 401);
    assert_eq!(post(create_pipeline(&sql).to_string()).await.status(), 200);

    let request = json!({"type": "store_sql", "sql_id": 1, "sql": sql});
    let message = json!({"type": "request", "request_id": 1, "request": request});
    for expected_type in ["response_ok", "hello_error"] {
        let (mut client, _) = server.connect(Some(&token)).await;
        assert_eq!(
            client.exchange_message(message.clone()).await["type"],
            expected_type
        );
        refuse_token();
    }
}

#[tokio::test]
async fn token_without_a_verdict_reserves_none_of_its_tenants_buffers() {
    let key = RootKey::from_secret(b"test secret");
    let server = Server::start_with_budget(Authenticator::new(&key), BufferBudget::new(2 << 20));
    let (token, sql) = (sign_token(&key), "x".repeat(200_000));
    let buffers = &server.state.backend.buffers;
    let _unconfirmed = buffers.reserve_unconfirmed(&"acme".parse().unwrap(), 1 << 20);
    let request = json!({"type": "store_sql", "sql_id": 1, "sql": sql});
    let message = json!({"type": "request", "request_id": 1, "request": request});
    // A WebSocket repeats a probe that was refused for an overload, and the second succeeds.
    for (kind, status, response_type, code) in [
        (
            ErrorKind::Unavailable,
            503,
            "hello_error",
            Some("UNAVAILABLE"),
        ),
        (ErrorKind::Overloaded, 429, "response_ok", None),
    ] {
        let fail_probe = || *server.backend.next_error.lock() = Some(kind);
        // This body is not JSON, so it would get HTTP 400 if it were read.
        fail_probe();
        let response = server.call_router("/t/acme/v3/pipeline", &token, sql.clone().into());
        assert_eq!(response.await.status(), status);

        let (mut client, _) = server.connect(Some(&token)).await;
        fail_probe();
        let response = client.exchange_message(message.clone()).await;
        assert_eq!(response["type"], response_type);
        assert_eq!(response["error"]["code"].as_str(), code);

        let (mut client, _) = server.connect(Some(&token)).await;
        client.open_stream(1).await;
        assert_eq!(client.run_sql(1, "SELECT 1").await["type"], "response_ok");
        fail_probe();
        let response = client.exchange_message(message.clone()).await;
        assert_eq!(response["type"], "response_ok");
    }
}
