//! The statements of an open transaction with their results, so that they can run again on another state.
//!
//! SQLite cannot write on a snapshot that another commit has made stale. If a deferred transaction's
//! statements give the same results on the newest state, it is equivalent to one that began there.
//! Writes to temporary tables count as reads: a rollback undoes them, so they can run again too.
//!
//! A [`Verifier`](crate::Verifier) runs the same statements on an earlier state.

use std::hash::{DefaultHasher, Hash, Hasher};

use pagefill_hrana::{Changes, Col, Error, Stmt, Value};

use crate::Counters;
use crate::executor::{Executor, ResultRow, RowSink};
use crate::lexer::{ParsedStatement, StatementKind};

/// The statements run again under the write lock, which these limits keep to about 10 ms.
const MAX_BYTES: u64 = 1 << 20;
pub(crate) const MAX_STEP_COUNT: u64 = 4000;

/// What a client can learn from a statement.
#[derive(PartialEq)]
pub(crate) struct StatementResult {
    /// The hash and the size of the columns and rows. `None` if the client did not receive them.
    digest: Option<(u64, u64)>,
    /// A failure reveals something of the snapshot too.
    pub outcome: Result<Changes, Error>,
}

pub(crate) struct LoggedStatement {
    pub sql: String,
    stmt: Stmt,
    pub result: StatementResult,
}

pub(crate) struct StatementLog {
    /// The stream's counters when the transaction began.
    pub counters: Counters,
    /// Whether `defer_foreign_keys` was set then.
    pub defers_foreign_keys: bool,
    pub statements: Vec<LoggedStatement>,
    /// Whether the transaction can still begin again on the newest state.
    pub is_movable: bool,
    /// Whether it has only queried or changed rows, and has not tried to commit.
    pub is_verifiable: bool,
    byte_count: u64,
    step_count: u64,
}

impl StatementLog {
    pub fn new(counters: Counters, defers_foreign_keys: bool) -> Self {
        Self {
            counters,
            defers_foreign_keys,
            statements: Vec::new(),
            is_movable: true,
            is_verifiable: true,
            byte_count: 0,
            step_count: 0,
        }
    }

    /// Adds a statement that took `step_count` progress callbacks. Returns `None` past a limit, or
    /// once the log has no use.
    pub fn append(
        mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        result: &StatementResult,
        step_count: u64,
    ) -> Option<Self> {
        let named_values = stmt.named_args.iter().map(|argument| &argument.value);
        let values = stmt.args.iter().chain(named_values);
        self.byte_count += (size_of::<LoggedStatement>() + statement.sql.len()) as u64
            + values.map(Value::estimate_bytes).sum::<u64>()
            + (result.outcome.as_ref().err()).map_or(0, |error| error.message.len() as u64)
            + result.digest.map_or(0, |(_, byte_count)| byte_count);
        self.step_count += step_count;
        self.is_verifiable &= match statement.kind {
            StatementKind::Read | StatementKind::RowWrite => true,
            StatementKind::Release => result.outcome.is_ok(),
            kind => kind.is_transaction_control() && kind != StatementKind::End,
        };
        let is_within_limits = self.byte_count <= MAX_BYTES && self.step_count <= MAX_STEP_COUNT;
        (is_within_limits && (self.is_movable || self.is_verifiable)).then(|| {
            self.statements.push(LoggedStatement {
                sql: statement.sql.to_owned(),
                stmt: Stmt {
                    source: Default::default(),
                    args: stmt.args.clone(),
                    named_args: stmt.named_args.clone(),
                    want_rows: stmt.want_rows,
                },
                result: StatementResult {
                    digest: result.digest,
                    outcome: result.outcome.clone(),
                },
            });
            self
        })
    }
}

impl Executor {
    /// Like [`Self::execute_statement`], and hashes what `sink` receives.
    pub fn execute_and_hash(
        &mut self,
        statement: ParsedStatement<'_>,
        stmt: &Stmt,
        sink: Option<&mut (dyn RowSink + '_)>,
    ) -> StatementResult {
        let mut hasher = sink.map(|sink| ResultHasher {
            sink,
            hasher: DefaultHasher::new(),
            byte_count: 0,
        });
        let sink = hasher.as_mut().map(|hasher| hasher as &mut dyn RowSink);
        StatementResult {
            outcome: self.execute_statement(statement, stmt, sink),
            digest: hasher.map(|hasher| (hasher.hasher.finish(), hasher.byte_count)),
        }
    }

    /// Runs `sql` with the arguments of `logged`. Fails unless it has the same result and leaves the
    /// transaction open, and then returns its own error if it has one.
    pub fn repeat_statement(
        &mut self,
        sql: &str,
        logged: &LoggedStatement,
    ) -> Result<(), Option<Error>> {
        let mut sink = DiscardingSink;
        let sink = (logged.result.digest).map(|_| &mut sink as &mut dyn RowSink);
        let result = self.execute_and_hash(ParsedStatement::new(sql), &logged.stmt, sink);
        match result == logged.result && !self.connection.is_autocommit() {
            true => Ok(()),
            false => Err(result.outcome.err()),
        }
    }
}

struct DiscardingSink;

impl RowSink for DiscardingSink {
    fn set_columns(&mut self, _: Vec<Col>) {}

    fn add_row(&mut self, _: ResultRow<'_>) -> Result<(), Error> {
        Ok(())
    }
}

/// Hashes a result on its way to another sink.
struct ResultHasher<'a, 'sink> {
    sink: &'a mut (dyn RowSink + 'sink),
    hasher: DefaultHasher,
    byte_count: u64,
}

impl RowSink for ResultHasher<'_, '_> {
    fn set_columns(&mut self, cols: Vec<Col>) {
        cols.hash(&mut self.hasher);
        self.sink.set_columns(cols);
    }

    fn add_row(&mut self, row: ResultRow<'_>) -> Result<(), Error> {
        // A result over the limit is never logged, and so equals none that was.
        if self.byte_count > MAX_BYTES {
            return self.sink.add_row(row);
        }
        for value in &row.copy_values()?.0 {
            if self.byte_count > MAX_BYTES {
                break;
            }
            self.byte_count += value.estimate_bytes();
            std::mem::discriminant(value).hash(&mut self.hasher);
            match value {
                Value::Null => {}
                Value::Integer { value } => value.hash(&mut self.hasher),
                Value::Float { value } => value.to_bits().hash(&mut self.hasher),
                Value::Text { value } => value.hash(&mut self.hasher),
                Value::RawText { value } | Value::Blob { value } => value.hash(&mut self.hasher),
            }
        }
        self.sink.add_row(row)
    }
}
