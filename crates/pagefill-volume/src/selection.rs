//! Selects the pages that a standby keeps besides the recent ones, by expected reads for each page.
//!
//! The candidates are the pages of each frequency level, and the rest of each whole tree. See
//! `journal/standby-selection.md`.

use pagefill_format::{PageNumber, TreeSampler};
use roaring::{MultiOps, RoaringBitmap};
use serde::{Deserialize, Serialize};

use crate::page_frequencies::PageFrequencies;

/// How many pages of each interior level of a tree are read to estimate its size and use.
const SAMPLE_WIDTH: usize = 128;
/// The reads that a tree is assumed to have had besides the counted ones, so that small trees come first.
const PRIOR_READ_COUNT: f64 = 0.25;
/// A larger tree is selected only once it has been read.
const MAX_UNREAD_TREE_BYTES: u64 = 4 << 20;
/// The advantage of a tree that the standby has already.
const HYSTERESIS_FACTOR: f64 = 1.5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TreeUsage {
    pub root: PageNumber,
    /// The number of interior levels.
    pub height: usize,
    /// An estimate in a large tree.
    pub leaf_count: u64,
    /// The estimated recent reads of its leaves. It is zero only if the tree was not read.
    pub use_count: u64,
}

/// A tree, and what its leaves that no frequency level selects would be worth.
pub(crate) struct TreeMeasurement {
    pub usage: TreeUsage,
    other_leaf_count: u64,
    /// By the Good-Turing estimate, leaves that were read once predict the reads of unread ones.
    other_read_count: f64,
}

/// Returns every tree of the database, those with the most reads for each leaf first.
pub(crate) fn measure_trees(
    sampler: &TreeSampler,
    frequencies: &PageFrequencies,
) -> Vec<TreeMeasurement> {
    let reused_pages = frequencies.list_reused_pages();
    let measure_tree = |root| {
        let sample = sampler.sample_tree(root, SAMPLE_WIDTH);
        let scale_count = |count: u64| (count as f64 * sample.scale) as u64;
        let root_read_count = frequencies.count_reads(&RoaringBitmap::from([root]));
        TreeMeasurement {
            usage: TreeUsage {
                root,
                height: sample.height,
                leaf_count: scale_count(sample.leaves.len()).max(1),
                use_count: scale_count(frequencies.count_reads(&sample.leaves))
                    .max(root_read_count),
            },
            other_leaf_count: scale_count(sample.leaves.difference_len(&reused_pages)).max(1),
            other_read_count: scale_count(sample.leaves.intersection_len(&frequencies.levels[0]))
                as f64
                + if root_read_count > 0 { 1.0 } else { 0.0 },
        }
    };
    let mut trees = Vec::from_iter(sampler.list_roots().into_iter().map(measure_tree));
    let get_density = |tree: &TreeMeasurement| {
        (tree.usage.use_count as f64 + PRIOR_READ_COUNT) / tree.usage.leaf_count as f64
    };
    trees.sort_by(|left, right| get_density(right).total_cmp(&get_density(left)));
    trees
}

enum Candidate<'a> {
    Level(RoaringBitmap),
    /// Pages that were read once. They are left to the recent pages, which only need the room.
    SingleReads(u64),
    Tree(&'a TreeMeasurement),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Selection {
    /// Disjoint, in descending order of their expected reads for each page.
    groups: Vec<RoaringBitmap>,
    /// The roots of the trees whose leaves are all selected.
    roots: RoaringBitmap,
}

/// Returns how many of `capacity` pages may be selected. Recent pages are reused more often than
/// their counts show, so they always have the rest.
fn get_max_selected_count(capacity: u64) -> u64 {
    capacity - capacity / 4
}

impl Selection {
    /// Returns the groups as far as they fit. A standby can have less room than its owner assumed.
    pub fn list_groups(&self, capacity: u64) -> Vec<RoaringBitmap> {
        let mut room = get_max_selected_count(capacity);
        let take_room = |pages: &RoaringBitmap| {
            let mut pages = (room > 0).then(|| pages.clone())?;
            pages.remove_biggest(pages.len().saturating_sub(room));
            room -= pages.len();
            Some(pages)
        };
        self.groups.iter().map_while(take_room).collect()
    }

    /// Returns the number of pages in `list_groups`.
    pub fn count_pages(&self, capacity: u64) -> u64 {
        (self.groups.iter().map(RoaringBitmap::len).sum::<u64>())
            .min(get_max_selected_count(capacity))
    }
}

pub(crate) struct SelectionInput<'a> {
    pub frequencies: &'a PageFrequencies,
    pub trees: &'a [TreeMeasurement],
    /// Pages that the standby has anyway.
    pub skeleton_pages: &'a RoaringBitmap,
    pub previous: &'a Selection,
    pub page_bytes: u64,
    /// The room for selected and recent pages together.
    pub capacity: u64,
}

impl SelectionInput<'_> {
    /// Returns each candidate with its expected reads for each page, in the unit of the counts.
    fn rank_candidates(&self) -> Vec<(f64, Candidate<'_>)> {
        let [single_pages, levels @ ..] =
            (self.frequencies.levels.each_ref()).map(|pages| pages - self.skeleton_pages);
        let single_rate = (levels[0].len() + 1) as f64 / (single_pages.len() + 1) as f64;
        let mut candidates = vec![(
            single_rate.min(1.0),
            Candidate::SingleReads(single_pages.len()),
        )];
        for (level, pages) in (1..).zip(levels) {
            candidates.push((f64::from(1 << level) - 0.5, Candidate::Level(pages)));
        }
        for tree in self.trees {
            let TreeUsage {
                root,
                height,
                leaf_count,
                use_count,
            } = tree.usage;
            let is_small = leaf_count * self.page_bytes <= MAX_UNREAD_TREE_BYTES;
            if height > 0 && (use_count > 0 || is_small) {
                let mut rate =
                    (tree.other_read_count + PRIOR_READ_COUNT) / tree.other_leaf_count as f64;
                if self.previous.roots.contains(root) {
                    rate *= HYSTERESIS_FACTOR;
                }
                candidates.push((rate, Candidate::Tree(tree)));
            }
        }
        candidates.sort_by(|(left, _), (right, _)| right.total_cmp(left));
        candidates
    }

    /// `list_leaves` returns all leaves of the tree with a given root.
    pub fn select_pages(&self, list_leaves: impl Fn(PageNumber) -> RoaringBitmap) -> Selection {
        let (mut selection, mut selected_pages) = (Selection::default(), RoaringBitmap::new());
        let previous_pages = self.previous.groups.iter().union();
        let mut room = get_max_selected_count(self.capacity);
        let min_recent_count = self.capacity - room;
        for (_, candidate) in self.rank_candidates() {
            let group = match candidate {
                Candidate::Level(pages) => {
                    let pages = pages - &selected_pages;
                    let (kept, new) = (&pages & &previous_pages, pages - &previous_pages);
                    kept.iter().chain(&new).take(room as usize).collect()
                }
                Candidate::SingleReads(page_count) => {
                    room = room.saturating_sub(page_count.saturating_sub(min_recent_count));
                    continue;
                }
                // The count is an estimate, and includes leaves that need no room.
                Candidate::Tree(tree) if tree.other_leaf_count <= 2 * room => {
                    let leaves =
                        list_leaves(tree.usage.root) - self.skeleton_pages - &selected_pages;
                    if leaves.len() > room {
                        continue;
                    }
                    selection.roots.insert(tree.usage.root);
                    leaves
                }
                Candidate::Tree(_) => continue,
            };
            room -= group.len();
            selected_pages |= &group;
            selection
                .groups
                .extend((!group.is_empty()).then_some(group));
        }
        selection
    }
}
