//! Deletes and creates one name again and again while clients write to it.
//!
//! One driver performs every creation and deletion, so it knows when the tenant exists. It moves to
//! a new name after an unknown outcome, because that request may still take effect at any time.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use anyhow::Result;
use fastrand::Rng;
use futures::future::join_all;
use pagefill_testkit::{HranaClient, HranaError, Statement};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::{
    checker::{Violation, ViolationKind},
    endpoints::Endpoints,
    history::{Operation, Outcome, Write},
    report::{SharedReport, summarize_outcome},
    workload::{LONG_REQUEST_TIMEOUT, MAX_THINK_TIME_MS},
};

const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS entry(write_id INTEGER)";
const MAX_LIFETIME_MS: u64 = 600;
const MAX_INCARNATIONS_PER_NAME: usize = 20;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// One tenant under the name, from its creation to its deletion. What has not happened has the
/// time `Duration::MAX`.
#[derive(Clone, Debug)]
pub struct Incarnation {
    /// When the creation that succeeded, or whose outcome is unknown, was invoked.
    pub creation_invoked_at: Duration,
    pub created_at: Duration,
    pub read_invoked_at: Duration,
    /// The result of the read, which came just before the deletion.
    pub write_ids: Vec<i64>,
    pub deleted_at: Duration,
}

/// Returns the violations among `writes`, each with one id, to the `incarnations` of one name.
pub fn check_incarnations(incarnations: &[Incarnation], writes: &[Operation]) -> Vec<Violation> {
    let mut indexes_by_write_id = HashMap::<_, Vec<_>>::new();
    for (index, incarnation) in incarnations.iter().enumerate() {
        for &write_id in &incarnation.write_ids {
            indexes_by_write_id.entry(write_id).or_default().push(index);
        }
    }
    let find_violation = |write: &Operation| {
        let indexes = indexes_by_write_id
            .remove(&write.writes[0].id)
            .unwrap_or_default();
        let is_within = |start, end| start < write.invoked_at && write.completed_at < end;
        let is_lost = |(index, incarnation): (usize, &Incarnation)| {
            let is_read = incarnation.read_invoked_at < Duration::MAX;
            is_read
                && is_within(incarnation.created_at, incarnation.read_invoked_at)
                && indexes != [index]
        };
        let is_in_gap =
            |pair: &[Incarnation]| is_within(pair[0].deleted_at, pair[1].creation_invoked_at);
        let is_inherited =
            |&index: &usize| write.completed_at < incarnations[index].creation_invoked_at;
        let kind = match write.outcome {
            _ if indexes.len() > 1 => ViolationKind::DuplicateWrite,
            Outcome::Refused { .. } if !indexes.is_empty() => ViolationKind::RefusedWriteApplied,
            Outcome::Refused { .. } | Outcome::Unknown { .. } => return None,
            _ if incarnations.iter().enumerate().any(is_lost) => ViolationKind::LostWrite,
            _ if incarnations.windows(2).any(is_in_gap) || indexes.iter().any(is_inherited) => {
                ViolationKind::DeletionIgnored
            }
            Outcome::Acknowledged { .. } => return None,
        };
        let evidence = format!("in incarnations {indexes:?}: {write:?}");
        Some(Violation { kind, evidence })
    };
    let mut violations: Vec<_> = writes.iter().filter_map(find_violation).collect();
    let sent_ids: HashSet<_> = writes.iter().map(|write| write.writes[0].id).collect();
    violations.extend(
        indexes_by_write_id
            .keys()
            .filter(|id| !sent_ids.contains(id))
            .map(|id| Violation {
                kind: ViolationKind::UnsentWriteApplied,
                evidence: format!("write {id}"),
            }),
    );
    violations
}

/// The state of one name.
struct Name<'a> {
    tenant: String,
    endpoints: &'a Endpoints,
    report: &'a SharedReport,
    started_at: Instant,
    writes: Mutex<Vec<Operation>>,
}

/// Runs until `stop` on names that start with `prefix`, and records violations in `report`.
pub async fn run_recreation(
    prefix: &str,
    endpoints: &Endpoints,
    started_at: Instant,
    mut rng: Rng,
    report: &SharedReport,
    stop: &CancellationToken,
) -> Result<()> {
    let clients = endpoints.build_sql_clients(LONG_REQUEST_TIMEOUT);
    for name_index in (0..).take_while(|_| !stop.is_cancelled()) {
        let name = Name {
            tenant: format!("{prefix}-{name_index}"),
            endpoints,
            report,
            started_at,
            writes: Mutex::default(),
        };
        let (stop_writers, mut incarnations) = (stop.child_token(), Vec::new());
        let writers = join_all(
            clients
                .iter()
                .enumerate()
                .map(|(index, client)| name.run_writer(index, client, rng.fork(), &stop_writers)),
        );
        let driver = async {
            let _guard = stop_writers.drop_guard_ref();
            stop.run_until_cancelled(name.run_driver(&clients, &mut incarnations, &mut rng))
                .await
        };
        tokio::join!(writers, driver).1.transpose()?;
        let (mut report, writes) = (report.lock(), name.writes.into_inner());
        report.record_violations(&name.tenant, check_incarnations(&incarnations, &writes));
        for write in writes {
            report.add_count(
                format!("recreation/write/{}", summarize_outcome(&write.outcome)),
                1,
            );
        }
    }
    Ok(())
}

impl Name<'_> {
    async fn run_writer(
        &self,
        server_index: usize,
        client: &HranaClient,
        mut rng: Rng,
        stop: &CancellationToken,
    ) {
        while !stop.is_cancelled() {
            let (id, invoked_at) = (rng.i64(1..), self.started_at.elapsed());
            let statements = [
                CREATE_TABLE.into(),
                Statement::new("INSERT INTO entry VALUES (?)", [id.into()]),
            ];
            let outcome = match client.execute_transaction(&self.tenant, &statements).await {
                Ok(_) => Outcome::Acknowledged {
                    sequences: Vec::new(),
                },
                Err(error) => Outcome::from_error(&error, true),
            };
            self.writes.lock().push(Operation {
                is_backup_read: false,
                description: format!("write at server-{server_index}"),
                invoked_at,
                completed_at: self.started_at.elapsed(),
                reads: Vec::new(),
                writes: vec![Write { id, key: 0 }],
                outcome,
            });
            sleep(Duration::from_millis(rng.u64(..MAX_THINK_TIME_MS))).await;
        }
    }

    async fn run_driver(
        &self,
        clients: &[HranaClient],
        incarnations: &mut Vec<Incarnation>,
        rng: &mut Rng,
    ) -> Result<()> {
        for index in 0..MAX_INCARNATIONS_PER_NAME {
            incarnations.push(Incarnation {
                creation_invoked_at: self.started_at.elapsed(),
                created_at: Duration::MAX,
                read_invoked_at: Duration::MAX,
                write_ids: Vec::new(),
                deleted_at: Duration::MAX,
            });
            let incarnation = &mut incarnations[index];
            if !self.change_lifecycle(true, rng).await? {
                break;
            }
            incarnation.created_at = self.started_at.elapsed();
            sleep(Duration::from_millis(rng.u64(..MAX_LIFETIME_MS))).await;
            let Some((invoked_at, write_ids)) = self.read_write_ids(clients, rng).await? else {
                break;
            };
            (incarnation.read_invoked_at, incarnation.write_ids) = (invoked_at, write_ids);
            if !self.change_lifecycle(false, rng).await? {
                break;
            }
            incarnation.deleted_at = self.started_at.elapsed();
            sleep(Duration::from_millis(rng.u64(..3 * MAX_THINK_TIME_MS))).await;
        }
        Ok(())
    }

    /// Returns when the read that succeeded was invoked, and its rows, or `None` after a violation.
    async fn read_write_ids(
        &self,
        clients: &[HranaClient],
        rng: &mut Rng,
    ) -> Result<Option<(Duration, Vec<i64>)>> {
        loop {
            let client = &clients[self.endpoints.choose_healthy_server(rng).await];
            let invoked_at = self.started_at.elapsed();
            match client
                .execute(&self.tenant, "SELECT write_id FROM entry")
                .await
            {
                Ok(result) => {
                    let write_ids = result.rows.iter().filter_map(|row| row[0].as_integer());
                    return Ok(Some((invoked_at, write_ids.collect())));
                }
                Err(error) if error.to_string().contains("no such table") => {
                    return Ok(Some((invoked_at, Vec::new())));
                }
                Err(error) if error.get_code().as_deref() == Some("TENANT_NOT_FOUND") => {
                    self.report_violation(
                        ViolationKind::CorruptionError,
                        format!("a read of the existing tenant returned {error}"),
                    );
                    return Ok(None);
                }
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Repeats a creation or a deletion while it is refused. Returns whether it is known to be applied.
    async fn change_lifecycle(&self, is_creation: bool, rng: &mut Rng) -> Result<bool> {
        let (action, already_applied_code) = match is_creation {
            true => ("create", "TENANT_EXISTS"),
            false => ("delete", "TENANT_NOT_FOUND"),
        };
        let (clients, mut errors) = (
            self.endpoints.build_admin_clients(LONG_REQUEST_TIMEOUT)?,
            Vec::new(),
        );
        loop {
            let client = &clients[self.endpoints.choose_healthy_server(rng).await];
            let result = match is_creation {
                true => client.create_tenant(&self.tenant).await,
                false => client.delete_tenant(&self.tenant).await,
            };
            let Err(error) = result else {
                self.report
                    .lock()
                    .add_count(format!("recreation/{action}/acknowledged"), 1);
                return Ok(true);
            };
            let error: HranaError = error.downcast()?;
            let summary = summarize_outcome(&Outcome::from_error(&error, true));
            self.report
                .lock()
                .add_count(format!("recreation/{action}/{summary}"), 1);
            errors.push(error.to_string());
            if error.get_code().as_deref() == Some(already_applied_code) {
                errors.dedup();
                let evidence = format!("the attempts to {action} it returned {errors:?}");
                self.report_violation(ViolationKind::RefusedLifecycleChangeApplied, evidence);
                return Ok(false);
            } else if error.is_outcome_unknown() {
                return Ok(false);
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn report_violation(&self, kind: ViolationKind, evidence: String) {
        let evidence = format!("at {:?}, {evidence}", self.started_at.elapsed());
        self.report
            .lock()
            .record_violations(&self.tenant, vec![Violation { kind, evidence }]);
    }
}
