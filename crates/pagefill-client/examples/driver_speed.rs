//! Times the driver on an empty tenant: `cargo run --release --example driver_speed -- URL`.
//!
//! `clients/python/tests/measure.py` runs the same operations.

use std::time::Instant;

use pagefill_client::blocking::{Client, Connection};
use pagefill_client::{Config, Result, TransactionMode, params};

const RUN_COUNT: usize = 5;
const POINT_READ_COUNT: i64 = 2_000;

/// Prints the shortest, the median and the longest of the durations of `run`.
fn measure_operation(
    name: &str,
    connection: &mut Connection,
    setup_sql: &str,
    run: impl Fn(&mut Connection) -> Result<()>,
) -> Result<()> {
    let mut durations = Vec::new();
    for _ in 0..RUN_COUNT {
        connection.execute_script(setup_sql)?;
        let started_at = Instant::now();
        run(connection)?;
        durations.push(started_at.elapsed());
    }
    durations.sort();
    let [shortest, median, longest] = [0, RUN_COUNT / 2, RUN_COUNT - 1].map(|run| durations[run]);
    println!("{name}: {shortest:.1?} / {median:.1?} / {longest:.1?}");
    Ok(())
}

fn main() -> Result<()> {
    let url = std::env::args().nth(1).expect("expected the tenant's URL");
    let connection = &mut Client::new()?.connect(&Config::new(&url)?);
    let schema = "CREATE TABLE measured (id INTEGER PRIMARY KEY, name TEXT, score REAL)";
    connection.execute(schema, ())?;
    for row_count in [2_000, 200_000] {
        let name = format!("insert {row_count} rows");
        measure_operation(&name, connection, "DELETE FROM measured", |connection| {
            let mut transaction = connection.transaction(TransactionMode::Deferred)?;
            let rows =
                (0..row_count).map(|id| params![id, format!("name {id:020}"), id as f64 / 7.0]);
            transaction.execute_many("INSERT INTO measured VALUES (?, ?, ?)", rows)?;
            transaction.commit()
        })?;
    }
    let name = format!("{POINT_READ_COUNT} point reads");
    measure_operation(&name, connection, "", |connection| {
        (0..POINT_READ_COUNT).try_for_each(|id| {
            let result = connection.execute("SELECT * FROM measured WHERE id = ?", [id * 97])?;
            assert_eq!(result.rows[0].get(0), Ok(id * 97));
            Ok(())
        })
    })?;
    for copy_count in [1, 5] {
        let name = format!("read {} rows", 200_000 * copy_count);
        let sql = vec!["SELECT * FROM measured"; copy_count].join(" UNION ALL ");
        measure_operation(&name, connection, "", |connection| {
            assert_eq!(
                connection.execute(&sql, ())?.rows.len(),
                200_000 * copy_count
            );
            Ok(())
        })?;
    }
    connection.execute_script("DROP TABLE measured")
}
