//! Admin actions that run beside the load: compaction, collection and changes of durability.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use fastrand::Rng;
use pagefill_testkit::wait_until;
use tokio::{task::JoinSet, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    attribution::{FailedRequest, RequestProperties, Route},
    report::SharedReport,
    workload::{RECOVERY_TIMEOUT, Recorder, Traffic},
};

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
const DURABILITY_LEVELS: &[&str] = &["bucket", "replicated"];
const ACTION_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_ACTION_INTERVAL_MS: u64 = 1000;
const MAX_SWITCH_INTERVAL_MS: u64 = 5000;

/// The durability level of the tenants under load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Durability {
    /// The default level, which is never set
    Bucket,
    Replicated,
    /// Set at random every few seconds
    Switched,
}

impl Durability {
    /// Returns how many servers may lose their disks together without a loss of data.
    pub fn get_max_lost_disk_count(self) -> usize {
        match self {
            Self::Bucket => usize::MAX,
            Self::Replicated | Self::Switched => 2,
        }
    }

    pub async fn set_initial_level(self, recorder: &Recorder) -> Result<()> {
        match self {
            Self::Replicated => set_level(recorder, "replicated").await,
            Self::Bucket | Self::Switched => Ok(()),
        }
    }

    /// After this the bucket alone must hold every acknowledged write.
    pub async fn return_to_bucket_level(self, recorder: &Recorder) -> Result<()> {
        match self {
            Self::Bucket => Ok(()),
            Self::Replicated | Self::Switched => set_level(recorder, "bucket").await,
        }
    }
}

async fn set_level(recorder: &Recorder, level: &str) -> Result<()> {
    let (admin, tenant) = (
        &recorder.endpoints.build_admin_clients(ACTION_TIMEOUT)?[0],
        &recorder.tenant,
    );
    wait_until(
        &format!("{tenant} has durability {level}"),
        RECOVERY_TIMEOUT,
        || async {
            admin.set_durability(tenant, level).await?;
            let status = admin.get_tenant(tenant).await?;
            ensure!(status.durability.as_deref() == Some(level), "{status:?}");
            Ok(Some(()))
        },
    )
    .await
}

/// Runs actions through random servers until `stop`. Only a fault may make one fail. An action can
/// cause a takeover, so none runs while the traffic is restricted to one kind.
pub fn spawn_maintenance(
    tasks: &mut JoinSet<()>,
    recorder: &Arc<Recorder>,
    durability: Durability,
    mut rng: Rng,
    report: &Arc<SharedReport>,
    stop: &CancellationToken,
) -> Result<()> {
    let switches = (durability == Durability::Switched).then_some(DURABILITY_LEVELS);
    for actions in MAINTENANCE_ACTIONS.into_iter().chain(switches) {
        let clients = recorder.endpoints.build_admin_clients(ACTION_TIMEOUT)?;
        let (recorder, mut rng, report) = (recorder.clone(), rng.fork(), report.clone());
        let is_switch = actions == DURABILITY_LEVELS;
        let max_interval_ms = if is_switch {
            MAX_SWITCH_INTERVAL_MS
        } else {
            MAX_ACTION_INTERVAL_MS
        };
        let run_actions = stop.clone().run_until_cancelled_owned(async move {
            loop {
                sleep(Duration::from_millis(rng.u64(..max_interval_ms))).await;
                let action = actions[rng.usize(..actions.len())];
                let server_index = rng.usize(..clients.len());
                let (admin, started_at) = (&clients[server_index], Instant::now());
                let result = match is_switch {
                    _ if recorder.get_traffic() != Traffic::Mixed => continue,
                    true => admin.set_durability(&recorder.tenant, action).await,
                    false => admin.run_action(&recorder.tenant, action).await,
                };
                match result.map_err(|error| format!("{action}: {error:#}")) {
                    Ok(()) => report.lock().add_count(format!("action/{action}"), 1),
                    Err(error) => report.lock().record_failed_requests([FailedRequest {
                        tenant: Some(recorder.tenant.clone()),
                        route: Route::Server(server_index),
                        properties: RequestProperties {
                            is_action: true,
                            may_commit: true,
                            ..Default::default()
                        },
                        period: started_at..Instant::now(),
                        error,
                    }]),
                }
                if let Ok(status) = admin.get_tenant(&recorder.tenant).await {
                    let level = status.durability.as_deref().unwrap_or("bucket");
                    let member_count = [&status.owner, &status.standby, &status.witness]
                        .into_iter()
                        .flatten()
                        .count();
                    let mut report = report.lock();
                    report.add_count("sampled-group/replicating", status.is_replicating.into());
                    report.add_count(format!("sampled-state/{}", status.state), 1);
                    report.add_count(format!("sampled-group/{level}/{member_count}-members"), 1);
                }
            }
        });
        tasks.spawn(async { run_actions.await.unwrap_or_default() });
    }
    Ok(())
}
