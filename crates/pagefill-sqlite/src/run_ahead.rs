//! Run-ahead: finds many of a request's misses at once, where SQLite alone finds one at a time.
//!
//! The request runs on a separate connection whose file answers each miss with a placeholder. The
//! only thing that leaves that connection is `PredictedMisses`, which holds page numbers, and for
//! a predicted statement rows that lead only to further predictions.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use pagefill_format::{PageSource, btree::read_u32};
use pagefill_hrana::{Stmt, StreamRequest, StreamResponse, StreamResult};
use pagefill_runtime::panic_scope::catch_panic;
use pagefill_sql::{
    Access, ClientProfile, FaultScope, Intent, SchemaSource, Session, StoredSql, classify_requests,
    run_until_stopped,
};
use pagefill_volume::Volume;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{
    DatabaseOptions, FileError, PassScheduler,
    filters::install_hooks,
    heap::TenantScope,
    pass_timer::{PassControl, PassTimer},
    sketch::SketchReader,
    trace::{Budget, PredictedMisses, Trace},
    transaction::{Transaction, require_transaction},
    vfs::{DatabaseFile, invalidate_page_cache, open_configured_connection},
};

/// A `PassScheduler` runs about this many passes of a tenant at once, so that none parses the schema again.
const MAX_IDLE_SPECULATOR_COUNT: usize = 3;
/// A pass is repeated when it finds the whole of a string that it had read cut in a sketch.
const MAX_PASS_COUNT: usize = 3;
const SCHEMA_COOKIE_OFFSET: usize = 40;
const MAX_WRITTEN_BYTES: u64 = 16 << 20;

/// The statements of one request.
pub struct Workload {
    pub requests: Vec<StreamRequest>,
    pub stored_sql: StoredSql,
    pub intent: Intent,
    /// Whether the write lock should be taken before the run. Otherwise SQLite asks for it if it writes.
    pub needs_write_lock: bool,
    pub profile: ClientProfile,
    /// How many result rows a pass returns, from which further statements are predicted.
    pub(crate) predicted_row_count: usize,
    pub(crate) is_predicted: bool,
    /// Whether its passes precede others. It is set at first, for a request whose tenant has no owner yet.
    pub is_urgent: AtomicBool,
    /// The time of `Database::prefetch_within_timeout`, which counts toward its statements' timeouts.
    pub(crate) prefetch_time: Mutex<Duration>,
}

impl Workload {
    /// `stored_sql` is what earlier requests of the stream have stored.
    pub fn new(
        requests: Vec<StreamRequest>,
        profile: ClientProfile,
        stored_sql: StoredSql,
    ) -> Self {
        let intent = classify_requests(&requests);
        Self {
            intent,
            needs_write_lock: intent == Intent::Write
                && pagefill_sql::needs_write_lock(&requests, &stored_sql, Default::default()),
            requests,
            profile,
            stored_sql,
            predicted_row_count: 0,
            is_predicted: false,
            is_urgent: true.into(),
            prefetch_time: Mutex::default(),
        }
    }
}

pub(crate) struct SpeculativeFile {
    volume: Arc<Volume>,
    transaction: Option<Transaction>,
    pub trace: Trace,
}

impl SchemaSource for SpeculativeFile {
    fn get_version(&mut self, _should_pin: bool) -> Option<u32> {
        read_u32(&self.volume.read_page(1).ok()?, SCHEMA_COOKIE_OFFSET)
    }

    fn unpin_version(&mut self) {}
}

impl DatabaseFile for SpeculativeFile {
    fn begin_read(&mut self) -> Result<(), FileError> {
        self.transaction = Some(Transaction::begin(&self.volume));
        Ok(())
    }

    fn begin_write(&mut self) -> Result<(), FileError> {
        Ok(())
    }

    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<bool, FileError> {
        // SQLite must drop its cached placeholders and read every page anew.
        if invalidate_page_cache(offset, buffer) {
            return Ok(true);
        }
        let mut unlocked = None;
        let transaction = match &self.transaction {
            Some(transaction) => transaction,
            None => unlocked.insert(Transaction::begin(&self.volume)),
        };
        transaction.read(offset, buffer, |snapshot, page_number, page| {
            self.trace
                .read_page(&self.volume, snapshot, page_number, page)
        })
    }

    fn write(&mut self, offset: u64, data: &[u8]) -> Result<(), FileError> {
        require_transaction(&mut self.transaction)?.write(offset, data, MAX_WRITTEN_BYTES)
    }

    fn truncate(&mut self, length: u64) -> Result<(), FileError> {
        require_transaction(&mut self.transaction)?.truncate(length)
    }

    fn get_length(&self) -> u64 {
        self.transaction.as_ref().map_or(0, Transaction::get_length)
    }

    fn commit(&mut self) -> Result<(), FileError> {
        Err(FileError::Unsupported("a commit during run-ahead"))
    }

    fn unlock(&mut self, keeps_read: bool) {
        self.transaction = self.transaction.take().filter(|_| keeps_read);
        self.transaction
            .iter_mut()
            .for_each(Transaction::discard_writes);
    }
}

struct Speculator {
    file: Arc<Mutex<SpeculativeFile>>,
    /// `None` until the schema could be read, and after a pass that may have damaged it.
    session: Option<Session>,
    /// The schema cookie at which `has_triggers` was last called, and its result.
    triggers: Option<(Option<u32>, bool)>,
}

pub(crate) struct RunAhead {
    pub volume: Arc<Volume>,
    pub options: DatabaseOptions,
    idle_speculators: Mutex<Vec<Speculator>>,
    pub pass_scheduler: OnceLock<Box<dyn PassScheduler>>,
    /// Notified when the timer has ended a queued pass.
    pub pass_expiries: Notify,
}

fn has_triggers(session: &mut Session) -> bool {
    let sql = "SELECT name FROM main.sqlite_schema WHERE type = 'trigger' LIMIT 1";
    let stmt = Stmt::new(sql, Vec::new());
    let results = session.execute(&[StreamRequest::Execute { stmt }], Access::ReadOnly);
    matches!(&results[..], [StreamResult::Ok { response: StreamResponse::Execute { result } }] if !result.rows.is_empty())
}

/// Returns whether a statement has the word `LIMIT`, in a string or not.
fn has_limit(workload: &Workload) -> bool {
    let mut has_limit = false;
    (workload.stored_sql).visit_statements(&workload.requests, |sql, _| {
        let mut words =
            sql.split(|character: char| !character.is_alphanumeric() && character != '_');
        has_limit = has_limit || words.any(|word| word.eq_ignore_ascii_case("LIMIT"));
    });
    has_limit
}

impl RunAhead {
    pub fn new(volume: Arc<Volume>, options: DatabaseOptions) -> Self {
        Self {
            volume,
            options,
            idle_speculators: Mutex::default(),
            pass_scheduler: OnceLock::new(),
            pass_expiries: Notify::new(),
        }
    }

    pub fn is_enabled(&self) -> bool {
        !self.options.is_run_ahead_disabled
    }

    pub fn drop_idle_connections(&self) {
        std::mem::take(&mut *self.idle_speculators.lock());
    }

    /// Runs `workload` against the local pages, and returns the pages that it would have to wait for.
    pub fn speculate(
        &self,
        workload: &Workload,
        budget: Budget,
        control: PassControl,
    ) -> PredictedMisses {
        // A background task may run a tenant's SQL here, on each of its servers.
        (self.is_enabled())
            .then(|| catch_panic(|| self.run_passes(workload, budget, control)))
            .flatten()
            .unwrap_or_default()
    }

    fn run_passes(
        &self,
        workload: &Workload,
        budget: Budget,
        control: PassControl,
    ) -> PredictedMisses {
        let started_at = Instant::now();
        let _scope = TenantScope::enter(self.volume.get_tenant());
        let _faults = FaultScope::enter();
        let idle = self.idle_speculators.lock().pop();
        let Speculator {
            file,
            session,
            mut triggers,
        } = idle.unwrap_or_else(|| {
            let file = SpeculativeFile {
                volume: self.volume.clone(),
                transaction: None,
                trace: Trace::default(),
            };
            Speculator {
                file: Arc::new(file.into()),
                session: None,
                triggers: None,
            }
        });
        file.lock().trace = Trace::new(budget, workload.intent);
        let mut session = session.or_else(|| {
            let configure = |connection: &_| install_hooks(connection, file.clone());
            let connection = open_configured_connection(file.clone(), configure).ok()?;
            let limits = self.options.limits.clone();
            let mut session = Session::new(connection, limits, Box::new(|| None)).ok()?;
            session.set_schema_source(file.clone());
            session.load_schema().ok().map(|()| session)
        });
        let (mut pass_count, mut rows, mut is_damaged) = (0, Vec::new(), false);
        // The timer omits the parsing of the schema, which later passes do not repeat.
        let timer = PassTimer::start(budget.get_max_cpu_time(), control);
        let has_refused_allocation = Arc::new(AtomicBool::new(false));
        // One instruction can take long, and only the allocator interrupts it.
        let should_refuse_allocation = {
            let (timer, has_refused) = (timer.clone(), has_refused_allocation.clone());
            Arc::new(move || {
                let is_expired = timer.check_expiry();
                has_refused.store(is_expired, Relaxed);
                is_expired
            })
        };
        if let Some(session) = &mut session {
            let copies_rows = workload.intent != Intent::ReadOnly && {
                let cookie = file.lock().get_version(false);
                triggers.take_if(|(known_cookie, _)| *known_cookie != cookie);
                (triggers.get_or_insert_with(|| (cookie, has_triggers(session)))).1
            };
            let has_limit = has_limit(workload);
            file.lock().trace.sketches = SketchReader::new(&self.volume, workload);
            loop {
                file.lock().trace.copies_rows = copies_rows;
                file.lock().trace.has_limit = has_limit;
                file.lock().trace.timer = Some(timer.clone());
                let shared_file = file.clone();
                let should_stop = Arc::new(move || shared_file.lock().trace.take_step());
                let speculate = || {
                    session.speculate(
                        &workload.requests,
                        &workload.stored_sql,
                        should_stop,
                        workload.predicted_row_count,
                    )
                };
                let result = run_until_stopped(should_refuse_allocation.clone(), speculate);
                is_damaged = result.is_none() || has_refused_allocation.load(Relaxed);
                rows = result.unwrap_or_default();
                pass_count += 1;
                let trace = &mut file.lock().trace;
                trace.misses.is_over_step_budget |= is_damaged;
                if pass_count == MAX_PASS_COUNT
                    || !trace.misses.is_complete()
                    || !trace.sketches.finish_pass()
                {
                    break;
                }
                let sketches = std::mem::take(&mut trace.sketches);
                *trace = Trace::new(budget, workload.intent);
                trace.sketches = sketches;
            }
        }
        let misses = PredictedMisses {
            rows,
            expiry_time: timer.finish_pass(),
            ..std::mem::take(&mut file.lock().trace).misses
        };
        let session =
            session.and_then(|mut session| (!is_damaged && session.reset()).then_some(session));
        tracing::trace!(
            tenant = %self.volume.get_tenant(),
            intent = ?workload.intent,
            is_predicted = workload.is_predicted,
            tree_pages = ?misses.tree_pages,
            other_pages = ?misses.other_pages.keys(),
            sketched_page_count = misses.sketched_pages.len(),
            pass_count,
            is_scan = misses.scan.is_some(),
            is_over_budget = misses.is_over_miss_budget || misses.is_over_step_budget,
            elapsed_ms = started_at.elapsed().as_secs_f64() * 1000.0,
            "run-ahead pass"
        );
        let mut idle_speculators = self.idle_speculators.lock();
        if idle_speculators.len() < MAX_IDLE_SPECULATOR_COUNT {
            idle_speculators.push(Speculator {
                file,
                session,
                triggers,
            });
        }
        misses
    }
}
