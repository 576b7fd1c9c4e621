//! Divides B-trees into parts of about equal stored size, so that a cold descent reads one part.
//!
//! The size of a subtree depends on the schema: 50 kB with wide keys, 50 MB with large pages. A
//! *divided* page has its children grouped into runs, each named by its first child, the *anchor*.
//! A *part* is where a layer stores a run with everything below it. All of this is a hint.

use std::{ops::Range, sync::Arc};

use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{Outline, PageNumber, layout::TreeReader};

/// Below this size a part saves less transfer time than its entries cost.
const MIN_PART_BYTES: u64 = 128 << 10;
/// About half of what a part adds to the summary, as a descent usually reads two parts.
const PART_COST_BYTES: u64 = 12;
/// A part's B-tree pages and overflow pages are one range if no more than this lies between them.
const MAX_GAP_BYTES: u64 = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// The first child of a run, or a divided page, whose part is that page and its overflow pages.
    pub anchor: PageNumber,
    pub offset: u64,
    pub length: u64,
}

/// Each list is sorted by page number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Divisions {
    pub divided_pages: Vec<PageNumber>,
    /// At most two for each anchor.
    pub parts: Vec<Part>,
    /// For each divided page that is not a boot page, unless an older layer divides it.
    pub outlines: Vec<Outline>,
}

impl Divisions {
    pub fn is_divided(&self, page_number: PageNumber) -> bool {
        self.divided_pages.binary_search(&page_number).is_ok()
    }

    pub fn is_anchor(&self, page_number: PageNumber) -> bool {
        self.iter_ranges(page_number).next().is_some()
    }

    /// Returns the frames of the part that `anchor` names.
    pub fn iter_ranges(&self, anchor: PageNumber) -> impl Iterator<Item = Range<u64>> {
        self.parts[self.parts.partition_point(|part| part.anchor < anchor)..]
            .iter()
            .take_while(move |part| part.anchor == anchor)
            .map(|part| part.offset..part.offset + part.length)
    }

    pub fn find_outline(&self, page_number: PageNumber) -> Option<&Outline> {
        let outlines = &self.outlines;
        let index = outlines.binary_search_by_key(&page_number, |outline| outline.page_number);
        index.ok().map(|index| &outlines[index])
    }
}

/// The frames of some B-tree pages, and those of their overflow pages. Either may be empty.
#[derive(Clone, Default)]
pub(crate) struct Extent {
    pub tree: Range<u64>,
    pub overflow: Range<u64>,
}

pub(crate) fn join_ranges(left: &Range<u64>, right: &Range<u64>) -> Range<u64> {
    match (left.is_empty(), right.is_empty()) {
        (true, _) => right.clone(),
        (_, true) => left.clone(),
        _ => left.start.min(right.start)..left.end.max(right.end),
    }
}

impl Extent {
    fn join(&self, other: &Self) -> Self {
        Self {
            tree: join_ranges(&self.tree, &other.tree),
            overflow: join_ranges(&self.overflow, &other.overflow),
        }
    }

    fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let ranges = match self.overflow.start <= self.tree.end + MAX_GAP_BYTES {
            true => [join_ranges(&self.tree, &self.overflow), 0..0],
            false => [self.tree.clone(), self.overflow.clone()],
        };
        ranges.into_iter().filter(|range| !range.is_empty())
    }

    fn get_length(&self) -> u64 {
        self.iter_ranges()
            .map(|range| range.end - range.start)
            .sum()
    }
}

/// An encoded layer, as the division sees it.
pub(crate) struct DivisionInput<'a> {
    pub reader: TreeReader<'a>,
    /// The pages that a reader has from some trailer.
    pub boot_pages: RoaringBitmap,
    pub locate_page: &'a dyn Fn(PageNumber) -> Extent,
    pub locate_subtree: &'a dyn Fn(PageNumber) -> Extent,
    /// A page that one of these divides keeps its anchors, so that one outline serves every layer.
    pub older_divisions: &'a [Arc<Divisions>],
    pub frame_bytes: u64,
}

struct Divider<'a> {
    input: DivisionInput<'a>,
    part_bytes: u64,
    visited_pages: RoaringBitmap,
    divisions: Divisions,
}

/// Divides `trees`, each given by its root and its number of interior levels.
pub(crate) fn divide_trees(input: DivisionInput, trees: &[(PageNumber, usize)]) -> Divisions {
    let mut divider = Divider {
        // An open reads the whole summary and one part of each tree. This size minimizes their sum.
        part_bytes: (input.frame_bytes * PART_COST_BYTES)
            .isqrt()
            .max(MIN_PART_BYTES),
        input,
        visited_pages: RoaringBitmap::new(),
        divisions: Divisions::default(),
    };
    for &(root, height) in trees {
        divider.visit_page(root, height);
    }
    let mut divisions = divider.divisions;
    divisions.divided_pages.sort_unstable();
    divisions.parts.sort_by_key(|part| part.anchor);
    (divisions.outlines).sort_unstable_by_key(|outline| outline.page_number);
    divisions
}

impl Divider<'_> {
    fn is_oversized(&self, extent: &Extent) -> bool {
        2 * extent.get_length() > 5 * self.part_bytes
    }

    fn add_part(&mut self, anchor: PageNumber, extent: &Extent) {
        let parts = extent.iter_ranges().map(|range| Part {
            anchor,
            offset: range.start,
            length: range.end - range.start,
        });
        self.divisions.parts.extend(parts);
    }

    /// Returns the extent of a page with its descendants, or `None` if it belongs to no run of its
    /// parent, as a reader descends through it.
    fn visit_page(&mut self, page_number: PageNumber, height: usize) -> Option<Extent> {
        if height == 0 {
            return Some((self.input.locate_page)(page_number));
        }
        let is_boot = self.input.boot_pages.contains(page_number);
        let mut older_divisions = self.input.older_divisions.iter();
        let older = older_divisions.find(|divisions| divisions.is_divided(page_number));
        let is_run_member = !is_boot && older.is_none();
        let subtree = (self.input.locate_subtree)(page_number);
        if !self.visited_pages.insert(page_number) || (height == 1 && !self.is_oversized(&subtree))
        {
            return is_run_member.then_some(subtree);
        }
        let children: Vec<_> = (self.input.reader.list_children(page_number).into_iter())
            .map(|child| (child, self.visit_page(child, height - 1)))
            .collect();
        let page_extent = (self.input.locate_page)(page_number);
        let whole = children
            .iter()
            .try_fold(page_extent.clone(), |whole, (_, extent)| {
                Some(whole.join(extent.as_ref()?))
            });
        match whole {
            Some(whole) if is_run_member && !self.is_oversized(&whole) => return Some(whole),
            // Its children are subtree roots, which the summary locates already.
            _ if is_boot && height == 2 => return None,
            _ => {}
        }

        let part_count = self.divisions.parts.len();
        let start_indexes = self.add_runs(&children, older.map(Arc::as_ref));
        if !is_boot {
            self.add_part(page_number, &page_extent);
        }
        if is_run_member {
            let outline = self.input.reader.with_page(page_number, |page| {
                Outline::new(page_number, &page, &start_indexes)
            });
            self.divisions.outlines.extend(outline.flatten());
        }
        if self.divisions.parts.len() > part_count {
            self.divisions.divided_pages.push(page_number);
        }
        None
    }

    /// Groups `children` into runs and adds their parts. Returns the index at which each run starts.
    fn add_runs(
        &mut self,
        children: &[(PageNumber, Option<Extent>)],
        older: Option<&Divisions>,
    ) -> Vec<usize> {
        let mut runs: Vec<(usize, Option<Extent>)> = Vec::new();
        for (index, (child, extent)) in children.iter().enumerate() {
            let run = runs.last_mut().and_then(|(_, run)| run.as_mut());
            match run.zip(extent.as_ref()) {
                Some((run, extent))
                    if older.map_or_else(
                        || run.join(extent).get_length() <= self.part_bytes,
                        |older| !older.is_anchor(*child),
                    ) =>
                {
                    *run = run.join(extent)
                }
                _ => runs.push((index, extent.clone())),
            }
        }
        for (index, run) in &runs {
            run.iter()
                .for_each(|run| self.add_part(children[*index].0, run));
        }
        runs.into_iter().map(|(index, _)| index).collect()
    }
}
