//! The idle latency that servers learn, as seen in the queue that their fills then maintain.

use super::*;

const LINK_BYTES_PER_S: f64 = 50e6;

fn create_servers_on_link(count: usize, seed: u64) -> (Arc<Mutex<Network>>, Vec<Store>) {
    let (network, stores) = create_servers(count, Tuning::default());
    fastrand::seed(seed);
    network.lock().links = vec![Link::new(LINK_BYTES_PER_S)];
    (network, stores)
}

fn start_fill(store: &Store) -> Reader {
    Reader::start(store, "a/a", Fill, 8)
}

/// Checks for 10 s that the fills use the link and hardly delay a miss, whose idle p99 is 80 ms.
async fn check_fills(network: &Mutex<Network>, store: &Store) {
    let initial_bytes = network.lock().sent_bytes;
    let p99 = measure_p99(store, "b/b", Commit).await;
    let link_use = (network.lock().sent_bytes - initial_bytes) as f64 / 10.0 / LINK_BYTES_PER_S;
    assert!(p99 <= 110 && link_use > 0.75, "{p99} ms at {link_use:.2}");
}

#[tokio::test(start_paused = true)]
async fn baselines_learned_behind_a_queue_fall_while_the_fills_go_on() {
    let (network, stores) = create_servers_on_link(30, 1);
    network.lock().extra_latency = Duration::from_millis(100);
    let _fills = Vec::from_iter(stores.iter().map(start_fill));
    sleep(Duration::from_secs(15)).await;
    // The fills replace the extra latency with a queue of their own.
    for extra_ms in (0..100).rev() {
        network.lock().extra_latency = Duration::from_millis(extra_ms);
        sleep(Duration::from_millis(100)).await;
    }
    sleep(Duration::from_secs(20)).await;
    check_fills(&network, &stores[0]).await;
}

#[tokio::test(start_paused = true)]
async fn baseline_learned_in_a_failover_falls_within_it() {
    for seed in 1..=4 {
        let (network, stores) = create_servers_on_link(4, seed);
        network.lock().extra_latency = Duration::from_millis(200);
        stores.iter().for_each(Store::yield_background);
        let readers = stores.iter().cycle().take(4 * 100);
        join_all(readers.map(|store| store.get_range("c/c", 0..2400, Commit))).await;
        network.lock().extra_latency = Duration::ZERO;
        let _fills = Vec::from_iter(stores.iter().map(start_fill));
        check_fills(&network, &stores[0]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn servers_that_take_turns_to_fill_do_not_learn_each_others_queue() {
    let (network, stores) = create_servers_on_link(20, 1);
    let fill_at_intervals = async |store: &Store| loop {
        let fill = start_fill(store);
        sleep(Duration::from_millis(fastrand::u64(4000..8000))).await;
        drop(fill);
        let send_miss = async |index: u64| {
            sleep(Duration::from_millis(20 * index)).await;
            store.get_range("c/c", 0..4096, Commit).await.unwrap();
        };
        join_all((0..fastrand::u64(100..300)).map(send_miss)).await;
    };
    let check_later = async {
        sleep(Duration::from_secs(90)).await;
        check_fills(&network, &stores[0]).await
    };
    tokio::select! {
        biased;
        () = check_later => {}
        _ = join_all(stores.iter().map(fill_at_intervals)) => unreachable!("the fills never end"),
    };
}

/// The links are idle, and two of twelve paths are slow at any load.
#[tokio::test(start_paused = true)]
async fn working_sets_load_from_a_store_with_uneven_latency() {
    let (network, stores) = create_servers(6, Tuning::default());
    network.lock().links = Vec::from_iter((0..12).map(|_| Link::new(1e9)));
    network.lock().path_latencies_ms = [vec![60..120; 2], vec![0..20; 10]].concat();
    let loaded_bytes = AtomicU64::new(0);
    let draw_key = || format!("{:x}/{}", fastrand::u8(..12), fastrand::u64(..));
    let load_tenants = async |store: &Store| loop {
        store.set_server_count(600);
        let key = draw_key();
        for _ in 0..8 {
            let read = |_| store.get_range(&key, 0..256_000, Maintenance);
            futures::future::try_join_all((0..2).map(read))
                .await
                .unwrap();
            loaded_bytes.fetch_add(512_000, Relaxed);
        }
    };
    let send_misses = async |store: &Store| loop {
        let key = draw_key();
        for _ in 0..10 {
            join_all((0..4).map(|_| store.get_range(&key, 0..2400, Commit))).await;
        }
    };
    let loads = join_all(stores.iter().cycle().take(6 * 30).map(load_tenants));
    let misses = join_all(stores.iter().map(send_misses));
    let measure = async {
        sleep(Duration::from_secs(30)).await;
        loaded_bytes.store(0, Relaxed);
        sleep(Duration::from_secs(30)).await;
        loaded_bytes.load(Relaxed) as f64 / 6.0 / 30e6
    };
    let rate = tokio::select! {
        biased;
        rate = measure => rate,
        _ = futures::future::join(loads, misses) => unreachable!("the reads never end"),
    };
    assert!(rate > 1.5, "{rate:.1} MB/s for each server");
}
