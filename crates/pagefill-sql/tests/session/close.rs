//! A client must learn of every transaction that its `close` discards.

use StreamRequest::{Close, GetAutocommit};

use crate::*;

const DISCARDED: &str = "STREAM_STATE_DISCARDED";
const INSERT: &str = "INSERT INTO t (name) VALUES ('c')";
const FAILING_INSERT: &str = "INSERT INTO t (name) VALUES ('invalid')";

/// Returns a script as the Python and Rust clients send it: each step depends on the previous one.
fn create_script(statements: &[&str]) -> StreamRequest {
    let mut batch = create_batch(statements);
    for (index, step) in batch.steps[1..].iter_mut().enumerate() {
        step.condition = Some(BatchCond::Ok { step: index });
    }
    StreamRequest::Batch { batch }
}

#[test]
fn stream_that_closes_after_a_failed_script_reports_autocommit() {
    let database = Database::new();
    let script = create_script(&["BEGIN", INSERT, FAILING_INSERT, "COMMIT"]);
    let requests = [script, GetAutocommit, Close];
    let results = database
        .open_session()
        .execute(&requests, Access::ReadWrite);
    let is_autocommit = true;
    let expected = Ok(StreamResponse::GetAutocommit { is_autocommit }).into();
    assert_eq!(results[1], expected);
    // The failed step's error is the only one, so that the client reports the cause.
    let codes = list_request_codes(&mut database.open_session(), &requests);
    assert_eq!(codes, ["OK", "OK", "SQLITE_CONSTRAINT", "OK", "OK"]);
}

#[test]
fn pipeline_that_would_discard_an_earlier_transaction_leaves_it_open() {
    for (statements, expected_code) in [
        (&[INSERT][..], DISCARDED),
        (&["SELECT 1"], DISCARDED),
        (&["BEGIN", INSERT, "COMMIT", "ROLLBACK"], DISCARDED),
        (&[FAILING_INSERT, "COMMIT"], "SQLITE_CONSTRAINT"),
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        assert_eq!(list_codes(&mut session, &["BEGIN", INSERT]), ["OK"; 2]);
        let requests = [create_script(statements), GetAutocommit, Close];
        let codes = list_request_codes(&mut session, &requests);
        assert_eq!(codes, [expected_code; 3], "{statements:?}");
        let requests = [create_script(&[INSERT, "COMMIT"]), GetAutocommit, Close];
        assert_eq!(list_request_codes(&mut session, &requests), ["OK"; 4]);
        assert_eq!(database.count_rows(), 4, "{statements:?}");
    }
}

#[test]
fn writes_that_a_close_rolls_back_fail() {
    for (statements, expected_codes, row_count) in [
        (&["BEGIN", INSERT][..], &["OK", DISCARDED][..], 2),
        (&["SAVEPOINT a", INSERT], &["OK", DISCARDED], 2),
        (&["SAVEPOINT a", INSERT, "RELEASE a"], &["OK"; 3], 3),
        (&["BEGIN", INSERT, "ROLLBACK"], &["OK"; 3], 2),
        (&["BEGIN", "SELECT 1"], &["OK"; 2], 2),
        (
            &["BEGIN", "SAVEPOINT a", INSERT, "RELEASE a"],
            &["OK", "OK", DISCARDED, "OK"],
            2,
        ),
        (
            &["BEGIN", INSERT, "COMMIT", "SAVEPOINT a", INSERT],
            &["OK", "OK", "OK", "OK", DISCARDED],
            3,
        ),
    ] {
        let single_requests = statements.iter().map(|sql| create_request(sql)).collect();
        for mut requests in [vec![create_script(statements)], single_requests] {
            requests.push(Close);
            let database = Database::new();
            let codes = list_request_codes(&mut database.open_session(), &requests);
            assert_eq!(codes, [expected_codes, &["OK"]].concat(), "{statements:?}");
            assert_eq!(database.count_rows(), row_count, "{statements:?}");
        }
    }
}

#[test]
fn stream_closes_after_a_failed_commit_only_if_the_transaction_cannot_go_on() {
    let database = Database::new();
    let mut session = database.open_session();
    let script = "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED);
                  BEGIN; INSERT INTO child VALUES (3)";
    run_script(&mut session, script);
    let commit = [create_request("COMMIT"), GetAutocommit, Close];
    let codes = list_request_codes(&mut session, &commit);
    assert_eq!(codes, ["SQLITE_CONSTRAINT"; 3]);
    assert!(session.is_in_transaction());
    run_script(&mut session, INSERT);
    assert_eq!(list_request_codes(&mut session, &commit), ["OK"; 3]);

    let mut session = database.open_session();
    assert_eq!(query_text(&mut session, "SELECT id FROM child"), "3");
    list_codes(
        &mut session,
        &["BEGIN", "DELETE FROM child RETURNING 1e999"],
    );
    let results = session.execute(&commit, Access::ReadWrite);
    assert!(matches!(results[0], StreamResult::Error { .. }));
    let is_autocommit = true;
    let expected = Ok(StreamResponse::GetAutocommit { is_autocommit }).into();
    assert_eq!(results[1], expected);
    assert!(session.is_closed());
}

#[test]
fn new_stream_reports_a_rowid_only_if_it_has_inserted_one() {
    let database = Database::new();
    for (sql, expected) in [
        ("CREATE TABLE tags (name PRIMARY KEY) WITHOUT ROWID", None),
        ("INSERT INTO tags VALUES ('a')", None),
        ("UPDATE t SET name = 'c'", None),
        (INSERT, Some("3")),
        ("CREATE VIRTUAL TABLE search USING fts4 (name)", None),
        (
            "CREATE TRIGGER fill AFTER UPDATE ON t BEGIN INSERT INTO search VALUES ('a'); END",
            None,
        ),
        ("UPDATE t SET name = 'd'", None),
        ("REPLACE INTO main.[T] VALUES (0, 'c')", Some("0")),
        ("INSERT OR REPLACE INTO t VALUES (0, 'c')", Some("0")),
    ] {
        let changes = run_sql(&mut database.open_session(), sql).unwrap().changes;
        assert_eq!(changes.last_insert_rowid.as_deref(), expected, "{sql}");
    }
}

#[test]
fn session_that_has_changed_a_temporary_header_is_not_reused() {
    let database = Database::new();
    for (schema, is_reusable) in [("main", true), ("TEMP", false)] {
        let mut session = database.open_session();
        run_script(&mut session, &format!("PRAGMA {schema}.user_version = 4"));
        assert_eq!(session.reset(), is_reusable, "{schema}");
    }
}

#[test]
fn lone_auto_vacuum_pragma_fails_only_if_it_has_no_effect() {
    let database = Database::new();
    for (script, expected_code, expected_mode) in [
        ("PRAGMA auto_vacuum = NONE", "OK", "0"),
        ("PRAGMA auto_vacuum = FULL", DISCARDED, "0"),
        ("PRAGMA auto_vacuum = FULL; VACUUM", "OK", "1"),
        ("PRAGMA auto_vacuum = 2", "OK", "2"),
        ("PRAGMA auto_vacuum = 0", DISCARDED, "2"),
    ] {
        let requests = [StreamRequest::Sequence(script.into()), Close];
        let codes = list_request_codes(&mut database.open_session(), &requests);
        assert_eq!(codes, [expected_code, "OK"], "{script}");
        let mode = query_text(&mut database.open_session(), "PRAGMA auto_vacuum");
        assert_eq!(mode, expected_mode, "{script}");
    }
}

#[test]
fn script_that_fails_in_its_second_transaction_leaves_that_open() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(&mut session, "BEGIN");
    let script = create_script(&["COMMIT", "BEGIN", FAILING_INSERT, "COMMIT"]);
    let codes = list_request_codes(&mut session, &[script, GetAutocommit, Close]);
    assert_eq!(codes[2..], ["SQLITE_CONSTRAINT"; 3]);
    assert_eq!(list_codes(&mut session, &[INSERT, "ROLLBACK"]), ["OK"; 2]);
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn writes_after_a_script_that_leaves_a_savepoint_open_fail_until_rollback_or_begin() {
    const ABORTED: &str = "TRANSACTION_ABORTED";
    let run_closing_script = |session: &mut Session, statements: &[&str]| {
        list_request_codes(session, &[create_script(statements), GetAutocommit, Close])
    };
    for (script, expected_code) in [
        (&["SAVEPOINT a"][..], ABORTED),
        (&["SAVEPOINT a", INSERT], DISCARDED),
        (&["SAVEPOINT a", FAILING_INSERT], "SQLITE_CONSTRAINT"),
        (
            &["SAVEPOINT a", "SAVEPOINT b", INSERT, "RELEASE b"],
            DISCARDED,
        ),
    ] {
        for recovery in [&["ROLLBACK"][..], &["BEGIN", "COMMIT"]] {
            let database = Database::new();
            let mut session = database.open_session();
            let codes = run_closing_script(&mut session, script);
            assert_eq!(codes.last().unwrap(), expected_code, "{script:?}");
            for sql in [INSERT, "RELEASE a", "COMMIT", INSERT] {
                assert_eq!(run_closing_script(&mut session, &[sql]), [ABORTED; 3]);
            }
            assert_eq!(query_text(&mut session, "SELECT count(*) FROM t"), "2");
            assert!(!session.has_stream_state());
            if recovery[0] == "BEGIN" {
                // Python's `libsql` ignores the script's error, and sends BEGIN by itself.
                let requests = [create_script(&["BEGIN"]), create_script(&[INSERT])];
                assert_eq!(list_request_codes(&mut session, &requests), [ABORTED; 2]);
            }
            let codes = run_closing_script(&mut session, &[recovery, &[INSERT]].concat());
            assert!(codes.iter().all(|code| code == "OK"), "{codes:?}");
            assert_eq!(database.count_rows(), 3);
        }
    }
}

#[test]
fn write_runs_after_a_batch_whose_begin_depends_on_autocommit() {
    let database = Database::new();
    let mut batch = create_batch(&["BEGIN", INSERT, "COMMIT"]);
    batch.steps[0].condition = Some(BatchCond::IsAutocommit);
    batch.steps[2].condition = Some(BatchCond::Ok { step: 0 });
    let requests = [
        StreamRequest::Batch { batch },
        create_request("DELETE FROM t"),
    ];
    assert_eq!(
        list_request_codes(&mut database.open_session(), &requests),
        ["OK"; 4]
    );
    assert_eq!(database.count_rows(), 0);
}

#[test]
fn stream_closes_after_a_failed_script_that_releases_its_savepoint() {
    let database = Database::new();
    let mut session = database.open_session();
    let script = [
        "SAVEPOINT a",
        "SAVEPOINT b",
        INSERT,
        FAILING_INSERT,
        "RELEASE [A]",
    ];
    list_request_codes(
        &mut session,
        &[create_script(&script), GetAutocommit, Close],
    );
    assert!(session.is_closed());
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn wrapped_batch_with_a_statement_that_ends_its_transaction_is_not_run() {
    for (statements, row_count) in [
        (&[INSERT, "COMMIT", INSERT][..], 2),
        (&[INSERT, "ROLLBACK", INSERT], 2),
        (&[INSERT, "END"], 2),
        (&[INSERT, "COMMIT", "BEGIN", INSERT], 4),
    ] {
        let statements = [&["BEGIN"], statements, &["COMMIT", "ROLLBACK"]].concat();
        let mut request = create_script(&statements);
        if let StreamRequest::Batch { batch } = &mut request {
            let condition = &mut batch.steps.last_mut().unwrap().condition;
            *condition = (condition.take()).map(|cond| BatchCond::Not { cond: cond.into() });
        }
        let database = Database::new();
        let codes = list_request_codes(&mut database.open_session(), &[request, Close]);
        assert_eq!(
            codes[0] == "TRANSACTION_ABORTED",
            row_count == 2,
            "{codes:?}"
        );
        assert_eq!(database.count_rows(), row_count, "{statements:?}");
    }
}

#[test]
fn write_that_was_pipelined_after_a_skipped_begin_is_refused() {
    let statements = [FAILING_INSERT, "BEGIN"];
    let sequence = StreamRequest::Sequence(statements.join(";").as_str().into());
    for request in [sequence, create_script(&statements)] {
        let requests = [request, create_request(INSERT)];
        let codes = list_request_codes(&mut Database::new().open_session(), &requests);
        assert_eq!(codes, ["SQLITE_CONSTRAINT", "TRANSACTION_ABORTED"]);
    }
}
