//! Shares a tenant's concurrent owner lookups. A handler outlives its call, so each retry of a
//! client would otherwise add a lookup and hold another admission permit.

use std::{
    future::pending,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    ErrorKind, RequestError, failover::takeover::SEAL_TIMEOUT,
    routing::router::MAX_ROUTING_TIMEOUT, shared_wait::SharedWaits,
};

/// Joins the running lookup for `has_request`, or starts one with `create_lookup`.
///
/// A lookup that began before this call may have missed an owner's failure, or timed out early. The
/// call then joins the next one too, unless `get_owned_route` finds that this server is the owner.
/// Only the creator of a lookup waits past `MAX_ROUTING_TIMEOUT`, so abandoned calls do not accumulate.
pub(crate) async fn join_lookup<R, F>(
    lookups: &SharedWaits<bool, Result<R, RequestError>>,
    has_request: bool,
    create_lookup: impl Fn() -> F,
    get_owned_route: impl Fn() -> Option<R>,
) -> Result<R, RequestError>
where
    R: Clone + Send + Sync + 'static,
    F: Future<Output = Result<R, RequestError>> + Send + 'static,
{
    let (retry_deadline, is_creator) = (Instant::now() + SEAL_TIMEOUT, AtomicBool::new(false));
    let join_once = || async {
        let lookup = lookups.join_wait(has_request, || {
            is_creator.store(true, Relaxed);
            create_lookup()
        });
        lookup.await.unwrap_or_else(|| {
            Err(ErrorKind::Unavailable.with_message("the server failed during an owner lookup"))
        })
    };
    let find_route = async {
        match join_once().await {
            result if is_creator.load(Relaxed) => result,
            Ok(_) => match get_owned_route() {
                Some(route) => Ok(route),
                None => join_once().await,
            },
            error => (timeout_at(retry_deadline, join_once()).await).unwrap_or(error),
        }
    };
    let wait_for_deadline = async {
        sleep(MAX_ROUTING_TIMEOUT).await;
        if is_creator.load(Relaxed) {
            pending().await
        }
    };
    tokio::select! {
        biased;
        result = find_route => result,
        () = wait_for_deadline => Err(ErrorKind::Unavailable.with_message(format!(
            "cannot find the tenant's owner in {MAX_ROUTING_TIMEOUT:?}"
        ))),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the results of a call whose lookup ends with `get_result` after `duration`, and of
    /// one that joins it and whose own lookup would return `"new"`.
    async fn run_two_calls(
        duration: Duration,
        get_result: fn() -> Result<&'static str, RequestError>,
        owned_route: Option<&'static str>,
    ) -> [Result<&'static str, ErrorKind>; 2] {
        let lookups = SharedWaits::default();
        let create_lookup = || async move {
            sleep(duration).await;
            get_result()
        };
        let (first, second) = tokio::join!(
            biased;
            join_lookup(&lookups, true, create_lookup, || None),
            join_lookup(&lookups, true, || async { Ok("new") }, || owned_route),
        );
        [first, second].map(|result| result.map_err(|error| error.kind))
    }

    #[tokio::test(start_paused = true)]
    async fn call_does_not_return_the_route_of_an_earlier_lookup() {
        let results = run_two_calls(SECOND, || Ok("old"), None).await;
        assert_eq!(results, [Ok("old"), Ok("new")]);
        let results = run_two_calls(SECOND, || Ok("old"), Some("owned")).await;
        assert_eq!(results, [Ok("old"), Ok("owned")]);
    }

    #[tokio::test(start_paused = true)]
    async fn call_retries_after_the_error_or_panic_of_an_earlier_lookup() {
        let expected = [Err(ErrorKind::Unavailable), Ok("new")];
        let get_error = || Err(ErrorKind::Unavailable.with_message("timeout"));
        assert_eq!(run_two_calls(SECOND, get_error, None).await, expected);
        assert_eq!(
            run_two_calls(SECOND, || panic!("injected"), None).await,
            expected
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_creator_waits_past_the_routing_timeout() {
        let results = run_two_calls(MAX_ROUTING_TIMEOUT + SECOND, || Ok("old"), None).await;
        assert_eq!(results, [Ok("old"), Err(ErrorKind::Unavailable)]);
    }
}
