//! Tells the indexes of a dump from those of a migration that begins like one.

use std::collections::BTreeSet;

use pagefill_hrana::lexer::{ParsedStatement, split_tokens, starts_with_keywords, unquote_name};

/// The first statements of a dump by `sqlite3` or any release.
const DUMP_HEADER: [&str; 2] = ["PRAGMA foreign_keys=OFF", "BEGIN TRANSACTION"];

#[derive(Default)]
pub struct DumpDetector {
    /// How many statements of [`DUMP_HEADER`] have run.
    header_count: usize,
    /// The lowercase names of the tables that were created since.
    created_tables: BTreeSet<String>,
}

/// Returns the lowercase name that precedes the columns of a `CREATE TABLE` or `CREATE INDEX`.
fn find_table_name(sql: &str) -> String {
    let name = split_tokens(sql).take_while(|token| *token != "(").last();
    unquote_name(name.unwrap_or_default()).to_ascii_lowercase()
}

impl DumpDetector {
    /// Returns whether `statement` creates an index of a dump, which creates its tables and alters none.
    pub fn observe_statement(&mut self, statement: &ParsedStatement<'_>) -> bool {
        let sql = statement.sql;
        match DUMP_HEADER.get(self.header_count) {
            Some(header) if *header == sql => self.header_count += 1,
            None if sql.starts_with("CREATE TABLE ") => {
                _ = self.created_tables.insert(find_table_name(sql))
            }
            None if sql.starts_with("CREATE INDEX ") || sql.starts_with("CREATE UNIQUE INDEX ") => {
                return self.created_tables.contains(&find_table_name(sql));
            }
            None if !statement.kind.is_transaction_control()
                && !starts_with_keywords(sql, &["ALTER"]) => {}
            _ => *self = Self::default(),
        }
        false
    }
}
