//! A statement and its parameters.

use pagefill_hrana::{NamedArg, Stmt, Value};

use crate::IntoValue;

/// The values of a statement's placeholders. Build them with [`params!`](crate::params) or
/// [`named_params!`](crate::named_params), or pass `()`, an array or a vector.
#[derive(Clone, Debug, PartialEq)]
pub enum Parameters {
    Positional(Vec<Value>),
    /// A name may omit its prefix, such as the `:` of `:id`.
    Named(Vec<(String, Value)>),
}

impl Parameters {
    /// Estimates the length of the encoding in a request.
    pub fn estimate_bytes(&self) -> u64 {
        match self {
            Self::Positional(values) => values.iter().map(Value::estimate_bytes).sum(),
            Self::Named(entries) => (entries.iter())
                .map(|(name, value)| 32 + name.len() as u64 + value.estimate_bytes())
                .sum(),
        }
    }

    pub(crate) fn bind_to(self, mut stmt: Stmt) -> Stmt {
        match self {
            Self::Positional(values) => stmt.args = values,
            Self::Named(entries) => {
                let entries = entries.into_iter();
                stmt.named_args = (entries.map(|(name, value)| NamedArg { name, value })).collect();
            }
        }
        stmt
    }
}

impl From<()> for Parameters {
    fn from((): ()) -> Self {
        Self::Positional(Vec::new())
    }
}

impl<T: IntoValue> From<Vec<T>> for Parameters {
    fn from(values: Vec<T>) -> Self {
        Self::Positional(values.into_iter().map(T::into_value).collect())
    }
}

impl<T: IntoValue, const N: usize> From<[T; N]> for Parameters {
    fn from(values: [T; N]) -> Self {
        Self::Positional(values.map(T::into_value).into())
    }
}

/// Builds positional [`Parameters`] from values of different types: `params![1, "a"]`.
#[macro_export]
macro_rules! params {
    ($($value:expr),* $(,)?) => {
        $crate::Parameters::Positional(vec![$($crate::IntoValue::into_value($value)),*])
    };
}

/// Builds named [`Parameters`]: `named_params! { ":id" => 1, ":body" => "a" }`.
#[macro_export]
macro_rules! named_params {
    ($($name:expr => $value:expr),* $(,)?) => {
        $crate::Parameters::Named(vec![$(($name.into(), $crate::IntoValue::into_value($value))),*])
    };
}

/// One statement of a batch.
#[derive(Clone, Debug, PartialEq)]
pub struct Statement(pub(crate) Stmt);

impl Statement {
    pub fn new(sql: &str, parameters: impl Into<Parameters>) -> Self {
        Self(parameters.into().bind_to(Stmt::new(sql, Vec::new())))
    }
}

impl From<&str> for Statement {
    fn from(sql: &str) -> Self {
        Self::new(sql, ())
    }
}
