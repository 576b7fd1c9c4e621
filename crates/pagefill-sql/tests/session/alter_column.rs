use crate::*;

const SCHEMA: &str = r#"
    CREATE TABLE "a ""b" (
        id INTEGER PRIMARY KEY AUTOINCREMENT, -- a comment, with a comma
        `x``y` TEXT DEFAULT (max(1, 2)) UNIQUE ON CONFLICT IGNORE,
        doubled AS (id * 2),
        CHECK ("a ""b".id > 0)
    );
    CREATE INDEX by_x ON "a ""b" (`x``y` DESC);
    CREATE TABLE child (id REFERENCES "a ""b" ON DELETE CASCADE, note);
    CREATE TRIGGER add_child AFTER INSERT ON "a ""b" BEGIN INSERT INTO child (id) VALUES (new.id); END;
    CREATE VIEW v (id, x, doubled, added) AS SELECT * FROM "a ""b";
    INSERT INTO "a ""b" VALUES (1, 'first'), (2, '10'), (3, '9'), (4, NULL), (5, 'last');
    DELETE FROM "a ""b" WHERE id IN (1, 5);
    ALTER TABLE "a ""b" ADD COLUMN added DEFAULT 'old';"#;
const STATE_SQL: &str = "SELECT concat_ws(' | ',
    (SELECT group_concat(concat_ws(' ', id, quote(x), doubled, added) ORDER BY x) FROM v),
    (SELECT group_concat(rowid) FROM child),
    (SELECT * FROM pragma_integrity_check), (SELECT * FROM pragma_foreign_keys))";

fn create_session(database: &Database) -> Session {
    let mut session = database.open_session();
    run_script(&mut session, &format!("PRAGMA foreign_keys = ON; {SCHEMA}"));
    session
}

#[test]
fn altered_table_keeps_its_rows_keys_and_dependents() {
    let database = Database::new();
    let mut session = create_session(&database);
    let counters = session.get_counters();
    for sql in [
        r#"alter table main.[A "b] alter column "x`y" to "x`y" INTEGER -- comment"#,
        r#"ALTER TABLE "a ""b" ALTER COLUMN added TO added NOT NULL DEFAULT 'new'"#,
        r#"ALTER TABLE "a ""b" ALTER COLUMN id TO id integer NOT NULL"#,
        "ALTER TABLE child ALTER COLUMN note TO remark TEXT DEFAULT 'none'",
    ] {
        send_request(
            &mut session,
            StreamRequest::Describe(sql.into()),
            Access::ReadWrite,
        )
        .unwrap();
        run_sql(&mut session, sql).expect(sql);
    }
    assert!(!session.has_stream_state() && session.get_counters() == counters);
    run_script(
        &mut session,
        r#"INSERT INTO "a ""b" (`x``y`) VALUES ('11'), (9)"#,
    );
    assert_eq!(
        query_text(&mut session, STATE_SQL),
        "4 NULL 8 old,3 9 6 old,2 10 4 old,6 11 12 new | 2,3,4,5 | ok | 1"
    );
    assert_eq!(
        query_text(&mut session, "SELECT group_concat(remark) FROM child"),
        "none"
    );
    run_sql(&mut session, "DROP INDEX by_x").unwrap();
}

#[test]
fn failed_alteration_changes_nothing() {
    let database = Database::new();
    let mut session = create_session(&database);
    let state = query_text(&mut session, STATE_SQL);
    for is_in_transaction in [false, true] {
        for (suffix, expected_text) in [
            (
                "`x``y` TO renamed TEXT NOT NULL",
                "NOT NULL constraint failed",
            ),
            (
                "added TO added UNIQUE ON CONFLICT IGNORE",
                "UNIQUE constraint failed",
            ),
            ("added TO added, other", "more than one column"),
            ("added TO added TEXT DEFAULT", "syntax error"),
            ("missing TO missing TEXT", "no such column"),
        ] {
            let sql = format!(r#"ALTER TABLE "a ""b" ALTER COLUMN {suffix}"#);
            let error = run_sql(&mut session, &sql).unwrap_err();
            assert!(error.message.contains(expected_text), "{sql}: {error}");
            assert_eq!(session.has_stream_state(), is_in_transaction);
            assert_eq!(query_text(&mut session, STATE_SQL), state);
        }
        run_sql(
            &mut session,
            if is_in_transaction { "COMMIT" } else { "BEGIN" },
        )
        .unwrap();
    }
    let request = create_request("ALTER TABLE t ALTER COLUMN name TO name");
    let error = send_request(&mut session, request, Access::ReadOnly).unwrap_err();
    assert_eq!(error.code, "SQLITE_READONLY");
}

#[test]
fn rowids_stay_when_their_alias_changes_type() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(&mut session, "UPDATE t SET id = id * 7");
    for column_type in ["TEXT", "INTEGER", "BIGINT", "INTEGER"] {
        let sql = format!("ALTER TABLE t ALTER COLUMN id TO id {column_type} NOT NULL");
        run_script(&mut session, &sql);
        let sql = "SELECT group_concat(concat(rowid, name, id)) FROM t";
        assert_eq!(query_text(&mut session, sql), "7a7,14b14", "{column_type}");
    }
}

#[test]
fn key_does_not_become_an_alias_of_other_rowids() {
    for key in ["NULL", "5"] {
        let database = Database::new();
        let mut session = database.open_session();
        let script =
            format!("CREATE TABLE k (id INT PRIMARY KEY); INSERT INTO k VALUES (1), ({key})");
        run_script(&mut session, &script);
        let sql = "ALTER TABLE k ALTER COLUMN id TO id INTEGER NOT NULL";
        let error = run_sql(&mut session, sql).unwrap_err();
        assert!(
            error.message.contains("would replace the rowids"),
            "{error}"
        );
        let sql = "SELECT quote(id) FROM k WHERE rowid = 2";
        assert_eq!(query_text(&mut session, sql), key);
    }
}

#[test]
fn conversion_does_not_orphan_child_rows() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(
        &mut session,
        "PRAGMA foreign_keys = OFF;
         CREATE TABLE parent (code TEXT UNIQUE);
         CREATE TABLE child (code TEXT REFERENCES parent (code), other);
         INSERT INTO parent VALUES ('007'), ('8');
         INSERT INTO child VALUES ('007', 1), ('old orphan', 2);
         ALTER TABLE parent ALTER COLUMN code TO code INTEGER",
    );
    let sql = "ALTER TABLE parent ALTER COLUMN code TO code TEXT";
    assert_eq!(get_error_code(&mut session, sql), "SQLITE_CONSTRAINT");
    run_script(
        &mut session,
        "ALTER TABLE child ALTER COLUMN other TO other REFERENCES parent (code);
         ALTER TABLE child ALTER COLUMN code TO code INTEGER REFERENCES parent (code);
         ALTER TABLE parent ALTER COLUMN code TO code TEXT",
    );
}
