//! Remembers the servers that clients have suspected although they were alive.

use std::{collections::HashMap, time::Duration};

use pagefill_format::NodeIdentity;
use parking_lot::Mutex;
use tokio::time::Instant;

const RETENTION: Duration = Duration::from_millis(250);

/// The time of the last one, by incarnation.
#[derive(Default)]
pub(crate) struct FalseSuspicions(Mutex<HashMap<u64, Instant>>);

impl FalseSuspicions {
    pub fn record_suspicion(&self, suspect: &NodeIdentity) {
        let mut times = self.0.lock();
        times.retain(|_, time| time.elapsed() < RETENTION);
        times.insert(suspect.incarnation, Instant::now());
    }

    pub fn has_recent_suspicion(&self, suspect: &NodeIdentity) -> bool {
        (self.0.lock().get(&suspect.incarnation)).is_some_and(|time| time.elapsed() < RETENTION)
    }
}
