//! Closes a stream so that its client cannot mistake a discarded transaction for an applied one.

use pagefill_hrana::{Error, StreamRequest, StreamResponse, StreamResult};

use super::Session;
use crate::expected_transaction::list_boundaries;
use crate::lexer::StatementKind;
use crate::{ExpectedTransaction, find_lone_auto_vacuum};

/// The index of a request, and for a batch that of the step.
pub(super) type Position = (usize, Option<usize>);

fn create_error(message: &str) -> Error {
    Error::new("STREAM_STATE_DISCARDED", message)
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
        use StreamRequest::Close;
        // Stored SQL does not outlive the close.
        let is_last_end = requests.contains(&Close) && self.is_last_boundary_end(requests);
        let mut results: Vec<StreamResult> = Vec::with_capacity(requests.len());
        self.uncommitted_writes.clear();
        self.executor.request.closes_stream = requests.last() == Some(&Close);
        let mut expected = ExpectedTransaction::new(self.is_in_transaction());
        for (index, request) in requests.iter().enumerate() {
            // A client that has sent COMMIT or ROLLBACK expects no more than their results say.
            if *request == Close && !is_last_end {
                self.fail_uncommitted_writes(&mut results);
            }
            if *request == Close && !self.is_closed {
                self.fail_pending_auto_vacuum(&requests[..index], &mut results);
            }
            self.position = (index, None);
            expected.apply_boundaries(&list_boundaries(request, &self.stored_sql));
            let has_object = &mut self.executor.transaction.has_transaction_object;
            *has_object &= !matches!(request, StreamRequest::Execute { .. });
            let is_from_object = *has_object && matches!(request, StreamRequest::Sequence(_));
            let result = self.execute_request(request);
            if is_from_object {
                self.executor.continue_transaction_object();
            }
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

    /// Returns whether the last statement that begins or ends a transaction in `requests` ends one.
    fn is_last_boundary_end(&self, requests: &[StreamRequest]) -> bool {
        let mut is_end = false;
        self.stored_sql.visit_statements(requests, |sql, _| {
            for kind in sql.iter_statements().map(|statement| statement.kind) {
                match kind {
                    StatementKind::End => is_end = true,
                    _ if kind.is_begin() || kind == StatementKind::Savepoint => is_end = false,
                    _ => {}
                }
            }
        });
        is_end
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
