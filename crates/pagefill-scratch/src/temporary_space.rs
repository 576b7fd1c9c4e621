//! Limits the total size of the files in `TMPDIR`, for each tenant and for the whole process.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytesize::ByteSize;
use parking_lot::Mutex;

/// One file gets this fraction of the limit, so that a runaway sort fails before other statements do.
const FILE_SHARE_DIVISOR: u64 = 4;
/// One tenant gets this fraction: two files, as a cursor has while it is copied.
const TENANT_SHARE_DIVISOR: u64 = 2;

static MAX_TOTAL_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);
static USAGE: Mutex<Usage> = Mutex::new(Usage {
    total_bytes: 0,
    tenant_bytes: BTreeMap::new(),
});

struct Usage {
    total_bytes: u64,
    /// Has no entry of zero.
    tenant_bytes: BTreeMap<Arc<str>, u64>,
}

thread_local! {
    static TENANT: RefCell<Arc<str>> = RefCell::default();
}

/// Sets the limit, which is absent until then.
pub fn set_temporary_size_limit(limit: ByteSize) {
    MAX_TOTAL_BYTES.store(limit.as_u64(), Relaxed);
}

/// Charges the temporary files that this thread creates from now on to `tenant`.
pub fn set_temporary_file_tenant(tenant: Arc<str>) {
    TENANT.set(tenant);
}

/// The bytes of one file that count toward the limit.
pub struct TemporarySpace {
    tenant: Arc<str>,
    length: u64,
}

impl Default for TemporarySpace {
    /// Charges the tenant of this thread.
    fn default() -> Self {
        Self::new(TENANT.with_borrow(Arc::clone))
    }
}

impl TemporarySpace {
    pub fn new(tenant: Arc<str>) -> Self {
        Self { tenant, length: 0 }
    }

    /// Fails with `ErrorKind::QuotaExceeded` if `length` would exceed a limit.
    pub fn extend_to(&mut self, length: u64) -> io::Result<()> {
        if length <= self.length {
            return Ok(());
        }
        let (added_bytes, max_bytes) = (length - self.length, MAX_TOTAL_BYTES.load(Relaxed));
        let mut usage = USAGE.lock();
        let tenant_bytes = usage.tenant_bytes.get(&self.tenant).unwrap_or(&0) + added_bytes;
        let cause = if length > max_bytes / FILE_SHARE_DIVISOR {
            "one temporary file exceeds a quarter of"
        } else if tenant_bytes > max_bytes / TENANT_SHARE_DIVISOR {
            "the tenant's temporary files exceed half of"
        } else if usage.total_bytes + added_bytes > max_bytes {
            "the server's temporary files exceed"
        } else {
            usage.tenant_bytes.insert(self.tenant.clone(), tenant_bytes);
            usage.total_bytes += added_bytes;
            self.length = length;
            return Ok(());
        };
        let message = format!("{cause} max-temporary-size {}", ByteSize(max_bytes));
        Err(io::Error::new(io::ErrorKind::QuotaExceeded, message))
    }
}

impl Drop for TemporarySpace {
    fn drop(&mut self) {
        if self.length == 0 {
            return;
        }
        let mut usage = USAGE.lock();
        usage.total_bytes -= self.length;
        let tenant_bytes = usage.tenant_bytes.remove(&self.tenant).unwrap_or_default();
        if tenant_bytes > self.length {
            usage
                .tenant_bytes
                .insert(self.tenant.clone(), tenant_bytes - self.length);
        }
    }
}
