mod string_functions;

use std::time::Duration;

use bytesize::ByteSize;

use crate::*;

const WRITES: [&str; 9] = [
    "INSERT INTO t (name) VALUES ('c')",
    "WITH ids AS (SELECT 1) DELETE FROM t WHERE id IN ids",
    "DROP TABLE t",
    "ANALYZE",
    "VACUUM",
    "BEGIN IMMEDIATE",
    "PRAGMA user_version = 1",
    "PRAGMA optimize",
    "PRAGMA incremental_vacuum",
];

#[test]
fn read_only_access_rejects_writes_even_if_cached() {
    let database = Database::new();
    let mut session = database.open_session();
    run_sql(&mut session, WRITES[0]).unwrap();
    for sql in WRITES {
        let error =
            send_request(&mut session, create_request(sql), Access::ReadOnly).expect_err(sql);
        assert_eq!(error.code, "SQLITE_READONLY", "{sql}");
    }
    for sql in [
        "SELECT * FROM t",
        "EXPLAIN DELETE FROM t",
        "PRAGMA table_info(t)",
        "PRAGMA integrity_check",
    ] {
        send_request(&mut session, create_request(sql), Access::ReadOnly).expect(sql);
    }
    assert_eq!(database.count_rows(), 3);
}

#[test]
fn read_only_transaction_rejects_writes_until_it_ends() {
    let database = Database::new();
    let mut session = database.open_session();
    for begin in ["BEGIN TRANSACTION READONLY", "begin readonly"] {
        run_sql(&mut session, begin).unwrap();
        for sql in WRITES {
            assert_eq!(
                get_error_code(&mut session, sql),
                "SQLITE_READONLY",
                "{sql}"
            );
        }
        for sql in ["SELECT * FROM t", "COMMIT", "BEGIN", WRITES[0], "COMMIT"] {
            run_sql(&mut session, sql).expect(sql);
        }
    }
    assert_eq!(database.count_rows(), 4);
}

#[test]
fn statements_that_leave_the_database_are_denied() {
    let database = Database::new();
    let mut session = database.open_session();
    let path = database.directory.path().join("other.db");
    for sql in [
        &format!("ATTACH '{}' AS other", path.display()),
        &format!("ATTACH '{}' || '' AS other", path.display()),
        &format!("VACUUM INTO '{}'", path.display()),
        &format!("SELECT load_extension('{}')", path.display()),
        &format!(
            "PRAGMA temp_store_directory = '{}'",
            database.directory.path().display()
        ),
        "ATTACH '' AS other",
        "PRAGMA writable_schema = ON",
        "PRAGMA \"hard_heap_limit\" = 1000000000",
        "EXPLAIN PRAGMA foreign_keys = OFF",
        "SELECT * FROM pragma_optimize",
    ] {
        assert_eq!(get_error_code(&mut session, sql), "SQLITE_AUTH", "{sql}");
    }
    assert!(!path.exists());
    assert_eq!(
        get_error_code(&mut session, "DELETE FROM sqlite_schema"),
        "SQLITE_ERROR"
    );
}

#[test]
fn server_settings_are_reported_but_not_changed() {
    let database = Database::new();
    let mut session = database.open_session();
    assert_eq!(
        query_text(&mut session, "PRAGMA main.journal_mode = WAL"),
        "memory"
    );
    assert_eq!(
        query_text(&mut session, "PRAGMA locking_mode(EXCLUSIVE)"),
        "normal"
    );
    run_sql(&mut session, "PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
    send_request(
        &mut session,
        StreamRequest::Describe("PRAGMA foreign_keys = OFF".into()),
        Access::ReadWrite,
    )
    .unwrap();
    assert!(!session.has_stream_state());
}

#[test]
fn maintenance_and_virtual_tables_work() {
    let database = Database::new();
    let mut session = database.open_session();
    let script = "CREATE VIRTUAL TABLE f5 USING fts5(body); INSERT INTO f5 VALUES ('lazy page fill');
        CREATE VIRTUAL TABLE f4 USING fts4(body); CREATE VIRTUAL TABLE boxes USING rtree(id, low, high);
        PRAGMA user_version = 7; PRAGMA auto_vacuum = INCREMENTAL; VACUUM; PRAGMA incremental_vacuum; PRAGMA optimize";
    send_request(
        &mut session,
        StreamRequest::Sequence(script.into()),
        Access::ReadWrite,
    )
    .unwrap();
    let mut session = database.open_session();
    assert_eq!(
        query_text(&mut session, "SELECT count(*) FROM f5('page')"),
        "1"
    );
    assert_eq!(
        query_text(
            &mut session,
            "SELECT user_version || auto_vacuum FROM pragma_user_version, pragma_auto_vacuum"
        ),
        "72"
    );
}

#[test]
fn limits_fail_the_statement_and_keep_the_session_usable() {
    let database = Database::new();
    let mut session = database.open_limited_session(Limits {
        statement_timeout: Duration::from_millis(20),
        ..Limits::default()
    });
    assert_eq!(
        get_error_code(&mut session, &format!("{ENDLESS_QUERY} WHERE i < 0")),
        "SQLITE_INTERRUPT"
    );
    assert_eq!(query_text(&mut session, "SELECT 1"), "1");

    let size = ByteSize::kb(10);
    let limits = Limits {
        max_response_size: size,
        max_cursor_size: size,
        max_sql_size: size,
        max_value_size: size,
        ..Limits::default()
    };
    let mut session = database.open_limited_session(limits);
    assert_eq!(
        get_error_code(&mut session, ENDLESS_QUERY),
        "RESPONSE_TOO_LARGE"
    );
    assert_eq!(
        get_error_code(&mut session, "SELECT randomblob(20000)"),
        "SQLITE_TOOBIG"
    );
    assert_eq!(
        get_error_code(&mut session, &format!("SELECT {} 1", " ".repeat(20_000))),
        "SQLITE_TOOBIG"
    );
    let request = StreamRequest::SpoolBatch {
        batch: create_batch(&[ENDLESS_QUERY]),
    };
    let Ok(StreamResponse::CursorChunk(chunk)) =
        send_request(&mut session, request, Access::ReadOnly)
    else {
        panic!("expected a chunk");
    };
    assert!(
        chunk
            .lines
            .lines()
            .last()
            .unwrap()
            .contains("RESPONSE_TOO_LARGE")
    );

    let requests: Vec<_> = (0..=1000)
        .map(|sql_id| StreamRequest::StoreSql {
            sql_id,
            sql: "SELECT 1".into(),
        })
        .collect();
    let results = session.execute(&requests, Access::ReadOnly);
    assert_eq!(
        results
            .iter()
            .position(|result| matches!(result, StreamResult::Error { .. })),
        Some(1000)
    );
}

#[test]
fn write_with_an_oversized_result_is_rolled_back() {
    let database = Database::new();
    let mut session = database.open_limited_session(Limits {
        max_response_size: ByteSize::kb(1),
        ..Limits::default()
    });
    assert_eq!(
        get_error_code(&mut session, "DELETE FROM t RETURNING zeroblob(2000)"),
        "RESPONSE_TOO_LARGE"
    );
    assert_eq!(query_text(&mut session, "SELECT count(*) FROM t"), "2");
}

#[test]
fn response_limit_counts_escape_sequences_and_column_names() {
    let database = Database::new();
    let mut session = database.open_limited_session(Limits {
        max_response_size: ByteSize::kb(10),
        ..Limits::default()
    });
    run_sql(&mut session, "SELECT printf('%.5000c', 'x')").unwrap();
    assert_eq!(
        get_error_code(&mut session, "SELECT printf('%.5000c', char(1))"),
        "RESPONSE_TOO_LARGE"
    );
    let request = create_request(&format!("SELECT 1 AS {} WHERE 0", "x".repeat(6000)));
    let results = session.execute(&vec![request; 100], Access::ReadOnly);
    assert!(serde_json::to_vec(&results).unwrap().len() < 30_000);
}

#[test]
fn transaction_past_its_timeout_is_rolled_back_and_refuses_statements_until_rollback() {
    let database = Database::new();
    let transaction_timeout = Duration::from_millis(500);
    let mut session = database.open_limited_session(Limits {
        transaction_timeout,
        ..Limits::default()
    });
    let begin = StreamRequest::Sequence("SAVEPOINT s; DELETE FROM t".into());
    send_request(&mut session, begin, Access::ReadWrite).unwrap();
    std::thread::sleep(transaction_timeout);

    // Even a request without a statement releases the write lock.
    let response = send_request(
        &mut session,
        StreamRequest::GetAutocommit,
        Access::ReadWrite,
    );
    let is_autocommit = false;
    assert_eq!(
        response,
        Ok(StreamResponse::GetAutocommit { is_autocommit })
    );
    run_sql(
        &mut database.open_session(),
        "INSERT INTO t VALUES (3, 'c')",
    )
    .unwrap();
    run_sql(&mut session, "ROLLBACK TO s").unwrap();
    for sql in ["DELETE FROM t", "COMMIT", "RELEASE s", "SELECT 1"] {
        assert_eq!(get_error_code(&mut session, sql), "TRANSACTION_TIMEOUT");
    }
    assert!(session.has_stream_state());
    run_sql(&mut session, "rollback transaction").unwrap();
    assert!(!session.has_stream_state());
    assert_eq!(database.count_rows(), 3);

    // The next transaction has a timeout of its own.
    let transaction = StreamRequest::Sequence("BEGIN; DELETE FROM t; COMMIT".into());
    send_request(&mut session, transaction, Access::ReadWrite).unwrap();
    assert_eq!(database.count_rows(), 0);
}
