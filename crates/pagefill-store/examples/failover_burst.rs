//! Measures, in virtual time, the first requests of the tenants of a lost rack.
//!
//! The store's egress is 0.7 MB/s for each lost tenant. Every request takes two serial rounds.

#[path = "../tests/support/network.rs"]
mod network;

use std::time::Duration;

use clap::Parser;
use futures::future::{join_all, try_join_all};
use network::{Network, SimulatedBackend};
use pagefill_store::{Priority, Store, StoreClock, Tuning};
use tokio::time::{Instant, sleep};

const EGRESS_MB_PER_S_PER_TENANT: f64 = 0.7;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 20)]
    servers: usize,
    #[arg(long, default_value_t = 20)]
    lost_tenants_per_server: usize,
    /// Reads in each round
    #[arg(long, default_value_t = 1)]
    read_count: usize,
    #[arg(long, default_value_t = 4096)]
    read_bytes: u64,
    /// One limit for the whole bucket
    #[arg(long, default_value_t = f64::INFINITY)]
    reads_per_s: f64,
    /// A fill saturates the egress when the rack is lost
    #[arg(long)]
    fill: bool,
    #[arg(long)]
    long_tail: bool,
    #[arg(long)]
    no_hedges: bool,
    #[arg(long)]
    no_yield: bool,
    #[arg(long, default_value_t = 5)]
    loss_count: usize,
}

/// Returns the latency in ms.
async fn send_first_request(arguments: &Arguments, store: &Store, tenant: usize) -> u128 {
    // Failure detection spreads the requests.
    sleep(Duration::from_millis(fastrand::u64(..10))).await;
    let (started_at, key) = (Instant::now(), format!("00/tenant{tenant}"));
    let priority = Priority::Urgent.in_round_of(arguments.read_count);
    let read = |_| store.get_range(&key, 0..arguments.read_bytes, priority);
    for _ in 0..2 {
        let reads = try_join_all((0..arguments.read_count).map(read));
        reads.await.expect("a read failed");
    }
    started_at.elapsed().as_millis()
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let arguments = Arguments::parse();
    fastrand::seed(1);
    let tenant_count = arguments.servers * arguments.lost_tenants_per_server;
    let network = Network::new(
        EGRESS_MB_PER_S_PER_TENANT * tenant_count as f64,
        arguments.reads_per_s,
    );
    network.lock().is_long_tailed = arguments.long_tail;
    let stores = Vec::from_iter((0..arguments.servers).map(|_| {
        let backend = SimulatedBackend::new(&network, 125.0);
        let tuning = Tuning {
            duplicates_disabled: arguments.no_hedges,
            ..Tuning::default()
        };
        Store::from_object_store_with_clock(backend, StoreClock::new(0).into(), tuning)
    }));
    for store in stores
        .iter()
        .flat_map(|store| [store; 8])
        .filter(|_| arguments.fill)
    {
        let store = store.clone();
        tokio::spawn(async move {
            while (store.get_range("00/fill", 0..1 << 20, Priority::Fill).await).is_ok() {}
        });
    }
    let (mut latencies, mut request_count) = (Vec::new(), 0);
    for _ in 0..arguments.loss_count {
        sleep(Duration::from_secs(7)).await;
        if !arguments.no_yield {
            stores.iter().for_each(Store::yield_background);
        }
        let count_before = network.lock().request_count;
        let tenants = (0..tenant_count).zip(stores.iter().cycle());
        let requests = tenants.map(|(tenant, store)| send_first_request(&arguments, store, tenant));
        latencies.extend(join_all(requests).await);
        request_count += network.lock().request_count - count_before;
    }
    latencies.sort();
    println!(
        "p50 {} ms, p99 {} ms, {:.1} store requests for each, background included",
        latencies[latencies.len() / 2],
        latencies[latencies.len() * 99 / 100],
        request_count as f64 / latencies.len() as f64
    );
}
