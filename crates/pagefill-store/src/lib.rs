//! Prioritized object-store client.
//!
//! Every call of a [`Store`] names a [`Priority`]. The client admits requests fairly among
//! tenants, hedges latency-critical ones, retries transient failures and holds background
//! reads under a window that follows the observed queueing delay. It uses only `tokio::time` and
//! `fastrand`, so over an in-process store it is deterministic under a paused runtime.

mod attempt;
mod backend;
mod baseline;
mod cancellation;
mod client;
mod clock;
mod congestion;
mod connections;
mod credentials;
mod deletion;
mod dns;
mod error;
mod expiring_map;
mod fair_queue;
mod hedging;
mod http;
mod http_client;
mod listing;
mod miss_control;
mod options;
mod reachability;
mod request;
mod scheduler;
mod slow_paths;
mod startup;
mod store;
mod token_bucket;
mod window;

pub use cancellation::cancel_while_queued;
pub use clock::{StoreClock, TimeBounds};
pub use error::StoreError;
pub use listing::ListEntry;
pub use options::{Credentials, StoreOptions, Tuning, remove_userinfo};
pub use store::{CreateOutcome, Object, ReadOutcome, Store, Version};

/// The scheduling class of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// A client waits for it. It is sent twice at once while the server has capacity to spare.
    Urgent,
    /// The same rank as `Urgent`, but hedged only when the reply is late.
    Commit,
    /// A query will need it within milliseconds.
    Prefetch,
    /// Standby maintenance and compaction: under the delay-driven window, ahead of `Fill`.
    Maintenance,
    /// Background fill: under the delay-driven window and [`Tuning::fill_mb_per_s`].
    Fill,
    /// Import and restore: limited only by the connection count, unless [`Tuning::is_link_shared`].
    Bulk,
}

impl Priority {
    /// Returns the priority for each of `request_count` requests that must all finish.
    ///
    /// The slowest of many is near the worst latency with or without hedges, so only a late one is hedged.
    pub fn in_round_of(self, request_count: usize) -> Self {
        if self == Self::Urgent && request_count > 6 {
            Self::Commit
        } else {
            self
        }
    }

    /// Returns the value of the `priority` label in metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Urgent => "urgent",
            Self::Commit => "commit",
            Self::Prefetch => "prefetch",
            Self::Maintenance => "maintenance",
            Self::Fill => "fill",
            Self::Bulk => "bulk",
        }
    }

    /// Returns whether a client waits for requests of this class.
    fn is_foreground(self) -> bool {
        self <= Self::Prefetch
    }
}
