//! `last_insert_rowid()`, `changes()` and `total_changes()`.

use crate::*;

const LOG_SCHEMA: &str = "CREATE TABLE log (value); CREATE TABLE jobs (id)";

/// Returns a new stream whose connection has the counters of another, and one whose connection has none.
fn open_new_streams(database: &Database) -> [Session; 2] {
    let mut used_session = database.open_session();
    run_script(&mut used_session, "REPLACE INTO t VALUES (2, 'b')");
    assert!(used_session.reset());
    [used_session, database.open_session()]
}

#[test]
fn unset_counter_fails_wherever_it_is_evaluated() {
    for function in ["last_insert_rowid()", "changes()", "total_changes()"] {
        let database = Database::new();
        let schema = format!(
            "{LOG_SCHEMA}; CREATE VIEW counter AS SELECT {function};
             CREATE TABLE defaults (value DEFAULT ({function}));
             CREATE TRIGGER run BEFORE INSERT ON jobs BEGIN INSERT INTO log VALUES ({function}); END"
        );
        database.connect().execute_batch(&schema).unwrap();
        for sql in [
            &format!("SELECT {function}"),
            "SELECT * FROM counter",
            &format!("INSERT INTO log VALUES ({function})"),
            &format!("INSERT INTO log VALUES (1), ({function}) RETURNING value"),
            &format!("UPDATE t SET name = {function}"),
            &format!("CREATE TABLE copy AS SELECT {function}"),
            "INSERT INTO defaults DEFAULT VALUES",
            "INSERT INTO jobs VALUES (1)",
        ] {
            for begin in ["", "BEGIN"] {
                for mut session in open_new_streams(&database) {
                    run_script(&mut session, begin);
                    let error = run_sql(&mut session, sql).expect_err(sql);
                    assert_eq!(error.code, "STREAM_STATE_DISCARDED", "{sql}: {error}");
                    assert!(error.message.starts_with(function), "{error}");
                    assert_eq!(query_text(&mut session, "SELECT count(*) FROM log"), "0");
                    assert_eq!(session.has_stream_state(), !begin.is_empty());
                }
            }
        }
        let mut session = database.open_native_session();
        run_script(&mut session, "INSERT INTO jobs VALUES (1)");
        assert_eq!(query_text(&mut session, "SELECT value FROM log"), "0");
    }
}

#[test]
fn counter_that_is_set_to_zero_follows_the_stream() {
    for (write, expected_codes) in [
        (
            "UPDATE t SET name = 'c' WHERE id = 9",
            ["STREAM_STATE_DISCARDED", "OK", "OK"],
        ),
        (
            "INSERT OR IGNORE INTO t VALUES (1, 'c')",
            ["STREAM_STATE_DISCARDED", "OK", "OK"],
        ),
        ("INSERT INTO t VALUES (0, 'c')", ["OK"; 3]),
        ("CREATE TABLE u (a)", ["STREAM_STATE_DISCARDED"; 3]),
    ] {
        let database = Database::new();
        let [mut first, mut second] = open_new_streams(&database);
        run_script(&mut first, write);
        second.set_counters(first.get_counters());
        for session in [&mut first, &mut second] {
            let queries = [
                "SELECT last_insert_rowid()",
                "SELECT changes()",
                "SELECT total_changes()",
            ];
            assert_eq!(list_codes(session, &queries), expected_codes, "{write}");
        }
    }
}

#[test]
fn first_write_of_a_stream_reads_the_counters_that_it_sets() {
    for sql in [
        "INSERT INTO log VALUES (7), (last_insert_rowid())",
        "INSERT INTO log (rowid, value) VALUES (0, 7), (1, last_insert_rowid())",
        // The triggers' statements change 0, 1, 251 and 257 rows.
        "INSERT INTO jobs VALUES (0), (1)",
        "INSERT INTO jobs VALUES (251)",
        "INSERT INTO jobs VALUES (257), (0)",
    ] {
        for index in 0..2 {
            let [database, reference] = [(); 2].map(|()| {
                let database = Database::new();
                let schema = format!(
                    "{LOG_SCHEMA}; CREATE TABLE items AS {ENDLESS_QUERY} LIMIT 300;
                     CREATE TRIGGER run AFTER INSERT ON jobs BEGIN
                         UPDATE items SET i = i WHERE i <= new.id;
                         INSERT INTO log VALUES (changes() || ' ' || last_insert_rowid());
                     END"
                );
                database.connect().execute_batch(&schema).unwrap();
                database
            });
            let (session, reference) =
                (&mut open_new_streams(&database)[index], reference.connect());
            run_script(session, sql);
            reference.execute_batch(sql).unwrap();
            let query =
                "SELECT concat_ws(' ', group_concat(value), changes(), total_changes()) FROM log";
            let expected: String = reference.query_one(query, [], |row| row.get(0)).unwrap();
            assert_eq!(query_text(session, query), expected, "{sql}");
        }
    }
}

#[test]
fn virtual_tables_work_on_a_new_stream() {
    for (module, row) in [
        ("fts3(a)", "'x'"),
        ("fts4(a)", "'x'"),
        ("fts5(a)", "'x'"),
        ("rtree(id, low, high)", "NULL, 1, 2"),
    ] {
        let database = Database::new();
        for sql in [
            &format!("CREATE VIRTUAL TABLE v USING {module}"),
            &format!("INSERT INTO v VALUES ({row})"),
            "PRAGMA integrity_check",
            "DELETE FROM v",
            "VACUUM",
            "DROP TABLE v",
        ] {
            run_script(&mut database.open_session(), sql);
        }
    }
}

#[test]
fn counters_on_pooled_connections_match_those_of_one_connection() {
    const COUNTERS: &str = "SELECT concat_ws(' ', changes(), total_changes(), last_insert_rowid())";
    let (database, reference) = (Database::new(), Database::new());
    let reference = reference.connect();
    let mut sessions = [
        database.open_native_session(),
        database.open_native_session(),
    ];
    let mut counters = Counters::default();
    for (index, sql) in [
        "INSERT INTO t (name) VALUES ('c'), ('d'), ('e')",
        "INSERT INTO t VALUES (100 + changes(), 'f')",
        "INSERT INTO t VALUES (200 + changes(), 'g')",
        "UPDATE t SET name = 'h' WHERE id < 0",
        "UPDATE t SET name = 'i'",
        "INSERT INTO t (name) VALUES ('invalid')",
        "DELETE FROM t WHERE id < 3",
        "INSERT INTO missing VALUES (1)",
        "CREATE TABLE u (a)",
        "CREATE TRIGGER r BEFORE INSERT ON u BEGIN
            UPDATE t SET name = 'j'; INSERT INTO t VALUES (300 + changes(), 'k');
         END",
        "INSERT INTO u SELECT max(id) FROM t",
        "INSERT INTO t (name) VALUES ('l')",
    ]
    .into_iter()
    .enumerate()
    {
        let session = &mut sessions[index % 2];
        assert!(session.reset());
        assert_eq!(query_text(session, COUNTERS), "0 0 0");
        session.set_counters(counters);
        let is_ok = reference.execute_batch(sql).is_ok();
        assert_eq!(run_sql(session, sql).is_ok(), is_ok, "{sql}");
        let expected: String = reference.query_one(COUNTERS, [], |row| row.get(0)).unwrap();
        assert_eq!(query_text(session, COUNTERS), expected, "{sql}");
        counters = session.get_counters();
    }
}

#[test]
fn failed_write_resets_the_change_count_only_if_it_has_run() {
    let database = Database::new();
    let mut first = database.open_session();
    run_script(&mut first, "CREATE TABLE u (a); UPDATE t SET name = 'c'");
    let cached_sql = "DELETE FROM u";
    for (sql, expected) in [
        ("UPDATE t SET name = json('{')", "0"),
        ("UPDATE t SET id = 'text'", "0"),
        ("UPDATE t SET name = missing", "2"),
        ("UPDATE t SET name = ?", "2"),
        // It starts, and then does not compile on the new schema.
        (cached_sql, "2"),
    ] {
        // The connection's own count is 0, which the failure does not change.
        let mut second = database.open_session();
        run_script(&mut second, cached_sql);
        second.set_counters(first.get_counters());
        if sql == cached_sql {
            run_script(&mut first, "DROP TABLE u");
        }
        run_sql(&mut second, sql).expect_err(sql);
        assert_eq!(
            query_text(&mut second, "SELECT changes()"),
            expected,
            "{sql}"
        );
    }
}
