//! One Hrana stream: a connection and the state that its requests share.

mod close;
mod response;
mod results;
mod speculation;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use pagefill_hrana::{
    Changes, CommitState, Error, SqlSource, SqlText, Stmt, StreamRequest, StreamResponse,
    StreamResult,
};
use pagefill_runtime::inline;
use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;

use self::close::Position;
use self::response::EncodedRows;
use self::results::{check_response_size, estimate_column_bytes};
use crate::cursor::{SpoolReader, SpoolWriter};
use crate::executor::{Executor, RowCounts, RowSink, get_single_statement};
use crate::lexer::{ParsedStatement, StatementKind};
use crate::sandbox::{Activity, Sandbox};
use crate::{
    Access, ClientProfile, Counters, FaultScope, FileFailure, FileRecovery, Limits, SchemaSource,
    StatementCost, StatementCosts, StoredSql, TemporaryTables,
};

pub struct Session {
    executor: Executor,
    stored_sql: StoredSql,
    temporary_tables: TemporaryTables,
    spool: Option<SpoolReader>,
    is_closed: bool,
    initial_foreign_keys: bool,
    /// The statement and transaction timeouts of the session's limits.
    default_timeouts: (Duration, Duration),
    /// Estimated size of the current pipeline's response.
    response_bytes: u64,
    /// Present from `enable_row_encoding` to `encode_response`.
    encoded_rows: Option<EncodedRows>,
    /// Where the running statement is in the pipeline.
    position: Position,
    /// The pipeline's successful writes whose transaction has not ended.
    uncommitted_writes: Vec<Position>,
    statement_costs: StatementCosts,
}

impl Session {
    /// Wraps `connection` without reading any page, and replaces its authorizer, progress handler
    /// and transaction hooks. `take_file_failure` returns and clears the file's last failure.
    pub fn new(
        connection: Connection,
        limits: Limits,
        take_file_failure: Box<dyn Fn() -> Option<FileFailure> + Send>,
    ) -> rusqlite::Result<Self> {
        Ok(Self {
            initial_foreign_keys: connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY)?,
            default_timeouts: (limits.statement_timeout, limits.transaction_timeout),
            executor: Executor::new(connection, limits, take_file_failure)?,
            stored_sql: StoredSql::default(),
            temporary_tables: TemporaryTables::default(),
            spool: None,
            is_closed: false,
            response_bytes: 0,
            encoded_rows: None,
            position: Position::default(),
            uncommitted_writes: Vec::new(),
            statement_costs: StatementCosts::default(),
        })
    }

    /// Replaces `PRAGMA data_version`, whose values mean nothing across pooled connections.
    /// `get_version` identifies the state that the connection has last read.
    pub fn set_data_version_source(&mut self, get_version: Box<dyn Fn() -> u64 + Send>) {
        self.executor.get_data_version = Some(get_version);
    }

    /// Without a `source`, every query opens a snapshot to check the schema.
    pub fn set_schema_source(&mut self, source: Arc<Mutex<dyn SchemaSource>>) {
        self.executor.schema_source = Some(source);
    }

    pub fn set_file_recovery(&mut self, file: Arc<Mutex<dyn FileRecovery>>) {
        self.executor.file_recovery = Some(file);
    }

    /// Spares the first statement the work that a new schema needs. The faults of the caller's
    /// [`FaultScope`], in which it has opened the connection, count as part of that work.
    pub fn load_schema(&mut self) -> rusqlite::Result<()> {
        self.executor.sandbox.lock().activity = Activity::Internal;
        let result = self.executor.load_schema();
        self.executor.end_work(None);
        result
    }

    /// Sets how many instructions SQLite runs between two checks for a timeout or a stop.
    pub fn set_progress_interval(&mut self, instruction_count: i32) -> rusqlite::Result<()> {
        let executor = &mut self.executor;
        Sandbox::install_progress_handler(
            &executor.sandbox,
            &mut executor.connection,
            instruction_count,
        )
    }

    /// Applies to the following requests.
    pub fn set_pacer(&mut self, pacer: Option<Arc<dyn crate::Pacer>>) {
        self.executor.sandbox.lock().progress.pacer = pacer;
    }

    /// Applies to the following requests. `None` restores the timeout of the session's limits.
    pub fn set_statement_timeout(&mut self, timeout: Option<Duration>) {
        let (limits, (statement, transaction)) = (&mut self.executor.limits, self.default_timeouts);
        limits.statement_timeout = timeout.unwrap_or(statement);
        // Otherwise the transaction of a long statement could not commit.
        limits.transaction_timeout = transaction.max(2 * timeout.unwrap_or_default());
    }

    /// Applies to the following requests. A new session serves [`ClientProfile::Hrana`].
    pub fn set_profile(&mut self, profile: ClientProfile) {
        self.executor.profile = profile;
        self.executor.sandbox.lock().profile = profile;
    }

    /// Executes every request, also after one has failed. No statement starts after a stop.
    pub fn execute(&mut self, requests: &[StreamRequest], access: Access) -> Vec<StreamResult> {
        let _scope = FaultScope::enter();
        self.executor.access = access;
        self.executor.request = Default::default();
        {
            let mut sandbox = self.executor.sandbox.lock();
            sandbox.progress.reset_steps();
            sandbox.depends_on_allocation = false;
            sandbox.recovery.remaining_statement_count = match inline::is_abortable() {
                true => self.count_statements(requests),
                false => 0,
            };
        }
        self.executor.enforce_transaction_timeout();
        self.response_bytes = 0;
        let results = self.execute_pipeline(requests);
        self.executor.end_work(None);
        results
    }

    /// Returns how many statements `requests` may run or describe, other than COMMIT and ROLLBACK.
    fn count_statements(&self, requests: &[StreamRequest]) -> usize {
        let is_describe = |request: &&StreamRequest| matches!(request, StreamRequest::Describe(_));
        let mut count = requests.iter().filter(is_describe).count();
        self.stored_sql.visit_statements(requests, |sql, _| {
            let kinds = sql.iter_statements().map(|statement| statement.kind);
            count += kinds.filter(|kind| *kind != StatementKind::End).count();
        });
        count
    }

    /// Returns a flag that is set while the transaction may have changed the planner's statistics.
    pub fn share_statistics_flag(&self) -> Arc<AtomicBool> {
        (self.executor.sandbox.lock().recovery.has_statistics_write).clone()
    }

    /// Returns whether a fault has ended the stream, which then runs no statement but ROLLBACK.
    pub fn is_damaged(&self) -> bool {
        self.executor.sandbox.lock().recovery.is_damaged
    }

    /// Returns a flag that is set while every write statement of the transaction is a DELETE.
    pub fn share_delete_flag(&self) -> Arc<AtomicBool> {
        self.executor.has_only_deletes.clone()
    }

    /// Returns a function, for other threads, that tells whether a statement is overdue. Neither a
    /// progress callback nor an allocation has been able to stop it, and its commit hook has not run.
    pub fn share_overdue_check(&self) -> Box<dyn Fn() -> bool + Send + Sync> {
        let sandbox = self.executor.sandbox.clone();
        Box::new(move || {
            let sandbox = (sandbox.try_lock()).filter(|sandbox| !sandbox.is_committing);
            (sandbox.and_then(|sandbox| sandbox.hard_deadline))
                .is_some_and(|deadline| Instant::now() > deadline)
        })
    }

    /// Returns the rows that statements have read and written since the previous call.
    pub fn take_row_counts(&mut self) -> RowCounts {
        self.executor.row_counts.take()
    }

    /// Returns the costs of the statements that have run since the previous call.
    pub fn take_statement_costs(&mut self) -> StatementCosts {
        std::mem::take(&mut self.statement_costs)
    }

    /// Frees the cached pages that are unchanged.
    pub fn release_page_cache(&self) {
        _ = self.executor.connection.release_memory();
    }

    pub fn get_stored_sql(&self) -> StoredSql {
        self.stored_sql.clone()
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn is_in_transaction(&self) -> bool {
        self.executor.is_in_transaction()
    }

    /// Returns whether the results of a cursor or a dump are still to be read.
    pub fn has_spool(&self) -> bool {
        self.spool.is_some()
    }

    /// Returns when the open transaction began, which tells it from the session's earlier ones.
    pub fn get_transaction_begin_time(&self) -> std::time::Instant {
        self.executor.transaction.started_at
    }

    /// Returns whether a later request could tell this session from a new one, other than by
    /// its [`Counters`]. False once the stream is closed.
    pub fn has_stream_state(&self) -> bool {
        !self.is_closed && (self.is_in_transaction() || self.has_connection_state())
    }

    /// Like [`Self::has_stream_state`], for the state that outlasts a ROLLBACK.
    pub fn has_connection_state(&self) -> bool {
        let connection = &self.executor.connection;
        !self.stored_sql.is_empty()
            || self.has_spool()
            || self.executor.sandbox.lock().is_connection_modified
            || connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY) != Ok(self.initial_foreign_keys)
    }

    pub fn get_temporary_tables(&self) -> &TemporaryTables {
        &self.temporary_tables
    }

    pub fn get_counters(&self) -> Counters {
        self.executor.get_counters()
    }

    pub fn set_counters(&mut self, counters: Counters) {
        self.executor.set_counters(counters);
    }

    /// Returns whether the results of the last [`Self::execute`] can depend on the database size
    /// or the freelist.
    pub fn depends_on_allocation(&self) -> bool {
        self.executor.sandbox.lock().depends_on_allocation
    }

    /// Rolls back and clears the stream's state. Returns false if the session may still differ from
    /// a new one, and so must not serve another stream. Every pool decides by this.
    pub fn reset(&mut self) -> bool {
        let _scope = FaultScope::enter();
        let is_rolled_back = self.close_stream().is_ok();
        self.executor.end_work(None);
        (self.is_closed, self.encoded_rows) = (false, None);
        self.set_counters(Counters::default());
        let connection = &self.executor.connection;
        is_rolled_back
            && connection
                .set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, self.initial_foreign_keys)
                .is_ok()
            && !self.has_stream_state()
            && !self.executor.sandbox.lock().recovery.is_retired
    }

    fn close_stream(&mut self) -> rusqlite::Result<()> {
        self.is_closed = true;
        self.spool = None;
        if !self.stored_sql.is_empty() {
            self.stored_sql = StoredSql::default();
        }
        self.executor.roll_back()
    }

    fn execute_request(&mut self, request: &StreamRequest) -> Result<StreamResponse, Error> {
        if self.is_closed {
            return Err(Error::new("STREAM_CLOSED", "the stream is closed"));
        }
        // Any request but `ReadSpool` abandons the cursor.
        let spool = self.spool.take();
        Ok(match request {
            StreamRequest::Close => {
                self.close_stream()?;
                StreamResponse::Close
            }
            StreamRequest::Execute { stmt } => StreamResponse::Execute {
                result: self.collect_result(stmt)?,
            },
            StreamRequest::Batch { batch } => StreamResponse::Batch {
                result: self.collect_batch_result(batch)?,
            },
            StreamRequest::Sequence(source) => {
                self.run_source(source, |session, sql| {
                    sql.iter_statements().try_for_each(|statement| {
                        (session.run_statement(statement, &Stmt::default(), None)).map(drop)
                    })
                })?;
                StreamResponse::Sequence
            }
            StreamRequest::Describe(source) => {
                let statement = get_single_statement(self.stored_sql.resolve(source)?)?;
                check_response_size(self.response_bytes, self.executor.limits.max_response_size)?;
                let result = (self.executor)
                    .run_in_transaction(|executor| executor.describe_statement(statement))?;
                self.response_bytes +=
                    estimate_column_bytes(&result.cols) + 32 * result.params.len() as u64;
                StreamResponse::Describe { result }
            }
            StreamRequest::StoreSql { sql_id, sql } => {
                self.stored_sql.insert(*sql_id, sql)?;
                StreamResponse::StoreSql
            }
            StreamRequest::CloseSql { sql_id } => {
                self.stored_sql.remove(*sql_id);
                StreamResponse::CloseSql
            }
            StreamRequest::GetAutocommit => StreamResponse::GetAutocommit {
                is_autocommit: !self.is_in_transaction(),
            },
            StreamRequest::SpoolBatch { batch } => {
                let spool = self.spool_batch(batch)?;
                self.read_chunk(spool)?
            }
            StreamRequest::SpoolDump => {
                let mut writer = SpoolWriter::new(self.executor.limits.max_cursor_size);
                self.executor.write_dump(&mut writer)?;
                self.read_chunk(writer.into_reader(CommitState::NotCommitted)?)?
            }
            StreamRequest::ReadSpool => self
                .read_chunk(spool.ok_or_else(|| {
                    Error::new("STREAM_EXPIRED", "the stream has no open cursor")
                })?)?,
        })
    }

    /// Calls `run` with the text of `source`.
    fn run_source<T>(
        &mut self,
        source: &SqlSource,
        run: impl FnOnce(&mut Self, &SqlText) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let sql = self.stored_sql.resolve(source).cloned();
        let sql = sql.inspect_err(|error| self.executor.record_failure(None, error))?;
        run(self, &sql)
    }

    /// `space` is an error if earlier results have used up the limit, which they can do without any
    /// row. Only a ROLLBACK still runs then.
    fn run_stmt(
        &mut self,
        stmt: &Stmt,
        sink: &mut dyn RowSink,
        space: Result<(), Error>,
    ) -> Result<Changes, Error> {
        self.run_source(&stmt.source, |session, sql| {
            let statement = match (get_single_statement(sql), space) {
                (Ok(statement), Err(error)) if !statement.is_full_rollback() => Err(error),
                (statement, _) => statement,
            };
            let statement = statement.inspect_err(|error| {
                session
                    .executor
                    .record_failure(Some(sql.get_first_statement().kind), error)
            })?;
            session.run_statement(statement, stmt, Some(sink))
        })
    }

    fn run_statement(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut dyn RowSink>,
    ) -> Result<Changes, Error> {
        if inline::is_abortable() && statement.kind != StatementKind::End {
            self.executor
                .sandbox
                .lock()
                .recovery
                .remaining_statement_count -= 1;
        }
        let (started_at, earlier_rows) = (Instant::now(), self.executor.row_counts.take());
        let result = self.executor.run_statement(statement, stmt, sink);
        if result.is_ok() {
            self.temporary_tables.apply_statement(statement);
        }
        let rows = self.executor.row_counts.get();
        self.executor.row_counts.set(RowCounts {
            read_row_count: earlier_rows.read_row_count + rows.read_row_count,
            written_row_count: earlier_rows.written_row_count + rows.written_row_count,
        });
        let cost = StatementCost::new(statement.sql, started_at.elapsed(), rows);
        self.statement_costs.add_cost(cost);
        if !self.is_in_transaction() {
            self.uncommitted_writes.clear();
            if let Err(error) = &result {
                (self.executor).record_failure(Some(statement.kind), error);
            }
        } else if result.is_ok()
            && self.uncommitted_writes.last() != Some(&self.position)
            && statement.kind.is_write()
        {
            self.uncommitted_writes.push(self.position);
        }
        result
    }
}
