//! SQLite's optional math functions. The bundled library omits them, and the compile-time flag
//! that adds them comes from an environment variable, which `cargo install` would not set.

use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::{Value, ValueRef};

type UnaryFunction = fn(f64) -> f64;
type BinaryFunction = fn(f64, f64) -> f64;

// Rust computes these three by formulas of its own, whose results differ from SQLite's.
// SAFETY: the signatures are those of C99, and each function is defined for every argument.
unsafe extern "C" {
    safe fn acosh(x: f64) -> f64;
    safe fn asinh(x: f64) -> f64;
    safe fn atanh(x: f64) -> f64;
}

/// These return an integer argument unchanged.
const ROUNDING_FUNCTIONS: [(&str, UnaryFunction); 4] = [
    ("ceil", f64::ceil),
    ("ceiling", f64::ceil),
    ("floor", f64::floor),
    ("trunc", f64::trunc),
];

const UNARY_FUNCTIONS: [(&str, UnaryFunction); 20] = [
    ("acos", f64::acos),
    ("acosh", |x| acosh(x)),
    ("asin", f64::asin),
    ("asinh", |x| asinh(x)),
    ("atan", f64::atan),
    ("atanh", |x| atanh(x)),
    ("cos", f64::cos),
    ("cosh", f64::cosh),
    ("degrees", f64::to_degrees),
    ("exp", f64::exp),
    ("ln", |x| require_positive(x).ln()),
    ("log", |x| require_positive(x).log10()),
    ("log10", |x| require_positive(x).log10()),
    ("log2", |x| require_positive(x).log2()),
    ("radians", f64::to_radians),
    ("sin", f64::sin),
    ("sinh", f64::sinh),
    ("sqrt", f64::sqrt),
    ("tan", f64::tan),
    ("tanh", f64::tanh),
];

const BINARY_FUNCTIONS: [(&str, BinaryFunction); 5] = [
    ("atan2", f64::atan2),
    ("log", |base, x| {
        let divisor = require_positive(base).ln();
        match divisor == 0.0 {
            true => f64::NAN,
            false => require_positive(x).ln() / divisor,
        }
    }),
    ("mod", |x, y| x % y),
    ("pow", f64::powf),
    ("power", f64::powf),
];

/// Returns NaN, which SQLite converts to NULL, unless `x` is positive.
fn require_positive(x: f64) -> f64 {
    if x > 0.0 { x } else { f64::NAN }
}

/// Returns a text without its ASCII whitespace, unless it is a word such as `inf`, which only Rust parses.
fn get_numeric_text(value: ValueRef<'_>) -> Option<&str> {
    let ValueRef::Text(bytes) = value else {
        return None;
    };
    let text = str::from_utf8(bytes)
        .ok()?
        .trim_matches([' ', '\t', '\n', '\x0b', '\x0c', '\r']);
    text.contains(|character: char| character.is_ascii_digit())
        .then_some(text)
}

/// Returns argument `index` if it is an integer or the text of one.
fn get_integer(context: &Context<'_>, index: usize) -> Option<i64> {
    let value = context.get_raw(index);
    value
        .as_i64()
        .ok()
        .or_else(|| get_numeric_text(value)?.parse().ok())
}

/// Returns argument `index` if it is a number or the text of one.
fn get_float(context: &Context<'_>, index: usize) -> Option<f64> {
    match context.get_raw(index) {
        ValueRef::Integer(value) => Some(value as f64),
        ValueRef::Real(value) => Some(value),
        value => get_numeric_text(value)?.parse().ok(),
    }
}

pub fn register_math_functions(connection: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_UTF8
        | FunctionFlags::SQLITE_DETERMINISTIC
        | FunctionFlags::SQLITE_INNOCUOUS;
    for (name, function) in ROUNDING_FUNCTIONS {
        connection.create_scalar_function(name, 1, flags, move |context| {
            let rounded = || get_float(context, 0).map(function).map(Value::Real);
            Ok(get_integer(context, 0).map(Value::Integer).or_else(rounded))
        })?;
    }
    for (name, function) in UNARY_FUNCTIONS {
        connection.create_scalar_function(name, 1, flags, move |context| {
            Ok(get_float(context, 0).map(function))
        })?;
    }
    for (name, function) in BINARY_FUNCTIONS {
        connection.create_scalar_function(name, 2, flags, move |context| {
            Ok(get_float(context, 0)
                .zip(get_float(context, 1))
                .map(|(x, y)| function(x, y)))
        })?;
    }
    connection.create_scalar_function("pi", 0, flags, |_| Ok(std::f64::consts::PI))
}
