//! The terms in which a schema and its queries are declared.

use pagefill_testkit::Value;

/// Every table has the columns `id` and `created_at` before the declared ones.
pub struct Table {
    pub name: &'static str,
    /// Rows for each row of the main table.
    pub row_ratio: f64,
    pub key_type: KeyType,
    /// Follows the column list in `CREATE TABLE`.
    pub options: &'static str,
    pub columns: &'static [(&'static str, Generator)],
    /// Conditions on immutable columns. Every list, count and join of a row's children has them.
    pub filters: &'static [Expression<bool>],
    /// Every query of the table's rows also selects these. Their columns are no bodies.
    pub projections: &'static [Expression<Value>],
}

/// An SQL expression over one declared column.
pub struct Expression<T> {
    pub column: &'static str,
    /// Has `{}` in place of the column.
    pub sql: &'static str,
    /// Computes its result from the column's value.
    pub evaluate: fn(&Value) -> T,
}

impl<T> Expression<T> {
    pub fn format_sql(&self, table: &Table) -> String {
        (self.sql).replace("{}", &format!("{}.{}", table.name, self.column))
    }
}

#[derive(Clone, Copy)]
pub enum KeyType {
    Sequence,
    /// A sparse integer that grows with time.
    Snowflake,
    TimeOrderedText,
    RandomText,
    /// Random text of 36 characters, with hyphens.
    Uuid,
    RandomBlob,
}

#[derive(Clone, Copy)]
pub enum Generator {
    /// A foreign key. A parent's children are spread over the whole table.
    Scattered(&'static str),
    /// A foreign key. A parent's children are inserted within this many rows of each other.
    Clustered(&'static str, u64),
    /// Unique random text between a prefix and a suffix.
    Token(&'static str, &'static str),
    /// Text with a length in this range.
    Text(u64, u64),
    /// Like `Text`, and selected only by a query for a single row.
    Body(u64, u64),
    /// A JSON object with a text of a length in this range.
    Json(u64, u64),
    /// An integer below this limit.
    Integer(u64),
    Choice(&'static [&'static str]),
    /// Words for the full-text index.
    Title,
    /// The row's version, as used for optimistic locking.
    Version,
    UpdatedAt,
    /// The column's type and constraints, and the function that maps a random number to its value.
    /// Every other column is `NOT NULL`.
    Custom(&'static str, fn(u64) -> Value),
    /// A value that changes with each update.
    Mutable(&'static Generator),
}

/// A move along a foreign key, which is written `TABLE.COLUMN`.
#[derive(Clone, Copy)]
pub enum Step {
    Parent(&'static str),
    Children(&'static str),
}

/// One statement about a root row. A path leads from the root to rows that earlier statements have
/// returned, whose keys are the arguments.
#[derive(Clone, Copy)]
pub enum Query {
    /// The root, by this unique column.
    Find(&'static str),
    /// The rows at the end of the path, by primary key.
    Load(&'static [Step]),
    /// The newest children of the rows at the end of the path.
    List(&'static [Step], &'static str),
    /// The number of those children.
    Count(&'static [Step], &'static str),
    /// The newest children of the root, joined along the steps.
    Join(&'static str, &'static [Step]),
    /// The newest rows of the main table that contain a word, through FTS5.
    Search,
}

/// Statements about one row of the table `root`.
pub struct Request {
    pub root: &'static str,
    pub queries: &'static [Query],
}

pub struct Definition {
    /// `analysis_limit` is 1,000 unless these set it. With 0, `ANALYZE` also fills `sqlite_stat4`.
    pub pragmas: &'static str,
    /// The first is the main table, whose rows the writes update.
    pub tables: &'static [Table],
    /// Follows the tables, and may create triggers too.
    pub index_sql: &'static str,
    /// Tables with one row each, which only make the schema larger.
    pub small_table_count: usize,
    /// The options of an FTS5 index on the main table's `title`, if it has one.
    pub search_options: Option<&'static str>,
    /// Whether a trigger logs each update. Otherwise the application does, in the same transaction.
    pub has_audit_trigger: bool,
    pub read: Request,
    pub list: Request,
    pub join: Request,
    /// The sequential statements that an ORM sends for one page.
    pub page: Request,
}

impl Definition {
    pub fn find_table_index(&self, name: &str) -> usize {
        let index = self.tables.iter().position(|table| table.name == name);
        index.unwrap_or_else(|| panic!("table {name} is not declared"))
    }
}
