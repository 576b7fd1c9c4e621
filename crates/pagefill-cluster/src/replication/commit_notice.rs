//! Tells an owner's peers whether it may have commits that it has not announced.
//!
//! Such a commit can become durable after its client has lost the request, so a read that the peers
//! confirm must not show it absent. They confirm reads only after a notice that allows it. Before
//! the owner runs a write, one of them has acknowledged a notice that forbids it again.

use std::{future::pending, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use pagefill_format::{NodeIdentity, Txid};
use pagefill_runtime::RetryPolicy;
use tokio::{sync::watch, time::timeout};

use crate::{
    error::{ErrorKind, RequestError},
    message::{CommitNotice, TenantRequest},
    peers::Peers,
    replication::{
        owner::{DURABILITY_TIMEOUT, Owner},
        replica::Replica,
    },
};

/// Writes that follow each other within this share their notices.
const IDLE_DELAY: Duration = Duration::from_millis(10);
const RETRY_POLICY: RetryPolicy = RetryPolicy::Constant(Duration::from_millis(50));

#[derive(Default)]
pub(crate) struct NoticeState {
    writer_count: usize,
    /// Whether the peers of every epoch are known to confirm no reads.
    may_commit: bool,
}

/// While it exists, the owner sends no notice that allows reads.
pub(crate) struct WriterGuard<'a>(&'a watch::Sender<NoticeState>);

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        self.0.send_if_modified(|state| {
            state.writer_count -= 1;
            state.writer_count == 0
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
            state.writer_count += 1;
            !state.may_commit
        });
        let guard = WriterGuard(&self.notices);
        let wait = self.wait_for_value(&self.notices, |state| state.may_commit);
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
        state.writer_count > 0 && !state.may_commit
    }

    /// Lets writers run until there has been none for `IDLE_DELAY`.
    async fn admit_writers(&self) {
        self.notices.send_modify(|state| state.may_commit = true);
        let mut states = self.notices.subscribe();
        while self.notices.borrow().may_commit {
            _ = states.wait_for(|state| state.writer_count == 0).await;
            if timeout(IDLE_DELAY, states.changed()).await.is_err() {
                (self.notices).send_modify(|state| state.may_commit = state.writer_count > 0);
            }
        }
    }

    /// Lets the peers confirm reads until a writer arrives or the epoch ends. Returns once they confirm none.
    async fn allow_peer_reads(&self, peers: &Arc<Peers>, replica: &Replica, sequence: u64) {
        let (epoch, group) = {
            let state = &replica.log.lock_head().state;
            (state.position.epoch, state.ownership.clone())
        };
        // A standby confirms no read without a witness.
        let group = group.filter(|group| epoch >= self.first_epoch && group.witness.is_some());
        let send_notice = |sequence, min_txid| {
            let notice = CommitNotice {
                epoch,
                sequence,
                min_txid,
            };
            let members = group.iter().flat_map(|group| group.iter_members().skip(1));
            FuturesUnordered::from_iter(
                members.map(|peer| deliver_notice(peers, replica, peer, notice)),
            )
        };
        let wait_for_next_epoch = || self.wait_for_value(&self.stored, |stored| stored.0 > epoch);
        // An earlier epoch's commit is never announced in this one, and is durable.
        let txid = replica.volume.get_head_txid();
        let is_durable = txid <= *self.durable_txid.borrow();
        let min_txid = if is_durable { Txid::ZERO } else { txid };
        let allow = async {
            send_notice(sequence, Some(min_txid)).count().await;
            pending().await
        };
        tokio::select! {
            biased;
            _ = self.wait_for_value(&self.notices, |state| state.writer_count > 0) => {}
            _ = wait_for_next_epoch() => {}
            never = allow => never,
        }
        // A read needs both peers, so one acknowledgement suffices.
        let mut forbid = send_notice(sequence + 1, None);
        let wait_for_fence = async {
            wait_for_next_epoch().await?;
            (self.wait_for_value(&self.is_predecessor_fenced, |is_predecessor_fenced| {
                *is_predecessor_fenced
            }))
            .await
        };
        tokio::select! {
            biased;
            Ok(()) = wait_for_fence => {}
            _ = forbid.next() => {}
        }
    }

    pub async fn run_commit_notices(self: Arc<Self>, peers: Arc<Peers>, replica: Arc<Replica>) {
        // An earlier owner's peers may confirm reads until they are fenced.
        let fence = self.wait_for_value(&self.is_predecessor_fenced, |is_predecessor_fenced| {
            *is_predecessor_fenced
        });
        if fence.await.is_ok() {
            for sequence in (0..).step_by(2) {
                self.admit_writers().await;
                self.allow_peer_reads(&peers, &replica, sequence).await;
            }
        }
    }
}
