//! The operator's commands and reports.

pub(crate) mod drain;
mod health_report;
pub(crate) mod owner_operations;
mod provisioning;
mod restore;
pub(crate) mod servers;
pub(crate) mod slow_server;
pub(crate) mod statement_usage;
mod tenant_list;
mod tenant_settings;
pub(crate) mod tenant_status;
pub(crate) mod tenants;
pub(crate) mod usage;
