//! Applies a replica's files to a mirror, and uploads the mirror to a pending tenant.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::TenantName;
use pagefill_storage::{
    BackupReport, IMPORT_RESERVATION_TIMEOUT, IncrementalImport, Progress, StorageError,
    run_blocking,
};
use pagefill_store::{Store, StoreError};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::chain::{ChainError, Cursor, plan_chain};
use super::fence::{Marker, compute_checksum, get_unix_time_ms, is_fenced, read_marker};
use super::mirror::Mirror;
use super::replica::{FileDeleted, FileEntry, Replica};
use super::source_clock::estimate_source_time;
use crate::import_activation::Activator;
use crate::import_check::{check_pages, check_row_sizes, check_schema};
use crate::import_defaults::check_column_defaults;
use crate::import_full_text::{find_stale_rows, find_stale_rows_with_cache, reindex_stale_rows};

const DOWNLOAD_CONCURRENCY: usize = 8;
/// Other polls list only the new files of level 0.
const FULL_LISTING_INTERVAL: Duration = Duration::from_secs(30);
/// Changes are uploaded once they are this old or this large, which bounds the upload of a cutover.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
const CHECKPOINT_BYTES: u64 = 4 << 20;
/// Keeps the name reserved while the source is idle.
const IDLE_CHECKPOINT_INTERVAL: Duration =
    Duration::from_secs(IMPORT_RESERVATION_TIMEOUT.as_secs() / 2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_INITIAL_ATTEMPT_COUNT: u32 = 4;
/// How far the rounding of a bucket's times can raise `estimate_source_time`.
const MAX_SOURCE_TIME_ERROR: Duration = Duration::from_secs(2);
/// A longer delay for the source's clock gets a warning.
const MAX_UNREPORTED_CLOCK_DELAY: Duration = Duration::from_secs(5);
const STALE_FENCE_MESSAGE: &str = "ignoring a cutover that precedes this import or is of an earlier \
    release, since it may have been undone; run `pagefill cutover` again";

/// Where a later process resumes.
#[derive(Serialize, Deserialize)]
struct SourcePosition {
    /// A cursor is valid only in its own replica, since files do not name their database.
    location: String,
    cursor: Option<Cursor>,
}

pub struct Follower {
    tenant: TenantName,
    replica: Replica,
    location: String,
    max_value_size: ByteSize,
    import: IncrementalImport,
    mirror: Arc<Mutex<Mirror>>,
    /// What the mirror holds. `None` if that is unknown, or nothing.
    cursor: Option<Cursor>,
    /// The cursor at which `is_fenced` was determined.
    checked_cursor: Option<Cursor>,
    /// Whether the mirror matches the source's final checksum, and this import has claimed that cutover.
    is_fenced: bool,
    /// A fence up to this time is ignored. It precedes this process, and an undo with `--force` or for
    /// another store leaves no record in this one. `None` if the import takes the replica's state as it is.
    stale_fence_timestamp_ms: Option<u64>,
    /// How far a past clock error may have raised `stale_fence_timestamp_ms`.
    source_time_disagreement: Duration,
    /// `None` until a full listing has been applied and checked.
    last_full_listing: Option<Instant>,
    last_checkpoint: Instant,
}

/// Returns whether the mirror is intact after `error`, and another attempt can succeed.
fn is_transient(error: &Error) -> bool {
    let store_error = match error.downcast_ref() {
        Some(StorageError::Store(error)) => Some(error),
        _ => error.downcast_ref(),
    };
    error.is::<ChainError>()
        || error.is::<FileDeleted>()
        || matches!(store_error, Some(StoreError::Unavailable { .. }))
}

impl Follower {
    /// Reserves `tenant` or resumes its import, and reads the replica to its end.
    pub async fn start(
        store: &Store,
        tenant: &TenantName,
        replica: Replica,
        awaits_cutover: bool,
        max_value_size: ByteSize,
        progress: Progress<'_>,
    ) -> Result<Self> {
        let (location, start_timestamp_ms) = (replica.format_location()?, get_unix_time_ms());
        let started_at = Instant::now();
        let import = IncrementalImport::start(store, tenant).await?;
        let (mirror, position) = Mirror::download(&import, progress).await?;
        let cursor = position
            .and_then(|bytes| serde_json::from_slice::<SourcePosition>(&bytes).ok())
            .filter(|position| position.location == location)
            .and_then(|position| position.cursor);
        if let Some(Cursor { last, .. }) = cursor {
            tracing::info!(%tenant, txid = last.max_txid, "resuming an import");
        }
        let mut follower = Self {
            tenant: tenant.clone(),
            replica,
            location,
            max_value_size,
            import,
            mirror: Arc::new(mirror.into()),
            cursor,
            checked_cursor: None,
            is_fenced: false,
            stale_fence_timestamp_ms: awaits_cutover.then_some(u64::MAX),
            source_time_disagreement: Duration::ZERO,
            last_full_listing: None,
            last_checkpoint: Instant::now(),
        };
        let mut attempt_count = 1;
        while let Err(error) = follower.catch_up(progress).await {
            if attempt_count == MAX_INITIAL_ATTEMPT_COUNT || !is_transient(&error) {
                return Err(error);
            }
            attempt_count += 1;
            tokio::time::sleep(RETRY_DELAY).await;
        }
        if awaits_cutover {
            // The source's clock may be ahead of this one.
            let marker = follower.use_mirror(|mirror| mirror.query_database(read_marker));
            let timestamp_ms = marker.await?.map_or(0, |marker| marker.timestamp_ms);
            let source_time = estimate_source_time(&follower.replica, started_at).await?;
            follower.stale_fence_timestamp_ms = Some(
                timestamp_ms
                    .max(start_timestamp_ms)
                    .max(source_time.max_time_ms),
            );
            follower.source_time_disagreement = Duration::from_millis(source_time.disagreement_ms);
        }
        Ok(follower)
    }

    /// Returns how long the source's clock may need to pass `stale_fence_timestamp_ms`, after which a
    /// new cutover counts. Lowering that bound in place of this delay could accept an undone cutover.
    fn compute_clock_delay(&self) -> Duration {
        let lead_ms =
            (self.stale_fence_timestamp_ms.unwrap_or(0)).saturating_sub(get_unix_time_ms());
        Duration::from_millis(lead_ms).min(MAX_SOURCE_TIME_ERROR + self.source_time_disagreement)
    }

    /// Returns the last TXID of the replica that has been applied.
    fn get_source_txid(&self) -> u64 {
        self.cursor.map_or(0, |cursor| cursor.last.max_txid)
    }

    async fn use_mirror<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Mirror) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let mut mirror = self.mirror.clone().lock_owned().await;
        run_blocking(move || operation(&mut mirror)).await
    }

    async fn apply_chain(
        &mut self,
        chain: &[FileEntry],
        files: &[FileEntry],
        progress: Progress<'_>,
    ) -> Result<()> {
        let replica = &self.replica.clone();
        let total_bytes = chain.iter().map(|entry| entry.size).sum();
        let mut downloads = stream::iter(chain)
            .map(async |entry| Ok::<_, Error>((entry, replica.open_file(entry, entry.size).await?)))
            .buffered(DOWNLOAD_CONCURRENCY);
        let (mut done_bytes, mut previous) = (0, None);
        while let Some((entry, file)) = downloads.try_next().await? {
            // The files that end just before `entry` are of its lineage.
            let predecessors = files
                .iter()
                .filter(|file| file.max_txid + 1 == entry.min_txid && Some(*file) != previous);
            for predecessor in predecessors {
                let cursor = self
                    .cursor
                    .expect("a chain starts at a cursor or a snapshot");
                cursor.check_predecessor(replica, predecessor).await?;
            }
            let owned_entry = entry.clone();
            let last = (self
                .use_mirror(move |mirror| mirror.apply_file(&owned_entry, file))
                .await)
                .with_context(|| format!("cannot apply {}", entry.name))?;
            let cursor = self.cursor.filter(|_| !last.is_snapshot());
            let snapshot = cursor.map_or(last, |cursor| cursor.snapshot);
            (self.cursor, previous) = (Some(Cursor { snapshot, last }), Some(entry));
            done_bytes += entry.size;
            progress(done_bytes, total_bytes);
        }
        Ok(())
    }

    /// Applies the new files of level 0. Returns false if they do not continue the cursor.
    async fn apply_new_files(&mut self, cursor: Cursor) -> Result<bool> {
        let files = self.replica.list_files(Some(cursor.last.max_txid)).await?;
        let has_cursor = files
            .iter()
            .any(|file| file.max_txid == cursor.last.max_txid);
        match plan_chain(&files, cursor.last.max_txid) {
            Ok(chain) if has_cursor && chain.is_empty() => Ok(true),
            Ok(chain) if has_cursor => {
                // Only the last file counts here: the snapshot says nothing about the new ones.
                let last_file = Cursor {
                    snapshot: cursor.last,
                    ..cursor
                };
                if !last_file.is_in_replica(&self.replica, &files).await? {
                    return Ok(false);
                }
                self.apply_chain(&chain, &[], &|_, _| {}).await?;
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    /// Continues from the cursor if the replica does, or else begins again at its newest snapshot.
    async fn apply_all_files(&mut self, progress: Progress<'_>) -> Result<()> {
        self.last_full_listing = None;
        let files = self.replica.list_files(None).await?;
        let mut continuation = None;
        if let Some(cursor) = self.cursor
            && cursor.is_in_replica(&self.replica, &files).await?
        {
            continuation = plan_chain(&files, cursor.last.max_txid).ok();
        }
        let chain = continuation.map_or_else(|| plan_chain(&files, 0), Ok)?;
        if self.cursor.is_some() && chain.first().is_some_and(|file| file.min_txid == 1) {
            let (tenant, txid) = (&self.tenant, self.get_source_txid());
            tracing::warn!(%tenant, txid, "the replica does not continue the import; reading its snapshot");
        }
        self.apply_chain(&chain, &files, progress).await?;
        // A lineage that began again at TXID 1 may not have reached the end of the earlier one.
        let newest_file = (files.iter().filter(|file| file.level == 0))
            .max_by_key(|file| (file.modified, file.max_txid));
        if let Some((cursor, file)) = self.cursor.zip(newest_file) {
            cursor.check_predecessor(&self.replica, file).await?;
        }
        self.last_full_listing = Some(Instant::now());
        Ok(())
    }

    /// Brings the mirror to the end of the replica, and checks it.
    async fn catch_up(&mut self, progress: Progress<'_>) -> Result<()> {
        let is_listed =
            (self.last_full_listing).is_some_and(|at| at.elapsed() < FULL_LISTING_INTERVAL);
        let is_applied = match self.cursor {
            Some(cursor) if is_listed => self.apply_new_files(cursor).await?,
            _ => false,
        };
        if !is_applied {
            self.apply_all_files(progress).await?;
        }
        let cursor = self.cursor.expect("a chain has been applied");
        cursor.check_consistency()?;
        if self.checked_cursor != self.cursor {
            let is_new_snapshot =
                (self.checked_cursor).is_none_or(|checked| checked.snapshot != cursor.snapshot);
            let (tenant, stale_fence_timestamp_ms) =
                (self.tenant.clone(), self.stale_fence_timestamp_ms);
            let max_value_size = self.max_value_size;
            let check_mirror = move |mirror: &Mirror,
                                     connection: &Connection,
                                     intact_rows: &mut _| {
                // Checking the pages reads all of them, which a cutover cannot wait for.
                if is_new_snapshot {
                    check_schema(connection)?;
                    check_pages(connection).context(
                        "the replica is damaged; if its database is intact, Litestream has lost \
                         commits, and `pagefill import TENANT FILE --cutover` needs no replica",
                    )?;
                    check_row_sizes(connection, max_value_size)?;
                    check_column_defaults(connection)?;
                    // A refusal should precede the fence. The activation finds the rows again.
                    find_stale_rows_with_cache(connection, intact_rows)?;
                }
                let Some(Marker {
                    timestamp_ms,
                    checksum: Some(expected),
                    cutover_id,
                }) = read_marker(connection)?
                else {
                    return Ok(None);
                };
                if stale_fence_timestamp_ms
                    .is_some_and(|stale_ms| timestamp_ms <= stale_ms || cutover_id.is_none())
                {
                    tracing::warn!(%tenant, timestamp_ms, "{STALE_FENCE_MESSAGE}");
                    return Ok(None);
                }
                let actual = compute_checksum(connection, &mirror.checksums)?;
                ensure!(
                    actual == expected,
                    "the replica differs from its database (checksum {actual}, expected {expected}), \
                     so Litestream has lost commits; finish on the database's machine with \
                     `pagefill import TENANT FILE --cutover`, which uploads only the differences"
                );
                Ok(Some(cutover_id))
            };
            let check = move |mirror: &mut Mirror| {
                let mut intact_rows = std::mem::take(&mut mirror.intact_rows);
                let cutover = mirror.query_database(|connection| {
                    check_mirror(mirror, connection, &mut intact_rows)
                })?;
                mirror.intact_rows = intact_rows;
                if is_new_snapshot {
                    mirror.max_unchecked_row_bytes = 0;
                }
                Ok(cutover)
            };
            self.is_fenced = match self.use_mirror(check).await? {
                Some(Some(cutover_id)) => self.claim_cutover(cutover_id).await?,
                // The cutover of an earlier release has no id.
                Some(None) => true,
                None => false,
            };
            self.checked_cursor = self.cursor;
        }
        Ok(())
    }

    /// Returns false if the cutover has been undone, or fails then if this import awaits no other.
    async fn claim_cutover(&self, cutover_id: u64) -> Result<bool> {
        if self.import.claim_cutover(cutover_id).await? {
            return Ok(true);
        }
        ensure!(
            self.stale_fence_timestamp_ms.is_some(),
            "the replica ends in a cutover that has been undone, and lacks the source's later \
             commits; restart Litestream, or import the database file"
        );
        tracing::warn!(tenant = %self.tenant, "ignoring a cutover that has been undone");
        Ok(false)
    }

    /// Uploads the mirror's changes, so that a later process resumes from here.
    pub async fn write_checkpoint(&mut self, progress: Progress<'_>) -> Result<()> {
        let position = serde_json::to_vec(&SourcePosition {
            location: self.location.clone(),
            cursor: self.cursor,
        })?;
        let mut mirror = self.mirror.lock().await;
        (self
            .import
            .write_checkpoint(&mirror.get_changes(), position, progress))
        .await?;
        mirror.changed_pages.clear();
        self.last_checkpoint = Instant::now();
        Ok(())
    }

    async fn poll_replica(&mut self) -> Result<()> {
        self.catch_up(&|_, _| {}).await?;
        let changed_bytes = {
            let mirror = self.mirror.lock().await;
            (mirror.get_changes().page_size).to_byte_count(mirror.changed_pages.len())
        };
        let interval = match changed_bytes {
            0 => IDLE_CHECKPOINT_INTERVAL,
            1..CHECKPOINT_BYTES => CHECKPOINT_INTERVAL,
            _ => Duration::ZERO,
        };
        if !self.is_fenced && self.last_checkpoint.elapsed() >= interval {
            self.write_checkpoint(&|_, _| {}).await?;
            tracing::info!(tenant = %self.tenant, txid = self.get_source_txid(), "wrote a checkpoint");
        }
        Ok(())
    }

    /// Follows the replica until it has the transaction of `pagefill cutover`.
    /// Calls `report_following` with the replica's TXID once a new cutover counts.
    pub async fn wait_for_fence(
        &mut self,
        poll_interval: Duration,
        report_following: impl FnOnce(u64),
    ) -> Result<()> {
        let (started_at, clock_delay) = (Instant::now(), self.compute_clock_delay());
        if clock_delay > MAX_UNREPORTED_CLOCK_DELAY {
            tracing::warn!(
                tenant = %self.tenant,
                "delaying `Following` by {} s, since the times of the replica's files disagree about \
                 the source's clock; `pagefill import TENANT FILE --cutover` needs no delay",
                clock_delay.as_secs()
            );
        }
        let mut report_following = Some(report_following);
        while !self.is_fenced {
            if let Some(report) = report_following.take_if(|_| started_at.elapsed() >= clock_delay)
            {
                report(self.get_source_txid());
            }
            let next_poll = tokio::time::sleep(poll_interval);
            match self.poll_replica().await {
                Ok(()) if self.is_fenced => {}
                Ok(()) => next_poll.await,
                Err(error) if is_transient(&error) => {
                    tracing::warn!(tenant = %self.tenant, %error, "cannot follow the replica; retrying");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Makes the tenant active with the mirror's contents, less the write fence.
    pub async fn activate(
        self,
        activator: &Activator<'_>,
        progress: Progress<'_>,
    ) -> Result<BackupReport> {
        let (has_checksum, max_value_size) = (self.is_fenced, self.max_value_size);
        let prepare = move |mirror: &mut Mirror| {
            if has_checksum {
                return mirror.remove_fence(max_value_size);
            }
            ensure!(
                !mirror.query_database(is_fenced)?,
                "the replica ends in the middle of a cutover; run `pagefill cutover` again"
            );
            let stale_rows = mirror.query_database(find_stale_rows)?;
            if stale_rows.is_empty() {
                return Ok(());
            }
            mirror.change_database(|connection| reindex_stale_rows(connection, stale_rows))
        };
        self.use_mirror(prepare).await?;
        let mirror = self.mirror.lock().await;
        let stack = (self
            .import
            .prepare_activation(&mirror.get_changes(), progress))
        .await?;
        Ok(activator.activate_tenant(&self.import, &stack).await?)
    }
}
