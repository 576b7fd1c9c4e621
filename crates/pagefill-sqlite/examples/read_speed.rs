//! Compares reads of a complete volume with stock SQLite on the same file, in one process.
//!
//! Usage: `read_speed FILE TABLE`, where `TABLE` has rowids.

use std::{error::Error, path::PathBuf, sync::Arc, time::Instant};

use pagefill_hrana::{Stmt, StreamRequest, Value};
use pagefill_sql::{Access, Limits, Session};
use pagefill_sqlite::{Database, DatabaseOptions, Workload};
use pagefill_storage::{Log, TenantBucket, import_database};
use pagefill_store::{Priority, Store};
use pagefill_volume::Volume;

/// Many short rounds, so that both sides meet the same load on the machine.
const ROUND_COUNT: usize = 41;

fn measure_seconds(
    workloads: &[Arc<Workload>],
    mut execute: impl FnMut(&Arc<Workload>) -> Vec<pagefill_hrana::StreamResult>,
) -> (f64, String) {
    let started_at = Instant::now();
    let results: Vec<_> = workloads.iter().map(&mut execute).collect();
    (
        started_at.elapsed().as_secs_f64(),
        serde_json::to_string(&results).expect("results are valid JSON"),
    )
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, path, table] = <[String; 3]>::try_from(std::env::args().collect::<Vec<_>>())
        .map_err(|_| "usage: read_speed FILE TABLE")?;
    let (store, tenant, directory) = (
        Store::new_in_memory(),
        "speed".parse()?,
        tempfile::tempdir()?,
    );
    import_database(&store, &tenant, &PathBuf::from(path), &|_, _| {}).await?;
    let log = Log::open(TenantBucket::new(&store, &tenant), Priority::Urgent).await?;
    let volume = Volume::open(directory.path().join("volume"), log.into(), Arc::default()).await?;
    volume.fill().await?;

    let stock = rusqlite::Connection::open(volume.get_status().path)?;
    let (first, last): (i64, i64) = stock.query_row(
        &format!("SELECT min(rowid), max(rowid) FROM {table}"),
        [],
        |row| row.try_into(),
    )?;
    // Its own copy in WAL mode, which is stock SQLite's fastest way to begin a read.
    let stock_path = directory.path().join("stock.db");
    std::fs::copy(volume.get_status().path, &stock_path)?;
    let stock = rusqlite::Connection::open(stock_path)?;
    stock.execute_batch("PRAGMA journal_mode = WAL")?;
    let mut stock = Session::new(stock, Limits::default(), Box::new(|| None))?;
    let options = DatabaseOptions {
        limits: Limits::default(),
        max_transaction_bytes: 0,
        is_run_ahead_disabled: false,
        shared: Default::default(),
    };
    let database = Database::new(volume, options);
    let mut connection = database.acquire_connection()?;

    let point_read = format!("SELECT * FROM {table} WHERE rowid >= ? LIMIT 1");
    let range_read =
        format!("SELECT count(*) FROM (SELECT * FROM {table} WHERE rowid >= ? LIMIT 1000)");
    let scan = format!("SELECT count(*) FROM {table} NOT INDEXED WHERE rowid != ?");
    for (name, sql, count) in [
        ("point read", point_read, 10_000),
        ("1,000-row range", range_read, 250),
        ("full scan", scan, 1),
    ] {
        let create_workload = |_| {
            let stmt = Stmt::new(
                &sql,
                vec![Value::Integer {
                    value: fastrand::i64(first..=last),
                }],
            );
            Arc::new(Workload::new(
                vec![StreamRequest::Execute { stmt }],
                Default::default(),
                Default::default(),
            ))
        };
        let mut ratios = Vec::new();
        for _ in 0..ROUND_COUNT {
            let workloads: Vec<_> = (0..count).map(create_workload).collect();
            let (stock_seconds, expected) = measure_seconds(&workloads, |workload| {
                stock.execute(&workload.requests, Access::ReadOnly)
            });
            let (seconds, actual) = measure_seconds(&workloads, |workload| {
                database
                    .execute(&mut connection, workload, Access::ReadOnly, None, None)
                    .results
            });
            if actual != expected {
                return Err(format!("{name}: the results differ").into());
            }
            ratios.push((stock_seconds / seconds, 1e6 * seconds / f64::from(count)));
        }
        ratios.sort_by(|left, right| left.0.total_cmp(&right.0));
        let (median, microseconds) = ratios[ROUND_COUNT / 2];
        println!(
            "{name}: {microseconds:.1} us, {median:.2}x stock SQLite's speed (quartiles {:.2}-{:.2})",
            ratios[ROUND_COUNT / 4].0,
            ratios[ROUND_COUNT * 3 / 4].0
        );
    }
    Ok(())
}
