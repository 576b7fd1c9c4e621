//! Changes of a tenant's owner and of its group.

pub(crate) mod group_change;
pub(crate) mod handover;
pub(crate) mod idle_closure;
pub(crate) mod owner_lookup;
pub(crate) mod store_access;
pub(crate) mod successor_requests;
pub(crate) mod takeover;
mod wait_report;
