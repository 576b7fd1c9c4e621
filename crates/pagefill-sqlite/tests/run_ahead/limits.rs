//! The limits on a request's failed fetches, and on the uncommitted pages of all tenants.

use std::time::Duration;

use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use pagefill_hrana::StreamResult;
use pagefill_sqlite::Connection;
use pagefill_volume::ResourceBudget;
use tokio::time::timeout;

use crate::*;

/// Returns the connection, with any transaction still open, and the results.
async fn run_statements(
    database: Arc<Database>,
    statements: &[&str],
) -> (Connection, Vec<StreamResult>) {
    let workload = create_workload(statements);
    run_blocking(move || {
        let mut connection = database.acquire_connection().unwrap();
        let access = Some(WriteAccess::new(&database.volume));
        let execution =
            database.execute(&mut connection, &workload, Access::ReadWrite, access, None);
        (connection, execution.results)
    })
    .await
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
async fn only_one_transaction_grows_past_the_page_memory() {
    const STATEMENTS: &[&str] = &["BEGIN", "INSERT INTO item VALUES (zeroblob(8000000))"];
    let fixture = Fixture::new("CREATE TABLE item (body)").await;
    let limits = Arc::new(BackgroundLimits::new(ResourceBudget {
        page_memory_bytes: 4 << 20,
        ..ResourceBudget::default()
    }));
    let open = || fixture.open_with_limits(true, limits.clone());
    let first = run_statements(open().await, STATEMENTS).await;
    let mut second = tokio::spawn(run_statements(open().await, STATEMENTS));
    assert!(timeout(Duration::from_secs(1), &mut second).await.is_err());
    let first_results = first.1;
    run_blocking(move || drop(first.0)).await;
    for results in [first_results, second.await.unwrap().1] {
        assert_eq!(serde_json::to_value(results).unwrap()[1]["type"], "ok");
    }
}
