//! Runs work on the connection under the sandbox's limits, and turns its failures into a client's errors.

use std::time::{Duration, Instant};

use pagefill_hrana::Error;
use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_DEFENSIVE;

use super::{Executor, catch_allocation_failure};
use crate::allocation_guard::{Refusal, guard_allocations};
use crate::lexer::ParsedStatement;
use crate::sandbox::Activity;
use crate::temporary_file::take_temporary_file_error;
use crate::{Access, FileFailure};

/// The progress handler gets this long to end a statement, which spares a read's transaction.
const GRACE_PERIOD: Duration = Duration::from_secs(1);

impl Executor {
    /// Fails if the running statement could not read or write a page. Parts of SQLite go on after such
    /// an error: `integrity_check` reports it as corruption, and virtual tables replace its code.
    pub(super) fn check_file_failure(&self) -> Result<(), Error> {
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
    pub(super) fn check_rollback(&self) -> Result<(), Error> {
        let message = "a nested statement failed, and SQLite rolled back the transaction";
        match self.sandbox.lock().has_rolled_back {
            true => Err(Error::new("SQLITE_ABORT", message)),
            false => Ok(()),
        }
    }

    /// Runs queries written by the server, under the limits of one statement.
    pub fn run_queries<T>(
        &self,
        run: impl FnOnce(&Connection) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.run_activity(Activity::Statement, None, || run(&self.connection))
    }

    /// `run` uses the connection for nothing but `statement`, if there is one.
    pub fn run_activity<T>(
        &self,
        activity: Activity,
        statement: Option<ParsedStatement<'_>>,
        run: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.start_activity(activity);
        self.finish_activity(self.run_guarded(statement, run), false)
    }

    /// Calls `run` under the limits that SQLite's allocator enforces.
    pub(super) fn run_guarded<T>(
        &self,
        statement: Option<ParsedStatement<'_>>,
        run: impl FnOnce() -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut sandbox = self.sandbox.lock();
        // VACUUM commits without the commit hook, and the others are never interrupted.
        let may_fail_late = !matches!(
            sandbox.activity,
            Activity::Vacuum | Activity::TransactionControl
        );
        let deadline = sandbox.deadline.filter(|_| may_fail_late);
        let deadline = deadline.and_then(|deadline| deadline.checked_add(GRACE_PERIOD));
        sandbox.hard_deadline = deadline;
        drop(sandbox);
        let run = || match statement {
            Some(_) => self.begin_work(statement).and_then(|()| run()),
            None => (self.begin_work(None)).and_then(|()| catch_allocation_failure(run)?),
        };
        let (result, refusal) = guard_allocations(deadline, run);
        self.sandbox.lock().hard_deadline = None;
        (self.report_ignored_fault(result)).map_err(|error| match refusal {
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
    pub(super) fn finish_activity<T>(
        &self,
        result: Result<T, Error>,
        is_write: bool,
    ) -> Result<T, Error> {
        let file_result = self.check_file_failure();
        let is_transaction_invalid = match (&file_result, &result) {
            // A write may have gone on without a page. After other failures, nothing can commit.
            (Err(error), _) => is_write || error.code != "SQLITE_IOERR",
            // The interrupt may have come after the statement's last change.
            (_, Err(error)) if is_write && error.code == "SQLITE_INTERRUPT" => true,
            // A virtual table may have lost, or half written, what earlier statements left pending.
            (_, Err(_)) => {
                let sandbox = self.sandbox.lock();
                (is_write || sandbox.activity == Activity::TransactionControl)
                    && sandbox.recovery.find_harmful_fault().is_some()
            }
            _ => false,
        };
        let result = file_result
            .and_then(|()| result.map_err(|error| self.add_error_cause(error)))
            .and_then(|value| self.check_rollback().map(|()| value));
        // If an outermost RELEASE cannot commit, SQLite rolls back but stays in the transaction.
        let result = match is_transaction_invalid || self.sandbox.lock().has_rolled_back {
            true => (self.roll_back_connection().map_err(Error::from)).and(result),
            false => result,
        };
        self.end_work(result.as_ref().err());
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

    /// Returns the name and the value of the running statement's timeout.
    fn get_statement_timeout(&self) -> (&'static str, Duration) {
        match self.transaction.has_schema_change {
            true => ("schema-change-timeout", self.limits.schema_change_timeout),
            false => ("statement-timeout", self.limits.statement_timeout),
        }
    }

    pub(super) fn start_activity(&self, activity: Activity) {
        self.end_work(None);
        // A rollback can fail to write back pages, which the file discards anyway.
        (self.take_file_failure)();
        self.file_failure.take();
        self.is_snapshot_stale.set(false);
        let mut sandbox = self.sandbox.lock();
        sandbox.activity = activity;
        let timeout = (self.get_statement_timeout().1).saturating_sub(sandbox.prefetch_share);
        let now = match activity {
            Activity::Statement => sandbox.progress.begin_statement(Instant::now()),
            _ => Instant::now(),
        };
        sandbox.deadline = now.checked_add(timeout);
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
            "SQLITE_INTERRUPT" => Some(match &self.sandbox.lock().progress.pacer {
                Some(pacer) if pacer.is_cancelled() => pacer.get_cancellation_cause().to_owned(),
                _ => {
                    let (name, timeout) = self.get_statement_timeout();
                    format!("{name} is {timeout:?}")
                }
            }),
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
