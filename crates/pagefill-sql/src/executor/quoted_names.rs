//! Keeps SQLite from reading the double-quoted name of a missing result column as a string.
//!
//! `SQLITE_DBCONFIG_DQS_DML` would also break stored views and triggers, and comparisons such as
//! `name = "ann"`. So only the names that ORMs list as result columns get quotes with no such fallback.

use std::borrow::Cow;

use crate::lexer::{
    ParsedStatement, StatementKind, Token, is_any_keyword, locate_tokens, starts_with_keywords,
    unquote_name,
};

/// Puts in backticks each double-quoted name that is a whole result column of RETURNING, or of a
/// SELECT with a FROM clause. Subqueries stay, as their text can be the name of a column.
pub(crate) fn requote_result_columns(statement: ParsedStatement<'_>) -> Cow<'_, str> {
    let sql = statement.sql;
    let is_query = || {
        matches!(
            statement.kind,
            StatementKind::Read | StatementKind::RowWrite
        ) || starts_with_keywords(sql, &["CREATE", "TABLE"])
    };
    if !statement.has_double_quotes() || !is_query() {
        return sql.into();
    }
    let (mut text, mut copied_length) = (String::with_capacity(sql.len()), 0);
    for name in list_result_names(sql) {
        let name_text = unquote_name(name.text);
        let escaped_name = match name_text.contains('`') {
            true => name_text.replace('`', "``").into(),
            false => name_text,
        };
        text.extend([
            &sql[copied_length..name.range.start],
            "`",
            &escaped_name,
            "`",
        ]);
        copied_length = name.range.end;
    }
    (text + &sql[copied_length..]).into()
}

fn list_result_names(sql: &str) -> Vec<Token<'_>> {
    let mut tokens = locate_tokens(sql)
        .filter(|token| token.depth == 0)
        .peekable();
    // `list_start` is the index of the first candidate of the result list that has begun and not ended.
    let (mut names, mut list_start, mut is_returning, mut previous) = (Vec::new(), None, false, "");
    while let Some(token) = tokens.next() {
        let text = token.text;
        if is_any_keyword(text, &["SELECT", "RETURNING"]) {
            let start = *list_start.get_or_insert(names.len());
            names.truncate(start);
            is_returning = is_any_keyword(text, &["RETURNING"]);
        } else if is_any_keyword(text, &["FROM"]) && !is_any_keyword(previous, &["DISTINCT"]) {
            list_start = None;
        } else if list_start.is_some()
            && text.starts_with('"')
            && is_any_keyword(previous, &["SELECT", "DISTINCT", "ALL", "RETURNING", ","])
            && (tokens.peek()).is_none_or(|next| is_any_keyword(next.text, &[",", "FROM"]))
            && (text.bytes().filter(|byte| *byte == b'"').count()).is_multiple_of(2)
        {
            names.push(token);
        }
        previous = text;
    }
    names.truncate(list_start.filter(|_| !is_returning).unwrap_or(usize::MAX));
    names
}
