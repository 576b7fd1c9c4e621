//! Injects random, overlapping faults into a deployment and ends them.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use fastrand::Rng;
use pagefill_s3sim::FaultKind;

use crate::{
    deployment::Deployment,
    disk,
    disk_images::DiskImages,
    endpoints::{PROBE_TIMEOUT, build_probe_client},
    fault::Fault,
    interposer::DiskState,
    network::{Endpoint, Link, list_links_across},
    workload::RECOVERY_TIMEOUT,
};

const CLOCK_OFFSETS_SECONDS: [i64; 6] = [3, -3, 600, -600, 200_000, -200_000];

/// The disk with which a killed server restarts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Disk {
    Same,
    Empty,
    Old,
    Torn,
    Rotted,
    Foreign,
}

/// The faults that are currently active in one deployment.
pub struct Injector<'a> {
    pub deployment: &'a mut Deployment,
    rng: Rng,
    disk_images: DiskImages,
    /// How many servers may lose the contents of their disks between two recoveries.
    max_lost_disk_count: usize,
    lost_disk_indexes: BTreeSet<usize>,
    blocked_links: Vec<Link>,
    store_rules: Vec<pagefill_s3sim::Fault>,
    /// Servers that were told to stop or drain, and so may exit.
    stopped_indexes: BTreeSet<usize>,
}

impl<'a> Injector<'a> {
    pub fn new(
        deployment: &'a mut Deployment,
        rng: Rng,
        disk_images: DiskImages,
        max_lost_disk_count: usize,
    ) -> Self {
        Self {
            deployment,
            rng,
            disk_images,
            max_lost_disk_count,
            lost_disk_indexes: BTreeSet::new(),
            blocked_links: Vec::new(),
            store_rules: Vec::new(),
            stopped_indexes: BTreeSet::new(),
        }
    }

    pub fn count_lost_disks(&self) -> usize {
        self.lost_disk_indexes.len()
    }

    /// Returns how many of the servers with `node_ids` have lost their disks.
    pub fn count_lost_member_disks<'id>(&self, node_ids: impl Iterator<Item = &'id str>) -> usize {
        (node_ids.filter_map(|node_id| self.deployment.find_server_index(Some(node_id))))
            .filter(|index| self.lost_disk_indexes.contains(index))
            .count()
    }

    /// Records that every tenant has a whole group again, so that none has a member whose disk is lost.
    pub fn record_recovery(&mut self) {
        self.lost_disk_indexes.clear();
    }

    /// Starts `fault`, aimed mostly at the owner of `tenant`. Returns the servers that it affects,
    /// which are none for a fault of the store, or `None` if the fault is not possible now.
    pub async fn inject_fault(&mut self, fault: Fault, tenant: &str) -> Result<Option<Vec<usize>>> {
        let all_indexes: Vec<_> = (0..self.deployment.servers.len()).collect();
        let members @ [owner, standby, witness] = self.find_members(tenant).await;
        let any_index = self.rng.usize(..all_indexes.len());
        let target = [owner, owner, owner, standby, witness, any_index][self.rng.usize(..6)];
        let member_mask = self.rng.usize(1..8);
        let some_members = (0..3)
            .filter(|role| member_mask >> role & 1 == 1)
            .map(|role| members[role]);
        use Fault::*;
        let targets = match fault {
            WipeOwnerAndStandby
            | FreezeOwnerAndStandby
            | KillOwnerThenFreezeSuccessor
            | StandbyPartition
            | PairPartition
            | StandbyWithoutStore => vec![owner, standby],
            KillStandbyThenFreezeOwner => vec![standby, owner],
            WitnessWithoutStore => vec![owner, witness],
            OwnerWithoutStore | KillOwnerWithLateWrites => vec![owner],
            WipeMembersInTurn => {
                let mut indexes = members;
                self.rng.shuffle(&mut indexes);
                indexes[..2].into()
            }
            KillFleet | WipeFleet | StoreOutage => all_indexes.clone(),
            KillMembers | FreezeMembers | WipeMembers | OldDiskMembers | PartitionMembers => {
                some_members.collect()
            }
            MixedRestartOfMembers => members.into(),
            _ => vec![target],
        };
        let peer_links = list_links_across(&targets, all_indexes.len()).into_iter();
        let (server, store) = (Endpoint::Server(target), Endpoint::Store);
        let all_links = peer_links.clone().chain([(server, store), (store, server)]);
        match fault {
            Kill | KillFleet | KillMembers => self.kill_servers(&targets, &[Disk::Same]).await?,
            KillAndWipe | WipeOwnerAndStandby | WipeFleet | WipeMembers => {
                self.kill_servers(&targets, &[Disk::Empty]).await?
            }
            WipeMembersInTurn => {
                self.kill_servers(&targets[..1], &[Disk::Empty]).await?;
                tokio::time::sleep(Duration::from_millis(self.rng.u64(..2000))).await;
                self.kill_servers(&targets[1..], &[Disk::Empty]).await?
            }
            KillOwnerWithLateWrites => {
                let delay_ms = self.rng.u32(200..3000);
                let rule = pagefill_s3sim::Fault::new(FaultKind::ApplyLate { delay_ms });
                self.store_rules
                    .push(rule.with_client(&self.deployment.servers[owner].node_id));
                self.apply_link_and_store_faults().await?;
                tokio::time::sleep(Duration::from_millis(self.rng.u64(50..200))).await;
                self.kill_servers(&targets, &[Disk::Same]).await?
            }
            OldDisk | OldDiskMembers => self.kill_servers(&targets, &[Disk::Old]).await?,
            TornDisk => self.kill_servers(&targets, &[Disk::Torn]).await?,
            RottedDisk => self.kill_servers(&targets, &[Disk::Rotted]).await?,
            ForeignDisk => self.kill_servers(&targets, &[Disk::Foreign]).await?,
            MixedRestartOfMembers => {
                self.kill_servers(&targets, &[Disk::Same, Disk::Empty, Disk::Old])
                    .await?
            }
            Freeze | FreezeOwnerAndStandby | FreezeMembers => targets
                .iter()
                .try_for_each(|&index| self.deployment.servers[index].freeze())?,
            KillStandbyThenFreezeOwner => self.fail_in_turn(standby, owner, 0..300).await?,
            KillOwnerThenFreezeSuccessor => self.fail_in_turn(owner, standby, 400..1200).await?,
            Terminate | Drain => {
                return Ok(self
                    .stop_gracefully(fault, target)
                    .await?
                    .then_some(targets));
            }
            PeerPartition | PairPartition | PartitionMembers => {
                self.blocked_links.extend(peer_links)
            }
            StandbyPartition => {
                let (owner, standby) = (Endpoint::Server(owner), Endpoint::Server(standby));
                self.blocked_links
                    .extend([(owner, standby), (standby, owner)]);
            }
            OneWayPartition => self
                .blocked_links
                .extend(peer_links.filter(|_| self.rng.bool())),
            Isolation => self.blocked_links.extend(all_links),
            InboundPartition => self
                .blocked_links
                .extend(all_links.filter(|(_, receiver)| *receiver == server)),
            OutboundPartition => self
                .blocked_links
                .extend(all_links.filter(|(sender, _)| *sender == server)),
            HeldStoreRequests | StoreOutage => self.blocked_links.extend(
                targets
                    .iter()
                    .map(|&index| (Endpoint::Server(index), store)),
            ),
            HeldStoreResponses => self.blocked_links.push((store, server)),
            OwnerWithoutStore => self.cut_store_access(owner),
            StandbyWithoutStore | WitnessWithoutStore => {
                self.cut_store_access(targets[1]);
                self.apply_link_and_store_faults().await?;
                tokio::time::sleep(Duration::from_millis(self.rng.u64(..3000))).await;
                self.kill_servers(&[owner], &[Disk::Same]).await?;
            }
            ClockSkew => {
                let offset = CLOCK_OFFSETS_SECONDS[self.rng.usize(..CLOCK_OFFSETS_SECONDS.len())];
                self.deployment.interposers[target].set_clock_offset(offset)?;
            }
            FullDisk => self.set_disk_state(target, DiskState::Full)?,
            FailedDisk => self.set_disk_state(target, DiskState::Failed)?,
            FailedSyncs => self.set_disk_state(target, DiskState::FailedSyncs)?,
            StalledSyncs => self.set_disk_state(target, DiskState::StalledSyncs)?,
            StoreThrottling | StoreConflicts | StoreLostReplies | StoreLateWrites
            | StoreSlowness | StoreDown | StoreInternalErrors | StoreCorruptBodies
            | StoreCutBodies | StoreShortBodies | StoreStrayNotFound | StorePageReadErrors
            | StoreProxyPages => {
                self.add_store_rule(fault);
                self.apply_link_and_store_faults().await?;
                return Ok(self.deployment.stand_in.is_some().then(Vec::new));
            }
        }
        self.apply_link_and_store_faults().await?;
        Ok(Some(targets))
    }

    /// Ends every fault, except for half of the clock offsets, and restarts the stopped servers.
    /// Fails if a server exited by itself.
    pub async fn end_faults(&mut self) -> Result<()> {
        if self.rng.usize(..3) == 0 {
            self.deployment.network.reset_blocked_connections();
        }
        self.deployment
            .network
            .unblock_links(&std::mem::take(&mut self.blocked_links));
        self.store_rules.clear();
        self.deployment.set_store_faults(&[]).await?;
        let mut result = Ok(());
        for (index, server) in self.deployment.servers.iter().enumerate() {
            self.set_disk_state(index, DiskState::Healthy)?;
            if self.rng.bool() {
                self.deployment.interposers[index].set_clock_offset(0)?;
            }
            server.thaw()?;
            if self.stopped_indexes.remove(&index) {
                self.deployment.kill_server(index).await?;
            } else if let Some(status) = server.process()?.get_exit_status() {
                result = Err(anyhow::anyhow!(
                    "{} exited by itself with {status}",
                    server.node_id
                ));
            }
        }
        self.deployment.start_stopped_servers().await.and(result)
    }

    async fn apply_link_and_store_faults(&self) -> Result<()> {
        self.deployment.network.block_links(&self.blocked_links);
        self.deployment.set_store_faults(&self.store_rules).await
    }

    fn set_disk_state(&self, index: usize, state: DiskState) -> Result<()> {
        self.deployment.interposers[index].set_disk_state(state)
    }

    fn add_store_rule(&mut self, fault: Fault) {
        let delay_ms = self.rng.u32(10..3000);
        let kind = match fault {
            Fault::StoreThrottling => FaultKind::Unavailable,
            Fault::StoreConflicts => FaultKind::Conflict,
            Fault::StoreLostReplies => FaultKind::LoseReply,
            Fault::StoreLateWrites => FaultKind::ApplyLate { delay_ms },
            Fault::StoreSlowness => FaultKind::Slow { delay_ms },
            Fault::StoreDown => FaultKind::Down,
            Fault::StoreInternalErrors => FaultKind::InternalError,
            Fault::StoreCorruptBodies => FaultKind::CorruptBody,
            Fault::StoreCutBodies => FaultKind::CutBody,
            Fault::StoreShortBodies => FaultKind::ShortBody,
            Fault::StoreStrayNotFound => FaultKind::BareStatus { status: 404 },
            Fault::StoreProxyPages => FaultKind::BareStatus { status: 200 },
            Fault::StorePageReadErrors => {
                [FaultKind::InternalError, FaultKind::AccessDenied][self.rng.usize(..2)]
            }
            _ => unreachable!("{fault} is not a rule of the stand-in"),
        };
        let rule = pagefill_s3sim::Fault::new(kind)
            .with_probability([0.1, 0.3, 0.6, 1.0][self.rng.usize(..4)]);
        self.store_rules.push(match fault {
            Fault::StorePageReadErrors => rule.with_method("GET").with_key_contains("/layers/"),
            // A request that needs several objects seldom gets far if any of them can fail.
            Fault::StoreStrayNotFound => match self
                .rng
                .choice([None, Some("/manifest"), Some("/log/")])
                .flatten()
            {
                Some(key_part) => rule.with_key_contains(key_part),
                None => rule,
            },
            _ => rule,
        });
    }

    /// Holds a server's requests to the store, closes their connections, or refuses its credentials.
    fn cut_store_access(&mut self, index: usize) {
        let kind =
            [None, Some(FaultKind::Down), Some(FaultKind::AccessDenied)][self.rng.usize(..3)];
        match kind.filter(|_| self.deployment.stand_in.is_some()) {
            Some(kind) => self.store_rules.push(
                pagefill_s3sim::Fault::new(kind)
                    .with_client(&self.deployment.servers[index].node_id),
            ),
            None => self
                .blocked_links
                .push((Endpoint::Server(index), Endpoint::Store)),
        }
    }

    async fn probe_status(
        &self,
        index: usize,
        tenant: &str,
    ) -> Result<pagefill_testkit::TenantStatus> {
        let endpoints = self.deployment.list_endpoints();
        let admin = match endpoints.admin_token {
            Some(_) => endpoints.build_admin_clients(PROBE_TIMEOUT)?.remove(index),
            None => build_probe_client(&endpoints.urls[index]),
        };
        admin.get_tenant(tenant).await
    }

    /// Asks a random server for the owner, the standby and the witness. A role that it does not name
    /// in time goes to a random server, if possible one without another role.
    async fn find_members(&mut self, tenant: &str) -> [usize; 3] {
        let mut indexes: Vec<_> = (0..self.deployment.servers.len()).collect();
        self.rng.shuffle(&mut indexes);
        let status = self.probe_status(indexes[0], tenant).await;
        let members = status.map_or([None; 3], |status| {
            self.deployment.find_member_indexes(&status)
        });
        let any_index = indexes[0];
        indexes.retain(|index| !members.contains(&Some(*index)));
        members.map(|member| member.or_else(|| indexes.pop()).unwrap_or(any_index))
    }

    /// Kills servers at once, and prepares a random one of `disks` for each. A server keeps its disk
    /// if the limit on lost disks is reached.
    async fn kill_servers(&mut self, indexes: &[usize], disks: &[Disk]) -> Result<()> {
        indexes
            .iter()
            .try_for_each(|&index| self.deployment.servers[index].kill())?;
        let mut indexes = indexes.to_vec();
        self.rng.shuffle(&mut indexes);
        for index in indexes {
            self.stopped_indexes.insert(index);
            self.deployment.kill_server(index).await?;
            let may_lose_disk = self.lost_disk_indexes.len() < self.max_lost_disk_count
                || self.lost_disk_indexes.contains(&index);
            let disk = disks[self.rng.usize(..disks.len())];
            self.replace_disk(index, if may_lose_disk { disk } else { Disk::Same })
                .await?;
        }
        Ok(())
    }

    /// Without an image to restart from, the disk stays as it is.
    async fn replace_disk(&mut self, index: usize, disk: Disk) -> Result<()> {
        let server = &self.deployment.servers[index];
        let directory = &server.data_directory;
        let own_image = self.disk_images.find_own_image(directory);
        if own_image.is_none() || self.rng.usize(..3) == 0 {
            self.disk_images.save_image(directory)?;
        }
        let image = match disk {
            Disk::Same => return Ok(()),
            Disk::Empty | Disk::Rotted => None,
            Disk::Old | Disk::Torn => own_image,
            Disk::Foreign => self.disk_images.find_foreign_image(directory),
        };
        self.lost_disk_indexes.insert(index);
        if disk == Disk::Empty || (image.is_some() && disk != Disk::Torn) {
            server.wipe().await?;
        }
        tokio::task::block_in_place(|| match image {
            Some(image) => disk::copy_files(image.directory.path(), directory, || {
                disk != Disk::Torn || self.rng.bool()
            }),
            None if disk == Disk::Rotted => disk::damage_files(directory, &mut self.rng),
            None => Ok(()),
        })
    }

    async fn fail_in_turn(
        &mut self,
        killed_index: usize,
        frozen_index: usize,
        delay_ms: Range<u64>,
    ) -> Result<()> {
        self.kill_servers(&[killed_index], &[Disk::Same]).await?;
        tokio::time::sleep(Duration::from_millis(self.rng.u64(delay_ms))).await;
        self.deployment.servers[frozen_index].freeze()
    }

    /// A graceful stop must finish and succeed, so it has to be the first fault of its round.
    async fn stop_gracefully(&mut self, fault: Fault, target: usize) -> Result<bool> {
        let server = &self.deployment.servers[target];
        if !server.is_running() {
            return Ok(false);
        }
        self.stopped_indexes.insert(target);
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
                .envs(
                    server
                        .admin_token
                        .iter()
                        .map(|token| ("PAGEFILL_TOKEN", token)),
                )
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
}
