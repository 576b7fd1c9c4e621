//! A connection to a tenant, with the state that SQLite's API exposes of it.

use std::collections::{HashMap, HashSet};
use std::ffi::c_int;
use std::mem::ManuallyDrop;
use std::rc::Rc;
use std::time::Duration;

use libsqlite3_sys as ffi;
use pagefill_client::{Description, QueryResult, Value};
use pagefill_hrana::lexer::{
    ParsedStatement, StatementKind, is_any_keyword, parse_statements, split_tokens, unquote_name,
};

use crate::error::{Error, Result};
use crate::executor::Executor;
use crate::location::Location;

const MAX_DESCRIPTION_COUNT: usize = 2048;
const INTERRUPT_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub struct Connection {
    /// The handle that the program has.
    database: *mut ffi::sqlite3,
    executor: &'static Executor,
    remote: ManuallyDrop<pagefill_client::Connection>,
    pub is_read_only: bool,
    /// Like SQLite's copy of the schema, these can be stale until a statement runs.
    descriptions: HashMap<String, Rc<Description>>,
    /// `None` where the results so far do not tell.
    changes: Option<i64>,
    total_changes: Option<i64>,
    /// A failed write has no result, but can have inserted rows.
    is_rowid_stale: bool,
    /// The lowercase names of the functions and collations that the program has defined.
    pub local_names: HashSet<String>,
    /// The hooks that are set. Setting one cannot fail, so statements do instead.
    pub hook_names: HashSet<&'static str>,
    /// The value of `SQLITE_DBCONFIG_ENABLE_FKEY` that the server has been sent.
    has_foreign_keys: bool,
    /// The error of the COMMIT that has ended a lost transaction, until a ROLLBACK or the next transaction.
    commit_error: Option<Error>,
}

/// Reads an option of `sqlite3_db_config`, after setting it unless `new_value` is -1.
unsafe fn configure_option(database: *mut ffi::sqlite3, option: c_int, new_value: c_int) -> bool {
    let mut value: c_int = 0;
    // SAFETY: the callers' options take these two arguments.
    unsafe { ffi::sqlite3_db_config(database, option, new_value, &raw mut value) };
    value != 0
}

impl Connection {
    /// `database` must outlive the connection.
    pub unsafe fn open(database: *mut ffi::sqlite3, location: Location) -> Result<Self> {
        let executor = Executor::get()?;
        let client = executor.get_client(location.root_certificates)?;
        Ok(Self {
            database,
            executor,
            remote: ManuallyDrop::new(client.connect(&location.config)),
            is_read_only: location.is_read_only,
            descriptions: HashMap::new(),
            changes: Some(0),
            total_changes: Some(0),
            is_rowid_stale: false,
            commit_error: None,
            local_names: HashSet::new(),
            hook_names: HashSet::new(),
            // SAFETY: `database` is open.
            has_foreign_keys: unsafe {
                configure_option(database, ffi::SQLITE_DBCONFIG_ENABLE_FKEY, 1)
            },
        })
    }

    pub fn is_in_transaction(&self) -> bool {
        self.remote.is_in_transaction()
    }

    pub fn describe_statement(&mut self, statement: &ParsedStatement) -> Result<Rc<Description>> {
        self.check_statement(statement)?;
        // A lost transaction must be able to end, and BEGIN costs no request.
        if statement.kind.is_transaction_control() {
            return Ok(Rc::new(Description {
                columns: Vec::new(),
                parameter_names: Vec::new(),
                is_read_only: statement.kind != StatementKind::BeginWrite,
            }));
        }
        if let Some(description) = self.descriptions.get(statement.sql) {
            return Ok(description.clone());
        }
        let description = Rc::new(
            self.executor
                .block_on(self.remote.describe(statement.sql))?,
        );
        if self.descriptions.len() == MAX_DESCRIPTION_COUNT {
            self.descriptions.clear();
        }
        (self.descriptions).insert(statement.sql.to_owned(), description.clone());
        Ok(description)
    }

    /// As in SQLite, a COMMIT that fails with a rollback has ended its transaction. Some frameworks send no
    /// ROLLBACK after it, and others discard a connection whose ROLLBACK fails.
    pub fn execute_statement(
        &mut self,
        statement: &ParsedStatement,
        arguments: Vec<Value>,
    ) -> Result<QueryResult> {
        let is_end = statement.kind == StatementKind::End;
        if self.is_in_transaction() {
            self.commit_error = None;
        } else if is_end && let Some(error) = self.commit_error.clone() {
            if !statement.is_full_rollback() {
                return Err(error);
            }
            self.commit_error = None;
            return Ok(QueryResult::default());
        }
        match self.send_statement(statement, arguments) {
            Err(error) if is_end && self.remote.has_lost_transaction() => {
                self.check_statement(statement)?;
                self.executor.block_on(self.remote.rollback());
                self.descriptions.clear();
                Err(self.commit_error.insert(error.after_rollback()).clone())
            }
            result => result,
        }
    }

    fn send_statement(
        &mut self,
        statement: &ParsedStatement,
        arguments: Vec<Value>,
    ) -> Result<QueryResult> {
        self.start_statement(statement)?;
        // SQLITE_INTERRUPT promises that nothing was applied, so a possible commit is awaited.
        let is_interruptible = statement.kind == StatementKind::Read
            || (self.is_in_transaction() && statement.kind.is_write());
        let database = self.database;
        let result = self.executor.block_on(async {
            tokio::select! {
                biased;
                result = self.remote.execute(statement.sql, arguments) => Ok(result?),
                error = wait_for_interrupt(database), if is_interruptible => Err(error),
            }
        });
        let is_current = |description: &Rc<Description>| {
            (result.as_ref()).is_ok_and(|result| *result.columns == description.columns)
        };
        let is_stale = !(self.descriptions.get(statement.sql)).is_none_or(is_current);
        if is_stale && statement.kind == StatementKind::Read {
            self.descriptions.clear();
        }
        self.is_rowid_stale |= result.is_err() && statement.kind.is_write();
        let result = result?;
        if statement.kind == StatementKind::RowWrite {
            self.changes = Some(result.affected_row_count as i64);
        }
        if statement.kind.is_write() {
            self.copy_last_insert_rowid();
        }
        Ok(result)
    }

    /// Runs statements until one fails, in one request.
    pub fn execute_script(&mut self, sql: &str) -> Result<()> {
        for statement in parse_statements(sql) {
            self.start_statement(&statement)?;
        }
        let result = self.executor.block_on(self.remote.execute_script(sql));
        self.copy_last_insert_rowid();
        Ok(result?)
    }

    fn copy_last_insert_rowid(&mut self) {
        self.is_rowid_stale = false;
        if let Some(rowid) = self.remote.get_last_insert_rowid() {
            // SAFETY: `database` outlives the connection.
            unsafe { ffi::sqlite3_set_last_insert_rowid(self.database, rowid) };
        }
    }

    /// Brings the handle's `last_insert_rowid()` up to date.
    pub fn refresh_last_insert_rowid(&mut self) {
        if self.is_rowid_stale && self.fetch_counters().is_some() {
            self.copy_last_insert_rowid();
        }
    }

    /// Refuses a statement whose result would depend on code in this process.
    fn check_statement(&self, statement: &ParsedStatement) -> Result<()> {
        if self.executor.is_inherited() {
            let message = "the connection was opened before a fork; open a new one";
            return Err(Error::new(ffi::SQLITE_MISUSE, message));
        }
        if self.local_names.is_empty() {
            return Ok(());
        }
        let mut previous = ["", ""];
        for token in split_tokens(statement.sql) {
            let is_table = is_any_keyword(previous[0], &["INTO", "TABLE", "EXISTS", "REFERENCES"]);
            let name = match token {
                "(" if !is_table => previous[1],
                _ if is_any_keyword(previous[1], &["COLLATE"]) => token,
                _ if is_any_keyword(token, &["GLOB", "LIKE", "MATCH", "REGEXP"]) => token,
                _ => "",
            };
            previous = [previous[1], token];
            if (self.local_names).contains(&unquote_name(name).to_ascii_lowercase()) {
                let feature = format!("the client-defined function or collation {name}");
                return Err(Error::unsupported(&feature));
            }
        }
        Ok(())
    }

    /// Checks that `statement` may run, and discards what it can outdate.
    fn start_statement(&mut self, statement: &ParsedStatement) -> Result<()> {
        self.check_statement(statement)?;
        if statement.kind.is_write() {
            if self.is_read_only {
                let message = "attempt to write a readonly database";
                return Err(Error::new(ffi::SQLITE_READONLY, message));
            }
            if let Some(name) = self.hook_names.iter().next() {
                return Err(Error::unsupported(name));
            }
            (self.changes, self.total_changes) = (None, None);
        }
        let may_change_schema = statement.is_full_rollback()
            || matches!(
                statement.kind,
                StatementKind::SchemaWrite | StatementKind::RollbackTo
            );
        if may_change_schema {
            self.descriptions.clear();
        }
        self.apply_options()
    }

    /// Follows the options of `sqlite3_db_config` that change results.
    fn apply_options(&mut self) -> Result<()> {
        let [has_foreign_keys, has_triggers] = [
            ffi::SQLITE_DBCONFIG_ENABLE_FKEY,
            ffi::SQLITE_DBCONFIG_ENABLE_TRIGGER,
        ]
        // SAFETY: `database` outlives the connection.
        .map(|option| unsafe { configure_option(self.database, option, -1) });
        if !has_triggers {
            return Err(Error::unsupported("disabling triggers"));
        }
        if has_foreign_keys != self.has_foreign_keys {
            if self.is_in_transaction() && !self.remote.has_lost_transaction() {
                // SAFETY: as above.
                unsafe {
                    let value = self.has_foreign_keys.into();
                    configure_option(self.database, ffi::SQLITE_DBCONFIG_ENABLE_FKEY, value)
                };
                let feature = "SQLITE_DBCONFIG_ENABLE_FKEY inside a transaction";
                return Err(Error::unsupported(feature));
            }
            let sql = format!("PRAGMA foreign_keys = {has_foreign_keys}");
            self.executor.block_on(self.remote.execute(&sql, ()))?;
            self.has_foreign_keys = has_foreign_keys;
        }
        Ok(())
    }

    /// Returns `changes()`, or -1 if the server is needed for that and does not answer.
    pub fn get_changes(&mut self) -> i64 {
        (self.changes.or_else(|| Some(self.fetch_counters()?.0))).unwrap_or(-1)
    }

    /// Like [`Self::get_changes`]. A write's result does not count the changes of its triggers.
    pub fn get_total_changes(&mut self) -> i64 {
        (self
            .total_changes
            .or_else(|| Some(self.fetch_counters()?.1)))
        .unwrap_or(-1)
    }

    fn fetch_counters(&mut self) -> Option<(i64, i64)> {
        if self.executor.is_inherited() {
            return None;
        }
        let query = self.remote.execute("SELECT changes(), total_changes()", ());
        let row = self.executor.block_on(query).ok()?.rows.pop()?;
        (self.changes, self.total_changes) = (row.get(0).ok(), row.get(1).ok());
        self.changes.zip(self.total_changes)
    }
}

async fn wait_for_interrupt(database: *mut ffi::sqlite3) -> Error {
    loop {
        tokio::time::sleep(INTERRUPT_POLL_INTERVAL).await;
        // SAFETY: `database` outlives the connection that awaits this.
        if unsafe { ffi::sqlite3_is_interrupted(database) } != 0 {
            return Error::new(ffi::SQLITE_INTERRUPT, "interrupted");
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // The child of a `fork` must leave its parent's transaction open.
        if !self.executor.is_inherited() {
            // SAFETY: the field is not used again.
            let remote = unsafe { ManuallyDrop::take(&mut self.remote) };
            self.executor.block_on(remote.close());
        }
    }
}
