//! Locates pages through a layer's page index, which is in memory, in a local file or in the bucket.

use std::{collections::BTreeMap, ops::Range, os::unix::fs::FileExt, path::Path, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefill_format::{
    PageNumber,
    page_index::{BLOCK_BYTES, ENTRIES_PER_BLOCK, IndexBlock, get_index_length},
};
use pagefill_store::Priority;
use roaring::RoaringBitmap;
use tokio::sync::Semaphore;

use super::{Layer, verify_blocks};
use crate::{StorageError, image::create_unlinked_file, reads::coalesce_ranges, run_blocking};

const MAX_CACHED_BLOCK_COUNT: usize = 128;
const INDEX_READ_BYTES: u64 = 256 * BLOCK_BYTES;
const INDEX_READ_CONCURRENCY: usize = 16;
/// A batch is located without yielding, so it is kept to a few milliseconds.
const PAGES_PER_PLANNING_BATCH: usize = 1 << 14;
/// The size of a bulk read: small enough that it never holds a link for long.
const BULK_READ_BYTES: u64 = 1 << 20;

pub struct BulkRead {
    pub range: Range<u64>,
    /// No requested page of the read has a lower number.
    pub min_page_number: PageNumber,
}

impl Layer {
    fn get_block_range(&self, block_number: u64) -> Range<u64> {
        let start = self.index_range.start + block_number * BLOCK_BYTES;
        start..(start + BLOCK_BYTES).min(self.index_range.end)
    }

    /// Reads whole index blocks, and returns each with its number.
    async fn read_blocks(
        &self,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Vec<(u64, Bytes)>, StorageError> {
        let first_block_number = (range.start - self.index_range.start) / BLOCK_BYTES;
        let verify = |bytes: &[u8]| verify_blocks(self.get_id(), first_block_number, bytes);
        let bytes = self.read_verified(range, priority, verify).await?;
        Ok((first_block_number..)
            .zip(
                bytes
                    .chunks(BLOCK_BYTES as usize)
                    .map(Bytes::copy_from_slice),
            )
            .collect())
    }

    /// Reads the whole index, and fails unless every block has a valid checksum.
    pub(crate) async fn verify_index(&self, priority: Priority) -> Result<(), StorageError> {
        let verify_range = async |range| self.read_blocks(range, priority).await.map(drop);
        stream::iter(self.split_index_range())
            .map(Ok)
            .try_for_each_concurrent(INDEX_READ_CONCURRENCY, verify_range)
            .await
    }

    fn split_index_range(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let end = self.index_range.end;
        let starts = self.index_range.clone().step_by(INDEX_READ_BYTES as usize);
        starts.map(move |start| start..(start + INDEX_READ_BYTES).min(end))
    }

    fn get_local_block(&self, block_number: u64) -> Option<Bytes> {
        let range = self.get_block_range(block_number);
        let read_from_file = || {
            let mut block = vec![0; (range.end - range.start) as usize];
            self.index_file
                .get()?
                .read_exact_at(&mut block, block_number * BLOCK_BYTES)
                .ok()?;
            IndexBlock::parse(self.get_id(), block_number, &block)
                .is_ok()
                .then(|| block.into())
        };
        let read_from_cache = || self.cached_blocks.lock().get(&block_number).cloned();
        self.get_trailer_bytes(&range)
            .or_else(read_from_file)
            .or_else(read_from_cache)
    }

    /// Returns whether `locate_pages` needs no request.
    pub fn is_index_local(&self) -> bool {
        self.index_range.start >= self.descriptor.trailer_offset || self.index_file.get().is_some()
    }

    /// Returns the disk space that the index occupies.
    pub fn get_index_file_length(&self) -> u64 {
        self.index_file
            .get()
            .map_or(0, |_| self.index_range.end - self.index_range.start)
    }

    /// Copies the index to an unlinked file in `directory`, so that later lookups need no request.
    /// Each read in flight holds a permit of `read_limit`.
    pub async fn download_index(
        &self,
        directory: &Path,
        read_limit: &Semaphore,
        priority: Priority,
    ) -> Result<(), StorageError> {
        if self.is_index_local() {
            return Ok(());
        }
        let file = Arc::new(create_unlinked_file(directory).await?);
        let copy_blocks = async |range| {
            let _read = read_limit.acquire().await;
            let (blocks, file) = (self.read_blocks(range, priority).await?, file.clone());
            let write = move || {
                blocks
                    .iter()
                    .try_for_each(|(number, block)| file.write_all_at(block, number * BLOCK_BYTES))
            };
            run_blocking(write)
                .await
                .map_err(StorageError::for_path(directory))
        };
        stream::iter(self.split_index_range())
            .map(Ok)
            .try_for_each_concurrent(INDEX_READ_CONCURRENCY, copy_blocks)
            .await?;
        if let Some(file) = Arc::into_inner(file) {
            self.index_file.get_or_init(|| file);
        }
        self.cached_blocks.lock().clear();
        Ok(())
    }

    /// Returns the frames that hold `pages`, which must be in this layer and ascending.
    /// The index blocks that are not local are read in one round of requests.
    pub async fn locate_pages(
        &self,
        pages: &[PageNumber],
        priority: Priority,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let mut frames = Vec::with_capacity(pages.len());
        let mut ranks = Vec::with_capacity(pages.len());
        let mut cursor: Option<(PageNumber, u64)> = None;
        for &page_number in pages {
            let rank = match cursor {
                Some((previous, rank)) if previous + 1 == page_number => rank + 1,
                _ => self.pages.rank(page_number) - 1,
            };
            cursor = Some((page_number, rank));
            match self.boot_frames.get(&page_number) {
                Some(frame) => frames.push(frame.clone()),
                None => ranks.push(rank),
            }
        }
        let group_ranks =
            || ranks.chunk_by(|left, right| left / ENTRIES_PER_BLOCK == right / ENTRIES_PER_BLOCK);
        let mut blocks = BTreeMap::new();
        let mut remote_ranges = Vec::new();
        for block_number in group_ranks().map(|ranks| ranks[0] / ENTRIES_PER_BLOCK) {
            match self.get_local_block(block_number) {
                Some(block) => blocks.extend([(block_number, block)]),
                None => remote_ranges.push(self.get_block_range(block_number)),
            }
        }
        let reads = coalesce_ranges(remote_ranges, 16 * BLOCK_BYTES, INDEX_READ_BYTES);
        let reads = reads
            .into_iter()
            .map(|range| self.read_blocks(range, priority));
        for (block_number, block) in try_join_all(reads).await?.concat() {
            let mut cached_blocks = self.cached_blocks.lock();
            if cached_blocks.len() >= MAX_CACHED_BLOCK_COUNT {
                cached_blocks.clear();
            }
            cached_blocks.insert(block_number, block.clone());
            blocks.insert(block_number, block);
        }
        for ranks in group_ranks() {
            let block_number = ranks[0] / ENTRIES_PER_BLOCK;
            let block = IndexBlock::parse(self.get_id(), block_number, &blocks[&block_number])?;
            for rank in ranks {
                frames.push(block.get_frame_range(*rank, self.index_range.start)?);
            }
        }
        Ok(frames)
    }

    /// Returns the frames of the overflow chains of a page, if a local block of the index has them.
    pub fn locate_chains(&self, page_number: PageNumber) -> Option<Range<u64>> {
        let index_length = self.index_range.end - self.index_range.start;
        if index_length <= get_index_length(self.pages.len()) || !self.pages.contains(page_number) {
            return None;
        }
        let position = self.pages.len() + self.pages.rank(page_number) - 1;
        let block_number = position / ENTRIES_PER_BLOCK;
        let block = self.get_local_block(block_number)?;
        let block = IndexBlock::parse(self.get_id(), block_number, &block).ok()?;
        block.get_frame_range(position, self.index_range.start).ok()
    }

    /// Returns reads of about `BULK_READ_BYTES` or less that cover `pages`, in storage order.
    pub async fn plan_bulk_reads(
        &self,
        pages: &RoaringBitmap,
        priority: Priority,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let reads = self.locate_bulk_reads(pages, priority).await?;
        Ok(reads.into_iter().map(|read| read.range).collect())
    }

    /// Like `plan_bulk_reads`, with a lower bound on the page numbers of each read.
    pub(crate) async fn locate_bulk_reads(
        &self,
        pages: &RoaringBitmap,
        priority: Priority,
    ) -> Result<Vec<BulkRead>, StorageError> {
        let mut page_numbers = pages.iter();
        let batches = std::iter::from_fn(move || {
            Some(
                page_numbers
                    .by_ref()
                    .take(PAGES_PER_PLANNING_BATCH)
                    .collect::<Vec<_>>(),
            )
            .filter(|batch| !batch.is_empty())
        });
        let locate_batch = |batch: Vec<PageNumber>| async move {
            let frames = self.locate_pages(&batch, priority).await?;
            Ok::<_, StorageError>((batch[0], frames))
        };
        let concurrency = if self.is_index_local() {
            1
        } else {
            4 * INDEX_READ_CONCURRENCY
        };
        let mut located = stream::iter(batches)
            .map(locate_batch)
            .buffer_unordered(concurrency)
            .boxed();
        let mut reads = BTreeMap::new();
        while let Some((min_page_number, frames)) = located.try_next().await? {
            for frame in frames {
                // The index lies between the other frames and the boot frames, so no read spans both.
                let key = (
                    frame.start >= self.index_range.end,
                    frame.start / BULK_READ_BYTES,
                );
                let read = reads.entry(key).or_insert(BulkRead {
                    range: frame.clone(),
                    min_page_number,
                });
                read.range = read.range.start.min(frame.start)..read.range.end.max(frame.end);
                read.min_page_number = read.min_page_number.min(min_page_number);
            }
            tokio::task::yield_now().await;
        }
        Ok(reads.into_values().collect())
    }
}
