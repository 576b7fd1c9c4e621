use futures::future::join_all;
use object_store::PutMode;

use super::*;

#[tokio::test]
async fn optional_rate_limits_apply_to_their_own_scope_and_method() {
    // The expected outcomes: whether reads, writes to one prefix, and writes to many are throttled.
    for ([bucket_reads_per_s, prefix_writes_per_s, bucket_writes_per_s], expected) in [
        ([1, 0, 0], [true, false, false]),
        ([0, 1, 0], [false, true, false]),
        ([0, 0, 1], [false, true, true]),
    ] {
        let (_store, client) = start_store(Config {
            bucket_reads_per_s,
            prefix_writes_per_s,
            bucket_writes_per_s,
            ..Config::zero_latency()
        })
        .await;
        let is_throttled = async |key: String, is_write| {
            let error = match is_write {
                true => client.put(&key.into(), "x".into()).await.err(),
                false => get_bytes(&client, &key).await.err(),
            };
            error.is_some_and(|error| error.to_string().contains("SlowDown"))
        };
        let mut actual = Vec::new();
        for (separator, is_write) in [("", false), ("/", true), ("", true)] {
            let send = |index| is_throttled(format!("a{separator}{index}/key"), is_write);
            actual.push(join_all((0..50).map(send)).await.contains(&true));
        }
        assert_eq!(actual, expected);
    }
}

#[tokio::test]
async fn idle_connection_is_closed_but_a_slower_request_is_answered() {
    let (store, _) = start_store(Config {
        idle_timeout_ms: 500,
        ..Config::zero_latency().with_first_byte_ms(700, 700)
    })
    .await;
    let mut socket = TcpStream::connect(store.address()).await.unwrap();
    let request = b"GET /test/key HTTP/1.1\r\nhost: store\r\n\r\n";
    socket.write_all(request).await.unwrap();
    let mut response = String::new();
    let read = socket.read_to_string(&mut response);
    let result = tokio::time::timeout(Duration::from_secs(30), read).await;
    result.expect("the store closes the connection").unwrap();
    assert_contains(response, "NoSuchKey");
    assert_eq!(store.get_stats().connection_count, 1);
}

#[tokio::test]
async fn check_then_write_rejects_a_later_write_but_not_a_concurrent_one() {
    let (store, client) = start_store(Config::zero_latency().with_first_byte_ms(200, 200)).await;
    store.set_faults(vec![Fault::new(FaultKind::CheckThenWrite)]);
    // A write follows its check after a random time, which can be too short for a second writer.
    for index in 0..20 {
        let path = Path::from(format!("key{index}"));
        let create = || client.put_opts(&path, "x".into(), PutMode::Create.into());
        let results = join_all((0..16).map(|_| create())).await;
        assert_contains(create().await.unwrap_err(), "PreconditionFailed");
        if results.iter().flatten().count() > 1 {
            return;
        }
    }
    panic!("at most one of the concurrent writes succeeded, for each of 20 keys");
}

#[tokio::test]
async fn access_is_denied_only_to_the_selected_client() {
    let (store, client) = start_store(Config::zero_latency()).await;
    store.set_faults(vec![
        Fault::new(FaultKind::AccessDenied).with_client("expired"),
    ]);
    put_bytes(&client, "key", "x").await;
    let result = get_bytes(&connect_client(&store, "expired"), "key").await;
    assert_contains(result.unwrap_err(), "403 Forbidden");
}

#[tokio::test]
async fn trace_records_the_times_and_length_of_each_request() {
    let (store, client) = start_store(Config::zero_latency().with_first_byte_ms(50, 50)).await;
    put_bytes(&client, "untraced", "x").await;
    let start_trace = async |body| send_request(&store, "PUT /_trace", "", body).await;
    assert_contains(start_trace(r#"{"duration_ms": 60001}"#).await, "exceeds");
    assert_contains(start_trace(r#"{"duration_ms": 60000}"#).await, "now_us");
    put_bytes(&client, "key", generate_bytes(1000)).await;
    get_bytes(&client, "key").await.unwrap();
    let entries = loop {
        let response = send_request(&store, "GET /_trace", "", "").await;
        let body = response.split_once("\r\n\r\n").unwrap().1;
        let entries: Vec<pagefill_s3sim::TraceEntry> = serde_json::from_str(body).unwrap();
        if entries.len() >= 2 {
            break entries;
        }
    };
    let actual: Vec<_> = (entries.iter())
        .map(|entry| (entry.method.as_str(), entry.key.as_str(), entry.length))
        .collect();
    assert_eq!(actual, [("PUT", "key", 0), ("GET", "key", 1000)]);
    for entry in entries {
        assert!(entry.end_us >= Some(entry.start_us + 50_000), "{entry:?}");
    }
}

#[tokio::test]
async fn lowered_egress_applies_to_later_responses() {
    let set_egress =
        async |store| send_request(store, "PUT /_egress", "", r#"{"total_mb_per_s": 1}"#).await;
    let (uncapped_store, _) = start_store(Config::zero_latency()).await;
    assert_contains(set_egress(&uncapped_store).await, "--total-mb-per-s");
    let (store, client) = start_store(Config {
        total_mb_per_s: 10_000.0,
        ..Config::zero_latency()
    })
    .await;
    put_bytes(&client, "key", generate_bytes(200_000)).await;
    assert_contains(set_egress(&store).await, "200 OK");
    get_bytes(&client, "key").await.unwrap();
    let link = &store.get_stats().total_links[0];
    assert!(link.busy_seconds + link.queue_seconds > 0.19, "{link:?}");
}

#[tokio::test]
async fn overlapping_conditional_write_gets_a_conflict() {
    let (store, client) = start_store(Config {
        write_conflicts: true,
        ..Config::zero_latency()
    })
    .await;
    // The first write stays in progress for an hour.
    let delay = FaultKind::ApplyLate {
        delay_ms: 3_600_000,
    };
    store.set_faults(vec![Fault::new(delay).with_count(1)]);
    let create = async |key: &str| {
        let (path, mode) = (Path::from(key), PutMode::Create.into());
        client.put_opts(&path, "x".into(), mode).await
    };
    create("key").await.unwrap_err();
    let error = create("key").await.unwrap_err();
    assert_contains(error.to_string(), "ConditionalRequestConflict");
    create("other").await.unwrap();
    let error = create("other").await.unwrap_err();
    assert_contains(error.to_string(), "PreconditionFailed");
}
