//! Tries a tenant's servers in order, and hedges to the next when one becomes unresponsive.

use std::{future::ready, pin::pin, time::Duration};

use futures::{
    FutureExt, Stream, StreamExt,
    future::{Fuse, FusedFuture},
    stream::FuturesUnordered,
};
use pagefill_format::{NodeIdentity, Ownership, TenantName};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    error::{ErrorKind, RequestError},
    message::{Reply, Request, TenantRequest, route::Route},
    peers::failure_detector::FAILURE_TIMEOUT,
    placement::rank_members,
    routing::{Router, crash_limit::TrackedSql},
    transport::CallError,
};

/// Passing over a standby or a later candidate makes another server open the tenant. That adds load
/// to a cluster that may only be slow, so it takes this long without a reply plus the ping jitter margin.
const FALLBACK_SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_CANDIDATE_COUNT: usize = 8;
/// While a fallback candidate has a request, its router pings a replicated group's owner this often.
const OWNER_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// A request returns to a replicated group's owner for this long, even if a fallback candidate has failed.
/// A store that denies requests fails the fallback at once.
pub(crate) const OWNER_RETURN_TIMEOUT: Duration = Duration::from_secs(5);

/// Logs, at debug level, a request that was also sent to a server after its first candidate.
pub(crate) fn log_rerouted_request(
    request: &Request,
    server: &NodeIdentity,
    [started_at, sent_at]: [Instant; 2],
) {
    if let Request::Tenant(tenant, _) = request {
        let [detection_ms, call_ms] =
            [sent_at - started_at, sent_at.elapsed()].map(|time| time.as_micros() as f64 / 1000.0);
        tracing::debug!(target: "pagefill_cluster::request_log", %tenant, server = server.id, detection_ms, call_ms, "rerouted request");
    }
}

/// A call's result, its peer and the time at which it was sent.
type FinishedCall = (Result<Reply, CallError>, NodeIdentity, Instant);

impl Router {
    /// Returns the servers to try in order: the owner, its standby, its witness, and then the members by rank.
    /// The last group of a closed tenant comes first too, as it has the files.
    pub(super) fn iter_candidates(
        &self,
        tenant: &TenantName,
        route: Option<&Route>,
    ) -> impl Iterator<Item = NodeIdentity> + Send {
        let last_owned_route = (route.filter(|route| route.ownership.is_none()))
            .and_then(|_| self.routes.get_last_owned_route(tenant));
        let named: Vec<_> = (last_owned_route.as_ref().or(route))
            .into_iter()
            .flat_map(|route| route.ownership.as_deref())
            .flat_map(Ownership::iter_members)
            .cloned()
            .collect();
        let ranked = std::iter::once(named.clone()).flat_map(move |named| {
            let members = self.registry.get_members();
            let mut ranked: Vec<_> = rank_members(&members, tenant)
                .into_iter()
                .filter(|member| !named.contains(member))
                .collect();
            ranked.truncate(8 * MAX_CANDIDATE_COUNT);
            ranked.sort_by_cached_key(|member| {
                self.peers.get_unresponsive_duration(member) >= FAILURE_TIMEOUT
            });
            // This server comes last at the latest, in case it is the only one left.
            let others = ranked.into_iter().take(MAX_CANDIDATE_COUNT).cloned();
            others
                .chain([self.process.identity.clone()])
                .collect::<Vec<_>>()
        });
        named.into_iter().chain(ranked)
    }

    /// Returns the reply to the call of `candidate` among `calls`, unless that call fails or is
    /// refused, or `candidate` stays unresponsive for `FAILURE_TIMEOUT`.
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
            () = self.peers.wait_until_unresponsive(candidate, FAILURE_TIMEOUT) => None,
        }
    }

    /// Returns `owner` once it answers a ping. It never returns for `None`.
    async fn wait_for_owner_return(&self, owner: Option<&NodeIdentity>) -> NodeIdentity {
        let Some(owner) = owner else {
            return std::future::pending().await;
        };
        loop {
            sleep(OWNER_RETRY_INTERVAL).await;
            if Box::pin(self.peers.probe(owner, FAILURE_TIMEOUT))
                .await
                .is_some()
            {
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
        let is_read = matches!(&request, Request::Tenant(_, request) if matches!(**request, TenantRequest::Read { .. }));
        let call = pin!(match is_read {
            true => self.peers.call_read(peer, request).left_future(),
            false => self.peers.call(peer, request).right_future(),
        });
        let Some(sql) = sql else {
            return call.await;
        };
        match sql.check_crash_limit().await {
            Ok(()) => sql.track_call(peer, call).await,
            Err(error) => Ok(Reply::Failed(error)),
        }
    }

    /// Sends `request` to the first candidate, and to the next whenever the latest fails, refuses or
    /// becomes unresponsive. Earlier calls stay open, and the first useful reply wins. An error ends the
    /// search, but a later candidate's yields to the reply of a first one that was only slow,
    /// or of a replicated group's owner that returns within `OWNER_RETURN_TIMEOUT`.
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
            // `FuturesUnordered` would allocate its size twice, and copy it four times.
            Box::pin(async move {
                let result = self.call_candidate(&peer, request, sql).await;
                (result, peer, sent_at)
            })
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
                    Box::pin(self.peers.wait_for_outage(peer, threshold, owner)).await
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
                            .contains(&self.peers.get_unresponsive_duration(&peer)) =>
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
                Some((Ok(Reply::Failed(error)), peer, _)) => {
                    let owner = replicated_owner
                        .filter(|owner| **owner != peer && error.kind == ErrorKind::Unavailable);
                    let deadline = started_at + OWNER_RETURN_TIMEOUT;
                    loop {
                        if let Some(first) = &first
                            && let Some(reply) =
                                Box::pin(self.wait_for_slow_candidate(first, &mut calls)).await
                        {
                            return Ok(Some(reply));
                        }
                        if owner.is_none() || Instant::now() >= deadline {
                            return Err(error);
                        }
                        let owner_return = timeout_at(deadline, self.wait_for_owner_return(owner));
                        let Ok(owner) = Box::pin(owner_return).await else {
                            return Err(error);
                        };
                        calls.clear();
                        calls.push(start_call(owner.clone()));
                        first = Some(owner);
                    }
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
    pub(super) async fn call_candidates(
        &self,
        tenant: &TenantName,
        route: Option<&Route>,
        skipped_count: usize,
        request: TenantRequest,
        sql: Option<&TrackedSql<'_>>,
    ) -> Result<Option<Reply>, RequestError> {
        let candidates = self.iter_candidates(tenant, route).skip(skipped_count);
        let calls = pin!(self.try_candidates(candidates, route, request.address(tenant), sql));
        let Some(route) = route else {
            return calls.await;
        };
        tokio::select! {
            biased;
            reply = calls => reply,
            newer = self.find_newer_route(tenant, route) => Ok(Some(Reply::Route(newer))),
        }
    }
}
