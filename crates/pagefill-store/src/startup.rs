//! What a server does once at startup: check the store's semantics and open connections.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use object_store::ObjectStoreExt;

use crate::{
    Priority, Store, StoreError, Version,
    request::{Client, Operation, Request},
    store::select_put_mode,
};

const WARM_CONNECTION_COUNT: usize = 32;
/// Amazon S3 closes a connection after about 20 idle seconds.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(16);
const KEEPALIVE_CONNECTION_COUNT: usize = 3;
const WARM_TIMEOUT: Duration = Duration::from_secs(2);

impl Store {
    /// Fails unless the store honors `If-None-Match` and `If-Match`.
    ///
    /// It takes three round trips, on random keys under `probes/` that it deletes afterwards.
    pub async fn check_conditional_writes(&self) -> Result<(), StoreError> {
        let keys = [(); 2].map(|()| format!("probes/{:032x}", fastrand::u128(..)));
        let (rejections, acceptance) = futures::join!(
            self.check_false_conditions(&keys[0]),
            self.check_true_condition(&keys[1])
        );
        let result = rejections.and(acceptance);
        if let Err(StoreError::Unavailable { .. }) = result {
            return result;
        }
        result.and(self.delete(&keys, Priority::Commit).await)
    }

    async fn check_false_conditions(&self, key: &str) -> Result<(), StoreError> {
        self.create(key, "first".into(), Priority::Commit).await?;
        let stale = Version(format!("\"{:032x}\"", 0));
        futures::try_join!(
            self.expect_rejection(key, None, "If-None-Match"),
            self.expect_rejection(key, Some(stale), "If-Match")
        )
        .map(drop)
    }

    async fn expect_rejection(
        &self,
        key: &str,
        expected: Option<Version>,
        header: &'static str,
    ) -> Result<(), StoreError> {
        let is_written = Request::new(&self.client, Operation::Put, key, 0, Priority::Commit)?
            .execute(move |attempt| {
                let mode = select_put_mode(expected.as_ref());
                async move { Ok(attempt.write_object(header.into(), mode).await?.is_some()) }
            })
            .await?;
        if is_written {
            return Err(StoreError::ConditionalWritesUnsupported { header });
        }
        Ok(())
    }

    async fn check_true_condition(&self, key: &str) -> Result<(), StoreError> {
        let mut version = None;
        for (contents, header) in [("first", "If-None-Match"), ("second", "If-Match")] {
            let bytes = Bytes::from(contents);
            version = (self.replace(key, bytes, version.as_ref(), Priority::Commit)).await?;
            if version.is_none() {
                return Err(StoreError::ConditionalWritesUnsupported { header });
            }
        }
        Ok(())
    }

    /// Opens connections for urgent requests, and keeps a few in use for the store's lifetime.
    pub async fn warm_connections(&self) {
        use_connections(&self.client, WARM_CONNECTION_COUNT).await;
        if (self.client.is_keepalive_running).swap(true, Ordering::Relaxed) {
            return;
        }
        let client = Arc::downgrade(&self.client);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(KEEPALIVE_INTERVAL.mul_f64(1.0 + fastrand::f64() / 8.0)).await;
                let Some(client) = client.upgrade() else {
                    return;
                };
                use_connections(&client, KEEPALIVE_CONNECTION_COUNT).await;
            }
        });
    }
}

/// Sends `count` concurrent requests for absent keys, spread over prefixes.
async fn use_connections(client: &Client, count: usize) {
    metrics::counter!("pagefill_store_requests_total", "priority" => "keepalive", "method" => "head")
        .increment(count as u64);
    let keys = (0..count).map(|_| format!("{:02x}/.keepalive", fastrand::u8(..)));
    let paths: Vec<_> = keys.flat_map(|key| client.parse_path(&key)).collect();
    let requests = paths.iter().map(|path| client.urgent_backend.head(path));
    _ = tokio::time::timeout(WARM_TIMEOUT, join_all(requests)).await;
}
