//! Removes the values from a statement, so that statements which differ only in those are equal.

use crate::lexer::locate_tokens;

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

/// Returns `sql` without comments, and with `?` for each literal and parameter. Of a list after `IN`
/// it keeps one value, and of `VALUES` one row.
pub(crate) fn compute_shape(sql: &str) -> String {
    let mut shape = String::with_capacity(sql.len().min(MAX_SHAPE_BYTES));
    let (mut previous, mut end, mut is_in_value) = ("", 0, false);
    // The depth of the current `VALUES`, and whether its first row has ended.
    let mut rows: Option<(usize, bool)> = None;
    for token in locate_tokens(sql) {
        let (text, has_gap) = (token.text, token.range.start > end);
        let previous = std::mem::replace(&mut previous, text);
        end = token.range.end;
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
        is_in_value = is_sign || is_value_start(text, rest);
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
        ] {
            assert_eq!(compute_shape(sql), expected);
        }
    }

    #[test]
    fn long_shape_keeps_its_start_and_end() {
        let create_shape = |column_count| {
            let columns = "\"é\", ".repeat(column_count);
            compute_shape(&format!("SELECT {columns}a FROM t WHERE id = 7"))
        };
        for (column_count, expected_end) in [(500, "FROM t WHERE id = ?"), (50_000, "...")] {
            let shape = create_shape(column_count);
            assert!(shape.starts_with("SELECT \"é\"") && shape.ends_with(expected_end));
            assert!(shape.capacity() <= MAX_SHAPE_BYTES, "{}", shape.capacity());
        }
    }
}
