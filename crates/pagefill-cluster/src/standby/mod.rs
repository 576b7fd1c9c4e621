//! Keeps a tenant's standby current.

pub(crate) mod follower;
pub(crate) mod updates;
pub(crate) mod working_set;
