//! The transactions that clients run on a tenant, and their history.

use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use pagefill_cluster::ErrorKind;
use pagefill_format::TenantName;
use pagefill_hrana::{
    Access, Batch, BatchCond, BatchResult, BatchStep, PipelineRequest, PipelineResponse, Stmt,
    StmtResult, StreamRequest, StreamResponse, StreamResult, Value,
};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard};

use crate::{
    checker::{Contents, Observation, Operation, Outcome, Write, WriteId},
    cluster::Server,
    database::{PUT_ITEM, WRITE_PADDING, check_payload, generate_payload},
    random::{choose, draw_chance, draw_duration},
    trace::{has_recorded, record_event},
};

const VACUUM: &str = "VACUUM";
/// Half of the transactions start in this many keys, so that they conflict.
const HOT_KEY_COUNT: i64 = 4;

/// Returns the next value of the counter that orders events and names writes.
pub fn advance_counter() -> u64 {
    static COUNTER: AtomicU64 = AtomicU64::new(1);
    COUNTER.fetch_add(1, Relaxed)
}

/// Why a request did not succeed.
#[derive(Debug)]
enum Failure {
    Request(ErrorKind),
    Statement,
    /// The server that the client had sent the request to was killed.
    ConnectionLost,
}

pub struct Tenant {
    pub name: TenantName,
    pub initial_contents: Contents,
    pub is_large: bool,
    pub history: Mutex<Vec<Operation>>,
    is_deleted: RwLock<bool>,
}

/// Chains `statements` as libSQL clients do: each runs if the one before it succeeded.
fn create_batch(statements: Vec<Stmt>, commits: bool) -> StreamRequest {
    let commit = commits.then(|| Stmt::new("COMMIT", vec![]));
    let create_step = |(index, stmt): (usize, _)| BatchStep {
        condition: index.checked_sub(1).map(|step| BatchCond::Ok { step }),
        stmt,
    };
    let mut steps: Vec<_> = statements
        .into_iter()
        .chain(commit)
        .enumerate()
        .map(create_step)
        .collect();
    let cond = Box::new(BatchCond::Ok {
        step: steps.len() - 1,
    });
    steps.extend(commits.then(|| BatchStep {
        condition: Some(BatchCond::Not { cond }),
        stmt: Stmt::new("ROLLBACK", vec![]),
    }));
    StreamRequest::Batch {
        batch: Batch { steps },
    }
}

fn list_write_statements(write: &Write) -> Vec<Stmt> {
    let [id, first_key, last_key] =
        [write.id, *write.keys.start(), *write.keys.end()].map(|value| Value::Integer { value });
    let mut statements = vec![Stmt::new(
        "INSERT INTO writes(id) VALUES (?)",
        vec![id.clone()],
    )];
    if write.is_deletion {
        statements.push(Stmt::new(
            "DELETE FROM items WHERE key BETWEEN ? AND ?",
            vec![first_key, last_key],
        ));
    } else {
        statements.extend(write.keys.clone().map(|key| {
            let payload = Value::Blob {
                value: generate_payload(key, write.id),
            };
            Stmt::new(
                PUT_ITEM,
                vec![Value::Integer { value: key }, id.clone(), payload],
            )
        }));
    }
    statements
}

/// `results` are those of BEGIN, the query of `keys`, and the query of the latest write if `has_latest`.
fn parse_observation(
    keys: RangeInclusive<i64>,
    has_latest: bool,
    results: &[StmtResult],
) -> Observation {
    let parse_row = |row: &Vec<Value>| match &row[..] {
        [
            Value::Integer { value: key },
            Value::Integer { value: writer },
            Value::Blob { value: payload },
        ] => {
            check_payload(*key, *writer, payload);
            (*key, *writer)
        }
        _ => panic!("wrong row: {row:?}"),
    };
    let latest_write_id = has_latest.then(|| match results[2].rows.concat()[..] {
        [] => 0,
        [Value::Integer { value }] => value,
        _ => panic!("wrong row: {:?}", results[2].rows),
    });
    Observation {
        keys,
        rows: results[1].rows.iter().map(parse_row).collect(),
        latest_write_id,
    }
}

impl Tenant {
    pub fn new(name: TenantName, initial_contents: Contents, is_large: bool) -> Arc<Self> {
        Arc::new(Self {
            name,
            initial_contents,
            is_large,
            history: Mutex::default(),
            is_deleted: false.into(),
        })
    }

    /// Keeps the tenant from being deleted. Returns `None` if its deletion has begun.
    pub async fn begin_usage(&self) -> Option<RwLockReadGuard<'_, bool>> {
        Some(self.is_deleted.read().await).filter(|is_deleted| !**is_deleted)
    }

    /// Waits for the current users, and admits no more. Returns false on later calls.
    pub async fn end_usage(&self) -> bool {
        !std::mem::replace(&mut *self.is_deleted.write().await, true)
    }

    pub fn record_full_read(&self, start: u64, end: u64, contents: &Contents) {
        let outcome = Outcome::Succeeded(Observation {
            keys: i64::MIN..=i64::MAX,
            rows: contents.rows.clone(),
            latest_write_id: Some(contents.write_ids.last().copied().unwrap_or(0)),
        });
        self.history.lock().push(Operation {
            start,
            end,
            write: None,
            outcome,
        });
    }

    /// A read of a deleted tenant must fail.
    pub async fn check_absence(&self, server: &Server) -> Result<()> {
        let result = self
            .execute_transaction(server, self.draw_keys(1), None)
            .await;
        ensure!(
            result.is_err(),
            "stale read: deleted tenant {} returned {result:?}",
            self.name
        );
        Ok(())
    }

    /// Rewrites every page and changes no row, so its outcome does not matter.
    pub async fn run_vacuum(&self, server: &Server) {
        let result = self
            .send_statements(server, None, vec![Stmt::new(VACUUM, vec![])], false)
            .await;
        record_event(
            "vacuum",
            format_args!("{} {:?}", self.name, result.map(drop)),
        );
    }

    fn draw_keys(&self, max_count: i64) -> RangeInclusive<i64> {
        let first_key = fastrand::i64(
            0..choose(&[HOT_KEY_COUNT, self.initial_contents.rows.len() as i64 + 10]),
        );
        first_key..=first_key + fastrand::i64(0..max_count)
    }

    /// Sends `statements` on the stream of `baton`, and with `commits` ends the transaction and the stream.
    async fn send_statements(
        &self,
        server: &Server,
        baton: Option<String>,
        statements: Vec<Stmt>,
        commits: bool,
    ) -> Result<(Vec<StmtResult>, Option<String>), Failure> {
        let step_count = statements.len() + usize::from(commits);
        let is_vacuum = statements.iter().any(|stmt| stmt.source == VACUUM.into());
        let mut requests = vec![create_batch(statements, commits)];
        requests.extend(commits.then_some(StreamRequest::Close));
        let (name, request) = (self.name.clone(), PipelineRequest { baton, requests });
        let reply =
            server.run(|node| async move { node.execute(&name, request, Access::ReadWrite).await });
        let body = reply
            .await
            .ok_or(Failure::ConnectionLost)?
            .map_err(|error| {
                tracing::info!(%error, "request failed");
                use ErrorKind::*;
                let is_transient = matches!(
                    error.kind,
                    StreamExpired | Overloaded | Unavailable | OutcomeUnknown
                );
                let is_deleted = error.kind == TenantNotFound
                    && self
                        .is_deleted
                        .try_read()
                        .is_ok_and(|is_deleted| *is_deleted);
                assert!(is_transient || is_deleted, "unexpected error: {error:?}");
                Failure::Request(error.kind)
            })?;
        let mut response: PipelineResponse =
            serde_json::from_slice(&body).expect("a response is JSON");
        let errors = match response.results.swap_remove(0) {
            StreamResult::Ok {
                response:
                    StreamResponse::Batch {
                        result:
                            BatchResult {
                                step_results,
                                step_errors,
                            },
                    },
            } => match step_results.into_iter().take(step_count).collect() {
                Some(results) => return Ok((results, response.baton)),
                None => step_errors.into_iter().flatten().collect(),
            },
            StreamResult::Error { error } => vec![error],
            result => panic!("unexpected result: {result:?}"),
        };
        tracing::info!(?errors, "statement failed");
        let code = &errors[0].code;
        // Only VACUUM writes a temporary file. Other statements must go on from memory.
        let is_disk_full = is_vacuum && code == "SQLITE_FULL" && has_recorded("fault DiskFull");
        let is_transient = code.starts_with("SQLITE_IOERR") || code.starts_with("SQLITE_BUSY");
        assert!(is_transient || is_disk_full, "unexpected error: {errors:?}");
        Err(Failure::Statement)
    }

    /// Reads `keys`, and then applies `write`. An interactive transaction takes two requests.
    async fn execute_transaction(
        &self,
        server: &Server,
        keys: RangeInclusive<i64>,
        write: Option<&Write>,
    ) -> Result<Observation, Failure> {
        let (has_latest, is_interactive) = (draw_chance(0.6), draw_chance(0.1));
        let begin = if write.is_some() {
            "BEGIN IMMEDIATE"
        } else {
            "BEGIN"
        };
        let bounds = [*keys.start(), *keys.end()].map(|value| Value::Integer { value });
        let mut statements = vec![
            Stmt::new(begin, vec![]),
            Stmt::new(
                "SELECT key, writer, payload FROM items WHERE key BETWEEN ? AND ?",
                bounds.into(),
            ),
        ];
        statements.extend(has_latest.then(|| {
            Stmt::new(
                "SELECT id FROM writes ORDER BY sequence DESC LIMIT 1",
                vec![],
            )
        }));
        statements.extend(write.into_iter().flat_map(list_write_statements));
        if write.is_some() && self.is_large && draw_chance(0.1) {
            statements.push(Stmt::new("DELETE FROM padding WHERE key = 1", vec![]));
            statements.push(Stmt::new(WRITE_PADDING, vec![]));
        }
        let (mut results, mut baton) = (Vec::new(), None);
        if is_interactive {
            let first_statements = statements
                .drain(..fastrand::usize(1..=statements.len()))
                .collect();
            (results, baton) = self
                .send_statements(server, None, first_statements, false)
                .await?;
            tokio::time::sleep(draw_duration(Duration::from_millis(500))).await;
        }
        results.extend(
            self.send_statements(server, baton, statements, true)
                .await?
                .0,
        );
        Ok(parse_observation(keys, has_latest, &results))
    }

    /// Runs a random transaction through `server`, records it, and returns whether it succeeded.
    pub async fn run_transaction(&self, server: &Server, is_write: bool) -> bool {
        let start = advance_counter();
        let write = is_write.then(|| {
            let is_deletion = draw_chance(0.15);
            let keys = self.draw_keys(if is_deletion { 40 } else { choose(&[1, 3, 12]) });
            Write {
                id: start as WriteId,
                keys,
                is_deletion,
            }
        });
        let keys = self.draw_keys(choose(&[1, 4, 4, 4, 8, 8, 8, 100]));
        let role = if is_write { "write" } else { "read" };
        let (name, host) = (&self.name, &server.process.name);
        record_event(
            &format!("{role} sent"),
            format_args!("{name} #{start} via {host} {keys:?} {write:?}"),
        );
        let result = self.execute_transaction(server, keys, write.as_ref()).await;
        let kind = match &result {
            Ok(_) => format!("{role} succeeded"),
            Err(Failure::Request(kind)) => format!("{role} failed {kind:?}"),
            Err(failure) => format!("{role} failed {failure:?}"),
        };
        record_event(&kind, format_args!("{name} #{start} {result:?}"));
        let is_successful = result.is_ok();
        let outcome = match result {
            Ok(observation) => Outcome::Succeeded(observation),
            Err(Failure::ConnectionLost | Failure::Request(ErrorKind::OutcomeUnknown)) => {
                Outcome::Unknown
            }
            Err(_) => Outcome::Failed,
        };
        let end = advance_counter();
        self.history.lock().push(Operation {
            start,
            end,
            write,
            outcome,
        });
        is_successful
    }
}
