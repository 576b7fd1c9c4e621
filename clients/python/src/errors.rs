//! Raises the exceptions of `sqlite3`.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use crate::interpreter::call_function;

pyo3::import_exception!(sqlite3, ProgrammingError);

pub fn convert_error(py: Python<'_>, error: &pagefill_client::Error) -> PyErr {
    static CREATE_ERROR: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    let arguments = (
        error.code(),
        error.message(),
        error.extended_code(),
        error.raw_code(),
        error.is_retryable(),
    );
    let function = CREATE_ERROR.import(py, "pagefill._errors", "create_error");
    match function.and_then(|function| call_function(function, arguments)) {
        Ok(exception) => PyErr::from_value(exception),
        Err(error) => error,
    }
}
