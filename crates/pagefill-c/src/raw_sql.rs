//! SQL that is not UTF-8, such as that of a program which quotes Latin-1 text. A request can carry
//! only UTF-8, so each such string literal becomes an expression with the same bytes.

use std::borrow::Cow;
use std::fmt::Write;

use libsqlite3_sys as ffi;
use pagefill_client::Column;
use pagefill_hrana::lexer::{StatementKind, classify_statement, locate_tokens};

use crate::error::{Error, Result};

/// ASCII's substitute character. It replaces each invalid byte, and marks each rewritten literal.
const MASK: char = '\x1a';

pub fn report_invalid_sql(subject: &str) -> Error {
    let message = format!("the SQL is not UTF-8, which is not supported in {subject}");
    Error::new(ffi::SQLITE_ERROR, message)
}

/// Returns a text with the offsets of `bytes`. It is borrowed only if those are valid.
pub fn mask_invalid_bytes(bytes: &[u8]) -> Cow<'_, str> {
    str::from_utf8(bytes)
        .map(Cow::Borrowed)
        .unwrap_or_else(|_| {
            let mut text = String::with_capacity(bytes.len());
            for chunk in bytes.utf8_chunks() {
                text += chunk.valid();
                text.extend(chunk.invalid().iter().map(|_| MASK));
            }
            text.into()
        })
}

/// Returns a statement that has the effect of the one in `bytes` on a UTF-8 database.
pub fn rewrite_literals(bytes: &[u8]) -> Result<String> {
    let text = mask_invalid_bytes(bytes);
    // The schema would keep the rewritten text, and a pragma takes no expression.
    if !matches!(
        classify_statement(&text),
        StatementKind::Read | StatementKind::RowWrite
    ) {
        return Err(report_invalid_sql("a definition or a pragma"));
    }
    let (mut sql, mut copied_length) = (String::new(), 0);
    for token in locate_tokens(&text) {
        let original = &bytes[token.range.clone()];
        if original == token.text.as_bytes() {
            continue;
        }
        let [b'\'', content @ .., b'\''] = original else {
            return Err(report_invalid_sql("a name"));
        };
        // `CASE` removes the cast's affinity, which a literal does not have. It is also a syntax
        // error where the string is a name, whereas a parenthesis could start a function's arguments.
        sql += &text[copied_length..token.range.start];
        sql += " CASE WHEN 1 THEN CAST(x'";
        let mut content = content.iter();
        while let Some(byte) = content.next() {
            if *byte == b'\'' && content.next().is_none() {
                return Err(report_invalid_sql("an unterminated string"));
            }
            _ = write!(sql, "{byte:02x}");
        }
        _ = write!(sql, "'/*{MASK}*/AS TEXT) END ");
        copied_length = token.range.end;
    }
    Ok(sql + &text[copied_length..])
}

/// Fails if one of the `columns` of a rewritten statement is named after a text that has changed.
pub fn check_column_names(columns: &[Column]) -> Result<()> {
    match (columns.iter()).any(|column| column.name.contains(MASK)) {
        true => Err(report_invalid_sql("a column's name; name it with AS")),
        false => Ok(()),
    }
}
