//! Generates an application's aged database with stock SQLite.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result};
use pagefill_testkit::{Statement, Value};
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::definition::{Definition, Generator, KeyType};
use super::rows::{DELETION_INTERVAL, MAIN_TABLE, Row};
use super::{Dataset, Schema};
use crate::catalog::TemplateSource;
use crate::dataset::{
    bind_arguments, create_database, format_template_name, parse_schema_and_size,
};

/// Updates and deletes are scheduled into this many periods of the insertion sequence.
const PERIOD_COUNT: u64 = 1024;
const CALIBRATION_ROW_COUNT: u64 = 4000;

/// A schema and an approximate size, written `SCHEMA:SIZE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct TemplateSpec {
    pub schema: Schema,
    pub size_bytes: u64,
}

impl FromStr for TemplateSpec {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (schema, size) = text
            .split_once(':')
            .with_context(|| format!("expected SCHEMA:SIZE, found {text:?}"))?;
        let (schema, size_bytes) = parse_schema_and_size(schema, size)?;
        Ok(Self { schema, size_bytes })
    }
}

impl fmt::Display for TemplateSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_template_name(&self.schema, self.size_bytes))
    }
}

/// The description of a generated database.
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Template {
    pub spec: TemplateSpec,
    pub dataset: Dataset,
    pub file_bytes: u64,
}

impl TemplateSource for TemplateSpec {
    type Template = Template;

    fn generate_template(self, path: &Path) -> Result<Template> {
        let mut dataset = Dataset {
            schema: self.schema,
            seed: self.size_bytes + self.schema as u64,
            main_row_count: CALIBRATION_ROW_COUNT,
            aged_row_count: 0,
            audit_row_count: 0,
        };
        generate_database(&dataset, path)?;
        let bytes_per_row = path.metadata()?.len() / CALIBRATION_ROW_COUNT;
        dataset.main_row_count = self
            .size_bytes
            .div_ceil(bytes_per_row)
            .max(DELETION_INTERVAL);
        dataset.audit_row_count = generate_database(&dataset, path)?;
        Ok(Template {
            spec: self,
            dataset,
            file_bytes: path.metadata()?.len(),
        })
    }

    fn plan_aging(template: &mut Template, write_count: u64) -> Vec<Vec<Statement>> {
        template.dataset.aged_row_count = write_count;
        let dataset = &template.dataset;
        (0..dataset.main_row_count)
            .filter(|&ordinal| dataset.is_aged(ordinal))
            .map(|ordinal| dataset.build_write(ordinal, dataset.get_initial_version(ordinal)))
            .collect()
    }
}

fn get_key_sql_type(key_type: KeyType) -> &'static str {
    match key_type {
        KeyType::Sequence | KeyType::Snowflake => "INTEGER",
        KeyType::TimeOrderedText | KeyType::RandomText | KeyType::Uuid => "TEXT",
        KeyType::RandomBlob => "BLOB",
    }
}

fn format_column_type(definition: &Definition, generator: Generator) -> String {
    match generator {
        Generator::Scattered(parent) | Generator::Clustered(parent, _) => {
            let key_type = definition.tables[definition.find_table_index(parent)].key_type;
            format!(
                "{} REFERENCES {parent} (id) NOT NULL",
                get_key_sql_type(key_type)
            )
        }
        Generator::Mutable(generator) => format_column_type(definition, *generator),
        Generator::Integer(_) | Generator::Version | Generator::UpdatedAt => {
            "INTEGER NOT NULL".to_owned()
        }
        Generator::Custom(declaration, _) => declaration.to_owned(),
        _ => "TEXT NOT NULL".to_owned(),
    }
}

fn format_creation_sql(definition: &Definition) -> String {
    let mut sql = format!("PRAGMA analysis_limit = 1000; {}", definition.pragmas);
    for index in 0..definition.small_table_count {
        sql += &format!(
            "CREATE TABLE settings_{index} (id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE, value TEXT);
             INSERT INTO settings_{index} (name) VALUES ('default');"
        );
    }
    for table in definition.tables {
        let (name, key_type) = (table.name, get_key_sql_type(table.key_type));
        sql += &format!(
            "CREATE TABLE {name} (id {key_type} NOT NULL PRIMARY KEY, created_at INTEGER NOT NULL"
        );
        for &(name, generator) in table.columns {
            sql += &format!(", {name} {}", format_column_type(definition, generator));
        }
        sql += &format!(") {};", table.options);
    }
    let main_table = &definition.tables[MAIN_TABLE];
    sql += &format!(
        "CREATE TABLE audit_log (
            id INTEGER PRIMARY KEY, subject_id {} NOT NULL, version INTEGER NOT NULL, action TEXT NOT NULL);
         CREATE INDEX audit_log_by_subject ON audit_log (subject_id);",
        get_key_sql_type(main_table.key_type)
    );
    if definition.has_audit_trigger {
        sql += &format!(
            "CREATE TRIGGER log_update AFTER UPDATE ON {} BEGIN
                INSERT INTO audit_log (subject_id, version, action) VALUES (new.id, new.version, 'update');
             END;",
            main_table.name
        );
    }
    if let Some(options) = definition.search_options {
        sql += &format!("CREATE VIRTUAL TABLE search USING fts5(title, {options});");
    }
    sql + definition.index_sql
}

enum Change {
    Update { ordinal: u64, version: u64 },
    Deletion(Row),
}

/// Inserts the rows of all tables in step. Updates and deletions happen at random later times, so
/// the pages of all trees interleave, split, and are reused. Returns the rows of `audit_log`.
fn generate_database(dataset: &Dataset, path: &Path) -> Result<u64> {
    let definition = dataset.get_definition();
    let connection: Connection = create_database(path, &format_creation_sql(definition))?;
    let execute = |sql: &str, arguments: &[Value]| {
        let mut statement = connection.prepare_cached(sql)?;
        statement.execute(bind_arguments(arguments)).map(drop)
    };
    let tables = definition.tables;
    let insert_sql: Vec<_> = (tables.iter())
        .map(|table| {
            format!(
                "INSERT INTO {} VALUES (?, ?{})",
                table.name,
                ", ?".repeat(table.columns.len())
            )
        })
        .collect();
    let mut main_columns = tables[MAIN_TABLE].columns.iter();
    let title_column = main_columns.position(|column| matches!(column.1, Generator::Title));
    let mut random = fastrand::Rng::with_seed(dataset.seed);
    let mut scheduled_changes: Vec<Vec<Change>> = (0..PERIOD_COUNT).map(|_| Vec::new()).collect();
    let mut inserted_counts = vec![0; tables.len()];
    let get_first_ordinal = |period: u64| dataset.main_row_count * period / PERIOD_COUNT;
    for period in 0..PERIOD_COUNT {
        for ordinal in get_first_ordinal(period)..get_first_ordinal(period + 1) {
            for (table, inserted_count) in inserted_counts.iter_mut().enumerate() {
                while *inserted_count
                    < dataset.count_rows(table) * (ordinal + 1) / dataset.main_row_count
                {
                    let row = Row::new(table, *inserted_count);
                    execute(&insert_sql[table], &dataset.build_row(row, 0))?;
                    *inserted_count += 1;
                    if inserted_count.is_multiple_of(DELETION_INTERVAL) {
                        let row = Row {
                            is_deleted: true,
                            ..row
                        };
                        execute(&insert_sql[table], &dataset.build_row(row, 0))?;
                        scheduled_changes[random.u64(period..PERIOD_COUNT) as usize]
                            .push(Change::Deletion(row));
                    }
                }
            }
            if let Some(column) = title_column {
                let row = Row::new(MAIN_TABLE, ordinal);
                let arguments = [dataset.get_key(row), dataset.build_value(row, column, 0)];
                execute(
                    "INSERT INTO search (rowid, title) VALUES (?, ?)",
                    &arguments,
                )?;
            }
            let mut due_period = period;
            for version in 1..=dataset.get_generated_version(ordinal) {
                due_period = random.u64(due_period..PERIOD_COUNT);
                scheduled_changes[due_period as usize].push(Change::Update { ordinal, version });
            }
        }
        for change in std::mem::take(&mut scheduled_changes[period as usize]) {
            match change {
                Change::Update { ordinal, version } => {
                    for statement in dataset.build_write(ordinal, version) {
                        execute(&statement.sql, &statement.args)?;
                    }
                }
                Change::Deletion(row) => {
                    let sql = format!("DELETE FROM {} WHERE id = ?", tables[row.table].name);
                    execute(&sql, &[dataset.get_key(row)])?;
                }
            }
        }
    }
    connection.execute_batch("COMMIT; ANALYZE")?;
    let count: i64 =
        connection.query_row("SELECT count(*) FROM audit_log", [], |row| row.get(0))?;
    Ok(count as u64)
}
