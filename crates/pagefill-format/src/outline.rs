//! An outline stands in for an interior page that a reader does not have yet.
//!
//! It keeps one cell for each part below the page, with a shortened key. A search that runs on it
//! ends in the part that most likely holds the key. An outline is never a version of its page.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    PageNumber,
    btree::{BtreePage, Column, iter_columns},
};

const INTERIOR_HEADER_BYTES: usize = 12;
/// The longest text or blob whose serial type is a varint of one byte.
const MAX_COLUMN_BYTES: usize = 57;
/// Such a record needs no overflow page at any page size.
const MAX_RECORD_BYTES: usize = 90;
const MAX_COLUMN_COUNT: usize = 16;
/// A key is cut this far after the first byte that distinguishes it from its neighbours.
const KEY_MARGIN_BYTES: usize = 5;
const FIRST_STRING_SERIAL_TYPE: u64 = 12;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    pub page_number: PageNumber,
    page_type: u8,
    right_child: PageNumber,
    cell_lengths: Vec<u8>,
    /// Cells in SQLite's format, concatenated in key order.
    cells: Bytes,
}

fn list_key_columns<'a>(page: &BtreePage<'a>, cell_index: usize) -> Vec<Column<'a>> {
    let cell = page.get_cell(cell_index).unwrap_or_default();
    iter_columns(cell.local_payload)
        .take(MAX_COLUMN_COUNT)
        .collect()
}

/// Returns the length and record of an index cell, with NULL after the column that distinguishes
/// it from the neighbouring cells.
fn shorten_key(page: &BtreePage, cell_index: usize) -> Vec<u8> {
    let columns = list_key_columns(page, cell_index);
    let neighbour_indexes = [cell_index.wrapping_sub(1), cell_index + 1].into_iter();
    let mut neighbours: Vec<_> = neighbour_indexes
        .filter(|index| *index < page.cell_count)
        .map(|index| list_key_columns(page, index))
        .collect();
    let mut record = vec![0; 1 + columns.len()];
    record[0] = record.len() as u8;
    for (index, column) in columns.iter().enumerate() {
        let measure_common_prefix = |other: &Column| {
            let pairs = column.bytes.iter().zip(other.bytes);
            pairs.take_while(|(left, right)| left == right).count()
        };
        let others = neighbours.iter().filter_map(|columns| columns.get(index));
        let (length, serial_type) = if column.serial_type < FIRST_STRING_SERIAL_TYPE {
            (column.bytes.len(), column.serial_type as usize)
        } else {
            let common_length = others.map(measure_common_prefix).max().unwrap_or(0);
            let length = (common_length + KEY_MARGIN_BYTES)
                .min(column.bytes.len())
                .min(MAX_COLUMN_BYTES);
            let base_type = FIRST_STRING_SERIAL_TYPE + column.serial_type % 2;
            (length, base_type as usize + 2 * length)
        };
        if record.len() + length > MAX_RECORD_BYTES {
            break;
        }
        record[1 + index] = serial_type as u8;
        record.extend(&column.bytes[..length]);
        neighbours.retain(|columns| columns.get(index) == Some(column));
        if neighbours.is_empty() {
            break;
        }
    }
    record.insert(0, record.len() as u8);
    record
}

impl Outline {
    /// Outlines `page`, whose children are grouped into runs that begin at `start_indexes`.
    /// Each run is represented by its first child. Returns `None` for fewer than two runs.
    pub(crate) fn new(
        page_number: PageNumber,
        page: &BtreePage,
        start_indexes: &[usize],
    ) -> Option<Self> {
        let children = page.list_children();
        let (mut cells, mut cell_lengths) = (Vec::new(), Vec::new());
        for &[start_index, end_index] in start_indexes.array_windows() {
            let key = match page.is_table() {
                true => page.get_cell(end_index - 1)?.body.to_vec(),
                false => shorten_key(page, end_index - 1),
            };
            cell_lengths.push(4 + key.len() as u8);
            cells.extend(children.get(start_index)?.to_be_bytes());
            cells.extend(key);
        }
        let right_child = *children.get(*start_indexes.last()?)?;
        (!cells.is_empty()).then(|| Self {
            page_number,
            page_type: page.page_type,
            right_child,
            cell_lengths,
            cells: cells.into(),
        })
    }

    /// Writes the outline as an interior page into `page`, the zeroed usable part of a page.
    /// Returns `None` if it does not fit.
    pub fn write_page(&self, page: &mut [u8]) -> Option<()> {
        let content_offset = page.len().checked_sub(self.cells.len())?;
        let (head, content) = page.split_at_mut(content_offset);
        let head = head.get_mut(..INTERIOR_HEADER_BYTES + 2 * self.cell_lengths.len())?;
        content.copy_from_slice(&self.cells);
        head[0] = self.page_type;
        head[3..5].copy_from_slice(&(self.cell_lengths.len() as u16).to_be_bytes());
        head[5..7].copy_from_slice(&(content_offset as u16).to_be_bytes());
        head[8..12].copy_from_slice(&self.right_child.to_be_bytes());
        let pointers = head[INTERIOR_HEADER_BYTES..].as_chunks_mut().0;
        let mut cell_offset = content_offset;
        for (pointer, length) in pointers.iter_mut().zip(&self.cell_lengths) {
            *pointer = (cell_offset as u16).to_be_bytes();
            cell_offset += usize::from(*length);
        }
        Some(())
    }
}
