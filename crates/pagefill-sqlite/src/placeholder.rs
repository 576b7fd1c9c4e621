//! Fabricates a plausible page in place of a missing one, so that run-ahead can go on to the next miss.
//!
//! Only `run_ahead` uses this module, on connections that cannot commit and whose rows are dropped.

use std::collections::BTreeSet;

use pagefill_format::{
    PageNumber, PageSource,
    btree::{BtreePage, INDEX_LEAF, MAX_TREE_HEIGHT, TABLE_LEAF, push_varint, shorten_record},
};

use crate::{
    full_text::iter_segment_starts,
    tree_tracker::{Location, TreeTracker},
};

const LEAF_HEADER_BYTES: usize = 8;
/// Enough rows for a typical LIMIT, so that it does not run on through further placeholders.
const TYPICAL_ROW_COUNT: usize = 64;
/// A cell's pointer, payload length and rowid.
const MAX_CELL_OVERHEAD_BYTES: usize = 14;
/// A record of one NULL. SQLite gives the missing columns their defaults.
const NULL_RECORD: [u8; 2] = [2, 0];

/// Leaves `free_bytes` of the page empty, unless the first cell needs them.
fn write_leaf(
    page: &mut [u8],
    page_type: u8,
    free_bytes: usize,
    cells: impl Iterator<Item = impl AsRef<[u8]>>,
) {
    let (mut cell_count, mut content_offset) = (0, page.len());
    for cell in cells {
        let (cell, pointer_offset) = (cell.as_ref(), LEAF_HEADER_BYTES + 2 * cell_count);
        if cell_count > 0 && pointer_offset + 2 + free_bytes + cell.len().max(4) > content_offset {
            break;
        }
        content_offset -= cell.len().max(4);
        page[content_offset..][..cell.len()].copy_from_slice(cell);
        page[pointer_offset..][..2].copy_from_slice(&(content_offset as u16).to_be_bytes());
        cell_count += 1;
    }
    page[0] = page_type;
    page[3..5].copy_from_slice(&(cell_count as u16).to_be_bytes());
    page[5..7].copy_from_slice(&(content_offset as u16).to_be_bytes());
}

/// Returns rowids that the missing table page may hold: all of them if they fit, else the likely ones.
fn choose_rowids(location: &Location, tracker: &TreeTracker, capacity: usize) -> BTreeSet<i64> {
    let find_bound = |cell_offset| location.find_divider(cell_offset).map(|cell| cell.rowid);
    let divider = find_bound(0);
    let last = divider.unwrap_or(i64::MAX);
    let first = find_bound(1).map_or(last.min(1), |previous| previous.saturating_add(1).min(last));
    if last.abs_diff(first) < capacity as u64 {
        return (first..=last).collect();
    }
    let mut rowids: BTreeSet<_> = tracker
        .iter_indexed_rowids(location)
        .filter(|rowid| (first..=last).contains(rowid))
        .take(capacity)
        .collect();
    if tracker.is_in_full_text_index(location) {
        let count = TYPICAL_ROW_COUNT.min((capacity - rowids.len()) / 2);
        rowids.extend(iter_segment_starts(first, last).take(count));
    }
    // Keys cluster, so a wide range most likely holds those at its ends. The last page has no upper end.
    let ends = (0..TYPICAL_ROW_COUNT as i64).flat_map(|offset| {
        let from_last = divider.map(|last| last.saturating_sub(offset));
        from_last.into_iter().chain([first.saturating_add(offset)])
    });
    let count = TYPICAL_ROW_COUNT.min(capacity - rowids.len());
    rowids.extend(ends.take(count));
    rowids
}

/// Returns the number and contents of the last leaf of a table, if that is local.
pub(crate) fn read_last_leaf(
    source: &dyn PageSource,
    root: PageNumber,
    usable_size: usize,
) -> Option<(PageNumber, Vec<u8>)> {
    let mut page_number = root;
    for _ in 0..MAX_TREE_HEIGHT {
        let bytes = source.read_page(page_number).ok()?;
        match BtreePage::parse(page_number, &bytes, usable_size)?
            .list_children()
            .pop()
        {
            Some(child) => page_number = child,
            None => return Some((page_number, bytes)),
        }
    }
    None
}

pub(crate) fn shorten_first_record(leaf: BtreePage, usable_size: usize) -> Option<Vec<u8>> {
    let record = shorten_record(leaf.get_cell(0)?.local_payload);
    Some(record).filter(|record| (NULL_RECORD.len()..usable_size / 4).contains(&record.len()))
}

/// Writes a leaf that fits at `location` into `page`, the zeroed usable part of a page.
/// The rows of a table are copies of `record`, or else NULL.
pub(crate) fn write_tree_placeholder(
    page: &mut [u8],
    location: &Location,
    tracker: &TreeTracker,
    record: Option<&[u8]>,
    is_write: bool,
) -> Option<()> {
    let parent = location.parent.parse()?;
    if parent.is_table() {
        let record = record.unwrap_or(&NULL_RECORD);
        let encode_cell = |rowid: i64| {
            let mut cell = Vec::with_capacity(record.len() + MAX_CELL_OVERHEAD_BYTES);
            push_varint(&mut cell, record.len() as u64);
            push_varint(&mut cell, rowid as u64);
            cell.extend(record);
            cell
        };
        // An insert must not split the page.
        let free_bytes = if is_write { page.len() / 2 } else { 0 };
        let last_rowid = location.find_divider(0).map_or(i64::MAX, |cell| cell.rowid);
        let capacity = ((page.len() - LEAF_HEADER_BYTES - free_bytes)
            / (encode_cell(last_rowid).len() + 2))
            .max(1);
        let rowids = choose_rowids(location, tracker, capacity);
        write_leaf(
            page,
            TABLE_LEAF,
            free_bytes,
            rowids.into_iter().map(encode_cell),
        );
        Some(())
    } else {
        write_index_placeholder(page, location, TYPICAL_ROW_COUNT)
    }
}

/// Writes an index leaf with up to `entry_count` copies of its divider.
pub(crate) fn write_index_placeholder(
    page: &mut [u8],
    location: &Location,
    entry_count: usize,
) -> Option<()> {
    let parent = location.parent.parse()?;
    let divider = parent.get_cell(location.child_index.min(parent.cell_count.checked_sub(1)?))?;
    write_leaf(
        page,
        INDEX_LEAF,
        page.len() / 2,
        std::iter::repeat_n(divider.body, entry_count),
    );
    Some(())
}

/// Writes an overflow page that links to itself, and so stands for the rest of its chain.
pub(crate) fn write_overflow_placeholder(page: &mut [u8], page_number: PageNumber) {
    page[..4].copy_from_slice(&page_number.to_be_bytes());
}
