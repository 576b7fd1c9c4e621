//! The client role: sets up its share of the tenants, and measures each loss of the timetable.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use pagefill_testkit::{StoreLocation, build_http_client, wait_until};
use tokio::time::{Instant, sleep_until};

use super::clock::Clock;
use super::hosts::{measure_machine_load, wait_for_store};
use super::standbys::measure_standby_reload;
use super::timetable::{LEAD_TIME, ScheduledLoss};
use super::{Arguments, BUCKET};
use crate::catalog::Catalog;
use crate::environment::Options;
use crate::rack_loss::{
    ClientRole, LoadClient, Loss, START_TIMEOUT, create_tokens, list_aging_arguments,
};
use crate::report::Report;
use crate::traffic::sleep_until_precisely;

/// Prepares this client's share of the templates, waits for the others, and opens its tenants.
async fn start_client(
    options: &Options,
    arguments: &Arguments,
    role: ClientRole,
) -> Result<LoadClient> {
    // Servers probe the store when they start, and exit if the cloning of tenants delays that.
    let http = build_http_client(Duration::from_secs(1));
    for plan in &role.plans {
        let url = format!("{}/health", plan.format_url());
        let check = || async { Ok(http.get(&url).send().await.map(|_| Some(()))?) };
        wait_until(&format!("{url} answers"), START_TIMEOUT, check).await?;
    }
    let location = StoreLocation {
        binary: options.find_binary()?,
        endpoint: arguments.format_shard_url(role.index),
        bucket: BUCKET.to_owned(),
    };
    wait_for_store(&location.endpoint).await?;
    let catalog = Catalog::new(&location, &options.catalog);
    let specs = arguments.load.list_specs()?;
    let own_specs: Vec<_> = specs
        .iter()
        .copied()
        .skip(role.index)
        .step_by(role.client_count)
        .collect();
    catalog
        .prepare_templates(&own_specs, &list_aging_arguments(), &options.work_directory)
        .await?;
    let templates = catalog.wait_for_templates(&specs).await?;
    let ranks = (role.index..arguments.load.tenants).step_by(role.client_count);
    let tokens = create_tokens(options, &arguments.key_file, ranks).await?;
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

pub async fn run(
    options: &Options,
    arguments: &Arguments,
    clock: &Clock,
    index: usize,
    total_mb_per_s: Option<u64>,
) -> Result<Report> {
    let role = ClientRole {
        index,
        client_count: arguments.client_hosts.len(),
        plans: arguments.list_servers(),
        shard_urls: (0..arguments.store_hosts.len())
            .map(|index| arguments.format_shard_url(index))
            .collect(),
        total_mb_per_s,
        seed: 0,
    };
    let client = start_client(options, arguments, role).await?;
    let failing_racks: Vec<_> = arguments.losses.iter().map(|loss| loss.rack).collect();
    let mut report = client.load_histories(&failing_racks).await?;
    let origin = clock.locate_offset(Duration::ZERO).await?;
    tracing::info!(
        "the setup ended at second {:.0}",
        origin.elapsed().as_secs_f64()
    );

    let start = Instant::now().max(origin + arguments.losses[0].start - LEAD_TIME);
    let intervals = arguments
        .losses
        .iter()
        .map(|loss| origin + loss.start..origin + loss.end);
    let (traffic_report, loss_reports) = tokio::join!(
        client.send_traffic(
            start..origin + arguments.get_traffic_end(),
            arguments.rate,
            intervals.collect()
        ),
        join_all(
            arguments
                .losses
                .iter()
                .map(|loss| measure_loss(&client, arguments, clock, loss))
        ),
    );
    report.merge(traffic_report);
    for (loss, result) in arguments.losses.iter().zip(loss_reports) {
        match result {
            Ok(loss_report) => report.merge(loss_report),
            Err(error) => {
                tracing::error!("cannot measure loss {}: {error:#}", loss.number);
                report.add_count("losses that a client could not measure", 1);
            }
        }
    }
    client.lift_egress_limit().await?;
    report.merge(client.verify_writes().await);
    tracing::info!("finished the read-back of the writes");
    Ok(report)
}

async fn measure_loss(
    client: &LoadClient,
    arguments: &Arguments,
    clock: &Clock,
    scheduled: &ScheduledLoss,
) -> Result<Report> {
    let start_time = clock.locate_offset(scheduled.start - LEAD_TIME).await?;
    ensure!(
        Instant::now() < start_time,
        "the setup ended less than {LEAD_TIME:?} before its START, {:?}",
        scheduled.start
    );
    sleep_until(start_time).await;
    let fault_time = clock.locate_offset(scheduled.start).await?;
    let loss = Loss {
        fault: scheduled.fault,
        number: scheduled.number,
        rack: scheduled.rack,
        interval: fault_time..fault_time + (scheduled.end - scheduled.start),
        down_racks: arguments.list_down_racks(scheduled.start - LEAD_TIME..scheduled.end),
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
    let (mut report, reload_report, load) = tokio::try_join!(
        client.measure_loss(&loss, wait_for_fault),
        measure_reload,
        measure_machine_load(fault_time),
    )?;
    report.merge(reload_report);
    report.add_value("client host CPU % in the first 500 ms", load);
    Ok(report)
}
