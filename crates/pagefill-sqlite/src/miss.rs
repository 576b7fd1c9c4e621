//! Decides what else to fetch when a live connection misses a page.

use std::{
    ops::AddAssign,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use pagefill_format::{PageNumber, PageSource, btree::BtreePage};
use pagefill_sql::Intent;
use pagefill_volume::{FetchOptions, Scan, Volume, VolumeError};

use crate::{
    FileError,
    auto_vacuum::fetch_moved_pages,
    run_ahead::{RunAhead, Workload},
    stop_check::StopCheck,
    trace::{Budget, PredictedMisses},
};

const MIN_READ_AHEAD_BYTES: u64 = 64 << 10;
const MAX_READ_AHEAD_BYTES: u64 = 2 << 20;
const MAX_SCAN_COUNT: usize = 4;

/// Explains where the time of a request went.
#[derive(Clone, Copy, Debug, Default)]
pub struct MissStatistics {
    /// How often the request waited for pages. Each wait is one or two round trips.
    pub wait_count: u32,
    pub wait_time: Duration,
    pub run_ahead_time: Duration,
}

impl AddAssign for MissStatistics {
    fn add_assign(&mut self, other: Self) {
        self.wait_count += other.wait_count;
        self.wait_time += other.wait_time;
        self.run_ahead_time += other.run_ahead_time;
    }
}

/// The state of one request's misses.
pub(crate) struct MissResolver {
    volume: Arc<Volume>,
    run_ahead: Arc<RunAhead>,
    workload: Option<Arc<Workload>>,
    budget: Budget,
    /// Misses in a row that run-ahead did not predict. It is tried again at each power of two.
    unpredicted_count: u32,
    read_ahead_bytes: u64,
    scans: Vec<Scan>,
    /// The first fetch that failed. Each further one could wait out the store's timeout again.
    failure: Option<VolumeError>,
    /// The free pages of the last commit with `auto_vacuum = FULL`.
    pub vacuum_page_count: Arc<AtomicU32>,
    pub statistics: MissStatistics,
}

impl MissResolver {
    pub fn new(
        volume: Arc<Volume>,
        run_ahead: Arc<RunAhead>,
        workload: Option<Arc<Workload>>,
    ) -> Self {
        Self {
            volume,
            run_ahead,
            workload,
            budget: Budget::INITIAL,
            unpredicted_count: 0,
            read_ahead_bytes: 0,
            scans: Vec::new(),
            failure: None,
            vacuum_page_count: Arc::default(),
            statistics: MissStatistics::default(),
        }
    }

    /// Starts on another request, and returns the statistics of the last.
    pub fn reset(&mut self, workload: Option<Arc<Workload>>) -> MissStatistics {
        let vacuum_page_count = self.vacuum_page_count.clone();
        vacuum_page_count.store(0, Relaxed);
        let resolver = Self {
            vacuum_page_count,
            ..Self::new(self.volume.clone(), self.run_ahead.clone(), workload)
        };
        std::mem::replace(self, resolver).statistics
    }

    pub fn observe_read(&mut self, page_number: PageNumber) {
        self.scans
            .iter_mut()
            .for_each(|scan| scan.observe_read(page_number));
    }

    /// Blocks until the page is readable. After a failed fetch, the request's later misses fail at once.
    pub fn fetch_page(
        &mut self,
        page_number: PageNumber,
        stop: StopCheck<'_>,
    ) -> Result<(), FileError> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let started_at = Instant::now();
        let mut run_ahead_time = Duration::ZERO;
        let mut result = Ok(());
        if !stop.block_on(self.wait_for_scans(page_number))? {
            let run_ahead_started_at = Instant::now();
            let misses = self.find_misses(page_number);
            run_ahead_time = run_ahead_started_at.elapsed();
            result = stop.block_on(self.fetch(page_number, misses))?;
        }
        self.statistics.wait_count += 1;
        self.statistics.run_ahead_time += run_ahead_time;
        self.statistics.wait_time += started_at.elapsed() - run_ahead_time;
        self.failure =
            (result.clone().err()).filter(|error| matches!(error, VolumeError::Fetch { .. }));
        Ok(result?)
    }

    async fn wait_for_scans(&mut self, page_number: PageNumber) -> bool {
        for scan in self.scans.iter_mut().rev() {
            if scan.wait_for_page(page_number).await {
                return true;
            }
        }
        false
    }

    fn find_misses(&mut self, page_number: PageNumber) -> PredictedMisses {
        let should_speculate =
            self.unpredicted_count == 0 || self.unpredicted_count.is_power_of_two();
        let misses = match self.workload.as_ref().filter(|_| should_speculate) {
            Some(workload) => self.run_ahead.speculate(workload, self.budget),
            None => PredictedMisses::default(),
        };
        self.budget = self.budget.grow(&misses);
        let is_predicted =
            misses.predicts_tree_page(page_number) || misses.other_pages.contains_key(&page_number);
        self.unpredicted_count = if is_predicted {
            0
        } else {
            self.unpredicted_count + 1
        };
        misses
    }

    async fn fetch(
        &mut self,
        page_number: PageNumber,
        mut misses: PredictedMisses,
    ) -> Result<(), VolumeError> {
        let is_tree_page = misses.predicts_tree_page(page_number);
        let workload = self.workload.clone().filter(|_| misses.scan.is_none());
        if let Some(found) = misses.scan.take()
            && !self.scans.iter().any(|scan| {
                found
                    .path
                    .last()
                    .is_some_and(|root| scan.has_requested(*root))
            })
            && let Some(scan) = Scan::start(
                &self.volume,
                found.usable_size,
                &found.path,
                found.direction,
            )
        {
            self.scans
                .drain(..self.scans.len().saturating_sub(MAX_SCAN_COUNT - 1));
            self.scans.push(scan);
            misses.edges.clear();
            misses
                .tree_pages
                .retain(|page_number| !found.pages.contains(page_number));
            if found.pages.contains(&page_number) && self.wait_for_scans(page_number).await {
                return Ok(());
            }
        }
        let is_predicted = self.unpredicted_count == 0;
        if !is_predicted
            && (self.workload.as_ref()).is_some_and(|workload| workload.intent != Intent::ReadOnly)
        {
            let free_page_count = self.vacuum_page_count.load(Relaxed);
            fetch_moved_pages(&self.volume, page_number, free_page_count).await?;
        }
        // Many chains in a row, or an unpredicted miss, are probably a scan, which continues in storage order.
        for options in misses.other_pages.values_mut() {
            options.read_ahead_bytes = options.read_ahead_bytes.max(self.read_ahead_bytes);
        }
        if !is_tree_page && self.run_ahead.is_enabled() {
            self.read_ahead_bytes =
                (self.read_ahead_bytes * 4).clamp(MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES);
        }
        let options = match (is_predicted, self.unpredicted_count > 2) {
            (true, _) => misses
                .other_pages
                .get(&page_number)
                .copied()
                .unwrap_or_default(),
            (false, is_irregular) => FetchOptions {
                read_ahead_bytes: self.read_ahead_bytes,
                read_behind_bytes: if is_irregular {
                    self.read_ahead_bytes
                } else {
                    0
                },
                ..FetchOptions::default()
            },
        };
        let others = (self.run_ahead).fetch_round(workload.as_ref(), misses);
        tokio::join!(biased; others, self.volume.fetch_pages(vec![page_number], options)).1?;

        let is_overflow =
            |page: Vec<u8>| BtreePage::parse(page_number, &page, page.len()).is_none();
        if !self.scans.is_empty() && self.volume.read_page(page_number).is_ok_and(is_overflow) {
            self.scans.iter_mut().for_each(Scan::include_overflow);
        }
        Ok(())
    }
}
