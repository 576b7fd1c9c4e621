//! Lets the server share the CPU among running statements, and stop one that nobody waits for.

use std::sync::Arc;

/// Progress callbacks between two calls of [`Pacer::pace`], which is some tens of microseconds.
pub(crate) const STEPS_PER_PACE: u64 = 8;

/// Controls one request on a blocking thread.
pub trait Pacer: Send + Sync {
    /// May block until the request has a core. Returns false, from then on, if it must stop.
    fn pace(&self) -> bool;
    /// Called before the request waits for something else than the CPU.
    fn release_core(&self);
    /// Returns false if the request must not commit. After true, it is never stopped.
    fn begin_commit(&self) -> bool;
}

/// The progress of one request, which runs on one thread.
#[derive(Default)]
pub(crate) struct Progress {
    pub step_count: u64,
    pub pacer: Option<Arc<dyn Pacer>>,
    is_stopped: bool,
}

impl Progress {
    pub fn reset_steps(&mut self) {
        (self.step_count, self.is_stopped) = (0, false);
    }

    /// Counts one progress callback. Returns false if the request must stop.
    pub fn take_step(&mut self) -> bool {
        self.step_count += 1;
        if let Some(pacer) = &self.pacer
            && self.step_count.is_multiple_of(STEPS_PER_PACE)
        {
            self.is_stopped = !pacer.pace();
        }
        !self.is_stopped
    }
}
