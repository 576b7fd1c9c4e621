//! Runs an owner's `NoticeSender`, which stops its peers from confirming reads while it runs writes.

use std::{
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use pagefill_format::NodeIdentity;
use pagefill_protocol::notices::{CommitNotice, NoticeSender};
use pagefill_runtime::RetryPolicy;
use pagefill_store::Store;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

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
/// Notices expire within this after a timed write, so that the next one need not withdraw them.
const MAX_NOTICE_LIFETIME_MS: u64 = 30_000;
/// A notice is replaced this long before it expires, as a peer's clock may be 2 s ahead.
const RENEWAL_LEAD_MS: u64 = 2500;
const MIN_RENEWAL_DELAY_MS: u64 = 500;

/// While it exists, the owner sends no notice that allows reads after the deadline, or without
/// one at all.
pub(crate) struct WriterGuard<'a> {
    notices: &'a watch::Sender<NoticeSender>,
    deadline_ms: Option<u64>,
}

impl Drop for WriterGuard<'_> {
    fn drop(&mut self) {
        self.notices.send_if_modified(|state| {
            match self.deadline_ms {
                Some(deadline_ms) => state.remove_timed_writer(deadline_ms),
                None => state.remove_writer(),
            }
            self.deadline_ms.is_none() && !state.has_writer()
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
    let request = match notice.expires_at_ms {
        Some(time_ms) => TenantRequest::ExpiringCommitNotice(notice, time_ms),
        None => TenantRequest::CommitNotice(notice),
    };
    let send_request = || peers.call_live(peer, request.clone().address(&replica.tenant));
    RETRY_POLICY.retry(send_request).await;
}

impl Owner {
    /// Waits until the peers confirm no reads, which lasts until the result is dropped.
    pub async fn suspend_peer_reads(&self) -> Result<WriterGuard<'_>, RequestError> {
        self.notices.send_if_modified(|state| {
            state.add_writer();
            !state.may_commit()
        });
        let guard = WriterGuard {
            notices: &self.notices,
            deadline_ms: None,
        };
        let wait = self.wait_for_value(&self.notices, NoticeSender::may_commit);
        match timeout(DURABILITY_TIMEOUT, wait).await {
            Ok(Ok(())) => Ok(guard),
            _ => Err(ErrorKind::Unavailable.with_message(format!(
                "the write was refused: the tenant's other servers have neither answered nor been \
                 fenced in {DURABILITY_TIMEOUT:?}"
            ))),
        }
    }

    /// Like `suspend_peer_reads`. With the `deadline_ms` of a key, the peers may confirm reads until then.
    pub async fn restrict_peer_reads(
        &self,
        store: &Store,
        deadline_ms: Option<u64>,
    ) -> Result<WriterGuard<'_>, RequestError> {
        let Some(deadline_ms) = deadline_ms else {
            return Box::pin(self.suspend_peer_reads()).await;
        };
        // The client's next write has a later deadline than this expiry, also after a retry.
        let now_ms = store.get_unix_time_ms();
        let lifetime_ms = (deadline_ms.saturating_sub(now_ms) / 4 * 3).min(MAX_NOTICE_LIFETIME_MS);
        self.notice_expiry_ms.store(now_ms + lifetime_ms, Relaxed);
        let mut _suspension = None;
        loop {
            let mut may_run = false;
            self.notices.send_if_modified(|state| {
                may_run = state.add_timed_writer(deadline_ms);
                false
            });
            if may_run {
                return Ok(WriterGuard {
                    notices: &self.notices,
                    deadline_ms: Some(deadline_ms),
                });
            }
            _suspension = Some(Box::pin(self.suspend_peer_reads()).await?);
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
        let get_renewal_delay_ms = |expires_at_ms: u64| {
            expires_at_ms
                .saturating_sub(replica.log.bucket.store.get_unix_time_ms() + RENEWAL_LEAD_MS)
        };
        let create_notice = || {
            let expires_at_ms = Some(self.notice_expiry_ms.load(Relaxed))
                .filter(|time_ms| get_renewal_delay_ms(*time_ms) > MIN_RENEWAL_DELAY_MS);
            self.update_notices(|state| state.extend_reads(expires_at_ms));
            let txid = replica.volume.get_head_txid();
            let durable_txid = *self.durable_txid.borrow();
            self.update_notices(|state| state.allow_reads(epoch, txid, durable_txid))
        };
        let mut notice = create_notice();
        let allow = async {
            while let Some(expires_at_ms) = notice.expires_at_ms {
                let delay_ms = get_renewal_delay_ms(expires_at_ms).max(MIN_RENEWAL_DELAY_MS);
                let deliver = async {
                    send_notice(notice).count().await;
                    pending().await
                };
                tokio::select! {
                    biased;
                    () = sleep(Duration::from_millis(delay_ms)) => notice = create_notice(),
                    () = deliver => {}
                }
            }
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
