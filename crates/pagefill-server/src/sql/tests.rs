//! Tests of the endpoints on a backend over plain SQLite.

mod http_failures;
mod refused_drivers;
mod slow_clients;
mod websocket_disconnect;
mod websocket_failures;
mod websocket_shutdown;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use pagefill_cluster::{Baton, Grant, ParsedPipeline, TransactionState};
use pagefill_format::{Epoch, RequestId, TenantName};
use pagefill_hrana::PipelineResponse;
use pagefill_sql::{Limits, Session};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use crate::{
    AppState, Authenticator, Backend, BufferBudget, Claims, ErrorKind, Listener, Permission,
    RequestError, RootKey,
};

const LARGE_QUERY: &str =
    "WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 50000) SELECT i FROM n";

/// Keeps a file for each tenant and issues single-use batons whose epoch counts the requests.
struct SqliteBackend {
    directory: TempDir,
    sessions: Mutex<HashMap<Epoch, Session>>,
    baton_count: Mutex<u64>,
    /// Loses each stream after its request, as an owner that is shutting down does.
    is_losing_streams: AtomicBool,
    /// Like `is_losing_streams`, for one request.
    loses_next_stream: AtomicBool,
    /// The error of the next request, which leaves its stream intact.
    next_error: Mutex<Option<ErrorKind>>,
    /// Requests without a baton wait while a test holds this exclusively.
    new_stream_gate: tokio::sync::RwLock<()>,
    running_call_count: AtomicUsize,
    latest_grant: Mutex<Option<Grant>>,
}

#[async_trait]
impl Backend for SqliteBackend {
    async fn execute(
        &self,
        tenant: &TenantName,
        pipeline: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        let _call = websocket_disconnect::RunningCall::start(&self.running_call_count);
        *self.latest_grant.lock() = Some(grant);
        if pipeline.baton.is_none() {
            drop(self.new_stream_gate.read().await);
        }
        if let Some(kind) = self.next_error.lock().take() {
            let message = "injected";
            return Err(kind.with_message(message));
        }
        let mut sessions = self.sessions.lock();
        let mut session = match pipeline.baton.unwrap_or_default().stream {
            Some((epoch, _)) => sessions
                .remove(&epoch)
                .ok_or(ErrorKind::StreamExpired.with_message("expired"))?,
            None => {
                let connection =
                    rusqlite::Connection::open(self.directory.path().join(tenant.as_str()));
                Session::new(connection.unwrap(), Limits::default(), Box::new(|| None)).unwrap()
            }
        };
        let results = session.execute(&pipeline.workload.requests, grant.access);
        *self.baton_count.lock() += 1;
        let epoch = (!session.is_closed()).then(|| Epoch::new(*self.baton_count.lock()));
        let baton = epoch.map(|epoch| Baton {
            counters: session.get_counters(),
            stream: Some((epoch, RequestId::generate())),
            transaction: TransactionState::from_session(&session),
        });
        let is_lost =
            self.is_losing_streams.load(Relaxed) || self.loses_next_stream.swap(false, Relaxed);
        let session = Some(session).filter(|_| !is_lost);
        sessions.extend(epoch.zip(session));
        Ok(serde_json::to_vec(&PipelineResponse {
            baton: baton.map(|baton| baton.encode()),
            base_url: None,
            results,
        })
        .unwrap()
        .into())
    }
}

struct Server {
    url: String,
    backend: Arc<SqliteBackend>,
    state: AppState,
}

impl Server {
    fn start(authenticator: Authenticator) -> Self {
        Self::start_with_budget(authenticator, BufferBudget::default())
    }

    fn start_with_budget(authenticator: Authenticator, buffers: BufferBudget) -> Self {
        let directory = TempDir::new().unwrap();
        let backend = Arc::new(SqliteBackend {
            directory,
            sessions: Mutex::default(),
            baton_count: Mutex::default(),
            is_losing_streams: AtomicBool::new(false),
            loses_next_stream: AtomicBool::new(false),
            next_error: Mutex::default(),
            new_stream_gate: Default::default(),
            running_call_count: AtomicUsize::new(0),
            latest_grant: Mutex::default(),
        });
        let mut state = AppState::new(backend.clone(), authenticator);
        state.backend.buffers = buffers;
        let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let url = listener.get_url().unwrap();
        tokio::spawn(listener.serve(
            crate::build_router(state.clone(), axum::Router::new()),
            state.clone(),
        ));
        Self {
            url,
            backend,
            state,
        }
    }

    async fn post(
        &self,
        path: &str,
        headers: &[(&str, &str)],
        body: impl ToString,
    ) -> (u16, Vec<Value>) {
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let request = client
            .post(format!("{}{path}", self.url))
            .body(body.to_string());
        let request = headers.iter().fold(request, |request, (name, value)| {
            request.header(*name, *value)
        });
        let response = request.send().await.unwrap();
        let status = response.status().as_u16();
        (
            status,
            response
                .text()
                .await
                .unwrap()
                .lines()
                .map(|line| serde_json::from_str(line).unwrap())
                .collect(),
        )
    }

    /// Connects to tenant `acme` and returns the answer to `hello`.
    async fn connect(&self, token: Option<&str>) -> (Client, Value) {
        let uri = format!("{}/t/acme", self.url.replace("http", "ws"))
            .parse()
            .unwrap();
        let request = ClientRequestBuilder::new(uri)
            .with_sub_protocol("hrana3-protobuf")
            .with_sub_protocol("hrana2")
            .with_sub_protocol("hrana3");
        let (socket, response) = tokio_tungstenite::connect_async(request).await.unwrap();
        assert_eq!(response.headers()["sec-websocket-protocol"], "hrana3");
        let mut client = Client(socket);
        let response = client
            .exchange_message(json!({"type": "hello", "jwt": token}))
            .await;
        (client, response)
    }

    async fn wait_until(&self, condition: impl Fn(&SqliteBackend) -> bool) {
        let poll = async {
            while !condition(&self.backend) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), poll)
            .await
            .unwrap();
    }
}

struct Client(WebSocketStream<MaybeTlsStream<TcpStream>>);

impl Client {
    async fn receive_message(&mut self) -> Value {
        loop {
            return match self.0.next().await.unwrap().unwrap() {
                Message::Ping(_) => continue,
                Message::Close(frame) => json!({"close_code": u16::from(frame.unwrap().code)}),
                message => serde_json::from_str(message.to_text().unwrap()).unwrap(),
            };
        }
    }

    async fn send_message(&mut self, message: Value) {
        self.0.send(message.to_string().into()).await.unwrap();
    }

    async fn exchange_message(&mut self, message: Value) -> Value {
        self.send_message(message).await;
        self.receive_message().await
    }

    async fn send_request(&mut self, request: Value) -> Value {
        self.exchange_message(json!({"type": "request", "request_id": 7, "request": request}))
            .await
    }

    async fn open_stream(&mut self, stream_id: i32) {
        let response = self
            .send_request(json!({"type": "open_stream", "stream_id": stream_id}))
            .await;
        assert_eq!(
            response,
            json!({"type": "response_ok", "request_id": 7, "response": {"type": "open_stream"}})
        );
    }

    async fn run_sql(&mut self, stream_id: i32, sql: &str) -> Value {
        self.send_request(json!({"type": "execute", "stream_id": stream_id, "stmt": {"sql": sql}}))
            .await
    }
}

fn create_pipeline(sql: &str) -> Value {
    json!({"requests": [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]})
}

#[tokio::test]
async fn tenant_is_selected_by_path_then_namespace_then_host() {
    let server = Server::start(Authenticator::disabled());
    let headers = [("x-namespace", "second"), ("host", "third.localhost:1")];
    for (path, headers, expected) in [
        ("/t/v2/v2/pipeline", &headers[..], "v2"),
        ("/v3/pipeline", &headers[..], "second"),
        ("/v2/pipeline", &headers[1..], "third"),
    ] {
        assert_eq!(
            server
                .post(path, headers, create_pipeline("CREATE TABLE t (a)"))
                .await
                .0,
            200
        );
        assert!(
            server.backend.directory.path().join(expected).exists(),
            "{expected}"
        );
    }
}

#[tokio::test]
async fn invalid_requests_get_errors_that_name_the_cause() {
    let server = Server::start(Authenticator::disabled());
    let valid_body = create_pipeline("SELECT 1").to_string();
    for (path, body, expected_status, expected_text) in [
        (
            "/t/v2/pipeline",
            valid_body.as_str(),
            400,
            "must end with a slash",
        ),
        ("/t/acme/v3-protobuf/pipeline", "", 404, "Protobuf"),
        ("/v2/pipeline", &valid_body, 400, "names no tenant"),
        ("/t/a.b/v2/pipeline", &valid_body, 400, "a.b"),
        ("/t/acme/v2/pipeline", "{}", 400, "missing field `requests`"),
        (
            "/t/acme/v2/pipeline",
            r#"{"requests": [{"type": "read_spool"}]}"#,
            400,
            "unknown type",
        ),
        (
            "/t/acme/v2/pipeline",
            r#"{"baton": "old", "requests": []}"#,
            400,
            "not issued by this service",
        ),
        (
            "/t/acme/v2/pipeline",
            &" ".repeat(super::MAX_REQUEST_BYTES + 1),
            413,
            "REQUEST_TOO_LARGE",
        ),
    ] {
        let (status, lines) = server.post(path, &[], body).await;
        assert_eq!(status, expected_status, "{lines:?}");
        assert!(lines[0].to_string().contains(expected_text), "{lines:?}");
    }
}

#[tokio::test]
async fn http_cursor_returns_every_chunk_and_a_usable_baton() {
    let server = Server::start(Authenticator::disabled());
    let body =
        json!({"batch": {"steps": [{"stmt": {"sql": "BEGIN"}}, {"stmt": {"sql": LARGE_QUERY}}]}});
    let (_, lines) = server.post("/t/acme/v3/cursor", &[], body).await;
    let values = lines
        .iter()
        .filter_map(|line| line["row"][0]["value"].as_str()?.parse::<u32>().ok());
    assert!(values.eq(1..=50_000));
    let body = json!({"baton": lines[0]["baton"], "requests": [{"type": "get_autocommit"}]});
    let (_, lines) = server.post("/t/acme/v3/pipeline", &[], body).await;
    assert_eq!(lines[0]["results"][0]["response"]["is_autocommit"], false);
}

#[tokio::test]
async fn cursor_that_loses_its_stream_says_whether_it_has_committed() {
    let server = Server::start(Authenticator::disabled());
    server.backend.is_losing_streams.store(true, Relaxed);
    for (first_sql, expected_code) in [
        ("SELECT 1", "STREAM_EXPIRED"),
        ("CREATE TABLE t (a)", "OUTCOME_UNKNOWN"),
    ] {
        let steps = [first_sql, LARGE_QUERY].map(|sql| json!({"stmt": {"sql": sql}}));
        let body = json!({"batch": {"steps": steps}});
        let (_, lines) = server.post("/t/acme/v3/cursor", &[], body).await;
        assert_eq!(lines[0]["code"], expected_code);
    }
}

#[tokio::test]
async fn cursor_that_loses_its_stream_runs_again_unless_it_had_state() {
    let server = Server::start(Authenticator::disabled());
    let begin = json!({"requests": [{"type": "execute", "stmt": {"sql": "BEGIN"}}]});
    let (_, lines) = server.post("/t/acme/v3/pipeline", &[], begin).await;
    for (baton, expected) in [
        (&Value::Null, (200, 50_003)),
        (&lines[0]["baton"], (400, 1)),
    ] {
        server.backend.loses_next_stream.store(true, Relaxed);
        let body = json!({"baton": baton, "batch": {"steps": [{"stmt": {"sql": LARGE_QUERY}}]}});
        let (status, lines) = server.post("/t/acme/v3/cursor", &[], body).await;
        assert_eq!((status, lines.len()), expected);
    }
}

#[tokio::test]
async fn dump_and_cursor_state_their_length() {
    let server = Server::start(Authenticator::disabled());
    let create = create_pipeline(&format!("CREATE TABLE t AS {LARGE_QUERY}"));
    server.post("/t/acme/v3/pipeline", &[], create).await;
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let create_cursor = |sql| {
        let request = client.post(format!("{}/t/acme/v3/cursor", server.url));
        request.json(&json!({"batch": {"steps": [{"stmt": {"sql": sql}}]}}))
    };
    for (request, expected_last_line) in [
        (client.get(format!("{}/t/acme/dump", server.url)), "COMMIT;"),
        (create_cursor("SELECT 1"), "step_end"),
        (create_cursor(LARGE_QUERY), "step_end"),
    ] {
        let response = request.send().await.unwrap();
        let (length, text) = (response.content_length(), response.text().await.unwrap());
        assert_eq!(length, Some(text.len() as u64));
        assert!(text.ends_with('\n') && text.lines().last().unwrap().contains(expected_last_line));
    }
}

#[tokio::test]
async fn tokens_are_enforced_on_both_transports() {
    let key = RootKey::from_secret(b"test secret");
    let server = Server::start(Authenticator::new(&key));
    let claims = Claims {
        tenant: Some("acme".into()),
        tenant_permission: Some(Permission::ReadOnly),
        ..Claims::default()
    };
    let token = key.sign_token(&claims).unwrap();
    let authorization = format!("Bearer {token}");
    let headers = [("authorization", authorization.as_str())];
    let body = create_pipeline("CREATE TABLE t (a)");
    assert_eq!(server.post("/t/acme/v2/pipeline", &[], &body).await.0, 401);
    assert_eq!(
        server.post("/t/other/v3/cursor", &headers, &body).await.0,
        403
    );
    let (_, lines) = server.post("/t/acme/v2/pipeline", &headers, &body).await;
    assert_eq!(lines[0]["results"][0]["error"]["code"], "SQLITE_READONLY");

    let (mut client, response) = server.connect(None).await;
    assert_eq!(response["type"], "hello_error");
    assert_eq!(client.receive_message().await["close_code"], 1008);
    let (mut client, _) = server.connect(Some(&token)).await;
    client.open_stream(1).await;
    assert_eq!(
        client.run_sql(1, "CREATE TABLE t (a)").await["error"]["code"],
        "SQLITE_READONLY"
    );
}

#[tokio::test]
async fn websocket_shares_stored_sql_and_fetches_cursors() {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    client
        .send_request(json!({"type": "store_sql", "sql_id": 5, "sql": LARGE_QUERY}))
        .await;
    client.open_stream(1).await;
    let batch = json!({"steps": [{"stmt": {"sql_id": 5}}]});
    client
        .send_request(
            json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 2, "batch": batch}),
        )
        .await;
    let (mut entry_count, mut is_done) = (0, false);
    while !is_done {
        let response = client
            .send_request(json!({"type": "fetch_cursor", "cursor_id": 2, "max_count": 9000}))
            .await;
        let fetched_count = response["response"]["entries"].as_array().unwrap().len();
        assert!((1..=9000).contains(&fetched_count));
        (entry_count, is_done) = (
            entry_count + fetched_count,
            response["response"]["done"] == true,
        );
    }
    assert_eq!(entry_count, 50_002);
    for request in [
        json!({"type": "close_cursor", "cursor_id": 2}),
        json!({"type": "describe", "stream_id": 1, "sql_id": 5}),
        json!({"type": "close_stream", "stream_id": 1}),
    ] {
        assert_eq!(
            client.send_request(request.clone()).await["response"]["type"],
            request["type"]
        );
    }
    assert!(server.backend.sessions.lock().is_empty());
    assert_eq!(
        client.run_sql(1, "SELECT 1").await["error"]["code"],
        "STREAM_NOT_OPEN"
    );
    assert_eq!(
        client.send_request(json!({"type": "unknown"})).await["close_code"],
        1002
    );
}

#[tokio::test]
async fn websocket_stream_whose_transaction_is_lost_fails_until_rollback() {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    client.open_stream(1).await;
    client.run_sql(1, "BEGIN").await;
    server.backend.sessions.lock().clear();
    for _ in 0..2 {
        assert_eq!(
            client.run_sql(1, "CREATE TABLE t (a)").await["error"]["code"],
            "STREAM_EXPIRED"
        );
    }
    for sql in ["ROLLBACK", "CREATE TABLE t (a)"] {
        assert_eq!(client.run_sql(1, sql).await["type"], "response_ok");
    }
}

#[tokio::test]
async fn websocket_keeps_only_autocommit_streams_alive_and_closes_all_on_disconnect() {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    for (stream_id, sql) in [(1, "BEGIN"), (2, "CREATE TEMP TABLE t (a)")] {
        client.open_stream(stream_id).await;
        client.run_sql(stream_id, sql).await;
    }
    server
        .wait_until(|backend| !backend.sessions.lock().contains_key(&Epoch::new(2)))
        .await;
    assert!(server.backend.sessions.lock().contains_key(&Epoch::new(1)));
    assert_eq!(
        client.run_sql(2, "SELECT * FROM t").await["type"],
        "response_ok"
    );
    drop(client);
    server
        .wait_until(|backend| backend.sessions.lock().is_empty())
        .await;
}

#[tokio::test]
async fn websocket_keeps_a_stream_alive_after_a_cursor_ends_its_transaction() {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    client.open_stream(1).await;
    client.run_sql(1, "BEGIN").await;
    let batch = json!({"steps": [{"stmt": {"sql": "COMMIT"}}]});
    let request = json!({"type": "open_cursor", "stream_id": 1, "cursor_id": 2, "batch": batch});
    assert_eq!(client.send_request(request).await["type"], "response_ok");
    let baton_count = *server.backend.baton_count.lock();
    server
        .wait_until(|backend| *backend.baton_count.lock() > baton_count)
        .await;
}

#[tokio::test]
async fn websocket_that_offers_only_protobuf_is_refused() {
    let server = Server::start(Authenticator::disabled());
    let uri = format!("{}/t/acme", server.url.replace("http", "ws"));
    let request =
        ClientRequestBuilder::new(uri.parse().unwrap()).with_sub_protocol("hrana3-protobuf");
    let error = tokio_tungstenite::connect_async(request).await.unwrap_err();
    assert!(error.to_string().contains("404"), "{error}");
}

#[tokio::test]
async fn shutdown_closes_websockets() {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    client.open_stream(1).await;
    server.state.shutdown.cancel();
    assert!(client.0.next().await.unwrap().unwrap().is_ping());
    assert_eq!(client.receive_message().await["type"], "hello_error");
    assert_eq!(client.receive_message().await["close_code"], 1001);
}
