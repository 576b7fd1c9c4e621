//! A statement's current row, as values or as JSON.

use bytesize::ByteSize;
use pagefill_hrana::{Error, Value};
use pagefill_runtime::panic_scope::catch_panic;
use rusqlite::Row;
use rusqlite::types::ValueRef;
use serde::Serialize;

use crate::ClientProfile;

/// `rusqlite` panics when SQLite cannot allocate a text. Unwinding any further
/// would lose track of the commits of the request's earlier statements.
pub(crate) fn catch_allocation_failure<T>(read: impl FnOnce() -> T) -> Result<T, Error> {
    catch_panic(read).ok_or_else(|| Error::new("SQLITE_NOMEM", "out of memory"))
}

pub(crate) fn write_json(json: &mut Vec<u8>, value: &(impl Serialize + ?Sized)) {
    serde_json::to_writer(json, value).expect("a part of a response is valid JSON");
}

#[derive(Clone, Copy)]
pub(crate) struct ResultRow<'a> {
    pub row: &'a Row<'a>,
    pub profile: ClientProfile,
    pub max_size: ByteSize,
}

impl ResultRow<'_> {
    /// Returns the values, and the sum of their `Value::estimate_bytes`.
    pub fn copy_values(self) -> Result<(Vec<Value>, u64), Error> {
        let mut values = Vec::with_capacity(self.row.as_ref().column_count());
        let row_bytes = self.visit_values(|value| {
            let value = self.profile.convert_value(value.into())?;
            Ok(values.push_mut(value).estimate_bytes())
        })?;
        Ok((values, row_bytes))
    }

    /// Appends the JSON encoding of `copy_values`, without copying the common values first, and returns
    /// the same estimate. After an error, `json` ends with a part of the row.
    pub fn write_json(self, json: &mut Vec<u8>) -> Result<u64, Error> {
        json.push(b'[');
        let start = json.len();
        let row_bytes = self.visit_values(|value| {
            if json.len() > start {
                json.push(b',');
            }
            self.write_value(json, value)
        })?;
        json.push(b']');
        Ok(row_bytes)
    }

    fn write_value(self, json: &mut Vec<u8>, value: ValueRef<'_>) -> Result<u64, Error> {
        let payload_bytes = match value {
            ValueRef::Null => {
                json.extend_from_slice(br#"{"type":"null"}"#);
                0
            }
            ValueRef::Integer(value) => {
                json.extend_from_slice(br#"{"type":"integer","value":""#);
                write_json(json, &value);
                json.extend_from_slice(br#""}"#);
                0
            }
            ValueRef::Real(value) if value.is_finite() => {
                json.extend_from_slice(br#"{"type":"float","value":"#);
                write_json(json, &value);
                json.push(b'}');
                0
            }
            ValueRef::Text(text) if is_literal_text(text) => {
                json.extend_from_slice(br#"{"type":"text","value":""#);
                json.extend_from_slice(text);
                json.extend_from_slice(br#""}"#);
                text.len() as u64
            }
            value => {
                let value = self.profile.convert_value(value.into())?;
                let value_bytes = value.estimate_bytes();
                // Escapes can multiply the size, so a value that is going to be refused is not encoded.
                if value_bytes <= self.max_size.as_u64() {
                    write_json(json, &value);
                }
                return Ok(value_bytes);
            }
        };
        Ok(Value::Null.estimate_bytes() + payload_bytes)
    }

    /// Returns the sum of the sizes that `visit` returns. Stops at `max_size`, because one row can
    /// hold 2,000 values of max-value-size each.
    fn visit_values(
        self,
        mut visit: impl FnMut(ValueRef<'_>) -> Result<u64, Error>,
    ) -> Result<u64, Error> {
        let mut row_bytes = 0;
        for index in 0..self.row.as_ref().column_count() {
            row_bytes += visit(catch_allocation_failure(|| self.row.get_ref(index))??)?;
            if row_bytes > self.max_size.as_u64() {
                let message = format!("one row exceeds max-response-size {}", self.max_size);
                return Err(Error::new("RESPONSE_TOO_LARGE", message));
            }
        }
        Ok(row_bytes)
    }
}

/// Returns whether `text` is UTF-8 that JSON does not escape.
fn is_literal_text(text: &[u8]) -> bool {
    // Without an early exit, this compiles to vector instructions.
    let (mut needs_escape, mut combined_bits) = (false, 0);
    for &byte in text {
        needs_escape |= (byte < b' ') | (byte == b'"') | (byte == b'\\');
        combined_bits |= byte;
    }
    !needs_escape && (combined_bits.is_ascii() || str::from_utf8(text).is_ok())
}
