//! One server's ownership of a tenant. It spans the epochs that the owner itself seals to change its group.

use std::{sync::Arc, time::Duration};

use pagefill_format::{Epoch, NodeIdentity, Ownership, Txid};
use pagefill_protocol::{Event, notices::NoticeSender};
use pagefill_sqlite::WriteAccess;
use pagefill_storage::{Compactor, LogHead};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    error::{ErrorKind, RequestError},
    extensions::Extensions,
    replication::{
        Replication, commit::CommitQueue, replica::Replica, seal_batch::SealBatch,
        standby_feed::StandbyFeed,
    },
};

pub(crate) const DURABILITY_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The owner has stepped down, so what was waited for may or may not happen.
pub(crate) struct SteppedDown;

pub(crate) struct Owner {
    /// A successor may execute writes before the seal that begins this epoch has won.
    pub first_epoch: Epoch,
    /// The group that this seal names.
    pub first_ownership: Option<Arc<Ownership>>,
    pub started_at: Instant,
    /// The server that owned the tenant before, and may come back with a fuller file.
    pub predecessor: Option<NodeIdentity>,
    pub write_access: WriteAccess,
    pub stepped_down: CancellationToken,
    pub durable_txid: watch::Sender<Txid>,
    /// The epoch and txid of the log head.
    pub stored: watch::Sender<(Epoch, Txid)>,
    /// Whether every earlier group is fenced.
    pub is_predecessor_fenced: watch::Sender<bool>,
    pub commits: Mutex<CommitQueue>,
    pub commit_due: Notify,
    pub seal_batch: SealBatch,
    pub notices: watch::Sender<NoticeSender>,
    /// The store's time by which the last timed write lets notices expire.
    pub notice_expiry_ms: std::sync::atomic::AtomicU64,
    pub standby_feed: StandbyFeed,
    pub group_check_due: Notify,
    pub compactor: Arc<Compactor>,
    /// Wakes an idle compactor. Other tenants' commits can make this one's tail too large.
    pub compaction_due: Notify,
    pub extensions: Extensions,
}

impl Replication {
    /// Called by the driver, under its lock.
    pub(super) fn activate_owner(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        first_epoch: Epoch,
        first_ownership: Option<Ownership>,
        predecessor: Option<NodeIdentity>,
        stored: (Epoch, Txid),
        durable_txid: Txid,
    ) {
        let txid = replica.volume.get_head_txid();
        let seal_batch = match stored.0 < first_epoch {
            true => SealBatch::for_lookups(
                &replica.write_lookups,
                (first_ownership.as_ref()).is_some_and(|group| group.is_replicated),
                self.estimate_peer_round_trip(),
                self.process.store.get_late_read_threshold(),
            ),
            false => SealBatch::new(false),
        };
        let owner = Arc::new(Owner {
            seal_batch,
            first_epoch,
            first_ownership: first_ownership.map(Arc::new),
            started_at: Instant::now(),
            predecessor: predecessor.filter(|owner| owner.id != self.process.identity.id),
            write_access: WriteAccess::new(&replica.volume),
            stepped_down: replica.closing.child_token(),
            durable_txid: watch::Sender::new(durable_txid),
            stored: watch::Sender::new(stored),
            commits: CommitQueue::new(txid).into(),
            is_predecessor_fenced: Default::default(),
            commit_due: Default::default(),
            notices: Default::default(),
            notice_expiry_ms: Default::default(),
            standby_feed: Default::default(),
            group_check_due: Default::default(),
            compactor: Compactor::new(
                replica.log.clone(),
                first_epoch,
                self.process.get_scratch_directory(),
                replica.volume.clone(),
            ),
            compaction_due: Default::default(),
            extensions: Default::default(),
        });
        replica.set_owner(owner.clone());
        owner.spawn(
            owner
                .clone()
                .run_commits(self.clone(), replica.clone(), txid),
        );
        owner.spawn(
            owner
                .clone()
                .run_commit_notices(self.peers.clone(), replica.clone()),
        );
        let (tasks, replica) = (self.tasks.clone(), replica.clone());
        owner.clone().spawn(async move {
            // Until its seal has won, an owner must not change the manifest or tell others of its epoch.
            _ = owner
                .stored
                .subscribe()
                .wait_for(|(epoch, _)| *epoch >= first_epoch)
                .await;
            if let Some(tasks) = tasks.upgrade() {
                tasks.spawn_owner_tasks(&replica, &owner);
            }
        });
    }
}

impl Owner {
    /// Runs `task` until this owner steps down.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stepped_down.clone().run_until_cancelled_owned(task));
    }

    /// Returns the epoch of the log head, which is before `first_epoch` until the seal has won.
    pub fn get_epoch(&self) -> Epoch {
        self.stored.borrow().0
    }

    /// Like `get_epoch`, but never one of an earlier owner.
    pub fn get_own_epoch(&self) -> Epoch {
        self.get_epoch().max(self.first_epoch)
    }

    /// Returns whether the seal that begins `first_epoch` is undecided.
    pub fn is_candidate(&self) -> bool {
        self.get_epoch() < self.first_epoch
    }

    /// Has a candidate's seal sent after the writes of `seal_batch`, whether or not they commit.
    pub fn request_seal(&self) {
        self.seal_batch.request_seal();
        self.commit_due.notify_one();
    }

    pub fn observe_head(&self, head: &LogHead) {
        let (epoch, txid) = (head.state.position.epoch, head.state.txid);
        self.commits.lock().observe_log_state(&head.state);
        if self.stored.send_replace((epoch, txid)).0 < epoch && epoch >= self.first_epoch {
            self.compactor.set_epoch(epoch);
            self.standby_feed.update_due.notify_one();
            self.group_check_due.notify_one();
        }
        self.standby_feed.observe_manifest(head.manifest.revision);
    }

    pub async fn wait_for_value<T>(
        &self,
        value: &watch::Sender<T>,
        is_reached: impl FnMut(&T) -> bool,
    ) -> Result<(), SteppedDown> {
        let mut value = value.subscribe();
        tokio::select! {
            biased;
            _ = value.wait_for(is_reached) => Ok(()),
            () = self.stepped_down.cancelled() => Err(SteppedDown),
        }
    }

    /// Waits until this owner's commits up to `txid` are durable at the tenant's level.
    pub async fn wait_until_durable(&self, txid: Txid) -> Result<(), SteppedDown> {
        self.wait_for_value(&self.durable_txid, |durable_txid| *durable_txid >= txid)
            .await
    }

    /// Waits until a commit can become durable. Until then, it would only hold back the reads of its pages.
    pub async fn wait_until_predecessor_fenced(&self) -> Result<(), RequestError> {
        let wait = self.wait_for_value(&self.is_predecessor_fenced, |is_predecessor_fenced| {
            *is_predecessor_fenced
        });
        timeout(DURABILITY_TIMEOUT, wait).await.map(drop).map_err(|_| {
            ErrorKind::Unavailable.with_message(format!(
                "the write was refused: the tenant's previous servers were not fenced in {DURABILITY_TIMEOUT:?}"
            ))
        })
    }

    /// Waits until this owner's seal and its commits up to `txid` are in the bucket, and hastens both.
    pub async fn wait_until_stored(
        &self,
        replica: &Replica,
        txid: Txid,
    ) -> Result<(), SteppedDown> {
        let is_stored = |stored: &(Epoch, Txid)| stored.0 >= self.first_epoch && stored.1 >= txid;
        while !is_stored(&self.stored.borrow()) {
            match self.is_candidate() {
                true => self.request_seal(),
                false => replica.driver.handle_event(Event::Flush),
            }
            // A commit that was still being encoded needs another flush.
            if let Ok(result) = timeout(
                10 * POLL_INTERVAL,
                self.wait_for_value(&self.stored, is_stored),
            )
            .await
            {
                return result;
            }
        }
        Ok(())
    }

    /// Succeeds if no successor had acknowledged a commit before the call.
    pub async fn confirm_ownership(&self, replica: &Arc<Replica>) -> Result<(), SteppedDown> {
        // A successor may have acknowledged commits of its own. The log then has its seal, so unlike
        // a read this needs no answer of a peer.
        let probe_log = async {
            sleep(10 * POLL_INTERVAL).await;
            replica.probe_log().await
        };
        let is_confirmed = tokio::select! {
            biased;
            confirmation = replica.driver.confirm_read(replica) => confirmation.is_ok(),
            result = probe_log => result.is_ok(),
        };
        match is_confirmed && !self.stepped_down.is_cancelled() {
            true => Ok(()),
            false => Err(SteppedDown),
        }
    }

    /// Returns once every commit that was acknowledged before the call is in the bucket.
    pub async fn ship_commits(&self, replica: &Arc<Replica>) -> Result<(), SteppedDown> {
        self.confirm_ownership(replica).await?;
        let txid = self.commits.lock().last_txid;
        self.wait_until_stored(replica, txid).await
    }
}
