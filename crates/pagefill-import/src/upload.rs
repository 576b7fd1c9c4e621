//! Checks a database that a server has received as one file.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use pagefill_format::btree::{DATABASE_HEADER_BYTES, DatabaseHeader};
use pagefill_scratch::{VerifiedFile, run_upload_check};
use pagefill_sql::{StopCondition, is_thread_stopped, run_until_stopped};
use pagefill_sqlite::{FileError, TemporaryDatabase};

use crate::check::{CheckOptions, check_database, rebuild_full_text_indexes};
use crate::checksums::update_page_checksums;
use crate::stable_image::check_not_fenced;

/// Virtual machine instructions between two calls of `should_stop`.
const PROGRESS_INTERVAL: i32 = 10_000;

pub enum UploadError {
    /// The server's temporary file has failed.
    File(anyhow::Error),
    /// The files of the checks will fit the limit on temporary files once other files are closed.
    SpaceBusy(std::io::Error),
    /// The files of a repair exceed the limit on temporary files.
    TooLarge(anyhow::Error),
    Refused(anyhow::Error),
    /// `should_stop` holds.
    Stopped,
}

/// SQLite would read a missing part of the last page as zeros, and an empty file as an empty database.
fn check_length(file: &VerifiedFile) -> anyhow::Result<()> {
    let mut header = [0; DATABASE_HEADER_BYTES];
    let header_length = file.read_at(&mut header, 0)?;
    let header = DatabaseHeader::parse(&header[..header_length])
        .context("the body is not a SQLite database")?;
    let (page_size, actual_length) = (header.page_size, file.get_length());
    let expected_length = header.page_count.map_or(
        actual_length.next_multiple_of(page_size.get() as u64),
        |page_count| page_size.to_byte_count(page_count),
    );
    ensure!(
        actual_length >= expected_length,
        "the database is truncated: expected {expected_length} bytes, actual {actual_length}"
    );
    Ok(())
}

/// Runs an import's checks on `file`, and rebuilds its stale full-text indexes if `options` say so.
/// It fails once `should_stop` returns true.
pub fn check_upload(
    file: Arc<VerifiedFile>,
    options: CheckOptions,
    should_stop: StopCondition,
) -> Result<(), UploadError> {
    let check = || {
        check_length(&file)?;
        let is_changed =
            TemporaryDatabase::new(file.clone())?.use_connection(|mut connection| {
                connection.progress_handler(PROGRESS_INTERVAL, Some(is_thread_stopped))?;
                check_not_fenced(&connection)?;
                let stale_indexes = check_database(&connection, options)?;
                rebuild_full_text_indexes(&connection, &stale_indexes)?;
                connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
                anyhow::Ok(!stale_indexes.is_empty())
            })?;
        match is_changed {
            true => update_page_checksums(&file),
            false => Ok(()),
        }
    };
    let result = run_upload_check(file.get_length(), || {
        run_until_stopped(should_stop.clone(), check)
    });
    // Some checks take an error of SQLite's for a property of the schema, so even a success is void.
    if should_stop() {
        return Err(UploadError::Stopped);
    }
    let result = result.map_err(UploadError::SpaceBusy)?;
    let result = result.unwrap_or_else(|| Err(anyhow!("the checks have run out of memory")));
    result.map_err(|error| match error.downcast_ref() {
        Some(FileError::TemporaryLimit(_)) => UploadError::TooLarge(error),
        Some(_) => UploadError::File(error),
        None if error.is::<std::io::Error>() => UploadError::File(error),
        None => UploadError::Refused(error),
    })
}
