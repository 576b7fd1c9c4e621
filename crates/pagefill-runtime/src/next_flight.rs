//! Shares calls whose result must be at least as recent as each caller's request.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// A call that runs to its end, whether or not it is awaited.
pub type Flight<T, E> = Shared<BoxFuture<'static, Result<T, E>>>;

/// One call runs at a time, and all callers that arrive meanwhile share the next. Unlike with
/// `SingleFlight`, no caller gets a success that began before it arrived.
pub struct NextFlight<T, E> {
    /// The least time between the starts of two calls.
    min_interval: Duration,
    /// Whether an error of the running call also answers those who wait for the next, and who
    /// would otherwise wait through the same failure twice.
    is_error_shared: fn(&E) -> bool,
    state: Arc<Mutex<State<T, E>>>,
}

struct State<T, E> {
    /// Has not begun yet.
    next: Option<Flight<T, E>>,
    /// The last call that has begun, and when.
    last: Option<(Flight<T, E>, Instant)>,
}

impl<T, E> NextFlight<T, E>
where
    T: Clone + Send + Sync + 'static,
    E: Clone + Send + Sync + 'static,
{
    pub fn new(min_interval: Duration, is_error_shared: fn(&E) -> bool) -> Self {
        let (next, last) = (None, None);
        Self {
            min_interval,
            is_error_shared,
            state: Arc::new(Mutex::new(State { next, last })),
        }
    }

    /// Returns a call that has not begun yet. If none is pending, that is the result of `create_call`.
    pub fn join_next<F>(&self, create_call: impl FnOnce() -> F) -> Flight<T, E>
    where
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        let mut state = self.state.lock();
        if let Some(next) = &state.next {
            return next.clone();
        }
        let (last, last_start) = state.last.clone().unzip();
        let running = last.filter(|last| last.clone().now_or_never().is_none());
        let earliest_start = (last_start.map(|start| start + self.min_interval))
            .filter(|start| *start > Instant::now());
        let (shared_state, is_error_shared) = (self.state.clone(), self.is_error_shared);
        let call = create_call();
        let task = tokio::spawn(async move {
            if let Some(Err(error)) = OptionFuture::from(running).await
                && is_error_shared(&error)
            {
                shared_state.lock().next = None;
                return Err(error);
            }
            OptionFuture::from(earliest_start.map(sleep_until)).await;
            {
                let mut state = shared_state.lock();
                state.last = state.next.take().map(|next| (next, Instant::now()));
            }
            call.await
        });
        let flight = task.map(|result| result.expect("a call does not panic"));
        state.next.insert(flight.boxed().shared()).clone()
    }

    /// Returns once the newest call, if there is one, has ended.
    pub async fn wait_for_newest(&self) {
        let newest = {
            let State { next, last } = &*self.state.lock();
            next.as_ref()
                .or(last.as_ref().map(|(last, _)| last))
                .cloned()
        };
        OptionFuture::from(newest).await;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Joins at each of `arrivals_ms`. A call takes 10 ms, and yields its start time. The one at 0 fails with `error`.
    async fn run_calls(
        min_interval_ms: u64,
        arrivals_ms: &[u64],
        error: Option<bool>,
    ) -> Vec<Result<u128, bool>> {
        let min_interval = Duration::from_millis(min_interval_ms);
        let flights = NextFlight::new(min_interval, |is_shared: &bool| *is_shared);
        let start = Instant::now();
        let call = move || async move {
            let start_ms = start.elapsed().as_millis();
            sleep(Duration::from_millis(10)).await;
            error.filter(|_| start_ms == 0).map_or(Ok(start_ms), Err)
        };
        let join = async |arrival_ms: &u64| {
            sleep(Duration::from_millis(*arrival_ms)).await;
            flights.join_next(call).await
        };
        join_all(arrivals_ms.iter().map(join)).await
    }

    #[tokio::test(start_paused = true)]
    async fn callers_share_only_a_call_that_begins_later() {
        let results = run_calls(0, &[0, 1, 9, 11, 50], None).await;
        assert_eq!(results, [0, 10, 10, 20, 50].map(Ok));
    }

    #[tokio::test(start_paused = true)]
    async fn calls_start_at_least_the_interval_apart() {
        assert_eq!(run_calls(30, &[0, 15, 25], None).await, [0, 30, 30].map(Ok));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_shared_error_answers_the_waiting_callers() {
        let results = run_calls(0, &[0, 5, 15], Some(true)).await;
        assert_eq!(results, [Err(true), Err(true), Ok(15)]);
        assert_eq!(
            run_calls(0, &[0, 5], Some(false)).await,
            [Err(false), Ok(10)]
        );
    }
}
