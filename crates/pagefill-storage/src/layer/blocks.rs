//! A section of a layer that is read in checksummed blocks, and that a server may copy to its disk.

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use pagefill_format::{
    FormatError, LayerId,
    page_index::{BLOCK_BYTES, IndexBlock},
};
use pagefill_store::Priority;
use rustix::fs::{FallocateFlags, fallocate};
use tokio::sync::Semaphore;

use super::Layer;
use crate::{StorageError, image::create_unlinked_file, run_blocking};

pub(super) const BLOCK_READ_BYTES: u64 = 256 * BLOCK_BYTES;
const SECTION_READ_BYTES: u64 = 64 * BLOCK_BYTES;
pub(super) const BLOCK_READ_CONCURRENCY: usize = 16;

/// Another server that may have a local copy of a section. What it returns is verified.
pub trait BlockSource: Sync {
    /// Returns the result of `Layer::read_local_blocks` on that server.
    fn read_blocks(&self, layer_id: LayerId, range: Range<u64>) -> BoxFuture<'_, Option<Bytes>>;
}

/// How sections are copied to the disk.
#[derive(Clone, Copy)]
pub struct SectionDownload<'a> {
    /// Receives an unlinked file for each section.
    pub directory: &'a Path,
    /// Is asked for each range before the bucket.
    pub peer: Option<&'a dyn BlockSource>,
    /// Each byte in flight from the bucket holds a permit.
    pub read_limit: &'a Semaphore,
    pub priority: Priority,
}

pub(super) struct BlockSection {
    pub range: Range<u64>,
    /// The number of the first block in its checksum.
    first_number: u64,
    file: OnceLock<Arc<File>>,
}

impl BlockSection {
    pub fn new(range: Range<u64>, first_number: u64) -> Self {
        Self {
            range,
            first_number,
            file: OnceLock::new(),
        }
    }

    pub fn get_length(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub fn is_downloaded(&self) -> bool {
        self.file.get().is_some()
    }

    pub fn get_block_range(&self, block_index: u64) -> Range<u64> {
        let start = self.range.start + block_index * BLOCK_BYTES;
        start..(start + BLOCK_BYTES).min(self.range.end)
    }

    /// `bytes` are whole blocks, from the one at `first_index`.
    pub fn verify_blocks(
        &self,
        layer_id: LayerId,
        first_index: u64,
        bytes: &[u8],
    ) -> Result<(), FormatError> {
        (self.first_number + first_index..)
            .zip(bytes.chunks(BLOCK_BYTES as usize))
            .try_for_each(|(number, block)| IndexBlock::parse(layer_id, number, block).map(drop))
    }

    /// Returns a block of the local copy, unless it is damaged.
    pub fn read_local_block(&self, layer_id: LayerId, block_index: u64) -> Option<Bytes> {
        let (file, range) = (self.file.get()?, self.get_block_range(block_index));
        let mut block = vec![0; range.end.checked_sub(range.start)? as usize];
        file.read_exact_at(&mut block, block_index * BLOCK_BYTES)
            .ok()?;
        self.verify_blocks(layer_id, block_index, &block).ok()?;
        Some(block.into())
    }

    /// Frees the disk space of `range` of the layer, whose blocks then fail their checksums.
    pub async fn discard_range(&self, range: Range<u64>) {
        if let Some(file) = self.file.get().cloned().filter(|_| !range.is_empty()) {
            let (offset, flags) = (
                range.start - self.range.start,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            );
            // A failure costs only that space, until compaction replaces the layer.
            _ = run_blocking(move || fallocate(&file, flags, offset, range.end - range.start))
                .await;
        }
    }
}

fn split_range(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = range.end;
    (range.step_by(SECTION_READ_BYTES as usize))
        .map(move |start| start..(start + SECTION_READ_BYTES).min(end))
}

impl Layer {
    /// Reads and verifies whole blocks of `section`.
    pub(super) async fn read_blocks(
        &self,
        section: &BlockSection,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, StorageError> {
        let first_index = (range.start - section.range.start) / BLOCK_BYTES;
        let verify = |bytes: &[u8]| section.verify_blocks(self.get_id(), first_index, bytes);
        self.read_verified(range, priority, verify).await
    }

    /// Reads the whole index and the sketches, and fails unless every block has a valid checksum.
    pub(crate) async fn verify_index(&self, priority: Priority) -> Result<(), StorageError> {
        for section in [&self.sketches, &self.index] {
            let verify_range =
                async |range| self.read_blocks(section, range, priority).await.map(drop);
            stream::iter(split_range(section.range.clone()))
                .map(Ok)
                .try_for_each_concurrent(BLOCK_READ_CONCURRENCY, verify_range)
                .await?;
        }
        Ok(())
    }

    /// Returns `range` of the layer, unverified, if the local copy of one section holds it. It reads the disk.
    pub fn read_local_blocks(&self, range: Range<u64>) -> Option<Bytes> {
        let mut sections = [&self.sketches, &self.index].into_iter();
        let section = sections
            .find(|section| section.range.start <= range.start && range.end <= section.range.end)?;
        let mut bytes = vec![0; range.end.checked_sub(range.start)? as usize];
        let offset = range.start - section.range.start;
        section.file.get()?.read_exact_at(&mut bytes, offset).ok()?;
        Some(bytes.into())
    }

    /// Reads whole blocks of `section` from the peer, or from the bucket unless the peer's are intact.
    async fn download_blocks(
        &self,
        section: &BlockSection,
        range: Range<u64>,
        download: SectionDownload<'_>,
    ) -> Result<Bytes, StorageError> {
        let (id, length) = (self.get_id(), range.end - range.start);
        let first_index = (range.start - section.range.start) / BLOCK_BYTES;
        if let Some(peer) = download.peer
            && let Some(bytes) = peer.read_blocks(id, range.clone()).await
            && bytes.len() as u64 == length
            && section.verify_blocks(id, first_index, &bytes).is_ok()
        {
            return Ok(bytes);
        }
        let _read = download.read_limit.acquire_many(length as u32).await;
        self.read_blocks(section, range, download.priority).await
    }

    /// Writes `range` of the layer, which is whole blocks of `section`, to that section's `file`.
    async fn copy_blocks(
        &self,
        section: &BlockSection,
        file: &Arc<File>,
        range: Range<u64>,
        download: SectionDownload<'_>,
    ) -> Result<(), StorageError> {
        let copy_range = async |range: Range<u64>| {
            let (offset, file) = (range.start - section.range.start, file.clone());
            let bytes = self.download_blocks(section, range, download).await?;
            run_blocking(move || file.write_all_at(&bytes, offset))
                .await
                .map_err(StorageError::for_path(download.directory))
        };
        stream::iter(split_range(range))
            .map(Ok)
            .try_for_each_concurrent(BLOCK_READ_CONCURRENCY, copy_range)
            .await
    }

    pub(super) async fn download_section(
        &self,
        section: &BlockSection,
        download: SectionDownload<'_>,
    ) -> Result<(), StorageError> {
        if !section.is_downloaded() && !section.range.is_empty() {
            let file = Arc::new(create_unlinked_file(download.directory).await?);
            (self.copy_blocks(section, &file, section.range.clone(), download)).await?;
            section.file.get_or_init(|| file);
        }
        Ok(())
    }

    /// Adds `range` of the layer to a sparse copy of `section`, in which a missing block fails its checksum.
    pub(super) async fn download_range(
        &self,
        section: &BlockSection,
        range: Range<u64>,
        download: SectionDownload<'_>,
    ) -> Result<(), StorageError> {
        let file = match section.file.get() {
            _ if range.is_empty() => return Ok(()),
            Some(file) => file,
            None => {
                let file = create_unlinked_file(download.directory).await?;
                section.file.get_or_init(|| file.into())
            }
        };
        self.copy_blocks(section, file, range, download).await
    }

    /// Returns the disk space that the index and the sketches occupy.
    pub fn measure_disk_usage(&self) -> u64 {
        let index_bytes = self.index.is_downloaded().then(|| self.index.get_length());
        index_bytes.unwrap_or(0) + self.measure_local_sketches()
    }
}
