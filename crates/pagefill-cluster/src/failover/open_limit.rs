//! Bounds the opens of a server, so that a lack of CPU does not sustain itself. See
//! `journal/bug-260-burst-of-opens-short-of-cpu.md`.
//!
//! Invariant: timers alone admit the head of the queue, so no open depends on the end of another.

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

/// Owner lookups may open this many tenants at once, whatever the scheduling delay.
const GUARANTEED_OPEN_COUNT: usize = 32;
const OPEN_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
/// A timer that is later than this indicates a lack of CPU.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(4);
/// After a late timer, an open without a permit waits for this multiple of the timer's delay.
const BACKOFF_FACTOR: u32 = 32;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Shared by the lookups that wait for the same tenant to open. It ends once they are admitted, and
/// keeps its position in the queue while any of them waits.
pub(crate) type OpenAdmission = Shared<BoxFuture<'static, Option<Arc<OwnedSemaphorePermit>>>>;

pub(crate) struct OpenLimit {
    permits: Arc<Semaphore>,
    /// Its holder samples the scheduling delay.
    sampler: Arc<tokio::sync::Mutex<()>>,
    admissions: Mutex<HashMap<TenantName, Weak<OpenAdmission>>>,
}

impl Default for OpenLimit {
    fn default() -> Self {
        Self {
            permits: Semaphore::new(GUARANTEED_OPEN_COUNT).into(),
            sampler: Default::default(),
            admissions: Mutex::default(),
        }
    }
}

impl OpenLimit {
    fn create_admission(&self, is_open: impl FnOnce() -> bool + Send + 'static) -> OpenAdmission {
        let (permits, sampler) = (self.permits.clone(), self.sampler.clone());
        let wait_for_spare_cpu = async move {
            let _sampler = sampler.lock().await;
            if !is_open() {
                let due_at = Instant::now() + SAMPLE_INTERVAL;
                sleep(SAMPLE_INTERVAL).await;
                let delay = due_at.elapsed();
                if delay > MAX_SCHEDULING_DELAY {
                    sleep(MAX_BACKOFF.min(BACKOFF_FACTOR * delay)).await;
                }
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

    pub(super) async fn wait_for_admission(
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
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tenant_keeps_its_queue_position_after_its_first_lookup_times_out() {
        let limit = OpenLimit::default();
        let _sampler = limit.sampler.lock().await;
        limit.permits.forget_permits(GUARANTEED_OPEN_COUNT);
        let request_admission = async |tenant: &str, delay_seconds| {
            sleep(Duration::from_secs(delay_seconds)).await;
            let tenant = tenant.parse().unwrap();
            limit.wait_for_admission(&tenant, || false).await
        };
        let add_permit = async {
            sleep(OPEN_QUEUE_TIMEOUT + Duration::from_secs(1)).await;
            limit.permits.add_permits(1);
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
        assert_eq!(limit.permits.available_permits(), 1);
    }
}
