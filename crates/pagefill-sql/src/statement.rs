//! Runs single statements inside the sandbox.

use std::borrow::Cow;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagefill_hrana::{Changes, Col, DescribeParam, DescribeResult, Error, SqlText, Stmt, Value};
use parking_lot::Mutex;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;
use rusqlite::{Connection, Row, Statement, StatementStatus};

use crate::allocation_guard::{HeapReserveScope, Refusal, guard_allocations};
use crate::alter_column::AlterColumn;
use crate::arguments::bind_arguments;
use crate::columns::get_columns;
use crate::counters::CounterOffsets;
use crate::dump::DumpStatement;
use crate::foreign_keys::UncountedKeys;
use crate::lexer::{ParsedStatement, StatementKind, list_tokens, unquote_name};
use crate::pragma::PragmaKind;
use crate::quoted_names::requote_result_columns;
use crate::sandbox::{Activity, Sandbox};
use crate::schema_cache::SchemaSource;
use crate::temporary_file::take_temporary_file_error;
use crate::transaction::{RequestState, TransactionState};
use crate::{Access, ClientProfile, FileFailure, Limits};

/// The progress handler gets this long to end a statement, which spares a read's transaction.
const GRACE_PERIOD: Duration = Duration::from_secs(1);
const STATEMENT_CACHE_CAPACITY: usize = 64;
/// Longer statements are rarely repeated, and their programs are large.
const MAX_CACHED_SQL_BYTES: usize = 16 << 10;
/// A short statement can have a large program too, which would hold the shared heap.
const MAX_CACHED_PROGRAM_BYTES: i32 = 128 << 10;

/// Receives a statement's columns and then its rows. `set_columns` cannot fail, because a write
/// that returns no rows has already committed when its columns are set.
pub(crate) trait RowSink {
    fn set_columns(&mut self, cols: Vec<Col>);
    fn add_row(&mut self, row: Vec<Value>) -> Result<(), Error>;
}

/// The work that statements have done, also those whose transaction is rolled back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowCounts {
    /// For each statement, the rows that it returned or that its full scans visited, whichever are
    /// more. SQLite does not count the rows that an index search visits.
    pub read_row_count: u64,
    /// Includes the rows that triggers and foreign key actions changed.
    pub written_row_count: u64,
}

pub(crate) struct Executor {
    pub connection: Connection,
    pub sandbox: Arc<Mutex<Sandbox>>,
    pub counter_offsets: Arc<Mutex<CounterOffsets>>,
    pub limits: Limits,
    pub access: Access,
    pub profile: ClientProfile,
    pub get_data_version: Option<Box<dyn Fn() -> u64 + Send>>,
    pub schema_source: Option<Arc<Mutex<dyn SchemaSource>>>,
    /// A committed schema version than which no cache of the connection is older.
    pub checked_schema_version: Cell<Option<u32>>,
    /// Whether [`Self::enable_pattern_indexes`] has run since the functions were registered.
    pub has_pattern_indexes: Cell<bool>,
    /// Whether [`Self::replace_full_text_functions`] has run.
    pub has_full_text_functions: Cell<bool>,
    pub transaction: TransactionState,
    pub request: RequestState,
    /// Present once the transaction has made SQLite's count of foreign key violations inexact.
    pub uncounted_keys: Option<UncountedKeys>,
    pub row_counts: Cell<RowCounts>,
    /// Whether every write statement of the transaction, the running one included, is a DELETE.
    pub has_only_deletes: Arc<AtomicBool>,
    /// Whether the last statement failed with [`FileFailure::StaleSnapshot`].
    pub is_snapshot_stale: Cell<bool>,
    /// The failure that the running statement has met.
    file_failure: Cell<Option<FileFailure>>,
    take_file_failure: Box<dyn Fn() -> Option<FileFailure> + Send>,
}

impl Executor {
    pub fn new(
        mut connection: Connection,
        limits: Limits,
        take_file_failure: Box<dyn Fn() -> Option<FileFailure> + Send>,
    ) -> rusqlite::Result<Self> {
        connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
        let sandbox = Sandbox::install(&mut connection, &limits)?;
        Ok(Self {
            counter_offsets: CounterOffsets::install(&connection, &sandbox)?,
            connection,
            sandbox,
            limits,
            access: Access::ReadOnly,
            profile: ClientProfile::default(),
            get_data_version: None,
            schema_source: None,
            checked_schema_version: Cell::new(None),
            has_pattern_indexes: Cell::new(false),
            has_full_text_functions: Cell::new(false),
            transaction: TransactionState::default(),
            request: RequestState::default(),
            uncounted_keys: None,
            row_counts: Cell::default(),
            has_only_deletes: Arc::default(),
            is_snapshot_stale: Cell::new(false),
            file_failure: Cell::new(None),
            take_file_failure,
        })
    }

    /// Runs `statement` in whatever transaction the connection has.
    pub fn execute_statement(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        mut sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        let kind = statement.kind;
        let may_free_memory = statement.is_drop()
            || matches!(
                kind,
                StatementKind::End | StatementKind::Release | StatementKind::RollbackTo
            );
        let _reserve = HeapReserveScope::enter(may_free_memory);
        self.run_with_exact_changes(kind, |executor| {
            executor.execute_once(statement, stmt, sink.as_deref_mut())
        })
    }

    pub fn execute_once(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        let ParsedStatement { sql, kind, .. } = statement;
        let lost_violation = self.find_lost_violation(statement)?;
        if let (Some(error), StatementKind::End) = (&lost_violation, kind) {
            return Err(error.clone());
        }
        if (kind.is_write() || kind == StatementKind::Other) && !statement.is_delete() {
            self.has_only_deletes.store(false, Relaxed);
        } else if self.connection.is_autocommit() {
            self.has_only_deletes.store(true, Relaxed);
        }
        let own_result = match DumpStatement::parse(sql) {
            Some(statement) => Some(self.run_dump_statement(&statement)),
            None => (kind == StatementKind::SchemaWrite)
                .then(|| AlterColumn::parse(sql))
                .flatten()
                .map(|alteration| self.alter_column(&alteration)),
        };
        if let Some(result) = own_result {
            result?;
            sink.into_iter()
                .for_each(|sink| sink.set_columns(Vec::new()));
            return Ok(Changes::default());
        }
        if self.is_checked_drop(statement)? {
            return self.drop_table(statement, stmt, sink);
        }
        self.run_in_sandbox(statement, stmt, sink, lost_violation)
    }

    /// Gives `statement` to SQLite. With a `lost_violation`, a commit fails with that error.
    pub fn run_in_sandbox(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
        lost_violation: Option<Error>,
    ) -> Result<Changes, Error> {
        let ParsedStatement { sql, kind, .. } = statement;
        self.start_activity(match kind {
            StatementKind::Pragma { .. } => Activity::Pragma,
            StatementKind::Vacuum => Activity::Vacuum,
            _ if kind.is_transaction_control() => Activity::TransactionControl,
            _ => Activity::Statement,
        });
        // Only the outermost RELEASE commits, and only the commit hook knows which that is.
        self.sandbox.lock().is_commit_denied |= lost_violation.is_some();
        let is_rollback = statement.is_full_rollback();
        if is_rollback {
            self.sandbox.lock().was_in_transaction = false;
        }
        if let StatementKind::Pragma {
            kind: PragmaKind::Write,
            ..
        } = kind
        {
            self.check_write_access()?;
        }
        self.sandbox.lock().depends_on_allocation |= kind.is_write();
        let result = self.run_guarded(|| {
            let replaces_like = matches!(kind, StatementKind::Pragma { name, kind: PragmaKind::Setting }
                if name == "case_sensitive_like");
            if replaces_like {
                self.close_blob_handles()?;
            }
            let sql = self.rewrite_statement(statement);
            let result = self.run_on_current_schema(statement.with_sql(&sql), stmt, sink);
            // SQLite applies this pragma while it prepares it, so also if the statement fails.
            if replaces_like {
                self.replace_built_in_like()?;
            }
            result
        });
        if is_rollback && result.is_ok() {
            (self.take_file_failure)();
        }
        self.counter_offsets.lock().has_row_write |=
            result.is_ok() && kind == StatementKind::RowWrite;
        (self.finish_activity(result, kind.is_write())).map_err(|error| {
            (lost_violation.filter(|_| error.code == "SQLITE_CONSTRAINT")).unwrap_or(error)
        })?;
        // Clients keep their own last id across streams, unless a result replaces it.
        let rowid = self.connection.last_insert_rowid();
        let is_target = |table: &String| inserts_into(sql, table);
        let has_rowid = rowid != 0 || self.sandbox.lock().rowid_zero_tables.iter().any(is_target);
        self.counter_offsets.lock().has_zero_rowid |= has_rowid && rowid == 0;
        Ok(Changes {
            affected_row_count: if kind == StatementKind::RowWrite {
                self.connection.changes()
            } else {
                0
            },
            last_insert_rowid: has_rowid.then(|| rowid.to_string()),
        })
    }

    fn rewrite_statement<'a>(&self, statement: ParsedStatement<'a>) -> Cow<'a, str> {
        match statement.kind {
            StatementKind::BeginReadOnly => "BEGIN".into(),
            StatementKind::Pragma {
                name,
                kind: PragmaKind::Ignored,
            } => format!("PRAGMA {name}").into(),
            _ if self.profile == ClientProfile::Native => statement.sql.into(),
            _ => requote_result_columns(statement),
        }
    }

    fn run_on_current_schema(
        &self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<(), Error> {
        let kind = statement.kind;
        let needs_refresh = match kind {
            _ if self.sandbox.lock().should_stop.is_some() => false,
            StatementKind::Read => !self.can_skip_refresh(statement),
            StatementKind::SchemaWrite => true,
            // Inside the transaction, a refresh would fix its snapshot.
            StatementKind::Begin | StatementKind::Savepoint => self.connection.is_autocommit(),
            StatementKind::Pragma { kind, .. } => {
                matches!(kind, PragmaKind::Read | PragmaKind::Write)
            }
            // Its program checks the schema, unless it writes to a temporary table.
            StatementKind::RowWrite => self.sandbox.lock().is_connection_modified,
            _ => false,
        };
        if needs_refresh {
            self.refresh_changed_schema()?;
        }
        if kind == StatementKind::Read || kind.is_write() {
            self.enable_pattern_indexes()?;
            self.replace_full_text_functions()?;
        }
        let run = || self.prepare_and_step(statement, stmt, sink);
        let is_query = !kind.is_write() && !kind.is_transaction_control();
        match needs_refresh && is_query && statement.has_integrity_check() {
            true => self.run_integrity_check(run),
            false => run(),
        }
    }

    fn prepare_and_step(
        &self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<(), Error> {
        let ParsedStatement { sql, kind, .. } = statement;
        if let (StatementKind::Pragma { name, .. }, Some(get_version)) =
            (kind, &self.get_data_version)
            && name == "data_version"
        {
            self.refresh_schema()?;
            let sql = format!("SELECT {} AS data_version", get_version());
            self.step_statement(
                &mut self.connection.prepare(&sql)?,
                statement.with_sql(&sql),
                stmt,
                sink,
            )
        } else if sql.len() > MAX_CACHED_SQL_BYTES
            // VACUUM commits without the commit hook. A new program of it is too short to reach a
            // progress callback after that, but a cached one accumulates its steps.
            || matches!(kind, StatementKind::Pragma { .. } | StatementKind::Vacuum)
            // A program compiled under `defer_foreign_keys` omits RESTRICT, and the commit that
            // clears the pragma does not expire it.
            || self.sandbox.lock().has_set_deferral
        {
            let mut program = self.prepare_with_retry(|| self.connection.prepare(sql))?;
            self.step_statement(&mut program, statement, stmt, sink)
        } else {
            let mut program = self.prepare_with_retry(|| self.connection.prepare_cached(sql))?;
            let is_new = program.get_status(StatementStatus::Run) == 0;
            let result = self.step_statement(&mut program, statement, stmt, sink);
            if (program.reset_status(StatementStatus::RePrepare) > 0 || is_new)
                && program.get_status(StatementStatus::MemUsed) > MAX_CACHED_PROGRAM_BYTES
            {
                program.discard();
            }
            result
        }
    }

    /// Fails if the running statement could not read or write a page. Parts of SQLite go on after such
    /// an error: `integrity_check` reports it as corruption, and virtual tables replace its code.
    fn check_file_failure(&self) -> Result<(), Error> {
        let failure = match self.file_failure.take() {
            failure @ Some(
                FileFailure::Read(_) | FileFailure::Full(_) | FileFailure::Overdue(_),
            ) => failure,
            failure => (self.take_file_failure)().or(failure),
        };
        let result = match &failure {
            Some(FileFailure::Read(cause)) => Err(Error::new(
                "SQLITE_IOERR",
                format!("disk I/O error: {cause}"),
            )),
            Some(FileFailure::Overdue(cause)) => Err(Error::new(
                "SQLITE_INTERRUPT",
                format!("interrupted: {cause}"),
            )),
            Some(FileFailure::Full(cause)) => Err(Error::new(
                "SQLITE_FULL",
                format!("database or disk is full: {cause}"),
            )),
            _ => Ok(()),
        };
        self.file_failure.set(failure);
        result
    }

    /// Fails if the running statement has gone on after one that is nested in it rolled back.
    fn check_rollback(&self) -> Result<(), Error> {
        let message = "a nested statement failed, and SQLite rolled back the transaction";
        match self.sandbox.lock().has_rolled_back {
            true => Err(Error::new("SQLITE_ABORT", message)),
            false => Ok(()),
        }
    }

    /// SQLite compiles against its cached schema, and checks it after some errors only. Others,
    /// such as a wrong number of values, may be due to another connection's schema change.
    fn prepare_with_retry<T>(&self, prepare: impl Fn() -> rusqlite::Result<T>) -> Result<T, Error> {
        match prepare().map_err(Error::from) {
            Err(error) if error.code == "SQLITE_ERROR" => {
                self.refresh_schema()?;
                Ok(prepare()?)
            }
            result => result,
        }
    }

    fn step_statement(
        &self,
        program: &mut Statement<'_>,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<(), Error> {
        let (mut returned_row_count, change_count) = (0, self.connection.total_changes());
        let run_count = program.get_status(StatementStatus::Run);
        let result = self.step_rows(program, statement, stmt, sink, &mut returned_row_count);
        if let Err(error) = &result
            && program.get_status(StatementStatus::Run) != run_count
        {
            self.record_failed_run(statement, error);
        }
        // A scan takes no step to reach its first row.
        let step_count = program.reset_status(StatementStatus::FullscanStep) as u32;
        let scanned_row_count = u64::from(step_count) + u64::from(step_count > 0);
        let mut counts = self.row_counts.get();
        counts.read_row_count += scanned_row_count.max(returned_row_count);
        counts.written_row_count += self.connection.total_changes().saturating_sub(change_count);
        self.row_counts.set(counts);
        result
    }

    fn step_rows(
        &self,
        program: &mut Statement<'_>,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
        returned_row_count: &mut u64,
    ) -> Result<(), Error> {
        let is_write = !program.readonly()
            && program.is_explain() == 0
            // SQLite counts even a query of the journal mode as a write.
            && !matches!(statement.kind, StatementKind::Pragma { name, .. }
                if name == "journal_mode");
        if is_write {
            self.check_write_access()?;
        }
        bind_arguments(program, stmt)?;
        let mut rows = program.raw_query();
        let Some(sink) = sink else {
            while rows.next()?.is_some() {
                *returned_row_count += 1;
            }
            return Ok(());
        };
        // The first step prepares the statement again if the schema has changed, so the columns
        // are read after it.
        let mut has_columns = false;
        while let Some(row) = rows.next()? {
            *returned_row_count += 1;
            let mut emit_row = || {
                self.check_file_failure()?;
                self.check_rollback()?;
                if !std::mem::replace(&mut has_columns, true) {
                    sink.set_columns(get_columns(&self.connection, row.as_ref(), statement.sql));
                }
                if stmt.want_rows == Some(false) {
                    Ok(())
                } else {
                    sink.add_row(get_values(
                        row,
                        self.limits.max_response_size,
                        self.profile,
                    )?)
                }
            };
            if let Err(error) = emit_row() {
                if is_write {
                    // Resetting a statement with RETURNING would commit it; an interrupt rolls back.
                    self.connection.get_interrupt_handle().interrupt();
                    let _interrupted = rows.next();
                }
                return Err(error);
            }
        }
        drop(rows);
        if !has_columns {
            sink.set_columns(get_columns(&self.connection, program, statement.sql));
        }
        Ok(())
    }

    pub fn describe_statement(
        &self,
        statement: ParsedStatement<'_>,
    ) -> Result<DescribeResult, Error> {
        let ParsedStatement { sql, kind, .. } = statement;
        if AlterColumn::parse(sql).is_some() {
            return Ok(DescribeResult::default());
        }
        self.run_activity(Activity::Describe, || {
            // Preparing alone does not notice that another connection has changed the schema.
            if kind != StatementKind::Read || !self.can_skip_refresh(statement) {
                self.refresh_changed_schema()?;
            }
            let sql = self.rewrite_statement(statement);
            let statement = self.prepare_with_retry(|| self.connection.prepare(&sql))?;
            let describe_parameter = |index| DescribeParam {
                name: statement.parameter_name(index).map(str::to_owned),
            };
            Ok(DescribeResult {
                params: (1..=statement.parameter_count())
                    .map(describe_parameter)
                    .collect(),
                cols: get_columns(&self.connection, &statement, &sql),
                is_explain: statement.is_explain() != 0,
                is_readonly: statement.readonly()
                    && !matches!(
                        kind,
                        StatementKind::Pragma {
                            kind: PragmaKind::Write,
                            ..
                        }
                    ),
            })
        })
    }

    /// Runs queries written by the server, under the limits of one statement.
    pub fn run_queries<T>(
        &self,
        run: impl FnOnce(&Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.run_activity(Activity::Statement, || run(&self.connection))
    }

    fn run_activity<T>(
        &self,
        activity: Activity,
        run: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.start_activity(activity);
        self.finish_activity(self.run_guarded(run), false)
    }

    /// Calls `run` under the limits that SQLite's allocator enforces.
    fn run_guarded<T>(&self, run: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        let mut sandbox = self.sandbox.lock();
        // VACUUM commits without the commit hook, and the others are never interrupted.
        let may_fail_late = !matches!(
            sandbox.activity,
            Activity::Vacuum | Activity::TransactionControl
        );
        let deadline = sandbox.deadline.filter(|_| may_fail_late);
        let deadline = deadline.and_then(|deadline| deadline.checked_add(GRACE_PERIOD));
        sandbox.hard_deadline = deadline;
        // A ROLLBACK must not fail because it has lost the write lock.
        let monitor = (sandbox.activity != Activity::TransactionControl)
            .then(|| sandbox.file_call_monitor.clone());
        drop(sandbox);
        let (result, refusal) = guard_allocations(deadline, || match monitor {
            Some(monitor) => monitor.monitor_calls(run),
            None => run(),
        });
        self.sandbox.lock().hard_deadline = None;
        result.map_err(|error| match refusal {
            Some(Refusal::Timeout) => Error::new("SQLITE_INTERRUPT", "interrupted"),
            Some(Refusal::Stack) => Error::new(
                "SQLITE_ERROR",
                "the statement, with the views and triggers that it uses, is nested too deeply",
            ),
            None => error,
        })
    }

    /// Makes `result` agree with the state of the connection.
    ///
    /// Invariant: after an error, the statement has changed nothing that can still commit, unless its
    /// conflict clause is FAIL. After an unrequested rollback, the result is an error and the
    /// connection is in autocommit mode.
    fn finish_activity<T>(&self, result: Result<T, Error>, is_write: bool) -> Result<T, Error> {
        let file_result = self.check_file_failure();
        let is_transaction_invalid = match (&file_result, &result) {
            // A write may have gone on without a page. After other failures, nothing can commit.
            (Err(error), _) => is_write || error.code != "SQLITE_IOERR",
            // The interrupt may have come after the statement's last change.
            (_, Err(error)) => is_write && error.code == "SQLITE_INTERRUPT",
            _ => false,
        };
        let result = file_result
            .and_then(|()| result.map_err(|error| self.add_error_cause(error)))
            .and_then(|value| self.check_rollback().map(|()| value));
        // If an outermost RELEASE cannot commit, SQLite rolls back but stays in the transaction.
        if is_transaction_invalid || self.sandbox.lock().has_rolled_back {
            self.roll_back_connection()?;
        }
        self.unpin_schema_after_transaction();
        result
    }

    /// Runs SQL written by the server, outside the sandbox.
    pub fn run_internal_sql(&self, sql: &str) -> rusqlite::Result<()> {
        self.sandbox.lock().activity = Activity::Internal;
        let result = self.connection.execute_batch(sql);
        self.unpin_schema_after_transaction();
        result
    }

    /// While lenient, writes proceed past missing index entries and failed CHECK constraints.
    pub fn set_lenient(&self, is_lenient: bool) -> rusqlite::Result<()> {
        self.connection
            .set_db_config(SQLITE_DBCONFIG_DEFENSIVE, !is_lenient)?;
        self.run_internal_sql(&format!(
            "PRAGMA writable_schema = {is_lenient}; PRAGMA ignore_check_constraints = {is_lenient}"
        ))
    }

    fn start_activity(&self, activity: Activity) {
        // A rollback can fail to write back pages, which the file discards anyway.
        (self.take_file_failure)();
        self.file_failure.take();
        self.is_snapshot_stale.set(false);
        let mut sandbox = self.sandbox.lock();
        sandbox.activity = activity;
        sandbox.deadline = Instant::now().checked_add(self.limits.statement_timeout);
        sandbox.denial = None;
        sandbox.rowid_zero_tables.clear();
        sandbox.was_in_transaction = !self.connection.is_autocommit();
        (sandbox.has_rolled_back, sandbox.is_committing) = (false, false);
        sandbox.is_commit_denied = self.access == Access::ReadOnly
            || self.transaction.is_read_only
            || sandbox.should_stop.is_some();
    }

    pub fn check_write_access(&self) -> Result<(), Error> {
        match (self.access, self.transaction.is_read_only) {
            (Access::ReadWrite, false) => Ok(()),
            (Access::ReadWrite, true) => Err(Error::new(
                "SQLITE_READONLY",
                "cannot write in a READONLY transaction",
            )),
            (Access::ReadOnly, _) => Err(Error::new(
                "SQLITE_READONLY",
                "cannot write with read-only access",
            )),
        }
    }

    /// Adds what the hooks and the VFS know to one of SQLite's generic messages.
    fn add_error_cause(&self, error: Error) -> Error {
        if let Some(denial) = self.sandbox.lock().denial.take() {
            return denial;
        }
        let limits = &self.limits;
        let cause = match error.code.as_str() {
            "SQLITE_IOERR" | "SQLITE_FULL" | "SQLITE_BUSY" => {
                let failure = self.file_failure.take();
                // The file reports a lock timeout in a commit as an I/O error, to make SQLite roll back.
                if let Some(FileFailure::LockTimeout(cause)) = failure {
                    return Error::new("SQLITE_BUSY", format!("database is locked: {cause}"));
                }
                let is_stale = matches!(failure, Some(FileFailure::StaleSnapshot(_)));
                self.is_snapshot_stale
                    .set(is_stale && error.code == "SQLITE_BUSY");
                failure
                    .map(FileFailure::into_cause)
                    .or(take_temporary_file_error())
            }
            "SQLITE_INTERRUPT" => Some(format!(
                "statement-timeout is {:?}",
                limits.statement_timeout
            )),
            "SQLITE_NOMEM" => Some(format!(
                "max-sqlite-heap-size is {}, and a tenant may use 7/8 of what other tenants leave",
                limits.max_sqlite_heap_size
            )),
            "SQLITE_TOOBIG" => Some(format!(
                "max-value-size is {} and max-sql-size is {}",
                limits.max_value_size, limits.max_sql_size
            )),
            _ => None,
        };
        match cause {
            Some(cause) => error.with_cause(&cause),
            None => error,
        }
    }
}

impl Drop for Executor {
    /// Closing a connection frees the closures of its hooks first, and then rolls back.
    fn drop(&mut self) {
        _ = self.connection.rollback_hook(None::<fn()>);
    }
}

/// Returns whether `table` is the one that follows INTO, and so no trigger's or shadow table.
fn inserts_into(sql: &str, table: &str) -> bool {
    let tokens = list_tokens(sql);
    let mut tokens = (tokens.iter().map(|token| token.text))
        .skip_while(|token| !token.eq_ignore_ascii_case("INTO"));
    let name = match [(); 4].map(|()| tokens.next()) {
        [_, _, Some("."), name] | [_, name, ..] => name,
    };
    name.is_some_and(|name| unquote_name(name).eq_ignore_ascii_case(table))
}

/// Returns the only statement of `sql`.
pub(crate) fn get_single_statement(sql: &SqlText) -> Result<ParsedStatement<'_>, Error> {
    let mut statements = sql.iter_statements();
    match (statements.next(), statements.next()) {
        (Some(statement), None) => Ok(statement),
        (None, _) => Err(Error::new(
            "SQL_NO_STATEMENT",
            "the SQL text contains no statement",
        )),
        _ => Err(Error::new(
            "SQL_MANY_STATEMENTS",
            "the SQL text contains more than one statement",
        )),
    }
}

/// `rusqlite` panics when SQLite cannot allocate a text. Unwinding any further
/// would lose track of the commits of the request's earlier statements.
pub(crate) fn catch_allocation_failure<T>(read: impl FnOnce() -> T) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(read)).map_err(|_| Error::new("SQLITE_NOMEM", "out of memory"))
}

/// Stops at `max_size`, because one row can hold 2,000 values of max-value-size each.
fn get_values(
    row: &Row<'_>,
    max_size: ByteSize,
    profile: ClientProfile,
) -> Result<Vec<Value>, Error> {
    let mut row_bytes = 0;
    (0..row.as_ref().column_count())
        .map(|index| {
            let value = catch_allocation_failure(|| row.get_ref(index))??;
            let value = profile.convert_value(value.into())?;
            row_bytes += value.estimate_bytes();
            if row_bytes > max_size.as_u64() {
                let message = format!("one row exceeds max-response-size {max_size}");
                return Err(Error::new("RESPONSE_TOO_LARGE", message));
            }
            Ok(value)
        })
        .collect()
}
