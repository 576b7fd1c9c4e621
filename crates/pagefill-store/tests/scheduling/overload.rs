//! What the client sends to a store that is slow for a while.

use super::*;

/// Returns the requests that the store gets from 20 s of reads of 70 tenants, after 5 s of them.
async fn count_requests_per_read(extra_latency: Duration) -> f64 {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = extra_latency;
    let mut reads = JoinSet::new();
    let mut first_request_count = 0;
    for index in 0..500 {
        if index == 100 {
            first_request_count = network.lock().request_count;
        }
        let (store, key) = (stores[0].clone(), format!("a/{}", index % 70));
        reads.spawn(async move { store.get_range(&key, 0..4096, Urgent).await.unwrap() });
        sleep(Duration::from_millis(50)).await;
    }
    let request_count = network.lock().request_count - first_request_count;
    reads.join_all().await;
    request_count as f64 / 400.0
}

#[tokio::test(start_paused = true)]
async fn reads_behind_a_standing_queue_are_sent_once() {
    let request_count = count_requests_per_read(Duration::from_millis(1700)).await;
    assert!(request_count < 1.05, "{request_count} requests for a read");
}

#[tokio::test(start_paused = true)]
async fn requests_in_flight_fall_while_the_store_is_slow_and_rise_again() {
    let (network, stores) = create_servers(1, Tuning::default());
    let mut readers = JoinSet::new();
    for _ in 0..100 {
        let store = stores[0].clone();
        readers.spawn(async move { while store.get_range("a/a", 0..100, Commit).await.is_ok() {} });
    }
    for (extra_ms, expected_range) in [(1700, 10.0..30.0), (0, 75.0..125.0)] {
        network.lock().extra_latency = Duration::from_millis(extra_ms);
        sleep(Duration::from_secs(4)).await;
        let first_request_count = network.lock().request_count;
        sleep(Duration::from_secs(10)).await;
        let request_rate = (network.lock().request_count - first_request_count) as f64 / 10.0;
        let in_flight_count = request_rate * (extra_ms + 55) as f64 / 1e3;
        assert!(
            expected_range.contains(&in_flight_count),
            "{in_flight_count} requests in flight at {extra_ms} ms extra"
        );
    }
    assert!(readers.try_join_next().is_none(), "a read failed");
}

/// Together the first reads queue for 15 s, so a client that repeats them at once never gets a reply.
#[tokio::test(start_paused = true)]
async fn callers_that_retry_drain_a_queue_that_exceeds_their_timeout() {
    let (network, stores) = create_servers(12, Tuning::default());
    network.lock().links = vec![Link::new(17e6)];
    let (stores, started_at) = (&stores, Instant::now());
    let run_queries = async |tenant_index: usize| {
        let (store, key) = (&stores[tenant_index % 12], format!("a/{tenant_index}"));
        let mut late_failure_count = 0;
        while started_at.elapsed() < Duration::from_secs(90) {
            let reads = (0..32).map(|_| store.get_range(&key, 0..64_000, Commit));
            let is_failed = futures::future::try_join_all(reads).await.is_err();
            late_failure_count += u32::from(is_failed && started_at.elapsed().as_secs() >= 60);
        }
        late_failure_count
    };
    let failure_counts = join_all((0..128).map(run_queries)).await;
    assert_eq!(failure_counts.iter().sum::<u32>(), 0);
}

#[tokio::test(start_paused = true)]
async fn reads_behind_the_stalled_reads_of_their_tenant_fail_in_time() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().links = Vec::from([1e6, 100e6].map(Link::new));
    network.lock().links[0].busy_until += Duration::from_secs(3600);
    let _reader = Reader::start(&stores[0], "1/healthy", Commit, 1);
    let reads = (0..100).map(async |index| {
        sleep(Duration::from_millis(100 * index)).await;
        let started_at = Instant::now();
        assert!(stores[0].get_range("0/a", 0..100, Urgent).await.is_err());
        started_at.elapsed()
    });
    let longest = join_all(reads).await.into_iter().max().unwrap();
    assert!(longest < Duration::from_secs(11), "{longest:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_that_a_slow_path_cannot_serve_fail_in_time() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3);
    let reads = (0..3000).map(async |index| {
        sleep(Duration::from_millis(20 * index)).await;
        let started_at = Instant::now();
        let result = stores[0].get_range("a/a", 0..100, Urgent).await;
        (started_at.elapsed(), result.is_ok())
    });
    let results = join_all(reads).await;
    let (longest, _) = results.iter().max().unwrap();
    assert!(*longest < Duration::from_secs(34), "{longest:?}");
    assert!(results[2000..].iter().any(|(_, is_ok)| *is_ok));
}

#[tokio::test(start_paused = true)]
async fn expected_failure_read_queues_for_30_seconds_on_a_slow_store() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().extra_latency = Duration::from_secs(3);
    let reads = (0..1500).map(async |index| {
        sleep(Duration::from_millis(20 * index)).await;
        let started_at = Instant::now();
        let result = stores[0].get_range("a/a", 0..100, Urgent).await;
        assert!(
            matches!(
                result,
                Ok(_) | Err(pagefill_store::StoreError::Unavailable { .. })
            ),
            "{result:?}"
        );
        started_at.elapsed()
    });
    let longest = join_all(reads).await.into_iter().max().unwrap();
    assert!(
        (30..34).contains(&longest.as_secs()),
        "the slowest read took {longest:?}; update the README's known issue"
    );
}

#[tokio::test(start_paused = true)]
async fn start_waits_for_a_stalled_store_but_not_for_a_refusing_one() {
    for is_down in [false, true] {
        let (network, stores) = create_servers(1, Tuning::default());
        network.lock().is_down = is_down;
        network.lock().extra_latency = Duration::from_secs(3600);
        let read = stores[0].run_without_timeouts(stores[0].get_range("a/a", 0..100, Commit));
        let end_fault = async {
            sleep(Duration::from_secs(100)).await;
            network.lock().is_down = false;
            network.lock().extra_latency = Duration::ZERO;
        };
        let (result, ()) = tokio::join!(read, end_fault);
        assert_eq!(result.is_err(), is_down, "{result:?}");
    }
}

async fn send_request(store: &Store, key: &str, is_write: bool) -> Result<(), StoreError> {
    match is_write {
        true => store.put(key, "record".into(), Commit).await.map(drop),
        false => store.get_range(key, 0..100, Commit).await.map(drop),
    }
}

/// Keeps `queue_depth` requests queued for each of `tenant_count` tenants under `throttled/`.
fn start_throttled_tenants(
    store: &Store,
    tenant_count: usize,
    queue_depth: usize,
    is_write: bool,
) -> JoinSet<()> {
    let mut tasks = JoinSet::new();
    for index in 0..tenant_count * queue_depth {
        let (store, key) = (store.clone(), format!("throttled/{}", index % tenant_count));
        tasks.spawn(async move {
            loop {
                _ = send_request(&store, &key, is_write).await;
            }
        });
    }
    tasks
}

#[tokio::test(start_paused = true)]
async fn throttled_tenants_do_not_delay_other_tenants() {
    for (tenant_count, queue_depth) in [(40, 1), (70, 16), (600, 1), (3, 256)] {
        for is_write in [true, false] {
            let (network, stores) = create_servers(1, Tuning::default());
            network.lock().throttled_prefix = Some("throttled/");
            let _tasks = start_throttled_tenants(&stores[0], tenant_count, queue_depth, is_write);
            sleep(Duration::from_secs(1)).await;
            for index in 0..100 {
                // Every other request is the first of its tenant.
                let (key, started_at) = (format!("a/{}", index * (index % 2)), Instant::now());
                let result = send_request(&stores[0], &key, is_write).await;
                let latency = started_at.elapsed();
                assert!(
                    result.is_ok() && latency < Duration::from_millis(100),
                    "{result:?} after {latency:?} beside {tenant_count} throttled tenants, is_write {is_write}"
                );
                sleep(Duration::from_millis(300)).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn tenant_with_one_throttled_reply_does_not_wait_for_the_timeouts_of_others() {
    let (network, stores) = create_servers(1, Tuning::default());
    network.lock().throttled_prefix = Some("throttled/");
    let _tasks = start_throttled_tenants(&stores[0], 70, 1, false);
    for _ in 0..20 {
        sleep(Duration::from_secs(1)).await;
        let started_at = Instant::now();
        network.lock().throttle_probability = 1.0;
        let end_fault = async {
            sleep(Duration::from_millis(10)).await;
            network.lock().throttle_probability = 0.0;
        };
        let (result, ()) = tokio::join!(send_request(&stores[0], "a/a", false), end_fault);
        let latency = started_at.elapsed();
        assert!(
            result.is_ok() && latency < Duration::from_secs(3),
            "{result:?} after {latency:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn requests_of_throttled_tenants_fail_in_time_and_at_a_bounded_rate() {
    // Without a reader of another tenant, no request succeeds, which is an outage.
    for (reader_count, maximum_seconds) in [(0, 11), (1, 20)] {
        let (network, stores) = create_servers(1, Tuning::default());
        network.lock().throttled_prefix = Some("throttled/");
        let _reader = Reader::start(&stores[0], "a/a", Commit, reader_count);
        let started_at = Instant::now();
        let reads = (0..1120).map(async |index| {
            let key = format!("throttled/{}", index % 70);
            let error = send_request(&stores[0], &key, false).await.unwrap_err();
            let seconds = started_at.elapsed().as_secs();
            assert!((10..maximum_seconds).contains(&seconds), "{error}");
        });
        join_all(reads).await;
        let request_count = network.lock().request_count;
        assert!(request_count < 6000, "{request_count} requests");
    }
}

/// Returns a server whose requests for keys under `throttled/` and `stalled/` never succeed.
fn create_server_with_prefix_faults() -> Store {
    let (network, mut stores) = create_servers(1, Tuning::default());
    network.lock().throttled_prefix = Some("throttled/");
    network.lock().stalled_prefix = Some("stalled/");
    stores.remove(0)
}

/// Keeps 48 MB of prefetches of `key` queued.
fn spawn_scan(tasks: &mut JoinSet<()>, store: &Store, key: &str) {
    for _ in 0..12 {
        let (store, key) = (store.clone(), key.to_owned());
        tasks.spawn(async move {
            loop {
                _ = store.get_range(&key, 0..4 * READ_BYTES, Prefetch).await;
            }
        });
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_or_stalled_prefetches_do_not_delay_another_tenants_scan() {
    for (prefix, tenant_count) in [
        ("throttled", 4),
        ("stalled", 4),
        ("throttled", 70),
        ("stalled", 70),
    ] {
        let store = create_server_with_prefix_faults();
        let mut tasks = JoinSet::new();
        for index in 0..tenant_count {
            spawn_scan(&mut tasks, &store, &format!("{prefix}/{index}"));
            sleep(Duration::from_millis(100)).await;
        }
        // The scans span two timeouts of the other tenants. Each takes 0.4 s on an idle link.
        for _ in 0..12 {
            let started_at = Instant::now();
            let result = store.get_range("a/a", 0..40 * READ_BYTES, Prefetch).await;
            let latency = started_at.elapsed();
            assert!(
                latency < Duration::from_secs(1),
                "{latency:?} beside {tenant_count} {prefix} tenants"
            );
            assert!(result.unwrap() == CONTENTS[..40 * READ_BYTES as usize]);
            sleep(Duration::from_millis(1500)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_or_stalled_uploads_do_not_delay_another_tenants_upload() {
    // An upload reports no progress, so it is stalled only after its transfer allowance of 21 s.
    for (prefix, delay_s) in [("throttled", 1), ("stalled", 22)] {
        let store = create_server_with_prefix_faults();
        let upload = async |key: &str| {
            store
                .create(key, CONTENTS.slice(..16 << 20), Maintenance)
                .await
        };
        let measure_latency = async {
            sleep(Duration::from_secs(delay_s)).await;
            let started_at = Instant::now();
            (upload("a/a").await, started_at.elapsed())
        };
        let key = format!("{prefix}/0");
        let (_, (result, latency)) = tokio::join!(upload(&key), measure_latency);
        assert!(
            result.is_ok() && latency < Duration::from_secs(1),
            "{result:?} after {latency:?} beside a {prefix} upload"
        );
    }
}

/// A queue on the link stalls every request, and each further byte would lengthen it.
#[tokio::test(start_paused = true)]
async fn prefetches_behind_a_shared_queue_stay_near_the_window() {
    let (network, stores) = create_servers(1, Tuning::default());
    let mut tasks = JoinSet::new();
    network.lock().links[0].busy_until = Instant::now() + Duration::from_secs(8);
    for index in 0..70 {
        spawn_scan(&mut tasks, &stores[0], &format!("a/{index}"));
    }
    sleep(Duration::from_secs(7)).await;
    // The window of 32 MB, one part above it, hedges of 14 MB, and 64 KiB for each tenant.
    let sent_bytes = network.lock().sent_bytes;
    assert!(sent_bytes < 55 * READ_BYTES, "{sent_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn expected_failure_of_bug_203_fill_read_times_out_behind_throttled_tenants() {
    let store = create_server_with_prefix_faults();
    store.get_range("a/a", 0..READ_BYTES, Fill).await.unwrap();
    let mut tasks = JoinSet::new();
    for index in 0..48 {
        let (store, key) = (store.clone(), format!("throttled/{}", index % 4));
        tasks.spawn(async move { store.get_range(&key, 0..4 * READ_BYTES, Fill).await });
    }
    sleep(Duration::from_secs(1)).await;
    let result = store.get_range("a/a", 0..READ_BYTES, Fill).await.map(drop);
    let error = result.expect_err("bug 203 has changed; make this test require success within 1 s");
    assert!(
        matches!(&error, pagefill_store::StoreError::Unavailable { elapsed, .. } if elapsed.as_secs() == 30),
        "{error}"
    );
    tasks.shutdown().await;
    store.get_range("a/a", 0..READ_BYTES, Fill).await.unwrap();
}
