//! Bounds the unanswered requests of one WebSocket.
//!
//! Reading pauses while they fill the connection's window, except while a transaction waits for its
//! client: its COMMIT may be unread, behind requests that wait for its write lock.

use std::sync::Arc;

use pagefill_format::TenantName;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::buffer_budget::Reservation;
use crate::sql::MAX_REQUEST_BYTES;
use crate::{ApiError, BufferBudget};

const WINDOW_BYTES: usize = MAX_REQUEST_BYTES;
/// A request counts as at least this large.
const MIN_REQUEST_BYTES: usize = WINDOW_BYTES / 4096;

pub(super) struct FlowControl {
    buffers: BufferBudget,
    tenant: TenantName,
    window: Arc<Semaphore>,
    /// Each unanswered request holds a strong reference.
    requests: Arc<()>,
    /// Each stream that waits for the next request of its transaction holds a strong reference.
    idle_transactions: Arc<()>,
    transaction_became_idle: Notify,
}

/// Held until a request's response has been sent.
pub(super) struct Admission {
    _request: Arc<()>,
    _permits: Option<OwnedSemaphorePermit>,
    _reservation: Option<Reservation>,
}

impl FlowControl {
    pub fn new(buffers: BufferBudget, tenant: TenantName) -> Self {
        Self {
            buffers,
            tenant,
            window: Semaphore::new(WINDOW_BYTES).into(),
            requests: Arc::default(),
            idle_transactions: Arc::default(),
            transaction_became_idle: Notify::new(),
        }
    }

    pub fn has_unanswered_request(&self) -> bool {
        Arc::strong_count(&self.requests) > 1
    }

    pub fn has_idle_transaction(&self) -> bool {
        Arc::strong_count(&self.idle_transactions) > 1
    }

    /// A transaction counts as idle until the result is dropped.
    pub fn track_idle_transaction(&self) -> Arc<()> {
        let reference = self.idle_transactions.clone();
        self.transaction_became_idle.notify_one();
        reference
    }

    /// Waits until a request of `byte_count` bytes may be queued. With an error, only that may be.
    pub async fn admit_request(&self, byte_count: usize) -> (Admission, Option<ApiError>) {
        let (mut reservation, refusal) =
            match self.buffers.reserve_if_large(&self.tenant, byte_count) {
                Ok(reservation) => (reservation, None),
                Err(error) => (None, Some(error)),
            };
        let queued_bytes = match refusal {
            Some(_) => MIN_REQUEST_BYTES,
            None => byte_count.clamp(MIN_REQUEST_BYTES, WINDOW_BYTES),
        };
        // Outside the window, small requests count toward the budget too.
        let bypass_window = async {
            loop {
                if self.has_idle_transaction() {
                    reservation = reservation
                        .take()
                        .or_else(|| self.buffers.reserve(&self.tenant, queued_bytes).ok());
                    if reservation.is_some() {
                        return;
                    }
                }
                self.transaction_became_idle.notified().await;
            }
        };
        let permits = tokio::select! {
            biased;
            permits = self.window.clone().acquire_many_owned(queued_bytes as u32) => permits.ok(),
            () = bypass_window => None,
        };
        let admission = Admission {
            _request: self.requests.clone(),
            _permits: permits,
            _reservation: reservation,
        };
        (admission, refusal)
    }
}
