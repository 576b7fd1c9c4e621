//! Splits SQL text into tokens and statements, and classifies those, without a database.

mod quoted_names;
mod statement;

use std::borrow::Cow;
use std::ops::Range;

pub use self::quoted_names::{DUMPED_INDEX_MARKER, REQUOTED_MARKER, restore_column_name};
pub use self::statement::{
    ParsedStatement, StatementKind, classify_statement, creates_temporary_object, is_full_rollback,
    parse_statements, split_statements,
};
pub(crate) use self::statement::{StatementFacts, parse_next_statement};

/// Iterates over tokens, skipping whitespace and comments. Token boundaries agree with SQLite's
/// wherever they decide whether a semicolon ends a statement.
#[derive(Clone)]
struct Tokens<'a> {
    sql: &'a str,
    /// The end of the last token, or of the text once no token is left.
    offset: usize,
}

impl<'a> Tokens<'a> {
    fn new(sql: &'a str) -> Self {
        Self { sql, offset: 0 }
    }

    /// Returns the offset after the first `terminator` from `start` on, or the end of the text.
    fn find_end(&self, start: usize, terminator: u8) -> usize {
        let index = memchr::memchr(terminator, &self.sql.as_bytes()[start..]);
        index.map_or(self.sql.len(), |index| start + index + 1)
    }

    fn find_word_end(&self, start: usize) -> usize {
        let bytes = self.sql.as_bytes()[start..].iter();
        start
            + bytes
                .take_while(|byte| WORD_BYTES[usize::from(**byte)])
                .count()
    }
}

impl<'a> Iterator for Tokens<'a> {
    type Item = &'a str;

    fn next(&mut self) -> Option<&'a str> {
        let bytes = self.sql.as_bytes();
        loop {
            let start = self.offset;
            let (end, is_token) = match bytes[start..] {
                [] => return None,
                [b' ' | b'\t' | b'\n' | b'\x0c' | b'\r', ..] => (start + 1, false),
                // A vertical tab can continue white space, but not start it.
                [b'\x0b', ..] if matches!(bytes[..start], [.., b' ' | b'\t'..=b'\r']) => {
                    (start + 1, false)
                }
                // A byte order mark.
                [0xef, 0xbb, 0xbf, ..] => (start + 3, false),
                [b'-', b'-', ..] => (self.find_end(start, b'\n'), false),
                [b'/', b'*', ..] => {
                    let index = self.sql[start + 2..].find("*/");
                    (index.map_or(bytes.len(), |index| start + index + 4), false)
                }
                [quote @ (b'\'' | b'"' | b'`'), ..] => {
                    let mut end = self.find_end(start + 1, quote);
                    while bytes.get(end) == Some(&quote) {
                        end = self.find_end(end + 1, quote);
                    }
                    (end, true)
                }
                [b'[', ..] => (self.find_end(start, b']'), true),
                [b'$' | b'@' | b':' | b'#', ..] => match self.find_word_end(start + 1) {
                    // A parameter name may end in a Tcl array subscript.
                    end if bytes.get(end) == Some(&b'(') => (self.find_end(end, b')'), true),
                    end => (end, true),
                },
                _ => (self.find_word_end(start).max(start + 1), true),
            };
            self.offset = end;
            if is_token {
                return Some(&self.sql[start..end]);
            }
        }
    }
}

/// Whether each byte can be part of a keyword, a name or a number.
static WORD_BYTES: [bool; 256] = {
    let (mut table, mut index) = ([false; 256], 0);
    while index < table.len() {
        table[index] =
            matches!(index as u8, b'0'..=b'9' | b'A'..=b'Z' | b'a'..=b'z' | b'_' | b'$' | 0x80..);
        index += 1;
    }
    table
};

pub fn split_tokens(sql: &str) -> impl Iterator<Item = &str> + Clone {
    Tokens::new(sql)
}

pub struct Token<'a> {
    pub text: &'a str,
    pub range: Range<usize>,
    /// The number of parentheses around the token.
    pub depth: usize,
}

/// Like [`split_tokens`], with the position of each token.
pub fn locate_tokens(sql: &str) -> impl Iterator<Item = Token<'_>> {
    let (mut tokens, mut depth) = (Tokens::new(sql), 0_usize);
    std::iter::from_fn(move || {
        let text = tokens.next()?;
        depth = depth.saturating_sub(usize::from(text == ")"));
        let token = Token {
            text,
            range: tokens.offset - text.len()..tokens.offset,
            depth,
        };
        depth += usize::from(text == "(");
        Some(token)
    })
}

pub fn list_tokens(sql: &str) -> Vec<Token<'_>> {
    locate_tokens(sql).collect()
}

/// Returns the name or the string that `token` stands for.
pub fn unquote_name(token: &str) -> Cow<'_, str> {
    match *token.as_bytes() {
        [b'[', .., b']'] => token[1..token.len() - 1].into(),
        [first @ (b'"' | b'\'' | b'`'), .., last] if first == last => {
            let (quote, text) = (&token[..1], &token[1..token.len() - 1]);
            match text.as_bytes().contains(&first) {
                true => text.replace(&quote.repeat(2), quote).into(),
                false => text.into(),
            }
        }
        _ => token.into(),
    }
}

pub fn is_any_keyword(token: &str, keywords: &[&str]) -> bool {
    keywords
        .iter()
        .any(|keyword| token.eq_ignore_ascii_case(keyword))
}

pub fn starts_with_keywords(statement: &str, keywords: &[&str]) -> bool {
    let mut tokens = split_tokens(statement);
    (keywords.iter()).all(|keyword| {
        tokens
            .next()
            .is_some_and(|token| token.eq_ignore_ascii_case(keyword))
    })
}
