//! The global allocator.

#[global_allocator]
// SAFETY: it is the only instance.
static ALLOCATOR: pagefill_runtime::CachingAllocator<mimalloc::MiMalloc> =
    unsafe { pagefill_runtime::CachingAllocator::new(mimalloc::MiMalloc) };

/// Releases the free memory of this thread's heap, which mimalloc does only after thousands of its allocations.
pub fn collect_thread_heap() {
    // SAFETY: it takes no pointer, and releases only pages that hold no allocation.
    unsafe { libmimalloc_sys::mi_collect(false) };
}
