//! Runs a pipeline without effect, for run-ahead.

use std::{sync::Arc, time::Duration};

use pagefill_hrana::{Col, Error, StreamRequest, Value};

use super::Session;
use crate::executor::{Executor, ResultRow, RowSink};
use crate::lexer::StatementKind;
use crate::{Access, FaultScope, StoredSql};

const MAX_SAMPLE_BYTES: u64 = 1 << 20;

/// The first rows of a result.
struct RowSample {
    rows: Vec<Vec<Value>>,
    max_row_count: usize,
    byte_count: u64,
}

impl RowSink for RowSample {
    fn set_columns(&mut self, _: Vec<Col>) {}

    fn add_row(&mut self, row: ResultRow<'_>) -> Result<(), Error> {
        if self.rows.len() < self.max_row_count && self.byte_count < MAX_SAMPLE_BYTES {
            let (values, byte_count) = row.copy_values()?;
            self.byte_count += byte_count;
            self.rows.push(values);
        }
        Ok(())
    }
}

impl Session {
    /// For a [`Verifier`](crate::Verifier), which runs statements without effect too.
    pub(crate) fn get_executor(&mut self) -> &mut Executor {
        &mut self.executor
    }

    /// Deducts equal shares of `prefetch_time` from the timeouts of the queries and writes of `requests`.
    /// It applies until the next call.
    pub fn set_prefetch_time(
        &mut self,
        prefetch_time: Duration,
        requests: &[StreamRequest],
        stored: &StoredSql,
    ) {
        let mut statement_count = 0;
        if !prefetch_time.is_zero() {
            stored.visit_statements(requests, |sql, _| {
                for statement in sql.iter_statements() {
                    statement_count += u32::from(matches!(
                        statement.kind,
                        StatementKind::Read | StatementKind::RowWrite | StatementKind::SchemaWrite
                    ));
                }
            });
        }
        self.executor.sandbox.lock().prefetch_share =
            (prefetch_time.checked_div(statement_count)).unwrap_or_default();
    }

    /// Runs the queries and writes of `requests` only to make SQLite read the pages that they
    /// need. Ignores batch conditions and errors, skips every other kind of statement, and rolls
    /// back. A VFS that returns a placeholder must record a [`Fault`](crate::Fault).
    ///
    /// Returns up to `max_row_count` rows, which are only as true as those pages.
    pub fn speculate(
        &mut self,
        requests: &[StreamRequest],
        stored: &StoredSql,
        should_stop: Arc<dyn Fn() -> bool + Send + Sync>,
        max_row_count: usize,
    ) -> Vec<Vec<Value>> {
        let mut sample = RowSample {
            rows: Vec::new(),
            max_row_count,
            byte_count: 0,
        };
        let _scope = FaultScope::enter();
        let counters = self.get_counters();
        let executor = &mut self.executor;
        executor.access = Access::ReadWrite;
        executor.sandbox.lock().progress.reset_steps();
        executor.sandbox.lock().should_stop = Some(should_stop.clone());
        if executor.connection.is_autocommit() && !executor.has_current_schema() {
            _ = executor.load_schema();
            executor.end_work(None);
        }
        let mut has_written = false;
        stored.visit_statements(requests, |sql, stmt| {
            for statement in sql.iter_statements().take_while(|_| !should_stop()) {
                match statement.kind {
                    StatementKind::Read => {}
                    StatementKind::RowWrite | StatementKind::SchemaWrite => {
                        if !std::mem::replace(&mut has_written, true) {
                            let _ = executor.set_lenient(true);
                        }
                        // An error in an earlier statement may have ended the transaction.
                        if executor.connection.is_autocommit()
                            && executor.run_internal_sql("BEGIN").is_err()
                        {
                            continue;
                        }
                    }
                    _ => continue,
                }
                let sink = (max_row_count > 0).then_some(&mut sample as &mut dyn RowSink);
                let _ = executor.execute_statement(statement, stmt, sink);
            }
        });
        if has_written && !executor.connection.is_autocommit() && !should_stop() {
            // A full-text index writes its pending terms at a commit, and at a savepoint too.
            let _ = executor.run_internal_sql("SAVEPOINT flush");
        }
        let is_restored = !has_written
            || executor
                .roll_back()
                .and(executor.set_lenient(false))
                .is_ok();
        executor.end_work(None);
        let mut sandbox = executor.sandbox.lock();
        sandbox.should_stop = None;
        sandbox.is_connection_modified |= !is_restored;
        drop(sandbox);
        self.set_counters(counters);
        sample.rows
    }
}
