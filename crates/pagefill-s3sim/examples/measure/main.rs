//! Measures whether the store keeps its limits, and its capacity. Needs 7 GB in `$TMPDIR`.

mod harness;

use std::{path::Path, sync::LazyLock, time::Instant};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use harness::{Client, StoreProcess, format_latencies, run_closed_loop, run_open_loop};

const SMALL: usize = 4096;
const SEGMENT: usize = 16 << 20;
const LARGE: usize = 64_000_000;
const UNLIMITED: &str = "--first-byte-ms 0 --stream-mb-per-s 0 --prefix-reads-per-s 0";

#[derive(Parser)]
enum Cli {
    /// Runs the given scenarios, or all
    Run { scenarios: Vec<Scenario> },
    #[command(hide = true)]
    Store(pagefill_s3sim::StoreArgs),
}

#[derive(Clone, Copy, ValueEnum)]
enum Scenario {
    Limits,
    Links,
    Requests,
    Bandwidth,
    Recovery,
    Shards,
}

/// Returns the content of object `index`.
fn get_content(index: u32, length: usize) -> Bytes {
    static DATA: LazyLock<Vec<u8>> =
        LazyLock::new(|| (0..LARGE + (4 << 20)).map(|_| fastrand::u8(..)).collect());
    Bytes::from_static(&DATA[index as usize..][..length])
}

fn format_key(index: u32, length: usize) -> String {
    format!("{:02x}/{length}/{index}", index % 256)
}

fn write_object(client: &Client, index: u32, length: usize) -> impl Future<Output = bool> + use<> {
    let client = client.clone();
    async move {
        client
            .put_object(&format_key(index, length), get_content(index, length))
            .await
    }
}

fn read_object(client: &Client, index: u32, length: usize) -> impl Future<Output = bool> + use<> {
    let client = client.clone();
    async move {
        client
            .check_object(&format_key(index, length), &get_content(index, length))
            .await
    }
}

async fn write_objects(client: &Client, concurrency: u32, object_count: u32, length: usize) -> f64 {
    let client = client.clone();
    run_closed_loop(concurrency, object_count, move |index| {
        write_object(&client, index, length)
    })
    .await
}

/// Reads the first `object_count` objects, `read_count` times in all, and returns the elapsed seconds.
async fn read_objects(
    client: &Client,
    concurrency: u32,
    read_count: u32,
    object_count: u32,
    length: usize,
) -> f64 {
    let client = client.clone();
    run_closed_loop(concurrency, read_count, move |index| {
        read_object(&client, index % object_count, length)
    })
    .await
}

async fn measure_latency(label: &str, store: &StoreProcess, rate: u32, seconds: u32) {
    let client = store.connect_client("default");
    write_objects(&client, rate / 10, rate, SMALL).await;
    let cpu_start = store.get_cpu_seconds();
    let samples = run_open_loop(rate, rate * seconds, |index| {
        read_object(&client, index % rate, SMALL)
    })
    .await;
    let core_count = (store.get_cpu_seconds() - cpu_start) / f64::from(seconds);
    println!(
        "{label}, {rate} GET/s: {}; {core_count:.1} cores",
        format_latencies(samples)
    );
    let samples = run_open_loop(rate, rate * seconds, |index| {
        write_object(&client, rate + index, SMALL)
    })
    .await;
    println!("{label}, {rate} PUT/s: {}", format_latencies(samples));
}

async fn measure_limits(directory: &Path) {
    let store = StoreProcess::start(&directory.join("uniform"), "").await;
    measure_latency("defaults", &store, 1000, 4).await;
    let client = store.connect_client("default");
    let samples = run_open_loop(10_000, 30_000, |_| read_object(&client, 0, SMALL)).await;
    let success_count = samples.iter().filter(|sample| sample.0).count();
    println!("10000 GET/s on one prefix for 3 s: {success_count} succeeded (limit 10850)");

    let store =
        StoreProcess::start(&directory.join("long-tail"), "--latency-profile long-tail").await;
    measure_latency("long tail", &store, 2000, 4).await;
    let store = StoreProcess::start(&directory.join("stream"), "--first-byte-ms 0").await;
    let client = store.connect_client("default");
    let (put_seconds, get_seconds) = (
        write_objects(&client, 1, 2, LARGE).await,
        read_objects(&client, 1, 2, 2, LARGE).await,
    );
    println!(
        "one stream: PUT {:.1} MB/s, GET {:.1} MB/s",
        128.0 / put_seconds,
        128.0 / get_seconds
    );
}

/// Measures small reads beside 16 streams that read 64 MB objects from `large_client`.
async fn measure_queueing(label: &str, large_client: Client, small_client: Client) {
    write_object(&large_client, 0, LARGE).await;
    write_object(&small_client, 1, SMALL).await;
    let large_reads =
        tokio::spawn(async move { read_objects(&large_client, 16, 16, 1, LARGE).await });
    let samples = run_open_loop(100, 200, |_| read_object(&small_client, 1, SMALL)).await;
    let mb_per_s = 16.0 * 64.0 / large_reads.await.unwrap();
    println!(
        "{label}: 16 x 64 MB at {mb_per_s:.1} MB/s; small GET {}",
        format_latencies(samples)
    );
}

async fn measure_links(directory: &Path) {
    let store = StoreProcess::start(&directory.join("client"), "--client-mb-per-s 125").await;
    measure_queueing(
        "client link 125 MB/s, same client",
        store.connect_client("a"),
        store.connect_client("a"),
    )
    .await;
    measure_queueing(
        "client link 125 MB/s, other client",
        store.connect_client("a"),
        store.connect_client("b"),
    )
    .await;
    let store = StoreProcess::start(&directory.join("total"), "--total-mb-per-s 250").await;
    measure_queueing(
        "total link 250 MB/s, other client",
        store.connect_client("a"),
        store.connect_client("b"),
    )
    .await;
}

async fn measure_requests(directory: &Path) {
    measure_latency(
        "defaults",
        &StoreProcess::start(&directory.join("defaults"), "").await,
        30_000,
        5,
    )
    .await;
    let store = StoreProcess::start(&directory.join("unlimited"), UNLIMITED).await;
    let client = store.connect_client("default");
    let put_seconds = write_objects(&client, 2000, 300_000, SMALL).await;
    let get_seconds = read_objects(&client, 2000, 600_000, 300_000, SMALL).await;
    println!(
        "unlimited, 2000 connections: {:.0} PUT/s, {:.0} GET/s",
        3e5 / put_seconds,
        6e5 / get_seconds
    );
}

async fn measure_bandwidth(label: &str, store: &StoreProcess, object_count: u32) {
    let client = store.connect_client("default");
    let gigabytes = f64::from(object_count) * SEGMENT as f64 / 1e9;
    let put_rate = gigabytes / write_objects(&client, 64, object_count, SEGMENT).await;
    let get_rate =
        5.0 * gigabytes / read_objects(&client, 128, 5 * object_count, object_count, SEGMENT).await;
    println!(
        "{label}, {gigabytes:.1} GB in 16 MiB objects: PUT {put_rate:.2} GB/s (64 streams), GET {get_rate:.2} GB/s (128 streams)"
    );
}

/// Kills the store during writes, restarts it, and reads every acknowledged object.
async fn measure_recovery(directory: &Path) {
    let mut store = StoreProcess::start(directory, UNLIMITED).await;
    let client = store.connect_client("default");
    write_objects(&client, 2000, 1_000_000, SMALL).await;
    let copy_client = client.clone();
    let copy_seconds = run_closed_loop(2000, 2_000_000, move |index| {
        let client = copy_client.clone();
        async move {
            client
                .copy_object(&format_key(index % 50, SMALL), &format!("copies/{index}"))
                .await;
            true
        }
    })
    .await;
    println!(
        "3 million objects: {} MB resident, {:.0} COPY/s",
        store.get_resident_mb(),
        2e6 / copy_seconds
    );
    let process_id = rustix::process::Pid::from_raw(store.child.id().unwrap() as i32).unwrap();
    let writes = run_open_loop(10_000, 11_000, |index| {
        if index == 10_000 {
            rustix::process::kill_process(process_id, rustix::process::Signal::KILL).unwrap();
        }
        write_object(&client, index, 100)
    })
    .await;
    store.child.wait().await.unwrap();

    let start = Instant::now();
    let store = StoreProcess::start(directory, UNLIMITED).await;
    println!(
        "restart after SIGKILL: {:.1} s, {} MB resident",
        start.elapsed().as_secs_f64(),
        store.get_resident_mb()
    );
    let client = store.connect_client("default");
    let acknowledged = Vec::from_iter((0..).zip(writes).filter(|(_, write)| write.0));
    for (index, _) in &acknowledged {
        assert!(read_object(&client, *index, 100).await);
    }
    read_objects(&client, 500, 1_000_000, 1_000_000, SMALL).await;
    let object_count = client.get_stats().await.object_count;
    println!(
        "{object_count} objects; all {} acknowledged PUTs read back",
        1_000_000 + acknowledged.len()
    );
}

async fn measure_shards(directory: &Path) {
    let addresses = [(); 4]
        .map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap())
        .map(|socket| socket.local_addr().unwrap().to_string());
    let flags = format!("--shards {}", addresses.join(","));
    let mut shards = Vec::new();
    for (index, address) in addresses.iter().enumerate() {
        let shard_flags = format!("{flags} --shard {index} --listen {address}");
        shards.push(StoreProcess::start(&directory.join(index.to_string()), &shard_flags).await);
    }
    let gateway = StoreProcess::start(directory, &flags).await;
    measure_latency("gateway", &gateway, 1000, 4).await;
    measure_latency("gateway", &gateway, 10_000, 4).await;
    measure_bandwidth("gateway", &gateway, 128).await;
    let gateway = StoreProcess::start(directory, &format!("{flags} --client-mb-per-s 125")).await;
    measure_queueing(
        "gateway link 125 MB/s, same client",
        gateway.connect_client("a"),
        gateway.connect_client("a"),
    )
    .await;
}

#[tokio::main(worker_threads = 8)]
async fn main() -> anyhow::Result<()> {
    let scenarios = match Cli::parse() {
        Cli::Store(args) => return pagefill_s3sim::run(args).await,
        Cli::Run { scenarios } if scenarios.is_empty() => Scenario::value_variants().to_vec(),
        Cli::Run { scenarios } => scenarios,
    };
    get_content(0, 0);
    for scenario in scenarios {
        let directory = tempfile::tempdir()?;
        match scenario {
            Scenario::Limits => measure_limits(directory.path()).await,
            Scenario::Links => measure_links(directory.path()).await,
            Scenario::Requests => measure_requests(directory.path()).await,
            Scenario::Bandwidth => {
                measure_bandwidth(
                    "defaults",
                    &StoreProcess::start(directory.path(), "").await,
                    384,
                )
                .await
            }
            Scenario::Recovery => measure_recovery(directory.path()).await,
            Scenario::Shards => measure_shards(directory.path()).await,
        }
    }
    Ok(())
}
