//! Lists and reads the LTX files of a replica, in a directory or a bucket.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_scratch::VerifiedFile;
use pagefill_storage::run_blocking;
use pagefill_store::{ListEntry, Priority, Store, StoreError};

use super::ltx::{HEADER_BYTES, Header};

/// Level 0 has one file for each TXID, levels 1 to 8 are compactions, and this one has snapshots.
pub const SNAPSHOT_LEVEL: u8 = 9;
/// Litestream 0.3 keeps all files of a replica in this directory.
pub const LEGACY_DIRECTORY: &str = "generations/";
const RANGE_BYTES: u64 = 4 << 20;
const RANGE_CONCURRENCY: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileEntry {
    /// The path or key within the replica.
    pub name: String,
    pub level: u8,
    pub min_txid: u64,
    pub max_txid: u64,
    pub size: u64,
    pub modified: SystemTime,
}

impl FileEntry {
    /// Accepts `ltx/LEVEL/MIN-MAX.ltx`, and `000LEVEL/MIN-MAX.ltx`, which Litestream writes to S3.
    fn parse(name: &str, size: u64, modified: SystemTime) -> Option<Self> {
        let (level, file_name) = name.strip_prefix("ltx/").unwrap_or(name).split_once('/')?;
        let (min_txid, max_txid) = file_name.strip_suffix(".ltx")?.split_once('-')?;
        let entry = Self {
            name: name.to_owned(),
            level: level.parse().ok()?,
            min_txid: u64::from_str_radix(min_txid, 16).ok()?,
            max_txid: u64::from_str_radix(max_txid, 16).ok()?,
            size,
            modified,
        };
        (1..=entry.max_txid)
            .contains(&entry.min_txid)
            .then_some(entry)
    }
}

/// A listed file has been deleted, as Litestream does after a compaction.
#[derive(Debug, thiserror::Error)]
#[error("{0} was deleted after it was listed")]
pub struct FileDeleted(String);

#[derive(Clone)]
pub enum Replica {
    Directory(PathBuf),
    /// `prefix` is empty, or ends with a slash.
    Bucket {
        store: Store,
        prefix: String,
        /// The URL, and the endpoint if that is not the store's.
        location: String,
    },
}

fn list_level_directories(last_level: u8) -> impl Iterator<Item = String> {
    (0..=last_level).flat_map(|level| [format!("ltx/{level}"), format!("{level:04x}")])
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn list_directory(root: &Path, last_level: u8) -> io::Result<Vec<FileEntry>> {
    let mut files = Vec::new();
    for directory in list_level_directories(last_level) {
        let entries = ignore_not_found(fs::read_dir(root.join(&directory)))?;
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            if let Some(metadata) = ignore_not_found(fs::metadata(entry.path()))? {
                let name = format!("{directory}/{}", entry.file_name().display());
                files.extend(FileEntry::parse(
                    &name,
                    metadata.len(),
                    metadata.modified()?,
                ));
            }
        }
    }
    Ok(files)
}

/// A prefix with objects of several kinds has the greatest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PrefixKind {
    Other,
    LegacyReplica,
    Replica,
}

/// Returns the prefix of the replica of an LTX file, or else the first segment of the key.
fn classify_object(entry: &ListEntry) -> (&str, PrefixKind) {
    if let Some(prefix) = entry.key.rsplitn(3, '/').nth(2)
        && FileEntry::parse(&entry.key[prefix.len() + 1..], entry.size, entry.modified).is_some()
    {
        return (
            prefix.strip_suffix("/ltx").unwrap_or(prefix),
            PrefixKind::Replica,
        );
    }
    let (name, rest) = entry.key.split_once('/').unwrap_or((&entry.key, ""));
    match rest.starts_with(LEGACY_DIRECTORY) {
        true => (name, PrefixKind::LegacyReplica),
        false => (name, PrefixKind::Other),
    }
}

/// Returns key prefixes, without a final slash, that cover every object in `store`.
pub async fn list_bucket_replicas(store: &Store) -> Result<BTreeMap<String, PrefixKind>> {
    let mut prefixes = BTreeMap::new();
    let mut pages = store.list_pages("", None, Priority::Bulk);
    while let Some(page) = pages.try_next().await? {
        for (prefix, kind) in page.iter().map(classify_object) {
            let known_kind = prefixes.entry(prefix.to_owned()).or_insert(kind);
            *known_kind = kind.max(*known_kind);
        }
    }
    Ok(prefixes)
}

impl Replica {
    pub fn is_replica_directory(path: &Path) -> bool {
        list_level_directories(SNAPSHOT_LEVEL).any(|directory| path.join(directory).is_dir())
    }

    /// Returns a text that differs between replicas.
    pub fn format_location(&self) -> Result<String> {
        Ok(match self {
            Self::Directory(root) => fs::canonicalize(root)?.display().to_string(),
            Self::Bucket { location, .. } => location.clone(),
        })
    }

    /// Lists all files or, given `first_txid`, at least those of level 0 from that TXID on.
    pub async fn list_files(&self, first_txid: Option<u64>) -> Result<Vec<FileEntry>> {
        match self {
            Self::Directory(root) => {
                let (path, last_level) = (root.clone(), first_txid.map_or(SNAPSHOT_LEVEL, |_| 0));
                (run_blocking(move || list_directory(&path, last_level)).await)
                    .with_context(|| format!("cannot list {}", root.display()))
            }
            Self::Bucket { store, prefix, .. } => {
                let start_after = first_txid.map(|txid| format!("{prefix}0000/{txid:016x}"));
                let directory = format!("{prefix}{}", first_txid.map_or("", |_| "0000"));
                let pages = store.list_pages(&directory, start_after.as_deref(), Priority::Bulk);
                let entries = pages.try_concat().await?.into_iter();
                let files = entries.filter_map(|entry| {
                    FileEntry::parse(entry.key.strip_prefix(prefix)?, entry.size, entry.modified)
                });
                Ok(files.collect())
            }
        }
    }

    /// Returns a local file with at least the first `length` bytes of `entry`.
    pub async fn open_file(&self, entry: &FileEntry, length: u64) -> Result<Box<dyn Read + Send>> {
        let report_deleted = || anyhow::Error::from(FileDeleted(entry.name.clone()));
        let (store, key) = match self {
            Self::Directory(root) => {
                let file = ignore_not_found(File::open(root.join(&entry.name)));
                let file = file.with_context(|| format!("cannot open {}", entry.name))?;
                return Ok(Box::new(file.ok_or_else(report_deleted)?));
            }
            Self::Bucket { store, prefix, .. } => (store, format!("{prefix}{}", entry.name)),
        };
        let read_range =
            |start| store.get_range(&key, start..length.min(start + RANGE_BYTES), Priority::Bulk);
        let starts = stream::iter((0..length).step_by(RANGE_BYTES as usize));
        let mut ranges = starts.map(read_range).buffered(RANGE_CONCURRENCY);
        let mut file = VerifiedFile::create_unlinked()?;
        while let Some(range) = ranges.next().await {
            let bytes = match range {
                Err(StoreError::NotFound { .. }) => return Err(report_deleted()),
                range => range?,
            };
            file = run_blocking(move || file.append(&bytes).map(|()| file)).await?;
        }
        Ok(Box::new(file.into_reader()))
    }

    pub async fn read_header(&self, entry: &FileEntry) -> Result<Header> {
        let mut file = (self.open_file(entry, entry.size.min(HEADER_BYTES as u64))).await?;
        let mut bytes = [0; HEADER_BYTES];
        let header =
            (file.read_exact(&mut bytes).map_err(Into::into)).and_then(|()| Header::parse(&bytes));
        header.with_context(|| format!("{} is corrupt", entry.name))
    }
}
