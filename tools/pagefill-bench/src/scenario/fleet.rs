//! Steps for a store and servers that run on other machines. The operator injects the fault.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use futures::future::join_all;
use pagefill_testkit::{StoreClient, StoreLocation, build_http_client};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::fault_load::{FaultLoad, LoadOptions};
use crate::catalog::{Catalog, describe_tenant_with_median};
use crate::dataset::Template;
use crate::environment::Options;
use crate::operations::Servers;
use crate::report::Report;
use crate::tenant::{Tenant, get_unix_microseconds};
use crate::tokens::Tokens;

const PLAN_KEY: &str = "fleet.json";
/// Untimed requests in flight, over all clients.
const FLEET_CONCURRENCY: usize = 2048;

#[derive(Clone, Debug, clap::Args)]
pub struct Arguments {
    /// URL of the stand-in store, or of any of its shards or gateways
    #[arg(long, global = true, value_name = "URL")]
    store_endpoint: Option<String>,
    /// The servers' bucket
    #[arg(long, global = true, default_value = "pagefill")]
    bucket: String,
    /// A file with one line `NODE_ID RACK URL` for each server
    #[arg(long, global = true, value_name = "PATH")]
    servers: Option<PathBuf>,
    /// The servers' key, from which tokens are made with `pagefill token`
    #[arg(long, global = true, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// This client handles the tenants whose rank modulo --client-count is this
    #[arg(long, global = true, default_value_t = 0)]
    client_index: usize,
    #[arg(long, global = true, default_value_t = 1)]
    client_count: usize,
    #[command(subcommand)]
    step: Step,
}

#[derive(Clone, Debug, clap::Subcommand)]
enum Step {
    /// Generates, imports and ages the templates, and clones the tenants
    ///
    /// With several clients, run it once with `--tenants 0` first, so that only one imports.
    Prepare {
        #[arg(long, default_value_t = 40_000)]
        tenants: usize,
        /// Median of the log-normal tenant sizes, before they are rounded to the templates
        #[arg(long, default_value = "1GB")]
        median_size: ByteSize,
    },
    /// Opens every tenant and waits for the standbys
    Open {
        /// Let the owners fill their tenants
        #[arg(long)]
        fill: bool,
        #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
        standby_timeout: Duration,
    },
    /// Runs the load around a fault; combine the clients' --json files with `merge`
    Load {
        /// When the operator injects the fault
        #[arg(long, value_name = "UNIX_MS")]
        fault_at: u64,
        /// The racks, or single node ids, that fail
        #[arg(
            long,
            required = true,
            value_delimiter = ',',
            visible_alias = "lost-node"
        )]
        lost_rack: Vec<String>,
        /// Holds the first requests back to allow for clock error; they are still timed from --fault-at
        #[arg(long, default_value = "0ms", value_parser = humantime::parse_duration)]
        first_request_delay: Duration,
        /// Afterwards, pause the fill of the lost tenants, to save disk space
        #[arg(long)]
        pause_fill: bool,
        #[command(flatten)]
        load: LoadOptions,
    },
}

/// What `prepare` created, stored beside the templates for the later steps.
#[derive(Deserialize, Serialize)]
struct Plan {
    templates: Vec<Template>,
    tenant_count: usize,
    median_bytes: u64,
}

struct Node {
    id: String,
    rack: String,
    url: String,
}

fn read_nodes(path: Option<&Path>) -> Result<Vec<Node>> {
    let path = path.context("--servers is required")?;
    let text =
        std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut nodes = Vec::new();
    for line in text.lines() {
        match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] => {}
            [id, rack, url] => nodes.push(Node {
                id: id.to_owned(),
                rack: rack.to_owned(),
                url: url.trim_end_matches('/').to_owned(),
            }),
            _ => bail!(
                "{}: expected `NODE_ID RACK URL`, found {line:?}",
                path.display()
            ),
        }
    }
    ensure!(!nodes.is_empty(), "{} lists no server", path.display());
    Ok(nodes)
}

impl Arguments {
    fn list_own_tenants(&self, plan: &Plan) -> Vec<Arc<Tenant>> {
        let ranks = (self.client_index..plan.tenant_count).step_by(self.client_count);
        let describe = |rank| {
            describe_tenant_with_median(rank, &plan.templates, plan.median_bytes)
                .accept_earlier_writes()
        };
        ranks.map(describe).map(Arc::new).collect()
    }

    async fn load_own_tenants(&self, catalog: &Catalog) -> Result<Vec<Arc<Tenant>>> {
        let plan = catalog.descriptions.get_text(PLAN_KEY).await?;
        let plan = plan.context("the store has no tenants; run `fleet prepare` first")?;
        Ok(self.list_own_tenants(&serde_json::from_str(&plan)?))
    }
}

pub async fn run(options: &Options, arguments: &Arguments) -> Result<Report> {
    ensure!(
        arguments.client_index < arguments.client_count,
        "--client-index must be below --client-count"
    );
    let endpoint = arguments
        .store_endpoint
        .as_ref()
        .context("--store-endpoint is required")?;
    let is_preparing = matches!(arguments.step, Step::Prepare { .. });
    let location = StoreLocation {
        binary: if is_preparing {
            options.find_binary()?
        } else {
            PathBuf::new()
        },
        endpoint: endpoint.clone(),
        bucket: arguments.bucket.clone(),
    };
    let catalog = Catalog::new(&location, &options.catalog);
    let connect = async |nodes: &[Node]| {
        let tenants = arguments.load_own_tenants(&catalog).await?;
        let tokens = match &arguments.key_file {
            Some(path) => Tokens::load_or_create(options, path, &tenants).await?,
            None => Tokens::default(),
        };
        let urls = nodes.iter().map(|node| node.url.clone());
        anyhow::Ok((
            Servers::new(urls, options.request_timeout, &tokens)?
                .with_max_concurrency(FLEET_CONCURRENCY.div_ceil(arguments.client_count)),
            tenants,
        ))
    };
    let mut report = Report::default();
    match &arguments.step {
        Step::Prepare {
            tenants,
            median_size,
        } => {
            let specs = options.get_template_specs(&["200MB", "500MB", "1GB", "2GB"])?;
            let templates = catalog.prepare_templates(
                &specs,
                &options.serve_arguments,
                &options.work_directory,
            );
            let plan = Plan {
                templates: templates.await?,
                tenant_count: *tenants,
                median_bytes: median_size.as_u64(),
            };
            let tenants = arguments.list_own_tenants(&plan);
            catalog.create_tenants(&tenants).await?;
            catalog
                .descriptions
                .put_text(PLAN_KEY, serde_json::to_string(&plan)?)
                .await?;
            for tenant in tenants {
                report.add_count(&format!("tenants, {}", tenant.template.spec), 1);
            }
        }
        Step::Open {
            fill,
            standby_timeout,
        } => {
            let nodes = read_nodes(arguments.servers.as_deref())?;
            let (servers, tenants) = connect(&nodes).await?;
            servers.open_tenants(&tenants, !fill).await?;
            if let (false, Some(hottest @ [tenant])) = (fill, tenants.get(..1))
                && tenant.rank == 0
            {
                servers.run_action(hottest, "fill/resume").await?;
            }
            servers
                .wait_for_standbys(&tenants, *standby_timeout)
                .await?;
            for status in servers.get_statuses(&tenants).await? {
                let owner = nodes
                    .iter()
                    .find(|node| Some(&node.id) == status.owner.as_ref());
                let rack = owner.map_or("no known rack", |node| &node.rack);
                report.add_count(&format!("tenants in {rack}"), 1);
                report.add_count(
                    "tenants without a standby",
                    usize::from(status.standby.is_none()),
                );
            }
        }
        Step::Load {
            fault_at,
            lost_rack,
            first_request_delay,
            pause_fill,
            load,
        } => {
            let time_left = Duration::from_millis(*fault_at)
                .saturating_sub(Duration::from_micros(get_unix_microseconds()));
            let fault_time = Instant::now() + time_left;
            let is_lost =
                |node: &Node| lost_rack.contains(&node.rack) || lost_rack.contains(&node.id);
            let (lost_nodes, other_nodes): (Vec<_>, Vec<_>) =
                read_nodes(arguments.servers.as_deref())?
                    .into_iter()
                    .partition(is_lost);
            ensure!(!lost_nodes.is_empty(), "no server is in {lost_rack:?}");
            ensure!(!other_nodes.is_empty(), "every server is in {lost_rack:?}");
            let (survivors, tenants) = connect(&other_nodes).await?;
            let statuses = survivors.get_statuses(&tenants).await?;
            ensure!(
                Instant::now() + load.warm_up < fault_time,
                "--fault-at {fault_at} leaves no time for reading the owners and for --warm-up {:?}",
                load.warm_up
            );
            let lost_node_ids: HashSet<_> = lost_nodes.iter().map(|node| node.id.clone()).collect();
            let lost_tenants: Vec<_> = (tenants.iter().zip(&statuses))
                .filter(|(_, status)| {
                    (status.owner.as_ref()).is_some_and(|owner| lost_node_ids.contains(owner))
                })
                .map(|(tenant, _)| tenant.clone())
                .collect();
            let fault_load = FaultLoad {
                options: load,
                tenants: &tenants,
                statuses,
                survivors: &survivors,
                lost_node_ids,
                store: &StoreClient::new(endpoint),
                is_store_reporter: arguments.client_index == 0,
                client_count: arguments.client_count,
                preloads_warm_up_keys: false,
                link_capacity: options.total_mb_per_s.map(|rate| rate as f64),
                fault_time,
            };
            let delay = async {
                if !first_request_delay.is_zero() {
                    sleep_until(fault_time + *first_request_delay).await;
                }
                Ok(())
            };
            let (result, last_answers) = tokio::join!(
                fault_load.run(delay),
                join_all(
                    lost_nodes
                        .iter()
                        .skip(arguments.client_index)
                        .step_by(arguments.client_count)
                        .map(|node| find_last_answer(node, fault_time))
                )
            );
            report = result?;
            if *pause_fill {
                survivors.run_action(&lost_tenants, "fill/pause").await?;
            }
            let racks: HashMap<_, _> = other_nodes
                .iter()
                .map(|node| (&node.id, &node.rack))
                .collect();
            for status in survivors.get_statuses(&lost_tenants).await? {
                let rack = status.owner.as_ref().and_then(|owner| racks.get(owner));
                let rack = rack.map_or("no surviving rack", |rack| rack);
                report.add_count(&format!("lost tenants now in {rack}"), 1);
            }
            for offset_ms in last_answers.into_iter().flatten() {
                report.add_value(
                    "last answer of a lost server, ms after --fault-at",
                    offset_ms,
                );
                let is_late = offset_ms >= first_request_delay.as_secs_f64() * 1e3;
                report.add_count(
                    "lost servers that outlived the first requests (invalidates the run)",
                    usize::from(is_late),
                );
            }
        }
    }
    Ok(report)
}

/// Returns when the last health check that `node` answered was sent, in ms after `fault_time`.
/// It shows whether the operator's fault came on time.
async fn find_last_answer(node: &Node, fault_time: Instant) -> Option<f64> {
    const WINDOW: Duration = Duration::from_millis(500);
    const INTERVAL: Duration = Duration::from_millis(4);
    let http = build_http_client(WINDOW);
    let start = fault_time - WINDOW;
    sleep_until(start).await;
    let mut last_offset_ms = None;
    while start.elapsed() < 2 * WINDOW {
        let offset_ms = (start.elapsed().as_secs_f64() - WINDOW.as_secs_f64()) * 1e3;
        if http
            .get(format!("{}/health", node.url))
            .send()
            .await
            .is_ok()
        {
            last_offset_ms = Some(offset_ms);
        }
        sleep(INTERVAL).await;
    }
    last_offset_ms
}
