//! Gives a thread the blocks that it has freed last, which are still in the CPU's cache.
//!
//! mimalloc reuses a block only after the rest of its page, so most of its allocations miss that
//! cache. See `journal/read-cpu.md`.
//!
//! Invariant: a block whose layout has a size class is allocated from the inner allocator, and
//! returned to it, with the layout of that class.

use std::{
    alloc::{GlobalAlloc, Layout},
    cell::Cell,
    ptr,
};

const ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 32 << 10;
/// Eight classes up to 128 bytes, and four for each doubling from there, as mimalloc has.
const CLASS_COUNT: usize = 40;
/// Each class caches at most this many blocks and bytes, which is 2 MiB for a thread.
const MAX_BLOCKS_PER_CLASS: usize = 128;
const MAX_BYTES_PER_CLASS: usize = 64 << 10;

/// Free blocks, each of which begins with the address of the next.
struct FreeList {
    head: Cell<*mut u8>,
    /// How many more blocks the list takes.
    spare_count: Cell<usize>,
}

thread_local! {
    // Without a destructor, an access never allocates and never fails.
    static FREE_LISTS: [FreeList; CLASS_COUNT] = const {
        [const {
            FreeList {
                head: Cell::new(ptr::null_mut()),
                spare_count: Cell::new(0),
            }
        }; CLASS_COUNT]
    };
    static IS_ENABLED: Cell<bool> = const { Cell::new(false) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct SizeClass {
    index: usize,
    layout: Layout,
}

#[inline]
fn find_size_class(layout: Layout) -> Option<SizeClass> {
    let last_offset = layout.size().wrapping_sub(1);
    if last_offset >= MAX_BLOCK_BYTES || layout.align() > ALIGNMENT {
        return None;
    }
    let step_bits = (last_offset | 64).ilog2() as usize - 2;
    let step_count = last_offset >> step_bits;
    Some(SizeClass {
        index: 4 * (step_bits - 4) + step_count,
        layout: Layout::from_size_align((step_count + 1) << step_bits, ALIGNMENT).ok()?,
    })
}

/// Lets this thread cache blocks. They are lost when it ends, so it should last as long as the process.
pub fn enable_block_cache() {
    if IS_ENABLED.replace(true) {
        return;
    }
    let layouts = (ALIGNMENT..=MAX_BLOCK_BYTES).step_by(ALIGNMENT);
    let layouts = layouts.flat_map(|size| Layout::from_size_align(size, ALIGNMENT));
    for SizeClass { index, layout } in layouts.filter_map(find_size_class) {
        let block_count = MAX_BLOCKS_PER_CLASS.min(MAX_BYTES_PER_CLASS / layout.size());
        FREE_LISTS.with(|lists| lists[index].spare_count.set(block_count));
    }
}

/// Passes every call to the inner allocator, except on the threads of [`enable_block_cache`].
pub struct CachingAllocator<A>(A);

impl<A> CachingAllocator<A> {
    /// # Safety
    /// All instances share the threads' caches, so each `inner` must accept the blocks of all others.
    pub const unsafe fn new(inner: A) -> Self {
        Self(inner)
    }
}

// SAFETY: a class's layout has at least the requested size and alignment. A block is either in one
// free list or owned by one caller, and the module's invariant gives the inner allocator its layouts.
unsafe impl<A: GlobalAlloc> GlobalAlloc for CachingAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let Some(class) = find_size_class(layout) else {
            // SAFETY: guaranteed by the caller.
            return unsafe { self.0.alloc(layout) };
        };
        FREE_LISTS.with(|lists| {
            let (list, block) = (&lists[class.index], lists[class.index].head.get());
            if block.is_null() {
                // SAFETY: the size of a class is not zero.
                return unsafe { self.0.alloc(class.layout) };
            }
            // SAFETY: `dealloc` has written the address of the next block there.
            list.head.set(unsafe { block.cast::<*mut u8>().read() });
            list.spare_count.update(|count| count + 1);
            block
        })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let Some(class) = find_size_class(layout) else {
            // SAFETY: guaranteed by the caller.
            return unsafe { self.0.dealloc(block, layout) };
        };
        FREE_LISTS.with(|lists| {
            let list = &lists[class.index];
            let Some(spare_count) = list.spare_count.get().checked_sub(1) else {
                // SAFETY: the block was allocated with the layout of its class.
                return unsafe { self.0.dealloc(block, class.layout) };
            };
            // SAFETY: the caller has given up the block, which has the size and alignment of an address.
            unsafe { block.cast::<*mut u8>().write(list.head.replace(block)) };
            list.spare_count.set(spare_count);
        })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees `layout`, and a block that is not null has its size.
        unsafe {
            if find_size_class(layout).is_none() {
                return self.0.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees `block`, `layout` and `new_size`. The copy is within both blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match (find_size_class(layout), find_size_class(new_layout)) {
                (None, None) => self.0.realloc(block, layout, new_size),
                (class, new_class) if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, new_size.min(layout.size()));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{alloc::System, cell::RefCell, collections::HashMap};

    use super::*;

    /// Checks that each block is returned with the layout of its allocation.
    #[derive(Default)]
    struct CheckingAllocator(RefCell<HashMap<*mut u8, Layout>>);

    // SAFETY: it passes both calls to `System`.
    unsafe impl GlobalAlloc for CheckingAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: guaranteed by the caller.
            let block = unsafe { System.alloc(layout) };
            self.0.borrow_mut().insert(block, layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(self.0.borrow_mut().remove(&block), Some(layout));
            // SAFETY: guaranteed by the caller.
            unsafe { System.dealloc(block, layout) }
        }
    }

    /// Runs `test` on a new thread, whose cache is empty.
    fn run_with_allocator(test: fn(&CachingAllocator<CheckingAllocator>)) {
        // SAFETY: no other instance is used on that thread.
        let run = move || test(&unsafe { CachingAllocator::new(CheckingAllocator::default()) });
        std::thread::spawn(run).join().unwrap();
    }

    #[test]
    fn each_size_has_the_smallest_class_that_holds_it() {
        let find_class = |size| find_size_class(Layout::from_size_align(size, 1).unwrap());
        let mut previous = find_class(1).unwrap();
        assert_eq!((previous.index, previous.layout.size()), (0, ALIGNMENT));
        for size in 2..=MAX_BLOCK_BYTES {
            let class = find_class(size).unwrap();
            match size > previous.layout.size() {
                true => assert_eq!(class.index, previous.index + 1),
                false => assert_eq!(class, previous),
            }
            assert!((size..size + size / 4 + ALIGNMENT).contains(&class.layout.size()));
            previous = class;
        }
        assert_eq!(previous.index, CLASS_COUNT - 1);
        assert_eq!(find_class(MAX_BLOCK_BYTES + 1), None);
    }

    #[test]
    fn only_an_enabled_thread_keeps_blocks_and_only_up_to_the_limit() {
        run_with_allocator(|allocator| {
            let layout = Layout::new::<[u8; 100]>();
            let count_kept_blocks = || {
                // SAFETY: each block is freed once, with its layout.
                unsafe {
                    let blocks = Vec::from_iter((0..1000).map(|_| allocator.alloc(layout)));
                    (blocks.into_iter()).for_each(|block| allocator.dealloc(block, layout));
                }
                allocator.0.0.borrow().len()
            };
            assert_eq!(count_kept_blocks(), 0);
            for _ in 0..2 {
                enable_block_cache();
                assert_eq!(count_kept_blocks(), MAX_BLOCKS_PER_CLASS);
            }
        });
    }

    #[test]
    fn blocks_are_aligned_and_keep_their_contents_through_reuse_and_reallocation() {
        run_with_allocator(|allocator| {
            enable_block_cache();
            let mut random = fastrand::Rng::with_seed(1);
            let mut blocks = [None::<(*mut u8, Layout, u8)>; 64];
            for _ in 0..20_000 {
                let (size_bits, index) = (random.u32(..17), random.usize(..blocks.len()));
                let (size, value) = (random.usize(1..=1 << size_bits), random.u8(1..));
                // SAFETY: each block is used within its layout, and until it is freed.
                unsafe {
                    let has_only = |block, length, value: u8| {
                        std::slice::from_raw_parts(block, length) == vec![value; length]
                    };
                    let (block, alignment) = match blocks[index].take() {
                        None => {
                            let layout = Layout::from_size_align(size, 1 << random.u32(..7));
                            let block = allocator.alloc_zeroed(layout.clone().unwrap());
                            assert!(has_only(block, size, 0));
                            (block, layout.unwrap().align())
                        }
                        Some((block, layout, old_value)) if random.bool() => {
                            assert!(has_only(block, layout.size(), old_value));
                            allocator.dealloc(block, layout);
                            continue;
                        }
                        Some((block, layout, old_value)) => {
                            let block = allocator.realloc(block, layout, size);
                            assert!(has_only(block, size.min(layout.size()), old_value));
                            (block, layout.align())
                        }
                    };
                    assert!(block.addr().is_multiple_of(alignment));
                    block.write_bytes(value, size);
                    let layout = Layout::from_size_align(size, alignment).unwrap();
                    blocks[index] = Some((block, layout, value));
                }
            }
        });
    }
}
