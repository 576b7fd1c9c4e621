//! Lets the server share the CPU among running statements, and stop one that nobody waits for.

use std::sync::Arc;

/// Progress callbacks between two calls of [`Pacer::pace`], which is some tens of microseconds.
pub(crate) const STEPS_PER_PACE: u64 = 8;

/// The default of [`Pacer::get_cancellation_cause`].
pub const CANCELLATION_CAUSE: &str = "an operator has cancelled the statement";

#[derive(Clone, Copy, Debug)]
pub enum PageAccess {
    Read,
    Write,
}

/// Controls one request on a blocking thread.
pub trait Pacer: Send + Sync {
    /// May block until the request has a core. Returns false, from then on, if it must stop.
    fn pace(&self) -> bool;
    /// Called before the request waits for something else than the CPU.
    fn release_core(&self);
    /// Returns false if the request must not commit. After true, it is never stopped.
    fn begin_commit(&self) -> bool;
    /// Called before each statement that has the timeout of a schema change.
    fn begin_schema_change(&self, _sql: &str) {}
    /// Called for each page that a write transaction reads from its file or writes to it.
    fn count_page(&self, _access: PageAccess) {}
    /// Returns whether the request has been cancelled. Unlike other stops, that fails its
    /// statements one by one, also after a commit.
    fn is_cancelled(&self) -> bool {
        false
    }
    /// Returns the cause in the error of a statement for which [`Pacer::is_cancelled`] holds.
    fn get_cancellation_cause(&self) -> &'static str {
        CANCELLATION_CAUSE
    }
    /// Returns whether no further statement may start. It never blocks.
    fn is_stopped(&self) -> bool {
        self.is_cancelled()
    }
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

    pub fn is_stopped(&self) -> bool {
        self.is_stopped || (self.pacer.as_ref()).is_some_and(|pacer| pacer.is_stopped())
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
