//! Counts the serial round trips, requests and bytes of a first query on an empty server.

#[allow(dead_code)]
#[path = "../../pagefill-storage/tests/storage/support.rs"]
mod support;

use std::{sync::Arc, time::Duration};

use metrics_util::debugging::{DebugValue, DebuggingRecorder};
use pagefill_hrana::{Stmt, StreamRequest};
use pagefill_sql::{Access, Limits, Session};
use pagefill_sqlite::{Database, DatabaseOptions, Workload};
use pagefill_storage::{CompactionGoal, Log, TenantBucket, run_blocking};
use pagefill_store::Priority;
use pagefill_volume::Volume;
use support::*;
use tempfile::{NamedTempFile, TempDir};
use tokio::time::Instant;

/// Below the threshold of a late duplicate, and above the delays between passes of run-ahead.
const LATENCY: Duration = Duration::from_millis(60);
const SAMPLE_COUNT: u32 = 10;

/// What one query cost. Duplicates of requests are included.
#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    round_trip_count: u32,
    request_count: u64,
    byte_count: u64,
}

struct Design {
    page_size: usize,
    row_count: u32,
    body_bytes: u32,
    is_without_rowid: bool,
}

struct Tenant {
    owner: Owner,
    file: NamedTempFile,
    row_count: u32,
}

fn create_workload(sql: &str) -> Arc<Workload> {
    let requests = vec![StreamRequest::Execute {
        stmt: Stmt::new(sql, Vec::new()),
    }];
    Arc::new(Workload::new(
        requests,
        Default::default(),
        Default::default(),
    ))
}

fn format_code(id: &str) -> String {
    format!("printf('%08x-%030d', {id} * 2654435761 % 4294967291, {id})")
}

impl Tenant {
    /// Imports a table of incompressible rows, and then changes a tenth of them in a second layer.
    async fn create(design: Design) -> Self {
        let Design {
            page_size,
            row_count,
            body_bytes,
            is_without_rowid,
        } = design;
        let file = NamedTempFile::new().unwrap();
        let connection = rusqlite::Connection::open(&file).unwrap();
        let options = if is_without_rowid {
            "WITHOUT ROWID"
        } else {
            ""
        };
        let sql = format!(
            "PRAGMA page_size = {page_size};
            PRAGMA synchronous = OFF;
            CREATE TEMP TABLE noise (id INTEGER PRIMARY KEY, bytes BLOB);"
        );
        connection.execute_batch(&sql).unwrap();
        for id in 0..256 {
            let mut bytes = vec![0; 2 * body_bytes as usize];
            fastrand::Rng::with_seed(id).fill(&mut bytes);
            connection
                .execute("INSERT INTO noise VALUES (?, ?)", (id as i64, bytes))
                .unwrap();
        }
        let code = format_code("n");
        let sql = format!(
            "CREATE TABLE item (id INTEGER PRIMARY KEY, version INTEGER, code TEXT, body BLOB) {options};
            WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
            INSERT INTO item SELECT n, 2, {code}, substr((SELECT bytes FROM noise WHERE id = n % 256), 1, {body_bytes} / 2 + n * 7919 % {body_bytes})
            FROM series;
            CREATE UNIQUE INDEX item_by_code ON item (code);"
        );
        connection.execute_batch(&sql).unwrap();
        let (store, pages) = (
            create_slow_store(LATENCY),
            Pages::read(file.path(), page_size),
        );
        let mut owner = Owner::import(&store, "app", pages, DAY).await;

        let sql = format!("UPDATE item SET version = 3 WHERE id / ({row_count} / 200) % 10 = 0");
        connection.execute_batch(&sql).unwrap();
        let write = owner.get_pages().diff(Pages::read(file.path(), page_size));
        owner.commit(&write, 1).await;
        owner.compact(CompactionGoal::Tail).await;
        Self {
            owner,
            file,
            row_count,
        }
    }

    /// Opens the tenant on an empty disk, runs `sql` and checks its result.
    /// With `is_standby` the count starts once the working set is local.
    async fn measure_query(&self, sql: &str, is_standby: bool) -> Cost {
        let (directory, workload) = (TempDir::new().unwrap(), create_workload(sql));
        let open_volume = async || {
            let bucket = TenantBucket::new(&self.owner.store, &parse_name("app"));
            let log = Log::open(bucket, Priority::Urgent).await.unwrap();
            let volume = Volume::open(directory.path().join("app"), log.into(), Arc::default());
            volume.await.unwrap()
        };
        let mut standby = None;
        if is_standby {
            let volume = standby.insert(open_volume().await);
            volume.maintain_working_set().await.unwrap();
        }
        let recorder = DebuggingRecorder::new();
        let (_recording, started_at) = (
            metrics::set_default_local_recorder(&recorder),
            Instant::now(),
        );
        let volume = match standby {
            Some(volume) => volume,
            None => open_volume().await,
        };
        let options = DatabaseOptions {
            limits: Limits::default(),
            max_transaction_bytes: 1 << 30,
            is_run_ahead_disabled: false,
            shared: Default::default(),
        };
        let database = Database::new(volume.clone(), options);
        database.prefetch(&workload).await;
        let round_trip_count = started_at.elapsed().div_duration_f64(LATENCY) as u32;
        tokio::time::sleep(3 * LATENCY).await;
        let counters = recorder.snapshotter().snapshot().into_vec();
        let sum_counters = |name: &str| {
            let values = counters.iter().map(|(key, .., value)| match value {
                DebugValue::Counter(count) if key.key().name() == name => *count,
                _ => 0,
            });
            values.sum()
        };

        let connection = rusqlite::Connection::open(&self.file).unwrap();
        let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
        let expected = session.execute(&workload.requests, Access::ReadOnly);
        // A miss would wait for ever in paused time.
        tokio::time::resume();
        let execution = run_blocking(move || {
            let mut connection = database.acquire_connection().unwrap();
            database.execute(&mut connection, &workload, Access::ReadOnly, None, None)
        });
        let execution = execution.await;
        tokio::time::pause();
        assert_eq!(execution.misses.wait_count, 0, "{sql}");
        let actual = serde_json::to_value(&execution.results).unwrap();
        assert_eq!(
            actual[0]["response"]["result"]["rows"]
                .as_array()
                .unwrap()
                .len(),
            1
        );
        assert!(actual == serde_json::to_value(expected).unwrap(), "{sql}");
        volume.close(false).await;
        Cost {
            round_trip_count,
            request_count: sum_counters("pagefill_store_requests_total"),
            byte_count: sum_counters("pagefill_store_read_bytes_total"),
        }
    }

    /// Asserts that no lookup by `column` costs more than `limit`. The first row is a changed one.
    async fn check_lookups(&self, column: &str, is_standby: bool, limit: Cost) {
        for index in 0..SAMPLE_COUNT {
            let id = (self.row_count / 10 + 3 + index * (self.row_count / 11)).to_string();
            let key = if column == "id" { id } else { format_code(&id) };
            let sql = format!("SELECT * FROM item WHERE {column} = {key}");
            let cost = self.measure_query(&sql, is_standby).await;
            println!("{column}: {cost:?}");
            assert!(
                (1..=limit.round_trip_count).contains(&cost.round_trip_count)
                    && (1..=limit.request_count).contains(&cost.request_count)
                    && (1..=limit.byte_count).contains(&cost.byte_count),
                "{sql}: {cost:?} exceeds {limit:?}"
            );
        }
    }

    /// An open takes one round trip, and each B-tree one more.
    async fn check_cold_lookups(&self) {
        for (column, tree_count) in [("id", 1), ("code", 2)] {
            let limit = Cost {
                round_trip_count: 1 + tree_count,
                request_count: 6 + 24 * u64::from(tree_count),
                byte_count: 1_500_000 * u64::from(tree_count),
            };
            self.check_lookups(column, false, limit).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn narrow_rows_take_one_round_trip_for_each_tree() {
    let design = Design {
        page_size: 4096,
        row_count: 60_000,
        body_bytes: 300,
        is_without_rowid: false,
    };
    Tenant::create(design).await.check_cold_lookups().await;
}

#[tokio::test(start_paused = true)]
async fn large_pages_take_one_round_trip_for_each_tree() {
    let design = Design {
        page_size: 16384,
        row_count: 100_000,
        body_bytes: 400,
        is_without_rowid: false,
    };
    Tenant::create(design).await.check_cold_lookups().await;
}

#[tokio::test(start_paused = true)]
async fn wide_keys_take_one_round_trip_for_each_tree() {
    let design = Design {
        page_size: 4096,
        row_count: 40_000,
        body_bytes: 750,
        is_without_rowid: true,
    };
    let tenant = Tenant::create(design).await;
    tenant.check_cold_lookups().await;
    let boot_key = &tenant.owner.list_keys("boot").await[0];
    let boot_pack = tenant.owner.store.get(boot_key, PRIORITY).await.unwrap();
    let boot_bytes = boot_pack.unwrap().bytes.len();
    assert!(boot_bytes < 100_000, "the boot pack has {boot_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn overflow_chains_take_no_round_trip_of_their_own() {
    let design = Design {
        page_size: 4096,
        row_count: 3000,
        body_bytes: 12_000,
        is_without_rowid: false,
    };
    let tenant = Tenant::create(design).await;
    tenant.check_cold_lookups().await;
    let limit = Cost {
        round_trip_count: 1,
        request_count: 6,
        byte_count: 300_000,
    };
    tenant.check_lookups("id", true, limit).await;
}

#[tokio::test(start_paused = true)]
async fn a_full_text_lookup_reads_all_segments_in_one_round_trip() {
    let file = NamedTempFile::new().unwrap();
    let connection = rusqlite::Connection::open(&file).unwrap();
    let mut sql = "PRAGMA synchronous = OFF;
        CREATE VIRTUAL TABLE search USING fts5(word, content = '');
        INSERT INTO search (search, rank) VALUES ('automerge', 0), ('pgsz', 1000);"
        .to_owned();
    for (index, row_count) in [20_000, 3, 20_000, 3, 3, 20_000, 3].into_iter().enumerate() {
        sql += &format!(
            "WITH RECURSIVE series (n) AS (SELECT {index}00001 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
             INSERT INTO search (rowid, word) SELECT n, printf('%x', n * 2654435761 % 4294967291) FROM series;"
        );
    }
    connection.execute_batch(&sql).unwrap();
    let (store, pages) = (create_slow_store(LATENCY), Pages::read(file.path(), 4096));
    let tenant = Tenant {
        owner: Owner::import(&store, "app", pages, DAY).await,
        file,
        row_count: 0,
    };
    for rowid in [5, 100_002, 211_111, 519_999] {
        let word = rowid * 2_654_435_761_u64 % 4_294_967_291;
        let sql = format!("SELECT rowid FROM search WHERE search MATCH '{word:x}'");
        let cost = tenant.measure_query(&sql, false).await;
        assert_eq!(cost.round_trip_count, 2, "{sql}: {cost:?}");
    }
}
