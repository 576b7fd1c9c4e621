//! Lists and drains servers, on the calling side.

use std::{sync::Arc, time::Duration};

use derive_new::new;
use futures::future::join_all;
use pagefill_format::NodeIdentity;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    error::{ErrorKind, RequestError},
    membership::registry::Registry,
    message::{
        Reply, Request,
        status::{NodeState, NodeStatus},
        wire::{Message, Response},
    },
    peers::{Peers, failure_detector::FAILURE_TIMEOUT, request_lease::LeaseGrantor},
    placement::domains::parse_location,
    transport::CallError,
};

const LISTING_TIMEOUT: Duration = Duration::from_secs(2);
const PEER_RECOVERY_TIMEOUT: Duration = Duration::from_secs(5);
const PEER_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(new)]
#[new(visibility = "pub(crate)")]
pub struct ServerCommands {
    registry: Arc<Registry>,
    peers: Arc<Peers>,
}

impl ServerCommands {
    pub async fn list_nodes(&self) -> Result<Vec<NodeStatus>, RequestError> {
        let describe_node = async |member: &NodeIdentity| {
            let reply = self.peers.call_live(member, Request::DescribeNode).await;
            let (state, load, failover_count, recent_failovers) = match reply {
                Ok(Reply::Node {
                    load,
                    failover_count,
                    recent_failovers,
                }) => {
                    let state = match load.is_draining {
                        true => NodeState::Draining,
                        false => NodeState::Up,
                    };
                    (state, load, failover_count, recent_failovers)
                }
                _ => (NodeState::Unreachable, Default::default(), 0, Vec::new()),
            };
            let (zone, rack) = parse_location(member);
            NodeStatus {
                id: member.id.clone(),
                rack: rack.to_owned(),
                zone: zone.map(str::to_owned),
                address: member.address.clone(),
                state,
                owned_tenant_count: load.owned_count,
                standby_tenant_count: load.standby_count,
                owned_bytes: load.owned_bytes,
                missing_bytes: load.missing_bytes,
                failover_count,
                recent_failovers,
            }
        };
        Ok(join_all(self.registry.get_members().iter().map(describe_node)).await)
    }

    /// Moves every tenant off a server, which takes no new one until it restarts.
    pub async fn drain_node(&self, node_id: &str) -> Result<(), RequestError> {
        // The cached members may lack the running process. Without the store, they have to do.
        let members = timeout(LISTING_TIMEOUT, self.registry.read_members()).await;
        let members =
            (members.ok().and_then(Result::ok)).unwrap_or_else(|| self.registry.get_members());
        let unknown =
            || ErrorKind::InvalidRequest.with_message(format!("no server has node id {node_id:?}"));
        // The record of a dead process may be listed beside the running one's.
        let processes = members.iter().filter(|member| member.id == node_id);
        let probe = async |member| (member, self.peers.probe(member, FAILURE_TIMEOUT).await);
        let (member, _) = (join_all(processes.map(probe)).await.into_iter())
            .max_by_key(|(_, load)| load.is_some())
            .ok_or_else(unknown)?;
        if !self.wait_for_other_server(member).await {
            return Err(ErrorKind::InvalidRequest.with_message(format!(
                "no other server is up to take the tenants of {node_id}"
            )));
        }
        let grantor = LeaseGrantor::new(&self.peers);
        let reply = tokio::select! {
            biased;
            reply = grantor.call(member, Request::Drain) => reply,
            () = self.peers.wait_for_failure(member, 2 * FAILURE_TIMEOUT) => Err(CallError::Lost),
        };
        grantor.wait_for_expiry().await;
        match reply {
            Ok(Reply::Done) => Ok(()),
            Ok(Reply::Failed(error)) => Err(error),
            _ => Err(ErrorKind::Unavailable.with_message(format!(
                "server {node_id} does not answer; its status shows whether it has begun to drain"
            ))),
        }
    }

    /// Returns whether a server besides `member` is up and not draining. Unresponsive ones are asked again
    /// until `PEER_RECOVERY_TIMEOUT`, since a failure of theirs may be on record that has just ended.
    async fn wait_for_other_server(&self, member: &NodeIdentity) -> bool {
        let deadline = Instant::now() + PEER_RECOVERY_TIMEOUT;
        loop {
            let members = self.registry.get_members();
            let others = members
                .iter()
                .filter(|other| *other != member)
                .map(|other| self.peers.send_live(other, Message::Ping));
            let replies = join_all(others).await;
            let is_up =
                |reply: &Response| matches!(reply, Response::Load(load) if !load.is_draining);
            if replies.iter().flatten().any(is_up) {
                return true;
            }
            if replies.iter().all(Result::is_ok) || Instant::now() >= deadline {
                return false;
            }
            sleep(PEER_RETRY_DELAY).await;
        }
    }
}
