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
    /// Zero for a tree that the tenant has not used.
    use_count: u64,
    is_local: bool,
}

/// Returns the layer indexes and roots of those that fit. `candidates` are in the order of their
/// layers, and then in that which the schema suggests.
fn choose_trees(candidates: Vec<Candidate>, budget_bytes: u64) -> Vec<(usize, PageNumber)> {
    let has_traffic = candidates.iter().any(|candidate| candidate.use_count > 0);
    let mut first_densities = BTreeMap::new();
    let add_density = |candidate: Candidate| {
        let density = match first_densities.entry(candidate.root) {
            Entry::Occupied(entry) => entry.get() * UPDATE_WEIGHT_FACTOR,
            Entry::Vacant(entry) => {
                *entry.insert(candidate.use_count as f64 / candidate.byte_count.max(1) as f64)
            }
        };
        match candidate.is_local {
            true => (density * LOCAL_WEIGHT_FACTOR, candidate),
            false => (density, candidate),
        }
    };
    let mut candidates = Vec::from_iter(candidates.into_iter().map(add_density));
    candidates.sort_by(|(left, _), (right, _)| right.total_cmp(left));
    let mut total_bytes = 0u64;
    let take_budget = |(_, candidate): (f64, Candidate)| {
        let percent = match has_traffic && candidate.use_count == 0 {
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
        let use_counts = BTreeMap::from_iter(trees.map(|tree| (tree.root, tree.use_count)));
        let mut candidates = Vec::new();
        for (layer_index, layer) in stack.layers.iter().enumerate() {
            candidates.extend(layer.iter_sketched_trees().map(|tree| Candidate {
                layer_index,
                root: tree.root,
                byte_count: tree.get_length(),
                use_count: use_counts.get(&tree.root).copied().unwrap_or(0),
                is_local: layer.has_local_sketches(tree.root),
            }));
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

    /// Each tree is its layer's index, its root, its bytes and its reads.
    fn choose_sorted(
        trees: impl IntoIterator<Item = (usize, PageNumber, u64, u64)>,
    ) -> Vec<(usize, PageNumber)> {
        let create_candidate = |(layer_index, root, byte_count, use_count)| Candidate {
            layer_index,
            root,
            byte_count,
            use_count,
            is_local: false,
        };
        let mut chosen = choose_trees(trees.into_iter().map(create_candidate).collect(), 100);
        chosen.sort_unstable();
        chosen
    }

    #[test]
    fn used_trees_come_first_and_leave_less_for_the_others() {
        let choose = |use_counts: [u64; 4]| {
            let trees = (2..).zip([30, 30, 45, 5]).zip(use_counts);
            let trees =
                trees.map(|((root, byte_count), use_count)| (0, root, byte_count, use_count));
            Vec::from_iter(choose_sorted(trees).into_iter().map(|(_, root)| root))
        };
        assert_eq!(choose([0; 4]), [2, 3, 5]);
        assert_eq!(choose([0, 1, 0, 0]), [3, 5]);
        assert_eq!(choose([0, 1, 9, 0]), [4]);
    }

    #[test]
    fn updates_of_one_tree_do_not_displace_another_tree() {
        for use_count in [0, 1] {
            let trees = [(0, 2, 30), (0, 3, 30), (1, 2, 20), (2, 2, 5)];
            let trees = trees.map(|(index, root, byte_count)| (index, root, byte_count, use_count));
            assert_eq!(choose_sorted(trees), [(0, 2), (0, 3), (2, 2)]);
        }
    }
}
