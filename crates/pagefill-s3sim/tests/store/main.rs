//! Tests of the store through `object_store` and plain HTTP.

mod objects;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder},
    path::Path,
};
use pagefill_s3sim::{Config, Handle};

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
