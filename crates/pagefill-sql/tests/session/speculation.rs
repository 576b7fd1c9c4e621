use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use rusqlite::functions::FunctionFlags;

use crate::*;

#[test]
fn speculation_runs_every_statement_and_leaves_no_effect() {
    let database = Database::new();
    // The index lacks the entries of both rows, as it does when its pages are faked.
    let script = "CREATE INDEX names ON t (name) WHERE 0; PRAGMA writable_schema = ON;
                  UPDATE sqlite_schema SET sql = replace(sql, 'WHERE 0', '')";
    database.connect().execute_batch(script).unwrap();
    let connection = database.connect();
    let observed = Arc::new(Mutex::new(Vec::new()));
    let shared = observed.clone();
    connection
        .create_scalar_function("observe", 1, FunctionFlags::SQLITE_UTF8, move |context| {
            shared.lock().push(context.get::<i64>(0)?);
            Ok(0)
        })
        .unwrap();
    let mut session = Session::new(connection, Limits::default(), Box::new(|| None)).unwrap();
    let count_query = "SELECT observe(count(*)) FROM t NOT INDEXED";
    let mut stored_sql = StoredSql::default();
    stored_sql.insert(1, &count_query.into()).unwrap();
    let batch = create_batch(&[
        "INSERT INTO t VALUES (3, 'invalid')",
        "COMMIT",
        "PRAGMA foreign_keys = OFF",
        count_query,
        "INSERT OR ROLLBACK INTO t VALUES (1, 'duplicate')",
        "DELETE FROM t WHERE id > 0",
    ]);
    let requests = [
        StreamRequest::Batch { batch },
        StreamRequest::Sequence(SqlSource {
            sql: None,
            sql_id: Some(1),
        }),
    ];
    session.speculate(&requests, &stored_sql, Arc::new(|| false), 0);

    assert_eq!(*observed.lock(), [3, 0]);
    assert_eq!(
        query_text(&mut session, "SELECT count(*) FROM t NOT INDEXED"),
        "2"
    );
    assert!(!session.has_stream_state());
    assert_eq!(
        get_error_code(&mut session, "INSERT INTO t VALUES (3, 'invalid')"),
        "SQLITE_CONSTRAINT"
    );
    assert_eq!(
        get_error_code(&mut session, "DELETE FROM t WHERE id > 0"),
        "SQLITE_CORRUPT"
    );
    run_sql(&mut session, "INSERT INTO t VALUES (3, 'c')").unwrap();
}

#[test]
fn speculation_stops_on_request() {
    let database = Database::new();
    let limits = Limits {
        statement_timeout: std::time::Duration::MAX,
        ..Limits::default()
    };
    let mut session = database.open_limited_session(limits);
    let call_count = AtomicUsize::new(0);
    let should_stop = Arc::new(move || call_count.fetch_add(1, Ordering::Relaxed) > 10);
    session.speculate(
        &[
            create_request("DELETE FROM t"),
            create_request(ENDLESS_QUERY),
        ],
        &StoredSql::default(),
        should_stop,
        0,
    );
    assert_eq!(query_text(&mut session, "SELECT count(*) FROM t"), "2");
}
