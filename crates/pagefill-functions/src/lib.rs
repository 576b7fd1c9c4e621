//! The SQL functions that frameworks expect beyond SQLite's own. See docs/sql.md.
//!
//! The results of the deterministic ones are stored in tenants' indexes, so they must never change.

mod case_folding;
mod datetime;
mod numeric;
mod regexp;
mod text;
mod vector;

use std::borrow::Cow;
use std::ffi::{CStr, c_int};
use std::sync::Arc;

use pagefill_amalgamation as _;
use pagefill_runtime::inline;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::limits::Limit;
use rusqlite::types::{Value, ValueRef};
use rusqlite::{Connection, Error, Result, ffi};

/// A call on fewer bytes takes microseconds, and does not check for an interrupt.
const MIN_CHECKED_BYTES: usize = 4096;
const MAX_INLINE_BYTES: usize = 24 << 10;
const FLAGS: FunctionFlags = FunctionFlags::SQLITE_UTF8.union(FunctionFlags::SQLITE_INNOCUOUS);
const DETERMINISTIC_FLAGS: FunctionFlags = FLAGS.union(FunctionFlags::SQLITE_DETERMINISTIC);

/// A function's name, argument count and implementation.
type Definition = (&'static str, c_int, fn(&Call<'_>) -> Result<Value>);

const RANDOM_FUNCTIONS: [Definition; 2] = [
    ("rand", 0, |_| Ok(fastrand::f64().into())),
    ("uuid", 0, |_| Ok(uuid::Uuid::new_v4().to_string().into())),
];

/// Registers the functions on a connection whose statements have no timeout.
pub fn register_functions(connection: &Connection) -> Result<()> {
    register_interruptible_functions(connection, Arc::new(|| false))
}

/// Reads no page. A long call fails once `should_interrupt` returns true.
pub fn register_interruptible_functions(
    connection: &Connection,
    should_interrupt: Arc<dyn Fn() -> bool + Send + Sync>,
) -> Result<()> {
    let max_value_bytes = connection.limit(Limit::SQLITE_LIMIT_LENGTH)? as usize;
    let deterministic_functions = [
        datetime::FUNCTIONS,
        numeric::FUNCTIONS,
        regexp::FUNCTIONS,
        text::FUNCTIONS,
        vector::FUNCTIONS,
    ];
    let definitions = (deterministic_functions.into_iter().flatten())
        .map(|definition| (definition, DETERMINISTIC_FLAGS))
        .chain(
            RANDOM_FUNCTIONS
                .iter()
                .map(|definition| (definition, FLAGS)),
        );
    for (&(name, argument_count, function), flags) in definitions {
        let should_interrupt = should_interrupt.clone();
        connection.create_scalar_function(name, argument_count, flags, move |context| {
            let call = Call {
                name,
                context,
                max_value_bytes,
                should_interrupt: &*should_interrupt,
            };
            let arguments = (0..context.len()).map(|index| context.get_raw(index));
            let byte_counts = arguments.map(|value| value.as_bytes().map_or(0, <[u8]>::len));
            call.admit_work(byte_counts.sum())?;
            function(&call)
        })?;
    }
    numeric::register_aggregates(connection)
}

fn create_failure(code: c_int) -> Error {
    Error::SqliteFailure(ffi::Error::new(code), None)
}

/// A running call. Its `get_` methods return `None` for NULL.
struct Call<'a> {
    name: &'static str,
    context: &'a Context<'a>,
    max_value_bytes: usize,
    should_interrupt: &'a dyn Fn() -> bool,
}

impl Call<'_> {
    /// Fails if the statement must stop before it processes `byte_count` bytes.
    fn admit_work(&self, byte_count: usize) -> Result<()> {
        let needs_thread =
            byte_count > MAX_INLINE_BYTES && inline::is_abortable() && inline::deny_blocking();
        match needs_thread || (byte_count >= MIN_CHECKED_BYTES && (self.should_interrupt)()) {
            true => Err(create_failure(ffi::SQLITE_INTERRUPT)),
            false => Ok(()),
        }
    }

    /// Must precede the allocation of a result that can be larger than the arguments.
    fn admit_result(&self, byte_count: usize) -> Result<()> {
        match byte_count > self.max_value_bytes {
            true => Err(create_failure(ffi::SQLITE_TOOBIG)),
            false => self.admit_work(byte_count),
        }
    }

    fn create_error(&self, cause: impl std::fmt::Display) -> Error {
        let message = format!("{}(): {cause}", self.name);
        Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_ERROR), Some(message))
    }

    fn get_bytes(&self, index: usize) -> Option<Cow<'_, [u8]>> {
        Some(match self.context.get_raw(index) {
            ValueRef::Null => return None,
            ValueRef::Integer(value) => value.to_string().into_bytes().into(),
            ValueRef::Real(value) => format_real(value).into(),
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.into(),
        })
    }

    fn get_text(&self, index: usize) -> Option<Cow<'_, str>> {
        Some(match self.get_bytes(index)? {
            Cow::Borrowed(bytes) => String::from_utf8_lossy(bytes),
            Cow::Owned(bytes) => String::from_utf8_lossy(&bytes).into_owned().into(),
        })
    }

    /// Also returns `None` for text that is not a number, as SQLite's math functions do.
    fn get_real(&self, index: usize) -> Option<f64> {
        convert_to_real(self.context.get_raw(index))
    }

    /// Converts as CAST does, which reads the digits at the start of a text or a blob.
    fn get_integer(&self, index: usize) -> Option<i64> {
        Some(match self.context.get_raw(index) {
            ValueRef::Null => return None,
            ValueRef::Integer(value) => value,
            ValueRef::Real(value) => value as i64,
            ValueRef::Text(bytes) | ValueRef::Blob(bytes) => parse_integer_prefix(bytes),
        })
    }
}

/// Returns the text that CAST gives.
fn format_real(value: f64) -> Vec<u8> {
    let mut buffer = [0_u8; 32];
    // SAFETY: SQLite writes at most the buffer's length, ends the text with NUL, and returns its start.
    let text = unsafe {
        let (length, start) = (buffer.len() as c_int, buffer.as_mut_ptr().cast());
        CStr::from_ptr(ffi::sqlite3_snprintf(
            length,
            start,
            c"%!.17g".as_ptr(),
            value,
        ))
    };
    text.to_bytes().to_vec()
}

fn is_space(byte: &u8) -> bool {
    matches!(byte, b' ' | b'\t'..=b'\r')
}

fn parse_integer_prefix(text: &[u8]) -> i64 {
    let mut bytes = text.iter().copied().skip_while(is_space).peekable();
    let is_negative = bytes.next_if(|byte| matches!(byte, b'+' | b'-')) == Some(b'-');
    let sign = if is_negative { -1 } else { 1 };
    bytes
        .take_while(u8::is_ascii_digit)
        .fold(0, |value: i64, digit| {
            (value.saturating_mul(10)).saturating_add(sign * i64::from(digit - b'0'))
        })
}

fn convert_to_real(value: ValueRef<'_>) -> Option<f64> {
    match value {
        ValueRef::Integer(value) => Some(value as f64),
        ValueRef::Real(value) => Some(value),
        value => {
            let text = value.as_str().ok()?;
            let text = text.trim_matches(|character| {
                u8::try_from(character).is_ok_and(|byte| is_space(&byte))
            });
            text.parse().ok().filter(|value: &f64| value.is_finite())
        }
    }
}
