//! Handles the attempts of a request that may write, or that continues a stream.

use std::{
    ops::ControlFlow,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use pagefill_format::{ExecutionCost, KeyOutcome, TenantName, Txid};
use pagefill_storage::IdempotencyLookup;
use tokio::time::{Instant, timeout};

use crate::{
    error::{ErrorCause, ErrorKind, RequestError, UNKNOWN_OUTCOME_CLAUSE},
    execution::{
        Executor,
        idempotency::AttemptGuard,
        keys::{KeyLock, KeyVerdict, RequestName},
        pipeline::{GateError, check_expiry, wait_for_dependency},
    },
    message::{Attempt, Pipeline, Reply, baton::Baton, idempotency::IdempotencyKey},
    peers::request_lease::RequestLease,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
    },
};

impl Executor {
    /// Returns the response of an earlier attempt, or `None` if there was none that had an effect.
    /// With a key, it only waits for the earlier attempts, and the key decides.
    async fn replay_response(
        &self,
        replica: &Replica,
        owner: &Owner,
        attempt: &Attempt,
        guard: &AttemptGuard,
        has_key: bool,
    ) -> Result<Option<Bytes>, GateError> {
        let Some(retry) = &attempt.retry else {
            return Ok(None);
        };
        let report_unknown =
            |cause: &str| GateError::Failed(ErrorKind::OutcomeUnknown.with_message(cause));
        if let Some(previous) = &guard.previous {
            let wait = timeout(
                2 * DURABILITY_TIMEOUT,
                owner.stepped_down.run_until_cancelled(previous.cancelled()),
            );
            wait.await.map_err(|_| {
                report_unknown("an earlier attempt of the request is still running")
            })?;
        }
        if has_key {
            return Ok(None);
        }
        if let Some(body) = owner
            .get_sessions()
            .streams
            .find_response(attempt.request_id)
        {
            return Ok(Some(body));
        }
        let (lookup, txid) = replica
            .find_idempotency_record(attempt.request_id, retry)
            .map_err(GateError::Failed)?;
        // The owner held every earlier epoch's commits when it looked only if it is still the owner.
        check_expiry(owner, &Baton::default(), false)?;
        wait_for_dependency(replica, owner, txid, true).await?;
        match lookup {
            IdempotencyLookup::NotApplied => Ok(None),
            IdempotencyLookup::Applied(Some(body)) => Ok(Some(body)),
            IdempotencyLookup::Applied(None) => {
                Err(GateError::Failed(ErrorCause::ResponseLost.into()))
            }
            IdempotencyLookup::Unknown => Err(report_unknown(&format!(
                "the request's server failed{UNKNOWN_OUTCOME_CLAUSE}"
            ))),
        }
    }

    /// Returns the response of an earlier attempt or copy, or else the lock of the key with which to run.
    #[allow(
        clippy::too_many_arguments,
        reason = "those of the attempt, and its owner"
    )]
    async fn decide_attempt(
        &self,
        replica: &Arc<Replica>,
        owner: &Arc<Owner>,
        pipeline: &Pipeline,
        guard: &AttemptGuard,
        attempt: &Attempt,
        key: Option<IdempotencyKey>,
        lease: &Arc<RequestLease>,
    ) -> Result<ControlFlow<Bytes, Option<Arc<KeyLock>>>, GateError> {
        if let Some(body) = self
            .replay_response(replica, owner, attempt, guard, key.is_some())
            .await?
        {
            return Ok(ControlFlow::Break(body));
        }
        let Some(key) = key else {
            return Ok(ControlFlow::Continue(None));
        };
        let verdict = self.decide_copy(replica, owner, pipeline, key, attempt.request_id, lease);
        match Box::pin(verdict).await {
            Ok(KeyVerdict::Run(lock)) => Ok(ControlFlow::Continue(Some(lock))),
            Ok(KeyVerdict::Answer(outcome)) => (KeyVerdict::to_response(outcome)
                .map(ControlFlow::Break))
            .map_err(GateError::Failed),
            // The router's earlier attempt of this copy may have been applied.
            Err(GateError::Failed(error))
                if attempt.retry.is_some() && error.kind != ErrorKind::KeyReused =>
            {
                Err(GateError::Failed(
                    ErrorKind::OutcomeUnknown.with_message(error),
                ))
            }
            Err(error) => Err(error),
        }
    }

    pub async fn handle_execute(
        self: &Arc<Self>,
        tenant: &TenantName,
        pipeline: Pipeline,
        attempt: Attempt,
        key: Option<IdempotencyKey>,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let arrived_at = Instant::now();
        let redirect = || self.routes.redirect_attempt(tenant, attempt.epoch);
        let Some((replica, owner)) = self.replicas.find_owner(tenant) else {
            return Ok(redirect());
        };
        let _activity = replica.keep_active();
        let Some(guard) = owner.begin_attempt(&attempt) else {
            return Ok(redirect());
        };
        let execute = async {
            // A refusal would deny the router's earlier attempt, which may have been applied.
            // The next request of an open stream has no recorded response, and may hold the write lock.
            if key.is_some()
                && attempt.retry.is_none()
                && !owner.get_sessions().streams.has_stream(&pipeline.baton)
            {
                self.admission.admit_keyed_copy(&replica).await?;
            }
            let decision =
                self.decide_attempt(&replica, &owner, &pipeline, &guard, &attempt, key, lease);
            let key_lock = match decision.await {
                Ok(ControlFlow::Continue(key_lock)) => key_lock,
                Ok(ControlFlow::Break(body)) => {
                    let cpu_time = replica.get_account().record_replay(body.len());
                    let cost = ExecutionCost {
                        cpu_time_us: cpu_time.as_micros() as u64,
                        ..ExecutionCost::default()
                    };
                    self.meter.record_cost(tenant, cost);
                    let route = replica.get_route();
                    return Ok(Some(Reply::Response { body, route }));
                }
                Err(GateError::SteppedDown) => return Ok(None),
                Err(GateError::Failed(error)) => return Err(error),
            };
            // An open stream may hold the write lock for which all admitted requests are waiting.
            // Streams have a limit of their own, and one request each.
            let _permits = if pipeline.baton.get_stream_id().is_some() {
                replica.request_count.fetch_add(1, Relaxed);
                None
            } else {
                Some(
                    self.admission
                        .admit_pipeline(&replica, pipeline.requests.get_byte_count())
                        .await?,
                )
            };
            let name = RequestName {
                id: attempt.request_id,
                key_lock,
            };
            let reply = self
                .execute_as_owner(&replica, &owner, &pipeline, &name, Some(lease), arrived_at)
                .await?;
            if let (Some(lock), Some(Reply::Response { body, .. })) = (&name.key_lock, &reply) {
                match lock
                    .keep_outcome(&replica, &KeyOutcome::Response(body.clone()))
                    .await
                {
                    Ok(()) => {}
                    Err(GateError::SteppedDown) => return Ok(None),
                    Err(GateError::Failed(error)) => return Err(error),
                }
            }
            Ok(reply)
        };
        // A former owner commits nothing more, and without the store the request's pages never arrive.
        let abandon = async {
            owner.stepped_down.cancelled().await;
            self.replication.wait_for_store_loss().await
        };
        let result = tokio::select! {
            biased;
            result = execute => result,
            () = abandon => return Ok(Reply::Interrupted),
        };
        if result
            .as_ref()
            .is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown)
        {
            // A later attempt must find this one's idempotency record, if it has one.
            let (txid, owner) = (owner.commits.lock().last_txid, owner.clone());
            owner
                .clone()
                .spawn(async move { drop((owner.wait_until_durable(txid).await, guard)) });
        } else if attempt.retry.is_some() || (key.is_some() && result.is_err()) {
            // Until this owner's seal has won, another successor's may, with an earlier attempt in it.
            let seal = timeout(
                DURABILITY_TIMEOUT,
                owner.wait_until_stored(&replica, Txid::ZERO),
            );
            if !matches!(seal.await, Ok(Ok(()))) {
                return Ok(Reply::Interrupted);
            }
        }
        Ok(result?.unwrap_or_else(redirect))
    }
}
