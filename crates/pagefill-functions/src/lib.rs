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
use std::ffi::c_int;
use std::sync::Arc;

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
            ValueRef::Real(value) => format!("{value:?}").into_bytes().into(),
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

    fn get_integer(&self, index: usize) -> Option<i64> {
        let exact_value = self.context.get_raw(index).as_i64().ok();
        exact_value.or_else(|| Some(self.get_real(index)? as i64))
    }
}

fn convert_to_real(value: ValueRef<'_>) -> Option<f64> {
    match value {
        ValueRef::Integer(value) => Some(value as f64),
        ValueRef::Real(value) => Some(value),
        value => (value.as_str().ok()?.trim().parse().ok()).filter(|value: &f64| value.is_finite()),
    }
}
