//! The transaction that a client believes it is in, which can outlive SQLite's.
//!
//! Invariant: a statement that was sent as part of a transaction never runs in autocommit mode.
//! When a transaction ends without the client's request, it stays open to the client and refuses
//! every statement until ROLLBACK.

use std::time::Instant;

use crate::lexer::{StatementKind, classify_statement, has_rollback_clause, is_full_rollback};
use crate::read_log::{ReadLog, ResultHasher};
use crate::statement::{Executor, RowSink};
use crate::{Access, Changes, Error, Stmt};

pub(crate) struct TransactionState {
    pub is_read_only: bool,
    /// When the last statement outside a transaction began, and so when an open transaction did.
    started_at: Instant,
    /// The error of every statement, once the transaction was rolled back.
    abort_error: Option<Error>,
    /// Present while a deferred transaction has only read.
    read_log: Option<ReadLog>,
}

impl Default for TransactionState {
    fn default() -> Self {
        Self {
            is_read_only: false,
            started_at: Instant::now(),
            abort_error: None,
            read_log: None,
        }
    }
}

pub(crate) struct RequestState {
    started_at: Instant,
    /// The error of the writes that follow a failed BEGIN, sent before the client could see it fail.
    begin_error: Option<Error>,
    pub has_failed_commit: bool,
}

impl Default for RequestState {
    fn default() -> Self {
        Self {
            started_at: Instant::now(),
            begin_error: None,
            has_failed_commit: false,
        }
    }
}

impl Executor {
    pub fn is_in_transaction(&self) -> bool {
        !self.connection.is_autocommit() || self.transaction.abort_error.is_some()
    }

    /// Runs `sql`, a single statement of a client, with the arguments of `stmt`.
    pub fn run_statement(
        &mut self,
        sql: &str,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        let kind = classify_statement(sql);
        self.enforce_transaction_timeout();
        let result = match self.transaction.abort_error.clone() {
            Some(_) if is_full_rollback(sql) => {
                self.roll_back()?;
                // A cursor's step must begin before it ends.
                sink.into_iter()
                    .for_each(|sink| sink.set_columns(Vec::new()));
                Ok(Changes::default())
            }
            Some(error) => Err(error),
            None => self.run_unless_refused(sql, kind, stmt, sink),
        };
        self.request.has_failed_commit = kind == StatementKind::End && result.is_err();
        result
    }

    fn run_unless_refused(
        &mut self,
        sql: &str,
        kind: StatementKind<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        let was_autocommit = self.connection.is_autocommit();
        if was_autocommit {
            self.check_request(kind)?;
            self.transaction = TransactionState::default();
            if kind == StatementKind::Begin && self.access == Access::ReadWrite {
                self.transaction.read_log = Some(ReadLog::default());
            }
        }
        let result = match self.transaction.read_log.take() {
            Some(read_log) => self.run_with_read_log(read_log, sql, kind, stmt, sink),
            None => self.execute_statement(sql, kind, stmt, sink),
        };
        let Err(error) = &result else {
            self.transaction.is_read_only |= kind == StatementKind::BeginReadOnly;
            return result;
        };
        if was_autocommit && kind == StatementKind::BeginWrite {
            let message = format!("the statement was not run, because BEGIN failed: {error}");
            self.request.begin_error = Some(Error::new("TRANSACTION_ABORTED", message));
        } else if !was_autocommit
            && self.connection.is_autocommit()
            && !(error.code == "SQLITE_CONSTRAINT" && has_rollback_clause(sql))
        {
            let message = format!(
                "the transaction was rolled back and cannot commit; send ROLLBACK. The cause: {error}"
            );
            self.transaction.abort_error = Some(Error::new("TRANSACTION_ABORTED", message));
        }
        result
    }

    /// Checks that the request may start a statement of `kind` outside a transaction.
    fn check_request(&mut self, kind: StatementKind<'_>) -> Result<(), Error> {
        // A request holds the write lock from its first write to its end, as a transaction does.
        let timeout = self.limits.transaction_timeout;
        if self.request.started_at.elapsed() > timeout {
            let message = format!("the request exceeded transaction-timeout {timeout:?}");
            return Err(Error::new("TRANSACTION_TIMEOUT", message));
        }
        let request = &mut self.request;
        match kind {
            StatementKind::BeginWrite | StatementKind::End => request.begin_error = None,
            _ if kind.is_write() => request.begin_error.clone().map_or(Ok(()), Err)?,
            _ => {}
        }
        Ok(())
    }

    /// Runs a statement of a deferred transaction that has not written. The first write moves the
    /// transaction to the newest state, if that changes none of the results in `read_log`.
    fn run_with_read_log(
        &mut self,
        read_log: ReadLog,
        sql: &str,
        kind: StatementKind<'_>,
        stmt: &Stmt,
        mut sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<Changes, Error> {
        if kind.is_write() || kind == StatementKind::Other {
            return match self.execute_statement(sql, kind, stmt, sink.as_deref_mut()) {
                Err(error) if self.is_snapshot_stale.take() => {
                    if let Err(cause) = self.repeat_reads(read_log, error) {
                        self.roll_back_connection()?;
                        return Err(cause);
                    }
                    self.execute_statement(sql, kind, stmt, sink)
                }
                result => result,
            };
        }
        let first_step = self.sandbox.lock().pacer.step_count;
        let mut hasher = sink.map(ResultHasher::new);
        let sink = hasher.as_mut().map(|hasher| hasher as &mut dyn RowSink);
        let changes = self.execute_statement(sql, kind, stmt, sink)?;
        let step_count = self.sandbox.lock().pacer.step_count - first_step;
        self.transaction.read_log = read_log.append(sql, stmt, hasher.as_ref(), step_count);
        Ok(changes)
    }

    /// Starts the transaction again, and returns `conflict` if a result differs. The failed write
    /// has taken the write lock for the rest of the request, so the new snapshot stays the newest.
    fn repeat_reads(&mut self, read_log: ReadLog, conflict: Error) -> Result<(), Error> {
        self.roll_back_connection()?;
        for read in read_log.reads {
            let (kind, mut hasher) = (classify_statement(&read.sql), ResultHasher::default());
            let sink = read.result_hash.map(|_| &mut hasher as &mut dyn RowSink);
            match self.execute_statement(&read.sql, kind, &read.stmt, sink) {
                Err(error) if error.code == "SQLITE_IOERR" => return Err(error),
                Ok(_)
                    if read
                        .result_hash
                        .is_none_or(|hash| hash == hasher.get_hash()) => {}
                _ => return Err(conflict),
            }
        }
        Ok(())
    }

    /// Rolls back a transaction that is older than transaction-timeout, which releases its locks.
    pub fn enforce_transaction_timeout(&mut self) {
        let timeout = self.limits.transaction_timeout;
        let started_at = self.transaction.started_at.min(self.request.started_at);
        if !self.connection.is_autocommit() && started_at.elapsed() > timeout {
            // If this fails, the next call tries again.
            let _ = self.roll_back_connection();
            let message = format!(
                "the transaction exceeded transaction-timeout {timeout:?} and cannot commit; send ROLLBACK"
            );
            self.transaction.abort_error = Some(Error::new("TRANSACTION_TIMEOUT", message));
        }
    }

    /// Ends the client's transaction, if there is one.
    pub fn roll_back(&mut self) -> rusqlite::Result<()> {
        self.roll_back_connection()?;
        self.transaction = TransactionState::default();
        Ok(())
    }

    pub fn roll_back_connection(&self) -> rusqlite::Result<()> {
        match self.connection.is_autocommit() {
            true => Ok(()),
            false => self.run_internal_sql("ROLLBACK"),
        }
    }
}
