//! What run-ahead knows of FTS5's storage, so that a lookup finds all its segments in one pass.
//!
//! The rows are those of the table `%_data`, whose format is described in SQLite's `fts5_index.c`.

use pagefill_format::btree::BtreePage;

/// A row that holds a segment page without terms: a NULL for the rowid, and a blob of just the header.
pub(crate) const EMPTY_SEGMENT_PAGE_RECORD: [u8; 7] = [3, 0, 20, 0, 0, 0, 4];
/// The rowids of the averages and of the list of segments, which are the first two rows.
const FIRST_ROWIDS: [i64; 2] = [1, 10];
/// A page's rowid is its segment's id, shifted by this, plus its one-based number.
const SEGMENT_ID_SHIFT: u32 = 37;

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
