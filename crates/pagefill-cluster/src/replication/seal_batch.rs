//! Decides which writes travel in a successor's seal. It affects only speed.
//!
//! A write that misses the seal waits for it, and then for a record of its own. So a later write or
//! a read does not send the seal while the pages of the oldest writes are about to arrive. Those
//! never wait for a later one. See `journal/takeover-round-trips.md`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_sqlite::Workload;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// A write arrives within this and `ARRIVAL_ROUND_TRIP_COUNT` peer round trips after its lookup has ended.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(10);
const ARRIVAL_ROUND_TRIP_COUNT: u32 = 2;
/// In units of a late store read: the time for a write's first round of misses and its run-ahead.
/// Waiting for a second round would cost the other requests as much as it saves the write.
const FETCH_TIMEOUT_FACTOR: f64 = 1.5;
/// In the same units: a seal that is ready sooner after the first lookup overlaps most of that round, and does not wait.
const OVERLAP_FACTOR: f64 = 0.5;
/// In the same units: the writes whose lookups began within this of the first count as the oldest.
const LOOKUP_WINDOW_FACTOR: f64 = 0.25;
const MAX_LOOKUP_COUNT: usize = 16;

/// The oldest of a tenant's writes that wait for an owner here, and when each began to.
#[derive(Default)]
pub(crate) struct WriteLookups(Mutex<Vec<(Arc<Workload>, Instant)>>);

pub(crate) struct WriteLookupGuard<'a>(&'a WriteLookups, &'a Arc<Workload>);

impl WriteLookups {
    pub fn add_lookup<'a>(&'a self, workload: &'a Arc<Workload>) -> Option<WriteLookupGuard<'a>> {
        let mut lookups = self.0.lock();
        (lookups.len() < MAX_LOOKUP_COUNT).then(|| {
            lookups.push((workload.clone(), Instant::now()));
            WriteLookupGuard(self, workload)
        })
    }

    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }
}

impl Drop for WriteLookupGuard<'_> {
    fn drop(&mut self) {
        let mut lookups = self.0.0.lock();
        if let Some(index) = (lookups.iter()).position(|(other, _)| Arc::ptr_eq(other, self.1)) {
            lookups.remove(index);
        }
    }
}

#[derive(Default)]
struct Writes {
    /// Those that have not arrived. A client's hedge may have added one twice.
    expected: Vec<Arc<Workload>>,
    running_count: usize,
}

pub(crate) struct SealBatch {
    writes: watch::Sender<Writes>,
    /// A seal that is ready before this waits for no write.
    overlap_end: Instant,
    /// The ends of the waits for the expected writes, and for the running ones.
    arrival_deadline: Instant,
    deadline: Instant,
    /// Set while the seal is to be sent even without a commit.
    is_seal_requested: AtomicBool,
}

pub(crate) struct RunningWriteGuard<'a>(&'a SealBatch);

impl SealBatch {
    /// Returns a batch that delays nothing.
    pub fn new(is_seal_requested: bool) -> Self {
        let now = Instant::now();
        Self {
            writes: Default::default(),
            overlap_end: now,
            arrival_deadline: now,
            deadline: now,
            is_seal_requested: is_seal_requested.into(),
        }
    }

    /// Returns the batch of the oldest writes in `lookups`. Without any, the seal is requested at once.
    ///
    /// If the next group `is_replicated`, a commit after the seal takes only a LAN round trip and a
    /// sync. So that seal travels while the pages do, and waits only for writes that should have theirs.
    pub fn for_lookups(
        lookups: &WriteLookups,
        is_replicated: bool,
        peer_round_trip: Duration,
        late_read_threshold: Duration,
    ) -> Self {
        let (lookups, now) = (lookups.0.lock(), Instant::now());
        let first_lookup_at = (lookups.first().map(|(_, time)| *time))
            .filter(|time| !is_replicated || now - *time >= late_read_threshold);
        let Some(first_lookup_at) = first_lookup_at else {
            return Self::new(true);
        };
        let add_reads = |factor| first_lookup_at + late_read_threshold.mul_f64(factor);
        let oldest = (lookups.iter()).filter(|(_, time)| *time <= add_reads(LOOKUP_WINDOW_FACTOR));
        let arrival_deadline = now + ARRIVAL_TIMEOUT + ARRIVAL_ROUND_TRIP_COUNT * peer_round_trip;
        Self {
            writes: watch::Sender::new(Writes {
                expected: oldest.map(|(workload, _)| workload.clone()).collect(),
                running_count: 0,
            }),
            overlap_end: add_reads(OVERLAP_FACTOR),
            arrival_deadline,
            deadline: match is_replicated {
                true => arrival_deadline,
                false => arrival_deadline.max(add_reads(FETCH_TIMEOUT_FACTOR)),
            },
            is_seal_requested: is_replicated.into(),
        }
    }

    /// If `workload` is of the batch, delays the seal until the result is dropped.
    pub fn add_write(&self, workload: &Workload) -> Option<RunningWriteGuard<'_>> {
        let is_added = Instant::now() < self.deadline
            && self.writes.send_if_modified(|writes| {
                let previous_count = writes.expected.len();
                (writes.expected).retain(|other| other.requests != workload.requests);
                let is_expected = writes.expected.len() < previous_count;
                writes.running_count += usize::from(is_expected);
                is_expected
            });
        is_added.then(|| RunningWriteGuard(self))
    }

    /// Returns once the writes of the batch have submitted their commits, or are overdue. It is
    /// called once, when the seal is first needed.
    pub async fn wait_for_writes(&self) {
        if (self.overlap_end..self.deadline).contains(&Instant::now()) {
            let mut writes = self.writes.subscribe();
            let arrivals = writes.wait_for(|writes| writes.expected.is_empty());
            _ = timeout_at(self.arrival_deadline, arrivals).await;
            let runs = writes.wait_for(|writes| writes.running_count == 0);
            _ = timeout_at(self.deadline, runs).await;
        }
        self.writes.send_modify(|writes| writes.expected.clear());
    }

    pub fn request_seal(&self) {
        self.is_seal_requested.store(true, Relaxed);
    }

    pub fn is_seal_requested(&self) -> bool {
        self.is_seal_requested.load(Relaxed)
    }

    pub fn take_seal_request(&self) -> bool {
        self.is_seal_requested.swap(false, Relaxed)
    }
}

impl Drop for RunningWriteGuard<'_> {
    fn drop(&mut self) {
        (self.0.writes).send_modify(|writes| writes.running_count -= 1);
    }
}
