//! Large reads under the windows.

use super::*;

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
async fn bulk_reads_on_a_shared_link_do_not_delay_misses() {
    for (is_link_shared, expected_range) in [(true, 0..160), (false, 500..u64::MAX)] {
        let tuning = Tuning {
            is_link_shared,
            ..Tuning::default()
        };
        let (_, stores) = create_servers(1, tuning);
        let _reader = Reader::start(&stores[0], "a/a", pagefill_store::Priority::Bulk, 200);
        let p99 = measure_p99(&stores[0], "b/b", Urgent).await;
        assert!(expected_range.contains(&(p99 as u64)), "p99 is {p99} ms");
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
async fn maintenance_precedes_fill_and_neither_blocks_small_requests() {
    let (_, stores) = create_servers(1, Tuning::default());
    let readers =
        [Maintenance, Fill].map(|priority| Reader::start(&stores[0], "a/a", priority, 64));
    let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10)));
    let (rates, p99) = tokio::join!(rates, measure_p99(&stores[0], "a/a", Maintenance));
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
        Reader::start(&stores[0], "a/a", Maintenance, 32)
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
async fn short_loads_of_many_tenants_build_no_standing_queue_on_a_slow_link() {
    let (network, stores) = create_servers(30, Tuning::default());
    network.lock().links = Vec::from([8e6, 50e6, 50e6, 50e6].map(Link::new));
    let load_tenants = async |store: &Store| loop {
        store.set_server_count(stores.len());
        let key = format!("{}/{}", fastrand::u8(..4), fastrand::u64(..));
        (store.get_range(&key, 0..READ_BYTES, Maintenance).await).unwrap();
    };
    let loads = join_all(stores.iter().cycle().take(2 * 30).map(load_tenants));
    let measure = async {
        sleep(Duration::from_secs(5)).await;
        measure_p99(&stores[0], "0/b", Commit).await
    };
    let p99 = tokio::select! {
        biased;
        p99 = measure => p99,
        _ = loads => unreachable!("the loads never finish"),
    };
    assert!(p99 <= 160, "p99 is {p99} ms on the slowest link");
}

#[tokio::test(start_paused = true)]
async fn tenant_keeps_its_window_between_serial_reads() {
    let (_, stores) = create_servers(1, Tuning::default());
    stores[0].set_server_count(600);
    let reader = Reader::start(&stores[0], "a/a", Maintenance, 1);
    sleep(Duration::from_secs(3)).await;
    let rate = reader.measure_mb_per_s(5).await;
    assert!(rate >= 8.0, "{rate} MB/s");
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
async fn small_maintenance_reads_of_many_servers_do_not_delay_misses() {
    let (_, stores) = create_servers(30, Tuning::default());
    let read_repeatedly = async |store: &Store| loop {
        store
            .get_range("a/a", 0..32_000, Maintenance)
            .await
            .unwrap();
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

#[tokio::test(start_paused = true)]
async fn background_sends_nothing_during_a_yield_and_resumes_at_full_rate() {
    let (network, stores) = create_servers(1, Tuning::default());
    let readers =
        [Fill, Maintenance].map(|priority| Reader::start(&stores[0], "a/a", priority, 32));
    sleep(Duration::from_secs(6)).await;
    stores[0].yield_background();
    sleep(Duration::from_millis(1)).await;
    let _bulk_reader = Reader::start(&stores[0], "b/b", Bulk, 1);
    let request_count = network.lock().request_count;
    stores[0].get_range("c/c", 0..4096, Commit).await.unwrap();
    sleep(Duration::from_millis(250)).await;
    assert_eq!(network.lock().request_count, request_count + 1);
    sleep(Duration::from_millis(200)).await;
    let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(1))).await;
    assert!(rates.iter().sum::<f64>() >= 80.0, "{rates:?} MB/s");
}

#[tokio::test(start_paused = true)]
async fn repeated_yields_do_not_starve_the_fill() {
    let (_, stores) = create_servers(1, Tuning::default());
    let reader = Reader::start(&stores[0], "a/a", Fill, 32);
    let repeat_yield = async {
        for _ in 0..400 {
            stores[0].yield_background();
            sleep(Duration::from_millis(50)).await;
        }
    };
    let (rate, ()) = tokio::join!(reader.measure_mb_per_s(20), repeat_yield);
    assert!((25.0..100.0).contains(&rate), "{rate} MB/s");
}

#[tokio::test(start_paused = true)]
async fn fill_under_a_bucket_rate_limit_uses_the_link_and_spares_misses() {
    let (network, stores) = create_servers(20, Tuning::default());
    network.lock().request_limit = Link::new(500.0);
    let readers = Vec::from_iter(
        stores
            .iter()
            .map(|store| Reader::start(store, "a/a", Fill, 8)),
    );
    let small_reads = stores.iter().cycle().take(20 * 32).map(async |store| {
        for _ in 0..10 {
            store
                .get_range("b/b", 0..12_000, Maintenance)
                .await
                .unwrap();
        }
    });
    let measure = async {
        sleep(Duration::from_secs(5)).await;
        let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10)));
        tokio::join!(rates, measure_p99(&stores[0], "c/c", Urgent))
    };
    let ((rates, p99), _) = tokio::join!(measure, join_all(small_reads));
    assert!(rates.iter().sum::<f64>() >= 50.0, "{rates:?} MB/s");
    assert!(p99 <= 160, "p99 is {p99} ms");
}

/// Returns the rate of `reader` in MB/s, while `store` also sends about 20 small reads a second.
async fn measure_rate_beside_misses(reader: &Reader, store: &Store) -> f64 {
    let send_misses = async {
        loop {
            _ = store.get_range("c/c", 0..4096, Commit).await;
        }
    };
    let measure = async {
        sleep(Duration::from_secs(30)).await;
        reader.measure_mb_per_s(120).await
    };
    tokio::select! { biased; rate = measure => rate, rate = send_misses => rate }
}

#[tokio::test(start_paused = true)]
async fn fill_continues_while_a_few_reads_are_throttled_at_any_rate() {
    for (server_count, min_rate) in [(3, 8.0), (600, 1.5)] {
        let (network, stores) = create_servers(1, Tuning::default());
        stores[0].set_server_count(server_count);
        network.lock().throttle_probability = 0.02;
        let reader = Reader::start(&stores[0], "a/a", Fill, 8);
        let rate = measure_rate_beside_misses(&reader, &stores[0]).await;
        assert!(rate >= min_rate, "{rate} MB/s among {server_count} servers");
    }
}

#[tokio::test(start_paused = true)]
async fn maintenance_does_not_starve_the_fill_under_heavy_throttling() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().throttle_probability = 0.3;
    let _maintenance = Reader::start(&stores[0], "b/b", Maintenance, 8);
    let reader = Reader::start(&stores[0], "a/a", Fill, 8);
    let rate = measure_rate_beside_misses(&reader, &stores[0]).await;
    assert!(rate > 0.0, "{rate} MB/s");
}

#[tokio::test(start_paused = true)]
async fn fill_of_a_higher_rank_goes_first_and_leaves_what_it_cannot_use() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().links = Vec::from([125e6, 20e6].map(Link::new));
    let readers = [("0/low", -9), ("0/high", -7), ("1/slow", -5)].map(|(key, rank)| {
        stores[0].set_fill_rank(key, rank);
        Reader::start(&stores[0], key, Fill, 32)
    });
    sleep(Duration::from_secs(5)).await;
    let rates = join_all(readers.iter().map(|reader| reader.measure_mb_per_s(10))).await;
    assert!(
        rates[1] > 90.0 && rates[1] > 3.0 * rates[0],
        "{rates:?} MB/s"
    );
    assert!(rates[2] > 12.0, "{rates:?} MB/s");
}
