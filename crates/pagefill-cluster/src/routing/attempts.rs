//! Delivers a request to the owner so that it takes effect at most once.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, maybe_done},
};
use pagefill_format::{Epoch, NodeIdentity, TenantName};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    error::{ErrorCause, ErrorKind, RequestError, UNKNOWN_OUTCOME_CLAUSE},
    message::{
        Attempt, Pipeline, Reply, Request, Retry, TenantRequest, idempotency::IdempotencyKey,
        route::Route,
    },
    peers::{failure_detector::FAILURE_TIMEOUT, request_lease::LeaseGrantor},
    routing::{
        Router,
        crash_limit::TrackedSql,
        rounds::{RETRY_DELAY, ROUTING_TIMEOUT, Rounds},
    },
    transport::CallError,
};

/// How long a write that is known to be applied waits for the response to its abandoned attempt.
const LATE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);

/// The call of an attempt that a retry has replaced. Resolves to its `Reply::Response`, if any.
type AbandonedCall<'a> = BoxFuture<'a, Option<Reply>>;

impl Router {
    /// Returns once `owner` has become unresponsive and another server or a later epoch has taken the place of `route`.
    async fn wait_for_successor(
        &self,
        tenant: &TenantName,
        owner: &NodeIdentity,
        route: &Route,
        prefetch: Option<&TrackedSql<'_>>,
    ) {
        loop {
            self.peers.wait_for_suspicion(owner).await;
            _ = self.request_owner(tenant, prefetch, true).await;
            // A retry would go straight to the same process, which still has the first attempt.
            let is_same_receiver = |newer: &Route| {
                newer.get_owner() == Some(owner)
                    && self.peers.get_unresponsive_duration(owner) < FAILURE_TIMEOUT
            };
            if (self.routes.get_route(tenant))
                .is_some_and(|newer| newer.supersedes(Some(route)) && !is_same_receiver(&newer))
            {
                return;
            }
            if self.peers.get_failure_duration(owner) > ROUTING_TIMEOUT {
                return;
            }
            sleep(5 * RETRY_DELAY).await;
        }
    }

    /// Returns the server to send `request` to, and the message that gets it to the owner of `route`.
    pub(super) fn address_owner(
        &self,
        tenant: &TenantName,
        route: &Route,
        request: TenantRequest,
    ) -> Option<(NodeIdentity, Request)> {
        let is_reachable =
            |peer: &&NodeIdentity| self.peers.get_unresponsive_duration(peer) < FAILURE_TIMEOUT;
        let owner = route.get_owner()?;
        if is_reachable(&owner) {
            return Some((owner.clone(), request.address(tenant)));
        }
        // An owner that keeps the tenant although it is unresponsive here is cut off from this server alone.
        let relay = Request::Relay(owner.clone(), tenant.clone(), request.into());
        let has_answered = |peer: &NodeIdentity| {
            self.peers.get_load(peer).is_some()
                && self.peers.get_unresponsive_duration(peer).is_zero()
        };
        let receiver = (route.get_standby().filter(is_reachable).cloned())
            .or_else(|| self.iter_candidates(tenant, Some(route)).find(has_answered))?;
        Some((receiver, relay))
    }

    /// Delivers an operator's request to the owner. No attempt of it begins after the return.
    pub async fn route_to_owner(
        &self,
        tenant: &TenantName,
        create_request: impl Fn(Attempt) -> TenantRequest,
    ) -> Result<Reply, RequestError> {
        let grantor = LeaseGrantor::new(&self.peers);
        let result =
            (self.send_attempts(tenant, None, &grantor, create_request, None, false)).await;
        grantor.wait_for_expiry().await;
        result
    }

    /// Delivers a request to the owner so that it takes effect at most once.
    ///
    /// Once an attempt may have been delivered, the next goes to the same epoch or a later one, whose
    /// owner finds out whether it was applied. `abandoned_call` gets the first call that a retry replaces.
    async fn send_attempts<'a>(
        &'a self,
        tenant: &TenantName,
        prefetch: Option<&TrackedSql<'_>>,
        grantor: &'a LeaseGrantor,
        create_request: impl Fn(Attempt) -> TenantRequest,
        mut abandoned_call: Option<oneshot::Sender<AbandonedCall<'a>>>,
        has_key: bool,
    ) -> Result<Reply, RequestError> {
        let (request_id, mut retry) = (grantor.request_id, None::<Retry>);
        let mut min_epoch = Epoch::ZERO;
        let mut rounds = Rounds::new();
        let mut may_exclude_refusal = prefetch.is_some();
        // Without a key, a retry is looked up among the commits after the route's txid.
        let mut needs_lookup = !has_key && !self.routes.has_recent_route(tenant);
        let error = loop {
            if let Err(error) = rounds.start_next(self, tenant).await {
                break error;
            }
            let find_route = || {
                self.routes
                    .get_route(tenant)
                    .filter(|route| route.position.epoch >= min_epoch)
            };
            let is_usable = |route: Route| {
                route.get_owner().is_some_and(|owner| {
                    self.peers.get_unresponsive_duration(owner)
                        < self.peers.get_hedge_timeout(owner)
                })
            };
            if needs_lookup || !find_route().is_some_and(is_usable) {
                let get_epoch = || {
                    self.routes
                        .get_route(tenant)
                        .map(|route| route.position.epoch)
                };
                let (known_epoch, sent_at) = (get_epoch(), Instant::now());
                if let Err(error) = self.request_owner(tenant, prefetch, false).await {
                    // Only an owner can tell whether an earlier attempt was applied.
                    if retry.is_some() && error.kind == ErrorKind::Overloaded {
                        continue;
                    }
                    break error;
                }
                if get_epoch() > known_epoch {
                    rounds.exclude_call(sent_at);
                }
            }
            let Some(route) = find_route() else { continue };
            let (epoch, sent_at) = (route.position.epoch, Instant::now());
            let request = create_request(Attempt {
                epoch,
                request_id,
                retry,
            });
            let Some((receiver, request)) = self.address_owner(tenant, &route, request) else {
                continue;
            };
            let call = async {
                let peer = receiver.clone();
                let mut call = Box::pin(async move { grantor.call(&peer, request).await });
                tokio::select! {
                    biased;
                    reply = &mut call => return reply,
                    () = self.wait_for_successor(tenant, &receiver, &route, prefetch) => {}
                }
                if let Some(sender) = abandoned_call.take() {
                    _ = sender.send(self.wait_for_late_response(receiver.clone(), call).boxed());
                }
                Err(CallError::Lost)
            };
            let reply = match prefetch {
                Some(sql) => match sql.check_crash_limit().await {
                    Ok(()) => sql.track_call(&receiver, call).await,
                    Err(error) => break error,
                },
                None => call.await,
            };
            needs_lookup = true;
            match reply {
                Ok(Reply::Route(route)) => {
                    if route.position.epoch > epoch {
                        rounds.exclude_call(sent_at);
                    }
                    self.routes.learn_route(tenant, route);
                    needs_lookup = false;
                }
                // The owner runs an attempt's number only once, also if its lease has expired.
                Ok(Reply::Refused) | Err(CallError::NotSent) => {
                    // A pipeline whose lease was revoked is refused only at its commit.
                    if may_exclude_refusal && sent_at.elapsed() > ROUTING_TIMEOUT / 2 {
                        may_exclude_refusal = false;
                        rounds.exclude_call(sent_at);
                    }
                    retry.iter_mut().for_each(|retry| retry.attempt_count += 1)
                }
                Ok(Reply::Interrupted) | Err(CallError::Lost) => {
                    grantor.record_lost_attempt();
                    min_epoch = epoch;
                    let retry = retry.get_or_insert_with(|| {
                        rounds = Rounds::new();
                        Retry {
                            attempt_count: 0,
                            first_epoch: epoch,
                            durable_txid: route.txid,
                        }
                    });
                    retry.attempt_count += 1;
                }
                // An owner fails a retry only after it has found no idempotency record, or says that it cannot tell.
                Ok(Reply::Failed(error)) => return Err(error),
                Ok(reply) => return Ok(reply),
            }
        };
        match retry {
            Some(_) => Err(ErrorKind::OutcomeUnknown.with_message(format!(
                "the request's server failed{UNKNOWN_OUTCOME_CLAUSE}: {error}"
            ))),
            None => Err(error),
        }
    }

    /// Returns the response to `call`, unless `peer` stays unresponsive for `FAILURE_TIMEOUT`.
    async fn wait_for_late_response(
        &self,
        peer: NodeIdentity,
        call: impl Future<Output = Result<Reply, CallError>>,
    ) -> Option<Reply> {
        tokio::select! {
            biased;
            reply = call => reply.ok().filter(|reply| matches!(reply, Reply::Response { .. })),
            () = self.peers.wait_until_unresponsive(&peer, FAILURE_TIMEOUT) => None,
        }
    }

    /// Like `send_attempts`, but the first abandoned call stays open. No retry can replay a response
    /// that is too large for an idempotency record, whereas an owner that was only slow still sends it.
    pub(super) async fn send_pipeline(
        &self,
        tenant: &TenantName,
        sql: &TrackedSql<'_>,
        grantor: &LeaseGrantor,
        pipeline: &Pipeline,
        key: Option<IdempotencyKey>,
    ) -> Result<Reply, RequestError> {
        let is_first_retry = AtomicBool::new(false);
        let create_request = |attempt: Attempt| {
            let attempt_count = attempt.retry.map(|retry| retry.attempt_count);
            is_first_retry.store(attempt_count == Some(1), Relaxed);
            let pipeline = pipeline.clone();
            match key {
                Some(key) => TenantRequest::ExecuteWithKey {
                    pipeline,
                    attempt,
                    key,
                },
                None => TenantRequest::Execute { pipeline, attempt },
            }
        };
        let (sender, abandoned_call) = oneshot::channel::<AbandonedCall>();
        let attempts = self.send_attempts(
            tenant,
            Some(sql),
            grantor,
            create_request,
            Some(sender),
            key.is_some(),
        );
        let mut attempts = pin!(attempts);
        let mut late_response = pin!(maybe_done(async { abandoned_call.await.ok()?.await }));
        let result = tokio::select! {
            biased;
            result = &mut attempts => result,
            () = &mut late_response => attempts.await,
        };
        match result {
            // After any other error or more attempts, one other than the first may have committed.
            Err(error)
                if error.cause == Some(ErrorCause::ResponseLost)
                    && is_first_retry.load(Relaxed) =>
            {
                _ = timeout(LATE_RESPONSE_TIMEOUT, &mut late_response).await;
                late_response.take_output().flatten().ok_or(error)
            }
            result => result,
        }
    }
}
