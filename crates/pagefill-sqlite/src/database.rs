//! Connections to one volume, and the execution of a request on one of them.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::BoxFuture;
use pagefill_format::Txid;
use pagefill_hrana::{StreamRequest, StreamResult};
use pagefill_runtime::{
    inline::{InlineAbort, run_inline},
    panic_scope::catch_panic,
};
use pagefill_scratch::{STALL_TIMEOUT, StallScope};
use pagefill_sql::{
    Access, FaultScope, HeapReserveScope, Intent, Limits, Pacer, Session, set_temporary_file_tenant,
};
use pagefill_storage::run_blocking;
use pagefill_volume::{Change, Snapshot, Volume};
use parking_lot::Mutex;
use rusqlite::ErrorCode;
use tokio::{
    sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use crate::{
    FileError, MissStatistics, PassScheduler, Predictor, Workload,
    auto_vacuum::observe_vacuums,
    heap::{TenantScope, exceeds_idle_share, has_room_for_caches},
    live_file::{LOCK_TIMEOUT, LiveFile, LockState},
    miss::MissResolver,
    pass_timer::PassControl,
    run_ahead::RunAhead,
    shared_prefetch::SharedPrefetches,
    temporary_file::forbid_large_files,
    trace::Budget,
    verification::VerifierConnection,
    vfs::open_connection,
};

const MAX_IDLE_CONNECTION_COUNT: usize = 8;
/// Their connections take under 1 MB each, unless the schema is very large.
const MAX_SPARE_DATABASE_COUNT: usize = 128;
/// Deeper chains of dependent pages are left to the live connection.
const MAX_PREFETCH_ROUND_COUNT: u32 = 5;
/// A request that is stopped still waits this long for a disk, so that its rollback succeeds on a busy one.
const MIN_STALL_DURATION: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct DatabaseOptions {
    pub limits: Limits,
    pub max_transaction_bytes: u64,
    pub is_run_ahead_disabled: bool,
    pub shared: Arc<SharedResources>,
}

/// What all of a server's databases share.
#[derive(Debug)]
pub struct SharedResources {
    /// One for each database that keeps spare connections.
    spare_permits: Arc<Semaphore>,
}

impl Default for SharedResources {
    fn default() -> Self {
        Self {
            spare_permits: Semaphore::new(MAX_SPARE_DATABASE_COUNT).into(),
        }
    }
}

pub type WriteGuard = OwnedMutexGuard<()>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteStage {
    /// A transaction has taken the write lock, and has changed nothing yet.
    Begin,
    /// A transaction is about to hand its pages to the volume.
    Commit,
}

/// Decides whether a write transaction may go on. It runs on the request's thread.
pub trait WriteAdmission: Send + Sync {
    fn admit_write(&self, stage: WriteStage) -> Result<(), FileError>;
    /// Returns the size past which the database may not grow. It can change during a request.
    fn get_size_quota(&self) -> Option<u64>;
    /// Returns the last commit that is known to be durable. Without one, no transaction is verified.
    fn get_durable_txid(&self) -> Option<Txid> {
        None
    }
    /// Returns the size beyond which a request's pages, like spilled ones, need an upload before they are
    /// submitted, if there is one below `byte_count`.
    fn find_upload_threshold(&self, _byte_count: u64) -> Option<u64> {
        None
    }
    /// Decides whether a transaction may commit although its changes need an upload afterwards. It can block.
    /// `has_committed` says that it is not the request's first.
    fn admit_deferred_upload(&self, _has_committed: bool) -> Result<(), FileError> {
        Ok(())
    }
    /// Uploads the request's `changes`, and sets the `uploaded_layer` of the last. Unless `is_committed`,
    /// that is about to commit, and nothing need be done if the request may commit again. If `is_committed`,
    /// `FileError::Refused` undoes all commits of the request, whose results the caller must then discard.
    fn upload_changes(
        &self,
        _changes: &[Arc<Change>],
        _is_committed: bool,
    ) -> Result<(), FileError> {
        Ok(())
    }
    /// Submits the commits of a request that is losing the write lock, and refuses its later writes.
    /// Its [`Execution`] omits them. It is not called on the request's thread.
    fn submit_overdue_changes(&self, changes: Vec<Arc<Change>>);
}

/// The right to commit. It ends when the volume's generation changes, as it does when an owner is deposed.
#[derive(Clone)]
pub struct WriteAccess {
    pub(crate) generation: u64,
    lock: Arc<tokio::sync::Mutex<()>>,
    /// Each call that waits for `lock` holds a receiver.
    waiters: tokio::sync::watch::Sender<()>,
    /// The file of the latest request that has held `lock`.
    holder: Arc<Mutex<Weak<Mutex<LiveFile>>>>,
    /// How many waits for `lock` have succeeded.
    grant_count: Arc<AtomicU64>,
    admission: Option<Arc<dyn WriteAdmission>>,
}

impl WriteAccess {
    pub fn new(volume: &Volume) -> Self {
        Self {
            generation: volume.get_generation(),
            lock: Arc::default(),
            waiters: Default::default(),
            holder: Arc::default(),
            grant_count: Arc::default(),
            admission: None,
        }
    }

    /// Returns the same right, except that each transaction must pass `admission`.
    pub fn with_admission(&self, admission: Arc<dyn WriteAdmission>) -> Self {
        Self {
            admission: Some(admission),
            ..self.clone()
        }
    }

    pub(crate) fn get_size_quota(&self) -> Option<u64> {
        self.admission.as_ref()?.get_size_quota()
    }

    pub(crate) fn get_durable_txid(&self) -> Option<Txid> {
        self.admission.as_ref()?.get_durable_txid()
    }

    pub(crate) fn admit_write(&self, stage: WriteStage) -> Result<(), FileError> {
        (self.admission.as_ref()).map_or(Ok(()), |admission| admission.admit_write(stage))
    }

    pub(crate) fn find_upload_threshold(&self, byte_count: u64) -> Option<u64> {
        self.admission.as_ref()?.find_upload_threshold(byte_count)
    }

    pub(crate) fn admit_deferred_upload(&self, has_committed: bool) -> Result<(), FileError> {
        (self.admission.as_ref()).map_or(Ok(()), |admission| {
            admission.admit_deferred_upload(has_committed)
        })
    }

    pub(crate) fn upload_changes(
        &self,
        changes: &[Arc<Change>],
        is_committed: bool,
    ) -> Result<(), FileError> {
        (self.admission.as_ref()).map_or(Ok(()), |admission| {
            admission.upload_changes(changes, is_committed)
        })
    }

    pub(crate) fn set_holder(&self, file: Weak<Mutex<LiveFile>>) {
        *self.holder.lock() = file;
    }

    /// Returns the lock if it is free and nobody waits for it.
    pub fn try_lock(&self) -> Option<WriteGuard> {
        self.lock.clone().try_lock_owned().ok()
    }

    /// Waits, in arrival order, until no other transaction writes.
    pub async fn lock(&self) -> Result<WriteGuard, FileError> {
        self.wait_for_lock(false).await
    }

    /// Like `lock`, but outlasts the earlier waiters. It fails only if one holder keeps the lock.
    pub async fn lock_behind_writers(&self) -> Result<WriteGuard, FileError> {
        self.wait_for_lock(true).await
    }

    async fn wait_for_lock(&self, outlasts_waiters: bool) -> Result<WriteGuard, FileError> {
        let _waiter = self.waiters.subscribe();
        let mut lock = std::pin::pin!(self.lock.clone().lock_owned());
        loop {
            self.release_overdue_holder();
            let grant_count = self.grant_count.load(Relaxed);
            if let Ok(guard) = tokio::time::timeout(LOCK_TIMEOUT, &mut lock).await {
                self.grant_count.fetch_add(1, Relaxed);
                return Ok(guard);
            }
            if !outlasts_waiters || grant_count == self.grant_count.load(Relaxed) {
                return Err(FileError::LockTimeout(LOCK_TIMEOUT));
            }
        }
    }

    pub fn has_waiter(&self) -> bool {
        self.waiters.receiver_count() > 0
    }

    /// Takes the lock from a statement that is stuck in a function call past its timeout, and
    /// submits what its request has committed. Later commits, and reads of those changes, wait for that.
    pub fn release_overdue_holder(&self) {
        let holder = self.holder.lock().upgrade();
        // A file is locked while it waits for a page or for this lock, and both waits end.
        let Some(mut file) = holder.as_ref().and_then(|holder| holder.try_lock()) else {
            return;
        };
        let admission = (file.write_access.as_ref()).and_then(|access| access.admission.clone());
        if let Some(admission) = admission.filter(|_| (file.is_overdue)()) {
            let changes = file.take_changes();
            if !changes.is_empty() {
                // The request must not be discarded, and run again, at a later miss.
                file.lock_state = LockState::Kept;
                admission.submit_overdue_changes(changes);
            }
        }
        file.release_overdue_lock();
    }
}

pub struct Database {
    pub volume: Arc<Volume>,
    options: DatabaseOptions,
    run_ahead: Arc<RunAhead>,
    pub predictor: Arc<Predictor>,
    /// The `LiveFile::pre_commit_snapshot` of the request that holds the write lock.
    published_snapshot: Arc<Mutex<Weak<Snapshot>>>,
    idle_connections: Mutex<Vec<Connection>>,
    pub(crate) idle_verifiers: Mutex<Vec<VerifierConnection>>,
    /// Whether a connection was opened since the pool was last left without one.
    has_connection: AtomicBool,
    prefetches: SharedPrefetches,
    spare_permit: Mutex<Option<OwnedSemaphorePermit>>,
}

pub struct Connection {
    /// Boxed, because futures hold connections and move them.
    pub session: Box<Session>,
    inline_budget: Option<Duration>,
    pub(crate) file: Arc<Mutex<LiveFile>>,
}

/// The outcome of a request, none of which may be revealed before `dependency_txid` is durable.
pub struct Execution {
    pub results: Vec<StreamResult>,
    /// Consecutive changes, which the caller must submit to the log before it drops `write_guard`.
    pub changes: Vec<Arc<Change>>,
    pub write_guard: Option<WriteGuard>,
    /// The newest commit that changed anything the request or its open transaction used. Where
    /// that commit is already in the bucket, this may be any txid that is. It is zero if a
    /// transaction stays open, and all of its results are the same on a durable state.
    pub dependency_txid: Txid,
    /// The volume or its owner changed under the request, so its results are not to be used.
    pub is_expired: bool,
    /// The request was aborted at a miss, or another writer committed while it had yielded the lock.
    /// It had no effect, and must run again on a new stream.
    pub is_discarded: bool,
    /// Why an inline request was discarded, unless that was a miss.
    pub inline_abort: Option<InlineAbort>,
    pub misses: MissStatistics,
}

impl Database {
    pub fn new(volume: Arc<Volume>, options: DatabaseOptions) -> Arc<Self> {
        let run_ahead = Arc::new(RunAhead::new(volume.clone(), options.clone()));
        Arc::new(Self {
            volume,
            options,
            predictor: Predictor::new(run_ahead.clone()),
            run_ahead,
            published_snapshot: Arc::default(),
            idle_connections: Mutex::default(),
            idle_verifiers: Mutex::default(),
            has_connection: AtomicBool::new(false),
            prefetches: SharedPrefetches::default(),
            spare_permit: Mutex::default(),
        })
    }

    /// Fetches the pages that `workload` is going to need, as far as run-ahead can tell. It takes no
    /// lock and needs no current state, so it can overlap a catch-up, a takeover or another writer.
    pub async fn prefetch(self: &Arc<Self>, workload: &Arc<Workload>) -> MissStatistics {
        let state = (self.volume.get_generation(), self.volume.get_head_txid());
        let prefetch: BoxFuture<_> = Box::pin(self.run_prefetch_rounds(workload));
        self.prefetches.join_or_run(workload, state, prefetch).await
    }

    /// Like `prefetch`, but ends at `statement_timeout`, or else at that of the limits. Its time counts
    /// toward the timeouts of the statements when `workload` is executed.
    pub async fn prefetch_within_timeout(
        self: &Arc<Self>,
        workload: &Arc<Workload>,
        statement_timeout: Option<Duration>,
    ) -> MissStatistics {
        let timeout = statement_timeout.unwrap_or(self.options.limits.statement_timeout);
        let remaining_time = timeout.saturating_sub(*workload.prefetch_time.lock());
        let started_at = Instant::now();
        let result = tokio::time::timeout(remaining_time, self.prefetch(workload)).await;
        let elapsed_time = started_at.elapsed();
        let statistics = result.unwrap_or(MissStatistics {
            wait_count: 1,
            wait_time: elapsed_time,
            ..MissStatistics::default()
        });
        // Without a fetch, the statements have gained no time from the prefetch.
        if statistics.wait_count > 0 {
            *workload.prefetch_time.lock() += elapsed_time;
        }
        statistics
    }

    async fn run_prefetch_rounds(self: &Arc<Self>, workload: &Arc<Workload>) -> MissStatistics {
        let mut statistics = MissStatistics::default();
        // A stream that stays open would wait for a page with the write lock.
        let may_miss = workload.intent == Intent::ReadOnly
            || matches!(workload.requests.last(), Some(StreamRequest::Close));
        while statistics.wait_count < MAX_PREFETCH_ROUND_COUNT
            && self.volume.count_missing_pages() > 0
        {
            let started_at = Instant::now();
            let misses = self.run_ahead.run_fetching_pass(workload).await;
            statistics.run_ahead_time += started_at.elapsed();
            let is_bounded = misses.scan.is_none() && !misses.is_over_miss_budget;
            if !is_bounded || misses.list_missed_pages().is_empty() {
                break;
            }
            self.warm_connection();
            // The request's own run finds what a sketch has hidden, which is seldom worth a pass.
            let is_last_round = misses.expiry_time.is_some()
                || (misses.is_complete() && !misses.may_have_dependents() && may_miss);
            let started_at = Instant::now();
            let is_fetched = self.run_ahead.fetch_round(Some(workload), misses).await;
            statistics.wait_count += 1;
            statistics.wait_time += started_at.elapsed();
            if !is_fetched || is_last_round {
                break;
            }
        }
        statistics
    }

    /// Makes every later pass of a prefetch or a prediction wait for `scheduler`. Only the first call has an effect.
    pub fn set_pass_scheduler(&self, scheduler: Box<dyn PassScheduler>) {
        _ = self.run_ahead.pass_scheduler.set(scheduler);
    }

    /// Returns whether the server has capacity for a prefetch of `workload` that no request waits for.
    pub fn admits_optional_prefetch(&self, workload: &Workload) -> bool {
        self.run_ahead.admits_optional_pass(workload)
    }

    /// Returns whether run-ahead finds a page that `workload` would wait for. It fetches nothing.
    pub async fn predicts_miss(&self, workload: &Arc<Workload>) -> bool {
        let misses = self.run_ahead.run_pass(workload).await;
        misses.scan.is_some() || !misses.list_missed_pages().is_empty()
    }

    /// Opens the first connection in the background, while its request waits for the store.
    fn warm_connection(self: &Arc<Self>) {
        if !self.has_connection.swap(true, Relaxed) {
            let database = self.clone();
            tokio::spawn(run_blocking(move || {
                if let Ok(connection) = database.acquire_connection() {
                    database.release_connection(connection);
                }
            }));
        }
    }

    pub fn take_idle_connection(&self) -> Option<Connection> {
        let generation = self.volume.get_generation();
        std::iter::from_fn(|| self.idle_connections.lock().pop())
            .find(|connection| connection.file.lock().generation == generation)
    }

    /// Returns an idle connection or opens one, which may block on a missing schema page.
    pub fn acquire_connection(&self) -> Result<Connection, FileError> {
        self.acquire_paced_connection(None)
    }

    /// Like `acquire_connection`, but stops waiting for a page once `pacer` is stopped.
    pub fn acquire_paced_connection(
        &self,
        pacer: Option<Arc<dyn Pacer>>,
    ) -> Result<Connection, FileError> {
        if let Some(connection) = self.take_idle_connection() {
            return Ok(connection);
        }
        self.has_connection.store(true, Relaxed);
        // A standby parses the tenant's schema in a background task.
        catch_panic(|| self.create_connection(self.options.max_transaction_bytes, pacer))
            .unwrap_or(Err(FileError::Panicked))
    }

    pub(crate) fn create_connection(
        &self,
        max_transaction_bytes: u64,
        pacer: Option<Arc<dyn Pacer>>,
    ) -> Result<Connection, FileError> {
        let _scope = TenantScope::enter(self.volume.get_tenant());
        // A tenant over its share needs a connection to drop an object, or to get SQLITE_NOMEM.
        let _reserve = HeapReserveScope::enter(true);
        let misses = MissResolver::new(self.volume.clone(), self.run_ahead.clone(), None);
        let vacuum_page_count = misses.vacuum_page_count.clone();
        let file = Arc::new(Mutex::new(LiveFile::new(
            self.volume.clone(),
            misses,
            max_transaction_bytes,
            self.published_snapshot.clone(),
        )));
        file.lock().pacer = pacer;
        let take_failure = {
            let file = file.clone();
            Box::new(move || file.lock().take_failure())
        };
        let _faults = FaultScope::enter();
        let session = open_connection(file.clone()).and_then(|connection| {
            observe_vacuums(&connection, vacuum_page_count);
            let mut session = Session::new(connection, self.options.limits.clone(), take_failure)?;
            file.lock().handle = Arc::downgrade(&file);
            file.lock().is_overdue = session.share_overdue_check();
            file.lock().misses.is_overdue = Some(session.share_overdue_check().into());
            file.lock().has_only_deletes = session.share_delete_flag();
            file.lock().has_statistics_write = session.share_statistics_flag();
            let shared = file.clone();
            let get_version = move || shared.lock().dependency.reveal_snapshot_txid().get();
            session.set_data_version_source(Box::new(get_version));
            session.set_schema_source(file.clone());
            session.set_file_recovery(file.clone());
            // If SQLite has ignored a failed read of the statistics, the file fails this read too.
            session.load_schema().map(|()| session)
        });
        file.lock().pacer = None;
        match session {
            Ok(session) => Ok(Connection {
                session: session.into(),
                inline_budget: None,
                file,
            }),
            Err(error) if error.sqlite_error_code() == Some(ErrorCode::OutOfMemory) => {
                Err(FileError::HeapFull)
            }
            Err(error) => Err(file
                .lock()
                .last_error
                .take()
                .unwrap_or_else(|| FileError::Open(error.to_string()))),
        }
    }

    /// Rolls back, and keeps the connection for another request if it holds nothing of this one.
    pub fn release_connection(&self, mut connection: Connection) {
        let is_reusable = connection.reset();
        let mut idle_connections = self.idle_connections.lock();
        if is_reusable && idle_connections.len() < MAX_IDLE_CONNECTION_COUNT {
            idle_connections.push(connection);
        }
        if idle_connections.is_empty() && has_room_for_caches() {
            self.has_connection.store(false, Relaxed);
        }
    }

    /// Frees the page caches of a database that is not in use, unless its connections are spare ones.
    pub fn drop_idle_connections(&self) {
        if self.spare_permit.lock().is_some() && has_room_for_caches() {
            return;
        }
        self.has_connection.store(false, Relaxed);
        std::mem::take(&mut *self.idle_connections.lock());
        std::mem::take(&mut *self.idle_verifiers.lock());
        self.run_ahead.drop_idle_connections();
        self.predictor.forget_recent_statements();
    }

    /// Opens a connection and one of run-ahead, so that a standby's first request parses no schema.
    /// They stay open until `release_spare_connections`. It does nothing if too many tenants have some.
    /// Another call replaces a connection that a fault has closed.
    pub async fn open_spare_connections(self: &Arc<Self>) {
        {
            let mut permit = self.spare_permit.lock();
            if (permit.is_some() && self.has_connection.load(Relaxed)) || !has_room_for_caches() {
                return;
            }
            let permits = &self.options.shared.spare_permits;
            *permit = (permit.take()).or_else(|| permits.clone().try_acquire_owned().ok());
            if permit.is_none() {
                return;
            }
        }
        let database = self.clone();
        run_blocking(move || {
            if let Ok(connection) = database.acquire_connection() {
                database.release_connection(connection);
                let workload = Workload::new(Vec::new(), Default::default(), Default::default());
                database
                    .run_ahead
                    .speculate(&workload, Budget::INITIAL, PassControl::default());
            }
        })
        .await
    }

    /// Lets `drop_idle_connections` close the spare connections too.
    pub fn release_spare_connections(&self) {
        *self.spare_permit.lock() = None;
    }

    /// Executes `workload`, blocking on missing pages. Without `write_access` it cannot commit.
    /// `write_guard` is the lock of `write_access`, if the caller has taken it in advance.
    pub fn execute(
        &self,
        connection: &mut Connection,
        workload: &Arc<Workload>,
        access: Access,
        write_access: Option<WriteAccess>,
        write_guard: Option<WriteGuard>,
    ) -> Execution {
        let admission = (write_access.as_ref()).and_then(|access| access.admission.clone());
        let _stall_scope = connection.enter_stall_scope(write_access.clone());
        {
            let mut file = connection.file.lock();
            file.misses.reset(Some(workload.clone()));
            file.misses.pacer = file.pacer.clone();
            file.write_access = write_access;
            file.write_guard = file.write_guard.take().or(write_guard);
            file.start_request();
        }
        let _scope = TenantScope::enter(self.volume.get_tenant());
        set_temporary_file_tenant(self.volume.get_tenant().as_str().into());
        connection.session.set_profile(workload.profile);
        let prefetch_time = *workload.prefetch_time.lock();
        (connection.session).set_prefetch_time(
            prefetch_time,
            &workload.requests,
            &workload.stored_sql,
        );
        let inline_budget = connection.inline_budget.take();
        let mut execute = || {
            let results = connection.session.execute(&workload.requests, access);
            let dependency_txid =
                self.find_dependency(connection, &workload.requests, admission.as_deref());
            (results, dependency_txid)
        };
        let ((results, dependency_txid), inline_abort) = match inline_budget {
            Some(budget) => run_inline(budget, execute),
            None => (execute(), None),
        };
        if inline_abort.is_some() {
            connection.file.lock().lock_state = LockState::Aborted;
        }
        if connection.file.lock().lock_state == LockState::Aborted {
            // An open transaction would keep the write lock.
            connection.session.reset();
        }
        if !has_room_for_caches() {
            // The stream may stay idle for a minute.
            connection.session.release_page_cache();
        }
        let mut file = connection.file.lock();
        let lock_state = std::mem::replace(&mut file.lock_state, LockState::Kept);
        file.report_page_reads(lock_state == LockState::Aborted);
        forbid_large_files();
        // After another failure the changes are uploaded like any large entry, for which reads wait.
        if let Err(FileError::Refused(_)) = file.upload_spilled_changes(None) {
            file.withdraw_changes();
            self.run_ahead.drop_idle_connections();
        }
        // Its admission may refer to the owner, which keeps the connections of open streams.
        file.write_access = None;
        if file.pacer.take().is_some() {
            connection.session.set_pacer(None);
        }
        Execution {
            results,
            changes: file.take_changes(),
            write_guard: if file.is_writing {
                None
            } else {
                file.write_guard.take()
            },
            dependency_txid,
            is_expired: file.is_expired,
            is_discarded: matches!(lock_state, LockState::Aborted | LockState::Overtaken),
            inline_abort,
            misses: file.misses.reset(None),
        }
    }
}

impl Connection {
    /// Makes the request stop waiting for a stalled disk once it is stopped, or keeps a writer waiting.
    fn enter_stall_scope(&self, write_access: Option<WriteAccess>) -> StallScope {
        let (pacer, file) = (self.file.lock().pacer.clone(), Arc::downgrade(&self.file));
        StallScope::enter(move |duration| {
            let has_waiter =
                |access: &WriteAccess| access.has_waiter() && access.holder.lock().ptr_eq(&file);
            (duration >= STALL_TIMEOUT && write_access.as_ref().is_some_and(has_waiter))
                || (duration >= MIN_STALL_DURATION
                    && pacer.as_ref().is_some_and(|pacer| pacer.is_stopped()))
        })
    }

    /// Rolls back, releases the write lock, and returns whether a pool may keep the connection.
    pub(crate) fn reset(&mut self) -> bool {
        let is_reusable = self.session.reset() && has_room_for_caches();
        let mut file = self.file.lock();
        (file.write_access, file.write_guard) = (None, None);
        (file.fixed_snapshot, file.lock_state) = (None, LockState::Kept);
        is_reusable && !file.is_expired
    }

    /// Makes the next request end at its first miss, or before a statement that a miss could leave half
    /// done in the connection. That request must begin a stream, so that it can run again.
    pub fn allow_abort(&self) {
        self.file.lock().lock_state = LockState::MayAbort;
    }

    /// Like `allow_abort`, for a request on an async worker thread. It also ends after `budget`, and
    /// wherever it would wait, or commit before its last statement.
    pub fn allow_inline_run(&mut self, budget: Duration) {
        self.allow_abort();
        self.inline_budget = Some(budget);
    }

    /// Applies to the next request.
    pub fn set_pacer(&mut self, pacer: Arc<dyn Pacer>) {
        self.file.lock().pacer = Some(pacer.clone());
        self.session.set_pacer(Some(pacer));
    }

    /// Lets the next request give up the write lock while it waits for a page. That request must be
    /// a whole stream, so that it can run again.
    pub fn allow_yield(&self) {
        self.file.lock().lock_state = LockState::MayYield;
    }

    /// Returns whether the tenant holds too much of SQLite's heap to keep another stream open.
    pub fn exceeds_idle_heap_share(&self) -> bool {
        exceeds_idle_share(self.file.lock().volume.get_tenant())
    }

    pub fn holds_write_lock(&self) -> bool {
        self.file.lock().write_guard.is_some()
    }
}
