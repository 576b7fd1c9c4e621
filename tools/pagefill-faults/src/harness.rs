//! One checked run: load, maintenance and faults at once, then every final check.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::future::try_join_all;
use pagefill_testkit::{AdminClient, HranaClient, StoreLocation, build_http_client};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    audit,
    checker::check_history,
    deployment::{Deployment, DeploymentOptions},
    history::{History, Operation, Outcome},
    injector::{DiskImages, Fault, Injector},
    schema::{self, AccessPath},
    workload::{RECOVERY_TIMEOUT, Recorder, decode_read},
};

/// One tenant for each entry. Full auto-vacuum makes a file shrink and regrow under the workload.
const TENANT_PRAGMAS: [&str; 3] = [
    "PRAGMA page_size = 4096",
    "PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL",
    "PRAGMA page_size = 16384",
];
/// The actions of each inner list run one at a time. Collection waits out a grace period, so it runs
/// beside the others.
const MAINTENANCE_ACTIONS: [&[&str]; 2] = [
    &[
        "compact",
        "compact",
        "snapshot",
        "checkpoint",
        "fill/pause",
        "fill/resume",
    ],
    &["gc"],
];
const MAX_REPORTED_VIOLATIONS: usize = 8;

/// The parameters of a run with faults.
#[derive(Clone)]
pub struct RunOptions {
    pub deployment: DeploymentOptions,
    /// Fixes the schedule of faults and the requests, but not the timing of the processes.
    pub seed: u64,
    pub faults: Vec<Fault>,
    pub fault_count: usize,
    pub row_count: i64,
    /// How many servers get a request only every few seconds.
    pub idle_server_count: usize,
    /// How long one round in 25 lasts. It should exceed every lease of the servers.
    pub long_fault_duration: Duration,
    pub disk_images: DiskImages,
}

/// What a successful run did.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Injected faults, successful maintenance actions and operations, by name.
    pub counts: BTreeMap<String, usize>,
    /// The longest time from the end of a round's faults until every server served every tenant.
    pub max_recovery_ms: u128,
}

impl Report {
    pub fn add_count(&mut self, name: impl Into<String>, count: usize) {
        *self.counts.entry(name.into()).or_default() += count;
    }

    pub fn merge_report(&mut self, other: Self) {
        other
            .counts
            .into_iter()
            .for_each(|(name, count)| self.add_count(name, count));
        self.max_recovery_ms = self.max_recovery_ms.max(other.max_recovery_ms);
    }

    /// Counts the history's operations and fails if it has a violation, after saving it in `directory`.
    fn judge_history(&mut self, tenant: &str, history: &History, directory: &Path) -> Result<()> {
        for operation in &history.operations {
            let kind = if operation.writes.is_empty() {
                "read"
            } else {
                "write"
            };
            let outcome = match &operation.outcome {
                Outcome::Acknowledged { .. } => "acknowledged".to_owned(),
                Outcome::Refused { error } => format!("refused/{}", summarize_error(error)),
                Outcome::Unknown { error } => format!("unknown/{}", summarize_error(error)),
            };
            self.add_count(format!("{kind}/{outcome}"), 1);
        }
        let violations = check_history(history);
        if violations.is_empty() {
            return Ok(());
        }
        let path = directory.join(format!("{tenant}-history.json"));
        std::fs::write(&path, serde_json::to_vec(history)?)?;
        let first_violations = &violations[..violations.len().min(MAX_REPORTED_VIOLATIONS)];
        anyhow::bail!(
            "{} has {} violations, first: {first_violations:#?}",
            path.display(),
            violations.len()
        )
    }
}

/// Returns the error code in `error`, or else its first clause.
fn summarize_error(error: &str) -> &str {
    let is_code = |word: &&str| {
        word.len() > 4
            && word
                .bytes()
                .all(|byte| byte.is_ascii_uppercase() || byte == b'_')
    };
    error
        .split('"')
        .find(is_code)
        .or(error.split(':').next())
        .unwrap_or(error)
}

/// Runs one deployment under faults. On failure its directory, with logs and histories, is kept.
pub async fn run_with_faults(options: RunOptions) -> Result<Report> {
    let mut deployment = Deployment::create(&options.deployment).await?;
    let result = load_and_check(&mut deployment, &options).await;
    let result = deployment.check_logs().and(result);
    deployment.directory.disable_cleanup(result.is_err());
    result.with_context(|| {
        format!(
            "seed {} failed; its files are in {}",
            options.seed,
            deployment.directory.path().display()
        )
    })
}

async fn load_and_check(deployment: &mut Deployment, options: &RunOptions) -> Result<Report> {
    let mut recorders = Vec::new();
    for (index, pragmas) in TENANT_PRAGMAS.iter().enumerate() {
        let tenant = format!("tenant-{index}");
        let path = deployment.build_path(&format!("{tenant}-replay.db"));
        tokio::task::block_in_place(|| {
            schema::create_database(&path, pragmas, options.row_count).map(drop)
        })?;
        deployment.location.import_tenant(&tenant, &path).await?;
        recorders.push(Recorder::new(
            &tenant,
            options.row_count,
            &deployment.list_urls(),
        ));
    }
    deployment.start_stopped_servers().await?;

    let (mut rng, stop, report) = (
        Rng::with_seed(options.seed),
        CancellationToken::new(),
        Arc::<Mutex<Report>>::default(),
    );
    let mut tasks = JoinSet::new();
    for recorder in &recorders {
        recorder.spawn_clients(&mut tasks, &mut rng, options.idle_server_count, &stop);
        let maintenance = run_maintenance(
            recorder.tenant.clone(),
            deployment.list_urls(),
            rng.fork(),
            report.clone(),
        );
        let path = deployment.build_path(&format!("{}-concurrent.db", recorder.tenant));
        let restores = record_restores(
            recorder.clone(),
            deployment.location.clone(),
            path,
            report.clone(),
        );
        let stop = stop.clone();
        tasks.spawn(async move {
            stop.run_until_cancelled(futures::future::join(maintenance, restores))
                .await;
        });
    }
    let injector = Injector::new(deployment, rng.fork(), options.disk_images.clone());
    run_fault_rounds(injector, options, &recorders, rng, &report).await?;
    stop.cancel();
    tasks.join_all().await;

    let mut report = std::mem::take(&mut *report.lock());
    for recorder in &recorders {
        check_final_state(deployment, recorder, &mut report).await?;
    }
    // The bucket alone must hold the same history.
    for server in &deployment.servers {
        server.wipe().await?;
    }
    deployment.start_stopped_servers().await?;
    for recorder in &recorders {
        recorder.wait_for_recovery().await?;
        Report::default().judge_history(
            &recorder.tenant,
            &recorder.collect_history(0).await?,
            deployment.directory.path(),
        )?;
    }
    Ok(report)
}

/// Each round starts one to three overlapping faults, holds them, and ends them together.
async fn run_fault_rounds(
    mut injector: Injector<'_>,
    options: &RunOptions,
    recorders: &[Arc<Recorder>],
    mut rng: Rng,
    report: &Mutex<Report>,
) -> Result<()> {
    let wait_for_recovery = async || {
        let started_at = Instant::now();
        try_join_all(
            recorders
                .iter()
                .map(|recorder| recorder.wait_for_recovery()),
        )
        .await?;
        report.lock().merge_report(Report {
            max_recovery_ms: started_at.elapsed().as_millis(),
            ..Report::default()
        });
        anyhow::Ok(())
    };
    let mut log = std::fs::File::create(injector.deployment.build_path("faults.log"))?;
    let mut write_log = |text: String| {
        let (wall_time, history_time) = (
            humantime::format_rfc3339_millis(std::time::SystemTime::now()),
            recorders[0].read_clock(),
        );
        std::io::Write::write_all(
            &mut log,
            format!("{wall_time} {history_time:?} {text}\n").as_bytes(),
        )
    };
    // Faults are drawn without replacement, so that a short run covers many kinds.
    let (mut pending_faults, mut fault_count) = (Vec::new(), 0);
    wait_for_recovery().await?;
    while fault_count < options.fault_count {
        for index in 0..rng.usize(1..=3) {
            if pending_faults.is_empty() {
                pending_faults.clone_from(&options.faults);
                rng.shuffle(&mut pending_faults);
            }
            let is_allowed =
                |fault: &mut Fault| index == 0 || !matches!(fault, Fault::Terminate | Fault::Drain);
            let Some(fault) = pending_faults.pop_if(is_allowed) else {
                break;
            };
            let tenant = &recorders[rng.usize(..recorders.len())].tenant;
            let target = injector
                .inject_fault(fault, tenant)
                .await
                .with_context(|| format!("cannot inject {fault}"))?;
            if let Some(target) = target {
                write_log(format!("{fault} for {tenant}, target server-{target}"))?;
                report.lock().add_count(format!("fault/{fault}"), 1);
                fault_count += 1;
            }
            sleep(Duration::from_millis(rng.u64(..250))).await;
        }
        let short_duration = Duration::from_millis(rng.u64(50..1200));
        sleep(if rng.usize(..25) == 0 {
            options.long_fault_duration
        } else {
            short_duration
        })
        .await;
        write_log("ending faults".into())?;
        injector.end_faults().await?;
        // Every other round, the next faults hit a cluster that is still recovering.
        if rng.bool() {
            wait_for_recovery().await?;
            write_log("recovered".into())?;
        }
        sleep(Duration::from_millis(rng.u64(..400))).await;
    }
    wait_for_recovery().await
}

/// Forces maintenance through random servers forever. Faults may make any action fail.
async fn run_maintenance(
    tenant: String,
    urls: Vec<String>,
    mut rng: Rng,
    report: Arc<Mutex<Report>>,
) {
    let http = build_http_client(Duration::from_secs(15));
    let run_actions = async |(actions, mut rng): (&[&str], Rng)| loop {
        let action = actions[rng.usize(..actions.len())];
        let admin = AdminClient::with_http_client(http.clone(), &urls[rng.usize(..urls.len())]);
        if admin.run_action(&tenant, action).await.is_ok() {
            report.lock().add_count(format!("action/{action}"), 1);
        }
        if let Ok(status) = admin.get_tenant(&tenant).await {
            report
                .lock()
                .add_count(format!("sampled-state/{}", status.state), 1);
        }
        sleep(Duration::from_millis(rng.u64(..1000))).await;
    };
    let [first_loop, second_loop] = MAINTENANCE_ACTIONS.map(|actions| (actions, rng.fork()));
    tokio::join!(run_actions(first_loop), run_actions(second_loop));
}

/// Records eager restores as reads of every register, forever. A restore may fail, but one that
/// succeeds must be as current and as right as any other read.
async fn record_restores(
    recorder: Arc<Recorder>,
    location: StoreLocation,
    path: std::path::PathBuf,
    report: Arc<Mutex<Report>>,
) {
    loop {
        sleep(Duration::from_secs(5)).await;
        let invoked_at = recorder.read_clock();
        if location
            .restore_tenant(&recorder.tenant, &path)
            .await
            .is_err()
        {
            report.lock().add_count("restore/failed", 1);
            continue;
        }
        report.lock().add_count("restore/checked", 1);
        let completed_at = recorder.read_clock();
        let rows = tokio::task::block_in_place(|| {
            audit::check_integrity(&path)?;
            anyhow::Ok(audit::query_rows(
                &audit::open_immutable(&path)?,
                &AccessPath::Key.build_select(true),
                [0, recorder.row_count],
            )?)
        });
        let _ = std::fs::remove_file(&path);
        let (reads, outcome) = match rows {
            Ok(rows) => (
                vec![decode_read(
                    AccessPath::Key,
                    0..recorder.row_count,
                    completed_at,
                    &rows,
                )],
                Outcome::Acknowledged {
                    sequences: Vec::new(),
                },
            ),
            Err(error) => (
                Vec::new(),
                Outcome::Refused {
                    error: format!("malformed restore: {error:#}"),
                },
            ),
        };
        let description = "pagefill restore".into();
        recorder.record_operation(Operation {
            description,
            invoked_at,
            completed_at,
            reads,
            writes: Vec::new(),
            outcome,
        });
    }
}

async fn check_final_state(
    deployment: &Deployment,
    recorder: &Recorder,
    report: &mut Report,
) -> Result<()> {
    let tenant = &recorder.tenant;
    // A write with an unknown outcome may still commit. The audit counts only if none did meanwhile.
    let (history, restored_path) = loop {
        let history = recorder.collect_history(0).await?;
        let audit_result = audit::audit_tenant(deployment, tenant).await;
        if recorder.collect_history(0).await?.final_events == history.final_events {
            report.judge_history(tenant, &history, deployment.directory.path())?;
            break (history, audit_result?);
        }
    };
    tokio::task::block_in_place(|| {
        let mut replay =
            rusqlite::Connection::open(deployment.build_path(&format!("{tenant}-replay.db")))?;
        let transaction = replay.transaction()?;
        for write in &history.final_events {
            transaction.query_row(schema::INSERT_EVENT, [write.id, write.key], |_| Ok(()))?;
        }
        let restored = audit::open_immutable(&restored_path)?;
        ["SELECT * FROM event", "SELECT * FROM register"]
            .iter()
            .try_for_each(|sql| {
                audit::compare_rows(
                    &audit::query_rows(&restored, sql, [])?,
                    &audit::query_rows(&transaction, sql, [])?,
                )
                .with_context(|| format!("{sql} of {tenant} differs from a stock SQLite replay"))
            })
    })
}

/// Creates `tenants` on running servers, loads them for `duration` and checks the histories.
/// Faults are the caller's job, and must end in time for the final recovery check.
pub async fn run_against_urls(
    urls: &[String],
    tenants: &[String],
    row_count: i64,
    duration: Duration,
    seed: u64,
) -> Result<Report> {
    let (mut rng, stop, report) = (
        Rng::with_seed(seed),
        CancellationToken::new(),
        Arc::<Mutex<Report>>::default(),
    );
    let first_url = urls.first().context("no server URL was given")?;
    let setup_statements: Vec<_> = schema::build_setup_statements(row_count)
        .iter()
        .map(|sql| sql.as_str().into())
        .collect();
    for tenant in tenants {
        AdminClient::new(first_url).create_tenant(tenant).await?;
        HranaClient::new(first_url, RECOVERY_TIMEOUT)
            .execute_transaction(tenant, &setup_statements)
            .await?;
    }
    eprintln!(
        "created {} tenants; recording for {duration:?}",
        tenants.len()
    );
    let recorders: Vec<_> = tenants
        .iter()
        .map(|tenant| Recorder::new(tenant, row_count, urls))
        .collect();
    let mut tasks = JoinSet::new();
    for recorder in &recorders {
        recorder.spawn_clients(&mut tasks, &mut rng, 0, &stop);
        let maintenance = run_maintenance(
            recorder.tenant.clone(),
            urls.to_vec(),
            rng.fork(),
            report.clone(),
        );
        let stop = stop.clone();
        tasks.spawn(async move {
            stop.run_until_cancelled(maintenance)
                .await
                .unwrap_or_default()
        });
    }
    sleep(duration).await;
    stop.cancel();
    tasks.join_all().await;
    let mut report = std::mem::take(&mut *report.lock());
    for recorder in &recorders {
        recorder.wait_for_recovery().await?;
        report.judge_history(
            &recorder.tenant,
            &recorder.collect_history(0).await?,
            &std::env::temp_dir(),
        )?;
        let rows = HranaClient::new(first_url, RECOVERY_TIMEOUT)
            .execute(&recorder.tenant, "PRAGMA integrity_check")
            .await?
            .rows;
        ensure!(
            rows == [["ok".into()]],
            "integrity_check of {} returned {rows:?}",
            recorder.tenant
        );
    }
    Ok(report)
}
