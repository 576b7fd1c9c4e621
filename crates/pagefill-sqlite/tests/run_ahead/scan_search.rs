//! Searches for statements that need a store round trip, or a request, for each missing page.
//!
//! `SCAN_SEARCH_SEEDS=START..END` runs more seeds, and `SCAN_SEARCH_MEGABYTES` larger tables.

use std::{ops::Range, time::Duration};

use fastrand::Rng;
use pagefill_format::Txid;
use pagefill_storage::CompactionGoal;

use crate::{
    gated_store::StoreUsage,
    support::{Owner, Pages, open_log},
    *,
};

const LATENCY: Duration = Duration::from_millis(4);
const MAX_ROUND_TRIP_COUNT: u32 = 80;
const MAX_REQUEST_COUNT: usize = 2000;
const MAX_FETCHED_TO_STORED_RATIO: u64 = 4;
const STATEMENTS_PER_SEED: usize = 12;
const SCRAMBLED: &str = "n * 2654435761 % 4294967291";

fn choose<T: Copy>(random: &mut Rng, options: &[T]) -> T {
    options[random.usize(..options.len())]
}

/// Returns a schema with about `table_bytes` in `jobs`, and the number of its rows.
fn generate_schema(random: &mut Rng, table_bytes: usize) -> (String, usize) {
    let page_size = choose(random, &[512, 1024, 1024, 4096, 4096, 16384]);
    let body_bytes = choose(random, &[100, 200, 400, 900, 2500, 9000]);
    let row_count = table_bytes / (body_bytes + 100);
    let auto_vacuum = choose(random, &["NONE", "NONE", "FULL"]);
    let text_key = format!("printf('%08x', {SCRAMBLED})");
    let (key_type, key) = choose(
        random,
        &[
            ("INTEGER", "n"),
            ("INTEGER", SCRAMBLED),
            ("TEXT", &text_key),
        ],
    );
    let table_options = choose(random, &["", "", "WITHOUT ROWID"]);
    // The name of a key column gives a table sketches.
    let account = choose(random, &["account", "account_id"]);
    let schema = format!(
        "PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum};
        PRAGMA synchronous = OFF; PRAGMA cache_size = -200000; BEGIN;
        CREATE TABLE jobs (id {key_type} PRIMARY KEY, {account} INTEGER, position INTEGER, code TEXT,
            status TEXT NOT NULL DEFAULT 'pending', done_at INTEGER, attempts INTEGER NOT NULL,
            payload TEXT, body BLOB, version INTEGER) {table_options};
        CREATE TABLE links (job {key_type}, weight INTEGER);
        CREATE TABLE copies (value NOT NULL);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
        INSERT INTO jobs SELECT {key}, n % 100, n * 48271 % 1000003, printf('%x', n * 16807 % 99991), 'done',
            n + 5000, 1, json_object('kind', n % 7), randomblob({body_bytes}), 2 FROM series;
        INSERT INTO links SELECT id, 1 FROM jobs ORDER BY code;
        CREATE INDEX jobs_by_position ON jobs (position);
        CREATE INDEX jobs_by_code ON jobs (code, position);
        COMMIT;"
    );
    (schema, row_count)
}

/// Returns statements that read most pages of `jobs`. No true row passes their filters early.
fn generate_statements(random: &mut Rng, row_count: usize) -> Vec<String> {
    let filter = choose(
        random,
        &[
            "done_at IS NULL",
            "status = 'pending'",
            "done_at < 1000",
            "payload ->> 'kind' = 9",
            "attempts = 7",
            "version IS NOT 2",
            "length(hex(body)) = 0",
            "abs(-9223372036854775807 - (coalesce(attempts, 0) = 0)) = 0",
        ],
    );
    let (source, order) = choose(
        random,
        &[
            ("jobs NOT INDEXED WHERE", ""),
            ("jobs WHERE", "ORDER BY id DESC"),
            (
                "jobs INDEXED BY jobs_by_position WHERE position >= 0 AND",
                "",
            ),
            (
                "jobs INDEXED BY jobs_by_code WHERE code > '' AND",
                "ORDER BY code DESC",
            ),
            ("links CROSS JOIN jobs ON id = job WHERE", ""),
        ],
    );
    let query = format!("SELECT id FROM {source} {filter} {order}");
    let mut statements = vec![match random.usize(..18) {
        0..=2 => format!("{query} LIMIT 1"),
        3 => format!("SELECT EXISTS ({query})"),
        4 | 5 => format!("SELECT count(*) FROM ({query} LIMIT -1)"),
        6 => format!("SELECT min(id) FROM jobs WHERE {filter}"),
        7 => "UPDATE jobs SET attempts = attempts + 1 WHERE done_at % 5 = 0".to_owned(),
        8 => "UPDATE jobs SET position = position + done_at, code = done_at".to_owned(),
        9 => format!("INSERT INTO copies SELECT attempts FROM {source} NOT ({filter}) {order}"),
        10 => format!("DELETE FROM jobs WHERE done_at % 3 = 0 OR {filter}"),
        11 => choose(random, &["PRAGMA quick_check", "PRAGMA integrity_check"]).to_owned(),
        12 => "CREATE INDEX jobs_by_kind ON jobs (payload ->> 'kind')".to_owned(),
        13 => choose(random, &["DROP TABLE jobs", "DELETE FROM jobs", "ANALYZE"]).to_owned(),
        14 => choose(
            random,
            &["VACUUM", "REINDEX", "ALTER TABLE jobs DROP COLUMN payload"],
        )
        .to_owned(),
        // Each step depends on the true row of the previous one.
        15 => format!(
            "WITH RECURSIVE walk (step, next) AS (SELECT 1, 0 UNION ALL
                SELECT step + 1, (SELECT (done_at * 7919 + step * 104729) % 900000 FROM jobs
                    WHERE position >= next ORDER BY position LIMIT 1)
                FROM walk LIMIT {row_count}) SELECT sum(next) FROM walk"
        ),
        // Run-ahead has no access to a stream's temporary table or uncommitted rows.
        16 => {
            return vec![
                "CREATE TEMP TABLE selected AS SELECT job FROM links".to_owned(),
                "SELECT sum(version) FROM selected CROSS JOIN jobs ON id = job".to_owned(),
            ];
        }
        _ => {
            return vec![
                "BEGIN; INSERT INTO copies VALUES (1)".to_owned(),
                format!("SELECT value FROM copies WHERE NOT EXISTS ({query})"),
            ];
        }
    }];
    if random.usize(..4) == 0 && statements[0] != "VACUUM" {
        statements.insert(0, "BEGIN".to_owned());
    }
    statements
}

/// Executes each of `workloads` on one stream, after its prefetch, and returns the results.
fn execute_stream(database: &Arc<Database>, workloads: &[Arc<Workload>]) -> Vec<serde_json::Value> {
    let mut connection = database.acquire_connection().unwrap();
    let access = WriteAccess::new(&database.volume);
    let execute = |workload| {
        block_on(database.prefetch(workload));
        let access = Some(access.clone());
        let execution =
            database.execute(&mut connection, workload, Access::ReadWrite, access, None);
        serde_json::to_value(execution.results).unwrap()
    };
    workloads.iter().map(execute).collect()
}

impl Fixture {
    /// Adds `layer_count` layers, each of which changes, deletes or moves scattered rows.
    async fn add_layers(&self, layer_count: usize, random: &mut Rng) {
        let path = self.directory.path().join("source.db");
        let connection = rusqlite::Connection::open(&path).unwrap();
        let get_size = |row: &rusqlite::Row| row.get::<_, u32>(0);
        let page_size = connection
            .pragma_query_value(None, "page_size", get_size)
            .unwrap();
        let read_pages = || Pages::read(&path, page_size as usize);
        let states = [(Txid::FIRST, read_pages())].into();
        let mut owner = Owner::acquire(&self.store, "shop", states, Duration::ZERO).await;
        for _ in 0..layer_count {
            let change = choose(
                random,
                &[
                    "UPDATE jobs SET body = randomblob(length(body))",
                    "UPDATE jobs SET body = randomblob(2 * length(body)), code = code || 'x'",
                    "DELETE FROM jobs",
                ],
            );
            let divisor = choose(random, &[11, 53, 211, 997]);
            let sql = format!(
                "{change} WHERE position % {divisor} = {}",
                random.u32(..divisor)
            );
            connection.execute_batch(&sql).unwrap();
            let write = owner.get_pages().diff(read_pages());
            if !write.pages.is_empty() {
                owner.commit(&write, 1).await;
                owner.states = owner.states.split_off(&owner.get_txid());
            }
            if random.bool() {
                owner.compact(CompactionGoal::Tail).await;
            }
        }
    }

    /// Runs each of `requests`, statements separated by `;`, on one stream of a new standby, and
    /// compares the results with those of stock SQLite.
    async fn measure_stream(&self, requests: &[String], has_working_set: bool) -> StoreUsage {
        let create = |sql: &String| create_workload(&Vec::from_iter(sql.split(';')));
        let workloads = Vec::from_iter(requests.iter().map(create));
        let copy = tempfile::NamedTempFile::new().unwrap();
        std::fs::copy(self.directory.path().join("source.db"), &copy).unwrap();
        let connection = rusqlite::Connection::open(&copy).unwrap();
        let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
        let execute = |workload: &Arc<Workload>| {
            serde_json::to_value(session.execute(&workload.requests, Access::ReadWrite)).unwrap()
        };
        let expected = Vec::from_iter(workloads.iter().map(execute));
        let results = expected
            .iter()
            .flat_map(|results| results.as_array().unwrap());
        results.for_each(|result| assert_eq!(result["type"], "ok", "{requests:?}: {result}"));

        let volume = self.open_volume(Arc::default()).await;
        if has_working_set {
            volume.maintain_working_set().await.unwrap();
        }
        let database = create_database(volume.clone(), false);
        self.backend.restart_with_latency(LATENCY);
        let actual = run_blocking(move || execute_stream(&database, &workloads)).await;
        assert_eq!(actual, expected, "{requests:?}");
        let cost = self.backend.get_usage();
        self.backend.restart_with_latency(Duration::ZERO);
        volume.close(false).await;
        cost
    }
}

/// Returns a description of each statement that exceeds a limit.
async fn search_seed(seed: u64, table_bytes: usize) -> Vec<String> {
    let mut random = Rng::with_seed(seed);
    let (schema, row_count) = generate_schema(&mut random, table_bytes);
    let fixture = Fixture::new(&schema).await;
    let layer_count = choose(&mut random, &[0, 2, 6]);
    fixture.add_layers(layer_count, &mut random).await;
    let log = open_log(&fixture.store, "shop").await.unwrap();
    let stored_bytes = log.lock_head().stack.get_stored_bytes();
    println!("seed {seed}, {stored_bytes} bytes, {layer_count} changes: {schema}");
    let mut failures = Vec::new();
    for _ in 0..STATEMENTS_PER_SEED {
        let requests = generate_statements(&mut random, row_count);
        let has_working_set = random.usize(..4) > 0;
        let cost = fixture.measure_stream(&requests, has_working_set).await;
        let description =
            format!("seed {seed}: {cost:?}, working set: {has_working_set}, {requests:?}");
        println!("{description}");
        if cost.round_trip_count > MAX_ROUND_TRIP_COUNT
            || cost.request_count > MAX_REQUEST_COUNT
            || cost.byte_count > MAX_FETCHED_TO_STORED_RATIO * stored_bytes
        {
            failures.push(description);
        }
    }
    failures
}

fn read_seeds() -> Option<Range<u64>> {
    let text = std::env::var("SCAN_SEARCH_SEEDS").ok()?;
    let (start, end) = text
        .split_once("..")
        .expect("SCAN_SEARCH_SEEDS is START..END");
    Some(start.parse().unwrap()..end.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_statement_needs_a_round_trip_for_each_page() {
    let megabytes = std::env::var("SCAN_SEARCH_MEGABYTES").map_or(8, |text| text.parse().unwrap());
    let mut failures = Vec::new();
    for seed in read_seeds().unwrap_or(0..4) {
        failures.extend(search_seed(seed, megabytes << 20).await);
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// Each statement reads 30,000 pages, in rowid order or scattered.
#[tokio::test(flavor = "multi_thread")]
async fn known_scans_take_few_round_trips_and_requests() {
    let schema = "PRAGMA page_size = 1024;
        CREATE TABLE jobs (id INTEGER PRIMARY KEY, position INTEGER, done_at INTEGER, attempts INTEGER NOT NULL, body BLOB);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 30000)
        INSERT INTO jobs SELECT n, n * 48271 % 1000003, n, 1, randomblob(900) FROM series;
        CREATE INDEX jobs_by_position ON jobs (position);";
    let fixture = Fixture::new(schema).await;
    for (sql, max_request_count) in [
        ("SELECT id FROM jobs WHERE done_at IS NULL LIMIT 1", 100),
        (
            "SELECT id FROM jobs WHERE done_at IS NULL ORDER BY id DESC LIMIT 1",
            100,
        ),
        (
            "UPDATE jobs SET attempts = attempts + 1 WHERE id % 40 = 0",
            100,
        ),
        ("PRAGMA quick_check", 100),
        (
            "SELECT sum(done_at) FROM jobs INDEXED BY jobs_by_position WHERE position >= 0",
            1000,
        ),
        (
            "SELECT id FROM jobs WHERE done_at IS NULL ORDER BY position LIMIT 1",
            1000,
        ),
    ] {
        let usage = fixture.measure_stream(&[sql.to_owned()], true).await;
        println!("{usage:?} {sql}");
        assert!(
            usage.round_trip_count <= MAX_ROUND_TRIP_COUNT
                && usage.request_count <= max_request_count
                && usage.byte_count <= 45_000_000,
            "{sql}: {usage:?}"
        );
    }
}
