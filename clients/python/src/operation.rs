//! Runs a call's future without the GIL: on the calling thread, or in the background for asyncio.

use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use pagefill_client::{Heartbeats, QueryResult};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use tokio::runtime::Runtime;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::timeout;

use crate::completions::CompletionQueue;
use crate::errors::{ProgrammingError, convert_error};
use crate::values::convert_result;

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

thread_local! {
    /// The ids of the connections whose calls are paused on this thread while Python code runs.
    static PAUSED_IDS: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
}

pub enum Output {
    None,
    /// The heartbeats keep its transaction from expiring during the conversion.
    Result(QueryResult, Option<Heartbeats>),
    /// The result of some parameter sets, their number, and whether the iterator is exhausted.
    Chunk(QueryResult, usize, PyResult<bool>),
    Closed,
}

type Outcome = pagefill_client::Result<Output>;
pub type Operation = Pin<Box<dyn Future<Output = Outcome> + Send>>;

fn convert_outcome(py: Python<'_>, outcome: Outcome) -> PyResult<Py<PyAny>> {
    match outcome.map_err(|error| convert_error(py, &error))? {
        Output::None => Ok(py.None()),
        Output::Result(result, _heartbeats) => convert_result(py, result),
        Output::Chunk(result, set_count, is_last) => {
            (convert_result(py, result)?, set_count, is_last?).into_py_any(py)
        }
        Output::Closed => Err(ProgrammingError::new_err(
            "Cannot operate on a closed database.",
        )),
    }
}

/// Calls `run`, during which this thread cannot start another call of the connection.
pub fn run_paused<T>(connection_id: usize, run: impl FnOnce() -> T) -> T {
    PAUSED_IDS.with_borrow_mut(|ids| ids.push(connection_id));
    let result = run();
    PAUSED_IDS.with_borrow_mut(Vec::pop);
    result
}

pub fn is_paused(connection_id: usize) -> bool {
    PAUSED_IDS.with_borrow(|ids| ids.contains(&connection_id))
}

/// Runs `future` without the GIL.
pub fn block_on<T: Send>(
    py: Python<'_>,
    runtime: &Runtime,
    future: impl Future<Output = T> + Send,
) -> T {
    py.detach(|| runtime.block_on(future))
}

/// A signal handler's exception, such as `KeyboardInterrupt`, drops `operation`.
pub fn run_blocking(
    py: Python<'_>,
    runtime: &Runtime,
    connection_id: usize,
    mut operation: Operation,
) -> PyResult<Py<PyAny>> {
    loop {
        let slice = async { timeout(SIGNAL_CHECK_INTERVAL, &mut operation).await };
        match block_on(py, runtime, slice) {
            Ok(outcome @ Ok(Output::Result(_, Some(_)))) => {
                return std::thread::scope(|scope| {
                    // Only `block_on` runs the heartbeats' task.
                    let (_sender, receiver) = oneshot::channel::<()>();
                    scope.spawn(|| runtime.block_on(receiver));
                    convert_outcome(py, outcome)
                });
            }
            Ok(outcome) => return convert_outcome(py, outcome),
            Err(_) => {}
        }
        run_paused(connection_id, || py.check_signals())?;
    }
}

enum TaskState {
    Running(Operation),
    Finished(Outcome),
    Ended,
}

impl TaskState {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Self::Running(operation) = self {
            *self = Self::Finished(ready!(operation.as_mut().poll(context)));
        }
        Poll::Ready(())
    }
}

/// An operation that runs in the background once it is started.
#[pyclass(frozen)]
pub struct Task {
    runtime: &'static Runtime,
    state: Arc<Mutex<TaskState>>,
    abort_handle: Mutex<Option<AbortHandle>>,
}

impl Task {
    pub fn new(runtime: &'static Runtime, operation: Operation) -> Self {
        Self {
            runtime,
            state: Mutex::new(TaskState::Running(operation)).into(),
            abort_handle: Mutex::default(),
        }
    }

    fn take_state(&self, py: Python<'_>) -> TaskState {
        py.detach(|| std::mem::replace(&mut *self.state.lock().unwrap(), TaskState::Ended))
    }
}

#[pymethods]
impl Task {
    /// Returns whether the result is ready. Otherwise adds `task_id` to `queue` once it is.
    fn start(&self, py: Python<'_>, queue: &CompletionQueue, task_id: u64) -> bool {
        let (state, channel) = (self.state.clone(), queue.channel.clone());
        // With the first poll on this thread, a rollback takes effect before it can be cancelled.
        let poll_first = || {
            let _context = self.runtime.enter();
            (state.lock().unwrap()).poll(&mut Context::from_waker(Waker::noop()))
        };
        if py.detach(poll_first).is_ready() {
            return true;
        }
        let handle = self.runtime.spawn(async move {
            poll_fn(|context| state.lock().unwrap().poll(context)).await;
            channel.report_completion(task_id);
        });
        *self.abort_handle.lock().unwrap() = Some(handle.abort_handle());
        false
    }

    /// Drops the operation before it returns, so the connection's state is final.
    fn cancel(&self, py: Python<'_>) {
        drop(self.take_state(py));
        if let Some(handle) = self.abort_handle.lock().unwrap().take() {
            handle.abort();
        }
    }

    fn take_result(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        match self.take_state(py) {
            TaskState::Finished(outcome) => convert_outcome(py, outcome),
            _ => Err(ProgrammingError::new_err("the task has not finished")),
        }
    }
}
