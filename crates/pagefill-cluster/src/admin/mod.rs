//! The operator's commands and reports.

pub(crate) mod operations;
pub(crate) mod tenant_list;
pub(crate) mod tenant_settings;
pub(crate) mod undo;
pub(crate) mod usage;
