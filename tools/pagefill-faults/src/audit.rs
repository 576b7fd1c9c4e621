//! Checks of a tenant's files, made with stock SQLite.

use std::{
    fs::File,
    io::Read,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use pagefill_testkit::Value;
use rusqlite::{Connection, OpenFlags, Params, types::ValueRef};

use crate::deployment::Deployment;

const FILL_TIMEOUT: Duration = Duration::from_secs(120);

/// The context of an error in the comparison of the owner's file with a restore.
#[derive(Debug)]
pub struct FileMismatch;

impl std::fmt::Display for FileMismatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the owner's file does not equal the restore")
    }
}

/// Opens `path` without locks, journals or any write.
pub fn open_immutable(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    Ok(Connection::open_with_flags(
        format!("file:{}?immutable=1", path.display()),
        flags,
    )?)
}

/// Runs one statement with stock SQLite and returns its rows in the form that a server returns.
pub fn query_rows(
    connection: &Connection,
    sql: &str,
    parameters: impl Params,
) -> rusqlite::Result<Vec<Vec<Value>>> {
    let mut statement = connection.prepare(sql)?;
    let rows = statement.query_map(parameters, |row| {
        let values =
            (0..row.as_ref().column_count()).map(|index| match row.get_ref_unwrap(index) {
                ValueRef::Null => Value::Null,
                ValueRef::Integer(value) => Value::Integer(value),
                ValueRef::Real(value) => Value::Float(value),
                ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into_owned()),
                ValueRef::Blob(bytes) => Value::Blob(bytes.to_vec()),
            });
        Ok(values.collect())
    })?;
    rows.collect()
}

/// Fails unless `PRAGMA integrity_check` accepts the file at `path`.
pub fn check_integrity(path: &Path) -> Result<()> {
    let rows = query_rows(&open_immutable(path)?, "PRAGMA integrity_check", [])?;
    ensure!(
        rows == [["ok".into()]],
        "integrity_check of {} returned {rows:?}",
        path.display()
    );
    Ok(())
}

/// Fails unless both row lists are equal, and names the first difference.
pub fn compare_rows(actual: &[Vec<Value>], expected: &[Vec<Value>]) -> Result<()> {
    let difference = actual
        .iter()
        .zip(expected)
        .find(|(actual, expected)| actual != expected);
    ensure!(
        actual == expected,
        "{} rows, expected {}; first (actual, expected) difference: {:.600}",
        actual.len(),
        expected.len(),
        format!("{difference:?}"),
    );
    Ok(())
}

/// Fails unless the files are equal after `mask_block(offset, block)` is applied to each block of both.
pub fn compare_files(
    actual_path: &Path,
    expected_path: &Path,
    mask_block: impl Fn(u64, &mut [u8]),
) -> Result<()> {
    const BLOCK_SIZE: u64 = 1 << 20;
    let description = format!("{} and {}", actual_path.display(), expected_path.display());
    let files = [File::open(actual_path)?, File::open(expected_path)?];
    let sizes = [files[0].metadata()?.len(), files[1].metadata()?.len()];
    ensure!(sizes[0] == sizes[1], "{description} have sizes {sizes:?}");
    let mut blocks = [Vec::new(), Vec::new()];
    for offset in (0..sizes[0]).step_by(BLOCK_SIZE as usize) {
        for (file, block) in files.iter().zip(&mut blocks) {
            block.clear();
            file.take(BLOCK_SIZE).read_to_end(block)?;
            mask_block(offset, block);
        }
        if blocks[0] != blocks[1] {
            let index = blocks[0]
                .iter()
                .zip(&blocks[1])
                .take_while(|(actual, expected)| actual == expected)
                .count();
            let excerpts = blocks
                .each_ref()
                .map(|block| &block[index..block.len().min(index + 16)]);
            anyhow::bail!(
                "{description} differ at byte {}: {excerpts:02x?}",
                offset + index as u64
            );
        }
    }
    Ok(())
}

/// Completes the fill of a tenant that receives no writes, and requires that the owner's file equals
/// an eager restore, which passes `integrity_check` and `pagefill verify`. Returns the restored file.
pub async fn audit_tenant(deployment: &Deployment, tenant: &str) -> Result<PathBuf> {
    let restored_path =
        deployment.build_path(&format!("{tenant}-restored-{:08x}.db", fastrand::u32(..)));
    let mut status = deployment.complete_fill(tenant, FILL_TIMEOUT).await?;
    deployment
        .location
        .restore_tenant(tenant, &restored_path)
        .await?;
    deployment.location.verify_tenant(tenant).await?;
    let path = restored_path.clone();
    tokio::task::spawn_blocking(move || check_integrity(&path)).await??;
    loop {
        ensure!(
            status.missing_page_count == Some(0),
            "a complete tenant has missing pages: {status:?}"
        );
        let local_path =
            (status.database_path).context("a complete tenant has no database_path")?;
        let paths = [local_path.clone(), restored_path.clone()];
        let comparison =
            tokio::task::spawn_blocking(move || compare_files(&paths[0], &paths[1], |_, _| {}));
        let Err(error) = comparison.await? else {
            return Ok(restored_path);
        };
        // A stall can move the tenant at any time, and its former owner then renames the file.
        if local_path.exists() || deployment.get_status(tenant).await?.epoch == status.epoch {
            return Err(error.context(FileMismatch));
        }
        status = deployment.complete_fill(tenant, FILL_TIMEOUT).await?;
    }
}
