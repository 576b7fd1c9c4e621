//! Measures how long a change of a tenant's group held its writes back, and why.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::replication::replica::Replica;

const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Members that answer are fenced well within this time after the seal.
const MAX_PROMISE_DURATION: Duration = Duration::from_millis(100);

/// Waits until the owner whose seal has just won can acknowledge writes. Returns the time since
/// `started_at`, and what it waited for last: its seal, or the bucket lease of a second lost member.
pub(super) async fn measure_wait(
    replica: &Replica,
    started_at: Instant,
) -> (Duration, &'static str) {
    let sealed_at = Instant::now();
    while replica.get_owner().is_some() && !replica.driver.get_status().is_predecessor_fenced {
        sleep(FENCE_POLL_INTERVAL).await;
    }
    let cause = match sealed_at.elapsed() > MAX_PROMISE_DURATION {
        true => "bucket_lease",
        false => "seal",
    };
    (started_at.elapsed(), cause)
}
