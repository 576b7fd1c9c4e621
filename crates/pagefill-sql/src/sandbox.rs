//! The SQLite hooks that confine a client to its own database and to its limits.

use std::collections::BTreeSet;
use std::ffi::{c_char, c_int, c_void};
use std::sync::Arc;
use std::time::Instant;

use pagefill_hrana::Error;
use pagefill_runtime::inline;
use parking_lot::Mutex;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rusqlite::{Connection, ffi};
use serde::{Deserialize, Serialize};

use crate::allocation_guard::clear_deadline;
use crate::executor::{DeleteTriggers, RecoveryState, decode_text};
use crate::fault::{Fault, record_fault};
use crate::foreign_keys::TableWrites;
use crate::lexer::is_any_keyword;
use crate::pacing::Progress;
use crate::pragma::{PragmaKind, classify_pragma, reads_allocation};
use crate::string_functions::register_string_functions;
use crate::{ClientProfile, Limits};

/// Virtual machine instructions between two checks for a timeout or a stop request.
const PROGRESS_INTERVAL: i32 = 250;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

/// What the connection is doing, where that changes the authorizer's decisions.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Activity {
    #[default]
    Statement,
    Pragma,
    Vacuum,
    /// BEGIN, COMMIT, ROLLBACK, SAVEPOINT or RELEASE.
    TransactionControl,
    Describe,
    /// SQL written by the server.
    Internal,
}

/// State shared between a session and its hooks.
#[derive(Default)]
pub(crate) struct Sandbox {
    pub activity: Activity,
    /// Makes every commit fail: the second guard, after `sqlite3_stmt_readonly`, against writes.
    pub is_commit_denied: bool,
    pub deadline: Option<Instant>,
    /// The part of each statement's timeout that the request's prefetch has used.
    pub prefetch_share: std::time::Duration,
    /// Present while a statement runs: when it is overdue, as no progress callback has ended it.
    pub hard_deadline: Option<Instant>,
    pub progress: Progress,
    pub should_stop: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    pub profile: ClientProfile,
    /// Why a hook or a function has failed the running statement.
    pub denial: Option<Error>,
    /// Set by temporary objects and by settings that the session cannot restore.
    pub is_connection_modified: bool,
    /// Whether the stream has ever set `defer_foreign_keys`.
    pub has_set_deferral: bool,
    /// Whether the stream has ever created a temporary object.
    pub has_temporary_objects: bool,
    /// Whether the request has run a statement that can depend on the database size or the freelist.
    pub depends_on_allocation: bool,
    pub delete_triggers: DeleteTriggers,
    /// How many commits the connection has begun.
    pub commit_count: u64,
    /// Whether the running statement began inside a transaction.
    pub was_in_transaction: bool,
    /// Whether SQLite has rolled that transaction back during the statement.
    pub has_rolled_back: bool,
    /// Whether the running statement has begun to commit.
    pub is_committing: bool,
    /// The tables into which the running statement has inserted a row with rowid 0.
    pub rowid_zero_tables: BTreeSet<String>,
    pub table_writes: TableWrites,
    pub recovery: RecoveryState,
}

impl Sandbox {
    /// Configures `connection` without reading any page. Its hooks keep the result alive.
    pub fn install(
        connection: &mut Connection,
        limits: &Limits,
    ) -> rusqlite::Result<Arc<Mutex<Self>>> {
        let to_limit = |size: bytesize::ByteSize| i32::try_from(size.as_u64()).unwrap_or(i32::MAX);
        connection.set_limit(
            Limit::SQLITE_LIMIT_SQL_LENGTH,
            to_limit(limits.max_sql_size),
        )?;
        connection.set_limit(Limit::SQLITE_LIMIT_LENGTH, to_limit(limits.max_value_size))?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, false)?;
        let heap_bytes = i64::try_from(limits.max_sqlite_heap_size.as_u64()).unwrap_or(i64::MAX);
        // SAFETY: the function takes no pointer and synchronizes on SQLite's allocator mutex.
        unsafe { rusqlite::ffi::sqlite3_hard_heap_limit64(heap_bytes) };

        let sandbox = Arc::new(Mutex::new(Self::default()));
        Self::install_progress_handler(&sandbox, connection, PROGRESS_INTERVAL)?;
        let shared = sandbox.clone();
        connection.commit_hook(Some(move || {
            let mut sandbox = shared.lock();
            sandbox.is_committing = !sandbox.is_commit_denied
                && !sandbox.has_rolled_back
                && sandbox.recovery.allows_commit();
            clear_deadline();
            sandbox.commit_count += u64::from(sandbox.is_committing);
            !sandbox.is_committing
        }))?;
        let shared = sandbox.clone();
        connection.rollback_hook(Some(move || {
            let mut sandbox = shared.lock();
            sandbox.has_rolled_back |= sandbox.was_in_transaction;
            sandbox.recovery.has_undone_work = true;
        }))?;
        let shared = sandbox.clone();
        let should_interrupt = Arc::new(move || shared.lock().should_interrupt());
        pagefill_functions::register_interruptible_functions(connection, should_interrupt)?;
        let argument = Arc::as_ptr(&sandbox).cast_mut().cast();
        // SAFETY: the handle is valid, and the hooks above hold the sandbox for as long as the
        // connection can prepare or run a statement.
        unsafe {
            ffi::sqlite3_set_authorizer(connection.handle(), Some(call_authorizer), argument);
            ffi::sqlite3_update_hook(connection.handle(), Some(observe_change), argument);
            register_string_functions(connection, Arc::as_ptr(&sandbox), false)?;
        }
        Ok(sandbox)
    }

    pub fn install_progress_handler(
        sandbox: &Arc<Mutex<Self>>,
        connection: &mut Connection,
        instruction_count: i32,
    ) -> rusqlite::Result<()> {
        let shared = sandbox.clone();
        let should_interrupt = move || shared.lock().should_interrupt();
        connection.progress_handler(instruction_count, Some(should_interrupt))
    }

    /// SQLite asks once more after a statement has taken effect, and an interrupt would then turn
    /// its result into an error without undoing it.
    pub fn should_interrupt(&mut self) -> bool {
        let mut now = self.deadline.map(|_| Instant::now());
        let is_stopped = !self.progress.take_step(&mut now);
        let should_interrupt = !self.is_committing
            && !matches!(
                self.activity,
                Activity::Internal | Activity::TransactionControl
            )
            && (is_stopped
                || !inline::check_budget()
                || (now.zip(self.deadline)).is_some_and(|(now, deadline)| now >= deadline)
                || self
                    .should_stop
                    .as_ref()
                    .is_some_and(|should_stop| should_stop()));
        if should_interrupt {
            record_fault(Fault::Interrupt);
        }
        should_interrupt
    }

    /// Returns whether reading a counter that the stream has not set is an error. Run-ahead has no counters.
    pub fn requires_set_counters(&self) -> bool {
        self.profile == ClientProfile::Hrana && self.should_stop.is_none()
    }

    /// `names` are the two that SQLite documents for `action`, and then that of the database.
    fn authorize(&mut self, action: c_int, names: [Option<&str>; 3]) -> c_int {
        (self.table_writes).record_action(action, [names[0], names[1]]);
        (self.recovery).record_action(action, [names[0], names[1]], self.activity);
        match (action, names) {
            _ if self.activity == Activity::Internal => {}
            // VACUUM attaches an anonymous temporary database; VACUUM INTO attaches a named file.
            (ffi::SQLITE_ATTACH, [Some(""), ..]) if self.activity == Activity::Vacuum => {}
            (ffi::SQLITE_ATTACH | ffi::SQLITE_DETACH, _) => {
                return self.deny("ATTACH, DETACH and VACUUM INTO are not allowed".into());
            }
            // FTS3's optimize() would write from within a SELECT.
            (
                ffi::SQLITE_FUNCTION,
                [
                    _,
                    Some(name @ ("load_extension" | "fts3_tokenizer" | "optimize")),
                    _,
                ],
            ) => {
                return self.deny(format!("function {name}() is not allowed"));
            }
            (ffi::SQLITE_PRAGMA, [name, value, database]) => {
                let is_temporary = database == Some("temp");
                return self.authorize_pragma(name.unwrap_or_default(), value, is_temporary);
            }
            // It would return the counter of whichever pooled connection runs it.
            (ffi::SQLITE_READ, [Some(table), ..])
                if table.eq_ignore_ascii_case("pragma_data_version") =>
            {
                return self
                    .deny("pragma_data_version is not allowed; use PRAGMA data_version".into());
            }
            // Creating a temporary object inserts into the temporary schema table.
            (ffi::SQLITE_INSERT, [.., Some("temp")]) if self.activity != Activity::Describe => {
                (self.is_connection_modified, self.has_temporary_objects) = (true, true);
            }
            _ => {}
        }
        ffi::SQLITE_OK
    }

    fn authorize_pragma(&mut self, name: &str, value: Option<&str>, is_temporary: bool) -> c_int {
        // No pragma is cached, not even that of a table-valued function, so this sees every run.
        self.depends_on_allocation |= reads_allocation(name);
        match (classify_pragma(name, value.is_some()).1, self.activity) {
            (PragmaKind::Read, _) => {}
            (PragmaKind::Denied, _) => {
                return self.deny(format!("PRAGMA {name} is not allowed in this form"));
            }
            // SQLite applies many pragmas while it prepares them, and `describe` has no effects.
            (PragmaKind::Ignored, _) | (_, Activity::Describe) => return ffi::SQLITE_IGNORE,
            (PragmaKind::Setting, Activity::Pragma) if is_default_setting(name, value) => {}
            (PragmaKind::Setting, Activity::Pragma) => {
                self.is_connection_modified |= !name.eq_ignore_ascii_case("foreign_keys");
                self.has_set_deferral |= name.eq_ignore_ascii_case("defer_foreign_keys");
            }
            // The connection remembers the auto-vacuum mode until the next VACUUM.
            (PragmaKind::Write, Activity::Pragma) => {
                self.is_connection_modified |=
                    is_temporary || name.eq_ignore_ascii_case("auto_vacuum");
            }
            _ => {
                return self.deny(format!(
                    "PRAGMA {name} is allowed only as a statement of its own"
                ));
            }
        }
        ffi::SQLITE_OK
    }

    fn deny(&mut self, reason: String) -> c_int {
        self.denial = Some(Error::new("SQLITE_AUTH", reason));
        ffi::SQLITE_DENY
    }
}

/// Returns whether `value` turns off a flag that is off on a new connection.
fn is_default_setting(name: &str, value: Option<&str>) -> bool {
    const FLAGS: [&str; 6] = [
        "defer_foreign_keys",
        "ignore_check_constraints",
        "legacy_alter_table",
        "query_only",
        "recursive_triggers",
        "reverse_unordered_selects",
    ];
    is_any_keyword(name, &FLAGS)
        && value.is_some_and(|value| is_any_keyword(value, &["0", "false", "no", "off"]))
}

/// Replaces the authorizer of `rusqlite`, which panics on a name that is not UTF-8.
unsafe extern "C" fn call_authorizer(
    sandbox: *mut c_void,
    action: c_int,
    first_name: *const c_char,
    second_name: *const c_char,
    database_name: *const c_char,
    trigger_name: *const c_char,
) -> c_int {
    // SAFETY: `sandbox` is the pointer that `Sandbox::install` registered, and each name is null
    // or a C string that is valid during the call.
    let (sandbox, [names @ .., trigger]) = unsafe {
        let decode_name = |name: *const c_char| (!name.is_null()).then(|| decode_text(name));
        let names = [first_name, second_name, database_name, trigger_name].map(decode_name);
        (&*sandbox.cast::<Mutex<Sandbox>>(), names)
    };
    let mut sandbox = sandbox.lock();
    (sandbox.delete_triggers).record_action(action, names[0].as_deref(), trigger.as_deref());
    sandbox.authorize(action, names.each_ref().map(Option::as_deref))
}

/// Replaces the update hook of `rusqlite`, which decodes two names for each row.
unsafe extern "C" fn observe_change(
    sandbox: *mut c_void,
    action: c_int,
    _database_name: *const c_char,
    table_name: *const c_char,
    rowid: i64,
) {
    if action == ffi::SQLITE_INSERT && rowid == 0 {
        // SAFETY: `sandbox` is the pointer that `Sandbox::install` registered, and the name is a C
        // string that is valid during the call.
        let (sandbox, table) =
            unsafe { (&*sandbox.cast::<Mutex<Sandbox>>(), decode_text(table_name)) };
        sandbox.lock().rowid_zero_tables.insert(table.into_owned());
    }
}
