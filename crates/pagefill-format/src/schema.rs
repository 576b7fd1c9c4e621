//! Reads the rows of `sqlite_schema`, as far as layout needs them.

use crate::{
    PageNumber,
    btree::{BtreePage, Cell, iter_columns},
    layout::TreeReader,
};

const MAX_SQL_BYTES: u64 = 64 << 10;

/// A table or index. Names are without zero bytes, which turns ASCII in UTF-16 into UTF-8.
#[derive(Debug)]
pub(crate) struct SchemaEntry {
    pub name: Vec<u8>,
    pub table_name: Vec<u8>,
    pub root: PageNumber,
    pub is_index: bool,
    pub sql: Vec<u8>,
}

impl SchemaEntry {
    /// Meaningful for an index only. That of a constraint has no SQL.
    pub fn is_unique(&self) -> bool {
        self.sql.is_empty() || self.sql.starts_with(b"CREATE UNIQUE")
    }
}

fn parse_entry(reader: &TreeReader, cell: Cell) -> Option<SchemaEntry> {
    let payload = reader.read_payload(cell, MAX_SQL_BYTES);
    let columns = Vec::from_iter(iter_columns(&payload).take(5));
    let get_text = |index: usize| -> Vec<u8> {
        let bytes = columns.get(index).map_or(&[][..], |column| column.bytes);
        bytes.iter().copied().filter(|byte| *byte != 0).collect()
    };
    let root = PageNumber::try_from(columns.get(3)?.to_integer()?).ok();
    let sql = get_text(4);
    Some(SchemaEntry {
        name: get_text(1),
        table_name: get_text(2),
        root: root.filter(|root| *root > 1)?,
        is_index: get_text(0) == b"index",
        sql,
    })
}

pub(crate) fn list_schema_entries(reader: &TreeReader, pages: &[PageNumber]) -> Vec<SchemaEntry> {
    let parse_page = |page: BtreePage| {
        Vec::from_iter(
            page.iter_cells()
                .filter_map(|cell| parse_entry(reader, cell)),
        )
    };
    let entries = pages
        .iter()
        .filter_map(|page| reader.with_page(*page, parse_page));
    entries.flatten().collect()
}
