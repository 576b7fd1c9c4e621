//! Passes a tenant's profile from its owner to its standby, and to later runs of both servers.
//!
//! A profile is a hint. Nothing waits for it, and one that is lost or damaged is learned again.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::{NodeIdentity, StandbyCachePercent, TenantName, envelope::Envelope};
use pagefill_storage::run_blocking;
use pagefill_volume::PageProfile;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    message::{Reply, TenantRequest},
    peers::Peers,
    replication::{owner::Owner, replica::Replica},
    standby::{Follower, working_set::record_sent_bytes},
};

const MIN_PROFILE_INTERVAL: Duration = Duration::from_secs(1);
/// A small change is passed on after this long.
const MAX_PROFILE_INTERVAL: Duration = Duration::from_secs(60);
const SEND_TIMEOUT: Duration = Duration::from_secs(5);
/// After a takeover, the store is left to misses for this long before any selected page is read.
const SELECTION_LOAD_DELAY: Duration = Duration::from_secs(10);
const STORED_BATCH_BYTES: usize = 16 << 20;

#[derive(Serialize, Deserialize)]
struct Profile {
    pages: PageProfile,
    /// The result of `Predictor::encode_profile`.
    statements: Bytes,
}

impl Envelope for Profile {
    const NAME: &'static str = "profile";
    const MAGIC: [u8; 4] = *b"PFPF";
    const VERSION: u8 = 1;
}

#[derive(Default)]
pub(super) struct ProfileState {
    /// Whether the profile is newer than the file of an earlier run.
    is_current: AtomicBool,
    pub selection_changed: Notify,
}

impl Replica {
    pub(super) fn get_profile_state(&self) -> &ProfileState {
        self.extensions.get()
    }

    fn adopt_profile(&self, profile: Profile) {
        self.volume.adopt_page_profile(profile.pages);
        self.database.predictor.adopt_profile(&profile.statements);
        self.get_profile_state().selection_changed.notify_one();
    }

    /// Adopts the profile of an earlier run, unless a newer one comes first.
    pub async fn load_stored_profile(self: Arc<Self>) {
        let contents = self.volume.read_profile_file().await;
        if let Some(Ok(profile)) = contents.map(|contents| Profile::decode(&contents))
            && !self.get_profile_state().is_current.load(Relaxed)
        {
            self.adopt_profile(profile);
        }
    }
}

impl Follower {
    pub async fn accept_profile(&self, tenant: &TenantName, contents: Bytes) -> Reply {
        let replica = self.replicas.find_replica(tenant);
        let Some(replica) = replica.filter(|replica| replica.get_owner().is_none()) else {
            return Reply::Refused;
        };
        // Another release may have another format.
        if let Ok(profile) = Profile::decode(&contents) {
            replica.get_profile_state().is_current.store(true, Relaxed);
            replica.adopt_profile(profile);
            let volume = replica.volume.clone();
            replica.spawn(async move { volume.write_profile_file(contents).await });
        }
        Reply::Done
    }
}

/// What the last profile was made for.
#[derive(PartialEq)]
struct ProfileTarget {
    standby: NodeIdentity,
    percent: StandbyCachePercent,
}

/// Decides when an owner updates its profile and sends it.
#[derive(Default)]
pub(super) struct ProfileSender {
    last_profile: Option<(ProfileTarget, Instant)>,
    /// Resolves to whether the standby must get the profile again.
    transfer: Option<AbortOnDropHandle<bool>>,
    download: Option<AbortOnDropHandle<()>>,
}

impl ProfileSender {
    /// Starts an update if one is due. It does not wait.
    pub async fn start_due_update(
        &mut self,
        peers: &Arc<Peers>,
        owner: &Arc<Owner>,
        replica: &Arc<Replica>,
        standby: &NodeIdentity,
    ) {
        let age = (self.last_profile.as_ref()).map_or(Duration::MAX, |(_, time)| time.elapsed());
        if age < MIN_PROFILE_INTERVAL
            || self
                .transfer
                .as_ref()
                .is_some_and(|task| !task.is_finished())
        {
            return;
        }
        let has_failed = match self.transfer.take() {
            Some(task) => task.await.unwrap_or(false),
            None => false,
        };
        let volume = &replica.volume;
        let target = ProfileTarget {
            standby: standby.clone(),
            percent: volume.get_standby_cache_percent(),
        };
        let is_due = has_failed
            || (self.last_profile.as_ref()).is_none_or(|(last_target, _)| *last_target != target)
            || volume.is_page_profile_stale()
            || replica.database.predictor.is_profile_stale()
            || (age >= MAX_PROFILE_INTERVAL && volume.has_new_page_reads());
        if !is_due {
            return;
        }
        self.last_profile = Some((target, Instant::now()));
        let (selected, selection) = tokio::sync::oneshot::channel();
        let transfer = send_profile(peers.clone(), replica.clone(), standby.clone(), selected);
        self.transfer = Some(AbortOnDropHandle::new(tokio::spawn(transfer)));
        self.download = (volume.count_missing_pages() > 0).then(|| {
            let (owner, replica) = (owner.clone(), replica.clone());
            AbortOnDropHandle::new(tokio::spawn(async move {
                _ = selection.await;
                download_selected_pages(&owner, &replica).await;
            }))
        });
    }
}

/// Updates the profile, which `selected` announces, and returns whether the standby refused it or did not answer.
async fn send_profile(
    peers: Arc<Peers>,
    replica: Arc<Replica>,
    standby: NodeIdentity,
    selected: tokio::sync::oneshot::Sender<()>,
) -> bool {
    (replica
        .log
        .bucket
        .store
        .get_cpu_pressure()
        .wait_for_spare_cpu())
    .await;
    replica.get_profile_state().is_current.store(true, Relaxed);
    let encode_profile = {
        let replica = replica.clone();
        move || {
            let pages = replica.volume.update_page_profile();
            let statements = replica.database.predictor.encode_profile().into();
            Profile { pages, statements }.encode()
        }
    };
    let contents = run_blocking(encode_profile).await;
    _ = selected.send(());
    record_sent_bytes(contents.len());
    let request = TenantRequest::AdoptProfile(contents.clone()).address(&replica.tenant);
    let send = async {
        matches!(
            peers
                .call_with_timeout(&standby, request, SEND_TIMEOUT)
                .await,
            None | Some(Reply::Refused)
        )
    };
    tokio::join!(biased; send, replica.volume.write_profile_file(contents)).0
}

/// Reads the selected pages that an incomplete owner lacks, as its standby takes them only from it.
async fn download_selected_pages(owner: &Owner, replica: &Replica) {
    if owner.predecessor.is_some() {
        sleep_until(owner.started_at + SELECTION_LOAD_DELAY).await;
    }
    for pages in replica
        .volume
        .list_absent_selected_pages(STORED_BATCH_BYTES)
    {
        if let Err(error) = replica.volume.copy_stored_pages(pages).await {
            return tracing::debug!(tenant = %replica.tenant, %error, "cannot read the selected pages");
        }
    }
}
