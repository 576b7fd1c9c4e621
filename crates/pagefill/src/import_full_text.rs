//! Indexes again the rows of external FTS5 content for which the servers' SQLite produces other terms.
//!
//! Earlier versions print a REAL with 15 digits, and their trigram tokenizer stops at NUL. An application
//! may index any part of its content, so a row counts only if the index has exactly those earlier terms.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::{Result, ensure};
use pagefill_hrana::register_math_functions;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension, ffi, params_from_iter};

use crate::import_check::{MISSING_TABLE_PREFIX, query_texts, quote_identifier};
use crate::import_defaults::has_text_affinity;

/// The length of 16 digits and a decimal point.
const MIN_LONG_REAL_LENGTH: usize = 17;

/// The text of each indexed column, which need not be valid UTF-8.
type RowTexts = Vec<Vec<u8>>;
/// A checksum of a row's terms for each column name. With `detail=none`, the only name is empty.
type RowChecksums = BTreeMap<Vec<u8>, u64>;

/// Earlier versions round with inexact arithmetic, so near a tie the 15th digit can have either value.
#[derive(Clone, Copy, PartialEq)]
enum Rounding {
    Nearest,
    InvertedNearTie,
}

const ROUNDINGS: [Rounding; 2] = [Rounding::Nearest, Rounding::InvertedNearTie];

/// For each row in which a column has earlier terms, the rounding with which all its columns have them.
type RowRoundings = BTreeMap<i64, Option<Rounding>>;

struct ExternalIndex {
    name: String,
    definition: String,
    /// The quoted names of the indexed columns.
    columns: Vec<String>,
    is_trigram: bool,
    /// Whether a read computes the content, whose text can then contain a printed REAL.
    is_computed: bool,
}

pub struct StaleRows {
    index: ExternalIndex,
    rows: RowRoundings,
}

/// Returns a temporary database with only the table of `definition`, in a transaction.
fn create_empty_index(definition: &str) -> rusqlite::Result<Connection> {
    let connection = Connection::open("")?;
    connection.execute_batch("BEGIN")?;
    connection.execute(definition, [])?;
    Ok(connection)
}

fn format_legacy_real(
    connection: &Connection,
    value: f64,
    rounding: Rounding,
) -> rusqlite::Result<Vec<u8>> {
    let round_value = || {
        let text = format!("{:.18e}", value.abs());
        let (digits, exponent) = text.split_once('e')?;
        let digits: u64 = digits.replace('.', "").parse().ok()?;
        let (digits, remainder) = (digits / 10_000, digits % 10_000);
        let is_inverted = rounding == Rounding::InvertedNearTie && remainder.abs_diff(5000) <= 20;
        let digits = digits + u64::from((remainder >= 5000) != is_inverted);
        let exponent = exponent.parse::<i32>().ok()? - 14;
        format!("{digits}e{exponent}").parse::<f64>().ok()
    };
    let rounded = round_value().filter(|rounded| rounded.is_finite());
    let value = rounded.map_or(value, |rounded| rounded.copysign(value));
    let mut statement = connection.prepare_cached("SELECT format('%!.15g', ?)")?;
    statement.query_row([value], |row| row.get(0).map(String::into_bytes))
}

/// Returns `text` with each decimal fraction of over 15 digits as earlier versions print it.
fn shorten_reals(
    connection: &Connection,
    text: &[u8],
    rounding: Rounding,
) -> rusqlite::Result<Vec<u8>> {
    let is_numeric = |byte: &u8| byte.is_ascii_digit() || *byte == b'.';
    let mut result = Vec::with_capacity(text.len());
    for part in text.chunk_by(|left, right| is_numeric(left) == is_numeric(right)) {
        let is_long = part.len() >= MIN_LONG_REAL_LENGTH && part.contains(&b'.');
        match is_long.then(|| String::from_utf8_lossy(part).parse()) {
            Some(Ok(value)) => result.extend(format_legacy_real(connection, value, rounding)?),
            _ => result.extend(part),
        }
    }
    Ok(result)
}

/// Returns the checksums of those of `rowids` that have terms. This reads the whole index.
fn compute_checksums(
    connection: &Connection,
    table: &str,
    rowids: &BTreeSet<i64>,
) -> rusqlite::Result<BTreeMap<i64, RowChecksums>> {
    connection.execute_batch(&format!(
        "CREATE VIRTUAL TABLE temp._pagefill_terms USING fts5vocab(main, {}, instance)",
        quote_identifier(table)
    ))?;
    let mut checksums = BTreeMap::<i64, RowChecksums>::new();
    let sql = "SELECT doc, col, term, offset FROM temp._pagefill_terms";
    let mut statement = connection.prepare(sql)?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let rowid = row.get(0)?;
        if rowids.contains(&rowid) {
            let column = row.get_ref(1)?.as_bytes_or_null()?.unwrap_or_default();
            let mut hasher = DefaultHasher::new();
            row.get_ref(2)?.as_bytes_or_null()?.hash(&mut hasher);
            row.get::<_, Option<i64>>(3)?.hash(&mut hasher);
            let row_checksums = checksums.entry(rowid).or_default();
            *row_checksums.entry(column.to_vec()).or_default() ^= hasher.finish();
        }
    }
    connection.execute_batch("DROP TABLE temp._pagefill_terms")?;
    Ok(checksums)
}

impl ExternalIndex {
    /// Returns `None` unless `definition` has external content whose terms can depend on the version.
    /// An empty table shows what the definition means, so that only FTS5 parses it.
    fn load(
        connection: &Connection,
        name: String,
        definition: String,
    ) -> rusqlite::Result<Option<Self>> {
        let (sample, table) = (create_empty_index(&definition)?, quote_identifier(&name));
        let result = query_texts(&sample, &format!("SELECT * FROM {table}"), []);
        let message = (result.err().map(|error| error.to_string())).unwrap_or_default();
        let Some((_, content)) = message.split_once(MISSING_TABLE_PREFIX) else {
            return Ok(None);
        };
        let sql = "SELECT 1 FROM sqlite_schema WHERE type = 'view' AND name = ? COLLATE NOCASE";
        let mut is_computed = connection.prepare(sql)?.exists([content])?;
        let (mut columns, mut is_all_text) = (Vec::new(), true);
        let all_columns = query_texts(&sample, "SELECT name FROM pragma_table_info(?)", [&name])?;
        for (rowid, column) in (1..).zip(all_columns) {
            let quoted_column = quote_identifier(&column);
            let sql = format!("INSERT INTO {table} (rowid, {quoted_column}) VALUES (?, 'abc 123')");
            sample.execute(&sql, [rowid])?;
            // An UNINDEXED column has no terms.
            if compute_checksums(&sample, &name, &BTreeSet::from([rowid]))?.is_empty() {
                continue;
            }
            let sql = "SELECT type FROM pragma_table_xinfo(?) WHERE name = ? COLLATE NOCASE";
            let parameters = [content, &column];
            is_all_text &= has_text_affinity(&query_texts(connection, sql, parameters)?.concat());
            is_computed |=
                (connection.prepare(&format!("{sql} AND hidden = 2"))?).exists(parameters)?;
            columns.push(quoted_column);
        }
        let is_trigram = definition.to_ascii_lowercase().contains("trigram");
        let may_differ = !columns.is_empty() && (is_trigram || is_computed || !is_all_text);
        Ok(may_differ.then_some(Self {
            name,
            definition,
            columns,
            is_trigram,
            is_computed,
        }))
    }

    /// Calls `visit` with the rowid, the earlier versions' texts and this version's, for each row of the
    /// content in which they differ. Returns the number of all rows.
    fn scan_content(
        &self,
        connection: &Connection,
        rounding: Rounding,
        mut visit: impl FnMut(i64, &RowTexts, &RowTexts) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<u64> {
        let columns = (self.columns.iter()).map(|name| format!(", {name}, CAST({name} AS TEXT)"));
        let (columns, table) = (String::from_iter(columns), quote_identifier(&self.name));
        let mut statement = connection.prepare(&format!("SELECT rowid{columns} FROM {table}"))?;
        let (mut rows, mut row_count) = (statement.query([])?, 0);
        while let Some(row) = rows.next()? {
            let (mut legacy_texts, mut current_texts) = (Vec::new(), Vec::new());
            for index in 0..self.columns.len() {
                let text = (row.get_ref(2 * index + 2)?.as_bytes_or_null()?).unwrap_or_default();
                let mut legacy_text = match row.get_ref(2 * index + 1)? {
                    ValueRef::Real(value) => format_legacy_real(connection, value, rounding)?,
                    _ if self.is_computed => shorten_reals(connection, text, rounding)?,
                    _ => text.to_vec(),
                };
                if self.is_trigram
                    && let Some(length) = legacy_text.iter().position(|byte| *byte == 0)
                {
                    legacy_text.truncate(length);
                }
                legacy_texts.push(legacy_text);
                current_texts.push(text.to_vec());
            }
            if legacy_texts != current_texts {
                visit(row.get(0)?, &legacy_texts, &current_texts)?;
            }
            row_count += 1;
        }
        Ok(row_count)
    }

    /// Adds the terms of `texts` to the index, or runs `command` with them.
    fn write_row(
        &self,
        connection: &Connection,
        command: Option<&str>,
        rowid: i64,
        texts: &RowTexts,
    ) -> rusqlite::Result<()> {
        let (table, columns) = (quote_identifier(&self.name), self.columns.join(", "));
        let placeholders = ", ?".repeat(texts.len());
        let sql =
            format!("INSERT INTO {table} ({table}, rowid, {columns}) VALUES (?, ?{placeholders})");
        let values = [command.into(), ValueRef::Integer(rowid)].into_iter();
        let values = values.chain(texts.iter().map(|text| ValueRef::Text(text)));
        let parameters = params_from_iter(values);
        connection
            .prepare_cached(&sql)?
            .execute(parameters)
            .map(drop)
    }

    /// Returns whether the row `rowid`, which has no terms in the index, was added to it.
    fn contains_empty_row(
        &self,
        connection: &Connection,
        rowid: i64,
        content_row_count: u64,
    ) -> rusqlite::Result<bool> {
        let sizes_table = format!("{}_docsize", self.name);
        if connection.table_exists(Some("main"), sizes_table.as_str())? {
            let sql = format!(
                "SELECT 1 FROM {} WHERE id = ?",
                quote_identifier(&sizes_table)
            );
            return connection.prepare(&sql)?.exists([rowid]);
        }
        // With `columnsize=0` only the number of rows is stored, as the first varint of record 1.
        let data_table = quote_identifier(&format!("{}_data", self.name));
        let sql = format!("SELECT block FROM {data_table} WHERE id = 1");
        let record: Option<Vec<u8>> = connection
            .query_row(&sql, [], |row| row.get(0))
            .optional()?;
        let mut row_count = 0;
        for byte in record.unwrap_or_default() {
            row_count = (row_count << 7) | u64::from(byte & 0x7f);
            if byte & 0x80 == 0 {
                break;
            }
        }
        Ok(row_count == content_row_count)
    }

    fn compare_rows(&self, connection: &Connection) -> rusqlite::Result<RowRoundings> {
        let mut stale_rows = RowRoundings::new();
        for rounding in ROUNDINGS {
            if !self.add_stale_rows(connection, rounding, &mut stale_rows)? {
                break;
            }
        }
        Ok(stale_rows)
    }

    /// Adds the rows that have the terms of `rounding`. Returns whether it had to compare any row.
    fn add_stale_rows(
        &self,
        connection: &Connection,
        rounding: Rounding,
        stale_rows: &mut RowRoundings,
    ) -> rusqlite::Result<bool> {
        let legacy_index = create_empty_index(&self.definition)?;
        let current_index = create_empty_index(&self.definition)?;
        let mut rowids = BTreeSet::new();
        let row_count = self.scan_content(
            connection,
            rounding,
            |rowid, legacy_texts, current_texts| {
                if stale_rows.get(&rowid).is_none_or(Option::is_none) && rowids.insert(rowid) {
                    self.write_row(&legacy_index, None, rowid, legacy_texts)?;
                    self.write_row(&current_index, None, rowid, current_texts)?;
                }
                Ok(())
            },
        )?;
        if rowids.is_empty() {
            return Ok(false);
        }
        let compute = |connection| compute_checksums(connection, &self.name, &rowids);
        let mut checksums = [
            compute(connection)?,
            compute(&legacy_index)?,
            compute(&current_index)?,
        ];
        for &rowid in &rowids {
            let [actual, legacy, current] = (checksums.each_mut())
                .map(|checksums| checksums.remove(&rowid).unwrap_or_default());
            let is_stale = legacy.keys().chain(current.keys()).any(|column| {
                actual.get(column) == legacy.get(column)
                    && actual.get(column) != current.get(column)
            });
            if is_stale
                && (!actual.is_empty() || self.contains_empty_row(connection, rowid, row_count)?)
            {
                stale_rows.insert(rowid, (actual == legacy).then_some(rounding));
            }
        }
        Ok(true)
    }
}

/// Returns the rows for `reindex_stale_rows`. Fails if the terms to remove for one are unknown.
pub fn find_stale_rows(connection: &Connection) -> Result<Vec<StaleRows>> {
    register_math_functions(connection)?;
    let query_schema = |column| {
        let sql = format!(
            "SELECT {column} FROM sqlite_schema WHERE sql LIKE 'CREATE VIRTUAL TABLE%fts5%' ORDER BY rowid"
        );
        query_texts(connection, &sql, [])
    };
    let mut stale_rows = Vec::new();
    for (name, definition) in std::iter::zip(query_schema("name")?, query_schema("sql")?) {
        let result = ExternalIndex::load(connection, name, definition).and_then(|index| {
            (index.map(|index| Ok((index.compare_rows(connection)?, index)))).transpose()
        });
        let (rows, index) = match result {
            Ok(Some((rows, index))) if !rows.is_empty() => (rows, index),
            Ok(_) => continue,
            // `MATCH` also works if the content is missing, or is a view that needs an extension.
            Err(
                rusqlite::Error::SqliteFailure(error, _)
                | rusqlite::Error::SqlInputError { error, .. },
            ) if error.extended_code.get() & 0xff == ffi::SQLITE_ERROR => continue,
            Err(error) => return Err(error.into()),
        };
        let table = quote_identifier(&index.name);
        ensure!(
            rows.values().all(Option::is_some),
            "the full-text index {table} has terms that the servers' SQLite {} computes differently, in a \
             row that also differs from its content; import a copy after `INSERT INTO {table} ({table}) \
             VALUES ('delete-all')`, and index the rows again in the tenant",
            rusqlite::version()
        );
        stale_rows.push(StaleRows { index, rows });
    }
    Ok(stale_rows)
}

/// `connection` must be that of a copy, with the content in which `stale_rows` were found.
pub fn reindex_stale_rows(connection: &Connection, stale_rows: Vec<StaleRows>) -> Result<()> {
    register_math_functions(connection)?;
    connection.execute_batch("SAVEPOINT full_text")?;
    for StaleRows { index, mut rows } in stale_rows {
        tracing::warn!(
            table = index.name,
            row_count = rows.len(),
            "indexing rows again for the tenant, since the servers' SQLite {} computes their full-text terms differently",
            rusqlite::version()
        );
        for rounding in ROUNDINGS {
            index.scan_content(
                connection,
                rounding,
                |rowid, legacy_texts, current_texts| {
                    if rows.get(&rowid) == Some(&Some(rounding)) {
                        rows.remove(&rowid);
                        index.write_row(connection, Some("delete"), rowid, legacy_texts)?;
                        index.write_row(connection, None, rowid, current_texts)?;
                    }
                    Ok(())
                },
            )?;
        }
    }
    Ok(connection.execute_batch("RELEASE full_text")?)
}
