//! Bounds the opens, takeovers, group changes and store probes of a server, so that a lack of CPU
//! does not sustain itself. Tenants with a waiting client go first. See `journal/repair-budget.md`.
//!
//! Work starts at once while a permit is free, and otherwise at a rate that falls when timers are late.
//! Invariant: timers alone admit the head of the queue, so no work depends on the end of other work.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use pagefill_format::TenantName;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};

use crate::error::{ErrorKind, RequestError};

/// This much work may run at once, whatever the scheduling delay.
const PERMIT_COUNT: usize = 48;
/// Work that no client waits for may have this many of those permits.
const BACKGROUND_PERMIT_COUNT: usize = 16;
const BACKGROUND_INTERVAL: Duration = Duration::from_millis(4);
const OPEN_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
/// A timer that is later than this indicates a lack of CPU.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(4);
/// After a late timer, work without a permit waits for this multiple of the timer's delay.
const BACKOFF_FACTOR: u32 = 32;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Shared by the lookups that wait for the same tenant to open. It ends once they are admitted, and
/// keeps its position in the queue while any of them waits.
pub(crate) type OpenAdmission = Shared<BoxFuture<'static, Option<Arc<OwnedSemaphorePermit>>>>;

pub(crate) struct RepairBudget {
    permits: Arc<Semaphore>,
    /// Its holder samples the scheduling delay.
    sampler: Arc<tokio::sync::Mutex<()>>,
    background_permits: Arc<Semaphore>,
    /// Only its holder queues for `sampler`, so a client's open waits behind one background job at most.
    background_queue: tokio::sync::Mutex<()>,
    admissions: Mutex<HashMap<TenantName, Weak<OpenAdmission>>>,
}

impl Default for RepairBudget {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(PERMIT_COUNT).into(),
            sampler: Default::default(),
            background_permits: Semaphore::new(BACKGROUND_PERMIT_COUNT).into(),
            background_queue: Default::default(),
            admissions: Mutex::default(),
        }
    }
}

/// Sleeps briefly, and for longer if that shows a lack of CPU.
async fn wait_for_punctual_timer() {
    let due_at = Instant::now() + SAMPLE_INTERVAL;
    sleep(SAMPLE_INTERVAL).await;
    let delay = due_at.elapsed();
    if delay > MAX_SCHEDULING_DELAY {
        sleep(MAX_BACKOFF.min(BACKOFF_FACTOR * delay)).await;
    }
}

/// Held while background work runs.
pub(crate) type BackgroundPermit = Option<[OwnedSemaphorePermit; 2]>;

impl RepairBudget {
    /// Waits until work that no client waits for may start.
    pub async fn admit_background_work(&self) -> BackgroundPermit {
        let queued_at = Instant::now();
        let _queue = self.background_queue.lock().await;
        let acquire_permits = async {
            let background_permit = self.background_permits.clone().acquire_owned().await.ok()?;
            Some([
                background_permit,
                self.permits.clone().acquire_owned().await.ok()?,
            ])
        };
        let wait_for_spare_cpu = async {
            sleep(BACKGROUND_INTERVAL).await;
            let _sampler = self.sampler.lock().await;
            wait_for_punctual_timer().await;
        };
        let permit = tokio::select! {
            biased;
            permit = acquire_permits => permit,
            () = wait_for_spare_cpu => None,
        };
        metrics::histogram!("pagefill_repair_queue_seconds").record(queued_at.elapsed());
        permit
    }

    fn create_admission(&self, is_open: impl FnOnce() -> bool + Send + 'static) -> OpenAdmission {
        let (permits, sampler) = (self.permits.clone(), self.sampler.clone());
        let wait_for_spare_cpu = async move {
            let _sampler = sampler.lock().await;
            if !is_open() {
                wait_for_punctual_timer().await;
            }
        };
        let wait_in_queue = async move {
            tokio::select! {
                biased;
                permit = permits.acquire_owned() => permit.ok().map(Arc::new),
                () = wait_for_spare_cpu => None,
            }
        };
        wait_in_queue.boxed().shared()
    }

    fn join_admission(
        &self,
        tenant: &TenantName,
        is_open: impl FnOnce() -> bool + Send + 'static,
    ) -> Arc<OpenAdmission> {
        let mut admissions = self.admissions.lock();
        // Often enough to bound the table, and rarely enough for a burst of opens.
        if admissions.len().is_power_of_two() {
            admissions.retain(|_, admission| admission.strong_count() > 0);
        }
        let entry = admissions.entry(tenant.clone()).or_default();
        let admission = (entry.upgrade()).unwrap_or_else(|| self.create_admission(is_open).into());
        *entry = Arc::downgrade(&admission);
        admission
    }

    /// Waits until a client's request may open `tenant`.
    pub async fn admit_open(
        &self,
        tenant: &TenantName,
        is_open: impl FnOnce() -> bool + Send + 'static,
    ) -> Result<Arc<OpenAdmission>, RequestError> {
        let admission = self.join_admission(tenant, is_open);
        let wait_in_queue = OpenAdmission::clone(&admission);
        if timeout(OPEN_QUEUE_TIMEOUT, wait_in_queue).await.is_err() {
            return Err(ErrorKind::Overloaded.with_message(format!(
                "too many tenants are opening on this server; tenant {tenant} was queued for {OPEN_QUEUE_TIMEOUT:?}"
            )));
        }
        Ok(admission)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tenant_keeps_its_queue_position_after_its_first_lookup_times_out() {
        let budget = RepairBudget::default();
        let _sampler = budget.sampler.lock().await;
        budget.permits.forget_permits(PERMIT_COUNT);
        let request_admission = async |tenant: &str, delay_seconds| {
            sleep(Duration::from_secs(delay_seconds)).await;
            let tenant = tenant.parse().unwrap();
            budget.admit_open(&tenant, || false).await
        };
        let add_permit = async {
            sleep(OPEN_QUEUE_TIMEOUT + Duration::from_secs(1)).await;
            budget.permits.add_permits(1);
        };
        let (first, second, later, ()) = tokio::join!(
            request_admission("busy", 0),
            request_admission("busy", 2),
            request_admission("later", 4),
            add_permit,
        );
        assert_eq!(
            [first.is_ok(), second.is_ok(), later.is_ok()],
            [false, true, false]
        );
        drop(second);
        assert_eq!(budget.permits.available_permits(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn clients_pass_a_backlog_of_background_work_that_never_ends() {
        let (budget, started_at) = (RepairBudget::default(), Instant::now());
        let run_job = async |_| (budget.admit_background_work().await, started_at.elapsed());
        let open_tenant = async |index| {
            sleep(Duration::from_millis(100)).await;
            let tenant = format!("t{index}").parse().unwrap();
            let admission = budget.admit_open(&tenant, || false).await.unwrap();
            (admission, started_at.elapsed())
        };
        let (jobs, opens) = tokio::join!(
            join_all((0..1000).map(run_job)),
            join_all((0..50).map(open_tenant)),
        );
        let immediate_jobs = jobs.iter().filter(|(_, delay)| delay.is_zero());
        assert_eq!(immediate_jobs.count(), BACKGROUND_PERMIT_COUNT);
        assert!(
            jobs.iter()
                .any(|(_, delay)| *delay > Duration::from_secs(4))
        );
        assert!(
            opens
                .iter()
                .all(|(_, delay)| *delay < Duration::from_millis(150))
        );
    }
}
