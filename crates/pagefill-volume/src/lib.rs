//! A tenant's database on one server: a sparse file that is live while it has holes.
//!
//! The file reflects one durable txid, the *base*. Later commits are page versions in memory until
//! they are durable and no reader needs the base. An absent page is fetched from the layers of the
//! base, so a backup page can never replace a newer write.

mod checkpoint;
mod descent;
mod error;
mod fetch;
mod fill;
mod follow;
mod hot_pages;
mod hot_set;
mod local_file;
mod scan;
mod snapshot;
mod state;
mod volume;

pub use descent::Edge;
pub use error::VolumeError;
pub use fetch::FetchOptions;
pub use fill::BackgroundLimits;
pub use hot_pages::HotPageBatch;
pub use scan::{Scan, ScanDirection};
pub use snapshot::{Change, Snapshot};
pub use volume::{Volume, VolumeStatus};
