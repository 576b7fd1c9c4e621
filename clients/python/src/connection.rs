//! A connection whose calls return their results or, for asyncio, a `Task`.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use pagefill_client::{
    Config, Connection as Core, Error, Parameters, QueryResult, TransactionMode,
};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::PyIterator;
use tokio::sync::OwnedMutexGuard;

use crate::errors::{ProgrammingError, convert_error};
use crate::interpreter::{get_next_item, release_object};
use crate::operation::{Operation, Output, Task, block_on, is_paused, run_blocking, run_paused};
use crate::process::Executor;
use crate::statement::Statement;
use crate::values::Adapter;

const CLIENT_NAME: &str = concat!("pagefill-python/", env!("CARGO_PKG_VERSION"));
/// `execute_many` converts this much of its iterator at a time.
const CHUNK_BYTES: u64 = 16 << 20;
/// Sends the rows of a slow iterator before the server expires the idle transaction.
const CHUNK_DURATION: Duration = Duration::from_secs(1);
/// The conversion of this many values takes about 50 ms.
const MIN_LARGE_VALUE_COUNT: usize = 1_000_000;

#[derive(Clone, Copy)]
struct Status {
    is_in_transaction: bool,
    has_lost_transaction: bool,
    is_usable: bool,
}

impl Status {
    fn read(core: Option<&Core>) -> Self {
        Self {
            is_in_transaction: core.is_some_and(Core::is_in_transaction),
            has_lost_transaction: core.is_some_and(Core::has_lost_transaction),
            is_usable: core.is_some_and(Core::is_usable),
        }
    }
}

/// The connection within one process.
struct Session {
    executor: &'static Executor,
    /// `None` once it is closed.
    core: Arc<tokio::sync::Mutex<Option<Core>>>,
    /// As of the end of the last call, so that reading it never waits for a request.
    status: Mutex<Status>,
}

impl Session {
    fn new(executor: &'static Executor, core: Option<Core>) -> Arc<Self> {
        Arc::new(Self {
            executor,
            status: Status::read(core.as_ref()).into(),
            core: tokio::sync::Mutex::new(core).into(),
        })
    }

    fn get_id(self: &Arc<Self>) -> usize {
        Arc::as_ptr(self).addr()
    }

    async fn lock(self: Arc<Self>) -> CoreGuard {
        CoreGuard {
            core: self.core.clone().lock_owned().await,
            session: self,
        }
    }
}

/// Publishes the status when a call ends or is cancelled.
struct CoreGuard {
    core: OwnedMutexGuard<Option<Core>>,
    session: Arc<Session>,
}

impl CoreGuard {
    fn publish_status(&self) {
        *self.session.status.lock().unwrap() = Status::read(self.core.as_ref());
    }
}

impl Drop for CoreGuard {
    fn drop(&mut self) {
        self.publish_status();
    }
}

/// Keeps the connection locked from one chunk of an `executemany` to the next.
#[pyclass(frozen)]
#[derive(Default)]
pub struct ChunkLock {
    guard: Arc<Mutex<Option<CoreGuard>>>,
}

#[pymethods]
impl ChunkLock {
    #[new]
    fn new() -> Self {
        Self::default()
    }

    fn release(&self) {
        self.guard.lock().unwrap().take();
    }
}

/// Keeps a connection with `autocommit=False` in a transaction, also if its call is cancelled.
struct NextTransaction<'a> {
    core: &'a mut Core,
    begins_next: bool,
}

impl Drop for NextTransaction<'_> {
    fn drop(&mut self) {
        if self.begins_next {
            self.core.queue_begin(TransactionMode::Deferred);
        }
    }
}

#[pyclass(frozen)]
pub struct Connection {
    root_certificates: Option<Vec<u8>>,
    /// Locked only while the GIL is held.
    session: Mutex<Arc<Session>>,
}

/// Builds the operation that evaluates `$body` with `$core` locked, and runs it.
macro_rules! run_call {
    ($connection:expr, $py:expr, |$core:ident| $body:expr) => {{
        let session = $connection.get_session($py)?;
        let lock = session.clone().lock();
        let operation = Box::pin(async move {
            let mut guard = lock.await;
            match guard.core.as_mut() {
                Some($core) => $body,
                None => Ok(Output::Closed),
            }
        });
        run_operation($py, &session, operation)
    }};
}

fn run_operation(
    py: Python<'_>,
    session: &Arc<Session>,
    operation: Operation,
) -> PyResult<Py<PyAny>> {
    let runtime = &session.executor.runtime;
    if is_paused(session.get_id()) {
        return Err(ProgrammingError::new_err(
            "a signal handler, or the iterator of executemany() after its first item, cannot use \
             the connection during its call",
        ));
    }
    match session.executor.is_async() {
        true => Task::new(runtime, operation).into_py_any(py),
        false => run_blocking(py, runtime, session.get_id(), operation),
    }
}

impl Connection {
    /// In the child of a `fork`, replaces the parent's session without touching it.
    fn get_session(&self, py: Python<'_>) -> PyResult<Arc<Session>> {
        let session = self.session.lock().unwrap().clone();
        if !session.executor.is_inherited() {
            return Ok(session);
        }
        let executor = Executor::get(session.executor.is_async())?;
        let client = executor.get_client(py, &self.root_certificates)?;
        let core = session.core.try_lock().map_err(|_| {
            ProgrammingError::new_err("the connection was running a call when the process forked")
        })?;
        let new_session = Session::new(executor, core.as_ref().map(|core| core.duplicate(&client)));
        let mut current_session = self.session.lock().unwrap();
        std::mem::forget(std::mem::replace(&mut *current_session, new_session));
        Ok(current_session.clone())
    }

    fn get_status(&self, py: Python<'_>) -> PyResult<Status> {
        Ok(*self.get_session(py)?.status.lock().unwrap())
    }
}

/// Begins the transaction that `sqlite3` would begin for `isolation_level`. Returns whether it has.
fn begin_implicitly(core: &mut Core, isolation_level: Option<&str>) -> bool {
    let Some(level) = isolation_level.filter(|_| !core.is_in_transaction()) else {
        return false;
    };
    core.queue_begin(match level {
        "IMMEDIATE" | "EXCLUSIVE" => TransactionMode::Immediate,
        _ => TransactionMode::Deferred,
    });
    true
}

/// `sqlite3` compiles a statement before its implicit BEGIN, so one that does not compile leaves no
/// transaction open.
async fn undo_implicit_begin(core: &mut Core, sql: &str, error: &Error) {
    let is_compile_error = |error: &Error| matches!(error.code(), "SQLITE_ERROR" | "SQLITE_AUTH");
    if is_compile_error(error)
        && error.statement_index() == Some(0)
        && (core.describe(sql).await).is_err_and(|error| is_compile_error(&error))
    {
        core.rollback().await;
    }
}

/// Converts parameter sets into `chunk`. Returns whether `iterator` is exhausted.
fn collect_chunk(
    statement: &Statement,
    iterator: &Bound<'_, PyIterator>,
    chunk: &mut Vec<Parameters>,
    connection_id: usize,
) -> PyResult<bool> {
    let (adapter, started_at) = (Adapter::new(iterator.py())?, Instant::now());
    let mut byte_count = 0;
    // A call from the iterator would overtake the sets that it has already returned.
    while let Some(item) = match chunk.is_empty() {
        true => get_next_item(iterator)?,
        false => run_paused(connection_id, || get_next_item(iterator))?,
    } {
        let parameters = statement.bind(&item, &adapter);
        release_object(item);
        let parameters = parameters?;
        byte_count += 32 + parameters.estimate_bytes();
        chunk.push(parameters);
        if byte_count > CHUNK_BYTES || started_at.elapsed() > CHUNK_DURATION {
            return Ok(false);
        }
    }
    Ok(true)
}

#[pymethods]
impl Connection {
    #[new]
    fn new(
        py: Python<'_>,
        url: &str,
        token: &str,
        timeout_seconds: f64,
        root_certificates: Option<Vec<u8>>,
        seeds_only: bool,
        is_async: bool,
    ) -> PyResult<Self> {
        let timeout = Duration::try_from_secs_f64(timeout_seconds).unwrap_or(Duration::MAX);
        let config = Config::new(url).and_then(|config| config.with_token(token));
        let config = config.map_err(|error| convert_error(py, &error))?;
        let mut config = config.with_timeout(timeout).with_client_name(CLIENT_NAME);
        if seeds_only {
            config = config.with_seeds_only();
        }
        let executor = Executor::get(is_async)?;
        let client = executor.get_client(py, &root_certificates)?;
        Ok(Self {
            root_certificates,
            session: Session::new(executor, Some(client.connect(&config))).into(),
        })
    }

    #[getter]
    fn in_transaction(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.get_status(py)?.is_in_transaction)
    }

    #[getter]
    fn has_lost_transaction(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.get_status(py)?.has_lost_transaction)
    }

    #[getter]
    fn is_usable(&self, py: Python<'_>) -> PyResult<bool> {
        Ok(self.get_status(py)?.is_usable)
    }

    /// Opens a deferred transaction unless one is open. This sends nothing, and returns no task.
    fn begin(&self, py: Python<'_>) -> PyResult<()> {
        let session = self.get_session(py)?;
        let core = session.core.clone().try_lock_owned();
        let core = core.map_err(|_| ProgrammingError::new_err("another call is running"))?;
        let mut guard = CoreGuard { core, session };
        if let Some(core) = guard.core.as_mut() {
            core.queue_begin(TransactionMode::Deferred);
        }
        Ok(())
    }

    /// Unless `isolation_level` is `None`, the statement runs in a transaction.
    fn execute(
        &self,
        py: Python<'_>,
        statement: &Statement,
        parameters: &Bound<'_, PyAny>,
        isolation_level: Option<String>,
    ) -> PyResult<Py<PyAny>> {
        let parameters = statement.bind(parameters, &Adapter::new(py)?)?;
        let sql = statement.sql.clone();
        run_call!(self, py, |core| {
            let has_begun = begin_implicitly(core, isolation_level.as_deref());
            let result = core.execute(&sql, parameters).await;
            if let (Err(error), true) = (&result, has_begun) {
                undo_implicit_begin(core, &sql, error).await;
            }
            let result = result?;
            let is_large = result.rows.len() * result.columns.len() >= MIN_LARGE_VALUE_COUNT;
            let heartbeats = is_large.then(|| core.start_receipt_heartbeats()).flatten();
            Ok(Output::Result(result, heartbeats))
        })
    }

    /// Runs the next chunk of `iterator`, of which `completed_count` sets have run. If the
    /// iterator raises an exception, the sets before it still run, as in `sqlite3`.
    fn execute_many(
        &self,
        statement: &Statement,
        iterator: &Bound<'_, PyIterator>,
        isolation_level: Option<String>,
        completed_count: usize,
        returns_rows: bool,
        chunk_lock: Option<&ChunkLock>,
    ) -> PyResult<Py<PyAny>> {
        let (py, mut chunk) = (iterator.py(), Vec::new());
        let is_last = collect_chunk(
            statement,
            iterator,
            &mut chunk,
            self.get_session(py)?.get_id(),
        );
        let (sql, session) = (statement.sql.clone(), self.get_session(py)?);
        let lock = session.clone().lock();
        let retained_guard = chunk_lock
            .map(|lock| lock.guard.clone())
            .unwrap_or_default();
        let operation = Box::pin(async move {
            let previous_guard = retained_guard.lock().unwrap().take();
            let mut guard = match previous_guard {
                Some(guard) => guard,
                None => lock.await,
            };
            let Some(core) = guard.core.as_mut() else {
                return Ok(Output::Closed);
            };
            let has_begun = begin_implicitly(core, isolation_level.as_deref());
            let (set_count, is_autocommit) = (chunk.len(), !core.is_in_transaction());
            let result = match returns_rows {
                true => core.query_many(&sql, chunk).await,
                false => {
                    (core.execute_many(&sql, chunk).await).map(|affected_row_count| QueryResult {
                        affected_row_count,
                        ..QueryResult::default()
                    })
                }
            };
            match result {
                Ok(result) => {
                    guard.publish_status();
                    *retained_guard.lock().unwrap() = Some(guard);
                    Ok(Output::Chunk(result, set_count, is_last))
                }
                Err(error) => {
                    if has_begun {
                        undo_implicit_begin(core, &sql, &error).await;
                    }
                    Err(error.after_statements(completed_count, is_autocommit))
                }
            }
        });
        run_operation(py, &session, operation)
    }

    fn execute_script(
        &self,
        py: Python<'_>,
        sql: String,
        commits_first: bool,
    ) -> PyResult<Py<PyAny>> {
        run_call!(self, py, |core| {
            let commits_first = commits_first && core.is_in_transaction();
            if commits_first {
                core.commit().await?;
            }
            match core.execute_script(&sql).await {
                Err(error) if commits_first => Err(error.after_possible_commit()),
                result => result.map(|()| Output::None),
            }
        })
    }

    fn commit(&self, py: Python<'_>, begins_next: bool) -> PyResult<Py<PyAny>> {
        run_call!(self, py, |core| {
            let transaction = NextTransaction { core, begins_next };
            if begins_next {
                // This fails if a statement has ended the transaction.
                transaction.core.execute("COMMIT", ()).await?;
            } else {
                transaction.core.commit().await?;
            }
            Ok(Output::None)
        })
    }

    fn rollback(&self, py: Python<'_>, begins_next: bool) -> PyResult<Py<PyAny>> {
        run_call!(self, py, |core| {
            let transaction = NextTransaction { core, begins_next };
            transaction.core.rollback().await;
            Ok(Output::None)
        })
    }

    fn close(&self, py: Python<'_>) -> PyResult<Py<PyAny>> {
        let session = self.get_session(py)?;
        // A signal handler may close the connection. Dropping this object then rolls back.
        if is_paused(session.get_id()) {
            return Ok(py.None());
        }
        let lock = session.clone().lock();
        let operation = Box::pin(async move {
            let core = lock.await.core.take();
            if let Some(core) = core {
                core.close().await;
            }
            Ok(Output::None)
        });
        run_operation(py, &session, operation)
    }
}

impl Drop for Connection {
    /// Releases the write lock of a connection that was not closed.
    fn drop(&mut self) {
        let session = self.session.get_mut().unwrap().clone();
        let runtime = &session.executor.runtime;
        if session.executor.is_inherited() {
            return std::mem::forget(session);
        }
        let Some(core) = (session.core.try_lock().ok()).and_then(|mut core| core.take()) else {
            return;
        };
        if session.executor.is_async() {
            runtime.spawn(core.close());
        } else {
            Python::attach(|py| block_on(py, runtime, core.close()));
        }
    }
}
