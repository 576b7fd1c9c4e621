//! A server whose own tasks wait for the CPU, on an idle link.

use super::*;

/// Delays the server's tasks by `delay`, which adds twice as much to the latency that it measures.
fn set_task_delay(network: &Mutex<Network>, store: &Store, delay: Duration) {
    network.lock().extra_latency = 2 * delay;
    (0..50).for_each(|_| store.get_cpu_pressure().record_delay(delay));
}

#[tokio::test(start_paused = true)]
async fn cpu_delay_after_a_failure_does_not_limit_a_busy_tenant() {
    let (network, stores) = create_servers(1, Tuning::default());
    measure_p99(&stores[0], "a/a", Commit).await;
    stores[0].yield_background();
    set_task_delay(&network, &stores[0], Duration::from_millis(20));
    // The tenant misses 1.5 MB a second.
    let send_request = async |index: u64| {
        sleep(Duration::from_millis(25 * index)).await;
        let started_at = Instant::now();
        join_all((0..16).map(|_| stores[0].get_range("a/busy", 0..2400, Commit))).await;
        started_at.elapsed()
    };
    let longest = join_all((0..160).map(send_request)).await.into_iter().max();
    assert!(longest < Some(Duration::from_millis(250)), "{longest:?}");
    assert!(!stores[0].is_link_scarce());
}

#[tokio::test(start_paused = true)]
async fn fill_slows_under_cpu_pressure_and_resumes_at_once() {
    let (network, stores) = create_servers(1, Tuning::default());
    let fill = Reader::start(&stores[0], "a/a", Fill, 32);
    sleep(Duration::from_secs(6)).await;
    for (delay_ms, expected_rates) in [(10, 5.0..13.0), (0, 80.0..130.0)] {
        set_task_delay(&network, &stores[0], Duration::from_millis(delay_ms));
        sleep(Duration::from_millis(500)).await;
        let rate = fill.measure_mb_per_s(3).await;
        assert!(
            expected_rates.contains(&rate),
            "{rate} MB/s at {delay_ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn misses_are_sent_once_while_tasks_wait_long_for_the_cpu() {
    let (network, stores) = create_servers(1, Tuning::default());
    measure_p99(&stores[0], "a/a", Commit).await;
    set_task_delay(&network, &stores[0], Duration::from_millis(30));
    let initial_count = network.lock().request_count;
    measure_p99(&stores[0], "a/a", Urgent).await;
    let request_count = network.lock().request_count - initial_count;
    assert!(
        request_count <= 510,
        "{request_count} requests for 500 reads"
    );
}

#[tokio::test(start_paused = true)]
async fn queued_misses_are_all_sent_in_a_few_passes_of_a_busy_runtime() {
    let (network, stores) = create_servers(1, Tuning::default());
    // The lane takes 512 requests, so 200 more wait.
    let start_read = |index: usize| {
        let (store, key) = (stores[0].clone(), format!("a/{index}"));
        tokio::spawn(async move { store.get_range(&key, 0..100, Commit).await })
    };
    let reads = Vec::from_iter((0..712).map(start_read));
    sleep(Duration::from_millis(1)).await;
    assert_eq!(network.lock().request_count, 512);
    reads[..512].iter().for_each(|read| read.abort());
    // This task runs once in each pass over the ready tasks.
    let count_passes = tokio::spawn(async move {
        let mut pass_count = 0;
        while network.lock().request_count < 712 {
            pass_count += 1;
            tokio::spawn(async {}).await.unwrap();
        }
        pass_count
    });
    let pass_count = count_passes.await.unwrap();
    assert!(pass_count <= 5, "{pass_count} passes");
}

#[tokio::test(start_paused = true)]
async fn fill_waits_for_a_working_set_only_after_a_failure_and_never_starves() {
    let (_network, stores) = create_servers(1, Tuning::default());
    let fill = Reader::start(&stores[0], "a/a", Fill, 32);
    sleep(Duration::from_secs(6)).await;
    let measure_rates = async {
        let initial_rate = fill.measure_mb_per_s(3).await;
        stores[0].yield_background();
        sleep(Duration::from_secs(1)).await;
        let held_rate = fill.measure_mb_per_s(15).await;
        sleep(Duration::from_secs(10)).await;
        [initial_rate, held_rate, fill.measure_mb_per_s(10).await]
    };
    let rates = stores[0].run_before_fills(measure_rates).await;
    assert!(
        rates[0] > 80.0 && rates[1] == 0.0 && rates[2] > 20.0,
        "{rates:?}"
    );
}
