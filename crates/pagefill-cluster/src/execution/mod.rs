//! Admits and runs the SQL that reaches this server.

pub(crate) mod abandoned_transaction;
pub(crate) mod admission;
pub(crate) mod backpressure;
pub(crate) mod grant;
pub(crate) mod idempotency;
pub(crate) mod job;
pub(crate) mod metering;
pub(crate) mod pipeline;
pub(crate) mod request_handlers;
pub(crate) mod streams;
pub(crate) mod write_admission;
