//! Stops a statement through SQLite's allocator, in the work that has no progress callbacks.
//!
//! SQLite calls back only in loops of its virtual machine, and bounds no recursion by the stack that
//! it uses. But compiling, and nearly every long function, allocates as it goes.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagefill_runtime::inline;

use crate::executor::catch_allocation_failure;

/// The stack of every thread that may use a connection. Its pages are not touched until needed.
///
/// SQLite builds a deep structure by a recursion that allocates, and so stops at
/// [`MAX_ALLOCATING_STACK_BYTES`]. The rest is for larger frames that walk it without allocating.
pub const SQL_THREAD_STACK_BYTES: usize = 64 << 20;
/// The usual stack of a program's main thread, for which SQLite's own limits are made.
const MAX_ALLOCATING_STACK_BYTES: usize = 8 << 20;
/// After a refusal SQLite may allocate for this long, to roll back.
const REFUSAL_INTERVAL: Duration = Duration::from_millis(100);
/// The clock is read each time that this much was allocated.
const BYTES_PER_CLOCK_CHECK: usize = 64 << 10;
/// Some functions take quadratic time in a value, and cannot be interrupted.
const MAX_INLINE_ALLOCATION_BYTES: usize = 24 << 10;

/// Once it has returned true, it always does.
pub type StopCondition = Arc<dyn Fn() -> bool + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Refusal {
    Stack,
    Timeout,
}

#[derive(Clone, Copy)]
struct State {
    /// The highest stack address of an allocation. Stacks grow down on every supported platform.
    stack_base: usize,
    unchecked_bytes: usize,
    deadline: Option<Instant>,
    refusal: Option<Refusal>,
}

thread_local! {
    static STATE: Cell<State> = const {
        Cell::new(State { stack_base: 0, unchecked_bytes: 0, deadline: None, refusal: None })
    };
    static MAY_USE_RESERVE: Cell<bool> = const { Cell::new(false) };
    static SHOULD_STOP: RefCell<Option<StopCondition>> = const { RefCell::new(None) };
}

fn update_state<T>(update: impl FnOnce(&mut State) -> T) -> T {
    let mut state = STATE.get();
    let result = update(&mut state);
    STATE.set(state);
    result
}

/// Returns whether SQLite's allocator may give this thread `byte_count` bytes.
pub fn admit_allocation(byte_count: usize) -> bool {
    let stack_address = (&raw const byte_count).addr();
    if byte_count > MAX_INLINE_ALLOCATION_BYTES && inline::is_abortable() {
        return !inline::deny_blocking();
    }
    update_state(|state| {
        state.stack_base = state.stack_base.max(stack_address);
        if state.stack_base - stack_address > MAX_ALLOCATING_STACK_BYTES {
            state.refusal = Some(Refusal::Stack);
            return false;
        }
        state.unchecked_bytes += byte_count;
        if state.unchecked_bytes >= BYTES_PER_CLOCK_CHECK {
            if is_thread_stopped() {
                return false;
            }
            state.unchecked_bytes = 0;
            if state
                .deadline
                .is_some_and(|deadline| Instant::now() >= deadline)
            {
                state.deadline = Some(Instant::now() + REFUSAL_INTERVAL);
                state.refusal = Some(Refusal::Timeout);
                return false;
            }
            return inline::check_budget();
        }
        true
    })
}

/// Lets the running statement finish, because it has begun to commit.
pub(crate) fn clear_deadline() {
    update_state(|state| state.deadline = None);
}

/// Calls `run`, in which allocations fail after `deadline`. Also returns why one has failed.
pub(crate) fn guard_allocations<T>(
    deadline: Option<Instant>,
    run: impl FnOnce() -> T,
) -> (T, Option<Refusal>) {
    /// Run-ahead runs statements inside another one.
    struct OuterState(State);

    impl Drop for OuterState {
        fn drop(&mut self) {
            update_state(|state| {
                (state.deadline, state.refusal) = (self.0.deadline, self.0.refusal)
            });
        }
    }

    let _outer = OuterState(STATE.get());
    update_state(|state| (state.deadline, state.refusal) = (deadline, None));
    (run(), STATE.get().refusal)
}

/// Calls `run`, in which every allocation of SQLite's fails soon after `should_stop` holds, on any
/// connection. Returns `None` if `run` has panicked, as `rusqlite` can then.
pub fn run_until_stopped<T>(should_stop: StopCondition, run: impl FnOnce() -> T) -> Option<T> {
    let outer_condition = SHOULD_STOP.replace(Some(should_stop));
    let result = catch_allocation_failure(run);
    SHOULD_STOP.set(outer_condition);
    result.ok()
}

/// Returns whether the condition of [`run_until_stopped`] holds.
pub fn is_thread_stopped() -> bool {
    let condition = SHOULD_STOP.try_with(|condition| condition.borrow().clone());
    matches!(condition, Ok(Some(should_stop)) if should_stop())
}

/// Returns whether an allocation of this thread may exceed its tenant's share of the heap.
pub fn may_use_heap_reserve() -> bool {
    MAY_USE_RESERVE.get()
}

/// Sets the result of [`may_use_heap_reserve`] until it is dropped.
pub struct HeapReserveScope {
    outer_value: bool,
}

impl HeapReserveScope {
    pub fn enter(may_use_reserve: bool) -> Self {
        Self {
            outer_value: MAY_USE_RESERVE.replace(may_use_reserve),
        }
    }
}

impl Drop for HeapReserveScope {
    fn drop(&mut self) {
        MAY_USE_RESERVE.set(self.outer_value);
    }
}
