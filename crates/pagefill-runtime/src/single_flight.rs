//! Lets many tasks share one running call.
//!
//! Polling by each waiter takes CPU time in proportion to the waiters and to their waits, and so
//! lengthens the waits that cause it. See `journal/open-bursts.md`.

use std::{collections::HashMap, hash::Hash, panic::AssertUnwindSafe, sync::Arc};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

/// The running calls, by key. Dropping a sender wakes its waiters.
pub struct SingleFlight<K, V = ()>(Arc<Mutex<HashMap<K, watch::Sender<Option<V>>>>>);

impl<K, V> Default for SingleFlight<K, V> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Clone + Send + Sync + 'static> SingleFlight<K, V> {
    /// Returns once the call with `key` ends, and is woken only then. If none is running, it runs
    /// the result of `create_call` in a task, which is cancelled when its last waiter is dropped.
    /// Returns its output, or `None` if it has panicked.
    pub async fn join_call<F>(&self, key: K, create_call: impl FnOnce() -> F) -> Option<V>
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
                    tokio::spawn(Self(self.0.clone()).run_call(key, sender, create_call()));
                    receiver
                }
            }
        };
        receiver.changed().await.ok()?;
        receiver.borrow().clone()
    }

    async fn run_call(
        self,
        key: K,
        sender: watch::Sender<Option<V>>,
        call: impl Future<Output = V>,
    ) {
        let mut call = std::pin::pin!(AssertUnwindSafe(call).catch_unwind());
        loop {
            let result = tokio::select! {
                biased;
                result = &mut call => Some(result),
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
    async fn waiters_with_equal_keys_end_with_the_first_call() {
        let (flights, start) = (SingleFlight::default(), Instant::now());
        let measure_wait = async |(key, seconds): (u8, u32)| {
            flights.join_call(key, || sleep(seconds * SECOND)).await;
            start.elapsed().as_secs()
        };
        let seconds = join_all([(0, 2), (0, 9), (1, 5)].map(measure_wait)).await;
        assert_eq!(seconds, [2, 2, 5]);
        assert!(flights.0.lock().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn call_is_cancelled_only_without_waiters() {
        let flights = SingleFlight::<_, ()>::default();
        for _ in 0..2 {
            let wait = flights.join_call(0, std::future::pending);
            assert!(timeout(SECOND, wait).await.is_err());
        }
        sleep(SECOND).await;
        assert!(flights.0.lock().is_empty());
    }
}
