//! Splits a statement into its shape and its values, whether they are literals or arguments.

use std::{collections::HashMap, iter::Peekable};

use pagefill_hrana::{
    Stmt, Value,
    lexer::{Token, is_any_keyword, locate_tokens},
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_SQL_BYTES: usize = 16 << 10;
const MAX_PARAMETER_COUNT: usize = 64;
/// The most values that are kept of a list or a result column.
pub(super) const MAX_LIST_LENGTH: usize = 64;
/// A longer value is no key, and is replaced by an empty one.
const MAX_KEY_BYTES: usize = 128;
/// Stands for a parameter in a template. SQLite ends a statement at this character.
const MARKER: char = '\0';

/// A value, and its hash if it may identify a row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Key {
    pub value: Value,
    /// It is the same for `7`, `7.0` and `'7'`, as clients convert between those.
    pub hash: Option<u64>,
}

impl Key {
    pub fn new(mut value: Value) -> Self {
        // 0 and 1 are mostly flags, and would link unrelated statements.
        let hash_integer =
            |value: i64| (value.unsigned_abs() > 1).then(|| xxh3_64(&value.to_le_bytes()));
        let hash_bytes = |bytes: &[u8]| (!bytes.is_empty()).then(|| xxh3_64_with_seed(bytes, 1));
        match &mut value {
            Value::Text { value } if value.len() > MAX_KEY_BYTES => *value = String::new(),
            Value::RawText { value } | Value::Blob { value } if value.len() > MAX_KEY_BYTES => {
                *value = Vec::new()
            }
            _ => {}
        }
        let hash = match &value {
            Value::Null => None,
            Value::Integer { value } => hash_integer(*value),
            Value::Float { value } if value.fract() == 0.0 => hash_integer(*value as i64),
            Value::Float { value } => hash_bytes(&value.to_le_bytes()),
            Value::Text { value } => {
                (value.parse()).map_or_else(|_| hash_bytes(value.as_bytes()), hash_integer)
            }
            Value::RawText { value } | Value::Blob { value } => hash_bytes(value),
        };
        Self { value, hash }
    }
}

/// Returns the distinct hashes of `keys`, in ascending order.
pub(super) fn list_hashes(keys: &[Key]) -> Vec<u64> {
    let mut hashes = Vec::from_iter(keys.iter().filter_map(|key| key.hash));
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Parameter {
    /// A literal stays one, as SQLite may choose a partial index by it.
    pub is_literal: bool,
    /// It stands for all values of an `IN` list.
    pub is_list: bool,
    /// It is a limit, an offset or a column number, which never comes from a row.
    pub is_count: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Template {
    /// The SQL without comments, with `MARKER` for each parameter.
    text: String,
    pub parameters: Vec<Parameter>,
}

pub(super) type ShapeId = u64;
/// The values of each parameter: one, unless it is a list.
pub(super) type Arguments = Vec<Vec<Key>>;

/// Identifies a statement with its values. The order of a list does not matter.
pub(super) fn hash_statement(shape_id: ShapeId, arguments: &Arguments) -> u64 {
    let hash_argument = |seed: u64, keys: &Vec<Key>| {
        let sum = list_hashes(keys).into_iter().fold(0, u64::wrapping_add);
        xxh3_64_with_seed(&sum.to_le_bytes(), seed)
    };
    arguments.iter().fold(shape_id, hash_argument)
}

/// Reads the values of a statement's tokens.
struct ValueParser<'a, I: Iterator<Item = Token<'a>>> {
    sql: &'a str,
    stmt: &'a Stmt,
    tokens: Peekable<I>,
    /// The end of the last token.
    offset: usize,
    /// SQLite gives a new parameter the number after the highest so far.
    max_number: usize,
    numbers_by_name: HashMap<&'a str, usize>,
}

fn is_number(text: &str) -> bool {
    text.starts_with(|character: char| character.is_ascii_digit())
}

fn decode_hexadecimal(text: &str) -> Option<Vec<u8>> {
    let decode_byte = |index| u8::from_str_radix(text.get(index..index + 2)?, 16).ok();
    (0..text.len()).step_by(2).map(decode_byte).collect()
}

impl<'a, I: Iterator<Item = Token<'a>>> ValueParser<'a, I> {
    /// Takes the next token if it passes `test`, and nothing separates it from the last.
    fn take_adjacent(&mut self, test: impl Fn(&str) -> bool) -> Option<&'a str> {
        let token =
            (self.tokens).next_if(|token| token.range.start == self.offset && test(token.text))?;
        self.offset = token.range.end;
        Some(token.text)
    }

    fn find_argument(&mut self, number: usize, name: &str) -> Value {
        self.max_number = self.max_number.max(number);
        let mut named_arguments = self.stmt.named_args.iter();
        let named =
            named_arguments.find(|argument| argument.name == name || argument.name == name[1..]);
        let positional = || self.stmt.args.get(number.checked_sub(1)?);
        match named.map(|argument| &argument.value).or_else(positional) {
            Some(value) if value.estimate_bytes() <= 4 * MAX_KEY_BYTES as u64 => value.clone(),
            Some(_) => Value::Text {
                value: String::new(),
            },
            None => Value::Null,
        }
    }

    fn parse_number(&mut self, start: usize) -> Value {
        while self
            .take_adjacent(|text| text == "." || is_number(text))
            .is_some()
        {}
        if self.sql[start..self.offset].ends_with(['e', 'E'])
            && !self.sql[start..self.offset].contains(['x', 'X'])
            && self
                .take_adjacent(|text| text == "-" || text == "+")
                .is_some()
        {
            self.take_adjacent(is_number);
        }
        let text = self.sql[start..self.offset].replace('_', "");
        let hexadecimal = text.strip_prefix("0x").or(text.strip_prefix("0X"));
        match hexadecimal.map_or_else(|| text.parse(), |digits| i64::from_str_radix(digits, 16)) {
            Ok(value) => Value::Integer { value },
            Err(_) => text
                .parse()
                .map_or(Value::Null, |value| Value::Float { value }),
        }
    }

    /// Returns the value that begins with `token`, and whether it is a literal.
    fn parse_value(&mut self, token: &Token<'a>, previous: &str) -> Option<(Value, bool)> {
        let (text, start) = (token.text, token.range.start);
        Some(match text.as_bytes()[0] {
            b'?' => {
                let number = self
                    .take_adjacent(is_number)
                    .and_then(|text| text.parse().ok());
                let (sql, next_number) = (self.sql, self.max_number.saturating_add(1));
                (
                    self.find_argument(number.unwrap_or(next_number), &sql[start..self.offset]),
                    false,
                )
            }
            b':' | b'@' | b'$' => {
                let number = *(self.numbers_by_name.entry(text))
                    .or_insert(self.max_number.saturating_add(1));
                (self.find_argument(number, text), false)
            }
            b'\'' => {
                let value = text.get(1..text.len() - 1)?.replace("''", "'");
                (Value::Text { value }, true)
            }
            b'x' | b'X' if text.len() == 1 => {
                let digits = self.take_adjacent(|text| text.starts_with('\''))?;
                let value = decode_hexadecimal(digits.trim_matches('\'')).unwrap_or_default();
                (Value::Blob { value }, true)
            }
            b'-' if matches!(previous, "=" | "<" | ">" | "(" | ",") => {
                self.take_adjacent(is_number)?;
                (self.parse_number(start), true)
            }
            b'.' => {
                self.take_adjacent(is_number)?;
                (self.parse_number(start), true)
            }
            b'0'..=b'9' => (self.parse_number(start), true),
            _ => return None,
        })
    }
}

impl Template {
    /// Returns `None` for a statement that is too large to be remembered. `stmt` has the arguments.
    pub fn parse(sql: &str, stmt: &Stmt) -> Option<(Self, Arguments)> {
        if sql.len() > MAX_SQL_BYTES
            || sql.contains(MARKER)
            || stmt.named_args.len() > MAX_PARAMETER_COUNT
        {
            return None;
        }
        let mut parser = ValueParser {
            sql,
            stmt,
            tokens: locate_tokens(sql).peekable(),
            offset: 0,
            max_number: 0,
            numbers_by_name: HashMap::new(),
        };
        let (mut text, mut parameters) =
            (String::with_capacity(sql.len()), Vec::<Parameter>::new());
        let (mut arguments, mut previous) = (Arguments::new(), ["", ""]);
        // The length of `text` after the last value, if only a comma has followed it in a list.
        let mut list_end = None;
        while let Some(token) = parser.tokens.next() {
            let has_gap = token.range.start > parser.offset && !text.is_empty();
            parser.offset = token.range.end;
            let value = parser.parse_value(&token, previous[1]);
            text.extend(has_gap.then_some(' '));
            match (value, list_end.filter(|_| previous[1] == ",")) {
                (Some((value, _)), Some(length)) => {
                    text.truncate(length);
                    let keys = arguments.last_mut()?;
                    keys.extend((keys.len() < MAX_LIST_LENGTH).then(|| Key::new(value)));
                }
                (Some((value, is_literal)), None) => {
                    let is_list = previous[1] == "(" && previous[0].eq_ignore_ascii_case("IN");
                    let is_count = is_any_keyword(previous[1], &["LIMIT", "OFFSET", "BY"]);
                    text.push(MARKER);
                    list_end = is_list.then_some(text.len());
                    parameters.push(Parameter {
                        is_literal,
                        is_list,
                        is_count,
                    });
                    arguments.push(vec![Key::new(value)]);
                }
                (None, _) => {
                    text += token.text;
                    list_end = list_end.filter(|_| token.text == ",");
                }
            }
            previous = [previous[1], token.text];
        }
        (parameters.len() <= MAX_PARAMETER_COUNT).then_some((Self { text, parameters }, arguments))
    }

    pub fn compute_id(&self) -> ShapeId {
        let literal_bits = (self.parameters.iter()).fold(0, |bits, parameter| {
            bits << 1 | u64::from(parameter.is_literal)
        });
        xxh3_64_with_seed(self.text.as_bytes(), literal_bits)
    }

    pub fn count_bytes(&self) -> usize {
        self.text.len() + self.parameters.len() * size_of::<Key>()
    }

    /// Returns the statement that has `arguments`.
    pub fn build_statement(&self, arguments: &Arguments) -> Stmt {
        let (mut sql, mut values) = (String::new(), Vec::new());
        let mut parameters = self.parameters.iter().zip(arguments);
        for part in self.text.split(MARKER) {
            sql += part;
            let Some((parameter, keys)) = parameters.next() else {
                break;
            };
            for (index, key) in keys.iter().enumerate() {
                sql += if index > 0 { ", " } else { " " };
                match format_literal(&key.value).filter(|_| parameter.is_literal) {
                    Some(literal) => sql += &literal,
                    None => {
                        sql.push('?');
                        values.push(key.value.clone());
                    }
                }
            }
            sql.push(' ');
        }
        Stmt::new(&sql, values)
    }
}

/// Returns `None` for a value that is better bound.
fn format_literal(value: &Value) -> Option<String> {
    match value {
        Value::Integer { value } => Some(value.to_string()),
        Value::Text { value } if !value.contains(MARKER) => {
            Some(format!("'{}'", value.replace('\'', "''")))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use pagefill_hrana::NamedArg;

    use super::*;

    fn parse_statement(stmt: &Stmt) -> (Template, Arguments) {
        Template::parse(stmt.source.sql.as_ref().unwrap(), stmt).unwrap()
    }

    fn list_values(stmt: &Stmt) -> Vec<Value> {
        let keys = parse_statement(stmt).1.into_iter().flatten();
        keys.map(|key| key.value).collect()
    }

    fn compute_id(sql: &str) -> ShapeId {
        parse_statement(&Stmt::new(sql, Vec::new())).0.compute_id()
    }

    #[test]
    fn shape_ignores_values_list_lengths_and_comments() {
        assert_eq!(
            compute_id("SELECT a1 FROM t WHERE b IN (1, -2, 3) AND c = 'x' AND d > 1.5e-3 /* 1 */"),
            compute_id("SELECT a1 FROM t WHERE b IN (7) AND c = x'0a' AND d > -4 -- 2"),
        );
        assert_ne!(
            compute_id("SELECT a1 FROM t"),
            compute_id("SELECT a2 FROM t")
        );
        assert_ne!(compute_id("SELECT 1"), compute_id("SELECT ?"));
    }

    #[test]
    fn built_statement_has_the_values_of_every_kind_of_literal_and_parameter() {
        let integer = |value| Value::Integer { value };
        let sql = "SELECT ?, ?3, :name, ?2, :name, 'it''s', x'0aFF', -7, 0x10, .5, 1-2 WHERE a IN (?1, 8)";
        let mut stmt = Stmt::new(sql, vec![integer(11), integer(12), integer(13)]);
        stmt.named_args.push(NamedArg {
            name: "name".into(),
            value: integer(14),
        });
        let mut expected = Vec::from([11, 13, 14, 12, 14].map(integer));
        expected.extend([
            Value::Text {
                value: "it's".into(),
            },
            Value::Blob {
                value: vec![10, 255],
            },
            integer(-7),
            integer(16),
            Value::Float { value: 0.5 },
        ]);
        expected.extend([1, 2, 11, 8].map(integer));
        assert_eq!(list_values(&stmt), expected);
        let (template, arguments) = parse_statement(&stmt);
        assert_eq!(list_values(&template.build_statement(&arguments)), expected);
    }

    #[test]
    fn malformed_sql_does_not_panic() {
        for sql in [
            "'",
            "x'",
            "x'é1'",
            "?0",
            "?18446744073709551615, ?, :a",
            ":",
            "1e",
            "IN (,1",
            "-",
            ".",
        ] {
            let (template, arguments) = parse_statement(&Stmt::new(sql, Vec::new()));
            assert_eq!(template.parameters.len(), arguments.len());
        }
    }
}
