//! SQLite's heap limit applies to the whole process, so this test has a binary of its own.

use bytesize::ByteSize;
use pagefill_hrana::{Stmt, StreamRequest, StreamResult};
use pagefill_sql::{Access, Limits, Session};
use rusqlite::Connection;

#[test]
fn allocation_past_the_heap_limit_fails_only_its_statement() {
    let limits = Limits {
        max_sqlite_heap_size: ByteSize::mib(4),
        ..Limits::default()
    };
    let connection = Connection::open_in_memory().unwrap();
    connection
        .execute_batch("PRAGMA encoding = 'UTF-16'")
        .unwrap();
    let mut session = Session::new(connection, limits, Box::new(|| None)).unwrap();
    let requests = ["SELECT randomblob(8000000)", "SELECT randomblob(1000000)"];
    let results = session.execute(
        &requests.map(|sql| StreamRequest::Sequence(sql.into())),
        Access::ReadOnly,
    );
    let [StreamResult::Error { error }, StreamResult::Ok { .. }] = &results[..] else {
        panic!("unexpected results {results:?}");
    };
    assert_eq!(error.code, "SQLITE_NOMEM");
    assert!(error.message.contains("max-sqlite-heap-size"), "{error}");

    // The statement succeeds, and then the conversion of its result to UTF-8 runs out of memory.
    let stmt = Stmt::new("SELECT CAST(randomblob(2000000) AS TEXT)", Vec::new());
    let results = session.execute(&[StreamRequest::Execute { stmt }], Access::ReadOnly);
    assert!(matches!(&results[0], StreamResult::Error { error } if error.code == "SQLITE_NOMEM"));
}
