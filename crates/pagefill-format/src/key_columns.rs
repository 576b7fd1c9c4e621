//! Finds the columns of a table that lead to other pages, from the SQL in `sqlite_schema`.
//!
//! This is no SQL parser. A wrong result makes sketches larger or less useful, and nothing else.

use crate::{schema::SchemaEntry, sketch::ColumnMask};

const TABLE_CONSTRAINT_WORDS: [&str; 5] = ["constraint", "primary", "unique", "check", "foreign"];
const KEY_WORDS: [&str; 4] = ["primary", "unique", "references", "foreign"];

/// A lowercase identifier or keyword without its quotes, or one of `(`, `)` and `,`.
type Token = String;

fn list_tokens(sql: &[u8]) -> Vec<Token> {
    let sql = String::from_utf8_lossy(sql).to_ascii_lowercase();
    let (mut tokens, mut remainder) = (Vec::new(), &sql[..]);
    let is_word = |character: char| character.is_alphanumeric() || "_$".contains(character);
    while let Some(first) = remainder.chars().next() {
        let rest = &remainder[first.len_utf8()..];
        let split_at_end = |end: &str| rest.split_once(end).unwrap_or((rest, ""));
        let (token, rest) = match first {
            '"' | '`' | '\'' => split_at_end(&remainder[..1]),
            '[' => split_at_end("]"),
            '-' if rest.starts_with('-') => ("", split_at_end("\n").1),
            '/' if rest.starts_with('*') => ("", split_at_end("*/").1),
            '(' | ')' | ',' => remainder.split_at(1),
            _ if is_word(first) => remainder.split_at(
                remainder
                    .find(|character| !is_word(character))
                    .unwrap_or(remainder.len()),
            ),
            _ => ("", rest),
        };
        tokens.extend((!token.is_empty()).then(|| token.to_owned()));
        remainder = rest;
    }
    tokens
}

/// Returns the elements of the first parenthesized list, and the tokens after it.
fn split_list(tokens: &[Token]) -> (Vec<&[Token]>, &[Token]) {
    let (mut elements, mut depth, mut start) = (Vec::new(), 0, 0);
    for (index, token) in tokens.iter().enumerate() {
        if depth == 1 && [",", ")"].contains(&&token[..]) {
            elements.extend(Some(&tokens[start..index]).filter(|element| !element.is_empty()));
            start = index + 1;
        }
        match (&token[..], depth) {
            ("(", 0) => (depth, start) = (1, index + 1),
            ("(", _) => depth += 1,
            (")", 1) => return (elements, &tokens[index + 1..]),
            (")", 2..) => depth -= 1,
            _ => {}
        }
    }
    (elements, &[])
}

fn contains_word(tokens: &[Token], words: &[&str]) -> bool {
    tokens.iter().any(|token| words.contains(&&token[..]))
}

/// Returns the positions in a record of `table` of its indexed columns, its foreign keys, and those named like one.
pub(crate) fn find_key_columns(table: &SchemaEntry, entries: &[SchemaEntry]) -> ColumnMask {
    let tokens = list_tokens(&table.sql);
    let (elements, options) = split_list(&tokens);
    let (constraints, mut columns): (Vec<_>, Vec<_>) = (elements.into_iter())
        .partition(|element| contains_word(&element[..1], &TABLE_CONSTRAINT_WORDS));
    let indexes = entries
        .iter()
        .filter(|entry| entry.is_index && entry.table_name == table.name);
    let mut key_names = Vec::from_iter(indexes.flat_map(|index| {
        list_tokens(&index.sql)
            .into_iter()
            .skip_while(|token| token != "(")
    }));
    let key_constraints = constraints
        .iter()
        .filter(|tokens| contains_word(tokens, &KEY_WORDS));
    key_names.extend(key_constraints.flat_map(|tokens| tokens.iter().cloned()));
    // A virtual column is not stored, and is computed from the columns that it mentions.
    let is_virtual = |column: &[Token]| {
        column.windows(2).any(|pair| pair == ["as", "("]) && !contains_word(column, &["stored"])
    };
    for column in columns.extract_if(.., |column| is_virtual(column)) {
        if key_names.contains(&column[0]) {
            key_names.extend_from_slice(column);
        }
    }
    if contains_word(options, &["without"]) {
        // Such a record starts with the primary key.
        let primary_key = constraints
            .iter()
            .find(|tokens| contains_word(tokens, &["primary"]));
        let primary_key = primary_key
            .map(|tokens| split_list(tokens).0)
            .unwrap_or_default();
        columns.sort_by_key(|column| match contains_word(column, &["primary"]) {
            true => 0,
            false => primary_key
                .iter()
                .position(|term| term[0] == column[0])
                .unwrap_or(usize::MAX),
        });
    }
    let mut mask = ColumnMask::default();
    for (index, column) in columns.iter().enumerate() {
        if contains_word(&column[1..], &KEY_WORDS)
            || key_names.contains(&column[0])
            || column[0].ends_with("id")
        {
            mask.insert(index);
        }
    }
    mask
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_key_columns(table_sql: &str, index_sql: &str) -> Vec<usize> {
        let create_entry = |sql: &str, is_index| SchemaEntry {
            name: b"t".into(),
            table_name: b"t".into(),
            root: 2,
            is_index,
            sql: sql.into(),
        };
        let mask = find_key_columns(
            &create_entry(table_sql, false),
            &[create_entry(index_sql, true)],
        );
        Vec::from_iter((0..10).filter(|index| mask.contains(*index)))
    }

    #[test]
    fn key_columns_are_found_at_their_record_positions() {
        let table_sql = r#"CREATE TABLE "t" ( -- a, comment
            `a b` DECIMAL(10, 2) CHECK (x IN (1, 2)), [Owner] REFERENCES u, /* c, */ email TEXT,
            domain AS (substr(host, 2)), note, host, "teamId", code, CONSTRAINT k UNIQUE (code))"#;
        let index_sql = "CREATE INDEX note ON t (lower(EMAIL), domain)";
        assert_eq!(list_key_columns(table_sql, index_sql), [1, 2, 4, 5, 6]);
        let table_sql =
            "CREATE TABLE t (a, b, c REFERENCES u, d, PRIMARY KEY (d DESC, b)) WITHOUT ROWID";
        assert_eq!(list_key_columns(table_sql, ""), [0, 1, 3]);
        assert_eq!(list_key_columns("CREATE TABLE t (a,,'é", "((("), []);
    }
}
