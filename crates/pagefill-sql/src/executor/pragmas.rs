//! Pragmas that would act differently on a tenant than on a file.

use std::borrow::Cow;

use pagefill_hrana::{Error, Stmt};

use super::Executor;
use crate::client_patterns::get_pragma_argument;
use crate::lexer::{ParsedStatement, is_any_keyword};

/// Returns the statement that reports the server's value of the pragma `name`, which ignores a new one.
pub(super) fn create_pragma_query(name: &str) -> Cow<'static, str> {
    match name {
        // The results for a file without a WAL, and for one that is not mapped.
        "wal_checkpoint" => "SELECT 0 AS busy, -1 AS log, -1 AS checkpointed".into(),
        "mmap_size" => "SELECT 0 AS mmap_size".into(),
        _ => format!("PRAGMA {name}").into(),
    }
}

impl Executor {
    /// Follows a `PRAGMA auto_vacuum` that sets the mode. A new file takes any mode at once, but a
    /// new tenant already has its first page, and so needs a VACUUM.
    pub(super) fn apply_initial_auto_vacuum(&mut self, sql: &str) -> Result<(), Error> {
        let (page_count, is_enabled): (u32, bool) = self.run_queries(|connection| {
            let query =
                |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
            Ok((query("page_count")?, query("auto_vacuum")? != 0))
        })?;
        let is_disabling = is_any_keyword(&get_pragma_argument(sql), &["0", "none"]);
        if page_count > 1 || is_enabled != is_disabling {
            return Ok(());
        }
        if !self.connection.is_autocommit() {
            let message =
                "cannot change auto_vacuum from within a transaction; set it before BEGIN";
            return Err(Error::new("SQLITE_ERROR", message));
        }
        let stmt = Stmt::new("VACUUM", Vec::new());
        (self.run_in_sandbox(ParsedStatement::new("VACUUM"), &stmt, None, None)).map(drop)
    }
}
