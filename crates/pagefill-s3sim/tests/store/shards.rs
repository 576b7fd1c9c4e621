use futures::{StreamExt, stream};
use object_store::{PutMode, WriteMultipart};
use pagefill_s3sim::Stats;
use tokio::net::TcpSocket;

use super::*;

struct ShardedStore {
    configs: Vec<Config>,
    shards: Vec<Handle>,
    gateway: Handle,
    /// Bound sockets that do not listen; they keep other tests from getting the shards' ports.
    _reservations: [TcpSocket; 3],
    _directory: tempfile::TempDir,
}

async fn start_sharded_store() -> ShardedStore {
    let directory = tempfile::tempdir().unwrap();
    let reservations = [(); 3].map(|()| {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        socket
    });
    let addresses = reservations
        .each_ref()
        .map(|socket| socket.local_addr().unwrap());
    let urls = addresses
        .map(|address| format!("http://{address}/"))
        .to_vec();
    let gateway_config = Config {
        shards: urls,
        client_mb_per_s: 1000.0,
        ..Config::zero_latency()
    };
    let configs = Vec::from_iter(
        addresses
            .into_iter()
            .enumerate()
            .map(|(index, listen)| Config {
                listen,
                shard: Some(index),
                dir: Some(directory.path().join(index.to_string())),
                ..gateway_config.clone()
            }),
    );
    let shards = futures::future::try_join_all(configs.iter().cloned().map(pagefill_s3sim::start))
        .await
        .unwrap();
    let gateway = pagefill_s3sim::start(gateway_config).await.unwrap();
    ShardedStore {
        configs,
        shards,
        gateway,
        _reservations: reservations,
        _directory: directory,
    }
}

#[tokio::test]
async fn every_process_serves_every_key() {
    let store = start_sharded_store().await;
    let client = connect_client(&store.gateway, "node");
    let keys = Vec::from_iter((0..1100).map(|index| format!("{index:04}/key")));
    stream::iter(&keys)
        .for_each_concurrent(16, |key| put_bytes(&client, key, key.clone()))
        .await;
    assert!(
        store
            .shards
            .iter()
            .all(|shard| shard.get_stats().object_count > 300)
    );
    for process in store.shards.iter().chain([&store.gateway]) {
        let client = connect_client(process, "node");
        assert_eq!(list_keys(&client).await, keys);
        assert_eq!(
            client
                .list_with_delimiter(None)
                .await
                .unwrap()
                .common_prefixes
                .len(),
            1100
        );
        for key in &keys[..10] {
            assert_eq!(get_bytes(&client, key).await.unwrap(), key);
            assert_eq!(client.head(&key.as_str().into()).await.unwrap().size, 8);
            let result = client
                .put_opts(&key.as_str().into(), "x".into(), PutMode::Create.into())
                .await;
            assert!(matches!(
                result,
                Err(object_store::Error::AlreadyExists { .. })
            ));
        }
    }
    let response = send_request(&store.gateway, "GET /_stats", "", "").await;
    let stats: Stats = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(
        (stats.put_count, stats.get_count, stats.object_count),
        (1140, 40, 1100)
    );

    let paths = stream::iter(keys).map(|key| Ok(key.into())).boxed();
    client
        .delete_stream(paths)
        .try_collect::<Vec<_>>()
        .await
        .unwrap();
    assert!(list_keys(&client).await.is_empty());
    put_bytes(&client, "empty", "").await;
    assert_eq!(get_bytes(&client, "empty").await.unwrap(), "");

    send_request(
        &store.gateway,
        "PUT /_faults",
        "",
        r#"[{"kind":"lose_reply","client":"node"}]"#,
    )
    .await;
    client.put(&"lost".into(), "x".into()).await.unwrap_err();
    assert_eq!(get_bytes(&client, "lost").await.unwrap(), "x");
}

#[tokio::test]
async fn copies_store_a_template_once_on_each_shard() {
    let mut store = start_sharded_store().await;
    let client = &connect_client(&store.gateway, "node");
    let data = generate_bytes(6 << 20);
    let template = &Path::from("template/layer");
    let mut upload = WriteMultipart::new(client.put_multipart(template).await.unwrap());
    upload.write(&data);
    upload.finish().await.unwrap();
    for round in 0..2 {
        let copy_template = async |index| {
            client
                .copy(template, &format!("{round}-{index}/layer").into())
                .await
                .unwrap()
        };
        stream::iter(0..30)
            .for_each_concurrent(None, copy_template)
            .await;
        for index in 0..6 {
            assert_eq!(
                get_bytes(client, &format!("{round}-{index}/layer"))
                    .await
                    .unwrap(),
                data
            );
        }
        for config in &store.configs {
            let shard = store.shards.remove(0);
            assert_eq!(shard.get_stats().disk_bytes, data.len() as u64);
            shard.shutdown().await;
            store
                .shards
                .push(pagefill_s3sim::start(config.clone()).await.unwrap());
        }
    }
    // 12 reads of 6 MiB at 1,000 MB/s.
    let link = store.gateway.get_stats().clients["127.0.0.1/node"]
        .link
        .clone()
        .unwrap();
    assert!((0.075..0.076).contains(&link.busy_seconds), "{link:?}");
}

#[tokio::test]
async fn gateway_keeps_one_connection_to_a_shard_through_abandoned_requests() {
    let store = start_sharded_store().await;
    let client = &connect_client(&store.gateway, "node");
    put_bytes(client, "key", "x").await;
    let shard = store
        .shards
        .iter()
        .find(|shard| shard.get_stats().object_count == 1)
        .unwrap();
    shard.set_faults(vec![Fault::new(FaultKind::Stall)]);
    tokio::select! {
        _ = futures::future::join_all((0..200).map(|_| get_bytes(client, "key"))) => panic!("stalled reads ended"),
        () = wait_until(|| shard.get_stats().get_count == 200) => {}
    }
    shard.clear_faults();
    assert_eq!(get_bytes(client, "key").await.unwrap(), "x");
    assert_eq!(shard.get_stats().connection_count, 1);
}

#[tokio::test]
async fn trace_filter_selects_keys_by_segment() {
    let (store, client) = start_store(Config::zero_latency()).await;
    send_request(&store, "PUT /_trace", "", r#"{"duration_ms": 60000}"#).await;
    for key in ["00/ab/log", "00/a/log"] {
        put_bytes(&client, key, "x").await;
    }
    let response = send_request(&store, "GET /_trace", "", r#"{"key_segments": ["a"]}"#).await;
    assert_contains(&response, "00/a/log");
    assert!(!response.contains("00/ab/log"), "{response}");
}
