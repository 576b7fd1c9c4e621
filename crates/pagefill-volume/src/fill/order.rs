//! Orders the reads of a fill by the misses that each byte avoids. See `journal/fill-order.md`.
//!
//! A byte is worth the reads of its tree for each stored byte, corrected by the used pages near it.
//! Reads of about equal worth form a class, which advances through the file.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use pagefill_format::{LayerId, PageSource, btree::DatabaseHeader, list_tree_level};
use pagefill_storage::{BulkRead, Layer, LayerStack};
use roaring::{MultiOps, RoaringBitmap};

use crate::Volume;

const REGION_BYTES: u64 = 1 << 20;
/// The reads that a tree is assumed to have had besides the counted ones, so that small trees come first.
const PRIOR_READ_COUNT: f64 = 0.25;
const MAX_SAMPLED_PAGE_COUNT: u64 = 2048;
/// A region's own sampled pages weigh as much as its tree once it has this many.
const PRIOR_SAMPLE_COUNT: f64 = 4.0;
/// A class is the binary logarithm of a read's worth over the mean.
const MIN_CLASS: i8 = -3;
const MAX_CLASS: i8 = 5;
/// A layer that is this many times smaller than the snapshot comes first: compaction replaces it soon.
const SMALL_LAYER_RATIO: u64 = 50;
/// The page reads a second that an idle tenant is assumed to have.
const MIN_READ_RATE: f64 = 0.01;

/// A layer, the absent pages in it, and one read.
pub(crate) type PlannedRead = (Arc<Layer>, Arc<RoaringBitmap>, BulkRead);
/// A layer, and an offset in it divided by `REGION_BYTES`.
type Region = (LayerId, u64);

/// The expected share of a tenant's page reads in each region. It is empty if nothing was read.
#[derive(Default)]
pub(crate) struct RegionUsage(BTreeMap<Region, f64>);

impl RegionUsage {
    fn add_range(&mut self, layer_id: LayerId, range: Range<u64>, reads_per_byte: f64) {
        for index in range.start / REGION_BYTES..range.end.div_ceil(REGION_BYTES) {
            let start = range.start.max(index * REGION_BYTES);
            let end = range.end.min((index + 1) * REGION_BYTES);
            *self.0.entry((layer_id, index)).or_default() += reads_per_byte * (end - start) as f64;
        }
    }

    fn normalize_shares(&mut self) {
        let total: f64 = self.0.values().sum();
        self.0.values_mut().for_each(|share| *share /= total);
    }

    /// Returns the class of `read`. Higher classes go first.
    fn classify_read(&self, stack: &LayerStack, (layer, _, read): &PlannedRead) -> i8 {
        if layer.descriptor.length * SMALL_LAYER_RATIO < stack.layers[0].descriptor.length {
            return MAX_CLASS;
        }
        if self.0.is_empty() {
            return 0;
        }
        let share = self
            .0
            .get(&(layer.get_id(), read.range.start / REGION_BYTES));
        let region_count = stack.get_stored_bytes().div_ceil(REGION_BYTES) as f64;
        let class = (share.unwrap_or(&0.0) * region_count).log2().floor();
        (class as i8).clamp(MIN_CLASS, MAX_CLASS)
    }

    /// Sorts `reads` so that the next one is last.
    pub fn sort_reads(&self, stack: &LayerStack, reads: &mut [PlannedRead]) {
        reads.sort_by_cached_key(|planned| {
            let (layer, _, read) = planned;
            let position = (read.min_page_number, read.range.start);
            let class = self.classify_read(stack, planned);
            (class, std::cmp::Reverse(position), layer.get_id().last_txid)
        });
    }

    /// Returns the rank of `read` among those of all tenants: the logarithm to base 4 of the page
    /// reads a second that it serves. `read_rate` is that of its tenant.
    pub fn rank_read(&self, stack: &LayerStack, read: &PlannedRead, read_rate: f64) -> i8 {
        let rate_per_byte = read_rate.max(MIN_READ_RATE) / stack.get_stored_bytes().max(1) as f64;
        ((rate_per_byte.log2() + f64::from(self.classify_read(stack, read))) / 2.0).floor() as i8
    }
}

impl Volume {
    /// Estimates where the next page reads fall. It reads interior pages and the index from the disk.
    pub(crate) fn measure_region_usage(&self, stack: &LayerStack) -> RegionUsage {
        let (mut usage, used_pages) = (RegionUsage::default(), self.list_used_pages().union());
        let header = self.read_page(1).ok().filter(|_| !used_pages.is_empty());
        let Some(header) = header.and_then(|page| DatabaseHeader::parse(&page).ok()) else {
            return usage;
        };
        let trees = self.measure_tree_usage();
        // Opening a database reads its schema, which is no sign of use.
        if trees.iter().all(|tree| tree.use_count == 0) {
            return usage;
        }
        let large_layers = Vec::from_iter(stack.layers.iter().filter(|layer| layer.has_subtrees()));
        for tree in trees.iter().filter(|tree| tree.height > 0) {
            let roots = list_tree_level(self, header.usable_size, tree.root, tree.height - 1);
            let mut extents = Vec::new();
            for layer in &large_layers {
                let subtrees = roots.iter().filter_map(|root| layer.find_subtree(*root));
                extents
                    .extend(subtrees.map(|subtree| (layer.get_id(), subtree.start..subtree.end)));
            }
            let stored_bytes: u64 = extents
                .iter()
                .map(|(_, range)| range.end - range.start)
                .sum();
            let read_count = tree.use_count as f64 + PRIOR_READ_COUNT;
            for (layer_id, range) in extents {
                usage.add_range(layer_id, range, read_count / stored_bytes.max(1) as f64);
            }
        }
        usage.normalize_shares();

        let leaves = used_pages - &stack.layers[0].skeleton_pages;
        let step = leaves.len().div_ceil(MAX_SAMPLED_PAGE_COUNT).max(1);
        let mut sample_counts = BTreeMap::<Region, f64>::new();
        for page_number in leaves.iter().step_by(step as usize) {
            if let Some(layer) = stack.find_layer(page_number)
                && let Some(frame) = layer.locate_page(page_number)
            {
                let region = (layer.get_id(), frame.start / REGION_BYTES);
                *sample_counts.entry(region).or_default() += 1.0;
            }
        }
        let total_count: f64 = sample_counts.values().sum();
        for (region, share) in &mut usage.0 {
            let actual_count = sample_counts.get(region).unwrap_or(&0.0);
            *share *=
                (PRIOR_SAMPLE_COUNT + actual_count) / (PRIOR_SAMPLE_COUNT + *share * total_count);
        }
        usage.normalize_shares();
        usage
    }
}
