//! A timeout and a cancellation end a statement that waits for a page, or that has no progress callback.

use std::{
    sync::atomic::{AtomicBool, AtomicI64, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use pagefill_sql::{CANCELLATION_CAUSE, Pacer, PageAccess};
use pagefill_sqlite::{Connection, FileError};
use pagefill_storage::{Log, TenantBucket};
use pagefill_store::Priority;

use crate::*;

#[derive(Default)]
struct CancellingPacer {
    is_cancelled: AtomicBool,
    /// The request is cancelled when it has read this many pages.
    max_read_count: Option<u32>,
    read_count: AtomicU32,
}

impl Pacer for CancellingPacer {
    fn pace(&self) -> bool {
        !self.is_cancelled()
    }

    fn release_core(&self) {}

    fn begin_commit(&self) -> bool {
        !self.is_cancelled()
    }

    fn count_page(&self, access: PageAccess) {
        if matches!(access, PageAccess::Read)
            && Some(self.read_count.fetch_add(1, Relaxed)) == self.max_read_count
        {
            self.is_cancelled.store(true, Relaxed);
        }
    }

    fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }
}

/// Runs `sql` in a transaction. Checks that it is interrupted with `cause`, and leaves the write lock free.
async fn assert_interrupted(
    database: &Arc<Database>,
    sql: &str,
    cause: &str,
    configure: impl FnOnce(&mut Connection) + Send + 'static,
) {
    let (database, workload) = (database.clone(), create_workload(&["BEGIN IMMEDIATE", sql]));
    let (execution, holds_write_lock) = run_blocking(move || {
        let access = Some(WriteAccess::new(&database.volume));
        let mut connection = database.acquire_connection().unwrap();
        configure(&mut connection);
        let execution =
            database.execute(&mut connection, &workload, Access::ReadWrite, access, None);
        (execution, connection.holds_write_lock())
    })
    .await;
    let error = &serde_json::to_value(&execution.results).unwrap()[1]["error"];
    assert_eq!(error["code"], "SQLITE_INTERRUPT", "{sql}: {error}");
    assert!(error.to_string().contains(cause), "{sql}: {error}");
    assert!(execution.changes.is_empty() && !holds_write_lock, "{sql}");
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_timeout_ends_the_wait_for_a_page() {
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(false).await;
    fixture.backend.stall_next_ranges(usize::MAX);
    let sql = "SELECT name FROM products WHERE id = 30000";
    assert_interrupted(&database, sql, "statement-timeout", |connection| {
        (connection.session).set_statement_timeout(Some(Duration::from_millis(200)));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_ends_the_wait_for_a_page() {
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(false).await;
    fixture.backend.stall_next_ranges(usize::MAX);
    let pacer = Arc::<CancellingPacer>::default();
    let cancel = async {
        fixture.backend.wait_for_ranges(1).await;
        pacer.is_cancelled.store(true, Relaxed);
    };
    let (sql, shared_pacer) = ("DROP TABLE products", pacer.clone());
    let set_pacer = |connection: &mut Connection| connection.set_pacer(shared_pacer);
    let run = assert_interrupted(&database, sql, CANCELLATION_CAUSE, set_pacer);
    tokio::join!(run, cancel);
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_ends_the_drop_of_a_local_table() {
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(false).await;
    let page_count = database.volume.begin_snapshot().page_count;
    let pages = (1..=page_count).collect();
    (database.volume.fetch_pages(pages, Default::default()).await).unwrap();
    let pacer = Arc::new(CancellingPacer {
        max_read_count: Some(100),
        ..Default::default()
    });
    let shared_pacer = pacer.clone();
    let set_pacer = |connection: &mut Connection| connection.set_pacer(shared_pacer);
    assert_interrupted(
        &database,
        "DROP TABLE orders",
        CANCELLATION_CAUSE,
        set_pacer,
    )
    .await;
    let read_count = pacer.read_count.load(Relaxed);
    assert!(read_count < 1000, "the statement read {read_count} pages");
}

#[tokio::test(flavor = "multi_thread")]
async fn cancellation_ends_the_wait_for_the_schema() {
    let create_view = |index| {
        let mut rng = fastrand::Rng::with_seed(index);
        let literal = String::from_iter((0..100_000).map(|_| rng.alphanumeric()));
        format!("CREATE VIEW v{index} AS SELECT '{literal}';")
    };
    let fixture = Fixture::new(&String::from_iter((0..100).map(create_view))).await;
    let bucket = TenantBucket::new(&fixture.store, &"shop".parse().unwrap());
    let log = Log::open(bucket, Priority::Urgent).await.unwrap();
    let directory = tempfile::tempdir_in(&fixture.directory).unwrap().keep();
    let volume = Volume::open(directory, log.into(), Arc::default()).await;
    let database = create_database(volume.unwrap(), false);
    fixture.backend.stall_next_ranges(usize::MAX);
    let pacer = Arc::<CancellingPacer>::default();
    let shared_pacer = pacer.clone();
    let open = run_blocking(move || database.acquire_paced_connection(Some(shared_pacer)).err());
    let cancel = async {
        fixture.backend.wait_for_ranges(1).await;
        pacer.is_cancelled.store(true, Relaxed);
    };
    let (error, ()) = tokio::join!(open, cancel);
    assert!(matches!(error, Some(FileError::Cancelled(_))), "{error:?}");
}

/// Cancels its request after this many checks.
struct CountdownPacer(AtomicI64);

impl Pacer for CountdownPacer {
    fn pace(&self) -> bool {
        !self.is_cancelled()
    }

    fn release_core(&self) {}

    fn begin_commit(&self) -> bool {
        !self.is_cancelled()
    }

    fn is_cancelled(&self) -> bool {
        self.0.fetch_sub(1, Relaxed) <= 0
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn vacuum_fails_only_if_it_has_not_committed_whenever_it_is_cancelled() {
    let schema = "CREATE TABLE item (body UNIQUE);
        WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 3000)
        INSERT INTO item SELECT randomblob(500) FROM n";
    let fixture = Fixture::new(schema).await;
    let database = fixture.open_standby(false).await;
    let pages = (1..=database.volume.begin_snapshot().page_count).collect();
    (database.volume.fetch_pages(pages, Default::default()).await).unwrap();
    run_blocking(move || {
        for check_count in 0.. {
            let pacer = Arc::new(CountdownPacer(check_count.into()));
            let mut connection = database.acquire_connection().unwrap();
            connection.set_pacer(pacer.clone());
            let (workload, access) = (
                create_workload(&["VACUUM"]),
                WriteAccess::new(&database.volume),
            );
            let execution = database.execute(
                &mut connection,
                &workload,
                Access::ReadWrite,
                Some(access),
                None,
            );
            let result = &serde_json::to_value(&execution.results).unwrap()[0];
            let has_failed = result["type"] == "error";
            assert_eq!(
                has_failed,
                execution.changes.is_empty(),
                "{check_count}: {result}"
            );
            if pacer.0.load(Relaxed) >= 0 {
                assert!(!has_failed && check_count > 2, "{check_count}: {result}");
                break;
            }
        }
    })
    .await;
}
