//! Reads whose replaced pages exceed both the page memory and the temporary space.
//! These tests have their own process, because the limit on temporary space is global.

#[path = "cluster/support/small_server.rs"]
mod small_server;
#[path = "cluster/support/streams.rs"]
mod streams;
#[allow(dead_code, reason = "each test file uses a part")]
#[path = "cluster/support/mod.rs"]
mod support;

use std::{sync::Arc, time::Duration};

use bytesize::ByteSize;
use pagefill_cluster::{ErrorKind, Node, RequestError};
use pagefill_format::TenantName;
use small_server::start_small_server;
use streams::Stream;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

const REPLACE_ROW: &str = "UPDATE item SET body = randomblob(3000000)";

/// The tenant's one row is larger than SQLite's cache, and than half of the page memory.
async fn start_server_without_temporary_space() -> (Arc<Node>, TenantName, TempDir) {
    pagefill_sql::set_temporary_size_limit(ByteSize::b(0));
    let (node, tenant, directory) = start_small_server().await;
    let insert = ["INSERT INTO item VALUES (zeroblob(3000000))"];
    Stream::new(&node, &tenant).execute(&insert).await.unwrap();
    (node, tenant, directory)
}

#[tokio::test(start_paused = true)]
async fn transaction_that_memory_pressure_expires_names_the_page_memory() {
    let (node, tenant, _directory) = start_server_without_temporary_space().await;
    let (mut reader, mut writer) = (Stream::new(&node, &tenant), Stream::new(&node, &tenant));
    let begin = ["BEGIN", "SELECT count(*) FROM item"];
    reader.execute(&begin).await.unwrap();
    writer.execute(&[REPLACE_ROW]).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let query = ["SELECT instr(body, 'x') FROM item"];
    let error = reader.execute(&query).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::StreamExpired);
    assert!(error.message.contains("--page-memory"), "{error}");
}

/// Runs a read that scans row 1 for as long as it exists, so that only an expiry ends such a run.
/// Meanwhile `write_sql` is committed every second. Time is real, since the read uses a thread.
async fn read_during_writes(write_sql: &str) -> (Result<(), RequestError>, Duration) {
    const QUERY: &str = "WITH RECURSIVE scan(number) AS (SELECT 1 UNION ALL SELECT number + 1 \
        FROM scan, item WHERE item.rowid = 1 AND substr(body, number, 1) IS NOT 'x') \
        SELECT count(*) FROM scan";
    let (node, tenant, _directory) = start_server_without_temporary_space().await;
    let (mut reader, mut writer) = (Stream::new(&node, &tenant), Stream::new(&node, &tenant));
    let write = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            writer.execute(&[write_sql]).await.unwrap();
        }
    };
    let started_at = Instant::now();
    tokio::select! {
        result = reader.execute(&[QUERY]) => (result, started_at.elapsed()),
        never = write => never,
    }
}

#[tokio::test]
async fn expired_read_of_a_new_stream_is_repeated_on_the_newest_state() {
    let sql = "UPDATE item SET rowid = 2, body = randomblob(3000000)";
    read_during_writes(sql).await.0.unwrap();
}

#[tokio::test]
async fn read_that_keeps_expiring_fails_after_ten_seconds_with_the_cause() {
    let (result, duration) = read_during_writes(REPLACE_ROW).await;
    let error = result.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    assert!(error.message.contains("--page-memory"), "{error}");
    assert!(duration >= Duration::from_secs(10), "{duration:?}");
}
