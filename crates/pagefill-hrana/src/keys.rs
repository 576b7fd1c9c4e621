//! The headers and bodies by which clients use idempotency keys.

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub const KEY_HEADER: &str = "idempotency-key";
/// Describes one copy of a request with a timed key.
pub const ATTEMPT_HEADER: &str = "pagefill-attempt";
/// The store's time after which a request without a timed key does not begin to commit.
pub const DEADLINE_HEADER: &str = "pagefill-deadline";
/// A request with an application's key does not run in a tenant that was created or restored after this epoch.
pub const EPOCH_HEADER: &str = "pagefill-epoch";
pub const TIME_HEADER: &str = "pagefill-time";
pub const POSITION_HEADER: &str = "pagefill-position";
pub const KEY_REFUSED_HEADER: &str = "pagefill-key-refused";
/// Marks an `OUTCOME_UNKNOWN` that every copy of the request gets, so that no further copy commits.
pub const FINAL_HEADER: &str = "pagefill-final";
/// Marks a response that a proxy has forwarded. The batons of its other responses reach no server.
pub const PROXY_HEADER: &str = "pagefill-proxy";
/// With `STREAM_EXPIRED`, the baton of a new stream that has the same counters.
pub const RESTART_BATON_HEADER: &str = "x-pagefill-restart-baton";

/// After a heartbeat with `is_receiving`, the next one may be this much later than usual.
pub const RECEIPT_HEARTBEAT_ALLOWANCE: Duration = Duration::from_secs(2);

/// The body of `v3/keyed/heartbeat`.
#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    pub baton: String,
    /// Whether the response with `baton` is still arriving or being decoded.
    #[serde(default)]
    pub is_receiving: bool,
}

/// The body of `v3/keyed/renewal`.
#[derive(Serialize, Deserialize)]
pub struct Renewal {
    pub deadline_ms: u64,
}
