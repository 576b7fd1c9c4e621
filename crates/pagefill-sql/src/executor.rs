//! Runs single statements: in SQLite, or in the server's own implementation where it has one.

mod activity;
mod arguments;
mod columns;
mod delete_triggers;
mod pragmas;
mod program;
mod recovery;
mod row;

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagefill_hrana::{Changes, Col, Error, SqlText, Stmt};
use parking_lot::Mutex;
use rusqlite::Connection;

pub(crate) use self::columns::decode_text;
pub(crate) use self::delete_triggers::DeleteTriggers;
use self::pragmas::create_pragma_query;
pub use self::recovery::FileRecovery;
pub(crate) use self::recovery::RecoveryState;
pub(crate) use self::row::{ResultRow, catch_allocation_failure, write_json};
use crate::allocation_guard::HeapReserveScope;
use crate::alter_column::AlterColumn;
use crate::counters::CounterOffsets;
use crate::dump::DumpStatement;
use crate::foreign_keys::UncountedKeys;
use crate::lexer::{ParsedStatement, StatementKind, list_tokens, unquote_name};
use crate::pragma::PragmaKind;
use crate::sandbox::{Activity, Sandbox};
use crate::schema_cache::SchemaSource;
use crate::transaction::{RequestState, TransactionState};
use crate::{Access, ClientProfile, FileFailure, Limits};

const STATEMENT_CACHE_CAPACITY: usize = 64;

/// Receives a statement's columns and then its rows. `set_columns` cannot fail, because a write
/// that returns no rows has already committed when its columns are set.
pub(crate) trait RowSink {
    fn set_columns(&mut self, cols: Vec<Col>);
    fn add_row(&mut self, row: ResultRow<'_>) -> Result<(), Error>;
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
    pub file_recovery: Option<Arc<Mutex<dyn FileRecovery>>>,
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
    /// Whether every write statement of the transaction, the running one included, is a DELETE that stores nothing.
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
            file_recovery: None,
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
        if kind.is_write() && !statement.is_delete() {
            self.has_only_deletes.store(false, Relaxed);
        } else if self.connection.is_autocommit() {
            self.has_only_deletes.store(true, Relaxed);
        }
        self.sandbox.lock().delete_triggers =
            DeleteTriggers::new(statement.is_delete().then_some(&self.has_only_deletes));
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
        let changes = self.run_in_sandbox(statement, stmt, sink, lost_violation)?;
        if let StatementKind::Pragma {
            name: "auto_vacuum",
            kind: PragmaKind::Write,
        } = kind
        {
            self.apply_initial_auto_vacuum(sql)?;
        }
        Ok(changes)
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
        let result = self.run_guarded(Some(statement), || {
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
            } => create_pragma_query(name),
            StatementKind::Pragma {
                name: name @ "mmap_size",
                ..
            } => create_pragma_query(name),
            _ if self.profile == ClientProfile::Native => statement.sql.into(),
            _ => statement.requote_names(),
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
