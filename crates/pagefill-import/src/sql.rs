//! Queries and quoting that the checks and the cutover share.

use rusqlite::{Connection, Params, types::ValueRef};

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
