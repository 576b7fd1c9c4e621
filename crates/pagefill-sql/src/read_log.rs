//! The statements of a deferred transaction before its first write to the main database.
//!
//! SQLite cannot write on a snapshot that another commit has made stale. If the transaction's
//! statements give the same results on the newest state, it is equivalent to one that began there.
//! Writes to temporary tables count as reads: a rollback undoes them, so they can run again too.

use std::hash::{DefaultHasher, Hash, Hasher};

use pagefill_hrana::{Changes, Col, Error, Stmt, Value};

use crate::Counters;
use crate::executor::{ResultRow, RowSink};

/// The statements run again under the write lock, which these limits keep to about 10 ms.
const MAX_BYTES: u64 = 1 << 20;
const MAX_STEP_COUNT: u64 = 4000;

pub(crate) struct LoggedRead {
    pub sql: String,
    pub stmt: Stmt,
    /// `None` if the client did not receive the result.
    pub result_hash: Option<u64>,
    /// A failure reveals something of the snapshot too.
    pub outcome: Result<Changes, Error>,
}

pub(crate) struct ReadLog {
    /// The stream's counters when the transaction began.
    pub counters: Counters,
    /// Whether `defer_foreign_keys` was set then.
    pub defers_foreign_keys: bool,
    pub reads: Vec<LoggedRead>,
    byte_count: u64,
    step_count: u64,
}

impl ReadLog {
    pub fn new(counters: Counters, defers_foreign_keys: bool) -> Self {
        Self {
            counters,
            defers_foreign_keys,
            reads: Vec::new(),
            byte_count: 0,
            step_count: 0,
        }
    }

    /// Adds a statement that took `step_count` progress callbacks. Returns `None` past a limit.
    pub fn append(
        mut self,
        sql: &str,
        stmt: &Stmt,
        result: Option<&ResultHasher<'_, '_>>,
        outcome: &Result<Changes, Error>,
        step_count: u64,
    ) -> Option<Self> {
        let named_values = stmt.named_args.iter().map(|argument| &argument.value);
        let values = stmt.args.iter().chain(named_values);
        self.byte_count += (size_of::<LoggedRead>() + sql.len()) as u64
            + values.map(Value::estimate_bytes).sum::<u64>()
            + (outcome.as_ref().err()).map_or(0, |error| error.message.len() as u64)
            + result.map_or(0, |result| result.byte_count);
        self.step_count += step_count;
        (self.byte_count <= MAX_BYTES && self.step_count <= MAX_STEP_COUNT).then(|| {
            self.reads.push(LoggedRead {
                sql: sql.to_owned(),
                stmt: Stmt {
                    source: Default::default(),
                    args: stmt.args.clone(),
                    named_args: stmt.named_args.clone(),
                    want_rows: stmt.want_rows,
                },
                result_hash: result.map(ResultHasher::get_hash),
                outcome: outcome.clone(),
            });
            self
        })
    }
}

/// Hashes a result on its way to another sink, or to none.
#[derive(Default)]
pub(crate) struct ResultHasher<'a, 'sink> {
    sink: Option<&'a mut (dyn RowSink + 'sink)>,
    hasher: DefaultHasher,
    byte_count: u64,
}

impl<'a, 'sink> ResultHasher<'a, 'sink> {
    pub fn new(sink: &'a mut (dyn RowSink + 'sink)) -> Self {
        Self {
            sink: Some(sink),
            ..Self::default()
        }
    }

    pub fn get_hash(&self) -> u64 {
        self.hasher.finish()
    }
}

impl RowSink for ResultHasher<'_, '_> {
    fn set_columns(&mut self, cols: Vec<Col>) {
        cols.hash(&mut self.hasher);
        if let Some(sink) = &mut self.sink {
            sink.set_columns(cols);
        }
    }

    fn add_row(&mut self, row: ResultRow<'_>) -> Result<(), Error> {
        for value in &row.copy_values()?.0 {
            // A result over the limit is never logged, and so equals none that was.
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
        self.sink.as_mut().map_or(Ok(()), |sink| sink.add_row(row))
    }
}
