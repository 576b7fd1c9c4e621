//! Runs the product's `pagefill_protocol::Machine` on every server of a small model of the bucket,
//! the network, the disks and time. See `journal/model-check.md`.
//!
//! A database is the list of its writes. A [`World`] takes one [`Step`] at a time, and checks the
//! promises after each. `search` tries every order of steps within [`Bounds`], and `walk` draws
//! long random ones and then checks liveness. [`requests`] checks the machines for a client's request.

mod bounds;
mod bucket;
mod disk;
mod liveness;
mod planted;
mod properties;
pub mod requests;
mod search;
mod server;
mod step;
mod task;
mod walk;
mod world;

pub use bounds::{Bounds, list_scenarios};
pub use planted::PlantedBug;
pub use properties::Violation;
pub use search::search_states;
pub use step::Step;
pub use walk::{Counterexample, run_walks};
pub use world::World;
