//! Unlinked files in `TMPDIR`, whose total size is limited for each tenant and for the whole process.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytesize::ByteSize;
use pagefill_scratch::VerifiedFile;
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
    /// SQLite reduces an error to a result code, and does not say which connection uses a file.
    static LAST_ERROR: Cell<Option<String>> = const { Cell::new(None) };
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

/// Returns the cause of the last failed read or write of a temporary file on this thread.
pub(crate) fn take_temporary_file_error() -> Option<String> {
    LAST_ERROR.take()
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

/// A file for a VFS to give SQLite for a sort, a temporary table or a statement journal.
/// It is created by its first write, and counts at its greatest length until it is dropped.
#[derive(Default)]
pub struct TemporaryFile {
    file: Option<VerifiedFile>,
    length: u64,
    space: TemporarySpace,
}

impl TemporaryFile {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Fills `buffer` up to the end of the file, and returns the number of bytes read.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.length.saturating_sub(offset).min(buffer.len() as u64) as usize;
        if let Some(file) = &self.file {
            (file.read_exact_at(&mut buffer[..length], offset)).inspect_err(|error| {
                LAST_ERROR.set(Some(format!("cannot read in TMPDIR: {error}")));
            })?;
        }
        Ok(length)
    }

    pub fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let length = self.length.max(offset + data.len() as u64);
        self.modify_file(length, |file| file.write_all_at(data, offset))
    }

    pub fn set_length(&mut self, length: u64) -> io::Result<()> {
        self.modify_file(length, |file| file.set_length(length))
    }

    fn modify_file(
        &mut self,
        new_length: u64,
        modify: impl FnOnce(&VerifiedFile) -> io::Result<()>,
    ) -> io::Result<()> {
        let result = self.space.extend_to(new_length).and_then(|()| {
            let file = (self.file.take()).map_or_else(VerifiedFile::create_unlinked, Ok)?;
            modify(self.file.insert(file))
        });
        match &result {
            Ok(()) => self.length = new_length,
            Err(error) => LAST_ERROR.set(Some(format!("cannot write in TMPDIR: {error}"))),
        }
        result
    }
}
