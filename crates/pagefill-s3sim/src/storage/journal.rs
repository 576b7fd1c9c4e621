//! The log of index changes, with group commit.
//!
//! The file is `MAGIC`, then records: length (u32, little-endian), XXH3-64 checksum (u64), and a
//! postcard `Record`. Recovery stops at the first invalid record and rewrites the file.

use std::{
    collections::{BTreeMap, HashMap},
    fs::{self, File},
    io::{self, BufWriter, Write},
    path::Path,
    sync::{Arc, mpsc},
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Content, ETag, Metadata, Object, Slice,
    packs::{Location, Packs},
};

const MAGIC: &[u8] = b"pagefill-s3sim 1\n";

#[derive(Serialize, Deserialize)]
struct Record {
    path: String,
    /// `None` deletes the object.
    object: Option<StoredObject>,
}

#[derive(Serialize, Deserialize)]
struct StoredObject {
    etag: ETag,
    /// Extent, offset in it, and length.
    slices: Vec<(Location, u64, u64)>,
    metadata: Metadata,
    modified_ms: u64,
}

/// One change of the index.
pub struct Change {
    pub path: String,
    pub object: Option<Object>,
    /// Keeps the previous bytes on disk until the change is durable.
    pub _previous_object: Option<Object>,
}

fn write_record(output: &mut impl Write, path: &str, object: Option<&Object>) -> io::Result<()> {
    let object = object.map(|object| StoredObject {
        etag: object.content.etag,
        slices: object
            .content
            .slices
            .iter()
            .map(|slice| (slice.extent.get_location(), slice.offset, slice.length))
            .collect(),
        metadata: object.metadata.clone(),
        modified_ms: object.modified_ms,
    });
    let record = postcard::to_stdvec(&Record {
        path: path.to_owned(),
        object,
    })
    .map_err(io::Error::other)?;
    output.write_all(&(record.len() as u32).to_le_bytes())?;
    output.write_all(&xxh3_64(&record).to_le_bytes())?;
    output.write_all(&record)
}

fn parse_record(input: &[u8]) -> Option<(Record, &[u8])> {
    let (length, input) = input.split_first_chunk()?;
    let (checksum, input) = input.split_first_chunk()?;
    let (record, remainder) = input.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    (xxh3_64(record) == u64::from_le_bytes(*checksum)).then_some(())?;
    Some((postcard::from_bytes(record).ok()?, remainder))
}

/// Replays the journal and releases every extent that no object refers to.
pub fn recover_objects(
    directory: &Path,
    packs: &Arc<Packs>,
) -> anyhow::Result<BTreeMap<String, Object>> {
    let journal = match fs::read(directory.join("journal")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => MAGIC.to_vec(),
        result => result?,
    };
    let mut input = journal
        .strip_prefix(MAGIC)
        .context("file `journal` is not a store journal of version 1")?;
    let mut stored_objects = BTreeMap::new();
    while let Some((Record { path, object }, remainder)) = parse_record(input) {
        match object {
            Some(object) => stored_objects.insert(path, object),
            None => stored_objects.remove(&path),
        };
        input = remainder;
    }
    if !input.is_empty() {
        tracing::warn!(
            byte_count = input.len(),
            "discarding the incomplete end of the journal"
        );
    }
    let mut extents = BTreeMap::new();
    let mut contents = HashMap::new();
    let objects = stored_objects.into_iter().map(|(path, stored)| {
        let content = contents.entry(stored.slices).or_insert_with_key(|slices| {
            let slices = Vec::from_iter(slices.iter().map(|&(location, offset, length)| {
                let extent = extents
                    .entry(location)
                    .or_insert_with(|| packs.adopt_extent(location))
                    .clone();
                Slice {
                    extent,
                    offset,
                    length,
                }
            }));
            Arc::new(Content {
                etag: stored.etag,
                length: slices.iter().map(|slice| slice.length).sum(),
                slices,
            })
        });
        if content.etag != stored.etag {
            // A multipart copy has the slices of its source, but another ETag.
            *content = Arc::new(Content {
                etag: stored.etag,
                length: content.length,
                slices: content.slices.clone(),
            });
        }
        (
            path,
            Object {
                content: content.clone(),
                metadata: stored.metadata,
                modified_ms: stored.modified_ms,
                sequence: 0,
            },
        )
    });
    let objects = objects.collect();
    packs.release_gaps(extents.into_keys());
    Ok(objects)
}

pub struct JournalWriter {
    file: BufWriter<File>,
    packs: Arc<Packs>,
}

impl JournalWriter {
    /// Atomically replaces the journal by one that holds exactly `objects`.
    pub fn create(
        directory: &Path,
        packs: Arc<Packs>,
        objects: &BTreeMap<String, Object>,
    ) -> io::Result<Self> {
        let temporary_path = directory.join("journal.new");
        let mut writer = Self {
            file: BufWriter::with_capacity(1 << 20, File::create(&temporary_path)?),
            packs,
        };
        writer.file.write_all(MAGIC)?;
        writer.commit_records(objects.iter().map(|(path, object)| (path, Some(object))))?;
        fs::rename(temporary_path, directory.join("journal"))?;
        if writer.packs.is_fsync_enabled {
            File::open(directory)?.sync_all()?;
        }
        Ok(writer)
    }

    fn commit_records<'a>(
        &mut self,
        records: impl Iterator<Item = (&'a String, Option<&'a Object>)> + Clone,
    ) -> io::Result<()> {
        // A record must not become durable before the bytes that it refers to.
        let slices = records
            .clone()
            .filter_map(|(_, object)| object)
            .flat_map(|object| &object.content.slices);
        self.packs
            .flush_extents(slices.map(|slice| &*slice.extent))?;
        for (path, object) in records {
            write_record(&mut self.file, path, object)?;
        }
        self.file.flush()?;
        if self.packs.is_fsync_enabled {
            self.file.get_ref().sync_data()?;
        }
        Ok(())
    }

    /// Commits `changes` in batches and publishes their number, until the channel closes.
    pub fn commit_changes(
        mut self,
        changes: mpsc::Receiver<Change>,
        durable_sequence: watch::Sender<u64>,
    ) {
        while let Ok(first) = changes.recv() {
            let batch = Vec::from_iter([first].into_iter().chain(changes.try_iter()));
            if let Err(error) = self.commit_records(
                batch
                    .iter()
                    .map(|change| (&change.path, change.object.as_ref())),
            ) {
                tracing::error!(%error, "journal write failed; writes fail until the store restarts");
                drop(durable_sequence);
                // The journal still refers to the previous objects, so their extents must stay.
                changes.into_iter().chain(batch).for_each(std::mem::forget);
                return;
            }
            let change_count = batch.len() as u64;
            drop(batch);
            durable_sequence.send_modify(|sequence| *sequence += change_count);
        }
    }
}
