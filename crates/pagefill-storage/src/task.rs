use std::time::SystemTime;

use tokio::runtime::{Handle, RuntimeFlavor};

/// Receives the bytes done so far and the bytes in all.
pub type Progress<'a> = &'a (dyn Fn(u64, u64) + Send + Sync);

/// Runs CPU or disk work off the asynchronous worker threads.
///
/// A current-thread runtime runs `work` inline, which keeps a seeded simulation deterministic.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work();
    }
    match tokio::task::spawn_blocking(work)
        .await
        .map_err(|error| error.try_into_panic())
    {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Waits for `future` from within the work of `run_blocking`.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    Handle::current().block_on(future)
}

/// Returns the wall clock. It labels restore points and ages them; no safety decision reads it.
pub fn get_unix_time_ms() -> u64 {
    to_unix_time_ms(SystemTime::now())
}

pub(crate) fn to_unix_time_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH)
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
