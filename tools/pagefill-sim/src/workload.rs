//! The requests that clients send to a tenant, and their history.

use std::{
    collections::BTreeMap,
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use pagefill_format::{TenantName, Txid};
use pagefill_hrana::{Stmt, StreamRequest, Value};
use parking_lot::Mutex;
use tokio::{
    sync::{RwLock, RwLockReadGuard},
    time::sleep,
};

use crate::{
    attribution::check_or_defer_error,
    checker::{Contents, Observation, Operation, Outcome, Write, WriteId},
    client::{Failure, Rows, Stream, collect_rows},
    cluster::Server,
    process::get_time,
    random::{choose, draw_chance},
    trace::{has_recorded, record_event},
    transaction::{Style, Transaction},
};

/// Half of the transactions start in this many keys, so that they conflict.
const HOT_KEY_COUNT: i64 = 4;
const MAX_READ_ATTEMPT_COUNT: usize = 5;

/// Returns the next value of the counter that orders events and names writes.
pub fn advance_counter() -> u64 {
    static COUNTER: AtomicU64 = AtomicU64::new(1);
    COUNTER.fetch_add(1, Relaxed)
}

pub struct Tenant {
    pub name: TenantName,
    pub initial_contents: Contents,
    pub is_large: bool,
    pub created_at: Duration,
    /// An operation in flight is here with an unknown outcome and no end.
    pub history: Mutex<Vec<Operation>>,
    /// The counter value from which a deletion may take effect.
    pub deletion_start: Mutex<Option<u64>>,
    /// Restores and forks hold it for reading, and a deletion waits for them.
    pub backup_lock: RwLock<()>,
    /// Set once it has been deleted in order to be undeleted.
    pub may_be_absent: AtomicBool,
    /// The id of the restore in place to each txid.
    pub restore_ids: Mutex<BTreeMap<Txid, WriteId>>,
}

impl Tenant {
    pub fn new(name: TenantName, initial_contents: Contents, is_large: bool) -> Arc<Self> {
        Arc::new(Self {
            name,
            initial_contents,
            is_large,
            created_at: get_time(),
            history: Mutex::default(),
            deletion_start: Mutex::default(),
            backup_lock: RwLock::default(),
            may_be_absent: false.into(),
            restore_ids: Mutex::default(),
        })
    }

    pub fn is_deleted(&self) -> bool {
        self.deletion_start.lock().is_some()
    }

    pub fn is_possibly_absent(&self) -> bool {
        self.is_deleted() || self.may_be_absent.load(Relaxed)
    }

    /// Keeps the tenant from being deleted. Returns `None` if its deletion has begun.
    pub async fn lock_backup(&self) -> Option<RwLockReadGuard<'_, ()>> {
        Some(self.backup_lock.read().await).filter(|_| !self.is_deleted())
    }

    /// Waits for restores and forks, but not for requests in flight. Returns false on later calls.
    pub async fn begin_deletion(&self) -> bool {
        let _backup = self.backup_lock.write().await;
        let start = advance_counter();
        *self.deletion_start.lock().get_or_insert(start) == start
    }

    pub fn record_full_read(&self, start: u64, end: u64, contents: &Contents) {
        let outcome = Outcome::Restored(Observation {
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

    /// Panics unless a fault explains `failure`. Only a request that `uses_temporary_file` may
    /// fail on a full disk. Others must go on from memory.
    fn check_failure(&self, failure: &Failure, started_at: Duration, uses_temporary_file: bool) {
        tracing::info!(?failure, "request failed");
        match failure.get_code() {
            "TENANT_NOT_FOUND" if self.is_possibly_absent() => {}
            "CLIENT_DISCONNECTED" => {}
            "SQLITE_FULL" | "CURSOR_FAILED" if !uses_temporary_file => {
                panic!("unexpected error of a request without a temporary file: {failure:?}")
            }
            "SQLITE_FULL" if !has_recorded("disk write failed") => {
                panic!("unexpected error while no disk has been full: {failure:?}")
            }
            code => {
                // A request that waits for a takeover can reach its deadline before that fails.
                let is_timeout = format!("{failure:?}").contains("request's deadline has passed");
                check_or_defer_error(code, started_at, failure, is_timeout.then_some(&self.name))
            }
        }
    }

    async fn send_statement(&self, server: &Server, sql: &str) -> Result<Rows, Failure> {
        let stmt = Stmt::new(sql, vec![]);
        let mut stream = Stream::new(server, &self.name);
        let results = stream.send_pipeline(vec![StreamRequest::Execute { stmt }], true);
        let result = results.await.and_then(collect_rows);
        result.map(|rows| rows.concat())
    }

    async fn execute_statement(&self, server: &Server, sql: &str) -> Result<Rows, Failure> {
        let started_at = get_time();
        (self.send_statement(server, sql).await)
            .inspect_err(|failure| self.check_failure(failure, started_at, sql == "VACUUM"))
    }

    /// A read of a deleted tenant must fail.
    pub async fn check_absence(&self, server: &Server) -> Result<()> {
        let query = "SELECT max(key) FROM items";
        let result = self.execute_statement(server, query).await;
        ensure!(
            result.is_err(),
            "stale read: deleted tenant {} returned {result:?}",
            self.name
        );
        Ok(())
    }

    /// Returns whether a read ends in the error that asks an operator to accept a loss. Two
    /// members have lost their logs, which explains that error however long ago it happened.
    pub async fn is_tail_missing(&self, server: &Server) -> bool {
        for _ in 0..MAX_READ_ATTEMPT_COUNT {
            let started_at = get_time();
            match self
                .send_statement(server, "SELECT 1 FROM writes LIMIT 1")
                .await
            {
                Ok(_) => return false,
                Err(Failure::Request(error)) if error.message.contains("accept-data-loss") => {
                    return true;
                }
                Err(failure) => self.check_failure(&failure, started_at, false),
            }
            sleep(Duration::from_secs(1)).await;
        }
        false
    }

    /// Rewrites every page and changes no row, so its outcome does not matter.
    pub async fn run_vacuum(&self, server: &Server) {
        let result = self.execute_statement(server, "VACUUM").await;
        record_event(
            "vacuum",
            format_args!("{} {:?}", self.name, result.map(drop)),
        );
    }

    /// SQLite turns a failed page read of this statement into rows that report corruption.
    pub async fn check_integrity(&self, server: &Server) -> Result<()> {
        let result = self.execute_statement(server, "PRAGMA integrity_check");
        let Ok(rows) = result.await else {
            record_event("integrity check failed", format_args!("{}", self.name));
            return Ok(());
        };
        record_event("integrity check", format_args!("{}", self.name));
        ensure!(
            matches!(&rows.concat()[..], [Value::Text { value }] if value == "ok"),
            "false corruption report: integrity_check of {} returned {:?}",
            self.name,
            rows.first()
        );
        Ok(())
    }

    fn draw_keys(&self, max_count: i64) -> RangeInclusive<i64> {
        let first_key = fastrand::i64(
            0..choose(&[HOT_KEY_COUNT, self.initial_contents.rows.len() as i64 + 10]),
        );
        first_key..=first_key + fastrand::i64(0..max_count)
    }

    /// Runs a random transaction through `server`, records it, and returns whether it succeeded.
    pub async fn run_transaction(&self, server: &Server, is_write: bool, style: Style) -> bool {
        (self.run_in_stream(Stream::new(server, &self.name), is_write, style)).await
    }

    /// Like `run_transaction`, on a new `stream`.
    pub async fn run_in_stream(
        &self,
        mut stream: Stream<'_>,
        is_write: bool,
        style: Style,
    ) -> bool {
        let start = advance_counter();
        let write = is_write.then(|| {
            let is_deletion = draw_chance(0.15);
            let keys = self.draw_keys(if is_deletion { 40 } else { choose(&[1, 3, 12]) });
            Write {
                id: start as WriteId,
                keys,
                is_deletion,
                restored: None,
            }
        });
        let transaction = Transaction {
            style,
            keys: self.draw_keys(choose(&[1, 4, 4, 4, 8, 8, 8, 100])),
            write: write.clone(),
            reads_latest_write: draw_chance(0.6),
            writes_padding: is_write
                && (style == Style::LargeBatch || self.is_large && draw_chance(0.1)),
        };
        let key_kind = stream.keyed_client.as_ref().map(|client| client.kind);
        let role = if is_write { "write" } else { "read" };
        let role = key_kind.map_or(role.to_owned(), |kind| format!("{role} with {kind:?} keys"));
        let (name, host) = (&self.name, &stream.server.process.name);
        record_event(
            &format!("{role} sent {style:?}"),
            format_args!("{name} #{start} via {host} {transaction:?}"),
        );
        let index = self.history.lock().len();
        self.history.lock().push(Operation {
            start,
            end: u64::MAX,
            write,
            outcome: Outcome::PENDING,
        });
        let started_at = get_time();
        let record_early_read = |observation| {
            self.history.lock().push(Operation {
                start,
                end: advance_counter(),
                write: None,
                outcome: Outcome::Succeeded(observation),
            });
        };
        let result = transaction.execute(&mut stream, record_early_read).await;
        let kind = match &result {
            Ok(_) => format!("{role} succeeded"),
            Err(Failure::KeyUnsettled(failure)) => {
                format!("{role} unsettled {}", failure.get_code())
            }
            Err(failure) => format!("{role} failed {}", failure.get_code()),
        };
        record_event(&kind, format_args!("{name} #{start} {result:?}"));
        if let Err(failure) = &result {
            self.check_failure(failure, started_at, style == Style::LargeCursor);
        }
        let is_successful = result.is_ok();
        let operation = &mut self.history.lock()[index];
        operation.end = advance_counter();
        operation.outcome = match result {
            Ok(observation) => Outcome::Succeeded(observation),
            Err(failure) if failure.is_outcome_unknown() => Outcome::Unknown {
                settled_from: Some(operation.end),
            },
            Err(_) => Outcome::Failed,
        };
        is_successful
    }
}
