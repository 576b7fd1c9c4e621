//! Keeps SQLite from reading the double-quoted name of a missing result column as a string.
//!
//! `SQLITE_DBCONFIG_DQS_DML` would also break stored views and triggers, and comparisons such as
//! `name = "ann"`. So only the names that ORMs list as result columns get quotes with no such fallback.

use std::borrow::Cow;

use crate::alter_column::{list_tokens, unquote_name};
use crate::lexer::{StatementKind, is_any_keyword, starts_with_keywords};

/// Puts in backticks each double-quoted name that is a whole result column of RETURNING, or of a
/// SELECT with a FROM clause. Subqueries stay, as their text can be the name of a column.
pub(crate) fn requote_result_columns<'a>(sql: &'a str, kind: StatementKind<'_>) -> Cow<'a, str> {
    let is_query = matches!(kind, StatementKind::Read | StatementKind::RowWrite)
        || starts_with_keywords(sql, &["CREATE", "TABLE"]);
    if !is_query || !sql.contains('"') {
        return sql.into();
    }
    let mut tokens = list_tokens(sql);
    tokens.retain(|token| token.depth == 0);
    let is_at = |index: usize, keywords: &[&str]| {
        (tokens.get(index)).is_some_and(|token| is_any_keyword(token.text, keywords))
    };
    // `list` holds the candidates of the result list that has begun and not ended.
    let (mut names, mut list, mut is_returning) = (Vec::new(), None::<Vec<_>>, false);
    for (index, token) in tokens.iter().enumerate() {
        let previous = index.wrapping_sub(1);
        if is_at(index, &["SELECT", "RETURNING"]) {
            (list, is_returning) = (Some(Vec::new()), is_at(index, &["RETURNING"]));
        } else if is_at(index, &["FROM"]) && !is_at(previous, &["DISTINCT"]) {
            names.extend(list.take().into_iter().flatten());
        } else if let Some(list) = &mut list
            && token.text.starts_with('"')
            && token.text.matches('"').count().is_multiple_of(2)
            && is_at(previous, &["SELECT", "DISTINCT", "ALL", "RETURNING", ","])
            && (index + 1 == tokens.len() || is_at(index + 1, &[",", "FROM"]))
        {
            list.push(token);
        }
    }
    names.extend(list.filter(|_| is_returning).into_iter().flatten());
    let (mut text, mut copied_length) = (String::new(), 0);
    for name in names {
        let escaped_name = unquote_name(name.text).replace('`', "``");
        text.extend([
            &sql[copied_length..name.range.start],
            "`",
            &escaped_name,
            "`",
        ]);
        copied_length = name.range.end;
    }
    match copied_length {
        0 => sql.into(),
        _ => (text + &sql[copied_length..]).into(),
    }
}
