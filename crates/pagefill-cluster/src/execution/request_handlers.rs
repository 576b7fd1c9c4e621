//! Handles the requests that a router sends: reads, attempts of a write, and demands for an owner.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::{RequestId, TenantName, Txid};
use pagefill_sql::Intent;
use pagefill_storage::{ReceiptLookup, StorageError};
use pagefill_store::Priority;
use tokio::time::{Instant, timeout};

use crate::{
    ErrorKind, Node, RequestError,
    execution::{
        baton::Baton,
        idempotency::AttemptGuard,
        pipeline::{GateError, check_expiry, wait_for_dependency},
    },
    failover::{owner_lookup::join_lookup, takeover::TakeoverCause},
    message::{Attempt, Pipeline, Reply, Route},
    peers::request_lease::RequestLease,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
    },
    workload::PipelineRequests,
};

/// A read is run again when the volume or its owner changes under it.
const MAX_READ_ATTEMPT_COUNT: usize = 4;
const CUT_OFF_TIMEOUT: Duration = Duration::from_millis(100);

impl Node {
    /// Returns a redirect or a refusal if this server is not the owner and should not open the tenant.
    fn find_redirect(&self, tenant: &TenantName, known_route: Option<&Route>) -> Option<Reply> {
        if self.find_owner(tenant).is_some() {
            return None;
        }
        self.get_route(tenant)
            .filter(|route| route.supersedes(known_route))
            .filter(|route| {
                route
                    .get_owner()
                    .is_some_and(|owner| *owner != self.identity)
            })
            .map(Reply::Route)
            .or_else(|| {
                let is_yielding = self
                    .find_replica(tenant)
                    .is_some_and(|replica| replica.driver.is_yielding());
                (is_yielding || !self.is_ready()).then_some(Reply::Refused)
            })
    }

    /// Runs a request that any server may answer, and refuses it if this one stops or is cut off from the store.
    pub(crate) async fn run_with_store(
        &self,
        request: impl Future<Output = Result<Reply, RequestError>>,
    ) -> Result<Reply, RequestError> {
        tokio::select! {
            biased;
            result = request => result,
            () = self.wait_for_cut_off() => Ok(Reply::Refused),
            // A replica that opens from now on runs none of its tasks.
            () = self.stopping.cancelled() => Ok(Reply::Refused),
        }
    }

    /// Returns once this server is cut off from the store, and a request that needs no store has had time to end.
    async fn wait_for_cut_off(&self) {
        let mut is_cut_off = self.bucket_lease.is_cut_off.subscribe();
        _ = is_cut_off.wait_for(|is_cut_off| *is_cut_off).await;
        // An owner's group can still confirm a read of local pages.
        tokio::time::sleep(CUT_OFF_TIMEOUT).await;
    }

    pub(crate) async fn handle_read(
        self: &Arc<Self>,
        tenant: &TenantName,
        pipeline: Pipeline,
        known_route: Option<Route>,
    ) -> Result<Reply, RequestError> {
        let arrived_at = Instant::now();
        for _ in 0..MAX_READ_ATTEMPT_COUNT {
            if let Some(reply) = self.find_redirect(tenant, known_route.as_ref()) {
                return Ok(reply);
            }
            let replica = self.open_replica(tenant, Priority::Urgent).await?;
            let _permits = self.admit_request(&replica, pipeline.requests.get_byte_count())?;
            let reply = match replica.get_owner() {
                Some(owner) => {
                    self.execute_as_owner(
                        &replica,
                        &owner,
                        &pipeline,
                        RequestId::generate(),
                        None,
                        arrived_at,
                    )
                    .await?
                }
                None => {
                    self.execute_as_follower(&replica, &pipeline, arrived_at)
                        .await?
                }
            };
            if let Some(reply) = reply {
                return Ok(reply);
            }
        }
        match self
            .find_replica(tenant)
            .is_some_and(|replica| replica.is_deleted())
        {
            true => Err(StorageError::TenantNotFound(tenant.clone()).into()),
            false => Ok(Reply::Refused),
        }
    }

    /// Returns the response of an earlier attempt, or `None` if there was none that had an effect.
    async fn replay_response(
        &self,
        replica: &Replica,
        owner: &Owner,
        attempt: &Attempt,
        guard: &AttemptGuard,
    ) -> Result<Option<Bytes>, GateError> {
        let Some(retry) = &attempt.retry else {
            return Ok(None);
        };
        let report_unknown =
            |cause| GateError::Failed(ErrorKind::OutcomeUnknown.with_message(cause));
        if let Some(previous) = &guard.previous {
            let wait = timeout(
                2 * DURABILITY_TIMEOUT,
                owner.stepped_down.run_until_cancelled(previous.cancelled()),
            );
            wait.await.map_err(|_| {
                report_unknown("an earlier attempt of the request is still running")
            })?;
        }
        if let Some(body) = owner.streams.find_response(attempt.request_id) {
            return Ok(Some(body));
        }
        let (lookup, txid) = replica
            .find_receipt(attempt.request_id, retry)
            .map_err(GateError::Failed)?;
        // The owner held every earlier epoch's commits when it looked only if it is still the owner.
        check_expiry(owner, &Baton::default(), false)?;
        wait_for_dependency(replica, owner, txid, true).await?;
        match lookup {
            ReceiptLookup::NotApplied => Ok(None),
            ReceiptLookup::Applied(Some(body)) => Ok(Some(body)),
            ReceiptLookup::Applied(None) => {
                Err(GateError::Failed(RequestError::new_lost_response()))
            }
            ReceiptLookup::Unknown => Err(report_unknown(
                "the write's server failed, and it may or may not have been applied",
            )),
        }
    }

    pub(crate) async fn handle_execute(
        self: &Arc<Self>,
        tenant: &TenantName,
        pipeline: Pipeline,
        attempt: Attempt,
        lease: &Arc<RequestLease>,
    ) -> Result<Reply, RequestError> {
        let arrived_at = Instant::now();
        let redirect = || self.redirect_attempt(tenant, attempt.epoch);
        let Some((replica, owner)) = self.find_owner(tenant) else {
            return Ok(redirect());
        };
        let Some(guard) = owner.begin_attempt(&attempt) else {
            return Ok(redirect());
        };
        let execute = async {
            match self
                .replay_response(&replica, &owner, &attempt, &guard)
                .await
            {
                Ok(None) => {}
                Ok(Some(body)) => {
                    return Ok(Some(Reply::Response {
                        body,
                        route: replica.get_route(),
                    }));
                }
                Err(GateError::SteppedDown) => return Ok(None),
                Err(GateError::Failed(error)) => return Err(error),
            }
            // An open stream may hold the write lock for which all admitted requests are waiting.
            // Streams have a limit of their own, and one request each.
            let _permits = if pipeline.baton.get_stream_id().is_some() {
                replica.request_count.fetch_add(1, Relaxed);
                None
            } else {
                Some(self.admit_request(&replica, pipeline.requests.get_byte_count())?)
            };
            let (request_id, lease) = (attempt.request_id, Some(lease));
            self.execute_as_owner(&replica, &owner, &pipeline, request_id, lease, arrived_at)
                .await
        };
        // A former owner commits nothing more, and without the store the request's pages never arrive.
        let abandon = async {
            owner.stepped_down.cancelled().await;
            self.wait_for_cut_off().await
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
            // A later attempt must find this one's receipt, if it has one.
            let (txid, owner) = (owner.commits.lock().last_txid, owner.clone());
            owner
                .clone()
                .spawn(async move { drop((owner.wait_until_durable(txid).await, guard)) });
        } else if attempt.retry.is_some() {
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

    pub(crate) async fn handle_acquire(
        self: &Arc<Self>,
        tenant: &TenantName,
        prefetch: Option<PipelineRequests>,
        known_route: Option<Route>,
    ) -> Result<Reply, RequestError> {
        // A lookup may precede the commit that the admitted requests wait for, so it needs no admission.
        if let Some((replica, _)) = self.find_owner(tenant) {
            return Ok(Reply::Route(replica.get_route()));
        }
        if let Some(reply) = self.find_redirect(tenant, known_route.as_ref()) {
            return Ok(reply);
        }
        let _open_admission = self.admit_open(tenant).await?;
        let open = || self.open_replica(tenant, Priority::Urgent);
        let find_route = async |replica: Arc<Replica>| {
            replica.follower.lock().last_use = Instant::now();
            let workload = match &prefetch {
                Some(requests) => Some(requests.load_workload(Default::default()).await?),
                None => None,
            };
            let has_request = workload
                .as_ref()
                .is_some_and(|workload| workload.intent != Intent::ReadOnly);
            let create_lookup = || {
                let (node, replica) = (self.clone(), replica.clone());
                async move {
                    let _permits = node.admit_request(&replica, 0)?;
                    let cause = TakeoverCause::Demand { has_request };
                    node.acquire_ownership(&replica, cause).await
                }
            };
            let get_owned_route = || replica.get_owner().map(|_| replica.get_route());
            let lookups = &replica.owner_lookups;
            let takeover = join_lookup(lookups, has_request, create_lookup, get_owned_route);
            self.overlap_prefetch(&replica, workload.as_ref(), takeover)
                .await
        };
        let acquire = async |replica: Arc<Replica>| {
            let wait = std::pin::pin!(find_route(replica.clone()));
            self.limit_lookup_wait(&replica, wait).await
        };
        match acquire(open().await?).await {
            // The replica may have been that of a deleted tenant, whose name is in use again.
            Err(error) if error.kind == ErrorKind::TenantNotFound => acquire(open().await?).await,
            result => result,
        }
        .map(Reply::Route)
    }
}
