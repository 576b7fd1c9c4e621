//! Hedges, retries and timeouts.

use super::*;

#[tokio::test(start_paused = true)]
async fn dropped_calls_release_their_permits() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3600);
    for priority in [Urgent, Prefetch, Maintenance, Fill, Bulk] {
        let _reader = Reader::start(&stores[0], "a/a", priority, 1000);
        sleep(Duration::from_secs(1)).await;
    }
    network.lock().extra_latency = Duration::ZERO;
    for priority in [Urgent, Prefetch, Maintenance, Fill, Bulk] {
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
async fn hedges_do_not_overload_a_link_that_single_reads_fit() {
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
async fn reads_on_more_dead_connections_than_the_hedge_budget_are_all_retried() {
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
async fn hedged_reads_on_dead_connections_are_retried_after_an_earlier_outage() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3600);
    // The first outage empties the hedge budget. The pause ends the suspension of hedges.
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

#[tokio::test(start_paused = true)]
async fn only_one_copy_of_a_large_urgent_read_crosses_the_link() {
    for (priority, copy_count) in [(Urgent, 2), (Commit, 1)] {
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
async fn immediate_hedges_follow_the_load_and_the_failover_state() {
    let (network, stores) = create_servers(1, Tuning::default());
    let count_hedges = async |tenant_count: u64, reads_per_tenant: u64| {
        let (before, read_count) = (
            network.lock().request_count,
            tenant_count * reads_per_tenant,
        );
        let read = async |index| {
            let key = format!("a/{}", index % tenant_count);
            stores[0].get_range(&key, 0..4096, Urgent).await.unwrap();
        };
        let (_, sent_count) = tokio::join!(join_all((0..read_count).map(read)), async {
            sleep(Duration::from_millis(10)).await;
            network.lock().request_count - before
        });
        sent_count - read_count
    };
    assert_eq!(count_hedges(5, 20).await, 100);
    stores[0].yield_background();
    assert_eq!(count_hedges(5, 20).await, 5 * 8);
    assert_eq!(count_hedges(500, 1).await, 128);

    // Single throttled replies do not show a limit.
    for _ in 0..5 {
        network.lock().throttle_probability = 1.0;
        let end_throttling = async {
            sleep(Duration::from_millis(1)).await;
            network.lock().throttle_probability = 0.0;
        };
        let (result, ()) = tokio::join!(stores[0].get_range("b/b", 0..1, Commit), end_throttling);
        result.unwrap();
        sleep(Duration::from_secs(3)).await;
    }
    assert_eq!(network.lock().throttled_count, 5);
    stores[0].yield_background();
    assert_eq!(count_hedges(5, 1).await, 5);

    network.lock().request_limit = Link::new(100.0);
    count_hedges(50, 1).await;
    network.lock().request_limit = Link::new(f64::INFINITY);
    sleep(Duration::from_secs(60)).await;
    assert_eq!(count_hedges(5, 1).await, 5);
    stores[0].yield_background();
    assert_eq!(count_hedges(5, 1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn late_hedges_cut_a_long_tail_with_few_requests() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().is_long_tailed = true;
    let keys = Vec::from_iter((0..20).map(|index| format!("a/{index}")));
    let p99s = join_all(keys.iter().map(|key| measure_p99(&stores[0], key, Commit))).await;
    // Without hedges, p99 is 230 ms.
    assert!(p99s.iter().sum::<u128>() / 20 < 180, "{p99s:?} ms");
    assert!(
        network.lock().request_count < 11_500,
        "{:?}",
        network.lock()
    );
}

/// Each tenant sends two rounds of two reads. The queue is longer than a request's timeout.
#[tokio::test(start_paused = true)]
async fn burst_of_40_000_tenants_finishes_without_failures_at_the_rate_of_the_store() {
    const READ_COUNT: f64 = 160_000.0;
    for (server_count, reads_per_s, maximum_attempts_per_read) in
        [(1, 6000.0, 1.5), (6, 5500.0, 4.0)]
    {
        let (network, stores) = create_servers(server_count, Tuning::default());
        network.lock().request_limit = Link::new(reads_per_s);
        let started_at = Instant::now();
        let mut opens = JoinSet::from_iter((0..40_000).zip(stores.iter().cycle()).map(
            |(index, store)| {
                let (store, key) = (store.clone(), format!("a/{index}"));
                async move {
                    let read = || store.get_range(&key, 0..100, Urgent);
                    tokio::try_join!(read(), read())?;
                    tokio::try_join!(read(), read())
                }
            },
        ));
        while let Some(result) = opens.join_next().await {
            result.unwrap().unwrap();
        }
        let (elapsed, request_count) = (started_at.elapsed(), network.lock().request_count);
        println!("{server_count} servers: {elapsed:?}, {request_count} requests");
        assert!(elapsed.as_secs_f64() < 1.15 * READ_COUNT / reads_per_s);
        assert!((request_count as f64) < maximum_attempts_per_read * READ_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn requests_resume_promptly_after_an_outage() {
    for (is_refused, maximum_delay_ms) in [(true, 550), (false, 1500)] {
        let (network, stores) = create_servers(1, Tuning::default());
        network.lock().is_down = is_refused;
        network.lock().extra_latency = Duration::from_secs(if is_refused { 0 } else { 3600 });
        let keys = Vec::from_iter((0..200).map(|index| format!("a/{index}")));
        let reads = keys
            .iter()
            .map(|key| stores[0].get_range(key, 0..100, Commit));
        let end_outage = async {
            sleep(Duration::from_millis(3200)).await;
            network.lock().is_down = false;
            network.lock().extra_latency = Duration::ZERO;
            Instant::now()
        };
        let (results, ended_at) = tokio::join!(join_all(reads), end_outage);
        assert!(results.iter().all(Result::is_ok));
        let delay_ms = ended_at.elapsed().as_millis();
        println!(
            "refused {is_refused}: {delay_ms} ms, {} requests",
            network.lock().request_count
        );
        assert!(delay_ms <= maximum_delay_ms);
    }
}

/// Twelve busy tenants on four servers demand 1.3 times the link, in requests of 20 reads.
#[tokio::test(start_paused = true)]
async fn first_round_of_a_tenant_in_a_failover_is_sent_at_once_unlike_its_second() {
    let (network, stores) = create_servers(1, Tuning::default());
    measure_p99(&stores[0], "a/b", Urgent).await;
    stores[0].yield_background();
    let count_prompt_reads = async || {
        let before = network.lock().request_count;
        let reads = (0..75).map(|_| stores[0].get_range("a/a", 0..4096, Commit));
        let (_, sent_count) = tokio::join!(join_all(reads), async {
            sleep(Duration::from_millis(10)).await;
            network.lock().request_count - before
        });
        sent_count
    };
    assert_eq!(count_prompt_reads().await, 75);
    assert!(count_prompt_reads().await < 50);
}

#[tokio::test(start_paused = true)]
async fn misses_of_busy_tenants_do_not_queue_on_a_shared_link() {
    const LINK_BYTES_PER_S: f64 = 15e6;
    let (network, stores) = create_servers(4, Tuning::default());
    network.lock().links = vec![Link::new(LINK_BYTES_PER_S)];
    join_all(stores.iter().map(|store| measure_p99(store, "a/a", Urgent))).await;
    stores.iter().for_each(Store::yield_background);
    let mut traffic = JoinSet::new();
    for (tenant, store) in (0..12).zip(stores.iter().cloned().cycle()) {
        traffic.spawn(async move {
            let mut reads = JoinSet::new();
            loop {
                sleep(Duration::from_millis(fastrand::u64(..100))).await;
                for _ in 0..20 {
                    let (store, key) = (store.clone(), format!("a/{tenant}"));
                    reads.spawn(async move { store.get_range(&key, 0..4096, Commit).await });
                }
            }
        });
    }
    sleep(Duration::from_secs(1)).await;
    let sent_bytes = network.lock().sent_bytes;
    let other_server =
        Store::from_object_store(SimulatedBackend::new(&network, 125.0), Tuning::default());
    let p99 = measure_p99(&other_server, "a/a", Commit).await;
    let link_use = (network.lock().sent_bytes - sent_bytes) as f64 / 10.0 / LINK_BYTES_PER_S;
    println!("p99 {p99} ms, link use {link_use:.2}");
    assert!(p99 < 130, "{p99} ms");
    assert!(link_use > 0.9, "{link_use}");
}

#[tokio::test(start_paused = true)]
async fn scan_after_a_failure_does_not_queue_on_a_shared_link() {
    let (network, stores) = create_servers(2, Tuning::default());
    network.lock().links = vec![Link::new(15e6)];
    measure_p99(&stores[0], "a/a", Urgent).await;
    stores[0].yield_background();
    let scan = Reader::start(&stores[0], "a/scan", Prefetch, 32);
    let (p99, mb_per_s) = tokio::join!(
        measure_p99(&stores[1], "a/b", Commit),
        scan.measure_mb_per_s(10)
    );
    assert!(p99 < 170 && mb_per_s > 12.0, "{p99} ms, {mb_per_s} MB/s");
}
