//! Limits the total size of temporary files, for each tenant and for the whole process.

use std::{
    cell::RefCell,
    io,
    sync::{Arc, LazyLock, OnceLock},
};

use bytesize::ByteSize;
use pagefill_runtime::{BudgetScope, ByteBudget, Reservation};

type Budget = LazyLock<Arc<ByteBudget<Arc<str>>>>;

/// All uploads and downloads count as this one tenant, as an upload can have any name. It is no valid name.
pub const TRANSFER_ACCOUNT: &str = "/transfers";
/// One file gets this fraction of the limit, so that a runaway sort fails before other statements do.
const FILE_SHARE_DIVISOR: u64 = 4;
const TRANSFER_SHARE_CAUSE: &str = "the server's uploads and downloads exceed their share of";

/// One tenant gets half of it: two files, as a cursor has while it is copied.
static BUDGET: Budget = LazyLock::new(|| ByteBudget::new(u64::MAX));
/// Divides the share of `TRANSFER_ACCOUNT` among the tenants.
static TRANSFER_BUDGET: Budget = LazyLock::new(|| ByteBudget::new(u64::MAX));
/// Counts the bytes that are within an allowance of `DataDiskSpace`.
static ALLOWED_BYTES: Budget = LazyLock::new(|| ByteBudget::new(u64::MAX));

thread_local! {
    static TENANT: RefCell<Arc<str>> = RefCell::default();
    static UPLOAD_CHECK: RefCell<Option<Arc<UploadCheck>>> = RefCell::default();
}

/// Sets the limit, which is absent until then.
pub fn set_temporary_size_limit(limit: ByteSize) {
    BUDGET.set_max_bytes(limit.as_u64());
    TRANSFER_BUDGET.set_max_bytes(BUDGET.get_max_bytes(BudgetScope::Tenant));
}

/// Charges the temporary files that this thread creates from now on to `tenant`.
pub fn set_temporary_file_tenant(tenant: Arc<str>) {
    TENANT.set(tenant);
    UPLOAD_CHECK.set(None);
}

/// The files that the checks of one upload create.
struct UploadCheck {
    upload_length: u64,
    /// Counts their bytes, and has no limit.
    files: Arc<ByteBudget<Arc<str>>>,
    /// The message of their first `ErrorKind::ResourceBusy`, which SQLite reduces to a result code.
    busy_message: OnceLock<String>,
}

/// Runs `check` of an upload of `upload_length` bytes, and charges its files to `TRANSFER_ACCOUNT`.
/// Fails with `ErrorKind::ResourceBusy`, whatever `check` returns, if a file was refused that will
/// fit once other files are closed.
pub fn run_upload_check<T>(upload_length: u64, check: impl FnOnce() -> T) -> io::Result<T> {
    let state = Arc::new(UploadCheck {
        upload_length,
        files: ByteBudget::new(u64::MAX),
        busy_message: OnceLock::new(),
    });
    set_temporary_file_tenant(TRANSFER_ACCOUNT.into());
    UPLOAD_CHECK.set(Some(state.clone()));
    let output = check();
    UPLOAD_CHECK.set(None);
    (state.busy_message.get()).map_or(Ok(output), |message| {
        Err(io::Error::new(io::ErrorKind::ResourceBusy, message.clone()))
    })
}

/// The bytes of one file that count toward the limit.
pub struct TemporarySpace {
    reservation: Reservation<Arc<str>>,
    /// Present for the file of an upload or a download.
    transfer_reservation: Option<Reservation<Arc<str>>>,
    /// Present for a file of an upload's checks, with its part of `UploadCheck::files`.
    upload_check: Option<(Arc<UploadCheck>, Reservation<Arc<str>>)>,
}

impl Default for TemporarySpace {
    /// Charges the tenant of this thread.
    fn default() -> Self {
        let upload_check = UPLOAD_CHECK.with_borrow(Clone::clone).map(|check| {
            let reservation = check.files.create_reservation(TRANSFER_ACCOUNT.into());
            (check, reservation)
        });
        Self {
            upload_check,
            ..Self::new(TENANT.with_borrow(Arc::clone))
        }
    }
}

impl TemporarySpace {
    pub fn new(tenant: Arc<str>) -> Self {
        Self {
            reservation: BUDGET.create_reservation(tenant),
            transfer_reservation: None,
            upload_check: None,
        }
    }

    /// Returns the space of an upload or a download of `tenant`.
    pub fn for_transfer(tenant: Arc<str>) -> Self {
        Self {
            transfer_reservation: Some(TRANSFER_BUDGET.create_reservation(tenant)),
            ..Self::new(TRANSFER_ACCOUNT.into())
        }
    }

    /// Fails with `ErrorKind::QuotaExceeded` if `length` would exceed a limit. A transfer or its
    /// check fails with `ErrorKind::ResourceBusy` instead, if `length` will fit once other files are closed.
    pub fn extend_to(&mut self, length: u64) -> io::Result<()> {
        use io::ErrorKind::{QuotaExceeded, ResourceBusy};
        let max_bytes = BUDGET.get_max_bytes(BudgetScope::Server);
        let fits_alone = self.upload_check.as_mut().is_some_and(|(check, own)| {
            own.extend_to(length).expect("its budget has no limit");
            check.upload_length + own.get_tenant_bytes()
                <= BUDGET.get_max_bytes(BudgetScope::Tenant)
        });
        let (kind, cause) = if length > max_bytes / FILE_SHARE_DIVISOR {
            (QuotaExceeded, "one temporary file exceeds a quarter of")
        } else if let Some(transfer) = &mut self.transfer_reservation {
            let cause = match transfer.extend_to(length) {
                Ok(()) if self.reservation.extend_to(length).is_ok() => return Ok(()),
                Err(BudgetScope::Tenant) => {
                    "the tenant's uploads and downloads exceed a quarter of"
                }
                _ => TRANSFER_SHARE_CAUSE,
            };
            (ResourceBusy, cause)
        } else {
            match self.reservation.extend_to(length) {
                Ok(()) => return Ok(()),
                Err(_) if fits_alone => (ResourceBusy, TRANSFER_SHARE_CAUSE),
                Err(BudgetScope::Tenant) => {
                    (QuotaExceeded, "the tenant's temporary files exceed half of")
                }
                Err(BudgetScope::Server) => (
                    QuotaExceeded,
                    "the server's temporary files exceed, with what is kept for other tenants,",
                ),
            }
        };
        let message = format!("{cause} max-temporary-size {}", ByteSize(max_bytes));
        if let (ResourceBusy, Some((check, _))) = (kind, &self.upload_check) {
            _ = check.busy_message.set(message.clone());
        }
        Err(io::Error::new(kind, message))
    }
}

/// The space of a file beside a large database. The tenant's files have an allowance together, and
/// only their bytes beyond it count toward the limit.
pub struct DataDiskSpace {
    allowance_bytes: u64,
    allowed: Reservation<Arc<str>>,
    excess: TemporarySpace,
}

impl DataDiskSpace {
    /// Charges the tenant of this thread.
    pub fn new(allowance_bytes: u64) -> Self {
        Self {
            allowance_bytes,
            allowed: ALLOWED_BYTES.create_reservation(TENANT.with_borrow(Arc::clone)),
            excess: TemporarySpace::default(),
        }
    }

    /// Fails with `ErrorKind::QuotaExceeded` if `length` would exceed a limit.
    pub fn extend_to(&mut self, length: u64) -> io::Result<()> {
        let unused_bytes = (self.allowance_bytes).saturating_sub(self.allowed.get_tenant_bytes());
        let allowed_bytes = length.min(self.allowed.get_byte_count() + unused_bytes);
        (self.allowed.extend_to(allowed_bytes)).expect("its budget has no limit");
        (self.excess.extend_to(length - allowed_bytes)).map_err(|error| {
            let allowance = ByteSize(self.allowance_bytes);
            let message = format!("beyond the {allowance} for a database of this size, {error}");
            io::Error::new(error.kind(), message)
        })
    }
}
