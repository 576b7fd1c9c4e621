//! The tenants that this server has open, and the groups that make their commits durable.

pub(crate) mod commit;
pub(crate) mod commit_notice;
pub(crate) mod group;
pub(crate) mod leases;
pub(crate) mod owner;
pub(crate) mod replica;
pub(crate) mod shipping;
pub(crate) mod wal;
