//! A write that misses a page must not delay other writers, and a hot one must not miss.

use crate::*;

#[tokio::test(flavor = "multi_thread")]
async fn writer_that_waits_for_a_page_lets_another_commit_and_then_commits_nothing() {
    const COLD_UPDATE: &str = "UPDATE products SET name = 'cold' WHERE id = 30000";
    const HOT_UPDATE: &str = "UPDATE products SET name = name || '!' WHERE id = 5";
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(true).await;
    let write_access = WriteAccess::new(&database.volume);
    let run_writer = |statements: &[&str]| {
        let (database, access) = (database.clone(), write_access.clone());
        let workload = create_workload(statements);
        tokio::spawn(run_blocking(move || {
            let guard = block_on(access.lock()).unwrap();
            let mut connection = database.acquire_connection().unwrap();
            connection.allow_yield();
            let execution = database.execute(
                &mut connection,
                &workload,
                Access::ReadWrite,
                Some(access),
                Some(guard),
            );
            (execution.changes.len(), execution.is_discarded)
        }))
    };
    // With no other writer, a request that has yielded commits without running again.
    assert_eq!(run_writer(&[HOT_UPDATE]).await.unwrap(), (1, false));

    fixture.backend.stall_next_ranges(1);
    let cold_writer = run_writer(&[COLD_UPDATE, HOT_UPDATE]);
    fixture.backend.wait_for_ranges(1).await;
    assert_eq!(run_writer(&[HOT_UPDATE]).await.unwrap(), (1, false));
    fixture.backend.release_ranges();
    assert_eq!(cold_writer.await.unwrap(), (0, true));
    let rerun = run_writer(&[COLD_UPDATE, HOT_UPDATE]);
    assert_eq!(rerun.await.unwrap(), (2, false));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_aborted_request_fetches_and_commits_nothing_and_returns_the_write_lock() {
    const COLD_READ: &str = "SELECT name FROM products WHERE id = 30000";
    const HOT_UPDATE: &str = "UPDATE regions SET name = 'hot' WHERE id = 5";
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(false).await;
    fixture.backend.stall_next_ranges(0);
    let cases: [(&[&str], bool); 5] = [
        (&[COLD_READ, HOT_UPDATE], true),
        (&["BEGIN", HOT_UPDATE, COLD_READ, "COMMIT"], true),
        (&["BEGIN IMMEDIATE", HOT_UPDATE, COLD_READ], true),
        (&[HOT_UPDATE], false),
        // After a commit the request can only wait.
        (&["DELETE FROM regions WHERE id = 5", COLD_READ], false),
    ];
    for (statements, is_aborted) in cases {
        let (database, workload) = (database.clone(), create_workload(statements));
        let execution = run_blocking(move || {
            let access = WriteAccess::new(&database.volume);
            let guard = block_on(access.lock()).unwrap();
            let mut connection = database.acquire_connection().unwrap();
            connection.allow_abort();
            let (access, guard) = (Some(access), Some(guard));
            let execution =
                database.execute(&mut connection, &workload, Access::ReadWrite, access, guard);
            database.release_connection(connection);
            execution
        })
        .await;
        assert_eq!(execution.is_discarded, is_aborted, "{statements:?}");
        assert_eq!(execution.changes.is_empty(), is_aborted, "{statements:?}");
        assert!(execution.write_guard.is_some(), "{statements:?}");
        assert!(!is_aborted || fixture.backend.count_ranges() == 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_has_the_siblings_of_a_leaf_that_its_owner_wrote() {
    // A frame holds one page of this size, so the read of a leaf brings no sibling.
    let schema = "PRAGMA page_size = 4096;
        CREATE TABLE products (id INTEGER PRIMARY KEY, name TEXT);
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 40000)
        INSERT INTO products SELECT n, printf('%060d', n) FROM series;";
    let fixture = Fixture::new(schema).await;
    let (owner, standby) = (
        fixture.open_standby(false).await,
        fixture.open_standby(false).await,
    );
    let count_waits = async |database: &Arc<Database>, sql| {
        let (database, workload) = (database.clone(), create_workload(&[sql]));
        run_blocking(move || {
            let access = Some(WriteAccess::new(&database.volume));
            let mut connection = database.acquire_connection().unwrap();
            let execution =
                database.execute(&mut connection, &workload, Access::ReadWrite, access, None);
            execution.misses.wait_count
        })
        .await
    };
    owner.volume.fill().await.unwrap();
    // This write keeps the row's size, and so reads no sibling.
    count_waits(
        &owner,
        "UPDATE products SET name = printf('%060d', 1) WHERE id = 20000",
    )
    .await;
    (standby.volume).accept_hot_pages(owner.volume.take_hot_page_batch().0);
    // The written leaf itself would come with the commit.
    assert_eq!(
        count_waits(&standby, "SELECT name FROM products WHERE id = 20000").await,
        1
    );
    let split = "UPDATE products SET name = printf('%0900d', 1) WHERE id = 20000";
    assert_eq!(count_waits(&standby, split).await, 0);
}
