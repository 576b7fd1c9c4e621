//! Tests of a tenant's backup over an in-memory store. Time is paused, so grace periods cost nothing.

mod copy;
mod copy_faults;
mod deletion;
mod golden;
mod idempotency;
mod import;
mod log;
mod missing_evidence;
mod model;
mod resident_commits;
mod restore_points;
mod settings;
mod support;
mod tail;
mod undo;
mod usage;
mod verification;
