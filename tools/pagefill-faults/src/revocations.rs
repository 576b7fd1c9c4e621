//! Revokes a token while it has open WebSockets and writes that wait for the write lock.
//!
//! Once `pagefill revoke` has succeeded, no server accepts the token, and none of its writes commits.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::future::join_all;
use pagefill_testkit::{HranaClient, HranaStream, wait_until};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    cluster_key::ClusterKey,
    endpoints::Endpoints,
    report::SharedReport,
    workload::{LONG_REQUEST_TIMEOUT, RECOVERY_TIMEOUT},
};

pub const TENANT: &str = "revoked";
pub const CREATE_TABLE: &str = "CREATE TABLE entry(sequence INTEGER PRIMARY KEY)";
const INSERT_ROW: &str = "INSERT INTO entry DEFAULT VALUES RETURNING sequence";
const COUNT_ROWS: &str = "SELECT count(*) FROM entry";
const REQUEST_INTERVAL: Duration = Duration::from_millis(100);

/// Revokes tokens until `stop`, and until one revocation has been checked.
pub async fn run_revocations(
    key: &ClusterKey,
    endpoints: &Endpoints,
    mut rng: Rng,
    report: &SharedReport,
    stop: &CancellationToken,
) -> Result<()> {
    let mut is_checked = false;
    while !stop.is_cancelled() {
        let url = &endpoints.urls[rng.usize(..endpoints.urls.len())];
        is_checked |= check_revocation(key, endpoints, url, report).await?;
    }
    if is_checked {
        return Ok(());
    }
    // A violation ends the wait.
    wait_until("a revocation succeeds", RECOVERY_TIMEOUT, || async {
        let result = check_revocation(key, endpoints, &endpoints.urls[0], report).await;
        Ok(result
            .map(|is_checked| is_checked.then_some(()))
            .transpose())
    })
    .await?
}

/// Returns a client of each server, with a new token.
async fn build_clients(key: &ClusterKey, endpoints: &Endpoints) -> Result<Vec<HranaClient>> {
    let mut endpoints = endpoints.clone();
    key.add_tenant_token(&mut endpoints, TENANT).await?;
    Ok(endpoints.build_sql_clients(LONG_REQUEST_TIMEOUT))
}

/// Returns whether the revocation through `url` has succeeded. Fails on a violation.
async fn check_revocation(
    key: &ClusterKey,
    endpoints: &Endpoints,
    url: &str,
    report: &SharedReport,
) -> Result<bool> {
    let old_clients = build_clients(key, endpoints).await?;
    sleep(REQUEST_INTERVAL).await;
    let cutoff = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    sleep(REQUEST_INTERVAL).await;
    let new_client = build_clients(key, endpoints).await?.remove(0);
    let open_websocket = async |client: &HranaClient| {
        let mut stream = client
            .open_websocket(TENANT, LONG_REQUEST_TIMEOUT)
            .await
            .ok()?;
        stream.execute(COUNT_ROWS).await.ok().map(|_| stream)
    };
    let websockets = join_all(old_clients.iter().map(open_websocket)).await;

    let mut lock_holder = new_client.open_stream(TENANT);
    _ = lock_holder.execute("BEGIN IMMEDIATE").await;
    let queued_writes = (old_clients.iter()).map(|client| client.execute(TENANT, INSERT_ROW));
    let revoke = async {
        let arguments = ["revoke", TENANT, "--issued-before", &cutoff, "--url", url];
        let (started_at, command_end) = (Instant::now(), CancellationToken::new());
        let command = async {
            let _guard = command_end.drop_guard_ref();
            key.run_command(&arguments).await
        };
        let hold_lock = async {
            while !command_end.is_cancelled() && lock_holder.execute("SELECT 1").await.is_ok() {
                command_end
                    .run_until_cancelled(sleep(REQUEST_INTERVAL))
                    .await;
            }
        };
        if let (Err(error), ()) = tokio::join!(command, hold_lock) {
            (report.lock()).record_failed_command(None, started_at, &error);
            _ = lock_holder.close().await;
            return None;
        }
        Some(commit_marker(lock_holder).await)
    };
    let send_late_requests = async {
        let marker = revoke.await?;
        let over_http = (old_clients.iter())
            .flat_map(|client| [COUNT_ROWS, INSERT_ROW].map(|sql| client.execute(TENANT, sql)));
        let over_websocket = (websockets.into_iter().flatten())
            .map(async |mut stream: HranaStream| stream.execute(COUNT_ROWS).await);
        let results = tokio::join!(join_all(over_http), join_all(over_websocket));
        Some((marker, [results.0, results.1].concat()))
    };
    let (queued_results, Some((marker, late_results))) =
        tokio::join!(join_all(queued_writes), send_late_requests)
    else {
        return Ok(false);
    };
    ensure!(
        late_results.iter().all(Result::is_err),
        "a token from before {cutoff} was accepted after its revocation: {late_results:?}"
    );
    report.lock().add_count("revocation/checked", 1);
    let marker = match marker {
        Ok(sequence) => sequence,
        Err(error) if format!("{error:#}").contains("AUTH_") => {
            return Err(error.context(format!("a token from after {cutoff} was refused")));
        }
        Err(_) => return Ok(true),
    };
    for result in queued_results.iter().flatten() {
        let sequence = result.rows[0][0].as_integer();
        ensure!(
            sequence < Some(marker),
            "a revoked token committed row {sequence:?}, but row {marker} followed its revocation"
        );
    }
    report
        .lock()
        .add_count("revocation/queued-writes-checked", 1);
    Ok(true)
}

/// Inserts a row in the open transaction of `stream`, commits it and returns its sequence.
async fn commit_marker(mut stream: HranaStream) -> Result<i64> {
    let results = stream
        .execute_each(&[INSERT_ROW.into(), "COMMIT".into()])
        .await;
    _ = stream.close().await;
    let results: Vec<_> = results?.into_iter().collect::<Result<_, _>>()?;
    results[0].rows[0][0]
        .as_integer()
        .context("the sequence is no integer")
}
