//! Repeats an open transaction on an earlier state, to learn whether its results reveal a later commit.
//!
//! Invariant: a verified result is a function of that state, of the client's statements and of the
//! rowids that they have generated. See `journal/interactive-transactions.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use pagefill_hrana::StreamRequest;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::functions::FunctionFlags;

use crate::executor::Executor;
use crate::generated_rowids::{ROWID_FUNCTION, add_rowid_column};
use crate::lexer::ParsedStatement;
use crate::pacing::STEPS_PER_PACE;
use crate::sandbox::Activity;
use crate::statement_log::{LoggedStatement, MAX_STEP_COUNT};
use crate::{Access, Pacer, Session};

/// Stops statements that take much longer on the earlier state, as after a large DELETE.
#[derive(Default)]
struct StepLimit(AtomicU64);

impl Pacer for StepLimit {
    fn pace(&self) -> bool {
        self.0.fetch_add(STEPS_PER_PACE, Relaxed) < 2 * MAX_STEP_COUNT
    }

    fn release_core(&self) {}

    fn begin_commit(&self) -> bool {
        false
    }
}

/// Returns whether `table` has rowids, and all are less than the `row_count` that end at `last_rowid`.
///
/// SQLite reuses the rowids of the last rows once a commit has deleted them. A REPLACE with such a
/// rowid would delete its row here too, and so reveal that commit.
fn are_rowids_unused(executor: &Executor, table: &str, last_rowid: i64, row_count: u64) -> bool {
    let sql = format!("SELECT ifnull(max(_rowid_), 0) + ?1 <= ?2 FROM {table}");
    let run_query = || {
        (executor.connection.prepare_cached(&sql)?)
            .query_row((row_count as i64, last_rowid), |row| row.get(0))
    };
    let statement = Some(ParsedStatement::new(&sql));
    executor.run_activity(Activity::Statement, statement, || {
        Ok(run_query() == Ok(true))
    }) == Ok(true)
}

/// The state of a session that serves no client, and only repeats the transactions of others.
pub struct Verifier {
    /// The last rowid of the INSERT that is being repeated.
    last_rowid: Arc<AtomicI64>,
}

impl Verifier {
    pub fn install(session: &mut Session) -> rusqlite::Result<Self> {
        let last_rowid = Arc::new(AtomicI64::new(0));
        let shared = last_rowid.clone();
        (session.get_executor().connection).create_scalar_function(
            ROWID_FUNCTION,
            1,
            FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY,
            move |context| Ok(shared.load(Relaxed).wrapping_sub(context.get(0)?)),
        )?;
        Ok(Self { last_rowid })
    }

    /// Runs the transaction of `original` in `session`, and returns whether all results are the same.
    pub fn repeat_transaction(&self, session: &mut Session, original: &mut Session) -> bool {
        let (executor, counters) = (session.get_executor(), original.get_counters());
        let original = original.get_executor();
        let Some(log) = &original.transaction.log else {
            return false;
        };
        executor.set_counters(log.counters);
        let foreign_keys = original.connection.db_config(SQLITE_DBCONFIG_ENABLE_FKEY);
        let connection = &executor.connection;
        if (foreign_keys
            .and_then(|is_on| connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, is_on)))
        .is_err()
        {
            return false;
        }
        executor.access = Access::ReadWrite;
        executor.sandbox.lock().progress.reset_steps();
        session.set_profile(original.profile);
        session.set_pacer(Some(Arc::new(StepLimit::default())));
        // The baton has the counters, and they include the rows that triggers have changed.
        (log.statements.iter()).all(|logged| self.repeat_statement(session.get_executor(), logged))
            && session.get_counters() == counters
    }

    fn repeat_statement(&self, executor: &mut Executor, logged: &LoggedStatement) -> bool {
        if let Ok(changes) = &logged.result.outcome
            && changes.affected_row_count > 0
            && let Some(Ok(rowid)) = changes.last_insert_rowid.as_deref().map(str::parse)
            && let has_new_rowid = rowid != executor.connection.last_insert_rowid()
            && let Some((table, sql)) =
                add_rowid_column(&logged.sql, changes.affected_row_count, has_new_rowid)
            && are_rowids_unused(executor, table, rowid, changes.affected_row_count)
        {
            self.last_rowid.store(rowid, Relaxed);
            return executor.repeat_statement(&sql, logged).is_ok();
        }
        executor.repeat_statement(&logged.sql, logged).is_ok()
    }
}

impl Session {
    /// Returns whether the results of the last [`Self::execute`], that of `requests`, are all in the
    /// log of a transaction that is still open, and that a new connection can repeat.
    pub fn is_verifiable(&mut self, requests: &[StreamRequest]) -> bool {
        use StreamRequest::{Describe, ReadSpool, SpoolDump};
        let executor = self.get_executor();
        (executor.transaction.log.as_ref()).is_some_and(|log| log.is_verifiable)
            && !executor.connection.is_autocommit()
            && !executor.request.has_unlogged_statement
            && !executor.sandbox.lock().is_connection_modified
            && !(requests.iter())
                .any(|request| matches!(request, Describe(_) | SpoolDump | ReadSpool))
    }
}
