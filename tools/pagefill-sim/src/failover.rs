//! Schedules with one failure from the table in `docs/operations.md`, which must be over in the
//! time that the table states.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{
    availability::retry_transaction,
    bucket::{StoreFault, StoreFaultPeriod},
    cluster::Cluster,
    liveness::check_recovery,
    process::get_time,
    random::{choose, draw_chance},
    restart::Stop,
    trace::{record_event, record_maximum},
    transaction::{MAX_THINK_TIME, Style},
    workload::Tenant,
};

const FAILURE_DURATION: Duration = Duration::from_secs(45);
/// By then the leases that were live at the start of a store fault have ended.
const LEASE_EXPIRY_DELAY: Duration = Duration::from_secs(3);
/// The first write after the loss of an owner and its standby. One loss must not take longer.
const TAKEOVER_TIME: Duration = Duration::from_millis(2700);
/// The manual's times are those of servers whose threads are not descheduled for 200 ms.
const MAX_WAIT_WITH_THREAD_DELAYS: Duration = Duration::from_secs(30);
/// Each host completes at least this many transactions, all within `MAX_CHECK_DURATION`. That ends
/// before the failure does, so no transaction passes by outlasting it.
const MIN_TRANSACTION_COUNT: usize = 3;
const MAX_CHECK_DURATION: Duration = Duration::from_secs(30);

/// Returns how long a request may wait when one server has `fault`.
fn get_max_cutoff_wait(fault: StoreFault) -> Duration {
    match fault {
        StoreFault::WritesDown => Duration::from_secs(11),
        StoreFault::GetsDown => Duration::from_secs(8) + TAKEOVER_TIME,
        _ => Duration::from_secs(3) + TAKEOVER_TIME,
    }
}

impl Cluster {
    /// Returns the first tenant once its group is settled, with the hosts of its owner and standby.
    pub async fn settle_tenant(&self) -> Result<(Arc<Tenant>, usize, Option<usize>)> {
        let tenant = self.tenants.lock()[0].clone();
        check_recovery(&self.list_servers(), std::slice::from_ref(&tenant)).await?;
        sleep(Duration::from_secs(fastrand::u64(2..10))).await;
        let (owner_index, standby_index) = self.find_roles(&tenant.name).await;
        let owner_index = owner_index.context("a tenant that was just written has no owner")?;
        Ok((tenant, owner_index, standby_index))
    }

    /// Sends one kind of traffic through every host but `failed_indexes`, for 15 s from now. No
    /// transaction may take longer than `max_wait`, with its retries and without the clients' think time.
    async fn check_waits(
        &self,
        tenant: &Tenant,
        failed_indexes: &[usize],
        failure: &str,
        max_wait: Duration,
    ) -> Result<()> {
        let (is_write, style) = (
            fastrand::bool(),
            choose(&[Style::Batch, Style::Interactive, Style::Unconditional]),
        );
        let description =
            format!("{failure} on hosts {failed_indexes:?}, style {style:?}, is_write {is_write}");
        record_event("single failure", format_args!("{description}"));
        let end = get_time() + Duration::from_secs(15);
        let deadline = Instant::now() + MAX_CHECK_DURATION;
        let host_indexes = (0..self.hosts.len()).filter(|index| !failed_indexes.contains(index));
        // Interactive writes hold the lock in turn, and one attempt of each may be rolled back.
        let max_wait = match style {
            Style::Batch => max_wait,
            _ => max_wait + MAX_THINK_TIME * (host_indexes.clone().count() as u32 + 1),
        };
        let check_host = async |host_index| {
            let server = self.find_server(host_index).context("a server is down")?;
            for _ in (0..).take_while(|index| *index < MIN_TRANSACTION_COUNT || get_time() < end) {
                let started_at = Instant::now();
                let transaction = retry_transaction(&server, tenant, is_write, style);
                let result = timeout_at(deadline.min(started_at + max_wait), transaction).await;
                result.ok().with_context(|| {
                    format!("slow recovery: no answer through host {host_index} in {max_wait:?}, or within {MAX_CHECK_DURATION:?} of the first request; {description}")
                })?;
                let wait_ms = started_at.elapsed().as_millis() as u64;
                record_maximum(&format!("wait ms after {failure}"), wait_ms);
                sleep(Duration::from_secs(1)).await;
            }
            anyhow::Ok(())
        };
        try_join_all(host_indexes.map(check_host)).await.map(drop)
    }

    /// Stops the owner, or the owner and its standby.
    pub async fn run_server_loss(self: &Arc<Self>) -> Result<()> {
        let (tenant, owner_index, standby_index) = self.settle_tenant().await?;
        let mut indexes = vec![owner_index];
        indexes.extend(standby_index.filter(|_| fastrand::bool()));
        let stop = choose(&[Stop::Kill, Stop::PowerLoss]);
        let failure = format!("{stop:?} of {}", indexes.len());
        let restarts =
            (indexes.iter()).map(|&index| self.restart_server(index, stop, FAILURE_DURATION));
        let check = self.check_waits(&tenant, &indexes, &failure, TAKEOVER_TIME);
        tokio::join!(biased; join_all(restarts), check).1
    }

    /// Cuts the owner or its standby off from the store. In the second case the owner is killed.
    pub async fn run_store_cutoff(self: &Arc<Self>, has_thread_delays: bool) -> Result<()> {
        let (tenant, owner_index, standby_index) = self.settle_tenant().await?;
        let cut_index = standby_index
            .filter(|_| draw_chance(0.4))
            .unwrap_or(owner_index);
        let fault = choose(&[
            StoreFault::Down,
            StoreFault::Unreachable,
            StoreFault::Forbidden,
            StoreFault::WritesDown,
            StoreFault::GetsDown,
        ]);
        let end = get_time() + FAILURE_DURATION;
        self.bucket.add_fault(StoreFaultPeriod {
            fault,
            host_index: Some(cut_index),
            probability: 1.0,
            end,
        });
        let stop_owner = async {
            if cut_index != owner_index {
                (self.restart_server(owner_index, Stop::Kill, FAILURE_DURATION)).await;
            }
            sleep(end.saturating_sub(get_time())).await;
        };
        let max_wait = match has_thread_delays {
            true => MAX_WAIT_WITH_THREAD_DELAYS,
            false => get_max_cutoff_wait(fault),
        };
        let role = if cut_index == owner_index {
            "owner"
        } else {
            "standby"
        };
        let check = async {
            sleep(choose(&[Duration::ZERO, LEASE_EXPIRY_DELAY])).await;
            let failure = format!("{fault:?} of the {role}");
            self.check_waits(&tenant, &[owner_index, cut_index], &failure, max_wait)
                .await
        };
        tokio::join!(biased; stop_owner, check).1
    }
}
