//! Counts the heap bytes of each simulated process. SQLite's own heap is not included.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::process::Process;

#[derive(Default)]
pub struct HeapUsage {
    byte_count: AtomicUsize,
    peak_byte_count: AtomicUsize,
}

impl HeapUsage {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count.load(Relaxed)
    }

    pub fn get_peak_byte_count(&self) -> usize {
        self.peak_byte_count.load(Relaxed)
    }
}

/// It follows each allocation, and names the process that made it.
type Trailer = Option<&'static HeapUsage>;

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn add_trailer(layout: Layout) -> Layout {
    Layout::from_size_align(layout.size() + size_of::<Trailer>(), layout.align())
        .unwrap_or_else(|_| std::process::abort())
}

// SAFETY: it forwards to `System` with a layout that is only longer, and uses only the added bytes.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let usage = Process::find_current().map(|process| &process.heap_usage);
        // SAFETY: the extended layout has a nonzero size.
        let pointer = unsafe { System.alloc(add_trailer(layout)) };
        if pointer.is_null() {
            return pointer;
        }
        // SAFETY: the allocation has room for a trailer after `layout.size()` bytes.
        unsafe { (pointer.add(layout.size()).cast::<Trailer>()).write_unaligned(usage) };
        if let Some(usage) = usage {
            let byte_count = usage.byte_count.fetch_add(layout.size(), Relaxed) + layout.size();
            usage.peak_byte_count.fetch_max(byte_count, Relaxed);
        }
        pointer
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `alloc` returned `pointer` for `layout`, and wrote the trailer.
        unsafe {
            if let Some(usage) = (pointer.add(layout.size()).cast::<Trailer>()).read_unaligned() {
                usage.byte_count.fetch_sub(layout.size(), Relaxed);
            }
            System.dealloc(pointer, add_trailer(layout));
        }
    }
}
