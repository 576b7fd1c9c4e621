use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use pagefill_format::{LayerId, PageNumber, PageSize, PageSource, Txid};
use pagefill_storage::{LocalPages, Log, run_blocking};
use pagefill_store::Priority;
use parking_lot::{Mutex, MutexGuard, RwLock};
use roaring::RoaringBitmap;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::{
    BackgroundLimits, VolumeError,
    arrival::PageWaiters,
    descent::RecentParts,
    fetch::PendingReads,
    hot_set::HotSet,
    local_file::{COMPLETE_NAME, LocalFile, Presence},
    peer::FILE_LOCK_TIMEOUT,
    replaced_pages::ReplacedPages,
    state::{DurableState, State, drop_changed_pages},
};

const PRESENCE_MAP_LENGTH: u64 = 128;
/// A closure skips its sync once the disk has made no progress for this long. The bucket has the pages.
const LAST_SYNC_TIMEOUT: Duration = Duration::from_secs(5);

/// Lock order: the log head, `sync_lock`, `file_lock`, `state`.
pub struct Volume {
    pub page_size: PageSize,
    pub(crate) log: Arc<Log>,
    pub(crate) file: LocalFile,
    pub(crate) state: RwLock<State>,
    /// Held by whatever changes the file, from the choice of pages until they are marked present.
    pub(crate) file_lock: Mutex<()>,
    pub(crate) sync_lock: Mutex<()>,
    /// Never locked while `state` is.
    pub(crate) replaced_pages: Mutex<ReplacedPages>,
    pub(crate) replaced_fetch_due: Notify,
    /// Notified when replaced versions stop being remote.
    pub(crate) replaced_pages_fetched: Notify,
    pub(crate) pending_reads: PendingReads,
    pub(crate) recent_parts: RecentParts,
    pub(crate) hot_set: Mutex<HotSet>,
    pub(crate) limits: Arc<BackgroundLimits>,
    pub(crate) page_waiters: PageWaiters,
    /// Notified when a flush has written pages or failed.
    pub(crate) pages_flushed: Notify,
    /// Notified whenever a part of a write has reached the file.
    pub(crate) write_progress: Notify,
    pub(crate) checkpoint_due: Notify,
    pub(crate) flush_due: Notify,
    pub(crate) sync_due: Notify,
    /// Notified when pages stop being present.
    pub(crate) pages_lost: Notify,
    /// Set while pages from an earlier run have not all been checked against their checksums.
    pub(crate) needs_scrub: AtomicBool,
    /// Whether a sync has found every page present, and none has been missing at a write since.
    pub(crate) is_filled: AtomicBool,
    pub(crate) disk_error: Mutex<Option<String>>,
    /// The `disk_error` of the latest sync, if that failed and the errors began with a sync.
    pub(crate) sync_error: Mutex<Option<String>>,
    pub(crate) closing: CancellationToken,
    /// Earlier volumes may change the directory until all of these are cancelled.
    pub(crate) earlier_closures: Vec<CancellationToken>,
}

#[derive(Clone, Debug)]
pub struct VolumeStatus {
    pub is_complete: bool,
    pub missing_page_count: u64,
    /// For a complete volume, the name that the file has whenever its writes are synced.
    pub path: PathBuf,
    pub disk_error: Option<String>,
    /// The percentage present of each of 128 equal page ranges.
    pub presence_map: Vec<u8>,
}

impl Volume {
    /// Opens the volume in `directory` at the head of `log`. The caller passes every later head to
    /// `observe_head`, and calls `close` before it opens the directory again.
    ///
    /// Pages from an earlier run are kept if that run's state is an ancestor of the bucket's, less
    /// those that have changed since.
    pub async fn open(
        directory: PathBuf,
        log: Arc<Log>,
        limits: Arc<BackgroundLimits>,
    ) -> Result<Arc<Self>, VolumeError> {
        let earlier_closures = limits.list_running_closures(&directory);
        let presence = run_blocking({
            let (directory, is_released) = (directory.clone(), earlier_closures.is_empty());
            move || is_released.then(|| Presence::read(&directory)).flatten()
        });
        let tenant = log.bucket.tenant.clone();
        let presence = presence.await.filter(|presence| presence.tenant == tenant);
        if let Some(presence) = &presence {
            let window = log.lock_head().manifest.tail_length_hint;
            log.catch_up(window.into(), Priority::Urgent).await?;
            log.check_mark(presence.mark)?;
        }
        let (base, presence) = {
            let head = log.lock_head();
            let presence = presence.filter(|presence| head.state.descends_from(presence.mark));
            (DurableState::from(&*head), presence)
        };
        let page_size = base.stack.page_size;
        let create_file = || LocalFile::new(directory.clone(), page_size, limits.files.clone());
        let (mut file, mut present) = (create_file(), RoaringBitmap::new());
        let is_adopted = presence.is_some();
        if let Some(presence) = presence {
            let adopted_file = create_file();
            match run_blocking(move || adopted_file.adopt_files(presence.digests)).await {
                Ok(adopted_file) => (file, present) = (adopted_file, presence.pages),
                Err(error) => tracing::warn!(%tenant, %error, "discarding the local files"),
            }
            drop_changed_pages(&mut present, &base.stack, presence.mark.txid);
        }
        let keeps_pages = !present.is_empty();
        let mut state = State::new(base, present, &limits.memory);
        if is_adopted {
            // The earlier run may have written or dropped pages that its last sync did not list.
            (state.allocated).insert_range(1..=state.base.stack.get_page_count());
        }
        let volume = Arc::new(Self {
            page_size,
            log,
            file,
            state: state.into(),
            file_lock: Mutex::default(),
            sync_lock: Mutex::default(),
            replaced_pages: Mutex::default(),
            replaced_fetch_due: Notify::new(),
            replaced_pages_fetched: Notify::new(),
            pending_reads: PendingReads::default(),
            recent_parts: RecentParts::default(),
            hot_set: Mutex::default(),
            limits,
            page_waiters: PageWaiters::default(),
            pages_flushed: Notify::new(),
            write_progress: Notify::new(),
            checkpoint_due: Notify::new(),
            flush_due: Notify::new(),
            sync_due: Notify::new(),
            pages_lost: Notify::new(),
            needs_scrub: keeps_pages.into(),
            is_filled: false.into(),
            disk_error: Mutex::default(),
            sync_error: Mutex::default(),
            closing: CancellationToken::new(),
            earlier_closures,
        });
        volume.limits.register_volume(&volume);
        volume.resize_hot_set();
        tokio::spawn(
            volume
                .closing
                .clone()
                .run_until_cancelled_owned(volume.clone().run_disk_task()),
        );
        Ok(volume)
    }

    /// Returns how many pages an earlier run left in `directory`, without opening it.
    pub fn count_stored_pages(directory: &std::path::Path) -> u64 {
        Presence::read(directory).map_or(0, |presence| presence.pages.len())
    }

    /// Returns the state of the pages that an earlier run left in `directory`, without opening it.
    pub fn read_stored_mark(directory: &std::path::Path) -> Option<pagefill_format::HistoryMark> {
        Presence::read(directory).map(|presence| presence.mark)
    }

    pub fn count_present_pages(&self) -> u64 {
        self.state.read().present.len()
    }

    /// Stops all work on the files, and deletes them unless `keeps_files` is set. On a stalled disk
    /// it returns first, and a later volume of the directory writes nothing until it has finished.
    pub async fn close(self: &Arc<Self>, keeps_files: bool) {
        let sync = self.checkpoint_and_sync();
        if keeps_files && let Err(error) = self.run_until_stall(LAST_SYNC_TIMEOUT, sync).await {
            tracing::warn!(tenant = %self.log.bucket.tenant, %error, "closing without a sync");
        }
        let (volume, was_open) = (self.clone(), !self.closing.is_cancelled());
        self.closing.cancel();
        let close_files = move || {
            let _locks = (volume.sync_lock.lock(), volume.file_lock.lock());
            volume.file.forbid_reopening();
            if was_open
                && !keeps_files
                && let Err(error) = volume.file.delete()
            {
                let directory = volume.file.directory.display();
                tracing::warn!(%directory, %error, "cannot delete a volume");
            }
        };
        (self.limits.run_closure(&self.file.directory, close_files)).await;
    }

    /// Drops the commits that are not known to be durable, this server's and announced ones.
    /// No snapshot that began earlier can read or commit afterwards.
    pub fn discard_undurable_changes(&self) {
        self.state.write().discard_undurable_changes();
    }

    pub fn get_generation(&self) -> u64 {
        self.state.read().generation
    }

    /// Returns whether the backup stores the page together with its leaves.
    pub fn is_subtree_root(&self, page_number: PageNumber) -> bool {
        self.state
            .read()
            .base
            .stack
            .layers
            .iter()
            .any(|layer| layer.find_subtree(page_number).is_some())
    }

    /// Returns the newest txid, durable or not.
    pub fn get_head_txid(&self) -> Txid {
        self.state.read().get_head().0
    }

    pub fn count_missing_pages(&self) -> u64 {
        self.state.read().count_missing_pages()
    }

    /// Returns whether the last write to the disk failed.
    pub fn has_disk_error(&self) -> bool {
        self.disk_error.lock().is_some()
    }

    pub fn is_complete(&self) -> bool {
        self.count_missing_pages() == 0
            && self.is_filled.load(Relaxed)
            && !self.needs_scrub.load(Relaxed)
    }

    /// Returns the disk space of the pages, their checksums, the page indexes and the sketches.
    pub fn measure_disk_usage(&self) -> u64 {
        let index_bytes: u64 = self
            .get_base_stack()
            .layers
            .iter()
            .map(|layer| layer.measure_disk_usage())
            .sum();
        index_bytes + self.file.measure_disk_usage()
    }

    pub fn get_status(&self) -> VolumeStatus {
        let is_complete = self.is_complete();
        let state = self.state.read();
        let page_count = state.base.stack.get_page_count();
        let get_percentage = |index: u64| {
            let [start, end] = [index, index + 1]
                .map(|index| (index * u64::from(page_count) / PRESENCE_MAP_LENGTH) as u32 + 1);
            let end = end.max(start + 1);
            (100 * state.present.range_cardinality(start..end) / u64::from(end - start)) as u8
        };
        VolumeStatus {
            is_complete,
            missing_page_count: state.count_missing_pages(),
            path: match is_complete {
                true => self.file.directory.join(COMPLETE_NAME),
                false => self.file.get_path(),
            },
            disk_error: self.disk_error.lock().clone(),
            presence_map: (0..PRESENCE_MAP_LENGTH).map(get_percentage).collect(),
        }
    }
}

/// The newest local pages, as a layout hint. Successive reads may see different transactions.
impl PageSource for Volume {
    fn read_page(&self, page_number: PageNumber) -> Result<Vec<u8>, String> {
        let mut page = vec![0; self.page_size.get()];
        let version = self.read_local_page(self.state.read(), page_number, Txid::MAX, &mut page);
        version
            .ok()
            .flatten()
            .map(|_| page)
            .ok_or_else(|| "the page is absent".to_owned())
    }
}

impl Volume {
    /// Returns the version of a page that layer `layer_id` holds, if that is the base version and is local.
    /// The caller holds the file lock, so no checkpoint overwrites the page meanwhile.
    fn read_base_page(&self, layer_id: LayerId, page_number: PageNumber) -> Option<Bytes> {
        let state = self.state.read();
        let (txid, layer) = (
            state.base.mark.txid,
            state.base.stack.find_layer(page_number)?,
        );
        (layer.get_id() == layer_id).then_some(())?;
        let mut page = vec![0; self.page_size.get()];
        self.read_local_page(state, page_number, txid, &mut page)
            .ok()??;
        Some(page.into())
    }
}

impl LocalPages for Volume {
    fn read_layer_pages(
        &self,
        layer_id: LayerId,
        page_numbers: &[PageNumber],
    ) -> Vec<(PageNumber, Bytes)> {
        if self.has_disk_error() {
            return Vec::new();
        }
        let Some(file) = self.file_lock.try_lock_for(FILE_LOCK_TIMEOUT) else {
            return Vec::new();
        };
        let read_page =
            |number: &PageNumber| Some((*number, self.read_base_page(layer_id, *number)?));
        let pages = page_numbers.iter().filter_map(read_page).collect();
        MutexGuard::unlock_fair(file);
        pages
    }
}
