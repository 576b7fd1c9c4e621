//! Runs blocking work on the thread that became idle last. See `journal/first-answer-cpu.md`.
//!
//! Tokio uses its blocking threads in turn. After one burst, each job would therefore start on a
//! thread whose stack and heap are in no cache, or have been returned to the kernel. This pool keeps
//! some of Tokio's threads for as long as they have work, and returns the others.

use std::{
    cell::Cell,
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    pin::Pin,
    sync::{
        Mutex, MutexGuard,
        mpsc::{SyncSender, sync_channel},
    },
    thread::{self, ThreadId},
    time::Duration,
};

use futures::future::BoxFuture;
use pagefill_storage::BlockingExecutor;
use tokio::{runtime::Handle, sync::oneshot};

use crate::allocator::{collect_thread_heap, collect_thread_heap_if_due};

/// A thread returns to Tokio after this long without a job.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// Such a thread gets a tenth of the CPU of another one. On Linux it applies to one thread.
const LOW_PRIORITY_NICENESS: i32 = 10;

thread_local! {
    static HAS_LOW_PRIORITY: Cell<bool> = const { Cell::new(false) };
}

struct Job {
    work: Box<dyn FnOnce() + Send>,
    runtime: Handle,
    outcome: oneshot::Sender<thread::Result<()>>,
}

#[derive(Default)]
struct State {
    /// The thread that became idle last is last. It is empty unless `jobs` is.
    idle_threads: Vec<(ThreadId, SyncSender<Job>)>,
    /// Jobs that wait for a thread to start, or for one to finish.
    jobs: VecDeque<Job>,
    thread_count: usize,
    is_closed: bool,
}

pub struct BlockingPool {
    runtime: Handle,
    max_thread_count: usize,
    /// `None` in that pool itself. A thread cannot raise its priority again, so its threads are not Tokio's.
    low_priority_pool: Option<&'static Self>,
    state: Mutex<State>,
}

impl BlockingPool {
    /// `runtime` must allow more blocking threads than `max_thread_count`.
    pub fn create_static(runtime: Handle, max_thread_count: usize) -> &'static Self {
        let create_pool = |low_priority_pool| {
            &*Box::leak(Box::new(Self {
                runtime: runtime.clone(),
                max_thread_count,
                low_priority_pool,
                state: Mutex::default(),
            }))
        };
        create_pool(Some(create_pool(None)))
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no job runs under the lock")
    }

    /// Returns every thread to Tokio once it is idle, so that the runtime can shut down.
    pub fn close(&self) {
        let mut state = self.lock_state();
        state.is_closed = true;
        state.idle_threads.clear();
        self.low_priority_pool.inspect(|pool| pool.close());
    }

    /// Returns `None` once this thread has left the pool.
    fn wait_for_job(&self) -> Option<Job> {
        let mut state = self.lock_state();
        if let Some(job) = state.jobs.pop_front() {
            return Some(job);
        }
        if !state.is_closed {
            let (id, (sender, receiver)) = (thread::current().id(), sync_channel(1));
            state.idle_threads.push((id, sender));
            drop(state);
            if let Ok(job) = receiver.recv_timeout(IDLE_TIMEOUT) {
                return Some(job);
            }
            state = self.lock_state();
            // With its sender gone, `recv` returns at once, unless a job is about to be sent.
            state.idle_threads.retain(|(other_id, _)| *other_id != id);
            if let Some(job) = receiver.recv().ok().or_else(|| state.jobs.pop_front()) {
                return Some(job);
            }
        }
        state.thread_count -= 1;
        None
    }

    fn start_thread(&'static self) {
        let builder = thread::Builder::new().stack_size(pagefill_sql::SQL_THREAD_STACK_BYTES);
        let run_with_low_priority = || {
            pagefill_runtime::request_default_slice();
            _ = rustix::process::nice(LOW_PRIORITY_NICENESS);
            HAS_LOW_PRIORITY.set(true);
            self.run_thread()
        };
        if self.low_priority_pool.is_none() && builder.spawn(run_with_low_priority).is_ok() {
            return;
        }
        let take_thread = || drop(self.runtime.spawn_blocking(|| self.run_thread()));
        match HAS_LOW_PRIORITY.get() {
            // A new thread would inherit it.
            true => drop(self.runtime.spawn(async move { take_thread() })),
            false => take_thread(),
        }
    }

    fn run_thread(&self) {
        while let Some(job) = self.wait_for_job() {
            let _context = job.runtime.enter();
            _ = job.outcome.send(catch_unwind(AssertUnwindSafe(job.work)));
            collect_thread_heap_if_due();
        }
        collect_thread_heap();
    }
}

impl BlockingExecutor for BlockingPool {
    fn spawn(&'static self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let (outcome, receiver) = oneshot::channel();
        let job = Job {
            work,
            runtime: Handle::current(),
            outcome,
        };
        let mut state = self.lock_state();
        if let Some((_, sender)) = state.idle_threads.pop() {
            drop(state);
            (sender.send(job)).expect("a thread waits until its sender is gone");
        } else {
            state.jobs.push_back(job);
            if state.thread_count < self.max_thread_count {
                state.thread_count += 1;
                drop(state);
                self.start_thread();
            }
        }
        Box::pin(async {
            let outcome = receiver.await.expect("the pool drops no job");
            outcome.unwrap_or_else(|panic| resume_unwind(panic))
        })
    }

    fn spawn_with_low_priority(
        &'static self,
        work: Box<dyn FnOnce() + Send>,
    ) -> BoxFuture<'static, ()> {
        self.low_priority_pool.unwrap_or(self).spawn(work)
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        Handle::current().block_on(future);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier};

    use futures::{FutureExt, future::join_all};

    use super::*;

    /// Runs `job_count` jobs, of which `concurrency` wait for each other, and returns their threads.
    async fn run_jobs(
        pool: &'static BlockingPool,
        job_count: usize,
        concurrency: usize,
    ) -> Vec<ThreadId> {
        let (barrier, ids) = (
            Arc::new(Barrier::new(concurrency)),
            Arc::<Mutex<Vec<_>>>::default(),
        );
        let spawn_job = |_| {
            let (barrier, ids) = (barrier.clone(), ids.clone());
            pool.spawn(Box::new(move || {
                barrier.wait();
                ids.lock().unwrap().push(thread::current().id());
            }))
        };
        join_all((0..job_count).map(spawn_job)).await;
        wait_until_idle(pool).await;
        ids.lock().unwrap().clone()
    }

    async fn wait_until_idle(pool: &BlockingPool) {
        let is_idle = |state: &State| state.idle_threads.len() == state.thread_count;
        while !is_idle(&pool.lock_state()) {
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn serial_jobs_after_a_burst_share_one_thread() {
        let pool = BlockingPool::create_static(Handle::current(), 100);
        run_jobs(pool, 8, 8).await;
        let expected = run_jobs(pool, 1, 1).await;
        for _ in 0..20 {
            assert_eq!(run_jobs(pool, 1, 1).await, expected);
        }
        pool.close();
    }

    #[tokio::test]
    async fn jobs_beyond_the_thread_limit_wait_for_a_thread() {
        let pool = BlockingPool::create_static(Handle::current(), 2);
        let ids = run_jobs(pool, 50, 2).await;
        assert_eq!(ids.len(), 50);
        assert_eq!(std::collections::HashSet::<_>::from_iter(ids).len(), 2);
        pool.close();
    }

    #[tokio::test]
    async fn low_priority_does_not_pass_to_the_work_that_a_job_starts() {
        let get_niceness = || rustix::process::getpriority_process(None).unwrap();
        let (pool, (sender, receiver)) = (
            BlockingPool::create_static(Handle::current(), 4),
            sync_channel(2),
        );
        let work = move || {
            sender.send(get_niceness()).unwrap();
            let inner_work = move || sender.send(get_niceness()).unwrap();
            Handle::current().block_on(pool.spawn(Box::new(inner_work)));
        };
        pool.spawn_with_low_priority(Box::new(work)).await;
        let expected = [
            (get_niceness() + LOW_PRIORITY_NICENESS).min(19),
            get_niceness(),
        ];
        assert_eq!(Vec::from_iter(receiver), expected);
        pool.close();
    }

    #[tokio::test]
    async fn panic_reaches_the_caller_and_spares_the_thread() {
        let pool = BlockingPool::create_static(Handle::current(), 1);
        let job = pool.spawn(Box::new(|| resume_unwind(Box::new(7))));
        let panic = AssertUnwindSafe(job).catch_unwind().await.unwrap_err();
        assert_eq!(panic.downcast_ref(), Some(&7));
        assert_eq!(run_jobs(pool, 1, 1).await.len(), 1);
        pool.close();
    }
}
