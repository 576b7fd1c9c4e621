//! Read-only parsing of SQLite's database header and B-tree pages.
//!
//! Results steer layout and prefetch only, so anything unparseable is `None` rather than an error.

use crate::{FormatError, PageNumber, PageSize};

pub const DATABASE_HEADER_BYTES: usize = 100;
/// SQLite's own limit.
pub const MAX_TREE_HEIGHT: usize = 20;
const MAGIC: &[u8; 16] = b"SQLite format 3\0";
pub(crate) const INDEX_INTERIOR: u8 = 2;
const TABLE_INTERIOR: u8 = 5;
pub const INDEX_LEAF: u8 = 10;
pub const TABLE_LEAF: u8 = 13;

pub fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

fn read_u16(bytes: &[u8], offset: usize) -> Option<usize> {
    Some(u16::from_be_bytes(*bytes.get(offset..)?.first_chunk()?).into())
}

/// Consumes one SQLite varint from the front of `bytes`.
#[inline]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for _ in 0..8 {
        let byte = *bytes.split_off_first()?;
        value = value << 7 | u64::from(byte & 0x7f);
        if byte < 0x80 {
            return Some(value);
        }
    }
    Some(value << 8 | u64::from(*bytes.split_off_first()?))
}

/// Appends `value` to `bytes` as a SQLite varint.
pub fn push_varint(bytes: &mut Vec<u8>, value: u64) {
    let (high, last, group_count) = match value >> 56 {
        0 => (
            value >> 7,
            value & 0x7f,
            (64 - (value >> 7).leading_zeros()).div_ceil(7),
        ),
        _ => (value >> 8, value & 0xff, 8),
    };
    bytes.extend(
        (0..group_count)
            .rev()
            .map(|index| (high >> (7 * index)) as u8 | 0x80),
    );
    bytes.push(last as u8);
}

/// The fields of the database header that pagefill uses.
#[derive(Clone, Copy, Debug)]
pub struct DatabaseHeader {
    pub page_size: PageSize,
    /// The page size less the reserved bytes.
    pub usable_size: usize,
    /// `None` when the last writer did not maintain the field.
    pub page_count: Option<u32>,
    pub first_freelist_trunk: PageNumber,
    pub free_page_count: u32,
    pub has_pointer_maps: bool,
}

impl DatabaseHeader {
    pub fn parse(bytes: &[u8]) -> Result<Self, FormatError> {
        const NAME: &str = "SQLite database header";
        if !bytes.starts_with(MAGIC) {
            return Err(FormatError::malformed(
                NAME,
                "the file does not start with \"SQLite format 3\"",
            ));
        }
        let (header, _) = FormatError::split_checked(NAME, bytes, DATABASE_HEADER_BYTES)?;
        let read_field = |offset| read_u32(header, offset).unwrap_or(0);
        let page_size = PageSize::try_from(match read_field(16) >> 16 {
            1 => 65536,
            byte_count => byte_count,
        })?;
        Ok(Self {
            page_size,
            usable_size: page_size.get() - usize::from(header[20]),
            page_count: Some(read_field(28))
                .filter(|count| *count > 0 && read_field(24) == read_field(92)),
            first_freelist_trunk: read_field(32),
            free_page_count: read_field(36),
            has_pointer_maps: read_field(52) != 0,
        })
    }
}

/// Returns the only page of a database without tables.
pub fn create_empty_database() -> Vec<u8> {
    let page_size = (PageSize::DEFAULT.get() as u16).to_be_bytes();
    let mut page = vec![0; PageSize::DEFAULT.get()];
    page[..16].copy_from_slice(MAGIC);
    page[16..18].copy_from_slice(&page_size);
    // Write and read versions, reserved bytes, and the three payload fractions.
    page[18..24].copy_from_slice(&[1, 1, 0, 64, 32, 32]);
    // Change counter, page count, schema format, text encoding and version-valid-for.
    for (offset, value) in [(24, 1u32), (28, 1), (44, 4), (56, 1), (92, 1)] {
        page[offset..offset + 4].copy_from_slice(&value.to_be_bytes());
    }
    page[100] = TABLE_LEAF;
    page[105..107].copy_from_slice(&page_size);
    page
}

/// Returns whether `page`, which is not page 1, has the type byte of an interior page.
pub fn is_interior_page(page: &[u8]) -> bool {
    matches!(page.first(), Some(&(INDEX_INTERIOR | TABLE_INTERIOR)))
}

/// Returns the two pages with which SQLite balances a child: its neighbours, or the nearest two.
pub fn list_siblings(children: &[PageNumber], child_index: usize) -> Vec<PageNumber> {
    let start = (child_index.saturating_sub(1)).min(children.len().saturating_sub(3));
    (start..children.len().min(start + 3))
        .filter(|index| *index != child_index)
        .map(|index| children[index])
        .collect()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Cell<'a> {
    /// Zero in an index.
    pub rowid: i64,
    pub local_payload: &'a [u8],
    pub first_overflow_page: Option<PageNumber>,
    /// The bytes of the payload that are in overflow pages.
    pub overflow_length: u64,
    /// The cell without its child pointer.
    pub body: &'a [u8],
}

#[derive(Clone, Copy)]
pub struct BtreePage<'a> {
    /// The usable part of the page.
    bytes: &'a [u8],
    header_offset: usize,
    pub(crate) page_type: u8,
    pub cell_count: usize,
}

impl<'a> BtreePage<'a> {
    pub fn parse(page_number: PageNumber, page: &'a [u8], usable_size: usize) -> Option<Self> {
        let bytes = page.get(..usable_size).filter(|bytes| bytes.len() >= 480)?;
        let header_offset = if page_number == 1 {
            DATABASE_HEADER_BYTES
        } else {
            0
        };
        let (page_type, cell_count) = (bytes[header_offset], read_u16(bytes, header_offset + 3)?);
        let is_valid = matches!(
            page_type,
            INDEX_INTERIOR | TABLE_INTERIOR | INDEX_LEAF | TABLE_LEAF
        ) && cell_count <= usable_size / 4;
        is_valid.then_some(Self {
            bytes,
            header_offset,
            page_type,
            cell_count,
        })
    }

    pub fn is_interior(&self) -> bool {
        is_interior_page(&[self.page_type])
    }

    pub fn is_table(&self) -> bool {
        matches!(self.page_type, TABLE_INTERIOR | TABLE_LEAF)
    }

    fn get_cell_offset(&self, index: usize) -> Option<usize> {
        let pointers_offset = self.header_offset + if self.is_interior() { 12 } else { 8 };
        read_u16(self.bytes, pointers_offset + 2 * index).filter(|_| index < self.cell_count)
    }

    /// Returns the child pages in key order; none for a leaf.
    pub fn list_children(&self) -> Vec<PageNumber> {
        if !self.is_interior() {
            return Vec::new();
        }
        let offsets = (0..self.cell_count).map_while(|index| self.get_cell_offset(index));
        offsets
            .chain([self.header_offset + 8])
            .map_while(|offset| read_u32(self.bytes, offset))
            .collect()
    }

    pub fn get_cell(&self, index: usize) -> Option<Cell<'a>> {
        let body = self
            .bytes
            .get(self.get_cell_offset(index)? + if self.is_interior() { 4 } else { 0 }..)?;
        let mut remainder = body;
        let payload_length = if self.page_type == TABLE_INTERIOR {
            0
        } else {
            take_varint(&mut remainder)?
        };
        let rowid = if self.is_table() {
            take_varint(&mut remainder)? as i64
        } else {
            0
        };
        let local_payload = remainder.split_off(
            ..get_local_payload_length(self.bytes.len(), self.is_table(), payload_length),
        )?;
        let first_overflow_page = match (local_payload.len() as u64) < payload_length {
            true => read_u32(remainder.split_off(..4)?, 0),
            false => None,
        };
        Some(Cell {
            rowid,
            local_payload,
            first_overflow_page,
            overflow_length: payload_length - local_payload.len() as u64,
            body: &body[..body.len() - remainder.len()],
        })
    }

    pub fn iter_cells(self) -> impl Iterator<Item = Cell<'a>> {
        (0..self.cell_count).map_while(move |index| self.get_cell(index))
    }
}

/// Returns how much of a cell's payload is on its B-tree page.
pub(crate) fn get_local_payload_length(
    usable_size: usize,
    is_table: bool,
    payload_length: u64,
) -> usize {
    let usable_size = usable_size as u64;
    let maximum = if is_table {
        usable_size - 35
    } else {
        (usable_size - 12) * 64 / 255 - 23
    };
    if payload_length <= maximum {
        return payload_length as usize;
    }
    let minimum = (usable_size - 12) * 32 / 255 - 23;
    let preferred = minimum + (payload_length - minimum) % (usable_size - 4);
    (if preferred <= maximum {
        preferred
    } else {
        minimum
    }) as usize
}

/// One column of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Column<'a> {
    pub(crate) serial_type: u64,
    pub bytes: &'a [u8],
}

impl Column<'_> {
    pub fn is_blob_or_null(self) -> bool {
        self.serial_type == 0 || (self.serial_type >= 12 && self.serial_type.is_multiple_of(2))
    }

    pub fn to_integer(self) -> Option<i64> {
        match self.serial_type {
            1..=6 => {
                let sign = i64::from(*self.bytes.first()? as i8) >> 8;
                Some(
                    self.bytes
                        .iter()
                        .fold(sign, |value, byte| value << 8 | i64::from(*byte)),
                )
            }
            8 | 9 => Some(self.serial_type as i64 - 8),
            _ => None,
        }
    }
}

/// Returns the serial types of a record, and its body as far as `payload` has it.
pub(crate) fn split_record(payload: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut remainder = payload;
    let header_length = usize::try_from(take_varint(&mut remainder)?).ok()?;
    Some((
        payload.get(payload.len() - remainder.len()..header_length)?,
        &payload[header_length..],
    ))
}

pub(crate) fn get_column_length(serial_type: u64) -> u64 {
    match serial_type {
        0..=4 => serial_type,
        5 => 6,
        6 | 7 => 8,
        8..=11 => 0,
        _ => (serial_type - 12) / 2,
    }
}

/// Returns the columns of the record that lie wholly within `payload`.
pub fn iter_columns(payload: &[u8]) -> impl Iterator<Item = Column<'_>> {
    let (mut header, mut body) = split_record(payload).unwrap_or_default();
    std::iter::from_fn(move || {
        let serial_type = take_varint(&mut header)?;
        let length = get_column_length(serial_type);
        Some(Column {
            serial_type,
            bytes: body.split_off(..usize::try_from(length).ok()?)?,
        })
    })
}

/// Returns a record of the first 64 columns of `payload`, with each string cut to 4 bytes.
pub fn shorten_record(payload: &[u8]) -> Vec<u8> {
    let (mut header, mut body) = (vec![0], Vec::new());
    for Column { serial_type, bytes } in iter_columns(payload).take(64) {
        let (serial_type, bytes) = match serial_type {
            ..20 => (serial_type, bytes),
            _ => (20 + serial_type % 2, &bytes[..4]),
        };
        header.push(serial_type as u8);
        body.extend(bytes);
    }
    header[0] = header.len() as u8;
    [header, body].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn push_varint_matches_the_file_format() {
        let encode_varint = |value| {
            let mut bytes = Vec::new();
            push_varint(&mut bytes, value);
            bytes
        };
        assert_eq!(encode_varint(0), [0]);
        assert_eq!(encode_varint(127), [0x7f]);
        assert_eq!(encode_varint(128), [0x81, 0]);
        assert_eq!(
            encode_varint((1 << 56) - 1),
            [0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f]
        );
        assert_eq!(
            encode_varint(1 << 56),
            [0x80, 0xc0, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0]
        );
        assert_eq!(encode_varint(u64::MAX), [0xff; 9]);
    }
}
