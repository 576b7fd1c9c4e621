//! Background work on a tenant's file and its backup.

pub(crate) mod collection;
pub(crate) mod compaction;
pub(crate) mod fill;
