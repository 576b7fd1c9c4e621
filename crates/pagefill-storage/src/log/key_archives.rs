//! Keeps opaque idempotency keys in the bucket after compaction has removed their records from the
//! tail, and reads the responses that have left memory.
//!
//! An archive is stored before the manifest whose floor passes its records. So a listing that
//! follows the read of a manifest has every key before that manifest's floor. Archives outlast their
//! tenant until they expire, so that no later tenant of the name runs their keys.
//!
//! An archive with large responses has an index: a copy without them, from which an owner learns its keys.

use std::collections::HashMap;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use pagefill_format::{
    ArchivedKey, KeyArchive, KeyQueue, Manifest, OPAQUE_KEY_RETENTION_MS, Position, RequestKey,
    TenantLifecycle, envelope::Envelope,
};
use pagefill_store::{ListEntry, Priority};

use crate::{Log, StorageError, TenantBucket, bucket::report_corruption, run_blocking};

const MAX_READ_CONCURRENCY: u64 = 64;
/// The archives that are read at once have about this size together.
const MAX_READ_BYTES: u64 = 32 << 20;
/// An archive ends with the log record at which its responses reach this size.
const MAX_ARCHIVE_RESPONSE_BYTES: u64 = 16 << 20;
/// Smaller responses cost less to read than an index costs to store.
const MIN_INDEXED_RESPONSE_BYTES: u64 = 256 << 10;
const INDEX_SUFFIX: &str = ".index";

/// An archive is named after its last key.
struct ArchiveName {
    object_key: String,
    position: Position,
    applied_at_ms: u64,
    byte_count: u64,
    is_index: bool,
}

fn choose_read_concurrency(archives: &[ArchiveName]) -> usize {
    let max_bytes = (archives.iter().map(|archive| archive.byte_count)).fold(1, u64::max);
    (MAX_READ_BYTES / max_bytes).clamp(1, MAX_READ_CONCURRENCY) as usize
}

fn count_response_bytes(keys: &[ArchivedKey]) -> u64 {
    keys.iter().map(ArchivedKey::count_response_bytes).sum()
}

/// Divides `keys` into archives, between log records.
fn split_keys(keys: &[ArchivedKey]) -> Vec<Vec<ArchivedKey>> {
    let (mut archives, mut byte_count) = (Vec::new(), MAX_ARCHIVE_RESPONSE_BYTES);
    for record_keys in keys.chunk_by(|key, next| key.position == next.position) {
        if byte_count >= MAX_ARCHIVE_RESPONSE_BYTES {
            archives.push(Vec::new());
            byte_count = 0;
        }
        let archive = archives.last_mut().expect("the first record begins one");
        archive.extend_from_slice(record_keys);
        byte_count += count_response_bytes(record_keys);
    }
    archives
}

fn remove_response(key: ArchivedKey) -> ArchivedKey {
    let response = None;
    ArchivedKey { response, ..key }
}

impl TenantBucket {
    /// Returns the archives in the order of the log, each before its index.
    async fn list_key_archives(
        &self,
        priority: Priority,
    ) -> Result<Vec<ArchiveName>, StorageError> {
        let prefix = self.format_key("keys/");
        let parse_name = |entry: ListEntry| {
            let (position, time) = entry.key.strip_prefix(&prefix)?.split_once('.')?;
            let index_time = time.strip_suffix(INDEX_SUFFIX);
            Some(ArchiveName {
                position: Position::parse(position)?,
                applied_at_ms: index_time.unwrap_or(time).parse().ok()?,
                byte_count: entry.size,
                is_index: index_time.is_some(),
                object_key: entry.key,
            })
        };
        let entries = self.store.list(&prefix, priority).await?.into_iter();
        Ok(entries.filter_map(parse_name).collect())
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
        let (has_archive, concurrency) = (!archives.is_empty(), choose_read_concurrency(&archives));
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
            .try_for_each_concurrent(concurrency, erase_responses)
            .await?;
        Ok(has_archive)
    }

    /// The archives are stored in order. One can replace another writer's of the same name that begins
    /// earlier, and the earlier keys must be stored by then.
    async fn add_key_archives(&self, keys: Vec<ArchivedKey>) -> Result<(), StorageError> {
        for keys in split_keys(&keys) {
            let last = keys.last().expect("no archive is empty");
            let object_key =
                self.format_key(format!("keys/{}.{}", last.position, last.applied_at_ms));
            let index = (count_response_bytes(&keys) >= MIN_INDEXED_RESPONSE_BYTES)
                .then(|| keys.iter().cloned().map(remove_response).collect());
            let write_index = async {
                match index {
                    Some(index) => {
                        self.write_key_archive(&format!("{object_key}{INDEX_SUFFIX}"), index)
                            .await
                    }
                    None => Ok(()),
                }
            };
            tokio::try_join!(biased; self.write_key_archive(&object_key, keys), write_index)?;
        }
        Ok(())
    }

    /// Returns the keys of each archive in `names`. They are read from its index, if `names` has that.
    fn read_archived_keys(
        &self,
        names: Vec<ArchiveName>,
    ) -> impl Stream<Item = Result<Vec<ArchivedKey>, StorageError>> {
        let (indexes, mut archives): (Vec<_>, Vec<_>) =
            names.into_iter().partition(|name| name.is_index);
        let get_id = |name: &ArchiveName| (name.position, name.applied_at_ms);
        let mut indexes =
            HashMap::<_, _>::from_iter(indexes.into_iter().map(|index| (get_id(&index), index)));
        for archive in &mut archives {
            if let Some(index) = indexes.remove(&get_id(archive)) {
                *archive = index;
            }
        }
        let concurrency = choose_read_concurrency(&archives);
        (stream::iter(archives).map(|name| self.read_key_archive(name))).buffered(concurrency)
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
        self.bucket.add_key_archives(keys).await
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
        let mut archives =
            (self.bucket).read_archived_keys(self.list_retained_key_archives().await?);
        let mut queue = KeyQueue::default();
        while let Some(mut keys) = archives.try_next().await? {
            // A successor's archive can have keys that this head has not reached.
            keys.retain(|key| key.position < gap_end);
            queue.add_archive(keys);
        }
        self.lock_head().keys.adopt_archives(gap_end, queue);
        Ok(())
    }

    /// Gives `destination`, a copy of this tenant, the unexpired opaque keys of the records from `start` on.
    /// They have no responses, which no purge of the source would erase.
    pub(crate) async fn copy_opaque_keys(
        &self,
        destination: &TenantBucket,
        start: Position,
    ) -> Result<(), StorageError> {
        let (floor, tail_keys) = {
            let head = self.lock_head();
            let floor = head.manifest.state.position;
            (
                floor,
                head.keys
                    .list_opaque_keys(floor.max(start), head.state.position),
            )
        };
        let mut keys = Vec::new();
        if start < floor {
            let mut names = self.list_retained_key_archives().await?;
            names.retain(|name| name.position >= start);
            let mut archives = self.bucket.read_archived_keys(names);
            while let Some(archive) = archives.try_next().await? {
                let is_new = |key: &ArchivedKey| (start..floor).contains(&key.position);
                keys.extend(archive.into_iter().filter(is_new).map(remove_response));
            }
        }
        keys.extend(tail_keys.into_iter().map(remove_response));
        destination.add_key_archives(keys).await
    }

    /// Returns the recorded response of `key`, which has left memory. `position` is that of its log record.
    pub async fn read_key_response(
        &self,
        key: RequestKey,
        position: Option<Position>,
    ) -> Result<Option<Bytes>, StorageError> {
        match (position, key.origin) {
            (Some(position), None) => self.read_archived_response(key.id.name, position).await,
            _ => self.read_logged_response(key.id.into(), position).await,
        }
    }

    async fn read_archived_response(
        &self,
        name: u64,
        position: Position,
    ) -> Result<Option<Bytes>, StorageError> {
        let archives = self.list_retained_key_archives().await?.into_iter();
        for archive in archives.filter(|archive| !archive.is_index && archive.position >= position)
        {
            let mut keys = self.bucket.read_key_archive(archive).await?.into_iter();
            if let Some(key) = keys.find(|key| key.id.name == name) {
                return Ok(key.response);
            }
        }
        Ok(None)
    }
}
