//! Opens one layer from its trailer, and reads its frames by ranged requests.

mod blocks;
mod index;
mod sketches;

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use futures::future::try_join_all;
use pagefill_format::{
    Divisions, FormatError, LayerDescriptor, LayerId, LayerImage, LayerKind, LayerSummary,
    PageNumber, PageSize, SEGMENT_BYTES, Subtree,
    envelope::Envelope,
    frame::{Frame, measure_whole_frames},
    page_index::get_index_length,
    sketch::FIRST_SKETCH_BLOCK_NUMBER,
};
use pagefill_store::Priority;
use parking_lot::Mutex;
use roaring::RoaringBitmap;

use self::{blocks::BlockSection, sketches::LocalSketches};
pub use self::{
    blocks::{BlockSource, SectionDownload},
    index::BulkRead,
};
use crate::{
    FrameRun, StorageError, TenantBucket,
    bucket::{report_corruption, retry_corrupt_read},
    reads::coalesce_ranges,
};

/// Where the pages below one lowest interior page are stored.
#[derive(Clone, Copy, Debug)]
pub struct SubtreeExtent {
    root: PageNumber,
    pub start: u64,
    /// The end of the root and its leaves, and the start of their overflow pages.
    pub leaf_end: u64,
    pub end: u64,
}

pub struct Layer {
    pub descriptor: LayerDescriptor,
    pub pages: RoaringBitmap,
    pub skeleton_pages: RoaringBitmap,
    pub divisions: Arc<Divisions>,
    pub(crate) trailer: Bytes,
    bucket: TenantBucket,
    page_size: PageSize,
    /// Sorted by root.
    subtrees: Vec<SubtreeExtent>,
    sketches: BlockSection,
    local_sketches: LocalSketches,
    index: BlockSection,
    boot_frames: HashMap<PageNumber, Range<u64>>,
    cached_blocks: Mutex<BTreeMap<u64, Bytes>>,
}

fn get_origin_bucket(bucket: &TenantBucket, descriptor: &LayerDescriptor) -> TenantBucket {
    TenantBucket::new(
        &bucket.store,
        descriptor.origin.as_ref().unwrap_or(&bucket.tenant),
    )
}

/// Returns the extent of each subtree, sorted by root, and the offset at which the last one ends.
fn locate_subtrees(subtrees: &[Subtree]) -> (Vec<SubtreeExtent>, u64) {
    let mut extents = Vec::with_capacity(subtrees.len());
    let mut end = 0u64;
    for subtree in subtrees {
        let (start, leaf_end) = (end, end.saturating_add(subtree.leaf_length));
        end = leaf_end.saturating_add(subtree.overflow_length);
        extents.push(SubtreeExtent {
            root: subtree.root,
            start,
            leaf_end,
            end,
        });
    }
    extents.sort_unstable_by_key(|extent| extent.root);
    (extents, end)
}

async fn read_segments(
    bucket: &TenantBucket,
    layer_id: LayerId,
    range: Range<u64>,
    priority: Priority,
) -> Result<Bytes, StorageError> {
    let read_segment = async |segment_number: u64| {
        let base = segment_number * SEGMENT_BYTES;
        let range = range.start.saturating_sub(base)..(range.end - base).min(SEGMENT_BYTES);
        bucket
            .store
            .get_range(
                &bucket.format_segment_key(layer_id, segment_number),
                range,
                priority,
            )
            .await
    };
    let segment_numbers = range.start / SEGMENT_BYTES..range.end.div_ceil(SEGMENT_BYTES);
    let mut parts = try_join_all(segment_numbers.map(read_segment)).await?;
    Ok(if parts.len() == 1 {
        parts.remove(0)
    } else {
        parts.concat().into()
    })
}

impl Layer {
    /// Opens a layer from `trailer`, or else from the trailer in its last segments.
    pub(crate) async fn load(
        bucket: &TenantBucket,
        page_size: PageSize,
        descriptor: &LayerDescriptor,
        trailer: Option<&Bytes>,
        priority: Priority,
    ) -> Result<Arc<Self>, StorageError> {
        let open = |trailer| {
            Self::new(
                bucket,
                page_size,
                LayerImage {
                    descriptor: descriptor.clone(),
                    trailer,
                },
            )
        };
        if let Some(trailer) = trailer {
            return open(Bytes::copy_from_slice(trailer));
        }
        let (origin, range) = (
            get_origin_bucket(bucket, descriptor),
            descriptor.trailer_offset..descriptor.length,
        );
        retry_corrupt_read(|| async {
            open(read_segments(&origin, descriptor.id, range.clone(), priority).await?)
        })
        .await
    }

    pub fn new(
        bucket: &TenantBucket,
        page_size: PageSize,
        image: LayerImage,
    ) -> Result<Arc<Self>, StorageError> {
        let bucket = get_origin_bucket(bucket, &image.descriptor);
        let key = bucket.format_segment_key(
            image.descriptor.id,
            image.descriptor.trailer_offset / SEGMENT_BYTES,
        );
        Self::parse(bucket, page_size, image)
            .map(Arc::new)
            .map_err(report_corruption(&key))
    }

    fn parse(
        bucket: TenantBucket,
        page_size: PageSize,
        image: LayerImage,
    ) -> Result<Self, FormatError> {
        let LayerImage {
            descriptor,
            trailer,
        } = image;
        descriptor.validate()?;
        let reject =
            || FormatError::malformed("layer trailer", "its offsets disagree with its descriptor");
        let get_section = |range: Range<u64>| {
            let to_index =
                |offset: u64| usize::try_from(offset.checked_sub(descriptor.trailer_offset)?).ok();
            trailer.get(to_index(range.start)?..to_index(range.end)?)
        };
        let summary = LayerSummary::decode(
            get_section(descriptor.summary_offset..descriptor.length).ok_or_else(reject)?,
        )?;

        let mut boot_frames = HashMap::new();
        let mut offset = summary.boot_offset;
        for frame in Frame::parse_all(
            descriptor.id,
            get_section(offset..descriptor.summary_offset).ok_or_else(reject)?,
        )? {
            let range = offset..offset + frame.get_stored_length() as u64;
            offset = range.end;
            boot_frames.extend(
                frame
                    .iter_page_numbers()
                    .map(|page_number| (page_number, range.clone())),
            );
        }

        let (subtrees, end) = locate_subtrees(&summary.subtrees);
        let frame_end =
            (summary.index_offset.checked_sub(summary.sketch_length)).ok_or_else(reject)?;
        let is_consistent = trailer.len() as u64 == descriptor.length - descriptor.trailer_offset
            && summary.nonce == descriptor.id.nonce
            && end <= frame_end
            && (summary.divisions.parts.iter())
                .all(|part| part.offset.saturating_add(part.length) <= frame_end)
            && !summary.pages.contains(0)
            && boot_frames
                .keys()
                .all(|page_number| summary.pages.contains(*page_number))
            && summary.pages.max() <= Some(descriptor.database_page_count)
            && match summary.boot_offset.checked_sub(summary.index_offset) {
                Some(0) => summary
                    .pages
                    .iter()
                    .all(|page_number| boot_frames.contains_key(&page_number)),
                index_length => [1, 2].iter().any(|entries_per_page| {
                    index_length == Some(get_index_length(entries_per_page * summary.pages.len()))
                }),
            };
        is_consistent.then_some(()).ok_or_else(reject)?;
        // An index in the trailer is never read again, so damage in transit must be found now.
        let index = BlockSection::new(summary.index_offset..summary.boot_offset, 0);
        index.verify_blocks(
            descriptor.id,
            0,
            get_section(index.range.clone()).unwrap_or_default(),
        )?;
        Ok(Self {
            descriptor,
            pages: summary.pages,
            skeleton_pages: summary.skeleton_pages,
            divisions: summary.divisions.into(),
            trailer,
            bucket,
            page_size,
            subtrees,
            sketches: BlockSection::new(frame_end..summary.index_offset, FIRST_SKETCH_BLOCK_NUMBER),
            local_sketches: LocalSketches::default(),
            index,
            boot_frames,
            cached_blocks: Mutex::default(),
        })
    }

    /// Fails unless the layer's segments end in its trailer, of which a reader may have had a copy.
    pub(crate) async fn verify_stored_trailer(
        &self,
        priority: Priority,
    ) -> Result<(), StorageError> {
        let (id, range) = (
            self.get_id(),
            self.descriptor.trailer_offset..self.descriptor.length,
        );
        if id.kind == LayerKind::Commit && self.get_resident_frames().is_some() {
            return Ok(());
        }
        let key = self
            .bucket
            .format_segment_key(id, range.start / SEGMENT_BYTES);
        let mismatch = || {
            report_corruption(&key)(FormatError::malformed(
                "layer trailer",
                "it differs from its copy",
            ))
        };
        retry_corrupt_read(|| async {
            let stored = read_segments(&self.bucket, id, range.clone(), priority).await?;
            (stored == self.trailer).then_some(()).ok_or_else(mismatch)
        })
        .await
    }

    /// Returns the tenant under whose keys the segments are stored.
    pub(crate) fn get_tenant(&self) -> &pagefill_format::TenantName {
        &self.bucket.tenant
    }

    pub fn get_id(&self) -> LayerId {
        self.descriptor.id
    }

    pub fn find_subtree(&self, root: PageNumber) -> Option<SubtreeExtent> {
        self.subtrees
            .binary_search_by_key(&root, |subtree| subtree.root)
            .ok()
            .map(|index| self.subtrees[index])
    }

    /// Returns the earliest known frame boundary at most `max_distance` before the frame at `offset`.
    pub fn find_boundary_before(&self, offset: u64, max_distance: u64) -> u64 {
        let starts = self.subtrees.iter().map(|subtree| subtree.start).chain([0]);
        let is_near = |start: &u64| {
            offset < self.sketches.range.start && offset.abs_diff(*start) <= max_distance
        };
        starts.filter(is_near).fold(offset, u64::min)
    }

    /// Returns the root of the subtree whose frames include `offset`.
    pub fn find_subtree_root(&self, offset: u64) -> Option<PageNumber> {
        let mut subtrees = self.subtrees.iter();
        subtrees
            .find(|subtree| (subtree.start..subtree.end).contains(&offset))
            .map(|subtree| subtree.root)
    }

    /// Returns whether the pages are grouped by subtree, as they are in every layer of some size.
    pub fn has_subtrees(&self) -> bool {
        !self.subtrees.is_empty()
    }

    /// Returns how many subtrees store their root and leaves in at most `max_bytes`.
    pub fn count_small_subtrees(&self, max_bytes: u64) -> u64 {
        let subtrees = self.subtrees.iter();
        subtrees
            .filter(|subtree| subtree.leaf_end - subtree.start <= max_bytes)
            .count() as u64
    }

    /// Returns the roots of the subtrees, those that are cheapest to read with their leaves first.
    pub fn list_subtree_roots_by_size(&self) -> Vec<PageNumber> {
        let mut subtrees = self.subtrees.clone();
        subtrees.sort_by_key(|subtree| subtree.leaf_end - subtree.start);
        subtrees.iter().map(|subtree| subtree.root).collect()
    }

    /// Returns the range of all frames that the trailer does not hold.
    pub fn get_frame_range(&self) -> Range<u64> {
        0..self.sketches.range.start
    }

    /// Returns the range of the frames that belong to no subtree.
    pub fn find_unordered_range(&self) -> Range<u64> {
        let ends = self.subtrees.iter().map(|subtree| subtree.end);
        ends.max().unwrap_or(0)..self.get_frame_range().end
    }

    /// Returns `coalesce_ranges` of `frames`, with no range across the index.
    pub fn coalesce_frames(
        &self,
        frames: Vec<Range<u64>>,
        max_gap: u64,
        max_length: u64,
    ) -> Vec<Range<u64>> {
        let (boot, others): (Vec<_>, _) = frames
            .into_iter()
            .partition(|frame| frame.start >= self.index.range.end);
        [boot, others]
            .into_iter()
            .flat_map(|frames| coalesce_ranges(frames, max_gap, max_length))
            .collect()
    }

    fn get_trailer_bytes(&self, range: &Range<u64>) -> Option<Bytes> {
        let start = range.start.checked_sub(self.descriptor.trailer_offset)?;
        let end = range.end.checked_sub(self.descriptor.trailer_offset)?;
        (end <= self.trailer.len() as u64).then(|| self.trailer.slice(start as usize..end as usize))
    }

    fn to_frame_run(&self, bytes: Bytes) -> FrameRun {
        FrameRun {
            layer_id: self.get_id(),
            page_size: self.page_size,
            bytes,
        }
    }

    pub fn is_boot_page(&self, page_number: PageNumber) -> bool {
        self.boot_frames.contains_key(&page_number)
    }

    /// Returns the frame of a page that the trailer holds.
    pub fn get_boot_frame(&self, page_number: PageNumber) -> Option<FrameRun> {
        self.get_trailer_bytes(self.boot_frames.get(&page_number)?)
            .map(|bytes| self.to_frame_run(bytes))
    }

    /// Returns every frame, when the trailer is the whole layer.
    pub fn get_resident_frames(&self) -> Option<FrameRun> {
        let is_resident = self.index.range.end == 0;
        self.get_trailer_bytes(&(0..self.descriptor.summary_offset))
            .filter(|_| is_resident)
            .map(|bytes| self.to_frame_run(bytes))
    }

    async fn read_verified(
        &self,
        range: Range<u64>,
        priority: Priority,
        verify: impl Fn(&[u8]) -> Result<(), FormatError>,
    ) -> Result<Bytes, StorageError> {
        retry_corrupt_read(|| async {
            let bytes = match self.get_trailer_bytes(&range) {
                Some(bytes) => bytes,
                None => read_segments(&self.bucket, self.get_id(), range.clone(), priority).await?,
            };
            verify(&bytes)
                .map(|()| bytes)
                .map_err(|cause| StorageError::Corrupt {
                    key: self
                        .bucket
                        .format_segment_key(self.get_id(), range.start / SEGMENT_BYTES),
                    cause,
                })
        })
        .await
    }

    /// Reads `range`, which starts and ends at frame boundaries, and the frames in `extra_bytes` after it.
    pub async fn read_frames(
        &self,
        range: Range<u64>,
        extra_bytes: u64,
        priority: Priority,
    ) -> Result<FrameRun, StorageError> {
        let end = (range.end + extra_bytes)
            .min(self.sketches.range.start)
            .max(range.end);
        let measure =
            |bytes: &[u8]| measure_whole_frames(bytes).max((range.end - range.start) as usize);
        let verify =
            |bytes: &[u8]| Frame::parse_all(self.get_id(), &bytes[..measure(bytes)]).map(drop);
        let bytes = self
            .read_verified(range.start..end, priority, verify)
            .await?;
        Ok(self.to_frame_run(bytes.slice(..measure(&bytes))))
    }
}
