//! Bounds the memory of the large requests and responses that a server holds for its clients.

use std::sync::Arc;

use bytes::Bytes;
use bytesize::ByteSize;
use pagefill_format::TenantName;
use pagefill_runtime::{BudgetScope, ByteBudget};

use crate::{ApiError, ErrorKind};

/// A message of up to this size needs no reservation, so a COMMIT is never refused.
pub(crate) const MAX_UNCOUNTED_BYTES: usize = 64 << 10;
const DEFAULT_MAX_BYTES: usize = 2 << 30;
/// The budget of unconfirmed tokens is smaller by this factor.
const UNCONFIRMED_DIVISOR: u64 = 16;

/// One tenant may use half of it. Clones share their usage.
#[derive(Clone)]
pub(crate) struct BufferBudget {
    confirmed: Arc<ByteBudget<TenantName>>,
    /// For the request bodies whose token the tenant's servers have not seen yet.
    unconfirmed: Arc<ByteBudget<TenantName>>,
}

/// Counts toward the budget until its last clone is dropped.
pub(crate) type Reservation = Arc<pagefill_runtime::Reservation<TenantName>>;

impl Default for BufferBudget {
    fn default() -> Self {
        Self::new(DEFAULT_MAX_BYTES)
    }
}

impl BufferBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            confirmed: ByteBudget::new(max_bytes as u64),
            unconfirmed: ByteBudget::new(max_bytes as u64 / UNCONFIRMED_DIVISOR),
        }
    }

    /// Reserves bytes in a separate budget, whose exhaustion refuses no request.
    pub fn reserve_unconfirmed(
        &self,
        tenant: &TenantName,
        byte_count: usize,
    ) -> Option<Reservation> {
        let mut reservation = self.unconfirmed.create_reservation(tenant.clone());
        reservation.extend_to(byte_count as u64).ok()?;
        Some(Arc::new(reservation))
    }

    /// Fails with `OVERLOADED` if the bytes do not fit, unless they are the only ones. It never
    /// waits, as the holders of the budget may be waiting for the caller's transaction.
    pub fn reserve(&self, tenant: &TenantName, byte_count: usize) -> Result<Reservation, ApiError> {
        let mut reservation = self.confirmed.create_reservation(tenant.clone());
        let Err(scope) = reservation.extend_to(byte_count as u64) else {
            return Ok(Arc::new(reservation));
        };
        let (owner, share) = match scope {
            BudgetScope::Tenant => ("tenant", ""),
            BudgetScope::Server => ("server", ", less what is kept for other tenants"),
        };
        let max_size = ByteSize(self.confirmed.get_max_bytes(scope));
        let message = format!(
            "the {owner}'s unanswered requests and unread responses exceed {max_size}{share}"
        );
        Err(ErrorKind::Overloaded.with_message(message).into())
    }

    pub fn reserve_if_large(
        &self,
        tenant: &TenantName,
        byte_count: usize,
    ) -> Result<Option<Reservation>, ApiError> {
        let reserve = || self.reserve(tenant, byte_count);
        (byte_count > MAX_UNCOUNTED_BYTES).then(reserve).transpose()
    }
}

/// Returns `bytes` in a buffer that holds `reservation` for as long as any part of it is in use.
pub(crate) fn attach_reservation(bytes: Bytes, reservation: Option<Reservation>) -> Bytes {
    struct ReservedBuffer {
        bytes: Bytes,
        _reservation: Reservation,
    }
    impl AsRef<[u8]> for ReservedBuffer {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    match reservation {
        Some(_reservation) => Bytes::from_owner(ReservedBuffer {
            bytes,
            _reservation,
        }),
        None => bytes,
    }
}
