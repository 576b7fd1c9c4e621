//! Applies a replica's files to a mirror, and uploads the mirror to a pending tenant.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::TenantName;
use pagefill_storage::{
    BackupReport, IMPORT_RESERVATION_TIMEOUT, IncrementalImport, Progress, StorageError,
    run_blocking,
};
use pagefill_store::{Store, StoreError};
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use super::chain::{ChainError, Cursor, plan_chain};
use super::replica::{FileDeleted, FileEntry, Replica};
use crate::activation::Activator;
use crate::check::{CheckOptions, IntegrityCheckFailure};
use crate::cutover::CutoverToken;
use crate::cutover::fence::{compute_checksum, is_fenced, read_marker};
use crate::mirror::Mirror;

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
    options: CheckOptions,
    import: IncrementalImport,
    mirror: Arc<Mutex<Mirror>>,
    /// What the mirror holds. `None` if that is unknown, or nothing.
    cursor: Option<Cursor>,
    /// The cursor at which `is_fenced` was determined.
    checked_cursor: Option<Cursor>,
    /// Whether the mirror matches the source's final checksum, and this import has claimed that cutover.
    is_fenced: bool,
    /// Only a fence with this token counts. `None` if the import takes the replica's state as it is.
    token: Option<CutoverToken>,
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
        token: Option<CutoverToken>,
        options: CheckOptions,
        progress: Progress<'_>,
    ) -> Result<Self> {
        let location = replica.format_location()?;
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
            options,
            import,
            mirror: Arc::new(mirror.into()),
            cursor,
            checked_cursor: None,
            is_fenced: false,
            token,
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
        Ok(follower)
    }

    /// Returns the last TXID of the replica that has been applied.
    pub fn get_source_txid(&self) -> u64 {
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
            // Checking the pages reads all of them, which a cutover cannot wait for.
            if is_new_snapshot {
                self.check_mirror().await?;
            }
            self.is_fenced = self.accept_cutover().await?;
            self.checked_cursor = self.cursor;
        }
        Ok(())
    }

    async fn check_mirror(&self) -> Result<()> {
        let options = self.options;
        let result = self.use_mirror(move |mirror| mirror.check_contents(None, options));
        result
            .await
            .map_err(|error| {
                match error.is::<IntegrityCheckFailure>() {
            true => error.context(
                "the replica is damaged; if its database is intact, Litestream has lost commits, \
                 and `pagefill import TENANT FILE --cutover` needs no replica",
            ),
            false => error,
        }
            })
    }

    /// Returns whether the mirror ends in a cutover that counts, and claims that. Fails if the mirror
    /// differs from the source's final checksum.
    async fn accept_cutover(&self) -> Result<bool> {
        let marker = self.use_mirror(|mirror| mirror.query_database(read_marker));
        let Some(marker) = marker.await? else {
            return Ok(false);
        };
        let Some(expected) = marker.checksum else {
            return Ok(false);
        };
        if let Some(token) = self.token.filter(|token| marker.token != Some(*token)) {
            tracing::warn!(
                tenant = %self.tenant,
                "ignoring a cutover without this import's token, since it may have been undone; if \
                 the source still refuses writes, finish with `pagefill cutover --token {token} FILE`"
            );
            return Ok(false);
        }
        let actual = self.use_mirror(|mirror| {
            mirror.query_database(|connection| compute_checksum(connection, &mirror.checksums))
        });
        let actual = actual.await?;
        ensure!(
            actual == expected,
            "the replica differs from its database (checksum {actual}, expected {expected}), so \
             Litestream has lost commits; finish on the database's machine with \
             `pagefill import TENANT FILE --cutover`, which uploads only the differences"
        );
        match marker.cutover_id {
            Some(cutover_id) => self.claim_cutover(cutover_id).await,
            None => Ok(true),
        }
    }

    /// Returns false if the cutover has been undone, or fails then if this import awaits no other.
    async fn claim_cutover(&self, cutover_id: u64) -> Result<bool> {
        if self.import.claim_cutover(cutover_id).await? {
            return Ok(true);
        }
        ensure!(
            self.token.is_some(),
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
    pub async fn wait_for_fence(&mut self, poll_interval: Duration) -> Result<()> {
        while !self.is_fenced {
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
        let (has_checksum, options) = (self.is_fenced, self.options);
        let prepare = move |mirror: &mut Mirror| {
            if has_checksum {
                return mirror.remove_fence(options).context(
                    "the source refuses writes until `pagefill import TENANT FILE --cutover` or \
                     `pagefill cutover --undo` succeeds",
                );
            }
            ensure!(
                !mirror.query_database(is_fenced)?,
                "the replica ends in the middle of a cutover; finish with `pagefill import TENANT FILE --cutover`"
            );
            mirror.rebuild_checked_indexes()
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
