//! Databases in the shapes of real applications, with their queries.
//!
//! Every value and every foreign key is a function of a row's ordinal and version, so the answer
//! to any query is computed without a copy of the database.

mod definition;
mod generate;
mod held_out;
mod permutation;
mod query;
mod rows;
mod schemas;

pub use definition::{Query, Request};
pub use generate::{Template, TemplateSpec};
pub use permutation::Permutation;
pub use query::{ExpectedRows, PlannedQuery};
pub use rows::Dataset;
pub use schemas::Schema;
