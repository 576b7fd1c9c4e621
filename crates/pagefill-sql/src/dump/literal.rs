//! SQL literals that SQLite and its shell read back exactly.

use std::fmt::Write;

use rusqlite::types::ValueRef;

use super::encoding::TextEncoding;

fn append_blob(text: &mut String, bytes: &[u8]) {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    text.push_str("X'");
    text.extend(digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])));
    text.push('\'');
}

/// Older versions of SQLite round some of the shortest forms to a neighbor, so a fraction gets 18 digits.
fn append_float(text: &mut String, value: f64) {
    match value.fract() == 0.0 && value.abs() < 1e15 {
        true => _ = write!(text, "{value:?}"),
        false => _ = write!(text, "{value:.17e}"),
    }
}

/// Appends a literal that SQLite reads back as exactly `value`, in a database with `encoding`.
pub(super) fn append_literal(text: &mut String, value: ValueRef<'_>, encoding: TextEncoding) {
    match value {
        ValueRef::Null => text.push_str("NULL"),
        ValueRef::Integer(value) => _ = write!(text, "{value}"),
        ValueRef::Real(value) if value.is_finite() => append_float(text, value),
        ValueRef::Real(value) => text.push_str(if value > 0.0 { "9e999" } else { "-9e999" }),
        ValueRef::Blob(bytes) => append_blob(text, bytes),
        ValueRef::Text(bytes) => match str::from_utf8(bytes) {
            // The shell drops a carriage return at the end of a line, and SQLite's conversion to UTF-16
            // replaces the two noncharacters.
            Ok(value) if !value.contains(['\0', '\r', '\u{fffe}', '\u{ffff}']) => {
                _ = write!(text, "'{}'", value.replace('\'', "''"))
            }
            _ => {
                text.push_str("CAST(");
                append_blob(text, &encoding.encode_text(bytes));
                text.push_str(" AS TEXT)");
            }
        },
    }
}
