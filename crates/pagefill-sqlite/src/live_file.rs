//! The database file of a connection whose results clients see. It returns true pages or an error.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use pagefill_format::{PageNumber, Txid, btree::is_interior_page};
use pagefill_runtime::inline;
use pagefill_sql::{FileFailure, FileRecovery, Pacer, PageAccess, SchemaSource};
use pagefill_storage::block_on;
use pagefill_volume::{Change, Snapshot, TransactionMemory, Volume, VolumeError};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    FileError, WriteAccess, WriteGuard, WriteStage,
    dependency::Dependency,
    miss::MissResolver,
    quota::compute_size_limit,
    stop_check::{READS_PER_STOP_CHECK, StopCheck, report_stop},
    temporary_file::{allow_large_files, forbid_large_files},
    transaction::{Transaction, require_transaction},
    vfs::{CHANGE_COUNTER_OFFSET, DatabaseFile, invalidate_page_cache},
};

pub(crate) const LOCK_TIMEOUT: Duration = Duration::from_secs(8);
const SCHEMA_VERSION_OFFSET: usize = 40;
/// The hot set sees no cache hit, so it would forget the hottest pages if the cache lasted.
const MAX_PAGE_CACHE_AGE: Duration = Duration::from_secs(5);
/// A scan contributes this many pages to the hot set, so that it cannot displace the rest.
const MAX_HOT_PAGES_PER_TRANSACTION: usize = 256;
/// More than a write with several indexes and triggers reads.
const MAX_RECENT_INTERIOR_PAGE_COUNT: usize = 32;

/// What a request does about a missing page, so that other requests go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LockState {
    /// It waits, and keeps the write lock.
    Kept,
    /// It ends, if it has not committed yet.
    MayAbort,
    /// It has missed a page. The request reads and commits nothing more, and must run again.
    Aborted,
    /// It gives up the write lock while it waits, if it has not committed yet.
    MayYield,
    /// It goes on without the lock, which fetches exactly the pages that it needs.
    Yielded,
    /// Another writer has committed meanwhile. The request commits nothing, and must run again.
    Overtaken,
}

pub(crate) struct LiveFile {
    /// The file itself, by which the write lock names its holder.
    pub handle: Weak<Mutex<Self>>,
    /// Whether the session's running statement has resisted a timeout.
    pub is_overdue: Box<dyn Fn() -> bool + Send>,
    pub volume: Arc<Volume>,
    /// SQLite's caches are valid in this generation of the volume only.
    pub generation: u64,
    max_transaction_bytes: u64,
    transaction: Option<Transaction>,
    memory: TransactionMemory,
    /// Whether the transaction is a VACUUM that is replacing every page.
    is_overwriting: bool,
    pub is_writing: bool,
    /// Kept by the session: whether every write statement of the transaction is a DELETE.
    pub has_only_deletes: Arc<AtomicBool>,
    /// Kept by the session: whether the transaction may have changed the planner's statistics.
    pub has_statistics_write: Arc<AtomicBool>,
    /// How many pages the request has read from its snapshots.
    read_count: u64,
    hot_pages: Vec<PageNumber>,
    /// Oldest first. They outlive a transaction, as SQLite's cache does.
    recent_interior_pages: Vec<PageNumber>,
    pub misses: MissResolver,
    pub pacer: Option<Arc<dyn Pacer>>,
    pub write_access: Option<WriteAccess>,
    /// Held from a request's first write to its end, so that its changes are consecutive.
    pub write_guard: Option<WriteGuard>,
    pub lock_state: LockState,
    changes: Vec<Arc<Change>>,
    change_bytes: u64,
    /// The pages of the first `listed_change_count` of `changes`. Only a large request lists any.
    changed_pages: BTreeSet<PageNumber>,
    listed_change_count: usize,
    /// The state before the first of `changes`.
    pre_commit_snapshot: Option<Arc<Snapshot>>,
    /// Shared by the database's connections.
    published_snapshot: Arc<Mutex<Weak<Snapshot>>>,
    /// The only state that a verifier's file reads. It writes there without the lock, and cannot commit.
    pub fixed_snapshot: Option<Arc<Snapshot>>,
    pub dependency: Dependency,
    /// Whether SQLite may use the pages in its cache. Once false, it stays so until SQLite has been
    /// told to empty the cache, which a transaction that fails early never is.
    keeps_page_cache: bool,
    cache_emptied_at: Instant,
    /// The bytes that SQLite last read at `CHANGE_COUNTER_OFFSET`, and the state that has them.
    change_counter: Option<(Txid, [u8; 16])>,
    /// The last result of `read_schema_version`, and the state that it was read from.
    schema_version: Option<(Txid, u32)>,
    /// The schema version that the open transaction has used, and the latest known state that has it.
    pinned_schema: Option<(u32, Arc<Snapshot>)>,
    pub last_error: Option<FileError>,
    /// Set from a failed read until the session has taken `last_error`, which is then its cause.
    has_failed_read: bool,
    /// Set from a failed read until the session has found that it left no damage.
    may_be_damaged: bool,
    /// Set when the request failed only because the volume or its owner changed under it.
    pub is_expired: bool,
}

/// Must precede every wait.
fn prepare_to_block(pacer: &Option<Arc<dyn Pacer>>) -> Result<(), FileError> {
    pacer.iter().for_each(|pacer| pacer.release_core());
    match inline::deny_blocking() {
        true => Err(FileError::Aborted),
        false => Ok(()),
    }
}

impl LiveFile {
    pub fn new(
        volume: Arc<Volume>,
        misses: MissResolver,
        max_transaction_bytes: u64,
        published_snapshot: Arc<Mutex<Weak<Snapshot>>>,
    ) -> Self {
        Self {
            handle: Weak::new(),
            is_overdue: Box::new(|| false),
            generation: volume.get_generation(),
            memory: TransactionMemory::new(volume.clone()),
            is_overwriting: false,
            volume,
            max_transaction_bytes,
            transaction: None,
            is_writing: false,
            has_only_deletes: Arc::default(),
            has_statistics_write: Arc::default(),
            read_count: 0,
            hot_pages: Vec::new(),
            recent_interior_pages: Vec::new(),
            misses,
            pacer: None,
            write_access: None,
            write_guard: None,
            lock_state: LockState::Kept,
            changes: Vec::new(),
            change_bytes: 0,
            changed_pages: BTreeSet::new(),
            listed_change_count: 0,
            pre_commit_snapshot: None,
            published_snapshot,
            fixed_snapshot: None,
            dependency: Dependency::default(),
            keeps_page_cache: false,
            cache_emptied_at: Instant::now(),
            change_counter: None,
            schema_version: None,
            pinned_schema: None,
            last_error: None,
            has_failed_read: false,
            may_be_damaged: false,
            is_expired: false,
        }
    }

    pub fn start_request(&mut self) {
        self.read_count = 0;
        forbid_large_files();
        self.update_temporary_space();
        self.take_failure();
        if let Some(access) = self
            .write_access
            .as_ref()
            .filter(|_| self.write_guard.is_some())
        {
            access.set_holder(self.handle.clone());
        }
        self.dependency.start_request(self.transaction.is_some());
    }

    /// Releases the write lock of an overdue statement, which then can neither read nor commit. A
    /// request that has committed keeps it, as its changes must be submitted before any other.
    pub fn release_overdue_lock(&mut self) {
        if self.write_guard.is_some() && self.changes.is_empty() && (self.is_overdue)() {
            self.write_guard = None;
            (self.last_error, self.has_failed_read) = (Some(FileError::Overdue), true);
        }
    }

    /// Returns the newest state, or the one before a running request's first commit. A read that
    /// depended on its changes would wait until that request ends and submits them.
    ///
    /// No client has seen those changes, so the result is the same as if they were committed later.
    fn begin_visible_snapshot(&self) -> Arc<Snapshot> {
        if let Some(snapshot) = &self.fixed_snapshot {
            return snapshot.clone();
        }
        // In this order, since a writer publishes before it commits.
        let newest = self.volume.begin_snapshot();
        let published = self.published_snapshot.lock().upgrade();
        let published = published.filter(|published| {
            self.write_guard.is_none()
                && published.generation == newest.generation
                && (newest.durable_txid..newest.txid).contains(&published.txid)
        });
        published.unwrap_or_else(|| newest.into())
    }

    /// Must precede a commit on `snapshot`, which fails unless that is the newest.
    fn publish_snapshot(&mut self, snapshot: Arc<Snapshot>) {
        if self.pre_commit_snapshot.is_none() && snapshot.is_newest() {
            *self.published_snapshot.lock() = Arc::downgrade(&snapshot);
            self.pre_commit_snapshot = Some(snapshot);
        }
    }

    /// Must precede the submission of `changes`, and the release of the write lock.
    fn unpublish_snapshot(&mut self) {
        if let Some(snapshot) = self.pre_commit_snapshot.take() {
            let mut published = self.published_snapshot.lock();
            // The writer of a later generation may have replaced it.
            if published.as_ptr() == Arc::as_ptr(&snapshot) {
                *published = Weak::new();
            }
        }
    }

    /// Returns the newest visible state, unless its schema differs from the pinned one.
    fn select_snapshot(&mut self) -> Arc<Snapshot> {
        let mut snapshot = self.begin_visible_snapshot();
        if let Some((version, pinned_snapshot)) = self.pinned_schema.take() {
            if self.read_schema_version(&snapshot) != Some(version) {
                snapshot = pinned_snapshot;
            }
            self.pinned_schema = Some((version, snapshot.clone()));
        }
        snapshot
    }

    /// Returns the schema version of `snapshot`, unless that needs the store.
    fn read_schema_version(&mut self, snapshot: &Snapshot) -> Option<u32> {
        if snapshot.generation != self.generation {
            return None;
        }
        if self
            .schema_version
            .is_none_or(|(txid, _)| txid != snapshot.txid)
        {
            let mut page = vec![0; self.volume.page_size.get()];
            (snapshot.page_count > 0).then(|| snapshot.read_page(1, &mut page).ok())???;
            let version = u32::from_be_bytes(*page[SCHEMA_VERSION_OFFSET..].first_chunk()?);
            self.schema_version = Some((snapshot.txid, version));
        }
        self.schema_version.map(|(_, version)| version)
    }

    pub fn take_changes(&mut self) -> Vec<Arc<Change>> {
        self.unpublish_snapshot();
        (self.change_bytes, self.listed_change_count) = (0, 0);
        self.changed_pages.clear();
        self.memory.end_request();
        std::mem::take(&mut self.changes)
    }

    pub fn take_failure(&mut self) -> Option<FileFailure> {
        let error = self.last_error.take()?;
        let has_failed_read = std::mem::take(&mut self.has_failed_read);
        let create_failure = match error {
            FileError::Overdue | FileError::ReadOverdue | FileError::Cancelled(_) => {
                FileFailure::Overdue
            }
            _ if has_failed_read => FileFailure::Read,
            FileError::StaleSnapshot => FileFailure::StaleSnapshot,
            FileError::LockTimeout(_) => FileFailure::LockTimeout,
            _ if error.is_full() => FileFailure::Full,
            _ => FileFailure::Other,
        };
        Some(create_failure(error.to_string()))
    }

    /// Takes the write lock, unless the request holds it, and passes the admission of `stage`.
    fn acquire_write_lock(&mut self, stage: WriteStage) -> Result<(), FileError> {
        let access = (self.write_access.as_ref())
            .filter(|access| access.generation == self.generation)
            .ok_or(FileError::NotOwner)?;
        if self.write_guard.is_none() {
            prepare_to_block(&self.pacer)?;
            self.write_guard = Some(block_on(access.lock())?);
            access.set_holder(self.handle.clone());
        }
        if self.lock_state == LockState::Yielded {
            let is_newest = require_transaction(&mut self.transaction)?
                .snapshot
                .is_newest();
            self.lock_state = if is_newest {
                LockState::MayYield
            } else {
                LockState::Overtaken
            };
        }
        match self.lock_state {
            LockState::Overtaken => Err(FileError::Unsupported("a commit after another writer's")),
            _ => access.admit_write(stage),
        }
    }

    /// Fails if a write that ends at `end_offset` grows the database further than its quota allows.
    fn check_size_quota(&mut self, end_offset: u64) -> Result<(), FileError> {
        let snapshot = &require_transaction(&mut self.transaction)?.snapshot;
        let size_bytes = self.volume.page_size.to_byte_count(snapshot.page_count);
        // Reading the quota locks the log's head, which every other request of the tenant needs too.
        let access = (self.write_access.as_ref()).filter(|_| end_offset > size_bytes);
        let Some(quota_bytes) = access.and_then(WriteAccess::get_size_quota) else {
            return Ok(());
        };
        let has_only_deletes = self.has_only_deletes.load(Relaxed);
        match end_offset > compute_size_limit(quota_bytes, size_bytes, has_only_deletes) {
            true => Err(FileError::QuotaExceeded(quota_bytes)),
            false => Ok(()),
        }
    }

    /// Chooses the directory of the temporary files that a write transaction creates from now on.
    fn update_temporary_space(&self) {
        if self.is_writing {
            allow_large_files(&self.volume, self.get_length());
        }
    }

    /// Returns whether the last versions of the pages in memory of the request's changes, and of
    /// `next_change`, exceed the upload threshold.
    fn exceeds_upload_threshold(&mut self, next_change: Option<&Change>) -> bool {
        let byte_count = self.change_bytes + next_change.map_or(0, Change::count_bytes);
        let threshold = (self.write_access.as_ref())
            .and_then(|access| access.find_upload_threshold(byte_count));
        let Some(threshold) = threshold else {
            return false;
        };
        let changes = &self.changes[self.listed_change_count..];
        let pages = changes.iter().flat_map(|change| &change.pages);
        (self.changed_pages).extend(pages.map(|(page_number, _)| *page_number));
        self.listed_change_count = self.changes.len();
        let pages = next_change.into_iter().flat_map(|change| &change.pages);
        let new_pages = pages.filter(|(page_number, _)| !self.changed_pages.contains(page_number));
        let page_count = self.changed_pages.len() + new_pages.count();
        self.volume.page_size.to_byte_count(page_count as u64) > threshold
    }

    /// Returns whether the request's changes can become durable only as a layer of their own.
    pub fn needs_upload(&mut self) -> bool {
        self.changes.iter().any(|change| change.has_spilled())
            || self.exceeds_upload_threshold(None)
    }

    /// Undoes the request's commits, which only this connection has seen, and expires it.
    pub fn withdraw_changes(&mut self) {
        // While it is published, so that no other connection begins a valid snapshot on them.
        let snapshot = self.pre_commit_snapshot.as_ref();
        (snapshot.expect("a commit follows its publication")).withdraw_later_changes();
        self.take_changes();
        self.is_expired = true;
    }

    /// Uploads the request's changes, and `next_change`, which has spilled, if they need a layer and have none.
    /// Others still read the state before them, and so need not wait.
    pub fn upload_spilled_changes(
        &mut self,
        next_change: Option<&Arc<Change>>,
    ) -> Result<(), FileError> {
        let needs_upload = next_change.is_some() || self.needs_upload();
        let changes = self.changes.iter().chain(next_change);
        let is_uploaded = |change: &Arc<Change>| change.uploaded_layer.get().is_some();
        if changes.clone().next_back().is_none_or(is_uploaded) || !needs_upload {
            return Ok(());
        }
        prepare_to_block(&self.pacer)?;
        let access = self.write_access.as_ref().ok_or(FileError::NotOwner)?;
        access.upload_changes(&Vec::from_iter(changes.cloned()), next_change.is_none())
    }

    /// Fails if SQLite has gone on after a failed read.
    fn check_reads(&self) -> Result<(), FileError> {
        if self.lock_state == LockState::Aborted || !inline::check_budget() {
            return Err(FileError::Aborted);
        }
        let error = self.last_error.as_ref().filter(|_| self.has_failed_read);
        error.cloned().map_or(Ok(()), Err)
    }

    /// Increments the schema version in the transaction's page 1, unless SQLite has. Only that makes
    /// other connections, on any server, read the planner's statistics again.
    fn increment_schema_version(&mut self) -> Result<(), FileError> {
        let snapshot = require_transaction(&mut self.transaction)?.snapshot.clone();
        let mut page = vec![0; self.volume.page_size.get()];
        self.read(0, &mut page)?;
        let field = &mut page[SCHEMA_VERSION_OFFSET..][..size_of::<u32>()];
        let old_version = self.read_schema_version(&snapshot);
        if let Some(version) = old_version.filter(|version| version.to_be_bytes() == *field) {
            field.copy_from_slice(&version.wrapping_add(1).to_be_bytes());
            require_transaction(&mut self.transaction)?.write(0, &page, u64::MAX)?;
            self.keeps_page_cache = false;
        }
        Ok(())
    }

    /// Counts the reads of the finished transactions in the volume's profile. Those of an aborted run
    /// are dropped, as its repetition reads the same pages.
    pub fn report_page_reads(&mut self, is_aborted: bool) {
        if is_aborted {
            self.hot_pages.clear();
        } else if self.transaction.is_none() && !self.hot_pages.is_empty() {
            (self.volume).record_page_reads(self.hot_pages.drain(..).as_slice());
        }
    }

    fn record_failed_read(&mut self) {
        (self.may_be_damaged, self.keeps_page_cache) = (true, false);
    }
}

impl FileRecovery for LiveFile {
    fn abort_if_abortable(&mut self) {
        // Nothing repeats the run of a verifier.
        if self.lock_state == LockState::MayAbort
            && self.changes.is_empty()
            && self.fixed_snapshot.is_none()
        {
            self.lock_state = LockState::Aborted;
        }
    }

    fn is_aborted(&self) -> bool {
        self.lock_state == LockState::Aborted
    }

    fn discard_cached_pages(&mut self, is_clean: bool) {
        self.keeps_page_cache = false;
        self.may_be_damaged &= !is_clean;
    }
}

impl SchemaSource for LiveFile {
    fn get_version(&mut self, should_pin: bool) -> Option<u32> {
        let snapshot = self.select_snapshot();
        let version = self.read_schema_version(&snapshot)?;
        if should_pin {
            self.pinned_schema = Some((version, snapshot));
        }
        Some(version)
    }

    fn unpin_version(&mut self) {
        self.pinned_schema = None;
    }
}

impl DatabaseFile for LiveFile {
    fn begin_read(&mut self) -> Result<(), FileError> {
        let snapshot = self.select_snapshot();
        let transaction = Transaction::begin_on(&self.volume, snapshot);
        if self.volume.get_generation() != self.generation {
            return Err(VolumeError::SnapshotExpired.into());
        }
        let durable_txid = (self.write_access.as_ref()).and_then(WriteAccess::get_durable_txid);
        self.keeps_page_cache &= (self.dependency)
            .start_transaction(&transaction.snapshot, durable_txid.unwrap_or_default())
            && self.cache_emptied_at.elapsed() < MAX_PAGE_CACHE_AGE;
        if !self.keeps_page_cache {
            self.cache_emptied_at = Instant::now();
        }
        self.transaction = Some(transaction);
        Ok(())
    }

    fn begin_write(&mut self) -> Result<(), FileError> {
        self.is_writing |= self.fixed_snapshot.is_some();
        if !self.is_writing {
            self.acquire_write_lock(WriteStage::Begin)?;
        }
        if !self.is_writing
            && !require_transaction(&mut self.transaction)?
                .snapshot
                .is_newest()
        {
            self.dependency.conflict_txid = self.volume.begin_snapshot().txid;
            return Err(FileError::StaleSnapshot);
        }
        self.dependency.conflict_txid = Default::default();
        self.is_writing = true;
        self.update_temporary_space();
        Ok(())
    }

    fn begin_overwrite(&mut self) {
        self.is_overwriting = true;
    }

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError> {
        // `integrity_check` would wait out the timeout of every missing page.
        (self.check_reads()).inspect_err(|_| self.record_failed_read())?;
        if !self.keeps_page_cache && invalidate_page_cache(offset, buffer) {
            self.keeps_page_cache = true;
            return Ok(true);
        }
        // Otherwise every transaction would read and verify page 1.
        let counter_snapshot = (self.transaction.as_ref())
            .filter(|_| offset == CHANGE_COUNTER_OFFSET && !self.is_writing)
            .map(|transaction| &transaction.snapshot);
        if let (Some(snapshot), Some((txid, bytes))) = (counter_snapshot, self.change_counter)
            && (snapshot.txid, buffer.len()) == (txid, bytes.len())
        {
            buffer.copy_from_slice(&bytes);
            self.dependency.record_read(1, snapshot.header_txid);
            return Ok(true);
        }
        // SQLite reads the header once without a lock, to learn the page size.
        let mut unlocked = None;
        let transaction = match &self.transaction {
            Some(transaction) => transaction,
            None => unlocked.insert(Transaction::begin_on(
                &self.volume,
                self.begin_visible_snapshot(),
            )),
        };
        let result = transaction.read(offset, buffer, |snapshot, page_number, page| {
            // SQLite reads a page only to replace it. A free one may never have been fetched.
            if self.is_overwriting && page_number > 1 {
                page.fill(0);
                return Ok(());
            }
            if let Some(pacer) = self.pacer.as_ref().filter(|_| self.is_writing) {
                pacer.count_page(PageAccess::Read);
            }
            let stop = StopCheck {
                pacer: self.pacer.as_deref(),
                is_overdue: &self.is_overdue,
            };
            self.read_count += 1;
            if self.read_count.is_multiple_of(READS_PER_STOP_CHECK) {
                stop.check_statement()?;
            }
            self.misses.observe_read(page_number);
            let txid = loop {
                match snapshot.read_page(page_number, page)? {
                    Some(txid) => break txid,
                    None => {
                        match self.lock_state {
                            _ if !self.changes.is_empty() => {}
                            LockState::MayAbort => {
                                self.lock_state = LockState::Aborted;
                                return Err(FileError::Aborted);
                            }
                            LockState::MayYield => {
                                (self.write_guard, self.lock_state) = (None, LockState::Yielded);
                            }
                            _ => {}
                        }
                        prepare_to_block(&self.pacer)?;
                        self.misses
                            .fetch_page(page_number, &self.recent_interior_pages, stop)?
                    }
                }
            };
            self.dependency.record_read(page_number, txid);
            if page_number > 1 && self.hot_pages.len() < MAX_HOT_PAGES_PER_TRANSACTION {
                self.hot_pages.push(page_number);
            }
            if is_interior_page(page) {
                let pages = &mut self.recent_interior_pages;
                pages.retain(|other| *other != page_number);
                pages.drain(
                    ..pages
                        .len()
                        .saturating_sub(MAX_RECENT_INTERIOR_PAGE_COUNT - 1),
                );
                pages.push(page_number);
            }
            Ok(())
        });
        if let (Some(snapshot), Ok(true)) = (counter_snapshot, &result) {
            self.change_counter = Some(snapshot.txid).zip((&*buffer).try_into().ok());
        }
        if let Err(error) = &result {
            (self.last_error, self.has_failed_read) = (Some(error.clone()), true);
            self.record_failed_read();
        }
        result
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
        self.check_size_quota(offset + data.len() as u64)?;
        if let Some(max_bytes) = self.memory.find_exceeded_limit() {
            return Err(FileError::RequestTooLarge(max_bytes));
        }
        let pages = &mut require_transaction(&mut self.transaction)?.written_pages;
        if let Some(pacer) = &self.pacer {
            pacer.count_page(PageAccess::Write);
            // A rollback, and the last step of a VACUUM, have no progress callback.
            if pages.has_spilled() && !pacer.pace() {
                return Err(report_stop(self.pacer.as_deref()));
            }
        }
        if !self.memory.try_reserve(pages) {
            if inline::deny_blocking() {
                return Err(FileError::Aborted);
            }
            if pages.has_spilled() || !self.memory.postpone_spill() {
                pages.spill_pages(&self.volume)?;
                self.update_temporary_space();
            }
        }
        let max_bytes = self.max_transaction_bytes.saturating_sub(self.change_bytes);
        let result = require_transaction(&mut self.transaction)?.write(offset, data, max_bytes);
        result.map_err(|error| match error {
            FileError::TransactionTooLarge(_) => {
                FileError::TransactionTooLarge(self.max_transaction_bytes)
            }
            error => error,
        })
    }

    fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        require_transaction(&mut self.transaction)?.truncate(length)
    }

    fn get_length(&self) -> u64 {
        self.transaction.as_ref().map_or(0, Transaction::get_length)
    }

    fn commit(&mut self) -> Result<(), FileError> {
        self.check_reads()?;
        let transaction = require_transaction(&mut self.transaction)?;
        if transaction.written_pages.count_pages() == 0 {
            return Ok(());
        }
        if self.may_be_damaged {
            return Err(FileError::Unsupported("a commit after a failed read"));
        }
        // The quota may have been lowered since pages were spilled.
        let length = transaction.get_length();
        self.check_size_quota(length)?;
        if self.has_statistics_write.load(Relaxed) {
            self.increment_schema_version()?;
        }
        let transaction = require_transaction(&mut self.transaction)?;
        let pages = std::mem::take(&mut transaction.written_pages);
        let snapshot = transaction.snapshot.clone();
        let change = snapshot.create_change(pages, transaction.page_count);
        // Until its first commit a request can be stopped, and the failure of an upload undoes it.
        if change.has_spilled() && self.changes.is_empty() {
            self.acquire_write_lock(WriteStage::Begin)?;
            self.upload_spilled_changes(Some(&change))?;
        } else if (change.has_spilled() || self.exceeds_upload_threshold(Some(&change)))
            && let Some(access) = &self.write_access
        {
            prepare_to_block(&self.pacer)?;
            access.admit_deferred_upload(!self.changes.is_empty())?;
        }
        self.acquire_write_lock(WriteStage::Commit)?;
        if !inline::begin_commit()
            || self
                .pacer
                .as_ref()
                .is_some_and(|pacer| !pacer.begin_commit())
        {
            return Err(report_stop(self.pacer.as_deref()));
        }
        self.publish_snapshot(snapshot.clone());
        snapshot
            .append_change(change.clone())
            .inspect_err(|_| self.unpublish_snapshot())?;
        self.change_bytes += change.count_bytes();
        self.memory.add_commit(&change);
        let pages = change.pages.iter().map(|(page_number, _)| *page_number);
        let pages = pages
            .filter(|page| *page > 1)
            .take(MAX_HOT_PAGES_PER_TRANSACTION);
        (self.volume).record_hot_write(pages, &self.recent_interior_pages);
        let txid = change.txid;
        self.changes.push(change);
        // Nothing may fail from here on: SQLite would report that the commit was not applied.
        let transaction = self.transaction.insert(Transaction::begin(&self.volume));
        self.dependency.record_commit(txid, &transaction.snapshot);
        Ok(())
    }

    fn unlock(&mut self, keeps_read: bool) {
        if std::mem::take(&mut self.is_writing) {
            forbid_large_files();
        }
        self.is_overwriting = false;
        self.memory.release();
        self.transaction = self.transaction.take().filter(|_| keeps_read);
        match &mut self.transaction {
            Some(transaction) => transaction.discard_writes(),
            None if matches!(self.lock_state, LockState::MayAbort | LockState::Aborted) => {}
            None => self.report_page_reads(false),
        }
    }

    fn record_error(&mut self, error: FileError) {
        self.is_expired |= matches!(
            error,
            FileError::NotOwner
                | FileError::Volume(VolumeError::SnapshotExpired | VolumeError::Closed)
        );
        // The call has ended at an unknown point, so the statement reads and commits nothing more.
        let has_panicked = matches!(error, FileError::Panicked);
        if !self.has_failed_read {
            (self.last_error, self.has_failed_read) = (Some(error), has_panicked);
        }
        if has_panicked {
            self.record_failed_read();
        }
    }
}
