//! Takes a client's request to a server that can answer it, through any failure on the way.

use std::{
    future::ready,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt, Stream, StreamExt,
    channel::oneshot,
    future::{BoxFuture, Fuse, FusedFuture, maybe_done},
    stream::FuturesUnordered,
};
use pagefill_format::{Epoch, NodeIdentity, Ownership, TenantName};
use pagefill_hrana::PipelineRequest;
use pagefill_sql::Intent;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    CallError, ErrorKind, Grant, Node, RequestError,
    message::{Attempt, Pipeline, Reply, Request, Retry, Route, TenantRequest},
    peers::{FAILURE_TIMEOUT, request_lease::LeaseGrantor},
    placement::rank_members,
    request_log::log_rerouted_request,
    routing::crash_limit::TrackedSql,
    workload::ParsedPipeline,
};

/// Passing over a standby or a later candidate makes another server open the tenant. That adds load
/// to a cluster that may only be slow, so it takes this much silence plus the ping jitter margin.
const FALLBACK_SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_CANDIDATE_COUNT: usize = 8;
const ROUTING_TIMEOUT: Duration = Duration::from_secs(15);
/// The limit with the time that was spent on former owners.
pub(crate) const MAX_ROUTING_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// How long a write that is known to be applied waits for the response to its abandoned attempt.
const LATE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
/// While a fallback candidate has a request, its router pings a replicated group's owner this often.
const OWNER_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PREFETCH_REQUEST_BYTES: usize = 256 << 10;

/// A call's result, its peer and the time at which it was sent.
type FinishedCall = (Result<Reply, CallError>, NodeIdentity, Instant);

/// The call of an attempt that a retry has replaced. Resolves to its `Reply::Response`, if any.
type AbandonedCall<'a> = BoxFuture<'a, Option<Reply>>;

/// Paces the rounds of one request, and ends them at a deadline.
struct Rounds {
    started_at: Instant,
    timeout: Duration,
    count: u32,
}

impl Rounds {
    fn new() -> Self {
        Self {
            started_at: Instant::now(),
            timeout: ROUTING_TIMEOUT,
            count: 0,
        }
    }

    /// Does not count a call that was sent at `sent_at` and redirected to a later epoch. Its server
    /// may have held it throughout a handover or an open, which can outlast `ROUTING_TIMEOUT`.
    fn exclude_call(&mut self, sent_at: Instant) {
        self.timeout = (self.timeout + sent_at.elapsed()).min(MAX_ROUTING_TIMEOUT);
    }

    /// The first few rounds follow routes at once; later ones back off.
    async fn start_next(&mut self, tenant: &TenantName) -> Result<(), RequestError> {
        self.count += 1;
        if self.count > 5 {
            sleep(RETRY_DELAY * (self.count - 5).min(10)).await;
        }
        let message =
            || format!("no server took a request for tenant {tenant} within {ROUTING_TIMEOUT:?}");
        (self.started_at.elapsed() < self.timeout)
            .then_some(())
            .ok_or_else(|| ErrorKind::Unavailable.with_message(message()))
    }
}

impl Node {
    /// Returns the servers to try in order: the owner, its standby, its witness, and then the members by rank.
    fn iter_candidates(
        &self,
        tenant: &TenantName,
        route: Option<&Route>,
    ) -> impl Iterator<Item = NodeIdentity> + Send {
        let named: Vec<_> = route
            .into_iter()
            .flat_map(|route| &route.ownership)
            .flat_map(Ownership::iter_members)
            .cloned()
            .collect();
        let ranked = std::iter::once(named.clone()).flat_map(move |named| {
            let members = self.get_members();
            let mut ranked: Vec<_> = rank_members(&members, tenant)
                .into_iter()
                .filter(|member| !named.contains(member))
                .collect();
            ranked.truncate(8 * MAX_CANDIDATE_COUNT);
            ranked.sort_by_cached_key(|member| self.peers.get_silence(member) >= FAILURE_TIMEOUT);
            // This server comes last at the latest, in case it is the only one left.
            let others = ranked.into_iter().take(MAX_CANDIDATE_COUNT).cloned();
            others.chain([self.identity.clone()]).collect::<Vec<_>>()
        });
        named.into_iter().chain(ranked)
    }

    /// Returns the reply to the call of `candidate` among `calls`, unless that call fails or is
    /// refused, or `candidate` stays silent for `FAILURE_TIMEOUT`.
    async fn wait_for_slow_candidate(
        &self,
        candidate: &NodeIdentity,
        calls: impl Stream<Item = FinishedCall> + Unpin,
    ) -> Option<Reply> {
        let mut candidate_calls = calls.filter(|(_, peer, _)| ready(peer == candidate));
        tokio::select! {
            biased;
            finished = candidate_calls.next() => match finished? {
                (Ok(Reply::Failed(_) | Reply::Refused) | Err(_), ..) => None,
                (Ok(reply), ..) => Some(reply),
            },
            () = self.peers.wait_for_silence(candidate, FAILURE_TIMEOUT) => None,
        }
    }

    /// Returns `owner` once it answers a ping. It never returns for `None`.
    async fn wait_for_owner_return(&self, owner: Option<&NodeIdentity>) -> NodeIdentity {
        let Some(owner) = owner else {
            return std::future::pending().await;
        };
        loop {
            sleep(OWNER_RETRY_INTERVAL).await;
            if self.peers.probe(owner, FAILURE_TIMEOUT).await.is_some() {
                return owner.clone();
            }
        }
    }

    /// `sql` is present if `request` makes `peer` run a client's SQL.
    async fn call_candidate(
        &self,
        peer: &NodeIdentity,
        request: Request,
        sql: Option<&TrackedSql<'_>>,
    ) -> Result<Reply, CallError> {
        let call = self.peers.call(peer, request);
        let Some(sql) = sql else {
            return call.await;
        };
        match sql.check_crash_limit().await {
            Ok(()) => sql.track_call(peer, call).await,
            Err(error) => Ok(Reply::Failed(error)),
        }
    }

    /// Sends `request` to the first candidate, and to the next whenever the latest fails, refuses or
    /// falls silent. Earlier calls stay open, and the first useful reply wins. An error ends the
    /// search, but a later candidate's yields to the reply of a first one that was only slow.
    async fn try_candidates(
        &self,
        mut candidates: impl Iterator<Item = NodeIdentity>,
        route: Option<&Route>,
        request: Request,
        sql: Option<&TrackedSql<'_>>,
    ) -> Result<Option<Reply>, RequestError> {
        let (mut calls, started_at) = (FuturesUnordered::new(), Instant::now());
        let (mut latest, mut candidate_count) = (None::<NodeIdentity>, 0);
        // The first candidate, while its call is open.
        let mut first = None;
        // Unlike the other candidates, it needs no store. So it is called again after a failure or refusal.
        let replicated_owner = (route.and_then(|route| route.ownership.as_ref()))
            .filter(|ownership| ownership.is_replicated)
            .map(|ownership| &ownership.owner);
        let mut unreached_owner = None;
        let start_call = |peer: NodeIdentity| {
            let (request, sent_at) = (request.clone(), Instant::now());
            async move {
                let result = self.call_candidate(&peer, request, sql).await;
                (result, peer, sent_at)
            }
        };
        let suspect_latest = |latest: Option<NodeIdentity>, candidate_count: usize| async move {
            match &latest {
                Some(peer)
                    if candidate_count > 1
                        || route.is_some_and(|route| route.get_standby() == Some(peer)) =>
                {
                    let threshold = FALLBACK_SUSPICION_TIMEOUT + self.peers.get_jitter_margin();
                    // The witness may open the tenant now. Its takeover does wait for that control.
                    let owner = route
                        .filter(|route| route.get_standby() == Some(peer))
                        .and_then(Route::get_owner);
                    self.wait_for_outage(peer, threshold, owner).await
                }
                Some(peer) => self.peers.wait_for_suspicion(peer).await,
                None => sleep(FAILURE_TIMEOUT).await,
            }
        };
        // Outlives an iteration, so that the owner's repeated refusals do not restart it.
        let mut suspicion = pin!(Fuse::terminated());
        loop {
            if latest.is_none() {
                suspicion.set(Fuse::terminated());
                latest = candidates.next();
                candidate_count += 1;
                match latest.clone() {
                    // Requests would only pile up behind a ping that has long gone unanswered.
                    Some(peer)
                        if (FAILURE_TIMEOUT..Duration::MAX)
                            .contains(&self.peers.get_silence(&peer)) =>
                    {
                        if replicated_owner == Some(&peer) {
                            unreached_owner = replicated_owner;
                        }
                        latest = None;
                        continue;
                    }
                    Some(peer) => calls.push({
                        if candidate_count == 1 {
                            first = Some(peer.clone());
                        }
                        start_call(peer)
                    }),
                    None if calls.is_empty() => return Ok(None),
                    None => {}
                }
            }
            if suspicion.is_terminated() {
                suspicion.set(suspect_latest(latest.clone(), candidate_count).fuse());
            }
            let finished = tokio::select! {
                biased;
                Some(finished) = calls.next() => Some(finished),
                () = &mut suspicion => None,
                owner = self.wait_for_owner_return(unreached_owner) => {
                    calls.push(start_call(owner.clone()));
                    (first, unreached_owner) = (Some(owner), None);
                    continue;
                }
            };
            if let Some((Ok(Reply::Refused) | Err(_), peer, _)) = &finished
                && replicated_owner == Some(peer)
            {
                unreached_owner = replicated_owner;
            }
            first.take_if(|first| finished.as_ref().is_some_and(|(_, peer, _)| peer == first));
            match finished {
                Some((Ok(Reply::Failed(error)), ..)) => {
                    let Some(first) = first else {
                        return Err(error);
                    };
                    let reply = self.wait_for_slow_candidate(&first, calls).await;
                    return reply.map(Some).ok_or(error);
                }
                Some((Ok(Reply::Refused) | Err(_), peer, _)) => {
                    drop(latest.take_if(|latest| *latest == peer))
                }
                Some((Ok(reply), peer, sent_at)) => {
                    if candidate_count > 1 {
                        log_rerouted_request(&request, &peer, [started_at, sent_at]);
                    }
                    return Ok(Some(reply));
                }
                None if latest.take().is_none() => return Ok(None),
                None => {}
            }
        }
    }

    /// Tries the tenant's candidates after the first `skipped_count`, unless `route` turns out to be stale.
    pub(crate) async fn call_candidates(
        &self,
        tenant: &TenantName,
        route: Option<&Route>,
        skipped_count: usize,
        request: TenantRequest,
        sql: Option<&TrackedSql<'_>>,
    ) -> Result<Option<Reply>, RequestError> {
        let candidates = self.iter_candidates(tenant, route).skip(skipped_count);
        let calls = self.try_candidates(candidates, route, request.address(tenant), sql);
        let Some(route) = route else {
            return calls.await;
        };
        tokio::select! {
            biased;
            reply = calls => reply,
            newer = self.find_newer_route(tenant, route) => Ok(Some(Reply::Route(newer))),
        }
    }

    /// Returns `None` if the request needs the owner after all.
    async fn route_read(
        &self,
        tenant: &TenantName,
        pipeline: &Pipeline,
        sql: &TrackedSql<'_>,
    ) -> Result<Option<Bytes>, RequestError> {
        let mut rounds = Rounds::new();
        loop {
            rounds.start_next(tenant).await?;
            let (route, sent_at) = (self.get_route(tenant), Instant::now());
            let request = TenantRequest::Read {
                pipeline: pipeline.clone(),
                known_route: route.clone(),
            };
            match self
                .call_candidates(tenant, route.as_ref(), 0, request, Some(sql))
                .await?
            {
                Some(Reply::Response { body, route }) => {
                    self.learn_route(tenant, route);
                    return Ok(Some(body));
                }
                Some(Reply::Route(newer)) => {
                    if route.is_some_and(|route| route.position.epoch < newer.position.epoch) {
                        rounds.exclude_call(sent_at);
                    }
                    self.learn_route(tenant, newer)
                }
                Some(_) => return Ok(None),
                None => {}
            }
        }
    }

    /// Asks for a live owner, starting with the standby if `skips_owner` is set.
    pub(crate) async fn request_owner(
        &self,
        tenant: &TenantName,
        prefetch: Option<&TrackedSql<'_>>,
        skips_owner: bool,
    ) -> Result<(), RequestError> {
        let route = self.get_route(tenant);
        let prefetch =
            prefetch.filter(|sql| sql.requests.get_byte_count() <= MAX_PREFETCH_REQUEST_BYTES);
        let request = TenantRequest::Acquire {
            prefetch: prefetch.map(|sql| sql.requests.clone()),
            known_route: route.clone(),
        };
        let skipped_count =
            usize::from(skips_owner && route.as_ref().and_then(Route::get_owner).is_some());
        if let Some(Reply::Route(route)) = self
            .call_candidates(tenant, route.as_ref(), skipped_count, request, prefetch)
            .await?
        {
            self.learn_route(tenant, route);
        }
        Ok(())
    }

    /// Returns once `owner` has fallen silent and another server or a later epoch has taken the place of `route`.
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
                newer.get_owner() == Some(owner) && self.peers.get_silence(owner) < FAILURE_TIMEOUT
            };
            if (self.get_route(tenant))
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
    fn address_owner(
        &self,
        tenant: &TenantName,
        route: &Route,
        request: TenantRequest,
    ) -> Option<(NodeIdentity, Request)> {
        let is_reachable = |peer: &&NodeIdentity| self.peers.get_silence(peer) < FAILURE_TIMEOUT;
        let owner = route.get_owner()?;
        if is_reachable(&owner) {
            return Some((owner.clone(), request.address(tenant)));
        }
        // An owner that keeps the tenant although it is silent here is cut off from this server alone.
        let relay = Request::Relay(owner.clone(), tenant.clone(), request.into());
        let has_answered = |peer: &NodeIdentity| {
            self.peers.get_load(peer).is_some() && self.peers.get_silence(peer).is_zero()
        };
        let receiver = (route.get_standby().filter(is_reachable).cloned())
            .or_else(|| self.iter_candidates(tenant, Some(route)).find(has_answered))?;
        Some((receiver, relay))
    }

    /// Delivers an operator's request to the owner. No attempt of it begins after the return.
    pub(crate) async fn route_to_owner(
        &self,
        tenant: &TenantName,
        create_request: impl Fn(Attempt) -> TenantRequest,
    ) -> Result<Reply, RequestError> {
        let grantor = LeaseGrantor::new(&self.peers);
        let result = (self.send_attempts(tenant, None, &grantor, create_request, None)).await;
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
    ) -> Result<Reply, RequestError> {
        let (request_id, mut retry) = (grantor.request_id, None::<Retry>);
        let mut min_epoch = Epoch::ZERO;
        let mut rounds = Rounds::new();
        let mut may_exclude_refusal = prefetch.is_some();
        let mut needs_lookup = !self.has_recent_route(tenant);
        let error = loop {
            if let Err(error) = rounds.start_next(tenant).await {
                break error;
            }
            let find_route = || {
                self.get_route(tenant)
                    .filter(|route| route.position.epoch >= min_epoch)
            };
            let is_usable = |route: Route| {
                route.get_owner().is_some_and(|owner| {
                    self.peers.get_silence(owner) < self.peers.get_hedge_timeout(owner)
                })
            };
            if needs_lookup || !find_route().is_some_and(is_usable) {
                let get_epoch = || self.get_route(tenant).map(|route| route.position.epoch);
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
                    self.learn_route(tenant, route);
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
                // An owner fails a retry only after it has found no receipt, or says that it cannot tell.
                Ok(Reply::Failed(error)) => return Err(error),
                Ok(reply) => return Ok(reply),
            }
        };
        match retry {
            Some(_) => Err(ErrorKind::OutcomeUnknown.with_message(format!(
                "the request's server failed, and it may or may not have been applied: {error}"
            ))),
            None => Err(error),
        }
    }

    /// Returns the response to `call`, unless `peer` stays silent for `FAILURE_TIMEOUT`.
    async fn wait_for_late_response(
        &self,
        peer: NodeIdentity,
        call: impl Future<Output = Result<Reply, CallError>>,
    ) -> Option<Reply> {
        tokio::select! {
            biased;
            reply = call => reply.ok().filter(|reply| matches!(reply, Reply::Response { .. })),
            () = self.peers.wait_for_silence(&peer, FAILURE_TIMEOUT) => None,
        }
    }

    /// Like `send_attempts`, but the first abandoned call stays open. No retry can replay a response
    /// that is too large for a receipt, whereas an owner that was only slow still sends it.
    async fn send_pipeline(
        &self,
        tenant: &TenantName,
        sql: &TrackedSql<'_>,
        grantor: &LeaseGrantor,
        pipeline: &Pipeline,
    ) -> Result<Reply, RequestError> {
        let is_first_retry = AtomicBool::new(false);
        let create_request = |attempt: Attempt| {
            let attempt_count = attempt.retry.map(|retry| retry.attempt_count);
            is_first_retry.store(attempt_count == Some(1), Relaxed);
            let pipeline = pipeline.clone();
            TenantRequest::Execute { pipeline, attempt }
        };
        let (sender, abandoned_call) = oneshot::channel::<AbandonedCall>();
        let attempts = self.send_attempts(tenant, Some(sql), grantor, create_request, Some(sender));
        let mut attempts = pin!(attempts);
        let mut late_response = pin!(maybe_done(async { abandoned_call.await.ok()?.await }));
        let result = tokio::select! {
            biased;
            result = &mut attempts => result,
            () = &mut late_response => attempts.await,
        };
        match result {
            // After any other error or more attempts, one other than the first may have committed.
            Err(error) if error.is_lost_response() && is_first_retry.load(Relaxed) => {
                _ = timeout(LATE_RESPONSE_TIMEOUT, &mut late_response).await;
                late_response.take_output().flatten().ok_or(error)
            }
            result => result,
        }
    }

    /// Executes a pipeline on whichever server can, and returns the JSON encoding of its response.
    pub async fn execute(
        &self,
        tenant: &TenantName,
        request: PipelineRequest,
        grant: impl Into<Grant>,
    ) -> Result<Bytes, RequestError> {
        let grant = grant.into();
        let pipeline = ParsedPipeline::new(request, grant.profile).await?;
        self.execute_parsed(tenant, &pipeline, grant).await
    }

    /// Like `execute`. The pipeline is encoded only if it goes to another server.
    pub async fn execute_parsed(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        let (baton, intent) = (parsed.baton.unwrap_or_default(), parsed.workload.intent);
        let pipeline = Pipeline {
            requests: parsed.into(),
            baton,
            grant,
        };
        let sql = TrackedSql::new(&pipeline.requests, &self.peers);
        let is_read = baton.stream.is_none() && intent == Intent::ReadOnly;
        if is_read && let Some(body) = self.route_read(tenant, &pipeline, &sql).await? {
            return Ok(body);
        }
        // A baton is the client's word, so its epoch may cause a lookup but never a takeover.
        let stream_epoch = baton.stream.map(|(epoch, _)| epoch);
        if stream_epoch > self.get_route(tenant).map(|route| route.position.epoch) {
            self.request_owner(tenant, None, false).await?;
        }
        let grantor = LeaseGrantor::new(&self.peers);
        let mut result = (self.send_pipeline(tenant, &sql, &grantor, &pipeline)).await;
        // After any other result, the owner's request table or a new epoch excludes a late attempt.
        if let Err(error) = &mut result
            && error.kind == ErrorKind::OutcomeUnknown
        {
            let is_query = intent == Intent::ReadOnly && !parsed.may_commit().await;
            match is_query {
                true => error.kind = ErrorKind::Unavailable,
                false => grantor.wait_for_expiry().await,
            }
        }
        match result? {
            Reply::Response { body, route } => {
                self.learn_route(tenant, route);
                Ok(body)
            }
            reply => Err(ErrorKind::Internal.with_message(format!("unexpected reply {reply:?}"))),
        }
    }
}
