//! The transaction that a client believes it is in, which can outlive SQLite's.
//!
//! Invariant: a statement that was sent as part of a transaction never runs in autocommit mode.
//! When a transaction ends without the client's request, it stays open to the client and refuses
//! every statement until ROLLBACK. ROLLBACK TO succeeds without effect, because a framework discards a
//! connection whose rollback fails, and continues on another.

use std::time::{Duration, Instant};

use pagefill_hrana::{AUTOCOMMIT_SQL, Changes, Error, Stmt};
use rusqlite::TransactionState as LockState;

use crate::client_patterns::is_object_begin;
use crate::executor::{Executor, RowSink};
use crate::lexer::{ParsedStatement, StatementKind, classify_statement, is_any_keyword};
use crate::pragma::PragmaKind;
use crate::statement_log::StatementLog;
use crate::{Access, ClientProfile, HeapReserveScope};

pub(crate) struct TransactionState {
    pub is_read_only: bool,
    /// False if SAVEPOINT has opened the transaction.
    pub has_begin: bool,
    /// Whether the running statement, or an earlier one of the transaction, is a schema change.
    /// A migration that rebuilds a table copies its rows between two of them.
    pub has_schema_change: bool,
    /// Whether a request of Knex's form has opened the transaction.
    has_knex_begin: bool,
    /// Whether a transaction object of `@libsql/client` has opened the transaction.
    pub has_transaction_object: bool,
    /// When the last statement outside a transaction began, and so when an open transaction did.
    pub started_at: Instant,
    /// The error of every statement, once the transaction was rolled back.
    abort_error: Option<Error>,
    /// Whether the cause was the client's own statement, after which BEGIN serves as ROLLBACK does.
    accepts_begin: bool,
    /// Present while the transaction's statements may have to run again.
    pub log: Option<StatementLog>,
}

impl Default for TransactionState {
    fn default() -> Self {
        Self {
            is_read_only: false,
            has_begin: false,
            has_schema_change: false,
            has_knex_begin: false,
            has_transaction_object: false,
            accepts_begin: false,
            started_at: Instant::now(),
            abort_error: None,
            log: None,
        }
    }
}

pub(crate) struct RequestState {
    started_at: Instant,
    /// The error of the writes that follow a failed BEGIN, sent before the client could see it fail.
    begin_error: Option<Error>,
    /// Whether the request ends by closing its stream, so that no transaction outlasts it.
    pub closes_stream: bool,
    /// Whether it has run a statement that is not in the log of the open transaction.
    pub has_unlogged_statement: bool,
    /// Whether a statement has had the timeout of a schema change.
    has_schema_change: bool,
}

impl Default for RequestState {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
            begin_error: None,
            closes_stream: false,
            has_unlogged_statement: false,
            has_schema_change: false,
        }
    }
}

/// Returns whether `kind` is a setting under which a statement of `log` could have another result.
fn may_change_earlier_reads(kind: StatementKind, log: &StatementLog) -> bool {
    let is_setting = |kind: StatementKind| {
        matches!(
            kind,
            StatementKind::Pragma {
                kind: PragmaKind::Setting,
                ..
            }
        )
    };
    // A rollback resets the first, and the second cannot change inside a transaction.
    let is_exempt = |name| is_any_keyword(name, &["defer_foreign_keys", "foreign_keys"]);
    let mut logged_kinds = (log.statements.iter()).map(|logged| classify_statement(&logged.sql));
    is_setting(kind)
        && !matches!(kind, StatementKind::Pragma { name, .. } if is_exempt(name))
        && logged_kinds
            .any(|kind| !(kind.is_begin() || kind == StatementKind::Savepoint || is_setting(kind)))
}

impl Executor {
    pub fn is_in_transaction(&self) -> bool {
        !self.connection.is_autocommit() || self.transaction.abort_error.is_some()
    }

    /// Runs a client's `statement` with the arguments of `stmt`.
    pub fn run_statement(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        let kind = statement.kind;
        self.enforce_transaction_timeout();
        match self.transaction.abort_error.clone() {
            Some(_) if statement.is_full_rollback() || kind == StatementKind::RollbackTo => {
                if statement.is_full_rollback() {
                    self.roll_back()?;
                }
                // A cursor's step must begin before it ends.
                sink.into_iter()
                    .for_each(|sink| sink.set_columns(Vec::new()));
                return Ok(Changes::default());
            }
            Some(_) if kind.is_begin() && self.transaction.accepts_begin => self.roll_back()?,
            Some(error) => return Err(error),
            None => {}
        }
        if self.connection.is_autocommit() {
            self.check_request(kind)?;
            let is_deferred = matches!(kind, StatementKind::Begin | StatementKind::Savepoint);
            let defers_foreign_keys = is_deferred && self.has_pending_deferral()?;
            let needs_log = self.access == Access::ReadWrite
                && (is_deferred
                    || (kind == StatementKind::BeginWrite && !self.request.closes_stream));
            self.transaction = TransactionState {
                has_begin: kind.is_begin(),
                log: needs_log.then(|| StatementLog::new(self.get_counters(), defers_foreign_keys)),
                ..TransactionState::default()
            };
        }
        let had_schema_change = self.transaction.has_schema_change;
        if had_schema_change || statement.is_schema_change() {
            self.begin_schema_change(statement.sql);
        }
        let earlier_counters = (statement.sql == AUTOCOMMIT_SQL).then(|| self.get_counters());
        let result = self.run_in_transaction(|executor| match executor.transaction.log.take() {
            Some(log) => executor.run_with_log(log, statement, stmt, sink),
            None => executor.execute_statement(statement, stmt, sink),
        });
        if let Some(counters) = earlier_counters {
            self.set_autocommit_counters(counters, result.as_ref().err());
        }
        self.request.has_unlogged_statement |= self.transaction.log.is_none();
        self.transaction.has_schema_change &=
            (had_schema_change || result.is_ok()) && !self.connection.is_autocommit();
        match &result {
            Ok(_) => self.transaction.is_read_only |= kind == StatementKind::BeginReadOnly,
            // A write fails like this after OR ROLLBACK, ON CONFLICT ROLLBACK or RAISE(ROLLBACK).
            Err(error) if self.transaction.abort_error.is_some() => {
                let is_own_rollback =
                    kind == StatementKind::RowWrite && error.code == "SQLITE_CONSTRAINT";
                match self.profile {
                    ClientProfile::Native if is_own_rollback => self.roll_back()?,
                    _ => {
                        self.transaction.accepts_begin =
                            is_own_rollback && statement.has_rollback_clause()
                    }
                }
            }
            Err(_) => {}
        }
        self.track_knex_transaction(stmt, result.as_ref().err());
        self.transaction.has_transaction_object |=
            self.profile == ClientProfile::Hrana && result.is_ok() && is_object_begin(stmt);
        result
    }

    fn begin_schema_change(&mut self, sql: &str) {
        if self.check_write_access().is_ok() {
            (
                self.transaction.has_schema_change,
                self.request.has_schema_change,
            ) = (true, true);
            (self.sandbox.lock().progress.pacer.iter())
                .for_each(|pacer| pacer.begin_schema_change(sql));
        }
    }

    /// Returns the name and the value of the timeout of the transaction and of the request.
    fn get_transaction_timeout(&self) -> (&'static str, Duration) {
        let limits = &self.limits;
        match self.transaction.has_schema_change || self.request.has_schema_change {
            true if limits.schema_change_timeout > limits.transaction_timeout => {
                ("schema-change-timeout", limits.schema_change_timeout)
            }
            _ => ("transaction-timeout", limits.transaction_timeout),
        }
    }

    /// Calls `run`, and aborts the client's transaction if that fails and SQLite's has ended. Every
    /// use of the connection on behalf of a client that may be in a transaction goes through here.
    pub fn run_in_transaction<T>(
        &mut self,
        run: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let was_in_transaction = !self.connection.is_autocommit();
        run(self).inspect_err(|error| {
            if was_in_transaction && self.connection.is_autocommit() {
                let message = format!(
                    "the transaction was rolled back and cannot commit; send ROLLBACK. The cause: {error}"
                );
                self.transaction.abort_error = Some(Error::new("TRANSACTION_ABORTED", message));
            }
        })
    }

    /// Must follow every `stmt`, with its `error`. Aborts a transaction of Knex whose
    /// COMMIT has failed: Knex sends no ROLLBACK, so its later writes would succeed and never commit.
    /// Other drivers omit the semicolon or `want_rows`.
    fn track_knex_transaction(&mut self, stmt: &Stmt, error: Option<&Error>) {
        if self.profile == ClientProfile::Native
            || stmt.want_rows != Some(true)
            || self.connection.is_autocommit()
        {
            return;
        }
        match (stmt.source.sql.as_deref(), error) {
            (Some("BEGIN;"), None) => self.transaction.has_knex_begin = true,
            (Some("COMMIT;"), Some(error)) if self.transaction.has_knex_begin => {
                // If this fails, the client's ROLLBACK or the stream's end tries again.
                let _ = self.roll_back_connection();
                let message = format!(
                    "the transaction was rolled back after its \"COMMIT;\" failed, as Knex requires; \
                     send ROLLBACK. \"COMMIT\" without a semicolon keeps it open. The cause: {error}"
                );
                self.transaction.abort_error = Some(Error::new("TRANSACTION_ABORTED", message));
            }
            _ => {}
        }
    }

    /// Must follow a script or a batch step that the application has given to a transaction object. The
    /// object does not notice if that ends the transaction, so its later statements would autocommit.
    pub fn continue_transaction_object(&mut self) {
        self.transaction.has_transaction_object = true;
        if !self.is_in_transaction() {
            let message = "the statement was not run, because an earlier statement has ended its \
                           transaction; send ROLLBACK or BEGIN";
            self.transaction.abort_error = Some(Error::new("TRANSACTION_CLOSED", message));
            self.transaction.accepts_begin = true;
        }
    }

    /// Refuses the request's later writes if a statement of `kind`, which failed with `error`, was to
    /// open a transaction. `kind` is `None` if the text is unknown.
    pub fn record_failure(&mut self, kind: Option<StatementKind>, error: &Error) {
        let cause = match kind {
            _ if self.is_in_transaction() || self.request.begin_error.is_some() => return,
            Some(kind) if kind.is_begin() || kind == StatementKind::Savepoint => "BEGIN failed",
            Some(_) => return,
            None => "an earlier statement, which may have been BEGIN, failed",
        };
        let message = format!("the statement was not run, because {cause}: {error}");
        self.request.begin_error = Some(Error::new("TRANSACTION_ABORTED", message));
    }

    /// Checks that the request may start a statement of `kind` outside a transaction.
    fn check_request(&mut self, kind: StatementKind) -> Result<(), Error> {
        // A request holds the write lock from its first write to its end, as a transaction does.
        let (name, timeout) = self.get_transaction_timeout();
        if self.request.started_at.elapsed() > timeout {
            let message = format!("the request exceeded {name} {timeout:?}");
            return Err(Error::new("TRANSACTION_TIMEOUT", message));
        }
        let request = &mut self.request;
        if kind.is_begin() || kind == StatementKind::End {
            request.begin_error = None;
        }
        match &request.begin_error {
            Some(error) if kind.is_write() || kind == StatementKind::Savepoint => {
                Err(error.clone())
            }
            _ => Ok(()),
        }
    }

    /// Runs a statement, and adds it to `log`. A deferred transaction's first write moves it to the
    /// newest state, if that changes none of the results in `log`.
    fn run_with_log(
        &mut self,
        mut log: StatementLog,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        mut sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        let kind = statement.kind;
        let mut first_step = self.sandbox.lock().progress.step_count;
        let mut result = self.execute_and_hash(statement, stmt, sink.as_deref_mut());
        if let Err(conflict) = &result.outcome
            && log.is_movable
            && self.is_snapshot_stale.take()
        {
            let counters = self.get_counters();
            if let Err(cause) = self.repeat_reads(&log, conflict.clone()) {
                self.set_counters(counters);
                self.roll_back_connection()?;
                return Err(cause);
            }
            (log.is_movable, first_step) = (false, self.sandbox.lock().progress.step_count);
            result = self.execute_and_hash(statement, stmt, sink);
        }
        let has_written =
            |name| self.connection.transaction_state(Some(name)) == Ok(LockState::Write);
        // A rollback keeps a setting, under which a repeated write could store other rows.
        let is_setting = matches!(
            kind,
            StatementKind::Pragma {
                kind: PragmaKind::Setting,
                ..
            }
        );
        // `set_change_count` writes to `temp` too.
        let has_temporary_write = has_written("temp") && self.sandbox.lock().has_temporary_objects;
        log.is_movable = log.is_movable
            && !(has_written("main")
                || (is_setting && has_temporary_write)
                || may_change_earlier_reads(kind, &log));
        log.is_verifiable &= !self.request.closes_stream;
        let step_count = self.sandbox.lock().progress.step_count - first_step;
        self.transaction.log = match &result.outcome {
            _ if self.connection.is_autocommit() => None,
            // A lock timeout reveals nothing of the snapshot.
            Err(error) if error.code == "SQLITE_BUSY" => {
                self.request.has_unlogged_statement = true;
                Some(log)
            }
            _ => log.append(statement, stmt, &result, step_count),
        };
        result.outcome
    }

    /// Starts the transaction again, and returns `conflict` if a result differs. The failed write
    /// has taken the write lock for the rest of the request, so the new snapshot stays the newest.
    fn repeat_reads(&mut self, log: &StatementLog, conflict: Error) -> Result<(), Error> {
        self.roll_back_connection()?;
        self.set_counters(log.counters);
        if log.defers_foreign_keys {
            self.restore_deferral()?;
        }
        (log.statements.iter())
            .try_for_each(|logged| self.repeat_statement(&logged.sql, logged))
            .map_err(|error| {
                (error.filter(|error| error.code == "SQLITE_IOERR")).unwrap_or(conflict)
            })
    }

    /// Rolls back a transaction that is older than transaction-timeout, which releases its locks.
    pub fn enforce_transaction_timeout(&mut self) {
        let (name, timeout) = self.get_transaction_timeout();
        let started_at = self.transaction.started_at.min(self.request.started_at);
        if !self.connection.is_autocommit() && started_at.elapsed() > timeout {
            // If this fails, the next call tries again.
            let _ = self.roll_back_connection();
            let message = format!(
                "the transaction exceeded {name} {timeout:?} and cannot commit; send ROLLBACK"
            );
            self.transaction.abort_error = Some(Error::new("TRANSACTION_TIMEOUT", message));
        }
    }

    /// Ends the client's transaction, if there is one.
    pub fn roll_back(&mut self) -> rusqlite::Result<()> {
        self.request.has_unlogged_statement = true;
        self.roll_back_connection()?;
        self.transaction = TransactionState::default();
        Ok(())
    }

    pub fn roll_back_connection(&self) -> rusqlite::Result<()> {
        let _reserve = HeapReserveScope::enter(true);
        match self.connection.is_autocommit() {
            true => Ok(()),
            false => self.run_internal_sql("ROLLBACK"),
        }
    }
}
