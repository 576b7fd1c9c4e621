//! Conditional writes of one key that overlap in time. S3 may answer the later one with 409.

use std::{collections::HashSet, sync::Arc};

use parking_lot::Mutex;

/// The paths that a conditional write in progress has claimed.
#[derive(Clone, Default)]
pub struct ConditionalWrites(Arc<Mutex<HashSet<String>>>);

/// Releases its path when it is dropped.
pub struct WriteClaim {
    writes: ConditionalWrites,
    path: String,
}

impl ConditionalWrites {
    /// Returns `None` if another write has claimed `path`.
    pub fn claim_path(&self, path: &str) -> Option<WriteClaim> {
        let is_claimed = self.0.lock().insert(path.to_owned());
        is_claimed.then(|| WriteClaim {
            writes: self.clone(),
            path: path.to_owned(),
        })
    }
}

impl Drop for WriteClaim {
    fn drop(&mut self) {
        self.writes.0.lock().remove(&self.path);
    }
}
