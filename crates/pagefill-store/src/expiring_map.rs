//! What is remembered about a tenant for a short time after its last request.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

/// Values by flow id, each of which expires `lifetime` after its insertion.
pub(crate) struct ExpiringMap<T> {
    entries: BTreeMap<u64, (T, Instant)>,
    lifetime: Duration,
    next_sweep_at: Instant,
}

impl<T> ExpiringMap<T> {
    pub fn new(lifetime: Duration) -> Self {
        Self {
            entries: BTreeMap::new(),
            lifetime,
            next_sweep_at: Instant::now(),
        }
    }

    pub fn get(&self, flow_id: u64) -> Option<&T> {
        let (value, expires_at) = self.entries.get(&flow_id)?;
        (Instant::now() < *expires_at).then_some(value)
    }

    pub fn remove(&mut self, flow_id: u64) -> Option<T> {
        let (value, expires_at) = self.entries.remove(&flow_id)?;
        (Instant::now() < expires_at).then_some(value)
    }

    pub fn insert(&mut self, flow_id: u64, value: T) {
        let now = Instant::now();
        if now >= self.next_sweep_at {
            self.entries.retain(|_, (_, expires_at)| now < *expires_at);
            self.next_sweep_at = now + self.lifetime;
        }
        self.entries.insert(flow_id, (value, now + self.lifetime));
    }
}
