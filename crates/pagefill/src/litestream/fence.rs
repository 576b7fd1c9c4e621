//! The fence that ends the writes to a source database.
//!
//! One transaction makes the file read-only for SQLite, and adds a marker table. `pagefill cutover`
//! then writes the checksum of all pages to that table. A copy that has the checksum and matches it
//! therefore has every row that the source will ever commit.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use rusqlite::{Connection, OptionalExtension};

use super::checksums::PageChecksums;
use super::live_database::open_database;
use super::write_version::{READ_ONLY_WRITE_VERSION, WAL_WRITE_VERSION, commit_transaction};
use crate::import_check::{query_texts, quote_identifier};

/// The name of the marker table, and the prefix of the names of the fence's other objects.
const MARKER_NAME: &str = "_pagefill_cutover";
/// It lists the activations that a store may still apply, and outlives a repeated cutover.
const ACTIVATIONS_NAME: &str = "_pagefill_cutover_activations";
/// It has a checksum's length, so that replacing it changes one page.
const NO_CHECKSUM: &str = "----------------";
const LITESTREAM_TABLE_NAME: &str = "_litestream_seq";

pub struct Marker {
    /// By the clock of the source's machine. It is 0 for an earlier release's triggers, which stop only some writes.
    pub timestamp_ms: u64,
    pub checksum: Option<String>,
}

pub fn get_unix_time_ms() -> u64 {
    (SystemTime::UNIX_EPOCH.elapsed()).map_or(0, |duration| duration.as_millis() as u64)
}

/// Returns `table`, `view` or `trigger`.
fn find_object_type(connection: &Connection, name: &str) -> rusqlite::Result<Option<String>> {
    let sql = "SELECT type FROM sqlite_schema WHERE name = ?";
    connection
        .query_row(sql, [name], |row| row.get(0))
        .optional()
}

pub fn is_fenced(connection: &Connection) -> Result<bool> {
    Ok(find_object_type(connection, MARKER_NAME)?.is_some())
}

pub fn is_replicated(connection: &Connection) -> Result<bool> {
    Ok(find_object_type(connection, LITESTREAM_TABLE_NAME)?.is_some())
}

pub fn read_marker(connection: &Connection) -> Result<Option<Marker>> {
    if !is_fenced(connection)? {
        return Ok(None);
    }
    let marker = connection.query_row(&format!("SELECT * FROM {MARKER_NAME}"), [], |row| {
        Ok(Marker {
            timestamp_ms: row.get::<_, i64>("timestamp_ms").unwrap_or(0) as u64,
            checksum: Some(row.get("checksum")?).filter(|checksum| checksum != NO_CHECKSUM),
        })
    })?;
    Ok(Some(marker))
}

/// Leaves out the one page of each table that can change behind a fence.
pub fn compute_checksum(connection: &Connection, checksums: &PageChecksums) -> Result<String> {
    let mut statement = connection
        .prepare("SELECT rootpage FROM sqlite_schema WHERE rootpage > 0 AND name IN (?, ?)")?;
    let root_pages = statement.query_map([LITESTREAM_TABLE_NAME, MARKER_NAME], |row| row.get(0))?;
    Ok(checksums.combine_checksums(&root_pages.collect::<Result<Vec<_>, _>>()?))
}

pub fn write_checksum(path: &Path, checksum: &str) -> Result<()> {
    commit_transaction(path, READ_ONLY_WRITE_VERSION, |connection| {
        let sql = format!("UPDATE {MARKER_NAME} SET checksum = ?");
        Ok(connection.execute(&sql, [checksum]).map(drop)?)
    })
}

fn drop_triggers(connection: &Connection) -> Result<()> {
    let sql = "SELECT name FROM sqlite_schema WHERE type = 'trigger' AND name GLOB ? || '*'";
    for name in query_texts(connection, sql, [MARKER_NAME])? {
        connection.execute_batch(&format!("DROP TRIGGER {}", quote_identifier(&name)))?;
    }
    Ok(())
}

/// Makes an `INSERT` into Litestream's table fail with "database is locked" when it is compiled,
/// which precedes `SQLITE_READONLY`. Reads must succeed, since Litestream takes its read lock by one.
/// A missing column of an `INSERT`, unlike a missing table, does not fail an `ALTER TABLE`.
fn create_trigger(connection: &Connection) -> Result<()> {
    Ok(connection.execute_batch(&format!(
        "CREATE TRIGGER {MARKER_NAME}_checkpoint BEFORE INSERT ON {LITESTREAM_TABLE_NAME} BEGIN
         INSERT INTO {LITESTREAM_TABLE_NAME} (\"database is locked by pagefill cutover\") VALUES (0); END"
    ))?)
}

/// Commits the fence's trigger anew, and leaves the database writable.
pub fn install_trigger(path: &Path) -> Result<()> {
    commit_transaction(path, WAL_WRITE_VERSION, |connection| {
        ensure!(!is_fenced(connection)?, "another cutover has fenced it");
        drop_triggers(connection)?;
        create_trigger(connection)
    })
}

/// Reverses `install_trigger`, unless the database is fenced.
pub fn remove_trigger(path: &Path) -> Result<()> {
    let connection = open_database(path)?;
    if !is_fenced(&connection)? {
        drop_triggers(&connection)?;
    }
    Ok(())
}

/// Drops all of the fence's objects but the list of activations.
fn drop_marker(connection: &Connection) -> Result<()> {
    drop_triggers(connection)?;
    Ok(connection.execute_batch(&format!("DROP TABLE IF EXISTS {MARKER_NAME}"))?)
}

/// Makes the database at `path` refuse writes. It replaces an earlier fence, with no write between.
/// If `is_awaited_by_replica`, the fence has the trigger that keeps Litestream uploading.
pub fn install_fence(path: &Path, is_awaited_by_replica: bool) -> Result<()> {
    commit_transaction(path, READ_ONLY_WRITE_VERSION, |connection| {
        drop_marker(connection)?;
        if is_awaited_by_replica {
            create_trigger(connection)?;
        }
        Ok(connection.execute_batch(&format!(
            "CREATE TABLE {MARKER_NAME} AS SELECT '{NO_CHECKSUM}' AS checksum, {} AS timestamp_ms",
            get_unix_time_ms()
        ))?)
    })?;
    ensure!(
        open_database(path)?.is_readonly(rusqlite::MAIN_DB)?,
        "it still accepts writes after the cutover's transaction"
    );
    Ok(())
}

/// `connection` must be able to write, and be in a transaction.
pub fn drop_fence_objects(connection: &Connection) -> Result<()> {
    drop_marker(connection)?;
    Ok(connection.execute_batch(&format!("DROP TABLE IF EXISTS {ACTIVATIONS_NAME}"))?)
}

pub fn remove_fence(path: &Path) -> Result<()> {
    commit_transaction(path, WAL_WRITE_VERSION, drop_fence_objects)
}

/// Records in the fenced database that a store may apply `activation`.
pub fn add_activation(path: &Path, activation: &str) -> Result<()> {
    commit_transaction(path, READ_ONLY_WRITE_VERSION, |connection| {
        ensure!(is_fenced(connection)?, "the cutover has been undone");
        let sql = format!("CREATE TABLE IF NOT EXISTS {ACTIVATIONS_NAME} (activation TEXT)");
        connection.execute_batch(&sql)?;
        let sql = format!("INSERT INTO {ACTIVATIONS_NAME} VALUES (?)");
        Ok(connection.execute(&sql, [activation]).map(drop)?)
    })
}

pub fn remove_activation(path: &Path, activation: &str) -> Result<()> {
    commit_transaction(path, READ_ONLY_WRITE_VERSION, |connection| {
        let sql = format!("DELETE FROM {ACTIVATIONS_NAME} WHERE activation = ?");
        Ok(connection.execute(&sql, [activation]).map(drop)?)
    })
}

pub fn list_activations(connection: &Connection) -> Result<Vec<String>> {
    let sql = format!("SELECT activation FROM {ACTIVATIONS_NAME}");
    Ok(match find_object_type(connection, ACTIVATIONS_NAME)? {
        Some(_) => query_texts(connection, &sql, [])?,
        None => Vec::new(),
    })
}
