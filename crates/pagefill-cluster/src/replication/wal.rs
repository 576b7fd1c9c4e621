//! The server's write-ahead log: the entries of replicated tenants that are not in the bucket yet.
//!
//! All tenants share one sync. A running process answers from memory, so the files are read only
//! after a restart, to supply entries to whoever seals their epoch. A log that is missing, damaged
//! or older than its mark in the bucket supplies nothing.

mod backlog;
mod erasure;
mod file;
pub(crate) mod mark;
mod memberships;

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_format::{Epoch, TenantName, Txid};
use pagefill_protocol::{Event, MemberId, Tail};
use pagefill_storage::{StorageError, run_blocking};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use crate::{
    error::ErrorKind,
    message::{LogEntry, Payload, Reply},
    replication::{
        Replication,
        group::GroupDriver,
        wal::{
            erasure::Erasures,
            file::{LogFiles, Run},
            mark::{LogPosition, Mark, MarkWriter},
            memberships::{Memberships, create_records},
        },
    },
};

/// The least time between two marks, and so about the least age at which an old disk is detected.
const MARK_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A log that has failed is written this often although nothing is queued, to detect its recovery.
const RECOVERY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The log has failed once a batch is not synced in this time, plus that of its entries at the rate below.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
const MIN_WRITE_BYTES_PER_SECOND: f64 = 10e6;

/// `W` is who waits for a write.
struct State<W = Arc<GroupDriver>> {
    /// The processes of which the log has lost no entry, oldest first.
    incarnations: Vec<u64>,
    /// Each tenant's entries that are not released.
    runs: BTreeMap<TenantName, Run>,
    /// The first index in `runs` that the next batch holds, and who waits for it. It holds no
    /// entry itself, so a stalled disk keeps none in memory that is in the bucket.
    queue: BTreeMap<TenantName, ((Epoch, u64), W)>,
    memberships: Memberships,
    erasures: Erasures,
    /// The memory that the entries of `runs` take.
    byte_count: u64,
}

impl<W> Default for State<W> {
    fn default() -> Self {
        Self {
            incarnations: Vec::new(),
            runs: BTreeMap::new(),
            queue: BTreeMap::new(),
            memberships: Memberships::default(),
            erasures: Erasures::default(),
            byte_count: 0,
        }
    }
}

/// Returns the memory that `entries` take, which is also about their size in a batch.
fn count_entry_bytes(entries: &[LogEntry]) -> u64 {
    let count_bytes = |entry: &LogEntry| {
        let records = entry.payload.idempotency_records.iter();
        let layers = entry.payload.layer.iter().map(|layer| &layer.trailer);
        let parts = layers.chain(records.flat_map(|record| &record.response));
        parts.map(|bytes| bytes.len() as u64).sum::<u64>()
    };
    entries.iter().map(count_bytes).sum()
}

impl<W> State<W> {
    fn queue_run(&mut self, run: Run, waiter: W) {
        let queued = self.queue.get(&run.tenant).map(|(start, _)| *start);
        let start = queued.filter(|(epoch, _)| *epoch == run.epoch);
        let start = start.unwrap_or((run.epoch, run.first_index));
        self.queue.insert(run.tenant.clone(), (start, waiter));
        self.add_run(run);
    }

    fn release_entries(&mut self, tenant: &TenantName, epoch: Epoch, entry_count: u64) {
        let btree_map::Entry::Occupied(mut entry) = self.runs.entry(tenant.clone()) else {
            return;
        };
        let run = entry.get_mut();
        if (run.epoch, run.first_index + run.entries.len() as u64) <= (epoch, entry_count) {
            self.byte_count -= count_entry_bytes(&entry.remove().entries);
        } else if run.epoch == epoch && run.first_index < entry_count {
            let released = (run.entries).drain(..(entry_count - run.first_index) as usize);
            self.byte_count -= count_entry_bytes(released.as_slice());
            run.first_index = entry_count;
        }
    }

    /// A gap means that the entries before it are in the bucket, and so does a later epoch.
    fn add_run(&mut self, run: Run) {
        self.byte_count += count_entry_bytes(&run.entries);
        match self.runs.get_mut(&run.tenant) {
            Some(last)
                if (last.epoch, last.first_index + last.entries.len() as u64)
                    == (run.epoch, run.first_index) =>
            {
                last.entries.extend(run.entries)
            }
            _ => {
                let replaced = self.runs.insert(run.tenant.clone(), run);
                self.byte_count -= replaced.map_or(0, |run| count_entry_bytes(&run.entries));
            }
        }
    }

    /// Returns the queued entries that have not been released.
    fn take_queue(&mut self) -> Vec<(Run, W)> {
        let copy_unwritten = |(tenant, ((epoch, first_index), driver)): (_, ((_, u64), _))| {
            let run = self.runs.get(&tenant).filter(|run| run.epoch == epoch)?;
            let first_index = first_index.max(run.first_index);
            let entries = run.entries[(first_index - run.first_index) as usize..].to_vec();
            Some((
                Run {
                    tenant,
                    epoch,
                    first_index,
                    entries,
                },
                driver,
            ))
        };
        let queue = std::mem::take(&mut self.queue);
        queue.into_iter().filter_map(copy_unwritten).collect()
    }

    fn copy_snapshot(&self) -> (Option<Vec<u64>>, Vec<Run>) {
        let Memberships {
            epochs, recovered, ..
        } = &self.memberships;
        let tenants = BTreeSet::from_iter(epochs.keys().chain(recovered));
        let mut runs = create_records(tenants, &self.runs);
        runs.extend(self.runs.values().cloned());
        (Some(self.incarnations.clone()), runs)
    }
}

fn compute_write_timeout(runs: &[Run]) -> Duration {
    let byte_count: u64 = runs.iter().map(|run| count_entry_bytes(&run.entries)).sum();
    WRITE_TIMEOUT + Duration::from_secs_f64(byte_count as f64 / MIN_WRITE_BYTES_PER_SECOND)
}

#[derive(Default)]
pub(crate) struct WriteAheadLog {
    state: Mutex<State>,
    batch_due: Notify,
    /// Copies of the size of all entries and of its mean for a tenant, which a ping reads without the lock.
    total_bytes: AtomicU64,
    mean_bytes: AtomicU64,
    erasure_due: Notify,
    ended_erasure_count: watch::Sender<u64>,
    /// Set while files that could not be read at the start may still exist.
    is_unread: AtomicBool,
    /// Whether the server has run before, on whichever disk.
    pub has_earlier_process: AtomicBool,
}

impl WriteAheadLog {
    /// Loads what earlier processes logged, unless the files fall short of `mark`.
    /// Also returns the positions of the logs that are still missing.
    fn recover_entries(
        &self,
        directory: &Path,
        byte_count: u64,
        log_id: u64,
        mark: Option<&Mark>,
        incarnation: u64,
    ) -> (LogFiles, Vec<LogPosition>) {
        let (mut files, batches) = LogFiles::open(directory, log_id, byte_count, incarnation);
        let (mut recovered, mut tenants): (State, _) = (State::default(), BTreeSet::new());
        for batch in batches.into_iter().flatten() {
            recovered
                .incarnations
                .extend(batch.incarnations.into_iter().flatten());
            for run in batch.runs {
                tenants.insert(run.tenant.clone());
                if !run.entries.is_empty() {
                    recovered.add_run(run);
                }
            }
        }
        let mut missing_logs = Vec::new();
        if let Some(mark) = mark {
            missing_logs = mark.check_log(&mut recovered.incarnations, files.sequence);
            if recovered.incarnations.is_empty() {
                tracing::warn!(
                    directory = %directory.display(),
                    expected_sequence = mark.position.sequence,
                    actual_sequence = files.sequence,
                    "the write-ahead log is missing, old or damaged; other members must supply its commits"
                );
                recovered = State::default();
            }
            files.sequence = files.sequence.max(mark.position.sequence);
        }
        recovered.incarnations.push(incarnation);
        recovered.memberships.recovered = tenants;
        if files.has_written_bytes() {
            recovered.erasures.record_unknown_entries();
        }
        self.publish_size(&recovered);
        *self.state.lock() = recovered;
        self.is_unread.store(files.has_read_error, Relaxed);
        (files, missing_logs)
    }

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
        state.queue_run(run, driver);
        self.publish_size(&state);
        drop(state);
        self.batch_due.notify_one();
    }

    /// Forgets the first `entry_count` entries of `epoch`, and all those of earlier epochs.
    pub fn release_entries(&self, tenant: &TenantName, epoch: Epoch, entry_count: u64) {
        let mut state = self.state.lock();
        state.release_entries(tenant, epoch, entry_count);
        self.publish_size(&state);
    }

    /// Returns the entries that the earlier process `incarnation` persisted in `epoch`, if that is known.
    pub fn read_recovered_entries(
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

    /// Returns each tenant of which the log holds entries, with their epoch.
    pub fn list_epochs(&self) -> Vec<(TenantName, Epoch)> {
        let state = self.state.lock();
        (state
            .runs
            .values()
            .map(|run| (run.tenant.clone(), run.epoch)))
        .collect()
    }

    /// Returns the epoch of the tenant's entries, if the log holds any.
    pub fn find_epoch(&self, tenant: &TenantName) -> Option<Epoch> {
        self.state.lock().runs.get(tenant).map(|run| run.epoch)
    }
}

impl Replication {
    /// Answers `TenantRequest::ReadRecoveredLog`. `Reply::Refused` says that the log is lost, which an unreadable one need not be.
    pub fn answer_recovered_log_request(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
        member: MemberId,
    ) -> Reply {
        match self.wal.read_recovered_entries(tenant, epoch, member.0) {
            Some(tail) => Reply::RecoveredLog(tail),
            None if self.wal.is_unread.load(Relaxed) => {
                Reply::Failed(ErrorKind::Unavailable.with_message(format!(
                    "server {} could not read its write-ahead log",
                    self.process.identity.id
                )))
            }
            None => Reply::Refused,
        }
    }

    /// Reads what earlier processes logged, and starts this one's part of the log.
    ///
    /// The mark names the log's files, so a server that is started on the wrong bucket leaves them alone.
    pub async fn open_write_ahead_log(
        self: &Arc<Self>,
        mut mark_writer: MarkWriter,
    ) -> Result<(), StorageError> {
        self.open_log_ends().await;
        let old_mark = mark_writer.old_mark.clone();
        let (replication, log_id) = (
            self.clone(),
            old_mark
                .as_ref()
                .map_or_else(|| fastrand::u64(..), |mark| mark.log_id),
        );
        let is_new_log = old_mark.is_none();
        self.wal.has_earlier_process.store(!is_new_log, Relaxed);
        let (files, missing_logs, result) = run_blocking(move || {
            let (directory, byte_count) = (
                replication.process.options.get_wal_directory(),
                replication.process.options.wal_size.as_u64(),
            );
            let incarnation = replication.process.identity.incarnation;
            let (mut files, missing_logs) = replication.wal.recover_entries(
                &directory,
                byte_count,
                log_id,
                old_mark.as_ref(),
                incarnation,
            );
            let (incarnations, runs) = replication.wal.state.lock().copy_snapshot();
            let result = files.write_batch(incarnations, runs);
            (files, missing_logs, result)
        })
        .await;
        let mark = Mark {
            log_id,
            position: LogPosition {
                incarnation: self.process.identity.incarnation,
                sequence: files.sequence,
            },
            missing_logs,
        };
        if let Err(error) = &result {
            tracing::error!(%error, "cannot write the write-ahead log; commits go to the bucket instead");
        }
        if result.is_ok() || is_new_log {
            mark_writer.write_mark(&mark).await?;
        }
        let (marks, unwritten_marks) = watch::channel(mark);
        self.process
            .spawn(self.clone().run_log_writer(files, marks));
        self.process
            .spawn(Self::run_marks(mark_writer, unwritten_marks));
        self.process.spawn(self.clone().run_erasures());

        Ok(())
    }

    async fn run_log_writer(self: Arc<Self>, mut files: LogFiles, marks: watch::Sender<Mark>) {
        let (history, mut has_failed) = (&self.process.speed_probe.history, false);
        loop {
            let batch_due = self.wal.batch_due.notified();
            if has_failed {
                _ = timeout(RECOVERY_CHECK_INTERVAL, batch_due).await;
            } else if files.is_reserving() {
                (history.lock()).begin_log_write(Instant::now() + WRITE_TIMEOUT);
                files = run_blocking(move || (files.reserve_next_part(), files).1).await;
                history.lock().end_log_write();
            } else if files.is_erasing() {
                (history.lock()).begin_log_write(Instant::now() + WRITE_TIMEOUT);
                let result;
                (result, files) = run_blocking(move || (files.erase_next_part(), files)).await;
                history.lock().end_log_write();
                if !files.is_erasing() {
                    self.wal.end_erasure(result);
                }
            } else {
                batch_due.await;
            }
            if files.needs_snapshot() {
                let get_epoch = |tenant: &_| self.get_driver(tenant).get_status().epoch;
                self.wal.remove_ended_memberships(get_epoch);
            }
            let (queue, (incarnations, runs)) = {
                let mut state = self.wal.state.lock();
                let queue = state.take_queue();
                let tenants = std::mem::take(&mut state.memberships.queue);
                let mut runs = create_records(&tenants, &state.runs);
                runs.extend(queue.iter().map(|(run, _)| run.clone()));
                if state.erasures.begin_requested_erasure() {
                    files.begin_erasure();
                } else if runs.is_empty() && !has_failed {
                    continue;
                }
                let snapshot = files.needs_snapshot().then(|| state.copy_snapshot());
                let batch = snapshot.unwrap_or((None, runs));
                state.erasures.record_batch(&batch.1);
                (queue, batch)
            };
            (history.lock()).begin_log_write(Instant::now() + compute_write_timeout(&runs));
            let write = move || (files.write_batch(incarnations, runs), files);
            let result;
            (result, files) = run_blocking(write).await;
            let has_entries = !queue.is_empty();
            for (run, driver) in queue {
                driver.handle_event(Event::Persisted {
                    epoch: run.epoch,
                    entry_count: run.first_index + run.entries.len() as u64,
                    is_durable: result.is_ok(),
                });
            }
            match result {
                Ok(()) => {
                    history.lock().end_log_write();
                    self.wal.is_unread.store(false, Relaxed);
                    has_failed = false;
                    // The mark guards only entries, and costs a PUT.
                    if has_entries {
                        marks.send_modify(|mark| mark.position.sequence = files.sequence)
                    }
                }
                Err(error) => {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::warn!(%error, "cannot write the write-ahead log; commits go to the bucket instead");
                    }
                    metrics::counter!("pagefill_wal_failures_total").increment(1);
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn run_marks(mut writer: MarkWriter, mut marks: watch::Receiver<Mark>) {
        while marks.changed().await.is_ok() {
            let mark = marks.borrow_and_update().clone();
            let (result, ()) = tokio::join!(biased; writer.write_mark(&mark), sleep(MARK_INTERVAL));
            if let Err(error) = result {
                tracing::warn!(%error, "cannot record the write-ahead log's position in the bucket");
                marks.mark_changed();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use pagefill_format::{
        Commit, IdempotencyRecord, LayerId, LayerKind, PageSize, encode_resident_layer,
        envelope::Envelope,
    };
    use pagefill_protocol::Entry;

    use super::*;

    const LOG_ID: u64 = 7;
    const INCARNATION: u64 = 11;
    const EPOCH: Epoch = Epoch::new(3);

    fn get_fixture_directory() -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/wal-v1")
    }

    /// Returns the entry with `index`, whose txid is 100 more.
    fn create_run(index: u64) -> Run {
        let txid = Txid::new(100 + index);
        let id = LayerId::generate(LayerKind::Commit, EPOCH, txid);
        let pages = [(2, &[index as u8; 4096][..])];
        let payload = Arc::new(Commit {
            timestamp_ms: 1_700_000_000_000 + index,
            durable_slot_count: 0,
            entry_count: 1,
            layer: Some(encode_resident_layer(id, txid, 2, PageSize::DEFAULT, pages)),
            idempotency_records: vec![IdempotencyRecord {
                request_id: pagefill_format::RequestId::generate(),
                response: Some("{}".into()),
            }],
        });
        Run {
            tenant: "app".parse().unwrap(),
            epoch: EPOCH,
            first_index: index,
            entries: vec![Entry {
                txid,
                byte_count: 4098,
                is_resident: true,
                payload,
            }],
        }
    }

    #[test]
    #[ignore = "writes tests/fixtures/wal-v1"]
    fn write_fixture() {
        let directory = get_fixture_directory();
        assert!(!directory.exists(), "a fixture is never replaced");
        let (mut files, _) = LogFiles::open(&directory, LOG_ID, 1 << 14, INCARNATION);
        files
            .write_batch(Some(vec![INCARNATION]), vec![create_run(5)])
            .unwrap();
        files.write_batch(None, vec![create_run(6)]).unwrap();
        let mark = Mark {
            log_id: LOG_ID,
            position: LogPosition {
                incarnation: INCARNATION,
                sequence: 2,
            },
            missing_logs: vec![LogPosition {
                incarnation: 3,
                sequence: 1,
            }],
        };
        std::fs::write(directory.join("mark"), mark.encode()).unwrap();
    }

    fn recover_fixture(change_mark: impl FnOnce(&mut Mark)) -> WriteAheadLog {
        let directory = get_fixture_directory();
        let mut mark = Mark::decode(&std::fs::read(directory.join("mark")).unwrap()).unwrap();
        change_mark(&mut mark);
        let wal = WriteAheadLog::default();
        wal.recover_entries(&directory, 0, mark.log_id, Some(&mark), INCARNATION + 1);
        wal
    }

    #[test]
    fn golden_log_supplies_the_entries_of_its_own_process_and_epoch() {
        let (wal, tenant) = (recover_fixture(|_| {}), "app".parse().unwrap());
        let tail = wal
            .read_recovered_entries(&tenant, EPOCH, INCARNATION)
            .unwrap();
        assert_eq!((tail.first_index, tail.get_end_index()), (5, 7));
        for (entry, index) in tail.entries.iter().zip(5..) {
            let layer = entry.payload.layer.as_ref().unwrap();
            assert_eq!(
                [entry.txid, layer.descriptor.first_txid],
                [Txid::new(100 + index); 2]
            );
            assert_eq!(entry.payload.timestamp_ms, 1_700_000_000_000 + index);
            assert_eq!(
                entry.payload.idempotency_records[0].response,
                Some("{}".into())
            );
        }
        assert_eq!(
            wal.read_recovered_entries(&tenant, EPOCH.next(), INCARNATION)
                .unwrap()
                .entries,
            []
        );
        assert_eq!(
            wal.read_recovered_entries(&tenant, EPOCH, INCARNATION - 1),
            None
        );
    }

    #[test]
    fn released_entries_leave_memory_while_the_writer_is_stalled() {
        let (mut state, runs) = (State::default(), [0, 1, 2].map(create_run));
        let payloads = runs
            .each_ref()
            .map(|run| Arc::downgrade(&run.entries[0].payload));
        runs.into_iter().for_each(|run| state.queue_run(run, ()));
        state.release_entries(&"app".parse().unwrap(), EPOCH, 2);
        assert_eq!(payloads.map(|payload| payload.strong_count()), [0, 0, 1]);
        let kept = state
            .runs
            .values()
            .map(|run| count_entry_bytes(&run.entries));
        assert_eq!(state.byte_count, kept.sum::<u64>());
        let [(run, ())] = &state.take_queue()[..] else {
            panic!("expected one run");
        };
        assert_eq!((run.first_index, run.entries.len()), (2, 1));
    }

    #[test]
    fn log_supplies_entries_after_many_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let wal = WriteAheadLog::default();
        let (mut files, _) = LogFiles::open(directory.path(), LOG_ID, 0, 0);
        (files.write_batch(Some((0..300).collect()), vec![create_run(5)])).unwrap();
        wal.recover_entries(directory.path(), 0, LOG_ID, None, 300);
        let tail = wal.read_recovered_entries(&"app".parse().unwrap(), EPOCH, 0);
        assert_eq!(tail.unwrap().get_end_index(), 6);
    }

    #[test]
    fn log_that_is_behind_its_mark_supplies_nothing() {
        let changes: [fn(&mut Mark); 2] = [
            |mark| mark.position.sequence += 1,
            |mark| mark.position.incarnation = 99,
        ];
        for change_mark in changes {
            let wal = recover_fixture(change_mark);
            assert_eq!(
                wal.read_recovered_entries(&"app".parse().unwrap(), EPOCH, INCARNATION),
                None
            );
        }
    }
}
