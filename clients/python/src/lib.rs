//! Binds `pagefill-client` for the Python package, which builds `sqlite3`'s interface on it.

mod completions;
mod connection;
mod errors;
mod interpreter;
mod operation;
mod process;
mod statement;
mod values;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::completions::CompletionQueue;
    #[pymodule_export]
    use crate::connection::{ChunkLock, Connection};
    #[pymodule_export]
    use crate::operation::Task;
    #[pymodule_export]
    use crate::statement::Statement;
    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");

    /// A later import would run Python code outside [`crate::interpreter`].
    #[pymodule_init]
    fn import_errors(module: &Bound<'_, PyModule>) -> PyResult<()> {
        module.py().import("pagefill._errors").map(drop)
    }
}
