//! A pass of run-ahead is bounded in CPU time, and obeys its request and its tenant's quota.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::future::BoxFuture;
use pagefill_runtime::read_thread_cpu_time;
use pagefill_sql::Pacer;
use pagefill_sqlite::{Connection, Pass, PassScheduler};

use crate::*;

/// It ends at once on the true row. On a fabricated one, it is endless and each step is slow.
const SLOW_PASS_SQL: &str = "
    WITH RECURSIVE series (n, length) AS (
        SELECT 1, length(name) FROM products WHERE id = 30000
        UNION ALL
        SELECT n + 1, length FROM series WHERE length IS NOT 60 AND length(hex(randomblob(20000 + n))) > 0
    )
    SELECT count(*) FROM series";

/// Returns the result of the first request, and the CPU time of the run.
async fn execute_workload(
    database: Arc<Database>,
    workload: Arc<Workload>,
    configure: impl FnOnce(&mut Connection) + Send + 'static,
) -> (serde_json::Value, Duration) {
    run_blocking(move || {
        let mut connection = database.acquire_connection().unwrap();
        configure(&mut connection);
        let initial_cpu_time = read_thread_cpu_time();
        let execution = database.execute(&mut connection, &workload, Access::ReadOnly, None, None);
        let result = serde_json::to_value(&execution.results[0]).unwrap();
        (result, read_thread_cpu_time() - initial_cpu_time)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn pass_with_slow_steps_ends_soon_after_its_miss() {
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(false).await;
    let (result, cpu_time) =
        execute_workload(database, create_workload(&[SLOW_PASS_SQL]), |_| {}).await;
    assert_eq!(result["type"], "ok", "{result}");
    assert!(cpu_time < Duration::from_secs(1), "{cpu_time:?}");
}

/// Cancels its request if that is paced after its first miss.
#[derive(Default)]
struct PassCancellingPacer {
    has_missed: AtomicBool,
    is_cancelled: AtomicBool,
}

impl Pacer for PassCancellingPacer {
    fn pace(&self) -> bool {
        (self.is_cancelled).store(self.has_missed.load(Relaxed), Relaxed);
        !self.is_cancelled()
    }

    fn release_core(&self) {
        self.has_missed.store(true, Relaxed);
    }

    fn begin_commit(&self) -> bool {
        true
    }

    fn is_cancelled(&self) -> bool {
        self.is_cancelled.load(Relaxed)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn long_pass_is_paced_by_its_request() {
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(false).await;
    let (result, _) = execute_workload(database, create_workload(&[SLOW_PASS_SQL]), |connection| {
        connection.set_pacer(Arc::<PassCancellingPacer>::default());
    })
    .await;
    assert_eq!(result["error"]["code"], "SQLITE_INTERRUPT", "{result}");
}

/// Admits no CPU time, and counts how often a pass asks for it.
struct ExhaustedQuota(Arc<AtomicU64>);

impl PassScheduler for ExhaustedQuota {
    fn admits_optional_pass(&self, _: &Workload) -> bool {
        false
    }

    fn admits_cpu_time(&self, _: Duration) -> bool {
        self.0.fetch_add(1, Relaxed);
        false
    }

    fn run_pass(&self, _: &Workload, pass: Pass) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = run_blocking(pass).await })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queued_pass_ends_when_the_quota_refuses_it() {
    let fixture = Fixture::new(SCHEMA).await;
    let (database, refusal_count) = (fixture.open_standby(false).await, Arc::default());
    database.set_pass_scheduler(Box::new(ExhaustedQuota(Arc::clone(&refusal_count))));
    (database.predicts_miss(&create_workload(&[SLOW_PASS_SQL]))).await;
    assert_eq!(refusal_count.load(Relaxed), 1);
}

/// Never starts the pass of an urgent workload.
struct BlockedUrgentQueue;

impl PassScheduler for BlockedUrgentQueue {
    fn admits_optional_pass(&self, _: &Workload) -> bool {
        false
    }

    fn admits_cpu_time(&self, _: Duration) -> bool {
        true
    }

    fn run_pass(&self, workload: &Workload, pass: Pass) -> BoxFuture<'_, ()> {
        match workload.is_urgent.load(Relaxed) {
            true => Box::pin(std::future::pending()),
            false => Box::pin(async { _ = run_blocking(pass).await }),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_stops_waiting_behind_slow_passes() {
    let fixture = Fixture::new(SCHEMA).await;
    let database = fixture.open_standby(false).await;
    database.set_pass_scheduler(Box::new(BlockedUrgentQueue));
    let slow_workload = create_workload(&[SLOW_PASS_SQL]);
    slow_workload.is_urgent.store(false, Relaxed);
    let run_slow_passes = async {
        for _ in 0..20 {
            database.predicts_miss(&slow_workload).await;
        }
    };
    let workload = create_workload(&["SELECT note FROM orders WHERE id = 12345"]);
    tokio::select! {
        biased;
        statistics = database.prefetch(&workload) => assert_eq!(statistics.wait_count, 0),
        () = run_slow_passes => panic!("the prefetch has waited for 20 slow passes"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_counts_toward_the_statement_timeout() {
    let fixture = Fixture::new(SCHEMA).await;
    let timeout = Some(Duration::from_millis(500));
    let workload = create_workload(&["
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1000)
        SELECT max(name), count(*) FROM products, series WHERE id = 30000"]);
    let stalled_database = fixture.open_standby(false).await;
    let database = fixture.open_standby(false).await;
    fixture.backend.stall_next_ranges(usize::MAX);
    (stalled_database.prefetch_within_timeout(&workload, timeout)).await;
    fixture.backend.stall_next_ranges(0);
    let (result, _) = execute_workload(database, workload, move |connection| {
        connection.session.set_statement_timeout(timeout);
    })
    .await;
    let message = result["error"]["message"].as_str().unwrap_or_default();
    assert!(message.contains("statement-timeout is 500ms"), "{result}");
}

/// Starts each pass after a delay.
struct SlowQueue(Duration);

impl PassScheduler for SlowQueue {
    fn admits_optional_pass(&self, _: &Workload) -> bool {
        true
    }

    fn admits_cpu_time(&self, _: Duration) -> bool {
        true
    }

    fn run_pass(&self, _: &Workload, pass: Pass) -> BoxFuture<'_, ()> {
        Box::pin(async {
            tokio::time::sleep(self.0).await;
            run_blocking(pass).await;
        })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn prefetch_without_a_fetch_leaves_the_whole_statement_timeout() {
    let (fixture, timeout) = (Fixture::new(SCHEMA).await, Duration::from_secs(5));
    let sql = "
        WITH RECURSIVE series (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1000)
        SELECT max(name), count(*) FROM products, series WHERE id = 30000";
    let database = fixture.open_standby(false).await;
    database.prefetch(&create_workload(&[sql])).await;
    database.set_pass_scheduler(Box::new(SlowQueue(timeout)));
    let workload = create_workload(&[sql]);
    let statistics = database.prefetch_within_timeout(&workload, None).await;
    assert_eq!(statistics.wait_count, 0);
    let (result, _) = execute_workload(database, workload, move |connection| {
        connection.session.set_statement_timeout(Some(timeout));
    })
    .await;
    assert_eq!(result["type"], "ok", "{result}");
}
