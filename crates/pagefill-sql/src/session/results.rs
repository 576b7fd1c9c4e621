//! Collects the results of statements and batches, in a response or a cursor, within their size limits.

use bytesize::ByteSize;
use pagefill_hrana::{
    Batch, BatchCond, BatchResult, Col, CommitState, CursorEntry, Error, Stmt, StmtResult,
    StreamResponse,
};

use super::Session;
use crate::ClientProfile;
use crate::client_patterns::check_wrapped_batch;
use crate::cursor::{SpoolReader, SpoolWriter};
use crate::executor::{ResultRow, RowSink};
use crate::expected_transaction::evaluate_condition;

/// What remains of each error message once the response has reached its limit.
const SHORT_MESSAGE_BYTES: usize = 128;

impl Session {
    /// Counts `error` toward max-response-size.
    pub(super) fn charge_error(&mut self, mut error: Error) -> Error {
        if self.response_bytes > self.executor.limits.max_response_size.as_u64() {
            error = error.truncate_message(SHORT_MESSAGE_BYTES);
        }
        self.response_bytes += error.message.len() as u64;
        error
    }

    pub(super) fn collect_result(&mut self, stmt: &Stmt) -> Result<StmtResult, Error> {
        let mut encoded_rows = self.encoded_rows.take();
        let start = encoded_rows.as_ref().map_or(0, |rows| rows.json.len());
        let mut collector = RowCollector {
            result: StmtResult::default(),
            json: encoded_rows.as_mut().map(|rows| &mut rows.json),
            has_rows: false,
            response_bytes: self.response_bytes,
            max_size: self.executor.limits.max_response_size,
        };
        let space = check_response_size(collector.response_bytes, collector.max_size);
        let result = self.run_stmt(stmt, &mut collector, space).map(|changes| {
            self.response_bytes = collector.response_bytes;
            StmtResult {
                changes,
                ..collector.result
            }
        });
        match (&mut encoded_rows, &result) {
            (Some(rows), Ok(_)) => rows.ranges.push((self.position, start..rows.json.len())),
            (Some(rows), Err(_)) => rows.json.truncate(start),
            (None, _) => {}
        }
        self.encoded_rows = encoded_rows;
        result
    }

    /// Calls `run_step` with the index of each step whose condition holds; it returns whether the
    /// step succeeded. Fails only before the first step.
    fn run_batch(
        &mut self,
        batch: &Batch,
        mut run_step: impl FnMut(&mut Self, usize, &Stmt) -> bool,
    ) -> Result<(), Error> {
        for (index, step) in batch.steps.iter().enumerate() {
            step.condition
                .iter()
                .try_for_each(|condition| validate_condition(condition, index))?;
        }
        if self.executor.profile == ClientProfile::Hrana {
            check_wrapped_batch(batch, &self.stored_sql)?;
        }
        let mut outcomes = Vec::with_capacity(batch.steps.len());
        for (index, step) in batch.steps.iter().enumerate() {
            let is_enabled = step.condition.as_ref().is_none_or(|condition| {
                evaluate_condition(condition, &outcomes, !self.is_in_transaction())
            });
            self.position.1 = Some(index);
            let transaction = &mut self.executor.transaction;
            // The client's own COMMIT and ROLLBACK ask for no rows.
            let is_from_object = is_enabled
                && std::mem::take(&mut transaction.has_transaction_object)
                && step.stmt.want_rows == Some(true);
            outcomes.push(is_enabled.then(|| run_step(self, index, &step.stmt)));
            if is_from_object {
                self.executor.continue_transaction_object();
            }
        }
        Ok(())
    }

    pub(super) fn collect_batch_result(&mut self, batch: &Batch) -> Result<BatchResult, Error> {
        let step_count = batch.steps.len();
        let mut result = BatchResult {
            step_results: vec![None; step_count],
            step_errors: vec![None; step_count],
        };
        self.run_batch(batch, |session, index, stmt| {
            match session.collect_result(stmt) {
                Ok(step_result) => result.step_results[index] = Some(step_result),
                Err(error) => result.step_errors[index] = Some(session.charge_error(error)),
            }
            result.step_errors[index].is_none()
        })?;
        Ok(result)
    }

    pub(super) fn spool_batch(&mut self, batch: &Batch) -> Result<SpoolReader, Error> {
        let mut writer = SpoolWriter::new(self.executor.limits.max_cursor_size);
        let commit_count = self.executor.sandbox.lock().commit_count;
        self.run_batch(batch, |session, step, stmt| {
            if writer.has_failed() {
                return false;
            }
            writer.step = step;
            let (step_offset, space) = (writer.get_length(), writer.check_space(0));
            let entry = match session.run_stmt(stmt, &mut writer, space) {
                Ok(changes) => CursorEntry::StepEnd(changes),
                Err(mut error) => {
                    // A client that stops at the first RETURNING row would never see the error.
                    let sql = session.stored_sql.resolve(&stmt.source);
                    if sql.is_ok_and(|sql| sql.get_first_statement().kind.is_write()) {
                        writer.discard_from(step_offset);
                    }
                    if writer.check_space(error.message.len()).is_err() {
                        error = error.truncate_message(SHORT_MESSAGE_BYTES);
                    }
                    CursorEntry::StepError { step, error }
                }
            };
            writer.write_entry(&entry);
            matches!(entry, CursorEntry::StepEnd(_))
        })?;
        let commit_state = match self.executor.sandbox.lock().commit_count > commit_count {
            true => CommitState::Committed,
            false => CommitState::NotCommitted,
        };
        writer.into_reader(commit_state)
    }

    pub(super) fn read_chunk(&mut self, mut spool: SpoolReader) -> Result<StreamResponse, Error> {
        let chunk = spool.read_chunk()?;
        self.spool = (!chunk.is_last).then_some(spool);
        Ok(StreamResponse::CursorChunk(chunk))
    }
}

/// Checks that `condition` refers only to steps before `step_index`.
fn validate_condition(condition: &BatchCond, step_index: usize) -> Result<(), Error> {
    match condition {
        BatchCond::Ok { step } | BatchCond::Error { step } if *step >= step_index => {
            let message = format!(
                "the condition of step {step_index} refers to step {step}, which does not precede it"
            );
            Err(Error::new("BATCH_COND_INVALID", message))
        }
        BatchCond::Not { cond } => validate_condition(cond, step_index),
        BatchCond::And { conds } | BatchCond::Or { conds } => conds
            .iter()
            .try_for_each(|condition| validate_condition(condition, step_index)),
        _ => Ok(()),
    }
}

pub(super) fn estimate_column_bytes(cols: &[Col]) -> u64 {
    cols.iter()
        .map(|col| (32 + col.name.len() + col.decltype.as_ref().map_or(0, String::len)) as u64)
        .sum()
}

pub(super) fn check_response_size(response_bytes: u64, max_size: ByteSize) -> Result<(), Error> {
    if response_bytes > max_size.as_u64() {
        let message =
            format!("the result exceeds max-response-size {max_size}; use LIMIT or a cursor");
        return Err(Error::new("RESPONSE_TOO_LARGE", message));
    }
    Ok(())
}

struct RowCollector<'a> {
    result: StmtResult,
    /// If present, it takes the rows in place of `result`.
    json: Option<&'a mut Vec<u8>>,
    has_rows: bool,
    response_bytes: u64,
    max_size: ByteSize,
}

impl RowSink for RowCollector<'_> {
    fn set_columns(&mut self, cols: Vec<Col>) {
        self.response_bytes += estimate_column_bytes(&cols);
        self.result.cols = cols;
    }

    fn add_row(&mut self, row: ResultRow<'_>) -> Result<(), Error> {
        self.response_bytes += match &mut self.json {
            Some(json) => {
                if std::mem::replace(&mut self.has_rows, true) {
                    json.push(b',');
                }
                row.write_json(json)?
            }
            None => {
                let (values, row_bytes) = row.copy_values()?;
                self.result.rows.push(values);
                row_bytes
            }
        };
        check_response_size(self.response_bytes, self.max_size)
    }
}
