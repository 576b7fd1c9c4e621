//! A statement that was sent as part of a transaction must never commit by itself.

use bytesize::ByteSize;

use crate::*;

#[test]
fn statements_fail_after_each_kind_of_unrequested_rollback() {
    for (sql, expected_code) in [
        (
            "INSERT INTO plain VALUES (zeroblob(1000000))",
            "SQLITE_FULL",
        ),
        (
            "DELETE FROM t RETURNING zeroblob(20000)",
            "RESPONSE_TOO_LARGE",
        ),
        ("DELETE FROM t RETURNING 1e999", "VALUE_NOT_REPRESENTABLE"),
        ("UPDATE t SET name = 'x'", "SQLITE_CONSTRAINT"),
    ] {
        let database = Database::new();
        let connection = database.connect();
        let setup = "PRAGMA max_page_count = 20;
            CREATE TRIGGER veto AFTER UPDATE ON t BEGIN SELECT RAISE(ROLLBACK, 'veto'); END;
            CREATE TABLE plain (value)";
        connection.execute_batch(setup).unwrap();
        let limits = Limits {
            max_response_size: ByteSize::kb(10),
            ..Limits::default()
        };
        let mut session = Session::new(connection, limits, Box::new(|| None)).unwrap();
        let insert = "INSERT INTO t (name) VALUES ('c')";
        let codes = list_codes(&mut session, &["BEGIN", insert, sql, insert, "COMMIT"]);
        let aborted = "TRANSACTION_ABORTED";
        assert_eq!(
            codes,
            ["OK", "OK", expected_code, aborted, aborted],
            "{sql}"
        );
        assert!(session.is_in_transaction());
        assert_eq!(database.count_rows(), 2);
        assert_eq!(list_codes(&mut session, &["ROLLBACK", insert]), ["OK"; 2]);
        assert_eq!(database.count_rows(), 3);
    }
}

#[test]
fn rollback_clause_refuses_statements_until_begin_or_rollback() {
    for end in ["BEGIN", "ROLLBACK"] {
        let database = Database::new();
        let statements = [
            "BEGIN",
            "INSERT OR ROLLBACK INTO t VALUES (1, 'a')",
            "DELETE FROM t",
            end,
            "SELECT 1",
        ];
        let codes = list_codes(&mut database.open_session(), &statements);
        let expected = ["OK", "SQLITE_CONSTRAINT", "TRANSACTION_ABORTED", "OK", "OK"];
        assert_eq!(codes, expected);
        assert_eq!(database.count_rows(), 2);
    }
}

#[test]
fn writes_that_were_pipelined_after_a_failed_begin_are_refused() {
    let database = Database::new();
    let (other, connection) = (database.connect(), database.connect());
    connection.busy_timeout(std::time::Duration::ZERO).unwrap();
    other.execute_batch("BEGIN IMMEDIATE").unwrap();
    let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
    let codes = list_codes(&mut session, &["BEGIN IMMEDIATE", "DELETE FROM t"]);
    assert_eq!(codes, ["SQLITE_BUSY", "TRANSACTION_ABORTED"]);
    let nested = ["SAVEPOINT a", "DELETE FROM t", "RELEASE a", "DELETE FROM t"];
    let aborted = "TRANSACTION_ABORTED";
    for (begin, code) in [
        ("BEGIN IMMEDIATE", "SQLITE_BUSY"),
        ("BEGIN; SELECT 1", "SQL_MANY_STATEMENTS"),
        ("BEGIN WORK", "SQLITE_ERROR"),
    ] {
        let codes = list_codes(&mut session, &[&[begin], &nested[..]].concat());
        assert_eq!(codes, [code, aborted, aborted, "SQLITE_ERROR", aborted]);
    }
    drop(other);
    assert_eq!(list_codes(&mut session, &["DELETE FROM t"]), ["OK"]);
}

#[test]
fn only_state_that_no_statement_uses_counts_as_discarded() {
    for (script, is_discarded) in [
        ("PRAGMA journal_mode = WAL; PRAGMA Foreign_Keys('no')", true),
        ("PRAGMA recursive_triggers = 1", true),
        ("BEGIN", true),
        ("PRAGMA foreign_keys = 1; PRAGMA query_only = false", false),
        ("PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON", false),
        ("PRAGMA foreign_keys = OFF; DELETE FROM t", false),
        ("DELETE FROM t; PRAGMA foreign_keys = OFF", false),
        ("PRAGMA foreign_keys", false),
        ("BEGIN; COMMIT", false),
        ("CREATE TEMP TABLE t AS SELECT * FROM main.t", true),
        (
            "CREATE TRIGGER temp.a AFTER DELETE ON t BEGIN SELECT 1; END",
            true,
        ),
        (
            "CREATE TEMP TABLE u (a); INSERT INTO t SELECT * FROM u",
            false,
        ),
        ("CREATE TABLE u AS SELECT temp.a FROM t AS temp", false),
        ("DROP TABLE IF EXISTS temp.u", false),
    ] {
        let state = find_discarded_state(&[StreamRequest::Sequence(script.into())]);
        assert_eq!(state.is_some(), is_discarded, "{script}");
        let requests = ["PRAGMA foreign_keys = OFF", "SELECT 1", script];
        let state = find_discarded_state(&requests.map(|sql| StreamRequest::Sequence(sql.into())));
        let index = state.map(|state| state.request_index);
        assert_eq!(index, is_discarded.then_some(2), "{script}");
    }
}

#[test]
fn cursor_begins_the_step_that_rolls_back_an_aborted_transaction() {
    let database = Database::new();
    let mut session = database.open_session();
    let codes = list_codes(&mut session, &["BEGIN", "DELETE FROM t RETURNING 1e999"]);
    assert_eq!(codes, ["OK", "VALUE_NOT_REPRESENTABLE"]);
    let batch = create_batch(&["ROLLBACK"]);
    let request = StreamRequest::SpoolBatch { batch };
    let Ok(StreamResponse::CursorChunk(chunk)) =
        send_request(&mut session, request, Access::ReadWrite)
    else {
        panic!("the cursor failed");
    };
    assert!(
        chunk.lines.starts_with(r#"{"type":"step_begin""#),
        "{}",
        chunk.lines
    );
}

#[test]
fn unconditional_batch_with_savepoints_is_made_atomic() {
    let database = Database::new();
    let mut batch = create_batch(&[
        "BEGIN",
        "DELETE FROM t",
        "SAVEPOINT a",
        "ROLLBACK TO a",
        "INSERT INTO t VALUES (3, 'invalid')",
        "RELEASE a",
        "COMMIT",
    ]);
    assert!(make_transaction_atomic(&mut batch));
    let requests = [StreamRequest::Batch { batch }, StreamRequest::Close];
    let codes = list_request_codes(&mut database.open_session(), &requests);
    assert_eq!(codes, ["OK", "OK", "OK", "OK", "SQLITE_CONSTRAINT", "OK"]);
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn rollback_to_a_savepoint_succeeds_in_a_lost_transaction_which_stays_lost() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(
        &mut session,
        "BEGIN; DELETE FROM t WHERE id = 2; SAVEPOINT a",
    );
    run_sql(&mut session, "INSERT OR ROLLBACK INTO t VALUES (1, 'c')").unwrap_err();
    run_sql(&mut session, "ROLLBACK TO a").unwrap();
    for sql in ["DELETE FROM t", "RELEASE a", "COMMIT"] {
        assert_eq!(get_error_code(&mut session, sql), "TRANSACTION_ABORTED");
    }
    run_sql(&mut session, "ROLLBACK").unwrap();
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn transaction_object_refuses_statements_after_its_application_has_ended_the_transaction() {
    let create_stmt = |sql: &str, want_rows| Stmt {
        want_rows: Some(want_rows),
        ..Stmt::new(sql, Vec::new())
    };
    let create_call = |sql: &str| {
        let (condition, stmt) = (None, create_stmt(sql, true));
        let steps = vec![BatchStep { condition, stmt }];
        StreamRequest::Batch {
            batch: Batch { steps },
        }
    };
    let create_own = |sql: &str| StreamRequest::Execute {
        stmt: create_stmt(sql, false),
    };
    let script = |sql: &str| StreamRequest::Sequence(sql.into());
    for (end, expected_code) in [
        (create_call("COMMIT"), "TRANSACTION_CLOSED"),
        (create_call("rollback"), "TRANSACTION_CLOSED"),
        (script("END; SELECT 1"), "TRANSACTION_CLOSED"),
        (script("COMMIT; BEGIN"), "OK"),
        (create_own("COMMIT"), "OK"),
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        let requests = [
            create_own("BEGIN IMMEDIATE"),
            end,
            create_call("DELETE FROM t"),
        ];
        let codes = list_request_codes(&mut session, &requests);
        assert_eq!(codes, ["OK", "OK", expected_code], "{requests:?}");
        if expected_code != "OK" {
            run_sql(&mut session, "ROLLBACK").unwrap();
            assert!(!session.has_stream_state());
            assert_eq!(database.count_rows(), 2);
        }
    }
}
