//! The limits on a request's failed fetches, and on the uncommitted pages of all tenants.

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use pagefill_hrana::StreamResult;
use pagefill_sqlite::Connection;
use pagefill_volume::ResourceBudget;

use crate::*;

/// Returns the connection, with any transaction still open, and the results.
async fn run_statements(
    database: Arc<Database>,
    statements: &[&str],
) -> (Connection, Vec<StreamResult>) {
    let pool = database.clone();
    let connection = run_blocking(move || pool.acquire_connection().unwrap()).await;
    continue_stream(database, connection, statements).await
}

async fn continue_stream(
    database: Arc<Database>,
    mut connection: Connection,
    statements: &[&str],
) -> (Connection, Vec<StreamResult>) {
    let workload = create_workload(statements);
    run_blocking(move || {
        let access = Some(WriteAccess::new(&database.volume));
        let execution =
            database.execute(&mut connection, &workload, Access::ReadWrite, access, None);
        (connection, execution.results)
    })
    .await
}

fn create_limits(page_memory_bytes: u64) -> Arc<BackgroundLimits> {
    Arc::new(BackgroundLimits::new(ResourceBudget {
        page_memory_bytes,
        ..ResourceBudget::default()
    }))
}

/// Returns the response to the last statement.
fn assert_success(results: &[StreamResult]) -> serde_json::Value {
    let mut results = Vec::from_iter(results.iter().map(|result| serde_json::json!(result)));
    assert!(
        results.iter().all(|result| result["type"] == "ok"),
        "{results:?}"
    );
    results.pop().unwrap()["response"].take()
}

#[tokio::test(flavor = "multi_thread")]
async fn misses_after_a_failed_fetch_fail_with_its_error() {
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(true).await;
    let objects: Vec<_> = fixture.backend.list(None).try_collect().await.unwrap();
    for object in objects
        .iter()
        .filter(|object| object.location.as_ref().contains("/layers/"))
    {
        fixture.backend.delete(&object.location).await.unwrap();
    }
    let statements = [
        "SELECT * FROM products WHERE id = 30000",
        "SELECT * FROM orders WHERE id = 20000",
    ];
    let results = serde_json::to_value(run_statements(database, &statements).await.1).unwrap();
    let message = results[0]["error"]["message"].as_str().unwrap();
    // It names the page, so the second statement has fetched none of its own.
    assert!(message.contains("cannot be fetched"), "{message}");
    assert_eq!(results[1], results[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn transactions_beyond_the_page_memory_spill_and_commit_without_it() {
    const STATEMENTS: &[&str] = &[
        "BEGIN",
        "INSERT INTO item VALUES (printf('%.8000000c', 'x'))",
    ];
    const CHECK: &str = "SELECT body = printf('%.8000000c', 'x') FROM item";
    let fixture = Fixture::new("CREATE TABLE item (body)").await;
    let (limits, mut streams) = (create_limits(4 << 20), Vec::new());
    for _ in 0..2 {
        let database = fixture.open_with_limits(true, limits.clone()).await;
        let (connection, results) = run_statements(database.clone(), STATEMENTS).await;
        assert_success(&results);
        streams.push((database, connection));
    }
    for (database, connection) in streams {
        assert_success(
            &continue_stream(database.clone(), connection, &["COMMIT"])
                .await
                .1,
        );
        assert!(database.volume.get_change_bytes() < 4 << 20);
        let results = run_statements(database, &[CHECK]).await.1;
        assert_eq!(
            assert_success(&results)["result"]["rows"][0][0]["value"],
            "1"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_of_pages_that_were_dirty_before_the_savepoint_does_not_wait_for_page_memory() {
    const SCHEMA: &str = "CREATE TABLE item (value CHECK (value >= 0), body);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1000)
        INSERT INTO item SELECT 0, zeroblob(3000) FROM series";
    // SQLite has not spilled the last 400 rows. The spills of the temporary table are not the file's.
    const UPDATE: &[&str] = &[
        "BEGIN",
        "UPDATE item SET value = 7",
        "SAVEPOINT s",
        "UPDATE item SET value = 8 WHERE rowid > 600",
        "CREATE TEMP TABLE scratch AS SELECT zeroblob(5000000)",
    ];
    const VIOLATION: &str = "UPDATE item SET value = 999 - rowid WHERE rowid > 600";
    let fixture = Fixture::new(SCHEMA).await;
    for (rollback, error_code, expected_sum) in [
        ("ROLLBACK TO s", None, "2800"),
        (VIOLATION, Some("SQLITE_CONSTRAINT"), "3200"),
    ] {
        let limits = create_limits(16 << 20);
        let open = || fixture.open_with_limits(true, limits.clone());
        let database = open().await;
        let (connection, results) = run_statements(database.clone(), UPDATE).await;
        assert_success(&results);
        let insert = ["BEGIN", "INSERT INTO item VALUES (0, zeroblob(12000000))"];
        let other = run_statements(open().await, &insert).await;
        assert_success(&other.1);
        let statements = [
            rollback,
            "CREATE TEMP TABLE second_scratch AS SELECT zeroblob(5000000)",
            rollback,
            "SELECT sum(value) FROM item WHERE rowid > 600",
        ];
        let run = continue_stream(database, connection, &statements);
        let (_, results) = run.await;
        let result = serde_json::json!(results[2]);
        let is_expected = error_code.map_or(result["type"] == "ok", |code| {
            result["error"]["code"].as_str().unwrap().starts_with(code)
        });
        assert!(is_expected, "{result}");
        let sum = &assert_success(&results[3..])["result"]["rows"][0][0]["value"];
        assert_eq!(sum, expected_sum);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_does_not_wait_for_page_memory() {
    const SCHEMA: &str = "CREATE TABLE item (value, body);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1000)
        INSERT INTO item SELECT 0, zeroblob(3000) FROM series";
    const UPDATE: &[&str] = &["BEGIN", "SAVEPOINT s", "UPDATE item SET value = 7"];
    const SUM: &str = "SELECT sum(value) FROM item";
    let fixture = Fixture::new(SCHEMA).await;
    for rollback in ["ROLLBACK", "ROLLBACK TO s"] {
        let limits = create_limits(16 << 20);
        let open = || fixture.open_with_limits(true, limits.clone());
        let database = open().await;
        let (connection, results) = run_statements(database.clone(), UPDATE).await;
        assert_success(&results);
        let insert = ["BEGIN", "INSERT INTO item VALUES (0, zeroblob(12000000))"];
        let other = run_statements(open().await, &insert).await;
        assert_success(&other.1);
        let statements = [rollback, SUM];
        let run = continue_stream(database, connection, &statements);
        let (_, results) = run.await;
        assert_eq!(
            assert_success(&results)["result"]["rows"][0][0]["value"],
            "0"
        );
    }
}
