//! Every call that can run Python code below the frames of this module.
//!
//! Before Python 3.14, a daemon thread that requests the GIL during the interpreter's finalization
//! is ended by `pthread_exit`. That unwinds the stack, which aborts the process at the first Rust
//! frame that does not expect it. These calls block the thread instead, as Python 3.14 does.

use std::hint::black_box;
use std::mem::{forget, transmute};

use pyo3::BoundObject;
use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::types::{PyIterator, PyTuple};

struct UnwindGuard;

impl Drop for UnwindGuard {
    fn drop(&mut self) {
        loop {
            std::thread::park();
        }
    }
}

/// Calls a function of Python's C API, and blocks for ever if it unwinds.
macro_rules! call_guarded {
    ($function:path, $($argument:expr => $type:ty),+; $result:ty) => {{
        // `black_box` hides PyO3's declaration, according to which the function never unwinds.
        let function = black_box(transmute::<
            unsafe extern "C" fn($($type),+) -> $result,
            unsafe extern "C-unwind" fn($($type),+) -> $result,
        >($function));
        let guard = UnwindGuard;
        let result = function($($argument),+);
        forget(guard);
        result
    }};
}

pub fn call_function<'py>(
    function: &Bound<'py, PyAny>,
    arguments: impl IntoPyObject<'py, Target = PyTuple, Error = PyErr>,
) -> PyResult<Bound<'py, PyAny>> {
    let arguments = arguments.into_pyobject(function.py())?.into_bound();
    // SAFETY: the GIL is held, both objects are alive, and the result is a new reference or null.
    unsafe {
        let result = call_guarded!(
            ffi::PyObject_CallObject,
            function.as_ptr() => *mut PyObject, arguments.as_ptr() => *mut PyObject;
            *mut PyObject
        );
        Bound::from_owned_ptr_or_err(function.py(), result)
    }
}

/// Returns `None` once `iterator` is exhausted.
pub fn get_next_item<'py>(
    iterator: &Bound<'py, PyIterator>,
) -> PyResult<Option<Bound<'py, PyAny>>> {
    // SAFETY: the GIL is held, `iterator` is alive, and the result is a new reference or null.
    let item = unsafe {
        let item =
            call_guarded!(ffi::PyIter_Next, iterator.as_ptr() => *mut PyObject; *mut PyObject);
        Bound::from_owned_ptr_or_opt(iterator.py(), item)
    };
    match item {
        None => PyErr::take(iterator.py()).map_or(Ok(None), Err),
        item => Ok(item),
    }
}

/// Drops a reference that may be the last one to an object with a finalizer.
pub fn release_object(object: Bound<'_, PyAny>) {
    // SAFETY: the GIL is held, and `into_ptr` passes on the ownership of the reference.
    unsafe { call_guarded!(ffi::Py_DecRef, object.into_ptr() => *mut PyObject; ()) }
}

/// Calls `allocate`, which must keep the GIL, without garbage collections. Before Python 3.12, any
/// allocation can start one, and so run the finalizers of unrelated objects.
pub fn run_without_collection<T>(_py: Python<'_>, allocate: impl FnOnce() -> T) -> T {
    // SAFETY: the GIL is held.
    let was_enabled = unsafe { ffi::PyGC_Disable() } != 0;
    let result = allocate();
    if was_enabled {
        // SAFETY: the GIL is held.
        unsafe { ffi::PyGC_Enable() };
    }
    result
}
