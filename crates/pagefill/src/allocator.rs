//! The global allocator, and the release of the memory that it keeps for each blocking thread.
//!
//! Tokio uses its blocking threads in turn, so those of a burst never end while there is any load.
//! Each has its own heap, which mimalloc collects only after thousands of that thread's allocations.

use std::{
    cell::Cell,
    pin::Pin,
    time::{Duration, Instant},
};

use pagefill_storage::BlockingExecutor;
use tokio::{runtime::Handle, task::JoinHandle};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);

#[global_allocator]
// SAFETY: it is the only instance.
static ALLOCATOR: pagefill_runtime::CachingAllocator<mimalloc::MiMalloc> =
    unsafe { pagefill_runtime::CachingAllocator::new(mimalloc::MiMalloc) };

thread_local! {
    static COLLECTED_AT: Cell<Instant> = Cell::new(Instant::now());
}

/// Runs work on Tokio's blocking threads, and then collects the thread's heap if that is due.
pub struct CollectingExecutor;

impl BlockingExecutor for CollectingExecutor {
    fn spawn(&self, work: Box<dyn FnOnce() + Send>) -> JoinHandle<()> {
        tokio::task::spawn_blocking(move || {
            work();
            if COLLECTED_AT.get().elapsed() >= COLLECTION_INTERVAL {
                // SAFETY: it takes no pointer, and releases only pages that hold no allocation.
                unsafe { libmimalloc_sys::mi_collect(false) };
                COLLECTED_AT.set(Instant::now());
            }
        })
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        Handle::current().block_on(future);
    }
}
