//! Refuses a table, view or trigger that the servers compile, but may evaluate differently.
//!
//! An index needs no such check, since its entries are compared with its table.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use pagefill_hrana::lexer::{
    Token, is_any_keyword, list_tokens, locate_tokens, starts_with_keywords, unquote_name,
};
use rusqlite::Connection;

use crate::sql::query_texts;

/// A name after one of these is followed by a list of columns, if it is that of a table or view.
const TABLE_KEYWORDS: [&str; 6] = ["TABLE", "VIEW", "EXISTS", "INTO", "REFERENCES", "."];
/// An operand or a name follows each of these, and so never the operator `REGEXP`.
const OPERAND_PREFIXES: [&str; 25] = [
    "(", ",", ".", "=", "<", ">", "|", "SELECT", "DISTINCT", "FROM", "JOIN", "ON", "WHERE", "AND",
    "OR", "AS", "SET", "CASE", "WHEN", "THEN", "ELSE", "INTO", "UPDATE", "BY", "OF",
];
/// `u128` holds this many digits, and a double has less than half as many.
const PRECISION_DIGIT_COUNT: usize = 36;

/// Returns the names of the functions that the servers add to SQLite's.
fn list_added_functions() -> Result<BTreeSet<String>> {
    let connection = Connection::open_in_memory()?;
    let list_functions = || {
        let sql = "SELECT lower(name) FROM pragma_function_list";
        query_texts(&connection, sql, []).map(BTreeSet::from_iter)
    };
    let stock_functions = list_functions()?;
    pagefill_functions::register_functions(&connection)?;
    Ok(&list_functions()? - &stock_functions)
}

/// Returns whether versions of SQLite may round the decimal `number` to different doubles.
///
/// Some compute with 64 bits and then round to 53, so they err only next to the midpoint of two
/// doubles. A long number takes more such operations than a short one.
fn has_ambiguous_rounding(number: &str) -> bool {
    let number = number.trim().trim_start_matches(['+', '-']).to_lowercase();
    let (mantissa, exponent) = number.split_once('e').unwrap_or((&number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{whole}{fraction}");
    let digits = digits.trim_start_matches('0');
    let padded = String::from_iter(
        (digits.chars().chain(std::iter::repeat('0'))).take(PRECISION_DIGIT_COUNT),
    );
    let (Ok(scaled), Ok(exponent)) = (padded.parse::<u128>(), exponent.parse::<i32>()) else {
        return false;
    };
    let exponent = i64::from(exponent) - fraction.len() as i64;
    let is_integer = whole == number && number.parse::<i64>().is_ok();
    let is_short = digits.len() <= 18 && exponent.abs() <= 27;
    let max_error = scaled >> if is_short { 62 } else { 60 };
    let exponent = exponent + digits.len() as i64 - PRECISION_DIGIT_COUNT as i64;
    let round = |scaled: u128| format!("{scaled}e{exponent}").parse::<f64>();
    !is_integer && round(scaled - max_error) != round(scaled + max_error)
}

/// Returns the numbers in `sql`, and the strings, which an affinity may convert to numbers. It
/// omits defaults, since `check_column_defaults` covers the rows that depend on one.
fn list_numbers(sql: &str) -> Vec<String> {
    let (mut numbers, mut end, mut is_default) = (Vec::new(), 0, false);
    for token in locate_tokens(sql) {
        if token.range.start < end || ["(", "+", "-"].contains(&token.text) {
            continue;
        }
        let rest = &sql[token.range.start..];
        let number = if rest.starts_with(|first: char| first.is_ascii_digit() || first == '.') {
            end = token.range.start + measure_number(rest);
            Some(sql[token.range.start..end].replace('_', ""))
        } else {
            (rest.starts_with('\'')).then(|| unquote_name(token.text).to_string())
        };
        numbers.extend(number.filter(|_| !is_default));
        is_default = is_any_keyword(token.text, &["DEFAULT"]);
    }
    numbers
}

/// Returns the length of the number that begins `sql`, which the lexer splits into several tokens.
fn measure_number(sql: &str) -> usize {
    let mut previous = ' ';
    let is_end = |next: char| {
        let is_sign = "+-".contains(next) && "eE".contains(previous);
        previous = next;
        !(next.is_ascii_digit() || ".eE_".contains(next) || is_sign)
    };
    sql.find(is_end).unwrap_or(sql.len())
}

/// Returns the lowercase names that `sql` uses like functions.
fn list_calls(sql: &str, table_names: &[String]) -> Vec<String> {
    // Each expression of a table has parentheses within those of its columns.
    let min_depth = 2 * usize::from(starts_with_keywords(sql, &["CREATE", "TABLE"]));
    let find_call = |[previous, token, next]: &[Token; 3]| {
        let name = unquote_name(token.text).to_lowercase();
        let is_table =
            table_names.contains(&name) && is_any_keyword(previous.text, &TABLE_KEYWORDS);
        let is_type = is_any_keyword(previous.text, &["AS"]);
        let is_operator = is_any_keyword(token.text, &["REGEXP"])
            && !is_any_keyword(previous.text, &OPERAND_PREFIXES)
            && !is_any_keyword(next.text, &[",", ")", ";", "=", "FROM"]);
        let is_call = next.text == "(" && !is_table && !is_type;
        (token.depth >= min_depth && (is_call || is_operator)).then_some(name)
    };
    list_tokens(sql)
        .array_windows()
        .filter_map(find_call)
        .collect()
}

pub fn check_semantics(connection: &Connection) -> Result<()> {
    let query_schema = |column| {
        let sql = format!(
            "SELECT {column} FROM sqlite_schema WHERE type != 'index' AND sql NOT NULL ORDER BY rowid"
        );
        query_texts(connection, &sql, [])
    };
    let (names, functions) = (query_schema("lower(name)")?, list_added_functions()?);
    let mut problems = BTreeSet::new();
    for (object, sql) in std::iter::zip(query_schema("type || ' ' || name")?, query_schema("sql")?)
    {
        for name in list_calls(&sql, &names) {
            // Only Django defines functions with that prefix.
            if functions.contains(&name) && !name.starts_with("django_") {
                problems.insert(format!(
                    "\n  {object}: the servers' function `{name}` would replace the application's"
                ));
            }
        }
        for number in list_numbers(&sql) {
            if has_ambiguous_rounding(&number) {
                problems.insert(format!(
                    "\n  {object}: versions of SQLite round {number} differently; write its value with 17 digits"
                ));
            }
        }
    }
    ensure!(
        problems.is_empty(),
        "the servers may evaluate the schema differently than the application's SQLite; change it, or \
         pass --accept-server-semantics if their results are the expected ones:{}",
        String::from_iter(problems)
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_added_functions_and_numbers_next_to_a_midpoint_are_refused() {
        let is_refused = |expression: &str| {
            let connection = Connection::open_in_memory().unwrap();
            let sql = format!("CREATE TABLE md5(a); CREATE VIEW v AS SELECT {expression} FROM md5");
            connection.execute_batch(&sql).unwrap();
            check_semantics(&connection).is_err()
        };
        for expression in [
            "SHA256 (a)",
            "\"reverse\"(a)",
            "a NOT REGEXP 'b'",
            "a = 35.433643",
            "a-35.433643",
            "8.0662528",
            "3543.3643e-2",
            ".35433643E2",
            "a > '35.433643'",
        ] {
            assert!(is_refused(expression), "{expression}");
        }
        for expression in [
            "hex(a) AS sha256",
            "a AS regexp, regexp || 'b', md5.regexp, CAST(a AS UUID(16))",
            "'sha256(a)', 'e', '', '1.2.3'",
            "django_date_extract('year', a)",
            "0.0, 0.1, 0.01, 35.5, 3.141592653589793, 1e-9, 1e10, 86400.0, 2440587.5, 9e999",
            "9007199254740993, 0x1e, md5.a",
        ] {
            assert!(!is_refused(expression), "{expression}");
        }
    }

    #[test]
    fn table_is_refused_for_a_call_and_not_for_a_column_or_type_of_that_name() {
        for (columns, is_refused) in [
            (
                "regexp TEXT CHECK (regexp != ''), id UUID(16), b MD5 (32) NOT NULL",
                false,
            ),
            ("a, b REGEXP, UNIQUE (a)", false),
            ("regexp CHECK (regexp REGEXP 'a')", true),
            ("id UUID(16) DEFAULT (uuid())", true),
            ("a, b AS (md5(a))", true),
        ] {
            let connection = Connection::open_in_memory().unwrap();
            pagefill_functions::register_functions(&connection).unwrap();
            connection
                .execute_batch(&format!("CREATE TABLE t({columns})"))
                .unwrap();
            assert_eq!(
                check_semantics(&connection).is_err(),
                is_refused,
                "{columns}"
            );
        }
    }
}
