//! Forks a tenant, writes to the fork, deletes its source, and repeats that with the fork.
//!
//! The newest fork therefore depends on layers of many deleted tenants, and must hold every row.

use std::time::Duration;

use anyhow::{Context, Result};
use fastrand::Rng;
use pagefill_testkit::{Statement, StoreLocation, Value, wait_until};
use rusqlite::Connection;
use tokio::time::sleep;

use crate::{
    audit,
    deployment::Deployment,
    endpoints::Endpoints,
    report::{SharedReport, summarize_command_error},
    workload::{LONG_REQUEST_TIMEOUT, RECOVERY_TIMEOUT},
};

const INITIAL_ROW_COUNT: i64 = 200;
/// Repeating it changes nothing, so an unknown outcome is harmless.
const INSERT_ROW: &str = "INSERT OR IGNORE INTO link VALUES (?1, printf('%1000d', ?1))";
/// A row above the parameter may have been committed with an unknown outcome.
const COUNT_INTACT_ROWS: &str =
    "SELECT count(*) FROM link WHERE id <= ? AND body = printf('%1000d', id)";
const STEP_INTERVAL: Duration = Duration::from_millis(300);
/// A snapshot releases the layers of all earlier sources.
const MEAN_STEPS_BETWEEN_SNAPSHOTS: usize = 8;

pub struct ForkChain {
    /// The newest fork.
    tenant: String,
    row_count: i64,
    location: StoreLocation,
    endpoints: Endpoints,
}

impl ForkChain {
    /// Imports the first source.
    pub async fn create(deployment: &Deployment) -> Result<Self> {
        let (tenant, path) = ("fork-0".to_owned(), deployment.build_path("fork-0.db"));
        let connection = Connection::open(&path)?;
        connection.execute_batch("BEGIN; CREATE TABLE link(id INTEGER PRIMARY KEY, body TEXT)")?;
        (1..=INITIAL_ROW_COUNT)
            .try_for_each(|id| connection.execute(INSERT_ROW, [id]).map(drop))?;
        connection.execute_batch("COMMIT")?;
        deployment.location.import_tenant(&tenant, &path).await?;
        Ok(Self {
            tenant,
            row_count: INITIAL_ROW_COUNT,
            location: deployment.location.clone(),
            endpoints: deployment.list_endpoints(),
        })
    }

    /// Extends the chain until it is cancelled, or until a fork answers with wrong rows.
    pub async fn run_steps(&mut self, mut rng: Rng, report: &SharedReport) -> Result<()> {
        let sql_clients = self.endpoints.build_sql_clients(LONG_REQUEST_TIMEOUT);
        let admin_clients = self.endpoints.build_admin_clients(LONG_REQUEST_TIMEOUT)?;
        for step_index in 1.. {
            sleep(STEP_INTERVAL).await;
            let fork = format!("fork-{step_index}");
            if let Err(error) = self.location.fork_tenant(&self.tenant, &fork).await {
                report.lock().add_count(
                    format!("fork/failed/{}", summarize_command_error(&error)),
                    1,
                );
                continue;
            }
            let source = std::mem::replace(&mut self.tenant, fork);
            let server_index = self.endpoints.choose_healthy_server(&mut rng).await;
            let (sql_client, admin_client) =
                (&sql_clients[server_index], &admin_clients[server_index]);
            if admin_client.delete_tenant(&source).await.is_ok() {
                report.lock().add_count("fork/source-deleted", 1);
            }
            let insert = Statement::new(INSERT_ROW, [(self.row_count + 1).into()]);
            self.row_count += i64::from(sql_client.execute(&self.tenant, insert).await.is_ok());
            if let Ok(result) = sql_client.execute(&self.tenant, self.build_count()).await {
                self.check_count(&result.rows)?;
                report.lock().add_count("fork/checked", 1);
            }
            if rng.usize(..MEAN_STEPS_BETWEEN_SNAPSHOTS) == 0 {
                _ = admin_client.run_action(&self.tenant, "snapshot").await;
            }
        }
        Ok(())
    }

    /// Requires that the newest fork has every row, on a server and in the bucket.
    pub async fn check_newest_fork(&self) -> Result<()> {
        let client = &self.endpoints.build_sql_clients(LONG_REQUEST_TIMEOUT)[0];
        let description = format!("{} answers", self.tenant);
        let count_rows = || async {
            Ok(Some(
                client.execute(&self.tenant, self.build_count()).await?,
            ))
        };
        self.check_count(
            &wait_until(&description, RECOVERY_TIMEOUT, count_rows)
                .await?
                .rows,
        )?;
        self.location.verify_tenant(&self.tenant).await.map(drop)
    }

    fn build_count(&self) -> Statement {
        Statement::new(COUNT_INTACT_ROWS, [self.row_count.into()])
    }

    fn check_count(&self, rows: &[Vec<Value>]) -> Result<()> {
        audit::compare_rows(rows, &[vec![self.row_count.into()]])
            .with_context(|| format!("{} lost rows", self.tenant))
    }
}
