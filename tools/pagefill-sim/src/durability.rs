//! Durability levels, power failures, and the one case in which a tenant may stay unavailable.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use pagefill_cluster::Operation;
use pagefill_format::{Durability, NodeIdentity, TenantName};
use pagefill_storage::{Log, TenantBucket};
use pagefill_store::Priority;
use tokio::time::{sleep, timeout};

use crate::{
    attribution::attribute_to_lost_tail,
    checker::{Outcome, check_history},
    cluster::Cluster,
    faults::draw_fault_duration,
    random::choose,
    restart::Stop,
    trace::record_event,
    workload::Tenant,
};

/// Long enough for a log's mark to reach the bucket, and too short for its entries to be shipped.
const MARK_DELAY: Duration = Duration::from_secs(5);
const BACKUP_TIMEOUT: Duration = Duration::from_secs(60);

impl Cluster {
    pub async fn set_level(&self, tenant: TenantName, level: Durability) {
        self.force_maintenance(tenant, &[Operation::SetDurability(level)])
            .await;
    }

    pub async fn change_level(&self, tenant: TenantName) {
        self.set_level(
            tenant,
            choose(&[Durability::Bucket, Durability::Replicated]),
        )
        .await;
    }

    pub async fn fail_power(self: &Arc<Self>) {
        sleep(choose(&[Duration::ZERO, Duration::ZERO, MARK_DELAY])).await;
        let host_count = choose(&[1, 2, 2, 3, self.hosts.len(), self.hosts.len()]);
        let host_indexes = fastrand::choose_multiple(0..self.hosts.len(), host_count);
        record_event(
            &format!("power failure of {}", host_indexes.len()),
            format_args!("hosts {host_indexes:?}"),
        );
        let restart = |index| self.restart_server(index, Stop::PowerLoss, draw_fault_duration());
        join_all(host_indexes.into_iter().map(restart)).await;
    }

    /// Returns when the log of `member` was first wiped or damaged after that process started.
    fn find_log_loss_time(&self, member: &NodeIdentity) -> Option<Duration> {
        let (host_index, started_at) = self.bucket.find_process_start(member.incarnation)?;
        let loss_times = self.hosts[host_index].log_loss_times.lock();
        loss_times.iter().copied().find(|time| *time > started_at)
    }

    /// If two members of a replicated epoch have lost their logs, accepts the loss as an operator
    /// would. Returns the tenant, with a new history only if the third has lost its log too.
    ///
    /// Whatever the tenant answers before that is checked as usual, so it is never silently older.
    pub async fn accept_lost_tail(&self, tenant: Arc<Tenant>) -> Result<Arc<Tenant>> {
        let bucket = TenantBucket::new(&self.connect_reliable_store(), &tenant.name);
        let log = Log::open_current(bucket, Priority::Commit).await?;
        let ownership = log.lock_head().state.ownership.clone();
        let ownership = ownership.filter(|ownership| ownership.is_replicated);
        let members = ownership.iter().flat_map(|group| group.iter_members());
        let mut loss_times =
            Vec::from_iter(members.filter_map(|member| self.find_log_loss_time(member)));
        loss_times.sort();
        let Some(&second_loss_time) = loss_times.get(1) else {
            return Ok(tenant);
        };
        let server = choose(&self.list_servers());
        // Damage may have missed what matters, in which case the tenant recovers by itself.
        if !tenant.is_tail_missing(&server).await {
            return Ok(tenant);
        }
        record_event("tail lost", format_args!("{}", tenant.name));
        attribute_to_lost_tail(&tenant.name, second_loss_time);
        let name = tenant.name.clone();
        let result =
            server.run(|node| async move { node.takeovers.accept_data_loss(&name, None).await });
        let result = result.await.context("the server was killed")?;
        result.with_context(|| format!("accept-data-loss of {} failed", tenant.name))?;
        ensure!(
            !tenant.is_tail_missing(&server).await,
            "accept-data-loss of {} succeeded without effect",
            tenant.name
        );
        if loss_times.len() == 2 {
            return Ok(tenant);
        }
        let contents = timeout(BACKUP_TIMEOUT, self.read_backup(&tenant.name)).await;
        let contents = contents.context("no progress: no restore after accept-data-loss")??;
        let mut history = tenant.history.lock().clone();
        for operation in &mut history {
            if let Outcome::Succeeded(_) | Outcome::Restored(_) = operation.outcome {
                operation.outcome = Outcome::PENDING;
            }
        }
        check_history(&history, &tenant.initial_contents, &contents)
            .context("after accept-data-loss")?;
        Ok(Tenant::new(tenant.name.clone(), contents, tenant.is_large))
    }
}
