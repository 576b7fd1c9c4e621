//! The requests of an open transaction, with a hash of each response that the application has seen.
//!
//! A replay that gets the same responses is a transaction that the application cannot tell from
//! its own. Values that it has not seen, such as a stored `random()`, may differ.

use std::time::Duration;

use pagefill_hrana::has_interrupt_error;
use pagefill_hrana::route::RouteTag;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_128;

use crate::codec::Reply;
use crate::request::Request;

const MAX_TRANSCRIPT_BYTES: usize = 8 << 20;
/// A replay takes a round trip for each request.
const MAX_REQUEST_COUNT: usize = 10_000;
const MAX_REPLAY_COUNT: usize = 5;
/// A transaction that expires after a shorter pause has not met the server's idle timeout.
const MIN_IDLE_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct Entry {
    pub request: Request,
    response_hash: u128,
}

impl Entry {
    pub fn matches(&self, reply: &Reply) -> bool {
        !reply.is_autocommit && xxh3_128(&reply.content) == self.response_hash
    }
}

pub(crate) struct Transcript {
    /// None of them can commit or end the transaction, whatever its results are.
    pub entries: Vec<Entry>,
    byte_count: usize,
    replay_count: usize,
    answered_at: Instant,
    /// The tenant's route at `answered_at`.
    route_tag: Option<RouteTag>,
    /// The epoch of the latest reply that had one. It shows a failover behind a proxy, which sends no route.
    epoch: Option<u64>,
}

impl Transcript {
    pub fn new() -> Self {
        Self {
            entries: Vec::new(),
            byte_count: 0,
            replay_count: 0,
            answered_at: Instant::now(),
            route_tag: None,
            epoch: None,
        }
    }

    /// Returns `None` once the transaction is too large to keep, or has an interrupted statement.
    /// A replay would run that again, for hours if an operator has cancelled it.
    pub fn append(
        mut self,
        request: Request,
        reply: &Reply,
        route_tag: Option<RouteTag>,
    ) -> Option<Self> {
        self.byte_count += request.get_byte_count();
        if self.byte_count > MAX_TRANSCRIPT_BYTES
            || self.entries.len() == MAX_REQUEST_COUNT
            || has_interrupt_error(&reply.content)
        {
            return None;
        }
        let response_hash = xxh3_128(&reply.content);
        self.entries.push(Entry {
            request,
            response_hash,
        });
        (self.answered_at, self.route_tag) = (Instant::now(), route_tag);
        self.epoch = reply.epoch.or(self.epoch);
        Some(self)
    }

    /// Returns whether to replay a transaction that a request of `sent_at` has found expired.
    ///
    /// One that was only idle for too long is not replayed. Its program would otherwise pass every
    /// test, and fail only when other writers are busy.
    pub fn begin_replay(
        &mut self,
        sent_at: Instant,
        route_tag: Option<RouteTag>,
        epoch: Option<u64>,
    ) -> bool {
        self.replay_count += 1;
        let has_failed_over =
            route_tag != self.route_tag || (self.epoch.is_some() && epoch > self.epoch);
        self.replay_count <= MAX_REPLAY_COUNT
            && (has_failed_over || sent_at - self.answered_at < MIN_IDLE_TIMEOUT)
    }
}
