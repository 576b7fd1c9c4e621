//! Runs an owner's `NoticeSender`, which stops its peers from confirming reads while it runs writes.

use std::{future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use pagefill_format::NodeIdentity;
use pagefill_protocol::notices::{CommitNotice, NoticeSender};
use pagefill_runtime::RetryPolicy;
use tokio::{sync::watch, time::timeout};

use crate::{
    error::{ErrorKind, RequestError},
    message::TenantRequest,
    peers::Peers,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner, SteppedDown},
        replica::Replica,
    },
};

/// Writes that follow each other within this share their notices.
const IDLE_DELAY: Duration = Duration::from_millis(10);
const RETRY_POLICY: RetryPolicy = RetryPolicy::Constant(Duration::from_millis(50));

/// While it exists, the owner sends no notice that allows reads.
pub(crate) struct WriterGuard<'a>(&'a watch::Sender<NoticeSender>);

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        self.0.send_if_modified(|state| {
            state.remove_writer();
            !state.has_writer()
        });
    }
}

/// Returns once `peer` has `notice`.
async fn deliver_notice(
    peers: &Arc<Peers>,
    replica: &Replica,
    peer: &NodeIdentity,
    notice: CommitNotice,
) {
    let request = || TenantRequest::CommitNotice(notice).address(&replica.tenant);
    RETRY_POLICY
        .retry(|| peers.call_live(peer, request()))
        .await;
}

impl Owner {
    /// Waits until the peers confirm no reads, which lasts until the result is dropped.
    pub async fn suspend_peer_reads(&self) -> Result<WriterGuard<'_>, RequestError> {
        self.notices.send_if_modified(|state| {
            state.add_writer();
            !state.may_commit()
        });
        let guard = WriterGuard(&self.notices);
        let wait = self.wait_for_value(&self.notices, NoticeSender::may_commit);
        match timeout(DURABILITY_TIMEOUT, wait).await {
            Ok(Ok(())) => Ok(guard),
            _ => Err(ErrorKind::Unavailable.with_message(format!(
                "the write was refused: the tenant's other servers have neither answered nor been \
                 fenced in {DURABILITY_TIMEOUT:?}"
            ))),
        }
    }

    pub fn has_waiting_writer(&self) -> bool {
        let state = self.notices.borrow();
        state.has_writer() && !state.may_commit()
    }

    /// Changes the machine, and wakes its waiters.
    fn update_notices<T>(&self, update: impl FnOnce(&mut NoticeSender) -> T) -> T {
        let mut result = None;
        self.notices
            .send_modify(|state| result = Some(update(state)));
        result.expect("send_modify calls its argument")
    }

    /// Lets writers run until there has been none for `IDLE_DELAY`.
    async fn admit_writers(&self) {
        let mut states = self.notices.subscribe();
        while self.notices.borrow().may_commit() {
            _ = states.wait_for(|state| !state.has_writer()).await;
            if timeout(IDLE_DELAY, states.changed()).await.is_err() {
                self.update_notices(NoticeSender::stop_writing);
            }
        }
    }

    async fn wait_for_fence(&self) -> Result<(), SteppedDown> {
        (self.wait_for_value(&self.is_predecessor_fenced, |is_fenced| *is_fenced)).await
    }

    /// Lets the peers confirm reads until a writer arrives or the epoch ends. Returns once they confirm none.
    async fn allow_peer_reads(&self, peers: &Arc<Peers>, replica: &Replica) {
        let (epoch, group) = {
            let state = &replica.log.lock_head().state;
            (state.position.epoch, state.ownership.clone())
        };
        // A standby confirms no read without a witness.
        let group = group.filter(|group| epoch >= self.first_epoch && group.witness.is_some());
        let send_notice = |notice| {
            let members = group.iter().flat_map(|group| group.iter_members().skip(1));
            FuturesUnordered::from_iter(
                members.map(|peer| deliver_notice(peers, replica, peer, notice)),
            )
        };
        let wait_for_next_epoch = || self.wait_for_value(&self.stored, |stored| stored.0 > epoch);
        let txid = replica.volume.get_head_txid();
        let durable_txid = *self.durable_txid.borrow();
        let notice = self.update_notices(|state| state.allow_reads(epoch, txid, durable_txid));
        let allow = async {
            send_notice(notice).count().await;
            pending().await
        };
        tokio::select! {
            biased;
            _ = self.wait_for_value(&self.notices, NoticeSender::has_writer) => {}
            _ = wait_for_next_epoch() => {}
            never = allow => never,
        }
        let notice = self.update_notices(NoticeSender::forbid_reads);
        let mut forbid = send_notice(notice);
        let wait_for_fence = async {
            wait_for_next_epoch().await?;
            self.wait_for_fence().await
        };
        tokio::select! {
            biased;
            Ok(()) = wait_for_fence => self.update_notices(|state| state.record_fence(epoch.next())),
            // A group without peers to tell has nothing to acknowledge.
            _ = forbid.next() => self.update_notices(|state| state.record_acknowledgement(notice)),
        }
    }

    pub async fn run_commit_notices(self: Arc<Self>, peers: Arc<Peers>, replica: Arc<Replica>) {
        if self.wait_for_fence().await.is_ok() {
            self.update_notices(|state| state.record_fence(self.first_epoch));
            loop {
                self.admit_writers().await;
                self.allow_peer_reads(&peers, &replica).await;
            }
        }
    }
}
