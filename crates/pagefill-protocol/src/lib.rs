//! The replica-group protocol of one tenant on one server process, without I/O or ambient time.
//!
//! [`Machine::step`] turns an [`Event`] into [`Action`]s. The server and the model checker run the
//! same function. The machine decides what is safe; who takes over, and when, is the caller's choice.
//! The README states the rules, and each file names those that it keeps.
//!
//! The public modules are the machines of a server's majority lease, and those that decide whether a
//! client's request takes effect.

mod event;
mod fence;
pub mod keys;
pub mod lease;
mod machine;
pub mod majority_lease;
mod member;
mod message;
pub mod notices;
mod owner;
mod reads;
pub mod settlement;
mod succession;

use std::time::Duration;

pub use event::{Action, Event, Group, Head, Now, SealMode};
pub use machine::{Machine, Status};
pub use message::{Entry, Grant, MemberId, Reply, Request, Tail};

/// A peer's grant lets the owner answer reads for this long after it asked.
pub const READ_LEASE: Duration = Duration::from_millis(30);
/// A server votes for this long after it last asked the bucket for its revocations.
pub const BUCKET_LEASE: Duration = Duration::from_millis(1800);
/// A server votes without a group's third member for this long after it last read its token.
pub const MAJORITY_LEASE: Duration = Duration::from_millis(400);
/// A server whose token was overwritten has no majority lease for at least this long.
pub const TOKEN_DELAY: Duration = Duration::from_secs(1);
/// The most records that an owner has on their way to the bucket.
pub const MAX_IN_FLIGHT_COUNT: u64 = 12;
/// The time between calls to a member that has failed or refused one.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Returns a time on this server's clock that is at least `duration` on any other.
fn add_clock_margin(duration: Duration) -> Duration {
    duration + duration / 10
}
