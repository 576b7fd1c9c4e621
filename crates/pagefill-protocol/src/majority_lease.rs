//! The majority lease, under which two members of a group confirm reads without the third.
//!
//! A server writes a token to the bucket, and the lease lasts while a recent read has found it
//! unchanged. A successor **suspends** the lease by overwriting the token, which it may do before its
//! revocation is stored.
//!
//! Invariant: a new token counts only after a listing that was sent `TOKEN_DELAY` after the token
//! was stored. So the server has every revocation that was stored within that time of a suspension.

use std::time::Duration;

use crate::{MAJORITY_LEASE, TOKEN_DELAY};

/// `V` identifies one write of a token. The store must apply that write only once.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct MajorityLease<V> {
    /// `None` once the token is known to be overwritten.
    token: Option<V>,
    /// Set until a listing that was sent at this time or later has been applied.
    listing_due_at: Option<Duration>,
    end: Duration,
}

impl<V> Default for MajorityLease<V> {
    fn default() -> Self {
        Self {
            token: None,
            listing_due_at: None,
            end: Duration::ZERO,
        }
    }
}

impl<V: PartialEq> MajorityLease<V> {
    /// `token` must be stored before any other server knows this process, which then has no revocation.
    pub fn with_first_token(token: V) -> Self {
        Self {
            token: Some(token),
            ..Self::default()
        }
    }

    /// Returns the token to read, or `None` if a new one must be written.
    pub fn get_token(&self) -> Option<&V> {
        self.token.as_ref()
    }

    /// Returns the time from which a listing makes the token count, unless it counts already.
    pub fn get_listing_due_time(&self) -> Option<Duration> {
        self.listing_due_at
    }

    pub fn get_end(&self) -> Duration {
        self.end
    }

    /// The server must hold its bucket lease too.
    pub fn is_live(&self, now: Duration) -> bool {
        self.listing_due_at.is_none() && now < self.end
    }

    /// Records that the write of `token` has been acknowledged by `now`.
    pub fn record_token(&mut self, token: V, now: Duration) {
        *self = Self {
            token: Some(token),
            listing_due_at: Some(now + TOKEN_DELAY),
            end: Duration::ZERO,
        };
    }

    /// Records a listing that was sent at `sent_at`, and whose revocations have been applied.
    pub fn record_listing(&mut self, sent_at: Duration) {
        self.listing_due_at.take_if(|due_at| *due_at <= sent_at);
    }

    /// Records the result of a read that was sent at `sent_at`, when the token was `expected`.
    pub fn record_read(&mut self, expected: &V, actual: Option<&V>, sent_at: Duration) {
        if self.token.as_ref() != Some(expected) {
            return;
        }
        match actual == Some(expected) {
            true => self.end = self.end.max(sent_at + MAJORITY_LEASE),
            false => *self = Self::default(),
        }
    }

    /// Ends the lease until the next read, because the clock may have stopped.
    pub fn expire(&mut self) {
        self.end = Duration::ZERO;
    }
}
