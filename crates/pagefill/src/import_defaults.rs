//! Refuses rows whose value depends on the version of SQLite that reads them.
//!
//! A row that precedes `ADD COLUMN` does not store the column, so each read evaluates its default.
//! Earlier versions apply the column's affinity to the text of a numeric literal, and not to its value.

use anyhow::{Result, ensure};
use rusqlite::{Connection, ffi, types::Value};

use crate::import_check::quote_identifier;

/// The precision with which earlier versions print a REAL.
const LEGACY_DIGIT_COUNT: usize = 15;
const OPENING_QUOTES: [char; 4] = ['\'', '"', '`', '['];
/// An exponent `n`, and the significands of 10^n and 10^-n as an x86-64 `long double`.
const EXTENDED_POWERS: [(u64, u64, u64); 3] = [
    (100, 0x924d_692c_a61b_e758, 0xdff9_7724_7029_7ebd),
    (10, 0x9502_f900_0000_0000, 0xdbe6_fece_bded_d5bf),
    (1, 0xa000_0000_0000_0000, 0xcccc_cccc_cccc_cccd),
];

/// `field_index` is the column's position in a record. `index_xinfo` describes a `WITHOUT ROWID` table.
const DEFAULTS_QUERY: &str = "SELECT tables.name AS table_name, tables.rootpage, columns.name,
        iif(list.strict AND columns.type = 'ANY', '', columns.type) AS type, columns.dflt_value, list.wr,
        iif(list.wr, (SELECT min(seqno) FROM pragma_index_xinfo(tables.name) WHERE cid = columns.cid),
            (SELECT count(*) FROM pragma_table_xinfo(tables.name) WHERE cid < columns.cid AND hidden != 2)
        ) AS field_index
    FROM pragma_table_list AS list CROSS JOIN sqlite_schema AS tables ON tables.name = list.name
        CROSS JOIN pragma_table_xinfo(tables.name) AS columns
    WHERE list.schema = 'main' AND tables.type = 'table' AND tables.rootpage > 0
        AND columns.dflt_value NOT NULL";

/// Returns a type name with the affinity of `declared_type`.
fn get_affinity(declared_type: &str) -> &'static str {
    let name = declared_type.to_ascii_uppercase();
    let contains_any = |parts: &[&str]| parts.iter().any(|part| name.contains(part));
    if name.contains("INT") {
        "INTEGER"
    } else if contains_any(&["CHAR", "CLOB", "TEXT"]) {
        "TEXT"
    } else if name.is_empty() || name.contains("BLOB") {
        "BLOB"
    } else if contains_any(&["REAL", "FLOA", "DOUB"]) {
        "REAL"
    } else {
        "NUMERIC"
    }
}

pub fn has_text_affinity(declared_type: &str) -> bool {
    get_affinity(declared_type) == "TEXT"
}

/// Returns a column definition for which this version reads what SQLite 3.40.1 reads for `default`.
/// Returns `None` if its literal is one that both treat alike.
fn build_legacy_definition(affinity: &str, default: &str) -> Option<String> {
    // A quote that follows a number belongs to the type name of a CAST.
    let unquoted_prefix = default.split(OPENING_QUOTES).next()?;
    let is_word_character = |character: char| character.is_alphanumeric() || character == '_';
    let mut words = unquoted_prefix.split(|character| !is_word_character(character));
    let first_word = words.find(|word| !word.is_empty())?.to_ascii_uppercase();
    if ["TRUE", "FALSE"].contains(&first_word.as_str()) {
        return (affinity == "TEXT").then(|| format!("DEFAULT ({default})"));
    }
    let start =
        unquoted_prefix.find(|character: char| character.is_ascii_digit() || character == '.')?;
    let (prefix, rest) = default.split_at(start);
    let end = rest.find(|character| !is_word_character(character) && !".+-".contains(character));
    let (literal, suffix) = rest.split_at(end.unwrap_or(rest.len()));
    let (digits, radix) = match literal.split_once(['x', 'X']) {
        Some((_, digits)) => (digits, 16),
        None => (literal, 10),
    };
    // The parser converts a 32-bit integer itself. Earlier versions reject digit separators.
    if prefix.ends_with(is_word_character)
        || i32::from_str_radix(digits, radix).is_ok()
        || literal.contains('_')
    {
        return None;
    }
    let (prefix, sign) = match prefix.rsplit_once('-') {
        Some((before, after)) if after.replace('(', "").trim().is_empty() => {
            (format!("{before}{after}"), "-")
        }
        _ => (prefix.to_owned(), ""),
    };
    // Earlier versions convert the text of a negative zero to the integer 0.
    let is_zero = affinity != "TEXT" && literal.parse() == Ok(0.0);
    let sign = if is_zero { "" } else { sign };
    let affinity = match affinity {
        "BLOB" if first_word != "CAST" => "NUMERIC",
        _ => affinity,
    };
    Some(format!(
        "{affinity} DEFAULT ({prefix}'{sign}{literal}'{suffix}\n)"
    ))
}

/// Returns whether `default` casts or negates a quoted number that versions can convert differently:
/// a blob, or one with an exponent or over `LEGACY_DIGIT_COUNT` digits.
fn converts_quoted_number(default: &str) -> bool {
    let Some((prefix, text)) = default.split_once('\'') else {
        return false;
    };
    let is_numeric = |byte: &u8| byte.is_ascii_digit() || *byte == b'.';
    let text = text.trim_start().trim_start_matches(['+', '-']);
    let length = text.bytes().take_while(is_numeric).count();
    let digit_count = text[..length].bytes().filter(u8::is_ascii_digit).count();
    let has_exponent = digit_count > 0 && text[length..].starts_with(['e', 'E']);
    (prefix.contains('-') || prefix.to_ascii_uppercase().contains("CAST"))
        && (prefix.ends_with(['x', 'X']) || has_exponent || digit_count > LEGACY_DIGIT_COUNT)
}

/// Returns whether `default` may compute a REAL and convert it to text that depends on the version.
fn prints_computed_real(affinity: &str, default: &str) -> Result<bool> {
    let Some(start) =
        default.find(|character: char| character.is_ascii_digit() || character == '.')
    else {
        return Ok(false);
    };
    let (prefix, rest) = default.split_at(start);
    let cast_count = prefix.to_ascii_uppercase().matches("CAST").count();
    // A minus that directly precedes a number is part of its literal.
    let is_negated = (prefix.split(OPENING_QUOTES).next())
        .is_some_and(|operators| operators.contains('-'))
        && (prefix.split_once('-')).is_some_and(|(_, operand)| operand.contains(['-', '+', '\'']));
    let is_cast = cast_count > 0 && !default.starts_with(OPENING_QUOTES);
    if !(is_cast || is_negated) || !(affinity == "TEXT" || has_text_affinity(rest)) {
        return Ok(false);
    }
    let sql = "SELECT CAST(CAST(?1 AS REAL) AS TEXT) != format('%!.15g', CAST(?1 AS REAL))";
    Ok(Connection::open_in_memory()?.query_row(sql, [rest], |row| row.get(0))?)
}

/// Returns the significand of the `long double` product of two nonzero significands. A tie rounds to even.
fn multiply_significands(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    let product = product << product.leading_zeros();
    let (high, low) = ((product >> 64) as u64, product as u64);
    let rounds_up = low > (1 << 63) - (high & 1);
    high.checked_add(rounds_up.into()).unwrap_or(1 << 63)
}

/// Returns whether SQLite 3.45 and 3.46 parse `digits` * 10^`exponent` to another REAL than the normal
/// number `value`. They multiply a 64-bit integer repeatedly by one of `EXTENDED_POWERS`.
fn is_misrounded_by_repeated_scaling(digits: &str, mut exponent: i64, value: f64) -> bool {
    let mut significand = 0;
    for digit in digits.bytes() {
        if significand < u64::MAX / 10 {
            significand = significand * 10 + u64::from(digit - b'0');
        } else {
            exponent += 1;
        }
    }
    while exponent > 0 && significand < u64::MAX / 10 {
        (significand, exponent) = (significand * 10, exponent - 1);
    }
    while exponent < 0 && significand.is_multiple_of(10) {
        (significand, exponent) = (significand / 10, exponent + 1);
    }
    let mut remaining_exponent = exponent.unsigned_abs();
    for (step, power, reciprocal) in EXTENDED_POWERS {
        let factor = if exponent < 0 { reciprocal } else { power };
        for _ in 0..remaining_exponent / step {
            significand = multiply_significands(significand, factor);
        }
        remaining_exponent %= step;
    }
    // The error is far below a factor of 2, so equal fractions imply equal binary exponents.
    let fraction_mask = (1 << (f64::MANTISSA_DIGITS - 1)) - 1;
    ((significand as f64).to_bits() ^ value.to_bits()) & fraction_mask != 0
}

/// Returns whether earlier versions may parse the number at the start of `text` to another REAL.
/// They round it to the 64 bits of a `long double` first, which matters near a tie.
fn may_round_twice(text: &str) -> Option<bool> {
    let is_numeric = |character: char| character.is_ascii_digit() || ".eE+-".contains(character);
    let literal = text.split(|character| !is_numeric(character)).next()?;
    let value: f64 = literal.parse().ok()?;
    if literal.parse::<i64>().is_ok() || value == 0.0 || value.is_infinite() {
        return Some(false);
    }
    let (mantissa, exponent) = literal.split_once(['e', 'E']).unwrap_or((literal, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{integer}{fraction}");
    let digits = digits.trim_end_matches('0');
    let exponent =
        i64::from(exponent.parse::<i32>().ok()?) + integer.len() as i64 - digits.len() as i64;
    let digits = digits.trim_start_matches('0');
    if is_misrounded_by_repeated_scaling(digits, exponent, value) {
        return Some(true);
    }
    // SQLite 3.40.1 scales once. With exact operands, its only error is a false tie, which rounds to even.
    let has_exact_operands = digits.len() <= 18 && exponent.abs() <= 27;
    if has_exact_operands && value.to_bits() & 1 == 0 {
        return Some(false);
    }
    let significand: u128 = format!("{digits:0<38.38}").parse().ok()?;
    let max_error = significand >> if has_exact_operands { 64 } else { 59 };
    let [low, high] = [significand - max_error, significand + max_error]
        .map(|bound| format!("{bound}e{}", exponent + digits.len() as i64 - 38).parse::<f64>());
    // SQLite 3.50.4 scales these by an inexact 1e100 or 1e-100. It rounds the two usual maxima correctly.
    let is_usual_maximum = matches!((digits, exponent), ("1", 308) | ("17976931348623157", 292));
    let has_inexact_scale = exponent <= -100 || (value >= 1e115 && !is_usual_maximum);
    Some(low != high || has_inexact_scale)
}

/// Returns whether a read converts the number in `default` to a REAL that depends on the version.
fn parses_inexact_real(affinity: &str, default: &str) -> bool {
    let operators = default.split(OPENING_QUOTES).next().unwrap_or_default();
    let is_quoted = operators.len() < default.len();
    let is_cast = operators.to_ascii_uppercase().contains("CAST");
    let is_converted = is_cast
        || match affinity {
            "TEXT" => false,
            "BLOB" => !is_quoted || operators.contains('-'),
            _ => true,
        };
    let start = default.find(|character: char| character.is_ascii_digit() || character == '.');
    let Some(start) = start.filter(|_| is_converted) else {
        return false;
    };
    // Only an unquoted literal can have digit separators.
    if start < operators.len() {
        return may_round_twice(&default[start..].replace('_', "")) == Some(true);
    }
    // A CAST or a minus converts a numeric prefix. An affinity requires the whole text to be a number.
    let text = default.split(['\'', '"', '`', '[', ']']).nth(1);
    let is_number = text.is_some_and(|text| text.trim().parse::<f64>().is_ok());
    (is_cast || operators.contains('-') || is_number)
        && may_round_twice(&default[start..]) == Some(true)
}

/// Returns `sql` with a space for each comment.
fn remove_comments(mut sql: &str) -> String {
    let mut result = String::new();
    while let Some(character) = sql.chars().next() {
        let (start_length, terminator, is_comment) = match character {
            '/' if sql.starts_with("/*") => (2, "*/", true),
            '-' if sql.starts_with("--") => (2, "\n", true),
            '[' => (1, "]", false),
            '\'' | '"' | '`' => (1, &sql[..1], false),
            _ => (character.len_utf8(), "", false),
        };
        let rest = (sql[start_length..].split_once(terminator)).map_or("", |(_, rest)| rest);
        let token = &sql[..sql.len() - rest.len()];
        result.push_str(if is_comment { " " } else { token });
        sql = rest;
    }
    result
}

/// Returns whether versions of SQLite read different values for a row that does not store the column.
fn is_version_dependent(declared_type: &str, default: &str) -> Result<bool> {
    let (affinity, default) = (get_affinity(declared_type), &remove_comments(default));
    let prints_long_number = affinity == "TEXT"
        && !default.contains(['\'', '"'])
        && default.to_ascii_uppercase().contains("CAST")
        && default.bytes().filter(u8::is_ascii_digit).count() > LEGACY_DIGIT_COUNT;
    if prints_long_number
        || converts_quoted_number(default)
        || parses_inexact_real(affinity, default)
        || prints_computed_real(affinity, default)?
    {
        return Ok(true);
    }
    let Some(legacy_definition) = build_legacy_definition(affinity, default) else {
        return Ok(false);
    };
    let connection = Connection::open_in_memory()?;
    connection.execute_batch("CREATE TABLE sample AS SELECT 1")?;
    let sql = format!(
        "ALTER TABLE sample ADD COLUMN actual {affinity} DEFAULT ({default}\n);
         ALTER TABLE sample ADD COLUMN legacy {legacy_definition}"
    );
    // No row can precede a column whose default is not a constant.
    if connection.execute_batch(&sql).is_err() {
        return Ok(false);
    }
    let (actual, legacy): (Value, Value) =
        connection.query_row("SELECT actual, legacy FROM sample", [], |row| {
            row.try_into()
        })?;
    Ok(actual != legacy)
}

/// While `is_enabled`, `CREATE TABLE` only adds to this connection's schema a table for the B-tree at
/// `root_page`. Otherwise a nonzero `root_page` removes such tables.
fn set_imposter_mode(connection: &Connection, is_enabled: bool, root_page: u32) {
    // SAFETY: only this thread uses the connection, and none of its statements is running. The variadic
    // arguments are those of this operation: a connection, a schema name and two `int`s.
    unsafe {
        ffi::sqlite3_test_control(
            ffi::SQLITE_TESTCTRL_IMPOSTER,
            connection.handle(),
            c"main".as_ptr(),
            i32::from(is_enabled),
            root_page.cast_signed(),
        );
    }
}

struct StoredColumn {
    table_name: String,
    name: String,
    default: String,
    root_page: u32,
    is_without_rowid: bool,
    field_index: u32,
}

/// Returns whether a record ends before `column`. SQL shows that only through another default, so this
/// reads the B-tree as an imposter table, which changes nothing in the file.
fn has_short_record(connection: &Connection, column: &StoredColumn) -> Result<bool> {
    let sentinel = format!("x'{:032x}'", fastrand::u128(..));
    let fields = String::from_iter((0..column.field_index).map(|index| format!("field{index}, ")));
    let ending = match column.is_without_rowid {
        true => ", PRIMARY KEY (field0)) WITHOUT ROWID",
        false => ")",
    };
    let sql = format!("CREATE TABLE _pagefill_imposter ({fields}value DEFAULT {sentinel}{ending}");
    // The schema cannot be loaded in imposter mode.
    connection
        .prepare("SELECT 1 FROM sqlite_schema")?
        .exists([])?;
    set_imposter_mode(connection, true, column.root_page);
    let result = connection.execute_batch(&sql);
    set_imposter_mode(connection, false, 0);
    let sql = format!("SELECT 1 FROM _pagefill_imposter WHERE value = {sentinel}");
    let result = result.and_then(|()| connection.prepare(&sql)?.exists([]));
    set_imposter_mode(connection, false, column.root_page);
    Ok(result?)
}

/// Fails if a row does not store a column whose default depends on the version of SQLite. Only the
/// tables with such a default are read.
pub fn check_column_defaults(connection: &Connection) -> Result<()> {
    let mut statement = connection.prepare(DEFAULTS_QUERY)?;
    let (mut rows, mut columns) = (statement.query([])?, Vec::new());
    while let Some(row) = rows.next()? {
        let get_text =
            |name| anyhow::Ok(String::from_utf8_lossy(row.get_ref(name)?.as_bytes()?).into_owned());
        let (default, field_index) = (get_text("dflt_value")?, row.get("field_index")?);
        if field_index > 0 && is_version_dependent(&get_text("type")?, &default)? {
            columns.push(StoredColumn {
                table_name: get_text("table_name")?,
                name: get_text("name")?,
                default,
                root_page: row.get("rootpage")?,
                is_without_rowid: row.get("wr")?,
                field_index,
            });
        }
    }
    for column in columns {
        let [table, name] = [&column.table_name, &column.name].map(|name| quote_identifier(name));
        ensure!(
            !has_short_record(connection, &column)?,
            "rows of {table} precede its column {name}, and versions of SQLite read `DEFAULT {}` \
             differently for them; store the values with `UPDATE {table} SET {name} = {name}` in the \
             application's SQLite, which also fires the table's UPDATE triggers",
            column.default
        );
    }
    Ok(())
}
