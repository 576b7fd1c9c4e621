//! Schedules in which the store is overloaded for every server. No tenant may move, and no server may give up.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    attribution::{Cause, record_fault},
    cluster::Cluster,
    disk::Image,
    liveness::check_recovery,
    process::get_time,
    random::{choose, draw_chance, draw_duration},
    trace::{record_event, record_maximum},
    transaction::Style,
    workload::Tenant,
};

const TENANT_COUNT: usize = 8;
const OVERLOAD_DURATION: Duration = Duration::from_secs(30);
const MAX_THINK_TIME: Duration = Duration::from_secs(2);
const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Some or all of the store's links have a queue, or throttle. The first segment of a key selects its link.
#[derive(Clone, Copy, Debug)]
pub struct Overload {
    /// One link in this many is overloaded.
    link_divisor: u64,
    seed: u64,
    /// A request waits for a quarter of this to all of it.
    max_delay: Duration,
    throttle_probability: f64,
    end: Duration,
}

impl Overload {
    fn draw() -> Self {
        let (max_delay_ms, throttle_probability) = choose(&[
            (2000, 0.0),
            (4000, 0.0),
            (9000, 0.0),
            (60_000, 0.0),
            (2000, 0.5),
            (0, 0.8),
        ]);
        Self {
            link_divisor: choose(&[1, 2, 4]),
            seed: fastrand::u64(..),
            max_delay: Duration::from_millis(max_delay_ms),
            throttle_probability,
            end: get_time() + OVERLOAD_DURATION,
        }
    }

    /// Returns how long a request for `key` waits, and whether it is then throttled.
    pub fn draw_effect(&self, key: &str) -> (Duration, bool) {
        let segment = key.split('/').next().unwrap_or_default();
        let hash = xxh3_64_with_seed(segment.as_bytes(), self.seed);
        if get_time() >= self.end || !hash.is_multiple_of(self.link_divisor) {
            return (Duration::ZERO, false);
        }
        let delay = self.max_delay.mul_f64(0.25 + 0.75 * fastrand::f64());
        let is_throttled = draw_chance(self.throttle_probability);
        (delay.min(self.end - get_time()), is_throttled)
    }
}

impl Cluster {
    async fn list_owners(&self, tenants: &[Arc<Tenant>]) -> Result<Vec<usize>> {
        let find_owner = async |tenant: &Arc<Tenant>| loop {
            // The status comes from a random host, and one is down.
            if let (Some(owner_index), _) = self.find_roles(&tenant.name).await {
                return owner_index;
            }
            sleep(HEALTH_CHECK_INTERVAL).await;
        };
        let owners = join_all(tenants.iter().map(find_owner));
        (tokio::time::timeout(OVERLOAD_DURATION, owners).await).context("a tenant has no owner")
    }

    /// Overloads the store under traffic, while one server starts.
    pub async fn run_store_overload(self: &Arc<Self>) -> Result<()> {
        let mut servers = self.list_servers();
        let starting_server = servers.pop().context("the cluster has no server")?;
        (starting_server.run(|node| async move { node.shut_down().await })).await;
        starting_server.process.kill();
        let mut tenants = Vec::new();
        for index in 0..TENANT_COUNT {
            let name = format!("overload-{index}").parse()?;
            tenants.push(self.import_rows(name, 2, false).await?);
        }
        check_recovery(&servers, &tenants).await?;
        sleep(Duration::from_secs(fastrand::u64(3..8))).await;
        let (expected_owners, start_count) =
            (self.list_owners(&tenants).await?, self.get_start_count());

        let overload = Overload::draw();
        record_event("store overload", format_args!("{overload:?}"));
        record_fault(Cause::Store, overload.end);
        *self.bucket.overload.lock() = Some(overload);
        let run_client = async |tenant: &Arc<Tenant>| {
            while get_time() < overload.end {
                sleep(draw_duration(MAX_THINK_TIME)).await;
                (tenant.run_transaction(&choose(&servers), fastrand::bool(), Style::Batch)).await;
            }
        };
        let check_health = async {
            while get_time() < overload.end {
                for server in &servers {
                    ensure!(
                        server.run(|node| async move { node.is_ready() }).await == Some(true),
                        "needless failover: {} gave up its tenants in {overload:?}",
                        server.process.name
                    );
                }
                sleep(HEALTH_CHECK_INTERVAL).await;
            }
            Ok(())
        };
        let empty_disk = Image::default();
        let (health, ..) = tokio::join!(
            biased;
            check_health,
            self.start_server(servers.len(), &empty_disk),
            join_all(tenants.iter().map(run_client)),
        );
        health?;
        check_recovery(&self.list_servers(), &tenants).await?;
        let recovery_ms = (get_time() - overload.end).as_millis();
        record_maximum("ms from an overload to recovery", recovery_ms as u64);
        let actual_owners = self.list_owners(&tenants).await?;
        ensure!(
            actual_owners == expected_owners,
            "needless failover: owners {expected_owners:?} became {actual_owners:?} in {overload:?}"
        );
        let failed_count = self.get_start_count() - start_count - 1;
        ensure!(
            failed_count == 0,
            "needless exit: a server failed to start {failed_count} times in {overload:?}"
        );
        self.tenants.lock().extend(tenants);
        Ok(())
    }
}
