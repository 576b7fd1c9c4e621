//! Rounds of `pagefill copy`, some of them killed. The copy of a tenant is judged as a read that
//! was sent at the start of the last complete round.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use fastrand::Rng;
use pagefill_testkit::{HranaClient, Server, Statement, StoreLocation, wait_until};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    report::{SharedReport, summarize_command_error},
    restores::{read_registers, record_registers},
    schema::AccessPath,
    workload::{RECOVERY_TIMEOUT, Recorder},
};

const ROUND_INTERVAL: Duration = Duration::from_secs(1);
const MAX_KILL_DELAY_MS: u64 = 1000;

/// Copies `source` until `stop`, and then recovers from the copy. Its files are in `directory`.
pub async fn run_copies(
    source: &StoreLocation,
    directory: &Path,
    recorders: &[Arc<Recorder>],
    mut rng: Rng,
    report: &SharedReport,
    stop: &CancellationToken,
) -> Result<()> {
    let copy = StoreLocation {
        bucket: format!("{}-copy", source.bucket),
        ..source.clone()
    };
    let (url, path) = (format!("s3://{}", copy.bucket), directory.join("copy.db"));
    let run_round = async || {
        let started_at = Instant::now();
        source.run_command("copy", &["--to", &url]).await?;
        report.lock().add_count("copy/complete", 1);
        anyhow::Ok(Some(started_at))
    };
    let record_error = |started_at, error: anyhow::Error| {
        let (mut report, summary) = (report.lock(), summarize_command_error(&error));
        report.add_count(format!("copy/failed/{summary}"), 1);
        report.record_failed_command(None, started_at, &error);
    };
    let record_rows = |recorder: &Recorder, copied_at: Instant, rows| {
        let period = copied_at - recorder.started_at..recorder.read_clock();
        record_registers(recorder, "pagefill copy".into(), period, rows);
        report.lock().add_count("copy/checked", 1);
    };
    let mut copied_at = None;
    while !stop.is_cancelled() {
        let (started_at, kill_delay) = (Instant::now(), choose_kill_delay(&mut rng));
        match timeout(kill_delay, run_round()).await {
            Ok(Ok(started_at)) => copied_at = started_at,
            Ok(Err(error)) => record_error(started_at, error),
            Err(_) => report.lock().add_count("copy/killed", 1),
        }
        if let Some(copied_at) = copied_at {
            let (recorder, started_at) = (&recorders[rng.usize(..recorders.len())], Instant::now());
            match copy.restore_tenant(&recorder.tenant, &path).await {
                Ok(_) => record_rows(recorder, copied_at, read_registers(&path, recorder)),
                Err(error) => record_error(started_at, error),
            }
            _ = std::fs::remove_file(&path);
        }
        sleep(ROUND_INTERVAL).await;
    }

    let copied_at = wait_until("a round of copy completes", RECOVERY_TIMEOUT, || {
        run_round()
    })
    .await?;
    copy.run_command("verify", &["--all"]).await?;
    let mut server = Server::new(&copy, directory, "recovered", "recovered");
    server.start().await?;
    let client = HranaClient::new(&server.url(), RECOVERY_TIMEOUT);
    for recorder in recorders {
        let bounds = [0.into(), recorder.row_count.into()];
        let select = Statement::new(AccessPath::Key.build_select(true), bounds);
        let result = client.execute(&recorder.tenant, select).await?;
        record_rows(recorder, copied_at, Ok(result.rows));
    }
    Ok(())
}

/// Returns the time after which to kill a command. Half of the commands get `RECOVERY_TIMEOUT`.
pub fn choose_kill_delay(rng: &mut Rng) -> Duration {
    match rng.bool() {
        // Short delays are more frequent, since a command on a fast store ends within 100 ms.
        true => Duration::from_millis(rng.u64(..MAX_KILL_DELAY_MS) >> rng.u32(..4)),
        false => RECOVERY_TIMEOUT,
    }
}
