//! One server's ownership of a tenant in one epoch, and the output gate.

use std::{sync::Arc, time::Duration};

use pagefill_format::{Epoch, NodeIdentity, Txid};
use pagefill_sqlite::WriteAccess;
use pagefill_storage::Compactor;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Node, RequestError,
    commit::CommitQueue,
    job::WriterQueue,
    leases::SHORT_LEASE,
    maintenance::FillState,
    message::{Reply, TenantRequest},
    replica::Replica,
    replication::Replication,
    streams::Streams,
};

/// How long a read waits for the standby's grant before it also asks the bucket.
const GRANT_TIMEOUT: Duration = Duration::from_millis(10);
pub(crate) const DURABILITY_TIMEOUT: Duration = Duration::from_secs(15);

/// Who must agree to a read that does not ask the bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Grantor {
    /// The log names no standby, so the long lease suffices.
    Nobody,
    Standby(NodeIdentity),
    /// A change of standby is submitted and not yet durable. No lease is valid.
    Changing,
}

#[derive(Clone)]
pub(crate) struct ShortLease {
    pub grantor: Grantor,
    pub end: Option<Instant>,
    pub is_renewing: bool,
}

impl ShortLease {
    pub fn new(grantor: Grantor) -> Self {
        Self {
            grantor,
            end: None,
            is_renewing: false,
        }
    }

    fn lasts(&self, duration: Duration) -> bool {
        self.grantor == Grantor::Nobody
            || self.end.is_some_and(|end| Instant::now() + duration < end)
    }
}

pub(crate) enum GateError {
    Deposed,
    Failed(RequestError),
}

pub(crate) struct Owner {
    pub epoch: Epoch,
    pub started_at: Instant,
    /// The server that owned the tenant before, and may come back with a fuller file.
    pub predecessor: Option<NodeIdentity>,
    pub write_access: WriteAccess,
    pub writers: WriterQueue,
    pub deposed: CancellationToken,
    pub durable_txid: watch::Sender<Txid>,
    pub commits: Mutex<CommitQueue>,
    pub commit_due: Notify,
    pub record_stored: Notify,
    /// Set once no earlier owner can hold a lease.
    pub is_settled: watch::Sender<bool>,
    pub short_lease: watch::Sender<ShortLease>,
    pub replication: Replication,
    pub streams: Streams,
    pub stream_opened: Notify,
    pub compactor: Arc<Compactor>,
    pub fill: Mutex<FillState>,
    pub is_fill_paused: watch::Sender<bool>,
    /// Set once the page indexes and interior pages are local.
    pub has_working_set: watch::Sender<bool>,
}

impl Owner {
    /// Runs `task` until this owner is deposed.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.deposed.clone().run_until_cancelled_owned(task));
    }

    /// Waits until this owner's commits up to `txid` are in the bucket. Returns `None` on a timeout.
    pub async fn wait_until_durable(
        &self,
        txid: Txid,
        limit: Duration,
    ) -> Option<Result<(), GateError>> {
        let mut durable_txid = self.durable_txid.subscribe();
        let wait = async {
            tokio::select! {
                biased;
                _ = durable_txid.wait_for(|durable_txid| *durable_txid >= txid) => Ok(()),
                () = self.deposed.cancelled() => Err(GateError::Deposed),
            }
        };
        timeout(limit, wait).await.ok()
    }

    fn has_lease(&self, node: &Node) -> bool {
        // Revocations depose before they renew the long lease, so deposition is checked last.
        node.leases.has_long_lease()
            && self.short_lease.borrow().lasts(Duration::ZERO)
            && !self.deposed.is_cancelled()
    }

    /// Asks the standby for a grant, unless the current one has more than half of its time left.
    fn renew_short_lease(self: &Arc<Self>, node: &Arc<Node>, replica: &Replica) {
        let mut standby = None;
        self.short_lease.send_if_modified(|lease| {
            if let Grantor::Standby(grantor) = &lease.grantor
                && !lease.is_renewing
                && !lease.lasts(SHORT_LEASE / 2)
            {
                standby = Some(grantor.clone());
                lease.is_renewing = true;
            }
            false
        });
        let Some(standby) = standby else { return };
        let (owner, node, request) = (
            self.clone(),
            node.clone(),
            TenantRequest::GrantLease { epoch: self.epoch }.address(&replica.tenant),
        );
        self.spawn(async move {
            let end = Instant::now() + SHORT_LEASE;
            let is_granted = matches!(
                tokio::time::timeout_at(end, node.peers.call(&standby, request)).await,
                Ok(Ok(Reply::Done))
            );
            if !is_granted {
                // Reads are slow until a failed standby is replaced.
                node.peers.start_ping(&standby, SHORT_LEASE);
                owner.replication.update_due.notify_one();
            }
            owner.short_lease.send_modify(|lease| {
                if lease.grantor == Grantor::Standby(standby) {
                    lease.is_renewing = false;
                    lease.end = lease.end.max(is_granted.then_some(end));
                }
            });
        });
    }

    /// Establishes that, at some instant during the call, no successor had committed.
    pub async fn confirm_ownership(
        self: &Arc<Self>,
        node: &Arc<Node>,
        replica: &Arc<Replica>,
    ) -> Result<(), GateError> {
        self.renew_short_lease(node, replica);
        if self.has_lease(node) {
            return Ok(());
        }
        let mut lease = self.short_lease.subscribe();
        _ = timeout(GRANT_TIMEOUT, lease.wait_for(|lease| !lease.is_renewing)).await;
        if self.has_lease(node) {
            return Ok(());
        }
        metrics::counter!("pagefill_reads_without_lease_total").increment(1);
        let wait_for_lease =
            async { while lease.changed().await.is_ok() && !self.has_lease(node) {} };
        tokio::select! {
            biased;
            () = self.deposed.cancelled() => Err(GateError::Deposed),
            () = wait_for_lease => Ok(()),
            result = replica.probe_log() => match result {
                // A probe that passes the end of the epoch deposes this owner before it returns.
                Ok(()) if self.deposed.is_cancelled() => Err(GateError::Deposed),
                result => result.map_err(|error| GateError::Failed(error.into())),
            },
        }
    }
}
