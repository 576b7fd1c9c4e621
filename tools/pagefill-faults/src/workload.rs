//! Clients that load one tenant through a list of servers and record a [`History`].

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use pagefill_testkit::{
    HranaClient, HranaError, HranaStream, Statement, StatementResult, Value, wait_until,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::{
    history::{History, Operation, Outcome, Read, Register, Write},
    schema::{self, AccessPath},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a tenant may stay unavailable after the last fault has ended.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
const CLIENTS_PER_SERVER: usize = 2;
const MAX_THINK_TIME_MS: u64 = 40;
/// Long enough for a server's route to age, so that it looks the owner up before a write.
const MAX_IDLE_THINK_TIME_MS: u64 = 4000;
const PHASE_SECONDS: u64 = 3;
const HOT_KEY_COUNT: i64 = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum RequestKind {
    AutocommitRead,
    AutocommitWrite,
    Batch,
    /// A batch whose last statement violates a constraint.
    FailingBatch,
    InteractiveRead,
    InteractiveWrite,
    InteractiveRollback,
}

/// The history of one tenant while it is being recorded.
pub struct Recorder {
    pub tenant: String,
    pub row_count: i64,
    clients: Vec<(String, HranaClient)>,
    started_at: Instant,
    next_write_id: AtomicI64,
    operations: Mutex<Vec<Operation>>,
}

/// The statements of one transaction and the answers received so far.
struct Transaction<'a> {
    recorder: &'a Recorder,
    rng: &'a mut Rng,
    reads: Vec<Read>,
    writes: Vec<Write>,
    is_commit_sent: bool,
}

impl Recorder {
    pub fn new(tenant: &str, row_count: i64, server_urls: &[String]) -> Arc<Self> {
        Arc::new(Self {
            tenant: tenant.to_owned(),
            row_count,
            clients: server_urls
                .iter()
                .map(|url| (url.clone(), HranaClient::new(url, REQUEST_TIMEOUT)))
                .collect(),
            started_at: Instant::now(),
            next_write_id: AtomicI64::new(1),
            operations: Mutex::default(),
        })
    }

    /// Returns the current time on the history's clock.
    pub fn read_clock(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn record_operation(&self, operation: Operation) {
        self.operations.lock().push(operation);
    }

    /// Starts clients that run until `stop`. Each stays with one server, so that a frozen server
    /// cannot stall the load on the others. Those of the first `idle_server_count` servers seldom send.
    pub fn spawn_clients(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        rng: &mut Rng,
        idle_server_count: usize,
        stop: &CancellationToken,
    ) {
        let schedule_seed = rng.u64(..);
        for client_index in 0..self.clients.len() * CLIENTS_PER_SERVER {
            let (recorder, mut rng, stop) = (self.clone(), rng.fork(), stop.clone());
            let server_index = client_index / CLIENTS_PER_SERVER;
            let max_think_time_ms = match server_index < idle_server_count {
                true => MAX_IDLE_THINK_TIME_MS,
                false => MAX_THINK_TIME_MS,
            };
            tasks.spawn(async move {
                while !stop.is_cancelled() {
                    // A write tells a deposed owner that it is deposed, or blocks its reads. So each
                    // server gets only reads in half of the phases, in which it could serve stale ones.
                    let phase = recorder.read_clock().as_secs() / PHASE_SECONDS;
                    let has_writes =
                        Rng::with_seed(schedule_seed ^ phase ^ ((server_index as u64) << 32))
                            .bool();
                    let kind = choose_request_kind(has_writes, &mut rng);
                    recorder.run_transaction(server_index, kind, &mut rng).await;
                    tokio::time::sleep(Duration::from_millis(rng.u64(..max_think_time_ms))).await;
                }
            });
        }
    }

    /// Waits until a new write and a new read have succeeded through every server.
    pub async fn wait_for_recovery(&self) -> Result<()> {
        for (server_index, (url, _)) in self.clients.iter().enumerate() {
            for kind in [RequestKind::AutocommitWrite, RequestKind::AutocommitRead] {
                let description = format!("{url} answers an {kind:?} of {}", self.tenant);
                wait_until(&description, RECOVERY_TIMEOUT, || async {
                    let outcome = self
                        .run_transaction(server_index, kind, &mut Rng::new())
                        .await;
                    ensure!(
                        matches!(outcome, Outcome::Acknowledged { .. }),
                        "{outcome:?}"
                    );
                    Ok(Some(()))
                })
                .await?;
            }
        }
        Ok(())
    }

    /// Reads the tenant's events from `server_index` and returns the history. No client may be running.
    pub async fn collect_history(&self, server_index: usize) -> Result<History> {
        let mut final_events = Vec::new();
        loop {
            let statement = Statement::new(
                schema::SELECT_EVENTS,
                [Value::Integer(final_events.len() as i64)],
            );
            let rows = wait_until("the final events are read", RECOVERY_TIMEOUT, || async {
                Ok(Some(
                    self.clients[server_index]
                        .1
                        .execute(&self.tenant, statement.clone())
                        .await?
                        .rows,
                ))
            })
            .await?;
            if rows.is_empty() {
                let operations = self.operations.lock().clone();
                return Ok(History {
                    row_count: self.row_count,
                    operations,
                    final_events,
                });
            }
            for row in rows {
                let [
                    Value::Integer(sequence),
                    Value::Integer(id),
                    Value::Integer(key),
                ] = row[..]
                else {
                    anyhow::bail!("malformed event {row:?}");
                };
                final_events.push(Write { id, key });
                ensure!(
                    sequence as usize == final_events.len(),
                    "event {} is missing",
                    final_events.len()
                );
            }
        }
    }

    async fn run_transaction(
        &self,
        server_index: usize,
        kind: RequestKind,
        rng: &mut Rng,
    ) -> Outcome {
        let (url, client) = &self.clients[server_index];
        let mut transaction = Transaction {
            recorder: self,
            rng,
            reads: Vec::new(),
            writes: Vec::new(),
            is_commit_sent: false,
        };
        let invoked_at = self.read_clock();
        let outcome = match transaction.execute_request(client, kind).await {
            Ok(sequences) => Outcome::Acknowledged { sequences },
            Err(error) if transaction.is_commit_sent && is_indeterminate(&error) => {
                Outcome::Unknown {
                    error: format!("{error:#}"),
                }
            }
            Err(error) => Outcome::Refused {
                error: format!("{error:#}"),
            },
        };
        self.record_operation(Operation {
            description: format!("{kind:?} at {url}"),
            invoked_at,
            completed_at: self.read_clock(),
            reads: transaction.reads,
            writes: transaction.writes,
            outcome: outcome.clone(),
        });
        outcome
    }
}

fn choose_request_kind(has_writes: bool, rng: &mut Rng) -> RequestKind {
    match rng.usize(..if has_writes { 16 } else { 5 }) {
        0..4 => RequestKind::AutocommitRead,
        4 => RequestKind::InteractiveRead,
        5..11 => RequestKind::AutocommitWrite,
        11..13 => RequestKind::Batch,
        13 => RequestKind::FailingBatch,
        14 => RequestKind::InteractiveWrite,
        _ => RequestKind::InteractiveRollback,
    }
}

fn is_indeterminate(error: &anyhow::Error) -> bool {
    error.downcast_ref::<HranaError>().is_some_and(|error| {
        matches!(error, HranaError::Transport(_))
            || error.get_code().as_deref() == Some("OUTCOME_UNKNOWN")
    })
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

fn decode_sequence(result: &StatementResult) -> Result<usize> {
    let sequence = result
        .rows
        .first()
        .and_then(|row| row.first()?.as_integer());
    Ok(sequence.with_context(|| format!("malformed insert result {result:?}"))? as usize)
}

impl Transaction<'_> {
    /// Runs the transaction and returns the sequence of each write.
    async fn execute_request(
        &mut self,
        client: &HranaClient,
        kind: RequestKind,
    ) -> Result<Vec<usize>> {
        let tenant = &self.recorder.tenant;
        match kind {
            RequestKind::AutocommitRead => {
                self.execute_read(async |select| client.execute(tenant, select).await)
                    .await?;
                Ok(Vec::new())
            }
            RequestKind::AutocommitWrite => {
                self.is_commit_sent = true;
                Ok(vec![decode_sequence(
                    &client.execute(tenant, self.build_write()).await?,
                )?])
            }
            RequestKind::Batch | RequestKind::FailingBatch => {
                let mut statements: Vec<_> = (0..self.rng.usize(2..12))
                    .map(|_| self.build_write())
                    .collect();
                if kind == RequestKind::FailingBatch {
                    statements.push(Statement::new(
                        schema::INSERT_EVENT,
                        [0.into(), (-1).into()],
                    ));
                } else {
                    self.is_commit_sent = true;
                }
                client
                    .execute_transaction(tenant, &statements)
                    .await?
                    .iter()
                    .map(decode_sequence)
                    .collect()
            }
            _ => {
                let mut stream = client.open_stream(tenant);
                let result = self.execute_interactive(&mut stream, kind).await;
                tokio::spawn(stream.close());
                result
            }
        }
    }

    async fn execute_interactive(
        &mut self,
        stream: &mut HranaStream,
        kind: RequestKind,
    ) -> Result<Vec<usize>> {
        let is_read_only = kind == RequestKind::InteractiveRead;
        stream
            .execute(if is_read_only || self.rng.bool() {
                "BEGIN"
            } else {
                "BEGIN IMMEDIATE"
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
                sequences.push(decode_sequence(&stream.execute(self.build_write()).await?)?);
            }
        }
        if kind == RequestKind::InteractiveRollback {
            stream.execute("ROLLBACK").await?;
            anyhow::bail!("rolled back by the client");
        }
        self.is_commit_sent = true;
        stream.execute("COMMIT").await?;
        Ok(sequences)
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
            id: self.recorder.next_write_id.fetch_add(1, Ordering::Relaxed),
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
