//! One pass of run-ahead: answers each miss with a placeholder, and records what to fetch.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use pagefill_format::{
    PageNumber,
    btree::{BtreePage, DatabaseHeader},
};
use pagefill_sql::{Fault, Intent, record_fault};
use pagefill_volume::{Edge, FetchOptions, ScanDirection, Snapshot, Volume};

use crate::{
    FileError,
    chain::ChainTracker,
    filters::{FabricatedColumns, FilterTracker},
    full_text::FullTextTracker,
    index_search::IndexSearchDetector,
    pass_timer::PassTimer,
    placeholder::{
        read_last_leaf, shorten_first_record, write_index_placeholder, write_overflow_placeholder,
        write_tree_placeholder,
    },
    sketch::SketchReader,
    tree_tracker::{Location, TreeTracker, iter_opaque_records},
};

/// A run of neighbouring misses becomes a scan at this cost.
const SCAN_COST: usize = 96;
/// What a missing lowest interior page, which is read with its leaves, counts toward a scan and a budget.
const SUBTREE_SCAN_COST: usize = 24;
const SUBTREE_BUDGET_COST: usize = 6;
/// A page behind a placeholder is less likely to be needed than one behind a sketch, which counts 1.
const PLACEHOLDER_BUDGET_COST: usize = 2;
/// A placeholder's rows seldom pass a condition, so a statement with a `LIMIT` only looks like a scan.
/// Its run may cost this much, and `LIMITED_COST_PER_TRUE_LEAF` more for each leaf that it has really read.
const INITIAL_LIMITED_COST: usize = 32;
const LIMITED_COST_PER_TRUE_LEAF: usize = 3;
/// The rows of one list often lie in neighbouring subtrees.
const LIMITED_SUBTREE_COST: usize = 2;
/// After so many true leaves it becomes a scan like any other.
const MAX_LIMITED_LEAF_COUNT: usize = 96;
/// Each edge may cause the read of a part.
const MAX_EDGE_COUNT: usize = 64;
/// A pass ends this long after its latest miss, as a placeholder can make a recursive query endless.
const MAX_STEP_COUNT_AFTER_MISS: usize = Budget::INITIAL.step_count;
/// The CPU time that a budget allows for each of its steps. A usual step takes 4 µs.
const MAX_MEAN_STEP_TIME: Duration = Duration::from_micros(25);
/// The time of a fast read from the store, which a pass saves for each page that it finds.
const MIN_ROUND_TRIP_TIME: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(crate) struct Budget {
    miss_cost: usize,
    /// Counts page reads and progress callbacks, each a few microseconds, so load does not change it.
    step_count: usize,
}

impl Budget {
    pub const INITIAL: Self = Self {
        miss_cost: 256,
        step_count: 8000,
    };
    /// Finds about as many scattered pages as take the time of a download of 1 GB.
    pub const BEFORE_DOWNLOAD: Self = Self {
        miss_cost: 6144,
        step_count: 72_000,
    };
    const MAXIMUM: Self = Self {
        miss_cost: 16_384,
        step_count: 400_000,
    };

    pub fn get_max_cpu_time(self) -> Duration {
        MAX_MEAN_STEP_TIME * self.step_count as u32
    }

    /// Each round starts the request again, so geometric growth keeps the total work linear.
    pub fn grow(self, misses: &PredictedMisses) -> Self {
        let (cost_factor, step_factor) = match misses {
            PredictedMisses {
                is_over_miss_budget: true,
                ..
            } => (8, 3),
            PredictedMisses {
                is_over_step_budget: true,
                ..
            } => (1, 3),
            _ => (1, 1),
        };
        Self {
            miss_cost: (self.miss_cost * cost_factor).min(Self::MAXIMUM.miss_cost),
            step_count: (self.step_count * step_factor).min(Self::MAXIMUM.step_count),
        }
    }
}

pub(crate) struct FoundScan {
    /// From the tree's root to the lowest interior page where the run of misses began.
    pub path: Vec<PageNumber>,
    pub direction: ScanDirection,
    pub pages: BTreeSet<PageNumber>,
    pub usable_size: usize,
}

#[derive(Default)]
pub(crate) struct PredictedMisses {
    pub tree_pages: Vec<PageNumber>,
    /// For a missed leaf, the neighbours that the request may need next.
    pub siblings: BTreeMap<PageNumber, Vec<PageNumber>>,
    /// Overflow and freelist pages, each with how to fetch it.
    pub other_pages: BTreeMap<PageNumber, FetchOptions>,
    /// The pages of both kinds, in the order of their misses.
    pub ordered_pages: Vec<PageNumber>,
    /// Those of `tree_pages` whose sketches are current, and show every page that is needed after them.
    pub sketched_pages: BTreeSet<PageNumber>,
    /// The steps to missing pages, and from outlines.
    pub edges: Vec<Edge>,
    pub scan: Option<FoundScan>,
    pub is_over_miss_budget: bool,
    /// Also set if the pass's timer has ended it.
    pub is_over_step_budget: bool,
    /// The CPU time of the pass, if its timer has ended it.
    pub expiry_time: Option<Duration>,
    /// The first `Workload::predicted_row_count` rows. They may come from placeholders.
    pub rows: Vec<Vec<pagefill_hrana::Value>>,
}

impl PredictedMisses {
    pub fn list_missed_pages(&self) -> Vec<PageNumber> {
        Vec::from_iter(
            self.tree_pages
                .iter()
                .chain(self.other_pages.keys())
                .copied(),
        )
    }

    /// Removes and returns the pages that were missed after the first `page_count`.
    pub fn split_off(&mut self, page_count: usize) -> BTreeSet<PageNumber> {
        let later_pages = BTreeSet::from_iter(self.ordered_pages.split_off(page_count));
        self.tree_pages.retain(|page| !later_pages.contains(page));
        (self.other_pages).retain(|page, _| !later_pages.contains(page));
        later_pages
    }

    /// Returns whether the page is a missed one of either kind, or a sibling.
    pub fn predicts_page(&self, page_number: PageNumber) -> bool {
        self.predicts_tree_page(page_number) || self.other_pages.contains_key(&page_number)
    }

    pub fn predicts_tree_page(&self, page_number: PageNumber) -> bool {
        let mut pages = self
            .tree_pages
            .iter()
            .chain(self.siblings.values().flatten());
        pages.any(|page| *page == page_number)
    }

    /// Returns whether the arrival of a missed page may reveal further misses.
    pub fn may_have_dependents(&self) -> bool {
        self.tree_pages.len() > self.sketched_pages.len() || !self.other_pages.is_empty()
    }

    /// Returns whether the timer has ended the pass, after more than a round trip for each of its pages.
    pub fn is_unprofitable(&self) -> bool {
        self.expiry_time > Some(MIN_ROUND_TRIP_TIME * self.ordered_pages.len() as u32)
    }

    /// Returns whether the pass reached the end of the request.
    pub fn is_complete(&self) -> bool {
        self.scan.is_none() && !self.is_over_miss_budget && !self.is_over_step_budget
    }
}

/// Consecutive reads of neighbouring pages on one level of one tree.
struct Run {
    last: Location,
    cost: usize,
    /// The present leaves before and among its misses.
    true_leaf_count: usize,
    scan: FoundScan,
}

impl Run {
    fn find_direction(&self, next: &Location) -> Option<ScanDirection> {
        let is_same_parent = self.last.parent.page_number == next.parent.page_number;
        let is_last_child =
            |location: &Location| location.child_index + 1 == location.parent.children.len();
        let precedes = |left: &Location, right: &Location| match is_same_parent {
            true => left.child_index + 1 == right.child_index,
            false => is_last_child(left) && right.child_index == 0,
        };
        precedes(&self.last, next)
            .then_some(ScanDirection::Forward)
            .or(precedes(next, &self.last).then_some(ScanDirection::Backward))
    }
}

/// What one speculation has seen so far.
#[derive(Default)]
pub(crate) struct Trace {
    remaining_cost: usize,
    remaining_step_count: usize,
    /// The steps since the latest new miss, if there was one.
    step_count_after_miss: Option<usize>,
    /// Absent while the connection is opened.
    pub timer: Option<Arc<PassTimer>>,
    is_write: bool,
    /// Whether a table's placeholder repeats a true row. That passes most conditions and so fires
    /// the triggers, but makes the pass fetch the index leaves of the wrong row too.
    pub copies_rows: bool,
    /// Whether a statement has a `LIMIT`.
    pub has_limit: bool,
    usable_size: usize,
    tracker: TreeTracker,
    chains: ChainTracker,
    /// By root page, the number and contents of a table's last leaf, if that is local.
    last_leaves: HashMap<PageNumber, Option<(PageNumber, Vec<u8>)>>,
    /// By root page and depth.
    runs: HashMap<(PageNumber, usize), Run>,
    missed_pages: BTreeSet<PageNumber>,
    outlined_pages: BTreeSet<PageNumber>,
    index_searches: IndexSearchDetector,
    full_text: FullTextTracker,
    pub filters: FilterTracker,
    pub sketches: SketchReader,
    pub misses: PredictedMisses,
}

impl Trace {
    pub fn new(budget: Budget, intent: Intent) -> Self {
        Self {
            remaining_cost: budget.miss_cost,
            remaining_step_count: budget.step_count,
            is_write: intent == Intent::Write,
            ..Self::default()
        }
    }

    /// Counts one step, and returns whether the speculation is to end.
    pub fn take_step(&mut self) -> bool {
        self.remaining_step_count = self.remaining_step_count.saturating_sub(1);
        self.step_count_after_miss = self.step_count_after_miss.map(|count| count + 1);
        self.misses.is_over_step_budget |= self.remaining_step_count == 0
            || self.step_count_after_miss > Some(MAX_STEP_COUNT_AFTER_MISS)
            || (self.timer.as_ref()).is_some_and(|timer| timer.pace_and_check_expiry());
        self.misses.is_over_step_budget
            || self.misses.is_over_miss_budget
            || self.misses.scan.is_some()
    }

    /// Adds a page to the run of its level. Fails if the run has too many misses for its present leaves.
    fn extend_run(
        &mut self,
        page_number: PageNumber,
        location: &Location,
        is_present: bool,
        is_subtree: bool,
    ) -> Result<(), FileError> {
        let mut path = location.list_path();
        let key = (path[0], path.len());
        path.extend((is_subtree && !is_present).then_some(page_number));
        let previous =
            (self.runs.remove(&key)).and_then(|run| Some((run.find_direction(location)?, run)));
        let true_leaf_count = previous.as_ref().map_or(0, |(_, run)| run.true_leaf_count);
        let (cost, scan) = match previous.filter(|(_, run)| run.cost > 0) {
            Some((direction, run)) => (
                run.cost,
                FoundScan {
                    direction,
                    ..run.scan
                },
            ),
            None => (
                0,
                FoundScan {
                    path,
                    direction: ScanDirection::Forward,
                    pages: BTreeSet::new(),
                    usable_size: self.usable_size,
                },
            ),
        };
        let mut run = Run {
            last: location.clone(),
            cost,
            true_leaf_count,
            scan,
        };
        let is_limited = self.has_limit && true_leaf_count < MAX_LIMITED_LEAF_COUNT;
        let weight = if is_subtree { SUBTREE_SCAN_COST } else { 1 };
        match is_present {
            true => run.true_leaf_count += weight,
            false if is_limited && is_subtree => run.cost += LIMITED_SUBTREE_COST,
            false => run.cost += weight,
        }
        run.scan.pages.extend((!is_present).then_some(page_number));
        if is_limited
            && run.cost > INITIAL_LIMITED_COST + true_leaf_count * LIMITED_COST_PER_TRUE_LEAF
        {
            return Err(FileError::SpeculationEnded);
        }
        match run.cost >= SCAN_COST && !is_limited {
            true => self.misses.scan = Some(run.scan),
            false => drop(self.runs.insert(key, run)),
        }
        Ok(())
    }

    fn record_edge(&mut self, parent: PageNumber, child: PageNumber) {
        let edges = &mut self.misses.edges;
        if edges.len() < MAX_EDGE_COUNT && edges.iter().all(|edge| edge.child != child) {
            edges.push(Edge { parent, child });
        }
    }

    fn record_miss(&mut self, page_number: PageNumber, is_tree_page: bool, cost: usize) {
        if self.missed_pages.insert(page_number) {
            self.step_count_after_miss = Some(0);
            self.timer.iter().for_each(|timer| timer.record_miss());
            self.misses.ordered_pages.push(page_number);
            match is_tree_page {
                true => self.misses.tree_pages.push(page_number),
                false => {
                    let options = self.chains.plan_fetch(page_number, self.usable_size);
                    self.misses.other_pages.insert(page_number, options);
                }
            }
            self.remaining_cost = self.remaining_cost.saturating_sub(cost);
            self.misses.is_over_miss_budget = self.remaining_cost == 0;
        }
    }

    /// A write may split or merge a leaf, and an index range may run past it. The siblings are
    /// stored beside it, so they seldom take a further request.
    fn record_siblings(&mut self, leaf: PageNumber, location: &Location) {
        let siblings = location.list_siblings();
        let has_leaf = |sibling| {
            (self.misses.siblings.get(sibling)).is_some_and(|pages: &Vec<_>| pages.contains(&leaf))
        };
        if !siblings.iter().any(has_leaf) {
            self.misses.siblings.insert(leaf, siblings);
        }
    }

    /// Answers a miss with the leaf's sketch, if there is one.
    fn read_sketch(
        &mut self,
        volume: &Volume,
        leaf: PageNumber,
        location: &Location,
        page: &mut [u8],
    ) -> Option<()> {
        let (page, is_table) = (
            &mut page[..self.usable_size],
            location.parent.parse()?.is_table(),
        );
        // A fabricated schema would outlive this speculation in the connection's cache.
        (location.get_root() != 1).then_some(())?;
        let found = self.sketches.write_sketch(volume, leaf, is_table, page)?;
        let (is_stale, needs_chains) = (found.is_stale, found.sketch.needs_chains);
        (self.filters).observe_page(leaf, FabricatedColumns::from(&found.sketch));
        self.record_miss(leaf, true, 1);
        self.misses
            .sketched_pages
            .extend((!is_stale && !needs_chains).then_some(leaf));
        // The sketch of an index leaf is as full as the leaf, so the pass balances it as the request will.
        if self.is_write && (is_table || is_stale) {
            self.record_siblings(leaf, location);
        }
        self.chains.observe_page(leaf, page);
        self.tracker
            .observe_page(leaf, page, Some(location.clone()));
        Some(())
    }

    pub fn read_page(
        &mut self,
        volume: &Volume,
        snapshot: &Snapshot,
        page_number: PageNumber,
        page: &mut [u8],
    ) -> Result<(), FileError> {
        if self.take_step() {
            return Err(FileError::SpeculationEnded);
        }
        let is_present = snapshot.read_page(page_number, page)?.is_some();
        if page_number == 1 && is_present {
            self.usable_size = DatabaseHeader::parse(page)
                .map_or(page.len(), |header| header.usable_size)
                .min(page.len());
        }
        let location = self.tracker.locate(page_number);
        if let Some(location) = location.as_ref().filter(|_| self.is_write)
            && self
                .index_searches
                .observe_read(location, !self.missed_pages.is_empty())
        {
            record_fault(Fault::Read);
            page.fill(0);
            return write_index_placeholder(&mut page[..self.usable_size], location, 1)
                .ok_or(FileError::SpeculationEnded);
        }
        let is_full_text = !self.is_write
            && (location.as_ref())
                .is_some_and(|location| self.tracker.is_in_full_text_index(location));
        let is_subtree = (!is_present || self.has_limit) && volume.is_subtree_root(page_number);
        if let Some(location) = &location {
            self.extend_run(page_number, location, is_present, is_subtree)?;
        }
        // A missing parent without a sketch was read as its outline, whose children stand for whole runs.
        let parent = (location.as_ref()).map(|location| location.parent.page_number);
        let is_anchor = parent.is_some_and(|parent| self.outlined_pages.contains(&parent));
        if !is_present {
            record_fault(Fault::Read);
            if self.full_text.has_missed_segment && !is_full_text && self.sketches.is_enabled() {
                // Once the segments are there, one more pass finds every page of the true matches.
                return Err(FileError::SpeculationEnded);
            }
            page.fill(0);
            if let Some(location) = location.as_ref().filter(|_| !is_anchor)
                && (self.read_sketch(volume, page_number, location, page)).is_some()
            {
                return Ok(());
            }
        }
        if let Some(parent) = parent.filter(|_| is_anchor || !is_present) {
            self.record_edge(parent, page_number);
        }
        if is_present {
            if let Some(location) = location.as_ref().filter(|_| is_full_text) {
                self.full_text.observe_true_leaf(page_number, location);
            }
            (self.sketches).observe_page(page_number, &page[..self.usable_size]);
            self.chains
                .observe_page(page_number, &page[..self.usable_size]);
            self.tracker
                .observe_page(page_number, &page[..self.usable_size], location);
            return Ok(());
        }
        let has_outline =
            location.is_some() && volume.read_outline(page_number, &mut page[..self.usable_size]);
        if has_outline || !is_anchor {
            self.record_miss(
                page_number,
                location.is_some(),
                if is_subtree {
                    SUBTREE_BUDGET_COST
                } else {
                    PLACEHOLDER_BUDGET_COST
                },
            );
        }
        match location {
            // A fabricated schema would outlive this speculation in the connection's cache.
            _ if page_number == 1 => return Err(FileError::SpeculationEnded),
            Some(location) if location.get_root() == 1 => {
                return Err(FileError::SpeculationEnded);
            }
            Some(_) if has_outline => {
                self.outlined_pages.insert(page_number);
                self.tracker
                    .observe_page(page_number, &page[..self.usable_size], location)
            }
            Some(location) => {
                let is_index = location
                    .parent
                    .parse()
                    .is_some_and(|parent| !parent.is_table());
                if (self.is_write || is_index) && !is_subtree && !is_anchor {
                    self.record_siblings(page_number, &location);
                }
                if !is_index {
                    (self.filters).observe_page(page_number, FabricatedColumns::PLACEHOLDER);
                }
                let root = location.get_root();
                let last_leaf = match is_index || is_full_text {
                    true => None,
                    false => (self
                        .last_leaves
                        .entry(root)
                        .or_insert_with(|| read_last_leaf(volume, root, self.usable_size)))
                    .as_ref(),
                };
                let last_leaf = last_leaf
                    .and_then(|(number, page)| BtreePage::parse(*number, page, self.usable_size));
                let record = last_leaf
                    .filter(|_| self.copies_rows)
                    .and_then(|leaf| shorten_first_record(leaf, self.usable_size));
                let segment_record = is_full_text
                    .then(|| self.full_text.observe_missing_leaf(page_number, &location));
                let record = match &segment_record {
                    Some(record) => Some(record.as_deref().ok_or(FileError::SpeculationEnded)?),
                    // A virtual table fails on a NULL in its storage, but accepts a copy of another row.
                    None => (self.tracker.get_sample_record(&location))
                        .or(last_leaf.and_then(|leaf| {
                            iter_opaque_records(leaf).min_by_key(|record| record.len())
                        }))
                        .or(record.as_deref()),
                };
                write_tree_placeholder(
                    &mut page[..self.usable_size],
                    &location,
                    &self.tracker,
                    record,
                    self.is_write,
                )
                .ok_or(FileError::SpeculationEnded)?;
            }
            None => write_overflow_placeholder(page, page_number),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pass_ends_soon_after_its_latest_new_miss() {
        let mut trace = Trace::new(Budget::MAXIMUM, Intent::Write);
        // The part before the first miss has only the budget.
        assert!((0..2 * MAX_STEP_COUNT_AFTER_MISS).all(|_| !trace.take_step()));
        for page_number in [7, 8] {
            trace.record_miss(page_number, true, 1);
            assert!((0..MAX_STEP_COUNT_AFTER_MISS).all(|_| !trace.take_step()));
        }
        trace.record_miss(8, true, 1);
        assert!(trace.take_step());
        assert!(!trace.misses.is_complete());
    }
}
