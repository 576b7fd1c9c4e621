//! Makes an INSERT choose the rowids that it has generated in another state of the database.
//!
//! Like a value of a sequence, a generated rowid is not a read. A rowid that the statement computes
//! may be one, and so is never replaced.

use std::ops::Range;

use crate::lexer::{Token, is_any_keyword, list_tokens};

/// The SQL function that returns the rowid of the row with `n` rows after it.
pub(crate) const ROWID_FUNCTION: &str = "pagefill_rowid";

/// Returns the indexes of the opening and closing parentheses of the list that begins at `start`.
fn find_list(tokens: &[Token<'_>], start: usize) -> Option<Range<usize>> {
    tokens.get(start).filter(|token| token.text == "(")?;
    let length = (tokens[start + 1..].iter()).position(|token| token.depth == 0)?;
    Some(start..start + 1 + length)
}

/// Returns the table of `sql`, and `sql` with [`ROWID_FUNCTION`] as each row's rowid, if it inserts
/// `row_count` listed rows into named columns. `has_new_rowid` says that it has changed
/// `last_insert_rowid()`, which an upsert may not.
pub(crate) fn add_rowid_column(
    sql: &str,
    row_count: u64,
    has_new_rowid: bool,
) -> Option<(&str, String)> {
    let tokens = list_tokens(sql);
    let find_keyword = |keyword| {
        (tokens.iter()).position(|token| token.depth == 0 && is_any_keyword(token.text, &[keyword]))
    };
    let (into, values) = (find_keyword("INTO")?, find_keyword("VALUES")?);
    if values < into || (find_keyword("UPDATE").is_some() && !has_new_rowid) {
        return None;
    }
    let get_table = |end: usize| &sql[tokens[into].range.end..tokens[end].range.start];
    if is_any_keyword(tokens[values - 1].text, &["DEFAULT"]) {
        let (start, end) = (tokens[values - 1].range.start, tokens[values].range.end);
        let (prefix, suffix) = (&sql[..start], &sql[end..]);
        let result = format!("{prefix} (_rowid_) VALUES ({ROWID_FUNCTION}(0)){suffix}");
        return Some((get_table(values - 1), result));
    }
    let column_start = into + tokens[into..].iter().position(|token| token.text == "(")?;
    let columns = find_list(&tokens, column_start).filter(|list| list.end + 1 == values)?;
    let mut rows = vec![find_list(&tokens, values + 1)?];
    while let Some(end) = rows.last().map(|row| row.end)
        && tokens.get(end + 1).is_some_and(|token| token.text == ",")
    {
        rows.push(find_list(&tokens, end + 2)?);
    }
    if rows.len() as u64 != row_count {
        return None;
    }
    // Of two columns that name the rowid, SQLite uses the last. So the new one replaces a NULL only
    // in a single row that reads no table, where any other value equals it.
    let may_read = |token: &Token<'_>| is_any_keyword(token.text, &["(", "IN"]);
    let is_last = row_count == 1 && !tokens[rows[0].start + 1..rows[0].end].iter().any(may_read);
    let calls = (0..row_count)
        .rev()
        .map(|count| format!("{ROWID_FUNCTION}({count})"));
    let additions =
        std::iter::once((columns, "_rowid_".to_owned())).chain(rows.into_iter().zip(calls));
    let (mut result, mut copied_length) = (String::new(), 0);
    for (list, item) in additions {
        let (offset, parts) = match is_last {
            true => (tokens[list.end].range.start, [", ", &item]),
            false => (tokens[list.start].range.end, [&item, ", "]),
        };
        result += &sql[copied_length..offset];
        result.extend(parts);
        copied_length = offset;
    }
    Some((get_table(column_start), result + &sql[copied_length..]))
}
