use futures::{StreamExt, future::join_all, stream};
use object_store::{
    Attribute, Attributes, Error, GetOptions, GetRange, PutMode, PutOptions, UpdateVersion,
    WriteMultipart,
};

use super::*;

#[tokio::test]
async fn get_returns_whole_objects_and_ranges() {
    let (store, client) = start_store(Config::zero_latency()).await;
    for length in [0, 1, 4096, 300_000, 3_000_001] {
        let data = generate_bytes(length);
        put_bytes(&client, "a/b", data.clone()).await;
        assert_eq!(get_bytes(&client, "a/b").await.unwrap(), data);
        assert_eq!(
            client.head(&"a/b".into()).await.unwrap().size,
            length as u64
        );
    }
    let data = generate_bytes(3_000_001);
    for (range, expected) in [
        (GetRange::Bounded(5..700_000), &data[5..700_000]),
        (GetRange::Bounded(2_999_999..4_000_000), &data[2_999_999..]),
        (GetRange::Offset(17), &data[17..]),
        (GetRange::Suffix(10), &data[2_999_991..]),
        (GetRange::Suffix(9_000_000), &data[..]),
    ] {
        let result = client
            .get_opts(&"a/b".into(), GetOptions::new().with_range(Some(range)))
            .await;
        assert_eq!(result.unwrap().bytes().await.unwrap(), expected);
    }
    let error = client
        .get_range(&"a/b".into(), 3_000_001..3_000_002)
        .await
        .unwrap_err();
    assert!(error.to_string().contains("InvalidRange"), "{error}");
    assert!(matches!(
        get_bytes(&client, "a/c").await,
        Err(Error::NotFound { .. })
    ));
    let stats = store.get_stats();
    assert_eq!(
        (stats.put_count, stats.head_count, stats.get_count),
        (5, 5, 12)
    );
    assert_eq!(
        (stats.bytes_received, stats.object_bytes),
        (3_304_098, 3_000_001)
    );
}

#[tokio::test]
async fn exactly_one_concurrent_conditional_put_succeeds() {
    let (_store, client) = start_store(Config::zero_latency().with_first_byte_ms(0, 5)).await;
    let path = Path::from("manifest");
    let mut mode = PutMode::Create;
    for round in 0..10 {
        let values = Vec::from_iter((0..16).map(|index| format!("{round}/{index}")));
        let results = join_all(
            values
                .iter()
                .map(|value| client.put_opts(&path, value.clone().into(), mode.clone().into())),
        )
        .await;
        let mut accepted = Vec::new();
        for (result, value) in results.into_iter().zip(values) {
            match result {
                Ok(result) => accepted.push((UpdateVersion::from(result), value)),
                Err(error) => assert!(matches!(
                    error,
                    Error::AlreadyExists { .. } | Error::Precondition { .. }
                )),
            }
        }
        let [(version, value)] = accepted.try_into().unwrap();
        assert_eq!(get_bytes(&client, "manifest").await.unwrap(), value);
        let result = client
            .get_opts(
                &path,
                GetOptions::new().with_if_none_match(version.e_tag.clone()),
            )
            .await;
        assert!(matches!(result, Err(Error::NotModified { .. })));
        mode = PutMode::Update(version);
    }
    assert!(
        client
            .put_opts(&"absent".into(), "x".into(), mode.into())
            .await
            .is_err()
    );
}

#[tokio::test]
async fn list_is_paginated_and_bulk_delete_removes_keys() {
    let (_store, client) = start_store(Config::zero_latency()).await;
    let mut keys = Vec::from_iter((0..1100).map(|index| format!("p{index:04}/ <&+é ")));
    keys.push("q".to_owned());
    stream::iter(&keys)
        .for_each_concurrent(16, |key| put_bytes(&client, key, "x"))
        .await;
    assert_eq!(list_keys(&client).await, keys);
    let listing = client.list_with_delimiter(None).await.unwrap();
    assert_eq!(
        (listing.common_prefixes.len(), listing.objects.len()),
        (1100, 1)
    );
    assert_eq!(
        client
            .list_with_offset(None, &Path::parse(&keys[1097]).unwrap())
            .count()
            .await,
        3
    );
    assert_eq!(client.list(Some(&"p0007".into())).count().await, 1);

    let paths = keys
        .split_off(1)
        .into_iter()
        .map(|key| Ok(Path::parse(key).unwrap()));
    client
        .delete_stream(stream::iter(paths).boxed())
        .try_collect::<Vec<_>>()
        .await
        .unwrap();
    assert_eq!(list_keys(&client).await, keys);
}

#[tokio::test]
async fn multipart_upload_copy_and_metadata_survive_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config {
        dir: Some(directory.path().into()),
        no_fsync: false,
        ..Config::zero_latency()
    };
    let (mut store, mut client) = start_store(config.clone()).await;
    let data = generate_bytes(11 << 20);
    let mut upload = WriteMultipart::new(client.put_multipart(&"source".into()).await.unwrap());
    upload.write(&data);
    upload.finish().await.unwrap();
    client
        .copy(&"source".into(), &"copy/1".into())
        .await
        .unwrap();
    client
        .copy(&"source".into(), &"copy/2".into())
        .await
        .unwrap();
    client.delete(&"source".into()).await.unwrap();
    let attributes = Attributes::from_iter([(Attribute::Metadata("owner".into()), "node-1")]);
    let options = PutOptions {
        attributes: attributes.clone(),
        ..Default::default()
    };
    client
        .put_opts(&"small".into(), "abc".into(), options)
        .await
        .unwrap();
    let error = pagefill_s3sim::start(config.clone()).await.err().unwrap();
    assert!(format!("{error:#}").contains("another store"), "{error:#}");

    for _ in 0..3 {
        assert_eq!(list_keys(&client).await, ["copy/1", "copy/2", "small"]);
        assert_eq!(get_bytes(&client, "copy/2").await.unwrap(), data);
        let range = client
            .get_range(&"copy/1".into(), 5_000_000..6_000_000)
            .await
            .unwrap();
        assert_eq!(range, data[5_000_000..6_000_000]);
        assert_eq!(
            client.get(&"small".into()).await.unwrap().attributes,
            attributes
        );
        assert_eq!(store.get_stats().disk_bytes, data.len() as u64 + 3);
        store.shutdown().await;
        (store, client) = start_store(config.clone()).await;
    }
}
