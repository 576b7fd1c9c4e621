//! Clients that disconnect while their requests wait.

use tokio::io::AsyncWriteExt;

use super::websocket_failures::{create_execute, open_client};
use super::*;
use crate::sql::MAX_REQUEST_BYTES;

const INSERT: &str = "INSERT INTO t VALUES (1)";

/// Counts one backend call until it is dropped.
pub(super) struct RunningCall<'a>(&'a AtomicUsize);

impl<'a> RunningCall<'a> {
    pub fn start(call_count: &'a AtomicUsize) -> Self {
        call_count.fetch_add(1, Relaxed);
        Self(call_count)
    }
}

impl Drop for RunningCall<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Calls `disconnect` while stream 1 has a transaction open, and stream 2 has one write in the
/// backend and another in its queue. Asserts that none of the three writes is applied.
async fn assert_writes_are_withdrawn(disconnect: impl AsyncFnOnce(Client) -> Option<Client>) {
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    client.run_sql(1, "BEGIN IMMEDIATE").await;
    client.run_sql(1, INSERT).await;
    client.open_stream(2).await;
    let gate = server.backend.new_stream_gate.write().await;
    client.send_message(create_execute(2, INSERT)).await;
    (server.wait_until(|backend| backend.running_call_count.load(Relaxed) == 1)).await;
    client.send_message(create_execute(2, INSERT)).await;
    let _open_socket = disconnect(client).await;
    let withdrawal = server.wait_until(|backend| {
        backend.running_call_count.load(Relaxed) == 0 && backend.sessions.lock().is_empty()
    });
    // Shorter than the pings of an idle connection take to find a disconnect.
    (tokio::time::timeout(Duration::from_secs(20), withdrawal).await).unwrap();
    drop(gate);
    let mut client = open_client(&server, None).await;
    assert_eq!(client.query_integer("SELECT count(*) FROM t").await, "0");
}

#[tokio::test]
async fn close_frame_withdraws_writes() {
    assert_writes_are_withdrawn(async |mut client| {
        client.0.close(None).await.unwrap();
        Some(client)
    })
    .await;
}

#[tokio::test]
async fn closed_socket_withdraws_writes() {
    assert_writes_are_withdrawn(async |_| None).await;
}

#[tokio::test]
async fn close_frame_withdraws_writes_while_the_server_is_closing() {
    assert_writes_are_withdrawn(async |mut client| {
        client.send_message(json!({"type": "unknown"})).await;
        client.0.close(None).await.unwrap();
        Some(client)
    })
    .await;
}

#[tokio::test]
async fn closed_socket_withdraws_writes_after_an_invalid_frame() {
    assert_writes_are_withdrawn(async |mut client| {
        client.0.get_mut().write_all(&[0xff; 16]).await.unwrap();
        None
    })
    .await;
}

#[tokio::test]
async fn closed_socket_withdraws_writes_while_reading_is_paused() {
    assert_writes_are_withdrawn(async |mut client| {
        // An idle transaction would keep the server reading.
        client.run_sql(1, "ROLLBACK").await;
        let large_insert = format!("{INSERT} -- {}", "x".repeat(MAX_REQUEST_BYTES / 2));
        for _ in 0..2 {
            client.send_message(create_execute(2, &large_insert)).await;
        }
        None
    })
    .await;
}

#[tokio::test]
async fn invalid_frame_does_not_withdraw_the_writes_of_a_connected_client() {
    let server = Server::start(Authenticator::disabled());
    let mut client = open_client(&server, None).await;
    client.open_stream(2).await;
    let gate = server.backend.new_stream_gate.write().await;
    client.send_message(create_execute(2, INSERT)).await;
    client.0.get_mut().write_all(&[0xff; 16]).await.unwrap();
    assert!(client.0.next().await.unwrap().unwrap().is_ping());
    drop(gate);
    assert_eq!(client.receive_message().await["type"], "response_ok");
    assert_eq!(client.receive_message().await["close_code"], 1002);
}
