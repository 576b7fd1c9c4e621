//! Measures miss latency and link use while servers fill tenants.
//!
//! Misses arrive open loop, first on idle links and then while all servers start to fill at once.

#[path = "../tests/support/network.rs"]
mod network;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use clap::Parser;
use futures::{StreamExt, future::join_all, stream};
use network::{CONTENTS, Link, Network, SimulatedBackend};
use pagefill_s3sim::{Config, LatencyProfile};
use pagefill_store::{Credentials, Priority, Store, StoreClock, StoreError, StoreOptions, Tuning};
use tokio::time::{Instant, sleep, sleep_until};

const TENANT_COUNT: usize = 16;
const OBJECT_BYTES: u64 = 64 << 20;
const PAGE_BYTES: u64 = 4096;
/// The bytes of a standby's working set, the size of one read, and the reads in flight.
const STANDBY_READS: (f64, u64, usize) = (2.4e6, 12_000, 32);
const SCAN_BYTES: u64 = 144_000_000;
const SCAN_READ_BYTES: u64 = 2_000_000;
const SCAN_READ_AHEAD_COUNT: usize = 50;

#[derive(Parser, Clone)]
struct Arguments {
    /// Uses a model in virtual time instead of the stand-in store over HTTP
    #[arg(long)]
    virtual_time: bool,
    #[arg(long, default_value_t = 1)]
    servers: usize,
    /// Tenants that each server fills
    #[arg(long, default_value_t = 4)]
    tenants: usize,
    #[arg(long, default_value_t = 125.0)]
    client_mb_per_s: f64,
    #[arg(long, default_value_t = 1e6)]
    total_mb_per_s: f64,
    /// Divides the total among this many queues, and puts each tenant on a random one (virtual time only)
    #[arg(long, default_value_t = 1)]
    links: usize,
    /// The fastest of those links over the slowest
    #[arg(long, default_value_t = 1.0)]
    link_ratio: f64,
    /// Multiplies the share of the slowest link
    #[arg(long, default_value_t = 1.0)]
    slowest_link_factor: f64,
    /// Each server first reads 200 pages behind a queue of up to this length (virtual time only)
    #[arg(long, default_value_t = 0)]
    initial_queue_ms: u64,
    /// Adds this to the latency as the fill starts (virtual time only)
    #[arg(long, default_value_t = 0)]
    latency_shift_ms: u64,
    /// Replaces a tenant with another after a random size with this mean (virtual time only)
    #[arg(long, default_value_t = f64::INFINITY)]
    tenant_mb: f64,
    /// Standbys that each server rebuilds as the fill starts, with 200 reads of 12 kB each
    #[arg(long, default_value_t = 0)]
    standbys: usize,
    /// Puts every tenant in one prefix with this request limit
    #[arg(long)]
    prefix_reads_per_s: Option<u32>,
    #[arg(long, default_value_t = 1_500_000)]
    read_bytes: u64,
    /// Reads that each tenant keeps queued
    #[arg(long, default_value_t = 64)]
    queue_depth: usize,
    /// Misses a second, over all servers
    #[arg(long, default_value_t = 60.0)]
    misses_per_s: f64,
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    #[arg(long, default_value_t = 15)]
    idle_seconds: u64,
    /// Scans 144 MB on the first server at this interval
    #[arg(long)]
    scan_interval_s: Option<f64>,
    /// Spreads the servers' clocks over this interval (virtual time only)
    #[arg(long, default_value_t = 0)]
    clock_skew_ms: u64,
    #[arg(long)]
    long_tail: bool,
    #[arg(long)]
    no_scheduler: bool,
    #[arg(long)]
    no_duplicates: bool,
    /// Prints link use and miss p99 for each second
    #[arg(long)]
    timeline: bool,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

impl Arguments {
    fn get_tuning(&self) -> Tuning {
        Tuning {
            fill_mb_per_s: None,
            duplicates_disabled: self.no_duplicates,
            scheduler_disabled: self.no_scheduler,
            is_link_shared: false,
        }
    }

    fn get_key(&self, tenant: usize) -> String {
        if self.links > 1 {
            let link_index =
                fastrand::Rng::with_seed(tenant as u64 ^ self.seed << 48).usize(..self.links);
            return format!("{link_index:02x}/tenant{tenant}/layer");
        }
        let tenant = tenant % TENANT_COUNT;
        let prefix = if self.prefix_reads_per_s.is_some() {
            0
        } else {
            tenant
        };
        format!("{prefix:02x}/tenant{tenant}/layer")
    }
}

async fn read_and_check(
    store: &Store,
    key: &str,
    start: u64,
    size: u64,
    priority: Priority,
) -> Result<(), StoreError> {
    let actual = store.get_range(key, start..start + size, priority).await?;
    assert!(
        actual == CONTENTS[start as usize..][..size as usize],
        "wrong bytes at offset {start} of {key}"
    );
    Ok(())
}

/// Returns the second in which each miss was due and its latency in ms, infinite on failure.
async fn measure_misses(arguments: &Arguments, stores: &[Store], seconds: u64) -> Vec<(u64, f64)> {
    let (started_at, mut offset, mut misses) = (Instant::now(), 0.0, Vec::new());
    while offset < seconds as f64 {
        let due_at = started_at + Duration::from_secs_f64(offset);
        sleep_until(due_at).await;
        let store = stores[fastrand::usize(..stores.len())].clone();
        let key = arguments.get_key(fastrand::usize(..));
        let start = fastrand::u64(..OBJECT_BYTES - PAGE_BYTES);
        misses.push(tokio::spawn(async move {
            let result = read_and_check(&store, &key, start, PAGE_BYTES, Priority::Urgent).await;
            let latency = result.map_or(f64::INFINITY, |_| due_at.elapsed().as_secs_f64() * 1e3);
            (offset as u64, latency)
        }));
        offset -= (1.0 - fastrand::f64()).ln() / arguments.misses_per_s;
    }
    join_all(misses).await.into_iter().flatten().collect()
}

fn compute_quantile(values: impl IntoIterator<Item = f64>, quantile: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let index = (values.len().saturating_sub(1) as f64 * quantile).round() as usize;
    values.get(index).copied().unwrap_or(f64::NAN)
}

/// Reads `byte_count` bytes of `key` in reads of `size` bytes, `concurrency` at a time.
async fn copy_tenant(
    store: &Store,
    key: &str,
    (byte_count, size, concurrency): (f64, u64, usize),
    priority: Priority,
    total: &AtomicU64,
) {
    let read_range = async |_| {
        // Nearly the same bytes each time, which stay in the CPU's cache.
        let start = fastrand::u64(..PAGE_BYTES).min(OBJECT_BYTES - size);
        if let Ok(()) = read_and_check(store, key, start, size, priority).await {
            total.fetch_add(size, Relaxed);
        }
    };
    stream::iter(0..=(byte_count / size as f64) as u64)
        .for_each_concurrent(concurrency, read_range)
        .await;
}

async fn fill_tenants(
    arguments: Arguments,
    store: Store,
    mut tenant: usize,
    total: Arc<AtomicU64>,
) {
    loop {
        let byte_count = -arguments.tenant_mb * 1e6 * (1.0 - fastrand::f64()).ln();
        let reads = (byte_count, arguments.read_bytes, arguments.queue_depth);
        copy_tenant(
            &store,
            &arguments.get_key(tenant),
            reads,
            Priority::Fill,
            &total,
        )
        .await;
        tenant = fastrand::usize(..);
    }
}

/// Returns the duration of each scan in ms.
async fn measure_scans(arguments: &Arguments, store: &Store, total: &AtomicU64) -> Vec<u128> {
    let (started_at, key, mut durations) = (Instant::now(), arguments.get_key(0), Vec::new());
    while let Some(interval) = arguments.scan_interval_s.map(Duration::from_secs_f64)
        && (started_at.elapsed() + interval).as_secs() < arguments.seconds
    {
        sleep(interval).await;
        let scan_started_at = Instant::now();
        let mut reads = stream::iter(0..SCAN_BYTES / SCAN_READ_BYTES)
            .map(|_| read_and_check(store, &key, 0, SCAN_READ_BYTES, Priority::Prefetch))
            .buffered(SCAN_READ_AHEAD_COUNT);
        while let Some(result) = reads.next().await {
            result.expect("scan read failed");
            total.fetch_add(SCAN_READ_BYTES, Relaxed);
        }
        durations.push(scan_started_at.elapsed().as_millis());
    }
    durations
}

/// `get_counts` returns the store's totals of requests and of throttled requests.
async fn run_benchmark(
    arguments: &Arguments,
    stores: &[Store],
    get_counts: impl AsyncFn() -> (u64, u64),
) {
    for store in stores {
        store.set_server_count(stores.len());
    }
    join_all(stores.iter().map(Store::warm_connections)).await;
    let idle = measure_misses(arguments, stores, arguments.idle_seconds).await;
    let counts_before = get_counts().await;

    let mut fills = tokio::task::JoinSet::new();
    let totals = Vec::from_iter(stores.iter().map(|_| Arc::new(AtomicU64::new(0))));
    for (server, (store, total)) in stores.iter().zip(&totals).enumerate() {
        for index in 0..arguments.tenants {
            let tenant = server * arguments.tenants + index;
            fills.spawn(fill_tenants(
                arguments.clone(),
                store.clone(),
                tenant,
                total.clone(),
            ));
        }
        for _ in 0..arguments.standbys {
            let (store, key, total) = (
                store.clone(),
                arguments.get_key(fastrand::usize(..)),
                total.clone(),
            );
            fills.spawn(async move {
                copy_tenant(&store, &key, STANDBY_READS, Priority::Maintenance, &total).await;
            });
        }
    }
    let capacity = (arguments.client_mb_per_s * stores.len() as f64).min(arguments.total_mb_per_s);
    let sample_totals = async {
        let (started_at, mut samples) = (Instant::now(), Vec::new());
        for second in 0..=arguments.seconds {
            sleep_until(started_at + Duration::from_secs(second)).await;
            samples.push(Vec::from_iter(
                totals.iter().map(|total| total.load(Relaxed) as f64),
            ));
        }
        (samples, get_counts().await)
    };
    let (loaded, scans, (samples, counts)) = tokio::join!(
        measure_misses(arguments, stores, arguments.seconds),
        measure_scans(arguments, &stores[0], &totals[0]),
        sample_totals
    );

    let compute_link_use = |start: u64, end: u64| {
        let [before, after] = [start, end].map(|i| samples[i as usize].iter().sum::<f64>());
        (after - before) / 1e4 / capacity / (end - start) as f64
    };
    let compute_p99 = |start: u64, end: u64| {
        let misses = loaded.iter().filter(|miss| (start..end).contains(&miss.0));
        compute_quantile(misses.map(|miss| miss.1), 0.99)
    };
    for second in (0..arguments.seconds).filter(|_| arguments.timeline) {
        let (link_use, p99) = (
            compute_link_use(second, second + 1),
            compute_p99(second, second + 1),
        );
        println!("second {second}: link {link_use:.0}%, p99 {p99:.0} ms");
    }
    let (seconds, p99) = (arguments.seconds, compute_p99(0, arguments.seconds));
    let idle_p99 = compute_quantile(idle.iter().map(|miss| miss.1), 0.99);
    let [middle, end] = [seconds / 2, seconds].map(|second| &samples[second as usize]);
    let server_totals = Vec::from_iter(end.iter().zip(middle).map(|(end, middle)| end - middle));
    println!(
        "p99 idle {idle_p99:.0} loaded {p99:.0} ms ({:.2}x), first 3 s {:.0} ms, later {:.0} ms; link {:.0}%, first 5 s {:.0}%; \
         slowest server in the second half {:.2}x mean; {} requests/s, {} throttled/s, {} failed misses{}",
        p99 / idle_p99,
        compute_p99(0, 3),
        compute_p99(3, seconds),
        compute_link_use(0, seconds),
        compute_link_use(0, seconds.min(5)),
        compute_quantile(server_totals.clone(), 0.0) * stores.len() as f64
            / server_totals.iter().sum::<f64>(),
        (counts.0 - counts_before.0) / seconds,
        (counts.1 - counts_before.1) / seconds,
        loaded.iter().filter(|miss| miss.1.is_infinite()).count(),
        if scans.is_empty() {
            String::new()
        } else {
            format!("; scans {scans:?} ms")
        },
    );
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run_in_virtual_time(arguments: &Arguments) {
    let reads_per_s = arguments
        .prefix_reads_per_s
        .map_or(f64::INFINITY, f64::from);
    let network = Network::new(arguments.total_mb_per_s, reads_per_s);
    let mut shares = Vec::from_iter((0..arguments.links).map(|index| {
        1.0 + (arguments.link_ratio - 1.0) * index as f64 / (arguments.links - 1).max(1) as f64
    }));
    shares[0] *= arguments.slowest_link_factor;
    let bytes_per_s = arguments.total_mb_per_s * 1e6 / shares.iter().sum::<f64>();
    network.lock().links =
        Vec::from_iter(shares.iter().map(|share| Link::new(share * bytes_per_s)));
    network.lock().is_long_tailed = arguments.long_tail;
    let stores = Vec::from_iter((0..arguments.servers).map(|_| {
        let backend = SimulatedBackend::new(&network, arguments.client_mb_per_s);
        let clock = StoreClock::new(fastrand::u64(..=arguments.clock_skew_ms));
        Store::from_object_store_with_clock(backend, clock.into(), arguments.get_tuning())
    }));
    for store in stores.iter().filter(|_| arguments.initial_queue_ms > 0) {
        network.lock().extra_latency =
            Duration::from_millis(fastrand::u64(..arguments.initial_queue_ms));
        let reads = (200.0 * PAGE_BYTES as f64, PAGE_BYTES, 16);
        copy_tenant(
            store,
            &arguments.get_key(0),
            reads,
            Priority::Commit,
            &AtomicU64::new(0),
        )
        .await;
    }
    network.lock().extra_latency = Duration::ZERO;
    sleep(Duration::from_millis(fastrand::u64(..10_000))).await;
    let get_counts = async || {
        let network = network.lock();
        (network.request_count, network.throttled_count)
    };
    let shift_latency = async {
        sleep(Duration::from_secs(arguments.idle_seconds)).await;
        network.lock().extra_latency = Duration::from_millis(arguments.latency_shift_ms);
    };
    tokio::join!(biased; run_benchmark(arguments, &stores, get_counts), shift_latency);
}

#[tokio::main(worker_threads = 8)]
async fn run_against_stand_in(arguments: &Arguments) {
    let defaults = Config::default();
    let config = Config {
        client_mb_per_s: arguments.client_mb_per_s,
        total_mb_per_s: arguments.total_mb_per_s,
        prefix_reads_per_s: arguments
            .prefix_reads_per_s
            .unwrap_or(defaults.prefix_reads_per_s),
        latency_profile: if arguments.long_tail {
            LatencyProfile::LongTail
        } else {
            LatencyProfile::Uniform
        },
        no_fsync: true,
        ..defaults
    };
    let stand_in = pagefill_s3sim::start(config)
        .await
        .expect("stand-in failed to start");
    // The stand-in gives each access key its own link.
    let connect = |index: usize| {
        let mut options = StoreOptions::for_stand_in("s3://benchmark", stand_in.url());
        options.credentials = Some(Credentials {
            access_key_id: format!("server{index}"),
            secret_access_key: "secret".to_owned(),
        });
        Store::connect(&options, arguments.get_tuning()).expect("invalid options")
    };
    for tenant in 0..TENANT_COUNT {
        let (loader, key) = (connect(usize::MAX), arguments.get_key(tenant));
        loader
            .put(&key, CONTENTS.clone(), Priority::Bulk)
            .await
            .expect("upload failed");
    }
    let stores = Vec::from_iter((0..arguments.servers).map(connect));
    let get_counts = async || {
        let stats = stand_in.get_stats();
        (stats.get_count, stats.throttled_count)
    };
    run_benchmark(arguments, &stores, get_counts).await;
    stand_in.shutdown().await;
}

fn main() {
    let arguments = Arguments::parse();
    fastrand::seed(arguments.seed);
    if arguments.virtual_time {
        run_in_virtual_time(&arguments)
    } else {
        run_against_stand_in(&arguments)
    }
}
