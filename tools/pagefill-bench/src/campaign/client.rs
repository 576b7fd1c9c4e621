//! The roles that measure each loss: a client with its share of the tenants, and the observer.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use futures::future::{OptionFuture, join_all};
use pagefill_testkit::StoreLocation;
use tokio::time::{sleep, sleep_until};

use super::coordinator::Stage;
use super::hosts::{Host, LOG_INTERVAL, wait_for_store};
use super::machine::HostRole;
use super::standbys::measure_standby_reload;
use super::timetable::{LEAD_TIME, ScheduledLoss};
use super::{Arguments, BUCKET};
use crate::catalog::Catalog;
use crate::rack_loss::{ClientRole, LoadClient, Loss, create_tokens, list_aging_arguments};
use crate::report::{Report, StoreUsage};
use crate::traffic::sleep_until_precisely;

/// The role of index 0 reads the fleet's statistics. It has no tenants, whose answers that would delay.
fn describe_role(arguments: &Arguments, client_index: Option<usize>) -> ClientRole {
    let client_count = arguments.client_hosts.len();
    let list_ranks = |index| {
        (index..arguments.load.tenants)
            .step_by(client_count)
            .collect()
    };
    ClientRole {
        index: client_index.map_or(0, |index| index + 1),
        client_count,
        ranks: client_index.map_or(Vec::new(), list_ranks),
        plans: arguments.list_servers(),
        shard_urls: (0..arguments.store_hosts.len())
            .map(|index| arguments.format_shard_url(index))
            .collect(),
        total_mb_per_s: None,
        seed: 0,
    }
}

/// Prepares this client's share of the templates, waits for the others, and opens its tenants.
async fn start_client(host: &Host<'_>, role: ClientRole) -> Result<LoadClient> {
    let Host {
        options, arguments, ..
    } = host;
    let location = StoreLocation {
        binary: options.find_binary()?,
        endpoint: arguments.format_shard_url(role.index),
        bucket: BUCKET.to_owned(),
    };
    wait_for_store(&location.endpoint).await?;
    let catalog = Catalog::new(&location, &options.catalog);
    let specs = arguments.load.list_specs()?;
    let own_specs = (specs.iter().enumerate())
        .filter(|(index, _)| index % role.client_count + 1 == role.index)
        .map(|(_, spec)| *spec);
    let own_specs: Vec<_> = own_specs.collect();
    let tokens = create_tokens(options, &arguments.key_file, role.ranks.iter().copied()).await?;
    catalog
        .prepare_templates(&own_specs, &list_aging_arguments(), &options.work_directory)
        .await?;
    let templates = catalog.wait_for_templates(&specs).await?;
    LoadClient::start_client(
        options,
        &arguments.load,
        role,
        &catalog,
        &templates,
        &tokens,
    )
    .await
}

pub async fn run_client(host: &Host<'_>, index: usize) -> Result<()> {
    let Host {
        arguments,
        coordinator,
        ..
    } = host;
    let client = start_client(host, describe_role(arguments, Some(index))).await?;
    let failing_racks = arguments.list_down_racks(Duration::ZERO..Duration::MAX);
    host.add_report(client.load_histories(&failing_racks).await?);
    client
        .wait_for_standbys(&failing_racks, arguments.standby_timeout)
        .await?;
    coordinator.report_stage(Stage::Ready).await?;

    let (origin, end) = (
        coordinator.locate_offset(Duration::ZERO).await?,
        arguments.get_traffic_end(),
    );
    let intervals = (arguments.losses.iter()).map(|loss| origin + loss.start..origin + loss.end);
    let (traffic_report, ()) = tokio::join!(
        client.send_traffic(origin..origin + end, arguments.rate, intervals.collect()),
        measure_losses(host, &client),
    );
    host.add_report(traffic_report);
    host.add_report(client.verify_writes(arguments.read_back_timeout).await);
    tracing::info!("finished the read-back of the writes");
    coordinator.report_stage(Stage::Finished).await
}

/// Sets the store's egress, and reads the statistics of the store and the servers.
pub async fn run_observer(host: &Host<'_>, total_mb_per_s: Option<u64>) -> Result<()> {
    let role = ClientRole {
        total_mb_per_s,
        ..describe_role(host.arguments, None)
    };
    let observer = start_client(host, role).await?;
    let measure = async {
        measure_losses(host, &observer).await;
        if let Err(error) = observer.lift_egress_limit().await {
            tracing::warn!("cannot lift the limit on the egress: {error:#}");
        }
        host.coordinator.wait_for_end().await
    };
    tokio::select! {
        result = measure => result,
        never = log_store_load(&observer) => match never {},
    }
}

async fn log_store_load(observer: &LoadClient) -> Infallible {
    let mut previous = None;
    loop {
        let current = observer.store.get_stats().await.ok();
        if let Some((previous, current)) = previous.as_ref().zip(current.as_ref()) {
            let usage = StoreUsage::between(previous, current);
            let [mb_per_s, requests_per_s, puts_per_s, throttled_per_s] = [
                usage.megabytes,
                usage.request_count,
                usage.put_count,
                usage.throttled_count,
            ]
            .map(|value| (value / LOG_INTERVAL.as_secs_f64()) as u64);
            let queues = current
                .total_links
                .iter()
                .map(|link| link.queue_seconds * 1e3);
            let queue_ms = Vec::from_iter(queues.map(|ms| ms as u64));
            tracing::info!(
                mb_per_s,
                requests_per_s,
                puts_per_s,
                throttled_per_s,
                ?queue_ms,
                "store"
            );
        }
        previous = current;
        sleep(LOG_INTERVAL).await;
    }
}

async fn measure_losses(host: &Host<'_>, client: &LoadClient) {
    let measure = async |loss: &ScheduledLoss| {
        let result = measure_loss(host, client, loss).await;
        host.add_report(result.unwrap_or_else(|error| {
            tracing::error!("cannot measure loss {}: {error:#}", loss.number);
            let mut report = Report::default();
            report.add_count("losses that a client could not measure", 1);
            report
        }));
    };
    join_all(host.arguments.losses.iter().map(measure)).await;
}

async fn measure_loss(
    host: &Host<'_>,
    client: &LoadClient,
    scheduled: &ScheduledLoss,
) -> Result<Report> {
    let Host {
        arguments,
        coordinator,
        ..
    } = host;
    sleep_until(
        coordinator
            .locate_offset(scheduled.start - LEAD_TIME)
            .await?,
    )
    .await;
    let fault_time = coordinator.locate_offset(scheduled.start).await?;
    let fill_end = (scheduled.start + arguments.fill_duration)
        .clamp(scheduled.end, arguments.get_traffic_end());
    let loss = Loss {
        fault: scheduled.fault,
        number: scheduled.number,
        racks: scheduled.racks.clone(),
        interval: fault_time..fault_time + (scheduled.end - scheduled.start),
        fill_end: fault_time + (fill_end - scheduled.start),
        down_racks: arguments.list_down_racks(scheduled.start - LEAD_TIME..scheduled.end),
        later_down_racks: arguments.list_down_racks(scheduled.end..fill_end + LEAD_TIME),
    };
    let wait_for_fault = async {
        sleep_until_precisely(fault_time + arguments.first_request_delay).await;
        Ok(())
    };
    let measure_reload = async {
        match arguments.standby_poll_interval {
            Some(interval) => {
                measure_standby_reload(client, arguments, scheduled, fault_time, interval).await
            }
            None => Ok(Report::default()),
        }
    };
    let trace_machine = (!client.tenants.is_empty())
        .then(|| host.trace_machine(HostRole::Client, scheduled, fault_time, || 0.0));
    let (mut report, reload_report, _) = tokio::try_join!(
        client.measure_loss(&loss, wait_for_fault),
        measure_reload,
        OptionFuture::from(trace_machine).map(Ok),
    )?;
    report.merge(reload_report);
    Ok(report)
}
