//! The timeout of schema changes. A timeout of zero stops any statement that reaches a progress callback.

use std::time::Duration;

use crate::*;

const SERIES: &str = "WITH RECURSIVE n(i) AS (VALUES (3) UNION ALL SELECT i + 1 FROM n LIMIT 1000)";

#[test]
fn schema_change_and_the_rest_of_its_transaction_outlast_the_statement_timeout() {
    let database = Database::new();
    let mut session = database.open_limited_session(Limits {
        statement_timeout: Duration::ZERO,
        ..Limits::default()
    });
    let insert = format!("{SERIES} INSERT INTO t SELECT i, i FROM n");
    run_script(
        &mut session,
        &format!("BEGIN; CREATE INDEX t_name ON t (name); {insert}; COMMIT"),
    );
    run_script(
        &mut session,
        "REINDEX; ANALYZE; VACUUM; CREATE TABLE copy AS SELECT * FROM t ORDER BY name",
    );
    assert_eq!(database.count_rows(), 1002);

    let query = format!("{SERIES} SELECT count(*) FROM n");
    for sql in [&query, &format!("CREATE TEMP TABLE scratch AS {query}")] {
        let error = run_sql(&mut session, sql).unwrap_err();
        assert_eq!(error.message, "interrupted: statement-timeout is 0ns");
    }
    run_script(&mut session, "BEGIN");
    assert_eq!(
        get_error_code(&mut session, "DROP TABLE absent"),
        "SQLITE_ERROR"
    );
    assert_eq!(get_error_code(&mut session, &query), "SQLITE_INTERRUPT");
}

#[test]
fn transaction_with_a_schema_change_outlasts_the_transaction_timeout() {
    const TIMEOUT: Duration = Duration::from_millis(1500);
    let database = Database::new();
    let mut session = database.open_limited_session(Limits {
        transaction_timeout: TIMEOUT,
        ..Limits::default()
    });
    run_script(&mut session, "BEGIN; CREATE INDEX t_name ON t (name)");
    std::thread::sleep(TIMEOUT);
    run_script(&mut session, "DELETE FROM t; COMMIT");
    assert_eq!(database.count_rows(), 0);
}

#[test]
fn schema_change_stops_at_its_own_timeout() {
    let database = Database::new();
    let mut session = database.open_limited_session(Limits {
        schema_change_timeout: Duration::from_millis(20),
        ..Limits::default()
    });
    let sql = format!("CREATE TABLE copy AS SELECT count(*) FROM ({ENDLESS_QUERY})");
    let error = run_sql(&mut session, &sql).unwrap_err();
    assert_eq!(error.message, "interrupted: schema-change-timeout is 20ms");
}
