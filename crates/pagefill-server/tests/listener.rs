//! Shutdown of the listener.

use std::sync::Arc;

use async_trait::async_trait;
use axum::Router;
use axum::routing::get;
use bytes::Bytes;
use pagefill_format::TenantName;
use pagefill_hrana::{Access, PipelineRequest};
use pagefill_server::{AppState, Authenticator, Backend, Listener, RequestError, build_router};
use tokio::sync::Barrier;

struct UnusedBackend;

#[async_trait]
impl Backend for UnusedBackend {
    async fn execute(
        &self,
        _: &TenantName,
        _: PipelineRequest,
        _: Access,
    ) -> Result<Bytes, RequestError> {
        unreachable!("no SQL is sent")
    }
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
    let state = AppState::new(Arc::new(UnusedBackend), Authenticator::disabled());
    let listener = Listener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = listener.get_url().unwrap();
    let router = build_router(state.clone(), Router::new().route("/", get(handler)));
    let server = tokio::spawn(listener.serve(router, state.clone()));
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = tokio::spawn(client.get(url).send());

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
