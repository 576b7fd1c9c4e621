//! Cold descents: reads that bring a missing page together with the pages below it. They need no
//! page index, so each B-tree costs one round trip.
//!
//! A descent is a guess. Whatever it does not bring is fetched through the index.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use pagefill_format::{LayerId, PageNumber, PageSource, btree::BtreePage};
use pagefill_storage::{Layer, LayerStack};
use pagefill_store::Priority;
use parking_lot::Mutex;

use crate::{Volume, fetch::PendingRead};

/// The largest read of a descent.
const MAX_DESCENT_BYTES: u64 = 2 << 20;
/// The same while the link is scarce, or without a standby cache. A lost tenant has about this much of it in a round trip.
const MAX_SCARCE_DESCENT_BYTES: u32 = 38 << 10;
/// A descent saves round trips with bytes. Past this much on a server the bytes cost more, and misses use the index.
pub(crate) const MAX_DESCENT_BYTES_IN_FLIGHT: usize = 12 << 20;
const MAX_RECENT_PART_COUNT: usize = 256;

/// A step of a search, from an interior page or its outline to a child that is not local.
#[derive(Clone, Copy, Debug)]
pub struct Edge {
    pub parent: PageNumber,
    pub child: PageNumber,
}

/// The layer and offset of the parts that were read lately, which a repeated search must not read again.
#[derive(Default)]
pub(crate) struct RecentParts(Mutex<BTreeSet<(LayerId, u64)>>);

impl RecentParts {
    /// Returns whether the part is new.
    fn insert(&self, layer_id: LayerId, offset: u64) -> bool {
        let mut parts = self.0.lock();
        if parts.len() >= MAX_RECENT_PART_COUNT {
            parts.clear();
        }
        parts.insert((layer_id, offset))
    }
}

/// Returns the frames of `layer` that hold the part `anchor` of `page_number`, or its whole subtree
/// if the layer does not divide it.
fn list_descent_ranges(
    layer: &Layer,
    page_number: PageNumber,
    anchor: PageNumber,
) -> Vec<Range<u64>> {
    let is_small = |range: &Range<u64>| range.end - range.start <= MAX_DESCENT_BYTES;
    if layer.divisions.is_divided(page_number) {
        let ranges = layer.divisions.iter_ranges(anchor);
        return ranges.filter(is_small).collect();
    }
    let subtree = layer.find_subtree(page_number).into_iter();
    subtree
        .flat_map(|extent| [extent.start..extent.end, extent.start..extent.leaf_end])
        .filter(is_small)
        .take(1)
        .collect()
}

impl Volume {
    /// Writes the outline of a missing interior page into `page`, the zeroed usable part of a page.
    /// Returns whether there is one. It is fit only for finding out which pages a search needs.
    pub fn read_outline(&self, page_number: PageNumber, page: &mut [u8]) -> bool {
        let stack = self.get_base_stack();
        let mut layers = stack.layers.iter();
        let outline = layers.find_map(|layer| layer.divisions.find_outline(page_number));
        outline.is_some_and(|outline| outline.write_page(page).is_some())
    }

    /// Starts or joins a read. Returns `None` if the server's descents hold too many bytes, or the link has no room for it.
    fn start_descent_read(
        self: &Arc<Self>,
        layer: &Arc<Layer>,
        range: Range<u64>,
    ) -> Option<PendingRead> {
        if let Some(read) = self.pending_reads.find(layer.get_id(), &range) {
            return Some(read);
        }
        let budget = &self.limits.descent_bytes;
        let length = (range.end - range.start) as u32;
        // After a failure, all tenants without a standby cache would descend before any queue shows.
        if length > MAX_SCARCE_DESCENT_BYTES
            && (self.log.bucket.store.is_link_scarce() || self.get_standby_budget() == 0)
        {
            return None;
        }
        let permit = budget.clone().try_acquire_many_owned(length).ok()?;
        Some(self.start_charged_read(layer, range, 0, Priority::Urgent, Some(permit)))
    }

    /// Starts reading the interior page `page_number`, with its leaves unless it is divided.
    /// Returns the reads of the layer that holds the page, or `None` if that takes the index.
    pub(crate) fn start_descent(
        self: &Arc<Self>,
        stack: &LayerStack,
        page_number: PageNumber,
    ) -> Option<Vec<PendingRead>> {
        let current_id = stack.find_layer(page_number)?.get_id();
        let mut current_reads = Vec::new();
        // Even a superseded version of a divided page is stored with overflow pages that are current.
        for layer in &stack.layers {
            let is_current = layer.get_id() == current_id;
            for range in list_descent_ranges(layer, page_number, page_number) {
                let is_new = self.recent_parts.insert(layer.get_id(), range.start);
                if is_current {
                    current_reads.push(self.start_descent_read(layer, range)?);
                } else if is_new {
                    drop(self.start_descent_read(layer, range));
                }
            }
        }
        Some(current_reads).filter(|reads| !reads.is_empty())
    }

    /// Returns the anchor of the run that holds the child of `edge`, and the layers to read it from.
    fn locate_run<'a>(
        &self,
        stack: &'a LayerStack,
        Edge { parent, child }: Edge,
    ) -> Option<(PageNumber, &'a [Arc<Layer>])> {
        let layers = &stack.layers[..];
        if layers.iter().any(|layer| layer.divisions.is_divided(child)) {
            return None;
        }
        if self.state.read().needs_fetch(parent) {
            return Some((child, layers));
        }
        let current_layer = stack.find_layer(child)?;
        let is_interior = current_layer.skeleton_pages.contains(child);
        if self.is_subtree_root(child) || (!is_interior && current_layer.is_index_local()) {
            return None;
        }
        let page = self.read_page(parent).ok()?;
        let siblings = BtreePage::parse(parent, &page, page.len())?.list_children();
        let is_anchor = |page: &PageNumber| {
            let mut layers = layers.iter();
            layers.any(|layer| layer.divisions.is_anchor(*page))
        };
        let earlier_siblings = siblings.into_iter().rev();
        let mut earlier_siblings = earlier_siblings.skip_while(|sibling| *sibling != child);
        let anchor = earlier_siblings.find(is_anchor).unwrap_or(child);
        Some(match is_interior {
            true => (anchor, layers),
            false => (anchor, std::slice::from_ref(current_layer)),
        })
    }

    /// Starts reading the part below each of `edges`, unless the index locates the child as fast.
    pub fn start_part_reads(self: &Arc<Self>, edges: &[Edge]) {
        let stack = self.get_base_stack();
        for edge in edges {
            let Some((anchor, layers)) = self.locate_run(&stack, *edge) else {
                continue;
            };
            for layer in layers {
                for range in list_descent_ranges(layer, edge.parent, anchor) {
                    if self.recent_parts.insert(layer.get_id(), range.start) {
                        drop(self.start_descent_read(layer, range));
                    }
                }
            }
        }
    }
}
