//! Routing and shutdown.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use axum::routing::get;
use bytes::Bytes;
use pagefill_cluster::Grant;
use pagefill_cluster::ParsedPipeline;
use pagefill_format::TenantName;
use pagefill_server::{AppState, Authenticator, Backend, Listener, RequestError, build_router};
use tokio::sync::Barrier;
use tokio::task::JoinHandle;

struct UnusedBackend;

#[async_trait]
impl Backend for UnusedBackend {
    async fn execute(
        &self,
        _: &TenantName,
        _: &ParsedPipeline,
        _: Grant,
    ) -> Result<Bytes, RequestError> {
        unreachable!("no SQL is sent")
    }
}

fn start_server(admin_router: Router) -> (String, AppState, JoinHandle<()>) {
    let state = AppState::new(Arc::new(UnusedBackend), Authenticator::disabled());
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = listener.get_url().unwrap();
    let server = listener.serve(build_router(state.clone(), admin_router), state.clone());
    (url, state, tokio::spawn(server))
}

#[tokio::test]
async fn shutdown_waits_for_a_request_in_progress() {
    let barrier = Arc::new(Barrier::new(2));
    let handler_barrier = barrier.clone();
    let handler = async move || {
        handler_barrier.wait().await;
        handler_barrier.wait().await;
        "finished"
    };
    let (url, state, server) = start_server(Router::new().route("/slow", get(handler)));
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = tokio::spawn(client.get(format!("{url}/slow")).send());

    barrier.wait().await;
    state.shutdown.cancel();
    tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    assert!(!server.is_finished());
    barrier.wait().await;
    let response = request.await.unwrap().unwrap();
    assert_eq!(response.headers()["connection"], "close");
    assert_eq!(response.text().await.unwrap(), "finished");
    server.await.unwrap();
}

#[tokio::test]
async fn panic_of_a_handler_is_contained() {
    let handler = async || pagefill_runtime::panic_scope::is_panic_contained().to_string();
    let (url, ..) = start_server(Router::new().route("/scope", get(handler)));
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let response = client.get(format!("{url}/scope")).send().await.unwrap();
    assert_eq!(response.text().await.unwrap(), "true");
}

#[tokio::test]
async fn root_serves_the_status_page_and_websockets() {
    let (url, ..) = start_server(Router::new());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let page = client.get(&url).send().await.unwrap().text().await.unwrap();
    assert!(page.contains("<title>pagefill</title>"));

    let mut request = client.get(&url);
    for (name, value) in [
        ("host", "acme.localhost"),
        ("connection", "upgrade"),
        ("upgrade", "websocket"),
        ("sec-websocket-version", "13"),
        ("sec-websocket-key", "MDEyMzQ1Njc4OWFiY2RlZg=="),
        ("sec-websocket-protocol", "hrana2"),
    ] {
        request = request.header(name, value);
    }
    assert_eq!(request.send().await.unwrap().status(), 101);
}

#[tokio::test]
async fn preflight_allows_the_authorization_header() {
    let (url, ..) = start_server(Router::new());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = client
        .request(
            reqwest::Method::OPTIONS,
            format!("{url}/t/acme/v2/pipeline"),
        )
        .header("origin", "http://localhost:3000")
        .header("access-control-request-method", "POST")
        .header("access-control-request-headers", "authorization");
    let response = request.send().await.unwrap().error_for_status().unwrap();
    assert_eq!(
        response.headers()["access-control-allow-headers"],
        "authorization"
    );
}

#[tokio::test]
async fn shutdown_serves_a_connection_in_the_accept_backlog() {
    use std::io::{Read, Write};
    let (url, state, server) = start_server(Router::new().route("/echo", get(async || "pong")));
    // Nothing yields before the cancellation, so the runtime has not seen the connection by then.
    let mut stream = std::net::TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    (stream.write_all(b"GET /echo HTTP/1.1\r\nHost: localhost\r\n\r\n")).unwrap();
    state.shutdown.cancel();
    server.await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.ends_with("pong"), "{response}");
}

/// A request with an `Origin` goes through the router, and one without it does not.
#[tokio::test]
async fn pipeline_is_checked_alike_with_and_without_the_router() {
    let (url, ..) = start_server(Router::new());
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let refused_body = r#"{"baton":null,"requests":[{"type":"sequence","sql":"SELECT 1"}]}"#;
    for (method, tenant, host, body, expected_code) in [
        ("POST", "acme", "pages.example", "{}", "FORBIDDEN"),
        ("POST", "acme", "localhost", "{", "INVALID_REQUEST"),
        (
            "POST",
            "%61cme",
            "localhost",
            refused_body,
            "CLIENT_REFUSED",
        ),
        ("POST", "acme", "localhost", refused_body, "CLIENT_REFUSED"),
        ("POST", "a$", "localhost", refused_body, "INVALID_REQUEST"),
        ("PUT", "acme", "localhost", "{}", "METHOD_NOT_ALLOWED"),
    ] {
        let mut responses = Vec::new();
        for origin in [None, Some("http://localhost:3000")] {
            let url = format!("{url}/t/{tenant}/v3/pipeline");
            let mut request = client.request(method.parse().unwrap(), url);
            if let Some(origin) = origin {
                request = request.header("origin", origin);
            }
            let response = request
                .header("host", host)
                .body(body)
                .send()
                .await
                .unwrap();
            if origin.is_some() && expected_code != "FORBIDDEN" {
                assert_eq!(response.headers()["access-control-allow-origin"], "*");
            }
            responses.push((response.status(), response.text().await.unwrap()));
        }
        assert_eq!(responses[0], responses[1]);
        assert!(responses[0].1.contains(expected_code), "{responses:?}");
    }
}
