//! Untimed steps that scenarios apply to many tenants.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_testkit::{
    AdminClient, HranaClient, TenantStatus, build_authorized_client, build_http_client, wait_until,
};
use tokio::time::{Instant, sleep};

use crate::environment::Options;
use crate::report::format_value;
use crate::tenant::{RequestKind, Tenant};
use crate::tokens::Tokens;
use crate::traffic::{PlannedRequest, Sample};

const STORE_CONCURRENCY: usize = 1024;
/// Requests in flight for each server.
const SERVER_CONCURRENCY: usize = 32;
/// From this many servers on, statuses come from one listing and not from a request for each tenant.
const MIN_LISTING_SERVER_COUNT: usize = 50;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const SETUP_TIMEOUT: Duration = Duration::from_secs(60);
const FILL_TIMEOUT: Duration = Duration::from_secs(3600);
const STANDBY_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Applies `operation` to each item concurrently. Results are in the order of `items`.
pub async fn run_concurrently<I: IntoIterator, T, F: Future<Output = Result<T>>>(
    items: I,
    operation: impl FnMut(I::Item) -> F,
) -> Result<Vec<T>> {
    run_with_limit(STORE_CONCURRENCY, items, operation).await
}

pub async fn run_with_limit<I: IntoIterator, T, F: Future<Output = Result<T>>>(
    limit: usize,
    items: I,
    operation: impl FnMut(I::Item) -> F,
) -> Result<Vec<T>> {
    // Unordered, so that one slow operation does not hold back the start of the others.
    let operations = items.into_iter().map(operation).enumerate();
    let mut results: Vec<_> = stream::iter(operations)
        .map(async |(index, operation)| anyhow::Ok((index, operation.await?)))
        .buffer_unordered(limit)
        .try_collect()
        .await?;
    results.sort_unstable_by_key(|entry| entry.0);
    Ok(results.into_iter().map(|entry| entry.1).collect())
}

/// Repeats an untimed, idempotent step, so that one refusal does not end a long preparation.
async fn retry_step<T, F: Future<Output = Result<T>>>(mut step: impl FnMut() -> F) -> Result<T> {
    for delay_ms in [100, 500, 2000] {
        match step().await {
            Ok(value) => return Ok(value),
            Err(error) => tracing::warn!("retrying after {delay_ms} ms: {error:#}"),
        }
        sleep(Duration::from_millis(delay_ms)).await;
    }
    step().await
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Deserialize, serde::Serialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Durability {
    Bucket,
    Replicated,
}

#[derive(serde::Deserialize)]
struct ListedTenant {
    name: String,
    #[serde(flatten)]
    status: TenantStatus,
}

/// Clients of a set of servers. Each request goes to a random one.
#[derive(Clone)]
pub struct Servers {
    /// Clients for timed requests.
    pub clients: Arc<[HranaClient]>,
    setup_clients: Vec<(HranaClient, AdminClient)>,
    max_concurrency: usize,
    durability: Durability,
}

impl Servers {
    pub fn new(
        urls: impl IntoIterator<Item = String>,
        options: &Options,
        tokens: &Tokens,
    ) -> Result<Self> {
        let (http, setup_http) = (
            build_http_client(options.request_timeout.unwrap_or(REQUEST_TIMEOUT)),
            build_http_client(SETUP_TIMEOUT),
        );
        let admin_http = build_authorized_client(SETUP_TIMEOUT, tokens.admin.as_deref())?;
        let create_clients = |url: &String| {
            let [timed, setup] = [&http, &setup_http].map(|http| {
                HranaClient::with_http_client(http.clone(), url).with_tokens(tokens.tenants.clone())
            });
            (
                timed,
                (
                    setup,
                    AdminClient::with_http_client(admin_http.clone(), url),
                ),
            )
        };
        let urls: Vec<_> = urls.into_iter().collect();
        let (clients, setup_clients): (Vec<_>, _) = urls.iter().map(create_clients).unzip();
        Ok(Self {
            clients: clients.into(),
            setup_clients,
            max_concurrency: STORE_CONCURRENCY,
            durability: options.durability.unwrap_or(Durability::Bucket),
        })
    }

    /// Returns the servers whose index satisfies `predicate`, with the same connection pools.
    pub fn filter_by_index(&self, predicate: impl Fn(usize) -> bool) -> Self {
        let indexes = || (0..self.clients.len()).filter(|&index| predicate(index));
        Self {
            clients: indexes().map(|i| self.clients[i].clone()).collect(),
            setup_clients: indexes().map(|i| self.setup_clients[i].clone()).collect(),
            ..*self
        }
    }

    /// Limits the untimed requests in flight to `max_concurrency`.
    pub fn with_max_concurrency(self, max_concurrency: usize) -> Self {
        Self {
            max_concurrency,
            ..self
        }
    }

    fn select_setup_clients(&self) -> &(HranaClient, AdminClient) {
        &self.setup_clients[fastrand::usize(..self.setup_clients.len())]
    }

    pub fn select_admin(&self) -> &AdminClient {
        &self.select_setup_clients().1
    }

    pub async fn run_for_each<I: IntoIterator<Item: Copy>, T, F: Future<Output = Result<T>>>(
        &self,
        items: I,
        operation: impl Fn(I::Item) -> F,
    ) -> Result<Vec<T>> {
        let limit = (SERVER_CONCURRENCY * self.clients.len()).min(self.max_concurrency);
        let operation = &operation;
        run_with_limit(limit, items, |item| retry_step(move || operation(item))).await
    }

    /// Opens a tenant with a schema read, pauses its fill if `pause_fill` is set, and sets its level.
    pub async fn open_tenant(
        &self,
        name: &str,
        pause_fill: bool,
        durability: Durability,
    ) -> Result<()> {
        let (client, admin) = self.select_setup_clients();
        let result = client
            .execute(name, "SELECT count(*) FROM sqlite_schema")
            .await;
        result.with_context(|| format!("cannot open {name}"))?;
        if pause_fill {
            admin.run_action(name, "fill/pause").await?;
        }
        if durability != Durability::Bucket {
            admin
                .set_durability(name, &format_value(&durability))
                .await?;
        }
        Ok(())
    }

    pub async fn open_tenants(&self, tenants: &[Arc<Tenant>], pause_fill: bool) -> Result<()> {
        let opens = self.run_for_each(tenants, |tenant| {
            self.open_tenant(&tenant.name, pause_fill, self.durability)
        });
        opens.await.map(drop)
    }

    pub async fn run_action(&self, tenants: &[Arc<Tenant>], action: &str) -> Result<()> {
        let actions =
            self.run_for_each(tenants, |t| self.select_admin().run_action(&t.name, action));
        actions.await.map(drop)
    }

    /// Returns the status of every tenant that has an owner, by name.
    pub async fn list_statuses(&self) -> Result<HashMap<String, TenantStatus>> {
        let statuses = retry_step(|| self.select_admin().list_tenants()).await?;
        let parse = || serde_json::from_value::<Vec<ListedTenant>>(statuses);
        let entries = tokio::task::spawn_blocking(parse).await??.into_iter();
        let owned = entries.filter(|entry| entry.status.owner.is_some());
        Ok(owned.map(|entry| (entry.name, entry.status)).collect())
    }

    pub async fn get_statuses(&self, tenants: &[Arc<Tenant>]) -> Result<Vec<TenantStatus>> {
        let listed = match self.clients.len() >= MIN_LISTING_SERVER_COUNT {
            true => self.list_statuses().await?,
            false => HashMap::new(),
        };
        self.run_for_each(tenants, async |tenant| match listed.get(&tenant.name) {
            Some(status) => Ok(status.clone()),
            None => self.select_admin().get_tenant(&tenant.name).await,
        })
        .await
    }

    pub async fn wait_until_complete(&self, tenant: &Tenant) -> Result<TenantStatus> {
        let description = format!("{} is complete", tenant.name);
        wait_until(&description, FILL_TIMEOUT, || async {
            let status = self.select_admin().get_tenant(&tenant.name).await?;
            Ok((status.state == "complete").then_some(status))
        })
        .await
    }

    /// Waits until every tenant has a standby and the standbys' total size has stopped growing.
    /// After `timeout` it returns all the same, because a commit under test may have no standbys.
    pub async fn wait_for_standbys(
        &self,
        tenants: &[Arc<Tenant>],
        timeout: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let mut previous_bytes = 0;
        while Instant::now() < deadline {
            let statuses = self.get_statuses(tenants).await?;
            let bytes: u64 = statuses
                .iter()
                .filter_map(|status| status.standby_bytes)
                .sum();
            let is_ready = |s: &TenantStatus| s.standby.is_some() && s.standby_bytes != Some(0);
            if statuses.iter().all(is_ready) && bytes <= previous_bytes + previous_bytes / 200 {
                return Ok(());
            }
            previous_bytes = bytes;
            sleep(STANDBY_POLL_INTERVAL).await;
        }
        tracing::warn!("standbys were not ready after {timeout:?}");
        Ok(())
    }

    /// Reads back every row that was written, so that a lost write shows as a wrong answer.
    pub async fn verify_writes(&self, tenants: &[Arc<Tenant>]) -> Result<Vec<Sample>> {
        let rows = tenants.iter().flat_map(|tenant| {
            let ordinals = tenant.list_written_ordinals().into_iter();
            ordinals.map(move |ordinal| (tenant, ordinal))
        });
        self.run_for_each(rows, async |(tenant, ordinal)| {
            let request = PlannedRequest {
                send_time: Instant::now(),
                tenant: tenant.clone(),
                kind: RequestKind::RowidRead,
                ordinal,
            };
            Ok(request.send(&self.clients).await)
        })
        .await
    }
}
