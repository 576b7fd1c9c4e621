//! Lets equal prefetches of one state share their passes of run-ahead.
//!
//! In a failover, a write is prefetched on a suspicion, during the takeover and before its run, and a
//! read may arrive through two servers. Each pass would queue for the CPU and find the same pages.

use std::sync::{Arc, Weak, atomic::Ordering::Relaxed};

use pagefill_format::Txid;
use parking_lot::Mutex;
use tokio::{sync::OnceCell, time::Instant};

use crate::{MissStatistics, Workload};

/// Bounds the comparisons of each prefetch. Further ones can join these, but are not joined.
const MAX_SHARED_COUNT: usize = 32;

struct RunningPrefetch {
    workload: Arc<Workload>,
    /// The generation and head txid of the volume.
    state: (u64, Txid),
    result: OnceCell<MissStatistics>,
}

impl RunningPrefetch {
    fn covers(&self, workload: &Workload, state: (u64, Txid)) -> bool {
        self.state == state
            && !self.result.initialized()
            // An urgent request must not wait in the queue of the others.
            && self.workload.is_urgent.load(Relaxed) >= workload.is_urgent.load(Relaxed)
            && self.workload.stored_sql.is_empty()
            && workload.stored_sql.is_empty()
            && self.workload.requests == workload.requests
    }
}

#[derive(Default)]
pub(crate) struct SharedPrefetches(Mutex<Vec<Weak<RunningPrefetch>>>);

impl SharedPrefetches {
    fn find_or_insert(&self, workload: &Arc<Workload>, state: (u64, Txid)) -> Arc<RunningPrefetch> {
        let mut running = self.0.lock();
        running.retain(|prefetch| prefetch.strong_count() > 0);
        let mut prefetches = running.iter().filter_map(Weak::upgrade);
        if let Some(prefetch) = prefetches.find(|prefetch| prefetch.covers(workload, state)) {
            return prefetch;
        }
        let (workload, result) = (workload.clone(), OnceCell::new());
        let prefetch = Arc::new(RunningPrefetch {
            workload,
            state,
            result,
        });
        if running.len() < MAX_SHARED_COUNT {
            running.push(Arc::downgrade(&prefetch));
        }
        prefetch
    }

    /// Awaits `prefetch` of `workload`, unless an equal one is running and is not dropped before its end.
    pub async fn join_or_run(
        &self,
        workload: &Arc<Workload>,
        state: (u64, Txid),
        prefetch: impl Future<Output = MissStatistics>,
    ) -> MissStatistics {
        let (shared, started_at, mut has_run) =
            (self.find_or_insert(workload, state), Instant::now(), false);
        let run = || {
            has_run = true;
            prefetch
        };
        let statistics = *shared.result.get_or_init(run).await;
        match has_run {
            true => statistics,
            false => MissStatistics {
                wait_count: statistics.wait_count,
                wait_time: started_at.elapsed(),
                ..MissStatistics::default()
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, time::Duration};

    use pagefill_hrana::{Stmt, StreamRequest};
    use tokio::time::{sleep, timeout};

    use super::*;

    const DURATION: Duration = Duration::from_millis(50);

    fn create_workload(sql: &str, is_urgent: bool) -> Arc<Workload> {
        let requests = vec![StreamRequest::Execute {
            stmt: Stmt::new(sql, Vec::new()),
        }];
        let workload = Workload::new(requests, Default::default(), Default::default());
        workload.is_urgent.store(is_urgent, Relaxed);
        workload.into()
    }

    #[tokio::test(start_paused = true)]
    async fn prefetch_runs_unless_an_equal_one_ends_meanwhile() {
        let cases = [
            ("SELECT 1", false, 0, 2 * DURATION, 1),
            ("SELECT 2", false, 0, 2 * DURATION, 2),
            ("SELECT 1", true, 0, 2 * DURATION, 2),
            ("SELECT 1", false, 1, 2 * DURATION, 2),
            ("SELECT 1", false, 0, DURATION / 2, 2),
        ];
        for case @ (sql, is_urgent, generation, first_timeout, expected_count) in cases {
            let (prefetches, run_count) = (SharedPrefetches::default(), Cell::new(0));
            let run = async |workload, generation| {
                let prefetch = async {
                    run_count.set(run_count.get() + 1);
                    sleep(DURATION).await;
                    MissStatistics::default()
                };
                (prefetches.join_or_run(&workload, (generation, Txid::ZERO), prefetch)).await
            };
            let first = timeout(first_timeout, run(create_workload("SELECT 1", false), 0));
            _ = tokio::join!(biased; first, run(create_workload(sql, is_urgent), generation));
            assert_eq!(run_count.get(), expected_count, "{case:?}");
            run(create_workload("SELECT 1", false), 0).await;
            assert_eq!(run_count.get(), expected_count + 1, "{case:?}");
        }
    }
}
