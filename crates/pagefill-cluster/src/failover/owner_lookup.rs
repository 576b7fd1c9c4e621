//! Shares a tenant's concurrent owner lookups. A handler outlives its call, so each retry of a
//! client would otherwise add a lookup and hold another admission permit.

use std::{
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use derive_new::new;
use pagefill_format::TenantName;
use pagefill_runtime::SingleFlight;
use pagefill_sql::Intent;
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    error::{ErrorKind, RequestError},
    execution::admission::Admission,
    failover::takeover::{SEAL_TIMEOUT, TakeoverCause, Takeovers},
    message::{Reply, route::Route, workload::PipelineRequests},
    process::{Process, repair_budget::OpenAdmission},
    replication::{Replication, replica::Replica, replica_table::ReplicaTable},
    routing::rounds::MAX_ROUTING_TIMEOUT,
};

/// Joins the running lookup for `has_request`, or starts one with `create_lookup`.
///
/// A lookup that began before this call may have missed an owner's failure, or timed out early. The
/// call then joins the next one too, unless `get_owned_route` finds that this server is the owner.
/// Only the creator of a lookup waits past `MAX_ROUTING_TIMEOUT`, so abandoned calls do not accumulate.
pub(crate) async fn join_lookup<R, F>(
    lookups: &SingleFlight<bool, Result<R, RequestError>>,
    has_request: bool,
    create_lookup: impl Fn() -> F,
    get_owned_route: impl Fn() -> Option<R>,
) -> Result<R, RequestError>
where
    R: Clone + Send + Sync + 'static,
    F: Future<Output = Result<R, RequestError>> + Send + 'static,
{
    let (retry_deadline, is_creator) = (Instant::now() + SEAL_TIMEOUT, AtomicBool::new(false));
    let join_once = || async {
        let lookup = lookups.join_call(has_request, || {
            is_creator.store(true, Relaxed);
            create_lookup()
        });
        lookup.await.unwrap_or_else(|| {
            Err(ErrorKind::Unavailable.with_message("the server failed during an owner lookup"))
        })
    };
    let find_route = async {
        match join_once().await {
            result if is_creator.load(Relaxed) => result,
            Ok(_) => match get_owned_route() {
                Some(route) => Ok(route),
                None => join_once().await,
            },
            error => (timeout_at(retry_deadline, join_once()).await).unwrap_or(error),
        }
    };
    let wait_for_deadline = async {
        sleep(MAX_ROUTING_TIMEOUT).await;
        if is_creator.load(Relaxed) {
            pending().await
        }
    };
    tokio::select! {
        biased;
        result = find_route => result,
        () = wait_for_deadline => Err(ErrorKind::Unavailable.with_message(format!(
            "cannot find the tenant's owner in {MAX_ROUTING_TIMEOUT:?}"
        ))),
    }
}

/// A tenant's lookups, by `has_request`.
type RunningLookups = SingleFlight<bool, Result<Route, RequestError>>;

/// Answers routers' requests for a live owner.
#[derive(new)]
pub(crate) struct OwnerLookups {
    process: Arc<Process>,
    replicas: Arc<ReplicaTable>,
    replication: Arc<Replication>,
    admission: Arc<Admission>,
    takeovers: Arc<Takeovers>,
}

impl OwnerLookups {
    pub async fn handle_acquire(
        self: &Arc<Self>,
        tenant: &TenantName,
        prefetch: Option<PipelineRequests>,
        known_route: Option<Route>,
    ) -> Result<Reply, RequestError> {
        // A lookup may precede the commit that the admitted requests wait for, so it needs no admission.
        if let Some((replica, _)) = self.replicas.find_owner(tenant) {
            return Ok(Reply::Route(replica.get_route()));
        }
        if let Some(reply) = self.replication.find_redirect(tenant, known_route.as_ref()) {
            return Ok(reply);
        }
        // A router asks the witness only after the owner and the standby.
        if let Some(members) = self
            .replication
            .find_witnessed_members(known_route.as_ref())
        {
            self.replication.prepare_fence(members);
        }
        let _open_admission = self.admit_open(tenant).await?;
        let open = || self.replication.open_for_takeover(tenant);
        let find_route = async |replica: Arc<Replica>| {
            replica.follower.lock().last_use = Instant::now();
            let workload = match &prefetch {
                Some(requests) => Some(requests.load_workload(Default::default()).await?),
                None => None,
            };
            let has_request = workload
                .as_ref()
                .is_some_and(|workload| workload.intent != Intent::ReadOnly);
            let _write_lookup = (workload.as_ref().filter(|_| has_request))
                .and_then(|workload| replica.write_lookups.add_lookup(workload));
            let create_lookup = || {
                let (owner_lookups, replica) = (self.clone(), replica.clone());
                async move {
                    let _permits = owner_lookups.admission.admit_request(&replica, 0)?;
                    let cause = TakeoverCause::Demand { has_request };
                    owner_lookups
                        .takeovers
                        .acquire_ownership(&replica, cause)
                        .await
                }
            };
            let get_owned_route = || replica.get_owner().map(|_| replica.get_route());
            let lookups = replica.extensions.get::<RunningLookups>();
            let takeover = join_lookup(lookups, has_request, create_lookup, get_owned_route);
            replica.overlap_prefetch(workload.as_ref(), takeover).await
        };
        let acquire = async |replica: Arc<Replica>| {
            let wait = std::pin::pin!(find_route(replica.clone()));
            self.admission.limit_lookup_wait(&replica, wait).await
        };
        match acquire(open().await?).await {
            // The replica may have been that of a deleted tenant, whose name is in use again.
            Err(error) if error.kind == ErrorKind::TenantNotFound => acquire(open().await?).await,
            result => result,
        }
        .map(Reply::Route)
    }

    /// Waits until a lookup may open `tenant`, for at most `OPEN_QUEUE_TIMEOUT`. Returns `None` if
    /// `tenant` is open already.
    async fn admit_open(
        self: &Arc<Self>,
        tenant: &TenantName,
    ) -> Result<Option<Arc<OpenAdmission>>, RequestError> {
        if self.replicas.find_replica(tenant).is_some() {
            return Ok(None);
        }
        let (owner_lookups, name) = (self.clone(), tenant.clone());
        let is_open = move || owner_lookups.replicas.find_replica(&name).is_some();
        let admission = self
            .process
            .repair_budget
            .admit_open(tenant, is_open)
            .await?;
        Ok(Some(admission))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns the results of a call whose lookup ends with `get_result` after `duration`, and of
    /// one that joins it and whose own lookup would return `"new"`.
    async fn run_two_calls(
        duration: Duration,
        get_result: fn() -> Result<&'static str, RequestError>,
        owned_route: Option<&'static str>,
    ) -> [Result<&'static str, ErrorKind>; 2] {
        let lookups = SingleFlight::default();
        let create_lookup = || async move {
            sleep(duration).await;
            get_result()
        };
        let (first, second) = tokio::join!(
            biased;
            join_lookup(&lookups, true, create_lookup, || None),
            join_lookup(&lookups, true, || async { Ok("new") }, || owned_route),
        );
        [first, second].map(|result| result.map_err(|error| error.kind))
    }

    #[tokio::test(start_paused = true)]
    async fn call_does_not_return_the_route_of_an_earlier_lookup() {
        let results = run_two_calls(SECOND, || Ok("old"), None).await;
        assert_eq!(results, [Ok("old"), Ok("new")]);
        let results = run_two_calls(SECOND, || Ok("old"), Some("owned")).await;
        assert_eq!(results, [Ok("old"), Ok("owned")]);
    }

    #[tokio::test(start_paused = true)]
    async fn call_retries_after_the_error_or_panic_of_an_earlier_lookup() {
        let expected = [Err(ErrorKind::Unavailable), Ok("new")];
        let get_error = || Err(ErrorKind::Unavailable.with_message("timeout"));
        assert_eq!(run_two_calls(SECOND, get_error, None).await, expected);
        assert_eq!(
            run_two_calls(SECOND, || panic!("injected"), None).await,
            expected
        );
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_creator_waits_past_the_routing_timeout() {
        let results = run_two_calls(MAX_ROUTING_TIMEOUT + SECOND, || Ok("old"), None).await;
        assert_eq!(results, [Ok("old"), Err(ErrorKind::Unavailable)]);
    }
}
