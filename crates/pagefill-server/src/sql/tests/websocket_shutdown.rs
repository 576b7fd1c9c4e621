//! Clients that send their next request whenever a response arrives, while the server shuts down.

use super::*;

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
