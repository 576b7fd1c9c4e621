//! A tenant's backup in the bucket: its commit log, layers and manifest, and everything that
//! reads or rewrites them without running SQL.

mod bucket;
mod collection;
mod compaction;
mod creation;
mod deletion;
mod error;
mod frame_run;
mod image;
mod layer;
mod log;
mod reads;
mod restore;
mod retention;
mod settings;
mod stack;
mod task;
mod verification;
mod writeback;

pub use bucket::{TenantBucket, list_deleted_tenants, list_registered_tenants};
pub use collection::Garbage;
pub use compaction::{CompactionGoal, CompactionJob, Compactor};
pub use creation::{create_empty_tenant, fork_tenant, import_database};
pub use deletion::{finish_deletion, sweep_deleted_tenant};
pub use error::StorageError;
pub use frame_run::FrameRun;
pub use image::{plan_reads, upload_layer, write_pages};
pub use layer::{BulkRead, Layer, SubtreeExtent};
pub use log::{COLLECTION_GRACE, Log, LogHead, LogObserver, ReceiptLookup};
pub use restore::{BackupReport, RestoreTarget, restore_database};
pub use settings::{
    DEFAULT_RETENTION, raise_retention, read_cluster_settings, set_retention,
    update_cluster_settings,
};
pub use stack::LayerStack;
pub use task::{
    BlockingExecutor, Progress, block_on, get_unix_time_ms, install_blocking_executor, run_blocking,
};
pub use verification::verify_tenant;
pub use writeback::Writeback;
