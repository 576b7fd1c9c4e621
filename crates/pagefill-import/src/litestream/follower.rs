//! Uploads the mirror of a replica to a pending tenant.

use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, ensure};
use pagefill_format::TenantName;
use pagefill_storage::{
    BackupReport, IMPORT_RESERVATION_TIMEOUT, IncrementalImport, Progress, StorageError,
};
use pagefill_store::{Store, StoreError};
use serde::{Deserialize, Serialize};

use super::chain::{ChainError, Cursor};
use super::reader::ReplicaReader;
use super::replica::{FileDeleted, Replica};
use crate::activation::Activator;
use crate::check::{CheckOptions, IntegrityCheckFailure};
use crate::cutover::CutoverToken;
use crate::cutover::fence::{compute_checksum, is_fenced, read_marker};
use crate::mirror::Mirror;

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
    location: String,
    options: CheckOptions,
    import: IncrementalImport,
    reader: ReplicaReader,
    /// The cursor at which `is_fenced` was determined.
    checked_cursor: Option<Cursor>,
    /// Whether the mirror matches the source's final checksum, and this import has claimed that cutover.
    is_fenced: bool,
    /// Only a fence with this token counts. `None` if the import takes the replica's state as it is.
    token: Option<CutoverToken>,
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
            location,
            options,
            import,
            reader: ReplicaReader::new(tenant, replica, mirror, cursor),
            checked_cursor: None,
            is_fenced: false,
            token,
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
        self.reader.get_source_txid()
    }

    /// Brings the mirror to the end of the replica, and checks it.
    async fn catch_up(&mut self, progress: Progress<'_>) -> Result<()> {
        let cursor = self.reader.read_to_end(progress).await?;
        if self.checked_cursor != self.reader.cursor {
            let is_new_snapshot =
                (self.checked_cursor).is_none_or(|checked| checked.snapshot != cursor.snapshot);
            // Checking the pages reads all of them, which a cutover cannot wait for.
            if is_new_snapshot {
                self.check_mirror().await?;
            }
            self.is_fenced = self.accept_cutover().await?;
            self.checked_cursor = self.reader.cursor;
        }
        Ok(())
    }

    async fn check_mirror(&self) -> Result<()> {
        let options = self.options;
        let result = self
            .reader
            .use_mirror(move |mirror| mirror.check_contents(None, options));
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
        let marker = self
            .reader
            .use_mirror(|mirror| mirror.query_database(read_marker));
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
        let actual = self.reader.use_mirror(|mirror| {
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
            cursor: self.reader.cursor,
        })?;
        let mut mirror = self.reader.mirror.lock().await;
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
            let mirror = self.reader.mirror.lock().await;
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
        self.reader.use_mirror(prepare).await?;
        let mirror = self.reader.mirror.lock().await;
        let stack = (self
            .import
            .prepare_activation(&mirror.get_changes(), progress))
        .await?;
        Ok(activator.activate_tenant(&self.import, &stack).await?)
    }
}
