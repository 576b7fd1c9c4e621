use std::{
    pin::{Pin, pin},
    sync::OnceLock,
    time::SystemTime,
};

use futures::future::BoxFuture;
use pagefill_runtime::panic_scope::{PanicScope, is_panic_contained};
use tokio::{runtime::Handle, sync::oneshot, task::JoinHandle};

/// Receives the bytes done so far and the bytes in all.
pub type Progress<'a> = &'a (dyn Fn(u64, u64) + Send + Sync);

/// Runs blocking work in place of the runtime, as for a seeded simulation that must replay its scheduling.
pub trait BlockingExecutor: Sync {
    /// Starts `work`. The result waits for its end, and resumes its panic.
    fn spawn(&'static self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
    /// Like `spawn`, on a thread that gets little of a contended core.
    fn spawn_with_low_priority(
        &'static self,
        work: Box<dyn FnOnce() + Send>,
    ) -> BoxFuture<'static, ()> {
        self.spawn(work)
    }
    /// Suspends the calling work until `future` is ready.
    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>);
}

static EXECUTOR: OnceLock<&dyn BlockingExecutor> = OnceLock::new();

/// Sends all later blocking work of this process to `executor`. Only the first call has an effect.
pub fn install_blocking_executor(executor: &'static dyn BlockingExecutor) {
    EXECUTOR.get_or_init(|| executor);
}

/// Runs CPU or disk work off the asynchronous worker threads.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    run_blocking_with_priority(false, work).await
}

/// Like `run_blocking`. If `is_low_priority`, all other threads of this process go first.
pub async fn run_blocking_with_priority<T: Send + 'static>(
    is_low_priority: bool,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    // The caller resumes a panic, which does not run the panic hook again.
    let is_contained = is_panic_contained();
    let work = move || {
        let _scope = PanicScope::enter(is_contained);
        work()
    };
    let Some(executor) = EXECUTOR.get() else {
        return join_task(tokio::task::spawn_blocking(work)).await;
    };
    let (sender, receiver) = oneshot::channel();
    let work = Box::new(move || drop(sender.send(work())));
    match is_low_priority {
        true => executor.spawn_with_low_priority(work).await,
        false => executor.spawn(work).await,
    }
    receiver.await.expect("the executor finishes all work")
}

/// Returns the output of `task`, which nothing aborts, or resumes its panic.
pub async fn join_task<T>(task: JoinHandle<T>) -> T {
    match task.await.map_err(|error| error.try_into_panic()) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Waits for `future` from within the work of `run_blocking`.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let Some(executor) = EXECUTOR.get() else {
        return Handle::current().block_on(future);
    };
    let mut output = None;
    executor.block_on(pin!(async { output = Some(future.await) }));
    output.expect("the executor polls the future until it is ready")
}

pub(crate) fn to_unix_time_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH)
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}
