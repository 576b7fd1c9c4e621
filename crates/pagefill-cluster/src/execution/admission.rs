//! Bounds the requests and threads of a tenant and of the server.
//!
//! Invariant: requests that wait for the store hold only a part of each limit, so a request whose
//! pages are local neither queues behind them nor is refused because of them.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use derive_new::new;
use futures::FutureExt;
use pagefill_sqlite::Workload;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::{
    error::{ErrorKind, RequestError},
    message::workload::has_write_statement,
    replication::replica::Replica,
};

const BYTES_PER_PERMIT: usize = 256 << 10;

/// One permit of the tenant and one of the server.
pub(crate) type Permits = [OwnedSemaphorePermit; 2];

/// Bounds the handlers that wait for an owner lookup. A handler outlives its call, so the oldest one
/// is evicted. Refusing the newest would let abandoned calls lock out the others.
#[derive(Default)]
struct WaiterLimit {
    capacity: usize,
    next_id: AtomicU64,
    /// Dropping a sender evicts its waiter.
    senders: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

struct WaiterGuard<'a>(&'a WaiterLimit, u64);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.senders.lock().remove(&self.1);
    }
}

impl WaiterLimit {
    fn new(capacity: usize) -> Self {
        Self {
            capacity,
            ..Self::default()
        }
    }

    /// Counts as a waiter from its first poll. Returns once there are `capacity` later waiters.
    async fn wait_for_eviction(&self) {
        let guard = WaiterGuard(self, self.next_id.fetch_add(1, Relaxed));
        let (sender, receiver) = oneshot::channel();
        {
            let mut senders = self.senders.lock();
            senders.insert(guard.1, sender);
            if senders.len() > self.capacity {
                senders.pop_first();
            }
        }
        _ = receiver.await;
    }
}

pub(crate) struct RequestLimits {
    lookup_waiters: WaiterLimit,
    requests: Arc<Semaphore>,
    /// The admitted requests that have missed a page.
    cold_requests: Arc<Semaphore>,
    threads: Arc<Semaphore>,
    /// The threads that may block on a missing page.
    cold_threads: Arc<Semaphore>,
    /// More such threads, for jobs of which run-ahead predicts no miss.
    reserve_threads: Arc<Semaphore>,
    /// The reserve of jobs that may wait for the write lock, whose holder may wait for the store.
    writer_reserve_threads: Arc<Semaphore>,
}

impl RequestLimits {
    fn new(request_count: usize, thread_count: usize) -> Self {
        Self {
            lookup_waiters: WaiterLimit::new(request_count),
            requests: Semaphore::new(request_count).into(),
            cold_requests: Semaphore::new(request_count * 3 / 4).into(),
            threads: Semaphore::new(thread_count).into(),
            cold_threads: Semaphore::new(thread_count * 3 / 4).into(),
            reserve_threads: Semaphore::new(thread_count / 8).into(),
            writer_reserve_threads: Semaphore::new(thread_count / 16).into(),
        }
    }

    pub fn for_tenant() -> Self {
        Self::new(1024, 128)
    }

    /// The runtime needs this many blocking threads, and some more.
    pub fn for_server() -> Self {
        Self::new(8192, 768)
    }
}

struct TenantLimits(RequestLimits);

impl Default for TenantLimits {
    fn default() -> Self {
        Self(RequestLimits::for_tenant())
    }
}

fn get_tenant_limits(replica: &Replica) -> &RequestLimits {
    &replica.extensions.get::<TenantLimits>().0
}

#[derive(new)]
pub(crate) struct Admission {
    #[new(value = "RequestLimits::for_server()")]
    limits: RequestLimits,
}

impl Admission {
    /// A large request takes several permits, which bounds the memory of those that wait.
    fn try_acquire_permits(
        &self,
        replica: &Replica,
        select: fn(&RequestLimits) -> &Arc<Semaphore>,
        byte_count: usize,
        activity: &str,
    ) -> Result<Permits, RequestError> {
        let acquire = |limits, scope: &str| {
            let permit_count = 1 + (byte_count / BYTES_PER_PERMIT) as u32;
            let permit = select(limits).clone().try_acquire_many_owned(permit_count);
            permit.map_err(|_| {
                ErrorKind::Overloaded
                    .with_message(format!("too many requests are {activity} {scope}"))
            })
        };
        Ok([
            acquire(get_tenant_limits(replica), "in this tenant")?,
            acquire(&self.limits, "on this server")?,
        ])
    }

    async fn acquire_permits(
        &self,
        replica: &Replica,
        select: fn(&RequestLimits) -> &Arc<Semaphore>,
    ) -> Permits {
        let acquire = async |limits| {
            let permit = select(limits).clone().acquire_owned().await;
            permit.expect("the semaphore is never closed")
        };
        [
            acquire(get_tenant_limits(replica)).await,
            acquire(&self.limits).await,
        ]
    }

    /// Refuses at once when too many requests are waiting, in the tenant or on the server.
    pub fn admit_request(
        &self,
        replica: &Replica,
        byte_count: usize,
    ) -> Result<Permits, RequestError> {
        replica.request_count.fetch_add(1, Relaxed);
        self.try_acquire_permits(replica, |limits| &limits.requests, byte_count, "waiting")
    }

    /// Runs `wait` until it ends, or too many later requests wait for a lookup in the tenant or on the server.
    pub async fn limit_lookup_wait<T>(
        &self,
        replica: &Replica,
        wait: impl Future<Output = Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let scope = tokio::select! {
            biased;
            result = wait => return result,
            () = get_tenant_limits(replica).lookup_waiters.wait_for_eviction() => "in this tenant",
            () = self.limits.lookup_waiters.wait_for_eviction() => "on this server",
        };
        Err(ErrorKind::Overloaded.with_message(format!(
            "too many requests are waiting for an owner {scope}"
        )))
    }

    /// Refuses an admitted request that has missed a page, when too many others have.
    pub(super) fn admit_cold_request(
        &self,
        replica: &Replica,
        byte_count: usize,
    ) -> Result<Permits, RequestError> {
        let activity = "waiting for the object store";
        self.try_acquire_permits(
            replica,
            |limits| &limits.cold_requests,
            byte_count,
            activity,
        )
    }

    pub(super) async fn acquire_thread(&self, replica: &Replica) -> Permits {
        (self.acquire_permits(replica, |limits| &limits.threads)).await
    }

    /// Must precede `acquire_thread` for a job that may block on a missing page.
    pub(super) async fn acquire_cold_thread(
        &self,
        replica: &Replica,
        workload: &Arc<Workload>,
        may_write: bool,
    ) -> Permits {
        let mut cold = std::pin::pin!(self.acquire_permits(replica, |limits| &limits.cold_threads));
        // Tokio's cooperative yield must not cause a run-ahead pass.
        if let Some(permits) = tokio::task::unconstrained(&mut cold).now_or_never() {
            return permits;
        }
        let reserve = async {
            if replica.database.predicts_miss(workload).await {
                std::future::pending::<()>().await;
            }
            // `may_write` is also true for a read on a stream that has stored SQL.
            let permits = match may_write && has_write_statement(workload).await {
                true => self.acquire_permits(replica, |limits| &limits.writer_reserve_threads),
                false => self.acquire_permits(replica, |limits| &limits.reserve_threads),
            };
            permits.await
        };
        tokio::select! { biased; permits = cold => permits, permits = reserve => permits }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_waiter_is_evicted_only_by_live_waiters() {
        let limit = WaiterLimit::new(2);
        let add_waiter = || {
            let mut waiter = Box::pin(limit.wait_for_eviction());
            assert!(waiter.as_mut().now_or_never().is_none());
            waiter
        };
        let mut oldest = add_waiter();
        drop(add_waiter());
        let second = add_waiter();
        assert!(oldest.as_mut().now_or_never().is_none());
        let _third = add_waiter();
        assert!(oldest.now_or_never().is_some());
        assert!(second.now_or_never().is_none());
    }
}
