//! Locates pages through a layer's page index, which is in memory, in a local file or in the bucket.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefill_format::{
    PageNumber,
    page_index::{BLOCK_BYTES, ENTRIES_PER_BLOCK, IndexBlock, get_index_length},
};
use pagefill_store::Priority;
use roaring::RoaringBitmap;

use super::{
    Layer, SectionDownload,
    blocks::{BLOCK_READ_BYTES, BLOCK_READ_CONCURRENCY},
};
use crate::{StorageError, reads::coalesce_ranges};

const MAX_CACHED_BLOCK_COUNT: usize = 128;
const PAGES_PER_BOUNDARY_PROBE: usize = 16;
const MAX_BOUNDARY_PROBE_COUNT: usize = 1024;
/// A batch is located without yielding, so it is kept to a few milliseconds.
const PAGES_PER_PLANNING_BATCH: usize = 1 << 14;
/// The size of a bulk read: small enough that it never holds a link for long.
const BULK_READ_BYTES: u64 = 1 << 20;
const SAMPLE_PAGE_COUNT: usize = 8;

#[derive(Default)]
pub struct BulkRead {
    pub range: Range<u64>,
    /// No requested page of the read has a lower number.
    pub min_page_number: PageNumber,
    /// Some of the requested pages that the read holds.
    pub sample_pages: [PageNumber; SAMPLE_PAGE_COUNT],
}

impl Layer {
    fn get_local_block(&self, block_number: u64) -> Option<Bytes> {
        self.get_trailer_bytes(&self.index.get_block_range(block_number))
            .or_else(|| self.index.read_local_block(self.get_id(), block_number))
            .or_else(|| self.cached_blocks.lock().get(&block_number).cloned())
    }

    /// Returns whether `locate_pages` needs no request.
    pub fn is_index_local(&self) -> bool {
        self.index.range.start >= self.descriptor.trailer_offset || self.index.is_downloaded()
    }

    /// Copies the index to the disk, so that later lookups need no request.
    pub async fn download_index(&self, download: SectionDownload<'_>) -> Result<(), StorageError> {
        if !self.is_index_local() {
            self.download_section(&self.index, download).await?;
            self.cached_blocks.lock().clear();
        }
        Ok(())
    }

    /// Reads whole index blocks, and returns each with its number.
    async fn read_index_blocks(
        &self,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Vec<(u64, Bytes)>, StorageError> {
        let first_number = (range.start - self.index.range.start) / BLOCK_BYTES;
        let bytes = self.read_blocks(&self.index, range, priority).await?;
        let blocks = bytes
            .chunks(BLOCK_BYTES as usize)
            .map(Bytes::copy_from_slice);
        Ok((first_number..).zip(blocks).collect())
    }

    /// Returns the frame of each of `pages`, which must be in this layer and ascending.
    /// The index blocks that are not local are read in one round of requests.
    pub async fn locate_pages(
        &self,
        pages: &[PageNumber],
        priority: Priority,
    ) -> Result<Vec<Range<u64>>, StorageError> {
        let mut frames = Vec::with_capacity(pages.len());
        let mut boot_frames = Vec::new();
        let mut ranks = Vec::with_capacity(pages.len());
        let mut cursor: Option<(PageNumber, u64)> = None;
        for &page_number in pages {
            let rank = match cursor {
                Some((previous, rank)) if previous + 1 == page_number => rank + 1,
                _ => self.pages.rank(page_number) - 1,
            };
            cursor = Some((page_number, rank));
            match self.boot_frames.get(&page_number) {
                Some(frame) => boot_frames.push((ranks.len() + boot_frames.len(), frame.clone())),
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
                None => remote_ranges.push(self.index.get_block_range(block_number)),
            }
        }
        let reads = coalesce_ranges(remote_ranges, 16 * BLOCK_BYTES, BLOCK_READ_BYTES);
        let reads = reads
            .into_iter()
            .map(|range| self.read_index_blocks(range, priority));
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
                frames.push(block.get_frame_range(*rank, self.get_frame_range().end)?);
            }
        }
        for (index, frame) in boot_frames {
            frames.insert(index, frame);
        }
        Ok(frames)
    }

    /// Returns the frames that a local block of the index has for a page, in one half of the index.
    fn read_local_entry(&self, page_number: PageNumber, half_index: u64) -> Option<Range<u64>> {
        let entry_count = (half_index + 1) * self.pages.len();
        if self.index.get_length() < get_index_length(entry_count)
            || !self.pages.contains(page_number)
        {
            return None;
        }
        let position = half_index * self.pages.len() + self.pages.rank(page_number) - 1;
        let block_number = position / ENTRIES_PER_BLOCK;
        let block = self.get_local_block(block_number)?;
        let block = IndexBlock::parse(self.get_id(), block_number, &block).ok()?;
        block
            .get_frame_range(position, self.get_frame_range().end)
            .ok()
    }

    /// Returns the frame of a page, if a local block of the index has it.
    pub fn locate_page(&self, page_number: PageNumber) -> Option<Range<u64>> {
        self.read_local_entry(page_number, 0)
    }

    /// Returns the frames of the overflow chains of a page, if a local block of the index has them.
    pub fn locate_chains(&self, page_number: PageNumber) -> Option<Range<u64>> {
        self.read_local_entry(page_number, 1)
    }

    /// Returns the start of the earliest frame outside the subtrees, at most `max_distance` before
    /// `offset`, that holds one of the pages before `page_number`. Only local blocks are searched.
    pub fn find_unordered_boundary(
        &self,
        page_number: PageNumber,
        offset: u64,
        max_distance: u64,
    ) -> u64 {
        let range = offset
            .saturating_sub(max_distance)
            .max(self.find_unordered_range().start)..offset;
        let step = PAGES_PER_BOUNDARY_PROBE;
        let earlier_pages = self.pages.range(..page_number).rev().step_by(step);
        let frames = earlier_pages
            .take(MAX_BOUNDARY_PROBE_COUNT)
            .filter_map(|page| self.locate_page(page));
        let starts = frames
            .map(|frame| frame.start)
            .filter(|start| range.contains(start));
        starts.fold(offset, u64::min)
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

    /// Calls `Store::set_fill_rank` for the tenant that stores the segments.
    pub fn set_fill_rank(&self, rank: i8) {
        let key = self.bucket.format_segment_key(self.get_id(), 0);
        self.bucket.store.set_fill_rank(&key, rank);
    }

    /// Like `plan_bulk_reads`, with a lower bound on the page numbers of each read, and a sample of them.
    pub async fn locate_bulk_reads(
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
            Ok::<_, StorageError>((batch, frames))
        };
        let concurrency = if self.is_index_local() {
            1
        } else {
            4 * BLOCK_READ_CONCURRENCY
        };
        let mut located = stream::iter(batches)
            .map(locate_batch)
            .buffer_unordered(concurrency)
            .boxed();
        let mut reads = BTreeMap::new();
        while let Some((batch, frames)) = located.try_next().await? {
            let min_page_number = batch[0];
            for (page_number, frame) in batch.into_iter().zip(frames) {
                // The index lies between the other frames and the boot frames, so no read spans both.
                let key = (
                    frame.start >= self.index.range.end,
                    frame.start / BULK_READ_BYTES,
                );
                let read = reads.entry(key).or_insert(BulkRead {
                    range: frame.clone(),
                    min_page_number,
                    sample_pages: [page_number; SAMPLE_PAGE_COUNT],
                });
                let sample_index = frame.start * SAMPLE_PAGE_COUNT as u64 / BULK_READ_BYTES;
                read.sample_pages[sample_index as usize % SAMPLE_PAGE_COUNT] = page_number;
                read.range = read.range.start.min(frame.start)..read.range.end.max(frame.end);
                read.min_page_number = read.min_page_number.min(min_page_number);
            }
            tokio::task::yield_now().await;
        }
        Ok(reads.into_values().collect())
    }
}
