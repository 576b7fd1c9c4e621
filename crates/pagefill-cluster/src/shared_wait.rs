//! Lets many tasks wait for one polled condition at the cost of one.
//!
//! Polling by each waiter takes CPU time in proportion to the waiters and to their waits, and so
//! lengthens the waits that cause it. See `journal/open-bursts.md`.

use std::{collections::HashMap, hash::Hash, panic::AssertUnwindSafe, sync::Arc};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The running waits. Dropping a sender wakes its waiters.
pub(crate) struct SharedWaits<K, V = ()>(Arc<Mutex<HashMap<K, watch::Sender<Option<V>>>>>);

impl<K, V> Default for SharedWaits<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + Sync + 'static> SharedWaits<K, V> {
    /// Returns once the wait with `key` ends, and is woken only then. If none is running, it runs
    /// the result of `create_wait` in a task, which is cancelled when its last waiter is dropped.
    /// Returns its output, or `None` if it has panicked.
    pub async fn join_wait<F>(&self, key: K, create_wait: impl FnOnce() -> F) -> Option<V>
    where
        F: Future<Output = V> + Send + 'static,
    {
        let mut receiver = {
            let mut senders = self.0.lock();
            match senders.get(&key) {
                Some(sender) => sender.subscribe(),
                None => {
                    let (sender, receiver) = watch::channel(None);
                    senders.insert(key.clone(), sender.clone());
                    tokio::spawn(Self(self.0.clone()).run_wait(key, sender, create_wait()));
                    receiver
                }
            }
        };
        receiver.changed().await.ok()?;
        receiver.borrow().clone()
    }

    async fn run_wait(
        self,
        key: K,
        sender: watch::Sender<Option<V>>,
        wait: impl Future<Output = V>,
    ) {
        let mut wait = std::pin::pin!(AssertUnwindSafe(wait).catch_unwind());
        loop {
            let result = tokio::select! {
                biased;
                result = &mut wait => Some(result),
                () = sender.closed() => None,
            };
            // A waiter may have joined since the last one was dropped.
            let mut senders = self.0.lock();
            if result.is_some() || sender.is_closed() {
                sender.send_replace(result.and_then(Result::ok));
                return drop(senders.remove(&key));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn waiters_with_equal_keys_end_with_the_first_wait() {
        let (waits, start) = (SharedWaits::default(), Instant::now());
        let measure_wait = async |(key, seconds): (u8, u32)| {
            waits.join_wait(key, || sleep(seconds * SECOND)).await;
            start.elapsed().as_secs()
        };
        let seconds = join_all([(0, 2), (0, 9), (1, 5)].map(measure_wait)).await;
        assert_eq!(seconds, [2, 2, 5]);
        assert!(waits.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn wait_is_cancelled_only_without_waiters() {
        let waits = SharedWaits::<_, ()>::default();
        for _ in 0..2 {
            let wait = waits.join_wait(0, std::future::pending);
            assert!(timeout(SECOND, wait).await.is_err());
        }
        sleep(SECOND).await;
        assert!(waits.0.lock().is_empty());
    }
}
