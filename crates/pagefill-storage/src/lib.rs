//! A tenant's backup in the bucket: its commit log, layers and manifest, and everything that
//! reads or rewrites them without running SQL.

mod activation_fence;
mod bucket;
mod clock_leads;
mod collection;
mod compaction;
mod copy;
mod creation;
mod cutover_record;
mod deletion;
mod error;
mod fork;
mod frame_run;
mod history;
mod image;
mod incremental_import;
mod layer;
mod lease_clock;
mod local_pages;
mod log;
mod names;
mod pin_batches;
mod reachability;
mod reads;
mod replay;
mod restore;
mod restore_plan;
mod restore_points;
mod restore_target;
mod retention;
mod rollback;
mod settings;
mod size;
mod stack;
mod task;
mod tenant_registry;
mod tokens;
mod undeletion;
mod usage;
mod verification;
mod writeback;

pub use activation_fence::{TenantPage, list_existing_tenants, list_tenant_page};
pub use bucket::{TenantBucket, list_deleted_tenants, read_object};
pub use collection::{CollectionReport, Garbage, collect_closed_tenant};
pub use compaction::{CompactionGoal, CompactionJob, Compactor};
pub use copy::{BucketCopy, CopyError, CopyReport, check_not_copy, end_copy};
pub use creation::{
    CreatedTenant, InitialSettings, create_empty_tenant, create_empty_tenant_with_settings,
    import_database, import_file, import_temporary_file, is_store_in_use,
};
pub use cutover_record::{
    TokenRegistration, is_created_by_cutover, read_token_registration, register_cutover_token,
    undo_activation, undo_cutover,
};
pub use deletion::{Purge, finish_deletion, purge_deleted_tenants, sweep_deleted_tenant};
pub use error::StorageError;
pub use fork::{fork_tenant, fork_tenant_with_settings};
pub use frame_run::FrameRun;
pub use history::OwnerLink;
pub use image::{plan_reads, upload_layer, write_pages};
pub use incremental_import::{ChangedFile, IMPORT_RESERVATION_TIMEOUT, IncrementalImport};
pub use layer::{BlockSource, BulkRead, Layer, SectionDownload, SubtreeExtent};
pub use lease_clock::LeaseStart;
pub use local_pages::LocalPages;
pub use log::{
    COLLECTION_GRACE, FreeEnd, IdempotencyLookup, KnownEnd, Log, LogCopy, LogHead, LogObserver,
    LogSummary, MEMBER_RECORD_PREFIX, Notice,
};
pub use names::{list_all_names, repair_listings};
pub use pin_batches::PinBatches;
pub use reads::coalesce_ranges;
pub use restore::{BackupReport, restore_database, restore_temporary_database};
pub use restore_points::{RestorableState, RestorePointListing, list_restore_points};
pub use restore_target::RestoreTarget;
pub use rollback::PreparedRestore;
pub use settings::{
    DEFAULT_RETENTION, raise_retention, read_cluster_settings, set_retention,
    update_cluster_settings,
};
pub use size::TenantSize;
pub use stack::LayerStack;
pub use task::{
    BlockingExecutor, Progress, block_on, install_blocking_executor, join_task, run_blocking,
    run_blocking_with_priority,
};
pub use tenant_registry::list_registered_tenants;
pub use tokens::{MAX_ISSUER_CLOCK_SKEW, MAX_STORE_CLOCK_SKEW};
pub use undeletion::undelete_tenant;
pub use usage::{UsageWriter, delete_expired_usage, read_usage};
pub use verification::{verify_shipped_state, verify_tenant};
pub use writeback::Writeback;
