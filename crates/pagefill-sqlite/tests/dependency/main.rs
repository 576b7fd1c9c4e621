//! A request depends on exactly the commits that it could tell were missing. None becomes durable here.

mod verification;
mod withdrawal;

use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use pagefill_hrana::{Stmt, StreamRequest};
use pagefill_sql::{Access, Limits};
use pagefill_sqlite::{
    Connection, Database, DatabaseOptions, FileError, Workload, WriteAccess, WriteAdmission,
    WriteStage,
};
use pagefill_storage::{Log, TenantBucket, import_database, run_blocking};
use pagefill_store::{Priority, Store};
use pagefill_volume::{Change, Volume};
use serde_json::Value;
use tempfile::TempDir;

const SCHEMA: &str = "
    PRAGMA page_size = 512;
    CREATE TABLE a (id INTEGER PRIMARY KEY, value);
    CREATE TABLE b (id INTEGER PRIMARY KEY, value);
    CREATE INDEX b_by_value ON b (value);
    CREATE VIRTUAL TABLE documents USING fts5 (body);
    WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 300)
    INSERT INTO a SELECT id, 100 FROM ids;
    INSERT INTO b SELECT * FROM a;";

struct Tenant {
    database: Arc<Database>,
    write_access: WriteAccess,
    /// `expect` takes a dependency on one of this many commits for none.
    durable_count: u64,
}

/// The results of a request, and its dependency as a number of commits since the import.
#[derive(Debug)]
struct Outcome {
    results: Value,
    dependency: u64,
    commit_count: usize,
}

impl Outcome {
    fn get_code(&self) -> &str {
        let results = self.results.as_array().unwrap().iter();
        let mut codes = results.filter_map(|result| result["error"]["code"].as_str());
        codes.next().unwrap_or("OK")
    }
}

impl Tenant {
    fn connect(&self) -> Connection {
        self.database.acquire_connection().unwrap()
    }

    fn execute(&self, connection: &mut Connection, script: &str) -> Outcome {
        self.execute_statements(connection, script.split(';'))
    }

    fn execute_statements<'a>(
        &self,
        connection: &mut Connection,
        statements: impl IntoIterator<Item = &'a str>,
    ) -> Outcome {
        let create_request = |sql| StreamRequest::Execute {
            stmt: Stmt::new(sql, Vec::new()),
        };
        let requests: Vec<_> = statements.into_iter().map(create_request).collect();
        let workload = Arc::new(Workload::new(
            requests,
            Default::default(),
            Default::default(),
        ));
        let write_access = Some(self.write_access.clone());
        let execution =
            (self.database).execute(connection, &workload, Access::ReadWrite, write_access, None);
        let mut results = serde_json::to_value(execution.results).unwrap();
        for result in results.as_array_mut().unwrap() {
            result["response"]["result"]["last_insert_rowid"].take();
        }
        Outcome {
            results,
            dependency: execution.dependency_txid.get().saturating_sub(1),
            commit_count: execution.changes.len(),
        }
    }

    #[track_caller]
    fn expect(&self, connection: &mut Connection, script: &str, expected: (&str, u64)) {
        let outcome = self.execute(connection, script);
        let is_durable = outcome.dependency <= self.durable_count;
        let actual = (
            outcome.get_code(),
            if is_durable { 0 } else { outcome.dependency },
        );
        assert_eq!(actual, expected, "{script}: {outcome:?}");
    }
}

async fn run_on_tenant(test: impl FnOnce(Tenant) + Send + 'static) {
    run_with_limits(Limits::default(), test).await
}

async fn run_with_limits(limits: Limits, test: impl FnOnce(Tenant) + Send + 'static) {
    let (directory, store) = (TempDir::new().unwrap(), Store::new_in_memory());
    let (path, name) = (directory.path().join("source.db"), "app".parse().unwrap());
    let source = rusqlite::Connection::open(&path).unwrap();
    source
        .execute_batch(&format!("PRAGMA synchronous = OFF; {SCHEMA}"))
        .unwrap();
    import_database(&store, &name, &path, &|_, _| {})
        .await
        .unwrap();
    let log = Log::open(TenantBucket::new(&store, &name), Priority::Urgent)
        .await
        .unwrap();
    let volume = Volume::open(directory.path().join("volume"), log.into(), Arc::default());
    let volume = volume.await.unwrap();
    let options = DatabaseOptions {
        limits,
        max_transaction_bytes: 1 << 20,
        is_run_ahead_disabled: false,
        shared: Default::default(),
    };
    let tenant = Tenant {
        write_access: WriteAccess::new(&volume),
        durable_count: 0,
        database: Database::new(volume.clone(), options),
    };
    run_blocking(move || test(tenant)).await;
    volume.close(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dependency_is_the_newest_commit_that_a_request_has_used() {
    run_on_tenant(|tenant| {
        let connection = &mut tenant.connect();
        for (script, expected) in [
            ("UPDATE a SET value = 101 WHERE id = 1", ("OK", 1)),
            ("SELECT * FROM a WHERE id = 1", ("OK", 1)),
            // Again, when SQLite has the page in its cache.
            ("SELECT * FROM a WHERE id = 1", ("OK", 1)),
            ("SELECT * FROM b; SELECT * FROM a WHERE id = 300", ("OK", 0)),
            ("SELECT * FROM a WHERE id = 1 AND value = 100", ("OK", 1)),
            ("INSERT INTO a VALUES (1, 0)", ("SQLITE_CONSTRAINT", 1)),
            ("PRAGMA page_count; PRAGMA foreign_keys", ("OK", 0)),
            ("PRAGMA data_version", ("OK", 1)),
            ("INSERT INTO a VALUES (301, zeroblob(2000))", ("OK", 2)),
            ("SELECT * FROM b", ("OK", 0)),
            ("SELECT * FROM pragma_page_count", ("OK", 2)),
            ("SELECT * FROM pragma_page_count", ("OK", 2)),
            ("BEGIN IMMEDIATE; SELECT * FROM b", ("OK", 0)),
            ("DELETE FROM b WHERE id = 1", ("OK", 2)),
            ("ROLLBACK; BEGIN; SELECT * FROM a WHERE id = 1", ("OK", 2)),
            ("COMMIT", ("OK", 2)),
            ("SELECT * FROM b", ("OK", 0)),
            ("ALTER TABLE a RENAME TO c", ("OK", 3)),
            ("EXPLAIN SELECT * FROM c", ("OK", 3)),
            ("SELECT * FROM a", ("SQLITE_ERROR", 3)),
        ] {
            tenant.expect(connection, script, expected);
        }
    })
    .await;
}

fn generate_statement(random: &mut fastrand::Rng, is_write: bool) -> String {
    let (table, id, value) = (
        ["a", "b"][random.usize(..2)],
        random.u32(..330),
        random.u32(95..105),
    );
    match (is_write, random.u32(..20)) {
        (true, 0) => format!("CREATE VIEW v{value} AS SELECT {id}"),
        (true, 1..4) => format!("INSERT INTO documents VALUES ('w{value}')"),
        (true, 4..7) => format!("DELETE FROM {table} WHERE id BETWEEN {id} AND {id} + 9"),
        (true, 7..10) => format!("REPLACE INTO {table} VALUES ({id}, zeroblob({id} * 4))"),
        (true, _) => format!("UPDATE {table} SET value = {value} WHERE id = {id}"),
        (false, 0) => format!("SELECT * FROM v{value}"),
        (false, 1) => "SELECT * FROM pragma_page_count, pragma_freelist_count".into(),
        (false, 2) => format!("SELECT count(*) FROM dbstat WHERE name = '{table}'"),
        (false, 3..6) => format!("SELECT rowid FROM documents('w{value}')"),
        (false, 6..9) => format!("SELECT count(*) FROM b WHERE value = {value}"),
        (false, _) => format!("SELECT * FROM {table} WHERE id = {id}"),
    }
}

/// Each commit leaves a transaction open on its state, which later answers for that state.
#[tokio::test(flavor = "multi_thread")]
async fn results_are_the_same_without_the_commits_after_their_dependency() {
    run_on_tenant(|tenant| {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut pool, mut states) = ([tenant.connect(), tenant.connect()], Vec::new());
        let (mut commit_count, mut independent_count) = (0, 0);
        for _ in 0..4000 {
            if states.len() == commit_count {
                states.push(tenant.connect());
                tenant.execute(
                    &mut states[commit_count],
                    "BEGIN READONLY; SELECT 1 FROM a LIMIT 1",
                );
            }
            let is_write = random.u32(..40) == 0;
            let sql = generate_statement(&mut random, is_write);
            let outcome = tenant.execute(&mut pool[random.usize(..2)], &sql);
            commit_count += outcome.commit_count;
            if !is_write {
                let dependency = outcome.dependency as usize;
                let expected = tenant.execute(&mut states[dependency], &sql);
                assert_eq!(outcome.results, expected.results, "{sql} at {dependency}");
                independent_count += usize::from(dependency < commit_count);
            }
        }
        assert!(
            commit_count > 50 && independent_count > 2000,
            "{independent_count}"
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stale_transaction_goes_on_only_if_its_results_still_hold() {
    run_on_tenant(|tenant| {
        let (first, second) = (&mut tenant.connect(), &mut tenant.connect());
        let begin = "BEGIN; SAVEPOINT s; SELECT value FROM a WHERE id = 1";
        // The other commit changes another row of the same page.
        tenant.expect(first, begin, ("OK", 0));
        tenant.expect(second, "UPDATE a SET value = 101 WHERE id = 2", ("OK", 1));
        tenant.expect(first, "UPDATE a SET value = 102 WHERE id = 1", ("OK", 1));
        tenant.expect(first, "RELEASE s; COMMIT", ("OK", 2));

        tenant.expect(first, begin, ("OK", 2));
        tenant.expect(second, "UPDATE b SET value = 101 WHERE id = 2", ("OK", 3));
        tenant.expect(first, "UPDATE a SET value = 103 WHERE id = 1", ("OK", 2));
        tenant.expect(first, "COMMIT", ("OK", 4));

        tenant.expect(first, begin, ("OK", 4));
        tenant.expect(second, "UPDATE a SET value = 104 WHERE id = 1", ("OK", 5));
        tenant.expect(
            first,
            "UPDATE a SET value = 105 WHERE id = 1",
            ("SQLITE_BUSY", 5),
        );
        assert!(!first.holds_write_lock());
        assert_eq!(
            tenant.execute(first, "DELETE FROM a").get_code(),
            "TRANSACTION_ABORTED"
        );
        tenant.execute(first, "ROLLBACK");

        // A row that appears in an empty result is a conflict too.
        tenant.execute(first, "BEGIN; SELECT * FROM a WHERE id = 301");
        tenant.execute(second, "INSERT INTO a VALUES (301, 0)");
        tenant.expect(first, "DELETE FROM b", ("SQLITE_BUSY", 6));
        let outcome = tenant.execute(second, "SELECT group_concat(value) FROM a WHERE id < 3");
        assert_eq!(
            outcome.results[0]["response"]["result"]["rows"][0][0]["value"],
            "104,101"
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_of_one_request_share_the_transaction_size_limit() {
    run_on_tenant(|tenant| {
        let (connection, insert) = (
            &mut tenant.connect(),
            "INSERT INTO a (value) VALUES (zeroblob(400000))",
        );
        let outcome = tenant.execute(connection, &[insert; 3].join(";"));
        assert_eq!(
            (outcome.get_code(), outcome.commit_count),
            ("SQLITE_FULL", 2)
        );
        assert_eq!(tenant.execute(connection, insert).get_code(), "OK");
    })
    .await;
}

/// Has a quota of 1 byte from its first commit on.
#[derive(Default)]
struct LateQuota(OnceLock<u64>);

impl WriteAdmission for LateQuota {
    fn admit_write(&self, stage: WriteStage) -> Result<(), FileError> {
        if stage == WriteStage::Commit {
            self.0.get_or_init(|| 1);
        }
        Ok(())
    }

    fn get_size_quota(&self) -> Option<u64> {
        self.0.get().copied()
    }

    fn submit_overdue_changes(&self, _: Vec<Arc<Change>>) {
        unreachable!("no statement is overdue");
    }
}

#[tokio::test]
async fn quota_that_is_set_during_a_request_applies_to_its_later_writes() {
    run_on_tenant(|mut tenant| {
        tenant.write_access = (tenant.write_access).with_admission(Arc::new(LateQuota::default()));
        let insert = "INSERT INTO a (value) VALUES (zeroblob(2000))";
        let outcome = tenant.execute(&mut tenant.connect(), &[insert; 2].join(";"));
        assert_eq!(
            (outcome.commit_count, outcome.get_code()),
            (1, "SQLITE_FULL")
        );
    })
    .await;
}

#[tokio::test]
async fn data_version_is_the_same_on_every_connection_and_follows_commits() {
    run_on_tenant(|tenant| {
        let get_version = || {
            tenant
                .execute(&mut tenant.connect(), "PRAGMA data_version")
                .results
        };
        let version = get_version();
        assert_eq!(get_version(), version);
        tenant.execute(&mut tenant.connect(), "DELETE FROM a");
        assert_ne!(get_version(), version);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_and_ineffective_statements_conflict_only_if_their_results_change() {
    run_on_tenant(|tenant| {
        let (connection, other) = (&mut tenant.connect(), &mut tenant.connect());
        let unrelated = "UPDATE b SET value = value + 1 WHERE id = 1";
        let overflow = "SELECT abs(value - 100 - 9223372036854775807 - 1) FROM a WHERE id = 2";
        for (statement, other_script, expected_code) in [
            ("SELECT json('{')", unrelated, "OK"),
            ("CREATE TABLE IF NOT EXISTS a (id)", unrelated, "OK"),
            ("CREATE TEMP TABLE scratch (id)", unrelated, "OK"),
            ("INSERT INTO missing VALUES (1)", unrelated, "OK"),
            (overflow, unrelated, "OK"),
            (
                overflow,
                "UPDATE a SET value = 101 WHERE id = 2",
                "SQLITE_BUSY",
            ),
            (
                "DELETE FROM missing",
                "CREATE TABLE missing (id)",
                "SQLITE_BUSY",
            ),
        ] {
            let script = format!("BEGIN; SELECT * FROM a WHERE id = 1; {statement}");
            tenant.execute(connection, &script);
            assert_eq!(tenant.execute(other, other_script).commit_count, 1);
            let outcome = tenant.execute(connection, "DELETE FROM a WHERE id = 300");
            assert_eq!(outcome.get_code(), expected_code, "{statement}");
            assert_eq!(tenant.execute(connection, "ROLLBACK").get_code(), "OK");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_that_resists_its_timeout_loses_the_write_lock_and_its_transaction() {
    let limits = Limits {
        statement_timeout: Duration::from_secs(1),
        ..Limits::default()
    };
    let runtime = tokio::runtime::Handle::current();
    run_with_limits(limits, move |tenant| {
        let (stuck, other) = (&mut tenant.connect(), &mut tenant.connect());
        let ((start_sender, started), (end_sender, end)) = (mpsc::channel(), mpsc::channel::<()>());
        // This stands for a built-in function that neither allocates nor calls back.
        stuck.session.set_data_version_source(Box::new(move || {
            start_sender.send(()).unwrap();
            end.recv().map_or(0, |()| 1)
        }));
        let outcome = std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                let _runtime = runtime.enter();
                let script = "BEGIN; DELETE FROM b WHERE id = 1; PRAGMA data_version; COMMIT";
                tenant.execute(stuck, script)
            });
            started.recv().unwrap();
            std::thread::sleep(Duration::from_millis(2100));
            let other_outcome = tenant.execute(other, "DELETE FROM b WHERE id = 2");
            drop(end_sender);
            assert_eq!(
                (other_outcome.get_code(), other_outcome.commit_count),
                ("OK", 1)
            );
            thread.join().unwrap()
        });
        assert_eq!(
            (outcome.get_code(), outcome.commit_count),
            ("SQLITE_INTERRUPT", 0)
        );
        assert_eq!(outcome.results[3]["error"]["code"], "TRANSACTION_ABORTED");
        let outcome = tenant.execute(stuck, "ROLLBACK; SELECT id FROM b WHERE id < 3");
        let rows = &outcome.results[1]["response"]["result"]["rows"];
        assert_eq!(
            *rows,
            serde_json::json!([[{"type": "integer", "value": "1"}]])
        );
    })
    .await;
}

/// Records how many commits an overdue request has submitted. A second submission panics.
#[derive(Default)]
struct OverdueCommitCount(OnceLock<usize>);

impl WriteAdmission for OverdueCommitCount {
    fn admit_write(&self, _: WriteStage) -> Result<(), FileError> {
        Ok(())
    }

    fn get_size_quota(&self) -> Option<u64> {
        None
    }

    fn submit_overdue_changes(&self, changes: Vec<Arc<Change>>) {
        self.0.set(changes.len()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_before_an_overdue_statement_are_submitted_once() {
    let limits = Limits {
        statement_timeout: Duration::from_secs(1),
        ..Limits::default()
    };
    let runtime = tokio::runtime::Handle::current();
    run_with_limits(limits, move |mut tenant| {
        let submitted_count = Arc::new(OverdueCommitCount::default());
        tenant.write_access = tenant.write_access.with_admission(submitted_count.clone());
        let (stuck, other) = (&mut tenant.connect(), &mut tenant.connect());
        let ((start_sender, started), (end_sender, end)) = (mpsc::channel(), mpsc::channel::<()>());
        stuck.session.set_data_version_source(Box::new(move || {
            start_sender.send(()).unwrap();
            end.recv().map_or(0, |()| 1)
        }));
        let (stuck_outcome, other_outcome) = std::thread::scope(|scope| {
            let thread = scope.spawn(|| {
                let _runtime = runtime.enter();
                tenant.execute(stuck, "DELETE FROM b WHERE id = 1; PRAGMA data_version")
            });
            started.recv().unwrap();
            std::thread::sleep(Duration::from_millis(2100));
            let other_outcome = tenant.execute(other, "DELETE FROM b WHERE id = 2");
            drop(end_sender);
            (thread.join().unwrap(), other_outcome)
        });
        assert_eq!(submitted_count.0.get(), Some(&1));
        assert_eq!(stuck_outcome.results[0]["type"], "ok");
        assert_eq!(
            (stuck_outcome.commit_count, other_outcome.commit_count),
            (0, 1)
        );
        let outcome = tenant.execute(other, "SELECT min(id) FROM b");
        assert_eq!(
            outcome.results[0]["response"]["result"]["rows"][0][0]["value"],
            "3"
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statement_without_a_main_table_follows_the_schema_and_fixes_no_snapshot() {
    run_on_tenant(|tenant| {
        let (connection, other) = (&mut tenant.connect(), &mut tenant.connect());
        for (rate, statements) in [
            "SELECT hex(randomblob(16))",
            "CREATE TEMP TABLE scratch (id); INSERT INTO scratch VALUES (1)",
            "INSERT INTO scratch VALUES (2)",
        ]
        .into_iter()
        .enumerate()
        {
            let view = "DROP VIEW IF EXISTS v; CREATE VIEW v AS WITH r (rate) AS";
            tenant.execute(other, &format!("{view} (VALUES ({rate})) SELECT * FROM r"));
            let begin = if rate == 1 { "" } else { "BEGIN;" };
            let outcome = tenant.execute(connection, &format!("{begin} SELECT * FROM v"));
            let result = outcome.results.as_array().unwrap().last().unwrap();
            assert_eq!(
                result["response"]["result"]["rows"][0][0]["value"],
                rate.to_string()
            );
            tenant.execute(connection, &format!("BEGIN; {statements}"));
            let outcome = tenant.execute(other, "UPDATE b SET value = value + 1 WHERE id = 1");
            assert_eq!(outcome.commit_count, 1);
            let outcome = tenant.execute(connection, "UPDATE a SET value = value + 1; COMMIT");
            assert_eq!(outcome.get_code(), "OK", "{statements}");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn temporary_writes_conflict_only_if_their_results_change() {
    run_on_tenant(|tenant| {
        let (unrelated, related) = (
            "UPDATE b SET value = value + 1 WHERE id = 1",
            "UPDATE a SET value = value + 1 WHERE id = 1",
        );
        let begin = "CREATE TEMP TABLE scratch (value); INSERT INTO scratch VALUES (0); BEGIN;
                     INSERT INTO scratch SELECT value FROM a WHERE id < 3";
        let summary = "SELECT (SELECT count(*) FROM scratch), total_changes(), last_insert_rowid()";
        for (statement, other_script, expected_code) in [
            ("SELECT changes(), total_changes()", unrelated, "OK"),
            ("SELECT * FROM scratch", unrelated, "OK"),
            ("SELECT * FROM scratch", related, "SQLITE_BUSY"),
            (
                "DELETE FROM scratch WHERE value = 101",
                related,
                "SQLITE_BUSY",
            ),
            ("PRAGMA case_sensitive_like = ON", unrelated, "SQLITE_BUSY"),
        ] {
            let connection = &mut tenant.connect();
            tenant.execute(connection, &format!("{begin}; {statement}"));
            let expected = tenant.execute(connection, summary).results;
            tenant.execute(&mut tenant.connect(), other_script);
            let outcome = tenant.execute(connection, "DELETE FROM a WHERE id = 0");
            assert_eq!(outcome.get_code(), expected_code, "{statement}");
            if expected_code == "OK" {
                assert_eq!(tenant.execute(connection, summary).results, expected);
            }
            assert_eq!(tenant.execute(connection, "ROLLBACK").get_code(), "OK");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_is_not_repeated_under_a_later_setting() {
    run_on_tenant(|tenant| {
        let read = "SELECT count(*) FROM account WHERE name LIKE 'ann'";
        let setting = "PRAGMA case_sensitive_like = ON";
        tenant.execute(&mut tenant.connect(), "CREATE TABLE account (name)");
        for (statements, other_name, expected_code) in [
            ([read, setting], "Ann", "SQLITE_BUSY"),
            ([setting, read], "Ann", "OK"),
            ([read, "PRAGMA defer_foreign_keys = ON"], "Bob", "OK"),
        ] {
            let connection = &mut tenant.connect();
            tenant.execute(connection, "DELETE FROM account");
            tenant.execute(connection, &format!("BEGIN; {}", statements.join("; ")));
            let other_script = format!("INSERT INTO account VALUES ('{other_name}')");
            tenant.execute(&mut tenant.connect(), &other_script);
            let outcome = tenant.execute(connection, "INSERT INTO account VALUES ('ann')");
            assert_eq!(outcome.get_code(), expected_code, "{statements:?}");
            assert_eq!(tenant.execute(connection, "ROLLBACK").get_code(), "OK");
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_has_the_schema_that_the_transaction_has_used() {
    run_on_tenant(|tenant| {
        let connection = &mut tenant.connect();
        let set_rate = |rate: usize| {
            let script = format!(
                "BEGIN; DROP VIEW IF EXISTS v; UPDATE a SET value = {rate};
                 CREATE VIEW v AS WITH r (rate) AS (VALUES ({rate})) SELECT * FROM r; COMMIT"
            );
            assert_eq!(
                tenant.execute(&mut tenant.connect(), &script).get_code(),
                "OK"
            );
        };
        let query_rate = |connection: &mut Connection, script: &str| -> usize {
            let outcome = tenant.execute(connection, script);
            let result = outcome.results.as_array().unwrap().last().unwrap();
            let value = result["response"]["result"]["rows"][0][0]["value"].as_str();
            value.expect(script).parse().unwrap()
        };
        let read_table = "SELECT value FROM a WHERE id = 1";
        set_rate(0);
        for (rate, (script, expected_code, end)) in [
            (read_table, "OK", "COMMIT"),
            ("SELECT * FROM v", "OK", "COMMIT"),
            ("SELECT * FROM v; SELECT value FROM a", "OK", "ROLLBACK"),
            ("DELETE FROM b", "SQLITE_BUSY", "ROLLBACK"),
        ]
        .into_iter()
        .enumerate()
        {
            assert_eq!(query_rate(connection, "BEGIN; SELECT * FROM v"), rate);
            set_rate(rate + 1);
            match expected_code {
                "OK" => assert_eq!(query_rate(connection, script), rate, "{script}"),
                _ => assert_eq!(tenant.execute(connection, script).get_code(), expected_code),
            }
            assert_eq!(
                query_rate(connection, &format!("{end}; {read_table}")),
                rate + 1
            );
        }

        // A result that the new schema leaves the same is no conflict.
        tenant.execute(connection, "BEGIN; SELECT 1 FROM v");
        set_rate(5);
        assert_eq!(
            tenant
                .execute(connection, "DELETE FROM b; COMMIT")
                .commit_count,
            1
        );

        tenant.execute(connection, "BEGIN; SELECT * FROM v");
        set_rate(6);
        assert!(connection.session.reset());
        assert_eq!(query_rate(connection, read_table), 6);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn query_that_names_no_table_pins_no_schema() {
    run_on_tenant(|tenant| {
        let (connection, other) = (&mut tenant.connect(), &mut tenant.connect());
        for (column, statement) in [
            ("x", "UPDATE a SET x = 1"),
            ("y", "INSERT INTO a (y) VALUES (1)"),
            ("z", "SELECT z FROM a"),
        ] {
            tenant.execute(connection, "BEGIN; SELECT 1");
            let describe = StreamRequest::Describe("SELECT 2".into());
            connection.session.execute(&[describe], Access::ReadWrite);
            tenant.execute(other, &format!("ALTER TABLE a ADD COLUMN {column}"));
            let outcome = tenant.execute(connection, &format!("{statement}; COMMIT"));
            assert_eq!(outcome.get_code(), "OK", "{outcome:?}");
        }

        // IN can name a view without FROM.
        let view = "CREATE VIEW v AS VALUES (1)";
        tenant.execute(other, view);
        let expected = tenant.execute(connection, "BEGIN; SELECT 1 IN v").results[1].take();
        tenant.execute(other, "DROP VIEW v");
        assert_eq!(
            tenant.execute(connection, "SELECT 1 IN v").results[0],
            expected
        );
        assert_eq!(expected["type"], "ok");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn foreign_keys_that_are_deferred_before_begin_stay_so_for_one_transaction() {
    run_on_tenant(|tenant| {
        let other = &mut tenant.connect();
        tenant.execute(other, "CREATE TABLE child (id REFERENCES a)");
        // The first connection must check its schema, and the second must repeat its reads.
        for (prefix, other_script) in [
            ("", "SELECT 1"),
            ("SELECT * FROM child;", "UPDATE b SET value = 1"),
        ] {
            let connection = &mut tenant.connect();
            let script =
                format!("{prefix} PRAGMA defer_foreign_keys = ON; BEGIN; SELECT * FROM child");
            assert_eq!(tenant.execute(connection, &script).get_code(), "OK");
            tenant.execute(other, other_script);
            for (script, expected_code) in [
                ("INSERT INTO child VALUES (0)", "OK"),
                ("COMMIT", "SQLITE_CONSTRAINT"),
                ("DELETE FROM child; COMMIT; BEGIN", "OK"),
                (
                    "INSERT INTO child VALUES (0); ROLLBACK",
                    "SQLITE_CONSTRAINT",
                ),
            ] {
                let outcome = tenant.execute(connection, script);
                assert_eq!(
                    outcome.get_code(),
                    expected_code,
                    "{other_script}: {script}"
                );
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn setting_the_change_count_has_no_other_effect() {
    const DEFER: &str = "PRAGMA defer_foreign_keys = ON";
    for (prefix, script) in [
        (DEFER, "DROP TABLE node"),
        (DEFER, "REPLACE INTO node VALUES (1, NULL, changes())"),
        ("PRAGMA query_only = ON", "DROP TABLE IF EXISTS absent"),
        (
            "BEGIN; DROP TABLE IF EXISTS absent; PRAGMA defer_foreign_keys = ON",
            "INSERT INTO node (id) VALUES (3); COMMIT",
        ),
    ] {
        run_on_tenant(move |tenant| {
            let (other, connection) = (&mut tenant.connect(), &mut tenant.connect());
            let setup = "PRAGMA foreign_keys = ON;
                CREATE TABLE node (id INTEGER PRIMARY KEY, parent REFERENCES node ON DELETE RESTRICT, value);
                INSERT INTO node (id, parent) VALUES (1, NULL), (2, 1)";
            assert_eq!(tenant.execute(other, setup).get_code(), "OK");
            (connection.session).set_counters(other.session.get_counters());
            assert_eq!(tenant.execute(connection, prefix).get_code(), "OK");
            tenant.execute(other, "UPDATE b SET value = 1");
            assert_eq!(tenant.execute(connection, script).get_code(), "OK", "{script}");
        })
        .await;
    }
}

/// Calls its function on another thread whenever a write transaction begins.
struct BeginHook<F>(F);

impl<F: Fn() + Send + Sync> WriteAdmission for BeginHook<F> {
    fn admit_write(&self, stage: WriteStage) -> Result<(), FileError> {
        if stage == WriteStage::Begin {
            let runtime = tokio::runtime::Handle::current();
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    let _guard = runtime.enter();
                    self.0()
                });
            });
        }
        Ok(())
    }

    fn get_size_quota(&self) -> Option<u64> {
        None
    }

    fn submit_overdue_changes(&self, _: Vec<Arc<Change>>) {
        unreachable!("no statement is overdue");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn schema_change_is_invisible_until_its_request_ends() {
    run_on_tenant(|tenant| {
        const QUERY: &str = "SELECT * FROM b WHERE id = 1";
        let (tenant, (sender, receiver)) = (Arc::new(tenant), mpsc::channel());
        let reader = Arc::new(std::sync::Mutex::new(tenant.connect()));
        let initial = tenant.execute(&mut reader.lock().unwrap(), QUERY);
        let hook = BeginHook({
            let (tenant, reader) = (tenant.clone(), reader.clone());
            move || {
                for connection in [&mut reader.lock().unwrap(), &mut tenant.connect()] {
                    sender.send(tenant.execute(connection, QUERY)).unwrap();
                }
            }
        });
        let writer = Tenant {
            durable_count: 0,
            database: tenant.database.clone(),
            write_access: tenant.write_access.with_admission(Arc::new(hook)),
        };
        let script = "UPDATE a SET value = 1; ALTER TABLE b ADD c; UPDATE b SET c = 1, value = 1;
            ALTER TABLE b ADD d; UPDATE b SET d = c";
        writer.expect(&mut tenant.connect(), script, ("OK", 5));
        let outcomes: Vec<_> = receiver.try_iter().collect();
        assert_eq!(outcomes.len(), 10);
        for outcome in outcomes {
            assert_eq!(
                (outcome.dependency, &outcome.results),
                (0, &initial.results)
            );
        }
        tenant.expect(&mut reader.lock().unwrap(), "SELECT d FROM b", ("OK", 5));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_read_depends_on_the_commits_of_a_running_request() {
    run_on_tenant(|tenant| {
        const READS: &str = "SELECT sum(value) FROM a; PRAGMA page_count; PRAGMA data_version";
        let (tenant, (sender, receiver)) = (Arc::new(tenant), mpsc::channel());
        tenant.expect(&mut tenant.connect(), "UPDATE a SET value = 2", ("OK", 1));
        let initial = tenant.execute(&mut tenant.connect(), READS);
        let hook = BeginHook({
            let tenant = tenant.clone();
            move || (sender.send(tenant.execute(&mut tenant.connect(), READS))).unwrap()
        });
        let writer = Tenant {
            durable_count: 0,
            database: tenant.database.clone(),
            write_access: tenant.write_access.with_admission(Arc::new(hook)),
        };
        let script = "UPDATE a SET value = 3; INSERT INTO b (value) VALUES (zeroblob(10000));
            ALTER TABLE b ADD c; UPDATE b SET c = 1";
        writer.expect(&mut tenant.connect(), script, ("OK", 5));
        let outcomes: Vec<_> = receiver.try_iter().collect();
        assert_eq!(outcomes.len(), 4);
        for outcome in outcomes {
            assert_eq!(
                (outcome.dependency, &outcome.results),
                (1, &initial.results)
            );
        }
        tenant.expect(&mut tenant.connect(), READS, ("OK", 5));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn read_after_an_aborted_inline_run_depends_on_the_cached_commit() {
    run_on_tenant(|tenant| {
        let (connection, sql) = (&mut tenant.connect(), "SELECT * FROM a WHERE id = 1");
        tenant.expect(
            connection,
            "UPDATE a SET value = 101 WHERE id = 1",
            ("OK", 1),
        );
        // Twice, so that the statement is cached and the first check of the budget is in the VFS.
        tenant.expect(connection, sql, ("OK", 1));
        tenant.expect(connection, sql, ("OK", 1));
        connection.allow_inline_run(Duration::ZERO);
        assert_ne!(tenant.execute(connection, sql).get_code(), "OK");
        tenant.expect(connection, sql, ("OK", 1));
    })
    .await;
}
