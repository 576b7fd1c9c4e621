use object_store::PutMode;

use super::*;

#[tokio::test]
async fn failed_write_is_applied_only_if_its_reply_is_lost() {
    let (store, client) = start_store(Config::zero_latency()).await;
    for (kind, expected_error) in [
        (FaultKind::Down, "error sending request"),
        (FaultKind::Unavailable, "SlowDown"),
        (FaultKind::InternalError, "InternalError"),
        (FaultKind::Conflict, "ConditionalRequestConflict"),
        (FaultKind::LoseReply, "error sending request"),
    ] {
        store.set_faults(vec![Fault::new(kind).with_count(1)]);
        let result = client
            .put_opts(&"key".into(), "x".into(), PutMode::Create.into())
            .await;
        assert_contains(result.unwrap_err(), expected_error);
        assert_eq!(
            get_bytes(&client, "key").await.is_ok(),
            kind == FaultKind::LoseReply
        );
    }
    store.set_faults(vec![Fault::new(FaultKind::IgnoreConditions)]);
    client
        .put_opts(&"key".into(), "y".into(), PutMode::Create.into())
        .await
        .unwrap();
    assert_eq!(store.get_stats().fault_count, 6);
}

#[tokio::test]
async fn late_write_is_applied_after_its_request_failed() {
    let (store, client) = start_store(Config::zero_latency()).await;
    for (key, delay_ms) in [("after-an-hour", 3_600_000), ("after-50-ms", 50)] {
        store.set_faults(vec![Fault::new(FaultKind::ApplyLate { delay_ms })]);
        client.put(&key.into(), "x".into()).await.unwrap_err();
    }
    wait_until(|| store.get_stats().object_count > 0).await;
    assert_eq!(list_keys(&client).await, ["after-50-ms"]);
}

#[tokio::test]
async fn received_write_is_applied_after_its_client_disconnects() {
    let (store, client) = start_store(Config::zero_latency()).await;
    store.set_faults(vec![Fault::new(FaultKind::Stall).with_method("PUT")]);
    for (key, declared_length, expected_bytes) in [("partial", 4, 3), ("complete", 3, 6)] {
        let mut socket = TcpStream::connect(store.address()).await.unwrap();
        let request =
            format!("PUT /test/{key} HTTP/1.1\r\ncontent-length: {declared_length}\r\n\r\nabc");
        socket.write_all(request.as_bytes()).await.unwrap();
        wait_until(|| store.get_stats().bytes_received == expected_bytes).await;
    }
    assert!(list_keys(&client).await.is_empty());
    store.clear_faults();
    wait_until(|| store.get_stats().object_count > 0).await;
    assert_eq!(list_keys(&client).await, ["complete"]);
}

#[tokio::test]
async fn body_faults_damage_reads() {
    let (store, client) = start_store(Config::zero_latency()).await;
    for length in [2, 1 << 20, 1_000_000] {
        let data = generate_bytes(length);
        put_bytes(&client, "key", data.clone()).await;
        let read_with_fault = async |kind| {
            store.set_faults(vec![Fault::new(kind)]);
            get_bytes(&client, "key").await
        };
        assert!(read_with_fault(FaultKind::CutBody).await.is_err());
        assert_eq!(
            read_with_fault(FaultKind::ShortBody).await.unwrap(),
            data[..length / 2]
        );
        let overlong = read_with_fault(FaultKind::OverlongBody).await.unwrap();
        assert!(overlong.len() == length + 64 && overlong.starts_with(&data));
        let corrupt = read_with_fault(FaultKind::CorruptBody).await.unwrap();
        let bit_count: u32 = corrupt
            .iter()
            .zip(&data)
            .map(|(left, right)| (left ^ right).count_ones())
            .sum();
        assert_eq!((corrupt.len(), bit_count), (length, 1));

        store.set_faults(vec![Fault::new(FaultKind::StallBody)]);
        let mut body = tokio::spawn(client.get(&"key".into()).await.unwrap().bytes());
        assert!(
            tokio::time::timeout(Duration::from_millis(50), &mut body)
                .await
                .is_err()
        );
        store.clear_faults();
        assert_eq!(body.await.unwrap().unwrap(), data);
    }
}

#[tokio::test]
async fn filters_limit_a_fault() {
    let (store, client) = start_store(Config::zero_latency()).await;
    let selected_client = connect_client(&store, "node-1");
    put_bytes(&client, "log/1", "x").await;
    put_bytes(&client, "manifest", "x").await;
    let faults =
        r#"[{"kind":"unavailable","key_contains":"log/","client":"node-1","method":"GET"}]"#;
    assert_contains(
        send_request(&store, "PUT /_faults", "", faults).await,
        "200 OK",
    );
    assert!(get_bytes(&selected_client, "log/1").await.is_err());
    get_bytes(&selected_client, "manifest").await.unwrap();
    get_bytes(&client, "log/1").await.unwrap();
    put_bytes(&selected_client, "log/2", "xyz").await;
    assert_eq!(
        store.get_stats().clients["127.0.0.1/node-1"].bytes_received,
        3
    );

    store.set_faults(vec![
        Fault::new(FaultKind::Unavailable).with_probability(0.25),
    ]);
    let mut error_count = 0;
    for _ in 0..400 {
        error_count += u32::from(get_bytes(&client, "manifest").await.is_err());
    }
    assert!(
        (45..160).contains(&error_count),
        "{error_count} of 400 requests failed"
    );
}

#[tokio::test]
async fn invalid_faults_are_rejected_with_their_cause() {
    let (store, client) = start_store(Config::zero_latency()).await;
    for (faults, expected) in [
        (r#"[{"kind":"down","key":"a"}]"#, "unknown field `key`"),
        (r#"[{"kind":"down","probability":2}]"#, "probability 2"),
        (r#"[{"kind":"down"},{"kind":"slow"}]"#, "delay_ms"),
        (r#"{"kind":"down"}"#, "JSON array"),
    ] {
        assert_contains(
            send_request(&store, "PUT /_faults", "", faults).await,
            expected,
        );
    }
    put_bytes(&client, "key", "x").await;
}

#[tokio::test]
async fn reads_above_the_prefix_rate_get_slow_down() {
    let (store, client) = start_store(Config {
        prefix_reads_per_s: 1,
        ..Config::zero_latency()
    })
    .await;
    put_bytes(&client, "a/key", "x").await;
    put_bytes(&client, "b/key", "x").await;
    let results = futures::future::join_all((0..50).map(|_| get_bytes(&client, "a/key"))).await;
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert_contains(&errors[0], "SlowDown");
    assert_eq!(store.get_stats().throttled_count, errors.len() as u64);
    get_bytes(&client, "b/key").await.unwrap();
}
