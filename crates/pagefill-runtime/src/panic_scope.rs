//! Tells a panic that fails one request from one that must end the process.
//!
//! A panic is fatal unless it is contained. A spawned task or thread starts outside any scope, so
//! whatever runs in the background is fatal without a declaration. The server's panic hook calls
//! [`is_panic_contained`]. See `journal/bugs/481-panic-leaves-server-without-progress.md`.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
    task::{Context, Poll},
};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic of the calling code would fail only a request or a speculative run.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Decides whether this thread's panics are contained, until it is dropped. It must not live across an `await`.
pub struct PanicScope {
    was_contained: bool,
}

impl PanicScope {
    pub fn enter(is_contained: bool) -> Self {
        let was_contained = IS_CONTAINED.replace(is_contained);
        Self { was_contained }
    }
}

impl Drop for PanicScope {
    fn drop(&mut self) {
        IS_CONTAINED.set(self.was_contained);
    }
}

/// Returns `None` if `work` panics, which is not fatal.
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> Option<T> {
    let _scope = PanicScope::enter(true);
    catch_unwind(AssertUnwindSafe(work)).ok()
}

/// Like `catch_panic`, for a request's handler.
pub fn catch_future_panic<F: Future>(future: F) -> CatchPanic<F> {
    CatchPanic(future)
}

/// An `async fn` would hold two copies of its argument.
pub struct CatchPanic<F>(F);

impl<F: Future> Future for CatchPanic<F> {
    type Output = Option<F::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        // SAFETY: the field is private, and nothing moves it.
        let future = unsafe { self.map_unchecked_mut(|this| &mut this.0) };
        catch_panic(|| future.poll(context)).map_or(Poll::Ready(None), |poll| poll.map(Some))
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn scope_covers_each_poll_of_a_handler_and_no_other_task() {
        let handler = catch_future_panic(async {
            let is_task_contained = tokio::spawn(async { is_panic_contained() }).await.unwrap();
            (is_panic_contained(), is_task_contained)
        });
        assert_eq!(handler.await, Some((true, false)));
        let handler = catch_future_panic(async {
            yield_now().await;
            let _scope = PanicScope::enter(false);
            panic!("planted");
        });
        assert_eq!((handler.await, is_panic_contained()), (None::<()>, false));
    }
}
