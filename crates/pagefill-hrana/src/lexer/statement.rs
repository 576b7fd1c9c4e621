//! Statements, and what their tokens say about their effects.

use super::{Tokens, is_any_keyword, split_tokens, starts_with_keywords, unquote_name};
use crate::pragma::{PragmaKind, classify_pragma};

const INTEGRITY_CHECK_NAMES: [&str; 4] = [
    "integrity_check",
    "pragma_integrity_check",
    "pragma_quick_check",
    "quick_check",
];

/// One statement, with everything that one pass over its tokens has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ParsedStatement<'a> {
    /// From its first token up to its final semicolon, if it has one.
    pub sql: &'a str,
    pub kind: StatementKind,
    pub(crate) facts: StatementFacts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct StatementFacts {
    is_delete: bool,
    is_drop: bool,
    is_rollback: bool,
    may_use_schema: bool,
    has_integrity_check: bool,
    has_double_quotes: bool,
}

impl<'a> ParsedStatement<'a> {
    /// Returns the first statement of `sql`, or an empty one of the kind `Other`.
    pub fn new(sql: &'a str) -> Self {
        parse_statements(sql).next().unwrap_or(Self {
            sql: "",
            kind: StatementKind::Other,
            facts: StatementFacts::default(),
        })
    }

    /// Returns the statement with `sql`, which has the same effects, in place of its text.
    pub fn with_sql(self, sql: &str) -> ParsedStatement<'_> {
        ParsedStatement {
            sql,
            kind: self.kind,
            facts: self.facts,
        }
    }

    pub fn is_delete(&self) -> bool {
        self.facts.is_delete
    }

    /// Returns whether it is a VACUUM, or creates, changes, drops, analyzes or rebuilds an object
    /// without creating a temporary one. Its time can grow with the database.
    pub fn is_schema_change(&self) -> bool {
        matches!(
            self.kind,
            StatementKind::SchemaWrite | StatementKind::Vacuum
        ) && !creates_temporary_object(self.sql)
    }

    /// Returns whether it is a DROP of any object.
    pub fn is_drop(&self) -> bool {
        self.facts.is_drop
    }

    /// Returns whether it rolls back a whole transaction, and not to a savepoint.
    pub fn is_full_rollback(&self) -> bool {
        self.facts.is_rollback && self.kind == StatementKind::End
    }

    /// Returns whether it has EXPLAIN, FROM or IN. A query with none of them names no table or view.
    pub fn may_use_schema(&self) -> bool {
        self.facts.may_use_schema
    }

    pub fn has_integrity_check(&self) -> bool {
        self.facts.has_integrity_check
    }

    /// Returns whether a token is in double quotes.
    pub fn has_double_quotes(&self) -> bool {
        self.facts.has_double_quotes
    }

    /// Returns whether it is an INSERT OR ROLLBACK or an UPDATE OR ROLLBACK.
    pub fn has_rollback_clause(&self) -> bool {
        let tokens = split_tokens(self.sql);
        (tokens.clone().zip(tokens.skip(1))).any(|(first, second)| {
            is_any_keyword(first, &["OR"]) && is_any_keyword(second, &["ROLLBACK"])
        })
    }
}

impl StatementFacts {
    fn add_token(&mut self, token: &str) {
        self.has_double_quotes |= token.starts_with('"');
        match token.len() {
            2 | 4 | 7 => self.may_use_schema |= is_any_keyword(token, &["IN", "FROM", "EXPLAIN"]),
            11..=24 => {
                self.has_integrity_check |=
                    is_any_keyword(&unquote_name(token), &INTEGRITY_CHECK_NAMES)
            }
            _ => {}
        }
    }
}

/// Parses the first statement of `sql` from `offset` on, and moves `offset` past it.
pub(crate) fn parse_next_statement<'a>(
    sql: &'a str,
    offset: &mut usize,
) -> Option<ParsedStatement<'a>> {
    const PREFIX_KEYWORDS: &[&str] = &["EXPLAIN", "QUERY", "PLAN", "CREATE", "TEMP", "TEMPORARY"];
    let mut tokens = Tokens {
        sql,
        offset: *offset,
    };
    let first_token = tokens.find(|token| *token != ";");
    *offset = tokens.offset;
    let first_token = first_token?;
    let start = tokens.offset - first_token.len();
    let is_trigger = ([first_token].into_iter().chain(tokens.clone()))
        .find(|token| !is_any_keyword(token, PREFIX_KEYWORDS))
        .is_some_and(|token| token.eq_ignore_ascii_case("TRIGGER"));
    let (mut facts, mut previous, mut end) =
        (StatementFacts::default(), ["", first_token], sql.len());
    facts.add_token(first_token);
    while let Some(token) = tokens.next() {
        // A trigger's body contains semicolons and ends with `; END`.
        if token == ";"
            && (!is_trigger || (previous[0] == ";" && previous[1].eq_ignore_ascii_case("END")))
        {
            end = tokens.offset - 1;
            break;
        }
        facts.add_token(token);
        previous = [previous[1], token];
    }
    *offset = tokens.offset;
    let sql = &sql[start..end];
    let (keyword, tokens) = find_main_keyword(sql);
    [facts.is_delete, facts.is_drop, facts.is_rollback] =
        ["DELETE", "DROP", "ROLLBACK"].map(|name| keyword.eq_ignore_ascii_case(name));
    Some(ParsedStatement {
        sql,
        kind: classify_keyword(keyword, tokens),
        facts,
    })
}

/// Iterates over the non-empty statements of `sql`. [`crate::SqlText`] keeps the result.
pub fn parse_statements(sql: &str) -> impl Iterator<Item = ParsedStatement<'_>> {
    let mut offset = 0;
    std::iter::from_fn(move || parse_next_statement(sql, &mut offset))
}

/// Iterates over the non-empty statements of `sql`, without their final semicolons.
pub fn split_statements(sql: &str) -> impl Iterator<Item = &str> {
    parse_statements(sql).map(|statement| statement.sql)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementKind {
    Read,
    /// INSERT, UPDATE, DELETE or REPLACE.
    RowWrite,
    /// CREATE, DROP, ALTER, ANALYZE or REINDEX.
    SchemaWrite,
    Vacuum,
    /// A deferred BEGIN.
    Begin,
    /// libSQL's `BEGIN READONLY` or `BEGIN TRANSACTION READONLY`.
    BeginReadOnly,
    /// BEGIN IMMEDIATE or BEGIN EXCLUSIVE.
    BeginWrite,
    /// COMMIT, END, or a ROLLBACK of the whole transaction.
    End,
    /// Opens a deferred transaction if none is open.
    Savepoint,
    /// Commits if its savepoint has opened the transaction.
    Release,
    RollbackTo,
    Pragma {
        /// In lower case, and empty for one that the server does not know.
        name: &'static str,
        kind: PragmaKind,
    },
    /// A server refuses it, even if SQLite compiles it.
    Other,
}

impl StatementKind {
    /// Returns whether the statement is any form of BEGIN.
    pub fn is_begin(self) -> bool {
        matches!(self, Self::Begin | Self::BeginReadOnly | Self::BeginWrite)
    }

    pub fn is_transaction_control(self) -> bool {
        self.is_begin()
            || matches!(
                self,
                Self::End | Self::Savepoint | Self::Release | Self::RollbackTo
            )
    }

    /// Returns whether the statement can change the database.
    pub fn is_write(self) -> bool {
        matches!(
            self,
            Self::RowWrite
                | Self::SchemaWrite
                | Self::Vacuum
                | Self::Pragma {
                    kind: PragmaKind::Write,
                    ..
                }
        )
    }
}

const READ_KEYWORDS: &[&str] = &["SELECT", "VALUES"];
const WRITE_KEYWORDS: &[&str] = &["INSERT", "UPDATE", "DELETE", "REPLACE"];

/// Returns the first keyword after any WITH clause, and the tokens that follow it.
fn find_main_keyword<'a>(statement: &'a str) -> (&'a str, Tokens<'a>) {
    let mut tokens = Tokens::new(statement);
    let mut keyword = tokens.next().unwrap_or_default();
    if keyword.eq_ignore_ascii_case("WITH") {
        // It follows the last table's query. Before that, REPLACE can be a table's name.
        let (mut depth, mut previous) = (0, "");
        let is_main_keyword = |token: &&'a str| {
            depth += i64::from(*token == "(") - i64::from(*token == ")");
            std::mem::replace(&mut previous, token) == ")"
                && depth == 0
                && (is_any_keyword(token, READ_KEYWORDS) || is_any_keyword(token, WRITE_KEYWORDS))
        };
        keyword = tokens.find(is_main_keyword).unwrap_or_default();
    }
    (keyword, tokens)
}

pub fn classify_statement(statement: &str) -> StatementKind {
    let (keyword, tokens) = find_main_keyword(statement);
    classify_keyword(keyword, tokens)
}

fn classify_keyword(keyword: &str, tokens: Tokens<'_>) -> StatementKind {
    let starts_with = |keywords: &[&str]| is_any_keyword(keyword, keywords);
    let continues_with = |keywords: &[&str]| {
        tokens
            .clone()
            .take(3)
            .any(|token| is_any_keyword(token, keywords))
    };
    match () {
        () if starts_with(READ_KEYWORDS) => StatementKind::Read,
        () if starts_with(WRITE_KEYWORDS) => StatementKind::RowWrite,
        () if starts_with(&["BEGIN"]) && continues_with(&["READONLY"]) => {
            StatementKind::BeginReadOnly
        }
        () if starts_with(&["BEGIN"]) && continues_with(&["IMMEDIATE", "EXCLUSIVE"]) => {
            StatementKind::BeginWrite
        }
        () if starts_with(&["BEGIN"]) => StatementKind::Begin,
        () if starts_with(&["SAVEPOINT"]) => StatementKind::Savepoint,
        () if starts_with(&["RELEASE"]) => StatementKind::Release,
        () if starts_with(&["ROLLBACK"]) && continues_with(&["TO"]) => StatementKind::RollbackTo,
        () if starts_with(&["COMMIT", "END", "ROLLBACK"]) => StatementKind::End,
        () if starts_with(&["CREATE", "DROP", "ALTER", "ANALYZE", "REINDEX"]) => {
            StatementKind::SchemaWrite
        }
        () if starts_with(&["VACUUM"]) => StatementKind::Vacuum,
        () if starts_with(&["EXPLAIN"]) => classify_explain(tokens),
        () if starts_with(&["PRAGMA"]) => parse_pragma(tokens),
        () => StatementKind::Other,
    }
}

/// SQLite applies many pragmas while it prepares them, even under EXPLAIN.
fn classify_explain(mut tokens: Tokens<'_>) -> StatementKind {
    let keyword = tokens.find(|token| !is_any_keyword(token, &["QUERY", "PLAN"]));
    let is_pragma = keyword.is_some_and(|keyword| is_any_keyword(keyword, &["PRAGMA"]));
    match is_pragma.then(|| parse_pragma(tokens)) {
        Some(StatementKind::Pragma { kind, .. }) if kind != PragmaKind::Read => {
            StatementKind::Other
        }
        _ => StatementKind::Read,
    }
}

/// Returns whether `statement` rolls back a whole transaction, and not to a savepoint.
pub fn is_full_rollback(statement: &str) -> bool {
    starts_with_keywords(statement, &["ROLLBACK"])
        && classify_statement(statement) == StatementKind::End
}

fn parse_pragma(mut tokens: Tokens<'_>) -> StatementKind {
    let (mut name, mut next_token) = (tokens.next(), tokens.next());
    if next_token == Some(".") {
        (name, next_token) = (tokens.next(), tokens.next());
    }
    let (name, kind) = classify_pragma(
        &unquote_name(name.unwrap_or_default()),
        next_token.is_some(),
    );
    StatementKind::Pragma { name, kind }
}

/// The length of `CREATE VIRTUAL TABLE IF NOT EXISTS temp .`
const MAX_PREFIX_TOKEN_COUNT: usize = 8;

/// Matches `CREATE TEMP ...`, and `CREATE ... temp.name`.
pub fn creates_temporary_object(statement: &str) -> bool {
    if !starts_with_keywords(statement, &["CREATE"]) {
        return false;
    }
    let tokens = split_tokens(statement)
        .take(MAX_PREFIX_TOKEN_COUNT)
        .take_while(|token| !is_any_keyword(token, &["AS"]));
    (tokens.clone().zip(tokens.skip(1))).any(|(first, second)| {
        let schema = unquote_name(first);
        (is_any_keyword(first, &["CREATE"]) && is_any_keyword(second, &["TEMP", "TEMPORARY"]))
            || (is_any_keyword(&schema, &["TEMP"]) && second == ".")
    })
}
