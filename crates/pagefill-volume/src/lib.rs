//! A tenant's database on one server: a sparse file that is live while it has holes.
//!
//! The file reflects one durable txid, the *base*. Later commits are page versions beside it until
//! they are durable and no reader needs the base, or what it needs has been copied. An absent page is
//! fetched from the layers of the base, so a backup page can never replace a newer write.

mod arrival;
mod cached_read;
mod change;
mod checkpoint;
mod checksums;
mod descent;
mod disk_task;
mod download;
mod error;
mod fetch;
mod file_cache;
mod fill;
mod follow;
mod hot_pages;
mod hot_set;
mod hot_writes;
mod limits;
mod local_file;
mod memory;
mod page_frequencies;
mod peer;
mod profile;
mod replaced_pages;
mod scan;
mod scratch_file;
mod selection;
mod sketches;
mod snapshot;
mod staging;
mod state;
mod volume;
mod working_set;

pub use change::{Change, MergedChanges, WrittenPages};
pub use descent::Edge;
pub use download::RegionDownload;
pub use error::VolumeError;
pub use fetch::FetchOptions;
pub use follow::DecodedChanges;

pub use limits::{BackgroundLimits, ResourceBudget};
pub use memory::TransactionMemory;
pub use peer::{PageBatch, WorkingSetPeer};
pub use profile::PageProfile;
pub use scan::{Scan, ScanDirection};
pub use scratch_file::ScratchFile;
pub use selection::TreeUsage;
pub use sketches::FoundSketch;
pub use snapshot::Snapshot;
pub use volume::{Volume, VolumeStatus};
