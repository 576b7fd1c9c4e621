//! Seeded mutation of valid inputs, and an allocator that refuses unbounded requests.

use std::alloc::{GlobalAlloc, Layout, System};

const MAX_ALLOCATION_BYTES: usize = 128 << 20;

/// Aborts the test on any single allocation above `MAX_ALLOCATION_BYTES`.
pub struct BoundedAllocator;

// SAFETY: each call is passed to `System` unchanged, or fails by returning null.
unsafe impl GlobalAlloc for BoundedAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if layout.size() > MAX_ALLOCATION_BYTES {
            return std::ptr::null_mut();
        }
        // SAFETY: the caller meets the contract of `GlobalAlloc::alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: `pointer` came from `System.alloc` with this layout.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns a value near a power of two, where arithmetic overflows.
pub fn generate_boundary_value() -> u64 {
    let exponent = fastrand::choice([
        0,
        8,
        16,
        20,
        24,
        31,
        32,
        32,
        44,
        53,
        63,
        64,
        64,
        fastrand::u32(..64),
    ])
    .unwrap();
    1u64.unbounded_shl(exponent)
        .wrapping_add_signed(fastrand::i64(-2..=1))
}

pub fn encode_varint(mut value: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
    bytes
}

/// Applies one to three mutations. Half of them fall in the first 128 bytes, where headers are.
pub fn mutate_bytes(bytes: &mut Vec<u8>) {
    for _ in 0..fastrand::u8(1..=3) {
        if bytes.is_empty() {
            return;
        }
        let offset = fastrand::usize(
            ..bytes
                .len()
                .min(if fastrand::bool() { 128 } else { usize::MAX }),
        );
        let mut replace = |length: usize, replacement: &[u8]| {
            bytes.splice(
                offset..bytes.len().min(offset + length),
                replacement.iter().copied(),
            );
        };
        let value = generate_boundary_value();
        match fastrand::u8(..16) {
            0..3 => replace(1, &[fastrand::u8(..)]),
            3..6 => replace(1, &[fastrand::u8(..16)]),
            6 => replace(4, &(value as u32).to_le_bytes()),
            7 => replace(4, &(value as u32).to_be_bytes()),
            8 => replace(fastrand::usize(..9), &[]),
            9 => bytes.truncate(offset),
            10..12 => bytes[offset] ^= 1 << fastrand::u8(..8),
            _ => {
                let length = bytes[offset..]
                    .iter()
                    .take_while(|byte| **byte >= 0x80)
                    .count()
                    + 1;
                bytes.splice(
                    offset..bytes.len().min(offset + length),
                    encode_varint(value),
                );
            }
        }
    }
}
