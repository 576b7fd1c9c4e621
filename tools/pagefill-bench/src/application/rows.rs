//! Row contents as pure functions of seed, table, ordinal and version.

use pagefill_testkit::{Statement, Value};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Schema;
use super::definition::{Definition, Generator, KeyType};
use super::permutation::Relation;
use crate::dataset::build_text;

pub(super) const MAIN_TABLE: usize = 0;
/// After this many rows, a table gets one that is deleted later.
pub(super) const DELETION_INTERVAL: u64 = 10;
const MIN_ROW_COUNT: u64 = 8;
const FIRST_TIME_MS: u64 = 1_600_000_000_000;
/// The mean number of titles that contain a word that is searched for.
const TITLES_PER_TERM: u64 = 100;
const COMMON_WORD_COUNT: f64 = 50_000.0;
/// The versions of generated and aged rows are below this, and those of timed writes above.
const MIN_TIMED_VERSION: i64 = 1000;
/// Hash inputs that are not the index of a column.
const KEY_PROPERTY: usize = 100;
const UPDATE_COUNT_PROPERTY: usize = 101;
const AGING_PROPERTY: usize = 102;
const TERM_PROPERTY: usize = 103;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Row {
    pub table: usize,
    /// Position among the table's rows that were not deleted, in insertion order.
    pub ordinal: u64,
    /// Whether this is the deleted row that follows the one at `ordinal`.
    pub is_deleted: bool,
}

impl Row {
    pub fn new(table: usize, ordinal: u64) -> Self {
        Self {
            table,
            ordinal,
            is_deleted: false,
        }
    }

    /// Returns the position among all rows that the table ever had.
    fn get_position(self) -> u64 {
        self.ordinal + self.ordinal / DELETION_INTERVAL + u64::from(self.is_deleted)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Dataset {
    pub schema: Schema,
    pub seed: u64,
    pub main_row_count: u64,
    /// About this many rows got one more update through a server, after the import.
    pub aged_row_count: u64,
    /// The rows of `audit_log` in the generated file.
    pub audit_row_count: u64,
}

fn to_integer(value: u64) -> Value {
    Value::Integer(value as i64)
}

pub(super) fn format_term(term: u64) -> String {
    format!("t{term:x}")
}

impl Dataset {
    pub fn get_definition(&self) -> &'static Definition {
        self.schema.get_definition()
    }

    fn compute_seed(&self, table: usize, property: usize) -> u64 {
        xxh3_64_with_seed(&[table as u8, property as u8], self.seed)
    }

    fn hash_row(&self, row: Row, property: usize, version: u64) -> u64 {
        let input = u128::from(row.get_position()) << 64 | u128::from(version);
        xxh3_64_with_seed(&input.to_le_bytes(), self.compute_seed(row.table, property))
    }

    pub(super) fn count_rows(&self, table: usize) -> u64 {
        let ratio = self.get_definition().tables[table].row_ratio;
        ((self.main_row_count as f64 * ratio) as u64).max(MIN_ROW_COUNT)
    }

    /// Returns the parent table and the relation of a foreign key.
    pub(super) fn get_relation(&self, table: usize, column: usize) -> (usize, Relation) {
        let definition = self.get_definition();
        let (parent_name, block_length) = match definition.tables[table].columns[column] {
            (_, Generator::Scattered(name)) => (name, u64::MAX),
            (_, Generator::Clustered(name, block_length)) => (name, block_length),
            (name, _) => panic!("column {name} is not a foreign key"),
        };
        let parent_table = definition.find_table_index(parent_name);
        let relation = Relation {
            parent_count: self.count_rows(parent_table),
            child_count: self.count_rows(table),
            block_length,
            seed: self.compute_seed(table, column),
        };
        (parent_table, relation)
    }

    /// Relates the words that are searched for to the main table's rows.
    pub(super) fn get_term_relation(&self) -> Relation {
        Relation {
            parent_count: self.main_row_count.div_ceil(TITLES_PER_TERM),
            child_count: self.count_rows(MAIN_TABLE),
            block_length: u64::MAX,
            seed: self.compute_seed(MAIN_TABLE, TERM_PROPERTY),
        }
    }

    /// Returns the version of a main row in the generated file.
    pub(super) fn get_generated_version(&self, ordinal: u64) -> u64 {
        match self.hash_row(Row::new(MAIN_TABLE, ordinal), UPDATE_COUNT_PROPERTY, 0) % 20 {
            0 => 2,
            1..=4 => 1,
            _ => 0,
        }
    }

    pub(super) fn is_aged(&self, ordinal: u64) -> bool {
        let hash = self.hash_row(Row::new(MAIN_TABLE, ordinal), AGING_PROPERTY, 0);
        hash % self.main_row_count < self.aged_row_count
    }

    /// Returns the version of a main row before any benchmark traffic.
    pub fn get_initial_version(&self, ordinal: u64) -> u64 {
        self.get_generated_version(ordinal) + u64::from(self.is_aged(ordinal))
    }

    pub(super) fn get_creation_time(&self, row: Row) -> Value {
        to_integer(FIRST_TIME_MS + 1000 * row.get_position())
    }

    pub(super) fn get_key(&self, row: Row) -> Value {
        let position = row.get_position();
        let get_bits = |index| self.hash_row(row, KEY_PROPERTY, index);
        match self.get_definition().tables[row.table].key_type {
            KeyType::Sequence => to_integer(position + 1),
            KeyType::Snowflake => {
                to_integer((FIRST_TIME_MS + 731 * position) << 22 | get_bits(0) >> 42)
            }
            KeyType::TimeOrderedText => format!("c{position:08x}{:016x}", get_bits(0)).into(),
            KeyType::RandomText => format!("{:016x}{:016x}", get_bits(0), get_bits(1)).into(),
            KeyType::Uuid => {
                let mut text = format!("{:016x}{:016x}", get_bits(0), get_bits(1));
                [20, 16, 12, 8]
                    .into_iter()
                    .for_each(|index| text.insert(index, '-'));
                text.into()
            }
            KeyType::RandomBlob => [0, 1]
                .map(|index| get_bits(index).to_le_bytes())
                .concat()
                .into(),
        }
    }

    pub(super) fn build_value(&self, row: Row, column: usize, version: u64) -> Value {
        let (generator, hash) = match self.get_definition().tables[row.table].columns[column].1 {
            Generator::Mutable(generator) => (*generator, self.hash_row(row, column, version)),
            generator => (generator, self.hash_row(row, column, 0)),
        };
        let build_text =
            |minimum: u64, limit: u64| build_text(hash, minimum + hash % (limit - minimum));
        match generator {
            Generator::Scattered(_) | Generator::Clustered(..) => {
                let (parent_table, relation) = self.get_relation(row.table, column);
                self.get_key(Row::new(parent_table, relation.get_parent(row.ordinal)))
            }
            Generator::Token(prefix, suffix) => format!("{prefix}{hash:016x}{suffix}").into(),
            Generator::Text(minimum, limit) | Generator::Body(minimum, limit) => {
                build_text(minimum, limit).into()
            }
            Generator::Json(minimum, limit) => {
                let text = build_text(minimum, limit);
                format!(r#"{{"revision":{},"text":"{text}"}}"#, hash >> 56).into()
            }
            Generator::Integer(limit) => to_integer(hash % limit),
            Generator::Choice(choices) => choices[hash as usize % choices.len()].into(),
            Generator::Title => {
                // A log-uniform rank follows Zipf's law.
                let words = [0, 16, 32, 48].map(|shift| {
                    let share = f64::from((hash >> shift) as u16) / 65536.0;
                    format!("word{:x}", COMMON_WORD_COUNT.powf(share) as u64)
                });
                let term = self.get_term_relation().get_parent(row.ordinal);
                format!("{} {}", words.join(" "), format_term(term)).into()
            }
            Generator::Custom(_, generate) => generate(hash),
            Generator::Version => to_integer(version),
            Generator::UpdatedAt => {
                to_integer(FIRST_TIME_MS + 1000 * row.get_position() + 1000 * version)
            }
            Generator::Mutable(_) => panic!("column {column} nests Mutable"),
        }
    }

    /// Returns the values of all columns, the implicit ones first.
    pub(super) fn build_row(&self, row: Row, version: u64) -> Vec<Value> {
        let columns = 0..self.get_definition().tables[row.table].columns.len();
        let mut values = vec![self.get_key(row), self.get_creation_time(row)];
        values.extend(columns.map(|column| self.build_value(row, column, version)));
        values
    }

    pub fn get_main_key(&self, ordinal: u64) -> Value {
        self.get_key(Row::new(MAIN_TABLE, ordinal))
    }

    /// Builds the statements of one transaction that updates a main row, unless it has a newer
    /// version, and adds a row to `audit_log`. The update is the first.
    pub fn build_write(&self, ordinal: u64, version: u64) -> Vec<Statement> {
        let definition = self.get_definition();
        let (table, row) = (
            &definition.tables[MAIN_TABLE],
            Row::new(MAIN_TABLE, ordinal),
        );
        let key_and_version = [self.get_key(row), to_integer(version)];
        let (mut assignments, mut arguments) = (Vec::new(), Vec::new());
        for (column, (name, generator)) in table.columns.iter().enumerate() {
            if let Generator::Mutable(_) | Generator::Version | Generator::UpdatedAt = generator {
                assignments.push(format!("{name} = ?"));
                arguments.push(self.build_value(row, column, version));
            }
        }
        let (name, assignments) = (table.name, assignments.join(", "));
        let sql = format!("UPDATE {name} SET {assignments} WHERE id = ? AND version < ?");
        arguments.extend(key_and_version.clone());
        let mut statements = vec![Statement::new(sql, arguments)];
        if !definition.has_audit_trigger {
            let sql = "INSERT INTO audit_log (subject_id, version, action) VALUES (?, ?, 'update')";
            statements.push(Statement::new(sql, key_and_version));
        }
        statements
    }

    /// Builds the query for `subject_id` and `version` of every timed write that was applied.
    pub fn build_audit_query(&self) -> Statement {
        Statement::new(
            "SELECT subject_id, version FROM audit_log WHERE id > ? AND version >= ?",
            [to_integer(self.audit_row_count), MIN_TIMED_VERSION.into()],
        )
    }
}
