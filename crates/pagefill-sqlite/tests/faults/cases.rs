//! The known kinds of damage, and the rules that prevent them.

use std::sync::Arc;
use std::time::Duration;

use pagefill_sql::FileRecovery;
use parking_lot::Mutex;

use crate::corpus::{OTHER_STATEMENTS, PLAIN_STATEMENTS, PROBES};
use crate::injection::{Event, FailingPacer, Failure, inject_failure};
use crate::search::{History, fail_each_event};
use crate::{Answer, get_answer, run_on_tenant};

const HOUR: Duration = Duration::from_secs(3600);

fn list_codes(answers: &[Answer]) -> Vec<&str> {
    let errors = answers.iter().map(|answer| answer.as_ref().err());
    Vec::from_iter(errors.map(|error| error.map_or("OK", |error| error.split(':').next().unwrap())))
}

/// Ends `sql` at each of its reads: by the budget of an inline run, and by a failed fetch.
async fn fail_each_read(history: History, sql: &'static str) {
    run_on_tenant(move |tenant| {
        fail_each_event(&tenant, Failure::InlineAbort(Event::Read), history, sql);
        assert!(fail_each_event(&tenant, Failure::Once(Event::Read), history, sql) > 2);
    })
    .await
}

/// Bugs 285 and 288.
#[tokio::test(flavor = "multi_thread")]
async fn failed_drop_column_leaves_no_dirty_page() {
    fail_each_read(History::Used, "ALTER TABLE users DROP COLUMN fax").await;
}

/// Bug 286.
#[tokio::test(flavor = "multi_thread")]
async fn failed_add_column_leaves_no_uncommitted_schema() {
    fail_each_read(History::Used, "ALTER TABLE users ADD COLUMN age").await;
}

/// Bug 289.
#[tokio::test(flavor = "multi_thread")]
async fn failed_first_use_leaves_no_uninitialized_rtree() {
    fail_each_read(History::Unused, "SELECT * FROM places WHERE id = 7").await;
}

/// Bug 291.
#[tokio::test(flavor = "multi_thread")]
async fn failed_search_leaves_no_default_full_text_settings() {
    let sql = "SELECT rowid FROM documents ('word') ORDER BY rank";
    fail_each_read(History::Used, sql).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn abortable_run_ends_before_any_statement_that_is_not_plain() {
    run_on_tenant(|tenant| {
        let statements = PLAIN_STATEMENTS.iter().chain(OTHER_STATEMENTS);
        for (sql, is_inline) in statements.flat_map(|sql| [(*sql, false), (*sql, true)]) {
            tenant.restore_state();
            // An inline run also ends at a page that is only on the disk, and at the first allocation
            // of the page cache. VACUUM puts every page in memory, and the probe makes that allocation.
            tenant.run_stream(&["VACUUM"]);
            let mut connection = tenant.connect();
            tenant.execute(&mut connection, &PROBES[..1]);
            match is_inline {
                true => connection.allow_inline_run(HOUR),
                false => connection.allow_abort(),
            }
            let is_discarded = tenant.execute(&mut connection, &[sql]).is_discarded;
            let is_plain = PLAIN_STATEMENTS.contains(&sql) || sql.contains("foreign_keys");
            // An ephemeral table allocates a page cache of its own.
            let has_ephemeral_table = sql.contains("ORDER BY") || sql.contains("RETURNING");
            let expected = !is_plain || (is_inline && has_ephemeral_table);
            assert_eq!(is_discarded, expected, "is_inline={is_inline}: {sql}");
            tenant.database.release_connection(connection);
            assert!(tenant.has_idle_connection(), "{sql}");
        }
    })
    .await
}

/// Bug 293.
#[tokio::test(flavor = "multi_thread")]
async fn inline_run_commits_only_in_its_last_statement() {
    run_on_tenant(|tenant| {
        const WRITE: &str = "UPDATE users SET balance = balance + 1";
        for (statements, is_committed) in [
            (&[WRITE, "SELECT 1"][..], false),
            (
                &["SAVEPOINT a", "BEGIN", WRITE, "RELEASE a", "SELECT 1"],
                false,
            ),
            (&["BEGIN; SELECT missing", "ROLLBACK", WRITE, WRITE], false),
            (&["SELECT 1", WRITE], true),
            (&["BEGIN", WRITE, "SELECT 1", "COMMIT", "ROLLBACK"], true),
        ] {
            let mut connection = tenant.connect();
            // Its pages are then in memory.
            tenant.execute(&mut connection, &[WRITE]);
            connection.allow_inline_run(HOUR);
            let execution = tenant.execute(&mut connection, statements);
            let outcome = (execution.changes.len(), execution.is_discarded);
            assert_eq!(
                outcome,
                (is_committed.into(), !is_committed),
                "{statements:?}"
            );
        }
    })
    .await
}

/// Bug 290.
#[tokio::test(flavor = "multi_thread")]
async fn no_statement_starts_after_a_stop() {
    run_on_tenant(|tenant| {
        let mut connection = tenant.connect();
        connection.set_pacer(Arc::new(FailingPacer));
        let endless = "WITH RECURSIVE ones AS (SELECT 1 UNION ALL SELECT 1 FROM ones) SELECT count(*) FROM ones";
        let statements = [endless, "SELECT 1", "BEGIN", PROBES[2]];
        let run = || tenant.list_answers(&mut connection, &statements);
        let (answers, _) = inject_failure(Failure::Once(Event::Progress), 0, run);
        assert_eq!(list_codes(&answers), ["SQLITE_INTERRUPT"; 4]);
        assert!(connection.session.reset());
    })
    .await
}

/// Bug 287.
#[tokio::test(flavor = "multi_thread")]
async fn failed_schema_change_keeps_its_transaction_and_leaves_no_schema() {
    run_on_tenant(|tenant| {
        // The view fails the DROP COLUMN only after SQLite has parsed the new schema.
        tenant.run_stream(&["CREATE VIEW faxes AS SELECT fax FROM users"]);
        for (index, end) in ["COMMIT", "ROLLBACK", "ROLLBACK TO a; COMMIT"]
            .iter()
            .enumerate()
        {
            let mut connection = tenant.connect();
            let statements = [
                "CREATE TEMP TABLE notes (id)",
                "BEGIN; INSERT INTO documents VALUES ('pending', ''); SAVEPOINT a",
                "ALTER TABLE users ADD COLUMN email",
                "ALTER TABLE users DROP COLUMN fax",
                "INSERT INTO notes SELECT fax FROM users, documents ('pending')",
                &format!("ALTER TABLE tags ADD COLUMN extra{index}"),
                "ALTER TABLE users DROP COLUMN fax",
                "SELECT * FROM tags",
                end,
            ];
            let answers = tenant.list_answers(&mut connection, &statements);
            let (ok, error) = ("OK", "SQLITE_ERROR");
            assert_eq!(
                list_codes(&answers),
                [ok, ok, error, error, ok, ok, error, ok, ok]
            );
            // Each version that the connection has seen uncommitted is taken in turn.
            for other in ["a", "b"] {
                let reads = [PROBES[0], "SELECT * FROM pragma_table_info('tags')"];
                let expected = tenant.create_pool().run_stream(&reads);
                tenant.run_stream(&[&format!("CREATE TABLE {other}{index} (id)")]);
                assert_eq!(
                    tenant.list_answers(&mut connection, &reads),
                    expected,
                    "{end}"
                );
            }
        }
        tenant.run_stream(&["BEGIN", "ALTER TABLE users DROP COLUMN fax", "COMMIT"]);
        assert!(!tenant.has_idle_connection());
        let answers = tenant.run_stream(&["PRAGMA integrity_check"]);
        assert!(
            answers[0].as_ref().unwrap().contains("\"ok\""),
            "{answers:?}"
        );
    })
    .await
}

/// Bug 441.
#[tokio::test(flavor = "multi_thread")]
async fn undone_nested_schema_change_retires_the_connection() {
    run_on_tenant(|tenant| {
        const MERGE: &str = "INSERT INTO letters (letters) VALUES ('merge=8,2')";
        const FAILING_MERGE: &str = "INSERT INTO letters (letters) VALUES ('merge=8,2'), ('bad')";
        for (statements, is_reused) in [
            (&["BEGIN", FAILING_MERGE, "COMMIT"][..], false),
            (&[FAILING_MERGE], false),
            (&["BEGIN", MERGE, "ROLLBACK"], false),
            (&["SAVEPOINT a", MERGE, "ROLLBACK TO a; RELEASE a"], false),
            (&["BEGIN", MERGE], false),
            (&[MERGE], true),
            // Connecting a virtual table is no schema change.
            (&["BEGIN", "DELETE FROM letters", "ROLLBACK"], true),
        ] {
            tenant.restore_state();
            tenant.run_stream(statements);
            assert_eq!(tenant.has_idle_connection(), is_reused, "{statements:?}");
        }
    })
    .await
}

/// Bug 442.
#[tokio::test(flavor = "multi_thread")]
async fn schema_reset_preserves_the_counters() {
    run_on_tenant(|tenant| {
        const COUNTERS: &str = "changes(), total_changes(), last_insert_rowid()";
        let (read, write) = (
            format!("SELECT {COUNTERS}"),
            format!("INSERT INTO users (fax, email, balance) VALUES ({COUNTERS}) RETURNING fax"),
        );
        for (sql, expected_sql) in [(&read, read.as_str()), (&write, "SELECT changes()")] {
            let answers = tenant.run_stream(&[
                "BEGIN; INSERT INTO pages VALUES ('pending')",
                "INSERT INTO users (email) VALUES ('a'), ('b'), ('c')",
                expected_sql,
                "ALTER TABLE users ADD COLUMN email",
                sql,
            ]);
            assert_eq!(
                list_codes(&answers),
                ["OK", "OK", "OK", "SQLITE_ERROR", "OK"]
            );
            // An answer ends with its statement's count of changes.
            let [expected_rows, rows] =
                [2, 4].map(|index| answers[index].as_ref().unwrap().rsplit_once(' ').unwrap().0);
            assert_eq!(rows, expected_rows, "{sql}");
        }
    })
    .await
}

/// Bug 295.
#[tokio::test(flavor = "multi_thread")]
async fn new_statistics_reach_every_connection() {
    run_on_tenant(|tenant| {
        let query = ["EXPLAIN QUERY PLAN SELECT * FROM users WHERE email = 'a'"];
        let (mut reader, mut writer) = (tenant.connect(), tenant.connect());
        let mut plans = tenant.list_answers(&mut reader, &query);
        for sql in [
            "UPDATE users SET email = 'a'; ANALYZE",
            "UPDATE users SET email = 'a' || id; BEGIN; ANALYZE; ROLLBACK; ANALYZE",
            "DELETE FROM sqlite_stat4; UPDATE sqlite_stat1 SET stat = '8 8' WHERE tbl = 'users'",
        ] {
            assert_eq!(
                list_codes(&tenant.list_answers(&mut writer, &[sql])),
                ["OK"]
            );
            let expected = tenant.create_pool().run_stream(&query);
            assert_ne!(std::mem::replace(&mut plans, expected), plans, "{sql}");
            assert_eq!(tenant.list_answers(&mut reader, &query), plans, "{sql}");
            assert_eq!(tenant.list_answers(&mut writer, &query), plans, "{sql}");
        }
    })
    .await
}

/// Stands for a session that has overlooked a fault.
struct NoRecovery;

impl FileRecovery for NoRecovery {
    fn abort_if_abortable(&mut self) {}

    fn is_aborted(&self) -> bool {
        false
    }

    fn discard_cached_pages(&mut self, _: bool) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn file_refuses_a_commit_after_a_failed_read_until_it_is_known_to_be_clean() {
    run_on_tenant(|tenant| {
        for is_recovered in [true, false] {
            let mut connection = tenant.connect();
            if !is_recovered {
                (connection.session).set_file_recovery(Arc::new(Mutex::new(NoRecovery)));
            }
            let read = || tenant.list_answers(&mut connection, &PROBES[..1]);
            let (answers, _) = inject_failure(Failure::Once(Event::Read), 1, read);
            assert_eq!(list_codes(&answers), ["SQLITE_IOERR"]);
            let execution =
                tenant.execute(&mut connection, &["UPDATE users SET balance = random()"]);
            assert_eq!(get_answer(&execution.results[0]).is_ok(), is_recovered);
            assert_eq!(execution.changes.len(), usize::from(is_recovered));
        }
    })
    .await
}
