//! Removes the values from a statement, so that statements which differ only in those are equal.

use crate::lexer::{REQUOTED_MARKER, Token, is_any_keyword, locate_tokens, split_tokens};

/// A longer shape loses its middle, which in an ORM's query is the list of columns.
const MAX_SHAPE_BYTES: usize = 1024;
/// The rest of a statement is not read once its shape has this length.
const MAX_BUFFER_BYTES: usize = 16 << 10;

/// Returns whether `token` begins a literal or a parameter. `rest` is the text after it.
fn is_value_start(token: &str, rest: &str) -> bool {
    match token.as_bytes() {
        [b'0'..=b'9' | b'\'' | b'?' | b':' | b'@' | b'$' | b'#', ..] => true,
        [b'x' | b'X'] => rest.starts_with('\''),
        [b'.'] => rest.starts_with(|character: char| character.is_ascii_digit()),
        _ => false,
    }
}

/// Returns whether `token` belongs to the value that ends with `previous`, directly before it.
fn is_value_part(previous: &str, token: &str) -> bool {
    match token.as_bytes()[0] {
        b'0'..=b'9' | b'\'' | b'.' => true,
        b'e' | b'E' => previous == ".",
        b'+' | b'-' => previous.ends_with(['e', 'E']) && !previous.contains(['x', ':', '@', '$']),
        _ => false,
    }
}

/// Finds the positions where the grammar allows no expression. Elsewhere, a token in double quotes may be a string.
#[derive(Default)]
struct NamePositions<'a> {
    /// The last two tokens.
    previous: [&'a str; 2],
    /// Whether the tokens since INTO are a table's name and a part of its column list.
    is_in_insert_target: bool,
    /// The depth of the current SET clause.
    assignment_depth: Option<usize>,
}

impl<'a> NamePositions<'a> {
    /// Returns whether `token`, which `rest` follows, can only be a name.
    fn add_token(&mut self, token: &Token<'a>, rest: &str) -> bool {
        const KEYWORDS: [&str; 10] = [
            "AS",
            "COLUMN",
            "INDEX",
            "INTO",
            "JOIN",
            "SAVEPOINT",
            "SET",
            "TABLE",
            "UPDATE",
            ".",
        ];
        let (text, [earlier, previous]) = (token.text, self.previous);
        self.previous = [previous, text];
        if text.starts_with(['"', '`']) {
            let next = split_tokens(rest).next().unwrap_or_default();
            return self.is_in_insert_target
                || matches!(next, "." | "(")
                || is_any_keyword(previous, &KEYWORDS)
                || is_any_keyword(previous, &["FROM"]) && !is_any_keyword(earlier, &["DISTINCT"])
                || (previous, next) == (",", "=") && self.assignment_depth == Some(token.depth);
        }
        if is_any_keyword(text, &["INTO"]) {
            self.is_in_insert_target = !is_any_keyword(previous, &["VACUUM"]);
        } else if is_any_keyword(text, &[")", "SELECT", "VALUES", "WITH"]) {
            self.is_in_insert_target = false;
        } else if is_any_keyword(text, &["SET"]) {
            self.assignment_depth = Some(token.depth);
        } else if is_any_keyword(text, &[";", "FROM", "RETURNING", "WHERE"]) {
            self.assignment_depth.take_if(|depth| *depth == token.depth);
        }
        false
    }
}

/// Returns `sql` without comments, and with `?` for each literal and parameter. Of a list after `IN`
/// it keeps one value, and of `VALUES` one row.
pub(crate) fn compute_shape(sql: &str) -> String {
    let mut shape = String::with_capacity(sql.len().min(MAX_SHAPE_BYTES));
    let (mut previous, mut end, mut is_in_value) = ("", 0, false);
    // The depth of the current `VALUES`, and whether its first row has ended.
    let mut rows: Option<(usize, bool)> = None;
    let mut name_positions = NamePositions::default();
    for token in locate_tokens(sql) {
        let (text, has_gap) = (token.text, token.range.start > end);
        let previous = std::mem::replace(&mut previous, text);
        let is_requoted = sql[token.range.end..].starts_with(REQUOTED_MARKER);
        end = token.range.end + usize::from(is_requoted) * REQUOTED_MARKER.len();
        if is_in_value && !has_gap && is_value_part(previous, text) {
            continue;
        }
        if let Some((depth, has_row)) = rows {
            let is_delimiter = token.depth == depth && matches!(text, "(" | ")" | ",");
            if token.depth <= depth && !is_delimiter {
                rows = None;
            } else if has_row {
                continue;
            } else if is_delimiter && text == ")" {
                rows = Some((depth, true));
            }
        }
        let rest = &sql[end..];
        let is_sign = text == "-"
            && matches!(previous, "=" | "<" | ">" | "(" | ",")
            && rest.starts_with(|character: char| character.is_ascii_digit());
        let is_name = name_positions.add_token(&token, rest);
        let may_be_string = !is_name && (is_requoted || text.starts_with('"'));
        is_in_value = is_sign || may_be_string || is_value_start(text, rest);
        if is_in_value && previous == "," && continues_list(&shape) {
            shape.pop();
            continue;
        }
        if rows.is_none() && text.eq_ignore_ascii_case("VALUES") {
            rows = Some((token.depth, false));
        }
        if has_gap && !shape.is_empty() {
            shape.push(' ');
        }
        shape += match is_in_value {
            true => "?",
            false => &text[..text.floor_char_boundary(MAX_BUFFER_BYTES)],
        };
        if shape.len() >= MAX_BUFFER_BYTES {
            shape += "...";
            break;
        }
    }
    if shape.len() > MAX_SHAPE_BYTES {
        let start = shape.floor_char_boundary(MAX_SHAPE_BYTES / 2);
        let end = shape.ceil_char_boundary(shape.len() - MAX_SHAPE_BYTES / 2 + 5);
        shape.replace_range(start..end, " ... ");
        shape.shrink_to_fit();
    }
    shape
}

/// Returns whether `shape` ends with `IN (?,`.
fn continues_list(shape: &str) -> bool {
    let keyword = (shape.strip_suffix("?,"))
        .and_then(|text| text.trim_end().strip_suffix('('))
        .and_then(|text| text.trim_end().rsplit(' ').next());
    keyword.is_some_and(|keyword| keyword.eq_ignore_ascii_case("IN"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shape_has_no_values_comments_or_repetitions() {
        for (sql, expected) in [
            (
                "SELECT 'it''s', x'0aFF', -7, 0x1e+2, .5, 1.e5, 1.5e-3, 1_000, a1-2 FROM t.u",
                "SELECT ?, ?, ?, ?+?, ?, ?, ?, ?, a1-? FROM t.u",
            ),
            (
                "/* user 7 */ SELECT ?, ?3,\n  :name-1, @b, $c -- secret",
                "SELECT ?, ?, ?-?, ?, ?",
            ),
            (
                "DELETE FROM t WHERE a in(1, -2, 'x') AND b IN ( ? ) AND min(1, 2)",
                "DELETE FROM t WHERE a in(?) AND b IN ( ? ) AND min(?, ?)",
            ),
            (
                "INSERT INTO t VALUES (1, f('a')), (2, NULL), (3, (4)) RETURNING a, b",
                "INSERT INTO t VALUES (?, f(?)) RETURNING a, b",
            ),
            (
                "WITH t AS (VALUES (1), (2)), u AS (SELECT 3) SELECT 'unterminated",
                "WITH t AS (VALUES (?)), u AS (SELECT ?) SELECT ?",
            ),
            (
                r#"INSERT INTO "t" ("a", "b") VALUES ("v", f("v")) RETURNING "t"."a" AS "c", "v""#,
                r#"INSERT INTO "t" ("a", "b") VALUES (?, f(?)) RETURNING "t"."a" AS "c", ?"#,
            ),
            (
                r#"UPDATE "t" SET "a" = "v", "b" = f(1, "v" = b) WHERE a IS DISTINCT FROM "v""#,
                r#"UPDATE "t" SET "a" = ?, "b" = f(?, ? = b) WHERE a IS DISTINCT FROM ?"#,
            ),
            (
                r#"DELETE FROM `t`/*"*/ WHERE `a` IN (`v`/*"*/, "v")"#,
                "DELETE FROM `t` WHERE `a` IN (?)",
            ),
        ] {
            assert_eq!(compute_shape(sql), expected);
        }
    }

    #[test]
    fn long_shape_keeps_its_start_and_end() {
        let create_shape = |column_count| {
            let columns = "é, ".repeat(column_count);
            compute_shape(&format!("SELECT {columns}a FROM t WHERE id = 7"))
        };
        for (column_count, expected_end) in [(500, "FROM t WHERE id = ?"), (50_000, "...")] {
            let shape = create_shape(column_count);
            assert!(shape.starts_with("SELECT é") && shape.ends_with(expected_end));
            assert!(shape.capacity() <= MAX_SHAPE_BYTES, "{}", shape.capacity());
        }
    }
}
