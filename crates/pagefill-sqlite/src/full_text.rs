//! What run-ahead knows of FTS5's storage, so that a lookup finds all its segments in one pass.
//!
//! The rows are those of the table `%_data`, whose format is described in SQLite's `fts5_index.c`.

use std::collections::HashMap;

use pagefill_format::{PageNumber, btree::BtreePage};

use crate::tree_tracker::Location;

/// A row that holds a segment page without terms: a NULL for the rowid, and a blob of just the header.
const EMPTY_SEGMENT_PAGE_RECORD: [u8; 7] = [3, 0, 20, 0, 0, 0, 4];
/// The rowids of the averages and of the list of segments, which are the first two rows.
const FIRST_ROWIDS: [i64; 2] = [1, 10];
/// A page's rowid is its segment's id, shifted by this, plus its one-based number.
const SEGMENT_ID_SHIFT: u32 = 37;
/// The pages that list deleted rows come after all segments.
const FIRST_TOMBSTONE_ROWID: i64 = 1 << (SEGMENT_ID_SHIFT + 16);
/// A list of rows is followed through this many missing leaves for each true one after its first.
const MISSES_PER_TRUE_LEAF: usize = 16;

/// Returns a row whose segment page starts with a term that sorts last. That ends the list of rows
/// from the previous page. FTS5 skips a term without positions, or one that another segment has too.
fn create_final_record(leaf: PageNumber) -> Vec<u8> {
    let (record_header, page_header, doclist, term_offset) =
        ([3, 0, 40], [0, 0, 0, 13], [1, 2, 2], [4]);
    [
        &record_header[..],
        &page_header,
        &[5, 0xff],
        &leaf.to_be_bytes(),
        &doclist,
        &term_offset,
    ]
    .concat()
}

/// The consecutive leaves that end at one that was read.
#[derive(Clone, Copy, Default)]
struct LeafRun {
    true_count: usize,
    missing_count: usize,
}

/// Bounds what a lookup fetches by what it has used. A segment of empty placeholders would be read to its end.
#[derive(Default)]
pub(crate) struct FullTextTracker {
    runs: HashMap<PageNumber, LeafRun>,
    /// Whether a segment's first page for a term was missing. The matches so far are then probably not the result.
    pub has_missed_segment: bool,
}

impl FullTextTracker {
    fn find_run(&self, location: &Location) -> LeafRun {
        let find_neighbor_run = |offset: isize| {
            let neighbor = location
                .parent
                .children
                .get(location.child_index.checked_add_signed(offset)?)?;
            self.runs.get(neighbor).copied()
        };
        find_neighbor_run(-1)
            .or(find_neighbor_run(1))
            .unwrap_or_default()
    }

    pub fn observe_true_leaf(&mut self, leaf: PageNumber, location: &Location) {
        let mut run = self.find_run(location);
        run.true_count += 1;
        self.runs.insert(leaf, run);
    }

    /// Returns the record for the rows of a missing leaf, or `None` if the pass is to end.
    pub fn observe_missing_leaf(
        &mut self,
        leaf: PageNumber,
        location: &Location,
    ) -> Option<Vec<u8>> {
        let mut run = self.find_run(location);
        run.missing_count += 1;
        self.runs.insert(leaf, run);
        let has_tombstones =
            (location.find_divider(0)).is_none_or(|cell| cell.rowid >= FIRST_TOMBSTONE_ROWID);
        self.has_missed_segment |= run.true_count == 0 && !has_tombstones;
        let max_count = 2 + run.true_count.saturating_sub(1) * MISSES_PER_TRUE_LEAF;
        if run.true_count > 0 && run.missing_count < max_count {
            return Some(EMPTY_SEGMENT_PAGE_RECORD.to_vec());
        }
        // No page ends a list that is read backward.
        (run.missing_count < max_count + MISSES_PER_TRUE_LEAF).then(|| create_final_record(leaf))
    }
}

/// Returns whether `leaf` looks like the first one of a full-text index.
pub(crate) fn is_first_full_text_leaf(leaf: BtreePage<'_>) -> bool {
    leaf.iter_cells()
        .take(2)
        .map(|cell| cell.rowid)
        .eq(FIRST_ROWIDS)
}

/// Returns the rowid of the first page of every segment that may begin between `first` and `last`.
pub(crate) fn iter_segment_starts(first: i64, last: i64) -> impl Iterator<Item = i64> {
    (first >> SEGMENT_ID_SHIFT..=last >> SEGMENT_ID_SHIFT)
        .map(|segment_id| (segment_id << SEGMENT_ID_SHIFT) + 1)
        .filter(move |rowid| (first..=last).contains(rowid))
}
