//! The driver for programs without an async runtime. Each call runs on the calling thread.
//!
//! Calling or dropping these types inside an async runtime panics.
//!
//! The caller's iterators and conversions run outside the runtime, which other threads need meanwhile.

use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::connection::collect_chunk;
use crate::{
    Config, Description, Error, Parameters, QueryResult, Result, Statement, TransactionMode,
};

/// See [`crate::Client`]. Threads can share it.
#[derive(Clone)]
pub struct Client {
    client: crate::Client,
    runtime: Arc<Runtime>,
}

impl Client {
    /// Returns a client that trusts the system's root certificates.
    pub fn new() -> Result<Self> {
        Self::wrap(crate::Client::new())
    }

    /// Returns a client that trusts only the certificates in `pem`.
    pub fn with_root_certificates(pem: &[u8]) -> Result<Self> {
        Self::wrap(crate::Client::with_root_certificates(pem)?)
    }

    fn wrap(client: crate::Client) -> Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build();
        let runtime = runtime.map_err(|error| {
            Error::new("UNAVAILABLE", format!("cannot create a runtime: {error}"))
        })?;
        let runtime = runtime.into();
        Ok(Self { client, runtime })
    }

    /// See [`crate::Client::connect`].
    pub fn connect(&self, config: &Config) -> Connection {
        Connection {
            inner: self.client.connect(config),
            runtime: self.runtime.clone(),
        }
    }
}

fn run_many(
    (runtime, connection): (&Runtime, &mut crate::Connection),
    sql: &str,
    parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
    returns_rows: bool,
) -> Result<QueryResult> {
    let is_autocommit = !connection.is_in_transaction();
    let mut parameter_sets = parameter_sets.into_iter().map(Into::into).peekable();
    let (mut completed_count, mut total) = (0, QueryResult::default());
    while let Some(chunk) = collect_chunk(sql, &mut parameter_sets, usize::MAX) {
        let set_count = chunk.len();
        let result = runtime.block_on(connection.run_many(sql, chunk, returns_rows));
        let mut result =
            result.map_err(|error| error.after_statements(completed_count, is_autocommit))?;
        completed_count += set_count;
        total.rows.append(&mut result.rows);
        total.affected_row_count += result.affected_row_count;
        (total.columns, total.last_insert_rowid) = (result.columns, result.last_insert_rowid);
    }
    Ok(total)
}

/// Runs `future` for a destructor, which can be that of a thread-local and follow the runtime's own.
fn block_on_in_drop(runtime: &Runtime, future: impl Future<Output = ()> + Send) {
    match Handle::try_current().is_err_and(|error| error.is_thread_local_destroyed()) {
        true => std::thread::scope(|scope| drop(scope.spawn(|| runtime.block_on(future)))),
        false => runtime.block_on(future),
    }
}

/// Defines the methods that connections and transactions share.
macro_rules! define_statement_methods {
    ($get_inner:expr) => {
        /// See [`crate::Connection::execute`].
        pub fn execute(
            &mut self,
            sql: &str,
            parameters: impl Into<Parameters>,
        ) -> Result<QueryResult> {
            let (runtime, inner) = $get_inner(self);
            runtime.block_on(inner.execute(sql, parameters.into()))
        }

        /// See [`crate::Connection::execute_batch`].
        pub fn execute_batch(
            &mut self,
            statements: impl IntoIterator<Item = impl Into<Statement>>,
        ) -> Result<Vec<QueryResult>> {
            let (runtime, inner) = $get_inner(self);
            let statements = Vec::<Statement>::from_iter(statements.into_iter().map(Into::into));
            runtime.block_on(inner.execute_batch(statements))
        }

        /// See [`crate::Connection::execute_many`].
        pub fn execute_many(
            &mut self,
            sql: &str,
            parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
        ) -> Result<u64> {
            let result = run_many(self.get_connection()?, sql, parameter_sets, false)?;
            Ok(result.affected_row_count)
        }

        /// See [`crate::Connection::query_many`].
        pub fn query_many(
            &mut self,
            sql: &str,
            parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
        ) -> Result<QueryResult> {
            run_many(self.get_connection()?, sql, parameter_sets, true)
        }

        /// See [`crate::Connection::execute_script`].
        pub fn execute_script(&mut self, sql: &str) -> Result<()> {
            let (runtime, inner) = $get_inner(self);
            runtime.block_on(inner.execute_script(sql))
        }
    };
}

/// See [`crate::Connection`].
pub struct Connection {
    inner: crate::Connection,
    runtime: Arc<Runtime>,
}

impl Connection {
    fn get_inner(&mut self) -> (&Runtime, &mut crate::Connection) {
        (&self.runtime, &mut self.inner)
    }

    fn get_connection(&mut self) -> Result<(&Runtime, &mut crate::Connection)> {
        Ok(self.get_inner())
    }

    define_statement_methods!(Self::get_inner);

    /// See [`crate::Connection::describe`].
    pub fn describe(&mut self, sql: &str) -> Result<Description> {
        self.runtime.block_on(self.inner.describe(sql))
    }

    pub fn transaction(&mut self, mode: TransactionMode) -> Result<Transaction<'_>> {
        Ok(Transaction {
            inner: self.runtime.block_on(self.inner.transaction(mode))?,
            runtime: &self.runtime,
        })
    }

    /// See [`crate::Connection::commit`].
    pub fn commit(&mut self) -> Result<()> {
        self.runtime.block_on(self.inner.commit())
    }

    /// See [`crate::Connection::rollback`].
    pub fn rollback(&mut self) {
        self.runtime.block_on(self.inner.rollback());
    }

    pub fn is_in_transaction(&self) -> bool {
        self.inner.is_in_transaction()
    }

    /// See [`crate::Connection::has_lost_transaction`].
    pub fn has_lost_transaction(&self) -> bool {
        self.inner.has_lost_transaction()
    }

    /// See [`crate::Connection::is_usable`].
    pub fn is_usable(&self) -> bool {
        self.inner.is_usable()
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        block_on_in_drop(&self.runtime, self.inner.reset());
    }
}

/// See [`crate::Transaction`].
pub struct Transaction<'a> {
    inner: crate::Transaction<'a>,
    runtime: &'a Runtime,
}

impl<'a> Transaction<'a> {
    fn get_inner(&mut self) -> (&Runtime, &mut crate::Transaction<'a>) {
        (self.runtime, &mut self.inner)
    }

    fn get_connection(&mut self) -> Result<(&Runtime, &mut crate::Connection)> {
        Ok((self.runtime, self.inner.get_connection()?))
    }

    define_statement_methods!(Self::get_inner);

    /// See [`crate::Transaction::commit`].
    pub fn commit(mut self) -> Result<()> {
        self.runtime.block_on(self.inner.get_connection()?.commit())
    }

    /// See [`crate::Connection::rollback`].
    pub fn rollback(self) {}
}

impl Drop for Transaction<'_> {
    fn drop(&mut self) {
        block_on_in_drop(self.runtime, self.inner.connection.rollback());
    }
}
