//! A client's idempotency key, from the HTTP request to the owner.

use std::time::Duration;

use pagefill_format::{Epoch, KeyId, KeyOrigin, RequestKey};
use pagefill_protocol::keys::{CopyKind, KeyCopy};
use pagefill_sql::Access;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a client that tracks its own copies says about one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientAttempt {
    pub kind: CopyKind,
    pub origin: KeyOrigin,
    /// A transaction that the request leaves open gets a heartbeat at least this often.
    pub heartbeat_timeout: Option<Duration>,
    /// The store's time after which this copy does not begin to commit.
    pub deadline_ms: Option<u64>,
    /// The epoch of the lost stream whose transaction the request replays.
    pub replayed_epoch: Option<Epoch>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IdempotencyKey {
    pub(crate) copy: KeyCopy,
    pub(crate) heartbeat_timeout: Option<Duration>,
    /// The client reports no unknown outcome before it, so only a later read must settle the write.
    pub(crate) deadline_ms: Option<u64>,
    /// The key is obsolete if the tenant was created or restored in place after this epoch.
    pub(crate) replayed_epoch: Option<Epoch>,
}

impl IdempotencyKey {
    /// Binds `text` to the request's `body`. Without `attempt`, the key is opaque, and any copy may
    /// be a repeat. The keys of read-only tokens are separate, so they cannot affect a writer's.
    pub fn new(text: &[u8], body: &[u8], access: Access, attempt: Option<ClientAttempt>) -> Self {
        let origin = attempt.map(|attempt| attempt.origin);
        let id = KeyId {
            name: xxh3_64_with_seed(text, u64::from(access == Access::ReadOnly)),
            content: xxh3_64_with_seed(body, origin.map_or(0, |origin| origin.time_ms)) as u32,
        };
        Self {
            copy: KeyCopy {
                key: RequestKey { id, origin },
                kind: attempt.map_or(CopyKind::Repeat, |attempt| attempt.kind),
                may_commit_anywhere: true,
            },
            heartbeat_timeout: attempt.and_then(|attempt| attempt.heartbeat_timeout),
            deadline_ms: attempt.and_then(|attempt| attempt.deadline_ms),
            replayed_epoch: attempt.and_then(|attempt| attempt.replayed_epoch),
        }
    }

    /// Adds the limits that a request with an opaque key states: its deadline, and an epoch after
    /// which the tenant must not have been created or restored.
    pub fn with_limits(self, deadline_ms: Option<u64>, epoch: Option<Epoch>) -> Self {
        Self {
            deadline_ms: self.deadline_ms.or(deadline_ms),
            replayed_epoch: self.replayed_epoch.or(epoch),
            ..self
        }
    }

    /// Returns whether a pipeline that only reads can ignore the key.
    pub(crate) fn allows_plain_read(&self) -> bool {
        self.copy.key.origin.is_some()
            && self.copy.kind != CopyKind::Settle
            && self.replayed_epoch.is_none()
    }
}
