//! The kinds of transaction that the workload sends, and what each one records.

mod driver;

use std::{
    ops::Range,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use pagefill_client::Connection;
use pagefill_testkit::{HranaClient, HranaError, HranaStream, Statement, StatementResult, Value};

use crate::{
    attribution::{
        CLOSED_STREAM_MESSAGE, FailedRequest, ROLLBACK_MESSAGE, RequestProperties, Route,
    },
    history::{Operation, Outcome, Read, Register, Write},
    schema::{self, AccessPath},
    workload::{LONG_REQUEST_TIMEOUT, MAX_THINK_TIME_MS, Recorder, SHORT_REQUEST_TIMEOUT},
};

const HOT_KEY_COUNT: i64 = 8;
const WRITE_COUNT_DESPITE_ERRORS: usize = 3;
/// Changes over 4 MiB, so that the commit is uploaded as a layer.
const WRITE_PADDING: &str = "REPLACE INTO padding VALUES (1, randomblob(4500000))";
/// Violates a constraint, which rolls back the whole transaction.
const INSERT_OR_ROLLBACK: &str = "INSERT OR ROLLBACK INTO event(write_id, key) VALUES (0, -1)";
/// Returns 2.5 MB, which a server transfers from the owner in several chunks.
const SELECT_PADDING: &str =
    "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 25)
    SELECT hex(zeroblob(50000)) FROM series";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RequestKind {
    AutocommitRead,
    AutocommitWrite,
    Batch,
    /// A batch whose last statement violates a constraint.
    FailingBatch,
    InteractiveRead,
    InteractiveWrite,
    InteractiveRollback,
    InteractiveDespiteErrors,
    PipelineDespiteErrors,
    CursorWrite,
    /// A batch that also changes more pages than a log record holds.
    LargeBatch,
    /// Nested savepoints with no `BEGIN`, of which the inner one is rolled back.
    Savepoints,
    /// A transaction whose stream is closed with no `COMMIT`.
    Abandoned,
    /// A write and a `ROLLBACK` on a WebSocket, after a `BEGIN` that the server has refused.
    RefusedBegin,
}

impl RequestKind {
    /// Returns whether the transaction keeps a stream open between requests.
    fn has_stream_state(self, route: Route) -> bool {
        match self {
            Self::AutocommitRead
            | Self::AutocommitWrite
            | Self::Batch
            | Self::LargeBatch
            | Self::CursorWrite => false,
            // The driver runs it as an interactive transaction.
            Self::FailingBatch => route == Route::FailoverClient,
            _ => true,
        }
    }

    /// Returns whether to use a WebSocket, as a third of the transactions on a stream do.
    fn choose_websocket(self, rng: &mut Rng) -> bool {
        match self {
            Self::RefusedBegin => true,
            Self::AutocommitRead
            | Self::AutocommitWrite
            | Self::Batch
            | Self::FailingBatch
            | Self::LargeBatch
            | Self::CursorWrite => false,
            _ => rng.usize(..3) == 0,
        }
    }
}

/// The statements of one transaction and the answers received so far.
struct Transaction<'a> {
    recorder: &'a Recorder,
    rng: &'a mut Rng,
    reads: Vec<Read>,
    writes: Vec<Write>,
    /// Writes that do not share the outcome of the transaction, because their statement failed.
    separate_writes: Vec<(Write, Outcome)>,
    /// The errors after which the transaction went on, in order.
    ignored_errors: Vec<String>,
    has_immediate_begin: bool,
    is_commit_sent: bool,
    uses_websocket: bool,
}

/// The way by which a transaction reaches the cluster.
pub enum Entry<'a> {
    /// A client of the server with this index.
    Server(&'a HranaClient, usize),
    Proxy(&'a HranaClient),
    Driver(Box<Connection>),
}

/// Runs one transaction through `entry`, records it and returns its outcome.
pub async fn run_transaction(
    recorder: &Recorder,
    mut entry: Entry<'_>,
    kind: RequestKind,
    rng: &mut Rng,
) -> Outcome {
    let uses_websocket = !matches!(entry, Entry::Driver(_)) && kind.choose_websocket(rng);
    let transport = if uses_websocket { "WebSocket" } else { "HTTP" };
    let mut transaction = Transaction {
        recorder,
        rng,
        reads: Vec::new(),
        writes: Vec::new(),
        separate_writes: Vec::new(),
        ignored_errors: Vec::new(),
        has_immediate_begin: false,
        is_commit_sent: false,
        uses_websocket,
    };
    let invoked_at = recorder.read_clock();
    let (result, entry_name) = match &mut entry {
        Entry::Server(client, index) => (
            transaction.execute_request(client, kind).await,
            &*recorder.endpoints.urls[*index],
        ),
        Entry::Proxy(client) => (transaction.execute_request(client, kind).await, "the proxy"),
        Entry::Driver(connection) => (
            transaction.execute_in_driver(connection, kind).await,
            "the driver",
        ),
    };
    let outcome = match result {
        Ok(sequences) => Outcome::Acknowledged { sequences },
        Err(error) => match error.downcast_ref() {
            Some(error) => Outcome::from_error(error, transaction.is_commit_sent),
            None => Outcome::Refused {
                error: format!("{error:#}"),
            },
        },
    };
    let route = match entry {
        Entry::Server(_, index) => Route::Server(index),
        Entry::Proxy(_) | Entry::Driver(_) => Route::FailoverClient,
    };
    transaction.record_errors(kind, route, invoked_at, &outcome);
    let record_operation = |reads, writes, outcome| {
        recorder.record_operation(Operation {
            is_backup_read: false,
            description: format!("{kind:?} over {transport} at {entry_name}"),
            invoked_at,
            completed_at: recorder.read_clock(),
            reads,
            writes,
            outcome,
        });
    };
    record_operation(transaction.reads, transaction.writes, outcome.clone());
    for (write, outcome) in transaction.separate_writes {
        record_operation(Vec::new(), vec![write], outcome);
    }
    outcome
}

/// Decodes the rows of [`AccessPath::build_select`]. Malformed rows are left out, which the checker reports.
pub fn decode_read(
    access_path: AccessPath,
    range: Range<i64>,
    completed_at: Duration,
    rows: &[Vec<Value>],
) -> Read {
    let get_state_column = |index: usize| rows.first()?.get(index)?.as_integer();
    let registers = rows.iter().filter_map(|row| match &row[..] {
        [
            _,
            _,
            Value::Integer(key),
            Value::Integer(value),
            Value::Text(payload),
        ] => Some(Register {
            key: *key,
            value: *value,
            payload_hash: schema::hash_payload(payload),
        }),
        _ => None,
    });
    Read {
        access_path,
        range,
        completed_at,
        newest_event: get_state_column(0)
            .map(|count| count as usize)
            .zip(get_state_column(1)),
        registers: registers.collect(),
    }
}

fn decode_sequence(rows: &[Vec<Value>]) -> Result<usize> {
    let sequence = rows.first().and_then(|row| row.first()?.as_integer());
    Ok(sequence.with_context(|| format!("malformed insert result {rows:?}"))? as usize)
}

fn build_invalid_write() -> Statement {
    Statement::new(schema::INSERT_EVENT, [0.into(), (-1).into()])
}

/// Fails if the server has closed `stream`, or if `last_error` leaves the state of its transaction unknown.
fn check_stream(stream: &HranaStream, last_error: Option<anyhow::Error>) -> Result<()> {
    let is_unknown = |error: &anyhow::Error| {
        error
            .downcast_ref()
            .is_some_and(HranaError::is_outcome_unknown)
    };
    last_error.filter(is_unknown).map_or(Ok(()), Err)?;
    ensure!(stream.is_open(), CLOSED_STREAM_MESSAGE);
    Ok(())
}

impl Transaction<'_> {
    /// Records the ignored errors and that of `outcome` for their attribution.
    fn record_errors(
        &self,
        kind: RequestKind,
        route: Route,
        invoked_at: Duration,
        outcome: &Outcome,
    ) {
        use RequestKind::*;
        let ignored_errors = self.ignored_errors.iter().map(String::as_str);
        for (index, error) in ignored_errors.chain(outcome.get_error()).enumerate() {
            let properties = RequestProperties {
                has_stream_state: kind.has_stream_state(route),
                is_cursor: kind == CursorWrite,
                is_action: false,
                may_commit: self.is_commit_sent,
                may_conflict: !self.has_immediate_begin
                    && !self.reads.is_empty()
                    && !matches!(kind, InteractiveRead),
                has_invalid_statement: matches!(
                    kind,
                    FailingBatch | InteractiveDespiteErrors | PipelineDespiteErrors
                ),
                has_earlier_error: index > 0,
            };
            let started_at = self.recorder.started_at + invoked_at;
            self.recorder.record_failed_request(FailedRequest {
                tenant: Some(self.recorder.tenant.clone()),
                route,
                properties,
                period: started_at..Instant::now(),
                error: error.to_owned(),
            });
        }
    }

    /// Runs the transaction and returns the sequence of each write.
    async fn execute_request(
        &mut self,
        client: &HranaClient,
        kind: RequestKind,
    ) -> Result<Vec<usize>> {
        let tenant = &self.recorder.tenant;
        let mut stream = if self.uses_websocket {
            let timeout = [SHORT_REQUEST_TIMEOUT, LONG_REQUEST_TIMEOUT][self.rng.usize(..2)];
            Box::pin(client.open_websocket(tenant, timeout)).await?
        } else {
            client.open_stream(tenant)
        };
        let result = match kind {
            RequestKind::AutocommitRead => {
                self.execute_read(async |select| client.execute(tenant, select).await)
                    .await?;
                Ok(Vec::new())
            }
            RequestKind::AutocommitWrite => {
                self.is_commit_sent = true;
                let result = client.execute(tenant, self.build_write()).await?;
                Ok(vec![decode_sequence(&result.rows)?])
            }
            RequestKind::Batch | RequestKind::FailingBatch | RequestKind::LargeBatch => {
                let mut statements: Vec<_> = (0..self.rng.usize(2..12))
                    .map(|_| self.build_write())
                    .collect();
                self.is_commit_sent = kind != RequestKind::FailingBatch;
                statements.extend((kind == RequestKind::LargeBatch).then(|| WRITE_PADDING.into()));
                statements.extend((!self.is_commit_sent).then(build_invalid_write));
                let results = client.execute_transaction(tenant, &statements).await?;
                results
                    .iter()
                    .take(self.writes.len())
                    .map(|result| decode_sequence(&result.rows))
                    .collect()
            }
            RequestKind::InteractiveRead
            | RequestKind::InteractiveWrite
            | RequestKind::InteractiveRollback
            | RequestKind::Abandoned => self.execute_interactive(&mut stream, kind).await,
            RequestKind::InteractiveDespiteErrors => {
                self.execute_interactive_despite_errors(&mut stream).await
            }
            RequestKind::PipelineDespiteErrors => {
                self.execute_pipeline_despite_errors(&mut stream).await
            }
            RequestKind::Savepoints => self.execute_savepoints(&mut stream).await,
            RequestKind::RefusedBegin => self.execute_after_refused_begin(&mut stream).await,
            RequestKind::CursorWrite => self.execute_cursor_write(&mut stream).await,
        };
        if stream.is_open() {
            tokio::spawn(stream.close());
        }
        result
    }

    async fn execute_interactive(
        &mut self,
        stream: &mut HranaStream,
        kind: RequestKind,
    ) -> Result<Vec<usize>> {
        let is_read_only = kind == RequestKind::InteractiveRead;
        stream
            .execute(if is_read_only {
                "BEGIN"
            } else {
                self.choose_begin()
            })
            .await?;
        self.execute_read(async |select| stream.execute(select).await)
            .await?;
        let mut sequences = Vec::new();
        for _ in 0..2 {
            if is_read_only {
                tokio::time::sleep(Duration::from_millis(self.rng.u64(..MAX_THINK_TIME_MS))).await;
                self.execute_read(async |select| stream.execute(select).await)
                    .await?;
            } else {
                sequences.push(decode_sequence(
                    &stream.execute(self.build_write()).await?.rows,
                )?);
            }
        }
        ensure!(kind != RequestKind::Abandoned, ROLLBACK_MESSAGE);
        self.end_transaction(stream, kind != RequestKind::InteractiveRollback)
            .await?;
        Ok(sequences)
    }

    async fn execute_after_refused_begin(
        &mut self,
        stream: &mut HranaStream,
    ) -> Result<Vec<usize>> {
        // A client sends this `BEGIN` if its `store_sql` has failed.
        let begin = serde_json::json!({"type": "execute", "stmt": {"sql_id": 1}});
        _ = stream.send_requests(vec![begin]).await;
        stream
            .execute_each(&[self.build_write(), "ROLLBACK".into()])
            .await?;
        bail!(ROLLBACK_MESSAGE)
    }

    async fn execute_savepoints(&mut self, stream: &mut HranaStream) -> Result<Vec<usize>> {
        stream.execute("SAVEPOINT outermost").await?;
        let mut sequences = vec![decode_sequence(
            &stream.execute(self.build_write()).await?.rows,
        )?];
        stream.execute("SAVEPOINT nested").await?;
        let statement = self.build_write();
        let write = self.writes.pop().context("the write was not recorded")?;
        let error = ROLLBACK_MESSAGE.into();
        self.separate_writes
            .push((write, Outcome::Refused { error }));
        stream.execute(statement).await?;
        stream.execute("ROLLBACK TO nested").await?;
        sequences.push(decode_sequence(
            &stream.execute(self.build_write()).await?.rows,
        )?);
        self.commit_transaction(stream, "RELEASE outermost").await?;
        Ok(sequences)
    }

    /// Goes on after any error that says that the statement was not applied, as a client does that
    /// sends its statements without awaiting each.
    async fn execute_interactive_despite_errors(
        &mut self,
        stream: &mut HranaStream,
    ) -> Result<Vec<usize>> {
        stream.execute(self.choose_begin()).await?;
        let read_result = self
            .execute_read(async |select| stream.execute(select).await)
            .await;
        let (mut sequences, mut last_error) = (Vec::new(), read_result.err());
        (self.ignored_errors).extend(last_error.iter().map(|error| format!("{error:#}")));
        for _ in 0..WRITE_COUNT_DESPITE_ERRORS {
            check_stream(stream, last_error.take())?;
            if self.rng.usize(..8) == 0 {
                let statement = match self.rng.bool() {
                    true => build_invalid_write(),
                    false => INSERT_OR_ROLLBACK.into(),
                };
                let error = stream.execute(statement).await.err();
                self.ignored_errors
                    .extend(error.iter().map(ToString::to_string));
                check_stream(stream, error.map(Into::into))?;
            }
            match stream.execute(self.build_write()).await {
                Ok(result) => sequences.push(decode_sequence(&result.rows)?),
                Err(error) => {
                    let write = self.writes.pop().context("the write was not recorded")?;
                    self.separate_writes
                        .push((write, Outcome::from_error(&error, false)));
                    self.ignored_errors.push(error.to_string());
                    last_error = Some(error.into());
                }
            }
        }
        check_stream(stream, last_error)?;
        let commits = self.rng.bool();
        self.end_transaction(stream, commits).await?;
        Ok(sequences)
    }

    /// Sends a whole transaction in one request, with no conditions between its statements.
    async fn execute_pipeline_despite_errors(
        &mut self,
        stream: &mut HranaStream,
    ) -> Result<Vec<usize>> {
        // A deferred `BEGIN` takes no lock and reads no page, so it cannot leave the rest in autocommit mode.
        let mut statements = vec!["BEGIN".into()];
        statements.extend((0..WRITE_COUNT_DESPITE_ERRORS).map(|_| self.build_write()));
        statements.extend(self.rng.bool().then(build_invalid_write));
        self.is_commit_sent = self.rng.bool();
        statements.push(
            if self.is_commit_sent {
                "COMMIT"
            } else {
                "ROLLBACK"
            }
            .into(),
        );
        let writes = std::mem::take(&mut self.writes);
        let mut results = stream
            .execute_each(&statements)
            .await
            .inspect_err(|error| {
                // Any of the statements may have failed, so each write has an outcome of its own.
                let outcome = Outcome::from_error(error, self.is_commit_sent);
                self.separate_writes
                    .extend(writes.iter().map(|&write| (write, outcome.clone())));
            })?;
        let end_result = results.pop().context("the pipeline has no result")?;
        let errors = results.iter().filter_map(|result| result.as_ref().err());
        self.ignored_errors.extend(errors.map(ToString::to_string));
        let mut sequences = Vec::new();
        for (write, result) in writes.into_iter().zip(&results[1..]) {
            match result {
                Ok(result) => {
                    self.writes.push(write);
                    sequences.push(decode_sequence(&result.rows)?);
                }
                Err(error) => self
                    .separate_writes
                    .push((write, Outcome::from_error(error, self.is_commit_sent))),
            }
        }
        end_result?;
        ensure!(self.is_commit_sent, ROLLBACK_MESSAGE);
        Ok(sequences)
    }

    /// Writes in autocommit mode. Half of the cursors then return more than a server buffers in memory.
    async fn execute_cursor_write(&mut self, stream: &mut HranaStream) -> Result<Vec<usize>> {
        let mut statements = vec![self.build_write()];
        statements.extend(self.rng.bool().then(|| SELECT_PADDING.into()));
        self.is_commit_sent = true;
        let rows = stream.execute_cursor(&statements).await?.remove(0)?;
        Ok(vec![decode_sequence(&rows)?])
    }

    fn choose_begin(&mut self) -> &'static str {
        self.has_immediate_begin = self.rng.usize(..2) == 1;
        ["BEGIN", "BEGIN IMMEDIATE"][usize::from(self.has_immediate_begin)]
    }

    async fn end_transaction(&mut self, stream: &mut HranaStream, commits: bool) -> Result<()> {
        if commits {
            return self.commit_transaction(stream, "COMMIT").await;
        }
        stream.execute("ROLLBACK").await?;
        bail!(ROLLBACK_MESSAGE)
    }

    /// Executes `sql`, and repeats it after a definite error, as SQLite's users do after
    /// `SQLITE_BUSY`. If the repetition succeeds, the whole transaction must be applied.
    async fn commit_transaction(&mut self, stream: &mut HranaStream, sql: &str) -> Result<()> {
        self.is_commit_sent = true;
        match stream.execute(sql).await {
            Err(error @ HranaError::Statement { .. })
                if !error.is_outcome_unknown() && stream.is_open() =>
            {
                match stream.execute(sql).await {
                    Err(later_error) if !later_error.is_outcome_unknown() => Err(error),
                    result => result,
                }
            }
            result => result,
        }?;
        Ok(())
    }

    async fn execute_read(
        &mut self,
        execute: impl AsyncFnOnce(Statement) -> Result<StatementResult, HranaError>,
    ) -> Result<()> {
        let (access_path, length) = match self.rng.usize(..40) {
            0 => (AccessPath::Key, 200),
            1..4 => (AccessPath::Lookup, 20),
            4..16 => (AccessPath::Lookup, 1),
            _ => (AccessPath::Key, 1),
        };
        let start = self.choose_key();
        let range = start..(start + length).min(self.recorder.row_count);
        let result = execute(Statement::new(
            access_path.build_select(self.rng.bool()),
            [range.start.into(), range.end.into()],
        ))
        .await?;
        self.reads.push(decode_read(
            access_path,
            range,
            self.recorder.read_clock(),
            &result.rows,
        ));
        Ok(())
    }

    fn build_write(&mut self) -> Statement {
        let write = Write {
            id: self.recorder.allocate_write_id(),
            key: self.choose_key(),
        };
        self.writes.push(write);
        Statement::new(schema::INSERT_EVENT, [write.id.into(), write.key.into()])
    }

    /// Returns one of a few hot keys, or a uniform key whose page is likely to be missing.
    fn choose_key(&mut self) -> i64 {
        let row_count = self.recorder.row_count;
        if self.rng.usize(..3) == 0 {
            self.rng.i64(0..row_count)
        } else {
            self.rng.i64(0..HOT_KEY_COUNT) * row_count / HOT_KEY_COUNT
        }
    }
}
