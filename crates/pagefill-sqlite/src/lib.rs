//! Runs SQLite on a volume.
//!
//! SQLite sees an ordinary rollback-mode file. Behind that, a shared lock is a snapshot of the
//! volume, writes collect in memory or in a temporary file, and a commit hands them to the
//! volume as one change. So readers never block the writer, and there is no WAL to capture.

mod auto_vacuum;
mod chain;
mod database;
mod dependency;
mod filters;
mod full_text;
mod heap;
mod index_search;
mod journal;
mod live_file;
mod miss;
mod miss_run;
mod pass_scheduler;
mod pass_timer;
mod placeholder;
mod prediction;
mod quota;
mod round;
mod run_ahead;
mod shared_prefetch;
mod sketch;
mod stop_check;
mod temporary_file;
mod trace;
mod transaction;
mod tree_tracker;
mod verification;
mod vfs;
mod view_rowids;

pub use database::{
    Connection, Database, DatabaseOptions, Execution, SharedResources, WriteAccess, WriteAdmission,
    WriteGuard, WriteStage,
};
pub use heap::{install_allocator, set_heap_limit};
pub use miss::MissStatistics;
pub use pass_scheduler::{Pass, PassScheduler};
pub use prediction::{Observation, Predictor};
pub use run_ahead::Workload;
pub use vfs::{FileError, TemporaryDatabase};
pub use view_rowids::set_view_rowids_enabled;
