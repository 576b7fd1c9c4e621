//! Temporary files whose contents are verified against checksums in memory.
//!
//! `write` can succeed although the kernel's later writeback fails. A read then returns zeros or
//! older bytes, without an error. Every temporary file that is read back is therefore a
//! [`VerifiedFile`], unless its format has checksums of its own. SQL uses one through a
//! [`BufferedFile`], which stops waiting for a stalled disk.

mod buffered_file;
mod disk_call;
mod probe;
mod temporary_space;
mod verified_file;

pub use buffered_file::BufferedFile;
pub use disk_call::{STALL_TIMEOUT, StallScope};
pub use probe::{is_directory_writable, measure_write_stall};
pub use temporary_space::{
    DataDiskSpace, TRANSFER_ACCOUNT, TemporarySpace, run_upload_check, set_temporary_file_tenant,
    set_temporary_size_limit,
};
pub use verified_file::{FileReader, VerifiedFile};
