//! A linearizable, durable map from `BUCKET/KEY` paths to objects.
//!
//! A change enters the in-memory index at once and gets a sequence number. Every operation waits
//! until the changes that it made or observed are durable, so no result is lost in a crash.

mod content;
mod journal;
mod packs;

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io,
    ops::Bound,
    path::Path,
    sync::{
        Arc, Weak,
        mpsc::{self, RecvTimeoutError, TryRecvError},
    },
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use anyhow::Context;
use bytes::Bytes;
use futures::Stream;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub use self::{
    content::{Content, ETag},
    packs::Slice,
};
use self::{
    journal::{Change, JournalWriter},
    packs::Packs,
};
use crate::reply::S3Result;

const RECLAIM_INTERVAL: Duration = Duration::from_millis(500);

/// Names and values of the headers that are stored with an object.
pub type Metadata = Vec<(String, Vec<u8>)>;

#[derive(Clone)]
pub struct Object {
    pub content: Arc<Content>,
    pub metadata: Metadata,
    /// Milliseconds since the Unix epoch.
    pub modified_ms: u64,
    sequence: u64,
}

impl Object {
    pub fn new(content: Arc<Content>, metadata: Metadata) -> Self {
        let modified_ms = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_millis() as u64;
        Self {
            content,
            metadata,
            modified_ms,
            sequence: 0,
        }
    }

    pub fn get_summary(&self) -> Summary {
        Summary {
            etag: self.content.etag,
            length: self.content.length,
            modified_ms: self.modified_ms,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Summary {
    pub etag: ETag,
    pub length: u64,
    pub modified_ms: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListQuery {
    pub prefix: String,
    pub delimiter: String,
    pub start_after: String,
    pub max_entry_count: usize,
}

/// The path of an object with its summary, or a common prefix.
pub type ListEntry = (String, Option<Summary>);

struct Index {
    objects: BTreeMap<String, Object>,
    object_bytes: u64,
    last_sequence: u64,
    /// The absence of an object depends on the changes up to this one.
    last_delete_sequence: u64,
    changes: mpsc::Sender<Change>,
}

impl Index {
    fn get_sequence(&self, object: Option<&Object>) -> u64 {
        object.map_or(self.last_delete_sequence, |object| object.sequence)
    }

    fn apply_change(&mut self, path: &str, mut object: Option<Object>) {
        let previous_object = match &mut object {
            Some(object) => {
                object.sequence = self.last_sequence + 1;
                self.object_bytes += object.content.length;
                self.objects.insert(path.to_owned(), object.clone())
            }
            None => {
                let Some(deleted) = self.objects.remove(path) else {
                    return;
                };
                self.last_delete_sequence = self.last_sequence + 1;
                Some(deleted)
            }
        };
        self.last_sequence += 1;
        self.object_bytes -= previous_object
            .as_ref()
            .map_or(0, |object| object.content.length);
        let change = Change {
            path: path.to_owned(),
            object,
            _previous_object: previous_object,
        };
        self.changes
            .send(change)
            .expect("the journal thread outlives the index");
    }
}

/// Joins its thread when dropped.
struct JoinGuard(Option<JoinHandle<()>>);

impl Drop for JoinGuard {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

/// Field order is drop order: the reclaimer must stop before the index releases its extents.
pub struct Storage {
    _stop_reclaimer: mpsc::Sender<()>,
    _reclaimer: JoinGuard,
    index: RwLock<Index>,
    _journal_writer: JoinGuard,
    /// Recovered contents and those fetched from other shards, which further copies reuse.
    shared_contents: Mutex<HashMap<ETag, Arc<tokio::sync::Mutex<Weak<Content>>>>>,
    durable_sequence: watch::Receiver<u64>,
    packs: Arc<Packs>,
    _directory_lock: File,
}

impl Storage {
    pub fn open(directory: &Path, is_fsync_enabled: bool, is_shard: bool) -> anyhow::Result<Self> {
        fs::create_dir_all(directory)?;
        let directory_lock = File::create(directory.join("lock"))?;
        directory_lock
            .try_lock()
            .context("another store is using the directory")?;
        let packs = Arc::new(Packs::open(directory, is_fsync_enabled)?);
        let objects = journal::recover_objects(directory, &packs)?;
        let writer = JournalWriter::create(directory, packs.clone(), &objects)?;
        let mut shared_contents = HashMap::new();
        for Object { content, .. } in objects.values().filter(|_| is_shard) {
            shared_contents
                .entry(content.etag)
                .or_insert_with(|| Arc::new(Arc::downgrade(content).into()));
        }

        let (changes, change_receiver) = mpsc::channel();
        let (sequence_sender, durable_sequence) = watch::channel(0);
        let journal_writer =
            thread::spawn(move || writer.commit_changes(change_receiver, sequence_sender));
        let (stop_reclaimer, stop_receiver) = mpsc::channel();
        let reclaimed_packs = packs.clone();
        let reclaimer = thread::spawn(move || {
            while stop_receiver.recv_timeout(RECLAIM_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if let Err(error) = reclaimed_packs
                    .reclaim_space(|| stop_receiver.try_recv() == Err(TryRecvError::Empty))
                {
                    tracing::warn!(%error, "cannot free the disk space of deleted objects");
                }
            }
        });
        let object_bytes = objects.values().map(|object| object.content.length).sum();
        Ok(Self {
            _stop_reclaimer: stop_reclaimer,
            _reclaimer: JoinGuard(Some(reclaimer)),
            index: RwLock::new(Index {
                objects,
                object_bytes,
                last_sequence: 0,
                last_delete_sequence: 0,
                changes,
            }),
            _journal_writer: JoinGuard(Some(journal_writer)),
            shared_contents: Mutex::new(shared_contents),
            durable_sequence,
            packs,
            _directory_lock: directory_lock,
        })
    }

    async fn wait_until_durable(&self, sequence: u64) -> io::Result<()> {
        if *self.durable_sequence.borrow() < sequence {
            let mut receiver = self.durable_sequence.clone();
            let result = receiver.wait_for(|&durable| durable >= sequence).await;
            result.map_err(|_| io::Error::other("the journal failed; see the store's log"))?;
        }
        Ok(())
    }

    /// Returns the number of objects, the sum of their sizes, and their bytes on disk.
    pub fn get_usage(&self) -> (u64, u64, u64) {
        let index = self.index.read();
        (
            index.objects.len() as u64,
            index.object_bytes,
            self.packs.get_live_byte_count(),
        )
    }

    pub async fn write_content(
        &self,
        length: u64,
        body: impl Stream<Item = io::Result<Bytes>> + Unpin,
    ) -> io::Result<Content> {
        Content::write_stream(&self.packs, length, body).await
    }

    /// Returns the live shared content with `etag`, or else awaits `fetch`, in one caller at a time.
    pub async fn get_or_fetch_content(
        &self,
        etag: ETag,
        fetch: impl Future<Output = io::Result<Content>>,
    ) -> io::Result<Arc<Content>> {
        let entry = self.shared_contents.lock().entry(etag).or_default().clone();
        let mut shared = entry.lock().await;
        let content = match shared.upgrade() {
            Some(content) => content,
            None => Arc::new(Content {
                etag,
                ..fetch.await?
            }),
        };
        *shared = Arc::downgrade(&content);
        Ok(content)
    }

    pub async fn get_object(&self, path: &str) -> io::Result<Option<Object>> {
        let (sequence, object) = {
            let index = self.index.read();
            let object = index.objects.get(path);
            (index.get_sequence(object), object.cloned())
        };
        self.wait_until_durable(sequence).await?;
        Ok(object)
    }

    /// Atomically stores `object` (`None` deletes) if `check` accepts the current ETag.
    pub async fn replace_object(
        &self,
        path: &str,
        object: Option<Object>,
        check: impl FnOnce(Option<ETag>) -> S3Result<()>,
    ) -> S3Result<()> {
        let (sequence, result) = {
            let mut index = self.index.write();
            let result = check(index.objects.get(path).map(|current| current.content.etag));
            if result.is_ok() {
                index.apply_change(path, object);
            }
            (index.get_sequence(index.objects.get(path)), result)
        };
        self.wait_until_durable(sequence).await?;
        result
    }

    pub async fn delete_objects(&self, paths: &[String]) -> io::Result<()> {
        paths
            .iter()
            .for_each(|path| self.index.write().apply_change(path, None));
        let sequence = self.index.read().last_delete_sequence;
        self.wait_until_durable(sequence).await
    }

    /// Returns entries in path order, from one state of the index.
    pub async fn list_entries(&self, query: &ListQuery) -> io::Result<Vec<ListEntry>> {
        let mut entries = Vec::new();
        let sequence = {
            let index = self.index.read();
            let mut sequence = index.last_delete_sequence;
            let seek = |start: &str| {
                index
                    .objects
                    .range::<str, _>((Bound::Included(start), Bound::Unbounded))
            };
            let mut objects = seek(query.prefix.as_str().max(&query.start_after));
            while entries.len() < query.max_entry_count
                && let Some((path, object)) = objects.next()
                && let Some(suffix) = path.strip_prefix(&query.prefix)
            {
                let entry = match suffix
                    .find(&query.delimiter)
                    .filter(|_| !query.delimiter.is_empty())
                {
                    None => (path.clone(), Some(object.get_summary())),
                    Some(offset) => {
                        let common_prefix =
                            &path[..query.prefix.len() + offset + query.delimiter.len()];
                        // Keys cannot contain `char::MAX`, so this skips the whole group.
                        objects = seek(&format!("{common_prefix}{}", char::MAX));
                        (common_prefix.to_owned(), None)
                    }
                };
                sequence = sequence.max(object.sequence);
                if entry.0 > query.start_after {
                    entries.push(entry);
                }
            }
            sequence
        };
        self.wait_until_durable(sequence).await?;
        Ok(entries)
    }
}
