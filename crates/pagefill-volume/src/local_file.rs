//! The files of a volume.
//!
//! | File | Contents |
//! |---|---|
//! | `pages.incomplete` or `database.sqlite` | The pages. The file has the second name only while it is whole and synced. |
//! | `checksums` | Four bytes for each page as of the last sync, which every read verifies. |
//! | `presence` | Which pages were present, and at which txid, before the last sync. |

use std::{
    fs::{self, File},
    io::{self, Write},
    ops::RangeInclusive,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use pagefill_format::{HistoryMark, PageNumber, PageSize, TenantName, envelope::Envelope};
use pagefill_runtime::inline;
use pagefill_storage::Writeback;
use roaring::RoaringBitmap;
use rustix::fs::{FallocateFlags, OFlags, fallocate, fcntl_setfl};
use serde::{Deserialize, Serialize};

use crate::{
    cached_read::{is_in_memory, read_cached},
    checksums::{Checksums, KnownChecksums, compute_nonzero_checksum},
    file_cache::{FileCache, HandleSlot},
};

const INCOMPLETE_NAME: &str = "pages.incomplete";
pub(crate) const COMPLETE_NAME: &str = "database.sqlite";
const CHECKSUMS_NAME: &str = "checksums";
const PRESENCE_NAME: &str = "presence";

/// Invariant: each page of `pages` has its contents as of `mark` on disk, or fails its checksum.
#[derive(Serialize, Deserialize)]
pub(crate) struct Presence {
    pub tenant: TenantName,
    pub mark: HistoryMark,
    pub pages: RoaringBitmap,
    /// The digest of each block of checksums.
    pub digests: Vec<u32>,
}

impl Envelope for Presence {
    const NAME: &'static str = "presence file";
    const MAGIC: [u8; 4] = *b"PFPR";
    const VERSION: u8 = 2;
}

impl Presence {
    /// Returns `None` if it is absent or damaged. No page is then present.
    pub fn read(directory: &Path) -> Option<Self> {
        Self::decode(&fs::read(directory.join(PRESENCE_NAME)).ok()?).ok()
    }
}

pub(crate) struct Handles {
    pages: Arc<File>,
    checksums: File,
    is_in_memory: bool,
}

/// A sync that has begun.
pub(crate) struct PendingSync {
    handles: Arc<Handles>,
    /// Whether the kernel may have forgotten a failed writeback, because the file was closed since.
    pub may_miss_errors: bool,
}

impl PendingSync {
    /// Makes every page write before `begin_sync` durable.
    pub fn sync_pages(&self) -> io::Result<()> {
        self.handles.pages.sync_data()
    }
}

/// A new volume's files are created by its first write, so that no first query waits for the disk.
///
/// The volume's file lock must be held for every method that changes the pages or their name.
pub(crate) struct LocalFile {
    pub directory: PathBuf,
    page_size: PageSize,
    cache: Arc<FileCache>,
    slot: Arc<HandleSlot>,
    checksums: Checksums,
    /// Whether the files in the directory are this volume's.
    has_files: AtomicBool,
    /// The length of the file of the pages.
    length: AtomicU64,
    is_named_complete: AtomicBool,
    /// Whether the disk may still have the complete name, whatever the name is now.
    may_be_named_complete: AtomicBool,
    /// Whether the pages have changed since the last `begin_sync`.
    is_changed: AtomicBool,
    /// Whether the files were opened again since the last `begin_sync`.
    is_reopened: AtomicBool,
}

fn open_file(path: PathBuf, creates_file: bool) -> io::Result<File> {
    File::options()
        .read(true)
        .write(true)
        .create(creates_file)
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

impl LocalFile {
    pub fn new(directory: PathBuf, page_size: PageSize, cache: Arc<FileCache>) -> Self {
        Self {
            directory,
            page_size,
            cache,
            slot: Arc::default(),
            checksums: Checksums::new(Vec::new()),
            has_files: false.into(),
            length: 0.into(),
            is_named_complete: false.into(),
            may_be_named_complete: false.into(),
            is_changed: false.into(),
            is_reopened: false.into(),
        }
    }

    /// Opens the files, unless they are open already. `creates_files` requires the file lock.
    fn open_handles(&self, creates_files: bool) -> io::Result<Arc<Handles>> {
        self.slot.record_use();
        if let Some(handles) = &*self.slot.handles.read() {
            return Ok(handles.clone());
        }
        if inline::is_abortable() {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        if !self.has_files.load(Relaxed) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let pages = if creates_files {
            fs::create_dir_all(&self.directory)?;
            open_file(self.get_path(), true)?
        } else {
            // A concurrent rename can hide the file from both of its names once.
            let open = |name| open_file(self.directory.join(name), false);
            (open(COMPLETE_NAME).or_else(|_| open(INCOMPLETE_NAME)))
                .or_else(|_| open(COMPLETE_NAME))?
        };
        let handles = Arc::new(Handles {
            is_in_memory: is_in_memory(&pages),
            pages: pages.into(),
            checksums: open_file(self.directory.join(CHECKSUMS_NAME), creates_files)?,
        });
        let mut slot = self.slot.handles.write();
        if let Some(handles) = &*slot {
            return Ok(handles.clone());
        }
        if !self.has_files.load(Relaxed) {
            return Err(io::ErrorKind::NotFound.into());
        }
        self.is_reopened
            .fetch_or(self.is_changed.load(Relaxed), Relaxed);
        *slot = Some(handles.clone());
        drop(slot);
        self.cache.insert(&self.slot);
        Ok(handles)
    }

    /// Takes over the files of an earlier run, whose presence file has `digests`. It writes nothing.
    pub fn adopt_files(mut self, digests: Vec<u32>) -> io::Result<Self> {
        self.is_named_complete = self.directory.join(COMPLETE_NAME).exists().into();
        (self.has_files, self.may_be_named_complete) = (true.into(), true.into());
        self.checksums = Checksums::new(digests);
        self.length = self.open_handles(false)?.pages.metadata()?.len().into();
        Ok(self)
    }

    /// Closes the files for good, as another volume may take over the directory.
    pub fn forbid_reopening(&self) {
        let mut slot = self.slot.handles.write();
        self.has_files.store(false, Relaxed);
        let handles = slot.take();
        drop((slot, handles));
    }

    /// Opens the files for a write. The first one replaces whatever the directory holds.
    fn get_or_create_handles(&self) -> io::Result<Arc<Handles>> {
        if !self.has_files.load(Relaxed) {
            self.delete()?;
            self.has_files.store(true, Relaxed);
        }
        self.open_handles(true)
    }

    /// Returns the file of the pages, once a crash during a change would leave it named incomplete.
    fn begin_change(&self) -> io::Result<Arc<File>> {
        let handles = self.get_or_create_handles()?;
        self.set_incomplete_marker()?;
        self.is_changed.store(true, Relaxed);
        Ok(handles.pages.clone())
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

    /// Returns false if the page is unreadable or fails its checksum.
    pub fn read_page(&self, page_number: PageNumber, page: &mut [u8]) -> bool {
        let Ok(handles) = self.open_handles(false) else {
            return false;
        };
        // SQLite recycles its least recently used buffer, which has left the CPU's cache.
        page.iter()
            .step_by(64)
            .take(64)
            .for_each(prefetch_cache_line);
        let expected =
            self.checksums
                .find_checksum(&handles.checksums, handles.is_in_memory, page_number);
        let offset = self.page_size.to_byte_offset(page_number);
        let is_read = read_cached(&handles.pages, handles.is_in_memory, page, offset);
        is_read && expected == Some(compute_nonzero_checksum(page))
    }

    /// Returns whether the page reads as zeros, as it does after `punch_hole`. It may block.
    pub fn is_page_zeroed(&self, page_number: PageNumber) -> bool {
        let mut page = vec![0; self.page_size.get()];
        let offset = self.page_size.to_byte_offset(page_number);
        let handles = self.open_handles(false);
        (handles.and_then(|handles| handles.pages.read_exact_at(&mut page, offset)))
            .is_ok_and(|()| page.iter().all(|byte| *byte == 0))
    }

    /// Returns the pages to give up once `read_page` has failed for `page_number`.
    pub fn find_damaged_pages(&self, page_number: PageNumber) -> RangeInclusive<PageNumber> {
        (self.open_handles(false).ok())
            .and_then(|handles| {
                self.checksums
                    .find_damaged_block(&handles.checksums, page_number)
            })
            .unwrap_or(page_number..=page_number)
    }

    /// `pages` ascend, and lie within the size last given to `resize`.
    pub fn write_pages(
        &self,
        pages: &[(PageNumber, Bytes)],
        known: &KnownChecksums,
    ) -> io::Result<()> {
        if !pages.is_empty() {
            pagefill_storage::write_pages(&*self.begin_change()?, self.page_size, pages)?;
        }
        // Collected first, so that readers do not wait for the computation.
        let checksums = Vec::from_iter(
            (pages.iter()).map(|(number, page)| (*number, known.find_or_compute(*number, page))),
        );
        self.checksums.set_checksums(checksums.into_iter());
        Ok(())
    }

    pub fn resize(&self, page_count: u32) -> io::Result<()> {
        let length = self.page_size.to_byte_count(page_count);
        if self.length.load(Relaxed) != length {
            self.begin_change()?.set_len(length)?;
            self.length.store(length, Relaxed);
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
            self.begin_change()?,
            FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
            offset,
            length,
        )?)
    }

    /// Durably gives the file the incomplete name.
    pub fn set_incomplete_marker(&self) -> io::Result<()> {
        if self.is_named_complete() {
            fs::rename(self.get_path(), self.directory.join(INCOMPLETE_NAME))?;
            self.is_named_complete.store(false, Relaxed);
        }
        if self.may_be_named_complete.load(Relaxed) {
            File::open(&self.directory)?.sync_all()?;
            self.may_be_named_complete.store(false, Relaxed);
        }
        Ok(())
    }

    /// Gives the file, which was whole at its last sync, the complete name unless it has changed since.
    pub fn clear_incomplete_marker(&self) -> io::Result<()> {
        if !self.is_named_complete() && !self.is_changed.load(Relaxed) {
            self.may_be_named_complete.store(true, Relaxed);
            fs::rename(self.get_path(), self.directory.join(COMPLETE_NAME))?;
            self.is_named_complete.store(true, Relaxed);
        }
        Ok(())
    }

    /// Fixes the state that a sync records. The caller holds the sync lock until that ends.
    pub fn begin_sync(&self) -> io::Result<PendingSync> {
        let handles = self.get_or_create_handles()?;
        self.checksums.begin_sync();
        self.is_changed.store(false, Relaxed);
        Ok(PendingSync {
            handles,
            may_miss_errors: self.is_reopened.swap(false, Relaxed),
        })
    }

    /// Records `pages` as present at `mark`, which was the file's state when `sync` began.
    pub fn write_presence(
        &self,
        sync: &PendingSync,
        tenant: TenantName,
        mark: HistoryMark,
        pages: RoaringBitmap,
    ) -> io::Result<()> {
        let presence = Presence {
            tenant,
            mark,
            pages,
            digests: self.checksums.store_blocks(&sync.handles.checksums)?,
        };
        let temporary_path = self.directory.join(PRESENCE_NAME).with_extension("new");
        let mut temporary = File::create(&temporary_path)?;
        temporary.write_all(&presence.encode())?;
        temporary.sync_data()?;
        fs::rename(temporary_path, self.directory.join(PRESENCE_NAME))
    }
}
