//! Where the server emulates SQLite, or departs from it.

use crate::*;

#[test]
fn math_functions_have_the_results_of_sqlite() {
    let database = Database::new();
    let mut session = database.open_session();
    for condition in [
        "round(asinh(1e308), 3) = 709.889",
        "round(acosh(1e308), 3) = 709.889",
        "round(atanh(-0.9999999999), 13) = -round(atanh(0.9999999999), 13)",
        "log(0.5, 2) = -1",
        "log(1, 2) IS NULL AND log(0, 2) IS NULL AND log(2, 0) IS NULL",
        "atan('1e999') = pi() / 2",
        "atan('inf') IS NULL AND ceil(char(160) || '1') IS NULL AND ceil(' 1 ') = 1",
    ] {
        let sql = format!("SELECT coalesce({condition}, 0)");
        assert_eq!(query_text(&mut session, &sql), "1", "{condition}");
    }
}

#[test]
fn missing_result_column_is_not_a_string() {
    let database = Database::new();
    let mut session = database.open_session();
    for sql in [
        r#"INSERT INTO t ("id", "name") SELECT "id" + 2, "missing" FROM `t`"#,
        r#"select distinct "missing", "id" from "t""#,
        r#"CREATE TABLE copy AS SELECT "missing" FROM t"#,
        r#"DELETE FROM t RETURNING "id", "missing""#,
    ] {
        let error = run_sql(&mut session, sql).expect_err(sql);
        assert_eq!(error.message, "no such column: missing");
    }
    assert_eq!(database.count_rows(), 2);
    run_script(
        &mut session,
        r#"CREATE TABLE log ("a""`b");
           CREATE VIEW v AS SELECT "view" FROM t;
           CREATE TRIGGER record AFTER INSERT ON t BEGIN INSERT INTO log SELECT "trigger" FROM v; END;
           INSERT INTO t SELECT 3, "c""#,
    );
    for (sql, expected) in [
        ("SELECT * FROM v", "view"),
        (r#"SELECT "a""`b" FROM log"#, "trigger"),
        (
            r#"SELECT "id" FROM t WHERE name IN ("x", "c") ORDER BY "id", "y""#,
            "3",
        ),
    ] {
        assert_eq!(query_text(&mut session, sql), expected);
    }
    let result = run_sql(&mut session, r#"SELECT "name", max("id") FROM t"#).unwrap();
    let names: Vec<_> = result.cols.iter().map(|col| &col.name).collect();
    assert_eq!(names, ["name", r#"max("id")"#]);
}

#[test]
fn changes_in_a_trigger_does_not_depend_on_the_connection() {
    const SCHEMA: &str = "CREATE TABLE events (id); CREATE TABLE seen (count);
        CREATE TRIGGER record AFTER INSERT ON events BEGIN
            INSERT INTO seen VALUES (changes());
            UPDATE t SET name = 'x' WHERE id <= new.id;
            INSERT INTO seen VALUES (changes());
        END";
    const INSERT_SQL: &str = "INSERT INTO events VALUES (0), (1), (2)";
    const RESULT_SQL: &str = "SELECT concat_ws(' ', group_concat(count), changes(), total_changes(), last_insert_rowid()) FROM seen";
    let format_update = |count: u64| format!("UPDATE t SET name = 'y' WHERE id <= {count}");
    for index in 0..18 {
        let (stream_count, connection_count) = (index % 3, index / 3 % 3);
        let (begin, commit) = if index < 9 {
            ("", "")
        } else {
            ("BEGIN", "COMMIT")
        };
        let script = format!("{begin}; {INSERT_SQL}; {commit}");
        let (reference, database) = (Database::new(), Database::new());
        let connection = reference.connect();
        let prefix = format!("{SCHEMA}; {}", format_update(stream_count));
        connection
            .execute_batch(&format!("{prefix}; {script}"))
            .unwrap();
        let expected: String = connection
            .query_one(RESULT_SQL, [], |row| row.get(0))
            .unwrap();

        let (mut first, mut second) = (database.open_session(), database.open_session());
        run_script(&mut first, &prefix);
        run_script(&mut second, &format_update(connection_count));
        second.set_counters(first.get_counters());
        run_script(&mut second, &script);
        assert_eq!(
            query_text(&mut second, RESULT_SQL),
            expected,
            "case {index}"
        );
        assert!(!second.has_stream_state());
    }
}

#[test]
fn journal_mode_can_be_read_without_write_access() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(&mut session, "BEGIN READONLY");
    assert_eq!(query_text(&mut session, "PRAGMA journal_mode"), "memory");
}

#[test]
fn write_that_calls_changes_late_is_applied_once() {
    for (sql, expected) in [
        (
            "UPDATE OR FAIL t SET name = name || iif(id = 2, changes(), '+')",
            "a+,b2",
        ),
        (
            "INSERT INTO t (name) VALUES ('c') RETURNING changes()",
            "a,b,c",
        ),
        (
            "INSERT OR IGNORE INTO t (name) SELECT iif(id = 2, changes(), 'c') FROM t",
            "a,b,c,2",
        ),
        (
            "INSERT OR IGNORE INTO t (name) VALUES ('c'), (changes())",
            "a,b,c,2",
        ),
        (
            "UPDATE t SET name = name || '+' WHERE id = 1 RETURNING changes()",
            "a+,b",
        ),
        (
            "DELETE FROM t WHERE id = (SELECT min(id) FROM t) RETURNING changes()",
            "b",
        ),
    ] {
        let database = Database::new();
        let (mut first, mut second) = (database.open_session(), database.open_session());
        run_script(&mut first, "UPDATE t SET name = name");
        second.set_counters(first.get_counters());
        run_script(&mut second, &format!("BEGIN; {sql}; COMMIT"));
        assert_eq!(
            query_text(&mut second, "SELECT group_concat(name) FROM t"),
            expected,
            "{sql}"
        );
    }
}

#[test]
fn data_version_of_a_pooled_connection_is_not_exposed() {
    let database = Database::new();
    let sql = "SELECT * FROM Pragma_Data_Version()";
    assert_eq!(
        get_error_code(&mut database.open_session(), sql),
        "SQLITE_AUTH"
    );
}
