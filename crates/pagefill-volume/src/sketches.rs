//! Chooses the trees whose leaf sketches a volume keeps, and finds the sketch of a missing leaf.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
};

use futures::future::try_join_all;
use pagefill_format::{
    PageNumber,
    sketch::{LeafSketch, SketchDirectory},
};
use pagefill_storage::{LayerStack, SectionDownload};

use crate::{Volume, VolumeError};

/// The share of a standby's budget that sketches may take.
const MAX_BUDGET_PERCENT: u64 = 70;
/// Once the tenant's traffic is known, trees that it has not used get sketches only up to this share.
const UNUSED_BUDGET_PERCENT: u64 = 40;
/// A tree whose sketches are local counts this much more, so that noise causes no downloads.
const LOCAL_WEIGHT_FACTOR: f64 = 4.0;
/// What a byte of a tree's later sketches is worth. A stale sketch still has most keys of its leaf.
const UPDATE_WEIGHT_FACTOR: f64 = 0.125;

pub struct FoundSketch {
    pub sketch: LeafSketch,
    /// Whether it is that of an older version of the leaf.
    pub is_stale: bool,
}

/// The sketches of one tree in one layer.
struct Candidate {
    layer_index: usize,
    root: PageNumber,
    byte_count: u64,
    /// The tree's reads for each byte. Zero for a tree that the tenant has not used.
    density: f64,
}

/// Returns the layer indexes and roots of those that fit. `candidates` are in the order of their
/// layers, and then in that which the schema suggests.
fn choose_trees(mut candidates: Vec<Candidate>, budget_bytes: u64) -> Vec<(usize, PageNumber)> {
    let has_traffic = candidates.iter().any(|candidate| candidate.density > 0.0);
    candidates.sort_by(|left, right| right.density.total_cmp(&left.density));
    let mut total_bytes = 0u64;
    let take_budget = |candidate: Candidate| {
        let percent = match has_traffic && candidate.density == 0.0 {
            true => UNUSED_BUDGET_PERCENT,
            false => MAX_BUDGET_PERCENT,
        };
        let new_total = total_bytes.checked_add(candidate.byte_count);
        total_bytes = new_total.filter(|total| *total <= budget_bytes * percent / 100)?;
        Some((candidate.layer_index, candidate.root))
    };
    candidates.into_iter().filter_map(take_budget).collect()
}

impl Volume {
    /// Returns the disk space of the local sketches.
    pub(crate) fn measure_sketches(stack: &LayerStack) -> u64 {
        (stack
            .layers
            .iter()
            .map(|layer| layer.measure_local_sketches()))
        .sum()
    }

    fn list_sketch_candidates(&self, stack: &LayerStack) -> Vec<Candidate> {
        let trees = self.list_tree_usage().into_iter();
        let use_counts = BTreeMap::from_iter(trees.map(|tree| (tree.root, tree.use_count as f64)));
        let (mut candidates, mut first_densities) = (Vec::new(), BTreeMap::new());
        for (layer_index, layer) in stack.layers.iter().enumerate() {
            for tree in layer.iter_sketched_trees() {
                let (root, byte_count) = (tree.root, tree.get_length());
                let density = match first_densities.entry(root) {
                    Entry::Occupied(entry) => entry.get() * UPDATE_WEIGHT_FACTOR,
                    Entry::Vacant(entry) => {
                        let use_count = use_counts.get(&root).copied().unwrap_or(0.0);
                        *entry.insert(use_count / byte_count.max(1) as f64)
                    }
                };
                let factor = match layer.has_local_sketches(root) {
                    true => LOCAL_WEIGHT_FACTOR,
                    false => 1.0,
                };
                candidates.push(Candidate {
                    layer_index,
                    root,
                    byte_count,
                    density: density * factor,
                });
            }
        }
        candidates
    }

    /// Copies the sketches of the most useful trees to the disk, and discards those of the others.
    pub(crate) async fn copy_sketches(
        &self,
        stack: &LayerStack,
        download: SectionDownload<'_>,
    ) -> Result<(), VolumeError> {
        let budget_bytes = self.get_standby_budget();
        let layers = stack.layers.iter();
        try_join_all(
            layers
                .clone()
                .map(|layer| layer.download_sketch_directory(download)),
        )
        .await?;
        let mut roots = vec![BTreeSet::new(); stack.layers.len()];
        for (layer_index, root) in choose_trees(self.list_sketch_candidates(stack), budget_bytes) {
            roots[layer_index].insert(root);
        }
        let layers = layers.zip(&roots);
        try_join_all(layers.map(|(layer, roots)| layer.keep_sketches(roots, download))).await?;
        Ok(())
    }

    /// Returns the directory whose prefix lengths the sketches of all layers share, if any has sketches.
    pub fn find_sketch_directory(&self) -> Option<Arc<SketchDirectory>> {
        let stack = self.get_base_stack();
        let mut directories = stack
            .layers
            .iter()
            .filter_map(|layer| layer.get_sketch_directory());
        directories
            .find(|directory| !directory.trees.is_empty())
            .cloned()
    }

    /// Returns the newest local sketch of `leaf`. It is fit only for finding out which pages a request needs.
    pub fn read_sketch(&self, leaf: PageNumber, usable_size: usize) -> Option<FoundSketch> {
        let stack = self.get_base_stack();
        let layers = stack
            .layers
            .iter()
            .rev()
            .filter(|layer| layer.pages.contains(leaf));
        for (age, layer) in layers.enumerate() {
            if let Some(sketch) = layer.read_sketch(leaf, usable_size) {
                return Some(FoundSketch {
                    sketch,
                    is_stale: age > 0,
                });
            }
            // An interior page may have been a leaf before.
            if layer.skeleton_pages.contains(leaf) {
                break;
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn used_trees_come_first_and_leave_less_for_the_others() {
        let choose = |weights: [f64; 4]| {
            let trees = (2..).zip([30, 30, 45, 5]).zip(weights);
            let candidates = trees.map(|((root, byte_count), weight)| Candidate {
                layer_index: 0,
                root,
                byte_count,
                density: weight / byte_count as f64,
            });
            let trees = choose_trees(candidates.collect(), 100).into_iter();
            Vec::from_iter(BTreeSet::from_iter(trees.map(|(_, root)| root)))
        };
        assert_eq!(choose([0.0; 4]), [2, 3, 5]);
        assert_eq!(choose([0.0, 1.0, 0.0, 0.0]), [3, 5]);
        assert_eq!(choose([0.0, 1.0, 9.0, 0.0]), [4]);
    }
}
