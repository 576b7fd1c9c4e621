//! The scheduler against a model of the network. Time is virtual, so no result depends on the
//! machine's speed.

#[path = "support/network.rs"]
mod network;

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
    Store, StoreError, Tuning,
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
    let create_store =
        |_| Store::from_object_store(SimulatedBackend::new(&network, 1250.0), tuning.clone());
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

#[tokio::test(start_paused = true)]
async fn fill_uses_the_link_without_delaying_misses() {
    for server_count in [1, 30] {
        let (_, stores) = create_servers(server_count, Tuning::default());
        let readers = Vec::from_iter(
            stores
                .iter()
                .map(|store| Reader::start(store, "a/a", Fill, 32)),
        );
        sleep(Duration::from_secs(5)).await;
        let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10)));
        let (rates, p99) = tokio::join!(rates, measure_p99(&stores[0], "b/b", Commit));
        assert!(rates.iter().sum::<f64>() >= 100.0, "{rates:?} MB/s");
        assert!(
            p99 <= 105,
            "p99 is {p99} ms with {server_count} servers, and 80 ms when idle"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn fill_without_the_scheduler_delays_misses() {
    let (_, stores) = create_servers(
        1,
        Tuning {
            scheduler_disabled: true,
            ..Tuning::default()
        },
    );
    let _reader = Reader::start(&stores[0], "a/a", Fill, 200);
    assert!(measure_p99(&stores[0], "b/b", Urgent).await > 1000);
}

#[tokio::test(start_paused = true)]
async fn tenants_get_equal_shares_whatever_their_queue_depth() {
    for seed in 1..=4 {
        let (_, stores) = create_servers(1, Tuning::default());
        fastrand::seed(seed);
        let readers = [("a/a/1", 200), ("a/b/1", 16)]
            .map(|(key, depth)| Reader::start(&stores[0], key, Fill, depth));
        let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10))).await;
        assert!((rates[0] / rates[1] - 1.0).abs() < 0.1, "{rates:?} MB/s");
    }
}

#[tokio::test(start_paused = true)]
async fn upkeep_precedes_fill_and_neither_blocks_small_requests() {
    let (_, stores) = create_servers(1, Tuning::default());
    let readers = [Upkeep, Fill].map(|priority| Reader::start(&stores[0], "a/a", priority, 64));
    let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10)));
    let (rates, p99) = tokio::join!(rates, measure_p99(&stores[0], "a/a", Upkeep));
    assert!(
        (3.0..5.0).contains(&(rates[0] / rates[1])),
        "{rates:?} MB/s"
    );
    assert!(p99 < 200, "p99 is {p99} ms");
}

#[tokio::test(start_paused = true)]
async fn fill_yields_to_prefetch_but_does_not_starve() {
    let (_, stores) = create_servers(1, Tuning::default());
    let fill = Reader::start(&stores[0], "a/a", Fill, 64);
    sleep(Duration::from_secs(3)).await;
    let scan = Reader::start(&stores[0], "b/b", Prefetch, 100);
    let (fill_rate, scan_rate, p99) = tokio::join!(
        fill.measure_mb_per_s(10),
        scan.measure_mb_per_s(10),
        measure_p99(&stores[0], "c/c", Urgent)
    );
    assert!(
        scan_rate > 100.0 && fill_rate > 0.0,
        "scan {scan_rate}, fill {fill_rate} MB/s"
    );
    assert!(p99 < 130, "p99 is {p99} ms");
    drop(scan);
    sleep(Duration::from_secs(3)).await;
    assert!(fill.measure_mb_per_s(5).await > 100.0);
}

#[tokio::test(start_paused = true)]
async fn fill_rate_limit_applies_to_fill_only() {
    let (_, stores) = create_servers(
        1,
        Tuning {
            fill_mb_per_s: Some(10.0),
            ..Tuning::default()
        },
    );
    let fill = Reader::start(&stores[0], "a/a", Fill, 640);
    // The last of the queued reads waits 64 s, which must not count as a timeout.
    let rate = fill.measure_mb_per_s(70).await;
    assert!((9.5..=10.0).contains(&rate), "{rate} MB/s");
    assert!(
        Reader::start(&stores[0], "a/a", Upkeep, 32)
            .measure_mb_per_s(10)
            .await
            > 60.0
    );
}

#[tokio::test(start_paused = true)]
async fn fill_recovers_after_the_store_latency_changes() {
    let (network, stores) = create_servers(1, Tuning::default());
    let fill = Reader::start(&stores[0], "a/a", Fill, 64);
    for extra_ms in [0, 20, 100, 0] {
        network.lock().extra_latency = Duration::from_millis(extra_ms);
        sleep(Duration::from_secs(25)).await;
        let (rate, p99) = tokio::join!(
            fill.measure_mb_per_s(10),
            measure_p99(&stores[0], "b/b", Commit)
        );
        assert!(rate > 90.0, "{rate} MB/s at {extra_ms} ms extra");
        assert!(
            p99 < (80 + u128::from(extra_ms)) * 3 / 2,
            "p99 is {p99} ms at {extra_ms} ms extra"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn dropped_calls_release_their_permits() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3600);
    for priority in [Urgent, Prefetch, Upkeep, Fill, Bulk] {
        let _reader = Reader::start(&stores[0], "a/a", priority, 1000);
        sleep(Duration::from_secs(1)).await;
    }
    network.lock().extra_latency = Duration::ZERO;
    for priority in [Urgent, Prefetch, Upkeep, Fill, Bulk] {
        let started_at = Instant::now();
        stores[0]
            .get_range("a/a", 0..100_000, priority)
            .await
            .unwrap();
        assert!(
            started_at.elapsed() < Duration::from_millis(500),
            "{priority:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_calls_fail_at_their_timeout() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3600);
    for (priority, timeout_s) in [(Urgent, 10), (Prefetch, 10), (Fill, 30), (Bulk, 30)] {
        let started_at = Instant::now();
        let result = stores[0].get_range("a/a", 0..1000, priority).await;
        assert!(
            matches!(result, Err(StoreError::Unavailable { .. })),
            "{result:?}"
        );
        assert_eq!(started_at.elapsed().as_secs(), timeout_s);
    }
    // A call that waits for the window behind stalled requests fails too.
    let started_at = Instant::now();
    let results = join_all((0..64).map(|_| stores[0].get_range("a/a", 0..READ_BYTES, Fill))).await;
    assert!(results.iter().all(Result::is_err));
    assert!(
        started_at.elapsed() < Duration::from_secs(70),
        "{:?}",
        started_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn duplicates_cover_a_failover_burst_but_not_one_busy_tenant() {
    let (network, stores) = create_servers(1, Tuning::default());
    let count_requests = async |tenant_count: u64, read_count: u64, interval_us: u64| {
        let before = network.lock().request_count;
        let reads = (0..read_count).map(async |index| {
            sleep(Duration::from_micros(index * interval_us)).await;
            let key = format!("{tenant_count}/{}", index % tenant_count);
            stores[0].get_range(&key, 0..4096, Urgent).await.unwrap();
        });
        join_all(reads).await;
        (network.lock().request_count - before) as f64 / read_count as f64
    };
    assert!(count_requests(1, 20_000, 2000).await < 1.05);
    assert!(count_requests(70, 2000, 500).await >= 2.0);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_small_reads_of_a_tenant_get_a_third_copy() {
    let (network, stores) = create_servers(1, Tuning::default());
    // The tenant regains one third copy in the 60 s between the rounds.
    for third_copy_count in [16, 1] {
        let before = network.lock().request_count;
        let reads = join_all((0..20).map(|_| stores[0].get_range("a/a", 0..4096, Urgent))).await;
        assert!(reads.iter().all(Result::is_ok));
        sleep(Duration::from_secs(60)).await;
        assert_eq!(
            network.lock().request_count - before,
            20 * 2 + third_copy_count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn duplicates_do_not_overload_a_link_that_single_reads_fit() {
    let latencies = read_over_slow_link(Duration::ZERO).await;
    let maximum = latencies.into_iter().max().unwrap();
    assert!(maximum < 1500, "the slowest read took {maximum} ms");
}

#[tokio::test(start_paused = true)]
async fn retries_do_not_sustain_a_queue_that_exceeds_the_stall_timeout() {
    let latencies = read_over_slow_link(Duration::from_secs(4)).await;
    let maximum = latencies.iter().rev().take(1000).max().unwrap();
    assert!(
        *maximum < 1500,
        "the slowest of the last reads took {maximum} ms"
    );
}

#[tokio::test(start_paused = true)]
async fn reads_on_more_dead_connections_than_the_stall_budget_are_all_retried() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3600);
    let reads = (0..300).map(|_| stores[0].get_range("a/a", 0..4096, Urgent));
    let restore_network = async {
        sleep(Duration::from_secs(2)).await;
        network.lock().extra_latency = Duration::ZERO;
    };
    let started_at = Instant::now();
    let (results, ()) = tokio::join!(join_all(reads), restore_network);
    assert!(results.iter().all(Result::is_ok));
    assert!(
        started_at.elapsed() < Duration::from_secs(6),
        "{:?}",
        started_at.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn duplicated_reads_on_dead_connections_are_retried_after_an_earlier_outage() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3600);
    // The first outage empties the stall budget. The pause ends the suspension of duplicates.
    join_all((0..100).map(|_| stores[0].get_range("a/a", 0..4096, Commit))).await;
    sleep(Duration::from_secs(6)).await;
    let reads = (0..70).map(async |index| {
        sleep(Duration::from_millis(index)).await;
        let key = format!("a/{index}");
        stores[0].get_range(&key, 0..4096, Urgent).await
    });
    let restore_network = async {
        sleep(Duration::from_secs(2)).await;
        network.lock().extra_latency = Duration::ZERO;
    };
    let (results, ()) = tokio::join!(join_all(reads), restore_network);
    assert_eq!(results.iter().filter(|result| result.is_err()).count(), 0);
}

/// Returns the latencies, in ms, of 60 s of reads, each of another tenant. Every other read uses a
/// link that they fill to 65%, and that starts with `initial_queue`.
async fn read_over_slow_link(initial_queue: Duration) -> Vec<u128> {
    let (network, stores) = create_servers(4, Tuning::default());
    network.lock().links = Vec::from([2e6, 100e6].map(Link::new));
    network.lock().links[0].busy_until += initial_queue;
    let reads = (0..12_000).map(async |index| {
        sleep(Duration::from_millis(5 * index)).await;
        let (started_at, key) = (Instant::now(), format!("{}/{index}", index % 2));
        let store = &stores[fastrand::usize(..stores.len())];
        let result = store.get_range(&key, 0..12_700, Urgent).await;
        result.map_or(u128::MAX, |_| started_at.elapsed().as_millis())
    });
    join_all(reads).await
}

#[test]
fn equal_seeds_give_equal_schedules() {
    #[tokio::main(flavor = "current_thread", start_paused = true)]
    async fn run_workload() -> (u128, u64) {
        let (network, stores) = create_servers(3, Tuning::default());
        let _readers = Vec::from_iter(
            stores
                .iter()
                .map(|store| Reader::start(store, "a/a", Fill, 8)),
        );
        let p99 = measure_p99(&stores[0], "b/b", Urgent).await;
        (p99, network.lock().request_count)
    }
    assert_eq!(run_workload(), run_workload());
}

#[tokio::test(start_paused = true)]
async fn a_reservation_slows_the_fill_only_while_it_is_renewed() {
    let (_, stores) = create_servers(1, Tuning::default());
    let reader = Reader::start(&stores[0], "a/a", Fill, 32);
    sleep(Duration::from_secs(5)).await;
    let renew_reservation = async {
        for _ in 0..100 {
            stores[0].reserve_link();
            sleep(Duration::from_millis(50)).await;
        }
    };
    let (reserved_rate, ()) = tokio::join!(reader.measure_mb_per_s(5), renew_reservation);
    assert!(
        (15.0..50.0).contains(&reserved_rate),
        "{reserved_rate} MB/s"
    );
    sleep(Duration::from_secs(1)).await;
    let rate = reader.measure_mb_per_s(10).await;
    assert!(rate >= 100.0, "{rate} MB/s");
}

#[tokio::test(start_paused = true)]
async fn only_one_copy_of_a_large_urgent_read_crosses_the_link() {
    for (priority, copy_count) in [(Urgent, 2), (Critical, 3)] {
        let (network, stores) = create_servers(1, Tuning::default());
        for _ in 0..20 {
            let bytes = stores[0].get_range("a/a", 0..READ_BYTES, priority).await;
            assert!(bytes.unwrap() == CONTENTS[..READ_BYTES as usize]);
        }
        let network = network.lock();
        assert_eq!(network.request_count, 20 * copy_count);
        assert!(network.sent_bytes < 25 * READ_BYTES, "{network:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn fill_moves_to_the_store_links_that_have_room() {
    let (network, stores) = create_servers(30, Tuning::default());
    network.lock().links = Vec::from([60e6, 120e6, 120e6].map(Link::new));
    let start_readers = |store| ["0/a", "1/a", "2/a"].map(|key| Reader::start(store, key, Fill, 4));
    let readers = Vec::from_iter(stores.iter().flat_map(start_readers));
    sleep(Duration::from_secs(15)).await;
    let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10)));
    let (rates, p99) = tokio::join!(rates, measure_p99(&stores[0], "0/b", Commit));
    // Equal rates for all tenants would stop at 180 MB/s.
    assert!(rates.iter().sum::<f64>() >= 240.0, "{rates:?} MB/s");
    assert!(p99 <= 125, "p99 is {p99} ms on the slowest link");
}

#[tokio::test(start_paused = true)]
async fn one_slow_store_link_does_not_collect_the_window() {
    let (network, stores) = create_servers(2, Tuning::default());
    network.lock().links = Vec::from([5e6, 100e6, 100e6].map(Link::new));
    let keys = ["0/a", "0/b", "1/a", "1/b", "1/c", "2/a", "2/b", "2/c"];
    let start_readers = |store| keys.map(|key| Reader::start(store, key, Fill, 8));
    let readers = Vec::from_iter(stores.iter().flat_map(start_readers));
    sleep(Duration::from_secs(3)).await;
    let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10)));
    let (rates, p99) = tokio::join!(rates, measure_p99(&stores[0], "0/c", Commit));
    assert!(rates.iter().sum::<f64>() >= 160.0, "{rates:?} MB/s");
    assert!(rates[0] + rates[1] >= 0.5, "{rates:?} MB/s");
    assert!(p99 <= 150, "p99 is {p99} ms on the slowest link");
}

#[tokio::test(start_paused = true)]
async fn baseline_learned_behind_a_queue_does_not_outlast_it() {
    let (network, stores) = create_servers(1, Tuning::default());
    for extra_ms in [500, 0] {
        network.lock().extra_latency = Duration::from_millis(extra_ms);
        for _ in 0..150 {
            stores[0].get_range("a/a", 0..4096, Commit).await.unwrap();
        }
    }
    let _reader = Reader::start(&stores[0], "a/a", Fill, 200);
    let p99 = measure_p99(&stores[0], "b/b", Commit).await;
    assert!(p99 <= 125, "p99 is {p99} ms");
}

#[tokio::test(start_paused = true)]
async fn small_upkeep_reads_of_many_servers_do_not_delay_misses() {
    let (_, stores) = create_servers(30, Tuning::default());
    let read_repeatedly = async |store: &Store| loop {
        store.get_range("a/a", 0..32_000, Upkeep).await.unwrap();
    };
    let readers = join_all(stores.iter().cycle().take(30 * 64).map(read_repeatedly));
    let p99 = tokio::select! {
        biased;
        p99 = measure_p99(&stores[0], "b/b", Commit) => p99,
        _ = readers => unreachable!("the readers never finish"),
    };
    // Outside the window, these reads would keep a queue of 440 ms.
    assert!(p99 <= 125, "p99 is {p99} ms");
}
