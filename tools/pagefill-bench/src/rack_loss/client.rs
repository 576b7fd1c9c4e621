//! The clients of a share of the tenants: their setup, traffic and final check.

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::join_all;
use futures::{StreamExt, stream};
use pagefill_testkit::{StoreClient, TenantStatus, wait_until};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use super::connection::ConnectionPool;
use super::options::UNLIMITED_MB_PER_S;
use super::store_trace::StoreControl;
use super::traffic::{ActiveTenant, Traffic, compute_traffic_shares};
use super::{LoadOptions, START_TIMEOUT, ServerPlan, Tenant};
use crate::application::Template;
use crate::catalog::{Catalog, draw_tenant_size, select_nearest};
use crate::environment::Options;
use crate::operations::{Durability, Servers};
use crate::progress::Progress;
use crate::report::Report;
use crate::tokens::Tokens;
use crate::traffic::{Outcome, Sample};

/// A tenant that will not be lost needs only enough history to keep its server busy.
const SHORT_HISTORY_DIVISOR: u64 = 10;
/// A tenant with more than this multiple of the mean traffic has a longer history, in proportion.
const BUSY_TENANT_FACTOR: f64 = 4.0;
const UNTIMED_REQUESTS_PER_SERVER: usize = 20;
/// Of one client to one server. With fewer, the busiest tenants' histories take minutes.
const MIN_UNTIMED_CONCURRENCY: usize = 6;
const UNTIMED_ATTEMPT_COUNT: usize = 5;
const STATUS_CONCURRENCY: usize = 16;
const MIN_STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Each poll asks for every tenant's status, which must not take the CPU from the standbys' loads.
const STANDBY_POLL_TIME_PER_TENANT: Duration = Duration::from_micros(200);

/// This client's part in a cluster.
pub struct ClientRole {
    /// The role of index 0 also sets the egress and reads the cluster's statistics.
    pub index: usize,
    /// The number of clients that have tenants.
    pub client_count: usize,
    /// This client's tenants, by their rank in the traffic.
    pub ranks: Vec<usize>,
    pub plans: Vec<ServerPlan>,
    pub shard_urls: Vec<String>,
    /// Replaces the egress that follows from the number of lost tenants.
    pub total_mb_per_s: Option<u64>,
    /// Determines the tenants' templates and histories.
    pub seed: u64,
}

pub struct LoadClient {
    pub role: ClientRole,
    pub tenants: Vec<Arc<ActiveTenant>>,
    pub(super) options: LoadOptions,
    pub store: StoreClient,
    pub(super) store_control: StoreControl,
    /// The latest status of each of this client's tenants.
    pub(super) statuses: Mutex<HashMap<String, TenantStatus>>,
    /// Each server's rack, by node id.
    racks: HashMap<String, usize>,
    /// For untimed requests, in the order of the role's plans.
    servers: Servers,
}

fn format_tenant_name(rank: usize) -> String {
    format!("tenant-{rank}")
}

/// Creates the tokens of the tenants with `ranks`, and the administrator's.
pub async fn create_tokens(
    options: &Options,
    key_path: &Path,
    ranks: impl Iterator<Item = usize>,
) -> Result<Tokens> {
    Tokens::create(options, key_path, ranks.map(format_tenant_name)).await
}

/// Repeats an untimed request that failed with an error, and returns its last outcome.
async fn retry_request<F: Future<Output = Outcome>>(send: impl Fn() -> F) -> Sample {
    let start = Instant::now();
    for _ in 1..UNTIMED_ATTEMPT_COUNT {
        match send().await {
            Outcome::Error(message) => tracing::debug!("repeating after {message}"),
            outcome => return Sample::finish(start, outcome),
        }
        sleep(Duration::from_millis(200)).await;
    }
    Sample::finish(start, send().await)
}

impl LoadClient {
    /// Waits for the servers, creates this client's tenants, and opens them with their fill paused.
    pub async fn start_client(
        options: &Options,
        load: &LoadOptions,
        role: ClientRole,
        catalog: &Catalog,
        templates: &[Template],
        tokens: &Tokens,
    ) -> Result<Self> {
        let urls: Vec<_> = role.plans.iter().map(ServerPlan::format_url).collect();
        let timeout = options
            .request_timeout
            .context("--request-timeout has no default")?;
        let shares = compute_traffic_shares(load.tenants, urls.len());
        let describe_tenant = |rank: usize| {
            let mut random = fastrand::Rng::with_seed(role.seed << 32 | rank as u64);
            let size = draw_tenant_size(load.median_size.as_u64(), &mut random);
            let template = select_nearest(
                templates,
                size,
                |template| template.spec.size_bytes,
                &mut random,
            );
            let level = [Durability::Bucket, Durability::Replicated][rank % 2];
            let name = format_tenant_name(rank);
            Ok(Arc::new(ActiveTenant {
                connections: ConnectionPool::new(&urls, &name, &tokens.tenants[&name], timeout)?,
                tenant: Tenant::new(name, template, options.durability.unwrap_or(level)),
                timeout,
                traffic_share: shares[rank],
                is_traced: rank >= load.tenants / 4,
                first_request_gate: Arc::default(),
                history_seed: random.u64(..),
                state: Mutex::default(),
            }))
        };
        let client = Self {
            tenants: (role.ranks.iter().copied().map(describe_tenant)).collect::<Result<_>>()?,
            racks: (role
                .plans
                .iter()
                .map(|plan| (plan.node_id.clone(), plan.rack)))
            .collect(),
            options: load.clone(),
            store: StoreClient::new(&role.shard_urls[role.index % role.shard_urls.len()]),
            store_control: StoreControl::new(role.shard_urls.clone()),
            statuses: Mutex::default(),
            servers: Servers::new(urls, options, tokens)?
                .with_max_concurrency(role.get_concurrency()),
            role,
        };
        if !client.tenants.is_empty() {
            client.open_tenants(catalog).await?;
        }
        Ok(client)
    }

    async fn open_tenants(&self, catalog: &Catalog) -> Result<()> {
        let tenants = || self.tenants.iter().map(|active| &active.tenant);
        let sources =
            tenants().map(|tenant| (tenant.name.as_str(), tenant.template.spec.to_string()));
        catalog.create_tenants(sources).await?;
        tracing::info!("created {} tenants", self.tenants.len());
        self.wait_for_members().await?;
        let progress = Progress::new("opening tenants", self.tenants.len());
        let open = async |tenant: &Tenant| {
            let opening = (self.servers).open_tenant(&tenant.name, true, tenant.durability);
            opening.await.inspect(|()| progress.count_step())
        };
        self.servers.run_for_each(tenants(), open).await?;
        if let Some(percent) = self.options.standby_cache_percent {
            let updates = self.servers.run_for_each(tenants(), |tenant| {
                let body = serde_json::json!({"standby_cache_percent": percent});
                (self.servers.select_admin()).update_tenant(&tenant.name, body)
            });
            updates.await?;
        }
        tracing::info!("opened the tenants");
        Ok(())
    }

    /// Waits until each of a sample of the servers reaches every server. One that finds itself slow is
    /// listed as draining.
    pub async fn wait_for_members(&self) -> Result<()> {
        let server_count = self.role.plans.len();
        let indexes =
            (0..server_count).step_by((server_count * self.role.client_count).div_ceil(16));
        let indexes = indexes.map(|index| (index + self.role.index) % server_count);
        let waits = self.servers.run_for_each(indexes, async |index| {
            let server = self.servers.filter_by_index(|other| other == index);
            wait_until("every server has joined", START_TIMEOUT, || async {
                let nodes = server.select_admin().list_nodes().await?;
                let reachable_count = nodes
                    .as_array()
                    .into_iter()
                    .flatten()
                    .filter(|node| node["state"] != "unreachable")
                    .count();
                sleep(Duration::from_millis(200.max(3 * server_count as u64))).await;
                Ok((reachable_count == server_count).then_some(()))
            })
            .await
        });
        waits.await.map(drop)
    }

    /// Returns the servers outside `racks`, for requests that observe or prepare the cluster.
    pub fn exclude_racks(&self, racks: &[usize]) -> Servers {
        (self.servers).filter_by_index(|index| !racks.contains(&self.role.plans[index].rack))
    }

    pub fn is_in_racks(&self, node_id: Option<&String>, racks: &[usize]) -> bool {
        (node_id.and_then(|id| self.racks.get(id))).is_some_and(|rack| racks.contains(rack))
    }

    pub(super) async fn refresh_statuses(&self, down_racks: &[usize]) -> Result<()> {
        let servers = self.exclude_racks(down_racks);
        if self.tenants.len() == self.options.tenants {
            *self.statuses.lock() = servers.list_statuses().await?;
            return Ok(());
        }
        // A listing for each client would make the fleet report every tenant that many times.
        let refreshes = servers.with_max_concurrency(STATUS_CONCURRENCY);
        let refreshes = refreshes.run_for_each(&self.tenants, async |active| {
            let name = &active.tenant.name;
            let status = refreshes.select_admin().get_tenant(name).await?;
            self.statuses.lock().insert(name.clone(), status);
            Ok(())
        });
        refreshes.await.map(drop)
    }

    pub async fn lift_egress_limit(&self) -> Result<()> {
        self.store_control
            .set_egress(UNLIMITED_MB_PER_S as f64)
            .await
    }

    /// Has each tenant's owner load its history, which is the full one if the owner is in one of
    /// `failing_racks`. The owner passes the pages that it finds hot to the standby.
    pub async fn load_histories(&self, failing_racks: &[usize]) -> Result<Report> {
        self.refresh_statuses(&[]).await?;
        let mut requests = Vec::new();
        for active in &self.tenants {
            let owner = self.find_owner(active);
            let scale = active.traffic_share * self.options.tenants as f64 / BUSY_TENANT_FACTOR;
            let mut length = (self.options.history as f64 * scale.max(1.0)) as u64;
            if !self.is_in_racks(owner.as_ref(), failing_racks) {
                length = length.div_ceil(SHORT_HISTORY_DIVISOR);
            }
            let mut state = active.state.lock();
            if state.history_owner != owner {
                (state.history_length, state.history_owner) = (0, owner);
            }
            requests.extend((state.history_length..length).map(|index| (active.clone(), index)));
        }
        requests.sort_by_key(|request| request.1);
        let deadline = Instant::now() + self.options.history_timeout;
        let samples = self.send_untimed(
            "loading histories",
            requests,
            move |active, index| async move {
                if index > 0 && Instant::now() > deadline {
                    return None;
                }
                active.state.lock().history_length += 1;
                Some(retry_request(|| active.send_request(active.get_history_entry(index))).await)
            },
        );
        let (mut report, samples) = (Report::default(), samples.await);
        let omitted_count = samples.iter().filter(|sample| sample.is_none()).count();
        tracing::info!(
            "sent {} requests of the histories, and omitted {omitted_count}",
            samples.len() - omitted_count
        );
        report.add_count(
            "history requests omitted after --history-timeout",
            omitted_count,
        );
        for sample in samples
            .into_iter()
            .flatten()
            .filter(|sample| sample.outcome != Outcome::Correct)
        {
            report.add_samples("history requests that failed", [sample]);
        }
        Ok(report)
    }

    fn find_owner(&self, active: &ActiveTenant) -> Option<String> {
        self.statuses.lock().get(&active.tenant.name)?.owner.clone()
    }

    /// Runs `send` for each of `requests`, in a closed loop for each owner. In a common one, all
    /// requests would collect at the slowest owner and time out there.
    async fn send_untimed<A, T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        description: &'static str,
        requests: Vec<(Arc<ActiveTenant>, A)>,
        send: impl Fn(Arc<ActiveTenant>, A) -> F,
    ) -> Vec<T> {
        let progress = Progress::new(description, requests.len());
        let mut queues = HashMap::<_, Vec<_>>::new();
        for request in requests {
            queues
                .entry(self.find_owner(&request.0))
                .or_default()
                .push(request);
        }
        let permits = Semaphore::new(self.role.get_concurrency());
        let send_request = async |(active, argument)| {
            let _permit = permits.acquire().await;
            let result = tokio::spawn(send(active, argument)).await;
            progress.count_step();
            result.expect("the task does not panic")
        };
        let concurrency =
            (UNTIMED_REQUESTS_PER_SERVER / self.role.client_count).max(MIN_UNTIMED_CONCURRENCY);
        let loops = (queues.into_values()).map(|queue| {
            stream::iter(queue)
                .map(&send_request)
                .buffer_unordered(concurrency)
                .collect::<Vec<_>>()
        });
        join_all(loops).await.into_iter().flatten().collect()
    }

    /// Waits until each tenant in `failing_racks` has a loaded standby. A tenant that has none
    /// after `timeout` is measured all the same.
    pub async fn wait_for_standbys(
        &self,
        failing_racks: &[usize],
        timeout: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            self.refresh_statuses(&[]).await?;
            let is_waiting = |status: &&TenantStatus| {
                status.standby.is_none() && self.is_in_racks(status.owner.as_ref(), failing_racks)
            };
            let count = self.statuses.lock().values().filter(is_waiting).count();
            tracing::debug!("{count} tenants lack a standby");
            if count == 0 || Instant::now() >= deadline {
                tracing::info!("{count} tenants of racks {failing_racks:?} lack a standby");
                return Ok(());
            }
            let interval = STANDBY_POLL_TIME_PER_TENANT * self.options.tenants as u32;
            sleep(interval.max(MIN_STANDBY_POLL_INTERVAL)).await;
        }
    }

    /// Sends this client's part of `total_rate` requests per second. A rack is down during each of `losses`.
    pub async fn send_traffic(
        &self,
        interval: Range<Instant>,
        total_rate: f64,
        losses: Vec<Range<Instant>>,
    ) -> Report {
        let traffic = Traffic {
            tenants: self.tenants.clone(),
            interval,
            total_rate,
            miss_rate: self.options.miss_rate / self.role.client_count as f64,
            losses,
        };
        // A separate task, so that collecting its samples cannot delay a measurement.
        tokio::spawn(traffic.send_traffic())
            .await
            .expect("the task does not panic")
    }

    /// Reads every audit log and every written row, so that a lost or repeated write is a wrong
    /// answer. A read that has not started within `timeout` counts as an error.
    pub async fn verify_writes(&self, timeout: Duration) -> Report {
        let (mut report, deadline) = (Report::default(), Instant::now() + timeout);
        let omit_read = || {
            Sample::finish(
                Instant::now(),
                Outcome::Error("the read-back timed out".to_owned()),
            )
        };
        let tenants = self.tenants.iter().map(|active| (active.clone(), ()));
        let checks = self.send_untimed(
            "reading audit logs",
            tenants.collect(),
            |active, ()| async move {
                if Instant::now() > deadline {
                    return omit_read();
                }
                let (tenant, connections) = (&active.tenant, &active.connections);
                retry_request(|| async {
                    tenant
                        .check_audit_log(&mut connections.take_connection())
                        .await
                })
                .await
            },
        );
        report.add_samples("read-back of audit logs", checks.await);
        let rows = self.tenants.iter().flat_map(|active| {
            let ordinals = active.tenant.list_written_ordinals().into_iter();
            ordinals.map(|ordinal| (active.clone(), ordinal))
        });
        let reads = self.send_untimed(
            "reading rows back",
            rows.collect(),
            |active, ordinal| async move {
                if Instant::now() > deadline {
                    return omit_read();
                }
                retry_request(|| active.read_row(ordinal)).await
            },
        );
        report.add_samples("read-back of written rows", reads.await);
        let write_counts = self
            .tenants
            .iter()
            .map(|active| active.tenant.count_acknowledged_writes());
        report.add_count("acknowledged writes", write_counts.sum());
        report
    }
}

impl ClientRole {
    /// Returns the limit on this client's untimed requests in flight. In a closed loop, the store
    /// requests of a large fleet would otherwise collect at the slowest shard.
    fn get_concurrency(&self) -> usize {
        let total = (UNTIMED_REQUESTS_PER_SERVER * self.plans.len())
            .min(384.max(256 * self.shard_urls.len()));
        total.div_ceil(self.client_count)
    }
}
