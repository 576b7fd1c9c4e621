//! Ends the writes to a source database, and undoes that.

mod direct;
pub mod fence;
mod litestream_process;
mod live_database;
mod replicated;
mod token;
mod undo;
mod write_version;

pub use direct::import_with_cutover;
pub use live_database::open_database;
pub use replicated::cut_over_databases;
pub use token::CutoverToken;
pub use undo::undo_cutovers;
pub use write_version::{WAL_WRITE_VERSION, WRITE_VERSION_OFFSET};
