//! Decides what else to fetch when a live connection misses a page.

use std::{
    collections::BTreeSet,
    ops::AddAssign,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use pagefill_format::{PageNumber, PageSource, btree::BtreePage};
use pagefill_sql::{Intent, Pacer};
use pagefill_volume::{FetchOptions, RegionDownload, Scan, Volume, VolumeError};

use crate::{
    FileError,
    auto_vacuum::fetch_moved_pages,
    miss_run::{MissRuns, RunForecast},
    pass_timer::PassControl,
    run_ahead::{RunAhead, Workload},
    stop_check::StopCheck,
    trace::{Budget, PredictedMisses},
};

const MIN_READ_AHEAD_BYTES: u64 = 64 << 10;
const MAX_READ_AHEAD_BYTES: u64 = 2 << 20;
const MAX_SCAN_COUNT: usize = 8;
/// A pass that ends before its request does fetches only this many pages at first. If the request
/// needs them all, it is a scan of scattered pages, for which a download may be cheaper.
const PROBE_PAGE_COUNT: usize = 384;
const MAX_PROBE_COUNT: u32 = 4;
/// How many more pages such a scan is expected to need, if the next pass does not reach its end either.
const SCATTERED_SCAN_PAGE_COUNT: usize = 12_000;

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

/// What to fetch with a missed page.
#[derive(Default)]
struct FetchPlan {
    /// `None` if a scan or a download makes run-ahead unnecessary.
    misses: Option<PredictedMisses>,
    /// The next leaves of a run of misses.
    siblings: Vec<PageNumber>,
    /// Whether a scan has just begun that probably brings the page.
    has_new_scan: bool,
}

/// The state of one request's misses.
pub(crate) struct MissResolver {
    volume: Arc<Volume>,
    run_ahead: Arc<RunAhead>,
    workload: Option<Arc<Workload>>,
    budget: Budget,
    /// Misses in a row that run-ahead did not predict, or too slowly. It is tried again at each power of two.
    unpredicted_count: u32,
    probe_count: u32,
    /// The predicted pages that the latest probe has left out.
    deferred_pages: BTreeSet<PageNumber>,
    read_ahead_bytes: u64,
    runs: MissRuns,
    scans: Vec<Scan>,
    download: RegionDownload,
    /// The first fetch that failed. Each further one could wait out the store's timeout again.
    failure: Option<VolumeError>,
    /// The free pages of the last commit with `auto_vacuum = FULL`.
    pub vacuum_page_count: Arc<AtomicU32>,
    /// The request's pacer and the connection's overdue check, which control the passes.
    pub pacer: Option<Arc<dyn Pacer>>,
    pub is_overdue: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    pub statistics: MissStatistics,
}

impl MissResolver {
    pub fn new(
        volume: Arc<Volume>,
        run_ahead: Arc<RunAhead>,
        workload: Option<Arc<Workload>>,
    ) -> Self {
        Self {
            download: RegionDownload::new(volume.clone()),
            volume,
            run_ahead,
            workload,
            budget: Budget::INITIAL,
            unpredicted_count: 0,
            probe_count: 0,
            deferred_pages: BTreeSet::new(),
            read_ahead_bytes: 0,
            runs: MissRuns::default(),
            scans: Vec::new(),
            failure: None,
            vacuum_page_count: Arc::default(),
            pacer: None,
            is_overdue: None,
            statistics: MissStatistics::default(),
        }
    }

    /// Starts on another request, and returns the statistics of the last.
    pub fn reset(&mut self, workload: Option<Arc<Workload>>) -> MissStatistics {
        let vacuum_page_count = self.vacuum_page_count.clone();
        vacuum_page_count.store(0, Relaxed);
        let resolver = Self {
            vacuum_page_count,
            is_overdue: self.is_overdue.take(),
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
    /// `interior_pages` are those that the connection has read last, oldest first.
    pub fn fetch_page(
        &mut self,
        page_number: PageNumber,
        interior_pages: &[PageNumber],
        stop: StopCheck<'_>,
    ) -> Result<(), FileError> {
        self.failure.clone().map_or(Ok(()), Err)?;
        let started_at = Instant::now();
        let mut run_ahead_time = Duration::ZERO;
        let mut result = Ok(());
        if !stop.block_on(self.volume.wait_for_replaced_page(page_number))?
            && !stop.block_on(self.wait_for_scans(page_number))?
        {
            let run_ahead_started_at = Instant::now();
            let plan = self.plan_fetch(page_number, interior_pages);
            run_ahead_time = run_ahead_started_at.elapsed();
            result = stop.block_on(self.fetch(page_number, plan))?;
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

    /// Keeps the scan that `start_scan` returns, unless one has requested `subtree_root`. Returns whether it did.
    fn add_scan(
        &mut self,
        subtree_root: PageNumber,
        start_scan: impl FnOnce(&Arc<Volume>) -> Option<Scan>,
    ) -> bool {
        let is_requested = (self.scans.iter()).any(|scan| scan.has_requested(subtree_root));
        let Some(scan) = (!is_requested).then(|| start_scan(&self.volume)).flatten() else {
            return false;
        };
        (self.scans).drain(..self.scans.len().saturating_sub(MAX_SCAN_COUNT - 1));
        self.scans.push(scan);
        true
    }

    /// Starts the scans that the real misses or a pass of run-ahead reveal.
    fn plan_fetch(&mut self, page_number: PageNumber, interior_pages: &[PageNumber]) -> FetchPlan {
        let mut plan = FetchPlan::default();
        if !self.run_ahead.is_enabled() {
            return plan;
        }
        if let Some(RunForecast {
            direction,
            siblings,
            subtree_root,
        }) = (self.runs).record_miss(&self.volume, page_number, interior_pages)
        {
            plan.has_new_scan = subtree_root.is_some_and(|root| {
                self.add_scan(root, |volume| {
                    Scan::start_at(volume, root, interior_pages, direction)
                })
            });
            if plan.has_new_scan {
                return plan;
            }
            plan.siblings = siblings;
        }
        if self.download.is_on_schedule() {
            return plan;
        }
        let misses = plan.misses.insert(self.find_misses(page_number));
        if let Some(found) = &misses.scan
            && let Some(&root) = found.path.last()
            && self.add_scan(root, |volume| {
                Scan::start(volume, found.usable_size, &found.path, found.direction)
            })
        {
            misses.edges.clear();
            (misses.tree_pages).retain(|page_number| !found.pages.contains(page_number));
            plan.has_new_scan = found.pages.contains(&page_number);
        }
        plan
    }

    fn create_pass_control(&self) -> PassControl {
        PassControl {
            pacer: self.pacer.clone(),
            should_stop: (self.is_overdue.clone())
                .map(|is_overdue| Box::new(move |_: Duration| is_overdue()) as _),
        }
    }

    fn find_misses(&mut self, page_number: PageNumber) -> PredictedMisses {
        let is_probe_consumed = self.deferred_pages.contains(&page_number);
        if is_probe_consumed {
            self.deferred_pages.clear();
            (self.probe_count, self.budget) = (MAX_PROBE_COUNT, Budget::BEFORE_DOWNLOAD);
        }
        let should_speculate = is_probe_consumed
            || self.unpredicted_count == 0
            || self.unpredicted_count.is_power_of_two();
        let mut misses = match self.workload.as_ref().filter(|_| should_speculate) {
            Some(workload) => {
                self.run_ahead
                    .speculate(workload, self.budget, self.create_pass_control())
            }
            None => PredictedMisses::default(),
        };
        self.unpredicted_count = if misses.predicts_page(page_number) && !misses.is_unprofitable() {
            0
        } else {
            self.unpredicted_count + 1
        };
        let is_unbounded = !misses.is_complete() && misses.ordered_pages.len() > PROBE_PAGE_COUNT;
        if is_unbounded && self.probe_count < MAX_PROBE_COUNT {
            self.probe_count += 1;
            self.deferred_pages = misses.split_off(PROBE_PAGE_COUNT);
            return misses;
        }
        if is_unbounded && is_probe_consumed {
            self.download.add_page_count(SCATTERED_SCAN_PAGE_COUNT);
        }
        self.budget = self.budget.grow(&misses);
        misses
    }

    async fn fetch(&mut self, page_number: PageNumber, plan: FetchPlan) -> Result<(), VolumeError> {
        let mut misses = plan.misses;
        if self.run_ahead.is_enabled() {
            let predicted_pages = misses.iter().flat_map(PredictedMisses::list_missed_pages);
            let predicted_pages = Vec::from_iter(predicted_pages);
            let is_covered = self
                .download
                .record_miss(page_number, &predicted_pages)
                .await;
            misses.take_if(|_| is_covered && self.download.is_on_schedule());
        }
        if plan.has_new_scan && self.wait_for_scans(page_number).await {
            return Ok(());
        }
        if misses.as_ref().is_none_or(|_| self.unpredicted_count > 0)
            && (self.workload.as_ref()).is_some_and(|workload| workload.intent != Intent::ReadOnly)
        {
            let free_page_count = self.vacuum_page_count.load(Relaxed);
            fetch_moved_pages(&self.volume, page_number, free_page_count).await?;
        }
        let options = match &mut misses {
            Some(misses) => self.choose_options(page_number, misses).await,
            None => FetchOptions::default(),
        };
        let misses = misses.unwrap_or_default();
        let others = self.run_ahead.fetch_round(self.workload.as_ref(), misses);
        let siblings = (self.volume).fetch_pages(plan.siblings, FetchOptions::default());
        let page = self.volume.fetch_pages(vec![page_number], options);
        tokio::join!(biased; others, siblings, page).2?;

        let is_overflow =
            |page: Vec<u8>| BtreePage::parse(page_number, &page, page.len()).is_none();
        if !self.scans.is_empty() && self.volume.read_page(page_number).is_ok_and(is_overflow) {
            self.scans.iter_mut().for_each(Scan::include_overflow);
        }
        Ok(())
    }

    /// Returns how to fetch `page_number`, and sets the read-ahead of the chains among `misses`.
    async fn choose_options(
        &mut self,
        page_number: PageNumber,
        misses: &mut PredictedMisses,
    ) -> FetchOptions {
        // Many chains in a row, or an unpredicted miss, are probably a scan, which continues in storage order.
        for options in misses.other_pages.values_mut() {
            options.read_ahead_bytes = options.read_ahead_bytes.max(self.read_ahead_bytes);
        }
        if !misses.predicts_tree_page(page_number) {
            self.read_ahead_bytes =
                (self.read_ahead_bytes * 4).clamp(MIN_READ_AHEAD_BYTES, MAX_READ_AHEAD_BYTES);
        }
        let (read_ahead_bytes, read_behind_bytes) = match self.unpredicted_count {
            0 => return (misses.other_pages.get(&page_number).copied()).unwrap_or_default(),
            1 | 2 => (self.read_ahead_bytes, 0),
            _ if self.download.is_near_recent_miss(page_number).await => {
                (self.read_ahead_bytes, self.read_ahead_bytes)
            }
            _ => (MIN_READ_AHEAD_BYTES, 0),
        };
        FetchOptions {
            read_ahead_bytes,
            read_behind_bytes,
            ..FetchOptions::default()
        }
    }
}
