//! Generates template databases with stock SQLite and caches them on disk.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Instant;

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use clap::ValueEnum;
use pagefill_testkit::Value;
use rusqlite::types::ValueRef;
use rusqlite::{Connection, Params, params_from_iter};
use serde::{Deserialize, Serialize};

use super::{Dataset, ITEMS_PER_ORDER, Schema};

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
        let schema = Schema::from_str(schema, true).map_err(|_| {
            let names: Vec<_> = Schema::value_variants().iter().map(|s| s.name()).collect();
            anyhow!("unknown schema {schema:?}; expected one of {names:?}")
        })?;
        let size: ByteSize = size.parse().map_err(anyhow::Error::msg)?;
        let size_bytes = size.as_u64();
        Ok(Self { schema, size_bytes })
    }
}

/// Formats a name that is valid for a file and for a tenant.
impl fmt::Display for TemplateSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let megabytes = self.size_bytes / 1_000_000;
        write!(formatter, "{}-{megabytes}mb", self.schema.name())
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

impl TemplateSpec {
    pub fn get_database_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{self}.db"))
    }

    /// Returns the template cached in `directory`, generating it first if it is absent.
    pub fn load_or_generate(self, directory: &Path) -> Result<Template> {
        let database_path = self.get_database_path(directory);
        let description_path = database_path.with_extension("json");
        std::fs::create_dir_all(directory)?;
        let lock = std::fs::File::create(database_path.with_extension("lock"))?;
        lock.lock()?;
        if description_path.exists() && database_path.exists() {
            return Ok(serde_json::from_slice(&std::fs::read(description_path)?)?);
        }
        tracing::info!("generating {}", database_path.display());
        let start = Instant::now();
        let template = self
            .generate_template(&database_path)
            .with_context(|| format!("cannot generate {}", database_path.display()))?;
        std::fs::write(description_path, serde_json::to_vec_pretty(&template)?)?;
        let size = ByteSize(template.file_bytes).display().si();
        tracing::info!("generated {self}: {size} in {:.0?}", start.elapsed());
        Ok(template)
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

/// Inserts orders in sequence. Each one's updates and deletion happen at random later times, so
/// the pages of all trees interleave, split, and are reused through the freelist.
fn generate_database(dataset: &Dataset, path: &Path) -> Result<Connection> {
    std::fs::File::create(path)?;
    let connection = Connection::open(path)?;
    connection.execute_batch(&dataset.schema.format_creation_sql())?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA locking_mode = EXCLUSIVE;
         PRAGMA cache_size = -3000000; BEGIN",
    )?;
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
