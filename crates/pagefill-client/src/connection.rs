//! Turns an application's calls into requests.

use std::sync::Arc;

use pagefill_hrana::{SqlSource, Stmt, StreamRequest};

use crate::codec::{RequestResult, StepResult};
use crate::effects::{Control, Effects};
use crate::request::{chain_statements, create_step, negate_success};
use crate::routing::{Router, Servers};
use crate::stream::{Payload, Stream};
use crate::tls::Tls;
use crate::transport::Transport;
use crate::{
    Config, Description, Error, ErrorKind, Parameters, QueryResult, Result, Statement, Transaction,
    TransactionMode,
};

/// `execute_many` starts another request after this many bytes.
const CHUNK_BYTES: u64 = 2 << 20;
/// The length of a step's encoding without its parameters.
const STEP_BYTES: u64 = 80;
/// Each request that stores SQL removes it again, so one id serves all.
const STORED_SQL_ID: i32 = 1;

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

    /// Sends nothing, so a connection for each task or web request is cheap.
    pub fn connect(&self, config: &Config) -> Connection {
        Connection {
            stream: Stream::new(Router::new(self.servers.clone(), config.clone())),
        }
    }
}

/// How the statements of one request are sent.
#[derive(Clone, Copy, Default)]
struct BatchOptions<'a> {
    /// The text of all statements, which then refer to it by [`STORED_SQL_ID`].
    stored_sql: Option<&'a str>,
    /// Runs them in a transaction of their own.
    own_transaction: Option<TransactionMode>,
    uses_cursor: bool,
}

/// Behaves as one SQLite connection.
///
/// If a request of a transaction gets no results, or its future is dropped, every later statement
/// fails until [`Self::rollback`]. Dropping the connection rolls back.
pub struct Connection {
    stream: Stream,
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
            _ => return Ok(self.run_queries(vec![stmt], None).await?.remove(0)),
        }
        Ok(QueryResult::default())
    }

    /// Runs `statements` in one request, and stops at the first that fails. Outside a transaction
    /// they form one, so all or none of them are applied.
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
        let mode = match effects.may_write {
            true => TransactionMode::Immediate,
            false => TransactionMode::Deferred,
        };
        let own_transaction = (!self.is_in_transaction()).then_some(mode);
        match statements.is_empty() {
            true => Ok(Vec::new()),
            false => self.run_queries(statements, own_transaction).await,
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

    async fn run_many(
        &mut self,
        sql: &str,
        parameter_sets: impl IntoIterator<Item = impl Into<Parameters>>,
        returns_rows: bool,
    ) -> Result<QueryResult> {
        if Effects::predict(None, [sql]).has_transaction_control {
            return Err(Error::misuse(
                "execute_many cannot run BEGIN, COMMIT, ROLLBACK, SAVEPOINT or RELEASE",
            ));
        }
        let template = Stmt {
            source: SqlSource {
                sql: None,
                sql_id: Some(STORED_SQL_ID),
            },
            want_rows: Some(returns_rows),
            ..Stmt::default()
        };
        let options = BatchOptions {
            stored_sql: Some(sql),
            ..BatchOptions::default()
        };
        let is_autocommit = !self.is_in_transaction();
        let mut parameter_sets = parameter_sets.into_iter().map(Into::into).peekable();
        let (mut completed_count, mut total) = (0, StepResult::default());
        while parameter_sets.peek().is_some() {
            let (mut statements, mut byte_count) = (Vec::new(), 0);
            while let Some(parameters) = parameter_sets.next_if(|parameters: &Parameters| {
                // The server limits the SQL of a request with stored SQL counted for each use.
                byte_count += STEP_BYTES + sql.len() as u64 / 64 + parameters.estimate_bytes();
                statements.is_empty() || byte_count <= CHUNK_BYTES
            }) {
                statements.push(parameters.bind_to(template.clone()));
            }
            let results = self.run_batch(statements, options).await;
            let results =
                results.map_err(|error| error.after_statements(completed_count, is_autocommit))?;
            completed_count += results.len();
            for mut result in results {
                total.rows.append(&mut result.rows);
                total.affected_row_count += result.affected_row_count;
                (total.cols, total.last_insert_rowid) = (result.cols, result.last_insert_rowid);
            }
        }
        Ok(total.into())
    }

    /// Sends `sql` unchanged, and runs its statements until one fails. Discards their rows.
    pub async fn execute_script(&mut self, sql: &str) -> Result<()> {
        self.send_queued_begin().await?;
        let effects = Effects::predict(self.stream.get_facts(), [sql]);
        let request = StreamRequest::Sequence(sql.into());
        self.run_request(request, &effects).await.map(drop)
    }

    /// Compiles `sql` without running it.
    pub async fn describe(&mut self, sql: &str) -> Result<Description> {
        self.send_queued_begin().await?;
        let effects = Effects::predict(self.stream.get_facts(), []);
        let result = (self.run_request(StreamRequest::Describe(sql.into()), &effects)).await?;
        Ok(Description {
            columns: result.cols,
            parameter_names: result.params.into_iter().map(|param| param.name).collect(),
            is_read_only: result.is_readonly,
        })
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
            let result = self.run_batch(statements, BatchOptions::default()).await;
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

    /// Returns whether the open transaction can only be rolled back.
    pub fn has_lost_transaction(&self) -> bool {
        self.stream.get_abort_error().is_some()
    }

    /// Returns false once statements fail with [`ErrorKind::StateLost`].
    pub fn is_usable(&self) -> bool {
        self.stream.is_usable()
    }

    /// Returns the URL that the next request tries first. Each connection starts with a random
    /// one, and avoids servers that have recently failed.
    pub fn get_preferred_url(&self) -> &str {
        &self.stream.get_router().order_endpoints()[0].url
    }

    /// Returns a connection of `client` with the same settings, for the child of a `fork`. The
    /// child must neither use nor drop the parent's client and connections.
    pub fn duplicate(&self, client: &Client) -> Self {
        let config = self.stream.get_router().config.clone();
        Self {
            stream: (self.stream).duplicate(Router::new(client.servers.clone(), config)),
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

    async fn send_queued_begin(&mut self) -> Result<()> {
        if self.stream.get_queued_begin().is_some() {
            self.run_batch(Vec::new(), BatchOptions::default()).await?;
        }
        Ok(())
    }

    /// Runs `statements` in a pipeline. If their rows exceed its limit and nothing was applied,
    /// runs them again in a cursor.
    async fn run_queries(
        &mut self,
        statements: Vec<Stmt>,
        own_transaction: Option<TransactionMode>,
    ) -> Result<Vec<QueryResult>> {
        let was_in_transaction = self.is_in_transaction();
        let mut options = BatchOptions {
            own_transaction,
            ..BatchOptions::default()
        };
        let results = match self.run_batch(statements.clone(), options).await {
            Err(error)
                if error.code() == "RESPONSE_TOO_LARGE"
                    && !(was_in_transaction
                        && Effects::predict(None, list_texts(&statements)).may_write) =>
            {
                options.uses_cursor = true;
                self.run_batch(statements, options).await
            }
            results => results,
        };
        Ok(results?.into_iter().map(QueryResult::from).collect())
    }

    /// Runs `statements` after the queued BEGIN, and returns the result of each.
    async fn run_batch(
        &mut self,
        statements: Vec<Stmt>,
        options: BatchOptions<'_>,
    ) -> Result<Vec<StepResult>> {
        let (was_in_transaction, queued_mode) =
            (self.is_in_transaction(), self.stream.get_queued_begin());
        let begin = (queued_mode.or(options.own_transaction)).map(TransactionMode::get_sql);
        let commit = options.own_transaction.map(|_| "COMMIT");
        let texts = (begin.into_iter().chain(options.stored_sql))
            .chain(list_texts(&statements))
            .chain(commit);
        let effects = Effects::predict(self.stream.get_facts(), texts);
        let first_index = usize::from(begin.is_some());
        let statement_range = first_index..first_index + statements.len();
        let [begin, commit] = [begin, commit].map(|sql| sql.map(|sql| Stmt::new(sql, Vec::new())));
        let mut batch = chain_statements(begin.into_iter().chain(statements).chain(commit));
        let step_count = batch.steps.len();
        // A transaction that the server has rolled back refuses even the query.
        let failure_sql = match options.own_transaction {
            Some(_) => Some("ROLLBACK"),
            None => was_in_transaction.then_some("SELECT 1"),
        };
        let failure_condition = || Some(negate_success(step_count - 1));
        (batch.steps).extend(failure_sql.map(|sql| create_step(failure_condition(), sql)));
        let payload = match options.stored_sql {
            _ if options.uses_cursor => Payload::Cursor(batch),
            None => Payload::Pipeline(vec![StreamRequest::Batch { batch }]),
            Some(sql) => {
                let (sql_id, sql) = (STORED_SQL_ID, sql.to_owned());
                Payload::Pipeline(vec![
                    StreamRequest::StoreSql {
                        sql_id,
                        sql: sql.into(),
                    },
                    StreamRequest::Batch { batch },
                    StreamRequest::CloseSql { sql_id },
                ])
            }
        };
        let mut results = self.stream.send_payload(payload, &effects).await?;
        let result = results.swap_remove(usize::from(options.stored_sql.is_some()));
        let (failed_step, error, is_aborted) = match result {
            Ok(mut result) => {
                let is_aborted = was_in_transaction && result.get_step_error(step_count).is_some();
                let Some(index) = (0..step_count).find(|&i| result.get_step_result(i).is_none())
                else {
                    let step_results = result.step_results.drain(statement_range);
                    return Ok(step_results.flatten().collect());
                };
                let error = result.get_step_error(index).cloned().map(Error::from);
                let report_skip = || Error::new("OUTCOME_UNKNOWN", "a statement has no result");
                (index, error.unwrap_or_else(report_skip), is_aborted)
            }
            Err(error) => (0, error.into(), false),
        };
        // The application has already seen a deferred BEGIN succeed, but not an immediate one.
        let is_expected = match (queued_mode, failed_step) {
            (Some(mode), 0) => mode == TransactionMode::Deferred,
            _ => was_in_transaction,
        };
        self.record_error(&error, is_expected, is_aborted);
        if options.own_transaction.is_some() {
            self.rollback().await;
        }
        Err(match statement_range.contains(&failed_step) {
            true => error.after_statements(failed_step - first_index, false),
            false => error,
        })
    }

    /// Runs a script or a `describe`.
    async fn run_request(
        &mut self,
        request: StreamRequest,
        effects: &Effects,
    ) -> Result<RequestResult> {
        let expects_transaction = self.is_in_transaction() && !effects.may_end_transaction;
        let payload = Payload::Pipeline(vec![request]);
        let result = self.stream.send_payload(payload, effects).await?.remove(0);
        result.map_err(|error| {
            let error = Error::from(error);
            self.record_error(&error, expects_transaction, false);
            match effects.may_commit {
                true => error.after_possible_commit(),
                false => error,
            }
        })
    }

    /// Aborts the transaction if a statement's `error` has ended it, unless the SQL has asked for
    /// that, as INSERT OR ROLLBACK does.
    fn record_error(&mut self, error: &Error, expects_transaction: bool, is_aborted: bool) {
        let is_lost = match self.is_in_transaction() {
            true => is_aborted || error.kind() == ErrorKind::TransactionAborted,
            false => expects_transaction && error.kind() != ErrorKind::Constraint,
        };
        if is_lost {
            self.stream.record_abort(error);
        }
    }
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

fn list_texts(statements: &[Stmt]) -> impl Iterator<Item = &str> {
    (statements.iter()).filter_map(|stmt| stmt.source.sql.as_deref())
}
