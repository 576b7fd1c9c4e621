//! Measures this server's load, and applies `placement` to the cluster.

pub(crate) mod group_selection;
pub(crate) mod housekeeping;
pub(crate) mod rebalancing;
