//! Binds `pagefill-client` for the Python package, which builds `sqlite3`'s interface on it.

mod connection;
mod errors;
mod operation;
mod process;
mod statement;
mod values;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::connection::{ChunkLock, Connection};
    #[pymodule_export]
    use crate::operation::Task;
    #[pymodule_export]
    use crate::process::wait_for_callbacks;
    #[pymodule_export]
    use crate::statement::Statement;
    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
