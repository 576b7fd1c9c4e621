//! A chunk holds the sketches of neighbouring leaves, column by column, so that they compress well.

use std::ops::Range;

use super::{PrefixLengths, prefix::count_shared_bytes};
use crate::{
    PageNumber,
    btree::{
        BtreePage, Cell, Column, INDEX_INTERIOR, INDEX_LEAF, TABLE_LEAF, get_column_length,
        get_local_payload_length, iter_columns, push_varint, split_record, take_varint,
    },
    frame::{compress_payload, decompress_payload},
    layout::TreeReader,
};

const MAX_RAW_BYTES: usize = 256 << 10;
/// The page index locates no longer chains.
const MAX_OVERFLOW_BYTES: u64 = 256 << 10;
/// The low bits of a page's field in the leaf stream. The others count its cells.
const TABLE_FLAG: u64 = 1;
const NEEDS_CHAINS_FLAG: u64 = 2;
const INTERIOR_FLAG: u64 = 4;
const FLAG_BIT_COUNT: u32 = 3;
/// SQLite's limit on the columns of a table, and a rowid.
const MAX_COLUMN_COUNT: usize = 2001;
/// The streams before those of the columns.
const LEAF_STREAM: usize = 0;
const CELL_STREAM: usize = 1;
const LINK_STREAM: usize = 2;
const FIRST_COLUMN_STREAM: usize = 3;
/// The tag of every integer. Other tags are serial types.
const INTEGER_TAG: u64 = 1;

/// A set of positions in a record. Bit 63 also stands for all later columns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ColumnMask(u64);

impl ColumnMask {
    pub const ALL: Self = Self(u64::MAX);

    pub fn contains(self, column_index: usize) -> bool {
        self.0 >> column_index.min(63) & 1 == 1
    }

    pub fn insert(&mut self, column_index: usize) {
        self.0 |= 1 << column_index.min(63);
    }
}

/// A valid page with the rows of a true one. What the sketch left out of them is zero or empty.
#[derive(Clone, Debug, Default)]
pub struct LeafSketch {
    pub page: Vec<u8>,
    /// The columns of which only the types are true. A chunk of `0059abb1` does not list them.
    pub omitted_columns: ColumnMask,
    /// The columns of `cut_strings`.
    pub cut_columns: ColumnMask,
    /// The strings in `page` of which only a prefix is true.
    pub cut_strings: Vec<Range<usize>>,
    /// Whether `page` hides overflow chains that hold keys, and that a request will therefore read.
    pub needs_chains: bool,
}

/// The previous value of a column, against which the next is encoded.
#[derive(Clone, Default)]
struct ColumnState {
    integer: i64,
    bytes: Vec<u8>,
}

fn push_delta(stream: &mut Vec<u8>, previous: &mut i64, value: i64) {
    let delta = value.wrapping_sub(std::mem::replace(previous, value));
    push_varint(stream, (delta << 1 ^ delta >> 63) as u64);
}

fn take_delta(stream: &mut &[u8], previous: &mut i64) -> Option<i64> {
    let field = take_varint(stream)?;
    *previous = previous.wrapping_add((field >> 1) as i64 ^ -((field & 1) as i64));
    Some(*previous)
}

/// Returns the whole payload of `cell`, if a column of `mask` is in its overflow pages.
fn read_overflowing_keys(reader: &TreeReader, cell: Cell, mask: ColumnMask) -> Option<Vec<u8>> {
    cell.first_overflow_page
        .filter(|_| cell.overflow_length <= MAX_OVERFLOW_BYTES && mask != ColumnMask::ALL)?;
    let (mut header, _) = split_record(cell.local_payload)?;
    let serial_types = std::iter::from_fn(|| take_varint(&mut header)).enumerate();
    let mut overflowing_columns = serial_types.skip(iter_columns(cell.local_payload).count());
    (overflowing_columns
        .any(|(index, serial_type)| mask.contains(index) && get_column_length(serial_type) > 0))
    .then(|| reader.read_payload(cell, MAX_OVERFLOW_BYTES))
}

/// Returns the chunk of `leaves` with the columns of `mask`, or nothing if it would be too large.
pub(crate) fn encode_chunk<'a>(
    reader: &TreeReader,
    leaves: impl Iterator<Item = (PageNumber, BtreePage<'a>)>,
    mask: ColumnMask,
    prefix_lengths: &PrefixLengths,
) -> Vec<u8> {
    let (mut streams, mut states) = (
        vec![Vec::new(); FIRST_COLUMN_STREAM],
        Vec::<ColumnState>::new(),
    );
    let [
        mut last_leaf,
        mut last_rowid,
        mut last_overflow_page,
        mut last_child,
    ] = [0; 4];
    for (page_number, leaf) in leaves.filter(|(_, page)| !(page.is_table() && page.is_interior())) {
        push_delta(
            &mut streams[LEAF_STREAM],
            &mut last_leaf,
            page_number.into(),
        );
        let (mut cell_count, mut needs_chains) = (0, false);
        let mut children = leaf.list_children().into_iter();
        let mut push_child = |stream: &mut _| {
            if leaf.is_interior() {
                push_delta(stream, &mut last_child, children.next().unwrap_or(0).into());
            }
        };
        for cell in leaf.iter_cells() {
            // Such a row is sketched without its chain, so that its keys are on the leaf.
            let whole_payload = read_overflowing_keys(reader, cell, mask);
            needs_chains |= whole_payload.is_some();
            let payload = whole_payload.as_deref().unwrap_or(cell.local_payload);
            let (mut header, mut body) = split_record(payload).unwrap_or_default();
            let first_overflow_page = cell.first_overflow_page.filter(|_| whole_payload.is_none());
            let has_overflow = first_overflow_page.is_some();
            // Lengths decide which columns overflow, and when a page without rowids splits.
            let keeps_lengths = has_overflow || (!leaf.is_table() && whole_payload.is_none());
            let serial_types = std::iter::from_fn(|| take_varint(&mut header));
            let mut column_count = 0;
            for (index, serial_type) in serial_types.take(MAX_COLUMN_COUNT).enumerate() {
                if index == states.len() {
                    states.push(ColumnState::default());
                    streams.extend([Vec::new(), Vec::new()]);
                }
                let length = get_column_length(serial_type) as usize;
                let bytes = body.split_off(..length.min(body.len())).unwrap_or_default();
                let state = &mut states[index];
                let [tags, values, ..] = &mut streams[FIRST_COLUMN_STREAM + 2 * index..] else {
                    unreachable!("each state has two streams");
                };
                column_count += 1;
                match serial_type {
                    0 | 10 | 11 => tags.push(0),
                    1..=6 | 8 | 9 => {
                        let value = Column { serial_type, bytes }.to_integer().unwrap_or(0);
                        let omitted_value = match keeps_lengths && length > 0 {
                            true => 1 << (8 * length - 2),
                            false => 0,
                        };
                        let is_kept = mask.contains(index) && bytes.len() == length;
                        tags.push(INTEGER_TAG as u8);
                        push_delta(
                            values,
                            &mut state.integer,
                            if is_kept { value } else { omitted_value },
                        );
                    }
                    _ => {
                        let is_kept = mask.contains(index);
                        let has_length = is_kept || keeps_lengths || serial_type == 7;
                        let prefix_length =
                            prefix_lengths.get_prefix_length(length).min(bytes.len());
                        let prefix = &bytes[..if is_kept { prefix_length } else { 0 }];
                        push_varint(
                            tags,
                            if has_length {
                                serial_type
                            } else {
                                12 + serial_type % 2
                            },
                        );
                        tags.push(prefix.len() as u8);
                        if !prefix.is_empty() {
                            let shared_length = count_shared_bytes(&state.bytes, prefix);
                            values.push(shared_length as u8);
                            values.extend(&prefix[shared_length..]);
                            prefix.clone_into(&mut state.bytes);
                        }
                    }
                }
            }
            push_varint(
                &mut streams[CELL_STREAM],
                column_count << 1 | u64::from(has_overflow),
            );
            if leaf.is_table() {
                push_delta(&mut streams[LINK_STREAM], &mut last_rowid, cell.rowid);
            }
            if let Some(page_number) = first_overflow_page {
                push_delta(
                    &mut streams[LINK_STREAM],
                    &mut last_overflow_page,
                    page_number.into(),
                );
            }
            push_child(&mut streams[LINK_STREAM]);
            cell_count += 1;
        }
        push_child(&mut streams[LINK_STREAM]);
        push_varint(
            &mut streams[LEAF_STREAM],
            cell_count << FLAG_BIT_COUNT
                | (INTERIOR_FLAG * u64::from(leaf.is_interior()))
                | (NEEDS_CHAINS_FLAG * u64::from(needs_chains))
                | (TABLE_FLAG * u64::from(leaf.is_table())),
        );
    }
    if mask != ColumnMask::ALL {
        streams.push(mask.0.to_le_bytes().to_vec());
    }
    let mut raw = Vec::new();
    for stream in streams {
        push_varint(&mut raw, stream.len() as u64);
        raw.extend(stream);
    }
    match raw.len() <= MAX_RAW_BYTES {
        true => compress_payload(&raw),
        false => Vec::new(),
    }
}

/// Returns the serial type of the shortest encoding of `value`.
fn choose_serial_type(value: i64) -> u64 {
    match (72 - (value ^ value >> 63).leading_zeros()) / 8 {
        _ if value == 0 || value == 1 => 8 + value as u64,
        byte_count @ ..=4 => byte_count.into(),
        5 | 6 => 5,
        _ => 6,
    }
}

/// What a cell holds beside its record.
struct CellLinks {
    rowid: Option<i64>,
    child: Option<PageNumber>,
    first_overflow_page: PageNumber,
}

/// A record whose body ends at the size of a page.
#[derive(Default)]
struct RecordBuilder {
    serial_types: Vec<u8>,
    body: Vec<u8>,
    body_length: u64,
    /// As ranges of `body`.
    cut_strings: Vec<Range<usize>>,
}

impl RecordBuilder {
    fn push_column(&mut self, serial_type: u64, prefix: &[u8], usable_size: usize) {
        let (start, length) = (self.body.len(), get_column_length(serial_type));
        push_varint(&mut self.serial_types, serial_type);
        self.body_length = self.body_length.saturating_add(length);
        self.body.extend(prefix);
        self.body
            .resize(self.body_length.min(usable_size as u64) as usize, 0);
        if (1..length).contains(&(prefix.len() as u64)) {
            self.cut_strings
                .push(start..start.saturating_add(length as usize));
        }
    }

    /// Adds the record to `sketch` as cell `cell_index`, just below `content_offset`, and empties this builder.
    fn write_cell(
        &mut self,
        sketch: &mut LeafSketch,
        (cell_index, content_offset): (usize, &mut usize),
        CellLinks {
            rowid,
            child,
            first_overflow_page,
        }: CellLinks,
    ) -> Option<()> {
        let header_length =
            self.serial_types.len() + if self.serial_types.len() < 127 { 1 } else { 2 };
        let payload_length = self.body_length.checked_add(header_length as u64)?;
        let local_length =
            get_local_payload_length(sketch.page.len(), rowid.is_some(), payload_length);
        let mut cell = Vec::with_capacity(local_length + 24);
        cell.extend(child.into_iter().flat_map(PageNumber::to_be_bytes));
        push_varint(&mut cell, payload_length);
        rowid.inspect(|rowid| push_varint(&mut cell, *rowid as u64));
        let (body_start, local_end) = (cell.len() + header_length, cell.len() + local_length);
        push_varint(&mut cell, header_length as u64);
        cell.append(&mut self.serial_types);
        cell.append(&mut self.body);
        cell.truncate(local_end);
        if (local_length as u64) < payload_length {
            cell.extend(first_overflow_page.to_be_bytes());
        }
        let pointer_offset = if child.is_some() { 12 } else { 8 } + 2 * cell_index;
        *content_offset = (content_offset.checked_sub(cell.len().max(4)))
            .filter(|offset| *offset >= pointer_offset + 2)?;
        sketch.page[*content_offset..][..cell.len()].copy_from_slice(&cell);
        sketch.page[pointer_offset..][..2].copy_from_slice(&(*content_offset as u16).to_be_bytes());
        let local_strings = self
            .cut_strings
            .drain(..)
            .filter(|range| range.end <= local_end.saturating_sub(body_start));
        let offset = *content_offset + body_start;
        (sketch.cut_strings)
            .extend(local_strings.map(|range| offset + range.start..offset + range.end));
        self.body_length = 0;
        Some(())
    }
}

/// Returns the sketch of `leaf` as a page of `usable_size` bytes, if `chunk` has one.
pub fn decode_leaf(chunk: &[u8], leaf: PageNumber, usable_size: usize) -> Option<LeafSketch> {
    (usable_size >= 480).then_some(())?;
    let raw = decompress_payload(chunk, MAX_RAW_BYTES)?;
    let mut remainder = &raw[..];
    let mut streams = Vec::from_iter(std::iter::from_fn(|| {
        let length = usize::try_from(take_varint(&mut remainder)?).ok()?;
        remainder.split_off(..length)
    }));
    let ([leaves, cells, links], columns) = streams.split_first_chunk_mut()?;
    let (columns, kept_columns) = columns.as_chunks_mut::<2>();
    let kept_columns = kept_columns.first().and_then(|bytes| bytes.first_chunk());
    let mut states = vec![ColumnState::default(); columns.len()];
    let [
        mut last_leaf,
        mut last_rowid,
        mut last_overflow_page,
        mut last_child,
    ] = [0; 4];
    let mut sketch = LeafSketch {
        page: vec![0; usable_size],
        omitted_columns: ColumnMask(kept_columns.map_or(0, |bytes| !u64::from_le_bytes(*bytes))),
        ..LeafSketch::default()
    };
    let (mut record, mut content_offset) = (RecordBuilder::default(), usable_size);
    loop {
        let is_requested = take_delta(leaves, &mut last_leaf)? == i64::from(leaf);
        let field = take_varint(leaves)?;
        let cell_count = (field >> FLAG_BIT_COUNT) as usize;
        let [is_table, is_interior] = [TABLE_FLAG, INTERIOR_FLAG].map(|flag| field & flag != 0);
        sketch.needs_chains = field & NEEDS_CHAINS_FLAG != 0;
        let mut take_child = |links: &mut _| match is_interior {
            true => take_delta(links, &mut last_child).map(|child| Some(child as PageNumber)),
            false => Some(None),
        };
        for cell_index in 0..cell_count {
            let field = take_varint(cells)?;
            let (column_count, has_overflow) = ((field >> 1) as usize, field & 1 == 1);
            let columns = columns.get_mut(..column_count)?.iter_mut();
            for (index, ([tags, values], state)) in columns.zip(&mut states).enumerate() {
                match take_varint(tags)? {
                    0 if is_requested => record.push_column(0, &[], usable_size),
                    0 => {}
                    INTEGER_TAG => {
                        let value = take_delta(values, &mut state.integer)?;
                        if is_requested {
                            let serial_type = choose_serial_type(value);
                            let start = 8 - get_column_length(serial_type) as usize;
                            record.push_column(
                                serial_type,
                                &value.to_be_bytes()[start..],
                                usable_size,
                            );
                        }
                    }
                    serial_type => {
                        let prefix_length = usize::from(*tags.split_off_first()?);
                        if prefix_length > 0 {
                            state
                                .bytes
                                .truncate(usize::from(*values.split_off_first()?));
                            let suffix_length = prefix_length.checked_sub(state.bytes.len())?;
                            state
                                .bytes
                                .extend_from_slice(values.split_off(..suffix_length)?);
                        }
                        if is_requested {
                            if (1..get_column_length(serial_type)).contains(&(prefix_length as u64))
                            {
                                sketch.cut_columns.insert(index);
                            }
                            record.push_column(
                                serial_type,
                                &state.bytes[..prefix_length],
                                usable_size,
                            );
                        }
                    }
                }
            }
            let rowid = match is_table {
                true => Some(take_delta(links, &mut last_rowid)?),
                false => None,
            };
            let first_overflow_page = match has_overflow {
                true => take_delta(links, &mut last_overflow_page)? as PageNumber,
                false => 0,
            };
            let child = take_child(links)?;
            if is_requested {
                let links = CellLinks {
                    rowid,
                    child,
                    first_overflow_page,
                };
                record.write_cell(&mut sketch, (cell_index, &mut content_offset), links)?;
            }
        }
        let right_child = take_child(links)?;
        if is_requested {
            sketch.page[0] = match right_child {
                Some(child) => {
                    sketch.page[8..12].copy_from_slice(&child.to_be_bytes());
                    INDEX_INTERIOR
                }
                None if is_table => TABLE_LEAF,
                None => INDEX_LEAF,
            };
            sketch.page[3..5].copy_from_slice(&(cell_count as u16).to_be_bytes());
            sketch.page[5..7].copy_from_slice(&(content_offset as u16).to_be_bytes());
            return Some(sketch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PageSource;

    struct NoPages;

    impl PageSource for NoPages {
        fn read_page(&self, _: PageNumber) -> Result<Vec<u8>, String> {
            Err("the page is absent".into())
        }
    }

    const USABLE_SIZE: usize = 1000;

    /// Returns a table leaf of rows with a rowid, an integer, a key of 40 bytes and a body, the last one overflowing.
    fn create_leaf() -> Vec<u8> {
        let mut leaf = LeafSketch {
            page: vec![0; USABLE_SIZE],
            ..LeafSketch::default()
        };
        let (mut record, mut content_offset) = (RecordBuilder::default(), USABLE_SIZE);
        let rows = [
            (i64::MIN, i64::MAX, 9),
            (-1, -129, 0),
            (7, 1, 30),
            (i64::MAX, 1 << 40, 2000),
        ];
        for (index, (rowid, value, body_length)) in rows.into_iter().enumerate() {
            let serial_type = choose_serial_type(value);
            let start = 8 - get_column_length(serial_type) as usize;
            record.push_column(serial_type, &value.to_be_bytes()[start..], USABLE_SIZE);
            record.push_column(13 + 2 * 40, &[b'a' + index as u8; 40], USABLE_SIZE);
            record.push_column(
                12 + 2 * body_length,
                &vec![1; body_length as usize],
                USABLE_SIZE,
            );
            (record.write_cell(
                &mut leaf,
                (index, &mut content_offset),
                CellLinks {
                    rowid: Some(rowid),
                    child: None,
                    first_overflow_page: 77,
                },
            ))
            .unwrap();
        }
        (leaf.page[0], leaf.page[4]) = (TABLE_LEAF, rows.len() as u8);
        leaf.page
    }

    fn create_chunk(page: &[u8]) -> Vec<u8> {
        let leaves =
            [9, 5].map(|number| (number, BtreePage::parse(number, page, USABLE_SIZE).unwrap()));
        encode_chunk(
            &TreeReader {
                source: &NoPages,
                usable_size: USABLE_SIZE,
            },
            leaves.into_iter(),
            ColumnMask(0b11),
            &PrefixLengths::default(),
        )
    }

    #[test]
    fn a_sketch_keeps_rowids_key_prefixes_and_overflow_pages() {
        let page = create_leaf();
        let chunk = create_chunk(&page);
        assert!(decode_leaf(&chunk, 6, USABLE_SIZE).is_none());
        let sketch = decode_leaf(&chunk, 5, USABLE_SIZE).unwrap();
        let [actual, expected] =
            [&sketch.page, &page].map(|page| BtreePage::parse(5, page, USABLE_SIZE).unwrap());
        assert_eq!((actual.cell_count, sketch.cut_strings.len()), (4, 4));
        assert_eq!(
            [sketch.omitted_columns, sketch.cut_columns],
            [!0b11, 0b10].map(ColumnMask)
        );
        for (index, (actual, expected)) in
            actual.iter_cells().zip(expected.iter_cells()).enumerate()
        {
            let [actual_links, expected_links] = [actual, expected]
                .map(|cell| (cell.rowid, cell.first_overflow_page, cell.overflow_length));
            assert_eq!(actual_links, expected_links);
            let [actual, expected] =
                [actual, expected].map(|cell| Vec::from_iter(iter_columns(cell.local_payload)));
            assert_eq!(actual[0], expected[0]);
            assert_eq!(
                actual[1].bytes,
                [&expected[1].bytes[..24], &[0; 16]].concat()
            );
            assert_eq!(
                actual[1].bytes,
                &sketch.page[sketch.cut_strings[index].clone()]
            );
            assert!(actual.get(2).is_none_or(|body| body.bytes.is_empty()));
        }
    }

    #[test]
    fn a_damaged_chunk_is_decoded_or_rejected() {
        let raw = decompress_payload(&create_chunk(&create_leaf()), MAX_RAW_BYTES).unwrap();
        let (mut random, mut decoded_count) = (fastrand::Rng::with_seed(0), 0);
        for _ in 0..20_000 {
            let mut raw = raw.clone();
            for _ in 0..random.u8(1..4) {
                let start = random.usize(..raw.len());
                let (end, byte) = (raw.len().min(start + random.usize(1..10)), random.u8(..));
                raw[start..end].fill(byte);
            }
            if let Some(sketch) = decode_leaf(&compress_payload(&raw), 5, USABLE_SIZE) {
                assert!(
                    (sketch.cut_strings.iter())
                        .all(|range| sketch.page.get(range.clone()).is_some())
                );
                decoded_count += 1;
            }
        }
        assert!((1000..19_000).contains(&decoded_count), "{decoded_count}");
    }
}
