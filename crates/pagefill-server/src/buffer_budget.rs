//! Bounds the memory of the large requests and responses that a server holds for its clients.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use bytesize::ByteSize;
use pagefill_format::TenantName;
use parking_lot::Mutex;

use crate::{ApiError, ErrorKind};

/// A message of up to this size needs no reservation, so a COMMIT is never refused.
const MAX_UNCOUNTED_BYTES: usize = 64 << 10;
const DEFAULT_MAX_BYTES: usize = 2 << 30;

/// One tenant may use half of it. Clones share their usage.
#[derive(Clone)]
pub(crate) struct BufferBudget {
    max_bytes: usize,
    usage: Arc<Mutex<Usage>>,
}

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    /// Has no entry of zero.
    tenant_bytes: HashMap<TenantName, usize>,
}

/// Counts toward the budget until its last clone is dropped.
pub(crate) type Reservation = Arc<ReservedBytes>;

pub(crate) struct ReservedBytes {
    usage: Arc<Mutex<Usage>>,
    tenant: TenantName,
    byte_count: usize,
}

impl Default for BufferBudget {
    fn default() -> Self {
        Self::new(DEFAULT_MAX_BYTES)
    }
}

impl BufferBudget {
    pub fn new(max_bytes: usize) -> Self {
        Self {
            max_bytes,
            usage: Arc::default(),
        }
    }

    /// Fails with `OVERLOADED` if the bytes do not fit, unless they are the only ones. It never
    /// waits, as the holders of the budget may be waiting for the caller's transaction.
    pub fn reserve(&self, tenant: &TenantName, byte_count: usize) -> Result<Reservation, ApiError> {
        let mut usage = self.usage.lock();
        let tenant_bytes = usage.tenant_bytes.get(tenant).unwrap_or(&0) + byte_count;
        let total_bytes = usage.total_bytes + byte_count;
        for (scope, used_bytes, max_bytes) in [
            ("tenant", tenant_bytes, self.max_bytes / 2),
            ("server", total_bytes, self.max_bytes),
        ] {
            if used_bytes > max_bytes.max(byte_count) {
                let message = format!(
                    "the {scope}'s unanswered requests and unread responses exceed {}",
                    ByteSize(max_bytes as u64)
                );
                let kind = ErrorKind::Overloaded;
                return Err(kind.with_message(message).into());
            }
        }
        usage.total_bytes = total_bytes;
        usage.tenant_bytes.insert(tenant.clone(), tenant_bytes);
        Ok(Arc::new(ReservedBytes {
            usage: self.usage.clone(),
            tenant: tenant.clone(),
            byte_count,
        }))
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

impl Drop for ReservedBytes {
    fn drop(&mut self) {
        let mut usage = self.usage.lock();
        usage.total_bytes -= self.byte_count;
        let tenant_bytes = usage.tenant_bytes.remove(&self.tenant).unwrap_or_default();
        if tenant_bytes > self.byte_count {
            (usage.tenant_bytes).insert(self.tenant.clone(), tenant_bytes - self.byte_count);
        }
    }
}
