//! The operator's commands and reports.

pub(crate) mod drain;
pub(crate) mod owner_operations;
pub(crate) mod restore;
pub(crate) mod servers;
pub(crate) mod tenant_list;
pub(crate) mod tenant_settings;
pub(crate) mod tenant_status;
pub(crate) mod tenants;
pub(crate) mod usage;
