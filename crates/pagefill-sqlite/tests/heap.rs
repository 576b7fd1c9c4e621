//! The allocator is process-wide, so this test has a binary of its own.

use pagefill_sqlite::{install_allocator, set_heap_limit};
use rusqlite::{Connection, ErrorCode};

#[test]
fn allocation_past_the_heap_limit_fails_only_its_statement() {
    // SAFETY: this is the only test of the binary.
    unsafe { install_allocator() }.unwrap();
    set_heap_limit(4 << 20);
    let connection = Connection::open_in_memory().unwrap();
    let get_length = |expression: &str| {
        let sql = format!(
            "WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 1000)
             SELECT length({expression}) FROM series"
        );
        connection
            .query_row(&sql, [], |row| row.get::<_, i64>(0))
            .map_err(|error| error.sqlite_error_code())
    };
    // `group_concat` reallocates its result. Repetition would reveal bytes that stay charged.
    for _ in 0..10 {
        for (expression, expected) in [
            ("randomblob(8000000)", Err(Some(ErrorCode::OutOfMemory))),
            ("randomblob(1000000)", Ok(1_000_000)),
            (
                "group_concat(printf('%08000d', n), '')",
                Err(Some(ErrorCode::OutOfMemory)),
            ),
            ("group_concat(printf('%01000d', n), '')", Ok(1_000_000)),
        ] {
            assert_eq!(get_length(expression), expected, "{expression}");
        }
    }
    // SAFETY: as above.
    assert!(unsafe { install_allocator() }.is_err());
}
