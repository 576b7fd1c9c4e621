//! Foreign keys in a transaction that drops or rebuilds a table.

use crate::*;

const CHILD_SCHEMA: &str = "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO child VALUES (1)";
const RECREATE_SQL: &str = "DROP TABLE t; CREATE TABLE t (id INTEGER PRIMARY KEY,
    other REFERENCES t DEFERRABLE INITIALLY DEFERRED)";

#[test]
fn dropped_table_does_not_hide_a_deferred_violation() {
    let (violation, reload) = (
        "INSERT INTO child VALUES (9)",
        "INSERT INTO t (id) VALUES (1)",
    );
    for script in [
        format!("{RECREATE_SQL}; {violation}; {reload}"),
        format!("{violation}; {RECREATE_SQL}; {reload}"),
        format!("{RECREATE_SQL}; INSERT INTO t VALUES (1, 9)"),
        format!(
            "{RECREATE_SQL}; CREATE TRIGGER adopt AFTER INSERT ON t BEGIN {violation}; END; {reload}"
        ),
    ] {
        for (begin, commit) in [("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")] {
            let database = Database::new();
            let mut session = database.open_session();
            run_script(&mut session, &format!("{CHILD_SCHEMA}; {begin}; {script}"));
            let error = run_sql(&mut session, commit).expect_err(&script);
            assert!(error.message.contains("FOREIGN KEY"), "{script}: {error}");
            run_script(&mut session, "ROLLBACK");
            assert_eq!(database.count_rows(), 2);
        }
    }
}

#[test]
fn dropped_table_does_not_fail_a_valid_commit() {
    for script in [
        format!("{RECREATE_SQL}; INSERT INTO t (id) VALUES (1)"),
        "INSERT INTO child VALUES (9); DROP TABLE child".to_owned(),
        format!(
            "CREATE TABLE labels (name); CREATE TABLE mismatched (name REFERENCES labels (name));
             {RECREATE_SQL}; INSERT INTO child VALUES (9); INSERT INTO t (id) VALUES (1), (9)"
        ),
        "COMMIT; PRAGMA foreign_keys = OFF; CREATE TABLE orphans (id REFERENCES old);
         INSERT INTO orphans VALUES (1); PRAGMA foreign_keys = ON;
         BEGIN; DROP TABLE IF EXISTS old; CREATE TABLE scratch (id); DROP TABLE scratch;
         INSERT INTO child VALUES (9); INSERT INTO t (id) VALUES (9)"
            .to_owned(),
    ] {
        let database = Database::new();
        let script = format!("{CHILD_SCHEMA}; BEGIN; {script}; COMMIT");
        run_script(&mut database.open_session(), &script);
    }
}

#[test]
fn older_orphan_fails_no_rebuild_that_leaves_its_key_alone() {
    for script in [
        format!("{RECREATE_SQL}; INSERT INTO t (id) VALUES (1)"),
        "CREATE TABLE new_t (id INTEGER PRIMARY KEY); INSERT INTO new_t SELECT id FROM t;
         DROP TABLE t; ALTER TABLE new_t RENAME TO t; INSERT INTO child VALUES (2)"
            .to_owned(),
        "ALTER TABLE t ALTER COLUMN name TO name BLOB; UPDATE child SET id = 2 WHERE id = 1"
            .to_owned(),
    ] {
        let database = Database::new();
        let orphan = "PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (7)";
        (database
            .connect()
            .execute_batch(&format!("{CHILD_SCHEMA}; {orphan}")))
        .unwrap();
        run_script(
            &mut database.open_session(),
            &format!("BEGIN; {script}; COMMIT"),
        );
    }
}

#[test]
fn violation_that_the_authorizer_does_not_report_fails_the_commit() {
    const SCHEMA: &str = "CREATE TABLE users (id INTEGER PRIMARY KEY, name UNIQUE);
        CREATE TABLE posts (id REFERENCES users DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO users VALUES (1, 'a'); INSERT INTO posts VALUES (1)";
    let (replace, reload) = (
        "REPLACE INTO users VALUES (2, 'a')",
        "INSERT INTO t (id) VALUES (1)",
    );
    for script in [
        format!("{RECREATE_SQL}; {replace}; {reload}"),
        format!(
            "CREATE TABLE jobs (id); CREATE TRIGGER run AFTER INSERT ON jobs BEGIN {replace}; END;
             {RECREATE_SQL}; INSERT INTO jobs VALUES (1); {reload}"
        ),
        "DELETE FROM users; SAVEPOINT s; DELETE FROM posts; DROP TABLE t; ROLLBACK TO s".to_owned(),
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        run_script(
            &mut session,
            &format!("{CHILD_SCHEMA}; {SCHEMA}; BEGIN; {script}"),
        );
        assert_eq!(
            get_error_code(&mut session, "COMMIT"),
            "SQLITE_CONSTRAINT",
            "{script}"
        );
    }
}

#[test]
fn update_that_repairs_one_orphan_and_adds_another_fails_the_commit() {
    let database = Database::new();
    let mut session = database.open_session();
    let script = format!(
        "{CHILD_SCHEMA}; INSERT INTO child VALUES (2); BEGIN;
         CREATE TABLE new_t (id INTEGER PRIMARY KEY); INSERT INTO new_t VALUES (1), (102);
         DROP TABLE t; ALTER TABLE new_t RENAME TO t; UPDATE child SET id = id + 100"
    );
    run_script(&mut session, &script);
    assert_eq!(get_error_code(&mut session, "COMMIT"), "SQLITE_CONSTRAINT");
}

#[test]
fn dropping_a_parent_and_then_its_child_with_a_pending_violation_commits() {
    let script = format!(
        "{CHILD_SCHEMA}; INSERT INTO child VALUES (2); BEGIN; INSERT INTO child VALUES (9);
         DROP TABLE t; DROP TABLE child; COMMIT"
    );
    run_script(&mut Database::new().open_session(), &script);
}

#[test]
fn drop_after_an_altered_column_fails_the_commit() {
    let database = Database::new();
    let mut session = database.open_session();
    let script = format!(
        "{CHILD_SCHEMA}; CREATE TABLE notes (body); PRAGMA foreign_keys = ON; BEGIN;
         ALTER TABLE notes ALTER COLUMN body TO body TEXT; {RECREATE_SQL}"
    );
    run_script(&mut session, &script);
    assert_eq!(get_error_code(&mut session, "COMMIT"), "SQLITE_CONSTRAINT");
    run_script(&mut session, "INSERT INTO t (id) VALUES (1); COMMIT");
}

#[test]
fn update_of_another_column_checks_no_key() {
    for script in [
        &format!("{RECREATE_SQL}; INSERT INTO t (id) VALUES (1)"),
        "ALTER TABLE child ALTER COLUMN seller TO seller REFERENCES t; UPDATE t SET name = name || 'x'",
    ] {
        let script = format!(
            "{CHILD_SCHEMA}; ALTER TABLE child ADD seller DEFAULT 9; ALTER TABLE child ADD status;
             BEGIN; {script}; UPDATE child SET status = 'open'; COMMIT"
        );
        run_script(&mut Database::new().open_session(), &script);
    }
}

#[test]
fn update_of_a_key_by_another_name_is_checked() {
    const KEY: &str = "REFERENCES t DEFERRABLE INITIALLY DEFERRED";
    for (columns, update) in [
        (format!("id INTEGER PRIMARY KEY {KEY}"), "rowid = rowid + 8"),
        (format!("id, parent AS (id) {KEY}"), "id = id + 8"),
        (
            format!("id {KEY}"),
            "ID = id + 8; ALTER TABLE child RENAME id TO parent",
        ),
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        let script = format!(
            "CREATE TABLE child ({columns}); INSERT INTO child VALUES (1), (2); BEGIN;
             {RECREATE_SQL}; INSERT INTO t (id) VALUES (10); UPDATE child SET {update}"
        );
        run_script(&mut session, &script);
        assert_eq!(
            get_error_code(&mut session, "COMMIT"),
            "SQLITE_CONSTRAINT",
            "{columns}"
        );
    }
}

/// The table with index `n` refers to that with index `n - 1`.
const TABLES: [&str; 3] = ["a", "b", "c"];

/// `tag` identifies a row, and is kept by a copy.
fn format_table(name: &str, index: usize, is_deferred: bool) -> String {
    let deferral = if is_deferred {
        "DEFERRABLE INITIALLY DEFERRED"
    } else {
        ""
    };
    let key = (index.checked_sub(1)).map_or_else(String::new, |parent_index| {
        format!("REFERENCES {} {deferral}", TABLES[parent_index])
    });
    format!("CREATE TABLE {name} (id INTEGER PRIMARY KEY, parent {key}, tag UNIQUE)")
}

fn generate_write(random: &mut fastrand::Rng) -> String {
    let table = TABLES[random.usize(..3)];
    let [id, parent] = [(); 2].map(|()| random.u32(1..5));
    let tag = random.u32(100..);
    match random.u32(..9) {
        0..3 => format!("INSERT INTO {table} VALUES ({id}, {parent}, {tag})"),
        3 => format!("INSERT INTO {table} VALUES (1, 1, {tag}), (2, {parent}, -{tag})"),
        4 => format!("DELETE FROM {table} WHERE id = {id}"),
        5 => format!("UPDATE {table} SET parent = parent % 4 + 1"),
        6 => format!("UPDATE {table} SET parent = {parent}"),
        7 => format!("UPDATE {table} SET id = {parent} WHERE id = {id}"),
        _ => format!("REPLACE INTO {table} SELECT {id}, {parent}, tag FROM {table} LIMIT 1"),
    }
}

fn generate_statements(random: &mut fastrand::Rng) -> Vec<String> {
    let index = random.usize(..3);
    let (table, is_deferred) = (TABLES[index], random.u32(..5) > 0);
    let drop = format!("DROP TABLE {table}");
    match random.u32(..20) {
        0 | 1 => vec![drop],
        2..6 => vec![drop, format_table(table, index, is_deferred)],
        6 => vec![
            format_table("copy", index, is_deferred),
            format!("INSERT INTO copy SELECT * FROM {table}"),
            drop,
            format!("ALTER TABLE copy RENAME TO {table}"),
        ],
        7 => vec![
            format!(
                "CREATE TRIGGER run AFTER INSERT ON jobs BEGIN {}; {}; END",
                generate_write(random),
                generate_write(random)
            ),
            "INSERT INTO jobs VALUES (1)".into(),
            "DROP TRIGGER run".into(),
        ],
        8 => vec![["SAVEPOINT inner", "ROLLBACK TO inner"][random.usize(..2)].into()],
        9 => vec![format!("ALTER TABLE {table} ALTER COLUMN tag TO tag BLOB")],
        _ => vec![generate_write(random)],
    }
}

/// Returns the table, the tag and the key of each row of `connection` that has no parent.
fn list_orphans(connection: &Connection) -> Vec<String> {
    let sql = r#"SELECT "table", rowid FROM pragma_foreign_key_check"#;
    let mut statement = connection.prepare(sql).unwrap();
    let rows = statement.query_map([], |row| row.try_into()).unwrap();
    let describe_row = |(table, id): (String, i64)| {
        let sql = format!("SELECT tag || ' to ' || parent FROM {table} WHERE id = {id}");
        connection.query_one(&sql, [], |row| row.get(0)).unwrap()
    };
    rows.map(Result::unwrap).map(describe_row).collect()
}

/// The reference is SQLite with foreign keys off. It runs the statements that the session accepts.
#[test]
fn random_transactions_commit_if_valid_and_add_no_violation() {
    let mut schema = "CREATE TABLE jobs (id);".to_owned();
    for (index, table) in TABLES.into_iter().enumerate() {
        schema += &format_table(table, index, true);
        schema += &format!("; INSERT INTO {table} VALUES (1, 1, '{table}1'), (2, 2, '{table}2');");
    }
    let open_connection = || {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(&schema).unwrap();
        connection
    };
    let (mut valid_count, mut invalid_count) = (0, 0);
    for seed in 0..4000 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut session =
            Session::new(open_connection(), Limits::default(), Box::new(|| None)).unwrap();
        let reference = open_connection();
        (reference.execute_batch("PRAGMA foreign_keys = OFF; BEGIN")).unwrap();
        let (begin, commit) =
            [("BEGIN", "COMMIT"), ("SAVEPOINT s", "RELEASE s")][random.usize(..2)];
        run_script(&mut session, begin);
        let mut script = Vec::new();
        for _ in 0..random.u32(2..9) {
            for sql in generate_statements(&mut random) {
                if run_sql(&mut session, &sql).is_err() {
                    continue;
                }
                if !sql.contains("ALTER COLUMN") {
                    reference.execute_batch(&sql).expect(&sql);
                }
                script.push(sql);
            }
        }
        let (result, orphans) = (run_sql(&mut session, commit), list_orphans(&reference));
        let message = format!("seed {seed}: {result:?} with {orphans:?} after {script:#?}");
        if orphans.is_empty() {
            valid_count += 1;
            assert!(result.is_ok(), "{message}");
        } else {
            invalid_count += 1;
            assert!(result.is_err(), "{message}");
        }
    }
    assert!(
        valid_count > 500 && invalid_count > 500,
        "{valid_count}, {invalid_count}"
    );
}

#[test]
fn statement_that_ran_with_deferred_keys_is_restricted_after_the_commit() {
    let database = Database::new();
    let mut session = database.open_session();
    let replace_sql = "REPLACE INTO t (id) VALUES (1)";
    run_script(
        &mut session,
        "CREATE TABLE child (id REFERENCES t ON DELETE RESTRICT); INSERT INTO child VALUES (1);
         BEGIN; PRAGMA defer_foreign_keys = ON",
    );
    assert_eq!(
        list_codes(&mut session, &[replace_sql, "COMMIT", replace_sql]),
        ["OK", "OK", "SQLITE_CONSTRAINT"]
    );
}
