//! Schedules the deletion of unreachable objects: by each owner, and by a sweep for deleted tenants.

use std::{collections::BTreeMap, fmt::Display, future::ready, sync::Arc, time::Duration};

use derive_new::new;
use futures::{StreamExt, stream};
use pagefill_format::{LayerId, TenantName};
use pagefill_runtime::{RetryPolicy, add_jitter};
use pagefill_storage::{
    StorageError, TenantBucket, collect_closed_tenant, finish_deletion, list_deleted_tenants,
    list_registered_tenants, repair_listings, sweep_deleted_tenant,
};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    error::RequestError,
    maintenance::compaction::has_unsnapshotted_writes,
    membership::{registry::Registry, settings::Settings},
    placement::rank_members,
    process::Process,
    replication::{owner::Owner, replica::Replica},
    routing::{Router, routes::RouteTable},
};

const MIN_COLLECTION_INTERVAL: Duration = Duration::from_secs(10);
const MAX_COLLECTION_INTERVAL: Duration = Duration::from_secs(3600);
const MAX_SWEEP_INTERVAL: Duration = Duration::from_secs(600);
/// The longest pause in the sweeps of a name that only waits for forks. It skips none at `MAX_SWEEP_INTERVAL`.
const MAX_SWEEP_BACKOFF: Duration = Duration::from_secs(300);
/// A live owner compacts an idle tail well within this time.
const ABANDONED_TAIL_AGE: Duration = Duration::from_secs(300);
const TOMBSTONE_RETRY_POLICY: RetryPolicy = RetryPolicy::Constant(Duration::from_secs(1));
const SWEEP_CONCURRENCY: usize = 16;

fn report_failure(tenant: &TenantName, error: &impl Display) {
    tracing::warn!(%tenant, %error, "garbage collection failed");
    metrics::counter!("pagefill_collection_failures_total").increment(1);
}

impl Owner {
    pub async fn collect_garbage(&self) -> Result<usize, StorageError> {
        self.compactor.find_garbage().await?.delete().await
    }
}

/// What the earlier collections of a closed tenant have found. It saves listings of the bucket.
#[derive(Default)]
struct ClosedTenantState {
    clean_revision: Option<u64>,
    /// The snapshot, and the time at which it is `snapshot_interval` old.
    snapshot_due_at: Option<(LayerId, Instant)>,
}

#[derive(new)]
pub(crate) struct Collector {
    process: Arc<Process>,
    registry: Arc<Registry>,
    settings: Arc<Settings>,
    routes: Arc<RouteTable>,
    router: Arc<Router>,
}

impl Collector {
    /// Waits for about a quarter of the retention, or about `max_interval` if that is less.
    async fn wait_for_collection(&self, max_interval: Duration) {
        let mut settings = self.settings.subscribe();
        loop {
            let retention_ms = settings.borrow().retention_ms;
            let interval = retention_ms
                .map_or(max_interval, |ms| Duration::from_millis(ms / 4))
                .clamp(MIN_COLLECTION_INTERVAL, max_interval);
            let change = settings.wait_for(|settings| settings.retention_ms != retention_ms);
            if timeout(add_jitter(interval), change).await.is_err() {
                return;
            }
        }
    }

    /// Deletes what a deleted tenant no longer retains, and logs a failure. Returns whether the
    /// name only waits for forks.
    async fn sweep_tenant(&self, tenant: &TenantName) -> bool {
        match sweep_deleted_tenant(&TenantBucket::new(&self.process.store, tenant)).await {
            Ok(is_waiting) => return is_waiting,
            // The name was created again, or another sweep has taken over.
            Err(StorageError::Superseded(_)) => {}
            Err(error) => report_failure(tenant, &error),
        }
        false
    }

    /// Writes the tombstone of a deleted tenant once the store takes it, and sweeps the tenant.
    pub async fn complete_deletion(self: Arc<Self>, tenant: TenantName) {
        let bucket = TenantBucket::new(&self.process.store, &tenant);
        let retry = TOMBSTONE_RETRY_POLICY.retry(|| finish_deletion(&bucket));
        // After that, the periodic sweep writes it.
        _ = timeout(MAX_SWEEP_INTERVAL, retry).await;
        self.sweep_tenant(&tenant).await;
    }

    /// Returns those of `tenants` for which this server ranks first.
    fn select_own_tenants(
        &self,
        tenants: Result<Vec<TenantName>, StorageError>,
    ) -> Vec<TenantName> {
        let mut tenants = tenants
            .inspect_err(|error| tracing::warn!(%error, "cannot list the tenants to sweep"))
            .unwrap_or_default();
        let members = self.registry.get_members();
        tenants.retain(|tenant| rank_members(&members, tenant)[0] == &self.process.identity);
        tenants
    }

    /// Collects for the tenants that no server has opened, such as the source of many forks.
    pub async fn run_closed_tenant_collection(self: Arc<Self>) {
        let mut states = BTreeMap::<TenantName, ClosedTenantState>::new();
        loop {
            // Every server lists every tenant, so a short retention does not shorten this interval.
            sleep(add_jitter(MAX_COLLECTION_INTERVAL)).await;
            let tenants =
                self.select_own_tenants(list_registered_tenants(&self.process.store).await);
            let collections = tenants.into_iter().map(|tenant| {
                let (collector, mut state) = (&self, states.remove(&tenant).unwrap_or_default());
                async move {
                    let route = collector.routes.get_route(&tenant);
                    let owner = route.as_ref().and_then(|route| route.get_owner());
                    if owner.is_none_or(|owner| !collector.registry.get_members().contains(owner))
                        && let Err(error) =
                            collector.collect_without_owner(&tenant, &mut state).await
                    {
                        report_failure(&tenant, &error);
                    }
                    (tenant, state)
                }
            });
            let results = stream::iter(collections).buffer_unordered(SWEEP_CONCURRENCY);
            states = results.collect().await;
        }
    }

    /// Also requests an owner for what only an owner can do: a snapshot that is due, and the work
    /// that the last one has left when it died.
    async fn collect_without_owner(
        &self,
        tenant: &TenantName,
        state: &mut ClosedTenantState,
    ) -> Result<(), RequestError> {
        let bucket = TenantBucket::new(&self.process.store, tenant);
        let report = collect_closed_tenant(&bucket, state.clean_revision).await?;
        state.clean_revision = report.clean_revision;
        let manifest = &report.manifest;
        let snapshot_id = has_unsnapshotted_writes(manifest).then(|| manifest.layers[0].id);
        (state.snapshot_due_at).take_if(|(id, _)| Some(*id) != snapshot_id);
        if let (Some(id), None) = (snapshot_id, state.snapshot_due_at)
            && let Some(age) = bucket.read_snapshot_age(manifest).await?
        {
            let delay = self.process.options.snapshot_interval.saturating_sub(age);
            state.snapshot_due_at = Instant::now().checked_add(delay).map(|time| (id, time));
        }
        let has_retention = self.settings.get_current().retention_ms.is_some();
        if report.has_unpublished_layers
            || (state.snapshot_due_at).is_some_and(|(_, due_at)| due_at <= Instant::now())
            || (has_retention && bucket.has_abandoned_commits(ABANDONED_TAIL_AGE).await?)
        {
            self.router.request_owner(tenant, None, false).await?;
        }
        Ok(())
    }

    /// Collects for a tenant that `owner` has just released, if a state has expired. A tenant that
    /// is used in bursts may be open at every hourly collection, and never long enough for its owner's.
    pub fn spawn_due_collection(&self, owner: &Owner, replica: &Replica) {
        if (owner.compactor).has_expired_states(&self.settings.get_current()) {
            let bucket = replica.log.bucket.clone();
            self.process.spawn(async move {
                if let Err(error) = collect_closed_tenant(&bucket, None).await {
                    report_failure(&bucket.tenant, &error);
                }
            });
        }
    }

    /// Finishes deletions whose server died, whose retention has ended or whose layers a fork was using.
    pub async fn run_sweeps(self: Arc<Self>) {
        // A fork can keep its source for ever, so those sweeps pause for as long as they have waited.
        // The values are the start of the wait and the time of the next sweep.
        let mut waits = BTreeMap::<TenantName, (Instant, Instant)>::new();
        loop {
            self.wait_for_collection(MAX_SWEEP_INTERVAL).await;
            let members = self.registry.get_members();
            // A first key segment is a valid name, so servers share them as they share tenants.
            let is_own = |segment: &str| {
                (segment.parse())
                    .is_ok_and(|name| rank_members(&members, &name)[0] == &self.process.identity)
            };
            if let Err(error) = repair_listings(&self.process.store, is_own).await {
                tracing::warn!(%error, "cannot repair the listings of tenants");
            }
            let tenants = self.select_own_tenants(list_deleted_tenants(&self.process.store).await);
            let sweeps = tenants.into_iter().map(|tenant| {
                let (collector, wait, now) = (&self, waits.get(&tenant).copied(), Instant::now());
                async move {
                    if let Some(wait) = wait.filter(|(_, due_at)| now < *due_at) {
                        return Some((tenant, wait));
                    }
                    let started_at = wait.map_or(now, |(started_at, _)| started_at);
                    let due_at = now + (now - started_at).min(MAX_SWEEP_BACKOFF);
                    let is_waiting = collector.sweep_tenant(&tenant).await;
                    is_waiting.then_some((tenant, (started_at, due_at)))
                }
            });
            let results = stream::iter(sweeps).buffer_unordered(SWEEP_CONCURRENCY);
            waits = results.filter_map(ready).collect().await;
        }
    }

    pub async fn run_collection(&self, owner: &Owner, replica: &Replica) {
        let mut collected_revision = 0;
        loop {
            self.wait_for_collection(MAX_COLLECTION_INTERVAL).await;
            let manifest = replica.log.lock_head().manifest.clone();
            if manifest.revision <= collected_revision
                && manifest.pins.is_empty()
                && !(owner.compactor).has_expired_states(&self.settings.get_current())
            {
                continue;
            }
            let collect = async {
                let garbage = owner.compactor.find_garbage().await?;
                let is_clean = !garbage.has_retained_archives;
                garbage.delete().await.map(|_| is_clean)
            };
            let result =
                (collect.await).inspect_err(|error| report_failure(&replica.tenant, error));
            // The collection's own change of the manifest is one revision.
            collected_revision = if matches!(result, Ok(true)) {
                manifest.revision + 1
            } else {
                0
            };
        }
    }
}
