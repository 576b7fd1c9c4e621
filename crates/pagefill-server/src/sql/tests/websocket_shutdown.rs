//! Clients that send their next request whenever a response arrives, while the server shuts down.

use tokio::time::{Instant, sleep};

use super::websocket_failures::create_execute;
use super::*;
use crate::sql::websocket::drain::Drain;

/// Runs `statements` in a loop on each of several streams, each of which starts at another one.
/// Returns the index of the statement that each stream was answered last.
async fn run_until_closed(statements: &[&str]) -> Vec<usize> {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    let mut statement_indexes = Vec::from_iter((0..4).map(|index| index % statements.len()));
    for (stream_id, &statement_index) in statement_indexes.iter().enumerate() {
        client.open_stream(stream_id as i32).await;
        for sql in &statements[..statement_index] {
            client.run_sql(stream_id as i32, sql).await;
        }
    }
    let create_request = |stream_id: usize, statement_index: usize| {
        let stmt = json!({"sql": statements[statement_index]});
        let request = json!({"type": "execute", "stream_id": stream_id, "stmt": stmt});
        Message::from(
            json!({"type": "request", "request_id": stream_id, "request": request}).to_string(),
        )
    };
    server.state.shutdown.cancel();
    assert!(client.0.next().await.unwrap().unwrap().is_ping());
    let mut ready_stream_ids = Vec::from_iter(0..statement_indexes.len());
    let mut last_indexes = vec![usize::MAX; statement_indexes.len()];
    for _ in 0..100 {
        for stream_id in ready_stream_ids.drain(..) {
            let request = create_request(stream_id, statement_indexes[stream_id]);
            client.0.send(request).await.unwrap();
        }
        let message = client.receive_message().await;
        if message["type"] == "hello_error" {
            return last_indexes;
        }
        assert_eq!(message["type"], "response_ok");
        let stream_id = message["request_id"].as_u64().unwrap() as usize;
        last_indexes[stream_id] = statement_indexes[stream_id];
        statement_indexes[stream_id] = (statement_indexes[stream_id] + 1) % statements.len();
        ready_stream_ids.push(stream_id);
    }
    panic!("the server still answers after 100 responses");
}

#[tokio::test]
async fn large_responses_are_held_until_the_closure() {
    let last_indexes = run_until_closed(&["SELECT hex(zeroblob(70000))"]).await;
    assert_eq!(last_indexes, [0; 4]);
}

#[tokio::test]
async fn each_stream_stops_after_its_commit() {
    let last_indexes = run_until_closed(&["BEGIN", "SELECT 1", "COMMIT"]).await;
    assert_eq!(last_indexes, [2; 4]);
}

#[tokio::test(start_paused = true)]
async fn transaction_that_begins_during_the_drain_gets_five_seconds() {
    let (drain, second) = (Drain::default(), Duration::from_secs(1));
    drain.start();
    sleep(4 * second).await;
    let _transaction = drain.track_transaction(Instant::now());
    sleep(4 * second).await;
    assert!(drain.waits_for_transactions() && !drain.is_timed_out());
    assert!(!drain.holds_response(true) && drain.holds_response(false));
    sleep(2 * second).await;
    assert!(!drain.waits_for_transactions() && drain.holds_response(true));
}

#[tokio::test(start_paused = true)]
async fn drain_ends_although_transactions_keep_beginning() {
    let (drain, requested_at) = (Drain::default(), Instant::now());
    drain.start();
    for _ in 0..21 {
        let _transaction = drain.track_transaction(requested_at);
        sleep(Duration::from_secs(1)).await;
    }
    assert!(drain.is_timed_out());
}

#[tokio::test(start_paused = true)]
async fn late_transactions_do_not_shorten_the_time_of_an_earlier_one() {
    let drain = Drain::default();
    drain.start();
    sleep(Duration::from_secs(4)).await;
    let earlier_transaction = drain.track_transaction(Instant::now());
    sleep(Duration::from_secs(3)).await;
    let _late_transactions = [(); 20].map(|()| drain.track_transaction(Instant::now()));
    assert!(!drain.is_timed_out());
    drop(earlier_transaction);
    assert!(drain.is_timed_out());
}

/// Begins a transaction every 100 ms, and awaits no COMMIT's response. Each stays open until
/// `overlap_count` more have begun. Returns how many began before the closure.
async fn count_transactions_until_closed(overlap_count: i32) -> i32 {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    server.state.shutdown.cancel();
    for stream_id in 0.. {
        let request = json!({"type": "open_stream", "stream_id": stream_id});
        let open = json!({"type": "request", "request_id": -1, "request": request});
        for message in [open, create_execute(stream_id, "BEGIN")] {
            _ = client.0.feed(message.to_string().into()).await;
        }
        _ = client.0.flush().await;
        loop {
            let message = client.receive_message().await;
            if message["type"] == "hello_error" {
                return stream_id;
            }
            if message["request_id"] == stream_id && message["response"]["type"] == "execute" {
                break;
            }
        }
        if stream_id >= overlap_count {
            let commit = create_execute(stream_id - overlap_count, "COMMIT");
            _ = client.0.send(commit.to_string().into()).await;
        }
        sleep(Duration::from_millis(100)).await;
    }
    unreachable!("the range has no end");
}

#[tokio::test]
async fn client_that_keeps_beginning_transactions_is_closed_between_two() {
    let transaction_count = count_transactions_until_closed(0).await;
    assert!(transaction_count < 50, "{transaction_count}");
}

#[tokio::test]
async fn overlapping_new_transactions_do_not_prolong_the_drain() {
    let transaction_count = count_transactions_until_closed(1).await;
    assert!(transaction_count < 80, "{transaction_count}");
}

#[tokio::test]
async fn largest_held_response_is_sent_first() {
    let server = Server::start(Authenticator::disabled());
    let (mut client, _) = server.connect(None).await;
    for stream_id in [1, 2] {
        client.open_stream(stream_id).await;
    }
    server.state.shutdown.cancel();
    // The server closes only after the pong, which the client sends when it next reads.
    let MaybeTlsStream::Plain(socket) = client.0.get_ref() else {
        panic!("the test server has no TLS");
    };
    socket.peek(&mut [0]).await.unwrap();
    for (stream_id, sql) in [(1, "SELECT 1"), (2, "SELECT hex(zeroblob(70000))")] {
        client.send_message(create_execute(stream_id, sql)).await;
        (server.wait_until(|backend| backend.sessions.lock().len() == stream_id as usize)).await;
    }
    assert_eq!(client.receive_message().await["request_id"], 2);
    assert_eq!(client.receive_message().await["request_id"], 1);
    assert_eq!(client.receive_message().await["type"], "hello_error");
}
