//! Runs single statements inside the sandbox.

use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Instant;

use bytesize::ByteSize;
use parking_lot::Mutex;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, Row, Statement};

use crate::counters::CounterOffsets;
use crate::lexer::{StatementKind, classify_statement, is_full_rollback, split_statements};
use crate::pragma::PragmaKind;
use crate::sandbox::{Activity, Sandbox};
use crate::temporary_file::take_temporary_file_error;
use crate::{Access, Changes, Col, DescribeParam, DescribeResult, Error, Limits, Stmt, Value};

const STATEMENT_CACHE_CAPACITY: usize = 64;
/// Longer statements are rarely repeated, and their programs are large.
const MAX_CACHED_SQL_BYTES: usize = 16 << 10;

/// Receives a statement's columns and then its rows. Size limits apply only in `add_row`, because
/// a write that returns no rows has already completed when its columns are set.
pub(crate) trait RowSink {
    fn set_columns(&mut self, cols: Vec<Col>) -> Result<(), Error>;
    fn add_row(&mut self, row: Vec<Value>) -> Result<(), Error>;
}

pub(crate) struct Executor {
    pub connection: Connection,
    pub sandbox: Arc<Mutex<Sandbox>>,
    pub counter_offsets: Arc<Mutex<CounterOffsets>>,
    pub limits: Limits,
    pub access: Access,
    is_read_only_transaction: bool,
    /// When the last statement outside a transaction began, and so when an open transaction did.
    transaction_start: Instant,
    /// The transaction was rolled back for its age. To the client it stays open and refuses
    /// statements, so that its remainder cannot run in autocommit mode.
    pub is_transaction_timed_out: bool,
    take_io_error: Box<dyn Fn() -> Option<String> + Send>,
}

impl Executor {
    pub fn new(
        mut connection: Connection,
        limits: Limits,
        take_io_error: Box<dyn Fn() -> Option<String> + Send>,
    ) -> rusqlite::Result<Self> {
        connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
        crate::math::register_math_functions(&connection)?;
        let sandbox = Sandbox::install(&mut connection, &limits)?;
        Ok(Self {
            counter_offsets: CounterOffsets::install(&connection)?,
            connection,
            sandbox,
            limits,
            access: Access::ReadOnly,
            is_read_only_transaction: false,
            transaction_start: Instant::now(),
            is_transaction_timed_out: false,
            take_io_error,
        })
    }

    /// Runs `sql`, a single statement, with the arguments of `stmt`.
    pub fn run_statement(
        &mut self,
        sql: &str,
        stmt: &Stmt,
        sink: Option<&mut dyn RowSink>,
    ) -> Result<Changes, Error> {
        self.enforce_transaction_timeout();
        if self.is_transaction_timed_out {
            return self.run_after_timeout(sql);
        }
        let kind = classify_statement(sql);
        let was_autocommit = self.connection.is_autocommit();
        if was_autocommit {
            self.transaction_start = Instant::now();
        }
        self.is_read_only_transaction &= !was_autocommit;
        self.start_activity(match kind {
            StatementKind::Pragma { .. } => Activity::Pragma,
            StatementKind::Vacuum => Activity::Vacuum,
            _ => Activity::Statement,
        });
        if let StatementKind::Pragma {
            kind: PragmaKind::Write,
            ..
        } = kind
        {
            self.check_write_access()?;
        }
        let sql = rewrite_statement(sql, kind);
        let result =
            if sql.len() > MAX_CACHED_SQL_BYTES || matches!(kind, StatementKind::Pragma { .. }) {
                let statement = self.prepare_with_retry(|| self.connection.prepare(&sql));
                statement.and_then(|mut statement| self.step_statement(&mut statement, stmt, sink))
            } else {
                let statement = self.prepare_with_retry(|| self.connection.prepare_cached(&sql));
                statement.and_then(|mut statement| self.step_statement(&mut statement, stmt, sink))
            };
        let has_run = result
            .as_ref()
            .err()
            .is_none_or(|error| error.code == "SQLITE_CONSTRAINT");
        self.counter_offsets.lock().has_row_write |= has_run && kind == StatementKind::RowWrite;
        result.map_err(|error| self.add_error_cause(error))?;
        self.is_read_only_transaction |= kind == StatementKind::BeginReadOnly;
        Ok(Changes {
            affected_row_count: if kind == StatementKind::RowWrite {
                self.connection.changes()
            } else {
                0
            },
            last_insert_rowid: Some(self.connection.last_insert_rowid().to_string()),
        })
    }

    /// Rolls back a transaction that is older than transaction-timeout, which releases its locks.
    pub fn enforce_transaction_timeout(&mut self) {
        if !self.connection.is_autocommit()
            && self.transaction_start.elapsed() > self.limits.transaction_timeout
        {
            // If this fails, the next call tries again.
            let _ = self.roll_back();
            self.is_transaction_timed_out = true;
        }
    }

    fn run_after_timeout(&mut self, sql: &str) -> Result<Changes, Error> {
        if !is_full_rollback(sql) {
            let message = format!(
                "the transaction exceeded transaction-timeout {:?} and cannot commit; send ROLLBACK",
                self.limits.transaction_timeout
            );
            return Err(Error::new("TRANSACTION_TIMEOUT", message));
        }
        self.roll_back()?;
        Ok(Changes::default())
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

    fn refresh_schema(&self) -> rusqlite::Result<()> {
        let sql = "SELECT 1 FROM main.sqlite_schema LIMIT 0";
        self.connection.prepare_cached(sql)?.exists([]).map(drop)
    }

    fn step_statement(
        &self,
        statement: &mut Statement<'_>,
        stmt: &Stmt,
        sink: Option<&mut dyn RowSink>,
    ) -> Result<(), Error> {
        let is_write = !statement.readonly() && statement.is_explain() == 0;
        if is_write {
            self.check_write_access()?;
        }
        bind_arguments(statement, stmt)?;
        let mut rows = statement.raw_query();
        let Some(sink) = sink else {
            while rows.next()?.is_some() {}
            return Ok(());
        };
        // The first step prepares the statement again if the schema has changed, so the columns
        // are read after it.
        let mut has_columns = false;
        while let Some(row) = rows.next()? {
            let mut emit_row = || {
                if !std::mem::replace(&mut has_columns, true) {
                    sink.set_columns(get_columns(row.as_ref())?)?;
                }
                if stmt.want_rows == Some(false) {
                    Ok(())
                } else {
                    sink.add_row(get_values(row, self.limits.max_response_size)?)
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
        if has_columns {
            Ok(())
        } else {
            sink.set_columns(get_columns(statement)?)
        }
    }

    pub fn describe_statement(&self, sql: &str) -> Result<DescribeResult, Error> {
        let kind = classify_statement(sql);
        self.start_activity(Activity::Describe);
        let describe = || {
            // Preparing alone does not notice that another connection has changed the schema.
            if self.connection.is_autocommit() {
                self.refresh_schema()?;
            }
            let sql = rewrite_statement(sql, kind);
            let statement = self.prepare_with_retry(|| self.connection.prepare(&sql))?;
            let describe_parameter = |index| DescribeParam {
                name: statement.parameter_name(index).map(str::to_owned),
            };
            Ok(DescribeResult {
                params: (1..=statement.parameter_count())
                    .map(describe_parameter)
                    .collect(),
                cols: get_columns(&statement)?,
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
        };
        describe().map_err(|error| self.add_error_cause(error))
    }

    /// Runs SQL written by the server, outside the sandbox.
    pub fn run_internal_sql(&self, sql: &str) -> rusqlite::Result<()> {
        self.sandbox.lock().activity = Activity::Internal;
        self.connection.execute_batch(sql)
    }

    pub fn begin(&mut self) -> rusqlite::Result<()> {
        self.transaction_start = Instant::now();
        self.run_internal_sql("BEGIN")
    }

    /// Rolls back the open transaction, if there is one.
    pub fn roll_back(&mut self) -> rusqlite::Result<()> {
        self.is_transaction_timed_out = false;
        if self.connection.is_autocommit() {
            Ok(())
        } else {
            self.run_internal_sql("ROLLBACK")
        }
    }

    /// While lenient, writes proceed past missing index entries and failed CHECK constraints.
    pub fn set_lenient(&self, is_lenient: bool) -> rusqlite::Result<()> {
        self.connection
            .set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, !is_lenient)?;
        self.run_internal_sql(&format!(
            "PRAGMA writable_schema = {is_lenient}; PRAGMA ignore_check_constraints = {is_lenient}"
        ))
    }

    fn start_activity(&self, activity: Activity) {
        let mut sandbox = self.sandbox.lock();
        sandbox.activity = activity;
        sandbox.deadline = Instant::now().checked_add(self.limits.statement_timeout);
        sandbox.denial_reason = None;
        sandbox.is_commit_denied = self.access == Access::ReadOnly
            || self.is_read_only_transaction
            || sandbox.should_stop.is_some();
    }

    fn check_write_access(&self) -> Result<(), Error> {
        match (self.access, self.is_read_only_transaction) {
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
        if let Some(reason) = self.sandbox.lock().denial_reason.take() {
            return Error::new("SQLITE_AUTH", reason);
        }
        let limits = &self.limits;
        let cause = match error.code.as_str() {
            "SQLITE_IOERR" | "SQLITE_FULL" | "SQLITE_BUSY" => {
                (self.take_io_error)().or(take_temporary_file_error())
            }
            "SQLITE_INTERRUPT" => Some(format!(
                "statement-timeout is {:?}",
                limits.statement_timeout
            )),
            "SQLITE_NOMEM" => Some(format!(
                "max-sqlite-heap-size is {}",
                limits.max_sqlite_heap_size
            )),
            "SQLITE_TOOBIG" => Some(format!(
                "max-value-size is {} and max-sql-size is {}",
                limits.max_value_size, limits.max_sql_size
            )),
            _ => None,
        };
        match cause {
            Some(cause) => Error::new(error.code, format!("{}: {cause}", error.message)),
            None => error,
        }
    }
}

/// Returns the only statement of `sql`.
pub(crate) fn get_single_statement(sql: &str) -> Result<&str, Error> {
    let mut statements = split_statements(sql);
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

fn rewrite_statement<'a>(sql: &'a str, kind: StatementKind<'_>) -> std::borrow::Cow<'a, str> {
    match kind {
        StatementKind::BeginReadOnly => "BEGIN".into(),
        StatementKind::Pragma {
            name,
            kind: PragmaKind::Ignored,
        } => format!("PRAGMA {name}").into(),
        _ => sql.into(),
    }
}

fn bind_arguments(statement: &mut Statement<'_>, stmt: &Stmt) -> Result<(), Error> {
    let create_error = |message: String| Err(Error::new("ARGS_INVALID", message));
    let (parameter_count, argument_count) = (statement.parameter_count(), stmt.args.len());
    if argument_count > parameter_count
        || (argument_count < parameter_count && stmt.named_args.is_empty())
    {
        return create_error(format!(
            "expected {parameter_count} arguments, got {argument_count}"
        ));
    }
    for (index, value) in stmt.args.iter().enumerate() {
        statement.raw_bind_parameter(index + 1, value.as_sqlite_value())?;
    }
    if stmt.named_args.is_empty() {
        return Ok(());
    }
    let mut is_bound: Vec<bool> = (0..=parameter_count)
        .map(|index| index <= argument_count)
        .collect();
    // SQLite finds a name by comparing it with every other, and a statement can have 32,766.
    let indexes: HashMap<_, _> = (1..=parameter_count)
        .filter_map(|index| Some((statement.parameter_name(index)?.to_owned(), index)))
        .collect();
    for argument in &stmt.named_args {
        let mut is_used = false;
        for prefix in ["", ":", "@", "$", "?"] {
            if let Some(&index) = indexes.get(&format!("{prefix}{}", argument.name)) {
                statement.raw_bind_parameter(index, argument.value.as_sqlite_value())?;
                (is_bound[index], is_used) = (true, true);
            }
        }
        if !is_used {
            return create_error(format!(
                "the statement has no parameter named {:?}",
                argument.name
            ));
        }
    }
    match is_bound.iter().position(|is_bound| !is_bound) {
        Some(index) => {
            let name = statement.parameter_name(index).unwrap_or("?");
            create_error(format!("parameter {index} ({name}) has no argument"))
        }
        None => Ok(()),
    }
}

/// `rusqlite` panics when SQLite cannot allocate a text or a column name. Unwinding any further
/// would lose track of the commits of the request's earlier statements.
fn catch_allocation_failure<T>(read: impl FnOnce() -> T) -> Result<T, Error> {
    catch_unwind(AssertUnwindSafe(read)).map_err(|_| Error::new("SQLITE_NOMEM", "out of memory"))
}

fn get_columns(statement: &Statement<'_>) -> Result<Vec<Col>, Error> {
    catch_allocation_failure(|| {
        statement
            .columns()
            .map(|column| Col {
                name: column.name().to_owned(),
                decltype: column.decl_type().map(str::to_owned),
            })
            .collect()
    })
}

/// Stops at `max_size`, because one row can hold 2,000 values of max-value-size each.
fn get_values(row: &Row<'_>, max_size: ByteSize) -> Result<Vec<Value>, Error> {
    let mut row_bytes = 0;
    (0..row.as_ref().column_count())
        .map(|index| {
            let value = Value::try_from(catch_allocation_failure(|| row.get_ref(index))??)?;
            row_bytes += value.estimate_bytes();
            if row_bytes > max_size.as_u64() {
                let message = format!("one row exceeds max-response-size {max_size}");
                return Err(Error::new("RESPONSE_TOO_LARGE", message));
            }
            Ok(value)
        })
        .collect()
}
