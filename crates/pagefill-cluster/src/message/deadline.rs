//! Ends a request's waits at its deadline.

use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use crate::error::{ErrorKind, RequestError};

/// Without a deadline from the client, a request's SQL begins at most this long after it reached the owner.
const DEFAULT_START_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn get_start_deadline(deadline: Option<Instant>, arrived_at: Instant) -> Instant {
    deadline.unwrap_or(arrived_at + DEFAULT_START_TIMEOUT)
}

/// Returns the error of a request that has had no effect.
pub(crate) fn report_missed_deadline() -> RequestError {
    metrics::counter!("pagefill_missed_deadlines_total").increment(1);
    ErrorKind::Unavailable
        .with_message("the request's deadline has passed, and nothing was applied")
}

/// Returns `None` if `deadline` passes first. The caller pins `future`, so that it is not copied.
pub(crate) async fn run_until_deadline<T>(
    deadline: Option<Instant>,
    future: impl Future<Output = T> + Unpin,
) -> Option<T> {
    match deadline {
        Some(deadline) => timeout_at(deadline, future).await.ok(),
        None => Some(future.await),
    }
}

/// Like `run_until_deadline`, for a rare wait that has no effect.
pub(crate) fn limit_wait<T>(
    deadline: Instant,
    wait: impl Future<Output = T>,
) -> impl Future<Output = Result<T, RequestError>> {
    let wait = Box::pin(timeout_at(deadline, wait));
    async { wait.await.map_err(|_| report_missed_deadline()) }
}
