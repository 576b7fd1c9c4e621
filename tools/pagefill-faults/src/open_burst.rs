//! Opens many small tenants at once, and checks that each answers with its own row.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use pagefill_testkit::{Cluster, HranaClient, Server, Statement, Store};
use serde::Serialize;
use tempfile::TempDir;
use tokio::time::sleep;

use crate::{
    audit,
    deployment::{check_log, raise_descriptor_limit},
    endpoints::Endpoints,
    history::Outcome,
    liveness::Usage,
    report::{Report, SharedReport, summarize_outcome},
    workload::LONG_REQUEST_TIMEOUT,
};

const CREATION_CONCURRENCY: usize = 1024;
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct BurstOptions {
    pub binary: PathBuf,
    pub tenant_count: usize,
    pub server_count: usize,
    /// The most requests in progress, each of which takes a connection.
    pub concurrency: usize,
    /// Whether to repeat the burst after a crash of every server, and after the loss of every disk.
    pub includes_restarts: bool,
    /// How long one phase may take.
    pub timeout: Duration,
    pub store_arguments: Vec<String>,
    pub serve_arguments: Vec<String>,
}

/// What it took until every tenant had answered one request.
#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub phase: &'static str,
    pub seconds: f64,
    /// Of all servers.
    pub cpu_seconds: f64,
    pub store_request_count: u64,
    /// Of the largest server, since its start.
    pub peak_resident_mib: u64,
    pub max_descriptor_count: u64,
    /// The errors after which a request was repeated.
    pub errors: std::collections::BTreeMap<String, usize>,
}

struct Burst<'a> {
    options: &'a BurstOptions,
    cluster: Cluster,
    store: Store,
}

/// Creates the tenants and then opens all of them at once. Passes each phase to `report_phase`.
pub async fn run_open_burst(
    options: &BurstOptions,
    mut report_phase: impl FnMut(PhaseReport),
) -> Result<()> {
    raise_descriptor_limit()?;
    let mut directory = TempDir::with_prefix("pagefill-burst-")?;
    let store = Store::start(
        &options.binary,
        &directory.path().join("store"),
        &options.store_arguments,
    )
    .await?;
    let cluster = Cluster::new(&store.location, directory.path(), &options.serve_arguments);
    let result = Burst {
        options,
        cluster,
        store,
    }
    .run_phases(&mut report_phase)
    .await;
    directory.disable_cleanup(result.is_err());
    result.with_context(|| format!("the files are in {}", directory.path().display()))
}

impl Burst<'_> {
    async fn run_phases(mut self, report_phase: &mut impl FnMut(PhaseReport)) -> Result<()> {
        let racks: Vec<_> = (0..self.options.server_count)
            .map(|index| format!("rack-{index}"))
            .collect();
        self.cluster.add_servers(&racks).await?;
        let endpoints =
            Endpoints::from_urls(self.cluster.servers.iter().map(Server::url).collect());
        let admin_clients = endpoints.build_admin_clients(LONG_REQUEST_TIMEOUT)?;
        let create_tenant = async |index: usize, _: &HranaClient, tenant: &str| match admin_clients
            [index % admin_clients.len()]
        .create_tenant(tenant)
        .await
        {
            Err(error) if !format!("{error:#}").contains("TENANT_EXISTS") => Err(error),
            _ => Ok(()),
        };
        // Every statement is idempotent, so that an unknown outcome can be retried.
        let write_row = async |_, client: &HranaClient, tenant: &str| {
            let statements = [
                "CREATE TABLE IF NOT EXISTS label(name TEXT PRIMARY KEY, written_at REAL)".into(),
                Statement::new(
                    "INSERT OR REPLACE INTO label VALUES (?, julianday())",
                    [tenant.into()],
                ),
            ];
            client.execute_transaction(tenant, &statements).await?;
            Ok(())
        };
        let read_row = async |_, client: &HranaClient, tenant: &str| {
            let result = client.execute(tenant, "SELECT name FROM label").await?;
            audit::compare_rows(&result.rows, &[vec![tenant.into()]])
        };
        let concurrency = self.options.concurrency;
        report_phase(
            self.run_phase("create", CREATION_CONCURRENCY, create_tenant)
                .await?,
        );
        report_phase(
            self.run_phase("first write", concurrency, write_row)
                .await?,
        );
        if self.options.includes_restarts {
            self.cluster.servers.iter().try_for_each(Server::kill)?;
            try_join_all(self.cluster.servers.iter_mut().map(Server::start)).await?;
            report_phase(
                self.run_phase("read after a crash of all servers", concurrency, read_row)
                    .await?,
            );
            self.cluster.servers.iter().try_for_each(Server::kill)?;
            try_join_all(self.cluster.servers.iter().map(Server::wipe)).await?;
            try_join_all(self.cluster.servers.iter_mut().map(Server::start)).await?;
            report_phase(
                self.run_phase("read after the loss of all disks", concurrency, read_row)
                    .await?,
            );
            report_phase(
                self.run_phase("write after that", concurrency, write_row)
                    .await?,
            );
        }
        self.cluster
            .servers
            .iter()
            .try_for_each(|server| check_log(&server.log_path))
    }

    /// Calls `send_request(index, client, tenant)` for every tenant until it succeeds. Only a
    /// server's error is retried; a wrong answer fails the phase.
    async fn run_phase(
        &self,
        phase: &'static str,
        concurrency: usize,
        send_request: impl AsyncFn(usize, &HranaClient, &str) -> Result<()>,
    ) -> Result<PhaseReport> {
        let servers = &self.cluster.servers;
        let clients = Endpoints::from_urls(servers.iter().map(Server::url).collect())
            .build_sql_clients(LONG_REQUEST_TIMEOUT);
        let (report, started_at) = (SharedReport::default(), Instant::now());
        let (initial_usages, initial_request_count) = self.measure_usage().await?;
        let serve_tenant = async |index: usize| {
            let (tenant, mut delay) = (format!("tenant-{index}"), FIRST_RETRY_DELAY);
            while let Err(error) =
                send_request(index, &clients[index % clients.len()], &tenant).await
            {
                let error = error
                    .downcast()
                    .with_context(|| format!("{tenant} gave a wrong answer"))?;
                report
                    .lock()
                    .add_count(summarize_outcome(&Outcome::from_error(&error, true)), 1);
                let timeout = self.options.timeout;
                ensure!(
                    started_at.elapsed() < timeout,
                    "{tenant} still returns {error} after {timeout:?}; errors: {:?}",
                    report.lock().counts
                );
                sleep(delay.mul_f64(0.5 + fastrand::f64())).await;
                delay = (2 * delay).min(MAX_RETRY_DELAY);
            }
            Ok(())
        };
        let results = stream::iter(0..self.options.tenant_count)
            .map(serve_tenant)
            .buffer_unordered(concurrency);
        results
            .try_collect::<()>()
            .await
            .with_context(|| format!("the phase {phase:?} failed"))?;
        let seconds = started_at.elapsed().as_secs_f64();
        let (usages, request_count) = self.measure_usage().await?;
        let sum_cpu_seconds =
            |usages: &[Usage]| usages.iter().map(|usage| usage.cpu_seconds).sum::<f64>();
        let find_maximum =
            |get_value: fn(&Usage) -> u64| usages.iter().map(get_value).max().unwrap_or(0);
        let Report { counts: errors, .. } = report.into_inner();
        Ok(PhaseReport {
            phase,
            seconds,
            cpu_seconds: sum_cpu_seconds(&usages) - sum_cpu_seconds(&initial_usages),
            store_request_count: request_count - initial_request_count,
            peak_resident_mib: find_maximum(|usage| usage.peak_resident_bytes >> 20),
            max_descriptor_count: find_maximum(|usage| usage.descriptor_count),
            errors,
        })
    }

    /// Returns the usage of each server, and the store's request count.
    async fn measure_usage(&self) -> Result<(Vec<Usage>, u64)> {
        let stats = self.store.client.get_stats().await?;
        let usages = self.cluster.servers.iter().map(Usage::measure);
        Ok((
            usages.collect::<Result<_>>()?,
            stats.get_count + stats.put_count + stats.list_count,
        ))
    }
}
