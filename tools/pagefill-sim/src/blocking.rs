//! Runs blocking work, SQLite included, on coroutines in place of threads.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll, Waker},
    time::Duration,
};

use corosensei::{Coroutine, CoroutineResult, Yielder, stack::DefaultStack};
use futures::future::BoxFuture;
use pagefill_storage::{BlockingExecutor, join_task};

use crate::random::{draw_chance, draw_duration};

const STACK_BYTES: usize = 2 << 20;

thread_local! {
    /// The running coroutine, and the waker of the task that resumed it.
    static RUNNING: Cell<Option<(*const Yielder<Waker, ()>, Waker)>> = const { Cell::new(None) };
    static FREE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

struct Job(Coroutine<Waker, (), ()>);

// SAFETY: every simulated runtime runs on the one simulation thread, so a job never changes threads.
unsafe impl Send for Job {}

impl Job {
    fn new(work: Box<dyn FnOnce() + Send>) -> Self {
        let stack = FREE_STACKS.with_borrow_mut(Vec::pop).unwrap_or_else(|| {
            DefaultStack::new(STACK_BYTES).expect("cannot allocate a coroutine stack")
        });
        Self(Coroutine::with_stack(stack, |yielder, waker| {
            RUNNING.set(Some((yielder, waker)));
            work();
            RUNNING.take();
        }))
    }

    fn poll(&mut self, context: &Context) -> Poll<()> {
        match self.0.resume(context.waker().clone()) {
            CoroutineResult::Yield(()) => Poll::Pending,
            CoroutineResult::Return(()) => Poll::Ready(()),
        }
    }

    fn release_stack(self) {
        FREE_STACKS.with_borrow_mut(|stacks| stacks.push(self.0.into_stack()));
    }
}

pub struct CoroutineExecutor {
    /// How often a job is descheduled: before it starts, after each wait, and before it returns.
    pub delay_probability: f64,
}

async fn delay_randomly(probability: f64) {
    if draw_chance(probability) {
        tokio::time::sleep(draw_duration(Duration::from_millis(200))).await;
    } else if fastrand::bool() {
        tokio::task::yield_now().await;
    }
}

impl BlockingExecutor for CoroutineExecutor {
    fn spawn(&'static self, work: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        let probability = self.delay_probability;
        Box::pin(join_task(tokio::spawn(async move {
            delay_randomly(probability).await;
            let mut job = Job::new(work);
            poll_fn(|context| job.poll(context)).await;
            job.release_stack();
            delay_randomly(probability).await;
        })))
    }

    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>) {
        let (yielder, mut waker) = RUNNING.take().expect("block_on outside run_blocking");
        let mut future = std::pin::pin!(async {
            future.await;
            delay_randomly(self.delay_probability).await;
        });
        while future
            .as_mut()
            .poll(&mut Context::from_waker(&waker))
            .is_pending()
        {
            // SAFETY: the yielder belongs to the coroutine that this call runs on, and outlives it.
            waker = unsafe { &*yielder }.suspend(());
        }
        RUNNING.set(Some((yielder, waker)));
    }
}
