//! The scheduler against a model of the network. Time is virtual, so no result depends on the
//! machine's speed.

mod baseline;
mod cpu_pressure;
mod fill;
#[path = "../support/network.rs"]
mod network;
mod overload;
mod recovery;
mod requests;
mod slow_link;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use network::{CONTENTS, Link, Network, SimulatedBackend};
use pagefill_store::{
    Priority::{self, *},
    Store, StoreClock, StoreError, Tuning,
};
use parking_lot::Mutex;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

const READ_BYTES: u64 = 1_000_000;

/// Returns servers that share a link of 125 MB/s.
fn create_servers(count: usize, tuning: Tuning) -> (Arc<Mutex<Network>>, Vec<Store>) {
    fastrand::seed(1);
    let network = Network::new(125.0, f64::INFINITY);
    let create_store = |_| {
        let backend = SimulatedBackend::new(&network, 1250.0);
        Store::from_object_store_with_clock(backend, StoreClock::new(0).into(), tuning.clone())
    };
    let stores = (0..count).map(create_store).collect();
    (network, stores)
}

/// Keeps reads queued until it is dropped.
struct Reader {
    byte_count: Arc<AtomicU64>,
    _tasks: JoinSet<()>,
}

impl Reader {
    fn start(store: &Store, key: &'static str, priority: Priority, queue_depth: usize) -> Self {
        let (byte_count, mut tasks) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
        for _ in 0..queue_depth {
            let (store, byte_count) = (store.clone(), byte_count.clone());
            tasks.spawn(async move {
                loop {
                    let bytes = store.get_range(key, 0..READ_BYTES, priority).await.unwrap();
                    assert!(bytes == CONTENTS[..READ_BYTES as usize]);
                    byte_count.fetch_add(READ_BYTES, Relaxed);
                }
            });
        }
        Self {
            byte_count,
            _tasks: tasks,
        }
    }

    async fn measure_mb_per_s(&self, seconds: u64) -> f64 {
        let before = self.byte_count.load(Relaxed);
        sleep(Duration::from_secs(seconds)).await;
        (self.byte_count.load(Relaxed) - before) as f64 / 1e6 / seconds as f64
    }
}

/// Returns the 99th percentile, in ms, of 500 small reads spread over 10 s.
async fn measure_p99(store: &Store, key: &str, priority: Priority) -> u128 {
    let reads = (0..500).map(async |index| {
        sleep(Duration::from_millis(20 * index)).await;
        let started_at = Instant::now();
        store.get_range(key, 0..4096, priority).await.unwrap();
        started_at.elapsed().as_millis()
    });
    let mut latencies = join_all(reads).await;
    latencies.sort();
    latencies[495]
}
