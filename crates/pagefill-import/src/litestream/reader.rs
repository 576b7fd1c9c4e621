//! Applies a replica's files to a mirror.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::TenantName;
use pagefill_storage::{Progress, run_blocking};
use tokio::sync::Mutex;

use super::chain::{Cursor, plan_chain};
use super::replica::{FileEntry, Replica};
use crate::mirror::Mirror;

const DOWNLOAD_CONCURRENCY: usize = 8;
/// Other polls list only the new files of level 0.
const FULL_LISTING_INTERVAL: Duration = Duration::from_secs(30);

pub struct ReplicaReader {
    tenant: TenantName,
    replica: Replica,
    pub mirror: Arc<Mutex<Mirror>>,
    /// What the mirror holds. `None` if that is unknown, or nothing.
    pub cursor: Option<Cursor>,
    /// `None` until a full listing has been applied and checked.
    last_full_listing: Option<Instant>,
}

impl ReplicaReader {
    pub fn new(
        tenant: &TenantName,
        replica: Replica,
        mirror: Mirror,
        cursor: Option<Cursor>,
    ) -> Self {
        Self {
            tenant: tenant.clone(),
            replica,
            mirror: Arc::new(mirror.into()),
            cursor,
            last_full_listing: None,
        }
    }

    /// Returns the last TXID of the replica that has been applied.
    pub fn get_source_txid(&self) -> u64 {
        self.cursor.map_or(0, |cursor| cursor.last.max_txid)
    }

    pub async fn use_mirror<T: Send + 'static>(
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

    /// Brings the mirror to the end of the replica.
    pub async fn read_to_end(&mut self, progress: Progress<'_>) -> Result<Cursor> {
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
        Ok(cursor)
    }
}
