//! Generates template databases with stock SQLite.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Result, anyhow};
use bytesize::ByteSize;
use clap::ValueEnum;
use pagefill_testkit::{Statement, Value};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Params, params_from_iter};
use serde::{Deserialize, Serialize};

use super::{Dataset, ITEMS_PER_ORDER, Schema};
use crate::catalog::TemplateSource;
use crate::report::format_value;

/// Updates and deletes are scheduled into this many periods of the insertion sequence.
const PERIOD_COUNT: u64 = 4096;
const CALIBRATION_CUSTOMER_COUNT: u64 = 200;

/// A schema and an approximate size, written `SCHEMA:SIZE`, or `SIZE` for the `orders` schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct TemplateSpec {
    pub schema: Schema,
    pub size_bytes: u64,
}

impl FromStr for TemplateSpec {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (schema, size) = text.split_once(':').unwrap_or(("orders", text));
        let (schema, size_bytes) = parse_schema_and_size(schema, size)?;
        Ok(Self { schema, size_bytes })
    }
}

pub fn parse_schema_and_size<S: ValueEnum>(schema: &str, size: &str) -> Result<(S, u64)> {
    let parsed_schema = S::from_str(schema, true).map_err(|_| {
        let names: Vec<_> = S::value_variants().iter().map(format_value).collect();
        anyhow!("unknown schema {schema:?}; expected one of {names:?}")
    })?;
    let size: ByteSize = size.parse().map_err(anyhow::Error::msg)?;
    Ok((parsed_schema, size.as_u64()))
}

/// Formats a name that is valid for a file and for a tenant.
pub fn format_template_name(schema: &impl ValueEnum, size_bytes: u64) -> String {
    format!("{}-{}mb", format_value(schema), size_bytes / 1_000_000)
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
    /// Pages of the `orders` table, overflow pages included.
    pub order_page_count: u64,
    pub amount_index_page_count: u64,
}

impl TemplateSource for TemplateSpec {
    type Template = Template;

    fn plan_aging(template: &mut Template, write_count: u64) -> Vec<Vec<Statement>> {
        template.dataset.aged_order_count = write_count;
        let dataset = &template.dataset;
        (dataset.list_live_ordinals())
            .filter(|&ordinal| dataset.is_aged(ordinal))
            .map(|ordinal| {
                vec![dataset.build_update(ordinal, dataset.get_initial_version(ordinal))]
            })
            .collect()
    }

    fn generate_template(self, path: &Path) -> Result<Template> {
        let mut dataset = Dataset {
            schema: self.schema,
            seed: self.size_bytes + self.schema as u64,
            customer_count: CALIBRATION_CUSTOMER_COUNT,
            aged_order_count: 0,
        };
        drop(generate_database(&dataset, path)?);
        let bytes_per_customer = path.metadata()?.len() / CALIBRATION_CUSTOMER_COUNT;
        dataset.customer_count = self.size_bytes.div_ceil(bytes_per_customer).max(1);
        let connection = generate_database(&dataset, path)?;
        let count_pages = |name: &str| {
            let sql = "SELECT pageno FROM dbstat WHERE name = ? AND aggregate = TRUE";
            connection.query_row(sql, [name], |row| row.get::<_, u32>(0))
        };
        Ok(Template {
            spec: self,
            dataset,
            file_bytes: path.metadata()?.len(),
            order_page_count: count_pages("orders")?.into(),
            amount_index_page_count: count_pages("orders_by_amount")?.into(),
        })
    }
}

/// Adapts Hrana values to rusqlite parameters.
pub fn bind_arguments(arguments: &[Value]) -> impl Params {
    params_from_iter(arguments.iter().map(|value| match value {
        Value::Null => ValueRef::Null,
        Value::Integer(value) => ValueRef::Integer(*value),
        Value::Float(value) => ValueRef::Real(*value),
        Value::Text(value) => ValueRef::Text(value.as_bytes()),
        Value::Blob(value) => ValueRef::Blob(value),
    }))
}

/// Replaces the file at `path` with an empty database, and begins a transaction without a journal.
pub fn create_database(path: &Path, creation_sql: &str) -> Result<Connection> {
    std::fs::File::create(path)?;
    let connection = Connection::open(path)?;
    connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = OFF")?;
    connection.execute_batch(creation_sql)?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = -1000000; BEGIN",
    )?;
    connection.set_prepared_statement_cache_capacity(64);
    Ok(connection)
}

/// Inserts orders in sequence. Each one's updates and deletion happen at random later times, so
/// the pages of all trees interleave, split, and are reused through the freelist.
fn generate_database(dataset: &Dataset, path: &Path) -> Result<Connection> {
    let connection = create_database(path, &dataset.schema.format_creation_sql())?;
    let execute = |sql: &str, arguments: &[Value]| {
        let mut statement = connection.prepare_cached(sql)?;
        statement.execute(bind_arguments(arguments)).map(drop)
    };
    let mut random = fastrand::Rng::with_seed(dataset.seed);
    let mut scheduled_changes = vec![Vec::new(); PERIOD_COUNT as usize];
    let get_first_ordinal = |period: u64| dataset.ordinal_count() * period / PERIOD_COUNT;
    for period in 0..PERIOD_COUNT {
        for ordinal in get_first_ordinal(period)..get_first_ordinal(period + 1) {
            if ordinal < dataset.customer_count {
                let customer = dataset.build_customer(ordinal);
                execute("INSERT INTO customers VALUES (?, ?)", &customer)?;
            }
            let order = dataset.build_order(ordinal, 0);
            execute("INSERT INTO orders VALUES (?, ?, ?, ?, ?, ?, ?, ?)", &order)?;
            for position in 0..ITEMS_PER_ORDER {
                let [position, note] = dataset.build_item(ordinal, position);
                let item = [order[0].clone(), position, note];
                execute("INSERT INTO items VALUES (?, ?, ?)", &item)?;
            }
            let updates = (1..=dataset.get_generated_version(ordinal)).map(Some);
            let deletion = (!dataset.is_live(ordinal)).then_some(None);
            let mut due_period = period;
            for new_version in updates.chain(deletion) {
                due_period = random.u64(due_period..PERIOD_COUNT);
                scheduled_changes[due_period as usize].push((ordinal, new_version));
            }
        }
        for (ordinal, new_version) in std::mem::take(&mut scheduled_changes[period as usize]) {
            if let Some(version) = new_version {
                let update = dataset.build_update(ordinal, version);
                execute(&update.sql, &update.args)?;
            } else {
                let key = [dataset.get_key(ordinal)];
                execute("DELETE FROM orders WHERE id = ?", &key)?;
                execute("DELETE FROM items WHERE order_id = ?", &key)?;
            }
        }
    }
    connection.execute_batch("COMMIT; PRAGMA analysis_limit = 1000; ANALYZE")?;
    Ok(connection)
}
