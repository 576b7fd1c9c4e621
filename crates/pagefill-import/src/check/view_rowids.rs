//! Refuses a view or trigger whose meaning depends on whether views and subqueries have a rowid.
//!
//! They have one before SQLite 3.36 and in Debian's 3.40.1. The servers take such a name as an outer
//! table's rowid, an alias or a string, without an error. So each statement is compiled in both modes,
//! and the bytecode is compared. The mode is fixed when a process starts, so a child runs the other.
//!
//! In a join, those versions see no rowid at all, and take the name as an alias, an outer column or a
//! string. Neither mode does. So each statement is also compiled with the name replaced by one that no
//! rowid has. If that succeeds, the bytecode must be the same. Otherwise the name must not be in a join.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use pagefill_hrana::lexer::{is_any_keyword, locate_tokens, split_tokens, unquote_name};
use pagefill_sql::is_thread_stopped;
use rusqlite::{Connection, ErrorCode, types::ValueRef};
use serde::{Deserialize, Serialize};

use super::{
    extensions::list_writes,
    join_scopes::{has_name_in_join, has_only_table_qualifiers},
};
use crate::sql::{query_texts, quote_identifier};

/// With this argument, the running binary must enable view rowids and call `explain_standard_input`.
pub const EXPLAIN_SUBCOMMAND: &str = "explain-with-view-rowids";
/// Selects the rows of `sqlite_schema` that may name `rowid`, `_rowid_` or `oid`.
const ROWID_CONDITION: &str =
    "(lower(sql) GLOB '*rowid*' OR lower(sql) GLOB '*[^a-z0-9_]oid[^a-z0-9_]*' OR sql LIKE '%oid')";
/// Ends the error of a write for which a view has no trigger.
const NO_TRIGGER_MESSAGE: &str = "because it is a view";
const ROWID_NAMES: [&str; 3] = ["rowid", "oid", "_rowid_"];
const RENAME_SUFFIX: &str = "_renamed_by_pagefill";
/// The child holds only the schema and one compiled statement.
const MAX_CHILD_HEAP_BYTES: u64 = 512 << 20;
const CHILD_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
struct ExplainRequest {
    /// The statements that create the schema.
    definitions: Vec<String>,
    statements: Vec<String>,
}

/// A hash of the instructions of a statement and of its triggers, or its error message.
type Program = Result<u64, String>;

fn explain_statement(connection: &Connection, sql: &str) -> rusqlite::Result<u64> {
    let mut statement = connection.prepare(&format!("EXPLAIN {sql}"))?;
    // Both processes run the same binary, and so have the same function.
    let (mut rows, mut hasher) = (statement.query([])?, DefaultHasher::new());
    while let Some(row) = rows.next()? {
        // The `p4` of these opcodes can be the address of a virtual table.
        let has_address = row.get_ref("opcode")?.as_str()?.starts_with('V');
        let columns = ["opcode", "p1", "p2", "p3", "p5", "p4"].into_iter();
        for column in columns.take(6 - usize::from(has_address)) {
            let text = match row.get_ref(column)? {
                ValueRef::Text(text) => String::from_utf8_lossy(text).replace(RENAME_SUFFIX, ""),
                value => format!("{value:?}"),
            };
            text.hash(&mut hasher);
        }
    }
    Ok(hasher.finish())
}

/// Returns the outcome of `sql`, unless SQLite has run out of memory, which says nothing about rowids.
fn convert_outcome<T>(sql: &str, result: rusqlite::Result<T>) -> Result<Result<T, String>> {
    match result {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) => {
            let sql = &sql[..sql.floor_char_boundary(200)];
            bail!("`{sql}` needs too much memory to compile; simplify its views and triggers")
        }
        result => Ok(result.map_err(|error| error.to_string())),
    }
}

/// Appends `RENAME_SUFFIX` to each occurrence of `name` in `sql`.
fn rename_identifier(sql: &str, name: &str) -> String {
    let (mut renamed_sql, mut copied_length, mut previous_token) = (String::new(), 0, "");
    for token in locate_tokens(sql) {
        if unquote_name(token.text).eq_ignore_ascii_case(name)
            && !is_any_keyword(previous_token, &["WITHOUT"])
        {
            let quote_length = (token.text.len() - name.len()) / 2;
            let name_end = token.range.end - quote_length;
            renamed_sql.extend([&sql[copied_length..name_end], RENAME_SUFFIX]);
            copied_length = name_end;
        }
        previous_token = token.text;
    }
    renamed_sql + &sql[copied_length..]
}

impl ExplainRequest {
    /// Returns the programs in which `name` cannot mean a rowid, if any text has that name.
    fn explain_without_rowid(&self, name: &str) -> Result<Option<Vec<Program>>> {
        let rename_all = |texts: &[String]| {
            texts
                .iter()
                .map(|sql| rename_identifier(sql, name))
                .collect()
        };
        let request = Self {
            definitions: rename_all(&self.definitions),
            statements: rename_all(&self.statements),
        };
        (request.definitions != self.definitions)
            .then(|| request.explain_statements())
            .transpose()
    }

    fn explain_statements(&self) -> Result<Vec<Program>> {
        let connection = Connection::open_in_memory()?;
        pagefill_functions::register_functions(&connection)?;
        // A trigger can read the tables that `ANALYZE` creates.
        connection.execute_batch("PRAGMA foreign_keys = OFF; ANALYZE")?;
        for sql in &self.definitions {
            // A statement that needs the object reports that it is missing.
            _ = convert_outcome(sql, connection.execute(sql, []))?;
        }
        let explain = |sql: &String| convert_outcome(sql, explain_statement(&connection, sql));
        self.statements.iter().map(explain).collect()
    }

    /// The child is killed once this thread is stopped.
    fn explain_in_child_process(&self) -> Result<Result<Vec<Program>, String>> {
        let request = serde_json::to_vec(self)?;
        let mut child = (Command::new("/proc/self/exe").arg(EXPLAIN_SUBCOMMAND))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (mut input, output) =
            (child.stdin.take().zip(child.stdout.take())).expect("both are piped");
        let response = std::thread::scope(|scope| {
            let exchange = scope.spawn(move || {
                input.write_all(&request)?;
                drop(input);
                io::read_to_string(output)
            });
            while !exchange.is_finished() {
                if is_thread_stopped() {
                    _ = child.kill();
                }
                std::thread::sleep(CHILD_POLL_INTERVAL);
            }
            exchange.join().expect("the thread only reads and writes")
        });
        let status = child.wait()?;
        ensure!(status.success(), "it ended with {status}");
        Ok(serde_json::from_str(&response?)?)
    }
}

/// Answers the request of a parent process. See `EXPLAIN_SUBCOMMAND`.
pub fn explain_standard_input() -> Result<()> {
    pagefill_sqlite::set_heap_limit(MAX_CHILD_HEAP_BYTES);
    (Connection::open_in_memory()?.prepare("SELECT rowid FROM (SELECT 1)"))
        .context("view rowids are disabled")?;
    let request: ExplainRequest = serde_json::from_reader(io::stdin().lock())?;
    let programs = (request.explain_statements()).map_err(|error| format!("{error:#}"));
    Ok(io::stdout().write_all(&serde_json::to_vec(&programs)?)?)
}

/// A view, or the triggers of one table.
#[derive(Clone)]
struct SchemaObject {
    description: String,
    definitions: Vec<String>,
}

/// Returns each statement to compare, after the object that it runs.
fn list_statements(connection: &Connection) -> Result<Vec<(SchemaObject, String)>> {
    let read_object = |description, object_type, table: &str| {
        let sql = "SELECT sql FROM sqlite_schema WHERE type = ? AND tbl_name = ?";
        let definitions = query_texts(connection, sql, [object_type, table])?;
        anyhow::Ok(SchemaObject {
            description,
            definitions,
        })
    };
    let list_tables = |object_type: &str| {
        let sql = format!(
            "SELECT DISTINCT tbl_name FROM sqlite_schema WHERE type = ? AND {ROWID_CONDITION}"
        );
        query_texts(connection, &sql, [object_type])
    };
    // The bytecode of a parenthesized join differs even if no name means a view's rowid.
    let sql = "SELECT lower(name) FROM pragma_table_list WHERE type IN ('table', 'virtual')";
    let tables = query_texts(connection, sql, [])?;
    let is_unambiguous = |object: &SchemaObject| {
        (object.definitions.iter()).all(|sql| has_only_table_qualifiers(sql, &ROWID_NAMES, &tables))
    };
    let mut statements = Vec::new();
    for view in list_tables("view")? {
        let object = read_object(format!("view {view}"), "view", &view)?;
        if !is_unambiguous(&object) {
            statements.push((object, format!("SELECT * FROM {}", quote_identifier(&view))));
        }
    }
    for table in list_tables("trigger")? {
        let mut object = read_object(format!("a trigger of {table}"), "trigger", &table)?;
        if is_unambiguous(&object) {
            continue;
        }
        // This fires `UPDATE OF rowid`.
        let sql = "SELECT format('UPDATE \"%w\" SET %s', ?1, group_concat(column1 || ' = 0'))
            FROM (VALUES ('rowid'), ('oid'), ('_rowid_')), pragma_table_list(?1)
            WHERE type != 'view' AND NOT wr
                AND column1 NOT IN (SELECT lower(name) FROM pragma_table_xinfo(?1))
            HAVING count(*) > 0";
        let rowid_update = query_texts(connection, sql, [&table])?;
        let writes = list_writes(connection, &table).into_iter();
        statements.extend(writes.map(|sql| (object.clone(), sql)));
        // Those writes fire all other triggers.
        let has_column_list =
            |sql: &String| split_tokens(sql).any(|token| is_any_keyword(token, &["OF"]));
        object.definitions.retain(has_column_list);
        statements.extend(rowid_update.into_iter().map(|sql| (object.clone(), sql)));
    }
    Ok(statements)
}

fn describe_problem(sql: &str, actual: &Program, legacy: &Program) -> Option<String> {
    match (actual, legacy) {
        (Ok(actual), Ok(legacy)) => (actual != legacy)
            .then(|| "older versions resolve a name to the rowid of a view or subquery".to_owned()),
        // Only a source without view rowids can run it.
        (Ok(_), Err(_)) => None,
        // The error also prevents the comparison of the table's other triggers.
        (Err(message), Err(_)) if !sql.starts_with("SELECT") => {
            (!message.ends_with(NO_TRIGGER_MESSAGE)).then(|| message.clone())
        }
        // Older versions resolve some rowid names that neither mode does.
        (Err(message), Err(_)) => (message.split([' ', '.', '"']))
            .any(|word| is_any_keyword(word, &ROWID_NAMES))
            .then(|| message.clone()),
        (Err(message), Ok(_)) => Some(message.clone()),
    }
}

/// This process must have view rowids disabled.
pub fn check_view_rowids(connection: &Connection) -> Result<()> {
    let (objects, statements): (Vec<_>, Vec<_>) = list_statements(connection)?.into_iter().unzip();
    if statements.is_empty() {
        return Ok(());
    }
    // A virtual table creates its shadow tables, and can take its columns from a table or view.
    let sql = "SELECT sql FROM sqlite_schema WHERE sql NOT NULL
            AND name NOT IN (SELECT name FROM pragma_table_list WHERE type = 'shadow')
        ORDER BY type IN ('index', 'trigger'), sql LIKE 'CREATE VIRTUAL %', rowid";
    let request = ExplainRequest {
        definitions: query_texts(connection, sql, [])?,
        statements,
    };
    let legacy_programs = (request.explain_in_child_process())
        .with_context(|| format!("cannot run `pagefill {EXPLAIN_SUBCOMMAND}`"))?
        .map_err(anyhow::Error::msg)?;
    let (programs, mut problems) = (request.explain_statements()?, Vec::new());
    for (index, program) in programs.iter().enumerate() {
        let problem =
            describe_problem(&request.statements[index], program, &legacy_programs[index]);
        let description = &objects[index].description;
        problems.extend(problem.map(|problem| format!("\n  {description}: {problem}")));
    }
    for name in ROWID_NAMES {
        let renamed_programs = request.explain_without_rowid(name)?.unwrap_or_default();
        for (index, renamed_program) in renamed_programs.iter().enumerate() {
            let (object, program) = (&objects[index], &programs[index]);
            let is_ambiguous = match renamed_program {
                Ok(_) => renamed_program != program,
                Err(_) => {
                    program.is_ok()
                        && object
                            .definitions
                            .iter()
                            .any(|sql| has_name_in_join(sql, name))
                }
            };
            if is_ambiguous {
                problems.push(format!(
                    "\n  {}: `{name}` can mean a table's rowid, or an alias, an outer column or a string",
                    object.description
                ));
            }
        }
    }
    problems.dedup();
    ensure!(
        problems.is_empty(),
        "the schema may use the rowid of a view or subquery, which the servers' SQLite {} lacks; \
         qualify a `rowid` or `oid` with its table, remove the parentheses around a join, or drop or redefine what uses it:{}",
        rusqlite::version(),
        problems.concat()
    );
    Ok(())
}
