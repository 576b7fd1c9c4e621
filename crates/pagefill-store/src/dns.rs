//! A DNS cache. Without it each new connection of a burst waits for a lookup on a blocking thread.

use std::{collections::HashMap, io, net::IpAddr, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tokio::time::{Instant, timeout};

/// The time to live of Amazon S3's records.
const TIME_TO_LIVE: Duration = Duration::from_secs(5);
/// A connection uses the previous addresses if their refresh fails or takes longer than this.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(5);

type Lookup = Shared<BoxFuture<'static, Result<Vec<IpAddr>, Arc<io::Error>>>>;
type LookupFunction = fn(String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>>;

struct Entry {
    lookup: Lookup,
    started_at: Instant,
    /// The result of the last successful lookup before `lookup`.
    previous_addresses: Option<Vec<IpAddr>>,
}

pub(crate) struct CachingResolver {
    look_up_host: LookupFunction,
    /// By host name.
    entries: Mutex<HashMap<String, Entry>>,
}

fn look_up_host(host: String) -> BoxFuture<'static, io::Result<Vec<IpAddr>>> {
    Box::pin(async move {
        let addresses = tokio::net::lookup_host((host, 0)).await?;
        Ok(addresses.map(|address| address.ip()).collect())
    })
}

impl Default for CachingResolver {
    fn default() -> Self {
        Self {
            look_up_host,
            entries: Mutex::default(),
        }
    }
}

impl CachingResolver {
    /// Returns the current lookup of `host`, and the addresses from before it.
    fn join_lookup(&self, host: &str) -> (Lookup, Option<Vec<IpAddr>>) {
        let start_lookup = |previous_addresses| {
            let lookup = (self.look_up_host)(host.to_owned());
            let lookup = (lookup.map(|result| result.map_err(Arc::new)).boxed()).shared();
            // The lookup finishes even if every connection has stopped waiting for it.
            tokio::spawn(lookup.clone());
            Entry {
                lookup,
                started_at: Instant::now(),
                previous_addresses,
            }
        };
        let mut entries = self.entries.lock();
        let entry = (entries.entry(host.to_owned())).or_insert_with(|| start_lookup(None));
        match entry.lookup.peek() {
            Some(Ok(addresses)) if entry.started_at.elapsed() >= TIME_TO_LIVE => {
                *entry = start_lookup(Some(addresses.clone()));
            }
            Some(Err(_)) => *entry = start_lookup(entry.previous_addresses.take()),
            _ => {}
        }
        (entry.lookup.clone(), entry.previous_addresses.clone())
    }
}

impl Resolve for CachingResolver {
    fn resolve(&self, name: Name) -> Resolving {
        let lookup = self.resolve_host(name.as_str());
        Box::pin(async move {
            let addresses = lookup
                .await?
                .into_iter()
                .map(|address| (address, 0u16).into());
            Ok(Box::new(addresses) as Addrs)
        })
    }
}

impl CachingResolver {
    fn resolve_host(&self, host: &str) -> BoxFuture<'static, Result<Vec<IpAddr>, Arc<io::Error>>> {
        let (lookup, previous_addresses) = self.join_lookup(host);
        Box::pin(async move {
            let mut addresses = match previous_addresses {
                Some(previous) => match timeout(REFRESH_TIMEOUT, lookup).await {
                    Ok(Ok(addresses)) => addresses,
                    _ => previous,
                },
                None => lookup.await?,
            };
            // Connections spread over the store's hosts.
            fastrand::shuffle(&mut addresses);
            Ok(addresses)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

    use futures::future::try_join_all;
    use tokio::time::sleep;

    use super::*;

    const LOOKUP_DURATION: Duration = Duration::from_millis(100);

    #[tokio::test(start_paused = true)]
    async fn burst_shares_one_lookup_and_outlasts_a_slow_or_failed_refresh() {
        static LOOKUP_COUNT: AtomicU8 = AtomicU8::new(0);
        let resolver = CachingResolver {
            // Lookup N returns 127.0.0.N, and the first and third fail.
            look_up_host: |_| {
                Box::pin(async {
                    let number = LOOKUP_COUNT.fetch_add(1, Relaxed) + 1;
                    sleep(LOOKUP_DURATION).await;
                    match number {
                        1 | 3 => Err(io::Error::other("no reply")),
                        _ => Ok(vec![IpAddr::from([127, 0, 0, number])]),
                    }
                })
            },
            ..CachingResolver::default()
        };
        let check_burst = async |expected_number: u8| {
            let results = try_join_all((0..50).map(|_| resolver.resolve_host("store"))).await;
            let expected = vec![IpAddr::from([127, 0, 0, expected_number])];
            assert_eq!(results.unwrap(), vec![expected; 50]);
        };
        assert!(resolver.resolve_host("store").await.is_err());
        check_burst(2).await;
        sleep(TIME_TO_LIVE).await;
        for expected_number in [2, 2, 4] {
            let started_at = Instant::now();
            check_burst(expected_number).await;
            assert!(started_at.elapsed() <= REFRESH_TIMEOUT);
            sleep(2 * LOOKUP_DURATION).await;
        }
        assert_eq!(LOOKUP_COUNT.load(Relaxed), 4);
    }
}
