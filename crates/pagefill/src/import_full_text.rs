//! Indexes again the rows of external FTS5 content for which the servers' SQLite produces other terms.
//!
//! Earlier versions print a REAL with 15 digits, and their trigram tokenizer stops at NUL. An application
//! may index any part of its content, so a row counts only if the index has exactly those earlier terms.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::{Result, ensure};
use pagefill_sql::register_math_functions;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, OptionalExtension, ffi, params_from_iter};

use crate::import_check::{MISSING_TABLE_PREFIX, query_texts, quote_identifier};
use crate::import_defaults::has_text_affinity;

/// The length of 16 digits and a decimal point.
const MIN_LONG_REAL_LENGTH: usize = 17;
/// From this number of terms, the whole index is read instead of each term.
const TERM_LOOKUP_LIMIT: u16 = 10_000;
/// A phrase query holds an index cursor for each of its terms.
const MAX_PHRASE_BYTES: usize = 1 << 10;
/// The text that one check of an index looks up as phrases. Further rows are compared together.
const PHRASE_BUDGET_BYTES: usize = 32 << 10;
/// The text of `IntactRows` that is looked up again, to detect a rebuild with other terms.
const RECHECK_BUDGET_BYTES: usize = 2 << 10;
/// The functions whose digits for a REAL depend on the version, as `EXPLAIN` prints them.
const FORMATTING_FUNCTIONS: [&str; 4] = ["round(", "printf(", "format(", "quote("];
/// Precedes the column's name if FTS5 reads a column that its content lacks.
const MISSING_COLUMN_PREFIX: &str = "no such column: T.";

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

/// This version's texts of a row, and then the earlier versions' for each of `ROUNDINGS`.
type RowVariants = [RowTexts; 3];
const CURRENT_VARIANT: usize = 0;

/// For each stale row, the variant whose terms each column has, or `None` if a column has unknown terms.
type IndexedVariants = BTreeMap<i64, Option<Vec<usize>>>;

/// Fingerprints of the rows in which an earlier check of the same source found no stale terms. Each
/// covers the index's schema, and the row's rowid, texts, numbers of terms and stored values.
pub type IntactRows = HashSet<u64>;

#[derive(Hash)]
struct ExternalIndex {
    name: String,
    definition: String,
    /// The quoted names of the indexed columns.
    columns: Vec<String>,
    /// The same names as keys of `RowChecksums`.
    column_names: Vec<Vec<u8>>,
    /// Their positions among all columns, which include the `UNINDEXED` ones.
    column_positions: Vec<usize>,
    is_trigram: bool,
    /// Whether a read computes the content, whose text can then contain a printed REAL.
    is_computed: bool,
    /// The indexed columns that call one of `FORMATTING_FUNCTIONS`. Their earlier text is unknown.
    formatted_columns: BTreeSet<Vec<u8>>,
    /// The result of `build_stored_row_query`. Without it, no row of computed content is skipped.
    stored_row_query: Option<String>,
}

pub struct StaleRows {
    index: ExternalIndex,
    rows: IndexedVariants,
}

/// A temporary index of one variant of the rows that are compared.
struct VariantIndex {
    connection: Connection,
    /// Omits the rows whose texts equal those of a preceding variant.
    rowids: BTreeSet<i64>,
    checksums: BTreeMap<i64, RowChecksums>,
}

/// Returns the distinct variants of the row `rowid` with their indexes, from `CURRENT_VARIANT`.
fn list_row_variants(
    variants: &[VariantIndex],
    rowid: i64,
) -> impl Iterator<Item = (usize, &VariantIndex)> {
    (variants.iter().enumerate()).filter(move |(_, variant)| variant.rowids.contains(&rowid))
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
    if !text.contains(&b'.') {
        return Ok(text.to_vec());
    }
    let is_numeric = |byte: &u8| byte.is_ascii_digit() || *byte == b'.';
    let mut result = Vec::with_capacity(text.len());
    for part in text.chunk_by(|left, right| is_numeric(left) == is_numeric(right)) {
        let length = part
            .iter()
            .rposition(|byte| *byte != b'.')
            .map_or(0, |index| index + 1);
        let (part, periods) = part.split_at(length);
        let is_long = part.len() >= MIN_LONG_REAL_LENGTH && part.contains(&b'.');
        match is_long.then(|| String::from_utf8_lossy(part).parse()) {
            Some(Ok(value)) => result.extend(format_legacy_real(connection, value, rounding)?),
            _ => result.extend(part),
        }
        result.extend(periods);
    }
    Ok(result)
}

/// Returns the checksums of those of `rowids` that have terms. Without `terms`, this reads the whole index.
fn compute_checksums(
    connection: &Connection,
    table: &str,
    rowids: &BTreeSet<i64>,
    terms: Option<&BTreeSet<String>>,
) -> rusqlite::Result<BTreeMap<i64, RowChecksums>> {
    connection.execute_batch(&format!(
        "CREATE VIRTUAL TABLE temp._pagefill_terms USING fts5vocab(main, {}, instance)",
        quote_identifier(table)
    ))?;
    let mut checksums = BTreeMap::<i64, RowChecksums>::new();
    let sql = "SELECT doc, col, term, offset FROM temp._pagefill_terms";
    let condition = terms.map_or("", |_| "WHERE term IN (SELECT value FROM json_each(?))");
    let mut statement = connection.prepare(&format!("{sql} {condition}"))?;
    let terms = terms.map(|terms| serde_json::json!(terms).to_string());
    let mut rows = statement.query(params_from_iter(terms))?;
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

/// Returns whether a read of `column` in the table or view `content` calls one of `FORMATTING_FUNCTIONS`.
fn calls_formatting_function(
    connection: &Connection,
    content: &str,
    column: &str,
) -> rusqlite::Result<bool> {
    let [content, column] = [content, column].map(quote_identifier);
    let mut statement = connection.prepare(&format!("EXPLAIN SELECT {column} FROM {content}"))?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let operand = row.get_ref("p4")?.as_bytes_or_null()?.unwrap_or_default();
        if (FORMATTING_FUNCTIONS.iter()).any(|name| operand.starts_with(name.as_bytes())) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns a query by rowid for all stored values from which a row of `content` is computed, or `None`
/// unless they are one table's row with that rowid. `sample` has only the FTS5 table `quoted_index`.
fn build_stored_row_query(
    connection: &Connection,
    sample: &Connection,
    quoted_index: &str,
    content: &str,
) -> Option<String> {
    let content = quote_identifier(content);
    // The first column that FTS5 reads is `content_rowid`.
    let sql = format!("CREATE TABLE {content} (_pagefill_key PRIMARY KEY) WITHOUT ROWID");
    sample.execute(&sql, []).ok()?;
    let error = query_texts(sample, &format!("SELECT * FROM {quoted_index}"), []).err()?;
    let key = quote_identifier(error.to_string().split_once(MISSING_COLUMN_PREFIX)?.1);
    let scan = format!("SELECT * FROM {content}");
    let lookup = format!("{scan} WHERE {content}.{key} = 1");
    // A join, a subquery or an aggregate adds a step to the plan.
    let is_rowid_lookup = |sql: &str| {
        let sql = format!("EXPLAIN QUERY PLAN {sql}");
        (connection.query_one(&sql, [], |row| row.get::<_, String>("detail")))
            .is_ok_and(|step| step.ends_with(" USING INTEGER PRIMARY KEY (rowid=?)"))
    };
    if !is_rowid_lookup(&lookup) || is_rowid_lookup(&scan) {
        return None;
    }
    let mut statement = connection.prepare(&format!("EXPLAIN {lookup}")).ok()?;
    let operations = statement.query_map([], |row| Ok((row.get("opcode")?, row.get("p2")?)));
    let (_, root_page): (String, u32) =
        (operations.ok()?.flatten()).find(|(opcode, _)| opcode == "OpenRead")?;
    let sql = "SELECT tbl_name FROM sqlite_schema WHERE rootpage = ?";
    let table = query_texts(connection, sql, [root_page]).ok()?.pop()?;
    let sql = "SELECT name FROM pragma_table_xinfo(?) WHERE hidden != 2";
    let columns = query_texts(connection, sql, [&table]).ok()?;
    let columns = Vec::from_iter(columns.iter().map(|name| quote_identifier(name))).join(", ");
    let query = format!(
        "SELECT {columns} FROM {} WHERE _rowid_ =",
        quote_identifier(&table)
    );
    // A column can have the name `_rowid_`.
    is_rowid_lookup(&format!("{query} 1")).then(|| format!("{query} ?"))
}

fn contains_decimal_fraction(text: &[u8]) -> bool {
    (text.windows(3)).any(|bytes| matches!(bytes, [b'0'..=b'9', b'.', b'0'..=b'9']))
}

/// Returns the record with the number of terms in each column of a row, or `None` if `table` has none.
fn read_term_counts(
    connection: &Connection,
    table: &str,
    rowid: i64,
) -> rusqlite::Result<Option<Vec<u8>>> {
    let sizes_table = format!("{table}_docsize");
    if !connection.table_exists(Some("main"), sizes_table.as_str())? {
        return Ok(None);
    }
    let sizes_table = quote_identifier(&sizes_table);
    let sql = format!("SELECT sz FROM {sizes_table} WHERE id = ?");
    let mut statement = connection.prepare_cached(&sql)?;
    statement.query_row([rowid], |row| row.get(0)).optional()
}

/// Returns the varint of the column at `position` in a result of `read_term_counts`.
fn get_term_count(counts: Option<&[u8]>, position: usize) -> Option<&[u8]> {
    counts?
        .split_inclusive(|byte| byte & 0x80 == 0)
        .nth(position)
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
        let (mut column_names, mut formatted_columns) = (Vec::new(), BTreeSet::new());
        let all_columns = query_texts(&sample, "SELECT name FROM pragma_table_info(?)", [&name])?;
        let mut column_positions = Vec::new();
        for (position, (rowid, column)) in (1..).zip(all_columns).enumerate() {
            let quoted_column = quote_identifier(&column);
            let sql = format!("INSERT INTO {table} (rowid, {quoted_column}) VALUES (?, 'abc 123')");
            sample.execute(&sql, [rowid])?;
            // An UNINDEXED column has no terms.
            if compute_checksums(&sample, &name, &BTreeSet::from([rowid]), None)?.is_empty() {
                continue;
            }
            let sql = "SELECT type FROM pragma_table_xinfo(?) WHERE name = ? COLLATE NOCASE";
            let parameters = [content, &column];
            is_all_text &= has_text_affinity(&query_texts(connection, sql, parameters)?.concat());
            is_computed |=
                (connection.prepare(&format!("{sql} AND hidden = 2"))?).exists(parameters)?;
            if is_computed && calls_formatting_function(connection, content, &column)? {
                formatted_columns.insert(column.clone().into_bytes());
            }
            column_names.push(column.into_bytes());
            column_positions.push(position);
            columns.push(quoted_column);
        }
        let is_trigram = definition.to_ascii_lowercase().contains("trigram");
        let may_differ = !columns.is_empty() && (is_trigram || is_computed || !is_all_text);
        Ok(may_differ.then_some(Self {
            name,
            definition,
            columns,
            column_names,
            column_positions,
            is_trigram,
            is_computed,
            formatted_columns,
            stored_row_query: build_stored_row_query(connection, &sample, &table, content),
        }))
    }

    /// Calls `visit` with the rowid and the variants of each row of the content in which they differ, or
    /// which may have a formatted REAL. Returns the number of all rows.
    fn scan_content(
        &self,
        connection: &Connection,
        mut visit: impl FnMut(i64, &RowVariants) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<u64> {
        let columns = (self.columns.iter()).map(|name| format!(", {name}, CAST({name} AS TEXT)"));
        let (columns, table) = (String::from_iter(columns), quote_identifier(&self.name));
        let mut statement = connection.prepare(&format!("SELECT rowid{columns} FROM {table}"))?;
        let (mut rows, mut row_count) = (statement.query([])?, 0);
        while let Some(row) = rows.next()? {
            let mut variants = RowVariants::default();
            let [current_texts, legacy_variants @ ..] = &mut variants;
            for index in 0..self.columns.len() {
                let text = (row.get_ref(2 * index + 2)?.as_bytes_or_null()?).unwrap_or_default();
                for (rounding, legacy_texts) in std::iter::zip(ROUNDINGS, &mut *legacy_variants) {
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
                }
                current_texts.push(text.to_vec());
            }
            let may_have_formatted_real = !self.formatted_columns.is_empty()
                && (current_texts.iter()).any(|text| contains_decimal_fraction(text));
            if legacy_variants.iter().any(|texts| texts != current_texts) || may_have_formatted_real
            {
                visit(row.get(0)?, &variants)?;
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

    /// Returns the checksums of `rowids` in the source's index. It looks up only the terms of `variants`,
    /// and reads the whole index unless they account for each row's number of terms.
    fn compute_actual_checksums(
        &self,
        connection: &Connection,
        rowids: &BTreeSet<i64>,
        variants: &[VariantIndex],
    ) -> rusqlite::Result<BTreeMap<i64, RowChecksums>> {
        let table = quote_identifier(&self.name);
        let mut terms = BTreeSet::new();
        for variant in variants {
            let sql = format!(
                "CREATE VIRTUAL TABLE temp._pagefill_vocabulary USING fts5vocab(main, {table}, row)"
            );
            variant.connection.execute_batch(&sql)?;
            let sql = "SELECT term FROM temp._pagefill_vocabulary LIMIT ?";
            terms.extend(query_texts(&variant.connection, sql, [TERM_LOOKUP_LIMIT])?);
        }
        if terms.len() < usize::from(TERM_LOOKUP_LIMIT) {
            let checksums = compute_checksums(connection, &self.name, rowids, Some(&terms))?;
            let sizes_table = format!("{}_docsize", self.name);
            let mut is_complete = connection.table_exists(Some("main"), sizes_table.as_str())?;
            for &rowid in rowids {
                is_complete = is_complete
                    && (read_term_counts(connection, &self.name, rowid)?.is_none()
                        || self
                            .find_variant(connection, rowid, checksums.get(&rowid), variants)?
                            .is_some());
            }
            if is_complete {
                return Ok(checksums);
            }
        }
        compute_checksums(connection, &self.name, rowids, None)
    }

    /// Returns the first variant in which the row has `checksums` and the source's number of terms.
    fn find_variant(
        &self,
        connection: &Connection,
        rowid: i64,
        checksums: Option<&RowChecksums>,
        variants: &[VariantIndex],
    ) -> rusqlite::Result<Option<usize>> {
        // Without offsets, a repeated term shows only in the number of terms.
        let counts = read_term_counts(connection, &self.name, rowid)?;
        for (index, variant) in list_row_variants(variants, rowid) {
            if variant.checksums.get(&rowid) == checksums
                && read_term_counts(&variant.connection, &self.name, rowid)? == counts
            {
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// Returns whether each version-dependent column of the row begins with its current terms, which
    /// needs no other row's entries. Returns `None` if the texts exceed `remaining_bytes`, or if FTS5
    /// rejects the query, as it does for NUL or without `detail=full`.
    fn match_current_phrases(
        &self,
        connection: &Connection,
        rowid: i64,
        variants: &RowVariants,
        counts: Option<&[u8]>,
        remaining_bytes: &mut usize,
    ) -> Option<bool> {
        for (index, text) in variants[CURRENT_VARIANT].iter().enumerate() {
            let is_version_dependent = self.formatted_columns.contains(&self.column_names[index])
                || variants.iter().any(|texts| texts[index] != *text);
            // No phrase matches a column without terms. The caller verifies `counts`.
            let has_no_terms = get_term_count(counts, self.column_positions[index]) == Some(&[0]);
            if !is_version_dependent || text.is_empty() || has_no_terms {
                continue;
            }
            if text.len() > MAX_PHRASE_BYTES {
                return None;
            }
            *remaining_bytes = remaining_bytes.checked_sub(text.len())?;
            let phrase = format!("^{}", quote_identifier(str::from_utf8(text).ok()?));
            let (table, column) = (quote_identifier(&self.name), &self.columns[index]);
            let sql = format!("SELECT 1 FROM {table} WHERE {column} MATCH ? AND rowid = ?");
            let mut statement = connection.prepare_cached(&sql).ok()?;
            if !statement.exists((phrase, rowid)).ok()? {
                return Some(false);
            }
        }
        Some(true)
    }

    /// Adds the row's stored values to `hasher`. Two values with the same computed text in this version,
    /// such as 2.67 and 2.675 in `round(price, 2)`, can have different texts in the application's.
    fn hash_stored_values(
        &self,
        connection: &Connection,
        rowid: i64,
        hasher: &mut DefaultHasher,
    ) -> rusqlite::Result<()> {
        let Some(sql) = &self.stored_row_query else {
            return Ok(());
        };
        connection.prepare_cached(sql)?.query_row([rowid], |row| {
            for index in 0..row.as_ref().column_count() {
                let value = row.get_ref(index)?;
                std::mem::discriminant(&value).hash(hasher);
                match value {
                    ValueRef::Null => {}
                    ValueRef::Integer(value) => value.hash(hasher),
                    ValueRef::Real(value) => value.to_bits().hash(hasher),
                    ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.hash(hasher),
                }
            }
            Ok(())
        })
    }

    /// Adds to `variants` the rows that neither `intact_rows` nor a phrase query shows to be intact.
    /// Returns their fingerprints, and the number of all rows.
    fn index_unverified_rows(
        &self,
        connection: &Connection,
        variants: &mut [VariantIndex],
        intact_rows: &mut IntactRows,
    ) -> rusqlite::Result<(BTreeMap<i64, u64>, u64)> {
        let (sample, mut fingerprints) = (create_empty_index(&self.definition)?, BTreeMap::new());
        let (mut phrase_bytes, mut recheck_bytes) = (PHRASE_BUDGET_BYTES, RECHECK_BUDGET_BYTES);
        let (mut visited_rowids, mut is_rebuilt) = (BTreeSet::new(), false);
        let may_skip_rows = !self.is_computed || self.stored_row_query.is_some();
        let row_count = self.scan_content(connection, |rowid, texts| {
            if !visited_rowids.insert(rowid) {
                return Ok(());
            }
            let counts = read_term_counts(connection, &self.name, rowid)?;
            let mut hasher = DefaultHasher::new();
            (self, rowid, texts, &counts).hash(&mut hasher);
            self.hash_stored_values(connection, rowid, &mut hasher)?;
            let fingerprint = hasher.finish();
            let match_phrases = |remaining_bytes| {
                counts.as_ref()?;
                self.match_current_phrases(
                    connection,
                    rowid,
                    texts,
                    counts.as_deref(),
                    remaining_bytes,
                )
            };
            if may_skip_rows && intact_rows.contains(&fingerprint) {
                is_rebuilt |= match_phrases(&mut recheck_bytes) == Some(false);
                if !is_rebuilt {
                    return Ok(());
                }
                intact_rows.remove(&fingerprint);
            } else if match_phrases(&mut phrase_bytes) == Some(true) {
                self.write_row(&sample, None, rowid, &texts[CURRENT_VARIANT])?;
                if read_term_counts(&sample, &self.name, rowid)? == counts {
                    intact_rows.insert(fingerprint);
                    return Ok(());
                }
            }
            fingerprints.insert(rowid, fingerprint);
            for (index, variant) in variants.iter_mut().enumerate() {
                if !texts[..index].contains(&texts[index]) {
                    variant.rowids.insert(rowid);
                    self.write_row(&variant.connection, None, rowid, &texts[index])?;
                }
            }
            Ok(())
        })?;
        Ok((fingerprints, row_count))
    }

    fn compare_rows(
        &self,
        connection: &Connection,
        intact_rows: &mut IntactRows,
    ) -> rusqlite::Result<IndexedVariants> {
        let create_index = || {
            create_empty_index(&self.definition).map(|connection| VariantIndex {
                connection,
                rowids: BTreeSet::new(),
                checksums: BTreeMap::new(),
            })
        };
        let mut variants = [create_index()?, create_index()?, create_index()?];
        let (fingerprints, row_count) =
            self.index_unverified_rows(connection, &mut variants, intact_rows)?;
        let rowids = BTreeSet::from_iter(fingerprints.keys().copied());
        let mut stale_rows = IndexedVariants::new();
        if rowids.is_empty() {
            return Ok(stale_rows);
        }
        for variant in &mut variants {
            variant.checksums = compute_checksums(&variant.connection, &self.name, &rowids, None)?;
        }
        let actual = self.compute_actual_checksums(connection, &rowids, &variants)?;
        for (rowid, fingerprint) in fingerprints {
            let column_variants =
                match self.find_variant(connection, rowid, actual.get(&rowid), &variants)? {
                    Some(CURRENT_VARIANT) => {
                        intact_rows.insert(fingerprint);
                        continue;
                    }
                    Some(variant) => Some(vec![variant; self.columns.len()]),
                    None => {
                        let counts = read_term_counts(connection, &self.name, rowid)?;
                        let (mut column_variants, mut is_stale) = (Vec::new(), false);
                        let mut is_current = true;
                        for (name, &position) in
                            self.column_names.iter().zip(&self.column_positions)
                        {
                            let get_checksum = |checksums: &BTreeMap<i64, RowChecksums>| {
                                let row = checksums.get(&rowid)?;
                                row.get(name).or(row.get(&Vec::new())).copied()
                            };
                            let checksum = get_checksum(&actual);
                            let current_checksum =
                                get_checksum(&variants[CURRENT_VARIANT].checksums);
                            let (mut variant, mut has_distinct_variants) = (None, false);
                            let mut has_equal_count = false;
                            for (index, candidate) in list_row_variants(&variants, rowid) {
                                let expected = get_checksum(&candidate.checksums);
                                has_distinct_variants |= expected != current_checksum;
                                // The number of terms decides between variants with equal checksums.
                                if expected == checksum && !has_equal_count {
                                    let expected_counts =
                                        read_term_counts(&candidate.connection, &self.name, rowid)?;
                                    has_equal_count =
                                        get_term_count(expected_counts.as_deref(), position)
                                            == get_term_count(counts.as_deref(), position);
                                    if has_equal_count || variant.is_none() {
                                        variant = Some(index);
                                    }
                                }
                            }
                            let is_formatted = self.formatted_columns.contains(name);
                            // Unknown terms of computed text can be those of an earlier version.
                            let is_version_dependent =
                                is_formatted || (self.is_computed && has_distinct_variants);
                            is_stale |= match variant {
                                Some(variant) => variant != CURRENT_VARIANT,
                                None => checksum.is_some() && is_version_dependent,
                            };
                            is_current &=
                                variant.is_some() || !(is_formatted || has_distinct_variants);
                            column_variants.push(variant);
                        }
                        if !is_stale {
                            // Adding an omitted row to the index changes its fingerprint.
                            let sizes_table = format!("{}_docsize", self.name);
                            let is_omitted = counts.is_none()
                                && connection.table_exists(Some("main"), sizes_table.as_str())?;
                            if is_current || is_omitted {
                                intact_rows.insert(fingerprint);
                            }
                            continue;
                        }
                        column_variants.into_iter().collect()
                    }
                };
            if actual.contains_key(&rowid)
                || self.contains_empty_row(connection, rowid, row_count)?
            {
                stale_rows.insert(rowid, column_variants);
            }
        }
        Ok(stale_rows)
    }
}

/// Returns the rows for `reindex_stale_rows`. Fails if the terms to remove for one are unknown.
pub fn find_stale_rows(connection: &Connection) -> Result<Vec<StaleRows>> {
    find_stale_rows_with_cache(connection, &mut IntactRows::new())
}

/// Like `find_stale_rows`, but skips the rows in `intact_rows`, and adds those that a later check can skip.
pub fn find_stale_rows_with_cache(
    connection: &Connection,
    intact_rows: &mut IntactRows,
) -> Result<Vec<StaleRows>> {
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
            (index.map(|index| Ok((index.compare_rows(connection, intact_rows)?, index))))
                .transpose()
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
            "the full-text index {table} has terms that the servers' SQLite {} does not compute from its \
             content, and their original text is unknown; import a copy after `INSERT INTO {table} ({table}) \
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
        index.scan_content(connection, |rowid, variants| {
            if let Some(Some(column_variants)) = rows.remove(&rowid) {
                let indexed_texts = (column_variants.into_iter().enumerate())
                    .map(|(column, variant)| variants[variant][column].clone());
                index.write_row(connection, Some("delete"), rowid, &indexed_texts.collect())?;
                index.write_row(connection, None, rowid, &variants[CURRENT_VARIANT])?;
            }
            Ok(())
        })?;
    }
    Ok(connection.execute_batch("RELEASE full_text")?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    /// A cutover runs this check while writes are stopped. A scan takes several steps for each entry.
    #[test]
    fn check_of_one_long_decimal_does_not_scan_the_index() {
        const ENTRY_COUNT: usize = 50_000;
        for (indexed_text, stale_count) in [("0.30000000000000004", 0), ("0.3", 1)] {
            let mut connection = Connection::open_in_memory().unwrap();
            let body = "word ".repeat(ENTRY_COUNT);
            let sql = format!(
                "CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
                 CREATE VIEW documents AS SELECT id, body FROM notes;
                 CREATE VIRTUAL TABLE search USING fts5(body, content=documents, content_rowid=id);
                 INSERT INTO notes VALUES (1, '{body}'), (2, '0.30000000000000004');
                 INSERT INTO search (rowid, body) VALUES (1, '{body}'), (2, '{indexed_text}');"
            );
            connection.execute_batch(&sql).unwrap();
            let step_count = Arc::new(AtomicUsize::new(0));
            let counter = step_count.clone();
            let count_step = move || {
                counter.fetch_add(1, Relaxed);
                false
            };
            connection.progress_handler(1, Some(count_step)).unwrap();
            assert_eq!(find_stale_rows(&connection).unwrap().len(), stale_count);
            let step_count = step_count.load(Relaxed);
            assert!(
                (1..ENTRY_COUNT).contains(&step_count),
                "{step_count} VDBE steps for {ENTRY_COUNT} entries with indexed_text {indexed_text}"
            );
        }
    }

    #[test]
    fn each_column_without_offsets_is_compared_with_its_own_number_of_terms() {
        let connection = Connection::open_in_memory().unwrap();
        // SQLite 3.40.1 stops at the NUL. The number of terms of `note` takes two bytes.
        let sql = "CREATE TABLE notes (id INTEGER PRIMARY KEY, tag, note, body);
            INSERT INTO notes VALUES
                (1, 'tag', hex(zeroblob(99)) || ' 37.774929500000006', 'aaa' || char(0) || 'aaa');
            CREATE VIEW documents AS SELECT * FROM notes;
            CREATE VIRTUAL TABLE search USING fts5
                (tag UNINDEXED, note, body, content=documents, content_rowid=id, tokenize=trigram, detail=column);
            INSERT INTO search (rowid, note, body) SELECT id, note, 'aaa' FROM notes";
        connection.execute_batch(sql).unwrap();
        reindex_stale_rows(&connection, find_stale_rows(&connection).unwrap()).unwrap();
        let sql = "INSERT INTO search (search, rank) VALUES ('integrity-check', 1)";
        connection.execute_batch(sql).unwrap();
    }

    /// Returns an indexed view of `body` and `label`, with `row_count` rows of 200 terms.
    fn create_indexed_view(label: &str, row_count: usize) -> Connection {
        let (connection, body) = (Connection::open_in_memory().unwrap(), "word ".repeat(200));
        let sql = format!(
            "CREATE TABLE notes (id INTEGER PRIMARY KEY, body DEFAULT '{body}', price DEFAULT (0.1 + 0.2));
             CREATE VIEW documents AS SELECT id, body, {label} AS label FROM notes;
             CREATE VIRTUAL TABLE search USING fts5(body, label, content=documents, content_rowid=id);
             WITH ids (id) AS (SELECT 1 UNION SELECT id + 1 FROM ids LIMIT {row_count})
             INSERT INTO notes (id) SELECT id FROM ids;
             INSERT INTO search (search) VALUES ('rebuild')"
        );
        connection.execute_batch(&sql).unwrap();
        connection
    }

    #[test]
    fn repeated_check_with_a_late_row_reads_no_entries_of_other_rows() {
        const ROW_COUNT: usize = 300;
        // The labels together exceed `PHRASE_BUDGET_BYTES`.
        let mut connection = create_indexed_view("printf('%500.2f', price)", ROW_COUNT);
        let mut intact_rows = IntactRows::new();
        assert!(
            find_stale_rows_with_cache(&connection, &mut intact_rows)
                .unwrap()
                .is_empty()
        );
        let sql = "INSERT INTO notes (id) VALUES (1000);
            INSERT INTO search (rowid, body, label) SELECT * FROM documents WHERE id = 1000";
        connection.execute_batch(sql).unwrap();
        let step_count = Arc::new(AtomicUsize::new(0));
        let counter = step_count.clone();
        let count_step = move || {
            counter.fetch_add(1, Relaxed);
            false
        };
        connection.progress_handler(1, Some(count_step)).unwrap();
        assert!(
            find_stale_rows_with_cache(&connection, &mut intact_rows)
                .unwrap()
                .is_empty()
        );
        let step_count = step_count.load(Relaxed);
        assert!(
            (1..200 * ROW_COUNT).contains(&step_count),
            "{step_count} VDBE steps"
        );
    }

    #[test]
    fn repeated_check_refuses_an_updated_row_with_unchanged_current_text() {
        // The padding exceeds `MAX_PHRASE_BYTES`, so no phrase query checks the row again.
        let label = "round(price, 2) || printf('%2000s', '')";
        for (content, view) in [
            ("products", "SELECT 1".to_owned()),
            (
                "documents",
                format!("SELECT id, {label} FROM products AS other"),
            ),
            ("documents", format!("SELECT 3 - id, {label} FROM products")),
            (
                "documents",
                format!("SELECT id, {label} FROM other CROSS JOIN products USING (id)"),
            ),
            (
                "documents",
                format!("SELECT id, (SELECT {label} FROM products WHERE id = other.id) FROM other"),
            ),
        ] {
            let (connection, mut intact_rows) =
                (Connection::open_in_memory().unwrap(), IntactRows::new());
            let sql = format!(
                "CREATE TABLE products (id INTEGER PRIMARY KEY, price REAL, label AS ({label}));
                 CREATE TABLE other (id INTEGER PRIMARY KEY);
                 INSERT INTO products VALUES (1, 2.67), (2, 2.67);
                 INSERT INTO other VALUES (1), (2);
                 CREATE VIEW documents (id, label) AS {view};
                 CREATE VIRTUAL TABLE search USING fts5(label, content={content}, content_rowid=id);
                 INSERT INTO search (search) VALUES ('rebuild')"
            );
            connection.execute_batch(&sql).unwrap();
            assert!(
                find_stale_rows_with_cache(&connection, &mut intact_rows)
                    .unwrap()
                    .is_empty()
            );
            // SQLite 3.40.1 rounds 2.675 to 2.68.
            let rowid = if view.contains("3 - id") { 2 } else { 1 };
            let sql = format!(
                "INSERT INTO search (search, rowid, label) VALUES ('delete', {rowid}, '2.67');
                 UPDATE products SET price = 2.675 WHERE id = 1;
                 INSERT INTO search (rowid, label) VALUES ({rowid}, '2.68')"
            );
            connection.execute_batch(&sql).unwrap();
            let result = find_stale_rows_with_cache(&connection, &mut intact_rows);
            assert!(
                result.is_err_and(|error| error.to_string().contains("original text is unknown")),
                "no refusal for content {content} with view {view}"
            );
        }
    }

    #[test]
    fn repeated_check_with_a_value_without_terms_reads_no_entries_of_other_rows() {
        const ROW_COUNT: usize = 300;
        // The labels together exceed `PHRASE_BUDGET_BYTES`. Row 1 is compared because of its body.
        let mut connection =
            create_indexed_view("iif(id = 1, '-', printf('%500.2f', price))", ROW_COUNT);
        let sql = "UPDATE notes SET body = '2.5 inch' WHERE id = 1;
            INSERT INTO search (search) VALUES ('rebuild')";
        connection.execute_batch(sql).unwrap();
        let mut intact_rows = IntactRows::new();
        find_stale_rows_with_cache(&connection, &mut intact_rows).unwrap();
        let step_count = Arc::new(AtomicUsize::new(0));
        let counter = step_count.clone();
        let count_step = move || {
            counter.fetch_add(1, Relaxed);
            false
        };
        connection.progress_handler(1, Some(count_step)).unwrap();
        let stale_rows = find_stale_rows_with_cache(&connection, &mut intact_rows).unwrap();
        assert!(stale_rows.is_empty());
        let step_count = step_count.load(Relaxed);
        assert!(step_count < 200 * ROW_COUNT, "{step_count} VDBE steps");
    }

    #[test]
    fn repeated_check_finds_rows_that_have_become_stale() {
        let delete_all = "INSERT INTO search (search) VALUES ('delete-all');";
        let insert = "INSERT INTO search (rowid, body, label) SELECT id, body, format('%!.15g', price) FROM notes";
        // Row 300 is beyond `RECHECK_BUDGET_BYTES`.
        let delete = "INSERT INTO search (search, rowid, body, label) SELECT 'delete', * FROM documents WHERE id = 300;";
        let update = "UPDATE notes SET price = 0.1 + 0.7 WHERE id = 300;";
        for (setup, change, expected_count) in [
            ("", format!("{delete_all} {insert}"), 300),
            ("", format!("{delete} {update} {insert} WHERE id = 300"), 1),
            (delete, format!("{insert} WHERE id = 300"), 1),
        ] {
            let (connection, mut intact_rows) =
                (create_indexed_view("price", 300), IntactRows::new());
            connection.execute_batch(setup).unwrap();
            assert!(
                find_stale_rows_with_cache(&connection, &mut intact_rows)
                    .unwrap()
                    .is_empty()
            );
            connection.execute_batch(&change).unwrap();
            for _ in 0..2 {
                let stale_rows = find_stale_rows_with_cache(&connection, &mut intact_rows).unwrap();
                assert_eq!(stale_rows[0].rows.len(), expected_count, "{change}");
            }
        }
    }
}
