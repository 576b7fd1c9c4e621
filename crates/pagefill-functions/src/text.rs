//! Padding, repetition, reversal and hashes. Lengths count Unicode scalar values.

use md5::Md5;
use rusqlite::Result;
use rusqlite::types::Value;
use sha1::Sha1;
use sha2::{Digest, Sha224, Sha256, Sha384, Sha512};

use crate::{Call, Definition};

pub(crate) const FUNCTIONS: &[Definition] = &[
    ("lpad", 3, |call| pad_text(call, true)),
    ("rpad", 3, |call| pad_text(call, false)),
    ("repeat", 2, repeat_text),
    ("reverse", 1, |call| {
        let text = call.get_text(0);
        Ok(text
            .map(|text| String::from_iter(text.chars().rev()))
            .into())
    }),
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

fn take_prefix(text: &str, character_count: usize) -> &str {
    let end = text.char_indices().nth(character_count);
    end.map_or(text, |(offset, _)| &text[..offset])
}

fn repeat_text(call: &Call<'_>) -> Result<Value> {
    let Some((text, count)) = call.get_text(0).zip(get_count(call, 1)) else {
        return Ok(Value::Null);
    };
    call.admit_result(text.len().saturating_mul(count))?;
    Ok(text.repeat(count).into())
}

/// Truncates or pads the text to the given length.
fn pad_text(call: &Call<'_>, is_left: bool) -> Result<Value> {
    let (Some(text), Some(length), Some(fill)) =
        (call.get_text(0), get_count(call, 1), call.get_text(2))
    else {
        return Ok(Value::Null);
    };
    let text = take_prefix(&text, length);
    let (padding_length, fill_length) = (length - text.chars().count(), fill.chars().count());
    let repeat_count = padding_length.checked_div(fill_length).unwrap_or(0);
    let remainder = take_prefix(&fill, padding_length.checked_rem(fill_length).unwrap_or(0));
    let repeated_bytes = fill.len().saturating_mul(repeat_count);
    call.admit_result(repeated_bytes.saturating_add(text.len() + remainder.len()))?;
    let mut result = fill.repeat(repeat_count) + remainder;
    result.insert_str(if is_left { result.len() } else { 0 }, text);
    Ok(result.into())
}
