//! The transactions that the workload sends through the Rust driver.

use anyhow::{Result, bail, ensure};
use pagefill_client::{Connection, Error, QueryResult, Value as DriverValue};
use pagefill_testkit::{HranaError, Statement, StatementResult, Value};

use super::{RequestKind, Transaction, decode_sequence};
use crate::attribution::ROLLBACK_MESSAGE;

fn convert_error(error: Error) -> HranaError {
    let code = match error.code() {
        // The request had no response, and cannot have committed.
        "TIMEOUT" => "UNAVAILABLE",
        code => code,
    };
    HranaError::Statement {
        code: Some(code.to_owned()),
        message: error.message().to_owned(),
    }
}

/// The workload has only integer arguments.
fn list_arguments(statement: &Statement) -> Vec<DriverValue> {
    let integers = statement.args.iter().filter_map(Value::as_integer);
    integers
        .map(|value| DriverValue::Integer { value })
        .collect()
}

fn convert_result(result: QueryResult) -> StatementResult {
    let convert_value = |value| match value {
        DriverValue::Integer { value } => Value::Integer(value),
        DriverValue::Text { value } => Value::Text(value),
        _ => Value::Null,
    };
    let rows = result.rows.into_iter();
    StatementResult {
        rows: (rows.map(|row| row.into_values().into_iter().map(convert_value).collect()))
            .collect(),
        affected_row_count: result.affected_row_count,
    }
}

async fn execute(
    connection: &mut Connection,
    statement: impl Into<Statement>,
) -> Result<StatementResult, HranaError> {
    let statement = statement.into();
    let result = connection
        .execute(&statement.sql, list_arguments(&statement))
        .await;
    result.map(convert_result).map_err(convert_error)
}

impl Transaction<'_> {
    /// Runs the transaction and returns the sequence of each write. Kinds that the driver's
    /// interface does not have become interactive writes.
    pub(super) async fn execute_in_driver(
        &mut self,
        connection: &mut Connection,
        kind: RequestKind,
    ) -> Result<Vec<usize>> {
        use RequestKind::*;
        let (begin, end) = match kind {
            AutocommitRead => {
                self.execute_read(async |select| execute(connection, select).await)
                    .await?;
                return Ok(Vec::new());
            }
            AutocommitWrite | CursorWrite => {
                self.is_commit_sent = true;
                return Ok(vec![decode_sequence(
                    &execute(connection, self.build_write()).await?.rows,
                )?]);
            }
            Batch | LargeBatch => {
                self.is_commit_sent = true;
                let statements = [self.build_write(), self.build_write()].map(|write| {
                    pagefill_client::Statement::new(&write.sql, list_arguments(&write))
                });
                let results = connection
                    .execute_batch(statements)
                    .await
                    .map_err(convert_error)?;
                return (results
                    .into_iter()
                    .map(|result| decode_sequence(&convert_result(result).rows)))
                .collect();
            }
            Savepoints => ("SAVEPOINT outermost", "RELEASE outermost"),
            InteractiveRead => ("BEGIN", "COMMIT"),
            InteractiveRollback | FailingBatch => (self.choose_begin(), "ROLLBACK"),
            _ => (self.choose_begin(), "COMMIT"),
        };
        execute(connection, begin).await?;
        self.execute_read(async |select| execute(connection, select).await)
            .await?;
        let mut sequences = Vec::new();
        for _ in 0..2 {
            match kind {
                InteractiveRead => {
                    self.execute_read(async |select| execute(connection, select).await)
                        .await?
                }
                _ => sequences.push(decode_sequence(
                    &execute(connection, self.build_write()).await?.rows,
                )?),
            }
        }
        if kind == Abandoned {
            bail!(ROLLBACK_MESSAGE);
        }
        self.is_commit_sent = end != "ROLLBACK";
        execute(connection, end).await?;
        ensure!(self.is_commit_sent, ROLLBACK_MESSAGE);
        Ok(sequences)
    }
}
