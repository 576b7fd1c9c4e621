//! Sends a client's read to another server, which stops it once the client has left.

use std::{sync::Arc, time::Duration};

use pagefill_format::{NodeIdentity, RequestId};
use tokio::time::{Instant, timeout};

use crate::{
    message::{
        Reply, Request,
        envelope::MessageFields,
        wire::{LeaseTerm, Message},
    },
    peers::Peers,
    transport::{CallError, PING_TIMEOUT},
};

/// A younger read, such as the loser of a hedge, is likely to end before its cancellation arrives.
const MIN_CANCELLED_READ_AGE: Duration = Duration::from_millis(100);

struct CancellationGuard<'a> {
    peers: &'a Arc<Peers>,
    peer: &'a NodeIdentity,
    request_id: RequestId,
    /// Absent once the call has ended.
    sent_at: Option<Instant>,
}

impl Drop for CancellationGuard<'_> {
    fn drop(&mut self) {
        if (self.sent_at).is_some_and(|time| time.elapsed() >= MIN_CANCELLED_READ_AGE) {
            let (peers, peer) = (self.peers.clone(), self.peer.clone());
            let message = Message::CancelLease(self.request_id);
            let cancel = async move { peers.send(&peer, message).await };
            self.peers.process.spawn(timeout(PING_TIMEOUT, cancel));
        }
    }
}

impl Peers {
    /// Like `call`, but dropping it cancels `request`, which must change nothing.
    pub async fn call_read(
        self: &Arc<Self>,
        peer: &NodeIdentity,
        request: Request,
    ) -> Result<Reply, CallError> {
        let request_id = RequestId::generate();
        let fields = MessageFields {
            lease_term: Some(LeaseTerm {
                request_id,
                deadline: Duration::MAX,
                return_path: None,
            }),
            ..MessageFields::default()
        };
        let mut guard = CancellationGuard {
            peers: self,
            peer,
            request_id,
            sent_at: Some(Instant::now()),
        };
        let response = (self.send_with_fields(peer, Message::Request(request), fields)).await;
        guard.sent_at = None;
        response?.into_reply()
    }
}
