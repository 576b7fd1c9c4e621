//! A pooled session must answer as a new connection does, whatever other connections have changed.

use crate::*;

fn create_view(rate: u32) -> String {
    format!(
        "DROP VIEW IF EXISTS rates;
         CREATE VIEW rates AS WITH r (rate) AS (VALUES ({rate})) SELECT * FROM r;"
    )
}

#[test]
fn view_of_constants_follows_its_replacement() {
    let database = Database::new();
    let (mut session, mut other) = (database.open_session(), database.open_session());
    run_script(&mut session, "CREATE TEMP TABLE copies (rate)");
    for rate in 1..=6 {
        let writer = if rate % 2 == 0 {
            &mut other
        } else {
            &mut session
        };
        run_script(writer, &create_view(rate));
        let copy = "INSERT INTO copies SELECT * FROM rates RETURNING rate";
        let new_query = format!("SELECT rate, {rate} FROM rates");
        let mut queries = ["SELECT * FROM rates", copy, &new_query];
        queries.rotate_left(rate as usize % 3);
        for sql in queries {
            assert_eq!(query_text(&mut session, sql), rate.to_string(), "{sql}");
        }
    }
    run_script(&mut other, "DROP VIEW rates");
    let code = get_error_code(&mut session, "SELECT * FROM rates");
    assert_eq!(code, "SQLITE_ERROR");
}

#[test]
fn schema_pragmas_see_another_connections_changes() {
    for sql in [
        "PRAGMA index_list(child)",
        "PRAGMA index_info(child_by_id)",
        "PRAGMA foreign_key_list(child)",
        "PRAGMA foreign_key_check",
        "SELECT * FROM pragma_index_list('child')",
    ] {
        let database = Database::new();
        let mut session = database.open_session();
        run_script(&mut session, "SELECT * FROM t");
        let script = "PRAGMA foreign_keys = OFF; CREATE TABLE child (id REFERENCES t);
                      CREATE INDEX child_by_id ON child (id); INSERT INTO child VALUES (7)";
        database.connect().execute_batch(script).unwrap();
        assert_eq!(run_sql(&mut session, sql).unwrap().rows.len(), 1, "{sql}");
    }
}

#[test]
fn integrity_check_sees_another_connections_full_text_changes() {
    let database = Database::new();
    let (mut session, mut other) = (database.open_session(), database.open_session());
    let insert = "INSERT INTO documents VALUES ('alpha')";
    run_script(
        &mut other,
        "CREATE VIRTUAL TABLE documents USING FTS5 (body)",
    );
    for sql in ["PRAGMA integrity_check", "SELECT * FROM pragma_quick_check"] {
        for begin in ["", "BEGIN", "BEGIN; UPDATE t SET name = 'c'"] {
            run_script(&mut session, "SELECT * FROM documents ('alpha')");
            run_script(&mut other, insert);
            run_script(&mut session, begin);
            assert_eq!(query_text(&mut session, sql), "ok", "{begin}; {sql}");
            assert!(session.reset());
        }
    }
}

/// SQLite applies the pragma when it prepares it, but expires other statements only when it runs it.
#[test]
fn failed_pragma_leaves_no_statement_without_foreign_key_checks() {
    let database = Database::new();
    let mut session = database.open_session();
    let insert = "INSERT INTO child VALUES (7)";
    let script = "CREATE TABLE child (id REFERENCES t); PRAGMA foreign_keys = OFF";
    run_script(&mut session, script);
    run_sql(&mut session, insert).unwrap();
    let stmt = Stmt::new("PRAGMA foreign_keys = ON", vec![Value::Null]);
    let result = send_request(
        &mut session,
        StreamRequest::Execute { stmt },
        Access::ReadWrite,
    );
    assert_eq!(result.unwrap_err().code, "ARGS_INVALID");
    assert_eq!(get_error_code(&mut session, insert), "SQLITE_CONSTRAINT");
    assert!(!session.reset());
}
