//! Lets the server decide when a pass of run-ahead runs. Without a scheduler, each starts at once.

use std::time::Duration;

use futures::future::BoxFuture;

use crate::Workload;

/// Blocking work. It returns the number of missing pages that it found and that no read covers yet.
pub type Pass = Box<dyn FnOnce() -> usize + Send>;

/// Belongs to one tenant.
pub trait PassScheduler: Send + Sync {
    /// Returns whether the server has capacity for passes of `workload` that no request waits for.
    fn admits_optional_pass(&self, workload: &Workload) -> bool;
    /// Returns whether the tenant's CPU quota lets a pass go on that has used `cpu_time`. It never blocks.
    fn admits_cpu_time(&self, cpu_time: Duration) -> bool;
    /// Runs `pass` on a blocking thread. If the result is dropped, a pass that has begun goes on.
    fn run_pass(&self, workload: &Workload, pass: Pass) -> BoxFuture<'_, ()>;
}
