//! An open transaction depends on no commit while its results are the same on the durable state.

use std::sync::Arc;

use pagefill_format::Txid;
use pagefill_sqlite::{FileError, WriteAdmission, WriteStage};
use pagefill_volume::Change;

use super::{Tenant, generate_statement, run_on_tenant};

const ORM_SCHEMA: &str = "
    CREATE TABLE account (id INTEGER PRIMARY KEY, name UNIQUE, balance DEFAULT 0 CHECK (balance >= 0));
    CREATE TABLE entry (id INTEGER PRIMARY KEY AUTOINCREMENT, account_id REFERENCES account, amount);
    CREATE TABLE tag (name PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE token (name TEXT PRIMARY KEY);
    INSERT INTO account VALUES (1, 'a', 10), (2, 'b', 10), (3, 'c', 10), (4, 'd', 10)";
/// Changes the only page of each table.
const PREDECESSOR: &str = "
    BEGIN;
    UPDATE account SET balance = 20 WHERE id = 2;
    DELETE FROM account WHERE id = 3;
    INSERT INTO account (name) VALUES ('new');
    INSERT INTO entry (account_id, amount) VALUES (2, 10);
    INSERT INTO tag VALUES ('new');
    INSERT INTO token VALUES ('new');
    COMMIT";

struct DurableTxid(Txid);

impl WriteAdmission for DurableTxid {
    fn admit_write(&self, _: WriteStage) -> Result<(), FileError> {
        Ok(())
    }

    fn get_size_quota(&self) -> Option<u64> {
        None
    }

    fn get_durable_txid(&self) -> Option<Txid> {
        Some(self.0)
    }

    fn submit_overdue_changes(&self, _: Vec<Arc<Change>>) {
        unreachable!("no statement is overdue");
    }
}

impl Tenant {
    /// Declares the commits so far durable.
    fn mark_durable(&mut self) {
        let txid = DurableTxid(self.database.volume.get_head_txid());
        self.durable_count = txid.0.get() - 1;
        self.write_access = self.write_access.with_admission(Arc::new(txid));
    }

    /// Commits `PREDECESSOR` after the durable state, and returns it as a dependency.
    fn commit_predecessor(&mut self, extra_schema: Option<&str>) -> u64 {
        let connection = &mut self.connect();
        assert_eq!(self.execute(connection, ORM_SCHEMA).get_code(), "OK");
        if let Some(sql) = extra_schema {
            assert_eq!(self.execute_statements(connection, [sql]).get_code(), "OK");
        }
        self.mark_durable();
        let outcome = self.execute(connection, PREDECESSOR);
        assert_eq!((outcome.get_code(), outcome.commit_count), ("OK", 1));
        outcome.dependency
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn page_cache_outlasts_a_commit_that_is_durable_outside_the_bucket() {
    run_on_tenant(|mut tenant| {
        let (connection, read) = (&mut tenant.connect(), "SELECT * FROM b WHERE id = 1");
        let write = "UPDATE a SET value = value + 1 WHERE id = 1";
        tenant.expect(connection, write, ("OK", 1));
        tenant.mark_durable();
        // A request depends on every page in the cache that it inherits.
        assert_eq!(tenant.execute(connection, read).dependency, 1);
        tenant.expect(connection, write, ("OK", 2));
        assert_eq!(tenant.execute(connection, read).dependency, 0);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_on_other_rows_depends_on_its_predecessor_only_at_its_end() {
    run_on_tenant(|mut tenant| {
        let predecessor = tenant.commit_predecessor(None);
        let connection = &mut tenant.connect();
        for begin in ["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT first"] {
            for (script, expected_code) in [
                (begin, "OK"),
                ("SELECT * FROM account WHERE id = 1", "OK"),
                (
                    "UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING balance",
                    "OK",
                ),
                (
                    "INSERT INTO account (name) VALUES ('e') RETURNING id, name",
                    "OK",
                ),
                (
                    "INSERT INTO entry (account_id, amount) VALUES (6, 1), (1, -1) RETURNING id",
                    "OK",
                ),
                (
                    "SAVEPOINT inner; UPDATE entry SET amount = 2 WHERE id = 3; RELEASE inner",
                    "OK",
                ),
                (
                    r#"insert into "entry" ("id", "amount") values (null, -1) returning "id""#,
                    "OK",
                ),
                ("INSERT INTO entry DEFAULT VALUES", "OK"),
                (
                    "INSERT INTO account (id, name) VALUES (50, 'f'), (40, 'g')",
                    "OK",
                ),
                (
                    "INSERT INTO tag (name) VALUES ('e'); INSERT INTO token (name) VALUES ('e')",
                    "OK",
                ),
                (
                    "INSERT INTO account (name) VALUES ('h') ON CONFLICT DO UPDATE SET balance = 1",
                    "OK",
                ),
                (
                    "SELECT last_insert_rowid(), changes(), total_changes()",
                    "OK",
                ),
                (
                    "INSERT INTO account (name) VALUES ('a')",
                    "SQLITE_CONSTRAINT",
                ),
                (
                    "UPDATE account SET balance = -1 WHERE id = 1",
                    "SQLITE_CONSTRAINT",
                ),
            ] {
                tenant.expect(connection, script, (expected_code, 0));
            }
            tenant.expect(connection, "ROLLBACK", ("OK", predecessor));
        }
        tenant.expect(
            connection,
            "BEGIN; SELECT * FROM account WHERE id = 1",
            ("OK", 0),
        );
        tenant.expect(connection, "COMMIT; BEGIN", ("OK", predecessor));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn result_that_shows_the_predecessor_depends_on_it() {
    run_on_tenant(|mut tenant| {
        let trigger = "CREATE TRIGGER audit AFTER UPDATE OF name ON account \
                       BEGIN INSERT INTO entry (amount) SELECT balance FROM account WHERE balance = 20; END";
        let predecessor = tenant.commit_predecessor(Some(trigger));
        for script in [
            "SELECT balance FROM account WHERE id = 2",
            "SELECT * FROM account WHERE id = 3",
            "SELECT max(id) FROM account",
            "UPDATE account SET balance = balance + 1 WHERE id = 2 RETURNING balance",
            "UPDATE account SET balance = balance + 1 WHERE id = 2; SELECT balance FROM account WHERE id = 2",
            "UPDATE account SET balance = 1 WHERE id = 3",
            "DELETE FROM account WHERE name = 'new'",
            // Only the counters show what the trigger has done.
            "UPDATE account SET name = 'z' WHERE id = 1",
            // Each of these fails in one state only.
            "UPDATE account SET balance = balance - 15 WHERE id = 2",
            "INSERT INTO account (name) VALUES ('new')",
            "INSERT INTO account (name) VALUES ('c')",
            "INSERT INTO account (id, name) VALUES (3, 'x'), (9, 'y')",
            "INSERT INTO entry (account_id) VALUES (5)",
            "INSERT INTO entry (account_id) VALUES (3)",
            "INSERT OR IGNORE INTO tag (name) VALUES ('new')",
            "INSERT INTO token (name) VALUES ('new') ON CONFLICT DO UPDATE SET name = 'new'",
            // These compute a rowid, or a value that equals the generated one.
            "INSERT INTO entry (id) VALUES ((SELECT balance FROM account WHERE id = 2)) RETURNING id",
            "INSERT INTO entry (id) SELECT balance FROM account WHERE id = 2",
            "INSERT INTO entry (id) VALUES (CASE WHEN 'new' IN tag THEN 100 ELSE 101 END)",
            "INSERT INTO entry (amount) VALUES (1) RETURNING (SELECT count(*) FROM entry)",
            "INSERT INTO entry (amount) VALUES (1); SELECT count(*) FROM entry",
            // The log has only a part of these results.
            "SELECT * FROM account WHERE id = 2; ROLLBACK; BEGIN",
            "SELECT * FROM account WHERE id = 1; PRAGMA data_version",
        ] {
            for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
                let connection = &mut tenant.connect();
                let first_request = format!("{begin}; SELECT * FROM account WHERE id = 1");
                tenant.expect(connection, &first_request, ("OK", 0));
                let outcome = tenant.execute(connection, script);
                assert_eq!(outcome.dependency, predecessor, "{script}: {outcome:?}");
            }
        }
        let script = "SELECT * FROM account WHERE id = 2; BEGIN";
        tenant.expect(&mut tenant.connect(), script, ("OK", predecessor));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replace_with_a_reused_rowid_does_not_reveal_a_deletion() {
    for (conflict_clause, insert) in [
        ("", "INSERT OR REPLACE INTO job (name) VALUES ('new')"),
        ("", "REPLACE INTO main.job (name) VALUES ('new'), ('newer')"),
        ("", r#"REPLACE INTO "job" AS alias DEFAULT VALUES"#),
        (
            "ON CONFLICT REPLACE",
            "INSERT INTO job (name) VALUES ('new')",
        ),
    ] {
        run_on_tenant(move |mut tenant| {
            let connection = &mut tenant.connect();
            let schema = format!(
                "CREATE TABLE job (id INTEGER PRIMARY KEY {conflict_clause}, name);
                INSERT INTO job (name) VALUES ('old')"
            );
            assert_eq!(tenant.execute(connection, &schema).get_code(), "OK");
            tenant.mark_durable();
            let deletion = tenant.execute(connection, "DELETE FROM job").dependency;
            let script = format!("BEGIN; {insert}; SELECT name FROM job");
            tenant.expect(connection, &script, ("OK", deletion));
            // Rowids after those of the durable rows replace nothing.
            tenant.execute(connection, "ROLLBACK; INSERT INTO job VALUES (5, 'later')");
            tenant.expect(connection, &format!("BEGIN; {insert}"), ("OK", 0));
        })
        .await;
    }
}

/// Another server may have revealed the state in between, and the commit that reverts it may be lost.
#[tokio::test(flavor = "multi_thread")]
async fn transaction_depends_on_a_commit_that_reverts_what_it_reads() {
    run_on_tenant(|mut tenant| {
        tenant.commit_predecessor(None);
        let writer = &mut tenant.connect();
        let changes = [
            "UPDATE account SET balance = 11 WHERE id = 1",
            "INSERT INTO tag VALUES ('unrelated')",
            "UPDATE account SET balance = 10 WHERE id = 1",
            "UPDATE account SET balance = 30 WHERE id = 2",
        ];
        let dependencies = changes.map(|sql| tenant.execute(writer, sql).dependency);
        for begin in ["BEGIN", "BEGIN IMMEDIATE"] {
            let connection = &mut tenant.connect();
            tenant.expect(connection, begin, ("OK", 0));
            let unchanged_read = "SELECT balance FROM account WHERE id = 4";
            tenant.expect(connection, unchanged_read, ("OK", 0));
            let reverted_read = "SELECT balance FROM account WHERE id = 1";
            tenant.expect(connection, reverted_read, ("OK", dependencies[3]));
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_is_verified_under_its_own_settings() {
    run_on_tenant(|mut tenant| {
        let predecessor = tenant.commit_predecessor(None);
        // Account 5 is not durable, which only a foreign key shows.
        let script = "BEGIN; INSERT INTO entry (account_id) VALUES (5)";
        for (setting, dependency) in [
            ("foreign_keys = OFF", 0),
            ("foreign_keys = ON", predecessor),
            ("recursive_triggers = ON", predecessor),
        ] {
            let connection = &mut tenant.connect();
            tenant.execute(connection, &format!("PRAGMA {setting}"));
            tenant.expect(connection, script, ("OK", dependency));
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_stops_at_a_statement_that_is_endless_on_the_durable_state() {
    run_on_tenant(|mut tenant| {
        let predecessor = tenant.commit_predecessor(None);
        let script = "BEGIN; WITH RECURSIVE r (n) AS \
                      (SELECT 1 UNION ALL SELECT n + 1 FROM r, account WHERE id = 3) SELECT max(n) FROM r";
        tenant.expect(&mut tenant.connect(), script, ("OK", predecessor));
    })
    .await;
}

/// A second tenant gets each commit only when the first declares it durable.
#[tokio::test(flavor = "multi_thread")]
async fn independent_results_are_those_of_a_tenant_that_has_lost_the_later_commits() {
    let runtime = tokio::runtime::Handle::current();
    let test = |mut tenant: Tenant, survivor: Tenant| {
        let mut random = fastrand::Rng::with_seed(2);
        let [connection, other] = &mut [tenant.connect(), survivor.connect()];
        let (mut independent_count, mut dependent_count) = (0, 0);
        for _ in 0..150 {
            tenant.mark_durable();
            let commits = Vec::from_iter((0..8).map(|_| generate_statement(&mut random, true)));
            tenant.execute(connection, &commits.join(";"));
            for begin in ["BEGIN", "BEGIN IMMEDIATE"].repeat(2) {
                tenant.execute(connection, begin);
                survivor.execute(other, begin);
                for _ in 0..4 {
                    let is_write = random.bool();
                    let sql = generate_statement(&mut random, is_write);
                    let outcome = tenant.execute(connection, &sql);
                    if outcome.dependency > tenant.durable_count {
                        dependent_count += 1;
                        break;
                    }
                    assert_eq!(
                        outcome.results,
                        survivor.execute(other, &sql).results,
                        "{sql}"
                    );
                    independent_count += usize::from(outcome.dependency == 0);
                }
                tenant.execute(connection, "ROLLBACK");
                survivor.execute(other, "ROLLBACK");
            }
            survivor.execute(other, &commits.join(";"));
        }
        let counts = (independent_count, dependent_count);
        assert!(counts.0 > 500 && counts.1 > 100, "{counts:?}");
    };
    run_on_tenant(move |tenant| {
        runtime.block_on(run_on_tenant(move |survivor| test(tenant, survivor)));
    })
    .await;
}
