//! The main benchmark: racks of busy servers are lost, and each lost tenant sends a request.
//!
//! [`LoadClient`] and [`ServerGroup`] do the work. [`run`] drives them on one machine, and
//! [`crate::campaign`] on many.

mod client;
mod connection;
pub mod fill_order;
mod first_answer;
mod loss;
mod one_machine;
mod options;
mod servers;
mod store_trace;
mod tenant;
mod traffic;

pub use client::{ClientRole, LoadClient, create_tokens};
pub use connection::ConnectionPool;
pub use first_answer::{FirstAnswer, StatusSample, format_first_answers, summarize_first_answers};
pub use loss::{Fault, Loss};
pub use one_machine::{Arguments, run};
pub use options::{LoadOptions, configure_options, list_aging_arguments};
pub use servers::{START_TIMEOUT, ServerGroup, ServerPlan, compute_mean, measure_cpu_around_fault};
pub use store_trace::{StoreCost, TracedRequest};
pub use tenant::{Class, Execute, Tenant};
pub use traffic::draw_request;
