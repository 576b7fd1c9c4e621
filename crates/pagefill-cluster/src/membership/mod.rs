//! Who is in the cluster, according to the bucket.

pub(crate) mod records;
pub(crate) mod registry;
pub(crate) mod settings;
pub(crate) mod version;
