//! Clients that load one tenant through a list of servers and record a [`History`].

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures::future::try_join_all;
use pagefill_testkit::{HranaClient, Statement, Value, wait_until};
use parking_lot::Mutex;
use strum::{Display, VariantArray};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::{
    attribution::FailedRequest,
    endpoints::Endpoints,
    history::{History, Operation, Outcome, Write},
    schema,
    transaction::{Entry, RequestKind, run_transaction},
};

/// Not above a server's own timeouts, so that clients disconnect from requests in progress.
pub(crate) const SHORT_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Above a server's own timeouts, so that clients receive the errors that these cause.
pub const LONG_REQUEST_TIMEOUT: Duration = Duration::from_secs(40);
/// How long a tenant may stay unavailable after the last fault has ended, or during a fault that
/// the cluster must tolerate.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Longer than any lease, so that a server that has lost the store can no longer answer from one.
pub const LEASE_EXPIRY_DELAY: Duration = Duration::from_secs(3);
const CLIENTS_PER_SERVER: usize = 2;
pub(crate) const MAX_THINK_TIME_MS: u64 = 40;
/// Long enough for a server's route to age, so that it looks the owner up before a write.
const MAX_IDLE_THINK_TIME_MS: u64 = 4000;
const PHASE_SECONDS: u64 = 3;

/// What the clients of a tenant send. A failover must not depend on any one kind of request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Traffic {
    Mixed,
    AutocommitReads,
    InteractiveTransactions,
}

impl Traffic {
    /// Returns the requests that must succeed for the tenant to count as available.
    pub fn list_probes(self) -> &'static [RequestKind] {
        match self {
            Self::Mixed => &[RequestKind::AutocommitWrite, RequestKind::AutocommitRead],
            Self::AutocommitReads => &[RequestKind::AutocommitRead],
            Self::InteractiveTransactions => {
                &[RequestKind::InteractiveWrite, RequestKind::InteractiveRead]
            }
        }
    }

    pub(crate) fn choose_request_kind(self, has_writes: bool, rng: &mut Rng) -> RequestKind {
        if self != Self::Mixed {
            return self.list_probes()[rng.usize(..self.list_probes().len())];
        }
        match rng.usize(..if has_writes { 23 } else { 5 }) {
            0..4 => RequestKind::AutocommitRead,
            4 => RequestKind::InteractiveRead,
            5..11 => RequestKind::AutocommitWrite,
            11..13 => RequestKind::Batch,
            13 => RequestKind::FailingBatch,
            14 => RequestKind::InteractiveWrite,
            15 => RequestKind::InteractiveRollback,
            16 => RequestKind::InteractiveDespiteErrors,
            17..19 => RequestKind::PipelineDespiteErrors,
            19 => RequestKind::Savepoints,
            20 => RequestKind::Abandoned,
            21 => RequestKind::RefusedBegin,
            _ => RequestKind::CursorWrite,
        }
    }
}

/// The history of one tenant while it is being recorded.
pub struct Recorder {
    pub tenant: String,
    pub row_count: i64,
    pub endpoints: Endpoints,
    short_timeout_clients: Vec<HranaClient>,
    long_timeout_clients: Vec<HranaClient>,
    /// The origin of the history's clock.
    pub started_at: Instant,
    /// Whether one batch in 200 is a `RequestKind::LargeBatch`.
    pub(crate) has_large_batches: AtomicBool,
    next_write_id: AtomicI64,
    traffic: Mutex<Traffic>,
    operations: Mutex<Vec<Operation>>,
    failed_requests: Mutex<Vec<FailedRequest>>,
}

impl Recorder {
    pub fn new(tenant: &str, row_count: i64, endpoints: &Endpoints) -> Arc<Self> {
        Arc::new(Self {
            tenant: tenant.to_owned(),
            row_count,
            endpoints: endpoints.clone(),
            short_timeout_clients: endpoints.build_sql_clients(SHORT_REQUEST_TIMEOUT),
            long_timeout_clients: endpoints.build_sql_clients(LONG_REQUEST_TIMEOUT),
            started_at: Instant::now(),
            has_large_batches: false.into(),
            next_write_id: AtomicI64::new(1),
            traffic: Mutex::new(Traffic::Mixed),
            operations: Mutex::default(),
            failed_requests: Mutex::default(),
        })
    }

    pub fn get_traffic(&self) -> Traffic {
        *self.traffic.lock()
    }

    pub fn set_traffic(&self, traffic: Traffic) {
        *self.traffic.lock() = traffic;
    }

    pub(crate) fn allocate_write_id(&self) -> i64 {
        self.next_write_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Returns the current time on the history's clock.
    pub fn read_clock(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn count_operations(&self) -> usize {
        self.operations.lock().len()
    }

    pub fn record_operation(&self, operation: Operation) {
        self.operations.lock().push(operation);
    }

    pub(crate) fn record_failed_request(&self, request: FailedRequest) {
        self.failed_requests.lock().push(request);
    }

    pub(crate) fn take_failed_requests(&self) -> Vec<FailedRequest> {
        std::mem::take(&mut self.failed_requests.lock())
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
        for client_index in 0..self.endpoints.urls.len() * CLIENTS_PER_SERVER {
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
                    let kind = recorder
                        .get_traffic()
                        .choose_request_kind(has_writes, &mut rng);
                    recorder.run_transaction(server_index, kind, &mut rng).await;
                    tokio::time::sleep(Duration::from_millis(rng.u64(..max_think_time_ms))).await;
                }
            });
        }
    }

    /// Waits until a new request of each kind of the current traffic has succeeded through every
    /// server that is not in `skipped_indexes`.
    pub async fn wait_until_available(&self, skipped_indexes: &[usize]) -> Result<()> {
        let servers = self.endpoints.urls.iter().enumerate();
        let servers = servers.filter(|(index, _)| !skipped_indexes.contains(index));
        let probe_server = async |(server_index, url): (usize, &String)| {
            let client = &self.short_timeout_clients[server_index];
            for &kind in self.get_traffic().list_probes() {
                let description = format!("{url} answers an {kind:?} of {}", self.tenant);
                wait_until(&description, RECOVERY_TIMEOUT, || async {
                    let outcome = run_transaction(
                        self,
                        Entry::Server(client, server_index),
                        kind,
                        &mut Rng::new(),
                    )
                    .await;
                    ensure!(
                        matches!(outcome, Outcome::Acknowledged { .. }),
                        "{outcome:?}"
                    );
                    Ok(Some(()))
                })
                .await?;
            }
            anyhow::Ok(())
        };
        try_join_all(servers.map(probe_server)).await.map(drop)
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
                    self.long_timeout_clients[server_index]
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

    async fn run_transaction(&self, server_index: usize, kind: RequestKind, rng: &mut Rng) {
        let may_be_large =
            kind == RequestKind::Batch && self.has_large_batches.load(Ordering::Relaxed);
        let kind = match may_be_large && rng.usize(..200) == 0 {
            true => RequestKind::LargeBatch,
            false => kind,
        };
        let clients = [&self.short_timeout_clients, &self.long_timeout_clients][rng.usize(..2)];
        run_transaction(
            self,
            Entry::Server(&clients[server_index], server_index),
            kind,
            rng,
        )
        .await;
    }
}
