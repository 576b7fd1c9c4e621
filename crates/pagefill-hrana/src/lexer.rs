//! Splits SQL text into statements and classifies them, without a database.

use crate::pragma::{PragmaKind, classify_pragma};

/// Iterates over tokens, skipping whitespace and comments. Token boundaries agree with SQLite's
/// wherever they decide whether a semicolon ends a statement.
#[derive(Clone)]
struct Tokens<'a> {
    remainder: &'a str,
}

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        loop {
            let text = self
                .remainder
                .trim_start_matches(|c: char| c.is_ascii_whitespace() || c == '\u{feff}');
            let find_end = |start: usize, terminator: &str| {
                text[start..]
                    .find(terminator)
                    .map_or(text.len(), |index| start + index + terminator.len())
            };
            let find_word_end = |start: usize| {
                start
                    + text
                        .bytes()
                        .skip(start)
                        .take_while(|&byte| is_word_byte(byte))
                        .count()
            };
            let (length, is_comment) = match text.as_bytes() {
                [] => {
                    self.remainder = text;
                    return None;
                }
                [b'-', b'-', ..] => (find_end(2, "\n"), true),
                [b'/', b'*', ..] => (find_end(2, "*/"), true),
                [b'\'' | b'"' | b'`', ..] => (find_end(1, &text[..1]), false),
                [b'[', ..] => (find_end(1, "]"), false),
                [b'$' | b'@' | b':' | b'#', ..] => match find_word_end(1) {
                    // A parameter name may end in a Tcl array subscript.
                    end if text[end..].starts_with('(') => (find_end(end, ")"), false),
                    end => (end, false),
                },
                _ => (find_word_end(0).max(1), false),
            };
            self.remainder = &text[length..];
            if !is_comment {
                return Some(&text[..length]);
            }
        }
    }
}

fn is_word_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

pub fn is_any_keyword(token: &str, keywords: &[&str]) -> bool {
    keywords
        .iter()
        .any(|keyword| token.eq_ignore_ascii_case(keyword))
}

/// Iterates over the non-empty statements of `sql`, without their final semicolons.
pub fn split_statements(sql: &str) -> impl Iterator<Item = &str> {
    let mut tokens = Tokens { remainder: sql };
    std::iter::from_fn(move || {
        let first_token = tokens.find(|&token| token != ";")?;
        let start = sql.len() - tokens.remainder.len() - first_token.len();
        let is_trigger = Tokens {
            remainder: &sql[start..],
        }
        .find(|token| {
            !is_any_keyword(
                token,
                &["EXPLAIN", "QUERY", "PLAN", "CREATE", "TEMP", "TEMPORARY"],
            )
        })
        .is_some_and(|token| token.eq_ignore_ascii_case("TRIGGER"));
        let mut previous = ["", first_token];
        while let Some(token) = tokens.next() {
            // A trigger's body contains semicolons and ends with `; END`.
            let is_body_complete = previous[0] == ";" && previous[1].eq_ignore_ascii_case("END");
            if token == ";" && (!is_trigger || is_body_complete) {
                return Some(&sql[start..sql.len() - tokens.remainder.len() - 1]);
            }
            previous = [previous[1], token];
        }
        Some(&sql[start..])
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StatementKind<'a> {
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
        name: &'a str,
        kind: PragmaKind,
    },
    Other,
}

impl StatementKind<'_> {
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
fn find_main_keyword(statement: &str) -> (&str, Tokens<'_>) {
    let mut tokens = Tokens {
        remainder: statement,
    };
    let mut keyword = tokens.next().unwrap_or_default();
    if keyword.eq_ignore_ascii_case("WITH") {
        let mut depth = 0;
        let is_main_keyword = |token: &&str| {
            depth += i64::from(*token == "(") - i64::from(*token == ")");
            depth == 0
                && (is_any_keyword(token, READ_KEYWORDS) || is_any_keyword(token, WRITE_KEYWORDS))
        };
        keyword = tokens.find(is_main_keyword).unwrap_or_default();
    }
    (keyword, tokens)
}

pub fn is_delete(statement: &str) -> bool {
    is_any_keyword(find_main_keyword(statement).0, &["DELETE"])
}

pub fn classify_statement(statement: &str) -> StatementKind<'_> {
    let (keyword, tokens) = find_main_keyword(statement);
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
        // SQLite applies many pragmas while it prepares them, even under EXPLAIN.
        () if starts_with(&["EXPLAIN"]) && !continues_with(&["PRAGMA"]) => StatementKind::Read,
        () if starts_with(&["PRAGMA"]) => parse_pragma(tokens),
        () => StatementKind::Other,
    }
}

pub fn split_tokens(sql: &str) -> impl Iterator<Item = &str> + Clone {
    Tokens { remainder: sql }
}

pub fn starts_with_keywords(statement: &str, keywords: &[&str]) -> bool {
    let mut tokens = split_tokens(statement);
    (keywords.iter()).all(|keyword| {
        tokens
            .next()
            .is_some_and(|token| token.eq_ignore_ascii_case(keyword))
    })
}

/// Returns whether `statement` rolls back a whole transaction, and not to a savepoint.
pub fn is_full_rollback(statement: &str) -> bool {
    starts_with_keywords(statement, &["ROLLBACK"])
        && classify_statement(statement) == StatementKind::End
}

/// Returns whether `statement`, of `kind`, ends a transaction or a savepoint, or drops an object.
pub fn may_free_memory(statement: &str, kind: StatementKind<'_>) -> bool {
    match kind {
        StatementKind::End | StatementKind::Release | StatementKind::RollbackTo => true,
        StatementKind::SchemaWrite => starts_with_keywords(statement, &["DROP"]),
        _ => false,
    }
}

/// Returns whether `statement` is an INSERT OR ROLLBACK or an UPDATE OR ROLLBACK.
pub fn has_rollback_clause(statement: &str) -> bool {
    let tokens = split_tokens(statement);
    (tokens.clone().zip(tokens.skip(1))).any(|(first, second)| {
        is_any_keyword(first, &["OR"]) && is_any_keyword(second, &["ROLLBACK"])
    })
}

fn parse_pragma(mut tokens: Tokens<'_>) -> StatementKind<'_> {
    let (mut name, mut next_token) = (tokens.next(), tokens.next());
    if next_token == Some(".") {
        (name, next_token) = (tokens.next(), tokens.next());
    }
    let name = name
        .unwrap_or_default()
        .trim_matches(['"', '\'', '`', '[', ']']);
    StatementKind::Pragma {
        name,
        kind: classify_pragma(name, next_token.is_some()),
    }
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
        let schema = first.trim_matches(['"', '\'', '`', '[', ']']);
        (is_any_keyword(first, &["CREATE"]) && is_any_keyword(second, &["TEMP", "TEMPORARY"]))
            || (is_any_keyword(schema, &["TEMP"]) && second == ".")
    })
}
