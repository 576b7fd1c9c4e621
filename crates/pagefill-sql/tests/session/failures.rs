//! A statement's result must agree with what SQLite has done.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use bytesize::ByteSize;
use rusqlite::functions::FunctionFlags;

use crate::*;

const INSERT: &str = "INSERT INTO t (name) VALUES ('c')";
const ABORTED: &str = "TRANSACTION_ABORTED";

/// Returns a session with the function `roll_back()`, which ends the transaction and succeeds, as
/// parts of SQLite do whose nested statement has failed.
fn open_session_with_rollback_function(database: &Database) -> Session {
    let connection = database.connect();
    let roll_back = |context: &mut rusqlite::functions::Context<'_>| {
        // SAFETY: the borrowed connection is used only during this call, on this thread.
        let connection = unsafe { context.get_connection() }?;
        let sql = "INSERT OR ROLLBACK INTO t VALUES (1, 'duplicate')";
        Ok(connection.execute(sql, []).is_err())
    };
    (connection.create_scalar_function("roll_back", 0, FunctionFlags::SQLITE_UTF8, roll_back))
        .unwrap();
    Session::new(connection, Limits::default(), Box::new(|| None)).unwrap()
}

#[test]
fn statement_that_goes_on_after_a_nested_rollback_aborts_the_transaction() {
    let database = Database::new();
    let mut session = open_session_with_rollback_function(&database);
    let statements = ["BEGIN", INSERT, "SELECT roll_back()", INSERT, "COMMIT"];
    let codes = list_codes(&mut session, &statements);
    assert_eq!(codes, ["OK", "OK", "SQLITE_ABORT", ABORTED, ABORTED]);
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn describe_that_ends_the_transaction_aborts_it() {
    let database = Database::new();
    // The file is asked before and after each statement, and fails when this count runs out.
    let remaining_count = Arc::new(AtomicU32::new(u32::MAX));
    let count = remaining_count.clone();
    let take_failure =
        move || (count.fetch_sub(1, Relaxed) == 0).then(|| FileFailure::Full("quota".into()));
    let mut session = Session::new(
        database.connect(),
        Limits::default(),
        Box::new(take_failure),
    )
    .unwrap();
    assert_eq!(list_codes(&mut session, &["BEGIN", INSERT]), ["OK"; 2]);
    remaining_count.store(1, Relaxed);
    let requests = [
        StreamRequest::Describe(INSERT.into()),
        create_request(INSERT),
    ];
    let codes = list_request_codes(&mut session, &requests);
    assert_eq!(codes, ["SQLITE_FULL", ABORTED]);
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn outermost_release_that_cannot_commit_aborts_the_transaction() {
    let database = Database::new();
    let mut session = database.open_session();
    assert_eq!(
        list_codes(&mut session, &["SAVEPOINT a", INSERT]),
        ["OK"; 2]
    );
    // The commit hook refuses this commit, as the file refuses one that exceeds a quota.
    send_request(&mut session, create_request("RELEASE a"), Access::ReadOnly).unwrap_err();
    assert_eq!(list_codes(&mut session, &[INSERT, "COMMIT"]), [ABORTED; 2]);
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn write_that_passes_its_timeout_is_applied_only_if_it_succeeds() {
    // Each width ends the statement at another distance from a progress callback.
    for (column_count, is_in_transaction) in [1, 40, 300]
        .into_iter()
        .flat_map(|count| [(count, false), (count, true)])
    {
        let database = Database::new();
        let columns: Vec<_> = (0..column_count)
            .map(|index| format!("c{index} DEFAULT {index}"))
            .collect();
        let schema = format!("DROP TABLE t; CREATE TABLE t ({})", columns.join(", "));
        database.connect().execute_batch(&schema).unwrap();
        let mut session = database.open_limited_session(Limits {
            statement_timeout: Duration::ZERO,
            ..Limits::default()
        });
        let mut applied_count = 0;
        for _ in 0..300 {
            let insert = "INSERT INTO t DEFAULT VALUES";
            let codes = match is_in_transaction {
                false => list_codes(&mut session, &[insert]),
                true => list_codes(&mut session, &["BEGIN", insert, "COMMIT"]),
            };
            if codes.iter().all(|code| code == "OK") {
                applied_count += 1;
            } else if is_in_transaction {
                assert_eq!(codes, ["OK", "SQLITE_INTERRUPT", ABORTED]);
                run_script(&mut session, "ROLLBACK");
            }
        }
        assert_eq!(
            database.count_rows(),
            applied_count,
            "{column_count} columns"
        );
    }
}

#[test]
fn error_messages_count_toward_the_size_of_a_result() {
    const STATEMENT_COUNT: usize = 200;
    let sql = "SELECT json_extract('{}', printf('%.*c', 100000, 'x'))";
    let batch = create_batch(&[sql; STATEMENT_COUNT]);
    for requests in [
        vec![create_request(sql); STATEMENT_COUNT],
        vec![StreamRequest::Sequence(sql.into()); STATEMENT_COUNT],
        vec![StreamRequest::Batch {
            batch: batch.clone(),
        }],
        vec![StreamRequest::SpoolBatch { batch }],
    ] {
        let database = Database::new();
        let mut session = database.open_limited_session(Limits {
            max_response_size: ByteSize::kb(50),
            max_cursor_size: ByteSize::kb(50),
            ..Limits::default()
        });
        let json = serde_json::to_string(&session.execute(&requests, Access::ReadOnly)).unwrap();
        assert!(json.contains("bad JSON path"));
        assert!(
            json.len() < 70_000 + 250 * STATEMENT_COUNT,
            "{} bytes",
            json.len()
        );
    }
}

#[test]
fn cursor_omits_the_rows_of_a_write_whose_commit_fails() {
    let database = Database::new();
    let mut session = database.open_session();
    let schema = "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED)";
    run_script(&mut session, schema);
    let orphans = "INSERT INTO child VALUES (7), (8) RETURNING id, zeroblob(1000000)";
    let batch = create_batch(&[
        orphans,
        "INSERT INTO child VALUES (1) RETURNING id",
        orphans,
    ]);
    let request = StreamRequest::SpoolBatch { batch };
    let Ok(StreamResponse::CursorChunk(chunk)) =
        send_request(&mut session, request, Access::ReadWrite)
    else {
        panic!("the cursor failed");
    };
    let get_type = |line| serde_json::from_str::<serde_json::Value>(line).unwrap()["type"].take();
    let types: Vec<_> = chunk.lines.lines().map(get_type).collect();
    assert_eq!(
        types,
        ["step_error", "step_begin", "row", "step_end", "step_error"]
    );
    assert!(chunk.is_last);
}
