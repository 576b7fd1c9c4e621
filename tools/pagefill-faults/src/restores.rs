//! Eager restores as reads of every register.

use std::{
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::Result;
use pagefill_testkit::{StoreLocation, Value};

use crate::{
    audit,
    checker::{Violation, ViolationKind},
    history::{Operation, Outcome},
    maintenance::Durability,
    report::{SharedReport, summarize_command_error},
    schema::AccessPath,
    transaction::decode_read,
    workload::Recorder,
};

const RESTORE_INTERVAL: Duration = Duration::from_secs(5);
/// How much later than the true time a commit may be labelled. The store's `Date` header, which is
/// the servers' common clock, has a resolution of one second.
const TIMESTAMP_TOLERANCE: Duration = Duration::from_secs(2);
/// Only the multiples of this are restore points of a replicated tenant under heavy writes.
const RESTORE_POINT_INTERVAL: Duration = Duration::from_millis(250);

/// Restores the latest state, and the state at the current time, in turn and forever. A restore may
/// fail under a fault, but one that succeeds must be as current and as right as any other read.
pub async fn record_restores(
    recorder: Arc<Recorder>,
    durability: Durability,
    location: StoreLocation,
    path: PathBuf,
    report: Arc<SharedReport>,
) {
    let resolution = match durability {
        Durability::Bucket => Duration::from_millis(1),
        Durability::Replicated | Durability::Switched => RESTORE_POINT_INTERVAL,
    };
    for target in ["latest", "timestamp"].into_iter().cycle() {
        tokio::time::sleep(RESTORE_INTERVAL).await;
        let mut invoked_at = recorder.read_clock();
        let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let age_ms = now_ms % resolution.as_millis();
        let timestamp = (now_ms - age_ms).to_string();
        let path_text = path.to_string_lossy();
        let mut arguments = vec![recorder.tenant.as_str(), &path_text];
        if target == "timestamp" {
            arguments.extend(["--timestamp", &timestamp]);
            invoked_at = invoked_at
                .saturating_sub(TIMESTAMP_TOLERANCE + Duration::from_millis(age_ms as u64));
        }
        let started_at = Instant::now();
        if let Err(error) = location.run_command("restore", &arguments).await {
            report
                .lock()
                .record_failed_command(Some(&recorder.tenant), started_at, &error);
            if format!("{error:#}").contains(&format!("tenant {} does not exist", recorder.tenant))
            {
                report.lock().record_violations(
                    &recorder.tenant,
                    vec![Violation {
                        kind: ViolationKind::CorruptionError,
                        evidence: format!("{error:#}"),
                    }],
                );
            }
            report.lock().add_count(
                format!(
                    "restore/{target}/failed/{}",
                    summarize_command_error(&error)
                ),
                1,
            );
            continue;
        }
        report
            .lock()
            .add_count(format!("restore/{target}/checked"), 1);
        let period = invoked_at..recorder.read_clock();
        let description = format!("pagefill restore of the {target} state");
        record_registers(
            &recorder,
            description,
            period,
            read_registers(&path, &recorder),
        );
        _ = std::fs::remove_file(&path);
    }
}

/// Records `rows` as a read of every register during `period`. An error is a violation.
pub fn record_registers(
    recorder: &Recorder,
    description: String,
    period: Range<Duration>,
    rows: Result<Vec<Vec<Value>>>,
) {
    let (reads, outcome) = match rows {
        Ok(rows) => {
            let read = decode_read(AccessPath::Key, 0..recorder.row_count, period.end, &rows);
            let sequences = Vec::new();
            (vec![read], Outcome::Acknowledged { sequences })
        }
        Err(error) => {
            let error = format!("malformed restore: {error:#}");
            (Vec::new(), Outcome::Refused { error })
        }
    };
    recorder.record_operation(Operation {
        is_backup_read: true,
        description,
        invoked_at: period.start,
        completed_at: period.end,
        reads,
        writes: Vec::new(),
        outcome,
    });
}

/// Checks the restored file at `path`, and returns its registers.
pub fn read_registers(path: &Path, recorder: &Recorder) -> Result<Vec<Vec<Value>>> {
    tokio::task::block_in_place(|| {
        audit::check_integrity(path)?;
        let (connection, sql) = (
            audit::open_immutable(path)?,
            AccessPath::Key.build_select(true),
        );
        Ok(audit::query_rows(
            &connection,
            &sql,
            [0, recorder.row_count],
        )?)
    })
}
