//! What all volumes of a server share: memory, descriptors, disk space, threads and reads.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Weak, atomic::AtomicU64},
    time::Duration,
};

use pagefill_storage::{StorageError, run_blocking};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use crate::{
    Volume, VolumeError, descent::MAX_DESCENT_BYTES_IN_FLIGHT, file_cache::FileCache,
    memory::PageMemory,
};

pub(crate) const FILL_READ_COUNT: usize = 192;
const MAINTENANCE_READ_BYTES: usize = 8 << 20;
const WRITEBACK_COUNT: usize = 4;
/// Threads for background writes, and as many for syncs. Queries need the rest of the blocking pool.
const DISK_THREAD_COUNT: usize = 16;
const MAX_RESERVED_DISK_BYTES: u64 = 1 << 30;
/// A closure that waits this long for the disk goes on in the background.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct ResourceBudget {
    /// Memory for commits and fetched pages that are not in a file.
    pub page_memory_bytes: u64,
    /// How many volumes keep their files open, with two descriptors each.
    pub open_volume_count: usize,
}

impl Default for ResourceBudget {
    fn default() -> Self {
        Self {
            page_memory_bytes: 1 << 30,
            open_volume_count: 1024,
        }
    }
}

pub struct BackgroundLimits {
    pub(crate) memory: PageMemory,
    pub(crate) files: Arc<FileCache>,
    volumes: Mutex<Vec<Weak<Volume>>>,
    pub(crate) fill_reads: Semaphore,
    /// Each running fill holds a clone, by which the fills divide `fill_reads`.
    pub(crate) running_fills: Arc<()>,
    /// Counts bytes. Separate, or a standby's maintenance would queue behind every fill.
    pub(crate) maintenance_reads: Semaphore,
    pub(crate) installs: Semaphore,
    /// Starting a writeback blocks its thread while the disk's queue is full.
    pub(crate) writebacks: Semaphore,
    pub(crate) writes: Semaphore,
    pub(crate) syncs: Arc<Semaphore>,
    /// How many syncs have succeeded.
    pub(crate) sync_count: AtomicU64,
    /// Bytes of cold descents in flight.
    pub(crate) descent_bytes: Arc<Semaphore>,
    disk_eviction_lock: Mutex<()>,
    /// For each directory, the closures and deletions that have begun. A token is cancelled
    /// once its work changes the directory no more.
    running_closures: Mutex<BTreeMap<PathBuf, Vec<CancellationToken>>>,
}

impl Default for BackgroundLimits {
    fn default() -> Self {
        Self::new(ResourceBudget::default())
    }
}

/// Returns the free bytes of the disk of `directory`, and those that are kept for commits and misses.
fn measure_disk_space(directory: &Path) -> Result<(u64, u64), StorageError> {
    let usage = rustix::fs::statvfs(directory)
        .map_err(|error| StorageError::for_path(directory)(error.into()))?;
    let reserved_bytes = (usage.f_blocks * usage.f_frsize / 20).min(MAX_RESERVED_DISK_BYTES);
    Ok((usage.f_bavail * usage.f_frsize, reserved_bytes))
}

impl BackgroundLimits {
    pub fn new(budget: ResourceBudget) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            memory: PageMemory::new(budget.page_memory_bytes),
            files: FileCache::new(budget.open_volume_count).into(),
            volumes: Mutex::default(),
            fill_reads: Semaphore::new(FILL_READ_COUNT),
            running_fills: Arc::default(),
            maintenance_reads: Semaphore::new(MAINTENANCE_READ_BYTES),
            installs: Semaphore::new(core_count.div_ceil(2).min(8)),
            writebacks: Semaphore::new(WRITEBACK_COUNT),
            writes: Semaphore::new(DISK_THREAD_COUNT),
            syncs: Semaphore::new(DISK_THREAD_COUNT).into(),
            sync_count: AtomicU64::default(),
            descent_bytes: Semaphore::new(MAX_DESCENT_BYTES_IN_FLIGHT).into(),
            disk_eviction_lock: Mutex::default(),
            running_closures: Mutex::default(),
        }
    }

    /// Returns the memory that commits and fetched pages occupy until they are in a file.
    pub fn count_page_bytes(&self) -> u64 {
        self.memory.count_bytes()
    }

    pub(crate) fn register_volume(&self, volume: &Arc<Volume>) {
        let mut volumes = self.volumes.lock();
        if volumes.len() == volumes.capacity() {
            volumes.retain(|volume| volume.strong_count() > 0);
            let live_count = volumes.len();
            volumes.reserve(live_count);
        }
        volumes.push(Arc::downgrade(volume));
    }

    /// Runs `work`, the last change to the files in `directory`, and waits up to `CLOSE_TIMEOUT`.
    /// The token is cancelled when it ends. Until then, a later volume of `directory` uses no file.
    pub(crate) async fn run_closure(
        &self,
        directory: &Path,
        work: impl FnOnce() + Send + 'static,
    ) -> CancellationToken {
        let finished = CancellationToken::new();
        self.add_running_closure(directory.into(), finished.clone());
        let finished_guard = finished.clone().drop_guard();
        let closure = tokio::spawn(run_blocking(move || {
            let _finished = finished_guard;
            work();
        }));
        if tokio::time::timeout(CLOSE_TIMEOUT, closure).await.is_err() {
            let directory = directory.display();
            tracing::warn!(%directory, "closing a volume on a stalled disk");
        }
        finished
    }

    /// Deletes `directory`, which no open volume uses. A volume may open it once this returns, even
    /// if the disk has stalled. The token is cancelled when the deletion ends.
    pub async fn delete_unused_directory(&self, directory: &Path) -> CancellationToken {
        let path = directory.to_owned();
        let delete = move || {
            if let Err(error) = std::fs::remove_dir_all(&path) {
                let directory = path.display();
                tracing::warn!(%directory, %error, "cannot delete an unused tenant directory");
            }
        };
        self.run_closure(directory, delete).await
    }

    fn add_running_closure(&self, directory: PathBuf, finished: CancellationToken) {
        let mut closures = self.running_closures.lock();
        closures.retain(|_, tokens| {
            tokens.retain(|token| !token.is_cancelled());
            !tokens.is_empty()
        });
        closures.entry(directory).or_default().push(finished);
    }

    pub(crate) fn list_running_closures(&self, directory: &Path) -> Vec<CancellationToken> {
        let closures = self.running_closures.lock();
        let tokens = closures.get(directory).into_iter().flatten();
        tokens
            .filter(|token| !token.is_cancelled())
            .cloned()
            .collect()
    }

    /// Returns the volumes in descending order of `measure`, without those for which it is zero.
    pub(crate) fn rank_volumes(&self, measure: impl Fn(&Volume) -> u64) -> Vec<Arc<Volume>> {
        let mut volumes = Vec::from_iter(self.volumes.lock().iter().filter_map(Weak::upgrade));
        volumes.retain(|volume| measure(volume) > 0);
        volumes.sort_by_cached_key(|volume| std::cmp::Reverse(measure(volume)));
        volumes
    }

    /// Returns how many bytes fills may still write in `directory`; 0 if its disk does not answer.
    pub fn measure_fill_space(directory: &Path) -> u64 {
        measure_disk_space(directory).map_or(0, |(available_bytes, reserved_bytes)| {
            available_bytes.saturating_sub(reserved_bytes)
        })
    }

    /// Fails if writing `byte_count` bytes in `directory` would leave too little for commits and misses.
    pub fn check_disk_space(directory: &Path, byte_count: u64) -> Result<(), VolumeError> {
        let (available_bytes, reserved_bytes) = measure_disk_space(directory)?;
        let has_space = available_bytes >= reserved_bytes + byte_count;
        has_space.then_some(()).ok_or(VolumeError::DiskFull {
            available_bytes,
            reserved_bytes,
        })
    }

    /// Evicts cold pages once half of the reserve is used. It frees less than a fill needs to resume.
    pub(crate) fn restore_disk_reserve(&self, directory: &Path) {
        if let Some(_evicting) = self.disk_eviction_lock.try_lock()
            && let Ok((available_bytes, reserved_bytes)) = measure_disk_space(directory)
            && available_bytes < reserved_bytes / 2
        {
            let page_count = self.evict_cold_pages(reserved_bytes * 3 / 4 - available_bytes);
            metrics::counter!("pagefill_evicted_pages_total").increment(page_count);
        }
    }

    /// Frees up to `byte_count` bytes of disk space outside the working sets, from the largest
    /// volumes first, so that few become incomplete. Returns the number of evicted pages.
    pub fn evict_cold_pages(&self, mut byte_count: u64) -> u64 {
        let mut total_count = 0;
        let measure =
            |volume: &Volume| (volume.page_size).to_byte_count(volume.count_allocated_pages());
        for volume in self.rank_volumes(measure) {
            let max_count = byte_count / volume.page_size.get() as u64;
            if max_count > 0
                && let Ok(page_count) = volume.evict_cold_pages(max_count)
            {
                byte_count -= volume.page_size.to_byte_count(page_count);
                total_count += page_count;
            }
        }
        total_count
    }
}
