//! Admits and runs the SQL that reaches this server.

pub(crate) mod admission;
pub(crate) mod backpressure;
pub(crate) mod baton;
pub(crate) mod grant;
pub(crate) mod idempotency;
pub(crate) mod job;
pub(crate) mod metering;
pub(crate) mod pipeline;
pub(crate) mod request_handlers;
pub(crate) mod streams;
pub(crate) mod write_admission;
