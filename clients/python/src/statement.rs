//! What `sqlite3` learns from preparing a statement, and the binding of its parameters.

use std::collections::{BTreeMap, HashSet};
use std::sync::{Arc, OnceLock};

use pagefill_client::Parameters;
use pagefill_hrana::lexer::{
    StatementKind, classify_statement, split_statements, split_tokens, starts_with_keywords,
};
use pyo3::exceptions::PyLookupError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyList, PyMapping, PyTuple};

use crate::errors::ProgrammingError;
use crate::interpreter::call_function;
use crate::values::Adapter;

#[pyclass(frozen)]
pub struct Statement {
    pub sql: Arc<str>,
    /// Whether the text has only whitespace, comments and semicolons.
    #[pyo3(get)]
    is_empty: bool,
    /// Whether `sqlite3` begins a transaction before it, and counts its rows.
    #[pyo3(get)]
    is_dml: bool,
    #[pyo3(get)]
    is_read_only: bool,
    parameter_names: OnceLock<BTreeMap<usize, Option<String>>>,
}

#[pymethods]
impl Statement {
    #[new]
    fn new(sql: &str) -> PyResult<Self> {
        if sql.contains('\0') {
            return Err(ProgrammingError::new_err(
                "the query contains a null character",
            ));
        }
        let mut statements = split_statements(sql);
        let statement = statements.next().unwrap_or_default();
        if statements.next().is_some() {
            return Err(ProgrammingError::new_err(
                "You can only execute one statement at a time.",
            ));
        }
        let kind = classify_statement(statement);
        Ok(Self {
            sql: sql.into(),
            is_empty: statement.is_empty(),
            is_dml: (["INSERT", "UPDATE", "DELETE", "REPLACE"].iter())
                .any(|keyword| starts_with_keywords(statement, &[keyword])),
            is_read_only: statement.is_empty()
                || !(kind.is_write() || kind == StatementKind::Other),
            parameter_names: OnceLock::new(),
        })
    }
}

impl Statement {
    /// The server checks the length of a sequence.
    pub fn bind(&self, parameters: &Bound<'_, PyAny>, adapter: &Adapter) -> PyResult<Parameters> {
        static LEN: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let is_plain_sequence = parameters.is_exact_instance_of::<PyTuple>()
            || parameters.is_exact_instance_of::<PyList>();
        let values = if is_plain_sequence {
            (0..parameters.len()?)
                .map(|index| adapter.convert_parameter(parameters.get_item(index)?, index + 1))
                .collect::<PyResult<_>>()?
        } else if is_mapping(parameters)? {
            self.look_up_values(parameters, adapter)?
        } else if parameters.get_type().hasattr("__getitem__")? {
            let len = LEN.import(parameters.py(), "builtins", "len")?;
            (0..call_function(len, (parameters,))?.extract::<usize>()?)
                .map(|index| adapter.convert_parameter(get_item(parameters, index)?, index + 1))
                .collect::<PyResult<_>>()?
        } else {
            return Err(ProgrammingError::new_err(
                "parameters are of unsupported type",
            ));
        };
        Ok(Parameters::Positional(values))
    }

    fn look_up_values(
        &self,
        mapping: &Bound<'_, PyAny>,
        adapter: &Adapter,
    ) -> PyResult<Vec<pagefill_client::Value>> {
        let names = (self.parameter_names).get_or_init(|| list_parameter_names(&self.sql));
        let look_up = |(expected_number, (&number, name)): (usize, (&usize, &Option<String>))| {
            let Some(name) = name.as_ref().filter(|_| number == expected_number) else {
                return Err(ProgrammingError::new_err(format!(
                    "Binding {expected_number} has no name, but you supplied a dictionary (which \
                     has only names)."
                )));
            };
            match get_item(mapping, &name[1..]) {
                Ok(object) => adapter.convert_parameter(object, number),
                Err(error) if error.is_instance_of::<PyLookupError>(mapping.py()) => {
                    Err(ProgrammingError::new_err(format!(
                        "You did not supply a value for binding parameter {name}."
                    )))
                }
                Err(error) => Err(error),
            }
        };
        (1..).zip(names).map(look_up).collect()
    }
}

fn is_mapping(object: &Bound<'_, PyAny>) -> PyResult<bool> {
    static ISINSTANCE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    if object.is_instance_of::<PyDict>() {
        return Ok(true);
    }
    let isinstance = ISINSTANCE.import(object.py(), "builtins", "isinstance")?;
    call_function(isinstance, (object, object.py().get_type::<PyMapping>()))?.is_truthy()
}

fn get_item<'py>(
    container: &Bound<'py, PyAny>,
    key: impl IntoPyObject<'py>,
) -> PyResult<Bound<'py, PyAny>> {
    static GETITEM: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    if container.is_exact_instance_of::<PyDict>() {
        return container.get_item(key);
    }
    call_function(
        GETITEM.import(container.py(), "operator", "getitem")?,
        (container, key),
    )
}

/// Numbers the placeholders of `sql` as SQLite does. A plain `?` has no name.
fn list_parameter_names(sql: &str) -> BTreeMap<usize, Option<String>> {
    let (mut names, mut seen_names) = (BTreeMap::new(), HashSet::new());
    for token in split_tokens(sql) {
        let next_number = names.last_key_value().map_or(1, |(number, _)| number + 1);
        if token == "?" {
            let suffix = &sql[token.as_ptr().addr() - sql.as_ptr().addr() + 1..];
            let digits = &suffix[..suffix.bytes().take_while(u8::is_ascii_digit).count()];
            let (number, name) = match digits.parse::<u16>() {
                Ok(number) => (number.into(), Some(format!("?{digits}"))),
                Err(_) => (next_number, None),
            };
            let entry: &mut Option<String> = names.entry(number).or_default();
            *entry = entry.take().or(name);
        } else if token.len() > 1
            && token.starts_with([':', '@', '$', '#'])
            && seen_names.insert(token)
        {
            names.insert(next_number, Some(token.to_owned()));
        }
    }
    names
}
