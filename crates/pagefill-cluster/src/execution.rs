//! Executes a pipeline on this server, and holds its response at the output gate.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::future::OptionFuture;
use pagefill_format::{RequestId, Txid};
use pagefill_hrana::{Intent, StreamRequest, classify_requests};
use pagefill_sqlite::{Connection, Workload};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, timeout},
};

use crate::{
    ErrorKind, Node, RequestError,
    commit::get_upload_allowance,
    group::ConfirmationError,
    job::Job,
    message::{Pipeline, Reply},
    owner::{DURABILITY_TIMEOUT, Owner, SteppedDown},
    replica::Replica,
    request_log::log_slow_request,
    streams::{Baton, report_expired_stream},
};

const BYTES_PER_ADMISSION: usize = 256 << 10;

pub(crate) enum GateError {
    SteppedDown,
    Failed(RequestError),
}

impl From<ConfirmationError> for GateError {
    fn from(error: ConfirmationError) -> Self {
        match error {
            ConfirmationError::NeedsOwner => Self::SteppedDown,
            ConfirmationError::Storage(error) => Self::Failed(error.into()),
        }
    }
}

pub(crate) fn parse_workload(
    requests: &[u8],
    connection: Option<&Connection>,
) -> Result<Arc<Workload>, RequestError> {
    let requests: Vec<StreamRequest> = serde_json::from_slice(requests)
        .map_err(|error| ErrorKind::InvalidRequest.with_message(error))?;
    let stored_sql = connection
        .map(|connection| connection.session.get_stored_sql())
        .unwrap_or_default();
    Ok(Arc::new(Workload {
        intent: classify_requests(&requests),
        requests,
        stored_sql,
    }))
}

/// Resumes the pipeline's stream, or checks that there is room for one that it may leave open.
async fn create_owner_job(
    replica: &Arc<Replica>,
    owner: &Arc<Owner>,
    pipeline: &Pipeline,
    request_id: RequestId,
) -> Result<Job, RequestError> {
    let connection = owner.streams.resume(&pipeline.baton)?;
    let workload = parse_workload(&pipeline.requests, connection.as_ref())?;
    if connection.is_none()
        && workload.intent != Intent::ReadOnly
        && !matches!(workload.requests.last(), Some(StreamRequest::Close))
    {
        drop(owner.stream_gate.read().await);
        owner.streams.check_capacity()?;
    }
    Ok(Job {
        replica: replica.clone(),
        owner: Some((owner.clone(), request_id)),
        workload,
        baton: pipeline.baton,
        access: pipeline.grant.access,
        connection,
    })
}

/// Fails if a request that did not commit may have read discarded commits. Stepping down discards
/// those that are not known to be durable. The request can then run again, unless it is in a stream.
pub(crate) fn check_expiry(
    owner: &Owner,
    baton: &Baton,
    is_expired: bool,
) -> Result<(), GateError> {
    match (
        is_expired || owner.stepped_down.is_cancelled(),
        baton.stream,
    ) {
        (false, _) => Ok(()),
        (true, Some(_)) => Err(GateError::Failed(report_expired_stream())),
        (true, None) => Err(GateError::SteppedDown),
    }
}

/// Waits until `txid` is durable. `has_committed` says whether the request itself committed.
pub(crate) async fn wait_for_dependency(
    replica: &Replica,
    owner: &Owner,
    txid: Txid,
    has_committed: bool,
) -> Result<(), GateError> {
    let limit = DURABILITY_TIMEOUT + get_upload_allowance(replica.volume.get_change_bytes());
    let result = timeout(limit, owner.wait_until_durable(txid)).await;
    let result = result.map(|result| result.map_err(|SteppedDown| GateError::SteppedDown));
    result.unwrap_or_else(|_| {
        let (kind, consequence) = match has_committed {
            true => (ErrorKind::OutcomeUnknown, "it may still be applied"),
            false => (ErrorKind::Unavailable, "the result depends on it"),
        };
        Err(GateError::Failed(kind.with_message(format!(
            "txid {txid} has not become durable in {limit:.0?}; {consequence}"
        ))))
    })
}

impl Node {
    /// Refuses at once when too many requests are waiting, in the tenant or on the server.
    /// A large request counts as several, which bounds the memory of those that wait.
    pub(crate) fn admit_request(
        &self,
        replica: &Replica,
        byte_count: usize,
    ) -> Result<[OwnedSemaphorePermit; 2], RequestError> {
        let permit_count = 1 + (byte_count / BYTES_PER_ADMISSION) as u32;
        replica.request_count.fetch_add(1, Relaxed);
        let refuse = |scope: &str| {
            ErrorKind::Overloaded.with_message(format!("too many requests are waiting {scope}"))
        };
        let tenant_permit = replica
            .admission
            .clone()
            .try_acquire_many_owned(permit_count)
            .map_err(|_| refuse("in this tenant"))?;
        Ok([
            tenant_permit,
            self.admission
                .clone()
                .try_acquire_many_owned(permit_count)
                .map_err(|_| refuse("on this server"))?,
        ])
    }

    /// Returns `None` if nothing was executed because `owner` has stepped down.
    pub(crate) async fn execute_as_owner(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        owner: &Arc<Owner>,
        pipeline: &Pipeline,
        request_id: RequestId,
        arrived_at: Instant,
    ) -> Result<Option<Reply>, RequestError> {
        self.check_grant(replica, pipeline.grant)?;
        let job = create_owner_job(replica, owner, pipeline, request_id).await?;
        let needs_write_lock = job.needs_write_lock();
        if needs_write_lock {
            match owner.check_write_backlog(replica).await {
                Err(_) if owner.stepped_down.is_cancelled() => return Ok(None),
                result => result?,
            }
            // Writers fetch their pages concurrently, and only then queue for the write lock.
            replica.database.prefetch(&job.workload).await;
            owner.wait_until_settled().await?;
        }
        let (is_read_only, started_at) = (job.workload.intent == Intent::ReadOnly, Instant::now());
        let confirm = || replica.driver.confirm_read(replica);
        let confirm_early = OptionFuture::from(is_read_only.then(confirm));
        let run = async {
            let outcome = match needs_write_lock {
                true => owner.run_write_job(job).await,
                false => self.run_job(job).await,
            };
            (outcome, Instant::now())
        };
        let (confirmation, (outcome, executed_at)) = tokio::join!(biased; confirm_early, run);
        let outcome = match outcome {
            Err(_) if owner.stepped_down.is_cancelled() => return Ok(None),
            outcome => outcome?,
        };
        self.meter.record_cost(&replica.tenant, outcome.cost);
        let has_committed = outcome.has_committed;
        let gate = async {
            // A commit proves ownership by becoming durable. Anything else needs a confirmation.
            if !has_committed {
                match confirmation {
                    Some(confirmation) => confirmation?,
                    None => confirm().await?,
                };
                check_expiry(owner, &pipeline.baton, outcome.is_expired)?;
            }
            wait_for_dependency(replica, owner, outcome.dependency_txid, has_committed).await
        };
        match gate.await {
            Ok(()) => {}
            Err(GateError::SteppedDown) => return Ok(has_committed.then_some(Reply::Interrupted)),
            Err(GateError::Failed(error)) => return Err(error),
        }
        if let Some((stream_id, connection)) = outcome.stream {
            let timeout = self.options.transaction_idle_timeout;
            owner
                .streams
                .suspend(stream_id, connection, &outcome.body, timeout);
            owner.stream_opened.notify_one();
        }
        let times = [arrived_at, started_at, executed_at];
        log_slow_request(replica, "owner", times, outcome.misses);
        let (body, route) = (outcome.body, replica.get_route());
        Ok(Some(Reply::Response { body, route }))
    }

    /// Answers from a state that holds every commit that was revealed before the request arrived. No ownership is needed.
    pub(crate) async fn execute_as_follower(
        &self,
        replica: &Arc<Replica>,
        pipeline: &Pipeline,
        arrived_at: Instant,
    ) -> Result<Option<Reply>, RequestError> {
        let workload = parse_workload(&pipeline.requests, None)?;
        {
            let mut follower = replica.follower.lock();
            (follower.is_owner_needed, follower.last_use) = (true, Instant::now());
        }
        replica.follower_wakeup.notify_one();
        let confirmation = replica.driver.confirm_read(replica);
        let generation = match self
            .overlap_prefetch(replica, Some(&workload), confirmation)
            .await
        {
            _ if replica.is_deleted() || replica.closing.is_cancelled() => return Ok(None),
            Ok(generation) => generation,
            Err(ConfirmationError::NeedsOwner) => return Ok(Some(Reply::NeedsOwner)),
            Err(ConfirmationError::Storage(error)) => return Err(error.into()),
        };
        self.check_grant(replica, pipeline.grant)?;
        let (started_at, baton, access) = (Instant::now(), pipeline.baton, pipeline.grant.access);
        let job = Job {
            replica: replica.clone(),
            owner: None,
            workload,
            baton,
            access,
            connection: None,
        };
        let outcome = match self.run_job(job).await {
            Err(_) if generation != replica.volume.get_generation() => return Ok(None),
            outcome => outcome?,
        };
        self.meter.record_cost(&replica.tenant, outcome.cost);
        let executed_at = Instant::now();
        let is_durable = outcome.dependency_txid <= replica.driver.get_durable_txid();
        if outcome.is_expired || generation != replica.volume.get_generation() {
            return Ok(None);
        }
        // Only an owner, the old one or its successor, can settle a commit that is in doubt.
        if outcome.stream.is_some() || !is_durable {
            return Ok(Some(Reply::NeedsOwner));
        }
        log_slow_request(
            replica,
            "follower",
            [arrived_at, started_at, executed_at],
            outcome.misses,
        );
        Ok(Some(Reply::Response {
            body: outcome.body,
            route: replica.get_route(),
        }))
    }

    /// Runs `step`, a round trip to the group or the log, and meanwhile fetches the pages that `workload` needs.
    pub(crate) async fn overlap_prefetch<T>(
        &self,
        replica: &Replica,
        workload: Option<&Arc<Workload>>,
        step: impl Future<Output = T>,
    ) -> T {
        let prefetch = async {
            if let Some(workload) = workload {
                replica.database.prefetch(workload).await;
            }
            std::future::pending().await
        };
        // Reads that the prefetch has started go on, and the request joins them.
        tokio::select! { biased; output = step => output, never = prefetch => never }
    }
}
