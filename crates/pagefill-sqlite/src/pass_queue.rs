//! Orders the passes of run-ahead of all of a server's tenants.
//!
//! After a failover, dozens of passes are due at once. With a thread each they would all end late,
//! and leave little of the CPU to the threads that send their reads. So one runs for each core, and
//! the tenant that has run the fewest passes lately is next.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

/// A pass that takes longer is probably waiting for the disk, and no longer holds back the others.
const PERMIT_DURATION: Duration = Duration::from_millis(10);
const USAGE_HALF_LIFE: Duration = Duration::from_millis(250);

/// A tenant's recent number of passes.
#[derive(Default)]
pub(crate) struct PassUsage(Mutex<Option<(f64, Instant)>>);

impl PassUsage {
    /// Counts a pass, and returns the number of the earlier ones.
    pub fn count_pass(&self) -> u32 {
        let (mut usage, now) = (self.0.lock(), Instant::now());
        let count = usage.map_or(0.0, |(count, time)| {
            count * 0.5f64.powf((now - time).div_duration_f64(USAGE_HALF_LIFE))
        });
        *usage = Some((count + 1.0, now));
        count.round() as u32
    }
}

#[derive(Debug)]
struct State {
    free_count: usize,
    arrival_count: u64,
    /// By rank, and then by arrival.
    waiters: BTreeMap<(u32, u64), oneshot::Sender<Permit>>,
}

/// Clones share one queue.
#[derive(Clone, Debug)]
pub(crate) struct PassQueue(Arc<Mutex<State>>);

/// Holds its queue and the time of its grant.
#[derive(Debug)]
struct Permit(Option<(PassQueue, Instant)>);

impl Drop for Permit {
    fn drop(&mut self) {
        let Some((queue, granted_at)) = self.0.take() else {
            return;
        };
        // On a late runtime a permit mostly waits for its holder's task. One pass still starts
        // for each `PERMIT_DURATION`, those beyond the first without a permit.
        let mut due_count = granted_at.elapsed().div_duration_f64(PERMIT_DURATION) as u32;
        let mut state = queue.0.lock();
        while let Some((_, waiter)) = state.waiters.pop_first() {
            if due_count > 1 {
                due_count -= u32::from(waiter.send(Self(None)).is_ok());
                continue;
            }
            match waiter.send(Self(Some((queue.clone(), Instant::now())))) {
                Ok(()) => return,
                Err(mut permit) => permit.0 = None,
            }
        }
        state.free_count += 1;
    }
}

impl PassQueue {
    pub fn new(concurrency: usize) -> Self {
        Self(Arc::new(Mutex::new(State {
            free_count: concurrency,
            arrival_count: 0,
            waiters: BTreeMap::new(),
        })))
    }

    async fn acquire_permit(&self, rank: u32) -> Permit {
        let receiver = {
            let mut state = self.0.lock();
            if state.free_count > 0 {
                state.free_count -= 1;
                return Permit(Some((self.clone(), Instant::now())));
            }
            let (sender, receiver) = oneshot::channel();
            state.arrival_count += 1;
            let key = (rank, state.arrival_count);
            state.waiters.insert(key, sender);
            receiver
        };
        receiver.await.expect("every waiter gets a permit")
    }

    /// Awaits `pass` after every waiting one of a lower `rank`.
    pub async fn run_pass<T>(&self, rank: u32, pass: impl Future<Output = T>) -> T {
        let (permit, mut pass) = (self.acquire_permit(rank).await, pin!(pass));
        let result = timeout(PERMIT_DURATION, &mut pass).await;
        drop(permit);
        match result {
            Ok(output) => output,
            Err(_) => pass.await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Returns when each pass began, in milliseconds. Each is a rank and a duration.
    async fn run_passes(queue: &PassQueue, passes: &[(u32, u32)]) -> Vec<u128> {
        let started_at = Instant::now();
        let run_pass = |&(rank, duration_ms): &(u32, u32)| {
            queue.run_pass(rank, async move {
                let start_ms = started_at.elapsed().as_millis();
                sleep(duration_ms * MILLISECOND).await;
                start_ms
            })
        };
        join_all(passes.iter().map(run_pass)).await
    }

    #[tokio::test(start_paused = true)]
    async fn lowest_rank_is_next_and_a_stalled_pass_holds_back_no_other() {
        let passes = [(5, 2), (9, 2), (5, 1000), (0, 2), (0, 2)];
        assert_eq!(
            run_passes(&PassQueue::new(1), &passes).await,
            [0, 16, 6, 2, 4]
        );
    }

    #[tokio::test(start_paused = true)]
    async fn late_holder_lets_one_pass_start_for_each_permit_duration() {
        let queue = PassQueue::new(1);
        let permit = queue.acquire_permit(0).await;
        let release_late = async {
            sleep(3 * PERMIT_DURATION).await;
            drop(permit);
        };
        let (times, ()) = tokio::join!(run_passes(&queue, &[(0, 2); 5]), release_late);
        assert_eq!(times, [30, 30, 30, 32, 34]);
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_passes_return_their_permits() {
        let queue = PassQueue::new(2);
        _ = timeout(MILLISECOND, run_passes(&queue, &[(0, 5); 6])).await;
        assert_eq!(run_passes(&queue, &[(0, 5); 3]).await, [0, 0, 5]);
    }

    #[tokio::test(start_paused = true)]
    async fn usage_decays() {
        let usage = PassUsage::default();
        assert_eq!(
            Vec::from_iter((0..8).map(|_| usage.count_pass())),
            Vec::from_iter(0..8)
        );
        sleep(2 * USAGE_HALF_LIFE).await;
        assert_eq!(usage.count_pass(), 2);
    }
}
