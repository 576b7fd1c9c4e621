//! Cutovers of SQLite files under writes. Some imports are killed, and those that fail are undone.
//!
//! Whatever became of an import, a tenant that exists has its source's rows, and that source refuses writes.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_testkit::StoreLocation;
use rusqlite::{Connection, ErrorCode};
use tokio::{
    task::{block_in_place, spawn_blocking},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{audit, copies::choose_kill_delay, report::SharedReport, workload::RECOVERY_TIMEOUT};

const CUTOVER_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_INTERVAL: Duration = Duration::from_millis(5);
const CHECK_CONCURRENCY: usize = 8;
const INSERT_ROW: &str = "INSERT INTO entry(body) VALUES (randomblob(100))";
const SELECT_ROWS: &str = "SELECT * FROM entry";

struct Source {
    tenant: String,
    path: PathBuf,
    /// Whether the tenant must exist, if the import or its undo has succeeded.
    expects_tenant: Option<bool>,
}

/// Cuts over new files in `directory` until `stop`, and one more after it. Checks them all at the
/// end, so that a late activation counts.
pub async fn run_cutovers(
    location: &StoreLocation,
    directory: &Path,
    mut rng: Rng,
    report: &SharedReport,
    stop: &CancellationToken,
) -> Result<()> {
    let (mut sources, mut is_last) = (Vec::new(), false);
    while !is_last {
        sleep(CUTOVER_INTERVAL).await;
        is_last = stop.is_cancelled();
        let tenant = format!("cutover-{}", sources.len());
        let mut source = Source {
            path: directory.join(format!("{tenant}.db")),
            tenant,
            expects_tenant: None,
        };
        let kill_delay = match is_last {
            true => RECOVERY_TIMEOUT,
            false => choose_kill_delay(&mut rng),
        };
        source.run_cutover(location, kill_delay, report).await?;
        sources.push(source);
    }
    let check_source = async |source: &Source| {
        let result = source.check_tenant(location).await;
        result.with_context(|| format!("tenant {}", source.tenant))
    };
    let checks = Vec::from_iter(sources.iter().map(check_source));
    (stream::iter(checks)
        .buffered(CHECK_CONCURRENCY)
        .try_collect())
    .await
}

/// Returns whether `sql` has committed, or `false` if the database is read-only.
fn attempt_write(connection: &Connection, sql: &str) -> Result<bool> {
    match connection.execute_batch(sql) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::ReadOnly) => Ok(false),
        // Earlier releases refuse a write with a trigger.
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::ConstraintViolation) => {
            Ok(false)
        }
        result => result.map(|()| true).context(sql.to_owned()),
    }
}

impl Source {
    fn open_connection(&self) -> Result<Connection> {
        let connection = Connection::open(&self.path)?;
        connection.busy_timeout(2 * RECOVERY_TIMEOUT)?;
        connection.execute_batch("PRAGMA synchronous = OFF")?;
        Ok(connection)
    }

    async fn run_cutover(
        &mut self,
        location: &StoreLocation,
        kill_delay: Duration,
        report: &SharedReport,
    ) -> Result<()> {
        let (connection, stop) = (self.open_connection()?, CancellationToken::new());
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; CREATE TABLE entry(id INTEGER PRIMARY KEY, body BLOB)",
        )?;
        let guard = stop.clone().drop_guard();
        let writer = spawn_blocking(move || {
            while !stop.is_cancelled() && attempt_write(&connection, INSERT_ROW)? {
                std::thread::sleep(WRITE_INTERVAL);
            }
            anyhow::Ok(())
        });
        let (path, started_at) = (self.path.to_string_lossy(), Instant::now());
        let arguments = [&self.tenant, &*path, "--cutover"];
        let result = timeout(kill_delay, location.run_command("import", &arguments)).await;
        drop(guard);
        writer.await??;
        if let Ok(Err(error)) = &result {
            (report.lock()).record_failed_command(None, started_at, error);
        }
        let outcome = if matches!(result, Ok(Ok(_))) {
            self.expects_tenant = Some(true);
            "cutover/complete"
        } else if (location.run_command("cutover", &["--undo", &path]).await).is_ok() {
            self.expects_tenant = Some(false);
            "cutover/undone"
        } else {
            "cutover/undo-refused"
        };
        report.lock().add_count(outcome, 1);
        Ok(())
    }

    async fn check_tenant(&self, location: &StoreLocation) -> Result<()> {
        let restored_path = self.path.with_extension("restored");
        let absence_message = format!("tenant {} does not exist", self.tenant);
        let has_tenant = match location.restore_tenant(&self.tenant, &restored_path).await {
            Err(error) if format!("{error:#}").contains(&absence_message) => false,
            result => result.map(|_| true)?,
        };
        ensure!(
            self.expects_tenant != Some(!has_tenant),
            "has_tenant is {has_tenant}, contrary to the result of the import or its undo"
        );
        block_in_place(|| {
            let source = self.open_connection()?;
            if has_tenant {
                let restored = audit::open_immutable(&restored_path)?;
                audit::compare_rows(
                    &audit::query_rows(&restored, SELECT_ROWS, [])?,
                    &audit::query_rows(&source, SELECT_ROWS, [])?,
                )?;
            } else if self.expects_tenant.is_none() {
                // After an undo that has failed, neither side may accept writes.
                return Ok(());
            }
            for sql in [
                INSERT_ROW,
                "CREATE TABLE other(value)",
                "PRAGMA user_version = 1",
            ] {
                let is_accepted = attempt_write(&source, sql)?;
                ensure!(
                    is_accepted != has_tenant,
                    "is_accepted of {sql} in the source and has_tenant are both {has_tenant}"
                );
            }
            Ok(())
        })
    }
}
