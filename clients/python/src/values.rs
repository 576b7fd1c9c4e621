//! Converts values as `sqlite3` does.

use pagefill_client::{QueryResult, Value};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::{PyBufferError, PyOverflowError};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{
    PyByteArray, PyBytes, PyDict, PyFloat, PyInt, PyList, PyMemoryView, PyString, PyTuple,
};

use crate::errors::ProgrammingError;
use crate::interpreter::{call_function, release_object, run_without_collection};

/// Applies the adapters that are registered with `sqlite3`.
pub struct Adapter {
    /// Whether values of the types that need no adapter have one nevertheless.
    adapts_base_types: bool,
}

impl Adapter {
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        static ADAPTERS: PyOnceLock<Py<PyDict>> = PyOnceLock::new();
        let base_types = [
            py.get_type::<PyInt>(),
            py.get_type::<PyFloat>(),
            py.get_type::<PyString>(),
            py.get_type::<PyBytes>(),
            py.None().bind(py).get_type(),
        ];
        let adapts_base_types =
            (ADAPTERS.import(py, "sqlite3", "adapters")?.iter()).any(|(key, _)| {
                (key.get_item(0))
                    .is_ok_and(|adapted| base_types.iter().any(|base| adapted.is(base)))
            });
        Ok(Self { adapts_base_types })
    }

    /// `number` is the one-based position of the parameter. `object` may be the last reference.
    pub fn convert_parameter(&self, object: Bound<'_, PyAny>, number: usize) -> PyResult<Value> {
        let value = self.convert_object(&object, number);
        release_object(object);
        value
    }

    fn convert_object(&self, object: &Bound<'_, PyAny>, number: usize) -> PyResult<Value> {
        static ADAPT: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        static PROTOCOL: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let is_base_type = object.is_exact_instance_of::<PyInt>()
            || object.is_exact_instance_of::<PyString>()
            || object.is_exact_instance_of::<PyFloat>()
            || object.is_exact_instance_of::<PyBytes>()
            || object.is_none();
        if is_base_type && !self.adapts_base_types {
            return convert_adapted(object, number);
        }
        let protocol = PROTOCOL.import(object.py(), "sqlite3", "PrepareProtocol")?;
        let adapt = ADAPT.import(object.py(), "sqlite3", "adapt")?;
        let adapted = call_function(adapt, (object, protocol, object))?;
        let value = convert_adapted(&adapted, number);
        release_object(adapted);
        value
    }
}

fn convert_adapted(object: &Bound<'_, PyAny>, number: usize) -> PyResult<Value> {
    Ok(if object.is_none() {
        Value::Null
    } else if let Ok(integer) = object.cast::<PyInt>() {
        let value = integer.extract().map_err(|_| {
            PyOverflowError::new_err("Python int too large to convert to SQLite INTEGER")
        })?;
        Value::Integer { value }
    } else if let Ok(text) = object.cast::<PyString>() {
        let value = text.to_str()?.to_owned();
        Value::Text { value }
    } else if let Ok(float) = object.cast::<PyFloat>() {
        let value = float.value();
        Value::Float { value }
    } else if let Ok(bytes) = object.cast::<PyBytes>() {
        let value = bytes.as_bytes().to_owned();
        Value::Blob { value }
    } else if let Ok(view) = call_function(&object.py().get_type::<PyMemoryView>(), (object,)) {
        if !view.getattr("c_contiguous")?.is_truthy()? {
            return Err(PyBufferError::new_err(format!(
                "the buffer of parameter {number} is not C-contiguous"
            )));
        }
        return convert_adapted(&view.call_method0("tobytes")?, number);
    } else {
        return Err(ProgrammingError::new_err(format!(
            "Error binding parameter {number}: type '{}' is not supported",
            object.get_type().name()?
        )));
    })
}

/// Returns `(columns, rows, has_invalid_text, affected_row_count, last_insert_rowid)`. Text that is
/// not valid UTF-8 becomes a `bytearray`, which no other value does.
pub fn convert_result(py: Python<'_>, result: QueryResult) -> PyResult<Py<PyAny>> {
    run_without_collection(py, || create_result(py, result))
}

fn create_result(py: Python<'_>, result: QueryResult) -> PyResult<Py<PyAny>> {
    let mut has_invalid_text = false;
    let rows = PyList::empty(py);
    for row in result.rows {
        let values = row.values().iter().map(|value| match value {
            Value::Null => py.None().into_bound(py),
            Value::Integer { value } => PyInt::new(py, *value).into_any(),
            Value::Float { value } => PyFloat::new(py, *value).into_any(),
            Value::Text { value } => PyString::new(py, value).into_any(),
            Value::Blob { value } => PyBytes::new(py, value).into_any(),
            Value::RawText { value } => {
                has_invalid_text = true;
                PyByteArray::new(py, value).into_any()
            }
        });
        rows.append(PyTuple::new(py, values)?)?;
    }
    let columns = (result.columns.iter()).map(|column| (&column.name, &column.decltype));
    (
        PyTuple::new(py, columns)?,
        rows,
        has_invalid_text,
        result.affected_row_count,
        result.last_insert_rowid.unwrap_or(0),
    )
        .into_py_any(py)
}
