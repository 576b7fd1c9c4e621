//! Refuses a row that exceeds the servers' size limit.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use pagefill_format::PageNumber;
use rusqlite::Connection;

use crate::sql::query_texts;

const DATABASE_HEADER_BYTES: usize = 100;
const INTERIOR_INDEX_PAGE_TYPE: u8 = 2;
const LEAF_INDEX_PAGE_TYPE: u8 = 10;
const LEAF_TABLE_PAGE_TYPE: u8 = 13;

/// Fails if a row or an index entry exceeds `max_value_size`. A server with that limit could not
/// update it, or read a value of that size. The database must have passed `check_pages`.
pub fn check_row_sizes(connection: &Connection, max_value_size: ByteSize) -> Result<()> {
    let query_pragma =
        |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0).map(u64::from));
    if query_pragma("page_count")? * query_pragma("page_size")? <= max_value_size.as_u64() {
        return Ok(());
    }
    connection.execute_batch("CREATE VIRTUAL TABLE temp.page_statistics USING dbstat(main)")?;
    let sql = "SELECT name || ' has a row of ' || mx_payload || ' bytes'
        FROM temp.page_statistics WHERE mx_payload > ? LIMIT 1";
    let findings = query_texts(connection, sql, [max_value_size.as_u64().cast_signed()])?;
    connection.execute_batch("DROP TABLE temp.page_statistics")?;
    ensure!(
        findings.is_empty(),
        "{}, above --max-value-size of {max_value_size}; raise that for every server and for the import",
        findings.concat()
    );
    Ok(())
}

/// Returns the size of the largest row or index entry that starts in `page`, if that is a B-tree page.
/// Free and overflow pages have no type, so for them the result is arbitrary, and nearly always 0.
pub fn find_max_payload_size(page_number: PageNumber, page: &[u8]) -> u64 {
    let header = &page[if page_number == 1 {
        DATABASE_HEADER_BYTES
    } else {
        0
    }..];
    let (header_length, size_offset) = match header[0] {
        INTERIOR_INDEX_PAGE_TYPE => (12, 4),
        LEAF_INDEX_PAGE_TYPE | LEAF_TABLE_PAGE_TYPE => (8, 0),
        _ => return 0,
    };
    let read_u16 = |bytes: &[u8]| usize::from(u16::from_be_bytes([bytes[0], bytes[1]]));
    let read_payload_size = |cell_pointer| {
        let mut size = 0;
        // The varint of a size below 2 GiB has at most 5 bytes.
        for byte in page
            .iter()
            .skip(read_u16(cell_pointer) + size_offset)
            .take(5)
        {
            size = (size << 7) | u64::from(byte & 0x7f);
            if byte & 0x80 == 0 {
                break;
            }
        }
        size
    };
    let cell_pointers = header[header_length..]
        .chunks(2)
        .take(read_u16(&header[3..]));
    cell_pointers.map(read_payload_size).max().unwrap_or(0)
}
