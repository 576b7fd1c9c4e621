//! Tells an owner's peers of commits that it has not announced yet.
//!
//! A commit is announced only once its request has ended and any large layer is uploaded. Its client
//! may have lost the request by then, and a read that the peers confirm must not show it absent.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{Node, message::TenantRequest, owner::Owner, replica::Replica};

/// Nearly every commit is announced within this, and needs no notice.
const NOTICE_INTERVAL: Duration = Duration::from_millis(100);

impl Owner {
    async fn send_commit_notice(&self, node: &Node, replica: &Replica) {
        let (epoch, txid) = (self.get_epoch(), replica.volume.get_head_txid());
        let request = TenantRequest::NoteCommit { epoch, txid }.address(&replica.tenant);
        let peers = replica.get_peers();
        let receivers = (peers.iter()).filter(|peer| node.peers.may_support_leases(peer));
        let calls = receivers.map(|peer| node.peers.call(peer, request.clone()));
        _ = timeout(NOTICE_INTERVAL, join_all(calls)).await;
    }

    pub async fn run_commit_notices(self: Arc<Self>, node: Arc<Node>, replica: Arc<Replica>) {
        let mut committing_lease = self.committing_lease.subscribe();
        let is_in_doubt = || replica.volume.get_head_txid() > *self.durable_txid.borrow();
        loop {
            sleep(NOTICE_INTERVAL).await;
            let is_committing = committing_lease.borrow_and_update().is_some();
            if is_in_doubt() {
                self.send_commit_notice(&node, &replica).await;
            } else if !is_committing {
                _ = committing_lease.changed().await;
            }
        }
    }
}
