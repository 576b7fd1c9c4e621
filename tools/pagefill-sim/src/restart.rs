//! How a server stops, and what its successor finds on the disk.

use std::{path::Path, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};

use crate::{
    attribution::{Cause, begin_fault},
    cluster::{Cluster, Server},
    disk::{Image, WAL_DIRECTORY},
    faults::draw_fault_duration,
    process::get_time,
    random::{choose, draw_chance},
    trace::record_event,
};

/// Longer than a server's interval between syncs.
const SYNC_TIMEOUT: Duration = Duration::from_secs(7);
/// A server that has had no fault for this long has recorded its log's last batch in the bucket.
const MARK_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    Kill,
    PowerLoss,
    PowerLossDuringSync,
    Shutdown,
    Drain,
}

/// What a server finds on its disk when it restarts.
#[derive(Clone, Copy, Debug)]
enum DiskState {
    Unchanged,
    Wiped,
    Old,
    Foreign,
    /// Some files are from an earlier state of the disk.
    Torn,
    BitFlips,
}

impl Cluster {
    /// Keeps the current state of each disk, for a later restart with an old or foreign one.
    pub fn save_disk_images(&self) {
        for (host_index, host) in self.hosts.iter().enumerate() {
            let image = self
                .find_server(host_index)
                .map(|server| server.get_disk().lock().capture_image());
            host.images
                .lock()
                .extend(image.filter(|image| !image.is_empty()));
        }
    }

    /// Returns whether an old or damaged copy of the write-ahead log of `server` would be detected.
    /// One that lacks only batches which the bucket has no mark of looks like an intact log.
    fn is_log_marked(&self, server: &Server) -> bool {
        let last_sync_at = server.get_disk().lock().last_wal_sync_at;
        let last_fault_end = self
            .bucket
            .get_last_fault_end()
            .max(server.process.get_pause_end());
        last_sync_at.max(last_fault_end) + MARK_TIMEOUT < get_time()
    }

    /// Returns `damaged`, but with the write-ahead log of `image` unless its damage is within the
    /// assumptions: it is detected on all hosts but one, and some log survives in a schedule that
    /// expects no loss.
    fn limit_log_damage(
        &self,
        host_index: usize,
        image: Image,
        mut damaged: Image,
        is_marked: bool,
    ) -> Image {
        let is_log = |path: &Path| path.starts_with(WAL_DIRECTORY);
        let log: Image = image.into_iter().filter(|(path, _)| is_log(path)).collect();
        let damaged_log: Image = damaged.extract_if(.., |path, _| is_log(path)).collect();
        let other_loss_count = (self.hosts.iter().enumerate())
            .filter(|(index, host)| *index != host_index && !host.log_loss_times.lock().is_empty())
            .count();
        let mut has_lost_unmarked_log = self.hosts[host_index].has_lost_unmarked_log.lock();
        let is_detected = (is_marked && !*has_lost_unmarked_log) || damaged_log.is_empty();
        let is_allowed = (self.may_lose_all_logs || other_loss_count < 2)
            && (is_detected || *self.undetected_log_host.get_or_init(|| host_index) == host_index);
        if damaged_log != log && is_allowed {
            *has_lost_unmarked_log |= !is_marked;
            let kind = if damaged_log.is_empty() {
                "log wiped"
            } else {
                "log damaged"
            };
            record_event(kind, format_args!("host {host_index}"));
            self.hosts[host_index]
                .log_loss_times
                .lock()
                .push(get_time());
        }
        damaged.extend(if is_allowed { damaged_log } else { log });
        damaged
    }

    fn draw_disk_image(&self, host_index: usize, mut image: Image) -> Image {
        use DiskState::*;
        let draw_saved_image = |host_index: usize| {
            fastrand::choice(self.hosts[host_index].images.lock().iter())
                .cloned()
                .unwrap_or_default()
        };
        let state = match draw_chance(if self.may_lose_all_logs { 0.75 } else { 0.55 }) {
            true => choose(&[Wiped, Old, Foreign, Torn, BitFlips]),
            false => Unchanged,
        };
        record_event(
            &format!("disk {state:?}"),
            format_args!("host {host_index}"),
        );
        match state {
            Unchanged => {}
            Wiped => image.clear(),
            Old => image = draw_saved_image(host_index),
            Foreign => image = draw_saved_image(self.draw_host_index()),
            Torn => {
                let (is_presence_old, is_random) = (draw_chance(0.3), draw_chance(0.3));
                image.extend(
                    draw_saved_image(host_index)
                        .into_iter()
                        .filter(|(path, _)| match is_random {
                            true => fastrand::bool(),
                            false => path.ends_with("presence") == is_presence_old,
                        }),
                );
            }
            BitFlips => {
                for contents in image.values_mut().filter(|contents| !contents.is_empty()) {
                    for _ in 0..choose(&[0, 1, 20]) {
                        let index = fastrand::usize(..contents.len());
                        contents[index] ^= 1 << fastrand::u8(..8);
                    }
                }
            }
        }
        image
    }

    async fn stop_server(&self, host_index: usize, server: &Server, stop: Stop) {
        match stop {
            Stop::Kill => {}
            Stop::PowerLoss => server.get_disk().lock().cut_power(),
            Stop::PowerLossDuringSync => {
                server.get_disk().lock().syncs_until_power_loss = Some(fastrand::u32(1..=5));
                _ = timeout(SYNC_TIMEOUT, server.process.wait_until_killed()).await;
                server.get_disk().lock().cut_power();
            }
            Stop::Shutdown => {
                _ = server
                    .run(|node| async move { node.shut_down().await })
                    .await
            }
            Stop::Drain => {
                let caller = self
                    .find_server(self.draw_host_index())
                    .unwrap_or(server.clone());
                let node_id = format!("host-{host_index}");
                caller
                    .run(|node| async move { node.servers.drain_node(&node_id).await })
                    .await;
                sleep(draw_fault_duration()).await;
            }
        }
        server.process.kill();
        record_event("server stop", format_args!("host {host_index}"));
    }

    pub async fn restart_server(
        self: &Arc<Self>,
        host_index: usize,
        stop: Stop,
        downtime: Duration,
    ) {
        let Ok(_restart) = self.hosts[host_index].restart_lock.try_lock() else {
            return;
        };
        let server = self
            .find_server(host_index)
            .expect("only a restart stops a server");
        let _fault = begin_fault(Cause::ServerStop);
        self.stop_server(host_index, &server, stop).await;
        if matches!(stop, Stop::PowerLoss | Stop::PowerLossDuringSync) {
            self.isolate_host(host_index, downtime);
        }
        let is_marked = self.is_log_marked(&server);
        let image = server.get_disk().lock().capture_image();
        sleep(downtime).await;
        let damaged = self.draw_disk_image(host_index, image.clone());
        self.start_server(
            host_index,
            &self.limit_log_damage(host_index, image, damaged, is_marked),
        )
        .await;
    }
}
