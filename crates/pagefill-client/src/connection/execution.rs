//! Turns statements into requests, and their results into rows, errors and aborted transactions.

use std::iter::Peekable;

use pagefill_hrana::lexer::{StatementKind, classify_statement};
use pagefill_hrana::{AUTOCOMMIT_SQL, BatchCond, SqlSource, Stmt, StreamRequest};

use super::Connection;
use crate::codec::{RequestResult, StepResult};
use crate::effects::Effects;
use crate::request::{Payload, chain_statements, create_step, negate_success};
use crate::{Error, ErrorKind, Parameters, QueryResult, Result, TransactionMode, Value};

/// `execute_many` starts another request after this many bytes.
const CHUNK_BYTES: u64 = 2 << 20;
/// `query_many` expects about this many bytes in each response, an eighth of the server's default limit.
const EXPECTED_RESPONSE_BYTES: u64 = 4 << 20;
/// Its first request has at most this many parameter sets, as the size of their results is unknown.
const INITIAL_QUERY_SET_COUNT: usize = 128;
/// The length of a step's encoding without its parameters.
const STEP_BYTES: u64 = 80;
/// Each request that stores SQL removes it again, so one id serves all.
const STORED_SQL_ID: i32 = 1;

const SAVEPOINT_SQL: &str = "SAVEPOINT pagefill_batch";
const RELEASE_SQL: &str = "RELEASE pagefill_batch";
const ROLLBACK_TO_SQL: &str = "ROLLBACK TO pagefill_batch";

/// What undoes the statements of one request if one of them fails.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Atomicity {
    #[default]
    None,
    Transaction(TransactionMode),
    /// A deferred transaction that commits even after a failure. As in autocommit mode, SQLite decides
    /// what a failed statement keeps.
    Snapshot,
    /// Requires an open transaction.
    Savepoint,
}

/// How the statements of one request are sent.
#[derive(Clone, Copy, Default)]
struct BatchOptions<'a> {
    /// The text of all statements, which then refer to it by [`STORED_SQL_ID`].
    stored_sql: Option<&'a str>,
    atomicity: Atomicity,
    uses_cursor: bool,
}

impl Connection {
    pub(crate) async fn run_many(
        &mut self,
        sql: &str,
        parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
        returns_rows: bool,
    ) -> Result<QueryResult> {
        if Effects::predict(None, [sql]).has_transaction_control {
            return Err(Error::misuse(
                "execute_many cannot run BEGIN, COMMIT, ROLLBACK, SAVEPOINT or RELEASE",
            ));
        }
        let template = Stmt {
            source: SqlSource {
                sql: None,
                sql_id: Some(STORED_SQL_ID),
            },
            want_rows: Some(returns_rows),
            ..Stmt::default()
        };
        let options = BatchOptions {
            stored_sql: Some(sql),
            ..BatchOptions::default()
        };
        let is_autocommit = !self.is_in_transaction();
        let mut parameter_sets = parameter_sets.into_iter().map(Into::into).peekable();
        let (mut completed_count, mut total) = (0, StepResult::default());
        let mut max_set_count = if returns_rows {
            INITIAL_QUERY_SET_COUNT
        } else {
            usize::MAX
        };
        while let Some(chunk) = collect_chunk(sql, &mut parameter_sets, max_set_count) {
            let bind = |parameters: Parameters| parameters.bind_to(template.clone());
            let statements = chunk.into_iter().map(bind).collect();
            let results = self.run_batch(statements, options).await;
            let results =
                results.map_err(|error| error.after_statements(completed_count, is_autocommit))?;
            completed_count += results.len();
            if returns_rows {
                let byte_count: u64 = results.iter().map(estimate_result_bytes).sum();
                max_set_count =
                    (EXPECTED_RESPONSE_BYTES * results.len() as u64 / byte_count) as usize;
            }
            for mut result in results {
                total.rows.append(&mut result.rows);
                total.affected_row_count += result.affected_row_count;
                (total.cols, total.last_insert_rowid) = (result.cols, result.last_insert_rowid);
            }
        }
        Ok(total.into())
    }

    pub(super) async fn send_queued_begin(&mut self) -> Result<()> {
        if self.stream.get_queued_begin().is_some() {
            self.run_batch(Vec::new(), BatchOptions::default()).await?;
        }
        Ok(())
    }

    /// Runs `statements` in a pipeline. If their rows exceed its limit and nothing was applied,
    /// runs them again in a cursor.
    pub(super) async fn run_queries(
        &mut self,
        statements: Vec<Stmt>,
        atomicity: Atomicity,
    ) -> Result<Vec<QueryResult>> {
        let was_in_transaction = self.is_in_transaction();
        let mut options = BatchOptions {
            atomicity,
            ..BatchOptions::default()
        };
        let results = match self.run_batch(statements.clone(), options).await {
            Err(error)
                if error.code() == "RESPONSE_TOO_LARGE"
                    && !(was_in_transaction
                        && Effects::predict(None, list_texts(&statements)).may_write) =>
            {
                options.uses_cursor = true;
                self.run_batch(statements, options).await
            }
            results => results,
        };
        Ok(results?.into_iter().map(QueryResult::from).collect())
    }

    /// Runs `statements` after the queued BEGIN, and returns the result of each.
    async fn run_batch(
        &mut self,
        statements: Vec<Stmt>,
        options: BatchOptions<'_>,
    ) -> Result<Vec<StepResult>> {
        let (was_in_transaction, queued_mode) =
            (self.is_in_transaction(), self.stream.get_queued_begin());
        let own_transaction = match options.atomicity {
            Atomicity::Transaction(mode) => Some(mode),
            Atomicity::Snapshot => Some(TransactionMode::Deferred),
            _ => None,
        };
        let has_savepoint = options.atomicity == Atomicity::Savepoint;
        let begin = (queued_mode.or(own_transaction)).map(TransactionMode::get_sql);
        let is_row_write = |sql| classify_statement(sql) == StatementKind::RowWrite;
        let is_autocommit_write =
            options.atomicity == Atomicity::Snapshot && list_texts(&statements).any(is_row_write);
        let commit = own_transaction.map(|_| match is_autocommit_write {
            true => AUTOCOMMIT_SQL,
            false => "COMMIT",
        });
        let texts = (begin.into_iter().chain(options.stored_sql))
            .chain(list_texts(&statements))
            .chain(commit);
        let effects = Effects::predict(self.stream.get_facts(), texts);
        let first_index = usize::from(begin.is_some()) + usize::from(has_savepoint);
        let statement_range = first_index..first_index + statements.len();
        let [savepoint, release] =
            [SAVEPOINT_SQL, RELEASE_SQL].map(|sql| has_savepoint.then_some(sql));
        let [begin, savepoint, end] = [begin, savepoint, commit.or(release)]
            .map(|sql| sql.map(|sql| Stmt::new(sql, Vec::new())));
        let prefix = begin.into_iter().chain(savepoint);
        let mut batch = chain_statements(prefix.chain(statements).chain(end));
        let step_count = batch.steps.len();
        if options.atomicity == Atomicity::Snapshot {
            batch.steps[step_count - 1].condition = None;
        }
        // A transaction that the server has rolled back refuses even the query.
        let failure_sql = match own_transaction {
            Some(_) => Some("ROLLBACK"),
            None => was_in_transaction.then_some("SELECT 1"),
        };
        let failure_condition = || Some(negate_success(step_count - 1));
        (batch.steps).extend(failure_sql.map(|sql| create_step(failure_condition(), sql)));
        let rollback_index = batch.steps.len();
        if has_savepoint {
            let [opened, rolled_back] =
                [first_index - 1, rollback_index].map(|step| BatchCond::Ok { step });
            let conds = vec![opened, negate_success(step_count - 1)];
            batch.steps.extend([
                create_step(Some(BatchCond::And { conds }), ROLLBACK_TO_SQL),
                create_step(Some(rolled_back), RELEASE_SQL),
            ]);
        }
        let payload = match options.stored_sql {
            _ if options.uses_cursor => Payload::Cursor(batch),
            None => Payload::Pipeline(vec![StreamRequest::Batch { batch }]),
            Some(sql) => {
                let (sql_id, sql) = (STORED_SQL_ID, sql.into());
                Payload::Pipeline(vec![
                    StreamRequest::StoreSql { sql_id, sql },
                    StreamRequest::Batch { batch },
                    StreamRequest::CloseSql { sql_id },
                ])
            }
        };
        let mut results = self.stream.send_payload(payload, &effects).await?;
        let result = results.swap_remove(usize::from(options.stored_sql.is_some()));
        let (failed_step, error, is_aborted) = match result {
            Ok(mut result) => {
                self.record_last_insert_rowid(&result);
                // A transaction that keeps a part of an atomic batch must not commit either.
                let is_aborted = was_in_transaction
                    && [step_count, rollback_index]
                        .into_iter()
                        .any(|index| result.get_step_error(index).is_some());
                let Some(index) = (0..step_count).find(|&i| result.get_step_result(i).is_none())
                else {
                    let step_results = result.step_results.drain(statement_range);
                    return Ok(step_results.flatten().collect());
                };
                // A deferred foreign key also undoes the rows that OR FAIL has kept.
                let commit_error = (result.get_step_error(step_count - 1))
                    .filter(|error| is_autocommit_write && error.code == "SQLITE_CONSTRAINT");
                let error = commit_error.or(result.get_step_error(index));
                let error = error.cloned().map(Error::from);
                let report_skip = || Error::new("OUTCOME_UNKNOWN", "a statement has no result");
                (index, error.unwrap_or_else(report_skip), is_aborted)
            }
            Err(error) => (0, error.into(), false),
        };
        // The application has already seen a deferred BEGIN succeed, but not an immediate one.
        let is_expected = match (queued_mode, failed_step) {
            (Some(mode), 0) => mode == TransactionMode::Deferred,
            _ => was_in_transaction,
        };
        self.record_error(&error, is_expected, is_aborted);
        if own_transaction.is_some() {
            self.rollback().await;
        }
        Err(match statement_range.contains(&failed_step) {
            true => error.after_statements(failed_step - first_index, false),
            false => error,
        })
    }

    /// Runs a script or a `describe`. The inner error is that of a statement.
    pub(super) async fn run_request(
        &mut self,
        request: StreamRequest,
        effects: &Effects,
    ) -> Result<Result<RequestResult>> {
        let expects_transaction = self.is_in_transaction() && !effects.may_end_transaction;
        let mut requests = vec![request];
        if effects.may_write {
            // A script's result has no rowid.
            let batch = chain_statements([Stmt::new("SELECT 1", Vec::new())]);
            requests.push(StreamRequest::Batch { batch });
        }
        let payload = Payload::Pipeline(requests);
        let mut results = self.stream.send_payload(payload, effects).await?;
        if let Some(Ok(result)) = results.get(1) {
            self.record_last_insert_rowid(result);
        }
        let result = results.remove(0).map_err(Error::from);
        Ok(result.inspect_err(|error| self.record_error(error, expects_transaction, false)))
    }

    fn record_last_insert_rowid(&mut self, result: &RequestResult) {
        if let Some(last_result) = result.step_results.iter().flatten().next_back() {
            self.last_insert_rowid =
                (last_result.last_insert_rowid.as_ref()).and_then(|rowid| rowid.parse().ok());
        }
    }

    /// Aborts the transaction if a statement's `error` has ended it, unless the SQL has asked for
    /// that, as INSERT OR ROLLBACK does.
    fn record_error(&mut self, error: &Error, expects_transaction: bool, is_aborted: bool) {
        let is_lost = match self.is_in_transaction() {
            true => is_aborted || error.kind() == ErrorKind::TransactionAborted,
            false => expects_transaction && error.kind() != ErrorKind::Constraint,
        };
        if is_lost {
            self.stream.record_abort(error);
        }
    }
}

fn estimate_result_bytes(result: &StepResult) -> u64 {
    let column_bytes = (result.cols.iter()).map(|column| {
        (32 + column.name.len() + column.decltype.as_ref().map_or(0, String::len)) as u64
    });
    let value_bytes = result.rows.iter().flatten().map(Value::estimate_bytes);
    STEP_BYTES + column_bytes.chain(value_bytes).sum::<u64>()
}

/// Returns the next parameter sets of `sql` that fit in one request, unless none is left. That is at
/// least one, and otherwise at most `max_set_count`.
pub(crate) fn collect_chunk(
    sql: &str,
    parameter_sets: &mut Peekable<impl Iterator<Item = Parameters>>,
    max_set_count: usize,
) -> Option<Vec<Parameters>> {
    let (mut chunk, mut byte_count) = (Vec::new(), 0);
    while let Some(parameters) = parameter_sets.next_if(|parameters| {
        // The server limits the SQL of a request with stored SQL counted for each use.
        byte_count += STEP_BYTES + sql.len() as u64 / 64 + parameters.estimate_bytes();
        chunk.is_empty() || (byte_count <= CHUNK_BYTES && chunk.len() < max_set_count)
    }) {
        chunk.push(parameters);
    }
    (!chunk.is_empty()).then_some(chunk)
}

pub(super) fn list_texts(statements: &[Stmt]) -> impl Iterator<Item = &str> {
    (statements.iter()).filter_map(|stmt| stmt.source.sql.as_deref())
}
