//! Injects random, overlapping faults into a deployment and ends them.

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use fastrand::Rng;
use pagefill_s3sim::FaultKind;
use pagefill_testkit::{AdminClient, build_http_client};
use parking_lot::Mutex;
use serde::Serialize;
use strum::{Display, EnumString, VariantArray};
use tempfile::TempDir;

use crate::{
    deployment::Deployment,
    disk,
    network::{Endpoint, Link, list_links_across},
    workload::RECOVERY_TIMEOUT,
};

const STATUS_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, EnumString, Serialize, VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Kill,
    KillAndWipe,
    /// Restart from a copy of the server's own disk, taken at an earlier kill.
    OldDisk,
    /// Restart from a mix of current files and files of an earlier copy.
    TornDisk,
    RottedDisk,
    /// Restart from the disk of another server, if possible of another cluster with equal tenant names.
    ForeignDisk,
    Freeze,
    Terminate,
    Drain,
    WipeOwnerAndStandby,
    FreezeOwnerAndStandby,
    /// Kills the standby, and freezes the owner at about the time when it chooses the next one.
    KillStandbyThenFreezeOwner,
    /// Kills the owner, and freezes its standby at about the time when that chooses one of its own.
    KillOwnerThenFreezeSuccessor,
    KillFleet,
    WipeFleet,
    /// Cuts a server off from its peers; it still reaches the store and its clients.
    PeerPartition,
    /// Cuts only the link between a tenant's owner and its standby.
    StandbyPartition,
    /// Cuts an owner and its standby, which go on granting each other leases, off from the others.
    PairPartition,
    /// Blocks a random half of the directed links between a server and its peers.
    OneWayPartition,
    /// Cuts a server off from its peers and the store; it still reaches its clients.
    Isolation,
    /// Holds a server's requests to the store, which arrive when the fault ends.
    HeldStoreRequests,
    HeldStoreResponses,
    StoreOutage,
    StoreThrottling,
    StoreConflicts,
    StoreLostReplies,
    StoreLateWrites,
    StoreCorruptBodies,
    StoreCutBodies,
    StoreShortBodies,
    StoreSlowness,
    StoreDown,
    StoreInternalErrors,
}

/// The latest copy of a server's data directory.
pub struct DiskImage {
    deployment_path: std::path::PathBuf,
    server_index: usize,
    directory: TempDir,
}

/// Disk images, shared by the deployments of one run.
pub type DiskImages = Arc<Mutex<Vec<Arc<DiskImage>>>>;

/// The faults that are currently active in one deployment.
pub struct Injector<'a> {
    pub deployment: &'a mut Deployment,
    rng: Rng,
    disk_images: DiskImages,
    blocked_links: Vec<Link>,
    store_rules: Vec<pagefill_s3sim::Fault>,
    /// Servers that were told to stop or drain, and so may exit.
    stopped_indexes: Vec<usize>,
}

impl<'a> Injector<'a> {
    pub fn new(deployment: &'a mut Deployment, rng: Rng, disk_images: DiskImages) -> Self {
        Self {
            deployment,
            rng,
            disk_images,
            blocked_links: Vec::new(),
            store_rules: Vec::new(),
            stopped_indexes: Vec::new(),
        }
    }

    /// Starts `fault`, aimed mostly at the owner of `tenant`. Returns the target server, or `None`
    /// if the fault is not possible now.
    pub async fn inject_fault(&mut self, fault: Fault, tenant: &str) -> Result<Option<usize>> {
        let all_indexes = 0..self.deployment.servers.len();
        let (owner, standby) = self.find_owner_and_standby(tenant).await;
        let target =
            [owner, owner, standby, self.rng.usize(all_indexes.clone())][self.rng.usize(..4)];
        let (server, store) = (Endpoint::Server(target), Endpoint::Store);
        let peer_links = list_links_across(&[target], all_indexes.len()).into_iter();
        let delay_ms = self.rng.u32(10..3000);
        match fault {
            Fault::Kill => self.kill_servers([target], false).await?,
            Fault::KillAndWipe => self.kill_servers([target], true).await?,
            Fault::WipeOwnerAndStandby => self.kill_servers([owner, standby], true).await?,
            Fault::KillFleet => self.kill_servers(all_indexes, false).await?,
            Fault::WipeFleet => self.kill_servers(all_indexes, true).await?,
            Fault::OldDisk | Fault::TornDisk | Fault::RottedDisk | Fault::ForeignDisk => {
                return Ok(self.replace_disk(fault, target).await?.then_some(target));
            }
            Fault::Freeze => self.deployment.servers[target].freeze()?,
            Fault::FreezeOwnerAndStandby => {
                self.deployment.servers[owner].freeze()?;
                self.deployment.servers[standby].freeze()?;
            }
            Fault::KillStandbyThenFreezeOwner => self.fail_in_turn(standby, owner, 0..300).await?,
            Fault::KillOwnerThenFreezeSuccessor => {
                self.fail_in_turn(owner, standby, 400..1200).await?
            }
            Fault::Terminate | Fault::Drain => {
                return Ok(self.stop_gracefully(fault, target).await?.then_some(target));
            }
            Fault::PeerPartition => self.blocked_links.extend(peer_links),
            Fault::PairPartition => self
                .blocked_links
                .extend(list_links_across(&[owner, standby], all_indexes.len())),
            Fault::StandbyPartition => {
                let (owner, standby) = (Endpoint::Server(owner), Endpoint::Server(standby));
                self.blocked_links
                    .extend([(owner, standby), (standby, owner)]);
            }
            Fault::OneWayPartition => self
                .blocked_links
                .extend(peer_links.filter(|_| self.rng.bool())),
            Fault::Isolation => self
                .blocked_links
                .extend(peer_links.chain([(server, store), (store, server)])),
            Fault::HeldStoreRequests => self.blocked_links.push((server, store)),
            Fault::HeldStoreResponses => self.blocked_links.push((store, server)),
            Fault::StoreOutage => self
                .blocked_links
                .extend(all_indexes.map(|index| (Endpoint::Server(index), store))),
            _ if self.deployment.stand_in.is_none() => return Ok(None),
            Fault::StoreThrottling => self.add_store_rule(FaultKind::Unavailable),
            Fault::StoreConflicts => self.add_store_rule(FaultKind::Conflict),
            Fault::StoreLostReplies => self.add_store_rule(FaultKind::LoseReply),
            Fault::StoreLateWrites => self.add_store_rule(FaultKind::ApplyLate { delay_ms }),
            Fault::StoreSlowness => self.add_store_rule(FaultKind::Slow { delay_ms }),
            Fault::StoreDown => self.add_store_rule(FaultKind::Down),
            Fault::StoreInternalErrors => self.add_store_rule(FaultKind::InternalError),
            Fault::StoreCorruptBodies => self.add_store_rule(FaultKind::CorruptBody),
            Fault::StoreCutBodies => self.add_store_rule(FaultKind::CutBody),
            Fault::StoreShortBodies => self.add_store_rule(FaultKind::ShortBody),
        }
        self.deployment.network.block_links(&self.blocked_links);
        self.deployment.set_store_faults(&self.store_rules).await?;
        Ok(Some(target))
    }

    /// Ends every fault and restarts the stopped servers. Fails if a server exited by itself.
    pub async fn end_faults(&mut self) -> Result<()> {
        if self.rng.usize(..3) == 0 {
            self.deployment.network.reset_blocked_connections();
        }
        self.deployment
            .network
            .unblock_links(&std::mem::take(&mut self.blocked_links));
        self.store_rules.clear();
        self.deployment.set_store_faults(&[]).await?;
        for (index, server) in self.deployment.servers.iter().enumerate() {
            server.thaw()?;
            if self.stopped_indexes.contains(&index) {
                self.deployment.kill_server(index).await?;
            } else {
                let exit_status = server.process()?.get_exit_status();
                ensure!(
                    exit_status.is_none(),
                    "{} exited by itself with {exit_status:?}",
                    server.node_id
                );
            }
        }
        self.stopped_indexes.clear();
        self.deployment.start_stopped_servers().await
    }

    fn add_store_rule(&mut self, kind: FaultKind) {
        self.store_rules.push(
            pagefill_s3sim::Fault::new(kind)
                .with_probability([0.1, 0.3, 0.6, 1.0][self.rng.usize(..4)]),
        );
    }

    /// Asks a random server. Either index is random if that server does not name it in time.
    async fn find_owner_and_standby(&mut self, tenant: &str) -> (usize, usize) {
        let servers = &self.deployment.servers;
        let [asked, owner, standby] = std::array::from_fn(|_| self.rng.usize(..servers.len()));
        let admin =
            AdminClient::with_http_client(build_http_client(STATUS_TIMEOUT), &servers[asked].url());
        let Ok(status) = admin.get_tenant(tenant).await else {
            return (owner, standby);
        };
        (
            self.deployment
                .find_server_index(status.owner.as_deref())
                .unwrap_or(owner),
            self.deployment
                .find_server_index(status.standby.as_deref())
                .unwrap_or(standby),
        )
    }

    async fn kill_servers(
        &mut self,
        indexes: impl IntoIterator<Item = usize> + Clone,
        wipes_disks: bool,
    ) -> Result<()> {
        indexes
            .clone()
            .into_iter()
            .try_for_each(|index| self.deployment.servers[index].kill())?;
        for index in indexes {
            self.stopped_indexes.push(index);
            self.deployment.kill_server(index).await?;
            if self
                .find_image(|image| self.is_own_image(image, index))
                .is_none()
                || self.rng.usize(..3) == 0
            {
                self.save_image(index)?;
            }
            if wipes_disks {
                self.deployment.servers[index].wipe().await?;
            }
        }
        Ok(())
    }

    async fn fail_in_turn(
        &mut self,
        killed_index: usize,
        frozen_index: usize,
        delay_ms: Range<u64>,
    ) -> Result<()> {
        self.kill_servers([killed_index], false).await?;
        tokio::time::sleep(Duration::from_millis(self.rng.u64(delay_ms))).await;
        self.deployment.servers[frozen_index].freeze()
    }

    async fn replace_disk(&mut self, fault: Fault, target: usize) -> Result<bool> {
        let image = match fault {
            Fault::ForeignDisk => (self
                .find_image(|image| image.deployment_path != self.deployment.directory.path()))
            .or_else(|| self.find_image(|image| !self.is_own_image(image, target))),
            _ => self.find_image(|image| self.is_own_image(image, target)),
        };
        if image.is_none() && fault != Fault::RottedDisk {
            return Ok(false);
        }
        let is_whole_copy = matches!(fault, Fault::OldDisk | Fault::ForeignDisk);
        self.kill_servers([target], is_whole_copy).await?;
        let data_directory = &self.deployment.servers[target].data_directory;
        tokio::task::block_in_place(|| match image.filter(|_| fault != Fault::RottedDisk) {
            Some(image) => disk::copy_files(image.directory.path(), data_directory, || {
                is_whole_copy || self.rng.bool()
            }),
            None => disk::damage_files(data_directory, &mut self.rng),
        })?;
        Ok(true)
    }

    /// A graceful stop must finish and succeed, so it has to be the first fault of its round.
    async fn stop_gracefully(&mut self, fault: Fault, target: usize) -> Result<bool> {
        let server = &self.deployment.servers[target];
        if !server.is_running() {
            return Ok(false);
        }
        self.stopped_indexes.push(target);
        if fault == Fault::Terminate {
            let status = tokio::time::timeout(RECOVERY_TIMEOUT, server.terminate()).await??;
            ensure!(
                status.success(),
                "{} ended with {status} after SIGTERM",
                server.node_id
            );
        } else {
            let mut command = tokio::process::Command::new(&self.deployment.location.binary);
            command
                .args(["drain", "--url", &server.url(), &server.node_id])
                .kill_on_drop(true);
            let output = tokio::time::timeout(RECOVERY_TIMEOUT, command.output()).await??;
            ensure!(
                output.status.success(),
                "drain failed: {}",
                String::from_utf8_lossy(&output.stderr)
            );
        }
        Ok(true)
    }

    fn is_own_image(&self, image: &DiskImage, server_index: usize) -> bool {
        image.deployment_path == self.deployment.directory.path()
            && image.server_index == server_index
    }

    fn find_image(&self, is_match: impl Fn(&DiskImage) -> bool) -> Option<Arc<DiskImage>> {
        self.disk_images
            .lock()
            .iter()
            .rev()
            .find(|image| is_match(image))
            .cloned()
    }

    fn save_image(&self, server_index: usize) -> Result<()> {
        let directory = TempDir::with_prefix("pagefill-disk-")?;
        let data_directory = &self.deployment.servers[server_index].data_directory;
        tokio::task::block_in_place(|| {
            disk::copy_files(data_directory, directory.path(), || true)
        })?;
        let mut disk_images = self.disk_images.lock();
        disk_images.retain(|image| !self.is_own_image(image, server_index));
        let deployment_path = self.deployment.directory.path().to_owned();
        disk_images.push(Arc::new(DiskImage {
            deployment_path,
            server_index,
            directory,
        }));
        Ok(())
    }
}
