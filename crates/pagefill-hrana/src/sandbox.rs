//! The SQLite hooks that confine a client to its own database and to its limits.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use rusqlite::Connection;
use rusqlite::config::DbConfig;
use rusqlite::hooks::{AuthAction, AuthContext, Authorization};
use rusqlite::limits::Limit;
use serde::{Deserialize, Serialize};

use crate::Limits;
use crate::pacing::Pacer;
use crate::pragma::{PragmaKind, classify_pragma};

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
    pub pacer: Pacer,
    pub should_stop: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
    pub denial_reason: Option<String>,
    /// Set by temporary objects and by settings that the session cannot restore.
    pub is_connection_modified: bool,
    pub may_reveal_file_size: bool,
}

impl Sandbox {
    /// Configures `connection` without reading any page.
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
        let shared = sandbox.clone();
        connection.authorizer(Some(move |context: AuthContext<'_>| {
            shared.lock().authorize(&context)
        }))?;
        let shared = sandbox.clone();
        connection.progress_handler(
            PROGRESS_INTERVAL,
            Some(move || shared.lock().should_interrupt()),
        )?;
        let shared = sandbox.clone();
        connection.commit_hook(Some(move || shared.lock().is_commit_denied))?;
        Ok(sandbox)
    }

    fn should_interrupt(&mut self) -> bool {
        self.pacer.take_step();
        self.activity != Activity::Internal
            && (self
                .deadline
                .is_some_and(|deadline| Instant::now() >= deadline)
                || self
                    .should_stop
                    .as_ref()
                    .is_some_and(|should_stop| should_stop()))
    }

    fn authorize(&mut self, context: &AuthContext<'_>) -> Authorization {
        match context.action {
            _ if self.activity == Activity::Internal => {}
            // VACUUM attaches an anonymous temporary database; VACUUM INTO attaches a named file.
            AuthAction::Attach { filename: "" } if self.activity == Activity::Vacuum => {}
            // ATTACH is reported as unknown when its file name is an expression.
            AuthAction::Attach { .. } | AuthAction::Detach { .. } | AuthAction::Unknown { .. } => {
                return self.deny("ATTACH, DETACH and VACUUM INTO are not allowed".into());
            }
            // FTS3's optimize() would write from within a SELECT.
            AuthAction::Function {
                function_name: name @ ("load_extension" | "fts3_tokenizer" | "optimize"),
            } => {
                return self.deny(format!("function {name}() is not allowed"));
            }
            AuthAction::Pragma {
                pragma_name,
                pragma_value,
            } => {
                return self.authorize_pragma(pragma_name, pragma_value.is_some());
            }
            AuthAction::Read {
                table_name: name, ..
            }
            | AuthAction::CreateVtable {
                module_name: name, ..
            } => {
                self.may_reveal_file_size |= name.eq_ignore_ascii_case("dbstat")
                    || name.eq_ignore_ascii_case("sqlite_dbpage");
            }
            // Creating a temporary object inserts into the temporary schema table.
            AuthAction::Insert { .. } if self.activity != Activity::Describe => {
                self.is_connection_modified |= context.database_name == Some("temp");
            }
            _ => {}
        }
        Authorization::Allow
    }

    fn authorize_pragma(&mut self, name: &str, has_argument: bool) -> Authorization {
        self.may_reveal_file_size |= !name.eq_ignore_ascii_case("data_version");
        match (classify_pragma(name, has_argument), self.activity) {
            (PragmaKind::Read, _) => {}
            (PragmaKind::Denied, _) => {
                return self.deny(format!("PRAGMA {name} is not allowed in this form"));
            }
            // SQLite applies many pragmas while it prepares them, and `describe` has no effects.
            (PragmaKind::Ignored, _) | (_, Activity::Describe) => return Authorization::Ignore,
            (PragmaKind::Setting, Activity::Pragma) => {
                self.is_connection_modified |= !name.eq_ignore_ascii_case("foreign_keys");
            }
            // The connection remembers the auto-vacuum mode until the next VACUUM.
            (PragmaKind::Write, Activity::Pragma) => {
                self.is_connection_modified |= name.eq_ignore_ascii_case("auto_vacuum");
            }
            _ => {
                return self.deny(format!(
                    "PRAGMA {name} is allowed only as a statement of its own"
                ));
            }
        }
        Authorization::Allow
    }

    fn deny(&mut self, reason: String) -> Authorization {
        self.denial_reason = Some(reason);
        Authorization::Deny
    }
}
