//! Prints the CPU time that each stage takes for a pipeline, on a database in memory.

use std::time::Duration;

use pagefill_hrana::{PipelineRequest, StreamResult};
use pagefill_sql::{Access, Limits, Session, classify_requests, find_discarded_state};
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

const ROUND_COUNT: usize = 15;
const SCHEMA: &str =
    "CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT, email TEXT, created_at INTEGER);
    WITH RECURSIVE ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids LIMIT 1000)
    INSERT INTO users SELECT id, 'user ' || id, id || '@example.com', 1700000000 + id FROM ids";

/// Returns the result of `run` for each input, and the mean CPU time in microseconds.
fn measure<T, U>(inputs: &[T], run: impl FnMut(&T) -> U) -> (Vec<U>, f64) {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let started_at = read_clock();
    let outputs = inputs.iter().map(run).collect();
    (
        outputs,
        (read_clock() - started_at).as_secs_f64() * 1e6 / inputs.len() as f64,
    )
}

fn list_pipelines() -> [(&'static str, Vec<Value>, usize); 5] {
    let arguments = json!([{"type": "integer", "value": "7"}]);
    let execute = |sql: &str| {
        vec![json!({"type": "execute", "stmt": {"sql": sql, "args": arguments, "want_rows": true}})]
    };
    let update = "UPDATE users SET name = upper(name), created_at = created_at + 1 WHERE id = ?";
    let steps: Vec<_> = (0..102_usize).map(|index| match index {
        0 => json!({"stmt": {"sql": "BEGIN IMMEDIATE"}}),
        101 => json!({"stmt": {"sql": "COMMIT"}}),
        _ => json!({"condition": {"type": "ok", "step": index - 1}, "stmt": {"sql_id": 1, "args": arguments}}),
    }).collect();
    let batch = vec![
        json!({"type": "store_sql", "sql_id": 1, "sql": update}),
        json!({"type": "batch", "batch": {"steps": steps}}),
    ];
    let script = format!(
        "BEGIN; {} COMMIT",
        "REPLACE INTO users VALUES (8, 'a name', 'name@example.com', 1700000000);".repeat(1000)
    );
    [
        (
            "point read",
            execute("SELECT id, name, email FROM users WHERE id = ?"),
            2000,
        ),
        (
            "point read of an ORM",
            execute(
                r#"select "id", "name", "email", "created_at" from "users" where ("users"."id" = ? and "users"."email" is not null) order by "users"."created_at" desc limit 1"#,
            ),
            2000,
        ),
        (
            "100 rows",
            execute("SELECT * FROM users WHERE id > ? LIMIT 100"),
            200,
        ),
        ("batch of 100 writes", batch, 50),
        (
            "script of 1,000 writes",
            vec![json!({"type": "sequence", "sql": script})],
            5,
        ),
    ]
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let connection = rusqlite::Connection::open_in_memory()?;
    connection.execute_batch(SCHEMA)?;
    let mut session = Session::new(connection, Limits::default(), Box::new(|| None))?;
    println!(
        "{:24}{:>10}{:>10}{:>10}{:>10}{:>10}",
        "microseconds", "decode", "classify", "execute", "encode", "total"
    );
    for (name, mut requests, count) in list_pipelines() {
        requests.push(json!({"type": "close"}));
        let bodies = vec![json!({"baton": null, "requests": requests}).to_string(); count];
        let mut best_times = [f64::MAX; 4];
        for _ in 0..ROUND_COUNT {
            let (pipelines, decode_time) = measure(&bodies, |body| {
                serde_json::from_str::<PipelineRequest>(body)
                    .unwrap()
                    .requests
            });
            let (_, classify_time) = measure(&pipelines, |requests| {
                (
                    find_discarded_state(requests).is_some(),
                    classify_requests(requests),
                )
            });
            let (results, execute_time) = measure(&pipelines, |requests| {
                let results = session.execute(requests, Access::ReadWrite);
                assert!(
                    session.reset()
                        && results
                            .iter()
                            .all(|result| matches!(result, StreamResult::Ok { .. }))
                );
                results
            });
            let (_, encode_time) =
                measure(&results, |results| serde_json::to_vec(results).unwrap());
            let times = [decode_time, classify_time, execute_time, encode_time];
            best_times = std::array::from_fn(|index| times[index].min(best_times[index]));
        }
        let columns = best_times.into_iter().chain([best_times.iter().sum()]);
        println!(
            "{name:24}{}",
            columns
                .map(|time| format!("{time:10.2}"))
                .collect::<String>()
        );
    }
    Ok(())
}
