//! Child processes on loopback, for `pagefill dev`, `pagefill demo` and tests.

mod address;
mod process;

pub use address::allocate_address;
pub use process::{Process, wait_until};
