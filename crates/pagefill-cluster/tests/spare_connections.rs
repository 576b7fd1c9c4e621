//! A standby opens its SQLite connections before a failover. Time is virtual.
//!
//! The test has its own process, because it counts the connections of the whole process.

#![allow(dead_code, reason = "the modules are those of the other tests")]

#[path = "cluster/support/fixture.rs"]
mod fixture;
#[path = "cluster/support/mod.rs"]
mod support;

use std::{
    ffi::{c_char, c_int},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use fixture::Fixture;
use rusqlite::{auto_extension::register_auto_extension, ffi};
use support::execute_sql;
use tokio::time::sleep;

/// Covers several sweeps of idle connections, and is below the default `--tenant-idle-timeout`.
const IDLE_DURATION: Duration = Duration::from_secs(100);

static OPEN_COUNT: AtomicUsize = AtomicUsize::new(0);

extern "C" fn count_connection(
    _: *mut ffi::sqlite3,
    _: *mut *mut c_char,
    _: *const ffi::sqlite3_api_routines,
) -> c_int {
    OPEN_COUNT.fetch_add(1, Relaxed);
    ffi::SQLITE_OK
}

#[tokio::test(start_paused = true)]
async fn first_read_on_an_idle_standby_opens_no_connection() {
    // SAFETY: the extension calls no SQLite function.
    unsafe { register_auto_extension(count_connection) }.unwrap();
    let statements = [
        "CREATE TABLE item (code)",
        "INSERT INTO item VALUES ('row-1')",
    ];
    let fixture = Fixture::start_with_tenant(3, &statements).await;
    let (nodes, tenant) = (&fixture.nodes, &fixture.tenant);
    sleep(IDLE_DURATION).await;
    let status = nodes[0].status.get_tenant_status(tenant).await.unwrap();
    let standby_index: usize = status.standby.unwrap().parse().unwrap();

    assert!(OPEN_COUNT.swap(0, Relaxed) > 0);
    (fixture.network.unresponsive_ids.lock()).insert(status.owner.unwrap());
    let response = execute_sql(&nodes[standby_index], tenant, "SELECT code FROM item").await;
    let response = response.unwrap();
    assert!(response.contains("row-1"), "{response}");
    assert_eq!(OPEN_COUNT.load(Relaxed), 0);
}
