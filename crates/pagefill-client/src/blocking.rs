//! The driver for programs without an async runtime. Each call runs on the calling thread.
//!
//! Calling or dropping these types inside an async runtime panics.

use std::sync::Arc;

use tokio::runtime::{Builder, Runtime};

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
            runtime.block_on(inner.execute(sql, parameters))
        }

        /// See [`crate::Connection::execute_batch`].
        pub fn execute_batch(
            &mut self,
            statements: impl IntoIterator<Item = impl Into<Statement>>,
        ) -> Result<Vec<QueryResult>> {
            let (runtime, inner) = $get_inner(self);
            runtime.block_on(inner.execute_batch(statements))
        }

        /// See [`crate::Connection::execute_many`].
        pub fn execute_many(
            &mut self,
            sql: &str,
            parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
        ) -> Result<u64> {
            let (runtime, inner) = $get_inner(self);
            runtime.block_on(inner.execute_many(sql, parameter_sets))
        }

        /// See [`crate::Connection::query_many`].
        pub fn query_many(
            &mut self,
            sql: &str,
            parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
        ) -> Result<QueryResult> {
            let (runtime, inner) = $get_inner(self);
            runtime.block_on(inner.query_many(sql, parameter_sets))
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
        self.runtime.block_on(self.inner.reset());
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
        self.runtime.block_on(self.inner.connection.rollback());
    }
}
