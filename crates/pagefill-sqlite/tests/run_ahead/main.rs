//! Run-ahead must change no result, and must bring serial misses down to a query's dependency depth.

mod bytes;
mod fabricated_values;
mod first_round;
mod gated_store;
mod limits;
mod prediction;
mod scan_search;
mod sketches;
mod slow_passes;
mod stops;
#[allow(dead_code)]
#[path = "../../../pagefill-storage/tests/storage/support.rs"]
mod support;
mod writers;

use std::{path::Path, sync::Arc};

use gated_store::GatedStore;
use pagefill_hrana::{Stmt, StreamRequest, Value};
use pagefill_sql::{Access, Limits, Session};
use pagefill_sqlite::{Database, DatabaseOptions, Execution, Workload, WriteAccess};
use pagefill_storage::{block_on, import_database, run_blocking};
use pagefill_store::{Store, Tuning};
use pagefill_volume::{BackgroundLimits, Volume};
use tempfile::TempDir;

const SCHEMA: &str = "
    PRAGMA page_size = 1024;
    CREATE TABLE orders (id INTEGER PRIMARY KEY AUTOINCREMENT, customer INTEGER, code TEXT, note TEXT);
    CREATE INDEX orders_by_customer ON orders (customer);
    CREATE UNIQUE INDEX orders_by_code ON orders (code);
    CREATE TABLE products (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE items (order_id INTEGER, line INTEGER, product INTEGER, PRIMARY KEY (order_id, line)) WITHOUT ROWID;
    CREATE TABLE events (id INTEGER PRIMARY KEY, kind INTEGER, payload TEXT);
    CREATE INDEX events_by_kind ON events (kind);
    CREATE TABLE documents (id INTEGER PRIMARY KEY, body TEXT);
    CREATE TABLE regions (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TEMP TABLE series AS
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 40000) SELECT n FROM series;
    INSERT INTO orders SELECT n, n % 2000, printf('%x', n * 2654435761 % 4294967291), printf('%0100d', n) FROM series;
    INSERT INTO products SELECT n, printf('%060d', n) FROM series;
    INSERT INTO items SELECT n, line, (n * 7919 + line * 10007) % 40000 + 1 FROM series, (SELECT n AS line FROM series LIMIT 3);
    INSERT INTO events SELECT n * 2654435761 % 4294967291 * 1000003, n % 2000, printf('%0100d', n) FROM series;
    INSERT INTO regions SELECT n, printf('%0100d', n) FROM series LIMIT 200;
    INSERT INTO documents SELECT n, printf('%030000d', n) FROM series LIMIT 200;";

struct Fixture {
    directory: TempDir,
    backend: Arc<GatedStore>,
    store: Store,
}

fn create_workload(statements: &[&str]) -> Arc<Workload> {
    let requests: Vec<_> = statements
        .iter()
        .map(|sql| StreamRequest::Execute {
            stmt: Stmt::new(sql, Vec::new()),
        })
        .collect();
    Arc::new(Workload::new(
        requests,
        Default::default(),
        Default::default(),
    ))
}

fn execute_in_stock_sqlite(path: &Path, workload: &Workload) -> serde_json::Value {
    let copy = tempfile::NamedTempFile::new().unwrap();
    std::fs::copy(path, &copy).unwrap();
    let connection = rusqlite::Connection::open(&copy).unwrap();
    let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
    serde_json::to_value(session.execute(&workload.requests, Access::ReadWrite)).unwrap()
}

fn create_database(volume: Arc<Volume>, is_run_ahead_disabled: bool) -> Arc<Database> {
    let options = DatabaseOptions {
        limits: Limits::default(),
        max_transaction_bytes: 1 << 30,
        is_run_ahead_disabled,
        shared: Default::default(),
    };
    Database::new(volume, options)
}

impl Fixture {
    async fn new(schema: &str) -> Self {
        let (directory, backend) = (TempDir::new().unwrap(), Arc::<GatedStore>::default());
        let store = Store::from_object_store(backend.clone(), Tuning::default());
        let path = directory.path().join("source.db");
        rusqlite::Connection::open(&path)
            .unwrap()
            .execute_batch(schema)
            .unwrap();
        import_database(&store, &"shop".parse().unwrap(), &path, &|_, _| {})
            .await
            .unwrap();
        Self {
            directory,
            backend,
            store,
        }
    }

    async fn open_standby(&self, is_run_ahead_disabled: bool) -> Arc<Database> {
        self.open_with_limits(is_run_ahead_disabled, Arc::default())
            .await
    }

    async fn open_with_limits(
        &self,
        is_run_ahead_disabled: bool,
        limits: Arc<BackgroundLimits>,
    ) -> Arc<Database> {
        let volume = self.open_volume(limits).await;
        volume.maintain_working_set().await.unwrap();
        create_database(volume, is_run_ahead_disabled)
    }

    async fn open_volume(&self, limits: Arc<BackgroundLimits>) -> Arc<Volume> {
        let log = support::open_log(&self.store, "shop").await.unwrap();
        Volume::open(
            tempfile::tempdir_in(&self.directory).unwrap().keep(),
            log.into(),
            limits,
        )
        .await
        .unwrap()
    }

    /// Executes `statements` on a new standby, checks the results, and returns the pages that it fetched.
    async fn execute(&self, statements: &[&str], is_run_ahead_disabled: bool) -> (Execution, u64) {
        let database = self.open_standby(is_run_ahead_disabled).await;
        let (volume, workload) = (database.volume.clone(), create_workload(statements));
        self.backend.stall_next_ranges(0);
        let initial_page_count = volume.count_present_pages();
        let expected = execute_in_stock_sqlite(&self.directory.path().join("source.db"), &workload);
        let execution = run_blocking(move || {
            let write_access = Some(WriteAccess::new(&database.volume));
            database.execute(
                &mut database.acquire_connection().unwrap(),
                &workload,
                Access::ReadWrite,
                write_access,
                None,
            )
        })
        .await;
        let actual = serde_json::to_value(&execution.results).unwrap();
        assert!(
            actual
                .as_array()
                .unwrap()
                .iter()
                .all(|result| result["type"] == "ok"),
            "{statements:?}: {actual}"
        );
        assert_eq!(actual, expected, "{statements:?}");
        volume.checkpoint_and_sync().await.unwrap();
        let fetched_page_count = volume.count_present_pages() - initial_page_count;
        volume.close(false).await;
        (execution, fetched_page_count)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn serial_misses_follow_the_dependency_depth() {
    let fixture = Fixture::new(SCHEMA).await;
    let join = "SELECT orders.note, products.name FROM orders JOIN items ON order_id = orders.id
        JOIN products ON products.id = product WHERE customer = 77";
    let cases: [(&[&str], u32); 10] = [
        (
            &["INSERT INTO orders (customer, code) VALUES (5, 'abcd')"],
            1,
        ),
        // A standby holds so small a table whole.
        (&["SELECT name FROM regions WHERE id = 123"], 0),
        (&["SELECT note FROM orders WHERE id = 12345"], 1),
        (&["SELECT note FROM orders WHERE customer = 77"], 3),
        (
            &["SELECT note FROM orders WHERE customer = 77 ORDER BY id DESC LIMIT 20"],
            3,
        ),
        (&["SELECT payload FROM events WHERE kind = 77"], 3),
        (&[join], 4),
        (
            &[
                "SELECT note FROM orders WHERE id = 100",
                "SELECT name FROM products WHERE id = 30000",
            ],
            1,
        ),
        (
            &["UPDATE orders SET customer = 5, code = 'abcd' WHERE id = 20000"],
            3,
        ),
        (
            &["SELECT length(body), substr(body, -5) FROM documents WHERE id = 100"],
            2,
        ),
    ];
    for (statements, max_wait_count) in cases {
        let (with_run_ahead, _) = fixture.execute(statements, false).await;
        let (without_run_ahead, _) = fixture.execute(statements, true).await;
        let wait_counts = [
            with_run_ahead.misses.wait_count,
            without_run_ahead.misses.wait_count,
        ];
        println!("{wait_counts:?} {statements:?}");
        assert!(
            wait_counts[0] <= max_wait_count && wait_counts[0] <= wait_counts[1],
            "{statements:?}: {wait_counts:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_does_not_fetch_the_table() {
    let fixture = Fixture::new(SCHEMA).await;
    for sql in [
        "SELECT * FROM orders LIMIT 10",
        "SELECT * FROM orders ORDER BY id DESC LIMIT 10",
        "SELECT * FROM orders ORDER BY code LIMIT 10",
    ] {
        let (_, fetched_page_count) = fixture.execute(&[sql], false).await;
        assert!(
            fetched_page_count < 1000,
            "{sql}: {fetched_page_count} pages"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn scans_and_bulk_writes_match_stock_sqlite() {
    let fixture = Fixture::new(SCHEMA).await;
    let cases: [&[&str]; 9] = [
        &["DELETE FROM orders WHERE id % 3 = 0"],
        &["UPDATE documents SET body = id"],
        &["PRAGMA integrity_check"],
        &["CREATE INDEX orders_by_note ON orders (note)"],
        &["SELECT count(*), sum(length(note)) FROM orders"],
        &["SELECT sum(length(note)) FROM (SELECT note FROM orders ORDER BY id DESC LIMIT 30000)"],
        &["SELECT sum(length(note)) FROM orders INDEXED BY orders_by_code WHERE code > '8'"],
        &["SELECT sum(length(body || id)) FROM documents"],
        &[
            "DELETE FROM orders WHERE id % 3 = 0",
            "UPDATE documents SET body = id",
            "SELECT count(*) FROM orders",
            "PRAGMA integrity_check",
        ],
    ];
    for statements in cases {
        let (execution, fetched_page_count) = fixture.execute(statements, false).await;
        println!("{:?} {fetched_page_count} {statements:?}", execution.misses);
        assert!(
            fetched_page_count > 100 * u64::from(execution.misses.wait_count),
            "{statements:?}: {:?}",
            execution.misses
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_page_delays_only_its_own_dependents() {
    let fixture = Fixture::new(SCHEMA).await;
    // Two chains, each of an index leaf and then a table leaf.
    let workload = create_workload(&[
        "SELECT note FROM orders WHERE code = printf('%x', 777 * 2654435761 % 4294967291)",
        "SELECT note FROM orders WHERE code = printf('%x', 31000 * 2654435761 % 4294967291)",
    ]);
    let database = fixture.open_standby(false).await;
    fixture.backend.stall_next_ranges(1);
    let observe_reads = async {
        fixture.backend.wait_for_ranges(3).await;
        fixture.backend.release_ranges();
    };
    tokio::join!(database.prefetch(&workload), observe_reads);
    assert_eq!(fixture.backend.count_ranges(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_text_lookup_fetches_its_segments_together() {
    let mut schema = "PRAGMA synchronous = OFF;
        CREATE VIRTUAL TABLE search USING fts5(word, content = '');
        INSERT INTO search (search, rank) VALUES ('automerge', 0), ('crisismerge', 13);"
        .to_owned();
    for segment_index in 0..12 {
        schema += &format!(
            "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 10000)
             INSERT INTO search (rowid, word)
             SELECT n + {segment_index}0000, printf('%x', (n + {segment_index}0000) * 2654435761 % 4294967291) FROM series;"
        );
    }
    let fixture = Fixture::new(&schema).await;
    for rowid in [5, 55_555, 111_111] {
        let word = rowid * 2_654_435_761_u64 % 4_294_967_291;
        let sql = format!("SELECT rowid FROM search WHERE search MATCH '{word:x}'");
        let (with_run_ahead, _) = fixture.execute(&[&sql], false).await;
        let (without_run_ahead, _) = fixture.execute(&[&sql], true).await;
        let wait_counts = [with_run_ahead, without_run_ahead].map(|run| run.misses.wait_count);
        println!("{wait_counts:?} {sql}");
        assert!(
            wait_counts[0] <= 5 && wait_counts[1] >= 10,
            "{sql}: {wait_counts:?}"
        );
    }
    // The thirteenth segment makes the commit merge them all.
    let merge = "INSERT INTO search (rowid, word) VALUES (1 << 30, 'new')";
    let (execution, _) = fixture.execute(&[merge], false).await;
    assert!(execution.misses.wait_count <= 4, "{:?}", execution.misses);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blob_in_reused_pages_is_read_and_deleted_in_a_few_waits() {
    for auto_vacuum in ["NONE", "FULL"] {
        // The blob takes free pages in random order. The file ends in the leaves of random keys.
        let schema = format!(
            "PRAGMA page_size = 1024; PRAGMA auto_vacuum = {auto_vacuum}; BEGIN;
            CREATE TABLE blobs (body BLOB);
            CREATE TABLE filler (id INTEGER PRIMARY KEY, body BLOB);
            WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 30000)
            INSERT INTO filler SELECT n * 2654435761 % 4294967291, randomblob(900) FROM series;
            DELETE FROM filler WHERE id % 5 = 0;
            INSERT INTO blobs VALUES (randomblob(2000000));
            COMMIT;"
        );
        let fixture = Fixture::new(&schema).await;
        for sql in [
            "SELECT length(hex(body)) FROM blobs",
            "DELETE FROM blobs WHERE rowid = 1",
        ] {
            let (execution, _) = fixture.execute(&[sql], false).await;
            assert!(
                (1..=6).contains(&execution.misses.wait_count),
                "{auto_vacuum}: {sql}: {:?}",
                execution.misses
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn placeholders_neither_end_a_join_nor_cause_a_scan() {
    let schema = "CREATE TABLE parents (id INTEGER PRIMARY KEY, kind INTEGER, name TEXT);
        CREATE INDEX parents_by_kind ON parents (kind);
        CREATE INDEX parents_by_name ON parents (lower(name));
        CREATE TABLE children (parent INTEGER, name TEXT);
        CREATE INDEX children_by_parent ON children (parent);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 40000)
        INSERT INTO parents SELECT n * 2654435761 % 4294967291, n % 2000, printf('%0100d', n) FROM series;
        INSERT INTO children SELECT id, name FROM parents;";
    let fixture = Fixture::new(schema).await;
    let join = "SELECT parents.name, children.name FROM parents CROSS JOIN children ON parent = id WHERE kind = 700 + 77";
    let (execution, _) = fixture.execute(&[join], false).await;
    assert!(execution.misses.wait_count <= 4, "{:?}", execution.misses);
    let update = "UPDATE parents SET name = 'new' WHERE id = 20000 * 2654435761 % 4294967291";
    let (_, fetched_page_count) = fixture.execute(&[update], false).await;
    assert!(fetched_page_count < 30, "{fetched_page_count} pages");
}
