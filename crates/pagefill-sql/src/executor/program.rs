//! Prepares a statement on the current schema, and steps through its rows.

use pagefill_hrana::{DescribeParam, DescribeResult, Error, Stmt};
use rusqlite::{Statement, StatementStatus};

use super::arguments::bind_arguments;
use super::columns::get_columns;
use super::{Executor, ResultRow, RowSink};
use crate::ClientProfile;
use crate::alter_column::AlterColumn;
use crate::lexer::{ParsedStatement, StatementKind};
use crate::pragma::PragmaKind;
use crate::sandbox::Activity;

/// Longer statements are rarely repeated, and their programs are large.
const MAX_CACHED_SQL_BYTES: usize = 16 << 10;
/// A short statement can have a large program too, which would hold the shared heap.
const MAX_CACHED_PROGRAM_BYTES: i32 = 128 << 10;

impl Executor {
    pub(super) fn run_on_current_schema(
        &self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<(), Error> {
        let kind = statement.kind;
        let needs_refresh = match kind {
            _ if self.is_speculating() => false,
            StatementKind::Read => !self.can_skip_refresh(statement),
            StatementKind::SchemaWrite => true,
            // Inside the transaction, a refresh would fix its snapshot.
            StatementKind::Begin | StatementKind::Savepoint => self.connection.is_autocommit(),
            StatementKind::Pragma { kind, .. } => {
                matches!(kind, PragmaKind::Read | PragmaKind::Write)
            }
            // Its program checks the schema, unless it writes to a temporary table.
            StatementKind::RowWrite => self.sandbox.lock().is_connection_modified,
            _ => false,
        };
        // Outside a transaction, `begin_work` has just compared the versions.
        if needs_refresh && !(self.connection.is_autocommit() && self.has_loaded_schema()) {
            self.refresh_changed_schema()?;
        }
        if kind == StatementKind::Read || kind.is_write() {
            self.enable_pattern_indexes()?;
            self.replace_full_text_functions()?;
        }
        if self.profile == ClientProfile::Hrana
            && let Some(sql) = statement.create_name_check()
        {
            self.connection.prepare(&sql)?;
        }
        let run = || self.prepare_and_step(statement, stmt, sink);
        let is_query = !kind.is_write() && !kind.is_transaction_control();
        match needs_refresh && is_query && statement.has_integrity_check() {
            true => self.run_integrity_check(run),
            false => run(),
        }
    }

    fn prepare_and_step(
        &self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<(), Error> {
        let ParsedStatement { sql, kind, .. } = statement;
        if let (StatementKind::Pragma { name, .. }, Some(get_version)) =
            (kind, &self.get_data_version)
            && name == "data_version"
        {
            self.refresh_schema()?;
            let sql = format!("SELECT {} AS data_version", get_version());
            self.step_statement(
                &mut self.connection.prepare(&sql)?,
                statement.with_sql(&sql),
                stmt,
                sink,
            )
        } else if sql.len() > MAX_CACHED_SQL_BYTES
            // The cache would trim Unicode white space, which SQLite reads as a part of a name.
            || sql.trim().len() != sql.trim_ascii().len()
            // VACUUM commits without the commit hook. A new program of it is too short to reach a
            // progress callback after that, but a cached one accumulates its steps.
            || matches!(kind, StatementKind::Pragma { .. } | StatementKind::Vacuum)
            // A program compiled under `defer_foreign_keys` omits RESTRICT, and the commit that
            // clears the pragma does not expire it.
            || self.sandbox.lock().has_set_deferral
        {
            let mut program = self.prepare_with_retry(|| self.connection.prepare(sql))?;
            self.step_statement(&mut program, statement, stmt, sink)
        } else {
            let mut program = self.prepare_with_retry(|| self.connection.prepare_cached(sql))?;
            let is_new = program.get_status(StatementStatus::Run) == 0;
            let result = self.step_statement(&mut program, statement, stmt, sink);
            if (program.reset_status(StatementStatus::RePrepare) > 0 || is_new)
                && (program.get_status(StatementStatus::MemUsed) > MAX_CACHED_PROGRAM_BYTES
                    || self.sandbox.lock().delete_triggers.has_writes())
            {
                program.discard();
            }
            result
        }
    }

    /// SQLite compiles against its cached schema, and checks it after some errors only. Others,
    /// such as a wrong number of values, may be due to another connection's schema change.
    fn prepare_with_retry<T>(&self, prepare: impl Fn() -> rusqlite::Result<T>) -> Result<T, Error> {
        match prepare().map_err(Error::from) {
            Err(error) if error.code == "SQLITE_ERROR" => {
                self.refresh_schema()?;
                Ok(prepare()?)
            }
            result => result,
        }
    }

    fn step_statement(
        &self,
        program: &mut Statement<'_>,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> Result<(), Error> {
        let (mut returned_row_count, change_count) = (0, self.connection.total_changes());
        let run_count = program.get_status(StatementStatus::Run);
        let result = self.step_rows(program, statement, stmt, sink, &mut returned_row_count);
        if let Err(error) = &result
            && program.get_status(StatementStatus::Run) != run_count
        {
            self.record_failed_run(statement, error);
        }
        // A scan takes no step to reach its first row.
        let step_count = program.reset_status(StatementStatus::FullscanStep) as u32;
        let scanned_row_count = u64::from(step_count) + u64::from(step_count > 0);
        let mut counts = self.row_counts.get();
        counts.read_row_count += scanned_row_count.max(returned_row_count);
        counts.written_row_count += self.connection.total_changes().saturating_sub(change_count);
        self.row_counts.set(counts);
        result
    }

    fn step_rows(
        &self,
        program: &mut Statement<'_>,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
        returned_row_count: &mut u64,
    ) -> Result<(), Error> {
        // Every rule of routing, of transactions and of foreign keys depends on the kind.
        if statement.kind == StatementKind::Other {
            let message = "this kind of statement is not allowed";
            return Err(Error::new("SQLITE_AUTH", message));
        }
        let is_write = !program.readonly()
            && program.is_explain() == 0
            // SQLite counts even a query of the journal mode as a write.
            && !matches!(statement.kind, StatementKind::Pragma { name, .. }
                if name == "journal_mode");
        if is_write {
            self.check_write_access()?;
        }
        if statement.is_delete() {
            self.exempt_full_text_deletes()?;
        }
        bind_arguments(program, stmt)?;
        let mut rows = program.raw_query();
        let Some(sink) = sink else {
            while rows.next()?.is_some() {
                *returned_row_count += 1;
            }
            return Ok(());
        };
        // The first step prepares the statement again if the schema has changed, so the columns
        // are read after it.
        let mut has_columns = false;
        while let Some(row) = rows.next()? {
            *returned_row_count += 1;
            let mut emit_row = || {
                self.check_file_failure()?;
                self.check_rollback()?;
                if !std::mem::replace(&mut has_columns, true) {
                    sink.set_columns(get_columns(&self.connection, row.as_ref(), statement.sql));
                }
                if stmt.want_rows == Some(false) {
                    Ok(())
                } else {
                    sink.add_row(ResultRow {
                        row,
                        profile: self.profile,
                        max_size: self.limits.max_response_size,
                    })
                }
            };
            if let Err(error) = emit_row() {
                if is_write {
                    // Resetting a statement with RETURNING would commit it; an interrupt rolls back.
                    self.connection.get_interrupt_handle().interrupt();
                    let _interrupted = rows.next();
                }
                return Err(error);
            }
        }
        drop(rows);
        if !has_columns {
            sink.set_columns(get_columns(&self.connection, program, statement.sql));
        }
        Ok(())
    }

    pub fn describe_statement(
        &self,
        statement: ParsedStatement<'_>,
    ) -> Result<DescribeResult, Error> {
        let ParsedStatement { sql, kind, .. } = statement;
        if AlterColumn::parse(sql).is_some() {
            return Ok(DescribeResult::default());
        }
        self.run_activity(Activity::Describe, Some(statement), || {
            // Preparing alone does not notice that another connection has changed the schema.
            if kind != StatementKind::Read || !self.can_skip_refresh(statement) {
                self.refresh_changed_schema()?;
            }
            let sql = self.rewrite_statement(statement);
            let statement = self.prepare_with_retry(|| self.connection.prepare(&sql))?;
            let describe_parameter = |index| DescribeParam {
                name: statement.parameter_name(index).map(str::to_owned),
            };
            Ok(DescribeResult {
                params: (1..=statement.parameter_count())
                    .map(describe_parameter)
                    .collect(),
                cols: get_columns(&self.connection, &statement, &sql),
                is_explain: statement.is_explain() != 0,
                is_readonly: statement.readonly()
                    && !matches!(
                        kind,
                        StatementKind::Pragma {
                            kind: PragmaKind::Write,
                            ..
                        }
                    ),
            })
        })
    }
}
