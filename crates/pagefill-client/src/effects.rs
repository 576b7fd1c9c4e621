//! Predicts from the text of a request's statements what they can do, for the case that the
//! response is lost. Each `may_` field errs toward true.

use pagefill_hrana::lexer::{
    StatementKind, classify_statement, creates_temporary_object, is_any_keyword, is_full_rollback,
    split_statements, split_tokens,
};
use pagefill_hrana::pragma::PragmaKind;
use pagefill_hrana::{Batch, SqlSource, StreamRequest};

use crate::connection_state::StoredSql;
use crate::request::Payload;

/// What is known about an open transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TransactionFacts {
    pub may_have_written: bool,
    /// Whether a SAVEPOINT may have opened it, so that a RELEASE can commit it.
    pub may_lack_begin: bool,
    /// Whether it or the request has a schema change or a VACUUM, and so their long timeout.
    pub has_schema_change: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Effects {
    /// Whether a write can become durable, the transaction's earlier ones included.
    pub may_commit: bool,
    pub may_write: bool,
    /// Whether a statement can end a transaction when it succeeds.
    pub may_end_transaction: bool,
    /// Whether a transaction is open, or may be, once every statement has succeeded.
    pub may_leave_transaction: bool,
    pub has_transaction_control: bool,
    /// Holds for a transaction that is open after any prefix of the statements.
    pub facts: TransactionFacts,
    pub creates_temporary_object: bool,
    /// Whether a write does anything other than create a temporary object.
    pub may_write_database: bool,
    /// Whether a statement calls `last_insert_rowid()`, `changes()` or `total_changes()`.
    pub calls_counter: bool,
    /// Whether a `PRAGMA auto_vacuum` has no later `VACUUM`, if there is either statement.
    pub leaves_auto_vacuum_pending: Option<bool>,
    /// Whether a `VACUUM` would apply the `PRAGMA auto_vacuum` of an earlier request.
    pub uses_earlier_auto_vacuum: bool,
    /// The lowercase names of the pragmas that the statements set on the connection.
    pub setting_names: Vec<String>,
    /// Whether a statement is other than ROLLBACK, so that a lost transaction is worth a replay.
    pub needs_transaction: bool,
    pub closes_stream: bool,
    /// Whether a statement refers to stored SQL whose text is not known.
    pub has_unknown_sql: bool,
    may_be_autocommit: bool,
}

impl Effects {
    /// `transaction` is the one that is open before the first statement. The statements of `texts`
    /// must run in order, and stop at the first failure.
    pub fn predict<'a>(
        transaction: Option<TransactionFacts>,
        texts: impl IntoIterator<Item = &'a str>,
    ) -> Self {
        let mut effects = Self::new(transaction);
        for statement in texts.into_iter().flat_map(split_statements) {
            effects.add_statement(statement, true);
        }
        effects
    }

    /// Like [`Self::predict`] for any requests, in which a statement can be skipped or follow a
    /// failure. Applies their changes to `stored_sql`.
    pub fn predict_payload(
        transaction: Option<TransactionFacts>,
        payload: &Payload,
        stored_sql: &mut StoredSql,
    ) -> Self {
        let mut effects = Self::new(transaction);
        let requests = match payload {
            Payload::Pipeline(requests) => requests,
            Payload::Cursor(batch) => {
                effects.add_batch(batch, stored_sql);
                return effects;
            }
        };
        for request in requests {
            match request {
                StreamRequest::Execute { stmt } => {
                    effects.add_source(&stmt.source, stored_sql, true)
                }
                StreamRequest::Sequence(source) => effects.add_source(source, stored_sql, true),
                StreamRequest::Batch { batch } => effects.add_batch(batch, stored_sql),
                StreamRequest::StoreSql { sql_id, sql } => {
                    effects.needs_transaction = true;
                    stored_sql.entry(*sql_id).or_insert_with(|| sql.clone());
                }
                StreamRequest::CloseSql { sql_id } => _ = stored_sql.remove(sql_id),
                StreamRequest::Describe(_) => effects.needs_transaction = true,
                StreamRequest::Close => effects.closes_stream = true,
                _ => {}
            }
        }
        effects
    }

    fn new(transaction: Option<TransactionFacts>) -> Self {
        Self {
            may_leave_transaction: transaction.is_some(),
            may_be_autocommit: transaction.is_none(),
            facts: transaction.unwrap_or_default(),
            ..Self::default()
        }
    }

    fn add_batch(&mut self, batch: &Batch, stored_sql: &StoredSql) {
        for step in &batch.steps {
            self.add_source(&step.stmt.source, stored_sql, step.condition.is_none());
        }
    }

    fn add_source(&mut self, source: &SqlSource, stored_sql: &StoredSql, is_unconditional: bool) {
        let sql = (source.sql.as_ref()).or_else(|| stored_sql.get(&source.sql_id?));
        self.has_unknown_sql |= sql.is_none();
        let statements = sql.into_iter().flat_map(|sql| split_statements(sql));
        for (index, statement) in statements.enumerate() {
            self.add_statement(statement, is_unconditional && index == 0);
        }
    }

    /// `precedes_rest` means that no later write runs unless this statement has succeeded. The server
    /// ensures that for a BEGIN or SAVEPOINT that it has attempted.
    fn add_statement(&mut self, statement: &str, precedes_rest: bool) {
        let kind = classify_statement(statement);
        let is_rollback = kind == StatementKind::End && is_full_rollback(statement);
        self.needs_transaction |= !is_rollback;
        self.has_transaction_control |= kind.is_transaction_control();
        self.calls_counter |= calls_counter(statement);
        self.track_auto_vacuum(kind);
        match kind {
            _ if kind.is_begin() || kind == StatementKind::Savepoint => {
                self.facts.may_lack_begin |= self.may_be_autocommit && !kind.is_begin();
                self.may_be_autocommit &= !precedes_rest;
                self.may_leave_transaction = true;
            }
            StatementKind::Release if !self.facts.may_lack_begin => {}
            StatementKind::End | StatementKind::Release => {
                self.may_commit |= self.facts.may_have_written && !is_rollback;
                self.may_leave_transaction &= kind == StatementKind::Release;
                (self.may_be_autocommit, self.may_end_transaction) = (true, true);
            }
            StatementKind::Pragma {
                name,
                kind: PragmaKind::Setting,
            } => self.setting_names.push(name.to_ascii_lowercase()),
            _ if kind.is_write() || kind == StatementKind::Other => {
                (self.may_write, self.facts.may_have_written) = (true, true);
                self.may_commit |= self.may_be_autocommit;
                let is_temporary = creates_temporary_object(statement);
                self.creates_temporary_object |= is_temporary;
                self.may_write_database |= !is_temporary;
                self.facts.has_schema_change |=
                    matches!(kind, StatementKind::SchemaWrite | StatementKind::Vacuum)
                        && !is_temporary;
            }
            _ => {}
        }
    }

    fn track_auto_vacuum(&mut self, kind: StatementKind) {
        match kind {
            StatementKind::Pragma {
                name: "auto_vacuum",
                kind: PragmaKind::Write,
            } => self.leaves_auto_vacuum_pending = Some(true),
            StatementKind::Vacuum => {
                self.uses_earlier_auto_vacuum |= self.leaves_auto_vacuum_pending.is_none();
                self.leaves_auto_vacuum_pending = Some(false);
            }
            _ => {}
        }
    }
}

fn calls_counter(statement: &str) -> bool {
    let mut previous_token = "";
    split_tokens(statement).any(|token| {
        let name = std::mem::replace(&mut previous_token, token);
        token == "(" && is_any_keyword(name, &["last_insert_rowid", "changes", "total_changes"])
    })
}

/// A statement that the driver can complete without a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Control {
    DeferredBegin,
    Commit,
    Rollback,
}

impl Control {
    /// Matches only texts that are certain to be valid.
    pub fn parse(sql: &str) -> Option<Self> {
        let mut tokens = split_tokens(sql).peekable();
        let mut accept =
            |keyword: &str| (tokens.next_if(|token| token.eq_ignore_ascii_case(keyword))).is_some();
        let control = if accept("BEGIN") {
            accept("DEFERRED");
            Self::DeferredBegin
        } else if accept("COMMIT") || accept("END") {
            Self::Commit
        } else {
            accept("ROLLBACK").then_some(Self::Rollback)?
        };
        accept("TRANSACTION");
        tokens.all(|token| token == ";").then_some(control)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_write_that_can_become_durable_may_commit() {
        let create_facts = |may_have_written, may_lack_begin| {
            Some(TransactionFacts {
                may_have_written,
                may_lack_begin,
                has_schema_change: false,
            })
        };
        let (reader, writer) = (create_facts(false, false), create_facts(true, false));
        for (transaction, sql, expected) in [
            (None, "SELECT 'DELETE'", false),
            (None, "/* */ WITH a AS (SELECT 1) DELETE FROM t", true),
            (None, "PRAGMA user_version = 1", true),
            (None, "BEGIN IMMEDIATE; DELETE FROM t", false),
            (None, "BEGIN; DELETE FROM t; END", true),
            (None, "BEGIN; DELETE FROM t; ROLLBACK", false),
            (None, "SAVEPOINT a; DELETE FROM t; RELEASE a", true),
            (reader, "COMMIT", false),
            (reader, "ROLLBACK; DELETE FROM t", true),
            (writer, "DELETE FROM t", false),
            (writer, "COMMIT", true),
            (writer, "SAVEPOINT a; RELEASE a; DELETE FROM t", false),
            (create_facts(true, true), "RELEASE a", true),
            (create_facts(true, true), "ROLLBACK TO a", false),
        ] {
            let effects = Effects::predict(transaction, [sql]);
            assert_eq!(effects.may_commit, expected, "{transaction:?}: {sql}");
        }
    }

    #[test]
    fn control_matches_only_complete_statements() {
        for (sql, expected) in [
            ("begin deferred transaction;", Some(Control::DeferredBegin)),
            ("-- a\nEND", Some(Control::Commit)),
            ("ROLLBACK TRANSACTION", Some(Control::Rollback)),
            ("BEGIN IMMEDIATE", None),
            ("ROLLBACK TO a", None),
            ("COMMIT; DELETE FROM t", None),
        ] {
            assert_eq!(Control::parse(sql), expected, "{sql}");
        }
    }
}
