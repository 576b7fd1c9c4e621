//! Keeps opaque idempotency keys in the bucket after compaction has removed their records from the
//! tail, and reads the responses that have left memory.
//!
//! An archive is stored before the manifest whose floor passes its records. So a listing that
//! follows the read of a manifest has every key before that manifest's floor. Archives outlast their
//! tenant until they expire, so that no later tenant of the name runs their keys.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_format::{
    ArchivedKey, KeyArchive, KeyId, KeyQueue, Manifest, OPAQUE_KEY_RETENTION_MS, Position,
    RequestId, Slot, TenantLifecycle, envelope::Envelope,
};
use pagefill_store::Priority;

use crate::{Log, StorageError, TenantBucket, bucket::report_corruption, run_blocking};

const READ_CONCURRENCY: usize = 64;
/// A search for a response reads this many log records at once, and ends after the second number.
const SEARCH_CONCURRENCY: usize = 32;
const MAX_SEARCHED_RECORD_COUNT: usize = 512;

/// An archive is named after its last key.
struct ArchiveName {
    object_key: String,
    position: Position,
    applied_at_ms: u64,
}

impl TenantBucket {
    /// Returns the archives in the order of the log.
    async fn list_key_archives(
        &self,
        priority: Priority,
    ) -> Result<Vec<ArchiveName>, StorageError> {
        let prefix = self.format_key("keys/");
        let parse_name = |object_key: String| {
            let (position, time) = object_key.strip_prefix(&prefix)?.split_once('.')?;
            Some(ArchiveName {
                position: Position::parse(position)?,
                applied_at_ms: time.parse().ok()?,
                object_key,
            })
        };
        let entries = self.store.list(&prefix, priority).await?.into_iter();
        Ok(entries.filter_map(|entry| parse_name(entry.key)).collect())
    }

    fn has_expired(&self, archive: &ArchiveName) -> bool {
        (self.store.get_unix_time_ms()).saturating_sub(archive.applied_at_ms)
            > OPAQUE_KEY_RETENTION_MS
    }

    /// Returns the object keys of the archives that have expired, and whether any other exists.
    pub(crate) async fn list_expired_key_archives(
        &self,
    ) -> Result<(Vec<String>, bool), StorageError> {
        let archives = self.list_key_archives(Priority::Maintenance).await?;
        let (expired, retained): (Vec<_>, Vec<_>) =
            (archives.into_iter()).partition(|archive| self.has_expired(archive));
        let object_keys = expired.into_iter().map(|archive| archive.object_key);
        Ok((object_keys.collect(), !retained.is_empty()))
    }

    /// Removes the responses, which hold rows, from the archives of the tenants that `manifest`
    /// shows to be deleted. Returns whether any such archive exists.
    pub(crate) async fn erase_archived_responses(
        &self,
        manifest: &Manifest,
    ) -> Result<bool, StorageError> {
        let mut archives = self.list_key_archives(Priority::Maintenance).await?;
        archives.retain(|archive| match manifest.lifecycle {
            TenantLifecycle::Deleted => archive.position < manifest.state.position,
            _ => archive.position.epoch < manifest.state.first_epoch,
        });
        let has_archive = !archives.is_empty();
        let erase_responses = |name: ArchiveName| async move {
            let object_key = name.object_key.clone();
            let mut keys = match self.read_key_archive(name).await {
                Err(StorageError::Corrupt { .. }) => {
                    return Ok(self
                        .store
                        .delete(&[object_key], Priority::Maintenance)
                        .await?);
                }
                keys => keys?,
            };
            if keys.iter().all(|key| key.response.is_none()) {
                return Ok(());
            }
            keys.iter_mut().for_each(|key| key.response = None);
            self.write_key_archive(&object_key, keys).await
        };
        (stream::iter(archives).map(Ok))
            .try_for_each_concurrent(READ_CONCURRENCY, erase_responses)
            .await?;
        Ok(has_archive)
    }

    async fn write_key_archive(
        &self,
        object_key: &str,
        keys: Vec<ArchivedKey>,
    ) -> Result<(), StorageError> {
        let bytes = run_blocking(move || KeyArchive::new(&keys).encode()).await;
        Ok(self.store.put(object_key, bytes, Priority::Commit).await?)
    }

    /// An archive that has expired since its listing has no keys.
    async fn read_key_archive(&self, name: ArchiveName) -> Result<Vec<ArchivedKey>, StorageError> {
        let object = self.read_object::<KeyArchive>(&name.object_key, Priority::Commit);
        let Some((archive, _)) = object.await? else {
            return Ok(Vec::new());
        };
        (run_blocking(move || archive.decode_keys()).await)
            .map_err(report_corruption(&name.object_key))
    }
}

impl Log {
    /// Stores the opaque keys of the tail's records before `end`, if there are any.
    pub async fn archive_keys(&self, end: Position) -> Result<(), StorageError> {
        let keys = {
            let head = self.lock_head();
            let mut keys = (head.keys).list_opaque_keys(head.manifest.state.position, end);
            // This archive may arrive after a purge.
            if head.state.is_deleted {
                keys.iter_mut().for_each(|key| key.response = None);
            }
            keys
        };
        let Some(last) = keys.last() else {
            return Ok(());
        };
        let name = format!("keys/{}.{}", last.position, last.applied_at_ms);
        let object_key = self.bucket.format_key(name);
        self.bucket.write_key_archive(&object_key, keys).await
    }

    async fn list_retained_key_archives(&self) -> Result<Vec<ArchiveName>, StorageError> {
        let mut archives = self.bucket.list_key_archives(Priority::Commit).await?;
        archives.retain(|name| !self.bucket.has_expired(name));
        Ok(archives)
    }

    /// Adds the opaque keys of the records that the head has skipped.
    pub async fn load_key_archives(&self) -> Result<(), StorageError> {
        let Some(gap_end) = self.lock_head().keys.get_gap_end() else {
            return Ok(());
        };
        let mut archives = stream::iter(self.list_retained_key_archives().await?)
            .map(|name| self.bucket.read_key_archive(name))
            .buffered(READ_CONCURRENCY);
        let mut queue = KeyQueue::default();
        while let Some(mut keys) = archives.try_next().await? {
            // A successor's archive can have keys that this head has not reached.
            keys.retain(|key| key.position < gap_end);
            queue.add_archive(keys);
        }
        self.lock_head().keys.adopt_archives(gap_end, queue);
        Ok(())
    }

    /// Returns the recorded response of the key `id`, which has left memory. `position` is that of
    /// its log record, if an archive has the key.
    pub async fn read_key_response(
        &self,
        id: KeyId,
        position: Option<Position>,
    ) -> Result<Option<Bytes>, StorageError> {
        match position {
            Some(position) => self.read_archived_response(id.name, position).await,
            None => self.read_logged_response(id.into()).await,
        }
    }

    /// Searches the newest records of the log, as far as they are retained.
    async fn read_logged_response(
        &self,
        request_id: RequestId,
    ) -> Result<Option<Bytes>, StorageError> {
        let positions: Vec<_> = {
            let state = &self.lock_head().state;
            let seals = state
                .history
                .iter()
                .rev()
                .map(|end| end.seal_position.add_slots(1));
            let ends = std::iter::once(state.position).chain(seals);
            let list_positions = |end: Position| {
                let slots = (0..end.slot.get()).rev().map(Slot::new);
                slots.map(move |slot| Position { slot, ..end })
            };
            (ends.take_while(|end| end.epoch >= state.first_epoch))
                .flat_map(list_positions)
                .take(MAX_SEARCHED_RECORD_COUNT)
                .collect()
        };
        let mut records = stream::iter(positions)
            .map(|position| Self::read_record(&self.bucket, position, Priority::Commit))
            .buffered(SEARCH_CONCURRENCY);
        while let Some(Some(record)) = records.try_next().await? {
            let mut records =
                (record.get_commits().iter()).flat_map(|commit| &commit.idempotency_records);
            if let Some(found) = records.find(|record| record.request_id == request_id) {
                return Ok(found.response.clone());
            }
        }
        Ok(None)
    }

    async fn read_archived_response(
        &self,
        name: u64,
        position: Position,
    ) -> Result<Option<Bytes>, StorageError> {
        let archives = self.list_retained_key_archives().await?.into_iter();
        for archive in archives.filter(|archive| archive.position >= position) {
            let mut keys = self.bucket.read_key_archive(archive).await?.into_iter();
            if let Some(key) = keys.find(|key| key.id.name == name) {
                return Ok(key.response);
            }
        }
        Ok(None)
    }
}
