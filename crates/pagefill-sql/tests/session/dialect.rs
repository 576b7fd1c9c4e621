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
fn unknown_quoted_name_is_not_a_string() {
    let database = Database::new();
    let mut session = database.open_session();
    for sql in [
        r#"INSERT INTO t ("id", "name") SELECT "id" + 2, "missing" FROM `t`"#,
        r#"select distinct "missing", "id" from "t""#,
        r#"CREATE TABLE copy AS SELECT "missing" FROM t"#,
        r#"DELETE FROM t RETURNING "id", "missing""#,
        r#"DELETE FROM t WHERE "missing" IS NOT NULL"#,
        r#"UPDATE t SET "name" = "missing""#,
        r#"SELECT sum("missing") FROM t"#,
        r#"SELECT (SELECT json_array("missing") FROM t) ORDER BY 1"#,
        r#"WITH old AS (SELECT "missing" FROM t) INSERT INTO t ("name") SELECT * FROM old"#,
        r#"CREATE TEMP TABLE copy AS SELECT 1 + "missing" FROM t"#,
        r#"CREATE UNIQUE INDEX names ON t ("name", "missing" DESC)"#,
        r#"CREATE UNIQUE INDEX names ON t (lower("missing"))"#,
        r#"CREATE UNIQUE INDEX names ON t ("name") WHERE "missing" IS NULL"#,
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
           INSERT INTO t SELECT 3, 'c';
           CREATE INDEX names ON t ("name", coalesce("id", '')) WHERE "name" IN ('c');
           CREATE INDEX /* dump */ dumped ON t ("name", coalesce("id", "")) WHERE "name" IN ("c");
           CREATE TABLE totals AS SELECT sum("id") FROM t"#,
    );
    for (sql, expected) in [
        ("SELECT * FROM v", "view"),
        (r#"SELECT "a""`b" FROM log"#, "trigger"),
        (
            "SELECT name FROM pragma_table_info('totals')",
            r#"sum("id")"#,
        ),
    ] {
        assert_eq!(query_text(&mut session, sql), expected);
    }
    for sql in [
        r#"SELECT "name", max("id"), "id"+1 AS "`a`", `id`||"t"."id", `id`"alias" FROM "t""#,
        r#"SELECT * FROM (SELECT length("a""`b"), 1 + "rowid" /* c */, '"x"' FROM log)"#,
        r#"SELECT (SELECT "id" FROM t), 1 IN "totals""#,
        r#"UPDATE t SET name = "name" RETURNING "id", -"id""#,
    ] {
        let result = run_sql(&mut session, sql).expect(sql);
        let names: Vec<_> = result.cols.iter().map(|col| &col.name).collect();
        let connection = database.connect();
        let statement = connection.prepare(sql).unwrap();
        assert_eq!(names, Vec::from_iter(statement.column_names()));
    }
}

#[test]
fn white_space_means_what_it_does_to_sqlite() {
    const SCHEMA: &str = "CREATE TABLE child (id REFERENCES t ON DELETE CASCADE);
        INSERT INTO child VALUES (1)";
    for space in [
        "\u{a0}", "\u{85}", "\u{3000}", "\u{2028}", "\u{feff}", "\x0b", "\x0c",
    ] {
        for template in [
            "_DROP TABLE t",
            " _DROP TABLE t",
            "DROP _TABLE t",
            "DROP TABLE t_",
        ] {
            let (database, sql) = (Database::new(), template.replace('_', space));
            let mut session = database.open_session();
            run_script(&mut session, SCHEMA);
            let is_valid = database.connect().prepare(&sql).is_ok();
            run_script(&mut session, "BEGIN");
            assert_eq!(run_sql(&mut session, &sql).is_ok(), is_valid, "{sql:?}");
            let child_count = query_text(&mut session, "SELECT count(*) FROM child");
            assert_eq!(child_count, "1", "{sql:?}");
        }
    }
}

#[test]
fn keyword_as_a_name_does_not_change_the_kind() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(&mut session, "DELETE FROM t");
    let sql = "WITH replace AS (SELECT 1) SELECT * FROM replace";
    assert_eq!(
        run_sql(&mut session, sql)
            .unwrap()
            .changes
            .affected_row_count,
        0
    );
    run_script(
        &mut session,
        "EXPLAIN SELECT 1 pragma; EXPLAIN PRAGMA table_info(t)",
    );
    let code = get_error_code(&mut session, "EXPLAIN PRAGMA journal_mode = OFF");
    assert_eq!(code, "SQLITE_AUTH");
}

#[test]
fn ignored_pragmas_return_a_row() {
    let database = Database::new();
    let mut session = database.open_session();
    for pragma in [
        "wal_checkpoint",
        "wal_checkpoint(TRUNCATE)",
        "mmap_size",
        "mmap_size = 1",
    ] {
        assert_eq!(query_text(&mut session, &format!("PRAGMA {pragma}")), "0");
    }
}

#[test]
fn auto_vacuum_applies_before_the_first_table() {
    for (script, expected_mode) in [
        ("PRAGMA auto_vacuum = INCREMENTAL", Some("2")),
        ("PRAGMA main.auto_vacuum('1')", Some("1")),
        (
            "PRAGMA auto_vacuum = FULL; PRAGMA auto_vacuum = 2",
            Some("2"),
        ),
        ("BEGIN; PRAGMA auto_vacuum = NONE; COMMIT", Some("0")),
        ("BEGIN; PRAGMA auto_vacuum = FULL; COMMIT", None),
    ] {
        let database = Database::new();
        (database.connect().execute_batch("DROP TABLE t; VACUUM")).unwrap();
        let mut session = database.open_session();
        let request =
            StreamRequest::Sequence(format!("{script}; CREATE TABLE u (a)").as_str().into());
        let result = send_request(&mut session, request, Access::ReadWrite);
        let mode = result.map(|_| query_text(&mut session, "PRAGMA auto_vacuum"));
        assert_eq!(mode.ok().as_deref(), expected_mode, "{script}");
    }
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

#[test]
fn delete_may_exceed_the_quota_only_if_its_triggers_store_nothing() {
    let command = "INSERT INTO search (search, rowid, name) VALUES ('delete', old.id, old.name)";
    for (body, expected) in [
        ("DELETE FROM plain", true),
        (command, true),
        (
            "INSERT INTO [search] (`SEARCH`, rowid, name) SELECT 'delete', old.id, old.name",
            true,
        ),
        (&format!("{command}, (NULL, NULL, 'data')"), false),
        (
            &format!("{command}; INSERT INTO search VALUES ('data')"),
            false,
        ),
        (
            "REPLACE INTO plain (plain, data) VALUES ('delete', 'data')",
            false,
        ),
        ("UPDATE plain SET data = 'data'", false),
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        let has_only_deletes = session.share_delete_flag();
        run_script(
            &mut session,
            &format!(
                "CREATE VIRTUAL TABLE search USING fts5 (name, content = t, content_rowid = id);
                 INSERT INTO search (search) VALUES ('rebuild');
                 CREATE TABLE plain (plain PRIMARY KEY, data) WITHOUT ROWID;
                 CREATE TRIGGER removal AFTER DELETE ON t BEGIN {body}; END"
            ),
        );
        // The second run could use a cached program.
        for _ in 0..2 {
            run_script(&mut session, "DELETE FROM t WHERE id = 1");
            let actual = has_only_deletes.load(std::sync::atomic::Ordering::Relaxed);
            assert_eq!(actual, expected, "{body}");
        }
    }
}
