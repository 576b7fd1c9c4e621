//! Executes a request at most once, however often and wherever its router sends it.
//!
//! An attempt is valid in one epoch, and its commit records its request id and response. A retry
//! goes to the same epoch or a later one. In the same epoch the owner's table orders it with the
//! earlier attempts. In a later one, the log shows whether an earlier attempt committed.

use std::{collections::HashMap, sync::Arc};

use pagefill_format::{Epoch, RequestId, Txid};
use pagefill_storage::IdempotencyLookup;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{
    error::{ErrorKind, RequestError},
    message::{Attempt, Retry},
    replication::{owner::Owner, replica::Replica},
};

/// An owner that remembers more retries than this begins a new epoch, in which they are all invalid.
const MAX_RETRIED_REQUEST_COUNT: usize = 65_536;

struct RequestState {
    /// Of the latest attempt that has arrived. The first attempt has number 0.
    number: u32,
    epoch: Epoch,
    /// Cancelled once that attempt, and each earlier one, has ended and its commit is durable.
    finished: CancellationToken,
}

/// The requests that are running, and those of this epoch that were retried.
#[derive(Default)]
pub(crate) struct RequestTable(Mutex<HashMap<RequestId, RequestState>>);

/// Held by an attempt until it has ended and its commit, if any, is durable.
pub(crate) struct AttemptGuard {
    owner: Arc<Owner>,
    request_id: RequestId,
    finished: CancellationToken,
    /// The attempt that this one must wait for.
    pub previous: Option<CancellationToken>,
}

impl Drop for AttemptGuard {
    fn drop(&mut self) {
        let mut requests = self.owner.get_sessions().requests.0.lock();
        if requests
            .get(&self.request_id)
            .is_some_and(|state| state.number == 0)
        {
            requests.remove(&self.request_id);
        }
        let finished = self.finished.clone();
        match self
            .previous
            .take()
            .filter(|previous| !previous.is_cancelled())
        {
            Some(previous) => self.owner.spawn(async move {
                previous.cancelled().await;
                finished.cancel()
            }),
            None => finished.cancel(),
        }
    }
}

impl RequestTable {
    /// Forgets the retries of the epochs before `epoch`. Returns whether too many remain.
    pub fn remove_expired_requests(&self, epoch: Epoch) -> bool {
        let mut requests = self.0.lock();
        requests.retain(|_, state| state.epoch >= epoch || !state.finished.is_cancelled());
        requests.len() > MAX_RETRIED_REQUEST_COUNT
    }
}

impl Owner {
    /// Returns `None` if the attempt is for another epoch, or a later attempt has overtaken it.
    pub fn begin_attempt(self: &Arc<Self>, attempt: &Attempt) -> Option<AttemptGuard> {
        let mut requests = self.get_sessions().requests.0.lock();
        let previous = requests.get(&attempt.request_id);
        let number = attempt.retry.map_or(0, |retry| retry.attempt_count);
        if attempt.epoch != self.get_epoch() || previous.is_some_and(|state| state.number >= number)
        {
            return None;
        }
        let finished = CancellationToken::new();
        let state = RequestState {
            number,
            epoch: attempt.epoch,
            finished: finished.clone(),
        };
        Some(AttemptGuard {
            owner: self.clone(),
            request_id: attempt.request_id,
            finished,
            previous: requests
                .insert(attempt.request_id, state)
                .map(|state| state.finished),
        })
    }
}

impl Replica {
    /// Finds out whether an earlier attempt of a request has committed, and returns a txid that
    /// must be durable before that is revealed.
    pub fn find_idempotency_record(
        &self,
        request_id: RequestId,
        retry: &Retry,
    ) -> Result<(IdempotencyLookup, Txid), RequestError> {
        let head = self.log.lock_head();
        if head.state.first_epoch > retry.first_epoch {
            return Err(ErrorKind::OutcomeUnknown.with_message(format!(
                "the request's server failed, and tenant {} was deleted and created again since",
                self.tenant
            )));
        }
        let unstored = self.driver.find_in_entries(&head, |entry| {
            let idempotency_record = (entry.payload.idempotency_records.iter())
                .find(|idempotency_record| idempotency_record.request_id == request_id)?;
            Some((
                IdempotencyLookup::Applied(idempotency_record.response.clone()),
                entry.txid,
            ))
        });
        Ok(unstored.unwrap_or_else(|| {
            (
                head.find_idempotency_record(request_id, retry.durable_txid),
                Txid::ZERO,
            )
        }))
    }
}
