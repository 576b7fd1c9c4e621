//! A request's right to change something, as the server that runs it sees it.

use std::{collections::BTreeMap, time::Duration};

/// Who sent a message, and when it arrived relative to others. Their tasks can run in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Arrival {
    /// The sender's incarnation.
    pub sender: u64,
    pub index: u64,
}

impl Arrival {
    /// Returns whether `other` is an earlier message of the same sender.
    fn follows(self, other: Self) -> bool {
        self.sender == other.sender && self.index > other.index
    }
}

/// All attempts of a request share one. Times are on the receiver's clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Lease {
    deadline: Duration,
    /// The sender's incarnation for each attempt that can still be answered, by arrival index.
    senders: BTreeMap<u64, u64>,
    /// The arrivals of the messages by which relays have ended their deliveries.
    delivery_ends: Vec<Arrival>,
    is_cancelled: bool,
}

impl Lease {
    /// Returns false if the attempt's sender has already ended it.
    pub fn begin_delivery(&mut self, arrival: Arrival, deadline: Duration) -> bool {
        let is_ended = self.delivery_ends.iter().any(|end| end.follows(arrival));
        if !is_ended {
            self.renew(deadline);
            self.senders.insert(arrival.index, arrival.sender);
        }
        !is_ended
    }

    /// The attempt with this arrival index was answered, or its connection has closed.
    pub fn end_delivery(&mut self, index: u64) {
        self.senders.remove(&index);
    }

    /// Ends the attempts that `end` follows, as the closing of their connection would.
    pub fn end_deliveries(&mut self, end: Arrival) {
        (self.senders).retain(|&index, &mut sender| !end.follows(Arrival { sender, index }));
        self.delivery_ends.push(end);
    }

    pub fn renew(&mut self, deadline: Duration) {
        self.deadline = self.deadline.max(deadline);
    }

    pub fn cancel(&mut self) {
        self.is_cancelled = true;
    }

    /// Returns whether the sender has stopped waiting for good, as when its client has disconnected.
    pub fn is_cancelled(&self) -> bool {
        self.is_cancelled
    }

    /// Returns whether the lease is cancelled, or the connections of all attempts have closed.
    pub fn is_abandoned(&self) -> bool {
        self.is_cancelled || self.senders.is_empty()
    }

    /// Returns the deadline, which is in the past if no sender waits.
    pub fn get_deadline(&self) -> Duration {
        match self.is_abandoned() {
            true => Duration::ZERO,
            false => self.deadline,
        }
    }
}
