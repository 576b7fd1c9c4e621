//! Misses in the seconds after a rack loss, while fills use the rest of the store's egress.

use crate::*;

const LINK_BYTES_PER_S: f64 = 25e6;
const DURATION: Duration = Duration::from_secs(4);

/// Latencies are in ms, as the median and the 99th percentile.
#[derive(Debug)]
struct Recovery {
    idle: [u128; 2],
    quiet_tenants: [u128; 2],
    busy_tenant: [u128; 2],
    link_use: f64,
}

/// Sends `request_count` requests in `DURATION`, each of `read_count` small reads, and returns their latencies.
async fn send_requests(
    select_target: impl Fn(usize) -> (Store, String),
    request_count: usize,
    read_count: usize,
) -> Vec<u128> {
    let priority = Urgent.in_round_of(read_count);
    join_all((0..request_count).map(async |index| {
        sleep(DURATION.mul_f64(fastrand::f64())).await;
        let (started_at, (store, key)) = (Instant::now(), select_target(index));
        let read = async |_| store.get_range(&key, 0..2400, priority).await.unwrap();
        join_all((0..read_count).map(read)).await;
        started_at.elapsed().as_millis()
    }))
    .await
}

/// Ten servers fill three tenants each. One more tenant misses 3 MB a second.
async fn simulate_losses(is_long_tailed: bool) -> Recovery {
    let (network, stores) = create_servers(10, Tuning::default());
    network.lock().links = vec![Link::new(LINK_BYTES_PER_S)];
    network.lock().is_long_tailed = is_long_tailed;
    stores.iter().for_each(|store| store.set_server_count(12));
    let select_quiet = |index: usize| (stores[index % 10].clone(), format!("a/quiet{index}"));
    let (mut idle, mut quiet, mut busy) = (Vec::new(), Vec::new(), Vec::new());
    let (loss_count, mut sent_bytes) = (8, 0);
    for _ in 0..loss_count {
        for _ in 0..2 {
            idle.extend(send_requests(select_quiet, 200, 1).await);
        }
        stores.iter().for_each(Store::yield_background);
        let initial_bytes = network.lock().sent_bytes;
        let start_fills =
            |store| ["a/0", "a/1", "a/2"].map(|key| Reader::start(store, key, Fill, 2));
        let fills = Vec::from_iter(stores.iter().map(start_fills));
        let select_busy = |_| (stores[0].clone(), "a/busy".to_owned());
        let (quiet_latencies, busy_latencies, _) = tokio::join!(
            send_requests(select_quiet, 200, 1),
            send_requests(select_busy, 320, 16),
            send_requests(select_quiet, 480, 16),
        );
        drop(fills);
        quiet.extend(quiet_latencies);
        busy.extend(busy_latencies);
        sent_bytes += network.lock().sent_bytes - initial_bytes;
        sleep(Duration::from_secs(61)).await;
    }
    let summarize = |mut latencies: Vec<u128>| {
        latencies.sort();
        [50, 99].map(|percent| latencies[latencies.len() * percent / 100])
    };
    Recovery {
        idle: summarize(idle),
        quiet_tenants: summarize(quiet),
        busy_tenant: summarize(busy),
        link_use: sent_bytes as f64 / (DURATION * loss_count).as_secs_f64() / LINK_BYTES_PER_S,
    }
}

#[tokio::test(start_paused = true)]
async fn fills_after_a_loss_neither_hold_back_a_busy_tenant_nor_stop_hedges() {
    for (is_long_tailed, max_busy_ms) in [(false, 350), (true, 700)] {
        let recovery = simulate_losses(is_long_tailed).await;
        let quiet_ratio = recovery.quiet_tenants[1] as f64 / recovery.idle[1] as f64;
        assert!(quiet_ratio < 1.35, "{recovery:?}");
        assert!(recovery.busy_tenant[1] < max_busy_ms, "{recovery:?}");
        assert!(recovery.link_use > 0.85, "{recovery:?}");
    }
}

/// A third of the servers load working sets beside their fills, and the others only fill.
#[tokio::test(start_paused = true)]
async fn working_sets_after_a_loss_take_the_link_from_other_servers_fills() {
    const LINK_BYTES_PER_S: f64 = 70e6;
    let (network, stores) = create_servers(30, Tuning::default());
    network.lock().links = vec![Link::new(LINK_BYTES_PER_S)];
    stores.iter().for_each(|store| store.set_server_count(600));
    join_all(stores.iter().map(|store| measure_p99(store, "a/a", Commit))).await;
    stores.iter().for_each(Store::yield_background);
    let start_readers = |store, keys: [&'static str; 4], priority| {
        keys.map(|key| Reader::start(store, key, priority, 2))
    };
    let start_fills = |store| start_readers(store, ["a/0", "a/1", "a/2", "a/3"], Fill);
    let start_loads = |store| start_readers(store, ["a/4", "a/5", "a/6", "a/7"], Maintenance);
    let _fills = Vec::from_iter(stores.iter().flat_map(start_fills));
    let loads = Vec::from_iter(stores[..10].iter().flat_map(start_loads));
    let initial_bytes = network.lock().sent_bytes;
    let rates = join_all(loads.iter().map(|load| load.measure_mb_per_s(10)));
    let (rates, p99) = tokio::join!(rates, measure_p99(&stores[29], "b/b", Commit));
    let link_use = (network.lock().sent_bytes - initial_bytes) as f64 / 10.0 / LINK_BYTES_PER_S;
    let load_share = rates.iter().sum::<f64>() * 1e6 / LINK_BYTES_PER_S;
    assert!(load_share > 0.4, "{load_share:.2} of the link");
    assert!(p99 <= 105 && link_use > 0.85, "{p99} ms at {link_use:.2}");
}

/// Returns the sorted seconds that 45 working sets of about 8 MB take, up to eight on a server. The
/// link has 0.7 MB/s for each of 200 lost tenants, and the fills of an earlier loss have saturated it.
async fn time_working_sets(holds_fills: bool) -> Vec<f64> {
    let (network, stores) = create_servers(40, Tuning::default());
    network.lock().links = vec![Link::new(140e6)];
    stores.iter().for_each(|store| store.set_server_count(600));
    join_all(stores.iter().map(|store| measure_p99(store, "a/a", Commit))).await;
    let start_fills = |store| ["a/0", "a/1", "a/2"].map(|key| Reader::start(store, key, Fill, 2));
    let _fills = Vec::from_iter(stores.iter().map(start_fills));
    sleep(Duration::from_secs(8)).await;
    stores.iter().for_each(Store::yield_background);
    let started_at = Instant::now();
    let load_working_set = async |index: usize| {
        let (store, key) = (&stores[(2 * index + 1).isqrt()], format!("a/load{index}"));
        let read = async |_| {
            store
                .get_range(&key, 0..READ_BYTES, Maintenance)
                .await
                .unwrap()
        };
        let load = join_all((0..8_000_000_u64.div_ceil(READ_BYTES)).map(read));
        match holds_fills {
            true => store.run_before_fills(load).await,
            false => load.await,
        };
        started_at.elapsed().as_secs_f64()
    };
    let mut seconds = join_all((0..45).map(load_working_set)).await;
    seconds.sort_by(f64::total_cmp);
    seconds
}

#[tokio::test(start_paused = true)]
async fn working_sets_load_sooner_while_their_servers_hold_fills() {
    let seconds = [
        time_working_sets(false).await,
        time_working_sets(true).await,
    ];
    assert!(seconds[1][42] < 0.8 * seconds[0][42], "{seconds:.1?}");
}
