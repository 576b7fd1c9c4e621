//! Cancels the running requests that keep a tenant's write lock from a drain, a deletion or a restore.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use pagefill_sql::CANCELLATION_CAUSE;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{
    error::{ErrorKind, RequestError},
    execution::schema_change::RequestProgress,
    message::baton::Baton,
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Why a request's running statement fails, and the request commits nothing more.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CancellationCause {
    Operator,
    Drain,
    DeletionOrRestore,
    /// The request's client is lost, or has settled it.
    LostClient,
}

impl CancellationCause {
    pub fn get_message(self) -> &'static str {
        match self {
            Self::Operator => CANCELLATION_CAUSE,
            Self::Drain => "the statement was cancelled, because the tenant's server is draining",
            Self::DeletionOrRestore => {
                "the statement was cancelled, because the tenant is being deleted or restored"
            }
            Self::LostClient => {
                "the statement was cancelled, because the connection to its client was lost"
            }
        }
    }

    /// Returns the error that replaces the response of a request with `baton` that has committed
    /// nothing, if its client should repeat it. After a drain, drivers do so on the next owner.
    pub fn report_repeatable_request(self, baton: &Baton) -> Option<RequestError> {
        let (kind, consequence) = match baton.stream {
            Some(_) => (ErrorKind::StreamExpired, "no transaction is open any more"),
            None => (ErrorKind::Unavailable, "the request can be repeated"),
        };
        let cause = self.get_message();
        matches!(self, Self::Drain | Self::LostClient)
            .then(|| kind.with_message(format!("{cause}; nothing was applied, and {consequence}")))
    }
}

pub(crate) struct RunningWrite {
    progress: Arc<RequestProgress>,
    started_at: Instant,
}

/// A tenant's requests on blocking threads that hold the write lock, or may take it.
#[derive(Default)]
pub(crate) struct RunningWrites(Mutex<Vec<Weak<RunningWrite>>>);

impl RunningWrites {
    /// Lets the request with `progress` be cancelled until the result is dropped.
    pub fn register_write(&self, progress: Arc<RequestProgress>) -> Arc<RunningWrite> {
        let started_at = Instant::now();
        let write = Arc::new(RunningWrite {
            progress,
            started_at,
        });
        let mut writes = self.0.lock();
        writes.retain(|write| write.strong_count() > 0);
        writes.push(Arc::downgrade(&write));
        write
    }

    /// Cancels each write once `grace_period` has passed since its start or since `waiting_since`.
    pub async fn cancel_long_writes(
        &self,
        cause: CancellationCause,
        grace_period: Duration,
        waiting_since: Instant,
    ) -> ! {
        loop {
            for write in self.0.lock().iter().filter_map(Weak::upgrade) {
                if write.started_at.min(waiting_since).elapsed() >= grace_period {
                    write.progress.cancellation.get_or_init(|| cause);
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}
