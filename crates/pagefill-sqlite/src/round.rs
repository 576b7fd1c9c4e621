//! Fetches what a pass of run-ahead found, and follows each page's dependents as it arrives.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::try_join_all;
use pagefill_format::PageNumber;
use pagefill_storage::run_blocking;
use pagefill_volume::{FetchOptions, Volume};
use tokio::{runtime::Handle, sync::oneshot};

use crate::{
    pass_timer::PassControl,
    run_ahead::{RunAhead, Workload},
    trace::{Budget, PredictedMisses},
};

/// Up to this many pages are fetched separately, so that the store duplicates each request.
/// That covers most writes, which have one more round trip to wait for.
const MAX_SEPARATE_FETCH_COUNT: usize = 12;
/// A pass reports at most this many pages to its scheduler. More are read together.
const MAX_REPORTED_PAGE_COUNT: usize = 100;
/// Pages that arrive within this time share a pass. It doubles after a pass that finds nothing new.
const MIN_PASS_DELAY: Duration = Duration::from_millis(12);
/// A pass whose caller has stopped waiting ends after this CPU time. A usual one is complete by then.
const MAX_UNCLAIMED_CPU_TIME: Duration = Duration::from_millis(25);
/// A prefetch waits this long for its turn behind slow passes. Its request can find the pages itself.
const MAX_SLOW_QUEUE_DELAY: Duration = Duration::from_millis(250);

/// Returns whether the missed pages are readable; their siblings may still be in flight.
/// Failures are left to the connection that really needs the page.
async fn fetch_misses(volume: Arc<Volume>, misses: PredictedMisses) -> bool {
    volume.start_part_reads(&misses.edges);
    let missed_pages = misses.list_missed_pages();
    let add_siblings = |page_number: &PageNumber| {
        // A read that is in flight was chosen with the siblings that it needs.
        let siblings =
            (misses.siblings.get(page_number)).filter(|_| !volume.is_being_read(*page_number));
        [vec![*page_number], siblings.cloned().unwrap_or_default()].concat()
    };
    let mut groups = Vec::new();
    let mut other_groups = BTreeMap::<_, Vec<_>>::new();
    for page_number in &misses.tree_pages {
        let options = FetchOptions {
            skips_descendants: misses.sketched_pages.contains(page_number),
            ..FetchOptions::default()
        };
        match misses.tree_pages.len() <= MAX_SEPARATE_FETCH_COUNT {
            true => groups.push((options, add_siblings(page_number))),
            false => other_groups
                .entry(options)
                .or_default()
                .extend(add_siblings(page_number)),
        }
    }
    for (page_number, options) in misses.other_pages {
        other_groups.entry(options).or_default().push(page_number);
    }
    let fetches = (groups.into_iter().chain(other_groups))
        .map(|(options, pages)| volume.fetch_pages(pages, options));
    tokio::select! {
        biased;
        result = try_join_all(fetches) => result.is_ok(),
        () = volume.wait_for_pages(&missed_pages) => true,
    }
}

/// The missed pages of a pass.
struct AwaitedPages {
    pages: Vec<PageNumber>,
    /// Those whose arrival may reveal further misses.
    unsketched_pages: Vec<PageNumber>,
}

impl From<&PredictedMisses> for AwaitedPages {
    fn from(misses: &PredictedMisses) -> Self {
        let pages = misses.list_missed_pages();
        let mut unsketched_pages = pages.clone();
        unsketched_pages.retain(|page_number| !misses.sketched_pages.contains(page_number));
        Self {
            pages,
            unsketched_pages,
        }
    }
}

/// The result of a pass, which is fetched all the same if its caller has stopped waiting for it.
struct UnclaimedMisses {
    misses: PredictedMisses,
    volume: Arc<Volume>,
    runtime: Handle,
}

impl Drop for UnclaimedMisses {
    fn drop(&mut self) {
        let misses = std::mem::take(&mut self.misses);
        if misses.is_complete() && !misses.list_missed_pages().is_empty() {
            self.runtime
                .spawn(fetch_misses(self.volume.clone(), misses));
        }
    }
}

impl RunAhead {
    /// Like `run_pass`, for a caller that will fetch the misses. A prefetch beside a peer's reply
    /// often ends during its first pass, and the request should not wait for a second one.
    /// It finds nothing if slow passes of the tenant keep it from starting.
    pub async fn run_fetching_pass(self: &Arc<Self>, workload: &Arc<Workload>) -> PredictedMisses {
        let (volume, runtime) = (self.volume.clone(), Handle::current());
        let wrap_misses = |misses| UnclaimedMisses {
            misses,
            volume,
            runtime,
        };
        let has_started = Arc::<AtomicBool>::default();
        let wait_for_slow_queue = async {
            tokio::time::sleep(MAX_SLOW_QUEUE_DELAY).await;
            self.pass_expiries.notified().await;
            !has_started.load(Relaxed)
        };
        tokio::select! {
            biased;
            mut result = self.run_queued_pass(workload, has_started.clone(), wrap_misses) => {
                std::mem::take(&mut result.misses)
            }
            true = wait_for_slow_queue => PredictedMisses::default(),
        }
    }

    pub async fn run_pass(self: &Arc<Self>, workload: &Arc<Workload>) -> PredictedMisses {
        self.run_queued_pass(workload, Arc::default(), |misses| misses)
            .await
    }

    pub fn admits_optional_pass(&self, workload: &Workload) -> bool {
        (self.pass_scheduler.get()).is_none_or(|scheduler| scheduler.admits_optional_pass(workload))
    }

    /// `wrap_misses` runs on the thread of the pass, also if the caller has stopped waiting.
    async fn run_queued_pass<T: Send + 'static>(
        self: &Arc<Self>,
        workload: &Arc<Workload>,
        has_started: Arc<AtomicBool>,
        wrap_misses: impl FnOnce(PredictedMisses) -> T + Send + 'static,
    ) -> T {
        let (run_ahead, pass_workload) = (self.clone(), workload.clone());
        let (sender, receiver) = oneshot::channel();
        let caller = Arc::new(());
        let (weak_caller, shared_run_ahead) = (Arc::downgrade(&caller), self.clone());
        let should_stop = move |cpu_time| {
            (cpu_time > MAX_UNCLAIMED_CPU_TIME && weak_caller.strong_count() == 0)
                || (shared_run_ahead.pass_scheduler.get())
                    .is_some_and(|scheduler| !scheduler.admits_cpu_time(cpu_time))
        };
        let control = PassControl {
            pacer: None,
            should_stop: Some(Box::new(should_stop)),
        };
        let pass = move || {
            has_started.store(true, Relaxed);
            let misses = run_ahead.speculate(&pass_workload, Budget::INITIAL, control);
            if misses.expiry_time.is_some() {
                run_ahead.pass_expiries.notify_waiters();
            }
            let new_page_count = (misses.list_missed_pages().into_iter())
                .filter(|page_number| !run_ahead.volume.is_being_read(*page_number))
                .take(MAX_REPORTED_PAGE_COUNT)
                .count();
            _ = sender.send(wrap_misses(misses));
            new_page_count
        };
        match self.pass_scheduler.get() {
            Some(scheduler) => scheduler.run_pass(workload, Box::new(pass)).await,
            None => _ = run_blocking(pass).await,
        }
        receiver.await.expect("the pass has ended")
    }

    /// Fetches the pages of `misses`, and meanwhile starts to fetch those that they lead to.
    /// Returns whether `workload` can proceed.
    pub async fn fetch_round(
        self: &Arc<Self>,
        workload: Option<&Arc<Workload>>,
        misses: PredictedMisses,
    ) -> bool {
        let awaited = AwaitedPages::from(&misses);
        let workload = workload.filter(|_| misses.is_complete() && misses.may_have_dependents());
        tokio::select! {
            biased;
            is_fetched = fetch_misses(self.volume.clone(), misses) => is_fetched,
            Some(()) = async { self.fetch_dependents(workload?, awaited).await } => true,
        }
    }

    /// Runs a pass whenever pages without a sketch have arrived, so that one slow page delays only
    /// its own dependents. Returns `Some` once nothing is missing, and `None` if a pass is cut short.
    async fn fetch_dependents(
        self: &Arc<Self>,
        workload: &Arc<Workload>,
        mut awaited: AwaitedPages,
    ) -> Option<()> {
        let mut requested_pages = BTreeSet::from_iter(awaited.pages.clone());
        let mut delay = MIN_PASS_DELAY;
        while let pages @ [_, ..] = &awaited.unsketched_pages[..] {
            self.volume.wait_for_any_page(pages).await;
            _ = tokio::time::timeout(delay, self.volume.wait_for_pages(pages)).await;
            let mut misses =
                Some(self.run_pass(workload).await).filter(PredictedMisses::is_complete)?;
            awaited = AwaitedPages::from(&misses);
            (misses.tree_pages).retain(|page_number| requested_pages.insert(*page_number));
            (misses.other_pages).retain(|page_number, _| requested_pages.insert(*page_number));
            if misses.list_missed_pages().is_empty() {
                delay *= 2;
            } else {
                delay = MIN_PASS_DELAY;
                tokio::spawn(fetch_misses(self.volume.clone(), misses));
            }
        }
        self.volume.wait_for_pages(&awaited.pages).await;
        Some(())
    }
}
