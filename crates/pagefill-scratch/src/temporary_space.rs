//! Limits the total size of the files in `TMPDIR`, for each tenant and for the whole process.

use std::{
    cell::RefCell,
    io,
    sync::{Arc, LazyLock},
};

use bytesize::ByteSize;
use pagefill_runtime::{BudgetScope, ByteBudget, Reservation};

/// One file gets this fraction of the limit, so that a runaway sort fails before other statements do.
const FILE_SHARE_DIVISOR: u64 = 4;

/// One tenant gets half of it: two files, as a cursor has while it is copied.
static BUDGET: LazyLock<Arc<ByteBudget<Arc<str>>>> = LazyLock::new(|| ByteBudget::new(u64::MAX));

thread_local! {
    static TENANT: RefCell<Arc<str>> = RefCell::default();
}

/// Sets the limit, which is absent until then.
pub fn set_temporary_size_limit(limit: ByteSize) {
    BUDGET.set_max_bytes(limit.as_u64());
}

/// Charges the temporary files that this thread creates from now on to `tenant`.
pub fn set_temporary_file_tenant(tenant: Arc<str>) {
    TENANT.set(tenant);
}

/// The bytes of one file that count toward the limit.
pub struct TemporarySpace(Reservation<Arc<str>>);

impl Default for TemporarySpace {
    /// Charges the tenant of this thread.
    fn default() -> Self {
        Self::new(TENANT.with_borrow(Arc::clone))
    }
}

impl TemporarySpace {
    pub fn new(tenant: Arc<str>) -> Self {
        Self(BUDGET.create_reservation(tenant))
    }

    /// Fails with `ErrorKind::QuotaExceeded` if `length` would exceed a limit.
    pub fn extend_to(&mut self, length: u64) -> io::Result<()> {
        let max_bytes = BUDGET.get_max_bytes(BudgetScope::Server);
        let cause = if length > max_bytes / FILE_SHARE_DIVISOR {
            "one temporary file exceeds a quarter of"
        } else {
            match self.0.extend_to(length) {
                Ok(()) => return Ok(()),
                Err(BudgetScope::Tenant) => "the tenant's temporary files exceed half of",
                Err(BudgetScope::Server) => "the server's temporary files exceed",
            }
        };
        let message = format!("{cause} max-temporary-size {}", ByteSize(max_bytes));
        Err(io::Error::new(io::ErrorKind::QuotaExceeded, message))
    }
}
