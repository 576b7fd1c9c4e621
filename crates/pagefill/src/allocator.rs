//! The global allocator.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(5);

thread_local! {
    static COLLECTED_AT: Cell<Instant> = Cell::new(Instant::now());
}

#[global_allocator]
// SAFETY: it is the only instance.
static ALLOCATOR: pagefill_runtime::CachingAllocator<mimalloc::MiMalloc> =
    unsafe { pagefill_runtime::CachingAllocator::new(mimalloc::MiMalloc) };

/// Releases the free memory of this thread's heap, which mimalloc does only after thousands of its allocations.
pub fn collect_thread_heap() {
    // SAFETY: it takes no pointer, and releases only pages that hold no allocation.
    unsafe { libmimalloc_sys::mi_collect(false) };
    COLLECTED_AT.set(Instant::now());
}

/// Calls `collect_thread_heap` at most once in `COLLECTION_INTERVAL`.
pub fn collect_thread_heap_if_due() {
    if COLLECTED_AT.get().elapsed() >= COLLECTION_INTERVAL {
        collect_thread_heap();
    }
}
