use crate::*;

#[test]
fn intent_depends_on_statements_and_on_close() {
    use Intent::{ReadOnly, Stateful, Write};
    for (sql, expected_open, expected_closed) in [
        ("/* INSERT */ select 'DELETE'", ReadOnly, ReadOnly),
        (
            "WITH a AS (SELECT 1) SELECT replace('a', 'b', 'c') FROM a",
            ReadOnly,
            ReadOnly,
        ),
        ("EXPLAIN QUERY PLAN DELETE FROM t", ReadOnly, ReadOnly),
        (
            "PRAGMA table_info(t); PRAGMA user_version; PRAGMA journal_mode = WAL",
            ReadOnly,
            ReadOnly,
        ),
        (
            "BEGIN TRANSACTION READONLY; SELECT 1; COMMIT",
            Stateful,
            ReadOnly,
        ),
        ("PRAGMA foreign_keys = OFF", Stateful, ReadOnly),
        ("COMMIT", Stateful, Stateful),
        (
            "WITH a AS (SELECT 1) INSERT INTO t SELECT * FROM a",
            Write,
            Write,
        ),
        ("SELECT 1; PRAGMA main.user_version = 2", Write, Write),
        ("BEGIN IMMEDIATE", Write, Write),
        ("VACUUM", Write, Write),
    ] {
        let requests = [StreamRequest::Sequence(sql.into()), StreamRequest::Close];
        assert_eq!(
            (
                classify_requests(&requests[..1]),
                classify_requests(&requests)
            ),
            (expected_open, expected_closed),
            "{sql}"
        );
    }
}

#[test]
fn only_a_statement_after_a_committed_write_may_read_after_a_commit() {
    for (sql, expected) in [
        ("SELECT 1; SELECT 2; DELETE FROM t", false),
        ("BEGIN; DELETE FROM t; SELECT 1; COMMIT; ROLLBACK", false),
        ("BEGIN; SELECT 1; COMMIT; DELETE FROM t", false),
        ("DELETE FROM t; DELETE FROM u", true),
        ("BEGIN IMMEDIATE; DELETE FROM t; COMMIT; SELECT 1", true),
    ] {
        let requests = [StreamRequest::Sequence(sql.into())];
        assert_eq!(
            pagefill_sql::may_read_after_commit(&requests),
            expected,
            "{sql}"
        );
    }
}

#[test]
fn intent_resolves_sql_stored_in_the_same_pipeline() {
    for (sql_id, sql, expected) in [
        (1, "SELECT 1", Intent::ReadOnly),
        (1, "DROP TABLE t", Intent::Write),
        (2, "SELECT 1", Intent::Stateful),
    ] {
        let requests = [
            StreamRequest::StoreSql {
                sql_id,
                sql: sql.into(),
            },
            StreamRequest::Sequence(SqlSource {
                sql: None,
                sql_id: Some(1),
            }),
            StreamRequest::Close,
        ];
        assert_eq!(classify_requests(&requests), expected);
    }
}

#[test]
fn batch_that_always_ends_its_transaction_is_read_only() {
    for (step, expected) in [(2, Intent::ReadOnly), (1, Intent::Stateful)] {
        let mut batch = create_batch(&["BEGIN DEFERRED", "SELECT 1", "COMMIT", "ROLLBACK"]);
        batch.steps[3].condition = Some(BatchCond::Not {
            cond: Box::new(BatchCond::Ok { step }),
        });
        assert_eq!(
            classify_requests(&[StreamRequest::Batch { batch }]),
            expected
        );
    }
}
