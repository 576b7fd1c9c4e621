//! Cancels a queued read that nobody waits for any more.
//!
//! A read that has been sent goes on. On a slow store, its pages let a repeated request succeed.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::sleep;

/// Read-ahead has no waiter at first, and is of no use after a wait of this length.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

tokio::task_local! {
    static HAS_SENT: Arc<AtomicBool>;
}

/// Returns the flag that a call of the current task must set when it leaves its queue.
pub(crate) fn find_sent_flag() -> Option<Arc<AtomicBool>> {
    HAS_SENT.try_with(Arc::clone).ok()
}

/// Runs `read`, which calls the store. Drops it and returns `None` if `abandon`, which is called
/// at intervals until the first request is sent, returns true.
pub async fn cancel_while_queued<T>(
    read: impl Future<Output = T>,
    abandon: impl Fn() -> bool,
) -> Option<T> {
    let has_sent = Arc::new(AtomicBool::new(false));
    let wait_for_abandonment = async {
        loop {
            sleep(CHECK_INTERVAL).await;
            if !has_sent.load(Relaxed) && abandon() {
                break;
            }
        }
    };
    tokio::select! {
        biased;
        output = HAS_SENT.scope(has_sent.clone(), read) => Some(output),
        () = wait_for_abandonment => None,
    }
}
