//! Copies the entries of a full-text index into a temporary table, which can sort them by document.

use pagefill_hrana::Error;
use rusqlite::{Connection, Statement};

use super::declaration::{Declaration, Module};
use crate::executor::catch_allocation_failure;
use crate::table::quote_name;

/// A later row replaces an earlier one for the same term and document. `positions` is empty if the
/// entry is deleted, and otherwise has a column index and a token index for each occurrence.
const CREATE_SQL: &str =
    "CREATE TEMP TABLE pagefill_postings (document, language, term, positions)";
pub(super) const SELECT_SQL: &str = "SELECT document, language, term, positions, max(rowid)
    FROM temp.pagefill_postings GROUP BY document, language, term ORDER BY document, language, term";
pub(super) const DROP_SQL: &str =
    "DROP TABLE IF EXISTS temp.pagefill_postings; DROP TABLE IF EXISTS temp.pagefill_terms";
/// FTS3 numbers its segments' levels in ranges of this length, one for each language and prefix index.
const FTS3_LEVEL_COUNT: i64 = 1024;

pub(super) fn report_corruption() -> Error {
    Error::new("SQLITE_CORRUPT", "the full-text index is malformed")
}

/// The part of an encoded record that has not been read.
pub(super) struct Record<'a>(pub &'a [u8]);

impl<'a> Record<'a> {
    /// Reads an integer in the encoding of FTS3, whose first byte has the lowest bits.
    pub fn read_fts3_integer(&mut self) -> Result<u64, Error> {
        let length = self.0.iter().take(10).position(|byte| *byte < 0x80);
        let bytes = self.read_bytes(length.ok_or_else(report_corruption)? as u64 + 1)?;
        Ok((bytes.iter().rev()).fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
    }

    /// Reads an integer below 2^56 in the encoding of FTS5, whose first byte has the highest bits.
    pub fn read_fts5_integer(&mut self) -> Result<u64, Error> {
        let length = self.0.iter().take(8).position(|byte| *byte < 0x80);
        let bytes = self.read_bytes(length.ok_or_else(report_corruption)? as u64 + 1)?;
        Ok((bytes.iter()).fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
    }

    fn read_bytes(&mut self, length: u64) -> Result<&'a [u8], Error> {
        (self.0.split_off(..length as usize)).ok_or_else(report_corruption)
    }

    fn read_fts3_bytes(&mut self) -> Result<&'a [u8], Error> {
        let length = self.read_fts3_integer()?;
        self.read_bytes(length)
    }
}

/// Iterates over the column index and the token index of each occurrence.
pub(super) fn decode_positions(positions: &[u8]) -> impl Iterator<Item = [usize; 2]> {
    let (integers, _) = positions.as_chunks();
    (integers.as_chunks::<2>().0.iter())
        .map(|pair| pair.map(|bytes| u32::from_le_bytes(bytes) as usize))
}

pub(super) struct PostingWriter<'a> {
    insert: Statement<'a>,
    positions: Vec<u8>,
    /// Whether each byte occurs in a term.
    pub term_bytes: [bool; 256],
    /// How many occurrences each column has, those of replaced entries included.
    pub occurrence_counts: Vec<u64>,
}

impl<'a> PostingWriter<'a> {
    /// Fills the temporary table from the index of `table`, whose indexed and other columns are `columns`.
    pub fn copy_index(
        connection: &'a Connection,
        table: &str,
        declaration: &Declaration<'_>,
        columns: &[String],
    ) -> Result<Self, Error> {
        connection.execute_batch(CREATE_SQL)?;
        let mut writer = Self {
            insert: connection.prepare("INSERT INTO temp.pagefill_postings VALUES (?, ?, ?, ?)")?,
            positions: Vec::new(),
            term_bytes: [false; 256],
            occurrence_counts: vec![0; columns.len()],
        };
        match declaration.module {
            Module::Fts5 => writer.copy_fts5_index(connection, table, columns)?,
            _ => writer.copy_fts4_index(connection, table, declaration)?,
        }
        Ok(writer)
    }

    fn add_occurrence(&mut self, column_index: u64, token_index: u64) -> Result<(), Error> {
        *(self.occurrence_counts.get_mut(column_index as usize))
            .ok_or_else(report_corruption)? += 1;
        for index in [column_index, token_index] {
            self.positions.extend((index as u32).to_le_bytes());
        }
        Ok(())
    }

    /// Stores the occurrences that were added since the previous call.
    fn finish_entry(&mut self, document: i64, language: i64, term: &[u8]) -> Result<(), Error> {
        (term.iter()).for_each(|byte| self.term_bytes[usize::from(*byte)] = true);
        self.insert
            .execute((document, language, term, &self.positions))?;
        self.positions.clear();
        Ok(())
    }

    /// An index without `detail=full` has no token indexes, and one with `detail=none` no columns. Both are 0 then.
    fn copy_fts5_index(
        &mut self,
        connection: &Connection,
        table: &str,
        columns: &[String],
    ) -> Result<(), Error> {
        let name = quote_name(table);
        connection.execute_batch(&format!(
            "CREATE VIRTUAL TABLE temp.pagefill_terms USING fts5vocab(main, {name}, instance)"
        ))?;
        let mut statement = connection
            .prepare("SELECT doc, term, col, ifnull(offset, 0) FROM temp.pagefill_terms")?;
        let (mut rows, mut document, mut term) = (statement.raw_query(), 0, Vec::new());
        while let Some(row) = rows.next()? {
            let (next_term, column) = catch_allocation_failure(|| -> rusqlite::Result<_> {
                Ok((
                    row.get_ref(1)?.as_bytes_or_null()?.unwrap_or_default(),
                    row.get_ref(2)?.as_str_or_null()?,
                ))
            })??;
            if (row.get(0)?, next_term) != (document, &term) {
                if !self.positions.is_empty() {
                    self.finish_entry(document, 0, &term)?;
                }
                document = row.get(0)?;
                next_term.clone_into(&mut term);
            }
            let column_index = columns
                .iter()
                .position(|name| Some(name.as_str()) == column);
            self.add_occurrence(
                column_index.unwrap_or(0) as u64,
                row.get::<_, u32>(3)?.into(),
            )?;
        }
        match self.positions.is_empty() {
            true => Ok(()),
            false => self.finish_entry(document, 0, &term),
        }
    }

    /// FTS4 has no table that lists positions, so this reads the leaves of its segments, from the oldest on.
    fn copy_fts4_index(
        &mut self,
        connection: &Connection,
        table: &str,
        declaration: &Declaration<'_>,
    ) -> Result<(), Error> {
        let prefix_lengths = declaration
            .get_value("prefix")
            .unwrap_or_default()
            .split(',');
        let index_count = 1 + prefix_lengths
            .filter(|length| length.parse().is_ok_and(|length: u32| length > 0))
            .count() as i64;
        let is_descending = (declaration.get_value("order"))
            .is_some_and(|order| order.eq_ignore_ascii_case("desc"));
        let [directory, blocks] =
            ["segdir", "segments"].map(|suffix| quote_name(&format!("{table}_{suffix}")));
        let mut statement = connection.prepare(&format!(
            "SELECT level / {FTS3_LEVEL_COUNT} / {index_count}, iif(start_block = 0, root, block)
             FROM main.{directory} LEFT JOIN main.{blocks} ON start_block > 0 AND blockid BETWEEN start_block AND leaves_end_block
             WHERE level / {FTS3_LEVEL_COUNT} % {index_count} = 0 ORDER BY level DESC, idx"
        ))?;
        let mut rows = statement.raw_query();
        while let Some(row) = rows.next()? {
            let leaf = catch_allocation_failure(|| row.get_ref(1))??.as_blob_or_null();
            let (mut leaf, mut term) =
                (Record(leaf.ok().flatten().unwrap_or_default()), Vec::new());
            while !leaf.0.is_empty() {
                // A leaf begins with its height, 0, where a later term has the length of its shared prefix.
                term.truncate(leaf.read_fts3_integer()? as usize);
                term.extend(leaf.read_fts3_bytes()?);
                self.copy_fts4_documents(
                    Record(leaf.read_fts3_bytes()?),
                    row.get(0)?,
                    &term,
                    is_descending,
                )?;
            }
        }
        Ok(())
    }

    fn copy_fts4_documents(
        &mut self,
        mut list: Record<'_>,
        language: i64,
        term: &[u8],
        is_descending: bool,
    ) -> Result<(), Error> {
        let mut previous_document = None::<i64>;
        while !list.0.is_empty() {
            let delta = list.read_fts3_integer()? as i64;
            let document = match previous_document {
                Some(previous) if is_descending => previous.wrapping_sub(delta),
                previous => previous.unwrap_or(0).wrapping_add(delta),
            };
            let (mut column_index, mut token_index) = (0, 0_u64);
            loop {
                match list.read_fts3_integer()? {
                    0 => break,
                    1 => (column_index, token_index) = (list.read_fts3_integer()?, 0),
                    code => {
                        token_index = token_index.wrapping_add(code - 2);
                        self.add_occurrence(column_index, token_index)?;
                    }
                }
            }
            self.finish_entry(document, language, term)?;
            previous_document = Some(document);
        }
        Ok(())
    }
}
