use serde_json::json;

use crate::*;

fn send_json(session: &mut Session, request: serde_json::Value) -> serde_json::Value {
    let results = session.execute(
        &[serde_json::from_value(request).unwrap()],
        Access::ReadWrite,
    );
    let text = serde_json::to_string(&results[0]).unwrap();
    assert_eq!(
        serde_json::from_str::<StreamResult>(&text).unwrap(),
        results[0]
    );
    serde_json::from_str(&text).unwrap()
}

#[test]
fn values_round_trip() {
    let database = Database::new();
    let values = json!([
        {"type": "null"},
        {"type": "integer", "value": "-9223372036854775808"},
        {"type": "float", "value": 0.30000000000000004},
        {"type": "text", "value": "\u{0}\"é"},
        {"type": "blob", "base64": "AP8"},
        {"type": "blob", "base64": ""},
    ]);
    let request = json!({"type": "execute", "stmt": {"sql": "SELECT ?, ?, ?, ?, ?, ?", "args": values}, "unknown": 1});
    let response = send_json(&mut database.open_session(), request);
    assert_eq!(response["response"]["result"]["rows"], json!([values]));
}

#[test]
fn arguments_must_match_parameters() {
    let database = Database::new();
    let mut session = database.open_session();
    let value = json!({"type": "integer", "value": "2"});
    let mut send = |sql: &str, argument_count: usize, names: &[&str]| {
        let named_args: Vec<_> = names
            .iter()
            .map(|name| json!({"name": name, "value": value}))
            .collect();
        let stmt =
            json!({"sql": sql, "args": vec![&value; argument_count], "named_args": named_args});
        send_json(&mut session, json!({"type": "execute", "stmt": stmt}))
    };
    assert_eq!(
        send("SELECT ? * :a * @b * $c", 1, &["a", "@b", "c"])["response"]["result"]["rows"][0][0]["value"],
        "16"
    );
    for response in [
        send("SELECT ?", 0, &[]),
        send("SELECT ?", 2, &[]),
        send("SELECT :a, :b", 0, &["a"]),
        send("SELECT :a", 0, &["a", "b"]),
    ] {
        assert_eq!(response["error"]["code"], "ARGS_INVALID");
    }
}

#[test]
fn batch_evaluates_conditions() {
    let database = Database::new();
    let mut session = database.open_session();
    let response = send_json(
        &mut session,
        json!({"type": "batch", "batch": {"steps": [
            {"stmt": {"sql": "BEGIN"}},
            {"stmt": {"sql": "DELETE FROM t WHERE id = 2"}, "condition": {"type": "not", "cond": {"type": "is_autocommit"}}},
            {"stmt": {"sql": "INSERT INTO t VALUES (1, 'duplicate')"}, "condition": {"type": "ok", "step": 1}},
            {"stmt": {"sql": "COMMIT"}, "condition": {"type": "and", "conds": [{"type": "ok", "step": 1}, {"type": "ok", "step": 2}]}},
            {"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "or", "conds": [{"type": "error", "step": 3}, {"type": "error", "step": 2}]}},
        ]}}),
    );
    let result = &response["response"]["result"];
    assert_eq!(result["step_results"][1]["affected_row_count"], 1);
    assert_eq!(result["step_errors"][2]["code"], "SQLITE_CONSTRAINT");
    assert!(result["step_results"][3].is_null() && result["step_errors"][3].is_null());
    assert!(!session.is_in_transaction());
    assert_eq!(database.count_rows(), 2);

    let steps = json!([{"stmt": {"sql": "DELETE FROM t"}}, {"stmt": {"sql": "SELECT 1"}, "condition": {"type": "ok", "step": 1}}]);
    let response = send_json(
        &mut session,
        json!({"type": "batch", "batch": {"steps": steps}}),
    );
    assert_eq!(response["error"]["code"], "BATCH_COND_INVALID");
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn semicolons_split_only_between_statements() {
    let database = Database::new();
    let mut session = database.open_session();
    let script = "; CREATE TABLE [a;b] (\"c;\" TEXT); -- comment; '
        CREATE TRIGGER copy AFTER INSERT ON t BEGIN
            INSERT INTO [a;b] SELECT CASE WHEN 1 THEN new.name END; SELECT 1;
        END; /* ; */ INSERT INTO t VALUES (3, 'x'';y')";
    send_request(
        &mut session,
        StreamRequest::Sequence(script.into()),
        Access::ReadWrite,
    )
    .unwrap();
    assert_eq!(
        query_text(&mut session, "SELECT * FROM `a;b`;; -- end"),
        "x';y"
    );
    assert_eq!(
        get_error_code(&mut session, "SELECT 1; SELECT 2"),
        "SQL_MANY_STATEMENTS"
    );
    assert_eq!(
        get_error_code(&mut session, "SELECT $a('); SELECT 2"),
        "SQL_MANY_STATEMENTS"
    );
    assert_eq!(
        get_error_code(&mut session, " ; /* nothing"),
        "SQL_NO_STATEMENT"
    );
}

#[test]
fn columns_follow_schema_changes_of_other_connections() {
    let database = Database::new();
    let mut session = database.open_session();
    assert_eq!(
        run_sql(&mut session, "SELECT * FROM t").unwrap().cols.len(),
        2
    );
    database
        .connect()
        .execute_batch("ALTER TABLE t ADD x")
        .unwrap();
    assert_eq!(
        run_sql(&mut session, "SELECT * FROM t").unwrap().cols.len(),
        3
    );
    database
        .connect()
        .execute_batch("ALTER TABLE t ADD y REAL")
        .unwrap();
    let response = send_json(
        &mut session,
        json!({"type": "describe", "sql": "SELECT * FROM t WHERE id = :id"}),
    );
    assert_eq!(
        response["response"]["result"]["cols"][3],
        json!({"name": "y", "decltype": "REAL"})
    );
    assert_eq!(
        response["response"]["result"]["params"],
        json!([{"name": ":id"}])
    );
}

#[test]
fn large_cursor_is_read_in_chunks_and_small_cursor_leaves_no_state() {
    let database = Database::new();
    let mut session = database.open_session();
    for (row_count, is_chunked) in [(10, false), (100_000, true)] {
        let batch = create_batch(&[
            &format!("{ENDLESS_QUERY} LIMIT {row_count}"),
            "SELECT missing",
        ]);
        let mut request = StreamRequest::SpoolBatch { batch };
        let (mut entries, mut chunk_count) = (Vec::<CursorEntry>::new(), 0);
        while chunk_count == 0 || session.has_stream_state() {
            let Ok(StreamResponse::CursorChunk(chunk)) =
                send_request(&mut session, request, Access::ReadOnly)
            else {
                panic!("expected a chunk");
            };
            assert!(chunk.lines.len() < 1_100_000);
            assert_eq!(chunk.is_last, !session.has_stream_state());
            entries.extend(
                chunk
                    .lines
                    .lines()
                    .map(|line| serde_json::from_str::<CursorEntry>(line).unwrap()),
            );
            (request, chunk_count) = (StreamRequest::ReadSpool, chunk_count + 1);
        }
        assert_eq!(chunk_count > 1, is_chunked);
        assert_eq!(entries.len(), row_count + 3);
        assert_eq!(
            entries[row_count],
            CursorEntry::Row {
                row: vec![Value::Integer {
                    value: row_count as i64
                }]
            }
        );
        assert!(matches!(
            entries[row_count + 2],
            CursorEntry::StepError { step: 1, .. }
        ));
    }
}

#[test]
fn reset_succeeds_only_if_all_state_is_cleared() {
    let database = Database::new();
    for (sql, has_state, is_reusable) in [
        ("INSERT INTO t (name) VALUES ('c')", false, true),
        ("PRAGMA foreign_keys = ON", false, true),
        ("PRAGMA foreign_keys = OFF", true, true),
        ("BEGIN IMMEDIATE", true, true),
        ("PRAGMA case_sensitive_like = ON", true, false),
        ("CREATE TEMP TABLE x (a)", true, false),
        ("CREATE VIEW temp.x AS SELECT 1", true, false),
        (
            "CREATE TEMP TRIGGER x AFTER INSERT ON main.t BEGIN SELECT 1; END",
            true,
            false,
        ),
        ("ALTER TABLE t RENAME name TO title", false, true),
        ("VACUUM", false, true),
        ("PRAGMA legacy_alter_table = OFF", false, true),
        ("PRAGMA legacy_alter_table = ON", true, false),
    ] {
        let mut session = database.open_session();
        run_sql(&mut session, sql).unwrap();
        assert_eq!(
            (session.has_stream_state(), session.reset()),
            (has_state, is_reusable),
            "{sql}"
        );
        assert_eq!(session.get_counters(), Counters::default());
        assert_eq!(query_text(&mut session, "PRAGMA foreign_keys"), "1");
    }
}

#[test]
fn close_rolls_back_and_rejects_later_requests() {
    let database = Database::new();
    let mut session = database.open_session();
    session.execute(
        &[
            create_request("BEGIN"),
            create_request("DELETE FROM t"),
            StreamRequest::Close,
        ],
        Access::ReadWrite,
    );
    assert!(session.is_closed() && !session.is_in_transaction());
    assert_eq!(get_error_code(&mut session, "SELECT 1"), "STREAM_CLOSED");
    assert_eq!(database.count_rows(), 2);
}

#[test]
fn math_functions_follow_sqlite_typing() {
    let database = Database::new();
    let sql = "SELECT concat_ws(' ', floor(7), ceil(1.2), sqrt('16'), pow(2, 10), log(100), log(2, 8), mod(7, 4),
                      quote(ln(0)), quote(sqrt(-1)), quote(sin('text')), round(pi(), 2))";
    assert_eq!(
        query_text(&mut database.open_session(), sql),
        "7 2.0 4.0 1024.0 2.0 3.0 3.0 NULL NULL NULL 3.14"
    );
}

#[test]
fn new_session_reads_no_page_and_errors_include_the_io_cause() {
    let database = Database::new();
    let path = database.directory.path().join("invalid.db");
    std::fs::write(&path, [7; 4096]).unwrap();
    let mut session = Session::new(
        Connection::open(path).unwrap(),
        Limits::default(),
        Box::new(|| None),
    )
    .unwrap();
    assert_eq!(
        get_error_code(&mut session, "SELECT * FROM t"),
        "SQLITE_NOTADB"
    );

    let connection = database.connect();
    connection
        .execute_batch("PRAGMA max_page_count = 2")
        .unwrap();
    let mut session = Session::new(
        connection,
        Limits::default(),
        Box::new(|| Some(FileFailure::Other("quota".into()))),
    )
    .unwrap();
    let error = run_sql(&mut session, "CREATE TABLE u (a)").unwrap_err();
    assert_eq!(
        error,
        Error::new("SQLITE_FULL", "database or disk is full: quota")
    );
}

#[test]
fn statement_sees_the_schema_change_of_another_connection() {
    let database = Database::new();
    let mut session = database.open_session();
    for (change, sql) in [
        ("ALTER TABLE t ADD c", "INSERT INTO t VALUES (3, 'c', 1)"),
        ("ALTER TABLE t ADD d", "INSERT INTO t (d) VALUES (1)"),
        ("ALTER TABLE t DROP d", "ALTER TABLE t ADD d"),
        (
            "CREATE UNIQUE INDEX i ON t (c)",
            "INSERT INTO t (c) VALUES (1) ON CONFLICT (c) DO NOTHING",
        ),
        ("DROP INDEX i", "CREATE INDEX i ON t (c)"),
        ("ALTER TABLE t ADD e", "SELECT * FROM t ORDER BY 5"),
    ] {
        run_sql(&mut session, "SELECT * FROM t").unwrap();
        database.connect().execute_batch(change).unwrap();
        run_sql(&mut session, sql).expect(sql);
    }
}
