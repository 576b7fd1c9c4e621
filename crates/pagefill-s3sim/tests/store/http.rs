use std::{fs, io::Write, os::unix::fs::MetadataExt};

use super::*;

#[tokio::test]
async fn aws_chunked_bodies_are_decoded() {
    let (store, client) = start_store(Config::zero_latency()).await;
    let headers = "content-encoding: aws-chunked\r\nx-amz-decoded-content-length: 5\r\n";
    for (key, body) in [
        (
            "signed",
            "3;chunk-signature=ab\r\na\r\n\r\n2;chunk-signature=cd\r\nbc\r\n0;chunk-signature=ef\r\n\r\n",
        ),
        (
            "trailer",
            "5\r\na\r\nbc\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n",
        ),
    ] {
        assert_contains(
            send_request(&store, &format!("PUT /test/{key}"), headers, body).await,
            "200 OK",
        );
        assert_eq!(get_bytes(&client, key).await.unwrap(), "a\r\nbc");
    }
    for body in [
        "4\r\nabcd\r\n0\r\n\r\n",
        "6\r\nabcdef\r\n0\r\n\r\n",
        "zz\r\n",
    ] {
        assert_contains(
            send_request(&store, "PUT /test/bad", headers, body).await,
            "IncompleteBody",
        );
    }
    assert_eq!(list_keys(&client).await, ["signed", "trailer"]);
}

#[tokio::test]
async fn invalid_requests_name_the_cause_and_change_nothing() {
    let (store, client) = start_store(Config::zero_latency()).await;
    put_bytes(&client, "key", "value").await;
    for (request, headers, expected) in [
        ("PUT /test/key?tagging", "", "NotImplemented"),
        ("PUT /test/key?uploadId=1&partNumber=1", "", "NoSuchUpload"),
        (
            "PUT /test/key",
            "x-amz-copy-source: test/absent\r\n",
            "NoSuchKey",
        ),
        (
            "DELETE /test/key",
            "if-match: \"0\"\r\n",
            "PreconditionFailed",
        ),
        ("POST /test?delete", "", "MalformedXML"),
        ("GET /test?max-keys=many", "", "max-keys"),
        ("GET /test/%ff", "", "not UTF-8"),
        (
            &format!("PUT /test/{}", "k".repeat(1025)),
            "",
            "KeyTooLongError",
        ),
    ] {
        assert_contains(send_request(&store, request, headers, "").await, expected);
    }
    assert_eq!(get_bytes(&client, "key").await.unwrap(), "value");
}

#[tokio::test]
async fn deletion_frees_disk_space_and_recovery_ignores_a_torn_record() {
    let directory = tempfile::tempdir().unwrap();
    let config = Config {
        dir: Some(directory.path().into()),
        ..Config::zero_latency()
    };
    let get_allocated_bytes = || -> u64 {
        fs::read_dir(&directory)
            .unwrap()
            .map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512)
            .sum()
    };
    let (store, client) = start_store(config.clone()).await;
    for (key, length) in [
        ("a", 5000),
        ("deleted", 200_000),
        ("b", 5000),
        ("large", 4 << 20),
    ] {
        put_bytes(&client, key, generate_bytes(length)).await;
    }
    assert!(get_allocated_bytes() > 4 << 20);
    client.delete(&"large".into()).await.unwrap();
    wait_until(|| get_allocated_bytes() < 1 << 20).await;
    client.delete(&"deleted".into()).await.unwrap();
    store.shutdown().await;

    let mut journal = fs::File::options()
        .append(true)
        .open(directory.path().join("journal"))
        .unwrap();
    journal.write_all(b"\x05\0\0\0checksum12345").unwrap();
    let (_store, client) = start_store(config).await;
    wait_until(|| get_allocated_bytes() < 100_000).await;
    assert_eq!(list_keys(&client).await, ["a", "b"]);
    for key in ["a", "b"] {
        assert_eq!(get_bytes(&client, key).await.unwrap(), generate_bytes(5000));
    }
}
