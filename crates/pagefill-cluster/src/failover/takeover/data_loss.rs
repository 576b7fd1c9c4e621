//! Opens a replicated tenant for an operator, although too few members supply their logs.
//!
//! The server that gets the command takes over itself, so no delayed message can carry the
//! operator's consent into a later outage.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use pagefill_format::{Epoch, NodeIdentity, TenantName};
use pagefill_protocol::{Event, MemberId};
use pagefill_storage::StorageError;
use pagefill_store::Priority;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    error::{ErrorKind, RequestError},
    failover::takeover::{TakeoverCause, Takeovers},
    message::{envelope::Rejection, route::Route, wire::Message},
    replication::replica::Replica,
    transport::Lane,
};

/// A running server lists and deletes a notice within this, even if each request takes it 2 s.
const RUNNING_PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// A server that is stuck in its start answers pings, and holds every request.
const RECOVERED_LOG_TIMEOUT: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(1);

fn list_members(route: &Route) -> impl Iterator<Item = &NodeIdentity> {
    (route.ownership.iter()).flat_map(|ownership| ownership.iter_members())
}

impl Replica {
    pub(super) fn report_missing_tail(&self) -> RequestError {
        let (tenant, route) = (&self.tenant, self.get_route());
        let node_ids = Vec::from_iter(list_members(&route).map(|member| member.id.as_str()));
        ErrorKind::Unavailable.with_message(format!(
            "tenant {tenant} is replicated, and its commits after txid {} may exist only on the disks of \
             servers {}, too few of which answer with an intact write-ahead log; start them or restore \
             the network to them; if the other logs are lost permanently, `pagefill accept-data-loss {tenant}` \
             opens the tenant with the log that is left, which loses nothing unless that is an old copy",
            route.txid,
            node_ids.join(", ")
        ))
    }
}

impl Takeovers {
    /// Opens a replicated tenant even if that loses the commits which are not in the bucket.
    /// With `expected_epoch`, it gives up those of no other epoch.
    pub async fn accept_data_loss(
        self: &Arc<Self>,
        tenant: &TenantName,
        expected_epoch: Option<Epoch>,
    ) -> Result<(), RequestError> {
        if !self.process.is_ready() {
            return Err(ErrorKind::Unavailable.with_message(format!(
                "server {} is draining or lacks the object store; send the command to another",
                self.process.identity.id
            )));
        }
        let replica = self
            .replication
            .open_replica(tenant, Priority::Urgent)
            .await?;
        replica.probe_log().await?;
        if expected_epoch.is_none_or(|epoch| epoch == replica.log.get_position().epoch) {
            // Closing the replica as idle would end the takeover, and forget the operator's consent.
            let keep_replica_open = async {
                loop {
                    replica.follower.lock().last_use = Instant::now();
                    sleep(Duration::from_secs(1)).await;
                }
            };
            let route = tokio::select! {
                biased;
                never = keep_replica_open => never,
                route = self.acquire_with_loss(&replica) => route?,
            };
            self.routes.learn_route(tenant, route);
        }
        self.router.request_owner(tenant, None, false).await
    }

    /// Takes over. The head's epoch ends with the longest log that is left, once every unresponsive
    /// member is shown to be stopped.
    async fn acquire_with_loss(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
    ) -> Result<Route, RequestError> {
        let cause = TakeoverCause::Demand { has_request: false };
        let (tenant, route) = (&replica.tenant, replica.get_route());
        let epoch = route.position.epoch;
        let is_tail_missing = || {
            let status = replica.driver.get_status();
            status.is_tail_missing && status.epoch == epoch
        };
        let error = match self.acquire_ownership(replica, cause).await {
            Err(error) if is_tail_missing() => error,
            result => return result,
        };
        let stopped_members = self.verify_stopped_members(tenant, &route).await?;
        tracing::warn!(%tenant, txid = %route.txid, %error, "an operator has accepted the loss of any later commits");
        metrics::counter!("pagefill_accepted_data_losses_total").increment(1);
        replica.driver.handle_event(Event::AcceptLoss {
            epoch,
            stopped_members,
        });
        self.acquire_ownership(replica, cause).await
    }

    /// Returns the members of `route` that do not answer for their logs. Fails if the server of one is running.
    async fn verify_stopped_members(
        &self,
        tenant: &TenantName,
        route: &Route,
    ) -> Result<Vec<MemberId>, RequestError> {
        let listing = (self.registry.read_records().await).map_err(StorageError::from)?;
        let find_unresponsive = async |member| {
            let answer =
                self.replication
                    .request_recovered_log(tenant, route.position.epoch, member);
            let answer = timeout(RECOVERED_LOG_TIMEOUT, answer).await.ok().flatten();
            answer.is_none().then_some(member)
        };
        let unresponsive_members = join_all(list_members(route).map(find_unresponsive)).await;
        let unresponsive_members = Vec::from_iter(unresponsive_members.into_iter().flatten());
        let processes: BTreeSet<_> = (listing.iter())
            .map(|(_, record)| &record.identity)
            .filter(|process| {
                unresponsive_members
                    .iter()
                    .any(|member| member.id == process.id)
            })
            .chain(unresponsive_members.iter().copied())
            .collect();
        let processes = Vec::from_iter(processes);
        let mut running_ids = (self
            .peers
            .probe_notices(&processes, RUNNING_PROBE_TIMEOUT)
            .await)
            .map_err(StorageError::from)?;
        // A server that is still reading its log takes no notices yet.
        let find_answering = async |process: &&NodeIdentity| {
            let ping = self.peers.exchange(process, &Message::Ping, Lane::Control);
            let result = timeout(PING_TIMEOUT, ping).await;
            matches!(result, Ok(Ok(Ok(_) | Err(Rejection::Stalled)))).then(|| process.id.clone())
        };
        let answering_ids = join_all(processes.iter().map(find_answering)).await;
        running_ids.extend(answering_ids.into_iter().flatten());
        if !running_ids.is_empty() {
            return Err(ErrorKind::Unavailable.with_message(format!(
                "nothing was given up: servers {} of tenant {tenant} are running, and have not answered \
                 server {} for their write-ahead logs; restore the network between them, restart one that \
                 could not read its log, or stop them",
                Vec::from_iter(running_ids).join(", "),
                self.process.identity.id
            )));
        }
        let get_member_id = |member: &NodeIdentity| MemberId(member.incarnation);
        Ok(unresponsive_members
            .into_iter()
            .map(get_member_id)
            .collect())
    }
}
