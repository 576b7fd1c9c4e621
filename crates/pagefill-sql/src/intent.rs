//! Predicts the effect of a pipeline from its text, for routing.

use pagefill_hrana::{Batch, BatchCond, BatchStep, SqlSource, StreamRequest};

use crate::lexer::StatementKind;
use crate::pragma::PragmaKind;
use crate::{StoredSql, TemporaryTables};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// Does not write and, on a new stream, leaves no stream state. The one exception is a
    /// [`StreamRequest::SpoolBatch`] whose result turns out to exceed one chunk, so check
    /// [`Session::has_stream_state`](crate::Session::has_stream_state) after executing.
    /// It can still commit the earlier writes of an open transaction: see [`may_commit`].
    ReadOnly,
    /// Contains a statement that writes or takes the write lock.
    Write,
    /// Depends on stream state or may leave some.
    Stateful,
}

pub fn classify_requests(requests: &[StreamRequest]) -> Intent {
    let mut classifier = Classifier::default();
    for request in requests {
        classifier.stored_sql.apply_request(request);
        match request {
            StreamRequest::Execute { stmt } => classifier.add_source(&stmt.source),
            StreamRequest::Batch { batch } | StreamRequest::SpoolBatch { batch } => {
                batch
                    .steps
                    .iter()
                    .for_each(|step| classifier.add_source(&step.stmt.source));
                classifier.may_be_in_transaction &= !classifier.ends_transaction(batch);
            }
            StreamRequest::Sequence(source) => classifier.add_source(source),
            StreamRequest::Describe(source) => {
                classifier.needs_state |= classifier.stored_sql.resolve(source).is_err();
            }
            StreamRequest::StoreSql { .. } => classifier.creates_state = true,
            StreamRequest::ReadSpool => classifier.needs_state = true,
            StreamRequest::Close
            | StreamRequest::CloseSql { .. }
            | StreamRequest::SpoolDump
            | StreamRequest::GetAutocommit => {}
        }
    }
    let is_closed = matches!(requests.last(), Some(StreamRequest::Close));
    if classifier.has_write {
        Intent::Write
    } else if classifier.needs_state
        || (!is_closed && (classifier.creates_state || classifier.may_be_in_transaction))
    {
        Intent::Stateful
    } else {
        Intent::ReadOnly
    }
}

/// Returns whether `requests` may commit a write, their own or one of their stream's transaction.
pub fn may_commit(requests: &[StreamRequest], has_baton: bool) -> bool {
    match classify_requests(requests) {
        Intent::Write => true,
        _ if !has_baton => false,
        Intent::Stateful => requests != [StreamRequest::ReadSpool],
        // Inside a transaction, a COMMIT after the request's own BEGIN or SAVEPOINT ends the outer one.
        Intent::ReadOnly => {
            let mut has_end = false;
            StoredSql::default().visit_statements(requests, |sql, _| {
                has_end |= (sql.iter_statements().map(|statement| statement.kind))
                    .any(|kind| matches!(kind, StatementKind::End | StatementKind::Release));
            });
            has_end
        }
    }
}

/// Returns whether a statement of `requests` writes or takes the write lock, on a stream that has `stored_sql`.
pub fn has_write_statement(requests: &[StreamRequest], stored_sql: &StoredSql) -> bool {
    let mut has_write = false;
    stored_sql.visit_statements(requests, |sql, _| {
        has_write = has_write
            || (sql.iter_statements().map(|statement| statement.kind))
                .any(|kind| kind.is_write() || kind == StatementKind::BeginWrite);
    });
    has_write
}

/// Like [`has_write_statement`], except for statements that create a temporary object or change the
/// rows of one. The stream has `temporary_tables` before the first request.
pub fn needs_write_lock(
    requests: &[StreamRequest],
    stored_sql: &StoredSql,
    mut temporary_tables: TemporaryTables,
) -> bool {
    let mut needs_lock = false;
    stored_sql.visit_statements(requests, |sql, _| {
        needs_lock = needs_lock
            || sql.iter_statements().any(|statement| match statement.kind {
                StatementKind::SchemaWrite => {
                    temporary_tables.apply_statement(statement);
                    statement.is_schema_change()
                }
                StatementKind::RowWrite => !temporary_tables.contains_target(statement),
                kind => kind.is_write() || kind == StatementKind::BeginWrite,
            });
    });
    needs_lock
}

/// Returns whether a statement of `requests` changes the schema or is a VACUUM.
pub fn has_schema_change(requests: &[StreamRequest], stored_sql: &StoredSql) -> bool {
    let mut has_change = false;
    stored_sql.visit_statements(requests, |sql, _| {
        has_change = has_change
            || sql
                .iter_statements()
                .any(|statement| statement.is_schema_change());
    });
    has_change
}

/// Returns whether `requests`, on a new stream, may read a page after they have committed a write.
pub fn may_read_after_commit(requests: &[StreamRequest]) -> bool {
    let (mut is_in_transaction, mut has_written, mut has_later_read) = (false, false, false);
    let (mut has_begin, mut has_committed) = (false, false);
    StoredSql::default().visit_statements(requests, |sql, _| {
        for kind in sql.iter_statements().map(|statement| statement.kind) {
            match kind {
                _ if kind.is_begin() => (is_in_transaction, has_begin) = (true, true),
                StatementKind::Savepoint => is_in_transaction = true,
                StatementKind::End => (is_in_transaction, has_begin) = (false, false),
                StatementKind::Release => is_in_transaction = has_begin,
                _ => has_later_read |= has_committed,
            }
            has_written |= kind.is_write();
            has_committed |= has_written && !is_in_transaction;
        }
    });
    has_later_read
}

#[derive(Default)]
struct Classifier {
    stored_sql: StoredSql,
    has_write: bool,
    may_be_in_transaction: bool,
    needs_state: bool,
    creates_state: bool,
}

impl Classifier {
    /// Returns whether `batch` ends as libSQL clients end theirs: with a COMMIT, and a ROLLBACK
    /// that runs unless the COMMIT succeeded.
    fn ends_transaction(&self, batch: &Batch) -> bool {
        let [.., commit, rollback] = &batch.steps[..] else {
            return false;
        };
        let cond = Box::new(BatchCond::Ok {
            step: batch.steps.len() - 2,
        });
        let has_text = |step: &BatchStep, text: &str| {
            (self.stored_sql.resolve(&step.stmt.source)).is_ok_and(|sql| **sql == *text)
        };
        has_text(commit, "COMMIT")
            && has_text(rollback, "ROLLBACK")
            && rollback.condition == Some(BatchCond::Not { cond })
    }

    fn add_source(&mut self, source: &SqlSource) {
        if self.has_write {
            return;
        }
        let Ok(sql) = self.stored_sql.resolve(source) else {
            self.needs_state = true;
            return;
        };
        for statement in sql.iter_statements() {
            match statement.kind {
                kind if kind.is_write() || kind == StatementKind::BeginWrite => {
                    self.has_write = true
                }
                StatementKind::Begin | StatementKind::BeginReadOnly | StatementKind::Savepoint => {
                    self.may_be_in_transaction = true
                }
                StatementKind::Pragma {
                    kind: PragmaKind::Setting,
                    ..
                } => self.creates_state = true,
                StatementKind::End | StatementKind::Release | StatementKind::RollbackTo => {
                    self.needs_state |= !self.may_be_in_transaction
                }
                StatementKind::Other => self.needs_state = true,
                _ => {}
            }
        }
    }
}
