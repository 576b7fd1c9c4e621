//! The server's write-ahead log: the entries of replicated tenants that are not in the bucket yet.
//!
//! All tenants share one sync. A running process answers from memory, so the files are read only
//! after a restart, to donate entries to whoever seals their epoch. A log that is missing, damaged
//! or older than its mark in the bucket donates nothing.

mod file;

use std::{
    collections::{BTreeMap, btree_map},
    sync::Arc,
    time::Duration,
};

use pagefill_format::{Epoch, TenantName, Txid, envelope::Envelope};
use pagefill_protocol::{Event, Tail};
use pagefill_storage::{StorageError, read_object, run_blocking};
use pagefill_store::{Priority, StoreError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Notify, watch},
    time::sleep,
};

use self::file::{LogFiles, Run};
use crate::{
    Node,
    group::{GroupDriver, LogEntry, Payload},
};

/// The least time between two marks, and so about the least age at which an old disk is detected.
const MARK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_INCARNATION_COUNT: usize = 256;
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Proof in the bucket that a server's log has reached a batch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Mark {
    log_id: u64,
    incarnation: u64,
    sequence: u64,
}

impl Envelope for Mark {
    const NAME: &'static str = "write-ahead log mark";
    const MAGIC: [u8; 4] = *b"PFWM";
    const VERSION: u8 = 1;
}

#[derive(Default)]
struct State {
    /// The processes of which the log has lost no entry, oldest first.
    incarnations: Vec<u64>,
    /// Each tenant's entries that are not released.
    runs: BTreeMap<TenantName, Run>,
    /// What the next batch holds, and who waits for it.
    queue: Vec<(Run, Arc<GroupDriver>)>,
}

impl State {
    /// A gap means that the entries before it are in the bucket, and so does a later epoch.
    fn add_run(&mut self, run: Run) {
        match self.runs.get_mut(&run.tenant) {
            Some(last)
                if (last.epoch, last.first_index + last.entries.len() as u64)
                    == (run.epoch, run.first_index) =>
            {
                last.entries.extend(run.entries)
            }
            _ => _ = self.runs.insert(run.tenant.clone(), run),
        }
    }

    fn copy_snapshot(&self) -> (Option<Vec<u64>>, Vec<Run>) {
        (
            Some(self.incarnations.clone()),
            self.runs.values().cloned().collect(),
        )
    }
}

#[derive(Default)]
pub(crate) struct WriteAheadLog {
    state: Mutex<State>,
    batch_due: Notify,
}

impl WriteAheadLog {
    /// `driver` gets an `Event::Persisted` afterwards.
    pub fn append_entries(
        &self,
        driver: Arc<GroupDriver>,
        epoch: Epoch,
        first_index: u64,
        entries: Vec<LogEntry>,
    ) {
        let run = Run {
            tenant: driver.tenant.clone(),
            epoch,
            first_index,
            entries,
        };
        let mut state = self.state.lock();
        state.add_run(run.clone());
        state.queue.push((run, driver));
        self.batch_due.notify_one();
    }

    /// Forgets the first `entry_count` entries of `epoch`, and all those of earlier epochs.
    pub fn release_entries(&self, tenant: &TenantName, epoch: Epoch, entry_count: u64) {
        let mut state = self.state.lock();
        let btree_map::Entry::Occupied(mut entry) = state.runs.entry(tenant.clone()) else {
            return;
        };
        let run = entry.get_mut();
        if (run.epoch, run.first_index + run.entries.len() as u64) <= (epoch, entry_count) {
            entry.remove();
        } else if run.epoch == epoch && run.first_index < entry_count {
            run.entries
                .drain(..(entry_count - run.first_index) as usize);
            run.first_index = entry_count;
        }
    }

    /// Returns the entries that the earlier process `incarnation` persisted in `epoch`, if that is known.
    pub fn donate_entries(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
        incarnation: u64,
    ) -> Option<Tail<Payload>> {
        let state = self.state.lock();
        let (_, earlier_incarnations) = state.incarnations.split_last()?;
        let run = state.runs.get(tenant).filter(|run| run.epoch >= epoch);
        if !earlier_incarnations.contains(&incarnation) || run.is_some_and(|run| run.epoch > epoch)
        {
            return None;
        }
        let first_index = run.map_or(0, |run| run.first_index);
        Some(Tail {
            first_index,
            entries: run.map_or_else(Vec::new, |run| run.entries.clone()),
            stored_count: first_index,
            durable_txid: Txid::ZERO,
        })
    }

    /// Returns the epoch of the tenant's entries, if the log holds any.
    pub fn find_epoch(&self, tenant: &TenantName) -> Option<Epoch> {
        self.state.lock().runs.get(tenant).map(|run| run.epoch)
    }
}

impl Node {
    fn format_mark_key(&self) -> String {
        format!("wal/{}", self.identity.id)
    }

    async fn write_mark(&self, mark: Mark) -> Result<(), StoreError> {
        (self
            .store
            .put(&self.format_mark_key(), mark.encode(), Priority::Commit))
        .await
    }

    /// Reads what earlier processes logged, and starts this one's part of the log.
    ///
    /// The mark names the log's files, so a server that is started on the wrong bucket leaves them alone.
    pub(crate) async fn open_write_ahead_log(self: &Arc<Self>) -> Result<(), StorageError> {
        let old_mark: Option<Mark> =
            read_object(&self.store, &self.format_mark_key(), Priority::Commit)
                .await?
                .map(|(mark, _)| mark);
        let (node, log_id) = (
            self.clone(),
            old_mark.map_or_else(|| fastrand::u64(..), |mark| mark.log_id),
        );
        let (files, result) = run_blocking(move || {
            let mut files = node.recover_write_ahead_log(log_id, old_mark);
            let (incarnations, runs) = node.wal.state.lock().copy_snapshot();
            let result = files.write_batch(incarnations, runs);
            (files, result)
        })
        .await;
        let mark = Mark {
            log_id,
            incarnation: self.identity.incarnation,
            sequence: files.sequence,
        };
        if let Err(error) = &result {
            tracing::error!(%error, "cannot write the write-ahead log; commits go to the bucket instead");
        }
        if result.is_ok() || old_mark.is_none() {
            self.write_mark(mark).await?;
        }
        let (marks, unwritten_marks) = watch::channel(mark);
        self.spawn(self.clone().run_log_writer(files, marks));
        self.spawn(self.clone().run_marks(unwritten_marks));
        let tenants = (self.wal.state.lock().runs.values())
            .map(|run| (run.tenant.clone(), run.epoch))
            .collect();
        self.spawn(self.clone().ship_recovered_entries(tenants));
        Ok(())
    }

    fn recover_write_ahead_log(&self, log_id: u64, mark: Option<Mark>) -> LogFiles {
        let directory = self.options.get_wal_directory();
        let (mut files, batches) =
            LogFiles::open(&directory, log_id, self.options.wal_size.as_u64());
        let mut recovered = State::default();
        for batch in batches.into_iter().flatten() {
            recovered
                .incarnations
                .extend(batch.incarnations.into_iter().flatten());
            batch
                .runs
                .into_iter()
                .for_each(|run| recovered.add_run(run));
        }
        if let Some(mark) = mark
            && (files.sequence < mark.sequence
                || !recovered.incarnations.contains(&mark.incarnation))
        {
            tracing::warn!(
                directory = %directory.display(),
                expected_sequence = mark.sequence,
                actual_sequence = files.sequence,
                "the write-ahead log is missing, old or damaged; other members must supply its commits"
            );
            (recovered, files.sequence) = (State::default(), files.sequence.max(mark.sequence));
        }
        recovered.incarnations.push(self.identity.incarnation);
        let excess_count = recovered
            .incarnations
            .len()
            .saturating_sub(MAX_INCARNATION_COUNT);
        recovered.incarnations.drain(..excess_count);
        *self.wal.state.lock() = recovered;
        files
    }

    async fn run_log_writer(self: Arc<Self>, mut files: LogFiles, marks: watch::Sender<Mark>) {
        loop {
            self.wal.batch_due.notified().await;
            let (queue, snapshot) = {
                let mut state = self.wal.state.lock();
                if state.queue.is_empty() {
                    continue;
                }
                let snapshot = files.needs_snapshot().then(|| state.copy_snapshot());
                (std::mem::take(&mut state.queue), snapshot)
            };
            let (incarnations, runs) = snapshot
                .unwrap_or_else(|| (None, queue.iter().map(|(run, _)| run.clone()).collect()));
            let write = move || (files.write_batch(incarnations, runs), files);
            let result;
            (result, files) = run_blocking(write).await;
            for (run, driver) in queue {
                driver.handle_event(Event::Persisted {
                    epoch: run.epoch,
                    entry_count: run.first_index + run.entries.len() as u64,
                    is_durable: result.is_ok(),
                });
            }
            match result {
                Ok(()) => marks.send_modify(|mark| mark.sequence = files.sequence),
                Err(error) => {
                    tracing::warn!(%error, "cannot write the write-ahead log; commits go to the bucket instead");
                    metrics::counter!("pagefill_wal_failures_total").increment(1);
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_marks(self: Arc<Self>, mut marks: watch::Receiver<Mark>) {
        while marks.changed().await.is_ok() {
            let mark = *marks.borrow_and_update();
            let (result, ()) = tokio::join!(biased; self.write_mark(mark), sleep(MARK_INTERVAL));
            if let Err(error) = result {
                tracing::warn!(%error, "cannot record the write-ahead log's position in the bucket");
                marks.mark_changed();
            }
        }
    }
}
