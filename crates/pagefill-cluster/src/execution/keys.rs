//! Gives every copy of a request with an idempotency key the same outcome. `KeyTable` has the rules.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::{
    Durability, IdempotencyRecord, KeyId, KeyLookup, KeyOutcome, MAX_KEY_TIME_LEAD_MS, RequestId,
    TenantName, Txid,
};
use pagefill_protocol::keys::{CopyKind, Decision, KeyTable, Submission};
use pagefill_runtime::SingleFlight;
use pagefill_storage::{LogHead, StorageError, run_blocking};
use pagefill_volume::Change;
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    error::{ErrorCause, ErrorKind, RequestError},
    execution::{
        Executor,
        pipeline::{GateError, wait_for_dependency},
        streams::StreamClient,
    },
    message::{
        LogEntry, Pipeline, Reply, deadline::get_start_deadline, idempotency::IdempotencyKey,
        workload::run_parser,
    },
    peers::request_lease::RequestLease,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
    },
};

/// A larger response to a request without a key is not recorded.
pub(super) const MAX_RECORDED_RESPONSE_BYTES: usize = 16 << 10;
/// A running copy may continue for this long while its settlement waits. Every request of the settling
/// driver or proxy waits too.
const ABANDONED_COPY_TIMEOUT: Duration = Duration::from_millis(250);
/// No event announces that an entry without a transaction is durable.
const RECORD_POLL_INTERVAL: Duration = Duration::from_millis(2);
const ARCHIVE_RETRY_DELAY: Duration = Duration::from_secs(2);

/// An owner's part of the idempotency keys.
#[derive(Default)]
pub(crate) struct Keys {
    table: Mutex<KeyTable>,
    lock_released: Notify,
    archive_loads: SingleFlight<(), Result<(), StorageError>>,
    searches: SingleFlight<(), Result<bool, StorageError>>,
}

impl Keys {
    async fn load_archives(&self, replica: &Replica) -> Result<(), StorageError> {
        let log = replica.log.clone();
        let load = || async move { log.load_key_archives().await };
        (self.archive_loads.join_call((), load).await).unwrap_or(Ok(()))
    }
}

/// The right of one copy to run, or to decide its key's outcome.
pub(crate) struct KeyLock {
    owner: Arc<Owner>,
    key: IdempotencyKey,
    submission: OnceLock<Submission>,
}

impl Drop for KeyLock {
    fn drop(&mut self) {
        let keys = &self.owner.get_sessions().keys;
        keys.table.lock().end_copy(self.key.copy.key.id.name);
        keys.lock_released.notify_waiters();
    }
}

impl KeyLock {
    fn submit_outcome(&self, changes: Vec<Arc<Change>>, outcome: &KeyOutcome) -> &Submission {
        let (key, last_txid) = (self.key.copy.key, changes.last().map(|change| change.txid));
        let record = key.create_record(outcome);
        self.owner.submit_changes(changes, record.clone());
        let submission = Submission {
            record,
            txid: last_txid.unwrap_or_else(|| self.owner.commits.lock().last_txid),
            has_changes: last_txid.is_some(),
        };
        (self.owner.get_sessions().keys.table.lock())
            .add_submission(key.id.name, submission.clone());
        self.submission.get_or_init(|| submission)
    }

    /// Makes `outcome` that of every later copy, unless this one has committed.
    pub(super) async fn keep_outcome(
        &self,
        replica: &Replica,
        outcome: &KeyOutcome,
    ) -> Result<(), GateError> {
        let (owner, copy) = (&self.owner, self.key.copy);
        if self.submission.get().is_some() {
            return Ok(());
        }
        if !copy.needs_record() {
            let (mut table, now) = (
                owner.get_sessions().keys.table.lock(),
                owner.started_at.elapsed(),
            );
            table.add_unrecorded_outcome(copy.key.id.name, outcome.clone(), now);
            return Ok(());
        }
        // A settlement has no pages, and its client's reads wait for it, so a backlog does not refuse it.
        let result = match outcome {
            KeyOutcome::NotApplied => owner.wait_until_predecessor_fenced().await,
            _ => owner.wait_until_writable(replica).await,
        };
        result.map_err(GateError::Failed)?;
        let submission = self.submit_outcome(Vec::new(), outcome);
        Box::pin(wait_for_submission(replica, owner, submission)).await
    }
}

/// How a request's commit and its stream are identified.
#[derive(Clone)]
pub(crate) struct RequestName {
    pub id: RequestId,
    pub key_lock: Option<Arc<KeyLock>>,
}

impl From<RequestId> for RequestName {
    fn from(id: RequestId) -> Self {
        Self { id, key_lock: None }
    }
}

impl RequestName {
    pub fn get_key(&self) -> Option<&IdempotencyKey> {
        self.key_lock.as_ref().map(|lock| &lock.key)
    }

    /// Queues `changes` with the request's idempotency record. The caller holds the write lock.
    pub fn submit_changes(
        &self,
        owner: &Owner,
        changes: Vec<Arc<Change>>,
        response: Option<&Bytes>,
    ) {
        let Some(lock) = &self.key_lock else {
            let response = response.filter(|body| body.len() <= MAX_RECORDED_RESPONSE_BYTES);
            let record = IdempotencyRecord {
                request_id: self.id,
                response: response.cloned(),
            };
            return owner.submit_changes(changes, record);
        };
        let outcome = (response.cloned()).map_or(KeyOutcome::ResponseLost, KeyOutcome::Response);
        lock.submit_outcome(changes, &outcome);
    }
}

/// What a copy does once no other copy is running.
pub(super) enum KeyVerdict {
    Run(Arc<KeyLock>),
    Answer(KeyOutcome),
}

impl KeyVerdict {
    pub fn to_response(outcome: KeyOutcome) -> Result<Bytes, RequestError> {
        match outcome {
            KeyOutcome::Response(body) => Ok(body),
            KeyOutcome::ResponseLost => Err(ErrorCause::ResponseLost.into()),
            KeyOutcome::NotApplied => Err(ErrorKind::NotApplied.with_message(
                "the request's key is settled: it was not applied, and never will be",
            )),
        }
    }
}

fn has_record(entry: &LogEntry, matches: impl Fn(RequestId) -> bool) -> bool {
    (entry.payload.idempotency_records.iter()).any(|record| matches(record.request_id))
}

/// Waits until the entry with the record of `submission` is durable.
async fn wait_for_submission(
    replica: &Replica,
    owner: &Owner,
    submission: &Submission,
) -> Result<(), GateError> {
    if submission.has_changes {
        return wait_for_dependency(replica, owner, submission.txid, true).await;
    }
    let request_id = submission.record.request_id;
    let is_durable = || {
        *owner.durable_txid.borrow() > submission.txid
            || (replica.driver).has_durable_entry(|entry| has_record(entry, |id| id == request_id))
            || (replica.log.lock_head().keys).has_key(KeyId::from(request_id).name)
    };
    let wait = async {
        while !is_durable() {
            sleep(RECORD_POLL_INTERVAL).await;
        }
    };
    let result = owner
        .stepped_down
        .run_until_cancelled(timeout(DURABILITY_TIMEOUT, wait));
    match result.await {
        // After a step down, the record that the head has may be a successor's.
        Some(Ok(())) if !owner.stepped_down.is_cancelled() => Ok(()),
        Some(Err(_)) => Err(GateError::Failed(ErrorKind::Unavailable.with_message(format!(
            "the request changed nothing, and its key has not become durable in {DURABILITY_TIMEOUT:?}"
        )))),
        _ => Err(GateError::SteppedDown),
    }
}

async fn decode_outcome(response: Option<Bytes>) -> Result<KeyOutcome, GateError> {
    let Some(response) = response else {
        return Ok(KeyOutcome::ResponseLost);
    };
    let outcome = run_parser(response.len(), move || KeyOutcome::decode(&response)).await;
    outcome.map_err(|error| GateError::Failed(ErrorKind::OutcomeUnknown.with_message(error)))
}

fn report_failure(kind: ErrorKind, message: impl ToString) -> GateError {
    GateError::Failed(kind.with_message(message))
}

impl Owner {
    /// Loads the key archives of a `replicated` tenant after `start_delay`, so that a request with a
    /// new key needs no store in an outage. Any other tenant loads them for its first such request.
    pub async fn preload_key_archives(
        self: Arc<Self>,
        replica: Arc<Replica>,
        start_delay: Duration,
    ) {
        sleep(start_delay).await;
        let mut stored = self.stored.subscribe();
        loop {
            let is_due = {
                let head = replica.log.lock_head();
                if head.keys.get_gap_end().is_none() {
                    return;
                }
                head.state.durability == Durability::Replicated
                    && head.keys.needs_archives(&head.state)
            };
            if !is_due {
                _ = stored.changed().await;
            } else if let Err(error) = self.get_sessions().keys.load_archives(&replica).await {
                tracing::debug!(tenant = %replica.tenant, %error, "cannot load the key archives");
                sleep(ARCHIVE_RETRY_DELAY).await;
            }
        }
    }

    /// Returns the table without its expired entries. The caller has locked `head` first, so that the
    /// writer, which needs the table for each commit, does not wait for that lock too.
    fn lock_key_table(&self, head: &LogHead) -> MutexGuard<'_, KeyTable> {
        let mut table = self.get_sessions().keys.table.lock();
        table.remove_expired_entries(self.started_at.elapsed(), |name, txid| {
            head.state.txid > txid || head.keys.has_key(name)
        });
        table
    }
}

impl Replica {
    /// Frees the idempotency records and outcomes that no copy needs any more.
    pub fn remove_expired_requests(&self) {
        let now_ms = self.log.bucket.store.get_unix_time_ms();
        let mut head = self.log.lock_head();
        head.remove_expired_idempotency_records(now_ms);
        if let Some(owner) = self.get_owner() {
            drop(owner.lock_key_table(&head));
        }
    }

    /// Returns whether a record of the key `name` is among the entries that a successor's seal will carry.
    fn has_unsealed_key(&self, owner: &Owner, name: u64) -> bool {
        let has_name = |id| KeyId::from(id).name == name;
        owner.get_epoch() < owner.first_epoch
            && (self.driver)
                .find_in_entries(&self.log.lock_head(), |entry| {
                    has_record(entry, has_name).then_some(())
                })
                .is_some()
    }
}

impl Executor {
    /// Refuses a new key that the log could not retain as promised.
    fn check_new_key(
        &self,
        replica: &Replica,
        owner: &Owner,
        key: &IdempotencyKey,
    ) -> Result<(), GateError> {
        match key.copy.key.origin {
            Some(origin) => {
                let lead_ms =
                    (origin.time_ms).saturating_sub(self.process.store.get_unix_time_ms());
                if lead_ms > MAX_KEY_TIME_LEAD_MS {
                    let message =
                        format!("the key's time is {lead_ms} ms ahead of the store's clock");
                    return Err(report_failure(ErrorKind::KeyRefused, message));
                }
            }
            None => {
                let unstored_count = owner.get_sessions().keys.table.lock().count_submissions();
                if replica.log.lock_head().keys.is_full(unstored_count) {
                    let message =
                        "the tenant has 1,000,000 idempotency keys of the last 10 minutes";
                    return Err(report_failure(ErrorKind::Overloaded, message));
                }
            }
        }
        Ok(())
    }

    /// Refuses to run a copy after its deadline, which a client with a wrong clock can then correct.
    fn check_key_deadline(&self, key: &IdempotencyKey) -> Result<(), GateError> {
        let now_ms = self.process.store.get_deadline_time_ms();
        match (key.deadline_ms).and_then(|deadline_ms| now_ms.checked_sub(deadline_ms)) {
            Some(delay_ms) => {
                let message = format!("the key's deadline has passed by {delay_ms} ms");
                Err(report_failure(ErrorKind::KeyRefused, message))
            }
            None => Ok(()),
        }
    }

    /// Returns the lease of the copy that holds the lock of the key `name`.
    fn find_running_copy(&self, owner: &Owner, name: u64) -> Option<Arc<RequestLease>> {
        let request_id = (owner.get_sessions().keys.table.lock()).get_running_copy(name)?;
        self.peers.leases.find_lease(request_id)
    }

    pub fn handle_renewal(&self, tenant: &TenantName, name: u64, deadline_ms: u64) -> Reply {
        let owner = self.replicas.find_owner(tenant);
        let Some(lease) = owner.and_then(|(_, owner)| self.find_running_copy(&owner, name)) else {
            return Reply::Refused;
        };
        lease.renew_key_deadline(|| {
            Duration::from_millis(
                deadline_ms.saturating_sub(self.process.store.get_deadline_time_ms()),
            )
        });
        Reply::Done
    }

    /// Waits until no other copy with `key` runs, and decides what this one does.
    pub(super) async fn decide_copy(
        &self,
        replica: &Arc<Replica>,
        owner: &Arc<Owner>,
        pipeline: &Pipeline,
        key: IdempotencyKey,
        request_id: RequestId,
        lease: &Arc<RequestLease>,
    ) -> Result<KeyVerdict, GateError> {
        (self.check_grant(replica, pipeline.grant)).map_err(GateError::Failed)?;
        // That epoch's owner may have run a copy, and may still have the stream.
        if (pipeline.baton.stream).is_some_and(|(epoch, _)| epoch > owner.get_own_epoch()) {
            let message = "the baton is of a later epoch than the tenant's owner";
            return Err(report_failure(ErrorKind::Unavailable, message));
        }
        let (sessions, name) = (owner.get_sessions(), key.copy.key.id.name);
        let (keys, deadline) = (
            &sessions.keys,
            get_start_deadline(pipeline.grant.deadline, Instant::now()),
        );
        let create_lock = || KeyLock {
            owner: owner.clone(),
            key,
            submission: OnceLock::new(),
        };
        let report_store_error = |error: StorageError| GateError::Failed(error.into());
        // The release of any other key's lock also ends a wait, which must not restart this timeout.
        let mut stop_at = None;
        loop {
            if replica.has_unsealed_key(owner, name) {
                let seal = timeout(
                    DURABILITY_TIMEOUT,
                    owner.wait_until_stored(replica, Txid::ZERO),
                );
                let Ok(Ok(())) = Box::pin(seal).await else {
                    return Err(GateError::SteppedDown);
                };
            }
            let lock_released = keys.lock_released.notified();
            let (decision, stream_id) = {
                let head = replica.log.lock_head();
                let mut table = owner.lock_key_table(&head);
                let decision =
                    table.begin_copy(&key.copy, request_id, || match key.replayed_epoch {
                        Some(epoch) if head.state.has_discontinuity_after(epoch) => {
                            KeyLookup::Obsolete
                        }
                        _ => head.keys.look_up_key(&key.copy.key, &head.state),
                    });
                (decision, table.get_request_id(name))
            };
            let needs_search = |lookup| {
                key.copy
                    .needs_search(lookup, &replica.log.lock_head().state)
            };
            if matches!(&decision, Decision::Logged(lookup) if needs_search(lookup))
                && Instant::now() < deadline
                && !lease.is_cancelled()
            {
                let log = replica.log.clone();
                let search = || async move { log.search_earlier_keys().await };
                // Without the store, the key stays undecided.
                if !matches!(
                    keys.searches.join_call((), search).await,
                    Some(Ok(false) | Err(_))
                ) {
                    continue;
                }
            }
            let outcome = match decision {
                Decision::Run => {
                    let lock = create_lock();
                    // The owner had every earlier commit when it looked only if it is still the owner.
                    if owner.stepped_down.is_cancelled() {
                        return Err(GateError::SteppedDown);
                    }
                    self.check_new_key(replica, owner, &key)?;
                    self.check_key_deadline(&key)?;
                    return Ok(KeyVerdict::Run(lock.into()));
                }
                Decision::Conclude(outcome) => {
                    let lock = create_lock();
                    if outcome == KeyOutcome::NotApplied {
                        let connections = (sessions.streams).take_settled_streams(
                            &pipeline.baton,
                            name,
                            stream_id,
                        );
                        run_blocking(move || drop(connections)).await;
                        if owner.stepped_down.is_cancelled() {
                            return Err(GateError::SteppedDown);
                        }
                    }
                    if key.copy.needs_record() {
                        self.check_new_key(replica, owner, &key)?;
                    }
                    lock.keep_outcome(replica, &outcome).await?;
                    outcome
                }
                Decision::Wait => {
                    let _waiting_copy = (self.find_running_copy(owner, name))
                        .filter(|_| key.copy.kind != CopyKind::Settle)
                        .map(|running| running.register_waiting_copy(lease));
                    let stop_time = *stop_at.get_or_insert(Instant::now() + ABANDONED_COPY_TIMEOUT);
                    tokio::select! {
                        biased;
                        () = owner.stepped_down.cancelled() => return Err(GateError::SteppedDown),
                        () = lock_released => continue,
                        // A router that still waits sends the copy again.
                        _ = lease.wait_for_expiry() => return Err(GateError::SteppedDown),
                        () = sleep_until(deadline) => {
                            let message = "another copy of the request is still running";
                            return Err(report_failure(ErrorKind::OutcomeUnknown, message));
                        }
                        () = sleep_until(stop_time), if key.copy.kind == CopyKind::Settle => {
                            if let Some(lease) = self.find_running_copy(owner, name) {
                                lease.stop_write();
                            }
                            stop_at = None;
                            continue;
                        }
                    }
                }
                Decision::Replay(submission) => {
                    Box::pin(wait_for_submission(replica, owner, &submission)).await?;
                    decode_outcome(submission.record.response).await?
                }
                Decision::Reused => {
                    let message = "the Idempotency-Key was used for a request with another body";
                    return Err(report_failure(ErrorKind::KeyReused, message));
                }
                Decision::Logged(KeyLookup::Found {
                    response: None,
                    position,
                    ..
                }) => {
                    let read = Box::pin(replica.log.read_key_response(key.copy.key, position));
                    let report_error = |error| {
                        let message = format!(
                            "the request has run, but its response cannot be read: {error}"
                        );
                        report_failure(ErrorKind::OutcomeUnknown, message)
                    };
                    decode_outcome(read.await.map_err(report_error)?).await?
                }
                Decision::Logged(KeyLookup::Found { response, .. }) => {
                    decode_outcome(response).await?
                }
                Decision::Logged(KeyLookup::NeedsArchives) => {
                    (keys.load_archives(replica).await).map_err(report_store_error)?;
                    continue;
                }
                Decision::Logged(KeyLookup::Obsolete) => {
                    let message = "the tenant was deleted or restored in place after the request was first sent; this copy did not run";
                    return Err(report_failure(ErrorKind::KeyObsolete, message));
                }
                Decision::Logged(KeyLookup::Undecidable | KeyLookup::Absent) => {
                    let message = "the key is too old to tell whether it was applied";
                    return Err(report_failure(ErrorKind::KeyRefused, message));
                }
            };
            // The client has the stream's baton through this copy.
            if let Some(stream_id) = stream_id {
                sessions
                    .streams
                    .replace_client(stream_id, StreamClient::new(lease, Some(&key)));
            }
            return Ok(KeyVerdict::Answer(outcome));
        }
    }
}
