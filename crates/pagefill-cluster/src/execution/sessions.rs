//! What an owner keeps for its clients' requests and streams.

use std::{sync::Arc, time::Duration};

use pagefill_storage::run_blocking;
use tokio::{
    sync::{Notify, RwLock},
    time::{Instant, sleep, timeout},
};

use crate::{
    error::{ErrorKind, RequestError},
    execution::{
        cancellation::RunningWrites, idempotency::RequestTable, job::WriterQueue, keys::Keys,
        schema_change::SchemaChanges, streams::Streams,
    },
    peers::{
        Peers,
        request_lease::{
            RequestLease,
            registered_writes::{RegisteredWrites, WriteRegistration},
        },
    },
    replication::owner::{DURABILITY_TIMEOUT, Owner},
};

const STREAM_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct Sessions {
    pub writers: WriterQueue,
    pub writes: RegisteredWrites,
    pub requests: RequestTable,
    pub keys: Keys,
    pub streams: Streams,
    pub schema_changes: SchemaChanges,
    pub running_writes: RunningWrites,
    /// A request that may open a stream waits for this lock to be free.
    pub stream_gate: RwLock<()>,
    pub stream_opened: Notify,
}

impl Owner {
    pub fn get_sessions(&self) -> &Sessions {
        self.extensions.get()
    }

    /// Returns once no write that lost its router or its lease before this call can commit anything
    /// more, or this owner has stepped down.
    pub async fn wait_for_abandoned_writes(&self, peers: &Arc<Peers>) -> Result<(), RequestError> {
        let Some(wait) = self.get_sessions().writes.settle_writes(peers) else {
            return Ok(());
        };
        let wait = self.stepped_down.run_until_cancelled(wait);
        timeout(DURABILITY_TIMEOUT, wait).await.map(drop).map_err(|_| {
            ErrorKind::Unavailable.with_message(format!(
                "a request whose client has left has committed, and is still running after {DURABILITY_TIMEOUT:?}"
            ))
        })
    }

    /// See `RegisteredWrites::register_write`. It also returns `None` once this owner has stepped down.
    pub async fn register_write(
        &self,
        peers: &Arc<Peers>,
        lease: &Arc<RequestLease>,
        is_in_stream: bool,
        holds_write_lock: bool,
    ) -> Option<Arc<WriteRegistration>> {
        let is_blocking_writer = || holds_write_lock && self.write_access.has_waiter();
        let register = (self.get_sessions().writes).register_write(
            peers,
            lease,
            is_in_stream,
            is_blocking_writer,
        );
        self.stepped_down.run_until_cancelled(register).await?
    }

    pub async fn run_stream_expiry(&self) {
        loop {
            self.get_sessions().stream_opened.notified().await;
            while !self.get_sessions().streams.is_empty() {
                sleep(STREAM_CHECK_INTERVAL).await;
                let expired = self.get_sessions().streams.take_expired();
                if !expired.is_empty() {
                    run_blocking(move || drop(expired)).await;
                }
            }
        }
    }

    pub async fn wait_for_transactions(&self, limit: Duration, is_pending: fn(&Streams) -> bool) {
        let deadline = Instant::now() + limit;
        while is_pending(&self.get_sessions().streams) && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
    }
}
