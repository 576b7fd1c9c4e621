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
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use memmap2::{MmapRaw, UncheckedAdvice};
use pagefill_format::{
    HistoryMark, PageNumber, PageSize, TenantName, compute_checksum, envelope::Envelope,
};
use pagefill_storage::Writeback;
use roaring::RoaringBitmap;
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use serde::{Deserialize, Serialize};

use crate::file_cache::{FileCache, HandleSlot};

const INCOMPLETE_NAME: &str = "pages.incomplete";
const COMPLETE_NAME: &str = "database.sqlite";
const CHECKSUMS_NAME: &str = "checksums";
const PRESENCE_NAME: &str = "presence";
const CHECKSUM_ALLOCATION_BYTES: u64 = 4 << 10;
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
    checksums: MmapRaw,
}

impl Handles {
    /// Entry 0 holds the sync count, and entry N the checksum of page N.
    fn get_checksum_entry(&self, page_number: PageNumber) -> Option<&AtomicU32> {
        // SAFETY: the mapping is page-aligned, is `len()` bytes long, and lives as long as `self`.
        // This process accesses it through atomics only, and the server's lock on its data
        // directory keeps other servers from resizing the file.
        let entries = unsafe {
            std::slice::from_raw_parts(
                self.checksums.as_ptr().cast::<AtomicU32>(),
                self.checksums.len() / 4,
            )
        };
        entries.get(page_number as usize)
    }

    fn store_checksum(&self, page_number: PageNumber, checksum: u32) {
        if let Some(entry) = self.get_checksum_entry(page_number) {
            entry.store(checksum, Relaxed);
        }
    }
}

/// A new volume's files are created by its first write, so that no first query waits for the disk.
pub(crate) struct LocalFile {
    pub directory: PathBuf,
    page_size: PageSize,
    cache: Arc<FileCache>,
    /// Its write lock also excludes a rename while the files are being opened.
    slot: Arc<HandleSlot>,
    /// Whether the files in the directory are this volume's.
    has_files: AtomicBool,
    /// The length that this run last gave the file.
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
    pub fn new(
        directory: PathBuf,
        tenant: &TenantName,
        page_size: PageSize,
        cache: Arc<FileCache>,
    ) -> Self {
        Self {
            directory,
            page_size,
            cache,
            slot: Arc::default(),
            has_files: false.into(),
            page_count: 0.into(),
            is_named_complete: false.into(),
            sync_count: fastrand::u32(..).into(),
            checksum_seed: compute_checksum(&[tenant.as_str().as_bytes()]),
        }
    }

    /// Opens the files, with checksums for at least `page_count` pages, unless they are open already.
    fn open_handles(&self, page_count: u32) -> io::Result<Arc<Handles>> {
        let mut slot = self.slot.handles.write();
        self.slot.record_use();
        if let Some(handles) = &*slot
            && handles.get_checksum_entry(page_count).is_some()
        {
            return Ok(handles.clone());
        }
        if !self.has_files.load(Relaxed) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let (pages, checksum_file) = match &*slot {
            // A new descriptor might not report an earlier write's failure.
            Some(handles) => (handles.pages.clone(), handles.checksum_file.try_clone()?),
            None => {
                fs::create_dir_all(&self.directory)?;
                let checksum_file = open_file(self.directory.join(CHECKSUMS_NAME))?;
                (open_file(self.get_path())?.into(), checksum_file)
            }
        };
        let page_count = page_count.max(self.page_count.load(Relaxed));
        let handles = Arc::new(Handles {
            pages,
            checksums: map_checksums(&checksum_file, page_count)?,
            checksum_file,
        });
        if slot.replace(handles.clone()).is_none() {
            self.cache.insert(&self.slot);
        }
        Ok(handles)
    }

    /// Takes over the files of an earlier run, and creates those that are missing.
    pub fn adopt_files(&self, page_count: u32) -> io::Result<()> {
        (self.is_named_complete).store(self.directory.join(COMPLETE_NAME).exists(), Relaxed);
        self.has_files.store(true, Relaxed);
        self.open_handles(page_count).map(drop)
    }

    /// Closes the files for good, as another volume may take over the directory.
    pub fn forbid_reopening(&self) {
        let mut slot = self.slot.handles.write();
        self.has_files.store(false, Relaxed);
        *slot = None;
    }

    /// Opens the files for a write. The first one replaces whatever the directory holds.
    fn get_or_create_handles(&self, page_count: u32) -> io::Result<Arc<Handles>> {
        if !self.has_files.load(Relaxed) {
            self.delete()?;
            self.has_files.store(true, Relaxed);
        }
        let is_mapped = |handles: &Arc<Handles>| handles.get_checksum_entry(page_count).is_some();
        let handles = self.slot.handles.read().clone().filter(is_mapped);
        self.slot.record_use();
        handles.map_or_else(|| self.open_handles(page_count), Ok)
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
        [self.get_path(), self.directory.join(CHECKSUMS_NAME)]
            .iter()
            .filter(|_| self.has_files.load(Relaxed))
            .flat_map(fs::metadata)
            .map(|metadata| metadata.blocks() * 512)
            .sum()
    }

    fn compute_page_checksum(&self, page_number: PageNumber, page: &[u8]) -> u32 {
        compute_checksum(&[page]) ^ page_number ^ self.checksum_seed
    }

    /// Returns false if the page is unreadable or fails its checksum.
    pub fn read_page(&self, page_number: PageNumber, page: &mut [u8]) -> bool {
        let offset = self.page_size.to_byte_offset(page_number);
        let mut read = |handles: &Handles| {
            let entry = handles.get_checksum_entry(page_number)?;
            // SQLite recycles its least recently used buffer, which has left the CPU's cache too.
            prefetch_cache_line(entry);
            page.iter()
                .step_by(64)
                .take(64)
                .for_each(prefetch_cache_line);
            // libc's `pread` is a cancellation point, which costs two more atomic operations.
            let is_read = rustix::io::pread(&handles.pages, &mut *page, offset) == Ok(page.len())
                || handles.pages.read_exact_at(page, offset).is_ok();
            Some(is_read && entry.load(Relaxed) == self.compute_page_checksum(page_number, page))
        };
        self.slot.record_use();
        let is_valid = self.slot.handles.read().as_deref().and_then(&mut read);
        is_valid.or_else(|| read(&*self.open_handles(page_number).ok()?)) == Some(true)
    }

    /// `pages` ascend, and lie within the size last given to `resize`.
    pub fn write_pages(&self, pages: &[(PageNumber, Bytes)]) -> io::Result<()> {
        let handles = self.get_or_create_handles(self.page_count.load(Relaxed))?;
        pagefill_storage::write_pages(&handles.pages, self.page_size, pages)?;
        for (page_number, page) in pages {
            handles.store_checksum(*page_number, self.compute_page_checksum(*page_number, page));
        }
        Ok(())
    }

    /// Drops the checksums from this process's resident memory, which would otherwise grow with the database.
    pub fn unmap_checksums(&self) -> io::Result<()> {
        let Some(handles) = self.slot.handles.read().clone() else {
            return Ok(());
        };
        // SAFETY: the mapping is shared and backed by a file, so dropping its pages changes no contents.
        unsafe {
            handles
                .checksums
                .unchecked_advise(UncheckedAdvice::DontNeed)
        }
    }

    pub fn resize(&self, page_count: u32) -> io::Result<()> {
        let handles = self.get_or_create_handles(page_count)?;
        if self.page_count.load(Relaxed) != page_count {
            handles
                .pages
                .set_len(self.page_size.to_byte_count(page_count))?;
            self.page_count.store(page_count, Relaxed);
        }
        Ok(())
    }

    pub fn create_writeback(&self) -> io::Result<Writeback> {
        let pages = self.get_or_create_handles(0)?.pages.clone();
        Ok(Writeback::new(pages, self.page_size))
    }

    pub fn punch_hole(&self, pages: RangeInclusive<PageNumber>) -> io::Result<()> {
        let (offset, length) = (
            self.page_size.to_byte_offset(*pages.start()),
            self.page_size
                .to_byte_count(pages.end() - pages.start() + 1),
        );
        Ok(fallocate(
            &self.get_or_create_handles(0)?.pages,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length,
        )?)
    }

    /// Sets or clears the incomplete marker. Only setting it must be durable.
    pub fn rename(&self, is_complete: bool) -> io::Result<()> {
        if self.is_named_complete() != is_complete {
            let slot = self.slot.handles.write();
            fs::rename(
                self.get_path(),
                self.directory.join(if is_complete {
                    COMPLETE_NAME
                } else {
                    INCOMPLETE_NAME
                }),
            )?;
            self.is_named_complete.store(is_complete, Relaxed);
            drop(slot);
            if !is_complete {
                File::open(&self.directory)?.sync_all()?;
            }
        }
        Ok(())
    }

    /// Makes every earlier page write durable. `write_presence` also needs their checksums to be.
    pub fn sync_pages(&self, includes_checksums: bool) -> io::Result<()> {
        let handles = self.get_or_create_handles(0)?;
        handles.pages.sync_data()?;
        if includes_checksums {
            let sync_count = self.sync_count.fetch_add(1, Relaxed).wrapping_add(1);
            handles.store_checksum(0, sync_count);
            handles.checksum_file.sync_data()?;
        }
        Ok(())
    }

    /// Records `pages`, which were written before the last `sync_pages`, as present at `mark`.
    pub fn write_presence(
        &self,
        tenant: TenantName,
        mark: HistoryMark,
        pages: RoaringBitmap,
    ) -> io::Result<()> {
        self.unmap_checksums()?;
        let presence = Presence {
            tenant,
            mark,
            pages,
            sync_count: self.sync_count.load(Relaxed),
        };
        let temporary_path = self.directory.join(PRESENCE_NAME).with_extension("new");
        let mut temporary = File::create(&temporary_path)?;
        temporary.write_all(&presence.encode())?;
        temporary.sync_data()?;
        fs::rename(temporary_path, self.directory.join(PRESENCE_NAME))
    }
}
