//! The client role: creates and opens its share of the tenants, and sends their ordinary traffic.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, try_join_all};
use pagefill_testkit::{StoreClient, StoreLocation, build_http_client, wait_until};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::clock::Clock;
use super::hosts::{START_TIMEOUT, wait_for_store};
use super::loss::measure_loss;
use super::standbys::measure_standby_reload;
use super::timetable::LEAD_TIME;
use super::{Arguments, BUCKET, ServerPlan};
use crate::catalog::{Catalog, describe_tenant_with_median};
use crate::environment::Options;
use crate::operations::Servers;
use crate::report::Report;
use crate::scenario::commit::run_phases;
use crate::tenant::{RequestKind, Tenant};
use crate::tokens::Tokens;
use crate::traffic::{PlannedRequest, Sample, run_schedule};

const SECOND: Duration = Duration::from_secs(1);
/// A cold join counts as this many requests of `--setup-concurrency`. Each is about 100 store requests,
/// and in a closed loop all of them collect at the slowest shard, which needs a descriptor for each.
const JOIN_WEIGHT: usize = 4;
const DEFAULT_TEMPLATES: [&str; 6] = [
    "orders:200MB",
    "text-keys:200MB",
    "wide-rows:200MB",
    "overflow:200MB",
    "fts5:200MB",
    "orm:200MB",
];

/// What a loss took from a tenant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Impact {
    Owner,
    Peer,
}

pub struct Client<'a> {
    pub arguments: &'a Arguments,
    pub clock: &'a Clock,
    pub index: usize,
    pub tenants: Vec<Arc<Tenant>>,
    pub plans: Vec<ServerPlan>,
    /// In the order of `plans`.
    pub servers: Servers,
    pub store: StoreClient,
    /// By the number of a loss and the rank of a tenant.
    pub impacts: Mutex<HashMap<(usize, usize), Impact>>,
}

/// Prepares this client's share of the templates, waits for the others, and clones its tenants.
async fn create_tenants(
    options: &Options,
    arguments: &Arguments,
    index: usize,
) -> Result<Vec<Arc<Tenant>>> {
    let location = StoreLocation {
        binary: options.find_binary()?,
        endpoint: arguments.format_shard_url(index),
        bucket: BUCKET.to_owned(),
    };
    wait_for_store(&location.endpoint).await?;
    let catalog = Catalog::new(&location, &options.catalog);
    let specs = options.get_template_specs(&DEFAULT_TEMPLATES)?;
    let client_count = arguments.client_hosts.len();
    // With restore points, every clone would also copy the log records of the aging writes.
    let aging_arguments = ["--retention=0s".to_owned()];
    let own_specs = specs.chunks(1).skip(index).step_by(client_count);
    try_join_all(
        own_specs.map(|specs| {
            catalog.prepare_templates(specs, &aging_arguments, &options.work_directory)
        }),
    )
    .await?;
    let mut templates = Vec::new();
    for spec in specs {
        let description = format!("template {spec} is prepared");
        templates
            .push(wait_until(&description, START_TIMEOUT, || catalog.find_template(spec)).await?);
    }
    tracing::info!("prepared the templates");
    let tenants: Vec<_> = (index..arguments.tenants)
        .step_by(client_count)
        .map(|rank| describe_tenant_with_median(rank, &templates, arguments.median_size.as_u64()))
        .map(Arc::new)
        .collect();
    catalog.create_tenants(&tenants).await?;
    tracing::info!("created {} tenants", tenants.len());
    Ok(tenants)
}

pub async fn run(
    options: &Options,
    arguments: &Arguments,
    clock: &Clock,
    index: usize,
) -> Result<Report> {
    let plans = arguments.list_servers();
    let urls: Vec<_> = (plans.iter())
        .map(|plan| format!("http://{}:{}", plan.host, plan.port))
        .collect();
    // Servers probe the store when they start, and exit if the cloning of tenants delays that.
    let http = build_http_client(SECOND);
    for url in &urls {
        let check = || async {
            Ok(http
                .get(format!("{url}/health"))
                .send()
                .await
                .map(|_| Some(()))?)
        };
        wait_until(&format!("{url} answers"), START_TIMEOUT, check).await?;
    }
    tracing::info!("every server answers");
    let tenants = create_tenants(options, arguments, index).await?;
    let tokens = Tokens::create(options, &arguments.key_file, &tenants).await?;
    let concurrency = (arguments.setup_concurrency)
        .max(plans.len())
        .div_ceil(arguments.client_hosts.len());
    let servers = Servers::new(urls, options, &tokens)?.with_max_concurrency(concurrency);
    wait_until("every server has joined", START_TIMEOUT, || async {
        let nodes = servers.select_admin().list_nodes().await?;
        Ok((nodes.as_array().map(Vec::len) == Some(plans.len())).then_some(()))
    })
    .await?;
    let store = StoreClient::new(&arguments.format_shard_url(index));
    if arguments.steady_state.is_some() {
        return match index {
            0 => run_phases(&arguments.phases, &servers, &tenants, &store).await,
            _ => Ok(Report::default()),
        };
    }
    let client = Client {
        arguments,
        clock,
        index,
        tenants,
        plans,
        servers,
        store,
        impacts: Mutex::default(),
    };
    let origin = clock.locate_offset(Duration::ZERO).await?;
    client.open_tenants(origin).await?;
    let losses = join_all(arguments.losses.iter().map(async |loss| {
        let reload = async {
            match arguments.standby_poll_interval {
                Some(interval) => measure_standby_reload(&client, loss, interval).await,
                None => Ok(Report::default()),
            }
        };
        let (mut report, reload_report) = tokio::try_join!(measure_loss(&client, loss), reload)?;
        report.merge(reload_report);
        anyhow::Ok(report)
    }));
    let (mut report, loss_reports) = tokio::join!(client.send_ordinary_traffic(origin), losses);
    for (loss, result) in arguments.losses.iter().zip(loss_reports) {
        match result {
            Ok(loss_report) => report.merge(loss_report),
            Err(error) => {
                tracing::error!("cannot measure loss {}: {error:#}", loss.number);
                report.add_count("losses that a client could not measure", 1);
            }
        }
    }
    let servers = client.select_live_servers(arguments.get_traffic_end());
    report.add_samples(
        "read-back of written rows",
        servers.verify_writes(&client.tenants).await?,
    );
    tracing::info!("finished the read-back of written rows");
    Ok(report)
}

impl Client<'_> {
    /// Returns the servers that clients use at `offset`.
    pub fn select_live_servers(&self, offset: Duration) -> Servers {
        self.servers.filter_by_index(|index| {
            let mut losses = self.arguments.losses.iter();
            !losses.any(|loss| loss.rack == self.plans[index].rack && loss.is_rack_avoided(offset))
        })
    }

    /// Opens the tenants with their fill paused, because the disks cannot hold them all, and loads
    /// the pages of their popular keys.
    async fn open_tenants(&self, origin: Instant) -> Result<()> {
        let log_step =
            |step| tracing::info!("{step} at second {:.0}", origin.elapsed().as_secs_f64());
        log_step("started to open the tenants");
        self.servers.open_tenants(&self.tenants, true).await?;
        if self.arguments.standby_poll_interval.is_some() {
            (self.servers.wait_for_standbys(&self.tenants, START_TIMEOUT)).await?;
        }
        log_step("opened the tenants");
        let traffic = &self.arguments.traffic;
        let mut requests: Vec<_> = (self.tenants.iter())
            .flat_map(|tenant| traffic.plan_hot_key_requests(tenant))
            .collect();
        fastrand::shuffle(&mut requests);
        let (joins, others): (Vec<_>, Vec<_>) = requests
            .into_iter()
            .partition(|request| request.kind == RequestKind::Join);
        self.servers.send_untimed(&others).await?;
        let concurrency = (self.arguments.setup_concurrency)
            .div_ceil(JOIN_WEIGHT * self.arguments.client_hosts.len());
        self.servers
            .clone()
            .with_max_concurrency(concurrency)
            .send_untimed(&joins)
            .await?;
        log_step("loaded the popular keys");
        Ok(())
    }

    /// Returns whether a loss in progress at `offset` took the owner of `tenant`.
    fn has_lost_owner(&self, tenant: &Tenant, offset: Duration) -> bool {
        self.arguments.losses.iter().any(|loss| {
            loss.is_in_progress(offset)
                && self.impacts.lock().get(&(loss.number, tenant.rank)) == Some(&Impact::Owner)
        })
    }

    /// Sends the traffic, planned one second at a time. Only lost tenants get cold keys: a complete
    /// owner would serve them from its disk, and one whose fill is paused would load the store.
    async fn send_ordinary_traffic(&self, origin: Instant) -> Report {
        let mut tasks = JoinSet::new();
        for second in origin.elapsed().as_secs() + 2..self.arguments.get_traffic_end().as_secs() {
            let offset = Duration::from_secs(second);
            let start = origin + offset;
            sleep_until(start - SECOND / 2).await;
            let schedule = self.tenants.iter().flat_map(|tenant| {
                let allows_cold_key = move |time| self.has_lost_owner(tenant, time - origin);
                (self.arguments.traffic).plan_ordinary_traffic(
                    tenant,
                    start..start + SECOND,
                    allows_cold_key,
                )
            });
            tasks.spawn(run_schedule(
                schedule.collect(),
                self.select_live_servers(offset).clients,
            ));
        }
        let results = tasks.join_all().await;
        let mut report = Report::default();
        for (request, sample) in results.into_iter().flatten() {
            self.record_sample(&mut report, &request, request.send_time - origin, sample);
        }
        report
    }

    /// Files `sample` by what its tenant lost and by the time since the latest fault.
    fn record_sample(
        &self,
        report: &mut Report,
        request: &PlannedRequest,
        offset: Duration,
        sample: Sample,
    ) {
        let operation = if request.kind.is_write() {
            "writes"
        } else {
            "reads"
        };
        // Its rate is that of hundreds of others, whose samples it would outnumber.
        if request.tenant.rank == 0 {
            return report.add_samples(&format!("traffic, hottest tenant's {operation}"), [sample]);
        }
        let losses = &self.arguments.losses;
        let mut current_losses = losses.iter().filter(|loss| loss.is_in_progress(offset));
        let Some(loss) = current_losses.next_back() else {
            let is_next = |start: Duration| (start - LEAD_TIME / 2..start).contains(&offset);
            let period = match losses.iter().any(|loss| is_next(loss.start)) {
                true => "before a fault",
                false => "between losses",
            };
            return report.add_samples(
                &format!("traffic, all tenants' {operation}, {period}"),
                [sample],
            );
        };
        let impact = self
            .impacts
            .lock()
            .get(&(loss.number, request.tenant.rank))
            .copied();
        let group = match impact {
            _ if self.has_lost_owner(&request.tenant, offset) => "lost the owner",
            Some(_) => "lost a peer",
            None => "lost nothing",
        };
        let period = match (offset - loss.start).as_secs() {
            0 => "second 0",
            1..10 => "seconds 1 to 9",
            10..60 => "seconds 10 to 59",
            _ => "seconds 60 and later",
        };
        report.add_samples(
            &format!("traffic, {group}, {operation}, {period}"),
            [sample],
        );
    }
}
