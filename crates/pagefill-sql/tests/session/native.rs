//! The behavior of `ClientProfile::Native`, and the extensions of the protocol.

use std::time::Duration;

use serde_json::json;

use crate::*;

#[test]
fn infinite_floats_and_invalid_text_round_trip() {
    let encoded_values = json!([
        {"type": "float", "value": "Infinity"},
        {"type": "float", "value": "-Infinity"},
        {"type": "text", "base64": "Yf8"},
    ]);
    let arguments = serde_json::from_value(encoded_values.clone()).unwrap();
    let sql = "SELECT ?1, ?2, ?3 WHERE ?1 = 9e999 AND ?2 = -9e999 AND ?3 = CAST(x'61ff' AS TEXT)";
    let request = StreamRequest::Execute {
        stmt: Stmt::new(sql, arguments),
    };
    let database = Database::new();
    let response = send_request(
        &mut database.open_native_session(),
        request.clone(),
        Access::ReadOnly,
    );
    assert_eq!(
        json!(response.unwrap())["result"]["rows"][0],
        encoded_values
    );

    let mut session = database.open_session();
    let error = send_request(&mut session, request, Access::ReadOnly).unwrap_err();
    assert_eq!(error.code, "VALUE_NOT_REPRESENTABLE");
    assert_eq!(
        get_error_code(&mut session, "SELECT CAST(x'61ff' AS TEXT)"),
        "VALUE_NOT_REPRESENTABLE"
    );
}

#[test]
fn error_has_the_extended_code_of_sqlite() {
    let database = Database::new();
    let mut session = database.open_session();
    run_script(
        &mut session,
        "CREATE TABLE child (id INT NOT NULL UNIQUE REFERENCES t) STRICT; INSERT INTO child VALUES (1)",
    );
    for (sql, extended_code, raw_code) in [
        (
            "INSERT INTO t VALUES (1, 'c')",
            "SQLITE_CONSTRAINT_PRIMARYKEY",
            1555,
        ),
        (
            "INSERT INTO t VALUES (3, 'invalid')",
            "SQLITE_CONSTRAINT_CHECK",
            275,
        ),
        (
            "INSERT INTO child VALUES (1)",
            "SQLITE_CONSTRAINT_UNIQUE",
            2067,
        ),
        (
            "INSERT INTO child VALUES (9)",
            "SQLITE_CONSTRAINT_FOREIGNKEY",
            787,
        ),
        (
            "INSERT INTO child VALUES (NULL)",
            "SQLITE_CONSTRAINT_NOTNULL",
            1299,
        ),
        (
            "INSERT INTO child VALUES ('a')",
            "SQLITE_CONSTRAINT_DATATYPE",
            3091,
        ),
        (
            "SELECT 1 ORDER BY 1 COLLATE missing",
            "SQLITE_ERROR_MISSING_COLLSEQ",
            257,
        ),
        ("SELECT missing", "SQLITE_ERROR", 1),
        ("ATTACH ':memory:' AS other", "SQLITE_AUTH", 23),
        ("SELECT zeroblob(1e9) || 'a'", "SQLITE_TOOBIG", 18),
    ] {
        let error = json!(run_sql(&mut session, sql).unwrap_err());
        assert_eq!(error["extended_code"], extended_code, "{sql}");
        assert_eq!(error["raw_code"], raw_code, "{sql}");
        let primary_code: Vec<_> = extended_code.split('_').take(2).collect();
        assert_eq!(error["code"], primary_code.join("_"), "{sql}");
    }
    let error = json!(run_sql(&mut session, "SELECT ?").unwrap_err());
    assert_eq!(error.as_object().unwrap().len(), 2, "{error}");
}

#[test]
fn rollback_by_a_conflict_clause_returns_to_autocommit() {
    let database = Database::new();
    let mut session = database.open_native_session();
    run_script(
        &mut session,
        "CREATE TABLE keys (id UNIQUE ON CONFLICT ROLLBACK); INSERT INTO keys VALUES (1);
         CREATE TRIGGER guard BEFORE DELETE ON keys BEGIN SELECT RAISE(ROLLBACK, 'kept'); END",
    );
    for sql in [
        "INSERT OR ROLLBACK INTO t VALUES (1, 'c')",
        "INSERT INTO keys VALUES (1)",
        "DELETE FROM keys",
    ] {
        run_script(&mut session, "BEGIN; DELETE FROM t WHERE id = 2");
        assert_eq!(get_error_code(&mut session, sql), "SQLITE_CONSTRAINT");
        assert!(!session.is_in_transaction(), "{sql}");
        assert_eq!(query_text(&mut session, "SELECT count(*) FROM t"), "2");
    }
}

#[test]
fn rollback_by_the_server_aborts_the_transaction() {
    let database = Database::new();
    let mut session = database.open_limited_session(Limits {
        statement_timeout: Duration::from_millis(200),
        ..Limits::default()
    });
    session.set_profile(ClientProfile::Native);
    run_script(&mut session, "BEGIN");
    let endless_write = format!("INSERT INTO t (name) SELECT max(i) FROM ({ENDLESS_QUERY})");
    assert_eq!(
        get_error_code(&mut session, &endless_write),
        "SQLITE_INTERRUPT"
    );
    assert!(session.is_in_transaction());
    assert_eq!(
        get_error_code(&mut session, "DELETE FROM t"),
        "TRANSACTION_ABORTED"
    );
}

#[test]
fn text_of_a_request_does_not_change_its_meaning() {
    let database = Database::new();
    let mut session = database.open_native_session();
    assert_eq!(
        query_text(&mut session, r#"SELECT "missing" FROM t"#),
        "missing"
    );

    run_script(
        &mut session,
        "CREATE TABLE child (id REFERENCES t DEFERRABLE INITIALLY DEFERRED)",
    );
    let requests = ["BEGIN;", "INSERT INTO child VALUES (3)", "COMMIT;"].map(|sql| {
        let mut stmt = Stmt::new(sql, Vec::new());
        stmt.want_rows = Some(true);
        StreamRequest::Execute { stmt }
    });
    assert_eq!(
        list_request_codes(&mut session, &requests),
        ["OK", "OK", "SQLITE_CONSTRAINT"]
    );
    run_script(&mut session, "INSERT INTO t (id) VALUES (3); COMMIT");
}
