//! The statements of one transaction, and the ways in which clients send them.

use std::{ops::RangeInclusive, time::Duration};

use pagefill_hrana::{Stmt, StreamRequest, Value};
use tokio::time::sleep;

use crate::{
    checker::{Observation, Write},
    client::{Failure, Rows, Stream, collect_rows, create_batch},
    database::{PUT_ITEM, WRITE_PADDING, check_payload, generate_payload},
    random::{choose, draw_duration},
};

/// Its result takes two chunks of a cursor, which the front end fetches in separate requests.
const LARGE_QUERY: &str = "SELECT zeroblob(400000) FROM (VALUES (1), (2), (3))";
pub const MAX_THINK_TIME: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// One request, in which each statement runs if the one before it succeeded.
    Batch,
    /// The same, and a write also changes 4 MB.
    LargeBatch,
    /// Two such requests.
    Interactive,
    /// Sends every statement whatever the earlier ones returned, in one or more requests. It
    /// commits if all succeeded, and otherwise rolls back.
    Unconditional,
    /// One batch through `v3/cursor`.
    Cursor,
    /// The same, with a result of several chunks.
    LargeCursor,
}

/// Reads `keys`, and then applies `write`.
#[derive(Debug)]
pub struct Transaction {
    pub style: Style,
    pub keys: RangeInclusive<i64>,
    pub write: Option<Write>,
    pub reads_latest_write: bool,
    pub writes_padding: bool,
}

fn list_write_statements(write: &Write) -> Vec<Stmt> {
    let [id, first_key, last_key] =
        [write.id, *write.keys.start(), *write.keys.end()].map(|value| Value::Integer { value });
    let mut statements = vec![Stmt::new(
        "INSERT INTO writes(id) VALUES (?)",
        vec![id.clone()],
    )];
    if write.is_deletion {
        statements.push(Stmt::new(
            "DELETE FROM items WHERE key BETWEEN ? AND ?",
            vec![first_key, last_key],
        ));
    } else {
        statements.extend(write.keys.clone().map(|key| {
            let payload = Value::Blob {
                value: generate_payload(key, write.id),
            };
            Stmt::new(
                PUT_ITEM,
                vec![Value::Integer { value: key }, id.clone(), payload],
            )
        }));
    }
    statements
}

async fn send_unconditionally(
    stream: &mut Stream<'_>,
    mut statements: Vec<Stmt>,
) -> Result<Vec<Rows>, Failure> {
    // No client goes on after a failed BEGIN: the statements would each commit, as in SQLite.
    let begin = vec![statements.remove(0)];
    let mut rows = stream.send_batch(begin, false).await?;
    let (mut results, request_length) = (Vec::new(), choose(&[1, 2, statements.len()]));
    for statements in statements.chunks(request_length) {
        let requests = statements.iter().cloned();
        let requests = requests.map(|stmt| StreamRequest::Execute { stmt });
        results.extend(stream.send_pipeline(requests.collect(), false).await?);
    }
    match collect_rows(results) {
        Ok(later_rows) => {
            rows.extend(later_rows);
            stream.send_batch(Vec::new(), true).await?;
            Ok(rows)
        }
        Err(failure) => {
            let stmt = Stmt::new("ROLLBACK", vec![]);
            _ = (stream.send_pipeline(vec![StreamRequest::Execute { stmt }], true)).await;
            Err(failure)
        }
    }
}

impl Transaction {
    fn list_statements(&self) -> Vec<Stmt> {
        let begin = match self.write {
            Some(_) => "BEGIN IMMEDIATE",
            None => "BEGIN",
        };
        let bounds = [*self.keys.start(), *self.keys.end()].map(|value| Value::Integer { value });
        let mut statements = vec![
            Stmt::new(begin, vec![]),
            Stmt::new(
                "SELECT key, writer, payload FROM items WHERE key BETWEEN ? AND ?",
                bounds.into(),
            ),
        ];
        let mut add_statement = |sql| statements.push(Stmt::new(sql, vec![]));
        if self.reads_latest_write {
            add_statement("SELECT id FROM writes ORDER BY sequence DESC LIMIT 1");
        }
        if self.style == Style::LargeCursor {
            add_statement(LARGE_QUERY);
        }
        if self.writes_padding {
            add_statement("DELETE FROM padding WHERE key = 1");
            add_statement(WRITE_PADDING);
        }
        statements.extend(self.write.iter().flat_map(list_write_statements));
        statements
    }

    /// `results` are those of at least the first two statements of `list_statements`.
    fn parse_observation(&self, results: &[Rows]) -> Observation {
        let parse_row = |row: &Vec<Value>| match &row[..] {
            [
                Value::Integer { value: key },
                Value::Integer { value: writer },
                Value::Blob { value: payload },
            ] => {
                check_payload(*key, *writer, payload);
                (*key, *writer)
            }
            _ => panic!("wrong row: {row:?}"),
        };
        let parse_latest_write = || match results[2].concat()[..] {
            [] => 0,
            [Value::Integer { value }] => value,
            _ => panic!("wrong row: {:?}", results[2]),
        };
        Observation {
            keys: self.keys.clone(),
            rows: results[1].iter().map(parse_row).collect(),
            latest_write_id: (self.reads_latest_write && results.len() > 2)
                .then(parse_latest_write),
        }
    }

    /// Calls `record_early_read` with what an open transaction has shown its client, as it may still fail.
    pub async fn execute(
        &self,
        stream: &mut Stream<'_>,
        record_early_read: impl FnOnce(Observation),
    ) -> Result<Observation, Failure> {
        let mut statements = self.list_statements();
        let results = match self.style {
            Style::Batch | Style::LargeBatch => stream.send_batch(statements, true).await?,
            Style::Interactive => {
                let later_statements = statements.split_off(fastrand::usize(1..=statements.len()));
                let mut results = stream.send_batch(statements, false).await?;
                if results.len() > 1 {
                    record_early_read(self.parse_observation(&results));
                }
                sleep(draw_duration(MAX_THINK_TIME)).await;
                results.extend(stream.send_batch(later_statements, true).await?);
                results
            }
            Style::Unconditional => send_unconditionally(stream, statements).await?,
            Style::Cursor | Style::LargeCursor => {
                collect_rows(stream.send_cursor(create_batch(statements, true)).await?)?
            }
        };
        Ok(self.parse_observation(&results))
    }
}
