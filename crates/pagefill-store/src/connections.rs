//! Keeps connections open, so that the reads of a failover do not wait for handshakes.

use std::{
    net::SocketAddr,
    sync::{Arc, Weak, atomic::Ordering},
    time::Duration,
};

use futures::future::join_all;
use object_store::{GetOptions, ObjectStore};
use tokio::time::{sleep, timeout};

use crate::{
    Store,
    client::Client,
    http::{LocalAddress, WARM_CONNECTION_COUNT},
};

/// Two copies of one read for each of four tenants.
const KEEPALIVE_CONNECTION_COUNT: usize = 8;
/// Amazon S3 closes a connection after about 5 idle seconds.
const SHORT_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(4);
/// Applies if the store keeps an idle connection open for this long.
const LONG_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(30);
const KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(2);

impl Store {
    /// Opens connections, and keeps a few of them in use for the store's lifetime.
    pub async fn warm_connections(&self) {
        let client = &self.client;
        if client.backends.is_remote() && !(client.is_warm).swap(true, Ordering::Relaxed) {
            use_connections(client, &*client.backends.main, WARM_CONNECTION_COUNT).await;
            tokio::spawn(keep_connections_open(Arc::downgrade(client)));
        }
    }
}

/// Returns `None` once the store has been dropped.
async fn keep_connections_open(client: Weak<Client>) -> Option<()> {
    let interval = match probe_idle_timeout(&client, LONG_KEEPALIVE_INTERVAL).await? {
        true => LONG_KEEPALIVE_INTERVAL,
        false => SHORT_KEEPALIVE_INTERVAL,
    };
    loop {
        let client = client.upgrade()?;
        use_connections(&client, &*client.backends.main, KEEPALIVE_CONNECTION_COUNT).await;
        drop(client);
        sleep(interval.mul_f64(1.0 - fastrand::f64() / 8.0)).await;
    }
}

/// Returns whether a connection that nothing else uses stays open for `duration`.
async fn probe_idle_timeout(client: &Weak<Client>, duration: Duration) -> Option<bool> {
    let backend = client
        .upgrade()?
        .backends
        .create_isolated_backends()
        .ok()?
        .main;
    let first_address = use_connections(&*client.upgrade()?, &*backend, 1).await;
    sleep(duration).await;
    let second_address = use_connections(&*client.upgrade()?, &*backend, 1).await;
    Some(first_address.is_some() && first_address == second_address)
}

/// Sends `count` concurrent requests for absent keys, spread over prefixes. Returns the local
/// address of the connection that answered first.
async fn use_connections(
    client: &Client,
    backend: &dyn ObjectStore,
    count: usize,
) -> Option<SocketAddr> {
    metrics::counter!("pagefill_store_requests_total", "priority" => "keepalive", "method" => "head")
        .increment(count as u64);
    let address = LocalAddress::default();
    let mut options = GetOptions::new().with_head(true);
    options.extensions.insert(address.clone());
    let keys = (0..count).map(|_| format!("{:02x}/.keepalive", fastrand::u8(..)));
    let paths: Vec<_> = keys.flat_map(|key| client.parse_path(&key)).collect();
    let requests = (paths.iter()).map(|path| backend.get_opts(path, options.clone()));
    _ = timeout(KEEPALIVE_TIMEOUT, join_all(requests)).await;
    address.0.get().copied()
}

#[cfg(test)]
mod tests {
    use pagefill_s3sim::{Config, Handle};

    use super::*;
    use crate::{StoreOptions, Tuning};

    async fn start_store(idle_timeout_ms: u32) -> (Handle, Store) {
        let config = Config {
            idle_timeout_ms,
            ..Config::zero_latency()
        };
        let stand_in = pagefill_s3sim::start(config).await.unwrap();
        let options = StoreOptions::for_stand_in("s3://bucket", stand_in.url());
        let store = Store::connect(&options, Tuning::default()).unwrap();
        (stand_in, store)
    }

    #[tokio::test]
    async fn probe_detects_whether_the_store_closes_idle_connections() {
        for (idle_timeout_ms, expected) in [(0, true), (200, false)] {
            let (_stand_in, store) = start_store(idle_timeout_ms).await;
            let client = Arc::downgrade(&store.client);
            let actual = probe_idle_timeout(&client, Duration::from_secs(1)).await;
            assert_eq!(actual, Some(expected));
        }
    }
}
