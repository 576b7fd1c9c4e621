//! Runs synchronous work on an async worker thread, for as long as it is short and does not block.
//!
//! The work cooperates: it calls [`check_budget`] as it goes, and [`deny_blocking`] before it would
//! wait. After an abort the caller discards the result, and repeats the work on a blocking thread.
//! Outside [`run_inline`], every function here lets the work continue.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

/// Why inline work must be repeated on a blocking thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InlineAbort {
    /// It has used up its time.
    OverBudget,
    /// It would have waited, or has met a value that one uninterruptible call could take long over.
    WouldBlock,
}

#[derive(Clone, Copy)]
enum State {
    Inactive,
    Running {
        deadline: Instant,
    },
    Aborted(InlineAbort),
    /// The work has had an effect, so it cannot be repeated.
    Committed,
}

thread_local! {
    static STATE: Cell<State> = const { Cell::new(State::Inactive) };
}

/// Calls `work`, and also returns why its result must be discarded.
pub fn run_inline<T>(budget: Duration, work: impl FnOnce() -> T) -> (T, Option<InlineAbort>) {
    struct ResetGuard;

    impl Drop for ResetGuard {
        fn drop(&mut self) {
            STATE.set(State::Inactive);
        }
    }

    let (_guard, deadline) = (ResetGuard, Instant::now() + budget);
    STATE.set(State::Running { deadline });
    let result = work();
    match STATE.get() {
        State::Aborted(cause) => (result, Some(cause)),
        _ => (result, None),
    }
}

/// Returns whether this thread runs inline work that can still be discarded.
pub fn is_abortable() -> bool {
    matches!(STATE.get(), State::Running { .. } | State::Aborted(_))
}

/// Returns false if the work must stop.
pub fn check_budget() -> bool {
    match STATE.get() {
        State::Running { deadline } if Instant::now() >= deadline => {
            STATE.set(State::Aborted(InlineAbort::OverBudget));
            false
        }
        state => !matches!(state, State::Aborted(_)),
    }
}

/// Returns true if this thread must not wait. That aborts the work, unless it has committed.
pub fn deny_blocking() -> bool {
    let state = STATE.get();
    if let State::Running { .. } = state {
        STATE.set(State::Aborted(InlineAbort::WouldBlock));
    }
    !matches!(state, State::Inactive)
}

/// Lets the work run to its end. Returns false, and the work must have no effect, if it is aborted.
pub fn begin_commit() -> bool {
    let state = STATE.get();
    if let State::Running { .. } = state {
        STATE.set(State::Committed);
    }
    !matches!(state, State::Aborted(_))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn first_abort_is_reported_and_forbids_a_commit() {
        let run = || (check_budget(), deny_blocking(), begin_commit());
        assert_eq!(
            run_inline(Duration::ZERO, run),
            ((false, true, false), Some(InlineAbort::OverBudget))
        );
        assert_eq!(
            run_inline(HOUR, run),
            ((true, true, false), Some(InlineAbort::WouldBlock))
        );
        assert_eq!(run(), (true, false, true));
    }

    #[test]
    fn committed_work_is_never_aborted_and_never_blocks() {
        let run = || (begin_commit(), check_budget(), deny_blocking());
        assert_eq!(run_inline(Duration::ZERO, run), ((true, true, true), None));
    }
}
