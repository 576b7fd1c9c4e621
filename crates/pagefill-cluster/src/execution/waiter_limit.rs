//! Bounds the handlers that wait for an owner lookup.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A handler outlives its call, so the oldest one
/// is evicted. Refusing the newest would let abandoned calls lock out the others.
#[derive(Default)]
pub(super) struct WaiterLimit {
    capacity: usize,
    next_id: AtomicU64,
    /// Dropping a sender evicts its waiter.
    senders: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

struct WaiterGuard<'a>(&'a WaiterLimit, u64);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.senders.lock().remove(&self.1);
    }
}

impl WaiterLimit {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            ..Self::default()
        }
    }

    /// Counts as a waiter from its first poll. Returns once there are `capacity` later waiters.
    pub async fn wait_for_eviction(&self) {
        let guard = WaiterGuard(self, self.next_id.fetch_add(1, Relaxed));
        let (sender, receiver) = oneshot::channel();
        {
            let mut senders = self.senders.lock();
            senders.insert(guard.1, sender);
            if senders.len() > self.capacity {
                senders.pop_first();
            }
        }
        _ = receiver.await;
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn oldest_waiter_is_evicted_only_by_live_waiters() {
        let limit = WaiterLimit::new(2);
        let add_waiter = || {
            let mut waiter = Box::pin(limit.wait_for_eviction());
            assert!(waiter.as_mut().now_or_never().is_none());
            waiter
        };
        let mut oldest = add_waiter();
        drop(add_waiter());
        let second = add_waiter();
        assert!(oldest.as_mut().now_or_never().is_none());
        let _third = add_waiter();
        assert!(oldest.now_or_never().is_some());
        assert!(second.now_or_never().is_none());
    }
}
