//! Dumps a full-text table that does not store its text: a contentless one, or one with external content.
//!
//! Its shadow tables cannot be loaded into a tenant, because malformed ones have been a source of memory
//! errors in SQLite. Its index cannot be rebuilt either, as external content may differ from what was
//! indexed. So the dump creates the table with a tokenizer that only splits, inserts the tokens of
//! each document, and then restores the declared tokenizer. SQLite itself writes the index.

use pagefill_hrana::Error;
use rusqlite::Connection;
use rusqlite::types::{Value, ValueRef};

use super::declaration::{Declaration, Module};
use super::literal::append_literal;
use super::postings::{PostingWriter, Record, SELECT_SQL, decode_positions, report_corruption};
use super::virtual_table::VirtualTable;
use super::{format_definition, format_schema_update};
use crate::cursor::SpoolWriter;
use crate::executor::catch_allocation_failure;

/// Tokens that one document gets in addition to its own, where the index has only the table's total.
const MAX_PADDING_COUNT: u64 = 1 << 16;
/// A document with more is malformed, as no value can have as many bytes.
const MAX_TOKEN_COUNT: u64 = 1 << 24;

/// Which occurrences of a term the index records for each document.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Detail {
    Full,
    /// One for each column.
    Column,
    /// One.
    None,
}

#[derive(Default)]
struct Document {
    rowid: i64,
    language: i64,
    /// Each term, with its encoded positions.
    entries: Vec<(Vec<u8>, Vec<u8>)>,
}

/// How the tokens of a column become its text.
#[derive(Clone, Copy)]
enum Joint {
    Separator(u8),
    /// Each token is a trigram that begins with the last two characters of the previous one.
    Overlap,
}

struct DocumentWriter<'a> {
    connection: &'a Connection,
    table: &'a VirtualTable<'a>,
    writer: &'a mut SpoolWriter,
    detail: Detail,
    joint: Joint,
    has_sizes: bool,
    /// The index's count of rows, and of tokens in each column, less those written so far.
    remaining_row_count: u64,
    remaining_counts: Vec<u64>,
    /// Without sizes: the tokens of each column that have no entry of their own, and are still to be written.
    padding_counts: Vec<u64>,
}

/// Returns the tokenizer argument that keeps each of `term_bytes` in a token, and the byte at which it splits.
/// `None` if there is none: both tokenizers convert ASCII letters to lower case.
fn create_splitter(module: Module, term_bytes: &[bool; 256]) -> Option<(String, u8)> {
    let is_used = |byte: &u8| term_bytes[usize::from(*byte)];
    if is_used(&0) || (b'A'..=b'Z').any(|byte| is_used(&byte)) {
        return None;
    }
    let separator = (b" |~^".iter().copied().chain(0x0e..0x20)).find(|byte| !is_used(byte))?;
    let token_bytes = (1..0x80).filter(|byte| is_used(byte) && !byte.is_ascii_alphanumeric());
    let token_characters: String = token_bytes.map(char::from).collect();
    let argument = match module {
        Module::Fts5 => {
            let quoted_characters = token_characters.replace('\'', "''").replace('"', "\"\"");
            format!("tokenize=\"ascii tokenchars '{quoted_characters}'\"")
        }
        _ => format!("tokenize=simple '' '{}'", char::from(separator)),
    };
    Some((argument, separator))
}

fn read_counts(
    declaration: &Declaration<'_>,
    record: &[u8],
    count: usize,
) -> Result<Vec<u64>, Error> {
    let mut record = Record(record);
    let read_count = |_| match declaration.module {
        _ if record.0.is_empty() => Ok(0),
        Module::Fts5 => record.read_fts5_integer(),
        _ => record.read_fts3_integer(),
    };
    (0..count).map(read_count).collect()
}

/// Writes `table` with its documents. Fails with `SQLITE_CORRUPT` if no documents would give the same index.
pub(super) fn write_index_only_table(
    connection: &Connection,
    table: &VirtualTable<'_>,
    writer: &mut SpoolWriter,
) -> Result<(), Error> {
    let (declaration, column_count) = (&table.declaration, table.columns.len());
    let postings = PostingWriter::copy_index(connection, table.name, declaration, &table.columns)?;
    let detail = match declaration
        .get_value("detail")
        .and_then(|name| name.chars().next())
    {
        Some('c' | 'C') => Detail::Column,
        Some('n' | 'N') => Detail::None,
        _ => Detail::Full,
    };
    let (sql, joint) = match create_splitter(declaration.module, &postings.term_bytes) {
        Some((tokenizer, separator)) => (
            declaration
                .replace_tokenizer(&tokenizer)
                .ok_or_else(report_corruption)?,
            Joint::Separator(separator),
        ),
        // Of SQLite's tokenizers, only a case-sensitive trigram keeps upper case.
        None if detail == Detail::Full => (table.sql.to_owned(), Joint::Overlap),
        None => return Err(report_corruption()),
    };
    let totals_sql = match declaration.module {
        Module::Fts5 => format!(
            "SELECT max(block) FROM {} WHERE id = 1",
            table.format_shadow_name("data")
        ),
        _ => format!(
            "SELECT max(value) FROM {} WHERE id = 0",
            table.format_shadow_name("stat")
        ),
    };
    let totals: Option<Vec<u8>> = connection.query_one(&totals_sql, [], |row| row.get(0))?;
    let mut remaining_counts =
        read_counts(declaration, &totals.unwrap_or_default(), 1 + column_count)?;
    let remaining_row_count = remaining_counts.remove(0);
    let padding_counts = (merge_counts(detail, &remaining_counts)
        .iter()
        .zip(&postings.occurrence_counts))
    .map(|(total, count)| total.saturating_sub(*count))
    .collect();
    writer.write_line(&format_definition(table.name, &sql, table.encoding));
    let mut documents = DocumentWriter {
        connection,
        table,
        writer,
        detail,
        joint,
        has_sizes: table.has_shadow_table("docsize"),
        remaining_row_count,
        remaining_counts,
        padding_counts,
    };
    documents.write_indexed_documents()?;
    documents.write_empty_documents()?;
    if documents.remaining_row_count > 0
        || documents.remaining_counts.iter().any(|count| *count > 0)
    {
        return Err(report_corruption());
    }
    table.write_settings(connection, writer)?;
    if let Joint::Separator(_) = joint {
        writer.write_line(&format_schema_update(table.name, table.sql, table.encoding));
    }
    Ok(())
}

/// Returns `counts` as the entries divide them: with `Detail::None`, all are in the first column.
fn merge_counts(detail: Detail, counts: &[u64]) -> Vec<u64> {
    match detail {
        Detail::None => vec![counts.iter().sum()],
        _ => counts.to_vec(),
    }
}

impl DocumentWriter<'_> {
    fn write_indexed_documents(&mut self) -> Result<(), Error> {
        let mut statement = self.connection.prepare(SELECT_SQL)?;
        let (mut rows, mut document) = (statement.raw_query(), Document::default());
        while let Some(row) = rows.next()? {
            let (rowid, language, term, positions, _): (_, _, _, Vec<u8>, i64) =
                catch_allocation_failure(|| row.try_into())??;
            if positions.is_empty() {
                continue;
            }
            if (rowid, language) != (document.rowid, document.language)
                && !document.entries.is_empty()
            {
                self.write_document(&std::mem::take(&mut document))?;
            }
            (document.rowid, document.language) = (rowid, language);
            document.entries.push((term, positions));
        }
        match document.entries.is_empty() {
            true => Ok(()),
            false => self.write_document(&document),
        }
    }

    /// A document without a token has no entry. Without sizes its rowid is unknown, and it only counts as a row.
    fn write_empty_documents(&mut self) -> Result<(), Error> {
        if self.remaining_row_count == 0 {
            return Ok(());
        }
        let sql = match self.has_sizes {
            true => format!("SELECT rowid FROM {} WHERE rtrim(hex({}), '0') = ''", self.table.format_shadow_name("docsize"), self.get_size_column()),
            false => format!(
                "WITH RECURSIVE ids(id) AS (VALUES (1) UNION ALL SELECT id + 1 FROM ids)
                 SELECT id FROM ids WHERE id NOT IN (SELECT document FROM temp.pagefill_postings) LIMIT {}",
                self.remaining_row_count
            ),
        };
        let mut statement = self.connection.prepare(&sql)?;
        for rowid in statement.query_map([], |row| row.get(0))? {
            self.write_document(&Document {
                rowid: rowid?,
                ..Document::default()
            })?;
        }
        Ok(())
    }

    fn get_size_column(&self) -> &'static str {
        match self.table.declaration.module {
            Module::Fts5 => "sz",
            _ => "size",
        }
    }

    /// Returns the number of tokens in each column of the document `rowid`, if the table records that.
    fn read_sizes(&self, rowid: i64) -> Result<Option<Vec<u64>>, Error> {
        if !self.has_sizes {
            return Ok(None);
        }
        let sql = format!(
            "SELECT max({}) FROM {} WHERE rowid = ?",
            self.get_size_column(),
            self.table.format_shadow_name("docsize")
        );
        let record: Option<Vec<u8>> =
            (self.connection.prepare_cached(&sql)?).query_one([rowid], |row| row.get(0))?;
        read_counts(
            &self.table.declaration,
            &record.ok_or_else(report_corruption)?,
            self.table.columns.len(),
        )
        .map(Some)
    }

    /// Returns the tokens of each column. Where the index has no positions, a repeated token gives a column its size.
    fn arrange_tokens<'d>(&mut self, document: &'d Document) -> Result<Vec<Vec<&'d [u8]>>, Error> {
        let mut occurrences: Vec<_> = (document.entries.iter())
            .flat_map(|(term, positions)| {
                decode_positions(positions).map(move |position| (position, &term[..]))
            })
            .collect();
        occurrences.sort_unstable();
        let mut columns = vec![Vec::new(); self.table.columns.len()];
        for ([column_index, token_index], term) in occurrences {
            if self.detail == Detail::Full && token_index != columns[column_index].len() {
                return Err(report_corruption());
            }
            columns[column_index].push(term);
        }
        let sizes = self.read_sizes(document.rowid)?;
        let merged_sizes = sizes.as_ref().map(|sizes| merge_counts(self.detail, sizes));
        for (index, tokens) in columns.iter_mut().enumerate() {
            if let Some(&token) = tokens.last().filter(|_| self.detail != Detail::Full) {
                let padding_count = match &merged_sizes {
                    Some(sizes) => sizes[index]
                        .saturating_sub(tokens.len() as u64)
                        .min(MAX_TOKEN_COUNT),
                    None => self.padding_counts[index].min(MAX_PADDING_COUNT),
                };
                self.padding_counts[index] =
                    self.padding_counts[index].saturating_sub(padding_count);
                tokens.extend(std::iter::repeat_n(token, padding_count as usize));
            }
        }
        if self.detail == Detail::None {
            let mut tokens = std::mem::take(&mut columns[0]).into_iter();
            let capacities = sizes.as_ref().unwrap_or(&self.remaining_counts);
            columns = (capacities.iter())
                .map(|capacity| tokens.by_ref().take(*capacity as usize).collect())
                .collect();
            columns[0].extend(tokens);
        }
        let counts = columns.iter().map(|tokens| tokens.len() as u64);
        match sizes.is_none_or(|sizes| counts.eq(sizes)) {
            true => Ok(columns),
            false => Err(report_corruption()),
        }
    }

    fn join_tokens(&self, tokens: &[&[u8]]) -> Result<Vec<u8>, Error> {
        if let Joint::Separator(separator) = self.joint {
            return Ok(tokens.join(&separator));
        }
        let mut text = Vec::new();
        for token in tokens {
            let characters = str::from_utf8(token)
                .map_err(|_| report_corruption())?
                .char_indices();
            match characters.map(|(start, _)| start).collect::<Vec<_>>()[..] {
                [_, _, _] if text.is_empty() => text.extend(*token),
                [_, _, start] if text.ends_with(&token[..start]) => text.extend(&token[start..]),
                _ => return Err(report_corruption()),
            }
        }
        Ok(text)
    }

    /// Returns the values of the UNINDEXED columns that a contentless table stores, and NULL for the others.
    fn read_stored_values(&self, rowid: i64) -> Result<Vec<Value>, Error> {
        if self.table.declaration.get_value("contentless_unindexed") != Some("1") {
            return Ok(Vec::new());
        }
        let mut statement = self.connection.prepare_cached(&format!(
            "SELECT * FROM {} WHERE rowid = ?",
            self.table.format_name()
        ))?;
        let read_values = |row: &rusqlite::Row<'_>| {
            (0..self.table.columns.len())
                .map(|index| row.get(index))
                .collect()
        };
        Ok(catch_allocation_failure(|| {
            statement.query_one([rowid], read_values)
        })??)
    }

    fn write_document(&mut self, document: &Document) -> Result<(), Error> {
        let (columns, stored_values) = (
            self.arrange_tokens(document)?,
            self.read_stored_values(document.rowid)?,
        );
        self.remaining_row_count =
            (self.remaining_row_count.checked_sub(1)).ok_or_else(report_corruption)?;
        let encoding = self.table.encoding;
        let mut line = format!("{}{}", self.table.format_insert(), document.rowid);
        for (index, tokens) in columns.iter().enumerate() {
            let remaining_count = &mut self.remaining_counts[index];
            *remaining_count =
                (remaining_count.checked_sub(tokens.len() as u64)).ok_or_else(report_corruption)?;
            line.push(',');
            match stored_values.get(index) {
                Some(value) if tokens.is_empty() => {
                    append_literal(&mut line, value.into(), encoding)
                }
                _ => append_literal(
                    &mut line,
                    ValueRef::Text(&self.join_tokens(tokens)?),
                    encoding,
                ),
            }
            self.writer.check_space(line.len())?;
        }
        if self.table.language_column.is_some() {
            line += &format!(",{}", document.language);
        }
        self.writer.write_line(&(line + ");"));
        Ok(())
    }
}
