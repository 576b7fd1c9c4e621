//! Tests of the store through `object_store` and plain HTTP.

mod faults;
mod http;
mod limits;
mod objects;
mod shards;

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
    path::Path,
};
use pagefill_s3sim::{Config, Fault, FaultKind, Handle};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

/// Returns a client of bucket `test` that does not retry.
fn connect_client(store: &Handle, access_key_id: &str) -> AmazonS3 {
    AmazonS3Builder::new()
        .with_endpoint(store.url())
        .with_client_options(ClientOptions::new().with_allow_http(true))
        .with_bucket_name("test")
        .with_access_key_id(access_key_id)
        .with_secret_access_key("secret")
        .with_retry(RetryConfig {
            max_retries: 0,
            ..Default::default()
        })
        .build()
        .unwrap()
}

async fn start_store(config: Config) -> (Handle, AmazonS3) {
    let store = pagefill_s3sim::start(config).await.unwrap();
    let client = connect_client(&store, "default");
    (store, client)
}

fn generate_bytes(length: usize) -> Bytes {
    let mut data = vec![0; length];
    fastrand::Rng::with_seed(length as u64).fill(&mut data);
    data.into()
}

async fn put_bytes(client: &AmazonS3, key: &str, data: impl Into<Bytes>) {
    client
        .put(&Path::parse(key).unwrap(), data.into().into())
        .await
        .unwrap();
}

async fn get_bytes(client: &AmazonS3, key: &str) -> object_store::Result<Bytes> {
    client.get(&Path::parse(key).unwrap()).await?.bytes().await
}

async fn list_keys(client: &AmazonS3) -> Vec<String> {
    client
        .list(None)
        .map_ok(|object| object.location.to_string())
        .try_collect()
        .await
        .unwrap()
}

/// Sends one HTTP/1.1 request and returns the whole response. Each of `headers` ends with CRLF.
async fn send_request(store: &Handle, method_and_path: &str, headers: &str, body: &str) -> String {
    let length = body.len();
    let request = format!(
        "{method_and_path} HTTP/1.1\r\nhost: store\r\nconnection: close\r\ncontent-length: {length}\r\n{headers}\r\n{body}"
    );
    let mut socket = TcpStream::connect(store.address()).await.unwrap();
    socket.write_all(request.as_bytes()).await.unwrap();
    let mut response = String::new();
    socket.read_to_string(&mut response).await.unwrap();
    response
}

#[track_caller]
fn assert_contains(text: impl ToString, expected: &str) {
    let text = text.to_string();
    assert!(text.contains(expected), "expected {expected:?} in {text:?}");
}

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), poll)
        .await
        .expect("condition holds within 30 s");
}
