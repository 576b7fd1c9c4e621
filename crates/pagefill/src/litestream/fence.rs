//! `pagefill cutover`: ends the writes to a source database, and records its final checksum in it.
//!
//! One transaction adds triggers that refuse every later INSERT, UPDATE and DELETE, and a marker
//! table. A second writes the checksum of all pages to that table. A copy that has the checksum and
//! matches it therefore has every row that the source will ever commit.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rusqlite::{Connection, TransactionBehavior};

use super::checksums::PageChecksums;
use super::live_database::{LiveDatabase, open_database};
use crate::import_check::{query_texts, quote_identifier};
use crate::output::print_line;

/// The name of the table, and the prefix of the triggers' names.
const MARKER_NAME: &str = "_pagefill_cutover";
/// It has a checksum's length, so that replacing it changes one page.
const NO_CHECKSUM: &str = "----------------";

fn list_fence_objects(connection: &Connection, kind: &str) -> rusqlite::Result<Vec<String>> {
    let sql = "SELECT name FROM sqlite_schema WHERE type = ?1 AND name GLOB ?2 || '*'";
    query_texts(connection, sql, [kind, MARKER_NAME])
}

pub fn is_fenced(connection: &Connection) -> Result<bool> {
    Ok(!list_fence_objects(connection, "table")?.is_empty())
}

/// Returns the checksum that `pagefill cutover` has recorded, if it has.
pub fn read_checksum(connection: &Connection) -> Result<Option<String>> {
    if !is_fenced(connection)? {
        return Ok(None);
    }
    let sql = format!("SELECT checksum FROM {MARKER_NAME} WHERE checksum != ?");
    Ok(query_texts(connection, &sql, [NO_CHECKSUM])?.pop())
}

/// Leaves out the one page of each table that can change behind the fence.
pub fn compute_checksum(connection: &Connection, checksums: &PageChecksums) -> Result<String> {
    let mut statement = connection.prepare(
        "SELECT rootpage FROM sqlite_schema WHERE rootpage > 0 AND name IN ('_litestream_seq', ?)",
    )?;
    let root_pages = statement.query_map([MARKER_NAME], |row| row.get(0))?;
    Ok(checksums.combine_checksums(&root_pages.collect::<Result<Vec<_>, _>>()?))
}

fn cut_over(path: &Path) -> Result<()> {
    let mut checksums = PageChecksums::default();
    let mut database = LiveDatabase::read_file(path, &mut checksums)?;
    install_fence(&mut database.writer)?;
    database.read_wal(&mut checksums)?;
    let checksum = compute_checksum(&database.writer, &checksums)?;
    let sql = format!("UPDATE {MARKER_NAME} SET checksum = ?");
    Ok(database.writer.execute(&sql, [checksum]).map(drop)?)
}

pub fn install_fence(connection: &mut Connection) -> Result<()> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    if is_fenced(&transaction)? {
        return Ok(());
    }
    // A virtual table has no root page and no triggers; those of its shadow tables stop its writes.
    let sql = "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0
               AND name NOT GLOB 'sqlite_*' AND name NOT GLOB '_litestream_*'";
    for (index, table) in query_texts(&transaction, sql, [])?.iter().enumerate() {
        let table = quote_identifier(table);
        for operation in ["insert", "update", "delete"] {
            transaction.execute_batch(&format!(
                "CREATE TRIGGER {MARKER_NAME}_{index}_{operation} BEFORE {operation} ON {table}
                 BEGIN SELECT RAISE(ABORT, 'this database has moved to pagefill'); END"
            ))?;
        }
    }
    transaction.execute_batch(&format!(
        "CREATE TABLE {MARKER_NAME} AS SELECT '{NO_CHECKSUM}' AS checksum"
    ))?;
    Ok(transaction.commit()?)
}

pub fn remove_fence(connection: &mut Connection) -> Result<()> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    for kind in ["trigger", "table"] {
        for name in list_fence_objects(&transaction, kind)? {
            transaction.execute_batch(&format!("DROP {kind} {}", quote_identifier(&name)))?;
        }
    }
    Ok(transaction.commit()?)
}

#[derive(Args)]
pub struct CutoverArgs {
    /// The application's SQLite databases, which Litestream replicates
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,

    /// Accept writes again. They do not reach a tenant whose import has finished
    #[arg(long)]
    undo: bool,
}

impl CutoverArgs {
    fn check_source(&self, path: &Path) -> Result<()> {
        let sql = "SELECT name FROM sqlite_schema WHERE name = '_litestream_seq'";
        ensure!(
            !query_texts(&open_database(path)?, sql, [])?.is_empty() || self.undo,
            "Litestream has never replicated it; `pagefill import --cutover` needs no replica"
        );
        Ok(())
    }

    pub fn run(self) -> Result<()> {
        // A wrong argument changes no database.
        for path in &self.files {
            (self.check_source(path)).with_context(|| format!("cannot use {}", path.display()))?;
        }
        for path in &self.files {
            let (result, outcome) = match self.undo {
                true => (remove_fence(&mut open_database(path)?), "accepts writes"),
                false => (cut_over(path), "refuses writes"),
            };
            result.with_context(|| format!("cannot change {}", path.display()))?;
            print_line(format_args!("{} {outcome} now.", path.display()))?;
        }
        Ok(())
    }
}
