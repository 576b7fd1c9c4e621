//! Keeps SQLite from reading an unknown double-quoted name as a string.
//!
//! `SQLITE_DBCONFIG_DQS_DML` would also break stored views and triggers, and each change of it
//! expires a connection's programs. So the statement's own names get backticks, which have no such fallback.

use std::borrow::Cow;

use super::{
    ParsedStatement, StatementKind, Token, is_any_keyword, list_tokens, locate_tokens, unquote_name,
};

/// Follows each requoted name. SQLite names a result column after its expression's text, with comments.
pub const REQUOTED_MARKER: &str = "/*\"*/";

/// Precedes the name of a dumped index that has a double-quoted string. SQLite does not store it.
pub const DUMPED_INDEX_MARKER: &str = " /* dump */";

impl<'a> ParsedStatement<'a> {
    /// Returns the text to run in place of a query or a row write. Pass the names of its result
    /// columns to [`restore_column_name`]. Other statements are unchanged.
    pub fn requote_names(&self) -> Cow<'a, str> {
        match self.kind {
            StatementKind::Read | StatementKind::RowWrite if self.has_double_quotes() => {
                requote_tokens(self.sql).into()
            }
            _ => self.sql.into(),
        }
    }

    /// For a schema change, whose text is stored and must stay, returns an EXPLAIN that fails for an
    /// unknown name in the query of CREATE TABLE AS, or in a CREATE INDEX without [`DUMPED_INDEX_MARKER`].
    ///
    /// Views, triggers and constraints are not checked, because dumps of older schemas have such strings.
    pub fn create_name_check(&self) -> Option<String> {
        if self.kind != StatementKind::SchemaWrite || !self.has_double_quotes() {
            return None;
        }
        let tokens = list_tokens(self.sql);
        let is_keyword = |token: &Token, keywords| is_any_keyword(token.text, keywords);
        let modifiers = ["CREATE", "TEMP", "TEMPORARY", "UNIQUE"];
        let object_type = tokens.iter().find(|token| !is_keyword(token, &modifiers))?;
        let has_query = (tokens.iter()).any(|token| token.depth == 0 && is_keyword(token, &["AS"]));
        let is_checked = match is_keyword(object_type, &["INDEX"]) {
            true => !self.sql[object_type.range.end..].starts_with(DUMPED_INDEX_MARKER),
            false => is_keyword(object_type, &["TABLE"]) && has_query,
        };
        is_checked.then(|| format!("EXPLAIN QUERY PLAN {}", requote_tokens(self.sql)))
    }
}

fn requote_tokens(sql: &str) -> String {
    let names = locate_tokens(sql).filter(|token| {
        token.text.starts_with('"')
            // An unterminated token stays a syntax error.
            && (token.text.bytes().filter(|byte| *byte == b'"').count()).is_multiple_of(2)
            // This is an alias, and would become a part of the name before it.
            && !sql[..token.range.start].ends_with('`')
    });
    let (mut text, mut copied_length) = (String::with_capacity(2 * sql.len()), 0);
    for name in names {
        text += &sql[copied_length..name.range.start];
        append_quoted_name(&mut text, name.text, "`");
        text += REQUOTED_MARKER;
        copied_length = name.range.end;
    }
    text + &sql[copied_length..]
}

fn append_quoted_name(text: &mut String, token: &str, quote: &str) {
    let name = unquote_name(token);
    match name.contains(quote) {
        true => text.extend([quote, &name.replace(quote, &quote.repeat(2)), quote]),
        false => text.extend([quote, &name, quote]),
    }
}

/// Returns the name that a result column of [`ParsedStatement::requote_names`] has in the original statement.
pub fn restore_column_name(name: &str) -> Cow<'_, str> {
    if !name.contains(REQUOTED_MARKER) {
        return name.into();
    }
    let (mut text, mut copied_length) = (String::new(), 0);
    for token in locate_tokens(name) {
        if token.text.starts_with('`') && name[token.range.end..].starts_with(REQUOTED_MARKER) {
            text += &name[copied_length..token.range.start];
            append_quoted_name(&mut text, token.text, "\"");
            copied_length = token.range.end + REQUOTED_MARKER.len();
        }
    }
    (text + &name[copied_length..]).into()
}
