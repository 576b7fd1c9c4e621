//! Facts about a table, for the statements that the server composes.

use rusqlite::Connection;

use crate::lexer::{is_any_keyword, split_tokens};

pub(crate) fn is_autoincrement(table_sql: &str) -> bool {
    split_tokens(table_sql).any(|token| is_any_keyword(token, &["AUTOINCREMENT"]))
}

pub(crate) fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub(crate) struct TableColumns {
    /// The quoted names of the columns that are not generated.
    pub stored_names: Vec<String>,
    /// A name of the rowid that no column has. `None` for a table without rowids.
    pub rowid_name: Option<&'static str>,
    /// Whether a column is an INTEGER PRIMARY KEY, and so an alias of the rowid.
    pub has_rowid_alias: bool,
}

impl TableColumns {
    pub fn read(connection: &Connection, table: &str) -> rusqlite::Result<Self> {
        let sql = "SELECT name, hidden, pk FROM pragma_table_xinfo(?, 'main')";
        let columns: Vec<(String, bool, bool)> = connection
            .prepare(sql)?
            .query_map([table], |row| row.try_into())?
            .collect::<Result<_, _>>()?;
        let sql = "SELECT 1 FROM pragma_index_list(?, 'main') WHERE origin = 'pk'";
        let has_key_index = connection.prepare(sql)?.exists([table])?;
        let sql = "SELECT 1 FROM pragma_table_list(?) WHERE schema = 'main' AND wr";
        let is_without_rowid = connection.prepare(sql)?.exists([table])?;
        let is_unused =
            |alias: &&str| !(columns.iter()).any(|(name, ..)| name.eq_ignore_ascii_case(alias));
        let rowid_name = ["rowid", "_rowid_", "oid"].into_iter().find(is_unused);
        let stored = columns.iter().filter(|(_, is_generated, _)| !is_generated);
        Ok(Self {
            stored_names: stored.map(|(name, ..)| quote_name(name)).collect(),
            rowid_name: rowid_name.filter(|_| !is_without_rowid),
            has_rowid_alias: !has_key_index && columns.iter().any(|(_, _, is_key)| *is_key),
        })
    }

    /// Returns the names by which a row is copied whole: its rowid, unless it has none or a column
    /// is its alias, and then every column that is not generated.
    pub fn into_copied_names(self) -> Vec<String> {
        let rowid_name = self.rowid_name.filter(|_| !self.has_rowid_alias);
        (rowid_name.map(str::to_owned).into_iter())
            .chain(self.stored_names)
            .collect()
    }
}
