//! Bounds the volumes whose files are open, and closes the others by the clock algorithm.

use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, RwLock};

use crate::local_file::Handles;

#[derive(Default)]
pub(crate) struct HandleSlot {
    /// Never held during I/O, so that a stalled write blocks no reader.
    pub handles: RwLock<Option<Arc<Handles>>>,
    is_referenced: AtomicBool,
}

impl HandleSlot {
    pub fn record_use(&self) {
        // A load leaves the cache line shared between readers.
        if !self.is_referenced.load(Relaxed) {
            self.is_referenced.store(true, Relaxed);
        }
    }
}

pub(crate) struct FileCache {
    capacity: usize,
    slots: Mutex<VecDeque<Weak<HandleSlot>>>,
}

impl FileCache {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            slots: Mutex::default(),
        }
    }

    /// Adds a slot that has just been filled, and empties those that exceed the capacity.
    pub fn insert(&self, new_slot: &Arc<HandleSlot>) {
        // Declared first, so that the files are closed after the lock is released.
        let mut evicted = Vec::new();
        let mut slots = self.slots.lock();
        for _ in 0..2 * slots.len() {
            if slots.len() < self.capacity {
                break;
            }
            let Some(slot) = slots.pop_front().and_then(|slot| slot.upgrade()) else {
                continue;
            };
            let is_idle = !slot.is_referenced.swap(false, Relaxed);
            match is_idle.then(|| slot.handles.try_write()).flatten() {
                Some(mut handles) => evicted.push(handles.take()),
                None => slots.push_back(Arc::downgrade(&slot)),
            }
        }
        slots.push_back(Arc::downgrade(new_slot));
    }
}
