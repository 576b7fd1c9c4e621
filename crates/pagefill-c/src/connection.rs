//! A connection to a tenant, with the state that SQLite's API exposes of it.

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::rc::Rc;

use libsqlite3_sys as ffi;
use pagefill_client::{Description, QueryResult, Statement, Value};
use pagefill_hrana::lexer::{
    ParsedStatement, StatementKind, creates_temporary_object, is_any_keyword, parse_statements,
    split_tokens,
};
use pagefill_hrana::pragma::PragmaKind;

use crate::authorizer::{Authorizer, Guard, is_stale_schema};
use crate::definitions::Definitions;
use crate::error::{Error, Result};
use crate::executor::Executor;
use crate::handle::run_without_access;
use crate::handlers::{Handlers, RequestTraits};
use crate::location::{Location, check_link_file};
use crate::options::Options;
use crate::quoting::{requote_names, restore_names};
use crate::raw_sql::report_invalid_sql;

const MAX_DESCRIPTION_COUNT: usize = 2048;
/// Longer statements are rarely repeated.
const MAX_CACHED_SQL_BYTES: usize = 16 << 10;
/// SQLite's `SQLITE_MAX_SCHEMA_RETRY`.
pub const MAX_SCHEMA_RETRY_COUNT: usize = 50;
pub const COMMIT_HOOK: &str = "a commit hook";

pub struct Connection {
    /// The handle that the program has.
    database: *mut ffi::sqlite3,
    executor: &'static Executor,
    remote: ManuallyDrop<pagefill_client::Connection>,
    link_path: Option<PathBuf>,
    pub is_read_only: bool,
    /// Their columns can be those of an earlier schema.
    descriptions: HashMap<String, Rc<Description>>,
    /// `None` where the results so far do not tell.
    changes: Option<i64>,
    total_changes: Option<i64>,
    /// A failed write has no result, but can have inserted rows.
    is_rowid_stale: bool,
    /// The server's `last_insert_rowid()`. The handle has another after `sqlite3_set_last_insert_rowid`.
    remote_rowid: i64,
    pub definitions: Definitions,
    /// The hooks that are set. Setting one cannot fail, so writes do instead.
    pub hook_names: HashSet<&'static str>,
    /// A call that could not take effect, and whose result drivers ignore. The next statement fails with it.
    pub pending_error: Option<Error>,
    pub handlers: Handlers,
    options: Options,
    authorizer: Option<Authorizer>,
    /// The number of authorizers that were set, and of changes to their schemas. As in SQLite, prepared
    /// statements are checked again after each.
    authorizer_count: u64,
    /// The error of the COMMIT that has ended a lost transaction, until a ROLLBACK or the next transaction.
    commit_error: Option<Error>,
}

pub struct ScriptAuthorization {
    pub statement_count: usize,
    /// Must precede the statements in their request.
    pub guard: Option<Guard>,
    /// That of the next statement.
    pub error: Option<Error>,
}

pub fn report_changed_schema() -> Error {
    Error::new(ffi::SQLITE_SCHEMA, "database schema has changed")
}

fn may_wait_for_lock(kind: StatementKind) -> bool {
    kind.is_write() || kind == StatementKind::BeginWrite
}

fn uses_schema(kind: StatementKind) -> bool {
    !kind.is_transaction_control() && !matches!(kind, StatementKind::Pragma { .. })
}

fn is_rollback(statement: &ParsedStatement) -> bool {
    statement.is_full_rollback() || statement.kind == StatementKind::RollbackTo
}

impl Connection {
    /// `database` must outlive the connection.
    pub unsafe fn open(database: *mut ffi::sqlite3, location: Location) -> Result<Self> {
        let executor = Executor::get()?;
        let client = executor.get_client(location.root_certificates)?;
        // SAFETY: guaranteed by the caller.
        let (handlers, options) =
            unsafe { (Handlers::new(database, executor), Options::new(database)) };
        Ok(Self {
            database,
            executor,
            remote: ManuallyDrop::new(client.connect(&location.config)),
            link_path: location.link_path,
            is_read_only: location.is_read_only,
            descriptions: HashMap::new(),
            changes: Some(0),
            total_changes: Some(0),
            is_rowid_stale: false,
            remote_rowid: 0,
            definitions: Definitions::default(),
            hook_names: HashSet::new(),
            pending_error: None,
            handlers,
            options,
            authorizer: None,
            authorizer_count: 0,
            commit_error: None,
        })
    }

    pub fn is_in_transaction(&self) -> bool {
        self.remote.is_in_transaction()
    }

    pub fn set_authorizer(&mut self, authorizer: Option<Authorizer>) {
        (self.authorizer, self.authorizer_count) = (authorizer, self.authorizer_count + 1);
    }

    pub fn get_authorizer_count(&self) -> u64 {
        self.authorizer_count
    }

    /// Returns whether the authorizer's copy of the schema has changed.
    fn refresh_schema(&mut self) -> Result<bool> {
        self.check_process()?;
        let Some(authorizer) = &mut self.authorizer else {
            return Ok(false);
        };
        let had_deferral = self.remote.has_pending_deferral();
        let query = |sql: &str| Ok(self.executor.block_on(self.remote.execute(sql, ()))?.rows);
        let has_changed = authorizer.refresh_schema(query)?;
        self.authorizer_count += u64::from(has_changed);
        self.restore_deferral(had_deferral)?;
        Ok(has_changed)
    }

    /// Must follow a read of the library's own, whose end resets `defer_foreign_keys` outside a transaction.
    fn restore_deferral(&mut self, had_deferral: bool) -> Result<()> {
        if had_deferral && !self.remote.has_pending_deferral() && !self.is_in_transaction() {
            let request = self.remote.execute("PRAGMA defer_foreign_keys = ON", ());
            self.executor.block_on(request)?;
        }
        Ok(())
    }

    /// Returns whether there is an authorizer, and `statement` uses no objects but temporary ones.
    fn is_temporary_statement(&mut self, statement: &ParsedStatement) -> Result<bool> {
        self.check_process()?;
        let Some(authorizer) = &mut self.authorizer else {
            return Ok(false);
        };
        let has_objects = self.remote.has_created_temporary_object();
        let is_candidate = match statement.kind {
            StatementKind::Read => true,
            StatementKind::RowWrite => has_objects,
            // With IF EXISTS, another kind compiles without its table.
            kind => kind == StatementKind::SchemaWrite && creates_temporary_object(statement.sql),
        };
        if !is_candidate {
            return Ok(false);
        }
        let had_deferral = self.remote.has_pending_deferral();
        let query = |sql: &str| Ok(self.executor.block_on(self.remote.execute(sql, ()))?.rows);
        let uses_objects = has_objects || statement.kind == StatementKind::SchemaWrite;
        let schema = authorizer.load_temporary_schema(uses_objects, query)?;
        let is_temporary = schema.covers_statement(statement.sql);
        self.restore_deferral(had_deferral)?;
        Ok(is_temporary)
    }

    fn authorize_locally(&mut self, statement: &ParsedStatement, is_temporary: bool) -> Result<()> {
        let Some(authorizer) = &mut self.authorizer else {
            return Ok(());
        };
        let has_foreign_keys = self.options.is_enabled(ffi::SQLITE_DBCONFIG_ENABLE_FKEY);
        let authorize =
            || authorizer.authorize_statement(statement, has_foreign_keys, is_temporary);
        // SAFETY: `database` outlives the connection.
        unsafe { run_without_access(self.database, authorize) }
    }

    /// As in SQLite, a success can be one on an earlier schema, which the execution then detects.
    pub fn authorize_statement(&mut self, statement: &ParsedStatement) -> Result<()> {
        if self.is_temporary_statement(statement)? {
            return self.authorize_locally(statement, true);
        }
        let uses_schema = uses_schema(statement.kind);
        if uses_schema && !self.authorizer.as_ref().is_none_or(Authorizer::has_schema) {
            self.refresh_schema()?;
        }
        match self.authorize_locally(statement, false) {
            Err(_) if uses_schema && self.refresh_schema()? => {
                self.authorize_locally(statement, false)
            }
            result => result,
        }
    }

    /// Returns whether the authorization of `statement` would not hold in a script's request. Only a
    /// transaction or the write lock keeps the schema from changing between two of its statements.
    pub fn needs_own_guard(&self, statement: &ParsedStatement) -> bool {
        self.authorizer.is_some()
            && uses_schema(statement.kind)
            && !self.is_in_transaction()
            && !self.remote.takes_write_lock(statement.sql)
    }

    /// Authorizes the leading `statements` that can share one request. The first must not [`Self::needs_own_guard`].
    pub fn authorize_script(&mut self, statements: &[ParsedStatement]) -> ScriptAuthorization {
        let mut authorization = ScriptAuthorization {
            statement_count: statements.len(),
            guard: None,
            error: None,
        };
        if self.authorizer.is_none() {
            return authorization;
        }
        let (is_in_transaction, mut has_current_schema) = (self.is_in_transaction(), false);
        for (index, statement) in statements.iter().enumerate() {
            authorization.statement_count = index;
            let needs_schema = !has_current_schema && uses_schema(statement.kind);
            if needs_schema && self.needs_own_guard(statement) {
                break;
            }
            let (mut guard, mut is_temporary) = (None, false);
            let mut authorize = || {
                is_temporary = needs_schema && self.is_temporary_statement(statement)?;
                if needs_schema && !is_temporary {
                    self.refresh_schema()?;
                    guard = (self.authorizer.as_ref().filter(|_| !is_in_transaction))
                        .map(Authorizer::create_guard);
                    has_current_schema = true;
                }
                self.authorize_locally(statement, is_temporary)
            };
            if let Err(error) = authorize() {
                authorization.error = Some(error);
                break;
            }
            authorization.statement_count = index + 1;
            authorization.guard = authorization.guard.or(guard);
            self.authorizer_count += u64::from(statement.kind == StatementKind::SchemaWrite);
            // The next statement can see a newer schema than the transaction's snapshot.
            let may_end_snapshot = is_in_transaction
                && matches!(statement.kind, StatementKind::End | StatementKind::Release);
            // Outside the transaction, a read of the schema would reset a pending `defer_foreign_keys`.
            let begins_deferral = self.remote.has_pending_deferral()
                && !has_current_schema
                && (statement.kind.is_begin() || statement.kind == StatementKind::Savepoint);
            let apply = |authorizer: &mut Authorizer| authorizer.apply_statement(statement);
            if may_end_snapshot
                || begins_deferral
                || (is_temporary && statement.kind == StatementKind::SchemaWrite)
                || (index + 1 < statements.len() && !self.authorizer.as_mut().is_some_and(apply))
            {
                break;
            }
        }
        authorization
    }

    /// Runs `statement` if the authorizer permits it on the current schema. `authorizer_count` is
    /// [`Self::get_authorizer_count`] at its last authorization.
    pub fn execute_authorized_statement(
        &mut self,
        statement: &ParsedStatement,
        arguments: Vec<Value>,
        authorizer_count: &mut Option<u64>,
    ) -> Result<QueryResult> {
        if self.authorizer.is_none() {
            return self.execute_statement(statement, arguments, None);
        }
        let has_guard = uses_schema(statement.kind)
            && statement.kind != StatementKind::Vacuum
            && !self.is_temporary_statement(statement)?;
        let had_deferral = self.remote.has_pending_deferral();
        for _ in 0..MAX_SCHEMA_RETRY_COUNT {
            if *authorizer_count != Some(self.authorizer_count) {
                self.authorize_statement(statement)?;
                *authorizer_count = Some(self.authorizer_count);
            }
            let guard =
                (self.authorizer.as_ref().filter(|_| has_guard)).map(Authorizer::create_guard);
            match self.execute_statement(statement, arguments.clone(), guard) {
                Err(error) if is_stale_schema(&error) => {
                    self.refresh_schema()?;
                    self.restore_deferral(had_deferral)?;
                }
                result => return result,
            }
        }
        Err(report_changed_schema())
    }

    /// Returns the description, and whether it is new. Otherwise its columns may be outdated.
    pub fn describe_statement(
        &mut self,
        statement: &ParsedStatement,
    ) -> Result<(Rc<Description>, bool)> {
        self.check_statement(statement)?;
        // A lost transaction must be able to end, and BEGIN costs no request.
        if statement.kind.is_transaction_control() {
            let description = Description {
                columns: Vec::new(),
                parameter_names: Vec::new(),
                is_read_only: statement.kind != StatementKind::BeginWrite,
            };
            return Ok((description.into(), true));
        }
        match self.descriptions.get(&*self.get_checked_sql(statement)) {
            Some(description) => Ok((description.clone(), false)),
            None => Ok((self.fetch_description(statement)?, true)),
        }
    }

    pub fn fetch_description(&mut self, statement: &ParsedStatement) -> Result<Rc<Description>> {
        self.check_process()?;
        let sql = self.get_checked_sql(statement);
        self.descriptions.remove(&*sql);
        let mut description = self.executor.block_on(self.remote.describe(&sql))?;
        if let Cow::Owned(_) = sql {
            restore_names(statement.sql, &mut description.columns);
        }
        if self.descriptions.len() == MAX_DESCRIPTION_COUNT {
            self.descriptions.clear();
        }
        let description = Rc::new(description);
        if sql.len() <= MAX_CACHED_SQL_BYTES {
            (self.descriptions).insert(sql.into_owned(), description.clone());
        }
        Ok(description)
    }

    /// A cast reads a blob in the database's encoding, so only that has literals that are not UTF-8.
    pub fn check_utf8_encoding(&mut self) -> Result<()> {
        self.check_process()?;
        let result = self
            .executor
            .block_on(self.remote.execute("PRAGMA encoding", ()))?;
        match result
            .rows
            .first()
            .map(|row| row.get::<String>(0))
            .transpose()?
            .as_deref()
        {
            Some("UTF-8") => Ok(()),
            _ => Err(report_invalid_sql("a UTF-16 database")),
        }
    }

    /// Returns the text that compiles only if `statement` does under the connection's options.
    /// As in SQLite, a read-only connection takes no write lock.
    fn get_checked_sql<'a>(&self, statement: &ParsedStatement<'a>) -> Cow<'a, str> {
        match self.options.requires_names(statement) {
            true => requote_names(statement.sql).into(),
            false if self.is_read_only && statement.kind == StatementKind::BeginWrite => {
                "BEGIN".into()
            }
            false => statement.sql.into(),
        }
    }

    /// Returns whether `statement` needs a check on the schema that its predecessors in a script leave.
    pub fn needs_preparation(&self, statement: &ParsedStatement) -> bool {
        statement.kind == StatementKind::SchemaWrite && self.options.requires_names(statement)
    }

    /// As in SQLite, a COMMIT that fails with a rollback has ended its transaction. Some frameworks send no
    /// ROLLBACK after it, and others discard a connection whose ROLLBACK fails.
    pub fn execute_statement(
        &mut self,
        statement: &ParsedStatement,
        arguments: Vec<Value>,
        guard: Option<Guard>,
    ) -> Result<QueryResult> {
        let is_end = statement.kind == StatementKind::End;
        let was_in_transaction = self.is_in_transaction();
        if was_in_transaction {
            self.commit_error = None;
        } else if is_end && let Some(error) = self.commit_error.clone() {
            if !statement.is_full_rollback() {
                return Err(error);
            }
            self.commit_error = None;
            return Ok(QueryResult::default());
        }
        let result = match self.send_statement(statement, arguments, guard) {
            Err(error) if is_end && self.remote.has_lost_transaction() => {
                self.check_process()?;
                self.executor.block_on(self.remote.rollback());
                self.invalidate_schema();
                Err(self.commit_error.insert(error.after_rollback()).clone())
            }
            result => result,
        };
        self.finish_request(was_in_transaction && result.is_err());
        result
    }

    fn send_statement(
        &mut self,
        statement: &ParsedStatement,
        arguments: Vec<Value>,
        guard: Option<Guard>,
    ) -> Result<QueryResult> {
        let (kind, mut sql) = (statement.kind, self.get_checked_sql(statement));
        // The schema keeps the text of a definition, so that is only checked in the other form.
        if kind == StatementKind::SchemaWrite && matches!(sql, Cow::Owned(_)) {
            self.describe_statement(statement)?;
            sql = statement.sql.into();
        }
        self.start_statement(statement)?;
        let traits = RequestTraits {
            is_interruptible: self.is_interruptible(kind),
            may_wait_for_lock: may_wait_for_lock(kind) && !self.is_read_only,
        };
        let request = async {
            match guard {
                Some(guard) => {
                    let statement = Statement::new(&sql, arguments);
                    self.remote
                        .execute_with_guard(guard.to_statement(), statement)
                        .await
                }
                None => self.remote.execute(&sql, arguments).await,
            }
        };
        let mut result = self.handlers.await_request(request, traits);
        if let (Ok(result), Cow::Owned(_)) = (&mut result, &sql) {
            let mut columns = result.columns.to_vec();
            restore_names(statement.sql, &mut columns);
            result.columns = columns.into();
        }
        let is_current = |description: &Rc<Description>| {
            (result.as_ref()).is_ok_and(|result| *result.columns == description.columns)
        };
        if !(self.descriptions.get(&*sql)).is_none_or(is_current) {
            self.descriptions.remove(&*sql);
        }
        self.copy_settings([*statement]);
        self.is_rowid_stale |= result.is_err() && kind.is_write();
        let result = result?;
        if kind == StatementKind::RowWrite {
            self.changes = Some(result.affected_row_count as i64);
        }
        if kind.is_write() {
            let is_insert = |token| is_any_keyword(token, &["INTO"]);
            let has_inserted =
                || result.affected_row_count > 0 && split_tokens(&sql).any(is_insert);
            self.copy_last_insert_rowid(self.has_local_rowid() && has_inserted());
        }
        Ok(result)
    }

    /// Runs statements until one fails, in one request. None of them may [`Self::needs_preparation`].
    pub fn execute_script(&mut self, sql: &str, guard: Option<Guard>) -> Result<()> {
        let statements = Vec::from_iter(parse_statements(sql));
        for statement in &statements {
            self.start_statement(statement)?;
        }
        let mut sql = Cow::Borrowed(sql);
        if (statements.iter()).any(|statement| self.get_checked_sql(statement) != statement.sql) {
            // A statement's text can end in a comment.
            let texts = statements
                .iter()
                .map(|statement| self.get_checked_sql(statement));
            sql = Vec::from_iter(texts).join("\n;").into();
        }
        if let Some(guard) = guard {
            sql = guard.prepend_to(&sql).into();
        }
        let traits = RequestTraits {
            is_interruptible: (statements.iter())
                .all(|statement| self.is_interruptible(statement.kind)),
            may_wait_for_lock: (statements.iter())
                .any(|statement| may_wait_for_lock(statement.kind)),
        };
        let was_in_transaction = self.is_in_transaction();
        let result = (self.handlers).await_request(self.remote.execute_script(&sql), traits);
        self.commit_error
            .take_if(|_| statements.iter().any(|statement| statement.kind.is_begin()));
        self.copy_last_insert_rowid(false);
        self.copy_settings(statements);
        self.finish_request(was_in_transaction && result.is_err());
        result
    }

    /// SQLITE_INTERRUPT promises that nothing was applied, so a request that can commit is awaited. So is
    /// one that can change a setting or begin a transaction, which would be lost with its response.
    fn is_interruptible(&self, kind: StatementKind) -> bool {
        kind == StatementKind::Read || (self.is_in_transaction() && kind.is_write())
    }

    /// A failure in a transaction can roll back its temporary objects, as `OR ROLLBACK` does.
    fn finish_request(&mut self, has_failed_in_transaction: bool) {
        if !self.is_in_transaction() {
            self.handlers.set_writer(false);
            if has_failed_in_transaction {
                self.invalidate_schema();
            }
        }
    }

    /// Makes the handle's options follow the pragmas among `statements`, which have been sent.
    fn copy_settings<'a>(&mut self, statements: impl IntoIterator<Item = ParsedStatement<'a>>) {
        for statement in statements {
            if let StatementKind::Pragma {
                name,
                kind: PragmaKind::Setting,
            } = statement.kind
            {
                let value = self.remote.get_setting(name).map(|value| value != 0);
                (self.options)
                    .copy_remote_values(|setting| value.filter(|_| setting.pragma_name == name));
            }
        }
    }

    /// Returns whether the program has given the handle another rowid than the server has.
    fn has_local_rowid(&self) -> bool {
        // SAFETY: `database` outlives the connection.
        unsafe { ffi::sqlite3_last_insert_rowid(self.database) != self.remote_rowid }
    }

    /// Keeps a rowid that the program has set, unless the server has a new one or `has_inserted`.
    fn copy_last_insert_rowid(&mut self, has_inserted: bool) {
        self.is_rowid_stale = false;
        // A result omits the rowid 0.
        let rowid = self.remote.get_last_insert_rowid().unwrap_or(0);
        if std::mem::replace(&mut self.remote_rowid, rowid) != rowid || has_inserted {
            // SAFETY: `database` outlives the connection.
            unsafe { ffi::sqlite3_set_last_insert_rowid(self.database, rowid) };
        }
    }

    /// Brings the handle's `last_insert_rowid()` up to date.
    pub fn refresh_last_insert_rowid(&mut self) {
        if self.is_rowid_stale && self.fetch_counters().is_some() {
            self.copy_last_insert_rowid(false);
        }
    }

    fn check_process(&self) -> Result<()> {
        if self.executor.is_inherited() {
            let message = "the connection was opened before a fork; open a new one";
            return Err(Error::new(ffi::SQLITE_MISUSE, message));
        }
        Ok(())
    }

    /// Refuses a statement whose result would depend on code or state in this process.
    fn check_statement(&mut self, statement: &ParsedStatement) -> Result<()> {
        self.check_process()?;
        if is_rollback(statement) {
            return Ok(());
        }
        self.pending_error.take().map_or(Ok(()), Err)?;
        // SAFETY: `database` outlives the connection.
        let max_length =
            unsafe { ffi::sqlite3_limit(self.database, ffi::SQLITE_LIMIT_SQL_LENGTH, -1) };
        if statement.sql.len() > max_length as usize {
            return Err(Error::new(ffi::SQLITE_TOOBIG, "string or blob too big"));
        }
        let is_rowid_function = |token| is_any_keyword(token, &["last_insert_rowid"]);
        if self.has_local_rowid() && split_tokens(statement.sql).any(is_rowid_function) {
            return Err(Error::unsupported(
                "last_insert_rowid() after sqlite3_set_last_insert_rowid",
            ));
        }
        self.definitions.check_sql(statement.sql)
    }

    /// Checks that `statement` may run, and discards what it can outdate.
    fn start_statement(&mut self, statement: &ParsedStatement) -> Result<()> {
        self.check_statement(statement)?;
        let kind = statement.kind;
        if !is_rollback(statement) {
            self.link_path.as_deref().map_or(Ok(()), check_link_file)?;
            let is_commit = kind == StatementKind::End || kind == StatementKind::Release;
            if is_commit && self.handlers.is_writer() && self.hook_names.contains(COMMIT_HOOK) {
                return Err(Error::unsupported(COMMIT_HOOK));
            }
            self.apply_options()?;
        }
        if kind.is_write() {
            if self.is_read_only {
                let message = "attempt to write a readonly database";
                return Err(Error::new(ffi::SQLITE_READONLY, message));
            }
            if let Some(name) = self.hook_names.iter().next() {
                return Err(Error::unsupported(name));
            }
            self.changes = None;
        }
        // A full-text index writes its pending rows at a later statement of the transaction.
        if kind.is_write() || self.handlers.is_writer() {
            self.total_changes = None;
        }
        if is_rollback(statement) || kind == StatementKind::SchemaWrite {
            self.invalidate_schema();
        }
        Ok(())
    }

    fn invalidate_schema(&mut self) {
        self.descriptions.clear();
        self.authorizer_count += 1;
        self.authorizer
            .iter_mut()
            .for_each(Authorizer::invalidate_schema);
    }

    /// Follows the options of `sqlite3_db_config` that change results.
    fn apply_options(&mut self) -> Result<()> {
        let is_in_transaction = self.is_in_transaction() && !self.remote.has_lost_transaction();
        let sql = self.options.create_pragmas(is_in_transaction)?;
        if !sql.is_empty() {
            self.executor.block_on(self.remote.execute_script(&sql))?;
            self.copy_settings(parse_statements(&sql));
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
