//! Takes a client's request to a server that can answer it, through any failure on the way.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use pagefill_format::TenantName;
use pagefill_sql::Intent;
use tokio::time::{Instant, sleep};

use crate::{
    error::{ErrorKind, RequestError, UNKNOWN_OUTCOME_CLAUSE},
    message::{
        Pipeline, Reply, TenantRequest,
        deadline::{report_missed_deadline, run_until_deadline},
        grant::Grant,
        route::Route,
        workload::ParsedPipeline,
    },
    peers::request_lease::LeaseGrantor,
    routing::{Router, crash_limit::TrackedSql, rounds::Rounds},
};

/// The owner answers at the deadline too, and unlike a router it knows whether a write has committed.
const OWNER_REPLY_TIMEOUT: Duration = Duration::from_millis(100);
/// A server that is about to exit still answers a keyed request that takes less than this.
const EXIT_GRACE_PERIOD: Duration = Duration::from_secs(1);
pub(crate) const MAX_PREFETCH_REQUEST_BYTES: usize = 256 << 10;

impl ParsedPipeline {
    /// Returns whether a server other than the owner may answer it.
    pub(crate) fn is_plain_read(&self) -> bool {
        self.baton.is_none_or(|baton| baton.stream.is_none())
            && self.workload.intent == Intent::ReadOnly
            && self.key.is_none_or(|key| key.allows_plain_read())
    }

    pub(crate) fn create_message(&self, grant: Grant) -> Pipeline {
        Pipeline {
            requests: self.into(),
            baton: self.baton.unwrap_or_default(),
            grant,
        }
    }
}

impl Router {
    /// Returns `None` if the request needs the owner after all.
    async fn route_read(
        &self,
        tenant: &TenantName,
        pipeline: &Pipeline,
        sql: &TrackedSql<'_>,
    ) -> Result<Option<Bytes>, RequestError> {
        let mut rounds = Rounds::new();
        loop {
            rounds.start_next(self, tenant).await?;
            let (route, sent_at) = (self.routes.get_route(tenant), Instant::now());
            let request = TenantRequest::Read {
                pipeline: pipeline.clone(),
                known_route: route.clone(),
            };
            match self
                .call_candidates(tenant, route.as_ref(), 0, request, Some(sql))
                .await?
            {
                Some(Reply::Response { body, route }) => {
                    self.routes.learn_route(tenant, route);
                    return Ok(Some(body));
                }
                Some(Reply::Route(newer)) => {
                    if route.is_some_and(|route| route.position.epoch < newer.position.epoch) {
                        rounds.exclude_call(sent_at);
                    }
                    self.routes.learn_route(tenant, newer)
                }
                Some(_) => return Ok(None),
                None => {}
            }
        }
    }

    /// Asks for a live owner, starting with the standby if `skips_owner` is set.
    pub async fn request_owner(
        &self,
        tenant: &TenantName,
        prefetch: Option<&TrackedSql<'_>>,
        skips_owner: bool,
    ) -> Result<(), RequestError> {
        let route = self.routes.get_route(tenant);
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
            self.routes.learn_route(tenant, route);
        }
        Ok(())
    }

    /// Returns the JSON encoding of the response to `parsed`, from whichever server can execute it.
    pub async fn execute_parsed(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        let pipeline = parsed.create_message(grant);
        let sql = TrackedSql::new(&pipeline.requests, &self.peers);
        if parsed.is_plain_read() {
            let read = run_until_deadline(
                grant.deadline,
                pin!(self.route_read(tenant, &pipeline, &sql)),
            )
            .await;
            if let Some(body) = read.ok_or_else(report_missed_deadline)?? {
                return Ok(body);
            }
        }
        // Boxed, so that a read does not copy it.
        Box::pin(self.route_pipeline(tenant, parsed, &pipeline, &sql)).await
    }

    /// Like `execute_parsed`, for a read that a follower has answered with `Reply::NeedsOwner`.
    pub async fn execute_on_owner(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        grant: Grant,
    ) -> Result<Bytes, RequestError> {
        let pipeline = parsed.create_message(grant);
        let sql = TrackedSql::new(&pipeline.requests, &self.peers);
        Box::pin(self.route_pipeline(tenant, parsed, &pipeline, &sql)).await
    }

    /// Like `execute_parsed`, for a pipeline that only the owner may execute.
    async fn route_pipeline(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        pipeline: &Pipeline,
        sql: &TrackedSql<'_>,
    ) -> Result<Bytes, RequestError> {
        let (baton, grant, intent) = (pipeline.baton, pipeline.grant, parsed.workload.intent);
        // A baton is the client's word, so its epoch may cause a lookup but never a takeover.
        let stream_epoch = baton.stream.map(|(epoch, _)| epoch);
        if stream_epoch
            > self
                .routes
                .get_route(tenant)
                .map(|route| route.position.epoch)
        {
            let lookup = pin!(self.request_owner(tenant, None, false));
            (run_until_deadline(grant.deadline, lookup).await)
                .ok_or_else(report_missed_deadline)??;
        }
        let grantor = LeaseGrantor::new(&self.peers);
        let key = parsed.prepare_key(grant).await;
        let deadline = grant
            .deadline
            .map(|deadline| deadline + OWNER_REPLY_TIMEOUT);
        let has_key_deadline = key.is_some_and(|key| key.deadline_ms.is_some());
        let mut is_exiting = false;
        let send = async {
            let wait_for_exit = async {
                sleep(EXIT_GRACE_PERIOD).await;
                self.exit_due.cancelled().await
            };
            tokio::select! {
                biased;
                result = self.send_pipeline(tenant, sql, &grantor, pipeline, key) => result,
                () = wait_for_exit, if key.is_some() => {
                    // A run cannot commit without its router. But the repetition of a statement on
                    // a stream with state, or with no deadline, gets that run's response and stream.
                    is_exiting = true;
                    if !has_key_deadline || baton.stream.is_some() {
                        grantor.detach_attempts();
                    }
                    let message = "the server that forwards the request is shutting down; repeat it under its key";
                    Err(ErrorKind::OutcomeUnknown.with_message(message))
                }
            }
        };
        let result = run_until_deadline(deadline, pin!(send)).await;
        let mut result = result.unwrap_or_else(|| match grantor.may_have_run() {
            true => Err(ErrorKind::OutcomeUnknown
                .with_message("the request's deadline passed before its server answered")),
            false => Err(report_missed_deadline()),
        });
        if (result.as_ref()).is_err_and(|error| {
            matches!(error.kind, ErrorKind::KeyRefused | ErrorKind::KeyObsolete)
        }) {
            // The client's next key takes its position from the route.
            _ = self.request_owner(tenant, None, false).await;
        }
        // After any other result, the owner's request table or a new epoch excludes a late attempt.
        if let Err(error) = &mut result
            && error.kind == ErrorKind::OutcomeUnknown
        {
            let is_query = intent == Intent::ReadOnly && !parsed.may_commit().await;
            match is_query {
                // After `UNAVAILABLE`, a driver takes a new key, and cannot get the running query's stream.
                true if is_exiting && baton.stream.is_some() => {}
                true => {
                    error.kind = ErrorKind::Unavailable;
                    error.message = error.message.replace(UNKNOWN_OUTCOME_CLAUSE, "");
                }
                // No read settles the write before its deadline, so the client's next copy need not wait.
                false if has_key_deadline => {}
                false => grantor.wait_for_expiry().await,
            }
        }
        match result? {
            Reply::Response { body, route } => {
                self.routes.learn_route(tenant, route);
                Ok(body)
            }
            reply => Err(ErrorKind::Internal.with_message(format!("unexpected reply {reply:?}"))),
        }
    }
}
