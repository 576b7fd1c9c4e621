//! Padding, repetition, reversal and hashes. Lengths count Unicode scalar values, or bytes if a string
//! argument is a blob. The result is then a blob too.

use std::borrow::Cow;

use md5::Md5;
use rusqlite::Result;
use rusqlite::types::{Type, Value};
use sha1::Sha1;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use crate::{Call, Definition};

pub(crate) const FUNCTIONS: &[Definition] = &[
    ("lpad", 3, |call| pad_text(call, true)),
    ("rpad", 3, |call| pad_text(call, false)),
    ("repeat", 2, repeat_text),
    ("reverse", 1, reverse_text),
    ("md5", 1, compute_hash::<Md5>),
    ("sha1", 1, compute_hash::<Sha1>),
    ("sha224", 1, compute_hash::<Sha224>),
    ("sha256", 1, compute_hash::<Sha256>),
    ("sha384", 1, compute_hash::<Sha384>),
    ("sha512", 1, compute_hash::<Sha512>),
];

fn compute_hash<D: Digest>(call: &Call<'_>) -> Result<Value> {
    let bytes = call.get_bytes(0);
    Ok(bytes.map(|bytes| hex::encode(D::digest(bytes))).into())
}

/// A negative count is 0.
fn get_count(call: &Call<'_>, index: usize) -> Option<usize> {
    Some(call.get_integer(index)?.try_into().unwrap_or(0))
}

#[derive(Clone, Copy)]
enum Unit {
    Byte,
    Character,
}

impl Unit {
    /// Returns the unit of a call whose string arguments are at `indexes`.
    fn select(call: &Call<'_>, indexes: &[usize]) -> Self {
        let is_blob = |index: &usize| call.context.get_raw(*index).data_type() == Type::Blob;
        match indexes.iter().any(is_blob) {
            true => Self::Byte,
            false => Self::Character,
        }
    }

    fn get_argument<'a>(self, call: &'a Call<'_>, index: usize) -> Result<Option<Cow<'a, [u8]>>> {
        match (self, call.get_bytes(index)) {
            (Self::Character, Some(bytes)) if str::from_utf8(&bytes).is_err() => Err(call
                .create_error(format_args!(
                    "argument {} is text that is not UTF-8; cast it to BLOB",
                    index + 1
                ))),
            (_, bytes) => Ok(bytes),
        }
    }

    fn split_bytes(self, bytes: &[u8]) -> impl DoubleEndedIterator<Item = &[u8]> {
        bytes.chunk_by(move |_, next| matches!((self, next), (Self::Character, 0x80..0xc0)))
    }

    fn take_prefix(self, bytes: &[u8], count: usize) -> &[u8] {
        &bytes[..self.split_bytes(bytes).take(count).map(<[u8]>::len).sum()]
    }

    fn create_value(self, bytes: Vec<u8>) -> Value {
        match self {
            Self::Byte => Value::Blob(bytes),
            Self::Character => (String::from_utf8(bytes).expect("each part is UTF-8")).into(),
        }
    }
}

fn reverse_text(call: &Call<'_>) -> Result<Value> {
    let unit = Unit::select(call, &[0]);
    let Some(text) = unit.get_argument(call, 0)? else {
        return Ok(Value::Null);
    };
    Ok(unit.create_value(unit.split_bytes(&text).rev().flatten().copied().collect()))
}

fn repeat_text(call: &Call<'_>) -> Result<Value> {
    let unit = Unit::select(call, &[0]);
    let Some((text, count)) = unit.get_argument(call, 0)?.zip(get_count(call, 1)) else {
        return Ok(Value::Null);
    };
    call.admit_result(text.len().saturating_mul(count))?;
    Ok(unit.create_value(text.repeat(count)))
}

/// Truncates or pads the text to the given length.
fn pad_text(call: &Call<'_>, is_left: bool) -> Result<Value> {
    let unit = Unit::select(call, &[0, 2]);
    let (text, fill) = (unit.get_argument(call, 0)?, unit.get_argument(call, 2)?);
    let (Some(text), Some(length), Some(fill)) = (text, get_count(call, 1), fill) else {
        return Ok(Value::Null);
    };
    let text = unit.take_prefix(&text, length);
    let padding_length = length - unit.split_bytes(text).count();
    let fill_length = unit.split_bytes(&fill).count();
    let repeat_count = padding_length.checked_div(fill_length).unwrap_or(0);
    let remainder = unit.take_prefix(&fill, padding_length.checked_rem(fill_length).unwrap_or(0));
    let repeated_bytes = fill.len().saturating_mul(repeat_count);
    call.admit_result(repeated_bytes.saturating_add(text.len() + remainder.len()))?;
    let repeated_fill = &*fill.repeat(repeat_count);
    Ok(unit.create_value(match is_left {
        true => [repeated_fill, remainder, text].concat(),
        false => [text, repeated_fill, remainder].concat(),
    }))
}
