//! Serves a client whose ping of a tenant's owner is late, before this server's own ping has ended.
//!
//! A standby starts the read, or the prefetch and lookup of any other request, together with that ping. Each is
//! correct whether or not the owner lives. If it does, it gets no hedge, and the next suspicions of it
//! start no work until a ping has confirmed them. So false ones add no load to a busy server, and little here.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use pagefill_format::{NodeIdentity, TenantName};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    error::RequestError,
    message::{
        Reply, TenantRequest,
        grant::Grant,
        workload::{ParsedPipeline, PipelineRequests},
    },
    node::Node,
    replication::replica::Replica,
    routing::router::MAX_PREFETCH_REQUEST_BYTES,
    transport::PING_TIMEOUT,
};

/// Bounds a prefetch whose request never arrives.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// What a client says about another server.
#[derive(Clone, Copy, Debug)]
pub struct Suspicion {
    pub member_id: u64,
    /// Whether that server has a copy of the request.
    pub is_hedge: bool,
}

fn count_suspicion(outcome: &'static str) {
    metrics::counter!("pagefill_client_suspicions_total", "outcome" => outcome).increment(1);
}

impl Node {
    fn find_member(&self, member_id: u64) -> Option<NodeIdentity> {
        let members = self.peers.registry.get_members();
        (members
            .iter()
            .find(|member| member.incarnation == member_id))
        .cloned()
    }

    /// Returns whether the router already passes `suspect` over.
    fn is_confirmed(&self, suspect: &NodeIdentity) -> bool {
        self.peers.get_unresponsive_duration(suspect) >= self.peers.get_hedge_timeout(suspect)
    }

    /// Returns whether work may start before a ping has confirmed the suspicion of `suspect`.
    fn may_start_early(&self, suspect: &NodeIdentity) -> bool {
        !self.router.false_suspicions.has_recent_suspicion(suspect)
    }

    /// Returns the replica of `tenant`, if this server is the standby of `suspect`.
    fn find_standby_replica(
        &self,
        tenant: &TenantName,
        suspect: &NodeIdentity,
    ) -> Option<Arc<Replica>> {
        self.replicas.find_replica(tenant).filter(|replica| {
            replica.is_current_standby(&self.process.identity)
                && replica.get_route().get_owner() == Some(suspect)
        })
    }

    fn refute_suspicion(&self, suspect: &NodeIdentity, has_started_work: bool) {
        self.router.false_suspicions.record_suspicion(suspect);
        count_suspicion(if has_started_work {
            "false_after_work"
        } else {
            "false"
        });
    }

    /// Starts the lookup that the router would send for `parsed`. It takes over only if the owner has an outage.
    fn spawn_lookup(&self, replica: &Replica, parsed: &ParsedPipeline) {
        let request = TenantRequest::Acquire {
            prefetch: Some(parsed.into()),
            known_route: self.routes.get_route(&replica.tenant),
        };
        let (peers, request) = (self.peers.clone(), request.address(&replica.tenant));
        let identity = self.process.identity.clone();
        replica.spawn(async move { _ = peers.call(&identity, request).await });
    }

    /// Starts to fetch the pages of `parsed`, if this server has the capacity.
    fn spawn_prefetch(
        &self,
        replica: Arc<Replica>,
        parsed: &ParsedPipeline,
    ) -> Option<AbortOnDropHandle<()>> {
        let workload = (replica.database.admits_optional_prefetch(&parsed.workload))
            .then(|| parsed.workload.clone())?;
        let byte_count = PipelineRequests::from(parsed).get_byte_count();
        let permit = (self.executor.admission.admit_request(&replica, byte_count)).ok()?;
        Some(AbortOnDropHandle::new(tokio::spawn(async move {
            let prefetch = timeout(PREFETCH_TIMEOUT, replica.database.prefetch(&workload));
            replica.closing.run_until_cancelled(prefetch).await;
            drop(permit);
        })))
    }

    /// Returns whether the member `member_id` answers a ping before the router would pass it over.
    /// Meanwhile its standby fetches the pages of `parsed` and looks for an owner, but executes nothing.
    pub async fn probe_with_prefetch(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        member_id: u64,
    ) -> bool {
        let Some(suspect) = self.find_member(member_id) else {
            return false;
        };
        let start_work = || {
            let replica = self.find_standby_replica(tenant, &suspect)?;
            let byte_count = PipelineRequests::from(parsed).get_byte_count();
            if !parsed.is_plain_read() && byte_count <= MAX_PREFETCH_REQUEST_BYTES {
                self.spawn_lookup(&replica, parsed);
            }
            self.spawn_prefetch(replica, parsed)
        };
        let early_work = self.may_start_early(&suspect).then(start_work);
        let probe = (self.peers).probe(&suspect, self.peers.get_hedge_timeout(&suspect));
        let is_alive = !self.is_confirmed(&suspect) && probe.await.is_some();
        if is_alive {
            self.refute_suspicion(&suspect, early_work.flatten().is_some());
        } else {
            count_suspicion("confirmed");
            // The request's own prefetches join it, during the takeover and after it.
            drop((early_work.unwrap_or_else(start_work)).map(AbortOnDropHandle::detach));
        }
        is_alive
    }

    /// Like `execute_parsed`. Returns `None` for a hedge whose suspect is alive.
    pub async fn execute_on_suspicion(
        &self,
        tenant: &TenantName,
        parsed: &ParsedPipeline,
        grant: Grant,
        Suspicion {
            member_id,
            is_hedge,
        }: Suspicion,
    ) -> Result<Option<Bytes>, RequestError> {
        let suspect = (self.find_member(member_id)).filter(|member| !self.is_confirmed(member));
        let Some(suspect) = suspect else {
            return (self.execute_parsed(tenant, parsed, grant).boxed().await).map(Some);
        };
        let (mut is_alive, mut needs_owner) = (false, false);
        if parsed.is_plain_read()
            && self.may_start_early(&suspect)
            && self.find_standby_replica(tenant, &suspect).is_some()
        {
            let read = self.read_locally(tenant, parsed, grant, self.routes.get_route(tenant));
            tokio::select! {
                biased;
                // However late it answers, the owner has the pages.
                Some(_) = self.peers.probe(&suspect, PING_TIMEOUT) => {
                    self.refute_suspicion(&suspect, true);
                    is_alive = true;
                }
                result = read => match result {
                    Ok(Reply::Response { body, .. }) => {
                        count_suspicion("answered");
                        return Ok(Some(body));
                    }
                    // The router reports an error only if the owner does not answer either.
                    result => needs_owner = matches!(result, Ok(Reply::NeedsOwner)),
                },
            }
        }
        is_alive = is_alive || self.probe_with_prefetch(tenant, parsed, member_id).await;
        let execution = match is_alive {
            true if is_hedge => return Ok(None),
            false if needs_owner => self.router.execute_on_owner(tenant, parsed, grant).boxed(),
            _ => self.execute_parsed(tenant, parsed, grant).boxed(),
        };
        execution.await.map(Some)
    }
}
