//! Refuses rows whose value depends on the version of SQLite that reads them.
//!
//! A row that precedes `ADD COLUMN` does not store the column, so each read evaluates its default.
//! Versions differ in how they parse, convert and print numbers there.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use rusqlite::{Connection, ffi};

use crate::sql::quote_identifier;

/// Every integer of this many digits is exact as a REAL.
const MAX_EXACT_DIGIT_COUNT: u32 = 15;

/// `field_index` is the column's position in a record. `index_xinfo` describes a `WITHOUT ROWID` table.
const DEFAULTS_QUERY: &str = "SELECT tables.name AS table_name, tables.rootpage, columns.name,
        iif(list.strict AND columns.type = 'ANY', '', columns.type) AS type, columns.dflt_value, list.wr,
        iif(list.wr, (SELECT min(seqno) FROM pragma_index_xinfo(tables.name) WHERE cid = columns.cid),
            (SELECT count(*) FROM pragma_table_xinfo(tables.name) WHERE cid < columns.cid AND hidden != 2)
        ) AS field_index
    FROM pragma_table_list AS list CROSS JOIN sqlite_schema AS tables ON tables.name = list.name
        CROSS JOIN pragma_table_xinfo(tables.name) AS columns
    WHERE list.schema = 'main' AND tables.type = 'table' AND tables.rootpage > 0
        AND columns.dflt_value NOT NULL
    ORDER BY field_index DESC";

fn has_text_affinity(declared_type: &str) -> bool {
    let name = declared_type.to_ascii_uppercase();
    !name.contains("INT") && (["CHAR", "CLOB", "TEXT"].iter()).any(|part| name.contains(part))
}

/// Returns whether `text` is a short integer without a plus sign or leading zeros.
fn is_plain_integer(text: &str) -> bool {
    text.parse::<i64>().is_ok_and(|value| {
        value.unsigned_abs() < 10_u64.pow(MAX_EXACT_DIGIT_COUNT) && value.to_string() == text
    })
}

/// Returns the text between the quotes if `sql` is one string literal.
fn strip_quotes(sql: &str) -> Option<&str> {
    ["'", "\""].into_iter().find_map(|quote| {
        let text = sql.strip_prefix(quote)?.strip_suffix(quote)?;
        (!text.replace(&quote.repeat(2), "").contains(quote)).then_some(text)
    })
}

/// Returns whether `default` is in the allowlist of literals that every version reads alike.
fn is_version_independent(declared_type: &str, default: &str) -> bool {
    let is_text_column = has_text_affinity(declared_type);
    if let Some(text) = strip_quotes(default) {
        return is_text_column || is_plain_integer(text) || text.trim().parse::<f64>().is_err();
    }
    match default.to_ascii_uppercase().as_str() {
        "NULL" => true,
        "TRUE" | "FALSE" => !is_text_column,
        literal => {
            is_plain_integer(literal) || literal.strip_prefix('X').and_then(strip_quotes).is_some()
        }
    }
}

/// Returns whether `ADD COLUMN` refuses `default`, such as `CURRENT_TIMESTAMP`, for a table with rows.
fn is_non_constant(default: &str) -> Result<bool> {
    let connection = Connection::open_in_memory()?;
    pagefill_sql::register_stoppable_functions(&connection)?;
    connection.execute("CREATE TABLE sample AS SELECT 1", [])?;
    let sql = format!("ALTER TABLE sample ADD COLUMN added DEFAULT ({default}\n)");
    Ok((connection.execute(&sql, []))
        .is_err_and(|error| error.to_string().ends_with("with non-constant default")))
}

/// While `is_enabled`, `CREATE TABLE` only adds to this connection's schema a table for the B-tree at
/// `root_page`. Otherwise a nonzero `root_page` removes such tables.
fn set_imposter_mode(connection: &Connection, is_enabled: bool, root_page: u32) {
    // SAFETY: only this thread uses the connection, and none of its statements is running. The variadic
    // arguments are those of this operation: a connection, a schema name and two `int`s.
    unsafe {
        ffi::sqlite3_test_control(
            ffi::SQLITE_TESTCTRL_IMPOSTER,
            connection.handle(),
            c"main".as_ptr(),
            i32::from(is_enabled),
            root_page.cast_signed(),
        );
    }
}

struct StoredColumn {
    name: String,
    root_page: u32,
    is_without_rowid: bool,
    field_index: u32,
}

/// Returns whether a record ends before `column`. SQL shows that only through another default, so this
/// reads the B-tree as an imposter table, which changes nothing in the file.
fn has_short_record(connection: &Connection, column: &StoredColumn) -> Result<bool> {
    let sentinel = format!("x'{:032x}'", fastrand::u128(..));
    let fields = String::from_iter((0..column.field_index).map(|index| format!("field{index}, ")));
    let ending = match column.is_without_rowid {
        true => ", PRIMARY KEY (field0)) WITHOUT ROWID",
        false => ")",
    };
    let sql = format!("CREATE TABLE _pagefill_imposter ({fields}value DEFAULT {sentinel}{ending}");
    // The schema cannot be loaded in imposter mode.
    connection
        .prepare("SELECT 1 FROM sqlite_schema")?
        .exists([])?;
    set_imposter_mode(connection, true, column.root_page);
    let result = connection.execute_batch(&sql);
    set_imposter_mode(connection, false, 0);
    let sql = format!("SELECT 1 FROM _pagefill_imposter WHERE value = {sentinel}");
    let result = result.and_then(|()| connection.prepare(&sql)?.exists([]));
    set_imposter_mode(connection, false, column.root_page);
    Ok(result?)
}

/// Fails if a row does not store a column whose default may depend on the version of SQLite. Each
/// table with such a default is scanned once if it passes.
pub fn check_column_defaults(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare(DEFAULTS_QUERY)?;
    let (mut rows, mut tables) = (statement.query([])?, BTreeMap::<_, Vec<_>>::new());
    while let Some(row) = rows.next()? {
        let get_text =
            |name| anyhow::Ok(String::from_utf8_lossy(row.get_ref(name)?.as_bytes()?).into_owned());
        let (default, field_index) = (get_text("dflt_value")?, row.get("field_index")?);
        if field_index > 0
            && !is_version_independent(&get_text("type")?, &default)
            && !is_non_constant(&default)?
        {
            let columns = tables.entry(get_text("table_name")?).or_default();
            columns.push(StoredColumn {
                name: get_text("name")?,
                root_page: row.get("rootpage")?,
                is_without_rowid: row.get("wr")?,
                field_index,
            });
        }
    }
    let mut statements = String::new();
    for (table, columns) in tables {
        let mut assignments = Vec::new();
        // The last column is first, and a record that stores it stores all before it.
        for column in columns {
            if !has_short_record(connection, &column)? {
                break;
            }
            assignments.push(format!("{0} = {0}", quote_identifier(&column.name)));
        }
        if !assignments.is_empty() {
            let table = quote_identifier(&table);
            statements += &format!("\n  UPDATE {table} SET {};", assignments.join(", "));
        }
    }
    ensure!(
        statements.is_empty(),
        "rows precede an `ADD COLUMN` whose default the servers' SQLite {} may read differently; store \
         the values by running this in the application's SQLite, where it fires UPDATE triggers:{statements}",
        rusqlite::version()
    );
    Ok(())
}
