//! What three pinned servers with complete tenants can serve, and what happens beyond that.

pub mod cpu;
mod postgres;
pub mod saturation;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use pagefill_testkit::{HranaClient, Statement, StatementResult, TenantStatus, build_http_client};

use tokio::time::Instant;

use crate::cores::Cores;
use crate::environment::{Environment, Options};
use crate::operations::{Durability, Servers};
use crate::rack_loss::{Execute, ServerGroup, list_aging_arguments};
use crate::tenant::{RequestKind, Tenant};
use crate::tokens::{Tokens, create_key_file};
use crate::traffic::{Outcome, Sample};

const SERVER_COUNT: usize = 3;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const STANDBY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, clap::Args)]
pub struct ClusterOptions {
    /// Cores are taken in order from those that this process may use; the client gets the rest
    #[arg(long, default_value_t = 1)]
    cores_per_server: usize,
    #[arg(long, default_value_t = 200)]
    tenants: usize,
    /// Duration of each phase
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

struct PinnedCluster {
    /// One server in each.
    racks: Vec<ServerGroup>,
    environment: Environment,
    tenants: Vec<Arc<Tenant>>,
    /// For each tenant, the index of its owner in `racks`.
    owner_indexes: Vec<usize>,
    servers: Servers,
    tokens: Tokens,
    http: reqwest::Client,
}

impl PinnedCluster {
    /// Starts the servers, and fills the tenants. They are `replicated` unless `options` say otherwise.
    async fn start_cluster(options: &Options, cluster: &ClusterOptions) -> Result<Self> {
        anyhow::ensure!(
            cluster.tenants >= 30,
            "--tenants {} must be at least 30",
            cluster.tenants
        );
        let mut cores = Cores::list_available()?;
        let server_cores =
            (0..SERVER_COUNT).map(|_| cores.take_cores(cluster.cores_per_server, "a server"));
        let server_cores: Vec<_> = server_cores.collect::<Result<_>>()?;
        let store_cores = cores.take_cores(2, "the store")?;
        let client_cores = cores.take_cores(cores.get_count().max(1), "the client")?;

        let mut options = options.clone();
        options.durability.get_or_insert(Durability::Replicated);
        options
            .store_arguments
            .push("--worker-threads=2".to_owned());
        // A move would turn local requests into forwarded ones.
        options
            .serve_arguments
            .push("--rebalance-interval=0s".to_owned());
        let specs = options.get_template_specs(&["5MB"])?;
        let environment =
            Environment::start_with_specs(&options, &specs, &list_aging_arguments()).await?;
        store_cores.pin_process(environment.store.process.id())?;
        client_cores.pin_process(std::process::id())?;
        let key_path = create_key_file(&options, &environment.run_directory).await?;
        let describe_rack = |(rack, cores)| {
            ServerGroup::describe_local_rack(
                &environment,
                rack,
                1,
                cores,
                &key_path,
                &environment.run_directory,
            )
        };
        let racks: Vec<_> = server_cores
            .into_iter()
            .enumerate()
            .map(describe_rack)
            .collect();
        try_join_all(racks.iter().map(ServerGroup::start_servers)).await?;

        let tenants = environment
            .create_tenants(&environment.templates, cluster.tenants)
            .await?;
        let tokens = Tokens::create(
            &options,
            &key_path,
            tenants.iter().map(|tenant| tenant.name.clone()),
        )
        .await?;
        let servers = Servers::new(
            racks.iter().map(|rack| rack.plans[0].format_url()),
            &options,
            &tokens,
        )?;
        servers.open_tenants(&tenants, false).await?;
        servers
            .run_for_each(&tenants, |tenant| servers.wait_until_complete(tenant))
            .await?;
        servers.wait_for_standbys(&tenants, STANDBY_TIMEOUT).await?;
        let find_owner = |status: TenantStatus| {
            let index = racks
                .iter()
                .position(|rack| Some(&rack.plans[0].node_id) == status.owner.as_ref());
            index.context("a tenant has no owner")
        };
        let statuses = servers.get_statuses(&tenants).await?;
        let owner_indexes = statuses
            .into_iter()
            .map(find_owner)
            .collect::<Result<_>>()?;
        let http = build_http_client(REQUEST_TIMEOUT);
        Ok(Self {
            racks,
            environment,
            tenants,
            owner_indexes,
            servers,
            tokens,
            http,
        })
    }

    /// Returns the URL of the server that is `offset` after the owner of the tenant with `rank`.
    fn format_server_url(&self, rank: usize, offset: usize) -> String {
        self.racks[(self.owner_indexes[rank] + offset) % SERVER_COUNT].plans[0].format_url()
    }

    fn connect_hrana(&self, rank: usize, offset: usize) -> HranaConnection {
        let client =
            HranaClient::with_http_client(self.http.clone(), &self.format_server_url(rank, offset));
        HranaConnection {
            client: client.with_tokens(self.tokens.tenants.clone()),
            tenant: self.tenants[rank].name.clone(),
        }
    }
}

/// Plain Hrana over HTTP, which never repeats a request.
#[derive(Clone)]
struct HranaConnection {
    client: HranaClient,
    tenant: String,
}

impl Execute for HranaConnection {
    async fn execute_statements(
        &mut self,
        statements: &[Statement],
    ) -> Result<Vec<StatementResult>> {
        Ok(match statements {
            [_] => {
                self.client
                    .execute_pipeline(&self.tenant, statements)
                    .await?
            }
            _ => {
                self.client
                    .execute_transaction(&self.tenant, statements)
                    .await?
            }
        })
    }
}

/// Sends a request about a uniformly drawn row, and checks the answer.
async fn send_request(
    tenant: &Tenant,
    connection: &mut impl Execute,
    kind: RequestKind,
    start: Instant,
) -> Sample {
    let request = tenant.build_request(
        kind,
        tenant
            .template
            .dataset
            .select_live_ordinal(fastrand::u64(..)),
    );
    let results = connection.execute_statements(&request.statements).await;
    let mut sample = Sample::finish(start, Outcome::Correct);
    match results.map(|results| tenant.check_results(&request, &results)) {
        Ok(Ok(())) => {}
        Ok(Err(error)) => sample.outcome = Outcome::Wrong(format!("{}: {error:#}", tenant.name)),
        Err(error) => sample.outcome = Outcome::Error(format!("{}: {error:#}", tenant.name)),
    }
    sample
}

fn count_correct(samples: &[Sample]) -> f64 {
    samples
        .iter()
        .filter(|sample| sample.outcome == Outcome::Correct)
        .count() as f64
}
