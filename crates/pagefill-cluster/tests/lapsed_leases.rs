//! A pipeline's lease lapses while its router is alive. Time is virtual.
//!
//! The tests have their own process, because they add a SQL function to every connection.

#![allow(dead_code, reason = "the modules are those of the other tests")]

#[path = "cluster/support/crashes.rs"]
mod crashes;
#[path = "cluster/support/streams.rs"]
mod streams;
#[path = "cluster/support/mod.rs"]
mod support;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use crashes::{Cluster, STALL_DURATION};
use pagefill_cluster::RequestError;
use pagefill_format::Durability;
use parking_lot::{Condvar, Mutex};
use rusqlite::{Connection, auto_extension, ffi};
use streams::Stream;
use tokio::{task::JoinHandle, time::advance};

const INSERT: &str = "INSERT INTO item VALUES (1)";
/// In real time. It ends a test that has failed.
const TIMEOUT: Duration = Duration::from_secs(20);

static REACHED_BARRIERS: Mutex<BTreeSet<u8>> = Mutex::new(BTreeSet::new());
static RELEASED_BARRIERS: Mutex<BTreeSet<u8>> = Mutex::new(BTreeSet::new());
static BARRIER_RELEASED: Condvar = Condvar::new();

/// Adds `wait_at_barrier(id)`, which returns after `release_barrier(id)`.
fn add_barrier_function(connection: Connection) -> rusqlite::Result<()> {
    connection.create_scalar_function("wait_at_barrier", 1, Default::default(), |context| {
        let (id, mut released) = (context.get(0)?, RELEASED_BARRIERS.lock());
        REACHED_BARRIERS.lock().insert(id);
        BARRIER_RELEASED.wait_while_for(&mut released, |ids| !ids.contains(&id), 2 * TIMEOUT);
        Ok(id)
    })
}

unsafe extern "C" fn init_extension(
    database: *mut ffi::sqlite3,
    error_message: *mut *mut std::ffi::c_char,
    _: *const ffi::sqlite3_api_routines,
) -> std::ffi::c_int {
    // SAFETY: SQLite passes an open connection, and a valid pointer for the message.
    unsafe { auto_extension::init_auto_extension(database, error_message, add_barrier_function) }
}

fn release_barrier(id: u8) {
    RELEASED_BARRIERS.lock().insert(id);
    BARRIER_RELEASED.notify_all();
}

/// The clock does not advance by itself while a statement runs.
async fn advance_seconds(second_count: u32) {
    for _ in 0..1000 * second_count {
        advance(Duration::from_millis(1)).await;
    }
}

/// Advances the clock by at most 2 s.
async fn wait_until(is_done: impl Fn() -> bool) {
    let started_at = std::time::Instant::now();
    while !is_done() {
        assert!(
            started_at.elapsed() < TIMEOUT,
            "timed out after {TIMEOUT:?}"
        );
        std::thread::sleep(Duration::from_millis(10));
        advance(Duration::from_millis(1)).await;
    }
}

/// Reads while the router renews its leases.
async fn read_with_renewals(cluster: &Arc<Cluster>) {
    let cluster = cluster.clone();
    let read = tokio::spawn(async move { cluster.execute(0, "SELECT 1").await });
    advance_seconds(2).await;
    wait_until(|| read.is_finished()).await;
    read.await.unwrap().unwrap();
}

/// Sends `statements` through a router. At the barrier `id`, their lease lapses and a read revokes it.
async fn start_revoked_pipeline(
    statements: [&'static str; 2],
    id: u8,
) -> (Arc<Cluster>, JoinHandle<Result<(), RequestError>>) {
    // SAFETY: `init_extension` opens and closes no connection, and registers no extension.
    unsafe { auto_extension::register_auto_extension(init_extension) }.unwrap();
    let cluster = Arc::new(Cluster::start(4, Durability::Bucket).await);
    let group = cluster.get_group(0).await;
    let router = (0..4).find(|index| !group.contains(index)).unwrap();
    let (node, tenant) = (cluster.get_node(router).clone(), cluster.tenant.clone());
    let pipeline =
        tokio::spawn(async move { Stream::new(&node, &tenant).execute(&statements).await });
    wait_until(|| REACHED_BARRIERS.lock().contains(&id)).await;
    // Renewals need the control lane, whereas the failure detector also uses the data lane.
    *cluster.network.control_delay.lock() = STALL_DURATION;
    let reader = cluster.clone();
    let read = tokio::spawn(async move { reader.execute(0, "SELECT 1").await });
    advance_seconds(3).await;
    *cluster.network.control_delay.lock() = Duration::ZERO;
    advance_seconds(2).await;
    wait_until(|| read.is_finished()).await;
    read.await.unwrap().unwrap();
    (cluster, pipeline)
}

#[tokio::test(start_paused = true)]
async fn renewal_ends_the_wait_of_reads_for_a_pipeline_that_has_committed() {
    let (cluster, pipeline) =
        start_revoked_pipeline([INSERT, "SELECT wait_at_barrier(1)"], 1).await;
    read_with_renewals(&cluster).await;
    release_barrier(1);
    pipeline.await.unwrap().unwrap();
    assert_eq!(cluster.count_rows(0).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn write_that_is_refused_after_the_routing_timeout_runs_again() {
    let (cluster, pipeline) =
        start_revoked_pipeline(["SELECT wait_at_barrier(2)", INSERT], 2).await;
    advance_seconds(15).await;
    release_barrier(2);
    pipeline.await.unwrap().unwrap();
    assert_eq!(cluster.count_rows(0).await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn refused_write_runs_again_although_a_read_has_cleared_its_revocation() {
    let statements = [
        "INSERT INTO item VALUES (wait_at_barrier(3))",
        "SELECT wait_at_barrier(4)",
    ];
    let (cluster, pipeline) = start_revoked_pipeline(statements, 3).await;
    release_barrier(3);
    wait_until(|| REACHED_BARRIERS.lock().contains(&4)).await;
    read_with_renewals(&cluster).await;
    release_barrier(4);
    pipeline.await.unwrap().unwrap();
    assert_eq!(cluster.count_rows(0).await.unwrap(), 1);
}
