//! Creates tenants from SQLite files and Litestream replicas, which may be in use. See docs/migration.md.

mod activation;
mod check;
mod checksums;
mod cutover;
mod discovery;
mod existing_tenant;
mod importer;
mod litestream;
mod mirror;
mod sql;
mod stable_image;
mod upload;

pub use activation::{ActivationOutcome, Activator};
pub use check::{
    CheckOptions, CheckPolicy, EXPLAIN_SUBCOMMAND, FullTextPolicy, explain_standard_input,
};
pub use cutover::{CutoverToken, cut_over_databases, undo_cutovers};
pub use discovery::{ReplicaAccess, Source};
pub use importer::{ImportMethod, Importer};
pub use stable_image::{FILE_SUFFIXES, StableImage, append_suffix};
pub use upload::{UploadError, check_upload};
