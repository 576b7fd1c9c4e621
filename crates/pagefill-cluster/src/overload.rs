//! Bounds the opens of a server, so that a lack of CPU does not sustain itself. See
//! `journal/bug-260-burst-of-opens-short-of-cpu.md`.
//!
//! Invariant: timers alone admit the head of the queue, so no open depends on the end of another.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

use pagefill_format::TenantName;
use parking_lot::Mutex;
use tokio::{
    sync::{OnceCell, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, timeout},
};

use crate::{ErrorKind, Node, RequestError};

/// Owner lookups may open this many tenants at once, whatever the scheduling delay.
const GUARANTEED_OPEN_COUNT: usize = 32;
const OPEN_QUEUE_TIMEOUT: Duration = Duration::from_secs(30);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(1);
/// A timer that is later than this indicates a lack of CPU.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(4);
/// After a late timer, an open without a permit waits for this multiple of the timer's delay.
const BACKOFF_FACTOR: u32 = 32;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// Shared by the lookups that wait for the same tenant to open. It is set once they are admitted.
pub(crate) type OpenAdmission = OnceCell<Option<OwnedSemaphorePermit>>;

pub(crate) struct OpenLimit {
    permits: Arc<Semaphore>,
    /// Its holder samples the scheduling delay.
    sampler: tokio::sync::Mutex<()>,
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
    fn join_admission(&self, tenant: &TenantName) -> Arc<OpenAdmission> {
        let mut admissions = self.admissions.lock();
        // Often enough to bound the table, and rarely enough for a burst of opens.
        if admissions.len().is_power_of_two() {
            admissions.retain(|_, admission| admission.strong_count() > 0);
        }
        let entry = admissions.entry(tenant.clone()).or_default();
        let admission = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&admission);
        admission
    }
}

impl Node {
    /// Waits until a lookup may open `tenant`, for at most `OPEN_QUEUE_TIMEOUT`. Returns `None` if
    /// `tenant` is open already.
    pub(crate) async fn admit_open(
        &self,
        tenant: &TenantName,
    ) -> Result<Option<Arc<OpenAdmission>>, RequestError> {
        if self.find_replica(tenant).is_some() {
            return Ok(None);
        }
        let limit = &self.open_limit;
        let wait_for_spare_cpu = async {
            let _sampler = limit.sampler.lock().await;
            if self.find_replica(tenant).is_none() {
                let due_at = Instant::now() + SAMPLE_INTERVAL;
                sleep(SAMPLE_INTERVAL).await;
                let delay = due_at.elapsed();
                if delay > MAX_SCHEDULING_DELAY {
                    sleep(MAX_BACKOFF.min(BACKOFF_FACTOR * delay)).await;
                }
            }
        };
        let admission = limit.join_admission(tenant);
        let wait_in_queue = admission.get_or_init(|| async {
            tokio::select! {
                biased;
                permit = limit.permits.clone().acquire_owned() => permit.ok(),
                () = wait_for_spare_cpu => None,
            }
        });
        if timeout(OPEN_QUEUE_TIMEOUT, wait_in_queue).await.is_err() {
            return Err(ErrorKind::Overloaded.with_message(format!(
                "too many tenants are opening on this server; tenant {tenant} was queued for {OPEN_QUEUE_TIMEOUT:?}"
            )));
        }
        Ok(Some(admission))
    }
}
