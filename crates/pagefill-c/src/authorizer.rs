//! Asks the program's authorizer about a statement, by compiling it on an empty local copy of the
//! tenant's schema. SQLite itself then reports each action, those of views and triggers included.

mod content_tables;

use std::borrow::Cow;
use std::collections::{HashMap, HashSet};
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::hash::{BuildHasher, RandomState};
use std::ptr;
use std::sync::LazyLock;

use libsqlite3_sys as ffi;
use pagefill_client::{Row, Statement, Value};
use pagefill_hrana::lexer::{
    ParsedStatement, StatementKind, is_any_keyword, locate_tokens, split_tokens,
    starts_with_keywords,
};
use pagefill_hrana::pragma::{PragmaKind, classify_pragma};

pub use self::content_tables::may_have_content_option;
use crate::error::{Error, Result};
use crate::handle::open_memory_database;
use crate::options::configure_option;
use crate::rows::prepare_statement;
use crate::temporary_schema::{TEMPORARY_SCHEMA_SQL, TemporarySchema};

/// The version alone can repeat with another schema, after a restore in place.
const VERSION_SQL: &str = "SELECT (SELECT schema_version FROM pragma_schema_version) || ' ' || total(length(sql)) \
                           FROM main.sqlite_schema";
/// Its columns begin with `name`, `builtin`, `type`, `enc` and `narg`. `pragma_function_list` would take a snapshot.
const FUNCTION_SQL: &str = "PRAGMA function_list";
/// Each definition, with the stage in which it is created. A virtual table can take its columns from
/// a table or a view, even one named like its `_content` table, and creates its own shadow tables.
/// A temporary trigger on a table of the tenant precedes the temporary table that has since hidden that.
const SCHEMA_SQL: &str = "
    WITH objects AS (
        SELECT 0 AS is_temporary, rowid AS position, * FROM main.sqlite_schema
        UNION ALL SELECT 1, rowid, type, name, tbl_name, rootpage,
            CASE WHEN type = 'index' THEN sql
                WHEN sql LIKE 'CREATE VIRTUAL TABLE %' THEN 'CREATE VIRTUAL TABLE temp.' || substr(sql, 22)
                ELSE 'CREATE TEMP' || substr(sql, 7) END
        FROM temp.sqlite_schema),
    modules AS (SELECT name FROM objects WHERE type = 'table' AND rootpage = 0)
    SELECT sql, is_temporary, CASE
        WHEN is_temporary AND type = 'trigger' AND NOT EXISTS (SELECT 1 FROM temp.sqlite_schema AS target
            WHERE target.type IN ('table', 'view') AND target.name = objects.tbl_name COLLATE NOCASE
                AND target.rowid < objects.position) THEN -1
        WHEN type IN ('index', 'trigger') THEN 4
        WHEN type = 'view' THEN 0
        WHEN rootpage = 0 THEN 1
        WHEN name IN (SELECT name || '_content' FROM modules) THEN 2
        WHEN name IN (SELECT name || '_' || column1 FROM modules, (VALUES ('config'), ('data'), ('docsize'),
            ('idx'), ('node'), ('parent'), ('rowid'), ('segdir'), ('segments'), ('stat'))) THEN 3
        ELSE 0 END AS stage
    FROM objects WHERE sql LIKE 'CREATE %' ORDER BY is_temporary, stage, position";
/// An invalid JSON path, which the error of a failed guard quotes. Its number is random, so that no
/// statement of a script can raise that error and have its predecessors repeated.
static STALE_SCHEMA_MARKER: LazyLock<String> = LazyLock::new(|| {
    let number = RandomState::new().hash_one(());
    format!("pagefill: the schema changed after the authorization ({number:x})")
});
/// Ends the statements by which a dump edits the schema table.
const DUMP_COMMENT: &str = " /* dump */";

#[derive(PartialEq, Eq, Hash)]
struct Definition {
    sql: String,
    is_temporary: bool,
    stage: i64,
}

type Text = *const c_char;
pub type AuthorizerCallback =
    unsafe extern "C" fn(*mut c_void, c_int, Text, Text, Text, Text) -> c_int;

pub struct Authorizer {
    callback: AuthorizerCallback,
    data: *mut c_void,
    /// The copy of the schema, or null.
    database: *mut ffi::sqlite3,
    /// The result of [`VERSION_SQL`] before the copy was made.
    version: Option<String>,
    /// The objects of the copy, unless a script has changed it.
    definitions: Option<HashSet<Definition>>,
    /// The rows of [`FUNCTION_SQL`] that are not built in, or none.
    functions: Vec<Row>,
    /// Absent until it is needed, and once it may be outdated.
    temporary_schema: Option<TemporarySchema>,
    /// Whether the callback has returned `SQLITE_IGNORE` for the current statement.
    has_ignored_action: bool,
    /// The tables that the current statement uses, by lowercase name, and whether it only inserts into each directly.
    used_tables: HashMap<Vec<u8>, bool>,
}

unsafe extern "C" fn forward_action(
    authorizer: *mut c_void,
    action: c_int,
    first_name: Text,
    second_name: Text,
    schema: Text,
    accessor: Text,
) -> c_int {
    // SAFETY: `authorize_statement` has registered its authorizer, and the program the callback.
    let (authorizer, code) = unsafe {
        let authorizer = &mut *authorizer.cast::<Authorizer>();
        let (callback, data) = (authorizer.callback, authorizer.data);
        let mut code = callback(data, action, first_name, second_name, schema, accessor);
        if let ffi::SQLITE_READ | ffi::SQLITE_INSERT | ffi::SQLITE_UPDATE | ffi::SQLITE_DELETE =
            action
            && !first_name.is_null()
        {
            let table = CStr::from_ptr(first_name).to_bytes().to_ascii_lowercase();
            *authorizer.used_tables.entry(table).or_insert(true) &=
                action == ffi::SQLITE_INSERT && accessor.is_null();
        }
        // SQLite reports the pragma of a table-valued function only when the statement runs.
        if (code, action) == (ffi::SQLITE_OK, ffi::SQLITE_READ)
            && !first_name.is_null()
            && let Ok(table) = CStr::from_ptr(first_name).to_str()
            && let Some((prefix, name)) = table.split_once('_')
            && prefix.eq_ignore_ascii_case("pragma")
            && let (name, PragmaKind::Read | PragmaKind::Write) = classify_pragma(name, false)
        {
            let (name, null) = (CString::new(name).unwrap_or_default(), ptr::null());
            code = callback(data, ffi::SQLITE_PRAGMA, name.as_ptr(), null, null, null);
        }
        (authorizer, code)
    };
    authorizer.has_ignored_action |= code == ffi::SQLITE_IGNORE;
    match code {
        // SQLite applies many pragmas while it compiles them.
        ffi::SQLITE_OK if action == ffi::SQLITE_PRAGMA => ffi::SQLITE_IGNORE,
        code => code,
    }
}

unsafe extern "C" fn skip_call(
    _: *mut ffi::sqlite3_context,
    _: c_int,
    _: *mut *mut ffi::sqlite3_value,
) {
}
unsafe extern "C" fn skip_result(_: *mut ffi::sqlite3_context) {}

/// `database` must be open, and `functions` are rows of [`FUNCTION_SQL`].
pub unsafe fn define_functions(database: *mut ffi::sqlite3, functions: &[Row]) -> Result<()> {
    for row in functions {
        let name = CString::new(row.get::<String>(0)?).unwrap_or_default();
        let (count, is_scalar) = (row.get(4)?, row.get::<String>(2)? == "s");
        let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS;
        let (name, data) = (name.as_ptr(), ptr::null_mut());
        let (call, result) = (Some(skip_call as _), Some(skip_result as _));
        // SAFETY: the database is open, and the functions use no argument.
        unsafe {
            match is_scalar {
                true => ffi::sqlite3_create_function_v2(
                    database, name, count, flags, data, call, None, None, None,
                ),
                false => ffi::sqlite3_create_window_function(
                    database, name, count, flags, data, call, result, result, call, None,
                ),
            }
        };
    }
    Ok(())
}

/// A query that fails unless the tenant has the schema of an authorization.
pub struct Guard {
    version: String,
}

impl Guard {
    fn format_query(version: &str, marker: &str) -> String {
        format!("SELECT json_extract('0', iif(({VERSION_SQL}) = {version}, '$', {marker}))")
    }

    pub fn to_statement(&self) -> Statement {
        let arguments = [&self.version, &STALE_SCHEMA_MARKER].map(|value| Value::Text {
            value: value.clone(),
        });
        Statement::new(&Self::format_query("?", "?"), arguments.to_vec())
    }

    pub fn prepend_to(&self, script: &str) -> String {
        let [version, marker] = [&self.version, &STALE_SCHEMA_MARKER]
            .map(|text| format!("'{}'", text.replace('\'', "''")));
        format!("{};{script}", Self::format_query(&version, &marker))
    }
}

/// Returns whether `error` is that of a [`Guard`].
pub fn is_stale_schema(error: &Error) -> bool {
    error.get_message().contains(&*STALE_SCHEMA_MARKER)
}

/// Returns whether `sql` has succeeded on `database`, which must be open.
pub unsafe fn execute_locally(database: *mut ffi::sqlite3, sql: &str) -> bool {
    // SAFETY: guaranteed by the caller.
    unsafe {
        prepare_statement(database, sql).is_ok_and(|statement| {
            ffi::sqlite3_step(statement);
            ffi::sqlite3_finalize(statement) == ffi::SQLITE_OK
        })
    }
}

/// Returns a statement of stock SQLite with the actions of `statement`, which can be in the server's dialect.
fn translate_statement<'a>(statement: &ParsedStatement<'a>) -> Cow<'a, str> {
    if statement.kind == StatementKind::BeginReadOnly {
        return "BEGIN".into();
    }
    if starts_with_keywords(statement.sql, &["ALTER", "TABLE"]) {
        let tokens = Vec::from_iter(split_tokens(statement.sql).skip(2));
        let name_length = if tokens.get(1) == Some(&".") { 3 } else { 1 };
        if let Some((table, [alter, keyword, column, to, _, ..])) =
            tokens.split_at_checked(name_length)
            && starts_with_keywords(&[*alter, keyword, to].join(" "), &["ALTER", "COLUMN", "TO"])
        {
            let table = table.join(" ");
            return format!("ALTER TABLE {table} RENAME COLUMN {column} TO {column}").into();
        }
    }
    statement.sql.into()
}

impl Authorizer {
    pub fn new(callback: AuthorizerCallback, data: *mut c_void) -> Self {
        Self {
            callback,
            data,
            database: ptr::null_mut(),
            version: None,
            definitions: None,
            functions: Vec::new(),
            temporary_schema: None,
            has_ignored_action: false,
            used_tables: HashMap::new(),
        }
    }

    /// Must follow a change of the temporary schema, and a rollback.
    pub fn invalidate_schema(&mut self) {
        (self.version, self.temporary_schema) = (None, None);
    }

    pub fn has_schema(&self) -> bool {
        self.version.is_some()
    }

    pub fn create_guard(&self) -> Guard {
        let version = self.version.clone().unwrap_or_default();
        Guard { version }
    }

    fn fetch_functions(&mut self, query: &mut impl FnMut(&str) -> Result<Vec<Row>>) -> Result<()> {
        if self.functions.is_empty() {
            self.functions = query(FUNCTION_SQL)?;
            self.functions.retain(|row| row.get(1) == Ok(false));
            self.temporary_schema = None;
        }
        Ok(())
    }

    /// Returns the copy of the temporary objects. `query` runs SQL on the tenant. It is not called unless
    /// the connection `uses_objects`: it has created one, or is about to.
    pub fn load_temporary_schema(
        &mut self,
        uses_objects: bool,
        mut query: impl FnMut(&str) -> Result<Vec<Row>>,
    ) -> Result<&TemporarySchema> {
        if uses_objects {
            self.fetch_functions(&mut query)?;
        }
        let schema = match self.temporary_schema.take() {
            Some(schema) => schema,
            None if uses_objects => {
                TemporarySchema::new(&query(TEMPORARY_SCHEMA_SQL)?, &self.functions)?
            }
            None => TemporarySchema::new(&[], &self.functions)?,
        };
        Ok(self.temporary_schema.insert(schema))
    }

    /// Copies the schema again if it has changed, and returns whether it has. `query` runs SQL on the tenant.
    pub fn refresh_schema(
        &mut self,
        mut query: impl FnMut(&str) -> Result<Vec<Row>>,
    ) -> Result<bool> {
        let version = query(VERSION_SQL)?
            .first()
            .map(|row| row.get(0))
            .transpose()?;
        if version == self.version {
            return Ok(false);
        }
        self.fetch_functions(&mut query)?;
        let read_definition = |row: &Row| {
            let (sql, is_temporary, stage) = (row.get(0)?, row.get(1)?, row.get(2)?);
            Ok(Definition {
                sql,
                is_temporary,
                stage,
            })
        };
        let definitions: Vec<_> = query(SCHEMA_SQL)?
            .iter()
            .map(read_definition)
            .collect::<Result<_>>()?;
        // New objects are added to the copy, unless a temporary table could hide the table of one.
        let can_extend = |old: &HashSet<Definition>| {
            let is_retained = |new: &&Definition| !new.is_temporary && old.contains(new);
            definitions.iter().filter(is_retained).count() == old.len()
        };
        let old_definitions = self
            .definitions
            .take()
            .filter(can_extend)
            .unwrap_or_default();
        if old_definitions.is_empty() {
            self.reset_schema()?;
        }
        // This permits the names of SQLite's own tables.
        // SAFETY: the database is open.
        unsafe { configure_option(self.database, ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA, 1) };
        let mut pending = Vec::new();
        for stage in definitions.chunk_by(|first, second| first.stage == second.stage) {
            pending.extend(stage.iter().filter(|new| !old_definitions.contains(new)));
            // Shadow tables exist already. Without any other table, its statements fail.
            pending.retain(|definition| !self.execute_locally(&definition.sql));
        }
        (self.version, self.definitions) = (version, Some(HashSet::from_iter(definitions)));
        Ok(true)
    }

    /// Returns whether `sql` has succeeded on the copy.
    fn execute_locally(&self, sql: &str) -> bool {
        // SAFETY: the database is open.
        unsafe { execute_locally(self.database, sql) }
    }

    /// Gives the copy the schema that the authorized `statement` will leave. Returns false if only the
    /// server can tell how the following statements compile.
    pub fn apply_statement(&mut self, statement: &ParsedStatement) -> bool {
        let has_keyword = |keywords: &[&str]| {
            (locate_tokens(statement.sql).skip(1))
                .any(|token| token.depth == 0 && is_any_keyword(token.text, keywords))
        };
        match statement.kind {
            StatementKind::RollbackTo
            | StatementKind::Pragma {
                kind: PragmaKind::Setting,
                ..
            } => false,
            // Only the server's ANALYZE creates `sqlite_stat4`.
            StatementKind::SchemaWrite if starts_with_keywords(statement.sql, &["ANALYZE"]) => {
                false
            }
            // A query must not run here, and a renaming depends on the server's settings.
            StatementKind::SchemaWrite
                if has_keyword(&["TABLE"]) && has_keyword(&["AS", "ALTER", "RENAME"]) =>
            {
                false
            }
            StatementKind::SchemaWrite => {
                (self.version, self.definitions) = (None, None);
                self.execute_locally(statement.sql)
            }
            _ => !statement.is_full_rollback(),
        }
    }

    fn reset_schema(&mut self) -> Result<()> {
        self.version = None;
        // SAFETY: the database is null or open, and has no statement.
        unsafe {
            ffi::sqlite3_close(self.database);
            open_memory_database(&mut self.database, 0)?;
            ffi::sqlite3_set_authorizer(self.database, None, ptr::null_mut());
            define_functions(self.database, &self.functions)
        }
    }

    /// `is_temporary` means that [`Self::temporary_schema`] covers `statement`.
    pub fn authorize_statement(
        &mut self,
        statement: &ParsedStatement,
        has_foreign_keys: bool,
        is_temporary: bool,
    ) -> Result<()> {
        if self.database.is_null() && !is_temporary {
            self.reset_schema()?;
        }
        let temporary_schema = self.temporary_schema.as_ref().filter(|_| is_temporary);
        let database = temporary_schema.map_or(self.database, |schema| schema.database);
        self.has_ignored_action = false;
        self.used_tables.clear();
        // The server checks what such a statement changes.
        let is_from_dump = statement.sql.ends_with(DUMP_COMMENT);
        let options = [
            (ffi::SQLITE_DBCONFIG_ENABLE_FKEY, has_foreign_keys),
            (ffi::SQLITE_DBCONFIG_WRITABLE_SCHEMA, is_from_dump),
        ];
        // SAFETY: the database is open, and only `forward_action` uses `self` during the compilation.
        unsafe {
            for (option, is_enabled) in options {
                configure_option(database, option, is_enabled.into());
            }
            ffi::sqlite3_set_authorizer(database, Some(forward_action), ptr::from_mut(self).cast());
            let result = prepare_statement(database, &*translate_statement(statement));
            ffi::sqlite3_set_authorizer(database, None, ptr::null_mut());
            ffi::sqlite3_finalize(result?);
            self.authorize_content_tables(database, statement.sql)?;
        }
        match self.has_ignored_action {
            true => Err(Error::unsupported("SQLITE_IGNORE from an authorizer")),
            false => Ok(()),
        }
    }
}

impl Drop for Authorizer {
    fn drop(&mut self) {
        // SAFETY: the database is null or open, and has no statement.
        unsafe { ffi::sqlite3_close(self.database) };
    }
}
