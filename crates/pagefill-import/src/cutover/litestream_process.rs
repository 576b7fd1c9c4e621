//! Keeps the Litestream process of a source database uploading through a cutover.
//!
//! Litestream 0.5.10 writes to the database in each checkpoint, and uploads nothing while that fails,
//! unless the checkpoint is passive and the error says "database is locked". The fence's trigger fails
//! with those words. But `SQLITE_READONLY` precedes the reload of a cached schema, so Litestream must
//! have met it before the fence.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW, UTIME_OMIT};

use super::fence;
use super::live_database::{begin_read_transaction, read_wal_position};
use super::write_version::is_write_locked;
use crate::litestream::replica::Replica;

/// The limit of Linux.
const MAX_SYMLINK_DEPTH: usize = 40;
const DEFAULT_SYNC_INTERVAL: Duration = Duration::from_secs(1);
const SYNC_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A sync reads the WAL again just before its checkpoint, so only the third read proves that a
/// checkpoint has ended.
const PREPARATION_SYNC_COUNT: usize = 3;
/// A blocking checkpoint follows the read at once, and holds the write lock for 1 s by default.
const CHECKPOINT_START_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_BLOCKING_CHECKPOINT_DURATION: Duration = Duration::from_millis(200);

/// Litestream's files are beside the path in its configuration: `path`, or a target of that symlink.
fn find_local_directory(path: &Path) -> Option<PathBuf> {
    let follow_link = |path: &PathBuf| Some(path.parent()?.join(path.read_link().ok()?));
    let format_directory = |path: PathBuf| {
        let name = path.file_name().unwrap_or_default().display();
        path.with_file_name(format!(".{name}-litestream"))
    };
    std::iter::successors(Some(path.to_owned()), follow_link)
        .take(MAX_SYMLINK_DEPTH + 1)
        .map(format_directory)
        .find(|directory| Replica::is_replica_directory(directory))
}

/// Returns whether Litestream's files in `directory` reach the current end of the WAL of `path`
/// within `SYNC_TIMEOUT`. The caller's read transaction must keep the WAL from being reset.
async fn wait_for_sync(path: &Path, directory: PathBuf) -> Result<bool> {
    let (local_files, deadline) = (Replica::Directory(directory), Instant::now() + SYNC_TIMEOUT);
    let (wal_salts, wal_end_offset) = read_wal_position(path)?;
    loop {
        let files = local_files.list_files(Some(0)).await?;
        // Litestream may delete the listed file meanwhile.
        if let Some(file) = files.iter().max_by_key(|file| file.max_txid)
            && let Ok(header) = local_files.read_header(file).await
            && header.wal_salts == wal_salts
            && header.wal_end_offset >= wal_end_offset
        {
            return Ok(true);
        }
        if Instant::now() >= deadline {
            return Ok(false);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Sets the modification time to `tv_nsec` after 1970, or to `UTIME_NOW`. It opens no descriptor,
/// whose closing would release SQLite's locks.
fn set_modification_time(path: &Path, tv_nsec: rustix::fs::Nsecs) {
    let timestamps = Timestamps {
        last_access: Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_OMIT,
        },
        last_modification: Timespec { tv_sec: 0, tv_nsec },
    };
    // Only the owner may. Litestream then meets the trigger only if a checkpoint is due anyway.
    if let Err(error) = rustix::fs::utimensat(CWD, path, &timestamps, AtFlags::empty()) {
        tracing::debug!(path = %path.display(), %error, "cannot set the modification time");
    }
}

/// Installs the fence's trigger while the application still writes, and makes Litestream attempt
/// a checkpoint. `cancel_preparation` must follow, unless the fence does.
pub async fn prepare_litestream(path: &Path) -> Result<()> {
    // It also keeps that checkpoint from resetting the WAL over a commit that Litestream has not read.
    let reader = begin_read_transaction(path)?;
    if fence::is_fenced(&reader)? {
        return Ok(());
    }
    for _ in 0..PREPARATION_SYNC_COUNT {
        // Litestream attempts a checkpoint if the file is older than its `checkpoint-interval`.
        set_modification_time(path, 0);
        fence::install_trigger(path)?;
        let Some(directory) = find_local_directory(path) else {
            tokio::time::sleep(DEFAULT_SYNC_INTERVAL).await;
            continue;
        };
        ensure!(
            wait_for_sync(path, directory).await?,
            "Litestream has not read it in {SYNC_TIMEOUT:?}, so it still accepts writes; restart \
             Litestream, or run `pagefill import TENANT FILE --cutover`, which needs no replica"
        );
    }
    set_modification_time(path, UTIME_NOW);
    Ok(())
}

/// Reverses `prepare_litestream`, unless the database is fenced.
pub fn cancel_preparation(path: &Path) -> Result<()> {
    set_modification_time(path, UTIME_NOW);
    fence::remove_trigger(path)
}

/// Behind a fence, only a checkpoint that waits for readers holds the write lock for long.
async fn detect_blocking_checkpoint(path: &Path) -> Result<bool> {
    let start = Instant::now();
    let mut locked_since = None;
    loop {
        if is_write_locked(path)? {
            let duration = locked_since.get_or_insert_with(Instant::now).elapsed();
            if duration >= MIN_BLOCKING_CHECKPOINT_DURATION {
                return Ok(true);
            }
        } else if start.elapsed() >= CHECKPOINT_START_TIMEOUT {
            return Ok(false);
        } else {
            locked_since = None;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns once Litestream has read the cutover, and fails if it will not upload it. Until then the
/// caller's read transaction must keep a checkpoint from resetting the WAL, after which Litestream
/// could miss the cutover.
pub async fn wait_for_litestream(path: &Path) -> Result<()> {
    let name = path.display();
    let Some(directory) = find_local_directory(path) else {
        tracing::warn!(path = %name, "Litestream has no files beside the database, so it is unknown whether it reads the cutover");
        return Ok(());
    };
    ensure!(
        wait_for_sync(path, directory).await?,
        "{name} refuses writes, but Litestream has not read the cutover in {SYNC_TIMEOUT:?}, so \
         `import --follow` may never finish; run `pagefill import TENANT FILE --cutover`, which \
         needs no replica, or stop the import and run `pagefill cutover --undo`"
    );
    ensure!(
        !detect_blocking_checkpoint(path).await?,
        "{name} refuses writes, but a blocking checkpoint runs on it, as when its WAL exceeds \
         Litestream's `truncate-page-n`, and Litestream 0.5.10 then uploads only when it stops; \
         unless `import --follow` has finished, stop Litestream with SIGTERM, or run \
         `pagefill import TENANT FILE --cutover`, which needs no replica"
    );
    Ok(())
}
