//! The transaction that a client's statements would leave open if none of them failed.
//!
//! Invariant: while a client expects a transaction that SQLite does not have, none of its writes
//! runs. The expectation comes from the text alone, so it does not matter which statement failed or
//! was skipped, or which kind of request held it. It is compared with SQLite's state wherever a
//! client can send more without having seen that state: between the requests of a pipeline, and
//! between the pipelines of a WebSocket stream.

use std::hash::{DefaultHasher, Hasher};

use pagefill_hrana::{BatchCond, SqlSource, SqlText, StreamRequest};

use crate::StoredSql;
use crate::lexer::{ParsedStatement, StatementKind, split_tokens, unquote_name};

/// Deeper savepoints are not tracked, which bounds the search for a name.
const MAX_SAVEPOINT_DEPTH: usize = 256;

/// A statement that opens or ends a transaction or a savepoint. A savepoint's name is hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Boundary {
    Begin,
    End,
    Savepoint(u64),
    Release(u64),
    RollbackTo(u64),
}

impl Boundary {
    fn parse(statement: ParsedStatement<'_>) -> Option<Self> {
        let hash_name = || {
            let name = split_tokens(statement.sql).last().unwrap_or_default();
            let mut hasher = DefaultHasher::new();
            (unquote_name(name).bytes())
                .for_each(|byte| hasher.write_u8(byte.to_ascii_lowercase()));
            hasher.finish()
        };
        match statement.kind {
            kind if kind.is_begin() => Some(Self::Begin),
            StatementKind::End => Some(Self::End),
            StatementKind::Savepoint => Some(Self::Savepoint(hash_name())),
            StatementKind::Release => Some(Self::Release(hash_name())),
            StatementKind::RollbackTo => Some(Self::RollbackTo(hash_name())),
            _ => None,
        }
    }

    pub fn may_open_transaction(self) -> bool {
        matches!(self, Self::Begin | Self::Savepoint(_))
    }
}

fn iter_boundaries<'a>(
    source: &'a SqlSource,
    stored_sql: &'a StoredSql,
) -> impl Iterator<Item = Boundary> {
    (stored_sql.resolve(source).into_iter())
        .flat_map(SqlText::iter_statements)
        .filter_map(Boundary::parse)
}

/// Returns the boundaries of `request` in order. A batch step that only handles an error, such as a
/// ROLLBACK after a failed step, does not end the transaction that the client expects.
pub(crate) fn list_boundaries(request: &StreamRequest, stored_sql: &StoredSql) -> Vec<Boundary> {
    let mut boundaries = Vec::new();
    let mut add_source = |source: &SqlSource, is_expected: bool| {
        boundaries.extend(
            iter_boundaries(source, stored_sql)
                .filter(|boundary| is_expected || boundary.may_open_transaction()),
        )
    };
    match request {
        StreamRequest::Execute { stmt } => add_source(&stmt.source, true),
        StreamRequest::Sequence(source) => add_source(source, true),
        StreamRequest::Batch { batch } | StreamRequest::SpoolBatch { batch } => {
            let mut outcomes = Vec::with_capacity(batch.steps.len());
            for step in &batch.steps {
                let may_open_transaction = || {
                    iter_boundaries(&step.stmt.source, stored_sql)
                        .any(Boundary::may_open_transaction)
                };
                // Only a step that opens a transaction is expected to run in autocommit mode.
                let is_expected = step.condition.as_ref().is_none_or(|condition| {
                    evaluate_condition(condition, &outcomes, false)
                        || (evaluate_condition(condition, &outcomes, true)
                            && may_open_transaction())
                });
                outcomes.push(is_expected.then_some(true));
                add_source(&step.stmt.source, is_expected);
            }
        }
        _ => {}
    }
    boundaries
}

/// `outcomes` says for each earlier step whether it succeeded, and is `None` if it was skipped.
pub(crate) fn evaluate_condition(
    condition: &BatchCond,
    outcomes: &[Option<bool>],
    is_autocommit: bool,
) -> bool {
    let evaluate = |condition| evaluate_condition(condition, outcomes, is_autocommit);
    match condition {
        BatchCond::Ok { step } => outcomes.get(*step) == Some(&Some(true)),
        BatchCond::Error { step } => outcomes.get(*step) == Some(&Some(false)),
        BatchCond::Not { cond } => !evaluate(cond),
        BatchCond::And { conds } => conds.iter().all(evaluate),
        BatchCond::Or { conds } => conds.iter().any(evaluate),
        BatchCond::IsAutocommit => is_autocommit,
    }
}

#[derive(Debug, Default)]
pub struct ExpectedTransaction {
    /// Whether a transaction was open before the first boundary, and no COMMIT or ROLLBACK has followed.
    is_inherited: bool,
    has_begin: bool,
    savepoints: Vec<u64>,
}

impl ExpectedTransaction {
    pub fn new(is_in_transaction: bool) -> Self {
        Self {
            is_inherited: is_in_transaction,
            ..Self::default()
        }
    }

    pub fn apply_boundaries(&mut self, boundaries: &[Boundary]) {
        for &boundary in boundaries {
            match boundary {
                Boundary::Begin => self.has_begin = true,
                Boundary::End => *self = Self::default(),
                Boundary::Savepoint(_) if self.savepoints.len() == MAX_SAVEPOINT_DEPTH => {}
                Boundary::Savepoint(name) => self.savepoints.push(name),
                Boundary::Release(name) => self.remove_savepoints(name, 0),
                Boundary::RollbackTo(name) => self.remove_savepoints(name, 1),
            }
        }
    }

    /// Removes the newest savepoint `name` and all later ones, except for the first `kept_count`.
    fn remove_savepoints(&mut self, name: u64, kept_count: usize) {
        match self.savepoints.iter().rposition(|other| *other == name) {
            Some(index) => self.savepoints.truncate(index + kept_count),
            None if self.is_inherited => self.savepoints.clear(),
            None => {}
        }
    }

    /// Returns whether the boundaries have opened a transaction or savepoint, and not ended it.
    pub fn is_opened(&self) -> bool {
        self.has_begin || !self.savepoints.is_empty()
    }
}
