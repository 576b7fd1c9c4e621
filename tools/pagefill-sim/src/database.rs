//! The tenants' schema, and their files as stock SQLite writes and reads them.

use std::path::Path;

use anyhow::{Result, ensure};
use rusqlite::Connection;

use crate::{
    checker::{Contents, WriteId},
    random::choose,
};

const SCHEMA: &str = "
    CREATE TABLE writes(sequence INTEGER PRIMARY KEY, id INTEGER NOT NULL);
    CREATE TABLE items(key INTEGER PRIMARY KEY, writer INTEGER NOT NULL, payload BLOB NOT NULL);
    CREATE INDEX items_by_writer ON items(writer);
    CREATE TABLE padding(key INTEGER PRIMARY KEY, bytes BLOB);";
pub const PUT_ITEM: &str = "INSERT OR REPLACE INTO items VALUES (?, ?, ?)";
/// Exceeds a standby's smallest budget.
const PRELOAD_PADDING: &str = "INSERT INTO padding VALUES (0, zeroblob(9000000))";
/// Exceeds what a log record holds, so the commit is uploaded as a layer.
pub const WRITE_PADDING: &str = "INSERT OR REPLACE INTO padding VALUES (1, zeroblob(4300000))";

/// Returns the incompressible payload that `writer` gives row `key`. Some need overflow pages.
pub fn generate_payload(key: i64, writer: WriteId) -> Vec<u8> {
    let mut generator = fastrand::Rng::with_seed((writer << 32 | key) as u64);
    let max_length = if generator.u8(..16) == 0 { 2000 } else { 150 };
    let mut payload = vec![0; generator.usize(..max_length)];
    generator.fill(&mut payload);
    payload
}

/// Panics unless `payload` is the one that `writer` wrote.
pub fn check_payload(key: i64, writer: WriteId, payload: &[u8]) {
    let is_right = payload == generate_payload(key, writer);
    assert!(is_right, "wrong payload: row {key} of writer {writer}");
}

/// Writes a random database to `path`, with `writer` as the writer of every row.
pub fn generate_database(
    path: &Path,
    writer: WriteId,
    row_count: i64,
    is_large: bool,
) -> Result<Contents> {
    let keys = 0..row_count;
    let page_size = if is_large {
        4096
    } else {
        choose(&[512, 512, 512, 4096])
    };
    let auto_vacuum = choose(&["NONE", "FULL"]);
    let padding = if is_large { PRELOAD_PADDING } else { "" };
    let connection = Connection::open(path)?;
    connection.execute_batch(&format!(
        "PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum};
         PRAGMA journal_mode = OFF; BEGIN; {SCHEMA} {padding}"
    ))?;
    let mut statement = connection.prepare(PUT_ITEM)?;
    for key in keys.clone() {
        statement.execute((key, writer, generate_payload(key, writer)))?;
    }
    connection.execute_batch("COMMIT")?;
    Ok(Contents {
        write_ids: Vec::new(),
        rows: keys.map(|key| (key, writer)).collect(),
    })
}

/// Checks the integrity of the database at `path`, and returns its contents.
pub fn read_database(path: &Path) -> Result<Contents> {
    let connection = Connection::open(path)?;
    let integrity: String = connection.query_row("PRAGMA integrity_check", [], |row| row.get(0))?;
    ensure!(integrity == "ok", "corrupt database: {integrity}");
    let write_ids = connection
        .prepare("SELECT id FROM writes ORDER BY sequence")?
        .query_map([], |row| row.get(0))?
        .collect::<Result<_, _>>()?;
    let rows = connection
        .prepare("SELECT key, writer, payload FROM items")?
        .query_map([], |row| {
            let (key, writer) = (row.get(0)?, row.get(1)?);
            check_payload(key, writer, row.get_ref(2)?.as_blob()?);
            Ok((key, writer))
        })?
        .collect::<Result<_, _>>()?;
    Ok(Contents { write_ids, rows })
}
