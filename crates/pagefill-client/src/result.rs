//! The results of statements.

use std::fmt::Debug;
use std::sync::Arc;

use crate::codec::StepResult;
use crate::{Column, Error, FromValue, Result, Value};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct QueryResult {
    pub columns: Arc<[Column]>,
    pub rows: Vec<Row>,
    /// The rows that an INSERT, UPDATE or DELETE has changed, without those of triggers.
    pub affected_row_count: u64,
    /// The connection's `last_insert_rowid()` after the statement; `None` before its first INSERT.
    pub last_insert_rowid: Option<i64>,
}

impl From<StepResult> for QueryResult {
    fn from(result: StepResult) -> Self {
        let columns: Arc<[Column]> = result.cols.into();
        let create_row = |values| Row {
            columns: columns.clone(),
            values,
        };
        Self {
            rows: result.rows.into_iter().map(create_row).collect(),
            columns,
            affected_row_count: result.affected_row_count,
            last_insert_rowid: (result.last_insert_rowid).and_then(|rowid| rowid.parse().ok()),
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    columns: Arc<[Column]>,
    values: Vec<Value>,
}

impl Row {
    /// Returns the value of `column`, a zero-based index or a name.
    pub fn get<T: FromValue>(&self, column: impl ColumnIndex) -> Result<T> {
        let value = (column.find_index(&self.columns)).and_then(|index| self.values.get(index));
        let value =
            value.ok_or_else(|| Error::misuse(format!("the row has no column {column:?}")))?;
        T::from_value(value).ok_or_else(|| {
            let actual = match value {
                Value::Null => "NULL".to_owned(),
                Value::Integer { value } => format!("the integer {value}"),
                Value::Float { value } => format!("the float {value}"),
                Value::Text { .. } => "text".to_owned(),
                Value::RawText { .. } => "text that is not valid UTF-8".to_owned(),
                Value::Blob { .. } => "a blob".to_owned(),
            };
            let expected = std::any::type_name::<T>();
            Error::misuse(format!(
                "column {column:?} is {actual}, which {expected} cannot represent"
            ))
        })
    }

    pub fn values(&self) -> &[Value] {
        &self.values
    }

    pub fn into_values(self) -> Vec<Value> {
        self.values
    }
}

/// A zero-based index, or a name, which is compared without regard to ASCII case.
pub trait ColumnIndex: Debug {
    fn find_index(&self, columns: &[Column]) -> Option<usize>;
}

impl ColumnIndex for usize {
    fn find_index(&self, _columns: &[Column]) -> Option<usize> {
        Some(*self)
    }
}

impl ColumnIndex for &str {
    fn find_index(&self, columns: &[Column]) -> Option<usize> {
        (columns.iter()).position(|column| column.name.eq_ignore_ascii_case(self))
    }
}

/// What SQLite knows about a statement without running it.
#[derive(Clone, Debug, PartialEq)]
pub struct Description {
    pub columns: Vec<Column>,
    /// The name of each parameter, with its prefix; `None` for a plain `?`.
    pub parameter_names: Vec<Option<String>>,
    pub is_read_only: bool,
}
