//! Simulated processes and their scheduler.
//!
//! Each process is a tokio runtime with its own clocks. One thread runs them in turn, each until
//! it is idle, and moves simulated time to the next timer when all are idle.

use std::{
    cell::{Cell, RefCell},
    future::{pending, poll_fn},
    sync::{
        atomic::{AtomicI32, AtomicI64, Ordering::Relaxed},
        mpsc,
    },
    task::{Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{runtime::Runtime, sync::oneshot};
use tokio_util::sync::CancellationToken;

use crate::{
    attribution::{Cause, record_fault},
    disk::Disk,
    memory::HeapUsage,
};

const UNIX_TIME_AT_START_MS: i64 = 1_800_000_000_000;
/// The simulated time that a task of tokio's own blocking pool takes.
const BLOCKING_TASK_DURATION: Duration = Duration::from_millis(5);

/// The error of a write to the disk of the process whose step is running, or 0.
static STEP_WRITE_ERRNO: AtomicI32 = AtomicI32::new(0);

thread_local! {
    static IS_SCHEDULER_THREAD: Cell<bool> = const { Cell::new(false) };
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static CURRENT: Cell<Option<&'static Process>> = const { Cell::new(None) };
    /// The first is the harness.
    static PROCESSES: RefCell<Vec<&'static Process>> = const { RefCell::new(Vec::new()) };
    static STEP_WAKER: Cell<Option<Waker>> = const { Cell::new(None) };
    static IDLE_TIMEOUT: Cell<Option<Option<Duration>>> = const { Cell::new(None) };
}

/// Returns the simulated time since the start of the schedule.
pub fn get_time() -> Duration {
    NOW.get()
}

/// Ends the current step. The process has nothing to do for `timeout` on its own clock.
pub fn report_idle(timeout: Option<Duration>) {
    IDLE_TIMEOUT.set(Some(timeout));
    STEP_WAKER.take().into_iter().for_each(Waker::wake);
}

/// Runs `work` as part of no process, so that it meets no fault and its memory is not counted.
pub fn run_outside_processes<T>(work: impl FnOnce() -> T) -> T {
    let process = CURRENT.take();
    let output = work();
    CURRENT.set(process);
    output
}

/// Returns the error of a write by an operating system thread that the running step waits for,
/// such as that of `is_directory_writable`. Such a thread has no seeded generator, so a full disk
/// fails each of its writes.
pub fn find_helper_thread_errno() -> Option<libc::c_int> {
    Some(STEP_WRITE_ERRNO.load(Relaxed)).filter(|errno| *errno != 0 && !IS_SCHEDULER_THREAD.get())
}

/// It is never dropped: like a real process, it ends without running destructors.
pub struct Process {
    pub name: String,
    pub disk: Option<Mutex<Disk>>,
    pub heap_usage: HeapUsage,
    runtime: std::sync::OnceLock<Runtime>,
    clock_rate: f64,
    wall_clock_offset_ms: AtomicI64,
    schedule: Mutex<Schedule>,
    killed: CancellationToken,
}

#[derive(Default)]
struct Schedule {
    due_at: Option<Duration>,
    paused_until: Duration,
    /// The time that `CLOCK_MONOTONIC` has not counted.
    suspended_time: Duration,
    blocking_pool_user_count: usize,
    /// Until it is dropped, the one thread of tokio's blocking pool runs no other task.
    blocking_pool_gate: Option<mpsc::Sender<()>>,
}

/// See `Process::serialize_blocking_pool`.
pub struct BlockingPoolGuard(&'static Process);

impl Drop for BlockingPoolGuard {
    fn drop(&mut self) {
        self.0.schedule.lock().blocking_pool_user_count -= 1;
    }
}

impl Process {
    pub fn start(name: String, clock_rate: f64, disk: Option<Disk>) -> &'static Self {
        let process = &*Box::leak(Box::new(Self {
            name,
            disk: disk.map(Mutex::new),
            heap_usage: HeapUsage::default(),
            runtime: Default::default(),
            clock_rate,
            wall_clock_offset_ms: 0.into(),
            schedule: Mutex::default(),
            killed: CancellationToken::new(),
        }));
        PROCESSES.with_borrow_mut(|processes| processes.push(process));
        // A runtime reads its process's clock when it is built.
        let parent = CURRENT.replace(Some(process));
        process.get_runtime();
        CURRENT.set(parent);
        process
    }

    fn get_runtime(&self) -> &Runtime {
        self.runtime.get_or_init(|| {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            builder
                .enable_all()
                .max_blocking_threads(1)
                .build()
                .expect("cannot build a runtime")
        })
    }

    pub fn find_current() -> Option<&'static Self> {
        CURRENT.get()
    }

    /// Returns the process that runs the clients, the network and the bucket. No fault affects it.
    pub fn get_harness() -> &'static Self {
        PROCESSES.with_borrow(|processes| processes[0])
    }

    pub fn read_boot_clock(&self) -> Duration {
        get_time().mul_f64(self.clock_rate)
    }

    pub fn read_monotonic_clock(&self) -> Duration {
        (get_time().saturating_sub(self.schedule.lock().suspended_time)).mul_f64(self.clock_rate)
    }

    pub fn read_wall_clock(&self) -> Duration {
        let start_ms = UNIX_TIME_AT_START_MS + self.wall_clock_offset_ms.load(Relaxed);
        Duration::from_millis(start_ms as u64) + self.read_boot_clock()
    }

    pub fn set_wall_clock_offset(&self, offset_ms: i64) {
        self.wall_clock_offset_ms.store(offset_ms, Relaxed);
    }

    /// Stops the process for `duration`. Its clocks keep running.
    pub fn pause(&self, duration: Duration) {
        let mut schedule = self.schedule.lock();
        schedule.paused_until = schedule.paused_until.max(get_time() + duration);
        record_fault(Cause::Stall, schedule.paused_until);
    }

    pub fn get_pause_end(&self) -> Duration {
        self.schedule.lock().paused_until
    }

    /// Like `pause`, but `CLOCK_MONOTONIC` stops too.
    pub fn suspend(&self, duration: Duration) {
        let mut schedule = self.schedule.lock();
        let pause_end = schedule.paused_until.max(get_time());
        schedule.suspended_time += (get_time() + duration).saturating_sub(pause_end);
        schedule.paused_until = pause_end.max(get_time() + duration);
        record_fault(Cause::Stall, schedule.paused_until);
    }

    /// While the guard lives, the tasks of tokio's own blocking pool, which `tokio::fs` uses, run
    /// only between steps. Otherwise they would race with the simulation's thread.
    pub fn serialize_blocking_pool(&'static self) -> BlockingPoolGuard {
        self.schedule.lock().blocking_pool_user_count += 1;
        BlockingPoolGuard(self)
    }

    /// Runs the queued tasks of tokio's blocking pool, and holds back later ones.
    fn drain_blocking_pool(&self) {
        let ((gate, release), (report_start, start)) = (mpsc::channel(), mpsc::channel());
        self.get_runtime().spawn_blocking(move || {
            _ = report_start.send(());
            _ = release.recv();
        });
        self.schedule.lock().blocking_pool_gate = Some(gate);
        start.recv().expect("the blocking pool runs every task");
    }

    /// If the process is running, the rest of its step has no effect on any other.
    pub fn kill(&self) {
        self.killed.cancel();
        Self::get_harness().wake();
    }

    pub fn is_killed(&self) -> bool {
        self.killed.is_cancelled()
    }

    /// Only the harness may wait for this.
    pub async fn wait_until_killed(&self) {
        self.killed.cancelled().await;
    }

    fn wake(&self) {
        self.schedule.lock().due_at = Some(get_time());
    }

    /// Runs `task` in this process, to its end even if the caller is cancelled or killed.
    /// Returns `None` if this process is killed first.
    pub async fn run<T: Send + 'static>(
        &'static self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let caller = Self::find_current().expect("the caller is a simulated process");
        if caller.is_killed() {
            return pending().await;
        }
        let (sender, receiver) = oneshot::channel();
        self.get_runtime().spawn(async move {
            let output = task.await;
            if !self.is_killed() && sender.send(output).is_ok() {
                caller.wake();
            }
        });
        self.wake();
        self.killed.run_until_cancelled(receiver).await?.ok()
    }

    fn get_next_step_time(&self) -> Option<Duration> {
        let schedule = self.schedule.lock();
        Some(schedule.due_at?.max(schedule.paused_until))
    }

    fn run_step(&'static self) {
        self.schedule.lock().due_at = None;
        let uses_blocking_pool = self.schedule.lock().blocking_pool_user_count > 0;
        if uses_blocking_pool {
            self.drain_blocking_pool();
        }
        let write_errno = (self.disk.as_ref()).and_then(|disk| disk.lock().find_write_errno());
        STEP_WRITE_ERRNO.store(write_errno.unwrap_or(0), Relaxed);
        CURRENT.set(Some(self));
        let timeout = self.get_runtime().block_on(poll_fn(|context| {
            STEP_WAKER.set(Some(context.waker().clone()));
            IDLE_TIMEOUT.take().map_or(Poll::Pending, Poll::Ready)
        }));
        CURRENT.set(None);
        STEP_WRITE_ERRNO.store(0, Relaxed);
        let timeout = (timeout
            .into_iter()
            .chain(uses_blocking_pool.then_some(BLOCKING_TASK_DURATION)))
        .min();
        let next_timer = timeout.map(|timeout| get_time() + timeout.div_f64(self.clock_rate));
        let mut schedule = self.schedule.lock();
        schedule.due_at = schedule.due_at.or(next_timer);
    }
}

/// Runs `scenario` in the harness process, and every process that it starts, until it returns.
pub fn run_processes<T: Send + 'static>(scenario: impl Future<Output = T> + Send + 'static) -> T {
    IS_SCHEDULER_THREAD.set(true);
    let harness = Process::start("harness".to_owned(), 1.0, None);
    let (sender, mut receiver) = oneshot::channel();
    harness
        .get_runtime()
        .spawn(async { sender.send(scenario.await).is_ok() });
    harness.wake();
    loop {
        let next = PROCESSES.with_borrow_mut(|processes| {
            processes.retain(|process| !process.is_killed());
            let due = processes.iter().filter_map(|process| {
                Some((process.get_next_step_time()?, fastrand::u8(..), *process))
            });
            due.min_by_key(|(time, tie_breaker, _)| (*time, *tie_breaker))
        });
        let (time, _, process) = next.expect("deadlock: no process has a timer");
        NOW.set(time.max(get_time()));
        process.run_step();
        if let Ok(output) = receiver.try_recv() {
            return output;
        }
    }
}
