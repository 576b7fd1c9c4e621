//! Untimed steps that scenarios apply to many tenants.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use pagefill_testkit::{
    AdminClient, HranaClient, TenantStatus, build_authorized_client, build_http_client, wait_until,
};
use tokio::time::{Instant, sleep};

use crate::tenant::{RequestKind, Tenant};
use crate::tokens::Tokens;
use crate::traffic::{Outcome, PlannedRequest, Sample};

const STORE_CONCURRENCY: usize = 1024;
/// Requests in flight for each server.
const SERVER_CONCURRENCY: usize = 32;
/// From this many servers on, statuses come from one listing and not from a request for each tenant.
const MIN_LISTING_SERVER_COUNT: usize = 50;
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
    stream::iter(items)
        .map(operation)
        .buffered(limit)
        .try_collect()
        .await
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
}

impl Servers {
    pub fn new(
        urls: impl IntoIterator<Item = String>,
        timeout: Duration,
        tokens: &Tokens,
    ) -> Result<Self> {
        let (http, setup_http) = (build_http_client(timeout), build_http_client(SETUP_TIMEOUT));
        let admin_http = build_authorized_client(SETUP_TIMEOUT, tokens.admin.as_deref())?;
        let create_clients = |url: String| {
            let [timed, setup] = [&http, &setup_http].map(|http| {
                HranaClient::with_http_client(http.clone(), &url)
                    .with_tokens(tokens.tenants.clone())
            });
            (
                timed,
                (
                    setup,
                    AdminClient::with_http_client(admin_http.clone(), &url),
                ),
            )
        };
        let (clients, setup_clients): (Vec<_>, _) = urls.into_iter().map(create_clients).unzip();
        Ok(Self {
            clients: clients.into(),
            setup_clients,
            max_concurrency: STORE_CONCURRENCY,
        })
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

    async fn run_for_each<I: IntoIterator<Item: Copy>, T, F: Future<Output = Result<T>>>(
        &self,
        items: I,
        operation: impl Fn(I::Item) -> F,
    ) -> Result<Vec<T>> {
        let limit = (SERVER_CONCURRENCY * self.clients.len()).min(self.max_concurrency);
        let operation = &operation;
        run_with_limit(limit, items, |item| retry_step(move || operation(item))).await
    }

    /// Opens each tenant with a schema read, and pauses its fill if `pause_fill` is set.
    pub async fn open_tenants(&self, tenants: &[Arc<Tenant>], pause_fill: bool) -> Result<()> {
        let opens = self.run_for_each(tenants, async |tenant| {
            let (client, admin) = self.select_setup_clients();
            let result = client
                .execute(&tenant.name, "SELECT count(*) FROM sqlite_schema")
                .await;
            result.with_context(|| format!("cannot open {}", tenant.name))?;
            if pause_fill {
                admin.run_action(&tenant.name, "fill/pause").await?;
            }
            Ok(())
        });
        opens.await.map(drop)
    }

    pub async fn run_action(&self, tenants: &[Arc<Tenant>], action: &str) -> Result<()> {
        let actions =
            self.run_for_each(tenants, |t| self.select_admin().run_action(&t.name, action));
        actions.await.map(drop)
    }

    pub async fn get_statuses(&self, tenants: &[Arc<Tenant>]) -> Result<Vec<TenantStatus>> {
        let mut listed = HashMap::new();
        if self.clients.len() >= MIN_LISTING_SERVER_COUNT {
            let statuses = retry_step(|| self.select_admin().list_tenants()).await?;
            let entries: Vec<ListedTenant> = serde_json::from_value(statuses)?;
            let owned = entries
                .into_iter()
                .filter(|entry| entry.status.owner.is_some());
            listed.extend(owned.map(|entry| (entry.name, entry.status)));
        }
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

    /// Reads each distinct key of `requests` once.
    pub async fn preload_keys(
        &self,
        requests: impl Iterator<Item = &PlannedRequest>,
    ) -> Result<()> {
        let mut keys = HashSet::new();
        let distinct = requests
            .filter(|request| keys.insert((request.tenant.rank, request.ordinal, request.kind)));
        let reads = self.run_for_each(distinct, async |request| {
            let mut read = request.clone();
            if read.kind.is_write() {
                read.kind = RequestKind::IndexedRead;
            }
            match read.send(&self.clients).await.outcome {
                Outcome::Error(message) => bail!(message),
                outcome => Ok(outcome),
            }
        });
        match reads
            .await?
            .into_iter()
            .find(|outcome| *outcome != Outcome::Correct)
        {
            Some(outcome) => bail!("{outcome:?}"),
            None => Ok(()),
        }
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
