//! Stored formats of pagefill. This crate performs no I/O; `docs/format.md` specifies the bytes.
//!
//! Every decoder treats its input as untrusted: it returns an error, never panics, and allocates
//! in proportion to the input.

pub mod btree;
mod counter;
mod cpu_quota;
mod division;
mod encoder;
pub mod envelope;
mod error;
pub mod frame;
mod key_columns;
mod keys;
mod layer;
mod layout;
mod log;
mod manifest;
mod outline;
pub mod page_checksum;
pub mod page_index;
mod pointer_map;
mod resident;
mod schema;
mod settings;
pub mod sketch;
mod standby;
mod statement_timeout;
mod tree_sample;
mod types;
mod usage;
mod version1;

pub use counter::{Epoch, Slot, Txid};
pub use cpu_quota::{CpuQuota, InvalidCpuQuota};
pub use division::{Divisions, Part};
pub use encoder::LayerEncoder;
pub use error::FormatError;
pub use keys::{
    ArchivedKey, KeyArchive, KeyHistory, KeyId, KeyLookup, KeyOrigin, KeyOutcome, KeyQueue,
    MAX_KEY_TIME_LEAD_MS, OPAQUE_KEY_RETENTION_MS, RequestKey,
};
pub use layer::{
    LayerDescriptor, LayerId, LayerImage, LayerKind, LayerSummary, SEGMENT_BYTES, Subtree,
};
pub use layout::{PageSource, list_tree_level};
pub use log::{
    Commit, Durability, EpochEnd, HistoryMark, IdempotencyRecord, LogRecord, LogState,
    MAX_HISTORY_LENGTH, MERGE_INTERVAL_MS, NodeIdentity, Ownership, Position, RequestId, Seal,
    Successor,
};
pub use manifest::{
    BootPack, DeletedTenant, Discontinuity, ForkPin, Manifest, PendingRestore, RestorePoint,
    TenantLifecycle, Timeline,
};
pub use outline::Outline;
pub use pagefill_duration::parse_duration;
pub use pointer_map::PointerMaps;
pub use resident::{encode_mergeable_layer, encode_resident_layer, merge_resident_layers};
pub use settings::{ClusterSettings, CopyState};
pub use standby::{StandbyCachePercent, StandbyCachePercentError};
pub use statement_timeout::{InvalidStatementTimeout, StatementTimeout};
pub use tree_sample::{TreeSample, TreeSampler};
pub use types::{PageNumber, PageSize, TenantName, compute_checksum};
pub use usage::{ExecutionCost, Usage, UsageRecord};
