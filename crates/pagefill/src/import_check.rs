//! Refuses a database that is corrupt, needs an extension which the servers lack, or exceeds their row size limit.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use pagefill_format::PageNumber;
use pagefill_sql::{Access, Limits, Session, register_math_functions};
use rusqlite::{Connection, Params, types::ValueRef};
use serde_json::{Value, json};

use crate::import_defaults::check_column_defaults;
use crate::import_full_text::{IntactRows, StaleRows, find_stale_rows_with_cache};
use crate::import_view_rowids::find_view_rowid_references;

const DATABASE_HEADER_BYTES: usize = 100;
const INTERIOR_INDEX_PAGE_TYPE: u8 = 2;
const LEAF_INDEX_PAGE_TYPE: u8 = 10;
const LEAF_TABLE_PAGE_TYPE: u8 = 13;

/// The parts of SQLite's messages that name something which an application has registered.
const MISSING_EXTENSION_MESSAGES: [&str; 6] = [
    "no such collation sequence",
    "no such module",
    "no such function",
    "unknown function",
    "no such tokenizer",
    "unknown tokenizer",
];

/// A table-valued function of a missing module is reported as a table.
pub const MISSING_TABLE_PREFIX: &str = "no such table: main.";
/// The beginnings of the findings of `PRAGMA quick_check` that are violated constraints.
const CONSTRAINT_FINDINGS: [&str; 4] = [
    "NULL value in ",
    "NUMERIC value in ",
    "TEXT value in ",
    "non-",
];
/// The beginnings of the findings of `PRAGMA quick_check` about a full-text index.
const FULL_TEXT_FINDINGS: [&str; 3] = [
    "fts5: ",
    "malformed inverted index ",
    "unable to validate the inverted index ",
];
/// The parts of the findings of `PRAGMA integrity_check` about an index that differs from its table.
const STALE_INDEX_FINDINGS: [&str; 5] = [
    " not in PRIMARY KEY order ",
    " missing from index ",
    " values differ from index ",
    " stores an imprecise floating-point value ",
    "wrong # of entries in index ",
];
/// Selects the table's row in `sqlite_schema` and the name of each index whose entries depend on an
/// expression or a collation. Those can differ between versions of SQLite, or be the application's own.
pub const COMPUTED_INDEXES_QUERY: &str = "SELECT DISTINCT tables.rowid, indexes.name
    FROM sqlite_schema AS tables, pragma_index_list(tables.name) AS indexes,
        pragma_index_xinfo(indexes.name) AS columns
    WHERE tables.type = 'table' AND tables.rootpage > 0 AND (indexes.partial OR columns.cid = -2
        OR columns.coll != 'BINARY' COLLATE NOCASE
        OR columns.cid IN (SELECT cid FROM pragma_table_xinfo(tables.name) WHERE hidden = 2))";
const REBUILD_ADVICE: &str = "`INSERT INTO name (name) VALUES ('rebuild')`, with the table's name, \
    rebuilds the index from its content";

/// Returns the first column of each row. Text that is not UTF-8 is converted lossily.
pub fn query_texts(
    connection: &Connection,
    sql: &str,
    parameters: impl Params,
) -> rusqlite::Result<Vec<String>> {
    let mut statement = connection.prepare(sql)?;
    let rows = statement.query_map(parameters, |row| match row.get_ref(0)? {
        ValueRef::Text(bytes) => Ok(String::from_utf8_lossy(bytes).into_owned()),
        _ => Ok(String::new()),
    })?;
    rows.collect()
}

pub fn quote_identifier(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// Returns statements that use every default and fire every trigger of `table`.
pub fn list_writes(connection: &Connection, table: &str) -> [String; 3] {
    // This fails for a virtual table of an unknown module, which has no triggers.
    let columns = query_texts(connection, "SELECT name FROM pragma_table_info(?)", [table]);
    let assignments: Vec<_> = (columns.unwrap_or_default().iter())
        .map(|column| format!("{} = NULL", quote_identifier(column)))
        .collect();
    let table = quote_identifier(table);
    [
        format!("INSERT INTO {table} DEFAULT VALUES"),
        format!("UPDATE {table} SET {}", assignments.join(", ")),
        format!("DELETE FROM {table}"),
    ]
}

/// Runs `request`, and returns the message of its error, which is empty if it succeeds.
fn execute_for_error_message(session: &mut Session, request: Value) -> Result<String> {
    let results = session.execute(&[serde_json::from_value(request)?], Access::ReadWrite);
    let results = serde_json::to_value(results)?;
    let message = results[0]["error"]["message"].as_str().unwrap_or_default();
    Ok(message.to_owned())
}

/// Runs `request`, and returns its error if that names a missing extension, or a table that is not in `names`.
fn find_missing_extension(
    session: &mut Session,
    request: Value,
    names: &BTreeSet<String>,
) -> Result<Option<String>> {
    let message = execute_for_error_message(session, request)?;
    let is_missing = (MISSING_EXTENSION_MESSAGES.iter()).any(|part| message.contains(part))
        || (message.split_once(MISSING_TABLE_PREFIX))
            .is_some_and(|(_, name)| !names.contains(&name.to_lowercase()));
    Ok(is_missing.then_some(message))
}

/// Returns whether `message` reports a missing column that is named as the rowid.
fn is_missing_rowid_error(message: &str) -> bool {
    let Some((_, reference)) = message.split_once("no such column: ") else {
        return false;
    };
    let column = reference.rsplit('.').next().unwrap_or(reference);
    ["rowid", "oid", "_rowid_"].contains(&column.to_lowercase().as_str())
}

/// Fails if a view, or a trigger of one of `tables`, uses the rowid of a view or a subquery, which only
/// older versions of SQLite accept. `session` has the schema of `connection`.
fn check_rowid_references(
    connection: &Connection,
    session: &mut Session,
    tables: &BTreeSet<String>,
) -> Result<()> {
    let sql = "SELECT name FROM sqlite_schema WHERE type = 'view'";
    let views = query_texts(connection, sql, [])?;
    let reads = views.iter().map(|view| {
        let sql = format!("SELECT * FROM {}", quote_identifier(view));
        (format!("view {view}"), sql)
    });
    let writes = tables.iter().flat_map(|table| {
        list_writes(connection, table).map(|sql| (format!("a trigger of {table}"), sql))
    });
    let references = find_view_rowid_references(connection)?;
    let mut problems = BTreeSet::from_iter(references.iter().map(|text| format!("\n  {text}")));
    for (object, sql) in reads.chain(writes) {
        let message = execute_for_error_message(session, json!({"type": "describe", "sql": sql}))?;
        if is_missing_rowid_error(&message) {
            problems.insert(format!("\n  {object}: {message}"));
        }
    }
    ensure!(
        problems.is_empty(),
        "the schema uses a rowid that does not exist in the servers' SQLite {}, where views and \
         subqueries have none; drop or redefine what uses it:{}",
        rusqlite::version(),
        String::from_iter(problems)
    );
    Ok(())
}

/// Fails if a table depends on a collation, function, module or tokenizer that a server's session lacks,
/// or if `check_rowid_references` fails.
///
/// The schema is created again in an empty database, because a read-only connection parses neither
/// triggers nor CHECK constraints.
pub fn check_schema(connection: &Connection) -> Result<()> {
    let empty_database = Connection::open_in_memory()?;
    // A foreign key may name a table that does not exist.
    empty_database.pragma_update(None, "foreign_keys", false)?;
    let mut session = Session::new(empty_database, Limits::default(), Box::new(|| None))?;
    // Virtual tables come first, since they create their shadow tables.
    let query_schema = |column| {
        let sql = format!(
            "SELECT {column} FROM sqlite_schema WHERE sql NOT NULL
             ORDER BY type != 'table', type = 'trigger', rootpage, rowid"
        );
        query_texts(connection, &sql, [])
    };
    let names = &BTreeSet::from_iter(query_schema("name")?.iter().map(|name| name.to_lowercase()));
    let (mut problems, mut tables) = (BTreeMap::new(), BTreeSet::new());
    for (table, sql) in std::iter::zip(query_schema("tbl_name")?, query_schema("sql")?) {
        let request = json!({"type": "execute", "stmt": {"sql": sql}});
        let problem = find_missing_extension(&mut session, request, names)?;
        problems.extend(problem.map(|message| (table.clone(), message)));
        let is_written = sql.starts_with("CREATE TABLE") || sql.starts_with("CREATE TRIGGER");
        tables.extend(is_written.then_some(table));
    }
    for table in &tables {
        for sql in list_writes(connection, table) {
            let request = json!({"type": "describe", "sql": sql});
            let problem = find_missing_extension(&mut session, request, names)?;
            problems.extend(problem.map(|message| (table.clone(), message)));
        }
    }
    let problems: Vec<_> = (problems.iter())
        .map(|(table, message)| format!("\n  table {table}: {message}"))
        .collect();
    ensure!(
        problems.is_empty(),
        "the schema needs extensions that servers do not have; in a copy of the file, drop or \
         redefine what uses them:{}",
        problems.concat()
    );
    check_rowid_references(connection, &mut session, &tables)
}

/// Returns whether `table` holds a REAL that earlier versions of SQLite print with fewer digits.
fn has_long_real(connection: &Connection, table: &str) -> Result<bool> {
    let columns = query_texts(connection, "SELECT name FROM pragma_table_info(?)", [table])?;
    let conditions: Vec<_> = (columns.iter().map(|column| quote_identifier(column)))
        .map(|name| format!("typeof({name}) = 'real' AND {name} || '' != format('%!.15g', {name})"))
        .collect();
    let (table, condition) = (quote_identifier(table), conditions.join(" OR "));
    let sql = format!("SELECT 1 FROM {table} WHERE {condition}");
    Ok(!columns.is_empty() && connection.prepare(&sql)?.exists([])?)
}

/// Returns whether every entry of the full-text index of `table` can be read.
fn is_index_readable(connection: &Connection, table: &str, is_fts5: bool) -> Result<bool> {
    let table = quote_identifier(table);
    let module = match is_fts5 {
        true => format!("fts5vocab(main, {table}, row)"),
        false => format!("fts4aux(main, {table})"),
    };
    connection.execute_batch(&format!("CREATE VIRTUAL TABLE temp.terms USING {module}"))?;
    let result = connection.query_row("SELECT count(*) FROM temp.terms", [], |_| Ok(()));
    connection.execute_batch("DROP TABLE temp.terms")?;
    Ok(result.is_ok())
}

/// Returns whether `finding` only says that a readable full-text index differs from its content, in
/// a table where that needs no damage: an application may index any part of external content, and
/// the terms of a REAL depend on the version of SQLite.
fn is_expected_index_difference(connection: &Connection, finding: &str) -> Result<bool> {
    let table = (finding.strip_prefix("fts5: checksum mismatch for table \""))
        .and_then(|rest| rest.strip_suffix('"'))
        .or_else(|| {
            let rest = finding.strip_prefix("malformed inverted index ")?;
            Some(rest.split_once(" table main.")?.1)
        });
    let Some(table) = table else {
        return Ok(false);
    };
    let sql = "SELECT lower(sql) FROM sqlite_schema WHERE type = 'table' AND name = ?";
    let definition = query_texts(connection, sql, [table])?.concat();
    let is_fts5 = finding.starts_with("fts5") || finding.contains(" FTS5 table main.");
    // SQLite compares only an FTS4 index with external content.
    let is_external = finding.contains(" FTS4 table main.") && definition.contains("content=");
    Ok(
        (is_external || has_long_real(connection, &format!("{table}_content"))?)
            && is_index_readable(connection, table, is_fts5)?,
    )
}

/// Returns how to import a database with the stale index that `finding` names.
fn describe_index_remedy(finding: &str) -> &'static str {
    match finding.contains(" sqlite_autoindex_") || finding.contains(" PRIMARY KEY ") {
        true => {
            "it belongs to a constraint, so import a copy in which that version has run `REINDEX`"
        }
        false => "drop the index, import the database, and create the index in the tenant",
    }
}

/// Fails if a B-tree, an index or the freelist is damaged. Leaked pages and violated constraints are accepted,
/// since SQLite reads and writes such a database normally.
pub fn check_pages(connection: &Connection) -> Result<()> {
    // The check computes virtual generated columns.
    register_math_functions(connection)?;
    connection.pragma_update(None, "ignore_check_constraints", true)?;
    // Only the slower check compares indexes with their tables.
    let has_computed_index = connection.prepare(COMPUTED_INDEXES_QUERY)?.exists([])?;
    let pragma = match has_computed_index {
        true => "integrity_check",
        false => "quick_check",
    };
    // Accepted findings must not use up the default limit of 100.
    let sql = format!("PRAGMA {pragma}({})", i32::MAX);
    let (mut statement, mut rows) = (connection.prepare(&sql)?, Vec::new());
    // A damaged page can end the check with an error, after the findings that name it.
    let result = statement.query([]).and_then(|mut cursor| {
        while let Some(row) = cursor.next()? {
            rows.push(String::from_utf8_lossy(row.get_ref(0)?.as_bytes()?).into_owned());
        }
        Ok(())
    });
    let is_accepted = |finding: &&str| {
        ["ok", "*** in database main ***"].contains(finding)
            || finding.ends_with("never used")
            || CONSTRAINT_FINDINGS
                .iter()
                .any(|start| finding.starts_with(start))
    };
    let findings = rows.iter().flat_map(|row| row.lines());
    for finding in findings.filter(|finding| !is_accepted(finding)) {
        ensure!(
            !(has_computed_index
                && STALE_INDEX_FINDINGS
                    .iter()
                    .any(|part| finding.contains(part))),
            "an index differs from its table: {finding}; it is damaged, or the servers' SQLite {} \
             computes its expression or collation differently; {}",
            rusqlite::version(),
            describe_index_remedy(finding)
        );
        ensure!(
            (FULL_TEXT_FINDINGS.iter()).any(|start| finding.starts_with(start)),
            "the database is corrupt: {finding}; `sqlite3 FILE .recover` can salvage its rows"
        );
        ensure!(
            is_expected_index_difference(connection, finding)?,
            "a full-text index is damaged, or differs from its content: {finding}; {REBUILD_ADVICE}"
        );
        tracing::warn!(
            finding,
            "importing a full-text index that covers part of its content, or has a REAL with other digits; {REBUILD_ADVICE}"
        );
    }
    Ok(result?)
}

/// Fails if a row or an index entry exceeds `max_value_size`. A server with that limit could not
/// update it, or read a value of that size. The database must have passed `check_pages`.
pub fn check_row_sizes(connection: &Connection, max_value_size: ByteSize) -> Result<()> {
    let query_pragma =
        |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0).map(u64::from));
    if query_pragma("page_count")? * query_pragma("page_size")? <= max_value_size.as_u64() {
        return Ok(());
    }
    connection.execute_batch("CREATE VIRTUAL TABLE temp.page_statistics USING dbstat(main)")?;
    let sql = "SELECT name || ' has a row of ' || mx_payload || ' bytes'
        FROM temp.page_statistics WHERE mx_payload > ? LIMIT 1";
    let findings = query_texts(connection, sql, [max_value_size.as_u64().cast_signed()])?;
    connection.execute_batch("DROP TABLE temp.page_statistics")?;
    ensure!(
        findings.is_empty(),
        "{}, above --max-value-size of {max_value_size}; raise that for every server and for the import",
        findings.concat()
    );
    Ok(())
}

/// Returns the size of the largest row or index entry that starts in `page`, if that is a B-tree page.
/// Free and overflow pages have no type, so for them the result is arbitrary, and nearly always 0.
pub fn find_max_payload_size(page_number: PageNumber, page: &[u8]) -> u64 {
    let header = &page[if page_number == 1 {
        DATABASE_HEADER_BYTES
    } else {
        0
    }..];
    let (header_length, size_offset) = match header[0] {
        INTERIOR_INDEX_PAGE_TYPE => (12, 4),
        LEAF_INDEX_PAGE_TYPE | LEAF_TABLE_PAGE_TYPE => (8, 0),
        _ => return 0,
    };
    let read_u16 = |bytes: &[u8]| usize::from(u16::from_be_bytes([bytes[0], bytes[1]]));
    let read_payload_size = |cell_pointer| {
        let mut size = 0;
        // The varint of a size below 2 GiB has at most 5 bytes.
        for byte in page
            .iter()
            .skip(read_u16(cell_pointer) + size_offset)
            .take(5)
        {
            size = (size << 7) | u64::from(byte & 0x7f);
            if byte & 0x80 == 0 {
                break;
            }
        }
        size
    };
    let cell_pointers = header[header_length..]
        .chunks(2)
        .take(read_u16(&header[3..]));
    cell_pointers.map(read_payload_size).max().unwrap_or(0)
}

/// Returns the rows that the tenant's copy must index again. Adds to `intact_rows` those that a later
/// check can skip.
pub fn check_database(
    connection: &Connection,
    max_value_size: ByteSize,
    intact_rows: &mut IntactRows,
) -> Result<Vec<StaleRows>> {
    check_schema(connection)?;
    check_pages(connection)?;
    check_row_sizes(connection, max_value_size)?;
    check_column_defaults(connection)?;
    find_stale_rows_with_cache(connection, intact_rows)
}
