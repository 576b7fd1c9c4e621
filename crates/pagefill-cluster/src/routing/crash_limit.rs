//! Keeps SQL that ends its server from being sent to one server after another.

use std::{future::pending, time::Duration};

use futures::future::join_all;
use pagefill_format::NodeIdentity;
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::{
    error::{ErrorKind, RequestError},
    message::{wire::Message, workload::PipelineRequests},
    peers::Peers,
    transport::CallError,
};

/// One more than the loss of an owner and its standby needs. No router can tell that loss from two
/// crashes that the request has caused.
const MAX_ENDED_SERVER_COUNT: usize = 3;
/// The host of a process that has ended refuses a connection within this time.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(100);

/// A client's SQL, and the servers whose connections closed while they had it.
pub(crate) struct TrackedSql<'a> {
    pub requests: &'a PipelineRequests,
    peers: &'a Peers,
    lost_peers: Mutex<Vec<NodeIdentity>>,
}

impl<'a> TrackedSql<'a> {
    pub fn new(requests: &'a PipelineRequests, peers: &'a Peers) -> Self {
        Self {
            requests,
            peers,
            lost_peers: Mutex::default(),
        }
    }

    /// Fails if the SQL must go to no further server.
    pub async fn check_crash_limit(&self) -> Result<(), RequestError> {
        let lost_peers = self.lost_peers.lock().clone();
        if lost_peers.len() < MAX_ENDED_SERVER_COUNT {
            return Ok(());
        }
        // A connection can be lost while its peer lives.
        let find_ended_id = async |peer: NodeIdentity| {
            let ping = timeout(
                REFUSAL_TIMEOUT,
                Box::pin(self.peers.send(&peer, Message::Ping)),
            )
            .await;
            matches!(ping, Ok(Err(_))).then(|| peer.id.to_string())
        };
        let ids = join_all(lost_peers.into_iter().map(find_ended_id)).await;
        let ids: Vec<_> = ids.into_iter().flatten().collect();
        if ids.len() < MAX_ENDED_SERVER_COUNT {
            return Ok(());
        }
        Err(ErrorKind::Unavailable.with_message(format!(
            "servers {} ended in turn while they had this request, so it was sent to no other",
            ids.join(", ")
        )))
    }

    /// Awaits `call`, which takes the SQL to `peer`.
    pub async fn track_call<T>(
        &self,
        peer: &NodeIdentity,
        call: impl Future<Output = Result<T, CallError>>,
    ) -> Result<T, CallError> {
        // A server that has failed together with an earlier one answers no ping, and does not count.
        let mut was_running = self.lost_peers.lock().is_empty();
        let ping = async {
            was_running =
                was_running || Box::pin(self.peers.send(peer, Message::Ping)).await.is_ok();
            pending().await
        };
        let result = tokio::select! { biased; never = ping => never, result = call => result };
        if was_running && matches!(result, Err(CallError::Lost)) {
            let mut lost_peers = self.lost_peers.lock();
            if !lost_peers.contains(peer) {
                lost_peers.push(peer.clone());
            }
        }
        result
    }
}
