//! Raises the exceptions of `sqlite3`.

use pyo3::prelude::*;

pyo3::import_exception!(sqlite3, ProgrammingError);

pub fn convert_error(py: Python<'_>, error: &pagefill_client::Error) -> PyErr {
    let arguments = (
        error.code(),
        error.message(),
        error.extended_code(),
        error.raw_code(),
        error.is_retryable(),
    );
    let module = py.import("pagefill._errors");
    match module.and_then(|module| module.call_method1("create_error", arguments)) {
        Ok(exception) => PyErr::from_value(exception),
        Err(error) => error,
    }
}
