//! The files of a volume.
//!
//! | File | Contents |
//! |---|---|
//! | `pages.incomplete` or `database.sqlite` | The pages. The name is the incomplete marker. |
//! | `checksums` | Four bytes for each page, which every read verifies. |
//! | `presence` | Which pages were present, and at which txid, before the last sync. |

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::RangeInclusive,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use memmap2::{MmapRaw, UncheckedAdvice};
use pagefill_format::{
    HistoryMark, PageNumber, PageSize, TenantName, compute_checksum, envelope::Envelope,
};
use pagefill_storage::Writeback;
use parking_lot::RwLock;
use roaring::RoaringBitmap;
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use serde::{Deserialize, Serialize};

const INCOMPLETE_NAME: &str = "pages.incomplete";
const COMPLETE_NAME: &str = "database.sqlite";
const CHECKSUMS_NAME: &str = "checksums";
const PRESENCE_NAME: &str = "presence";
const CHECKSUM_ALLOCATION_BYTES: u64 = 64 << 10;
/// How many syncs the checksums may be ahead of the presence file.
const MAX_SYNC_COUNT_LEAD: u32 = 1 << 10;

/// Invariant: each page of `pages` that no commit after `mark` changes has the right contents on
/// disk, or fails its checksum.
#[derive(Serialize, Deserialize)]
pub(crate) struct Presence {
    pub tenant: TenantName,
    pub mark: HistoryMark,
    pub pages: RoaringBitmap,
    /// Entry 0 of the checksums is at least this, unless they are from before the sync.
    pub sync_count: u32,
}

impl Envelope for Presence {
    const NAME: &'static str = "presence file";
    const MAGIC: [u8; 4] = *b"PFPR";
    const VERSION: u8 = 1;
}

impl Presence {
    /// Returns `None` if it is absent, damaged or newer than the other files. No page is then present.
    pub fn read(directory: &Path) -> Option<Self> {
        let presence = Self::decode(&fs::read(directory.join(PRESENCE_NAME)).ok()?).ok()?;
        let mut sync_count = [0; 4];
        File::open(directory.join(CHECKSUMS_NAME))
            .ok()?
            .read_exact_at(&mut sync_count, 0)
            .ok()?;
        (u32::from_ne_bytes(sync_count).wrapping_sub(presence.sync_count) <= MAX_SYNC_COUNT_LEAD)
            .then_some(presence)
    }
}

pub(crate) struct Handles {
    pages: Arc<File>,
    checksum_file: File,
    checksums: RwLock<MmapRaw>,
}

/// A new volume's files are created by its first write, so that no first query waits for the disk.
pub(crate) struct LocalFile {
    pub directory: PathBuf,
    page_size: PageSize,
    handles: OnceLock<Handles>,
    page_count: AtomicU32,
    is_named_complete: AtomicBool,
    /// Starts at a random value, so that one run's presence file never matches another's checksums.
    sync_count: AtomicU32,
    /// Derived from the tenant's name, so that another tenant's pages fail their checksums.
    checksum_seed: u32,
}

fn open_file(path: PathBuf) -> io::Result<File> {
    File::options()
        .read(true)
        .write(true)
        .create(true)
        .truncate(false)
        .open(path)
        // Only the file's owner may set the flag, and it saves a little time on each read.
        .inspect(|file| _ = fcntl_setfl(file, OFlags::NOATIME))
}

/// Starts loading `value` into the CPU's cache, so that the load overlaps a system call.
fn prefetch_cache_line<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch has no effect that a program can observe.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}

/// Allocates the blocks first, so that no store to the mapping can fault for lack of space.
fn map_checksums(file: &File, page_count: u32) -> io::Result<MmapRaw> {
    let length = (4 * (u64::from(page_count) + 1)).next_multiple_of(CHECKSUM_ALLOCATION_BYTES);
    fallocate(file, FallocateFlags::empty(), 0, length)?;
    let checksums = MmapRaw::map_raw(file)?;
    checksums.advise(memmap2::Advice::Random)?;
    Ok(checksums)
}

impl LocalFile {
    pub fn new(directory: PathBuf, tenant: &TenantName, page_size: PageSize) -> Self {
        Self {
            directory,
            page_size,
            handles: OnceLock::new(),
            page_count: 0.into(),
            is_named_complete: false.into(),
            sync_count: fastrand::u32(..).into(),
            checksum_seed: compute_checksum(&[tenant.as_str().as_bytes()]),
        }
    }

    /// Opens the files that are in the directory, and creates the rest.
    pub fn open(&self, page_count: u32) -> io::Result<&Handles> {
        fs::create_dir_all(&self.directory)?;
        self.is_named_complete
            .store(self.directory.join(COMPLETE_NAME).exists(), Relaxed);
        let (pages, checksum_file) = (
            open_file(self.get_path())?,
            open_file(self.directory.join(CHECKSUMS_NAME))?,
        );
        let checksums = map_checksums(&checksum_file, page_count)?.into();
        Ok(self.handles.get_or_init(|| Handles {
            pages: pages.into(),
            checksum_file,
            checksums,
        }))
    }

    /// Returns the open files, or else replaces whatever the directory holds with empty ones.
    fn get_or_create_handles(&self) -> io::Result<&Handles> {
        self.handles
            .get()
            .map_or_else(|| self.delete().and_then(|()| self.open(0)), Ok)
    }

    pub fn delete(&self) -> io::Result<()> {
        if self.directory.exists() {
            fs::remove_dir_all(&self.directory)
        } else {
            Ok(())
        }
    }

    /// Returns a directory on the same disk that exists before the volume's own does.
    pub fn get_parent_directory(&self) -> &Path {
        self.directory.parent().unwrap_or(&self.directory)
    }

    pub fn is_named_complete(&self) -> bool {
        self.is_named_complete.load(Relaxed)
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.join(if self.is_named_complete() {
            COMPLETE_NAME
        } else {
            INCOMPLETE_NAME
        })
    }

    /// Returns the disk space that the pages and checksums occupy.
    pub fn measure_disk_usage(&self) -> u64 {
        self.handles
            .get()
            .into_iter()
            .flat_map(|handles| [&*handles.pages, &handles.checksum_file])
            .flat_map(|file| file.metadata())
            .map(|metadata| metadata.blocks() * 512)
            .sum()
    }

    fn with_checksum<T>(
        &self,
        page_number: PageNumber,
        access: impl FnOnce(&AtomicU32) -> T,
    ) -> Option<T> {
        let checksums = self.handles.get()?.checksums.read();
        // SAFETY: the mapping is page-aligned, is `len()` bytes long, and lives while the guard is
        // held. This process accesses it through atomics only, and the server's lock on its data
        // directory keeps other servers from resizing the file.
        let entries = unsafe {
            std::slice::from_raw_parts(checksums.as_ptr().cast::<AtomicU32>(), checksums.len() / 4)
        };
        entries.get(page_number as usize).map(access)
    }

    fn compute_page_checksum(&self, page_number: PageNumber, page: &[u8]) -> u32 {
        compute_checksum(&[page]) ^ page_number ^ self.checksum_seed
    }

    /// Returns false if the page is unreadable or fails its checksum.
    pub fn read_page(&self, page_number: PageNumber, page: &mut [u8]) -> bool {
        let (Some(handles), offset) = (
            self.handles.get(),
            self.page_size.to_byte_offset(page_number),
        ) else {
            return false;
        };
        let is_valid = |entry: &AtomicU32| {
            // SQLite recycles its least recently used buffer, which has left the CPU's cache too.
            prefetch_cache_line(entry);
            page.iter()
                .step_by(64)
                .take(64)
                .for_each(prefetch_cache_line);
            // libc's `pread` is a cancellation point, which costs two more atomic operations.
            let is_read = rustix::io::pread(&handles.pages, &mut *page, offset) == Ok(page.len())
                || handles.pages.read_exact_at(page, offset).is_ok();
            is_read && entry.load(Relaxed) == self.compute_page_checksum(page_number, page)
        };
        self.with_checksum(page_number, is_valid) == Some(true)
    }

    /// `pages` ascend, and lie within the size last given to `resize`.
    pub fn write_pages(&self, pages: &[(PageNumber, Bytes)]) -> io::Result<()> {
        pagefill_storage::write_pages(&self.get_or_create_handles()?.pages, self.page_size, pages)?;
        for (page_number, page) in pages {
            let checksum = self.compute_page_checksum(*page_number, page);
            self.with_checksum(*page_number, |entry| entry.store(checksum, Relaxed));
        }
        Ok(())
    }

    /// Drops the checksums from this process's resident memory, which would otherwise grow with the database.
    pub fn unmap_checksums(&self) -> io::Result<()> {
        let Some(handles) = self.handles.get() else {
            return Ok(());
        };
        let checksums = handles.checksums.read();
        // SAFETY: the mapping is shared and backed by a file, so dropping its pages changes no contents.
        unsafe { checksums.unchecked_advise(UncheckedAdvice::DontNeed) }
    }

    pub fn resize(&self, page_count: u32) -> io::Result<()> {
        let handles = self.get_or_create_handles()?;
        if self.page_count.load(Relaxed) != page_count {
            if self.with_checksum(page_count, |_| ()).is_none() {
                let checksums = map_checksums(&handles.checksum_file, page_count)?;
                *handles.checksums.write() = checksums;
            }
            handles
                .pages
                .set_len(self.page_size.to_byte_count(page_count))?;
            self.page_count.store(page_count, Relaxed);
        }
        Ok(())
    }

    pub fn create_writeback(&self) -> io::Result<Writeback> {
        let pages = self.get_or_create_handles()?.pages.clone();
        Ok(Writeback::new(pages, self.page_size))
    }

    pub fn punch_hole(&self, pages: RangeInclusive<PageNumber>) -> io::Result<()> {
        let (offset, length) = (
            self.page_size.to_byte_offset(*pages.start()),
            self.page_size
                .to_byte_count(pages.end() - pages.start() + 1),
        );
        Ok(fallocate(
            &self.get_or_create_handles()?.pages,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length,
        )?)
    }

    /// Durably sets or clears the incomplete marker.
    pub fn rename(&self, is_complete: bool) -> io::Result<()> {
        if self.is_named_complete() != is_complete {
            fs::rename(
                self.get_path(),
                self.directory.join(if is_complete {
                    COMPLETE_NAME
                } else {
                    INCOMPLETE_NAME
                }),
            )?;
            self.is_named_complete.store(is_complete, Relaxed);
            File::open(&self.directory)?.sync_all()?;
        }
        Ok(())
    }

    /// Makes every earlier page write durable, and only then records `pages` as present at `mark`.
    pub fn sync(
        &self,
        tenant: TenantName,
        mark: HistoryMark,
        pages: RoaringBitmap,
    ) -> io::Result<()> {
        let handles = self.get_or_create_handles()?;

        let sync_count = self.sync_count.fetch_add(1, Relaxed);
        self.with_checksum(0, |entry| entry.store(sync_count, Relaxed));
        let presence = Presence {
            tenant,
            mark,
            pages,
            sync_count,
        };
        handles.pages.sync_data()?;
        handles.checksum_file.sync_data()?;
        self.unmap_checksums()?;
        let temporary_path = self.directory.join(PRESENCE_NAME).with_extension("new");
        let mut temporary = File::create(&temporary_path)?;
        temporary.write_all(&presence.encode())?;
        temporary.sync_data()?;
        fs::rename(temporary_path, self.directory.join(PRESENCE_NAME))
    }
}
