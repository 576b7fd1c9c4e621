//! One module for each measurement.

pub mod bill;
pub mod cold_open;
pub mod commit;
pub mod fill;
pub mod footprint;
pub mod idle_tenants;
pub mod miss_under_fill;
pub mod overload;
pub mod scan;
