//! A client must learn of every transaction that its `close` discards.

use StreamRequest::{Close, GetAutocommit};

use crate::*;

const DISCARDED: &str = "STREAM_STATE_DISCARDED";
const INSERT: &str = "INSERT INTO t (name) VALUES ('c')";
const FAILING_INSERT: &str = "INSERT INTO t (name) VALUES ('invalid')";

/// Returns a batch in which each step depends on the previous one.
fn create_script(statements: &[&str]) -> StreamRequest {
    let mut batch = create_batch(statements);
    for (index, step) in batch.steps[1..].iter_mut().enumerate() {
        step.condition = Some(BatchCond::Ok { step: index });
    }
    StreamRequest::Batch { batch }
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
        for (requests, suffix) in [
            (vec![create_script(statements)], &[Close][..]),
            (vec![create_script(statements)], &[GetAutocommit, Close]),
            (single_requests, &[Close]),
        ] {
            let requests = [&requests, suffix].concat();
            let database = Database::new();
            let codes = list_request_codes(&mut database.open_session(), &requests);
            let expected = [expected_codes, &vec!["OK"; suffix.len()]].concat();
            assert_eq!(codes, expected, "{statements:?}");
            assert_eq!(database.count_rows(), row_count, "{statements:?}");
        }
    }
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
