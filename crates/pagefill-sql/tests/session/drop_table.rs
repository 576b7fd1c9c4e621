//! DROP TABLE of a parent: it runs no action, and its commit leaves no new orphan.

use crate::*;

const REBUILD_SQL: &str =
    "CREATE TABLE new_t (id INTEGER PRIMARY KEY); INSERT INTO new_t SELECT id FROM t;
    DROP TABLE t; ALTER TABLE new_t RENAME TO t";

fn open_parent_session(database: &Database, action: &str) -> Session {
    let mut session = database.open_session();
    let schema = format!(
        "CREATE TABLE child (id REFERENCES t ON DELETE {action}); INSERT INTO child VALUES (1), (NULL)"
    );
    run_script(&mut session, &schema);
    session
}

fn run_sequence(session: &mut Session, script: &str) -> Result<StreamResponse, Error> {
    send_request(
        session,
        StreamRequest::Sequence(script.into()),
        Access::ReadWrite,
    )
}

#[test]
fn drop_that_orphans_a_row_fails_whatever_precedes_it() {
    for action in ["CASCADE", "SET NULL", "RESTRICT", "NO ACTION"] {
        for script in [
            "DROP TABLE t",
            "PRAGMA foreign_keys = ON; DROP TABLE IF EXISTS main.\"T\"",
            "PRAGMA foreign_keys = OFF; PRAGMA foreign_keys = ON; DROP TABLE t",
            "PRAGMA defer_foreign_keys = ON; DROP TABLE t",
            "BEGIN; PRAGMA foreign_keys = OFF; DROP TABLE t; COMMIT",
            "SAVEPOINT s; DROP TABLE t; RELEASE s",
            "BEGIN; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY); DROP TABLE t; COMMIT",
            "BEGIN; DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY); ALTER TABLE t RENAME TO u; COMMIT",
            "BEGIN; SAVEPOINT s; PRAGMA defer_foreign_keys = ON; UPDATE t SET id = id + 5; DROP TABLE t;
             ROLLBACK TO s; DROP TABLE t; COMMIT",
            "BEGIN; DROP TABLE t; ALTER TABLE child RENAME TO other; COMMIT",
            "BEGIN; ALTER TABLE t RENAME TO old; CREATE TABLE t AS SELECT * FROM old; DROP TABLE old; COMMIT",
        ] {
            let database = Database::new();
            let mut session = open_parent_session(&database, action);
            let error = run_sequence(&mut session, script).expect_err(script);
            assert_eq!(error.raw_code, Some(787), "{script}: {error}");
            assert!(
                error.message.contains("DROP TABLE leaves a row of"),
                "{script}: {error}"
            );
            let has_transaction = script.contains("BEGIN") || script.contains("SAVEPOINT");
            assert_eq!(session.is_in_transaction(), has_transaction, "{script}");
            // No connection is reused after an undone schema change.
            assert!(!session.reset(), "{script}");
            assert_eq!(
                query_text(&mut session, "SELECT count(*) FROM child JOIN t USING (id)"),
                "1"
            );
        }
    }
}

#[test]
fn rebuild_keeps_child_rows() {
    for script in [
        format!("BEGIN; {REBUILD_SQL}; COMMIT"),
        format!("PRAGMA foreign_keys = ON; BEGIN; {REBUILD_SQL}; {REBUILD_SQL}; COMMIT"),
        format!(
            "PRAGMA foreign_keys = OFF; BEGIN; {REBUILD_SQL}; COMMIT; PRAGMA foreign_keys = ON"
        ),
        format!(
            "PRAGMA defer_foreign_keys = ON; PRAGMA foreign_keys = OFF; {REBUILD_SQL}; PRAGMA foreign_keys = ON"
        ),
    ] {
        let database = Database::new();
        let mut session = open_parent_session(&database, "CASCADE");
        run_script(&mut session, &script);
        assert_eq!(
            query_text(&mut session, "SELECT count(*) FROM child JOIN t USING (id)"),
            "1"
        );
        assert_eq!(query_text(&mut session, "PRAGMA foreign_keys"), "1");
    }
}

#[test]
fn drop_commits_without_orphans_or_with_foreign_keys_off() {
    for script in [
        "DELETE FROM t; DROP TABLE t",
        "BEGIN; DROP TABLE t; DROP TABLE child; COMMIT",
        "BEGIN; SAVEPOINT s; DROP TABLE t; ROLLBACK TO s; DELETE FROM t; DROP TABLE t; COMMIT",
        "PRAGMA foreign_keys = OFF; DROP TABLE t",
    ] {
        let database = Database::new();
        run_script(&mut open_parent_session(&database, "CASCADE"), script);
        assert!(
            database.connect().prepare("SELECT * FROM t").is_err(),
            "{script}"
        );
    }
}

#[test]
fn older_orphan_does_not_hide_a_new_one() {
    let database = Database::new();
    let mut session = open_parent_session(&database, "CASCADE");
    run_script(
        &mut session,
        "PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (7); PRAGMA foreign_keys = ON",
    );
    let script = format!(
        "BEGIN; {}; COMMIT",
        REBUILD_SQL.replace("SELECT id", "SELECT id + 6")
    );
    assert_eq!(
        run_sequence(&mut session, &script).unwrap_err().raw_code,
        Some(787)
    );
    run_script(
        &mut session,
        &format!("ROLLBACK; BEGIN; {REBUILD_SQL}; COMMIT"),
    );
}

#[test]
fn key_without_a_unique_index_does_not_hide_an_orphan() {
    let database = Database::new();
    let mut session = open_parent_session(&database, "CASCADE");
    run_script(
        &mut session,
        "CREATE TABLE labels (name); ALTER TABLE child ADD label REFERENCES labels (name)",
    );
    assert_eq!(
        get_error_code(&mut session, "DROP TABLE t"),
        "SQLITE_CONSTRAINT"
    );
}

#[test]
fn drop_changes_no_counter() {
    let database = Database::new();
    let mut session = open_parent_session(&database, "CASCADE");
    run_script(
        &mut session,
        "CREATE TABLE pending (id REFERENCES t DEFERRABLE INITIALLY DEFERRED); BEGIN; INSERT INTO pending VALUES (9); UPDATE t SET name = 'c'",
    );
    let counters = session.get_counters();
    run_script(
        &mut session,
        "DROP TABLE pending; DROP TABLE t; DROP TABLE child; COMMIT",
    );
    assert_eq!(session.get_counters(), counters);
}

fn choose<'a>(random: &mut fastrand::Rng, options: &[&'a str]) -> &'a str {
    options[random.usize(..options.len())]
}

fn generate_type(random: &mut fastrand::Rng) -> String {
    let affinity = choose(random, &["", "INTEGER", "INT", "TEXT", "REAL", "NUMERIC"]);
    format!("{affinity} {}", choose(random, &["", "", "COLLATE NOCASE"]))
}

fn generate_value(random: &mut fastrand::Rng) -> &'static str {
    choose(
        random,
        &[
            "1", "1", "1", "2", "'1'", "1.0", "'a'", "'A'", "x'61'", "NULL",
        ],
    )
}

fn generate_parent(random: &mut fastrand::Rng, name: &str, columns: &str) -> String {
    let (first_type, second_type) = (generate_type(random), generate_type(random));
    let options = choose(random, &["", "WITHOUT ROWID"]);
    format!(
        "CREATE TABLE {name} (a {first_type}, b {second_type}, PRIMARY KEY ({columns})) {options}"
    )
}

/// Returns the child table and the rowid of each row for which SQLite's own check fails.
fn list_orphans(connection: &Connection) -> Vec<(String, i64)> {
    let sql = r#"SELECT "table", rowid FROM pragma_foreign_key_check"#;
    let mut statement = connection.prepare(sql).unwrap();
    let rows = statement.query_map([], |row| row.try_into()).unwrap();
    rows.map(Result::unwrap).collect()
}

/// The reference is SQLite with foreign keys off, and its `PRAGMA foreign_key_check`.
#[test]
fn drop_in_a_random_schema_fails_if_and_only_if_sqlite_finds_a_new_orphan() {
    let mut outcome_counts = [0; 2];
    for seed in 0..3000 {
        let random = &mut fastrand::Rng::with_seed(seed);
        let (child_key, parent_key) =
            [("x", "a"), ("x, y", "a, b"), ("x, y", "b, a")][random.usize(..3)];
        let (primary_key, target) = match random.u32(..3) {
            0 => (parent_key.to_owned(), format!("({parent_key})")),
            1 => (parent_key.to_owned(), String::new()),
            _ => (format!("{parent_key} COLLATE NOCASE"), String::new()),
        };
        let mut setup = vec![generate_parent(random, "parent", &primary_key)];
        for child in ["first", "second"] {
            let (x_type, y_type) = (generate_type(random), generate_type(random));
            let action = choose(random, &["CASCADE", "SET NULL", "RESTRICT", "NO ACTION"]);
            let deferral = choose(random, &["", "DEFERRABLE INITIALLY DEFERRED"]);
            setup.push(format!(
                "CREATE TABLE {child} (x {x_type}, y {y_type},
                 FOREIGN KEY ({child_key}) REFERENCES Parent {target} ON DELETE {action} {deferral})"
            ));
        }
        for table in [
            "parent", "parent", "parent", "parent", "first", "first", "second",
        ] {
            setup.push(format!(
                "INSERT INTO {table} VALUES ({}, {})",
                generate_value(random),
                generate_value(random)
            ));
        }
        let script = match random.u32(..4) {
            0 => "DROP TABLE parent".to_owned(),
            1 => "BEGIN; DROP TABLE parent; DROP TABLE first; COMMIT".to_owned(),
            _ => format!(
                "BEGIN; {}; INSERT OR IGNORE INTO copy SELECT * FROM parent WHERE typeof(a) = 'integer' OR {} ORDER BY a, b;
                 DROP TABLE parent; ALTER TABLE copy RENAME TO parent; COMMIT",
                generate_parent(random, "copy", &primary_key),
                random.bool(),
            ),
        };
        let [reference, connection] = [(); 2].map(|()| {
            let connection = Connection::open_in_memory().unwrap();
            connection
                .execute_batch("PRAGMA foreign_keys = OFF")
                .unwrap();
            // An INSERT can violate the primary key.
            setup
                .iter()
                .for_each(|sql| _ = connection.execute_batch(sql));
            connection
        });
        let older_orphans = list_orphans(&reference);
        if reference.execute_batch(&script).is_err() {
            continue;
        }
        let is_valid = list_orphans(&reference)
            .iter()
            .all(|orphan| older_orphans.contains(orphan));
        connection
            .execute_batch("PRAGMA foreign_keys = ON")
            .unwrap();
        let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
        let result = run_sequence(&mut session, &script);
        assert_eq!(
            result.is_ok(),
            is_valid,
            "seed {seed}: {result:?} after {setup:#?} and {script}"
        );
        let sql = "SELECT group_concat(quote(x) || quote(y)) FROM second";
        let expected: String = reference.query_one(sql, [], |row| row.get(0)).unwrap();
        assert_eq!(query_text(&mut session, sql), expected, "seed {seed}");
        outcome_counts[usize::from(is_valid)] += 1;
    }
    assert!(
        outcome_counts.iter().all(|count| *count > 500),
        "{outcome_counts:?}"
    );
}
