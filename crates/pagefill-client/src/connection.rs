//! The interface of clients and connections.

mod execution;

use std::sync::Arc;

use pagefill_hrana::lexer::{
    StatementKind, classify_statement, creates_temporary_object, split_statements,
};
use pagefill_hrana::{Stmt, StreamRequest};

pub(crate) use self::execution::collect_chunk;
use self::execution::{Atomicity, list_texts};
use crate::effects::{Control, Effects};
use crate::relay::fetch_dump;
use crate::routing::{Heartbeats, Router, Servers};
use crate::stream::Stream;
use crate::tls::Tls;
use crate::transport::Transport;
use crate::{
    Config, Description, Error, Parameters, QueryResult, Result, Statement, Transaction,
    TransactionMode,
};

/// The sockets that connections share, to any tenants and servers. Cloning it is cheap.
///
/// Use it within one tokio runtime, to which its sockets belong.
#[derive(Clone, Default)]
pub struct Client {
    servers: Arc<Servers>,
}

impl Client {
    /// Returns a client that trusts the system's root certificates.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a client that trusts only the certificates in `pem`.
    pub fn with_root_certificates(pem: &[u8]) -> Result<Self> {
        let transport = Transport::new(Tls::with_root_certificates(pem)?);
        Ok(Self {
            servers: Servers::new(transport).into(),
        })
    }

    pub(crate) fn create_router(&self, config: &Config) -> Router {
        Router::new(self.servers.clone(), config.clone())
    }

    /// Sends nothing, so a connection for each task or web request is cheap.
    pub fn connect(&self, config: &Config) -> Connection {
        Connection {
            stream: Stream::new(self.create_router(config)),
            last_insert_rowid: None,
        }
    }
}

/// Behaves as one SQLite connection.
///
/// A transaction that loses its server continues on another if its statements have the same results
/// there. If one of its requests fails all the same, or its future is dropped, every later statement
/// fails until [`Self::rollback`], except that `ROLLBACK TO` succeeds without effect. Dropping the connection rolls back.
pub struct Connection {
    stream: Stream,
    /// From the last result, for the statements that need no request.
    last_insert_rowid: Option<i64>,
}

impl Connection {
    /// Runs one statement and returns all of its rows.
    pub async fn execute(
        &mut self,
        sql: &str,
        parameters: impl Into<Parameters>,
    ) -> Result<QueryResult> {
        let Statement(stmt) = Statement::new(sql, parameters);
        let has_parameters = !stmt.args.is_empty() || !stmt.named_args.is_empty();
        match (Control::parse(sql), self.is_in_transaction()) {
            (Some(Control::DeferredBegin), false) if !has_parameters => {
                self.stream.queue_begin(TransactionMode::Deferred)
            }
            (Some(Control::Commit), true) if !has_parameters => self.commit().await?,
            (Some(Control::Rollback), true) if !has_parameters => self.rollback().await,
            _ => match self.run_queries(vec![stmt], Atomicity::None).await {
                // A framework discards a connection whose rollback fails, and continues on another.
                Err(_) if self.has_lost_transaction() && is_savepoint_rollback(sql) => {}
                results => return Ok(results?.remove(0)),
            },
        }
        Ok(QueryResult {
            last_insert_rowid: self.last_insert_rowid,
            ..QueryResult::default()
        })
    }

    /// Runs the query `guard`, and in the same request `statement` unless `guard` fails. No
    /// other connection's commit comes between them. `statement` must not be a `VACUUM`, a pragma or
    /// transaction control.
    pub async fn execute_with_guard(
        &mut self,
        guard: Statement,
        statement: Statement,
    ) -> Result<QueryResult> {
        let sql = statement.0.source.sql.as_deref().unwrap_or_default();
        let atomicity = match self.is_in_transaction() || self.takes_write_lock(sql) {
            true => Atomicity::None,
            false => Atomicity::Snapshot,
        };
        let statements = vec![guard.0, statement.0];
        Ok(self.run_queries(statements, atomicity).await?.remove(1))
    }

    /// Returns whether a request with `statement` is certain to hold the tenant's write lock from its
    /// start to its end, so that a guard needs no transaction. It does need one to keep a pending deferral.
    pub fn takes_write_lock(&self, statement: &str) -> bool {
        !self.has_pending_deferral()
            && match classify_statement(statement) {
                StatementKind::RowWrite => !self.has_created_temporary_object(),
                kind => kind.is_write() && !creates_temporary_object(statement),
            }
    }

    /// Returns whether a statement may have created one, even if it is gone again.
    pub fn has_created_temporary_object(&self) -> bool {
        self.stream.has_created_temporary_object()
    }

    /// Returns whether `defer_foreign_keys` is on for the next transaction.
    pub fn has_pending_deferral(&self) -> bool {
        self.get_setting("defer_foreign_keys") == Some(1)
    }

    /// Runs `statements` in one request, and stops at the first that fails. All or none of them are
    /// applied: they form a transaction, or inside one a savepoint.
    pub async fn execute_batch(
        &mut self,
        statements: impl IntoIterator<Item = impl Into<Statement>>,
    ) -> Result<Vec<QueryResult>> {
        let statements: Vec<_> = (statements.into_iter().map(|item| item.into().0)).collect();
        let effects = Effects::predict(None, list_texts(&statements));
        if effects.has_transaction_control {
            return Err(Error::misuse(
                "a batch must not contain BEGIN, COMMIT, ROLLBACK, SAVEPOINT or RELEASE; use a script",
            ));
        }
        let atomicity = match (self.is_in_transaction(), effects.may_write) {
            (false, true) => Atomicity::Transaction(TransactionMode::Immediate),
            (false, false) => Atomicity::Transaction(TransactionMode::Deferred),
            (true, true) => Atomicity::Savepoint,
            (true, false) => Atomicity::None,
        };
        match statements.is_empty() {
            true => Ok(Vec::new()),
            false => self.run_queries(statements, atomicity).await,
        }
    }

    /// Runs `sql` once for each parameter set, with thousands in each request, and returns the
    /// number of changed rows. Stops at the first failure. Outside a transaction each run commits
    /// by itself.
    pub async fn execute_many(
        &mut self,
        sql: &str,
        parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
    ) -> Result<u64> {
        let result = self.run_many(sql, parameter_sets, false).await?;
        Ok(result.affected_row_count)
    }

    /// Like [`Self::execute_many`], but also returns the rows of all runs, in order.
    pub async fn query_many(
        &mut self,
        sql: &str,
        parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
    ) -> Result<QueryResult> {
        self.run_many(sql, parameter_sets, true).await
    }

    /// Sends `sql` unchanged, and runs its statements until one fails. Discards their rows.
    pub async fn execute_script(&mut self, mut sql: &str) -> Result<()> {
        // The rollbacks of a lost transaction need no server.
        while self.has_lost_transaction()
            && let Some(statement) = split_statements(sql).next()
        {
            self.execute(statement, ()).await?;
            sql = &sql[statement.as_ptr().addr() - sql.as_ptr().addr() + statement.len()..];
        }
        if split_statements(sql).next().is_none() {
            return Ok(());
        }
        self.send_queued_begin().await?;
        let facts = self.stream.get_facts();
        let request = StreamRequest::Sequence(sql.into());
        match self
            .run_request(request, &Effects::predict(facts, [sql]))
            .await
        {
            Ok(Ok(_)) => Ok(()),
            _ if self.has_lost_transaction() && is_savepoint_rollback(sql) => Ok(()),
            Ok(Err(error)) => {
                // The last statement has failed, or has not run.
                let mut statements = Vec::from_iter(split_statements(sql));
                statements.pop();
                Err(match Effects::predict(facts, statements).may_commit {
                    true => error.after_possible_commit(),
                    false => error,
                })
            }
            Err(error) => Err(error),
        }
    }

    /// Compiles `sql` without running it.
    pub async fn describe(&mut self, sql: &str) -> Result<Description> {
        self.send_queued_begin().await?;
        let mut effects = Effects::predict(self.stream.get_facts(), []);
        effects.needs_transaction = true;
        let result = (self.run_request(StreamRequest::Describe(sql.into()), &effects)).await??;
        Ok(Description {
            columns: result.cols,
            parameter_names: result.params.into_iter().map(|param| param.name).collect(),
            is_read_only: result.is_readonly,
        })
    }

    /// Returns the tenant's committed state as SQL text.
    pub async fn fetch_dump(&self) -> Result<String> {
        let content = fetch_dump(&mut self.stream.get_router().clone()).await?;
        String::from_utf8(content.into())
            .map_err(|error| Error::new("HTTP_ERROR", format!("invalid dump: {error}")))
    }

    pub async fn transaction(&mut self, mode: TransactionMode) -> Result<Transaction<'_>> {
        if self.is_in_transaction() {
            return Err(Error::misuse("the connection is already in a transaction"));
        }
        self.execute(mode.get_sql(), ()).await?;
        Ok(Transaction { connection: self })
    }

    /// Unless a transaction is open, starts one whose BEGIN is sent with the next statement.
    pub fn queue_begin(&mut self, mode: TransactionMode) {
        self.stream.queue_begin(mode);
    }

    /// Commits the open transaction, if there is one. After an error it stays open, as in SQLite.
    pub async fn commit(&mut self) -> Result<()> {
        if let Some(error) = self.stream.get_abort_error() {
            return Err(error.clone());
        }
        if let Some(facts) = self.stream.get_facts() {
            let statements = vec![Stmt::new("COMMIT", Vec::new())];
            let result = self.run_queries(statements, Atomicity::None).await;
            // Reads are final when they return, so without a write the stream's loss is no failure.
            if facts.may_have_written {
                return result.map(drop);
            }
        }
        self.rollback().await;
        Ok(())
    }

    /// Ends the open transaction, if there is one. This cannot fail: if no server can be told, the
    /// connection continues on a new stream, and the old one expires without a commit.
    pub async fn rollback(&mut self) {
        self.stream.roll_back().await;
    }

    pub(crate) fn roll_back_in_background(&mut self) {
        if self.is_in_transaction() {
            self.stream.roll_back_in_background();
        }
    }

    pub fn is_in_transaction(&self) -> bool {
        self.stream.is_in_transaction()
    }

    /// Keeps an open transaction from counting as idle until the result is dropped, or the next request.
    /// For a driver that converts a large result. The runtime must keep running meanwhile.
    pub fn start_receipt_heartbeats(&self) -> Option<Heartbeats> {
        self.stream.start_receipt_heartbeats()
    }

    /// Returns `last_insert_rowid()` as of the last result, a script's included.
    pub fn get_last_insert_rowid(&self) -> Option<i64> {
        self.last_insert_rowid
    }

    /// Returns the value of the pragma with the lowercase `name`, if a statement has set it.
    pub fn get_setting(&self, name: &str) -> Option<i64> {
        self.stream.get_setting(name)
    }

    /// Returns whether the open transaction can only be rolled back.
    pub fn has_lost_transaction(&self) -> bool {
        self.stream.get_abort_error().is_some()
    }

    /// Returns false once statements fail with [`crate::ErrorKind::StateLost`].
    pub fn is_usable(&self) -> bool {
        self.stream.is_usable()
    }

    /// Returns the URL that the next request tries first: that of the tenant's owner, once a
    /// response has named it. Servers that have recently failed come last.
    pub fn get_preferred_url(&self) -> String {
        self.stream.get_router().get_preferred_url()
    }

    /// Returns a connection of `client` with the same settings, for the child of a `fork`. The
    /// child must neither use nor drop the parent's client and connections.
    pub fn duplicate(&self, client: &Client) -> Self {
        let router = client.create_router(&self.stream.get_router().config);
        Self {
            stream: (self.stream).duplicate(router),
            last_insert_rowid: self.last_insert_rowid,
        }
    }

    /// Rolls back, and waits until the server has released the connection's state.
    pub async fn close(mut self) {
        self.reset().await;
    }

    pub(crate) async fn reset(&mut self) {
        if let Some(stream) = self.take_unclosed_stream() {
            stream.close().await;
        }
    }

    fn take_unclosed_stream(&mut self) -> Option<Stream> {
        self.stream.needs_close().then(|| {
            let new_stream = Stream::new(self.stream.get_router().clone());
            std::mem::replace(&mut self.stream, new_stream)
        })
    }
}

fn is_savepoint_rollback(sql: &str) -> bool {
    classify_statement(sql) == StatementKind::RollbackTo && split_statements(sql).count() == 1
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(stream) = self.take_unclosed_stream()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(stream.close());
        }
    }
}
