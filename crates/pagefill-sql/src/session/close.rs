//! Closes a stream so that its client cannot mistake a discarded transaction for an applied one.
//!
//! The Python and Rust clients end a pipeline with `get_autocommit` and `close` wherever they expect
//! no transaction to remain. They remember that answer for their next stream, and keep their baton
//! only if a request of the pipeline fails.

use pagefill_hrana::{Error, StreamRequest, StreamResponse, StreamResult};

use super::Session;
use crate::expected_transaction::list_boundaries;
use crate::lexer::{StatementKind, classify_statement, is_full_rollback, split_statements};
use crate::{ExpectedTransaction, find_lone_auto_vacuum};

/// The index of a request, and for a batch that of the step.
pub(super) type Position = (usize, Option<usize>);

fn create_error(message: &str) -> Error {
    Error::new("STREAM_STATE_DISCARDED", message)
}

fn report_discarded_transaction() -> Error {
    Error::new(
        "TRANSACTION_ABORTED",
        "the transaction was rolled back, because the client closes its stream after a SAVEPOINT \
         outside BEGIN or a failed prepared COMMIT; execute ROLLBACK before the next write",
    )
}

fn find_error(result: &StreamResult) -> Option<&Error> {
    match result {
        StreamResult::Error { error } => Some(error),
        StreamResult::Ok {
            response: StreamResponse::Batch { result },
        } => result.step_errors.iter().flatten().next(),
        StreamResult::Ok { .. } => None,
    }
}

impl Session {
    /// Executes `requests`, and handles each `close` among them.
    pub(super) fn execute_pipeline(&mut self, requests: &[StreamRequest]) -> Vec<StreamResult> {
        use StreamRequest::{Close, GetAutocommit};
        let must_end_transaction = matches!(requests, [_, .., GetAutocommit, Close])
            && self.is_in_transaction()
            && self.executor.transaction.has_begin;
        // Stored SQL does not outlive the close.
        let [is_first_end, is_last_end] = match requests.contains(&Close) {
            true => self.check_boundaries(requests),
            false => [false; 2],
        };
        if must_end_transaction && !is_first_end {
            let error = create_error(
                "the statements were not run, because the client would close its stream after them \
                 and so discard the open transaction; inside a transaction, prepare statements after \
                 BEGIN and start no other transaction",
            );
            return vec![Err(error).into(); requests.len()];
        }
        let mut results: Vec<StreamResult> = Vec::with_capacity(requests.len());
        self.uncommitted_writes.clear();
        let mut expected = ExpectedTransaction::new(self.is_in_transaction());
        for (index, request) in requests.iter().enumerate() {
            let remainder = &requests[index..];
            if remainder == [GetAutocommit, Close] && self.is_in_transaction() {
                let (request, connection) = (&self.executor.request, &self.executor.connection);
                let is_abort_reported = request.has_tried_to_end && connection.is_autocommit();
                if must_end_transaction && !is_abort_reported {
                    // The COMMIT has failed or was skipped. As in SQLite, the transaction stays open.
                    let error =
                        (results.iter().find_map(find_error).cloned()).unwrap_or_else(|| {
                            create_error(
                                "the stream was not closed, because its transaction is open",
                            )
                        });
                    results.resize(requests.len(), Err(error).into());
                    break;
                }
                self.has_discarded_transaction |= expected.is_continued()
                    || (must_end_transaction && self.executor.request.has_failed_knex_commit);
                _ = self.executor.roll_back();
            }
            if remainder == [GetAutocommit, Close] && self.has_discarded_transaction {
                // The failure makes the client keep its baton, which identifies its later writes.
                self.fail_uncommitted_writes(&mut results);
                let error = (results.iter().find_map(find_error).cloned())
                    .unwrap_or_else(report_discarded_transaction);
                results.resize(requests.len(), Err(error).into());
                break;
            }
            // A client that has sent COMMIT or ROLLBACK expects no more than their results say.
            if *request == Close && !is_last_end {
                self.fail_uncommitted_writes(&mut results);
            }
            if *request == Close && !self.is_closed {
                self.fail_pending_auto_vacuum(&requests[..index], &mut results);
            }
            self.position = (index, None);
            expected.apply_boundaries(&list_boundaries(request, &self.stored_sql));
            let result = self.execute_request(request);
            let result = result.map_err(|error| self.charge_error(error)).into();
            if expected.is_opened() && !self.is_in_transaction() {
                let skip_error = Error::new("SQLITE_ERROR", "its batch step was skipped");
                let error = find_error(&result).unwrap_or(&skip_error);
                (self.executor).record_failure(Some(StatementKind::Begin), error);
            }
            results.push(result);
        }
        results
    }

    /// After a discarded transaction, refuses `sql` unless it reads or is a ROLLBACK.
    ///
    /// A BEGIN also ends that state, but fails: Python's `libsql` ignores the error of a script, and
    /// sends BEGIN by itself before the next write.
    pub(super) fn check_discarded_transaction(&mut self, sql: &str) -> Result<(), Error> {
        if !self.has_discarded_transaction {
            return Ok(());
        }
        let kind = classify_statement(sql);
        if is_full_rollback(sql) {
            // SQLite fails a ROLLBACK outside a transaction.
            self.executor.run_internal_sql("BEGIN")?;
        } else if kind.is_begin() {
            let error = report_discarded_transaction();
            self.has_discarded_transaction = false;
            self.executor.record_failure(Some(kind), &error);
            return Err(error);
        } else {
            return match kind.is_write() || kind.is_transaction_control() {
                true => Err(report_discarded_transaction()),
                false => Ok(()),
            };
        }
        self.has_discarded_transaction = false;
        Ok(())
    }

    /// Returns whether the first and the last statement that begins or ends a transaction in
    /// `requests` ends one.
    fn check_boundaries(&self, requests: &[StreamRequest]) -> [bool; 2] {
        let (mut first, mut last) = (None, None);
        self.stored_sql.visit_statements(requests, |sql, _| {
            for kind in split_statements(sql).map(classify_statement) {
                match kind {
                    StatementKind::End => last = Some(true),
                    _ if kind.is_begin() => last = Some(false),
                    StatementKind::Savepoint if last.is_some() => last = Some(false),
                    _ => {}
                }
                first = first.or(last);
            }
        });
        [first, last].map(|is_end| is_end == Some(true))
    }

    /// Fails a lone `PRAGMA auto_vacuum` whose mode waits on the connection for a VACUUM.
    fn fail_pending_auto_vacuum(&self, requests: &[StreamRequest], results: &mut [StreamResult]) {
        let read_mode = |connection: &rusqlite::Connection| {
            Ok(connection.pragma_query_value(None, "auto_vacuum", |row| row.get::<_, bool>(0))?)
        };
        if let Some((index, is_enabled)) = find_lone_auto_vacuum(requests)
            && find_error(&results[index]).is_none()
            && self.executor.run_queries(read_mode) == Ok(!is_enabled)
        {
            let message = "PRAGMA auto_vacuum has no effect, because the client closes its stream \
                           right after it; send it in one script with VACUUM";
            results[index] = Err(create_error(message)).into();
        }
    }

    fn fail_uncommitted_writes(&mut self, results: &mut [StreamResult]) {
        let error = create_error(
            "the write was rolled back, because its stream was closed before a COMMIT",
        );
        for (index, step) in self.uncommitted_writes.drain(..) {
            match (&mut results[index], step) {
                (
                    StreamResult::Ok {
                        response: StreamResponse::Batch { result },
                    },
                    Some(step),
                ) => {
                    result.step_results[step] = None;
                    result.step_errors[step] = Some(error.clone());
                }
                (StreamResult::Error { .. }, _) => {}
                (result, _) => *result = Err(error.clone()).into(),
            }
        }
    }
}
