//! Turns double-quoted strings off for one statement: SQLite never reads a name in backticks as a string.

use pagefill_client::Column;
use pagefill_hrana::lexer::{Token, locate_tokens, unquote_name};

/// Returns each complete token in double quotes, with the same name in backticks.
fn list_names(sql: &str) -> impl Iterator<Item = (Token<'_>, String)> {
    let is_name = |text: &str| text.starts_with('"') && text.matches('"').count().is_multiple_of(2);
    (locate_tokens(sql).filter(move |token| is_name(token.text))).map(|token| {
        let name = format!("`{}`", unquote_name(token.text).replace('`', "``"));
        (token, name)
    })
}

pub fn requote_names(sql: &str) -> String {
    let (mut text, mut copied_length) = (String::with_capacity(sql.len()), 0);
    for (token, name) in list_names(sql) {
        text.extend([&sql[copied_length..token.range.start], &name]);
        copied_length = token.range.end;
    }
    text + &sql[copied_length..]
}

/// Gives the `columns` of [`requote_names`]' statement, which can be named by its text, their names in `sql`.
pub fn restore_names(sql: &str, columns: &mut [Column]) {
    for column in (columns.iter_mut()).filter(|column| column.name.contains('`')) {
        for (token, name) in list_names(sql) {
            column.name = column.name.replace(&name, token.text);
        }
    }
}
