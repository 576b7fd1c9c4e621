//! The fence that ends the writes to a source database.
//!
//! One transaction makes the file read-only for SQLite, and adds a marker table. `pagefill cutover`
//! then writes the checksum of all pages to that table. A copy that has the checksum and matches it
//! therefore has every row that the source will ever commit.

use std::path::Path;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use pagefill_format::PageNumber;
use rusqlite::{Connection, OptionalExtension, types::FromSql};

use super::live_database::open_database;
use super::token::CutoverToken;
use super::write_version::{READ_ONLY_WRITE_VERSION, WAL_WRITE_VERSION, commit_transaction};
use crate::checksums::PageChecksums;
use crate::sql::{query_texts, quote_identifier};

/// The name of the marker table, and the prefix of the names of the fence's other objects.
const MARKER_NAME: &str = "_pagefill_cutover";
/// It lists the activations that a store has applied or may still apply, and outlives a repeated cutover.
const ACTIVATIONS_NAME: &str = "_pagefill_cutover_activations";
/// It lists the ids of the cutovers that a follower may act on, each after its registered token,
/// and outlives a repeated cutover.
const CUTOVER_IDS_NAME: &str = "_pagefill_cutover_ids";
/// It exists if a cutover has replaced the fence of an earlier release.
const EARLIER_RELEASE_NAME: &str = "_pagefill_cutover_earlier_release";
/// It has a checksum's length, so that replacing it changes one page.
const NO_CHECKSUM: &str = "----------------";
const LITESTREAM_TABLE_NAME: &str = "_litestream_seq";

pub struct Marker {
    /// `None` in the fence of `2c31e40`, whose triggers stop only some writes. An undo by `0fdca77`
    /// recognizes that fence in the same way, so the column stays.
    timestamp_ms: Option<i64>,
    pub checksum: Option<String>,
    /// `None` in the fence of `2c31e40`, or of `import --cutover`.
    pub cutover_id: Option<u64>,
    /// Also `None` in the fence of `0fdca77`.
    pub token: Option<CutoverToken>,
}

/// What can still create a tenant from a fenced database.
#[derive(PartialEq)]
pub struct PendingImports {
    pub cutover_ids: Vec<u64>,
    /// The ids of the records by which followers have registered their tokens, oldest first.
    pub token_ids: Vec<u64>,
    pub activations: Vec<String>,
    /// Such a fence identifies neither the store nor the tenant of its import.
    pub has_earlier_release_fence: bool,
}

fn get_unix_time_ms() -> u64 {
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
            timestamp_ms: row.get("timestamp_ms").ok(),
            checksum: Some(row.get("checksum")?).filter(|checksum| checksum != NO_CHECKSUM),
            cutover_id: (row.get::<_, i64>("cutover_id").ok()).map(i64::cast_unsigned),
            token: (row.get::<_, String>("token").ok()).and_then(|text| text.parse().ok()),
        })
    })?;
    Ok(Some(marker))
}

fn has_earlier_release_fence(connection: &Connection) -> Result<bool> {
    Ok(
        find_object_type(connection, EARLIER_RELEASE_NAME)?.is_some()
            || read_marker(connection)?.is_some_and(|marker| marker.timestamp_ms.is_none()),
    )
}

/// Returns the one page of each table that can change behind a fence.
pub fn list_changing_pages(connection: &Connection) -> Result<Vec<PageNumber>> {
    let mut statement = connection
        .prepare("SELECT rootpage FROM sqlite_schema WHERE rootpage > 0 AND name IN (?, ?)")?;
    let root_pages = statement.query_map([LITESTREAM_TABLE_NAME, MARKER_NAME], |row| row.get(0))?;
    Ok(root_pages.collect::<Result<_, _>>()?)
}

pub fn compute_checksum(connection: &Connection, checksums: &PageChecksums) -> Result<String> {
    Ok(checksums.combine_checksums(&list_changing_pages(connection)?))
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

/// Drops all of the fence's objects but the tables of `PendingImports`.
fn drop_marker(connection: &Connection) -> Result<()> {
    drop_triggers(connection)?;
    Ok(connection.execute_batch(&format!("DROP TABLE IF EXISTS {MARKER_NAME}"))?)
}

/// Makes the database at `path` refuse writes. It replaces an earlier fence, with no write between.
/// With the `token` of a follower, the fence has a new id, and the trigger that keeps Litestream uploading.
pub fn install_fence(path: &Path, token: Option<CutoverToken>) -> Result<()> {
    commit_transaction(path, READ_ONLY_WRITE_VERSION, |connection| {
        if has_earlier_release_fence(connection)? {
            let sql = format!("CREATE TABLE IF NOT EXISTS {EARLIER_RELEASE_NAME} (unused)");
            connection.execute_batch(&sql)?;
        }
        drop_marker(connection)?;
        // The id of a registered token is negative.
        let cutover_id = token.map(|_| fastrand::i64(0..));
        if let Some((token, cutover_id)) = token.zip(cutover_id) {
            create_trigger(connection)?;
            let sql = format!("CREATE TABLE IF NOT EXISTS {CUTOVER_IDS_NAME} (cutover_id INTEGER)");
            connection.execute_batch(&sql)?;
            let token_id = token.get_record_id().map(u64::cast_signed);
            for id in token_id.into_iter().chain([cutover_id]) {
                connection.execute(&format!("INSERT INTO {CUTOVER_IDS_NAME} VALUES (?)"), [id])?;
            }
        }
        let sql = format!(
            "CREATE TABLE {MARKER_NAME} AS SELECT ? AS checksum, ? AS timestamp_ms, ? AS cutover_id, ? AS token"
        );
        let token = token.map(|token| token.to_string());
        let values = (
            NO_CHECKSUM,
            get_unix_time_ms().cast_signed(),
            cutover_id,
            token,
        );
        Ok(connection.execute(&sql, values).map(drop)?)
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
    Ok(connection.execute_batch(&format!(
        "DROP TABLE IF EXISTS {ACTIVATIONS_NAME}; DROP TABLE IF EXISTS {CUTOVER_IDS_NAME};
         DROP TABLE IF EXISTS {EARLIER_RELEASE_NAME}"
    ))?)
}

/// Fails if the database lists other imports than `cancelled`.
pub fn remove_fence(path: &Path, cancelled: &PendingImports) -> Result<()> {
    commit_transaction(path, WAL_WRITE_VERSION, |connection| {
        ensure!(
            read_pending_imports(connection)? == *cancelled,
            "another cutover or import has changed it; stop that, and repeat this"
        );
        drop_fence_objects(connection)
    })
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

/// Returns the first column of `table`, or nothing if that does not exist.
fn list_values<T: FromSql>(connection: &Connection, table: &str) -> Result<Vec<T>> {
    if find_object_type(connection, table)?.is_none() {
        return Ok(Vec::new());
    }
    let mut statement = connection.prepare(&format!("SELECT * FROM {table}"))?;
    let values = statement.query_map([], |row| row.get(0))?;
    Ok(values.collect::<Result<_, _>>()?)
}

pub fn read_pending_imports(connection: &Connection) -> Result<PendingImports> {
    let ids = list_values(connection, CUTOVER_IDS_NAME)?.into_iter();
    let (mut token_ids, cutover_ids): (Vec<_>, _) =
        (ids.map(i64::cast_unsigned)).partition(|id| CutoverToken::is_record_id(*id));
    // `cutover` of `0059abb1` writes the token only to the marker.
    let last_token = read_marker(connection)?.and_then(|marker| marker.token);
    token_ids.extend(last_token.and_then(CutoverToken::get_record_id));
    token_ids.dedup();
    Ok(PendingImports {
        cutover_ids,
        token_ids,
        activations: list_values(connection, ACTIVATIONS_NAME)?,
        has_earlier_release_fence: has_earlier_release_fence(connection)?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::FullTextPolicy;

    /// The marker that a release has left in a user's file. Never change it.
    const GOLDEN_MARKER: &str = "CREATE TABLE _pagefill_cutover(checksum,timestamp_ms,cutover_id,token);
        INSERT INTO _pagefill_cutover VALUES ('00112233445566ff', 1700000000000, -2, '0123456789abcded7fd7')";

    #[test]
    fn golden_marker_with_a_token_is_read() {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(GOLDEN_MARKER).unwrap();
        let marker = read_marker(&connection).unwrap().unwrap();
        assert_eq!(
            (
                marker.checksum.as_deref(),
                marker.timestamp_ms,
                marker.cutover_id
            ),
            (
                Some("00112233445566ff"),
                Some(1_700_000_000_000),
                Some(u64::MAX - 1)
            )
        );
        let expected = FullTextPolicy {
            rebuilds_stale: true,
            accepts_unverified: false,
        };
        assert_eq!(marker.token.unwrap().get_policy().full_text, expected);
    }
}
