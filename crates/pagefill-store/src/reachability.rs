//! Tells a store that this process cannot reach from one that is slow. See `journal/store-overload.md`.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::{
    Priority, Store, StoreError, Version,
    request::{Operation, Request},
    store::select_put_mode,
};

const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A store that throttles most requests can fail all of one process's for seconds by chance.
const THROTTLED_READ_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) struct Reachability {
    /// When a read or a listing last succeeded.
    read_at: Instant,
    is_throttled: bool,
    /// When the first GET since the last successful one was requested.
    get_requested_at: Option<Instant>,
}

impl Reachability {
    pub fn new() -> Self {
        Self {
            read_at: Instant::now(),
            is_throttled: false,
            get_requested_at: None,
        }
    }

    pub fn record_request(&mut self, operation: Operation) {
        if operation == Operation::Get {
            self.get_requested_at.get_or_insert_with(Instant::now);
        }
    }

    pub fn record_success(&mut self, operation: Operation) {
        match operation {
            Operation::Get => *self = Self::new(),
            Operation::List => (self.read_at, self.is_throttled) = (Instant::now(), false),
            _ => {}
        }
    }

    pub fn record_throttle(&mut self) {
        self.is_throttled = true;
    }
}

impl Store {
    /// Returns whether no read has succeeded for seconds, however slowly. The caller keeps sending some.
    pub fn is_unreachable(&self) -> bool {
        let reachability = self.client.reachability.lock();
        reachability.read_at.elapsed()
            >= match reachability.is_throttled {
                true => THROTTLED_READ_TIMEOUT,
                false => READ_TIMEOUT,
            }
    }

    /// Returns whether GETs have been requested for seconds, and none has succeeded.
    pub fn has_unanswered_gets(&self) -> bool {
        let reachability = self.client.reachability.lock();
        !reachability.is_throttled
            && (reachability.get_requested_at).is_some_and(|time| time.elapsed() >= READ_TIMEOUT)
    }

    /// Returns whether a request has just been throttled, or has been late on several connections.
    pub fn is_overloaded(&self) -> bool {
        self.client.hedging.lock().is_suspended()
    }

    /// Returns once the store has answered a write to `key`. Its condition is false, so it changes nothing.
    pub async fn probe_write(&self, key: &str) -> Result<(), StoreError> {
        let operation = Operation::ConditionalPut;
        Request::new(&self.client, operation, key, 0, Priority::Commit)?
            .execute(|attempt| async move {
                let mode = select_put_mode(Some(&Version("\"probe\"".to_owned())));
                attempt.write_object(Bytes::new(), mode).await.map(drop)
            })
            .await
    }
}
