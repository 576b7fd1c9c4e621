//! Writes to a tenant, restores it in place, deletes and undeletes it, and reads it after each step.
//!
//! One driver performs every step, so the expected state is always known. It moves to a new tenant
//! after an unknown outcome, because that request may still take effect at any time.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use pagefill_testkit::{AdminClient, HranaClient, HranaError, Statement, Value};
use serde_json::json;
use tokio::time::sleep;

use crate::{
    audit,
    endpoints::Endpoints,
    history::Outcome,
    report::{SharedReport, summarize_outcome},
    workload::LONG_REQUEST_TIMEOUT,
};

/// Each row has a page of its own.
const ROW_COUNT: usize = 8;
const CREATE_TABLE: &str = "CREATE TABLE cell AS
    WITH RECURSIVE series(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM series WHERE id < 7)
    SELECT id, 0 AS value, zeroblob(3000) AS padding FROM series";
const STEP_INTERVAL: Duration = Duration::from_millis(50);
const MAX_STEP_COUNT: usize = 100;

#[derive(Clone, Copy, Debug, strum::Display)]
#[strum(serialize_all = "kebab-case")]
enum Step {
    Create,
    CreateTable,
    Replicate,
    Write,
    Restore,
    Delete,
    Undelete,
}

struct Driver<'a> {
    tenant: String,
    endpoints: &'a Endpoints,
    sql_clients: &'a [HranaClient],
    admin_clients: &'a [AdminClient],
    rng: Rng,
    /// Each restore point's txid with its values, oldest first.
    states: Vec<(u64, [i64; ROW_COUNT])>,
    /// Whether the newest state is a restore point only until the next write, as within a batch of a
    /// replicated tenant.
    is_state_transient: bool,
    is_replicated: bool,
    steps: Vec<String>,
}

/// Runs until it is cancelled or a check fails. The cluster must retain restore points meanwhile.
pub async fn run_undo(
    endpoints: &Endpoints,
    is_replicated: bool,
    mut rng: Rng,
    report: &SharedReport,
) -> Result<()> {
    let sql_clients = &endpoints.build_sql_clients(LONG_REQUEST_TIMEOUT);
    let admin_clients = &endpoints.build_admin_clients(LONG_REQUEST_TIMEOUT)?;
    for tenant_index in 0.. {
        let mut steps = vec![Step::Create, Step::CreateTable];
        steps.extend(is_replicated.then_some(Step::Replicate));
        while steps.len() < MAX_STEP_COUNT {
            steps.extend_from_slice(match rng.usize(..10) {
                0 => &[Step::Delete, Step::Undelete],
                1..4 => &[Step::Restore],
                _ => &[Step::Write],
            });
        }
        let tenant = format!("undone-{tenant_index}");
        let mut driver = Driver {
            tenant,
            endpoints,
            sql_clients,
            admin_clients,
            rng: rng.fork(),
            states: Vec::new(),
            is_state_transient: false,
            is_replicated,
            steps: Vec::new(),
        };
        let result = driver.run_steps(&steps, report).await;
        result.with_context(|| {
            format!(
                "{} after {:?}",
                driver.tenant,
                driver
                    .steps
                    .last_chunk::<6>()
                    .map_or(&driver.steps[..], |steps| steps)
            )
        })?;
    }
    Ok(())
}

impl Driver<'_> {
    /// Repeats each step while it is refused for unavailability. Ends early at an unknown outcome.
    async fn run_steps(&mut self, steps: &[Step], report: &SharedReport) -> Result<()> {
        for &step in steps {
            loop {
                sleep(STEP_INTERVAL).await;
                let outcome = match self.run_step(step).await {
                    Ok(()) => Outcome::Acknowledged {
                        sequences: Vec::new(),
                    },
                    Err(error) => {
                        let error = error.downcast()?;
                        ensure!(is_transient(&error), "{step} returned {error}");
                        Outcome::from_error(&error, true)
                    }
                };
                report
                    .lock()
                    .add_count(format!("undo/{step}/{}", summarize_outcome(&outcome)), 1);
                self.steps.push(format!("{step}: {outcome:?}"));
                match outcome {
                    Outcome::Acknowledged { .. } => break,
                    Outcome::Refused { .. } => {}
                    Outcome::Unknown { .. } => return Ok(()),
                }
            }
            if !matches!(step, Step::Create | Step::Delete) {
                self.check_values().await?;
            }
        }
        Ok(())
    }

    async fn run_step(&mut self, step: Step) -> Result<()> {
        let index = self.endpoints.choose_healthy_server(&mut self.rng).await;
        let (tenant, client, admin) = (
            &self.tenant,
            &self.sql_clients[index],
            &self.admin_clients[index],
        );
        let (txid, mut values) = self.states.last().copied().unwrap_or_default();
        match step {
            Step::Create => admin.create_tenant(tenant).await?,
            Step::CreateTable => {
                let txid = admin.get_tenant(tenant).await?.txid;
                client.execute(tenant, CREATE_TABLE).await?;
                self.states.push((txid + 1, values));
            }
            Step::Replicate => admin.set_durability(tenant, "replicated").await?,
            Step::Write => {
                let (id, value) = (self.rng.usize(..ROW_COUNT), self.rng.i64(1..));
                let update = Statement::new(
                    "UPDATE cell SET value = ? WHERE id = ?",
                    [value.into(), (id as i64).into()],
                );
                client.execute(tenant, update).await?;
                values[id] = value;
                self.states.pop_if(|_| self.is_state_transient);
                self.is_state_transient = self.is_replicated;
                self.states.push((txid + 1, values));
            }
            Step::Restore => {
                let (target_txid, values) = self.states[self.rng.usize(..self.states.len())];
                let reply = admin
                    .post_action(tenant, "restore", &json!({"txid": target_txid}))
                    .await?;
                ensure!(
                    reply["txid"] == txid + 1,
                    "the restore of txid {target_txid} after txid {txid} returned {reply}"
                );
                self.is_state_transient = false;
                self.states.push((txid + 1, values));
            }
            Step::Delete => admin.delete_tenant(tenant).await?,
            Step::Undelete => {
                let reply = admin.post_action(tenant, "undelete", &json!({})).await?;
                ensure!(
                    reply["txid"] == txid,
                    "the undeletion of txid {txid} returned {reply}"
                );
            }
        }
        Ok(())
    }

    /// Reads through two random servers. A read may be unavailable, but not wrong.
    async fn check_values(&mut self) -> Result<()> {
        let (_, values) = self.states.last().context("the table was not created")?;
        let expected_rows = values.map(|value| vec![Value::Integer(value)]);
        for _ in 0..2 {
            let client =
                &self.sql_clients[self.endpoints.choose_healthy_server(&mut self.rng).await];
            match client
                .execute(&self.tenant, "SELECT value FROM cell ORDER BY id")
                .await
            {
                Ok(result) => audit::compare_rows(&result.rows, &expected_rows)?,
                Err(error) => ensure!(is_transient(&error), "a read returned {error}"),
            }
        }
        Ok(())
    }
}

fn is_transient(error: &HranaError) -> bool {
    const CODES: [&str; 5] = [
        "UNAVAILABLE",
        "OVERLOADED",
        "OUTCOME_UNKNOWN",
        "SQLITE_IOERR",
        "SQLITE_BUSY",
    ];
    matches!(error, HranaError::Connect(_) | HranaError::Transport(_))
        || error
            .get_code()
            .is_some_and(|code| CODES.contains(&code.as_str()))
}
