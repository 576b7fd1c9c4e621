//! How long after each loss the tenants lack a standby.

use std::time::Duration;

use anyhow::Result;
use pagefill_testkit::TenantStatus;
use tokio::time::{Instant, sleep_until};

use super::Arguments;
use super::timetable::ScheduledLoss;
use crate::rack_loss::LoadClient;
use crate::report::Report;

/// What a standby holds, in the order of `list_reached_stages`.
const STAGE_NAMES: [&str; 2] = ["hot pages", "working set"];

fn list_reached_stages(status: &TenantStatus) -> [bool; 2] {
    let is_loaded = status.standby.is_some();
    // Earlier builds have no such field, and send hot pages only to a loaded standby.
    let has_hot_pages = status.other_fields.get("standby_has_hot_pages");
    [
        has_hot_pages.map_or(is_loaded, |value| value == true),
        is_loaded,
    ]
}

/// Lists the tenants every `interval` from the fault of `loss` until the next fault.
pub async fn measure_standby_reload(
    client: &LoadClient,
    arguments: &Arguments,
    loss: &ScheduledLoss,
    fault_time: Instant,
    interval: Duration,
) -> Result<Report> {
    let next_start = arguments.losses.get(loss.number).map(|next| next.start);
    let end = next_start.unwrap_or(arguments.get_traffic_end());
    // For each tenant and stage, the time since the fault of the last listing that lacked it.
    let mut last_absences = vec![[None; STAGE_NAMES.len()]; client.tenants.len()];
    let mut absence_counts = [0; STAGE_NAMES.len()];
    let mut poll_time = fault_time + interval;
    while poll_time + interval < fault_time + (end - loss.start) {
        sleep_until(poll_time).await;
        let offset = loss.start + fault_time.elapsed();
        let statuses = client
            .exclude_racks(&arguments.list_down_racks(offset..offset + interval))
            .list_statuses()
            .await?;
        let elapsed = fault_time.elapsed();
        let is_lost = |id| offset < loss.end && client.is_in_racks(Some(id), &loss.racks);
        absence_counts.fill(0);
        for (active, absences) in client.tenants.iter().zip(&mut last_absences) {
            let reached_stages = (statuses.get(&active.tenant.name))
                .filter(|status| !status.standby.as_ref().is_some_and(is_lost))
                .map_or_else(Default::default, list_reached_stages);
            for stage in (0..STAGE_NAMES.len()).filter(|stage| !reached_stages[*stage]) {
                absences[stage] = Some(elapsed);
                absence_counts[stage] += 1;
            }
        }
        tracing::info!(loss.number, ?elapsed, ?absence_counts, "missing standbys");
        poll_time = (poll_time + interval).max(Instant::now());
    }
    let mut report = Report::default();
    for (stage, stage_name) in STAGE_NAMES.iter().enumerate() {
        let format_name = |quantity| format!("loss {:02}: {quantity} {stage_name}", loss.number);
        let name = format_name("seconds until a standby has the");
        for elapsed in last_absences.iter().filter_map(|absences| absences[stage]) {
            report.add_value(&name, (elapsed + interval).as_secs_f64());
        }
        let name = format_name("tenants at the last listing without a standby that has the");
        report.add_count(&name, absence_counts[stage]);
    }
    Ok(report)
}
